//! Stories in which long changes of the register overlap payouts, cash-outs, returns and ballots.
//!
//! Nothing here knows how the contracts date a change. It knows whose each key is and what each person wants, and
//! learns from the receipts when a call began and ended. It demands:
//!
//! - no money goes to a key whose replacement began before the payment did;
//! - a cash-out that a block holds while its key is good succeeds, and so does a cancel that precedes its run;
//! - a result is what each person last chose with a key that was not corrected away before the ballot's end;
//! - no vote and no cash-out waits for the register.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Computation, Receipt, Status, Wait};
use marrowgate_treasury::{
    CashOut, CashOutStage, CashOutTerms, Decision, ImportPlan, Officers, Order, Payment,
    PaymentKind, RegisterAction, Summary, Tally, Traced, returns_order, units,
};
use marrowgate_types::{Address, Amount, Call, Params, Rules, TxId, Units};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::*;

/// The first few cash out. The others' rows may have keys that never were theirs.
const PEOPLE: usize = 4;
const SAVERS: usize = 2;
const KEYS: usize = 8;
/// They make payouts, tallies and changes span blocks.
const BYSTANDERS: u64 = 400;
const DIVIDENDS: usize = 4;
const STEPS: usize = 70;
const PER_SHARE: u128 = 1_000;
const PURSE: Amount = Amount(10u128.pow(15));

/// What a story can show to be wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    MoneyGoesAstray,
    CashOutFails,
    CancelIsPassed,
    VoteIsMisjudged,
    ResultIsWrong,
    MemberWaits,
    BoardIsRefused,
}

type Told<T = ()> = Result<T, (Harm, String)>;

/// Why a call was sent.
#[derive(Debug, Clone)]
enum Wish {
    /// A person gets their next key.
    Change {
        person: usize,
        is_correction: bool,
    },
    /// The coins that a payment owes each person, which go to the keys of its start.
    Pay([u128; PEOPLE]),
    /// The same for a refund that a run may forestall.
    Refund([u128; PEOPLE]),
    /// It is known once a block holds it whether its key is good, as it is for a vote.
    CashOut {
        person: usize,
        amount: u128,
        is_good: bool,
    },
    Cancel(usize, u128),
    Vote {
        ballot: usize,
        person: usize,
        nth: usize,
        choice: u8,
        is_good: bool,
    },
    Open(usize),
    Close(usize),
    Tally(usize),
    Chore,
}

#[derive(Default)]
struct Poll {
    is_open: bool,
    /// Its deadline, or the time of its closing once that has run.
    end_ms: Option<u64>,
    is_closing: bool,
    is_tallied: bool,
    /// Each person's keys and choices, in order.
    votes: [Vec<(usize, u8)>; PEOPLE],
}

struct Town {
    rng: ChaCha8Rng,
    chain: Chain,
    /// Each open call, with the keys that people were meant to have when it began.
    open: BTreeMap<TxId, (Wish, Option<[usize; PEOPLE]>)>,
    /// When a block first held each call.
    held: BTreeMap<TxId, u64>,
    /// Which of their keys each person has in the register, and will have once the running change has landed.
    landed: [usize; PEOPLE],
    meant: [usize; PEOPLE],
    /// When each key was corrected away.
    denied: BTreeMap<(usize, usize), u64>,
    balances: BTreeMap<Address, u128>,
    polls: Vec<Poll>,
    dividends: Vec<Order>,
    /// The last cash-out that a run is to cover, and those that are to be refunded.
    closed: u64,
    refunded: BTreeSet<u64>,
    padded: u64,
    log: Vec<String>,
    overlaps: BTreeSet<&'static str>,
}

fn key(person: usize, nth: usize) -> Address {
    Sandbox::user(1_000_000 + (person * KEYS + nth) as u64)
}

fn shares(person: usize) -> u64 {
    1_000 << person
}

fn founded(rules: Rules) -> (Chain, Vec<Order>) {
    let params = Params { block_units: Units(700), max_live: 4, ..Params::default() };
    let mut sandbox = Sandbox::with_params(params);
    sandbox.go_on_under(rules);
    let mut chain = Chain::deployed_on(sandbox);
    let treasury = chain.treasury;
    chain.run_all(treasury.init(&Officers::sole(ANN)).map(|call| (ANN, call)));
    let people = (0..PEOPLE).map(|it| member(&format!("p{it}"), key(it, 0), shares(it)));
    let others = (0..BYSTANDERS).map(|it| member(&format!("x{it}"), Sandbox::user(it), 1));
    let sheet = Vec::from_iter(people.chain(others));
    chain.import(&ImportPlan::first(&sheet).unwrap());
    let terms = Some(CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) });
    let offer = RegisterAction::OfferCashOuts { terms, after: 0 };
    chain.done::<Summary>(ANN, treasury.propose_to_register(&offer));
    (0..PEOPLE * KEYS).for_each(|it| chain.sandbox.fund(key(0, it), PURSE));
    let amount = Amount(PER_SHARE * total_shares(&sheet));
    let order = |it| Order { id: format!("d{it}"), kind: PaymentKind::Dividend, amount };
    let dividends = Vec::from_iter((0..DIVIDENDS).map(order));
    for order in &dividends {
        chain.run::<Decision<Payment>>(ANN, chain.bound(treasury.propose_only(order, None)));
    }
    (chain, dividends)
}

impl Town {
    fn new((chain, dividends): (Chain, Vec<Order>), seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            chain,
            open: BTreeMap::new(),
            held: BTreeMap::new(),
            landed: [0; PEOPLE],
            meant: [0; PEOPLE],
            denied: BTreeMap::new(),
            balances: (0..PEOPLE * KEYS).map(|it| (key(0, it), PURSE.0)).collect(),
            polls: Vec::new(),
            dividends,
            closed: 0,
            refunded: BTreeSet::new(),
            padded: 0,
            log: Vec::new(),
            overlaps: BTreeSet::new(),
        }
    }

    fn require(&self, holds: bool, harm: Harm, what: impl std::fmt::Debug) -> Told {
        holds.then_some(()).ok_or_else(|| (harm, format!("{}\n{what:?}", self.log.join("\n"))))
    }

    fn now_ms(&self) -> u64 {
        self.chain.sandbox.state().time().0
    }

    fn is_open(&self, is_sought: impl Fn(&Wish) -> bool) -> bool {
        self.open.values().any(|(wish, _)| is_sought(wish))
    }

    fn is_changing(&self, whom: usize) -> bool {
        self.is_open(|it| matches!(it, Wish::Change { person, .. } if *person == whom))
    }

    fn send(&mut self, sender: Address, call: Call, wish: Wish) {
        self.log.push(format!("sent: {wish:?}"));
        self.open.insert(self.chain.send(sender, call), (wish, None));
    }

    /// The board gives a person their next key, in a call that `padding` other members make long.
    fn change(&mut self, padding: u64) {
        let person = self.rng.random_range(0..PEOPLE);
        let cancels = self.is_open(|it| matches!(it, Wish::Cancel(whose, _) if *whose == person));
        if cancels || self.is_changing(person) || self.landed[person] == KEYS - 1 {
            return;
        }
        let is_correction = person >= SAVERS && self.rng.random_bool(0.7);
        let change = if is_correction { correct } else { rekey };
        let mut changes = vec![change(&format!("p{person}"), key(person, self.landed[person] + 1))];
        for _ in 0..padding.min(BYSTANDERS - self.padded) {
            changes
                .push(rekey(&format!("x{}", self.padded), Sandbox::user(BYSTANDERS + self.padded)));
            self.padded += 1;
        }
        self.send(ANN, self.chain.treasury.amend(&changes), Wish::Change { person, is_correction });
    }

    fn pay(&mut self, order: &Order, dues: [u128; PEOPLE]) {
        let prospect = self.chain.view(self.chain.treasury.fund, "prospect", order);
        let max_units = units::paying_after(order, &prospect, BYSTANDERS);
        self.send(ANN, Call { max_units, ..self.chain.treasury.pay(order, 0) }, Wish::Pay(dues));
    }

    /// The cash-outs at a `stage` that nobody has asked to refund, each with its person.
    fn cash_outs(&self, stage: CashOutStage) -> Vec<(usize, CashOut)> {
        let all: Vec<Traced> = self.chain.view(self.chain.treasury.fund, "cash_outs", Some(0u64));
        let own = all.into_iter().map(|(it, _)| (it.member[1..].parse().unwrap(), it));
        own.filter(|(_, it)| it.stage == stage && !self.refunded.contains(&it.number)).collect()
    }

    fn cancel(&mut self) {
        let waiting = self.cash_outs(CashOutStage::Asked).into_iter();
        let Some((person, it)) =
            waiting.filter(|it| it.1.number > self.closed).choose(&mut self.rng)
        else {
            return;
        };
        let call = self.chain.treasury.cancel_cash_out(it.number);
        self.refunded.insert(it.number);
        if self.is_changing(person) || self.rng.random_bool(0.2) {
            let dues = std::array::from_fn(|whose| if whose == person { it.amount.0 } else { 0 });
            return self.send(ANN, call, Wish::Refund(dues));
        }
        self.send(key(person, self.landed[person]), call, Wish::Cancel(person, it.amount.0));
        if self.rng.random_bool(0.6) {
            self.close_run();
        }
    }

    fn close_run(&mut self) {
        let all: Vec<Traced> = self.chain.view(self.chain.treasury.fund, "cash_outs", Some(0u64));
        let (first, last) = (self.closed + 1, all.len() as u64);
        if first <= last && !self.is_open(|it| matches!(it, Wish::Chore)) {
            self.closed = last;
            let id = format!("r{last}");
            self.send(
                ANN,
                self.chain.treasury.close_bank_run(&id, first, last, [0; 32]),
                Wish::Chore,
            );
        }
    }

    fn credit_returns(&mut self) {
        let (mut dues, mut returned) = ([0; PEOPLE], Vec::new());
        for (person, it) in self.cash_outs(CashOutStage::Exported) {
            dues[person] += it.amount.0;
            self.refunded.insert(it.number);
            returned.push(it);
        }
        if let Some(first) = returned.first() {
            self.send(ANN, self.chain.treasury.note_returns(&returned), Wish::Chore);
            self.pay(&returns_order(&format!("back{}", first.number), &returned), dues);
        }
    }

    /// Takes a ballot a step further, or opens another.
    fn run_ballot(&mut self) {
        let (treasury, now_ms) = (self.chain.treasury, self.now_ms());
        let live = (0..self.polls.len())
            .filter(|&it| self.polls[it].is_open && !self.polls[it].is_tallied);
        let live = Vec::from_iter(live);
        let Some(&ballot) = live.first().filter(|_| live.len() > 1 || self.rng.random_bool(0.5))
        else {
            let end_ms =
                self.rng.random_bool(0.5).then(|| now_ms + self.rng.random_range(15..50) * 1_000);
            let call = treasury.open_ballot(&format!("b{}", self.polls.len()), &yes_or_no(end_ms));
            self.send(ANN, call, Wish::Open(self.polls.len()));
            return self.polls.push(Poll { end_ms, ..Poll::default() });
        };
        let (id, poll) = (format!("b{ballot}"), &mut self.polls[ballot]);
        if poll.end_ms.is_some_and(|ms| ms < now_ms) {
            poll.is_tallied = true;
            let call = treasury.tally(&id, BYSTANDERS);
            let max_units = call.max_units + units::corrected_votes((PEOPLE * KEYS) as u64);
            self.send(ANN, Call { max_units, ..call }, Wish::Tally(ballot));
        } else if poll.end_ms.is_none() && !std::mem::replace(&mut poll.is_closing, true) {
            self.send(ANN, treasury.close_ballot(&id), Wish::Close(ballot));
        }
    }

    /// Whoever holds the key in a person's row votes, or else whoever holds the one before it.
    fn vote(&mut self) {
        let next_ms = self.now_ms() + 2_000;
        let takes_votes =
            |it: &Poll| it.is_open && !it.is_closing && it.end_ms.is_none_or(|ms| next_ms <= ms);
        let open = (0..self.polls.len()).filter(|&it| takes_votes(&self.polls[it]));
        let (ballot, person) = (open.choose(&mut self.rng), self.rng.random_range(0..PEOPLE));
        let is_voting =
            self.is_open(|it| matches!(it, Wish::Vote { person: whose, .. } if *whose == person));
        let Some(ballot) = ballot.filter(|_| !is_voting) else { return };
        let nth = self.landed[person].saturating_sub(self.rng.random_bool(0.15).into());
        let choice = self.rng.random_range(0..2);
        let call = self.chain.next_vote(key(person, nth), &format!("b{ballot}"), choice);
        self.send(
            key(person, nth),
            call,
            Wish::Vote { ballot, person, nth, choice, is_good: false },
        );
    }

    fn step(&mut self) -> Told {
        match self.rng.random_range(0..20) {
            0 | 1 => self.change(28),
            // The two have the same start, and land apart.
            2 => [0, 28].into_iter().for_each(|padding| self.change(padding)),
            3 if let Some(order) = self.dividends.pop() => {
                self.pay(&order, std::array::from_fn(|it| u128::from(shares(it)) * PER_SHARE));
            }
            4..=6 => {
                let (person, amount) =
                    (self.rng.random_range(0..SAVERS), self.rng.random_range(1..999));
                let call = self.chain.treasury.cash_out(Amount(amount), "EUR");
                self.send(
                    key(person, self.landed[person]),
                    call,
                    Wish::CashOut { person, amount, is_good: false },
                );
            }
            7 | 8 => self.cancel(),
            9 => self.close_run(),
            10 => self.credit_returns(),
            11..=13 => self.run_ballot(),
            _ => self.vote(),
        }
        self.block()
    }

    fn block(&mut self) -> Told {
        for receipt in self.chain.sandbox.block().receipts.clone() {
            let Some((wish, keys)) = self.open.remove(&receipt.id) else { continue };
            self.follow(&receipt, wish, keys)?;
        }
        Ok(())
    }

    fn follow(
        &mut self,
        receipt: &Receipt,
        mut wish: Wish,
        mut keys: Option<[usize; PEOPLE]>,
    ) -> Told {
        self.log.push(format!("{}: {wish:?} is {:?}", self.now_ms(), receipt.status));
        let is_new = !self.held.contains_key(&receipt.id);
        if is_new {
            self.held.insert(receipt.id, self.now_ms());
        }
        let is_during_a_change = self.meant != self.landed;
        match &mut wish {
            Wish::Vote { person, nth, is_good, .. } if is_new => {
                *is_good = *nth == self.landed[*person]
            }
            Wish::CashOut { person, is_good, .. } if is_new => {
                *is_good = receipt.sender == key(*person, self.landed[*person]);
            }
            _ => {}
        }
        if let Status::Waiting(wait) = receipt.status {
            let lock = self.chain.sandbox.state().computations().unwrap();
            let is_registers = |it: &Computation| {
                it.contract == self.chain.treasury.register
                    && wait == Wait::Lock { computation: it.id }
            };
            self.require(
                receipt.sender == ANN || !lock.iter().any(is_registers),
                Harm::MemberWaits,
                &wish,
            )?;
        } else if keys.is_none() {
            if let Wish::Change { person, .. } = wish {
                self.meant[person] += 1;
            }
            keys = Some(self.meant);
        }
        self.overlaps.extend(is_during_a_change.then(|| wish.name()));
        if let Some(keys) = keys.filter(|_| receipt.ended()) {
            return self.end(receipt, wish, keys);
        }
        self.open.insert(receipt.id, (wish, keys));
        Ok(())
    }

    fn end(&mut self, receipt: &Receipt, wish: Wish, keys: [usize; PEOPLE]) -> Told {
        let (is_done, now_ms) = (receipt.failure().is_none(), self.now_ms());
        let balance = self.balances.entry(receipt.sender).or_insert(WEALTH.0);
        *balance -= receipt.fee.0;
        match wish {
            Wish::CashOut { amount, is_good, .. } => {
                *balance -= if is_done { amount } else { 0 };
                return self.require(is_done || !is_good, Harm::CashOutFails, receipt);
            }
            Wish::Cancel(_, amount) => {
                *balance += amount;
                return self.require(is_done, Harm::CancelIsPassed, receipt);
            }
            Wish::Vote { ballot, person, nth, choice, is_good } => {
                self.polls[ballot].votes[person].extend(is_good.then_some((nth, choice)));
                // A block's calls share one time. So a vote that waits may be taken though its key was corrected away
                // in the block that held it. It must still not count.
                let has_waited = self.held[&receipt.id] < now_ms;
                let is_tied =
                    has_waited && self.denied.get(&(person, nth)) == self.held.get(&receipt.id);
                let is_right = is_done == is_good || is_done && is_tied;
                return self.require(is_right, Harm::VoteIsMisjudged, receipt);
            }
            // The register may change under an opening, which then has not seen its roll.
            Wish::Open(ballot) => self.polls[ballot].is_open = is_done,
            Wish::Refund(_) if !is_done => return Ok(()),
            _ => self.require(is_done, Harm::BoardIsRefused, receipt)?,
        }
        match wish {
            Wish::Change { person, is_correction } => {
                self.denied
                    .extend(is_correction.then_some(((person, self.landed[person]), now_ms)));
                self.landed[person] += 1;
            }
            Wish::Pay(dues) | Wish::Refund(dues) => {
                for (person, due) in dues.into_iter().enumerate() {
                    self.balances.entry(key(person, keys[person])).and_modify(|it| *it += due);
                }
            }
            Wish::Close(ballot) => self.polls[ballot].end_ms = Some(now_ms),
            Wish::Tally(ballot) => {
                let (found, right) = (output::<Tally>(receipt).shares, self.result(ballot));
                self.require(found == right, Harm::ResultIsWrong, (ballot, &found, right))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn result(&self, ballot: usize) -> [u128; 2] {
        let (Poll { votes, end_ms, .. }, mut sums) = (&self.polls[ballot], [0; 2]);
        for (person, own) in votes.iter().enumerate() {
            let counts = |nth| self.denied.get(&(person, nth)).is_none_or(|&ms| Some(ms) > *end_ms);
            if let Some(&(_, choice)) = own.iter().rfind(|it| counts(it.0)) {
                sums[usize::from(choice)] += u128::from(shares(person));
            }
        }
        sums
    }

    fn tell(mut self, seed: u64) -> Told<BTreeSet<&'static str>> {
        if seed.is_multiple_of(2) {
            self.chain.sandbox.reserve(&[self.chain.treasury.fund]);
        }
        (0..STEPS).try_for_each(|_| self.step())?;
        while !self.open.is_empty() {
            self.block()?;
        }
        for (&key, &right) in self.balances.iter().filter(|it| *it.0 != ANN) {
            let found = self.chain.sandbox.balance(key).0;
            self.require(found == right, Harm::MoneyGoesAstray, (key, found, right))?;
        }
        Ok(self.overlaps)
    }
}

impl Wish {
    fn name(&self) -> &'static str {
        match self {
            Self::Pay(dues) if dues[SAVERS] > 0 => "dividend",
            Self::Pay(_) => "returns",
            Self::Refund(_) => "refund",
            Self::CashOut { .. } => "cash-out",
            Self::Vote { .. } => "vote",
            Self::Open(_) => "opening",
            Self::Close(_) => "closing",
            Self::Tally(_) => "tally",
            Self::Change { .. } | Self::Cancel(..) | Self::Chore => "other",
        }
    }
}

fn tell_all(rules: Rules, seeds: Vec<u64>) -> Vec<(u64, Told<BTreeSet<&'static str>>)> {
    let founded = founded(rules);
    seeds.into_par_iter().map(|seed| (seed, Town::new(founded.clone(), seed).tell(seed))).collect()
}

#[test]
fn money_and_votes_go_by_the_keys_that_the_board_has_landed() {
    let mut overlaps = BTreeSet::new();
    for (seed, told) in tell_all(Rules::CURRENT, crate::seeds(0..60)) {
        overlaps.extend(
            told.unwrap_or_else(|(harm, story)| panic!("{story}\n{harm:?} in seed {seed}")),
        );
    }
    for it in ["dividend", "returns", "refund", "cash-out", "vote", "opening", "closing", "tally"] {
        assert!(overlaps.contains(it), "no {it} overlapped a change");
    }
}

/// A payout gives way to that change too, though it ends on the earlier module.
#[test]
fn so_do_they_after_a_move_in_the_middle_of_a_change() {
    let founded = founded(Rules::SIXTH);
    crate::seeds(0..12).into_par_iter().for_each(|seed| {
        let mut town = Town::new(founded.clone(), seed);
        let mut tell = || {
            town.change(28);
            town.block()?;
            town.chain.sandbox.upgrade();
            let order = town.dividends.pop().unwrap();
            town.pay(&order, std::array::from_fn(|it| u128::from(shares(it)) * PER_SHARE));
            while !town.open.is_empty() {
                town.block()?;
            }
            Ok(())
        };
        let told = tell().and_then(|()| town.tell(seed));
        told.unwrap_or_else(|(harm, story)| panic!("{story}\n{harm:?} in seed {seed}"));
    });
}

#[test]
fn the_stories_catch_each_fault_of_the_sixth_release() {
    use Harm::*;
    let mut uncaught = BTreeSet::from([
        MoneyGoesAstray,
        CashOutFails,
        CancelIsPassed,
        VoteIsMisjudged,
        ResultIsWrong,
    ]);
    for first in (0..600).step_by(30) {
        for (_, told) in tell_all(Rules::SIXTH, Vec::from_iter(first..first + 30)) {
            told.err().into_iter().for_each(|(harm, _)| _ = uncaught.remove(&harm));
        }
        if uncaught.is_empty() {
            return;
        }
    }
    panic!("no story showed {uncaught:?}");
}
