//! The steps of elections and cash-outs.

use marrowgate_treasury::{
    BallotAction, BallotRules, CashOutTerms, Order, Part, PaymentKind, Pot, Quorum, RegisterAction,
    Slate, SlatePlan, Traced, returns_order,
};
use marrowgate_types::{Address, Amount, Call};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{ROOM, Step, Story};
use crate::chain::yes_or_no;
use crate::model::choices_under;
use crate::terms::{Act, Replaces, Request};
use crate::world::{Checked, Fault, STAFF};

const CURRENCIES: [&str; 2] = ["EUR", "CHF"];

impl Story {
    /// A story with elections and cash-outs.
    pub(crate) fn with_elections_and_a_bank(mut self) -> Result<Self, Fault> {
        let steps: [(Step, usize); 12] = [
            (Self::use_a_pot, if self.world.has_pots() { 3 } else { 0 }),
            (Self::overdraw_behind_a_grant, 1),
            (Self::offer, 2),
            // An empty treasury pays nothing that others would wait behind, so most stories keep it full.
            (Self::empty_the_fund, if self.chance(0.3) { 3 } else { 0 }),
            (Self::open_election, 3),
            (Self::mark, 12),
            (Self::withdraw, 1),
            (Self::end_ballot, 3),
            (Self::cash_out, 7),
            (Self::cancel_cash_out, 3),
            (Self::close_run, 3),
            (Self::credit, 4),
        ];
        self.steps.extend(steps.into_iter().flat_map(|(step, times)| vec![step; times]));
        self.world.settle()?;
        let terms = CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) };
        let (act, call) = self.offer_of(Some(terms));
        self.approve_at_once(&act, &call);
        self.world.block().map(|()| self)
    }

    /// Enough officers approve, all for the next block.
    fn approve_at_once(&mut self, act: &Act, call: &Call) {
        let officers = self.world.model.officers.clone();
        for &officer in &officers.addresses[..officers.threshold.into()] {
            let (call, seen) = self.world.bound(call.clone(), act.part());
            self.world.send(
                officer,
                call,
                Request::Approve { act: act.clone(), seen, joins: false },
            );
        }
    }

    fn offer_of(&self, terms: Option<CashOutTerms>) -> (Act, Call) {
        let after = self.world.model.offer.1;
        let action = RegisterAction::OfferCashOuts { terms: terms.clone(), after };
        (Act::Offer { terms, after }, self.world.chain.treasury.propose_to_register(&action))
    }

    fn offer(&mut self) -> Checked {
        let currency = CURRENCIES.choose(&mut self.rng).unwrap().to_string();
        let [step, minimum] =
            [[1, 1, 2], [0, 1, 200]].map(|it| Amount(*it.choose(&mut self.rng).unwrap()));
        let terms = self.chance(0.85).then_some(CashOutTerms { currency, step, minimum });
        let (act, call) = self.offer_of(terms);
        self.propose(act, call)
    }

    /// Fills a pot, or takes out of it about what it holds.
    fn use_a_pot(&mut self) -> Checked {
        let pot = *Pot::FIXED.choose(&mut self.rng).unwrap();
        let held = self.world.model.fund.pots[usize::from(pot == Pot::Equity)].0;
        let kinds = [
            PaymentKind::Earmark { into: pot },
            PaymentKind::Draw { from: pot, to: STAFF[0] },
            PaymentKind::Release { from: pot },
        ];
        let kind = *kinds.choose(&mut self.rng).unwrap();
        let amount =
            Amount([held / 2, held, held + 1, 500].choose(&mut self.rng).copied().unwrap().max(1));
        let order = Order { id: self.name('q', 20), kind, amount };
        let call = self.world.chain.treasury.pay(&order, 0);
        self.propose(Act::Pay(order), call)
    }

    /// Withdraws all that is not set aside, or one unit more.
    fn empty_the_fund(&mut self) -> Checked {
        let free = self.world.model.fund.free();
        let amount = free + Amount((free == Amount::ZERO || self.chance(0.7)).into());
        let order =
            Order { id: self.name('e', 9), kind: PaymentKind::Withdrawal { to: STAFF[0] }, amount };
        let call = self.world.chain.treasury.pay(&order, 0);
        self.propose(Act::Pay(order), call)
    }

    /// A withdrawal that would fit now waits for a grant, which leaves it one unit short.
    fn overdraw_behind_a_grant(&mut self) -> Checked {
        self.cash_out()?;
        let model = &self.world.model;
        let free = model.fund.free();
        let Some(left) = free.checked_sub(Amount(model.register.members.len() as u128)) else {
            return Ok(());
        };
        let withdrawal = PaymentKind::Withdrawal { to: STAFF[0] };
        for (kind, amount) in [(PaymentKind::Grant, Amount(1)), (withdrawal, left + Amount(1))] {
            let order = Order { id: self.name('o', 99), kind, amount };
            let call = self.world.chain.treasury.pay(&order, ROOM);
            self.approve_at_once(&Act::Pay(order), &call);
        }
        self.world.block()
    }

    /// Loads some candidates. Now and then a chunk is left in the post, or is sent twice.
    fn upload_slate(&mut self) -> Result<Slate, Fault> {
        let names = Vec::from_iter((0..self.rng.random_range(3..32)).map(|it| format!("c{it}")));
        let plan = SlatePlan::new(&names);
        for (index, call) in (0..).zip(plan.calls(self.world.chain.treasury)) {
            let (officer, request) = (self.officer(), Request::LoadSlate(plan.slate(), index));
            let copies = *[0, 1, 1, 1, 1, 2].choose(&mut self.rng).unwrap();
            (0..copies).for_each(|_| self.world.send(officer, call.clone(), request.clone()));
            self.in_the_post.extend((copies == 0).then_some((officer, call, request)));
        }
        self.world.block().map(|()| plan.slate())
    }

    fn members_key(&mut self) -> Address {
        let member = self.rows().choose(&mut self.rng).map(|row| row.address);
        member.filter(|_| self.chance(0.8)).unwrap_or_else(|| self.key())
    }

    fn open_election(&mut self) -> Checked {
        let quorums =
            [Quorum::Members(0), Quorum::Members(2), Quorum::Ppm(2_000), Quorum::Ppm(200_000)];
        let (id, quorum) = (self.name('b', 5), *quorums.choose(&mut self.rng).unwrap());
        let (by_shares, seats) = (self.chance(0.5), self.rng.random_range(1..4));
        let slate = self.chance(0.5).then(|| self.upload_slate()).transpose()?;
        let rules = BallotRules { by_shares, quorum, seats, slate };
        let mut question = yes_or_no(None);
        question.choices.extend((2..choices_under(rules)).map(|it| it.to_string()));
        question.choices.retain(|_| slate.is_none());
        let action = BallotAction::open(id.clone(), question, rules);
        let call = self.world.chain.treasury.propose_to_ballots(&action);
        self.propose(Act::Open { id, closes_ms: None, rules }, call)
    }

    fn mark(&mut self) -> Checked {
        let (sender, ballot) = (self.members_key(), self.ballot());
        let slate = self.world.model.ballots.opened.get(&ballot).and_then(|it| it.rules.slate);
        let marks = slate.map_or([0, 1, 2, 3], |it| [0, 1, it.candidates - 1, it.candidates]);
        let marks = Vec::from_iter(marks.into_iter().filter(|_| self.chance(0.35)));
        let seen = self.world.votes_seen(&ballot, sender);
        let call = self.world.chain.treasury.cast_marks(&ballot, &marks, &seen);
        let (replaces, owner) = (Replaces::Named(seen), self.world.model.register.owner_of(sender));
        self.world.send(sender, call, Request::Vote { ballot, marks, replaces, owner });
        self.world.block()
    }

    fn withdraw(&mut self) -> Checked {
        let id = self.ballot();
        let action = BallotAction::Withdraw { id: id.clone() };
        self.propose(Act::Withdraw { id }, self.world.chain.treasury.propose_to_ballots(&action))
    }

    fn cash_out(&mut self) -> Checked {
        let (sender, amount) = (self.members_key(), Amount(self.rng.random_range(1..1_000)));
        let offered =
            self.world.model.offer.0.as_ref().is_some_and(|it| it.currency == CURRENCIES[1]);
        let currency = CURRENCIES[usize::from(offered != self.chance(0.1))];
        let call = self.world.chain.treasury.cash_out(amount, currency);
        let asker = self.world.model.register.owner_of(sender);
        self.world.send(sender, call, Request::CashOut(amount, currency, asker));
        self.world.block()
    }

    /// One of the last cash-outs, or the next.
    fn recent_number(&mut self) -> u64 {
        let count = self.world.model.fund.cash_outs.all.len() as u64;
        self.rng.random_range(count.saturating_sub(2)..=count) + 1
    }

    fn cancel_cash_out(&mut self) -> Checked {
        let number = self.recent_number();
        let sender = if self.chance(0.7) { self.members_key() } else { self.officer() };
        let call = self.world.chain.treasury.cancel_cash_out(number);
        self.world.send(sender, call, Request::CancelCashOut(number));
        self.world.block()
    }

    fn close_run(&mut self) -> Checked {
        let (first, last) = (self.world.model.fund.cash_outs.covered + 1, self.recent_number());
        let (officer, call) =
            (self.officer(), self.world.chain.treasury.close_bank_run("r", first, last, [0; 32]));
        let request = Request::CloseRun { first, last };
        self.in_the_post.push((officer, call.clone(), request.clone()));
        self.world.send(officer, call, request);
        if first.is_multiple_of(3) {
            let call = self.world.chain.treasury.settle_bank_run(first - 2, [0; 32]);
            self.world.send(officer, call, Request::SettleRun(first - 2));
        }
        self.world.block()
    }

    fn credit(&mut self) -> Checked {
        let treasury = self.world.chain.treasury;
        let all: Vec<Traced> = self.world.chain.view(treasury.fund, "cash_outs", Some(0u64));
        let returned = Vec::from_iter(all.into_iter().map(|it| it.0).filter(|_| self.chance(0.3)));
        if returned.is_empty() || self.world.open.values().any(|it| it.request.part() == Part::Fund)
        {
            return Ok(());
        }
        self.world
            .chain
            .send(self.world.model.officers.addresses[0], treasury.note_returns(&returned));
        self.world.block()?;
        let order = returns_order(&self.name('r', 9), &returned);
        let (call, numbers) =
            (treasury.pay(&order, 0), returned.iter().map(|it| it.number).collect());
        self.propose(Act::Credit { order, numbers }, call)
    }
}
