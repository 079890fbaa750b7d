//! The node and its chain as a whole.

use marrowgate_api::{DoubleVote, DoubleVotes, GenesisInfo, Health, Holdings, Level, Status};

use super::App;
use super::freshness::not_ready;
use super::reply::{Reply, json};
use super::request::{At, Query};

const TIME_IN_DOUBT: &str = "the chain's time is in doubt: the clocks of too few producers bear it \
    out, so blocks may be dated early or late. Check NTP on the producers, or start more of them";

/// Whether the node is ready, and how far its chain goes.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
pub(super) async fn status(api: App) -> Reply {
    let view = api.node.view();
    let (span, final_height) = api.history.announce(view.finalized.block.height);
    let (confirmed, r#final) = span.map(|it| (it.confirmed, it.finalized)).unzip();
    let (freshness, height) =
        (api.freshness(), confirmed.map_or(view.confirmed.block.height, |block| block.height));
    let Health { age_ms, stale, .. } = freshness.health();
    let stale = stale || span.is_none();
    Ok(json(&Status {
        height,
        ready: !stale && freshness.is_ready(),
        stale,
        age_ms,
        reason: freshness.ailment(),
        time_warning: view.doubts_time.then(|| TIME_IN_DOUBT.into()),
        chain: api.genesis.chain,
        timeline: view.timeline,
        version: env!("CARGO_PKG_VERSION").into(),
        producer: view.producer,
        confirmed_height: height,
        final_height,
        confirmed,
        r#final,
        first_height: span.map_or(view.log_start, |it| it.first_height),
        peers: view.peers.len() as u64,
        pending: view.counters.pool_transactions,
    }))
}

/// A success only if the node is current and its blocks become final. With `at=confirmed` it is
/// enough that they are confirmed.
#[utoipa::path(get, path = "/v1/health", params(At), responses((status = OK, body = Health)))]
pub(super) async fn health(api: App, Query(At { at }): Query<At>) -> Reply {
    let freshness = api.freshness();
    let ailment = freshness.ailment().or_else(|| freshness.stall().filter(|_| at == Level::Final));
    ailment.map_or_else(|| Ok(json(&freshness.health())), |it| Err(not_ready(&it).into()))
}

/// Which blocks this node holds, and which nobody does.
#[utoipa::path(get, path = "/v1/holdings", responses((status = OK, body = Holdings)))]
pub(super) async fn holdings(api: App) -> Reply {
    let view = api.node.view();
    let history = view.history.clone();
    Ok(json(&Holdings {
        height: view.finalized.block.height,
        rebuilding: history.is_rebuilding,
        lacking_segments: history.lacking_segments,
        blocks: history.blocks,
        sealed: history.sealed,
        shared: history.shared,
        missing: history.missing,
        forgotten: history.forgotten,
    }))
}

/// The genesis, with the chain's id and parameters.
#[utoipa::path(get, path = "/v1/genesis", responses((status = OK, body = GenesisInfo)))]
pub(super) async fn genesis(api: App) -> Reply {
    let shared = api.0.clone();
    api.lanes.reads.run(move || Ok(json(&shared.genesis))).await
}

/// The proofs that the node keeps of producers that voted twice.
#[utoipa::path(get, path = "/v1/double-votes", responses((status = OK, body = DoubleVotes)))]
pub(super) async fn double_votes(api: App) -> Reply {
    let (height, view) = (api.snapshot()?.height(Level::Confirmed), api.node.view());
    let proofs = view.double_votes.iter().map(|&(first, second)| DoubleVote { first, second });
    Ok(json(&DoubleVotes { height, double_votes: proofs.collect() }))
}
