//! Ballots' results, without the shares of those who had one vote each.
//!
//! An open ballot adds up its voters' shares even if they do not count. Two such ballots whose voters differ
//! by one member would show what that member holds.

use marrowgate_api::{CallRequest, ErrorCode};
use marrowgate_treasury::{Ballot, BallotDetails, Tally};
use marrowgate_types::encode;

use crate::Gateway;
use crate::reply::{Refusal, Reply};
use crate::views::decode;

impl Gateway {
    /// What the ballots' `method` has answered about the ballot `id`, or about all, with 0 for such shares.
    pub(crate) async fn hide_shares(
        &self,
        method: &str,
        id: &str,
        output: &[u8],
    ) -> Reply<Vec<u8>> {
        Ok(match method {
            "details" => {
                let mut details: BallotDetails = decode(output)?;
                if let Some(result) = details.result.as_mut().filter(|_| !details.rules.by_shares) {
                    (result.turnout.shares, result.abstained.shares) = (0, 0);
                }
                encode(&details)
            }
            "counts" => {
                let mut tally: Option<Tally> = decode(output)?;
                self.hide_in(id, &mut tally).await?;
                encode(&tally)
            }
            "ballot" => {
                let mut ballot: Option<Ballot> = decode(output)?;
                if let Some(Ballot { tally, .. }) = &mut ballot {
                    self.hide_in(id, tally).await?;
                }
                encode(&ballot)
            }
            "ballots" => {
                let mut ballots: Vec<Ballot> = decode(output)?;
                for Ballot { id, tally, .. } in &mut ballots {
                    self.hide_in(id, tally).await?;
                }
                encode(&ballots)
            }
            _ => return Err(Refusal::of(ErrorCode::Internal)),
        })
    }

    async fn hide_in(&self, id: &str, tally: &mut Option<Tally>) -> Reply<()> {
        if let Some(tally) = tally.as_mut().filter(|it| it.shares.iter().any(|&it| it > 0))
            && !self.is_by_shares(id).await?
        {
            tally.shares.fill(0);
        }
        Ok(())
    }

    async fn is_by_shares(&self, id: &str) -> Reply<bool> {
        let read = async {
            // The first releases' ballots have no other rule.
            if self.interface(self.treasury.ballots).await?.method("details").is_err() {
                return Ok(true);
            }
            let call = CallRequest::new("details", encode(&id));
            let details: BallotDetails = self.own_view(self.treasury.ballots, &call).await?;
            Ok(details.rules.by_shares)
        };
        self.by_shares.get(id.into(), read).await
    }
}
