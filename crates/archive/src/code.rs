//! Cutting a segment into stripes and a stripe into pieces, and what proves each of them.
//!
//! A seal signs a table, the table gives each stripe's hash and the root of a Merkle tree of its
//! pieces, and each piece carries its path. So a wrong piece is known as it arrives.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{ChainId, Claim, Committee, Hash, ProducerId, Signature, Statement, encode};

/// Every stripe of a segment but its last has this size. Reading a block fetches whole stripes.
pub(crate) const STRIPE_BYTES: usize = 256 << 10;
/// Pieces are a multiple of this size, for which the code's output is the same in every version.
const ALIGNMENT_BYTES: usize = 64;

/// How one chain's history is cut, which its founders' number settles for good.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Code {
    pub(crate) pieces: usize,
    /// How many pieces restore a stripe: 20 of 60. As many of a final quorum are honest.
    pub(crate) needed: usize,
}

/// One producer's part of a stripe.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The siblings on the way from its hash to the root.
    pub path: Vec<Hash>,
    /// The piece itself.
    pub bytes: Vec<u8>,
}

/// What a table says of a stripe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stripe {
    pub(crate) len: u32,
    pub(crate) hash: Hash,
    pieces: Hash,
}

/// The contents of a segment, which are its blocks end to end.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Table {
    pub(crate) segment: u64,
    /// Where each block ends.
    pub(crate) ends: Vec<u64>,
    pub(crate) stripes: Vec<Stripe>,
}

/// A segment's table, and the signatures of producers who hold the same. With enough of them, it is
/// the segment's one certificate.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub(crate) table: Table,
    pub(crate) signatures: BTreeMap<ProducerId, Signature>,
    /// What the signers vouch for.
    pub(crate) signed: Assurance,
    /// Whether this node itself vouches for the receipts, whatever the signers do.
    #[borsh(skip)]
    pub(crate) is_verified_here: bool,
}

/// How much of a segment a producer vouches for. No hash covers a block's receipts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Assurance {
    /// It has checked the blocks and their transactions by their hashes. The receipts are *unverified*.
    Blocks,
    /// The receipts too: it has run the blocks, or enough producers who have did agree.
    Receipts,
}

/// Whether these producers keep pieces of old blocks. If not, each keeps them whole.
pub fn has_pieces(committee: &Committee) -> bool {
    Code::new(committee).divides()
}

/// How many signatures make a seal: 22 of 60, one more than the liars that finality survives.
/// It is never all of them, or a producer that missed the blocks could not get them.
pub(crate) fn seal_quorum(committee: &Committee) -> usize {
    (2 * committee.final_quorum() - committee.size()).min(committee.size() - 1).max(1)
}

impl Code {
    pub(crate) fn new(committee: &Committee) -> Self {
        let (pieces, quorum) = (committee.size(), committee.final_quorum());
        Self { pieces, needed: pieces.div_ceil(3).min(pieces - quorum + 1) }
    }

    /// Whether a piece is smaller than its stripe. If not, every producer keeps the whole instead.
    pub(crate) fn divides(self) -> bool {
        self.needed > 1
    }

    fn depth(self) -> usize {
        self.pieces.next_power_of_two().ilog2() as usize
    }

    fn piece_bytes(self, stripe_bytes: usize) -> usize {
        stripe_bytes.div_ceil(self.needed).next_multiple_of(ALIGNMENT_BYTES)
    }

    /// The length of the encoding of a piece of such a stripe.
    pub(crate) fn encoded_piece_bytes(self, stripe_bytes: usize) -> usize {
        2 * size_of::<u32>() + self.depth() * size_of::<Hash>() + self.piece_bytes(stripe_bytes)
    }

    /// Describes a stripe, and gives those of its pieces that are `wanted`.
    pub(crate) fn cut(self, bytes: &[u8], wanted: &[ProducerId]) -> (Stripe, Vec<Piece>) {
        let mut all = Vec::new();
        if self.divides() {
            let size = self.piece_bytes(bytes.len());
            all = bytes.chunks(size).map(<[u8]>::to_vec).collect();
            all.resize(self.needed, Vec::new());
            all.iter_mut().for_each(|piece| piece.resize(size, 0));
            let spare = reed_solomon_simd::encode(self.needed, self.pieces - self.needed, &all);
            all.extend(spare.expect("the sizes are equal and even, and a chain's counts are few"));
        }
        let mut leaves: Vec<_> = all.iter().map(|piece| Hash::of(piece)).collect();
        leaves.resize(1 << self.depth(), Hash::ZERO);
        let up =
            |level: &Vec<Hash>| Some(level.as_chunks().0.iter().map(|&it| parent(it)).collect());
        let levels: Vec<_> = successors(Some(leaves), up).take(self.depth() + 1).collect();
        let piece = |id: &ProducerId| Piece {
            path: (0..self.depth()).map(|up| levels[up][(id.index() >> up) ^ 1]).collect(),
            bytes: all[id.index()].clone(),
        };
        let (len, hash, pieces) = (bytes.len() as u32, Hash::of(bytes), levels[self.depth()][0]);
        (Stripe { len, hash, pieces }, wanted.iter().map(piece).collect())
    }

    /// Whether this is piece `id` of the stripe.
    pub(crate) fn admits(self, stripe: Stripe, id: ProducerId, piece: &Piece) -> bool {
        let climb = |hash, (up, &sibling): (usize, &Hash)| {
            parent(if id.index() >> up & 1 == 0 { [hash, sibling] } else { [sibling, hash] })
        };
        id.index() < self.pieces
            && piece.path.len() == self.depth()
            && piece.path.iter().enumerate().fold(Hash::of(&piece.bytes), climb) == stripe.pieces
    }

    /// The stripe, from enough pieces that have been admitted.
    pub(crate) fn join(
        self,
        stripe: Stripe,
        pieces: BTreeMap<ProducerId, Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let mut plain: BTreeMap<_, _> =
            pieces.into_iter().map(|(id, it)| (id.index(), it)).collect();
        let spare = plain.split_off(&self.needed);
        let spare = spare.iter().map(|(index, piece)| (index - self.needed, piece));
        let given = plain.iter().map(|(&index, piece)| (index, piece));
        let counts = (self.needed, self.pieces - self.needed);
        plain.append(&mut reed_solomon_simd::decode(counts.0, counts.1, given, spare).ok()?);
        let mut bytes = plain.into_values().collect::<Vec<_>>().concat();
        bytes.truncate(stripe.len as usize);
        stripe.is(&bytes).then_some(bytes)
    }
}

impl Stripe {
    /// Describes bytes that have no pieces.
    pub(crate) fn uncoded(bytes: &[u8]) -> Self {
        Self { len: bytes.len() as u32, hash: Hash::of(bytes), pieces: Hash::ZERO }
    }

    pub(crate) fn is(self, bytes: &[u8]) -> bool {
        Hash::of(bytes) == self.hash
    }
}

fn parent(children: [Hash; 2]) -> Hash {
    Hash::of(children.map(|child| child.0).as_flattened())
}

impl Table {
    pub(crate) fn digest(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// Where the segment's block number `index` lies in it.
    pub(crate) fn span(&self, index: usize) -> Option<Range<usize>> {
        let start = index.checked_sub(1).map_or(Some(&0), |before| self.ends.get(before))?;
        Some(*start as usize..*self.ends.get(index)? as usize)
    }
}

/// What a producer signs: that a segment of the final chain has the table with this digest.
pub(crate) fn statement(chain: ChainId, digest: Hash, assurance: Assurance) -> Statement {
    match assurance {
        Assurance::Receipts => Statement::new("marrowgate.segment", chain, &digest),
        Assurance::Blocks => Statement::new("marrowgate.segment-blocks", chain, &digest),
    }
}

pub(crate) fn claim(
    committee: &Committee,
    (digest, assurance): (Hash, Assurance),
    (signer, signature): (ProducerId, Signature),
) -> Option<Claim> {
    let statement = statement(committee.chain(), digest, assurance);
    Some(Claim { signer: *committee.roster().get(signer.index())?, statement, signature })
}

impl Seal {
    /// A table that this node has just made.
    pub(crate) fn unsigned(table: Table, is_verified_here: bool) -> Self {
        Self { table, signatures: BTreeMap::new(), signed: Assurance::Blocks, is_verified_here }
    }

    /// What this node knows of the segment, from the signers or by itself.
    pub(crate) fn assurance(&self) -> Assurance {
        if self.is_verified_here { Assurance::Receipts } else { self.signed }
    }

    /// Whether this node or the signers vouch for the receipts.
    pub(crate) fn is_verified(&self) -> bool {
        self.assurance() == Assurance::Receipts
    }

    /// The signatures to check, if they are enough of some one of `committees`. Any committee may seal
    /// a segment that an earlier one has left unsealed.
    pub(crate) fn claims(&self, committees: &[Arc<Committee>]) -> Option<Vec<Claim>> {
        let committee = committees.iter().rev().find(|it| {
            self.signatures.len() >= seal_quorum(it) && self.signatures.keys().all(|&id| it.has(id))
        })?;
        let signed = (self.table.digest(), self.signed);
        let claims = self.signatures.iter().map(|(&id, &it)| claim(committee, signed, (id, it)));
        claims.collect()
    }
}
