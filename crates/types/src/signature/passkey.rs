//! Passkeys that sign for themselves, with a WebAuthn assertion on P-256. Rules 6 added them.
//!
//! The assertion's challenge is the very message that an Ed25519 key would sign. Nobody checks the site
//! that asked for it, since a browser lets only one site use a passkey.

use std::io::{self, Read, Write};

use aws_lc_rs::digest::{Digest, SHA256};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use p256::ecdsa::SigningKey;
use p256::ecdsa::signature::hazmat::PrehashSigner;
use serde::{Deserialize, Serialize};

use super::{Claim, Signature, Statement};
use crate::hash::{digest, hex_bytes};
use crate::{Address, sha256};

/// The most that an assertion's authenticator data and client data hold together.
pub const MAX_ASSERTED_BYTES: usize = 512;

/// The authenticator data begins with a hash of the site, a byte of flags and a counter.
const FLAGS_AT: usize = 32;
const HEAD_BYTES: usize = 37;
const PRESENT_AND_VERIFIED: u8 = 0b101;

/// A claim about a passkey has the point's x as its signer, and one of these namespaces, by the
/// parity of its y. Its digest is what ECDSA signs. No Ed25519 key is ever checked under either.
const NAMESPACES: [&str; 2] = ["p256.even", "p256.odd"];
/// A compressed point begins with this, or with one more if its y is odd.
const EVEN: u8 = 2;

hex_bytes!(
    /// A passkey's compressed point, and then a salt. Its owner picks a salt with which the
    /// [address](Self::address) [could be a key's](Address::can_sign), as an account demands of a new key.
    Passkey, 34, "passkey"
);

impl Passkey {
    /// What stands for it among an account's keys. It is a hash, so no Ed25519 key signs for it.
    pub fn address(&self) -> Address {
        Address(digest(b"pkey", self))
    }
}

/// What a passkey's signature covers, and whose it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unbounded", into = "Unbounded")]
pub struct Assertion {
    passkey: Passkey,
    authenticator_data: Vec<u8>,
    client_data: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unbounded {
    passkey: Passkey,
    #[serde(with = "hex")]
    authenticator_data: Vec<u8>,
    #[serde(with = "hex")]
    client_data: Vec<u8>,
}

/// An assertion is past its limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a passkey's authenticator data and client data have over {MAX_ASSERTED_BYTES} bytes")]
pub struct LongAssertion;

impl TryFrom<Unbounded> for Assertion {
    type Error = LongAssertion;

    fn try_from(it: Unbounded) -> Result<Self, LongAssertion> {
        Self::new(it.passkey, it.authenticator_data, it.client_data)
    }
}

impl From<Assertion> for Unbounded {
    fn from(Assertion { passkey, authenticator_data, client_data }: Assertion) -> Self {
        Self { passkey, authenticator_data, client_data }
    }
}

impl Assertion {
    /// One that vouches for nothing.
    pub(crate) const EMPTY: Self =
        Self { passkey: Passkey::ZERO, authenticator_data: Vec::new(), client_data: Vec::new() };

    /// From WebAuthn's `authenticatorData` and `clientDataJSON`.
    pub fn new(
        passkey: Passkey,
        authenticator_data: Vec<u8>,
        client_data: Vec<u8>,
    ) -> Result<Self, LongAssertion> {
        let fits = authenticator_data.len() + client_data.len() <= MAX_ASSERTED_BYTES;
        fits.then_some(Self { passkey, authenticator_data, client_data }).ok_or(LongAssertion)
    }

    /// The length of the encoding.
    pub(crate) fn size_bytes(&self) -> usize {
        size_of::<(Passkey, u16, u16)>() + self.authenticator_data.len() + self.client_data.len()
    }

    /// Whether a verified user was asked for `statement`. No JSON string can hold a bare quotation
    /// mark, so a search finds only real fields, in whatever order a browser has put them.
    fn answers(&self, statement: &Statement) -> bool {
        let has = |field: &[u8]| self.client_data.windows(field.len()).any(|it| it == field);
        self.authenticator_data.len() >= HEAD_BYTES
            && self.authenticator_data[FLAGS_AT] & PRESENT_AND_VERIFIED == PRESENT_AND_VERIFIED
            && has(br#""type":"webauthn.get""#)
            && has(challenge_field(statement).as_bytes())
    }

    fn signed_digest(&self) -> [u8; 32] {
        sha256(&[&self.authenticator_data[..], &sha256(&self.client_data)].concat())
    }

    /// Turns `claim` into one that holds just if this passkey is its signer and has signed its
    /// statement. Only the costly check on the curve is left.
    pub(super) fn restate(&self, claim: Claim) -> Claim {
        let [tag, x @ .., _salt] = self.passkey.0;
        match NAMESPACES.get(usize::from(tag.wrapping_sub(EVEN))) {
            Some(namespace)
                if self.passkey.address() == claim.signer && self.answers(&claim.statement) =>
            {
                let statement = Statement::of_digest(namespace, self.signed_digest());
                Claim { signer: Address(x), statement, ..claim }
            }
            // This key has small order, and so signs nothing.
            _ => Claim { signer: Address([0; 32]), ..claim },
        }
    }
}

fn challenge_field(statement: &Statement) -> String {
    format!(r#""challenge":"{}""#, URL_SAFE_NO_PAD.encode(statement.message()))
}

/// The compressed point, if the claim is about a passkey.
pub(super) fn point_of(claim: &Claim) -> Option<[u8; 33]> {
    let parity = NAMESPACES.iter().position(|it| *it == claim.statement.namespace)?;
    let mut point = [EVEN + parity as u8; 33];
    point[1..].copy_from_slice(&claim.signer.0);
    Some(point)
}

/// Either of ECDSA's two values of s holds. No id covers a signature, so that changes nothing.
pub(super) fn holds(point: [u8; 33], claim: &Claim) -> bool {
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point);
    Digest::import_less_safe(&claim.statement.digest, &SHA256)
        .and_then(|digest| key.verify_digest(&digest, &claim.signature.0))
        .is_ok()
}

impl BorshSerialize for Assertion {
    fn serialize<W: Write>(&self, out: &mut W) -> io::Result<()> {
        let lengths = [&self.authenticator_data, &self.client_data].map(|it| it.len() as u16);
        BorshSerialize::serialize(&(self.passkey, lengths), out)?;
        out.write_all(&self.authenticator_data)?;
        out.write_all(&self.client_data)
    }
}

impl BorshDeserialize for Assertion {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let (passkey, lengths): (_, [u16; 2]) = <_>::deserialize_reader(input)?;
        let lengths = lengths.map(usize::from);
        if lengths.iter().sum::<usize>() > MAX_ASSERTED_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, LongAssertion));
        }
        let [mut authenticator_data, mut client_data] = lengths.map(|length| vec![0; length]);
        input.read_exact(&mut authenticator_data)?;
        input.read_exact(&mut client_data)?;
        Ok(Self { passkey, authenticator_data, client_data })
    }
}

/// What shows that a signer has signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    /// Ed25519's, or with an assertion ECDSA's r and s.
    pub signature: Signature,
    /// Only a passkey has one.
    pub assertion: Option<Box<Assertion>>,
}

impl From<Signature> for Witness {
    fn from(signature: Signature) -> Self {
        Self { signature, assertion: None }
    }
}

impl Witness {
    /// A claim that holds just if this shows that `signer` has signed `statement`.
    pub fn claim(&self, signer: Address, statement: Statement) -> Claim {
        let claim = Claim { signer, statement, signature: self.signature };
        self.assertion.as_ref().map_or(claim, |it| it.restate(claim))
    }
}

/// A passkey and its browser in software, for tests and measurements. It signs with another library
/// than the one that checks.
#[derive(Debug, Clone)]
pub struct SoftPasskey {
    secret: SigningKey,
    passkey: Passkey,
}

impl SoftPasskey {
    /// The same seed always gives the same passkey.
    pub fn from_seed(seed: u8) -> Self {
        let secret = SigningKey::from_slice(&sha256(&[seed])).expect("it is below the order");
        let point = secret.verifying_key().to_sec1_point(true);
        let salted = (0..=u8::MAX).map(|salt| {
            Passkey([point.as_bytes(), &[salt]].concat().try_into().expect("it has 34 bytes"))
        });
        let passkey = { salted }.find(|it| it.address().can_sign()).expect("half of all salts do");
        Self { secret, passkey }
    }

    /// What stands for it among an account's keys.
    pub fn address(&self) -> Address {
        self.passkey.address()
    }

    /// Signs `statement` as a browser would.
    pub fn sign(&self, statement: &Statement) -> Witness {
        let (challenge, mut head) = (challenge_field(statement), vec![0; HEAD_BYTES]);
        head[FLAGS_AT] = PRESENT_AND_VERIFIED;
        let text = format!(r#"{{"type":"webauthn.get",{challenge},"origin":"https://a.example"}}"#);
        self.sign_data(head, text.into())
    }

    fn sign_data(&self, authenticator_data: Vec<u8>, client_data: Vec<u8>) -> Witness {
        let assertion = Assertion { passkey: self.passkey, authenticator_data, client_data };
        let signed: p256::ecdsa::Signature =
            self.secret.sign_prehash(&assertion.signed_digest()).expect("a digest has 32 bytes");
        Witness {
            signature: Signature(signed.to_bytes().into()),
            assertion: Some(assertion.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChainId, SecretKey, encode};

    fn statement(number: u8) -> Statement {
        Statement::new("marrowgate.test", ChainId::ZERO, &number)
    }

    #[test]
    fn it_holds_only_for_its_own_passkey_and_statement_and_with_every_bit_intact() {
        let (key, other) = (SoftPasskey::from_seed(1), SoftPasskey::from_seed(2));
        let witness = key.sign(&statement(1));
        assert!(witness.claim(key.address(), statement(1)).holds());
        assert!(!witness.claim(key.address(), statement(2)).holds());
        assert!(!witness.claim(other.address(), statement(1)).holds());
        let bytes = encode(&witness);
        assert_eq!(bytes.len(), 65 + witness.assertion.unwrap().size_bytes());
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            let changed = borsh::from_slice::<Witness>(&changed);
            assert!(
                !changed.is_ok_and(|it| it.claim(key.address(), statement(1)).holds()),
                "{bit}"
            );
        }
    }

    #[test]
    fn the_user_must_be_verified_and_asked_for_that_very_challenge() {
        let (key, challenge) = (SoftPasskey::from_seed(1), challenge_field(&statement(1)));
        let holds = |flags, length, text: String| {
            let mut head = vec![flags; HEAD_BYTES];
            head.truncate(length);
            key.sign_data(head, text.into()).claim(key.address(), statement(1)).holds()
        };
        let get = || format!(r#"{{"type":"webauthn.get",{challenge}}}"#);
        for flags in 0..=u8::MAX {
            assert_eq!(holds(flags, HEAD_BYTES, get()), flags & 1 != 0 && flags & 4 != 0);
        }
        assert!((0..HEAD_BYTES).all(|length| !holds(5, length, get())));
        assert!(holds(5, HEAD_BYTES, format!(r#"{{{challenge},"type":"webauthn.get"}}"#)));
        assert!(!holds(5, HEAD_BYTES, get().replace("get", "create")));
        assert!(!holds(5, HEAD_BYTES, get().replace("\"}", "A\"}")));
        let quoted = serde_json::json!({"type": "webauthn.get", "origin": challenge});
        assert!(!holds(5, HEAD_BYTES, quoted.to_string()));
    }

    #[test]
    fn a_batch_with_both_kinds_of_key_holds_only_if_each_does() {
        let claims = Vec::from_iter((0..16).map(|seed| {
            let (passkey, key) = (SoftPasskey::from_seed(seed), SecretKey::from_seed([seed; 32]));
            match seed % 2 {
                0 => passkey.sign(&statement(seed)).claim(passkey.address(), statement(seed)),
                _ => {
                    Witness::from(key.sign(&statement(seed))).claim(key.address(), statement(seed))
                }
            }
        }));
        assert!(NAMESPACES.iter().all(|it| claims.iter().any(|c| c.statement.namespace == *it)));
        assert!(Claim::all_hold(&claims));
        for spoiled in 0..claims.len() {
            let mut claims = claims.clone();
            claims[spoiled].signature.0[40] ^= 1;
            assert!(!Claim::all_hold(&claims), "{spoiled}");
        }
    }

    #[test]
    fn neither_decoder_takes_one_past_the_limit() {
        for (extra, fits) in [(0, true), (1, false)] {
            let client_data = vec![0; MAX_ASSERTED_BYTES - HEAD_BYTES + extra];
            let long = Assertion {
                client_data,
                authenticator_data: vec![0; HEAD_BYTES],
                ..Assertion::EMPTY
            };
            assert_eq!(borsh::from_slice::<Assertion>(&encode(&long)).is_ok(), fits);
            let json = serde_json::to_string(&long).unwrap();
            assert_eq!(serde_json::from_str::<Assertion>(&json).ok(), fits.then_some(long));
        }
    }
}
