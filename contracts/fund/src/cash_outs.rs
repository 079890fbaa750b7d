//! Cash-outs, and the bank runs that pay them.
//!
//! Runs cover the numbers in order and without gaps, so a cash-out is in at most one. It is credited again
//! at most once: by a cancel before its run, or by the board after it.
//!
//! The fund holds a cash-out's coins until its run is *settled*, so neither a cancel nor a return lacks them.
//! The runs that release 0.4.0 closed count as settled.
//!
//! The coins are those of whoever had the key that asked. The register shows only whom its sheets gave that
//! key, and a mistake looks just like its correction. So where two could be meant, an officer names an address.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BankRun, CashOut, CashOutStage, Cause, Digest, MAX_RETURNS, Payee, Stamp,
};
use treasury_core::Added;
use treasury_core::layout::{Departure, HANDOVERS, HOLDINGS, LATEST, MOVED_FROM, MOVES};

use crate::REGISTER;

/// The sum of the cash-outs that wait, or are in a run that is not settled.
#[collection]
const SET_ASIDE: Value<Amount> = Value::new(b'O');
/// The sum of those that wait in each group of numbers, so that closing a run need not read every one. It
/// is out of date for a group that the runs cover whole.
#[collection]
const GROUP_SUMS: Map<u64, Amount> = Map::new(b'W');
/// Each with its member's number. One that is in a run is still stored as asked.
#[collection]
const CASH_OUTS: Map<u64, (CashOut, u64, Added<Stamp>)> = Map::new(b'C');
#[collection]
const LAST_NUMBER: Value<u64> = Value::new(b'N');
/// By a member's number and a cash-out's.
#[collection]
const BY_MEMBER: Map<(u64, u64), ()> = Map::new(b'B');
/// The address that an officer has assigned a cash-out to, and when anyone had last given that up.
#[collection]
const ASSIGNED: Map<u64, (Address, Option<u64>)> = Map::new(b'A');
/// By their last number.
#[collection]
const RUNS: Map<u64, BankRun> = Map::new(b'R');
/// By the same, what each run that is not settled has set aside.
#[collection]
const UNSETTLED: Map<u64, Amount> = Map::new(b'H');
#[collection]
const LAST_EXPORTED: Value<u64> = Value::new(b'E');
/// Rising numbers, by their hash.
#[collection]
const RETURNS: Map<Digest, Vec<u64>> = Map::new(b'U');

const PER_PAGE: usize = 500;
const PER_GROUP: u64 = 256;

pub(crate) fn set_aside() -> Amount {
    SET_ASIDE.get().unwrap_or_default()
}

fn group_sum(group: u64) -> Amount {
    GROUP_SUMS.get(&group).unwrap_or_default()
}

/// Changes what is set aside, in all and for the group of `number`.
fn adjust(number: u64, more: Amount, less: Amount) {
    let group = number / PER_GROUP;
    GROUP_SUMS.insert(&group, &(group_sum(group) + more - less));
    SET_ASIDE.set(&(set_aside() + more - less));
}

/// Takes the coins of the next run out of their groups, and returns their sum.
fn gather(first: u64, last: u64) -> Amount {
    let whole_groups = (first / PER_GROUP..last / PER_GROUP).map(|it| group_sum(it).0);
    let rest = (first.max(last - last % PER_GROUP)..=last).filter_map(|it| CASH_OUTS.get(&it));
    let waiting = rest.filter(|(it, ..)| it.stage == CashOutStage::Asked);
    let (group, rest) = (last / PER_GROUP, Amount(waiting.map(|(it, ..)| it.amount.0).sum()));
    GROUP_SUMS.insert(&group, &(group_sum(group) - rest));
    Amount(whole_groups.sum()) + rest
}

/// Frees some coins of the run that ends with `last`, or else all, unless it is settled. Returns how many.
pub(crate) fn free(last: u64, some: Option<Amount>) -> Amount {
    let Some(held) = UNSETTLED.get(&last) else { return Amount::ZERO };
    match some {
        Some(some) => UNSETTLED.insert(&last, &(held - some)),
        None => UNSETTLED.remove(&last),
    }
    let freed = some.unwrap_or(held);
    SET_ASIDE.set(&(set_aside() - freed));
    freed
}

pub(crate) fn last_exported() -> u64 {
    LAST_EXPORTED.get().unwrap_or(0)
}

/// A cash-out as it stands, with its member's number and its stamp.
struct Found(CashOut, u64, Added<Stamp>);

impl Found {
    fn as_stored(number: u64) -> Self {
        let (cash_out, member, stamp) = CASH_OUTS.get(&number).or_fail("there is no such cash-out");
        Self(cash_out, member, stamp)
    }

    fn of(number: u64) -> Self {
        let mut found = Self::as_stored(number);
        if found.0.stage == CashOutStage::Asked && number <= last_exported() {
            found.0.stage = CashOutStage::Exported;
        }
        found
    }

    /// The present address of the member whom the register named when it was asked for.
    fn members_address(&self) -> Address {
        moved_to(self.1).unwrap_or(self.0.address)
    }

    /// Whether anyone but that member may have asked. While they have the key, it is so if another has had it
    /// since. After that it is, if another has ever had it, or if anyone has ever been moved away from their
    /// next address, as when a mistake is undone. No later move ends that.
    fn is_in_doubt(&self, members_address: &Address) -> bool {
        let &Self(CashOut { ref address, time_ms, .. }, member, _) = self;
        // A return prepays few units, so this reads each record once.
        let holder = HOLDINGS.at(REGISTER.0).get(address).map(|it| it.number());
        let Some(last) = REGISTER.departure(address) else { return holder != Some(member) };
        let has_it = holder.is_some() || REGISTER.cause(&last) == Cause::Left;
        let since = has_it.then_some(time_ms);
        holder.unwrap_or_else(|| last.number()) != member
            || earlier_holders(address)
                .chain([last])
                .any(|it| it.number() != member && it.time_ms() >= since)
            || !has_it
                && (MOVED_FROM.at(REGISTER.0).contains(members_address)
                    || has_moved_on(member, address))
    }

    /// Where its coins go back to, unless that is in doubt. An assignment lapses if its address is given up.
    fn owner(&self) -> Option<Address> {
        match ASSIGNED.get(&self.0.number) {
            Some((to, then)) => (given_up_ms(&to) == then).then_some(to),
            None => Some(self.members_address()).filter(|it| !self.is_in_doubt(it)),
        }
    }

    fn certain_owner(&self) -> Address {
        let number = self.0.number;
        self.owner().unwrap_or_else(|| {
            fail!(
                "it is in doubt whose cash-out {number} is, since the register may have had its address \
                 in the wrong row. An officer must first say whose key that was, with \
                 `treasury bank assign`"
            )
        })
    }

    fn credit(self, to: &Address, stage: CashOutStage) {
        let Self(cash_out, member, stamp) = self;
        transfer(to, cash_out.amount);
        CASH_OUTS.insert(&{ cash_out.number }, &(CashOut { stage, ..cash_out }, member, stamp));
    }
}

/// The present address of a member who has had another since rules 4.
fn moved_to(member: u64) -> Option<Address> {
    MOVES.at(REGISTER.0).get(&(member, LATEST))
}

/// Whether a member has been moved again since the last move from `address`.
fn has_moved_on(member: u64, address: &Address) -> bool {
    let Some(revision) = MOVED_FROM.at(REGISTER.0).get(address) else { return false };
    let next = MOVES.at(REGISTER.0).iter_from(&(member, revision + 1)).next();
    next.is_some_and(|it| it.0 != (member, LATEST))
}

/// Those who had an address before the last to give it up.
fn earlier_holders(address: &Address) -> impl Iterator<Item = Departure> {
    HANDOVERS.at(REGISTER.0).iter_under(address).map(|it| it.1)
}

/// The numbers of all who have given up an address.
fn past_holders(address: &Address) -> Vec<u64> {
    earlier_holders(address).chain(REGISTER.departure(address)).map(|it| it.number()).collect()
}

fn given_up_ms(address: &Address) -> Option<u64> {
    REGISTER.departure(address)?.time_ms()
}

/// Records the coins that came with the call, and returns their number.
pub(crate) fn ask(currency: String) -> u64 {
    let context = context();
    let terms = REGISTER.cash_out_offer().0.or_fail("this treasury takes no cash-outs");
    require!(currency == terms.currency, "this treasury now pays in another currency: ask again");
    let (address, amount, time_ms) = (context.caller, context.value, context.time_ms);
    let (owner, member) = REGISTER.owner_of(&address).or_fail("only a member can cash out");
    let fits = amount >= terms.minimum.max(terms.step)
        && mul_div(mul_div(amount.0, 1, terms.step.0), terms.step.0, 1) == amount.0;
    require!(fits, "the amount is below the minimum, or has more decimal places than a bank pays");
    let number = LAST_NUMBER.get().unwrap_or(0) + 1;
    let (member, stage) = (member.id, CashOutStage::Asked);
    let cash_out = CashOut { number, member, address, amount, currency, time_ms, stage };
    LAST_NUMBER.set(&number);
    adjust(number, amount, Amount::ZERO);
    let stamp = Stamp { held_ms: context.held_ms, nonce: origin().nonce };
    CASH_OUTS.insert(&number, &(cash_out, owner, Added(Some(stamp))));
    BY_MEMBER.insert(&(owner, number), &());
    number
}

pub(crate) fn cancel(number: u64) -> (Address, Amount) {
    let (context, found) = (context(), Found::of(number));
    let CashOut { stage, amount, .. } = found.0;
    require!(stage == CashOutStage::Asked, "it is already cancelled, or in a file for the bank");
    REGISTER.settled();
    let owner = found.certain_owner();
    if context.caller != owner {
        REGISTER.require_officer_or_staff();
    }
    adjust(number, Amount::ZERO, amount);
    found.credit(&owner, CashOutStage::Cancelled);
    (owner, amount)
}

/// Returns whether this changes whom it was assigned to.
pub(crate) fn assign(number: u64, to: Address) -> bool {
    let found = Found::of(number);
    let is_open = matches!(found.0.stage, CashOutStage::Asked | CashOutStage::Exported);
    require!(is_open, "its coins have gone back already");
    REGISTER.settled();
    let earlier = ASSIGNED.get(&number).map(|it| it.0);
    let needs_a_word = earlier.is_some() || found.owner().is_none();
    require!(needs_a_word, "there is no doubt whose this cash-out is");
    if to != found.0.address {
        let owner = REGISTER.owner_of(&to).map(|it| it.0);
        let owner = owner.filter(|it| past_holders(&found.0.address).contains(it)).or_fail(
            "give the address that asked, or the present one of a member who has had that",
        );
        require!(
            past_holders(&to).iter().all(|it| *it == owner),
            "another member has had that address, so it may be in the wrong row: give the address \
             that asked or, if that key is lost, first move its member to a new one"
        );
    }
    ASSIGNED.insert(&number, &(to, given_up_ms(&to)));
    earlier != Some(to)
}

pub(crate) fn close_run(id: String, first: u64, last: u64, seal: Digest) {
    require!(first == last_exported() + 1, "another bank run was closed meanwhile");
    require!(first <= last && Some(last) <= LAST_NUMBER.get(), "there is no such cash-out");
    UNSETTLED.insert(&last, &gather(first, last));
    LAST_EXPORTED.set(&last);
    RUNS.insert(&last, &BankRun { id, first, last, seal, time_ms: context().time_ms });
}

pub(crate) fn note_returns(numbers: &Vec<u64>) {
    let fits = numbers.len() <= MAX_RETURNS && numbers.is_sorted_by(|a, b| a < b);
    require!(fits, "give at most {MAX_RETURNS} numbers, each once and in rising order");
    RETURNS.insert(&hash_of(numbers), numbers);
}

fn returns(hash: &Digest) -> Vec<CashOut> {
    let numbers = RETURNS.get(hash).or_fail("these returns have not been noted");
    all(&mut numbers.into_iter())
}

pub(crate) fn is_among(number: u64, returns: &Digest) -> bool {
    RETURNS.get(returns).is_some_and(|it| it.contains(&number))
}

/// The same returns as the board must see them: one that is assigned names whom it would credit.
pub(crate) fn returns_as_assigned(hash: &Digest) -> Vec<CashOut> {
    let mut all = returns(hash);
    for cash_out in all.iter_mut().filter(|it| it.stage == CashOutStage::Exported) {
        if let Some((to, _)) = ASSIGNED.get(&cash_out.number) {
            cash_out.address = to;
            cash_out.member =
                REGISTER.owner_of(&to).map_or_else(|| "(in no row)".into(), |it| it.1.id);
        }
    }
    all
}

/// Fails the call unless these returns can be credited, and are what their order states.
pub(crate) fn check_returns(hash: &Digest, count: u32, total: Amount) {
    let mut found = (0, Amount::ZERO);
    for CashOut { number, stage, amount, .. } in returns(hash) {
        let is_out = stage == CashOutStage::Exported;
        require!(is_out, "cash-out {number} has been credited again already, or is in no bank run");
        found = (found.0 + 1, found.1 + amount);
    }
    require!(found == (count, total), "the returns have another count or total");
}

/// Returns that [`check_returns`] has passed. Each prepays few units, so paying reads it only once.
#[derive(Default)]
pub(crate) struct Freed(Vec<Found>);

/// Frees the coins that these returns still have set aside, so that they can pay for their own credit.
pub(crate) fn free_returns(hash: &Digest) -> Freed {
    let mut all = Vec::new();
    for number in RETURNS.get(hash).unwrap_or_default() {
        all.push(Found::as_stored(number));
    }
    let mut rest = &all[..];
    while let Some(BankRun { last, .. }) = rest.first().and_then(|it| run_of(it.0.number)) {
        let (of_run, later) = rest.split_at(rest.partition_point(|it| it.0.number <= last));
        free(last, Some(Amount(of_run.iter().map(|it| it.0.amount.0).sum())));
        rest = later;
    }
    Freed(all)
}

pub(crate) fn credit_returns(Freed(all): Freed) {
    REGISTER.settled();
    for found in all {
        let owner = found.certain_owner();
        found.credit(&owner, CashOutStage::Returned);
    }
}

pub(crate) fn page(after: u64) -> Vec<(CashOut, Option<String>)> {
    let mut page = Vec::new();
    for number in (after..LAST_NUMBER.get().unwrap_or(0)).take(PER_PAGE) {
        let found = Found::of(number + 1);
        let present = found.members_address();
        // Undoing one mistaken import must not put every waiting payment in doubt.
        let is_theirs = found.owner().unwrap_or(found.0.address) == present;
        let Found(cash_out, member, _) = found;
        let id =
            REGISTER.owner_of(&present).filter(|it| is_theirs && it.0 == member).map(|it| it.1.id);
        let id = id.filter(|id| *id == cash_out.member && !REGISTER.was_anothers(id, member));
        page.push((cash_out, id.filter(|id| REGISTER.payee(id) == Payee::At(present))));
    }
    page
}

pub(crate) fn of_member(member: u64, skip: u32) -> Vec<CashOut> {
    all(&mut BY_MEMBER.iter_under(&member).map(|((_, number), ())| number).skip(skip as usize))
}

pub(crate) fn run_of(number: u64) -> Option<BankRun> {
    RUNS.iter_from(&number).next().map(|(_, run)| run)
}

fn all(numbers: &mut dyn Iterator<Item = u64>) -> Vec<CashOut> {
    numbers.take(PER_PAGE.max(MAX_RETURNS)).map(|number| Found::of(number).0).collect()
}
