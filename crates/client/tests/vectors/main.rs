//! The vectors that keep this client and the TypeScript one byte-compatible. `web/test` checks the
//! same file.
//!
//! To make the file anew: `cargo test -p marrowgate-client --test vectors -- --ignored`.

mod changes;
mod make;

use marrowgate_abi::Type;
use marrowgate_client::api::{BalanceProof, Bytes, JsonTransaction};
use marrowgate_client::{Trusted, verify_balance};
use marrowgate_types::{
    Address, Amount, BlockHash, Certificate, Epochs, Genesis, SecretKey, Transaction, TxId, encode,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors/vectors.json");

/// Base units, and coins with every decimal.
type Parsed = (Amount, String);

/// Wherever an answer is `None`, the input must be refused.
#[derive(Serialize, Deserialize)]
struct Vectors {
    seed: Bytes,
    /// Text, and the bytes that it names.
    addresses: Vec<(String, Option<Bytes>)>,
    /// Coins, and the coin's decimals.
    amounts: Vec<(String, u8, Option<Parsed>)>,
    values: Vec<(Type, Value, Option<Bytes>)>,
    transactions: Vec<Signed>,
    /// The first is the chain of everything else.
    geneses: Vec<(Genesis, BlockHash, usize)>,
    /// What is special about it, and whether it makes its block final.
    certificates: Vec<(String, Certificate, bool)>,
    /// What is special about it, and whether it proves what it claims.
    proofs: Vec<(String, BalanceProof, bool)>,
    /// The same, each with the hash of the committee that is trusted.
    trusting: Vec<(String, BalanceProof, Option<marrowgate_types::Hash>, bool)>,
}

#[derive(Serialize, Deserialize)]
struct Signed {
    name: String,
    transaction: JsonTransaction,
    id: TxId,
    bytes: Bytes,
    valid: bool,
    /// The address that it would deploy to.
    contract: Address,
}

fn vectors() -> Vectors {
    serde_json::from_str(&std::fs::read_to_string(FILE).unwrap()).unwrap()
}

#[test]
#[ignore = "rewrites the vectors"]
fn make_the_vectors_anew() {
    let Value::Object(kinds) = serde_json::to_value(make::vectors()).unwrap() else { panic!() };
    let one_case_a_line = |(kind, cases): (String, Value)| match cases {
        Value::Array(cases) => {
            let lines: Vec<_> = cases.iter().map(Value::to_string).collect();
            format!("\"{kind}\": [\n{}\n]", lines.join(",\n"))
        }
        single => format!("\"{kind}\": {single}"),
    };
    let kinds: Vec<_> = kinds.into_iter().map(one_case_a_line).collect();
    std::fs::write(FILE, format!("{{\n{}\n}}\n", kinds.join(",\n"))).unwrap();
}

#[test]
fn text_and_values_become_the_listed_bytes() {
    let Vectors { addresses, amounts, values, .. } = vectors();
    for (text, bytes) in addresses {
        assert_eq!(make::address(&text), bytes, "{text}");
    }
    for (coins, decimals, amount) in amounts {
        assert_eq!(make::amount(&coins, decimals), amount, "{coins}");
    }
    for (ty, value, bytes) in values {
        assert_eq!(ty.encode(&value).ok().map(Bytes), bytes, "{value}");
    }
}

#[test]
fn transactions_have_the_listed_bytes_ids_and_signatures() {
    let Vectors { seed, transactions, .. } = vectors();
    let key = SecretKey::from_seed(seed.0.try_into().unwrap());
    for Signed { name, transaction, id, bytes, valid, contract } in transactions {
        let (body, signature) = transaction.into_parts();
        let transaction = Transaction::new(body.clone(), signature).unwrap();
        let found = (transaction.id(), encode(&transaction), transaction.is_signed());
        assert_eq!(found, (id, bytes.0, valid), "{name}");
        assert_eq!(Address::of_contract(body.sender, body.nonce), contract);
        if valid && body.sender == key.address() {
            assert_eq!(body.sign(&key).unwrap(), transaction, "{name}");
        }
    }
}

#[test]
fn the_manuals_vector_is_a_listed_one() {
    let page = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/transactions.md");
    let page = std::fs::read_to_string(page).unwrap();
    let block = |tag| page.split_once(tag).unwrap().1.split_once("```").unwrap().0;
    let (body, signature) =
        serde_json::from_str::<JsonTransaction>(block("```json")).unwrap().into_parts();
    let fields: String = block("```text").split_whitespace().skip(1).step_by(2).collect();
    assert_eq!(serde_json::to_value(Bytes(encode(&body))).unwrap(), fields);
    let shown = Transaction::new(body, signature).unwrap();
    assert!(page.contains(&shown.id().to_string()));
    assert!(vectors().transactions.iter().any(|it| it.valid && it.bytes.0 == encode(&shown)));
}

#[test]
fn only_the_listed_certificates_and_proofs_hold() {
    let Vectors { geneses, certificates, proofs, trusting, .. } = vectors();
    for (genesis, hash, quorum) in &geneses {
        assert_eq!(
            (genesis.hash(), Epochs::new(genesis).committee().final_quorum()),
            (*hash, *quorum)
        );
    }
    let genesis = &geneses[0].0;
    for (name, certificate, valid) in certificates {
        assert_eq!(
            certificate.verify_final(Epochs::new(genesis).committee()).is_ok(),
            valid,
            "{name}"
        );
    }
    for (name, claim, committee, valid) in trusting {
        let trusted = Trusted { genesis, committee };
        assert_eq!(verify_balance(&claim, claim.address, trusted).is_ok(), valid, "{name}");
    }
    for (name, claim, valid) in proofs {
        assert_eq!(verify_balance(&claim, claim.address, genesis).is_ok(), valid, "{name}");
    }
}
