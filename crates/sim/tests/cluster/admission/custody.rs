//! Transactions that outlive the node which took them.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_replica::{Exchange, Message, Refusal, Update};
use marrowgate_sim::Cluster;
use marrowgate_types::{Action, Amount, Transaction, Units};

use crate::ALICE;
use crate::net::{FUNDS, Net, SLOT_MS, key};

/// More than several blocks take.
const CROWD: usize = 1_500;

/// A network with small blocks and a locked contract, and a crowd of calls to it.
fn locked(producers: usize, followers: usize) -> (Net, Vec<Transaction>) {
    lock(Net::with(producers, followers, |params, _| params.ordinary_units = Units(70_000)))
}

fn lock(mut net: Net) -> (Net, Vec<Transaction>) {
    let call = net.deploy_loop(Units(10_000_000));
    let first = net.sign(call.clone());
    assert_eq!(net.submit(0, vec![first]), [Ok(())]);
    net.run_slots(3);
    let calls = (0..CROWD).map(|_| net.sign(call.clone())).collect();
    (net, calls)
}

fn until_parked(net: &mut Net) {
    let parked = |net: &Net| {
        net.view(0).finalized.state.lines(None, 1).unwrap().pop().map(|line| line.length)
    };
    net.until("all are parked", 60 * SLOT_MS, |net| parked(net) == Some(CROWD as u64));
}

fn repeats(net: &Net) -> usize {
    let count = |update: &Update| match update {
        Update::Confirmed(block) => block.outcome.repeats.len(),
        _ => 0,
    };
    net.updates(0).iter().map(count).sum()
}

#[test]
fn acknowledged_calls_to_a_locked_contract_outlive_a_producer_or_a_follower() {
    for (node, restart) in [(3, false), (3, true), (4, false), (4, true)] {
        let (mut net, calls) = locked(4, 1);
        // Nothing gets on by the usual way.
        net.tamper = Some(Box::new(move |from, _, mut message| {
            if let Message::Mempool(Exchange::Keep { forwarded, .. }) = &mut message {
                *forwarded = false;
            }
            let usual = matches!(message, Message::Batches(_) | Message::Transactions(_));
            (from != node || !usual).then_some(message)
        }));
        assert_eq!(net.submit(node, calls), vec![Ok(()); CROWD]);
        net.crash(node);
        for keeper in (0..4).filter(|&keeper| restart && keeper != node) {
            net.crash(keeper);
            net.start(keeper);
        }
        until_parked(&mut net);
    }
}

#[test]
fn a_keeper_sends_nothing_while_the_first_holder_does() {
    let (mut net, calls) = locked(4, 0);
    assert_eq!(net.submit(3, calls), vec![Ok(()); CROWD]);
    until_parked(&mut net);
    net.run_slots(30);
    assert_eq!(repeats(&net), 0);
    assert!(net.views().all(|view| view.counters.pool_transactions == 0));
}

#[test]
fn a_crowd_of_calls_crosses_a_follower_s_link_once() {
    let (mut net, calls) = locked(4, 1);
    let (before, bytes) =
        (net.nodes[4].sent_bytes, calls.iter().map(Transaction::size_bytes).sum::<usize>());
    assert_eq!(net.submit(4, calls), vec![Ok(()); CROWD]);
    until_parked(&mut net);
    let percent = 100 * (net.nodes[4].sent_bytes - before) / bytes as u64;
    assert!(percent < 130 && repeats(&net) == 0, "{percent}%");
}

#[test]
fn a_crowd_that_keeps_asking_gets_through_a_follower_s_thin_link_at_its_rate() {
    crowd_crosses_link(250, 10 * CROWD);
}

#[test]
fn a_crowd_that_keeps_asking_gets_through_half_a_megabit() {
    crowd_crosses_link(62, 10 * CROWD);
}

#[test]
fn a_crowd_gets_through_a_link_on_which_every_answer_is_late() {
    crowd_crosses_link(25, 3 * CROWD);
}

fn crowd_crosses_link(bytes_per_ms: u64, more_calls: usize) {
    let (mut net, mut calls) = locked(4, 1);
    let call = calls[0].body().action.clone();
    calls.extend((0..more_calls).map(|_| net.sign(call.clone())));
    let least_ms = calls.iter().map(Transaction::size_bytes).sum::<usize>() as u64 / bytes_per_ms;
    net.nodes[4].line.kbit_per_s = Some(8 * bytes_per_ms);
    let ask =
        |net: &mut Net, calls: Vec<Transaction>| (Cluster::submit(net, 4, calls.clone()), calls);
    let mut asking: Vec<_> = calls.chunks(50).map(|it| ask(&mut net, it.to_vec())).collect();
    let began_ms = net.now_ms();
    while !asking.is_empty() {
        net.run_ms(100);
        let answered = asking.extract_if(.., |(ticket, _)| net.answer(*ticket).is_some());
        for (ticket, calls) in answered.collect::<Vec<_>>() {
            let is_taken =
                |verdict: &Result<(), Refusal>| matches!(verdict, Ok(()) | Err(Refusal::Ledger(_)));
            let verdicts = calls.into_iter().zip(net.answer(ticket).unwrap());
            let again: Vec<_> =
                verdicts.filter(|(_, it)| !is_taken(it)).map(|(call, _)| call).collect();
            asking.extend((!again.is_empty()).then(|| ask(&mut net, again)));
        }
        assert!(net.now_ms() - began_ms < 3 * least_ms / 2, "{} requests are left", asking.len());
    }
}

#[test]
fn a_call_that_no_second_node_holds_is_not_acknowledged_until_one_does() {
    let (mut net, mut calls) = locked(4, 0);
    let both = vec![calls.remove(0), net.transfers(ALICE, 1).remove(0)];
    net.partition([3]);
    let ticket = Cluster::submit(&mut net, 3, both.clone());
    net.until("it is answered", 5_000, |net| net.answer(ticket).is_some());
    assert!(matches!(net.answer(ticket), Some([Err(Refusal::Unshared { .. }), Ok(())])));
    net.partition([]);
    net.run_slots(1);
    assert_eq!(net.submit(3, calls), vec![Ok(()); CROWD - 1]);
    until_parked(&mut net);
}

#[test]
fn a_keeper_that_does_not_answer_is_passed_over() {
    let (mut net, calls) = locked(4, 0);
    net.tamper = Some(Box::new(|from, _, message| {
        (from == 2 || !matches!(message, Message::Mempool(Exchange::Kept { .. })))
            .then_some(message)
    }));
    let ticket = Cluster::submit(&mut net, 3, calls);
    net.until("it is answered", 5_000, |net| net.answer(ticket).is_some());
    assert_eq!(net.answer(ticket).unwrap(), vec![Ok(()); CROWD]);
}

#[test]
fn a_lone_producer_needs_no_keeper() {
    let (mut net, calls) = locked(1, 0);
    assert_eq!(net.submit(0, calls), vec![Ok(()); CROWD]);
}

#[test]
fn a_node_that_stops_hands_over_its_ordinary_transactions() {
    for node in [3, 4] {
        let mut net = Net::new(4, 1);
        net.tamper = Some(Box::new(move |from, _, message| {
            let usual = matches!(message, Message::Batches(_) | Message::Transactions(_));
            (from != node || !usual).then_some(message)
        }));
        net.mid_slot();
        net.pay(node, ALICE, 2_000);
        let ticket = net.hand_over(node);
        net.until("it has handed over", 100, |net| net.answer(ticket).is_some());
        assert_eq!(net.answer(ticket).unwrap(), [Ok(())]);
        let late = net.transfers(ALICE, 1);
        assert!(matches!(net.submit(node, late)[..], [Err(Refusal::NotReady { .. })]));
        net.crash(node);
        net.until_paid(ALICE, 2_000);
    }
}

#[test]
fn a_node_that_stops_acknowledges_nothing_that_it_has_not_handed_over() {
    let mut net = Net::new(4, 0);
    net.mid_slot();
    let transfers = net.transfers(ALICE, 1);
    let last = Cluster::submit(&mut net, 3, transfers);
    let parting = net.hand_over(3);
    net.until("both are answered", 100, |net| net.answer(last).and(net.answer(parting)).is_some());
    assert!(matches!(net.answer(last), Some([Err(Refusal::NotReady { .. })])));
}

#[test]
fn nodes_that_all_stop_at_once_do_not_wait_for_each_other() {
    let mut net = Net::new(4, 1);
    net.mid_slot();
    (0..5).for_each(|node| net.pay(node, ALICE, 1));
    let tickets: Vec<_> = (0..5).map(|node| net.hand_over(node)).collect();
    net.until("all are answered", 100, |net| tickets.iter().all(|&it| net.answer(it).is_some()));
}

#[test]
fn a_cancel_passes_a_backlog_to_beat_its_target_and_is_paid_from_what_that_would_take() {
    for node in [0, 4] {
        let mut net = Net::with(4, 1, |params, _| params.ordinary_units = Units(70_000));
        (2..4).for_each(|producer| net.kill(producer));
        net.run_slots(2);
        let nearly_all = Amount(FUNDS.0 - 1_000_000);
        let target =
            net.sign(Action::Transfer { to: key("payee", 0).address(), amount: nearly_all });
        let cancel = net.sign(Action::Cancel { nonce: target.body().nonce });
        assert_eq!(net.submit(node, vec![target]), [Ok(())]);
        net.pay(node, ALICE, 2_500);
        net.run_ms(100);
        assert_eq!(net.submit(node, vec![cancel]), [Ok(())]);
        net.run_slots(10);
        (2..4).for_each(|producer| net.start(producer));
        net.until_paid(ALICE, 2_500);
        assert_eq!(net.view(0).finalized.state.balance(key("payee", 0).address()).unwrap().0, 0);
    }
}

#[test]
fn a_cancel_in_a_halt_wins_whoever_leads_next_and_however_the_halt_ends() {
    for (slots, paused) in (0..8).flat_map(|slots| [(slots, false), (slots, true)]) {
        let mut net = Net::new(4, 0);
        net.run_slots(slots);
        net.mid_slot();
        (2..4).for_each(|producer| if paused { net.pause(producer) } else { net.kill(producer) });
        net.run_ms(1_000 + 130 * slots);
        let target = net.transfers(ALICE, 1);
        let cancel = net.sign(Action::Cancel { nonce: target[0].body().nonce });
        let ids = [target[0].id(), cancel.id()];
        assert_eq!(net.submit(0, target), [Ok(())]);
        net.run_slots(2);
        assert_eq!(net.submit(0, vec![cancel]), [Ok(())]);
        net.run_ms(50 * slots);
        (2..4).for_each(|producer| if paused { net.resume(producer) } else { net.start(producer) });
        net.until("both are final", 20_000, |net| ids.iter().all(|&id| net.audit.is_final(id)));
        net.until_paid(ALICE, 0);
    }
}

#[test]
fn a_cancel_in_a_halt_wins_though_its_producer_and_the_leader_have_restarted_since() {
    for (slots, linked_ms) in (0..4).flat_map(|slots| [(slots, 2_000), (slots, 12_000)]) {
        let mut net = Net::new(4, 0);
        net.run_slots(slots);
        net.mid_slot();
        (2..4).for_each(|producer| net.kill(producer));
        net.run_slots(4);
        let target = net.transfers(ALICE, 1);
        let cancel = net.sign(Action::Cancel { nonce: target[0].body().nonce });
        let ids = [target[0].id(), cancel.id()];
        assert_eq!([net.submit(0, target), net.submit(1, vec![cancel])], [[Ok(())], [Ok(())]]);
        (0..2).for_each(|producer| net.kill(producer));
        (0..2).for_each(|producer| net.start(producer));
        net.run_ms(linked_ms);
        (2..4).for_each(|producer| net.start(producer));
        net.until("both are final", 20_000, |net| ids.iter().all(|&id| net.audit.is_final(id)));
        net.until_paid(ALICE, 0);
    }
}

#[test]
fn a_cancel_that_a_stopping_follower_hands_over_does_not_stand_by() {
    let mut net = Net::new(4, 1);
    net.tamper = Some(Box::new(|_, _, it| (!matches!(it, Message::Transactions(_))).then_some(it)));
    net.mid_slot();
    let target = net.transfers(ALICE, 1);
    let cancel = net.sign(Action::Cancel { nonce: target[0].body().nonce });
    let ids = [target[0].id(), cancel.id()];
    assert_eq!([net.submit(0, target), net.submit(4, vec![cancel])], [[Ok(())], [Ok(())]]);
    let ticket = net.hand_over(4);
    net.until("it has handed over", 100, |net| net.answer(ticket).is_some());
    net.kill(4);
    net.until("both are final", 20_000, |net| ids.iter().all(|&id| net.audit.is_final(id)));
    net.until_paid(ALICE, 0);
}

#[test]
fn a_crowd_of_transfers_gets_through_half_a_megabit() {
    [2_000, 10_000].into_iter().for_each(transfers_cross_thin_link);
}

fn transfers_cross_thin_link(at_once: usize) {
    let mut net = Net::new(4, 1);
    net.nodes[4].line.kbit_per_s = Some(500);
    let mut left = net.transfers(ALICE, 15_000);
    let least_ms = left.iter().map(Transaction::size_bytes).sum::<usize>() as u64 / 62;
    let began_ms = net.now_ms();
    while net.view(0).finalized.state.balance(ALICE).unwrap().0 < 15_000 {
        let offered: Vec<_> = left.drain(..left.len().min(at_once)).collect();
        let verdicts = offered.clone().into_iter().zip(net.submit(4, offered));
        left.extend(verdicts.filter(|(_, it)| it.is_err()).map(|(transfer, _)| transfer));
        net.run_ms(500);
        let paid = net.view(0).finalized.state.balance(ALICE).unwrap();
        assert!(net.now_ms() - began_ms < 2 * least_ms, "{paid:?} are paid");
    }
}

#[test]
fn a_cancel_that_a_follower_took_in_a_halt_wins_though_producers_restart() {
    let mut lost = Vec::new();
    for (slots, restarted) in (0..4).flat_map(|slots| [(slots, 0..1), (slots, 1..2), (slots, 0..2)])
    {
        let mut net = Net::new(4, 1);
        net.run_slots(slots);
        net.mid_slot();
        (2..4).for_each(|producer| net.kill(producer));
        net.run_slots(10);
        let target = net.transfers(ALICE, 1);
        let cancel = net.sign(Action::Cancel { nonce: target[0].body().nonce });
        let ids = [target[0].id(), cancel.id()];
        assert_eq!([net.submit(0, target), net.submit(4, vec![cancel])], [[Ok(())], [Ok(())]]);
        net.run_slots(5);
        restarted.clone().for_each(|producer| net.kill(producer));
        restarted.clone().for_each(|producer| net.start(producer));
        net.run_ms(12_000);
        (2..4).for_each(|producer| net.start(producer));
        net.until("both are final", 30_000, |net| ids.iter().all(|&id| net.audit.is_final(id)));
        net.run_slots(2);
        let paid = net.view(0).finalized.state.balance(ALICE).unwrap();
        lost.extend((paid.0 > 0).then_some((slots, restarted)));
    }
    assert_eq!(lost, []);
}

#[test]
fn a_keepers_answer_from_before_a_restart_acknowledges_nothing() {
    let (mut net, calls) = locked(4, 0);
    let asked = Rc::new(Cell::new(0));
    let last_id = asked.clone();
    net.tamper = Some(Box::new(move |_, _, message| match message {
        Message::Mempool(Exchange::Keep { id, .. }) => {
            last_id.set(id);
            None
        }
        message => Some(message),
    }));
    Cluster::submit(&mut net, 3, calls[..1].to_vec());
    net.run_ms(50);
    let id = asked.get();
    net.kill(3);
    net.start(3);
    net.until("it is ready", 20_000, |net| net.view(3).ready);
    let ticket = Cluster::submit(&mut net, 3, calls[1..2].to_vec());
    net.run_ms(50);
    (0..3)
        .for_each(|from| net.deliver(from, 3, Message::Mempool(Exchange::Kept { id, all: true })));
    net.until("it is answered", 5_000, |net| net.answer(ticket).is_some());
    assert!(matches!(net.answer(ticket), Some([Err(Refusal::Unshared { .. })])));
}

/// Hands the node's pool over and stops it, as a signal does.
fn stop(net: &mut Net, at: usize) {
    let ticket = net.hand_over(at);
    net.until("it has handed over", 6_000, |net| net.answer(ticket).is_some());
    net.kill(at);
}

#[test]
fn a_cancel_that_was_handed_over_does_not_stand_by_once_its_keeper_has_restarted() {
    let mut net = Net::new(4, 0);
    (2..4).for_each(|producer| net.kill(producer));
    net.run_slots(4);
    let target = net.transfers(ALICE, 1);
    let cancel = net.sign(Action::Cancel { nonce: target[0].body().nonce });
    let ids = [target[0].id(), cancel.id()];
    assert_eq!([net.submit(0, target), net.submit(1, vec![cancel])], [[Ok(())], [Ok(())]]);
    stop(&mut net, 1);
    net.kill(0);
    [0, 2, 3].into_iter().for_each(|producer| net.start(producer));
    net.until("both are final", 30_000, |net| ids.iter().all(|&id| net.audit.is_final(id)));
    net.until_paid(ALICE, 0);
}

#[test]
fn a_rolling_restart_does_not_leave_a_crowd_of_calls_behind_its_own_copies() {
    let (mut net, mut calls) = lock(Net::with(4, 0, |params, _| {
        (params.ordinary_units, params.block_time_ms) = (Units(200_000), 2_000);
    }));
    let call = calls[0].body().action.clone();
    calls.extend((0..4 * CROWD).map(|_| net.sign(call.clone())));
    // As with many senders, a hand-over then has another order than their arrival.
    calls.sort_by_key(Transaction::id);
    let taken = net.submit(0, calls).iter().filter(|it| it.is_ok()).count() as u64;
    let sent = net.now();
    for at in 0..4 {
        stop(&mut net, at);
        net.start(at);
        net.until("it is back", 10_000, |net| net.view(at).ready);
    }
    let parked =
        |net: &Net| net.view(0).finalized.state.lines(None, 1).unwrap().pop().map(|it| it.length);
    net.until("all are parked", 200_000, |net| parked(net) == Some(taken));
    let waited_ms = net.now().ms_since(sent);
    // It is 28 s with no restart. Each one sends two blocks' worth again, which takes 4 s.
    assert!(waited_ms <= 44_000, "{waited_ms} ms, {} repeats", repeats(&net));
}
