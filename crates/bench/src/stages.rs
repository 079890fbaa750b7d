//! Splits the waits into the stages that a sender can tell apart.
//!
//! The slot's start is read from the block, so a load machine whose clock is off moves that much
//! between `spreading` and `consensus`. The sum needs no clock but the bench's.

use std::collections::BTreeMap;
use std::fmt;

use marrowgate_types::Height;
use serde::{Deserialize, Serialize};

use super::record::{Ms, Record, Sample, Told};
use super::report::percentile;

/// Each stage's name. It ends where [`Timelines::of`] says.
const NAMES: [&str; 7] =
    ["admission", "slot", "spreading", "consensus", "announcement", "status", "outcomes"];

/// One stage of the ordinary transactions' waits.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StageFigures {
    /// Which it is.
    pub stage: String,
    /// Its mean.
    pub mean_ms: u32,
    /// The time that 99% did not exceed in it.
    pub p99_ms: u32,
    /// Its mean among the 1% whose whole wait was longest.
    pub slowest_mean_ms: u32,
}

/// What is needed to say when each stage of a sample ended.
pub(super) struct Timelines<'a> {
    record: &'a Record,
    /// For each block, the first acknowledgement of what it holds. The block before was full by then.
    cuts: BTreeMap<Height, Ms>,
    /// A sender who has yet to hear waits at least until this.
    end: Ms,
}

impl<'a> Timelines<'a> {
    pub(super) fn new(record: &'a Record, end: Ms) -> Self {
        let mut cuts = BTreeMap::new();
        for sample in &record.samples {
            let cut = cuts.entry(sample.height).or_insert(Ms::MAX);
            *cut = sample.acknowledged.min(*cut);
        }
        Self { record, cuts, end }
    }

    /// When the sender saw its transaction final.
    pub(super) fn seen(&self, sample: &Sample) -> Ms {
        self.of(sample)[NAMES.len() - 1]
    }

    /// When each stage ended, in order.
    fn of(&self, sample: &Sample) -> [Ms; NAMES.len()] {
        let Self { record, cuts, end } = self;
        let (block, senders) = (&record.finals[&sample.height], sample.senders as usize);
        let first = |times: &BTreeMap<Height, Ms>| {
            times.range(sample.height..).next().map_or(*end, |(_, &at)| at)
        };
        let (heard, told) = (first(&record.heard[senders]), first(&record.told[senders]));
        let (told, fetched) = match sample.told {
            Told::WithOthers => (told.max(heard), block.fetched),
            Told::NotYet | Told::Elsewhere => (*end, 0),
            Told::At(answered) => (answered, 0),
        };
        let mut ends = [
            sample.acknowledged,
            cuts.range(sample.height.next()..).next().map_or(Ms::MAX, |(_, &cut)| cut),
            block.slot_start,
            block.first_announced,
            heard,
            told,
            fetched.max(told),
        ];
        ends[1] = ends[1].max(ends[0]);
        for stage in (1..ends.len()).rev() {
            ends[stage - 1] = ends[stage - 1].min(ends[stage]);
        }
        ends.map(|end| end.max(sample.due))
    }

    /// The figures of each stage, given the wait from which one counts as among the `slowest`.
    pub(super) fn figures(&self, slowest: Ms) -> Vec<StageFigures> {
        let mut times: [(Vec<Ms>, Vec<Ms>); NAMES.len()] = Default::default();
        for sample in &self.record.samples {
            let (ends, mut start) = (self.of(sample), sample.due);
            let is_slow = ends[NAMES.len() - 1] - sample.due >= slowest;
            for ((all, slow), end) in times.iter_mut().zip(ends) {
                let time = end - std::mem::replace(&mut start, end);
                all.push(time);
                slow.extend(is_slow.then_some(time));
            }
        }
        let mean = |times: &[Ms]| {
            let sum: u64 = times.iter().copied().map(u64::from).sum();
            sum.checked_div(times.len() as u64).unwrap_or(0) as u32
        };
        let figures = |(stage, (mut all, slow)): (&str, (Vec<Ms>, Vec<Ms>))| StageFigures {
            stage: stage.into(),
            mean_ms: mean(&all),
            p99_ms: percentile(&mut all, 99),
            slowest_mean_ms: mean(&slow),
        };
        NAMES.into_iter().zip(times).map(figures).collect()
    }
}

pub(super) fn show(f: &mut fmt::Formatter<'_>, stages: &[StageFigures]) -> fmt::Result {
    let list = |figure: fn(&StageFigures) -> u32| {
        let each = stages.iter().map(|it| format!("{} {}", it.stage, figure(it)));
        each.collect::<Vec<_>>().join(", ")
    };
    writeln!(f, "         mean ms: {}", list(|it| it.mean_ms))?;
    writeln!(f, "         of the slowest 1%: {}", list(|it| it.slowest_mean_ms))
}
