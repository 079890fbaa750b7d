//! The charter: the rules' version, the parameters, the steward and the reservations.
//!
//! A state of the first rules stores none, and has the one that its genesis implies.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Genesis, Params, Rules};

/// The most reservations on a chain. They also leave at least half of the places open.
pub const MAX_RESERVATIONS: u64 = 8;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Charter {
    pub(crate) rules: Rules,
    pub(crate) params: Params,
    pub(crate) steward: Address,
    /// Each is a sorted group of contracts, and no contract is in two.
    pub(crate) reservations: Vec<Vec<Address>>,
}

impl Charter {
    #[allow(clippy::disallowed_fields, reason = "this is the first charter")]
    pub(crate) fn of(genesis: &Genesis) -> Self {
        let (params, steward) = (genesis.params.clone(), genesis.steward());
        Self { rules: Rules::FIRST, params, steward, reservations: Vec::new() }
    }

    /// The position of the reservation that holds the contract.
    pub(crate) fn reservation(&self, contract: Address) -> Option<usize> {
        self.reservations.iter().position(|group| group.contains(&contract))
    }

    pub(crate) fn most_reservations(&self) -> u64 {
        MAX_RESERVATIONS.min(self.params.max_live / 2)
    }
}
