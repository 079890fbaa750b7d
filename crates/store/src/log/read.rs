//! Reading blocks from the log. A block and its batches are proved by their hashes.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use marrowgate_disk::Position;
use marrowgate_ledger::{Outcome, Receipt};
use marrowgate_types::{Batch, Block, BlockHash, ChainId, Height};

use super::{BlockLog, Body, Confirmation, Entry, LogError, LoggedBlock, Summary, intact, tag};
use crate::HeldBatch;
use crate::packing::{
    Named, pack, pack_header, unpack, unpack_batch, unpack_outcome, unpack_receipt,
};
use crate::segments::{Location, Segment};

/// A block's body, with the file that has its batches.
struct Opened {
    chain: ChainId,
    segment: Segment,
    body: Body,
}

impl Opened {
    fn batch(&self, index: usize) -> Result<HeldBatch, LogError> {
        let damaged = || self.segment.damaged(Position::after(0, 0, 0));
        let at = *self.body.batches.get(index).ok_or_else(damaged)?;
        let batch = match self.segment.read_bytes(at)?.split_first() {
            Some((&tag::PLAIN_BATCH, bytes)) => borsh::from_slice(bytes).ok(),
            Some((_, mut bytes)) => unpack_batch(self.chain, &mut bytes)
                .ok()
                .map(|(author, kind, all)| HeldBatch::new(Batch::new(author, kind, all))),
            None => None,
        };
        let batch = batch.filter(|it| self.body.block.batches.get(index) == Some(&it.hash()));
        batch.ok_or_else(|| self.segment.damaged(at))
    }

    /// What receipts need of a batch. A packed one has a witness, so it is not hashed again.
    fn named(&self, index: usize) -> Result<Vec<Named>, LogError> {
        let record =
            self.body.batches.get(index).map(|&at| self.segment.read_bytes(at)).transpose()?;
        if let Some((&tag::BATCH, mut bytes)) = record.as_ref().and_then(|it| it.split_first())
            && let Ok((_, _, transactions)) = unpack_batch(self.chain, &mut bytes)
        {
            return Ok(transactions.iter().map(Named::of).collect());
        }
        Ok(self.batch(index)?.transactions().iter().map(Named::of).collect())
    }

    fn batches(&self) -> Result<Vec<HeldBatch>, LogError> {
        (0..self.body.block.batches.len()).map(|index| self.batch(index)).collect()
    }
}

/// An outcome's bytes, as they were read.
struct Stored {
    is_plain: bool,
    /// It is of disk format 1 and a bit had to be corrected, or it was stored as unverified.
    is_unverified: bool,
    /// All of a plain one, or else its first piece. A large outcome has `more`, which are read as needed.
    bytes: Vec<u8>,
    more: Box<dyn Iterator<Item = Result<Vec<u8>, LogError>>>,
}

impl BlockLog {
    /// The confirmed block at `height`, without its batches. They are read all the same, unless it
    /// is the newest.
    pub fn summary(&self, height: Height) -> Result<Option<Summary>, LogError> {
        self.with_entry(height, |entry| {
            let opened = self.confirmed_body(entry)?;
            self.summarise(entry, &opened, None, false)
        })
    }

    /// The confirmed block at `height`.
    pub fn block(&self, height: Height) -> Result<Option<LoggedBlock>, LogError> {
        self.read_block(height, false)
    }

    /// The same, even if its outcome is [unverified](LogError::Unverified).
    pub fn any_block(&self, height: Height) -> Result<Option<LoggedBlock>, LogError> {
        self.read_block(height, true)
    }

    fn read_block(
        &self,
        height: Height,
        takes_unverified: bool,
    ) -> Result<Option<LoggedBlock>, LogError> {
        self.with_entry(height, |entry| {
            let opened = self.confirmed_body(entry)?;
            let batches = opened.batches()?;
            let Summary { reference, block, outcome, certificate, is_unverified } =
                self.summarise(entry, &opened, Some(&batches), takes_unverified)?;
            Ok(LoggedBlock { reference, block, batches, outcome, certificate, is_unverified })
        })
    }

    /// The hash of the confirmed block at `height`, and its receipt number `ordinal` if it has one.
    /// This reads one batch. It gives `None` unless the block is here, sound and large.
    pub fn receipt(
        &self,
        height: Height,
        ordinal: usize,
    ) -> Result<Option<(BlockHash, Option<Receipt>)>, LogError> {
        let read = |entry: Entry| {
            let confirmation: Confirmation = self.read(entry.confirmation)?;
            // What disk format 1 has in that place may be in a file that is long gone.
            let Some(at) =
                confirmation.counts.filter(|it| it.segment == entry.confirmation.segment)
            else {
                return Ok(None);
            };
            let record = self.0.segments.open(at.segment)?.read_bytes(at.position)?;
            let Ok((tag::COUNTS, counts)) = borsh::from_slice::<(u8, Vec<u32>)>(&record) else {
                return Ok(None);
            };
            let (opened, outcome) =
                (self.confirmed_body(entry)?, self.stored_outcome(entry, &confirmation)?);
            let find = |mut place: usize| {
                let is_in = |&count: &u32| {
                    place.checked_sub(count as usize).map(|rest| place = rest).is_none()
                };
                let index = counts.iter().position(is_in)?;
                opened.named(index).ok()?.into_iter().nth(place)
            };
            let receipt = outcome
                .more
                .process_results(|more| unpack_receipt(&outcome.bytes, more, ordinal, find))?;
            Ok(receipt.ok().map(|it| (entry.block.hash, it)))
        };
        Ok(intact(self.with_entry(height, read))?.flatten().flatten())
    }

    /// Hands `take` the packed bytes of the confirmed block at `height`, a part at a time, and gives
    /// the block. It decodes nothing unless disk format 1 wrote some of the block.
    pub fn packed(
        &self,
        height: Height,
        mut take: impl FnMut(&[u8]) -> Result<(), LogError>,
    ) -> Result<Option<Arc<Block>>, LogError> {
        self.with_entry(height, |entry| {
            let Opened { chain, segment, body } = self.confirmed_body(entry)?;
            let outcome = self.stored_outcome(entry, &self.read(entry.confirmation)?)?;
            if outcome.is_unverified {
                return Err(LogError::Unverified(height));
            }
            let mut batches = body.batches.iter().map(|&at| segment.read_bytes(at)).peekable();
            let is_plain = |it: &Vec<u8>| it.first() == Some(&tag::PLAIN_BATCH);
            if outcome.is_plain || batches.peek().is_some_and(|it| it.as_ref().is_ok_and(is_plain))
            {
                // The log's copy will be deleted on the strength of this one.
                let packed = self.block(height)?.map(|block| (pack(chain, &block), block));
                let sound = packed.filter(|(packed, block)| {
                    unpack(chain, packed).is_ok_and(|it| {
                        (it.reference, &it.outcome) == (block.reference, &block.outcome)
                    })
                });
                take(&sound.ok_or_else(|| segment.damaged(entry.body.position))?.0)?;
                return Ok(body.block);
            }
            let mut header = Vec::new();
            pack_header(&body.block, entry.block.state_root, &mut header);
            take(&header)?;
            batches.try_for_each(|record| take(record?.get(1..).unwrap_or_default()))?;
            take(&outcome.bytes)?;
            for piece in outcome.more {
                take(&piece?)?;
            }
            Ok(body.block)
        })
    }

    /// The block whose body is at `body`, with its batches.
    pub fn load(&self, body: Location) -> Result<(Arc<Block>, Vec<HeldBatch>), LogError> {
        let opened = self.open_body(body)?;
        Ok((opened.body.block.clone(), opened.batches()?))
    }

    /// Those of a block's batches at `positions` in its list that can be read, one at a time.
    pub fn batches(
        &self,
        body: Location,
        positions: Vec<u16>,
    ) -> Result<impl Iterator<Item = HeldBatch> + use<>, LogError> {
        let opened = self.open_body(body)?;
        Ok(positions.into_iter().filter_map(move |index| opened.batch(index.into()).ok()))
    }

    pub(super) fn confirmed_block(&self, entry: Entry) -> Result<Arc<Block>, LogError> {
        Ok(self.confirmed_body(entry)?.body.block)
    }

    fn open_body(&self, at: Location) -> Result<Opened, LogError> {
        let segment = self.0.segments.open(at.segment)?;
        let (_, body) = segment.read::<(u8, Body)>(at.position)?;
        Ok(Opened { chain: self.0.chain, segment, body })
    }

    fn confirmed_body(&self, entry: Entry) -> Result<Opened, LogError> {
        let opened = self.open_body(entry.body)?;
        if opened.body.block.hash() != entry.block.hash {
            return Err(opened.segment.damaged(entry.body.position));
        }
        Ok(opened)
    }

    fn summarise(
        &self,
        entry: Entry,
        opened: &Opened,
        batches: Option<&[HeldBatch]>,
        takes_unverified: bool,
    ) -> Result<Summary, LogError> {
        let confirmation: Confirmation = self.read(entry.confirmation)?;
        let newest = self.0.newest.lock().clone().filter(|(at, _)| *at == entry.confirmation);
        let (outcome, is_unverified) = match (newest, batches) {
            (Some((_, outcome)), _) => (outcome, false),
            (None, Some(batches)) => {
                let held = batches.iter().flat_map(|batch| batch.transactions()).map(Named::of);
                self.outcome(entry, &confirmation, &held.collect::<Vec<_>>(), takes_unverified)?
            }
            (None, None) => {
                let mut held = Vec::new();
                for index in 0..opened.body.batches.len() {
                    held.append(&mut opened.named(index)?);
                }
                self.outcome(entry, &confirmation, &held, takes_unverified)?
            }
        };
        let certificate = self.final_certificate(entry)?.or(confirmation.certificate);
        Ok(Summary {
            reference: entry.block,
            block: opened.body.block.clone(),
            outcome,
            certificate,
            is_unverified,
        })
    }

    fn stored_outcome(
        &self,
        entry: Entry,
        confirmation: &Confirmation,
    ) -> Result<Stored, LogError> {
        let segment = self.0.segments.open(entry.confirmation.segment)?;
        let mut pieces = confirmation.outcome.iter().map(|&at| segment.read::<(u8, Vec<u8>)>(at));
        let (kind, mut bytes) = pieces.next().transpose()?.unwrap_or((tag::OUTCOME, Vec::new()));
        let is_plain = kind == tag::PLAIN_OUTCOME;
        if is_plain {
            pieces.try_for_each(|piece| piece.map(|(_, piece)| bytes.extend(piece)))?;
            // The state root and the certificate have no second check either.
            segment.read_bytes(entry.confirmation.position)?;
        }
        let is_unverified = kind == tag::UNVERIFIED_OUTCOME || is_plain && segment.has_corrected();
        let unread = confirmation.outcome[confirmation.outcome.len() - pieces.len()..].to_vec();
        let more = unread.into_iter().map(move |at| Ok(segment.read::<(u8, Vec<u8>)>(at)?.1));
        Ok(Stored { is_plain, is_unverified, bytes, more: Box::new(more) })
    }

    fn outcome(
        &self,
        entry: Entry,
        confirmation: &Confirmation,
        held: &[Named],
        takes_unverified: bool,
    ) -> Result<(Arc<Outcome>, bool), LogError> {
        let Stored { is_plain, is_unverified, bytes, more } =
            self.stored_outcome(entry, confirmation)?;
        if is_unverified && !takes_unverified {
            return Err(LogError::Unverified(entry.block.height));
        }
        let outcome = match is_plain {
            // No hash covers it, so one that was corrected is held against its block.
            true => borsh::from_slice(&bytes).ok().filter(|it| !is_unverified || is_of(it, held)),
            false => more.process_results(|more| unpack_outcome(&bytes, more, held))?.ok(),
        };
        let Location { segment, position } = entry.confirmation;
        let outcome = outcome.ok_or_else(|| self.0.segments.damaged(segment, position.offset))?;
        Ok((Arc::new(outcome), is_unverified))
    }
}

/// Whether all that `outcome` names is `held`, but for calls, which may be an earlier block's.
fn is_of(outcome: &Outcome, held: &[Named]) -> bool {
    let held: BTreeSet<_> = held.iter().map(|it| (it.id, it.sender, it.nonce)).collect();
    let receipts = outcome.receipts.iter().filter(|it| it.call().is_none());
    let repeats = outcome.repeats.iter().map(|it| (it.id, it.sender, it.nonce));
    receipts.map(|it| (it.id, it.sender, it.nonce)).chain(repeats).all(|it| held.contains(&it))
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::{Disk, MemDisk};
    use marrowgate_types::{Address, Genesis, Params, Producer, SecretKey, Timestamp};

    use super::*;

    const NAME: &str = "blocks-000000000000";
    const OLD_DATA: &str = "../cli/tests/data/format-1/node0/data/chain";

    /// A log of format 1 among `producers`, with a flipped bit in the outcome of block 1.
    fn flipped(producers: u8) -> Result<BlockLog, LogError> {
        let path = [env!("CARGO_MANIFEST_DIR"), OLD_DATA, NAME].join("/");
        let (disk, key) = (MemDisk::new(), |seed: u8| SecretKey::from_seed([seed; 32]));
        disk.replace(NAME, &std::fs::read(path).unwrap()).unwrap();
        let producer = |seed: u8| Producer { name: seed.to_string(), key: key(seed).address() };
        let genesis = Genesis {
            name: "old".into(),
            time: Timestamp::ZERO,
            params: Params::default(),
            fee_account: Address([0; 32]),
            producers: (0..producers).map(producer).collect(),
            allocations: Vec::new(),
            rules: None,
        };
        let (log, _) = BlockLog::open(&(Arc::new(disk.clone()) as _), genesis.chain(), 0, 0)?;
        let sound = log.block(Height(1))?.expect("the log has it");
        let entry = log.entry(sound.reference.height)?.expect("the log has it");
        let piece = log.read::<Confirmation>(entry.confirmation)?.outcome[0];
        disk.flip_bit(NAME, piece.offset + piece.stored_bytes() - 1);
        Ok(log)
    }

    #[test]
    fn a_flipped_bit_in_an_outcome_of_format_1_is_given_only_with_a_mark() {
        for log in [flipped(1).unwrap(), flipped(4).unwrap()] {
            assert!(matches!(log.block(Height(1)), Err(LogError::Unverified(_))));
            assert!(matches!(log.packed(Height(1), |_| Ok(())), Err(LogError::Unverified(_))));
            assert!(log.any_block(Height(1)).unwrap().unwrap().is_unverified);
        }
    }
}
