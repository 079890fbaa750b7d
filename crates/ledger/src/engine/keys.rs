//! Which key may act for a member's account, and the changes that such a key makes to the others.
//!
//! Signatures need no state, so a block's caller has checked them, an invitation's included.

use marrowgate_types::{Action, Address, Body, KeyChange, Timestamp};

use crate::engine::block::Block;
use crate::world::World;
use crate::world::keyrings::{Keyring, MAX_KEYS, WaitingChange};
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
        let is_its_own = self.keyring(body.sender, now)?.is_some_and(|it| it.keys.contains(&key));
        Ok((!is_its_own).then_some(Denial::NotAKey))
    }

    /// Why an invitation that `inviter` has signed cannot claim the account, if it cannot.
    pub(crate) fn invitation_denial(
        &mut self,
        account: Address,
        inviter: Address,
        now: Timestamp,
    ) -> Result<Option<Denial>> {
        let Some((_, number)) = account.as_member() else { return Ok(Some(Denial::NotInvited)) };
        let ring = self.keyrings.get(account.0)?;
        Ok(match self.guardians.batch(account, inviter)?.filter(|batch| batch.covers(number)) {
            None => Some(Denial::NotInvited),
            Some(_) if ring.is_some_and(|it| !it.keys.is_empty()) => Some(Denial::Claimed),
            Some(batch) if batch.is_void || ring.is_some_and(|it| it.voided_at >= batch.since) => {
                Some(Denial::Void)
            }
            Some(batch) => (now > batch.expires).then_some(Denial::Expired),
        })
    }
}

impl Keyring {
    /// Whether `key` may become one of the account's.
    pub(super) fn would_take(&self, key: Address) -> Verdict {
        if self.has_had(key) {
            Err(BadKeyChange::Former)
        } else if !key.can_sign() || key.as_member().is_some() {
            Err(BadKeyChange::CannotSign)
        } else {
            Ok(())
        }
    }

    /// Begins the wait for a change. Asking again for one that waits does not put it off.
    pub(super) fn begin(&mut self, dropped_by: Option<Address>, key: Address, now: Timestamp) {
        let is_alike = |it: &WaitingChange| it.dropped_by.is_some() == dropped_by.is_some();
        if !self.waiting.iter().any(|it| is_alike(it) && it.key == key) {
            self.waiting.retain(|it| dropped_by.is_some() || !is_alike(it));
            let due = Timestamp(now.0.saturating_add(self.delay_ms()));
            self.waiting.push(WaitingChange { dropped_by, key, due });
        }
    }

    fn add(&mut self, key: Address) -> Verdict {
        self.would_take(key)?;
        if !self.keys.contains(&key) {
            if self.keys.len() == usize::from(MAX_KEYS) {
                return Err(BadKeyChange::TooMany { most: MAX_KEYS });
            }
            self.keys.push(key);
        }
        Ok(())
    }

    fn drop_key(&mut self, key: Address, signer: Address, now: Timestamp) -> Verdict {
        match self.keys.contains(&key) {
            false if self.has_had(key) => {}
            false => return Err(BadKeyChange::Unknown),
            true if self.keys.len() == 1 => return Err(BadKeyChange::Last),
            true if key == signer => self.remove(key),
            true => self.begin(Some(signer), key, now),
        }
        Ok(())
    }
}

impl Block {
    /// The transaction's key has not been denied.
    pub(super) fn change_keys(&mut self, body: &Body, change: &KeyChange) -> Result<Verdict> {
        let (account, now) = (body.sender, self.world.time);
        let Some(signer) = body.key else { return Ok(Err(BadKeyChange::NotAMember)) };
        Ok(match *change {
            KeyChange::Claim { inviter, key, .. } => {
                let delay_ms = self.world.guardians.batch(account, inviter)?.map(|it| it.delay_ms);
                let ring = self.world.keyring_mut(account)?;
                ring.add(key).map(|()| ring.delay_ms = delay_ms)
            }
            KeyChange::Add { key } => self.world.keyring_mut(account)?.add(key),
            KeyChange::Drop { key } => self.world.keyring_mut(account)?.drop_key(key, signer, now),
            KeyChange::Object => {
                let ring = self.world.keyring_mut(account)?;
                ring.has_objected |= ring.waiting.drain(..).any(|it| it.dropped_by.is_none());
                Ok(())
            }
            KeyChange::WithdrawObjection => {
                self.world.keyring_mut(account)?.has_objected = false;
                Ok(())
            }
        })
    }
}
