//! A call has as many events as it pays for, and the functions that rules 4 added give the right answers.

use std::sync::mpsc;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Cause, Event, Limit};
use marrowgate_types::{Address, Fuel, Params, Rules};

use crate::puppet::*;

fn later_puppet() -> (Sandbox, Address) {
    let mut chain = Sandbox::new();
    puppets(&mut chain, 0, 0);
    let contract = chain.deploy(alice(), &LATER_CODE, &[]);
    (chain, contract)
}

fn counting_events(count: u32) -> Script {
    script().event(b"counted", &[0; 4]).times(count).counting(2)
}

#[test]
fn events_beyond_a_receipt_land_in_a_log_that_no_cut_changes_and_the_state_does_not_keep() {
    let (chain, contract) = one_puppet(0);
    let (sender, landings) = mpsc::channel();
    chain.state().ledger().watch_landings(move |landing| sender.send(landing).unwrap());
    let call = counting_events(20_000).on(contract);
    let (mut whole, mut cut) = (chain.clone(), chain.clone());
    let receipts = [
        whole.call_with_cuts(bob(), call.clone(), []),
        cut.call_with_cuts(bob(), call.clone(), std::iter::repeat(Fuel(54_321))),
        chain.clone().call(bob(), call.clone()),
    ];
    assert_eq!(whole.state().root(), cut.state().root());
    let expected = (0..20_000u32).map(|it| Event {
        name: "counted".into(),
        data: it.to_le_bytes().into(),
        callee: None,
    });
    let simulated = chain.state().simulate(bob(), &call).unwrap();
    for receipt in &receipts {
        let (call, log) =
            (receipt.call().unwrap(), landings.try_recv().unwrap().more_events.unwrap());
        assert!(
            call.events.iter().cloned().chain(log.from(0).map(Result::unwrap)).eq(expected.clone())
        );
        assert_eq!((call.events.len(), call.more_events), (606, 19_394));
        assert_eq!((receipt.fee, call.more_events), (simulated.fee, simulated.more_events));
    }

    let failed = chain.clone().call(bob(), counting_events(20_000).fail(b"no").on(contract));
    assert_eq!(failed.call().unwrap().more_events, 0);
    assert!(landings.try_recv().is_err());
}

#[test]
fn a_call_that_began_under_rules_3_still_fails_past_its_receipt() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(Rules::THIRD);
    let contract = puppets(&mut chain, 1, 0)[0];
    let id =
        send(&mut chain, bob(), script().idle(20_000).event(b"", b"").times(1_025).on(contract));
    chain.block();
    chain.upgrade();
    assert_eq!(cause(&chain.wait(id)), &Cause::Limit(Limit::AllEventBytes));
}

#[test]
fn sha256_and_ed25519_give_the_answers_of_their_standards() {
    let (mut chain, contract) = later_puppet();
    let receipt = chain.call(bob(), script().with_bytes(Op::Sha256, b"abc").on(contract));
    let digest = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(hex::encode(&Report::of(&receipt).scratch()[..32]), digest);

    // The second test of RFC 8032.
    let key =
        hex::decode("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c").unwrap();
    let signature = hex::decode(
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
         085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    )
    .unwrap();
    let mut verify = |key: &[u8], signature: &[u8], message: &[u8]| {
        let mut script = script();
        let [[key, _], [signature, _], [message, len]] =
            [key, signature, message].map(|it| script.place(it));
        let receipt =
            chain.call(bob(), script.op(Op::Verify, &[key, signature, message, len]).on(contract));
        assert!(receipt.call().unwrap().used <= Params::default().step_units);
        Report::of(&receipt).result()
    };
    assert_eq!([verify(&key, &signature, &[0x72]), verify(&key, &signature, &[0x73])], [1, 0]);
    assert_eq!([verify(&[0; 32], &[0; 64], b""), verify(&key, &signature, &[0; 28_000])], [0, 0]);
}

#[test]
fn a_simulation_shows_prints_and_a_profile_and_costs_what_the_call_does() {
    let (mut chain, contract) = later_puppet();
    let call = script().with_bytes(Op::Debug, b"here").idle(3_000).on(contract);
    let profiled = chain
        .state()
        .profile_within::<marrowgate_ledger::Fault>(bob(), &call.clone().into(), |_| Ok(()))
        .unwrap();
    assert_eq!(profiled.prints, ["here"]);
    let start = chain.state().contract(contract).unwrap().unwrap().module.start_price();
    let counted = profiled.profile.iter().fold(start, |sum, &(_, fuel)| sum + fuel);
    assert_eq!((counted.to_units(), &*profiled.profile[0].0), (profiled.units, "run"));
    assert_eq!(chain.call(bob(), call).fee, profiled.fee);
}

#[test]
fn outgrowing_the_stack_in_memory_names_its_size() {
    let (mut chain, _) = later_puppet();
    let code = wat::parse_str(
        r#"(module (memory 1) (global $stack (mut i32) (i32.const 32768))
             (func $deeper (export "deeper")
               (global.set $stack (i32.sub (global.get $stack) (i32.const 400)))
               (i32.store (global.get $stack) (i32.const 0)) (call $deeper))
             (func (export "wild") (i32.store (i32.const -8) (i32.const 0))))"#,
    );
    let contract = chain.deploy(alice(), &code.unwrap(), &[]);
    let mut end = |method| {
        cause(&chain.call(bob(), marrowgate_ledger::sandbox::call(contract, method, vec![])))
            .clone()
    };
    assert_eq!(
        (end("deeper"), end("wild").code()),
        (Cause::OutOfStack { max_bytes: 32 << 10 }, "trap")
    );
}
