//! What the scheduler remembers of calls that have left their lines. From rules 5 on.
//!
//! It lies among the [facts](crate::world::facts).

use marrowgate_state::Value;
use marrowgate_types::{Address, Height, Timestamp, encode};

use crate::Result;
use crate::world::facts::Facts;
use crate::world::table::decode;

const LEADS: [u8; 1] = [10];
const LATEST_HELD: u8 = 9;
/// This follows the key of a latest time.
const CLOCK: u8 = 0;

/// When a block first held a call.
pub(crate) type Held = (Height, Timestamp);
pub(crate) const EARLIEST: Held = (Height::ZERO, Timestamp::ZERO);

impl Facts {
    /// The effort by which each order of release is ahead of the one that has had least.
    pub(crate) fn leads(&self) -> Result<[u64; 3]> {
        self.0.get(&LEADS)?.map_or(Ok([0; 3]), |row| decode(&row.bytes))
    }

    pub(crate) fn set_leads(&mut self, leads: [u64; 3]) -> Result<()> {
        Ok(self.0.update([(LEADS, (leads != [0; 3]).then(|| Value::new(encode(&leads))))])?)
    }

    /// The latest time that a call which has landed in a contract was held at. It is kept only from
    /// when one of its calls first leaves its line to wait for a callee.
    pub(crate) fn latest_held(&self, contract: Address) -> Result<Option<Held>> {
        self.0.get(&encode(&(LATEST_HELD, contract)))?.map(|row| decode(&row.bytes)).transpose()
    }

    /// Begins to keep [`Self::latest_held`].
    pub(crate) fn watch_order(&mut self, contract: Address) -> Result<()> {
        match self.latest_held(contract)? {
            None => self.set_latest_held(contract, EARLIEST),
            Some(_) => Ok(()),
        }
    }

    pub(crate) fn note_landing(&mut self, contract: Address, held: Held) -> Result<()> {
        match self.latest_held(contract)? {
            Some(latest) if latest < held => self.set_latest_held(contract, held),
            _ => Ok(()),
        }
    }

    /// The least time that a contract is told as a callee. It is kept only from when a call that was held
    /// earlier first joins its line.
    pub(super) fn clock(&self, contract: Address) -> Result<Option<Held>> {
        let row = self.0.get(&encode(&(LATEST_HELD, contract, CLOCK)))?;
        row.map(|row| decode(&row.bytes)).transpose()
    }

    pub(crate) fn set_clock(&mut self, contract: Address, held: Held) -> Result<()> {
        Ok(self.0.insert(&encode(&(LATEST_HELD, contract, CLOCK)), Value::new(encode(&held)))?)
    }

    fn set_latest_held(&mut self, contract: Address, held: Held) -> Result<()> {
        Ok(self.0.insert(&encode(&(LATEST_HELD, contract)), Value::new(encode(&held)))?)
    }
}
