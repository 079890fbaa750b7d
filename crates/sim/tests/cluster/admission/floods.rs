//! What one sender floods a node with is paid for, and holds up nobody else.

use marrowgate_ledger::Refusal::{CannotPay, NonceUsed};
use marrowgate_replica::{Refusal, Update};
use marrowgate_types::{Action, Address, Amount, Body, Call, Nonce, Transaction, Units};

use crate::ALICE;
use crate::net::{Net, SLOT_MS, key};

/// The steward, who has no money at first.
fn other() -> Address {
    key("fees", 0).address()
}

fn signed(net: &Net, role: &str, nonce: u64, action: Action) -> Transaction {
    let (key, chain) = (key(role, 0), net.committee().chain());
    Body { chain, sender: key.address(), nonce: Nonce(nonce), expires: None, action }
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
    let officer: String = other().0.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let code = wat::parse_str(format!(
        r#"(module (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
        (@custom "marrowgate.board" "\00\00\00\01\01\00\00\00o")
        (memory (export "memory") 1) (data (i32.const 0) "o\01\00\00\00{officer}\01")
        (func (export "seat") (call $set (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 37))))"#
    ));
    let deploy = net.sign(Action::Deploy { code: code.unwrap(), reads: Vec::new() });
    let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
    wait_ms(&mut net, deploy);
    fund(&mut net, other(), 1 << 20);
    let (method, input, max_units) = ("seat".into(), Vec::new(), Units(1_000));
    let (value, tip) = (Amount::ZERO, Amount::ZERO);
    let call = Action::Call(Call { contract, method, input, value, max_units, tip });
    for (nonce, action) in (0..).zip([call.clone(), Action::Reserve { contracts: vec![contract] }])
    {
        let transaction = signed(&net, "fees", nonce, action);
        wait_ms(&mut net, transaction);
    }
    let top_up = Action::TopUp { nonce: Nonce(1 << 40), max_units, tip };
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
