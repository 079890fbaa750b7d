//! Transactions, modules and frozen states, run as a node would run them.

use std::sync::LazyLock;

use marrowgate_ledger::Outcome;
use marrowgate_ledger::sandbox::{self, FAUCET, Sandbox};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Fuel, Hash, KeyChange, Motion, Nonce, Order,
    Params, SecretKey, Signature, SoftPasskey, Timestamp, Tokens, Transaction, Units, encode,
};
use marrowgate_vm::{Guest, Host, Interrupt, Limits, Machine, Module, NoPages};

use crate::canonical;

fn call(contract: Address) -> Call {
    Call { max_units: Units(2_000), value: Amount(50), ..sandbox::call(contract, "main", vec![]) }
}

fn first_contract() -> Address {
    Address::of_contract(FAUCET, Nonce::ZERO)
}

pub(crate) fn modules() -> Vec<Vec<u8>> {
    vec![wat::parse_str(include_str!("contract.wat")).unwrap()]
}

/// A module is refused, or a call of it gives the same state wherever it is cut.
pub(crate) fn check_module(code: &[u8]) -> bool {
    let mut whole = Sandbox::new();
    if whole.state().ledger().check_module(code).is_err() {
        return false;
    }
    let call = call(whole.deploy(FAUCET, code, &[]));
    let mut cut = whole.clone();
    whole.call_with_cuts(FAUCET, call.clone(), []);
    cut.call_with_cuts(FAUCET, call, (1..20).map(|step| Fuel(1_000 * step)));
    assert_eq!(whole.state().root(), cut.state().root());
    true
}

pub(crate) fn sample_transactions() -> Vec<Transaction> {
    const EMPTY: &[u8] = b"\0asm\x01\0\0\0";
    let chain = Sandbox::new().state().ledger().genesis().chain();
    let actions = [
        Action::Transfer { to: first_contract(), amount: Amount(u128::MAX / 2) },
        Action::Call(call(first_contract())),
        Action::Call(Call { tip: Amount(3), input: vec![1], ..call(first_contract()) }),
        Action::Call(call(first_contract())),
        Action::Cancel { nonce: Nonce(3) },
        Action::Deploy { code: EMPTY.into(), reads: vec![first_contract()] },
        Action::DeployUpgradable { code: EMPTY.into(), reads: Vec::new() },
        Action::CallWithMemory { call: call(first_contract()), max_memory_mib: 3 },
        call(first_contract()).with_tokens(Tokens { token: first_contract(), amount: Amount(0) }),
        Action::TransferToken {
            to: first_contract(),
            tokens: Tokens { token: first_contract(), amount: Amount(1) },
            memo: Some("Till 4".into()),
        },
        Action::ApproveUpgrade { contract: first_contract(), digest: Some(Hash::ZERO) },
        Action::Upgrade {
            call: Call { method: String::new(), ..call(Address::of_contract(FAUCET, Nonce(7))) },
            replaces: Hash::of(EMPTY),
            code: EMPTY.into(),
            max_memory_mib: Some(3),
        },
    ];
    let transaction = |(action, nonce)| {
        let body = Body {
            chain,
            sender: FAUCET,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    };
    actions.into_iter().zip(1..).map(transaction).collect()
}

pub(crate) fn transactions() -> Vec<Vec<u8>> {
    let passkey = SoftPasskey::from_seed(1);
    let by_passkey = |it: &Transaction| it.body().clone().sign_by_passkey(&passkey).unwrap();
    let by_passkey = of_members().iter().map(by_passkey).collect();
    [sample_transactions(), of_members(), by_passkey].iter().map(encode).collect()
}

/// A member is invited, sponsored and paid. They claim and spend, and their keys change.
pub(crate) fn of_members() -> Vec<Transaction> {
    let (guardian, chain) = (first_contract(), Sandbox::new().state().ledger().genesis().chain());
    let [inviter, own, other] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]).address());
    let (account, never) = (Address::of_member(guardian, 1), Timestamp(u64::MAX));
    let order = |order| Action::Guard {
        motion: Motion { guardian, until: never, order },
        approval: Some(0),
    };
    let by_board = [
        order(Order::Invite { inviter, members: vec![(1, 2)], expires: never, delay_ms: 1 }),
        order(Order::SetAllowance { amount: Amount(9_000), period_ms: 1 }),
        Action::transfer(account.sponsor(), Amount(50_000), None),
        Action::transfer(account, Amount(500), Some("memo".into())),
    ];
    let by_member = [
        Action::Keys(KeyChange::Claim { inviter, invitation: Signature::ZERO, key: own }),
        Action::Call(call(guardian)),
        Action::TopUp { nonce: Nonce(6), max_units: Units(3_000), tip: Amount(1) },
        Action::Keys(KeyChange::Add { key: other }),
        Action::Keys(KeyChange::Drop { key: other }),
        Action::Keys(KeyChange::Object),
    ];
    let at_last = [
        Order::ReplaceKeys { member: 1, key: inviter },
        Order::TakeBack { inviter, members: vec![2], to: FAUCET, most: Some(Amount(9)) },
        Order::VoidInvitations { members: vec![2] },
        Order::VoidBatch { inviter },
        Order::EmptySponsor { to: FAUCET, most: None },
    ];
    let all = by_board.map(|it| (FAUCET, None, it)).into_iter();
    let all = all.chain(by_member.map(|it| (account, Some(own), it)));
    let all = all.chain(at_last.map(|it| (FAUCET, None, order(it))));
    let transaction = |((sender, key, action), nonce)| {
        let body = Body {
            chain,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    };
    all.zip(1..).map(transaction).collect()
}

/// No transaction fails a block, and money is conserved.
pub(crate) fn check_transactions(bytes: &[u8]) -> bool {
    static DEPLOYED: LazyLock<Sandbox> = LazyLock::new(|| {
        let params = Params { block_units: Units(500), max_live: 1, ..Params::default() };
        let mut chain = Sandbox::with_params(params);
        chain.deploy(FAUCET, &modules()[0], &[]);
        chain
    });
    let Some(transactions) = canonical::<Vec<Transaction>>(bytes) else { return false };
    let mut chain = DEPLOYED.clone();
    // Nobody has a contract's key.
    let parties = |it: &Transaction| [it.body().sender, it.body().signer()];
    for transaction in
        transactions.into_iter().filter(|it| !parties(it).contains(&first_contract()))
    {
        assert_eq!(encode(&transaction).len(), transaction.size_bytes());
        _ = transaction.claim();
        let _ = chain.state().admit(&transaction, chain.state().time()).unwrap();
        chain.submit(transaction);
    }
    for _ in 0..3 {
        assert!(canonical::<Outcome>(&encode(chain.block())).is_some());
        chain.state().computations().unwrap();
        chain.state().open_calls().map(Result::unwrap).for_each(|call| {
            chain.state().open_call(call.sender, call.nonce).unwrap().unwrap();
        });
        assert_eq!(chain.state().money().unwrap(), Some(sandbox::SUPPLY));
    }
    true
}

struct NoHost;

impl Host for NoHost {
    type Stop = ();

    fn call(&mut self, _: usize, _: &[u32], _: &mut Guest<'_>) -> Result<u32, Interrupt<()>> {
        unreachable!("the module has no imports")
    }
}

static RECURSIVE: LazyLock<Module> = LazyLock::new(|| {
    let text = r#"(module (memory 1 2) (table 2 4 funcref) (elem (i32.const 0) $fib $fib)
        (global $calls (mut i64) (i64.const 0)) (data $text "abcd")
        (func $fib (param i32) (result i32)
            (global.set $calls (i64.add (global.get $calls) (i64.const 1)))
            (i64.store (local.get 0) (global.get $calls))
            (if (result i32) (i32.lt_u (local.get 0) (i32.const 2)) (then (local.get 0))
                (else (i32.add (call $fib (i32.sub (local.get 0) (i32.const 1)))
                    (call_indirect (param i32) (result i32)
                        (i32.sub (local.get 0) (i32.const 2)) (i32.const 1))))))
        (func (export "main") (result i32)
            (memory.init $text (i32.const 9) (i32.const 0) (i32.const 4)) (data.drop $text)
            (drop (table.grow (ref.func $fib) (i32.const 1))) (call $fib (i32.const 12))))"#;
    Module::load(&wat::parse_str(text).unwrap(), &Limits::default(), &[]).unwrap()
});

pub(crate) fn frozen_states() -> Vec<Vec<u8>> {
    let frozen_after = |fuel| {
        let mut machine = Machine::start(&RECURSIVE, RECURSIVE.export("main").unwrap(), &[]);
        machine.run(&mut NoHost, &NoPages, RECURSIVE.start_price() + Fuel(fuel)).unwrap();
        machine.freeze()
    };
    [0, 30, 300, 3_000].map(frozen_after).into()
}

/// A frozen state is refused, or is canonical and runs to another that thaws.
pub(crate) fn check_thaw(bytes: &[u8]) -> bool {
    let Ok(mut machine) = Machine::thaw(&RECURSIVE, bytes) else { return false };
    assert_eq!(machine.freeze(), bytes);
    if machine.run(&mut NoHost, &NoPages, Fuel(3_000)).unwrap() == marrowgate_vm::Outcome::OutOfFuel
    {
        Machine::thaw(&RECURSIVE, &machine.freeze()).unwrap();
    }
    true
}
