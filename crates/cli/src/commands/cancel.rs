//! `marrowgate cancel`.
//!
//! A cancel names a nonce, so it works through a node that has never seen the transaction. Until a
//! block holds one of the two, either may win.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::TransactionInfo;
use marrowgate_client::{Client, NonceUse};
use marrowgate_types::{Action, Address, Nonce, TxId};
use serde_json::json;

use crate::commands::status::look_up;
use crate::send::{Note, Session, WaitArgs};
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
    let session = Session::open(global, &wait).await?;
    let client = session.client.allow_stale().with_patience(LOOK_PATIENCE);
    let nonce = match (id, nonce) {
        (Some(id), _) => nonce_of(&client, global, id, session.signer.address()).await?,
        (None, nonce) => nonce.context("name a transaction, or give --nonce")?,
    };
    match client.nonce_use(session.signer.address(), nonce).await {
        Ok(NonceUse::By(user)) if user.nonce != nonce || was_cancelled(&user) => {
            return report_earlier(&session, nonce, &user, global).await;
        }
        Ok(NonceUse::By(user)) => refuse_if_ended(&user)?,
        Ok(NonceUse::Forgotten) => bail!(
            "it is too late to cancel: nonce {nonce} was used before this node's history begins"
        ),
        Ok(NonceUse::Unused) | Err(_) => {}
    }
    let cancel = session.send(Action::Cancel { nonce }).await?;
    let mut ended = Ok(());
    if cancel.failure.is_some()
        && let Ok(NonceUse::By(user)) = client.nonce_use(cancel.sender, nonce).await
    {
        if user.nonce != nonce || was_cancelled(&user) {
            return report_earlier(&session, nonce, &user, global).await;
        }
        ended = refuse_if_ended(&user);
    }
    ended.and(report(&session, nonce, &cancel))
}

/// The nonce of a transaction of `sender`'s, by the node's word or by this machine's own note.
async fn nonce_of(
    client: &Client,
    global: &Global,
    id: TxId,
    sender: Address,
) -> anyhow::Result<Nonce> {
    let (owner, nonce) = match (look_up(client, id).await, Note::of(global, id)?) {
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
    ensure!(owner == sender, "only its sender can cancel a transaction: use the key of {owner}");
    Ok(nonce)
}

fn was_cancelled(call: &TransactionInfo) -> bool {
    call.failure.as_ref().is_some_and(|failure| failure.code == "cancelled")
}

/// Prints an earlier cancel that has used `nonce`, or the call that one has ended, whose failure is
/// what this command was asked for.
async fn report_earlier(
    session: &Session<'_>,
    nonce: Nonce,
    user: &TransactionInfo,
    global: &Global,
) -> anyhow::Result<()> {
    eprintln!("nonce {nonce} was cancelled before");
    if user.nonce != nonce {
        return report(session, nonce, &session.join(user.id).await?);
    }
    let call = session.join(user.id).await?;
    ensure!(was_cancelled(&call), "nothing was cancelled: {}", show::standing(&call));
    let mut json = serde_json::to_value(&call)?;
    json["cancelled"] = true.into();
    global.print(&json, show::transaction(&call, session.params.decimals))
}

fn refuse_if_ended(user: &TransactionInfo) -> anyhow::Result<()> {
    let (id, standing) = (user.id, show::standing(user));
    ensure!(!user.status.has_ended(), "it is too late to cancel: transaction {id} {standing}");
    if let Some(waiting) = user.progress.as_ref().map(|it| it.waiting).filter(|&calls| calls > 0) {
        eprintln!(
            "the calls that wait behind it ({waiting}) will run next. In a treasury, the approvals \
             among them lapse, as do those that are pending"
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
            Some(true) => format!("nothing with nonce {nonce} can take effect any more"),
            Some(false) => "nothing was cancelled".into(),
            None => format!(
                "it may still lose to the transaction: `marrowgate status {}` will tell",
                cancel.id
            ),
        },
    );
    session.report_as(cancel, json!({ "cancelled": cancelled }), text)
}
