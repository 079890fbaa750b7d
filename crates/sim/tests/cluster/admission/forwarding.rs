//! Forwarding to producers who have no room or no time.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_replica::{Message, Relation};
use marrowgate_sim::Processor;
use marrowgate_types::Units;

use crate::ALICE;
use crate::followers::related;
use crate::net::{Net, SLOT_MS};

/// A producer whose pool holds 12 transfers, and two followers that have acknowledged 90 each.
fn crowded() -> Net {
    let mut net = Net::new(1, 2);
    net.kill(0);
    net.nodes[0].config.settings.pool_bytes = 2 << 10;
    net.start(0);
    net.run_slots(20);
    [1, 2].into_iter().for_each(|at| net.pay(at, ALICE, 90));
    net
}

#[test]
fn what_a_full_producer_was_forwarded_fills_its_next_blocks() {
    let mut net = crowded();
    net.run_slots(22);
    assert_eq!(net.final_state().balance(ALICE).unwrap().0, 180);
}

#[test]
fn and_leaves_room_for_its_own_clients() {
    let mut net = crowded();
    let mut is_taken = || {
        net.mid_slot();
        let transfer = net.transfers(ALICE, 1);
        net.submit(0, transfer) == [Ok(())]
    };
    // The followers' repeats come first in every third slot.
    assert!((0..12).filter(|_| is_taken()).count() >= 8);
}

/// Drops the messages that are `lost`, and notes the most transactions that were forwarded in one.
fn largest_forward(net: &mut Net, lost: fn(usize, &Message) -> bool) -> Rc<Cell<usize>> {
    let largest = Rc::new(Cell::new(0));
    let noted = largest.clone();
    net.tamper = Some(Box::new(move |_, to, message| {
        if let Message::Transactions(transactions) = &message {
            noted.set(noted.get().max(transactions.len()));
        }
        (!lost(to, &message)).then_some(message)
    }));
    largest
}

#[test]
fn a_follower_that_moves_in_a_standstill_does_not_forward_again_what_is_in_a_batch() {
    let mut net = Net::new(2, 1);
    net.run_slots(10);
    let upstream = related(&net, 2, Relation::Upstream)[0];
    let largest = largest_forward(&mut net, |to, message| {
        to < 2 && matches!(message, Message::Pulse(_) | Message::Consensus(_))
    });
    net.pay(2, ALICE, 50);
    net.run_slots(2);
    assert_eq!(largest.take(), 50);
    net.until("it has moved", 30_000, |net| related(net, 2, Relation::Upstream) == [1 - upstream]);
    net.run_slots(4);
    assert_eq!(largest.get(), 0);

    // The batch is then lost after all.
    (0..2).for_each(|at| net.kill(at));
    net.tamper = None;
    (0..2).for_each(|at| net.start(at));
    net.until_paid(ALICE, 50);
}

#[test]
fn a_follower_that_moves_still_sends_what_it_has_written_off_one_share_at_a_time() {
    let mut net = Net::with(4, 1, |params, settings| {
        (params.ordinary_units, settings.sync_gap_blocks) = (Units(70_000), 20);
    });
    net.run_slots(20);
    net.partition([4]);
    let transfers = net.transfers(ALICE, 1_000);
    for at in [4, 0] {
        assert!(net.submit(at, transfers.clone()).iter().all(Result::is_ok));
    }
    net.run_slots(80);
    net.partition([]);
    net.until("it has jumped", 20 * SLOT_MS, |net| net.view(4).counters.state_syncs == 1);
    net.run_slots(4);
    let largest = largest_forward(&mut net, |_, _| false);
    let upstream = related(&net, 4, Relation::Upstream)[0];
    net.kill(upstream);
    net.until("it owes nothing", 100 * SLOT_MS, |net| net.view(4).counters.pool_transactions == 0);
    // A share is 26 transfers, and two blocks may come together after the move.
    assert!((1..=52).contains(&largest.get()), "{largest:?}");
}

#[test]
fn a_transaction_that_came_in_a_batch_is_not_checked_when_a_follower_sends_it_again() {
    let mut net = Net::new(2, 1);
    net.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    net.run_slots(10);
    let transfers = net.transfers(ALICE, 50);
    let copy = Message::Transactions(transfers.clone());
    let checks = |net: &Net, at| net.replica(at).verifier().claims(net.nodes[2].peer, &copy);
    assert_eq!(checks(&net, 0).unwrap().len(), 50);
    assert!(net.submit(2, transfers).iter().all(Result::is_ok));
    net.until_paid(ALICE, 50);
    assert!((0..2).all(|at| checks(&net, at).unwrap().is_empty()));
}

#[test]
fn what_a_follower_has_written_off_holds_up_no_payment_at_a_full_producer() {
    let mut net = Net::with(1, 1, |_, settings| settings.sync_gap_blocks = 20);
    net.run_slots(20);
    net.partition([1]);
    let transfers = net.transfers(ALICE, 400);
    for at in [1, 0] {
        assert!(net.submit(at, transfers.clone()).iter().all(Result::is_ok));
    }
    net.run_slots(80);
    net.kill(0);
    net.nodes[0].config.settings.pool_bytes = 2 << 10;
    net.start(0);
    net.partition([]);
    net.until("it has jumped", 40 * SLOT_MS, |net| net.view(1).counters.state_syncs == 1);
    net.run_slots(4);
    net.pay(1, ALICE, 30);
    net.run_slots(6);
    assert_eq!(net.final_state().balance(ALICE).unwrap().0, 430);
    assert!(net.view(1).counters.pool_transactions > 200);
    net.until("it owes nothing", 100 * SLOT_MS, |net| net.view(1).counters.pool_transactions == 0);
}
