//! The record that each part of a run leaves, and the one report that they make together.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use marrowgate_types::{Hash, Timestamp, TxId};
use serde::{Deserialize, Serialize};

use super::Report;
use super::part::Part;
use super::run::Run;
use super::waits::Times;

/// Stands for a set of transactions. Those of two sets add up to that of their union.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Digest {
    count: u64,
    sum: u64,
}

impl Digest {
    /// Only the start of the id counts, since brief outcomes give no more.
    pub(super) fn add(&mut self, id: TxId) {
        *self = self.and(Self {
            count: 1,
            sum: id.0[..6].iter().fold(0, |sum, &it| sum << 8 | u64::from(it)),
        });
    }

    fn and(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct PartRecord {
    /// The same for the parts of one run.
    run: (Hash, Timestamp),
    part: Part,
    report: Report,
    times: Times,
    /// The members' transactions that it sent and saw end.
    sent: Digest,
    /// Those of every part that it entered in its book.
    entered: Digest,
}

/// Writes this part's record into `dir`, and gives the file.
pub(super) fn save(run: &Run, report: &Report, dir: &Path) -> anyhow::Result<PathBuf> {
    let (part, record) = (run.scenario.part, run.record.lock());
    let text = serde_json::to_vec(&PartRecord {
        run: (run.population.origin.id(), record.began),
        part,
        report: report.clone(),
        times: report.times.rounded_up(),
        sent: record.sent,
        entered: record.entered,
    })?;
    let path = dir.join(format!("part-{}.json", part.number));
    marrowgate_disk::replace_file(&path, &text)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// The report of a whole run, from the record of each of its parts.
pub fn merge(files: &[PathBuf]) -> anyhow::Result<Report> {
    let read = |file: &PathBuf| {
        let read = || anyhow::Ok(serde_json::from_slice::<PartRecord>(&std::fs::read(file)?)?);
        read().with_context(|| format!("{} is not the record of a part", file.display()))
    };
    let mut records: Vec<_> = files.iter().map(read).collect::<Result<_, _>>()?;
    records.sort_by_key(|it| it.part.number);
    let (first, others) = records.split_first().context("name the record of each part")?;
    ensure!(others.iter().all(|it| it.run == first.run), "these records are of different runs");
    let (of, numbers) = (first.part.of, Vec::from_iter(records.iter().map(|it| it.part.number)));
    ensure!(
        numbers.iter().copied().eq(1..=of) && others.iter().all(|it| it.part.of == of),
        "the run had {of} parts, and these are the records of {numbers:?}: name each once"
    );

    let PartRecord { mut report, mut times, mut sent, entered, .. } = first.clone();
    for other in others {
        add(&mut report, &other.report, other.part);
        times.add(&other.times);
        sent = sent.and(other.sent);
    }
    if sent != entered {
        report.violations += 1;
        report.violation_examples.push(format!(
            "the balances were checked against {} transactions in final blocks, which are not the {} \
             that the parts sent",
            entered.count, sent.count
        ));
    }
    Ok(report.timed(times))
}

/// Adds what `part` counted. A stage's p99 and the followers' lag become the worst of any part's.
fn add(all: &mut Report, one: &Report, part: Part) {
    let (before, more) = (all.transactions as u64, one.transactions as u64);
    let mean = |all: u32, one: u32| {
        ((u64::from(all) * before + u64::from(one) * more) / (before + more).max(1)) as u32
    };
    for (all, one) in all.stages.iter_mut().zip(&one.stages) {
        all.mean_ms = mean(all.mean_ms, one.mean_ms);
        all.slowest_mean_ms = mean(all.slowest_mean_ms, one.slowest_mean_ms);
        all.p99_ms = all.p99_ms.max(one.p99_ms);
    }
    let followers = all.followers.take().into_iter().chain(one.followers.clone());
    all.followers = followers.max_by_key(|it| it.lag.p99_ms);
    all.list = all.list.take().or_else(|| one.list.clone());
    all.transactions += one.transactions;
    all.violations += one.violations;
    let examples = one.violation_examples.iter().map(|it| format!("part {}: {it}", part.number));
    all.violation_examples.extend(examples);
    all.gave_up += one.gave_up;
    all.refused_as_full += one.refused_as_full;
    all.outcomes_unknown += one.outcomes_unknown;
    all.parked_calls += one.parked_calls;
    all.lost_with_disk += one.lost_with_disk;
    all.reads_unanswered += one.reads_unanswered;
    all.reads_unchecked += one.reads_unchecked;
    all.generator_lag_ms = all.generator_lag_ms.max(one.generator_lag_ms);
    all.machines.extend_from_slice(&one.machines);
}
