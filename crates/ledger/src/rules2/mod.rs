//! Rules 2, as far as they differ from rules 1. The current rules keep all that they do not replace.
//!
//! Nothing in this folder may change a result under rules 2: the roots of released chains depend on it.

mod approvals;
pub(crate) mod places;
pub(crate) mod queues;
pub(crate) mod rates;
mod release;
pub(crate) mod shares;
mod treasury;

use std::collections::BTreeMap;

use marrowgate_types::{Action, Address, Params, Rules, Transaction};
use marrowgate_vm::Module;

use crate::Result;
use crate::block::{Accepted, Block, Rulebook};
use crate::contracts::{BadModule, Modules};
use crate::facts::Halt;
use crate::host::IMPORTS;
use crate::terms::{Standing, declared_types};

pub(crate) use shares::{extend, has_room_to_extend};
pub(crate) use treasury::TREASURY;

pub(crate) static RULEBOOK: Rulebook = Rulebook {
    rules: Rules::SECOND,
    successor: treasury::successor,
    mend: |world, _, contract, writer| treasury::mend(world, contract, writer),
    rates: &rates::RATES,
    prices_scanned_depth: false,
    sets_namesakes_aside: false,
    keeps_first_order: false,
    most_folded: shares::most_folded,
    first_run: Params::first_run_units,
    queue: places::queue,
    ahead: shares::ahead,
    finish: |block, transactions| finish(block, &with_cancels_first(transactions)),
    most_live: |charter| charter.params.max_live + charter.reservations.len() as u64,
    accept: |modules, code, contract, deployer| {
        accept(modules, &modules.load(code, &IMPORTS)?, contract, deployer)
    },
    hold: release::hold,
    refile: |world, contract, _| queues::refile(world, contract, 0),
};

pub(crate) fn finish(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    if let Some(from) = block.parent_time {
        let gap = Halt { from, until: block.world.time };
        block.world.facts.note_gap(gap, &block.world.charter.params)?;
    }
    shares::apply_new(block, transactions)
}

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

pub(crate) fn accept(
    modules: &Modules,
    module: &Module,
    contract: Address,
    deployer: Address,
) -> Accepted {
    let standing = Standing::new(contract, modules.board_of(module)?, Some(deployer));
    Ok((Some(standing), declared_types(module).map_err(BadModule::Section)?))
}
