//! Following a chain's committees from its genesis, one handover after another.
//!
//! Each committee makes final a state that has decided on the next. So whoever trusts the genesis
//! comes to know them all. A final quorum of any *earlier* committee's keys could sign another future,
//! so those who leave must destroy their keys.

use marrowgate_state::Proof;
use marrowgate_types::{BadCertificate, Certificate, Claim, Committees, Decision, Handover, Phase};

use crate::layout::{FACTS, ROOT_KEY, decision_key};

/// Why a handover shows nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadHandover {
    #[error("the handover to epoch {0} is not final: {1}")]
    Certificate(u64, BadCertificate),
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

/// Whether the state that the handover's certificate names holds its decision.
pub fn proves_decision(Handover { decision, certificate, proof }: &Handover) -> bool {
    proven_decision(certificate, proof).as_ref() == Some(decision)
}

/// The committees that `handovers` lead to from those that are `known`, and the signatures that the
/// caller must check before it believes that. Handovers to known epochs are passed over.
pub fn handover_claims<'a>(
    known: &Committees,
    handovers: impl IntoIterator<Item = &'a Handover>,
) -> Result<(Committees, Vec<Claim>), BadHandover> {
    let (mut committees, mut claims) = (known.clone(), Vec::new());
    for handover in handovers {
        let (epoch, certificate) = (handover.epoch(), &handover.certificate);
        if epoch > committees.latest().epoch() {
            let signed = committees.voters(certificate).and_then(|voters| {
                certificate.claims(voters, Phase::Finalize, voters.final_quorum())
            });
            claims.extend(signed.map_err(|error| BadHandover::Certificate(epoch, error))?);
            if !proves_decision(handover) {
                return Err(BadHandover::NotDecided(epoch));
            }
            committees = committees.then(&handover.decision.change);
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
