//! Bank runs whose file has been written, and which the chain has lost, as after a restore from an
//! older backup.
//!
//! Their cash-outs wait again although the bank may have paid them. So no other run is closed until
//! the treasurer has dealt with such a run. The requests that its record proves to be paid are put back
//! under its old seal. If there are none, the record is renamed, and holds nothing up until such a
//! request waits after all. Nothing is ever closed or cancelled because of a record of 0.4.0.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use marrowgate_treasury::{BankRun, CashOut, CashOutStage, Reader, Traced};

use super::bank_record::{LOST, Record, folder_of, run_id_in};

/// What the records beside the bank details know, and the chain may not.
#[derive(Default)]
pub(super) struct Past {
    /// The runs that the treasurer has yet to deal with, earliest first.
    lost: Vec<LostRun>,
    /// The highest number that any file has had.
    pub(super) last_filed: u64,
}

pub(super) struct LostRun {
    path: PathBuf,
    pub(super) run: BankRun,
    record: Record,
}

/// How the chain gets a lost run back.
pub(super) struct Reclosing {
    /// It ends with the last of its cash-outs that the chain still has, if there is any.
    pub(super) run: Option<BankRun>,
    pub(super) paid: Vec<CashOut>,
    /// The others among its numbers, which the bank has not paid.
    pub(super) to_cancel: Vec<CashOut>,
    /// The numbers that the bank has paid, and whose requests the chain has lost too.
    pub(super) unmatched: Vec<u64>,
}

impl Past {
    /// Fails if a run that was given up has the name `new_id`.
    pub(super) async fn read(
        reader: &Reader,
        details: &Path,
        new_id: &str,
        waiting: &[Traced],
    ) -> anyhow::Result<Self> {
        // Listed first, so that a run which is closed meanwhile is not taken for lost.
        let folder = folder_of(details);
        let entries: Vec<_> = fs::read_dir(folder)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot look for earlier runs in {}", folder.display()))?;
        let (runs, mut lost, mut last_filed) = (reader.bank_runs().await?, Vec::new(), 0);
        for path in entries.iter().map(fs::DirEntry::path) {
            let Some(id) = run_id_in(&path) else { continue };
            let (record, seal) =
                Record::read(&path).with_context(|| format!("cannot use {}", path.display()))?;
            let (first, last) = record.numbers();
            // A record of 0.4.0 names no treasury, and matters no more once runs cover its numbers.
            let is_uncovered = runs.last().is_none_or(|it| it.last < last);
            if !record.treasury().map_or(is_uncovered, |it| it == reader.treasury().fund) {
                continue;
            }
            last_filed = last_filed.max(last);
            let is_given_up = path.extension() == Some(LOST.as_ref());
            if is_given_up && !waiting.iter().any(|(it, _)| record.pays(it)) {
                ensure!(
                    record.treasury().is_none() || !id.eq_ignore_ascii_case(new_id),
                    "nothing was sent: the chain has lost the run {id:?} and all its cash-outs. Give a \
                     new run another --id"
                );
            } else if runs.iter().all(|it| it.seal != seal) {
                let run = BankRun { id: id.into(), first, last, seal, time_ms: 0 };
                lost.push(LostRun { path, run, record });
            }
        }
        lost.sort_by_key(|it| it.run.first);
        Ok(Self { lost, last_filed })
    }

    /// The run to put back first. Fails unless every record proves what it has paid.
    pub(super) fn first_lost(&self) -> anyhow::Result<Option<&LostRun>> {
        let unproven = self.lost.iter().filter(|it| it.record.treasury().is_none());
        let unproven = Vec::from_iter(unproven.map(|it| it.path.display().to_string()));
        ensure!(
            unproven.is_empty(),
            "nothing was sent: this treasury has no run for the record {}, and release 0.4.0 did not \
             note why.\n  \
             If that export failed, or the bank has not had its file, move the record to another folder.\n  \
             If it is another treasury's, keep each treasury's details and records in a folder of its own.\n  \
             If the bank has had its file and the chain was restored since, the paid cash-outs may wait \
             again. Rename the record to end in .{LOST}. If `bank list` shows one as asked, with any \
             such file's member and amount, cancel all unpaid ones, export, and do NOT send that file",
            unproven.join(", nor for ")
        );
        Ok(self.lost.first())
    }
}

impl LostRun {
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

    pub(super) async fn reclosing(&self, reader: &Reader) -> anyhow::Result<Reclosing> {
        let covered = reader.bank_runs().await?.last().map_or(0, |it| it.last);
        let all =
            reader.many_cash_outs(Some(covered), self.run.last.saturating_sub(covered)).await?;
        let waiting = all.into_iter().map(|it| it.0).filter(|it| it.stage == CashOutStage::Asked);
        let (paid, mut to_cancel): (Vec<_>, _) = waiting.partition(|it| self.record.pays(it));
        let last = paid.last().map(|it| it.number);
        to_cancel.retain(|it| Some(it.number) < last);
        ensure!(
            to_cancel.first().is_none_or(|it| it.number >= self.run.first),
            "{}, and cash-outs before {} wait too. If an earlier run has paid them, copy its record beside \
             this one. If none has, give their coins back with `treasury cash-out --cancel`",
            self.in_words(),
            reader.treasury().bank_reference(self.run.first)
        );
        let is_unmatched =
            |number: &u64| paid.binary_search_by_key(number, |it| it.number).is_err();
        let unmatched = self.record.paid_numbers().filter(is_unmatched).collect();
        let run = last.map(|last| BankRun { first: covered + 1, last, ..self.run.clone() });
        Ok(Reclosing { run, paid, to_cancel, unmatched })
    }

    /// Whom the bank has paid under a number that the chain knows nothing of.
    pub(super) fn payee(&self, number: u64) -> anyhow::Result<String> {
        Ok(self.record.payee(number)?.parts()[0].into())
    }

    /// Names the record as that of a run which is back, or else of one that has been given up.
    pub(super) fn settle(&self, is_back: bool) -> anyhow::Result<()> {
        fs::rename(&self.path, self.path.with_extension(if is_back { "json" } else { LOST }))
            .with_context(|| format!("cannot rename {}", self.path.display()))
    }

    fn in_words(&self) -> String {
        format!(
            "nothing was sent: {} is the record of a run that this chain lacks, as after a restore",
            self.path.display()
        )
    }
}
