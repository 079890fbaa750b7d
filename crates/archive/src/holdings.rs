//! Who holds which history, and what follows for this node.
//!
//! Each node works out the ranges that it holds from its files, and tells its peers. Only producers
//! and archives count as *holders*. Their word decides what to fetch first, whether a producer that
//! lacks its share is still *rebuilding*, and when a follower may delete a segment. No time-out does.
//!
//! That word is unproven. A liar can keep a producer waiting for a segment that it lacks anyway, but
//! cannot end the wait while an honest producer has any of it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Height, Peer, Ranges};

use crate::Archive;
use crate::segments::SegmentStore;

/// The most ranges of one kind that a node tells its peers. With more, it claims its narrowest gaps
/// too, which only makes them wait longer.
const MAX_RANGES: usize = 64;

/// What a node tells its peers of the history that it holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// The heights of the blocks that it has in full.
    pub blocks: Ranges,
    /// The segments of which it has the seal, and a piece or the whole.
    pub sealed: Ranges,
    /// The segments that a final quorum of producers hold in that way, as far as it knows.
    pub shared: Ranges,
}

impl Holdings {
    /// The segments that it has in full, with their seal.
    fn wholes(&self, segment_store: &SegmentStore) -> Ranges {
        segment_store.complete_in(&self.blocks).within(&self.sealed)
    }

    /// Whether an honest node could have sent this.
    pub fn is_within_limits(&self) -> bool {
        [&self.blocks, &self.sealed, &self.shared].iter().all(|it| it.ranges().len() <= MAX_RANGES)
    }
}

/// How a node stands with the final chain's history.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// Whether it is a producer that lacks some of its share, and may yet get that from a holder.
    pub is_rebuilding: bool,
    /// The segments of which it lacks its share, but for forgotten ones. Until it has caught up it
    /// cannot know that there are none.
    pub lacking_segments: u64,
    /// Those that it lacks and that its operator has given up.
    pub forgotten_segments: u64,
    /// The segments of which some piece is not known to be held.
    pub unshared_segments: u64,
    /// The heights of the blocks that it has in full.
    pub blocks: Ranges,
    /// The heights of the segments of which it has the seal, and a piece or the whole.
    pub sealed: Ranges,
    /// The heights of the segments that a final quorum of producers are known to hold in that way.
    pub shared: Ranges,
    /// The heights of the segments that it lacks or has damaged, and that no holder can give. On a producer this is
    /// empty until every other producer has been heard. On a follower it is always empty.
    pub missing: Ranges,
    /// The heights of the segments that it lacks and that its operator has given up.
    pub forgotten: Ranges,
    /// The first block that this node or a holder has a seal of.
    pub first_sealed: Option<Height>,
    /// The first block on another producer's disk, if this node's blocks begin later.
    pub first_elsewhere: Option<Height>,
}

/// What the linked holders have said last, and a follower's upstream.
#[derive(Debug, Default)]
pub(crate) struct Holders(pub(crate) BTreeMap<Peer, Holdings>);

impl Holders {
    fn producers(&self) -> impl Iterator<Item = &Holdings> {
        self.0.iter().filter(|(peer, _)| peer.producer().is_some()).map(|(_, holdings)| holdings)
    }

    /// The segments that some holder has with their seal.
    pub(crate) fn sealed(&self) -> Ranges {
        Ranges::common_to(1, self.0.values().map(|it| &it.sealed))
    }

    /// The segments that enough holders have a piece of, or that one has whole with its seal.
    pub(crate) fn restorable(&self, segment_store: &SegmentStore) -> Ranges {
        // With fewer producers than pieces, each keeps several.
        let (code, seats) = (segment_store.code, segment_store.seating().committee.size());
        let enough = code.needed.div_ceil(code.pieces.div_ceil(seats));
        let pieces = Ranges::common_to(enough, self.0.values().map(|it| &it.sealed));
        self.0.values().fold(pieces, |all, it| all.with(&it.wholes(segment_store)))
    }

    /// The followers that claim `segment`.
    pub(crate) fn followers_with(&self, segment: u64) -> impl Iterator<Item = Peer> {
        let claimants = self.0.iter().filter(move |(_, it)| it.sealed.contains(segment));
        claimants.map(|(&peer, _)| peer).filter(|peer| peer.producer().is_none())
    }

    /// Whether some holders claim `segment`, and none has more of a stripe than it has `given`.
    pub(crate) fn have_given_all(
        &self,
        segment_store: &SegmentStore,
        segment: u64,
        given: &BTreeMap<Peer, usize>,
    ) -> bool {
        let is_done = |(peer, it): (&Peer, &Holdings)| {
            match segment_store.complete_in(&it.blocks).contains(segment) {
                // A follower that answers with pieces may be fetching the whole from below.
                true => peer.producer().is_none() && given.get(peer) == Some(&0),
                false => !it.sealed.contains(segment) || given.contains_key(peer),
            }
        };
        self.0.values().any(|it| it.sealed.contains(segment)) && self.0.iter().all(is_done)
    }

    /// The heights of the blocks that at least `least` other producers have in full.
    pub(crate) fn blocks(&self, least: usize) -> Ranges {
        Ranges::common_to(least, self.producers().map(|it| &it.blocks))
    }
}

impl Archive {
    /// Takes a peer's word on what it holds. `None` is for a peer that has gone, or is no holder.
    pub fn hear(&mut self, from: Peer, holdings: Option<&Holdings>) {
        let before = match holdings {
            Some(holdings) => self.holders.0.insert(from, holdings.clone()),
            None => self.holders.0.remove(&from),
        };
        let (before, none) = (before.unwrap_or_default().sealed, Ranges::default());
        let sealed = holdings.map_or(&none, |it| &it.sealed);
        if before != *sealed {
            let gained = sealed.clone().without(&before);
            self.scarce = std::mem::take(&mut self.scarce).without(&gained);
            // Without a holder that gave no answer, the others' answers may settle a segment.
            self.fills.hurry(&gained.with(&before.without(sealed)));
            self.is_shared_stale |= holdings.is_some();
        }
    }

    /// What to tell the peers. That includes the wholes that it can get from the followers `below` it.
    pub fn holdings(&self, below: &[Peer]) -> Holdings {
        let store = &self.store.segment_store;
        // A damaged piece may still help, so it is claimed until the operator gives its segment up.
        let useless = store.with_damaged_pieces().within(&self.forgotten);
        let (mut sealed, shared) = (store.sealed().without(&useless), store.shared());
        let below = below.iter().filter_map(|peer| self.holders.0.get(peer));
        let mut relayed = below.fold(Ranges::default(), |all, it| all.with(&it.wholes(store)));
        if store.is_producer() {
            // Its word on a seal, or on the newest blocks, is counted as a copy of its own.
            relayed = relayed
                .without(&shared)
                .without(&(self.frontier.saturating_sub(2)..=u64::MAX - 1).into());
        } else {
            sealed = sealed.with(&relayed);
        }
        let blocks = self.store.held().with(&store.heights_in(&relayed));
        let [blocks, sealed, shared] = [blocks, sealed, shared].map(|it| it.coarsened(MAX_RANGES));
        Holdings { blocks, sealed, shared }
    }

    /// Whether this node has history that the producers may need: it is an archive, was started on a
    /// backup, or had a seat. Enough producers may hold a piece, and yet all the same one.
    pub fn acts_as_archive(&self) -> bool {
        let segment_store = &self.store.segment_store;
        segment_store.is_archive
            || !segment_store.is_producer() && !segment_store.sealed().is_empty()
    }

    /// Works out again which segments enough producers hold. A follower takes its upstream's word.
    pub(crate) fn update_shared(&mut self, upstream: Option<Peer>) {
        let segment_store = &self.store.segment_store;
        match &self.signer {
            Some(signer)
                if std::mem::take(&mut self.is_shared_stale) || segment_store.take_resealed() =>
            {
                let own = segment_store.sealed();
                let all = self.holders.producers().map(|it| &it.sealed).chain([&own]);
                let shared = Ranges::common_to(signer.final_quorum(), all);
                // To claim a gap here would let a follower delete what may be the last copy.
                segment_store.set_shared(shared.ranges().rev().take(MAX_RANGES).collect());
            }
            Some(_) => return,
            None => {
                let heard = upstream.and_then(|it| self.holders.0.get(&it));
                segment_store.set_shared(heard.map(|it| it.shared.clone()).unwrap_or_default());
            }
        }
        let shared = segment_store.shared();
        let past: Ranges = shared.last().map(|last| 0..=last).into_iter().collect();
        self.thinned.extend(past.without(&shared).ranges());
    }

    /// Whether every other producer has told this one what it holds.
    fn has_heard_all(&self) -> bool {
        self.holders.producers().count() + 1 >= self.store.segment_store.seating().committee.size()
    }

    /// The final segments of which this node has neither its share nor all the blocks.
    pub(crate) fn absent(&self) -> Ranges {
        let segment_store = &self.store.segment_store;
        let last = self.frontier.checked_sub(1).filter(|_| segment_store.share().next().is_some());
        let all: Ranges = last.map(|last| 0..=last).into_iter().collect();
        all.without(&segment_store.own_shares())
            .without(&segment_store.complete_in(&self.store.log.held()))
    }

    /// The segments of which a holder has a sealed piece or the whole, unless the pieces are known to be
    /// too few, and those whose blocks the producers have between them.
    pub(crate) fn obtainable(&self) -> Ranges {
        let blocks = self.holders.blocks(1).with(&self.store.held());
        self.holders
            .sealed()
            .without(&self.scarce)
            .with(&self.store.segment_store.complete_in(&blocks))
    }

    /// Those of the `absent` segments that every producer has said that it cannot give.
    fn missing(&self, absent: &Ranges) -> Ranges {
        let segment_store = &self.store.segment_store;
        match segment_store.is_producer() && self.has_heard_all() && !absent.is_empty() {
            true => absent.clone().without(&self.obtainable()),
            false => Ranges::default(),
        }
    }

    /// Whether this is a producer that lacks some of its share, and may yet get it.
    pub fn is_rebuilding(&self) -> bool {
        self.is_rebuilding_without(0)
    }

    /// The same, but the newest blocks must also have more than one copy once so many `leavers` are gone.
    pub fn is_rebuilding_without(&self, leavers: usize) -> bool {
        let segment_store = &self.store.segment_store;
        if !segment_store.is_producer() {
            return false;
        }
        let absent = self.absent().without(&self.forgotten);
        let mut awaited = absent.clone().without(&self.missing(&absent));
        awaited.set(self.frontier, self.has_skipped() && !segment_store.is_alone());
        // The newest blocks can be fetched only once their segment is sealed. They are safe meanwhile
        // if as many other producers have them as make a seal, and more than one.
        let is_safe = |segment: u64| {
            let first = *segment_store.heights_of(segment).start();
            segment + 1 >= self.frontier
                && self.holders.blocks(segment_store.seal_quorum().max(2 + leavers)).contains(first)
        };
        !awaited.iter().all(is_safe)
    }

    /// Whether a state sync has skipped some blocks of the segment that is not complete yet.
    fn has_skipped(&self) -> bool {
        self.store.log.heights().start().0
            > *self.store.segment_store.heights_of(self.frontier).start()
    }

    /// How this node stands, given whether it has `caught_up` with the chain.
    pub fn report(&self, caught_up: bool) -> Report {
        let (segment_store, absent) = (&self.store.segment_store, self.absent());
        let forgotten = absent.clone().within(&self.forgotten);
        let ruined = segment_store.with_damaged_pieces().within(&self.scarce);
        let may_lack_more =
            (self.has_skipped() || !caught_up) && segment_store.share().next().is_some();
        let lacking = self
            .upkeep
            .lacking()
            .with(&self.fills.segments)
            .with(&absent)
            .without(&forgotten)
            .count();
        let (blocks, sealed) = (self.store.held(), segment_store.sealed());
        let first_sealed = self.holders.0.values().map(|it| &it.sealed).chain([&sealed]);
        let first_sealed = first_sealed.filter_map(Ranges::first).min();
        let first_elsewhere = self.holders.producers().filter_map(|it| it.blocks.first()).min();
        Report {
            is_rebuilding: self.is_rebuilding(),
            lacking_segments: lacking + u64::from(may_lack_more),
            forgotten_segments: forgotten.count(),
            unshared_segments: self.sharing.count() as u64,
            missing: segment_store
                .heights_in(&self.missing(&absent.with(&ruined).without(&self.forgotten))),
            forgotten: segment_store.heights_in(&forgotten),
            sealed: segment_store.heights_in(&sealed),
            shared: segment_store.heights_in(&segment_store.shared()),
            first_sealed: first_sealed
                .filter(|&it| it < self.frontier)
                .map(|it| Height(*segment_store.heights_of(it).start())),
            first_elsewhere: first_elsewhere
                .filter(|&it| blocks.first().is_none_or(|own| it < own))
                .map(Height),
            blocks,
        }
    }
}
