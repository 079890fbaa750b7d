//! The form in which a chunk lies in a pack, and travels to a peer that fetches a state.
//!
//! A bucket holds whole keys, which mostly differ only in their last bytes. So it becomes
//! [`SQUEEZED`] and an LZ4 block, if that is shorter. Any other chunk stays as it is.

use std::borrow::Cow;

use crate::{
    chunk::{HEADER_BYTES, Kind},
    trie::BUCKET_WEIGHT,
};

/// No chunk is of this kind.
const SQUEEZED: u8 = 0x80;
/// Every bucket of several entries fits. It bounds what a peer can make a node unpack.
const MOST_BYTES: usize = HEADER_BYTES + BUCKET_WEIGHT as usize;

pub(crate) fn squeeze(chunk: &[u8]) -> Cow<'_, [u8]> {
    if chunk.first() != Some(&(Kind::Bucket as u8)) || chunk.len() > MOST_BYTES {
        return chunk.into();
    }
    let squeezed = [&[SQUEEZED][..], &lz4_flex::block::compress(chunk)].concat();
    if squeezed.len() < chunk.len() { squeezed.into() } else { chunk.into() }
}

/// The chunk that was `sent`, which has yet to be checked against its hash.
pub(crate) fn expand(sent: &[u8]) -> Option<Cow<'_, [u8]>> {
    let Some(block) = sent.strip_prefix(&[SQUEEZED]) else { return Some(sent.into()) };
    let mut chunk = [0; MOST_BYTES];
    let len = lz4_flex::block::decompress_into(block, &mut chunk).ok()?;
    Some(chunk[..len].to_vec().into())
}

/// The same for a record of a pack. One that does not expand stays as it is, and so has no chunk's hash.
pub(crate) fn expanded(stored: Vec<u8>) -> Vec<u8> {
    match expand(&stored) {
        Some(Cow::Owned(chunk)) => chunk,
        _ => stored,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_expands_beyond_a_bucket() {
        let sent = |len| [vec![SQUEEZED], lz4_flex::block::compress(&vec![1; len])].concat();
        assert_eq!(expand(&sent(MOST_BYTES)).as_deref(), Some(&[1; MOST_BYTES][..]));
        assert_eq!(expand(&sent(MOST_BYTES + 1)), None);
        assert_eq!(*squeeze(&[1; MOST_BYTES + 1]), [1; MOST_BYTES + 1]);
    }
}
