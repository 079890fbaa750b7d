//! One record's bytes: framing them, checking them, and correcting one flipped bit.
//!
//! ```text
//! record = length:u32 seal:u32 check:u32 stored[length]
//! stored = payload witness:u32
//! ```
//!
//! Numbers are little-endian. The *seal* binds the length to the record's offset, so neither zeros
//! nor a record in the wrong place pass for data, and the next record can be found after damage in
//! one pass. The *check* is a CRC-32 of the seal and the stored bytes.
//!
//! In a record of up to 512 MiB every bit spoils a CRC-32 in a way of its own, so the check also says
//! which bit has flipped. Wider damage can imitate that, so a correction counts only if the
//! *witness*, an unrelated hash of the payload, agrees. Records of disk format 1 have no witness and
//! the complement of the seal. They are corrected on the check's word alone, which wider damage
//! deceives once in 2^32 / bits times, so whoever reads a large one must prove it in another way.

/// The largest payload of one record.
pub const MAX_RECORD_BYTES: usize = 256 << 20;

pub(crate) const FRAME_BYTES: usize = 12;
pub(crate) const WITNESS_BYTES: usize = 4;
pub(crate) const MAX_STORED_BYTES: usize = MAX_RECORD_BYTES + WITNESS_BYTES;
/// CRC-32's polynomial, in the order in which it takes bits.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// What [`open`] made of a record.
pub(crate) struct Opened {
    /// The payload's length. It follows the frame.
    pub(crate) len: usize,
    pub(crate) corrected: bool,
}

pub(crate) fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("the caller checked the length"))
}

/// The seal of a record without a witness, which is never zero. It is tried at every byte of a
/// damaged stretch, so it is one multiplication.
fn bare_seal(offset: u64, len: u32) -> u32 {
    let mixed = (offset ^ u64::from(len).rotate_left(36)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed >> 32) as u32 | 1
}

/// In how many bits `seal` differs from the nearer of the two that a record there could have.
fn seal_errors(offset: u64, len: u32, seal: u32) -> u32 {
    let errors = (seal ^ bare_seal(offset, len)).count_ones();
    match len as usize {
        0..WITNESS_BYTES => errors,
        WITNESS_BYTES..=MAX_STORED_BYTES => errors.min(u32::BITS - errors),
        _ => u32::BITS,
    }
}

fn check(seal: u32, stored: &[u8]) -> u32 {
    let mut check = crc32fast::Hasher::new_with_initial(seal);
    check.update(stored);
    check.finalize()
}

fn witness(payload: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(payload) as u32
}

/// Adds the record that belongs at `offset` to `buffer`, and gives its stored length. `write` adds
/// the payload.
pub(crate) fn push(buffer: &mut Vec<u8>, offset: u64, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_BYTES]);
    write(buffer);
    let payload = &buffer[start + FRAME_BYTES..];
    assert!(payload.len() <= MAX_RECORD_BYTES, "a record of {} bytes is too large", payload.len());
    let (len, witness) = ((payload.len() + WITNESS_BYTES) as u32, witness(payload));
    buffer.extend_from_slice(&witness.to_le_bytes());
    let (seal, (frame, stored)) =
        (!bare_seal(offset, len), buffer[start..].split_at_mut(FRAME_BYTES));
    frame.copy_from_slice([len, seal, check(seal, stored)].map(u32::to_le_bytes).as_flattened());
    len
}

/// The stored length that the frame at the start of `bytes` gives, if it was written at `offset`.
pub(crate) fn sealed_len(offset: u64, bytes: &[u8]) -> Option<u32> {
    let len = u32_at(bytes, 0);
    (seal_errors(offset, len, u32_at(bytes, 4)) == 0).then_some(len)
}

/// The same where a record is known to start, so that one flipped bit may be allowed for. A high
/// bit of the length can pass for one of the seal, so the least length that fits is taken.
pub(crate) fn corrected_len(offset: u64, bytes: &[u8]) -> Option<u32> {
    let (len, seal) = (u32_at(bytes, 0), u32_at(bytes, 4));
    sealed_len(offset, bytes).or_else(|| {
        let flipped = (0..u32::BITS).map(|bit| len ^ 1 << bit);
        let flipped = flipped.filter(|&len| seal_errors(offset, len, seal) == 0);
        flipped.chain((seal_errors(offset, len, seal) == 1).then_some(len)).min()
    })
}

/// Whether the frame at the start of `bytes` is that of a record without a witness at `offset`.
pub(crate) fn is_bare(offset: u64, bytes: &[u8]) -> bool {
    let is_near = |len| (u32_at(bytes, 4) ^ bare_seal(offset, len)).count_ones() <= 1;
    corrected_len(offset, bytes).is_some_and(is_near)
}

/// Checks that `record` is exactly one record that belongs at `offset`, and corrects its payload.
pub(crate) fn open(offset: u64, record: &mut [u8]) -> Option<Opened> {
    let (frame, stored) = record.split_first_chunk_mut::<FRAME_BYTES>()?;
    let len = u32::try_from(stored.len()).ok()?;
    let bare = bare_seal(offset, len);
    let is_bare = (u32_at(frame, 4) ^ bare).count_ones() <= 1;
    let seal = if is_bare { bare } else { !bare };
    let payload_len = stored.len().checked_sub(if is_bare { 0 } else { WITNESS_BYTES })?;
    let misframed = (u32_at(frame, 0) ^ len).count_ones() + (u32_at(frame, 4) ^ seal).count_ones();
    let syndrome = u32_at(frame, 8) ^ check(seal, stored);
    let errors = misframed + syndrome.count_ones();
    if errors <= 1 {
        return Some(Opened { len: payload_len, corrected: errors == 1 });
    }
    if misframed > 0 {
        return None;
    }
    let bit = flipped_bit(syndrome, stored.len())?;
    stored[bit / 8] ^= 1 << (bit % 8);
    let holds = is_bare || witness(&stored[..payload_len]) == u32_at(stored, payload_len);
    holds.then_some(Opened { len: payload_len, corrected: true })
}

/// The bit of `len` bytes whose flipping changes their CRC-32 by `syndrome`.
fn flipped_bit(syndrome: u32, len: usize) -> Option<usize> {
    let mut change = 1_u32;
    (0..len * 8).rev().find(|_| {
        change = (change >> 1) ^ ((change & 1) * POLYNOMIAL);
        change == syndrome
    })
}
