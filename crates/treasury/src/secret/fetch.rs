//! Gathering a secret ballot's record from a node. The state says which votes count, and the blocks have their proofs.

use std::collections::{BTreeSet, HashMap};

use futures_util::{StreamExt, stream};
use marrowgate_client::api::Level;
use marrowgate_types::{Hash, Height};

use super::record::{BALLOTS_KEY, tally_key};
use super::{Anchors, BadRecord, Head, RecordedVote, Round, SecretError};
use crate::{Reader, Treasury};

/// The blocks that are fetched while an earlier one is searched.
const BLOCKS_AHEAD: usize = 4;

/// The input of `cast_secret`.
type Cast = (String, Vec<u8>, Vec<u64>);

/// The start of the record of a ballot whose tally is final.
pub async fn fetch_head(reader: &Reader, id: &str) -> Result<(Head, Anchors), SecretError> {
    let reader = &Reader::new(&reader.client().at(Level::Final), reader.treasury());
    let (client, Treasury { fund, ballots, .. }) = (reader.client(), reader.treasury());
    let opening = reader.opening(id).await?;
    let anchors = Anchors {
        treasury: client.entry_proof(fund, BALLOTS_KEY).await?,
        tally: client.entry_proof(ballots, &tally_key(id)).await?,
    };
    // All that is read from here on never changes, so it fits the anchor.
    let (sealed, _) = anchors.tally(fund, ballots, id).map_err(|error| match error {
        BadRecord::NoTally => SecretError::NotTallied,
        other => other.into(),
    })?;
    let meeting = reader.meeting(&opening.secrecy.meeting).await?;
    let head = Head {
        chain: client.chain_id().await?,
        treasury: fund,
        ballots,
        candidates: match opening.rules.slate {
            Some(slate) => reader.candidates(slate).await?,
            None => Vec::new(),
        },
        opening,
        commitments: meeting.posts(Round::Commit).into(),
        panel: meeting.panel,
        shares: reader.shares(id, &sealed.decrypted_by).await?,
    };
    Ok((head, anchors))
}

/// Hands the votes of a tallied ballot to `take`, a block at a time, with how many of how many that makes.
pub async fn fetch_votes<E: From<SecretError>>(
    reader: &Reader,
    id: &str,
    mut take: impl FnMut(&[RecordedVote], (u64, u64)) -> Result<(), E>,
) -> Result<(), E> {
    let cast = reader.cast_votes(id).await.map_err(SecretError::from)?;
    let heights = BTreeSet::from_iter(cast.iter().map(|(_, vote)| Height(vote.held_height)));
    let (all, mut found, ballots) = (cast.len(), 0, reader.treasury().ballots);
    // Under rules 6 several rows can have the very same vote, if it was sealed with no randomness.
    let mut wanted = HashMap::<_, Vec<_>>::new();
    for (row, vote) in cast {
        wanted.entry(Hash(vote.tracker)).or_default().push((row, vote.shares));
    }
    let fetch = |height| {
        let client = reader.client().clone();
        tokio::spawn(async move { client.raw_block(height).await })
    };
    let mut blocks = stream::iter(heights).map(fetch).buffered(BLOCKS_AHEAD);
    while let Some(block) = blocks.next().await {
        let block = block.expect("a fetch does not panic").map_err(SecretError::from)?;
        let calls = block
            .batches
            .iter()
            .flat_map(|it| it.transactions())
            .filter_map(|it| it.body().action.call());
        let casts = calls.filter(|it| it.contract == ballots && it.method == "cast_secret");
        let mut votes = Vec::new();
        for (_, bytes, _) in casts.filter_map(|it| borsh::from_slice::<Cast>(&it.input).ok()) {
            let rows = wanted.remove(&Hash::of(&bytes)).into_iter().flatten();
            votes.extend(rows.map(|(row, shares)| RecordedVote {
                row,
                shares,
                bytes: bytes.clone(),
            }));
        }
        found += votes.len();
        take(&votes, (found as u64, all as u64))?;
    }
    if found == all { Ok(()) } else { Err(SecretError::MissingVotes(all - found).into()) }
}
