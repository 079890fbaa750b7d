//! The conversion of a made-up tree with every kind of row that 0.4.0 wrote.

use marrowgate_ledger::Event;
use marrowgate_types::{ChainId, TxId};

use borsh::BorshDeserialize;
use itertools::Itertools;

use super::*;

const OUTER: Address = Address([1; 32]);
const CALLEE: Address = Address([2; 32]);

/// Each row's old key and bytes, and its new ones. The callee pays the address of its own events.
fn rows(height: u64) -> Vec<[Vec<u8>; 4]> {
    let place = |ordinal| Location { height: Height(height), ordinal };
    let old = |prefix: &[u8], at| [prefix, &place(at).pack().to_be_bytes()].concat();
    let same = |old, new, bytes: Vec<u8>| [old, bytes.clone(), new, bytes];
    let events = |at, memos: &[&str]| {
        let event = |memo| (0u64, Event { name: "Memo".into(), data: encode(memo), callee: None });
        let row: Row = (TxId([3; 32]), OUTER, 2, memos.iter().map(event).collect());
        same(old(&events_prefix(CALLEE), at), Rows::Events(CALLEE).key(place(at)), encode(&row))
    };
    let paid = |at, to: [u8; 32]| {
        let moved = (Reason::Payment, Change::In(Amount(1)), Some(CALLEE));
        let key = payment_key(Address(to).into(), place(at), 0);
        [old(&to, at), encode(&vec![moved]), key, encode(&(moved, None::<String>))]
    };
    let group = |key: Vec<u8>| [key, vec![9; 32]].concat();
    vec![
        events(0, &["one"]),
        paid(0, [0xff; 32]),
        events(1, &["one", "two"]),
        paid(1, [0xff; 32]),
        paid(2, events_prefix(CALLEE)),
        same(old(b"lines", 0), Rows::Lines.key(place(0)), vec![4; 20]),
        same(old(b"payouts", 0), Rows::Payouts(None).key(place(0)), vec![1]),
        same(group(old(&[0xff; 33], 0)), group(Rows::Credits(None).key(place(0))), vec![6]),
    ]
}

#[test]
fn every_row_is_converted_and_no_memo_is_guessed() {
    let (folder, rows) = (tempfile::tempdir().unwrap(), Vec::from_iter((1..=600).flat_map(rows)));
    let folder = Folder(folder.path().into());
    let store = folder.store().unwrap();
    let zeros = BlockRef::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let (mut old, tip) = (store.tree(), BlockRef { height: Height(600), ..zeros });
    old.update(rows.iter().map(|[key, bytes, ..]| (key, Some(Value::new(&bytes[..]))))).unwrap();
    old.insert(FOURTH_TIP, encode(&tip)).unwrap();
    let (time, lines) = (Timestamp(5), folder.lines().unwrap());
    let hints = Index::open(folder.hints().unwrap(), ChainId([0; 16])).unwrap().0.snapshot();
    let mut left = Some(Migration::of(old, (tip, time), &[OUTER, CALLEE], lines, hints).unwrap());
    while let Some(migration) = left {
        left = migration.advance(|_| Ok(None)).unwrap();
    }
    let new = store.open(*store.roots().last().unwrap()).unwrap();
    let (flaws, stamp) = (
        Flaws { is_converted: true, ..Flaws::default() },
        stamps::row(tip.height, Some(tip.hash), time),
    );
    let expected = rows.into_iter().map(|[.., key, bytes]| (key, bytes));
    itertools::assert_equal(
        new.iter().map(Result::unwrap).map(|(key, value)| (key, value.bytes)),
        expected
            .chain([(TIP.into(), encode(&(tip, flaws))), (stamp.0, stamp.1.unwrap().bytes)])
            .sorted(),
    );
}
