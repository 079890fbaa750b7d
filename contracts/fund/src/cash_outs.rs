//! Cash-outs, and the bank runs that pay them.
//!
//! Runs cover the numbers in order and without gaps, so a cash-out is in at most one. It is credited again
//! at most once: by a cancel before its run, or by the board after it.
//!
//! The fund holds a cash-out's coins until its run is *settled*, so neither a cancel nor a return lacks them.
//! The runs that release 0.4.0 closed count as settled.
//!
//! A cash-out belongs to the address that paid it, and follows that address's
//! [successors](treasury_core::successors). If those lead to no row, it waits.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BankRun, CashOut, CashOutStage, Digest, HAS_NO_OWNER, Identity, MAX_RETURNS, Member,
    PUT_BACK_IN_SEAL, Payee, Stamp,
};
use treasury_core::Added;

use crate::{REGISTER, hold};

/// The sum of the cash-outs that wait, or are in a run that is not settled.
#[collection]
const SET_ASIDE: Value<Amount> = Value::new(b'O');
/// The sum of those that wait in each group of numbers, so that closing a run need not read every one. It
/// is out of date for a group that the runs cover whole.
#[collection]
const GROUP_SUMS: Map<u64, Amount> = Map::new(b'W');
/// Each with the number of the row that had its address. One that is in a run is still stored as asked.
#[collection]
const CASH_OUTS: Map<u64, (CashOut, u64, Added<Stamp>)> = Map::new(b'C');
#[collection]
const LAST_NUMBER: Value<u64> = Value::new(b'N');
/// By that number and a cash-out's. The prefix `A` held the assignments of release 0.5.0.
#[collection]
const BY_MEMBER: Map<(u64, u64), ()> = Map::new(b'B');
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

    /// The number and the row of whoever gets its coins back, unless it waits.
    fn heir(&self) -> Option<(u64, Member)> {
        REGISTER.heir_of(self.0.address, self.1)
    }

    fn refund_address(&self) -> Address {
        let number = self.0.number;
        self.heir().unwrap_or_else(|| fail!("cash-out {number} {HAS_NO_OWNER}")).1.address
    }

    /// The number of the member in whose statement it is, even while it waits.
    fn shown_to(&self) -> Option<u64> {
        let address = &self.0.address;
        let owner = self.heir().or_else(|| REGISTER.owner_of(address));
        owner.map(|it| it.0).or_else(|| REGISTER.loser_of(address))
    }

    fn credit(self, to: &Address, stage: CashOutStage) {
        let Self(cash_out, member, stamp) = self;
        transfer(to, cash_out.amount);
        CASH_OUTS.insert(&{ cash_out.number }, &(CashOut { stage, ..cash_out }, member, stamp));
    }
}

/// Records the coins that came with the call, and returns their number.
pub(crate) fn ask(currency: String) -> u64 {
    let context = context();
    let terms = REGISTER.cash_out_offer().0.or_fail("this treasury takes no cash-outs");
    require!(currency == terms.currency, "this treasury now pays in another currency: ask again");
    let (address, amount, time_ms) = (context.caller, context.value, context.time_ms);
    let (owner, member) = REGISTER.payer_at(&address).or_fail("only a member can cash out");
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

pub(crate) fn cancel(number: u64, is_unpaid: bool) -> (Address, Amount) {
    let (context, found) = (context(), Found::of(number));
    let CashOut { stage, amount, address, .. } = found.0;
    require!(stage == CashOutStage::Asked, "it is already cancelled, or in a file for the bank");
    if !is_unpaid {
        // One that only waited in line at the loss may have been paid as well.
        hold::forbid(Some(found.2.0.map_or(found.0.time_ms, |stamp| stamp.held_ms)));
    }
    REGISTER.settled();
    // A key that signs is not lost, so it needs no row, unless it may be stolen.
    let is_payer = context.caller == address && !REGISTER.is_retired(&address);
    let owner = if is_payer { address } else { found.refund_address() };
    if context.caller != owner {
        REGISTER.require_officer_or_staff();
        REGISTER.0.give_way();
    }
    adjust(number, Amount::ZERO, amount);
    found.credit(&owner, CashOutStage::Cancelled);
    (owner, amount)
}

pub(crate) fn close_run(id: String, first: u64, last: u64, seal: Digest) {
    if seal[PUT_BACK_IN_SEAL] != [0; 8] {
        hold::forbid(None);
    }
    // An officer's call passes the members', among which may be cancels of these very cash-outs.
    Snapshot::OWN.give_way();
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
    numbers.into_iter().map(|number| Found::of(number).0).collect()
}

/// The same returns as the board must see them: with the row that each would credit.
pub(crate) fn returns_as_credited(hash: &Digest) -> Vec<CashOut> {
    let mut all = returns(hash);
    for cash_out in all.iter_mut().filter(|it| it.stage == CashOutStage::Exported) {
        match Found::as_stored(cash_out.number).heir() {
            Some((_, heir)) => (cash_out.member, cash_out.address) = (heir.id, heir.address),
            None => cash_out.member = "(in no row)".into(),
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
        let owner = found.refund_address();
        found.credit(&owner, CashOutStage::Returned);
    }
}

pub(crate) fn page(after: u64) -> Vec<(CashOut, Option<String>)> {
    let mut page = Vec::new();
    for number in (after..LAST_NUMBER.get().unwrap_or(0)).take(PER_PAGE) {
        let found = Found::of(number + 1);
        let (heir, Found(cash_out, member, _)) = (found.heir(), found);
        let is_plain = |(number, heir): &(u64, Member)| {
            (*number, &heir.id) == (member, &cash_out.member)
                && !REGISTER.was_anothers(&heir.id, member)
                && REGISTER.payee(&heir.id) == Payee::At(heir.address)
        };
        let id = heir.filter(is_plain).map(|(_, heir)| heir.id);
        page.push((cash_out, id));
    }
    page
}

/// The id under which a statement shows this cash-out, if any does.
pub(crate) fn shown_id(number: u64) -> Option<String> {
    let found = Found::as_stored(number);
    let owner = found.heir().or_else(|| REGISTER.owner_of(&found.0.address));
    if found.shown_to()? == found.1 { Some(found.0.member) } else { Some(owner?.1.id) }
}

pub(crate) fn of_member(
    Identity { number, id, member, .. }: Identity,
    left_with: Option<Address>,
    skip: u32,
) -> Vec<CashOut> {
    let (mut holders, mut numbers) = (vec![number], Vec::new());
    REGISTER.each_holder_of_keys(number, member.map(|it| it.address).or(left_with), &mut |other| {
        if !holders.contains(&other) {
            holders.push(other);
        }
    });
    for holder in &holders {
        for ((_, asked), ()) in BY_MEMBER.iter_under(holder) {
            numbers.insert(numbers.partition_point(|it| *it < asked), asked);
        }
    }
    let own = numbers.into_iter().map(Found::of).filter(|it| it.shown_to() == Some(number));
    let named = |Found(cash_out, then, _)| match then == number {
        true => cash_out,
        false => CashOut { member: id.clone(), ..cash_out },
    };
    own.skip(skip as usize).take(PER_PAGE).map(named).collect()
}

pub(crate) fn run_of(number: u64) -> Option<BankRun> {
    RUNS.iter_from(&number).next().map(|(_, run)| run)
}
