//! Faults at the moment when one committee hands over to the next.

use marrowgate_consensus as consensus;
use marrowgate_disk::MemDisk;
use marrowgate_replica::Message;
use marrowgate_types::{Address, Change};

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
