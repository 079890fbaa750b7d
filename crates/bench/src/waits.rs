//! How many waits had each length. Unlike percentiles, the counts of several load machines add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::record::{Ms, Record};
use super::stages::Timelines;

/// The worst window is sought among all of this many seconds that begin on a whole second.
pub(super) const WINDOW_S: usize = 10;

/// The waits of some of the ordinary transactions.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Waits {
    /// How many they were.
    pub transactions: usize,
    /// The median.
    pub p50_ms: u32,
    /// The wait that 99% did not exceed.
    pub p99_ms: u32,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Histogram(BTreeMap<Ms, usize>);

impl Histogram {
    pub(super) fn add(&mut self, time: Ms, count: usize) {
        *self.0.entry(time).or_default() += count;
    }

    fn include(&mut self, other: &Self) {
        other.0.iter().for_each(|(&time, &count)| self.add(time, count));
    }

    pub(super) fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        all.into_iter().for_each(|it| sum.include(it));
        sum
    }

    /// The same with fewer lengths: each is raised by less than 10 ms, or by at most 1%.
    fn rounded_up(&self) -> Self {
        let mut rounded = Self::default();
        for (&time, &count) in &self.0 {
            let step = 10_u32.pow(time.max(1).ilog10().saturating_sub(2).max(1));
            rounded.add(time.next_multiple_of(step), count);
        }
        rounded
    }

    pub(super) fn count(&self) -> usize {
        self.0.values().sum()
    }

    /// The least time that `percent` of them do not exceed.
    pub(super) fn percentile(&self, percent: usize) -> Ms {
        let (rank, mut below) = ((self.count() * percent).div_ceil(100), 0);
        let reaches = |&(_, count): &(_, &usize)| {
            below += count;
            below >= rank
        };
        self.0.iter().find(reaches).map_or(0, |(&time, _)| time)
    }

    pub(super) fn waits(&self) -> Option<Waits> {
        let (transactions, [p50_ms, p99_ms]) =
            (self.count(), [50, 99].map(|it| self.percentile(it)));
        (transactions > 0).then_some(Waits { transactions, p50_ms, p99_ms })
    }
}

/// All the times of a run, or of one part of it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Times {
    /// The waits of the transactions that were due in each second.
    pub(super) by_second: Vec<Histogram>,
    /// Those of the senders of each node through which the load entered.
    pub(super) by_node: BTreeMap<usize, Histogram>,
    /// Those that a node refused as full at least once, and the others.
    pub(super) refused: Histogram,
    pub(super) admitted: Histogram,
    pub(super) of_waiting_senders: Histogram,
    pub(super) reads: Histogram,
    /// How many became final in each window.
    pub(super) finals: Vec<usize>,
    /// When the last wait ended, or the load did.
    pub(super) last_seen: Ms,
}

impl Times {
    /// Those of a load of this `duration`. `entrances` has the node of each group of senders.
    pub(super) fn new(
        record: &Record,
        timelines: &Timelines<'_>,
        entrances: &[usize],
        duration: Ms,
    ) -> Self {
        let seconds = (duration as usize).div_ceil(1_000).max(1);
        let mut times = Self {
            by_second: vec![Histogram::default(); seconds],
            reads: record.read_times.clone(),
            last_seen: duration,
            ..Self::default()
        };
        for sample in &record.samples {
            let window = record.finals[&sample.height].first_announced as usize / 1_000 / WINDOW_S;
            times.finals.resize(times.finals.len().max(window + 1), 0);
            times.finals[window] += 1;
            let seen = timelines.seen(sample);
            times.last_seen = times.last_seen.max(seen);
            let wait = seen.saturating_sub(sample.due);
            times.by_second[(sample.due as usize / 1_000).min(seconds - 1)].add(wait, 1);
            times.by_node.entry(entrances[sample.senders as usize]).or_default().add(wait, 1);
            if sample.was_refused { &mut times.refused } else { &mut times.admitted }.add(wait, 1);
            if sample.sender_waits {
                times.of_waiting_senders.add(wait, 1);
            }
        }
        times
    }

    /// The same in a few MB, however long the run.
    pub(super) fn rounded_up(&self) -> Self {
        Self {
            by_second: self.by_second.iter().map(Histogram::rounded_up).collect(),
            ..self.clone()
        }
    }

    /// Adds those of another part, which began at the same time.
    pub(super) fn add(&mut self, other: &Self) {
        self.by_second
            .resize(self.by_second.len().max(other.by_second.len()), Histogram::default());
        let of_kinds = [
            (&mut self.refused, &other.refused),
            (&mut self.admitted, &other.admitted),
            (&mut self.of_waiting_senders, &other.of_waiting_senders),
            (&mut self.reads, &other.reads),
        ];
        for (all, one) in self.by_second.iter_mut().zip(&other.by_second).chain(of_kinds) {
            all.include(one);
        }
        for (&node, one) in &other.by_node {
            self.by_node.entry(node).or_default().include(one);
        }
        self.finals.resize(self.finals.len().max(other.finals.len()), 0);
        self.finals.iter_mut().zip(&other.finals).for_each(|(all, one)| *all += one);
        self.last_seen = self.last_seen.max(other.last_seen);
    }
}
