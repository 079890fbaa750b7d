//! What still gets through while a node gets no blocks, or just after.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use marrowgate_replica::{Event, HeldBatch, Lane, Message, Refusal, Relation, Settings};
use marrowgate_types::{Action, Batch, BatchKind, Nonce, ProducerId, Units};

use crate::ALICE;
use crate::archive::{frugal, recall_all};
use crate::followers::{depth, related};
use crate::net::{Net, SLOT_MS};

fn root(net: &Net, follower: usize) -> usize {
    let upstream = |&node: &usize| related(net, node, Relation::Upstream).pop();
    std::iter::successors(Some(follower), upstream).last().unwrap()
}

#[test]
fn in_a_halt_a_cancel_reaches_a_producer_from_every_follower() {
    for (followers, keeps_root) in [(1, true), (1, false), (20, true), (20, false)] {
        let mut net = Net::set_up(4, followers, |setup| setup.seeds = 4);
        net.run_slots(10);
        let deepest = (4..4 + followers).max_by_key(|&at| depth(&net, at)).unwrap();
        let root = root(&net, deepest);
        let gone = [root + 1, root + if keeps_root { 2 } else { 0 }].map(|at| at % 4);
        gone.into_iter().for_each(|at| net.kill(at));
        net.run_ms(10_000);
        for at in 4..4 + followers {
            let cancel = net.sign(Action::Cancel { nonce: Nonce(1_000 + at as u64) });
            assert_eq!(net.submit(at, vec![cancel.clone()]), [Ok(())]);
            let has_it = |net: &Net, at| net.replica(at).pool().contains(cancel.id());
            net.until("a producer has it", 500, |net| {
                (0..4).any(|at| !gone.contains(&at) && has_it(net, at))
            });
        }
        gone.into_iter().for_each(|at| net.start(at));
        net.pay(deepest, ALICE, 1);
        net.until_paid(ALICE, 1);
    }
}

#[test]
fn in_a_halt_the_last_producer_takes_the_cancels_of_more_followers_than_it_would_feed() {
    let mut net = Net::set_up(4, 12, |setup| {
        (setup.seeds, setup.settings.max_followers) = (4, Settings::default().max_followers);
    });
    (4..16).for_each(|at| net.kill(at));
    for at in 4..16 {
        net.nodes[at].config.advertise = None;
        net.start(at);
        net.until("it is fed", 30_000, |net| !related(net, at, Relation::Upstream).is_empty());
    }
    net.run_slots(10);
    (1..4).for_each(|at| net.kill(at));
    net.run_ms(10_000);
    for at in 4..16 {
        let cancel = net.sign(Action::Cancel { nonce: Nonce(1_000 + at as u64) });
        assert_eq!(net.submit(at, vec![cancel.clone()]), [Ok(())]);
        net.until("the producer has it", 500, |net| net.replica(0).pool().contains(cancel.id()));
    }
    (1..4).for_each(|at| net.start(at));
    net.pay_cut_off(0, ALICE, 1);
    net.until_paid(ALICE, 1);
    assert!(related(&net, 0, Relation::Downstream).len() <= 6);
}

#[test]
fn in_a_halt_a_follower_gives_old_blocks_even_if_it_starts_only_then() {
    let mut net = frugal(4, 1);
    [2, 3, 4].into_iter().for_each(|at| net.kill(at));
    net.run_ms(5_000);
    net.start(4);
    recall_all(&mut net, 4, 16);
}

#[test]
fn what_a_follower_acknowledged_reaches_a_block_though_it_never_gets_a_place_again() {
    for restarts in [false, true] {
        let mut net = Net::with(1, 4, |_, it| it.max_followers = Settings::default().max_followers);
        (1..5).for_each(|at| net.kill(at));
        (1..5).for_each(|at| net.nodes[at].config.advertise = None);
        (1..4).for_each(|at| net.start(at));
        net.until("all are ready", 10_000, |net| net.views().all(|view| view.ready));
        net.partition([3]);
        net.pay(3, ALICE, 5);
        net.run_ms(10_000);
        net.start(4);
        net.until("the newcomer is ready", 10_000, |net| net.view(4).ready);
        if restarts {
            net.kill(3);
            net.start(3);
        }
        net.partition([]);
        let paid = |net: &Net| net.view(0).finalized.state.balance(ALICE).unwrap().0;
        net.until("it is paid", 30_000, |net| paid(net) == 5);
        if !restarts {
            net.pay_cut_off(3, ALICE, 1);
            net.until("a later one is paid", 30_000, |net| paid(net) == 6);
        }
        assert!(related(&net, 3, Relation::Upstream).is_empty());
    }
}

#[test]
fn a_follower_stays_with_an_upstream_that_takes_its_used_nonces_slowly() {
    let mut net = Net::with(1, 1, |params, settings| {
        (params.ordinary_units, settings.checkpoint_blocks) = (Units(70_000), 2);
        settings.sync_gap_blocks = 1;
    });
    net.partition([1]);
    let transfers = net.transfers(ALICE, 2_500);
    for at in [1, 0] {
        assert!(net.submit(at, transfers.clone()).iter().all(Result::is_ok));
    }
    net.run_slots(40);
    net.partition([]);
    net.until_paid(ALICE, 2_500);
    net.until("it owes nothing", 300_000, |net| {
        assert_eq!(related(net, 1, Relation::Upstream), [0]);
        net.view(1).counters.pool_transactions == 0
    });
}

#[test]
fn a_leader_whose_votes_come_back_before_its_batches_proposes_nothing_that_was_cancelled_meanwhile()
{
    for turn in 0..8 {
        let mut net = Net::new(4, 0);
        net.kill(3);
        net.run_slots(4 + turn);
        net.mid_slot();
        net.tamper = Some(Box::new(|from, to, it| (from != 2 && to != 2).then_some(it)));
        net.run_ms(2_000);
        let payment = net.transfers(ALICE, 1).remove(0);
        let cancel = net.sign(Action::Cancel { nonce: payment.body().nonce });
        assert!(matches!(net.submit(2, vec![payment])[..], [Err(Refusal::Unshared { .. })]));
        assert_eq!(net.submit(0, vec![cancel]), [Ok(())]);
        net.run_ms(2_000);
        net.tamper = Some(Box::new(|from, to, it| {
            (from != 2 && to != 2 || it.lane() != Lane::Batches).then_some(it)
        }));
        net.run_ms(3_000);
        net.tamper = None;
        net.until("both have ended", 30_000, |net| {
            net.views().all(|it| it.counters.pool_transactions == 0)
        });
        net.run_slots(2);
        net.until_paid(ALICE, 0);
    }
}

#[test]
fn a_cancel_wins_though_every_node_that_runs_has_restarted_in_the_halt() {
    let mut lost = Vec::new();
    for (slots, follower_restarts) in (0..4).flat_map(|slots| [(slots, false), (slots, true)]) {
        let mut net = Net::new(4, 1);
        net.run_slots(4 + slots);
        net.mid_slot();
        (2..4).for_each(|at| net.kill(at));
        net.run_slots(10);
        let payment = net.transfers(ALICE, 1).remove(0);
        let cancel = net.sign(Action::Cancel { nonce: payment.body().nonce });
        let ids = [payment.id(), cancel.id()];
        assert_eq!(net.submit(0, vec![payment]), [Ok(())]);
        (0..2).for_each(|at| net.kill(at));
        assert_eq!(net.submit(4, vec![cancel]), [Ok(())]);
        if follower_restarts {
            net.kill(4);
            net.start(4);
        }
        (0..2).for_each(|at| net.start(at));
        net.run_ms(12_000);
        net.kill(4);
        (2..4).for_each(|at| net.start(at));
        net.until("the payment has ended", 30_000, |net| net.audit.is_final(ids[0]));
        net.run_slots(2);
        let paid = net.view(0).finalized.state.balance(ALICE).unwrap();
        lost.extend((paid.0 > 0).then_some((slots, follower_restarts)));
    }
    assert_eq!(lost, []);
}

#[test]
fn a_follower_on_a_snapshot_shows_nothing_until_it_has_caught_up_though_the_halt_goes_on() {
    let mut net = Net::new(4, 1);
    net.run_slots(10);
    let snapshot = net.nodes[4].disk.snapshot();
    net.run_slots(3);
    net.mid_slot();
    let shown = net.final_height(4);
    (0..5).for_each(|at| net.kill(at));
    net.replace_disk(4, snapshot);
    for (starts, is_readable) in [(4, false), (0, true)] {
        net.start(starts);
        for _ in 0..1_500 {
            net.run_ms(10);
            assert!(!net.view(4).is_readable() || net.final_height(4) >= shown);
        }
        assert_eq!(net.view(4).is_readable(), is_readable);
    }
}

#[test]
fn a_follower_that_starts_alone_shows_its_disk_on_its_operators_word() {
    let mut net = Net::new(4, 1);
    net.run_slots(10);
    (0..5).for_each(|at| net.kill(at));
    net.nodes[4].config.serves_stale = true;
    net.start(4);
    net.until("it is readable", 10_000, |net| net.view(4).is_readable());
}

#[test]
fn a_cancel_that_one_other_producer_holds_wins_though_its_own_is_dead_or_out_of_reach() {
    let mut lost = Vec::new();
    for (slots, dies) in (0..4).flat_map(|slots| [(slots, true), (slots, false)]) {
        let mut net = Net::new(4, 1);
        net.run_slots(4 + slots);
        net.mid_slot();
        (2..4).for_each(|at| net.kill(at));
        net.run_slots(10);
        let payment = net.transfers(ALICE, 1).remove(0);
        let (cancel, id) = (net.sign(Action::Cancel { nonce: payment.body().nonce }), payment.id());
        assert_eq!(net.submit(if dies { 1 } else { 4 }, vec![payment]), [Ok(())]);
        assert_eq!(net.submit(0, vec![cancel]), [Ok(())]);
        net.run_slots(4);
        if dies {
            net.kill(0);
        } else {
            let is_cut = |a, b| a == 0 && (2..4).contains(&b);
            net.tamper = Some(Box::new(move |from, to, it| {
                (!is_cut(from, to) && !is_cut(to, from)).then_some(it)
            }));
        }
        (2..4).for_each(|at| net.start(at));
        net.until("the payment has ended", 30_000, |net| net.audit.is_final(id));
        net.run_slots(2);
        let paid = net.view(1).finalized.state.balance(ALICE).unwrap();
        lost.extend((paid.0 > 0).then_some((slots, dies)));
    }
    assert_eq!(lost, []);
}

#[test]
fn cancels_in_anothers_name_are_taken_only_while_it_is_not_heard_and_only_two_blocks_of_them() {
    let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(100_000));
    net.kill(3);
    net.run_slots(4);
    let mut is_taken = |author| {
        let cancels = (0..50).map(|_| net.sign(Action::Cancel { nonce: Nonce(1 << 40) })).collect();
        let batch = HeldBatch::new(Batch::new(ProducerId(author), BatchKind::Cancels, cancels));
        let before = net.view(0).counters.held_batch_bytes;
        net.deliver(1, 0, Message::Batches(vec![batch]));
        net.view(0).counters.held_batch_bytes > before
    };
    assert_eq!([0, 2].map(&mut is_taken), [false, false]);
    assert_eq!((0..30).filter(|_| is_taken(3)).count(), 2 * 100_000 / (50 * 233));
}

#[test]
fn nobody_passes_on_the_cancels_of_an_author_that_the_asker_hears() {
    let mut net = Net::new(7, 0);
    net.run_slots(4);
    (3..7).for_each(|at| net.kill(at));
    net.run_slots(10);
    let cancel = net.sign(Action::Cancel { nonce: Nonce(1 << 40) });
    assert_eq!(net.submit(0, vec![cancel]), [Ok(())]);
    net.run_slots(4);
    let passed_on = Arc::new(AtomicUsize::new(0));
    let count = passed_on.clone();
    net.tamper = Some(Box::new(move |from, _, message| {
        count.fetch_add(usize::from(from == 1 && matches!(message, Message::Batches(_))), Relaxed);
        Some(message)
    }));
    for (unheard, expected) in [(3, 0), (0, 1)] {
        let unheard = [ProducerId(unheard)].into();
        net.deliver(2, 1, Message::Flush { asked_ms: 0, unheard });
        net.run_slots(4);
        assert_eq!(passed_on.load(Relaxed), expected);
    }
}

/// Has each of `followers` accept a cancel, and waits until producer 0 has them all after `then`.
fn cancel_through(net: &mut Net, followers: Range<usize>, limit_ms: u64, then: impl Fn(&mut Net)) {
    let ids = Vec::from_iter(followers.map(|at| {
        let cancel = net.sign(Action::Cancel { nonce: Nonce(1_000 + at as u64) });
        assert_eq!(net.submit(at, vec![cancel.clone()]), [Ok(())]);
        cancel.id()
    }));
    then(net);
    net.until("the producer has them", limit_ms, |net| {
        ids.iter().all(|&id| net.replica(0).pool().contains(id))
    });
}

#[test]
fn in_a_halt_a_follower_finds_the_last_producer_by_the_addresses_that_it_has_learnt() {
    let mut net = Net::new(20, 1);
    net.run_slots(10);
    net.kill(20);
    net.nodes[20].config.seeds = vec!["1".into()];
    net.start(20);
    net.until("it is ready", 10_000, |net| net.view(20).ready);
    (0..20).for_each(|at| net.kill(at));
    net.run_ms(10_000);
    net.start(0);
    net.hand(20, Event::Addresses((0..20).map(|at| at.to_string()).collect()));
    cancel_through(&mut net, 20..21, 3_000, |_| {});
}

#[test]
fn in_a_halt_more_followers_than_a_producer_has_room_for_all_get_their_cancels_through() {
    for can_be_dialled in [true, false] {
        let mut net = Net::new(4, 70);
        net.run_slots(10);
        (0..4).for_each(|at| net.kill(at));
        net.run_ms(5_000);
        cancel_through(&mut net, 4..74, 20_000, |net| {
            (4..74).for_each(|at| net.kill(at));
            net.start(0);
            for at in 4..74 {
                net.nodes[at].config.advertise.take_if(|_| !can_be_dialled);
                net.start(at);
            }
        });
    }
}

#[test]
fn a_producer_that_is_slow_to_read_a_flush_is_not_buried_in_further_ones() {
    let mut net = Net::new(4, 0);
    net.run_slots(4);
    (2..4).for_each(|at| net.kill(at));
    for number in 0..1_000 {
        let cancel = net.sign(Action::Cancel { nonce: Nonce((1 << 40) + number) });
        assert_eq!(net.submit(0, vec![cancel]), [Ok(())]);
        net.run_ms(SLOT_MS);
    }
    let sent = Rc::new(Cell::new((0, 0)));
    let count = sent.clone();
    net.tamper = Some(Box::new(move |from, to, message| {
        if let (0, 2, Message::Batches(batches)) = (from, to, &message) {
            count.set((count.get().0 + 1, count.get().1 + batches.len()));
        }
        (!matches!(message, Message::Flushed(_))).then_some(message)
    }));
    net.start(2);
    net.run_ms(10_000);
    let (messages, batches) = sent.get();
    assert!(messages < 200 && batches < 15_000, "{messages} messages, {batches} batches");
}
