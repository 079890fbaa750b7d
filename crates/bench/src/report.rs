//! Turns the record into the figures of a run.

use std::collections::BTreeMap;
use std::fmt;

use marrowgate_types::Amount;
use serde::{Deserialize, Serialize};

use super::background::WaitingFigures;
use super::faults::FaultFigures;
use super::followers::FollowerFigures;
use super::list::ListFigures;
use super::machine::MachineFigures;
use super::payout::PayoutFigures;
use super::record::{Ms, Record};
use super::replacement::ReplacementFigures;
use super::run::Run;
use super::stages::{self, StageFigures, Timelines};
use super::tally::TallyFigures;
use super::usage::{self, Usage};
use super::waits::{Histogram, Times, WINDOW_S, Waits};

/// The result of a run. Waits are from when a transaction was due until its sender saw it final.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// The median wait.
    pub p50_ms: u32,
    /// The wait that 99% did not exceed.
    pub p99_ms: u32,
    /// The longest wait.
    pub max_ms: u32,
    /// The highest p99 among the transactions that were due in any 10 s.
    pub worst_window_p99_ms: u32,
    /// When that window began, in seconds since the load began.
    pub worst_window_at_s: usize,
    /// The p99 of those that were due in the first 10 s, the next 10 s, and so on.
    pub windows_p99_ms: Vec<u32>,
    /// How many became final each second, in the first 10 s, the next 10 s, and so on.
    pub windows_final_per_s: Vec<usize>,
    /// The waits of those that no node refused as full.
    pub admitted: Option<Waits>,
    /// The waits of those that one did, and that became final at a later try.
    pub refused_at_first: Option<Waits>,
    /// How many were refused and not sent again. They are in no wait.
    pub gave_up: usize,
    /// The waits of each node's own senders, wherever they went.
    pub by_node: BTreeMap<usize, Waits>,
    /// Where the waits went.
    pub stages: Vec<StageFigures>,
    /// The ordinary transactions of senders who had a call waiting, if there were any.
    pub waiting_senders: Option<Waits>,
    /// The ordinary transactions, over the time from the first being due to the last being final.
    pub final_per_s: u64,
    /// The blocks that the payout spanned, if one landed.
    pub payout_blocks: Option<u64>,
    /// How many checks failed.
    pub violations: u64,
    /// The first few of them.
    pub violation_examples: Vec<String>,
    /// How long the load lasted.
    pub duration_s: f64,
    /// How many ordinary transactions became final.
    pub transactions: usize,
    /// How many times a node answered that it was full.
    pub refused_as_full: u64,
    /// The members whose node no longer knew the block that held their transaction.
    pub outcomes_unknown: u64,
    /// The fees of members' claims and payments, which their sponsor paid.
    pub sponsored_fees: Amount,
    /// How many of the ordinary calls were parked before they ran.
    pub parked_calls: u64,
    /// Acknowledged transactions that vanished with a disk that a fault destroyed.
    pub lost_with_disk: u64,
    /// How many reads beside the load were compared with the book.
    pub reads_checked: u64,
    /// The time that 99% of those did not exceed, from when they were due.
    pub read_p99_ms: u32,
    /// How many reads failed, or had no answer within 5 s.
    pub reads_unanswered: u64,
    /// How many described a height so old that the book had forgotten it.
    pub reads_unchecked: u64,
    /// How many balances were compared with the book at the end.
    pub balances_checked: u32,
    /// How many blocks were seen.
    pub blocks: usize,
    /// The longest time between one confirmed block and the next.
    pub longest_block_gap_ms: u32,
    /// The longest time in which no node announced a new final block.
    pub longest_final_gap_ms: u32,
    /// The most blocks between two steps of one computation.
    pub longest_step_gap_blocks: u64,
    /// The time after the first node by which 99% of the nodes' announcements of final blocks came.
    pub announcement_lag_p99_ms: u32,
    /// The furthest that the bench fell behind its own schedule. The waits include it.
    pub generator_lag_ms: u32,
    /// What each load machine did itself.
    pub machines: Vec<MachineFigures>,
    /// The payout, if one landed.
    pub payout: Option<PayoutFigures>,
    /// The list, if one was paid.
    pub list: Option<ListFigures>,
    /// The replacement of a producer, if there was one.
    pub replacement: Option<ReplacementFigures>,
    /// The waiting calls, if there were any.
    pub waiting: Option<WaitingFigures>,
    /// The tally, if there was one.
    pub tally: Option<TallyFigures>,
    /// The faults that the bench carried out.
    pub faults: Vec<FaultFigures>,
    /// The followers, if there were any.
    pub followers: Option<FollowerFigures>,
    /// What each node cost.
    pub nodes: Vec<Usage>,
    #[serde(skip)]
    pub(super) times: Times,
}

/// The least of `values` that `percent` of them do not exceed.
pub(super) fn percentile(values: &mut [Ms], percent: usize) -> Ms {
    let rank = (values.len() * percent).div_ceil(100);
    rank.checked_sub(1).map_or(0, |index| *values.select_nth_unstable(index).1)
}

fn longest_gap(mut times: Vec<Ms>) -> Ms {
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}

impl Report {
    /// The figures that come from the record.
    pub(super) fn new(run: &Run, record: &Record) -> Self {
        let duration = run.end_load();
        let end = record.confirmed.values().map(|&(at, _)| at).max().unwrap_or(duration);
        let timelines = Timelines::new(record, end);
        let entrances = Vec::from_iter(run.senders.iter().map(|it| it.nodes[0]));
        let times = Times::new(record, &timelines, &entrances, duration);
        let timed = Self::default().timed(times);
        let confirmed: Vec<Ms> = record.confirmed.values().map(|&(at, _)| at).collect();
        let finals = record.finals.values().map(|it| it.first_announced);
        let mut lags = Vec::new();
        for block in record.finals.values() {
            lags.extend(block.announced.iter().flatten().map(|time| time - block.first_announced));
        }
        Self {
            stages: timelines.figures(timed.p99_ms),
            machines: vec![MachineFigures::new(record, run.scenario.part.number, timed.p99_ms)],
            violations: record.violations.count,
            violation_examples: record.violations.examples.clone(),
            duration_s: f64::from(duration) / 1_000.0,
            gave_up: record.given_up.len(),
            outcomes_unknown: record.outcomes_unknown,
            refused_as_full: record.refused_as_full,
            sponsored_fees: record.book.sponsored,
            parked_calls: record.parked_calls,
            reads_unchecked: record.reads_unchecked,
            reads_unanswered: record.reads_unanswered,
            blocks: confirmed.len(),
            longest_block_gap_ms: longest_gap(confirmed),
            longest_final_gap_ms: longest_gap(finals.chain([duration]).collect()),
            longest_step_gap_blocks: record.steps.longest_gap(),
            announcement_lag_p99_ms: percentile(&mut lags, 99),
            generator_lag_ms: record.generator_lag,
            ..timed
        }
    }

    /// The same with the figures that come from `times`.
    pub(super) fn timed(self, times: Times) -> Self {
        let Times { by_second, by_node, finals, reads, .. } = &times;
        let p99 = |seconds| Histogram::sum(seconds).percentile(99);
        let windows = by_second.windows(WINDOW_S.min(by_second.len()).max(1));
        let (worst_window_p99_ms, worst_window_at_s) =
            windows.map(p99).zip(0..).max().unwrap_or_default();
        let all = Histogram::sum(by_second);
        Self {
            p50_ms: all.percentile(50),
            p99_ms: all.percentile(99),
            max_ms: all.percentile(100),
            worst_window_p99_ms,
            worst_window_at_s,
            windows_p99_ms: by_second.chunks(WINDOW_S).map(p99).collect(),
            windows_final_per_s: finals.iter().map(|count| count / WINDOW_S).collect(),
            admitted: times.admitted.waits(),
            refused_at_first: times.refused.waits(),
            by_node: by_node.iter().filter_map(|(&node, it)| Some((node, it.waits()?))).collect(),
            waiting_senders: times.of_waiting_senders.waits(),
            transactions: all.count(),
            final_per_s: 1_000 * all.count() as u64 / u64::from(times.last_seen.max(1)),
            reads_checked: reads.count() as u64,
            read_p99_ms: reads.percentile(99),
            times,
            ..self
        }
    }

    /// What was checked, and examples of what was wrong.
    pub fn verdict(&self) -> String {
        let Self { balances_checked, reads_checked, violations, .. } = self;
        let checked = format!(
            "checked  {balances_checked} balances, {reads_checked} reads and every node's roots: {violations} violations"
        );
        self.violation_examples.iter().fold(checked, |text, example| text + "\n  " + example)
    }

    fn show_refusals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds =
            [("admitted at once", &self.admitted), ("admitted later", &self.refused_at_first)];
        for (kind, waits) in kinds {
            if let Some(Waits { transactions, p50_ms, p99_ms }) = waits {
                writeln!(f, "         {transactions} {kind}: p50 {p50_ms} ms, p99 {p99_ms} ms")?;
            }
        }
        let Self { refused_as_full, gave_up, .. } = self;
        writeln!(f, "         {refused_as_full} refusals, after which {gave_up} senders gave up")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, max_ms, worst_window_p99_ms, transactions, final_per_s, .. } =
            self;
        let Self { blocks, longest_block_gap_ms, longest_step_gap_blocks, duration_s, .. } = self;
        writeln!(
            f,
            "load     {transactions} transactions in {duration_s} s, {final_per_s} final a second"
        )?;
        writeln!(
            f,
            "wait     p50 {p50_ms} ms, p99 {p99_ms} ms, longest {max_ms} ms; p99 of the worst 10 s {worst_window_p99_ms} ms"
        )?;
        stages::show(f, &self.stages)?;
        if self.refused_as_full > 0 {
            self.show_refusals(f)?;
        }
        if self.parked_calls > 0 {
            writeln!(f, "         {} calls were parked before they ran", self.parked_calls)?;
        }
        let Self { read_p99_ms, reads_unanswered, reads_unchecked, .. } = self;
        writeln!(
            f,
            "reads    p99 {read_p99_ms} ms; {reads_unanswered} unanswered, {reads_unchecked} too old to check"
        )?;
        writeln!(
            f,
            "blocks   {blocks}, at most {longest_block_gap_ms} ms apart, and final ones {} ms; steps at most {longest_step_gap_blocks} blocks apart",
            self.longest_final_gap_ms
        )?;
        if let Some(payout) = &self.payout {
            let PayoutFigures { members, blocks, seconds, units, steps_by_producer, .. } = payout;
            let steps: Vec<_> = steps_by_producer.values().collect();
            writeln!(
                f,
                "payout   {members} members, {units} units, {blocks} blocks, {seconds} s; steps by producer {steps:?}"
            )?;
            if let Some(seconds) = payout.folding_s {
                writeln!(f, "         folded within {seconds} s more")?;
            }
            let [start, end] = [payout.frozen_bytes_at_start, payout.frozen_bytes_at_end]
                .map(|bytes| bytes / 1_000_000);
            if start + end > 0 {
                writeln!(
                    f,
                    "         beside {start} MB frozen by others at its start, and {end} MB at its end"
                )?;
            }
        }
        if let Some(ListFigures { rows, reading_s, upload_s, paying_s }) = &self.list {
            writeln!(
                f,
                "list     {rows} members: looked up in {reading_s} s, uploaded in {upload_s} s, paid in {paying_s} s"
            )?;
        }
        if let Some(ReplacementFigures { ready_s, voting_s, done_s }) = &self.replacement {
            writeln!(
                f,
                "newcomer ready after {ready_s} s, voting after {voting_s} s; the leaver gone after {done_s} s"
            )?;
        }
        if let Some(WaitingFigures { longest_line, parking_s, release_s }) = &self.waiting {
            let parked =
                parking_s.map(|seconds| format!(" parked in {seconds} s")).unwrap_or_default();
            writeln!(
                f,
                "waiting  {longest_line} calls{parked}, all final {release_s} s after the unlock"
            )?;
        }
        if let Some(Waits { transactions, p50_ms, p99_ms }) = &self.waiting_senders {
            writeln!(
                f,
                "         their senders' {transactions} other transactions meanwhile: p50 {p50_ms} ms, p99 {p99_ms} ms"
            )?;
        }
        if let Some(TallyFigures { votes, blocks, units }) = &self.tally {
            writeln!(f, "tally    {votes} votes, {units} units, {blocks} blocks")?;
        }
        for FaultFigures {
            action,
            nodes,
            at_s,
            blocks_meanwhile,
            blocks_at_those_nodes,
            back_in_service_s,
        } in &self.faults
        {
            writeln!(
                f,
                "fault    {action:?} on {nodes:?} at {at_s} s; {blocks_meanwhile} blocks meanwhile ({blocks_at_those_nodes} there); back in service after {back_in_service_s} s"
            )?;
        }
        self.followers.iter().try_for_each(|followers| followers.fmt(f))?;
        usage::show(f, &self.nodes)?;
        self.machines.iter().try_for_each(|machine| machine.fmt(f))?;
        f.write_str(&self.verdict())
    }
}
