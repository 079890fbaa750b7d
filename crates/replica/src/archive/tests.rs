//! The encoding and the code by themselves. Whole nodes are tested in the simulator.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, Repeat, Status};
use marrowgate_types::*;
use proptest::prelude::*;

use super::code::Code;
use super::compact::{pack, unpack};
use crate::{HeldBatch, LoggedBlock};

const CHAIN: ChainId = ChainId([9; 16]);
const SIXTY: Code = Code { pieces: 60, needed: 20, vouchers: 22 };

fn address(number: u64) -> Address {
    Address(Hash::of(&number.to_le_bytes()).0)
}

fn transaction(sender: u64, nonce: u64, action: Action) -> Transaction {
    let (sender, nonce) = (address(sender), Nonce(nonce));
    let body = Body { chain: CHAIN, sender, nonce, expires: None, action };
    Transaction::new(body, Signature([0xa5; 64])).unwrap()
}

fn receipt(transaction: &Transaction, fee: u128) -> Receipt {
    let (id, Body { sender, nonce, .. }) = (transaction.id(), transaction.body().clone());
    let (entry, status, kind) = (Entry::Included, Status::Succeeded, Kind::Transfer);
    Receipt { id, sender, nonce, entry, status, units: Units(43), fee: Amount(fee), kind }
}

fn block(transactions: &[Transaction], outcome: Outcome) -> LoggedBlock {
    let batch = |some: &[_]| Batch::new(ProducerId(3), BatchKind::Ordinary, some.to_vec());
    let batches: Vec<_> = transactions.chunks(100).map(batch).map(HeldBatch::new).collect();
    let block = Arc::new(Block {
        rules: Rules::FIRST,
        extensions: 0,
        round: Round(8),
        height: Height(7),
        parent: BlockHash([6; 32]),
        time: Timestamp(5),
        producer: ProducerId(4),
        continuations: Vec::new(),
        batches: batches.iter().map(|batch| batch.hash()).collect(),
    });
    let (reference, outcome) = (block.reference(Hash([2; 32])), Arc::new(outcome));
    LoggedBlock { reference, block, batches, outcome, certificate: None }
}

/// A block with every form of transaction and receipt, chosen by `picks`.
fn varied(picks: &[(u8, u64, u128)]) -> LoggedBlock {
    let (mut transactions, mut outcome) = (Vec::new(), Outcome::default());
    for &(form, number, amount) in picks {
        let action = match form % 3 {
            0 => Action::Cancel { nonce: Nonce(number) },
            _ => Action::Transfer { to: address(number % 3), amount: Amount(amount) },
        };
        let mut body = transaction(number % 4, number, action).body().clone();
        body.expires = (form & 8 > 0).then_some(Timestamp(number));
        body.chain = if form & 16 > 0 { ChainId::ZERO } else { CHAIN };
        let sent = Transaction::new(body, Signature([form; 64])).unwrap();
        let usual = receipt(&sent, amount % 2);
        match form / 32 {
            0 => outcome.repeats.push(Repeat {
                id: usual.id,
                sender: usual.sender,
                nonce: usual.nonce,
            }),
            1 => outcome.receipts.push(Receipt { id: TxId([form; 32]), ..usual }),
            2 => outcome.receipts.insert(0, Receipt { status: Status::Running, ..usual }),
            _ => outcome.receipts.push(usual),
        }
        transactions.push(sent);
    }
    block(&transactions, outcome)
}

proptest! {
    #[test]
    fn a_block_comes_back_exactly(picks in prop::collection::vec(any::<(u8, u64, u128)>(), 0..300)) {
        let block = varied(&picks);
        let again = unpack(CHAIN, &pack(CHAIN, &block)).unwrap();
        prop_assert!(again.transactions().eq(block.transactions()));
        prop_assert_eq!((again.reference, again.outcome), (block.reference, block.outcome));
    }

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

#[test]
fn a_transfer_between_strangers_takes_137_bytes_with_its_receipt() {
    let pay = |n| transaction(n, 200, Action::Transfer { to: address(!n), amount: Amount(9_999) });
    let transactions: Vec<_> = (0..4_000).map(pay).collect();
    let receipts = transactions.iter().map(|it| receipt(it, 43)).collect();
    let block = block(&transactions, Outcome { receipts, repeats: Vec::new() });
    assert_eq!(pack(CHAIN, &block).len().div_ceil(4_000), 137);
}

/// Producers of different releases must get the same pieces, and stored ones must stay of use.
#[test]
fn the_encoding_and_the_code_are_pinned() {
    let picks: Vec<_> =
        (0..=u8::MAX).map(|form| (form, u64::from(form) << 40, form.into())).collect();
    let (stripe, _) = SIXTY.cut(&pack(CHAIN, &varied(&picks)), &[]);
    assert_eq!(
        Hash::of(&encode(&stripe)).to_string(),
        "45f6208e22a5f2dec9186f74a8c3122e94cb107721f20881cea314077b355790"
    );
}
