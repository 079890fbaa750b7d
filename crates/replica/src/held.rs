//! A batch together with its encoding, so that passing it on or logging it is a copy of bytes.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Batch, Params, Units, encode};

/// A shared batch.
#[derive(Debug, Clone)]
pub struct HeldBatch(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    batch: Batch,
    bytes: Vec<u8>,
    weight: OnceLock<Units>,
}

impl HeldBatch {
    /// Encodes `batch`.
    pub fn new(batch: Batch) -> Self {
        Self(Arc::new(Inner { bytes: encode(&batch), batch, weight: OnceLock::new() }))
    }

    /// The length of the encoding.
    pub fn size_bytes(&self) -> usize {
        self.0.bytes.len()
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
        self.0.bytes.serialize(writer)
    }
}

impl BorshDeserialize for HeldBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let batch = borsh::from_slice(&bytes)?;
        Ok(Self(Arc::new(Inner { batch, bytes, weight: OnceLock::new() })))
    }
}
