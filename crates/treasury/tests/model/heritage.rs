//! Stories of the register alone, told under each release in turn, with ids that are corrected and
//! used again. Afterwards each answer is right or unknown, and right once the officers have linked
//! what was unknown.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_treasury::{
    Ballot, Cause, Change, ImportPlan, Member, Payment, Standing, StatementLine, Who,
};
use marrowgate_types::{Address, Amount, Call, Rules, Units};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::{ANN, Chain, Import, correct, half_load, member, released, rename, yes_or_no};
use crate::register::{Person, Register};

const IDS: u8 = 5;

#[derive(Clone)]
struct Story {
    chain: Chain,
    register: Register,
    rng: ChaCha8Rng,
    /// The last address that was made up.
    keys: u8,
    /// The members at each dividend, and at the ballot that has its number.
    rolls: Vec<BTreeMap<Person, Member>>,
    /// The register's revision at each.
    revisions: Vec<u64>,
    /// Each id and address that someone had together under the first release.
    seats: BTreeSet<(Person, String, Address)>,
    log: Vec<String>,
}

impl Story {
    fn new() -> Self {
        let sheet = [1, 2, 3].map(|n| member(&format!("m{n}"), Address([n; 32]), n.into()));
        let mut register = Register::default();
        (register.is_first_release, register.is_earlier_release) = (true, true);
        register.import(&sheet);
        let (chain, rng) = (released(&sheet), ChaCha8Rng::seed_from_u64(0));
        let (rolls, revisions, seats, log) = Default::default();
        let mut story = Self { chain, register, rng, keys: 3, rolls, revisions, seats, log };
        story.keep_a_roll();
        story.note_seats();
        story
    }

    fn keep_a_roll(&mut self) {
        let (id, treasury) = (self.rolls.len().to_string(), self.chain.treasury);
        self.chain.done::<Payment>(ANN, treasury.dividend(&id, Amount(1_000), IDS.into()));
        self.chain.done::<Ballot>(ANN, treasury.open_ballot(&id, &yes_or_no(None)));
        self.rolls.push(self.register.members.clone());
        self.revisions.push(self.chain.summary().revision);
        self.log.push(format!("roll {id}"));
    }

    /// How many rolls hold the register as the first release wrote it, which ended at `revision`.
    fn undated_rolls(&self, revision: u64) -> usize {
        self.revisions.iter().filter(|&&kept| kept <= revision).count()
    }

    fn new_key(&mut self) -> Address {
        self.keys += 1;
        Address([self.keys; 32])
    }

    fn steps(&mut self, most: u8) {
        for _ in 0..self.rng.random_range(0..=most) {
            self.undo_an_abandoned_import();
            match self.rng.random_range(0..11) {
                10 => self.abandon_an_import(),
                0 => self.keep_a_roll(),
                1..=4 => self.relocate(),
                _ => self.import(),
            }
            self.note_seats();
        }
    }

    fn note_seats(&mut self) {
        let members = self.register.members.iter().filter(|_| self.register.is_first_release);
        self.seats.extend(members.map(|(&person, it)| (person, it.id.clone(), it.address)));
    }

    fn relocate(&mut self) {
        let row = self.register.members.values().choose(&mut self.rng).unwrap().clone();
        let (id, address) = (row.id, self.new_key());
        self.log.push(format!("move {id} to {}", self.keys));
        assert!(self.register.relocate(&id, address, false));
        self.chain.amend(&[Change::Move { id, address }]);
    }

    fn import(&mut self) {
        let mut sheet = Vec::from_iter(self.register.members.values().cloned());
        let (id, address) = (format!("m{}", self.rng.random_range(0..IDS)), self.new_key());
        let is_new = sheet.iter().all(|row| row.id != id);
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..sheet.len()));
        match self.rng.random_range(0..8) {
            0..=2 if is_new => sheet[one].id = id,
            0..=4 if is_new => sheet.push(Member { id, address, shares: self.keys.into() }),
            5 if sheet.len() > 1 => _ = sheet.remove(one),
            6 => sheet[one].address = address,
            7 if one != other => {
                (sheet[one].address, sheet[other].address) =
                    (sheet[other].address, sheet[one].address);
            }
            _ => return,
        }
        if self.register.is_earlier_release { self.load(&sheet) } else { self.state(&sheet) }
    }

    /// The same under the present release, in which the board states each change of an id or an address.
    fn state(&mut self, sheet: &[Member]) {
        let rows = self
            .register
            .members
            .values()
            .zip(sheet)
            .filter(|_| sheet.len() == self.register.members.len());
        let change = |(old, new): (&Member, &Member)| match old.id == new.id {
            true => correct(&old.id, new.address),
            false => rename(&old.id, &new.id),
        };
        let changes = Vec::from_iter(rows.filter(|(old, new)| old != new).map(change));
        if changes.is_empty() {
            return self.load(sheet);
        }
        self.log.push(format!("{changes:?}"));
        self.chain.amend(&changes);
        assert!(self.register.restate(&changes));
    }

    /// Takes a member out, and leaves the register half loaded, perhaps until the next release.
    fn abandon_an_import(&mut self) {
        let id = self.register.members.values().choose(&mut self.rng).unwrap().id.clone();
        self.log.push(format!("half an import takes out {id}"));
        self.register.pass_through(&id);
        half_load(&mut self.chain, [vec![Change::Remove { id }], Vec::new()]);
    }

    fn undo_an_abandoned_import(&mut self) {
        if self.chain.summary().unfinished_import().is_some() {
            self.load(&Vec::from_iter(self.register.members.values().cloned()));
        }
    }

    fn load(&mut self, sheet: &[Member]) {
        let is_first = self.register.is_first_release;
        let mut read = self.chain.register();
        for left in read.former.iter_mut().filter(|it| is_first && it.cause == Cause::Left) {
            left.cause = Cause::Removed;
        }
        let import = match self.register.is_earlier_release {
            true => Import::released(&read, sheet, false),
            false => ImportPlan::between(&read, sheet).ok().map(|it| Import::of(&it)),
        };
        let Some(import) = import else { return };
        let changes = import.changes().cloned().map(|change| match change {
            Change::Leave { id } if is_first => Change::Remove { id },
            change => change,
        });
        let rest = half_load(&mut self.chain, [Vec::new(), changes.collect()]);
        self.chain.run::<()>(ANN, Call { max_units: Units(2_000), ..rest });
        let rows = sheet.iter().map(|row| format!("{}@{}", row.id, row.address.0[0]));
        self.log.push(format!("import {}", Vec::from_iter(rows).join(" ")));
        self.register.import(sheet);
    }

    fn go_on_under(&mut self, rules: Rules) {
        self.log.push(format!("{rules:?}"));
        self.chain.sandbox.go_on_under(rules);
        self.chain.sandbox.block();
        self.register.end_release();
        self.register.is_earlier_release = rules != Rules::CURRENT;
    }

    /// The row of `member` in each roll, unless it is unknown. The ballot must show it as the dividend
    /// does, and take their vote if they have one.
    fn rows(&self, member: &Member) -> Vec<Option<Option<Member>>> {
        let (Chain { treasury, sandbox }, who) = (&self.chain, &Who::Id(member.id.clone()));
        let lines: Vec<StatementLine> = self.chain.view(treasury.fund, "statement", (who, 0u32));
        let row = |StatementLine { dividend, row, is_unknown }| {
            let (id, row) = (&dividend.order.id, row.map(|it| it.member));
            let standing: Option<Standing> =
                self.chain.view(treasury.ballots, "standing", (id, who));
            let says_unknown = self.chain.view(treasury.ballots, "standing_is_unknown", (id, who));
            let shown = (standing.map(|it| it.member), says_unknown);
            assert_eq!(shown, (row.clone(), is_unknown), "{:#?}", self.log);
            let vote =
                sandbox.state().simulate(member.address, &treasury.vote(id, 0)).unwrap().result;
            let is_refused_as_unknown =
                vote.as_ref().is_err_and(|it| it.to_string().contains("unknown"));
            assert!(vote.is_ok() || row.is_none(), "{row:?}: {:#?}", self.log);
            assert_eq!(is_refused_as_unknown, is_unknown, "{member:?} in {id}: {:#?}", self.log);
            (!is_unknown).then_some(row)
        };
        lines.into_iter().map(row).collect()
    }

    /// Demands the right row, or in the first `undated` rolls an unknown one. Returns a link for each
    /// of those that exists.
    fn check(&mut self, undated: usize) -> Result<Vec<Change>, String> {
        self.undo_an_abandoned_import();
        let mut links = Vec::new();
        for (person, member @ Member { id, .. }) in &self.register.members {
            for (number, found) in self.rows(member).into_iter().enumerate() {
                let right = self.rolls[number].get(person);
                // The first release knew a member by nothing more than their id and address.
                let has_had =
                    |row: &Member| self.seats.contains(&(*person, row.id.clone(), row.address));
                // Nothing is in doubt about a member who kept both, and shared neither.
                let is_plain = !self.register.doubted.contains(person)
                    && right.is_some_and(|row| {
                        let touches = |(who, id, address): &&(Person, String, Address)| {
                            who == person || *id == row.id || *address == row.address
                        };
                        self.seats.iter().filter(touches).count() == 1
                    });
                match found {
                    None if number < undated && !is_plain => {
                        links.extend(right.map(|row| Change::Link {
                            id: Some(id.clone()),
                            old_id: row.id.clone(),
                            old_address: row.address,
                        }))
                    }
                    Some(found) if found.as_ref() == right => {}
                    Some(Some(row)) if number < undated && has_had(&row) => {}
                    _ => {
                        let story = self.log.join("; ");
                        return Err(format!(
                            "{story}: {id} has {found:?} in {number}, not {right:?}"
                        ));
                    }
                }
            }
        }
        Ok(links)
    }
}

#[test]
fn nobody_has_anothers_row_whichever_release_changed_the_register() {
    let beginning = Story::new();
    let tell = |seed| {
        let mut story = Story { rng: ChaCha8Rng::seed_from_u64(seed), ..beginning.clone() };
        story.steps(8);
        let revision = story.chain.summary().revision;
        let between = [(Rules::SECOND, seed % 3 > 0), (Rules::THIRD, seed % 2 > 0)];
        for (rules, _) in between.into_iter().filter(|(_, runs)| *runs) {
            let handed_on = story.register.members.clone();
            story.go_on_under(rules);
            story.steps(4);
            if rules == Rules::SECOND {
                story.register.doubt_those_overwritten(&handed_on);
            }
        }
        story.go_on_under(Rules::CURRENT);
        story.check(story.undated_rolls(revision))?;
        story.steps(3);
        let undated = story.undated_rolls(revision);
        // A link can take a row from its twin, whose own is then unknown in turn.
        for _ in 0..2 {
            for link in story.check(undated)? {
                story.log.push(format!("{link:?}"));
                story.chain.amend(&[link]);
            }
        }
        match story.check(undated)?.first() {
            Some(link) => Err(format!("{}: {link:?} did nothing", story.log.join("; "))),
            None => Ok(()),
        }
    };
    let seeds = crate::seeds(0..3_000).into_par_iter();
    let faults = seeds.filter_map(|seed| Some(format!("seed {seed}: {}", tell(seed).err()?)));
    let mut faults: Vec<_> = faults.collect();
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} stories:\n{}", faults.len(), faults.join("\n"));
}
