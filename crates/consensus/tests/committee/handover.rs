//! Seats that come and go, by themselves and among every kind of fault.

use marrowgate_consensus::{BadMessage, Message, Standing};
use marrowgate_types::{BlockRef, Phase, ProducerId, Round, Vote};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::random::{Seed, committee, disturb, seeds};
use crate::sim::Sim;
use crate::support::{Seat, key};
use crate::watch::longest_gap;

impl Sim {
    fn plan(&mut self, seat: Seat) {
        self.setup.plan(seat);
        if let Seat::Join = seat {
            self.add_node(ProducerId(self.nodes.len() as u16));
        }
    }

    /// Whether every planned epoch has made a block final.
    fn is_settled(&self) -> bool {
        self.watch.finalized.round.epoch() == self.setup.committees().latest().epoch()
    }
}

#[test]
fn all_of_seven_are_replaced_and_no_slot_is_lost() {
    for slot_ms in [300, 2_000] {
        let mut sim = Sim::new(7, slot_ms, 1);
        sim.signed = true;
        sim.heal_and_demand_progress();
        sim.run(10 * slot_ms);
        let start = sim.now;
        for founder in 0..7 {
            for seat in [Seat::Join, Seat::Leave(founder)] {
                sim.plan(seat);
                sim.run_until(3 * slot_ms, Sim::is_settled);
            }
            sim.stop(founder.into());
            sim.close_links(founder.into());
        }
        sim.run(5 * slot_ms);
        assert!(longest_gap(&sim.watch.finalized_at, start, sim.now) < slot_ms * 3 / 2);
        assert!(sim.setup.committees().latest().ids().all(|id| id.0 >= 7));
    }
}

#[test]
fn a_key_counts_only_in_the_epochs_in_which_it_has_a_seat() {
    let mut sim = Sim::new(4, 2_000, 0);
    sim.plan(Seat::Leave(0));
    sim.plan(Seat::Join);
    let verdict = |epoch, voter, known: usize| {
        let block = BlockRef { round: Round::first_of(epoch).next(), ..sim.setup.genesis };
        let (chain, voter) = (sim.setup.committee.chain(), ProducerId(voter));
        let vote = Vote::sign(chain, Phase::Prepare, block, voter, &key(voter));
        Message::Vote(vote).claims(&sim.setup.known[known]).err()
    };
    let stranger = |id| Some(BadMessage::NoSuchProducer(ProducerId(id)));
    assert_eq!([0, 1, 2].map(|epoch| verdict(epoch, 0, 2)), [None, stranger(0), stranger(0)]);
    assert_eq!([0, 1, 2].map(|epoch| verdict(epoch, 4, 2)), [stranger(4), stranger(4), None]);
    assert_eq!(verdict(2, 1, 1), Some(BadMessage::UnknownEpoch(2)));
}

/// In these seeds one of three leaves and is wiped, then one who stays is wiped, and the other restarts.
const WIPED_AFTER_A_LEAVER: [u64; 6] = [703, 976, 1700, 1946, 2415, 2921];
/// In this one two are left, of which one recovers, and both have a stride of two rounds.
const STRIDE_OF_A_WHOLE_TURN: u64 = 12_423;

#[test]
fn changes_among_crashes_partitions_and_wiped_disks_never_undo_a_confirmed_block() {
    let (mut changes, mut wiped_in_handover, mut slept_through_two) = (0, 0, 0);
    for seed in seeds().chain(WIPED_AFTER_A_LEAVER).chain([STRIDE_OF_A_WHOLE_TURN]) {
        let _seed = Seed(seed);
        let mut sim = committee(seed, &[2, 3, 4, 5, 6, 7]);
        let mut wiped = None;
        for _ in 0..80 {
            let last = sim.setup.committees().latest().clone();
            if sim.is_settled() {
                let leaver = last.ids().choose(&mut sim.rng).expect("there is a producer");
                let leaves = last.size() > 2 && sim.rng.random_ratio(1, 2);
                sim.plan(if leaves { Seat::Leave(leaver.0) } else { Seat::Join });
                changes += 1;
            }
            match sim.rng.random_ratio(1, 6) {
                true => sim.nodes.iter_mut().for_each(|node| node.side = 0),
                false => disturb(&mut sim),
            }
            let is_asleep = |id: ProducerId| sim.nodes[id.index()].known + 2 <= sim.handovers.len();
            slept_through_two += usize::from(sim.setup.committee.ids().any(is_asleep));
            // One disk is lost at a time, and the next only once that producer has saved a record.
            let is_over = |index: usize| {
                // A leaver is needed as a witness until the others know of a final block without it.
                let (last, voters) =
                    (sim.watch.finalized, sim.setup.voters(sim.watch.finalized.round));
                let is_known =
                    voters.ids().all(|id| sim.nodes[id.index()].finalized == last.height);
                sim.standing(index) == Some(Standing::Voting)
                    || is_known && voters.has_retired(sim.nodes[index].id)
            };
            if wiped.is_none_or(is_over) && sim.rng.random_ratio(1, 8) {
                sim.run(20);
                let voters = sim.setup.known[sim.handovers.len()].active_ids();
                let index = voters.choose(&mut sim.rng).expect("there is a producer").index();
                sim.restart_on(index, sim.empty_disk());
                wiped = Some(index);
                let final_epoch = sim.watch.finalized.round.epoch() as usize;
                wiped_in_handover += usize::from(final_epoch < sim.handovers.len());
            }
        }
        sim.heal_and_demand_progress();
    }
    println!(
        "{changes} changes, {wiped_in_handover} disks wiped in one, {slept_through_two} times asleep"
    );
    let least = seeds().end as usize / 4;
    assert!(changes > 8 * least && wiped_in_handover > least && slept_through_two > least);
}
