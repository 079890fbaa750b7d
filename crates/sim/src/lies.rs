//! Lying producers. A liar runs the real code, and what it sends is rewritten for each recipient.
//!
//! A seeded run checks no producer's signature, so a lie must never put words in another's mouth.

use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Answer, Message as Consensus, Summary};
use marrowgate_replica::{
    ArchiveMessage, Exchange, Header, HeldBatch, Message, Response, Status, Supply,
};
use marrowgate_types::{Batch, Block, Continuation, Height, MAX_EXTENSIONS, Round};

use crate::{Audit, Seen};

/// How a producer lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    /// Sends its batches to one node in three, and serves none when asked.
    WithholdsBatches,
    /// Sends its votes and proposals to one node in three.
    WithholdsVotes,
    /// Proposes another block to every second node, and sends those two of each vote.
    Equivocates,
    /// Proposes blocks without their first continuation.
    OmitsStep,
    /// Proposes blocks with their first continuation twice.
    RepeatsStep,
    /// Proposes blocks whose first continuation has a wrong number, budget or result.
    ForgesStep,
    /// Claims rounds and certificates that it cannot prove, and answers challenges without its locks.
    Misleads,
    /// Claims to have every block and state, and serves them altered.
    ServesBadData,
    /// Proposes blocks with every extension, whatever it had time for.
    Overfills,
}

impl Lie {
    /// The lies that seeds draw. Overfilling costs nothing where work takes no time.
    pub const ALL: [Self; 8] = [
        Self::WithholdsBatches,
        Self::WithholdsVotes,
        Self::Equivocates,
        Self::OmitsStep,
        Self::RepeatsStep,
        Self::ForgesStep,
        Self::Misleads,
        Self::ServesBadData,
    ];

    /// What node `to` is sent in place of `message`, or `None` if it is told the truth.
    pub(crate) fn tell(
        self,
        message: &Message,
        to: usize,
        audit: &mut Audit,
    ) -> Option<Vec<Message>> {
        let (seen, told) = match self {
            Self::WithholdsBatches => (Seen::WithheldBatch, withhold_batches(message, to)?),
            Self::WithholdsVotes => (Seen::WithheldVote, withhold_votes(message, to)?),
            Self::Equivocates => (Seen::Equivocation, equivocate(message, to)?),
            Self::Misleads => (Seen::Misled, vec![Message::Consensus(mislead(message)?)]),
            Self::ServesBadData => match message {
                Message::Status(status) => return Some(vec![boast(status)]),
                message => (Seen::BadSyncData, vec![spoil(message)?]),
            },
            Self::Overfills => return overfill(message),
            Self::OmitsStep => (Seen::OmittedStep, forge(message, audit, |it| _ = it.remove(0))?),
            Self::RepeatsStep => (Seen::RepeatedStep, forge(message, audit, |it| it.push(it[0]))?),
            Self::ForgesStep => {
                (Seen::ForgedStep, forge(message, audit, |it| falsify(&mut it[0]))?)
            }
        };
        audit.counts[seen] += 1;
        Some(told)
    }
}

fn withhold_batches(message: &Message, to: usize) -> Option<Vec<Message>> {
    match message {
        Message::Batches(_) | Message::Mempool(Exchange::Piece(_)) if !to.is_multiple_of(3) => {
            Some(Vec::new())
        }
        Message::Reply { response: Response::Batches { .. }, .. } => Some(Vec::new()),
        _ => None,
    }
}

fn withhold_votes(message: &Message, to: usize) -> Option<Vec<Message>> {
    let told = match message {
        _ if to.is_multiple_of(3) => return None,
        Message::Consensus(Consensus::Vote(_) | Consensus::Proposal(_))
        | Message::Abridged(_)
        | Message::Remainder(_) => Vec::new(),
        Message::Consensus(Consensus::Status(status)) if !status.votes.is_empty() => {
            let status = consensus::Status { votes: Vec::new(), ..(**status).clone() };
            vec![Message::Consensus(Consensus::Status(Arc::new(status)))]
        }
        _ => return None,
    };
    Some(told)
}

/// The proposal in `message`, whole or abridged, for the block that `change` gives in place of its own.
fn propose(message: &Message, change: impl FnOnce(Block) -> Option<Block>) -> Option<Vec<Message>> {
    let mut told = message.clone();
    let block = match &mut told {
        Message::Consensus(Consensus::Proposal(proposal)) => &mut Arc::make_mut(proposal).block,
        Message::Abridged(abridged) => &mut abridged.block,
        // Its receiver cannot restore it, and asks for the whole.
        Message::Remainder(remainder) => &mut remainder.abridged.block,
        _ => return None,
    };
    *block = Arc::new(change(Block::clone(block))?);
    Some(vec![told])
}

fn equivocate(message: &Message, to: usize) -> Option<Vec<Message>> {
    match message {
        _ if to.is_multiple_of(2) => None,
        Message::Consensus(Consensus::Vote(vote)) => {
            let mut other = *vote;
            other.block.hash.0[0] ^= 1;
            Some(vec![Message::Consensus(Consensus::Vote(other)), message.clone()])
        }
        _ => propose(message, |block| Some(Block { time: block.time.after_ms(1), ..block })),
    }
}

fn forge(
    message: &Message,
    audit: &mut Audit,
    change: fn(&mut Vec<Continuation>),
) -> Option<Vec<Message>> {
    propose(message, |block| {
        let mut block = Some(block).filter(|it| !it.continuations.is_empty())?;
        change(&mut block.continuations);
        audit.forged(block.hash());
        Some(block)
    })
}

fn overfill(message: &Message) -> Option<Vec<Message>> {
    propose(message, |block| Some(Block { extensions: MAX_EXTENSIONS, ..block }))
}

fn falsify(step: &mut Continuation) {
    match step.before.0[0] % 4 {
        0 => step.step += 1,
        1 => step.units.0 += 1,
        2 => step.before.0[1] ^= 1,
        _ => step.after = step.after.xor(Some(step.before)),
    }
}

fn mislead(message: &Message) -> Option<Consensus> {
    match message {
        Message::Consensus(Consensus::Status(status)) => {
            let far = Round(status.summary.entered.0 + 1_000);
            let summary = Summary {
                entered: far,
                prepared: far,
                confirmed: far,
                anchor: far,
                finalized: far,
            };
            let status = consensus::Status { summary, ..(**status).clone() };
            Some(Consensus::Status(Arc::new(status)))
        }
        Message::Consensus(Consensus::Answer(answer)) => {
            Some(Consensus::Answer(Arc::new(Answer {
                reach: Round(u64::MAX),
                soft_lock: None,
                hard_lock: None,
                certificates: Vec::new(),
                your_vote: None,
                ..(**answer).clone()
            })))
        }
        _ => None,
    }
}

fn boast(status: &Status) -> Message {
    let far = Height(status.confirmed.0 + 1_000);
    Message::Status(Status { confirmed: far, oldest: Height(1), checkpoint: far, ..status.clone() })
}

fn spoil(message: &Message) -> Option<Message> {
    if let Message::Archive(ArchiveMessage::Answer(item, supply)) = message {
        let mut supply = supply.clone();
        match &mut supply {
            Supply::Whole(bytes) => *Arc::make_mut(bytes).last_mut()? ^= 1,
            Supply::Pieces(pieces) => pieces.values_mut().for_each(|piece| piece.bytes[0] ^= 1),
            Supply::Seal(_) | Supply::Nothing => supply = Supply::Nothing,
        }
        return Some(Message::Archive(ArchiveMessage::Answer(*item, supply)));
    }
    let Message::Reply { id, response } = message else { return None };
    let mut response = response.clone();
    match &mut response {
        Response::Chunks(chunks) => *chunks.first_mut()?.1.last_mut()? ^= 1,
        Response::Blocks(headers) => {
            let header = headers.last_mut()?;
            let block = Block { time: header.block.time.after_ms(1), ..(*header.block).clone() };
            *header = Header { block: Arc::new(block), certificate: None };
        }
        Response::Batches { batches, .. } => {
            let batch = batches.first_mut()?;
            let twice = [&batch.transactions()[..1], batch.transactions()].concat();
            *batch = HeldBatch::new(Batch::new(batch.author(), batch.kind(), twice));
        }
        Response::Nothing | Response::Checkpoint { .. } => return None,
    }
    Some(Message::Reply { id: *id, response })
}
