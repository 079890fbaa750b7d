//! What a module declares to the ledger, in custom sections, and what the ledger keeps of a contract
//! beside its code and storage.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Address;
use marrowgate_vm::Module;

use crate::failure::Limit;

pub(crate) const BOARD_SECTION: &str = "marrowgate.board";

/// Where a contract keeps its board. The ledger reads it there, so no code has to run, and no lock
/// stands in the way.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoardPlace {
    /// The contract's own storage, or that of a contract that it reads.
    pub(crate) store: u8,
    /// The bytes of the value that come before the board.
    pub(crate) skip: u16,
    /// Whether the members' calls go ahead of the others in the contract's line.
    pub(crate) goes_first: bool,
    pub(crate) key: Vec<u8>,
}

impl BoardPlace {
    /// What the module declares, or the name of a section that is malformed.
    pub(crate) fn declared(module: &Module) -> Result<Option<Self>, &'static str> {
        let Some(section) = module.custom_section(BOARD_SECTION) else { return Ok(None) };
        let place = borsh::from_slice::<Self>(section).ok();
        place.filter(|it| it.key.len() <= Limit::KeyBytes.most()).map(Some).ok_or(BOARD_SECTION)
    }
}

/// Accounts of which enough must agree.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshDeserialize)]
pub struct Board {
    /// The accounts.
    pub members: Vec<Address>,
    /// How many are enough. None is never enough.
    pub threshold: u8,
}

/// What rules 2 added to a contract's row.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standing {
    /// An account, or a contract whose board decides.
    pub(crate) authority: Option<Address>,
    pub(crate) board: Option<BoardPlace>,
    /// Its computations that were cancelled or stopped.
    pub(crate) cancels: u64,
}

impl Standing {
    /// A contract that declares a board answers to it, and any other to `otherwise`.
    pub(crate) fn new(
        contract: Address,
        board: Option<BoardPlace>,
        otherwise: Option<Address>,
    ) -> Self {
        Self { authority: board.as_ref().map(|_| contract).or(otherwise), board, cancels: 0 }
    }
}
