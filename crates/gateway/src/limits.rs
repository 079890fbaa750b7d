//! What one party may use: so many requests a second, so many at once, and so many connections.
//!
//! A member who has a pass counts by their key, so that those who share an address do not share a limit,
//! and a thief cannot use up the limit of the key that objects to theirs. Anyone else counts by address.
//! The counts are in tables of a fixed size, by a secret hash. Two parties seldom share a row, and nobody
//! can choose to.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use marrowgate_types::Address;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::reply::{Refusal, Reply};

const ROWS: usize = 1 << 20;
/// A party that has been quiet may make this long's requests at once.
const BURST: Duration = Duration::from_secs(10);
/// An address may make this many times the requests of a key.
const KEYS_PER_ADDRESS: u64 = 4;
const MAX_CONNECTIONS: u32 = 256;
/// A party's reads that may be at the nodes at once. A read can demand a block that keeps it there for a
/// second, so the rate alone would let a few keys fill a [lane](crate::nodes::Lane).
const TURNS: usize = 16;
const TURN_ROWS: usize = 1 << 16;
const TURN_TIME: Duration = Duration::from_secs(5);
/// The row of a connection that counts against nobody.
const NOBODY: usize = usize::MAX;

/// Where a client is. One subscriber has all the addresses of an IPv6 network of 64 bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Network(IpAddr);

impl Network {
    pub(crate) fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(it) => IpAddr::V6((it.to_bits() >> 64 << 64).into()),
            v4 => v4,
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Party {
    /// Requests without a pass.
    Network(Network),
    Key(Address),
    /// Passes that have failed.
    Failures(Network),
    /// Those among them that name one key. That keeps one program from using up its neighbours' limit.
    FailuresOf(Network, Address),
}

pub(crate) struct Limits {
    hasher: RandomState,
    began: Instant,
    request_ns: u64,
    /// When each party's requests so far will have been paid for, at its rate.
    paid_until_ns: Box<[AtomicU64]>,
    connections: Arc<[AtomicU32]>,
    turns: Box<[Semaphore]>,
}

/// One connection's count against a party.
pub(crate) struct Seat {
    connections: Arc<[AtomicU32]>,
    row: AtomicUsize,
}

impl Seat {
    fn leave_for(&self, row: usize) {
        if let Some(count) = self.connections.get(self.row.swap(row, Relaxed)) {
            count.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave_for(NOBODY);
    }
}

impl Limits {
    pub(crate) fn new(rate: NonZeroU32) -> Self {
        Self {
            hasher: RandomState::new(),
            began: Instant::now(),
            request_ns: 1_000_000_000 / u64::from(rate.get()),
            paid_until_ns: (0..ROWS).map(|_| AtomicU64::default()).collect(),
            connections: (0..ROWS).map(|_| AtomicU32::default()).collect(),
            turns: (0..TURN_ROWS).map(|_| Semaphore::new(TURNS)).collect(),
        }
    }

    fn row(&self, party: Party) -> usize {
        self.hasher.hash_one(party) as usize % ROWS
    }

    fn now_ns(&self) -> u64 {
        self.began.elapsed().as_nanos() as u64
    }

    /// Counts `requests`, unless the party is past its limit already.
    pub(crate) fn spend(&self, party: Party, requests: u32) -> Reply<()> {
        let owed = self.paid_until_ns[self.row(party)].load(Relaxed).saturating_sub(self.now_ns());
        match Duration::from_nanos(owed).checked_sub(BURST) {
            Some(pause) => Err(Refusal::busy("you have made too many requests", pause)),
            None => {
                self.charge(party, requests);
                Ok(())
            }
        }
    }

    /// Counts `requests` that have been let in, even past the limit.
    pub(crate) fn charge(&self, party: Party, requests: u32) {
        let share = if matches!(party, Party::Network(_) | Party::Failures(_)) {
            KEYS_PER_ADDRESS
        } else {
            1
        };
        let (now, cost) = (self.now_ns(), u64::from(requests) * self.request_ns / share);
        self.paid_until_ns[self.row(party)].update(Relaxed, Relaxed, |it| it.max(now) + cost);
    }

    /// Waits until fewer of the party's reads are under way.
    pub(crate) async fn turn(&self, party: Party) -> Reply<SemaphorePermit<'_>> {
        let turn = timeout(TURN_TIME, self.turns[self.row(party) % TURN_ROWS].acquire()).await;
        let late = || Refusal::busy("you have too many requests under way", Duration::ZERO);
        turn.ok().and_then(Result::ok).ok_or_else(late)
    }

    /// A seat for a new connection, which counts against nobody if it is a proxy's.
    pub(crate) fn seat(&self, party: Option<Party>) -> Option<Seat> {
        let row = party.map_or(Some(NOBODY), |party| self.take(self.row(party)))?;
        Some(Seat { connections: self.connections.clone(), row: row.into() })
    }

    /// Has a connection count against the key that now uses it.
    pub(crate) fn reseat(&self, seat: &Seat, party: Party) -> Reply<()> {
        let row = self.row(party);
        if ![NOBODY, row].contains(&seat.row.load(Relaxed)) {
            let full = || Refusal::busy("you have too many connections", Duration::from_secs(1));
            seat.leave_for(self.take(row).ok_or_else(full)?);
        }
        Ok(())
    }

    fn take(&self, row: usize) -> Option<usize> {
        let more = |count| (count < MAX_CONNECTIONS).then_some(count + 1);
        self.connections[row].try_update(Relaxed, Relaxed, more).ok().map(|_| row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(address: &str) -> Party {
        Party::Network(Network::of(address.parse().unwrap()))
    }

    #[test]
    fn a_party_gets_its_burst_and_no_more_while_others_are_served() {
        let limits = Limits::new(NonZeroU32::MIN);
        let served = |party| (0..100).filter(|_| limits.spend(party, 1).is_ok()).count();
        assert_eq!([1, 2].map(|key| served(Party::Key(Address([key; 32])))), [11; 2]);
        assert_eq!(served(at("2001:db8::1")), 41);
        assert_eq!(served(at("2001:db8::2")), 0);
        assert_eq!([at("192.0.2.1"), at("::ffff:192.0.2.1")].map(served), [41, 0]);
    }

    #[test]
    fn a_connection_counts_against_its_address_until_it_has_shown_a_key() {
        let (limits, from) = (Limits::new(NonZeroU32::MIN), Some(at("192.0.2.1")));
        let key = Party::Key(Address([1; 32]));
        let fill = || Vec::from_iter(std::iter::from_fn(|| limits.seat(from)));
        let members = fill();
        assert_eq!(members.len(), MAX_CONNECTIONS as usize);
        members.iter().for_each(|seat| limits.reseat(seat, key).unwrap());
        let more = fill();
        assert_eq!(more.len(), MAX_CONNECTIONS as usize);
        assert!(limits.reseat(&more[0], key).is_err());
        drop(members);
        assert!(limits.reseat(&more[0], key).is_ok());
    }
}
