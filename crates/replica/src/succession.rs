//! What this node knows of the changes of its chain, and its own part in them.
//!
//! It keeps the handover to every epoch. It makes the next one from its own final state, or takes it
//! from a peer, and shows its handovers to each peer that knows fewer. So a node that has slept through
//! any number of changes can check certificates again after one exchange.
//!
//! Once its epoch has a block, a handover is in the state. A producer acts on it before that, and so
//! saves it ahead of its next vote record. It saves all earlier ones with it, since it must know its seat and
//! its colleagues to mend a damaged state.
//!
//! Only its operator changes a node's timeline, so it takes a restart from its [`Config`] alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{Proposal, READY_MS, State};
use marrowgate_store::{Version, load_handovers, save_handovers};
use marrowgate_types::{
    Action, Body, COUNTED_NONCES, Certificate, Change, ChangeStep, Committee, Committees,
    Conditions, Decision, Handover, Hash, Height, Lineage, Nonce, Round, Transaction, encode,
};

use crate::chain::tree::Tree;
use crate::io::Io;
use crate::limits::{MAX_HANDOVERS, blocks_in, fill_message};
use crate::peers::Peers;
use crate::{Config, Endpoint, Halt, Message, Peer, Status, Tip};

/// A peer is shown handovers no more often than this.
const SHOW_GAP_MS: u64 = 100;
/// A newcomer's word shows that it is running for this long, or for two slots.
const ALIVE_MS: u64 = 3_000;

pub(crate) struct Succession {
    committees: Committees,
    /// To the second epoch, the third, and so on.
    handovers: Vec<Arc<Handover>>,
    /// Tells this start of the node from every other.
    run: Hash,
    /// The last final and confirmed blocks that were searched for a decision and for proposals.
    searched: (Round, Height),
    /// For each open proposal, the height at which this node last said that it is ready.
    declared: BTreeMap<Hash, Height>,
    declarations: u64,
    /// Where producers were last reached, for the day on which this node changes its role.
    pub(crate) met: BTreeMap<Peer, Endpoint>,
}

/// What a node must be able to say of itself before it declares that it is ready.
#[derive(Clone, Copy)]
pub(crate) struct Condition {
    pub(crate) is_current: bool,
    /// Whether it has the spare pieces of history that it must have before a seat is added or removed.
    pub(crate) has_spares: bool,
    /// Whether it has all the history that it must have before a producer leaves.
    pub(crate) has_history: bool,
}

/// Whether `peer` has a seat or has had one, which it may still have on another branch.
pub(crate) fn has_had_seat(committees: &Committees, peer: Peer) -> bool {
    committees.key(peer).is_some_and(|key| committees.latest().roster().contains(&key))
}

/// The committees up to the restart with which `lineage` ends.
pub(crate) fn committees_of(config: &Config, lineage: &Lineage) -> Committees {
    let founders = Committees::new(&config.genesis);
    lineage.handovers().iter().fold(founders, |known, it| known.after(it))
}

fn check_rules(config: &Config, handover: &Handover) -> Result<(), Halt> {
    match &handover.decision.change {
        Change::Rules { rules, release } if *rules > config.latest_rules => {
            Err(Halt::LacksRules { rules: *rules, release: release.clone() })
        }
        _ => Ok(()),
    }
}

impl Succession {
    pub(crate) fn open(config: &Config, disk: &dyn Disk, tree: &Tree) -> Result<Self, Halt> {
        let (handovers, timeline) = (config.lineage.handovers(), config.lineage.timeline());
        handovers.iter().try_for_each(|it| check_rules(config, it))?;
        let mut this = Self {
            committees: committees_of(config, &config.lineage),
            handovers: handovers.into(),
            run: Hash::of(&encode(&("run", config.entropy))),
            searched: Default::default(),
            declared: BTreeMap::new(),
            declarations: 0,
            met: BTreeMap::new(),
        };
        let state = &tree.trunk.confirmed().state;
        if timeline.is_first() {
            // These go first, since a restart takes the place of a change that its signers had not seen.
            this.take(config, config.restarts.handovers().iter().cloned())?;
        }
        this.take_after(0, config, state)?;
        // It may have voted on a block that it had yet to see confirmed. The log may also hold blocks of
        // an earlier timeline.
        for logged in
            tree.upward().into_iter().filter_map(|it| tree.get(it)?.block.handover.clone())
        {
            if timeline.is_first()
                || state.decision(logged.epoch())?.as_ref() == Some(&logged.decision)
            {
                this.take(config, [Arc::from(logged)])?;
            }
        }
        let mut saved = load_handovers(disk)?;
        if Lineage::of(&saved).timeline() != timeline {
            saved.clear();
        }
        // An earlier release may have saved the handovers of a branch that it then lost.
        let is_given_up = |it: &Arc<Handover>| {
            let Tip { block: ours, state, .. } = tree.trunk.finalized();
            let Some(decided) = it.final_decision().map(|it| it.certificate.block) else {
                return Ok(false);
            };
            if it.epoch() <= state.epoch().number {
                return Ok(false);
            }
            Ok::<_, Halt>(match state.decision(it.epoch())? {
                Some(own) => own != it.decision,
                None => decided.round <= ours.round,
            })
        };
        let given_up = saved.iter().map(is_given_up).collect::<Result<Vec<_>, _>>()?;
        if let Some(first) = given_up.iter().position(|&it| it) {
            saved.truncate(first);
            save_handovers(disk, &saved)?;
        }
        this.take(config, saved)?;
        this.follow(config, tree)?;
        Ok(this)
    }

    pub(crate) fn committees(&self) -> &Committees {
        &self.committees
    }

    /// The handover to that epoch, if it is known.
    pub(crate) fn handover(&self, epoch: u64) -> Option<&Arc<Handover>> {
        self.handovers.get(usize::try_from(epoch.checked_sub(1)?).ok()?)
    }

    pub(crate) fn latest(&self) -> Option<&Arc<Handover>> {
        self.handovers.last()
    }

    /// What made the last change final, unless that was a restart.
    pub(crate) fn last_certificate(&self) -> Option<Arc<Certificate>> {
        Some(Arc::new(self.latest()?.final_decision()?.certificate.clone()))
    }

    pub(crate) fn all(&self) -> &[Arc<Handover>] {
        &self.handovers
    }

    /// Whether a known change has closed the chain to the releases that cannot read a compressed state.
    pub(crate) fn allows_squeezing(&self) -> bool {
        self.handovers.iter().any(|it| match it.decision.change {
            Change::Rules { rules, .. } => Version::of(rules) >= Version::SQUEEZED,
            _ => it.restart().is_some(),
        })
    }

    /// The epoch in which this node got its seat, if that was during this run. It has then never voted.
    pub(crate) fn joined_in(&self) -> Option<u64> {
        self.handovers.iter().find(|it| it.decision.run == Some(self.run)).map(|it| it.epoch())
    }

    /// Takes handovers that have been checked, in order. It stops the node at one whose rules it lacks,
    /// and at an emergency restart that its operator has not accepted.
    pub(crate) fn take(
        &mut self,
        config: &Config,
        handovers: impl IntoIterator<Item = Arc<Handover>>,
    ) -> Result<(), Halt> {
        for handover in handovers {
            let epoch = handover.epoch();
            if self.committees.is_overruled_by(&handover) {
                return Err(Halt::Restarted { epoch });
            }
            if epoch != self.committees.latest().epoch() + 1 || handover.restart().is_some() {
                continue;
            }
            check_rules(config, &handover)?;
            let next = self.committees.after(&handover);
            if next.latest().is_restart() && !config.restarts.has_accepted(next.latest().hash()) {
                return Err(Halt::Restarted { epoch });
            }
            self.committees = next;
            self.handovers.push(handover);
        }
        Ok(())
    }

    /// Takes the handovers that `state` holds to the epochs after `known`.
    fn take_after(&mut self, known: u64, config: &Config, state: &State) -> Result<(), Halt> {
        (known + 1..=state.epoch().number)
            .try_for_each(|epoch| self.take(config, state.handover(epoch)?.map(Arc::new)))
    }

    /// Takes in what the chain's final blocks have decided.
    pub(crate) fn follow(&mut self, config: &Config, tree: &Tree) -> Result<(), Halt> {
        // A state that has just been mended could not be read at the start.
        self.take_after(self.committees.latest().epoch(), config, &tree.trunk.confirmed().state)?;
        let (data, joined) = (
            tree.trunk.confirmed().state.epoch().committee.timeline(),
            self.committees.latest().timeline(),
        );
        if data != joined && !config.lineage.includes(data) {
            return Err(Halt::OtherTimeline { data, joined });
        }
        // One that knows the change whose place a restart took may get the restart's block first.
        let ours = &tree.trunk.confirmed().state.epoch().committee;
        let known = self.committees.of(Round::first_of(ours.epoch()));
        if known.is_some_and(|it| it.is_restart() != ours.is_restart()) {
            return Err(Halt::Restarted { epoch: ours.epoch() });
        }
        let Tip { block, state, certificate } = tree.trunk.finalized();
        if std::mem::replace(&mut self.searched.0, block.round) != block.round
            && let Some(certificate) = certificate
            && let Some(own) = state.prove_decision(certificate)?
        {
            let shown = self.handover(own.epoch()).filter(|it| it.final_decision().is_some());
            if shown.is_some_and(|it| it.decision != own.decision) {
                return Err(Halt::GivenUpChange { epoch: own.epoch() });
            }
            self.take(config, [Arc::new(own)])?;
        }
        if let Some(best) = tree.best_final.as_ref().filter(|_| !self.committees.is_settled()) {
            self.committees = self.committees.with_final(best.block.round);
        }
        Ok(())
    }

    /// How many of the handovers lead to one whose deciding block this node holds, or to a restart.
    fn held(&self, state: &State) -> Result<usize, Halt> {
        let begun = state.epoch().number;
        let is_decided = match self.handover(begun + 1) {
            Some(next) => state.decision(begun + 1)?.as_ref() == Some(&next.decision),
            None => false,
        };
        let held = (begun + u64::from(is_decided)).max(self.committees.restarted_at().epoch());
        Ok(self.handovers.len().min(held as usize))
    }

    /// Shows each peer the handovers that it says it lacks, and that the last is over. One that was
    /// cut off while it left would otherwise go on taking itself for a producer, whom nobody feeds.
    ///
    /// A producer's word is believed, so it shows only what it holds. A follower shows no more than that to
    /// a producer, since only its own blocks tell whether they are on one branch. The exception is a producer
    /// that seeks the chain, which must be able to check every certificate.
    ///
    /// After a conflict either branch may be the lost one. So the peer is shown none, unless this node
    /// `is_making_blocks`, which shows that its own stands.
    pub(crate) fn show(
        &self,
        io: &mut Io<'_>,
        peers: &mut Peers,
        tree: &Tree,
        is_making_blocks: bool,
    ) -> Result<(), Halt> {
        if self.handovers.is_empty() {
            return Ok(());
        }
        let latest = self.committees.latest().epoch();
        let held = self.held(&tree.trunk.confirmed().state)?;
        for (&peer, link) in &mut peers.links {
            let is_for_voter = has_had_seat(&self.committees, peer) && !link.status.seeks_chain;
            let (shown, last_final) = match io.is_producer() || is_for_voter {
                true => (held, &tree.trunk.finalized().certificate),
                false => (self.handovers.len(), &tree.best_final),
            };
            let settled = last_final.as_ref().filter(|it| it.block.round.epoch() == latest);
            let Status { mut epoch, is_handing_over, .. } = link.status;
            // Its last handover may be one whose place a restart has taken.
            let is_restart = self.handover(epoch).is_some_and(|it| it.pledges().is_some());
            epoch -= u64::from(is_restart && !link.status.is_restarted);
            let knows_less =
                epoch < shown as u64 || epoch == latest && is_handing_over && settled.is_some();
            let may_mislead = link.is_on_other_branch && !is_making_blocks;
            if link.wants_handovers
                && knows_less
                && link.comparisons == 0
                && !may_mislead
                && io.reached(link.handovers_ms)
            {
                (link.wants_handovers, link.handovers_ms) = (false, io.uptime_ms + SHOW_GAP_MS);
                let lacking = self.handovers.get(epoch as usize..shown).unwrap_or_default();
                let some = lacking.iter().take(MAX_HANDOVERS).cloned();
                let handovers = fill_message(some, |it| borsh::object_length(it).unwrap_or(0));
                let settled = settled.filter(|_| handovers.len() == lacking.len()).cloned();
                io.send(vec![peer], &Message::Handovers { handovers, settled });
            }
        }
        Ok(())
    }

    /// The transactions by which this node says that it is ready for the changes that wait for it.
    /// `condition` is told the committees that the approved changes of seats would lead to.
    pub(crate) fn declarations(
        &mut self,
        io: &Io<'_>,
        config: &Config,
        state: &State,
        condition: impl FnOnce(&[Committee]) -> Condition,
    ) -> Result<Vec<Transaction>, Halt> {
        let height = state.height();
        if std::mem::replace(&mut self.searched.1, height) == height {
            return Ok(Vec::new());
        }
        let proposals = state.proposals()?;
        self.declared.retain(|id, _| proposals.iter().any(|(open, _)| open == id));
        let committee = &state.epoch().committee;
        let next: Vec<_> = (proposals.iter())
            .filter(|(_, proposal)| proposal.approvals.len() >= committee.final_quorum())
            .map(|(_, proposal)| &proposal.decision.change)
            .filter(|change| change.moves_seats())
            .map(|change| committee.after(change))
            .collect();
        let (condition, mut transactions) = (condition(&next), Vec::new());
        // However long blocks take, a word is repeated before it lapses.
        let patience = blocks_in(io.params, 4_000, 4).min(blocks_in(io.params, READY_MS / 4, 1));
        for (id, proposal) in proposals {
            let is_on_its_way = self.declared.get(&id).is_some_and(|at| height.0 < at.0 + patience);
            if !is_on_its_way && self.should_declare(config, state, &proposal, condition) {
                self.declared.insert(id, height);
                transactions.push(self.declaration(config, state, id));
            }
        }
        Ok(transactions)
    }

    fn should_declare(
        &self,
        config: &Config,
        state: &State,
        proposal: &Proposal,
        condition: Condition,
    ) -> bool {
        let (committee, key) = (&state.epoch().committee, config.key.address());
        let Decision { change, run } = &proposal.decision;
        let next = committee.after(change);
        let Some(me) = next.id_of(key) else { return false };
        let (now, two_slots_ms) = (state.time(), 2 * state.epoch().params.block_time_ms);
        let is_said = proposal.is_ready(me, now.after_ms(two_slots_ms.max(READY_MS / 2)));
        let is_approved = proposal.approvals.len() >= committee.final_quorum();
        // The others' words decide the change, and a dead newcomer's seat could end finality for good.
        let newcomer = change.newcomer().and_then(|key| next.id_of(key));
        let is_alive = newcomer.is_none_or(|id| {
            proposal.ready.get(&id).is_some_and(|&at| now.ms_since(at) < ALIVE_MS.max(two_slots_ms))
        });
        let is_due = match change.newcomer() == Some(key) {
            // The others must be able to dial it, and it must be able to find them.
            true => {
                (!is_said || *run != Some(self.run) || is_approved && !is_alive)
                    && config.advertise.is_some()
                    && !self.met.is_empty()
            }
            false => !is_said && is_approved && is_alive,
        };
        let is_able = match change {
            Change::Rules { rules, .. } => *rules <= config.latest_rules,
            Change::RemoveProducer(_) => condition.has_history,
            Change::AddProducer(_) => condition.has_spares,
            Change::Params(_) | Change::Steward(_) => true,
            Change::Restart(_) => false,
        };
        is_due && is_able && condition.is_current
    }

    /// Its operator signs with the same key, so each run counts through nonces of its own.
    fn declaration(&mut self, config: &Config, state: &State, proposal: Hash) -> Transaction {
        let drawn = u64::from_le_bytes(*self.run.0.first_chunk().expect("a hash is longer"));
        self.declarations += 1;
        let body = Body {
            chain: self.committees.chain(),
            sender: config.key.address(),
            nonce: Nonce(COUNTED_NONCES + (drawn >> 12) + self.declarations),
            expires: Some(
                state.time().after_ms(READY_MS.max(3 * state.epoch().params.block_time_ms)),
            ),
            key: None,
            conditions: Conditions::NONE,
            action: Action::Change(ChangeStep::Ready { proposal, run: self.run }),
        };
        body.sign(&config.key).expect("it is small")
    }
}
