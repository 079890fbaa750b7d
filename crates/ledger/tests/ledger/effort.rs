//! A block runs no more calls than it has time for at the worst. The rest wait, and lose nothing.

use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_ledger::{Admission, Cause, Entry, Refusal, Status, Wait};
use marrowgate_types::{Action, Address, Amount, Call, MAX_CODE_BYTES, Params, Rules, TxId, Units};

use crate::puppet::*;

/// At 9 ns a fuel, two thirds of a slot.
const MOST_UNITS: u64 = 1_333_000_000 / 9 / 500;
/// Nine tenths of a slot, for both together.
const MOST_IN_ALL: u64 = 1_800_000_000 / 9 / 500;

fn burning(contract: Address) -> Call {
    capped(script().forever().on(contract), 250)
}

fn send_many(chain: &mut Sandbox, count: usize, call: &Call) -> Vec<TxId> {
    (0..count).map(|_| send(chain, bob(), call.clone())).collect()
}

/// Makes a block, and gives the calls that began in it with the units that those used.
fn calls_run(chain: &mut Sandbox) -> (Vec<TxId>, u64) {
    let run = chain.block().receipts.iter().filter(|it| it.entry == Entry::Included);
    let run: Vec<_> = run.filter_map(|it| Some((it.id, it.call()?.used.0))).collect();
    (run.iter().map(|it| it.0).collect(), run.iter().map(|it| it.1).sum())
}

/// A module of nearly the largest size that is different for each `index`.
fn large(index: usize, body: &str) -> Vec<u8> {
    let data = format!("{index:03}{}", "x".repeat(250_000));
    let text = format!(r#"(module (memory 4) (data "{data}") (func (export "run") {body}))"#);
    wat::parse_str(text).unwrap()
}

#[test]
fn calls_past_a_blocks_effort_wait_in_order_and_end_as_they_would_have() {
    let (mut chain, contract) = one_puppet(0);
    let call = capped(script().idle(200).set(b"key", b"value").on(contract), 250);
    let alone = chain.clone().call(bob(), call.clone());
    let (sent, mut run) = (send_many(&mut chain, 4_000, &call), Vec::new());
    while run.len() < sent.len() {
        let (ids, units) = calls_run(&mut chain);
        run.extend(ids);
        let is_full = units > MOST_UNITS * 2 / 3 || run.len() == sent.len();
        assert!(units <= MOST_IN_ALL && is_full, "{units}");
        if let Some(&next) = sent.get(run.len()) {
            assert_eq!(chain.receipt(next).unwrap().status, Status::Waiting(Wait::Line));
        }
    }
    assert!(run == sent);
    for receipt in sent.iter().map(|&id| chain.receipt(id).unwrap()) {
        assert_eq!(
            (&receipt.status, receipt.call().unwrap().used),
            (&alone.status, alone.call().unwrap().used)
        );
        assert_eq!(receipt.call().unwrap().output, alone.call().unwrap().output);
    }
}

#[test]
fn released_and_new_calls_share_one_bound_and_neither_shuts_the_other_out() {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 2, 0);
    let old = send_many(&mut chain, 5_000, &burning(contracts[0]));
    chain.block();
    let new = send_many(&mut chain, 5_000, &burning(contracts[1]));
    let (run, units) = calls_run(&mut chain);
    assert!(units <= MOST_IN_ALL);
    for sent in [old, new] {
        let count = run.iter().filter(|id| sent.contains(id)).count();
        assert!(10 * count > 3 * run.len(), "{count} of {}", run.len());
    }
}

#[test]
fn a_line_of_cheap_calls_gets_as_much_effort_as_each_line_of_slow_ones() {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 11, 0);
    contracts[1..].iter().for_each(|&it| _ = send_many(&mut chain, 400, &burning(it)));
    let cheap = send_many(&mut chain, 2_000, &capped(script().on(contracts[0]), 250));
    assert_eq!(chain.block().parked().filter(|id| cheap.contains(id)).count(), cheap.len());
    let (run, _) = calls_run(&mut chain);
    assert!(cheap.iter().all(|id| run.contains(id)) && run.len() > cheap.len() + 900);
}

#[test]
fn lines_whose_code_is_loaded_again_in_every_round_leave_a_cheap_line_its_share() {
    let mut chain = Sandbox::new();
    chain.fund(bob(), RICH);
    let call = |contract| sandbox::call(contract, "run", Vec::new());
    // More code than a block holds on to.
    let others: Vec<_> = (0..12).map(|index| chain.deploy(bob(), &large(index, ""), &[])).collect();
    // As large as the treasury's, so that loading it takes more than a usual turn.
    let data = "x".repeat(75_000);
    let text = format!(r#"(module (memory 2) (data "{data}") (func (export "run")))"#);
    let cheap = call(chain.deploy(bob(), &wat::parse_str(text).unwrap(), &[]));
    let mut undisturbed = chain.clone();
    send_many(&mut undisturbed, 40_000, &cheap);
    let alone = calls_run(&mut undisturbed).0.len();

    (0..2_000).for_each(|_| others.iter().for_each(|&it| _ = send(&mut chain, bob(), call(it))));
    let sent = send_many(&mut chain, 20_000, &cheap);
    assert!(chain.block().parked().count() > sent.len());
    let run = (0..5).flat_map(|_| calls_run(&mut chain).0).filter(|id| sent.contains(id)).count();
    // Half of the effort goes to the oldest lines, which are the others.
    assert!(run / 5 >= alone / 13 / 4, "{run} in five blocks, and {alone} in one when alone");
}

#[test]
fn cheap_calls_run_at_once_behind_more_dear_ones_than_the_block_has_effort_for() {
    let fast = Params { block_time_ms: 200, block_units: Units(1_000_000), ..Params::default() };
    for (params, count) in [(Params::default(), 1_000), (fast, 100)] {
        let mut chain = Sandbox::with_params(params);
        let contracts = puppets(&mut chain, 500, 0);
        for &contract in &contracts[1..] {
            send(&mut chain, alice(), script().forever().on(contract));
        }
        while chain.state().computations().unwrap().len() < 499 {
            let cheap = send_many(&mut chain, count, &capped(script().on(contracts[0]), 40));
            assert!(!chain.block().parked().any(|id| cheap.contains(&id)));
        }
    }
}

#[test]
fn transfers_take_effort_from_calls_and_never_wait_for_it() {
    let (mut chain, contract) = one_puppet(0);
    send_many(&mut chain, 2_000, &burning(contract));
    let (_, alone) = calls_run(&mut chain.clone());
    let transfer =
        |index| chain.send(alice(), Action::Transfer { to: member(index), amount: Amount(1) });
    let transfers: Vec<_> = (0..100_000).map(transfer).collect();
    let nobody = send(&mut chain, bob(), burning(member(0)));
    let (_, beside) = calls_run(&mut chain);
    assert!((alone / 2..alone * 2 / 3).contains(&beside), "{beside} of {alone}");
    assert!(transfers.iter().all(|&id| chain.receipt(id).unwrap().status == Status::Succeeded));
    assert_eq!(
        *cause(chain.receipt(nobody).unwrap()),
        Cause::NoSuchContract { address: member(0) }
    );
}

#[test]
fn first_runs_that_are_discarded_take_effort_too() {
    let mut chain = Sandbox::with_params(Params { max_live: 1, ..Params::default() });
    for contract in puppets(&mut chain, 1_500, 0) {
        send(&mut chain, bob(), script().forever().on(contract));
    }
    let receipts = &chain.block().receipts;
    let discarded = receipts.iter().filter(|it| it.status == Status::Waiting(Wait::Place)).count();
    assert!((60..=MOST_UNITS / 2_000).contains(&(discarded as u64)), "{discarded}");
}

#[test]
fn each_chunk_counts_as_if_it_missed_the_cache_unless_the_block_has_taken_it() {
    // Each of these rows fills a bucket, or nearly.
    const KEYS: u32 = 200_000;
    let (mut start, contract) = one_puppet(0);
    let fill = script().set(&[0; 4], &[7; 2_100]).times(KEYS).counting(0);
    Report::of(&start.call_with_cuts(alice(), fill.on(contract), []));
    let reads_in_a_block = |first: fn(u32) -> u32| {
        let mut chain = start.clone();
        for index in 0..4_000 {
            let reading = script().get(0, &first(index).to_le_bytes()).times(80).counting(1);
            send(&mut chain, bob(), capped(reading.on(contract), 250));
        }
        80 * calls_run(&mut chain).0.len() as u64
    };
    let [scattered, repeated] = [|index| 80 * index, |_| 0].map(reads_in_a_block);
    // A new bucket counts 7 µs, beside its branches, the read's fuel and the puppet's own work.
    assert!((1_000_000 / 19..1_000_000 / 12).contains(&scattered), "{scattered}");
    assert!(2 * repeated > 5 * scattered, "{repeated} against {scattered}");
    // New calls have a second, and a bucket that was taken before counts a sixteenth of its 7 µs.
    let [dear, cheap] = [scattered, repeated].map(|reads| 1_000_000_000 / reads);
    assert!(dear >= cheap + 7_000 - 7_000 / 16, "{dear} ns against {cheap}");
}

#[test]
fn code_counts_once_in_a_block_as_if_it_were_cold_and_holds_up_no_line_for_ever() {
    let mut chain = Sandbox::new();
    chain.fund(bob(), RICH);
    let contracts: Vec<_> =
        (0..60).map(|index| chain.deploy(bob(), &large(index, ""), &[])).collect();
    let call = |contract| sandbox::call(contract, "run", Vec::new());
    let same = send_many(&mut chain, 1_000, &call(contracts[0]));
    assert!(calls_run(&mut chain).0 == same);

    contracts.iter().for_each(|&contract| _ = send(&mut chain, bob(), call(contract)));
    let first = calls_run(&mut chain).0.len();
    // 100 ns a byte, in the quarter of a slot that dear new calls have.
    assert!((18..=22).contains(&first), "{first}");
    assert_eq!(calls_run(&mut chain).0.len(), contracts.len() - first);
}

#[test]
fn steps_on_large_modules_take_effort_from_calls_but_leave_them_some() {
    // Every computation steps in every block.
    let params = Params {
        max_live: 60,
        step_gap_blocks: 1,
        block_units: Units(15_000),
        ..Params::default()
    };
    let mut chain = Sandbox::with_params(params);
    let contract = puppets(&mut chain, 1, 0)[0];
    for index in 0..60 {
        let looping = chain.deploy(bob(), &large(index, "(loop (br 0))"), &[]);
        send(&mut chain, bob(), sandbox::call(looping, "run", Vec::new()));
    }
    (0..20).for_each(|_| _ = chain.block());
    send_many(&mut chain, 1_000, &burning(contract));
    let (_, units) = calls_run(&mut chain);
    assert_eq!(chain.continuations().len(), 60);
    assert!((MOST_UNITS / 16..MOST_UNITS / 5).contains(&units), "{units}");
}

#[test]
fn at_scale_new_calls_have_what_the_rest_of_the_block_leaves() {
    assert_eq!([Rules::CURRENT, Rules::FIFTH].map(ninths_for_new_calls), [[9, 7, 6], [9, 7, 3]]);
}

/// Alone, beside a step, and beside a line too.
fn ninths_for_new_calls(rules: Rules) -> [u64; 3] {
    let (block_units, ordinary_units) = (Units(5_000_000), Units(24_000_000));
    let mut chain =
        funded_under(rules, Params { block_units, ordinary_units, ..Params::default() });
    let contracts = puppets(&mut chain, 3, 0);
    let new_units = |chain: &Sandbox| {
        let mut chain = chain.clone();
        let new = send_many(&mut chain, 3_000, &burning(contracts[0]));
        let (run, units) = calls_run(&mut chain);
        assert!(units <= MOST_IN_ALL + 250, "{units}");
        250 * run.iter().filter(|id| new.contains(id)).count() as u64
    };
    let alone = new_units(&chain);
    send(&mut chain, alice(), tipped(script().forever().on(contracts[1]), 1));
    chain.block();
    let beside_a_step = new_units(&chain);
    send_many(&mut chain, 6_000, &burning(contracts[2]));
    chain.block();
    [alone, beside_a_step, new_units(&chain)].map(|it| (9 * it).div_ceil(MOST_IN_ALL))
}

#[test]
fn a_surges_cheap_calls_wait_neither_for_a_released_line_nor_for_an_upload() {
    let parked = |rules, block_time_ms: usize, waiting, dear| {
        let ordinary_units = Units(12_000 * block_time_ms as u64);
        let params =
            Params { block_time_ms: block_time_ms as u64, ordinary_units, ..Params::default() };
        let mut chain = funded_under(rules, params);
        let contracts = puppets(&mut chain, 3, 0);
        let ballots = chain.deploy(bob(), &large(0, ""), &[]);
        send_many(&mut chain, waiting, &burning(contracts[0]));
        chain.block();
        send_many(&mut chain, dear, &capped(script().forever().on(contracts[1]), 2_000));
        let mut cheap =
            send_many(&mut chain, 10, &capped(sandbox::call(ballots, "run", Vec::new()), 250));
        cheap.extend(send_many(
            &mut chain,
            block_time_ms,
            &capped(script().idle(60).on(contracts[2]), 150),
        ));
        for index in 0..10 * block_time_ms as u32 {
            chain.send(alice(), Action::Transfer { to: member(index), amount: Amount(1) });
        }
        chain.block().parked().filter(|id| cheap.contains(id)).count()
    };
    for (slot_ms, waiting, dear) in
        [(2_000, 4_000, 0), (2_000, 0, 200), (500, 1_000, 0), (500, 0, 50)]
    {
        assert_eq!(parked(Rules::CURRENT, slot_ms, waiting, dear), 0, "{slot_ms} {waiting}");
        assert!(parked(Rules::FIFTH, slot_ms, waiting, dear) > 0, "{slot_ms} {waiting}");
    }
}

#[test]
fn cheap_calls_to_a_large_module_run_at_once_while_many_computations_start() {
    for (block_time_ms, count) in [(2_000, 499), (500, 100)] {
        let ordinary_units = Units(12_000 * block_time_ms);
        let mut chain =
            Sandbox::with_params(Params { block_time_ms, ordinary_units, ..Params::default() });
        let contracts = puppets(&mut chain, count, 0);
        let ballots = chain.deploy(bob(), &large(0, ""), &[]);
        let vote = capped(sandbox::call(ballots, "run", Vec::new()), 250);
        for &contract in &contracts {
            send(&mut chain, alice(), script().forever().on(contract));
        }
        while chain.state().computations().unwrap().len() < contracts.len() {
            let votes = send_many(&mut chain, 20, &vote);
            assert!(!chain.block().parked().any(|id| votes.contains(&id)), "{block_time_ms}");
        }
    }
}

#[test]
fn cheap_calls_to_a_locked_contract_take_no_room_from_dearer_ones() {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 2, 0);
    send(&mut chain, alice(), script().forever().on(contracts[0]));
    chain.block();
    let dearer = send_many(&mut chain, 500, &burning(contracts[1]));
    send_many(&mut chain, 5_000, &capped(script().on(contracts[0]), 40));
    assert!(!chain.block().parked().any(|id| dearer.contains(&id)));
}

#[test]
fn at_scale_a_line_gives_way_for_one_block_after_a_heavy_one() {
    let ordinary_units = Units(24_000_000);
    let released_after = |rules, calls| {
        let mut chain = funded_under(rules, Params { ordinary_units, ..Params::default() });
        let call = burning(puppets(&mut chain, 1, 0)[0]);
        send_many(&mut chain, calls, &call);
        chain.block();
        [(); 2].map(|()| (9 * calls_run(&mut chain).1 + MOST_IN_ALL / 2) / MOST_IN_ALL)
    };
    for (rules, ninths) in [(Rules::CURRENT, [[3, 3], [2, 3]]), (Rules::FIFTH, [[6, 6], [2, 6]])] {
        assert_eq!([30_000, 120_000].map(|calls| released_after(rules, calls)), ninths);
    }
}

#[test]
fn in_a_short_slot_a_ready_line_leaves_a_tipped_step_time_beyond_loading_its_module() {
    let mut chain = Sandbox::with_params(Params { block_time_ms: 100, ..Params::default() });
    let busy = puppets(&mut chain, 1, 0)[0];
    let looping = chain.deploy(bob(), &large(0, "(loop (br 0))"), &[]);
    send(&mut chain, bob(), tipped(sandbox::call(looping, "run", Vec::new()), 1));
    send_many(&mut chain, 1_000, &burning(busy));
    chain.block();
    let used = |chain: &Sandbox| chain.state().computations().unwrap()[0].used.0;
    let before = used(&chain);
    chain.block();
    // Loading counts 25 ms, and the other 20 cover 4,400 units of the slowest code.
    assert!(used(&chain) - before >= 4_400, "{}", used(&chain) - before);
}

#[test]
fn deployments_and_cancels_weigh_more_than_their_size_and_each_fits_any_block() {
    let (mut chain, usual) = (Sandbox::new(), Params::default());
    let least = Params { ordinary_units: usual.least_ordinary_units(), ..Params::default() };
    let mut in_a_block = |action, params: &Params| {
        params.ordinary_units.0 / chain.transaction(alice(), action).weight(params).0
    };
    let largest = Action::Deploy { code: vec![0; MAX_CODE_BYTES], reads: Vec::new() };
    assert_eq!((in_a_block(largest.clone(), &usual), in_a_block(largest, &least)), (19, 1));
    assert_eq!(in_a_block(Action::Transfer { to: bob(), amount: Amount(1) }, &usual), 116_279);
    assert_eq!(in_a_block(Action::Cancel { nonce: Default::default() }, &usual), 21_459);
    let free = capped(sandbox::call(bob(), "a", Vec::new()), 0);
    assert!(in_a_block(Action::Call(free), &usual) < 45_000);
}

#[test]
fn after_a_few_bad_modules_a_node_lets_their_senders_pay_for_the_rest() {
    let mut chain = Sandbox::new();
    chain.fund(alice(), RICH);
    let mut admission = Admission::new(chain.state());
    let mut offer = || {
        let deploy = Action::Deploy { code: vec![0; MAX_CODE_BYTES], reads: Vec::new() };
        let deploy = chain.transaction(alice(), deploy);
        (admission.admit(&deploy, chain.state().time(), Amount::ZERO).unwrap(), deploy)
    };
    (0..2).for_each(|_| assert!(matches!(offer().0, Err(Refusal::BadModule(_)))));
    let (verdict, unseen) = offer();
    let id = chain.submit(unseen);
    let receipt = chain.wait(id);
    assert_eq!((cause(&receipt), Ok(receipt.fee)), (&Cause::BadModule, verdict));
}
