//! A batch that the store, the blocks and the links share, and the form in which it travels.
//!
//! ```text
//! batch = length:u32 (plain | 0xffff chain section)
//! ```
//!
//! Transfers and calls travel as the [section](crate::packing) that the log will write, which is
//! about a quarter shorter. Other actions are packed in a way that a few bytes can make huge, so a batch
//! with any travels plain. Each node packs a batch for itself, since the hash does not cover the section.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Action, Batch, ChainId, Params, Transaction, Units, encode};

use crate::packing::{pack_batch, unpack_sent_batch};

/// A plain batch begins with its author, and this is nobody.
const PACKED: [u8; 2] = [0xff; 2];

/// A shared batch.
#[derive(Debug, Clone)]
pub struct HeldBatch(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    batch: Batch,
    /// The sum of its transactions' handling.
    handling: OnceLock<Units>,
    sent: OnceLock<Vec<u8>>,
}

impl HeldBatch {
    /// Shares `batch`.
    pub fn new(batch: Batch) -> Self {
        Self(Arc::new(Inner { batch, handling: OnceLock::new(), sent: OnceLock::new() }))
    }

    /// The length of the plain encoding.
    pub fn size_bytes(&self) -> usize {
        self.0.batch.size_bytes()
    }

    /// The length of all their plain encodings.
    pub fn total_bytes(batches: &[Self]) -> u64 {
        batches.iter().map(|batch| batch.size_bytes() as u64).sum()
    }

    /// [`Batch::weight`], summed only once. The verifier does that, off the replica's thread.
    pub fn weight(&self, params: &Params) -> Units {
        let sum = || self.transactions().iter().map(Transaction::handling).sum();
        // The parameters matter only to a transaction that is heavier than a whole block.
        let handling = *self.0.handling.get_or_init(sum);
        if handling <= params.ordinary_units { handling } else { self.0.batch.weight(params) }
    }

    /// The bytes that travel.
    pub fn sent(&self) -> &[u8] {
        self.0.sent.get_or_init(|| {
            let packs = |it: &Transaction| {
                matches!(it.body().action, Action::Transfer { .. } | Action::Call(_))
            };
            let all = self.transactions();
            let Some(first) = all.first().filter(|_| all.iter().all(packs)) else {
                return encode(&self.0.batch);
            };
            let mut sent = encode(&(PACKED, first.body().chain));
            pack_batch(first.body().chain, self, &mut sent);
            sent.shrink_to_fit();
            sent
        })
    }

    /// The batch that travelled as `sent`, which anyone may have made.
    pub fn receive(sent: &[u8]) -> io::Result<Batch> {
        match sent.strip_prefix(&PACKED) {
            Some(mut rest) => unpack_sent_batch(ChainId::deserialize(&mut rest)?, rest),
            None => borsh::from_slice(sent),
        }
    }

    /// Adds its section to `out`. That is a copy, if it has been sent or received.
    pub fn pack(&self, ours: ChainId, out: &mut Vec<u8>) {
        match self.0.sent.get().and_then(|sent| sent.strip_prefix(&PACKED)?.strip_prefix(&ours.0)) {
            Some(section) => out.extend_from_slice(section),
            None => pack_batch(ours, self, out),
        }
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
        self.sent().serialize(writer)
    }
}

impl BorshDeserialize for HeldBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let batch = Self::new(Self::receive(&Vec::deserialize_reader(reader)?)?);
        // Now, while it is in the processor's cache and no vote waits for the log.
        batch.sent();
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{
        Address, Amount, BatchKind, Body, Conditions, Nonce, ProducerId, Signature,
    };
    use proptest::prelude::*;

    use super::*;

    const CHAIN: ChainId = ChainId([7; 16]);

    fn batch(actions: impl IntoIterator<Item = Action>) -> HeldBatch {
        let signed = |(at, action)| {
            let body = Body {
                chain: CHAIN,
                sender: Address([at; 32]),
                nonce: Nonce(300),
                expires: None,
                key: None,
                conditions: Conditions::NONE,
                action,
            };
            Transaction::new(body, Signature([at; 64])).unwrap()
        };
        let transactions = (0..).zip(actions).map(signed).collect();
        HeldBatch::new(Batch::new(ProducerId(1), BatchKind::Ordinary, transactions))
    }

    fn transfers(count: u8) -> impl Iterator<Item = Action> {
        (0..count).map(|at| Action::Transfer { to: Address([255 - at; 32]), amount: Amount(1_000) })
    }

    fn zeros() -> Action {
        Action::Deploy { code: vec![0; 100_000], reads: vec![] }
    }

    #[test]
    fn a_transfer_among_strangers_travels_in_135_bytes_and_every_batch_arrives_whole() {
        assert_eq!(batch(transfers(100)).sent().len() / 100, 135);
        for sent in [batch(transfers(100)), batch(transfers(3).chain([zeros()])), batch([])] {
            let received: HeldBatch = borsh::from_slice(&encode(&sent)).unwrap();
            assert_eq!(*received, *sent);
            for chain in [CHAIN, ChainId::ZERO] {
                let (mut copied, mut packed) = (Vec::new(), Vec::new());
                received.pack(chain, &mut copied);
                pack_batch(chain, &sent, &mut packed);
                assert_eq!(copied, packed);
            }
        }
    }

    #[test]
    fn a_section_that_would_swell_is_refused() {
        let mut sent = encode(&(PACKED, CHAIN));
        pack_batch(CHAIN, &batch([zeros()]), &mut sent);
        assert!(sent.len() < 200 && HeldBatch::receive(&sent).is_err());
    }

    proptest! {
        #[test]
        fn altered_bytes_are_refused_or_give_a_small_batch(changes: [(prop::sample::Index, u8); 2]) {
            let mut sent = batch(transfers(2)).sent().to_vec();
            changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut sent) = byte);
            prop_assert!(HeldBatch::receive(&sent).map_or(0, |it| it.size_bytes()) < 3 * sent.len());
        }
    }
}
