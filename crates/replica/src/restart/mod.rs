//! The restart of a chain: what operators do to stopped nodes to begin a new [timeline](Timeline).
//!
//! 1. [`card`]: each producer runs what it has logged, and signs what it holds, with a random number.
//! 2. [`assemble`]: one operator makes the restart from the cards. Its hash names the timeline.
//! 3. [`Join`]: every node takes that timeline. A producer exchanges its card for a fresh vote record.
//!
//! Cards bind nobody, so another restart is always possible.

mod assemble;
mod card;
mod file;
mod join;

use std::sync::Arc;

use marrowgate_ledger::{BadHandover, handover_claims};
use marrowgate_types::{Address, Claim, Committees, Handover, Height, Timeline};

pub use self::assemble::{Assembled, Choices, assemble};
pub use self::card::{Card, Holdings, card};
pub use self::file::{BadFile, LINEAGE_FILE, SealedFile, load_lineage, seal, unseal};
pub(crate) use self::join::check_fit;
pub use self::join::{Join, lineage_on};
use crate::{Config, Halt, StoreError};

/// Why a step of a restart is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RestartError {
    /// Its message already holds its cause.
    #[error("{0}")]
    Halt(Halt),
    #[error("the card of {0} is false, or of another chain: have its operator make it again")]
    FalseCard(Address),
    #[error("two different cards are of {0}: leave out the older one")]
    TwoCards(Address),
    #[error(
        "these nodes are on rival timelines, or have met one: {}. Its nodes may hold later blocks, so ask \
         their operators, and restore their backups if that timeline stands. Then name the one that stands \
         with --timeline",
        .0.join(", ")
    )]
    Rivals(Vec<String>),
    #[error("no card holds a block of timeline {0}: add the card of a node that has joined it")]
    NoBlock(Timeline),
    #[error(
        "{0} holds final block {1}, which is not of the same branch as the latest block. Leave out the cards \
         of the branch that is not to stand"
    )]
    Branches(Address, Height),
    #[error("{0} has no seat at the base, so it cannot be left out")]
    NoSeat(String),
    #[error("a restart must keep at least one producer")]
    NobodyStays,
    #[error(
        "{found} of the producers who stay have given cards, and it takes {needed} to make blocks final. \
         Get more cards, or name those who are gone for good with --without. There is none of: {}",
        .absent.join(", ")
    )]
    TooFewCards { found: usize, needed: usize, absent: Vec<String> },
    #[error(
        "this restart may lose blocks after {base}, even final ones: {sound} of the producers who stay show \
         from sound disks that there are none, and it takes {needed}. Restore the newest backups and run every \
         node until none is ahead of the producers, and make the cards again. If no later block can be had, add \
         --may-lose-blocks"
    )]
    MayLoseBlocks { base: Height, sound: usize, needed: usize },
    #[error(
        "block {base} has decided a change that has yet to take effect, and a restart would drop it. To keep it, \
         run the producers until `marrowgate chain show` has it in effect, and make the cards again. If they make \
         no block final, add --may-lose-blocks, and propose the change again after the restart"
    )]
    DropsChange { base: Height },
    #[error(
        "this restart from block {base} declares no loss, but would discard confirmed blocks that this node \
         holds, up to {held}. Nothing was changed. If producers have run since they made their cards, the restart \
         is void: tell the other operators, make new cards, and assemble again. Only to give these blocks up, move \
         the folder `data` aside, and join again"
    )]
    UndeclaredLoss { held: Height, base: Height },
    #[error("it is not a restart of this chain: {0}")]
    FalseRestart(#[from] BadHandover),
    #[error("it holds no restart")]
    NoRestart,
    #[error(
        "this home is on timeline {0}, which has replaced that one. To go back all the same, move its file \
         `timeline` and its folder `data` aside first"
    )]
    Superseded(Timeline),
    #[error(
        "the mark that this producer had when it made its card is not in this folder of marks: give the same \
         --marks. If that mark is lost, make a new card, and the node joins without a vote until it has recovered"
    )]
    MarkGone,
}

impl From<Halt> for RestartError {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl From<StoreError> for RestartError {
    fn from(error: StoreError) -> Self {
        Self::Halt(error.into())
    }
}

/// The committees that `handovers` lead to from the genesis, if there is one for each epoch, and all hold.
fn follow(config: &Config, handovers: &[Arc<Handover>]) -> Result<Committees, BadHandover> {
    let mut committees = Committees::new(&config.genesis);
    for (epoch, handover) in (1..).zip(handovers) {
        if handover.epoch() != epoch {
            return Err(BadHandover::NotDecided(epoch));
        }
        let (next, claims) = handover_claims(&committees, [&**handover])?;
        if config.sign_votes && !Claim::all_hold(&claims) {
            return Err(BadHandover::BadSignature);
        }
        committees = next;
    }
    Ok(committees)
}
