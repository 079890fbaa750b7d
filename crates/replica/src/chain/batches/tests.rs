//! Who gets a block's room, and whose batches are dropped, when authors compete.

use marrowgate_types::{
    Action, Address, Batch, Body, Call, ChainId, Conditions, Nonce, Signature, Transaction,
};
use proptest::prelude::*;

use super::*;

const BLOCK: Units = Units(80_000);

struct Leader {
    batches: Batches,
    made: u64,
}

impl Leader {
    /// Producer 0 of 4.
    fn new() -> Self {
        let params = Params { ordinary_units: BLOCK, ..Params::default() };
        let epoch = crate::testing::epochs(4, params).current().clone();
        Self { batches: Batches::new(epoch, Some(ProducerId(0)), Height(0)), made: 0 }
    }

    /// Receives a batch of `weight`, rounded down to a multiple of 4. Below 160 it is one transfer.
    fn receive(&mut self, author: u16, kind: BatchKind, weight: u64) -> HeldBatch {
        let transaction = if weight < 160 {
            self.made += 1;
            self.transaction(Action::Transfer { to: Address([1; 32]), amount: Default::default() })
        } else {
            self.sized(weight / 4, |code| Action::Deploy { code, reads: vec![] })
        };
        let batch = HeldBatch::new(Batch::new(ProducerId(author), kind, vec![transaction]));
        self.batches.insert(batch.clone());
        batch
    }

    /// Receives a waiting call whose size is 80 units, a 125th of an eighth of a block, and whose
    /// weight is 144.
    fn receive_call(&mut self, author: u16) {
        self.receive_call_of(author, 80);
    }

    fn receive_call_of(&mut self, author: u16, units: u64) {
        let call = self.sized(units, |input| {
            let (contract, method, max_units) = (Address([1; 32]), String::new(), Units(250));
            let (value, tip) = Default::default();
            Action::Call(Call { contract, method, input, value, max_units, tip })
        });
        let batch = Batch::new(ProducerId(author), BatchKind::Waiting, vec![call]);
        self.batches.insert(HeldBatch::new(batch));
    }

    /// A new transaction whose `action` is padded to a size of `units`.
    fn sized(&mut self, units: u64, action: impl Fn(Vec<u8>) -> Action) -> Transaction {
        self.made += 1;
        let padded = |bytes| self.transaction(action(vec![0; bytes]));
        padded(units as usize * 4 - padded(0).size_bytes())
    }

    fn transaction(&self, action: Action) -> Transaction {
        let (chain, sender, nonce) = (ChainId::ZERO, Address([0; 32]), Nonce(self.made));
        let body = Body {
            chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    }

    fn flood(&mut self, author: u16, kind: BatchKind, blocks: u64) {
        (0..blocks * 80).for_each(|_| drop(self.receive(author, kind, 1_000)));
    }

    /// The block's batches, and last the one of the cancels that it has copied, if any.
    fn choose(&self, turn: u64) -> Vec<HeldBatch> {
        let (chosen, copies) = self.batches.choose(&[], BLOCK, &BTreeSet::new(), turn);
        let copies = Some(copies).filter(|it| !it.is_empty());
        let copies =
            copies.map(|it| HeldBatch::new(Batch::new(ProducerId(0), BatchKind::Cancels, it)));
        chosen.into_iter().map(|hash| self.batches.get(hash).unwrap()).chain(copies).collect()
    }

    fn sign(&mut self, action: Action) -> Transaction {
        self.made += 1;
        self.transaction(action)
    }

    fn payments(&mut self, count: usize) -> Vec<Transaction> {
        let pay = Action::Transfer { to: Address([1; 32]), amount: Default::default() };
        (0..count).map(|_| self.sign(pay.clone())).collect()
    }

    fn cancel(&mut self, target: &Transaction) -> Transaction {
        self.sign(Action::Cancel { nonce: target.body().nonce })
    }

    fn hold(&mut self, author: u16, kind: BatchKind, transactions: &[Transaction]) -> BatchHash {
        let batch = HeldBatch::new(Batch::new(ProducerId(author), kind, transactions.to_vec()));
        self.batches.insert(batch.clone());
        batch.hash()
    }
}

fn count(block: &[HeldBatch], transaction: &Transaction) -> usize {
    block.iter().flat_map(|it| it.transactions()).filter(|&it| it == transaction).count()
}

fn weight(batches: &[HeldBatch], counts: impl Fn(&HeldBatch) -> bool) -> u64 {
    batches
        .iter()
        .filter(|batch| counts(batch))
        .map(|batch| batch.weight(&Params::default()).0)
        .sum()
}

fn by(author: u16) -> impl Fn(&HeldBatch) -> bool {
    move |batch| batch.author() == ProducerId(author)
}

#[test]
fn busy_authors_share_equally_what_a_quiet_one_leaves() {
    let mut leader = Leader::new();
    leader.flood(1, BatchKind::Ordinary, 3);
    leader.flood(2, BatchKind::Ordinary, 1);
    leader.receive(3, BatchKind::Ordinary, 2_000);
    let block = leader.choose(0);
    assert_eq!([1, 2, 3].map(|author| weight(&block, by(author))), [39_000, 39_000, 2_000]);
}

fn waiting(batch: &HeldBatch) -> bool {
    batch.kind() == BatchKind::Waiting
}

#[test]
fn waiting_calls_yield_to_ordinary_transactions_but_keep_an_eighth() {
    let mut leader = Leader::new();
    (0..400).for_each(|_| leader.receive_call(1));
    assert_eq!(weight(&leader.choose(0), waiting), 125 * 144);
    leader.flood(1, BatchKind::Ordinary, 2);
    assert_eq!(weight(&leader.choose(0), waiting), BLOCK.0 / 8 / 144 * 144);
}

#[test]
fn a_crowd_of_waiting_calls_stays_with_its_author_until_blocks_have_room() {
    let mut leader = Leader::new();
    let mut sent = 0;
    while leader.batches.may_send(BatchKind::Waiting) {
        leader.receive_call(0);
        sent += 1;
    }
    assert_eq!(sent, 2 * leader.choose(0).len());
}

#[test]
fn a_big_batch_neither_blocks_the_others_nor_starves() {
    let mut leader = Leader::new();
    leader.receive(1, BatchKind::Ordinary, 20_000);
    let big = leader.receive(2, BatchKind::Ordinary, 65_000).hash();
    let small = leader.receive(2, BatchKind::Ordinary, 100).hash();
    let holds = |turn, hash| leader.choose(turn).iter().any(|batch| batch.hash() == hash);
    assert!(!holds(0, big) && holds(0, small));
    assert!(holds(1, big));
}

#[test]
fn a_flooding_author_loses_only_its_own_batches() {
    let mut leader = Leader::new();
    leader.flood(1, BatchKind::Ordinary, 20);
    let honest = leader.receive(2, BatchKind::Ordinary, 5_000).hash();
    leader.flood(1, BatchKind::Ordinary, 1);
    assert!(leader.batches.get(honest).is_some());
    assert!(leader.batches.bytes() < 7 * BLOCK.0);
    assert!(leader.batches.may_send(BatchKind::Ordinary), "the leader is below its own share");
}

#[test]
fn an_author_who_withheld_is_held_to_an_equal_share_for_a_while() {
    let mut leader = Leader::new();
    leader.flood(1, BatchKind::Ordinary, 1);
    leader.batches.suspect(ProducerId(1));
    assert_eq!(weight(&leader.choose(0), by(1)), BLOCK.0 / 4);
    leader.batches.confirm(Height(8), &[]);
    assert_eq!(weight(&leader.choose(0), by(1)), BLOCK.0);
}

#[test]
fn a_late_copy_of_a_confirmed_batch_is_not_proposed_again() {
    let mut leader = Leader::new();
    let batch = leader.receive(1, BatchKind::Ordinary, 100);
    leader.batches.confirm(Height(1), &[batch.hash()]);
    assert!(!leader.batches.insert(batch) && leader.choose(0).is_empty());
}

#[test]
fn a_leader_whose_receipts_are_slow_holds_back_nothing_pressing() {
    let mut leader = Leader::new();
    let target = leader.payments(1);
    let cancel = leader.cancel(&target[0]);
    let [.., ordinary, waiting] =
        BatchKind::ALL.map(|kind| leader.hold(1, kind, std::slice::from_ref(&cancel)));
    assert_eq!(BTreeSet::from_iter(leader.batches.newest_of_others()), [ordinary, waiting].into());
}

#[test]
fn a_batch_takes_its_cancels_along_and_costs_no_other_author_its_share() {
    let mut leader = Leader::new();
    leader.flood(2, BatchKind::Ordinary, 1);
    let targets = leader.payments(500);
    let cancelled = leader.hold(1, BatchKind::Ordinary, &targets);
    let mut cancels = Vec::new();
    for target in &targets {
        cancels.push(leader.cancel(target));
        leader.hold(3, BatchKind::Cancels, &cancels[cancels.len() - 1..]);
    }
    assert!(weight(&leader.choose(0), by(2)) > BLOCK.0 * 2 / 5);
    let proposed = (1..=4).any(|height| {
        let block = leader.choose(height);
        cancels.retain(|it| count(&block, it) == 0);
        let hashes: Vec<_> = block.iter().map(|it| it.hash()).collect();
        leader.batches.confirm(Height(height), &hashes);
        hashes.contains(&cancelled)
    });
    assert!(proposed && cancels.is_empty(), "{}", cancels.len());
}

#[test]
fn a_batch_takes_its_cancels_along_though_they_are_held_back() {
    let mut leader = Leader::new();
    let target = leader.payments(1);
    let cancel = leader.cancel(&target[0]);
    leader.hold(0, BatchKind::Ordinary, &target);
    let cancels = leader.hold(0, BatchKind::Cancels, std::slice::from_ref(&cancel));
    leader.batches.hold_back([cancels].into());
    let block = leader.choose(0);
    assert_eq!([&target[0], &cancel].map(|it| count(&block, it)), [1, 1]);
}

#[test]
fn a_long_chain_of_cancels_holds_up_no_batch() {
    let mut leader = Leader::new();
    let mut chain = leader.payments(1);
    leader.hold(1, BatchKind::Ordinary, &chain);
    (0..1_000).for_each(|at| chain.push(leader.cancel(&chain[at].clone())));
    chain[1..].rchunks(40).for_each(|some| _ = leader.hold(2, BatchKind::Cancels, some));
    let block = leader.choose(0);
    assert!(chain[..5].iter().all(|it| count(&block, it) == 1));
}

#[test]
fn only_an_author_who_sends_more_cancels_than_it_may_take_loses_any() {
    let mut leader = Leader::new();
    let target = leader.payments(1);
    for (author, blocks) in [(1, 5), (2, 5), (3, 9)] {
        for _ in 0..blocks * BLOCK.0 / 233 {
            let cancel = leader.cancel(&target[0]);
            let hash = leader.hold(author, BatchKind::Cancels, &[cancel]);
            assert!(author == 3 || leader.batches.get(hash).is_some());
        }
    }
    assert_eq!(leader.batches.cancels_weight().1.0.div_ceil(BLOCK.0), 5 + 5 + HOLD_BLOCKS);
    for others in [&target[..], &[]] {
        let hash = leader.hold(1, BatchKind::Cancels, others);
        assert!(leader.batches.get(hash).is_none(), "such batches have no other bound");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn a_block_holds_each_cancel_of_its_payments_once_and_stays_within_its_weight(
        sizes in prop::collection::vec((0..4u16, 1..230usize), 1..12),
        named in prop::collection::btree_set(0..2_000usize, 0..900).prop_map(Vec::from_iter).prop_shuffle(),
    ) {
        let mut leader = Leader::new();
        let payments = leader.payments(2_600);
        let mut left = &payments[..];
        for (author, size) in sizes {
            leader.hold(author, BatchKind::Ordinary, left.split_off(..size).unwrap());
        }
        let cancels: Vec<_> = named.iter().map(|&at| leader.cancel(&payments[at])).collect();
        for (some, author) in cancels.chunks(40).zip((0..4).cycle()) {
            leader.hold(author, BatchKind::Cancels, some);
        }
        let block = leader.choose(0);
        prop_assert!(weight(&block, |_| true) <= BLOCK.0);
        prop_assert!(block.iter().any(|it| it.kind() == BatchKind::Ordinary));
        for (&at, cancel) in named.iter().zip(&cancels) {
            prop_assert!((count(&block, &payments[at])..=1).contains(&count(&block, cancel)));
        }
    }

    #[test]
    fn blocks_stay_within_their_weight_and_take_every_batch_once(
        received in prop::collection::vec((0..4u16, any::<bool>(), prop_oneof![9 => 40..3_000u64, 1 => 40..65_000u64]), 0..40),
    ) {
        let mut leader = Leader::new();
        let mut left = BTreeSet::new();
        for (author, waiting, weight) in received {
            let kind = if waiting { BatchKind::Waiting } else { BatchKind::Ordinary };
            left.insert(leader.receive(author, kind, weight).hash());
        }
        left.retain(|&hash| leader.batches.get(hash).is_some());
        for height in 1..=left.len() as u64 {
            let block = leader.choose(height);
            prop_assert!(weight(&block, |_| true) <= BLOCK.0);
            let hashes: Vec<_> = block.iter().map(|batch| batch.hash()).collect();
            prop_assert!(hashes.iter().all(|hash| left.remove(hash)));
            leader.batches.confirm(Height(height.min(30)), &hashes);
        }
        prop_assert!(left.is_empty());
    }
}

#[test]
fn an_author_that_seals_its_cancels_again_after_each_restart_loses_none() {
    let mut leader = Leader::new();
    let targets = leader.payments(4 * BLOCK.0 as usize / 233);
    let cancels: Vec<_> = targets.iter().map(|it| leader.cancel(it)).collect();
    let (unchanged, rest) = cancels.split_at(40);
    let (changed, later) = rest.split_at(rest.len() - 200);
    for (size, more) in [(40, &[][..]), (39, &[]), (38, later)] {
        for some in [unchanged].into_iter().chain(changed.chunks(size)).chain(more.chunks(size)) {
            leader.hold(1, BatchKind::Cancels, some);
        }
    }
    let held: Vec<_> = leader.batches.entries.values().map(|it| it.batch.clone()).collect();
    assert_eq!(cancels.iter().filter(|it| count(&held, it) == 0).count(), 0);
    assert!(weight(&held, by(1)) <= HOLD_BLOCKS * BLOCK.0);
}

#[test]
fn a_batch_that_has_outgrown_the_blocks_by_a_change_is_still_chosen() {
    let mut leader = Leader::new();
    let batch = leader.receive(0, BatchKind::Waiting, BLOCK.0 / 8);
    let smaller = Params { ordinary_units: Units(BLOCK.0 / 6), ..Params::default() };
    leader.batches.set_epoch(crate::testing::epochs(4, smaller).current().clone());
    assert_eq!(leader.choose(0).iter().map(|it| it.hash()).collect::<Vec<_>>(), [batch.hash()]);
}

#[test]
fn among_sixty_authors_of_waiting_calls_each_is_served_within_nine_blocks() {
    let params = Params { ordinary_units: BLOCK, ..Params::default() };
    let epoch = crate::testing::epochs(60, params.clone()).current().clone();
    let mut leader = Leader { batches: Batches::new(epoch, None, Height(0)), made: 0 };
    let units = waiting_batch_bytes(&params) / BYTES_PER_UNIT as u64;
    let mut unserved = BTreeSet::from_iter(0..60);
    (0..60).for_each(|author| leader.receive_call_of(author, units / 2));
    for turn in 0..9 {
        for batch in leader.choose(turn) {
            unserved.remove(&batch.author().0);
        }
    }
    assert_eq!(unserved, BTreeSet::new());
}

#[test]
fn named_batches_come_first_and_leave_latecomers_their_turn_and_each_kind_its_share() {
    let (mut leader, taken, mut named) = (Leader::new(), BTreeSet::new(), Vec::new());
    (0..400).for_each(|_| leader.receive_call(1));
    for _ in 0..3 {
        named.extend(leader.batches.choose_part(&named, Units(BLOCK.0 * 3 / 4), &taken, 0).0);
        leader.flood(2, BatchKind::Ordinary, 1);
    }
    leader.receive(3, BatchKind::Ordinary, 9_000);
    leader.receive(3, BatchKind::Reserved, 8_000);
    let (chosen, _) = leader.batches.choose(&named, BLOCK, &taken, 0);
    assert!(chosen.starts_with(&named));
    let block = Vec::from_iter(chosen.iter().map(|&hash| leader.batches.get(hash).unwrap()));
    assert_eq!([weight(&block, waiting), weight(&block, by(3))], [BLOCK.0 / 8 / 144 * 144, 17_000]);
    assert!(weight(&block, |_| true) <= BLOCK.0);
}
