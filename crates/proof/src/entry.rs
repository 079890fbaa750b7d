//! Checking one entry of a contract's storage against a state root.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Proof;
use marrowgate_types::{Address, Hash};

use crate::BadProof;
use crate::layout::{CONTRACTS, ROOT_KEY, STORAGE, entry_key};

/// The chunks of state on the way to one key of one contract.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryProof(pub Proof);

/// What a contract has stored under a key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    /// The hash of the contract's module.
    pub code_hash: Hash,
    /// The value.
    pub value: Vec<u8>,
}

impl EntryProof {
    /// The entry in the state with this root, if that has the contract and the key.
    pub fn verify(
        &self,
        root: Hash,
        contract: Address,
        key: &[u8],
    ) -> Result<Option<Entry>, BadProof> {
        let verifier = self.0.verifier();
        let tables = verifier.get(root, ROOT_KEY)?.ok_or(BadProof::NotAState)?.links;
        let contracts = *tables.get(CONTRACTS).ok_or(BadProof::NotAState)?;
        let Some(row) = verifier.get(contracts, &contract.0)? else { return Ok(None) };
        // Every release's row begins with these two.
        let start = <(Address, Hash)>::deserialize(&mut &row.bytes[..]).ok();
        let ((_deployer, code_hash), &storage) =
            start.zip(row.links.get(STORAGE)).ok_or(BadProof::NotAState)?;
        Ok(verifier.get(storage, &entry_key(key))?.map(|it| Entry { code_hash, value: it.bytes }))
    }
}
