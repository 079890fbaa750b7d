//! The first bytes that each end of a connection sends, before TLS.
//!
//! They are in the clear so that a wrong version or chain gets a plain explanation. Nothing in them
//! is believed until the TLS handshake, which signs a digest of both greetings, has succeeded.
//!
//! Each end names the versions of the protocol that it speaks, and a link uses the latest that both do.
//! So operators can upgrade one at a time. Every later version keeps this form of the greeting.
//!
//! Nodes link only if they are on one timeline. On a later one than the first, its tag takes the place
//! of the second half of the chain's id. So release 0.5.0 counts as being on the first.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, ChainId, Timeline, TimelineTag, encode};
use marrowgate_wire::Version;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAGIC: [u8; 10] = *b"marrowgate";

/// What one end of a connection says about itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// The magic and the version open the greeting of every version, whatever follows them.
    magic: [u8; 10],
    /// The latest version that the sender speaks, and the earliest.
    version: u16,
    earliest_version: u16,
    chain: ChainId,
    /// The key that the sender is about to prove.
    pub key: Address,
    /// Random for each start of the sender, which tells a restart from a second dial.
    pub(super) incarnation: u64,
    /// Counts the sender's dials. The connections of one link share it.
    pub(super) dial: u64,
    pub(super) lane: u8,
}

/// Why a connection did not become part of a link.
#[derive(Debug, thiserror::Error)]
pub(super) enum HandshakeError {
    #[error("it is not a Marrowgate node's peer port")]
    NotAPeer,
    #[error("it speaks protocol version {theirs} and this node {ours}: upgrade the older one")]
    Version { theirs: u16, ours: u16 },
    #[error("it is on chain {theirs} and this node on {ours}: compare the genesis hashes")]
    Chain { theirs: ChainId, ours: ChainId },
    #[error(
        "it is on another timeline than this node. One of the two has yet to run `marrowgate chain restart join`"
    )]
    Timeline(ChainId),
    #[error("the connections of one link reached different nodes: list each node's own address")]
    Scattered,
    #[error("it did not answer in time")]
    Silent,
    #[error("full-size packets get lost on the way")]
    LosesLargePackets(std::net::SocketAddr),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl HandshakeError {
    /// Whether waiting will not help, so that an operator has to act.
    pub(super) fn is_misconfiguration(&self) -> bool {
        !matches!(self, Self::Silent | Self::Io(_))
    }
}

/// How many bytes of the chain's id every timeline keeps.
const SHARED_BYTES: usize = 8;

impl HandshakeError {
    /// The timeline of the other end, if that is of this `chain` and was refused for its timeline.
    pub(super) fn timeline(&self, chain: ChainId) -> Option<TimelineTag> {
        match *self {
            Self::Timeline(theirs) if theirs == chain => Some(Timeline::FIRST.tag()),
            Self::Timeline(theirs) => theirs.0.last_chunk().copied().map(TimelineTag),
            _ => None,
        }
    }
}

impl Greeting {
    /// The length of the encoding.
    pub const BYTES: usize = 79;
    const FIXED_BYTES: usize = 12;

    pub(super) fn new(
        versions: RangeInclusive<u16>,
        chain: ChainId,
        key: Address,
        incarnation: u64,
    ) -> Self {
        let (earliest_version, version) = versions.into_inner();
        Self { magic: MAGIC, version, earliest_version, chain, key, incarnation, dial: 0, lane: 0 }
    }

    /// The same greeting from a node on `timeline`.
    pub(super) fn on(mut self, timeline: Timeline) -> Self {
        if !timeline.is_first() {
            self.chain.0[SHARED_BYTES..].copy_from_slice(&timeline.tag().0);
        }
        self
    }

    /// The latest version that both ends speak, if they have one in common.
    pub(super) fn version_with(&self, theirs: &Self) -> Version {
        Version(self.version.min(theirs.version))
    }

    fn agree(&self, theirs: &Self) -> Result<(), HandshakeError> {
        let is_common =
            self.version_with(theirs).0 >= self.earliest_version.max(theirs.earliest_version);
        let apart = HandshakeError::Version { theirs: theirs.version, ours: self.version };
        is_common.then_some(()).ok_or(apart)
    }

    /// Reads the encoding, without judging it.
    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        borsh::from_slice(bytes).expect("any bytes of this length encode a greeting")
    }

    /// The greeting that opens one lane of a dial.
    pub(super) fn opening(self, dial: u64, lane: u8) -> Self {
        Self { dial, lane, ..self }
    }

    /// Sends this greeting and returns the other end's, if the two can work together.
    pub(super) async fn exchange(&self, socket: &mut TcpStream) -> Result<Self, HandshakeError> {
        socket.set_nodelay(true)?;
        marrowgate_os::resend_sooner(socket);
        socket.write_all(&encode(self)).await?;
        let mut bytes = [0; Self::BYTES];
        socket.read_exact(&mut bytes[..Self::FIXED_BYTES]).await?;
        let start = Self::decode(&bytes);
        if start.magic != MAGIC {
            return Err(HandshakeError::NotAPeer);
        }
        // Releases before version 4 send a shorter greeting.
        self.agree(&start)?;
        socket.read_exact(&mut bytes[Self::FIXED_BYTES..]).await?;
        let theirs = Self::decode(&bytes);
        self.agree(&theirs)?;
        if theirs.chain.0[..SHARED_BYTES] != self.chain.0[..SHARED_BYTES] {
            return Err(HandshakeError::Chain { theirs: theirs.chain, ours: self.chain });
        }
        if theirs.chain != self.chain {
            return Err(HandshakeError::Timeline(theirs.chain));
        }
        Ok(theirs)
    }
}
