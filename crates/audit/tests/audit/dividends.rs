//! A dividend among members who are busy with other things, and ledgers that pay it wrongly.

use std::convert::Infallible;

use marrowgate_audit::{Check, Promises};
use marrowgate_ledger::sandbox::{FAUCET, SUPPLY, Sandbox};
use marrowgate_treasury::{Basis, ImportPlan, Member, Officers, Treasury, load, on};
use marrowgate_types::{Action, Address, Amount, Call, Transaction, Units};

const COUNT: u64 = 3_000;
const AMOUNT: Amount = Amount(1_000_000_007);

struct Audited {
    sandbox: Sandbox,
    promises: Promises,
    treasury: Treasury,
    other: Address,
}

type Sent = Vec<(Address, Action)>;

impl Audited {
    fn new() -> Self {
        let mut sandbox = Sandbox::new();
        let mut deploy = |action| {
            let id = sandbox.send(FAUCET, action);
            Ok::<_, Infallible>(Address::of_contract(FAUCET, sandbox.wait(id).nonce))
        };
        let (Ok(treasury), Ok(other)) = (Treasury::deploy(&mut deploy), deploy(load::deploy()));
        let member = |n| Member { id: format!("m{n}"), address: Sandbox::user(n), shares: n + 1 };
        let plan = ImportPlan::first(&Vec::from_iter((0..COUNT).map(member))).unwrap();
        let plan = plan.fitted(Units(2_000));
        let calls = treasury.init(&Officers::sole(FAUCET)).into_iter();
        for call in calls
            .chain([on(treasury.begin_import(&plan), Basis::FIRST)])
            .chain(treasury.chunks(&plan))
        {
            assert_eq!(sandbox.call(FAUCET, call).failure(), None);
        }
        for account in (0..4).map(Sandbox::user).chain([treasury.fund]) {
            sandbox.fund(account, Amount(1 << 60));
        }
        Self { sandbox, promises: Promises::new(SUPPLY), treasury, other }
    }

    /// Makes a block of `shown` and `hidden`, and shows the checker only the first.
    fn block(&mut self, shown: Sent, hidden: Sent) -> Vec<Check> {
        let before = self.sandbox.state().clone();
        let mut submit = |(sender, action)| -> Transaction {
            let transaction = self.sandbox.transaction(sender, action);
            self.sandbox.submit(transaction.clone());
            transaction
        };
        let shown: Vec<_> = shown.into_iter().map(&mut submit).collect();
        let hidden: Vec<_> = hidden.into_iter().map(|it| submit(it).id()).collect();
        let mut outcome = self.sandbox.block().clone();
        outcome.receipts.retain(|receipt| !hidden.contains(&receipt.id));
        let sent = Vec::from_iter(&shown);
        let found = self.promises.check(&before, &sent, &outcome, self.sandbox.state()).unwrap();
        found.into_iter().map(|violation| violation.check).collect()
    }

    /// Runs a dividend up to the block in which it will land, with a withdrawal behind it.
    fn about_to_land() -> Self {
        let mut audited = Self::new();
        let (treasury, user) = (audited.treasury, Sandbox::user);
        let endless =
            Call { max_units: Units(1_000_000), ..load::write_keys(audited.other, 100_000, 1) };
        let basis = audited.sandbox.view(treasury.fund, "basis", &[]).unwrap();
        let bound = |call| on(call, borsh::from_slice(&basis).unwrap());
        let calls = [
            (FAUCET, Call { tip: Amount(1), ..bound(treasury.dividend("q1", AMOUNT, COUNT)) }),
            (FAUCET, bound(treasury.withdraw("w", user(9), Amount(77)))),
            (user(0), endless),
            (user(1), Call { value: Amount(5), ..treasury.withdraw("junk", user(1), Amount(1)) }),
        ];
        assert_eq!(
            audited.block(calls.map(|(by, call)| (by, Action::Call(call))).into(), vec![]),
            []
        );
        while audited.sandbox.clone().block().receipts.is_empty() {
            assert_eq!(audited.block(vec![], vec![]), []);
        }
        audited
    }
}

fn transfer(from: Address, to: Address) -> (Address, Action) {
    (from, Action::Transfer { to, amount: Amount(1) })
}

#[test]
fn a_dividend_is_named_and_found_exact_while_its_members_do_other_things() {
    let (mut audited, user) = (Audited::about_to_land(), Sandbox::user);
    let waiting = Call { value: Amount(3), ..load::count(audited.other) };
    let nonce = audited.sandbox.state().open_calls_of(user(0)).next().unwrap().unwrap().nonce;
    let busy = vec![
        transfer(user(2), user(500)),
        transfer(user(2), audited.treasury.fund),
        (user(3), Action::Call(waiting)),
        (user(0), Action::TopUp { nonce, max_units: Units(2_000_000), tip: Amount(4) }),
    ];
    assert_eq!(audited.block(busy, vec![]), []);
    let [dividend] = audited.promises.dividends() else { panic!("there is one dividend") };
    assert_eq!((&*dividend.id, dividend.amount, dividend.members), ("q1", AMOUNT, COUNT));
    assert!(dividend.each_paid_once);
}

#[test]
fn one_base_unit_too_much_or_too_little_for_one_member_is_found() {
    let user = Sandbox::user;
    for wrong in [transfer(FAUCET, user(500)), transfer(user(2), FAUCET)] {
        let mut audited = Audited::about_to_land();
        assert_eq!(audited.block(vec![], vec![wrong]), [Check::Dividend]);
        assert!(!audited.promises.dividends()[0].each_paid_once);
    }
}
