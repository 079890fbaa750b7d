//! Nobody can starve a short call or a reserved payout.

use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{Cause, Entry, Status, Wait};
use marrowgate_types::{Action, Address, Amount, Call, Params, Rules, TxId, Units, encode};
use proptest::prelude::*;

use crate::authority::{seat, with_board};
use crate::crowd::crowded;
use crate::puppet::*;

/// A module whose method `x` never ends, with `bytes` of padding that differ for each `salt`.
fn spinner(bytes: usize, salt: usize) -> Vec<u8> {
    let data = format!("{salt:05}{}", "x".repeat(bytes));
    wat::parse_str(format!(r#"(module (data "{data}") (func (export "x") (loop (br 0))))"#))
        .unwrap()
}

/// Queues a new contract of Bob's, and gives a call to it that never ends.
fn endless(chain: &mut Sandbox) -> Call {
    let code = spinner(0, 0);
    let deploy = chain.transaction(bob(), Action::Deploy { code, reads: Vec::new() });
    let contract = Address::of_contract(bob(), deploy.body().nonce);
    chain.submit(deploy);
    call(contract, "x", Vec::new())
}

/// Queues both.
fn spin(chain: &mut Sandbox, max_units: u64, tip: u128) -> TxId {
    let call = endless(chain);
    send(chain, bob(), tipped(capped(call, max_units), tip))
}

fn fill_places(chain: &mut Sandbox, tip: u128) {
    let count = chain.state().params().max_live + 5;
    let last = (0..count).map(|_| spin(chain, 1 << 40, tip)).last().unwrap();
    while chain.receipt(last).is_none_or(|it| it.status != Status::Waiting(Wait::Place)) {
        chain.block();
    }
    (0..20).for_each(|_| _ = chain.block());
}

/// A funded contract whose board is Alice.
fn treasury(chain: &mut Sandbox) -> Address {
    puppets(chain, 0, 0);
    let fund = chain.deploy(alice(), &with_board(0, true), &[]);
    chain.fund(fund, RICH);
    seat(chain, fund, &[alice()], 1);
    fund
}

/// The blocks from the one that held the call to the one in which it began.
fn waited(chain: &Sandbox, id: TxId) -> Option<u64> {
    let call = chain.receipt(id)?.call()?;
    Some(call.started?.0 - call.held.0)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    /// Each first run of 250 units takes a turn, and a block of 120 ms has 15 or more for the oldest lines.
    #[test]
    fn a_short_calls_wait_is_bounded_by_what_came_before_it(
        before in 120..400u64,
        later in proptest::collection::vec((0..3u128, prop_oneof![Just(1u64), Just(250), Just(2_000)], any::<bool>()), 1..4),
    ) {
        let mut chain = Sandbox::with_params(Params { ordinary_units: Units(500_000), ..crowded() });
        let contract = puppets(&mut chain, 1, 0)[0];
        (0..before).for_each(|_| _ = spin(&mut chain, 250, 0));
        let id = send(&mut chain, alice(), script().on(contract));
        chain.block();
        prop_assert_eq!(&chain.receipt(id).unwrap().status, &Status::Waiting(Wait::Line));
        for _ in 0..=before / 15 {
            for &(tip, units, in_its_line) in later.iter().cycle().take(100) {
                match in_its_line {
                    true => send(&mut chain, bob(), tipped(capped(script().forever().on(contract), units), tip)),
                    false => spin(&mut chain, units, tip),
                };
            }
            chain.block();
        }
        prop_assert_eq!(&chain.receipt(id).unwrap().status, &Status::Succeeded);
    }
}

#[test]
fn a_reserved_payout_starts_within_2_blocks_and_lands_within_900_whatever_strangers_do() {
    let mut chain = Sandbox::new();
    let fund = treasury(&mut chain);
    chain.reserve(&[fund]);
    fill_places(&mut chain, 1_000);
    assert_eq!(chain.state().computations().unwrap().len(), 499);
    let junk = |chain: &mut Sandbox, count, units| {
        let junk = tipped(capped(script().forever().on(fund), units), 1_000);
        (0..count).for_each(|_| _ = send(chain, bob(), junk.clone()));
    };
    // Long calls that would take its place, and more short ones than ten blocks can run.
    junk(&mut chain, 5, 1 << 40);
    junk(&mut chain, 2_000, 2_000);
    chain.block();
    (0..500).for_each(|_| _ = spin(&mut chain, 2_000, 1_000));
    let payout = send(&mut chain, alice(), script().pay_many(1_000, 1).idle(3_000_000).on(fund));
    chain.block();
    let held = chain.state().height().0;
    assert_eq!(chain.wait(payout).status, Status::Succeeded);
    assert!(waited(&chain, payout) <= Some(2));
    let blocks = chain.state().height().0 - held;
    assert!((780..=820).contains(&blocks), "{blocks}");
}

#[test]
fn a_reservation_made_while_every_place_is_held_has_one_beyond_them_until_one_is_free() {
    let mut chain = Sandbox::new();
    let fund = treasury(&mut chain);
    fill_places(&mut chain, 9);
    chain.reserve(&[fund]);
    let payout = send(&mut chain, alice(), script().idle(300_000).on(fund));
    chain.block();
    assert_eq!(waited(&chain, payout), Some(0));
    let live = chain.state().computations().unwrap();
    cancel(&mut chain, live[500].id);
    let steps = chain.wait(payout).call().unwrap().steps;
    assert!((78..=82).contains(&steps), "{steps}");
    chain.block();
    assert_eq!(chain.state().computations().unwrap().len(), 499);
}

#[test]
fn and_so_while_the_computations_of_ended_reservations_live() {
    let mut chain = Sandbox::with_params(Params { max_live: 4, ..Params::default() });
    let funds = [(); 3].map(|()| treasury(&mut chain));
    fill_places(&mut chain, 9);
    for fund in funds {
        chain.reserve(&[fund]);
        let payout = send(&mut chain, alice(), script().forever().on(fund));
        chain.block();
        assert_eq!(waited(&chain, payout), Some(0));
        let steward = chain.state().ledger().genesis().steward();
        let ending = chain.send(steward, Action::Unreserve { contract: fund });
        assert_eq!(chain.wait(ending).status, Status::Succeeded);
    }
}

#[test]
fn a_reserved_payout_keeps_its_pace_when_its_sender_leaves_the_board() {
    let (mut chain, register) = one_puppet(0);
    seat(&mut chain, register, &[alice()], 1);
    let fund = chain.deploy(alice(), &with_board(1, true), &[register]);
    chain.reserve(&[fund, register]);
    spin(&mut chain, 1 << 30, 1);
    let payout = send(&mut chain, alice(), script().idle(300_000).on(fund));
    chain.block();
    seat(&mut chain, register, &[member(1)], 1);
    (0..32).for_each(|_| _ = chain.block());
    assert_eq!(chain.receipt(payout).unwrap().status, Status::Succeeded);
}

#[test]
fn a_reservation_waits_for_a_place_only_where_a_block_has_no_room_for_its_step() {
    let mut chain = Sandbox::with_params(Params { max_live: 36, ..crowded() });
    let fund = treasury(&mut chain);
    fill_places(&mut chain, 9);
    chain.reserve(&[fund]);
    let payout = send(&mut chain, alice(), script().idle(5_000).on(fund));
    chain.block();
    assert_eq!(chain.receipt(payout).unwrap().status, Status::Waiting(Wait::Place));
    let holder = chain.state().computations().unwrap()[0].id;
    cancel(&mut chain, holder);
    chain.block();
    assert!(chain.block().included().eq([payout]));
}

#[test]
fn a_kept_place_that_a_cancel_frees_goes_to_the_call_that_waited_for_it() {
    for (rules, keeps_order) in [(Rules::SIXTH, false), (Rules::SEVENTH, true)] {
        let mut chain = funded_under(rules, Params { max_live: 4, ..Params::default() });
        let [held, wanted] = puppets(&mut chain, 2, 0)[..] else { unreachable!() };
        chain.reserve(&[held, wanted]);
        let holder = send(&mut chain, alice(), script().forever().on(held));
        fill_places(&mut chain, 0);
        let long = script().idle(5_000).on(wanted);
        let earlier = send(&mut chain, alice(), long.clone());
        chain.block();
        let nonce = chain.receipt(holder).unwrap().nonce;
        chain.send(alice(), Action::Cancel { nonce });
        let later = send(&mut chain, bob(), long);
        let [earlier, later] = [earlier, later].map(|id| chain.wait(id).call().unwrap().started);
        assert_eq!(earlier < later, keeps_order);
    }
}

#[test]
fn a_call_that_tips_stays_ahead_of_later_ones_that_do_not_outbid_it_until_one_is_topped_up() {
    let (mut chain, contract) = one_puppet(0);
    let payout = send(&mut chain, alice(), tipped(script().idle(500_000).on(contract), 1));
    let rivals: Vec<_> = (0..10).map(|index| spin(&mut chain, 50_000, index % 2)).collect();
    let leader = |chain: &mut Sandbox| {
        chain.block();
        chain.state().computations().unwrap()[0].id
    };
    (0..5).for_each(|_| assert_eq!(leader(&mut chain), payout));
    let nonce = chain.receipt(rivals[0]).unwrap().nonce;
    let tip = chain.state().leading_tip().unwrap();
    chain.send(bob(), Action::TopUp { nonce, max_units: Units::ZERO, tip });
    assert_eq!(leader(&mut chain), rivals[0]);
}

#[test]
fn short_calls_pass_those_that_wait_for_a_place_and_those_keep_their_order() {
    let mut chain = Sandbox::with_params(crowded());
    let contract = puppets(&mut chain, 1, 0)[0];
    fill_places(&mut chain, 0);
    let long = [(); 2].map(|()| send(&mut chain, bob(), script().idle(4_000).on(contract)));
    for _ in 0..3 {
        let short = send(&mut chain, alice(), script().on(contract));
        chain.wait(short);
        assert!(waited(&chain, short) <= Some(1));
    }
    assert!(!chain.state().would_wait(contract).unwrap());
    let open: Vec<_> = chain.state().open_calls().map(|it| it.unwrap().id).collect();
    open.into_iter().filter(|id| !long.contains(id)).for_each(|id| _ = cancel(&mut chain, id));
    let ended = long.map(|id| chain.wait(id).call().unwrap().started);
    assert!(ended[0] < ended[1]);
}

#[test]
fn a_board_goes_first_only_where_the_module_says_so() {
    for goes_first in [true, false] {
        let (mut chain, keeper) = one_puppet(0);
        seat(&mut chain, keeper, &[alice()], 1);
        let contract = chain.deploy(alice(), &with_board(1, goes_first), &[keeper]);
        send(&mut chain, bob(), script().idle(5_000).on(contract));
        let ids =
            [bob(), alice(), bob(), alice()].map(|it| send(&mut chain, it, script().on(contract)));
        chain.block();
        let order = if goes_first { [1, 3, 0, 2] } else { [0, 1, 2, 3] };
        assert!(chain.block().included().eq(order.map(|index| ids[index])));
    }
}

#[test]
fn a_capped_method_cannot_lock_its_contract_unless_the_deployer_calls_it() {
    let (mut chain, _) = one_puppet(0);
    for (declared, cap, locks) in [(0, 2_000, false), (25_000, 25_000, true)] {
        let caps = encode(&(7u64, 1u8, *b"x", Units(declared), 3u8, *b"run"));
        let contract = chain.deploy(alice(), &with_section("marrowgate.caps", &caps), &[]);
        let long = script().idle(30_000).on(contract);
        let simulated = chain.state().simulate(bob(), &long).unwrap().result.unwrap_err();
        let refused = chain.call(bob(), long.clone());
        assert_eq!(*cause(&refused), Cause::OverCap { cap: Units(cap) });
        assert_eq!((refused.failure(), refused.entry == Entry::Updated), (Some(&simulated), locks));
        assert_eq!(chain.call(alice(), long).status, Status::Succeeded);
    }
}

#[test]
fn a_line_moves_at_nine_tenths_of_the_rate_that_calls_run_at_without_one() {
    for work in [script(), script().get(0, b"key").set(b"key", &[0; 200]), script().idle(100)] {
        let (mut chain, contract) = one_puppet(0);
        let call: Call = capped(work.on(contract), 250);
        let mut offer = |count| {
            (0..count).for_each(|_| _ = send(&mut chain, bob(), call.clone()));
            (chain.block().included().count(), chain.state().account(contract).unwrap().waiting)
        };
        let (mut clean, mut burst) = (1_000, offer(1_000));
        while burst.1 == 0 {
            clean = burst.0;
            burst = offer(clean * 5 / 4);
        }
        let mut length = offer(4 * clean).1;
        for _ in 0..3 {
            let (_, shorter) = offer(clean * 9 / 10);
            assert!(shorter < length, "{length} became {shorter} at {clean} a block");
            length = shorter;
        }
    }
}

#[test]
fn a_bystander_waits_at_most_a_block_behind_floods_of_slow_calls_and_a_tip_passes_any_number_of_lines()
 {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 22, 0);
    let mut calls = Vec::new();
    for _ in 0..6 {
        for &flooded in &contracts[2..] {
            (0..30).for_each(|_| {
                _ = send(&mut chain, bob(), capped(script().forever().on(flooded), 2_000))
            });
        }
        calls
            .extend((0..50).map(|_| {
                send(&mut chain, alice(), capped(script().idle(30).on(contracts[0]), 50))
            }));
        chain.block();
    }
    for _ in 0..3 {
        (0..3_000).for_each(|_| _ = spin(&mut chain, 200, 0));
        calls.push(send(&mut chain, alice(), tipped(script().idle(200).on(contracts[1]), 1)));
        chain.block();
    }
    chain.block();
    assert!(calls.iter().all(|&id| waited(&chain, id).unwrap() <= 1));
    assert!(chain.state().lines(None, 9_000).unwrap().len() > 1_000, "the flood has lasted");
}

#[test]
fn a_board_cannot_keep_its_line_the_oldest_by_passing_an_old_call() {
    let mut chain = Sandbox::with_params(crowded());
    puppets(&mut chain, 0, 0);
    let victim = chain.deploy(alice(), &spinner(100_000, 0), &[]);
    let own = chain.deploy(alice(), &with_board(0, true), &[]);
    seat(&mut chain, own, &[bob()], 1);
    let flood = |chain: &mut Sandbox| {
        for _ in 0..10 {
            send(chain, bob(), capped(script().forever().on(own), 2_000));
            spin(chain, 2_000, 0);
        }
    };
    flood(&mut chain);
    send(&mut chain, alice(), script().on(own));
    let id = send(&mut chain, alice(), capped(call(victim, "x", Vec::new()), 2_000));
    for _ in 0..25 {
        chain.block();
        flood(&mut chain);
    }
    assert!(waited(&chain, id).is_some_and(|blocks| blocks > 0));
}

#[test]
fn a_tip_that_would_never_be_paid_passes_nobody() {
    let mut chain = Sandbox::new();
    let contract = puppets(&mut chain, 1, 0)[0];
    let others: Vec<_> =
        (0..150).map(|it| chain.deploy(bob(), &spinner(200_000, it), &[])).collect();
    let free = |contract| tipped(capped(call(contract, "x", Vec::new()), 0), 1 << 100);
    others.iter().for_each(|&it| _ = send(&mut chain, bob(), free(it)));
    (0..3_000).for_each(|_| _ = spin(&mut chain, 200, 0));
    let id = send(&mut chain, alice(), tipped(script().on(contract), 1));
    chain.wait(id);
    assert_eq!(waited(&chain, id), Some(1));
    let unknown = chain.call(bob(), tipped(call(others[0], "none", Vec::new()), 7));
    assert_eq!(unknown.call().unwrap().used, Units(51), "it pays its tip for the module's size");
}

#[test]
fn a_removed_officers_call_does_not_keep_the_board_from_its_reserved_place() {
    let mut chain = Sandbox::with_params(crowded());
    let keeper = puppets(&mut chain, 1, 0)[0];
    seat(&mut chain, keeper, &[alice(), bob()], 1);
    let [fund, ballots] =
        [true, false].map(|it| chain.deploy(alice(), &with_board(1, it), &[keeper]));
    chain.fund(fund, Amount(1));
    chain.reserve(&[fund, ballots]);
    fill_places(&mut chain, 0);
    let tally = send(&mut chain, alice(), script().idle(60_000).on(ballots));
    chain.block();
    // It fails at once when the fund is empty, as a guard would fail it once he is removed.
    let stale = send(&mut chain, bob(), script().pay(bob(), 1).idle(9_000).on(fund));
    chain.block();
    chain.call(alice(), script().pay(alice(), 1).on(fund));
    seat(&mut chain, keeper, &[alice()], 1);
    let payout = send(&mut chain, alice(), script().idle(9_000).on(fund));
    chain.block();
    assert_eq!(chain.receipt(payout).unwrap().status, Status::Waiting(Wait::Place));
    chain.wait(tally);
    assert_eq!(cause(&chain.wait(stale)).code(), "overdraft");
    assert_eq!(chain.receipt(payout).unwrap().status, Status::Running);
}

#[test]
fn a_small_call_wins_no_turn_for_a_dear_one_behind_it() {
    let (mut chain, token) = one_puppet(0);
    let mut own = None;
    for round in 0..7 {
        // Ever smaller calls use up all the effort for new ones.
        for (units, count) in [(2_000, 50), (1_000, 100), (400, 30), (100, 55), (25, 50), (2, 300)]
        {
            (0..count).for_each(|_| _ = spin(&mut chain, units, 0));
        }
        for _ in 0..if round < 3 { 1_200 } else { 130 } {
            let call = endless(&mut chain);
            send(&mut chain, bob(), tipped(capped(call.clone(), 2), 101));
            send(&mut chain, bob(), capped(call, 2_000));
        }
        if round == 5 {
            // These take what the dearer ones have left to the cheaper.
            (0..2_000).for_each(|_| _ = spin(&mut chain, 100, 0));
            own = Some(send(&mut chain, alice(), tipped(capped(script().on(token), 250), 100)));
        }
        chain.block();
    }
    assert_eq!(waited(&chain, own.unwrap()), Some(1));
}

#[test]
fn a_line_that_loads_large_callees_does_not_starve_another() {
    for (rules, is_fair) in [(Rules::CURRENT, true), (Rules::FOURTH, false)] {
        // In the shorter slot, each of its calls takes a whole helping.
        for block_time_ms in [800, 2_000] {
            let mut chain = funded_under(rules, Params { block_time_ms, ..Params::default() });
            let [asker, other] = [(); 2].map(|()| chain.deploy(alice(), &LATER_CODE, &[]));
            let callees = Vec::from_iter((0..11).map(|it| chain.deploy(alice(), &padded(it), &[])));
            let asking = callees
                .repeat(2)
                .into_iter()
                .fold(script(), |all, it| all.invoke(it, &script(), None));
            (0..100).for_each(|_| _ = send(&mut chain, alice(), asking.on(asker)));
            let tiny = send(&mut chain, bob(), capped(script().on(other), 40));
            assert!(chain.block().parked().any(|id| id == tiny));
            (0..3).for_each(|_| _ = chain.block());
            assert_eq!(chain.receipt(tiny).unwrap().ended(), is_fair, "{block_time_ms}");
        }
    }
}

#[test]
fn the_oldest_line_moves_in_every_block_though_its_last_turn_took_a_whole_one() {
    let mut chain =
        funded_under(Rules::CURRENT, Params { block_time_ms: 100, ..Params::default() });
    let [oldest, tipping] = [(); 2].map(|()| chain.deploy(alice(), &LATER_CODE, &[]));
    let callees = [0, 1, 2, 3].map(|it| chain.deploy(alice(), &padded(it), &[]));
    let asking = callees.into_iter().fold(script(), |all, it| all.invoke(it, &script(), None));
    let dear = Vec::from_iter((0..1_000).map(|_| send(&mut chain, alice(), asking.on(oldest))));
    for _ in 0..1_000 {
        send(&mut chain, bob(), tipped(capped(script().idle(200).on(tipping), 250), 1));
    }
    for _ in 0..5 {
        assert!(chain.block().included().any(|id| dear.contains(&id)));
    }
}
