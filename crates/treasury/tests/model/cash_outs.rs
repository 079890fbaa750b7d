//! The model's cash-outs, after docs/tasks/cash-outs.md.

use std::ops::RangeInclusive;

use marrowgate_treasury::CashOutStage::{self, Asked, Exported};
use marrowgate_types::{Address, Amount};

use crate::register::Person;

#[derive(Debug, Clone, Copy)]
pub(crate) struct CashOut {
    pub(crate) person: Person,
    pub(crate) from: Address,
    pub(crate) amount: Amount,
    pub(crate) currency: &'static str,
    pub(crate) stage: CashOutStage,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct CashOuts {
    pub(crate) all: Vec<CashOut>,
    /// How many the runs cover.
    pub(crate) covered: u64,
    /// The numbers of each run that is not settled.
    unsettled: Vec<RangeInclusive<u64>>,
}

impl CashOuts {
    pub(crate) fn get(&self, number: u64) -> Option<CashOut> {
        self.all.get(number as usize - 1).copied()
    }

    /// Whether the run was closed.
    pub(crate) fn close_run(&mut self, first: u64, last: u64) -> bool {
        let is_next = first == self.covered + 1 && (first..=self.all.len() as u64).contains(&last);
        if is_next {
            self.covered = last;
            self.unsettled.push(first..=last);
            let waiting = self.all[..last as usize].iter_mut().filter(|it| it.stage == Asked);
            waiting.for_each(|it| it.stage = Exported);
        }
        is_next
    }

    /// Whether a run covers `number`.
    pub(crate) fn settle(&mut self, number: u64) -> bool {
        self.unsettled.retain(|run| !run.contains(&number));
        number <= self.covered
    }

    pub(crate) fn set_aside(&self) -> Amount {
        let may_return = |number| self.unsettled.iter().any(|run| run.contains(&number));
        let held = (1..).zip(&self.all).filter(|&(number, it)| {
            it.stage == Asked || it.stage == Exported && may_return(number)
        });
        held.map(|(_, it)| it.amount).sum()
    }

    /// The coins that came from one address, or from any.
    pub(crate) fn handed_in(&self, from: Option<Address>) -> Amount {
        self.all
            .iter()
            .filter(|it| from.is_none_or(|from| it.from == from))
            .map(|it| it.amount)
            .sum()
    }
}
