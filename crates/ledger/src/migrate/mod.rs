//! Migrates a state to later rules, which also puts new treasury modules in the released ones' place.
//!
//! A migration runs inside the first block of those rules, on whichever parent that has. It rewrites
//! no open call, no account, and no storage but a little of a treasury's. Its time follows the number
//! of contracts and waiting calls, and of treasuries' payments and departures.

mod first_clocks;
mod first_term;
mod released;
mod take_over;
pub(crate) mod to_rules_2;
pub(crate) mod to_rules_3;
pub(crate) mod to_rules_4;
pub(crate) mod to_rules_5;
pub(crate) mod to_rules_6;
pub(crate) mod to_rules_7;

use std::sync::Arc;

use marrowgate_types::{Address, Rules};

use crate::engine::procedures::Procedures;
use crate::rules::Rulebook;
use crate::runtime::modules::Modules;
use crate::world::World;
use crate::world::contracts::Code;
use crate::world::lines::LinesHeader;
use crate::world::terms::{Standing, declared_types};
use crate::{Fault, Result};

/// Brings a committed world of earlier rules to those of `to`, which run by `procedures`.
pub(crate) fn migrate(
    world: &mut World,
    to: &'static Rulebook,
    procedures: &Procedures,
    modules: &Modules,
) -> Result<()> {
    let succession = &procedures.succession;
    let from = std::mem::replace(&mut world.rulebook, to);
    Arc::make_mut(&mut world.charter).rules = to.rules;
    if to.calls.outwaits_upgrades && !from.calls.outwaits_upgrades {
        first_clocks::set(world)?;
    }
    if to.sets_namesakes_aside && !from.sets_namesakes_aside {
        world.accounts.rows.set_namesakes_aside();
    }
    world.accounts.rows.keeps_members_together = to.has_members;
    if to.charges_large_losers && !from.charges_large_losers && world.height.0 > 0 {
        world.paid.keep_earlier_nonces(&mut world.accounts)?;
    }
    let (store, mut addresses, mut replaced) = (world.facts.0.store().clone(), vec![], vec![]);
    let mut readers = Vec::new();
    for row in world.contracts.rows(&[]) {
        let (address, mut row) = row?;
        readers.extend((!row.reads.is_empty()).then_some(Address(address)));
        let predates_upgrades = (succession.predates_upgrades)(row.code.hash);
        // An earlier move has replaced all such modules, so this one is an upgrade that a board chose.
        let is_chosen = predates_upgrades && from.has_upgrades;
        let successor = (succession.successor)(row.code.hash).filter(|_| !is_chosen);
        let mut board = None;
        if successor.is_none() && from.rules > Rules::FIRST {
            continue;
        }
        if let Some(successor) = successor {
            let code = Code::new(&store, successor)?;
            let module = modules.of(&code, to)?;
            board = modules.board_of(&module).map_err(|_| Fault::Corrupt("module"))?;
            if from.has_upgrades {
                row.list_types(declared_types(&module).map_err(|_| Fault::Corrupt("module"))?)?;
            }
            replaced.push((Address(address), row.code.hash));
            row.traits.is_upgradable |= predates_upgrades && to.has_upgrades;
            row.former.push(std::mem::replace(&mut row.code, code));
        }
        // The users of a contract of rules 1 were promised nobody who could end their calls.
        row.standing.get_or_insert_with(|| Standing::new(Address(address), board, None));
        world.contracts.set(address, Some(row));
        addresses.push(Address(address));
    }
    replaced.into_iter().try_for_each(|(contract, writer)| {
        (succession.convert_storage)(world, modules, contract, writer)
    })?;
    if !from.calls.favours_stakes {
        readers.into_iter().try_for_each(|contract| world.note_shared_board(contract))?;
    }
    if from.rules == Rules::FIRST {
        world.facts.add_contracts(addresses)?;
        // A call that waited for a place tries again, and may now fit its first run.
        world.lines.header = LinesHeader::default();
        for line in world.lines.rows.rows(&[]) {
            (procedures.refile)(world, Address(line?.0), false)?;
        }
    }
    if to.has_terms && !from.has_terms && world.height.0 > 0 {
        first_term::begin(world)?;
    }
    if to.has_key_turns && !from.has_key_turns && world.height.0 > 0 {
        world.begin_to_add_every_halt()?;
    }
    world.commit().map(drop)
}
