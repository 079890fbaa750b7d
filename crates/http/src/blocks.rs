//! Blocks: what they hold, what they did, and what it takes to replay them.

use std::ops::Range;
use std::sync::Arc;

use axum::response::IntoResponse;
use marrowgate_api::{
    BlockInfo, BlockOutcomes, BlockSummary, BriefOutcomes, ErrorCode, Level, RawBlock,
};
use marrowgate_index::{BlockGuard, Snapshot, summarize};
use marrowgate_ledger::Kind;
use marrowgate_replica::Summary;
use marrowgate_types::{BlockHash, Height, ProducerId, Round};

use super::freshness::denying_finality;
use super::reply::{Encoding, Refused, Reply, binary, json};
use super::request::{At, Path, Query};
use super::{Api, App, describe};

/// A block, with the ids of what it included and parked, and its steps.
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path), At),
    responses((status = OK, body = BlockInfo)))]
pub(super) async fn block(
    api: App,
    Path(height): Path<Height>,
    Query(At { at }): Query<At>,
) -> Reply {
    about_block(&api, height, move |api, snapshot| {
        if height == Height::ZERO {
            return Ok(json(&genesis_block(api)?));
        }
        let logged = read(snapshot, height, at)?;
        let BlockSummary { height, hash, state_root, time } = summarize(&logged);
        Ok(json(&BlockInfo {
            height,
            hash,
            state_root,
            time,
            parent: logged.block.parent,
            round: logged.block.round,
            producer: logged.block.producer,
            r#final: snapshot.is_final(height),
            transactions: logged.outcome.included().collect(),
            parked: logged.outcome.parked().collect(),
            continuations: logged.block.continuations.clone(),
        }))
    })
    .await
}

/// Runs a read whose answer shows whether the block at `height` is final.
async fn about_block(
    api: &Arc<Api>,
    height: Height,
    work: impl Fn(&Api, &Snapshot) -> Reply + Send + Sync + 'static,
) -> Reply {
    let snapshot = api.snapshot()?;
    let is_unsaved = !snapshot.is_final(height) && height <= snapshot.height(Level::Confirmed);
    Ok(denying_finality(is_unsaved, api.look_up(snapshot, work).await.into_response()))
}

fn genesis_block(api: &Api) -> Reply<BlockInfo> {
    let state_root = match api.genesis_root.get() {
        Some(&root) => root,
        None => api.node.ledger().genesis_state()?.root(),
    };
    Ok(BlockInfo {
        height: Height::ZERO,
        hash: api.genesis.hash,
        state_root: *api.genesis_root.get_or_init(|| state_root),
        time: api.genesis.genesis.time,
        parent: BlockHash::ZERO,
        round: Round::ZERO,
        producer: ProducerId::ZERO,
        r#final: true,
        transactions: Vec::new(),
        parked: Vec::new(),
        continuations: Vec::new(),
    })
}

/// The changes of status that one block made, and its repeats.
#[utoipa::path(get, path = "/v1/blocks/{height}/outcomes", operation_id = "block_outcomes",
    params(("height" = u64, Path), At),
    responses((status = OK, content((BlockOutcomes = "application/json"), ("application/octet-stream")))))]
pub(super) async fn outcomes(
    api: App,
    encoding: Encoding,
    Path(height): Path<Height>,
    Query(At { at }): Query<At>,
) -> Reply {
    about_block(&api, height, move |_, snapshot| {
        let logged = read(snapshot, height, at)?;
        Ok(encoding.reply(&some_outcomes(&logged, snapshot.is_final(height), 0..records(&logged))))
    })
    .await
}

/// The same in borsh, with only the first 8 bytes of the id of a transfer that succeeded.
#[utoipa::path(get, path = "/v1/blocks/{height}/outcomes/brief", params(("height" = u64, Path), At),
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn brief_outcomes(
    api: App,
    Path(height): Path<Height>,
    Query(At { at }): Query<At>,
) -> Reply {
    about_block(&api, height, move |_, snapshot| {
        let (logged, is_final) = (read(snapshot, height, at)?, snapshot.is_final(height));
        let repeats = logged.outcome.repeats.iter().map(|repeat| repeat.id).collect();
        let rest = BlockOutcomes { repeats, ..some_outcomes(&logged, is_final, 0..0) };
        let mut brief = BriefOutcomes::new(rest);
        for receipt in logged.outcome.receipts.iter().filter(|it| describe::is_change(it)) {
            let outcome = describe::outcome(receipt, is_final);
            brief.push(outcome, matches!(receipt.kind, Kind::Transfer));
        }
        Ok(binary(&brief))
    })
    .await
}

/// A block with its batches and certificates, in borsh, for replaying the chain.
#[utoipa::path(get, path = "/v1/blocks/{height}/raw", params(("height" = u64, Path), At),
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn raw(
    api: App,
    Path(height): Path<Height>,
    Query(At { at }): Query<At>,
) -> Reply {
    about_block(&api, height, move |api, snapshot| {
        has_reached(snapshot, height, at)?;
        let logged = api.node.blocks().block(height)?;
        let logged = logged.ok_or_else(|| unavailable(snapshot, height))?;
        let tips = [&snapshot.confirmed.certificate, &snapshot.finalized.certificate];
        let held = tips.into_iter().chain([&logged.certificate]).flatten();
        let mut certificates: Vec<_> = held
            .filter(|held| held.block == logged.reference)
            .map(|held| (**held).clone())
            .collect();
        certificates.sort_by_key(|certificate| certificate.phase);
        certificates.dedup_by_key(|certificate| certificate.phase);
        Ok(binary(&RawBlock {
            block: (*logged.block).clone(),
            state_root: logged.reference.state_root,
            batches: logged.batches.iter().map(|batch| (**batch).clone()).collect(),
            certificates,
        }))
    })
    .await
}

/// A final block with its outcome, in the encoding of the archive, as a byte string in borsh. `backup` reads it.
#[utoipa::path(get, path = "/v1/blocks/{height}/packed", params(("height" = u64, Path)),
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn packed(api: App, Path(height): Path<Height>) -> Reply {
    about_block(&api, height, move |api, snapshot| {
        has_reached(snapshot, height, Level::Final)?;
        let logged = api.node.blocks().block(height)?;
        let logged = logged.ok_or_else(|| unavailable(snapshot, height))?;
        Ok(binary(&api.node.blocks().store.pack(&logged)))
    })
    .await
}

/// The seal of the segment with a final block, in the encoding of the archive, as a byte string in borsh. `backup` reads it.
#[utoipa::path(get, path = "/v1/blocks/{height}/seal", params(("height" = u64, Path)),
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn seal(api: App, Path(height): Path<Height>) -> Reply {
    about_block(&api, height, move |api, snapshot| {
        has_reached(snapshot, height, Level::Final)?;
        let seal = api.node.blocks().seal(height)?.ok_or_else(|| unavailable(snapshot, height))?;
        Ok(binary(&marrowgate_types::encode(&seal)))
    })
    .await
}

/// The block at `height`, if it has reached `level`.
pub(super) fn read(
    snapshot: &Snapshot,
    height: Height,
    level: Level,
) -> Reply<BlockGuard<Arc<Summary>>> {
    has_reached(snapshot, height, level)?;
    snapshot.any_block(height)?.ok_or_else(|| unavailable(snapshot, height))
}

/// What identifies a final block, without reading what it did.
pub(super) fn old(api: &Api, snapshot: &Snapshot, height: Height) -> Reply<BlockSummary> {
    let logged = api.node.blocks().reference(height)?;
    let (block, time) = logged.ok_or_else(|| unavailable(snapshot, height))?;
    Ok(BlockSummary::new(block, time))
}

fn has_reached(snapshot: &Snapshot, height: Height, level: Level) -> Reply<()> {
    let latest = snapshot.height(level);
    let message = match height {
        Height::ZERO => "block 0 is the genesis, which has no contents: see /v1/genesis".into(),
        _ if height > latest => {
            format!("block {height} is not {level} yet; the latest is {latest}")
        }
        _ => return Ok(()),
    };
    Err(Refused::new(ErrorCode::NotFound, message))
}

pub(super) fn unavailable(snapshot: &Snapshot, height: Height) -> Refused {
    if !snapshot.is_final(height) {
        return Refused::busy("switching forks");
    }
    let message = format!("this node does not keep block {height}: ask one with an older history");
    Refused::new(ErrorCode::HistoryUnavailable, message)
}

/// How many receipts and repeats a block has.
pub(super) fn records(block: &Summary) -> usize {
    block.outcome.receipts.len() + block.outcome.repeats.len()
}

/// A `range` of a block's receipts, which come first, and its repeats.
///
/// Telling a nonce's loser from a copy takes earlier blocks, which not every node has. So a repeat
/// is listed with no verdict.
pub(super) fn some_outcomes(
    block: &Summary,
    is_final: bool,
    Range { start, end }: Range<usize>,
) -> BlockOutcomes {
    let count = block.outcome.receipts.len();
    let receipts = &block.outcome.receipts[start.min(count)..end.min(count)];
    let repeats = &block.outcome.repeats[start.saturating_sub(count)..end.saturating_sub(count)];
    BlockOutcomes {
        block: summarize(block),
        producer: block.block.producer,
        continuations: if start == 0 { block.block.continuations.clone() } else { Vec::new() },
        outcomes: describe::changes(receipts, is_final),
        repeats: repeats.iter().map(|repeat| repeat.id).collect(),
    }
}
