//! Why a node has no new blocks, in the words that both its API and its log use.

use marrowgate_types::{Height, Timestamp};

/// What a follower says while no node has room to feed it.
pub const NO_PLACE: &str = "every node that this follower can reach is full, so it has no place \
    in the tree: raise `chain.max_followers` on the producers, or give some followers an address in \
    `peers.advertise`, so that they feed others";

/// Why no block can come yet, if the last one is a genesis that is dated after `now`.
pub fn early_start(height: Height, block_time: Timestamp, now: Timestamp) -> Option<String> {
    let seconds = block_time.ms_since(now) / 1_000;
    (height == Height::ZERO && seconds > 0).then(|| {
        format!(
            "the genesis's time is {seconds} s in the future by this machine's clock, and no block \
             comes before it: wait, or set the wrong clock right. If that was the clock of the \
             machine that assembled the genesis, assemble it again"
        )
    })
}
