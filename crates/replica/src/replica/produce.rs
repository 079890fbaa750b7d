//! A producer's part: driving consensus, saving its votes and building its blocks.

use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Consensus, Hindrance, Signer};
use marrowgate_disk::Disk;
use marrowgate_types::{
    Block, BlockRef, Committee, Hash, ProducerId, Round, Rules, Timestamp, Units, Vote, encode,
};
use parking_lot::Mutex;

use super::Replica;
use crate::tree::Tree;
use crate::votes::{VoteFile, load_proofs, save_proofs};
use crate::{Activity, Config, Halt, JobKind, Message, Peer};

/// Each proposal that fails on one parent halves the next, down to this many halvings. If blocks
/// are too heavy for the machines, the chain then slows down instead of stopping.
const MAX_HALVINGS: usize = 4;
/// A producer counts as voting while its last vote is within this many blocks of the latest.
const VOTE_LAG_BLOCKS: u64 = 2;
/// A recovery that is held up for this many slots, and at least this long, is reported.
const PATIENT_SLOTS: u64 = 5;
const LEAST_PATIENCE_MS: u64 = 5_000;
const REMINDER_GAP_MS: u64 = 30_000;

pub(super) struct Producer {
    pub(super) consensus: Consensus,
    id: ProducerId,
    votes: Arc<Mutex<VoteFile>>,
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
}

impl Producer {
    pub(super) fn open(
        config: &Config,
        committee: &Arc<Committee>,
        id: ProducerId,
        disk: &Arc<dyn Disk>,
        genesis: BlockRef,
        tree: &Tree,
        now: Timestamp,
    ) -> Result<Self, Halt> {
        let (votes, mut record) = VoteFile::open(disk.clone(), config)?;
        if config.trust_disk {
            let finalized = tree.chain.finalized().block;
            let lost = |block: &BlockRef| block.round > finalized.round && !tree.knows(block.hash);
            record = record.map(|record| record.without(lost));
        }
        let signer =
            if config.sign_votes { Signer::Key(config.key.clone()) } else { Signer::Blank };
        let mut consensus = Consensus::new(
            consensus::Config {
                committee: committee.clone(),
                params: config.genesis.params.clone(),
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
        Ok(Self { consensus, id, votes: Arc::new(Mutex::new(votes)), turn: None, hindered: None })
    }

    /// A recovery is a trouble only once it is slow, but one that cannot end is so at once.
    fn report_hindrance(&mut self, uptime_ms: u64, patience_ms: u64) {
        let is_stranded = |it| matches!(it, Hindrance::TooManyRestored { .. });
        self.hindered = self.consensus.hindrance().map(|hindrance| {
            let (before, due_ms) = self.hindered.unzip();
            let due_ms = due_ms.unwrap_or(uptime_ms + patience_ms);
            if due_ms <= uptime_ms || is_stranded(hindrance) && !before.is_some_and(is_stranded) {
                tracing::error!("{hindrance}");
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
        if let Some(producer) = &mut self.producer {
            producer.consensus.receive(self.now, from, message);
        }
    }

    /// Whether this node's votes are reaching the latest blocks, and count in full.
    pub(super) fn is_voting(&self) -> bool {
        let Some(Producer { consensus, .. }) = &self.producer else { return false };
        let latest = self.target().map_or(0, |target| target.height.0);
        let recent = |vote: Vote| vote.block.height.0 + VOTE_LAG_BLOCKS >= latest;
        consensus.is_sure()
            && self.activity() == Activity::Current
            && consensus.last_vote().is_some_and(recent)
    }

    pub(super) fn produce(&mut self) -> Result<(), Halt> {
        loop {
            let Some(producer) = &mut self.producer else { return Ok(()) };
            let actions = producer.consensus.poll(self.now, &self.tree);
            let patience_ms = LEAST_PATIENCE_MS.max(PATIENT_SLOTS * self.params.block_time_ms);
            producer.report_hindrance(self.uptime_ms, patience_ms);
            let wait_ms = producer.consensus.deadline().ms_since(self.now).max(1);
            self.reached(self.uptime_ms.saturating_add(wait_ms));
            actions.into_iter().try_for_each(|action| self.carry_out(action))?;
            if self.build().is_none() {
                return Ok(());
            }
        }
    }

    fn carry_out(&mut self, action: consensus::Action) -> Result<(), Halt> {
        use consensus::Action;
        let producer = self.producer.as_mut().expect("only a producer runs consensus");
        match action {
            Action::Send { to, message } => {
                let linked = self.peers.matching(|peer, _| peer == Peer::Producer(to));
                self.send(linked, &Message::Consensus(message));
            }
            Action::Broadcast(message) => {
                self.send(self.peers.producers(), &Message::Consensus(message));
            }
            Action::Save(record) => {
                let votes = producer.votes.clone();
                let save = move || votes.lock().save(&record);
                self.run(JobKind::SaveVotes, save, |replica, ()| {
                    replica.producer.iter_mut().for_each(|producer| producer.consensus.saved());
                });
            }
            Action::Build { round, parent, time } => {
                producer.turn = Some(Turn { round, parent, time })
            }
            Action::Validate(block) => self.tree.add_proposed(block),
            Action::Fetch { block, .. } => self.tree.seek(block),
            Action::Confirmed(certificate) | Action::Final(certificate) => {
                self.tree.certify(&certificate)?;
            }
            Action::DoubleVote(proof) => {
                let (voter, round) = (proof.first.voter, proof.first.block.round);
                tracing::error!(producer = %voter, %round, "a producer has voted twice");
                let proofs: Vec<_> = producer.consensus.double_votes().cloned().collect();
                let disk = self.disk.clone();
                self.run(JobKind::SaveProofs, move || save_proofs(&*disk, &proofs), |_, ()| {});
            }
            Action::Trusted(block) => tracing::warn!(
                "going on from block {} ({}) on the operator's word. No producer that has answered \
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
        let producer = self.producer.as_mut()?;
        producer.turn.take_if(|turn| turn.round < producer.consensus.round());
        let (Turn { round, parent, time }, id) = (producer.turn?, producer.id);
        let continuations = self.continuations_after(parent)?;
        self.seal_for_block();
        let unconfirmed = self.tree.lineage(parent.hash).flat_map(|(_, it)| &it.block.batches);
        let failed =
            self.tree.candidates().filter(|(_, it)| it.block.parent == parent.hash).count();
        let budget = Units(self.params.ordinary_units.0 >> failed.min(MAX_HALVINGS));
        let batches = self.batches.choose(budget, &unconfirmed.copied().collect(), parent.height.0);
        let (height, parent) = (parent.height.next(), parent.hash);
        let block = Block {
            rules: Rules::CURRENT,
            round,
            height,
            parent,
            time,
            producer: id,
            continuations,
            batches,
        };
        let producer = self.producer.as_mut()?;
        producer.turn = None;
        producer.consensus.built(Arc::new(block));
        Some(())
    }
}
