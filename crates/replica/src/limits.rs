//! The bounds and times that more than one part of a node relies on.

use marrowgate_types::{Params, Units};

/// A message of many items takes no further item once it has this many bytes.
pub(crate) const FULL_MESSAGE_BYTES: usize = 2 << 20;
/// The same for a message of transactions, which a follower may send too.
pub(crate) const FORWARD_BYTES: usize = 128 << 10;
/// A block that names more batches is invalid.
pub(crate) const MAX_BLOCK_BATCHES: usize = 4_096;
/// The most receipts in one message.
pub(crate) const MAX_RECEIPTS: usize = 1_024;
/// The most batches that a follower names to a new upstream.
pub(crate) const MAX_HOLDS: usize = 4_096;
/// The most chunks of state in one request.
pub(crate) const MAX_CHUNKS_ASKED: usize = 1_024;
/// The most endpoints in one referral.
pub(crate) const MAX_REFERRALS: usize = 16;
/// A follower has few sources, and one far and lossy connection carries about 250 kB a second. So one
/// that is this far behind gets its replies on the lane that widens.
pub(crate) const WIDE_LAG_BLOCKS: u64 = 3;
/// The most nodes between a producer and a follower, both included.
pub(crate) const MAX_DEPTH: usize = 16;

/// How many transactions of one nonce a node takes, and how many cancels a block takes along with one
/// transaction. Enough for a sender who races themselves, or changes their mind, within one slot.
pub(crate) const MAX_RIVALS: u32 = 4;

/// The heaviest batch of more than one transaction. An eighth of a block lets batches pack well,
/// and the fixed bound keeps a batch under 256 KiB and its signatures under about 25 ms.
pub(crate) fn batch_weight(params: &Params) -> Units {
    Units((params.ordinary_units.0 / 8).min(65_536))
}

/// The most handovers in one message.
pub(crate) const MAX_HANDOVERS: usize = 32;

/// Urgent transactions beyond this share of a block are treated as any others, and so are reserved ones.
/// A node that is full takes as much of cancels.
pub(crate) fn urgent_pool_weight(params: &Params) -> Units {
    Units(params.ordinary_units.0 / 4)
}

/// The share of a block that a node gives to forwarded transactions which it would have refused
/// a client. They pay nothing, and a follower's word that it once admitted them is unproven.
pub(crate) fn unpaid_weight(params: &Params) -> Units {
    Units(params.ordinary_units.0 / 64)
}

/// A follower forwards again at most this share of a block's weight after each block.
pub(crate) fn resend_weight(params: &Params) -> Units {
    Units(params.ordinary_units.0 / 4)
}

/// Authors stop sending at this much of one kind, unless they are below their share.
pub(crate) fn send_weight(capacity: Units) -> Units {
    Units(2 * capacity.0)
}

/// Beyond this many blocks' worth, or blocks' number of batches, of one kind, batches are dropped.
/// Honest authors stay below it. For cancels it is each author's own bound, since one that is dropped may lose to its target.
pub(crate) const HOLD_BLOCKS: u64 = 6;

/// How many more whole blocks of cancels a node takes that other nodes have acknowledged. It holds `own`
/// of them, and `others` are in the other producers' batches.
///
/// Its own clients can fill two blocks of its five. Leaders hold one more of each author, since they
/// may be a block behind it.
pub(crate) fn relayed_cancel_blocks_left(
    params: &Params,
    producers: u64,
    own: Units,
    others: Units,
) -> u64 {
    let (most, block) = (HOLD_BLOCKS - 1, params.ordinary_units.0);
    let in_mesh = (most + producers).saturating_sub((own + others).0 / block);
    most.saturating_sub(own.0 / block).min(in_mesh)
}

/// Waiting calls keep one part in this many of a block by weight, and get no more than that by size.
/// A block's ordinary transactions wait while its calls are parked, logged and indexed, so a crowd
/// is spread over many blocks.
pub(crate) const WAITING_SHARE: u64 = 8;
/// Reserved batches go first, and then cancels and urgent ones, each up to one part in this many of a block.
pub(crate) const URGENT_SHARE: u64 = 8;

/// How often a node tells its peers its status.
pub(crate) fn heartbeat_ms(params: &Params) -> u64 {
    (params.block_time_ms / 4).clamp(250, 1_000)
}

/// The step of the grid on which batches are sealed and relayed.
pub(crate) fn batch_interval_ms(params: &Params) -> u64 {
    (params.block_time_ms / 4).min(100)
}

/// How many blocks fill `ms`, but at least `least`. Short blocks must not shorten real waits.
pub(crate) fn blocks_in(params: &Params, ms: u64, least: u64) -> u64 {
    (ms / params.block_time_ms).max(least)
}

/// The items at the front of `items` that fill a message. It holds the first whatever its size.
pub(crate) fn fill_message<T>(
    items: impl IntoIterator<Item = T>,
    size_bytes: impl Fn(&T) -> usize,
) -> Vec<T> {
    fill(FULL_MESSAGE_BYTES, items, size_bytes)
}

/// The items at the front of `items` that fit `most_bytes`, and the first whatever its size.
pub(crate) fn fill<T>(
    most_bytes: usize,
    items: impl IntoIterator<Item = T>,
    size_bytes: impl Fn(&T) -> usize,
) -> Vec<T> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for item in items {
        bytes += size_bytes(&item);
        if bytes > most_bytes && !taken.is_empty() {
            break;
        }
        taken.push(item);
    }
    taken
}

/// Knowledge that is older than this is stale.
pub fn window_ms(params: &Params) -> u64 {
    params.block_time_ms.saturating_mul(3).max(3_000)
}
