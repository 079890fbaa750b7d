//! Stories of people who own keys, and of an office that means well and slips.
//!
//! Nothing here knows a rule of the contracts. It knows who has each key and who asked for what, and demands:
//!
//! - a refund reaches the person who asked, once, unless the office has falsely called a key someone's lost one;
//! - once the slips are put right, it reaches the key that they hold now, as their dividends do;
//! - a thief gets nothing with a key that was reported lost, once the slips are put right;
//! - no late copy of a slip undoes its repair;
//! - a story without a slip needs no further step.

use marrowgate_treasury::{
    CashOut, CashOutTerms, Change, HAS_NO_OWNER, Identity, ImportPlan, Payment, RegisterAction,
    Summary, Traced, Who, returns_order,
};
use marrowgate_types::{Address, Amount, Call};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::*;

const PEOPLE: usize = 4;

struct Person {
    id: String,
    /// They have lost all but the last.
    keys: Vec<Address>,
    is_member: bool,
    /// The numbers of their cash-outs.
    asked: Vec<u64>,
}

impl Person {
    fn key(&self) -> Address {
        self.keys[self.keys.len() - 1]
    }
}

struct Town {
    chain: Chain,
    rng: ChaCha8Rng,
    people: Vec<Person>,
    /// The number of each cash-out that is not refunded, with who asked and by which key.
    open: Vec<(u64, usize, Address)>,
    covered: u64,
    may_slip: bool,
    is_wrong: bool,
    /// The keys that the office has called lost in the wrong person's name, or passed to another's.
    misstated: Vec<Address>,
    /// The keys that the office has rightly called lost.
    stolen: Vec<Address>,
    /// A second copy of each slip, as it was signed.
    copies: Vec<Call>,
    /// How many refunds were made at once, and how many needed the board's word.
    counts: [usize; 2],
}

impl Town {
    fn new(mut chain: Chain, seed: u64) -> Self {
        let person = |at| Person {
            id: format!("m{at}"),
            keys: vec![key(&mut chain, at, 0)],
            is_member: true,
            asked: Vec::new(),
        };
        let people = Vec::from_iter((0..PEOPLE).map(person));
        let (may_slip, is_wrong) = (!seed.is_multiple_of(4), seed % 4 == 1);
        let swapped = |at: usize| if is_wrong && at < 2 { 1 - at } else { at };
        let sheet = Vec::from_iter(
            (0..PEOPLE).map(|at| member(&people[at].id, people[swapped(at)].key(), 1 << at)),
        );
        chain.import(&ImportPlan::first(&sheet).unwrap());
        let (rng, (open, misstated, stolen, copies)) =
            (ChaCha8Rng::seed_from_u64(seed), Default::default());
        Self {
            chain,
            rng,
            people,
            open,
            covered: 0,
            may_slip,
            is_wrong,
            misstated,
            stolen,
            copies,
            counts: [0; 2],
        }
    }

    fn owner(&self, key: Address) -> usize {
        self.people.iter().position(|it| it.keys.contains(&key)).unwrap()
    }

    fn row(&self, person: usize) -> Option<Address> {
        self.chain
            .members()
            .into_iter()
            .find(|it| it.id == self.people[person].id)
            .map(|it| it.address)
    }

    fn tries(&mut self, changes: &[Change]) -> bool {
        self.chain.call(ANN, self.chain.treasury.amend(changes)).failure().is_none()
    }

    /// The office states something false, if the register lets it.
    fn slip(&mut self, changes: &[Change]) -> bool {
        let copy = self.chain.bound(self.chain.treasury.amend(changes));
        let is_made = self.tries(changes);
        self.copies.extend(is_made.then_some(copy));
        self.is_wrong |= is_made;
        is_made
    }

    fn step(&mut self) {
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..PEOPLE));
        let (id, others_id) = (self.people[one].id.clone(), self.people[other].id.clone());
        let slips = self.may_slip && one != other;
        match (self.rng.random_range(0..16), self.row(one), self.row(other)) {
            (0..=2, Some(row), _) => self.lose_key(one, one, row),
            (3, Some(_), Some(row)) if slips => self.lose_key(one, other, row),
            (4, Some(own), Some(row)) if slips => {
                _ = self.slip(&[correct(&id, row), correct(&others_id, own)])
            }
            (5, Some(_), _) if slips => {
                let keys = &self.people[other].keys;
                let key = keys[self.rng.random_range(0..keys.len())];
                self.slip(&[correct(&id, key)]);
            }
            (6, Some(_), _) if slips => {
                let lost = self.people[other].keys[0];
                if self.slip(&[lose(&id, lost)]) {
                    self.misstated.push(lost);
                }
            }
            (7, Some(_), _) => {
                self.people[one].id += "x";
                self.chain.amend(&[rename(&id, &self.people[one].id.clone())]);
            }
            (8, row, _) => self.leave_or_return(one, row.is_some()),
            (9..=12, ..) => self.ask(one),
            (13, ..) => self.repair(),
            _ => self.refund(),
        }
    }

    /// A person loses their key, and the office gives their new one to the member `named`, who is at `row`.
    fn lose_key(&mut self, person: usize, named: usize, row: Address) {
        let new = key(&mut self.chain, person, self.people[person].keys.len());
        self.people[person].keys.push(new);
        let change = [rekey(&self.people[named].id, new)];
        if named == person && self.owner(row) == person {
            self.chain.amend(&change);
            self.stolen.push(row);
        } else {
            assert!(self.slip(&change));
            self.misstated.push(row);
        }
    }

    fn leave_or_return(&mut self, person: usize, leaves: bool) {
        self.repair();
        let (id, address) = (self.people[person].id.clone(), self.people[person].key());
        let known: Option<Identity> =
            self.chain.view(self.chain.treasury.register, "identity", Who::Id(id.clone()));
        self.people[person].is_member = !leaves;
        self.chain.amend(&[match leaves {
            true => Change::Remove { id },
            false => Change::Readmit {
                number: known.unwrap().number,
                member: member(&id, address, 1 << person),
            },
        }]);
    }

    fn ask(&mut self, person: usize) {
        let key = self.people[person].key();
        let receipt = self.chain.call(key, self.chain.treasury.cash_out(Amount(5), "EUR"));
        if self.is_wrong && receipt.failure().is_some() {
            return;
        }
        self.open.push((output(&receipt), person, key));
        self.people[person].asked.push(output(&receipt));
    }

    /// The office learns the truth, and takes back each false thing that it has said.
    fn repair(&mut self) {
        if !std::mem::take(&mut self.is_wrong) {
            return;
        }
        let wrong =
            (0..PEOPLE).filter(|&it| self.row(it).is_some_and(|row| row != self.people[it].key()));
        let changes =
            Vec::from_iter(wrong.map(|it| correct(&self.people[it].id, self.people[it].key())));
        if !changes.is_empty() {
            self.chain.amend(&changes);
        }
        // A slip may have taken a leaver's address for good. They are then put on the books again, and leave.
        for at in (0..PEOPLE).filter(|&it| !self.people[it].is_member).collect::<Vec<_>>() {
            let (id, key, register) =
                (self.people[at].id.clone(), self.people[at].key(), self.chain.treasury.register);
            let known =
                |who| self.chain.view::<Option<Identity>>(register, "identity", who).unwrap();
            let (number, last) = (known(Who::Id(id.clone())).number, known(Who::Address(key)));
            if (last.number, last.left) != (number, Some(marrowgate_treasury::Cause::Left)) {
                let member = member(&id, Address([0x60 + at as u8; 32]), 0);
                self.chain.amend(&[
                    Change::Readmit { number, member },
                    correct(&id, key),
                    Change::Remove { id },
                ]);
            }
        }
        for key in std::mem::take(&mut self.misstated) {
            let owner = &self.people[self.owner(key)];
            if owner.key() != key {
                self.chain.amend(&[lose(&owner.id, key)]);
            }
        }
        let right = self.chain.register();
        for copy in self.copies.clone() {
            self.chain.call(ANN, copy);
        }
        assert_eq!(
            (self.chain.members(), self.chain.register().former),
            (right.members, right.former)
        );
    }

    /// What each key gains by a call of the office, or else why that fails.
    fn gains(&mut self, call: Call) -> Result<Vec<(Address, u128)>, String> {
        let keys = Vec::from_iter(self.people.iter().flat_map(|it| it.keys.clone()));
        let before = Vec::from_iter(keys.iter().map(|&it| self.chain.sandbox.balance(it)));
        if let Some(failure) = self.chain.call(ANN, call).failure() {
            return Err(failure.to_string());
        }
        let gain =
            |(key, before): (Address, Amount)| (key, (self.chain.sandbox.balance(key) - before).0);
        Ok(keys.into_iter().zip(before).map(gain).filter(|it| it.1 > 0).collect())
    }

    /// Cancels a cash-out, or else the bank returns it.
    fn refund(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let (number, person, from) = self.open.remove(self.rng.random_range(0..self.open.len()));
        let treasury = self.chain.treasury;
        if self.stolen.contains(&from) && !self.is_wrong {
            let theft = self.chain.call(from, treasury.cancel_cash_out(number));
            assert!(theft.failure().is_some(), "the stolen key {from} has taken a refund");
        }
        if number > self.covered && self.rng.random_bool(0.3) {
            self.chain
                .run::<()>(ANN, treasury.close_bank_run("r", self.covered + 1, number, [0; 32]));
            self.covered = number;
        }
        let returned = [self
            .chain
            .view::<Vec<Traced>>(treasury.fund, "cash_outs", Some(number - 1))
            .remove(0)
            .0];
        self.chain.run::<()>(ANN, treasury.note_returns(&returned));
        let credit =
            |name: &str| treasury.pay(&returns_order(&format!("{name}{number}"), &returned), 0);
        let call =
            if number > self.covered { treasury.cancel_cash_out(number) } else { credit("r") };
        let first = self.gains(call.clone());
        self.counts[usize::from(first.is_err())] += 1;
        let gains = first.or_else(|why| {
            assert!(self.may_slip && why.contains(HAS_NO_OWNER), "{why}");
            self.repair();
            if from != self.people[person].key() {
                self.chain.amend(&[lose(&self.people[person].id.clone(), from)]);
            }
            self.gains(call)
        });
        let [(to, 5)] = gains.as_ref().unwrap()[..] else { panic!("{gains:?}") };
        assert!(
            self.owner(to) == person || !self.misstated.is_empty(),
            "{to} got what {from} paid"
        );
        assert!(
            to == self.people[person].key() || self.is_wrong,
            "the lost key {to} got what {from} paid"
        );
        for again in [treasury.cancel_cash_out(number), credit("again")] {
            assert!(self.gains(again).is_err(), "cash-out {number} was refunded twice");
        }
    }

    /// Each member gets their dividend at the key that they hold, and no statement has another's cash-out.
    fn check_the_end(&mut self) {
        let (treasury, members) =
            (self.chain.treasury, (0..PEOPLE).filter(|&it| self.people[it].is_member));
        let due = Vec::from_iter(members.map(|at| (self.people[at].key(), 1u128 << at)));
        if !due.is_empty() {
            let sum = Amount(due.iter().map(|it| it.1).sum());
            assert_eq!(self.gains(treasury.dividend("d", sum, 9)), Ok(due));
            assert!(self.chain.view::<Option<Payment>>(treasury.fund, "payment", "d").is_some());
        }
        for Person { id, asked, .. } in &self.people {
            let shown: Vec<CashOut> =
                self.chain.view(treasury.fund, "cash_outs_of", (Who::Id(id.clone()), 0u32));
            let shown = Vec::from_iter(shown.iter().map(|it| it.number));
            assert!(
                shown == *asked || self.may_slip && shown.iter().all(|it| asked.contains(it)),
                "{id}: {shown:?}"
            );
        }
    }
}

fn key(chain: &mut Chain, person: usize, count: usize) -> Address {
    let mut key = Address([0x70 + person as u8; 32]);
    key.0[31] = count as u8;
    chain.sandbox.fund(key, Amount(1 << 50));
    key
}

#[test]
fn a_refund_reaches_whoever_really_asked_once_and_needs_a_further_step_only_after_a_slip() {
    let mut chain = Chain::empty();
    let terms = Some(CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) });
    let offer = RegisterAction::OfferCashOuts { terms, after: 0 };
    chain.done::<Summary>(ANN, chain.treasury.propose_to_register(&offer));
    let tell = |seed| {
        let story = std::panic::AssertUnwindSafe(|| {
            let mut town = Town::new(chain.clone(), seed);
            (0..40).for_each(|_| town.step());
            town.repair();
            (0..town.open.len()).for_each(|_| town.refund());
            town.check_the_end();
            town.counts
        });
        std::panic::catch_unwind(story).unwrap_or_else(|_| panic!("in seed {seed}"))
    };
    let counts: Vec<_> = crate::seeds(0..240).into_par_iter().map(tell).collect();
    let sums = [0, 1].map(|kind| counts.iter().map(|it| it[kind]).sum::<usize>());
    println!("{} refunds were made at once, and {} waited for the board", sums[0], sums[1]);
    assert!(sums[1] > 0 && sums[0] > 5 * sums[1], "{sums:?}");
}
