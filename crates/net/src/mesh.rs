//! Keeping a producer linked to every other.
//!
//! While any producer is missing, it dials that one's latest known address, and each seed that has
//! not led to a producer it has. Both ends dial, so one of them being reachable is enough, and a
//! producer that starts or moves is linked at once, however long the others have come to wait.
//! On an old or empty disk it cannot tell who is missing, so it dials those seeds in any case.
//!
//! Handshakes that share too little processor time all run out of time together, and would do so again
//! at every try. So endpoints whose last handshake was *slow* are dialled only a few at a time. Only a
//! peer that has greeted can be slow, so dead ones keep nobody waiting. No other dial ever waits.
//!
//! Followers keep the producers' addresses too, and pass them to whoever dials them. So any node will
//! do as a producer's seed, also one that has given up its seat.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use marrowgate_disk::replace_file;
use marrowgate_types::{Address, encode};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::addresses::{Record, read_records};
use super::handshake::{Caller, DialOutcome};
use super::link::{Content, Link};
use super::{LANES, Transport};
use crate::Endpoint;

const TICK: Duration = Duration::from_millis(100);
const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// After this long without a dial, an endpoint's back-off starts afresh.
const BACKOFF_RESET: Duration = Duration::from_secs(10);
/// The most dials of slow endpoints that are under way at once.
pub(super) const MAX_SLOW_DIALS: usize = 8;
const ADDRESS_LANE: usize = LANES - 1;

/// The dials of one endpoint. A link that is made and soon lost counts like a failure.
struct Backoff {
    wait: Duration,
    /// `None` while a dial is under way.
    due: Option<Instant>,
    /// Whether the last handshake was slow.
    is_slow: bool,
}

impl Backoff {
    fn dial_ended(&mut self, was_slow: bool) {
        self.is_slow = was_slow;
        if was_slow {
            self.wait = LONGEST_WAIT;
        }
        // Spread out, so that producers that lost each other at once do not dial in step.
        let share = 0.5 + f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX) / 2.0;
        self.due = Some(Instant::now() + self.wait.mul_f64(share));
        self.wait = LONGEST_WAIT.min(self.wait * 2);
    }
}

/// Those of the `wanted` endpoints that are to be dialled now. They then count as under way.
fn take_due(
    backoffs: &mut BTreeMap<String, Backoff>,
    wanted: &BTreeSet<String>,
    now: Instant,
) -> Vec<String> {
    backoffs.retain(|endpoint, backoff| {
        wanted.contains(endpoint) || backoff.due.is_none_or(|due| now < due + BACKOFF_RESET)
    });
    for endpoint in wanted {
        let fresh = Backoff { wait: FIRST_WAIT, due: Some(now), is_slow: false };
        backoffs.entry(endpoint.clone()).or_insert(fresh);
    }
    let under_way = backoffs.values().filter(|it| it.is_slow && it.due.is_none()).count();
    let (mut slow, others): (Vec<_>, Vec<_>) = (backoffs.iter_mut())
        .filter(|(endpoint, it)| it.due.is_some_and(|due| due <= now) && wanted.contains(*endpoint))
        .partition(|(_, backoff)| backoff.is_slow);
    slow.sort_by_key(|(_, backoff)| backoff.due);
    slow.truncate(MAX_SLOW_DIALS - under_way);
    let begin = |(endpoint, backoff): (&String, &mut Backoff)| {
        backoff.due = None;
        endpoint.clone()
    };
    others.into_iter().chain(slow).map(begin).collect()
}

impl Transport {
    /// Runs for as long as the node does. `file` keeps the addresses from one start to the next.
    pub async fn maintain_mesh(self: Arc<Self>, seeds: Vec<Endpoint>, file: PathBuf) {
        self.load_addresses(&file);
        tokio::join!(self.dial_missing(seeds), self.gossip_addresses(file));
    }

    /// Reports whether the chain may have producers that this node's disk does not know of.
    pub fn set_old_disk(&self, is_old: bool) {
        self.has_old_disk.store(is_old, Relaxed);
    }

    async fn dial_missing(self: &Arc<Self>, seeds: Vec<Endpoint>) {
        let mut seeds: BTreeMap<_, _> = seeds.iter().map(|seed| (seed.to_string(), None)).collect();
        let mut backoffs: BTreeMap<String, Backoff> = BTreeMap::new();
        let mut dials = JoinSet::<(String, DialOutcome)>::new();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let now = tokio::select! {
                _ = ticks.tick() => Instant::now(),
                Some(Ok((endpoint, DialOutcome { found, was_slow }))) = dials.join_next() => {
                    seeds.entry(endpoint.clone()).and_modify(|key| *key = found.or(*key));
                    backoffs.entry(endpoint).and_modify(|backoff| backoff.dial_ended(was_slow));
                    continue;
                }
            };
            for endpoint in take_due(&mut backoffs, &self.wanted(&seeds), now) {
                let transport = self.clone();
                dials.spawn(async move {
                    let outcome = transport.make_link(&endpoint, Caller::Mesh).await;
                    (endpoint, outcome)
                });
            }
        }
    }

    /// The endpoints that may lead to a missing producer. `seeds` has who last answered at each.
    fn wanted(&self, seeds: &BTreeMap<String, Option<Address>>) -> BTreeSet<String> {
        let links = self.links.lock();
        let others = self.producers().filter(|key| *key != self.greeting.key);
        let (linked, missing): (Vec<_>, Vec<_>) = others.partition(|key| links.contains_key(key));
        drop(links);
        let has_all = missing.is_empty() && !self.has_old_disk.load(Relaxed);
        if has_all || !self.is_producer(self.greeting.key) {
            return BTreeSet::new();
        }
        let book = self.addresses.lock();
        let known = missing.iter().filter_map(|&key| book.endpoint_of(key));
        let may_help = |key| missing.contains(&key) || !self.is_producer(key);
        // A producer that dialled first has said where it listens, which saves a handshake to find out.
        let reached: BTreeSet<_> = linked.iter().filter_map(|&key| book.endpoint_of(key)).collect();
        let seeds = (seeds.iter())
            .filter(|(seed, key)| key.map_or_else(|| !reached.contains(seed.as_str()), may_help));
        known.chain(seeds.map(|(seed, _)| seed.as_str())).map(str::to_owned).collect()
    }

    async fn gossip_addresses(&self, file: PathBuf) {
        let mut reported = Vec::new();
        loop {
            tokio::time::sleep(GOSSIP_INTERVAL).await;
            self.drop_unadmitted();
            let leavers = self.admitted_leavers();
            for key in leavers.iter().filter(|key| !reported.contains(*key)) {
                tracing::warn!(
                    %key,
                    "a former producer is listed in peers.admit, and can still copy the chain. Unless it is to \
                     follow, take it off that list and start this node again"
                );
            }
            reported = leavers;
            let news = self.addresses.lock().take_news();
            if news.is_empty() {
                continue;
            }
            let known = self.addresses.lock().others();
            self.handler.addresses_changed(known);
            let frame = Bytes::from(encode(&news));
            let hearers: Vec<_> = (self.links.lock().iter())
                .filter(|&(&peer, link)| self.tells_addresses(self.greeting.key, peer, link))
                .map(|(&peer, _)| peer)
                .collect();
            for peer in hearers {
                self.send_content(peer, ADDRESS_LANE, Content::Addresses, &frame);
            }
            let text = serde_json::to_string_pretty(&self.addresses.lock().all());
            let (path, text) = (file.clone(), text.expect("records are JSON"));
            let save = move || replace_file(&path, text.as_bytes());
            if let Ok(Err(error)) = spawn_blocking(save).await {
                let file = file.display();
                tracing::warn!("the producers' addresses were not saved in {file}: {error}");
            }
        }
    }

    /// The file only saves asking the seeds, so a missing or damaged one is passed over.
    fn load_addresses(&self, file: &Path) {
        let records = read_records(file);
        if let Err(error) = records.and_then(|records| self.addresses.lock().learn(records)) {
            tracing::debug!("no saved addresses: {error}");
        }
    }

    /// Whether addresses go from one end of a link to the other. None come from a stranger who dials.
    fn tells_addresses(&self, from: Address, to: Address, link: &Link) -> bool {
        link.link_id.dialler == to || self.is_producer(from)
    }

    /// Tells a newly linked peer where the producers are.
    pub(super) fn send_addresses(&self, peer: Address, link: &Link) {
        let records = self.addresses.lock().all();
        if self.tells_addresses(self.greeting.key, peer, link) && !records.is_empty() {
            link.send(ADDRESS_LANE, Content::Addresses, encode(&records).into());
        }
    }

    pub(super) fn take_addresses(&self, peer: Address, frame: &[u8]) -> io::Result<()> {
        // It may have seen a handover that this node has not, and sends them again on the next link.
        let may_tell = |link: &Link| self.tells_addresses(peer, self.greeting.key, link);
        if !self.links.lock().get(&peer).is_some_and(may_tell) {
            return Ok(());
        }
        let records: Vec<Record> = borsh::from_slice(frame)?;
        self.addresses.lock().learn(records)
    }
}
