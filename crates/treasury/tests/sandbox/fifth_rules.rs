//! A treasury of rules 4 gets the present modules with the moves to later rules, and keeps all else.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::{Decision, ImportPlan, Member, Officers, Part, Payment, Treasury};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Rules, Units};

use crate::approvals::first_approval;
use crate::chain::*;

/// The register, the fund and the ballots of release 0.4.0.
const FOURTH: [&[u8]; 3] = [
    include_bytes!("../../../ledger/src/migrate/to_rules_4/register.wasm"),
    include_bytes!("../../../ledger/src/migrate/to_rules_4/fund.wasm"),
    include_bytes!("../../../ledger/src/migrate/to_rules_4/ballots.wasm"),
];
const PRESENT: [&[u8]; 3] = [
    include_bytes!("../../wasm/register.wasm"),
    include_bytes!("../../wasm/fund.wasm"),
    include_bytes!("../../wasm/ballots.wasm"),
];
const FIRST_REGISTER: &[u8] = include_bytes!("released/register.wasm");

fn under_rules_4() -> Sandbox {
    let mut sandbox = Sandbox::new();
    sandbox.go_on_under(Rules::FOURTH);
    [ANN, BOB, CAT, OLD, NEW].into_iter().for_each(|who| sandbox.fund(who, WEALTH));
    sandbox
}

/// A treasury with the modules of 0.4.0, under rules 4 until `sandbox.upgrade()`.
pub(crate) fn of_release_4(members: &[Member]) -> Chain {
    of_release(under_rules_4(), FOURTH, members)
}

/// The same for 0.5.0.
pub(crate) fn of_release_5(members: &[Member]) -> Chain {
    let mut sandbox = under_rules_4();
    sandbox.go_on_under(Rules::FIFTH);
    let modules: [&[u8]; 3] = [
        include_bytes!("../../../ledger/src/migrate/to_rules_5/register.wasm"),
        include_bytes!("../../../ledger/src/migrate/to_rules_5/fund.wasm"),
        include_bytes!("../../../ledger/src/migrate/to_rules_5/ballots.wasm"),
    ];
    of_release(sandbox, modules, members)
}

fn of_release(mut sandbox: Sandbox, modules: [&[u8]; 3], members: &[Member]) -> Chain {
    let register = sandbox.deploy(ANN, modules[0], &[]);
    let [fund, ballots] = [1, 2].map(|part| sandbox.deploy(ANN, modules[part], &[register]));
    sandbox.fund(fund, WEALTH);
    let mut chain = Chain { sandbox, treasury: Treasury { fund, register, ballots } };
    for call in chain.treasury.init(&Officers::sole(ANN)) {
        chain.run::<()>(ANN, call);
    }
    chain.import(&ImportPlan::first(members).unwrap());
    chain
}

fn contracts(chain: &Chain) -> [Address; 3] {
    [chain.treasury.register, chain.treasury.fund, chain.treasury.ballots]
}

/// A contract's module, and whether it is upgradable.
fn traits(sandbox: &Sandbox, contract: Address) -> (Hash, bool) {
    let contract = sandbox.state().contract(contract).unwrap().unwrap();
    (contract.code_hash, contract.upgraders.is_some())
}

fn deploy_register(sandbox: &mut Sandbox, code: &[u8], is_upgradable: bool) -> Address {
    let (code, reads) = (code.to_vec(), Vec::new());
    let action = match is_upgradable {
        true => Action::DeployUpgradable { code, reads },
        false => Action::Deploy { code, reads },
    };
    let id = sandbox.send(ANN, action);
    Address::of_contract(ANN, sandbox.wait(id).nonce)
}

#[test]
fn the_move_replaces_the_modules_and_touches_no_storage() {
    let mut chain = of_release_4(&members(10, 8));
    let storage =
        |chain: &Chain| contracts(chain).map(|it| chain.sandbox.state().storage_root(it).unwrap());
    let modules = |chain: &Chain| contracts(chain).map(|it| traits(&chain.sandbox, it).0);
    let before = storage(&chain);
    assert_eq!(modules(&chain), FOURTH.map(Hash::of));
    chain.sandbox.upgrade();
    chain.sandbox.block();
    assert_eq!((modules(&chain), storage(&chain)), (PRESENT.map(Hash::of), before));
}

#[test]
fn a_contract_is_upgradable_only_if_its_deployer_chose_that_or_had_no_choice() {
    let mut sandbox = under_rules_4();
    let early = [false, true].map(|it| deploy_register(&mut sandbox, FOURTH[0], it));
    sandbox.upgrade();
    let late = [false, true].map(|it| deploy_register(&mut sandbox, FOURTH[0], it));
    let oldest = deploy_register(&mut sandbox, FIRST_REGISTER, false);
    let present = Hash::of(PRESENT[0]);
    for pair in [early, late] {
        assert_eq!(pair.map(|it| traits(&sandbox, it)), [(present, false), (present, true)]);
    }
    assert_eq!(traits(&sandbox, oldest), (present, true));
}

/// Such a contract lacks the modules that would convert its storage, so trying would stop the chain.
#[test]
fn the_move_leaves_an_old_module_that_an_upgrade_has_put_in_place() {
    let mut sandbox = under_rules_4();
    let contract = deploy_register(&mut sandbox, include_bytes!("../../wasm/load.wasm"), true);
    let call = Call {
        contract,
        method: String::new(),
        input: Vec::new(),
        value: Amount::ZERO,
        max_units: Units(2_000),
        tip: Amount::ZERO,
    };
    let (replaces, code) = (traits(&sandbox, contract).0, FIRST_REGISTER.to_vec());
    let id = sandbox.send(ANN, Action::Upgrade { call, replaces, code, max_memory_mib: None });
    assert_eq!(sandbox.wait(id).failure(), None);
    sandbox.upgrade();
    sandbox.block();
    assert_eq!(traits(&sandbox, contract), (Hash::of(FIRST_REGISTER), true));
}

#[test]
fn a_pending_payment_and_a_revocation_keep_their_meaning() {
    let mut chain = of_release_4(&members(10, 8)).with_officers(2);
    let treasury = chain.treasury;
    let revoked = chain.bound(treasury.withdraw("revoked", NEWER, Amount(700)));
    let proposal = first_approval::<()>(&mut chain, ANN, revoked.clone());
    chain.run::<()>(ANN, treasury.revoke(Part::Fund, proposal));
    let pending = treasury.withdraw("pending", NEWER, Amount(5));
    first_approval::<()>(&mut chain, ANN, pending.clone());
    chain.sandbox.upgrade();

    let late_copy = chain.send_as_it_is(ANN, revoked);
    chain.fails(late_copy, "revoke");
    first_approval::<()>(&mut chain, BOB, treasury.withdraw("revoked", NEWER, Amount(700)));
    chain.done::<Payment>(BOB, pending);
    assert_eq!(chain.sandbox.balance(NEWER), Amount(5));
}

#[test]
fn a_dividend_that_is_frozen_across_any_moves_pays_every_member_exactly() {
    let (members, amount) = (members(20_000, 8), Amount(1 << 80));
    let total = members.iter().map(|it| u128::from(it.shares)).sum();
    for mut chain in [of_release_4(&members), released(&members)] {
        let [running, waiting] =
            ["d", "e"].map(|id| chain.send(ANN, chain.treasury.dividend(id, amount, 20_000)));
        for rules in [Rules::FOURTH, Rules::FIFTH, Rules::SIXTH, Rules::SEVENTH] {
            chain.sandbox.block();
            chain.sandbox.go_on_under(rules);
        }
        chain.sandbox.block();
        let lock = chain.sandbox.state().account(chain.treasury.fund).unwrap().locked_by;
        assert_eq!(lock, Some(running));
        for id in [running, waiting] {
            let decision: Decision<Payment> = output(&chain.sandbox.wait(id));
            assert!(matches!(decision, Decision::Done(_)), "{decision:?}");
        }
        for member in &members {
            let share = exact_share(amount, member.shares, total);
            assert_eq!(chain.sandbox.balance(member.address), share + share);
        }
    }
}

#[test]
fn a_ballot_that_lost_its_record_date_under_rules_4_needs_a_new_id() {
    let mut chain = of_release_4(&members(20_000, 8)).with_officers(2);
    let treasury = chain.treasury;
    let open = |id| treasury.open_ballot(id, &yes_or_no(None));
    for call in [open("tallied"), treasury.close_ballot("tallied")] {
        [ANN, BOB].into_iter().for_each(|officer| _ = chain.call(officer, call.clone()));
    }
    chain.call(ANN, open("agm"));
    let tally = chain.send(ANN, treasury.tally("tallied", 20_000));
    chain.sandbox.block();
    let nonce = chain.sandbox.receipt(tally).unwrap().nonce;
    chain.sandbox.send(ANN, marrowgate_types::Action::Cancel { nonce });
    chain.sandbox.wait(tally);
    // The next record date frees that of the proposal which the cancel has lapsed.
    chain.call(ANN, open("other"));
    chain.sandbox.upgrade();
    chain.sandbox.block();
    chain.refuses(BOB, open("agm"), "under a new id");
    assert_eq!(chain.call(BOB, open("agm-2")).failure(), None);
}
