//! `marrowgate cancel`.
//!
//! A cancel names a nonce, so it works through a node that has never seen the transaction. Until a
//! block holds one of the two, either may win.

mod copies;

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{TransactionInfo, TxStatus};
use marrowgate_client::{Client, NonceUse};
use marrowgate_payments::is_cancel;
use marrowgate_types::{Action, Address, Nonce, Rules, TxId};
use serde_json::json;

use self::copies::Order;
use crate::commands::status::look_up;
use crate::send::{Session, WaitArgs};
use crate::{Global, show};

/// A node that cannot tell what became of a nonce still takes its cancel.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The id of your computation, waiting call or pending transaction
    #[arg(required_unless_present = "nonce", conflicts_with = "nonce")]
    id: Option<TxId>,
    /// Cancel whatever of yours has this nonce, whether or not the node knows it
    #[arg(long, value_name = "N")]
    nonce: Option<Nonce>,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) async fn run(Args { id, nonce, wait }: Args, global: &Global) -> anyhow::Result<()> {
    let mut session = Session::open(global, &wait).await?;
    let client = session.client.allow_stale().with_patience(LOOK_PATIENCE);
    let nonce = match (id, nonce) {
        (Some(id), _) => nonce_of(&client, global, id, session.signer.address()).await?,
        (None, nonce) => nonce.context("name a transaction, or give --nonce")?,
    };
    let used = client.nonce_use(session.signer.address(), nonce).await;
    let user = if let Ok(NonceUse::By(user)) = &used { Some(&**user) } else { None };
    let order = Order::look_up(&client, id.or(user.map(|it| it.id))).await;
    // The ledger itself ends the copies of an upgrade that it holds.
    let order = order.filter(|_| user.is_none_or(|it| !is_open(it)));
    if order.is_some() {
        session.wait_for_a_block();
    }
    match &used {
        Ok(NonceUse::By(user)) => match settle_used(&session, (id, nonce), user, global).await {
            Some(settled) => return settled,
            None => refuse_if_ended(user)?,
        },
        Ok(NonceUse::Forgotten { .. }) => bail!(
            "it is too late to cancel: nonce {nonce} was used before this node's history begins"
        ),
        Ok(NonceUse::Unused) | Err(_) => {}
    }
    let cancel = session.send(Action::Cancel { nonce }).await?;
    let mut ended = Ok(());
    if cancel.failure.is_some()
        && let Ok(NonceUse::By(user)) = client.nonce_use(cancel.sender, nonce).await
    {
        if let Some(settled) = settle_used(&session, (id, nonce), &user, global).await {
            return settled;
        }
        ended = refuse_if_ended(&user);
    }
    if cancel.failure.is_none() && !user.is_some_and(is_open) {
        tell_of_withdrawal(&client).await;
    }
    if let (None, Some(order)) = (&cancel.failure, order) {
        order.end_copies(&session).await?;
    }
    ended.and(report(&session, nonce, &cancel))
}

/// Ends the command if `user`, which has used `nonce`, has had no effect that is beyond recall.
async fn settle_used(
    session: &Session<'_>,
    (id, nonce): (Option<TxId>, Nonce),
    user: &TransactionInfo,
    global: &Global,
) -> Option<anyhow::Result<()>> {
    let client = session.client.allow_stale().with_patience(LOOK_PATIENCE);
    let id = id.unwrap_or(user.id);
    let order = Order::look_up(&client, Some(id)).await;
    if let Some(order) = order.as_ref().filter(|_| id == user.id)
        && let Some(cancel) = order.withdraw_stop(session).await.transpose()
    {
        tell_of_withdrawal(&client).await;
        return Some(cancel.and_then(|cancel| report(session, nonce, &cancel)));
    }
    if !is_void(&client, user, nonce).await {
        return None;
    }
    if let Some(order) = order
        && let Err(error) = order.end_copies(session).await
    {
        return Some(Err(error));
    }
    Some(report_earlier(session, nonce, user, global).await)
}

/// The nonce of a transaction of `sender`'s, by the node's word or by this machine's own note.
async fn nonce_of(
    client: &Client,
    global: &Global,
    id: TxId,
    sender: Address,
) -> anyhow::Result<Nonce> {
    let (owner, nonce) = match (look_up(client, id).await, global.notebook().of(id)?) {
        (Ok(target), _) => {
            if let Some(winner) = target.failure.as_ref().and_then(|failure| failure.winner) {
                let rival = look_up(client, winner).await?;
                // Only a cancel uses up a nonce that is not its own.
                ensure!(
                    rival.nonce != target.nonce,
                    "nothing was cancelled: transaction {winner} took its place ({})",
                    show::standing(&rival)
                );
            }
            (target.sender, target.nonce)
        }
        (Err(_), Some(note)) => (note.payment.intent.sender, note.payment.nonce),
        (Err(error), None) => bail!("{error:#}. Any node takes `cancel --nonce N`"),
    };
    // A cancel names a nonce of its own sender, so another key would cancel something else.
    ensure!(
        owner == sender,
        "only its sender can cancel a transaction: {}",
        show::how_to_sign_for(owner)
    );
    Ok(nonce)
}

/// The ledger cannot know what an unused nonce was meant for, so its cancel ends every order of its signer.
async fn tell_of_withdrawal(client: &Client) {
    if !client.chain().await.is_ok_and(|it| it.rules < Rules::SIXTH) {
        eprintln!(
            "note: if this key is on a board, such a cancel also withdraws its open approvals of \
             upgrades, stops, invitations and other orders. Give again those that you still want"
        );
    }
}

fn is_open(call: &TransactionInfo) -> bool {
    matches!(call.status, TxStatus::Waiting | TxStatus::Running)
}

fn was_cancelled(call: &TransactionInfo) -> bool {
    call.failure.as_ref().is_some_and(|failure| failure.code == "cancelled")
}

/// Whether `user` has spent `nonce` to no effect: it is a cancel of that nonce, or it has failed.
async fn is_void(client: &Client, user: &TransactionInfo, nonce: Nonce) -> bool {
    user.status == TxStatus::Failed || is_cancel(client, user, nonce).await
}

/// Prints an earlier cancel that has used `nonce`, or the transaction that has failed with it, which is
/// all that this command was asked for.
async fn report_earlier(
    session: &Session<'_>,
    nonce: Nonce,
    user: &TransactionInfo,
    global: &Global,
) -> anyhow::Result<()> {
    let client = session.client.allow_stale().with_patience(LOOK_PATIENCE);
    let is_cancel = is_cancel(&client, user, nonce).await;
    if is_cancel || was_cancelled(user) {
        eprintln!("nonce {nonce} was cancelled before");
    }
    let user = session.join(user.id).await?;
    if is_cancel {
        return report(session, nonce, &user);
    }
    ensure!(user.status == TxStatus::Failed, "nothing was cancelled: {}", show::standing(&user));
    let mut json = serde_json::to_value(&user)?;
    json["cancelled"] = true.into();
    let mut text = show::transaction(&user, session.params.decimals);
    text.add("cancel", settled(user.sender, nonce));
    global.print(&json, text)
}

fn settled(account: Address, nonce: Nonce) -> String {
    format!("nothing with nonce {nonce} can take effect any more for the account {account}")
}

fn refuse_if_ended(user: &TransactionInfo) -> anyhow::Result<()> {
    let (id, standing) = (user.id, show::standing(user));
    ensure!(!user.status.has_ended(), "it is too late to cancel: transaction {id} {standing}");
    if let Some(waiting) = user.progress.as_ref().map(|it| it.waiting).filter(|&calls| calls > 0) {
        eprintln!(
            "the calls that wait behind it ({waiting}) will run next. In a treasury, every other \
             approval of the same proposal lapses. Before rules 5, those of all proposals do"
        );
    }
    Ok(())
}

fn report(session: &Session<'_>, nonce: Nonce, cancel: &TransactionInfo) -> anyhow::Result<()> {
    let cancelled = cancel.status.has_ended().then(|| cancel.failure.is_none());
    let mut text = show::transaction(cancel, session.params.decimals);
    text.add(
        "cancel",
        match cancelled {
            Some(true) => settled(cancel.sender, nonce),
            Some(false) => "nothing was cancelled".into(),
            None => format!(
                "it may still lose to the transaction: `marrowgate status {}` will tell",
                cancel.id
            ),
        },
    );
    session.report_as(cancel, json!({ "cancelled": cancelled }), text)
}
