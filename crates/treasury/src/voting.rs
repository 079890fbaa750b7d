//! The votes that a member's next vote names as those that it replaces.

use std::time::Duration;

use futures_util::future::try_join_all;
use marrowgate_client::api::OpenCall;
use marrowgate_treasury_types::MAX_REPLACED;
use marrowgate_types::{Address, encode};

use crate::{Error, LastVote, Reader, Who, sent};

/// Votes that are read within this time of the asking were cast before it.
const PROMPT: Duration = Duration::from_secs(2);

/// One key's votes in one ballot: the one that stands, and those that wait.
#[derive(Debug, Clone)]
pub struct SeenVotes {
    /// The one that stands comes first, and then the latest.
    votes: Vec<LastVote>,
    /// The height of the chain once they had been read.
    height: u64,
}

impl SeenVotes {
    /// Reads them at the reader's level, which should be the confirmed one.
    pub async fn read(reader: &Reader, ballot: &str, voter: Address) -> Result<Self, Error> {
        let open = reader.client().open_calls(voter).await?.calls;
        let own = open.iter().filter(|call| call.contract == reader.treasury().ballots);
        let waiting = try_join_all(own.map(|call| waiting_vote(reader, ballot, call))).await?;
        let mut waiting: Vec<_> = waiting.into_iter().flatten().collect();
        waiting.sort_by_key(|vote| std::cmp::Reverse(vote.held_height));
        // Read last, so that a vote which lands meanwhile is not missed.
        let stands = reader.last_vote(ballot, &Who::Address(voter)).await?;
        let votes = stands.into_iter().chain(waiting).take(MAX_REPLACED).collect();
        Ok(Self { votes, height: reader.client().height().0 })
    }

    /// What [`Treasury::cast_vote`](crate::Treasury::cast_vote) takes.
    pub fn nonces(&self) -> Vec<u64> {
        self.votes.iter().map(|vote| vote.nonce).collect()
    }

    /// Whether one of them may have been cast after the member asked for the new vote, `elapsed` ago.
    /// That happens when a connection stalls and they vote elsewhere, so they must be asked again.
    pub fn may_be_later(&self, elapsed: Duration, slot: Duration) -> bool {
        let least_age = |vote: &LastVote| {
            let slots = self.height.saturating_sub(vote.held_height).saturating_sub(1);
            slot.saturating_mul(slots.try_into().unwrap_or(u32::MAX))
        };
        let is_recent = |vote| vote != &LastVote::OLD && least_age(vote) < elapsed;
        elapsed > PROMPT && self.votes.iter().any(is_recent)
    }
}

/// The name of `call`, unless it is known to be no vote in `ballot`. A name too many does no harm.
async fn waiting_vote(
    reader: &Reader,
    ballot: &str,
    call: &OpenCall,
) -> Result<Option<LastVote>, Error> {
    if !["cast_marks", "cast_secret", "cast_vote", "vote", "cast"].contains(&&*call.method) {
        return Ok(None);
    }
    let client = reader.client();
    let (signed, info) = tokio::join!(sent(client, call.id), client.transaction(call.id));
    let held = info?.and_then(|it| it.waiting?.held_height).unwrap_or(client.height());
    let is_here = signed?.is_none_or(|(_, call)| call.input.starts_with(&encode(&ballot)));
    Ok(is_here.then_some(LastVote { nonce: call.nonce.0, held_height: held.0 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_reading_of_a_recent_vote_leaves_the_order_in_doubt() {
        let may_be_later = |vote, seconds| {
            let seen = SeenVotes { votes: vec![vote], height: 100 };
            seen.may_be_later(Duration::from_secs(seconds), Duration::from_secs(2))
        };
        let held_at = |held_height| LastVote { nonce: 7, held_height };
        assert!(!may_be_later(held_at(100), 1));
        assert!(may_be_later(held_at(100), 3));
        assert!(may_be_later(held_at(95), 9));
        assert!(!may_be_later(held_at(94), 9));
        assert!(!may_be_later(LastVote::OLD, 900));
    }
}
