//! Sample blocks for tests.

use std::sync::Arc;

use marrowgate_ledger::{CallReceipt, Entry, Kind, Outcome, Receipt, Repeat, Status};
use marrowgate_types::*;

use crate::{HeldBatch, LoggedBlock};

/// The chain that the samples belong to.
pub const CHAIN: ChainId = ChainId([9; 16]);

pub(super) fn address(number: u64) -> Address {
    Address(Hash::of(&number.to_le_bytes()).0)
}

pub(super) fn transaction(sender: u64, nonce: u64, action: Action) -> Transaction {
    let (sender, nonce) = (address(sender), Nonce(nonce));
    let body = Body {
        chain: CHAIN,
        sender,
        nonce,
        expires: None,
        key: None,
        conditions: Conditions::NONE,
        action,
    };
    Transaction::new(body, Signature([0xa5; 64])).unwrap()
}

pub(super) fn receipt(transaction: &Transaction, fee: u128) -> Receipt {
    let (id, Body { sender, nonce, .. }) = (transaction.id(), transaction.body().clone());
    let (entry, status, kind) = (Entry::Included, Status::Succeeded, Kind::Transfer);
    Receipt {
        id,
        sender,
        nonce,
        entry,
        status,
        units: Units(43),
        fee: Amount(fee),
        kind,
        sponsored: false,
    }
}

pub(super) fn block(transactions: &[Transaction], outcome: Outcome) -> LoggedBlock {
    let batch = |some: &[_]| Batch::new(ProducerId(3), BatchKind::Ordinary, some.to_vec());
    let batches: Vec<_> = transactions.chunks(100).map(batch).map(HeldBatch::new).collect();
    let block = Arc::new(Block {
        rules: Rules::FIRST,
        extensions: 0,
        planned: 0,
        handover: None,
        round: Round(8),
        height: Height(7),
        parent: BlockHash([6; 32]),
        time: Timestamp(5),
        producer: ProducerId(4),
        continuations: Vec::new(),
        batches: batches.iter().map(|batch| batch.hash()).collect(),
    });
    let (reference, outcome) = (block.reference(Hash([2; 32])), Arc::new(outcome));
    LoggedBlock { reference, block, batches, outcome, certificate: None, is_unverified: false }
}

/// A block with every form of transaction and receipt, chosen by `picks`.
pub fn varied(picks: &[(u8, u64, u128)]) -> LoggedBlock {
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
                callees: Vec::new(),
                more_events: 0,
                payees: number
                    .is_multiple_of(3)
                    .then(|| vec![address(number); amount as usize % 3]),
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
