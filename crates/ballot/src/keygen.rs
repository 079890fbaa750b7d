//! The trustees' key, from FROST's key generation, and their shares of a decryption.
//!
//! All messages are public. First each trustee posts a *commitment*: a point for mail, a proof of
//! knowledge, and the commitments to their polynomial. Then each posts a *deal*: a word for every trustee,
//! which hides that trustee's point on the polynomial. Anyone can work out the [`Keys`] from the
//! commitments, but only a trustee can tell whether the deals to them are true, so all must then confirm.
//!
//! A trustee's every step follows from one seed, so repeating it gives the same message.

use std::collections::BTreeMap;

use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use frost_core::keys::dkg::verify_proof_of_knowledge;
use frost_ristretto255::keys::dkg::{self, round1, round2};
use frost_ristretto255::keys::{PublicKeyPackage, SigningShare, VerifiableSecretSharingCommitment};
use frost_ristretto255::{Identifier, Signature, rand_core};

use crate::opening::{Native, Subject, first_points};
use crate::{Ciphertext, Stream, Word, point, scalar};

/// The words of a commitment before those of its polynomial.
const HEAD_WORDS: usize = 3;

/// Why the trustees get no key. They must begin again as a new panel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadKeygen {
    /// The commitment of the trustee with this index is false.
    #[error("the commitment of trustee {} is false", .0 + 1)]
    Commitment(usize),
    /// The same for their deal.
    #[error("the deal of trustee {} is false", .0 + 1)]
    Deal(usize),
    /// The commitment in this trustee's place was made from another seed.
    #[error("your commitment was made from another secret")]
    OtherSeed,
    /// The numbers are out of range, a message is missing, or together they give no key.
    #[error("the trustees' messages are incomplete, or give no key")]
    Malformed,
}

type Result<T> = std::result::Result<T, BadKeygen>;

/// The trustees of one meeting, who are known by their indexes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Panel {
    /// The hash of the chain, the contract, the meeting and its trustees. No message fits another.
    pub context: Word,
    /// How many they are.
    pub trustees: u8,
    /// How many of them can decrypt. It is at least 2.
    pub threshold: u8,
}

/// What the trustees confirm.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Keys {
    /// Votes are sealed under it.
    pub key: Word,
    /// Each trustee's public key.
    pub publics: Vec<Word>,
}

/// A commitment that has been checked.
struct Committed {
    mail: RistrettoPoint,
    package: round1::Package,
}

fn word(bytes: Vec<u8>) -> Word {
    bytes.try_into().expect("FROST's points and scalars are words")
}

impl Panel {
    fn id(&self, index: usize) -> Identifier {
        let name = [&self.context[..], &(index as u64).to_le_bytes()].concat();
        Identifier::derive(&name).expect("no hash is zero")
    }

    fn indexes(&self) -> std::ops::Range<usize> {
        0..self.trustees.into()
    }

    fn read_one(&self, index: usize, words: &[Word]) -> Option<Committed> {
        let (&[mail, r, z], polynomial) = words.split_first_chunk::<HEAD_WORDS>()?;
        (polynomial.len() == self.threshold.into()).then_some(())?;
        let polynomial = VerifiableSecretSharingCommitment::deserialize(polynomial).ok()?;
        let proof = Signature::deserialize([r, z].as_flattened()).ok()?;
        verify_proof_of_knowledge(self.id(index), &polynomial, &proof).ok()?;
        let mail = point(&mail).filter(|it| !it.is_identity())?;
        Some(Committed { mail, package: round1::Package::new(polynomial, proof) })
    }

    /// Whether any of these commitments was made for this panel. Some may be missing or false.
    pub fn has_any(&self, commitments: &[Vec<Word>]) -> bool {
        self.indexes().zip(commitments).any(|(index, words)| self.read_one(index, words).is_some())
    }

    fn read(&self, commitments: &[Vec<Word>]) -> Result<Vec<Committed>> {
        if commitments.len() != self.trustees.into()
            || !(2..=self.trustees).contains(&self.threshold)
        {
            return Err(BadKeygen::Malformed);
        }
        let all = commitments.iter().enumerate();
        all.map(|(index, words)| self.read_one(index, words).ok_or(BadKeygen::Commitment(index)))
            .collect()
    }

    /// The keys that every trustee's commitment leads to.
    pub fn keys(&self, commitments: &[Vec<Word>]) -> Result<Keys> {
        let all = self.read(commitments)?;
        let polynomials = self.indexes().map(|it| (self.id(it), all[it].package.commitment()));
        let keys =
            PublicKeyPackage::from_dkg_commitments(&polynomials.collect()).and_then(|keys| {
                let public = |index| keys.verifying_shares()[&self.id(index)].serialize().map(word);
                let publics = self.indexes().map(public).collect::<std::result::Result<_, _>>()?;
                Ok(Keys { key: word(keys.verifying_key().serialize()?), publics })
            });
        keys.map_err(|_| BadKeygen::Malformed)
    }

    /// Lagrange's factors, by which the shares of these distinct trustees add up to a decryption if
    /// they are at least a threshold.
    pub fn factors(&self, indexes: &[usize]) -> Vec<Word> {
        let number = |&index: &usize| scalar(&word(self.id(index).serialize())).expect("canonical");
        let ids = Vec::from_iter(indexes.iter().map(number));
        let factor = |id: &Scalar| {
            let others = ids.iter().filter(|other| *other != id);
            others.map(|other| other * (other - id).invert()).product::<Scalar>().to_bytes()
        };
        ids.iter().map(factor).collect()
    }
}

/// One trustee, with their secrets.
pub struct Trustee {
    panel: Panel,
    index: usize,
    mail: Scalar,
    secret: round1::SecretPackage,
    package: round1::Package,
}

impl Trustee {
    /// The trustee with this index, whose secrets follow from `seed`.
    pub fn new(panel: Panel, index: usize, seed: &Word) -> Result<Self> {
        let Panel { context, trustees, threshold } = panel;
        if !panel.indexes().contains(&index) {
            return Err(BadKeygen::Malformed);
        }
        let numbers = [trustees, threshold, index as u8];
        let mut random = Stream::of("marrowgate trustee 1 secrets", &[seed, &context, &numbers]);
        let mail = random.scalar();
        let made = dkg::part1(panel.id(index), trustees.into(), threshold.into(), random);
        let (secret, package) = made.map_err(|_| BadKeygen::Malformed)?;
        Ok(Self { panel, index, mail, secret, package })
    }

    /// Their first message.
    pub fn commitment(&self) -> Vec<Word> {
        let mail = RistrettoPoint::mul_base(&self.mail).compress().0.to_vec();
        let proof = self.package.proof_of_knowledge().serialize();
        let parts = [Ok(mail), proof, self.package.commitment().serialize_whole()];
        parts.map(|it| it.expect("no random point is the identity")).concat().as_chunks().0.into()
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        self.panel.indexes().filter(|&it| it != self.index)
    }

    /// Hides or reveals what one trustee deals to another, of whom this is one.
    fn mask(&self, word: Word, all: &[Committed], (from, to): (usize, usize)) -> Word {
        let shared = (self.mail * all[from + to - self.index].mail).compress();
        let parts = [&self.panel.context[..], &shared.0, &[from as u8, to as u8]];
        let pad: Word = Stream::of("marrowgate trustee 1 mail", &parts).bytes();
        std::array::from_fn(|at| word[at] ^ pad[at])
    }

    fn second_round(&self, commitments: &[Vec<Word>]) -> Result<SecondRound> {
        let all = self.panel.read(commitments)?;
        if commitments[self.index] != self.commitment() {
            return Err(BadKeygen::OtherSeed);
        }
        let others = self.others().map(|it| (self.panel.id(it), all[it].package.clone())).collect();
        let dealt = dkg::part2(self.secret.clone(), &others);
        let (secret, dealt) = dealt.map_err(|_| BadKeygen::Malformed)?;
        Ok(SecondRound { all, others, secret, dealt })
    }

    /// Their second message. Never deal to two sets of commitments: whoever forged one could read that deal.
    pub fn deal(&self, commitments: &[Vec<Word>]) -> Result<Vec<Word>> {
        let SecondRound { all, dealt, .. } = self.second_round(commitments)?;
        let for_trustee = |to| {
            let plain = word(dealt.get(&self.panel.id(to))?.signing_share().serialize());
            Some(self.mask(plain, &all, (self.index, to)))
        };
        Ok(self.panel.indexes().map(|to| for_trustee(to).unwrap_or_default()).collect())
    }

    /// Their share of the key, once every trustee has dealt.
    pub fn key_share(&self, commitments: &[Vec<Word>], deals: &[Vec<Word>]) -> Result<KeyShare> {
        let SecondRound { all, others, secret, .. } = self.second_round(commitments)?;
        let open = |from: usize| {
            let deal = deals.get(from).ok_or(BadKeygen::Malformed)?;
            let plain = deal.get(self.index).map(|it| self.mask(*it, &all, (from, self.index)));
            let share = plain.and_then(|it| SigningShare::deserialize(&it).ok());
            Ok((self.panel.id(from), round2::Package::new(share.ok_or(BadKeygen::Deal(from))?)))
        };
        let received = self.others().map(open).collect::<Result<_>>()?;
        let (own, _) = dkg::part3(&secret, &others, &received).map_err(|error| {
            let culprit = self.others().find(|&it| error.culprits().contains(&self.panel.id(it)));
            culprit.map_or(BadKeygen::Malformed, BadKeygen::Deal)
        })?;
        Ok(KeyShare(scalar(&word(own.signing_share().serialize())).expect("it is canonical")))
    }
}

struct SecondRound {
    all: Vec<Committed>,
    others: BTreeMap<Identifier, round1::Package>,
    secret: round2::SecretPackage,
    dealt: BTreeMap<Identifier, round2::Package>,
}

/// A trustee's share of the secret key.
pub struct KeyShare(Scalar);

impl KeyShare {
    /// Their [shares](crate::opening) of the decryption of `sums`, unless those are malformed.
    ///
    /// This opens whatever it is given, a single vote too. So check first that the sums are a ballot's one tally.
    pub fn decrypt(&self, statement: &Word, sums: &[Ciphertext]) -> Option<Vec<Word>> {
        let (Self(x), rs) = (self, first_points(sums));
        let times = |factor: &Scalar, word: &Word| Some((factor * point(word)?).compress().0);
        let mut shares = rs.iter().map(|r| times(x, r)).collect::<Option<Vec<_>>>()?;
        let subject = Subject::of::<Native>(statement, &times(x, &crate::BASE)?, sums, &shares);
        let u = Stream::of("marrowgate trustee 1 nonce", &[x.as_bytes(), &subject.0]).scalar();
        let (a, b) = (times(&u, &crate::BASE)?, times(&u, &subject.mix::<Native>(&rs)?)?);
        shares.extend([a, b, (u + scalar(&subject.challenge::<Native>(a, b))? * x).to_bytes()]);
        Some(shares)
    }
}

impl rand_core::CryptoRng for Stream {}

impl rand_core::RngCore for Stream {
    fn next_u32(&mut self) -> u32 {
        u32::from_le_bytes(self.bytes())
    }

    fn next_u64(&mut self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }

    fn fill_bytes(&mut self, out: &mut [u8]) {
        self.0.fill(out);
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> std::result::Result<(), rand_core::Error> {
        self.0.fill(out);
        Ok(())
    }
}
