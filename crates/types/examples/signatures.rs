//! Times this processor's signature checks, by the size of the group.

#![expect(clippy::disallowed_types, reason = "it measures time")]

use std::time::Instant;

use marrowgate_types::{ChainId, Claim, Hash, SecretKey, SoftPasskey, Statement};

const SIGNATURES: usize = 16_000;

fn signed_by(key: usize) -> Claim {
    let statement = Statement::new("marrowgate.tx", ChainId::ZERO, &key);
    let key = SecretKey::from_seed(Hash::of(&key.to_le_bytes()).0);
    Claim { signer: key.address(), statement, signature: key.sign(&statement) }
}

fn main() {
    println!("group  ns a signature: new keys, then the same keys again");
    for (round, size) in [1, 64, 512, 1_000, 2_000, 4_000, 8_000].into_iter().enumerate() {
        let claims: Vec<_> = (round * SIGNATURES..).take(SIGNATURES).map(signed_by).collect();
        let [new, seen] = [(); 2].map(|()| {
            let start = Instant::now();
            assert!(claims.chunks(size).all(Claim::all_hold));
            start.elapsed().as_nanos() / SIGNATURES as u128
        });
        println!("{size:5}  {new:6}  {seen:6}");
    }
    let (key, statement) = (SoftPasskey::from_seed(0), signed_by(0).statement);
    let (witness, signer, start) = (key.sign(&statement), key.address(), Instant::now());
    assert!((0..SIGNATURES).all(|_| witness.claim(signer, statement).holds()));
    println!("a passkey: {}", start.elapsed().as_nanos() / SIGNATURES as u128);
}
