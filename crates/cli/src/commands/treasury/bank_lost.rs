//! Puts back the requests that the bank has paid, and that wait again because a restore has lost their run.
//!
//! No new run is closed while such a request waits, or one that may be such.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use marrowgate_treasury::{BankRun, CashOut, CashOutStage, put_back_seal, run_of};
use marrowgate_types::Timestamp;

use super::bank_export::NAMED_IN_ERRORS;
use super::bank_past::{Filed, Found, Past};
use super::books::Books;
use super::cash_out;
use super::notes::Notes;
use crate::show;

/// The calls that put paid requests back.
#[derive(Default)]
pub(super) struct Reclosing {
    /// Runs cover every number, so the unpaid requests between the paid ones get their coins back.
    pub(super) to_cancel: Vec<CashOut>,
    pub(super) runs: Vec<BankRun>,
}

impl Past {
    /// Fails if only the treasurer can tell whether a request that waits has been paid.
    pub(super) fn require_sure(&self, books: &Books) -> anyhow::Result<()> {
        let unsure = self.payments().filter_map(|(file, payment)| match payment.found {
            Found::Unsure(number) => Some((file, &self.request(number)?.cash_out)),
            _ => None,
        });
        let strays = self.strays.iter().filter_map(|(&number, &file)| {
            Some((&self.files[file], &self.request(number)?.cash_out))
        });
        let unsure = Vec::from_iter(unsure.chain(strays));
        let of_strays = "\n--paid counts only if your details give the cash-out the name and the IBAN that the run \
            paid. If its member's have changed, add a row with its reference in place of the id, and the earlier ones";
        let shown = unsure.iter().take(NAMED_IN_ERRORS).map(|(file, it)| {
            format!(
                "\n  {}: {} for {:?}, of {}, by {}",
                books.reader.treasury().bank_reference(it.number),
                books.coins(it.amount),
                it.member,
                show::time(Timestamp(it.time_ms)),
                file.path.display()
            )
        });
        let of_old_records = "\nRelease 0.4.0 did not note what became of a record. If that export failed, or was \
            another treasury's, move the record to another folder. If the bank has had its file, copy that \
            beside the record, with a name that ends in .xml";
        ensure!(
            unsure.is_empty(),
            "nothing was sent: {} of the cash-outs that wait may have been paid, by a run that this chain lacks, \
             as after a restore:{}\nCheck each against the bank's statement, or ask its member whether it is a \
             new request. Then name it after --paid or --unpaid{}{}",
            unsure.len(),
            String::from_iter(shown),
            if self.strays.is_empty() { "" } else { of_strays },
            if unsure.iter().all(|it| it.0.is_proven) { "" } else { of_old_records }
        );
        Ok(())
    }

    /// Whether a run of this name is lost, wholly or in part.
    pub(super) fn has_lost(&self, id: &str) -> bool {
        self.lost(id).next().is_some()
    }

    /// Fails if a restore has lost any of the run with this name. The chain may have it as `closed`.
    pub(super) fn require_whole(&self, id: &str, closed: Option<&BankRun>) -> anyhow::Result<()> {
        let is_lost = match closed {
            Some(run) => self.files.iter().any(|it| it.run.seal == run.seal && it.lacks_requests()),
            None => self.runs.iter().any(|it| it.id.eq_ignore_ascii_case(id)),
        };
        ensure!(
            !is_lost,
            "nothing was sent: a restore has lost this run, so its file cannot be written again. Give a \
             new run another --id"
        );
        Ok(())
    }

    fn lost(&self, id: &str) -> impl Iterator<Item = &Filed> {
        self.files.iter().filter(move |file| {
            let has_paid = file.is_proven || file.payments.iter().any(|it| it.found != Found::Lost);
            let is_kept = self.runs.iter().any(|it| it.seal == file.run.seal);
            file.run.id.eq_ignore_ascii_case(id) && has_paid && !is_kept
        })
    }

    /// What puts back the first paid requests that wait, if any do. Fails unless their run has the name `id`.
    pub(super) fn reclosing(&self, books: &Books, id: &str) -> anyhow::Result<Reclosing> {
        let paid = BTreeMap::from_iter(self.payments().filter_map(|(file, it)| match it.found {
            Found::Waiting(number) => Some((number, (file, number != it.number))),
            _ => None,
        }));
        let (mut plan, mut covered) =
            (Reclosing::default(), self.runs.last().map_or(0, |it| it.last));
        for (last, (Filed { path, run, .. }, is_renumbered)) in paid {
            let is_lost = || {
                format!(
                    "nothing was sent: {} is the record of a run that this chain lacks, as after a restore",
                    path.display()
                )
            };
            if !run.id.eq_ignore_ascii_case(id) {
                ensure!(
                    !plan.runs.is_empty(),
                    "{}. If the bank has had its file, first export with --id {}, which puts the run back and \
                     writes no file. If it has not, delete that file, and move the record to another folder",
                    is_lost(),
                    run.id
                );
                break;
            }
            let between =
                (covered + 1..last).filter_map(|it| self.request(it)).map(|it| &it.cash_out);
            for unpaid in between.filter(|it| it.stage == CashOutStage::Asked) {
                if unpaid.number < run.first {
                    bail!(
                        "{}, and cash-outs before {} wait too. If an earlier run has paid them, copy its record \
                         beside this one. If none has, give their coins back with `treasury cash-out --cancel`",
                        is_lost(),
                        books.reader.treasury().bank_reference(run.first)
                    );
                }
                plan.to_cancel.push(unpaid.clone());
            }
            let seal = put_back_seal(run.seal, is_renumbered);
            match plan.runs.last_mut().filter(|it| it.seal == seal) {
                Some(begun) => begun.last = last,
                None => plan.runs.push(BankRun { first: covered + 1, last, seal, ..run.clone() }),
            }
            covered = last;
        }
        Ok(plan)
    }

    /// Notes what has become of each payment of the lost runs with this name.
    pub(super) async fn describe_lost(
        &self,
        books: &Books,
        id: &str,
        notes: &mut Notes,
    ) -> anyhow::Result<()> {
        if !self.has_lost(id) {
            return Ok(());
        }
        let (treasury, mut found, mut lost) = (books.reader.treasury(), Vec::new(), Vec::new());
        for file in self.lost(id) {
            for payment in &file.payments {
                let reference = treasury.reference_in(&file.run, payment.number);
                let (Found::Closed(number) | Found::Waiting(number) | Found::Unsure(number)) =
                    payment.found
                else {
                    let payee = file.record.payee(payment.number)?;
                    let name = payee.parts()[0];
                    let words =
                        format!("{reference} paid {name:?}, who kept the coins or was paid twice");
                    notes.text.add("lost request", words);
                    lost.push(reference);
                    continue;
                };
                found.extend(self.request(number).map(|it| it.cash_out.clone()));
                if let Some(run) = run_of(&self.runs, number).filter(|_| number != payment.number) {
                    let now = treasury.reference_in(run, number);
                    notes.text.add("renumbered", format_args!("{reference} is now {now}"));
                }
            }
        }
        if !lost.is_empty() && books.client.account(treasury.fund).await?.computation.is_some() {
            let words = "a lost request may only wait behind the payout that runs. Run this again when that has \
                ended, before you settle with anyone";
            notes.add("unfinished", words);
        }
        cash_out::describe(books, &found, &self.runs, notes);
        notes.json.insert("lost_requests".into(), lost.into());
        Ok(())
    }

    /// Notes each run that has paid requests which the chain does not show as paid by it.
    pub(super) fn mention_losses(&self, notes: &mut Notes) {
        let lacking = self.files.iter().filter(|it| it.lacks_requests());
        let ids = Vec::from_iter(lacking.map(|it| &*it.run.id));
        let words = |id| {
            format!("{id} paid requests that a restore has lost: --id {id} --dry-run lists them")
        };
        notes.text.add_each("earlier run", ids.iter().map(words));
        notes.json.insert("runs_with_lost_requests".into(), ids.into());
    }
}

impl Filed {
    pub(super) fn lacks_requests(&self) -> bool {
        self.is_proven && self.payments.iter().any(|it| it.found == Found::Lost)
    }
}
