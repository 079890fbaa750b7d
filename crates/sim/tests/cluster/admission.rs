//! What a node takes, and what it then owes.

mod custody;
mod floods;
mod forwarding;

use marrowgate_ledger::Refusal::{CannotPay, NonceUsed};
use marrowgate_replica::{Message, Refusal, Update};
use marrowgate_sim::Cluster;
use marrowgate_types::{Action, Amount, Body, Nonce, Units};

use crate::ALICE;
use crate::net::{FUNDS, Net, SLOT_MS, key};

#[test]
fn a_sender_must_be_able_to_pay_beside_their_pending_transactions() {
    let mut net = Net::new(4, 0);
    let most = Action::Transfer { to: ALICE, amount: Amount(FUNDS.0 * 2 / 3) };
    let both = vec![net.sign(most.clone()), net.sign(most)];
    let verdicts = net.submit(0, both.clone());
    assert_eq!(verdicts[0], Ok(()));
    assert!(
        matches!(verdicts[1], Err(Refusal::Ledger(CannotPay { available, .. })) if available.0 < FUNDS.0 / 3)
    );
    assert_eq!(net.submit(0, vec![both[0].clone()]), [Ok(())], "a retry is harmless");
    net.until_paid(ALICE, FUNDS.0 * 2 / 3);
    assert_eq!(
        net.submit(0, vec![both[0].clone()]),
        [Err(NonceUsed { nonce: both[0].body().nonce }.into())]
    );
}

#[test]
fn a_full_node_refuses_at_once_and_delivers_all_that_it_took() {
    let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(70_000));
    let transfers = net.transfers(ALICE, 10_000);
    let verdicts = net.submit(0, transfers);
    let taken = verdicts.iter().take_while(|verdict| verdict.is_ok()).count();
    assert!((2_500..4_000).contains(&taken), "two blocks' worth, not {taken}");
    assert!(
        verdicts[taken..].iter().all(|it| *it == Err(Refusal::Full { retry_after_ms: SLOT_MS }))
    );
    let sent = net.now();
    net.until_paid(ALICE, taken as u128);
    assert!(net.now().ms_since(sent) <= 4 * SLOT_MS, "one author can fill every block");
    net.pay(0, ALICE, 1);
}

#[test]
fn a_node_that_is_catching_up_takes_nothing() {
    let mut net = Net::new(4, 0);
    net.crash(3);
    net.partition([3]);
    net.start(3);
    let transfer = net.transfers(ALICE, 1);
    assert!(matches!(net.submit(3, transfer)[..], [Err(Refusal::NotReady { .. })]));
}

#[test]
fn what_a_cut_off_node_acknowledged_survives_a_power_cut_and_a_state_sync() {
    for node in [3, 4] {
        let mut net = Net::with(4, 1, |_, settings| settings.sync_gap_blocks = 20);
        net.partition([node]);
        net.pay(node, ALICE, 7);
        net.run_slots(3);
        net.crash(node);
        net.run_slots(60);
        net.partition([]);
        net.start(node);
        net.until_paid(ALICE, 7);
        assert_eq!(net.view(node).counters.state_syncs, 1);
    }
}

#[test]
fn a_full_pool_that_a_state_sync_has_passed_over_keeps_no_client_out() {
    let mut net = Net::with(4, 1, |params, settings| {
        (params.ordinary_units, settings.sync_gap_blocks) = (Units(70_000), 20);
    });
    net.partition([4]);
    let transfers = net.transfers(ALICE, 10_000);
    let taken = net.submit(4, transfers.clone()).iter().filter(|it| it.is_ok()).count();
    assert!(net.submit(0, transfers[..taken].to_vec()).iter().all(Result::is_ok));
    net.run_slots(80);
    net.partition([]);
    net.until_paid(ALICE, taken as u128);
    assert_eq!(net.view(4).counters.state_syncs, 1);
    net.run_slots(1);
    net.pay(4, ALICE, 1_000);
    let sent = net.now();
    net.until_paid(ALICE, taken as u128 + 1_000);
    assert!(net.now().ms_since(sent) <= 3 * SLOT_MS);
    net.until("it owes nothing", 400 * SLOT_MS, |net| net.view(4).counters.pool_transactions == 0);
}

#[test]
fn a_follower_that_had_backed_off_still_fills_each_block_s_unpaid_share() {
    let mut net = Net::with(4, 1, |params, settings| {
        (params.ordinary_units, settings.sync_gap_blocks) = (Units(70_000), 20);
    });
    net.tamper = Some(Box::new(|from, _, message| {
        let forwards = matches!(message, Message::Transactions(_) | Message::Mempool(_));
        (from != 4 || !forwards).then_some(message)
    }));
    // That share holds 25 transfers, so these need 40 blocks.
    let transfers = net.transfers(ALICE, 1_000);
    assert!(net.submit(4, transfers.clone()).iter().all(Result::is_ok));
    net.run_slots(200);
    net.partition([4]);
    assert!(net.submit(0, transfers).iter().all(Result::is_ok));
    net.run_slots(80);
    net.tamper = None;
    net.partition([]);
    net.until("it has jumped", 20 * SLOT_MS, |net| net.view(4).counters.state_syncs == 1);
    net.until("it owes nothing", 100 * SLOT_MS, |net| net.view(4).counters.pool_transactions == 0);
}

#[test]
fn an_acknowledged_transaction_that_loses_its_nonce_still_reaches_a_block() {
    let mut net = Net::new(4, 1);
    let winner = net.transfers(ALICE, 1).remove(0);
    let action = Action::Transfer { to: ALICE, amount: Amount(50) };
    let loser = Body { action, ..winner.body().clone() }.sign(&key("client", 0)).unwrap();
    net.partition([4]);
    assert_eq!(net.submit(4, vec![loser.clone()]), [Ok(())]);
    assert_eq!(net.submit(0, vec![winner]), [Ok(())]);
    net.run_slots(10);
    net.partition([]);
    net.until("it has left the pool", 20_000, |net| !net.replica(4).pool().contains(loser.id()));
    let repeated = |update: &Update| match update {
        Update::Confirmed(block) => block.outcome.repeats.iter().any(|it| it.id == loser.id()),
        _ => false,
    };
    assert!(net.updates(4).iter().any(repeated));
    net.until_paid(ALICE, 1);
}

#[test]
fn a_follower_forwards_again_what_was_lost_on_the_way() {
    let mut net = Net::new(4, 1);
    net.tamper = Some(Box::new(|_, _, it| (!matches!(it, Message::Transactions(_))).then_some(it)));
    net.pay(4, ALICE, 5);
    net.run_slots(10);
    net.tamper = None;
    net.until_paid(ALICE, 5);
}

#[test]
fn the_inbox_on_disk_is_freed_and_a_restart_sends_nothing_twice() {
    let mut net = Net::new(1, 0);
    for round in 1..=10 {
        net.pay(0, ALICE, 6_000);
        net.until_paid(ALICE, round * 6_000);
    }
    net.run_slots(2);
    assert_eq!(net.files(0, "inbox-").len(), 1);
    net.kill(0);
    net.start(0);
    net.run_slots(3);
    let empty = |it: &Update| !matches!(it, Update::Confirmed(block) if !block.batches.is_empty());
    assert!(net.updates(0).iter().all(empty));
}

#[test]
fn a_pool_that_is_full_of_waiting_calls_takes_ordinary_transactions_and_puts_them_first() {
    let mut net = Net::with(4, 0, |params, settings| {
        (params.ordinary_units, settings.pool_bytes) = (Units(70_000), 1 << 20);
    });
    let call = net.deploy_loop(Units(10_000_000));
    let first = net.sign(call.clone());
    assert_eq!(net.submit(0, vec![first]), [Ok(())]);
    net.run_slots(3);
    let calls = (0..6_000).map(|_| net.sign(call.clone())).collect();
    let taken = net.submit(0, calls).iter().filter(|verdict| verdict.is_ok()).count() as u64;
    assert!((4_000..6_000).contains(&taken), "{taken}");
    let sent = net.now();
    net.pay(0, ALICE, 100);
    net.until_paid(ALICE, 100);
    assert!(net.now().ms_since(sent) <= SLOT_MS * 3 / 2);
    let parked = |net: &Net| net.view(1).finalized.state.lines(None, 1).unwrap()[0].length;
    net.until("all are parked", 40 * SLOT_MS, |net| parked(net) == taken);
}

#[test]
fn the_pool_names_a_nonce_above_those_that_are_pending_or_being_cancelled() {
    let mut net = Net::new(4, 0);
    let next_nonce = |net: &Net| net.replica(0).pool().next_nonce(key("client", 0).address());
    net.mid_slot();
    net.pay(0, ALICE, 3);
    assert_eq!(next_nonce(&net), Nonce(3));
    let cancels = [9, u64::MAX].map(|nonce| net.sign(Action::Cancel { nonce: Nonce(nonce) }));
    assert_eq!(net.submit(0, cancels.into()), [Ok(()), Ok(())]);
    assert_eq!(next_nonce(&net), Nonce(10));
    net.until_paid(ALICE, 3);
    net.run_slots(1);
    assert_eq!(next_nonce(&net), Nonce::ZERO);
}

#[test]
fn a_restarted_node_is_ready_only_once_it_knows_all_that_it_acknowledged() {
    // The second pool is too small for the first file of the inbox.
    for pool_bytes in [128 << 20, 1 << 20] {
        let mut net = Net::with(1, 0, |params, _| params.block_time_ms = 20_000);
        net.run_ms(500);
        for _ in 0..6 {
            net.pay(0, ALICE, 5_000);
        }
        net.kill(0);
        (net.nodes[0].job_ms, net.nodes[0].config.settings.pool_bytes) = (500, pool_bytes);
        net.start(0);
        assert!(net.run_until(10_000, |net| net.view(0).ready).unwrap());
        assert_eq!(net.replica(0).pool().next_nonce(key("client", 0).address()), Nonce(30_000));
    }
}

#[test]
fn a_node_that_is_stopped_as_it_starts_waits_for_a_peer_to_hand_over_to() {
    for at in [3, 4] {
        let mut net = Net::new(4, 1);
        net.partition([at]);
        net.pay(at, ALICE, 5);
        net.kill(at);
        net.partition([]);
        net.start(at);
        let ticket = net.hand_over(at);
        net.until("it has an answer", 6_000, |net| net.answer(ticket).is_some());
        assert_eq!(net.answer(ticket).unwrap(), [Ok(())]);
        net.kill(at);
        net.until_paid(ALICE, 5);
    }
}

#[test]
fn a_stream_of_lone_transactions_takes_at_most_a_hundred_syncs_a_second() {
    let mut net = Net::new(4, 0);
    net.until("it is ready", 10_000, |net| net.view(0).ready);
    let (mut open, mut syncs) = (Vec::new(), 0);
    for _ in 0..1_000 {
        for transfer in net.transfers(ALICE, 2) {
            open.push(Cluster::submit(&mut net, 0, vec![transfer]));
        }
        net.run_ms(1);
        let answered = open.extract_if(.., |ticket| net.answer(*ticket).is_some()).count();
        syncs += usize::from(answered > 0);
        assert!(open.len() <= 2 * 20, "an answer takes over 20 ms");
    }
    assert!(syncs <= 105, "{syncs} syncs");
    net.until_paid(ALICE, 2_000);
}

#[test]
fn a_node_that_knows_that_it_is_cut_off_acknowledges_no_transfer_and_sends_it_on_its_return() {
    for node in [3, 4] {
        let mut net = Net::new(4, 1);
        net.partition([node]);
        net.run_ms(10_000);
        net.pay_cut_off(node, ALICE, 7);
        net.crash(node);
        net.partition([]);
        net.start(node);
        net.until_paid(ALICE, 7);
        net.pay(node, ALICE, 1);
    }
}
