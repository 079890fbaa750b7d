//! The move to later rules, which also puts new treasury modules in the released ones' place.
//!
//! It runs inside the first block of those rules, on whichever parent that has, and goes there in one
//! step. It rewrites no open call, no account, and no storage but a little of a treasury's.
//! Its time follows the number of contracts and lines, and of treasuries' payments and departures.

use std::sync::Arc;

use marrowgate_types::{Address, Hash, Rules};

use crate::block::Rulebook;
use crate::contracts::{Code, Modules};
use crate::lines::LinesHeader;
use crate::terms::Standing;
use crate::world::World;
use crate::{Fault, Result};

/// The hashes of a release's register, fund and ballots.
pub(crate) struct Released(pub(crate) [&'static str; 3]);

/// One of a treasury's contracts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    Register,
    Fund,
    Ballots,
}

impl Released {
    /// The part whose module has this hash.
    pub(crate) fn part(&self, code_hash: Hash) -> Option<Part> {
        let at =
            self.0.iter().position(|hex| hex.parse::<Hash>().is_ok_and(|it| it == code_hash))?;
        Some([Part::Register, Part::Fund, Part::Ballots][at])
    }
}

/// Brings a committed world of earlier rules to those of `to`.
pub(crate) fn make_move(world: &mut World, to: &Rulebook, modules: &Modules) -> Result<()> {
    let from = std::mem::replace(&mut Arc::make_mut(&mut world.charter).rules, to.rules);
    if to.sets_namesakes_aside {
        world.accounts.rows.set_namesakes_aside();
    }
    let (store, mut addresses, mut replaced) = (world.facts.0.store().clone(), vec![], vec![]);
    for row in world.contracts.rows(&[]) {
        let (address, mut row) = row?;
        let (successor, mut board) = ((to.successor)(row.code.hash), None);
        if successor.is_none() && from > Rules::FIRST {
            continue;
        }
        if let Some(successor) = successor {
            let code = Code::new(&store, successor)?;
            board = modules.board_of(&modules.of(&code)?).map_err(|_| Fault::Corrupt("module"))?;
            replaced.push((Address(address), row.code.hash));
            row.former.push(std::mem::replace(&mut row.code, code));
        }
        // The users of a contract of rules 1 were promised nobody who could end their calls.
        row.standing.get_or_insert_with(|| Standing::new(Address(address), board, None));
        world.contracts.set(address, Some(row));
        addresses.push(Address(address));
    }
    replaced
        .into_iter()
        .try_for_each(|(contract, writer)| (to.mend)(world, modules, contract, writer))?;
    if from == Rules::FIRST {
        world.facts.add_contracts(addresses)?;
        // A call that waited for a place tries again, and may now fit its first run.
        world.lines.header = LinesHeader::default();
        for line in world.lines.rows.rows(&[]) {
            (to.refile)(world, Address(line?.0), false)?;
        }
    }
    world.commit().map(drop)
}
