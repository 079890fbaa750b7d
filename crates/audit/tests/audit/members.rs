//! The audit of members' accounts: a sound chain passes, and each planted fault is caught.

use std::convert::Infallible;

use marrowgate_audit::{Check, Promises};
use marrowgate_ledger::Outcome;
use marrowgate_ledger::sandbox::{self, FAUCET, SUPPLY, Sandbox};
use marrowgate_treasury::{Basis, ImportPlan, Member, Officers, Treasury, on};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, KeyChange, Motion, Order, SecretKey, Signature, Timestamp,
    Transaction, Units,
};

const MEMBERS: u32 = 2_000;

fn key(seed: u8) -> Address {
    SecretKey::from_seed([seed; 32]).address()
}

/// A treasury whose members are all invited and sponsored, and the audit that follows it from then on.
struct Coop {
    chain: Sandbox,
    treasury: Treasury,
    promises: Promises,
}

impl Coop {
    fn new() -> Self {
        let mut chain = Sandbox::new();
        let Ok(treasury) = Treasury::deploy(|action| {
            let id = chain.send(FAUCET, action);
            Ok::<_, Infallible>(Address::of_contract(FAUCET, chain.wait(id).nonce))
        });
        let account = |number| Address::of_member(treasury.register, number);
        let member = |it| Member { id: format!("m{it}"), address: account(it), shares: 1 };
        let plan = ImportPlan::first(&Vec::from_iter((1..=MEMBERS).map(member))).unwrap();
        let calls = treasury.init(&Officers::sole(FAUCET)).into_iter();
        for call in calls
            .chain([on(treasury.begin_import(&plan), Basis::FIRST)])
            .chain(treasury.chunks(&plan))
        {
            assert_eq!(chain.call(FAUCET, call).failure(), None);
        }
        let until = Timestamp(u64::MAX);
        let order = Order::Invite {
            inviter: key(9),
            members: vec![(1, MEMBERS)],
            expires: until,
            delay_ms: 1,
        };
        let motion = Motion { guardian: treasury.register, until, order };
        chain.send(FAUCET, Action::Guard { motion, approval: Some(0) });
        for to in [treasury.fund, account(0)] {
            chain.fund(to, Amount(1_000_000_000));
        }
        Self { chain, treasury, promises: Promises::new(SUPPLY) }
    }

    /// A transaction of the first member's.
    fn signed(&mut self, key: Address, action: Action) -> Transaction {
        let plain = self.chain.transaction(Address::of_member(self.treasury.register, 1), action);
        Transaction::new(Body { key: Some(key), ..plain.body().clone() }, Signature::ZERO).unwrap()
    }

    fn claim(&mut self, own: u8) -> Transaction {
        let claim =
            KeyChange::Claim { inviter: key(9), invitation: Signature::ZERO, key: key(own) };
        self.signed(key(8), Action::Keys(claim))
    }

    fn block(&mut self, sent: &[Transaction], plant: impl FnOnce(&mut Outcome)) -> Vec<Check> {
        let before = self.chain.state().clone();
        sent.iter().for_each(|it| _ = self.chain.submit(it.clone()));
        let mut outcome = self.chain.block().clone();
        plant(&mut outcome);
        let found =
            self.promises.check(&before, &Vec::from_iter(sent), &outcome, self.chain.state());
        found.unwrap().into_iter().map(|violation| violation.check).collect()
    }
}

#[test]
fn a_sponsored_call_that_ends_as_its_members_dividend_lands_raises_no_alarm() {
    let mut coop = Coop::new();
    let (fund, claim) = (coop.treasury.fund, coop.claim(1));
    let basis = borsh::from_slice(&coop.chain.view(fund, "basis", &[]).unwrap()).unwrap();
    let dividend = on(coop.treasury.dividend("first", Amount(2_000_000), MEMBERS.into()), basis);
    let dividend = coop.chain.transaction(FAUCET, Action::Call(dividend));
    let call = Call { max_units: Units(900), ..sandbox::call(fund, "none", Vec::new()) };
    let call = coop.signed(key(1), Action::Call(call));
    assert_eq!(coop.block(&[claim, dividend, call.clone()], |_| ()), []);
    assert!(coop.chain.receipt(call.id()).is_some_and(|it| it.sponsored && !it.ended()));
    while !coop.chain.receipt(call.id()).unwrap().ended() {
        assert_eq!(coop.block(&[], |_| ()), []);
    }
    assert_eq!(coop.promises.dividends().len(), 1);
}

#[test]
fn a_strangers_key_a_second_claim_and_a_fee_past_the_allowance_are_caught() {
    let mut coop = Coop::new();
    let pay = || Action::Transfer { to: FAUCET, amount: Amount::ZERO };
    let sent =
        [coop.claim(1), coop.signed(key(1), pay()), coop.claim(2), coop.signed(key(2), pay())];
    assert_eq!(coop.block(&sent, |_| ()), []);
    // The ledger runs one transaction, and the audit is shown another under its id.
    let pretend = |coop: &mut Coop, shown: Transaction, fee| {
        let (before, honest) = (
            coop.chain.state().clone(),
            Body { key: Some(key(1)), action: pay(), ..shown.body().clone() },
        );
        coop.chain.submit(Transaction::new(honest, Signature::ZERO).unwrap());
        let mut outcome = coop.chain.block().clone();
        (outcome.receipts[0].id, outcome.receipts[0].fee) = (shown.id(), Amount(fee));
        coop.promises.check(&before, &[&shown], &outcome, coop.chain.state()).unwrap().len()
    };
    for (signer, is_claim, fee, violations) in
        [(1, false, 50, 0), (2, false, 50, 1), (2, true, 50, 1), (1, false, 20_001, 1)]
    {
        let shown = if is_claim { coop.claim(signer) } else { coop.signed(key(signer), pay()) };
        assert_eq!(pretend(&mut coop, shown, fee), violations);
    }
}
