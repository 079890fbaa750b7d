//! Who may end another's computation, and who may reserve.

mod terms;

use marrowgate_ledger::sandbox::{FEE_ACCOUNT, SUPPLY, Sandbox};
use marrowgate_ledger::{BadModule, BadReservation, Cause, Kind, Receipt, Status};
use marrowgate_types::{Action, Address, Amount, TxId, encode};

use crate::puppet::*;

/// A puppet whose board lies under the key `o` of `store`.
pub(crate) fn with_board(store: u8, goes_first: bool) -> Vec<u8> {
    with_section("marrowgate.board", &encode(&(store, 0u16, goes_first, b"o".to_vec())))
}

pub(crate) fn seat(chain: &mut Sandbox, keeper: Address, members: &[Address], threshold: u8) {
    let seated = chain.call(alice(), script().set(b"o", &encode(&(members, threshold))).on(keeper));
    assert_eq!(seated.status, Status::Succeeded);
}

fn act(chain: &mut Sandbox, sender: Address, action: Action) -> Receipt {
    let id = chain.send(sender, action);
    chain.wait(id)
}

fn hold(chain: &mut Sandbox, contract: Address) -> TxId {
    let id = send(chain, bob(), script().pay_many(400, 1).forever().on(contract));
    chain.block();
    id
}

fn officers(chain: &mut Sandbox) -> [Address; 3] {
    [10, 11, 12].map(|index| {
        chain.fund(Sandbox::user(index), RICH);
        Sandbox::user(index)
    })
}

#[test]
fn a_deployer_stops_a_strangers_call_until_it_hands_that_power_on() {
    let (mut chain, contract) = one_puppet(1_000);
    let computation = hold(&mut chain, contract);
    let behind = send(&mut chain, alice(), script().on(contract));
    let stop = Action::Stop { contract, computation };
    assert_eq!(*cause(&act(&mut chain, bob(), stop.clone())), Cause::NotAuthority);
    let by = act(&mut chain, alice(), stop.clone()).id;
    assert_eq!(*cause(&chain.wait(computation)), Cause::Stopped { by });
    assert_eq!(chain.wait(behind).status, Status::Succeeded);
    assert_eq!((chain.balance(contract), chain.balance(member(0))), (Amount(1_000), Amount::ZERO));
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));

    let computation = hold(&mut chain, contract);
    assert_eq!(*cause(&act(&mut chain, alice(), stop)), Cause::NotOpen, "it names the first");
    let renounce = Action::SetAuthority { contract, authority: None };
    assert_eq!(*cause(&act(&mut chain, bob(), renounce.clone())), Cause::NotAuthority);
    assert_eq!(act(&mut chain, alice(), renounce).status, Status::Succeeded);
    let refused = act(&mut chain, alice(), Action::Stop { contract, computation });
    assert_eq!(*cause(&refused), Cause::NotAuthority);
}

#[test]
fn enough_of_a_board_stop_a_call_even_one_that_locks_the_contract_that_keeps_the_board() {
    let (mut chain, _) = one_puppet(0);
    let [ann, ben, cat] = officers(&mut chain);
    let contract = chain.deploy(alice(), &with_board(0, true), &[]);
    chain.fund(contract, RICH);
    seat(&mut chain, contract, &[ann, ben, cat], 2);
    let computation = hold(&mut chain, contract);
    let stop = Action::Stop { contract, computation };
    assert_eq!(*cause(&act(&mut chain, alice(), stop.clone())), Cause::NotAuthority);
    for (officer, approvals) in [(ann, 1), (ann, 1), (cat, 2)] {
        assert_eq!(chain.receipt(computation).unwrap().status, Status::Running);
        let kind = act(&mut chain, officer, stop.clone()).kind;
        assert_eq!(kind, Kind::Stop { computation, approvals, threshold: 2 });
    }
    assert_eq!(cause(chain.receipt(computation).unwrap()).code(), "stopped");
    assert_eq!(chain.state().contract(contract).unwrap().unwrap().cancels, 1);
}

#[test]
fn the_wish_of_an_officer_who_has_been_removed_no_longer_counts() {
    let (mut chain, keeper) = one_puppet(0);
    let [ann, ben, cat] = officers(&mut chain);
    let contract = chain.deploy(alice(), &with_board(1, true), &[keeper]);
    chain.fund(contract, RICH);
    seat(&mut chain, keeper, &[ann, ben, cat], 2);
    let computation = hold(&mut chain, contract);
    let stop = Action::Stop { contract, computation };
    act(&mut chain, ann, stop.clone());
    seat(&mut chain, keeper, &[ben, cat], 2);
    act(&mut chain, ben, stop.clone());
    assert_eq!(chain.receipt(computation).unwrap().status, Status::Running);
    act(&mut chain, cat, stop);
    assert!(chain.receipt(computation).unwrap().ended());
}

#[test]
fn a_board_can_be_made_the_authority_of_another_contract() {
    let (mut chain, contract) = one_puppet(1_000);
    let keeper = chain.deploy(alice(), &with_board(0, false), &[]);
    let [ann, ..] = officers(&mut chain);
    seat(&mut chain, keeper, &[ann], 1);
    act(&mut chain, alice(), Action::SetAuthority { contract, authority: Some(keeper) });
    let computation = hold(&mut chain, contract);
    assert_eq!(
        act(&mut chain, ann, Action::Stop { contract, computation }).status,
        Status::Succeeded
    );
    assert!(chain.receipt(computation).unwrap().ended());
}

#[test]
fn a_malformed_declaration_is_refused() {
    let long_key = encode(&(0u8, 0u16, true, vec![0u8; 7]));
    let (board, caps, types) = ("marrowgate.board", "marrowgate.caps", "marrowgate.types");
    for (name, contents) in
        [(board, &b"x"[..]), (board, &long_key), (caps, &[9; 12]), (types, &[9; 2_041])]
    {
        let refusal = Sandbox::new().state().ledger().check_module(&with_section(name, contents));
        assert_eq!(refusal, Err(BadModule::Section(name)));
    }
}

#[test]
fn only_the_steward_reserves_and_only_a_few_times() {
    let mut chain = Sandbox::new();
    let all = puppets(&mut chain, 10, 0);
    let reserve = |contracts: &[Address]| Action::Reserve { contracts: contracts.to_vec() };
    let refusal = act(&mut chain, alice(), reserve(&all[..1]));
    assert_eq!(*cause(&refusal), Cause::NotSteward { steward: FEE_ACCOUNT });
    chain.reserve(&all[..2]);
    chain.reserve(&[all[1], all[0]]);
    (2..9).for_each(|index| chain.reserve(&all[index..=index]));
    for (contracts, why) in [
        (&all[1..2], BadReservation::Taken { contract: all[1] }),
        (&all[9..], BadReservation::NoRoom { most: 8 }),
        (&[], BadReservation::Empty),
    ] {
        assert_eq!(
            *cause(&act(&mut chain, FEE_ACCOUNT, reserve(contracts))),
            Cause::CannotReserve(why)
        );
    }
    act(&mut chain, FEE_ACCOUNT, Action::Unreserve { contract: all[1] });
    assert!(!chain.state().contract(all[0]).unwrap().unwrap().reserved);
    assert_eq!(chain.state().reservations().len(), 7);
}

#[test]
fn the_cancel_of_a_waiting_call_counts_only_if_its_sender_is_on_the_board() {
    let (mut chain, _) = one_puppet(0);
    let [ann, ben, _] = officers(&mut chain);
    let contract = chain.deploy(alice(), &with_board(0, true), &[]);
    chain.fund(contract, RICH);
    seat(&mut chain, contract, &[ann], 1);
    hold(&mut chain, contract);
    for (sender, cancels) in [(ben, 0), (alice(), 0), (ann, 1)] {
        let waiting = send(&mut chain, sender, script().on(contract));
        chain.block();
        let nonce = chain.receipt(waiting).unwrap().nonce;
        assert_eq!(act(&mut chain, sender, Action::Cancel { nonce }).status, Status::Succeeded);
        assert_eq!(chain.state().contract(contract).unwrap().unwrap().cancels, cancels);
    }
}
