//! The move from rules 1 to rules 2, and the treasury modules that it puts in the old ones' place.
//!
//! The move runs inside the first block of rules 2, on whichever parent that has. It rewrites no
//! account and no open call, and no storage but a little of a treasury's. So its time follows the
//! number of contracts, lines and pending payments.
//!
//! The modules here are part of rules 2: other bytes would give stored blocks other roots. So they
//! are copies, which `contracts/build` does not write.

mod approvals;

use std::sync::Arc;

use marrowgate_state::Value;
use marrowgate_types::{Address, Hash, Rules, encode};

use crate::contracts::{Code, Modules};
use crate::lines::LinesHeader;
use crate::rules2::queues::refile;
use crate::stores::Space;
use crate::terms::Standing;
use crate::world::World;
use crate::{Fault, Result};

/// Where a register holds the last moment at which the released module may have changed it.
const FIRST_RELEASE_UNTIL: &[u8] = b"z";

const RELEASED_REGISTER: &str = "5db5999a3fe2144c91431b313b5bdd7171caecc14271c181768a1e2b906454db";
const RELEASED_FUND: &str = "9b3df2d4b0a7261960deb4ca287f57e99462bccceaf811121b3d1bf20e7f28e2";

/// The hashes of the released register, fund and ballots, each with the module that follows it.
const SUCCESSORS: [(&str, &[u8]); 3] = [
    (RELEASED_REGISTER, include_bytes!("register.wasm")),
    (RELEASED_FUND, include_bytes!("fund.wasm")),
    (
        "f9dd9ed74f34482b6c6c1139d7ab1f3a736283de41524da9e4df1d5669728d11",
        include_bytes!("ballots.wasm"),
    ),
];

fn is(hex: &str, code_hash: Hash) -> bool {
    hex.parse::<Hash>().is_ok_and(|hash| hash == code_hash)
}

/// The module that runs in place of a released one.
pub(crate) fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    SUCCESSORS.iter().find(|(hex, _)| is(hex, code_hash)).map(|&(_, code)| code)
}

/// Mends what a released module stored. That is done in the move, and again when a call that was
/// frozen across the move lands its own copy of the storage.
pub(crate) fn mend_storage(world: &mut World, contract: Address) -> Result<()> {
    let Some(former) = world.contract(contract)?.former.as_ref().map(|code| code.hash) else {
        return Ok(());
    };
    if is(RELEASED_FUND, former) {
        approvals::drop_doubtful(world, contract)?;
    } else if is(RELEASED_REGISTER, former) {
        let (key, time) = (Space::Data.key(FIRST_RELEASE_UNTIL), Value::new(encode(&world.time)));
        world.contract_mut(contract)?.storage.insert(&key, time)?;
    }
    Ok(())
}

/// Brings a committed world to the current rules, unless it is there.
pub(crate) fn to_current(world: &mut World, modules: &Modules) -> Result<()> {
    if world.charter.rules == Rules::CURRENT {
        return Ok(());
    }
    Arc::make_mut(&mut world.charter).rules = Rules::CURRENT;
    let (store, mut addresses) = (world.facts.0.store().clone(), Vec::new());
    for row in world.contracts.rows(&[]) {
        let (address, mut row) = row?;
        let mut board = None;
        if let Some(successor) = successor(row.code.hash) {
            let code = Code::new(&store, successor)?;
            board = modules.board_of(&modules.of(&code)?).map_err(|_| Fault::Corrupt("module"))?;
            row.former = Some(std::mem::replace(&mut row.code, code));
        }
        // Its users were promised nobody who could end their calls.
        row.standing = Some(Standing::new(Address(address), board, None));
        world.contracts.set(address, Some(row));
        addresses.push(Address(address));
    }
    addresses.iter().try_for_each(|&contract| mend_storage(world, contract))?;
    world.facts.add_contracts(addresses)?;
    // A call that waited for a place tries again, and may now fit its first run.
    world.lines.header = LinesHeader::default();
    for line in world.lines.rows.rows(&[]) {
        refile(world, Address(line?.0), 0)?;
    }
    world.commit().map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_2_are_the_pinned_ones() {
        let hash = Hash::of(&SUCCESSORS.map(|(_, code)| code).concat());
        assert_eq!(
            hash.to_string(),
            "e21542780ab7eb9bfe2e6c89e10890c7bb706ad072d3fcc668a30b15c4193dc4",
            "These modules are part of rules 2. If a release has had those rules, put the old files \
             back, and bring in new ones with the move to a new version. Otherwise pin this hash."
        );
    }
}
