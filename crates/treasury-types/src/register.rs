//! Members, and changes to the register.

use marrowgate_sdk::prelude::*;

use crate::{Batch, CashOutTerms, Digest, Import, Officers, Role, ShareTransfer};

/// In the refusals that a leaver's lost key meets.
pub const LEAVER_LOST_KEY: &str = "If a leaver has lost their key, bring them back with `treasury \
    readmit --shares 0`, give them a new one with `treasury rekey`, and remove them again";

/// Follows a member's id in the refusal of a payout that has a row for them.
pub const HAS_NO_ADDRESS: &str = "has left, and their address has since proved to be another's. Give them one \
    with `treasury readmit --shares 0 --address`, remove them again, and then pay";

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
///
/// A sheet only adds, removes and sets shares. Any change of an id or an address is *stated*: it has a
/// variant of its own that gives the reason, and no import may hold it.
#[data]
#[allow(missing_docs, reason = "the fields are a member's")]
pub enum Change {
    /// Adds a new member, or brings back the one who left with this very id and address. It fails for an
    /// address that is retired or another's, and for an id that the same import has taken from another address.
    Add(Member),
    /// Takes a member out. The address stays theirs, as a leaver's.
    Remove { id: String },
    /// Gives a member a new number of shares.
    SetShares { id: String, shares: u64 },
    /// The same person has a new key. Their old address is retired, and the new one is its *successor*. That
    /// must be no member's, no leaver's, and not retired.
    Move { id: String, address: Address },
    /// Only earlier releases made this. It is now a [`Change::Correct`].
    MoveBack { id: String, from: Address, address: Address },
    /// Only earlier releases' imports made this.
    Retire { address: Address },
    /// Only earlier releases' imports made this.
    Restore { address: Address },
    /// The same as [`Change::Remove`]. Earlier releases told the two apart.
    Leave { id: String },
    /// States that the rows with `old_id` at `old_address`, in the dividends and ballots of 0.1.0, are
    /// those of the member `id`, or with no `id` takes that back.
    Link { id: Option<String>, old_id: String, old_address: Address },
    /// The same person has another id. Members may trade ids within one amendment or batch.
    Rename { id: String, new_id: String },
    /// This address is the member's, even if it is retired or a leaver's, and their present one never was.
    /// Members may trade addresses within one amendment or batch.
    Correct { id: String, address: Address },
    /// An address that is in no member's row was a key of this member or leaver, and is lost. Their present
    /// one becomes its successor.
    Lose { id: String, address: Address },
    /// Brings back the leaver with this number, who left with the row's address or with its id.
    Readmit { number: u64, member: Member },
}

impl Change {
    /// The id of the one member whose changes alone can outdate it, if there is one.
    pub fn member(&self) -> Option<&str> {
        match self {
            Self::Add(Member { id, .. })
            | Self::Remove { id }
            | Self::SetShares { id, .. }
            | Self::Move { id, .. }
            | Self::MoveBack { id, .. }
            | Self::Leave { id }
            | Self::Rename { id, .. }
            | Self::Correct { id, .. } => Some(id),
            _ => None,
        }
    }

    /// Whether a sheet can ask for it.
    pub fn is_of_a_sheet(&self) -> bool {
        matches!(
            self,
            Self::Add(_) | Self::Remove { .. } | Self::Leave { .. } | Self::SetShares { .. }
        )
    }

    /// The address that it puts into a row, with that row's id.
    pub fn arrival(&self) -> Option<(&str, Address)> {
        match self {
            Self::Add(Member { id, address, .. })
            | Self::Readmit { member: Member { id, address, .. }, .. }
            | Self::Move { id, address }
            | Self::MoveBack { id, address, .. }
            | Self::Correct { id, address } => Some((id, *address)),
            _ => None,
        }
    }
}

/// What the board has last said of an address.
#[data]
#[derive(Copy)]
pub enum Stated {
    /// It has corrected a row to this address or away from it. The key is not known to be lost.
    Corrected,
    /// The key is lost.
    Lost {
        /// The number of the member whose it was.
        number: u64,
        /// Their next address.
        successor: Address,
    },
    /// It was retired, and the board has corrected a row to it. It is retired again once it is corrected away.
    BroughtBack,
}

/// How a member came to leave an address.
#[data]
#[derive(Copy)]
pub enum Cause {
    /// It was never theirs, or an earlier release's import passed it on. Anyone may have it.
    Removed,
    /// An earlier release's import gave them another, and retired this one.
    Replaced,
    /// They have a new key, and this one is retired.
    Moved,
    /// They left the register. The address is still theirs.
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
    /// Names the trustees of a meeting's secret ballots.
    AppointTrustees(crate::Panel),
    /// Says that whatever the bank paid on the blocks that a restart has lost is on the chain again.
    Reconcile {
        /// The timeline that the restart began.
        timeline: Digest,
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
