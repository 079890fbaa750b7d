//! What a client has learnt from replies and events, and so demands of the next.
//!
//! It takes no answer from below the highest blocks that it has seen, nor one that may lack a block
//! from before the client was made. So neither a balancer nor a move to another node takes it back
//! in time, and a program that is run after another sees what that one did.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use marrowgate_api::{Level, header};
use marrowgate_types::{Amount, Height};
use parking_lot::Mutex;
use reqwest::header::{HeaderMap, HeaderValue};

#[derive(Debug)]
pub(crate) struct Seen {
    made: Instant,
    chain: OnceLock<HeaderValue>,
    has_met_gateway: AtomicBool,
    height: AtomicU64,
    final_height: AtomicU64,
    /// The last unit price that a node has named, and as of which block.
    pub(crate) unit_price: Mutex<Option<(Height, Amount)>>,
    /// The age of the last answer that was stale.
    pub(crate) stale_age: Mutex<Option<Duration>>,
    /// Why the last request failed, if it did.
    pub(crate) trouble: Mutex<Option<String>>,
    /// Whether the last try to end had waited for its reply as long as it might.
    pub(crate) has_timed_out: AtomicBool,
}

pub(crate) fn number(headers: &HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

/// Whether a reply may lack a block from before the last `time`, and is not marked stale.
pub(crate) fn is_unmarked_but_older(headers: &HeaderMap, time: Duration) -> bool {
    !headers.contains_key(header::STALE)
        && number(headers, header::AGE_MS).map(Duration::from_millis) > Some(time)
}

impl Seen {
    pub(crate) fn new() -> Self {
        let (chain, height, final_height, stale_age, trouble, has_timed_out) = Default::default();
        Self {
            made: Instant::now(),
            unit_price: Mutex::default(),
            has_met_gateway: AtomicBool::new(false),
            chain,
            height,
            final_height,
            stale_age,
            trouble,
            has_timed_out,
        }
    }

    /// Whether a reply names no chain, or the first that this client met.
    pub(crate) fn is_our_chain(&self, headers: &HeaderMap) -> bool {
        headers.get(header::CHAIN).is_none_or(|it| it == self.chain.get_or_init(|| it.clone()))
    }

    /// How long ago the client was made.
    pub(crate) fn lifetime(&self) -> Duration {
        self.made.elapsed()
    }

    pub(crate) fn height(&self) -> Height {
        Height(self.height.load(Relaxed))
    }

    pub(crate) fn has_met_gateway(&self) -> bool {
        self.has_met_gateway.load(Relaxed)
    }

    pub(crate) fn note_reply(&self, headers: &HeaderMap) {
        self.has_met_gateway.fetch_or(headers.contains_key(header::TIME), Relaxed);
        self.note_block(Level::Confirmed, Height(number(headers, header::HEIGHT).unwrap_or(0)));
        self.note_block(Level::Final, Height(number(headers, header::FINAL_HEIGHT).unwrap_or(0)));
    }

    pub(crate) fn note_block(&self, level: Level, height: Height) {
        self.height.fetch_max(height.0, Relaxed);
        if level == Level::Final {
            self.final_height.fetch_max(height.0, Relaxed);
        }
    }

    pub(crate) fn note_staleness(&self, headers: &HeaderMap) {
        if headers.contains_key(header::STALE) {
            *self.stale_age.lock() = number(headers, header::AGE_MS).map(Duration::from_millis);
        }
    }

    /// The parameters of a request.
    pub(crate) fn demand(&self, allow_stale: bool) -> String {
        let (height, final_height) = (self.height.load(Relaxed), self.final_height.load(Relaxed));
        let heights = format!("min_height={height}&min_final_height={final_height}");
        match allow_stale {
            true => heights,
            false => format!("{heights}&max_age_ms={}", self.lifetime().as_millis()),
        }
    }
}
