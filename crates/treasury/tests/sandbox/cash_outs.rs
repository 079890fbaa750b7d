//! What cash-outs cost, and whose they are. The model covers their stages.

use marrowgate_treasury::{
    CashOut, CashOutTerms, Change, HAS_NO_OWNER, MAX_RETURNS, Member, Order, Payment, PaymentKind,
    RegisterAction, Summary, Traced, Who, returns_order,
};
use marrowgate_types::{Address, Amount, Call, Hash};

use crate::approvals::first_approval;
use crate::chain::*;
use crate::fifth_rules::{of_release_4, of_release_5};

fn offering(chain: &Chain, currency: &str, after: u32) -> Call {
    let terms =
        Some(CashOutTerms { currency: currency.into(), step: Amount(10), minimum: Amount(50) });
    chain.treasury.propose_to_register(&RegisterAction::OfferCashOuts { terms, after })
}

fn offer(chain: &mut Chain) {
    chain.done::<Summary>(ANN, offering(chain, "EUR", 0));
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
    let asked =
        chain.run_all(members.iter().map(|it| (it.address, treasury.cash_out(Amount(70), "EUR"))));
    let returned = Vec::from_iter(all(&chain).into_iter().map(|(it, _)| it));
    let cancels = returned.iter().map(|it| (it.address, treasury.cancel_cash_out(it.number)));
    let cancelled = chain.clone().run_all(cancels);
    assert!(asked.max(cancelled) < 200, "{asked} and {cancelled} leave no room for deeper trees");

    chain.run::<()>(ANN, treasury.close_bank_run("r", 1, MAX_RETURNS as u64, [0; 32]));
    chain.refuses(
        ANN,
        treasury.note_returns(&[returned[0].clone(), returned[0].clone()]),
        "each once",
    );
    chain.run::<()>(ANN, treasury.note_returns(&returned));
    let order = returns_order("back", &returned);
    let id = chain.send(ANN, chain.paying(&Order { amount: Amount(70), ..order.clone() }));
    chain.fails(id, "another count or total");
    // Following a member to other addresses costs the most.
    for turn in 0..3u8 {
        let next = |it: &Member| Address(Hash::of(&[&it.address.0[..], &[turn]].concat()).0);
        let action = chain.batch(ANN, members.iter().map(|it| rekey(&it.id, next(it))).collect());
        chain.done::<Summary>(ANN, treasury.propose_to_register(&action));
    }
    assert_eq!(chain.done::<Payment>(ANN, chain.paying(&order)).paid, Amount(35_000));
}

#[test]
fn a_newcomers_bank_details_are_never_taken_for_a_leavers() {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("7", BOB, 1)]);
    offer(&mut chain);
    for amount in [0, 40, 55] {
        chain.refuses(BOB, chain.treasury.cash_out(Amount(amount), "EUR"), "below the minimum");
    }
    chain.amend(&[Change::Remove { id: "7".into() }]);
    assert_eq!(chain.run::<u64>(BOB, chain.treasury.cash_out(Amount(50), "EUR")), 1);
    assert_eq!(all(&chain)[0].1.as_deref(), Some("7"));
    chain.amend(&[Change::Add(member("7", CAT, 1))]);
    assert_eq!(all(&chain)[0].1, None);
    chain.refuses(CAT, chain.treasury.cancel_cash_out(1), "only an officer");
}

#[test]
fn an_id_that_has_changed_or_was_anothers_leads_to_no_bank_details() {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("3", BOB, 1), member("4", CAT, 1)]);
    offer(&mut chain);
    let ask = chain.treasury.cash_out(Amount(50), "EUR");
    chain.run::<u64>(BOB, ask.clone());
    chain.amend(&[rename("3", "4"), rename("4", "X4")]);
    for who in [BOB, CAT, ANN] {
        chain.run::<u64>(who, ask.clone());
    }
    let ids =
        |chain: &Chain| Vec::from_iter(all(chain).into_iter().map(|it| it.1.unwrap_or_default()));
    assert_eq!(ids(&chain), ["", "", "X4", "ann"]);
    for (id, address) in [("4", BOB), ("ann", ANN)] {
        chain.amend(&[Change::Remove { id: id.into() }, Change::Add(member(id, address, 2))]);
    }
    assert_eq!(ids(&chain), ["", "", "X4", "ann"]);
}

#[test]
fn the_terms_need_the_board_and_a_late_copy_changes_nothing() {
    let mut chain = Chain::with(&members(2, 64)).with_officers(2);
    let currency = |chain: &Chain| {
        let terms: Option<CashOutTerms> = chain.view(chain.treasury.fund, "cash_out_terms", ());
        terms.map(|it| it.currency).unwrap_or_default()
    };
    for (after, before, code) in [(0, "", "JPY"), (1, "JPY", "EUR")] {
        let call = offering(&chain, code, after);
        first_approval::<Summary>(&mut chain, ANN, call.clone());
        assert_eq!(currency(&chain), before);
        chain.done::<Summary>(BOB, call);
    }
    let late = chain.send(ANN, offering(&chain, "JPY", 0));
    chain.fails(late, "changed");
    assert_eq!(currency(&chain), "EUR");
}

#[test]
fn no_payment_spends_the_coins_of_a_cash_out_that_waits() {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("7", BOB, 1)]);
    let treasury = chain.treasury;
    offer(&mut chain);
    let own = chain.sandbox.balance(treasury.fund);
    for number in 1..=800 {
        chain.run::<u64>(BOB, treasury.cash_out(Amount(50 + 10 * number), "EUR"));
    }
    let order = |kind, amount| Order { id: "all".into(), kind, amount };
    let withdrawal = PaymentKind::Withdrawal { to: CAT };
    for kind in [PaymentKind::Dividend, withdrawal] {
        let id = chain.send(ANN, chain.paying(&order(kind, own + Amount(1))));
        chain.fails(id, "beside the cash-outs that wait");
    }
    chain.done::<Payment>(ANN, chain.paying(&order(withdrawal, own)));
    let mut freed = Amount::ZERO;
    for (first, last) in [(1, 3), (4, 255), (256, 256), (257, 300), (301, 790), (791, 800)] {
        let cancels = [last, last + 2].into_iter().filter(|&it| it <= 800);
        chain.run_all(cancels.map(|it| (BOB, treasury.cancel_cash_out(it))));
        chain.run::<()>(ANN, treasury.close_bank_run("r", first, last, [0; 32]));
        let unsettled: Amount = chain.view(treasury.fund, "set_aside", ());
        assert_eq!(unsettled + freed, chain.sandbox.balance(treasury.fund), "after {last}");
        chain.refuses(BOB, treasury.settle_bank_run(last, [0; 32]), "only an officer");
        freed += chain.run::<Amount>(ANN, treasury.settle_bank_run(last, [0; 32]));
        assert_eq!(chain.run::<Amount>(ANN, treasury.settle_bank_run(last, [0; 32])), Amount::ZERO);
        let waiting = (0..2u64).flat_map(|page| {
            chain.view::<Vec<Traced>>(treasury.fund, "cash_outs", Some(page * 500))
        });
        let waiting = waiting.filter(|it| it.0.stage == marrowgate_treasury::CashOutStage::Asked);
        let set_aside: Amount = chain.view(treasury.fund, "set_aside", ());
        assert_eq!(set_aside, waiting.map(|it| it.0.amount).sum(), "after {last}");
    }
}

#[test]
fn a_request_fails_and_keeps_its_coins_if_the_currency_changes_on_its_way() {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("7", BOB, 1)]);
    offer(&mut chain);
    let (treasury, held) = (chain.treasury, chain.sandbox.balance(chain.treasury.fund));
    let signed = treasury.cash_out(Amount(50), "EUR");
    chain.done::<Summary>(ANN, offering(&chain, "JPY", 1));
    chain.refuses(BOB, signed, "another currency");
    assert_eq!((all(&chain), chain.sandbox.balance(treasury.fund)), (Vec::new(), held));
    chain.run::<u64>(BOB, treasury.cash_out(Amount(50), "JPY"));
}

fn statement(chain: &Chain, id: &str) -> Vec<u64> {
    let own: Vec<CashOut> =
        chain.view(chain.treasury.fund, "cash_outs_of", (Who::Id(id.into()), 0u32));
    own.into_iter().map(|it| it.number).collect()
}

#[test]
fn coins_go_back_to_the_key_that_gave_them_whatever_row_had_it() {
    let mut chain = Chain::with(&[member("ada", CAT, 1), member("ben", BOB, 1)]);
    let treasury = chain.treasury;
    offer(&mut chain);
    chain.run_all([50, 70, 90].map(|it| (BOB, treasury.cash_out(Amount(it), "EUR"))));
    chain.amend(&[correct("ada", BOB), correct("ben", CAT)]);
    assert_eq!((statement(&chain, "ada"), statement(&chain, "ben")), (vec![1, 2, 3], vec![]));
    assert_eq!(all(&chain)[0].1, None);
    chain.refuses(CAT, treasury.cancel_cash_out(1), "only an officer");
    assert_eq!((BOB, Amount(50)), chain.run(ANN, treasury.cancel_cash_out(1)));

    // In no row, only the key itself can take them back.
    let mut freed = chain.clone();
    freed.amend(&[correct("ada", OLD)]);
    freed.refuses(ANN, treasury.cancel_cash_out(3), HAS_NO_OWNER);
    assert_eq!((BOB, Amount(90)), freed.run(BOB, treasury.cancel_cash_out(3)));

    chain.run::<()>(ANN, treasury.close_bank_run("r", 1, 2, [0; 32]));
    chain.amend(&[rekey("ada", NEW), rekey("ada", NEWER)]);
    chain.refuses(BOB, treasury.cancel_cash_out(3), "only an officer");
    let returned = [all(&chain).remove(1).0];
    chain.run::<()>(ANN, treasury.note_returns(&returned));
    let order = returns_order("back", &returned);
    let PaymentKind::Returns { hash, .. } = order.kind else { unreachable!() };
    let shown: Vec<CashOut> = chain.view(treasury.fund, "returns", hash);
    assert_eq!((shown[0].address, &*shown[0].member), (NEWER, "ada"));
    chain.done::<Payment>(ANN, chain.paying(&order));
    assert_eq!(chain.sandbox.balance(NEWER), Amount(70));
}

#[test]
fn a_request_of_an_earlier_release_waits_for_the_board_if_its_address_was_given_up() {
    for of_release in [of_release_4, of_release_5] {
        let mut chain =
            of_release(&[member("ada", BOB, 1), member("ben", OLD, 1), member("dan", CAT, 1)]);
        let treasury = chain.treasury;
        offer(&mut chain);
        chain.run_all([BOB, OLD, CAT].map(|key| (key, treasury.cash_out(Amount(50), "EUR"))));
        chain.import_as_released(&[
            member("ada", NEWER, 1),
            member("ben", NEW, 1),
            member("cy", OLD, 1),
            member("dan", CAT, 1),
        ]);
        chain.sandbox.upgrade();
        assert_eq!((CAT, Amount(50)), chain.run(ANN, treasury.cancel_cash_out(3)));
        for number in [1, 2] {
            chain.refuses(ANN, treasury.cancel_cash_out(number), HAS_NO_OWNER);
        }
        assert_eq!(statement(&chain, "ada"), [1]);
        let mut kept = chain.clone();
        kept.amend(&[correct("cy", OLD)]);
        assert_eq!((OLD, Amount(50)), kept.run(ANN, treasury.cancel_cash_out(2)));
        chain.amend(&[lose("ada", BOB), correct("cy", STRANGER), lose("ben", OLD)]);
        assert_eq!((NEWER, Amount(50)), chain.run(ANN, treasury.cancel_cash_out(1)));
        assert_eq!((NEW, Amount(50)), chain.run(NEW, treasury.cancel_cash_out(2)));
    }
}

#[test]
fn a_run_of_the_fourth_release_counts_as_settled_and_its_requests_can_still_be_credited() {
    let mut chain = of_release_4(&[member("ada", BOB, 1)]);
    let treasury = chain.treasury;
    offer(&mut chain);
    chain.run_all([50, 70, 90].map(|it| (BOB, treasury.cash_out(Amount(it), "EUR"))));
    chain.run::<()>(ANN, treasury.close_bank_run("r", 1, 1, [0; 32]));
    chain.sandbox.upgrade();
    chain.run::<()>(ANN, treasury.close_bank_run("s", 2, 3, [0; 32]));
    assert_eq!(chain.view::<Amount>(treasury.fund, "set_aside", ()), Amount(160));
    let returned = Vec::from_iter(all(&chain).into_iter().map(|it| it.0).take(2));
    chain.run::<()>(ANN, treasury.note_returns(&returned));
    assert_eq!(
        chain.done::<Payment>(ANN, chain.paying(&returns_order("back", &returned))).paid,
        Amount(120)
    );
    assert_eq!(chain.view::<Amount>(treasury.fund, "set_aside", ()), Amount(90));
}
