//! Proofs of a balance against a state root.
//!
//! A proof shows the account's base, all its credits in layers, and the stage of each of those
//! layers. So it holds at every height, also between a landing and the end of its folding.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Proof, ProofError};
use marrowgate_types::{Address, Amount, Hash};

use crate::world::accounts::AccountRow;
use crate::world::layers::{Layer, Stage, parse_key};
use crate::world::namesakes;
use crate::world::{Link, ROOT_KEY};
use crate::{Fault, Result, State};

/// The chunks of state that decide one address's balance.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof(pub Proof);

/// Why a proof shows nothing.
#[derive(Debug, thiserror::Error)]
pub enum BadProof {
    /// It lacks a chunk, or is about another root or address.
    #[error("the proof does not fit this root and address ({0}): ask another node")]
    Chunks(#[from] ProofError),
    /// The root is not that of a ledger's state.
    #[error("the root is not that of a state which this version can read")]
    NotAState,
}

impl State {
    /// A proof of the address's balance, which may be 0.
    pub fn prove_balance(&self, address: Address) -> Result<BalanceProof> {
        let mut proof = Proof::default();
        let root = self.tree().prove(ROOT_KEY, &mut proof)?.ok_or(Fault::Corrupt("root"))?;
        let table = |link: Link| root.tree(link as usize);
        // A verifier that knows of no namesakes then lacks a chunk, and does not see a base of 0.
        let is_namesake = root.link_count() > Link::Namesakes as usize
            && table(Link::Namesakes)?.prove(&namesakes::key(address), &mut proof)?.is_some();
        if !is_namesake {
            table(Link::Accounts)?.prove(&address.0, &mut proof)?;
        }
        for (key, _) in table(Link::Credits)?.prove_prefix(&address.0, &mut proof)? {
            table(Link::Layers)?.prove(&parse_key(&key)?.1, &mut proof)?;
        }
        Ok(BalanceProof(proof))
    }
}

fn read<T: BorshDeserialize>(bytes: &[u8]) -> std::result::Result<T, BadProof> {
    borsh::from_slice(bytes).map_err(|_| BadProof::NotAState)
}

impl BalanceProof {
    /// The address's balance in the state with this root.
    pub fn verify(&self, root: Hash, address: Address) -> std::result::Result<Amount, BadProof> {
        let verifier = self.0.verifier();
        let links = verifier.get(root, ROOT_KEY)?.ok_or(BadProof::NotAState)?.links;
        let table = |link: Link| links.get(link as usize).copied().ok_or(BadProof::NotAState);
        let row = match verifier
            .get(table(Link::Namesakes).unwrap_or(Hash::ZERO), &namesakes::key(address))?
        {
            None => verifier.get(table(Link::Accounts)?, &address.0)?,
            found => found,
        };
        let mut balance = match row {
            Some(row) => read::<AccountRow>(&row.bytes)?.base,
            None => Amount::ZERO,
        };
        for (key, credit) in verifier.prefix(table(Link::Credits)?, &address.0)? {
            let (_, number) = parse_key(&key).map_err(|_| BadProof::NotAState)?;
            let layer = verifier.get(table(Link::Layers)?, &number)?.ok_or(BadProof::NotAState)?;
            if read::<Layer>(&layer.bytes)?.stage == Stage::Published {
                balance = balance.checked_add(read(&credit.bytes)?).ok_or(BadProof::NotAState)?;
            }
        }
        Ok(balance)
    }
}
