//! Batches: the form in which transactions travel ahead of the block that names them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchHash, Params, ProducerId, Transaction, Units, encode};

/// Which share of a block a batch competes for. This is policy: execution ignores it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchKind {
    /// Transactions that are expected to run at once.
    Ordinary,
    /// Calls to contracts that were locked when the batch was made.
    Waiting,
    /// Transactions that must not queue behind others, such as a cancel, which races its target.
    Urgent,
}

impl BatchKind {
    /// Every kind, in the order in which a node sends them.
    pub const ALL: [Self; 3] = [Self::Urgent, Self::Ordinary, Self::Waiting];
}

/// Transactions that one producer gathered. It needs no signature, because a block names it by
/// hash and producers otherwise take it only from its author.
///
/// It keeps its encoding, so hashing, sending and logging it never encode it again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch {
    author: ProducerId,
    kind: BatchKind,
    transactions: Vec<Transaction>,
    bytes: Vec<u8>,
    hash: BatchHash,
}

impl Batch {
    /// A batch of `transactions`, in the order in which they will run.
    pub fn new(author: ProducerId, kind: BatchKind, transactions: Vec<Transaction>) -> Self {
        let bytes = encode(&(author, kind, &transactions));
        Self { author, kind, transactions, hash: Self::hash_of(&bytes), bytes }
    }

    /// The batch whose encoding is `bytes`.
    pub fn from_bytes(bytes: Vec<u8>) -> io::Result<Self> {
        let (author, kind, transactions) = borsh::from_slice(&bytes)?;
        Ok(Self { author, kind, transactions, hash: Self::hash_of(&bytes), bytes })
    }

    fn hash_of(bytes: &[u8]) -> BatchHash {
        BatchHash(blake3::Hasher::new().update(b"btch").update(bytes).finalize().into())
    }

    /// The encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The hash of the encoding.
    pub fn hash(&self) -> BatchHash {
        self.hash
    }

    /// The producer whose quota it counts against.
    pub fn author(&self) -> ProducerId {
        self.author
    }

    /// Which share of a block it competes for.
    pub fn kind(&self) -> BatchKind {
        self.kind
    }

    /// The transactions, in order.
    pub fn transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    /// The sum of the transactions' weights.
    pub fn weight(&self, params: &Params) -> Units {
        self.transactions.iter().map(|transaction| transaction.weight(params)).sum()
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (author, kind, transactions) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(author, kind, transactions))
    }
}
