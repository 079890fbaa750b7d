//! The conversion of a made-up tree with every kind of row that 0.4.0 wrote.

use marrowgate_ledger::Event;
use marrowgate_types::{Amount, TxId};

use super::*;
use crate::index::Location;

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
    let paid = |at, to: [u8; 32], memo: Option<&str>| {
        let moved = (Reason::Payment, Change::In(Amount(1)), Some(CALLEE));
        let key = Rows::Payments(Address(to)).key(place(at));
        [old(&to, at), encode(&vec![moved]), key, encode(&vec![(moved, memo)])]
    };
    let group = |key: Vec<u8>| [key, vec![9; 32]].concat();
    vec![
        events(0, &["one"]),
        paid(0, [0xff; 32], Some("one")),
        events(1, &["one", "two"]),
        paid(1, [0xff; 32], None),
        paid(2, events_prefix(CALLEE), None),
        same(old(b"lines", 0), Rows::Lines.key(place(0)), vec![4]),
        same(old(b"payouts", 0), Rows::Payouts.key(place(0)), vec![5]),
        same(group(old(&[0xff; 33], 0)), group(Rows::Credits.key(place(0))), vec![6]),
    ]
}

#[test]
fn every_row_is_converted_if_and_only_if_a_block_cannot_be_read() {
    let (folder, rows) = (tempfile::tempdir().unwrap(), Vec::from_iter((1..=600).flat_map(rows)));
    let store = crate::accounts::open_store(folder.path()).unwrap();
    let zeros = BlockRef::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let (mut old, tip) = (store.tree(), BlockRef { height: Height(600), ..zeros });
    old.update(rows.iter().map(|[key, bytes, ..]| (key, Some(Value::new(&bytes[..]))))).unwrap();
    old.insert(OLD_TIP, encode(&tip)).unwrap();
    let migrate = |lacking| {
        let contracts = [OUTER, CALLEE].map(|it| (events_prefix(it), it)).into();
        let (old, read, new, next_key) = (old.clone(), Height::ZERO, store.tree(), Vec::new());
        let mut left = Some(Migration { old, tip, read, contracts, new, next_key });
        while let Some(migration) = left {
            left = migration.advance(|height| Ok(height != lacking)).unwrap();
        }
        store.roots().last().and_then(|&root| store.open(root))
    };
    assert!(migrate(Height(601)).is_none());
    let new = migrate(Height(600)).unwrap();
    let expected = rows.into_iter().map(|[.., key, bytes]| (key, bytes));
    itertools::assert_equal(
        new.iter().map(Result::unwrap).map(|(key, value)| (key, value.bytes)),
        expected.chain([(TIP.into(), encode(&tip))]).sorted(),
    );
}
