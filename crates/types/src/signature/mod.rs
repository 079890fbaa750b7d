//! Ed25519 signatures under the ZIP-215 rules, which make single and batched checks agree.
//! One rule is added: a key of small order signs nothing. A [passkey] signs on another curve.
//!
//! What is signed is always a namespace behind its one-byte length, then a 32-byte digest. The
//! namespace keeps a signature made for one purpose from serving another.

mod backend;
mod equation;
pub(crate) mod passkey;

use std::fmt;

use borsh::BorshSerialize;
use ed25519_zebra::SigningKey;

use self::backend::Backend;
use crate::hash::{digest, hex_bytes};
use crate::{Address, ChainId};

hex_bytes!(
    /// An Ed25519 signature.
    Signature, 64, "signature"
);

/// What a signature vouches for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Statement {
    namespace: &'static str,
    digest: [u8; 32],
}

impl Statement {
    /// `content` on `chain`, for the purpose that `namespace` names, such as `marrowgate.vote`.
    pub fn new(namespace: &'static str, chain: ChainId, content: &impl BorshSerialize) -> Self {
        Self::of_digest(namespace, digest(b"sign", &(chain, content)))
    }

    /// For a digest that already covers the chain id.
    pub(crate) fn of_digest(namespace: &'static str, digest: [u8; 32]) -> Self {
        assert!(namespace.len() < 128, "a namespace's length must fit a one-byte varint");
        Self { namespace, digest }
    }

    fn message(&self) -> Vec<u8> {
        let mut message = Vec::with_capacity(1 + self.namespace.len() + self.digest.len());
        self.write(&mut message);
        message
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.push(self.namespace.len() as u8);
        out.extend(self.namespace.as_bytes());
        out.extend(self.digest);
    }
}

/// A key that signs.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The key with this Ed25519 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The Ed25519 seed, which is the whole secret.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public key.
    pub fn address(&self) -> Address {
        Address(self.0.verification_key().into())
    }

    /// Signs `statement`.
    pub fn sign(&self, statement: &Statement) -> Signature {
        Signature(self.0.sign(&statement.message()).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey of {}", self.address())
    }
}

/// The claim that `signer` signed `statement`.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    /// Who is said to have signed.
    pub signer: Address,
    /// What they are said to have signed.
    pub statement: Statement,
    /// The evidence.
    pub signature: Signature,
}

impl Claim {
    /// Whether the signature is valid.
    pub fn holds(&self) -> bool {
        match passkey::point_of(self) {
            Some(point) => passkey::holds(point, self),
            None => !is_anyones(self.signer) && Backend::fastest().holds(self),
        }
    }

    /// Whether every signature is valid. This is several times faster than checking each.
    pub fn all_hold(claims: &[Claim]) -> bool {
        let is_passkeys = |claim: &Claim| passkey::point_of(claim).is_some();
        if claims.iter().any(is_passkeys) {
            let (singly, batch): (Vec<_>, Vec<_>) = claims.iter().copied().partition(is_passkeys);
            return Self::all_hold(&batch) && singly.iter().all(Self::holds);
        }
        !claims.iter().any(|claim| is_anyones(claim.signer)) && Backend::fastest().all_hold(claims)
    }
}

impl Address {
    /// Whether this key has signed a message of any form, by the same rules. Only contracts ask that.
    pub fn has_signed(self, message: &[u8], signature: &Signature) -> bool {
        let key = ed25519_zebra::VerificationKey::try_from(self.0);
        !is_anyones(self) && key.is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
    }

    /// Whether there is a key that signs for it. Half of all contracts' addresses pass too.
    pub fn can_sign(self) -> bool {
        !is_anyones(self) && equation::point_of(self).is_some()
    }
}

/// Whether `key` is a point of small order, for which ZIP-215 lets anyone sign anything. The address
/// of 32 zero bytes is one, and people use it to burn money or to mean that there is no owner.
fn is_anyones(key: Address) -> bool {
    /// Each y of such a point, as its low and high halves: 0, 1, -1, the two of order 8, and 0 and
    /// 1 again, plus the modulus.
    const Y: [[u128; 2]; 7] = [
        [0, 0],
        [1, 0],
        [u128::MAX - 19, u128::MAX >> 1],
        [0xf098_eff2_89f4_c345_b027_b2c2_8f95_e826, 0x05fc_536d_8802_38b1_3933_c6d3_05ac_dfd5],
        [0x0f67_100d_760b_3cba_4fd8_4d3d_706a_17c7, 0x7a03_ac92_77fd_c74e_c6cc_392c_fa53_202a],
        [u128::MAX - 18, u128::MAX >> 1],
        [u128::MAX - 17, u128::MAX >> 1],
    ];
    let (halves, _) = key.0.as_chunks();
    let [low, high] = [halves[0], halves[1]].map(u128::from_le_bytes);
    Y.contains(&[low, high & u128::MAX >> 1])
}
