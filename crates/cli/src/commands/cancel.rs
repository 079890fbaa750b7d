//! `marrowgate cancel`.

use anyhow::{bail, ensure};
use marrowgate_types::{Action, TxId};

use crate::commands::status::look_up;
use crate::send::{Session, WaitArgs};
use crate::{Global, show};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The id of your computation, waiting call or pending transaction
    id: TxId,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) async fn run(Args { id, wait }: Args, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &wait).await?;
    let target = look_up(&session.client, id).await?;
    // A cancel names a nonce of its own sender, so another key would cancel something else.
    ensure!(
        target.sender == session.signer.address(),
        "only its sender can cancel a transaction: use the key of {}",
        target.sender
    );
    if let Some(winner) = target.failure.as_ref().and_then(|failure| failure.winner) {
        let standing = show::standing(&look_up(&session.client, winner).await?);
        bail!("nothing was cancelled: transaction {winner} took its place ({standing})");
    }
    ensure!(!target.status.has_ended(), "it is too late to cancel: it {}", show::standing(&target));
    if let Some(waiting) = target.progress.map(|live| live.waiting).filter(|&calls| calls > 0) {
        eprintln!("the calls that wait behind it ({waiting}) will go ahead");
    }
    session.send_and_report(Action::Cancel { nonce: target.nonce }).await
}
