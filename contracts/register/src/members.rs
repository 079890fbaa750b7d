//! The only code that writes members. It keeps ids, addresses and numbers unique, and the summary exact.
//!
//! No member has a retired address, so no later payment can go to a key that was given up.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Change, Member, NOBODY, Summary, check_name};
use treasury_core::Added;
use treasury_core::identity::Person;
use treasury_core::layout::{
    ADDRESSES, ALIASES, Counts, Departure, Detail, FORMER, HANDOVERS, HOLDINGS, Holding, IdKey,
    Register, SUMMARY, TRACES, Trace, first_number, key_of,
};

const REGISTER: Register = Register::OWN;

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
    pub(crate) fn apply(mut self, changes: Vec<Change>) -> Summary {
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
                HOLDINGS.insert(&address, &Holding { shares, ..holding });
            }
            Change::Move { id, address } => self.relocate(&id, address),
            Change::MoveBack { id, from, address } => {
                let (present, holding) = find(&id);
                require!(present == from, "member {id} has moved since this was proposed");
                if let Some(last) = FORMER.get(&address).filter(|it| it.cause.retires()) {
                    let (owner, is_theirs) = (&last.id, last.number() == holding.number());
                    require!(
                        is_theirs,
                        "member {id} cannot have a retired address of member {owner}"
                    );
                    self.hand_over(&address, &last);
                    FORMER.remove(&address);
                }
                self.relocate(&id, address);
            }
            Change::Retire { address } => {
                require!(!HOLDINGS.contains(&address), "a member's address cannot be retired");
                mark(&address, Cause::Replaced);
            }
            Change::Restore { address } => mark(&address, Cause::Removed),
        }
    }

    fn add(&mut self, Member { id, address, shares }: Member) {
        let key = key_of(&id);
        require!(!ADDRESSES.contains(&key), "member {id} is already in the register");
        let last = self.vacancy(&id, &address);
        let number = self.awaited(&key).unwrap_or_else(|| {
            if let Err(why) = check_name(&id) {
                fail!("a member's id {why}");
            }
            last.and_then(|last| self.returning(&id, &address, &last)).unwrap_or_else(|| {
                if self.counts.inherited {
                    return first_number(&id);
                }
                self.new_number()
            })
        });
        self.summary.members += 1;
        self.summary.total_shares += u128::from(shares);
        ADDRESSES.insert(&key, &address);
        HOLDINGS.insert(&address, &Holding { shares, id, number: Added(Some(number)) });
    }

    /// The member whom this spell took out under an id. They have then not left after all.
    fn awaited(&mut self, key: &IdKey) -> Option<u64> {
        let trace = self.counts.awaits.then(|| TRACES.get(key))??;
        trace.awaited_in.filter(|&spell| spell == self.counts.spell)?;
        if trace.is_back {
            self.part_from(trace.number);
        }
        if let Some(mut last) = FORMER.get(&trace.address)
            && let Some(detail) = last.detail.0.as_mut().filter(|it| it.number == trace.number)
        {
            detail.awaited_in = None;
            FORMER.insert(&trace.address, &last);
        }
        Some(trace.number)
    }

    /// Makes a new member of the row that was taken for the corrected id of the one with `number`.
    fn part_from(&mut self, number: u64) {
        let mut aliases = ALIASES.get(&number).unwrap_or_default();
        let Some(Person { id, .. }) = aliases.pop() else { return };
        ALIASES.insert(&number, &aliases);
        let own = self.new_number();
        if let Some((address, holding)) =
            REGISTER.holding_of(&id).filter(|it| it.1.number() == number)
        {
            HOLDINGS.insert(&address, &Holding { number: Added(Some(own)), ..holding });
        }
        // An import that replaced an unfinished one may have taken the row out again.
        if let Some(trace) = TRACES.get(&key_of(&id)).filter(|it| it.number == number) {
            if let Some(mut last) = FORMER.get(&trace.address).filter(|it| it.id == id) {
                last.detail.0.iter_mut().for_each(|detail| detail.number = own);
                FORMER.insert(&trace.address, &last);
            }
            TRACES.insert(&key_of(&id), &Trace { number: own, ..trace });
        }
    }

    fn new_number(&mut self) -> u64 {
        self.counts.numbers += 1;
        self.counts.numbers
    }

    /// The member who comes back if `id` is added at an address that `last` was the last to leave.
    fn returning(&self, id: &String, address: &Address, last: &Departure) -> Option<u64> {
        if REGISTER.cause(last) != Cause::Left {
            // Others may have passed through the address since this id left from it.
            let own = TRACES.get(&key_of(id)).filter(|it| it.address == *address && !it.is_back);
            // The first release's clients correct an id with a `Remove`, so this may be a correction
            // until the old id is added again.
            let is_awaited =
                last.detail.0.is_some_and(|it| it.awaited_in == Some(self.counts.spell));
            if own.is_some() || !is_awaited {
                return own.map(|trace| trace.number);
            }
        }
        let leaver = Person::departed(last);
        let (number, old_key) = (leaver.number, key_of(&leaver.id));
        if leaver.id != *id {
            if let Some(trace) = TRACES.get(&old_key).filter(|it| it.number == number) {
                TRACES.insert(&old_key, &Trace { is_back: true, ..trace });
            }
            add_aliases(number, [leaver, Person { number, id: id.clone() }]);
        }
        Some(number)
    }

    /// Fails the call unless member `id` may have `address`. Returns who had it last.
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
        last.map(|last| traced(address, last)).inspect(|last| self.hand_over(address, last))
    }

    /// Of several handovers in one block, a vote that waits goes by the first.
    fn hand_over(&self, address: &Address, last: &Departure) {
        let key = (*address, self.time_ms);
        if !HANDOVERS.contains(&key) {
            HANDOVERS.insert(&key, last);
        }
    }

    fn take_out(&mut self, id: &str, cause: Cause, awaited_in: Option<u64>) {
        let (address, holding) = find(id);
        let (key, number) = (key_of(id), self.vacate(&address, &holding, cause, awaited_in));
        ADDRESSES.remove(&key);
        TRACES
            .insert(&key, &Trace { number, address, awaited_in, is_back: false, is_guess: false });
        self.summary.members -= 1;
        self.summary.total_shares -= u128::from(holding.shares);
    }

    fn relocate(&mut self, id: &str, to: Address) {
        let (from, holding) = find(id);
        if from != to {
            self.vacancy(id, &to);
            let number = Added(Some(self.vacate(&from, &holding, Cause::Moved, None)));
            ADDRESSES.insert(&key_of(id), &to);
            HOLDINGS.insert(&to, &Holding { number, ..holding });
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
        // The record that this replaces may be all that tells of an earlier id, or of a leaver.
        if let Some(earlier) = REGISTER.corrected_from(from, holding) {
            trace_leaver(&earlier, from, true);
            add_aliases(number, [earlier, Person::holding(holding)]);
        }
        let detail = Added(Some(Detail { number, time_ms: self.time_ms, awaited_in }));
        HOLDINGS.remove(from);
        FORMER.insert(from, &Departure { cause, id: holding.id.clone(), detail });
        number
    }
}

/// Gives one of the first release's leavers a trace, before the address's next holder leaves it and
/// replaces the only record of them.
fn traced(address: &Address, last: Departure) -> Departure {
    if last.detail.0.is_some() || REGISTER.cause(&last) != Cause::Left {
        return last;
    }
    trace_leaver(&Person::departed(&last), address, false);
    let left = Departure { cause: Cause::Left, ..detailed(last) };
    FORMER.insert(address, &left);
    left
}

fn trace_leaver(&Person { number, ref id }: &Person, &address: &Address, is_guess: bool) {
    let key = key_of(id);
    if TRACES.get(&key).is_none_or(|trace| trace.is_guess) {
        TRACES.insert(&key, &Trace { number, address, awaited_in: None, is_back: false, is_guess });
    }
}

/// Without a detail, a departure is judged as the first release's.
fn detailed(departure: Departure) -> Departure {
    let blank = Detail { number: departure.number(), time_ms: 0, awaited_in: None };
    Departure { detail: Added(Some(departure.detail.0.unwrap_or(blank))), ..departure }
}

/// The `new` name comes last even if it is known, so that taking it back loses no earlier one.
fn add_aliases(number: u64, [old, new]: [Person; 2]) {
    let mut aliases = Vec::new();
    for name in ALIASES.get(&number).unwrap_or_default().into_iter().chain([old]) {
        if !aliases.contains(&name) {
            aliases.push(name);
        }
    }
    aliases.push(new);
    ALIASES.insert(&number, &aliases);
}

fn mark(address: &Address, cause: Cause) {
    let last = FORMER.get(address).or_fail("no member has left this address");
    require!(
        last.cause != Cause::Moved,
        "a move retired this address, and only a move brings it back"
    );
    FORMER.insert(address, &Departure { cause, ..detailed(last) });
}

fn find(id: &str) -> (Address, Holding) {
    REGISTER.holding_of(id).unwrap_or_else(|| fail!("member {id} is not in the register"))
}
