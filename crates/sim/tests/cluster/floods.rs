//! What a follower with a place can make the nodes above it do, and a leader its voters.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::{Message, Place, Relation, Request, Response, Update};
use marrowgate_sim::{Lie, Processor};
use marrowgate_types::{Body, Nonce, Transaction, Units};

use crate::ALICE;
use crate::followers::{depth, related};
use crate::net::{Net, SLOT_MS, key};

const ORDINARY_UNITS: u64 = 100_000;

/// A lone producer with two levels of followers: the network, a relay, and the two that it feeds.
fn branch() -> (Net, usize, [usize; 2]) {
    let mut net = Net::with(1, 6, |params, settings| {
        (params.ordinary_units, settings.max_followers) = (Units(ORDINARY_UNITS), 2);
    });
    net.run_slots(5);
    let below = |node| related(&net, node, Relation::Downstream).try_into().ok();
    let (relay, below) = (1..7).find_map(|node| Some((node, below(node)?))).unwrap();
    (net, relay, below)
}

/// Adds up what `measure` makes of each message that node `sender` gets through.
fn meter(net: &mut Net, sender: usize, measure: fn(&Message) -> u64) -> Rc<Cell<u64>> {
    let total = Rc::new(Cell::new(0));
    let sum = total.clone();
    net.tamper = Some(Box::new(move |from, _, message| {
        sum.set(sum.get() + if from == sender { measure(&message) } else { 0 });
        Some(message)
    }));
    total
}

fn forwarded_units(message: &Message) -> u64 {
    let Message::Transactions(transactions) = message else { return 0 };
    transactions.iter().map(|it| it.size_units().0).sum()
}

#[test]
fn repeats_and_transactions_that_cannot_pay_get_no_further_than_the_first_honest_node() {
    const SLOTS: u64 = 10;
    let (mut net, relay, [flooder, honest]) = branch();
    let (paid, pauper) = (net.transfers(ALICE, 1).remove(0), key("pauper", 0));
    let unpayable = |nonce| Body { sender: pauper.address(), nonce, ..paid.body().clone() };
    let junk: Vec<Transaction> =
        (0..1_000).map(|nonce| unpayable(Nonce(nonce)).sign(&pauper).unwrap()).collect();
    let passed = meter(&mut net, relay, forwarded_units);
    for slot in 0..SLOTS {
        for turn in 0..10 {
            net.deliver(flooder, relay, Message::Transactions(vec![paid.clone(); 1_000]));
            net.deliver(flooder, relay, Message::Transactions(junk.clone()));
            if turn == 5 {
                net.pay(honest, ALICE, 1);
            }
            net.run_ms(SLOT_MS / 10);
        }
        let balance = net.view(0).finalized.state.balance(ALICE).unwrap().0;
        assert!(balance >= u128::from(slot), "an honest payment has waited for over a slot");
    }
    assert!(passed.get() < SLOTS * ORDINARY_UNITS / 50, "{} units", passed.get());
    net.until_paid(ALICE, u128::from(SLOTS) + 1);
    net.until("the relay has forgotten it all", 4 * SLOT_MS, |net| {
        net.view(relay).counters.pool_transactions == 0
    });
}

#[test]
fn the_deepest_follower_can_fill_every_block() {
    let (mut net, ..) = branch();
    let deepest = (1..7).max_by_key(|&node| depth(&net, node)).unwrap();
    let per_block = ORDINARY_UNITS / net.transfers(ALICE, 1)[0].size_units().0 * 9 / 10;
    for slot in 1..=10 {
        net.mid_slot();
        let balance = net.view(0).finalized.state.balance(ALICE).unwrap().0;
        assert_eq!(balance, u128::from((slot - 1) * per_block));
        net.pay(deepest, ALICE, per_block as usize);
    }
}

#[test]
fn what_is_lost_above_a_busy_relay_gets_through_at_the_next_attempt() {
    (0..5).for_each(lose_above_a_busy_relay);
}

/// The relay forwards every 5 ms, and `offset_ms` moves that against the blocks.
fn lose_above_a_busy_relay(offset_ms: u64) {
    let (mut net, relay, [busy, sender]) = branch();
    net.run_ms(offset_ms);
    let lost = net.transfers(ALICE, 1);
    let (id, mut dropped) = (lost[0].id(), false);
    net.tamper = Some(Box::new(move |from, _, mut message| {
        if let Message::Transactions(transactions) = &mut message {
            let drops = |it: &Transaction| from == relay && it.id() == id;
            transactions.retain(|it| !drops(it) || std::mem::replace(&mut dropped, true));
        }
        Some(message)
    }));
    assert_eq!(net.submit(sender, lost), [Ok(())]);
    for _ in 0..5 * SLOT_MS {
        let transfer = net.transfers(ALICE, 1);
        net.deliver(busy, relay, Message::Transactions(transfer));
        net.run_ms(1);
    }
    assert!(net.audit.is_final(id));
}

#[test]
fn replies_to_a_greedy_follower_keep_to_their_rate_and_leave_a_joiner_its_turn() {
    let mut net = Net::with(1, 2, |params, _| params.ordinary_units = Units(ORDINARY_UNITS));
    net.pay(0, ALICE, 200);
    net.until_paid(ALICE, 200);
    let full = net.updates(0).iter().find_map(|update| match update {
        Update::Confirmed(block) if !block.batches.is_empty() => Some(block.reference),
        _ => None,
    });
    let (hash, height) = full.map(|block| (block.hash, block.height)).unwrap();
    let request = Request::Batches { hash, height, positions: vec![0; 16], certified: true };
    let served = meter(&mut net, 0, |message| match message {
        Message::Reply { response: Response::Batches { batches, .. }, .. } => {
            marrowgate_types::encode(batches).len() as u64
        }
        _ => 0,
    });
    net.run_slots(80);
    for step in 0..100 {
        if step == 50 {
            net.replace_disk(2, MemDisk::new());
            net.start(2);
        }
        (0..20).for_each(|id| net.deliver(1, 0, Message::Ask { id, request: request.clone() }));
        net.run_ms(20);
    }
    let mebibytes = served.get() >> 20;
    assert!((64..=97).contains(&mebibytes), "{mebibytes} MiB in 2 s, with a second's in hand");
    assert!(net.view(2).ready && net.view(2).counters.state_syncs == 1);
}

#[test]
fn a_follower_that_keeps_giving_up_its_place_and_asking_again_loses_its_link() {
    let mut net = Net::new(1, 1);
    net.mid_slot();
    net.pause(1);
    for _ in 0..100 {
        net.deliver(1, 0, Message::Join(Place::None));
        net.deliver(1, 0, Message::Join(Place::Fed));
    }
    assert!(net.view(0).peers.is_empty());
}

#[test]
fn a_follower_reads_without_limit_only_from_producers_and_its_upstream() {
    let mut net = Net::new(1, 30);
    net.run_slots(10);
    for node in 0..31 {
        for link in net.view(node).peers.iter().filter(|link| link.peer.producer().is_none()) {
            let pace = net.pace_of(node, net.identity(link.peer));
            assert_eq!(pace.is_none(), link.relation == Relation::Upstream);
            assert!(link.relation != Relation::Downstream || pace.unwrap().bytes_per_s >= 8 << 20);
        }
    }
}

#[test]
fn a_leader_who_names_more_extensions_than_there_is_time_for_costs_no_slot() {
    let mut net = Net::with(4, 0, |params, _| params.block_time_ms = 2_000);
    let slow = net.deploy_loop(Units(2_000));
    net.run_slots(2);
    let flood: Vec<_> = (0..9_000).map(|_| net.sign(slow.clone())).collect();
    assert!(net.submit(0, flood).iter().all(Result::is_ok));
    net.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    net.nodes[3].lie = Some(Lie::Overfills);
    net.run_slots(1);
    let first = net.view(0).finalized.block;
    net.run_slots(12);
    let last = net.view(0).finalized;
    let blocks = last.block.height.0 - first.height.0;
    assert!(blocks >= 12 && last.block.round.0 - first.round.0 > blocks, "{first:?} {blocks}");
    assert_eq!(last.state.lines(None, 1).unwrap().len(), 1, "the flood has lasted");
}

#[test]
fn a_slow_producer_that_takes_most_transactions_is_not_left_behind_by_extensions() {
    let mut net = Net::with(4, 0, |params, _| params.block_time_ms = 2_000);
    let slow = net.deploy_loop(Units(2_000));
    net.run_slots(2);
    let flood: Vec<_> = (0..9_000).map(|_| net.sign(slow.clone())).collect();
    assert!(net.submit(1, flood).iter().all(Result::is_ok));
    net.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    net.nodes[0].processor.unit_ns *= 4;
    for _ in 0..14 {
        let transfers = net.transfers(ALICE, 150);
        assert!(net.submit(0, transfers).iter().all(Result::is_ok));
        net.run_slots(1);
        let lag = net.final_height(1).saturating_sub(net.final_height(0));
        assert!(lag <= 3, "it is {lag} blocks behind");
    }
    assert_eq!(
        net.view(1).finalized.state.lines(None, 1).unwrap().len(),
        1,
        "the flood has lasted"
    );
}

#[test]
fn leaders_name_the_planned_extensions_and_a_slow_producer_without_clients_keeps_up() {
    let mut net = Net::with(4, 0, |params, _| params.block_time_ms = 500);
    let slow = net.deploy_loop(Units(2_000));
    net.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    net.nodes[0].processor.unit_ns *= 3;
    net.run_slots(2);
    let flood: Vec<_> = (0..1_500).map(|_| net.sign(slow.clone())).collect();
    assert!(net.submit(1, flood).iter().all(Result::is_ok));
    net.run_slots(5);
    let before = net.updates(1).len();
    for _ in 0..6 {
        net.run_slots(1);
        let lag = net.final_height(1).saturating_sub(net.final_height(0));
        assert!(lag <= 1, "it is {lag} blocks behind");
    }
    let counts =
        Vec::from_iter(net.updates(1)[before..].iter().filter_map(|update| match update {
            Update::Confirmed(logged) => Some((logged.block.extensions, logged.block.planned)),
            _ => None,
        }));
    let is_as_planned = |pair: &[(u8, u8)]| pair[1].0 == pair[0].1 && pair[1].0 > 0;
    assert!(counts.len() >= 6 && counts.windows(2).all(is_as_planned), "{counts:?}");
}

#[test]
fn extensions_go_on_at_the_pace_of_a_very_slow_producer_that_finality_needs() {
    let mut net = Net::with(7, 0, |params, _| params.block_time_ms = 200);
    let slow = net.deploy_loop(Units(2_000));
    net.run_slots(2);
    (5..7).for_each(|at| net.kill(at));
    net.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    net.nodes[0].processor.unit_ns *= 12;
    let flood: Vec<_> = (0..1_000).map(|_| net.sign(slow.clone())).collect();
    assert!(net.submit(1, flood).iter().all(Result::is_ok));
    let lags = Vec::from_iter((0..40).map(|_| {
        net.run_slots(1);
        net.confirmed_height(1).saturating_sub(net.confirmed_height(0))
    }));
    let extensions = Vec::from_iter(net.updates(1).iter().filter_map(|update| match update {
        Update::Confirmed(logged) => Some(logged.block.extensions),
        _ => None,
    }));
    assert!(lags[10..].contains(&0), "{lags:?}");
    assert!(extensions[20..].iter().any(|&count| count > 0), "{extensions:?}");
}

#[test]
fn the_chain_waits_for_voters_that_return_from_a_long_stall_and_hardly_outrun_it() {
    let mut net = Net::with(5, 0, |_, settings| settings.sync_gap_blocks = 10_000);
    net.run_slots(4);
    (3..5).for_each(|at| net.kill(at));
    let make_block = |net: &mut Net| {
        let height = net.confirmed_height(0);
        net.pay(0, ALICE, 10);
        net.until("there is a block", 30_000, |net| net.confirmed_height(0) > height);
    };
    (0..100).for_each(|_| make_block(&mut net));
    for at in 3..5 {
        // Ten transfers take it nine tenths of a slot.
        net.nodes[at].processor = Processor { unit_ns: 840_000, ..Processor::SMALL };
        net.start(at);
    }
    let returned = net.confirmed_height(0);
    while net.final_height(0) < returned {
        assert!(net.confirmed_height(0) < returned + 150, "nothing has become final");
        make_block(&mut net);
    }
}
