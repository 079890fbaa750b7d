//! How old a node's knowledge of the chain may be.
//!
//! A peer's *word* says that at some moment the chain had come no further than certain blocks. A block's
//! certificate may have reached one node alone, but a majority has voted to confirm it, and a word counts such
//! a vote. So a node that has reached the blocks in the words of a majority lacks nothing that was confirmed
//! before the oldest of them. A follower has only its
//! upstream's word, which comes from a producer and carries the age of that producer's knowledge. Followers
//! pass it on as they do blocks, without waiting until they have run those.
//!
//! A producer's own votes count against it in the same way, also if it is the only one: its followers
//! may have a certificate before it has saved and indexed the block itself.
//!
//! Likewise a word names the last vote to finalize. That gives a second date, for the final
//! state alone, which stands still while the fate of such a vote is unknown.
//!
//! A word is dated by an echo of this node's own clock, and never by when it arrives: after a pause
//! the sockets are full of old words, and other nodes' clocks may be wrong. That clock is the
//! [steady](Moment) one.
//!
//! | Module | Job |
//! | --- | --- |
//! | `pulses` | exchanges those words |
//! | `readiness` | whether the node has caught up, and what it may serve |
//! | `lag` | whether a producer's clients would do better elsewhere |
//! | `timekeeper`, `clocks` | the time that the nodes keep together |

mod clocks;
mod lag;
mod pulses;
pub(crate) mod readiness;
mod timekeeper;

use std::collections::{BTreeMap, VecDeque};

pub(crate) use self::lag::Lag;
pub(crate) use self::pulses::{Around, Pulses};
pub(crate) use self::timekeeper::Timekeeper;
use crate::{Moment, Now, Peer, Pulse};
use marrowgate_wire::{Reach, Word};

/// The most words of one peer that are kept until their blocks are reached.
const MAX_UNREACHED: usize = 8;
/// How far an echo may run ahead because a peer's clock runs faster.
const DRIFT_MS: u64 = 50;

/// Dated claims of how far the chain had come, oldest first.
#[derive(Debug, Default)]
struct Trail {
    /// The date of the last whose blocks this node has.
    reached: Option<Moment>,
    unreached: VecDeque<(Moment, Reach)>,
}

impl Trail {
    fn add(&mut self, date: Moment, reach: Reach) {
        let is_full = self.unreached.len() == MAX_UNREACHED;
        self.unreached.pop_back_if(|(_, last)| is_full || *last == reach);
        self.unreached.push_back((date, reach));
    }

    fn advance(&mut self, ours: Reach) {
        if let Some(last) = self.unreached.iter().rposition(|(_, it)| ours.covers(*it)) {
            self.reached = self.unreached.drain(..=last).next_back().map(|(at, _)| at);
        }
    }
}

/// What one peer has said.
#[derive(Debug, Default)]
struct Witness {
    /// Its last stamp, and this node's uptime when that came.
    stamp: Option<(Moment, u64)>,
    /// The date of its last word.
    heard: Option<Moment>,
    /// That word, and the moment at which it had its ages.
    word: Option<(Moment, Word)>,
    blocks: Trail,
    finality: Trail,
}

/// The dates up to which enough peers have given their word.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Dates {
    pub(crate) heard: Option<Moment>,
    pub(crate) reached: Option<Moment>,
    pub(crate) finality: Option<Moment>,
}

/// The words of a node's peers.
#[derive(Debug, Default)]
pub(crate) struct Witnesses(BTreeMap<Peer, Witness>);

impl Witnesses {
    /// The pulse to send to `peer` now.
    pub(crate) fn pulse(&self, peer: Peer, now: Now, uptime_ms: u64, word: Option<Word>) -> Pulse {
        let stamp = self.0.get(&peer).and_then(|witness| witness.stamp);
        let echo = stamp.map(|(stamp, came_ms)| stamp.after_ms(uptime_ms - came_ms));
        Pulse { wall: now.wall, stamp: now.steady, echo, word, doubts_time: false }
    }

    /// Takes in a pulse, and its word if that `counts`. Returns whether the sender needs an answer
    /// before it can date anything.
    pub(crate) fn hear(
        &mut self,
        peer: Peer,
        pulse: Pulse,
        counts: bool,
        now: Moment,
        uptime_ms: u64,
    ) -> bool {
        let witness = self.0.entry(peer).or_default();
        let is_new = witness.stamp.replace((pulse.stamp, uptime_ms)).is_none();
        // An echo from the future is of the clock of an earlier run.
        let echo = pulse.echo.filter(|&echo| echo <= now.after_ms(DRIFT_MS));
        if let (Some(echo), Some(word), true) = (echo, pulse.word, counts) {
            let date = echo.min(now).before_ms(word.age_ms);
            (witness.heard, witness.word) = (Some(date), Some((echo.min(now), word)));
            witness.blocks.add(date, word.reach);
            if let Some((finalized, age_ms)) = word.finality {
                let reach = Reach { finalized, ..word.reach };
                witness.finality.add(echo.min(now).before_ms(age_ms), reach);
            }
        }
        is_new || pulse.echo.is_none()
    }

    /// The last word of `peer`, with the ages that it has `now`.
    fn word_of(&self, peer: Peer, now: Moment) -> Option<Word> {
        let (given, Word { reach, age_ms, finality }) = self.0.get(&peer)?.word?;
        let aged = |age_ms: u64| age_ms.saturating_add(now.ms_since(given));
        let finality = finality.map(|(finalized, age_ms)| (finalized, aged(age_ms)));
        Some(Word { reach, age_ms: aged(age_ms), finality })
    }

    /// Forgets the peers that are not `linked`.
    pub(crate) fn retain(&mut self, linked: impl Fn(&Peer) -> bool) {
        self.0.retain(|peer, _| linked(peer));
    }

    /// Forgets what the peers have said, but for those whose word `counts`.
    pub(crate) fn keep_words(&mut self, counts: impl Fn(Peer) -> bool) {
        for (_, witness) in self.0.iter_mut().filter(|(peer, _)| !counts(**peer)) {
            *witness = Witness { stamp: witness.stamp, ..Witness::default() };
        }
    }

    /// The dates that `needed` peers vouch for, when this node has come as far as `ours`.
    pub(crate) fn dates(&mut self, ours: Reach, needed: usize) -> Dates {
        for witness in self.0.values_mut() {
            witness.blocks.advance(ours);
            witness.finality.advance(ours);
        }
        let vouched = |date: fn(&Witness) -> Option<Moment>| {
            let mut dates: Vec<_> = self.0.values().filter_map(date).collect();
            let place = dates.len().checked_sub(needed)?;
            Some(*dates.select_nth_unstable(place).1)
        };
        Dates {
            heard: vouched(|it| it.heard),
            reached: vouched(|it| it.blocks.reached),
            finality: vouched(|it| it.finality.reached),
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{Round, Timestamp};

    use marrowgate_types::ProducerId;

    use super::*;

    const ME: Peer = Peer::Producer(ProducerId(0));

    fn reach(round: u64) -> Reach {
        Reach { confirmed: Round(round), finalized: Round(round) }
    }

    fn at(ms: i64) -> Now {
        Now { wall: Timestamp::ZERO, steady: Moment(ms) }
    }

    /// Has a peer, whose clock is an hour fast, get a pulse sent at `asked`, and answer 100 ms later
    /// that it is at `round`. The answer is read at `read`.
    fn exchange(ours: &mut Witnesses, peer: u16, asked: i64, round: u64, read: i64) {
        let (peer, mut theirs) = (Peer::Producer(ProducerId(peer)), Witnesses::default());
        let (ask, clock) = (ours.pulse(peer, at(asked), 0, None), asked + 3_600_000);
        assert!(theirs.hear(ME, ask, true, Moment(clock), 7));
        let word = Some(Word { reach: reach(round), age_ms: 0, finality: None });
        let answer = theirs.pulse(ME, at(clock + 100), 107, word);
        ours.hear(peer, answer, true, Moment(read), 0);
    }

    #[test]
    fn a_word_that_lay_in_a_socket_is_as_old_as_when_it_was_given() {
        let mut ours = Witnesses::default();
        exchange(&mut ours, 1, 1_000, 5, 61_000);
        assert_eq!(ours.dates(reach(5), 1).reached, Some(Moment(1_100)));
    }

    #[test]
    fn a_word_counts_only_once_its_blocks_are_reached() {
        let mut ours = Witnesses::default();
        (1..=20).for_each(|round| exchange(&mut ours, 1, round * 1_000, round as u64, 30_000));
        let heard = Some(Moment(20_100));
        assert_eq!(ours.dates(reach(0), 1), Dates { heard, reached: None, finality: None });
        assert_eq!(ours.dates(reach(3), 1).reached, Some(Moment(3_100)));
        let unsaved = Reach { confirmed: Round(20), finalized: Round(4) };
        assert_eq!(ours.dates(unsaved, 1).reached, Some(Moment(4_100)));
        assert_eq!(ours.dates(reach(20), 1).reached, heard);
    }

    #[test]
    fn the_oldest_of_the_needed_words_decides_and_one_wild_claim_holds_nothing_up() {
        let mut ours = Witnesses::default();
        for (peer, asked, round) in [(1, 1_000, 5), (2, 2_000, 5), (3, 3_000, 5), (4, 4_000, 999)] {
            exchange(&mut ours, peer, asked, round, 5_000);
        }
        assert_eq!(ours.dates(reach(5), 2).reached, Some(Moment(2_100)));
        assert_eq!(ours.dates(reach(5), 4).reached, None);
    }
}
