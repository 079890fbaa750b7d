//! Single messages: which are refused, and how one producer votes on them.

use std::sync::Arc;

use marrowgate_consensus::{
    Action, Answer, Ask, BadMessage, Chain, Config, Consensus, DoubleVote, Entry, Holding, Message,
    Proposal, Record, Signer, Standing,
};
use marrowgate_types::{
    BadCertificate, Block, BlockHash, BlockRef, Certificate, Claim, Hash, Params, Phase,
    ProducerId, Round, Signature, Timestamp, Vote, encode,
};

use crate::support::{Setup, Tree, key};

const NOW: Timestamp = Timestamp(20_000);
/// It leads none of the rounds used here.
const ME: ProducerId = ProducerId(0);

/// One of seven producers, where a majority is 4 and the final quorum 5.
struct One {
    setup: Setup,
    tree: Tree,
    unknown: Option<BlockHash>,
    machine: Option<Consensus>,
    record: Record,
}

impl Chain for One {
    fn holding(&self, hash: BlockHash) -> Holding {
        let link = self.tree.0.get(&hash).filter(|_| self.unknown != Some(hash));
        link.map_or(Holding::Missing, |link| Holding::Held { block: link.block, time: link.time })
    }

    fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> Option<bool> {
        (self.unknown != Some(block.hash)).then(|| self.tree.descends(block, ancestor))
    }
}

impl One {
    fn starting(record: Option<Record>) -> Self {
        let setup = Setup::new(7, Params::default());
        let config = Config { signer: Signer::Key(key(ME)), ..setup.config(ME, record, 0) };
        let (machine, tree) = (Some(Consensus::new(config, NOW)), Tree::new(setup.genesis));
        Self { setup, tree, unknown: None, machine, record: Record::first() }
    }

    fn new() -> Self {
        let mut one = Self::starting(Some(Record::first()));
        (1..4).for_each(|id| one.answered(id, one.answer()));
        one
    }

    /// The answer of a producer that has never voted.
    fn answer(&self) -> Answer {
        Answer {
            challenge: self.setup.config(ME, None, 0).challenge,
            entry: Entry::Genesis,
            reach: Round::ZERO,
            soft_lock: None,
            hard_lock: None,
            certificates: Vec::new(),
            my_vote: None,
            your_vote: None,
        }
    }

    fn answered(&mut self, from: u16, answer: Answer) {
        self.votes_on(ProducerId(from), Message::Answer(Arc::new(answer)));
    }

    fn standing(&self) -> Standing {
        self.machine.as_ref().unwrap().standing()
    }

    fn block(&mut self, round: u64, parent: BlockRef, time_ms: u64) -> (Block, BlockRef) {
        let block = self.setup.block(Round(round), parent, Timestamp(time_ms), 0);
        let reference = self.tree.add(&block);
        (block, reference)
    }

    fn vote(&self, phase: Phase, block: BlockRef, voter: u16) -> Vote {
        let voter = ProducerId(voter);
        Vote::sign(self.setup.committee.chain(), phase, block, voter, &key(voter))
    }

    fn certificate(&self, phase: Phase, block: BlockRef, votes: u16) -> Arc<Certificate> {
        let votes = (1..=votes).map(|voter| self.vote(phase, block, voter));
        let signatures = votes.map(|vote| (vote.voter, vote.signature));
        Arc::new(Certificate::new(phase, block, signatures))
    }

    /// The votes that it casts on receiving `message`.
    fn votes_on(&mut self, from: ProducerId, message: Message) -> Vec<(Phase, BlockRef)> {
        let mut machine = self.machine.take().unwrap();
        machine.receive(NOW, from, message);
        let mut actions = machine.poll(NOW, self);
        let mut votes = Vec::new();
        while let Some(action) = actions.pop() {
            match action {
                Action::Save(record) => {
                    self.record = record;
                    machine.saved();
                    actions.extend(machine.poll(NOW, self));
                }
                Action::Broadcast(Message::Vote(vote)) => votes.push((vote.phase, vote.block)),
                _ => {}
            }
        }
        self.machine = Some(machine);
        votes
    }

    fn votes_on_proof(
        &mut self,
        phase: Phase,
        block: BlockRef,
        votes: u16,
    ) -> Vec<(Phase, BlockRef)> {
        let certificates = vec![self.certificate(phase, block, votes)];
        self.votes_on(ProducerId(1), Message::Proofs { entry: None, certificates })
    }
}

fn asks(from: u64, to: u64, askers: impl Iterator<Item = u16>) -> Entry {
    let (from, to, signature) = (Round(from), Round(to), Signature::ZERO);
    let asks = askers.map(|asker| Ask { asker: ProducerId(asker), from, to, signature });
    Entry::Asked(Arc::new(asks.collect()))
}

fn proposal(block: Block, anchor: Option<Arc<Certificate>>) -> Message {
    let entry = Some(asks(0, block.round.0, 1..5));
    Message::Proposal(Arc::new(Proposal { block: Arc::new(block), anchor, parent: None, entry }))
}

#[test]
fn a_soft_lock_yields_to_an_anchor_only_when_it_is_known_to_conflict() {
    for (conflicting, known) in [(true, true), (true, false), (false, true)] {
        let mut one = One::new();
        let genesis = one.setup.genesis;
        let (_, anchor) = one.block(1, genesis, 2_000);
        let (_, locked) = one.block(2, if conflicting { genesis } else { anchor }, 4_000);
        assert_eq!(one.votes_on_proof(Phase::Prepare, locked, 4), [(Phase::Confirm, locked)]);

        one.unknown = (!known).then_some(locked.hash);
        let (block, _) = one.block(3, anchor, 6_000);
        let message = proposal(block, Some(one.certificate(Phase::Confirm, anchor, 5)));
        assert_eq!(one.votes_on(ProducerId(3), message).len(), usize::from(conflicting && known));
    }
}

#[test]
fn a_wiped_producer_obeys_the_locks_of_witnesses_who_voted_above_its_horizon() {
    let mut one = One::starting(None);
    let genesis = one.setup.genesis;
    (1..7).for_each(|id| one.answered(id, Answer { challenge: [7; 32], ..one.answer() }));
    assert_eq!(one.standing(), Standing::Challenging);
    // From round 1 a claim counts as far as round 8, so the horizon is round 9.
    (1..5).for_each(|id| one.answered(id, Answer { reach: Round(1_000), ..one.answer() }));

    let (_, locked) = one.block(1, genesis, 2_000);
    for (round, standing) in [(9, Standing::Recovering), (10, Standing::Voting)] {
        for id in 1..5 {
            assert_eq!(one.standing(), Standing::Recovering);
            // Each votes on a block of its own, so that the votes make no certificate.
            let (_, subject) = one.block(round, locked, 4_000 + u64::from(id));
            let my_vote = Some(one.vote(Phase::Prepare, subject, id));
            let soft_lock = (id == 4).then(|| one.certificate(Phase::Prepare, locked, 4));
            one.answered(id, Answer { my_vote, soft_lock, ..one.answer() });
        }
        assert_eq!(one.standing(), standing);
    }

    for (round, parent, prepared) in [(9, locked, false), (11, genesis, false), (12, locked, true)]
    {
        let (block, _) = one.block(round, parent, 6_000);
        let (from, entry) = (block.producer, Some(asks(round - 1, round, 1..5)));
        let parent = (parent == locked).then(|| one.certificate(Phase::Prepare, locked, 4));
        let proposal = Arc::new(Proposal { block: Arc::new(block), anchor: None, parent, entry });
        assert_eq!(one.votes_on(from, Message::Proposal(proposal)).len(), usize::from(prepared));
    }
}

#[test]
fn only_the_leaders_block_is_prepared_and_only_with_a_time_in_range() {
    for (sender, time_ms, prepared) in [
        (1, 1_999, false),
        (1, 2_000, true),
        (1, NOW.0 + 2_000, true),
        (1, NOW.0 + 2_001, false),
        (2, 2_000, false),
    ] {
        let mut one = One::new();
        let (block, _) = one.block(1, one.setup.genesis, time_ms);
        let votes = one.votes_on(ProducerId(sender), proposal(block, None));
        assert_eq!(votes.len(), usize::from(prepared), "from {sender} at {time_ms}");
    }
}

#[test]
fn no_vote_goes_to_a_state_root_that_the_producer_did_not_compute() {
    let mut one = One::new();
    let (_, block) = one.block(1, one.setup.genesis, 2_000);
    let other = BlockRef { state_root: Hash::of(b"other"), ..block };
    assert_eq!(one.votes_on_proof(Phase::Prepare, other, 4), []);
    assert_eq!(one.votes_on_proof(Phase::Confirm, other, 5), []);
}

#[test]
fn messages_without_enough_proof_are_refused() {
    let mut one = One::new();
    let (block, subject) = one.block(1, one.setup.genesis, 2_000);
    let refusal = |message: Message| message.claims(one.setup.committees()).unwrap_err();
    let entry = |entry| Message::Proofs { entry: Some(entry), certificates: Vec::new() };
    let proofs = |phase, votes, copies| Message::Proofs {
        entry: None,
        certificates: vec![one.certificate(phase, subject, votes); copies],
    };
    let anchored =
        |phase, votes| proposal(block.clone(), Some(one.certificate(phase, subject, votes)));
    let too_few = |found, quorum| BadCertificate::TooFewVotes { found, quorum }.into();

    assert_eq!(refusal(proofs(Phase::Confirm, 3, 1)), too_few(3, 4));
    assert_eq!(refusal(proofs(Phase::Finalize, 4, 1)), too_few(4, 5));
    assert_eq!(refusal(proofs(Phase::Confirm, 4, 5)), BadMessage::TooMany { found: 5, most: 4 });
    assert_eq!(refusal(anchored(Phase::Confirm, 4)), too_few(4, 5));
    let wrong_phase = BadCertificate::WrongPhase { found: Phase::Prepare, wanted: Phase::Confirm };
    assert_eq!(refusal(anchored(Phase::Prepare, 6)), wrong_phase.into());
    assert_eq!(refusal(entry(asks(1, 2, 1..4))), BadMessage::BadAsks);
    assert_eq!(refusal(entry(asks(1, 2, [1, 1, 2, 3].into_iter()))), BadMessage::BadAsks);
    assert_eq!(refusal(entry(asks(1, 2, 4..8))), BadMessage::NoSuchProducer(ProducerId(7)));
    let too_far = BadMessage::AskOutOfRange { from: Round(1), to: Round(9) };
    assert_eq!(refusal(entry(asks(1, 9, 1..5))), too_far);
    let [first, second] = [Phase::Prepare, Phase::Confirm].map(|it| one.vote(it, subject, 1));
    let accusation = Message::DoubleVote(Arc::new(DoubleVote { first, second }));
    assert_eq!(refusal(accusation), BadMessage::NotADoubleVote);

    let unsigned = entry(asks(1, 2, 1..5)).claims(one.setup.committees()).unwrap();
    assert!(!Claim::all_hold(&unsigned));
}

#[test]
fn the_record_keeps_its_encoding() {
    let mut one = One::new();
    let (_, subject) = one.block(1, one.setup.genesis, 2_000);
    assert_eq!(one.votes_on_proof(Phase::Confirm, subject, 5), [(Phase::Finalize, subject)]);
    let (vote, lock) =
        (one.vote(Phase::Finalize, subject, ME.0), one.certificate(Phase::Confirm, subject, 5));
    let (floor, behind, reach, certified) = (0_u64, false, 0_u64, 1_u8);
    let layout = (Some(vote), Some(&lock), Some(&lock), floor, behind, reach, certified, &lock);
    assert_eq!(encode(&one.record), encode(&layout));
    assert_eq!(encode(&Record::first()), [0; 21]);
}
