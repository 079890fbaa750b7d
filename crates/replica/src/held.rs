//! A batch that the store, the blocks and the links share. It is encoded behind its length.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Batch, Params, Units};

/// A shared batch.
#[derive(Debug, Clone)]
pub struct HeldBatch(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    batch: Batch,
    weight: OnceLock<Units>,
}

impl HeldBatch {
    /// Shares `batch`.
    pub fn new(batch: Batch) -> Self {
        Self(Arc::new(Inner { batch, weight: OnceLock::new() }))
    }

    /// The length of the encoding.
    pub fn size_bytes(&self) -> usize {
        self.bytes().len()
    }

    pub(crate) fn total_bytes(batches: &[Self]) -> u64 {
        batches.iter().map(|batch| batch.size_bytes() as u64).sum()
    }

    /// [`Batch::weight`], summed only once. The verifier does that, off the replica's thread.
    pub fn weight(&self, params: &Params) -> Units {
        *self.0.weight.get_or_init(|| self.0.batch.weight(params))
    }
}

impl Deref for HeldBatch {
    type Target = Batch;

    fn deref(&self) -> &Batch {
        &self.0.batch
    }
}

impl BorshSerialize for HeldBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes().serialize(writer)
    }
}

impl BorshDeserialize for HeldBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Batch::from_bytes(Vec::deserialize_reader(reader)?).map(Self::new)
    }
}
