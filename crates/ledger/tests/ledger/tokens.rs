//! Tokens that the ledger keeps, and long calls that view other contracts.

mod model;

use std::iter::repeat_n;
use std::sync::LazyLock;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{BadCall, Cause, Fault, Kind, Limit, Refusal, Status};
use marrowgate_types::{Action, Address, Amount, Fuel, Params, Rules, Tokens, Units};

use crate::puppet::*;

/// Two puppets that may be long and a callable one, each of which has minted 10,000 to each of them and to Alice.
static START: LazyLock<(Sandbox, [Address; 3])> = LazyLock::new(|| {
    let params = Params { block_units: Units(2_000), max_live: 1, ..Params::default() };
    let mut chain = funded_under(Rules::CURRENT, params);
    let section = &with_section("marrowgate.callable", &[1])[CODE.len()..];
    let puppets = [&[][..], &[], section]
        .map(|it| chain.deploy(alice(), &[&TOKEN_CODE[..], it].concat(), &[]));
    for puppet in puppets {
        chain.fund(puppet, Amount(1_000_000));
        let mints =
            puppets.into_iter().chain([alice()]).fold(script(), |it, to| it.mint(to, 10_000));
        Report::of(&chain.call(alice(), mints.on(puppet)));
    }
    (chain, puppets)
});

fn tokens(token: Address, amount: u128) -> Tokens {
    Tokens { token, amount: Amount(amount) }
}

fn transfer(to: Address, tokens: Tokens) -> Action {
    Action::TransferToken { to, tokens, memo: None }
}

/// Checks that each token's balances add up to its supply.
fn assert_conserved(chain: &Sandbox) {
    for (token, held) in chain.state().tokens_held().unwrap() {
        assert_eq!(held, Some(chain.state().token_supply(token).unwrap()));
    }
}

#[test]
fn holders_pay_each_other_while_the_issuer_pays_them_all_in_one_block() {
    let (mut chain, [issuer, ..]) = START.clone();
    let payout = script().mint(member(0), 5).times(3_000).counting(0).mint(bob(), 5);
    let id = send(&mut chain, alice(), payout.on(issuer));
    let mut sent = 0;
    while !chain.receipt(id).is_some_and(|it| it.ended()) {
        let seen = [member(0), member(2_999), bob()].map(|it| chain.token_balance(issuer, it).0);
        assert_eq!(seen, [0, 0, sent]);
        let paid = chain.send(alice(), transfer(bob(), tokens(issuer, 1)));
        chain.block();
        assert_eq!(chain.receipt(paid).unwrap().status, Status::Succeeded);
        sent += 1;
    }
    let seen = [member(0), member(2_999), bob()].map(|it| chain.token_balance(issuer, it).0);
    assert!(sent > 5 && seen == [5, 5, sent + 5] && chain.state().unfolded_credits() > 2_000);
    (0..10).for_each(|_| _ = chain.block());
    assert_eq!(chain.state().unfolded_credits(), 0);
    assert_conserved(&chain);
}

#[test]
fn a_call_with_tokens_and_views_ends_alike_at_every_cut() {
    let (chain, [puppet, other, _]) = START.clone();
    let deals = script()
        .pay(bob(), 3)
        .invoke(other, &script().pay(alice(), 1).mint(bob(), 9), None)
        .pay(bob(), 4)
        // No cut falls in the first run of a module that can view.
        .idle(2_000)
        .op(Op::Accept, &[])
        .pay_token(other, member(0), 2)
        .times(300)
        .counting(1)
        .with_amount(Op::MintToHolders, &[other], 7)
        .with_amount(Op::Burn, &[], 11)
        .with_amount(Op::ReadToken, &[other, alice()], 0)
        .op(Op::ShowSeen, &[]);
    let call = deals.on(puppet).with_tokens(tokens(other, 50));
    let run = |first: u64, each: u64| {
        let mut chain = chain.clone();
        let cuts = [Fuel(first)].into_iter().chain(repeat_n(Fuel(each), 100_000));
        let mut receipt = chain.call_with_cuts(alice(), call.clone(), cuts);
        let Kind::Call(details) = &mut receipt.kind else { unreachable!() };
        details.steps = 0;
        assert_conserved(&chain);
        (
            receipt,
            chain.balance(bob()) - RICH,
            chain.token_balance(other, member(299)),
            chain.state().root(),
        )
    };
    let whole = run(0, u64::MAX / 2);
    assert_eq!((whole.0.failure(), whole.1, whole.2), (None, Amount(7), Amount(2)));
    for each in [6_400, 6_733, 9_001, 20_011, 125_000] {
        assert_eq!(run(0, each), whole);
    }
}

#[test]
fn a_view_forbids_going_long_only_before_rules_6_or_after_the_first_run() {
    let too_long = Cause::CannotCall(BadCall::TooLong { first_run: Units(2_000) });
    for rules in [Rules::FIFTH, Rules::SIXTH] {
        let mut chain = funded_under(rules, Params::default());
        let [caller, callee] =
            [&LATER_CODE[..], &callable(1)].map(|it| chain.deploy(alice(), it, &[]));
        chain.fund(caller, Amount(10));
        let view = |before: Script| before.invoke(callee, &script(), None);
        let early = chain.call(
            alice(),
            view(script().pay(member(1), 6)).idle(5_000).pay(member(2), 4).on(caller),
        );
        let paid = [member(1), member(2), caller].map(|it| chain.balance(it).0);
        if rules == Rules::FIFTH {
            assert_eq!((cause(&early), paid), (&too_long, [0, 0, 10]));
            continue;
        }
        assert_eq!((early.failure(), paid), (None, [6, 4, 0]));
        chain.fund(caller, Amount(10));
        let overdraft = view(script().pay(member(1), 6)).idle(5_000).pay(member(2), 5);
        let (amount, available) = (Amount(5), Amount(4));
        assert_eq!(
            cause(&chain.call(alice(), overdraft.on(caller))),
            &Cause::Overdraft { amount, available }
        );
        for late in [
            view(script().idle(5_000)),
            view(script()).invoke(callee, &script(), Some(0)).idle(5_000),
        ] {
            assert_eq!(cause(&chain.call(alice(), late.on(caller))), &too_long);
        }
    }
}

#[test]
fn what_would_lose_or_make_up_tokens_is_refused() {
    let (mut chain, [issuer, other, _]) = START.clone();
    let (plain, unknown) = (chain.deploy(alice(), &CODE, &[]), Sandbox::user(9));
    for contract in [plain, other] {
        let refused = chain.call(alice(), script().on(contract).with_tokens(tokens(issuer, 5)));
        assert_eq!(cause(&refused), &Cause::TokensRefused);
    }
    assert_eq!(chain.token_balance(issuer, alice()), Amount(10_000));

    let lacking = chain.transaction(alice(), transfer(bob(), tokens(unknown, 1)));
    let refusal = chain.state().admit(&lacking, chain.state().time()).unwrap();
    let id = chain.submit(lacking);
    assert_eq!(refusal, Err(Refusal::LacksTokens(cause(&chain.wait(id)).clone())));
    assert_eq!(chain.state().tokens_held().unwrap().len(), 3);

    // A holder who cannot pay the fee keeps the tokens.
    Report::of(&chain.call(alice(), script().mint(unknown, 7).on(issuer)));
    let id = chain.send(unknown, transfer(bob(), tokens(issuer, 7)));
    assert!(matches!(cause(&chain.wait(id)), Cause::CannotPay { .. }));
    assert_eq!(chain.token_balance(issuer, unknown), Amount(7));

    // A simulation can attach what its sender lacks, but no more than there is.
    let greedy =
        script().op(Op::Accept, &[]).on(issuer).with_tokens(tokens(issuer, u128::MAX - 10_000));
    let simulated = chain.state().simulate_within::<Fault>(alice(), &greedy, |_| Ok(())).unwrap();
    assert!(matches!(simulated.result.unwrap_err().cause, Cause::LacksTokens { .. }));

    let room = u128::MAX - chain.state().token_supply(issuer).unwrap().0;
    let too_much = script().mint(bob(), room).mint(alice(), 1);
    assert_eq!(cause(&chain.call(alice(), too_much.on(issuer))), &Cause::SupplyOverflow);
    Report::of(&chain.call(alice(), script().mint(bob(), room).on(issuer)));
    assert_conserved(&chain);

    let issuers = Vec::from_iter((0..9).map(|_| chain.deploy(alice(), &TOKEN_CODE, &[])));
    issuers.iter().for_each(|&it| _ = chain.call(alice(), script().mint(other, 2).on(it)));
    let pays =
        |count| issuers[..count].iter().fold(script(), |it, &token| it.pay_token(token, bob(), 1));
    Report::of(&chain.call(alice(), pays(8).on(other)));
    assert_eq!(cause(&chain.call(alice(), pays(9).on(other))), &Cause::Limit(Limit::Purses));
}

#[test]
fn a_contract_or_a_sponsor_takes_no_transfer_of_tokens() {
    let (mut chain, [issuer, other, _]) = START.clone();
    let member = Address::of_member(other, 1);
    for to in [issuer, other, member.sponsor()] {
        let sent = chain.transaction(alice(), transfer(to, tokens(issuer, 1)));
        let refusal = chain.state().admit(&sent, chain.state().time()).unwrap();
        let id = chain.submit(sent);
        assert_eq!(refusal, Err(Refusal::StrandsTokens));
        assert_eq!(cause(&chain.wait(id)), &Cause::StrandsTokens);
    }
    chain.send(alice(), transfer(member, tokens(issuer, 10_000)));
    chain.block();
    assert_eq!(chain.token_balance(issuer, member), Amount(10_000));
}

#[test]
fn rules_5_have_no_tokens() {
    let mut chain = funded_under(Rules::FIFTH, Params::default());
    chain.send(alice(), transfer(bob(), tokens(bob(), 0)));
    let deploy =
        chain.transaction(alice(), Action::Deploy { code: TOKEN_CODE.clone(), reads: Vec::new() });
    let refusal = chain.state().admit(&deploy, chain.state().time()).unwrap();
    assert_eq!(refusal, Err(Refusal::NotInRules));
    let deploy = chain.submit(deploy);
    assert_eq!(chain.block().receipts.len(), 1);
    assert_eq!(cause(chain.receipt(deploy).unwrap()), &Cause::BadModule);
}

#[test]
fn dust_makes_no_holder_lie_deep() {
    let (mut chain, [issuer, ..]) = START.clone();
    let holder = Sandbox::user(70);
    for to in crate::namesakes::comb(holder).into_iter().chain([holder]) {
        chain.send(alice(), transfer(to, tokens(issuer, 1)));
    }
    chain.block();
    let proof = chain.state().prove_balance_in(Some(issuer), holder).unwrap();
    assert_eq!(proof.verify_in(chain.state().root(), Some(issuer), holder).unwrap(), Amount(1));
    assert!(proof.0.chunks.len() < 10);
    assert!(
        proof
            .verify_in(chain.state().root(), None, holder)
            .ok()
            .is_none_or(|it| it == Amount::ZERO)
    );
}
