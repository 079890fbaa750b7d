//! Bank runs whose file has been written, and which the chain has lost, as after a restore from an
//! older backup.
//!
//! Their cash-outs wait again although the bank may have paid them. So no other run is closed until
//! such a run is back on the chain, under its old seal.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::{BankRun, CashOut, CashOutStage, Reader};

use super::bank_record::{Record, folder_of, run_id_in};

pub(super) struct LostRun {
    path: PathBuf,
    pub(super) run: BankRun,
    pub(super) record: Record,
}

/// How the chain gets a lost run back.
pub(super) struct Reclosing {
    /// It ends with the last of its cash-outs that the chain still has.
    pub(super) run: BankRun,
    pub(super) paid: Vec<CashOut>,
    /// The others among its numbers, which the bank has not paid.
    pub(super) to_cancel: Vec<CashOut>,
    /// The numbers that the bank has paid, and whose requests the chain has lost too.
    pub(super) unmatched: Vec<u64>,
}

impl LostRun {
    /// The earliest one whose record lies beside the `details`.
    pub(super) async fn find(reader: &Reader, details: &Path) -> anyhow::Result<Option<Self>> {
        // Listed first, so that a run which is closed meanwhile is not taken for lost.
        let folder = folder_of(details);
        let entries: Vec<_> = fs::read_dir(folder)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot look for earlier runs in {}", folder.display()))?;
        let (runs, mut lost) = (reader.bank_runs().await?, Vec::new());
        for path in entries.iter().map(fs::DirEntry::path) {
            let Some(id) = run_id_in(&path) else { continue };
            let (record, seal) =
                Record::read(&path).with_context(|| format!("cannot use {}", path.display()))?;
            let (first, last) = record.numbers();
            // A record of 0.4.0 names no treasury, and may be that of an attempt which failed.
            let is_uncovered = runs.last().is_none_or(|it| it.last < last);
            if record.treasury().map_or(is_uncovered, |it| it == reader.treasury().fund)
                && runs.iter().all(|it| it.seal != seal)
            {
                let run = BankRun { id: id.into(), first, last, seal, time_ms: 0 };
                lost.push(Self { path, run, record });
            }
        }
        Ok(lost.into_iter().min_by_key(|it| it.run.first))
    }

    /// Fails unless `id` names this run.
    pub(super) fn require_named(&self, id: &str) -> anyhow::Result<()> {
        ensure!(
            self.run.id.eq_ignore_ascii_case(id),
            "{}. If the bank has had its file, first export with --id {}, which puts the run back and \
             writes no file. If it has not, delete that file, and move the record to another folder",
            self.in_words(),
            self.run.id
        );
        Ok(())
    }

    /// The cash-outs that wait, up to this run's last number.
    pub(super) async fn waiting(&self, reader: &Reader) -> anyhow::Result<(u64, Vec<CashOut>)> {
        let covered = reader.bank_runs().await?.last().map_or(0, |it| it.last);
        let all =
            reader.many_cash_outs(Some(covered), self.run.last.saturating_sub(covered)).await?;
        let waiting = all.into_iter().map(|it| it.0).filter(|it| it.stage == CashOutStage::Asked);
        Ok((covered + 1, waiting.collect()))
    }

    /// `was_paid` tells whether a cash-out is the one that had its number in this run.
    pub(super) fn reclosing(
        &self,
        (first, mut waiting): (u64, Vec<CashOut>),
        was_paid: impl Fn(&CashOut) -> bool,
    ) -> anyhow::Result<Reclosing> {
        ensure!(
            waiting.first().is_none_or(|it| it.number >= self.run.first),
            "{}, and an earlier run too. Copy that one's record beside it",
            self.in_words()
        );
        let Some(last) = waiting.iter().rfind(|it| was_paid(it)).map(|it| it.number) else {
            bail!(
                "{}, and none of its cash-outs is waiting. If the bank has paid them, their members have \
                 had that money twice, or still have the coins. Settle that with them, and then move the \
                 record to another folder",
                self.in_words()
            );
        };
        waiting.retain(|it| it.number <= last);
        let (paid, to_cancel): (Vec<_>, _) = waiting.into_iter().partition(was_paid);
        let is_unmatched =
            |number: &u64| paid.binary_search_by_key(number, |it| it.number).is_err();
        let unmatched = self.record.paid_numbers().filter(is_unmatched).collect();
        Ok(Reclosing {
            run: BankRun { first, last, ..self.run.clone() },
            paid,
            to_cancel,
            unmatched,
        })
    }

    fn in_words(&self) -> String {
        format!(
            "nothing was sent: {} is the record of a run that this chain lacks, as after a restore",
            self.path.display()
        )
    }
}
