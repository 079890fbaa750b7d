//! A block comes back exactly, whatever it holds.

use std::sync::Arc;

use marrowgate_ledger::{CallReceipt, Entry, Kind, Outcome, Receipt, Repeat, Status};
use marrowgate_types::*;
use proptest::prelude::*;

use super::{Named, pack, pack_outcome, unpack, unpack_receipt};
use crate::{HeldBatch, LoggedBlock};

pub(crate) const CHAIN: ChainId = ChainId([9; 16]);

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
pub(crate) fn varied(picks: &[(u8, u64, u128)]) -> LoggedBlock {
    let (mut transactions, mut outcome) = (Vec::new(), Outcome::default());
    for &(form, number, amount) in picks {
        let action = match form % 5 {
            0 => Action::Cancel { nonce: Nonce(number) },
            1 => Action::Call(Call {
                contract: address(number % 3),
                method: "m".repeat(number as usize % 2),
                input: vec![form; number as usize % 5],
                value: Amount(amount),
                max_units: Units(number),
                tip: Amount(1),
            }),
            _ => Action::Transfer { to: address(number % 3), amount: Amount(amount) },
        };
        let mut body = transaction(number % 4, number, action).body().clone();
        body.expires = (form & 8 > 0).then_some(Timestamp(number));
        body.chain = if form & 16 > 0 { ChainId::ZERO } else { CHAIN };
        let sent = Transaction::new(body, Signature([form; 64])).unwrap();
        let mut usual = receipt(&sent, amount % 3);
        if form % 5 == 1 {
            usual.kind = Kind::Call(Box::new(CallReceipt {
                contract: address(number % 2),
                method: "m".repeat(amount as usize % 3),
                held: Height(7),
                started: None,
                steps: 0,
                used: Units(number),
                prepaid: Amount(amount),
                refund: Amount::ZERO,
                output: vec![form],
                events: Vec::new(),
            }));
        }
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
        let (held, mut section) = (block.transactions().collect::<Vec<_>>(), Vec::new());
        pack_outcome(&block.outcome, &held, &mut section);
        for ordinal in 0..=block.outcome.receipts.len() {
            let single = unpack_receipt(&section, ordinal, |place| Some(Named::of(held[place])));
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
