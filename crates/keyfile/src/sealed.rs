//! A key under a passphrase: its seed is encrypted with ChaCha20-Poly1305, by a key that scrypt derives.
//!
//! The TypeScript client reads and writes the same form.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use marrowgate_types::{Address, SecretKey};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

/// A file that asks for more work than 16 times the usual is not one of ours.
const MAX_WORK: u128 = 1 << 24;

#[derive(Serialize, Deserialize)]
pub(crate) struct Sealed {
    /// The encryption covers it, so that a file cannot show one address and sign as another.
    pub(crate) address: Address,
    scrypt: Cost,
    #[serde(with = "hex")]
    nonce: [u8; 12],
    #[serde(with = "hex")]
    sealed_seed: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Cost {
    log_n: u8,
    r: u32,
    p: u32,
    #[serde(with = "hex")]
    salt: [u8; 16],
}

impl Cost {
    fn cipher(&self, passphrase: &str) -> Option<ChaCha20Poly1305> {
        let &Self { log_n, r, p, salt } = self;
        let is_bearable = log_n < 32 && (u128::from(r) * u128::from(p)) << log_n <= MAX_WORK;
        let params = is_bearable.then(|| scrypt::Params::new(log_n, r, p, 32).ok())??;
        // Keyboards differ in how they encode an accent.
        let (passphrase, mut secret) = (String::from_iter(passphrase.nfkc()), [0; 32]);
        scrypt::scrypt(passphrase.as_bytes(), &salt, &params, &mut secret).ok()?;
        Some(ChaCha20Poly1305::new(&secret.into()))
    }
}

impl Sealed {
    pub(crate) fn new(key: &SecretKey, passphrase: &str) -> Self {
        let (scrypt, nonce) =
            (Cost { log_n: 16, r: 8, p: 2, salt: crate::random() }, crate::random());
        let (address, cipher) =
            (key.address(), scrypt.cipher(passphrase).expect("it is the usual cost"));
        let sealed_seed =
            cipher.encrypt(&nonce.into(), Payload { msg: &key.seed(), aad: &address.0 });
        Self { address, scrypt, nonce, sealed_seed: sealed_seed.expect("a seed is short") }
    }

    /// The key, unless the passphrase is wrong or the file is damaged.
    pub(crate) fn open(&self, passphrase: &str) -> Option<SecretKey> {
        let payload = Payload { msg: &self.sealed_seed, aad: &self.address.0 };
        let seed = self.scrypt.cipher(passphrase)?.decrypt(&self.nonce.into(), payload).ok()?;
        Some(SecretKey::from_seed(seed.try_into().ok()?)).filter(|it| it.address() == self.address)
    }
}
