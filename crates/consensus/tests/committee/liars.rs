//! Fewer than a third of the producers lie, and final blocks still agree and keep coming.

use std::sync::Arc;

use marrowgate_consensus::{Action, Chain, Consensus, Holding, Message, Proposal, Record};
use marrowgate_types::{
    BlockHash, BlockRef, Params, Phase, ProducerId, Round, Signature, Timestamp, Vote,
};
use rand::RngExt;

use crate::sim::Sim;
use crate::support::Setup;
use crate::watch::longest_gap;

const SLOT_MS: u64 = 2_000;

#[test]
fn final_blocks_keep_coming_when_19_of_60_answer_but_withhold() {
    let lies: [fn(&Message, usize) -> bool; 3] = [
        |message, _| matches!(message, Message::Proposal(_)),
        |message, to| matches!(message, Message::Proposal(_) | Message::Vote(_)) && to % 3 > 0,
        |_, to| to >= 45,
    ];
    for (seed, withholds) in (0..).zip(lies) {
        for spacing in [1, 3] {
            let mut sim = Sim::running(60, SLOT_MS, seed);
            (0..19).for_each(|liar| sim.nodes[3 + liar * spacing].withholds = withholds);
            let (start, height) = (sim.now, sim.watch.finalized.height);
            sim.run(60 * SLOT_MS);
            let gap = longest_gap(&sim.watch.finalized_at, start, sim.now);
            let blocks = sim.watch.finalized.height.0 - height.0;
            println!("lie {seed}, spacing {spacing}: {blocks} blocks, longest gap {gap} ms");
            assert!(gap <= 15_000 && blocks >= 40);
            sim.heal_and_demand_progress();
        }
    }
}

#[test]
fn nor_can_19_neighbours_make_time_outs_grow_by_asking_for_one_round_at_a_time() {
    for seed in 0..3 {
        let mut sim = Sim::running(60, SLOT_MS, seed);
        for liar in &mut sim.nodes[12..31] {
            liar.withholds = |message, _| matches!(message, Message::Proposal(_));
            liar.drags = true;
        }
        let (start, height) = (sim.now, sim.watch.finalized.height);
        sim.run(120 * SLOT_MS);
        let gap = longest_gap(&sim.watch.finalized_at, start, sim.now);
        let blocks = sim.watch.finalized.height.0 - height.0;
        println!("seed {seed}: {blocks} blocks, longest gap {gap} ms");
        assert!(gap <= 15_000 && blocks >= 80);
        sim.heal_and_demand_progress();
    }
}

#[test]
fn twins_of_19_of_60_fork_confirmed_blocks_but_never_final_ones_and_are_caught() {
    let mut sim = Sim::running(60, SLOT_MS, 3);
    for liar in 0..19 {
        sim.watch.liars.insert(ProducerId(liar));
        let twin = sim.add_node(ProducerId(liar));
        sim.nodes[twin].side = 1;
        sim.nodes[twin].disk = sim.nodes[usize::from(liar)].disk.clone();
    }
    sim.nodes[40..60].iter_mut().for_each(|node| node.side = 1);
    (60..79).for_each(|twin| sim.restart(twin));
    sim.run(4 * SLOT_MS);
    assert!(sim.watch.confirmed_forks > 0);

    sim.nodes.iter_mut().for_each(|node| node.side = 0);
    let height = sim.watch.finalized.height;
    sim.run(20 * SLOT_MS);
    assert!(sim.watch.finalized.height.0 >= height.0 + 15);
    // Each side's majority needs 10 and 11 of the 19, so at least 2 have signed both certificates.
    // Only they leave proof. Everybody must get it, and the simulator checks that it is true.
    sim.nodes.iter_mut().for_each(|node| node.convicted.sort());
    let caught = &sim.nodes[0].convicted;
    assert!(caught.len() >= 2);
    assert!(sim.nodes.iter().all(|node| node.convicted == *caught));
    sim.heal_and_demand_progress();
}

struct Empty;

impl Chain for Empty {
    fn holding(&self, _: BlockHash) -> Holding {
        Holding::Missing
    }

    fn descends(&self, _: &BlockRef, _: &BlockRef) -> Option<bool> {
        None
    }
}

#[test]
fn a_flood_of_votes_proposals_and_challenges_fills_neither_memory_nor_links() {
    let setup = Setup::new(4, Params::default());
    let (now, liar) = (Timestamp(SLOT_MS), ProducerId(1));
    let mut machine = Consensus::new(setup.config(ProducerId(0), Some(Record::first()), 0), now);
    let mut rng = Sim::new(1, SLOT_MS, 0).rng;
    let mut flood = |machine: &mut Consensus, count| {
        let mut actions: Vec<Action> = Vec::new();
        for content in 0..count {
            let round = Round(u64::MAX >> rng.random_range(0..64) ^ rng.random_range(0..1_000));
            let round = if content < 2 { Round(1) } else { round };
            let block = Arc::new(setup.block(round, setup.genesis, now, content));
            let subject = BlockRef { round, hash: block.hash(), ..setup.genesis };
            let signature = Signature::ZERO;
            let vote = Vote { phase: Phase::Confirm, block: subject, voter: liar, signature };
            let proposal = Arc::new(Proposal { block, anchor: None, parent: None, entry: None });
            for message in [
                Message::Vote(vote),
                Message::Proposal(proposal),
                Message::Challenge(subject.hash.0),
            ] {
                machine.receive(now, liar, message);
            }
            actions.extend(machine.poll(now, &Empty));
        }
        (format!("{machine:?}").len(), actions.len())
    };
    let (early, _) = flood(&mut machine, 1_000);
    let (late, actions) = flood(&mut machine, 20_000);
    assert!(late < early * 11 / 10, "{early} then {late}");
    assert_eq!(actions, 0);
    assert_eq!(machine.double_votes().map(|proof| proof.first.voter).collect::<Vec<_>>(), [liar]);
    assert_eq!(machine.round(), Round(1));
}

#[test]
fn all_19_double_voters_are_convicted_though_each_first_sent_votes_for_far_rounds() {
    let setup = Setup::new(60, Params::default());
    let now = Timestamp(SLOT_MS);
    let mut machine = Consensus::new(setup.config(ProducerId(0), Some(Record::first()), 0), now);
    let liars: Vec<_> = (1..=19).map(ProducerId).collect();
    for &voter in &liars {
        for (round, content) in (1_000..1_100).map(|far| (far, 0)).chain([(1, 1), (1, 2)]) {
            let hash = BlockHash([content; 32]);
            let block = BlockRef { round: Round(round), hash, ..setup.genesis };
            let vote = Vote { phase: Phase::Confirm, block, voter, signature: Signature::ZERO };
            machine.receive(now, voter, Message::Vote(vote));
        }
    }
    assert_eq!(machine.double_votes().map(|proof| proof.first.voter).collect::<Vec<_>>(), liars);
}

#[test]
fn a_backing_is_refused_unless_the_committee_is_thin_and_may_then_name_any_block() {
    let mut sim = Sim::running(3, 2_000, 0);
    let far = marrowgate_types::Height(u64::MAX);
    let backing = Message::Backing(BlockRef { height: far, ..sim.watch.confirmed });
    assert!(backing.claims(Sim::new(4, 2_000, 0).setup.committees()).is_err());
    let machine = sim.nodes[0].machine.as_mut().unwrap();
    machine.receive(marrowgate_types::Timestamp(sim.now), ProducerId(1), backing);
    assert_eq!(machine.fitness(ProducerId(1)), marrowgate_consensus::Fitness::Fit);
}
