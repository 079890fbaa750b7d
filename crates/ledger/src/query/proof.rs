//! Making the proofs that [`BalanceProof::verify`] and [`EntryProof::verify`] check.

use marrowgate_proof::{BalanceProof, EntryProof, layout};
use marrowgate_state::Proof;
use marrowgate_types::Address;

use crate::world::layers::parse_key;
use crate::world::{Link, ROOT_KEY};
use crate::{Fault, Result, State};

const _: () = assert!(
    Link::Accounts as usize == layout::ACCOUNTS
        && Link::Credits as usize == layout::CREDITS
        && Link::Layers as usize == layout::LAYERS
        && Link::Contracts as usize == layout::CONTRACTS
        && Link::Namesakes as usize == layout::NAMESAKES
        && Link::Tokens as usize == layout::TOKENS
);

impl State {
    /// A proof of the address's balance, which may be 0.
    pub fn prove_balance(&self, address: Address) -> Result<BalanceProof> {
        self.prove_balance_in(None, address)
    }

    /// The same in a token, or else in coins.
    pub fn prove_balance_in(
        &self,
        token: Option<Address>,
        address: Address,
    ) -> Result<BalanceProof> {
        let mut proof = Proof::default();
        let mut links = self.tree().prove(ROOT_KEY, &mut proof)?.ok_or(Fault::Corrupt("root"))?;
        let (namesakes, key) = match token {
            None => (layout::NAMESAKES, layout::namesake_key(address).to_vec()),
            Some(token) => {
                let tokens = self.world().tokens.commit()?.clone();
                let Some(row) = tokens.prove(&layout::token_key(token), &mut proof)? else {
                    return Ok(BalanceProof(proof));
                };
                links = row;
                (layout::TOKEN_NAMESAKES, layout::token_namesake_key(address))
            }
        };
        let table = |link: Link| links.tree(link as usize);
        // A verifier that knows of no namesakes then lacks a chunk, and does not see a base of 0.
        let is_namesake = links.link_count() > namesakes
            && links.tree(namesakes)?.prove(&key, &mut proof)?.is_some();
        if !is_namesake {
            table(Link::Accounts)?.prove(&address.0, &mut proof)?;
        }
        for (key, _) in table(Link::Credits)?.prove_prefix(&address.0, &mut proof)? {
            table(Link::Layers)?.prove(&parse_key(&key)?.1, &mut proof)?;
        }
        Ok(BalanceProof(proof))
    }

    /// A proof of what a contract has stored under `key`, or that it has nothing there.
    pub fn prove_entry(&self, contract: Address, key: &[u8]) -> Result<EntryProof> {
        let mut proof = Proof::default();
        let root = self.tree().prove(ROOT_KEY, &mut proof)?.ok_or(Fault::Corrupt("root"))?;
        if let Some(row) = root.tree(Link::Contracts as usize)?.prove(&contract.0, &mut proof)? {
            row.tree(layout::STORAGE)?.prove(&layout::entry_key(key), &mut proof)?;
        }
        Ok(EntryProof(proof))
    }
}
