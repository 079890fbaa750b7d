//! A producer's part: driving consensus, saving its votes and building its blocks.

use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Chain, Consensus, Hindrance, Holding, Signer};
use marrowgate_disk::Disk;
use marrowgate_store::trust::{ProducerDisk, Sign, Trust, Votes, judge_producer};
use marrowgate_store::{load_proofs, save_proof};
use marrowgate_types::{
    Block, BlockHash, BlockRef, Committee, Hash, Phase, ProducerId, Round, Timestamp, Units, Vote,
    encode,
};
use parking_lot::Mutex;

use super::Replica;
use super::clocks::Clocks;
use crate::chain::tree::Tree;
use crate::limits::blocks_in;
use crate::stages::Stages;
use crate::{Activity, Config, Halt, JobKind, Lane, Message, Packet, Peer, WaitStage};

/// Each proposal that fails on one parent halves the next, down to this many halvings. If blocks
/// are too heavy for the machines, the chain then slows down instead of stopping.
const MAX_HALVINGS: usize = 4;
/// A producer counts as voting while its last vote is on the last block or the one before, or
/// within this much of the chain, and its word of the chain is no older than a slot and this.
const VOTE_LAG_MS: u64 = 1_000;
/// Votes are sent twice while no more than one producer in this many can be spared.
const FEW_TO_SPARE: usize = 20;
/// A recovery that is held up for this many slots, and at least this long, is reported.
const PATIENT_SLOTS: u64 = 5;
const LEAST_PATIENCE_MS: u64 = 5_000;
const REMINDER_GAP_MS: u64 = 30_000;

pub(super) struct Producer {
    pub(super) consensus: Consensus,
    pub(super) clocks: Clocks,
    pub(super) stages: Stages,
    /// The latest proposal, until it has been executed.
    unexecuted: Option<(Round, BlockHash)>,
    id: ProducerId,
    votes: Arc<Mutex<Votes>>,
    /// The verdict on the disk at the start, until its doubt has been settled.
    trust: Trust,
    /// The block that is to be built as soon as its continuations have run.
    turn: Option<Turn>,
    /// The hindrance at the last pass, and the uptime at which to report it if it lasts.
    hindered: Option<(Hindrance, u64)>,
}

#[derive(Clone, Copy)]
struct Turn {
    round: Round,
    parent: BlockRef,
    time: Timestamp,
    /// The uptime at which it came.
    came_ms: u64,
}

impl Producer {
    pub(super) fn open(
        config: &Config,
        id: ProducerId,
        disk: &Arc<dyn Disk>,
        genesis: BlockRef,
        tree: &Tree,
        now: Timestamp,
    ) -> Result<Self, Halt> {
        let epochs = tree.trunk.confirmed().state.epochs();
        let committee = epochs.committee();
        let finalized = tree.trunk.finalized().block;
        let lost = |block: &BlockRef| block.round > finalized.round && !tree.knows(block.hash);
        let ProducerDisk { trust, record, votes } = judge_producer(disk, &config.start(now), lost)?;
        if let Trust::Old(sign) = trust
            && sign != Sign::Empty
        {
            tracing::warn!("{sign}, so this producer recovers before it votes");
        }
        let signer =
            if config.sign_votes { Signer::Key(config.key.clone()) } else { Signer::Blank };
        let mut consensus = Consensus::new(
            consensus::Config {
                epochs: epochs.clone(),
                genesis,
                me: id,
                signer,
                record,
                challenge: Hash::of(&encode(&("challenge", config.entropy))).0,
                trust_disk: config.trust_disk,
            },
            now,
        );
        load_proofs(&**disk)?.iter().for_each(|proof| consensus.recall(proof));
        for certificate in tree.best_final.iter().chain(&tree.best_confirmed) {
            consensus.learn(now, certificate.clone());
        }
        Ok(Self {
            consensus,
            clocks: Clocks::new(committee, id),
            stages: Stages::default(),
            unexecuted: None,
            id,
            votes: Arc::new(Mutex::new(votes)),
            trust,
            turn: None,
            hindered: None,
        })
    }

    /// Whether it may have forgotten blocks that it helped to confirm.
    pub(super) fn has_old_disk(&self) -> bool {
        self.consensus.is_behind() || matches!(self.trust, Trust::LacksBlock(_))
    }

    /// What doubts about the producers' disks are holding up, if anything.
    pub(super) fn hindrance(&self) -> Option<Hindrance> {
        self.consensus.hindrance().or(match self.trust {
            Trust::LacksBlock(BlockRef { height, .. }) if self.consensus.is_stalled() => {
                Some(Hindrance::LostBlock { height })
            }
            _ => None,
        })
    }

    fn review_trust(&mut self, tree: &Tree) {
        let is_settled = match self.trust {
            Trust::LacksBlock(block) => {
                tree.knows(block.hash) || tree.trunk.confirmed().block.round >= block.round
            }
            Trust::Sound | Trust::Unproven | Trust::Old(_) => !self.consensus.is_behind(),
        };
        if is_settled {
            self.trust = Trust::Sound;
        }
    }

    fn time_execution(&mut self, tree: &Tree, uptime_ms: u64) {
        let Some((round, hash)) = self.unexecuted else { return };
        let holding = tree.holding(hash);
        if holding != Holding::Missing {
            self.stages.end(round, WaitStage::Batches, uptime_ms);
        }
        if !matches!(holding, Holding::Missing | Holding::Executing) {
            self.stages.end(round, WaitStage::Execution, uptime_ms);
            self.unexecuted = None;
        }
    }

    /// A recovery is a trouble only once it is slow, but one that cannot end is so at once.
    fn report_hindrance(&mut self, committee: &Committee, uptime_ms: u64, patience_ms: u64) {
        let is_stranded = |it| matches!(it, Hindrance::TooManyRestored { .. });
        self.hindered = self.hindrance().map(|hindrance| {
            let (before, due_ms) = self.hindered.unzip();
            let due_ms = due_ms.unwrap_or(uptime_ms + patience_ms);
            if due_ms <= uptime_ms || is_stranded(hindrance) && !before.is_some_and(is_stranded) {
                let name = |id: ProducerId| committee.names().get(id.index());
                let awaited = self.consensus.awaited().filter_map(name);
                let awaited = Some(awaited.collect::<Vec<_>>()).filter(|it| !it.is_empty());
                let sign = if let Trust::Old(sign) = self.trust { Some(sign) } else { None };
                tracing::error!(
                    waiting_for = awaited.map(tracing::field::debug),
                    here = sign.map(tracing::field::display),
                    "{hindrance}"
                );
                return (hindrance, uptime_ms + REMINDER_GAP_MS);
            }
            (hindrance, due_ms)
        });
    }

    /// The block that the next proposal will probably extend.
    pub(super) fn next_parent(&self) -> BlockRef {
        self.turn.map_or_else(|| self.consensus.next_parent(), |turn| turn.parent)
    }
}

impl Replica {
    pub(super) fn hear_producer(&mut self, from: ProducerId, message: consensus::Message) {
        if let consensus::Message::Proofs { certificates, .. } = &message {
            certificates.iter().for_each(|certificate| self.compare_final(certificate));
        }
        if let consensus::Message::Vote(vote) = &message {
            self.time_vote(vote);
        }
        if let Some(producer) = self.role.producer_mut() {
            producer.consensus.receive(self.now, from, message);
        }
    }

    fn time_vote(&mut self, vote: &Vote) {
        let proposed_at = |producer: &Producer| producer.stages.proposed_at(vote.block.round);
        if let Some(at_ms) = self.role.producer().and_then(proposed_at) {
            self.health.voted(vote, self.uptime_ms - at_ms);
        }
    }

    /// With nobody to spare, a phase waits for every vote, and so for TCP to repeat any lost one.
    /// A copy on another connection seldom meets the same loss.
    fn send_vote(&mut self, vote: Vote) {
        self.time_vote(&vote);
        self.beat_along();
        let producer = self.role.producer_mut().expect("only a producer votes");
        let stage = match vote.phase {
            Phase::Prepare => WaitStage::VoteSync,
            Phase::Confirm => WaitStage::Prepare,
            Phase::Finalize => WaitStage::Confirm,
        };
        producer.stages.end(vote.block.round, stage, self.uptime_ms);
        let few = self.epoch.committee.size() / FEW_TO_SPARE;
        let is_needed = producer.consensus.spare_voters().is_some_and(|spare| spare <= few);
        let (to, message) = (self.peers.producers(), consensus::Message::Vote(vote));
        let packet = Message::Consensus(message).packet();
        let copy = is_needed.then(|| Packet { lane: Lane::CatchUp, ..packet.clone() });
        for packet in [packet].into_iter().chain(copy).filter(|_| !to.is_empty()) {
            self.act(crate::Action::Send { to: to.clone(), packet });
        }
    }

    /// Whether this node's votes are reaching the latest blocks, and count in full.
    pub(super) fn is_voting(&self) -> bool {
        let Some(Producer { consensus, .. }) = self.role.producer() else { return false };
        let latest = self.target().map_or(0, |target| target.height.0);
        let lag_blocks = blocks_in(&self.epoch.params, VOTE_LAG_MS, 1);
        let recent = |vote: Vote| vote.block.height.0 + lag_blocks >= latest;
        let is_fresh = |age_ms| age_ms <= self.epoch.params.block_time_ms + VOTE_LAG_MS;
        consensus.is_sure()
            && self.activity() == Activity::Current
            && self.pulses.as_of.age_ms(self.clocks.steady).is_some_and(is_fresh)
            && consensus.last_vote().is_some_and(recent)
    }

    pub(super) fn produce(&mut self) -> Result<(), Halt> {
        loop {
            self.keep_time();
            let Some(producer) = self.role.producer_mut() else { return Ok(()) };
            let now = self.now;
            producer.review_trust(&self.chain.tree);
            producer.time_execution(&self.chain.tree, self.uptime_ms);
            producer.consensus.set_running_ahead(self.chain.is_running_ahead());
            let actions = producer.consensus.poll(now, &self.chain.tree);
            let patience_ms =
                LEAST_PATIENCE_MS.max(PATIENT_SLOTS * self.epoch.params.block_time_ms);
            producer.report_hindrance(&self.epoch.committee, self.uptime_ms, patience_ms);
            let wait_ms = producer.consensus.deadline().ms_since(now).max(1);
            self.reached(self.uptime_ms.saturating_add(wait_ms));
            actions.into_iter().try_for_each(|action| self.carry_out(action))?;
            if self.build().is_none() {
                return Ok(());
            }
        }
    }

    fn carry_out(&mut self, action: consensus::Action) -> Result<(), Halt> {
        use consensus::Action;
        let producer = self.role.producer_mut().expect("only a producer runs consensus");
        match action {
            Action::Send { to, message } => {
                let linked = self.peers.matching(|peer, _| peer == Peer::Producer(to));
                self.send(linked, &Message::Consensus(message));
            }
            Action::Broadcast(consensus::Message::Vote(vote)) => self.send_vote(vote),
            Action::Broadcast(message) => {
                self.send(self.peers.producers(), &Message::Consensus(message));
            }
            Action::Save(record) => {
                let votes = producer.votes.clone();
                let save = move || Ok(votes.lock().save(&record)?);
                self.run(JobKind::SaveVotes, save, |replica, ()| {
                    replica
                        .role
                        .producer_mut()
                        .into_iter()
                        .for_each(|producer| producer.consensus.saved());
                });
            }
            Action::Build { round, parent, time } => {
                producer.turn = Some(Turn { round, parent, time, came_ms: self.uptime_ms })
            }
            Action::Validate(block) => {
                let slot_start = self.epoch.slots.start(block.time);
                let late_ms = self.now.ms_since(slot_start);
                producer.stages.proposed(block.round, late_ms, self.uptime_ms);
                producer.unexecuted = Some((block.round, block.hash()));
                self.chain.tree.add_proposed(block);
            }
            Action::Fetch { block, .. } => self.chain.tree.seek(block),
            Action::Confirmed(certificate) => self.chain.tree.certify(&certificate)?,
            Action::Final(certificate) => {
                producer.stages.end(certificate.block.round, WaitStage::Finalize, self.uptime_ms);
                self.chain.tree.certify(&certificate)?;
            }
            Action::DoubleVote(proof) => {
                let (voter, round) = (proof.first.voter, proof.first.block.round);
                tracing::error!(producer = %voter, %round, "a producer has voted twice");
                let disk = self.disk.clone();
                self.run(JobKind::SaveProofs, move || Ok(save_proof(&*disk, &proof)?), |_, ()| {});
            }
            Action::Trusted(block) => tracing::warn!(
                "going on from block {} ({}) on the operator's word. No node that has answered \
                 holds a later one, so any later block is lost, even if it was final. A node that \
                 comes back with such a block stops the chain. Start without --trust-disk next time",
                block.height,
                block.hash,
            ),
            Action::Halt(reason) => return Err(Box::new(reason).into()),
        }
        Ok(())
    }

    /// Hands consensus the block of this producer's turn, if it can be made now.
    fn build(&mut self) -> Option<()> {
        let producer = self.role.producer_mut()?;
        producer.turn.take_if(|turn| turn.round < producer.consensus.round());
        let (Turn { round, parent, time, came_ms }, id) = (producer.turn?, producer.id);
        let failed =
            self.chain.tree.candidates().filter(|(_, it)| it.block.parent == parent.hash).count();
        let (continuations, extensions) =
            self.with_chain(|chain, around| chain.begun_after(around, parent, failed == 0))?;
        if self.with_mempool(|mempool, around| mempool.awaits_batch(around, came_ms)) {
            return None;
        }
        self.review_capacity();
        self.seal_for_block();
        let unconfirmed =
            self.chain.tree.lineage(parent.hash).flat_map(|(_, it)| &it.block.batches);
        let taken = unconfirmed.copied().collect();
        let budget = Units(self.batches.capacity().0 >> failed.min(MAX_HALVINGS));
        let (mut batches, cancels) = match self.has_heard_of_cancels(time) {
            true => self.batches.choose(budget, &taken, parent.height.0),
            false => Default::default(),
        };
        batches.extend(self.with_mempool(|mempool, around| mempool.seal_copies(around, &cancels)));
        let (height, parent) = (parent.height.next(), parent.hash);
        let block = Block {
            rules: self.epoch.rules,
            round,
            height,
            parent,
            time,
            producer: id,
            continuations,
            extensions,
            batches,
        };
        let producer = self.role.producer_mut()?;
        producer.turn = None;
        producer.consensus.built(Arc::new(block));
        Some(())
    }
}
