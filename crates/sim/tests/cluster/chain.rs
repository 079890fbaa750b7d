//! Making blocks.

use marrowgate_replica::Update;
use marrowgate_types::Height;
use marrowgate_types::Units;

use crate::ALICE;
use crate::net::{Net, SLOT_MS};

#[test]
fn every_slot_gets_a_final_block_on_producers_and_followers() {
    for producers in [1, 2, 4, 7] {
        let mut net = Net::new(producers, 2);
        net.mid_slot();
        let before = net.final_height(producers + 1);
        net.run_slots(20);
        assert_eq!(net.final_height(producers + 1), before + 20, "{producers} producers");
    }
}

#[test]
fn a_transaction_sent_to_any_node_is_final_within_a_slot_and_a_half() {
    let mut net = Net::new(4, 3);
    net.run_slots(2);
    for turn in 0..21 {
        net.run_ms(37);
        let sent = net.now();
        net.pay(turn % 7, ALICE, 1);
        net.until_paid(ALICE, turn as u128 + 1);
        assert!(net.now().ms_since(sent) <= SLOT_MS * 3 / 2, "{} ms", net.now().ms_since(sent));
    }
    assert!(net.views().all(|view| view.counters.pool_transactions == 0));
    assert!(net.views().all(|view| view.counters.fetched_batches == 0));
}

#[test]
fn the_log_gives_back_exactly_the_blocks_that_were_published() {
    let mut net = Net::new(4, 0);
    net.pay(1, ALICE, 300);
    net.until_paid(ALICE, 300);
    let log = net.replica(2).block_log();
    let mut transactions = 0;
    for update in net.updates(2) {
        let Update::Confirmed(published) = update else { continue };
        let logged = log.block(published.reference.height).unwrap().unwrap();
        assert_eq!((logged.reference, &logged.block), (published.reference, &published.block));
        assert_eq!(logged.outcome, published.outcome);
        assert!(logged.transactions().eq(published.transactions()));
        transactions += logged.transactions().count();
    }
    assert_eq!(transactions, 300);
    assert_eq!(log.heights(), Height(1)..=Height(net.confirmed_height(2)));
}

#[test]
fn a_node_that_was_down_restarts_from_its_disk_and_fetches_what_it_missed() {
    for node in [1, 4] {
        let mut net = Net::new(4, 1);
        net.pay(0, ALICE, 10);
        net.run_slots(21);
        let saved = net.view(node).finalized.block;
        net.crash(node);
        for _ in 0..100 {
            net.pay(0, ALICE, 1);
            net.run_slots(1);
        }
        net.start(node);
        assert_eq!(net.view(node).finalized.block, saved);
        assert!(!net.view(node).ready);
        net.until_paid(ALICE, 110);
        let counters = net.view(node).counters;
        assert!(counters.fetched_blocks >= 95 && counters.state_syncs == 0, "{counters:?}");
    }
}

#[test]
fn a_power_cut_on_every_node_loses_nothing_final_or_acknowledged() {
    let mut net = Net::new(4, 1);
    for cut in 0..25 {
        net.pay(cut % 5, ALICE, 4);
        net.run_ms(cut as u64 * 23);
        let saved: Vec<_> = (0..5).map(|node| net.final_height(node)).collect();
        (0..5).for_each(|node| net.crash(node));
        (0..5).for_each(|node| net.start(node));
        assert!((0..5).all(|node| net.final_height(node) >= saved[node]));
        net.until_paid(ALICE, 4 * (cut as u128 + 1));
    }
    assert!(net.views().all(|view| view.double_votes.is_empty()));
}

#[test]
fn a_late_leader_proposes_the_steps_of_the_extensions_that_its_parts_have_named() {
    let mut net = Net::with(1, 0, |params, _| {
        (params.block_units, params.ordinary_units) = (Units(100_000), Units(70_000));
    });
    let endless = net.deploy_loop(Units(100_000_000));
    net.run_slots(2);
    let endless = net.sign(endless);
    assert_eq!(net.submit(0, vec![endless]), [Ok(())]);
    net.run_slots(4);
    net.mid_slot();
    let before = net.view(0).confirmed.block;
    net.pay(0, ALICE, 300);
    let left_ms = SLOT_MS - net.now().0 % SLOT_MS;
    net.run_ms(left_ms - 5);
    net.pause(0);
    net.run_ms(SLOT_MS / 3);
    net.resume(0);
    net.run_ms(SLOT_MS / 3);
    let Some(Update::Confirmed(last)) =
        net.updates(0).iter().rfind(|it| matches!(it, Update::Confirmed(_)))
    else {
        panic!("no block")
    };
    assert_eq!((last.block.round, last.block.parent), (before.round.next(), before.hash));
    assert!(last.block.extensions > 0 && net.view(0).counters.streamed_blocks == 1);
}
