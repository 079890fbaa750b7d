//! The hold after a restart that declares a loss.

use marrowgate_ledger::Cause;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::{
    CashOutTerms, Digest, Officers, Order, Payment, PaymentKind, Pot, RegisterAction, Summary,
    put_back_seal,
};
use marrowgate_types::{Address, Amount, Params, Rules, Timeline};

use crate::chain::*;

const HELD: &str = "is on hold";

fn order(id: &str, kind: PaymentKind) -> Order {
    Order { id: id.into(), kind, amount: Amount(1 << 40) }
}

fn is_held(chain: &Chain) -> bool {
    chain.view::<Option<Digest>>(chain.treasury.fund, "hold", ()).is_some()
}

fn reconcile(chain: &mut Chain, timeline: Timeline) {
    let action = RegisterAction::Reconcile { timeline: timeline.0.0 };
    chain.done::<Summary>(ANN, chain.treasury.propose_to_register(&action));
}

#[test]
fn no_money_leaves_until_the_board_has_reconciled_the_last_loss() {
    let mut chain = Chain::with(&members(3, 8));
    chain.sandbox.restart(true);
    assert!(!is_held(&chain));
    let first = chain.sandbox.restart(false);
    for kind in [PaymentKind::Dividend, PaymentKind::Grant, PaymentKind::Withdrawal { to: BOB }] {
        let id = chain.send(ANN, chain.paying(&order("d", kind)));
        chain.fails(id, HELD);
    }
    chain
        .done::<Payment>(ANN, chain.paying(&order("pot", PaymentKind::Earmark { into: Pot::Tax })));
    assert!(!is_held(&made_on(chain.sandbox.clone())), "it is younger than the loss");
    let second = chain.sandbox.restart(false);
    reconcile(&mut chain, first);
    chain.sandbox.restart(true);
    assert!(is_held(&chain));
    reconcile(&mut chain, second);
    chain.done::<Payment>(ANN, chain.paying(&order("d", PaymentKind::Dividend)));
}

fn made_on(sandbox: Sandbox) -> Chain {
    let mut chain = Chain::deployed_on(sandbox);
    for call in chain.treasury.init(&Officers::sole(ANN)) {
        chain.run::<()>(ANN, call);
    }
    chain
}

#[test]
fn a_loss_under_earlier_rules_holds_nobody_after_the_move() {
    let mut sandbox = Sandbox::under_first_rules(Params::default());
    sandbox.go_on_under(Rules::SIXTH);
    sandbox.block();
    let mut chain = made_on(sandbox);
    chain.sandbox.restart(false);
    chain.sandbox.go_on_under(Rules::SEVENTH);
    chain.sandbox.block();
    assert!(!is_held(&chain));
    chain.sandbox.restart(false);
    assert!(is_held(&chain));
}

#[test]
fn a_loss_at_any_block_of_a_payout_stops_it_and_fails_the_approval_behind_it() {
    let mut chain = Chain::with(&members(3_000, 8));
    let (fund, calls) =
        (chain.treasury.fund, ["d", "e"].map(|it| chain.paying(&order(it, PaymentKind::Dividend))));
    let (before, ids) = (chain.sandbox.balance(fund), calls.map(|it| chain.send(ANN, it)));
    chain.sandbox.block();
    let mut tried = 0;
    while chain.sandbox.balance(fund) == before {
        let mut lost = chain.clone();
        lost.sandbox.restart(false);
        let [one, other] = ids.map(|id| lost.sandbox.wait(id).failure().unwrap().cause.clone());
        let (stopped, waited) = if one == Cause::LostBlocks { (one, other) } else { (other, one) };
        assert!(
            stopped == Cause::LostBlocks && waited.to_string().contains(HELD),
            "{stopped} {waited}"
        );
        assert_eq!(lost.sandbox.balance(fund), before);
        tried += 1;
        chain.sandbox.restart(true);
    }
    assert!(tried > 1, "the payout must be long, and outlast lossless restarts");
}

#[test]
fn on_hold_an_earlier_cash_out_is_only_put_back_or_called_unpaid() {
    let member = members(1, 8)[0].address;
    let mut chain = Chain::with(&members(1, 8));
    let (treasury, seal) = (chain.treasury, [9; 32]);
    let terms = Some(CashOutTerms { currency: "EUR".into(), step: Amount(1), minimum: Amount(1) });
    chain.done::<Summary>(
        ANN,
        treasury.propose_to_register(&RegisterAction::OfferCashOuts { terms, after: 0 }),
    );
    chain.sandbox.fund(member, Amount(1 << 40));
    let ask = |chain: &mut Chain| chain.run::<u64>(member, treasury.cash_out(Amount(70), "EUR"));
    let [unpaid, paid, waiting] = [(); 3].map(|()| ask(&mut chain));
    let timeline = chain.sandbox.restart(false);
    for caller in [member, ANN] {
        chain.refuses(caller, treasury.cancel_cash_out(paid), HELD);
    }
    chain.refuses(ANN, treasury.close_bank_run("new", 1, waiting, seal), HELD);
    chain.refuses(member, treasury.cancel_unpaid(paid), "officer");
    let later = ask(&mut chain);
    chain.run::<(Address, Amount)>(member, treasury.cancel_cash_out(later));
    chain.run::<(Address, Amount)>(ANN, treasury.cancel_unpaid(unpaid));
    chain.run::<()>(ANN, treasury.close_bank_run("lost", 1, paid, put_back_seal(seal, false)));
    reconcile(&mut chain, timeline);
    chain.refuses(member, treasury.cancel_cash_out(paid), "in a file for the bank");
    chain.run::<(Address, Amount)>(member, treasury.cancel_cash_out(waiting));
}
