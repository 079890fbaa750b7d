//! Stories of people who own keys and vote, and of an office that means well and slips.
//!
//! Nothing here knows a rule of the contracts. It knows who has each key and what each person wants, and demands:
//!
//! - no key ever counts for two members, whatever the office has said;
//! - the office can take back every slip, as the manual says;
//! - after that each row has the last vote that its own member cast for it, and nobody else's;
//! - while no slip stands, everyone can vote with their key, and no thief with a lost one.

use std::collections::BTreeSet;

use marrowgate_treasury::{
    Ballot, Change, Identity, ImportPlan, Payee, Question, Standing, Tally, Who,
};
use marrowgate_types::{Address, Amount};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::*;

const PEOPLE: usize = 4;
/// Each vote of a story is for a choice of its own, so the tally shows which counted.
const VOTES: usize = 16;

#[derive(Default)]
struct Person {
    /// They have lost all but the last.
    keys: Vec<Address>,
    /// The last vote that they cast and that was shown to them as their own row's.
    wish: Option<usize>,
}

struct Town {
    chain: Chain,
    rng: ChaCha8Rng,
    people: [Person; PEOPLE],
    /// The key of each vote that was taken.
    votes: Vec<Address>,
    addresses: u8,
    is_wrong: bool,
    /// The keys that the office has denied to their owners, or left with others as theirs.
    misstated: BTreeSet<Address>,
    story: Vec<String>,
}

fn id(person: usize) -> String {
    format!("m{person}")
}

impl Town {
    fn new(chain: Chain, seed: u64) -> Self {
        let (rng, is_wrong) = (ChaCha8Rng::seed_from_u64(seed), seed % 4 == 1);
        let (people, votes, misstated, story) = Default::default();
        let mut town = Self { chain, rng, people, votes, addresses: 0, is_wrong, misstated, story };
        (0..PEOPLE).for_each(|at| _ = town.new_key(at));
        let swapped = |at: usize| if is_wrong && at < 2 { 1 - at } else { at };
        let sheet =
            Vec::from_iter((0..PEOPLE).map(|at| member(&id(at), town.key(swapped(at)), 1 << at)));
        town.chain.import(&ImportPlan::first(&sheet).unwrap());
        let choices = (0..VOTES).map(|it| format!("choice {it}")).collect();
        let question = Question { choices, ..yes_or_no(None) };
        town.chain.done::<Ballot>(ANN, town.chain.treasury.open_ballot("b", &question));
        town
    }

    fn unused_address(&mut self) -> Address {
        self.addresses += 1;
        let mut address = Address([0x70; 32]);
        address.0[0] = self.addresses;
        address
    }

    fn new_key(&mut self, person: usize) -> Address {
        let key = self.unused_address();
        self.chain.sandbox.fund(key, Amount(1 << 50));
        self.people[person].keys.push(key);
        key
    }

    fn key(&self, person: usize) -> Address {
        *self.people[person].keys.last().unwrap()
    }

    fn owner(&self, key: Address) -> Option<usize> {
        self.people.iter().position(|it| it.keys.contains(&key))
    }

    fn identity(&self, person: usize) -> Identity {
        let register = self.chain.treasury.register;
        self.chain.view::<Option<Identity>>(register, "identity", Who::Id(id(person))).unwrap()
    }

    fn row(&self, person: usize) -> Option<Address> {
        self.identity(person).member.map(|it| it.address)
    }

    /// Where the register says that a member or a leaver is paid.
    fn paid_at(&self, person: usize) -> Option<Address> {
        let input = (None::<marrowgate_treasury::Order>, [id(person)].to_vec());
        let (_, payees): (u64, Vec<Payee>) =
            self.chain.view(self.chain.treasury.fund, "payees", input);
        if let Payee::At(address) = payees[0] { Some(address) } else { None }
    }

    /// The office says something, and notes what of it is false. The register may refuse.
    fn says(&mut self, changes: &[Change]) -> Result<(), String> {
        let rows = [0, 1, 2, 3].map(|it| self.row(it));
        let receipt = self.chain.call(ANN, self.chain.treasury.amend(changes));
        receipt.failure().map_or(Ok(()), |why| Err(format!("{changes:?} is refused: {why}")))?;
        self.story.push(format!("{changes:?}"));
        for change in changes {
            let (Change::Move { id: named, .. }
            | Change::Correct { id: named, .. }
            | Change::Lose { id: named, .. }
            | Change::Remove { id: named }) = change
            else {
                continue;
            };
            let person = (0..PEOPLE).find(|&it| id(it) == *named).unwrap();
            let (key, is_theirs) = match change {
                Change::Lose { address, .. } => (Some(*address), true),
                _ => (rows[person], !matches!(change, Change::Correct { .. })),
            };
            self.misstated.extend(key.filter(|&it| (self.owner(it) == Some(person)) != is_theirs));
        }
        Ok(())
    }

    #[track_caller]
    fn rightly_says(&mut self, changes: &[Change]) {
        self.says(changes).unwrap();
    }

    fn slips(&mut self, changes: &[Change]) {
        self.is_wrong |= self.says(changes).is_ok();
    }

    fn step(&mut self, may_slip: bool) {
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..PEOPLE));
        let others_key = *self.people[other].keys.choose(&mut self.rng).unwrap();
        let slips = may_slip && one != other;
        match (self.rng.random_range(0..20), self.row(one), self.row(other)) {
            (0..=1, Some(_), _) => {
                let new = self.new_key(one);
                self.rightly_says(&[rekey(&id(one), new)]);
            }
            (2, Some(_), Some(_)) if slips => {
                let new = self.new_key(other);
                self.slips(&[rekey(&id(one), new)]);
            }
            (3, Some(own), Some(row)) if slips => {
                self.slips(&[correct(&id(one), row), correct(&id(other), own)]);
            }
            (4..=5, Some(_), _) if slips => self.slips(&[correct(&id(one), others_key)]),
            (6, Some(_), _) if slips => {
                let typo = self.unused_address();
                self.slips(&[correct(&id(one), typo)]);
            }
            (7..=8, ..) if slips => self.slips(&[lose(&id(one), others_key)]),
            (9..=10, Some(_), _) => self.rightly_says(&[Change::Remove { id: id(one) }]),
            (9, None, _) => {
                self.repair();
                self.readmit(one);
            }
            (11..=12, ..) => self.repair(),
            (13, ..) => self.steal(one),
            _ => self.vote(one),
        }
    }

    /// Brings a leaver back, at the key that they hold.
    fn readmit(&mut self, person: usize) {
        let (paid_at, key) = (self.paid_at(person), self.key(person));
        let address = paid_at.unwrap_or_else(|| self.unused_address());
        let (number, member) = (self.identity(person).number, member(&id(person), address, 1));
        self.rightly_says(&[Change::Readmit { number, member }]);
        if address != key {
            let is_lost = self.owner(address) == Some(person);
            self.rightly_says(&[correct(&id(person), key)]);
            is_lost.then(|| self.rightly_says(&[lose(&id(person), address)]));
        }
        self.misstated.clear();
    }

    fn vote(&mut self, person: usize) {
        let (key, choice) = (self.key(person), self.votes.len());
        if choice == VOTES {
            return;
        }
        let shown: Option<Standing> =
            self.chain.view(self.chain.treasury.ballots, "standing", ("b", Who::Address(key)));
        let row = shown.map(|it| it.member.id);
        let receipt = self.chain.call(key, self.chain.next_vote(key, "b", choice as u8));
        assert_eq!(receipt.failure().is_none(), row.is_some(), "{receipt:?}");
        self.story.push(format!("{} votes {choice} with {key} for {row:?}", id(person)));
        self.votes.extend(row.as_ref().map(|_| key));
        if row == Some(id(person)) {
            self.people[person].wish = Some(choice);
        } else {
            let has_key = self.paid_at(person) == Some(key);
            assert!(self.is_wrong || !has_key, "{} cannot vote", id(person));
            assert!(self.is_wrong || row.is_none(), "{} votes for {row:?}", id(person));
        }
    }

    fn steal(&mut self, person: usize) {
        let key = self.people[person].keys[0];
        if !self.is_wrong && key != self.key(person) && self.paid_at(person) != Some(key) {
            let receipt = self.chain.call(key, self.chain.next_vote(key, "b", 0));
            assert!(receipt.failure().is_some(), "a thief has voted with {key}");
        }
    }

    /// The office learns the truth. It corrects the wrong rows, and names the owner of each misstated key.
    fn repair(&mut self) {
        if !std::mem::take(&mut self.is_wrong) {
            return;
        }
        let wrong = (0..PEOPLE).filter(|&it| self.row(it).is_some_and(|row| row != self.key(it)));
        let changes = Vec::from_iter(wrong.map(|it| correct(&id(it), self.key(it))));
        if !changes.is_empty() {
            self.rightly_says(&changes);
        }
        for key in std::mem::take(&mut self.misstated) {
            if let Some(owner) = self.owner(key).filter(|&it| self.paid_at(it) != Some(key)) {
                self.rightly_says(&[lose(&id(owner), key)]);
            }
        }
    }

    /// The vote that each row shows.
    fn counted(&self) -> [Option<usize>; PEOPLE] {
        [0, 1, 2, 3].map(|it| {
            let marks: Option<Vec<u16>> =
                self.chain.view(self.chain.treasury.ballots, "marks", ("b", Who::Id(id(it))));
            marks.map(|it| it[0].into())
        })
    }

    fn check(&self) {
        let counted = self.counted();
        let keys = Vec::from_iter(counted.iter().flatten().map(|&it| self.votes[it]));
        assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len(), "a key counts twice: {counted:?}");
        if !self.is_wrong {
            assert_eq!(counted, self.people.each_ref().map(|it| it.wish), "a wrong vote counts");
        }
    }

    /// The tally is what the rows showed, whatever the office says after the ballot's end.
    fn check_the_tally(&mut self) {
        let mut shares = vec![0; VOTES];
        for (person, choice) in self.counted().into_iter().enumerate() {
            choice.into_iter().for_each(|it| shares[it] += 1 << person);
        }
        let (treasury, typo) = (self.chain.treasury, self.unused_address());
        self.chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
        self.repair();
        self.slips(&[correct(&id(0), typo)]);
        assert_eq!(self.chain.run::<Tally>(ANN, treasury.tally("b", 10_000)).shares, shares);
    }
}

#[test]
fn a_row_counts_its_own_members_last_vote_once_the_slips_are_undone_and_no_key_counts_twice() {
    let chain = Chain::empty();
    crate::seeds(0..240).into_par_iter().for_each(|seed| {
        let mut town = Town::new(chain.clone(), seed);
        let story = std::panic::AssertUnwindSafe(|| {
            for _ in 0..40 {
                town.step(!seed.is_multiple_of(8));
                town.check();
            }
            if seed.is_multiple_of(2) {
                town.repair();
                town.check();
            }
            town.check_the_tally();
        });
        if std::panic::catch_unwind(story).is_err() {
            panic!("in seed {seed}:\n{}", town.story.join("\n"));
        }
    });
}
