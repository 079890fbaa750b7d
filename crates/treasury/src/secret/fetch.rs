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
    let mut wanted: HashMap<_, _> =
        cast.into_iter().map(|(row, vote)| (Hash(vote.tracker), (row, vote.shares))).collect();
    let (all, ballots) = (wanted.len(), reader.treasury().ballots);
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
        let votes = Vec::from_iter(casts.filter_map(|call| {
            let (_, bytes, _): (String, Vec<u8>, Vec<u64>) = borsh::from_slice(&call.input).ok()?;
            let (row, shares) = wanted.remove(&Hash::of(&bytes))?;
            Some(RecordedVote { row, shares, bytes })
        }));
        take(&votes, ((all - wanted.len()) as u64, all as u64))?;
    }
    if wanted.is_empty() { Ok(()) } else { Err(SecretError::MissingVotes(wanted.len()).into()) }
}
