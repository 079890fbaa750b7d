//! Members, and changes to the register.

use marrowgate_sdk::prelude::*;

use crate::{Batch, CashOutTerms, Digest, Import, Officers, Role, ShareTransfer};

/// The most changes in one [`RegisterAction::Amend`]. More go in an import.
pub const MAX_AMENDMENTS: usize = 32;

/// A row of the register. No two members have the same id or the same address.
#[data]
pub struct Member {
    /// What the organisation calls the member.
    pub id: String,
    /// Where dividends go, and the key that votes.
    pub address: Address,
    /// The member's weight in dividends and tallies.
    pub shares: u64,
}

/// Who someone is, whatever their id and address have been.
#[data]
pub struct Identity {
    /// The register gives each number out once. Votes and statements belong to it.
    pub number: u64,
    /// The id that they had when they last answered to what was asked for.
    pub id: String,
    /// Their row, unless they have left or that is unknown.
    pub member: Option<Member>,
    /// Set if they were asked for by an address that they have left.
    pub left: Option<Cause>,
    /// Set if they gave up that id or address under 0.1.0, which did not record what became of them.
    pub is_unknown: bool,
}

/// A way to name a member.
#[data]
pub enum Who {
    /// By id.
    Id(String),
    /// By address.
    Address(Address),
}

/// A change to one member. It fails if the register is not as it expects.
#[data]
#[allow(missing_docs, reason = "the fields are a member's")]
pub enum Change {
    /// Adds a row whose id and address are both free. The address must not be retired.
    ///
    /// It is the member whom a [`Change::Remove`] has just taken out under this id, or else this
    /// address's last holder if they left the register, or else the one who left it with this id
    /// and address, or else a new member.
    Add(Member),
    /// Takes a member out, and frees their address. They have left unless the same import or
    /// amendment adds their id again.
    Remove { id: String },
    /// Gives a member a new number of shares.
    SetShares { id: String, shares: u64 },
    /// Gives a member an address that is neither a member's nor retired, and retires their old one.
    Move { id: String, address: Address },
    /// Moves a member who is at `from` to a retired address of their own. No import may hold this.
    MoveBack { id: String, from: Address, address: Address },
    /// Retires an address that a removal freed, because its member now has another.
    Retire { address: Address },
    /// Undoes a [`Change::Retire`]. It cannot undo a move.
    Restore { address: Address },
    /// Takes a member out whose id will not be added again. The same import can then correct the
    /// id, by adding another at their address.
    Leave { id: String },
    /// States that the rows with `old_id` at `old_address`, in the dividends and ballots of 0.1.0, are
    /// those of the member `id`, or with no `id` takes that back. No import may hold this.
    Link { id: Option<String>, old_id: String, old_address: Address },
}

impl Change {
    /// The id of the one member whom it concerns, unless it concerns an address or the past.
    pub fn member(&self) -> Option<&str> {
        match self {
            Self::Add(Member { id, .. })
            | Self::Remove { id }
            | Self::SetShares { id, .. }
            | Self::Move { id, .. }
            | Self::MoveBack { id, .. }
            | Self::Leave { id } => Some(id),
            Self::Retire { .. } | Self::Restore { .. } | Self::Link { .. } => None,
        }
    }
}

/// How a member came to leave an address.
#[data]
#[derive(Copy)]
pub enum Cause {
    /// They were taken out, and have another address or are about to. Anyone may have this one.
    Removed,
    /// An import gave them another, and retired this one.
    Replaced,
    /// A move gave them another, and retired this one.
    Moved,
    /// They left the register. They come back if the address is added again.
    Left,
}

impl Cause {
    /// Whether the address is retired: its key may be lost or stolen, so no member may have it.
    pub fn retires(self) -> bool {
        matches!(self, Self::Replaced | Self::Moved)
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
    /// Pays out money that was sent to the register, and lets the ballots do likewise.
    Recover(Recovery),
    /// Makes the changes that have been uploaded as pieces, all or none.
    Batch(Batch),
    /// Moves shares between two members.
    MoveShares(ShareTransfer),
    /// Puts someone on the staff, changes their role, or dismisses them.
    Appoint {
        /// Their key.
        address: Address,
        /// Their new role, if any.
        role: Option<Role>,
        /// Their count of appointments so far, so that a late copy cannot undo a later one.
        after: u32,
    },
    /// Sets the terms of new cash-outs.
    OfferCashOuts {
        /// With none, the treasury takes no more.
        terms: Option<CashOutTerms>,
        /// How often they have been set so far, so that a late copy cannot undo a later decision.
        after: u32,
    },
}

/// Money that was sent to the register and the ballots by mistake, and where it goes.
#[data]
#[derive(Copy)]
pub struct Recovery {
    /// Who gets it.
    pub to: Address,
    /// What the register pays, with the last approval.
    pub from_register: Amount,
    /// What the ballots then pay, once, when any officer asks.
    pub from_ballots: Amount,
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
