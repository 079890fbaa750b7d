//! Why a node stops, refuses a transaction or drops a peer.

use marrowgate_consensus::OwnKeyInUse;
use marrowgate_disk::DiskError;
use marrowgate_ledger::{BadHandover, Fault};
use marrowgate_state::StateError;
use marrowgate_types::{
    BadCertificate, BadWarrant, BlockHash, Hash, Height, Nonce, Rules, Timeline,
};

use crate::{LogError, StoreError};

/// Why a node cannot go on. Its disk is left fit for a restart.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Halt {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Store(StoreError),
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    Ledger(#[from] Fault),
    #[error(
        "this node computed state root {ours} for block {height}, but the producers certified \
         {theirs}: check its hardware and that it runs their version, then start it with an \
         empty data folder"
    )]
    RootDiffers { height: Height, ours: Hash, theirs: Hash },
    #[error(
        "the producers certified block {height}, which this node finds invalid because {reason}: \
         check its hardware and that it runs their version, then start it with an empty data folder"
    )]
    CertifiedInvalid { height: Height, reason: &'static str },
    #[error(
        "block {hash} at height {height} is certified as final but conflicts with this node's \
         final blocks: too many producers have lied or have been restored from old disks. The \
         operators must settle which branch stands, and empty the data folders that hold the other"
    )]
    ConflictingFinal { height: Height, hash: BlockHash },
    #[error(
        "the producers have moved the chain to rules {rules}, which this program lacks: install \
         release {release:?} or a later one, and start it on the same data"
    )]
    LacksRules { rules: Rules, release: String },
    #[error(
        "a majority of the producers has restarted the chain without the others, in epoch {epoch}. \
         No node follows that unasked: get its hash from operators whom you trust, run `marrowgate chain \
         restart accept`, and start this node again. If it still stops, move its data folder aside"
    )]
    Restarted { epoch: u64 },
    #[error(
        "this node's data is of timeline {data}, and does not fit timeline {joined}, which its home has \
         joined. Ask the other operators which stands, and run `marrowgate chain restart join` with that hash"
    )]
    OtherTimeline { data: Timeline, joined: Timeline },
    #[error(
        "this producer has signed an emergency restart under an earlier release, and may not vote. Finish \
         that restart with that release, or make a new one with `marrowgate chain restart card`"
    )]
    Pledged,
    #[error(
        "a peer had shown this node another change for epoch {epoch} than its own final blocks have \
         decided, from a branch that a restore has given up. Start it again, and it goes on"
    )]
    GivenUpChange { epoch: u64 },
    #[error(
        "this chain's producers have changed, so retired keys could show a new node a false chain. Ask an \
         operator whom you trust for the `committee` that `marrowgate status` prints, set it as `committee` \
         under [chain] in this home's settings.toml, and start again"
    )]
    Unpinned,
    #[error(transparent)]
    OwnKeyInUse(#[from] Box<OwnKeyInUse>),
}

impl From<StoreError> for Halt {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Log(error) => Self::Log(error),
            other => Self::Store(other),
        }
    }
}

impl From<DiskError> for Halt {
    fn from(error: DiskError) -> Self {
        Self::Log(error.into())
    }
}

/// Why a node does not take a transaction. Nothing was stored or charged, unless it says so.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("this node is catching up: try again in {retry_after_ms} ms, or try another node")]
    NotReady { retry_after_ms: u64 },
    #[error("this node has no room for more transactions: try again in {retry_after_ms} ms")]
    Full { retry_after_ms: u64 },
    #[error(
        "this node holds other transactions that use or cancel nonce {nonce}: use another nonce, \
         or try again in {retry_after_ms} ms, when a block will have decided"
    )]
    Contested { nonce: Nonce, retry_after_ms: u64 },
    #[error(
        "too many pending cancels name one another, and a block may not hold them all together: \
         try again in {retry_after_ms} ms, when a block will have decided"
    )]
    LongChain { retry_after_ms: u64 },
    #[error(
        "the sender's transactions at other nodes may take the money that this one needs: try \
         again in {retry_after_ms} ms, when a block will have decided"
    )]
    SpentElsewhere { retry_after_ms: u64 },
    #[error(
        "this node holds the transaction, but no second node does yet, so it may or may not take \
         effect: send the same bytes again in {retry_after_ms} ms, or to another node"
    )]
    Unshared { retry_after_ms: u64 },
    #[error("the signature is not the sender's: sign with the sender's key")]
    BadSignature,
    #[error(transparent)]
    Ledger(#[from] marrowgate_ledger::Refusal),
}

/// Why a peer's message is rejected. An honest peer sends one only if it [is untimely](Self::is_untimely).
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadMessage {
    #[error("the message cannot be decoded: {0}")]
    Undecodable(#[from] std::io::Error),
    #[error("the message breaks the protocol: {0}")]
    Malformed(&'static str),
    #[error("the message does not fit the seats as this node knows them: {0}")]
    Misplaced(&'static str),
    #[error(transparent)]
    Handover(#[from] BadHandover),
    #[error("a signature in the message is not valid")]
    BadSignature,
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
    #[error(transparent)]
    Consensus(#[from] marrowgate_consensus::BadMessage),
}

impl BadMessage {
    /// Whether it may be right for a sender that has seen more or fewer handovers than this node. Such
    /// a message is dropped, but its link is kept, since that is how the handovers will come.
    pub fn is_untimely(&self) -> bool {
        matches!(
            self,
            Self::Misplaced(_)
                | Self::Certificate(BadCertificate::UnknownEpoch(_) | BadCertificate::Discarded)
                | Self::Handover(BadHandover::Warrant(
                    _,
                    BadWarrant::Certificate(BadCertificate::UnknownEpoch(_))
                ))
                | Self::Consensus(marrowgate_consensus::BadMessage::UnknownEpoch(_))
        )
    }
}
