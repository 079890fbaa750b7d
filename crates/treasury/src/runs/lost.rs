//! Puts back the requests that the bank has paid, and that wait again because a restore has lost their run.
//!
//! No new run is closed while such a request waits, or one that may be such.

use std::collections::BTreeMap;

use super::{Filed, Found, Past, Result, RunError};
use crate::{BankRun, CashOut, CashOutStage, Treasury, put_back_seal};

/// The calls that put paid requests back.
#[derive(Default)]
pub struct Reclosing {
    /// Runs cover every number, so the unpaid requests between the paid ones get their coins back.
    pub to_cancel: Vec<CashOut>,
    /// The runs to close.
    pub runs: Vec<BankRun>,
}

impl Past {
    /// The requests that wait, and of which only the treasurer can tell whether a file has paid them.
    pub fn unsure(&self) -> Vec<(&Filed, &CashOut)> {
        let unsure = self.payments().filter_map(|(file, payment)| match payment.found {
            Found::Unsure(number) => Some((file, &self.request(number)?.cash_out)),
            _ => None,
        });
        let strays = self.strays.iter().filter_map(|(&number, &file)| {
            Some((&self.files[file], &self.request(number)?.cash_out))
        });
        unsure.chain(strays).collect()
    }

    /// Whether a run of this name is lost, wholly or in part.
    pub fn has_lost(&self, id: &str) -> bool {
        self.lost(id).next().is_some()
    }

    /// Fails if a restore has lost any of the run with this name. The chain may have it as `closed`.
    pub fn require_whole(&self, id: &str, closed: Option<&BankRun>) -> Result<()> {
        let is_lost = match closed {
            Some(run) => self.files.iter().any(|it| it.run.seal == run.seal && it.lacks_requests()),
            None => self.runs.iter().any(|it| it.id.eq_ignore_ascii_case(id)),
        };
        if is_lost { Err(RunError::Lost) } else { Ok(()) }
    }

    /// The files of the lost runs with this name.
    pub fn lost(&self, id: &str) -> impl Iterator<Item = &Filed> {
        self.files.iter().filter(move |file| {
            let has_paid = file.is_proven || file.payments.iter().any(|it| it.found != Found::Lost);
            let is_kept = self.runs.iter().any(|it| it.seal == file.run.seal);
            file.run.id.eq_ignore_ascii_case(id) && has_paid && !is_kept
        })
    }

    /// What puts back the first paid requests that wait, if any do. Fails unless their run has the name `id`.
    pub fn reclosing(&self, treasury: Treasury, id: &str) -> Result<Reclosing> {
        let paid = BTreeMap::from_iter(self.payments().filter_map(|(file, it)| match it.found {
            Found::Waiting(number) => Some((number, (file, number != it.number))),
            _ => None,
        }));
        let (mut plan, mut covered) =
            (Reclosing::default(), self.runs.last().map_or(0, |it| it.last));
        for (last, (Filed { path, run, .. }, is_renumbered)) in paid {
            if !run.id.eq_ignore_ascii_case(id) {
                if plan.runs.is_empty() {
                    return Err(RunError::OtherIsLost(path.clone(), run.id.clone()));
                }
                break;
            }
            let between =
                (covered + 1..last).filter_map(|it| self.request(it)).map(|it| &it.cash_out);
            for unpaid in between.filter(|it| it.stage == CashOutStage::Asked) {
                if unpaid.number < run.first {
                    let first = treasury.bank_reference(run.first);
                    return Err(RunError::EarlierOnesWait(path.clone(), first));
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
}

impl Filed {
    /// Whether it has paid requests which the chain does not show as paid by it.
    pub fn lacks_requests(&self) -> bool {
        self.is_proven && self.payments.iter().any(|it| it.found == Found::Lost)
    }
}
