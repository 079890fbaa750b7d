//! A block that is applied in parts has the root and the receipts of the whole, or gives nothing.

mod kinds;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Entry, Outcome};
use marrowgate_types::{Action, Address, Amount, Nonce, Params, Transaction, Units};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::puppet::*;

/// Makes a block in one piece, and says whether its `parts` gave it too.
fn is_same_in(chain: &mut Sandbox, parts: &[Vec<Transaction>]) -> (bool, Outcome) {
    let (ledger, time) = (chain.state().ledger().clone(), chain.state().next_slot_start());
    let (begun, all) = (ledger.begin_block(chain.state()).unwrap(), parts.concat());
    let mut streamed = begun.in_parts(time).unwrap().unwrap();
    parts[..parts.len() - 1].iter().for_each(|part| streamed.add(part).unwrap());
    let (streamed, whole) =
        (streamed.finish(&all).unwrap(), ledger.finish_block(&begun, time, &all).unwrap());
    if let Some((state, outcome)) = &streamed {
        assert_eq!(outcome, &whole.1);
        assert_eq!(state.root(), whole.0.root());
    }
    (streamed.is_some(), chain.adopt(whole).clone())
}

/// Calls have effort for about a dozen first runs of 200 units.
fn tight() -> Params {
    Params {
        block_units: Units(1_000),
        ordinary_units: Units(70_000),
        max_live: 2,
        ..Params::default()
    }
}

/// Addresses with one `name` differ only in their last byte.
fn named(name: u8, last: u8) -> Action {
    let mut to = [name; 32];
    to[31] = last;
    Action::Transfer { to: Address(to), amount: Amount(1) }
}

/// An account of a guardian that has no other, and a stranger's address that begins like it.
fn of_one_name(guardian: u8) -> [Address; 2] {
    let member = Address::of_member(Address([guardian; 32]), 1);
    let mut stranger = member;
    stranger.0[6..].fill(guardian.wrapping_mul(255));
    [member, stranger]
}

#[derive(Debug, Clone)]
enum Move {
    /// From one of two rich and two poor senders, to one of those or to a stranger.
    Transfer(u64, u64, u128),
    Call {
        contract: usize,
        writes: u32,
        payees: u32,
        idle: u64,
        max_units: u64,
    },
    Resend(usize),
    Cancel(usize),
    Namesake(u8),
    Cut,
}

fn plain_move() -> impl Strategy<Value = Move> {
    let (payees, idle) =
        (prop_oneof![9 => 0..3u32, 1 => Just(300)], prop_oneof![6 => 0..300u64, 1 => Just(3_000)]);
    let max_units = prop_oneof![0..600u64, Just(9_000)];
    let call = (0..4usize, 0..20u32, payees, idle, max_units).prop_map(
        |(contract, writes, payees, idle, max_units)| Move::Call {
            contract,
            writes,
            payees,
            idle,
            max_units,
        },
    );
    prop_oneof![
        4 => (0..4u64, 0..40u64, 0..300u128).prop_map(|(from, to, amount)| Move::Transfer(from, to, amount)),
        6 => call,
        1 => (0..30usize).prop_map(Move::Resend),
        2 => Just(Move::Cut),
    ]
}

fn any_move() -> impl Strategy<Value = Move> {
    prop_oneof![40 => plain_move(), 1 => (0..30usize).prop_map(Move::Cancel), 1 => (0..9u8).prop_map(Move::Namesake)]
}

/// How many of the blocks were made in parts.
fn play(params: Params, blocks: Vec<Vec<Move>>) -> usize {
    let mut chain = Sandbox::with_params(params);
    let (contracts, mut sent) = (puppets(&mut chain, 4, 1_000), Vec::<Transaction>::new());
    let mut play_block = |moves: &Vec<Move>| {
        let mut parts = vec![Vec::new()];
        for step in moves {
            let earlier = |back: usize| sent.iter().rev().nth(back).cloned();
            let made = match *step {
                Move::Transfer(from, to, amount) => {
                    let to = Sandbox::user(if to < 20 { to % 4 } else { to });
                    Some(chain.transaction(
                        Sandbox::user(from),
                        Action::Transfer { to, amount: Amount(amount) },
                    ))
                }
                Move::Call { contract, writes, payees, idle, max_units } => {
                    let work = script()
                        .set_many(writes, &idle.to_le_bytes())
                        .pay_many(payees, 1)
                        .idle(idle);
                    Some(
                        chain.transaction(
                            bob(),
                            capped(work.on(contracts[contract]), max_units).into(),
                        ),
                    )
                }
                Move::Resend(back) => earlier(back),
                Move::Cancel(back) => earlier(back).map(|it| {
                    chain.transaction(it.body().sender, Action::Cancel { nonce: it.body().nonce })
                }),
                Move::Namesake(at) => Some(chain.transaction(alice(), named(at / 3, at % 3))),
                Move::Cut => {
                    parts.push(Vec::new());
                    None
                }
            };
            sent.extend(made.clone());
            parts.last_mut().unwrap().extend(made);
        }
        is_same_in(&mut chain, &parts).0
    };
    blocks.iter().filter(|moves| play_block(moves)).count()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn any_split_of_any_block_gives_the_same_or_nothing(
        blocks in vec(vec(any_move(), 0..40), 1..5),
        is_tight: bool,
    ) {
        play(if is_tight { tight() } else { Params::default() }, blocks);
    }

    #[test]
    fn any_split_of_a_block_with_effort_to_spare_and_no_cancel_or_namesake_gives_the_same(
        blocks in vec(vec(plain_move(), 0..40), 1..5),
    ) {
        prop_assert_eq!(blocks.len(), play(Params::default(), blocks));
    }
}

#[test]
fn a_cancel_spoils_only_parts_that_have_run_its_target() {
    for (cut, expected) in [(1, true), (2, false), (3, true)] {
        let (mut chain, _) = one_puppet(0);
        let [first, target] = [1, 2].map(|name| chain.transaction(alice(), named(name, 0)));
        let nonce: Nonce = target.body().nonce;
        let all = [first, target, chain.transaction(alice(), Action::Cancel { nonce })];
        let (is_same, _) = is_same_in(&mut chain, &[all[..cut].to_vec(), all[cut..].to_vec()]);
        assert_eq!(is_same, expected);
    }
}

#[test]
fn a_lower_address_of_the_same_name_in_a_later_part_spoils_them() {
    let (mut chain, _) = one_puppet(0);
    let parts = [2, 1].map(|last| vec![chain.transaction(alice(), named(7, last))]);
    assert!(!is_same_in(&mut chain, &parts).0);
}

#[test]
fn a_guardians_first_account_spoils_parts_that_gave_its_name_to_a_stranger() {
    for guardian in 0..2 {
        let (mut chain, _) = one_puppet(0);
        let [member, stranger] = of_one_name(guardian)
            .map(|to| vec![chain.transaction(alice(), Action::Transfer { to, amount: Amount(1) })]);
        assert!(!is_same_in(&mut chain.clone(), &[stranger.clone(), member.clone(), vec![]]).0);
        assert!(!is_same_in(&mut chain, &[stranger, member]).0);
    }
}

#[test]
fn parts_give_a_block_exactly_until_later_calls_would_have_parked_an_earlier_one() {
    let mut were_same = Vec::new();
    for cheap in (0..400).step_by(20) {
        let mut chain = Sandbox::with_params(tight());
        let contracts = puppets(&mut chain, 2, 0);
        let mut calls = |count: usize, contract: usize, idle, max_units| {
            let call = capped(script().idle(idle).on(contracts[contract]), max_units);
            Vec::from_iter((0..count).map(|_| chain.transaction(bob(), call.clone().into())))
        };
        let parts = [calls(5, 0, 200, 9_000), calls(cheap, 1, 0, 60)];
        let (is_same, outcome) = is_same_in(&mut chain, &parts);
        assert_eq!(is_same, outcome.receipts.iter().all(|it| it.entry != Entry::Parked));
        were_same.push(is_same);
    }
    assert!(were_same[0] && were_same.contains(&false), "{were_same:?}");
}

#[test]
fn a_cancelled_lock_frees_as_many_calls_as_the_whole_block_has_effort_left_for() {
    let freed = [0, 600].map(|transfers| {
        let mut chain = Sandbox::with_params(tight());
        let contract = puppets(&mut chain, 1, 0)[0];
        let lock = send(&mut chain, alice(), script().forever().on(contract));
        (0..64).for_each(|_| {
            _ = send(&mut chain, bob(), capped(script().idle(200).on(contract), 600))
        });
        chain.block();
        let nonce = chain.receipt(lock).unwrap().nonce;
        let cancel = chain.transaction(alice(), Action::Cancel { nonce });
        let later = (0..transfers).map(|_| chain.transaction(alice(), named(1, 0))).collect();
        let (is_same, outcome) = is_same_in(&mut chain, &[vec![cancel], later]);
        assert!(is_same);
        outcome.included().count() - transfers - 1
    });
    assert!(freed.iter().all(|it| (1..64).contains(it)), "{freed:?}");
}
