//! Locks, progress and money under random traffic, with forks and restarts.
//!
//! The checker keeps books of its own from the transactions and their receipts, and after every
//! block compares them with what the state says.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use marrowgate_disk::MemDisk;
use marrowgate_ledger::sandbox::{FAUCET, FEE_ACCOUNT, SUPPLY, Sandbox};
use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, State, Status, Wait};
use marrowgate_state::Store;
use marrowgate_types::{
    Action, Address, Amount, Call, Continuation, Nonce, Params, Transaction, TxId, Units,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::disks::open_store;
use crate::puppet::*;

const CONTRACTS: usize = 5;
const MEMBERS: u32 = 600;
const GAP: u64 = 3;

fn params() -> Params {
    let (block_units, ordinary_units) = (Units(1_000), Units(70_000));
    Params { block_units, ordinary_units, max_live: 3, step_gap_blocks: GAP, ..Params::default() }
}

#[derive(Debug, Clone)]
struct Work {
    contract: usize,
    members: u32,
    each: u128,
    /// One more party that it pays.
    also: usize,
    idle: u64,
    traps: bool,
    value: u128,
    max_units: u64,
    tip: u128,
}

#[derive(Debug, Clone)]
enum Move {
    Transfer {
        from: usize,
        to: usize,
        amount: u128,
    },
    Call {
        from: usize,
        work: Work,
    },
    /// Of the transaction that was sent this many before.
    Cancel(usize),
    Resend(usize),
    Block,
    /// The next block is made, and abandoned.
    Fork,
    Restart,
}

fn any_move() -> impl Strategy<Value = Move> {
    let members = prop_oneof![2 => 0..5u32, 1 => 250..=MEMBERS];
    let idle = prop_oneof![Just(0u64), 0..1_500u64];
    let max_units = prop_oneof![1 => 0..3_000u64, 3 => Just(7_000u64)];
    let shape = (0..CONTRACTS, members, 0..400u128, 0..11usize, idle, prop::bool::weighted(0.1));
    let work = (shape, 0..50_000u128, max_units, 0..3u128).prop_map(
        |((contract, members, each, also, idle, traps), value, max_units, tip)| Work {
            contract,
            members,
            each,
            also,
            idle,
            traps,
            value,
            max_units,
            tip,
        },
    );
    prop_oneof![
        4 => (0..6usize, 0..11usize, prop_oneof![0..300u128, 0..100_000u128])
            .prop_map(|(from, to, amount)| Move::Transfer { from, to, amount }),
        6 => (0..6usize, work).prop_map(|(from, work)| Move::Call { from, work }),
        2 => (0..12usize).prop_map(Move::Cancel),
        1 => (0..12usize).prop_map(Move::Resend),
        8 => Just(Move::Block),
        1 => Just(Move::Fork),
        1 => Just(Move::Restart),
    ]
}

/// What the state should hold, worked out from receipts alone.
#[derive(Default)]
struct Books {
    balances: BTreeMap<Address, i128>,
    works: BTreeMap<TxId, Work>,
    bodies: BTreeMap<TxId, Action>,
    /// The latest receipt of every transaction.
    receipts: BTreeMap<TxId, Receipt>,
    nonces: BTreeSet<(Address, Nonce)>,
    /// For each contract: the calls that wait their turn, and those that wait for a place.
    lines: BTreeMap<Address, [VecDeque<TxId>; 2]>,
    /// For each locked contract: the computation, its steps, and the height of the last.
    locks: BTreeMap<Address, (TxId, u64, u64)>,
    /// For each contract, the call that last wrote its storage.
    writers: BTreeMap<Address, TxId>,
    /// Senders first, and then the contracts.
    parties: Vec<Address>,
}

impl Books {
    fn add(&mut self, address: Address, amount: i128) {
        *self.balances.entry(address).or_default() += amount;
    }

    fn pay(&mut self, from: Address, to: Address, amount: u128) {
        self.add(from, -(amount as i128));
        self.add(to, amount as i128);
    }

    fn enter_steps(&mut self, height: u64, steps: &[Continuation]) {
        for step in steps {
            let lock = self.locks.values_mut().find(|lock| lock.0 == step.computation).unwrap();
            assert!(step.step == lock.1 + 1 && height > lock.2, "a step was skipped or repeated");
            *lock = (step.computation, step.step, height);
        }
        assert!(self.locks.values().all(|lock| height - lock.2 < GAP), "a computation starves");
    }

    fn enter(&mut self, height: u64, receipt: &Receipt) {
        match self.receipts.insert(receipt.id, receipt.clone()) {
            Some(earlier) => assert!(!earlier.ended(), "it took effect twice"),
            None => {
                let is_fresh = self.nonces.insert((receipt.sender, receipt.nonce));
                assert_eq!(is_fresh, !receipt.has_lost_its_nonce());
            }
        }
        if let Some(call) = receipt.call() {
            self.enter_call(height, call.contract, receipt);
        }
        if receipt.ended() {
            self.add(receipt.sender, -(receipt.fee.0 as i128));
            self.add(FEE_ACCOUNT, receipt.fee.0 as i128);
        }
        if receipt.status == Status::Succeeded {
            self.enter_effects(receipt);
        }
    }

    fn enter_call(&mut self, height: u64, contract: Address, receipt: &Receipt) {
        let (id, call) = (receipt.id, receipt.call().unwrap());
        let [line, long] = self.lines.entry(contract).or_default();
        if receipt.status == Status::Waiting(Wait::Place) {
            assert!(line.pop_front().is_none_or(|first| first == id), "it jumped the line");
            long.push_back(id);
        } else if receipt.entry == Entry::Parked {
            line.push_back(id);
        } else if receipt.entry == Entry::Included && call.started.is_some() {
            assert!(!self.locks.contains_key(&contract), "a call ran on a locked contract");
            let own = if long.contains(&id) { &mut *long } else { &mut *line };
            assert!(own.pop_front().is_none_or(|first| first == id), "it jumped the line");
        }
        if receipt.status == Status::Running {
            self.locks.insert(contract, (receipt.id, 0, height));
        } else if receipt.ended() {
            assert_eq!(receipt.fee + call.refund, call.prepaid);
            [line, long].into_iter().for_each(|lane| lane.retain(|&other| other != id));
            self.locks.retain(|_, lock| lock.0 != receipt.id);
        }
    }

    fn enter_effects(&mut self, receipt: &Receipt) {
        match (self.bodies[&receipt.id].clone(), &receipt.kind) {
            (Action::Transfer { to, amount }, _) => self.pay(receipt.sender, to, amount.0),
            (Action::Call(Call { contract, value, .. }), _) => {
                let Work { members, each, also, .. } = self.works[&receipt.id];
                self.pay(receipt.sender, contract, value.0);
                (0..members).for_each(|index| self.pay(contract, member(index), each));
                self.pay(contract, self.parties[also], each);
                self.writers.insert(contract, receipt.id);
            }
            (_, &Kind::Cancel { nonce, ended: None }) => {
                _ = self.nonces.insert((receipt.sender, nonce))
            }
            _ => {}
        }
    }

    fn compare(&self, state: &State) {
        let mut expected = self.balances.clone();
        let mut open = BTreeSet::new();
        for receipt in self.receipts.values().filter(|receipt| !receipt.ended()) {
            let (work, call) = (&self.works[&receipt.id], receipt.call().unwrap());
            let reserve = work.value + u128::from(work.max_units) * (1 + work.tip);
            *expected.get_mut(&receipt.sender).unwrap() -= (call.prepaid.0 + work.value) as i128;
            *expected.get_mut(&FEE_ACCOUNT).unwrap() +=
                (call.prepaid.0 + work.value - reserve) as i128;
            open.insert(receipt.id);
        }
        for (&address, &balance) in &expected {
            assert_eq!(state.balance(address).unwrap().0 as i128, balance, "{address}");
        }
        let served = state.open_calls().map(|receipt| receipt.unwrap().id);
        assert_eq!(served.collect::<BTreeSet<_>>(), open, "a call was dropped");
        assert!(self.locks.len() as u64 <= params().max_live);
        for &contract in &self.parties[6..] {
            let written = self.writers.get(&contract).map(|id| mark(&self.works[id]));
            assert_eq!(state.storage(contract, b"mark").unwrap(), written);
            let lock = self.locks.get(&contract).map(|lock| lock.0);
            assert_eq!(state.account(contract).unwrap().locked_by, lock);
        }
    }
}

fn mark(work: &Work) -> Vec<u8> {
    format!("{work:?}").into_bytes()
}

/// One node that forks and restarts, beside one that does neither.
struct Run {
    node: Sandbox,
    twin: Sandbox,
    disk: MemDisk,
    sent: Vec<Transaction>,
    books: Books,
}

impl Run {
    fn new() -> Self {
        let disk = MemDisk::new();
        let mut chains = [open_store(&disk), Store::in_memory()]
            .map(|store| Sandbox::with_store(params(), store));
        let mut parties =
            vec![alice(), bob(), Sandbox::user(2), FEE_ACCOUNT, member(0), member(300)];
        for chain in &mut chains {
            parties.truncate(6);
            parties.extend(puppets(chain, CONTRACTS, 400_000));
            chain.fund(Sandbox::user(2), Amount(100_000));
        }
        let [node, twin] = chains;
        let everyone = parties.iter().copied().chain((0..MEMBERS).map(member));
        let balances: BTreeMap<_, _> =
            everyone.map(|it| (it, node.balance(it).0 as i128)).collect();
        assert_eq!(node.balance(FAUCET) + Amount(balances.values().sum::<i128>() as u128), SUPPLY);
        Self {
            node,
            twin,
            disk,
            sent: Vec::new(),
            books: Books { balances, parties, ..Books::default() },
        }
    }

    fn submit(&mut self, transaction: Transaction) -> TxId {
        self.books.bodies.insert(transaction.id(), transaction.body().action.clone());
        self.sent.push(transaction.clone());
        self.twin.submit(transaction.clone());
        self.node.submit(transaction)
    }

    fn send(&mut self, sender: Address, action: Action) -> TxId {
        let transaction = self.node.transaction(sender, action);
        self.submit(transaction)
    }

    fn block(&mut self) {
        let outcome: Outcome = self.node.block().clone();
        assert_eq!(self.twin.block(), &outcome);
        assert_eq!(self.twin.continuations(), self.node.continuations());
        assert_eq!(self.twin.state().root(), self.node.state().root());
        let height = self.node.state().height().0;
        self.books.enter_steps(height, self.node.continuations());
        outcome.receipts.iter().for_each(|receipt| self.books.enter(height, receipt));
        for repeat in outcome.repeats {
            assert!(self.books.nonces.contains(&(repeat.sender, repeat.nonce)));
        }
        self.books.compare(self.node.state());
        assert_eq!(self.node.state().money().unwrap(), Some(SUPPLY));
    }

    fn make(&mut self, step: Move) {
        let (parties, earlier) =
            (self.books.parties.clone(), |back| self.sent.iter().rev().nth(back).cloned());
        match step {
            Move::Transfer { from, to, amount } => {
                self.send(
                    parties[from],
                    Action::Transfer { to: parties[to], amount: Amount(amount) },
                );
            }
            Move::Call { from, work } => {
                let paying = script().set(b"mark", &mark(&work)).pay_many(work.members, work.each);
                let idling = paying.pay(parties[work.also], work.each).idle(work.idle);
                let call = idling
                    .op(Op::Trap, &[])
                    .times(work.traps.into())
                    .on(parties[6 + work.contract]);
                let call = Call {
                    value: Amount(work.value),
                    ..tipped(capped(call, work.max_units), work.tip)
                };
                let id = self.send(parties[from], Action::Call(call));
                self.books.works.insert(id, work);
            }
            Move::Cancel(back) => {
                if let Some(body) = earlier(back).map(|transaction| transaction.body().clone()) {
                    self.send(body.sender, Action::Cancel { nonce: body.nonce });
                }
            }
            Move::Resend(back) => _ = earlier(back).map(|transaction| self.submit(transaction)),
            Move::Block => self.block(),
            Move::Fork => {
                let mut fork = self.node.clone();
                fork.advance_time(2_000);
                fork.send(alice(), Action::Transfer { to: parties[6], amount: Amount(1) });
                fork.block();
                fork.block();
            }
            Move::Restart => {
                let state = self.node.state();
                state.ledger().store().checkpoint(&[state.tree()]).unwrap();
                self.disk = self.disk.crash(0);
                self.node.reopen(open_store(&self.disk));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn locks_hold_computations_advance_and_money_is_conserved(moves in vec(any_move(), 0..150)) {
        let mut run = Run::new();
        moves.into_iter().for_each(|step| run.make(step));
        // No call prepays more than 7,000 units, and a block with any work spends 500 or more.
        let enough = 16 * run.sent.len() + 1;
        for _ in 0..enough {
            run.block();
            if run.books.receipts.values().all(Receipt::ended) {
                break;
            }
        }
        prop_assert!(run.books.receipts.values().all(Receipt::ended), "a call is stuck");
        let total: i128 = run.books.balances.values().sum();
        prop_assert_eq!(run.node.balance(FAUCET) + Amount(total as u128), SUPPLY);
    }
}

#[test]
fn a_fork_or_a_restart_at_any_step_neither_loses_nor_repeats_work() {
    let (members, each, max_units) = (MEMBERS, 3, 7_000);
    let work = Work {
        contract: 0,
        members,
        each,
        also: 0,
        idle: 0,
        traps: false,
        value: 1,
        max_units,
        tip: 0,
    };
    for upset in [Move::Fork, Move::Restart] {
        let mut run = Run::new();
        run.make(Move::Call { from: 0, work: work.clone() });
        run.make(Move::Call { from: 1, work: work.clone() });
        for _ in 0..16 {
            run.make(upset.clone());
            run.block();
        }
        assert_eq!(run.node.balance(member(MEMBERS - 1)), Amount(6));
        assert_eq!(run.node.state().unfolded_credits(), 0);
    }
}
