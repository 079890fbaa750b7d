//! Sound chains that look wrong at first sight, each beside the fault that it resembles.

use std::convert::Infallible;

use marrowgate_audit::{Check, Promises};
use marrowgate_ledger::sandbox::{self, FAUCET, SUPPLY, Sandbox};
use marrowgate_ledger::{Cause, Kind, Outcome, State, Status};
use marrowgate_treasury::{Basis, ImportPlan, Member, Officers, Treasury, on};
use marrowgate_types::{
    Action, Address, Amount, Call, Hash, Nonce, Params, Rules, Transaction, Units, encode,
};

/// `run` loops for 30,000 units, and returns whether its input is a contract, and its origin.
const WITNESS: &str = r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "output" (func $output (param i32 i32)))
  (import "marrowgate" "origin" (func $origin (param i32)))
  (import "marrowgate" "is_contract" (func $is_contract (param i32) (result i32)))
  (memory (export "memory") 1)
  (func (export "run") (local $left i32)
    (drop (call $input (i32.const 0) (i32.const 32)))
    (local.set $left (i32.const 3000000))
    (loop $again (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    (i32.store (i32.const 32) (call $is_contract (i32.const 0)))
    (call $origin (i32.const 36))
    (call $output (i32.const 32) (i32.const 36))))"#;

pub(crate) struct Audited {
    pub(crate) sandbox: Sandbox,
    pub(crate) promises: Promises,
}

impl Audited {
    pub(crate) fn of(sandbox: Sandbox) -> Self {
        Self { sandbox, promises: Promises::new(SUPPLY) }
    }

    pub(crate) fn block(
        &mut self,
        actions: Vec<Action>,
        plant: impl FnOnce(&mut Outcome, &mut State),
    ) -> Vec<Check> {
        let sent =
            Vec::from_iter(actions.into_iter().map(|it| self.sandbox.transaction(FAUCET, it)));
        self.block_of(&sent, plant)
    }

    pub(crate) fn block_of(
        &mut self,
        sent: &[Transaction],
        plant: impl FnOnce(&mut Outcome, &mut State),
    ) -> Vec<Check> {
        let before = self.sandbox.state().clone();
        sent.iter().for_each(|it| _ = self.sandbox.submit(it.clone()));
        let (mut outcome, mut after) = (self.sandbox.block().clone(), self.sandbox.state().clone());
        plant(&mut outcome, &mut after);
        let found = self.promises.check(&before, &Vec::from_iter(sent), &outcome, &after);
        found.unwrap().into_iter().map(|violation| violation.check).collect()
    }
}

#[test]
fn a_large_loser_pays_once_and_a_copy_of_it_or_of_the_winner_never() {
    let mut audited = Audited::of(Sandbox::new());
    let large = |byte| Action::Call(sandbox::call(FAUCET, "none", vec![byte; 600]));
    let rivals = [1, 2].map(|byte| audited.sandbox.clone().transaction(FAUCET, large(byte)));
    assert_eq!(audited.block_of(&rivals, |_, _| ()), []);
    let lost = audited.sandbox.receipt(rivals[1].id()).unwrap().clone();
    assert!(lost.has_lost_its_nonce());
    assert_eq!(audited.block_of(&rivals, |_, _| ()), []);
    for id in rivals.each_ref().map(Transaction::id) {
        let again = marrowgate_ledger::Receipt { id, ..lost.clone() };
        assert_eq!(audited.block_of(&rivals, |it, _| it.receipts.push(again)), [Check::P7]);
    }
}

fn deploy_witness() -> Action {
    Action::Deploy { code: wat::parse_str(WITNESS).unwrap(), reads: Vec::new() }
}

/// A chain with a witness, and a call that asks it about the contract that the next nonce would deploy.
fn witness() -> (Audited, Action) {
    let mut audited = Audited::of(Sandbox::new());
    audited.block(vec![deploy_witness()], |_, _| ());
    let [contract, next] = [0, 2].map(|nonce| Address::of_contract(FAUCET, Nonce(nonce)));
    (audited, Action::Call(sandbox::call(contract, "run", next.0.into())))
}

/// What is found until a computation has ended, if `plant` changes its output.
fn until_the_end(audited: &mut Audited, plant: fn(&mut [u8])) -> Vec<Check> {
    let mut found = Vec::new();
    while audited.promises.computations().0 == 0 {
        found.extend(audited.block(vec![], |outcome, _| {
            if let Some(Kind::Call(call)) = outcome.receipts.first_mut().map(|it| &mut it.kind) {
                plant(&mut call.output);
            }
        }));
    }
    found
}

#[test]
fn a_call_does_not_see_a_later_deployment_of_its_block_and_is_caught_if_it_does() {
    let plants: [fn(&mut [u8]); 2] = [|_| (), |output| output[0] = 1];
    let found = plants.map(|plant| {
        let (mut audited, call) = witness();
        assert_eq!(audited.block(vec![call, deploy_witness()], |_, _| ()), []);
        until_the_end(&mut audited, plant)
    });
    assert_eq!(found, [vec![], vec![Check::P6]]);
}

#[test]
fn a_call_may_wait_through_a_cancel_and_start_in_one_block() {
    let (mut audited, call) = witness();
    assert_eq!(audited.block(vec![call.clone()], |_, _| ()), []);
    assert_eq!(audited.block(vec![call, Action::Cancel { nonce: Nonce(1) }], |_, _| ()), []);
    assert_eq!(audited.sandbox.state().computations().unwrap().len(), 1);
    assert_eq!(until_the_end(&mut audited, |_| ()), []);
}

#[test]
fn and_be_topped_up_meanwhile() {
    let plants: [fn(&mut [u8]); 2] = [|_| (), |output| output[0] = 1];
    let found = plants.map(|plant| {
        let (mut audited, call) = witness();
        let Action::Call(whole) = call.clone() else { unreachable!() };
        let too_few = Action::Call(Call { max_units: Units(5_000), ..whole.clone() });
        let failing = Action::Call(Call { method: "absent".into(), ..whole.clone() });
        assert_eq!(audited.block(vec![call, failing], |_, _| ()), []);
        let top_up = Action::TopUp { nonce: Nonce(4), max_units: whole.max_units, tip: whole.tip };
        let block = vec![Action::Cancel { nonce: Nonce(1) }, too_few, top_up];
        assert_eq!(audited.block(block, |_, _| ()), []);
        until_the_end(&mut audited, plant)
    });
    assert_eq!(found, [vec![], vec![Check::P6]]);
}

#[test]
fn a_call_that_holds_too_much_in_one_piece_is_not_counted_as_run_again() {
    let hoarder = r#"(module
      (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
      (import "marrowgate" "snapshot_keep" (func $keep (param i32 i32 i32)))
      (memory (export "memory") 1)
      (func (export "run") (local $at i32)
        (loop $bytes
          (i32.store8 (local.get $at) (i32.const 1))
          (call $set (i32.const 0) (i32.const 256) (i32.const 0) (i32.const 0))
          (i32.store8 (local.get $at) (i32.const 0))
          (br_if $bytes
            (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 256))))
        (loop $again
          (i32.store (i32.const 1024) (i32.add (i32.load (i32.const 1024)) (i32.const 1)))
          (call $set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 4))
          (call $keep (i32.const 0) (i32.const 1024) (i32.const 4))
          (br $again))))"#;
    let counts = [5_000, 150_000].map(|units| {
        let mut audited = Audited::of(Sandbox::new());
        let deploy = Action::Deploy { code: wat::parse_str(hoarder).unwrap(), reads: Vec::new() };
        audited.block(vec![deploy], |_, _| ());
        let call = sandbox::call(Address::of_contract(FAUCET, Nonce(0)), "run", Vec::new());
        audited.block(vec![Action::Call(Call { max_units: Units(units), ..call })], |_, _| ());
        assert_eq!(until_the_end(&mut audited, |_| ()), []);
        audited.promises.computations()
    });
    assert_eq!(counts, [(1, 1), (1, 0)]);
}

/// Its board goes first, and `name` makes its input that board.
const SEATED: &str = r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
  (@custom "marrowgate.board" "\00\00\00\01\01\00\00\00b")
  (memory (export "memory") 1) (data (i32.const 0) "b")
  (func (export "spin") (loop (br 0)))
  (func (export "name")
    (call $set (i32.const 0) (i32.const 1) (i32.const 1) (call $input (i32.const 1) (i32.const 99)))))"#;

#[test]
fn a_board_may_last_less_than_a_block_and_nobody_goes_first_without_one() {
    let found = [false, true].map(|hides_the_naming| {
        // Later rules take no stop that was signed before its board was named.
        let mut sandbox = Sandbox::new();
        sandbox.go_on_under(marrowgate_types::Rules::FIFTH);
        let (mut audited, stranger) = (Audited::of(sandbox), Sandbox::user(0));
        let deploy = Action::Deploy { code: wat::parse_str(SEATED).unwrap(), reads: Vec::new() };
        let funding = Action::Transfer { to: stranger, amount: Amount(1 << 60) };
        audited.block(vec![deploy, funding], |_, _| ());
        let contract = Address::of_contract(FAUCET, Nonce(0));
        let mut sign = |sender, method, board: &[Address]| {
            let call = sandbox::call(contract, method, encode(&(board, 1u8)));
            audited.sandbox.transaction(sender, Action::Call(call))
        };
        let mut sent = vec![sign(FAUCET, "name", &[FAUCET]), sign(FAUCET, "spin", &[])];
        sent.extend([sign(stranger, "name", &[]), sign(FAUCET, "name", &[])]);
        let stop = Action::Stop { contract, computation: sent[1].id() };
        sent.push(audited.sandbox.transaction(FAUCET, stop));
        audited.block_of(&sent, |outcome, _| {
            if hides_the_naming {
                outcome.receipts[0].status = Status::Failed(Box::new(Cause::NoSuchMethod.into()));
            }
        })
    });
    assert_eq!(found, [vec![], vec![Check::P3]]);
}

/// `name` hands the rest of its input to the contract with which that begins. Its board is its first
/// named contract's, and goes first.
const SEATED_ELSEWHERE: &str = r#"(module
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (@custom "marrowgate.board" "\01\00\00\01\01\00\00\00b")
  (memory (export "memory") 1) (data (i32.const 200) "name")
  (func (export "spin") (loop (br 0)))
  (func (export "nop"))
  (func (export "name")
    (drop (call $call (i32.const 0) (i32.const 200) (i32.const 4) (i32.const 32)
      (i32.sub (call $input (i32.const 0) (i32.const 99)) (i32.const 32))
      (i32.const 300) (i32.const 0) (i32.const 0)))))"#;

#[test]
fn a_callee_may_change_a_board_within_a_block_even_that_of_a_contract_which_is_new_in_it() {
    for is_new in [false, true] {
        let (mut chain, user) = (Sandbox::new(), Sandbox::user(0));
        chain.fund(user, Amount(1 << 60));
        let callable =
            SEATED.replace("(module", r#"(module (@custom "marrowgate.callable" "\01")"#);
        let keeper = chain.deploy(FAUCET, &wat::parse_str(callable).unwrap(), &[]);
        let code = wat::parse_str(SEATED_ELSEWHERE).unwrap();
        let [relay, mut locked] = [(); 2].map(|()| chain.deploy(FAUCET, &code, &[keeper]));
        let name = |board: &[Address]| sandbox::call(relay, "name", encode(&(keeper, board, 1u8)));
        let first = if is_new {
            let nonce = chain.call(FAUCET, name(&[FAUCET])).nonce;
            locked = Address::of_contract(FAUCET, Nonce(nonce.0 + 1));
            Action::Deploy { code, reads: vec![keeper] }
        } else {
            name(&[FAUCET]).into()
        };
        let call = |method| sandbox::call(locked, method, Vec::new()).into();
        let sent = [
            (FAUCET, first),
            (FAUCET, call("spin")),
            (user, call("nop")),
            (FAUCET, call("nop")),
            (FAUCET, name(&[]).into()),
        ]
        .map(|(sender, action)| chain.transaction(sender, action));
        let (mut audited, nonce) = (Audited::of(chain), sent[1].body().nonce);
        assert_eq!(audited.block_of(&sent, |_, _| ()), []);
        let found = audited.block(vec![Action::Cancel { nonce }], |outcome, _| {
            assert!(Vec::from_iter(outcome.included()).ends_with(&[sent[3].id(), sent[2].id()]));
        });
        assert_eq!(found, [], "new: {is_new}");
    }
}

#[test]
fn a_move_may_mend_a_treasury_and_do_nothing_else_to_it() {
    let mut sandbox = Sandbox::under_first_rules(Params::default());
    let mut released = [
        &include_bytes!("../../../treasury/tests/sandbox/released/register.wasm")[..],
        include_bytes!("../../../treasury/tests/sandbox/released/fund.wasm"),
        include_bytes!("../../../treasury/tests/sandbox/released/ballots.wasm"),
    ]
    .into_iter();
    let Ok(treasury) = Treasury::deploy(|action| {
        let Action::Deploy { reads, .. } = action else { unreachable!() };
        Ok::<_, Infallible>(sandbox.deploy(FAUCET, released.next().unwrap(), &reads))
    });
    let member = |n| Member { id: format!("m{n}"), address: Sandbox::user(n), shares: 1 };
    let plan = ImportPlan::first(&Vec::from_iter((0..40).map(member))).unwrap();
    let calls = treasury.init(&Officers::sole(FAUCET)).into_iter();
    for call in calls.chain([treasury.begin_import(&plan)]).chain(treasury.chunks(&plan)) {
        assert_eq!(sandbox.call(FAUCET, call).failure(), None);
    }
    sandbox.fund(treasury.fund, Amount(1 << 60));

    // The move notes its time in the register, to which a call then fails.
    let failing = Action::Call(sandbox::call(treasury.register, "missing", vec![]));
    sandbox.upgrade();
    let mut fork = sandbox.clone();
    assert_eq!(Audited::of(sandbox.clone()).block(vec![failing.clone()], |_, _| ()), []);

    let change = treasury.set_officers(&Officers::sole(Sandbox::user(0)));
    fork.send(FAUCET, Action::Call(on(change, Basis::FIRST)));
    fork.block();
    let found = Audited::of(sandbox).block(vec![failing], |_, after| *after = fork.state().clone());
    assert_eq!(found, [Check::P2]);
}

/// `ask` calls `write` of the contract that its input names. `write` stores a key and pays a coin away,
/// and `idle` loops for 30,000 units.
fn relay(is_callable: bool) -> Vec<u8> {
    let section = if is_callable { r#"(@custom "marrowgate.callable" "\01")"# } else { "" };
    let text = format!(
        r#"(module {section}
  (import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "marrowgate" "storage_set" (func $set (param i32 i32 i32 i32)))
  (import "marrowgate" "transfer" (func $transfer (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 32) "write")
  (data (i32.const 64) "\01")
  (func (export "ask")
    (drop (call $input (i32.const 0) (i32.const 32)))
    (drop (call $call (i32.const 0) (i32.const 32) (i32.const 5) (i32.const 0) (i32.const 0)
      (i32.const 96) (i32.const 0) (i32.const 0))))
  (func (export "write")
    (call $set (i32.const 32) (i32.const 5) (i32.const 32) (i32.const 5))
    (call $transfer (i32.const 32) (i32.const 64)))
  (func (export "idle") (local $left i32)
    (local.set $left (i32.const 3000000))
    (loop $again (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))))"#
    );
    wat::parse_str(text).unwrap()
}

/// A chain with a relay that can lock and one that can be called, and a call from one to the other.
fn relays(rules: Rules) -> (Audited, [Address; 2], Action) {
    let mut sandbox = Sandbox::new();
    sandbox.go_on_under(rules);
    let [caller, callee] =
        [false, true].map(|it| sandbox.deploy_upgradable(FAUCET, &relay(it), &[]));
    sandbox.fund(callee, Amount(10));
    let ask = Action::Call(sandbox::call(caller, "ask", callee.0.into()));
    (Audited::of(sandbox), [caller, callee], ask)
}

#[test]
fn a_callee_changes_without_a_call_of_its_own_but_only_if_the_receipt_names_it() {
    let plants: [fn(&mut Outcome, &mut State); 2] = [
        |_, _| (),
        |outcome, _| match &mut outcome.receipts[1].kind {
            Kind::Call(call) => call.callees.clear(),
            _ => unreachable!(),
        },
    ];
    let found = plants.map(|plant| {
        let (mut audited, [_, callee], ask) = relays(Rules::CURRENT);
        let failing = Action::Call(sandbox::call(callee, "absent", Vec::new()));
        audited.block(vec![failing, ask], plant)
    });
    assert_eq!(found, [vec![], vec![Check::P2, Check::P3]]);
}

#[test]
fn a_call_may_wait_for_its_callees_upgrade_and_then_for_its_own_contract() {
    assert_eq!(lines_beside_an_upgrade(Rules::FOURTH), [[0, 2], [2, 0], [0, 0]]);
}

#[test]
fn a_call_may_wait_in_its_own_line_for_a_trusted_callees_upgrade() {
    assert_eq!(lines_beside_an_upgrade(Rules::FIFTH), [[3, 0], [0, 0]]);
}

/// The lengths that the lines of a caller and its callee take in turn, on a chain that passes the audit.
fn lines_beside_an_upgrade(rules: Rules) -> Vec<[u64; 2]> {
    let (mut audited, [caller, callee], ask) = relays(rules);
    let idle = |contract| sandbox::call(contract, "idle", Vec::new());
    let (code, max_memory_mib) = (relay(true), None);
    let upgrade =
        Action::Upgrade { call: idle(callee), replaces: Hash::of(&code), code, max_memory_mib };
    let waiting = |audited: &Audited| {
        [caller, callee].map(|it| audited.sandbox.state().account(it).unwrap().waiting)
    };
    assert_eq!(audited.block(vec![upgrade, ask.clone(), ask], |_, _| ()), []);
    assert_eq!(audited.block(vec![Action::Call(idle(caller))], |_, _| ()), []);
    let mut lines = vec![waiting(&audited)];
    while audited.sandbox.state().open_calls().count() > 0 {
        assert_eq!(audited.block(vec![], |_, _| ()), []);
        lines.push(waiting(&audited));
    }
    lines.dedup();
    assert_eq!(audited.sandbox.balance(callee), Amount(8));
    // The audit runs no call again that has waited, as the caller's long one does under rules 5.
    let compared = if rules == Rules::FOURTH { 2 } else { 1 };
    assert_eq!(audited.promises.computations(), (2, compared));
    lines
}
