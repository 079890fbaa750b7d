//! Three times as much is offered as blocks hold, through any number of producers or followers.

use marrowgate_sim::{Processor, Setup};
use marrowgate_types::{BYTES_PER_UNIT, Params, Units};

use crate::crowd::{Crowd, PIECE_BYTES};

const SLOT_MS: u64 = 2_000;
/// A block holds about this many payments.
const BLOCK: u64 = 220;

/// Gives the longest wait of an admitted sender in slots, and how full the blocks were in percent.
fn overload(producers: usize, entrances: std::ops::Range<usize>) -> (u64, u64) {
    let mut setup = Setup::new(producers, entrances.end.saturating_sub(producers));
    (setup.params.block_time_ms, setup.params.ordinary_units) = (SLOT_MS, Units(100_000));
    let mut crowd = Crowd::new(setup, 0);
    crowd.entrances = entrances.clone().collect();
    crowd.offer(BLOCK / 8, 6);
    let [onset, lasting] = [10, 40].map(|seconds| crowd.offer(3 * BLOCK / 2, seconds));
    let after = crowd.offer(BLOCK / 8, 40);
    println!("{producers}, {entrances:?}:\n  {onset:?}\n  {lasting:?}\n  {after:?}");
    assert!(lasting.refused > 0 && crowd.backlog() < BLOCK);
    let waits_ms = [&onset, &lasting, &after].map(|it| it.longest_wait_ms);
    (waits_ms.into_iter().max().unwrap() / SLOT_MS, 100 * lasting.finals / (lasting.slots * BLOCK))
}

#[test]
fn through_producers_the_admitted_wait_three_slots() {
    let results = [(1, 0..1), (4, 0..1), (4, 0..4), (16, 0..3), (16, 0..16)]
        .map(|(producers, entrances)| overload(producers, entrances));
    assert!(results.iter().all(|&(slots, percent)| slots <= 3 && percent >= 90), "{results:?}");
}

#[test]
fn and_so_through_followers() {
    let results =
        [(1, 1..13), (4, 0..16)].map(|(producers, entrances)| overload(producers, entrances));
    assert!(results.iter().all(|&(slots, percent)| slots <= 3 && percent >= 90), "{results:?}");
}

#[test]
fn an_upload_gets_an_eighth_of_each_block_and_turns_no_other_sender_away() {
    let params = Params::default();
    let eighth = params.ordinary_units.0 / 8 * BYTES_PER_UNIT as u64 / PIECE_BYTES;
    let mut crowd = Crowd::new(Setup { params, ..Setup::new(4, 0) }, 0);
    crowd.cluster.nodes.iter_mut().for_each(|node| node.processor = Processor::SMALL);
    let calm = crowd.offer(100, 6);
    for _ in 0..3 {
        let ticket = crowd.upload(3_000);
        let record = crowd.offer(100, 4);
        let taken = crowd.cluster.answer(ticket).unwrap().iter().flatten().count() as u64;
        assert!((3 * eighth / 4..=eighth).contains(&taken), "{taken} of {eighth}");
        assert!(
            record.refused == 0 && record.longest_wait_ms <= calm.longest_wait_ms + 100,
            "{calm:?}, {record:?}"
        );
    }
}
