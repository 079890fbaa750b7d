//! How the parts of a run keep in step through the chain alone.
//!
//! A *cue* is a transaction of the operator's with a nonce that every part works out from the prepared
//! folder. The others look that nonce up, or meet it in a block.

use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use marrowgate_client::{Client, NonceUse, Signer, Wait};
use marrowgate_types::{Action, Amount, Height, Nonce, Oversized, Timestamp, Transaction};
use tokio::time::sleep;

use super::News;
use super::part::Part;
use super::population::Origin;

const LOOK_PAUSE: Duration = Duration::from_millis(250);
/// The load begins this long and two slots after the block with its cue, so that all have heard it.
const LEAD_IN_MS: u64 = 3_000;

#[derive(Debug, Clone, Copy)]
pub(super) enum Cue {
    /// Deploys the counter that ordinary calls use.
    Counter,
    Start,
    Payout,
    List,
    End,
    /// The part that makes the list may begin.
    ListDue,
    /// It is done with that, whatever came of it.
    ListOver,
    /// This part can begin.
    Ready(u32),
    /// All that this part sent has ended.
    Done(u32),
}

impl Cue {
    /// The transaction that gives this cue and does nothing else.
    pub(super) fn bare(self, operator: &Signer, origin: &Origin) -> Result<Transaction, Oversized> {
        let nothing = Action::Transfer { to: operator.address(), amount: Amount(1) };
        operator.sign_with(self.nonce(origin), nothing)
    }

    pub(super) fn nonce(self, origin: &Origin) -> Nonce {
        let number = match self {
            Self::Counter => 0,
            Self::Start => 1,
            Self::Payout => 2,
            Self::List => 3,
            Self::End => 4,
            Self::ListDue => 5,
            Self::ListOver => 6,
            // Part 1 gives neither of these.
            Self::Ready(part) => 3 + 2 * part,
            Self::Done(part) => 4 + 2 * part,
        };
        // Among the nonces that signers draw at random, so that no other run has them.
        let drawn = u32::from_le_bytes(origin.id().0.as_chunks().0[0]);
        Nonce((1 << 51) + (u64::from(drawn) << 16) + u64::from(number))
    }
}

pub(super) struct Cues<'a> {
    pub(super) client: &'a Client,
    pub(super) operator: &'a Signer,
    pub(super) origin: &'a Origin,
}

impl Cues<'_> {
    /// Gives a cue before the load. It gives up on nodes that stay full.
    async fn give(&self, cue: Cue) -> anyhow::Result<()> {
        let signed = cue.bare(self.operator, self.origin)?;
        self.client.send(&signed, Wait::FINAL, |_| ()).await?;
        Ok(())
    }

    async fn look(&self, cue: Cue) -> Result<NonceUse, marrowgate_client::Error> {
        self.client.nonce_use(self.operator.address(), cue.nonce(self.origin)).await
    }

    /// Waits until a final block holds `cue`, and gives its height.
    pub(super) async fn hear(&self, cue: Cue) -> Height {
        loop {
            match self.look(cue).await {
                Ok(NonceUse::By(info))
                    if let (true, Some(at)) = (info.r#final, info.ended_height) =>
                {
                    return at;
                }
                _ => sleep(LOOK_PAUSE).await,
            }
        }
    }

    /// Refuses a chain on which this part has run already, since its accounts are no longer as loaded.
    pub(super) async fn require_unused(&self, part: Part) -> anyhow::Result<()> {
        let first = if part.is_first() { Cue::Counter } else { Cue::Ready(part.number) };
        ensure!(
            self.look(first).await? == NonceUse::Unused,
            "part {} has run on this chain already: put back the homes as they were prepared",
            part.number
        );
        Ok(())
    }

    /// Waits for all parts. Gives the last height before the load, and when that begins.
    pub(super) async fn meet(
        &self,
        part: Part,
        block_time_ms: u64,
        news: &(dyn Fn(News) + Send + Sync),
    ) -> anyhow::Result<(Height, Timestamp)> {
        news(News::Note(format!("Part {} is ready, and waits for the others.", part.number)));
        if part.is_first() {
            join_all(part.others().map(|other| self.hear(Cue::Ready(other)))).await;
            self.give(Cue::Start).await?;
        } else {
            self.give(Cue::Ready(part.number)).await?;
        }
        let height = self.hear(Cue::Start).await;
        let time = self.client.block(height).await?.time;
        Ok((height, time.after_ms(LEAD_IN_MS + 2 * block_time_ms)))
    }
}
