//! A batch cut into one piece for each producer, of which a part restores it.
//!
//! The pieces are a Reed-Solomon code, and the leaves of a Merkle tree. Each carries the path to the
//! root, but not the root: a receiver works that out, and joins only pieces that lead to the same one.
//! So a relay that alters its piece spoils nothing but that piece.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_store::HeldBatch;
use marrowgate_types::{Batch, BatchHash, Committee, Hash, MAX_TRANSACTION_BYTES, ProducerId};

/// No batch is longer: it is one transaction, or lighter than the largest.
const MAX_BATCH_BYTES: usize = MAX_TRANSACTION_BYTES + 64;

/// Half a hash. A relay would need a second preimage, and an author gains nothing by a collision.
pub type Digest = [u8; 16];

/// What all the pieces of one cutting say.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// The batch that was cut.
    pub batch: BatchHash,
    /// Who cut it.
    pub author: ProducerId,
    /// The epoch among whose producers it was cut.
    pub epoch: u32,
    /// The size of the batch's encoding.
    pub length: u32,
    /// How many pieces restore it.
    pub needed: u16,
}

/// One producer's piece of a batch.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[borsh(init = find_root)]
pub struct Piece {
    /// What it is a piece of.
    pub label: Label,
    /// Who gets it from the author, and passes it to the rest.
    pub relay: ProducerId,
    /// That producer's position in the committee.
    position: u16,
    /// Its part of the code.
    pub bytes: Vec<u8>,
    path: Vec<Digest>,
    /// Names the cutting. The receiver works it out from the piece and its path.
    #[borsh(skip)]
    pub root: Digest,
}

/// Fewer pieces than this could all come from liars, who could then pass a batch off as anyone's.
pub fn least_needed(producers: usize) -> usize {
    producers.div_ceil(3)
}

fn digest(bytes: &[u8]) -> Digest {
    *Hash::of(bytes).0.first_chunk().expect("a hash is longer")
}

fn parent(left: Digest, right: Digest) -> Digest {
    digest([left, right].as_flattened())
}

impl Label {
    /// The code works on pairs of bytes.
    fn piece_bytes(self) -> usize {
        (self.length as usize).div_ceil(self.needed.into()).next_multiple_of(2)
    }
}

impl Piece {
    /// The pieces of `batch`, by producer. `needed` is less than `producers`.
    pub fn cut(batch: &HeldBatch, needed: usize, committee: &Committee) -> Vec<Self> {
        let (producers, epoch) = (committee.size(), committee.epoch() as u32);
        let (length, author) = (batch.sent().len() as u32, batch.author());
        let label = Label { batch: batch.hash(), author, epoch, length, needed: needed as u16 };
        let mut padded = batch.sent().to_vec();
        padded.resize(needed * label.piece_bytes(), 0);
        let mut all: Vec<_> = padded.chunks(label.piece_bytes()).map(<[u8]>::to_vec).collect();
        let spare = reed_solomon_simd::encode(needed, producers - needed, &all);
        all.extend(spare.expect("the code allows far more pieces than there can be producers"));

        let mut level: Vec<_> = all.iter().map(|bytes| digest(bytes)).collect();
        level.resize(producers.next_power_of_two(), Digest::default());
        let mut levels = Vec::new();
        while level.len() > 1 {
            let above = level.chunks(2).map(|pair| parent(pair[0], pair[1])).collect();
            levels.push(std::mem::replace(&mut level, above));
        }
        let piece = |(at, bytes): (usize, _)| {
            let path = levels.iter().enumerate().map(|(up, level)| level[(at >> up) ^ 1]).collect();
            Self {
                label,
                relay: committee.seats()[at],
                position: at as u16,
                bytes,
                path,
                root: level[0],
            }
        };
        all.into_iter().enumerate().map(piece).collect()
    }

    fn find_root(&mut self) {
        let (mut node, mut at) = (digest(&self.bytes), self.position);
        for &sibling in &self.path {
            node = if at % 2 == 0 { parent(node, sibling) } else { parent(sibling, node) };
            at /= 2;
        }
        self.root = node;
    }

    /// Whether `sender` may send it, and it has the shape of a piece among that `committee`.
    pub fn is_well_formed(&self, sender: ProducerId, committee: &Committee) -> bool {
        let producers = committee.size();
        let Label { author, length, needed, .. } = self.label;
        [author, self.relay].contains(&sender)
            && author.index() < committee.roster().len()
            && committee.at(self.position.into()) == Some(self.relay)
            && (least_needed(producers)..producers).contains(&needed.into())
            && (1..=MAX_BATCH_BYTES).contains(&(length as usize))
            && self.bytes.len() == self.label.piece_bytes()
            && self.path.len() == producers.next_power_of_two().ilog2() as usize
    }

    /// The batch, from enough well-formed pieces with one label and root, unless its author lied.
    pub fn join(pieces: &[Arc<Self>], producers: usize) -> Option<Batch> {
        let label = pieces.first()?.label;
        let needed = usize::from(label.needed);
        let all = pieces.iter().map(|piece| (usize::from(piece.position), &piece.bytes[..]));
        let (plain, spare): (Vec<_>, Vec<_>) = all.partition(|&(at, _)| at < needed);
        let spare = spare.into_iter().map(|(at, bytes)| (at - needed, bytes));
        let restored = reed_solomon_simd::decode(needed, producers - needed, plain.clone(), spare);
        let restored = restored.ok()?;
        let mut parts = plain;
        parts.extend(restored.iter().map(|(&at, bytes)| (at, &bytes[..])));
        parts.sort_unstable_by_key(|&(at, _)| at);
        let mut bytes = parts.into_iter().map(|(_, bytes)| bytes).collect::<Vec<_>>().concat();
        bytes.truncate(label.length as usize);
        let batch = HeldBatch::receive(&bytes).ok()?;
        (batch.hash() == label.batch && batch.author() == label.author).then_some(batch)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{
        Action, Address, BatchKind, Body, ChainId, Conditions, Epochs, Genesis, MAX_CODE_BYTES,
        Nonce, Params, Producer, SecretKey, Signature, Timestamp, Transaction, encode,
    };
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    fn among(producers: usize) -> Committee {
        let key = |at: usize| SecretKey::from_seed([at as u8; 32]).address();
        let genesis = Genesis {
            name: "test".into(),
            time: Timestamp(0),
            params: Params::default(),
            fee_account: Address([1; 32]),
            producers: (0..producers)
                .map(|at| Producer { name: format!("p{at}"), key: key(at) })
                .collect(),
            allocations: Vec::new(),
            rules: None,
        };
        Epochs::new(&genesis).committee().clone()
    }

    fn batch(code_bytes: usize) -> HeldBatch {
        let code = (0..code_bytes).map(|at| (at * 31 / 7) as u8).collect();
        let (chain, sender, action) =
            (ChainId::ZERO, Address([0; 32]), Action::Deploy { code, reads: vec![] });
        let body = Body {
            chain,
            sender,
            nonce: Nonce(1),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        let transaction = Transaction::new(body, Signature::ZERO).unwrap();
        HeldBatch::new(Batch::new(ProducerId(1), BatchKind::Ordinary, vec![transaction]))
    }

    fn received(piece: &Piece) -> Arc<Piece> {
        Arc::new(borsh::from_slice(&encode(piece)).unwrap())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]
        #[test]
        fn any_enough_pieces_restore_the_batch(
            producers in 2..130usize,
            code_bytes in prop_oneof![0..300usize, 0..=MAX_CODE_BYTES, Just(MAX_CODE_BYTES)],
            seed: u64,
        ) {
            let (batch, needed) = (batch(code_bytes), producers / 2);
            let cut = Piece::cut(&batch, needed, &among(producers));
            let mut pieces: Vec<_> = cut.iter().map(received).collect();
            prop_assert!(pieces.iter().all(|it| it.root == cut[0].root));
            prop_assert!(pieces.iter().all(|it| it.is_well_formed(it.relay, &among(producers))));
            pieces.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            prop_assert_eq!(Piece::join(&pieces[..needed], producers), Some(Batch::clone(&batch)));
            prop_assert_eq!(Piece::join(&pieces[..needed - 1], producers), None);
        }
    }

    #[test]
    fn an_altered_or_misplaced_piece_leads_to_another_root() {
        let piece = Piece::cut(&batch(5_000), 5, &among(10)).remove(7);
        let (mut altered, mut misplaced) = (piece.clone(), piece.clone());
        (altered.bytes[3], misplaced.relay, misplaced.position) =
            (!piece.bytes[3], ProducerId(6), 6);
        assert!([altered, misplaced].iter().all(|it| received(it).root != piece.root));
    }

    #[test]
    fn only_the_author_and_its_relay_may_send_a_piece_and_liars_alone_restore_nothing() {
        let piece = Piece::cut(&batch(5_000), 4, &among(10)).remove(7);
        let may_send = |id| piece.is_well_formed(ProducerId(id), &among(10));
        assert_eq!((0..10).filter(|&id| may_send(id)).collect::<Vec<_>>(), [1, 7]);
        assert!(
            !Piece::cut(&batch(5_000), 3, &among(10))[7].is_well_formed(ProducerId(7), &among(10))
        );
    }
}
