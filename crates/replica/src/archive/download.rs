//! Getting one block, or a segment's headers, from whichever peer has it, with no seal to check it by.
//!
//! Nothing is known of the bytes until all have come, so they come from one peer and enter no cache.

use std::collections::BTreeSet;

use super::code::STRIPE_BYTES;
use super::shelf::Item;
use super::talk::{Supply, Talk};
use crate::io::Io;
use crate::{Message, Peer};

/// How long a stripe may take.
const PATIENCE_MS: u64 = 15_000;
/// Peers that had nothing, or were busy, are asked so many times, with this pause.
const ASKS: u32 = 5;
const PAUSE_MS: u64 = 200;
/// No block is this long.
const MOST_STRIPES: u32 = 1_024;

pub(super) enum Progress {
    Waiting,
    Whole(Peer, Vec<u8>),
    /// With the peer that began and did not finish, if there is one.
    Failed(Option<Peer>),
}

pub(super) struct Download {
    /// The next stripe.
    item: Item,
    /// Whether these are all the bytes.
    is_whole: fn(&[u8]) -> bool,
    candidates: Vec<Peer>,
    /// The first of them to give anything.
    source: Option<Peer>,
    awaited: BTreeSet<Peer>,
    asks: u32,
    asked_ms: u64,
    bytes: Vec<u8>,
}

impl Download {
    pub(super) fn new(item: Item, candidates: Vec<Peer>, is_whole: fn(&[u8]) -> bool) -> Self {
        let (source, awaited, asks, asked_ms, bytes) = Default::default();
        Self { item, is_whole, candidates, source, awaited, asks, asked_ms, bytes }
    }

    pub(super) fn take(&mut self, from: Peer, item: Item, supply: &Supply) {
        if item == self.item
            && self.awaited.remove(&from)
            && let Supply::Whole(stripe) = supply
            && stripe.len() <= STRIPE_BYTES
        {
            self.bytes.extend_from_slice(stripe);
            self.item.stripe = item.stripe.map(|index| index + 1);
            (self.candidates, self.source, self.asks) = (vec![from], Some(from), 0);
            self.awaited.clear();
        }
    }

    pub(super) fn pass(&mut self, io: &mut Io<'_>) -> Progress {
        if let Some(source) = self.source.filter(|_| self.asks == 0) {
            if (self.is_whole)(&self.bytes) {
                return Progress::Whole(source, std::mem::take(&mut self.bytes));
            }
            let stripes = self.item.stripe.unwrap_or(0);
            if self.bytes.len() < stripes as usize * STRIPE_BYTES || stripes >= MOST_STRIPES {
                return Progress::Failed(self.source);
            }
        }
        if !self.awaited.is_empty() {
            let is_late = io.reached(self.asked_ms + PATIENCE_MS);
            return if is_late { Progress::Failed(self.source) } else { Progress::Waiting };
        }
        if self.asks == ASKS || self.candidates.is_empty() {
            return Progress::Failed(self.source);
        }
        if self.asks == 0 || io.reached(self.asked_ms + PAUSE_MS) {
            let ask = Talk::Ask { item: self.item, whole: true, urgent: false };
            io.send(self.candidates.clone(), &Message::Archive(ask));
            self.awaited.extend(&self.candidates);
            (self.asks, self.asked_ms) = (self.asks + 1, io.uptime_ms);
            io.reached(self.asked_ms + PATIENCE_MS);
        }
        Progress::Waiting
    }
}
