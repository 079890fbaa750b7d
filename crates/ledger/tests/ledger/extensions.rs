//! A leader who has time runs more of the waiting calls than every block must.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_types::{Hash, MAX_EXTENSIONS, Params, Rules, Units};

use crate::crowd::{crowded, story};
use crate::puppet::*;

#[test]
fn each_extension_runs_more_calls_and_none_changes_a_result() {
    let (mut start, contract) = one_puppet(0);
    let write = |index: u32| script().get(0, b"last").set(b"last", &index.to_le_bytes()).idle(200);
    let sent: Vec<_> =
        (0..16_000).map(|it| send(&mut start, bob(), write(it).on(contract))).collect();
    // The second block also has what the first has left.
    (0..2).for_each(|_| _ = start.block());
    let floor = start.clone().block().included().count();
    let endings = [0, 3, MAX_EXTENSIONS].map(|extensions| {
        let mut chain = start.clone();
        chain.extensions = extensions;
        let (ran, expected) =
            (chain.block().included().count(), floor * (3 + usize::from(extensions)) / 3);
        assert!(
            (expected - floor / 10..expected + floor / 10).contains(&ran),
            "{ran} for {expected}"
        );
        chain.extensions = MAX_EXTENSIONS;
        let endings: Vec<_> = sent.iter().map(|&id| chain.wait(id)).collect();
        assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
        let results = endings.iter().map(|it| (it.fee, Hash::of(&it.call().unwrap().output)));
        (Vec::from_iter(results), chain.state().storage_root(contract).unwrap())
    });
    assert!(endings[0] == endings[1] && endings[0] == endings[2]);
}

#[test]
fn a_few_calls_too_many_in_each_block_do_not_make_the_rest_wait() {
    let (mut chain, contract) = one_puppet(0);
    let offer = |chain: &mut Sandbox, count: usize| {
        (0..count).for_each(|_| _ = send(chain, bob(), script().idle(200).on(contract)));
        chain.block().parked().count()
    };
    let fitting = 2_000 - offer(&mut chain.clone(), 2_000);
    (0..6).for_each(|_| assert!(offer(&mut chain, fitting + 100) < 130));
}

#[test]
fn the_slot_bounds_a_large_budget_of_steps_and_extensions_use_the_rest_in_the_same_step() {
    let fast = Params { block_time_ms: 200, block_units: Units(200_000), ..Params::default() };
    let mut start = Sandbox::with_params(fast);
    let contract = puppets(&mut start, 1, 1 << 40)[0];
    let id = send(
        &mut start,
        alice(),
        tipped(script().pay_many(3_000, 1).idle(500_000).on(contract), 1),
    );
    start.block();
    let endings =
        [(0, 17_000..=45_000), (MAX_EXTENSIONS, 199_990..=200_000)].map(|(extensions, units)| {
            let mut chain = start.clone();
            chain.extensions = extensions;
            let mut before = chain.state().computations().unwrap().remove(0);
            for _ in 0..2 {
                chain.block();
                let (after, &[step]) =
                    (chain.state().computations().unwrap().remove(0), chain.continuations())
                else {
                    panic!("it takes one step in a block");
                };
                assert_eq!(
                    (step.step, step.before, step.after),
                    (after.steps, before.frozen, Some(after.frozen))
                );
                let used = (after.used - before.used).0;
                assert!(units.contains(&used) && after.steps == before.steps + 1, "{used}");
                before = after;
            }
            let receipt = chain.wait(id);
            assert_eq!(chain.continuations()[0].after, None);
            (receipt.fee, receipt.call().unwrap().output.clone(), chain.balance(member(2_999)))
        });
    assert_eq!(endings[0], endings[1]);
}

/// If this changes once rules 7 are released, nodes of two versions would disagree.
#[test]
fn the_current_rules_schedule_a_crowd_as_they_always_have() {
    let mut chain = Sandbox::with_params(crowded());
    chain.extensions = 1;
    let story = story(chain);
    assert_eq!(story, include_str!("crowd-7.txt"), "\n{story}");
}

#[test]
fn among_many_computations_extensions_go_only_to_a_step_that_tips_or_is_reserved() {
    let fast = Params { block_time_ms: 200, block_units: Units(200_000), ..Params::default() };
    let used = |rules, others: usize, tip, is_reserved| {
        let mut chain = funded_under(rules, fast.clone());
        let mut contracts = puppets(&mut chain, 1 + others, 0);
        let contract = contracts.remove(0);
        contracts.iter().for_each(|&it| _ = send(&mut chain, bob(), script().forever().on(it)));
        (0..10).for_each(|_| _ = chain.block());
        if is_reserved {
            chain.reserve(&[contract]);
        }
        send(
            &mut chain,
            alice(),
            tipped(capped(script().idle(500_000).on(contract), 600_000), tip),
        );
        chain.extensions = MAX_EXTENSIONS;
        (0..2).for_each(|_| _ = chain.block());
        chain.state().computations().unwrap()[0].used.0
    };
    assert!((18_000..25_000).contains(&used(Rules::FIFTH, 0, 0, false)));
    assert!(used(Rules::CURRENT, 0, 0, false) > 200_000);
    let [plain, tipping, reserved] =
        [(0, false), (1, false), (0, true)].map(|it| used(Rules::CURRENT, 20, it.0, it.1));
    assert!(plain < 25_000 && tipping > 195_000 && tipping == reserved, "{plain} {tipping}");
}

#[test]
fn among_many_steps_only_one_that_tips_gets_most_of_a_short_slot() {
    let fast = Params { block_time_ms: 200, block_units: Units(200_000), ..Params::default() };
    let [untipped, tipped] = [0, 1].map(|tip| {
        let mut chain =
            Sandbox::with_params(Params { step_gap_blocks: 2, max_live: 20, ..fast.clone() });
        for contract in puppets(&mut chain, 16, 0) {
            send(&mut chain, alice(), tipped(script().idle(500_000).on(contract), tip));
        }
        let used = |chain: &Sandbox| -> u64 {
            chain.state().computations().unwrap().iter().map(|live| live.used.0).sum()
        };
        (0..6).for_each(|_| _ = chain.block());
        let before = used(&chain);
        chain.block();
        used(&chain) - before
    });
    assert!(untipped >= 8 * 250 && 2 * untipped < tipped, "{untipped} and {tipped}");
}
