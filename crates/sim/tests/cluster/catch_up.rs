//! Nodes that are far behind.

mod serving;
mod thin;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::{Event, Message, Response, Update};
use marrowgate_sim::Processor;
use marrowgate_types::{
    Action, Address, Amount, BatchHash, Block, Hash, Height, Phase, Units, encode,
};

use crate::ALICE;
use crate::net::Net;

/// Gives the state enough accounts to take many requests.
pub(crate) fn open_accounts(net: &mut Net, range: std::ops::Range<u64>) {
    let to = |index: u64| Address(Hash::of(&encode(&index)).0);
    let transfers =
        range.map(|it| net.sign(Action::Transfer { to: to(it), amount: Amount(1) })).collect();
    assert!(net.submit(0, transfers).iter().all(Result::is_ok));
}

fn wipe(net: &mut Net, node: usize) {
    net.replace_disk(node, MemDisk::new());
    net.start(node);
}

#[test]
fn an_empty_node_fetches_the_state_in_mid_computation_and_carries_it_on() {
    for node in [3, 4] {
        let mut net = Net::new(4, 1);
        let call = net.deploy_loop(Units(1_200_000));
        let call = net.sign(call);
        assert_eq!(net.submit(0, vec![call]), [Ok(())]);
        open_accounts(&mut net, 0..5_000);
        net.run_slots(80);
        wipe(&mut net, node);
        net.until("it is ready", 10_000, |net| net.view(node).ready);
        assert!(net.updates(node).iter().any(|update| matches!(update, Update::Synced(_))));
        assert_eq!(net.view(node).finalized.state.computations().unwrap().len(), 1);
        let idle = |net: &Net| net.view(node).finalized.state.computations().unwrap().is_empty();
        net.until("the computation has ended", 60_000, idle);
        assert_eq!(net.view(node).voting, node == 3);

        let saved = net.view(node).finalized.block;
        net.crash(node);
        net.start(node);
        assert_eq!(net.view(node).finalized.block, saved);
    }
}

#[test]
fn a_peer_that_sends_bad_chunks_is_dropped_for_another() {
    let mut net = Net::new(4, 0);
    open_accounts(&mut net, 0..5_000);
    net.run_slots(80);
    net.tamper = Some(Box::new(|from, _, mut message| {
        if let Message::Reply { response: Response::Chunks(chunks), .. } = &mut message
            && from != 2
        {
            chunks.iter_mut().for_each(|(_, bytes)| bytes[0] ^= 1);
        }
        Some(message)
    }));
    wipe(&mut net, 3);
    net.until("it is ready", 10_000, |net| net.view(3).ready);
    let counters = net.view(3).counters;
    assert!(counters.state_syncs == 1 && counters.dropped_peers >= 1, "{counters:?}");
}

#[test]
fn a_state_that_only_a_liar_has_is_given_up_for_the_others_blocks() {
    let mut net = Net::new(4, 0);
    open_accounts(&mut net, 0..5_000);
    net.run_slots(80);
    net.tamper = Some(Box::new(|from, _, mut message| {
        match &mut message {
            Message::Status(status) if from != 0 => status.checkpoint = Height::ZERO,
            Message::Reply { response: Response::Chunks(chunks), .. } => {
                chunks.iter_mut().for_each(|(_, bytes)| bytes[0] ^= 1);
            }
            Message::Reply { response: it @ Response::Checkpoint { .. }, .. } if from != 0 => {
                *it = Response::Nothing;
            }
            _ => {}
        }
        Some(message)
    }));
    wipe(&mut net, 3);
    net.until("it is ready", 20_000, |net| net.view(3).ready);
    let counters = net.view(3).counters;
    assert!(counters.state_syncs == 0 && counters.dropped_peers >= 1, "{counters:?}");
}

#[test]
fn an_old_disk_fetches_only_what_differs_and_keeps_its_old_blocks() {
    let mut net = Net::with(4, 0, |_, settings| settings.sync_gap_blocks = 30);
    open_accounts(&mut net, 0..10_000);
    net.run_slots(30);
    net.crash(3);
    open_accounts(&mut net, 10_000..10_010);
    net.run_slots(60);
    let chunks = Rc::new(Cell::new(0));
    let counted = chunks.clone();
    net.tamper = Some(Box::new(move |_, _, message| {
        if let Message::Reply { response: Response::Chunks(chunks), .. } = &message {
            counted.set(counted.get() + chunks.len());
        }
        Some(message)
    }));
    net.start(3);
    net.until("it is ready", 10_000, |net| net.view(3).ready);
    assert!((1..60).contains(&chunks.get()), "{} chunks", chunks.get());
    let log = net.replica(3).block_log();
    assert!(log.heights().start().0 > 60 && log.oldest() == Height(1));
    assert!(log.block(Height(20)).unwrap().is_some() && log.block(Height(50)).unwrap().is_none());
}

#[test]
fn a_node_that_has_just_synced_feeds_a_follower_no_block_from_before() {
    let mut net = Net::with(4, 2, |_, settings| settings.sync_gap_blocks = 4);
    net.kill(5);
    net.run_slots(3);
    net.partition([4]);
    net.until("a checkpoint is the tip", 20_000, |net| net.final_height(0) == 16);
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Consensus(_) => None,
        other => Some(other),
    }));
    net.partition([]);
    net.until("it has synced", 20_000, |net| net.view(4).ready && net.final_height(4) == 16);
    assert_eq!(net.view(4).counters.state_syncs, 1);
    net.nodes[5].config.seeds = vec!["4".into()];
    net.start(5);
    net.until("its follower is ready", 5_000, |net| net.view(5).ready);
}

#[test]
fn a_sync_whose_target_is_pruned_turns_to_a_later_one() {
    let mut net = Net::new(4, 0);
    open_accounts(&mut net, 0..2_000);
    net.run_slots(80);
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Reply { id, response: Response::Chunks(_) } => {
            Some(Message::Reply { id, response: Response::Nothing })
        }
        other => Some(other),
    }));
    wipe(&mut net, 3);
    net.run_slots(40);
    assert!(!net.view(3).ready);
    net.tamper = None;
    net.until("it is ready", 10_000, |net| net.view(3).ready);
    assert!(net.replica(3).block_log().heights().start().0 > 100);
}

#[test]
fn a_node_that_runs_blocks_more_slowly_than_they_come_jumps_each_time_it_has_lost_the_gap() {
    let mut net = Net::with(4, 0, |_, settings| settings.sync_gap_blocks = 40);
    net.run_slots(5);
    // A transfer takes it four slots.
    let unit_ns = 4 * net.slot_ms() * 1_000_000 / 43;
    net.nodes[3].processor = Processor { unit_ns, ..Processor::SMALL };
    let mut most_behind = 0;
    for _ in 0..400 {
        let transfer = net.transfers(ALICE, 1);
        assert!(net.submit(0, transfer)[0].is_ok());
        net.run_slots(1);
        most_behind = most_behind
            .max(net.confirmed_height(0) - net.confirmed_height(3).min(net.confirmed_height(0)));
    }
    assert!(net.view(3).counters.state_syncs >= 3 && most_behind < 120, "{most_behind} behind");
    net.until("it is ready", 500 * net.slot_ms(), |net| net.view(3).ready);
    net.until_paid(ALICE, 400);
}

#[test]
fn blocks_that_every_peer_has_deleted_are_skipped_by_a_state_sync() {
    let mut net = Net::with(4, 0, |_, settings| settings.keep_blocks = Some(20));
    net.run_slots(10);
    net.crash(3);
    net.pay(0, ALICE, 3);
    net.run_slots(600);
    let log = net.replica(0).block_log();
    assert!(log.heights().start().0 > 256 && log.block(Height(100)).unwrap().is_none());
    assert!(log.heights().contains(&Height(net.confirmed_height(0) - 19)));
    assert!(log.heights().start().0 > net.confirmed_height(0) - 50);
    assert!(net.files(0, "blocks-").len() <= 50 / 8);
    net.start(3);
    net.until_paid(ALICE, 3);
    assert_eq!(net.view(3).counters.state_syncs, 1);
}

#[test]
fn without_finality_blocks_flow_memory_stays_flat_and_nodes_restart_and_join() {
    let mut net = Net::new(5, 1);
    net.run_slots(80);
    [3, 4].into_iter().for_each(|node| net.crash(node));
    net.run_slots(2);
    let stalled = net.view(0).finalized.block;
    let mut most_dirty = 0;
    for _ in 0..400 {
        net.pay(5, ALICE, 1);
        net.run_slots(1);
        most_dirty = most_dirty.max(net.replica(0).ledger().store().dirty_bytes());
    }
    assert!(net.confirmed_height(0) >= stalled.height.0 + 400);
    assert!(most_dirty < 100_000, "{most_dirty} bytes");

    let confirmed = net.confirmed_height(1);
    net.crash(1);
    net.start(1);
    assert_eq!(net.view(1).finalized.block, stalled);
    assert!(net.confirmed_height(1) + 2 >= confirmed);
    wipe(&mut net, 5);
    net.until("both are ready", 20_000, |net| net.view(1).ready && net.view(5).ready);
    assert_eq!(net.view(5).finalized.block, stalled);
    assert_eq!(net.view(5).confirmed.state.balance(ALICE).unwrap(), Amount(400));

    net.start(3);
    net.until_paid(ALICE, 400);
}

#[test]
fn the_log_serves_final_certificates_that_came_after_their_blocks() {
    let mut net = Net::new(4, 0);
    net.run_slots(10);
    let certificate = net.replica(0).block_log().summary(Height(5)).unwrap().unwrap().certificate;
    assert_eq!(
        certificate.map(|it| (it.phase, it.block.height)),
        Some((Phase::Finalize, Height(5)))
    );
}

#[test]
fn a_final_certificate_for_a_block_long_since_confirmed_takes_effect() {
    let mut net = Net::new(4, 1);
    let late = Rc::new(RefCell::new(Vec::new()));
    let held_back = late.clone();
    net.tamper = Some(Box::new(move |_, _, message| match &message {
        Message::Certified { certificate, .. } if certificate.phase == Phase::Finalize => {
            held_back.borrow_mut().push(message);
            None
        }
        _ => Some(message),
    }));
    net.pay(0, ALICE, 3);
    net.run_slots(5);
    let message = late.borrow().last().cloned().unwrap();
    net.pay(0, ALICE, 4);
    net.run_slots(30);
    net.inject(4, message);
    net.run_ms(50);
    let view = net.view(4);
    assert_eq!(
        [view.finalized, view.confirmed].map(|it| it.state.balance(ALICE).unwrap().0),
        [3, 7]
    );
}

#[test]
fn a_lost_block_that_nobody_has_does_not_keep_a_laggard_from_the_one_that_won() {
    for (producers, laggard) in [(2, 2), (4, 3), (7, 6)] {
        let mut net = Net::new(producers, 1);
        net.mid_slot();
        net.partition([laggard]);
        for _ in 0..6 {
            net.pay(0, ALICE, 5);
            net.run_slots(1);
        }
        let next = Height(net.confirmed_height(laggard) + 1);
        let won = net.replica(0).block_log().summary(next).unwrap().unwrap().block;
        let batches = Vec::from_iter((0..200).map(|it| BatchHash([it; 32])));
        let lost = (1..).map(|ms| Block {
            time: won.time.after_ms(ms),
            batches: batches.clone(),
            ..Block::clone(&won)
        });
        let lost = lost.take(1_000).min_by_key(Block::hash).unwrap();
        let certificate = net.view(0).confirmed.certificate.unwrap();
        net.partition([]);
        net.until("it has a link", 10_000, |net| !net.view(laggard).peers.is_empty());
        let from = net.view(laggard).peers[0].peer;
        let message = Message::Certified { certificate, block: Some(lost.into()) };
        net.hand(laggard, Event::Received { from, message });
        net.until("it has caught up", 10_000, |net| net.confirmed_height(laggard) > next.0 + 4);
        assert_eq!(net.view(laggard).counters.state_syncs, 0);
    }
}
