//! The day's changes to the register: batches, and transfers of shares.
//!
//! A batch is more changes than one transaction holds, made all at once by one call. So the register is
//! never half loaded by it, and its approvers read the very changes that it makes. They are uploaded
//! first, as pieces that are stored by their hashes. Each names the next, so the first's hash fixes them all.

use marrowgate_sdk::prelude::*;

use crate::{Change, Digest, Former, Member};

/// The most changes in one batch. It locks the register while it runs, and one view must be able to try it.
pub const MAX_BATCH_CHANGES: usize = 10_000;

/// What the officers approve of a batch.
#[data]
#[derive(Copy)]
pub struct Batch {
    /// The hash of its first piece.
    pub first: Digest,
    /// How many changes its pieces hold.
    pub changes: u32,
    /// The revision that they were worked out from. It fails if a member whom it names has changed since.
    pub revision: u64,
    /// Whether it makes the register equal to a whole sheet. It then lapses with any change.
    pub is_whole: bool,
}

/// Some of a batch's changes.
#[data]
pub struct Piece {
    /// The changes, made in order.
    pub changes: Vec<Change>,
    /// The hash of the next piece, unless this is the last.
    pub next: Option<Digest>,
}

/// Shares that pass from one member to another.
#[data]
pub struct ShareTransfer {
    /// A name that is used at most once, ever. It has the form of a payment's.
    pub id: String,
    /// The member who gives them up.
    pub from: String,
    /// The member who gets them.
    pub to: String,
    /// How many.
    pub shares: u64,
}

/// What the register holds on some ids and addresses. A record may be in it twice.
#[data]
pub struct Excerpt {
    /// The revision that was read.
    pub revision: u64,
    /// The members who have one of them.
    pub members: Vec<Member>,
    /// Who last left each address, and the address with which each id last left.
    pub former: Vec<Former>,
}
