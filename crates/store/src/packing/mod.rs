//! A block in few bytes, and back again exactly. The log writes these bytes, and the archive only
//! copies them, so a transaction is packed once.
//!
//! ```text
//! block   = header batch* outcome, each a section
//! section = count:number length:number address[count] byte[length]
//! ```
//!
//! Every producer must get the same bytes from the same block, so this encoding never changes. It
//! leaves out certificates, which differ from node to node, and all that can be computed: the chain's
//! id, the ids of transactions and the hashes of batches. A number takes as many bytes as it needs,
//! an address that its section has just named is a number, and the usual receipt is one byte.

mod batch;
mod outcome;
#[cfg(any(test, feature = "samples"))]
pub mod samples;
mod section;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use marrowgate_types::{Batch, Block, ChainId, Hash};

pub(crate) use self::batch::{pack_batch, unpack_batch, unpack_sent_batch};
pub(crate) use self::outcome::{
    Named, PackedOutcome, pack_outcome, unpack_outcome, unpack_receipt,
};
pub use self::section::Scanner;
use self::section::{Reader, Writer};
use crate::{HeldBatch, LoggedBlock};

/// Adds the first section of a block to `out`.
pub(crate) fn pack_header(block: &Block, state_root: Hash, out: &mut Vec<u8>) {
    let mut section = Writer::new(0, 0);
    section.sparse(&Block { batches: Vec::new(), ..block.clone() });
    section.plain(&state_root);
    section.number(block.batches.len() as u64);
    section.finish(out);
}

/// The packed bytes of a whole block.
pub fn pack(chain: ChainId, logged: &LoggedBlock) -> Vec<u8> {
    let mut out = Vec::new();
    pack_header(&logged.block, logged.reference.state_root, &mut out);
    logged.batches.iter().for_each(|batch| pack_batch(chain, batch, &mut out));
    pack_outcome(&logged.outcome, &logged.transactions().collect::<Vec<_>>(), &mut out);
    out
}

/// The length of the block that `bytes` begin with, if all of it is there.
pub fn packed_len(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    let mut header = Reader::next(&mut rest).ok()?;
    let _: (Block, Hash) = (header.sparse().ok()?, header.plain().ok()?);
    for _batch_or_outcome in 0..=header.number::<u64>().ok()? {
        Reader::next(&mut rest).ok()?;
    }
    Some(bytes.len() - rest.len())
}

/// The block that was packed into `bytes`, with no certificate.
pub fn unpack(chain: ChainId, mut bytes: &[u8]) -> io::Result<LoggedBlock> {
    let mut header = Reader::next(&mut bytes)?;
    let (mut block, state_root): (Block, _) = (header.sparse()?, header.plain()?);
    let batches = header.list(|_| {
        let (author, kind, transactions) = unpack_batch(chain, &mut bytes)?;
        Ok(HeldBatch::new(Batch::new(author, kind, transactions)))
    })?;
    block.batches = batches.iter().map(|batch| batch.hash()).collect();
    let held: Vec<_> = batches.iter().flat_map(|it| it.transactions()).map(Named::of).collect();
    let outcome = Arc::new(unpack_outcome(bytes, std::iter::empty(), &held)?);
    let (reference, block) = (block.reference(state_root), Arc::new(block));
    Ok(LoggedBlock { reference, block, batches, outcome, certificate: None, is_unverified: false })
}
