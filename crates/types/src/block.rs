//! Blocks: what a leader proposes.
//!
//! A block holds no state root. The root is in the votes, so the leader and the other producers
//! execute a block at the same time instead of one after the other.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::digest;
use crate::{
    BatchHash, BlockHash, Handover, Hash, Height, ProducerId, Round, Timestamp, TxId, Units,
};

/// What a block that names its rules begins with, where one of the first rules has its round.
const NAMES_RULES: u64 = u64::MAX;

/// The most extensions that a block may name.
pub const MAX_EXTENSIONS: u8 = 24;

/// A version of the ledger's rules. Along a chain it never falls.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Rules(u16);

impl Rules {
    /// The rules of the first release, which only replay its blocks.
    pub const FIRST: Self = Self(1);
    /// Those of the second release, likewise.
    pub const SECOND: Self = Self(2);
    /// Those of the third release, likewise.
    pub const THIRD: Self = Self(3);
    /// Those of the fourth release. A chain of that release or an earlier one keeps them until its
    /// producers approve later ones.
    pub const FOURTH: Self = Self(4);
    /// What an operator is told while their chain has those.
    pub const FAULTS_OF_FOURTH: &str = "this chain has rules 4, under which a revoked approval can \
        count, a stolen key can stop its own removal, and strangers can hold calls up: see \"What \
        rules 4 leave open\" in docs/upgrading.md";
    /// Those of the fifth release, and the first that a genesis can name.
    pub const FIFTH: Self = Self(5);
    /// Those of the sixth release.
    pub const SIXTH: Self = Self(6);
    /// Those of the seventh release.
    pub const SEVENTH: Self = Self(7);
    /// A further version that only tests contain, with which they try an upgrade by approval.
    #[cfg(debug_assertions)]
    pub const TRIAL: Self = Self::CURRENT.next();
    /// Every version that this program knows, oldest first.
    pub const ALL: &[Self] = &[
        Self::FIRST,
        Self::SECOND,
        Self::THIRD,
        Self::FOURTH,
        Self::FIFTH,
        Self::SIXTH,
        Self::SEVENTH,
        #[cfg(debug_assertions)]
        Self::TRIAL,
    ];
    /// Those on which a new chain begins. A running chain may still have earlier ones, so ask its
    /// epoch. Code that is about one version uses that version's own name.
    pub const CURRENT: Self = Self::SEVENTH;

    /// The version after it, which this program need not know.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The version's number.
    pub fn number(self) -> u16 {
        self.0
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// One step of a computation. The parent's state alone decides every field.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Continuation {
    /// The id of the call that started the computation.
    pub computation: TxId,
    /// Counts from 1. The call's own first run is step 0.
    pub step: u64,
    /// The units offered.
    pub units: Units,
    /// The hash of the frozen state that the step resumes.
    pub before: Hash,
    /// The hash of the frozen state that it leaves, or `None` if the computation ends.
    pub after: Option<Hash>,
}

/// A block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    /// The rules that it runs under, which are no earlier than its parent's.
    pub rules: Rules,
    /// The round in which it was proposed.
    pub round: Round,
    /// One more than the parent's.
    pub height: Height,
    /// The block that it extends.
    pub parent: BlockHash,
    /// The leader's clock. It lies in a later slot than the parent's time.
    pub time: Timestamp,
    /// The round's leader.
    pub producer: ProducerId,
    /// The steps that are due, in order.
    pub continuations: Vec<Continuation>,
    /// How many times its leader found time to release more waiting calls than every block must.
    /// It is at most [`MAX_EXTENSIONS`], and 0 under the first rules.
    pub extensions: u8,
    /// How many extensions its leader expects the producers to have time for in the next block. Nodes
    /// run that many ahead of the slot. It binds nobody, and is 0 before rules 6.
    pub planned: u8,
    /// The batches whose transactions it runs, in order.
    pub batches: Vec<BatchHash>,
    /// What the first block of each later epoch carries, and no other.
    pub handover: Option<Box<Handover>>,
}

impl Block {
    /// The hash of the encoding.
    pub fn hash(&self) -> BlockHash {
        BlockHash(digest(b"blck", self))
    }

    /// The rules that an encoded block names, even if this program lacks them and cannot decode it.
    pub fn rules_named_in(mut encoding: &[u8]) -> Option<Rules> {
        let (start, rules) = <(u64, Rules)>::deserialize_reader(&mut encoding).ok()?;
        (start == NAMES_RULES).then_some(rules)
    }

    /// What a producer votes on once executing the block has given `state_root`.
    pub fn reference(&self, state_root: Hash) -> BlockRef {
        BlockRef { round: self.round, height: self.height, hash: self.hash(), state_root }
    }
}

impl BorshSerialize for Block {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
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
        } = self;
        if *rules != Rules::FIRST {
            BorshSerialize::serialize(&(NAMES_RULES, rules, extensions), writer)?;
        }
        let fields = (round, height, parent, time, producer, continuations, batches);
        BorshSerialize::serialize(&fields, writer)?;
        if *rules >= Rules::SIXTH {
            BorshSerialize::serialize(planned, writer)?;
        }
        // No block of the first epoch can have one, so those keep the encoding of earlier releases.
        if round.epoch() > 0 { BorshSerialize::serialize(handover, writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let invalid = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
        let (rules, extensions, round) = match u64::deserialize_reader(reader)? {
            NAMES_RULES => {
                let (rules, extensions, round) = BorshDeserialize::deserialize_reader(reader)?;
                // A block of the first rules has only its own encoding.
                if !Rules::ALL[1..].contains(&rules) {
                    let message = format!("the block names rules {rules}: upgrade this program");
                    return Err(invalid(message));
                }
                if extensions > MAX_EXTENSIONS {
                    return Err(invalid("the block names too many extensions".into()));
                }
                (rules, extensions, round)
            }
            round => (Rules::FIRST, 0, Round(round)),
        };
        let (height, parent, time, producer, continuations, batches) =
            BorshDeserialize::deserialize_reader(reader)?;
        let planned = if rules >= Rules::SIXTH { u8::deserialize_reader(reader)? } else { 0 };
        if planned > MAX_EXTENSIONS {
            return Err(invalid("the block plans too many extensions".into()));
        }
        let has_field = round.epoch() > 0;
        let handover = if has_field { BorshDeserialize::deserialize_reader(reader)? } else { None };
        Ok(Self {
            handover,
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
        })
    }
}

/// A block together with the state that it leads to: the subject of a vote.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BlockRef {
    /// The block's round.
    pub round: Round,
    /// The block's height.
    pub height: Height,
    /// The block's hash.
    pub hash: BlockHash,
    /// The root of the state after the block.
    pub state_root: Hash,
}
