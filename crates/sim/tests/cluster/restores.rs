//! What a producer shows of itself while it is behind, and two histories that meet.

use marrowgate_disk::Disk;
use marrowgate_replica::{Halt, Message, Response};
use marrowgate_sim::Checker;
use marrowgate_types::{BlockHash, Height};

use crate::ALICE;
use crate::net::Net;

#[test]
fn a_producer_is_voting_only_once_it_has_caught_up_and_voted() {
    let mut net = Net::with(4, 0, |_, settings| settings.sync_gap_blocks = 1_000);
    net.kill(3);
    net.run_slots(100);
    net.nodes[3].job_ms = 50;
    net.start(3);
    net.until("it votes", 60_000, |net| net.view(3).voting);
    assert!(net.confirmed_height(3) + 3 >= net.confirmed_height(0));
}

#[test]
fn a_producer_that_is_cut_off_stops_counting_as_voting_and_misses_each_of_its_turns() {
    let mut net = Net::new(4, 0);
    net.until("it votes", 5_000, |net| net.view(3).voting);
    let (round, missed) = (net.view(0).round.0, net.view(3).counters.missed_turns);
    net.partition([3]);
    net.run_slots(30);
    assert!(!net.view(3).voting && net.view(0).voting);
    net.partition([]);
    let turns = (net.view(0).round.0 - round) / 4;
    net.until("it votes", 60_000, |net| net.view(3).voting);
    let counted = net.view(3).counters.missed_turns - missed;
    assert!(turns >= 9 && (turns - 1..=turns + 2).contains(&counted), "{counted} of {turns}");
}

#[test]
fn a_producer_stops_when_it_is_shown_an_earlier_final_block_that_it_does_not_have() {
    let mut net = Net::new(4, 0);
    net.run_slots(20);
    // The same keys and genesis, with another history.
    let mut other = Net::new(4, 0);
    other.pay(0, marrowgate_types::Address([7; 32]), 1);
    other.run_slots(5);
    let certificates = other.view(0).finalized.certificate.into_iter().collect();
    let proofs = marrowgate_consensus::Message::Proofs { entry: None, certificates };
    net.inject(0, marrowgate_replica::Message::Consensus(proofs));
    net.run_ms(100);
    assert!(!net.view(0).ready);
    assert_eq!(net.run_until(5_000, |_| false).unwrap_err().checker, Checker::Halt);
    assert!(matches!(net.nodes[0].halt, Some(Halt::ConflictingFinal { .. })));
}

/// A follower comes back when its peers keep `keep_blocks`. While they `tamper` it must stay at its
/// last final block, and afterwards it must jump.
fn jumps_only_once_it_can_check(keep_blocks: u64, tamper: fn(Message) -> Option<Message>) {
    let mut net = Net::set_up(4, 1, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(keep_blocks), 4);
    });
    net.run_slots(10);
    net.mid_slot();
    let last = net.final_height(4);
    net.kill(4);
    net.pay(0, ALICE, 3);
    net.run_slots(60);
    net.tamper = Some(Box::new(move |_, to, it| if to == 4 { tamper(it) } else { Some(it) }));
    net.start(4);
    net.run_ms(60_000);
    assert_eq!((net.final_height(4), net.view(4).counters.state_syncs), (last, 0));
    net.tamper = None;
    net.until_paid(ALICE, 3);
    assert_eq!(net.view(4).counters.state_syncs, 1);
}

#[test]
fn a_node_never_jumps_while_a_peer_says_that_the_chain_does_not_go_on_from_its_final_block() {
    jumps_only_once_it_can_check(1, |mut message| {
        if let Message::Reply { response: Response::Checkpoint { base, .. }, .. } = &mut message {
            *base = Some(BlockHash([7; 32]));
        }
        Some(message).filter(|it| !matches!(it, Message::Archive(_)))
    });
}

#[test]
fn a_state_on_another_branch_is_declined_though_blocks_of_this_one_are_at_hand() {
    jumps_only_once_it_can_check(1_000, |mut message| {
        match &mut message {
            Message::Reply { response: Response::Checkpoint { base, .. }, .. } => {
                *base = Some(BlockHash([7; 32]));
            }
            Message::Reply { response: Response::Batches { batches, .. }, .. } => batches.clear(),
            _ => {}
        }
        Some(message)
    });
}

fn with_short_windows(producers: usize, followers: usize) -> Net {
    Net::set_up(producers, followers, |setup| {
        (setup.segment_blocks, setup.settings.checkpoint_blocks) = (4, 2);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    })
}

/// Of seven producers two are away for long, and come back when only two others are left, who have too few
/// pieces of the old blocks and have lost their files that start with `lost`. Gives the block that the first left at.
fn rejoin(lost: &str) -> (Net, Height) {
    let mut net = with_short_windows(7, 0);
    net.run_slots(10);
    net.mid_slot();
    let last = Height(net.final_height(5));
    [5, 6].into_iter().for_each(|node| net.kill(node));
    net.run_slots(700);
    net.mid_slot();
    (2..5).for_each(|node| net.kill(node));
    for node in 0..2 {
        net.files(node, lost).iter().for_each(|name| net.nodes[node].disk.remove(name).unwrap());
    }
    net.tamper =
        Some(Box::new(|_, _, it| Some(it).filter(|it| !matches!(it, Message::Archive(_)))));
    let before = net.confirmed_height(0);
    [5, 6].into_iter().for_each(|node| net.start(node));
    net.until("blocks come", 60_000, |net| net.confirmed_height(5) > before + 10);
    (net, last)
}

#[test]
fn any_one_peer_can_show_that_the_chain_goes_on_from_a_block_that_it_has_deleted() {
    let (net, _) = rejoin("nothing");
    assert_eq!(net.files(5, "aside-"), [""; 0]);
}

#[test]
fn where_nobody_can_show_that_a_node_fetches_a_state_and_keeps_its_blocks() {
    let (mut net, last) = rejoin("hashes-");
    assert_eq!(net.files(5, "aside-"), [""; 0]);
    assert!(net.replica(5).block_log().hash(last).is_some());
    assert!(!net.files(5, "piece-000000000").is_empty());
    net.tamper = None;
    net.crash(5);
    (2..6).for_each(|node| net.start(node));
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
    net.until("it has its share", 600_000, |net| net.view(5).history.lacking_segments == 0);
}
