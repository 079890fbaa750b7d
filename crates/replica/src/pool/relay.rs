//! The receiving end of spreading: passing this producer's piece on, and joining everyone's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use marrowgate_types::ProducerId;

use super::unchecked::is_valid;
use super::{Around, Exchange, Mempool};
use crate::{Allowance, HeldBatch, JobKind, Message, Peer};
use marrowgate_wire::chain_bytes_per_s;
use marrowgate_wire::{Digest, Label, Piece};

/// Pieces that have not made a batch in this time never will.
const LIFE_MS: u64 = 5_000;
/// For this long after its first piece a batch counts as on its way, and nobody is asked for it.
const COMING_MS: u64 = 400;
/// A leader waits this long, or a tenth of a slot, for a batch whose first piece came within the second
/// time before its turn. Leaving it out would cost its senders a slot, and voters need it anyway.
const LEADER_WAIT_MS: u64 = 40;
const JUST_BEGUN_MS: u64 = 100;
/// The memory for pieces, of which each relay has an equal share, and as much for batches that
/// await their check.
const MAX_BYTES: usize = 64 << 20;
/// What holding or passing on a piece costs besides its bytes.
const OVERHEAD_BYTES: usize = 512;
/// An author's pieces are passed on for up to this many times the bytes that blocks can hold, and
/// at least for the second figure.
const RELAYED_BLOCKS: u64 = 2;
const LEAST_RELAYED_BYTES_PER_S: u64 = 8 << 20;

type Key = (Label, Digest);

#[derive(Default)]
pub(super) struct Relay {
    /// The pieces of each cutting, until there are enough.
    sets: BTreeMap<Key, Set>,
    by_age: VecDeque<Key>,
    held_bytes: BTreeMap<ProducerId, usize>,
    joining_bytes: usize,
    /// Each piece that an author sends makes this node send many, so each author has a rate.
    allowances: BTreeMap<ProducerId, Allowance>,
}

struct Set {
    since_ms: u64,
    /// Until when it vouches that its batch is on its way.
    coming_until_ms: u64,
    /// `None` once they have gone to be joined.
    pieces: Option<Vec<Arc<Piece>>>,
}

fn cost_bytes(piece: &Piece) -> usize {
    piece.bytes.len() + OVERHEAD_BYTES
}

impl Relay {
    fn pass_on(&mut self, around: &mut Around<'_>, piece: &Arc<Piece>) {
        let (author, now_ms) = (piece.label.author, around.io.uptime_ms);
        let allowance = self.allowances.entry(author).or_default();
        if allowance.due_ms() <= now_ms {
            let per_s = RELAYED_BLOCKS * chain_bytes_per_s(around.io.params);
            let bytes = cost_bytes(piece) as u64 * u64::from(piece.label.needed);
            allowance.spend(now_ms, bytes, per_s.max(LEAST_RELAYED_BYTES_PER_S));
            let others = around.recipient_links().map(|(peer, _)| peer);
            let others = others.filter(|&peer| peer != Peer::Producer(author)).collect();
            around.io.send(others, &Message::Mempool(Exchange::Piece(piece.clone())));
        }
    }

    /// Keeps a piece, and gives its whole set if that is now enough.
    fn add(&mut self, around: &mut Around<'_>, piece: Arc<Piece>) -> Option<Vec<Arc<Piece>>> {
        let (now_ms, label) = (around.io.uptime_ms, piece.label);
        while let Some(old) =
            self.by_age.pop_front_if(|key| self.sets[key].since_ms + LIFE_MS <= now_ms)
        {
            let pieces = self.sets.remove(&old).and_then(|set| set.pieces);
            self.release(&pieces.unwrap_or_default());
        }
        let held_bytes = self.held_bytes.entry(piece.relay).or_default();
        if *held_bytes > MAX_BYTES / around.io.producers {
            return None;
        }
        let key = (label, piece.root);
        if !self.sets.contains_key(&key) {
            // Or a liar could put off every request for a batch by inventing sets.
            let neighbours = [self.sets.range(..key).next_back(), self.sets.range(key..).next()];
            let first = neighbours.into_iter().flatten().find(|(it, _)| it.0.batch == label.batch);
            let coming_until_ms = first.map_or(now_ms + COMING_MS, |(_, set)| set.coming_until_ms);
            self.sets
                .insert(key, Set { since_ms: now_ms, coming_until_ms, pieces: Some(Vec::new()) });
            self.by_age.push_back(key);
        }
        let set = self.sets.get_mut(&key)?;
        let pieces =
            set.pieces.as_mut().filter(|it| it.iter().all(|it| it.relay != piece.relay))?;
        *held_bytes += cost_bytes(&piece);
        pieces.push(piece);
        around.coming.extend((now_ms < set.coming_until_ms).then_some(label.batch));
        let enough = set.pieces.take_if(|pieces| pieces.len() == usize::from(label.needed))?;
        self.release(&enough);
        Some(enough)
    }

    fn release(&mut self, pieces: &[Arc<Piece>]) {
        for piece in pieces {
            self.held_bytes.entry(piece.relay).and_modify(|bytes| *bytes -= cost_bytes(piece));
        }
    }
}

impl Mempool {
    /// Whether a leader whose turn came at `turn_ms` should put its block off for a batch.
    pub(crate) fn awaits_batch(&self, around: &mut Around<'_>, turn_ms: u64) -> bool {
        let sets = self.relay.by_age.iter().rev().map(|key| (key.0, self.relay.sets[key].since_ms));
        let mut recent = sets.take_while(|&(_, since_ms)| since_ms + JUST_BEGUN_MS >= turn_ms);
        let until_ms = turn_ms + LEADER_WAIT_MS.min(around.io.params.block_time_ms / 10);
        recent.any(|(label, since_ms)| since_ms <= turn_ms && !around.batches.knows(label.batch))
            && !around.io.reached(until_ms)
    }

    pub(super) fn take_piece(&mut self, around: &mut Around<'_>, from: Peer, piece: Arc<Piece>) {
        let Label { batch, author, length, .. } = piece.label;
        let is_mine = around.io.me == Peer::Producer(piece.relay);
        let from_author = from == Peer::Producer(author);
        let is_current = u64::from(piece.label.epoch) == around.io.committee.epoch();
        if !is_current || is_mine != from_author || around.io.me == Peer::Producer(author) {
            return;
        }
        if from_author {
            self.relay.pass_on(around, &piece);
        }
        if around.batches.knows(batch) {
            if from_author {
                self.receipts.owe(around, from, batch.0);
            }
            return;
        }
        let Some(pieces) = self.relay.add(around, piece) else { return };
        if self.relay.joining_bytes > MAX_BYTES {
            return;
        }
        self.relay.joining_bytes += length as usize;
        let (verifier, producers, signed) =
            (around.verifier.clone(), around.io.producers, around.signed);
        let join = move || {
            let batch = HeldBatch::new(Piece::join(&pieces, producers)?);
            let is_unchecked = verifier.leaves_unchecked(Peer::Producer(author), &batch);
            (is_unchecked || is_valid(&verifier, &batch, signed)).then_some((batch, is_unchecked))
        };
        around.run(
            JobKind::Join,
            move || Ok(join()),
            move |mempool, around, joined| {
                mempool.relay.joining_bytes -= length as usize;
                match joined {
                    Some((joined, is_unchecked)) => {
                        mempool.receipts.owe(around, Peer::Producer(author), batch.0);
                        match is_unchecked {
                            true => mempool.take_unchecked(around, &joined),
                            false => mempool.take_batch(around, joined),
                        }
                    }
                    None => {
                        tracing::warn!(%author, "a producer has spread a batch that is not valid")
                    }
                }
            },
        );
    }
}
