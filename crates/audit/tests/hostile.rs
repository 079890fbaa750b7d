//! Generated contracts keep every block within its stated memory, bytes and effort, pass the audit, and are
//! indexed whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_audit::Promises;
use marrowgate_client::api::{AccountEntry, Change};
use marrowgate_index::{EntryPosition, EventPosition, EventQuery, Rehearsal, Side, Statements};
use marrowgate_ledger::Outcome;
use marrowgate_ledger::sandbox::{self, FAUCET, SUPPLY, Sandbox};
use marrowgate_store::{HeldBatch, LoggedBlock};
use marrowgate_types::{
    Action, Address, Amount, Batch, BatchKind, Block, BlockRef, Call, Hash, Height, MAX_EXTENSIONS,
    Params, ProducerId, Round, Rules, Transaction, Units, encode,
};

const MB: u64 = 1_000_000;
const PLACES: u64 = 6;
/// What docs/internals/ledger.md states for a slot of 200 ms: 12 MB, the last run of four shares, and
/// the guaranteed steps. These contracts write little to their memory, and make at most 2 MB in a run.
const MOST_WRITTEN: u64 = (12 + 4 * 2 + PLACES * 2) * MB;
/// A node may need this many times as much memory.
const HEAP_PER_BYTE: u64 = 4;
/// The rows and the receipt of a call that is parked. A block's weight bounds those, so they are left out.
const PARKING_BYTES: u64 = 600;
/// The first helping's 130 ms, two runs that each load five large modules, and the guaranteed steps, each
/// of which may load one and count its bytes.
const MOST_EFFORT_MS: u64 = 130 + 2 * 140 + PLACES * 80;

const IMPORTS: &str = r#"
    (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
    (import "marrowgate" "origin" (func $origin (param i32)))
    (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
    (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
    (import "marrowgate" "snapshot_keep" (func $keep (param i32 i32 i32)))
    (import "marrowgate" "transfer" (func $transfer (param i32 i32)))
    (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))"#;

// Where things lie in a contract's memory. A key of 256 zeros is at 0.
const COUNTER: u32 = 2_048;
const METHOD: u32 = 3_000;
const ONE: u32 = 3_100;
const INPUT: u32 = 4_096;

struct Dice(Hash);

impl Dice {
    fn below(&mut self, count: usize) -> usize {
        self.0 = Hash::of(&self.0.0);
        u32::from_le_bytes(*self.0.0.first_chunk().unwrap()) as usize % count
    }

    fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())].clone()
    }
}

fn host(function: &str, arguments: &[u32]) -> String {
    String::from_iter(arguments.iter().map(|it| format!("i32.const {it} ")))
        + "call $"
        + function
        + " "
}

/// Repeats `body` while `$i` counts up to `end`, and the word at [`COUNTER`] counts on.
fn repeat(step: u32, end: &str, body: &str) -> String {
    format!(
        "(local.set $i (i32.const 0)) (loop {body}
           (i32.store (i32.const {COUNTER}) (i32.add (i32.load (i32.const {COUNTER})) (i32.const 1)))
           (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const {step}))) {end})))"
    )
}

/// The ways in which a method can be dear.
fn deeds() -> [String; 7] {
    let times = |count: u32, body: &str| repeat(1, &format!("(i32.const {count})"), body);
    let tooth =
        |at| format!("(i32.add (local.get $i) (i32.const {at})) {}", host("set", &[256, 0, 0]));
    let version = host("set", &[0, 256, COUNTER, 12]) + &host("keep", &[0, COUNTER, 12]);
    let callee = format!(
        "(i32.add (local.get $i) (i32.const {INPUT})) {} drop",
        host("call", &[METHOD, 3, 0, 0, 0, 0, 0])
    );
    [
        "call $f0".into(),
        times(256, &(tooth(512) + &tooth(1_280))) + &times(30, &version),
        times(8, &host("event", &[0, 0, 0, 4_000])),
        times(200, &host("transfer", &[COUNTER, ONE])),
        repeat(32, "(local.get $length)", &callee),
        times(100, &host("set", &[COUNTER, 12, 0, 1_000])),
        times(100_000, ""),
    ]
}

fn module(dice: &mut Dice, is_callable: bool) -> Vec<u8> {
    let (deeds, long_name) = (deeds(), "f".repeat(240));
    let methods = deeds.iter().enumerate().map(|(number, deed)| {
        let more = if dice.below(3) == 0 { dice.pick(&deeds) } else { String::new() };
        let start = host("origin", &[COUNTER + 4]) + &host("input", &[INPUT, 60_000]);
        format!(r#"(func (export "m{number}") (local $i i32) (local $length i32) {start} local.set $length {deed} {more})"#)
    });
    let methods = String::from_iter(methods);
    let stack = (0..16).map(|depth| {
        format!(r#"(func $f{depth} (@name "{depth}{long_name}") call $f{})"#, depth + 1)
    });
    let (stack, padding) =
        (String::from_iter(stack), "x".repeat(dice.pick(&[0, 250_000, 250_000]) + dice.below(999)));
    let section = if is_callable { "marrowgate.callable" } else { "padding" };
    wat::parse_str(format!(
        r#"(module {IMPORTS} (memory 1) (data (i32.const 768) "\10") (data (i32.const 1536) "\01")
           (data (i32.const {METHOD}) "nop") (data (i32.const {ONE}) "\01")
           (func (export "nop")) {methods} {stack} (func $f16 unreachable) (@custom "{section}" "{padding}"))"#
    ))
    .unwrap()
}

/// The most that any one block took.
#[derive(Debug, Default)]
struct Worst {
    heap_bytes: u64,
    written_bytes: u64,
    effort_ms: u64,
}

impl Worst {
    fn is_within_bounds(&self) -> bool {
        self.written_bytes <= MOST_WRITTEN
            && self.heap_bytes <= HEAP_PER_BYTE * MOST_WRITTEN
            && self.effort_ms <= MOST_EFFORT_MS
    }
}

/// An archive's index by account, which runs each of the sandbox's blocks a second time.
struct Archive {
    _folder: tempfile::TempDir,
    index: Rehearsal,
    tip: BlockRef,
    /// The accounts that receipts name, and how many events the contracts have made in all.
    named: BTreeSet<Address>,
    events: u64,
}

impl Archive {
    fn new(chain: &Sandbox) -> Self {
        let (folder, genesis) = (tempfile::tempdir().unwrap(), chain.state().ledger().genesis());
        let index = Rehearsal::begin(folder.path().into(), genesis).unwrap();
        let (tip, named) = (genesis.reference(chain.state().root()), [FAUCET, genesis.fee_account]);
        Self { _folder: folder, index, tip, named: named.into(), events: 0 }
    }

    fn enter(&mut self, chain: &Sandbox, sent: Vec<Transaction>, outcome: Outcome) {
        for call in outcome.receipts.iter().filter(|it| it.ended()).filter_map(|it| it.call()) {
            self.named.extend(call.payees.iter().flatten().take(2));
            self.events += call.events.len() as u64 + call.more_events;
        }
        let batch = HeldBatch::new(Batch::new(ProducerId::ZERO, BatchKind::Ordinary, sent));
        let block = Arc::new(Block {
            rules: chain.rules(),
            round: Round(chain.state().height().0),
            height: chain.state().height(),
            parent: self.tip.hash,
            time: chain.state().time(),
            producer: ProducerId::ZERO,
            continuations: chain.continuations().to_vec(),
            extensions: chain.extensions,
            planned: 0,
            batches: vec![batch.hash()],
            handover: None,
        });
        self.tip = block.reference(chain.state().root());
        let (reference, batches, outcome) = (self.tip, vec![batch], Arc::new(outcome));
        let logged = LoggedBlock {
            reference,
            block,
            batches,
            outcome,
            certificate: None,
            is_unverified: false,
        };
        self.index.enter(logged).unwrap();
    }

    /// Every history must add up to its balance and be the same from both ends, and every event be listed.
    fn check(mut self, chain: &Sandbox, contracts: &[Address]) {
        let index = self.index.save().unwrap().unwrap();
        for &account in self.named.iter().chain(contracts) {
            let entries = history(&index, account, Side::From(EntryPosition::default()));
            let sum = entries.iter().fold(Amount::ZERO, |sum, entry| match entry.amount {
                Change::In(amount) => Amount(sum.0.wrapping_add(amount.0)),
                Change::Out(amount) => Amount(sum.0.wrapping_sub(amount.0)),
            });
            assert_eq!(sum, chain.balance(account), "{account}");
            assert!(entries == history(&index, account, Side::Before(EntryPosition::END)));
        }
        assert_eq!(contracts.iter().map(|&it| count_events(&index, it)).sum::<u64>(), self.events);
    }
}

fn history(index: &Statements, account: Address, first: Side) -> Vec<AccountEntry> {
    let (mut pages, mut side) = (BTreeMap::new(), Some(first));
    while let Some(from) = side {
        let page = Rehearsal::page(index, account, from, 1_000).unwrap();
        assert!(page.entries.len() <= 4_096);
        side = page.more.then_some(Side::From(page.next)).or(page.earlier.map(Side::Before));
        pages.insert(page.next, page.entries);
    }
    pages.into_values().flatten().collect()
}

fn count_events(index: &Statements, contract: Address) -> u64 {
    let (heights, position) = ((Height::ZERO, index.height), EventPosition::default());
    let (mut query, mut count) =
        (EventQuery { contract, name: None, heights, position, limit: 1_000 }, 0);
    loop {
        let (events, next, more) = index.events(&query).unwrap();
        (query.position, count) = (next, count + events.len() as u64);
        if !more {
            return count;
        }
    }
}

struct Siege {
    archive: Archive,
    chain: Sandbox,
    promises: Promises,
    dice: Dice,
    /// The first half are callable.
    contracts: Vec<(Address, Vec<u8>)>,
    worst: Worst,
}

impl Siege {
    fn new(rules: Rules, seed: u64) -> Self {
        let (max_live, block_time_ms) = (PLACES, 200);
        let mut chain = Sandbox::with_params(Params {
            block_time_ms,
            max_live,
            step_gap_blocks: 1,
            ..Params::default()
        });
        chain.go_on_under(rules);
        chain.extensions = MAX_EXTENSIONS;
        let mut dice = Dice(Hash::of(&encode(&seed)));
        let mut archive = Archive::new(&chain);
        let contracts = Vec::from_iter((0..24).map(|number| {
            let code = module(&mut dice, number < 12);
            let deploy = Action::DeployUpgradable { code: code.clone(), reads: Vec::new() };
            let sent = chain.transaction(FAUCET, deploy);
            chain.submit(sent.clone());
            let (contract, outcome) =
                (Address::of_contract(FAUCET, sent.body().nonce), chain.block().clone());
            assert!(chain.state().contract(contract).unwrap().is_some());
            archive.enter(&chain, vec![sent], outcome);
            (contract, code)
        }));
        let (promises, worst) = (Promises::new(SUPPLY), Worst::default());
        Self { archive, chain, promises, dice, contracts, worst }
    }

    /// Many calls of one method, and a few upgrades and cancels.
    fn wave(&mut self, method: usize) -> Vec<Action> {
        let Self { chain, dice, contracts, .. } = self;
        let call = |contract, method, input| Call {
            value: Amount(400),
            max_units: Units(140_000),
            ..sandbox::call(contract, &format!("m{method}"), input)
        };
        let mut actions = Vec::from_iter((0..dice.below(4)).map(|_| {
            let (contract, code) = dice.pick(&contracts[..12]);
            let (call, replaces) = (call(contract, 6, Vec::new()), Hash::of(&code));
            Action::Upgrade { call, replaces, code, max_memory_mib: None }
        }));
        let targets =
            if method == 0 { &contracts[12 + dice.below(12)..][..1] } else { &contracts[8..] };
        actions.push(call(targets[0].0, 6, Vec::new()).into());
        for _ in 0..if method == 0 { 40_000 } else { 16 } {
            let callees =
                (0..dice.pick(&[1, 3, 12])).flat_map(|_| contracts[dice.below(12)].0.0).collect();
            let call = call(targets[dice.below(targets.len())].0, method, callees);
            let memory = dice.pick(&[None, None, Some(128)]).filter(|_| method > 0);
            actions.push(Call { tip: Amount(dice.pick(&[0, 1])), ..call }.with_memory(memory));
        }
        let open = chain.state().open_calls().take(40).map(|it| it.unwrap().nonce);
        actions.extend(open.filter(|_| dice.below(10) == 0).map(|nonce| Action::Cancel { nonce }));
        actions
    }

    fn block(&mut self, actions: Vec<Action>) {
        let Self { archive, chain, promises, worst, .. } = self;
        chain.forget_receipts();
        let sent = Vec::from_iter(actions.into_iter().map(|it| chain.transaction(FAUCET, it)));
        sent.iter().for_each(|it| _ = chain.submit(it.clone()));
        let (before, mut outcome) = (chain.state().clone(), Outcome::default());
        let stored = before.ledger().store().dirty_bytes();
        // The sandbox and this test each keep a copy of the receipts, as a node's log and index do.
        let heap = allocation_counter::measure(|| outcome = chain.block().clone());
        let stored = before.ledger().store().dirty_bytes().saturating_sub(stored);
        let (written, parking) = (
            stored + encode(&outcome).len() as u64,
            PARKING_BYTES * outcome.parked().count() as u64,
        );
        worst.heap_bytes =
            worst.heap_bytes.max(heap.bytes_max.saturating_sub(HEAP_PER_BYTE * parking));
        worst.written_bytes = worst.written_bytes.max(written.saturating_sub(parking));
        worst.effort_ms = worst.effort_ms.max(chain.effort_ahead() / 1_000_000);
        assert_eq!(
            promises.check(&before, &Vec::from_iter(&sent), &outcome, chain.state()).unwrap(),
            []
        );
        archive.enter(chain, sent, outcome);
    }

    /// Sends the waves, and makes blocks until every call has ended.
    fn run(mut self, waves: usize) -> Worst {
        let (count, first) = (deeds().len(), self.dice.below(deeds().len()));
        let stride = 1 + self.dice.below(count - 1);
        for wave in 0..waves {
            let actions = self.wave((first + wave * stride) % count);
            self.block(actions);
        }
        while self.chain.state().open_calls().next().is_some() {
            assert!(self.chain.state().height().0 < 5_000, "some call never ends");
            self.block(Vec::new());
        }
        println!("{:?} in {} blocks", self.worst, self.chain.state().height());
        self.archive.check(&self.chain, &Vec::from_iter(self.contracts.iter().map(|it| it.0)));
        self.worst
    }
}

#[test]
fn no_generated_contract_takes_a_block_past_its_bounds() {
    for rules in [Rules::FIFTH, Rules::CURRENT] {
        assert!((0..3).all(|seed| Siege::new(rules, seed).run(8).is_within_bounds()), "{rules}");
    }
}

#[test]
fn under_rules_4_some_do() {
    assert!((0..3).any(|seed| !Siege::new(Rules::FOURTH, seed).run(8).is_within_bounds()));
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_many_more() {
    const THREADS: u64 = 4;
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || {
                for seed in (3..60).filter(|seed| seed % THREADS == thread) {
                    assert!(
                        Siege::new(Rules::CURRENT, seed).run(16).is_within_bounds(),
                        "seed {seed}"
                    );
                }
            });
        }
    });
}
