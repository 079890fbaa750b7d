//! An upgrade lands its code and its migration together, and only with its authority's consent.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadUpgrade, Cause, Status};
use marrowgate_types::{
    Action, Address, Call, Fuel, Hash, MAX_EXTENSIONS, Params, Rules, TxId, encode,
};

use crate::puppet::*;

const DAY_MS: u64 = 24 * 3_600_000;

/// The puppet, with other bytes for each number. If `has_board`, it keeps one under the key `o`.
fn version(number: u8, has_board: bool) -> Vec<u8> {
    let board = with_section("marrowgate.board", &encode(&(0u8, 0u16, true, &b"o"[..])));
    let numbered = with_section("version", &[number]);
    [&numbered[..], if has_board { &board[CODE.len()..] } else { &[] }].concat()
}

fn upgradable(code: &[u8]) -> (Sandbox, Address) {
    let mut chain = Sandbox::new();
    puppets(&mut chain, 0, 0);
    let contract = chain.deploy_upgradable(alice(), code, &[]);
    chain.call(alice(), script().set(b"key", b"old").on(contract));
    (chain, contract)
}

fn code_hash(chain: &Sandbox, contract: Address) -> Hash {
    chain.state().contract(contract).unwrap().unwrap().code_hash
}

fn upgrade(chain: &Sandbox, call: Call, code: Vec<u8>) -> Action {
    Action::Upgrade { replaces: code_hash(chain, call.contract), call, code, max_memory_mib: None }
}

fn long_migration() -> Script {
    script().set(b"key", b"new").idle(30_000)
}

fn stored(chain: &Sandbox, contract: Address) -> Vec<u8> {
    chain.state().storage(contract, b"key").unwrap().unwrap()
}

#[track_caller]
fn assert_refused(chain: &mut Sandbox, sender: Address, action: &Action, why: BadUpgrade) {
    assert_eq!(cause(&chain.call(sender, action.clone())), &Cause::CannotUpgrade(why));
}

#[test]
fn the_code_and_the_writes_land_in_one_block_and_waiting_calls_run_the_new_code() {
    let (mut chain, contract) = upgradable(&version(1, false));
    let action = upgrade(&chain, long_migration().context().on(contract), version(2, false));
    let whole = chain.clone().call_with_cuts(alice(), action.clone(), []);
    let cut =
        chain.clone().call_with_cuts(alice(), action.clone(), std::iter::repeat(Fuel(77_777)));
    let earlier = (chain.call(bob(), script().on(contract)).id, chain.state().height());
    let id = chain.send(alice(), action.clone());
    chain.block();
    let again = chain.send(alice(), action);
    let waiting = send(&mut chain, bob(), script().get(0, b"key").on(contract));
    while chain.receipt(id).is_none_or(|it| !it.ended()) {
        assert_eq!(code_hash(&chain, contract), Hash::of(&version(1, false)));
        assert_eq!(stored(&chain, contract), b"old");
        chain.block();
    }
    assert_eq!(code_hash(&chain, contract), Hash::of(&version(2, false)));
    let (receipt, landed) = (chain.wait(id), chain.state().height());
    assert!(receipt.call().unwrap().steps >= 3 && [whole.fee, cut.fee] == [receipt.fee; 2]);
    assert_eq!(Report::of(&receipt).scratch()[..32], contract.0, "the caller is the contract");
    assert_eq!(Report::of(&chain.wait(waiting)).found(), Some(&b"new"[..]));
    assert_eq!(cause(&chain.wait(again)), &Cause::CannotUpgrade(BadUpgrade::Superseded));
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));

    let none = Call { method: String::new(), ..script().on(contract) };
    let beside = send(&mut chain, bob(), script().on(contract));
    let short =
        (chain.call(alice(), upgrade(&chain, none, version(3, false))).id, chain.state().height());
    let ran = |(id, height): (TxId, _)| {
        let module = chain.state().module_of(contract, id, height).unwrap();
        module.map(|it| it.custom_section("version").unwrap()[0])
    };
    let calls = [earlier, (id, landed), (waiting, landed), (beside, short.1), short];
    assert_eq!(calls.map(ran), [Some(1), Some(2), Some(2), None, Some(3)]);
}

#[test]
fn a_migration_that_fails_or_is_cancelled_leaves_the_old_code_and_storage() {
    let (mut chain, contract) = upgradable(&CODE);
    let failing = upgrade(&chain, long_migration().fail(b"no").on(contract), version(2, false));
    assert_eq!(cause(&chain.call(alice(), failing)), &Cause::Message("no".into()));
    let endless = upgrade(&chain, long_migration().forever().on(contract), version(2, false));
    let id = chain.send(alice(), endless);
    (0..2).for_each(|_| _ = chain.block());
    cancel(&mut chain, id);
    assert!(cause(&chain.wait(id)).is_interruption());
    assert_eq!(
        (code_hash(&chain, contract), stored(&chain, contract)),
        (Hash::of(&CODE), b"old".into())
    );
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}

#[test]
fn only_the_authority_of_an_upgradable_contract_may_upgrade_it_to_a_valid_module_of_its_kind() {
    let (mut chain, contract) = upgradable(&CODE);
    let fixed = chain.deploy(alice(), &CODE, &[]);
    let to = |chain: &Sandbox, contract, code| upgrade(chain, script().on(contract), code);
    let [on_fixed, good, bad, callable] = [
        to(&chain, fixed, version(2, false)),
        to(&chain, contract, version(2, false)),
        to(&chain, contract, b"\0asm".into()),
        to(&chain, contract, with_section("marrowgate.callable", &[])),
    ];
    assert_refused(&mut chain, alice(), &on_fixed, BadUpgrade::Immutable);
    assert_eq!(cause(&chain.call(bob(), good.clone())), &Cause::NotAuthority);
    assert_eq!(cause(&chain.call(alice(), bad)), &Cause::BadModule);
    assert_refused(&mut chain, alice(), &callable, BadUpgrade::ChangesCallable);
    chain.call(alice(), Action::SetAuthority { contract, authority: None });
    assert_eq!(cause(&chain.call(alice(), good)), &Cause::NotAuthority);
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}

#[test]
fn a_board_must_approve_the_very_upgrade_and_its_approvals_lapse() {
    let (mut chain, contract) = upgradable(&version(1, true));
    let seat = |chain: &mut Sandbox, members: &[Address]| {
        chain.call(alice(), script().set(b"o", &encode(&(members, 2u8))).on(contract));
    };
    seat(&mut chain, &[alice(), bob()]);
    let (call, new) = (long_migration().on(contract), version(2, true));
    let digest = call.upgrade_digest(code_hash(&chain, contract), Hash::of(&new));
    let approval = |digest| Action::ApproveUpgrade { contract, digest };
    let (action, alone) = (
        upgrade(&chain, call, new.clone()),
        BadUpgrade::NotApproved { approvals: 1, threshold: 2 },
    );
    chain.call(alice(), approval(Some(digest)));
    assert_refused(&mut chain, alice(), &action, alone);
    chain.call(bob(), approval(Some(digest)));

    let other_input = upgrade(&chain, script().on(contract), new);
    assert_refused(&mut chain, alice(), &other_input, alone);
    let undoings: [&dyn Fn(&mut Sandbox); 4] = [
        &|chain| _ = chain.call(bob(), approval(None)),
        &|chain| chain.advance_time(31 * DAY_MS),
        &|chain| seat(chain, &[alice(), member(1)]),
        &|chain| {
            let computation = chain.send(alice(), action.clone());
            chain.block();
            chain.send(alice(), Action::Stop { contract, computation });
            chain.call(bob(), Action::Stop { contract, computation });
            assert!(cause(&chain.wait(computation)).is_interruption());
        },
    ];
    for undo in undoings {
        let mut chain = chain.clone();
        undo(&mut chain);
        assert_refused(&mut chain, alice(), &action, alone);
    }
    assert_eq!(chain.call(alice(), action).status, Status::Succeeded);
    assert_eq!(chain.state().contract(contract).unwrap().unwrap().upgraders.unwrap().1, []);

    let (call, boardless) = (script().on(contract), version(3, false));
    let digest = call.upgrade_digest(code_hash(&chain, contract), Hash::of(&boardless));
    chain.call(bob(), approval(Some(digest)));
    let action = upgrade(&chain, call, boardless);
    assert_refused(&mut chain, alice(), &action, BadUpgrade::DropsBoard);
}

#[test]
fn each_of_many_upgrades_in_one_block_is_known_by_its_own_code() {
    for (rules, is_right) in [(Rules::FIFTH, true), (Rules::FOURTH, false)] {
        let mut chain = funded_under(rules, Params { block_time_ms: 200, ..Params::default() });
        chain.extensions = MAX_EXTENSIONS;
        let contract = chain.deploy_upgradable(alice(), &padded(0), &[]);
        send(&mut chain, alice(), script().idle(2_100).on(contract));
        let upgrades = Vec::from_iter((1..8).map(|number| {
            let call = Call { method: String::new(), ..script().on(contract) };
            let (replaces, code) = (Hash::of(&padded(number - 1)), padded(number));
            (
                number,
                chain.send(alice(), Action::Upgrade { call, replaces, code, max_memory_mib: None }),
            )
        }));
        assert_eq!(chain.wait(upgrades[6].1).status, Status::Succeeded);
        let ran_own_code = |&(number, id): &(u8, TxId)| {
            let module = chain.state().module_of(contract, id, chain.state().height()).unwrap();
            module.is_some_and(|it| it.custom_section(&number.to_string()).is_some())
        };
        assert_eq!(upgrades.iter().all(ran_own_code), is_right);
    }
}
