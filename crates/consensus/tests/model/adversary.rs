//! Everything that the adversary can do to one producer with the signatures it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_consensus::{Ask, Entry, Message, Proposal, leader};
use marrowgate_types::{
    BlockRef, Certificate, Committee, Hash, Height, Phase, ProducerId, Round, Signature, Vote,
};

use crate::producer::{Input, Lag, Output, World};

#[derive(borsh::BorshSerialize)]
pub(crate) struct Adversary {
    /// Every certificate that it can make, at each quorum that means something.
    pub(crate) certificates: Vec<Arc<Certificate>>,
    /// The blocks that it can show to be anchors.
    anchors: BTreeSet<BlockRef>,
    /// A proof for each round that can be opened without showing a block.
    asked: BTreeMap<Round, Entry>,
    proposals: Vec<Arc<Proposal>>,
    /// The blocks that have a vote, each with a false root.
    forgeries: BTreeSet<BlockRef>,
    /// The last epoch whose handover it can show.
    decided: usize,
    target: ProducerId,
}

impl Adversary {
    /// Where it has the choice, it leaves the `target`'s own signature out, which keeps a producer
    /// on an old disk from finding out.
    pub(crate) fn new(world: &World, held: &[&Output], target: ProducerId) -> Self {
        let liars = || world.bounds.liars.iter().copied().map(ProducerId);
        let signers = |committee: &Committee, honest: &BTreeSet<ProducerId>, quorum| {
            let liars = liars().filter(|&liar| committee.has(liar));
            let mut signers: Vec<_> = liars.chain(honest.iter().copied()).collect();
            // Who signed matters only to pacing and to restarts. Naming the same ones spares many states.
            if signers.len() >= quorum
                && world.bounds.forged_asks
                && world.bounds.restarts.is_empty()
            {
                signers = committee.ids().collect();
            }
            signers.sort_by_key(|&signer| signer == target);
            signers.get(..quorum).map(|chosen| chosen.iter().copied().collect::<BTreeSet<_>>())
        };
        let mut votes = BTreeMap::<_, BTreeSet<_>>::new();
        let mut backers = BTreeMap::<_, usize>::new();
        let (mut asks, mut proposals) = (Vec::new(), Vec::new());
        for output in held {
            match output {
                Output::Vote(vote) => {
                    votes.entry((vote.block, vote.phase)).or_default().insert(vote.voter);
                }
                Output::Backing(_, block) => *backers.entry(*block).or_default() += 1,
                Output::Ask(ask) => asks.push(*ask),
                Output::Proposal(proposal) => proposals.push(proposal.clone()),
            }
        }

        // Only a laggard could fall for one, unless a majority is Byzantine.
        let forges =
            !world.bounds.laggards.is_empty() || 2 * liars().count() > world.bounds.producers;
        let forged = |block| BlockRef { state_root: Hash([1; 32]), ..block };
        let forgeries =
            votes.keys().filter(|_| forges && liars().count() > 0).map(|it| forged(it.0));
        let forgeries: BTreeSet<_> = forgeries.collect();
        for &block in &forgeries {
            votes.entry((block, Phase::Prepare)).or_default();
        }

        let mut certificates = Vec::new();
        for (&(block, phase), voters) in &votes {
            let committee = world.setup.voters(block.round);
            let quorums = match phase {
                Phase::Prepare => BTreeSet::from([committee.majority()]),
                Phase::Confirm => BTreeSet::from([committee.majority(), committee.final_quorum()]),
                Phase::Finalize => BTreeSet::from([committee.final_quorum()]),
            };
            for signers in
                quorums.into_iter().filter_map(|quorum| signers(committee, voters, quorum))
            {
                let signatures = signers.into_iter().map(|id| (id, Signature::ZERO));
                certificates.push(Arc::new(Certificate::new(phase, block, signatures)));
            }
        }

        let is_anchor = |it: &&Arc<Certificate>| {
            let committee = world.setup.voters(it.block.round);
            let backed = backers.get(&it.block).is_some_and(|&it| it >= committee.final_quorum());
            it.phase == Phase::Confirm
                && it.vote_count() >= committee.final_quorum()
                && (!committee.is_thin() || backed)
        };
        let anchors = certificates.iter().filter(is_anchor).map(|it| it.block).collect();

        // The genesis has decided on the first change, and any final block on the one after its own.
        let first_epoch = world.setup.first_epoch() as u64;
        let finals = certificates.iter().filter(|it| it.phase == Phase::Finalize);
        let settled = finals.map(|it| it.block.round.epoch() as usize).max().unwrap_or(0);
        let last = world.bounds.changes.len();
        let decided = if world.bounds.hasty { last } else { last.min(settled + 1) };

        let first = if first_epoch == 0 { Entry::Genesis } else { Entry::Restart(first_epoch) };
        let first_round = first.round();
        let mut asked = BTreeMap::from([(first_round, first)]);
        for &Ask { from, to, .. } in &asks {
            let allows = |ask: &&Ask| ask.from == from && ask.to >= to;
            let askers = asks.iter().filter(allows).map(|ask| ask.asker).collect();
            let committee = world.setup.voters(from);
            if let Some(askers) = signers(committee, &askers, committee.majority()) {
                let ask = |asker| Ask { asker, from, to, signature: Signature::ZERO };
                let entry = Entry::Asked(Arc::new(askers.into_iter().map(ask).collect()));
                asked.entry(to).or_insert(entry);
            }
        }
        if world.bounds.forged_asks {
            let can_open =
                |round: &&u64| **round > first_round.0 && Round(**round).epoch() <= decided as u64;
            for &round in world.bounds.rounds.iter().filter(can_open) {
                let (from, to) = (Round(round - 1), Round(round));
                let committee = world.setup.voters(from);
                let ask = |asker| Ask { asker, from, to, signature: Signature::ZERO };
                asked.insert(to, Entry::Asked(Arc::new(committee.ids().map(ask).collect())));
            }
        }
        Self { certificates, anchors, asked, proposals, forgeries, decided, target }
    }

    /// Every step that it can make its target take, apart from those of a restart.
    pub(crate) fn steps(&self, world: &mut World) -> Vec<Vec<Input>> {
        let setup = world.setup.clone();
        let other = setup.everyone().find(|&id| id != self.target).expect("there are several");
        let proofs =
            |entry, certificates| Input::Receive(other, Message::Proofs { entry, certificates });
        let certified = self.certificates.iter().cloned().map(Entry::Certified);
        let entries: Vec<_> = self.asked.values().cloned().chain(certified).collect();

        let show =
            |anchor: &Arc<Certificate>| Input::Receive(other, Message::Anchor(anchor.clone()));
        let anchors = self.anchors(world).filter(|it| setup.voters(it.block.round).is_thin());
        let mut steps: Vec<_> = anchors.map(|anchor| vec![show(&anchor)]).collect();
        let mut proposals = self.proposals.clone();
        for entry in &entries {
            let (round, enter) = (entry.round(), proofs(Some(entry.clone()), Vec::new()));
            steps.push(vec![enter.clone()]);
            if !world.bounds.forged_asks {
                steps.extend([0, 1].map(|skip| vec![enter.clone(), Input::TimeOut { skip }]));
            }
            if !world.bounds.forged_asks && (round.epoch() as usize) < self.decided {
                steps.push(vec![enter.clone(), Input::Learn(round.epoch() as usize + 1)]);
            }
            let leader = leader(setup.voters(round), round);
            if !world.bounds.rounds.contains(&round.0) {
                continue;
            }
            for (anchor, parent) in self.justifications(world, round) {
                if leader == self.target {
                    let known = proofs(Some(entry.clone()), parent.into_iter().collect());
                    steps.push(anchor.iter().map(show).chain([known]).collect());
                } else if world.bounds.liars.contains(&leader.0) {
                    let on = parent.as_ref().or(anchor.as_ref());
                    let on = on.map_or(world.setup.genesis, |proof| proof.block);
                    proposals.extend([0, 1].map(|content| {
                        Arc::new(Proposal {
                            block: world.block(round, on, content),
                            anchor: anchor.clone(),
                            parent: parent.clone(),
                            entry: Some(entry.clone()),
                        })
                    }));
                }
            }
        }
        let deliver = |it: Arc<Proposal>| Input::Receive(it.block.producer, Message::Proposal(it));
        steps.extend(proposals.into_iter().map(|proposal| vec![deliver(proposal)]));
        steps.extend(self.forgeries.iter().map(|&block| false_votes(world, block)));
        if world.bounds.laggards.contains(&self.target.0) {
            let heights = (0..world.bounds.rounds.len() as u64).map(Height);
            let unlogged = Lag { run: Height::ZERO, is_logged: false };
            let lags = heights.map(|run| Lag { run, is_logged: true }).chain([unlogged]);
            let level = steps.clone();
            steps.extend(lags.flat_map(|lag| {
                level.iter().map(move |step| [&[Input::Lag(lag)], &step[..]].concat())
            }));
        }
        steps
    }

    fn anchors(&self, world: &World) -> impl Iterator<Item = Arc<Certificate>> + use<'_> {
        let committees = world.setup.committees().clone();
        let quorum = move |it: &Certificate| committees.voters(it).unwrap().final_quorum();
        (self.certificates.iter())
            .filter(move |it| it.phase == Phase::Confirm && it.vote_count() >= quorum(it))
            .filter(|it| self.anchors.contains(&it.block))
            .cloned()
    }

    /// Every anchor from before `round`, alone and with every prepared block between the two.
    fn justifications(&self, world: &World, round: Round) -> Vec<(Proof, Proof)> {
        let earlier = |proofs: &mut dyn Iterator<Item = Arc<Certificate>>| -> Vec<Proof> {
            proofs.filter(|proof| proof.block.round < round).map(Some).chain([None]).collect()
        };
        let mut prepared =
            self.certificates.iter().filter(|it| it.phase == Phase::Prepare).cloned();
        let parents = earlier(&mut prepared);
        let round_of = |proof: &Proof| proof.as_ref().map(|proof| proof.block.round);
        (earlier(&mut self.anchors(world)).into_iter())
            .flat_map(|anchor| parents.iter().map(move |it| (anchor.clone(), it.clone())))
            .filter(|(anchor, parent)| parent.is_none() || round_of(parent) > round_of(anchor))
            .collect()
    }

    /// Two blocks that conflict although it can certify both in `phase`.
    pub(crate) fn fork(&self, world: &World, phase: Phase) -> Option<(BlockRef, BlockRef)> {
        let certified = self.certificates.iter().filter(|proof| proof.phase == phase);
        let blocks = certified.map(|proof| proof.block);
        let mut pairs = blocks.clone().flat_map(|left| blocks.clone().map(move |it| (left, it)));
        pairs.find(|(left, right)| world.tree.conflict(left, right))
    }
}

/// The Byzantine producers' prepare votes for `block`, which reach their target one by one.
fn false_votes(world: &World, block: BlockRef) -> Vec<Input> {
    let vote = |voter| Vote { phase: Phase::Prepare, block, voter, signature: Signature::ZERO };
    let voters = world.bounds.liars.iter().copied().map(ProducerId);
    voters.map(|voter| Input::Receive(voter, Message::Vote(vote(voter)))).collect()
}

type Proof = Option<Arc<Certificate>>;
