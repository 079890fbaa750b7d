//! A producer's part: driving consensus, saving its votes and building its blocks.

mod abridge;

use std::collections::BTreeSet;
use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Chain as _, Consensus, Hindrance, Holding, Record};
use marrowgate_disk::Disk;
use marrowgate_store::trust::{ProducerDisk, Sign, Start, Trust, Votes, judge_producer};
use marrowgate_store::{load_proofs, save_handovers, save_proof};
use marrowgate_types::{
    BatchHash, Block, BlockHash, BlockRef, Committee, Committees, Continuation, Handover, Hash,
    Height, Params, Phase, ProducerId, Round, Rules, Timestamp, Units, Vote, encode,
};
use parking_lot::Mutex;

use self::abridge::Abridger;
use crate::chain::Chain;
use crate::chain::tree::Tree;
use crate::health::Health;
use crate::io::Io;
use crate::limits::{blocks_in, heartbeat_ms};
use crate::peers::Peers;
use crate::stages::Stages;
use crate::succession::Succession;
use crate::{Abridged, Config, Halt, Job, JobKind, Lane, Message, Packet, Peer, Tip, WaitStage};

/// A producer counts as voting while its last vote is on the last block or the one before, or
/// within this much of the chain, and its word of the chain is no older than a slot and this.
const VOTE_LAG_MS: u64 = 1_000;
/// Votes are sent twice while no more than one producer in this many can be spared.
const FEW_TO_SPARE: usize = 20;
/// A recovery that is held up for this many slots, and at least this long, is reported.
const PATIENT_SLOTS: u64 = 5;
const LEAST_PATIENCE_MS: u64 = 5_000;
const REMINDER_GAP_MS: u64 = 30_000;
/// In this many heartbeats, a producer that has just linked to the others hears whether they make blocks.
const HEARING_BEATS: u64 = 4;

pub(crate) struct Producer {
    pub(crate) consensus: Consensus,
    pub(crate) stages: Stages,
    pub(crate) abridger: Abridger,
    /// The latest proposal, until it has been executed.
    unexecuted: Option<(Round, BlockHash)>,
    id: ProducerId,
    votes: Arc<Mutex<Votes>>,
    /// They go to the disk ahead of the next vote record, which may rest on them.
    pub(crate) unsaved_handovers: Vec<Arc<Handover>>,
    /// The verdict on the disk at the start, until its doubt has been settled.
    trust: Trust,
    /// A final block that a follower has shown, and that has yet to come.
    pub(crate) later_block: Option<Height>,
    /// The uptime since which too few producers have been able to make blocks.
    stalled_ms: Option<u64>,
    /// The rounds of the last final and confirmed blocks of which it has told consensus.
    told: [Round; 2],
    /// The block that is to be built as soon as its continuations have run.
    turn: Option<Turn>,
    /// The hindrance at the last pass, and the uptime at which to report it if it lasts.
    hindered: Option<(Hindrance, u64)>,
    /// Its confirmed height at the last pass.
    height: Height,
}

/// The rest of the node, as far as a producer may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) disk: &'a Arc<dyn Disk>,
    pub(crate) peers: &'a mut Peers,
    pub(crate) chain: &'a mut Chain,
    pub(crate) health: &'a mut Health,
    /// Set when a vote has gone out, whose packets other messages could share.
    pub(crate) has_voted: bool,
}

/// The result of the job that syncs the vote record.
pub(crate) struct VotesSaved;

/// A block that this producer is to propose.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub(crate) round: Round,
    pub(crate) parent: BlockRef,
    pub(crate) time: Timestamp,
    /// The uptime at which it came.
    pub(crate) came_ms: u64,
}

impl Turn {
    /// How many proposals on its parent have come to nothing.
    pub(crate) fn failures(&self, tree: &Tree) -> usize {
        tree.candidates().filter(|(_, it)| it.block.parent == self.parent.hash).count()
    }

    /// The most that its batches may weigh, where the producers have that `capacity` and so much is
    /// `waiting`. One failure may be its leader's fault. Each further one leaves a quarter, down to a
    /// single batch, so a backlog that voters cannot carry slows the chain and does not stop it.
    pub(crate) fn budget(&self, tree: &Tree, capacity: Units, waiting: Units) -> Units {
        match self.failures(tree).min(32) {
            failures @ (0 | 1) => Units(capacity.0 >> failures),
            failures => Units(capacity.min(waiting).0 >> (2 * (failures - 1))),
        }
    }
}

/// The batches that the unconfirmed blocks up to `parent` hold.
pub(crate) fn taken_up_to(tree: &Tree, parent: BlockRef) -> BTreeSet<BatchHash> {
    tree.lineage(parent.hash).flat_map(|(_, it)| &it.block.batches).copied().collect()
}

pub(crate) fn judge_disk(
    config: &Config,
    disk: &Arc<dyn Disk>,
    tree: &Tree,
    committees: &Committees,
    now: Timestamp,
) -> Result<ProducerDisk, Halt> {
    let finalized = tree.trunk.finalized().block;
    let lost = |block: &BlockRef| block.round > finalized.round && !tree.knows(block.hash);
    let logged = tree.best_final.iter().map(|it| it.block.height);
    let own = logged.fold(tree.trunk.confirmed().block.height, Height::max);
    let is_behind_backup =
        config.backed_up.is_some_and(|it| it.height > own && !committees.has_discarded(it.round));
    Ok(judge_producer(disk, &Start { is_behind_backup, ..config.start(now) }, lost)?)
}

impl Producer {
    pub(crate) fn open(
        config: &Config,
        id: ProducerId,
        disk: &Arc<dyn Disk>,
        genesis: BlockRef,
        tree: &Tree,
        succession: &Succession,
        now: Timestamp,
    ) -> Result<Self, Halt> {
        let committees = succession.committees();
        if config.restarts.has_open_pledge(committees) {
            return Err(Halt::Pledged);
        }
        let ProducerDisk { mut trust, mut record, mut votes } =
            judge_disk(config, disk, tree, committees, now)?;
        // A newcomer that restarted before its handover cannot tell its empty record from a lost one, and recovers.
        if let Some(epoch) = succession.joined_in() {
            trust = Trust::Sound;
            votes.save(record.insert(Record::joining(epoch)))?;
        }
        if let Trust::Old(sign) = trust
            && sign != Sign::Empty
        {
            tracing::warn!("{sign}, so this producer recovers before it votes");
        }
        let mut consensus = Consensus::new(
            consensus::Config {
                committees: committees.clone(),
                slots: tree.trunk.confirmed().state.epoch().slots,
                genesis: committees.restart().map_or(genesis, |it| it.base),
                me: id,
                signer: config.signer(),
                record,
                challenge: Hash::of(&encode(&("challenge", config.entropy))).0,
            },
            now,
        );
        load_proofs(&**disk)?.iter().for_each(|proof| consensus.recall(proof));
        let decided = succession.last_certificate().filter(|it| tree.knows(it.block.hash));
        for certificate in decided.iter().chain(&tree.best_final).chain(&tree.best_confirmed) {
            consensus.learn(now, certificate.clone());
        }
        Ok(Self {
            consensus,
            stages: Stages::default(),
            abridger: Abridger::default(),
            unexecuted: None,
            id,
            votes: Arc::new(Mutex::new(votes)),
            unsaved_handovers: succession.all().to_vec(),
            trust,
            later_block: None,
            stalled_ms: None,
            told: Default::default(),
            turn: None,
            hindered: None,
            height: Height::ZERO,
        })
    }

    /// Whether it may have forgotten blocks that it helped to confirm.
    pub(crate) fn has_old_disk(&self) -> bool {
        self.consensus.is_behind() || matches!(self.trust, Trust::LacksBlock(_))
    }

    /// What doubts about the producers' disks are holding up, if anything.
    pub(crate) fn hindrance(&self) -> Option<Hindrance> {
        let later_block = self.later_block.map(|height| Hindrance::LaterBlock { height });
        later_block.or(self.consensus.hindrance()).or(match self.trust {
            Trust::LacksBlock(BlockRef { height, .. }) if self.consensus.is_stalled() => {
                Some(Hindrance::LostBlock { height })
            }
            _ => None,
        })
    }

    /// Whether its committee can make no blocks, and that is not just because it has yet to hear them.
    pub(crate) fn is_surely_stalled(&self, params: &Params, uptime_ms: u64) -> bool {
        let hearing_ms = HEARING_BEATS * heartbeat_ms(params);
        self.stalled_ms.is_some_and(|since_ms| since_ms + hearing_ms <= uptime_ms)
    }

    /// Tells consensus of the blocks that have come from followers. It passes them on to the other producers,
    /// who can now fetch them here.
    pub(crate) fn tell_of_held_blocks(&mut self, around: &Around<'_>) {
        let tips = [around.chain.finalized(), around.chain.confirmed()];
        for (Tip { block, certificate, .. }, told) in tips.into_iter().zip(&mut self.told) {
            if let Some(certificate) = certificate
                && std::mem::replace(told, block.round) != block.round
            {
                self.consensus.learn(around.io.now, certificate.clone());
            }
        }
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
            let lacks_block = |it| matches!(it, Hindrance::LaterBlock { .. });
            let due_ms =
                due_ms.filter(|_| !lacks_block(hindrance) || before.is_some_and(lacks_block));
            let due_ms = due_ms.unwrap_or(uptime_ms + patience_ms);
            if due_ms <= uptime_ms || is_stranded(hindrance) && !before.is_some_and(is_stranded) {
                let name = |id: ProducerId| committee.name(id);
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
    pub(crate) fn next_parent(&self) -> BlockRef {
        self.turn.map_or_else(|| self.consensus.next_parent(), |turn| turn.parent)
    }

    pub(crate) fn hear(
        &mut self,
        around: &mut Around<'_>,
        from: ProducerId,
        message: consensus::Message,
    ) {
        if let consensus::Message::Vote(vote) = &message {
            self.time_vote(around, vote);
            self.abridger.note(*vote);
        }
        self.consensus.receive(around.io.now, from, message);
    }

    pub(crate) fn hear_abridged(&mut self, around: &Around<'_>, from: Peer, abridged: Abridged) {
        if let Some(from) = from.producer() {
            self.abridger.receive(&around.io, from, abridged);
        }
    }

    pub(crate) fn send_whole(&mut self, around: &mut Around<'_>, to: Peer, round: Round) {
        self.abridger.send_whole(&mut around.io, to, round);
    }

    fn time_vote(&self, around: &mut Around<'_>, vote: &Vote) {
        if let Some(at_ms) = self.stages.proposed_at(vote.block.round) {
            around.health.voted(vote, around.io.uptime_ms - at_ms);
        }
    }

    /// With nobody to spare, a phase waits for every vote, and so for TCP to repeat any lost one.
    /// A copy on another connection seldom meets the same loss.
    fn send_vote(&mut self, around: &mut Around<'_>, vote: Vote) {
        self.time_vote(around, &vote);
        self.abridger.note(vote);
        around.has_voted = true;
        let stage = match vote.phase {
            Phase::Prepare => WaitStage::VoteSync,
            Phase::Confirm => WaitStage::Prepare,
            Phase::Finalize => WaitStage::Confirm,
        };
        self.stages.end(vote.block.round, stage, around.io.uptime_ms);
        let few = around.io.producers / FEW_TO_SPARE;
        let is_needed = self.consensus.spare_voters().is_some_and(|spare| spare <= few);
        let (to, message) = (around.peers.producers(), consensus::Message::Vote(vote));
        let packet = Message::Consensus(message).packet();
        let copy = is_needed.then(|| Packet { lane: Lane::CatchUp, ..packet.clone() });
        for packet in [packet].into_iter().chain(copy).filter(|_| !to.is_empty()) {
            around.io.act(crate::Action::Send { to: to.clone(), packet });
        }
    }

    /// Whether its votes are reaching the `latest` blocks and count in full, if its word of the chain is
    /// `age_ms` old.
    pub(crate) fn is_voting(&self, params: &Params, latest: Height, age_ms: Option<u64>) -> bool {
        let lag_blocks = blocks_in(params, VOTE_LAG_MS, 1);
        self.consensus.is_sure()
            && age_ms.is_some_and(|age_ms| age_ms <= params.block_time_ms + VOTE_LAG_MS)
            && self
                .consensus
                .last_vote()
                .is_some_and(|it| it.block.height.0 + lag_blocks >= latest.0)
    }

    /// Lets consensus decide, and carries out what it asks for.
    pub(crate) fn pass(&mut self, around: &mut Around<'_>) -> Result<(), Halt> {
        let Io { params, committee, now, uptime_ms, .. } = around.io;
        self.review_trust(&around.chain.tree);
        self.time_execution(&around.chain.tree, uptime_ms);
        self.consensus.set_running_ahead(around.chain.is_running_ahead());
        for (from, proposal) in self.abridger.completed(&mut around.io) {
            self.consensus.receive(now, from, proposal);
        }
        let actions = self.consensus.poll(now, &around.chain.tree);
        self.stalled_ms = self.consensus.is_stalled().then(|| self.stalled_ms.unwrap_or(uptime_ms));
        let patience_ms = LEAST_PATIENCE_MS.max(PATIENT_SLOTS * params.block_time_ms);
        // One that is running a follower's blocks needs no operator.
        let height = around.chain.confirmed().block.height;
        if std::mem::replace(&mut self.height, height) < height {
            self.hindered.take_if(|(it, _)| matches!(it, Hindrance::LaterBlock { .. }));
        }
        self.report_hindrance(committee, uptime_ms, patience_ms);
        let wait_ms = self.consensus.deadline().ms_since(now).max(1);
        around.io.reached(uptime_ms.saturating_add(wait_ms));
        actions.into_iter().try_for_each(|action| self.carry_out(around, action))
    }

    fn carry_out(
        &mut self,
        around: &mut Around<'_>,
        action: consensus::Action,
    ) -> Result<(), Halt> {
        use consensus::Action;
        match action {
            Action::Send { to, message } => {
                let linked = around.peers.matching(|peer, _| peer == Peer::Producer(to));
                around.io.send(linked, &Message::Consensus(message));
            }
            Action::Broadcast(consensus::Message::Vote(vote)) => {
                if vote.phase > Phase::Prepare {
                    around.chain.tree.vote_for(vote.block)?;
                }
                self.send_vote(around, vote);
            }
            Action::Broadcast(consensus::Message::Proposal(proposal)) => {
                self.abridger.broadcast(&mut around.io, around.peers, proposal);
            }
            Action::Broadcast(message) => {
                around.io.send(around.peers.producers(), &Message::Consensus(message));
            }
            Action::Save(record) => {
                let (votes, disk) = (self.votes.clone(), around.disk.clone());
                let handovers = std::mem::take(&mut self.unsaved_handovers);
                let save = move || {
                    if !handovers.is_empty() {
                        save_handovers(&*disk, &handovers)?;
                    }
                    Ok(votes.lock().save(&record).map(|()| VotesSaved)?)
                };
                around.io.act(crate::Action::Run(Job::new(JobKind::SaveVotes, save)));
            }
            Action::Build { round, parent, time } => {
                self.turn = Some(Turn { round, parent, time, came_ms: around.io.uptime_ms })
            }
            Action::Validate(block) => {
                let slot_start = around.io.slots.start(block.time);
                let late_ms = around.io.now.ms_since(slot_start);
                self.stages.proposed(block.round, late_ms, around.io.uptime_ms);
                self.unexecuted = Some((block.round, block.hash()));
                around.chain.tree.add_proposed(block);
            }
            Action::Fetch { block, .. } => around.chain.tree.seek(block),
            Action::Confirmed(certificate) => around.chain.tree.certify(&certificate)?,
            Action::Final(certificate) => {
                self.stages.end(certificate.block.round, WaitStage::Finalize, around.io.uptime_ms);
                around.chain.tree.certify(&certificate)?;
            }
            Action::DoubleVote(proof) => {
                let (voter, round) = (proof.first.voter, proof.first.block.round);
                tracing::error!(producer = %voter, %round, "a producer has voted twice");
                let disk = around.disk.clone();
                around
                    .io
                    .run_detached(JobKind::SaveProofs, move || Ok(save_proof(&*disk, &proof)?));
            }
            Action::Halt(reason) => return Err(Box::new(reason).into()),
        }
        Ok(())
    }

    /// The block that is to be built, unless its round is over.
    pub(crate) fn turn(&mut self) -> Option<Turn> {
        self.turn.take_if(|turn| turn.round < self.consensus.round());
        self.turn
    }

    /// Hands consensus the block of its turn.
    pub(crate) fn propose(
        &mut self,
        (rules, time): (Rules, Timestamp),
        (continuations, extensions, planned): (Vec<Continuation>, u8, u8),
        batches: Vec<BatchHash>,
        handover: Option<Box<Handover>>,
    ) {
        let Some(Turn { round, parent, .. }) = self.turn.take() else { return };
        let (height, parent, producer) = (parent.height.next(), parent.hash, self.id);
        let block = Block {
            rules,
            round,
            height,
            parent,
            time,
            producer,
            continuations,
            extensions,
            planned,
            batches,
            handover,
        };
        self.consensus.built(Arc::new(block));
    }
}
