//! A block comes back exactly, whatever it holds.

use std::iter::empty;

use marrowgate_ledger::{Cause, Outcome, Receipt, Status};
use marrowgate_types::{Action, Amount, Batch, BatchKind, ChainId, ProducerId};
use proptest::prelude::*;

use super::samples::{CHAIN, address, block, receipt, transaction, varied};
use super::{
    Named, PackedOutcome, pack, pack_batch, pack_outcome, unpack, unpack_batch, unpack_outcome,
    unpack_receipt,
};

proptest! {
    #[test]
    fn a_block_comes_back_exactly(picks in prop::collection::vec(any::<(u8, u64, u128)>(), 0..300)) {
        let block = varied(&picks);
        let again = unpack(CHAIN, &pack(CHAIN, &block)).unwrap();
        prop_assert!(again.transactions().eq(block.transactions()));
        let (held, mut section) = (block.transactions().collect::<Vec<_>>(), Vec::new());
        pack_outcome(&block.outcome, &held, &mut section);
        let named = Vec::from_iter(held.iter().map(|it| Named::of(it)));
        let parts = section.chunks(1 + picks.len() % 50).map(<[u8]>::to_vec);
        prop_assert_eq!(&unpack_outcome(&[], parts, &named).unwrap(), &*block.outcome);
        for ordinal in 0..=block.outcome.receipts.len() {
            let single = unpack_receipt(&section, empty(), ordinal, |place| Some(Named::of(held[place])));
            prop_assert_eq!(single.unwrap(), block.outcome.receipts.get(ordinal).cloned());
        }
        prop_assert_eq!((again.reference, again.outcome), (block.reference, block.outcome));
    }
}

#[test]
fn a_transfer_between_strangers_takes_137_bytes_with_its_receipt() {
    let pay = |n| transaction(n, 200, Action::Transfer { to: address(!n), amount: Amount(9_999) });
    let transactions: Vec<_> = (0..4_000).map(pay).collect();
    let receipts = transactions.iter().map(|it| receipt(it, 43)).collect();
    let block = block(&transactions, Outcome { receipts, repeats: Vec::new() });
    assert_eq!(pack(CHAIN, &block).len().div_ceil(4_000), 137);
}

#[test]
fn a_transaction_with_a_reserved_flag_is_refused() {
    let transfer = transaction(1, 200, Action::Transfer { to: address(2), amount: Amount(1) });
    let batch = Batch::new(ProducerId(0), BatchKind::Ordinary, vec![transfer]);
    // Packed for another chain, a transaction has its own chain's id right after its flags.
    let (other, mut bytes) = (ChainId([0xab; 16]), Vec::new());
    pack_batch(other, &batch, &mut bytes);
    let flags_at = bytes.windows(16).position(|it| it == CHAIN.0).unwrap() - 1;
    assert!(unpack_batch(other, &mut &bytes[..]).is_ok());
    for bit in 4..8 {
        let mut flagged = bytes.clone();
        flagged[flags_at] |= 1 << bit;
        assert!(unpack_batch(other, &mut &flagged[..]).is_err());
    }
}

#[test]
fn a_large_outcome_is_handed_over_in_small_parts_and_comes_back_exactly() {
    let sent = transaction(1, 200, Action::Transfer { to: address(2), amount: Amount(1) });
    let failed = |n: u64| Receipt {
        sender: address(n),
        status: Status::Failed(Box::new(Cause::Message(format!("{n:x>4000}")).into())),
        ..receipt(&sent, 43)
    };
    let outcome = Outcome { receipts: (0..10_000).map(failed).collect(), repeats: Vec::new() };
    let mut parts = Vec::new();
    let keep = |part: &[u8]| {
        if part.len() < 16 << 20 { Ok(_ = parts.push_mut(part.to_vec())) } else { Err(part.len()) }
    };
    PackedOutcome::new(&outcome, &[]).hand_over(keep).unwrap();
    assert!(unpack_outcome(&[], parts.into_iter(), &[]).unwrap() == outcome);
}
