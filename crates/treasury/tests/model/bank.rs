//! Stories of members who are paid by bank, told with the real records, files and fund.
//!
//! Nothing here knows a rule of those. It knows whose each key and account is, and what each person is due. Its bank
//! reads the files, returns rows and rejects whole files. Meanwhile details are edited, ids are swapped, keys are
//! lost, commands die, and the chain is restored. It demands:
//!
//! - nobody ever has more than their due, in coins and at the bank together, and in the end everyone has just that;
//! - a reference always means one account and amount, and a message id one file;
//! - the fund covers its pots, and the statements add up to the dues;
//! - no command is refused unless something has gone wrong before it.

mod bankers;
mod checks;

use std::collections::BTreeMap;

use marrowgate_treasury::bank::{
    BankError, Comparison, Details, Payout, Record, Records, Request, Returned, Returns, Rows,
    put_back, verify, write_files,
};
use marrowgate_treasury::sheet::Source;
use marrowgate_treasury::{
    Change, Decision, Digest, FundAction, Order, Payment, PaymentKind, Pot, Pots, Proposal,
    Restarts, StatementLine, Summary, Terms, Who,
};
use marrowgate_types::{Address, Amount, Params};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tempfile::TempDir;

use self::bankers::{Bank, CENT, block_on, iban, instruction};
use crate::chain::*;

const PEOPLE: usize = 6;
const THIEF: usize = PEOPLE;
const STEPS: usize = 60;
const TERMS: Terms = Terms { round_to: Amount(CENT), minimum: Amount::ZERO, withheld_ppm: 250_000 };

type Each<T> = [T; PEOPLE];
type Outcome = Result<(), String>;

/// A safeguard that the office goes without, to see that the stories notice.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Lapse {
    /// Its commands pay while a payout is lost.
    Guard,
    /// Its approvers state whatever counts the command finds.
    Counts,
    /// It credits returns with an ordinary list.
    Marks,
    /// It gives up lost payouts.
    PutBack,
}

/// What a record was made for.
#[derive(Clone)]
struct Intent {
    /// What it adds to each person's due. Returns add nothing.
    dues: Each<u128>,
    /// The account that each person whom the bank pays really has.
    accounts: Each<Option<String>>,
    ids: Each<String>,
    is_tampered: bool,
}

/// All that a restore takes back.
#[derive(Clone)]
struct Timeline {
    chain: Chain,
    ids: Each<String>,
    keys: Each<Address>,
    shares: Each<u64>,
    /// The dues of each payout that has landed.
    paid: BTreeMap<String, Each<u128>>,
    /// The shares when each dividend by bank was first uploaded, which is its record date.
    dated: BTreeMap<String, Each<u64>>,
    /// The board's own record of the account at which it last paid each person.
    approved: Each<Option<String>>,
}

struct Town {
    rng: ChaCha8Rng,
    lapse: Option<Lapse>,
    now: Timeline,
    backups: Vec<Timeline>,
    dir: TempDir,
    records: Records,
    bank: Bank,
    /// Every key that each person has had.
    keys: Each<Vec<Address>>,
    accounts: Each<Option<String>>,
    intents: BTreeMap<Digest, Intent>,
    /// The payouts whose files have been written, with their seals.
    filed: BTreeMap<String, Digest>,
    /// Files that wait to be uploaded, with their payouts' names.
    desk: Vec<(String, Vec<u8>)>,
    names: u64,
    seen: BTreeMap<&'static str, usize>,
}

fn key(person: usize, nth: usize) -> Address {
    let mut bytes = [0x40 + (person * 7 + nth * 13) as u8 % 64; 32];
    (bytes[1], bytes[2]) = (person as u8, nth as u8);
    Address(bytes)
}

impl Town {
    fn new(chain: &Chain, seed: u64, lapse: Option<Lapse>) -> Self {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let now = Timeline {
            chain: chain.clone(),
            ids: std::array::from_fn(|it| format!("m{it}")),
            keys: std::array::from_fn(|it| key(it, 0)),
            shares: std::array::from_fn(|it| it as u64),
            paid: BTreeMap::new(),
            dated: BTreeMap::new(),
            approved: Default::default(),
        };
        Self {
            records: Records::new(
                ["one", "other"].map(|it| dir.path().join(it)),
                "chain",
                chain.treasury.fund,
                6,
            ),
            accounts: std::array::from_fn(|it| rng.random_bool(0.7).then(|| iban(it, 0))),
            keys: now.keys.map(|it| vec![it]),
            backups: vec![now.clone()],
            rng,
            lapse,
            now,
            dir,
            bank: Bank::default(),
            intents: BTreeMap::new(),
            filed: BTreeMap::new(),
            desk: Vec::new(),
            names: 0,
            seen: BTreeMap::new(),
        }
    }

    fn see(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn person(&mut self) -> usize {
        self.rng.random_range(0..PEOPLE)
    }

    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("x{}", self.names)
    }

    fn view<T: borsh::BorshDeserialize>(
        &self,
        method: &str,
        input: impl borsh::BorshSerialize,
    ) -> T {
        self.now.chain.view(self.now.chain.treasury.fund, method, input)
    }

    fn amend(&mut self, changes: &[Change]) {
        let chain = &mut self.now.chain;
        chain.run::<Decision<Summary>>(ANN, chain.treasury.amend(changes));
        chain.done::<Summary>(BOB, chain.treasury.amend(changes));
    }

    fn give_ids(&mut self, ids: Each<String>) {
        let moved = (0..PEOPLE).filter(|&it| ids[it] != self.now.ids[it]);
        let changes = Vec::from_iter(moved.map(|it| rename(&self.now.ids[it], &ids[it])));
        if !changes.is_empty() {
            self.amend(&changes);
        }
        self.now.ids = ids;
    }

    fn lost(&self) -> Vec<String> {
        let is_lost = |seal: &Digest| self.view::<Option<Payment>>("sealed", seal).is_none();
        self.filed.iter().filter(|it| is_lost(it.1)).map(|it| it.0.clone()).collect()
    }

    /// Whether the records let `order` go ahead. They must unless a payout is lost.
    fn may_pay(&mut self, order: Option<&Order>) -> bool {
        let checked =
            block_on(self.records.require_none_lost(&self.now.chain, &Restarts::NONE, order));
        assert!(checked.is_ok() || !self.lost().is_empty(), "{checked:?}");
        if checked.is_err() {
            self.see("guarded");
        }
        checked.is_ok() || self.lapse == Some(Lapse::Guard)
    }

    /// Whether an approver, who knows the true accounts, gets past the comparison.
    fn accepts(&mut self, record: &Record) -> bool {
        let (intent, mut stated) = (&self.intents[&record.seal()], [0, 0]);
        for (account, before) in intent.accounts.iter().zip(&self.now.approved) {
            if account.is_some() && account != before {
                stated[usize::from(before.is_some())] += 1;
            }
        }
        let found = block_on(Comparison::of(&self.now.chain, &self.records, record))
            .unwrap()
            .require(stated);
        assert!(found.is_ok() || intent.is_tampered || self.lapse.is_some(), "{found:?}");
        self.see(if found.is_err() {
            "fraud refused"
        } else if stated[1] > 0 {
            "changed"
        } else {
            "accepted"
        });
        found.is_ok() || self.lapse == Some(Lapse::Counts)
    }

    /// Uploads a payout and has Ann approve it. The command may die after any call.
    fn put(&mut self, payout: &Payout, may_die: bool) -> Option<Order> {
        let plan = payout.plan(Params::default().first_run_units()).unwrap();
        let (order, treasury) = (plan.order(), self.now.chain.treasury);
        self.may_pay(Some(order)).then_some(())?;
        for call in [treasury.begin_list(order)].into_iter().chain(plan.calls(treasury)) {
            if may_die && self.rng.random_bool(0.12) {
                self.see("died");
                return None;
            }
            // The register may have changed since a command that died made its record.
            self.now.chain.call(ANN, call).failure().is_none().then_some(())?;
            if order.kind.terms().is_some() {
                self.now.dated.entry(order.id.clone()).or_insert(self.now.shares);
            }
        }
        let paying = self.now.chain.paying(order);
        self.now.chain.call(ANN, paying);
        Some(order.clone())
    }

    fn approve(&mut self, order: &Order) {
        let record = order.kind.bank().map(|it| self.records.open(&order.id, it.seal).unwrap());
        if !self.may_pay(Some(order)) || self.now.paid.contains_key(&order.id) {
            return;
        }
        if let Some(record) = &record {
            block_on(verify(&self.now.chain, order, record)).unwrap();
            if !self.accepts(record) {
                return;
            }
        }
        let paying = self.now.chain.paying(order);
        let receipt = self.now.chain.call(BOB, paying);
        if let Some(failure) = receipt.failure() {
            // Other returns may have got there first.
            assert!(order.kind.origin().is_some(), "{failure}");
            return self.see("return refused by the fund");
        }
        assert!(matches!(output(&receipt), Decision::<Payment>::Done(_)));
        let intent = record.map(|it| self.intents[&it.seal()].clone());
        self.now.paid.insert(order.id.clone(), intent.as_ref().map_or([0; PEOPLE], |it| it.dues));
        for (approved, account) in
            self.now.approved.iter_mut().zip(intent.into_iter().flat_map(|it| it.accounts))
        {
            *approved = account.or(approved.take());
        }
    }

    /// Proposes `rows` by bank. `amounts` is what each person gets of them.
    fn propose(&mut self, id: &str, rows: Rows<'_>, amounts: Each<u128>) {
        let accounts: Each<_> =
            std::array::from_fn(|it| self.accounts[it].clone().filter(|_| amounts[it] > 0));
        let (mut written, victim) = (self.accounts.clone(), self.person());
        // Nothing can show that a first account is wrong, or that a change which is expected is another.
        let is_settled =
            accounts[victim].is_some() && accounts[victim] == self.now.approved[victim];
        let is_tampered = is_settled && self.rng.random_bool(0.3);
        if is_tampered {
            written[victim] = Some(iban(THIEF, 0));
        }
        let lines = (0..PEOPLE).map(|it| {
            format!("{},P{it},{}\n", self.now.ids[it], written[it].as_deref().unwrap_or(""))
        });
        let csv = format!("member,name,iban\n{}", String::from_iter(lines));
        let instruction = instruction(self.rng.random_range(1..4));
        let count = written.iter().flatten().count() as u64;
        let details =
            Details::read(Source::of(csv.as_bytes(), None), [None; 4], &instruction.format, count)
                .unwrap();
        let (request, chain) =
            (Request { id, rows, details: &details, instruction: &instruction }, &self.now.chain);
        let Ok(mut earlier) = block_on(request.made_before(chain, &self.records)) else {
            return assert!(self.now.paid.contains_key(id));
        };
        let list =
            if let Rows::List(listed) = rows { Some(chain.list_as("", listed)) } else { None };
        let (plans, before) =
            ((&chain.list_as("", details.ids()), list.as_ref()), earlier.pop().map(|it| it.1));
        let record =
            match block_on(request.draft(chain, &self.records, plans, (before.as_ref(), 0))) {
                Err(BankError::NobodyByBank) => {
                    return assert!(accounts.iter().all(Option::is_none));
                }
                drafted => drafted.unwrap(),
            };
        let dues = if matches!(rows, Rows::Returns(_)) { [0; PEOPLE] } else { amounts };
        let intent = Intent { dues, accounts, ids: self.now.ids.clone(), is_tampered };
        if self.intents.insert(record.seal(), intent).is_some() {
            self.see("resumed");
        }
        if !self.now.paid.contains_key(id) && self.accepts(&record) {
            self.records.keep(&record).unwrap();
            self.put(&block_on(Payout::of(&self.now.chain, &record)).unwrap(), true);
        }
    }

    fn dividend(&mut self, id: &str, is_by_bank: bool) {
        let shares = *self.now.dated.get(id).filter(|_| is_by_bank).unwrap_or(&self.now.shares);
        let (cents, total) = (100_003, u128::from(shares.iter().sum::<u64>()));
        let net = |shares: u64| cents * u128::from(shares) / total;
        let dues = shares.map(|it| (net(it) - (net(it) + 2) / 4) * CENT);
        if is_by_bank {
            return self.propose(id, Rows::Dividend(Amount(cents * CENT), TERMS), dues);
        }
        let order = Order {
            id: id.into(),
            kind: PaymentKind::dividend(TERMS),
            amount: Amount(cents * CENT),
        };
        if !self.now.paid.contains_key(id) && self.may_pay(Some(&order)) {
            self.pass(&order);
            self.now.paid.insert(id.into(), dues);
        }
    }

    /// Has both officers approve an order with no bank's part.
    fn pass(&mut self, order: &Order) {
        let chain = &mut self.now.chain;
        chain.run::<Decision<Payment>>(ANN, chain.paying(order));
        chain.done::<Payment>(BOB, chain.paying(order));
    }

    fn list(&mut self, id: &str) {
        let dues: Each<u128> = std::array::from_fn(|it| (it as u128 * 701 % 5) * CENT);
        let ids = self.now.ids.clone();
        let rows = listed(
            (1..PEOPLE).map(|it| (&*ids[it], [dues[it] + 3 * CENT, CENT, 2 * CENT], "note")),
        );
        self.propose(id, Rows::List(&rows), dues);
    }

    fn write(&mut self, id: &str) -> Outcome {
        let out = self.dir.path().join("files");
        let files = match block_on(write_files(
            &self.now.chain,
            (&self.records, &Restarts::NONE),
            (id, &BTreeMap::new()),
            &out,
        )) {
            Err(BankError::Lost(_)) if !self.lost().is_empty() => return Ok(()),
            Err(BankError::NoSuchPayout(_)) => return Ok(()),
            written => written.map_err(|it| it.to_string())?,
        };
        self.filed.insert(id.into(), files[0].id.seal);
        for path in files.into_iter().filter_map(|it| it.path) {
            self.desk.push((id.into(), std::fs::read(&path).unwrap()));
            // As if the command had died before this one, or the file had been moved.
            if self.rng.random_bool(0.5) {
                std::fs::remove_file(path).unwrap();
            }
        }
        Ok(())
    }

    /// Deals with what the bank has returned, even if that has been done before.
    fn credit(
        &mut self,
        (of, returned, amounts): &(String, Returned, Each<u128>),
        by_bank: bool,
        is_urgent: bool,
    ) {
        let (id, chain) = (self.new_name(), &self.now.chain);
        let returns =
            match block_on(Returns::find(chain, &self.records, of, std::slice::from_ref(returned)))
            {
                Err(_) if self.lost().contains(of) => return,
                found => found.unwrap(),
            };
        if self.lapse == Some(Lapse::Marks) {
            let rows = listed((0..PEOPLE).map(|it| (&*self.now.ids[it], [amounts[it], 0, 0], "")));
            let plan = chain.list_as(&id, &rows);
            self.now.chain.upload(&plan);
            return self.pass(plan.order());
        }
        // The fund must refuse a repeat by itself too.
        if block_on(returns.require_open(chain)).is_err()
            && (is_urgent || self.rng.random_bool(0.5))
        {
            return self.see("return refused");
        }
        self.see(if matches!(returned, Returned::File(_)) {
            "file rejected"
        } else {
            "row returned"
        });
        if by_bank {
            self.propose(&id, Rows::Returns(&returns), *amounts);
        } else if let Some(order) =
            self.put(&returns.in_coins(&id), !is_urgent).filter(|_| is_urgent)
        {
            self.approve(&order);
        }
    }

    /// Repeats the lost changes to the keys of a payout's record. Says whether anyone has had a later one since.
    fn rekey_again(&mut self, id: &str) -> bool {
        let (record, mut has_later) = (self.records.open(id, self.filed[id]).unwrap(), false);
        for then in record.entries().map(|it| it.unwrap().address) {
            // A key has its person, and its place among theirs.
            let (person, nth) = (usize::from(then.0[1]), then.0[2]);
            has_later |= nth < self.now.keys[person].0[2];
            if nth > self.now.keys[person].0[2] {
                self.now.keys[person] = then;
                self.amend(&[rekey(&self.now.ids[person], then)]);
            }
        }
        has_later
    }

    fn put_back(&mut self, id: &str, may_die: bool) -> Outcome {
        let attempt = |town: &Self, by_ids| {
            block_on(put_back(&town.now.chain, (&town.records, &Restarts::NONE), id, by_ids))
        };
        let mut found = attempt(self, false);
        if let Err(BankError::Strangers(_)) = found {
            self.give_ids(self.intents[&self.filed[id]].ids.clone());
            found = attempt(self, false);
        }
        if let Err(BankError::UnknownKeys(_)) = found {
            let has_later = self.rekey_again(id);
            found = attempt(self, has_later);
        }
        let (record, payout) = match found {
            Err(BankError::OriginIsLost) => return Ok(()),
            found => found.map_err(|it| it.to_string())?,
        };
        self.see(if self.intents[&record.seal()].dues == [0; PEOPLE] {
            "returns put back"
        } else {
            "put back"
        });
        if let Some(order) = self.put(&payout, may_die) {
            self.approve(&order);
        }
        Ok(())
    }

    fn step(&mut self) -> Outcome {
        let (id, person) = (format!("d{}", self.rng.random_range(0..4)), self.person());
        match self.rng.random_range(0..100) {
            0..12 => self.dividend(&id, true),
            12..14 => self.dividend(&id, false),
            14..20 => self.list(&id),
            20..40 => {
                let pending: Vec<Proposal<FundAction>> = self.view("proposals", None::<Digest>);
                // Their ids follow from random salts, and the story must not.
                let mut open = Vec::from_iter(pending.into_iter().map(|it| it.action.order));
                open.retain(|it| !self.now.paid.contains_key(&it.id));
                open.sort_by_key(|it| (it.id.clone(), self.made(it)));
                open.choose(&mut self.rng).into_iter().for_each(|it| self.approve(it));
            }
            40..52 => {
                let paid = Vec::from_iter(self.now.paid.keys().cloned());
                paid.choose(&mut self.rng).into_iter().try_for_each(|it| self.write(it))?;
            }
            52..62 => {
                for (id, file) in self.desk.extract_if(.., |_| true).collect::<Vec<_>>() {
                    self.bank.take(&id, &file, Some(&mut self.rng))?;
                }
            }
            62..74 => {
                let (returned, by_bank) =
                    (self.bank.returned.choose(&mut self.rng).cloned(), self.rng.random());
                returned.iter().for_each(|it| self.credit(it, by_bank, false));
            }
            74..78 => {
                self.accounts[person] =
                    self.rng.random_bool(0.8).then(|| iban(person, self.rng.random_range(0..3)))
            }
            78..80 => {
                let mut ids = self.now.ids.clone();
                ids.swap(person, self.person());
                self.give_ids(ids);
            }
            80..83 => {
                self.now.keys[person] = key(person, self.keys[person].len());
                self.keys[person].push(self.now.keys[person]);
                self.amend(&[rekey(&self.now.ids[person], self.now.keys[person])]);
            }
            83..85 => {
                self.now.shares[person] += 3;
                self.amend(&[Change::SetShares {
                    id: self.now.ids[person].clone(),
                    shares: self.now.shares[person],
                }]);
            }
            85..90 => self.backups.push(self.now.clone()),
            90..93 => {
                self.backups.truncate(
                    self.backups.len().saturating_sub(self.rng.random_range(0..2)).max(1),
                );
                self.now = self.backups[self.backups.len() - 1].clone();
            }
            93..98 if self.lapse != Some(Lapse::PutBack) => {
                self.lost()
                    .choose(&mut self.rng)
                    .into_iter()
                    .try_for_each(|it| self.put_back(it, true))?;
            }
            _ => self.settle(&id),
        }
        self.check(false)
    }

    /// When an upload was begun.
    fn made(&self, order: &Order) -> u64 {
        self.view::<marrowgate_treasury::Prospect>("prospect", order).record.time_ms
    }

    /// Withdraws all that the pot of a payout holds.
    fn settle(&mut self, id: &str) {
        let Some(bank) =
            self.view::<Option<Payment>>("payment", id).and_then(|it| it.order.kind.bank())
        else {
            return;
        };
        let (from, id) = (Pot::Bank(bank.seal), self.new_name());
        if let amount @ Amount(1..) = self.view("pot", from) {
            self.pass(&Order { id, kind: PaymentKind::Draw { from, to: STRANGER }, amount });
            self.see("settled");
        }
    }

    fn finish(&mut self) -> Outcome {
        for _ in 0..self.filed.len() * usize::from(self.lapse != Some(Lapse::PutBack)) {
            self.lost().iter().try_for_each(|id| self.put_back(id, false))?;
        }
        Vec::from_iter(self.now.paid.keys().cloned()).iter().try_for_each(|id| self.write(id))?;
        for (id, file) in std::mem::take(&mut self.desk) {
            self.bank.take(&id, &file, None)?;
        }
        self.bank.returned.clone().iter().for_each(|it| self.credit(it, false, true));
        self.check(true)
    }

    fn check(&self, is_over: bool) -> Outcome {
        let mut payouts = self.now.paid.clone();
        payouts.extend(self.filed.iter().map(|(id, seal)| (id.clone(), self.intents[seal].dues)));
        let sandbox = &self.now.chain.sandbox;
        for person in 0..PEOPLE {
            let due: u128 = payouts.values().map(|dues| dues[person]).sum();
            let has = self.keys[person].iter().map(|&it| sandbox.balance(it).0).sum::<u128>()
                + self.bank.paid[person];
            if has > due || (is_over && (has, self.stated(person)) != (due, due)) {
                return Err(format!("person {person} has {has} of {due}"));
            }
        }
        let is_covered =
            self.view::<Pots>("pots", ()).total <= sandbox.balance(self.now.chain.treasury.fund);
        is_covered.then_some(()).ok_or("the pots are not covered".into())
    }

    /// What a person's statement says that they got.
    fn stated(&self, person: usize) -> u128 {
        let (who, mut lines) = (Who::Address(self.now.keys[person]), Vec::<StatementLine>::new());
        while let page @ [_, ..] =
            &*self.view::<Vec<StatementLine>>("statement", (&who, lines.len() as u32))
        {
            lines.extend_from_slice(page);
        }
        lines.retain(|it| it.dividend.order.kind.origin().is_none());
        lines.into_iter().filter_map(|it| Some(it.row?.amount.0)).sum()
    }
}

/// How each story ends, and what it has come across.
fn tell(
    seeds: Vec<u64>,
    lapse: Option<Lapse>,
) -> Vec<(u64, Outcome, BTreeMap<&'static str, usize>)> {
    let people =
        Vec::from_iter((0..PEOPLE).map(|it| member(&format!("m{it}"), key(it, 0), it as u64)));
    let chain = Chain::with(&people).with_officers(2);
    let story = |seed| {
        let mut town = Town::new(&chain, seed, lapse);
        let outcome = (0..STEPS).try_for_each(|_| town.step()).and_then(|()| town.finish());
        (seed, outcome, town.seen)
    };
    seeds.into_par_iter().map(story).collect()
}

#[test]
fn members_who_are_paid_by_bank_get_their_due_and_no_more() {
    let mut all = BTreeMap::<_, usize>::new();
    for (seed, outcome, seen) in tell(crate::seeds(0..100), None) {
        assert_eq!(outcome, Ok(()), "seed {seed}");
        seen.into_iter().for_each(|(what, count)| *all.entry(what).or_default() += count);
    }
    println!("{all:?}");
    assert_eq!(all.len(), 13, "the stories have not come across everything: {all:?}");
}

#[test]
fn the_stories_notice_an_office_that_goes_without_a_safeguard() {
    for lapse in [Lapse::Guard, Lapse::Counts, Lapse::Marks, Lapse::PutBack] {
        let failed =
            tell(crate::seeds(0..25), Some(lapse)).iter().filter(|it| it.1.is_err()).count();
        println!("without {lapse:?}, {failed} fail");
        assert!(failed > 0, "{lapse:?}");
    }
}
