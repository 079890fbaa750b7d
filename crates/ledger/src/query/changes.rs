//! What a state says about changes of the chain, and the proof of a decision.

use marrowgate_proof::layout::{FACTS, decision_key};
use marrowgate_proof::proven_decision;
use marrowgate_state::Proof;
use marrowgate_types::{
    Block, Certificate, Decision, FinalDecision, Handover, Hash, Warrant, encode,
};

use crate::world::{Link, ROOT_KEY};
use crate::{Fault, Proposal, Result, State};

const _: () = assert!(Link::Facts as usize == FACTS);

const OTHER_EPOCH: &str = "its handover is to another epoch";

impl State {
    /// The proposals that are open, each with its id.
    pub fn proposals(&self) -> Result<Vec<(Hash, Proposal)>> {
        let mut all = self.facts().proposals()?;
        all.retain(|(_, proposal)| self.time() < proposal.until);
        Ok(all)
    }

    /// What was decided to start that epoch, whether it has begun or not.
    pub fn decision(&self, epoch: u64) -> Result<Option<Decision>> {
        self.facts().decision(epoch)
    }

    /// The handover to that epoch, if it has begun.
    pub fn handover(&self, epoch: u64) -> Result<Option<Handover>> {
        self.facts().handover(epoch)
    }

    /// The handover to the next epoch, if that is decided. `certificate` makes this state final.
    pub fn prove_decision(&self, certificate: &Certificate) -> Result<Option<Handover>> {
        let next = self.epoch().number + 1;
        let Some(decision) = self.decision(next)? else { return Ok(None) };
        let mut proof = Proof::default();
        let root = self.tree().prove(ROOT_KEY, &mut proof)?.ok_or(Fault::Corrupt("root"))?;
        root.tree(FACTS)?.prove(&decision_key(next), &mut proof)?;
        Ok(Some(Handover::new(decision, certificate.clone(), encode(&proof))))
    }

    /// Why `block` cannot be this state's child for its epoch or its rules, if that is so. The caller
    /// checks the signatures in a handover.
    pub fn misfit(&self, block: &Block) -> Result<Option<&'static str>> {
        let epoch = self.epoch();
        // Earlier releases changed the first epoch's rules by stopping every node.
        let may_be_earlier = epoch.number == 0 && self.ledger().genesis().rules.is_none();
        let earliest = if may_be_earlier { self.rules() } else { epoch.rules };
        let latest = self.next_rules();
        Ok(match block.handover.as_deref() {
            _ if block.rules < earliest => Some("it names earlier rules than its parent"),
            _ if block.rules > latest => Some("it names rules that have not been approved"),
            None if block.round.epoch() == epoch.number => None,
            None => Some("its round is not of its parent's epoch, and it carries no handover"),
            Some(it) if block.round.epoch() != it.epoch() => Some(OTHER_EPOCH),
            Some(it) if it.restart().is_some_and(|it| it.base.hash != block.parent) => {
                Some("its restart goes on from another block")
            }
            Some(it) => self.handover_misfit(it)?,
        })
    }

    fn handover_misfit(&self, handover: &Handover) -> Result<Option<&'static str>> {
        let next = self.epoch().number + 1;
        let decided = self.decision(next)?;
        let unproven = |it: &FinalDecision| {
            let proves = it.certificate.block.round.epoch() + 1 == next
                && decided.is_some()
                && proven_decision(&it.certificate, &it.proof) == decided;
            (!proves).then_some("its handover does not prove the decision")
        };
        Ok(match &handover.warrant {
            Warrant::Pledged(_) | Warrant::Restart(_) if handover.epoch() == next => None,
            // The epoch that the restart ends has had no block on this branch.
            Warrant::Pledged(it) if it.epoch == next => {
                it.previous.as_ref().map_or(Some(OTHER_EPOCH), unproven)
            }
            Warrant::Pledged(_) | Warrant::Restart(_) => Some(OTHER_EPOCH),
            Warrant::Final(_) if decided.as_ref() != Some(&handover.decision) => {
                Some("its branch has not decided on the change that it hands over to")
            }
            Warrant::Final(it) => unproven(it),
        })
    }
}
