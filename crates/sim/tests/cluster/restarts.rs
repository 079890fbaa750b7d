//! Restarts: what each step refuses, and nodes of a lost branch beside the timeline that stands.

use marrowgate_consensus::Message::Proposal;
use marrowgate_disk::MemDisk;
use marrowgate_replica::restart::{Card, Choices, RestartError};
use marrowgate_replica::{Hindrance, Message};
use marrowgate_sim::Seen;
use marrowgate_types::{Address, Change, Lineage};

use crate::ALICE;
use crate::net::Net;

const MAY_LOSE: Choices = Choices { without: Vec::new(), may_lose_blocks: true, timeline: None };

fn net(producers: usize, followers: usize) -> Net {
    let mut net = Net::set_up(producers, followers, |setup| {
        (setup.seats_change, setup.has_marks) = (true, true);
        setup.seeds = producers + followers;
    });
    net.run_slots(4);
    net
}

fn cards(net: &mut Net, nodes: impl IntoIterator<Item = usize>) -> Vec<Card> {
    nodes.into_iter().map(|at| net.card(at).unwrap()).collect()
}

fn without(net: &Net, gone: &[usize]) -> Choices {
    let without = gone.iter().map(|&at| net.nodes[at].config.key.address()).collect();
    Choices { without, ..Choices::default() }
}

/// Says whether the node can vote at once.
fn join_and_start(net: &mut Net, at: usize, file: &Lineage) -> bool {
    let votes = net.join(at, file).unwrap().votes;
    net.start(at);
    votes
}

fn make_change(net: &mut Net, change: &Change, via: usize) {
    let epoch = net.final_state().epoch().number;
    // Further approvals of a seat count only once the newcomer has answered the first.
    net.approve(change, via);
    net.run_slots(8);
    net.approve(change, via);
    net.until("the change", 60_000, |net| net.final_state().epoch().number > epoch);
    net.run_slots(8);
}

/// Loses producers, and has the rest confirm the payment that makes `balance`, which they cannot make final.
fn lose(net: &mut Net, gone: &[usize], balance: u128) {
    gone.iter().for_each(|&at| net.crash(at));
    net.pay(0, ALICE, 1);
    net.run_slots(30);
    let view = net.view(0);
    let balances = [view.confirmed, view.finalized].map(|it| it.state.balance(ALICE).unwrap().0);
    assert_eq!(balances, [balance, balance - 1]);
}

#[test]
fn two_restarts_in_a_row_keep_what_was_confirmed_before_each() {
    let mut net = net(9, 1);
    net.kill(9);
    lose(&mut net, &[5, 6, 7, 8], 1);
    assert!(net.restart_chain(0..5).is_lossless);
    net.until_paid(ALICE, 1);
    lose(&mut net, &[3, 4], 2);
    let second = net.restart_chain(0..3);
    net.until_paid(ALICE, 2);
    assert!(second.is_lossless && net.final_state().epoch().committee.size() == 3);

    // A follower that has slept through both needs only the last file, and a wiped producer recovers.
    net.replace_disk(2, MemDisk::new());
    assert_eq!([2, 9].map(|at| join_and_start(&mut net, at, &second.lineage)), [false; 2]);
    net.until("both are back", 60_000, |net| net.view(2).voting && net.view(9).ready);
    net.pay_when_ready(9);
}

#[test]
fn a_timeline_that_has_made_no_block_cannot_vouch_for_the_one_before() {
    let mut net = net(5, 0);
    assert!(net.restart(&[0, 1, 2], false).unwrap().is_lossless);
    let cards = cards(&mut net, 0..3);
    let choices = without(&net, &[3, 4]);
    assert!(matches!(net.assemble(&cards, &choices), Err(RestartError::MayLoseBlocks { .. })));
}

#[test]
fn a_producer_that_lacks_the_base_is_not_ready_until_it_has_that() {
    let mut net = net(4, 0);
    net.mid_slot();
    net.kill(0);
    let held = net.final_height(1);
    net.until("one more block", 10_000, |net| net.final_height(1) > held);
    let base = net.restart(&[0, 1, 2, 3], false).unwrap().base.height.0;
    // No block of the new timeline shows it that it is behind, and it gets none of the old.
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Reply { .. } | Message::Abridged(_) | Message::Consensus(Proposal(_)) => None,
        _ => Some(message),
    }));
    (0..4).for_each(|at| net.start(at));
    net.run_slots(10);
    assert_eq!((net.confirmed_height(0), net.view(0).ready), (base - 1, false));
    net.tamper = None;
    net.pay_when_ready(0);
}

#[test]
fn cards_bind_nobody() {
    let mut net = net(5, 0);
    let (cards, wrong) = (cards(&mut net, 0..3), without(&net, &[3, 4]));
    net.assemble(&cards, &wrong).unwrap();
    (0..3).for_each(|at| net.start(at));
    let before = net.final_height(3);
    net.until("the old timeline goes on", 60_000, |net| net.final_height(0) > before + 3);
    assert!(net.restart_chain(0..5).is_lossless);
    net.pay_when_ready(0);
}

#[test]
fn a_committee_that_could_make_no_block_final_is_refused() {
    let mut net = net(5, 0);
    let cards = cards(&mut net, 0..3);
    for gone in [&[][..], &[0]] {
        let choices = without(&net, gone);
        let refusal = net.assemble(&cards, &choices);
        assert!(matches!(refusal, Err(RestartError::TooFewCards { .. })), "{refusal:?}");
    }
}

/// Two of the three would be a majority of the new committee, while the third goes on with those left out.
#[test]
fn a_lossless_restart_makes_no_block_until_a_majority_of_the_old_committee_has_joined() {
    let mut net = net(5, 0);
    let (cards, choices) = (cards(&mut net, 0..3), without(&net, &[3, 4]));
    let restart = net.assemble(&cards, &choices).unwrap();
    net.start(2);
    assert!((0..2).all(|at| join_and_start(&mut net, at, &restart.lineage)));
    net.run_slots(40);
    assert!(net.confirmed_height(2) > restart.base.height.0 + 10);
    assert_eq!(net.view(0).hindrance, Some(Hindrance::Unopened { joined: 2, needed: 3 }));
    assert!(matches!(net.join(2, &restart.lineage), Err(RestartError::UndeclaredLoss { .. })));
    // Its operator gives the later blocks up, which does not bring its card back.
    net.replace_disk(2, MemDisk::new());
    assert!(!join_and_start(&mut net, 2, &restart.lineage));
    net.run_slots(40);
    assert_eq!(net.audit.confirmed_height(), restart.base.height);
}

/// The change becomes final, and its epoch gets no block.
fn decide_and_hold_back(net: &mut Net, change: &Change) {
    crate::handovers::hold_back_the_next_epoch(net);
    net.approve(change, 0);
    net.until("it is final", 60_000, |net| net.replica(0).committees().latest().epoch() == 1);
    net.run_slots(4);
}

#[test]
fn a_restart_carries_out_a_decided_removal_unless_nobody_else_stays() {
    let mut net = net(5, 0);
    let removal = net.unseat(4);
    decide_and_hold_back(&mut net, &removal);
    let all = cards(&mut net, 0..5);
    let restart = net.assemble(&all, &Choices::default()).unwrap();
    assert!(restart.is_lossless && restart.dropped.is_none());
    assert_eq!(restart.next.ids().map(|it| it.0).collect::<Vec<_>>(), [0, 1, 2, 3]);
    let alone = Choices { may_lose_blocks: true, ..without(&net, &[0, 1, 2, 3]) };
    assert_eq!(net.assemble(&all[4..], &alone).unwrap().dropped, Some(removal));
}

#[test]
fn a_restart_drops_another_decided_change_only_if_that_is_declared() {
    let (mut net, change) = (net(4, 0), Change::Steward(ALICE));
    decide_and_hold_back(&mut net, &change);
    let all = cards(&mut net, 0..4);
    let refusal = net.assemble(&all, &Choices::default());
    assert!(matches!(refusal, Err(RestartError::DropsChange { .. })), "{refusal:?}");
    let restart = net.assemble(&all, &MAY_LOSE).unwrap();
    assert_eq!((restart.is_lossless, restart.dropped), (true, Some(change)));
}

#[test]
fn a_lossless_restart_is_refused_by_nodes_that_ran_after_the_cards_and_a_second_keeps_their_blocks()
{
    let mut net = net(4, 1);
    let early = cards(&mut net, 0..4);
    (0..4).for_each(|at| net.start(at));
    net.pay_when_ready(0);
    (0..5).for_each(|at| net.kill(at));
    let void = net.assemble(&early, &Choices::default()).unwrap().lineage;
    for at in 0..5 {
        assert!(matches!(net.join(at, &void), Err(RestartError::UndeclaredLoss { .. })));
    }
    assert!(net.restart(&[0, 1, 2, 3], false).unwrap().is_lossless);
    (0..4).for_each(|at| net.start(at));
    net.until("blocks are made", 60_000, |net| net.view(0).ready);
    assert_eq!(net.view(0).finalized.state.balance(ALICE).unwrap().0, 1);
}

#[test]
fn in_the_middle_of_a_change_a_lossless_restart_needs_a_majority_of_both_committees() {
    let mut net = net(5, 0);
    let removal = net.unseat(4);
    decide_and_hold_back(&mut net, &removal);
    let all = cards(&mut net, [0, 1, 4, 2, 3]);
    net.tamper = None;
    let choices = without(&net, &[2, 3]);
    let refused = net.assemble(&all[..3], &choices);
    assert!(matches!(refused, Err(RestartError::MayLoseBlocks { sound: 2, needed: 3, .. })));

    let file = net.assemble(&all, &Choices::default()).unwrap().lineage;
    assert_eq!([0, 1, 4].map(|at| join_and_start(&mut net, at, &file)), [true, true, false]);
    net.run_slots(10);
    assert_eq!(net.view(0).hindrance, Some(Hindrance::Unopened { joined: 2, needed: 3 }));
    assert!((2..4).all(|at| join_and_start(&mut net, at, &file)));
    net.until("it opens", 60_000, |net| net.view(0).ready);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_card_gives_one_vote_though_its_home_is_put_back_and_joins_again() {
    for bits in 0..8 {
        let [is_copy, keeps_marks, had_no_mark] = [1, 2, 4].map(|bit| bits & bit > 0);
        let mut net = net(1, 0);
        if had_no_mark {
            net.lose_marks(0);
        }
        let cards = cards(&mut net, [0]);
        let disk = if is_copy { net.nodes[0].disk.copy() } else { net.nodes[0].disk.snapshot() };
        let file = net.assemble(&cards, &MAY_LOSE).unwrap().lineage;
        assert!(join_and_start(&mut net, 0, &file));
        net.pay_when_ready(0);
        net.replace_disk(0, disk);
        net.pin(0, &Lineage::default());
        if !keeps_marks {
            net.lose_marks(0);
        }
        match net.join(0, &file) {
            Ok(joined) => assert!(!joined.votes, "{bits:03b}"),
            Err(refusal) => assert!(matches!(refusal, RestartError::MarkGone) && !is_copy),
        }
    }
}

/// It may have been a witness, though it cast no vote that a mark would show.
#[test]
fn a_start_voids_a_card() {
    let mut net = net(4, 0);
    let cards = cards(&mut net, 0..4);
    let file = net.assemble(&cards, &Choices::default()).unwrap().lineage;
    net.start(0);
    assert_eq!([0, 1].map(|at| net.join(at, &file).unwrap().votes), [false, true]);
}

#[test]
fn of_two_files_from_the_same_cards_a_node_can_vote_in_one() {
    let mut net = net(5, 0);
    let cards = cards(&mut net, 0..5);
    let [first, second] = [&[3, 4][..], &[4]].map(|gone| {
        let choices = without(&net, gone);
        net.assemble(&cards, &choices).unwrap().lineage
    });
    assert!(net.join(0, &first).unwrap().votes && !net.join(0, &second).unwrap().votes);
    assert!(!net.join(0, &first).unwrap().votes);
}

#[test]
fn a_lone_producer_that_is_rolled_back_with_its_mark_waits_if_its_backup_is_ahead() {
    let mut net = Net::new(1, 0);
    net.run_slots(4);
    let snapshot = net.nodes[0].disk.snapshot();
    net.pay_when_ready(0);
    net.run_slots(4);
    net.nodes[0].config.backed_up = Some(net.view(0).finalized.block);
    net.replace_disk(0, snapshot);
    net.start(0);
    net.run_slots(40);
    assert!(matches!(net.view(0).hindrance, Some(Hindrance::TooManyRestored { .. })));
}

/// Four founders seat node 4 and remove node 0, and are then restored to before that. They restart without
/// nodes 4 and 5, which hold the lost branch and are stopped. Also gives a backup of that branch.
fn lose_a_branch() -> (Net, Lineage, MemDisk) {
    let mut net = net(4, 2);
    let copies = Vec::from_iter((0..4).map(|at| net.nodes[at].disk.copy()));
    for change in [net.next_seat().unwrap(), net.unseat(0)] {
        make_change(&mut net, &change, 1);
    }
    net.pay(1, Address([9; 32]), 1);
    net.until_paid(Address([9; 32]), 1);
    net.run_slots(60);
    [4, 5].into_iter().for_each(|at| net.kill(at));
    copies.into_iter().enumerate().for_each(|(at, copy)| net.replace_disk(at, copy));
    let restart = net.restart_chain(0..4);
    net.pay_when_ready(0);
    let lost = net.nodes[5].disk.copy();
    (net, restart.lineage, lost)
}

#[test]
fn nodes_of_a_lost_branch_move_no_producer_whether_it_is_halted_rebuilt_or_behind() {
    let (mut net, file, _) = lose_a_branch();
    (0..4).for_each(|at| net.kill(at));
    net.replace_disk(3, MemDisk::new());
    [4, 5, 0, 3].into_iter().for_each(|at| net.start(at));
    net.run_ms(60_000);
    assert!(net.audit.counts[Seen::OtherTimeline] > 0);
    let before = net.audit.confirmed_height().0;
    [1, 2].into_iter().for_each(|at| net.start(at));
    net.until("all four vote", 60_000, |net| {
        (0..4).all(|at| net.view(at).voting && net.final_height(at) > before)
    });
    for at in [4, 5] {
        assert!(net.join(at, &file).unwrap().aside.is_some());
        net.start(at);
    }
    net.pay_when_ready(4);
    assert_eq!(net.view(4).producer, None);
}

#[test]
fn a_backup_of_a_lost_branch_is_restored_only_up_to_the_base() {
    let (mut net, file, lost) = lose_a_branch();
    net.replace_disk(1, MemDisk::new());
    let restored = net.restore(1, &lost).unwrap();
    assert!(restored.final_height <= file.restart().unwrap().base.height);
    net.start(1);
    net.until("it votes", 60_000, |net| net.view(1).voting);
}

#[test]
fn producers_on_an_abandoned_backup_are_asked_about_the_timeline_of_a_follower_that_they_have_met()
{
    let (mut net, file, lost) = lose_a_branch();
    join_and_start(&mut net, 5, &file);
    net.until_paid(ALICE, 1);
    for at in 0..4 {
        net.replace_disk(at, MemDisk::new());
        net.pin(at, &Lineage::default());
        net.restore(at, &lost).unwrap();
    }
    (0..5).for_each(|at| net.start(at));
    net.run_ms(30_000);
    let cards = cards(&mut net, 1..5);
    assert!(matches!(net.assemble(&cards, &MAY_LOSE), Err(RestartError::Rivals(_))));
}

#[test]
fn a_producer_that_slept_since_a_restart_believes_the_newcomers_and_completes_their_majority() {
    let mut net = Net::set_up(3, 2, |setup| {
        (setup.seats_change, setup.seeds, setup.segment_blocks) = (true, 3, 4);
        (setup.settings.keep_blocks, setup.settings.sync_gap_blocks) = (Some(1), 4);
    });
    net.run_slots(4);
    net.restart_chain(0..3);
    net.pay_when_ready(0);
    net.kill(0);
    for at in [3, 4] {
        let seat = net.next_seat().unwrap();
        make_change(&mut net, &seat, 1);
        net.until("it votes", 60_000, |net| net.view(at).voting);
    }
    net.run_slots(60);
    [1, 2].into_iter().for_each(|at| net.crash(at));
    let before = net.audit.confirmed_height();
    net.start(0);
    net.until("three of five confirm", 60_000, |net| net.audit.confirmed_height().0 > before.0 + 3);
}
