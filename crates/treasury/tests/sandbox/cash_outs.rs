//! What cash-outs cost, and whose they are. The model covers their stages.

use marrowgate_treasury::{
    CashOutTerms, Change, MAX_RETURNS, Order, Payment, Traced, returns_order,
};
use marrowgate_types::Amount;

use crate::chain::*;

fn offer(chain: &mut Chain) {
    let terms = CashOutTerms { currency: "EUR".into(), step: Amount(10), minimum: Amount(50) };
    chain.run::<()>(ANN, chain.treasury.offer_cash_outs(Some(&terms)));
}

fn all(chain: &Chain) -> Vec<Traced> {
    chain.view(chain.treasury.fund, "cash_outs", Some(0u64))
}

#[test]
fn no_members_call_locks_the_fund_and_the_most_returns_fit_their_units() {
    let members = members(MAX_RETURNS as u64, 64);
    let mut chain = Chain::with(&members);
    let treasury = chain.treasury;
    offer(&mut chain);
    members.iter().for_each(|it| chain.sandbox.fund(it.address, Amount(1 << 40)));
    let asked = chain.run_all(members.iter().map(|it| (it.address, treasury.cash_out(Amount(70)))));
    let returned = Vec::from_iter(all(&chain).into_iter().map(|(it, _)| it));
    let cancels = returned.iter().map(|it| (it.address, treasury.cancel_cash_out(it.number)));
    let cancelled = chain.clone().run_all(cancels);
    assert!(asked.max(cancelled) < 200, "{asked} and {cancelled} leave no room for deeper trees");

    chain.run::<()>(ANN, treasury.close_bank_run("r", 1, MAX_RETURNS as u64));
    chain.refuses(
        ANN,
        treasury.note_returns(&[returned[0].clone(), returned[0].clone()]),
        "each once",
    );
    chain.run::<()>(ANN, treasury.note_returns(&returned));
    let order = returns_order("back", &returned);
    let id = chain.send(ANN, chain.paying(&Order { amount: Amount(70), ..order.clone() }));
    chain.fails(id, "another count or total");
    assert_eq!(chain.done::<Payment>(ANN, chain.paying(&order)).paid, Amount(35_000));
}

#[test]
fn a_newcomers_bank_details_are_never_taken_for_a_leavers() {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("7", BOB, 1)]);
    offer(&mut chain);
    for amount in [0, 40, 55] {
        chain.refuses(BOB, chain.treasury.cash_out(Amount(amount)), "below the minimum");
    }
    chain.amend(&[Change::Remove { id: "7".into() }]);
    assert_eq!(chain.run::<u64>(BOB, chain.treasury.cash_out(Amount(50))), 1);
    assert_eq!(all(&chain)[0].1.as_deref(), Some("7"));
    chain.amend(&[Change::Add(member("7", CAT, 1))]);
    assert_eq!(all(&chain)[0].1, None);
    chain.refuses(CAT, chain.treasury.cancel_cash_out(1), "only an officer");
}
