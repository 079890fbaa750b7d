//! Officers who have intentions, and whose transactions are held, repeated and cancelled.
//!
//! The oracle knows only what each officer signed, and what they were told of it. It demands that nothing lands
//! after its signer's later order has succeeded, and that an order which meets no slip is taken.

use std::sync::LazyLock;

use marrowgate_ledger::{Approval, sandbox};
use marrowgate_types::{COUNTED_NONCES, Params, SecretKey, Units};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestError, TestRng, TestRunner};

use super::*;

const OFFICERS: [u64; 3] = [ANN, BEN, CAT];
const VALUES: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Subject {
    Code,
    Allowance,
    Keys,
}
const SUBJECTS: [Subject; 3] = [Subject::Code, Subject::Allowance, Subject::Keys];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Wish {
    For,
    Withdraw,
}

#[derive(Debug, Clone, Copy)]
struct Intent {
    officer: u64,
    subject: Subject,
    value: u8,
    wish: Wish,
}

#[derive(Debug, Clone)]
enum Step {
    Send {
        intent: Intent,
        is_held: bool,
    },
    /// The officer does not know what became of their last order, and runs the command again.
    Repeat {
        officer: u64,
        is_held: bool,
    },
    /// The officer cancels their last order, or one so far before it.
    Cancel {
        officer: u64,
        back: usize,
    },
    /// One officer's orders about all the subjects are on their way at once.
    SendAll {
        officer: u64,
        value: u8,
    },
    Arrive(usize),
    LockOrUnlock,
    Election,
}

#[derive(Clone)]
struct Signed {
    intent: Intent,
    at: usize,
    transaction: Transaction,
}

#[derive(Clone)]
struct Story {
    coop: Coop,
    threshold: u8,
    clock: usize,
    signed: Vec<Signed>,
    held: Vec<Signed>,
    /// What blocks have held, and what its signer was told had succeeded.
    arrived: Vec<Signed>,
    succeeded: Vec<Signed>,
    /// The value of each subject, and when it or the board last changed.
    values: [(Option<u8>, usize); 3],
    lock: Option<Nonce>,
    has_dan: bool,
}

type Checked<T = ()> = Result<T, TestCaseError>;

fn code(value: u8) -> Vec<u8> {
    let mut code = with_board(1, false);
    // A custom section, which only changes the hash.
    code.extend([0, 3, 1, b'v', value]);
    code
}

fn key(value: u8) -> Address {
    static KEYS: LazyLock<[Address; VALUES as usize + 1]> = LazyLock::new(|| {
        std::array::from_fn(|it| SecretKey::from_seed([it as u8 + 1; 32]).address())
    });
    KEYS[usize::from(value)]
}

impl Story {
    fn new(rules: Rules, threshold: u8) -> Self {
        // A lock costs each block all its units.
        let params = Params { block_units: Units(500), max_live: 4, ..Params::default() };
        let mut chain = funded_under(rules, params);
        OFFICERS.into_iter().for_each(|it| chain.fund(Sandbox::user(it), RICH));
        let mut story = Self {
            coop: Coop::on(chain, &with_board(0, false)),
            threshold,
            clock: 0,
            signed: Vec::new(),
            held: Vec::new(),
            arrived: Vec::new(),
            succeeded: Vec::new(),
            values: [(None, 0); 3],
            lock: None,
            has_dan: true,
        };
        story.elect();
        story
    }

    fn elect(&mut self) {
        self.has_dan ^= true;
        let board = OFFICERS.into_iter().chain(self.has_dan.then_some(DAN)).map(Sandbox::user);
        seat(&mut self.coop.chain, self.coop.keeper, &Vec::from_iter(board), self.threshold);
        self.values.iter_mut().for_each(|it| it.1 = self.clock);
    }

    fn value(&self, subject: Subject) -> Option<u8> {
        let (state, Coop { keeper, fund, .. }) = (self.coop.chain.state(), &self.coop);
        (0..=VALUES).find(|&value| match subject {
            Subject::Code => state.code(*fund).unwrap() == Some(code(value)),
            Subject::Allowance => {
                state.guardian(*keeper, None).unwrap().allowance.amount == Amount(value.into())
            }
            Subject::Keys => {
                let account =
                    state.member_account(Address::of_member(*keeper, 1)).unwrap().unwrap();
                account.waiting.first().map(|it| it.key).or(account.keys.first().copied())
                    == Some(key(value))
            }
        })
    }

    /// What the commands send for it, and whether the chain shows that the officer approves it.
    fn action(&self, Intent { officer, subject, value, wish }: Intent) -> (Action, bool) {
        let (state, me) = (self.coop.chain.state(), Sandbox::user(officer));
        let order = match subject {
            Subject::Allowance => {
                Order::SetAllowance { amount: Amount(value.into()), period_ms: 1 }
            }
            Subject::Keys => Order::ReplaceKeys { member: 1, key: key(value) },
            Subject::Code => {
                let contract = self.coop.fund;
                let (old, call) =
                    (state.code(contract).unwrap().unwrap(), sandbox::call(contract, "", vec![]));
                let digest = call.upgrade_digest(Hash::of(&old), Hash::of(&code(value)));
                let (_, approvals) = state.contract(contract).unwrap().unwrap().upgraders.unwrap();
                let (own, others): (Vec<Approval>, _) = approvals
                    .iter()
                    .filter(|it| it.digest == digest)
                    .partition(|it| it.member == me);
                let action = match wish {
                    Wish::Withdraw => Action::ApproveUpgrade { contract, digest: None },
                    _ if others.len() + 1 >= self.threshold.into() => {
                        upgrade(call, &old, code(value))
                    }
                    _ => Action::ApproveUpgrade { contract, digest: Some(digest) },
                };
                return (action, !own.is_empty());
            }
        };
        let mut open = state.guardian(self.coop.keeper, None).unwrap().motions;
        open.retain(|it| it.motion.order == order);
        let approves = open.iter().any(|it| it.approvers.contains(&me));
        let best = open.into_iter().max_by_key(|it| it.approvers.len());
        let motion = best.map_or_else(|| self.coop.motion(order), |it| it.motion);
        match wish {
            Wish::For => (self.coop.sign(officer, &motion), approves),
            Wish::Withdraw => (Action::Guard { motion, approval: None }, approves),
        }
    }

    fn transaction(&mut self, officer: u64, action: Action) -> Transaction {
        self.clock += 1;
        let body = self.coop.chain.transaction(Sandbox::user(officer), action).body().clone();
        let expires = body.expires.or(Some(self.coop.later(0).after_ms(APPROVAL_MS)));
        let nonce = Nonce(COUNTED_NONCES + self.clock as u64);
        Transaction::new(Body { expires, nonce, ..body }, Signature::ZERO).unwrap()
    }

    fn sign(&mut self, intent: Intent) -> Signed {
        let transaction = self.transaction(intent.officer, self.action(intent).0);
        self.signed.push_mut(Signed { intent, at: self.clock, transaction }).clone()
    }

    /// Makes a block, and says whether it has taken all of these.
    fn deliver(&mut self, all: &[Signed]) -> Checked<bool> {
        all.iter().for_each(|it| _ = self.coop.chain.submit(it.transaction.clone()));
        self.arrived.extend_from_slice(all);
        self.block()?;
        let receipt = |it: &Signed| self.coop.chain.receipt(it.transaction.id());
        let taken = all.iter().filter(|it| receipt(it).is_some_and(|it| it.failure().is_none()));
        let taken = Vec::from_iter(taken.cloned());
        self.succeeded.extend_from_slice(&taken);
        Ok(taken.len() == all.len())
    }

    fn block(&mut self) -> Checked {
        self.coop.chain.block();
        self.clock += 1;
        for (at, subject) in SUBJECTS.into_iter().enumerate() {
            let ((before, since), now) = (self.values[at], self.value(subject));
            if now != before {
                let is_wanted = |since| {
                    let willing =
                        OFFICERS.iter().filter(|&&it| self.wants(it, subject, now, since));
                    willing.count() >= self.threshold.into()
                };
                prop_assert!(is_wanted(0), "an order that was undone has changed the {subject:?}");
                prop_assert!(
                    is_wanted(since),
                    "an order for an earlier {subject:?} or board counts"
                );
                self.values[at] = (now, self.clock);
            }
        }
        Ok(())
    }

    /// Whether an officer has asked for this `since` then, and has not been told that a later order undid that.
    fn wants(&self, officer: u64, subject: Subject, value: Option<u8>, since: usize) -> bool {
        let is_own = |it: &&Signed| (it.intent.officer, it.intent.subject) == (officer, subject);
        let asks = |it: &Signed| it.intent.wish == Wish::For && Some(it.intent.value) == value;
        let undoes = |it: &Signed| match it.intent.wish {
            Wish::For => !asks(it),
            Wish::Withdraw => Some(it.intent.value) == value,
        };
        self.arrived.iter().filter(is_own).filter(|it| asks(it) && it.at > since).any(|order| {
            !self.succeeded.iter().filter(is_own).any(|later| later.at > order.at && undoes(later))
        })
    }

    fn send(&mut self, intent: Intent, is_held: bool) -> Checked {
        let signed = self.sign(intent);
        if is_held {
            self.held.push(signed);
            return self.block();
        }
        prop_assert!(self.deliver(&[signed])?, "{intent:?} met no slip, and failed");
        Ok(())
    }

    fn last_order(&self, officer: u64, back: usize) -> Option<Signed> {
        self.signed
            .iter()
            .filter(|it| it.intent.officer == officer && it.intent.wish == Wish::For)
            .nth_back(back)
            .cloned()
    }

    fn cancel(&mut self, target: &Signed) -> Checked {
        let intent = Intent { wish: Wish::Withdraw, ..target.intent };
        let nonce = target.transaction.body().nonce;
        let transaction = self.transaction(intent.officer, Action::Cancel { nonce });
        let is_waiting = self.coop.chain.receipt(target.transaction.id()).is_some();
        let is_done = self.deliver(&[Signed { intent, at: self.clock, transaction }])?;
        // Under rules 5 the command withdraws the approval too, if a copy has left one.
        let is_left = self.coop.chain.rules() == Rules::FIFTH && self.action(intent).1;
        if is_done && !is_waiting && is_left { self.send(intent, false) } else { Ok(()) }
    }

    fn lock_or_unlock(&mut self) -> Checked {
        let action = match self.lock {
            Some(nonce) => Action::Cancel { nonce },
            None => script().forever().on(self.coop.fund).into(),
        };
        let transaction = self.coop.chain.transaction(bob(), action);
        self.lock = self.lock.is_none().then_some(transaction.body().nonce);
        self.coop.chain.submit(transaction);
        self.block().and_then(|()| self.block())
    }

    fn take(&mut self, step: &Step) -> Checked {
        match *step {
            Step::Send { intent, is_held } => self.send(intent, is_held),
            Step::Repeat { officer, is_held } => {
                self.last_order(officer, 0).map_or(Ok(()), |it| self.send(it.intent, is_held))
            }
            Step::Cancel { officer, back } => {
                self.last_order(officer, back).map_or(Ok(()), |it| self.cancel(&it))
            }
            Step::SendAll { officer, value } => {
                let all = SUBJECTS
                    .map(|subject| self.sign(Intent { officer, subject, value, wish: Wish::For }));
                prop_assert!(
                    self.deliver(&all)?,
                    "orders about different subjects hindered each other"
                );
                Ok(())
            }
            Step::Arrive(which) if !self.held.is_empty() => {
                let late = self.held.remove(which % self.held.len());
                self.deliver(&[late]).map(drop)
            }
            Step::Arrive(_) => Ok(()),
            Step::LockOrUnlock => self.lock_or_unlock(),
            Step::Election => {
                self.elect();
                Ok(())
            }
        }
    }

    /// Whatever went before, enough officers who each give an order once have it carried out.
    fn end(&mut self) -> Checked {
        while !self.held.is_empty() {
            self.take(&Step::Arrive(0))?;
        }
        if self.lock.is_some() {
            self.lock_or_unlock()?;
        }
        for &officer in &OFFICERS[..self.threshold.into()] {
            self.take(&Step::SendAll { officer, value: VALUES })?;
        }
        prop_assert_eq!(self.values.map(|it| it.0), [Some(VALUES); 3]);
        Ok(())
    }
}

/// Most of a story's orders have one subject, so that they meet.
fn steps(officers: usize, subject: Subject) -> impl Strategy<Value = Vec<Step>> {
    let officer = move || prop::sample::select(&OFFICERS[..officers]);
    let wish = prop_oneof![5 => Just(Wish::For), 1 => Just(Wish::Withdraw)];
    let intent = (officer(), 0..VALUES, wish).prop_map(move |(officer, value, wish)| Intent {
        officer,
        subject,
        value,
        wish,
    });
    let step = prop_oneof![
        10 => (intent, any::<bool>()).prop_map(|(intent, is_held)| Step::Send { intent, is_held }),
        4 => (officer(), any::<bool>()).prop_map(|(officer, is_held)| Step::Repeat { officer, is_held }),
        5 => (officer(), 0..2usize).prop_map(|(officer, back)| Step::Cancel { officer, back }),
        1 => (officer(), 0..VALUES).prop_map(|(officer, value)| Step::SendAll { officer, value }),
        6 => (0..8usize).prop_map(Step::Arrive),
        3 => Just(Step::LockOrUnlock),
        1 => Just(Step::Election),
    ];
    prop::collection::vec(step, 1..30)
}

/// The shortest story that it finds in which `rules` fail an officer.
fn fault(rules: Rules, subject: Subject, threshold: u8) -> Option<String> {
    let config = Config { cases: 300, failure_persistence: None, ..Config::default() };
    let mut runner =
        TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let start = Story::new(rules, threshold);
    let told = runner.run(&steps(2 * usize::from(threshold) - 1, subject), |mut steps| {
        // Rules 5 must fail on this very subject, and not for lack of a sole officer's terms.
        steps.retain(|it| {
            rules > Rules::FIFTH || !matches!(it, Step::Election | Step::SendAll { .. })
        });
        let mut story = start.clone();
        steps.iter().try_for_each(|step| story.take(step)).and_then(|()| story.end())
    });
    told.err().map(|error: TestError<_>| error.to_string())
}

fn check(subject: Subject) {
    for threshold in [1, 2] {
        assert_eq!(
            fault(Rules::CURRENT, subject, threshold),
            None,
            "with a threshold of {threshold}"
        );
    }
    let mut faults = [1, 2].into_iter().filter_map(|it| fault(Rules::FIFTH, subject, it));
    assert!(
        faults.any(|it| {
            eprintln!("{it}");
            it.contains("was undone")
        }),
        "the oracle misses the faults of rules 5"
    );
}

#[test]
fn no_late_upgrade_lands_and_no_timely_one_fails() {
    check(Subject::Code);
}

#[test]
fn no_late_allowance_lands_and_no_timely_one_fails() {
    check(Subject::Allowance);
}

#[test]
fn no_late_key_lands_and_no_timely_one_fails() {
    check(Subject::Keys);
}
