//! The only code that writes members. It keeps ids, addresses and numbers unique, and the summary exact.
//!
//! No member has a retired address, so no later payment can go to a key that was given up.
//!
//! The module is built for size. What an addition runs is inlined all the same, since 0.1.0's chunks prepay few units.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BadName, Cause, Change, MAX_ID_BYTES, Member, NOBODY, Summary, check_name,
};
use treasury_core::layout::{
    ADDRESSES, ALIASES, Counts, Departure, Detail, FORMER, HANDED_ON_AT, HANDOVERS, HOLDINGS,
    Holding, LATEST, MOVED_FROM, MOVES, RENAMES, SHARED_IDS, SUMMARY, Seat, TOTALS, TRACES, Trace,
    key_of,
};
use treasury_core::{Added, Id};

use crate::{REGISTER, links};

/// The register while one call changes it.
pub(crate) struct Edit {
    pub(crate) summary: Summary,
    counts: Counts,
    own_address: Address,
    time_ms: u64,
}

impl Edit {
    pub(crate) fn begin() -> Self {
        let ((summary, counts), context) = (REGISTER.whole(), context());
        Self { summary, counts, own_address: context.contract, time_ms: context.time_ms }
    }

    /// The same for an amendment or an import that has just been approved.
    pub(crate) fn begin_approved() -> Self {
        let mut edit = Self::begin();
        let Summary { revision, members, total_shares, .. } = edit.summary;
        TOTALS.insert(&revision, &(members, total_shares, context().height));
        edit.counts.moves = Added(Some(edit.counts.moves()));
        edit
    }

    /// Makes an amendment's changes, where it is known who is not added again.
    pub(crate) fn amend(self, mut changes: Vec<Change>) -> Summary {
        for index in 0..changes.len() {
            let Change::Remove { id } = &changes[index] else { continue };
            if !changes[index..].iter().any(|it| matches!(it, Change::Add(new) if new.id == *id)) {
                changes[index] = Change::Leave { id: id.clone() };
            }
        }
        self.apply(changes)
    }

    /// Makes the changes in order, as one new revision.
    pub(crate) fn apply(mut self, changes: impl IntoIterator<Item = Change>) -> Summary {
        changes.into_iter().for_each(|change| self.make(change));
        self.summary.revision += 1;
        self.counts.changed_ms = self.time_ms;
        if self.summary.unfinished_import().is_none() {
            let spell = self.counts.spell + 1;
            self.counts = Counts { spell, awaits: false, inherited: false, ..self.counts };
        }
        let whole = (self.summary, Added(Some(self.counts)));
        SUMMARY.set(&whole);
        whole.0
    }

    fn make(&mut self, change: Change) {
        match change {
            Change::Add(member) => self.add(member),
            Change::Remove { id } => {
                self.counts.awaits = true;
                self.take_out(&id, Cause::Removed, Some(self.counts.spell));
            }
            Change::Leave { id } => self.take_out(&id, Cause::Left, None),
            Change::SetShares { id, shares } => {
                let (address, holding) = find(&id);
                self.summary.total_shares -= u128::from(holding.shares);
                self.summary.total_shares += u128::from(shares);
                HOLDINGS.insert(&address, &Holding { shares, changed: self.stamp(), ..holding });
            }
            Change::Move { id, address } => self.relocate(&id, address),
            Change::MoveBack { id, from, address } => self.move_back(&id, from, address),
            Change::Retire { address } => {
                require!(!HOLDINGS.contains(&address), "a member's address cannot be retired");
                mark(&address, Cause::Replaced);
                self.give_back(&address);
            }
            Change::Restore { address } => mark(&address, Cause::Removed),
            Change::Link { id: Some(id), old_id, old_address } => {
                links::link(find(&id).1.number(), &old_id, old_address);
            }
            Change::Link { id: None, old_id, old_address } => links::unlink(&old_id, old_address),
        }
    }

    #[inline(always)]
    fn add(&mut self, Member { id, address, shares }: Member) {
        let key = key_of(&id);
        require!(!ADDRESSES.contains(&key), "member {id} is already in the register");
        let last = self.vacancy(&id, &address);
        let (text, id) =
            (&id, Id::new(&id).unwrap_or_else(|| refuse_id(BadName::Length(MAX_ID_BYTES))));
        let may_be_back = self.counts.awaits || self.counts.inherited || last.is_some();
        let trace = may_be_back.then(|| TRACES.get(&key)).flatten();
        let awaited = trace.as_ref().and_then(|trace| self.awaited(trace, &id, address));
        let number = awaited.unwrap_or_else(|| {
            check_name(text).unwrap_or_else(|why| refuse_id(why));
            let returning =
                last.as_ref().and_then(|last| self.returning(&id, trace, &address, last));
            returning.unwrap_or_else(|| self.new_number())
        });
        let came_ms = self.arrival(number, last);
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

    /// Lets a payment with an earlier record date follow the member with `number` to another address.
    #[inline(always)]
    fn note_move(&mut self, number: u64, from: Address, to: Address) {
        // An import from before rules 4 is older than any record date, and prepaid no units for this.
        let (Some(moves), revision) = (self.counts.moves.0, self.summary.revision) else { return };
        if !MOVES.contains(&(number, revision)) {
            MOVES.insert(&(number, revision), &from);
        }
        MOVES.insert(&(number, LATEST), &to);
        MOVED_FROM.insert(&from, &revision);
        self.counts.moves = Added(Some(moves + 1));
    }

    /// The member whom this spell took out under an id. They have then not left after all.
    #[inline(always)]
    fn awaited(&mut self, trace: &Trace, id: &Id, address: Address) -> Option<u64> {
        trace.awaited_in.filter(|&spell| spell == self.counts.spell)?;
        if is_back(trace, id) {
            self.part_from(trace.number, id);
        }
        if let Some(mut last) = FORMER.get(&trace.address)
            && let Some(detail) = last.detail.0.as_mut().filter(|it| it.number == trace.number)
        {
            detail.awaited_in = None;
            FORMER.insert(&trace.address, &last);
        }
        if address != trace.address {
            self.note_move(trace.number, trace.address, address);
            self.give_back(&trace.address);
        }
        Some(trace.number)
    }

    /// Makes a new member of the row that was taken for the corrected id of the one with `number`.
    /// That one goes on as `first`.
    fn part_from(&mut self, number: u64, first: &Id) {
        let by_alias =
            || ALIASES.get(&number)?.pop().filter(|it| it.number == number).map(|it| it.id);
        let Some(id) = RENAMES.get(&(number, LATEST)).or_else(by_alias) else { return };
        RENAMES.insert(&(number, LATEST), first);
        let own = self.new_number();
        if let Some((address, holding)) = REGISTER.row_of(number, &id) {
            let (number, came_ms) = (Added(Some(own)), Added(Some(self.time_ms)));
            HOLDINGS
                .insert(&address, &Holding { number, came_ms, changed: self.stamp(), ..holding });
        }
        // An import that replaced an unfinished one may have taken the row out again.
        if let Some(trace) = TRACES.get(&key_of(id)).filter(|it| it.number == number) {
            if let Some(mut last) = FORMER.get(&trace.address).filter(|it| it.id == id) {
                last.detail.0.iter_mut().for_each(|detail| detail.number = own);
                FORMER.insert(&trace.address, &last);
            }
            TRACES.insert(&key_of(id), &Trace { number: own, ..trace });
        }
    }

    fn new_number(&mut self) -> u64 {
        self.counts.numbers += 1;
        self.counts.numbers
    }

    /// The member who comes back if `id` is added at an address that `last` was the last to leave.
    fn returning(
        &self,
        id: &Id,
        trace: Option<Trace>,
        address: &Address,
        last: &Departure,
    ) -> Option<u64> {
        if last.cause_in(|| self.counts.spell) != Cause::Left {
            // Others may have passed through the address since this id left from it.
            let own = trace.filter(|it| it.address == *address && !is_back(it, id));
            // The first release's clients correct an id with a `Remove`, so this may be a correction
            // until the old id is added again.
            let is_awaited =
                last.detail.0.is_some_and(|it| it.awaited_in == Some(self.counts.spell));
            if own.is_some() || !is_awaited {
                return own.map(|trace| trace.number);
            }
        }
        let number = last.number();
        if last.id != *id {
            // No snapshot has an id that came and went within one call.
            let has_stood_empty = last.time_ms() < Some(self.time_ms);
            if has_stood_empty || !RENAMES.contains(&(number, self.summary.revision)) {
                RENAMES.insert(&(number, self.summary.revision), &last.id);
            }
            RENAMES.insert(&(number, LATEST), id);
        }
        Some(number)
    }

    /// Fails the call unless member `id` may have `address`. Returns who had it last.
    #[inline(always)]
    fn vacancy(&self, id: &str, address: &Address) -> Option<Departure> {
        let strands = *address == NOBODY || *address == self.own_address;
        require!(!strands, "member {id} cannot have an address that money could never leave");
        if let Some(Holding { id: owner, .. }) = HOLDINGS.get(address) {
            fail!("member {id} cannot have the address of member {owner}");
        }
        let last = FORMER.get(address);
        require!(
            !last.as_ref().is_some_and(|last| last.cause.retires()),
            "member {id} cannot have a retired address: give another, or undo what retired it"
        );
        last
    }

    /// The `came_ms` of the member with `number` at an address that `last` left.
    #[inline(always)]
    fn arrival(&self, number: u64, last: Option<Departure>) -> Added<u64> {
        Added(last.filter(|last| last.number() != number).map(|_| self.time_ms))
    }

    fn take_out(&mut self, id: &str, cause: Cause, awaited_in: Option<u64>) {
        let (address, holding) = find(id);
        let (key, number) = (key_of(id), self.vacate(&address, &holding, cause, awaited_in));
        ADDRESSES.remove(&key);
        // An import from before rules 4 prepaid no units for this.
        if self.counts.moves.0.is_some() && TRACES.get(&key).is_some_and(|it| it.number != number) {
            SHARED_IDS.insert(&key, &());
        }
        let (is_back, is_guess, changed) = (false, false, self.stamp());
        TRACES.insert(&key, &Trace { number, address, awaited_in, is_back, is_guess, changed });
        self.summary.members -= 1;
        self.summary.total_shares -= u128::from(holding.shares);
    }

    fn move_back(&mut self, id: &str, from: Address, to: Address) {
        let (present, holding) = find(id);
        require!(present == from, "member {id} has moved since this was proposed");
        if let Some(last) = &FORMER.get(&to).filter(|it| it.cause.retires()) {
            require!(
                last.number() == holding.number()
                    || links::linked(last.id, to) == Some(holding.number()),
                "member {id} cannot have a retired address of member {}",
                last.id
            );
            hand_over(&to, self.time_ms, last);
            FORMER.remove(&to);
        }
        self.relocate(id, to);
    }

    /// Undoes the retirement of a leaver's address, if the member who took it over has gone back to an
    /// earlier one. An import moves them and retires it in either order, so both try this.
    #[inline(never)]
    fn give_back(&self, address: &Address) -> Option<()> {
        // An import from before rules 4 prepaid no units for this.
        self.counts.moves.0?;
        let passing = FORMER.get(address).filter(|it| it.cause.retires())?;
        let (number, mut before) = (passing.number(), None);
        for (_, it) in HANDOVERS.iter_under(address) {
            if it.number() != number {
                before = Some(it);
            }
        }
        let leaver = before.filter(|it| it.cause_in(|| self.counts.spell) == Cause::Left)?;
        let present = MOVES.get(&(number, LATEST))?;
        let (_, first) =
            MOVES.iter_under(&number).find(|it| it.1 == present || it.1 == *address)?;
        if first != *address {
            hand_over(address, self.time_ms, &passing);
            FORMER.insert(address, &leaver);
        }
        Some(())
    }

    fn relocate(&mut self, id: &str, to: Address) {
        let (from, holding) = find(id);
        if from != to {
            let came_ms = self.arrival(holding.number(), self.vacancy(id, &to));
            let number = self.vacate(&from, &holding, Cause::Moved, None);
            self.note_move(number, from, to);
            ADDRESSES.insert(&key_of(id), &to);
            let (number, changed) = (Added(Some(number)), self.stamp());
            HOLDINGS.insert(&to, &Holding { number, came_ms, changed, ..holding });
            self.give_back(&from);
        }
    }

    /// Returns the member's number.
    fn vacate(
        &self,
        from: &Address,
        holding: &Holding,
        cause: Cause,
        awaited_in: Option<u64>,
    ) -> u64 {
        let number = holding.number();
        if holding.number.0.is_none() {
            HANDED_ON_AT.insert(&number, &Some(*from));
        }
        if let Some(came_ms) = holding.came_ms.0
            && let Some(last) = FORMER.get(from)
        {
            hand_over(from, came_ms, &last);
        }
        let detail = Added(Some(Detail { number, time_ms: self.time_ms, awaited_in }));
        HOLDINGS.remove(from);
        FORMER.insert(from, &Departure { cause, id: holding.id, detail });
        number
    }
}

/// Of several handovers in one block, a vote that waits goes by the first.
fn hand_over(address: &Address, time_ms: u64, last: &Departure) {
    if last.time_ms() < Some(time_ms) || !HANDOVERS.contains(&(*address, time_ms)) {
        HANDOVERS.insert(&(*address, time_ms), last);
    }
}

/// Whether the member who was taken out as `id` has come back under another.
fn is_back(trace: &Trace, id: &Id) -> bool {
    RENAMES.get(&(trace.number, LATEST)).map_or(trace.is_back, |latest| latest != *id)
}

fn refuse_id(why: BadName) -> ! {
    fail!("a member's id {why}")
}

fn mark(address: &Address, cause: Cause) {
    let last = FORMER.get(address).or_fail("no member has left this address");
    require!(
        last.cause != Cause::Moved,
        "a move retired this address, and only a move brings it back"
    );
    FORMER.insert(address, &Departure { cause, ..last });
}

fn find(id: &str) -> Seat {
    REGISTER.holding_of(id).unwrap_or_else(|| fail!("member {id} is not in the register"))
}
