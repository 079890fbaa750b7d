//! The history against an oracle that reads every block, on a real ledger whose chain forks, is
//! cut short and jumps, while the index crashes and is lost.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_api::Level;
use marrowgate_disk::MemDisk;
use marrowgate_ledger::sandbox::{self, FAUCET, Sandbox};
use marrowgate_ledger::{Kind, Outcome, Repeat, State, Status};
use marrowgate_replica::Tip;
use marrowgate_types::{
    Action, Address, Amount, Block, Body, Call, Conditions, Nonce, ProducerId, Round, Rules,
    Signature, Transaction, TxId, Units,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const CONTRACT: &str = r#"(module (memory (export "memory") 1)
    (func (export "quick")) (func (export "spin") (loop br 0)))"#;

/// The blocks that a node holds, and the first of its unbroken stretch.
#[derive(Default)]
struct Log(Mutex<(BTreeMap<Height, Summary>, u64)>);

impl Blocks for Log {
    fn heights(&self) -> RangeInclusive<Height> {
        let (blocks, first) = &*self.0.lock();
        Height(*first)..=Height(*first + blocks.range(Height(*first)..).count() as u64 - 1)
    }

    fn oldest(&self) -> Height {
        let (blocks, first) = &*self.0.lock();
        blocks.keys().next().copied().unwrap_or(Height(*first))
    }

    fn holds(&self, height: Height) -> bool {
        self.0.lock().0.contains_key(&height)
    }

    /// Every other block counts as large.
    fn receipt(
        &self,
        height: Height,
        ordinal: usize,
    ) -> Result<Option<(BlockHash, Option<Receipt>)>, LogError> {
        let block = self.summary(height)?.filter(|_| height.0.is_multiple_of(2));
        Ok(block.map(|it| (it.reference.hash, it.outcome.receipts.get(ordinal).cloned())))
    }

    fn recall(&self, height: Height) -> Result<Option<Summary>, IndexError> {
        Err(IndexError::Fetching(height))
    }

    fn summary(&self, height: Height) -> Result<Option<Summary>, LogError> {
        Ok(self.0.lock().0.get(&height).cloned())
    }
}

struct World {
    random: ChaCha8Rng,
    /// The whole confirmed chain, by height.
    chain: Vec<(Tip, Arc<Outcome>)>,
    last_final: usize,
    rounds: u64,
    sent: Vec<Transaction>,
    log: Arc<Log>,
    disk: MemDisk,
    indexer: Option<Indexer>,
}

impl World {
    fn new(seed: u64) -> Self {
        let state: State = Sandbox::new().state().clone();
        let block = state.ledger().genesis().reference(state.root());
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            chain: vec![(Tip { block, state, certificate: None }, Arc::default())],
            last_final: 0,
            rounds: 0,
            sent: Vec::new(),
            log: Arc::new(Log(Mutex::new((BTreeMap::new(), 1)))),
            disk: MemDisk::new(),
            indexer: None,
        };
        let code = wat::parse_str(CONTRACT).unwrap();
        let deploy = world.sign(Nonce(0), Action::Deploy { code, reads: Vec::new() });
        world.block(&[deploy]);
        world.last_final = 1;
        world
    }

    fn tip(&self) -> &Tip {
        &self.chain.last().unwrap().0
    }

    fn sign(&mut self, nonce: Nonce, action: Action) -> Transaction {
        let chain = self.tip().state.ledger().genesis().chain();
        let body = Body {
            chain,
            sender: FAUCET,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        self.sent.push_mut(Transaction::new(body, Signature::ZERO).unwrap()).clone()
    }

    /// A new transaction, a rival for an earlier one's nonce, or a copy.
    fn transaction(&mut self) -> Transaction {
        let earlier = self.sent[self.random.random_range(0..self.sent.len())].clone();
        let fresh = Nonce(self.sent.len() as u64);
        let near = Nonce((fresh.0 + 3).saturating_sub(self.random.random_range(0..12)));
        let transfer = Action::Transfer { to: Sandbox::user(1), amount: Amount(fresh.0.into()) };
        let call = |method| {
            let call = sandbox::call(Address::of_contract(FAUCET, Nonce(0)), method, Vec::new());
            Action::Call(Call { max_units: Units(25_000), ..call })
        };
        match self.random.random_range(0..10) {
            0 | 1 => earlier,
            2 => self.sign(earlier.body().nonce, transfer),
            3 => self.sign(fresh, Action::Cancel { nonce: near }),
            4 => self.sign(fresh, call("spin")),
            5 | 6 => self.sign(fresh, call("quick")),
            _ => self.sign(fresh, transfer),
        }
    }

    fn busy_block(&mut self) {
        let transactions: Vec<_> = (0..4).map(|_| self.transaction()).collect();
        self.block(&transactions);
    }

    fn block(&mut self, transactions: &[Transaction]) {
        self.rounds += 1;
        let parent = self.tip();
        let (ledger, time) = (parent.state.ledger(), parent.state.time().after_ms(2_000));
        let begun = ledger.begin_block(&parent.state).unwrap();
        let (state, outcome) = ledger.finish_block(&begun, time, transactions).unwrap();
        let block = Arc::new(Block {
            rules: Rules::CURRENT,
            extensions: 0,
            planned: 0,
            handover: None,
            round: Round(self.rounds),
            height: state.height(),
            parent: parent.block.hash,
            time,
            producer: ProducerId::ZERO,
            continuations: begun.continuations().to_vec(),
            batches: Vec::new(),
        });
        let (reference, outcome) = (block.reference(state.root()), Arc::new(outcome));
        self.chain.push((Tip { block: reference, state, certificate: None }, outcome.clone()));
        let summary =
            Summary { reference, block, outcome, certificate: None, is_unverified: false };
        self.log.0.lock().0.insert(reference.height, summary);
    }

    fn abandon_above(&mut self, height: usize) {
        self.chain.truncate(height + 1);
        self.log.0.lock().0.split_off(&Height(height as u64 + 1));
    }

    fn disturb(&mut self) {
        let some_height = self.random.random_range(self.last_final..self.chain.len());
        match self.random.random_range(0..24) {
            0..=2 => {
                self.abandon_above(some_height);
                (0..self.random.random_range(0..3)).for_each(|_| self.busy_block());
            }
            3..=6 => self.last_final = some_height,
            7 | 8 => {
                self.indexer = None;
                self.disk = self.disk.crash(self.random.random());
            }
            9 => (self.indexer, self.disk) = (None, MemDisk::new()),
            10 => (0..400).for_each(|_| self.block(&[])),
            11 if self.random.random() => {
                let (blocks, first) = &mut *self.log.0.lock();
                *first = (*first).max(self.last_final as u64);
                *blocks = blocks.split_off(&Height(*first));
            }
            12 => {
                // A state sync: the node never sees these blocks.
                let known = self.last_final;
                self.abandon_above(known);
                (0..3).for_each(|_| self.busy_block());
                self.last_final = self.chain.len() - 1;
                let (blocks, first) = &mut *self.log.0.lock();
                blocks.split_off(&Height(known as u64 + 1));
                *first = self.chain.len() as u64;
            }
            _ => self.busy_block(),
        }
    }

    fn snapshot(&mut self) -> Option<Arc<Snapshot>> {
        let open = || Indexer::open(Arc::new(self.disk.clone()), ChainId::ZERO, self.log.clone());
        let indexer = self.indexer.get_or_insert_with(|| open().unwrap());
        let (confirmed, finalized) =
            (&self.chain.last().unwrap().0, &self.chain[self.last_final].0);
        loop {
            match indexer.advance(confirmed, finalized, true).unwrap() {
                Progress::Behind => {}
                Progress::Reached(snapshot) => return Some(snapshot),
                Progress::Idle => {
                    assert_eq!(indexer.published, Some((confirmed.block, finalized.block)));
                    return None;
                }
            }
        }
    }

    /// What is true of each transaction, as far as the blocks that the node holds can show it.
    fn oracle(&self) -> BTreeMap<TxId, Found> {
        let (held, _) = &*self.log.0.lock();
        let (mut found, mut winners, mut nameable) =
            (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        let mut won_at = BTreeMap::new();
        for (tip, outcome) in &self.chain {
            let (height, is_held) = (tip.block.height, held.contains_key(&tip.block.height));
            for receipt in &outcome.receipts {
                winners.insert(receipt.nonce, receipt.id);
                won_at.entry(receipt.id).or_insert(height);
                if let (Kind::Cancel { nonce, ended: None }, Status::Succeeded) =
                    (&receipt.kind, &receipt.status)
                {
                    winners.insert(*nonce, receipt.id);
                }
                if let Some(call) = self.tip().state.open_call(FAUCET, receipt.nonce).unwrap() {
                    found.insert(receipt.id, Found::Open(call.receipt));
                } else if is_held && receipt.ended() {
                    found.insert(receipt.id, Found::Ended { receipt: receipt.clone(), height });
                } else if is_held {
                    found.insert(receipt.id, Found::Forgotten);
                }
                nameable.extend(found.contains_key(&receipt.id).then_some(receipt.id));
            }
        }
        for (&height, block) in held {
            for repeat in &block.outcome.repeats {
                let winner = winners[&repeat.nonce];
                let is_first =
                    (won_at[&winner].0..height.0).all(|it| held.contains_key(&Height(it)));
                found.entry(repeat.id).or_insert(if is_first && nameable.contains(&winner) {
                    Found::Lost { repeat: *repeat, height, winner }
                } else {
                    Found::Forgotten
                });
            }
        }
        found
    }
}

#[test]
fn every_status_matches_a_reading_of_the_blocks_through_forks_crashes_syncs_and_pruning() {
    let (mut seen, mut shown_by_hints) = ([0; 5], 0);
    for seed in 0..24 {
        let mut world = World::new(seed);
        for step in 0..60 {
            (0..world.random.random_range(1..4)).for_each(|_| world.disturb());
            let Some(snapshot) = world.snapshot() else { continue };
            let oracle = world.oracle();
            for transaction in &world.sent {
                let (id, nonce) = (transaction.id(), transaction.body().nonce);
                let found = snapshot.find(id).unwrap();
                let expected = oracle.get(&id).unwrap_or(&Found::Nothing);
                assert_eq!(&found, expected, "seed {seed}, step {step}");
                if matches!(found, Found::Open(_) | Found::Ended { .. }) {
                    assert_eq!(snapshot.find_by_nonce(FAUCET, nonce).unwrap(), found);
                }
                if from_memory(|| snapshot.has_won(id, FAUCET, nonce)).unwrap() {
                    let winner = snapshot.winner(FAUCET, nonce).unwrap();
                    assert_eq!(winner, Some(id), "seed {seed}, step {step}");
                    shown_by_hints += 1;
                }
                seen[match found {
                    Found::Open(_) => 0,
                    Found::Ended { .. } => 1,
                    Found::Lost { .. } => 2,
                    Found::Forgotten => 3,
                    Found::Nothing => 4,
                }] += 1;
            }
        }
    }
    assert!(seen.iter().all(|&count| count > 500), "some answers were too rare: {seen:?}");
    assert!(shown_by_hints > seen[1] / 2, "{shown_by_hints} of {seen:?}");
}

#[test]
fn the_loser_of_a_fork_has_not_won_though_its_rival_takes_its_very_place() {
    for crashes in [false, true] {
        let mut world = World::new(0);
        let [lost, kept] = [1, 2].map(|amount| {
            world.sign(Nonce(1), Action::Transfer { to: FAUCET, amount: Amount(amount) })
        });
        let has_won = |world: &mut World, it: &Transaction| {
            let snapshot = world.snapshot().unwrap();
            from_memory(|| snapshot.has_won(it.id(), FAUCET, it.body().nonce)).unwrap()
        };
        // Enough blocks follow that its hints reach the disk.
        world.block(std::slice::from_ref(&lost));
        (0..1_100).for_each(|_| world.block(&[]));
        assert!(has_won(&mut world, &lost));
        world.indexer = world.indexer.take().filter(|_| !crashes);
        world.abandon_above(1);
        world.block(std::slice::from_ref(&kept));
        (0..1_100).for_each(|_| world.block(&[]));
        world.last_final = world.chain.len() - 1;
        let deploy = world.sent[0].clone();
        for _restart in 0..2 {
            assert!(!has_won(&mut world, &lost));
            world.indexer = None;
            assert!(has_won(&mut world, &deploy));
            world.indexer = None;
        }
    }
}

#[test]
fn a_quick_lookup_reads_no_block_and_old_blocks_do_not_evict_the_newest() {
    let mut world = World::new(0);
    (0..300).for_each(|_| world.block(&[]));
    let paid = world.sign(Nonce(1), Action::Transfer { to: FAUCET, amount: Amount(1) });
    world.block(std::slice::from_ref(&paid));
    let snapshot = world.snapshot().unwrap();
    let quickly = |id| from_memory(|| snapshot.find(id));
    assert!(matches!(quickly(world.sent[0].id()), Err(IndexError::OnDisk(Height(1)))));
    (1..290).for_each(|height| drop(snapshot.block(Height(height)).unwrap()));
    assert!(matches!(quickly(paid.id()), Ok(Found::Ended { .. })));
}

#[test]
fn open_calls_past_the_bound_take_no_memory_and_are_still_found() {
    for reopened in [false, true] {
        let mut world = World::new(0);
        world.snapshot();
        world.indexer.as_mut().unwrap().max_open_calls = 3;
        let call = sandbox::call(Address::of_contract(FAUCET, Nonce(0)), "spin", Vec::new());
        let call = Action::Call(Call { max_units: Units(1_000_000), ..call });
        let calls: Vec<_> = (1..10).map(|nonce| world.sign(Nonce(nonce), call.clone())).collect();
        if reopened {
            world.block(&[]);
            world.snapshot();
            world.abandon_above(1);
        }
        world.block(&calls);
        let snapshot = world.snapshot().unwrap();
        assert_eq!(snapshot.shared.open_calls.read().len(), 3);
        assert!(calls.iter().all(|call| matches!(snapshot.find(call.id()), Ok(Found::Open(_)))));
    }
}

#[test]
fn a_snapshot_never_shows_a_block_of_the_fork_that_replaced_its_own() {
    let mut world = World::new(0);
    (0..400).for_each(|_| world.block(&[]));
    let snapshot = world.snapshot().unwrap();
    world.abandon_above(1);
    world.busy_block();
    assert!(snapshot.block(Height(2)).unwrap().is_none());
}

#[test]
fn many_requests_hold_one_copy_of_a_large_block_at_a_time() {
    let mut world = World::new(0);
    // Enough that indexing leaves none of the first in the cache.
    (0..300).for_each(|_| world.block(&[]));
    let snapshot = world.snapshot().unwrap();
    let repeat = Repeat { id: TxId::ZERO, sender: FAUCET, nonce: Nonce(0) };
    let repeats = vec![repeat; (49 << 20) / size_of::<Repeat>()];
    let large = Arc::new(Outcome { receipts: Vec::new(), repeats });
    world.log.0.lock().0.values_mut().for_each(|block| block.outcome = large.clone());
    // Each read of the log makes one more owner, which stands for a decoded copy.
    let at_rest = Arc::strong_count(&large);
    let request = |number: u64| {
        let _block = snapshot.block(Height(1 + number % 3)).unwrap().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
        Arc::strong_count(&large) - at_rest
    };
    std::thread::scope(|scope| {
        let requests: Vec<_> = (0..9).map(|number| scope.spawn(move || request(number))).collect();
        let copies: Vec<_> = requests.into_iter().map(|it| it.join().unwrap()).collect();
        assert_eq!(copies, [1; 9]);
    });
}

#[test]
fn a_pinned_state_is_served_until_a_fork_undoes_its_block() {
    // The new chain ends below the pin, at it, above it, or long after it has become final.
    for (length, is_final) in [(0, false), (1, false), (2, false), (400, true)] {
        let (mut world, pins) = (World::new(0), PinnedStates::default());
        for _ in 2..=3 {
            world.busy_block();
            pins.hold(Level::Confirmed, &world.tip().state);
        }
        world.busy_block();
        let served = |world: &mut World| {
            let snapshot = world.snapshot().unwrap();
            let find = |height| pins.find(&snapshot, Level::Confirmed, Height(height)).unwrap();
            [2, 3].map(|height| find(height).map(|state| state.root()))
        };
        let root = |world: &World, height: usize| Some(world.chain[height].0.block.state_root);
        assert_eq!(served(&mut world), [root(&world, 2), root(&world, 3)]);

        world.abandon_above(2);
        (0..length).for_each(|_| world.block(&[]));
        world.last_final = if is_final { world.chain.len() - 1 } else { 1 };
        let latest = if length == 1 { root(&world, 3) } else { None };
        assert_eq!(served(&mut world), [root(&world, 2), latest], "{length} new blocks");
    }
}

#[test]
fn damage_to_the_index_is_reported_and_cured_by_rebuilding() {
    let mut world = World::new(0);
    (0..1_100).for_each(|_| world.block(&[]));
    world.last_final = world.chain.len() - 1;
    world.snapshot();
    world.indexer = None;
    let run = world.disk.list().unwrap().pop().unwrap();
    world.disk.spoil(&run, 24);
    let open = Indexer::open(Arc::new(world.disk.clone()), ChainId::ZERO, world.log.clone());
    assert!(open.is_err_and(|error| error.invalidates_receipts()));
    Index::discard(&world.disk).unwrap();
    let found = world.snapshot().unwrap().find(world.sent[0].id()).unwrap();
    assert!(matches!(found, Found::Ended { height: Height(1), .. }));
}

#[test]
fn a_block_that_cannot_be_read_is_a_gap_until_it_is_mended() {
    let mut world = World::new(0);
    let (paid, to) = (Action::Transfer { to: FAUCET, amount: Amount(1) }, Height(2));
    let paid = world.sign(Nonce(1), paid);
    world.block(std::slice::from_ref(&paid));
    (0..1_100).for_each(|_| world.block(&[]));
    world.last_final = world.chain.len() - 1;
    let damage = |world: &World| world.log.0.lock().0.remove(&to).unwrap();
    let block = damage(&world);
    world.log.0.lock().1 = 3;
    for _restart in 0..2 {
        world.indexer = None;
        let snapshot = world.snapshot().unwrap();
        assert_eq!(snapshot.first_height(), to.next());
        assert_eq!(snapshot.find(paid.id()).unwrap(), Found::Nothing);
    }
    world.log.0.lock().0.insert(to, block);
    let snapshot = world.snapshot().unwrap();
    assert_eq!(snapshot.first_height(), Height(1));
    damage(&world);
    assert!(matches!(snapshot.find(paid.id()), Err(IndexError::Fetching(height)) if height == to));
}

#[test]
fn a_pinned_state_outlasts_its_block_in_the_log() {
    let (mut world, pins) = (World::new(0), PinnedStates::default());
    world.busy_block();
    pins.hold(Level::Confirmed, &world.tip().state);
    for blocks in [20, 1_000] {
        (0..blocks).for_each(|_| world.block(&[]));
        world.last_final = world.chain.len() - 1;
        let snapshot = world.snapshot().unwrap();
        world.log.0.lock().0.retain(|height, _| height.0 > 10);
        let found = pins.find(&snapshot, Level::Confirmed, Height(2)).unwrap();
        assert_eq!(found.map(|state| state.root()), Some(world.chain[2].0.block.state_root));
    }
}

#[tokio::test(start_paused = true)]
async fn no_use_keeps_a_pinned_state_for_over_ten_minutes() {
    let (mut world, pins) = (World::new(0), PinnedStates::default());
    world.busy_block();
    pins.hold(Level::Confirmed, &world.tip().state);
    world.block(&[]);
    let snapshot = world.snapshot().unwrap();
    for seconds in (20..700).step_by(20) {
        tokio::time::advance(std::time::Duration::from_secs(20)).await;
        pins.drop_expired();
        pins.renew(Level::Confirmed, Height(2));
        let found = pins.find(&snapshot, Level::Confirmed, Height(2)).unwrap();
        assert_eq!(found.is_some(), seconds < 600);
    }
}

#[test]
fn no_snapshot_takes_back_a_final_height_that_was_told_without_one() {
    let (mut world, history) = (World::new(0), ReceiptIndex::default());
    let begun_earlier = world.snapshot().unwrap();
    world.busy_block();
    world.last_final = 2;
    let announced = || {
        let (span, height) = history.announce(Height(2));
        (span.is_some(), height)
    };
    assert_eq!(announced(), (false, Height(2)));
    history.publish(Some(begun_earlier));
    assert_eq!(announced(), (false, Height(2)));
    history.publish(world.snapshot());
    assert_eq!(announced(), (true, Height(2)));
}

#[test]
fn the_status_needs_no_lock_of_the_log_and_follows_its_trimming() {
    let (mut world, history) = (World::new(0), ReceiptIndex::default());
    (0..3).for_each(|_| world.busy_block());
    history.publish(world.snapshot());
    let first_height = || history.announce(Height::ZERO).0.map(|span| span.first_height);
    let mut log = world.log.0.lock();
    log.0.retain(|height, _| height.0 > 2);
    assert_eq!(first_height(), Some(Height(1)));
    drop(log);
    history.renew_span();
    assert_eq!(first_height(), Some(Height(3)));
    history.publish(None);
    assert_eq!(first_height(), None);
}
