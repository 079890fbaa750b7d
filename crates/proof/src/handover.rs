//! Following a chain's committees from its genesis, one handover after another.
//!
//! Each committee makes final a state that has decided on the next. So whoever trusts the genesis
//! comes to know them all. A final quorum of any *earlier* committee's keys could sign another future,
//! so those who leave must destroy their keys.
//!
//! A restart needs no signature, and an emergency restart only a majority's. So the caller must see to it
//! that its user has accepted each.

use marrowgate_state::Proof;
use marrowgate_types::{
    BadWarrant, Certificate, Claim, Committees, Decision, FinalDecision, Handover, Round, Warrant,
};

use crate::layout::{FACTS, ROOT_KEY, decision_key};

/// Why a handover shows nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadHandover {
    #[error("the handover to epoch {0} is not valid: {1}")]
    Warrant(u64, BadWarrant),
    #[error("the handover to epoch {0} does not prove that its change was decided")]
    NotDecided(u64),
    #[error("a signature in a handover is not valid on this chain")]
    BadSignature,
}

/// The decision on the next epoch that `proof` shows in the state which `certificate` names.
pub fn proven_decision(certificate: &Certificate, proof: &[u8]) -> Option<Decision> {
    let (proof, block): (Proof, _) = (borsh::from_slice(proof).ok()?, certificate.block);
    let verifier = proof.verifier();
    let root = verifier.get(block.state_root, ROOT_KEY).ok()??;
    let row =
        verifier.get(*root.links.get(FACTS)?, &decision_key(block.round.epoch() + 1)).ok()??;
    borsh::from_slice(&row.bytes).ok()
}

/// The handovers by which a block that carries `handover` leads on from the epochs that are `known`.
/// There are two if it is a restart of an epoch that never had a block, since no block carries the first.
pub fn handovers_in_block(known: &Committees, handover: &Handover) -> Vec<Handover> {
    let skipped = handover.pledges().filter(|it| it.epoch > known.latest().epoch());
    let skipped = skipped.and_then(|it| it.previous.clone()).and_then(|it| {
        let decision = proven_decision(&it.certificate, &it.proof)?;
        Some(Handover { decision, warrant: Warrant::Final(it) })
    });
    skipped.into_iter().chain([handover.clone()]).collect()
}

/// Whether each Merkle proof in the handover shows the decision that it must.
fn proves_decisions(known: &Committees, handover: &Handover) -> bool {
    let proven = |it: &FinalDecision| proven_decision(&it.certificate, &it.proof);
    match &handover.warrant {
        Warrant::Final(it) => proven(it).as_ref() == Some(&handover.decision),
        Warrant::Restart(_) => true,
        Warrant::Pledged(pledges) => pledges.previous.as_ref().is_none_or(|it| {
            let before = known.of(it.certificate.block.round);
            let led_to = before.zip(proven(it)).map(|(old, it)| old.after(&it.change));
            led_to.as_ref() == known.of(Round::first_of(pledges.epoch)).map(|it| &**it)
        }),
    }
}

/// The committees that `handovers` lead to from those that are `known`, and the signatures that the
/// caller must check before it believes that. Handovers to known epochs are passed over, but a restart
/// that overrules one is checked.
pub fn handover_claims<'a>(
    known: &Committees,
    handovers: impl IntoIterator<Item = &'a Handover>,
) -> Result<(Committees, Vec<Claim>), BadHandover> {
    let (mut committees, mut claims) = (known.clone(), Vec::new());
    for handover in handovers {
        let epoch = handover.epoch();
        let is_new = epoch > committees.latest().epoch();
        if is_new || committees.is_overruled_by(handover) {
            let signed = handover.claims(&committees);
            claims.extend(signed.map_err(|error| BadHandover::Warrant(epoch, error))?);
            if !proves_decisions(&committees, handover) {
                return Err(BadHandover::NotDecided(epoch));
            }
        }
        if is_new {
            committees = committees.after(handover);
        }
    }
    Ok((committees, claims))
}

/// The committees that `handovers` lead to from those that are `known`.
pub fn follow<'a>(
    known: &Committees,
    handovers: impl IntoIterator<Item = &'a Handover>,
) -> Result<Committees, BadHandover> {
    let (committees, claims) = handover_claims(known, handovers)?;
    Claim::all_hold(&claims).then_some(committees).ok_or(BadHandover::BadSignature)
}
