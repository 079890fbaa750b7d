//! Leaders send most of a long block ahead of its slot, and leave that out of the proposal.

use std::cell::RefCell;
use std::rc::Rc;

use marrowgate_consensus::Message as Consensus;
use marrowgate_replica::{Foreword, Message};
use marrowgate_sim::Setup;
use marrowgate_types::Params;

use crate::crowd::Crowd;

const PRODUCERS: usize = 16;
const SLOTS: u64 = 4;
const PACKET_BYTES: usize = 1_400;

/// The name, the size and the receiver of every message about a proposal, under an even load. Each producer
/// gets what `tell` makes of a foreword. No round may be lost.
fn proposals(tell: fn(usize, Foreword) -> Option<Foreword>) -> Vec<(&'static str, usize, usize)> {
    let mut crowd = Crowd::new(Setup { params: Params::default(), ..Setup::new(PRODUCERS, 0) }, 0);
    crowd.entrances = (0..PRODUCERS).collect();
    crowd.offer(100, 2);
    let seen = Rc::new(RefCell::new(Vec::new()));
    let record = seen.clone();
    crowd.cluster.tamper = Some(Box::new(move |_, to, message| {
        let name = match message {
            Message::Foreword(foreword) => return tell(to, foreword).map(Message::Foreword),
            Message::Consensus(Consensus::Proposal(_)) => "whole",
            Message::Abridged(_) | Message::Remainder(_) => message.name(),
            _ => return Some(message),
        };
        record.borrow_mut().push((name, message.packet().bytes.len(), to));
        Some(message)
    }));
    let record = crowd.offer(100, 2 * SLOTS);
    assert!(record.blocks >= SLOTS && record.longest_gap_ms < 2_200, "{record:?}");
    let heights = Vec::from_iter(crowd.cluster.views().map(|it| it.finalized.block.height.0));
    assert!(heights.iter().all(|&it| it.abs_diff(heights[0]) <= 1), "{heights:?}");
    seen.take().split_off(PRODUCERS - 1)
}

#[test]
fn the_proposal_of_a_long_block_is_one_packet() {
    let seen = proposals(|_, foreword| Some(foreword));
    assert!(seen.len() >= 2 * (PRODUCERS - 1), "{seen:?}");
    assert!(seen.iter().all(|it| it.0 == "remainder" && it.1 <= PACKET_BYTES), "{seen:?}");
}

#[test]
fn a_producer_whose_foreword_is_missing_or_false_asks_for_the_whole() {
    let seen = proposals(|to, mut foreword| {
        match to {
            1 => return None,
            2 => foreword.batches.reverse(),
            3 if foreword.continuations.is_none() => return None,
            4 => foreword.batches = foreword.batches.repeat(Foreword::MAX_ITEMS),
            _ => {}
        }
        Some(foreword)
    });
    let mut askers = Vec::from_iter(seen.iter().filter(|it| it.0 == "whole").map(|it| it.2));
    askers.sort_unstable();
    askers.dedup();
    assert_eq!(askers, [1, 2, 3, 4]);
}
