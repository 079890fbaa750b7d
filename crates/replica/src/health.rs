//! How each producer is doing, as this node sees it.
//!
//! Missed turns are read from the chain, in which every round that is skipped is a leader's turn.
//! So all nodes count the same, and a producer too slow to notice its own turn is counted too.
//! A follower knows no more than the chain shows. A producer also hears the others' votes, and
//! what each has [measured of itself](crate::Vitals), and whom each does not hear.

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use marrowgate_consensus::{Consensus, Fitness, leader};
use marrowgate_types::{
    BlockRef, Committee, Height, Phase, ProducerId, Round, Timestamp, Units, Vote,
};

use crate::freshness::Timekeeper;
use crate::io::Port;
use crate::limits::{blocks_in, heartbeat_ms};
use crate::peers::{Link, Peers};
use crate::{
    Activity, Condition, HeldBatch, LoggedBlock, Peer, ProducerView, Strain, Vitals, window_ms,
};

/// A producer is slow if its votes take this much longer than twice the usual time.
const SLOW_MS: u64 = 250;
/// A producer is behind if it has yet to run over this much of the chain, and over so many blocks.
const BEHIND_MS: u64 = 1_000;
const BEHIND_BLOCKS: u64 = 2;
/// A write that has lasted this long is no hiccup.
const HUNG_MS: u64 = 1_000;
/// A producer that is not heard for this many heartbeats is unreachable.
const SILENT_HEARTBEATS: u64 = 4;
/// Long work is not slowed down for the senders of fewer transactions in a block than this.
const MANY_TRANSACTIONS: usize = 100;

#[derive(Debug, Clone, Copy, Default)]
struct Seen {
    missed_turns: u64,
    /// Whether it has missed a turn since its last block, or its last vote in a certificate.
    absent: bool,
    /// The last block that the chain shows it to have made or voted for.
    height: Option<Height>,
    /// The times from its last few proposals to its prepare votes.
    vote_delays_ms: Option<[u64; 3]>,
    /// The round of the last of those.
    timed: Round,
    /// The last round in which it has voted to prepare. It may cast its other votes without running the block.
    prepared: Round,
    round_trip_ms: Option<u64>,
}

impl Seen {
    /// Their median. A mean would long remember the one vote that waited out a halt.
    fn vote_delay_ms(&self) -> Option<u64> {
        let mut delays_ms = self.vote_delays_ms?;
        Some(*delays_ms.select_nth_unstable(1).1)
    }
}

#[derive(Debug)]
pub(crate) struct Health {
    /// Turns from before the node started are not counted.
    since: Timestamp,
    last: BlockRef,
    /// The uptime at which that block came.
    last_ms: u64,
    seen: Vec<Seen>,
    /// The producer that took most of that block's transactions, if one did and they were many.
    main_entrance: Option<ProducerId>,
    /// What the driver has measured of this node's machine.
    pub(crate) measured: Vitals,
    /// The heaviest block that it can run in time.
    pub(crate) capacity: Units,
}

fn main_author(batches: &[HeldBatch]) -> Option<ProducerId> {
    let mut counts = BTreeMap::<_, usize>::new();
    for batch in batches {
        *counts.entry(batch.author()).or_default() += batch.transactions().len();
    }
    let least = MANY_TRANSACTIONS.max(counts.values().sum::<usize>() / 2);
    counts.into_iter().find(|&(_, count)| count > least).map(|(author, _)| author)
}

impl Health {
    pub(crate) fn new(committee: &Committee, last: BlockRef, since: Timestamp) -> Self {
        let seen = vec![Seen::default(); committee.roster().len()];
        let (last_ms, main_entrance, measured) = Default::default();
        Self { since, last, last_ms, seen, main_entrance, measured, capacity: Units::ZERO }
    }

    /// Makes room for a newcomer, and forgets what it has measured of those who have left.
    pub(crate) fn make_room(&mut self, committee: &Committee) {
        self.seen.resize(committee.roster().len(), Seen::default());
        for (id, seen) in (0..).map(ProducerId).zip(&mut self.seen) {
            if committee.has_retired(id) {
                *seen = Seen::default();
            }
        }
    }

    /// Takes the next confirmed block.
    pub(crate) fn confirmed(&mut self, committee: &Committee, logged: &LoggedBlock, now_ms: u64) {
        (self.last_ms, self.main_entrance) = (now_ms, main_author(&logged.batches));
        let (block, last) = (&logged.block, std::mem::replace(&mut self.last, logged.reference));
        let first = last.round.next().max(Round::first_of(committee.epoch()));
        let skipped = (block.parent == last.hash).then_some(first.0..block.round.0);
        for round in skipped.into_iter().flatten() {
            let seen = &mut self.seen[leader(committee, Round(round)).index()];
            seen.missed_turns += u64::from(block.time >= self.since);
            seen.absent = true;
        }
        let voters = logged.certificate.iter().flat_map(|it| it.voters());
        for id in voters.chain([block.producer]) {
            if let Some(seen) = self.seen.get_mut(id.index()) {
                (seen.absent, seen.height) = (false, Some(block.height));
            }
        }
    }

    /// Takes a vote that has arrived, or has left this node, `delay_ms` after its proposal came.
    pub(crate) fn voted(&mut self, vote: &Vote, delay_ms: u64) {
        let Seen { vote_delays_ms, timed, prepared, .. } = &mut self.seen[vote.voter.index()];
        if vote.phase == Phase::Prepare {
            *prepared = vote.block.round.max(*prepared);
        }
        if vote.block.round > *timed {
            *timed = vote.block.round;
            let [_, earlier_ms, last_ms] = vote_delays_ms.unwrap_or([delay_ms; 3]);
            *vote_delays_ms = Some([earlier_ms, last_ms, delay_ms]);
        }
    }

    /// Whether most senders use one producer, and that one is falling behind: it has yet to vote on
    /// `parent` or to run it, or its votes have lately taken over half a slot.
    pub(crate) fn is_entrance_late(&self, parent: BlockRef, slot_ms: u64, peers: &Peers) -> bool {
        let link = self.main_entrance.and_then(|id| peers.links.get(&Peer::Producer(id)));
        let is_below = link.is_some_and(|it| it.status.confirmed < parent.height);
        self.main_entrance.and_then(|id| self.seen.get(id.index())).is_some_and(|seen| {
            seen.timed < parent.round
                || seen.prepared < parent.round && is_below
                || seen.vote_delay_ms().is_some_and(|ms| 2 * ms > slot_ms)
        })
    }

    pub(crate) fn missed_by(&self, producer: ProducerId) -> u64 {
        self.seen[producer.index()].missed_turns
    }

    pub(crate) fn timed_trip(&mut self, to: ProducerId, round_trip_ms: u64) {
        self.seen[to.index()].round_trip_ms = Some(round_trip_ms);
    }

    /// This node's own.
    pub(crate) fn vitals(&self) -> Vitals {
        let link_delay_ms = self.median(|it| it.round_trip_ms).try_into().unwrap_or(u32::MAX);
        Vitals { link_delay_ms, capacity_units: self.capacity.0, ..self.measured }
    }

    fn slow_ms(&self) -> u64 {
        2 * self.median(Seen::vote_delay_ms) + SLOW_MS
    }

    /// Over the producers of which the figure is known, and of two in the middle the lower.
    fn median(&self, figure: impl Fn(&Seen) -> Option<u64>) -> u64 {
        let mut known: Vec<_> = self.seen.iter().filter_map(figure).collect();
        known.sort_unstable();
        known.get(known.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }
}

/// All that the producers' conditions are judged by.
pub(crate) struct Evidence<'a> {
    pub(crate) health: &'a Health,
    pub(crate) port: &'a Port,
    pub(crate) peers: &'a Peers,
    pub(crate) timekeeper: &'a Timekeeper,
    /// A follower has none.
    pub(crate) consensus: Option<&'a Consensus>,
    /// The producers whose acknowledgements hold up this one's transactions.
    pub(crate) holding_up: Vec<Peer>,
    /// The rest is about this node itself.
    pub(crate) activity: Activity,
    pub(crate) ready: bool,
    pub(crate) is_rebuilding: bool,
    pub(crate) confirmed: Height,
}

impl Evidence<'_> {
    pub(crate) fn producer_views(&self) -> Vec<ProducerView> {
        let slow_ms = self.health.slow_ms();
        let ids = self.port.epoch.committee.ids();
        let mut views: Vec<_> = ids.map(|id| self.producer_view(id, slow_ms)).collect();
        if self.consensus.is_none() {
            // A chain that stands still shows nothing, though producers with hung disks give word.
            let is_still =
                self.port.uptime_ms > self.health.last_ms + window_ms(&self.port.epoch.params);
            if is_still || self.activity != Activity::Current {
                views.iter_mut().for_each(|view| view.condition = Condition::Unknown);
            }
            return views;
        }
        let split = split_off(self.cut_links(&views));
        for position in split.into_iter().filter_map(|id| self.port.epoch.committee.position(id)) {
            views[position].condition = Condition::Split;
        }
        views
    }

    /// The pairs of healthy producers of which one says that it does not hear the other.
    fn cut_links(&self, views: &[ProducerView]) -> BTreeSet<[ProducerId; 2]> {
        let is_healthy = |id: &ProducerId| {
            let position = self.port.epoch.committee.position(*id);
            position.is_some_and(|at| views[at].condition == Condition::Healthy)
        };
        let mut cuts = BTreeSet::new();
        for id in self.port.epoch.committee.ids().filter(is_healthy) {
            let Some(link) = self.peers.links.get(&Peer::Producer(id)) else { continue };
            let unheard = link.status.unheard.iter().take(views.len());
            let others = unheard.filter(|&other| *other != id && is_healthy(other));
            cuts.extend(others.map(|&other| [id.min(other), id.max(other)]));
        }
        cuts
    }

    /// The producers that this one does not hear.
    pub(crate) fn unheard(&self) -> Vec<ProducerId> {
        let ids = self.port.epoch.committee.ids();
        ids.filter(|&id| self.consensus.is_some() && !self.hears(id)).collect()
    }

    fn hears(&self, id: ProducerId) -> bool {
        let silent_ms = SILENT_HEARTBEATS * heartbeat_ms(&self.port.epoch.params);
        let link = self.peers.links.get(&Peer::Producer(id));
        self.port.me == Peer::Producer(id)
            || link.is_some_and(|it| it.heard_ms + silent_ms > self.port.uptime_ms)
    }

    fn producer_view(&self, id: ProducerId, slow_ms: u64) -> ProducerView {
        let seen = self.health.seen[id.index()];
        let (Seen { missed_turns, absent, height, round_trip_ms, .. }, vote_delay_ms) =
            (seen, seen.vote_delay_ms());
        let mut view = ProducerView {
            condition: if absent { Condition::Absent } else { Condition::Healthy },
            height,
            missed_turns,
            vote_delay_ms,
            round_trip_ms: None,
            clock_error_ms: None,
            vitals: None,
            strain: None,
        };
        let Some(consensus) = self.consensus else { return view };
        let (is_me, link) =
            (self.port.me == Peer::Producer(id), self.peers.links.get(&Peer::Producer(id)));
        let is_heard = self.hears(id);
        // What a silent producer last said is no measurement of the present.
        let heard = link.filter(|_| is_heard);
        view.vitals = is_me.then(|| self.health.vitals()).or(heard.map(|it| it.status.vitals));
        // Flow control keeps a thin link's queue short, so its own figures may show nothing.
        let holds_up = is_heard && self.holding_up.contains(&Peer::Producer(id));
        view.strain = view.vitals.and_then(|it| it.strain()).or(holds_up.then_some(Strain::Link));
        // A vote that waits for a hung disk never comes to be timed, and in a halt nobody falls behind.
        let is_hung = view.vitals.is_some_and(|it| u64::from(it.sync_ms) > slow_ms.max(HUNG_MS));
        // One that vouches has its votes on the latest blocks all the same.
        let lag_blocks = blocks_in(&self.port.epoch.params, BEHIND_MS, BEHIND_BLOCKS);
        let has_yet_to_run =
            |it: &Link| self.confirmed.0.saturating_sub(it.status.confirmed.0) > lag_blocks;
        view.condition = match consensus.fitness(id) {
            _ if !is_heard => Condition::Unreachable,
            Fitness::Recovering => Condition::Recovering,
            Fitness::Behind => Condition::Behind,
            _ if is_me && !self.ready => Condition::Behind,
            _ if is_me && self.is_rebuilding => Condition::Rebuilding,
            _ if link.is_some_and(|it| it.status.is_rebuilding) => Condition::Rebuilding,
            Fitness::Silent | Fitness::Benched => Condition::Slow,
            Fitness::Fit if is_hung || vote_delay_ms > Some(slow_ms) => Condition::Slow,
            Fitness::Fit if heard.is_some_and(has_yet_to_run) => Condition::Behind,
            Fitness::Fit => Condition::Healthy,
        };
        let own = is_me.then_some(self.confirmed);
        view.height = height.max(link.map(|link| link.status.confirmed)).max(own);
        view.round_trip_ms = heard.and(round_trip_ms);
        view.clock_error_ms = self.timekeeper.error_ms(id);
        view
    }
}

/// Producers without which no link is cut, found by taking the one with the most cuts each time.
fn split_off(mut cuts: BTreeSet<[ProducerId; 2]>) -> Vec<ProducerId> {
    let mut split = Vec::new();
    loop {
        let mut ends: Vec<_> = cuts.iter().flatten().copied().collect();
        ends.sort_unstable();
        let Some(&[worst, ..]) = ends.chunk_by(|a, b| a == b).max_by_key(|run| run.len()) else {
            return split;
        };
        cuts.retain(|pair| !pair.contains(&worst));
        split.push(worst);
    }
}
