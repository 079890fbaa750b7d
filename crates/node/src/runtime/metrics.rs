//! The metrics that are read from the latest view when they are asked for.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use marrowgate_http::figures::{self, Figure};
use marrowgate_replica::{Relation, StageTimes, View, WaitStage};
use marrowgate_types::Address;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use tokio::sync::watch;

#[derive(Debug)]
pub(super) struct Gauges {
    pub(super) key: Address,
    pub(super) data: PathBuf,
    pub(super) is_admission_undecided: bool,
    pub(super) views: watch::Receiver<Arc<View>>,
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let view = self.views.borrow().clone();
        figures::write_gauges(&mut encoder, [self.chain(&view), self.disk()].concat())?;
        super::producers::write(&mut encoder, &view)?;
        write_stages(&mut encoder, &view)?;
        totals(&view).into_iter().try_for_each(|(name, help, value)| {
            figures::write(&mut encoder, name, help, ConstCounter::new(value))
        })
    }
}

impl Gauges {
    fn chain(&self, view: &View) -> Vec<Figure> {
        let linked = |kind| view.peers.iter().filter(|peer| peer.relation == kind).count() as u64;
        let (committee, counters) = (&view.epoch().committee, view.counters);
        let was_removed =
            committee.roster().contains(&self.key) && committee.keys().all(|it| it != self.key);
        vec![
            ("producer", "1 if the node is a producer", view.producer.is_some().into()),
            ("removed", "1 if its key had a seat, and a change has taken that", was_removed.into()),
            ("voting", "1 while its votes reach the latest blocks", view.voting.into()),
            ("round", "The node's round", view.round.0),
            ("confirmed_height", "The last confirmed block", view.confirmed.block.height.0),
            ("final_height", "The last final block", view.finalized.block.height.0),
            ("producers", "The producers that have a seat", committee.size() as u64),
            ("final_quorum", "The votes that make a block final", committee.final_quorum() as u64),
            (
                "step_gap_blocks",
                "The most blocks between steps",
                view.epoch().params.step_gap_blocks,
            ),
            (
                "mesh_peers",
                "Other producers that this producer is linked to",
                linked(Relation::Mesh),
            ),
            ("upstream_peers", "Nodes that feed this follower", linked(Relation::Upstream)),
            ("downstream_peers", "Followers that this node feeds", linked(Relation::Downstream)),
            ("tree_depth", "Links from a producer to this follower, or 0", view.depth as u64),
            (
                "other_timelines",
                "Other timelines of this chain that peers were on in the last 5 minutes",
                view.other_timelines as u64,
            ),
            (
                "admission_undecided",
                "1 if it links to anyone, and no operator has chosen that",
                self.is_admission_undecided.into(),
            ),
            ("double_voters", "Producers seen to vote twice", view.double_votes.len() as u64),
            (
                "lacking_segments",
                "Segments of history that this node has yet to get its share of",
                view.history.lacking_segments,
            ),
            (
                "missing_blocks",
                "Final blocks that this producer lacks, and that no producer or archive can give",
                view.history.missing.count(),
            ),
            (
                "sealed_blocks_from",
                "The first block that is known to have a seal, or 0",
                view.history.first_sealed.map_or(0, |it| it.0),
            ),
            (
                "forgone_segments",
                "Segments that it lacks, and that its operator has given up with `history forget`",
                view.history.forgotten_segments,
            ),
            (
                "older_blocks_from",
                "The first block on another producer's disk if this one's begins later, or 0",
                view.history.first_elsewhere.map_or(0, |it| it.0),
            ),
            (
                "unshared_segments",
                "Segments kept whole until every piece is held",
                view.history.unshared_segments,
            ),
            (
                "capacity_units",
                "The heaviest block that the producers can run in time",
                counters.capacity_units,
            ),
            ("pool_transactions", "Transactions that await a block", counters.pool_transactions),
            ("pool_bytes", "The size of the transactions that await a block", counters.pool_bytes),
            ("outbox_bytes", "The size of what has yet to be sent on", counters.outbox_bytes),
            (
                "held_batch_bytes",
                "The size of batches that await a block",
                counters.held_batch_bytes,
            ),
        ]
    }

    fn disk(&self) -> Vec<Figure> {
        let Ok(disk) = rustix::fs::statvfs(&self.data) else { return Vec::new() };
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        vec![
            ("disk_free_bytes", "Room left on the disk of the data folder", bytes(disk.f_bavail)),
            ("disk_size_bytes", "The size of that disk", bytes(disk.f_blocks)),
        ]
    }
}

fn write_stages(encoder: &mut DescriptorEncoder<'_>, view: &View) -> fmt::Result {
    let Some(stages) = &view.stages else { return Ok(()) };
    let help =
        "The parts of a wait, from a request to this node until its block is announced as final";
    let mut family =
        encoder.encode_descriptor("wait_stage_seconds", help, None, MetricType::Histogram)?;
    let seconds = |ms: u64| ms as f64 / 1e3;
    for ((_, name), times) in WaitStage::ALL.into_iter().zip(stages) {
        let bounds = StageTimes::BOUNDS_MS.map(seconds).into_iter().chain([f64::MAX]);
        let buckets: Vec<_> = bounds.zip(times.counts).collect();
        let (sum, count) = (seconds(times.total_ms), times.counts.iter().sum());
        let labels = [("stage", name)];
        family
            .encode_family(&labels)?
            .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
    }
    Ok(())
}

fn totals(view: &View) -> [Figure; 10] {
    let counters = view.counters;
    [
        ("missed_turns", "Rounds that this producer led without a block", counters.missed_turns),
        ("fork_switches", "Times that an executed block was passed over", counters.fork_switches),
        ("abandoned_blocks", "Confirmed blocks that were undone", counters.abandoned_blocks),
        ("fetched_batches", "Batches that had to be asked for", counters.fetched_batches),
        ("fetched_blocks", "Blocks that had to be asked for", counters.fetched_blocks),
        (
            "streamed_blocks",
            "Blocks that were mostly run before their proposal",
            counters.streamed_blocks,
        ),
        ("rerun_blocks", "Blocks whose parts were run in vain", counters.rerun_blocks),
        ("checkpoints", "Checkpoints written", counters.checkpoints),
        ("state_syncs", "State syncs finished", counters.state_syncs),
        ("dropped_peers", "Peers dropped for bad data or silence", counters.dropped_peers),
    ]
}
