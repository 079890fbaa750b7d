//! The steps of elections and cash-outs.

use marrowgate_treasury::{
    BallotAction, BallotRules, CashOutTerms, Part, Quorum, RegisterAction, Traced, returns_order,
};
use marrowgate_types::{Address, Amount};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Step, Story};
use crate::chain::yes_or_no;
use crate::model::choices_under;
use crate::terms::{Act, Replaces, Request};
use crate::world::{Checked, Fault};

impl Story {
    /// A story with elections and cash-outs.
    pub(crate) fn with_elections_and_a_bank(mut self) -> Result<Self, Fault> {
        let steps: [(Step, usize); 8] = [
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
        let offer = RegisterAction::OfferCashOuts { terms: Some(terms), after: 0 };
        let (chain, officers) = (&mut self.world.chain, &self.world.model.officers);
        for &officer in &officers.addresses[..officers.threshold.into()] {
            chain.send(officer, chain.treasury.propose_to_register(&offer));
        }
        self.world.block().map(|()| self)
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
        let rules = BallotRules { by_shares, quorum, seats, slate: None };
        let mut question = yes_or_no(None);
        question.choices.extend((2..choices_under(rules)).map(|it| it.to_string()));
        let action = BallotAction::open(id.clone(), question, rules);
        let call = self.world.chain.treasury.propose_to_ballots(&action);
        self.propose(Act::Open { id, closes_ms: None, rules }, call)
    }

    fn mark(&mut self) -> Checked {
        let (sender, ballot) = (self.members_key(), self.ballot());
        let marks = Vec::from_iter((0..4).filter(|_| self.chance(0.35)));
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
        self.world.send(
            sender,
            self.world.chain.treasury.cash_out(amount, "EUR"),
            Request::CashOut(amount),
        );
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
