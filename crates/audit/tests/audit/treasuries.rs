//! The treasuries of every release, and contracts that pass for one.

use std::convert::Infallible;

use marrowgate_ledger::sandbox::{self, FAUCET, Sandbox};
use marrowgate_treasury::{
    Basis, ImportPlan, Member, Officers, Order, Payment, PaymentKind, Treasury, on,
};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Params, Rules, encode};

use crate::alarms::Audited;

/// Where each release's modules are, and then this one's.
const FOLDERS: [&str; 7] = [
    "treasury/tests/sandbox/released",
    "ledger/src/migrate/to_rules_2",
    "ledger/src/migrate/to_rules_3",
    "ledger/src/migrate/to_rules_4",
    "ledger/src/migrate/to_rules_5",
    "ledger/src/migrate/to_rules_6",
    "treasury/wasm",
];
pub(crate) const PRESENT: usize = FOLDERS.len() - 1;

fn code(release: usize, part: &str) -> Vec<u8> {
    std::fs::read(format!("../{}/{part}.wasm", FOLDERS[release])).unwrap()
}

/// A treasury of one release on a chain with these rules, and a call that pays its dividend.
pub(crate) fn treasury_of(release: usize, rules: Rules) -> (Audited, Treasury, Action) {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(rules);
    let mut parts = ["register", "fund", "ballots"].into_iter();
    let Ok(treasury) = Treasury::deploy(|action| {
        let Action::Deploy { reads, .. } = action else { unreachable!() };
        let deploy =
            if rules < Rules::FOURTH { Sandbox::deploy } else { Sandbox::deploy_upgradable };
        Ok::<_, Infallible>(deploy(
            &mut chain,
            FAUCET,
            &code(release, parts.next().unwrap()),
            &reads,
        ))
    });
    let bound = |chain: &Sandbox, call: Call| {
        let basis: Basis =
            borsh::from_slice(&chain.view(call.contract, "basis", &[]).unwrap()).unwrap();
        match rules {
            Rules::FIRST => call,
            Rules::SECOND => on(call, Basis { revocations: 0, ..basis }),
            Rules::THIRD => on(call, Basis { revocations: 1, ..basis }),
            _ => on(call, basis),
        }
    };
    let member = |n| Member { id: format!("m{n}"), address: Sandbox::user(n), shares: n + 1 };
    let plan = ImportPlan::first(&Vec::from_iter((0..4).map(member))).unwrap();
    for call in treasury.init(&Officers::sole(FAUCET)) {
        assert_eq!(chain.call(FAUCET, call).failure(), None);
    }
    for call in
        [bound(&chain, treasury.begin_import(&plan))].into_iter().chain(treasury.chunks(&plan))
    {
        assert_eq!(chain.call(FAUCET, call).failure(), None);
    }
    chain.fund(treasury.fund, Amount(1_000));
    let dividend = bound(&chain, treasury.dividend("q1", Amount(1_000), 4));
    (Audited::of(chain), treasury, dividend.into())
}

fn upgrade(contract: Address, old: &[u8], new: &[u8]) -> Action {
    let call = sandbox::call(contract, "", Vec::new());
    Action::Upgrade { call, replaces: Hash::of(old), code: new.into(), max_memory_mib: None }
}

/// Audits the blocks in which these all succeed, and requires that nothing is found.
pub(crate) fn pass(audited: &mut Audited, actions: Vec<Action>) {
    let sent =
        Vec::from_iter(actions.into_iter().map(|it| audited.sandbox.transaction(FAUCET, it)));
    assert_eq!(audited.block_of(&sent, |_, _| ()), []);
    while audited.sandbox.state().open_calls().count() > 0 {
        assert_eq!(audited.block(vec![], |_, _| ()), []);
    }
    sent.iter().for_each(|it| assert_eq!(audited.sandbox.wait(it.id()).failure(), None));
}

#[test]
fn the_dividends_of_every_release_are_checked_under_its_own_rules_and_all_later_ones() {
    let rules = [
        Rules::FIRST,
        Rules::SECOND,
        Rules::THIRD,
        Rules::FOURTH,
        Rules::FIFTH,
        Rules::SIXTH,
        Rules::SEVENTH,
    ];
    assert_eq!(rules[PRESENT], Rules::CURRENT, "a release is missing");
    for release in 0..=PRESENT {
        for &rules in &rules[release..] {
            let (mut audited, _, dividend) = treasury_of(release, rules);
            pass(&mut audited, vec![dividend]);
            let checked =
                audited.promises.dividends().iter().map(|it| (it.paid, it.each_paid_once));
            assert_eq!(
                Vec::from_iter(checked),
                [(Amount(1_000), true)],
                "{release} under {rules:?}"
            );
        }
    }
}

#[test]
fn a_treasury_that_its_board_has_upgraded_to_a_later_release_is_still_checked() {
    // The present modules load only under rules 7, which put them in place of all earlier ones.
    let (mut audited, treasury, dividend) = treasury_of(PRESENT - 2, Rules::FIFTH);
    let [old, new] = [PRESENT - 2, PRESENT - 1].map(|release| code(release, "register"));
    pass(&mut audited, vec![upgrade(treasury.register, &old, &new), dividend]);
    assert_eq!(audited.promises.dividends().len(), 1);
}

#[test]
fn a_dividend_that_other_code_announces_is_named_as_unchecked_though_that_then_becomes_a_fund() {
    for members in [1, 1 << 60] {
        let order = Order { id: "d".into(), kind: PaymentKind::Dividend, amount: Amount(1) };
        let paid = encode(&Payment {
            order,
            paid: Amount(1),
            members,
            total_shares: 1,
            height: 0,
            time_ms: 0,
        });
        let (text, length) =
            (String::from_iter(paid.iter().map(|it| format!("\\{it:02x}"))), paid.len());
        let liar = wat::parse_str(format!(
            r#"(module (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
              (@custom "marrowgate.board" "\01\04\00\01\01\00\00\00o")
              (memory (export "memory") 1) (data (i32.const 0) "Paid{text}")
              (func (export "say")
                (call $event (i32.const 0) (i32.const 4) (i32.const 4) (i32.const {length}))))"#
        ));
        let (liar, honest) = (liar.unwrap(), code(PRESENT, "fund"));
        let (mut audited, Treasury { fund, .. }, _) = treasury_of(PRESENT, Rules::CURRENT);
        pass(&mut audited, vec![upgrade(fund, &honest, &liar)]);
        let say = sandbox::call(fund, "say", Vec::new());
        pass(&mut audited, vec![say.into(), upgrade(fund, &liar, &honest)]);
        assert_eq!(audited.promises.dividends(), []);
        assert_eq!(audited.promises.unchecked_treasuries(), [fund]);
    }
}
