//! The keys of the index's tree.
//!
//! Each begins with its kind. Anyone can pay any address and ask about it, so nothing else keeps
//! one kind of row from being read as another.

use borsh::BorshDeserialize;
use marrowgate_state::Value;
use marrowgate_types::{Address, Hash, Height, encode};

use crate::IndexError;
use crate::index::{Key, Location};

/// One account's balance in a token, or else in coins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    /// The account.
    pub address: Address,
    /// The contract that issues the token.
    pub token: Option<Address>,
}

impl From<Address> for Holding {
    fn from(address: Address) -> Self {
        Self { address, token: None }
    }
}

impl Holding {
    /// The key of its hints.
    pub(super) fn key(self) -> Key {
        self.token.map_or(Key::Account(self.address), |token| Key::Holder(token, self.address))
    }
}

/// A kind of row, and what its keys have before their place in the chain.
#[derive(Clone, Copy)]
pub(super) enum Rows {
    /// What calls moved to or from an account, with [one row](payment_key) for each entry.
    Payments(Holding),
    /// The events that a contract made in each call.
    Events(Address),
    /// Where each group of [lines](super::lines) lies.
    Lines,
    /// The large [payouts](super::payouts) in a token, or else in coins.
    Payouts(Option<Address>),
    /// Their groups of credits.
    Credits(Option<Address>),
    /// Each block's [stamp](super::stamps).
    Stamps,
}

/// The key of the last block that was saved, and of the index's flaws. It changes with what the tree holds, and each change needs a
/// [migration](super::migrate), since an archive that has given up blocks cannot make its index again.
pub(super) const TIP: &[u8] = b"\0tip 7";

impl Rows {
    /// What all their keys begin with, and no others.
    pub(super) fn prefix(self) -> Vec<u8> {
        match self {
            Self::Payments(Holding { address, token: None }) => [&[1], &address.0[..]].concat(),
            Self::Events(contract) => [&[2], &contract.0[..]].concat(),
            Self::Lines => vec![3],
            Self::Payouts(None) => vec![4],
            Self::Credits(None) => vec![5],
            Self::Stamps => vec![6],
            Self::Payments(Holding { address, token: Some(token) }) => {
                [&[7], &Hash::of(&encode(&(token, address))).0[..]].concat()
            }
            Self::Payouts(Some(token)) => [&[8], &token.0[..]].concat(),
            Self::Credits(Some(token)) => [&[9], &token.0[..]].concat(),
        }
    }

    pub(super) fn key(self, place: Location) -> Vec<u8> {
        [&self.prefix()[..], &place.pack().to_be_bytes()].concat()
    }
}

/// The key of one among all that a call moved to or from an account.
pub(super) fn payment_key(account: Holding, place: Location, number: u32) -> Vec<u8> {
    [&Rows::Payments(account).key(place)[..], &number.to_be_bytes()].concat()
}

/// The block that any row but the tip is of.
pub(super) fn height_of(key: &[u8]) -> Option<Height> {
    let prefix = match key.first()? {
        0 => return None,
        1 | 2 | 7..=9 => 1 + size_of::<Address>(),
        _ => 1,
    };
    place_of(key.get(..prefix + size_of::<u64>())?).map(|it| it.height)
}

pub(super) fn decoded<T: BorshDeserialize>(row: &Value) -> Result<T, IndexError> {
    borsh::from_slice(&row.bytes).map_err(|_| IndexError::Unreadable)
}

/// The place with which a key ends.
pub(super) fn place_of(key: &[u8]) -> Option<Location> {
    key.last_chunk().map(|&place| Location::unpack(u64::from_be_bytes(place)))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn the_first_byte_of_a_key_tells_its_kind_whatever_the_address() {
        let kinds = |byte| {
            let address = Address([byte; 32]);
            [
                Rows::Payments(address.into()),
                Rows::Payments(Holding { address, token: Some(address) }),
                Rows::Events(address),
                Rows::Lines,
                Rows::Payouts(None),
                Rows::Payouts(Some(address)),
                Rows::Credits(None),
                Rows::Credits(Some(address)),
                Rows::Stamps,
            ]
            .map(|rows| rows.prefix()[0])
        };
        assert!((0..=u8::MAX).map(kinds).all_equal());
        assert!(kinds(0).into_iter().chain([TIP[0]]).all_unique());
    }
}
