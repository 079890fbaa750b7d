//! Fetching seals and stripes. What arrives is checked, and left in the cache for whoever wanted it.
//!
//! A producer asks the others for their pieces, and a follower asks its upstream, which fetches what
//! it lacks and is asked again. If that takes long, its spares are asked too, one more at a time. A want lapses unless it is renewed, so nobody waits on anybody.
//!
//! What those cannot give is also asked of the followers that lead to an archive. A node that is asked
//! from above asks only further down, so no two nodes keep each other's wants alive.
//!
//! A segment is *scarce* once all who claim it have answered with their pieces of a stripe, and those
//! are too few. Silence, or an answer that a busy node could give, settles nothing.
//!
//! A client's want is *urgent*: it goes to every producer at once, so that silent ones cost no time.
//! The rest ask as few as they must. A producer's links also carry its votes, so it gathers a few
//! stripes at a time, keeps urgent ones to a rate, and rests after each other one for as long as it took.
//! While stripes come quickly the link has room, and more are gathered at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_types::{Allowance, Peer, ProducerId};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::code::STRIPE_BYTES;
use crate::context::{Context, TaskKind};
use crate::holdings::Holders;
use crate::message::{ArchiveMessage, Supply};
use crate::segments::{Item, Need, SegmentStore};

const MAX_WANTS: usize = 256;
/// How many wants are worked on at once.
const PRODUCER_WANTS: usize = 6;
const FOLLOWER_WANTS: usize = 12;
/// Each stripe that comes within this time allows one more at once, and each slower one two fewer.
/// A follower's time includes its upstream's.
const PRODUCER_QUICK_MS: u64 = 200;
const FOLLOWER_QUICK_MS: u64 = 1_000;
/// With this many more at once the link carries 150 Mbit/s or more, and a producer does not rest.
const AMPLE_EXTRA: usize = 10;
pub(crate) const MOST_STRIPES: usize = 64;
/// How long a want lasts after it was last renewed.
const LAPSE_MS: u64 = 3_000;
/// How long a peer has to answer before another is asked. A late answer still counts.
const TIMEOUT_MS: u64 = 2_000;
const UPSTREAM_TIMEOUT_MS: u64 = 15_000;
/// How long a follower's want waits before it goes to one more spare, if urgent and if not.
const URGENT_SPARE_MS: u64 = 1_000;
const SPARE_MS: u64 = 20_000;
/// The pause after everybody has been asked grows by this, up to the longest.
const PAUSE_MS: u64 = 20;
const LONGEST_PAUSE_MS: u64 = 500;
/// A follower that had nothing, and may be fetching it, is asked again after this long.
const BELOW_PAUSE_MS: u64 = 100;
/// How many producers are asked for a seal that no client waits for.
const SEAL_ASKS: usize = 3;
/// The pieces that a producer is sent for its clients, spare ones included, and the least that a
/// stripe counts as.
const URGENT_BYTES_PER_S: u64 = 4 << 20;
const LEAST_COST_BYTES: u32 = 32 << 10;

struct Want {
    need: Need,
    urgent: bool,
    since_ms: u64,
    lapses_ms: u64,
    /// After this it is wanted only by nodes that have asked this one's sources themselves.
    wanted_here_ms: u64,
    /// The followers that have been asked, and when each may be asked again.
    asked_below: BTreeMap<Peer, u64>,
    begun_ms: Option<u64>,
    /// Who has been asked in this round of all, and until when each is waited for.
    asked: BTreeMap<Peer, u64>,
    rounds: u64,
    next_round_ms: u64,
    pieces: BTreeMap<ProducerId, Vec<u8>>,
    /// How many pieces each peer has answered with, since the last try at joining.
    given: BTreeMap<Peer, usize>,
    joining: bool,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    wants: BTreeMap<Item, Want>,
    urgent: Allowance,
    rested_ms: u64,
    /// How many more stripes than the usual may be gathered at once, unless a client waits for them.
    extra: usize,
    /// The wants that have been met since the last pass.
    met: BTreeSet<Item>,
}

impl Fetcher {
    pub(crate) fn want(&mut self, need: Need, urgent: bool, now_ms: u64) {
        self.want_from_below(need, urgent, now_ms);
        self.wants.entry(need.item).and_modify(|want| want.wanted_here_ms = want.lapses_ms);
    }

    /// Wants it only of the followers that lead to an archive.
    pub(crate) fn want_from_below(&mut self, need: Need, urgent: bool, now_ms: u64) {
        if self.wants.len() < MAX_WANTS || self.wants.contains_key(&need.item) {
            let want = self.wants.entry(need.item).or_insert_with(|| Want {
                need,
                urgent,
                since_ms: now_ms,
                lapses_ms: 0,
                wanted_here_ms: 0,
                asked_below: BTreeMap::new(),
                begun_ms: None,
                asked: BTreeMap::new(),
                rounds: 0,
                next_round_ms: 0,
                pieces: BTreeMap::new(),
                given: BTreeMap::new(),
                joining: false,
            });
            (want.urgent, want.lapses_ms) = (want.urgent || urgent, now_ms + LAPSE_MS);
        }
    }

    /// Takes in an answer, and says whether it could have come from an honest peer.
    pub(crate) fn take(
        &mut self,
        segment_store: &SegmentStore,
        from: Peer,
        (item, supply): (Item, Supply),
        now_ms: u64,
    ) -> bool {
        let Some(want) = self.wants.get_mut(&item) else { return true };
        want.asked.entry(from).and_modify(|until_ms| *until_ms = 0);
        want.asked_below.entry(from).and_modify(|due_ms| *due_ms = now_ms + BELOW_PAUSE_MS);
        match (supply, want.need.stripe) {
            (Supply::Nothing, _) => return true,
            (Supply::Seal(seal), None) => segment_store.cache.keep_seal(seal),
            (Supply::Whole(bytes), Some(stripe)) if stripe.is(&bytes) => {
                segment_store.cache.keep_stripe(item, bytes);
            }
            (Supply::Pieces(_), Some(_)) if want.joining => return true,
            (Supply::Pieces(pieces), Some(stripe)) => {
                want.given.insert(from, pieces.len());
                return pieces.into_iter().all(|(id, piece)| {
                    let admitted = segment_store.code.admits(stripe, id, &piece);
                    want.pieces.extend(admitted.then_some((id, piece.bytes)));
                    admitted
                });
            }
            // An honest producer's unverified copy of a block may differ from the agreed one.
            _ => return item.block.is_some(),
        }
        self.met.insert(item);
        true
    }

    pub(crate) fn pass(
        &mut self,
        context: &mut Context,
        segment_store: &Arc<SegmentStore>,
        (sources, below): (&[Peer], &[Peer]),
        holders: &Holders,
        random: &mut ChaCha8Rng,
    ) {
        let (now_ms, is_producer) = (context.uptime_ms, segment_store.is_producer());
        let (usual, quick_ms) = match is_producer {
            true => (PRODUCER_WANTS, PRODUCER_QUICK_MS),
            false => (FOLLOWER_WANTS, FOLLOWER_QUICK_MS),
        };
        for want in std::mem::take(&mut self.met).iter().filter_map(|it| self.wants.remove(it)) {
            let Some(stripe) = want.need.stripe.filter(|_| !want.urgent) else { continue };
            let took_ms = now_ms - want.begun_ms.unwrap_or(now_ms);
            self.rested_ms = now_ms + if self.extra < AMPLE_EXTRA { took_ms } else { 0 };
            // A short stripe says nothing about the link by coming quickly.
            self.extra = match took_ms <= quick_ms {
                true => self.extra + usize::from(stripe.len as usize == STRIPE_BYTES),
                false => self.extra.saturating_sub(2),
            }
            .min(MOST_STRIPES - usual);
        }
        self.wants.retain(|_, want| want.lapses_ms > now_ms);
        // A client's wants have places of their own, and so have seals, which may not exist yet.
        for kind in [(true, true), (true, false), (false, true), (false, false)] {
            let is_of_kind = |it: &&mut Want| (it.urgent, it.need.stripe.is_none()) == kind;
            let mut wants: Vec<_> = self.wants.values_mut().filter(is_of_kind).collect();
            // Clients take turns.
            wants.sort_by_key(|want| {
                let turn = want.urgent.then_some(want.since_ms);
                (want.begun_ms.is_none(), turn, Reverse(want.need.item.segment))
            });
            let most = match kind {
                (_, true) => 2 * usual,
                (true, false) => usual,
                (false, false) => usual + self.extra,
            };
            for want in wants.into_iter().take(most) {
                if want.begun_ms.is_none() && is_producer {
                    if !context.reached(if want.urgent {
                        self.urgent.due_ms()
                    } else {
                        self.rested_ms
                    }) {
                        break;
                    }
                    let cost = want.need.stripe.map_or(0, |it| it.len).max(LEAST_COST_BYTES);
                    let sent = cost as usize * sources.len() / segment_store.code.needed;
                    let cost = if want.urgent { sent as u64 } else { 0 };
                    self.urgent.spend(now_ms, cost, URGENT_BYTES_PER_S);
                }
                want.begun_ms.get_or_insert(now_ms);
                want.join(context, segment_store, holders);
                want.ask(context, segment_store, sources, random);
                // A leaver that has only a spare place here is waited for too, so it must be asked.
                let claimants =
                    holders.followers_with(want.need.item.segment).filter(|_| is_producer);
                want.ask_below(context, below.iter().copied().chain(claimants));
            }
        }
    }
}

impl Want {
    /// Restores the stripe once there are enough pieces, this node's own among them. If no more will
    /// come, it tries its own damaged pieces too, which may be sound in this stripe.
    fn join(
        &mut self,
        context: &mut Context,
        segment_store: &Arc<SegmentStore>,
        holders: &Holders,
    ) {
        let (need, Some(stripe)) = (self.need, self.need.stripe) else { return };
        // A single block has no pieces.
        if self.joining || need.item.block.is_some() {
            return;
        }
        // Its own pieces alone may be enough, if few producers are left.
        let is_short = self.missing(segment_store) > 0;
        let is_last_try = || {
            segment_store.is_producer()
                && self.rounds > 0
                && holders.have_given_all(segment_store, need.item.segment, &self.given)
        };
        if is_short && !is_last_try() {
            return;
        }
        self.joining = true;
        self.given.clear();
        let (segment_store, mut pieces) = (segment_store.clone(), std::mem::take(&mut self.pieces));
        let work = move || {
            pieces.extend(
                segment_store.pieces(need).into_iter().map(|(id, piece)| (id, piece.bytes)),
            );
            let bytes = segment_store.code.join(stripe, pieces).map(Arc::new);
            Ok(bytes.map(|it| segment_store.cache.keep_stripe(need.item, it)).is_some())
        };
        context.run(TaskKind::Read, work, move |archive, is_joined| {
            if is_joined || !is_short {
                // If this node's own piece was damaged, the next want knows, and asks for one more.
                archive.fetcher.met.insert(need.item);
            } else {
                archive.fetcher.wants.entry(need.item).and_modify(|want| want.joining = false);
                archive.scarce.set(need.item.segment, true);
                archive.fills.give_up(need.item.segment);
            }
        });
    }

    /// How many more pieces are needed.
    fn missing(&self, segment_store: &SegmentStore) -> usize {
        let own = segment_store.sound_pieces(self.need.item.segment);
        let own = own.iter().filter(|id| !self.pieces.contains_key(id)).count();
        segment_store.code.needed.saturating_sub(self.pieces.len() + own)
    }

    /// Those of a follower's upstream and spares whose turn has come.
    fn in_turn<'a>(&self, context: &mut Context, sources: &'a [Peer]) -> &'a [Peer] {
        let (begun_ms, gap_ms) =
            (self.begun_ms.unwrap_or(0), if self.urgent { URGENT_SPARE_MS } else { SPARE_MS });
        let count = (0..sources.len() as u64)
            .take_while(|it| context.reached(begun_ms + it * gap_ms))
            .count();
        &sources[..count]
    }

    fn ask_below(&mut self, context: &mut Context, below: impl Iterator<Item = Peer>) {
        let has_no_other_source = self.rounds > 0 || self.wanted_here_ms <= context.uptime_ms;
        if has_no_other_source && !self.joining && self.need.item.block.is_none() {
            let is_due =
                |peer: &Peer| self.asked_below.get(peer).is_none_or(|&ms| context.reached(ms));
            let to = Vec::from_iter(BTreeSet::from_iter(below.filter(is_due)));
            self.asked_below
                .extend(to.iter().map(|&it| (it, context.uptime_ms + UPSTREAM_TIMEOUT_MS)));
            let (item, urgent) = (self.need.item, self.urgent);
            context.send(to, ArchiveMessage::Ask { item, whole: true, urgent });
        }
    }

    fn ask(
        &mut self,
        context: &mut Context,
        segment_store: &SegmentStore,
        sources: &[Peer],
        random: &mut ChaCha8Rng,
    ) {
        if self.joining
            || self.wanted_here_ms <= context.uptime_ms
            || !context.reached(self.next_round_ms)
        {
            return;
        }
        let is_follower = !segment_store.is_producer();
        let sources = if is_follower { self.in_turn(context, sources) } else { sources };
        let awaited = self.asked.iter().filter(|(peer, _)| sources.contains(peer));
        let awaited = awaited.filter(|&(_, &until_ms)| !context.reached(until_ms)).count();
        let mut unasked: Vec<_> =
            sources.iter().filter(|it| !self.asked.contains_key(it)).collect();
        // One who is fetching for a follower is asked again, whether or not the others answer.
        if unasked.is_empty() && (awaited == 0 || is_follower && awaited < sources.len()) {
            self.asked
                .retain(|peer, until_ms| sources.contains(peer) && *until_ms > context.uptime_ms);
            self.rounds += 1;
            self.next_round_ms = context.uptime_ms + (self.rounds * PAUSE_MS).min(LONGEST_PAUSE_MS);
            context.reached(self.next_round_ms);
            return;
        }
        let at_once = match self.need.stripe {
            _ if self.urgent || is_follower => sources.len(),
            None => SEAL_ASKS,
            Some(_) if self.need.item.block.is_some() => 1,
            Some(_) => self.missing(segment_store).max(1),
        };
        let count = at_once.saturating_sub(awaited).min(unasked.len());
        let to: Vec<_> = unasked.partial_shuffle(random, count).0.iter().map(|&&it| it).collect();
        let until_ms =
            context.uptime_ms + if is_follower { UPSTREAM_TIMEOUT_MS } else { TIMEOUT_MS };
        self.asked.extend(to.iter().map(|&peer| (peer, until_ms)));
        context.reached(until_ms);
        // Too few pieces came in the last round, but somebody may still have the whole.
        let (item, whole, urgent) = (self.need.item, self.rounds > 0, self.urgent);
        context.send(to, ArchiveMessage::Ask { item, whole, urgent });
    }
}
