//! The rows of a payment, as they were paid or would be.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    ListRow, ListRows, MAX_PAGE, Member, NOBODY, Order, Page, Payment, Portion, Row, Terms,
    share_of,
};
use treasury_core::identity::{Claim, Person};
use treasury_core::layout::{HOLDINGS, Register, Seat, member};
use treasury_core::payees::{Forwarding, Unknown};

use crate::bank::Finder;
use crate::payout::FORWARDED;
use crate::{REGISTER, lists};

/// A view holds a page and its encoding in the contract's 2 MiB, and a list's rows have notes.
const LIST_ROWS_PER_PAGE: u32 = 1_000;

pub(crate) struct Rows<'a> {
    order: &'a Order,
    /// That of the record date.
    register: Register,
    total_shares: u128,
    detours: Detours,
    /// Those who get coins, if the bank pays the rest of a dividend.
    in_coins: Option<Finder<'a>>,
}

/// Which rows have another address than that of the record date.
enum Detours {
    None,
    Paid,
    ToPay(Forwarding),
    /// Only the bank's rows are wanted, and they keep their addresses.
    BankOnly,
}

/// The register that a dividend or a list went by.
pub(crate) fn register_of(payment: &Payment) -> Register {
    Register(Snapshot::kept(&payment.order.id).expect("each dividend and list keeps its register"))
}

impl<'a> Rows<'a> {
    pub(crate) fn paid(payment: &'a Payment) -> Self {
        let Payment { order, total_shares, .. } = payment;
        // Only earlier releases took such ids, and they forwarded nothing.
        let is_key = !order.id.as_bytes().contains(&0);
        let has_detours = is_key && FORWARDED.iter_under(&order.id).next().is_some();
        let detours = if has_detours { Detours::Paid } else { Detours::None };
        Self::new(order, register_of(payment), *total_shares, detours)
    }

    pub(crate) fn to_pay(order: &'a Order, register: Register) -> Self {
        require!(order.kind.pays_members(), "a withdrawal has no rows");
        let detours = Detours::ToPay(Forwarding::new(register, REGISTER));
        Self::new(order, register, register.settled().total_shares, detours)
    }

    fn new(order: &'a Order, register: Register, total_shares: u128, detours: Detours) -> Self {
        let in_coins = order.kind.upload().map(|_| Finder::of(order));
        Self { order, register, total_shares, detours, in_coins }
    }

    /// The same rows, with the addresses of their record date.
    pub(crate) fn without_detours(self) -> Self {
        Self { detours: Detours::None, ..self }
    }

    /// The bank's rows in a page, each with its address on the record date.
    pub(crate) fn page_by_bank(self, from: Option<Address>) -> Page<Row> {
        let mut page = Self { detours: Detours::BankOnly, ..self }.page(from, None);
        page.items.retain(|row| row.member.address != NOBODY);
        page
    }

    /// The rows in the order of the record date's addresses, which `from` is one of.
    pub(crate) fn page(mut self, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        let Some(list) = self.order.kind.list() else {
            return self
                .register
                .page_of(HOLDINGS, from, limit, |address, it| self.by_shares((address, it)));
        };
        let limit = limit.unwrap_or(MAX_PAGE).min(LIST_ROWS_PER_PAGE) as usize;
        let mut page = Page { revision: list.revision, items: Vec::new(), next: None };
        for chunk in lists::chunks(self.order, from) {
            for row in ListRows::of(&chunk).filter(|row| Some(row.address) >= from) {
                if page.items.len() == limit {
                    return Page { next: Some(row.address), ..page };
                }
                page.items.push(self.listed(&row));
            }
        }
        page
    }

    /// The row of `person`.
    pub(crate) fn of(mut self, person: &Person) -> Result<Option<Row>, Unknown> {
        if self.order.kind.list().is_some() {
            let address = REGISTER.address_in(self.register, person)?;
            return Ok(address.and_then(|address| {
                let chunk = lists::chunks(self.order, Some(address)).next()?;
                ListRows::of(&chunk).find(|row| row.address == address).map(|row| self.listed(&row))
            }));
        }
        match REGISTER.row_in(self.register, person) {
            Claim::Unknown => Err(Unknown),
            claim => Ok(claim.seat().map(|seat| self.by_shares(seat))),
        }
    }

    fn by_shares(&mut self, seat: Seat) -> Row {
        let (number, member) = (seat.1.number(), member(seat));
        let (amount, terms) = (self.order.amount, self.order.kind.terms());
        let share = terms.map_or(amount, |_| share_of(amount, member.shares, self.total_shares));
        let Portion { paid, withheld } = match terms {
            Some(terms) if terms != Terms::PLAIN => terms.portion(share),
            _ => Portion { paid: share, withheld: Amount::ZERO },
        };
        let is_by_bank = paid > Amount::ZERO
            && self.in_coins.as_mut().is_some_and(|it| it.find(&member.address).is_none());
        Row { withheld, ..Row::plain(number, self.as_paid(member, is_by_bank), paid) }
    }

    fn listed(&mut self, row: &ListRow<'_>) -> Row {
        let checked = self.register.owner_of(&row.address).zip(row.paid());
        let ((number, member), amount) = checked.expect("each row was checked as it was loaded");
        let note = str::from_utf8(row.note).unwrap_or_default().into();
        let ListRow { withheld, retained, .. } = *row;
        Row { member: self.as_paid(member, row.by_bank), amount, withheld, retained, note, number }
    }

    fn as_paid(&mut self, member: Member, is_by_bank: bool) -> Member {
        let other = match &mut self.detours {
            Detours::BankOnly => (!is_by_bank).then_some(NOBODY),
            _ if is_by_bank => Some(NOBODY),
            Detours::None => None,
            Detours::Paid => FORWARDED.get(&(self.order.id.clone(), member.address)),
            Detours::ToPay(forwarding) => forwarding.of(&member.address),
        };
        Member { address: other.unwrap_or(member.address), ..member }
    }
}
