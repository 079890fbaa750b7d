//! The model's members, after "Members" and "The sheet" in docs/reference/treasury.md.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_treasury::{Change, Member};
use marrowgate_types::Address;

/// Who someone is, whatever their id and address become.
pub(crate) type Person = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Retired {
    ByMove,
    ByImport,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Register {
    pub(crate) members: BTreeMap<Person, Member>,
    /// Those who have left, as they were then.
    pub(crate) leavers: BTreeMap<Person, Member>,
    /// Who has each address, or last had it.
    holders: BTreeMap<Address, Person>,
    /// Each lost key's owner and successor, since the upgrade.
    successors: BTreeMap<Address, (Person, Address)>,
    /// The leaver from whom a correction has taken each address.
    displaced: BTreeMap<Address, Person>,
    /// The retired addresses to which a row has been corrected.
    once_retired: BTreeSet<Address>,
    /// Those to whom each key was given and not corrected away since. The last one owns it.
    claims: BTreeMap<Address, Vec<Person>>,
    /// When the owner of a key changed, from whom and to whom, in order.
    changes_of_owner: Vec<(u64, Address, [Option<Person>; 2])>,
    /// Who last gave up each address.
    givers: BTreeMap<Address, Person>,
    /// Everyone who has left, in order.
    exits: Vec<Person>,
    pub(crate) retired: BTreeMap<Address, Retired>,
    /// Who last left the register with each id.
    last_with_id: BTreeMap<String, Person>,
    people: usize,
    /// Whether the first release runs, whose client retires a leaver's address when their id comes back.
    pub(crate) is_first_release: bool,
    /// Whether any release before the present one runs.
    pub(crate) is_earlier_release: bool,
    /// Those of whom the first release recorded too little to be sure of their past.
    pub(crate) doubted: BTreeSet<Person>,
    /// Each retired address that the running release brought back, which erases the record of who had left it.
    brought_back: BTreeSet<Address>,
    /// Every id that each has had.
    ids: BTreeSet<(Person, String)>,
}

impl Register {
    pub(crate) fn with_id(&self, id: &str) -> Option<Person> {
        self.members.iter().find(|(_, member)| member.id == id).map(|(&person, _)| person)
    }

    /// Whether `person` is the member with this id, and nobody else has ever had it.
    pub(crate) fn is_only(&self, person: Person, id: &str) -> bool {
        self.with_id(id) == Some(person) && !self.was_anothers(person, id)
    }

    /// Whether anyone but `person` has ever had this id.
    pub(crate) fn was_anothers(&self, person: Person, id: &str) -> bool {
        self.ids.iter().any(|it| it.0 != person && it.1 == id)
    }

    /// A member's address, or the one with which they left.
    pub(crate) fn address_of(&self, person: Person) -> Address {
        self.members.get(&person).unwrap_or_else(|| &self.leavers[&person]).address
    }

    /// Who gets back the coins that `from` has paid, unless they wait. Whether that is the right person is
    /// tested in [`crate::refunds`], whose stories know who has each key.
    pub(crate) fn heir(&self, from: Address) -> Option<Person> {
        let Some(&(person, next)) = self.successors.get(&from) else { return self.owner_of(from) };
        let is_theirs = self.successors.get(&next).is_none_or(|it| it.0 == person);
        self.heir(next).filter(|&it| is_theirs && it == person)
    }

    /// Whether the changes were made. They all are, or none.
    pub(crate) fn restate(&mut self, changes: &[Change]) -> bool {
        let (mut next, mut rows) = (self.clone(), Vec::new());
        for change in changes {
            let (Change::Rename { id, .. } | Change::Correct { id, .. }) = change else {
                unreachable!()
            };
            let Some(person) = self.with_id(id) else { return false };
            let old = next.members.remove(&person).unwrap();
            next.givers.insert(old.address, person);
            let displaced = next.displaced.remove(&old.address);
            rows.push(match change.clone() {
                Change::Rename { new_id, .. } => {
                    next.last_with_id.insert(id.clone(), person);
                    (person, Member { id: new_id, ..old })
                }
                Change::Correct { address, .. } => {
                    if let Some(leaver) = displaced.filter(|it| self.leavers.contains_key(it)) {
                        next.holders.insert(old.address, leaver);
                        next.givers.insert(old.address, leaver);
                    } else if self.once_retired.contains(&old.address) {
                        next.retired.insert(old.address, Retired::ByMove);
                    }
                    next.claims.entry(old.address).or_default().retain(|&it| it != person);
                    (person, Member { address, ..old })
                }
                _ => unreachable!(),
            });
        }
        for (person, row) in rows {
            if next.members.values().any(|it| it.id == row.id || it.address == row.address) {
                return false;
            }
            next.displaced.extend(next.owner_of(row.address).map(|it| (row.address, it)));
            next.once_retired.extend(next.retired.remove(&row.address).map(|_| row.address));
            next.successors.remove(&row.address);
            next.seat(person, row);
        }
        *self = next;
        true
    }

    /// Notes each key whose owner is another than `before`.
    pub(crate) fn note_owners(&mut self, before: &Self, now_ms: u64) {
        for key in self.claims.keys().filter(|_| !self.is_earlier_release) {
            let owners = [before, self].map(|it| it.claims.get(key)?.last().copied());
            self.changes_of_owner
                .extend((owners[0] != owners[1]).then_some((now_ms, *key, owners)));
        }
    }

    /// Whether `key` had ceased to be `person`'s at that time.
    pub(crate) fn is_disowned(&self, person: Person, key: Address, ms: u64) -> bool {
        let mut changes = self.changes_of_owner.iter().filter(|it| it.0 <= ms && it.1 == key);
        changes.rfind(|it| it.2.contains(&Some(person))).is_some_and(|it| it.2[0] == Some(person))
    }

    /// Whether the present release refuses a sheet, since it changes an id or an address.
    pub(crate) fn is_restated_by(&self, sheet: &[Member]) -> bool {
        sheet.iter().any(|row| {
            let (named, owner) = (self.with_id(&row.id), self.owner_of(row.address));
            let is_back =
                owner.and_then(|it| self.leavers.get(&it)).is_some_and(|it| it.id == row.id);
            self.retired.contains_key(&row.address)
                || (named != owner && !(named.is_none() && is_back))
        })
    }

    /// The leavers whom a list can name: nobody has had their id or their address since.
    pub(crate) fn payable_leavers(&self) -> impl Iterator<Item = (&Person, &Member)> {
        self.leavers.iter().filter(|&(person, Member { id, address, .. })| {
            let is_last = self.with_id(id).is_none() && self.last_with_id.get(id) == Some(person);
            is_last
                && self.owner_of(*address) == Some(*person)
                && !self.retired.contains_key(address)
        })
    }

    /// Who has this key, or had it last, even if it is retired.
    pub(crate) fn holder_of(&self, key: Address) -> Option<Person> {
        self.holders.get(&key).copied()
    }

    /// Whether someone in doubt has this key, or was the last to give it up.
    pub(crate) fn is_doubted(&self, key: Address) -> bool {
        self.holders
            .get(&key)
            .into_iter()
            .chain(self.givers.get(&key))
            .any(|it| self.doubted.contains(it))
    }

    /// Ends a release. What it brought back must excuse nothing under the next one.
    pub(crate) fn end_release(&mut self) {
        self.is_first_release = false;
        self.brought_back.clear();
    }

    /// Doubts each of `rows` whose member gave up its address, if the record of that is gone.
    pub(crate) fn doubt_those_overwritten(&mut self, rows: &BTreeMap<Person, Member>) {
        for (person, Member { address, .. }) in rows {
            if self.givers.get(address).is_some_and(|last| last != person)
                || self.brought_back.contains(address)
            {
                self.doubted.insert(*person);
            }
        }
    }

    /// Takes a member out and puts them back, as an import does that is abandoned.
    pub(crate) fn pass_through(&mut self, id: &str) {
        let person = self.with_id(id).unwrap();
        self.displaced.remove(&self.members[&person].address);
        self.givers.insert(self.members[&person].address, person);
    }

    /// Whether a key that someone once gave up is now another's than `owner`'s.
    pub(crate) fn has_changed_hands(&self, key: Address, owner: Option<Person>) -> bool {
        self.givers.contains_key(&key) && self.owner_of(key).is_some_and(|now| Some(now) != owner)
    }

    /// The member who has this key, or who left the register with it.
    pub(crate) fn owner_of(&self, key: Address) -> Option<Person> {
        let person = *self.holders.get(&key)?;
        let row = self.members.get(&person).or_else(|| self.leavers.get(&person))?;
        (row.address == key).then_some(person)
    }

    /// For whom a key may vote: its owner first, and then whoever left the register with it, latest first.
    pub(crate) fn voters(&self, key: Address) -> impl Iterator<Item = Person> + use<> {
        let left_with_it =
            |person: &Person| self.leavers.get(person).is_some_and(|it| it.address == key);
        let earlier = self.exits.iter().rev().filter(|_| !self.retired.contains_key(&key));
        let leavers =
            self.givers.get(&key).into_iter().chain(earlier).copied().filter(left_with_it);
        self.owner_of(key).into_iter().chain(Vec::from_iter(leavers))
    }

    /// Whether the move was made. Only a move that says so goes back to a retired address.
    pub(crate) fn relocate(&mut self, id: &str, to: Address, goes_back: bool) -> bool {
        let Some(person) = self.with_id(id) else { return false };
        let from = self.members[&person].address;
        let is_taken = self.members.values().any(|member| member.address == to);
        let is_barred =
            self.retired.contains_key(&to) && !(goes_back && self.holders[&to] == person);
        let is_refused = !self.is_earlier_release && (goes_back || self.owner_of(to).is_some());
        if from != to && !is_taken && !is_barred && !is_refused {
            self.force_move(id, to);
        }
        self.members[&person].address == to
    }

    /// A move that was made, whether or not it should have been.
    pub(crate) fn force_move(&mut self, id: &str, to: Address) {
        let person = self.with_id(id).unwrap();
        let from = self.members[&person].address;
        if from != to {
            let goes_back = self.retired.remove(&to).is_some();
            self.brought_back.extend(goes_back.then_some(to));
            self.retired.insert(from, Retired::ByMove);
            self.givers.insert(from, person);
            self.displaced.remove(&from);
            self.successors.extend((!self.is_earlier_release).then_some((from, (person, to))));
            self.seat(person, Member { address: to, ..self.members[&person].clone() });
        }
    }

    pub(crate) fn refuses(&self, sheet: &[Member], restores: bool) -> bool {
        sheet.iter().any(|row| match self.retired.get(&row.address) {
            Some(how) => *how == Retired::ByMove || !restores,
            None => self.is_lost_key(row) && !restores,
        })
    }

    /// Whether the row moves an id to the address with which that id once left.
    fn is_lost_key(&self, row: &Member) -> bool {
        let leaver = self.owner_of(row.address).and_then(|person| self.leavers.get(&person));
        leaver.is_some_and(|leaver| leaver.id == row.id) && self.with_id(&row.id).is_some()
    }

    pub(crate) fn import(&mut self, sheet: &[Member]) {
        let listed: BTreeMap<_, _> = sheet.iter().map(|row| (row.address, &row.id)).collect();
        let mut known: BTreeMap<_, _> =
            self.members.iter().map(|(&person, old)| (old.id.clone(), person)).collect();
        for id in sheet.iter().flat_map(|row| self.renumbered_from(row, sheet)) {
            known.remove(&id);
        }
        let staying: BTreeSet<_> = sheet.iter().filter_map(|row| known.get(&row.id)).collect();
        for (person, old) in std::mem::take(&mut self.members) {
            if listed.get(&old.address) != Some(&&old.id) {
                self.givers.insert(old.address, person);
                self.displaced.remove(&old.address);
                self.doubted
                    .extend((self.is_first_release && staying.contains(&person)).then_some(person));
            }
            if !staying.contains(&person) {
                self.last_with_id.insert(old.id.clone(), person);
                self.leavers.insert(person, old);
                self.exits.push(person);
            } else if !listed.contains_key(&old.address) {
                self.retired.insert(old.address, Retired::ByImport);
            }
        }
        for (address, person) in self.givers.iter().filter(|_| self.is_first_release) {
            let is_back =
                |it: &Member| it.address == *address && sheet.iter().any(|row| row.id == it.id);
            if self.leavers.get(person).is_some_and(is_back) && !listed.contains_key(address) {
                self.retired.entry(*address).or_insert(Retired::ByImport);
            }
        }
        for row in sheet {
            let returning = self.owner_of(row.address).filter(|it| self.leavers.contains_key(it));
            let left_so = |it: &Person| {
                self.leavers
                    .get(it)
                    .is_some_and(|it| (&it.id, it.address) == (&row.id, row.address))
            };
            let returning = returning.or(self.last_with_id.get(&row.id).copied().filter(left_so));
            // The first release knew no better than that an id at an address of its own is the same member.
            let had_both = |it: &Person| {
                self.is_first_release && self.leavers.get(it).is_some_and(|it| it.id == row.id)
            };
            let returning = returning.or(self.holder_of(row.address).filter(had_both));
            let person = known.get(&row.id).copied().or(returning).unwrap_or(self.people);
            self.people = self.people.max(person + 1);
            self.brought_back.extend(self.retired.remove(&row.address).map(|_| row.address));
            self.seat(person, row.clone());
        }
    }

    /// The ids that pass to other members, on the chain that `first` begins if its id is new.
    fn renumbered_from(&self, first: &Member, sheet: &[Member]) -> Vec<String> {
        let (mut ids, mut row) = (Vec::new(), first);
        let is_new = self
            .owner_of(first.address)
            .is_some_and(|it| self.members.get(&it).is_some_and(|it| it.id != first.id))
            && self.with_id(&first.id).is_none();
        while let Some(person) = self.owner_of(row.address).filter(|_| is_new) {
            let id = self.members.get(&person).map(|member| &member.id);
            let Some(next) = sheet.iter().find(|row| Some(&row.id) == id) else { return ids };
            ids.push(next.id.clone());
            row = next;
        }
        Vec::new()
    }

    fn seat(&mut self, person: Person, row: Member) {
        if self.is_first_release {
            let shares_an_id =
                |(other, id): &&(Person, String)| (*other == person) != (*id == row.id);
            let twins = self.ids.iter().filter(shares_an_id).map(|(other, _)| *other);
            let earlier = self.holder_of(row.address).filter(|&other| other != person);
            let others: Vec<_> = twins.chain(earlier).collect();
            self.doubted.extend(others.into_iter().flat_map(|other| [other, person]));
        }
        self.leavers.remove(&person);
        self.ids.insert((person, row.id.clone()));
        self.holders.insert(row.address, person);
        self.claims.entry(row.address).or_default().push(person);
        self.members.insert(person, row);
    }
}
