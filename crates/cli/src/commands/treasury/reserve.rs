//! Getting a new treasury a reserved place, without which strangers can hold up its payouts.

use marrowgate_treasury::Treasury;
use marrowgate_types::Action;

use super::notes::Notes;
use crate::send::{Session, Until};

/// What became of the attempt.
pub(super) enum Reservation {
    Made,
    /// With what the steward must know, beside the command.
    Wanting(String),
}

impl Reservation {
    /// The treasury exists whatever comes of this, so no failure here is the command's.
    pub(super) async fn attempt(session: &Session<'_>, treasury: Treasury) -> Self {
        match reserve(session, treasury).await {
            Ok(None) => Self::Made,
            Ok(Some(why)) => Self::Wanting(why),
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

/// Returns why it is not reserved.
async fn reserve(session: &Session<'_>, treasury: Treasury) -> anyhow::Result<Option<String>> {
    let steward = session.client.genesis().await?.steward();
    if session.signer.address() != steward {
        return Ok(Some(format!("only {steward} may reserve")));
    }
    let contracts = vec![treasury.fund, treasury.register, treasury.ballots];
    let transaction = session.signer.sign(Action::Reserve { contracts })?;
    Ok(session.send_until(transaction, Until::Confirmed).await?.failure.map(|it| it.message))
}
