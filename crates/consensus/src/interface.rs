//! What the machine needs from its caller, and what it tells its caller to do.

use std::sync::Arc;

use marrowgate_types::{
    Block, BlockHash, BlockRef, Certificate, ChainId, Committees, Height, Phase, ProducerId, Round,
    SecretKey, Signature, Slots, Statement, Timestamp, Vote,
};

use crate::{DoubleVote, Message, Record};

/// What a producer starts with.
#[derive(Debug, Clone)]
pub struct Config {
    /// The committees that are known. [`crate::Consensus::set_committees`] takes later ones.
    pub committees: Committees,
    /// The slots, until [`Chain::slots_after`] gives others.
    pub slots: Slots,
    /// The block that the timeline goes on from without any votes: block 0, or its restart's base.
    pub genesis: BlockRef,
    /// Which producer this is.
    pub me: ProducerId,
    /// How it signs.
    pub signer: Signer,
    /// The last record saved, or `None` if the disk is empty or damaged.
    pub record: Option<Record>,
    /// Randomness that no earlier start has used.
    pub challenge: [u8; 32],
}

/// How a producer signs.
#[derive(Debug, Clone)]
#[allow(clippy::large_enum_variant, reason = "there is one for each producer")]
pub enum Signer {
    /// With the key of its seat.
    Key(SecretKey),
    /// With zeros, at no cost. This is for simulators, which do not check signatures.
    Blank,
}

impl Signer {
    pub(crate) fn sign(&self, statement: &Statement) -> Signature {
        match self {
            Self::Key(key) => key.sign(statement),
            Self::Blank => Signature::ZERO,
        }
    }

    pub(crate) fn vote(
        &self,
        chain: ChainId,
        phase: Phase,
        block: BlockRef,
        voter: ProducerId,
    ) -> Vote {
        match self {
            Self::Key(key) => Vote::sign(chain, phase, block, voter, key),
            Self::Blank => Vote { phase, block, voter, signature: Signature::ZERO },
        }
    }
}

/// The caller's blocks.
pub trait Chain {
    /// How far the caller has got with a block.
    fn holding(&self, block: BlockHash) -> Holding;

    /// Whether a block that is [`Holding::Executing`] may get votes on a majority's word for its root. It, its
    /// batches and its ancestors must be synced, and the caller must stop if it later finds another root.
    fn may_vouch(&self, _block: &BlockRef) -> bool {
        false
    }

    /// Whether `ancestor` is `block` or one of its ancestors, or `None` if that is unknown.
    ///
    /// `None` is always safe. Progress needs an answer whenever `block` is held and `ancestor` is
    /// the last final block or later. A block that conflicts with the last final one but has a
    /// higher round may be somebody's soft lock, so it must stay known and available to others.
    fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> Option<bool>;

    /// The slots of the children of `block`, if the caller has run it. Safety does not rest on this.
    fn slots_after(&self, _block: &BlockRef) -> Option<Slots> {
        None
    }
}

/// How far the caller has got with a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    /// The block, one of its batches or one of its ancestors has not arrived.
    Missing,
    /// Everything has arrived, and is being executed.
    Executing,
    /// The block is valid and executed, and is being synced to disk.
    Syncing {
        /// The block, with the state root that the caller computed.
        block: BlockRef,
        /// The block's time.
        time: Timestamp,
    },
    /// The block is valid and executed. It, its batches and its ancestors are synced to disk.
    Held {
        /// The block, with the state root that the caller computed.
        block: BlockRef,
        /// The block's time.
        time: Timestamp,
    },
    /// The block is invalid, or conflicts with a final block.
    Invalid,
}

impl Holding {
    /// The block and its time, once it has been executed.
    pub(crate) fn executed(self) -> Option<(BlockRef, Timestamp)> {
        match self {
            Self::Syncing { block, time } | Self::Held { block, time } => Some((block, time)),
            Self::Missing | Self::Executing | Self::Invalid => None,
        }
    }
}

/// Something for the caller to do.
#[derive(Debug, Clone)]
pub enum Action {
    /// Send a message to one other producer.
    Send {
        /// The producer.
        to: ProducerId,
        /// The message.
        message: Message,
    },
    /// Send a message to every other producer.
    Broadcast(Message),
    /// Write and sync the record in place of the last, then call [`crate::Consensus::saved`].
    Save(Record),
    /// Make a block and pass it to [`crate::Consensus::built`].
    Build {
        /// The block's round.
        round: Round,
        /// Its parent, which is held.
        parent: BlockRef,
        /// Its time.
        time: Timestamp,
    },
    /// Get a proposed block's batches and ancestors, check and execute it, and sync it all.
    Validate(Arc<Block>),
    /// Get a certified block with its batches and ancestors, execute it, and sync it all.
    Fetch {
        /// The block.
        block: BlockRef,
        /// Others who voted for it.
        holders: Vec<ProducerId>,
    },
    /// This is the confirmed block of the highest round. If producers lie, it may be on another
    /// fork than the last one, or even conflict with a final block, which then prevails.
    Confirmed(Arc<Certificate>),
    /// This block and its ancestors are final.
    Final(Arc<Certificate>),
    /// Keep the first proof that a producer voted twice.
    DoubleVote(DoubleVote),
    /// Tell the operator that this producer has stopped voting.
    Halt(OwnKeyInUse),
}

/// How far a producer has got since it started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Standing {
    /// Too few others have answered its challenge for it to know where the chain is.
    Challenging,
    /// It knows where the chain is, but may have forgotten votes, so it may not vote yet.
    Recovering,
    /// It votes.
    Voting,
    /// It only follows, because its key votes elsewhere.
    Halted,
}

/// How one producer looks to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fitness {
    /// It has not been heard lately.
    Silent,
    /// Its votes do not count in full yet.
    Recovering,
    /// It has not voted on the latest blocks.
    Behind,
    /// Its last block came late, so it is passed over for some turns.
    Benched,
    /// Nothing is wrong with it.
    Fit,
}

/// The way out of every wait for witnesses, in an order that loses nothing which some copy still holds.
pub const LAST_RESORT: &str = "restart the chain. First `marrowgate restore` the newest backups, and run \
    every node, followers too, until none is ahead of the producers. Then stop the producers, run `marrowgate chain \
    restart card` on each, `assemble` the cards once, and `join` on every node. A lone producer does \
    those three by one start with --trust-disk";

/// What doubts about the producers' disks are holding up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Hindrance {
    #[error(
        "the chain has stopped: {restored} of {producers} producers run on restored, copied or \
         empty disks, which leaves too few to vouch for it. Put back their own disks. If those are \
         gone, {LAST_RESORT}"
    )]
    TooManyRestored { restored: usize, producers: usize },
    #[error(
        "this producer's disk is restored, copied or empty, so it does not vote until {needed} \
         producers with sound disks vouch for the chain, and {answered} have. Start the others. If \
         they are gone for good, {LAST_RESORT}"
    )]
    TooFewWitnesses { answered: usize, needed: usize },
    #[error(
        "this producer has restarted, and helps to make blocks final only once {needed} others \
         have shown that its disk is not an old one; {answered} have. Start the others. If they are \
         gone for good, {LAST_RESORT}"
    )]
    Unsure { answered: usize, needed: usize },
    #[error(
        "this producer's disk cannot be told from an old copy, so it does not vote until every \
         other has answered from a sound disk, and {missing} have not. Start them. If they or their \
         disks are gone for good, {LAST_RESORT}"
    )]
    Unproven { missing: usize },
    #[error(
        "this producer's disk cannot be told from an old copy. All the others are up, but {doubtful} \
         of them cannot vouch for it, as on an empty or restored disk. If the chain stands still, \
         waiting will not help. Put back their own disks. If those are gone, {LAST_RESORT}"
    )]
    Unprovable { doubtful: usize },
    #[error(
        "a follower has proved that block {height} is final, which this disk lacks. If this producer does not \
         catch up, make a `backup --partial` of that node, and `restore` it here together with your \
         latest full backup. A restart of the chain before that would lose those blocks"
    )]
    LaterBlock { height: Height },
    #[error(
        "this producer's log has lost block {height}, which it is locked on, and no other producer \
         has given it back. Start the others. If none has it, {LAST_RESORT}"
    )]
    LostBlock { height: Height },
    #[error(
        "this restart is lossless, so it makes no block until {needed} of the producers with sound cards \
         have joined it, and {joined} have. Have the others join and start. If they cannot, {LAST_RESORT}"
    )]
    Unopened { joined: usize, needed: usize },
}

/// Evidence that another process votes with this producer's key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "this producer's key cast a vote in round {} that this node did not, so it has stopped \
     voting: stop the other node that uses the key, then restart this one",
    vote.block.round
)]
pub struct OwnKeyInUse {
    /// The vote that was cast elsewhere.
    pub vote: Vote,
}
