//! Getting a new treasury a reserved place, without which strangers can hold up its payouts.

use marrowgate_treasury::{Sender, Treasury};
use tokio::sync::Notify;

use super::notes::Notes;
use crate::send::Session;

/// What became of the attempt.
pub(super) enum Reservation {
    Made,
    /// With what the steward must know, beside the command.
    Wanting(String),
}

impl Reservation {
    /// The treasury exists whatever comes of this, so no failure here is the command's.
    pub(super) async fn attempt(session: &Session<'_>, treasury: Treasury) -> Self {
        let sender =
            Sender { client: &session.client, signer: &session.signer, wait: session.wait() };
        match session.unless_stalled(&Notify::new(), sender.reserve(treasury)).await {
            Ok(()) => Self::Made,
            Err(error) => Self::Wanting(format!("{error:#}")),
        }
    }

    pub(super) fn describe(self, treasury: Treasury, notes: &mut Notes) {
        notes.json.insert("reserved".into(), matches!(self, Self::Made).into());
        let Self::Wanting(why) = self else {
            notes.text.add("reserved", "yes: no stranger can hold up its payouts");
            return;
        };
        let Treasury { fund, register, ballots } = treasury;
        let command = format!("marrowgate contract reserve {fund} {register} {ballots}");
        let warning = format!(
            "NO ({why}), so strangers can hold up its payouts. The chain's steward must run `{command}`"
        );
        notes.text.add("reserved", warning);
        notes.json.insert("reserve_command".into(), command.into());
    }
}
