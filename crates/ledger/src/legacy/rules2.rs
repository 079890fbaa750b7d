//! Rules 2, which differ from rules 3 in the order of a block's transactions.

use std::collections::BTreeMap;

use marrowgate_types::{Action, Transaction};

use crate::engine::procedures::Procedures;
use crate::legacy::rules3;
use crate::migrate::to_rules_2::SUCCESSION;

pub(crate) const PROCEDURES: Procedures =
    Procedures { order: with_cancels_first, ..rules3::procedures(SUCCESSION) };

/// Moves each cancel to just before the first transaction that has the nonce which it names, if
/// that is earlier. It then still follows whatever funded that transaction.
fn with_cancels_first(transactions: Vec<&Transaction>) -> Vec<&Transaction> {
    let target = |transaction: &Transaction| match transaction.body().action {
        Action::Cancel { nonce } => Some((transaction.body().sender, nonce)),
        _ => None,
    };
    let mut first: BTreeMap<_, _> =
        transactions.iter().filter_map(|it| target(it)).map(|key| (key, usize::MAX)).collect();
    if first.is_empty() {
        return transactions;
    }
    for (position, transaction) in transactions.iter().enumerate().rev() {
        let body = transaction.body();
        first.entry((body.sender, body.nonce)).and_modify(|first| *first = position);
    }
    let mut ranked = Vec::from_iter(transactions.into_iter().enumerate());
    ranked.sort_by_cached_key(|&(position, transaction)| match target(transaction) {
        Some(key) if first[&key] < position => (first[&key], false),
        _ => (position, true),
    });
    ranked.into_iter().map(|(_, transaction)| transaction).collect()
}
