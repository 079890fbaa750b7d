//! Stories in which it is known who really has each key, whatever the sheets say.
//!
//! People lose keys and get new ones, and the treasurer loads right sheets and faulty ones. A refund must
//! reach the person who asked, or be refused until the office has said who that is.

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

    fn step(&mut self) {
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..PEOPLE));
        let mut sheet = self.truth();
        match self.rng.random_range(0..7) {
            // The sheet that gives someone a new key may have the old one in another's row.
            kind @ (0 | 1) => {
                // Nothing could show whose a key was that never stood in its owner's row.
                self.load(sheet);
                let new = key(&mut self.chain, one, self.keys[one].len());
                self.keys[one].push(new);
                if kind == 1 {
                    sheet[other] = sheet[one];
                }
                sheet[one] = new;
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
            _ => self.refund(),
        }
    }

    fn refund(&mut self) {
        let Some((number, person, from)) = self.waiting.pop() else { return };
        let (treasury, right) = (self.chain.treasury, self.truth()[person]);
        let mut receipt: Receipt = self.chain.call(ANN, treasury.cancel_cash_out(number));
        self.counts[usize::from(receipt.failure().is_some())] += 1;
        if let Some(failure) = receipt.failure() {
            assert!(failure.to_string().contains("in doubt whose"), "{failure}");
            self.load(self.truth());
            // The right sheet may have ended the doubt.
            self.chain.call(ANN, treasury.assign_cash_out(number, right));
            receipt = self.chain.call(ANN, treasury.cancel_cash_out(number));
        }
        let (to, _): (Address, Amount) = output(&receipt);
        assert_eq!(to, right, "person {person} gave the coins from {from}");
    }
}

fn key(chain: &mut Chain, person: usize, count: usize) -> Address {
    let mut key = Address([0x70 + person as u8; 32]);
    key.0[31] = count as u8;
    chain.sandbox.fund(key, WEALTH);
    key
}

#[test]
fn a_refund_reaches_whoever_really_asked() {
    let mut chain = Chain::empty();
    let terms = Some(CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) });
    let offer = RegisterAction::OfferCashOuts { terms, after: 0 };
    chain.done::<Summary>(ANN, chain.treasury.propose_to_register(&offer));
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
