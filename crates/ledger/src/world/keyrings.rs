//! The keys of a member's account, the changes to them that wait, and what its sponsor has paid.
//!
//! An account that has had a key always has one, so an invitation works only once. A key that has
//! been taken away does not come back, so nothing that it signed becomes valid again. No transaction
//! ends a wait: whoever reads the keys first [settles](World::keyring) the changes that are due.

mod changes;
mod delays;
mod turns;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, Body, Height, SponsorLimit, Timestamp};

use self::changes::Defences;
use crate::Result;
use crate::world::World;
use crate::world::prepaid::Prepaid;
use crate::world::table::{Tail, plain_row};

/// The most keys that an account has at once.
pub const MAX_KEYS: u8 = 8;
/// An account remembers this many of the keys that it no longer has.
const MAX_FORMER_KEYS: usize = 32;
/// The delay of an account that got its first key without an invitation: a week.
const DEFAULT_DELAY_MS: u64 = 7 * 86_400_000;

/// A change of an account's keys, to which any of them can still object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WaitingChange {
    /// The key that asked for `key` to be dropped. If none did, the board is making `key` the only one.
    pub dropped_by: Option<Address>,
    /// The key that is to go, or to come.
    pub key: Address,
    /// When it takes effect, unless halts of the chain put that off.
    pub due: Timestamp,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Keyring {
    /// What the sponsor has paid or prepaid in the period that ends then.
    sponsored: Amount,
    period_ends: Timestamp,
    pub(crate) keys: Vec<Address>,
    /// The oldest first.
    pub(crate) former: Vec<Address>,
    /// In the order in which they were asked for: at most one for each pair of keys, and one of the board's.
    pub(crate) waiting: Vec<WaitingChange>,
    /// Set by the claim, so that the board cannot shorten it afterwards.
    pub(crate) delay_ms: Option<u64>,
    pub(crate) has_objected: bool,
    /// The invitations that date from this block or an earlier one are void.
    pub(crate) voided_at: Height,
    added: Tail<Added>,
}
plain_row!(Keyring);

/// What rules 5 added to the row.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Added {
    /// The price of a unit when the sponsor last paid.
    unit_price: Option<Amount>,
    /// When the present period began, and what has been prepaid in it for calls of earlier ones.
    period: Option<(Timestamp, Amount)>,
    defences: Defences,
    /// When the latest of the board's replacements was signed.
    replacement_signed: Timestamp,
}

impl Keyring {
    fn added(&mut self) -> &mut Added {
        self.added.0.get_or_insert_default()
    }

    pub(crate) fn note_replacement(&mut self, signed: Timestamp) {
        let latest = &mut self.added().replacement_signed;
        *latest = signed.max(*latest);
    }

    pub(crate) fn is_replaced_since(&self, signed: Timestamp) -> bool {
        self.added.0.as_ref().is_some_and(|it| signed < it.replacement_signed)
    }

    pub(crate) fn delay_ms(&self) -> u64 {
        self.delay_ms.unwrap_or(DEFAULT_DELAY_MS)
    }

    pub(crate) fn has_had(&self, key: Address) -> bool {
        self.former.contains(&key)
    }

    /// Takes a key away, with the changes that it has asked for or that concern it.
    pub(crate) fn remove(&mut self, key: Address) {
        self.waiting.retain(|it| it.dropped_by != Some(key));
        self.retire(key);
    }

    /// The same, except that the removals which it has asked for go on, unless they would leave no key.
    fn retire(&mut self, key: Address) {
        self.keys.retain(|it| *it != key);
        let has_spare = self.keys.len() > 1;
        self.waiting.retain(|it| it.key != key && (has_spare || it.dropped_by.is_none()));
        if self.former.len() == MAX_FORMER_KEYS {
            self.former.remove(0);
        }
        self.former.push(key);
    }

    fn make_change(&mut self, position: usize) {
        let WaitingChange { dropped_by, key, .. } = self.waiting.remove(position);
        if dropped_by.is_some() {
            return self.remove(key);
        }
        self.keys.clone().into_iter().filter(|it| *it != key).for_each(|it| self.remove(it));
        self.keys = vec![key];
        self.decide_dispute();
    }

    fn sponsored_by(&self, now: Timestamp) -> Amount {
        if now < self.period_ends { self.sponsored } else { Amount::ZERO }
    }

    fn unit_price(&self) -> Option<Amount> {
        self.added.0.as_ref()?.unit_price
    }
}

impl World {
    /// Reads the rows of these senders, and the keys of those that are members' accounts.
    pub(crate) fn prefetch_senders<'a>(
        &mut self,
        bodies: impl Iterator<Item = &'a Body>,
    ) -> Result<()> {
        let (mut members, mut with_tokens) = (Vec::new(), Vec::new());
        let bodies = bodies.inspect(|&body| {
            members.extend(body.key.map(|_| body.sender.0));
            with_tokens.extend(body.action.tokens().map(|it| (it.token, body.sender)));
        });
        self.accounts.rows.prefetch(bodies.map(|body| body.sender))?;
        self.tokens.prefetch(with_tokens)?;
        self.keyrings.prefetch(members.into_iter())
    }

    /// The position of the earliest of an account's waiting changes that has taken effect by `now`.
    fn next_due(&mut self, account: Address, now: Timestamp) -> Result<Option<usize>> {
        let Some(ring) = self.keyrings.get(account.0)? else { return Ok(None) };
        let (waiting, delay_ms) = (&ring.waiting, ring.delay_ms());
        let dues = Vec::from_iter(waiting.iter().map(|it| it.due).take_while(|&due| due <= now));
        let Some(&first) = dues.first() else { return Ok(None) };
        let under_rules_4 = match self.rulebook.has_disputes {
            false => Some(now),
            true => self.guardians.last_move()?.map(|it| it.time),
        };
        // Rules 4 count one halt only and keep the order, and what took effect under them stays so.
        if let Some(then) = under_rules_4.filter(|&it| first <= it) {
            let halted_ms = self.facts.halt_at(first)?.map_or(0, |it| it.until.ms_since(it.from));
            if then.ms_since(first) >= halted_ms {
                return Ok(Some(0));
            }
        }
        // A halt can move one deadline past the next.
        let mut moved = Vec::new();
        for (position, due) in dues.into_iter().enumerate().filter(|_| self.rulebook.has_disputes) {
            moved.push((self.end_of_delay(due, delay_ms)?, position));
        }
        Ok(moved.into_iter().min().filter(|&(due, _)| due <= now).map(|(_, position)| position))
    }

    /// An account's keys as they are at `now`.
    pub(crate) fn keyring(&mut self, account: Address, now: Timestamp) -> Result<Option<&Keyring>> {
        while let Some(position) = self.next_due(account, now)? {
            self.keyrings.slot(account.0)?.iter_mut().for_each(|it| it.make_change(position));
        }
        self.keyrings.get(account.0)
    }

    /// The same at the world's time, to change them.
    pub(crate) fn keyring_mut(&mut self, account: Address) -> Result<&mut Keyring> {
        self.keyring(account, self.time)?;
        Ok(self.keyrings.slot(account.0)?.get_or_insert_default())
    }

    /// What a sum that was paid at one price takes of an allowance at another. Only the default allowance,
    /// which is a number of units, follows the price.
    pub(crate) fn restated(
        &mut self,
        account: Address,
        sum: Amount,
        from: Amount,
        to: Amount,
    ) -> Result<Amount> {
        if !self.rulebook.follows_new_params
            || from == to
            || self.guardians.has_set_allowance(account)?
        {
            return Ok(sum);
        }
        Ok(sum.0.saturating_mul(to.0).checked_div(from.0).map_or(sum, Amount))
    }

    /// How much of an account's allowance is used at `now`.
    fn spent_allowance(&mut self, account: Address, now: Timestamp) -> Result<Amount> {
        let Some(ring) = self.keyrings.get(account.0)? else { return Ok(Amount::ZERO) };
        let (spent, price) = (ring.sponsored_by(now), self.charter.params.unit_price);
        let earlier = match ring.unit_price() {
            None if self.rulebook.follows_new_params => {
                self.guardians.last_move()?.map(|it| it.unit_price)
            }
            noted => noted,
        };
        self.restated(account, spent, earlier.unwrap_or(price), price)
    }

    /// What the present period has prepaid for earlier ones' calls, if this is such a call.
    fn prepaid_for_earlier(&mut self, call: &Prepaid) -> Result<Option<&mut Amount>> {
        let added = self.keyring_mut(call.sender)?.added.0.as_mut();
        let period = added.and_then(|it| it.period.as_mut());
        Ok(period.filter(|it| call.held_at < it.0).map(|it| &mut it.1))
    }

    /// Notes that the sponsor has prepaid this much more for a call, at that call's price.
    pub(crate) fn note_top_up(&mut self, call: &Prepaid, added: Amount) -> Result<()> {
        if let Some(prepaid) = self.prepaid_for_earlier(call)? {
            *prepaid = Amount(prepaid.0.saturating_add(added.0));
        }
        Ok(())
    }

    /// A call has returned this much of what the sponsor prepaid at `price`. The present period gets back
    /// no more than it gave.
    pub(crate) fn give_back(
        &mut self,
        call: &Prepaid,
        mut refund: Amount,
        price: Amount,
    ) -> Result<()> {
        if let Some(prepaid) = self.prepaid_for_earlier(call)? {
            refund = refund.min(*prepaid);
            *prepaid -= refund;
        }
        let noted = self.keyring_mut(call.sender)?.unit_price();
        let refund = self.restated(call.sender, refund, price, noted.unwrap_or(price))?;
        let ring = self.keyring_mut(call.sender)?;
        ring.sponsored = ring.sponsored.saturating_sub(refund);
        Ok(())
    }

    /// The most that an account's sponsor would pay for it at `now`.
    pub(crate) fn sponsorship(&mut self, account: Address, now: Timestamp) -> Result<Amount> {
        let (left, sponsor) = (self.allowance_left(account, now)?, account.sponsor());
        if self.accounts.row(sponsor)?.base >= left {
            return Ok(left);
        }
        Ok(self.accounts.balance(sponsor)?.min(left))
    }

    /// Why it would pay no more than that.
    pub(crate) fn sponsor_limit(
        &mut self,
        account: Address,
        now: Timestamp,
    ) -> Result<SponsorLimit> {
        let is_short = self.sponsorship(account, now)? < self.allowance_left(account, now)?;
        Ok(if is_short { SponsorLimit::Balance } else { SponsorLimit::Allowance })
    }

    fn allowance_left(&mut self, account: Address, now: Timestamp) -> Result<Amount> {
        let allowance = self.guardians.allowance(account, &self.charter.params)?.amount;
        Ok(allowance.saturating_sub(self.spent_allowance(account, now)?))
    }

    /// Notes that the sponsor has paid a fee. A period begins with its first.
    pub(crate) fn spend_allowance(&mut self, account: Address, fee: Amount) -> Result<()> {
        let period_ms = self.guardians.allowance(account, &self.charter.params)?.period_ms;
        let spent = self.spent_allowance(account, self.time)?;
        let unit_price = self.rulebook.follows_new_params.then_some(self.charter.params.unit_price);
        let (now, ring) = (self.time, self.keyring_mut(account)?);
        ring.sponsored = Amount(spent.0.saturating_add(fee.0));
        if unit_price.is_some() {
            ring.added().unit_price = unit_price;
        }
        if now >= ring.period_ends {
            ring.period_ends = Timestamp(now.0.saturating_add(period_ms));
            if unit_price.is_some() {
                ring.added().period = Some((now, Amount::ZERO));
            }
        }
        Ok(())
    }
}
