//! When each long call landed. From rules 7 on.
//!
//! A call sees only the time of its start, and its writes are the same wherever it is cut. So it cannot record when
//! they take effect, and the ledger does that among the [facts](super::facts). A call that ends in the block of its
//! start has no record.

use marrowgate_state::Value;
use marrowgate_types::{Address, Height, Nonce, Timestamp, encode};

use crate::world::facts::Facts;

type Result<T> = marrowgate_state::Result<T>;

const LANDING: u8 = 11;

impl Facts {
    pub(crate) fn add_landing(
        &mut self,
        call: (Address, Nonce),
        landed: (Height, Timestamp),
    ) -> Result<()> {
        self.0.insert(&encode(&(LANDING, call)), Value::new(encode(&landed)))
    }

    /// The encoded height and time.
    pub(crate) fn landing(&self, call: (Address, Nonce)) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(&encode(&(LANDING, call)))?.map(|value| value.bytes))
    }
}
