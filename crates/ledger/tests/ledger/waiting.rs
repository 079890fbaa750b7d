//! Calls to a locked contract wait in order, cost others nothing, and are never dropped.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Cause, Entry, Kind, Line, Status, Wait};
use marrowgate_types::{Action, Address, Amount, Call, Params, Rules, TxId, Units};

use crate::puppet::*;

/// The least budget for transactions that a genesis allows, so that lines take several blocks.
fn small_blocks() -> Sandbox {
    Sandbox::with_params(Params { ordinary_units: Units(70_000), ..Params::default() })
}

fn lock(chain: &mut Sandbox, contract: Address) -> TxId {
    let id = send(chain, alice(), script().forever().on(contract));
    chain.block();
    id
}

fn ahead(chain: &Sandbox, id: TxId) -> Option<u64> {
    let receipt = chain.receipt(id).unwrap();
    chain.state().open_call(receipt.sender, receipt.nonce).unwrap()?.ahead
}

#[test]
fn a_withdrawal_waits_behind_the_lock_and_holds_up_nothing_else_of_its_sender() {
    let (mut chain, contract) = one_puppet(100);
    let computation = lock(&mut chain, contract);
    let before = chain.balance(bob());
    let call = Call { value: Amount(3), ..capped(script().pay(member(0), 100).on(contract), 200) };
    let withdrawal = send(&mut chain, bob(), call);
    let transfer = chain.send(bob(), Action::Transfer { to: contract, amount: Amount(1) });
    let outcome = chain.block().clone();
    assert_eq!(outcome.parked().collect::<Vec<_>>(), [withdrawal]);
    assert_eq!(outcome.included().collect::<Vec<_>>(), [transfer]);
    let wait = Wait::Lock { computation };
    assert_eq!(outcome.receipts[0].status, Status::Waiting(wait));
    assert_eq!(chain.state().lines(None, 9).unwrap(), [Line { contract, length: 1, wait }]);
    assert_eq!(chain.state().lines(Some(contract), 9).unwrap(), []);
    let fees = outcome.receipts[0].fee + outcome.receipts[1].fee;
    assert_eq!(chain.balance(bob()), before - fees - Amount(204));

    cancel(&mut chain, computation);
    assert_eq!(chain.wait(withdrawal).status, Status::Succeeded);
    assert_eq!((chain.balance(contract), chain.balance(member(0))), (Amount(4), Amount(100)));
}

#[test]
fn fifty_thousand_wait_beside_full_traffic_and_are_released_in_order_within_15_blocks() {
    // More than a vote uses.
    release_fifty_thousand(70, 15);
}

#[test]
fn fifty_thousand_that_each_use_a_whole_first_step_are_released_within_50_blocks() {
    release_fifty_thousand(250, 50);
}

/// Each call uses all of its `units` on instructions, which take the most effort.
fn release_fifty_thousand(units: u64, blocks: u64) {
    let (mut chain, contract) = one_puppet(0);
    let holder = lock(&mut chain, contract);
    let transfers = |chain: &mut Sandbox| {
        let transfer =
            |index| chain.send(bob(), Action::Transfer { to: member(index), amount: Amount(1) });
        (0..4_000).map(transfer).collect::<Vec<_>>()
    };
    let call = capped(script().forever().on(contract), units);
    let mut line = Vec::new();
    for _ in 0..5 {
        line.extend((0..10_000).map(|_| send(&mut chain, bob(), call.clone())));
        let ordinary = transfers(&mut chain);
        assert!(chain.block().included().eq(ordinary));
    }
    assert_eq!(ahead(&chain, line[49_999]), Some(49_999));
    cancel(&mut chain, holder);
    let mut released = Vec::new();
    for _ in 0..blocks {
        transfers(&mut chain);
        let receipts = &chain.block().receipts;
        assert_eq!(receipts.iter().filter(|it| it.kind == Kind::Transfer).count(), 4_000);
        let calls = receipts.iter().filter(|it| it.entry == Entry::Included && it.call().is_some());
        released.extend(calls.map(|receipt| receipt.id));
    }
    assert!(released == line);
}

#[test]
fn a_line_of_light_calls_shrinks_even_when_every_block_is_full_of_new_ones() {
    let mut chain = small_blocks();
    let contract = puppets(&mut chain, 1, 0)[0];
    let holder = lock(&mut chain, contract);
    let call = capped(script().on(contract), 50);
    let action = Action::Call(call.clone());
    let weight = chain.clone().transaction(bob(), action).weight(&Params::default());
    let full_block = |chain: &mut Sandbox| {
        (0..70_000 / weight.0).for_each(|_| _ = send(chain, bob(), call.clone()));
        chain.block();
        chain.state().account(contract).unwrap().waiting
    };
    let mut length = (0..20).map(|_| full_block(&mut chain)).last().unwrap();
    cancel(&mut chain, holder);
    chain.block();
    while length > 0 {
        let shorter = full_block(&mut chain);
        assert!(shorter < length);
        length = shorter;
    }
}

#[test]
fn a_line_keeps_moving_when_every_block_is_full_of_new_calls_for_it() {
    for padding in [0, 20_000] {
        let mut chain = small_blocks();
        let contract = puppets(&mut chain, 1, 0)[0];
        let holder = lock(&mut chain, contract);
        let call = capped(script().hash(&vec![0; padding]).times(0).forever().on(contract), 250);
        let weight =
            chain.clone().transaction(bob(), Action::Call(call.clone())).weight(&Params::default());
        let full_block = |chain: &mut Sandbox| {
            (0..70_000 / weight.0).for_each(|_| _ = send(chain, bob(), call.clone()));
            chain.block().included().count()
        };
        (0..20).for_each(|_| _ = full_block(&mut chain));
        cancel(&mut chain, holder);
        chain.block();
        let alone = chain.clone().block().included().count();
        for _ in 0..3 {
            assert!(full_block(&mut chain) >= alone * 4 / 5 && alone >= 30);
        }
    }
}

#[test]
fn a_long_line_of_light_calls_runs_ahead_of_the_slot_but_for_a_few_that_its_cancel_frees() {
    let (mut chain, contract) = one_puppet(0);
    let holder = lock(&mut chain, contract);
    let join = |chain: &mut Sandbox| send(chain, bob(), capped(script().on(contract), 50));
    (0..120_000).for_each(|_| _ = join(&mut chain));
    chain.block();
    cancel(&mut chain, holder);
    assert_eq!(chain.block().included().count(), 1 + 64);
    for joining in [0, 100] {
        (0..joining).for_each(|_| _ = join(&mut chain));
        let marker = chain.send(alice(), Action::Transfer { to: bob(), amount: Amount(1) });
        let included: Vec<_> = chain.block().included().collect();
        let ahead = included.iter().position(|&id| id == marker).unwrap();
        assert!(ahead > 4_096, "{ahead}");
        assert_eq!(included.len(), ahead + 1);
    }
}

#[test]
fn a_long_line_does_not_hold_up_a_short_one() {
    let mut chain = small_blocks();
    let contracts = puppets(&mut chain, 3, 0);
    let holders: Vec<_> = contracts.iter().map(|&contract| lock(&mut chain, contract)).collect();
    for (&contract, length) in contracts.iter().zip([1_000, 1_000, 20]) {
        (0..length).for_each(|_| _ = send(&mut chain, bob(), script().idle(100).on(contract)));
    }
    chain.block();
    holders.into_iter().for_each(|holder| _ = cancel(&mut chain, holder));
    let mut next_block = || {
        chain.block();
        [0, 1, 2].map(|index| chain.state().account(contracts[index]).unwrap().waiting)
    };
    let mut before = [1_000, 1_000];
    for _ in 0..10 {
        let [first, second, short] = next_block();
        let run = [before[0] - first, before[1] - second];
        // The oldest line has a share of its own, and an equal part of the other.
        assert!(run[0] < 120 && run[1] >= run[0] / 6, "{run:?}");
        assert!(short == 0 || before == [1_000, 1_000]);
        before = [first, second];
    }
}

#[test]
fn a_released_call_that_is_long_locks_the_rest_of_the_line_again() {
    let (mut chain, contract) = one_puppet(0);
    let ids = [5_000, 0, 15_000, 0]
        .map(|units| send(&mut chain, bob(), script().idle(units).on(contract)));
    chain.block();
    assert!(chain.block().included().eq([ids[1], ids[2]]));
    let open: Vec<_> =
        chain.state().open_calls().map(|it| it.unwrap()).map(|it| (it.id, it.status)).collect();
    let waits = Status::Waiting(Wait::Lock { computation: ids[2] });
    assert_eq!(open, [(ids[2], Status::Running), (ids[3], waits)]);
    assert_eq!(chain.wait(ids[3]).status, Status::Succeeded);
}

#[test]
fn a_cancel_in_the_middle_moves_up_those_behind_and_a_stranger_cannot_cancel() {
    let (mut chain, contract) = one_puppet(0);
    lock(&mut chain, contract);
    let line: Vec<_> = (0..100).map(|_| send(&mut chain, bob(), script().on(contract))).collect();
    chain.block();
    let nonce = chain.receipt(line[60]).unwrap().nonce;
    chain.send(alice(), Action::Cancel { nonce });
    let by = cancel(&mut chain, line[40]);
    chain.block();
    assert_eq!(*cause(&chain.wait(line[40])), Cause::Cancelled { by });
    let places = [39, 40, 41, 60, 99].map(|index| ahead(&chain, line[index]));
    assert_eq!(places, [Some(39), None, Some(40), Some(59), Some(98)]);
}

#[test]
fn a_sender_whose_money_is_all_reserved_can_cancel() {
    let (mut chain, contract) = one_puppet(0);
    let call = Action::Call(capped(script().forever().on(contract), 50_000));
    let size = chain.clone().transaction(member(0), call.clone()).size_units();
    let [running, waiting] = [member(0), member(1)];
    let all = Amount(50_000 + u128::from(size.0));
    [running, waiting].into_iter().for_each(|sender| chain.fund(sender, all));
    let ids = [running, waiting].map(|sender| chain.send(sender, call.clone()));
    chain.block();
    for (sender, id) in [(waiting, ids[1]), (running, ids[0])] {
        assert_eq!(chain.balance(sender), Amount::ZERO);
        let cancel =
            chain.transaction(sender, Action::Cancel { nonce: chain.receipt(id).unwrap().nonce });
        assert_eq!(chain.state().admit(&cancel, chain.state().time()).unwrap(), Ok(Amount::ZERO));
        let cancel = chain.submit(cancel);
        let cancel = chain.wait(cancel);
        assert_eq!((cancel.status, cancel.fee.0), (Status::Succeeded, u128::from(cancel.units.0)));
        assert_eq!(chain.balance(sender), all - chain.wait(id).fee - cancel.fee);
    }
}

/// The length of a line in each block after a burst, under a load that had needed no line before it.
fn line_after_a_burst(rules: Rules, older_dear_calls: usize) -> Vec<u64> {
    const PER_BLOCK: usize = 1_500;
    let params =
        Params { block_time_ms: 400, ordinary_units: Units(24_000_000), ..Params::default() };
    let mut chain = funded_under(rules, params);
    let [contract, other] = puppets(&mut chain, 2, 0)[..] else { unreachable!() };
    let [vote, dear] = [(contract, 25), (other, 2_000)]
        .map(|(to, units)| capped(script().forever().on(to), units));
    (0..older_dear_calls).for_each(|_| _ = send(&mut chain, alice(), dear.clone()));
    chain.block();
    let lengths = [1, 1, 3].into_iter().chain([1; 12]).map(|blocks| {
        (0..blocks * PER_BLOCK).for_each(|_| _ = send(&mut chain, bob(), vote.clone()));
        chain.block();
        let lines = chain.state().lines(None, 2).unwrap();
        lines.iter().find(|it| it.contract == contract).map_or(0, |line| line.length)
    });
    let lengths = Vec::from_iter(lengths);
    assert!(lengths[..2] == [0, 0] && lengths[2] > 0, "{lengths:?}");
    lengths
}

#[test]
fn a_line_that_a_burst_has_left_drains_under_the_load_that_needed_none() {
    let [before, now] = [Rules::SIXTH, Rules::SEVENTH].map(|it| line_after_a_burst(it, 0));
    assert!(before[2..].is_sorted() && now.ends_with(&[0; 6]), "{before:?}, {now:?}");
}

#[test]
fn and_so_beside_an_older_line_of_dear_calls_that_outlasts_it() {
    let lengths = line_after_a_burst(Rules::SEVENTH, 2_000);
    assert!(lengths.ends_with(&[0; 2]), "{lengths:?}");
}
