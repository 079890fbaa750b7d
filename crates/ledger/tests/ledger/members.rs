//! Members' accounts: claims, keys, sponsors and a board's orders.

mod late;
mod passkeys;
mod thieves;

use std::collections::BTreeSet;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Admission, BadKeyChange, Cause, Denial, Kind, Receipt, Refusal, Status};
use marrowgate_types::{
    Action, Address, Amount, Body, KeyChange, Motion, Nonce, Order, Params, Rules, SecretKey,
    Signature, SponsorLimit, Timestamp, Transaction, Units,
};
use proptest::prelude::*;

use crate::authority::{seat, with_board};
use crate::puppet::*;

const DAY_MS: u64 = 86_400_000;
const ALLOWANCE: Amount = Amount(20_000);

fn key(seed: u8) -> Address {
    SecretKey::from_seed([seed; 32]).address()
}

fn inviter() -> Address {
    key(200)
}

/// A guardian whose authority is Alice, with members 1 to 9 invited for 30 days and a delay of a day.
#[derive(Clone)]
struct Coop {
    chain: Sandbox,
    guardian: Address,
}

impl Coop {
    fn new() -> Self {
        Self::on(Sandbox::new())
    }

    fn on(mut chain: Sandbox) -> Self {
        let guardian = puppets(&mut chain, 1, 1_000_000)[0];
        let mut coop = Self { chain, guardian };
        coop.chain.fund(coop.account(0), Amount(10_000_000));
        coop.invite(inviter());
        coop
    }

    fn account(&self, number: u32) -> Address {
        Address::of_member(self.guardian, number)
    }

    fn later(&self, days: u64) -> Timestamp {
        self.chain.state().time().after_ms(days * DAY_MS)
    }

    fn invite(&mut self, inviter: Address) {
        let (members, expires) = (vec![(1, 9)], self.later(30));
        succeeded(&self.order(Order::Invite { inviter, members, expires, delay_ms: DAY_MS }));
    }

    fn order(&mut self, order: Order) -> Receipt {
        self.order_as_it_is(with_amount(&self.chain, order))
    }

    fn order_as_it_is(&mut self, order: Order) -> Receipt {
        let motion = Motion { guardian: self.guardian, until: self.later(1), order };
        let id = self.chain.send(alice(), Action::Guard { motion, approval: Some(0) });
        self.chain.wait(id)
    }

    fn act(&mut self, number: u32, key: Address, action: Action) -> Receipt {
        let id = self.chain.send_with_key(self.account(number), key, action);
        self.chain.wait(id)
    }

    fn claim_from(&mut self, inviter: Address, number: u32, own: Address) -> Receipt {
        let claim = KeyChange::Claim { inviter, invitation: Signature::ZERO, key: own };
        self.act(number, key(201), Action::Keys(claim))
    }

    fn claim(&mut self, number: u32, own: Address) -> Receipt {
        self.claim_from(inviter(), number, own)
    }

    fn keys(&self, number: u32) -> Vec<Address> {
        self.chain.state().member_account(self.account(number)).unwrap().unwrap().keys
    }

    fn pass(&mut self, days: u64) {
        self.chain.advance_time(days * DAY_MS);
        self.chain.block();
    }
}

#[track_caller]
fn succeeded(receipt: &Receipt) {
    assert_eq!(receipt.status, Status::Succeeded);
}

#[track_caller]
fn denial(receipt: &Receipt) -> Denial {
    let &Cause::Denied { why, .. } = cause(receipt) else { panic!("{receipt:?}") };
    why
}

fn pay_bob(amount: u128) -> Action {
    Action::Transfer { to: bob(), amount: Amount(amount) }
}

#[test]
fn a_member_is_paid_with_no_key_then_claims_and_spends_it_all_with_no_coins_for_fees() {
    let mut coop = Coop::new();
    let (account, sponsor) = (coop.account(3), coop.account(0));
    succeeded(&coop.chain.call(alice(), script().pay(account, 700).on(coop.guardian)));
    let before = coop.chain.balance(sponsor);
    let claimed = coop.claim(3, key(1));
    let paid = coop.act(3, key(1), Action::transfer(bob(), Amount(700), Some("rent".into())));
    [&claimed, &paid].into_iter().for_each(succeeded);
    assert_eq!((coop.chain.balance(account), paid.payer()), (Amount::ZERO, sponsor));
    assert_eq!(coop.chain.balance(sponsor), before - claimed.fee - paid.fee);
    assert_eq!(coop.chain.state().money().unwrap(), Some(SUPPLY));
}

#[test]
fn one_guardians_accounts_are_no_namesakes_and_have_ordinary_proofs() {
    let mut coop = Coop::new();
    let accounts = [1, 2, 70_000].map(|number| coop.account(number));
    accounts.iter().for_each(|&it| coop.chain.fund(it, Amount(5)));
    let state = coop.chain.state();
    let root = state.tree().get(b"ledger.1").unwrap().unwrap();
    assert!(root.tree(10).unwrap().is_empty());
    for account in accounts {
        let proof = state.prove_balance(account).unwrap();
        assert_eq!(proof.verify(state.root(), account).unwrap(), Amount(5));
    }
}

#[test]
fn an_account_that_earlier_rules_set_aside_keeps_its_money() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(Rules::THIRD);
    let accounts = [1, 2, 3].map(|number| Address::of_member(alice(), number));
    accounts[..2].iter().for_each(|&it| chain.fund(it, Amount(5)));
    chain.upgrade();
    accounts.iter().for_each(|&it| chain.fund(it, Amount(1)));
    let state = chain.state();
    let proved = |it| state.prove_balance(it).unwrap().verify(state.root(), it).unwrap();
    assert_eq!(accounts.map(|it| chain.balance(it)), [6, 6, 1].map(Amount));
    assert_eq!(accounts.map(proved), [6, 6, 1].map(Amount));
}

#[test]
fn an_invitation_that_does_not_work_says_why() {
    let mut coop = Coop::new();
    succeeded(&coop.claim(1, key(1)));
    assert_eq!(denial(&coop.claim(1, key(2))), Denial::Claimed);
    assert_eq!(denial(&coop.claim(10, key(2))), Denial::NotInvited);
    assert_eq!(denial(&coop.claim(0, key(2))), Denial::NotInvited);
    assert_eq!(denial(&coop.claim_from(key(9), 2, key(2))), Denial::NotInvited);
    succeeded(&coop.order(Order::VoidInvitations { members: vec![2] }));
    assert_eq!(denial(&coop.claim(2, key(2))), Denial::Void);
    coop.invite(key(9));
    succeeded(&coop.claim_from(key(9), 2, key(2)));
    succeeded(&coop.order(Order::VoidBatch { inviter: key(9) }));
    coop.invite(key(9));
    assert_eq!(denial(&coop.claim_from(key(9), 3, key(3))), Denial::Void);
    assert_eq!(denial(&coop.claim(3, key(3))), Denial::Superseded);
    coop.invite(key(10));
    coop.pass(31);
    assert_eq!(denial(&coop.claim_from(key(10), 3, key(3))), Denial::Expired);
    assert_eq!([1, 2, 3].map(|it| coop.keys(it)), [vec![key(1)], vec![key(2)], vec![]]);
}

#[test]
fn a_strangers_transaction_costs_only_the_stranger_once_and_never_becomes_valid() {
    let mut coop = Coop::new();
    let (account, stranger) = (coop.account(1), key(2));
    [account, stranger].into_iter().for_each(|it| coop.chain.fund(it, Amount(1_000)));
    succeeded(&coop.claim(1, key(1)));
    let sponsor = coop.chain.balance(coop.account(0));
    let body = coop.chain.transaction(account, pay_bob(1_000)).body().clone();
    let theft = Body { key: Some(stranger), nonce: Nonce(7), ..body };
    let theft = Transaction::new(theft, Signature::ZERO).unwrap();
    let refusal = coop.chain.state().admit(&theft, Timestamp::ZERO).unwrap();
    assert_eq!(refusal, Err(Refusal::Denied(Denial::NotAKey)));
    let id = coop.chain.submit(theft.clone());
    let receipt = coop.chain.wait(id);
    assert_eq!((denial(&receipt), receipt.payer()), (Denial::NotAKey, stranger));
    assert!(!coop.chain.state().nonce_used(account, Nonce(7)).unwrap());
    assert_eq!(coop.chain.balance(coop.account(0)), sponsor);

    succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Add { key: stranger })));
    coop.chain.submit(theft);
    assert_eq!(coop.chain.block().repeats.len(), 1);
    let left = Amount(1_000 - u128::from(receipt.units.0));
    assert_eq!([account, stranger].map(|it| coop.chain.balance(it)), [Amount(1_000), left]);
}

#[test]
fn a_sponsor_pays_up_to_the_allowance_in_each_period_and_then_the_member_does() {
    let mut coop = Coop::new();
    let (account, sponsor) = (coop.account(1), coop.account(0));
    succeeded(&coop.order(Order::SetAllowance { amount: Amount(300), period_ms: DAY_MS }));
    let before = coop.chain.balance(sponsor);
    succeeded(&coop.claim(1, key(1)));
    while coop.act(1, key(1), pay_bob(0)).status == Status::Succeeded {}
    assert!((250..=300).contains(&(before - coop.chain.balance(sponsor)).0));
    coop.chain.fund(account, Amount(100));
    let own = coop.act(1, key(1), pay_bob(0));
    assert_eq!((own.sponsored, coop.chain.balance(account)), (false, Amount(100) - own.fee));
    coop.pass(1);
    assert!(coop.act(1, key(1), pay_bob(0)).sponsored);
}

#[test]
fn a_node_admits_no_more_of_a_members_transactions_than_the_allowance_pays_for() {
    let mut coop = Coop::new();
    let claim_fee = coop.claim(1, key(1)).fee;
    let body = coop.chain.transaction(coop.account(1), pay_bob(0)).body().clone();
    let one = Transaction::new(Body { key: Some(key(1)), ..body }, Signature::ZERO).unwrap();
    let (mut admission, mut reserved) = (Admission::new(coop.chain.state()), Amount::ZERO);
    while let Ok(taken) = admission.admit(&one, coop.later(0), reserved).unwrap() {
        reserved += taken;
        assert!(reserved <= ALLOWANCE - claim_fee);
    }
    assert!(reserved + Amount(one.size_units().0.into()) > ALLOWANCE - claim_fee);
}

#[test]
fn a_waiting_calls_refund_goes_back_to_the_sponsor_and_the_allowance() {
    let mut coop = Coop::new();
    let (account, sponsor) = (coop.account(1), coop.account(0));
    let before = coop.chain.balance(sponsor);
    let mut fees = coop.claim(1, key(1)).fee;
    coop.chain.fund(account, RICH);
    send(&mut coop.chain, bob(), script().idle(60_000).on(coop.guardian));
    let call = Action::Call(capped(script().on(coop.guardian), 5_000));
    let call = coop.chain.send_with_key(account, key(1), call);
    coop.chain.block();
    let nonce = coop.chain.receipt(call).unwrap().nonce;
    let top_up = |units| Action::TopUp { nonce, max_units: Units(units), tip: Amount::ZERO };
    // Its own money could never come back to it.
    let too_much = coop.act(1, key(1), top_up(50_000));
    assert!(matches!(cause(&too_much), Cause::Unsponsored { limit: SponsorLimit::Allowance, .. }));
    fees += too_much.fee + coop.act(1, key(1), top_up(9_000)).fee;
    let ended = coop.chain.wait(call);
    succeeded(&ended);
    fees += ended.fee;
    assert_eq!([account, sponsor].map(|it| coop.chain.balance(it)), [RICH, before - fees]);
    let left = coop.chain.state().member_account(account).unwrap().unwrap().sponsorship;
    assert_eq!(left, ALLOWANCE - fees);
}

#[test]
fn a_member_who_cannot_pay_is_told_whether_the_allowance_or_the_sponsor_is_short() {
    let limits = [
        (Order::SetAllowance { amount: Amount(1), period_ms: DAY_MS }, SponsorLimit::Allowance),
        (Order::EmptySponsor { to: bob(), most: None }, SponsorLimit::Balance),
    ];
    for ((order, limit), rules) in
        limits.iter().flat_map(|it| [(it, Rules::FIFTH), (it, Rules::SIXTH)])
    {
        let mut chain = Sandbox::under_first_rules(Params::default());
        chain.go_on_under(rules);
        let mut coop = Coop::on(chain);
        let account = coop.account(1);
        coop.claim(1, key(1));
        let pay = |amount| Action::Transfer { to: bob(), amount: Amount(amount) };
        let refused_for = |coop: &mut Coop, action| {
            let body = coop.chain.transaction(account, action).body().clone();
            let sent =
                Transaction::new(Body { key: Some(key(1)), ..body }, Signature::ZERO).unwrap();
            match coop.chain.state().admit(&sent, coop.later(0)).unwrap() {
                Err(Refusal::CannotPay { limit, .. }) => limit,
                other => panic!("{other:?}"),
            }
        };
        // The sponsor is not to blame for the amount.
        assert_eq!(refused_for(&mut coop, pay(1)), None);
        assert!(matches!(cause(&coop.act(1, key(1), pay(1))), Cause::CannotPay { .. }));

        succeeded(&coop.order(order.clone()));
        assert_eq!(refused_for(&mut coop, pay(0)), Some(*limit));
        assert_eq!(
            coop.chain.state().member_account(account).unwrap().unwrap().sponsor_limit,
            *limit
        );
        let receipt = coop.act(1, key(1), pay(0));
        assert_eq!(cause(&receipt).code(), "cannot_pay");
        match cause(&receipt) {
            Cause::Unsponsored { limit: found, .. } => {
                assert_eq!((found, rules), (limit, Rules::SIXTH))
            }
            _ => assert_eq!(rules, Rules::FIFTH),
        }
    }
}

#[test]
fn a_refund_gives_the_present_period_only_what_that_has_prepaid() {
    for more_units in [0, 1_000] {
        let mut coop = Coop::new();
        let account = coop.account(1);
        coop.order(Order::SetAllowance { amount: ALLOWANCE, period_ms: DAY_MS });
        coop.claim(1, key(1));
        let lock = send(&mut coop.chain, bob(), script().forever().on(coop.guardian));
        let call = Action::Call(capped(script().on(coop.guardian), 5_000));
        let call = coop.chain.send_with_key(account, key(1), call);
        coop.chain.block();
        coop.pass(1);
        let (nonce, max_units) =
            (coop.chain.receipt(call).unwrap().nonce, Units(5_000 + more_units));
        let fee = coop.act(1, key(1), Action::TopUp { nonce, max_units, tip: Amount::ZERO }).fee;
        cancel(&mut coop.chain, lock);
        succeeded(&coop.chain.wait(call));
        let left = coop.chain.state().member_account(account).unwrap().unwrap().sponsorship;
        assert_eq!(left, ALLOWANCE - fee);
    }
}

#[test]
fn under_rules_6_a_removal_is_due_on_its_own_date_though_a_halt_has_moved_an_earlier_one() {
    let mut coop = Coop::on(funded_under(Rules::SIXTH, Params::default()));
    coop.claim(1, key(1));
    for other in [key(2), key(3)] {
        succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Add { key: other })));
    }
    for other in [key(2), key(3)] {
        succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Drop { key: other })));
        coop.chain.advance_time(DAY_MS / 10);
        coop.chain.block();
    }
    coop.chain.halt(DAY_MS * 85 / 100);
    coop.chain.block();
    assert_eq!(coop.keys(1), [1, 2, 3].map(key));
    coop.chain.advance_time(DAY_MS / 10);
    coop.chain.block();
    assert_eq!(coop.keys(1), [1, 2].map(key));
    coop.pass(1);
    assert_eq!(coop.keys(1), [key(1)]);
}

#[test]
fn dropping_another_key_waits_and_that_key_can_object() {
    let mut coop = Coop::new();
    coop.claim(1, key(1));
    let [add, drop] =
        [KeyChange::Add { key: key(2) }, KeyChange::Drop { key: key(1) }].map(Action::Keys);
    assert_eq!(*cause(&coop.act(1, key(1), drop.clone())), Cause::Keys(BadKeyChange::Last));
    succeeded(&coop.act(1, key(1), add));
    succeeded(&coop.act(1, key(2), drop.clone()));
    succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Object)));
    coop.pass(2);
    for party in [key(1), key(2)] {
        let denied = coop.act(1, key(1), pay_bob(0));
        assert_eq!(denial(&denied), Denial::Frozen);
        assert!(coop.chain.state().nonce_used(coop.account(1), denied.nonce).unwrap());
        succeeded(&coop.act(1, party, Action::Keys(KeyChange::EndDispute)));
    }
    succeeded(&coop.act(1, key(2), drop.clone()));
    succeeded(&coop.act(1, key(2), Action::Keys(KeyChange::Keep { key: key(1) })));
    coop.pass(2);
    assert_eq!(coop.keys(1), [key(1), key(2)]);
    succeeded(&coop.act(1, key(2), drop));
    coop.pass(1);
    assert_eq!(denial(&coop.act(1, key(1), pay_bob(0))), Denial::NotAKey);
    let back = coop.act(1, key(2), Action::Keys(KeyChange::Add { key: key(1) }));
    assert_eq!(*cause(&back), Cause::Keys(BadKeyChange::Former));
}

#[test]
fn the_board_replaces_a_lost_key_after_the_delay_unless_the_member_objects() {
    let mut coop = Coop::new();
    let replace = |member| Order::ReplaceKeys { member, key: key(5) };
    for number in [1, 2] {
        coop.claim(number, key(1));
        succeeded(&coop.order(replace(number)));
    }
    assert_eq!(denial(&coop.act(1, key(5), pay_bob(0))), Denial::NotAKey);
    succeeded(&coop.act(2, key(1), Action::Keys(KeyChange::Object)));
    coop.pass(1);
    assert_eq!([1, 2].map(|it| coop.keys(it)), [[key(5)], [key(1)]]);
    assert_eq!(*cause(&coop.order(replace(2))), Cause::Keys(BadKeyChange::Objected));
    succeeded(&coop.act(2, key(1), Action::Keys(KeyChange::WithdrawObjection)));
    succeeded(&coop.order(replace(2)));
    assert_eq!(*cause(&coop.order(replace(0))), Cause::Keys(BadKeyChange::NotAMember));
}

#[test]
fn a_clock_that_is_ahead_of_the_chain_denies_no_objection() {
    let mut coop = Coop::new();
    coop.claim(1, key(1));
    succeeded(&coop.order(Order::ReplaceKeys { member: 1, key: key(5) }));
    let objection = coop.chain.transaction(coop.account(1), Action::Keys(KeyChange::Object));
    let body = Body { key: Some(key(1)), ..objection.body().clone() };
    let objection = Transaction::new(body, Signature::ZERO).unwrap();
    assert_eq!(coop.chain.state().admit(&objection, coop.later(2)).unwrap().err(), None);
}

#[test]
fn a_nodes_clock_does_not_decide_whose_key_it_admits() {
    let mut coop = Coop::new();
    coop.claim(1, key(1));
    succeeded(&coop.order(Order::ReplaceKeys { member: 1, key: key(5) }));
    for (signer, clock) in [(key(1), coop.later(2)), (key(5), Timestamp::ZERO)] {
        let body = coop.chain.transaction(coop.account(1), pay_bob(0)).body().clone();
        let one = Transaction::new(Body { key: Some(signer), ..body }, Signature::ZERO).unwrap();
        assert_eq!(coop.chain.state().admit(&one, clock).unwrap().err(), None);
        coop.pass(1);
    }
}

#[test]
fn a_member_with_no_coins_and_no_sponsor_objects_once_for_nothing() {
    let mut coop = Coop::new();
    coop.claim(1, key(1));
    succeeded(&coop.order(Order::EmptySponsor { to: bob(), most: None }));
    succeeded(&coop.order(Order::ReplaceKeys { member: 1, key: key(5) }));
    let object = Action::Keys(KeyChange::Object);
    let body = coop.chain.transaction(coop.account(1), object.clone()).body().clone();
    let one = Transaction::new(Body { key: Some(key(1)), ..body }, Signature::ZERO).unwrap();
    let mut admission = Admission::new(coop.chain.state());
    let reserved = admission.admit(&one, coop.later(0), Amount::ZERO).unwrap().unwrap();
    assert!(admission.admit(&one, coop.later(0), reserved).unwrap().is_err());

    succeeded(&coop.act(1, key(1), object.clone()));
    assert!(matches!(cause(&coop.act(1, key(1), object)), Cause::Unsponsored { .. }));
    coop.pass(1);
    assert_eq!(coop.keys(1), [key(1)]);
}

#[test]
fn a_halt_does_not_use_up_the_time_for_objecting() {
    let mut coop = Coop::new();
    coop.claim(1, key(1));
    coop.order(Order::ReplaceKeys { member: 1, key: key(5) });
    coop.chain.halt(3 * DAY_MS);
    succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Object)));
    coop.pass(5);
    assert_eq!(coop.keys(1), [key(1)]);
}

#[test]
fn only_what_was_never_claimed_is_taken_back_and_only_once_its_invitation_has_expired() {
    let mut coop = Coop::new();
    let accounts = [1, 2, 10].map(|number| coop.account(number));
    accounts.into_iter().for_each(|it| coop.chain.fund(it, Amount(50)));
    coop.claim(1, key(1));
    let take = |members| Order::TakeBack { inviter: inviter(), members, to: key(8), most: None };
    assert_eq!(*cause(&coop.order(take(vec![2]))), Cause::Keys(BadKeyChange::TooEarly));
    coop.pass(31);
    assert_eq!(*cause(&coop.order(take(vec![2, 10]))), Cause::Keys(BadKeyChange::TooEarly));
    assert_eq!(coop.order(take(vec![1, 2, 2])).taken_back(), [(accounts[1], key(8), Amount(50))]);
    assert_eq!(accounts.map(|it| coop.chain.balance(it)), [50, 0, 50].map(Amount));
}

#[test]
fn an_order_moves_no_more_than_it_says_and_a_gift_does_not_block_it() {
    let mut coop = Coop::new();
    let [sponsor, one, two] = [0, 1, 2].map(|number| coop.account(number));
    let (to, most) = (key(8), Some(Amount(70)));
    [one, two].into_iter().for_each(|it| coop.chain.fund(it, Amount(50)));
    coop.pass(31);
    let take = Order::TakeBack { inviter: inviter(), members: vec![1, 2], to, most };
    for (order, moved) in [
        (take, vec![(one, to, Amount(50)), (two, to, Amount(20))]),
        (Order::EmptySponsor { to, most }, vec![(sponsor, to, Amount(70))]),
    ] {
        let unsaid = coop.order_as_it_is(order.clone().up_to(None));
        assert_eq!(*cause(&unsaid), Cause::Keys(BadKeyChange::NoAmount));
        assert_eq!(coop.order(order).taken_back(), moved);
    }
    assert_eq!([two, to].map(|it| coop.chain.balance(it)), [30, 140].map(Amount));
}

#[test]
fn rules_5_have_no_order_with_an_amount() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    chain.go_on_under(Rules::FIFTH);
    let mut coop = Coop::on(chain);
    let order = Order::EmptySponsor { to: key(8), most: Some(Amount(70)) };
    let motion = Motion { guardian: coop.guardian, until: coop.later(1), order };
    let id = coop.chain.send(alice(), Action::Guard { motion, approval: Some(0) });
    coop.pass(0);
    assert!(coop.chain.receipt(id).is_none());
    assert_eq!(coop.chain.balance(key(8)), Amount::ZERO);
}

#[test]
fn under_rules_4_an_order_needs_enough_present_officers_and_is_carried_out_once() {
    let mut chain = Sandbox::new();
    chain.go_on_under(Rules::FOURTH);
    puppets(&mut chain, 0, 0);
    let guardian = chain.deploy(alice(), &with_board(0, false), &[]);
    let officers = [10, 11, 12].map(Sandbox::user);
    officers.into_iter().for_each(|it| chain.fund(it, RICH));
    seat(&mut chain, guardian, &officers, 2);
    let (sponsor, until) = (Address::of_member(guardian, 0), chain.state().time().after_ms(DAY_MS));
    let motion = Motion { guardian, until, order: Order::EmptySponsor { to: key(8), most: None } };
    let say = |chain: &mut Sandbox, officer, approval| {
        chain.fund(sponsor, Amount(1));
        let id = chain.send(officer, Action::Guard { motion: motion.clone(), approval });
        match chain.wait(id) {
            Receipt { status: Status::Succeeded, kind: Kind::Guard(it), .. } => Ok(it.is_done),
            failed => Err(cause(&failed).clone()),
        }
    };
    assert_eq!(say(&mut chain, alice(), Some(0)), Err(Cause::NotAuthority));
    for (officer, approval) in [(0, Some(0)), (0, Some(0)), (0, None), (1, Some(0))] {
        assert_eq!(say(&mut chain, officers[officer], approval), Ok(false));
    }
    assert_eq!(say(&mut chain, officers[0], Some(0)), Err(Cause::Keys(BadKeyChange::Revoked)));
    seat(&mut chain, guardian, &[officers[0], officers[2]], 2);
    assert_eq!(say(&mut chain, officers[2], Some(0)), Ok(false));
    assert_eq!(chain.state().guardian(guardian, None).unwrap().motions.len(), 1);
    for officer in [0, 0, 2] {
        assert_eq!(say(&mut chain, officers[officer], Some(1)), Ok(true));
    }
    assert_eq!([key(8), sponsor].map(|it| chain.balance(it)), [Amount(8), Amount(2)]);
    assert_eq!(chain.state().guardian(guardian, None).unwrap().motions, []);
}

/// Predicts which keys keep an account frozen.
#[derive(Default)]
struct Dispute {
    /// Who has asked to drop which other key.
    asked: Vec<(Address, Address)>,
    parties: BTreeSet<Address>,
}

impl Dispute {
    fn allows(&self, signer: Address, action: &Action) -> bool {
        self.parties.is_empty()
            || *action == Action::Keys(KeyChange::Object) && !self.parties.contains(&signer)
    }

    /// Takes an action that has succeeded in an account with these `keys`.
    fn follow(&mut self, keys: &[Address], signer: Address, action: &Action) {
        match *action {
            Action::Keys(KeyChange::Drop { key }) if key != signer => {
                self.asked.push((signer, key))
            }
            Action::Keys(KeyChange::Object) => {
                // Any key that it has not asked to drop answers for one that has left.
                let answers = |key: &Address, asker| {
                    *key == asker || !keys.contains(&asker) && !self.asked.contains(&(asker, *key))
                };
                let sides =
                    keys.iter().filter(|key| self.asked.iter().any(|it| answers(key, it.0)));
                self.parties.extend(sides.chain([&signer]));
                if self.parties.len() == 1 {
                    self.parties.clear();
                }
                self.asked.retain(|it| it.0 == signer && self.parties.is_empty());
            }
            _ => {}
        }
    }

    /// Only a key that has dropped itself leaves its requests behind.
    fn settle(&mut self, [before, after]: [&[Address]; 2], has_acted: bool) {
        let stands = |asker| has_acted || after.contains(asker) || !before.contains(asker);
        self.asked = Vec::from_iter(
            self.asked.iter().filter(|it| stands(&it.0) && after.contains(&it.1)).copied(),
        );
        if after.len() == 1 {
            *self = Self::default();
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]
    /// Keys are 1 to 4. Each step is one transaction or order, in a block of its own.
    #[test]
    fn whatever_keys_do_only_present_ones_spend_and_the_sponsor_loses_no_more_than_the_allowances(
        steps in prop::collection::vec((0..8u8, 1..3u32, 1..5u8, 1..5u8), 0..80),
    ) {
        let mut coop = Coop::new();
        coop.order(Order::SetAllowance { amount: Amount(900), period_ms: 1_000 * DAY_MS });
        [1, 2].into_iter().for_each(|number| coop.chain.fund(coop.account(number), Amount(2_000)));
        let (sponsor, mut gone) = (coop.chain.balance(coop.account(0)), Vec::new());
        let mut disputes = [Dispute::default(), Dispute::default()];
        for (kind, number, signer, other) in steps {
            let earlier = [1, 2].map(|it| coop.keys(it));
            let (signer, other, account) = (key(signer), key(other), coop.account(number));
            let look = |coop: &Coop| (coop.chain.state().account(account).unwrap(), coop.keys(number));
            let before = look(&coop);
            let action = match kind {
                0 => { coop.claim(number, other); None }
                1 => { coop.order(Order::ReplaceKeys { member: number, key: other }); None }
                2 => { coop.pass(1); None }
                3 => Some(Action::Keys(KeyChange::Add { key: other })),
                4 => Some(Action::Keys(KeyChange::Drop { key: other })),
                5 => Some(Action::Keys(KeyChange::Object)),
                6 => Some(Action::Call(capped(script().on(coop.guardian), 400))),
                _ => Some(pay_bob(300)),
            };
            if let Some(action) = &action {
                let (dispute, is_a_key) = (&mut disputes[number as usize - 1], before.1.contains(&signer));
                let may_act = is_a_key && dispute.allows(signer, action);
                let receipt = coop.act(number, signer, action.clone());
                let is_denied = receipt.failure().is_some_and(|it| matches!(it.cause, Cause::Denied { .. }));
                prop_assert_eq!((!is_denied, receipt.has_used_its_nonce()), (may_act, is_a_key));
                let after = look(&coop);
                prop_assert!(may_act || (after.0.balance, &after.1) == (before.0.balance, &before.1));
                prop_assert!(is_a_key || after == before);
                if receipt.status == Status::Succeeded {
                    dispute.follow(&before.1, signer, action);
                }
            }
            for ((dispute, earlier), number) in disputes.iter_mut().zip(&earlier).zip(1..) {
                let now = coop.chain.state().member_account(coop.account(number)).unwrap().unwrap();
                dispute.settle([earlier, &now.keys], action.is_some());
                prop_assert_eq!(&BTreeSet::from_iter(now.frozen_by), &dispute.parties);
            }
            let keys = coop.keys(number);
            prop_assert!(before.1.is_empty() || !keys.is_empty());
            gone.extend(before.1.iter().filter(|it| !keys.contains(it)).map(|&it| (number, it)));
            prop_assert!(keys.iter().all(|&it| !gone.contains(&(number, it))));
        }
        prop_assert!(sponsor - coop.chain.balance(coop.account(0)) <= Amount(2 * 900));
        prop_assert_eq!(coop.chain.state().money().unwrap(), Some(SUPPLY));
    }
}
