//! The code in which versions of the rules differ.
//!
//! The engine lies below the migrations and the earlier versions, so it reaches them through this
//! table. A difference that a number or a flag can express belongs in the `Rulebook`.

use marrowgate_types::{Address, Hash, KeyChange, Params, Timestamp, Transaction, Units};

use crate::engine::block::Block;
use crate::engine::callees::LockedCallees;
use crate::engine::cancels;
use crate::engine::orders::{ORDERS, Orders};
use crate::engine::scheduler::{places, queues, release, shares};
use crate::rules::Rulebook;
use crate::runtime::modules::{BadModule, Modules};
use crate::world::World;
use crate::world::keyrings::Keyring;
use crate::world::prepaid::{Flags, Prepaid};
use crate::world::schedule::Live;
use crate::world::terms::{Standing, declared_types, is_callable};
use crate::{BadKeyChange, Result};

/// What a module that may be deployed declares.
#[derive(Default)]
pub(crate) struct Declared {
    /// That of a new contract with this module.
    pub(crate) standing: Option<Standing>,
    pub(crate) types: Option<Vec<u8>>,
    pub(crate) is_callable: bool,
}

pub(crate) type Accepted = std::result::Result<Declared, BadModule>;

type ChangeKeys =
    fn(&mut Keyring, Address, &KeyChange, Timestamp) -> std::result::Result<(), BadKeyChange>;

/// How one version of the rules replaces the treasury modules of earlier releases.
pub(crate) struct Succession {
    /// The module that runs in place of a released one, in a contract that exists or is deployed.
    pub(crate) successor: fn(Hash) -> Option<&'static [u8]>,
    /// Converts what a replaced module, known by its hash, has stored in a contract. That is done in
    /// the migration, and again when a call that was frozen across it lands its own copy of the storage.
    pub(crate) convert_storage: fn(&mut World, &Modules, Address, Hash) -> Result<()>,
    /// Whether a replaced module is from before contracts could be upgraded. Its contract then becomes
    /// upgradable, where any other stays as its deployer chose.
    pub(crate) predates_upgrades: fn(Hash) -> bool,
}

/// The functions that one version of the rules applies a block with.
pub(crate) struct Procedures {
    pub(crate) succession: Succession,
    /// What a call's first run is offered.
    pub(crate) first_run: fn(&Params) -> Units,
    /// The computations of a committed world, in the order in which they get spare units.
    pub(crate) queue: fn(&mut World) -> Result<Vec<Live>>,
    /// Folds credits, runs the continuations and takes calls out of their lines, ahead of the slot.
    pub(crate) ahead: fn(&mut Block) -> Result<()>,
    /// Puts a block's transactions in the order in which they run.
    pub(crate) order: fn(Vec<&Transaction>) -> Vec<&Transaction>,
    /// All that follows once the block's time and transactions are known.
    pub(crate) finish: fn(&mut Block, &[&Transaction]) -> Result<()>,
    /// Judges a module, given the contract's address and its deployer.
    pub(crate) accept: fn(&Modules, &Rulebook, &[u8], Address, Address) -> Accepted,
    /// Runs or parks a call that a block holds for the first time.
    pub(crate) hold: fn(&mut Block, Prepaid, Flags, &[u8]) -> Result<()>,
    /// Gives a contract's line its turn anew, once its lock has lifted or a call in it has changed.
    /// It is told whether the first call of a lane has left.
    pub(crate) refile: fn(&mut World, Address, bool) -> Result<()>,
    pub(crate) orders: Orders,
    pub(crate) callees: LockedCallees,
    /// Makes a change of an account's keys, given the key that has signed it.
    pub(crate) change_keys: ChangeKeys,
}

impl Procedures {
    /// The engine's own functions.
    pub(crate) const fn with(succession: Succession, callees: LockedCallees) -> Self {
        Self {
            succession,
            first_run: Params::first_run_units,
            queue: places::queue,
            ahead: shares::ahead,
            order: cancels::first,
            finish,
            accept,
            hold: release::hold,
            refile: queues::reopen,
            orders: ORDERS,
            callees,
            change_keys: Keyring::change,
        }
    }
}

/// Records the halt that the block ends, if it ends one.
pub(crate) fn note_halt(block: &mut Block) -> Result<()> {
    let halt = block.halt_before(block.world.time);
    halt.map_or(Ok(()), |halt| Ok(block.world.facts.add_halt(halt)?))
}

fn finish(block: &mut Block, transactions: &[&Transaction]) -> Result<()> {
    note_halt(block)?;
    shares::apply_new(block, transactions)
}

fn accept(
    modules: &Modules,
    rulebook: &Rulebook,
    code: &[u8],
    contract: Address,
    deployer: Address,
) -> Accepted {
    let module = modules.load_new(code, rulebook)?;
    let standing = Standing::new(contract, modules.board_of(&module)?, Some(deployer));
    let types = declared_types(&module).map_err(BadModule::Section)?;
    let is_callable = rulebook.has_upgrades && is_callable(&module);
    Ok(Declared { standing: Some(standing), types, is_callable })
}
