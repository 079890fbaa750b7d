//! What one sender floods a node with is paid for, and holds up nobody else.

use marrowgate_ledger::Refusal::{CannotPay, NonceUsed};
use marrowgate_replica::{Refusal, Update};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, KeyChange, Nonce, Transaction, Units,
};

use crate::ALICE;
use crate::net::{Net, SLOT_MS, key};

/// The steward, who has no money at first.
fn other() -> Address {
    key("fees", 0).address()
}

fn signed(net: &Net, role: &str, nonce: u64, action: Action) -> Transaction {
    let (key, chain) = (key(role, 0), net.committee().chain());
    Body {
        chain,
        sender: key.address(),
        nonce: Nonce(nonce),
        expires: None,
        key: None,
        conditions: Conditions::NONE,
        action,
    }
    .sign(&key)
    .unwrap()
}

fn pay(amount: u128) -> Action {
    Action::Transfer { to: ALICE, amount: Amount(amount) }
}

fn cancel(nonce: u64) -> Action {
    Action::Cancel { nonce: Nonce(nonce) }
}

/// Has node 0 take a transaction, and gives the time until a block holds it.
fn wait_ms(net: &mut Net, transaction: Transaction) -> u64 {
    let (id, sent) = (transaction.id(), net.now());
    assert_eq!(net.submit(0, vec![transaction]), [Ok(())]);
    net.until("a block holds it", 99 * SLOT_MS, |net| !net.replica(0).pool().contains(id));
    net.now().ms_since(sent)
}

fn fund(net: &mut Net, to: Address, amount: u128) {
    let transfer = net.sign(Action::Transfer { to, amount: Amount(amount) });
    wait_ms(net, transfer);
}

/// Has node 1 take a transaction, and waits until node 0 holds its batch.
fn send_elsewhere(net: &mut Net, transaction: Transaction) {
    let height = net.view(0).confirmed.block.height;
    assert_eq!(net.submit(1, vec![transaction]), [Ok(())]);
    net.until("its batch has come", SLOT_MS, |net| net.view(0).counters.held_batch_bytes > 0);
    assert_eq!(net.view(0).confirmed.block.height, height);
}

#[test]
fn money_that_is_seen_to_be_spent_through_another_node_buys_no_room() {
    let mut net = Net::new(4, 0);
    fund(&mut net, other(), 1_000_000);
    net.mid_slot();
    let [most, again, little] = [(0, 600_000), (1, 600_000), (2, 1)]
        .map(|(nonce, it)| signed(&net, "fees", nonce, pay(it)));
    send_elsewhere(&mut net, most.clone());
    let put_off = Err(Refusal::SpentElsewhere { retry_after_ms: SLOT_MS });
    // A client that fails over sends a copy, which must count only once.
    assert_eq!(net.submit(0, vec![again.clone(), most, little]), [put_off, Ok(()), Ok(())]);
    net.until_paid(ALICE, 600_001);
    assert!(matches!(net.submit(0, vec![again])[..], [Err(Refusal::Ledger(CannotPay { .. }))]));
}

#[test]
fn what_was_spent_through_another_node_counts_only_until_a_block_holds_it() {
    let mut net = Net::new(4, 0);
    fund(&mut net, other(), 1_000_000);
    net.mid_slot();
    let [most, little, rest] = [(0, 600_000), (1, 1), (2, 300_000)]
        .map(|(nonce, it)| signed(&net, "fees", nonce, pay(it)));
    send_elsewhere(&mut net, most);
    assert_eq!(net.submit(0, vec![little]), [Ok(())]);
    net.until_paid(ALICE, 600_001);
    assert_eq!(net.submit(0, vec![rest]), [Ok(())]);
}

#[test]
fn a_pending_payment_holds_back_no_first_objection() {
    let mut net = Net::new(4, 0);
    fund(&mut net, other(), 1_000_000);
    net.mid_slot();
    let probe = signed(&net, "fees", 0, pay(0));
    let state = net.view(0).confirmed.state.clone();
    let most = state.balance(other()).unwrap() - state.admit(&probe, net.now()).unwrap().unwrap();
    let object = Action::Keys(KeyChange::Object);
    let all = (0..).zip([pay(most.0), object.clone(), object]);
    let all = all.map(|(nonce, action)| signed(&net, "fees", nonce, action)).collect();
    let verdicts = net.submit(0, all);
    assert!(matches!(verdicts[..], [Ok(()), Ok(()), Err(Refusal::Ledger(_))]), "{verdicts:?}");
}

#[test]
fn a_node_takes_only_a_few_small_rivals_for_a_nonce_and_still_takes_its_cancel() {
    let mut net = Net::new(4, 0);
    net.mid_slot();
    let (method, input, max_units) = ("m".into(), vec![0; 3_000], Units::ZERO);
    let (contract, value, tip) = (ALICE, Amount::ZERO, Amount::ZERO);
    let large = Action::Call(Call { contract, method, input, value, max_units, tip });
    let rivals = [pay(1), large.clone(), pay(2), cancel(9), pay(3), pay(4), cancel(8), cancel(1)];
    let all = rivals.into_iter().map(|it| (1, it)).chain([(2, cancel(3)), (3, large)]);
    let all: Vec<_> = all.map(|(nonce, action)| signed(&net, "client", nonce, action)).collect();
    let mut expected = vec![Ok(()); all.len()];
    for (at, nonce) in [(1, 1), (5, 1), (6, 1), (9, 3)] {
        expected[at] = Err(Refusal::Contested { nonce: Nonce(nonce), retry_after_ms: SLOT_MS });
    }
    assert_eq!(net.submit(0, all.clone()), expected);
    let passage = net.replica(0).door().pass(net.clock(0).steady, 0, 170);
    assert_eq!(passage.refusal, None, "one sender's rivals keep nobody else out");
    net.run_slots(3);
    assert_eq!(net.submit(0, vec![all[1].clone()]), [Err(NonceUsed { nonce: Nonce(1) }.into())]);
}

#[test]
fn cancels_must_pay_beside_each_other_but_every_pending_payment_can_be_cancelled() {
    let mut net = Net::new(4, 0);
    let poor = key("poor", 0).address();
    fund(&mut net, poor, 10 * 43);
    net.mid_slot();
    let payments = (0..10).map(|it| signed(&net, "poor", it, pay(0))).collect();
    assert_eq!(net.submit(0, payments), vec![Ok(()); 10]);
    let spare = (1..100).map(|it| signed(&net, "poor", 256 * it, cancel(256 * it))).collect();
    let verdicts = net.submit(0, spare);
    assert!((1..10).contains(&verdicts.iter().filter(|it| it.is_ok()).count()));
    assert!(matches!(verdicts[98], Err(Refusal::Ledger(CannotPay { .. }))));
    let meant = (0..10).map(|it| signed(&net, "poor", it, cancel(it))).collect();
    assert_eq!(net.submit(0, meant), vec![Ok(()); 10]);
}

#[test]
fn only_one_cancel_counts_on_the_refund_of_an_open_call() {
    let mut net = Net::new(4, 0);
    let call = net.deploy_loop(Units(10_000_000));
    let call = signed(&net, "poor", 0, call);
    fund(&mut net, key("poor", 0).address(), 10_000_000 + u128::from(call.size_units().0));
    wait_ms(&mut net, call);
    let cancels = (1..3).map(|it| signed(&net, "poor", it, cancel(0))).collect();
    let verdicts = net.submit(0, cancels);
    assert!(matches!(verdicts[..], [Ok(()), Err(Refusal::Ledger(CannotPay { .. }))]));
}

#[test]
fn a_crowd_of_calls_to_one_locked_contract_delays_no_call_to_another() {
    let mut net = Net::with(4, 0, |params, settings| {
        (params.ordinary_units, settings.pool_bytes) = (Units(70_000), 1 << 20);
    });
    let [crowded, quiet] = [(); 2].map(|()| net.deploy_loop(Units(10_000_000)));
    let locks = [&crowded, &quiet].map(|call| net.sign(call.clone()));
    assert_eq!(net.submit(0, locks.into()), [Ok(()), Ok(())]);
    net.run_slots(3);
    let crowd = (0..6_000).map(|_| net.sign(crowded.clone())).collect();
    assert!(net.submit(0, crowd)[5_999].is_err(), "the pool is full");
    let call = net.sign(quiet);
    let waited_ms = wait_ms(&mut net, call);
    assert!(waited_ms <= 4 * SLOT_MS, "{waited_ms}");
    assert!(net.view(0).counters.pool_bytes > 800 << 10, "the crowd is still there");
}

#[test]
fn no_urgent_transactions_of_a_stranger_delay_a_reserved_contracts_board() {
    let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(700_000));
    let (call, top_up) = (reserved(&mut net, 0, Some(other())), top_up());
    for (nonce, action) in (2..).zip([call, cancel(99)]) {
        net.mid_slot();
        for at in 0..4 {
            let flood = (0..800).map(|_| net.sign(top_up.clone())).collect();
            assert!(net.submit(at, flood)[799].is_err(), "the node is full");
        }
        let transaction = signed(&net, "fees", nonce, action);
        let waited_ms = wait_ms(&mut net, transaction);
        assert!(waited_ms <= 2 * SLOT_MS, "{waited_ms}");
    }
}

#[test]
fn a_top_up_stays_behind_its_call_to_a_locked_and_reserved_contract() {
    let mut net = Net::new(4, 0);
    let Action::Call(call) = net.deploy_loop(Units(10_000_000)) else { unreachable!() };
    let lock = net.sign(Action::Call(call.clone()));
    wait_ms(&mut net, lock);
    fund(&mut net, other(), 1 << 20);
    let reserve = signed(&net, "fees", 0, Action::Reserve { contracts: vec![call.contract] });
    wait_ms(&mut net, reserve);
    net.mid_slot();
    let first = net.sign(Action::Call(Call { max_units: Units(1), ..call.clone() }));
    let Call { max_units, tip, .. } = call;
    let top_up = net.sign(Action::TopUp { nonce: first.body().nonce, max_units, tip });
    let id = top_up.id();
    assert_eq!(net.submit(0, vec![first, top_up]), [Ok(()), Ok(())]);
    net.run_slots(3);
    let succeeded = |update: &Update| match update {
        Update::Confirmed(block) => {
            block.outcome.receipts.iter().any(|it| it.id == id && it.failure().is_none())
        }
        _ => false,
    };
    assert!(net.updates(0).iter().any(succeeded));
}

/// Two blocks' worth are in batches and one more batch may pass that bound. Then a call has the
/// block after, which takes up to a slot to come and another to be confirmed.
const PROMPT_MS: u64 = 6 * SLOT_MS;

/// Four producers with small blocks, and a call to each of so many locked contracts.
fn locked(contracts: usize, pool_bytes: u64) -> (Net, Vec<Call>) {
    let net = Net::with(4, 0, |params, settings| {
        (params.ordinary_units, settings.pool_bytes) = (Units(70_000), pool_bytes);
    });
    lock(net, contracts)
}

fn lock(mut net: Net, contracts: usize) -> (Net, Vec<Call>) {
    let calls: Vec<_> = (0..contracts).map(|_| net.deploy_loop(Units(10_000_000))).collect();
    let locks = calls.iter().map(|call| net.sign(call.clone())).collect();
    assert_eq!(net.submit(0, locks), vec![Ok(()); contracts]);
    net.run_slots(12);
    let short = |action| match action {
        Action::Call(call) => Call { max_units: Units(10), ..call },
        _ => unreachable!(),
    };
    (net, calls.into_iter().map(short).collect())
}

/// Funds so many new keys, and gives their roles.
fn strangers(net: &mut Net, count: usize) -> Vec<String> {
    let roles: Vec<_> = (0..count).map(|at| format!("stranger {at}")).collect();
    for some in roles.chunks(1_000) {
        let fund = |role| Action::Transfer { to: key(role, 0).address(), amount: Amount(100_000) };
        let transfers = some.iter().map(|role| net.sign(fund(role))).collect();
        assert_eq!(net.submit(0, transfers), vec![Ok(()); some.len()]);
        net.run_slots(2);
    }
    roles
}

fn padded(call: &Call, bytes: usize) -> Action {
    Action::Call(Call { input: vec![0; bytes], ..call.clone() })
}

#[test]
fn a_short_call_passes_a_crowd_at_its_own_contract() {
    for (keys, each, bytes) in [(1, 8_000, 0), (400, 1, 4_000)] {
        let (mut net, calls) = locked(1, 128 << 20);
        fund(&mut net, other(), 1 << 20);
        let mut crowd = Vec::new();
        for role in strangers(&mut net, keys) {
            fund(&mut net, key(&role, 0).address(), 1 << 20);
            crowd.extend((0..each).map(|it| signed(&net, &role, it, padded(&calls[0], bytes))));
        }
        net.submit(0, crowd);
        let vote = signed(&net, "fees", 0, padded(&calls[0], 40));
        let waited_ms = wait_ms(&mut net, vote);
        assert!(waited_ms <= PROMPT_MS, "{waited_ms}");
        assert!(net.view(0).counters.pool_bytes > 1 << 20, "the crowd is still there");
    }
}

#[test]
fn a_node_refuses_calls_that_would_wait_long_for_a_block_however_many_keys_send_them() {
    let small = [1, 4].map(|nodes| (nodes, 70_000, SLOT_MS, 1_000));
    let large = [(1, 700_000, 2_000, 1_900), (1, 5_000_000, 2_000, 12_000)];
    for (nodes, units, slot_ms, bytes) in small.into_iter().chain(large) {
        let net = Net::with(4, 0, |params, settings| {
            (params.ordinary_units, params.block_time_ms) = (Units(units), slot_ms);
            settings.pool_bytes = 128 << 20;
        });
        let (mut net, calls) = lock(net, 1);
        let roles = strangers(&mut net, 4_000);
        let (mut refused, mut sent) = (0, net.now());
        for (turn, some) in roles.chunks(100).enumerate() {
            let crowd = some.iter().map(|it| signed(&net, it, 0, padded(&calls[0], bytes)));
            let verdicts = net.submit(turn % nodes, crowd.collect());
            refused += verdicts.iter().filter(|it| matches!(it, Err(Refusal::Full { .. }))).count();
            sent = net.now();
            net.run_ms(20);
        }
        let is_empty = |net: &Net| net.views().all(|view| view.counters.pool_transactions == 0);
        net.until("blocks hold all that was taken", 200_000, is_empty);
        let waited_ms = net.now().ms_since(sent);
        let is_in_time = waited_ms <= 30_000 + PROMPT_MS;
        assert!(refused > 0 && is_in_time, "{units} units: {refused} refused, {waited_ms} ms");
    }
}

#[test]
fn crowds_at_many_locked_contracts_shut_out_no_short_call_to_another() {
    let (mut net, calls) = locked(72, 1 << 20);
    fund(&mut net, other(), 1 << 20);
    for (at, call) in calls[1..].iter().enumerate() {
        let count = if at == 0 { 300 } else { 2 };
        let crowd = (0..count).map(|_| net.sign(padded(call, 3_800))).collect();
        net.submit(0, crowd);
    }
    let vote = signed(&net, "fees", 0, padded(&calls[0], 40));
    let waited_ms = wait_ms(&mut net, vote);
    assert!(waited_ms <= PROMPT_MS, "{waited_ms}");
}

/// Has node 0 take `action` from the funded user until it is full.
fn fill_with(net: &mut Net, action: &Action) {
    let flood = (0..4_000).map(|_| net.sign(action.clone())).collect();
    assert!(net.submit(0, flood)[3_999].is_err(), "the node is full");
}

fn top_up() -> Action {
    Action::TopUp { nonce: Nonce(1 << 40), max_units: Units(1_000), tip: Amount::ZERO }
}

/// Deploys a contract that has a reservation to itself, and gives a call of it.
fn reserved(net: &mut Net, number: u64, officer: Option<Address>) -> Action {
    let board = officer.map(|_| r#"(@custom "marrowgate.board" "\00\00\00\01\01\00\00\00o")"#);
    let (board, officer) = (board.unwrap_or_default(), officer.unwrap_or(ALICE));
    let officer: String = officer.0.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let code = wat::parse_str(format!(
        r#"(module (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32))) {board}
        (memory (export "memory") 1) (data (i32.const 0) "o\01\00\00\00{officer}\01")
        (func (export "seat") (call $set (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 37))))"#
    ));
    let deploy = net.sign(Action::Deploy { code: code.unwrap(), reads: Vec::new() });
    let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
    wait_ms(net, deploy);
    fund(net, other(), 1 << 20);
    let (method, input, max_units) = ("seat".into(), Vec::new(), Units(1_000));
    let (value, tip) = (Amount::ZERO, Amount::ZERO);
    let call = Action::Call(Call { contract, method, input, value, max_units, tip });
    let seat = net.sign(call.clone());
    wait_ms(net, seat);
    let reserve = signed(net, "fees", number, Action::Reserve { contracts: vec![contract] });
    wait_ms(net, reserve);
    call
}

#[test]
fn no_kind_of_pressing_transaction_takes_the_room_of_another() {
    let mut refused = Vec::new();
    for (flood, wanted) in (0..5).flat_map(|it| (0..5).map(move |other| (it, other))) {
        // Only the funded user's own board can flood, and only the steward's is wanted.
        if flood == wanted || flood == 4 || wanted == 3 {
            continue;
        }
        let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(70_000));
        let open = reserved(&mut net, 0, None);
        let boards = [(1, key("client", 0).address()), (2, other())];
        let [own, stewards] = boards.map(|(at, officer)| reserved(&mut net, at, Some(officer)));
        let kinds = [cancel(1 << 40), top_up(), open, own, stewards];
        let stranger = strangers(&mut net, 2);
        fund(&mut net, key(&stranger[0], 0).address(), 1 << 30);
        net.mid_slot();
        let role = if flood == 3 { "client" } else { &stranger[0] };
        let crowd = (1 << 20..).take(3_000).map(|nonce| match &kinds[flood] {
            Action::Cancel { .. } => signed(&net, role, nonce, cancel(nonce)),
            action => signed(&net, role, nonce, action.clone()),
        });
        let crowd = crowd.collect();
        assert!(net.submit(0, crowd)[2_999].is_err(), "the node is full");
        fill_with(&mut net, &pay(1));
        let role = if wanted == 4 { "fees" } else { &stranger[1] };
        let one = signed(&net, role, 9, kinds[wanted].clone());
        refused.extend(net.submit(0, vec![one])[0].is_err().then_some((flood, wanted)));
    }
    assert_eq!(refused, []);
}

#[test]
fn every_cancel_that_a_node_takes_in_a_halt_wins_though_they_fill_several_blocks() {
    for at in [0, 1] {
        let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(70_000));
        (2..4).for_each(|producer| net.kill(producer));
        net.run_slots(4);
        let payments = net.transfers(ALICE, 1_500);
        assert_eq!(net.submit(0, payments.clone()), vec![Ok(()); 1_500]);
        net.run_slots(2);
        // The last payments are cancelled first, so the order of batches does not help.
        let cancels = payments.iter().rev().map(|it| net.sign(cancel(it.body().nonce.0))).collect();
        let taken = net.submit(at, cancels).iter().filter(|it| it.is_ok()).count();
        assert!(taken >= 290, "a block's worth, not {taken}");
        net.run_slots(2);
        (2..4).for_each(|producer| net.start(producer));
        let is_done = |net: &Net| net.views().all(|view| view.counters.pool_transactions == 0);
        net.until("blocks hold them all", 30_000, is_done);
        net.run_slots(2);
        assert_eq!(net.view(0).finalized.state.balance(ALICE).unwrap().0, 1_500 - taken as u128);
    }
}

/// Gives each of the first `nodes` as much of a stranger's `action` as it takes, up to `most`.
fn crowd(net: &mut Net, nodes: usize, most: usize, action: &Action) {
    for at in 0..nodes {
        let crowd = (0..most).map(|_| net.sign(action.clone())).collect();
        net.submit(at, crowd);
    }
}

/// Has `payer` take a payment of the steward, and `canceller` its cancel.
fn pay_and_cancel(net: &mut Net, payer: usize, canceller: usize) {
    for (at, nonce, action) in [(payer, 0, pay(1)), (canceller, 1, cancel(0))] {
        assert_eq!(net.submit(at, vec![signed(net, "fees", nonce, action)]), [Ok(())]);
    }
}

fn assert_cancel_wins(net: &mut Net) {
    let is_done = |net: &Net| net.views().all(|view| view.counters.pool_transactions == 0);
    net.until("blocks hold them all", 60_000, is_done);
    assert_eq!(net.view(0).confirmed.state.balance(ALICE).unwrap().0, 0);
}

/// A network with small blocks and a funded steward, just after a block that will be the last for 4 s.
fn between_slow_blocks(producers: usize, followers: usize) -> Net {
    let mut net = Net::with(producers, followers, |params, _| {
        (params.ordinary_units, params.block_time_ms) = (Units(70_000), 4_000);
    });
    fund(&mut net, other(), 1 << 20);
    net
}

/// The funded user's cancels of nonces that it never uses.
fn spare_cancels(net: &mut Net, count: usize) -> Vec<Transaction> {
    let mut spare = |_| {
        let unused = net.sign(pay(0)).body().nonce;
        net.sign(cancel(unused.0))
    };
    (0..count).map(&mut spare).collect()
}

#[test]
fn a_followers_cancel_wins_though_the_producers_take_no_more_from_clients() {
    for payer in 0..4 {
        let mut net = between_slow_blocks(4, 1);
        for at in 0..4 {
            let crowd = spare_cancels(&mut net, 400);
            assert!(net.submit(at, crowd)[399].is_err(), "the node is full");
        }
        net.run_ms(2_100);
        pay_and_cancel(&mut net, payer, 4);
        assert_cancel_wins(&mut net);
    }
}

#[test]
fn a_cancel_wins_though_top_ups_fill_the_mesh() {
    let mut net = between_slow_blocks(16, 0);
    crowd(&mut net, 16, 9, &top_up());
    net.run_ms(2_100);
    pay_and_cancel(&mut net, 0, 0);
    assert_cancel_wins(&mut net);
}

#[test]
fn a_cancel_wins_after_a_halt_that_has_left_thousands_of_tiny_batches() {
    let mut net = Net::with(14, 0, |params, _| params.ordinary_units = Units(2_000_000));
    fund(&mut net, other(), 1 << 20);
    (7..14).for_each(|producer| net.kill(producer));
    for _ in 0..1_800 {
        for at in 0..7 {
            let one = spare_cancels(&mut net, 1);
            assert_eq!(net.submit(at, one), [Ok(())]);
        }
        net.run_slots(1);
    }
    pay_and_cancel(&mut net, 0, 0);
    net.run_slots(2);
    assert_eq!(net.view(0).counters.outbox_bytes, 0, "the next leader may lack the cancel");
    (7..14).for_each(|producer| net.start(producer));
    assert_cancel_wins(&mut net);
}

#[test]
fn a_strangers_cancels_hold_up_no_transaction_in_the_batch_of_their_targets_or_after_it() {
    let mut net = Net::with(4, 0, |params, _| params.ordinary_units = Units(70_000));
    fund(&mut net, other(), 1 << 20);
    net.mid_slot();
    let mut baits = net.transfers(ALICE, 150);
    let honest = [0, 1].map(|nonce| signed(&net, "fees", nonce, pay(0)));
    assert_eq!(net.submit(0, [&baits[..], &honest[..1]].concat()), vec![Ok(()); 151]);
    for slot in 0..3 {
        for at in 0..4 {
            let mut crowd = spare_cancels(&mut net, 400);
            for named in crowd.iter_mut().step_by(35) {
                *named = net.sign(cancel(baits.pop().unwrap().body().nonce.0));
            }
            assert!(net.submit(at, crowd)[399].is_err(), "the node is full");
        }
        if slot == 0 {
            assert_eq!(net.submit(0, honest[1..].to_vec()), [Ok(())]);
        }
        net.mid_slot();
    }
    assert_eq!(honest.map(|it| net.replica(0).pool().contains(it.id())), [false; 2]);
}

#[test]
fn followers_refuse_cancels_before_their_producer_must_drop_any() {
    let mut net = between_slow_blocks(1, 40);
    net.run_ms(12_000);
    fund(&mut net, other(), 1);
    let mut taken = Vec::new();
    for at in 1..37 {
        let crowd = spare_cancels(&mut net, 70);
        let verdicts = net.submit(at, crowd.clone());
        taken.extend(crowd.iter().zip(verdicts).filter(|it| it.1.is_ok()).map(|it| it.0.id()));
        net.run_ms(80);
    }
    let dropped = taken.iter().filter(|&&id| !net.replica(0).pool().contains(id)).count();
    assert!(dropped == 0 && taken.len() * 233 >= 4 * 70_000, "{dropped} of {}", taken.len());
    let late = signed(&net, "fees", 1, cancel(0));
    for at in 37..41 {
        assert!(matches!(net.submit(at, vec![late.clone()])[0], Err(Refusal::Full { .. })));
    }
    net.run_ms(12_000);
    pay_and_cancel(&mut net, 0, 40);
    assert_cancel_wins(&mut net);
}

#[test]
fn cancels_that_followers_take_all_at_once_are_sent_until_they_have_ended() {
    let mut net = between_slow_blocks(1, 23);
    net.run_ms(12_000);
    net.partition([0]);
    let mut taken = Vec::new();
    for at in 1..24 {
        let crowd = spare_cancels(&mut net, 70);
        let verdicts = net.submit(at, crowd.clone());
        taken.extend(crowd.iter().zip(verdicts).filter(|it| it.1.is_ok()).map(|it| it.0.id()));
    }
    assert!(taken.len() * 233 > 5 * 70_000, "more than a producer holds: {}", taken.len());
    net.partition([]);
    net.until("all have ended", 200_000, |net| taken.iter().all(|&id| net.audit.is_final(id)));
}

#[test]
fn a_node_refuses_the_cancel_that_makes_a_chain_longer_than_a_block_takes_along() {
    for order in [[1, 2, 3, 4, 5], [5, 4, 3, 2, 1], [1, 2, 4, 5, 3]] {
        let mut net = Net::new(4, 0);
        net.mid_slot();
        let chain = order.map(|nonce| signed(&net, "client", nonce, cancel(nonce - 1)));
        let mut expected = vec![Ok(()); 4];
        expected.push(Err(Refusal::LongChain { retry_after_ms: SLOT_MS }));
        assert_eq!(net.submit(0, chain.to_vec()), expected);
        net.run_slots(3);
        let later = (11..15).map(|nonce| signed(&net, "client", nonce, cancel(nonce - 1)));
        assert_eq!(net.submit(0, later.collect()), vec![Ok(()); 4]);
    }
}
