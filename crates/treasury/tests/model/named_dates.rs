//! Stories in which the register keeps changing, record dates get names, and dividends and ballots go by them.
//!
//! The model is a copy of the members at each moment that got a name. Commands die between their calls, and the
//! register changes there too.

use std::collections::BTreeMap;

use marrowgate_treasury::{
    Ballot, BallotAction, Change, Order, Payment, PaymentKind, RecordDate, Tally,
};
use marrowgate_types::{Address, Amount, Call};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::*;

/// Each member's shares, by their place among all who have ever joined.
type Shares = BTreeMap<usize, u64>;

struct Office {
    chain: Chain,
    rng: ChaCha8Rng,
    /// Everyone's id and key, now or when they left.
    people: Vec<(String, Address)>,
    members: Shares,
    named: BTreeMap<String, Shares>,
    count: u8,
}

impl Office {
    fn fresh(&mut self) -> (String, Address) {
        self.count += 1;
        let mut key = Address([0x70; 32]);
        key.0[0] = self.count;
        self.chain.sandbox.fund(key, Amount(1 << 50));
        (format!("n{}", self.count), key)
    }

    fn change(&mut self) {
        let ((id, key), shares) = (self.fresh(), self.rng.random_range(1..1_000));
        let (&at, _) = self.members.iter().choose(&mut self.rng).unwrap();
        let person = &mut self.people[at];
        let change = match self.rng.random_range(0..5) {
            0 if self.members.len() > 1 => {
                self.members.remove(&at);
                Change::Remove { id: person.0.clone() }
            }
            1 => rename(&std::mem::replace(&mut person.0, id.clone()), &id),
            2 => {
                person.1 = key;
                rekey(&person.0, key)
            }
            3 => {
                self.members.insert(at, shares);
                Change::SetShares { id: person.0.clone(), shares }
            }
            _ => {
                self.members.insert(self.people.len(), shares);
                self.people.push((id.clone(), key));
                Change::Add(member(&id, key, shares))
            }
        };
        self.chain.amend(&[change]);
    }

    fn maybe_change(&mut self) {
        self.rng.random_bool(0.2).then(|| self.change());
    }

    fn succeeds(&mut self, call: Call) -> bool {
        self.chain.call(ANN, call).failure().is_none()
    }

    fn keep(&mut self, name: &str) {
        let (revision, dies_after) = (self.chain.summary().revision, self.rng.random_range(1..9));
        let calls = self.chain.treasury.keep_record_date(name, revision).into_iter();
        let ended = calls.take(dies_after).take_while(|call| {
            self.maybe_change();
            self.succeeds(call.clone())
        });
        if ended.count() == 3 {
            self.named.entry(name.into()).or_insert(self.members.clone());
        } else {
            assert!(dies_after < 3 || revision != self.chain.summary().revision);
        }
        let all: Vec<(String, RecordDate)> =
            self.chain.view(self.chain.treasury.register, "record_dates", "");
        let found =
            BTreeMap::from_iter(all.into_iter().map(|(id, it)| (id, it.total_shares as u64)));
        assert_eq!(
            found,
            self.named.iter().map(|(id, it)| (id.clone(), it.values().sum())).collect()
        );
    }

    /// Makes a proposal by the record date `name`, which no other date may then take over. Gives its members.
    fn propose(&mut self, name: &str, by: impl Fn(&str) -> Call) -> Option<Shares> {
        let is_made = self.succeeds(self.chain.bound(by(name)));
        assert_eq!(is_made, self.named.contains_key(name));
        let then = self.named.get(name)?.clone();
        self.refuse_others(&then, by);
        self.maybe_change();
        Some(then)
    }

    fn refuse_others(&mut self, then: &Shares, by: impl Fn(&str) -> Call) {
        for (other, _) in self.named.clone().into_iter().filter(|it| it.1 != *then) {
            self.chain.refuses(ANN, self.chain.bound(by(&other)), "another record date");
        }
    }

    fn pay(&mut self, name: &str) {
        let (treasury, amount) = (self.chain.treasury, Amount(1_000_003));
        let order = Order { id: self.fresh().0, kind: PaymentKind::Dividend, amount };
        let by = |name: &str| treasury.propose_dated(&order, None, name);
        let Some(then) = self.propose(name, by) else { return };
        let balances =
            |it: &Self| Vec::from_iter(it.people.iter().map(|key| it.chain.sandbox.balance(key.1)));
        let (mut due, total) = (balances(self), then.values().sum::<u64>());
        then.iter().for_each(|(&at, &shares)| due[at] += exact_share(amount, shares, total.into()));
        self.chain.done::<Payment>(ANN, self.chain.paying(&order));
        assert_eq!(balances(self), due);
        self.refuse_others(&then, by);
    }

    fn ask(&mut self, name: &str) {
        let (treasury, id) = (self.chain.treasury, self.fresh().0);
        let action = BallotAction::Open { id: id.clone(), question: yes_or_no(None) };
        let by = |name: &str| treasury.propose_dated_ballot(&action, name);
        let Some(then) = self.propose(name, by) else { return };
        self.chain.done::<Ballot>(ANN, treasury.propose_to_ballots(&action));
        let mut right = vec![0; 2];
        for (at, (_, key)) in self.people.clone().into_iter().enumerate() {
            let is_taken =
                self.chain.call(key, treasury.vote(&id, at as u8 % 2)).failure().is_none();
            assert_eq!(is_taken, then.contains_key(&at));
            right[at % 2] += then.get(&at).map_or(0, |&it| u128::from(it));
        }
        self.refuse_others(&then, by);
        self.chain.done::<Ballot>(ANN, treasury.close_ballot(&id));
        assert_eq!(self.chain.run::<Tally>(ANN, treasury.tally(&id, 100)).shares, right);
    }
}

#[test]
fn a_named_record_date_pays_and_weighs_the_members_of_its_moment_wherever_they_are_now() {
    let chain = Chain::with(&[member("first", OLD, 7)]);
    crate::seeds(0..60).into_par_iter().for_each(|seed| {
        let (mut chain, rng) = (chain.clone(), ChaCha8Rng::seed_from_u64(seed));
        chain.sandbox.fund(OLD, WEALTH);
        chain.refuses(
            STRANGER,
            chain.treasury.keep_record_date("a", 0)[2].clone(),
            "only an officer",
        );
        let (people, members) = (vec![("first".into(), OLD)], [(0, 7)].into());
        let mut office = Office { chain, rng, people, members, named: BTreeMap::new(), count: 0 };
        for _ in 0..30 {
            let name = ["a", "ab", "b"][office.rng.random_range(0..3)];
            match office.rng.random_range(0..7) {
                0..=1 => office.keep(name),
                2 => office.pay(name),
                3 => office.ask(name),
                _ => office.change(),
            }
        }
    });
}
