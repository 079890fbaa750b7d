//! The producers' health.

use marrowgate_api::{ProducerInfo, Producers};
use marrowgate_replica::{Condition, ProducerView};
use marrowgate_types::ProducerId;

use super::App;
use super::reply::{Reply, json};

/// Each producer's health as this node sees it, and how many more may fail. It is served also while
/// the node is not ready.
#[utoipa::path(get, path = "/v1/producers", responses((status = OK, body = Producers)))]
pub(super) async fn producers(api: App) -> Reply {
    let view = api.node.view();
    let committee = &view.epoch().committee;
    let describe = |(id, (name, seen)): (ProducerId, (&String, &ProducerView))| ProducerInfo {
        id,
        name: name.clone(),
        healthy: seen.condition == Condition::Healthy,
        condition: seen.condition.name().into(),
        height: seen.height,
        missed_turns: seen.missed_turns,
        vote_delay_ms: seen.vote_delay_ms,
        round_trip_ms: seen.round_trip_ms,
        clock_error_ms: seen.clock_error_ms,
        strain: seen.strain.map(|strain| strain.name().into()),
        sync_ms: seen.vitals.map(|it| it.sync_ms),
        processor_wait_ms: seen.vitals.map(|it| it.processor_wait_ms),
        link_delay_ms: seen.vitals.map(|it| it.link_delay_ms),
        backlog_bytes: seen.vitals.map(|it| it.backlog_bytes),
    };
    let producers = committee.ids().zip(committee.names().iter().zip(&view.producers));
    Ok(json(&Producers {
        height: view.confirmed.block.height,
        seen_by: view.producer,
        stale: api.freshness().health().stale,
        margin: view.margin(committee.final_quorum()),
        block_margin: view.margin(committee.majority()),
        producers: producers.map(describe).collect(),
    }))
}
