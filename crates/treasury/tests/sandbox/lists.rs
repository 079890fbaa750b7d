//! Lists: their upload, what the fund checks of it, and their payment.

use marrowgate_treasury::{
    Change, Decision, List, ListChunk, ListRow, MAX_NOTE_BYTES, NOBODY, Order, Particulars,
    Payment, PaymentKind, Row, StatementLine, Upload, Who,
};
use marrowgate_treasury_types::parent_of;
use marrowgate_types::{Address, Amount, Call, Hash};

use crate::chain::*;

fn three() -> Chain {
    let rows = [("ann", OLD), ("bob", Address([0x21; 32])), ("cy", Address([0x22; 32]))];
    Chain::with(&rows.map(|(id, address)| member(id, address, 10)))
}

fn row_of(chain: &Chain, who: Who) -> Option<Row> {
    let lines: Vec<StatementLine> = chain.view(chain.treasury.fund, "statement", (who, 0u32));
    lines.into_iter().next_back()?.row
}

#[test]
fn a_list_pays_members_and_leavers_once_and_each_sees_their_row() {
    let mut chain = three();
    let (fund, bob) = (chain.treasury.fund, Address([0x21; 32]));
    chain.amend(&[Change::Remove { id: "bob".into() }]);
    let rows = listed([("bob", [50, 0, 0], ""), ("ann", [1_000, 250, 100], "for 2027")]);
    let plan = chain.list("refund", &rows).unwrap();
    chain.upload(&plan);
    // Bob comes back under another id and is moved, before the list is paid.
    chain.amend(&[Change::Add(member("bob", bob, 1)), rename("bob", "rob")]);
    chain.amend(&[Change::Move { id: "rob".into(), address: NEW }]);
    let paid: Payment = chain.done(ANN, chain.paying(plan.order()));
    assert_eq!((paid.order.amount, paid.paid), (Amount(1_050), Amount(700)));
    assert_eq!([OLD, bob, NEW].map(|it| chain.sandbox.balance(it).0), [650, 0, 50]);
    let again: Decision<Payment> = chain.run(ANN, chain.paying(plan.order()));
    assert_eq!(again, Decision::AlreadyDone(paid));
    assert_eq!(chain.sandbox.balance(fund), WEALTH - Amount(700));

    let ann = row_of(&chain, Who::Id("ann".into())).unwrap();
    assert_eq!(
        (ann.amount.0, ann.withheld.0, ann.retained.0, &*ann.note),
        (650, 250, 100, "for 2027")
    );
    for who in [Who::Id("rob".into()), Who::Id("bob".into()), Who::Address(NEW)] {
        assert_eq!(row_of(&chain, who).unwrap().member, member("bob", NEW, 0));
    }
    assert_eq!(row_of(&chain, Who::Id("cy".into())), None);
    let particulars: Option<Particulars> = chain.view(fund, "particulars", "refund");
    let Particulars { withheld, retained, approvers, .. } = particulars.unwrap();
    assert_eq!((withheld.0, retained.0, approvers), (250, 100, vec![ANN]));
    chain.refuses(ANN, chain.treasury.discard_list(&upload(&chain, "refund")), "has been paid");
}

fn upload(chain: &Chain, id: &str) -> Upload {
    chain.view::<Vec<Upload>>(chain.treasury.fund, "uploads", id).remove(0)
}

#[test]
fn unknown_and_repeated_members_are_refused_with_their_lines() {
    let mut chain = three();
    let cy = Address([0x22; 32]);
    chain.amend(&[rename("ann", "anne")]);
    chain.amend(&[Change::Remove { id: "cy".into() }, correct("bob", cy)]);
    let rows = listed(["anne", "dan", "ann", "cy"].map(|id| (id, [5, 0, 0], "")));
    let words = chain.list("l", &rows).err().unwrap().to_string();
    for line in [
        "line 3: member \"dan\" is not",
        "line 4: member \"ann\" is already on line 2",
        "line 5: member \"cy\" has left",
    ] {
        assert!(words.contains(line), "{words}");
    }
}

#[test]
fn a_list_is_paid_only_when_all_its_chunks_are_in_whatever_their_order() {
    let members = members(1_000, 8);
    let mut chain = Chain::with(&members).with_officers(2);
    let rows = listed(members.iter().map(|it| (&*it.id, [7, 0, 0], "")));
    let (plan, treasury) = (chain.list("l", &rows).unwrap(), chain.treasury);
    let mut calls = Vec::from_iter(plan.calls(treasury));
    chain.refuses(ANN, calls[0].clone(), "has not been uploaded");
    chain.refuses(STRANGER, treasury.begin_list(plan.order()), "only an officer");
    chain.run::<()>(ANN, treasury.begin_list(plan.order()));
    let middle = calls.remove(3);
    chain.run_all(calls.iter().rev().chain(&calls).map(|call| (BOB, call.clone())));
    chain.refuses(ANN, chain.paying(plan.order()), "half uploaded");
    chain.run::<()>(CAT, middle);
    chain.run::<Decision<Payment>>(ANN, chain.paying(plan.order()));
    chain.refuses(BOB, treasury.discard_list(&upload(&chain, "l")), "revoke that first");
    assert_eq!(chain.done::<Payment>(BOB, chain.paying(plan.order())).paid, Amount(7_000));
    let paid: Vec<Row> = chain.pages(treasury.fund, "rows", "l");
    assert_eq!(Vec::from_iter(paid.into_iter().map(|row| row.member)), by_address(&members));
}

/// Begins a list of two chunks that was made by hand, and returns its order and the calls that load it.
fn by_hand(
    chain: &mut Chain,
    halves: [&[(Address, u128, u128)]; 2],
    total: u128,
) -> (Order, [Call; 2]) {
    let chunks = halves.map(|rows| {
        let (mut bytes, mut before) = (Vec::new(), NOBODY);
        for &(address, amount, withheld) in rows {
            let (amount, withheld, retained) = (Amount(amount), Amount(withheld), Amount::ZERO);
            ListRow { address, amount, withheld, retained, note: b"", by_bank: false }
                .write(&before, &mut bytes);
            before = address;
        }
        bytes
    });
    let leaves = chunks.each_ref().map(|bytes| Hash::of(bytes).0);
    let list = List {
        root: parent_of(&leaves[0], &leaves[1]),
        chunks: 2,
        rows: halves.concat().len() as u64,
        withheld: Amount::ZERO,
        retained: Amount::ZERO,
        revision: chain.summary().revision,
    };
    let order = Order { id: "l".into(), kind: PaymentKind::List(list), amount: Amount(total) };
    chain.run::<()>(ANN, chain.treasury.begin_list(&order));
    let calls = [0, 1].map(|index| {
        let (rows, proof) = (chunks[index].clone(), vec![leaves[1 - index]]);
        chain.treasury.load_list(&order, &ListChunk { index: index as u32, rows, proof }, 9)
    });
    (order, calls)
}

#[test]
fn the_fund_itself_refuses_a_list_that_is_not_what_its_order_says() {
    let ([ann, bob, cy], mut chain) = ([OLD, Address([0x21; 32]), Address([0x22; 32])], three());
    let first: &[_] = &[(ann, 1, 0), (cy, 1, 0)];
    for (second, why) in [
        (&[(STRANGER, 1, 0)][..], "no member's"),
        (&[(bob, 1, 0)], "overlap"),
        (&[(cy, 2, 0)], "overlap"),
        (&[(bob, 1, 0), (bob, 1, 0)], "repeated"),
        (&[(bob, 1, 2)], "more than its amount"),
        (&[], "no row"),
    ] {
        let (_, [one, other]) = by_hand(&mut chain, [first, second], 3);
        chain.run::<()>(ANN, one);
        chain.refuses(ANN, other, why);
    }
    let (order, calls) = by_hand(&mut chain, [&[(ann, 1, 0)], &[(bob, 9, 0)]], 3);
    let mut forged = calls[1].clone();
    *forged.input.last_mut().unwrap() ^= 1;
    chain.refuses(ANN, forged, "not part of this list");
    chain.run_all(calls.map(|call| (ANN, call)));
    chain.refuses(ANN, chain.paying(&order), "do not have the count and the totals");
}

#[test]
fn a_list_that_was_read_before_a_change_cannot_begin_and_a_discarded_one_leaves_nothing() {
    let mut chain = three();
    let rows = listed([("ann", [5, 0, 0], "")]);
    let stale = chain.list("l", &rows).unwrap();
    chain.amend(&[Change::Move { id: "ann".into(), address: NEW }]);
    chain.refuses(ANN, chain.treasury.begin_list(stale.order()), "register has changed");
    let (plan, before) = (chain.list("l", &rows).unwrap(), chain.storage_root(chain.treasury.fund));
    chain.upload(&plan);
    chain.run::<()>(ANN, chain.treasury.discard_list(&upload(&chain, "l")));
    assert_eq!(chain.storage_root(chain.treasury.fund), before);
    chain.refuses(ANN, chain.paying(plan.order()), "was discarded");
}

#[test]
fn the_dearest_rows_are_uploaded_without_a_lock_paid_within_their_units_and_read_back() {
    for note in [String::new(), "n".repeat(MAX_NOTE_BYTES)] {
        let members = members(3_000, 64);
        let mut chain = Chain::with(&members);
        chain.import(&chain.plan(&members[..1]));
        let money = [1 << 100, 1 << 98, 1 << 97];
        let rows = listed(members.iter().map(|it| (&*it.id, money, &*note)));
        let plan = chain.list("l", &rows).unwrap();
        chain.upload(&plan);
        chain.done::<Payment>(ANN, chain.paying(plan.order()));
        assert_eq!(chain.pages::<Row>(chain.treasury.fund, "rows", "l").len(), members.len());
    }
}

#[test]
fn a_treasury_of_the_first_release_pays_a_list_after_the_upgrade() {
    let mut chain = released(&[member("ann", OLD, 1), member("bob", NEWER, 1)]);
    chain.sandbox.upgrade();
    chain.sandbox.block();
    let rows = listed([("ann", [9, 2, 0], "")]);
    let plan = chain.list("l", &rows).unwrap();
    chain.upload(&plan);
    chain.done::<Payment>(ANN, chain.paying(plan.order()));
    assert_eq!(chain.statement(Who::Id("ann".into())), [("l".into(), 7)]);
    let lines: Vec<StatementLine> =
        chain.view(chain.treasury.fund, "statement", (Who::Id("bob".into()), 0u32));
    assert_eq!((&lines[0].row, lines[0].is_unknown), (&None, false));
}
