//! Stories in which it is known who really has each key, whatever the sheets say.
//!
//! People lose keys and get new ones, and the treasurer loads right sheets and faulty ones. A refund must
//! reach the person who asked, or be refused until an officer has said who that is. The officer may do so
//! long before the refund, and by a register that is wrong.

use marrowgate_ledger::Receipt;
use marrowgate_treasury::{CashOutTerms, Member, RegisterAction, Summary};
use marrowgate_types::{Address, Amount};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::chain::*;

const PEOPLE: usize = 3;

struct Town {
    chain: Chain,
    rng: ChaCha8Rng,
    /// Each person's keys. They have lost all but the last.
    keys: [Vec<Address>; PEOPLE],
    /// Where the register has each person.
    sheet: [Address; PEOPLE],
    /// The number of each cash-out that waits, with who asked and by which key.
    waiting: Vec<(u64, usize, Address)>,
    /// How many refunds were made at once, and how many needed the office's word.
    counts: [usize; 2],
}

impl Town {
    fn new(mut chain: Chain, seed: u64) -> Self {
        let keys = std::array::from_fn(|person| vec![key(&mut chain, person, 0)]);
        let (rng, sheet) = (ChaCha8Rng::seed_from_u64(seed), [ANN; PEOPLE]);
        let mut town = Self { chain, rng, keys, sheet, waiting: Vec::new(), counts: [0; 2] };
        let mut first = town.truth();
        first.swap(0, seed as usize % 2);
        town.load(first);
        town
    }

    fn truth(&self) -> [Address; PEOPLE] {
        self.keys.each_ref().map(|it| it[it.len() - 1])
    }

    fn load(&mut self, sheet: [Address; PEOPLE]) {
        let rows: Vec<Member> =
            (0..).zip(sheet).map(|(it, at)| member(&format!("m{it}"), at, 1)).collect();
        if sheet != self.sheet {
            self.chain.import(&self.chain.plan(&rows));
            self.sheet = sheet;
        }
    }

    fn renew_key(&mut self, person: usize) {
        let new = key(&mut self.chain, person, self.keys[person].len());
        self.keys[person].push(new);
    }

    fn step(&mut self) {
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..PEOPLE));
        let mut sheet = self.truth();
        match self.rng.random_range(0..9) {
            // The sheet that gives someone a new key may have the old one in another's row.
            kind @ (0 | 1) => {
                // Nothing could show whose a key was that never stood in its owner's row.
                self.load(sheet);
                self.renew_key(one);
                if kind == 1 {
                    sheet[other] = sheet[one];
                }
                sheet[one] = self.truth()[one];
                self.load(sheet);
            }
            2 => {
                sheet.swap(one, other);
                self.load(sheet);
            }
            3 => self.load(sheet),
            4 | 5 if self.sheet.contains(&sheet[one]) => {
                let number =
                    self.chain.run(sheet[one], self.chain.treasury.cash_out(Amount(5), "EUR"));
                self.waiting.push((number, one, sheet[one]));
            }
            // The officer knows who asked, and gives that person's key, or what the register has for them.
            kind @ (6 | 7) => {
                let Some(&(number, person, from)) = self.waiting.last() else { return };
                let to = if kind == 6 { sheet[person] } else { self.sheet[person] };
                // They do not name the key that asked once it is lost.
                if to != from || to == sheet[person] {
                    self.chain.call(ANN, self.chain.treasury.assign_cash_out(number, to));
                }
            }
            _ => self.refund(),
        }
    }

    fn refund(&mut self) {
        let Some((number, person, from)) = self.waiting.pop() else { return };
        let treasury = self.chain.treasury;
        let mut receipt: Receipt = self.chain.call(ANN, treasury.cancel_cash_out(number));
        self.counts[usize::from(receipt.failure().is_some())] += 1;
        if let Some(failure) = receipt.failure() {
            assert!(failure.to_string().contains("in doubt whose"), "{failure}");
            self.load(self.truth());
            // The right sheet may have ended the doubt.
            let said = self.chain.call(ANN, treasury.assign_cash_out(number, self.truth()[person]));
            if said.failure().is_some_and(|it| it.to_string().contains("to a new one")) {
                self.renew_key(person);
                self.load(self.truth());
                self.chain.call(ANN, treasury.assign_cash_out(number, self.truth()[person]));
            }
            receipt = self.chain.call(ANN, treasury.cancel_cash_out(number));
        }
        let (to, _): (Address, Amount) = output(&receipt);
        assert_eq!(to, self.truth()[person], "person {person} gave the coins from {from}");
    }
}

fn key(chain: &mut Chain, person: usize, count: usize) -> Address {
    let mut key = Address([0x70 + person as u8; 32]);
    key.0[31] = count as u8;
    chain.sandbox.fund(key, WEALTH);
    key
}

fn with_an_offer() -> Chain {
    let mut chain = Chain::empty();
    let terms = Some(CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) });
    let offer = RegisterAction::OfferCashOuts { terms, after: 0 };
    chain.done::<Summary>(ANN, chain.treasury.propose_to_register(&offer));
    chain
}

/// The key that asks has never stood in its owner's row, so only the undoing of the slip shows the doubt.
#[test]
fn a_doubt_outlasts_the_new_keys_of_a_passing_holder() {
    for new_keys in 0..3 {
        let mut town = Town::new(with_an_offer(), 0);
        let before = town.sheet;
        town.renew_key(0);
        let from = town.truth()[0];
        town.load([before[0], from, before[2]]);
        let number = town.chain.run(from, town.chain.treasury.cash_out(Amount(5), "EUR"));
        town.waiting.push((number, 0, from));
        town.load(before);
        for _ in 0..new_keys {
            town.renew_key(1);
            town.load([before[0], town.truth()[1], before[2]]);
        }
        town.refund();
    }
}

#[test]
fn a_refund_reaches_whoever_really_asked() {
    let chain = with_an_offer();
    let tell = |seed| {
        let mut town = Town::new(chain.clone(), seed);
        (0..20).for_each(|_| town.step());
        town.load(town.truth());
        (0..town.waiting.len()).for_each(|_| town.refund());
        town.counts
    };
    let counts: Vec<_> = crate::seeds(0..160).into_par_iter().map(tell).collect();
    assert!([0, 1].iter().all(|&kind| counts.iter().any(|it| it[kind] > 0)), "{counts:?}");
}
