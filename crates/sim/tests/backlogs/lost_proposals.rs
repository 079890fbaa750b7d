//! A producer has heard a proposal that nobody else has, and lacks its batches.

use marrowgate_consensus::{self as consensus, leader};
use marrowgate_replica::{Exchange, Message};
use marrowgate_sim::Setup;
use marrowgate_types::Params;

use crate::crowd::Crowd;

const FAR: usize = 12;
const SLOT_MS: u64 = 2_000;

/// Has the next block hold so many `batches` of the largest size, none of which reach the far producer. If that block's
/// proposal `is_lost`, only the far producer hears it. Gives the blocks by which that is behind a little later.
fn miss(crowd: &mut Crowd, batches: u64, is_lost: bool) -> u64 {
    let next_leader = loop {
        crowd.cluster.run_ms(SLOT_MS - crowd.cluster.now_ms() % SLOT_MS + 500).unwrap();
        let next = leader(crowd.cluster.committee(), crowd.cluster.view(0).round).index();
        if (1..FAR - 1).contains(&next) {
            break next;
        }
    };
    crowd.cluster.tamper = Some(Box::new(move |from, to, message| match message {
        Message::Batches(_) | Message::Mempool(Exchange::Piece(_)) if to == FAR => None,
        Message::Consensus(consensus::Message::Proposal(_)) | Message::Abridged(_)
            if is_lost && from == next_leader && to != FAR =>
        {
            None
        }
        Message::Reply { .. } if is_lost && from == next_leader => None,
        _ => Some(message),
    }));
    crowd.deploy_large_contracts(batches);
    crowd.cluster.run_ms(6 * SLOT_MS).unwrap();
    let [ahead, behind] = [0, FAR].map(|at| crowd.cluster.view(at).confirmed.block.height.0);
    ahead - behind
}

#[test]
fn it_fetches_the_block_that_won_instead() {
    let mut crowd = Crowd::new(Setup { params: Params::default(), ..Setup::new(13, 0) }, 0);
    crowd.cluster.nodes[FAR].line.delay_ms = 65;
    assert_eq!([8, 2].map(|batches| miss(&mut crowd, batches, false)), [0, 0]);
    // It matters which of the two blocks has the lower hash.
    assert_eq!([(); 6].map(|()| miss(&mut crowd, 2, true)), [0; 6]);
}
