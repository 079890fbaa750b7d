//! `marrowgate claim` and `marrowgate account`: a member's account and its keys.

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{AccountKeys, ErrorCode, Level};
use marrowgate_client::{Client, Invitation};
use marrowgate_types::{Action, Address, KeyChange};
use serde_json::json;

use crate::send::{Session, WaitArgs, connect_to_show};
use crate::{Global, show};

#[derive(clap::Args)]
pub(crate) struct Claim {
    /// The link that the cooperative sent, in quotes
    link: String,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show an account's keys, the changes to them that wait, and what its sponsor would pay
    Show {
        /// The account [default: that of --account]
        address: Option<Address>,
    },
    /// Let another key sign for your account too
    AddKey(WithKey),
    /// Take a key away: at once if it is the one that signs, and otherwise after a delay
    DropKey(WithKey),
    /// Take back this key's request to drop another
    KeepKey(WithKey),
    /// Stop every waiting change that this key did not ask for. If one is the board's, it can begin no
    /// other. If one is another key's, the account is frozen until the board replaces the keys or both agree
    Object(WaitArgs),
    /// Let the board replace your keys again
    WithdrawObjection(WaitArgs),
    /// Give up this key's side in a frozen account. Once all sides have, every key can spend again
    EndDispute(WaitArgs),
}

#[derive(clap::Args)]
struct WithKey {
    /// That key's address, as `marrowgate key show` prints it
    #[arg(value_name = "KEY")]
    other: Address,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) async fn claim(args: Claim, global: &Global) -> anyhow::Result<()> {
    let invitation: Invitation = args.link.parse()?;
    let (account, key) = (invitation.account, global.secret_key()?.address());
    let mut session = Session::open(global, &args.wait).await?;
    let chain = session.client.chain_id().await?;
    ensure!(
        invitation.is_signed_for(chain),
        "the link has been damaged, or is for another chain than that of --api: copy all of it again"
    );
    session.client.sign_in(account, global.secret_key()?);
    session.client.sign_in_invited(&invitation);
    let advice = format!("give --account {account} with this key to any command that sends");
    let latest = session.client.at(Level::Confirmed);
    let found = latest.account_keys(account, Some(invitation.inviter)).await?;
    let report_earlier = async |session: &Session<'_>, found: AccountKeys| {
        super::treasury::await_what_was_read(session, found.height).await?;
        let mut text = show::Fields::default();
        text.add("account", account)
            .add("claimed", "before, with this key")
            .add("to use it", &advice);
        global.print(&json!({ "account": account, "claimed_before": true }), text)
    };
    if found.keys.contains(&key) {
        return report_earlier(&session, found).await;
    }
    if let Some(denial) = found.denial {
        bail!("nothing was sent, because {}", denial.message);
    }
    session.signer = invitation.signer(chain);
    let sent = session.send(invitation.claim(key)).await;
    let is_denied = match &sent {
        Ok(sent) => sent.failure.is_some(),
        Err(error) => {
            error.downcast_ref().and_then(marrowgate_client::Error::code) == Some(ErrorCode::Denied)
        }
    };
    // An earlier run's claim may have been on its way, and have won.
    if is_denied {
        let found = latest.account_keys(account, None).await?;
        if found.keys.contains(&key) {
            return report_earlier(&session, found).await;
        }
    }
    let sent = sent.map_err(|error| {
        match error.downcast_ref().and_then(marrowgate_client::Error::code) {
            Some(ErrorCode::CannotPay) => error.context(
                "nobody pays the claim's fee yet: ask the cooperative to run `treasury sponsor`",
            ),
            _ => error,
        }
    })?;
    let mut text = show::transaction(&sent, session.params.decimals);
    text.add("account", account).add_each("to use it", sent.failure.is_none().then_some(&advice));
    session.report_as(&sent, json!({ "account": account, "claimed_before": false }), text)
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let needs_account = "name the member's account with --account ADDRESS";
    let (change, wait) = match args.command {
        Command::Show { address } => {
            let address = address.or(global.account).context(needs_account)?;
            return show_keys(&connect_to_show(global).await?, address, global).await;
        }
        Command::AddKey(WithKey { other, wait }) => (KeyChange::Add { key: other }, wait),
        Command::DropKey(WithKey { other, wait }) => (KeyChange::Drop { key: other }, wait),
        Command::KeepKey(WithKey { other, wait }) => (KeyChange::Keep { key: other }, wait),
        Command::EndDispute(wait) => (KeyChange::EndDispute, wait),
        Command::Object(wait) => (KeyChange::Object, wait),
        Command::WithdrawObjection(wait) => (KeyChange::WithdrawObjection, wait),
    };
    let account = global.account.context(needs_account)?;
    let session = Session::open(global, &wait).await?;
    // A gateway tells a key that has dropped itself nothing more.
    let is_last = session.client.has_met_gateway()
        && change == KeyChange::Drop { key: global.secret_key()?.address() };
    let sent = session.send(Action::Keys(change)).await?;
    let (mut text, mut extra) = (show::transaction(&sent, session.params.decimals), json!({}));
    if sent.status.has_ended() && !is_last {
        let now = session.client.at(Level::Confirmed).account_keys(account, None).await?;
        describe(session.signer.address(), &now, &mut text);
        extra =
            json!({ "keys": now.keys, "waiting_changes": now.waiting, "frozen_by": now.frozen_by });
    }
    session.report_as(&sent, extra, text)
}

async fn show_keys(client: &Client, address: Address, global: &Global) -> anyhow::Result<()> {
    let (found, decimals) =
        (client.account_keys(address, None).await?, client.params().await?.decimals);
    let mut text = show::Fields::default();
    text.add("account", address).add_each("guardian", found.guardian);
    describe(address, &found, &mut text);
    text.add("delay", humantime::format_duration(std::time::Duration::from_millis(found.delay_ms)));
    text.add("sponsor pays up to", found.sponsorship.to_coins(decimals));
    global.print(&found, text)
}

/// Adds the account's keys, and the changes to them that wait.
pub(super) fn describe(address: Address, account: &AccountKeys, text: &mut show::Fields) {
    text.add_each("key", &account.keys);
    text.add_each(
        "key",
        account.keys.is_empty().then_some("none: the account has not been claimed"),
    );
    for change in &account.waiting {
        let (key, due) = (change.key, show::time(change.due));
        let what = match change.dropped_by {
            Some(asker) => format!("{key} is dropped, as {asker} has asked,"),
            None => format!("the board makes {key} the only key"),
        };
        let unless = match account.frozen_by.is_empty() {
            true => {
                format!(", unless another key runs `marrowgate account object --account {address}`")
            }
            false => String::new(),
        };
        text.add("waiting", format_args!("{what} at {due}{unless}"));
    }
    text.add_each("frozen by", &account.frozen_by).add_each(
        "to thaw it",
        (!account.frozen_by.is_empty()).then_some(
            "the board runs `treasury replace-key`, or each of those keys runs `account end-dispute`",
        ),
    );
    text.add_each(
        "objection",
        account.has_objected.then_some("the board cannot replace these keys"),
    );
}
