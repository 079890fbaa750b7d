//! Batches: the form in which transactions travel ahead of the block that names them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchHash, Hash, Params, ProducerId, Transaction, Units};

const PREFIX: &[u8; 4] = b"btch";
/// What is hashed besides the transactions: the prefix, the author, the kind and a count.
const HEAD_BYTES: usize = 11;

/// Which share of a block a batch competes for. This is policy: execution ignores it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchKind {
    /// Transactions that are expected to run at once.
    Ordinary,
    /// Calls to contracts that were locked when the batch was made.
    Waiting,
    /// Transactions that must not queue behind others, such as a top-up, which races the end of its call.
    Urgent,
    /// What would be urgent, from the board of a reserved contract. No stranger can fill this share.
    Reserved,
    /// Cancels and nothing else. Each races its target, so none is held back.
    Cancels,
}

impl BatchKind {
    /// Every kind, in the order in which a node sends them.
    pub const ALL: [Self; 5] =
        [Self::Reserved, Self::Cancels, Self::Urgent, Self::Ordinary, Self::Waiting];

    /// Whether flow control lets it pass.
    pub fn is_pressing(self) -> bool {
        matches!(self, Self::Reserved | Self::Cancels | Self::Urgent)
    }
}

/// Transactions that one producer gathered. It needs no signature, because a block names it by
/// hash. Producers otherwise take it only from its author, but for a bounded amount of cancels.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch {
    author: ProducerId,
    kind: BatchKind,
    transactions: Vec<Transaction>,
    size_bytes: usize,
    hash: BatchHash,
}

impl Batch {
    /// A batch of `transactions`, in the order in which they will run.
    pub fn new(author: ProducerId, kind: BatchKind, transactions: Vec<Transaction>) -> Self {
        let mut bytes = Vec::with_capacity(
            transactions.iter().map(Transaction::size_bytes).sum::<usize>() + HEAD_BYTES,
        );
        (PREFIX, author, kind, &transactions)
            .serialize(&mut bytes)
            .expect("writing to memory cannot fail");
        let (size_bytes, hash) = (bytes.len() - PREFIX.len(), BatchHash(Hash::of(&bytes).0));
        Self { author, kind, transactions, size_bytes, hash }
    }

    /// The length of the encoding.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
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
        (self.author, self.kind, &self.transactions).serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (author, kind, transactions) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(author, kind, transactions))
    }
}
