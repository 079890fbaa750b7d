//! What must hold in every state.

use crate::Case;
use crate::moves::Rules;
use crate::state::{Entry, Id, Kind, Set, State};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Violation {
    /// A timeline has two blocks of which neither extends the other.
    Fork,
    /// A voting machine holds a block that is not of its own timeline's history.
    Stray,
    /// A restart that was called lossless runs, though it drops a block or has a running rival.
    FalseClaim,
    /// A majority of a timeline's committee has sound disks and has chosen it, but can make no block.
    Stuck,
    /// A join has discarded a block, and nobody had declared a loss.
    SilentLoss,
}

impl Violation {
    pub(crate) const ALL: [Self; 5] =
        [Self::Fork, Self::Stray, Self::FalseClaim, Self::Stuck, Self::SilentLoss];

    pub(crate) fn is_in(self, case: &Case, state: &State) -> bool {
        // Byzantine producers can undo a block that is only confirmed, and need not help a majority.
        let is_honest = case.byzantine == 0;
        let kept = state.entries(if is_honest { Entry::is_block } else { Entry::is_final_block });
        match self {
            Self::Fork => has_fork(&Rules::new(case, state), state, kept),
            Self::Stray => state.machines.iter().any(|machine| {
                machine.disk.timeline.is_some_and(|it| !state.descends(machine.disk.tip, it))
            }),
            Self::FalseClaim => has_false_claim(state, kept),
            Self::SilentLoss => state.has_silent_loss,
            Self::Stuck => is_honest && running(state).members().any(|it| is_stuck(state, it)),
        }
    }
}

fn has_fork(rules: &Rules<'_>, state: &State, kept: Set) -> bool {
    let timeline = |block: Id| state.entry(block).timeline;
    kept.members().any(|later| {
        let mut earlier = kept.members().filter(|&it| it < later);
        earlier.any(|it| rules.same_id(timeline(it), timeline(later)) && !state.descends(later, it))
    })
}

fn is_lossless(state: &State, timeline: Id) -> bool {
    matches!(state.entry(timeline).kind, Kind::Lossless { .. })
}

fn ended_by(state: &State, restart: Id) -> Id {
    state.entry(state.entry(restart).parent).timeline
}

/// The timelines with a block. A lossless restart also answers for the timeline that it ends.
fn running(state: &State) -> Set {
    let mut running: Set =
        state.tree.iter().filter(|it| it.is_block()).map(|it| it.timeline).collect();
    for restart in (1..state.tree.len() as Id).rev() {
        if running.has(restart) && is_lossless(state, restart) {
            running.put(ended_by(state, restart), true);
        }
    }
    running
}

fn has_false_claim(state: &State, kept: Set) -> bool {
    let claims: Set = running(state).members().filter(|&it| is_lossless(state, it)).collect();
    let ended: Set = claims.members().map(|it| ended_by(state, it)).collect();
    ended.len() < claims.len()
        || claims.members().any(|restart| {
            let owed = kept.and(state.entries(|it| it.timeline == ended_by(state, restart)));
            owed.without(state.entry(restart).lineage) != Set::EMPTY
        })
}

fn is_stuck(state: &State, timeline: Id) -> bool {
    let head = state.entries(|it| it.timeline == timeline).members().last().unwrap_or(timeline);
    let committee = state.committee(head);
    let sound = committee.and(state.those(|it| it.disk.timeline == Some(timeline)));
    sound.subsets_of(committee.majority()).any(|some| {
        let disks = || some.members().map(|at| state.disk(at));
        disks().any(|disk| {
            let height = state.entry(disk.tip).height;
            let is_served = disks().any(|it| it.tip == head && it.oldest_hash <= height);
            disk.is_lured || !state.descends(head, disk.tip) || !is_served
        })
    })
}
