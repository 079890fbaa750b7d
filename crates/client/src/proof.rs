//! Checking a balance without trusting the node.
//!
//! The genesis names the first producers, and each handover those who follow. Their certificate makes
//! a state root final, and a Merkle proof leads from that root to the balance.
//! A node can still show an old balance, so look at the height.

use marrowgate_api::{BalanceProof, HandoverProof};
use marrowgate_proof::{follow, proven_decision};
use marrowgate_types::{Address, Amount, Committees, Genesis, Handover, Height};

use crate::{Client, Error, Result};

/// A balance that a final quorum of the producers has vouched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedBalance {
    /// The final block after which the account had it.
    pub height: Height,
    /// The balance.
    pub balance: Amount,
}

fn handover(HandoverProof { certificate, proof }: &HandoverProof) -> Option<Handover> {
    let decision = proven_decision(certificate, &proof.0)?;
    Some(Handover { decision, certificate: certificate.clone(), proof: proof.0.clone() })
}

/// Checks that `claim` shows the balance of `address` on the chain that starts with `trusted`.
pub fn verify_balance(
    claim: &BalanceProof,
    address: Address,
    trusted: &Genesis,
) -> Result<VerifiedBalance> {
    let invalid = |cause: &dyn std::fmt::Display| Error::BadProof(cause.to_string());
    let block = claim.certificate.block;
    let handovers: Option<Vec<_>> = claim.handovers.iter().map(handover).collect();
    let handovers = handovers.ok_or_else(|| invalid(&"a handover shows no decision"))?;
    let committees = follow(&Committees::new(trusted), &handovers).map_err(|it| invalid(&it))?;
    let voters = committees.voters(&claim.certificate);
    voters.and_then(|it| claim.certificate.verify_final(it)).map_err(|error| invalid(&error))?;
    let proof: marrowgate_proof::BalanceProof =
        borsh::from_slice(&claim.proof).map_err(|error| invalid(&error))?;
    let balance = proof.verify(block.state_root, address).map_err(|error| invalid(&error))?;
    if (claim.address, claim.height, claim.balance) != (address, block.height, balance) {
        return Err(invalid(&"it proves something other than what the node claims"));
    }
    Ok(VerifiedBalance { height: block.height, balance })
}

impl Client {
    /// An account's final balance with its proof, not yet checked.
    pub async fn balance_proof(&self, address: Address) -> Result<BalanceProof> {
        self.get(&format!("/v1/accounts/{address}/proof")).await
    }

    /// An account's final balance, checked against a genesis that did not come from this node.
    pub async fn verified_balance(
        &self,
        address: Address,
        trusted: &Genesis,
    ) -> Result<VerifiedBalance> {
        verify_balance(&self.balance_proof(address).await?, address, trusted)
    }
}
