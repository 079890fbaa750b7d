//! What blocks have taken beyond their shares or have left of them, and later blocks make up for. From rules 4 on.
//!
//! Each kind lies among the [facts](super::facts), and has no row while nothing is owed.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Value;
use marrowgate_types::{Address, encode};

use crate::Result;
use crate::world::facts::Facts;
use crate::world::table::decode;

const DEBTS: u8 = 2;
const OWED_TO_LINES: u8 = 41;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Debts {
    /// The pages that new computations have frozen beyond those of their blocks.
    pub(crate) pages: u64,
    /// The effort by which the last block's transactions were heavier than a default chain's can be.
    pub(crate) effort: u64,
}

/// What the last block's new calls would have had, if they had not found lines before them. From rules 7 on.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwedToLines {
    pub(crate) effort: u64,
    /// Each line with the calls that have joined it, in the order in which they get that effort.
    pub(crate) lines: Vec<(Address, u64)>,
}

impl Facts {
    fn owed<T: Default + BorshDeserialize>(&self, key: u8) -> Result<T> {
        self.0.get(&[key])?.map_or(Ok(T::default()), |row| decode(&row.bytes))
    }

    fn set_owed<T>(&mut self, key: u8, owed: T) -> Result<()>
    where
        T: Default + PartialEq + BorshSerialize + BorshDeserialize,
    {
        if owed != self.owed(key)? {
            let row = (owed != T::default()).then(|| Value::new(encode(&owed)));
            self.0.update([(vec![key], row)])?;
        }
        Ok(())
    }

    pub(crate) fn debts(&self) -> Result<Debts> {
        self.owed(DEBTS)
    }

    pub(crate) fn set_debts(&mut self, debts: Debts) -> Result<()> {
        self.set_owed(DEBTS, debts)
    }

    pub(crate) fn owed_to_lines(&self) -> Result<OwedToLines> {
        self.owed(OWED_TO_LINES)
    }

    pub(crate) fn set_owed_to_lines(&mut self, owed: OwedToLines) -> Result<()> {
        self.set_owed(OWED_TO_LINES, owed)
    }
}
