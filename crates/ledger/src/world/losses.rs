//! The last restart that has declared a loss. It lies among the [facts](super::facts), so contracts can ask for it.

use marrowgate_state::Value;
use marrowgate_types::{Timeline, Timestamp, encode};

use crate::world::facts::Facts;

const LOSS: u8 = 48;

impl Facts {
    /// Records that `timeline` has begun with a loss, from a block of that time.
    pub(crate) fn set_loss(
        &mut self,
        timeline: Timeline,
        base: Timestamp,
    ) -> marrowgate_state::Result<()> {
        self.0.update([(vec![LOSS], Some(Value::new(encode(&(timeline, base)))))])
    }

    /// The bytes of the SDK's `Loss`.
    pub(crate) fn last_loss(&self) -> marrowgate_state::Result<Option<Vec<u8>>> {
        Ok(self.0.get(&[LOSS])?.map(|value| value.bytes))
    }
}
