//! What a client has learnt from replies and events, and so demands of the next.
//!
//! It takes no answer from below the highest blocks that it has seen, nor one that may lack a block
//! from before the client was made. So neither a balancer nor a move to another node takes it back
//! in time, and a program that is run after another sees what that one did.
//!
//! Those heights hold only within one timeline. The client follows the timeline of the last node that was
//! current, and takes nothing from a stale node of another.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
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
    reached: Mutex<Reached>,
    /// The last unit price that a node has named, and as of which block.
    pub(crate) unit_price: Mutex<Option<(Height, Amount)>>,
    /// The age of the last answer that was stale.
    pub(crate) stale_age: Mutex<Option<Duration>>,
    /// Why the last request failed, if it did.
    pub(crate) trouble: Mutex<Option<String>>,
    /// Whether the last try to end had waited for its reply as long as it might.
    pub(crate) has_timed_out: AtomicBool,
}

/// How far one timeline has been seen to go.
#[derive(Debug, Default)]
struct Reached {
    /// A node before 0.7.0 names none.
    timeline: Option<HeaderValue>,
    /// Whether a node on it was current.
    was_current: bool,
    height: u64,
    final_height: u64,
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
        let (chain, reached, stale_age, trouble, has_timed_out) = Default::default();
        Self {
            made: Instant::now(),
            unit_price: Mutex::default(),
            has_met_gateway: AtomicBool::new(false),
            chain,
            reached,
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
        Height(self.reached.lock().height)
    }

    pub(crate) fn has_met_gateway(&self) -> bool {
        self.has_met_gateway.load(Relaxed)
    }

    /// Returns whether the reply counts, which that of a stale node on another timeline does not.
    pub(crate) fn note_reply(&self, headers: &HeaderMap) -> bool {
        self.has_met_gateway.fetch_or(headers.contains_key(header::TIME), Relaxed);
        let Some(height) = number(headers, header::HEIGHT) else { return true };
        let (mut reached, is_current) = (self.reached.lock(), !headers.contains_key(header::STALE));
        if let Some(named) = headers.get(header::TIMELINE)
            && reached.timeline.as_ref() != Some(named)
        {
            let is_another = match reached.timeline {
                Some(_) => true,
                None => !reached.was_current && named != "first",
            };
            if is_another && reached.was_current && !is_current {
                return false;
            } else if is_another {
                (*reached, *self.unit_price.lock()) = Default::default();
            }
            reached.timeline = Some(named.clone());
        }
        reached.was_current |= is_current;
        reached.height = reached.height.max(height);
        let final_height = number(headers, header::FINAL_HEIGHT).unwrap_or(0);
        reached.final_height = reached.final_height.max(final_height);
        true
    }

    /// Notes a block of a stream whose reply named this `timeline`.
    pub(crate) fn note_block(&self, timeline: Option<&HeaderValue>, level: Level, height: Height) {
        let mut reached = self.reached.lock();
        if timeline.is_none() || timeline == reached.timeline.as_ref() {
            reached.height = reached.height.max(height.0);
            if level == Level::Final {
                reached.final_height = reached.final_height.max(height.0);
            }
        }
    }

    pub(crate) fn note_staleness(&self, headers: &HeaderMap) {
        if headers.contains_key(header::STALE) {
            *self.stale_age.lock() = number(headers, header::AGE_MS).map(Duration::from_millis);
        }
    }

    /// The parameters of a request.
    pub(crate) fn demand(&self, allow_stale: bool) -> String {
        let Reached { height, final_height, .. } = *self.reached.lock();
        let heights = format!("min_height={height}&min_final_height={final_height}");
        match allow_stale {
            true => heights,
            false => format!("{heights}&max_age_ms={}", self.lifetime().as_millis()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_count_only_on_the_timeline_of_the_last_current_node() {
        let seen = Seen::new();
        let hear = |timeline: &'static str, height: u64, is_stale: bool| {
            let mut headers = HeaderMap::new();
            headers.insert(header::TIMELINE, HeaderValue::from_static(timeline));
            headers.insert(header::HEIGHT, height.into());
            if is_stale {
                headers.insert(header::STALE, HeaderValue::from_static("true"));
            }
            (seen.note_reply(&headers), seen.height().0)
        };
        assert_eq!(hear("first", 400, true), (true, 400));
        assert_eq!(hear("b", 30, false), (true, 30));
        assert_eq!(hear("first", 400, true), (false, 30));
        assert_eq!(hear("b", 20, true), (true, 30));
        assert_eq!(hear("c", 10, false), (true, 10));
    }
}
