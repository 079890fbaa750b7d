//! Which spare a follower turns to: when it has no upstream, and when a spare would be a better one.
//!
//! A way from a producer costs its round trips, since a lost packet holds a link up for one and a far
//! link carries little, and a little for each node on it. Followers move to cheaper ways as places
//! fall vacant, so the tree stays shallow and its links short, whatever losses do to it.

use super::Around;
use crate::limits::heartbeat_ms;
use crate::peers::Link;
use crate::{Peer, Place};

/// What each node on the way counts as.
const HOP_MS: u64 = 30;
/// A move must save more than this.
const MARGIN_MS: u64 = 15;
/// What it counts as to be fed by a node that feeds more than it should.
const CROWDING_MS: u64 = 150;
/// Nobody moves to a spare that it has known for fewer heartbeats than this, or that has stalled within
/// the second time.
const ACQUAINTED_BEATS: u64 = 3;
const STEADY_MS: u64 = 15_000;

fn cost_ms(link: &Link) -> u64 {
    let vacancies = link.status.vacancies.saturating_sub((link.gets != Place::Fed).into());
    let crowding_ms = if vacancies < 0 { CROWDING_MS } else { 0 };
    link.way_ms() + HOP_MS * link.status.path.len() as u64 + crowding_ms
}

fn fit_spares<'a>(around: &'a Around<'_>) -> impl Iterator<Item = (Peer, &'a Link)> {
    let links = around.peers.links.iter().map(|(&peer, link)| (peer, link));
    links.filter(|(_, link)| link.gets == Place::Spare && around.position().can_feed(link))
}

/// The spare to ask next, if there is no upstream.
pub(super) fn rescuer(around: &Around<'_>, is_unasked: impl Fn(Peer) -> bool) -> Option<Peer> {
    if around.peers.upstream().is_some() {
        return None;
    }
    let (now_ms, beat_ms) = (around.io.uptime_ms, heartbeat_ms(around.io.params));
    // What took the upstream may have taken spares too. And a spare whose claim made this node
    // leave its upstream must now make the claim good.
    let rank =
        |link: &Link| (link.heard_ms + beat_ms < now_ms, !around.is_ahead(link), cost_ms(link));
    fit_spares(around)
        .filter(|&(peer, _)| is_unasked(peer))
        .min_by_key(|(_, link)| rank(link))
        .map(|(peer, _)| peer)
}

/// The spare with a vacancy that is worth leaving a sound upstream for.
pub(super) fn improvement(around: &Around<'_>) -> Option<Peer> {
    let (_, upstream) = around.peers.upstream().filter(|_| !around.position().path().is_empty())?;
    let (now_ms, beat_ms) = (around.io.uptime_ms, heartbeat_ms(around.io.params));
    let is_better = |link: &Link| {
        link.status.vacancies > 0
            && link.since_ms + ACQUAINTED_BEATS * beat_ms <= now_ms
            && link.failed_ms.is_none_or(|at_ms| at_ms + STEADY_MS <= now_ms)
            && cost_ms(link) + MARGIN_MS < cost_ms(upstream)
    };
    let better = fit_spares(around).filter(|(_, link)| is_better(link));
    better.min_by_key(|(_, link)| cost_ms(link)).map(|(peer, _)| peer)
}
