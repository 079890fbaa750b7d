//! The bank's part of payouts.
//!
//! A seal belongs to one payout. Each of its rows that the bank was to pay is paid again at most once, with the
//! same amount and to the same member.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BankPart, Digest, Due, ListRow, ListRows, MAX_PAGE, NOBODY, Order, Payment, Pot, share_of,
};
use treasury_core::layout::{HOLDINGS, Register};
use treasury_core::payees::precedes;

use crate::{PAYMENTS, lists, pots, rows};

/// The id of the payout that has each seal.
#[collection]
const SEALED: Map<Digest, String> = Map::new(b'D');
/// By a seal and a row's address on the record date.
#[collection]
const RETURNED: Map<(Digest, Address), ()> = Map::new(b'F');

pub(crate) fn sealed(seal: &Digest) -> Option<Payment> {
    PAYMENTS.get(&SEALED.get(seal)?)
}

pub(crate) fn require_sealed(seal: &Digest) -> Payment {
    sealed(seal).or_fail("no payout with this seal has been paid")
}

/// Fails the call unless `order` could be paid by its `due` and its `bank`'s part.
pub(crate) fn check(order: &Order, due: Due, bank: &BankPart) {
    require!(bank.rows == 0 || !SEALED.contains(&bank.seal), "another payout has this seal");
    let is_sound = match due {
        Due::Shares(terms) => terms.are_sound(),
        Due::Returned(origin) => origin.from_pot <= order.amount && order.net() == order.amount,
        Due::Listed | Due::ListedDividend | Due::PutBack { .. } => true,
    };
    require!(is_sound && bank.total <= order.amount, "the order's figures contradict each other");
}

/// Puts what a payout has `found` to be the bank's into its pot, if that is what was `stated`.
pub(crate) fn close(id: &String, stated: &BankPart, found: (u64, Amount)) {
    require!(
        found == (stated.rows, stated.total),
        "the bank's rows do not have the count and the total that the order states"
    );
    if stated.rows > 0 {
        SEALED.insert(&stated.seal, id);
        pots::fill(Pot::Bank(stated.seal), stated.total);
    }
}

pub(crate) fn returned(seal: &Digest, after: Option<Address>) -> Vec<Address> {
    let keys = RETURNED.iter_from(&(*seal, after.unwrap_or(NOBODY))).map(|(key, ())| key);
    let own = keys.take_while(|(of, _)| of == seal).map(|(_, address)| address);
    own.filter(|&address| Some(address) != after).take(MAX_PAGE as usize).collect()
}

/// Finds rows of an uploaded list, and reads only the chunks that may hold them. Ask in the order of the addresses.
pub(crate) struct Finder<'a> {
    order: &'a Order,
    /// What is left of a chunk, backwards. Each row has what the bank pays it.
    rest: Vec<(Address, Amount)>,
    is_at_end: bool,
}

impl<'a> Finder<'a> {
    pub(crate) fn of(order: &'a Order) -> Self {
        Self { order, rest: Vec::new(), is_at_end: false }
    }

    /// What the bank pays the row with this address, if the list has one.
    #[inline]
    pub(crate) fn find(&mut self, address: &Address) -> Option<Amount> {
        loop {
            match self.rest.last() {
                Some((next, _)) if precedes(address, next) => return None,
                Some((next, _)) if precedes(next, address) => _ = self.rest.pop(),
                Some(_) => return self.rest.pop().map(|(_, by_bank)| by_bank),
                None if self.is_at_end => return None,
                None => self.read_chunk(address),
            }
        }
    }

    #[cold]
    fn read_chunk(&mut self, address: &Address) {
        let chunk = lists::chunks(self.order, Some(*address)).next().unwrap_or_default();
        for row in ListRows::of(&chunk) {
            self.rest.push((row.address, row.paid().filter(|_| row.by_bank).unwrap_or_default()));
        }
        self.rest.reverse();
        self.is_at_end = self.rest.is_empty();
    }
}

/// Takes back rows of a payout, in the order of their addresses.
pub(crate) struct Returning<'a> {
    seal: Digest,
    payment: &'a Payment,
    then: Register,
    finder: Finder<'a>,
}

impl<'a> Returning<'a> {
    pub(crate) fn of(seal: Digest, payment: &'a Payment) -> Self {
        Self { seal, payment, then: rows::register_of(payment), finder: Finder::of(&payment.order) }
    }

    /// Fails the call unless the bank was to pay just this `row`, and it has not come back before.
    pub(crate) fn take(&mut self, row: &ListRow<'_>) {
        let Payment { order, total_shares, .. } = self.payment;
        let by_bank = match (self.finder.find(&row.address), order.kind.terms()) {
            (None, Some(terms)) => HOLDINGS
                .at(self.then.0)
                .get(&row.address)
                .map(|it| terms.portion(share_of(order.amount, it.shares, *total_shares)).paid),
            (listed, _) => listed,
        };
        let is_as_sent = by_bank == Some(row.amount) && row.amount > Amount::ZERO;
        require!(is_as_sent, "a returned row is not one that the bank was to pay");
        let key = (self.seal, row.address);
        require!(!RETURNED.contains(&key), "a returned row has been paid again already");
        RETURNED.insert(&key, &());
    }
}
