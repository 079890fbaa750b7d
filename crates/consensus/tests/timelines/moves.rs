//! The rules, as every move that they allow from a state.

use crate::state::{Change, Disk, Id, Kind, Set, State};
use crate::{Case, Weakening};

/// A move, for the story of a counterexample.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Move {
    Block { voters: Set },
    Ask { askers: Set, decision: Id },
    Assemble { sound: Set },
    Join { at: u8, restart: Id },
    Jump { at: u8, to: Id },
    Recover { at: u8, timeline: Id, tip: Id, witnesses: Set },
    Lose { at: u8 },
    AllAnswer { tip: Id },
    Lure { at: u8, restart: Id },
}

pub(crate) struct Rules<'a> {
    case: &'a Case,
    state: &'a State,
    moves: Vec<(Move, State)>,
}

impl<'a> Rules<'a> {
    pub(crate) fn new(case: &'a Case, state: &'a State) -> Self {
        Self { case, state, moves: Vec::new() }
    }

    pub(crate) fn moves(mut self) -> Vec<(Move, State)> {
        let (case, state) = (self.case, self.state);
        let (entries, timelines) = (state.entries(|_| true), state.timelines());
        if entries.without(timelines).len() < case.blocks {
            entries.members().for_each(|parent| self.make_blocks_on(parent));
            entries.members().for_each(|decision| self.ask(decision));
        }
        if timelines.len() <= case.restarts {
            entries.members().for_each(|base| self.assemble_lossy(base));
            entries.members().for_each(|base| self.assemble_lossless(base));
        }
        for at in state.honest().members() {
            timelines.members().skip(1).for_each(|restart| self.join(at, restart));
            entries.members().for_each(|to| self.jump(at, to));
            for timeline in timelines.members().filter(|_| state.disk(at).timeline.is_none()) {
                entries.members().for_each(|tip| self.recover(at, timeline, tip));
            }
            if case.loses_disks && *state.disk(at) != Disk::default() {
                self.push(Move::Lose { at }, |after| *after.disk_mut(at) = Disk::default());
            }
            if self.is(Weakening::RestartIsFollowedUnasked) {
                timelines.members().for_each(|restart| self.lure(at, restart));
            }
        }
        if self.is(Weakening::MarklessDisksVoteOnceAllAnswer) {
            entries.members().for_each(|tip| self.all_answer(tip));
        }
        self.moves
    }

    fn is(&self, weakening: Weakening) -> bool {
        self.case.weakening == Some(weakening)
    }

    fn push(&mut self, step: Move, change: impl FnOnce(&mut State)) {
        let mut after = self.state.clone();
        change(&mut after);
        self.moves.push((step, after));
    }

    /// Whether two timelines have the same id. A real one covers the cards' random numbers.
    pub(crate) fn same_id(&self, one: Id, other: Id) -> bool {
        let state = self.state;
        let count = |id: Id| state.timelines().and(state.entry(id).lineage).len();
        let terms = |id: Id| (id > 0, state.entry(id).parent, state.committee(id));
        match self.case.weakening {
            Some(Weakening::NoNewTimeline) => true,
            Some(Weakening::IdIsACounter) => count(one) == count(other),
            Some(Weakening::IdCoversOnlyBaseAndCommittee) => terms(one) == terms(other),
            _ => one == other,
        }
    }

    /// Rule 6: whether a machine on `timeline` takes the certificate of `block`.
    fn verifies(&self, timeline: Id, block: Id) -> bool {
        let made_in = self.state.entry(block).timeline;
        self.same_id(made_in, timeline)
            || self.is(Weakening::NoIdInVotes)
            || self.is(Weakening::EndedTimelinesCountPastTheBase)
                && self.state.descends(timeline, made_in)
    }

    fn links(&self, one: Id, other: Id) -> bool {
        self.same_id(one, other) || self.is(Weakening::NoIdInTheHandshake)
    }

    /// Rule 2: starting a node voids its card.
    fn run(case: &Case, disk: &mut Disk, votes: bool) {
        match case.weakening {
            Some(Weakening::CardOutlivesARun) => {}
            Some(Weakening::OnlyAVoteVoidsACard) if !votes => {}
            _ => (disk.cards, disk.sound_cards) = (Set::EMPTY, Set::EMPTY),
        }
    }

    /// The honest machines with sound disks that take themselves to be on `timeline`.
    fn voters_on(&self, timeline: Id) -> Set {
        let is_on = |disk: &Disk| disk.timeline.is_some_and(|it| self.same_id(it, timeline));
        self.state.those(|it| is_on(&it.disk) && !it.disk.is_lured)
    }

    /// The fewest honest machines among `able` that make `size` of `committee` with its Byzantine ones.
    fn quorums(&self, committee: Set, able: Set, size: u32) -> impl Iterator<Item = Set> + use<> {
        let byzantine = committee.and(self.state.byzantine()).len();
        committee.and(able).subsets_of(size.saturating_sub(byzantine))
    }

    /// Operators choose no committee whose final blocks its Byzantine members could fork.
    fn is_tolerant(&self, committee: Set) -> bool {
        let byzantine = committee.and(self.state.byzantine()).len();
        committee != Set::EMPTY && 2 * committee.final_quorum() - committee.len() > byzantine
    }

    fn make_blocks_on(&mut self, parent: Id) {
        let state = self.state;
        let timeline = state.entry(parent).timeline;
        // Rule 4: a lossless restart opens only once a majority has joined.
        let is_shut = state.entry(timeline).kind == Kind::Lossless { is_open: false };
        if is_shut && !self.is(Weakening::NoOpeningQuorum) {
            return;
        }
        let (committee, next) = (state.committee(parent), state.next_committee(parent));
        self.make_block(parent, Change::None, [committee, next]);
        let decisions = state.entries(|it| matches!(it.change(), Change::Decides { .. }));
        match state.decision(parent).map(|it| state.entry(it).change()) {
            Some(Change::Decides { is_open: true }) => {
                self.make_block(parent, Change::HandsOver, [next, next]);
            }
            None if decisions.len() < self.case.changes => {
                for next in state.those(|_| true).members().map(|at| committee.toggled(at)) {
                    if self.is_tolerant(next) {
                        let change = Change::Decides { is_open: false };
                        self.make_block(parent, change, [committee, next]);
                    }
                }
            }
            _ => {}
        }
        let base = state.entry(parent).parent;
        if self.is(Weakening::EndedTimelinesHandOver)
            && parent == timeline
            && state.decision(base).is_some_and(|it| state.has_final_block(it, base))
        {
            self.make_block(parent, Change::HandsOver, [state.next_committee(base); 2]);
        }
    }

    fn make_block(&mut self, parent: Id, change: Change, committees: [Set; 2]) {
        let (case, state, committee) = (self.case, self.state, committees[0]);
        // Only Byzantine producers can make a later block that does not extend a soft lock.
        let is_free = |disk: &Disk| {
            state.descends(parent, disk.tip)
                || case.byzantine > 0 && parent > disk.tip && state.descends(parent, disk.hard_lock)
        };
        let able = self.voters_on(state.entry(parent).timeline);
        let able = able.and(state.those(|it| is_free(&it.disk)));
        for size in
            Set::from_iter([committee.majority(), committee.final_quorum()].map(|it| it as u8))
                .members()
                .map(u32::from)
        {
            let is_final = size == committee.final_quorum();
            for voters in self.quorums(committee, able, size) {
                self.push(Move::Block { voters }, |after| {
                    let id = after.add(parent, Kind::Block { is_final, change }, committees);
                    for at in voters.members() {
                        let disk = after.disk_mut(at);
                        Self::run(case, disk, true);
                        disk.tip = id;
                        if is_final && case.byzantine > 0 {
                            disk.hard_lock = id;
                        }
                    }
                });
            }
        }
    }

    /// A majority of the old committee is shown that a decision is final, and asks for the next epoch.
    fn ask(&mut self, decision: Id) {
        let (case, state, entry) = (self.case, self.state, self.state.entry(decision));
        let Kind::Block { is_final, change: Change::Decides { is_open: false } } = entry.kind
        else {
            return;
        };
        let proofs = state.entries(|it| {
            it.is_final_block() && it.timeline == entry.timeline && it.lineage.has(decision)
        });
        let (committee, able) = (state.committee(decision), self.voters_on(entry.timeline));
        let quorums = self.quorums(committee, able, committee.majority());
        for askers in quorums.filter(|_| proofs != Set::EMPTY) {
            self.push(Move::Ask { askers, decision }, |after| {
                let change = Change::Decides { is_open: true };
                after.tree[usize::from(decision)].kind = Kind::Block { is_final, change };
                for at in askers.members() {
                    Self::run(case, after.disk_mut(at), false);
                    after.disk_mut(at).asked.put(decision, true);
                }
            });
        }
    }

    /// Rule 3. All but the `absent` hand in a card.
    fn assemble(&mut self, base: Id, kind: Kind, committee: Set, [sound, absent]: [Set; 2]) {
        if !self.is_tolerant(committee) {
            return;
        }
        self.push(Move::Assemble { sound }, |after| {
            let id = after.add(base, kind, [committee; 2]);
            for at in after.honest().members() {
                after.disk_mut(at).cards.put(id, !absent.has(at));
                after.disk_mut(at).sound_cards.put(id, sound.has(at));
            }
        });
    }

    /// Any backup may be the newest that the operators find.
    fn assemble_lossy(&mut self, base: Id) {
        for committee in self.state.committee(base).subsets().filter(|_| self.case.has_lossy) {
            self.assemble(base, Kind::Lossy, committee, [Set::EMPTY; 2]);
        }
    }

    /// The committees of which a lossless restart from `base` needs a majority.
    fn guards(&self, base: Id) -> impl Iterator<Item = Set> + use<> {
        let state = self.state;
        let others = [Some(state.next_committee(base)), state.outgoing_committee(base)];
        let counts_others = !self.is(Weakening::OnlyTheBasesCommitteeCounts);
        let others = others.into_iter().flatten().filter(move |_| counts_others);
        others.chain([state.committee(base)])
    }

    /// Whether `some` honest machines, with the Byzantine ones, are enough for a lossless restart.
    fn are_enough(&self, base: Id, some: Set) -> bool {
        let (all, spared) = (some.or(self.state.byzantine()), self.is(Weakening::OneCardTooFew));
        // Only those with a seat at the base can open the timeline, which caps what another committee asks.
        let seated = self.state.committee(base);
        self.guards(base).all(|it| {
            let shared = it.and(seated);
            shared.and(all).len() + u32::from(spared) >= it.majority().min(shared.len())
        })
    }

    /// Rule 4.
    fn assemble_lossless(&mut self, base: Id) {
        let (state, entry) = (self.state, self.state.entry(base));
        if base > 0 && !entry.is_block() && !self.is(Weakening::CardsOfAnUnopenedTimelineCount) {
            return;
        }
        let finals = state.entries(|it| it.is_final_block());
        let is_covered = |disk: &Disk| match self.case.weakening {
            Some(Weakening::BlankCardsCount) if disk.timeline.is_none() => true,
            _ if disk.timeline != Some(entry.timeline) => false,
            Some(Weakening::BaseIsTheLastFinalBlock) => {
                finals.and(state.entry(disk.tip).lineage).without(entry.lineage) == Set::EMPTY
            }
            Some(Weakening::RoundsAloneCoverLocks) => disk.tip <= base,
            // As for a vote: a soft lock yields to a later round, and a hard lock to nothing.
            _ => disk.tip <= base && state.descends(base, disk.hard_lock),
        };
        let seated = state.committee(base).and(state.honest());
        let on_timeline = state.those(|it| it.disk.timeline == Some(entry.timeline)).and(seated);
        let (covered, whole) = (state.those(|it| is_covered(&it.disk)), state.committee(base));
        for sound in covered.and(seated).subsets() {
            if sound == Set::EMPTY || !self.are_enough(base, sound) {
                continue;
            }
            let (kind, cards) =
                (Kind::Lossless { is_open: false }, [sound, on_timeline.without(sound)]);
            self.assemble(base, kind, whole, cards);
            if whole.and(sound) != whole {
                self.assemble(base, kind, whole.and(sound), cards);
            }
        }
    }

    /// Rules 5 and 8. Joining without a live card gives a blank disk, as losing the disk does.
    fn join(&mut self, at: u8, restart: Id) {
        let (state, old) = (self.state, *self.state.disk(at));
        let is_let_in = self.is(Weakening::FileAloneGivesAVote) && old.timeline.is_none();
        let [own, new] = [old.tip, restart].map(|it| state.entry(it).lineage);
        // A card may show a mere lock, which no join can judge. The claim of its restart answers for that block.
        let is_claimed = old.sound_cards.has(restart);
        let discards =
            !is_claimed && own.without(new).and(state.entries(|it| it.is_block())) != Set::EMPTY;
        let lossy = new.and(state.entries(|it| it.kind == Kind::Lossy));
        if discards && lossy.without(own) == Set::EMPTY && !self.is(Weakening::JoinDiscardsUnasked)
        {
            return;
        }
        let is_silent_loss = discards && lossy == Set::EMPTY;
        if !old.cards.has(restart) && !is_let_in {
            if self.case.loses_disks {
                self.push(Move::Join { at, restart }, |after| {
                    *after.disk_mut(at) = Disk::default();
                    after.has_silent_loss |= is_silent_loss;
                });
            }
            return;
        }
        let mut disk = Disk { timeline: Some(restart), tip: restart, ..Disk::default() };
        disk.hard_lock = if self.case.byzantine > 0 { restart } else { 0 };
        if self.is(Weakening::CardServesTwoFiles) {
            (disk.cards, disk.sound_cards) = (old.cards, old.sound_cards);
            disk.cards.put(restart, false);
            disk.sound_cards.put(restart, false);
        }
        let is_shut = state.entry(restart).kind == Kind::Lossless { is_open: false };
        let mut joined = state.those(|it| it.joined.has(restart));
        joined.put(at, joined.has(at) || is_shut && old.sound_cards.has(restart));
        let opens = is_shut && self.are_enough(state.entry(restart).parent, joined);
        self.push(Move::Join { at, restart }, |after| {
            *after.disk_mut(at) = disk;
            after.has_silent_loss |= is_silent_loss;
            for (other, machine) in (0..).zip(&mut after.machines) {
                machine.joined.put(restart, joined.has(other) && !opens);
            }
            if opens {
                after.tree[usize::from(restart)].kind = Kind::Lossless { is_open: true };
            }
        });
    }

    /// Rule 7: a jump on a certificate alone, which anyone may show. No ancestry is checked.
    fn jump(&mut self, at: u8, to: Id) {
        let (case, state, disk) = (self.case, self.state, self.state.disk(at));
        let (Some(timeline), entry) = (disk.timeline, state.entry(to)) else { return };
        // A block that is only confirmed is fetched with its ancestors.
        let is_shown = entry.is_final_block() || entry.is_block() && state.descends(to, disk.tip);
        if is_shown
            && entry.height > state.entry(disk.tip).height
            && self.links(timeline, entry.timeline)
            && self.verifies(timeline, to)
        {
            self.push(Move::Jump { at, to }, |after| {
                Self::run(case, after.disk_mut(at), false);
                after.disk_mut(at).tip = to;
            });
        }
    }

    /// Rule 1: a blank disk, restored from any backup and pinned to any timeline, asks witnesses.
    fn recover(&mut self, at: u8, timeline: Id, tip: Id) {
        let (case, state, entry) = (self.case, self.state, self.state.entry(tip));
        let is_later = entry.is_block() && entry.height > state.entry(timeline).height;
        let (committee, next) = (state.committee(tip), state.next_committee(tip));
        if tip != timeline && !(is_later && self.verifies(timeline, tip))
            || !committee.or(next).has(at)
        {
            return;
        }
        // A witness that holds a later block would move it on, which is another `tip`.
        let is_able = |disk: &Disk| {
            disk.timeline.is_some_and(|it| self.links(timeline, it))
                && (state.entry(disk.tip).height <= entry.height
                    || !self.verifies(timeline, disk.tip))
        };
        let outgoing = state.outgoing_committee(tip);
        let able = state.those(|it| is_able(&it.disk));
        let able = able.and(committee.or(next).or(outgoing.unwrap_or_default()));
        let asked =
            |some: Set| some.members().fold(Set::EMPTY, |all, it| all.or(state.disk(it).asked));
        let (spared, asks_one) =
            (self.is(Weakening::OneWitnessTooFew), self.is(Weakening::WitnessesOfOneCommittee));
        let are_enough = |some: Set| {
            let has_heard = state.decision(tip).is_some_and(|it| asked(some).has(it));
            let incoming = Some(next).filter(|_| has_heard || !committee.has(at));
            let others = [incoming, outgoing].into_iter().flatten().filter(|_| !asks_one);
            others.chain([committee]).all(|it| {
                let count = it.and(some.or(state.byzantine())).len() + u32::from(spared);
                count > it.len() - it.majority()
            })
        };
        let is_least = |some: &Set| some.members().all(|it| !are_enough(some.toggled(it)));
        let needs_hashes = self.is(Weakening::JumpNeedsOldHashes);
        for witnesses in able.subsets().filter(|&it| are_enough(it)).filter(is_least) {
            self.push(Move::Recover { at, timeline, tip, witnesses }, |after| {
                witnesses.members().for_each(|it| Self::run(case, after.disk_mut(it), false));
                let oldest_hash = if needs_hashes { entry.height } else { 0 };
                let (timeline, asked) = (Some(timeline), asked(witnesses));
                *after.disk_mut(at) = Disk { timeline, tip, asked, oldest_hash, ..Disk::default() };
            });
        }
    }

    /// What 0.5.0 does with disks that have lost their marks.
    fn all_answer(&mut self, tip: Id) {
        let (state, committee) = (self.state, self.state.committee(tip));
        let blank = state.those(|it| it.disk.timeline.is_none()).and(committee);
        if committee.without(blank).members().all(|at| state.descends(tip, state.disk(at).tip)) {
            let disk = Disk { timeline: Some(state.entry(tip).timeline), tip, ..Disk::default() };
            self.push(Move::AllAnswer { tip }, |after| {
                blank.members().for_each(|at| *after.disk_mut(at) = disk);
            });
        }
    }

    /// A machine follows a running restart by itself, since that takes none of its own blocks away.
    fn lure(&mut self, at: u8, restart: Id) {
        let (state, disk) = (self.state, self.state.disk(at));
        let runs = state.entries(|it| it.is_block() && it.timeline == restart) != Set::EMPTY;
        if disk.timeline.is_some_and(|it| it != restart)
            && state.descends(restart, disk.tip)
            && state.entry(restart).kind == Kind::Lossy
            && runs
        {
            self.push(Move::Lure { at, restart }, |after| after.disk_mut(at).is_lured = true);
        }
    }
}
