//! The archive: every final block, kept behind the log in a share of the disk.
//!
//! A *segment* is a fixed range of final blocks in a compact encoding, which is the same on every
//! node. It is cut into *stripes*, and each stripe is coded into a *piece* for each producer, so that
//! any third of them restore it. A segment's *table* has the hashes of all that, and its *seal* is
//! the table with enough producers' signatures. The *whole* is the segment uncoded.
//!
//! | Node | Keeps of each segment |
//! | --- | --- |
//! | a producer | the seal and its piece, and the blocks in its log until every piece is held |
//! | an archive | the seal and the whole, beside any piece |
//! | any other follower | nothing |
//!
//! Invariants:
//! - A producer or an archive deletes a block from its log only once it holds its share of that
//!   block's segment.
//! - A producer deletes its last copy of a segment only once every piece is held. It never deletes a piece.
//! - Nothing is served or stored unless it matches a table that this node made, or that is sealed.
//!
//! No block, vote or answer waits for any of this.

mod build;
mod cache;
mod code;
mod copy;
mod dictionary;
mod doubts;
mod download;
mod files;
mod forgone;
mod gather;
mod headers;
mod notes;
mod rebuild;
mod rerun;
mod salvage;
mod scratch;
mod share;
mod shelf;
mod store;
mod survey;
mod talk;
#[cfg(test)]
mod tests;
mod upkeep;

use std::collections::BTreeMap;

use marrowgate_types::{Hash, Height, Seats, SecretKey, encode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::code::{Seal, has_pieces};
pub use self::copy::{Fetch, Incomplete, complete_copy};
use self::doubts::Doubts;
use self::files::{Part, Stage};
use self::gather::Gatherer;
use self::salvage::Salvage;
use self::share::{Judge, Sharing};
pub use self::shelf::{Item, Need};
pub use self::store::{BlockStore, Lookup};
pub use self::talk::{Holding, Supply, Talk};
use self::upkeep::Upkeep;
use crate::io::Io;
use crate::peers::Peers;
use crate::{Action, Allowance, Config, Halt, Job, JobKind, Message, Peer, Place};

/// The most questions of one peer, and of all followers, that are being answered.
const MAX_PEER_READS: usize = gather::MOST_STRIPES;
const MAX_FOLLOWER_READS: usize = gather::MOST_STRIPES;
/// What all followers together are sent of old blocks.
const FOLLOWER_BYTES_PER_S: u64 = 64 << 20;

/// The part of a replica that looks after the archive.
pub(crate) struct Archive {
    pub(crate) store: BlockStore,
    /// Only a producer has one.
    judge: Option<Judge>,
    upkeep: Upkeep,
    sharing: Sharing,
    gatherer: Gatherer,
    doubts: Doubts,
    salvage: Salvage,
    random: ChaCha8Rng,
    /// The uptime at the last pass.
    now_ms: u64,
    /// The segments below this are final.
    frontier: u64,
    /// The first that this node, or one that it gets history from, has a seal of.
    first_sealed: Option<u64>,
    questions: Vec<(Peer, Talk)>,
    reads: BTreeMap<Peer, usize>,
    answers: Vec<(Peer, Talk)>,
    served: Allowance,
}

/// Runs a job whose result comes back to the archive.
fn run<T: Send + 'static>(
    io: &mut Io<'_>,
    kind: JobKind,
    work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
    then: impl FnOnce(&mut Archive, T) + Send + 'static,
) {
    io.act(Action::Run(Job::new(kind, work, |replica, done| then(&mut replica.archive, done))));
}

impl Archive {
    pub(crate) fn new(store: BlockStore, config: &Config) -> Self {
        let mut random = ChaCha8Rng::from_seed(Hash::of(&encode(&("archive", config.entropy))).0);
        let key: Option<SecretKey> = config.sign_votes.then(|| config.key.clone());
        let final_quorum = Seats::new(&config.genesis).latest().final_quorum();
        let window_bytes = config.settings.window_bytes;
        let judge = store.shelf.me.map(|me| Judge {
            store: store.clone(),
            me,
            key,
            final_quorum,
            window_bytes,
        });
        let segments = store.shelf.segment_of(*store.log.heights().end()) + 1;
        let mut archive = Self {
            upkeep: Upkeep::new(random.next_u64() % segments, &store),
            store,
            judge,
            random,
            sharing: Sharing::default(),
            gatherer: Gatherer::default(),
            doubts: Doubts::new(),
            salvage: Salvage::new(),
            now_ms: 0,
            frontier: 0,
            first_sealed: None,
            questions: Vec::new(),
            reads: BTreeMap::new(),
            answers: Vec::new(),
            served: Allowance::default(),
        };
        archive.store.shelf.unshared().into_iter().for_each(|it| archive.share_if_unshared(it));
        archive
    }

    /// The segments of which this node lacks its share, and those that wait for others' shares.
    /// Until it has `caught_up` it cannot know that it lacks none.
    pub(crate) fn backlog(&self, caught_up: bool) -> (u64, u64) {
        // Blocks that a state sync has just skipped come only once their segment is complete.
        let (shelf, first_logged) = (&self.store.shelf, self.store.log.heights().start().0);
        let skipped = first_logged > *shelf.heights_of(self.frontier).start();
        let lacking = self.upkeep.lacking()
            + usize::from((skipped || !caught_up) && shelf.share().count() > 0);
        // A forgone segment still counts while there is hope for it.
        let lacking = lacking.max(self.salvage.is_hopeful().into());
        (lacking as u64, self.sharing.count() as u64)
    }

    /// Fetches what a client is waiting for.
    pub(crate) fn recall(&mut self, needs: Vec<Need>, uptime_ms: u64) {
        for need in needs.into_iter().filter(|need| !self.store.shelf.cache.has(need.item)) {
            self.gatherer.want(need, true, uptime_ms);
        }
    }

    /// Takes in a message, and says whether it could have come from an honest peer.
    pub(crate) fn receive(&mut self, from: Peer, talk: Talk) -> bool {
        match talk {
            Talk::Holding(segment, holding) => self.sharing.take(from, segment, holding),
            Talk::Outlines(segment, outlines) => {
                if let Some(survey) = &mut self.upkeep.survey {
                    survey.take(from, segment, outlines);
                }
            }
            Talk::Answer(item, it) => {
                self.salvage.take(from, item, &it);
                return self.gatherer.take(&self.store.shelf, from, (item, it), self.now_ms);
            }
            question => self.questions.push((from, question)),
        }
        true
    }

    /// Does what is due. Only a node that has `caught_up` spends its links on its past.
    pub(crate) fn pass(
        &mut self,
        io: &mut Io<'_>,
        peers: &Peers,
        finalized: Height,
        caught_up: bool,
    ) {
        (self.now_ms, self.frontier) =
            (io.uptime_ms, self.store.shelf.segment_of(finalized.next()));
        for (from, question) in std::mem::take(&mut self.questions) {
            self.answer(io, peers, from, question);
        }
        for (to, answer) in self.answers.drain(..).filter(|(to, _)| peers.links.contains_key(to)) {
            io.send(vec![to], &Message::Archive(answer));
        }
        let sources = match self.judge {
            Some(_) => peers.producers(),
            None => [Place::Fed, Place::Spare]
                .map(|it| peers.matching(|_, link| link.gets == it))
                .concat(),
        };
        self.upkeep.seal(io, &self.store, finalized);
        self.hear_of_forgone(io, peers);
        self.settle_doubts(io, finalized, caught_up && !sources.is_empty());
        if caught_up {
            self.upkeep.fill(io, &self.store, &mut self.gatherer, &sources, self.first_sealed);
            self.upkeep.scrub(io, &self.store);
        }
        if caught_up && self.judge.is_some() {
            self.salvage(io, peers);
        }
        self.upkeep.rebuild.save(io, &self.store);
        if let Some(judge) = &self.judge {
            self.sharing.pass(io, judge, &sources);
            if let Some(survey) = self.upkeep.survey.take_if(|survey| survey.has_ended(io)) {
                survey.conclude(io, judge);
            }
        }
        self.gatherer.pass(
            io,
            &self.store.shelf,
            (&sources, &peers.toward_archives()),
            &mut self.random,
        );
    }

    /// Goes on with a segment whose files a job has tried to write.
    fn wrote(&mut self, segment: u64) {
        self.upkeep.fill_if_lacking(&self.store, segment);
        self.share_if_unshared(segment);
    }

    fn share_if_unshared(&mut self, segment: u64) {
        let shelf = &self.store.shelf;
        let unshared = shelf.stage(segment).is_some_and(|stage| stage < Stage::Shared);
        let is_here = || shelf.holds(segment, Part::Whole) || self.store.is_logged(segment);
        // A producer that has lost its disk may have held an absent seat's piece too.
        let has_piece = || {
            shelf.stage(segment).is_some_and(Stage::is_sealed)
                && !shelf.sound_pieces(segment).is_empty()
        };
        if self.judge.is_some() && unshared && (is_here() || has_piece()) {
            self.sharing.add(segment);
        }
    }

    fn answer(&mut self, io: &mut Io<'_>, peers: &Peers, from: Peer, question: Talk) {
        let is_colleague = self.judge.is_some() && from.producer().is_some();
        let is_above = peers.upstream().is_some_and(|(upstream, _)| upstream == from);
        let has_place = peers.links.get(&from).is_some_and(|link| {
            link.gives != Place::None || link.gets != Place::None && from.producer().is_some()
        });
        let has_place = is_above || has_place;
        let followers = self.reads.iter().filter(|(peer, _)| peer.producer().is_none());
        let has_turn = is_colleague
            || has_place
                && followers.map(|(_, reads)| reads).sum::<usize>() < MAX_FOLLOWER_READS
                && self.served.due_ms() <= self.now_ms;
        let (segment, shelf) = (question.segment(), self.store.shelf.clone());
        if !has_turn || segment >= self.frontier || self.reads.get(&from) >= Some(&MAX_PEER_READS) {
            return self.answers.push(match question {
                Talk::Ask { item, .. } => (from, Talk::Answer(item, Supply::Nothing)),
                Talk::Survey(_) => (from, Talk::Outlines(segment, None)),
                _ => (from, Talk::Holding(segment, None)),
            });
        }
        // Its pieces were too few. If the blocks are still in the log, this may be their last copy.
        let is_short = is_colleague
            && matches!(question, Talk::Ask { whole: true, item, .. } if item.stripe.is_some() && item.block.is_none());
        if is_short && self.store.is_logged(segment) {
            shelf.want(segment, Part::Whole);
        }
        *self.reads.entry(from).or_default() += 1;
        let is_last_resort = matches!(question, Talk::Ask { whole: true, .. })
            && !peers.toward_archives().is_empty();
        let key = self.judge.as_ref().and_then(|judge| judge.key.clone());
        // A survey may pack a whole segment, which no client is to wait behind.
        let kind =
            if matches!(question, Talk::Survey(_)) { JobKind::Archive } else { JobKind::Recall };
        let store = self.store.clone();
        let work = move || {
            Ok(match question {
                Talk::Ask { item, .. } if item.block.is_some() => {
                    (Talk::Answer(item, talk::supply_loose(&store, item)?), None)
                }
                Talk::Ask { item, whole, urgent } => {
                    match talk::supply(&shelf, item, whole, is_colleague) {
                        Ok(pieces @ Supply::Pieces(_)) if whole => {
                            let need = item
                                .stripe
                                .and_then(|it| Need::stripe(&*shelf.seal(segment).ok()?, it));
                            (Talk::Answer(item, pieces), need.map(|need| (need, urgent)))
                        }
                        Ok(supply) => (Talk::Answer(item, supply), None),
                        Err(need) => (Talk::Answer(item, Supply::Nothing), Some((need, urgent))),
                    }
                }
                Talk::Survey(_) => {
                    (Talk::Outlines(segment, survey::outlines(&store, segment)?), None)
                }
                _ => (Talk::Holding(segment, talk::holding(&shelf, key.as_ref(), segment)), None),
            })
        };
        run(io, kind, work, move |archive, (answer, lacking)| {
            archive.reads.entry(from).and_modify(|reads| *reads -= 1);
            archive.reads.retain(|_, reads| *reads > 0);
            if !is_colleague {
                let bytes = borsh::object_length(&answer).unwrap_or(0) as u64;
                archive.served.spend(archive.now_ms, bytes, FOLLOWER_BYTES_PER_S);
            }
            match lacking {
                Some((need, urgent)) if !is_colleague && !is_above => {
                    archive.gatherer.want(need, urgent, archive.now_ms);
                }
                Some((need, urgent)) if is_last_resort => {
                    archive.gatherer.want_from_below(need, urgent, archive.now_ms);
                }
                _ => {}
            }
            archive.answers.push((from, answer));
        });
    }
}
