//! The first bytes that each end of a connection sends, before TLS.
//!
//! They are in the clear so that a wrong version or chain gets a plain explanation. Nothing in them
//! is believed until the TLS handshake, which signs a digest of both greetings, has succeeded.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, ChainId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAGIC: [u8; 10] = *b"marrowgate";

/// What one end of a connection says about itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// The magic and the version open the greeting of every version, whatever follows them.
    magic: [u8; 10],
    version: u16,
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
    #[error("the connections of one link reached different nodes: list each node's own address")]
    Scattered,
    #[error("it is a follower, and a producer's seeds must be producers")]
    NotAProducer,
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

impl Greeting {
    /// The length of the encoding.
    pub const BYTES: usize = 77;
    const FIXED_BYTES: usize = 12;

    pub(super) fn new(version: u16, chain: ChainId, key: Address, incarnation: u64) -> Self {
        Self { magic: MAGIC, version, chain, key, incarnation, dial: 0, lane: 0 }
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
        socket.write_all(&encode(self)).await?;
        let mut bytes = [0; Self::BYTES];
        socket.read_exact(&mut bytes[..Self::FIXED_BYTES]).await?;
        let start = Self::decode(&bytes);
        if start.magic != MAGIC {
            return Err(HandshakeError::NotAPeer);
        }
        if start.version != self.version {
            return Err(HandshakeError::Version { theirs: start.version, ours: self.version });
        }
        socket.read_exact(&mut bytes[Self::FIXED_BYTES..]).await?;
        let theirs = Self::decode(&bytes);
        if theirs.chain != self.chain {
            return Err(HandshakeError::Chain { theirs: theirs.chain, ours: self.chain });
        }
        Ok(theirs)
    }
}
