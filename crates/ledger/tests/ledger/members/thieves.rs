//! Every order in which a member, a thief who has one of their keys, the board and halts can act.
//!
//! The member never has coins or a sponsor, and the thief always has.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

const HOUR_MS: u64 = DAY_MS / 24;
const MEMBER: u8 = 1;
const THIEVES: [u8; 2] = [2, 3];
const BOARDS: u8 = 4;
const DEPTH: usize = 6;

#[derive(Debug, Clone)]
enum Step {
    Sign(u8, KeyChange),
    Replace,
    Pass { hours: u64 },
    Halt { hours: u64 },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    DefenceFails,
    MemberLosesTheAccountEarly,
    ThiefOutlastsTheDelay,
    BoardCannotDecide,
}

/// What the manual promises, in hours from now.
#[derive(Debug, Clone, Default)]
struct Promises {
    /// Before then, the member keeps their key. They always do if nothing has begun since they objected.
    safe_for: Option<u64>,
    /// From then on each of these keys spends nothing.
    shut_out_in: BTreeMap<Address, u64>,
    /// By then the board's key has taken over a frozen account.
    decided_in: Option<u64>,
}

impl Promises {
    fn clocks(&mut self) -> impl Iterator<Item = &mut u64> {
        self.safe_for.iter_mut().chain(self.shut_out_in.values_mut()).chain(&mut self.decided_in)
    }
}

fn steps() -> Vec<Step> {
    let mut steps = vec![Step::Replace, Step::Pass { hours: 13 }, Step::Halt { hours: 30 }];
    steps.push(Step::Sign(MEMBER, KeyChange::Object));
    for thief in THIEVES {
        steps.push(Step::Sign(MEMBER, KeyChange::Drop { key: key(thief) }));
        let mut changes =
            vec![KeyChange::Object, KeyChange::WithdrawObjection, KeyChange::EndDispute];
        for key in [MEMBER, THIEVES[0], THIEVES[1]].map(key) {
            changes.extend([
                KeyChange::Add { key },
                KeyChange::Drop { key },
                KeyChange::Keep { key },
            ]);
        }
        steps.extend(changes.into_iter().map(|it| Step::Sign(thief, it)));
    }
    steps
}

impl Coop {
    fn look(&self) -> marrowgate_ledger::MemberAccount {
        self.chain.state().member_account(self.account(1)).unwrap().unwrap()
    }

    fn may_spend(&mut self, key: Address) -> bool {
        let body = self.chain.transaction(self.account(1), pay_bob(0)).body().clone();
        let payment = Transaction::new(Body { key: Some(key), ..body }, Signature::ZERO).unwrap();
        !matches!(
            self.chain.state().admit(&payment, self.later(0)).unwrap(),
            Err(Refusal::Denied(_))
        )
    }

    /// Whether the change succeeds. Only a thief finds money at the sponsor.
    fn sign(&mut self, signer: u8, change: &KeyChange) -> bool {
        let amount = if signer == MEMBER { Amount::ZERO } else { ALLOWANCE };
        self.chain.send(alice(), Action::Transfer { to: self.account(0), amount });
        let id =
            self.chain.send_with_key(self.account(1), key(signer), Action::Keys(change.clone()));
        succeeded(&self.order(Order::EmptySponsor { to: alice(), most: None }));
        self.chain.receipt(id).is_some_and(|it| it.status == Status::Succeeded)
    }
}

fn take(coop: &mut Coop, promises: &mut Promises, step: &Step) -> Result<(), Harm> {
    let (before, member) = (coop.look(), key(MEMBER));
    let is_frozen = !before.frozen_by.is_empty();
    match *step {
        Step::Sign(MEMBER, ref change) => {
            let is_owed = match change {
                KeyChange::Drop { key } => {
                    let is_unopposed = before.waiting.iter().all(|it| it.key != member);
                    is_unopposed
                        && before.keys.contains(key)
                        && !promises.shut_out_in.contains_key(key)
                }
                _ => before.waiting.iter().any(|it| it.dropped_by != Some(member)),
            };
            match (coop.sign(MEMBER, change), change) {
                (true, &KeyChange::Drop { key }) => {
                    _ = promises.shut_out_in.entry(key).or_insert(24)
                }
                (true, _) if !is_frozen => promises.safe_for = None,
                (false, _) if is_owed && !is_frozen => return Err(Harm::DefenceFails),
                _ => {}
            }
        }
        Step::Sign(thief, ref change) => match (coop.sign(thief, change), change) {
            (true, &KeyChange::Drop { key }) if key == member => {
                _ = promises.safe_for.get_or_insert(24)
            }
            (true, &KeyChange::Add { key: heir }) if !before.keys.contains(&heir) => {
                let left = promises.shut_out_in.get(&key(thief)).copied();
                promises.shut_out_in.extend(left.map(|hours| (heir, hours)));
            }
            _ => {}
        },
        Step::Replace => {
            let order = Order::ReplaceKeys { member: 1, key: key(BOARDS) };
            if coop.order(order).status == Status::Succeeded {
                promises.safe_for.get_or_insert(24);
            }
            if before.frozen_by.contains(&member) {
                promises.decided_in.get_or_insert(24);
            }
        }
        Step::Pass { hours } => {
            coop.chain.advance_time(hours * HOUR_MS);
            coop.chain.block();
            promises.clocks().for_each(|left| *left = left.saturating_sub(hours));
        }
        // It is longer than the delay, so every deadline falls in it.
        Step::Halt { hours } => {
            coop.chain.halt(hours * HOUR_MS);
            coop.chain.block();
        }
    }
    if !coop.keys(1).contains(&member) && promises.safe_for != Some(0) {
        Err(Harm::MemberLosesTheAccountEarly)
    } else if promises.shut_out_in.iter().any(|(&key, &left)| left == 0 && coop.may_spend(key)) {
        Err(Harm::ThiefOutlastsTheDelay)
    } else if promises.decided_in == Some(0) && !coop.may_spend(key(BOARDS)) {
        Err(Harm::BoardCannotDecide)
    } else {
        Ok(())
    }
}

/// The shortest story that leads to each harm.
fn search(rules: Rules, depth: usize) -> BTreeMap<Harm, Vec<Step>> {
    let mut chain = Sandbox::new();
    chain.go_on_under(rules);
    let mut coop = Coop::on(chain);
    succeeded(&coop.claim(1, key(THIEVES[0])));
    assert!(coop.sign(THIEVES[0], &KeyChange::Add { key: key(MEMBER) }));
    let (mut harms, mut seen, steps) = (BTreeMap::new(), BTreeSet::new(), steps());
    let mut reached = vec![(coop, Promises::default(), Vec::new())];
    for _ in 0..depth {
        for earlier in std::mem::take(&mut reached) {
            for step in &steps {
                let (mut coop, mut promises, mut story) = earlier.clone();
                story.push(step.clone());
                if let Err(harm) = take(&mut coop, &mut promises, step) {
                    harms.entry(harm).or_insert(story);
                    continue;
                }
                let mut account = coop.look();
                for change in &mut account.waiting {
                    change.due = Timestamp(change.due.ms_since(coop.later(0)).div_ceil(HOUR_MS));
                }
                if account.keys.contains(&key(MEMBER))
                    && seen.insert(format!("{account:?} {promises:?}"))
                {
                    reached.push((coop, promises, story));
                }
            }
        }
    }
    harms
}

#[test]
fn in_no_order_does_a_member_who_defends_their_account_lose_it_or_fail_to_shut_a_thief_out() {
    let harms = search(Rules::CURRENT, DEPTH);
    assert!(harms.is_empty(), "{harms:#?}");
}

#[test]
fn the_search_finds_fault_with_rules_4() {
    let harms = Vec::from_iter(search(Rules::FOURTH, 4).into_keys());
    assert_eq!(harms, [Harm::DefenceFails, Harm::MemberLosesTheAccountEarly]);
}

#[test]
fn a_stolen_key_that_objects_to_its_removal_outlasts_it_only_under_rules_4() {
    let ends = [Rules::FOURTH, Rules::CURRENT].map(|rules| {
        let mut chain = Sandbox::new();
        chain.go_on_under(rules);
        let (mut coop, stolen) = (Coop::on(chain), key(THIEVES[0]));
        coop.claim(1, key(MEMBER));
        for change in [KeyChange::Add { key: stolen }, KeyChange::Drop { key: stolen }] {
            succeeded(&coop.act(1, key(MEMBER), Action::Keys(change)));
        }
        let mut promises = Promises { shut_out_in: [(stolen, 24)].into(), ..Promises::default() };
        let story = [Step::Sign(THIEVES[0], KeyChange::Object), Step::Pass { hours: 25 }];
        story.iter().try_for_each(|step| take(&mut coop, &mut promises, step))
    });
    assert_eq!(ends, [Err(Harm::ThiefOutlastsTheDelay), Ok(())]);
}

#[test]
fn a_thief_cannot_thaw_the_account_alone_after_the_member_has_changed_keys() {
    let (mut coop, [old, new, stolen]) = (Coop::new(), [10, 11, 12]);
    coop.claim(1, key(old));
    for it in [stolen, new] {
        assert!(coop.sign(old, &KeyChange::Add { key: key(it) }));
    }
    for it in [stolen, old] {
        assert!(coop.sign(old, &KeyChange::Drop { key: key(it) }));
    }
    assert!(coop.sign(stolen, &KeyChange::Object) && coop.sign(stolen, &KeyChange::EndDispute));
    assert_eq!(coop.look().frozen_by, [key(new)]);
}

#[test]
fn a_thief_cannot_move_from_key_to_key_for_ever() {
    let mut coop = Coop::new();
    coop.claim(1, key(10));
    let hops = (10..30).take_while(|&it| {
        succeeded(&coop.act(1, key(it), Action::Keys(KeyChange::Add { key: key(it + 1) })));
        coop.act(1, key(it), Action::Keys(KeyChange::Drop { key: key(it) })).status
            == Status::Succeeded
    });
    assert_eq!(hops.count(), 8);
}
