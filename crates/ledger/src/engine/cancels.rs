//! The order of a block's transactions, in which a cancel beats whatever it names.

use std::collections::BTreeMap;

use marrowgate_types::{Action, Transaction};

/// Moves each cancel to just before the first transaction that has the nonce which it names, if
/// that is earlier, and so on for a cancel of that cancel. It then still follows whatever funded that
/// transaction. Where cancels name each other in a ring, the one that lies first runs last.
pub(super) fn first(transactions: Vec<&Transaction>) -> Vec<&Transaction> {
    let mut naming = BTreeMap::<_, Vec<usize>>::new();
    for (position, body) in transactions.iter().map(|it| it.body()).enumerate().rev() {
        if let Action::Cancel { nonce } = body.action {
            naming.entry((body.sender, nonce)).or_default().push(position);
        }
    }
    if naming.is_empty() {
        return transactions;
    }
    let (mut ordered, mut is_taken) = (Vec::new(), vec![false; transactions.len()]);
    // Each is named by the one after it. A block can hold a chain too long for recursion.
    let mut chain = Vec::new();
    for start in 0..transactions.len() {
        let mut next = Some(start);
        loop {
            match next {
                Some(position) if !is_taken[position] => {
                    is_taken[position] = true;
                    chain.push(transactions[position]);
                }
                Some(_) => {}
                None => ordered.extend(chain.pop()),
            }
            let Some(last) = chain.last().map(|it| it.body()) else { break };
            next = naming.get_mut(&(last.sender, last.nonce)).and_then(Vec::pop);
        }
    }
    ordered
}
