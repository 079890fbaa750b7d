//! Writes members. It keeps ids, addresses and numbers unique, and the summary exact.
//!
//! This file has what a sheet can ask for, which changes no id and no address. [`crate::stated`] has the rest.
//! No member has a retired address, so no later payment can go to a key that was given up.
//!
//! The module is built for size. What an addition runs is inlined all the same, since 0.1.0's chunks prepay few units.

use marrowgate_sdk::origin;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BadName, Cause, Change, MAX_ID_BYTES, Member, NOBODY, Summary, check_name,
};
use treasury_core::layout::{
    ADDRESSES, Counts, Departure, Detail, FORMER, HANDED_ON_AT, HANDOVERS, HOLDINGS, Holding,
    LATEST, MADE_BY, RENAMES, REVISION_MS, SHARED_IDS, SUMMARY, Seat, TOTALS, TRACES, Trace,
    key_of,
};
use treasury_core::moments::{self, Moment};
use treasury_core::{Added, Id};

use crate::{REGISTER, links, owners};

pub(crate) const NOT_BY_SHEET: &str = "a sheet changes no id and no address: import one that keeps \
    them, and use `treasury rename`, `rekey` or `correct`";

/// The register while one call changes it.
pub(crate) struct Edit {
    pub(crate) summary: Summary,
    pub(crate) counts: Counts,
    /// The revision before this call, or before the import whose chunk it loads.
    began: u64,
    own_address: Address,
    time_ms: u64,
    /// The date of its changes.
    pub(crate) moment: Moment,
    /// The rows whose new id or address another still has, and may give up in this call.
    pub(crate) waiting: Vec<Seat>,
}

impl Edit {
    pub(crate) fn begin() -> Self {
        let ((summary, counts), context) = (REGISTER.whole(), context());
        let (own_address, time_ms) = (context.contract, context.time_ms);
        let began = summary.unfinished_import().map_or(summary.revision, |it| it.revision);
        let moment = moments::of_revision(summary.revision + 1);
        Self { summary, counts, began, own_address, time_ms, moment, waiting: Vec::new() }
    }

    /// The same for an amendment or an import that has just been approved.
    pub(crate) fn begin_approved() -> Self {
        let mut edit = Self::begin();
        let Summary { revision, members, total_shares, .. } = edit.summary;
        let context = context();
        TOTALS.insert(&revision, &(members, total_shares, context.height));
        MADE_BY.insert(&(revision + 1), &(context.caller, origin().nonce));
        edit.counts.moves = Added(Some(edit.counts.moves()));
        edit
    }

    /// Makes the changes in order, as one new revision.
    pub(crate) fn apply(mut self, changes: impl IntoIterator<Item = Change>) -> Summary {
        changes.into_iter().for_each(|change| self.make(change));
        while let Some((address, holding)) = self.waiting.pop() {
            self.seat_again(address, holding);
        }
        self.summary.revision += 1;
        self.counts.changed_ms = self.time_ms;
        REVISION_MS.insert(&self.summary.revision, &self.time_ms);
        if self.summary.unfinished_import().is_none() {
            self.counts = Counts { awaits: false, inherited: false, ..self.counts };
        }
        let whole = (self.summary, Added(Some(self.counts)));
        SUMMARY.set(&whole);
        whole.0
    }

    fn make(&mut self, change: Change) {
        match change {
            Change::Add(member) => self.add(member),
            Change::Remove { id } | Change::Leave { id } => _ = self.remove(&id),
            Change::SetShares { id, shares } => {
                let (address, holding) = find(&id);
                self.summary.total_shares -= u128::from(holding.shares);
                self.summary.total_shares += u128::from(shares);
                HOLDINGS.insert(&address, &Holding { shares, changed: self.stamp(), ..holding });
            }
            Change::Rename { id, new_id } => self.rename(&id, &new_id),
            Change::Move { id, address } => self.rekey(&id, address),
            Change::Lose { id, address } => self.lose(&id, address),
            Change::Correct { id, address } => self.correct(&id, address),
            Change::Readmit { number, member } => self.readmit(number, &member),
            Change::Link { id: Some(id), old_id, old_address } => {
                links::link(find(&id).1.number(), &old_id, old_address);
            }
            Change::Link { id: None, old_id, old_address } => links::unlink(&old_id, old_address),
            Change::MoveBack { .. } => fail!("a move is now undone with `treasury correct`"),
            Change::Retire { .. } | Change::Restore { .. } => fail!("{NOT_BY_SHEET}"),
        }
    }

    #[inline(always)]
    fn add(&mut self, Member { id: text, address, shares }: Member) {
        let (key, id) = (key_of(&text), stored_id(&text));
        let last = self.vacancy(&id, &address);
        let may_be_back = self.counts.awaits || self.counts.inherited || last.is_some();
        let trace = may_be_back.then(|| TRACES.get(&key)).flatten();
        let is_moved = trace.as_ref().is_some_and(|it| it.address != address && self.is_recent(it));
        require!(!is_moved, "{NOT_BY_SHEET}");
        let returning = match &last {
            Some(last) if last.cause() == Cause::Left => {
                require!(
                    last.id == id,
                    "member {id} cannot have the address with which {} left: {NOT_BY_SHEET}",
                    last.id
                );
                Some(last.number())
            }
            // Others may have passed through the address since this id left from it.
            _ => trace.filter(|it| it.address == address && !is_back(it, &id)).map(|it| it.number),
        };
        let number = returning.unwrap_or_else(|| {
            check_id(&text);
            self.counts.numbers += 1;
            self.counts.numbers
        });
        self.seat((address, last), id, number, shares);
    }

    /// Whether the change that is under way took this member out.
    fn is_recent(&self, trace: &Trace) -> bool {
        // An import from before rules 4 stamped nothing.
        self.counts.moves.0.is_none() || trace.changed.0 > Some(self.began)
    }

    /// Puts a row at an address that has passed [`Self::vacancy`].
    #[inline(always)]
    pub(crate) fn seat(
        &mut self,
        (address, last): (Address, Option<Departure>),
        id: Id,
        number: u64,
        shares: u64,
    ) {
        let key = key_of(id);
        require!(!ADDRESSES.contains(&key), "member {id} is already in the register");
        // An import from before rules 4 prepaid no units for this.
        if last.is_some() && self.counts.moves.0.is_some() {
            owners::give(address, number, id, self.moment);
        }
        let came_ms = Added(last.filter(|last| last.number() != number).map(|_| self.moment));
        self.summary.members += 1;
        self.summary.total_shares += u128::from(shares);
        ADDRESSES.insert(&key, &address);
        let (number, changed) = (Added(Some(number)), self.stamp());
        HOLDINGS.insert(&address, &Holding { shares, id, number, came_ms, changed });
    }

    /// The revision that this call makes. Nothing was approved before the first import, so its rows need none.
    #[inline(always)]
    fn stamp(&self) -> Added<u64> {
        let is_first = self.summary.unfinished_import().is_some_and(|it| it.revision == 0);
        Added((!is_first).then_some(self.summary.revision + 1))
    }

    /// Fails the call unless member `id` may have `address`, if that is no leaver's. Returns who had it last.
    #[inline(always)]
    pub(crate) fn vacancy(&self, id: &Id, address: &Address) -> Option<Departure> {
        let strands = *address == NOBODY || *address == self.own_address;
        require!(!strands, "member {id} cannot have an address that money could never leave");
        if let Some(Holding { id: owner, .. }) = HOLDINGS.get(address) {
            fail!("member {id} cannot have the address of member {owner}");
        }
        let last = FORMER.get(address);
        require!(
            !last.as_ref().is_some_and(|last| last.cause.retires()),
            "member {id} cannot have a retired address: give another. If retiring it was a mistake, use \
             `treasury correct` with --not-lost"
        );
        last
    }

    /// Takes a member out as a leaver, and returns the row that they had.
    pub(crate) fn remove(&mut self, id: &str) -> Seat {
        let (address, holding) = find(id);
        let (key, number) = (key_of(id), holding.number());
        self.vacate(&address, &holding, Cause::Left);
        self.counts.awaits = true;
        // An import from before rules 4 prepaid no units for this.
        if self.counts.moves.0.is_some() && TRACES.get(&key).is_some_and(|it| it.number != number) {
            SHARED_IDS.insert(&key, &());
        }
        let (awaited_in, is_back, is_guess, changed) = (None, false, false, self.stamp());
        TRACES.insert(&key, &Trace { number, address, awaited_in, is_back, is_guess, changed });
        (address, holding)
    }

    /// Takes a row out, and returns the record of that.
    pub(crate) fn vacate(&mut self, from: &Address, holding: &Holding, cause: Cause) -> Departure {
        let number = holding.number();
        if holding.number.0.is_none() {
            HANDED_ON_AT.insert(&number, &Some(*from));
        }
        if let Some(came_ms) = holding.came_ms.0
            && let Some(last) = FORMER.get(from)
        {
            hand_over(from, came_ms, &last);
        }
        let detail = Added(Some(Detail { number, time_ms: self.moment, awaited_in: None }));
        let departure = Departure { cause, id: holding.id, detail };
        HOLDINGS.remove(from);
        ADDRESSES.remove(&key_of(holding.id));
        FORMER.insert(from, &departure);
        self.summary.members -= 1;
        self.summary.total_shares -= u128::from(holding.shares);
        departure
    }
}

/// Of several handovers at one moment, a vote that waits goes by the first.
pub(crate) fn hand_over(address: &Address, moment: Moment, last: &Departure) {
    if last.moment() < Some(moment) || !HANDOVERS.contains(&(*address, moment)) {
        HANDOVERS.insert(&(*address, moment), last);
    }
}

/// Whether the member who was taken out as `id` has come back under another.
fn is_back(trace: &Trace, id: &Id) -> bool {
    RENAMES.get(&(trace.number, LATEST)).map_or(trace.is_back, |latest| latest != *id)
}

#[inline(always)]
pub(crate) fn stored_id(id: &str) -> Id {
    Id::new(id).unwrap_or_else(|| refuse_id(BadName::Length(MAX_ID_BYTES)))
}

pub(crate) fn check_id(id: &str) {
    check_name(id).unwrap_or_else(|why| refuse_id(why));
}

fn refuse_id(why: BadName) -> ! {
    fail!("a member's id {why}")
}

pub(crate) fn find(id: &str) -> Seat {
    REGISTER.holding_of(id).unwrap_or_else(|| fail!("member {id} is not in the register"))
}
