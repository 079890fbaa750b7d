//! Checking a balance, or an entry of a contract's storage, without trusting the node.
//!
//! The genesis names the first producers, and each handover those who follow. Their certificate makes
//! a state root final, and a Merkle proof leads from that root to the balance.
//! A node can still show an old balance, so look at the height.

use std::fmt::Display;

use marrowgate_api::{BalanceProof, EntryProof, HandoverProof};
use marrowgate_proof::{Entry, follow, proven_decision};
use marrowgate_types::{
    Address, Amount, Certificate, Change, Committee, Committees, Genesis, Handover, Hash, Height,
    check_trust,
};

use crate::tokens::account_path;
use crate::{Client, Error, Result};

/// A balance that a final quorum of the producers has vouched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedBalance {
    /// The final block after which the account had it.
    pub height: Height,
    /// The balance.
    pub balance: Amount,
}

/// What a light client believes without proof. It must not come from the node that is being checked.
#[derive(Debug, Clone, Copy)]
pub struct Trusted<'a> {
    /// The chain's genesis.
    pub genesis: &'a Genesis,
    /// The hash of a recent committee, as `chain show` prints it. Keys that had retired by then can
    /// forge nothing. Once the producers have changed or the chain has been restarted, no proof holds without it.
    pub committee: Option<Hash>,
}

impl<'a> From<&'a Genesis> for Trusted<'a> {
    fn from(genesis: &'a Genesis) -> Self {
        Self { genesis, committee: None }
    }
}

fn invalid(cause: impl Display) -> Error {
    Error::BadProof(cause.to_string())
}

fn step(known: Committees, shown: &HandoverProof) -> Result<Committees> {
    match shown.clone() {
        HandoverProof::Final { certificate, proof } => {
            let decision = proven_decision(&certificate, &proof.0);
            let decision = decision.ok_or_else(|| invalid("a handover shows no decision"))?;
            follow(&known, [&Handover::new(decision, certificate, proof.0)]).map_err(invalid)
        }
        HandoverProof::Restart { leavers, timeline } => {
            known.latest().without(&leavers).map_err(invalid)?;
            Ok(known.then_on(timeline.unwrap_or_default(), &Change::Restart(leavers)))
        }
    }
}

/// Checks that `claim` shows the balance of `address` on the `trusted` chain, for which a genesis
/// alone will do while its founders are its producers.
pub fn verify_balance<'a>(
    claim: &BalanceProof,
    address: Address,
    trusted: impl Into<Trusted<'a>>,
) -> Result<VerifiedBalance> {
    verify_balance_in(claim, None, address, trusted)
}

/// The same in a token, or else in coins.
pub fn verify_balance_in<'a>(
    claim: &BalanceProof,
    token: Option<Address>,
    address: Address,
    trusted: impl Into<Trusted<'a>>,
) -> Result<VerifiedBalance> {
    let (trusted, block) = (trusted.into(), claim.certificate.block);
    let committees = final_committees(&claim.certificate, &claim.handovers, trusted.genesis)?;
    check_trust(committees.iter(), trusted.committee).map_err(invalid)?;
    let proof: marrowgate_proof::BalanceProof = borsh::from_slice(&claim.proof).map_err(invalid)?;
    let balance = proof.verify_in(block.state_root, token, address).map_err(invalid)?;
    if (claim.address, claim.height, claim.balance) != (address, block.height, balance) {
        return Err(invalid("it proves something other than what the node claims"));
    }
    Ok(VerifiedBalance { height: block.height, balance })
}

/// Checks that `certificate` makes its block final, and gives the committees from the genesis to its own.
/// Only [`check_trust`] tells whether retired keys could have forged those.
pub fn final_committees(
    certificate: &Certificate,
    handovers: &[HandoverProof],
    genesis: &Genesis,
) -> Result<Vec<Committee>> {
    let committees = handovers.iter().try_fold(Committees::new(genesis), step)?;
    let voters = committees.voters(certificate).map_err(invalid)?;
    certificate.verify_final(voters).map_err(invalid)?;
    Ok(committees.all()[..=voters.epoch() as usize].iter().map(|it| Committee::clone(it)).collect())
}

/// What `claim` shows a contract to hold under `key`. Only [`final_committees`] tells whether its block is real.
pub fn proven_entry(claim: &EntryProof, contract: Address, key: &[u8]) -> Result<Option<Entry>> {
    let block = claim.certificate.block;
    if claim.height != block.height {
        return Err(invalid("it is about another block than the node claims"));
    }
    let proof: marrowgate_proof::EntryProof = borsh::from_slice(&claim.proof).map_err(invalid)?;
    proof.verify(block.state_root, contract, key).map_err(invalid)
}

impl Client {
    /// A final entry of a contract's storage with its proof, not yet checked.
    pub async fn entry_proof(&self, contract: Address, key: &[u8]) -> Result<EntryProof> {
        let key = String::from_iter(key.iter().map(|byte| format!("{byte:02x}")));
        self.get(&format!("/v1/contracts/{contract}/proof?key={key}")).await
    }

    /// An account's final balance with its proof, not yet checked.
    pub async fn balance_proof(&self, address: Address) -> Result<BalanceProof> {
        self.balance_proof_in(None, address).await
    }

    /// The same in a token, or else in coins.
    pub async fn balance_proof_in(
        &self,
        token: Option<Address>,
        address: Address,
    ) -> Result<BalanceProof> {
        self.get(&format!("{}/proof", account_path(token, address))).await
    }

    /// An account's final balance, checked against a genesis that did not come from this node.
    pub async fn verified_balance<'a>(
        &self,
        address: Address,
        trusted: impl Into<Trusted<'a>>,
    ) -> Result<VerifiedBalance> {
        verify_balance(&self.balance_proof(address).await?, address, trusted)
    }
}
