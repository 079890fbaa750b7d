//! What an audit found.

use std::fmt;

use marrowgate_types::{Address, BlockHash, Committee, Hash, Height};
use serde::Serialize;

use super::{Dividend, SecretBallot, Span};

/// A report names this many violations, and only counts the rest.
const MAX_FINDINGS: usize = 1_000;

/// What a violation breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Check {
    /// A block follows its parent, and has the batches that it names, within the budget.
    Block,
    /// Each transaction is signed by its sender, for this chain.
    Signature,
    /// Each certificate is a quorum's, for its block, and the last makes the chain final.
    Certificate,
    /// A block lists exactly the steps that are due.
    Continuations,
    /// The state roots and the outcomes that the node serves are those of the replay.
    P1,
    /// A computation's writes appear only when it succeeds, and its unused fee comes back.
    P2,
    /// Nothing drains or runs on a locked contract, and waiting calls keep their places.
    P3,
    /// Each computation takes a step often enough.
    P4,
    /// No step is repeated or skipped.
    P5,
    /// A computation ends as the same call does when it is never frozen.
    P6,
    /// Money is conserved, and a nonce is used once.
    P7,
    /// A dividend pays each member their part, once.
    Dividend,
    /// A secret ballot is tallied once, and counts only votes that were cast.
    Ballot,
    /// A treasury's books and its members' totals, which the auditor has brought, are those of the replay.
    Books,
}

/// One thing that is wrong.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// What it breaks.
    pub check: Check,
    /// The block that shows it.
    pub height: Height,
    /// What was found.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}, block {}: {}", self.check, self.height, self.message)
    }
}

/// The verdict of an audit, and how much it covers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The hash of the genesis.
    pub genesis: BlockHash,
    /// The last block that was replayed.
    pub height: Height,
    /// The root that the replay gave for it.
    pub state_root: Hash,
    /// False if a violation made it impossible to replay the blocks after `height`.
    pub complete: bool,
    /// The transactions in the blocks, copies included.
    pub transactions: u64,
    /// The steps in the blocks.
    pub continuations: u64,
    /// The most blocks that a computation took from one step to the next.
    pub longest_step_gap: u64,
    /// The computations that succeeded or failed.
    pub computations: u64,
    /// Those of them that were run again for P6.
    pub computations_rerun: u64,
    /// Every dividend of every treasury, oldest first.
    pub dividends: Vec<Dividend>,
    /// Every secret ballot that has been tallied, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub secret_ballots: Vec<SecretBallot>,
    /// The treasuries with payments or secret ballots that are not checked, because they have run code that is no release's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unchecked_treasuries: Vec<Address>,
    /// What the books were checked for, if the auditor brought any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub books: Option<Span>,
    /// Those that the chain has had. Only the auditor can vouch for one that a restart began.
    #[serde(skip)]
    pub committees: Vec<Committee>,
    /// How many things are wrong.
    pub violations: u64,
    /// The first thousand of them.
    pub findings: Vec<Violation>,
}

impl Report {
    pub(super) fn new(genesis: BlockHash, state_root: Hash) -> Self {
        Self {
            genesis,
            height: Height::ZERO,
            state_root,
            complete: true,
            transactions: 0,
            continuations: 0,
            longest_step_gap: 0,
            computations: 0,
            computations_rerun: 0,
            dividends: Vec::new(),
            secret_ballots: Vec::new(),
            unchecked_treasuries: Vec::new(),
            books: None,
            committees: Vec::new(),
            violations: 0,
            findings: Vec::new(),
        }
    }

    pub(super) fn add(&mut self, found: Findings) {
        self.violations += found.list.len() as u64;
        self.findings.extend(found.list.into_iter().take(MAX_FINDINGS - self.findings.len()));
    }
}

/// The violations in one block.
pub(super) struct Findings {
    height: Height,
    pub(super) list: Vec<Violation>,
}

impl Findings {
    pub(super) fn at(height: Height) -> Self {
        Self { height, list: Vec::new() }
    }

    pub(super) fn add(&mut self, check: Check, message: impl fmt::Display) {
        self.list.push(Violation { check, height: self.height, message: message.to_string() });
    }

    /// Adds a violation unless `holds`, which it gives back.
    pub(super) fn require(
        &mut self,
        holds: bool,
        check: Check,
        message: impl fmt::Display,
    ) -> bool {
        if !holds {
            self.add(check, message);
        }
        holds
    }
}
