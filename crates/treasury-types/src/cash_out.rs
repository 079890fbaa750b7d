//! Cash-outs: coins that a member hands in, to be paid as money by the cooperative's bank.
//!
//! The chain holds no name and no bank details.

use marrowgate_sdk::prelude::*;

/// The most cash-outs that one payment credits again.
pub const MAX_RETURNS: usize = 500;

/// The cash-outs that a treasury takes.
#[data]
pub struct CashOutTerms {
    /// The ISO 4217 code of the currency of which one coin is one unit.
    pub currency: String,
    /// Each amount is a multiple of this, such as a cent.
    pub step: Amount,
    /// The least amount.
    pub minimum: Amount,
}

/// What has become of a cash-out.
#[data]
#[derive(Copy)]
pub enum CashOutStage {
    /// It waits for the next bank run.
    Asked,
    /// It was credited again before any run had it.
    Cancelled,
    /// It is in a bank run.
    Exported,
    /// The bank did not pay it, and the board has credited it again.
    Returned,
}

/// One member's request.
#[data]
pub struct CashOut {
    /// They are numbered from 1.
    pub number: u64,
    /// The member's id when they asked.
    pub member: String,
    /// Where the coins came from.
    pub address: Address,
    /// How much.
    pub amount: Amount,
    /// The currency of the terms on which they asked.
    pub currency: String,
    /// When they asked, in milliseconds since 1970.
    pub time_ms: u64,
    /// What has become of it.
    pub stage: CashOutStage,
}

/// What tells a request from its sender's others. A restore from a backup can give its number to another
/// request, but not this. One that waited in line when the backup was made gets the same again.
#[data]
#[derive(Copy)]
pub struct Stamp {
    /// When a block first held its call, in milliseconds since 1970.
    pub held_ms: u64,
    /// The nonce of that call.
    pub nonce: u64,
}

/// The cash-outs of one file for the bank: those in a range of numbers that were not cancelled.
#[data]
pub struct BankRun {
    /// Its name.
    pub id: String,
    /// The first number.
    pub first: u64,
    /// The last number.
    pub last: u64,
    /// The hash of the exporter's private record of whom it pays. That record holds a random secret, so
    /// nobody can test a guess of a name or an account against this.
    pub seal: crate::Digest,
    /// When it was closed, in milliseconds since 1970.
    pub time_ms: u64,
}

/// How histories and the books name a cash-out. No new payment's id has a space, so none is alike.
pub const CASH_OUT_MEMO: &str = "cash-out ";
/// In the refusal of a refund whose address leads to no row.
pub const HAS_NO_OWNER: &str = "waits until the board has said whose key paid it";
/// The part of a run's seal that is zero if it was put back after a loss, and so has no file of its own.
pub const PUT_BACK_IN_SEAL: core::ops::Range<usize> = 16..24;
