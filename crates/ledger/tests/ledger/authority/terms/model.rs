//! Random stories of motions, upgrades, stops, late copies and changes of the board, against a model
//! that remembers when everything was said. It pins rules 5, and `intentions` is the model of later ones.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use super::*;

const BOARDS: [[u64; 3]; 3] = [[ANN, BEN, CAT], [ANN, BEN, DAN], [BEN, CAT, DAN]];

#[derive(Debug, Clone, Copy)]
enum Wish {
    Invite {
        number: u32,
        days: u64,
    },
    Void(u32),
    TakeBack(u32),
    /// The same order as an earlier motion, in that motion or else in a new one.
    Again {
        back: usize,
        joins: bool,
    },
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Seat(usize),
    Pass(u64),
    Approve { wish: Wish, is_late: bool },
    Deliver,
    Revoke { back: usize },
    Say { word: Word, is_late: bool },
    DeliverWord,
    Withdraw,
}

#[derive(Debug, Clone, Copy)]
enum Word {
    ApproveUpgrade,
    Upgrade,
    Stop,
}

/// Moments are the numbers of steps.
#[derive(Default)]
struct Model {
    board: usize,
    seated: usize,
    /// Every motion that anyone has signed, oldest first.
    motions: Vec<Motion>,
    on_their_way: Vec<(u64, usize, Action)>,
    /// When each approval that has arrived was signed.
    approvals: BTreeMap<Hash, BTreeMap<u64, usize>>,
    /// When each motion was first recorded.
    opened: BTreeMap<Hash, usize>,
    done: BTreeSet<Hash>,
    revoked: BTreeMap<(Vec<u8>, u64), usize>,
    /// When the links of each batch came to be.
    made: BTreeMap<Address, usize>,
    /// The approved batches, each with its one account and its expiry.
    batches: Vec<(Address, u32, Timestamp)>,
    /// The `until` of the first motion that proposed each batch.
    dates: BTreeMap<Address, Timestamp>,
    voided: BTreeMap<u32, usize>,
    words_on_their_way: Vec<(u64, usize, Transaction)>,
    withdrawn: BTreeMap<u64, usize>,
    upgraded: usize,
    upgraders: BTreeSet<u64>,
    stoppers: BTreeSet<u64>,
    computation: Option<marrowgate_types::TxId>,
}

impl Model {
    fn earlier(&self, back: usize) -> Option<Motion> {
        self.motions.iter().rev().cycle().nth(back).cloned()
    }

    fn holds(&self, officer: u64, signed: usize, order: &Order) -> bool {
        BOARDS[self.board].contains(&officer)
            && signed > self.seated
            && Some(&signed) > self.revoked.get(&(encode(order), officer))
    }

    /// Delivers a word on an upgrade or a stop, and checks what comes of it.
    fn hear(
        &mut self,
        coop: &mut Coop,
        (officer, signed, transaction): (u64, usize, Transaction),
        moment: usize,
    ) -> Result<(), TestCaseError> {
        let is_in_term = BOARDS[self.board].contains(&officer) && signed > self.seated;
        let holds =
            is_in_term && signed > self.upgraded && Some(&signed) > self.withdrawn.get(&officer);
        let is_second = |first: &BTreeSet<u64>| first.iter().any(|&it| it != officer);
        let has_succeeded = coop.succeeds(transaction.clone());
        match transaction.body().action {
            Action::Stop { computation: id, .. } if self.computation == Some(id) => {
                let ends = is_in_term && is_second(&self.stoppers);
                prop_assert_eq!(coop.chain.receipt(id).unwrap().ended(), ends);
                self.stoppers.extend(is_in_term.then_some(officer));
                if ends {
                    (self.computation, self.stoppers) = Default::default();
                }
            }
            Action::Upgrade { .. } => {
                prop_assert_eq!(has_succeeded, holds && is_second(&self.upgraders));
                if has_succeeded {
                    (self.upgraded, self.upgraders) = (moment, BTreeSet::new());
                }
            }
            Action::ApproveUpgrade { .. } => {
                prop_assert_eq!(has_succeeded, holds);
                self.upgraders.extend(holds.then_some(officer));
            }
            _ => prop_assert!(!has_succeeded),
        }
        Ok(())
    }

    /// Takes an approval that arrives at this moment and time, and says whether its motion is then done.
    fn count(
        &mut self,
        (officer, signed): (u64, usize),
        motion @ Motion { order, .. }: &Motion,
        (moment, now): (usize, Timestamp),
    ) -> bool {
        let mut approvals = self.approvals.get(&motion.id()).cloned().unwrap_or_default();
        let is_possible = match order {
            Order::Invite { expires, .. } => now <= *expires,
            Order::TakeBack { members, .. } => {
                self.batches.iter().all(|&(_, number, end)| number != members[0] || end < now)
            }
            _ => true,
        };
        let opened = self.opened.get(&motion.id()).copied().unwrap_or(moment);
        let has_lapsed = now > motion.until || opened < self.seated;
        if self.done.contains(&motion.id()) {
            return BOARDS[self.board].contains(&officer);
        } else if has_lapsed || !is_possible || !self.holds(officer, signed, order) {
            return false;
        }
        self.opened.insert(motion.id(), opened);
        approvals.insert(officer, signed);
        let count = approvals.iter().filter(|&(&it, &when)| self.holds(it, when, order)).count();
        self.approvals.insert(motion.id(), approvals);
        if let Order::Invite { inviter, .. } = order {
            self.made.entry(*inviter).or_insert(moment);
            self.dates.entry(*inviter).or_insert(motion.until);
        }
        match order {
            _ if count < 2 => return false,
            Order::Invite { inviter, members, expires, .. } => {
                self.batches.push((*inviter, members[0].0, *expires));
            }
            Order::VoidInvitations { members } => _ = self.voided.insert(members[0], moment),
            _ => {}
        }
        for &officer in self.approvals[&motion.id()].keys() {
            self.revoked.insert((encode(order), officer), moment);
        }
        let twins = self.motions.iter().filter(|it| it.order == *order).map(Motion::id);
        self.done.extend(twins.filter(|it| self.opened.contains_key(it)));
        true
    }
}

fn stories() -> impl Strategy<Value = Vec<(u64, Step)>> {
    let wish = prop_oneof![
        1 => (1..3u32, 1..4u64).prop_map(|(number, days)| Wish::Invite { number, days }),
        1 => (1..3u32).prop_map(Wish::Void),
        1 => (1..3u32).prop_map(Wish::TakeBack),
        5 => (0..3usize, prop::bool::weighted(0.8)).prop_map(|(back, joins)| Wish::Again { back, joins }),
    ];
    let word = prop::sample::select(vec![Word::ApproveUpgrade, Word::Upgrade, Word::Stop]);
    let step = prop_oneof![
        2 => (0..BOARDS.len()).prop_map(Step::Seat),
        1 => (1..3u64).prop_map(Step::Pass),
        20 => (wish, prop::bool::weighted(0.2)).prop_map(|(wish, is_late)| Step::Approve { wish, is_late }),
        4 => Just(Step::Deliver),
        4 => (0..3usize).prop_map(|back| Step::Revoke { back }),
        12 => (word, prop::bool::weighted(0.4)).prop_map(|(word, is_late)| Step::Say { word, is_late }),
        4 => Just(Step::DeliverWord),
        3 => Just(Step::Withdraw),
    ];
    prop::collection::vec((ANN..=DAN, step), 0..80)
}

fn tell(rules: Rules, story: Vec<(u64, Step)>) -> Result<(), TestCaseError> {
    let (mut coop, mut model) = (Coop::under(rules), Model::default());
    coop.carry_out(coop.invitation(0, (1, 2), 1));
    coop.pass(2);
    let (start, worker) =
        (coop.later(0), coop.chain.deploy(alice(), &with_board(1, false), &[coop.keeper]));
    for (moment, (officer, step)) in (1..).zip(story) {
        let (is_seated, mut arriving) = (BOARDS[model.board].contains(&officer), None);
        let mut said = None;
        let [approval, upgrade] = coop.upgrading(script());
        match step {
            Step::Seat(board) => {
                coop.seat(&BOARDS[board]);
                if board != model.board {
                    (model.board, model.seated) = (board, moment);
                    (model.upgraders, model.stoppers) = Default::default();
                }
            }
            // No approval of an upgrade grows too old.
            Step::Pass(days) if coop.later(days).ms_since(start) < 29 * DAY_MS => coop.pass(days),
            Step::Pass(_) => {}
            Step::Approve { wish, is_late } => {
                let motion = match wish {
                    Wish::Invite { number, days } => {
                        coop.motion(coop.invitation(moment as u64, (number, number), days))
                    }
                    Wish::Void(it) => coop.motion(Order::VoidInvitations { members: vec![it] }),
                    Wish::TakeBack(number) => coop.motion(take_back(0, number)),
                    Wish::Again { back, joins } => match model.earlier(back) {
                        Some(motion) if joins => motion,
                        Some(motion) => coop.motion(motion.order),
                        None => continue,
                    },
                };
                arriving = Some((officer, moment, coop.sign(officer, &motion)));
                model.on_their_way.extend(arriving.take_if(|_| is_late && is_seated));
                if !model.motions.contains(&motion) {
                    model.motions.push(motion);
                }
            }
            Step::Deliver => arriving = model.on_their_way.pop(),
            Step::Revoke { back } => {
                let Some(motion) = model.earlier(back).filter(|_| is_seated) else { continue };
                prop_assert_eq!(
                    coop.revoke(officer, &motion),
                    Ok(model.done.contains(&motion.id()))
                );
                model.opened.entry(motion.id()).or_insert(moment);
                model.revoked.insert((encode(&motion.order), officer), moment);
            }
            Step::Say { word, is_late } => {
                let action = match word {
                    Word::ApproveUpgrade => approval,
                    Word::Upgrade => upgrade,
                    Word::Stop => {
                        let id = *model.computation.get_or_insert_with(|| {
                            let id = send(&mut coop.chain, bob(), script().forever().on(worker));
                            coop.chain.block();
                            id
                        });
                        Action::Stop { contract: worker, computation: id }
                    }
                };
                said = Some((officer, moment, coop.dated(officer, action)));
                model.words_on_their_way.extend(said.take_if(|_| is_late));
            }
            Step::DeliverWord => said = model.words_on_their_way.pop(),
            Step::Withdraw => {
                let withdrawal = Action::ApproveUpgrade { contract: coop.fund, digest: None };
                prop_assert_eq!(coop.act(officer, withdrawal).is_ok(), is_seated);
                model.upgraders.remove(&officer);
                model.withdrawn.insert(officer, moment);
            }
        }
        said.map_or(Ok(()), |word| model.hear(&mut coop, word, moment))?;
        if let Some((officer, signed, ref word @ Action::Guard { ref motion, .. })) = arriving {
            let is_done = coop.say(officer, word.clone()) == Ok(true);
            prop_assert_eq!(
                is_done,
                model.count((officer, signed), motion, (moment, coop.later(0)))
            );
            let fate = coop.fate(motion);
            let is_order_done = matches!(fate, Fate::Done | Fate::DoneByAnother);
            prop_assert_eq!(is_order_done, model.done.contains(&motion.id()));
        }
        for &(inviter, number, expires) in &model.batches {
            let account = Address::of_member(coop.keeper, number);
            let denial = coop.chain.state().invitation_denial(account, inviter).unwrap();
            let rank = |inviter| (model.dates[&inviter], inviter);
            let is_void = model.voided.get(&number) > model.made.get(&inviter)
                || model.batches.iter().any(|it| it.1 == number && rank(it.0) > rank(inviter));
            prop_assert_eq!(denial.is_some(), is_void || expires < coop.later(0));
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn the_ledger_does_exactly_what_the_present_board_still_approves(story in stories()) {
        tell(Rules::FIFTH, story)?;
    }
}

#[test]
fn the_model_finds_fault_with_rules_4() {
    let mut runner = TestRunner::deterministic();
    let story = |_| prop::strategy::ValueTree::current(&stories().new_tree(&mut runner).unwrap());
    assert!((0..64).map(story).any(|story| tell(Rules::FOURTH, story).is_err()));
}
