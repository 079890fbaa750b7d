//! Load through one node, on links that are thin, far and lossy.

use std::collections::VecDeque;

use marrowgate_replica::{Exchange, Message, Refusal, Response};
use marrowgate_sim::{Cluster, Line, Setup, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Signature, Transaction, TxId, Units,
    encode,
};

const ALICE: Address = Address([1; 32]);

const STEP_MS: u64 = 10;
/// With 10 producers this is what 100 Mbit/s is to 60: whole copies of 2,000 a second do not fit.
const THIN: Line = Line { kbit_per_s: Some(15_000), ..Line::ORDINARY };

/// What each transaction of the load takes on a link.
const PAYMENT_BYTES: usize = 170;

/// Stands for a transfer among strangers, with some to spare. One user's own would pack to half that.
fn payment() -> Action {
    let (contract, method, input) = (ALICE, String::new(), vec![7; PAYMENT_BYTES - 74]);
    let (value, max_units, tip) = (Amount::ZERO, Units(1), Amount::ZERO);
    Action::Call(Call { contract, method, input, value, max_units, tip })
}

/// A cluster with 2 s blocks that checks no signature, and the clients of one of its nodes.
struct Load {
    cluster: Cluster,
    door: usize,
    nonce: Nonce,
    /// Each submission, with its time.
    unanswered: VecDeque<(u64, u64, Vec<TxId>)>,
    accepted: Vec<(u64, TxId)>,
    /// From submission to final.
    waits_ms: Vec<u64>,
    refused: usize,
    /// Whether the door is cut off, and so stores transactions without acknowledging them.
    is_cut_off: bool,
}

impl Load {
    fn new(producers: usize, followers: usize, line: Line, door: usize) -> Self {
        let mut setup = Setup { workers: 0, ..Setup::new(producers, followers) };
        (setup.params.block_time_ms, setup.settings.checkpoint_blocks) = (2_000, 64);
        let mut cluster = Cluster::new(setup, 0).unwrap();
        cluster.nodes.iter_mut().for_each(|node| node.line = line);
        cluster.run_ms(6_000).unwrap();
        assert!(cluster.views().all(|view| view.ready));
        let (nonce, unanswered, accepted, waits_ms, refused) = Default::default();
        Self { cluster, door, nonce, unanswered, accepted, waits_ms, refused, is_cut_off: false }
    }

    fn transaction(&mut self, user: usize, action: Action) -> Transaction {
        static USERS: std::sync::LazyLock<[Address; 2]> =
            std::sync::LazyLock::new(|| [0, 1].map(|user| key("user", user).address()));
        self.nonce = self.nonce.next();
        let (chain, sender) = (self.cluster.committee().chain(), USERS[user]);
        let body = Body {
            chain,
            sender,
            nonce: self.nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    }

    /// Offers so many transfers a second, and does not repeat those that are refused.
    fn offer(&mut self, per_s: u64, ms: u64) {
        for _ in 0..ms / STEP_MS {
            let sent = (0..per_s * STEP_MS / 1_000).map(|_| self.transaction(0, payment()));
            let sent: Vec<_> = sent.collect();
            let ids = sent.iter().map(Transaction::id).collect();
            let ticket = self.cluster.submit(self.door, sent);
            self.unanswered.push_back((ticket, self.cluster.now_ms(), ids));
            self.cluster.run_ms(STEP_MS).unwrap();
            self.observe();
        }
    }

    fn observe(&mut self) {
        let cluster = &self.cluster;
        while let Some((ticket, sent_ms, ids)) =
            self.unanswered.pop_front_if(|(ticket, ..)| cluster.answer(*ticket).is_some())
        {
            for (id, verdict) in ids.into_iter().zip(cluster.answer(ticket).unwrap()) {
                match verdict {
                    Ok(()) => self.accepted.push((sent_ms, id)),
                    Err(Refusal::Unshared { .. }) if self.is_cut_off => {
                        self.accepted.push((sent_ms, id))
                    }
                    Err(Refusal::Full { .. }) => self.refused += 1,
                    Err(refusal) => panic!("{refusal}"),
                }
            }
        }
        if cluster.view(self.door).finalized.block == cluster.audit.finalized()
            && cluster.now_ms().is_multiple_of(50)
        {
            let ended = self.accepted.extract_if(.., |(_, id)| cluster.audit.is_final(*id));
            self.waits_ms.extend(ended.map(|(sent_ms, _)| cluster.now_ms() - sent_ms));
        }
    }

    /// Waits for all that was accepted, and gives the wait of the slowest 1%.
    fn p99_ms(&mut self) -> u64 {
        self.offer(0, 6_000);
        assert_eq!(self.accepted.len(), 0, "some are still not final");
        self.waits_ms.sort_unstable();
        let p99_ms = self.waits_ms[self.waits_ms.len() * 99 / 100];
        println!("{} final, {} refused, p99 {p99_ms} ms", self.waits_ms.len(), self.refused);
        p99_ms
    }

    /// How many times the size of what became final a node has sent since it had sent `before`.
    fn copies(&mut self, node: usize, before: u64) -> u64 {
        let bytes = (self.waits_ms.len() * PAYMENT_BYTES) as u64;
        (self.cluster.nodes[node].sent_bytes - before).div_ceil(bytes)
    }

    fn fetched(&self) -> u64 {
        self.cluster.views().map(|view| view.counters.fetched_batches).sum()
    }
}

#[test]
fn the_ordinary_load_through_one_of_sixty_producers_costs_it_a_few_copies() {
    let mut load = Load::new(60, 0, Line::ORDINARY, 0);
    let before = load.cluster.nodes[0].sent_bytes;
    load.offer(2_000, 6_000);
    assert!(load.p99_ms() <= 2_600 && load.refused == 0);
    assert!(load.copies(0, before) <= 3);
    assert_eq!(load.fetched(), 0);
}

#[test]
fn a_leader_waits_a_moment_for_a_batch_whose_pieces_are_coming() {
    // Two trips take longer than the last seal allows, and one does not.
    let mut load = Load::new(10, 0, Line { delay_ms: 20, ..Line::default() }, 0);
    load.offer(2_000, 10_000);
    assert!(load.p99_ms() <= 2_350 && load.refused == 0);
}

#[test]
fn receipts_that_are_a_little_late_cost_no_sender_a_slot() {
    let mut load = Load::new(4, 0, Line::default(), 0);
    for step in 0..1_000 {
        if step == 200 {
            // From now on a receipt takes 280 ms longer than the quickest did.
            load.cluster.nodes.iter_mut().for_each(|node| node.line.delay_ms = 70);
        }
        load.door = step % 4;
        load.offer(2_000, STEP_MS);
    }
    assert!(load.p99_ms() <= 3_000 && load.refused == 0);
}

#[test]
fn a_third_of_the_relays_can_fall_silent_or_spoil_their_pieces_and_delay_nothing() {
    for spoil in [false, true] {
        let mut load = Load::new(10, 0, THIN, 0);
        load.cluster.tamper = Some(Box::new(move |from, _, message| match message {
            Message::Mempool(Exchange::Piece(_)) if from >= 7 => {
                let mut bytes = encode(&message);
                bytes[60] ^= 1;
                Message::decode(&bytes).ok().filter(|_| spoil)
            }
            message => Some(message),
        }));
        load.offer(2_000, 10_000);
        assert!(load.p99_ms() <= 2_600 && load.refused == 0);
    }
}

#[test]
fn nineteen_of_sixty_producers_can_be_cut_off_under_load() {
    let mut load = Load::new(60, 0, Line::ORDINARY, 0);
    load.offer(2_000, 1_000);
    load.cluster.partition((2..60).step_by(3).take(19));
    load.offer(2_000, 5_000);
    assert!(load.p99_ms() <= 3_500 && load.refused == 0);
}

#[test]
fn a_node_that_is_offered_too_much_takes_what_its_links_drain_and_delays_none_of_that_long() {
    let finals = [8_000, 16_000].map(|per_s| {
        let mut load = Load::new(10, 0, THIN, 0);
        let (before, height) =
            (load.cluster.nodes[0].sent_bytes, load.cluster.audit.finalized().height);
        load.offer(per_s, 12_000);
        assert!(load.cluster.audit.finalized().height.0 >= height.0 + 5);
        assert!(load.p99_ms() <= 5_000 && load.refused > 0);
        assert!(load.copies(0, before) <= 2, "nothing is sent twice");
        load.waits_ms.len()
    });
    // The line carries 5,700 a second at 1.8 copies.
    assert!(finals[0] >= 12 * 4_800 && finals[1] >= finals[0] * 9 / 10, "{finals:?}");
}

#[test]
fn one_producer_on_a_line_that_is_too_thin_delays_no_block() {
    let mut load = Load::new(10, 0, THIN, 0);
    load.cluster.nodes[5].line.kbit_per_s = Some(1_000);
    let height = load.cluster.audit.finalized().height;
    load.offer(2_000, 24_000);
    assert!(load.cluster.audit.finalized().height.0 >= height.0 + 11);
    load.cluster.nodes[5].line = THIN;
    assert!(load.p99_ms() <= 4_600 && load.refused == 0);
}

#[test]
fn an_import_through_the_same_node_leaves_the_way_to_small_transactions() {
    for door in [0, 10] {
        let mut load = Load::new(10, 1, THIN, door);
        let (contract, method, input) = (Address([9; 32]), String::new(), vec![7; 50_000]);
        let (value, max_units, tip) = (Amount::ZERO, Units(1), Amount::ZERO);
        let chunk = Action::Call(Call { contract, method, input, value, max_units, tip });
        let mut left: Vec<_> = (0..120).map(|_| load.transaction(1, chunk.clone())).collect();
        for _ in 0..120 {
            load.cluster.submit(door, left.iter().take(20).cloned().collect());
            load.offer(1_000, 100);
            let pool = load.cluster.replica(door).pool();
            left.retain(|it| !pool.contains(it.id()) && !load.cluster.audit.is_final(it.id()));
        }
        assert!(left.is_empty(), "{} chunks were not taken", left.len());
        assert!(load.p99_ms() <= 3_000 && load.refused == 0);
    }
}

#[test]
fn a_follower_carries_the_ordinary_load_and_is_slowed_by_the_links_above_it() {
    let mut load = Load::new(10, 1, THIN, 10);
    load.cluster.nodes[10].line = Line::ORDINARY;
    load.offer(2_000, 10_000);
    assert!(load.p99_ms() <= 2_800 && load.refused == 0);
    load.waits_ms.clear();
    let before = load.cluster.nodes[10].sent_bytes;
    load.offer(12_000, 12_000);
    assert!(load.p99_ms() <= 6_500 && load.refused > 0);
    assert!(load.waits_ms.len() >= 12 * 3_000 && load.copies(10, before) <= 2);
}

#[test]
fn what_a_cut_off_author_sealed_goes_out_once_on_its_return() {
    let mut load = Load::new(10, 0, THIN, 0);
    load.cluster.partition([0]);
    load.is_cut_off = true;
    load.offer(2_000, 10_000);
    load.cluster.partition([]);
    let before = load.cluster.nodes[0].sent_bytes;
    load.offer(0, 6_000);
    load.p99_ms();
    assert!(load.copies(0, before) <= 3);
}

#[test]
fn producers_that_return_to_full_blocks_fetch_them_about_once() {
    return_to_full_blocks(1);
}

#[test]
fn producers_that_return_to_blocks_of_a_few_large_batches_do_too() {
    return_to_full_blocks(20);
}

/// Each producer gets its transactions together, once in so many tenths of a second.
fn return_to_full_blocks(gap_ticks: usize) {
    const PRODUCERS: usize = 16;
    // One connection needs 5 s for a block of 330 kB here, as it does for 2 MB on an ordinary line.
    let line = Line { loss_per_10k: 2_000, ..Line::ORDINARY };
    let (mut load, away) = (Load::new(PRODUCERS, 0, line, 0), 11..PRODUCERS);
    let second = |load: &mut Load| {
        for _ in 0..10 {
            let tick = load.cluster.now_ms() as usize / 100;
            for door in (0..away.start).filter(|door| (door + tick).is_multiple_of(gap_ticks)) {
                let Action::Call(call) = payment() else { unreachable!() };
                let call = Action::Call(Call { input: vec![7; 1_400], ..call });
                let sent = (0..gap_ticks).map(|_| load.transaction(0, call.clone())).collect();
                load.cluster.submit(door, sent);
            }
            load.cluster.run_ms(100).unwrap();
        }
    };
    let fetched = std::rc::Rc::new(std::cell::Cell::new(0));
    load.cluster.partition(away.clone());
    (0..20).for_each(|_| second(&mut load));
    load.cluster.partition([]);
    let (count, mut replies, before) = (fetched.clone(), 0, load.fetched());
    load.cluster.tamper = Some(Box::new(move |_, _, message| {
        if let Message::Reply { response: Response::Batches { batches, .. }, .. } = &message {
            // Stands for a peer that is busy for a moment.
            replies += 1;
            if replies % 50 == 0 {
                return None;
            }
            count.set(count.get() + batches.len() as u64);
        }
        Some(message)
    }));
    let is_back = |load: &Load| {
        let height = |node| load.cluster.view(node).confirmed.block.height;
        away.clone().all(|node| height(node) >= height(0))
    };
    let seconds = (1..=60).find(|_| {
        second(&mut load);
        is_back(&load)
    });
    let (sent, needed) = (fetched.get(), load.fetched() - before);
    println!("back after {seconds:?} s, with {sent} batches sent for {needed} needed");
    assert!(seconds.is_some_and(|seconds| seconds <= 30));
    assert!(2 * sent <= 3 * needed);
}
