//! Times the execution and hashing of blocks, and checks what they did.
//!
//! `cargo run --release -p marrowgate-ledger --example blocks [ACCOUNTS] [GROUP,GROUP]`
//!
//! The state is on disk, behind a node's cache. Checkpoints come when a node's would, but between
//! blocks, and count only in the processor time.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]

#[path = "../tests/ledger/puppet.rs"]
mod puppet;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_disk::FsDisk;
use marrowgate_ledger::sandbox::{FAUCET, Sandbox};
use marrowgate_ledger::{Outcome, State, Status};
use marrowgate_state::{Options, Store};
use marrowgate_types::{
    Action, Address, Amount, Body, ChainId, Conditions, Nonce, Params, Signature, Tokens,
    Transaction,
};
use puppet::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ORDINARY: u64 = 4_000;
const CACHE_BYTES: u64 = 192 << 20;
const CHECKPOINT_BYTES: u64 = 96 << 20;
const CHECKPOINT_BLOCKS: u64 = 64;

/// What one block took.
#[derive(Clone, Copy)]
struct Took {
    wall: Duration,
    /// The part of `wall` that a node cannot do ahead of the slot.
    in_slot: Duration,
    cpu: Duration,
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// After a large block a node allows four times the memory, of which older states take half.
fn checkpoint_if_due(state: &State, transactions: usize) {
    let most_bytes = CHECKPOINT_BYTES * if transactions >= 100_000 { 2 } else { 1 };
    let store = state.ledger().store();
    if store.dirty_bytes() >= most_bytes || state.height().0.is_multiple_of(CHECKPOINT_BLOCKS) {
        store.checkpoint(&[state.tree()]).unwrap();
        store.retain(&[state.root()]);
        if store.prune_is_due() {
            store.prune().unwrap();
        }
    }
}

/// Drives the ledger as a node does, without the sandbox's own bookkeeping.
#[derive(Clone)]
struct Chain {
    state: State,
    accounts: u64,
    contracts: Vec<Address>,
    /// The next nonce of each account.
    nonces: Vec<u64>,
    draws: u64,
}

impl Chain {
    fn new(store: Store, accounts: u64) -> Self {
        let mut sandbox = Sandbox::with_store(Params::default(), store);
        let contracts = puppets(&mut sandbox, 500, 1 << 60);
        let mut members: Vec<_> = (0..accounts as u32).map(member).collect();
        members.sort_unstable();
        for group in members.chunks(100_000) {
            for &to in group {
                sandbox.send(FAUCET, Action::Transfer { to, amount: RICH });
            }
            sandbox.block();
            sandbox.forget_receipts();
            checkpoint_if_due(sandbox.state(), 0);
        }
        sandbox.state().ledger().store().checkpoint(&[sandbox.state().tree()]).unwrap();
        let nonces = vec![0; accounts as usize];
        Self { state: sandbox.state().clone(), accounts, contracts, nonces, draws: 0 }
    }

    fn anyone(&mut self) -> u32 {
        self.draws += 1;
        (BuildHasherDefault::<DefaultHasher>::default().hash_one(self.draws) % self.accounts) as u32
    }

    fn sent_by_anyone(&mut self, action: Action) -> Transaction {
        let sender = self.anyone();
        self.sent_by(sender, action)
    }

    fn sent_by(&mut self, sender: u32, action: Action) -> Transaction {
        let nonce = Nonce(self.nonces[sender as usize]);
        self.nonces[sender as usize] += 1;
        let body = Body {
            chain: ChainId::ZERO,
            sender: member(sender),
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    }

    fn transfers(&mut self, count: u64) -> Vec<Transaction> {
        let transfer = |_| {
            let to = member(self.anyone());
            self.sent_by_anyone(Action::Transfer { to, amount: Amount(1) })
        };
        (0..count).map(transfer).collect()
    }

    /// Every other one has a nonce in a later word, so the rest fall below their senders' highest.
    fn unordered_transfers(&mut self, count: u64) -> Vec<Transaction> {
        let shift = |(transaction, number): (&Transaction, u64)| {
            let body = transaction.body().clone();
            let nonce = Nonce(body.nonce.0 + 256 * (number % 2));
            Transaction::new(Body { nonce, ..body }, Signature::ZERO).unwrap()
        };
        self.transfers(count).iter().zip(0..).map(shift).collect()
    }

    /// The traffic of `marrowgate bench`: one account in twenty sends, four of them a tenth of all,
    /// and recipients follow Zipf's law.
    fn skewed_transfers(&mut self, count: u64) -> Vec<Transaction> {
        let accounts = self.accounts as u32;
        let transfer = |_| {
            let senders = if self.anyone().is_multiple_of(10) { 4 } else { accounts / 20 };
            let sender = self.anyone() % senders;
            let rank = f64::from(accounts + 1).powf(f64::from(self.anyone()) / f64::from(accounts));
            let to = member(accounts.saturating_sub(rank as u32));
            self.sent_by(sender, Action::Transfer { to, amount: Amount(1) })
        };
        (0..count).map(transfer).collect()
    }

    fn call(&mut self, contract: usize, script: &Script) -> Transaction {
        self.sent_by_anyone(Action::Call(script.on(self.contracts[contract])))
    }

    /// Calls that each read one key and write it, as a vote does.
    fn short_calls(&mut self, count: u64) -> Vec<Transaction> {
        let call = |_| {
            let key = member(self.anyone()).0;
            self.call(0, &script().get(0, &key).set(&key, b"yes"))
        };
        (0..count).map(call).collect()
    }

    fn block(&mut self, transactions: &[Transaction]) -> (Took, Outcome) {
        let (ledger, cpu, began) = (self.state.ledger().clone(), cpu_time(), Instant::now());
        let begun = ledger.begin_block(&self.state).unwrap();
        let ahead = began.elapsed();
        let time = self.state.time().after_ms(2_000);
        let (state, outcome) = ledger.finish_block(&begun, time, transactions).unwrap();
        let wall = began.elapsed();
        drop(begun);
        self.state = state;
        checkpoint_if_due(&self.state, transactions.len());
        (Took { wall, in_slot: wall - ahead, cpu: cpu_time() - cpu }, outcome)
    }

    /// A block in which nothing may fail. Gives its time and the number that succeeded.
    fn good_block(&mut self, transactions: &[Transaction]) -> (Took, usize) {
        let (took, outcome) = self.block(transactions);
        assert!(outcome.repeats.is_empty());
        assert_eq!(outcome.receipts.iter().find_map(|receipt| receipt.failure()), None);
        (took, outcome.receipts.iter().filter(|it| it.status == Status::Succeeded).count())
    }

    fn ordinary_block(&mut self) -> Took {
        let transfers = self.transfers(ORDINARY);
        self.good_block(&transfers).0
    }

    fn is_locked(&self, contract: usize) -> bool {
        self.state.would_wait(self.contracts[contract]).unwrap()
    }
}

fn report(name: &str, blocks: impl IntoIterator<Item = Took>) {
    let mut blocks = Vec::from_iter(blocks);
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    let count = blocks.len();
    blocks.sort_by_key(|took| took.in_slot);
    let in_slot = ms(blocks[count / 2].in_slot);
    blocks.sort_by_key(|took| took.wall);
    let (median, worst) = (ms(blocks[count / 2].wall), ms(blocks[count - 1].wall));
    let cpu = ms(blocks.iter().map(|took| took.cpu).sum());
    println!("| {name} | {count} | {median:.1} | {in_slot:.1} | {worst:.1} | {cpu:.0} |");
}

fn repeat(
    name: &str,
    blocks: u32,
    mut chain: Chain,
    make: impl Fn(&mut Chain) -> Vec<Transaction>,
) {
    let time = |_| {
        let transactions = make(&mut chain);
        let (took, succeeded) = chain.good_block(&transactions);
        assert_eq!(succeeded, transactions.len());
        took
    };
    report(name, (0..blocks).map(time));
}

fn payout(mut chain: Chain) {
    let members = chain.accounts as u32;
    let call = chain.call(0, &script().pay_many(members, 5));
    let mut blocks = vec![chain.good_block(&[call]).0];
    while chain.is_locked(0) || chain.state.unfolded_credits() > 0 {
        blocks.push(chain.good_block(&[]).0);
    }
    let paid = |index| chain.state.balance(member(index)).unwrap() == RICH + Amount(5);
    assert_eq!((0..members).filter(|&index| !paid(index)).count(), 1, "all but the sender");
    report("a scattered payout to all, to the last folded credit", blocks);
}

/// Payouts to all and transfers, in coins and in a token by turns.
fn tokens(mut chain: Chain) {
    let (members, code) = (chain.accounts as u32, TOKEN_CODE.clone());
    let deploy = chain.sent_by(0, Action::Deploy { code, reads: Vec::new() });
    let token = Address::of_contract(member(0), deploy.body().nonce);
    let fund = chain.sent_by(0, Action::Transfer { to: token, amount: Amount(1 << 60) });
    chain.good_block(&[deploy, fund]);
    chain.contracts[0] = token;
    let pay = |chain: &mut Chain, name: &str, script: Script| {
        let call = chain.call(0, &script);
        let (mut blocks, mut units) = (vec![chain.good_block(&[call]).0], None);
        while chain.is_locked(0) || chain.state.unfolded_credits() > 0 {
            let (took, outcome) = chain.block(&[]);
            units = units.or(outcome
                .receipts
                .first()
                .filter(|it| it.failure().is_none())
                .map(|it| it.units));
            blocks.push(took);
        }
        report(&format!("{name}, {} units, to the last folded credit", units.unwrap()), blocks);
    };
    let mint = script().mint(token, 1 << 60).mint(member(0), 1 << 40).times(members).counting(0);
    pay(&mut chain, "minting for all", mint);
    for _ in 0..3 {
        pay(&mut chain, "paying all in coins", script().pay_many(members, 5));
        pay(
            &mut chain,
            "paying all in the token",
            script().pay_token(token, member(0), 5).times(members).counting(1),
        );
    }
    for (count, blocks) in [(ORDINARY, 64), (100_000, 6)].repeat(3) {
        repeat(&format!("{count} transfers of coins"), blocks, chain.clone(), |it| {
            it.transfers(count)
        });
        repeat(&format!("{count} transfers of the token"), blocks, chain.clone(), |chain| {
            let transfer = |_| {
                let (to, tokens) = (member(chain.anyone()), Tokens { token, amount: Amount(1) });
                chain.sent_by_anyone(Action::TransferToken { to, tokens, memo: None })
            };
            (0..count).map(transfer).collect()
        });
    }
}

/// The worst for tokens: each transfer of a block is of another.
fn many_tokens(mut chain: Chain) {
    let mut issuers = Vec::new();
    for _ in 0..ORDINARY / 100 {
        let deploy =
            |_| chain.sent_by(0, Action::Deploy { code: TOKEN_CODE.clone(), reads: Vec::new() });
        let deploys = Vec::from_iter((0..100).map(deploy));
        issuers.extend(deploys.iter().map(|it| Address::of_contract(member(0), it.body().nonce)));
        chain.good_block(&deploys);
    }
    let mint = script().mint(member(0), 1 << 40).times(300).counting(0);
    let mints = Vec::from_iter(issuers.iter().map(|&it| chain.sent_by(0, mint.on(it).into())));
    let mut blocks = vec![chain.good_block(&mints).0];
    while issuers.iter().any(|&it| chain.state.would_wait(it).unwrap())
        || chain.state.unfolded_credits() > 0
    {
        blocks.push(chain.good_block(&[]).0);
    }
    report("minting 4,000 tokens for 300 each", blocks);
    repeat("4,000 transfers, each of another token", 64, chain, |chain| {
        let transfer = |&token| {
            let ([from, to], amount) = ([(); 2].map(|()| chain.anyone() % 300), Amount(1));
            chain.sent_by(
                from,
                Action::TransferToken {
                    to: member(to),
                    tokens: Tokens { token, amount },
                    memo: None,
                },
            )
        };
        issuers.iter().map(transfer).collect()
    });
}

/// Times a landing block again and again, in turn with the blocks around it, since one sample
/// would say little. Several payouts keep pace, since an endless loop takes all the spare units,
/// so a whole group of them lands in that block.
fn landing(name: &str, mut chain: Chain, payouts: usize, members: u32) {
    let mut plain = chain.clone();
    let payout = script().pay_many(members, 5);
    let mut calls: Vec<_> = (0..payouts).map(|contract| chain.call(contract, &payout)).collect();
    if payouts > 1 {
        let endless = Action::Call(tipped(script().forever().on(chain.contracts[payouts]), 1));
        calls.push(chain.sent_by_anyone(endless));
    }
    chain.good_block(&calls);
    let mut before = [chain.state.clone(), chain.state.clone()];
    while (0..payouts).all(|contract| chain.is_locked(contract)) {
        before = [before[1].clone(), chain.state.clone()];
        chain.good_block(&[]);
    }
    let landed = (0..payouts).filter(|&contract| !chain.is_locked(contract)).count();
    assert!(landed >= payouts / 20, "only {landed} landed together");
    let states = [plain.state.clone(), before[0].clone(), before[1].clone(), chain.state.clone()];
    let mut times = states.each_ref().map(|_| Vec::new());
    for _ in 0..21 {
        for (state, times) in states.iter().zip(&mut times) {
            (plain.state, plain.nonces) = (state.clone(), chain.nonces.clone());
            times.push(plain.ordinary_block());
        }
    }
    let names = ["no payout", "a step", "the landing", "the block after"];
    for (what, times) in names.into_iter().zip(times) {
        report(&format!("{name}: 4,000 transfers and {what}"), times);
    }
}

/// 500 payouts are staged, and then each lands as soon as the scheduler lets it.
fn many_payouts(mut chain: Chain) {
    let payout = script().pay_many(2_000, 5).idle(300);
    let calls: Vec<_> = (0..500).map(|contract| chain.call(contract, &payout)).collect();
    let mut times = vec![chain.good_block(&calls).0];
    while (0..500).any(|index| chain.is_locked(index)) || chain.state.unfolded_credits() > 0 {
        times.push(chain.ordinary_block());
    }
    report("4,000 transfers beside 500 payouts to 2,000", times);
}

fn waiting(mut chain: Chain, count: u64) {
    let holder = chain.call(0, &script().forever());
    chain.good_block(std::slice::from_ref(&holder));
    let mut without = chain.clone();
    // The calls' senders get nonces, which makes their rows longer, so give these the same.
    let transfers = without.transfers(count);
    without.good_block(&transfers);
    let park = |_| {
        let calls = chain.short_calls(10_000);
        chain.good_block(&calls).0
    };
    report("parking 10,000 calls", (0..count / 10_000).map(park));
    // In turn, so that other load on the machine falls on both alike.
    let pairs = (0..21).map(|_| (without.ordinary_block(), chain.ordinary_block()));
    let (none, many): (Vec<_>, Vec<_>) = pairs.unzip();
    report("4,000 transfers and an endless loop", none);
    report(&format!("the same with {count} waiting"), many);
    let &Body { sender, nonce, .. } = holder.body();
    let action = Action::Cancel { nonce };
    let cancel = Body { nonce: Nonce(1 << 40), sender, action, ..holder.body().clone() };
    let (first, outcome) = chain.block(&[Transaction::new(cancel, Signature::ZERO).unwrap()]);
    let (mut times, mut released) = (vec![first], outcome.included().count() - 1);
    while chain.is_locked(0) {
        let (took, succeeded) = chain.good_block(&[]);
        times.push(took);
        released += succeeded;
    }
    assert_eq!(released as u64, count);
    report("releasing them", times);
}

fn main() {
    let accounts = std::env::args().nth(1).map_or(400_000, |text| text.parse().unwrap());
    let only = std::env::args().nth(2);
    let wanted =
        |group: &str| only.as_deref().is_none_or(|only| only.split(',').any(|it| it == group));
    let folder = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    let store = Store::new(Arc::new(FsDisk::new(folder.path()).unwrap()), options).unwrap();
    let chain = Chain::new(store, accounts);
    println!(
        "| Block, with {accounts} accounts | Blocks | Median ms | In the slot | Worst ms | CPU ms in all |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    if wanted("transfers") {
        repeat("4,000 transfers", 99, chain.clone(), |chain| chain.transfers(ORDINARY));
        repeat("100,000 transfers", 9, chain.clone(), |chain| chain.transfers(100_000));
        repeat("the same, nonces out of order", 21, chain.clone(), |it| {
            it.unordered_transfers(100_000)
        });
    }
    for (count, blocks) in [(ORDINARY, 99), (100_000, 41), (240_000, 31), (500_000, 15)] {
        if wanted("skewed") || wanted(&count.to_string()) {
            let name = format!("{count} skewed transfers");
            repeat(&name, blocks, chain.clone(), |chain| chain.skewed_transfers(count));
        }
    }
    if wanted("calls") {
        repeat("10,000 calls that do nothing", 9, chain.clone(), |chain| {
            (0..10_000).map(|_| chain.call(0, &script())).collect()
        });
        repeat("5,000 calls that read and write", 39, chain.clone(), |it| it.short_calls(5_000));
    }
    if wanted("payout") {
        payout(chain.clone());
    }
    if wanted("tokens") {
        tokens(chain.clone());
    }
    if wanted("issuers") {
        repeat("4,000 transfers of coins", 64, chain.clone(), |it| it.transfers(ORDINARY));
        many_tokens(chain.clone());
    }
    if wanted("landing") {
        landing("one payout to all", chain.clone(), 1, accounts as u32);
        landing("499 payouts to 1,000", chain.clone(), 499, 1_000);
    }
    if wanted("many") {
        many_payouts(chain.clone());
    }
    if wanted("waiting") {
        waiting(chain.clone(), 50_000);
        waiting(chain, 500_000);
    }
}
