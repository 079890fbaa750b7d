//! Holds the count of effort against a clock, for the work of a large day: how much of each kind a
//! block runs without extensions, and how long that takes. The ledger's `worst` example does the same
//! for the slowest work. The state is on disk behind a cache that it outgrows, with the large profile's budgets.
//!
//! `cargo run --release -p marrowgate-treasury --example effort -- MEMBERS [own|numbered]`
//!
//! With `own`, every member brings an address. With `numbered`, only those who send do.

#[path = "../tests/sandbox/chain.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod chain;

use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::{ANN, Chain, yes_or_no};
use marrowgate_disk::FsDisk;
use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{State, Status};
use marrowgate_state::{Options, Store};
use marrowgate_treasury::{Ballot, ImportPlan, Member, Officers, Summary};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Params, Units, encode};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TOKEN: &[u8] = include_bytes!("../../bench/wasm/token.wasm");
const CACHE_BYTES: u64 = 192 << 20;
const CHECKPOINT_BYTES: u64 = 96 << 20;
const EACH: u128 = 1_000_000_000;
/// More calls than a block has effort for.
const CROWD: u64 = 50_000;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// The blocks' parts that did one kind of work.
#[derive(Default)]
struct Work {
    done: u64,
    most_at_once: u64,
    time: Duration,
    longest: Duration,
    cpu: Duration,
}

impl Work {
    fn add(&mut self, done: u64, (time, cpu): (Duration, Duration)) {
        if done > 0 {
            (self.done, self.time, self.cpu) = (self.done + done, self.time + time, self.cpu + cpu);
            (self.most_at_once, self.longest) =
                (self.most_at_once.max(done), self.longest.max(time));
        }
    }

    fn show(&self, name: &str) {
        let each = |time: Duration| time.as_secs_f64() * 1e6 / self.done.max(1) as f64;
        let (most, longest) = (self.most_at_once, self.longest.as_millis());
        println!(
            "| {name} | {most} | {longest} | {:.2} | {:.2} |",
            each(self.time),
            each(self.cpu)
        );
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, (Duration, Duration)) {
    let (began, cpu) = (Instant::now(), cpu_time());
    (work(), (began.elapsed(), cpu_time() - cpu))
}

/// What one block did ahead of its slot and with its new transactions, and how long each took.
struct Made {
    released: (u64, (Duration, Duration)),
    new: (u64, (Duration, Duration)),
}

fn block(chain: &mut Chain, actions: impl IntoIterator<Item = (Address, Action)>) -> Made {
    let sent =
        Vec::from_iter(actions.into_iter().map(|(from, it)| chain.sandbox.transaction(from, it)));
    let state = chain.sandbox.state().clone();
    let (ledger, time) = (state.ledger(), state.time().after_ms(2_000));
    let (begun, ahead) = timed(|| ledger.begin_block(&state).unwrap());
    let (made, slot) = timed(|| ledger.finish_block(&begun, time, &sent).unwrap());
    assert_eq!(made.1.receipts.iter().find_map(|it| it.failure()), None);
    let first_new =
        sent.first().and_then(|new| made.1.receipts.iter().position(|it| it.id == new.id()));
    let (released, new) = made.1.receipts.split_at(first_new.unwrap_or(made.1.receipts.len()));
    let [released, new] = [released, new]
        .map(|all| all.iter().filter(|it| it.status == Status::Succeeded).count() as u64);
    drop((begun, state));
    chain.sandbox.adopt(made);
    chain.sandbox.forget_receipts();
    checkpoint_if_due(chain.sandbox.state());
    Made { released: (released, ahead), new: (new, slot) }
}

fn checkpoint_if_due(state: &State) {
    let store = state.ledger().store();
    if store.dirty_bytes() >= CHECKPOINT_BYTES {
        store.checkpoint(&[state.tree()]).unwrap();
        store.retain(&[state.root()]);
        if store.prune_is_due() {
            store.prune().unwrap();
        }
    }
}

/// Sends `calls` in crowds, and lets each crowd's line drain. An item is `1 / per_call` of a call.
fn crowds(
    chain: &mut Chain,
    name: &str,
    (crowd, per_call): (u64, u64),
    calls: impl Iterator<Item = (Address, Call)>,
) {
    let (mut calls, mut new, mut released) = (calls.peekable(), Work::default(), Work::default());
    let began = cpu_time();
    while let Some(contract) = calls.peek().map(|(_, call)| call.contract) {
        let crowd = calls.by_ref().take(crowd as usize).map(|(from, it)| (from, Action::Call(it)));
        let (done, time) = block(chain, crowd).new;
        new.add(done * per_call, time);
        while chain.sandbox.state().would_wait(contract).unwrap() {
            let (done, time) = block(chain, []).released;
            released.add(done * per_call, time);
        }
    }
    new.show(&format!("{name}, new, and parking the rest"));
    released.show(&format!("{name}, released"));
    let each = (cpu_time() - began).as_secs_f64() * 1e6 / (new.done + released.done) as f64;
    println!("| {name}, in all, with checkpoints | | | | {each:.2} |");
}

fn dividend(chain: &mut Chain, name: &str, members: u64) {
    let call = chain.treasury.dividend(name, Amount(EACH * u128::from(members)), members);
    let (call, began) = (Call { tip: Amount(1), ..chain.bound(call) }, cpu_time());
    block(chain, [(ANN, Action::Call(call))]);
    let (mut paying, mut folding, mut blocks) = (Work::default(), Work::default(), Vec::new());
    while chain.sandbox.state().would_wait(chain.treasury.fund).unwrap() {
        blocks.push(block(chain, []).released.1);
    }
    blocks.iter().for_each(|&time| paying.add(members / blocks.len() as u64, time));
    while let left @ 1.. = chain.sandbox.state().unfolded_credits() {
        let time = block(chain, []).released.1;
        folding.add(left - chain.sandbox.state().unfolded_credits(), time);
    }
    paying.show(&format!("members paid, {name} dividend"));
    folding.show(&format!("credits folded, {name} dividend"));
    let each = (cpu_time() - began).as_secs_f64() * 1e6 / members as f64;
    println!("| paid, folded and saved | | | | {each:.2} |");
}

fn main() {
    let count: u64 = std::env::args().nth(1).expect("give MEMBERS").parse().unwrap();
    let is_numbered = std::env::args().nth(2).is_some_and(|it| it == "numbered");
    let folder = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    let store = Store::new(Arc::new(FsDisk::new(folder.path()).unwrap()), options).unwrap();
    let (block_units, ordinary_units) = (Units(5_000_000), Units(24_000_000));
    let params = Params { block_units, ordinary_units, ..Params::default() };
    let chain = &mut Chain::deployed_on(Sandbox::with_store(params, store));
    let (treasury, senders) = (chain.treasury, count.min(4 * CROWD));
    treasury.init(&Officers::sole(ANN)).into_iter().for_each(|it| chain.run::<()>(ANN, it));
    let first_account = Address::of_member(treasury.register, 1);
    let address = |number: u64| match is_numbered && number >= senders {
        true => first_account.with_number(number as u32),
        false => Sandbox::user(number),
    };
    let anyone = |draw: (u8, u64), among: u64| {
        address(u64::from_le_bytes(Hash::of(&encode(&draw)).0.as_chunks().0[0]) % among)
    };
    println!("| Work | Most in a block | Longest part, ms | µs each | Processor µs each |");
    println!("| --- | --- | --- | --- | --- |");

    let mut ids = Vec::from_iter((0..count).map(|number| format!("M{number:08}")));
    ids.sort_by_cached_key(|id| Hash::of(id.as_bytes()));
    let member = |(number, id)| Member { id, address: address(number), shares: 1 };
    let plan = ImportPlan::first(&Vec::from_iter((0..).zip(ids).map(member))).unwrap();
    let plan = plan.fitted(Units(2_000));
    chain.done::<Summary>(ANN, treasury.begin_import(&plan));
    let per_chunk = count.div_ceil(plan.additions().len() as u64);
    crowds(
        chain,
        "members loaded",
        (20_000, per_chunk),
        treasury.chunks(&plan).map(|it| (ANN, it)),
    );
    drop(plan);

    dividend(chain, "first", count);
    dividend(chain, "second", count);
    let paid = |number| chain.sandbox.balance(address(number));
    assert!((0..count).step_by(97).all(|number| paid(number) == Amount(2 * EACH)));

    let token = chain.sandbox.deploy(ANN, TOKEN, &[]);
    let token_call =
        |method, input, units| Call { max_units: Units(units), ..call(token, method, input) };
    let mut holders = Vec::from_iter((0..count).map(address));
    holders.sort_unstable();
    let mints = holders.chunks(150).map(|it| (ANN, token_call("mint", encode(&(it, EACH)), 2_000)));
    crowds(chain, "holders minted", (5_000, 150), mints);
    let send = |number| token_call("send", encode(&(anyone((1, number), count), 1u128)), 150);
    let sends = (0..3 * CROWD).map(|number| (anyone((0, number), senders), send(number)));
    crowds(chain, "token transfers", (CROWD, 1), sends);

    chain.done::<Ballot>(ANN, treasury.open_ballot("agm", &yes_or_no(None)));
    let votes = (0..senders).map(|number| (address(number), treasury.vote("agm", 1)));
    crowds(chain, "votes", (CROWD, 1), votes);

    let mut transfers = Work::default();
    for first in (0..5).map(|round| round * 2 * CROWD) {
        let pay = |number| Action::Transfer { to: anyone((3, number), count), amount: Amount(1) };
        let actions = (first..first + 2 * CROWD).map(|it| (anyone((2, it), senders), pay(it)));
        let (done, time) = block(chain, actions).new;
        transfers.add(done, time);
    }
    transfers.show("transfers");
}
