//! Producers that withhold, lie or disagree.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use marrowgate_consensus::{Message as Consensus, Proposal};
use marrowgate_disk::Disk;
use marrowgate_replica::{Halt, Message, Request, Response, Update};
use marrowgate_types::{
    Block, BlockRef, Certificate, Continuation, Hash, Height, Phase, ProducerId, Round, Rules,
    TxId, Units, Vote,
};

use crate::ALICE;
use crate::net::{Net, SLOT_MS, key};

/// A certificate that the first three producers sign, whatever the rules say.
pub(crate) fn forge(net: &Net, phase: Phase, block: BlockRef) -> Arc<Certificate> {
    let sign =
        |id| Vote::sign(net.genesis.chain(), phase, block, ProducerId(id), &key("node", id.into()));
    let signatures = (0..net.committee().quorum(phase) as u16)
        .map(sign)
        .map(|vote| (vote.voter, vote.signature));
    Arc::new(Certificate::new(phase, block, signatures))
}

/// An empty child of the follower's confirmed block, with the root that it leads to.
fn empty_child(net: &Net, follower: usize, round: Round) -> (Arc<Block>, BlockRef) {
    let (tip, ledger) = (net.view(follower).confirmed, net.replica(follower).ledger());
    let time = tip.state.next_slot_start().after_ms(1);
    let (height, parent, producer) = (tip.block.height.next(), tip.block.hash, ProducerId(0));
    let block = Block {
        rules: Rules::CURRENT,
        extensions: 0,
        planned: 0,
        handover: None,
        round,
        height,
        parent,
        time,
        producer,
        continuations: vec![],
        batches: vec![],
    };
    let (state, _) =
        ledger.finish_block(&ledger.begin_block(&tip.state).unwrap(), time, []).unwrap();
    let reference = block.reference(state.root());
    (Arc::new(block), reference)
}

#[test]
fn an_author_who_sends_batches_to_one_producer_only_delays_no_block() {
    let mut net = Net::new(4, 0);
    net.tamper = Some(Box::new(|from, to, message| {
        let data = matches!(message, Message::Batches(_) | Message::Reply { .. });
        (from != 3 || to == 0 || !data).then_some(message)
    }));
    net.mid_slot();
    let before = net.final_height(1);
    for _ in 0..20 {
        net.pay(3, ALICE, 5);
        net.mid_slot();
        net.run_ms(SLOT_MS / 4);
    }
    assert!(net.final_height(1) >= before + 19, "{}", net.final_height(1) - before);
    net.until_paid(ALICE, 100);
    assert!(net.view(1).counters.fetched_batches > 0);
}

#[test]
fn a_block_with_a_forged_continuation_gets_no_vote() {
    let mut net = Net::new(4, 0);
    net.tamper = Some(Box::new(|from, _, message| match message {
        Message::Consensus(Consensus::Proposal(proposal)) if from == 3 => {
            let mut block = Block::clone(&proposal.block);
            let (computation, units, before) = (TxId::ZERO, Units(250), Hash::ZERO);
            block.continuations.push(Continuation {
                computation,
                step: 1,
                units,
                before,
                after: None,
            });
            let proposal = Proposal { block: Arc::new(block), ..Proposal::clone(&proposal) };
            Some(Message::Consensus(Consensus::Proposal(Arc::new(proposal))))
        }
        other => Some(other),
    }));
    let from = net.confirmed_height(0) + 2;
    net.run_slots(30);
    let log = net.replica(0).block_log();
    assert!(net.final_height(0) >= from + 15);
    for height in from..net.final_height(0) {
        assert_ne!(log.summary(Height(height)).unwrap().unwrap().block.producer, ProducerId(3));
    }
    assert!(net.view(3).counters.missed_turns > 0);
}

#[test]
fn transactions_of_an_abandoned_block_are_sent_again_even_after_a_restart() {
    // The follower either acknowledged the transfer, or only saw it in the block.
    for (door, restart) in [(4, false), (4, true), (0, false), (0, true)] {
        let mut net = Net::new(4, 1);
        net.pay(4, key("client", 1).address(), 1);
        net.until_paid(key("client", 1).address(), 1);
        if !restart {
            // Damage to a record that is no longer needed must not hide those that follow it.
            net.nodes[4].disk.spoil(&net.files(4, "inbox-")[0], 40);
        }
        net.mid_slot();
        (0..3).for_each(|node| net.audit.may_vote_twice(node));
        let (rival, reference) = empty_child(&net, 4, Round(1_000));
        net.tamper = Some(Box::new(|_, _, message| match &message {
            Message::Certified { certificate, .. } if certificate.phase == Phase::Finalize => None,
            _ => Some(message),
        }));
        let transfer = net.transfers(ALICE, 1).remove(0);
        assert_eq!(net.submit(door, vec![transfer.clone()]), [Ok(())]);
        net.run_slots(10);
        assert!(!net.replica(4).pool().contains(transfer.id()));
        net.partition([4]);

        let certificate = forge(&net, Phase::Confirm, reference);
        net.inject(4, Message::Certified { certificate, block: Some(rival) });
        net.run_ms(50);
        let above = Height(reference.height.0 - 1);
        assert!(
            net.updates(4)
                .iter()
                .any(|it| matches!(it, Update::Abandoned { above: at } if *at == above))
        );
        if restart {
            net.kill(4);
            net.start(4);
            net.run_ms(50);
        }
        assert_eq!(net.view(4).confirmed.block, reference);
        assert_eq!(net.view(4).confirmed.state.balance(ALICE).unwrap().0, 0);
        assert_eq!(*net.replica(4).block_log().heights().end(), reference.height);
        assert!(net.replica(4).pool().contains(transfer.id()));

        // A final block wins over any confirmed one, whatever its round.
        net.tamper = None;
        net.partition([]);
        net.until_paid(ALICE, 1);
        net.until("the pool is empty", 5_000, |net| !net.replica(4).pool().contains(transfer.id()));
    }
}

#[test]
fn a_restart_keeps_a_final_block_that_lies_between_two_checkpoints() {
    let mut net = Net::with(4, 1, |_, settings| settings.checkpoint_blocks = 16);
    net.tamper = Some(Box::new(|_, _, message| match &message {
        Message::Certified { certificate, .. } if certificate.phase == Phase::Finalize => None,
        _ => Some(message),
    }));
    net.run_slots(3);
    let late = net.view(0).finalized;
    net.run_slots(20);
    assert!(net.final_height(4) < late.block.height.0 && net.view(4).counters.checkpoints > 0);
    net.inject(4, Message::Certified { certificate: late.certificate.unwrap(), block: None });
    net.until("it is final", 1_000, |net| net.view(4).finalized.block == late.block);
    net.kill(4);
    net.start(4);
    assert_eq!(net.view(4).finalized.block, late.block);
}

#[test]
fn a_node_whose_root_differs_from_a_final_blocks_stops_and_says_why() {
    let mut net = Net::new(4, 1);
    net.mid_slot();
    let (block, reference) = empty_child(&net, 4, Round(1_000));
    let certificate =
        forge(&net, Phase::Finalize, BlockRef { state_root: Hash::ZERO, ..reference });
    net.inject(4, Message::Certified { certificate, block: Some(block) });
    assert!(
        matches!(net.until_halted(4), Halt::RootDiffers { ours, .. } if ours == reference.state_root)
    );
}

#[test]
fn a_node_that_sees_two_conflicting_final_blocks_stops() {
    let mut net = Net::new(4, 1);
    net.mid_slot();
    let (block, reference) = empty_child(&net, 4, Round(1_000));
    net.run_slots(2);
    let certificate = forge(&net, Phase::Finalize, reference);
    net.inject(4, Message::Certified { certificate, block: Some(block) });
    assert!(matches!(net.until_halted(4), Halt::ConflictingFinal { .. }));
}

/// A follower that has to go back to a fork above a block which its log has lost. Its peers give it
/// no reply that is `withheld`. Returns how many states it fetched on the way.
fn state_syncs_past_damage_below_a_fork(withheld: fn(&Response, Height) -> bool) -> u64 {
    let mut net = Net::with(4, 1, |_, settings| settings.checkpoint_blocks = 32);
    net.until("a checkpoint has begun a new file", 30_000, |net| net.final_height(4) > 33);
    net.mid_slot();
    (0..3).for_each(|node| net.audit.may_vote_twice(node));
    net.tamper = Some(Box::new(|_, _, message| match &message {
        Message::Certified { certificate, .. } if certificate.phase == Phase::Finalize => None,
        _ => Some(message),
    }));
    let file = net.files(4, "blocks-").pop().unwrap();
    let end = net.nodes[4].disk.read(&file).unwrap().unwrap().len();
    let damaged = Height(net.confirmed_height(4) + 1);
    net.run_slots(4);
    net.partition([4]);
    net.nodes[4].disk.spoil(&file, end as u64 + 20);
    // A branch that only the follower sees, and long enough to push the fork's state out of memory.
    for round in (net.view(0).round.0 + 1..).take(12) {
        let (rival, reference) = empty_child(&net, 4, Round(round));
        let certificate = forge(&net, Phase::Confirm, reference);
        net.inject(4, Message::Certified { certificate, block: Some(rival) });
        net.run_ms(20);
    }
    net.tamper = Some(Box::new(move |_, _, message| match message {
        Message::Reply { id, response } if withheld(&response, damaged) => {
            Some(Message::Reply { id, response: Response::Nothing })
        }
        message => Some(message),
    }));
    net.partition([]);
    net.pay(0, ALICE, 3);
    net.until_paid(ALICE, 3);
    net.view(4).counters.state_syncs
}

#[test]
fn a_node_that_cannot_recompute_the_state_at_a_fork_fetches_the_damaged_block_again() {
    let is_state = |it: &Response, _| matches!(it, Response::Checkpoint { .. });
    assert_eq!(state_syncs_past_damage_below_a_fork(is_state), 0);
}

#[test]
fn a_node_that_cannot_get_the_damaged_block_below_a_fork_fetches_a_later_state() {
    let has_it = |response: &Response, damaged| matches!(response, Response::Blocks(all) if all.iter().any(|it| it.block.height == damaged));
    assert_eq!(state_syncs_past_damage_below_a_fork(has_it), 1);
}

#[test]
fn after_a_restart_a_node_can_still_show_that_an_abandoned_branch_is_dead() {
    let mut net = Net::with(4, 0, |_, settings| settings.checkpoint_blocks = 8);
    net.until("a checkpoint has been made", 30_000, |net| net.final_height(3) > 8);
    net.mid_slot();
    (0..4).for_each(|node| net.audit.may_vote_twice(node));
    let shown = Rc::new(Cell::new(0));
    let count = shown.clone();
    net.tamper = Some(Box::new(move |_, _, message| {
        if let Message::Reply { id: 77, response: Response::Blocks(headers) } = &message {
            count.set(headers.len());
        }
        None
    }));
    // The branch's rounds lie on both sides of the final block's, and it has checkpoints of its own.
    let (winner, finalized) = empty_child(&net, 3, Round(1_005));
    for round in (1_000..1_020).map(Round) {
        let (rival, reference) = empty_child(&net, 3, round);
        let certificate = forge(&net, Phase::Confirm, reference);
        net.deliver(0, 3, Message::Certified { certificate, block: Some(rival) });
        net.run_ms(20);
    }
    let BlockRef { hash, height, .. } = net.view(3).confirmed.block;
    let certificate = forge(&net, Phase::Finalize, finalized);
    net.deliver(0, 3, Message::Certified { certificate, block: Some(winner) });
    net.run_ms(50);
    assert_eq!(net.view(3).confirmed.block, finalized);
    net.kill(3);
    net.start(3);
    net.until("it has a peer", 5_000, |net| !net.view(3).peers.is_empty());
    let request = Request::Ancestors { hash, height, above: finalized.height };
    net.inject(3, Message::Ask { id: 77, request });
    net.run_ms(50);
    assert_eq!(shown.get() as u64, height.0 - finalized.height.0);
}
