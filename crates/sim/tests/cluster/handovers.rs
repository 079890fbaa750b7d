//! Faults at the moment when one committee hands over to the next.

use marrowgate_consensus as consensus;
use marrowgate_disk::MemDisk;
use marrowgate_replica::{Activity, ArchiveMessage, Event, Message, Relation, Status, Supply};
use marrowgate_types::{Address, Change, Params, Rules};

use crate::ALICE;
use crate::archive::recall_all;
use crate::net::Net;

/// Lets no block of a later epoch than the first be proposed.
pub(crate) fn hold_back_the_next_epoch(net: &mut Net) {
    net.tamper = Some(Box::new(|_, _, message| match &message {
        Message::Consensus(consensus::Message::Proposal(it)) if it.block.round.epoch() > 0 => None,
        _ => Some(message),
    }));
}

#[test]
fn a_handover_that_is_in_no_block_outlasts_a_blackout_and_a_lost_disk() {
    let mut net = Net::set_up(4, 0, |setup| (setup.seats_change, setup.seeds) = (true, 4));
    net.run_slots(4);
    // Producer 0 leads the new epoch's first round, so no other disk gets a block with the handover.
    hold_back_the_next_epoch(&mut net);
    net.approve(&Change::Steward(Address([7; 32])), 1);
    net.until("all have entered", 30_000, |net| net.views().all(|it| it.round.epoch() == 1));
    (0..4).for_each(|at| net.cut_power(at));
    net.replace_disk(0, MemDisk::new());
    net.tamper = None;
    (0..4).for_each(|at| net.start(at));
    net.until("the new epoch is final", 60_000, |net| net.final_state().epoch().number == 1);
}

#[test]
fn one_disk_shows_that_a_handover_is_over_after_a_blackout_that_loses_the_other_two() {
    let mut net = Net::set_up(3, 0, |setup| (setup.seats_change, setup.seeds) = (true, 3));
    net.run_slots(4);
    let removal = net.unseat(2);
    net.approve(&removal, 0);
    net.until("the removal", 60_000, |net| net.view(0).finalized.block.round.epoch() == 1);
    let height = net.confirmed_height(0) + 3;
    (0..3).for_each(|at| net.cut_power(at));
    // The old committee could now give no recovery its two witnesses.
    (1..3).for_each(|at| net.replace_disk(at, MemDisk::new()));
    (0..3).for_each(|at| net.start(at));
    net.until("blocks are final", 60_000, |net| (0..2).all(|at| net.final_height(at) >= height));
}

/// Four founders seat the `newcomers` and remove the `leavers`. Nobody then rebuilds a piece until the
/// `wiped` have lost their disks.
fn rebuild_from_leavers(newcomers: usize, leavers: &[usize], wiped: &[usize]) {
    let mut net = Net::set_up(4, newcomers, |setup| {
        (setup.seats_change, setup.seeds, setup.segment_blocks) = (true, 4, 4);
        (setup.settings.keep_blocks, setup.settings.checkpoint_blocks) = (Some(1), 2);
    });
    let make = |net: &mut Net, change| {
        let epoch = net.final_state().epoch().number;
        net.approve(&change, 0);
        net.until(&format!("{change:?}"), 30_000, |net| net.final_state().epoch().number > epoch);
    };
    let has_share = |net: &Net, at| net.view(at).history.sealed.contains(1);
    net.run_slots(24);
    for at in 4..4 + newcomers {
        let seat = net.next_seat().unwrap();
        // Further approvals count only once the newcomer has answered the first.
        net.approve(&seat, 0);
        net.run_slots(8);
        make(&mut net, seat);
        net.until("its share", 60_000, |net| has_share(net, at));
        // It must not rebuild from what it still has in memory.
        net.run_slots(16);
        net.kill(at);
        net.start(at);
    }
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Archive(ArchiveMessage::Answer(_, Supply::Pieces(_) | Supply::Whole(_))) => None,
        // An heir that owned up to lacking its pieces would have the others fetch spares first.
        Message::Status(mut status) => {
            status.is_rebuilding = false;
            Some(Message::Status(status))
        }
        _ => Some(message),
    }));
    for &at in leavers {
        net.run_slots(8);
        let removal = net.unseat(at);
        make(&mut net, removal);
    }
    for &at in wiped {
        net.replace_disk(at, MemDisk::new());
        net.start(at);
        net.until("it votes", 60_000, |net| net.view(at).voting);
        net.run_slots(8);
    }
    net.tamper = None;
    net.until("they have rebuilt", 300_000, |net| wiped.iter().all(|&at| has_share(net, at)));
    leavers.iter().for_each(|&at| net.kill(at));
    recall_all(&mut net, 0, 4);
}

#[test]
fn a_leaver_gives_its_pieces_when_those_who_stay_have_too_few() {
    rebuild_from_leavers(0, &[3], &[1, 2]);
}

#[test]
fn a_leaver_gives_its_pieces_when_those_who_stay_all_have_the_same() {
    rebuild_from_leavers(1, &[1, 2], &[3]);
}

#[test]
fn a_removal_waits_while_it_would_leave_one_copy_of_the_blocks_that_a_producer_has_skipped() {
    for (producers, waits) in [(3, true), (4, false)] {
        let mut net = Net::set_up(producers, 0, |setup| {
            (setup.seats_change, setup.seeds, setup.segment_blocks) = (true, producers, 48);
            (setup.settings.sync_gap_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        });
        net.run_slots(2);
        net.kill(1);
        net.run_slots(16);
        net.start(1);
        net.run_slots(6);
        assert!(!net.view(1).history.blocks.contains(6));
        let removal = net.unseat(2);
        net.approve(&removal, 0);
        net.until("the removal", 60_000, |net| net.final_state().epoch().number == 1);
        assert_eq!(net.final_height(0) > 48, waits);
    }
}

/// Lets `ms` pass, in which node `at` must never be current without block `height`.
fn is_never_current_below(net: &mut Net, at: usize, height: u64, ms: u64) {
    let is_wrong = net.run_until(ms, |cluster| {
        let view = cluster.view(at);
        view.activity == Activity::Current && view.confirmed.block.height.0 < height
    });
    assert!(!is_wrong.unwrap(), "node {at} lacks block {height}:{}", net.describe());
}

#[test]
fn a_leaver_does_not_take_the_word_of_one_former_colleague_for_that_of_an_upstream() {
    for delay_ms in (0..100).step_by(10) {
        let mut net = Net::set_up(7, 0, |setup| (setup.seats_change, setup.seeds) = (true, 7));
        net.run_slots(4);
        net.mid_slot();
        net.partition([5, 6]);
        let removal = net.unseat(6);
        net.approve(&removal, 0);
        net.until("the removal", 30_000, |net| net.final_state().epoch().number == 1);
        let height = net.confirmed_height(0);
        net.run_ms(3_100);
        net.weather.delay_ms = delay_ms;
        // It learns of its removal well before it has the blocks.
        net.tamper = Some(Box::new(|_, to, message| {
            (to != 6 || !matches!(message, Message::Reply { .. })).then_some(message)
        }));
        net.partition([]);
        is_never_current_below(&mut net, 6, height, 2_000);
        assert_eq!(net.view(6).producer, None);
        net.tamper = None;
        net.until("it follows", 30_000, |net| net.view(6).activity == Activity::Current);
    }
}

#[test]
fn a_leaver_counts_towards_no_majority_that_vouches_for_being_current() {
    let mut net = Net::set_up(4, 0, |setup| (setup.seats_change, setup.seeds) = (true, 4));
    net.run_slots(4);
    hold_back_the_next_epoch(&mut net);
    let removal = net.unseat(3);
    net.approve(&removal, 0);
    let knows = |net: &Net, at| net.replica(at).committees().latest().epoch() == 1;
    net.until("all know of it", 30_000, |net| {
        (0..4).all(|at| knows(net, at)) && (0..3).all(|at| net.view(at).round.epoch() == 1)
    });
    net.tamper = None;
    // Each side has two producers, and only the first has two of the three who stay.
    net.partition([2, 3]);
    let height = net.confirmed_height(2) + 2;
    net.until("they go on", 60_000, |net| net.confirmed_height(0) >= height);
    net.run_ms(3_100);
    [2, 3].into_iter().for_each(|at| is_never_current_below(&mut net, at, height, 2_000));
    assert_eq!(net.view(0).activity, Activity::Current);
}

#[test]
fn a_newcomer_gets_its_seat_however_long_blocks_take() {
    for block_time_ms in [2_000, 12_000, 20_000, 29_000, 31_000, 45_000, 60_000] {
        let mut net = Net::set_up(2, 1, |setup| (setup.seats_change, setup.seeds) = (true, 2));
        let params = Params { block_time_ms, ..net.final_state().epoch().params.clone() };
        net.approve(&Change::Params(params.into()), 0);
        net.until("slow blocks", 300_000, |net| net.final_state().epoch().number == 1);
        let seat = net.next_seat().unwrap();
        net.approve(&seat, 0);
        net.run_ms(3 * block_time_ms);
        net.approve(&seat, 0);
        net.until("its seat", 8 * block_time_ms, |net| net.final_state().epoch().number == 2);
    }
}

/// Only a chain that 0.5.0 may have run can have two branches on one timeline.
fn of_an_earlier_release() -> Net {
    Net::set_up(4, 1, |setup| {
        (setup.seats_change, setup.seeds, setup.rules) = (true, 4, Rules::FIFTH);
    })
}

/// What a node would show whose chain has the same genesis, but has had a change after 40 blocks.
fn change_of_another_branch() -> Message {
    let mut net = of_an_earlier_release();
    net.run_slots(40);
    net.approve(&Change::Steward(Address([7; 32])), 1);
    net.until("the change", 60_000, |net| net.final_state().epoch().number == 1);
    let handovers = vec![net.final_state().handover(1).unwrap().unwrap().into()];
    Message::Handovers { handovers, settled: None }
}

#[test]
fn producers_that_make_blocks_final_take_no_change_of_another_branch() {
    let lost = change_of_another_branch();
    // From a producer, before and after its height, and from a follower to a producer that has just started.
    for (from, slots) in [(3, 4), (3, 60), (4, 4)] {
        let mut net = of_an_earlier_release();
        net.pay(0, ALICE, 1);
        net.run_slots(slots);
        if from == 4 {
            net.replace_disk(0, MemDisk::new());
            net.start(0);
            let peer = net.peer(from);
            net.hand(
                0,
                Event::Connected {
                    peer,
                    version: marrowgate_replica::Version::LATEST,
                    dialled: None,
                },
            );
        }
        net.deliver(from, 0, lost.clone());
        net.run_slots(20);
        assert_eq!(net.replica(0).committees().latest().epoch(), 0);
        net.pay(0, ALICE, 1);
        net.until_paid(ALICE, 2);
    }
}

#[test]
fn emptied_producers_take_a_followers_blocks_though_half_the_founders_have_left() {
    let mut net = Net::set_up(4, 1, |setup| (setup.seats_change, setup.seeds) = (true, 4));
    net.run_slots(4);
    for (leaver, epoch) in [(3, 1), (2, 2)] {
        let removal = net.unseat(leaver);
        net.approve(&removal, 0);
        net.until("the removal", 60_000, |net| net.final_state().epoch().number == epoch);
        net.run_slots(8);
    }
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
    net.mid_slot();
    (0..4).for_each(|at| net.kill(at));
    (0..2).for_each(|at| net.replace_disk(at, MemDisk::new()));
    net.restart_chain(0..2);
    net.until("they vote", 120_000, |net| (0..2).all(|at| net.view(at).voting));
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 2);
}

#[test]
fn a_follower_shows_no_change_to_a_producer_of_another_branch_and_does_not_stop_for_it() {
    for (is_other, seeks_chain) in [(false, false), (true, false), (true, true)] {
        let (mut net, mut other) = (of_an_earlier_release(), of_an_earlier_release());
        if is_other {
            other.pay(0, ALICE, 1);
        }
        other.run_slots(4);
        net.run_slots(8);
        net.approve(&Change::Steward(Address([7; 32])), 1);
        net.until("the change", 60_000, |net| net.view(4).finalized.block.round.epoch() == 1);
        net.run_slots(4);
        net.mid_slot();
        let peers = net.view(4).peers;
        let upstream = peers.iter().find(|it| it.relation == Relation::Upstream).unwrap().peer;
        let from = (0..4).find(|&at| net.peer(at) == upstream).unwrap();
        let certificates = other.view(0).finalized.certificate.into_iter().collect();
        let proofs = consensus::Message::Proofs { entry: None, certificates };
        let is_shown = std::rc::Rc::new(std::cell::Cell::new(false));
        let note = is_shown.clone();
        net.tamper = Some(Box::new(move |sender, to, message| match message {
            Message::Handovers { .. } if (sender, to) == (4, from) => {
                note.set(true);
                None
            }
            Message::Status(status) if (sender, to) == (from, 4) => {
                Some(Message::Status(Status { epoch: 0, seeks_chain, ..status }))
            }
            _ => Some(message),
        }));
        net.deliver(from, 4, Message::Consensus(proofs));
        net.run_slots(8);
        assert_eq!(is_shown.get(), !is_other);
    }
}
