//! The rows that changes of the chain leave: open proposals, and each epoch's decision and start.
//!
//! They lie among the [facts](super::facts), under prefixes that no contract can ask for.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_proof::layout::decision_key;
use marrowgate_state::Value;
use marrowgate_types::{
    Change, Decision, Epochs, Handover, Hash, Height, ProducerId, Timestamp, encode,
};

use crate::world::facts::Facts;
use crate::{Fault, Result};

// The decisions have prefix 16, which the layout names because proofs pass through them.
const START: u8 = 17;
const HANDOVER: u8 = 18;
const PROPOSAL: u8 = 19;

/// A proposal lapses this long after it was made, or when any change is decided.
pub const PROPOSAL_MS: u64 = 7 * 24 * 3_600_000;
/// A node's word that it is ready counts for this long.
pub const READY_MS: u64 = 60_000;

/// A change that has yet to be decided.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// What will be decided.
    pub decision: Decision,
    /// When it lapses.
    pub until: Timestamp,
    /// The producers who approve it. Each approves one proposal at a time.
    pub approvals: BTreeSet<ProducerId>,
    /// When the nodes of the next committee last said that they are ready for it.
    pub ready: BTreeMap<ProducerId, Timestamp>,
}

impl Proposal {
    /// Whether the word of this producer's node still counts at `now`.
    pub fn is_ready(&self, producer: ProducerId, now: Timestamp) -> bool {
        self.ready.get(&producer).is_some_and(|&at| now.ms_since(at) < READY_MS)
    }
}

fn of_epoch(prefix: u8, epoch: u64) -> Vec<u8> {
    encode(&(prefix, epoch.to_be_bytes()))
}

fn decode<T: BorshDeserialize>(value: &Value) -> Result<T> {
    borsh::from_slice(&value.bytes).map_err(|_| Fault::Corrupt("change of the chain"))
}

impl Facts {
    fn row<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>> {
        self.0.get(key)?.as_ref().map(decode).transpose()
    }

    fn set_row(&mut self, key: Vec<u8>, row: Option<&impl BorshSerialize>) -> Result<()> {
        Ok(self.0.update([(key, row.map(|row| Value::new(encode(row))))])?)
    }

    /// What was decided to start that epoch.
    pub(crate) fn decision(&self, epoch: u64) -> Result<Option<Decision>> {
        self.row(&decision_key(epoch))
    }

    pub(crate) fn decide(&mut self, epoch: u64, decision: &Decision) -> Result<()> {
        for (id, _) in self.proposals()? {
            self.set_proposal(id, None)?;
        }
        self.set_row(decision_key(epoch).to_vec(), Some(decision))
    }

    /// What the first block of that epoch carried.
    pub(crate) fn handover(&self, epoch: u64) -> Result<Option<Handover>> {
        self.row(&of_epoch(HANDOVER, epoch))
    }

    pub(crate) fn start(&mut self, handover: &Handover, at: (Height, Timestamp)) -> Result<()> {
        self.set_row(of_epoch(START, handover.epoch()), Some(&at))?;
        self.set_row(of_epoch(HANDOVER, handover.epoch()), Some(handover))
    }

    /// The epochs that have started, of which the first few are `known`.
    pub(crate) fn epochs(&self, known: &Epochs) -> Result<Epochs> {
        let mut epochs = known.clone();
        loop {
            let next = epochs.current().number + 1;
            let Some((height, time)) = self.row(&of_epoch(START, next))? else { return Ok(epochs) };
            let decision = self.decision(next)?.ok_or(Fault::Corrupt("change of the chain"))?;
            let mut timeline = epochs.committee().timeline();
            if let Change::Restart(_) = decision.change {
                let handover = self.handover(next)?.ok_or(Fault::Corrupt("handover"))?;
                timeline = handover.successor(epochs.committee()).timeline();
            }
            epochs = epochs.followed_on(timeline, height, time, &decision.change);
        }
    }

    /// Every proposal with its id, those that have lapsed included. There is at most one for each
    /// producer.
    pub(crate) fn proposals(&self) -> Result<Vec<(Hash, Proposal)>> {
        let rows = self.0.range(&[PROPOSAL], &[PROPOSAL]).map(|row| {
            let (key, value) = row?;
            let id = key[1..].try_into().map_err(|_| Fault::Corrupt("change of the chain"))?;
            Ok((Hash(id), decode(&value)?))
        });
        rows.collect()
    }

    pub(crate) fn proposal(&self, id: Hash) -> Result<Option<Proposal>> {
        self.row(&encode(&(PROPOSAL, id)))
    }

    pub(crate) fn set_proposal(&mut self, id: Hash, proposal: Option<&Proposal>) -> Result<()> {
        self.set_row(encode(&(PROPOSAL, id)), proposal)
    }
}
