//! The metrics route, and the figures that the API and the process add to the node's.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use marrowgate_api::Verdict;
use marrowgate_ledger::{Computation, Fault, State, Wait};
use marrowgate_replica::View;
use marrowgate_types::{Amount, Timestamp};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

use super::App;
use super::reply::{Refused, Reply};
use crate::figures::{self, Figure};
use crate::freshness::Freshness;
use crate::handle::Handle;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The most lines that one scrape adds up.
const MAX_LINES: usize = 10_000;

#[derive(Debug, Clone, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Answered {
    /// The route's pattern, so that clients cannot add labels.
    route: String,
    status: u16,
}

#[derive(Default)]
pub(super) struct Metrics {
    requests: Family<Answered, Counter>,
    accepted: Counter,
    deferred: Counter,
    refused: Counter,
}

impl Metrics {
    pub(super) fn register(node: &Handle, freshness: watch::Receiver<Freshness>) -> Self {
        let mut registry = node.registry().lock();
        registry.register_collector(Box::new(Gauges {
            views: node.watch(),
            freshness,
            started: marrowgate_os::now(),
        }));
        let registry = registry.sub_registry_with_prefix("marrowgate");
        let metrics = Self::default();
        registry.register("http_requests", "Requests answered", metrics.requests.clone());
        for (name, help, counter) in [
            ("accepted_transactions", "Transactions taken from clients", &metrics.accepted),
            ("deferred_transactions", "Transactions to be sent again later", &metrics.deferred),
            ("refused_transactions", "Transactions refused for good", &metrics.refused),
        ] {
            registry.register(name, help, counter.clone());
        }
        metrics
    }

    pub(super) fn count_request(&self, route: &str, status: StatusCode) {
        let labels = Answered { route: route.into(), status: status.as_u16() };
        self.requests.get_or_create(&labels).inc();
    }

    pub(super) fn count_verdict(&self, verdict: &Verdict) {
        match verdict {
            Verdict::Accepted | Verdict::Known => &self.accepted,
            Verdict::Refused(problem) if problem.code.is_temporary() => &self.deferred,
            Verdict::Unknown(_) => &self.deferred,
            Verdict::Refused(_) => &self.refused,
        }
        .inc();
    }
}

/// The node's metrics, for Prometheus. They are served also while it is not ready.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub(super) async fn metrics(api: App) -> Reply {
    let node = api.node.clone();
    let scrape = move || {
        let mut text = String::new();
        encode(&mut text, &node.registry().lock()).map_err(Refused::internal)?;
        Ok(([(CONTENT_TYPE, OPEN_METRICS)], text).into_response())
    };
    api.lanes.metrics.run(scrape).await
}

/// The figures that are read when they are asked for. One that cannot be read is left out, which an
/// alert can tell from a zero.
#[derive(Debug)]
struct Gauges {
    views: watch::Receiver<Arc<View>>,
    freshness: watch::Receiver<Freshness>,
    started: Timestamp,
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let state = self.views.borrow().confirmed.state.clone();
        let memory =
            resident_bytes().map(|n| ("process_resident_memory_bytes", "Resident memory", n));
        let start = ("process_start_time_seconds", "When it started", self.started.0 / 1_000);
        let ready = (
            "marrowgate_ready",
            "1 while the node is current and, if it is a producer, has its share of history",
            self.freshness.borrow().is_ready().into(),
        );
        let gauges = work(&state).into_iter().flatten().chain(memory).chain([start, ready]);
        figures::write_gauges(&mut encoder, gauges)?;
        let time = clock_gettime(ClockId::ProcessCPUTime);
        let cpu = ConstCounter::new(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9);
        figures::write(&mut encoder, "process_cpu_seconds", "User and system time", cpu)
    }
}

fn work(state: &State) -> Result<[Figure; 8], Fault> {
    let (live, lines) = (state.computations()?, state.lines(None, MAX_LINES)?);
    let age = |live: &Computation| state.height().0 - live.last_step.0;
    let group = |contract| state.reservations().iter().position(|it| it.contains(&contract));
    // A reservation speeds up one computation at a time. The others on its contracts, such as a tally
    // beside a payout, are meant to give way to that one, which comes first in this list.
    let (mut served, mut urgent) = (BTreeSet::new(), Vec::new());
    for computation in &live {
        let group = group(computation.contract);
        if !group.is_some_and(|it| served.contains(&it))
            && (computation.is_reserved || computation.tip > Amount::ZERO)
        {
            urgent.push(computation);
            served.extend(group.filter(|_| computation.is_reserved));
        }
    }
    let (age, urgent_age) = (live.iter().map(age).max(), urgent.iter().copied().map(age).max());
    let waiting = lines.iter().map(|line| line.length).sum();
    let mut unplaced = 0;
    for line in lines.iter().filter(|line| !matches!(line.wait, Wait::Lock { .. })) {
        let is_urgent =
            |tip| group(line.contract).map_or(tip > Amount::ZERO, |it| !served.contains(&it));
        unplaced += u64::from(state.claiming_tip(line.contract)?.is_some_and(is_urgent));
    }
    Ok([
        ("marrowgate_live_computations", "Computations that are live", live.len() as u64),
        (
            "marrowgate_oldest_step_blocks",
            "The longest that one has gone without a step",
            age.unwrap_or(0),
        ),
        (
            "marrowgate_urgent_computations",
            "Those that tip or are reserved, and give way to no other of their reservation",
            urgent.len() as u64,
        ),
        (
            "marrowgate_urgent_step_blocks",
            "The longest that one of those has gone without a step",
            urgent_age.unwrap_or(0),
        ),
        (
            "marrowgate_urgent_unplaced_calls",
            "Calls that tip or are reserved, and wait for a place",
            unplaced,
        ),
        ("marrowgate_waiting_lines", "Contracts with calls waiting", lines.len() as u64),
        ("marrowgate_waiting_calls", "Calls that wait", waiting),
        (
            "marrowgate_unfolded_credits",
            "Landed credits yet to be folded",
            state.unfolded_credits(),
        ),
    ])
}

/// Known on Linux only.
fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
