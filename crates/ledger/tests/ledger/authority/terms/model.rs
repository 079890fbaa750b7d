//! Random stories of motions, upgrades, stops, late copies and changes of the board, against a model
//! that remembers when everything was said.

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
    voided: BTreeMap<u32, usize>,
    upgraders: BTreeSet<u64>,
    stoppers: BTreeSet<u64>,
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
        }
        match order {
            _ if count < 2 => return false,
            Order::Invite { inviter, members, expires, .. } => {
                self.batches.push((*inviter, members[0].0, *expires));
            }
            Order::VoidInvitations { members } => _ = self.voided.insert(members[0], moment),
            _ => {}
        }
        self.done.insert(motion.id())
    }
}

fn stories() -> impl Strategy<Value = Vec<(u64, Step)>> {
    let wish = prop_oneof![
        1 => (1..3u32, 1..4u64).prop_map(|(number, days)| Wish::Invite { number, days }),
        1 => (1..3u32).prop_map(Wish::Void),
        1 => (1..3u32).prop_map(Wish::TakeBack),
        5 => (0..3usize, prop::bool::weighted(0.8)).prop_map(|(back, joins)| Wish::Again { back, joins }),
    ];
    let step = prop_oneof![
        2 => (0..BOARDS.len()).prop_map(Step::Seat),
        1 => (1..3u64).prop_map(Step::Pass),
        20 => (wish, prop::bool::weighted(0.2)).prop_map(|(wish, is_late)| Step::Approve { wish, is_late }),
        4 => Just(Step::Deliver),
        4 => (0..3usize).prop_map(|back| Step::Revoke { back }),
        2 => Just(Step::ApproveUpgrade),
        2 => Just(Step::Upgrade),
        2 => Just(Step::Stop),
    ];
    prop::collection::vec((ANN..=DAN, step), 0..80)
}

fn tell(rules: Rules, story: Vec<(u64, Step)>) -> Result<(), TestCaseError> {
    let (mut coop, mut model) = (Coop::under(rules), Model::default());
    coop.carry_out(coop.invitation(0, (1, 2), 1));
    coop.pass(2);
    let (start, worker) =
        (coop.later(0), coop.chain.deploy(alice(), &with_board(1, false), &[coop.keeper]));
    let mut computation = None;
    for (moment, (officer, step)) in (1..).zip(story) {
        let (is_seated, mut arriving) = (BOARDS[model.board].contains(&officer), None);
        let is_second = |first: &BTreeSet<u64>| is_seated && first.iter().any(|&it| it != officer);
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
            Step::ApproveUpgrade => {
                prop_assert_eq!(coop.act(officer, approval).is_ok(), is_seated);
                model.upgraders.extend(is_seated.then_some(officer));
            }
            Step::Upgrade => {
                let lands = is_second(&model.upgraders);
                prop_assert_eq!(coop.act(officer, upgrade).is_ok(), lands);
                model.upgraders.retain(|_| !lands);
            }
            Step::Stop => {
                let id = *computation.get_or_insert_with(|| {
                    let id = send(&mut coop.chain, bob(), script().forever().on(worker));
                    coop.chain.block();
                    id
                });
                _ = coop.act(officer, Action::Stop { contract: worker, computation: id });
                let ends = is_second(&model.stoppers);
                prop_assert_eq!(coop.chain.receipt(id).unwrap().ended(), ends);
                model.stoppers.extend(is_seated.then_some(officer));
                if ends {
                    (computation, model.stoppers) = Default::default();
                }
            }
        }
        if let Some((officer, signed, ref word @ Action::Guard { ref motion, .. })) = arriving {
            let is_done = coop.say(officer, word.clone()) == Ok(true);
            prop_assert_eq!(
                is_done,
                model.count((officer, signed), motion, (moment, coop.later(0)))
            );
            prop_assert_eq!(coop.fate(motion) == Fate::Done, model.done.contains(&motion.id()));
        }
        for &(inviter, number, expires) in &model.batches {
            let account = Address::of_member(coop.keeper, number);
            let denial = coop.chain.state().invitation_denial(account, inviter).unwrap();
            let is_void = model.voided.get(&number) > model.made.get(&inviter);
            prop_assert_eq!(denial.is_some(), is_void || expires < coop.later(0));
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn the_ledger_does_exactly_what_the_present_board_still_approves(story in stories()) {
        tell(Rules::CURRENT, story)?;
    }
}

#[test]
fn the_model_finds_fault_with_rules_4() {
    let mut runner = TestRunner::deterministic();
    let story = |_| prop::strategy::ValueTree::current(&stories().new_tree(&mut runner).unwrap());
    assert!((0..64).map(story).any(|story| tell(Rules::FOURTH, story).is_err()));
}
