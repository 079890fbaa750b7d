//! The states that this node keeps because peers are fetching them.
//!
//! A *lease* holds a state on disk after its checkpoint has been replaced, until nobody has asked
//! for it for [`IDLE_MS`]. Each may cost as much disk as the state, so there are few, and none
//! outlasts the room for it.
//!
//! Busy nodes checkpoint at heights of their own, so few may have the very state that a peer fetches.
//! The others lease it one of theirs as a *stand-in*, which shares nearly every chunk with it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use marrowgate_state::{Hold, Store};
use marrowgate_store::Checkpoint;
use marrowgate_types::{Certificate, Hash, Height};

use crate::Peer;

const MAX_LEASES: usize = 3;
/// Long enough for the peer to restart.
const IDLE_MS: u64 = 60_000;
/// A lease of this age gives way to anyone, so that strangers cannot hold them all for ever.
const SURE_MS: u64 = 3_600_000;
/// No lease lasts longer. A peer that is not done by then turns to a later state, and keeps its chunks.
const LONGEST_MS: u64 = 24 * SURE_MS;

#[derive(Debug)]
pub(crate) struct Lease {
    pub(crate) certificate: Arc<Certificate>,
    /// The state's size, once somebody has asked.
    pub(crate) bytes: Arc<OnceLock<u64>>,
    hold: Hold,
    since_ms: u64,
    /// Who is fetching it. A peer holds one lease at most.
    holders: BTreeMap<Peer, Holder>,
}

#[derive(Debug)]
struct Holder {
    /// The state that it asked for, which is another if the lease is a stand-in.
    root: Hash,
    asked_ms: u64,
}

/// The oldest first.
#[derive(Debug, Default)]
pub(crate) struct Leases(Vec<Lease>);

impl Leases {
    /// Keeps the state `root` for `peer`, if it is leased or is one of `finals`, and there is room.
    pub(crate) fn keep(
        &mut self,
        peer: Peer,
        root: Hash,
        (store, finals): (&Store, &[Checkpoint]),
        now_ms: u64,
    ) -> Option<&Lease> {
        let is_wanted = |lease: &Lease| lease.certificate.block.state_root == root;
        let new = match self.0.iter().any(is_wanted) {
            true => None,
            false => {
                let checkpoint = finals.iter().find(|it| it.block.state_root == root)?;
                Some((checkpoint.certificate.clone()?, Hold::new(store.open(root)?)))
            }
        };
        self.0.retain_mut(|lease| {
            lease.holders.remove(&peer);
            is_wanted(lease) || !lease.holders.is_empty()
        });
        if let Some((certificate, hold)) = new {
            if self.0.len() >= MAX_LEASES {
                let gives_way = |it: &Lease| {
                    let for_producer = it.holders.keys().any(|it| it.producer().is_some());
                    peer.producer().is_some() && !for_producer || it.since_ms + SURE_MS <= now_ms
                };
                self.0.remove(self.0.iter().position(gives_way)?);
            }
            let (bytes, holders) = Default::default();
            self.0.push(Lease { certificate, bytes, hold, since_ms: now_ms, holders });
        }
        let lease = self.0.iter_mut().find(|lease| is_wanted(lease))?;
        lease.holders.insert(peer, Holder { root, asked_ms: now_ms });
        Some(lease)
    }

    /// Keeps a stand-in for the state `root`, if there is room. It is the earliest on disk, since a
    /// peer asks only nodes that have reached its state.
    pub(crate) fn keep_stand_in(
        &mut self,
        peer: Peer,
        root: Hash,
        on_disk @ (_, finals): (&Store, &[Checkpoint]),
        now_ms: u64,
    ) -> Option<()> {
        let present = self.held_by(peer).filter(|lease| lease.holders[&peer].root == root);
        let earliest = finals.iter().find_map(|it| it.certificate.as_ref());
        let own = present.map(|lease| &lease.certificate).or(earliest)?.block.state_root;
        self.keep(peer, own, on_disk, now_ms)?;
        self.0.iter_mut().find_map(|lease| lease.holders.get_mut(&peer))?.root = root;
        Some(())
    }

    pub(crate) fn held_by(&self, peer: Peer) -> Option<&Lease> {
        self.0.iter().find(|lease| lease.holders.contains_key(&peer))
    }

    /// The root of the latest state that is leased.
    pub(crate) fn newest(&self) -> Option<Hash> {
        let blocks = self.0.iter().map(|lease| lease.certificate.block);
        Some(blocks.max_by_key(|block| block.height)?.state_root)
    }

    /// The height of the earliest. Its holders will need every block after it.
    pub(crate) fn lowest(&self) -> Option<Height> {
        self.0.iter().map(|lease| lease.certificate.block.height).min()
    }

    pub(crate) fn expire(&mut self, now_ms: u64) {
        self.0.retain_mut(|lease| {
            lease.holders.retain(|_, holder| now_ms < holder.asked_ms + IDLE_MS);
            !lease.holders.is_empty()
                && now_ms < lease.since_ms + LONGEST_MS
                && lease.hold.is_affordable()
        });
    }
}
