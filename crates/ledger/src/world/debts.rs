//! What blocks have taken beyond their shares, and later blocks make up for. From rules 4 on.
//!
//! It lies among the [facts](super::facts), and has no row while nothing is owed.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Value;
use marrowgate_types::encode;

use crate::Result;
use crate::world::facts::Facts;
use crate::world::table::decode;

const KEY: [u8; 1] = [2];

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Debts {
    /// The pages that new computations have frozen beyond those of their blocks.
    pub(crate) pages: u64,
    /// The effort by which the last block's transactions were heavier than a default chain's can be.
    pub(crate) effort: u64,
}

impl Facts {
    pub(crate) fn debts(&self) -> Result<Debts> {
        self.0.get(&KEY)?.map_or(Ok(Debts::default()), |row| decode(&row.bytes))
    }

    pub(crate) fn set_debts(&mut self, debts: Debts) -> Result<()> {
        if debts != self.debts()? {
            let row = (debts != Debts::default()).then(|| Value::new(encode(&debts)));
            self.0.update([(KEY.to_vec(), row)])?;
        }
        Ok(())
    }
}
