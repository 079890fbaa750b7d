//! Money that leaves the fund.

use marrowgate_sdk::prelude::*;

use crate::Member;

/// Who is paid, and what an order's amount means.
#[data]
#[derive(Copy)]
pub enum PaymentKind {
    /// The members share the amount by [`share_of`].
    Dividend,
    /// Every member gets the amount, so that they can pay fees.
    Grant,
    /// One address gets the amount.
    Withdrawal {
        /// The recipient.
        to: Address,
    },
}

/// An instruction to pay.
#[data]
pub struct Order {
    /// A name that is paid at most once, ever.
    pub id: String,
    /// Who is paid.
    pub kind: PaymentKind,
    /// How much.
    pub amount: Amount,
}

/// What the officers approve when they approve an order.
#[data]
pub struct FundAction {
    /// The order.
    pub order: Order,
    /// The revision of the register whose members would be paid. A withdrawal has none.
    pub revision: Option<u64>,
}

/// An order that was carried out.
#[data]
pub struct Payment {
    /// The order.
    pub order: Order,
    /// What left the fund. Of a dividend's amount, the rest stayed.
    pub paid: Amount,
    /// How many members the register had at the start.
    pub members: u64,
    /// The sum of their shares.
    pub total_shares: u128,
    /// The block in which the call began, and read the register.
    pub height: u64,
    /// That block's time, in milliseconds since 1970.
    pub time_ms: u64,
}

/// One member's part of a dividend.
#[data]
pub struct Row {
    /// The member, as at the start of the dividend.
    pub member: Member,
    /// What they get.
    pub amount: Amount,
}

/// One dividend in a member's statement.
#[data]
pub struct StatementLine {
    /// The dividend.
    pub dividend: Payment,
    /// Their part, if they are known to have been a member then.
    pub row: Option<Row>,
    /// Set if 0.1.0 recorded too little to tell whether one of the rows is theirs.
    pub is_unknown: bool,
}

/// A member's part of a dividend: floor(`amount` × `shares` / `total_shares`).
#[inline]
pub fn share_of(amount: Amount, shares: u64, total_shares: u128) -> Amount {
    Amount(mul_div(amount.0, shares.into(), total_shares))
}
