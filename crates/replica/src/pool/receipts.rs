//! Telling senders what has arrived, which is what their windows follow.
//!
//! A receipt from everyone for every batch would double the messages between producers. So each batch
//! has a *sample* of them, drawn by its hash, who answer at once and stand for the rest. The others
//! answer with their next receipt or heartbeat, so a sample that is dead or lies only delays a flight.

use std::collections::BTreeMap;

use super::window::Name;
use super::{Around, Exchange};
use crate::io::Io;
use crate::limits::MAX_RECEIPTS;
pub(super) use crate::sample::stands_for;
use crate::{Message, Peer};

/// The longest that a receipt is kept back.
const LATE_MS: u64 = 600;

/// What is owed to each peer, and when it is due.
#[derive(Default)]
pub(super) struct Receipts(BTreeMap<Peer, (u64, Vec<Name>)>);

impl Receipts {
    pub(super) fn owe(&mut self, around: &Around<'_>, peer: Peer, name: Name) {
        let io = &around.io;
        let may_wait =
            peer.producer().is_some() && stands_for(io.me, name, around.sampled_producers()) == 0;
        let by_ms = io.uptime_ms + if may_wait { LATE_MS } else { 0 };
        let (due_ms, names) = self.0.entry(peer).or_insert((by_ms, Vec::new()));
        *due_ms = by_ms.min(*due_ms);
        names.push(name);
    }

    /// Sends those that are due, or `all`.
    pub(super) fn send(&mut self, io: &mut Io<'_>, all: bool) {
        let due: Vec<_> =
            self.0.extract_if(.., |_, (due_ms, _)| all || io.reached(*due_ms)).collect();
        for (peer, (_, names)) in due {
            for names in names.chunks(MAX_RECEIPTS) {
                io.send(vec![peer], &Message::Mempool(Exchange::Receipts(names.to_vec())));
            }
        }
    }
}
