//! Faults at the moment when one committee hands over to the next.

use marrowgate_consensus as consensus;
use marrowgate_disk::MemDisk;
use marrowgate_replica::{ArchiveMessage, Message, Supply};
use marrowgate_types::{Address, Change};

use crate::archive::recall_all;
use crate::net::Net;

#[test]
fn a_handover_that_is_in_no_block_outlasts_a_blackout_and_a_lost_disk() {
    let mut net = Net::set_up(4, 0, |setup| (setup.seats_change, setup.seeds) = (true, 4));
    net.run_slots(4);
    // Producer 0 leads the new epoch's first round, so no other disk gets a block with the handover.
    net.tamper = Some(Box::new(|_, _, message| match &message {
        Message::Consensus(consensus::Message::Proposal(it)) if it.block.round.epoch() > 0 => None,
        _ => Some(message),
    }));
    net.approve(&Change::Steward(Address([7; 32])), 1);
    net.until("all have entered", 30_000, |net| net.views().all(|it| it.round.epoch() == 1));
    (0..4).for_each(|at| net.cut_power(at));
    net.replace_disk(0, MemDisk::new());
    net.tamper = None;
    (0..4).for_each(|at| net.start(at));
    net.until("the new epoch is final", 60_000, |net| net.final_state().epoch().number == 1);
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
    net.tamper = Some(Box::new(|_, _, message| match &message {
        Message::Archive(ArchiveMessage::Answer(_, Supply::Pieces(_) | Supply::Whole(_))) => None,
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
