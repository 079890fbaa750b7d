//! Whom a follower asks for a place next, and how soon.
//!
//! It starts at a seed. A node that is full names others, and the latest names are tried first, which
//! is a random walk down the tree.

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Around;
use crate::limits::heartbeat_ms;
use crate::{Endpoint, Place};

/// The most endpoints that are remembered for trying.
const MAX_LEADS: usize = 64;
/// Beside its own seeds, which may all move, a follower keeps this many that its upstreams have named.
const MORE_SEEDS: usize = 4;
/// Referrals can go round in a circle of full nodes, so the seeds get another turn after this many.
const WALK_STEPS: u32 = 16;
/// The next lead is tried when a dial or a request for a place has taken this long.
const PATIENCE_MS: u64 = 1_000;
/// After this many attempts in a row that met no node with blocks, the chain itself has probably
/// stopped, and handshakes would only burden producers that are trying to recover. The pause then
/// doubles with each attempt, up to so many heartbeats.
const HASTY_FAILURES: u32 = 8;
pub(crate) const LONGEST_PAUSE_BEATS: u32 = 8;
/// The search for a spare slows down to this pace while it fails, and to the second for the first so
/// many attempts of a follower that has too few.
const SLOWEST_SEARCH_MS: u64 = 30_000;
const SLOWEST_NEEDY_SEARCH_MS: u64 = 1_000;
const NEEDY_FAILURES: u32 = 64;

/// What a follower lacks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Need {
    #[default]
    Upstream,
    /// It has too few spares to be safe.
    Spares,
    /// It has enough, and would like more.
    MoreSpares,
    Nothing,
}

/// The attempts that have failed in a row, from which every pause and time-out follows.
#[derive(Default)]
pub(super) struct Backoff {
    failures: u32,
}

impl Backoff {
    /// How long an attempt may take. On a slow network a fixed limit would fail every one.
    pub(super) fn patience_ms(&self) -> u64 {
        PATIENCE_MS * u64::from(1 + self.failures.min(16) / 4)
    }

    /// Whether so many have failed that the chain has probably stopped.
    pub(super) fn suspects_halt(&self) -> bool {
        self.failures >= HASTY_FAILURES
    }

    /// Counts a failure, and gives the pause before the next attempt, which is at least `least_ms`.
    /// It has jitter, so that many followers do not move in step.
    pub(super) fn fail(&mut self, around: &mut Around<'_>, need: Need, least_ms: u64) -> u64 {
        self.failures = self.failures.saturating_add(1);
        let beat_ms = heartbeat_ms(around.io.params);
        let slowing_ms = beat_ms << (self.failures / 4).min(8);
        let pause_ms = match need {
            Need::Upstream => (self.failures.checked_sub(HASTY_FAILURES))
                .map_or(0, |excess| beat_ms << excess.min(LONGEST_PAUSE_BEATS.ilog2())),
            // Where there are too few places, those without one must not go on asking so often.
            Need::Spares if self.failures < NEEDY_FAILURES => {
                slowing_ms.min(SLOWEST_NEEDY_SEARCH_MS)
            }
            _ => slowing_ms.min(SLOWEST_SEARCH_MS),
        };
        let pause_ms = pause_ms.max(least_ms);
        around.random.random_range(pause_ms / 2..=pause_ms)
    }
}

#[derive(Default)]
pub(super) struct Leads {
    /// The most promising first.
    endpoints: VecDeque<Endpoint>,
    /// What the last upstreams named, without which a follower would die with its only seed.
    more_seeds: Vec<Endpoint>,
    /// The refusals since the seeds last had their turn.
    steps: u32,
}

impl Leads {
    pub(super) fn next(&mut self, around: &mut Around<'_>) -> Option<Endpoint> {
        if self.endpoints.is_empty() {
            self.start_again(around);
        }
        let used = around.peers.endpoints(|_, link| link.gets != Place::None);
        self.endpoints.retain(|lead| !used.contains(lead));
        self.endpoints.pop_front()
    }

    /// The next lead and every seed. Producers that are being restored wait only two turns for a
    /// follower's chain, and any one of the seeds may be the only one that asks for it.
    ///
    /// One that `is_stranded` with transactions tries every producer too, since any may be the last.
    pub(super) fn sweep(
        &mut self,
        around: &mut Around<'_>,
        is_stranded: bool,
    ) -> BTreeSet<Endpoint> {
        let next = self.next(around);
        let mut leads = self.unlinked_seeds(around);
        if is_stranded {
            let linked = around.peers.endpoints(|_, _| true);
            leads
                .extend(around.config.remembered.iter().filter(|it| !linked.contains(it)).cloned());
        }
        leads.into_iter().chain(next).collect()
    }

    /// The seeds that it has no link to. A few remembered producers count too, since all the others may be down.
    fn unlinked_seeds(&self, around: &mut Around<'_>) -> BTreeSet<Endpoint> {
        let remembered = around.config.remembered.sample(around.random, MORE_SEEDS);
        let seeds = around.config.seeds.iter().chain(&self.more_seeds).chain(remembered);
        let linked = around.peers.endpoints(|_, _| true);
        seeds.filter(|seed| !linked.contains(seed)).cloned().collect()
    }

    /// Counts a step that found no upstream, and says whether that ends a walk.
    pub(super) fn step(&mut self, around: &mut Around<'_>) -> bool {
        self.steps += 1;
        let ended = self.endpoints.is_empty() || self.steps >= WALK_STEPS;
        if ended {
            self.start_again(around);
        }
        ended
    }

    /// What an upstream named comes first once that upstream is gone, since a seed may be the very
    /// node that was left.
    fn start_again(&mut self, around: &mut Around<'_>) {
        let (mut seeds, more) = (around.config.seeds.clone(), self.more_seeds.clone());
        seeds.shuffle(around.random);
        let is_fed = around.peers.upstream().is_some();
        self.endpoints.extend(if is_fed { [seeds, more] } else { [more, seeds] }.concat());
        self.endpoints.truncate(MAX_LEADS);
        self.steps = 0;
    }

    /// Takes the names that a node gave in place of a place.
    pub(super) fn refer(&mut self, around: &Around<'_>, referrals: Vec<Endpoint>) {
        for endpoint in referrals {
            self.endpoints.retain(|lead| *lead != endpoint);
            if Some(&endpoint) != around.config.advertise.as_ref() {
                self.endpoints.push_front(endpoint);
            }
        }
        self.endpoints.truncate(MAX_LEADS);
    }

    /// Takes the names that an upstream gave.
    pub(super) fn add_seeds(&mut self, around: &Around<'_>, referrals: &[Endpoint]) {
        let (seeds, own) = (&around.config.seeds, around.config.advertise.as_ref());
        let older = std::mem::take(&mut self.more_seeds);
        for endpoint in referrals.iter().chain(&older) {
            let known = seeds.contains(endpoint) || self.more_seeds.contains(endpoint);
            if !known && self.more_seeds.len() < MORE_SEEDS && Some(endpoint) != own {
                self.more_seeds.push(endpoint.clone());
            }
        }
        self.steps = 0;
    }
}
