//! Hashing many small chunks side by side.
//!
//! BLAKE3 cuts an input into pieces of 1 KiB and fills the processor's vector lanes with them, so a
//! chunk of a few hundred bytes uses one lane of 16. Here each lane takes another chunk. Chunks of
//! one *shape*, which is their number of 64-byte blocks, go through the same steps until the last block.
//!
//! The results are those of [`Hash::of`]. The vector code is `blake3`'s own, reached through a module
//! that it does not promise to keep, so its version is pinned.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    hazmat::ChainingValue,
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};

use crate::Hash;

// From the specification of BLAKE3.
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const FIRST_BLOCK: u8 = 1;
const LAST_BLOCK: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

const BLOCKS_PER_PIECE: usize = CHUNK_LEN / BLOCK_LEN;
/// A longer input fills half the lanes by itself.
const MAX_PIECES: usize = 8;
/// Fewer inputs than this are hashed no faster side by side.
const LEAST_LANES: usize = 4;

/// The hash of each input.
pub fn hash_each(inputs: &[&[u8]]) -> Vec<Hash> {
    let shape = |&index: &usize| inputs[index].len().saturating_sub(1) / BLOCK_LEN;
    let mut order = Vec::from_iter(0..inputs.len());
    order.sort_unstable_by_key(shape);
    let mut hashes = vec![Hash::ZERO; inputs.len()];
    for alike in order.chunk_by(|a, b| shape(a) == shape(b)) {
        let blocks = shape(&alike[0]);
        if alike.len() < LEAST_LANES || blocks >= MAX_PIECES * BLOCKS_PER_PIECE {
            alike.iter().for_each(|&index| hashes[index] = Hash::of(inputs[index]));
        } else {
            let group = Vec::from_iter(alike.iter().map(|&index| inputs[index]));
            alike.iter().zip(hash_alike(&group, blocks)).for_each(|(&at, hash)| hashes[at] = hash);
        }
    }
    hashes
}

/// Hashes inputs that each have `blocks` blocks before their last.
fn hash_alike(inputs: &[&[u8]], blocks: usize) -> impl Iterator<Item = Hash> {
    let platform = Platform::detect();
    let (whole, rest) = (blocks / BLOCKS_PER_PIECE, blocks % BLOCKS_PER_PIECE);
    let of_piece = move |piece| {
        compress(platform, inputs, piece, if piece < whole { BLOCKS_PER_PIECE } else { rest })
    };
    let mut by_piece = Vec::from_iter((0..=whole).map(of_piece));
    let flags = LAST_BLOCK | if rest == 0 { FIRST_BLOCK } else { 0 };
    let flags = flags | if whole == 0 { ROOT } else { 0 };
    for (input, value) in inputs.iter().zip(&mut by_piece[whole]) {
        let (tail, mut block) = (&input[blocks * BLOCK_LEN..], [0; BLOCK_LEN]);
        block[..tail.len()].copy_from_slice(tail);
        let mut last = words_from_le_bytes_32(value);
        platform.compress_in_place(&mut last, &block, tail.len() as u8, whole as u64, flags);
        *value = le_bytes_from_words_32(&last);
    }
    merge(platform, &mut by_piece, ROOT).into_iter().map(Hash)
}

/// Each input's chaining value after the first `blocks` blocks of its piece number `piece`.
fn compress(
    platform: Platform,
    inputs: &[&[u8]],
    piece: usize,
    blocks: usize,
) -> Vec<ChainingValue> {
    let mut values = vec![le_bytes_from_words_32(&IV); inputs.len()];
    let (same, out) = (IncrementCounter::No, values.as_flattened_mut());
    let end = if blocks == BLOCKS_PER_PIECE { LAST_BLOCK } else { 0 };
    macro_rules! by_length {
        ($($count:literal)*) => {
            match blocks {
                $($count => {
                    let starts = inputs.iter().flat_map(|it| it[piece * CHUNK_LEN..].first_chunk());
                    let starts: Vec<&[u8; $count * BLOCK_LEN]> = starts.collect();
                    platform.hash_many(&starts, &IV, piece as u64, same, 0, FIRST_BLOCK, end, out);
                })*
                _ => {}
            }
        };
    }
    by_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    values
}

/// Each input's value of the subtree over `pieces`, whose top has these `flags`.
fn merge(platform: Platform, pieces: &mut [Vec<ChainingValue>], flags: u8) -> Vec<ChainingValue> {
    if let [only] = pieces {
        return std::mem::take(only);
    }
    let (left, right) = pieces.split_at_mut(pieces.len().next_power_of_two() / 2);
    let (mut values, right) = (merge(platform, left, 0), merge(platform, right, 0));
    let pairs = Vec::from_iter(values.iter().zip(right).map(|(&left, right)| [left, right]));
    let blocks = Vec::from_iter(pairs.as_flattened().as_flattened().as_chunks::<BLOCK_LEN>().0);
    let (same, out) = (IncrementCounter::No, values.as_flattened_mut());
    platform.hash_many(&blocks, &IV, 0, same, PARENT | flags, 0, 0, out);
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_number_of_lanes_gives_the_plain_hash() {
        let mut bytes = vec![0; 20_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let all = Vec::from_iter((0..10_000).map(|len| &bytes[len..2 * len]));
        for count in (1..=35).chain([all.len()]) {
            for inputs in all.chunks(count) {
                let plain = Vec::from_iter(inputs.iter().map(|input| Hash::of(input)));
                assert_eq!(hash_each(inputs), plain, "{count} from {} bytes", inputs[0].len());
            }
        }
    }
}
