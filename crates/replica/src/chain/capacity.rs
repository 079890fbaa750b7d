//! How heavy a block the producers can run in time.
//!
//! `ordinary_units` bounds what is valid, and knows nothing of the machines. So each producer times the
//! blocks that it runs, and tells the others its *capacity*: the weight that it could log and execute
//! in part of a slot. A leader proposes, and nodes take from clients, what a final quorum has the
//! capacity for. This is policy: a heavier block is still valid.
//!
//! Where producers vouch, only a majority must run a block in that time. The rest of a final quorum may
//! take longer, and fall behind. Such a *laggard* reports what it can log, as long as it could still run all that it has
//! put off before it is too far behind to vouch. So it slows the chain only if its weakness lasts for minutes.

use std::collections::BTreeMap;

use marrowgate_types::{Height, Params, Units};

use super::{Around, Chain};
use crate::io::Io;
use crate::limits::blocks_in;
use crate::peers::Peers;

/// The part of a slot that a block may take, in percent. Votes, the index and the next block's
/// signatures need the rest.
const SHARE_PERCENT: u64 = 45;
/// The same with its waits for a core and its [parts](super::stream). In the waits the rest is being done, and
/// no vote waits for the parts, so neither needs a second allowance.
const CROWDED_PERCENT: u64 = 70;
/// However short the slot, a block may take this long, since a sync alone can take a good part of it.
const LEAST_ALLOWED_MS: u64 = 100;
/// What a producer claims until it has timed a heavy block, and the least that is believed of one, in
/// units for each millisecond of a slot. They are 116,000 and 11,600 transfers a second.
const FIRST_UNITS_PER_MS: u64 = 5_000;
const LEAST_UNITS_PER_MS: u64 = 500;
/// How many times as long a producer that vouches may take, until it is a laggard.
const VOUCHING_STRETCH: u64 = 4;
/// A block shows room for at most this many times its own weight.
const MAX_GROWTH: u64 = 4;

fn least(params: &Params) -> Units {
    Units(LEAST_UNITS_PER_MS * params.block_time_ms)
}

/// A producer that is this many blocks behind is a laggard. That is more than the age of its last status can explain.
fn laggard_blocks(params: &Params) -> u64 {
    blocks_in(params, 1_500, 3)
}

/// The time of a job, without that of the jobs before it in its queue. A lighter block would not shorten those.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Took {
    pub(super) ms: u64,
    /// The part in which it waited for a core, or ran before its block's proposal.
    excused_ms: u64,
}

impl Took {
    /// The time of a whole block whose parts took `parts_ms`.
    pub(super) fn after_parts(self, parts_ms: u64) -> Self {
        Self { ms: self.ms + parts_ms, excused_ms: self.excused_ms + parts_ms }
    }

    /// What counts against [`SHARE_PERCENT`].
    fn counted_ms(self) -> u64 {
        self.ms.saturating_sub(self.excused_ms).max(self.ms * SHARE_PERCENT / CROWDED_PERCENT)
    }
}

/// Times the jobs of one queue.
#[derive(Default)]
pub(super) struct Stopwatch {
    last_ended_ms: u64,
}

impl Stopwatch {
    /// The time of the job that has just ended.
    pub(super) fn took(&mut self, queued_ms: u64, around: &Around<'_>) -> Took {
        let ended_ms = around.io.uptime_ms;
        let began_ms = queued_ms.max(std::mem::replace(&mut self.last_ended_ms, ended_ms));
        Took { ms: ended_ms - began_ms, excused_ms: around.starved_ms }
    }
}

/// One node's own capacities, for the two things that it does with a block at once.
pub(super) struct Capacities {
    running: Capacity,
    pub(super) logging: Capacity,
    /// The weights of the blocks that it has logged and has yet to run.
    unrun: BTreeMap<Height, Units>,
    /// What it would run in a whole slot, by each of the last two heavy blocks. One of them may have met a pause.
    paces: [Units; 2],
}

impl Capacities {
    pub(super) fn new(params: &Params) -> Self {
        let (first, unrun) = (Capacity::new(params), BTreeMap::new());
        Self { running: first, logging: first, unrun, paces: [first.0; 2] }
    }

    pub(super) fn note_run(&mut self, params: &Params, weight: Units, took: Took) {
        self.running.observe(params, weight, took);
        if weight > least(params) {
            self.paces = [self.paces[1], Units(weight.0 * params.block_time_ms / took.ms.max(1))];
        }
    }

    pub(super) fn note_logged(&mut self, height: Height, weight: Units, confirmed: Height) {
        self.unrun.retain(|&it, _| it > confirmed);
        self.unrun.insert(height, weight);
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Capacity(Units);

impl Capacity {
    fn new(params: &Params) -> Self {
        Self(Units(FIRST_UNITS_PER_MS * params.block_time_ms))
    }

    /// Takes the time of a block. A light block's time is mostly that of its calls and its sync, which
    /// a lower bound would not shorten. One slow block may be a pause, so it counts half.
    pub(super) fn observe(&mut self, params: &Params, weight: Units, took: Took) {
        let allowed_ms = (params.block_time_ms * SHARE_PERCENT / 100).max(LEAST_ALLOWED_MS);
        let took_ms = took.counted_ms();
        let fitting = weight.0 * allowed_ms / took_ms.max(1);
        if took_ms <= allowed_ms {
            self.0 = self.0.max(Units(fitting.min(MAX_GROWTH * weight.0)));
        } else if weight > least(params) {
            // One that vouches may never get a block that fits, so a longer one raises its claim too.
            self.0 = self.0.clamp(Units(fitting), Units(fitting.midpoint(weight.0)));
        }
    }
}

impl Chain {
    /// Works out, from their last word, how heavy a block the producers can run in time.
    pub(crate) fn review_capacity(&self, around: &mut Around<'_>, peers: &Peers) {
        let Io { params, committee, uptime_ms, .. } = around.io;
        if around.io.is_producer() {
            let others = peers.links.iter().filter(|(peer, link)| {
                peer.producer().is_some() && link.is_heard(params, uptime_ms)
            });
            let claims =
                others.map(|(_, it)| (it.status.vitals.capacity_units, it.status.confirmed));
            let own = (self.capacity(&around.io).0, self.confirmed().block.height);
            let (vouches, latest) = (self.tree.allows_vouching(), self.target_height());
            let (mut prompt, mut stretched) = (Vec::new(), Vec::new());
            for (units, height) in claims.chain([own]) {
                let is_laggard = vouches && height.0 + laggard_blocks(params) <= latest.0;
                let stretch = if vouches && !is_laggard { VOUCHING_STRETCH } else { 1 };
                prompt.extend((!is_laggard).then_some(Units(units)));
                stretched.push(Units(units.saturating_mul(stretch)));
            }
            let capacity = shared_capacity(params, prompt, committee.majority())
                .min(shared_capacity(params, stretched, committee.final_quorum()));
            around.batches.set_capacity(capacity);
            around.counters.capacity_units = capacity.0;
        }
    }

    /// The heaviest block that this node can run in time, or as a laggard can log and put off.
    pub(crate) fn capacity(&self, io: &Io<'_>) -> Units {
        let Capacities { running, logging, unrun, paces } = &self.capacities;
        let (behind, reach) = (self.blocks_behind(), self.vouching_reach(io));
        if reach == 0 || behind < laggard_blocks(io.params) {
            return running.0.min(logging.0);
        }
        // Half of its reach is left for what a weight does not show. Past that it gains a block in each slot.
        let (pace, slots) =
            (paces[0].max(paces[1]), if behind < reach / 2 { reach / 2 } else { 0 });
        let heights =
            (1..=behind.min(slots)).map(|it| Height(self.confirmed().block.height.0 + it));
        let weights = heights.map(|it| *unrun.get(&it).unwrap_or(&self.execution.recent_weight));
        let spare = Units(slots * pace.0).saturating_sub(weights.sum());
        spare.max(running.0.min(Units(pace.0 / 2))).min(logging.0)
    }
}

/// The weight that `quorum` of the producers who have made `claims` can run, or all of them if they
/// are fewer. Those outside a quorum can neither lower it, nor raise it above every honest claim.
fn shared_capacity(params: &Params, mut claims: Vec<Units>, quorum: usize) -> Units {
    claims.sort_unstable();
    let claim = claims.get(claims.len().saturating_sub(quorum)).copied().unwrap_or_default();
    claim.max(least(params)).min(params.ordinary_units)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLION: u64 = 1_000_000;

    fn params() -> Params {
        Params { ordinary_units: Units(100 * MILLION), ..Params::default() }
    }

    fn took(ms: u64) -> Took {
        Took { ms, excused_ms: 0 }
    }

    #[test]
    fn full_blocks_settle_at_what_fits_on_a_slow_machine_and_on_a_fast_one() {
        for units_per_ms in [2_000, 10_000, 80_000] {
            let mut capacity = Capacity::new(&params());
            for _ in 0..8 {
                capacity.observe(&params(), capacity.0, took(50 + capacity.0.0 / units_per_ms));
            }
            let took_ms = 50 + capacity.0.0 / units_per_ms;
            assert!((850..=950).contains(&took_ms), "{took_ms} ms at {units_per_ms}");
        }
    }

    #[test]
    fn streamed_blocks_settle_at_more_of_the_slot_and_no_more_after_their_proposal() {
        for (ahead_percent, expected_ms) in [(75, 1_400), (10, 1_000)] {
            let mut capacity = Capacity::new(&params());
            for _ in 0..12 {
                let (weight, all_ms) = (capacity.0, capacity.0.0 / 2_000);
                let parts_ms = all_ms * ahead_percent / 100;
                capacity.observe(&params(), weight, took(all_ms - parts_ms).after_parts(parts_ms));
            }
            assert!((capacity.0.0 / 2_000).abs_diff(expected_ms) <= 10, "{capacity:?}");
        }
    }

    #[test]
    fn a_pause_is_forgotten_even_by_one_whose_blocks_all_take_longer_than_their_share() {
        let mut capacity = Capacity::new(&params());
        for took_ms in [9_000, 1_200] {
            capacity.observe(&params(), Units(4 * MILLION), took(took_ms));
        }
        assert_eq!(capacity.0, Units(3 * MILLION));
    }

    #[test]
    fn a_light_block_changes_nothing_however_long_it_takes() {
        for took_ms in [0, 10, 60_000] {
            let mut capacity = Capacity::new(&params());
            capacity.observe(&params(), Units(200_000), took(took_ms));
            assert_eq!(capacity.0, Capacity::new(&params()).0);
        }
    }

    #[test]
    fn nineteen_of_sixty_cannot_move_it_beyond_the_honest_claims() {
        for (lie, expected) in [(0, 10), (u64::MAX, 29)] {
            let honest = (10..51).map(|millions| Units(millions * MILLION));
            let claims = honest.chain([Units(lie); 19]).collect();
            assert_eq!(shared_capacity(&params(), claims, 41), Units(expected * MILLION));
        }
        assert_eq!(shared_capacity(&params(), vec![Units::ZERO; 60], 41), Units(MILLION));
    }
}
