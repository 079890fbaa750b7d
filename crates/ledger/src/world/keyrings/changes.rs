//! What a key may do to its account's keys.
//!
//! The ledger cannot tell a member from a thief who has one of their keys, so no key can overrule another.
//!
//! | State | A key may | The board's new key |
//! | --- | --- | --- |
//! | at rest | spend, add a key, drop itself, or ask to drop another | waits, and any key can refuse it |
//! | its own removal waits | spend, drop itself, or object | the same |
//! | frozen, since one key objected to another's request | join the dispute, or give up its side | waits, and cannot be refused |
//!
//! A frozen account thaws when the board's key takes over, or when every *party* has given up its side.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, KeyChange, Timestamp};

use super::{Keyring, MAX_KEYS, WaitingChange};
use crate::BadKeyChange;

type Verdict = Result<(), BadKeyChange>;

/// Within one delay. Otherwise a thief could move to a new key whenever the member named the last.
const MAX_SELF_DROPS: u8 = MAX_KEYS;
/// After this many, leaving a dispute costs a fee. Otherwise two keys could freeze and thaw for free without end.
const FREE_THAWS: u8 = 3;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Defences {
    dispute: Option<Box<Dispute>>,
    /// How many keys have dropped themselves in the period that ends then.
    self_drops: Option<(u8, Timestamp)>,
    /// How many disputes their own parties have ended.
    thaws: u8,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Dispute {
    /// The keys that have objected, and those whose requests they stopped.
    parties: Vec<Address>,
    /// Former parties. They cannot join again, since both steps are free.
    given_up: Vec<Address>,
    /// The objector's own requests, whose delays begin again if the parties thaw the account.
    paused: Vec<WaitingChange>,
}

impl Keyring {
    fn dispute(&self) -> Option<&Dispute> {
        self.added.0.as_ref()?.defences.dispute.as_deref()
    }

    /// The keys that keep the account frozen. There are none unless it is.
    pub(crate) fn parties(&self) -> &[Address] {
        self.dispute().map_or(&[], |it| &it.parties)
    }

    /// The keys that have ended their side of the present dispute.
    pub(crate) fn former_parties(&self) -> &[Address] {
        self.dispute().map_or(&[], |it| &it.given_up)
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.dispute().is_some()
    }

    /// Whether the board is barred from replacing the keys.
    pub(crate) fn bars_the_board(&self) -> bool {
        self.has_objected && !self.is_frozen()
    }

    /// Whether `key` may become one of the account's.
    pub(crate) fn would_take(&self, key: Address) -> Verdict {
        if self.has_had(key) {
            Err(BadKeyChange::Former)
        } else if !key.can_sign() || key.as_member().is_some() {
            Err(BadKeyChange::CannotSign)
        } else {
            Ok(())
        }
    }

    /// Whether making `key` the only one would change nothing.
    pub(crate) fn has_only(&self, key: Address) -> bool {
        self.keys == [key] && self.waiting.is_empty() && !self.is_frozen()
    }

    fn is_asked(&self, dropped_by: Option<Address>, key: Address) -> bool {
        self.waiting.iter().any(|it| it.dropped_by == dropped_by && it.key == key)
    }

    /// Begins the wait for a change. Asking again for one that waits does not put it off.
    pub(crate) fn begin(&mut self, dropped_by: Option<Address>, key: Address, now: Timestamp) {
        if !self.is_asked(dropped_by, key) {
            self.waiting.retain(|it| dropped_by.or(it.dropped_by).is_some());
            let due = Timestamp(now.0.saturating_add(self.delay_ms()));
            self.waiting.push(WaitingChange { dropped_by, key, due });
        }
    }

    /// Whether this is a defence that would change something. A frozen account allows nothing else.
    pub(crate) fn is_defended_by(&self, signer: Address, change: &KeyChange) -> bool {
        match (self.dispute(), change) {
            (Some(it), KeyChange::Object) => {
                !it.parties.contains(&signer) && !it.given_up.contains(&signer)
            }
            (Some(it), KeyChange::EndDispute) => it.parties.contains(&signer),
            (None, KeyChange::Object) => {
                self.waiting.iter().any(|it| it.dropped_by != Some(signer))
            }
            (None, &KeyChange::Drop { key }) => {
                key != signer
                    && self.keys.contains(&key)
                    && !self.is_asked(Some(signer), key)
                    && self.require_staying(signer).is_ok()
            }
            _ => false,
        }
    }

    pub(crate) fn is_free(&self, signer: Address, change: &KeyChange) -> bool {
        let thaws = self.added.0.as_ref().map_or(0, |it| it.defences.thaws);
        self.is_defended_by(signer, change)
            && (*change != KeyChange::EndDispute || thaws < FREE_THAWS)
    }

    /// Makes a change whose `signer` has not been denied.
    pub(crate) fn change(
        &mut self,
        signer: Address,
        change: &KeyChange,
        now: Timestamp,
    ) -> Verdict {
        match *change {
            KeyChange::Add { key } if self.keys.contains(&key) => {}
            KeyChange::Claim { key, .. } | KeyChange::Add { key } => {
                self.require_staying(signer)?;
                self.add(key)?;
            }
            KeyChange::Drop { key } if !self.can_drop(key)? || self.is_asked(Some(signer), key) => {
            }
            KeyChange::Drop { key } if key == signer => self.drop_itself(key, now)?,
            KeyChange::Drop { key } => {
                self.require_staying(signer)?;
                self.begin(Some(signer), key, now);
            }
            KeyChange::Keep { key } => self.keep(signer, key)?,
            KeyChange::Object => self.object(signer),
            KeyChange::EndDispute => self.give_up(signer, now),
            KeyChange::WithdrawObjection => self.has_objected = false,
        }
        Ok(())
    }

    /// A key that is being removed could otherwise leave a successor behind.
    fn require_staying(&self, signer: Address) -> Verdict {
        let is_leaving = self.waiting.iter().any(|it| it.dropped_by.is_some() && it.key == signer);
        if is_leaving { Err(BadKeyChange::Leaving) } else { Ok(()) }
    }

    pub(crate) fn add(&mut self, key: Address) -> Verdict {
        self.would_take(key)?;
        if !self.keys.contains(&key) {
            if self.keys.len() == usize::from(MAX_KEYS) {
                return Err(BadKeyChange::TooMany { most: MAX_KEYS });
            }
            self.keys.push(key);
        }
        Ok(())
    }

    /// Gives false for a key that has gone already.
    pub(crate) fn can_drop(&self, key: Address) -> Result<bool, BadKeyChange> {
        match self.keys.contains(&key) {
            false if self.has_had(key) => Ok(false),
            false => Err(BadKeyChange::Unknown),
            true if self.keys.len() == 1 => Err(BadKeyChange::Last),
            true => Ok(true),
        }
    }

    fn drop_itself(&mut self, key: Address, now: Timestamp) -> Verdict {
        let new_period = (0, Timestamp(now.0.saturating_add(self.delay_ms())));
        let self_drops = &mut self.added().defences.self_drops;
        let (count, ends) = self_drops.filter(|&(_, ends)| now < ends).unwrap_or(new_period);
        if count == MAX_SELF_DROPS {
            return Err(BadKeyChange::TooOften { most: MAX_SELF_DROPS });
        }
        *self_drops = Some((count + 1, ends));
        self.retire(key);
        Ok(())
    }

    fn keep(&mut self, signer: Address, key: Address) -> Verdict {
        if !self.keys.contains(&key) {
            return Err(if self.has_had(key) {
                BadKeyChange::Former
            } else {
                BadKeyChange::Unknown
            });
        }
        self.waiting.retain(|it| it.dropped_by != Some(signer) || it.key != key);
        Ok(())
    }

    /// The keys that answer for the requests of `asker`. If it has left, its owner may hold any key that
    /// it has not asked to drop.
    fn side_of(&self, asker: Address) -> impl Iterator<Item = Address> {
        let has_left = !self.keys.contains(&asker);
        let keys = self.keys.iter().copied();
        keys.filter(move |&key| key == asker || has_left && !self.is_asked(Some(asker), key))
    }

    fn object(&mut self, signer: Address) {
        if let Some(dispute) = &mut self.added().defences.dispute {
            return dispute.parties.push(signer);
        }
        let mut parties = vec![signer];
        let askers = self.waiting.iter().filter_map(|it| it.dropped_by);
        for key in askers.flat_map(|asker| self.side_of(asker)) {
            if !parties.contains(&key) {
                parties.push(key);
            }
        }
        for stopped in self.waiting.extract_if(.., |it| it.dropped_by != Some(signer)) {
            self.has_objected |= stopped.dropped_by.is_none();
        }
        if parties.len() > 1 {
            let (paused, given_up) = (std::mem::take(&mut self.waiting), Vec::new());
            self.added().defences.dispute = Some(Box::new(Dispute { parties, given_up, paused }));
        }
    }

    fn give_up(&mut self, signer: Address, now: Timestamp) {
        let ended = self.added().defences.dispute.take_if(|dispute| {
            dispute.parties.retain(|it| *it != signer);
            dispute.given_up.push(signer);
            dispute.parties.is_empty()
        });
        if let Some(dispute) = ended {
            let thaws = &mut self.added().defences.thaws;
            *thaws = thaws.saturating_add(1);
            // Only the board's change can wait in a frozen account.
            if self.has_objected {
                self.waiting.clear();
            }
            dispute.paused.iter().for_each(|it| self.begin(it.dropped_by, it.key, now));
        }
    }

    /// The board's key has taken over. An objection from before the dispute may have been the thief's.
    pub(super) fn decide_dispute(&mut self) {
        if self.is_frozen() {
            (self.added().defences.dispute, self.has_objected) = (None, false);
        }
    }
}
