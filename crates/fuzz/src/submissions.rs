//! Transactions as a wallet posts them, in JSON, signed by a key or by a passkey.

use std::sync::LazyLock;

use marrowgate_api::JsonTransaction;
use marrowgate_types::{Body, SecretKey, SoftPasskey, Transaction, encode};

use crate::canonical;
use crate::chain::{of_members, sample_transactions};

static SIGNED: LazyLock<Vec<Transaction>> = LazyLock::new(|| {
    let (key, passkey) = (SecretKey::from_seed([1; 32]), SoftPasskey::from_seed(1));
    let body = |it: &Transaction, signer| Body { key: Some(signer), ..it.body().clone() };
    let by_key = |it| body(it, key.address()).sign(&key).unwrap();
    let by_passkey = |it| body(it, passkey.address()).sign_by_passkey(&passkey).unwrap();
    let (plain, of_members) = (sample_transactions(), of_members());
    let signed = Vec::from_iter(plain.iter().map(by_key).chain(of_members.iter().map(by_passkey)));
    assert!(signed.iter().all(|it| it.claim().holds()));
    signed
});

fn to_json(transaction: &Transaction) -> Vec<u8> {
    serde_json::to_vec(&JsonTransaction::from(transaction)).unwrap()
}

fn from_json(bytes: &[u8]) -> Option<Transaction> {
    let (body, witness) = serde_json::from_slice::<JsonTransaction>(bytes).ok()?.into_parts();
    Transaction::new(body, witness).ok()
}

pub(crate) fn submissions() -> Vec<Vec<u8>> {
    SIGNED.iter().map(to_json).collect()
}

/// What the API takes, its peers can read and it can show again. None holds but those that were signed.
pub(crate) fn check(bytes: &[u8]) -> bool {
    let Some(transaction) = from_json(bytes) else { return false };
    assert_eq!(canonical(&encode(&transaction)).as_ref(), Some(&transaction));
    assert_eq!(from_json(&to_json(&transaction)).as_ref(), Some(&transaction));
    assert_eq!(transaction.claim().holds(), SIGNED.contains(&transaction));
    true
}
