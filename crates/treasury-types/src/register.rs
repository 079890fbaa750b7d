//! Members, and changes to the register.

use marrowgate_sdk::prelude::*;

use crate::{Digest, Import, Officers};

/// The most changes in one [`RegisterAction::Amend`]. More go in an import.
pub const MAX_AMENDMENTS: usize = 32;

/// A row of the register. No two members have the same id or the same address.
#[data]
pub struct Member {
    /// What the organisation calls the member. It stays when the address changes.
    pub id: String,
    /// Where dividends go, and the key that votes.
    pub address: Address,
    /// The member's weight in dividends and tallies.
    pub shares: u64,
}

/// A way to name a member.
#[data]
pub enum Who {
    /// By id.
    Id(String),
    /// By present address.
    Address(Address),
}

/// A change to one member. It fails if the register is not as it expects.
#[data]
#[allow(missing_docs, reason = "the fields are a member's")]
pub enum Change {
    /// Adds a member whose id and address are both new. The address must not be retired.
    Add(Member),
    /// Removes a member. Their address is remembered, and stays free.
    Remove { id: String },
    /// Gives a member a new number of shares.
    SetShares { id: String, shares: u64 },
    /// Gives a member an address that is neither a member's nor retired, and retires their old one.
    Move { id: String, address: Address },
    /// Moves a member who is at `from` to a retired address. No import may hold this.
    MoveBack { id: String, from: Address, address: Address },
    /// Retires an address that a removal freed, because its member now has another.
    Retire { address: Address },
    /// Undoes a [`Change::Retire`]. It cannot undo a move.
    Restore { address: Address },
}

/// How a member came to leave an address.
#[data]
#[derive(Copy)]
pub enum Cause {
    /// They were removed. Anyone may have the address, and someone may by now.
    Removed,
    /// An import gave them another, and retired this one.
    Replaced,
    /// A move gave them another, and retired this one.
    Moved,
}

impl Cause {
    /// Whether the address is retired: its key may be lost or stolen, so no member may have it.
    pub fn retires(self) -> bool {
        self != Self::Removed
    }
}

/// An address that a member has left.
#[data]
pub struct Former {
    /// The address.
    pub address: Address,
    /// The last member who left it.
    pub id: String,
    /// Why.
    pub cause: Cause,
}

/// What the officers can decide about the register.
#[data]
pub enum RegisterAction {
    /// Admits the chunks of an import, in place of any that is unfinished.
    Import {
        /// The revision that the changes were worked out from.
        revision: u64,
        /// The Merkle root of the chunks.
        root: Digest,
        /// How many there are.
        chunks: u32,
    },
    /// Makes a few changes, all or none.
    Amend(Vec<Change>),
    /// Replaces the officers. Every pending proposal lapses.
    SetOfficers(Officers),
}

/// The register as a whole.
#[data]
#[derive(Default)]
pub struct Summary {
    /// Counts the calls that have changed the members or begun an import.
    pub revision: u64,
    /// How many members there are.
    pub members: u64,
    /// The sum of their shares.
    pub total_shares: u128,
    /// The latest import, finished or not.
    pub import: Option<Import>,
}

impl Summary {
    /// The import that has chunks left to load, if there is one.
    pub fn unfinished_import(&self) -> Option<&Import> {
        self.import.as_ref().filter(|import| import.loaded < import.chunks)
    }
}
