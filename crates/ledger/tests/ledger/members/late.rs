//! A change of keys that arrives late, and a halt within its delay.

use marrowgate_types::Conditions;

use super::*;

/// Member 1 has the keys 1 and 2.
fn with_two_keys(rules: Rules) -> Coop {
    let mut chain = Sandbox::new();
    chain.go_on_under(rules);
    let mut coop = Coop::on(chain);
    coop.claim(1, key(1));
    succeeded(&coop.change(1, KeyChange::Add { key: key(2) }));
    coop
}

impl Coop {
    fn change(&mut self, signer: u8, change: KeyChange) -> Receipt {
        self.act(1, key(signer), Action::Keys(change))
    }

    /// Signs a change, which a node then holds.
    fn hold(&mut self, signer: u8, change: KeyChange) -> Body {
        let (account, action) = (self.account(1), Action::Keys(change));
        let basis = self.chain.state().key_basis(account, key(signer), &action).unwrap();
        Body {
            nonce: Nonce(1 << 40 | self.chain.state().height().0),
            key: Some(key(signer)),
            expires: Some(self.chain.state().time().after_ms(60_000)),
            conditions: Conditions { basis, ..Conditions::NONE },
            ..self.chain.clone().transaction(account, action).body().clone()
        }
    }

    fn release(&mut self, body: Body) -> Receipt {
        let id = self.chain.submit(Transaction::new(body, Signature::ZERO).unwrap());
        self.chain.wait(id)
    }
}

#[test]
fn a_late_keep_or_add_does_not_undo_a_later_drop() {
    for (rules, left) in [(Rules::SIXTH, &[1, 2, 3][..]), (Rules::CURRENT, &[1])] {
        let mut coop = with_two_keys(rules);
        coop.change(1, KeyChange::Drop { key: key(2) });
        let keep = coop.hold(1, KeyChange::Keep { key: key(2) });
        succeeded(&coop.change(1, KeyChange::Drop { key: key(2) }));
        let add = coop.hold(1, KeyChange::Add { key: key(3) });
        coop.change(1, KeyChange::Drop { key: key(3) });
        [keep, add].into_iter().for_each(|it| _ = coop.release(it));
        coop.pass(2);
        assert_eq!(coop.keys(1), Vec::from_iter(left.iter().copied().map(key)));
    }
}

#[test]
fn a_late_withdrawal_does_not_undo_a_later_objection_and_no_other_key_overtakes_one() {
    let mut coop = with_two_keys(Rules::CURRENT);
    let replace = Order::ReplaceKeys { member: 1, key: key(5) };
    coop.order(replace.clone());
    succeeded(&coop.change(1, KeyChange::Object));
    let late = coop.hold(1, KeyChange::WithdrawObjection);
    succeeded(&coop.change(1, KeyChange::Object));
    assert_eq!(*cause(&coop.release(late)), Cause::Overtaken);
    assert_eq!(*cause(&coop.order(replace)), Cause::Keys(BadKeyChange::Objected));

    let timely = coop.hold(1, KeyChange::WithdrawObjection);
    succeeded(&coop.change(2, KeyChange::Object));
    succeeded(&coop.release(timely));
}

#[test]
fn only_a_drop_or_an_objection_counts_in_the_form_of_rules_6() {
    let mut coop = with_two_keys(Rules::SIXTH);
    let drop = coop.hold(1, KeyChange::Drop { key: key(2) });
    coop.chain.block();
    let keep = coop.hold(1, KeyChange::Keep { key: key(2) });
    coop.chain.block();
    let object = coop.hold(2, KeyChange::Object);
    coop.chain.upgrade();
    succeeded(&coop.release(drop));
    assert_eq!(*cause(&coop.release(keep)), Cause::NoBasis);
    succeeded(&coop.release(object));

    // A frozen account pays no fee for a change that cannot count.
    let endless = Body { expires: None, ..coop.hold(1, KeyChange::EndDispute) };
    assert_eq!(denial(&coop.release(endless)), Denial::Frozen);
}

#[test]
fn every_halt_within_a_delay_extends_it() {
    let mut coop = with_two_keys(Rules::CURRENT);
    coop.chain.halt(DAY_MS);
    coop.chain.block();
    coop.order(Order::ReplaceKeys { member: 1, key: key(5) });
    let due = |coop: &Coop| {
        coop.chain.state().member_account(coop.account(1)).unwrap().unwrap().waiting[0].due
    };
    let (first, began) = (due(&coop), coop.chain.state().time());
    for _ in 0..2 {
        coop.chain.halt(DAY_MS * 4 / 10);
        coop.chain.block();
    }
    assert_eq!(due(&coop), first.after_ms(coop.chain.state().time().ms_since(began)));
    coop.chain.advance_time(DAY_MS * 9 / 10);
    coop.chain.block();
    assert_eq!(coop.keys(1), [1, 2].map(key));
    coop.chain.advance_time(DAY_MS * 2 / 10);
    coop.chain.block();
    assert_eq!(coop.keys(1), [key(5)]);
}

#[test]
fn the_move_extends_a_delay_that_runs_and_undoes_no_change_that_was_due() {
    for (tenths, keys) in [(4, vec![key(1), key(2)]), (6, vec![key(5)])] {
        let mut coop = with_two_keys(Rules::SIXTH);
        coop.order(Order::ReplaceKeys { member: 1, key: key(5) });
        coop.chain.halt(DAY_MS / 2);
        coop.chain.block();
        coop.chain.advance_time(DAY_MS * tenths / 10);
        coop.chain.block();
        coop.chain.upgrade();
        coop.chain.advance_time(DAY_MS / 5);
        coop.chain.block();
        assert_eq!(coop.keys(1), keys);
    }
}
