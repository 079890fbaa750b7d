//! A producer's way from a segment's table to deleting its blocks.
//!
//! It polls the others, one segment at a time. Their signatures make the seal. The blocks may go once
//! a final quorum hold their own pieces, which outlasts the liars among them, and somebody holds
//! every other piece. If a seat stays absent, one producer stands in for it. If that one does not,
//! the next does, and in the end every producer keeps the piece itself. So no rule depends on the
//! producers' agreeing about who is absent, and a disagreement only keeps more.
//!
//! Those who are present must also have the [spares](crate::spares) that their number calls for. If the
//! others take none, a producer in the end keeps enough pieces to restore the segment by itself.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_store::LogError;
use marrowgate_types::{Peer, ProducerId, SecretKey};

use crate::blocks::BlockStore;
use crate::code::{Assurance, Code, seal_quorum};
use crate::context::{Context, TaskKind};
use crate::files::{Part, Stage};
use crate::message::{ArchiveMessage, Holding, holding};

/// How long a poll waits for its last answers.
const POLL_MS: u64 = 2_000;
/// How long a seat may be absent before its piece is kept by another, in the time of so many
/// segments. As many stay in the log meanwhile.
const PATIENCE_SEGMENTS: u64 = 8;
/// How many stand-ins are waited for, one after the other.
const STAND_INS: u64 = 2;

type Answers = BTreeMap<ProducerId, Holding>;

#[derive(Default)]
struct Pending {
    due_ms: u64,
    polls: u32,
    /// Since when a final quorum have held their pieces.
    quorate_ms: Option<u64>,
}

struct Poll {
    segment: u64,
    awaited: BTreeSet<Peer>,
    until_ms: u64,
    answers: Answers,
}

#[derive(Default)]
pub(crate) struct Sharing {
    pending: BTreeMap<u64, Pending>,
    poll: Option<Poll>,
    judging: bool,
    /// No poll is due before this.
    idle_until_ms: u64,
}

/// Who judges the answers.
#[derive(Clone)]
pub(crate) struct Signer {
    pub(crate) store: BlockStore,
    pub(crate) me: ProducerId,
    pub(crate) key: Option<SecretKey>,
    pub(crate) window_bytes: u64,
}

enum Verdict {
    TooFew,
    Quorate,
    Done,
}

impl Sharing {
    /// Sees to a segment that is not known to be shared.
    pub(crate) fn add(&mut self, segment: u64) {
        self.pending.entry(segment).or_default();
        self.idle_until_ms = 0;
    }

    /// The segments of which some piece is not known to be held.
    pub(crate) fn count(&self) -> usize {
        self.pending.len()
    }

    pub(crate) fn take(&mut self, from: Peer, segment: u64, holding: Option<Holding>) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.segment == segment) {
            poll.awaited.remove(&from);
            poll.answers.extend(from.producer().zip(holding));
        }
    }

    pub(crate) fn pass(&mut self, context: &mut Context, signer: &Signer, others: &[Peer]) {
        if self.poll.is_none() && !self.judging && context.reached(self.idle_until_ms) {
            let next = self.pending.iter().min_by_key(|(_, pending)| pending.due_ms);
            self.idle_until_ms = next.map_or(u64::MAX, |(_, pending)| pending.due_ms);
            if let Some((&segment, _)) = next.filter(|_| context.reached(self.idle_until_ms)) {
                context.send(others.to_vec(), ArchiveMessage::Poll(segment));
                let (awaited, until_ms) =
                    (others.iter().copied().collect(), context.uptime_ms + POLL_MS);
                self.poll = Some(Poll { segment, awaited, until_ms, answers: Answers::new() });
            }
        }
        let ended = |poll: &mut Poll| poll.awaited.is_empty() || context.reached(poll.until_ms);
        let Some(Poll { segment, answers, .. }) = self.poll.take_if(ended) else { return };
        let (now_ms, slot_ms) = (context.uptime_ms, context.block_time_ms);
        let segment_ms = signer.store.segment_store.segment_blocks * slot_ms;
        let waited_ms = self.pending[&segment].quorate_ms.map_or(0, |since_ms| now_ms - since_ms);
        let signer = signer.clone();
        self.judging = true;
        let work = move || {
            let first_ms = signer.first_patience_ms(segment, segment_ms);
            let turns =
                (waited_ms / (PATIENCE_SEGMENTS * segment_ms)).max((waited_ms >= first_ms).into());
            Ok((signer.advance(segment, answers, turns)?, first_ms))
        };
        context.run(TaskKind::Upkeep, work, move |archive, (verdict, first_ms)| {
            let Self { pending, judging, .. } = &mut archive.sharing;
            *judging = false;
            let Some(it) = pending.get_mut(&segment) else { return };
            it.due_ms = now_ms + (slot_ms << it.polls.min(16)).min(first_ms / 4).max(slot_ms);
            it.polls += 1;
            match verdict {
                Verdict::TooFew => it.quorate_ms = None,
                Verdict::Quorate => _ = it.quorate_ms.get_or_insert(now_ms),
                Verdict::Done => _ = pending.remove(&segment),
            }
        });
    }
}

impl Signer {
    pub(crate) fn final_quorum(&self) -> usize {
        self.store.segment_store.seating().committee.final_quorum()
    }

    /// How long a seat may be absent before the first stand-in. The log cannot be cut meanwhile, so
    /// at high rates that is only as long as a quarter of the window takes to fill.
    fn first_patience_ms(&self, segment: u64, segment_ms: u64) -> u64 {
        let seal = self.store.segment_store.own_seal(segment);
        let bytes = seal.and_then(|(seal, _)| seal.table.ends.last().copied()).unwrap_or(0);
        let filling_ms = (self.window_bytes / 4).saturating_mul(segment_ms) / bytes.max(1);
        filling_ms.clamp(segment_ms / 4, PATIENCE_SEGMENTS * segment_ms)
    }

    /// Takes a segment as far as `answers` allow, after `turns` of waiting for absent seats.
    fn advance(&self, segment: u64, mut answers: Answers, turns: u64) -> Result<Verdict, LogError> {
        let segment_store = &self.store.segment_store;
        let own =
            holding(segment_store, self.key.as_ref(), segment).zip(segment_store.own_seal(segment));
        let Some((own, (mut seal, was))) = own else { return Ok(Verdict::TooFew) };
        let seating = segment_store.seating();
        answers.retain(|&id, _| seating.committee.has(id));
        let all = answers.len();
        answers.retain(|_, answer| answer.digest == own.digest);
        if all - answers.len() >= segment_store.seal_quorum() {
            tracing::error!(segment, "the others pack these blocks differently: report this");
        }
        answers.extend(seating.committee.has(self.me).then_some((self.me, own)));
        if was == Stage::Tabled {
            let quorum = seal_quorum(&seating.committee);
            let signed = |assurance| {
                let alike = answers.iter().filter(|(_, answer)| answer.assurance == assurance);
                let signatures = alike.map(|(&id, answer)| (id, answer.signature));
                let signatures: BTreeMap<_, _> = signatures.take(quorum).collect();
                (signatures.len() == quorum).then_some((assurance, signatures))
            };
            let Some(best) = signed(Assurance::Receipts).or_else(|| signed(Assurance::Blocks))
            else {
                return Ok(Verdict::TooFew);
            };
            (seal.signed, seal.signatures) = best;
        }
        let code = segment_store.code;
        let keeping = |spares| -> Vec<_> {
            let has_them =
                |id: &_| seating.with_spares(code, *id, spares).is_subset(&answers[id].pieces);
            answers.keys().copied().filter(has_them).collect()
        };
        let due = |holders: &[_]| seating.spares_among(code, &seating.committee, holders);
        let is_left_alone = turns > STAND_INS;
        let outlasts_a_loss = (0..code.needed).any(|spares| due(&keeping(spares)) <= spares)
            || is_left_alone && keeping(code.needed).contains(&self.me);
        let (present, unheld) = (keeping(0), unheld(code, &answers));
        let verdict = match () {
            () if !code.divides() => Verdict::Done,
            () if present.len() < self.final_quorum() => Verdict::TooFew,
            () if unheld.is_empty() && outlasts_a_loss => Verdict::Done,
            () => Verdict::Quorate,
        };
        let stage = if matches!(verdict, Verdict::Done) { Stage::Shared } else { Stage::Sealed };
        if stage > was {
            segment_store.save_seal(&seal, stage)?;
        }
        if matches!(verdict, Verdict::Quorate) {
            let mine =
                unheld.into_iter().filter(|&it| self.stands_in(segment, it, &present, turns));
            mine.for_each(|piece| segment_store.want(segment, Part::Piece(piece)));
            if turns > 0 && !outlasts_a_loss {
                let spares = if is_left_alone { code.needed } else { due(&present) };
                for piece in seating.with_spares(code, self.me, spares) {
                    segment_store.want(segment, Part::Piece(piece));
                }
            }
        }
        self.store.release(segment)?;
        self.store.trim_log()?;
        Ok(verdict)
    }

    /// The choice moves with the segment, so that the burden is spread.
    fn stands_in(
        &self,
        segment: u64,
        piece: ProducerId,
        present: &[ProducerId],
        turns: u64,
    ) -> bool {
        let absent_before = piece.index() - present.partition_point(|&id| id < piece);
        let chosen = |turn: u64| {
            let place = segment + absent_before as u64 + turn * (present.len() as u64 / 2);
            present[place as usize % present.len()]
        };
        turns > STAND_INS || (0..turns).any(|turn| chosen(turn) == self.me)
    }
}

/// The pieces that nobody says it holds.
fn unheld(code: Code, answers: &Answers) -> Vec<ProducerId> {
    let held: BTreeSet<_> = answers.values().flat_map(|answer| &answer.pieces).collect();
    (0..).map(ProducerId).take(code.pieces).filter(|id| !held.contains(id)).collect()
}
