//! Whom the small staged layers pay, for a ledger that lists a layer's credits when it lands.
//!
//! The tree of credits is ordered by account, so listing one layer means reading them all, unless its
//! payees are known. These are only hints: a list that proves incomplete, as after a restart or a fork,
//! is not used.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use marrowgate_types::{Address, Amount};

use super::paid::{Paid, in_layer};
use super::{Credits, Layers, NO_LAYER};
use crate::Result;
use crate::world::table::{decode, numbered};

/// A larger layer has taken so long to stage that reading all the others adds little.
const MOST_OF_A_LAYER: usize = 1 << 16;
/// Past this many in all, which is 32 MiB, the longest list is forgotten.
const MOST: usize = 1 << 20;

/// By the layer's token, or none for coins, and its number.
type Known = BTreeMap<(Option<Address>, u64), Vec<Address>>;

/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Payees {
    known: Arc<Mutex<Known>>,
    token: Option<Address>,
}

impl Payees {
    /// Those of the layers in a token, or else in coins.
    pub(crate) fn of(&self, token: Option<Address>) -> Self {
        Self { known: self.known.clone(), token }
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Layers {
    /// Notes the payees of `credits` that are about to be staged in a layer.
    pub(super) fn note(&self, number: u64, is_new: bool, credits: &[(Address, Amount)]) {
        let Some(notes) = &self.payees else { return };
        let (mut known, layer) = (notes.lock(), (notes.token, number));
        if is_new {
            known.insert(layer, Vec::new());
        }
        if let Some(mut payees) =
            known.remove(&layer).filter(|it| it.len() + credits.len() <= MOST_OF_A_LAYER)
        {
            payees.extend(credits.iter().map(|&(to, _)| to));
            known.insert(layer, payees);
        }
        while known.values().map(Vec::len).sum::<usize>() > MOST
            && let Some((&longest, _)) = known.iter().max_by_key(|(_, it)| it.len())
        {
            known.remove(&longest);
        }
    }

    /// Forgets the payees of a layer, and gives those that were noted.
    pub(super) fn take_notes(&self, number: u64) -> Vec<Address> {
        self.payees
            .as_ref()
            .and_then(|it| it.lock().remove(&(it.token, number)))
            .unwrap_or_default()
    }

    /// All that a call has paid, which adds up to `total`: its `unstaged` credits, and those of its staged `layer`.
    pub(crate) fn paid(
        &mut self,
        unstaged: &Credits,
        layer: Option<u64>,
        total: Amount,
    ) -> Result<Paid> {
        let (mut credits, mut rest) = (unstaged.clone(), None);
        if let Some(number) = layer {
            let count = self.rows.get(number.to_be_bytes())?.ok_or(NO_LAYER)?.credits;
            if count > Paid::MOST_LISTED as u64 {
                rest = Some((self.credits.clone(), number));
            } else {
                self.list(number, &mut credits)?;
            }
        }
        Ok(Paid { at_hand: credits.merged().to_vec(), layer: rest, total })
    }

    /// Adds the credits of a staged layer to `credits`.
    fn list(&mut self, number: u64, credits: &mut Credits) -> Result<()> {
        let mut payees = self.take_notes(number);
        payees.sort_unstable();
        payees.dedup();
        let keys = Vec::from_iter(payees.iter().map(|&to| numbered(to, number)));
        let amounts = self.credits.read_many(&keys, decode::<Amount>)?;
        let found =
            Vec::from_iter(payees.into_iter().zip(amounts).filter_map(|(to, it)| Some((to, it?))));
        if found.len() as u64 == self.rows.get(number.to_be_bytes())?.ok_or(NO_LAYER)?.credits {
            for (to, amount) in found {
                credits.add(to, amount?);
            }
            return Ok(());
        }
        in_layer(&self.credits, number)
            .try_for_each(|it| it.map(|(to, amount)| credits.add(to, amount)))
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_state::Store;

    use super::*;

    /// Stages two layers by turns, with hints of the steps that are `noted`, and lists the first.
    fn listed(noted: [bool; 2], spoil: impl FnOnce(&mut Layers)) -> Result<Vec<(u8, u128)>> {
        let (store, payees) = (Store::in_memory(), Payees::default());
        let (mut layers, mut numbers) =
            (Layers::new(<_>::default(), store.tree(), store.tree()), [None; 2]);
        for (step, is_noted) in (1..).zip(noted) {
            for number in &mut numbers {
                let mut credits = Credits::default();
                (step..step + 2).for_each(|to| credits.add(Address([to; 32]), Amount(5)));
                layers.payees = is_noted.then(|| payees.clone());
                *number = Some(layers.stage(*number, credits, false)?);
            }
        }
        layers.payees = Some(payees);
        spoil(&mut layers);
        let mut credits = Credits::default();
        layers.list(0, &mut credits)?;
        Ok(credits.merged().iter().map(|(to, amount)| (to.0[0], amount.0)).collect())
    }

    #[test]
    fn a_layer_is_listed_whole_with_any_hints_and_with_all_it_reads_no_other_credit() {
        let right = [(1, 5), (2, 10), (3, 5)];
        for noted in [[false, false], [false, true], [true, false]] {
            assert_eq!(listed(noted, |_| ()).unwrap(), right);
        }
        let spoil = |layers: &mut Layers| layers.credits.insert(b"unreadable", vec![1]).unwrap();
        assert_eq!(listed([true; 2], spoil).unwrap(), right);
        assert!(listed([false; 2], spoil).is_err());
    }

    #[test]
    fn a_large_layer_is_read_as_it_is_listed_and_merged_with_the_unstaged_credits() {
        let (store, count) = (Store::in_memory(), Paid::MOST_LISTED as u32 + 1);
        let account =
            |number: u32| Address(<[u8; 32]>::try_from(number.to_be_bytes().repeat(8)).unwrap());
        let credits = |numbers: &mut dyn Iterator<Item = u32>| {
            let mut credits = Credits::default();
            numbers.for_each(|it| credits.add(account(it), Amount(1)));
            credits
        };
        let mut layers = Layers::new(<_>::default(), store.tree(), store.tree());
        layers.stage(None, credits(&mut (0..9)), false).unwrap();
        let layer = layers.stage(None, credits(&mut (1..=count)), false).unwrap();
        let unstaged = credits(&mut [0, 5, count + 1].into_iter());
        let paid = layers.paid(&unstaged, Some(layer), Amount::ZERO).unwrap();
        let due = (0..count + 2).map(|it| (account(it), Amount(1 + u128::from(it == 5))));
        assert!(paid.listed().is_none() && paid.iter().map(Result::unwrap).eq(due));
    }
}
