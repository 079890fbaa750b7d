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
/// These follow the key of a latest time.
const CLOCK: u8 = 0;
const UNLOCKED: u8 = 1;

/// When a block first held a call.
pub(crate) type Held = (Height, Timestamp);

impl Facts {
    /// The effort by which each order of release is ahead of the one that has had least.
    pub(crate) fn leads(&self) -> Result<[u64; 3]> {
        self.0.get(&LEADS)?.map_or(Ok([0; 3]), |row| decode(&row.bytes))
    }

    pub(crate) fn set_leads(&mut self, leads: [u64; 3]) -> Result<()> {
        Ok(self.0.update([(LEADS, (leads != [0; 3]).then(|| Value::new(encode(&leads))))])?)
    }

    /// The latest time that a call which has landed in a contract was held at. It is kept only from
    /// when one of its calls first leaves its line to wait for a callee, or a line first sleeps for it.
    pub(crate) fn latest_held(&self, contract: Address) -> Result<Option<Held>> {
        self.0.get(&encode(&(LATEST_HELD, contract)))?.map(|row| decode(&row.bytes)).transpose()
    }

    /// Begins to keep [`Self::latest_held`], which is taken to be `so_far`.
    pub(crate) fn watch_order(&mut self, contract: Address, so_far: Held) -> Result<()> {
        match self.latest_held(contract)? {
            None => self.set_latest_held(contract, so_far),
            Some(_) => Ok(()),
        }
    }

    pub(crate) fn note_landing(&mut self, contract: Address, held: Held) -> Result<()> {
        match self.latest_held(contract)? {
            Some(latest) if latest < held => self.set_latest_held(contract, held),
            _ => Ok(()),
        }
    }

    /// When a contract's last long upgrade ended, if that was since [`Self::latest_held`] is kept.
    pub(crate) fn unlocked(&self, contract: Address) -> Result<Option<Held>> {
        let row = self.0.get(&encode(&(LATEST_HELD, contract, UNLOCKED)))?;
        row.map(|row| decode(&row.bytes)).transpose()
    }

    pub(crate) fn note_unlocking(&mut self, contract: Address, now: Held) -> Result<()> {
        if self.latest_held(contract)?.is_some() {
            self.0.insert(&encode(&(LATEST_HELD, contract, UNLOCKED)), Value::new(encode(&now)))?;
        }
        Ok(())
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
