//! Saying why a chain has yet to begin.

use marrowgate_types::{Height, Timestamp};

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
