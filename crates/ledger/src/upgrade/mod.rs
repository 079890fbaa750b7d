//! The move from rules 1 to rules 2, and the treasury modules that it puts in the old ones' place.
//!
//! The move runs inside the first block of rules 2, on whichever parent that has. It rewrites no
//! account, no storage and no open call, so its time follows the number of contracts and lines.
//!
//! The modules are links to the treasury's. Once rules 2 are released they are part of them, and
//! must become copies.

use std::sync::Arc;

use marrowgate_types::{Address, Hash, Rules};

use crate::contracts::{Code, Modules};
use crate::lines::LinesHeader;
use crate::rules2::queues::refile;
use crate::terms::Standing;
use crate::world::World;
use crate::{Fault, Result};

/// The hashes of the released register, fund and ballots, each with the module that follows it.
const SUCCESSORS: [(&str, &[u8]); 3] = [
    (
        "5db5999a3fe2144c91431b313b5bdd7171caecc14271c181768a1e2b906454db",
        include_bytes!("register.wasm"),
    ),
    (
        "9b3df2d4b0a7261960deb4ca287f57e99462bccceaf811121b3d1bf20e7f28e2",
        include_bytes!("fund.wasm"),
    ),
    (
        "f9dd9ed74f34482b6c6c1139d7ab1f3a736283de41524da9e4df1d5669728d11",
        include_bytes!("ballots.wasm"),
    ),
];

/// The module that runs in place of a released one.
pub(crate) fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    let released = |hex: &str| hex.parse::<Hash>().is_ok_and(|hash| hash == code_hash);
    SUCCESSORS.iter().find(|(hex, _)| released(hex)).map(|&(_, code)| code)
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
    world.facts.add_contracts(addresses)?;
    // A call that waited for a place tries again, and may now fit its first run.
    world.lines.header = LinesHeader::default();
    for line in world.lines.rows.rows(&[]) {
        refile(world, Address(line?.0), 0)?;
    }
    world.commit().map(drop)
}
