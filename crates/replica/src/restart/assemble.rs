//! Making one restart from the cards.
//!
//! The *base* is the certified block of the highest round that any card holds whole. Consensus lets no block be
//! prepared unless it descends from every block that is confirmed in an earlier round. So if the base's round
//! covers the locks of a majority that votes no more, it descends from every confirmed block: the restart
//! is *lossless*. In the middle of a change it takes a majority of both committees, since one of either may
//! meet a final quorum of the other in a single Byzantine producer.
//!
//! The new committee is the base's, less those who are gone. If any are, `final_quorum` returns to its
//! default. The restart takes the place of a change that the base has decided, and whose epoch has yet to begin.
//! It carries a removal out itself. Any other change is lost, which the operator must accept as for blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_types::{
    Address, BlockRef, Change, Committee, Committees, Height, Lineage, ProducerId, Restart,
    Timeline, Timestamp,
};

use super::join::counts;
use super::{Card, Holdings, RestartError, follow};
use crate::Config;

/// What the operator decides.
#[derive(Debug, Clone, Default)]
pub struct Choices {
    /// The producers who are gone for good.
    pub without: Vec<Address>,
    /// Whether a restart will do that cannot be shown to be lossless, or that drops a decided change.
    pub may_lose_blocks: bool,
    /// The timeline that stands, where the cards show rivals.
    pub timeline: Option<Timeline>,
}

/// A restart, and what its operators should know of it.
#[derive(Debug, Clone)]
pub struct Assembled {
    /// Its file.
    pub lineage: Lineage,
    /// Whether it keeps every confirmed block.
    pub is_lossless: bool,
    /// The decided change that it drops.
    pub dropped: Option<Change>,
    /// The block that it goes on from.
    pub base: BlockRef,
    /// That block's time.
    pub time: Timestamp,
    /// The nodes that hold that block, of which one must start.
    pub held_by: Vec<Address>,
    /// The last block that any card knows to be final.
    pub known_final_height: Height,
    /// The base's committee.
    pub old: Committee,
    /// The one that follows.
    pub next: Committee,
}

/// A card that has been checked, with the committee of its block.
type Checked<'a> = (&'a Holdings, Arc<Committee>);

fn check<'a>(config: &Config, cards: &'a [Card]) -> Result<Vec<Checked<'a>>, RestartError> {
    let mut by_key = BTreeMap::new();
    for card in cards {
        let key = card.holdings.key;
        if by_key.insert(key, card).is_some_and(|other| other != card) {
            return Err(RestartError::TwoCards(key));
        }
    }
    let with = |card: &'a Card, it: Committees| (&card.holdings, it.latest().clone());
    by_key.into_values().map(|card| Ok(with(card, card.check(config)?))).collect()
}

/// The timeline that stands: the `chosen` one, or the one that all the others lead to.
fn standing(
    config: &Config,
    cards: &[Checked<'_>],
    chosen: Option<Timeline>,
) -> Result<Lineage, RestartError> {
    let lineages = || cards.iter().map(|(it, _)| &it.lineage);
    if let Some(chosen) = chosen {
        let mut prefixes = lineages().flat_map(|it| {
            (0..=it.handovers().len()).map(|end| Lineage::of(&it.handovers()[..end]))
        });
        return prefixes.find(|it| it.timeline() == chosen).ok_or(RestartError::NoBlock(chosen));
    }
    let latest = lineages().max_by_key(|it| it.restarts().count()).cloned().unwrap_or_default();
    let met = cards.iter().flat_map(|(it, _)| &it.met);
    let met: Vec<_> = met.filter(|&&tag| latest.timelines().all(|it| it.tag() != tag)).collect();
    let leads_there = |(it, voters): &Checked<'_>| {
        latest.includes(it.lineage.timeline()) && counts(config, &latest, voters, it.block)
    };
    if met.is_empty() && cards.iter().all(leads_there) {
        return Ok(latest);
    }
    let own = lineages().map(|it| it.timeline().to_string());
    let all: BTreeSet<_> = own.chain(met.iter().map(|tag| format!("{tag}..."))).collect();
    Err(RestartError::Rivals(all.into_iter().collect()))
}

/// The cards whose blocks may be the base, and the one among them that has it.
fn choose_base<'a>(
    config: &Config,
    cards: &[Checked<'a>],
    lineage: &Lineage,
) -> Result<(Vec<Checked<'a>>, Checked<'a>), RestartError> {
    let mut eligible = cards.to_vec();
    eligible.retain(|(it, voters)| counts(config, lineage, voters, it.block));
    // As a leader chooses a parent. Only a Byzantine producer makes the latest block fail these tests.
    let latest = |of: fn(&Holdings) -> BlockRef| eligible.iter().map(|it| of(it.0)).max();
    let (anchor, finalized) = (latest(|it| it.anchor), latest(|it| it.finalized));
    let rank = |(it, _): &&Checked<'_>| {
        let follows = |block: Option<BlockRef>| block.is_some_and(|block| it.leads_on_from(block));
        (follows(anchor), follows(finalized), it.block.round)
    };
    let best = eligible.iter().max_by_key(rank).cloned();
    let best = best.ok_or(RestartError::NoBlock(lineage.timeline()))?;
    let (base, changes) = (best.0.block, &best.0.handovers);
    for (it, _) in &eligible {
        let mut shared = it.handovers.iter().zip(changes);
        let is_below = it.finalized.height < base.height && it.finalized.round < base.round;
        if !(is_below || it.finalized == base) || shared.any(|(a, b)| a.decision != b.decision) {
            return Err(RestartError::Branches(it.key, it.finalized.height));
        }
    }
    Ok((eligible, best))
}

impl Choices {
    /// The committee of the base, among whom the operator chooses.
    pub fn committee(&self, config: &Config, cards: &[Card]) -> Result<Committee, RestartError> {
        let cards = check(config, cards)?;
        let lineage = standing(config, &cards, self.timeline)?;
        Ok((*choose_base(config, &cards, &lineage)?.1.1).clone())
    }

    /// Those who lose their seats, and the `decided` change unless that carries it out.
    fn leavers(
        &self,
        old: &Committee,
        decided: Option<&Change>,
    ) -> Result<(Vec<ProducerId>, Option<Change>), RestartError> {
        let seat = |&key: &Address| old.id_of(key).ok_or(RestartError::NoSeat(key.to_string()));
        let mut leavers: BTreeSet<_> = self.without.iter().map(seat).collect::<Result<_, _>>()?;
        let mut dropped = decided.cloned();
        if let Some(Change::RemoveProducer(key)) = decided {
            let removed = seat(key)?;
            if old.ids().any(|id| id != removed && !leavers.contains(&id)) {
                leavers.insert(removed);
                dropped = None;
            }
        }
        Ok((leavers.into_iter().collect(), dropped))
    }
}

/// Refuses a committee whose producers with cards could make no block final. In a thin one, each needs
/// all the others as witnesses.
fn check_enough(next: &Committee, cards: &[Checked<'_>]) -> Result<(), RestartError> {
    let seats = next.keys().zip(next.names());
    let absent = seats.filter(|(key, _)| cards.iter().all(|(it, _)| it.key != *key));
    let absent: Vec<_> = absent.map(|(_, name)| name.clone()).collect();
    let found = next.size() - absent.len();
    let needed = if next.is_thin() { next.size() - next.majority() + 2 } else { 0 };
    let needed = needed.max(next.final_quorum());
    if found < needed { Err(RestartError::TooFewCards { found, needed, absent }) } else { Ok(()) }
}

/// The committees that may have work beside `old`, by the word of any of the `cards`.
fn neighbours<'a>(
    known: &Committees,
    old: &Committee,
    cards: impl Iterator<Item = &'a Holdings> + Clone,
) -> Vec<Committee> {
    let has_final = |card: &Holdings| card.finalized.round.epoch() == old.epoch();
    // A majority includes an honest producer, so a laggard that has yet to see the epoch begin need not be asked.
    let witnesses = cards.clone().filter(|it| has_final(it) && old.id_of(it.key).is_some());
    let is_shown = old.is_restart() || witnesses.count() >= old.majority();
    let mut found = Vec::new();
    for card in cards {
        let is_settled = is_shown || has_final(card);
        let outgoing = known.all().iter().rev().nth(1).filter(|_| !is_settled);
        let decided = card.decided.as_ref().filter(|_| card.block.round.epoch() == old.epoch());
        let incoming = decided.map(|change| old.after(change));
        for other in outgoing.map(|it| (**it).clone()).into_iter().chain(incoming) {
            if other.seats() != old.seats() && !found.contains(&other) {
                found.push(other);
            }
        }
    }
    found
}

/// Makes a restart of the chain of `config` from the `cards`, in whatever order they are.
pub fn assemble(
    config: &Config,
    cards: &[Card],
    choices: &Choices,
) -> Result<Assembled, RestartError> {
    let cards = check(config, cards)?;
    let lineage = standing(config, &cards, choices.timeline)?;
    let (eligible, (best, old)) = choose_base(config, &cards, &lineage)?;
    let (base, (leavers, dropped)) = (best.block, choices.leavers(&old, best.decided.as_ref())?);
    let next = old.without(&leavers).map_err(|_| RestartError::NobodyStays)?;
    check_enough(&next, &cards)?;

    // The locks of a timeline that has made no block say nothing of the one before.
    let vouches = |it: &Holdings| {
        [it.lineage.timeline(), lineage.timeline()] == [old.timeline(); 2]
            && it.lock.is_some_and(|lock| lock <= base.round)
            && (it.anchor.round < best.finalized.round || best.leads_on_from(it.anchor))
    };
    let sound = cards.iter().filter(|(it, _)| vouches(it)).filter_map(|(it, _)| next.id_of(it.key));
    let mut sound: Vec<_> = sound.collect();
    let known = eligible.iter().map(|(it, _)| it.known_final_height);
    let known_final_height = known.max().unwrap_or_default();
    sound.sort_unstable();
    let others =
        neighbours(&follow(config, &best.handovers)?, &old, eligible.iter().map(|it| it.0));
    // Only those with a seat at the base can open the timeline. That caps it when one producer becomes two.
    let share = |other: &Committee| {
        let shared = other.ids().filter(|&id| old.has(id)).count();
        let sound: Vec<_> = sound.iter().copied().filter(|&id| other.has(id)).collect();
        (sound, other.majority().min(shared) as u16)
    };
    let mut neighbours: Vec<_> = others.iter().map(share).collect();
    let counts = neighbours.iter().map(|(some, needed)| (some.len(), usize::from(*needed)));
    let own = (sound.len(), old.majority());
    let shortfall = [own].into_iter().chain(counts).find(|(sound, needed)| sound < needed);
    let is_lossless = shortfall.is_none() && known_final_height <= base.height;
    if !is_lossless && !choices.may_lose_blocks {
        let (sound, needed) = shortfall.unwrap_or(own);
        return Err(RestartError::MayLoseBlocks { base: base.height, sound, needed });
    }
    if dropped.is_some() && !choices.may_lose_blocks {
        return Err(RestartError::DropsChange { base: base.height });
    }
    if !is_lossless {
        (sound, neighbours) = Default::default();
    }

    let seated = cards.iter().filter(|(it, _)| next.id_of(it.key).is_some());
    let (time, cards) = (best.time, seated.map(|(it, _)| (it.key, it.number)).collect());
    let restart = Restart { base, time, parent: old.hash(), leavers, cards, sound, neighbours };
    let next = next.on(restart.timeline());
    let handovers = [&best.handovers[..], &[Arc::new(restart.into_handover())]].concat();
    Ok(Assembled {
        lineage: Lineage::of(&handovers),
        held_by: eligible.iter().filter(|(it, _)| it.block == base).map(|(it, _)| it.key).collect(),
        old: (*old).clone(),
        is_lossless,
        dropped,
        base,
        time,
        known_final_height,
        next,
    })
}
