//! Pins the layout of the state, the encoding of outcomes and every price. If one of these values
//! changes, nodes of two versions would disagree.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{Action, Hash, Nonce, Params, encode};

use crate::puppet::*;

#[test]
fn roots_and_outcomes_are_those_of_every_earlier_release() {
    let mut chain = Sandbox::under_first_rules(Params { max_live: 1, ..Params::default() });
    let mut lines = vec![format!("genesis {}", chain.state().root())];
    let [register, other] = puppets(&mut chain, 2, 0)[..] else { unreachable!() };
    let fund = chain.deploy(alice(), &CODE, &[register]);
    chain.fund(fund, RICH);
    chain.call(alice(), script().set_many(20, b"shares").on(register));

    let opening = script().context().keep(1, b"id").reopen(b"id").open(2, b"", b"").next(0);
    let work =
        opening.get(1, b"").set(b"key", b"value").remove(b"none").mul_div([2, 3, 4]).hash(b"x");
    send(&mut chain, alice(), work.event(b"paid", b"all").pay_many(4_000, 7).next(0).on(fund));
    send(&mut chain, bob(), script().fail(b"no").on(fund));
    send(&mut chain, bob(), tipped(script().idle(300).op(Op::Trap, &[]).on(other), 5));
    chain.send(bob(), Action::Cancel { nonce: Nonce(1_000) });
    for _ in 0..6 {
        let outcome = Hash::of(&encode(chain.block()));
        lines.push(format!("{} {outcome:.16}", chain.state().root()));
    }
    let lines = lines.join("\n");
    assert_eq!(lines, include_str!("golden.txt").trim_end(), "\n{lines}\n");
}
