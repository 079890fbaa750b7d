//! Pays an order that has its approvals.
//!
//! A loop here may span hundreds of blocks. Nobody sees any of its transfers until the call ends.
//!
//! Members are paid at the addresses of the call's start. So it gives way to a change of the register that is running.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Banked, ListRows, Order, Particulars, Payment, PaymentKind, Portion, Pot, Terms, share_of,
};
use treasury_core::layout::Register;
use treasury_core::payees::Forwarding;
use treasury_core::record_dates::Record;

use crate::bank::{self, Finder, Returning};
use crate::{REGISTER, cash_outs, lists, pots};

/// By a payment's id and a row's address on the record date: the other address that was paid.
#[collection]
pub(crate) const FORWARDED: Map<(String, Address), Address> = Map::new(b'8');

pub(crate) fn pay(order: Order, record: Record, approvers: Vec<Address>) -> (Payment, Particulars) {
    let is_to_a_member = order.kind.recipient().is_some_and(|it| REGISTER.owner_of(&it).is_some());
    if order.kind.pays_members() || is_to_a_member {
        REGISTER.0.give_way();
    }
    let (context, summary) = (context(), record.register.summary());
    let (members, total_shares, cost) =
        (summary.members, summary.total_shares, order.cost(summary.members));
    let freed = match &order.kind {
        PaymentKind::Returns { hash, .. } => cash_outs::free_returns(hash),
        _ => cash_outs::Freed::default(),
    };
    // Without this, an overdraft would show only at the end of a long payout, with its fee spent.
    require!(cost <= context.balance, "the treasury holds too little: transfer more to it first");
    require!(
        cash_outs::set_aside() <= context.balance - cost,
        "the treasury holds too little beside the cash-outs that wait, or that the bank may return: \
         transfer more to it first, or settle a bank run"
    );
    require!(
        cash_outs::set_aside() + pots::total() <= context.balance - cost,
        "the treasury holds too little beside its pots, which no ordinary payment may spend: transfer \
         more to it first, or withdraw with --from"
    );
    let mut particulars = Particulars {
        record_ms: record.time_ms,
        withheld: Amount::ZERO,
        retained: Amount::ZERO,
        approvers,
    };
    let payout = || Payout::begin(&order, record.register);
    let mut paid = cost;
    match order.kind {
        PaymentKind::Withdrawal { to } => transfer(&to, order.amount),
        PaymentKind::Draw { from, to } => {
            pots::take(from, order.amount);
            transfer(&to, order.amount);
            paid = order.amount;
        }
        PaymentKind::Earmark { into } => {
            pots::fill(into, order.amount);
            paid = Amount::ZERO;
        }
        PaymentKind::Release { from } => pots::take(from, order.amount),
        PaymentKind::Returns { .. } => cash_outs::credit_returns(freed),
        PaymentKind::Grant => payout().grant(),
        PaymentKind::Dividend => paid = payout().dividend(),
        PaymentKind::DividendWith(terms) => {
            Portion { paid, withheld: particulars.withheld } = payout().dividend_with(&terms);
        }
        PaymentKind::List(list) => {
            payout().list();
            (particulars.withheld, particulars.retained) = (list.withheld, list.retained);
            paid = order.net();
        }
        PaymentKind::Banked(banked) => paid = payout().banked(&banked, &mut particulars),
    }
    pots::fill(Pot::Tax, particulars.withheld);
    pots::fill(Pot::Equity, particulars.retained);
    let (height, time_ms) = (context.height, context.time_ms);
    (Payment { order, paid, members, total_shares, height, time_ms }, particulars)
}

/// A payment to the members of the register as it was `then`.
struct Payout<'a> {
    order: &'a Order,
    then: Register,
    forwarding: Forwarding,
}

impl<'a> Payout<'a> {
    fn begin(order: &'a Order, then: Register) -> Self {
        // An unfinished import may have taken members out whose new addresses are yet to come.
        REGISTER.settled();
        Self { order, then, forwarding: Forwarding::new(then, REGISTER) }
    }

    #[inline(always)]
    fn send(&mut self, address: &Address, amount: Amount) {
        match self.forwarding.of(address) {
            None => transfer(address, amount),
            Some(present) => self.forward(address, &present, amount),
        }
    }

    #[cold]
    fn forward(&self, address: &Address, present: &Address, amount: Amount) {
        transfer(present, amount);
        FORWARDED.insert(&(self.order.id.clone(), *address), present);
    }

    fn grant(mut self) {
        for (address, _) in self.then.shares() {
            self.send(&address, self.order.amount);
        }
    }

    fn dividend(mut self) -> Amount {
        let (amount, total_shares) = (self.order.amount, self.then.weighable().total_shares);
        let mut paid = Amount::ZERO;
        for (address, shares) in self.then.shares() {
            let part = share_of(amount, shares, total_shares);
            self.send(&address, part);
            // The parts come to at most the amount.
            paid.0 = paid.0.wrapping_add(part.0);
        }
        paid
    }

    /// Returns the sum of the portions.
    fn dividend_with(mut self, terms: &Terms) -> Portion {
        let (amount, total_shares) = (self.order.amount, self.then.weighable().total_shares);
        let mut sum = Portion::default();
        for (address, shares) in self.then.shares() {
            let Portion { paid, withheld } = terms.portion(share_of(amount, shares, total_shares));
            self.send(&address, paid);
            sum = Portion { paid: sum.paid + paid, withheld: sum.withheld + withheld };
        }
        sum
    }

    /// Returns what it paid in coins.
    #[inline(never)]
    fn banked(
        mut self,
        Banked { list, bank, .. }: &Banked,
        particulars: &mut Particulars,
    ) -> Amount {
        let (order, then) = (self.order, self.then);
        let (mut paid, mut found) = (Amount::ZERO, (0, Amount::ZERO));
        let mut split = |address: &Address, part: Amount, is_by_bank: bool| {
            if is_by_bank {
                found = (found.0 + 1, found.1 + part);
            } else {
                self.send(address, part);
                paid += part;
            }
        };
        if let Some(terms) = order.kind.terms() {
            let (total_shares, mut in_coins) = (then.weighable().total_shares, Finder::of(order));
            for (address, shares) in then.shares() {
                let Portion { paid, withheld } =
                    terms.portion(share_of(order.amount, shares, total_shares));
                split(&address, paid, paid > Amount::ZERO && in_coins.find(&address).is_none());
                particulars.withheld += withheld;
            }
        } else {
            let origin = order.kind.origin().map(|it| (it, bank::require_sealed(&it.seal)));
            let mut returning = origin.as_ref().map(|(origin, payment)| {
                pots::take(Pot::Bank(origin.seal), origin.from_pot);
                Returning::of(origin.seal, payment)
            });
            for chunk in lists::chunks(order, None) {
                for row in ListRows::of(&chunk) {
                    returning.iter_mut().for_each(|it| it.take(&row));
                    let part = row.paid().expect("each row was checked as it was loaded");
                    split(&row.address, part, row.by_bank);
                }
            }
            (particulars.withheld, particulars.retained) = (list.withheld, list.retained);
        }
        bank::close(&order.id, bank, found);
        paid
    }

    fn list(mut self) {
        for chunk in lists::chunks(self.order, None) {
            for row in ListRows::of(&chunk) {
                self.send(&row.address, row.paid().expect("each row was checked as it was loaded"));
            }
        }
    }
}
