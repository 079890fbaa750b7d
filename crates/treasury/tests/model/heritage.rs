//! Stories of the register alone, told under each release in turn, with ids that are corrected and
//! used again. Afterwards nobody has another's row, unless the first release recorded their
//! story as one in which it is theirs, and only someone in doubt lacks their own.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_treasury::{
    Ballot, Cause, Change, ImportPlan, Member, Payment, Replaced, Standing, StatementLine, Who,
};
use marrowgate_types::{Address, Amount, Call, Rules, Units};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::{ANN, Chain, half_load, member, released, yes_or_no};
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
    /// Each id and address that someone has had together.
    seats: BTreeSet<(Person, String, Address)>,
    /// Each id that the first release moved, and from where.
    moves: BTreeSet<(String, Address)>,
    /// How many rolls were kept before the last import that an earlier release began.
    rolls_before_an_import: usize,
    is_upgraded: bool,
    log: Vec<String>,
}

impl Story {
    fn new() -> Self {
        let sheet = [1, 2, 3].map(|n| member(&format!("m{n}"), Address([n; 32]), n.into()));
        let mut register = Register::default();
        register.is_first_release = true;
        register.import(&sheet);
        let (chain, rng) = (released(&sheet), ChaCha8Rng::seed_from_u64(0));
        let (rolls, seats, moves, rolls_before_an_import, is_upgraded, log) = Default::default();
        let mut story = Self {
            chain,
            register,
            rng,
            keys: 3,
            rolls,
            seats,
            moves,
            rolls_before_an_import,
            is_upgraded,
            log,
        };
        story.keep_a_roll();
        story.note_seats();
        story
    }

    fn keep_a_roll(&mut self) {
        let (id, treasury) = (self.rolls.len().to_string(), self.chain.treasury);
        self.chain.done::<Payment>(ANN, treasury.dividend(&id, Amount(1_000), IDS.into()));
        self.chain.done::<Ballot>(ANN, treasury.open_ballot(&id, &yes_or_no(None)));
        self.rolls.push(self.register.members.clone());
        self.log.push(format!("roll {id}"));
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
        let members = self.register.members.iter();
        self.seats.extend(members.map(|(&person, it)| (person, it.id.clone(), it.address)));
    }

    fn relocate(&mut self) {
        let row = self.register.members.values().choose(&mut self.rng).unwrap().clone();
        let (id, address) = (row.id, self.new_key());
        self.log.push(format!("move {id} to {}", self.keys));
        self.moves.extend(self.register.is_first_release.then(|| (id.clone(), row.address)));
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
        self.load(&sheet);
    }

    /// Takes a member out, and leaves the register half loaded, perhaps until the next release.
    fn abandon_an_import(&mut self) {
        let id = self.register.members.values().choose(&mut self.rng).unwrap().id.clone();
        self.log.push(format!("half an import takes out {id}"));
        self.register.pass_through(&id);
        self.half_load([vec![Change::Remove { id }], Vec::new()]);
    }

    fn half_load(&mut self, halves: [Vec<Change>; 2]) -> Call {
        if !self.is_upgraded {
            self.rolls_before_an_import = self.rolls.len();
        }
        half_load(&mut self.chain, halves)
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
        let Ok(plan) = ImportPlan::between(&read, sheet, Replaced::Refuse) else { return };
        let chunks = plan.removals().chain(plan.additions());
        let changes = chunks.flat_map(|chunk| chunk.changes).map(|change| match change {
            Change::Leave { id } if is_first => Change::Remove { id },
            change => change,
        });
        let rest = self.half_load([Vec::new(), changes.collect()]);
        self.chain.run::<()>(ANN, Call { max_units: Units(2_000), ..rest });
        let rows = sheet.iter().map(|row| format!("{}@{}", row.id, row.address.0[0]));
        self.log.push(format!("import {}", Vec::from_iter(rows).join(" ")));
        self.register.import(sheet);
    }

    fn go_on_under(&mut self, rules: Rules) {
        self.log.push(format!("{rules:?}"));
        self.chain.sandbox.go_on_under(rules);
        self.chain.sandbox.block();
        (self.register.is_first_release, self.is_upgraded) = (false, rules == Rules::CURRENT);
    }

    /// The row of `member` in each roll, which the ballot must show as the dividend does, and whether
    /// they can vote. Only one whose id the first release moved from that row, with an import after the
    /// roll, may be refused.
    fn rows(&self, member: &Member) -> Vec<(Option<Member>, bool)> {
        let (Chain { treasury, sandbox }, who) = (&self.chain, &Who::Id(member.id.clone()));
        let lines: Vec<StatementLine> = self.chain.view(treasury.fund, "statement", (who, 0u32));
        let row = |(number, line): (usize, StatementLine)| {
            let standing: Option<Standing> =
                self.chain.view(treasury.ballots, "standing", (&line.dividend.order.id, who));
            let (row, seat) = (line.row.map(|it| it.member), standing.map(|it| it.member));
            let is_doubted = number < self.rolls_before_an_import
                && row.as_ref().is_some_and(|it| self.moves.contains(&(it.id.clone(), it.address)));
            assert_eq!(seat, row, "{:#?}", self.log);
            let vote = treasury.vote(&line.dividend.order.id, 0);
            let votes = row.is_some()
                && sandbox.state().simulate(member.address, &vote).unwrap().result.is_ok();
            assert!(votes || row.is_none() || is_doubted, "{row:?}: {:#?}", self.log);
            (row, votes)
        };
        lines.into_iter().enumerate().map(row).collect()
    }

    /// Whether `person` was given a key of the member whose row this is in `roll`, or, unless it
    /// `votes`, their id after the first release had moved it from the row. That kept no record of
    /// whoever came between.
    fn is_recorded_as_theirs(
        &self,
        person: Person,
        row: &Member,
        roll: usize,
        votes: bool,
    ) -> bool {
        let (owner, _) = self.rolls[roll].iter().find(|(_, it)| *it == row).unwrap();
        let seats_of = |person| self.seats.iter().filter(move |seat| seat.0 == person);
        let was_moved = self.moves.contains(&(row.id.clone(), row.address));
        seats_of(person).any(|(_, id, key)| {
            seats_of(*owner).any(|seat| seat.2 == *key) || (*id == row.id && was_moved && !votes)
        })
    }

    fn check(&mut self) -> Result<(), String> {
        self.undo_an_abandoned_import();
        for (person, member @ Member { id, .. }) in &self.register.members {
            for (number, (found, votes)) in self.rows(member).into_iter().enumerate() {
                let right = self.rolls[number].get(person);
                let is_excused = self.register.doubted.contains(person)
                    && found
                        .as_ref()
                        .is_none_or(|row| self.is_recorded_as_theirs(*person, row, number, votes));
                if found.as_ref() != right && !is_excused {
                    let row = |it: &Member| format!("{}@{}", it.id, it.address.0[0]);
                    let (found, right) = (found.as_ref().map(row), right.map(row));
                    let story = self.log.join("; ");
                    return Err(format!("{story}: {id} has {found:?} in {number}, not {right:?}"));
                }
            }
        }
        Ok(())
    }
}

#[test]
fn nobody_has_anothers_row_whichever_release_changed_the_register() {
    let beginning = Story::new();
    let tell = |seed| {
        let mut story = Story { rng: ChaCha8Rng::seed_from_u64(seed), ..beginning.clone() };
        story.steps(8);
        if seed % 3 > 0 {
            let handed_on = story.register.members.clone();
            story.go_on_under(Rules::SECOND);
            story.steps(4);
            story.register.doubt_those_overwritten(&handed_on);
        }
        story.go_on_under(Rules::CURRENT);
        story.check().and_then(|()| {
            story.steps(3);
            story.check()
        })
    };
    let seeds = crate::seeds(0..3_000).into_par_iter();
    let faults = seeds.filter_map(|seed| Some(format!("seed {seed}: {}", tell(seed).err()?)));
    let mut faults: Vec<_> = faults.collect();
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} stories:\n{}", faults.len(), faults.join("\n"));
}
