//! Times a dividend, and then blocks of transfers, among any number of members, and checks every
//! balance. The state is on disk behind a node's cache, and is checkpointed and pruned as a node's is.
//!
//! `cargo run --release -p marrowgate-treasury --example members -- MEMBERS FOLDER`
//!
//! Loading is slow, so the first run leaves the register in `FOLDER` and ends. Later ones use a copy.

#[path = "../tests/sandbox/chain.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod chain;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::{ANN, Chain};
use marrowgate_disk::FsDisk;
use marrowgate_ledger::State;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_state::{Options, Store};
use marrowgate_treasury::{Decision, ImportPlan, Member, Officers, Summary, Treasury};
use marrowgate_types::{
    Action, Address, Amount, Body, ChainId, Conditions, Hash, Nonce, Params, Signature,
    Transaction, Units, encode,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: u64 = 192 << 20;
const CHECKPOINT_BYTES: u64 = 96 << 20;
const CHECKPOINT_BLOCKS: u64 = 64;
const EACH: u128 = 1_000_000_000_000;
const BLOCKS: u64 = 100;
const TRANSFERS: u64 = 4_000;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn open(folder: &Path) -> Store {
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    Store::new(Arc::new(FsDisk::new(folder).unwrap()), options).unwrap()
}

fn deployed(store: Store) -> Chain {
    let params = Params { block_units: Units(1_000_000), ..Params::default() };
    Chain::deployed_on(Sandbox::with_store(params, store))
}

fn checkpoint(state: &State) {
    let store = state.ledger().store();
    store.checkpoint(&[state.tree()]).unwrap();
    store.retain(&[state.root()]);
    if store.prune_is_due() {
        store.prune().unwrap();
    }
}

fn checkpoint_if_due(state: &State) {
    let is_heavy = state.ledger().store().dirty_bytes() >= CHECKPOINT_BYTES;
    if is_heavy || state.height().0.is_multiple_of(CHECKPOINT_BLOCKS) {
        checkpoint(state);
    }
}

fn load(store: Store, addresses: Vec<Address>) {
    let mut chain = deployed(store);
    let treasury = chain.treasury;
    for call in treasury.init(&Officers::sole(ANN)) {
        chain.run::<()>(ANN, call);
    }
    let member = |(index, address)| Member { id: format!("M{index:08}"), address, shares: 1 };
    let members = Vec::from_iter(addresses.into_iter().enumerate().map(member));
    let plan = ImportPlan::first(&members).unwrap();
    chain.run::<Decision<Summary>>(ANN, treasury.begin_import(&plan));
    let mut calls = treasury.chunks(&plan).map(|call| (ANN, call)).peekable();
    while calls.peek().is_some() {
        chain.run_all(calls.by_ref().take(10_000));
        chain.sandbox.forget_receipts();
        checkpoint_if_due(chain.sandbox.state());
    }
    checkpoint(chain.sandbox.state());
    chain.sandbox.state().ledger().store().prune().unwrap();
}

fn transaction(sender: Address, nonce: Nonce, action: Action) -> Transaction {
    let body = Body {
        chain: ChainId::ZERO,
        sender,
        nonce,
        expires: None,
        key: None,
        conditions: Conditions::NONE,
        action,
    };
    Transaction::new(body, Signature::ZERO).unwrap()
}

/// Makes a block in which nothing may fail, and gives its time without the checkpoint's.
fn block(state: &mut State, transactions: &[Transaction]) -> Duration {
    let (ledger, began) = (state.ledger().clone(), Instant::now());
    let begun = ledger.begin_block(state).unwrap();
    let time = state.time().after_ms(2_000);
    let (next, outcome) = ledger.finish_block(&begun, time, transactions).unwrap();
    let took = began.elapsed();
    assert_eq!(outcome.receipts.iter().find_map(|receipt| receipt.failure()), None);
    drop(begun);
    *state = next;
    checkpoint_if_due(state);
    took
}

fn dividend(state: &mut State, treasury: Treasury, addresses: &[Address]) {
    let count = addresses.len() as u64;
    let call = treasury.dividend("d", Amount(EACH * u128::from(count)), count);
    let basis = state.view(ANN, treasury.fund, "basis", &[], Units(1_000)).unwrap().unwrap();
    let call = marrowgate_treasury::on(call, borsh::from_slice(&basis).unwrap());
    let (nonce, began) = (state.account(ANN).unwrap().next_nonce, cpu_time());
    block(state, &[transaction(ANN, nonce, Action::Call(call))]);
    while state.would_wait(treasury.fund).unwrap() || state.unfolded_credits() > 0 {
        block(state, &[]);
    }
    checkpoint(state);
    let each = (cpu_time() - began) / count as u32;
    assert!(addresses.iter().all(|&address| state.balance(address).unwrap() == Amount(EACH)));
    println!("{count} members: a dividend takes {each:.2?} of processor time for each");
}

/// Senders and recipients are uniform, which is the worst case for a large state.
fn transfers(state: &mut State, addresses: &[Address]) {
    let anyone = |draw: (u64, u64, bool)| {
        let number = usize::from_le_bytes(*Hash::of(&encode(&draw)).0.first_chunk().unwrap());
        addresses[number % addresses.len()]
    };
    let (mut times, mut cpu) = (Vec::new(), Duration::ZERO);
    for number in 0..BLOCKS {
        let transfers = Vec::from_iter((0..TRANSFERS).map(|index| {
            let action = Action::Transfer { to: anyone((number, index, true)), amount: Amount(1) };
            transaction(anyone((number, index, false)), Nonce(number), action)
        }));
        let began = cpu_time();
        times.push(block(state, &transfers));
        cpu += cpu_time() - began;
    }
    times.sort();
    let (median, worst, cpu) =
        (times[times.len() / 2], times[times.len() - 1], cpu / BLOCKS as u32);
    println!(
        "{TRANSFERS} transfers: {median:.1?}, {worst:.1?} at worst, {cpu:.1?} of processor time"
    );
}

fn main() {
    let argument = |index| std::env::args().nth(index).expect("give MEMBERS and FOLDER");
    let mut addresses = Vec::from_iter((0..argument(1).parse().unwrap()).map(Sandbox::user));
    addresses.sort_unstable();
    let folder = Path::new(&argument(2)).to_owned();
    if std::fs::create_dir(&folder).is_ok() {
        return load(open(&folder), addresses);
    }
    let copy = tempfile::tempdir().unwrap();
    for file in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let store = open(copy.path());
    let root = store.roots().pop().expect("the first run was cut short: remove the folder");
    let Chain { sandbox, treasury } = deployed(store);
    let mut state = sandbox.state().ledger().open_state(root).unwrap();
    dividend(&mut state, treasury, &addresses);
    transfers(&mut state, &addresses);
}
