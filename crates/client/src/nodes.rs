//! Which of a client's nodes is in use, and moving to another when it fails.
//!
//! A payment finds its node [by itself](crate::turns). While any other request or a stream is open, one task asks the node in use for its health. When that or
//! a request goes badly, the others are asked all at once, and the client moves to the first that
//! is better. A move costs repeating what was under way, on new connections.
//!
//! A crowd of submissions has places and connections of its own. Otherwise a question would wait behind
//! it, or meet a lost packet on a new connection, which takes a second, and a busy client would move.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use marrowgate_api::limits::SUSPECT_AGE_MS;
use marrowgate_api::{ErrorCode, Problem, header};
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::acknowledged::Acknowledged;
use crate::endpoint::Endpoint;
use crate::pass::Passes;
use crate::seen::{Seen, number};
use crate::submit::{Abroad, Uplink};

/// Together these notice a silent node within a second, if it is near.
const PROBE_GAP: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const LONGEST_SEARCH_GAP: Duration = Duration::from_secs(1);
/// A new connection with TLS takes this many round trips, which a far node is given besides.
const PROBE_TRIPS: u32 = 3;
/// A node whose distance is not known yet gets this long, if no other answers.
const LONGEST_PROBE: Duration = Duration::from_secs(4);
/// More requests wait in the client. Otherwise each would open a connection to a node that is
/// already late. This many carry 18,000 a second over a round trip of 110 ms.
const MAX_REQUESTS: usize = 2_048;
/// More submissions than this at once are a crowd.
const FEW_SUBMISSIONS: usize = 4;
/// A node that is too busy for a submission is spared others for this long. Refusing each of thousands
/// would cost it nearly as much as taking them, and they would queue here meanwhile.
const SPARING: Duration = Duration::from_millis(50);

/// How fit a node is for use, worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fitness {
    Silent,
    /// It answers, and says that it is not healthy.
    Unwell,
    /// It has had no word of the chain for longer than usual.
    Suspect,
    Well,
}

impl Fitness {
    /// What the headers of a successful reply show.
    pub(crate) fn of(headers: &HeaderMap) -> Self {
        match number(headers, header::AGE_MS) {
            _ if headers.contains_key(header::STALE) => Self::Unwell,
            Some(SUSPECT_AGE_MS..) => Self::Suspect,
            _ => Self::Well,
        }
    }

    /// What a failure shows. A gateway that limits the rate of requests says nothing against its node.
    pub(crate) fn of_error(error: &Error) -> Self {
        match (error, error.code()) {
            (_, Some(ErrorCode::NotReady)) => Self::Unwell,
            (Error::Gateway { status: 429, .. }, _) | (_, Some(_)) => Self::Well,
            _ => Self::Silent,
        }
    }
}

/// Keeps the node in use under watch while it lives.
pub(crate) type Vigil = Option<Arc<AbortOnDropHandle<()>>>;

/// What all clones of a client share.
#[derive(Debug)]
pub(crate) struct Nodes {
    pub(crate) http: reqwest::Client,
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) seen: Seen,
    pub(crate) abroad: Mutex<Abroad>,
    pub(crate) acknowledged: Mutex<Acknowledged>,
    pub(crate) uplink: Mutex<Uplink>,
    pub(crate) passes: Passes,
    crowd_http: reqwest::Client,
    /// Places for submissions and for other requests. Streams, held requests and questions of health
    /// need none.
    submissions: Semaphore,
    reads: Semaphore,
    /// The node that last refused a submission as busy, when it did, and its words.
    busy: Mutex<Option<(usize, Instant, Problem)>>,
    /// The least time in which each node has told its health, if it ever has.
    distances: Mutex<Vec<Option<Duration>>>,
    chosen: watch::Sender<usize>,
    vigil: Mutex<Weak<AbortOnDropHandle<()>>>,
    /// When the searches for a better node began to fail, and when the last one did. It is held
    /// during a search.
    searched: tokio::sync::Mutex<Option<(Instant, Instant)>>,
}

impl Nodes {
    pub(crate) fn new([http, crowd_http]: [reqwest::Client; 2], endpoints: Vec<Endpoint>) -> Self {
        let (busy, chosen, vigil, searched) = Default::default();
        Self {
            http,
            distances: Mutex::new(vec![None; endpoints.len()]),
            endpoints,
            seen: Seen::new(),
            abroad: Mutex::default(),
            acknowledged: Mutex::default(),
            uplink: Mutex::default(),
            passes: Passes::default(),
            crowd_http,
            submissions: Semaphore::new(MAX_REQUESTS),
            reads: Semaphore::new(MAX_REQUESTS),
            busy,
            chosen,
            vigil,
            searched,
        }
    }

    /// The position of the node in use.
    pub(crate) fn chosen(&self) -> usize {
        *self.chosen.borrow()
    }

    /// Waits for a place for a request, and gives it with the connections to use.
    pub(crate) async fn place(
        &self,
        submits: bool,
    ) -> (Option<SemaphorePermit<'_>>, &reqwest::Client) {
        let places = if submits { &self.submissions } else { &self.reads };
        let place = places.acquire().await.expect("it is never closed");
        let is_crowd = submits && places.available_permits() + FEW_SUBMISSIONS < MAX_REQUESTS;
        (Some(place), if is_crowd { &self.crowd_http } else { &self.http })
    }

    pub(crate) fn note_refusal(&self, node: usize, problem: &Problem) {
        if problem.code == ErrorCode::Busy {
            *self.busy.lock() = Some((node, Instant::now(), problem.clone()));
        }
    }

    /// The answer that a submission to `node` gets here, if that node has only just been too busy.
    pub(crate) fn standing_refusal(&self, node: usize) -> Option<Problem> {
        let busy = self.busy.lock();
        let (.., problem) =
            busy.as_ref().filter(|(it, at, _)| *it == node && at.elapsed() < SPARING)?;
        Some(problem.clone())
    }

    /// Returns once the node in use is another than `node`.
    pub(crate) async fn left(&self, node: usize) {
        let _ = self.chosen.subscribe().wait_for(|&chosen| chosen != node).await;
    }

    pub(crate) fn vigil(self: &Arc<Self>) -> Vigil {
        if self.endpoints.len() == 1 {
            return None;
        }
        let mut vigil = self.vigil.lock();
        vigil.upgrade().or_else(|| {
            let task = Arc::new(AbortOnDropHandle::new(tokio::spawn(self.clone().keep_watch())));
            *vigil = Arc::downgrade(&task);
            Some(task)
        })
    }

    async fn keep_watch(self: Arc<Self>) {
        loop {
            sleep(PROBE_GAP).await;
            let node = self.chosen();
            self.reconsider(node, self.probe(node).await).await;
        }
    }

    fn distance(&self, node: usize) -> Option<Duration> {
        self.distances.lock()[node]
    }

    /// Whether the node answers a small request at all.
    pub(crate) async fn answers(&self, node: usize) -> bool {
        self.probe(node).await > Fitness::Silent
    }

    pub(crate) async fn is_well(&self, node: usize) -> bool {
        self.probe(node).await == Fitness::Well
    }

    async fn probe(&self, node: usize) -> Fitness {
        let trips = self.distance(node).unwrap_or_default() * PROBE_TRIPS;
        self.probe_within(node, LONGEST_PROBE.min(PROBE_TIMEOUT + trips)).await
    }

    async fn probe_within(&self, node: usize, limit: Duration) -> Fitness {
        let request = self.http.get(self.endpoints[node].join("/v1/health?at=confirmed"));
        let asked = Instant::now();
        let Ok(reply) = request.timeout(limit).send().await else { return Fitness::Silent };
        let took = asked.elapsed();
        if let Some(least) = self.distances.lock().get_mut(node) {
            *least = Some(least.map_or(took, |least| least.min(took)));
        }
        let fitness = match reply.status().as_u16() {
            _ if !self.seen.is_our_chain(reply.headers()) => Fitness::Silent,
            200 => Fitness::of(reply.headers()),
            // A gateway that limits the rate of requests says nothing of its node.
            429 if node == self.chosen() && !reply.headers().contains_key(header::CHAIN) => {
                Fitness::Well
            }
            _ if reply.headers().contains_key(header::CHAIN) => Fitness::Unwell,
            _ => Fitness::Silent,
        };
        // The connection can be used again only once its reply has been read.
        let _ = reply.bytes().await;
        fitness
    }

    pub(crate) async fn choose(&self, node: usize) {
        let _searching = self.searched.lock().await;
        self.chosen.send_replace(node);
    }

    /// Moves `to` a node that has served a request, unless the client has left the other already.
    pub(crate) fn follow(&self, from: usize, to: usize) {
        self.chosen.send_if_modified(|it| *it == from && std::mem::replace(it, to) != to);
    }

    pub(crate) async fn return_to_first(&self) {
        if self.chosen() != 0 && self.probe(0).await == Fitness::Well {
            self.choose(0).await;
        }
    }

    /// The first to answer of `own` and the nodes that have never done so, and which may be far.
    async fn first_from_afar(&self, own: usize) -> Option<(Fitness, usize)> {
        let unheard =
            (0..self.endpoints.len()).filter(|&it| it == own || self.distance(it).is_none());
        let mut probes: FuturesUnordered<_> =
            unheard.map(async |it| (self.probe_within(it, LONGEST_PROBE).await, it)).collect();
        if probes.len() == 1 {
            return None;
        }
        while let Some(found) = probes.next().await {
            if found.0 > Fitness::Silent {
                return Some(found);
            }
        }
        None
    }

    /// Moves from `node` if another is better than `fitness`. Returns whether the client has left it.
    pub(crate) async fn reconsider(&self, node: usize, fitness: Fitness) -> bool {
        if fitness == Fitness::Well || self.endpoints.len() == 1 {
            return false;
        }
        let mut searched = self.searched.lock().await;
        // A search asks every node, so while none is better they grow rarer.
        let gap = |(first, last): (Instant, Instant)| {
            ((last - first) / 8).clamp(PROBE_GAP, LONGEST_SEARCH_GAP)
        };
        let failing = searched.filter(|it| it.1.elapsed() < 2 * LONGEST_SEARCH_GAP);
        if self.chosen() == node && failing.is_none_or(|it| it.1.elapsed() >= gap(it)) {
            let others = (0..self.endpoints.len()).filter(|&other| other != node);
            let mut probes: FuturesUnordered<_> =
                others.map(async |other| (self.probe(other).await, other)).collect();
            let mut best = (fitness, node);
            while best.0 < Fitness::Well
                && let Some(found) = probes.next().await
            {
                best = if found.0 > best.0 { found } else { best };
            }
            if best.0 == Fitness::Silent {
                best = self.first_from_afar(node).await.unwrap_or(best);
            }
            let now = Instant::now();
            *searched = (best.1 == node).then(|| (failing.map_or(now, |it| it.0), now));
            self.chosen.send_if_modified(|chosen| std::mem::replace(chosen, best.1) != best.1);
        }
        self.chosen() != node
    }
}
