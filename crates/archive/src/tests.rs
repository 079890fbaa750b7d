//! The code by itself. Whole nodes are tested in the simulator.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_ledger::Kind;
use marrowgate_store::packing::pack;
use marrowgate_store::packing::samples::{CHAIN, varied};
use marrowgate_types::{Hash, ProducerId, encode};
use proptest::prelude::*;

use crate::code::Code;

const SIXTY: Code = Code { pieces: 60, needed: 20 };

proptest! {
    #[test]
    fn any_third_of_the_pieces_restore_a_stripe_and_no_other_piece_is_admitted(
        bytes in prop::collection::vec(any::<u8>(), 1..9_000),
        kept in prop::sample::subsequence((0..60).map(ProducerId).collect::<Vec<_>>(), 20),
    ) {
        let (stripe, mut pieces) = SIXTY.cut(&bytes, &kept);
        prop_assert!(kept.iter().zip(&pieces).all(|(&id, piece)| SIXTY.admits(stripe, id, piece)));
        let given: BTreeMap<_, _> = kept.iter().zip(&pieces).map(|(&id, it)| (id, it.bytes.clone())).collect();
        prop_assert_eq!(SIXTY.join(stripe, given), Some(bytes));
        pieces[0].bytes[0] ^= 1;
        prop_assert!(!SIXTY.admits(stripe, kept[0], &pieces[0]));
        prop_assert!(!SIXTY.admits(stripe, ProducerId(kept[1].0 + 64), &pieces[1]));
    }
}

/// Producers of different releases must get the same pieces, and stored ones must stay of use.
#[test]
fn the_encoding_and_the_code_are_pinned() {
    let picks: Vec<_> =
        (0..=u8::MAX).map(|form| (form, u64::from(form) << 40, form.into())).collect();
    // No released receipt lists its payees.
    let mut block = varied(&picks);
    for receipt in &mut Arc::make_mut(&mut block.outcome).receipts {
        if let Kind::Call(call) = &mut receipt.kind {
            call.payees = None;
        }
    }
    let (stripe, _) = SIXTY.cut(&pack(CHAIN, &block), &[]);
    assert_eq!(
        Hash::of(&encode(&stripe)).to_string(),
        "e32ffc1be9baaa117ecfbfeac27be26e115dfa38a6e69cdb6ee77a593f104c31"
    );
}
