//! Times long calls on the ledger alone, in the fast profile, with the state on disk, and checks
//! their answers. Checkpoints and prunings come when a node's would, but between blocks.
//!
//! `cargo run --release -p marrowgate-treasury --example steps [heaps,payout,tally] [MEMBERS]`

#[path = "../tests/sandbox/chain.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod chain;

use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::{ANN, Chain, deploy, exact_share, members, output, total_shares, yes_or_no};
use marrowgate_disk::FsDisk;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_state::{Options, Store};
use marrowgate_treasury::load::{self, Churn, MAX_HEAP_BYTES};
use marrowgate_treasury::{Ballot, ImportPlan, Member, Officers, Payment, Summary, Tally};
use marrowgate_types::{Amount, Call, Params, TxId, Units};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: u64 = 192 << 20;
const CHECKPOINT_BYTES: u64 = 96 << 20;
const CHECKPOINT_BLOCKS: u64 = 64;
const COMPUTATIONS: u64 = 499;
const PAGES_PER_STEP: u32 = 32;
/// Long enough for every page to be rewritten twice, and for pruning to settle.
const HEAP_BLOCKS: u32 = 900;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

/// A count of this process's, such as the bytes that it has written.
fn io(name: &str) -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix(name)?[2..].parse().ok()).unwrap_or(0)
}

/// What some blocks took.
#[derive(Default)]
struct Took {
    blocks: u32,
    wall: Duration,
    worst: Duration,
    running: Duration,
    saving: Duration,
    written: u64,
    reads: u64,
}

impl Took {
    /// Names the thread, so that `perf report --comms` can tell what is timed from its set-up.
    fn named(name: &str) -> Self {
        _ = std::fs::write("/proc/self/comm", name);
        Self::default()
    }

    fn block(&mut self, sandbox: &mut Sandbox) {
        let (began, cpu, reads) = (Instant::now(), cpu_time(), io("syscr"));
        sandbox.block();
        (self.blocks, self.worst) = (self.blocks + 1, self.worst.max(began.elapsed()));
        (self.wall, self.running) = (self.wall + began.elapsed(), self.running + cpu_time() - cpu);
        self.reads += io("syscr") - reads;
        let state = sandbox.state();
        if state.ledger().store().dirty_bytes() >= CHECKPOINT_BYTES
            || state.height().0.is_multiple_of(CHECKPOINT_BLOCKS)
        {
            self.checkpoint(sandbox);
        }
    }

    fn checkpoint(&mut self, sandbox: &Sandbox) {
        let (state, cpu, written) = (sandbox.state(), cpu_time(), io("wchar"));
        let store = state.ledger().store();
        store.checkpoint(&[state.tree()]).unwrap();
        let roots = store.roots();
        store.retain(&roots[roots.len().saturating_sub(2)..]);
        if store.prune_is_due() {
            store.prune().unwrap();
        }
        self.saving += cpu_time() - cpu;
        self.written += io("wchar") - written;
    }

    fn until_ended(&mut self, sandbox: &mut Sandbox, call: TxId) {
        while sandbox.receipt(call).is_none_or(|receipt| !receipt.ended()) {
            self.block(sandbox);
        }
    }

    fn report(&self, name: &str, count: u64) {
        let Self { blocks, wall, worst, running, saving, written, reads } = *self;
        let each = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
        println!(
            "| {name} | {count} | {blocks} | {:.1?} | {worst:.1?} | {:.2} | {:.2} | {} | {:.2} |",
            wall / blocks,
            each(running),
            each(saving),
            written / count,
            reads as f64 / count as f64
        );
    }
}

/// The computations of dividend day. A step is counted for each `step_units` that they use.
fn heaps(mut chain: Chain) {
    let contracts =
        Vec::from_iter((0..COMPUTATIONS).map(|_| deploy(&mut chain.sandbox, load::deploy())));
    for (contract, seed) in contracts.into_iter().zip(1..) {
        chain.send(ANN, Churn::new(seed, MAX_HEAP_BYTES, PAGES_PER_STEP, None).call(contract));
    }
    let live = |sandbox: &Sandbox| sandbox.state().computations().unwrap();
    let mut filling = Took::default();
    loop {
        (0..20).for_each(|_| filling.block(&mut chain.sandbox));
        let full = live(&chain.sandbox).into_iter();
        if full.filter(|it| it.memory_bytes >= MAX_HEAP_BYTES.into()).count() as u64 == COMPUTATIONS
        {
            break;
        }
    }
    filling.report("filling a heap", COMPUTATIONS);
    let (mut took, mut steps) = (Took::named("heaps"), 0);
    for _ in 0..HEAP_BLOCKS {
        took.block(&mut chain.sandbox);
        steps += chain.sandbox.continuations().len() as u64;
    }
    took.report("a step", steps);
}

fn payout(chain: &mut Chain, members: &[Member]) {
    let (amount, count) = (Amount(10u128.pow(24)), members.len() as u64);
    let call = Call { tip: Amount(1), ..chain.treasury.dividend("d", amount, count) };
    let (call, mut took) = (chain.send(ANN, call), Took::named("payout"));
    took.until_ended(&mut chain.sandbox, call);
    took.report("a member paid, until it lands", count);
    while chain.sandbox.state().unfolded_credits() > 0 {
        took.block(&mut chain.sandbox);
    }
    took.checkpoint(&chain.sandbox);
    took.report("and until it is folded and on disk", count);
    Took::named("steps");
    let total = total_shares(members);
    for member in members.iter().step_by(7) {
        let share = exact_share(amount, member.shares, total);
        assert_eq!(chain.sandbox.balance(member.address), Amount(1_000_000) + share);
    }
}

fn tally(chain: &mut Chain, members: &[Member]) {
    let treasury = chain.treasury;
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    let choice = |member: &Member| member.address.0[7] % 2;
    chain.run_all(members.iter().map(|it| (it.address, treasury.vote("b", choice(it)))));
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    Took::default().checkpoint(&chain.sandbox);
    let call = Call { tip: Amount(1), ..treasury.tally("b", members.len() as u64) };
    let (call, mut took) = (chain.send(ANN, call), Took::named("tally"));
    took.until_ended(&mut chain.sandbox, call);
    took.report("a vote tallied", members.len() as u64);
    let mut shares = vec![0; 2];
    members.iter().for_each(|it| shares[usize::from(choice(it))] += u128::from(it.shares));
    assert_eq!(output::<Tally>(chain.sandbox.receipt(call).unwrap()).shares, shares);
}

fn main() {
    let only = std::env::args().nth(1);
    let wanted = |group| only.as_deref().is_none_or(|only| only.split(',').any(|it| it == group));
    let count = std::env::args().nth(2).map_or(400_000, |text| text.parse().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    let store = Store::new(Arc::new(FsDisk::new(folder.path()).unwrap()), options).unwrap();
    let (block_units, ordinary_units) = (Units(300_000), Units(500_000));
    let params = Params { block_time_ms: 200, block_units, ordinary_units, ..Params::default() };
    let mut chain = Chain::deployed_on(Sandbox::with_store(params.clone(), store));
    for call in chain.treasury.init(&Officers::sole(ANN)) {
        chain.run::<()>(ANN, call);
    }
    println!(
        "| For each | Count | Blocks | A block | The worst | Running, µs | Saving, µs | Bytes written | Reads |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- | --- |");
    if wanted("heaps") {
        heaps(chain.clone());
    }
    if wanted("payout") || wanted("tally") {
        let members = members(count, 8);
        let plan = ImportPlan::first(&members).unwrap().fitted(params.first_run_units());
        chain.done::<Summary>(ANN, chain.treasury.begin_import(&plan));
        let treasury = chain.treasury;
        chain.run_all(treasury.chunks(&plan).map(|call| (ANN, call)));
        chain.done::<Payment>(ANN, treasury.grant("g", Amount(1_000_000), count));
        while chain.sandbox.state().unfolded_credits() > 0 {
            chain.sandbox.block();
        }
        chain.sandbox.forget_receipts();
        Took::default().checkpoint(&chain.sandbox);
        if wanted("payout") {
            payout(&mut chain, &members);
        }
        if wanted("tally") {
            tally(&mut chain, &members);
        }
    }
}
