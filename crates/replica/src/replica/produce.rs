//! A producer's part: driving consensus, saving its votes and building its blocks.

use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Consensus, Signer};
use marrowgate_disk::Disk;
use marrowgate_types::{
    Block, BlockRef, Committee, Hash, ProducerId, Round, Rules, Timestamp, Units, encode,
};
use parking_lot::Mutex;

use super::Replica;
use crate::tree::Tree;
use crate::votes::{VoteFile, load_proofs, save_proofs};
use crate::{Config, Halt, JobKind, Message, Peer};

/// Each proposal that fails on one parent halves the next, down to this many halvings. If blocks
/// are too heavy for the machines, the chain then slows down instead of stopping.
const MAX_HALVINGS: usize = 4;

pub(super) struct Producer {
    pub(super) consensus: Consensus,
    id: ProducerId,
    votes: Arc<Mutex<VoteFile>>,
    /// The block that is to be built as soon as its continuations have run.
    turn: Option<Turn>,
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
        let (votes, record) = VoteFile::open(disk.clone(), &config.genesis)?;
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
            },
            now,
        );
        load_proofs(&**disk)?.iter().for_each(|proof| consensus.recall(proof));
        for certificate in tree.best_final.iter().chain(&tree.best_confirmed) {
            consensus.learn(now, certificate.clone());
        }
        Ok(Self { consensus, id, votes: Arc::new(Mutex::new(votes)), turn: None })
    }

    /// The block that the next proposal will probably extend.
    pub(super) fn next_parent(&self) -> BlockRef {
        self.turn.map_or_else(|| self.consensus.next_parent(), |turn| turn.parent)
    }
}

impl Replica {
    pub(super) fn produce(&mut self) -> Result<(), Halt> {
        loop {
            let Some(producer) = &mut self.producer else { return Ok(()) };
            let actions = producer.consensus.poll(self.now, &self.tree);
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
        self.seal_batches(true);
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
