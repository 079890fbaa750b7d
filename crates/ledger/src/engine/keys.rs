//! Which key may act for a member's account, and the changes that such a key makes to the others.
//!
//! Signatures need no state, so a block's caller has checked them, an invitation's included.

use marrowgate_types::{Action, Address, Body, KeyChange, Timestamp};

use crate::engine::block::Block;
use crate::world::World;
use crate::{BadKeyChange, Denial, Result};

type Verdict = std::result::Result<(), BadKeyChange>;

impl World {
    /// Why the transaction's key may not act for its sender at `now`, if it may not.
    #[inline]
    pub(crate) fn denial(&mut self, body: &Body, now: Timestamp) -> Result<Option<Denial>> {
        let Some(key) = body.key else { return Ok(None) };
        if let Action::Keys(KeyChange::Claim { inviter, .. }) = body.action {
            return self.invitation_denial(body.sender, inviter, now);
        }
        // A frozen account pays for nothing, not even for a change that fails as late.
        let is_late = self.lateness(body, now)?.is_some();
        let ring = self.keyring(body.sender, now)?.filter(|it| it.keys.contains(&key));
        Ok(match (ring, &body.action) {
            (None, _) => Some(Denial::NotAKey),
            (Some(ring), Action::Keys(change)) if !is_late && ring.is_defended_by(key, change) => {
                None
            }
            (Some(ring), _) => ring.is_frozen().then_some(Denial::Frozen),
        })
    }

    /// Whether the transaction is a change of keys that costs nothing. A thief can empty an account, and
    /// the board decides what the sponsor pays, so either could otherwise silence a member.
    pub(crate) fn is_free_defence(&mut self, body: &Body) -> Result<bool> {
        let (Some(key), Action::Keys(change)) = (body.key, &body.action) else { return Ok(false) };
        let has_disputes = self.rulebook.has_disputes;
        let Some(ring) = self.keyring(body.sender, self.time)? else { return Ok(false) };
        Ok(match has_disputes {
            true => ring.is_free(key, change),
            false => {
                *change == KeyChange::Object
                    && ring.waiting.iter().any(|it| it.dropped_by.is_none())
            }
        })
    }

    /// Why an invitation that `inviter` has signed cannot claim the account, if it cannot.
    pub(crate) fn invitation_denial(
        &mut self,
        account: Address,
        inviter: Address,
        now: Timestamp,
    ) -> Result<Option<Denial>> {
        let Some((_, number)) = account.as_member() else { return Ok(Some(Denial::NotInvited)) };
        let is_superseded = self.guardians.is_superseded(account, inviter)?;
        let ring = self.keyrings.get(account.0)?;
        Ok(match self.guardians.batch(account, inviter)?.filter(|batch| batch.covers(number)) {
            None => Some(Denial::NotInvited),
            Some(_) if ring.is_some_and(|it| !it.keys.is_empty()) => Some(Denial::Claimed),
            Some(batch) if batch.is_void || ring.is_some_and(|it| it.voided_at >= batch.since) => {
                Some(Denial::Void)
            }
            Some(_) if is_superseded => Some(Denial::Superseded),
            Some(batch) => (now > batch.expires).then_some(Denial::Expired),
        })
    }
}

impl Block {
    /// The transaction's key has not been denied.
    pub(super) fn change_keys(&mut self, body: &Body, change: &KeyChange) -> Result<Verdict> {
        let (account, now) = (body.sender, self.world.time);
        let Some(signer) = body.key else { return Ok(Err(BadKeyChange::NotAMember)) };
        let mut delay_ms = None;
        if let KeyChange::Claim { inviter, .. } = *change {
            delay_ms = self.world.guardians.batch(account, inviter)?.map(|it| it.delay_ms);
        }
        if let KeyChange::Drop { .. } | KeyChange::Object = change {
            self.world.raise_key_turn(account, signer)?;
        }
        let ring = self.world.keyring_mut(account)?;
        let verdict = (self.procedures.change_keys)(ring, signer, change, now);
        Ok(verdict.map(|()| ring.delay_ms = delay_ms.or(ring.delay_ms)))
    }
}
