//! Giving places in the follower tree.
//!
//! A node feeds a bounded number of followers and refers the rest to those, so its cost does not
//! grow with the tree.

use rand::seq::SliceRandom;

use super::follow::PLACELESS_MS;
use super::{Around, Position};
use crate::limits::{MAX_DEPTH, MAX_REFERRALS};
use crate::peers::Link;
use crate::{Message, Peer, Place, Settings, Status};

/// A follower that feeds any feeds this many, and so do the producers between them. With one, the
/// tree would be a line whose only free place is under its last node, which might be a liar.
const LEAST_FAN_OUT: usize = 2;
/// Followers that cannot be dialled make no room for others, so a few producers feed this many
/// between them, though none more than a follower would.
const LEAF_PLACES: usize = 16;
/// A follower has at least this many places for spares, since each follower looks for several.
const SPARE_PLACES: usize = 8;
/// How many followers without a place may hand over their transactions at once.
const MAX_VISITORS: usize = 2;
/// How many *guests* a node that gets no blocks takes beside its places. One producer may be the only way
/// up for the followers of all.
const MAX_GUESTS: usize = 64;
/// Guests that cannot be dialled have no guests of their own, so they take turns of at least this length.
const GUEST_TURN_MS: u64 = 5_000;
/// The most followers whose refusal is remembered.
const MAX_REFUSED: usize = 256;
/// The vacancies of a node that feeds nobody by its settings.
const CLOSED: i16 = i16::MIN;
/// The most other producers that a referral names.
const REFERRED_PRODUCERS: usize = 2;
/// A follower that asks for a place more often than this in a heartbeat loses its link, since each
/// answer may carry two blocks.
const MAX_JOINS: u32 = 8;

/// How many followers a node feeds at most.
pub(crate) fn fan_out(settings: &Settings, me: Peer, producers: usize) -> usize {
    match usize::from(settings.max_followers) {
        0 => 0,
        fan_out => fan_out.max(LEAST_FAN_OUT).div_ceil(me.producer().map_or(1, |_| producers)),
    }
}

/// How many more followers a node could feed. Spares that lose their upstream can take it below zero.
pub(crate) fn vacancies(settings: &Settings, position: Position<'_>) -> i16 {
    let is_fed = |link: &&Link| link.gives == Place::Fed && !position.is_quiet(link);
    let fed = position.peers.links.values().filter(is_fed).count();
    let most = fan_out(settings, position.me, position.producers);
    let vacancies = (most as i64 - fed as i64).clamp(i64::from(CLOSED) + 1, i16::MAX.into());
    if most == 0 { CLOSED } else { vacancies as i16 }
}

/// Whether a follower says that it can feed nobody.
fn is_leaf(link: &Link) -> bool {
    link.status.endpoint.is_none() || link.status.vacancies == CLOSED
}

/// Answers a follower that asks for a place, and says whether to welcome it to the feed. One that
/// is fed already asks only if it has missed its welcome. One that `can_wait` is fed only if there is a vacancy.
pub(crate) fn join(
    around: &mut Around<'_>,
    status: &Status,
    peer: Peer,
    asked: Place,
    can_wait: bool,
) -> bool {
    let Some(link) = around.peers.links.get_mut(&peer) else { return false };
    link.joins += u32::from(asked != Place::None);
    if link.joins > MAX_JOINS {
        around.disconnect(peer, "it keeps asking for a place");
        return false;
    }
    if link.is_guest {
        link.gives = Place::None;
    }
    let (held, mut is_guest) = (link.gives, false);
    let is_welcome = asked != Place::None && (!can_wait || status.vacancies > 0);
    let place = match (asked, held) {
        (Place::Visit, _) if may_visit(around, status) => Place::Visit,
        (Place::Visit, _) | (_, Place::Visit) => Place::None,
        _ if is_welcome && make_room(around, status, peer, held, asked) => asked,
        (Place::Fed, Place::Spare) => Place::Spare,
        // With no blocks to give, it still takes transactions and gives old blocks.
        (Place::Spare, Place::Fed | Place::Spare) if !status.outlet.is_empty() => Place::Spare,
        (Place::Fed, _) if make_room_for_guest(around, status, peer) => {
            is_guest = true;
            Place::Spare
        }
        _ => Place::None,
    };
    around
        .peers
        .links
        .entry(peer)
        .and_modify(|link| (link.gives, link.is_guest) = (place, is_guest));
    if asked != Place::None {
        tell_place(around, status, peer, asked, place);
    }
    place == Place::Fed
}

fn may_visit(around: &Around<'_>, status: &Status) -> bool {
    let visitors = around.peers.matching(|_, link| link.gives == Place::Visit);
    !status.path.is_empty() && visitors.len() < MAX_VISITORS
}

fn make_room_for_guest(around: &mut Around<'_>, status: &Status, peer: Peer) -> bool {
    if !(1..MAX_DEPTH).contains(&status.outlet.len()) || status.outlet.contains(&peer) {
        return false;
    }
    let (links, now_ms) = (&around.peers.links, around.io.uptime_ms);
    let guests = links.iter().filter(|(other, link)| link.is_guest && **other != peer);
    if guests.clone().count() < MAX_GUESTS {
        return true;
    }
    let has_had_turn = |(_, link): &(_, &Link)| {
        link.status.endpoint.is_none() && link.since_ms + GUEST_TURN_MS <= now_ms
    };
    let longest = guests.filter(has_had_turn).min_by_key(|(_, link)| link.since_ms);
    let Some((&guest, _)) = longest.filter(|_| links[&peer].status.outlet.is_empty()) else {
        return false;
    };
    dismiss(around, guest);
    true
}

fn dismiss(around: &mut Around<'_>, guest: Peer) {
    around.peers.links.entry(guest).and_modify(|it| (it.gives, it.is_guest) = (Place::None, false));
    around.io.send(vec![guest], &Message::Placed { place: Place::None, referrals: Vec::new() });
}

/// Dismisses the guests that are fed elsewhere, and all of them if the halt `is_over`.
pub(crate) fn dismiss_guests(around: &mut Around<'_>, is_over: bool) {
    let may_go = |_, link: &Link| link.is_guest && (is_over || !link.status.path.is_empty());
    around.peers.matching(may_go).into_iter().for_each(|guest| dismiss(around, guest));
}

fn placed(around: &Around<'_>) -> usize {
    around
        .peers
        .matching(|_, it| matches!(it.gives, Place::Spare | Place::Fed) && !it.is_guest)
        .len()
}

/// How many followers this node feeds, and how many it takes as spares, if the next is `peer`.
fn capacity(around: &Around<'_>, peer: Peer) -> (usize, usize) {
    let (settings, producers) = (&around.config.settings, around.io.producers);
    let is_leaf = is_leaf(&around.peers.links[&peer]);
    let for_leaves = LEAF_PLACES.div_ceil(producers).min(settings.max_followers.into());
    let most = fan_out(settings, around.io.me, producers).max(if is_leaf { for_leaves } else { 0 });
    let is_relay = around.io.me.producer().is_none() && most > 0;
    (most, if is_relay { most.max(SPARE_PLACES) } else { most })
}

/// A spare is always fed when it asks.
fn make_room(
    around: &mut Around<'_>,
    status: &Status,
    peer: Peer,
    held: Place,
    asked: Place,
) -> bool {
    let path = &status.path;
    if path.is_empty() || path.len() >= MAX_DEPTH || path.contains(&peer) {
        return false;
    }
    let fed = around.peers.downstream();
    let ((most, spares), placed) = (capacity(around, peer), placed(around));
    let has_room = if asked == Place::Fed { fed.len() < most } else { placed - fed.len() < spares };
    if held != Place::None || has_room && placed < most + spares {
        return true;
    }
    if asked != Place::Fed || is_leaf(&around.peers.links[&peer]) {
        return false;
    }
    // Followers that feed nobody must not fill the tree's upper levels and stop its growth.
    let (since_ms, links) = (note_refusal(around, peer), &around.peers.links);
    let is_out_of_reach = |link: &Link| {
        since_ms + PLACELESS_MS <= around.io.uptime_ms
            && link.since_ms <= since_ms
            && !link.status.path.is_empty()
            && usize::try_from(link.status.vacancies).is_ok_and(|it| it >= LEAST_FAN_OUT)
    };
    let leaf = fed.iter().find(|other| is_leaf(&links[other]));
    let leaf = leaf.or_else(|| fed.iter().find(|other| is_out_of_reach(&links[other])));
    let Some(&leaf) = leaf else { return false };
    around.peers.refused.remove(&peer);
    around.peers.links.entry(leaf).and_modify(|link| link.gives = Place::None);
    tell_place(around, status, leaf, Place::Fed, Place::None);
    true
}

/// Gives the time since which `peer` has kept asking in vain. It has been referred to every follower
/// that is fed here, so one that still has room probably cannot be dialled at its address.
fn note_refusal(around: &mut Around<'_>, peer: Peer) -> u64 {
    let (refused, now_ms) = (&mut around.peers.refused, around.io.uptime_ms);
    refused.retain(|_, &mut (_, last_ms)| now_ms < last_ms + PLACELESS_MS);
    let since_ms = refused.remove(&peer).map_or(now_ms, |(first_ms, _)| first_ms);
    if refused.len() < MAX_REFUSED {
        refused.insert(peer, (since_ms, now_ms));
    }
    since_ms
}

fn tell_place(around: &mut Around<'_>, status: &Status, peer: Peer, asked: Place, place: Place) {
    let peers = &around.peers;
    let mut producers = peers.endpoints(|other, _| other.producer().is_some());
    producers.shuffle(around.random);
    // A spare is as good at any depth, so the search for one should not linger at the top.
    let for_spare = usize::from(around.io.me.producer().is_some());
    producers.truncate(if asked == Place::Fed { REFERRED_PRODUCERS } else { for_spare });
    let may_have_room =
        |link: &Link| link.gives == Place::Fed || link.is_guest && place == Place::None;
    let mut referrals = peers.endpoints(|other, link| other != peer && may_have_room(link));
    referrals.append(&mut producers);
    referrals.shuffle(around.random);
    if place == Place::Fed {
        // Its search is over, so these cannot lead it upward. They are for when this node is gone.
        referrals.splice(..0, peers.endpoints(|_, link| link.gets != Place::None));
    }
    referrals.truncate(MAX_REFERRALS);
    // The status goes first, so that the follower never judges a new upstream by an old one.
    around.io.send(vec![peer], &Message::Status(status.clone()));
    around.io.send(vec![peer], &Message::Placed { place, referrals });
}
