//! Keeps a late change of keys from undoing what its signer has said since. From rules 7 on.
//!
//! A drop and an objection always count, and each raises its key's *turn*. Any other change but a claim names the turn
//! that its signer saw, and expires soon. Each key has its own turn, so a thief cannot overtake the member.

use marrowgate_types::{Action, Address, Basis, Body, ORDER_LIFE_MS, Timestamp};

use crate::world::World;
use crate::world::guardians::counters::Counter;
use crate::{Cause, Result};

impl World {
    pub(crate) fn key_turn(&mut self, account: Address, key: Address) -> Result<u32> {
        self.guardians.counter(Counter::Defences(account, key))
    }

    pub(crate) fn raise_key_turn(&mut self, account: Address, key: Address) -> Result<()> {
        match self.rulebook.has_key_turns {
            true => self.guardians.raise(Counter::Defences(account, key)),
            false => Ok(()),
        }
    }

    /// What `action` must name if `key` signs it for `account` now, if anything.
    pub(crate) fn key_basis(
        &mut self,
        (account, key): (Address, Option<Address>),
        action: &Action,
    ) -> Result<Option<Basis>> {
        let key = key.filter(|_| self.rulebook.has_key_turns && action.names_key_turn());
        key.map(|key| self.key_turn(account, key).map(Basis::of_key)).transpose()
    }

    /// Why a change of keys that a block holds at `now` comes too late, or might have.
    pub(crate) fn lateness(&mut self, body: &Body, now: Timestamp) -> Result<Option<Cause>> {
        let Some(present) = self.key_basis((body.sender, body.key), &body.action)? else {
            return Ok(None);
        };
        let is_brief = body.expires.is_some_and(|it| it <= now.after_ms(ORDER_LIFE_MS));
        Ok(match body.conditions.basis.filter(|_| is_brief) {
            None => Some(Cause::NoBasis),
            Some(named) => (named != present).then_some(Cause::Overtaken),
        })
    }
}
