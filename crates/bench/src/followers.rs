//! How far the followers are behind the producers, and how they get over the loss of some.
//!
//! The producers serve a block from the median of their announcements. Every time is when the bench
//! heard, so no two machines' clocks are compared.

use std::fmt;

use marrowgate_types::Height;
use serde::{Deserialize, Serialize};

use super::record::{Ms, Record};
use super::report::percentile;
use super::roster::Roster;
use marrowgate_devnet::Role;

/// The followers' lag: from the producers serving a final block until a follower does.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FollowerFigures {
    /// Over every follower and block.
    pub lag: Lag,
    /// The loss, if any follower that the scenario loses went silent.
    pub loss: Option<LossFigures>,
    /// The lag of each block.
    pub blocks: Vec<BlockLag>,
}

/// A summary of lags.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// The median.
    pub p50_ms: u32,
    /// What 99% did not exceed.
    pub p99_ms: u32,
    /// The longest.
    pub max_ms: u32,
}

/// The followers' lag at one block.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BlockLag {
    /// The block.
    pub height: Height,
    /// When the producers served it, since the load began.
    pub at_ms: u32,
    /// How many followers announced it.
    pub followers: usize,
    /// Their lag.
    #[serde(flatten)]
    pub lag: Lag,
}

/// A loss, timed from the last block that most of the lost announced, which is at most a slot early.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LossFigures {
    /// How many went silent.
    pub lost: usize,
    /// When, since the load began.
    pub at_ms: u32,
    /// The blocks between the first going silent and the last.
    pub spread_blocks: u64,
    /// The lag until then.
    pub lag_before: Lag,
    /// How long the survivors took to be current: to serve a later block while it was the latest.
    pub current_after: Lag,
    /// The survivors that never were.
    pub never_current: usize,
}

impl Lag {
    fn of(mut values: Vec<Ms>) -> Self {
        let mut at = |percent| percentile(&mut values, percent);
        Self { p50_ms: at(50), p99_ms: at(99), max_ms: at(100) }
    }
}

/// A final block: when the producers served it, and when each node did.
struct Served<'a> {
    height: Height,
    at: Ms,
    announced: &'a [Option<Ms>],
}

impl Served<'_> {
    fn lags(&self, roster: &Roster) -> Vec<Ms> {
        let times = roster.of(Role::Follower).filter_map(|node| self.announced[node]);
        times.map(|time| time.saturating_sub(self.at)).collect()
    }
}

impl FollowerFigures {
    /// The figures for the blocks up to `last`, if the run had both kinds of node.
    pub(super) fn new(record: &Record, roster: &Roster, last: Height) -> Option<Self> {
        let served = record.finals.range(..=last).filter_map(|(&height, seen)| {
            let producers = roster.of(Role::Producer).filter_map(|node| seen.announced[node]);
            let mut times: Vec<_> = producers.collect();
            let at = (!times.is_empty()).then(|| percentile(&mut times, 50))?;
            Some(Served { height, at, announced: &seen.announced })
        });
        Self::of(&served.collect::<Vec<_>>(), roster)
    }

    fn of(served: &[Served<'_>], roster: &Roster) -> Option<Self> {
        roster.of(Role::Follower).next().and(served.first())?;
        let of_block = |block: &Served<'_>| {
            let (height, at_ms, lags) = (block.height, block.at, block.lags(roster));
            BlockLag { height, at_ms, followers: lags.len(), lag: Lag::of(lags) }
        };
        let blocks = served.iter().map(of_block).collect();
        Some(Self { lag: lag_over(served, roster), loss: loss(served, roster), blocks })
    }
}

fn lag_over(served: &[Served<'_>], roster: &Roster) -> Lag {
    Lag::of(served.iter().flat_map(|block| block.lags(roster)).collect())
}

fn loss(served: &[Served<'_>], roster: &Roster) -> Option<LossFigures> {
    let last_heard = |&node: &usize| served.iter().rposition(|it| it.announced[node].is_some());
    let mut ends: Vec<_> = roster.doomed.iter().filter_map(last_heard).collect();
    ends.retain(|end| end + 1 < served.len());
    ends.sort_unstable();
    let end = *ends.get(ends.len() / 2)?;
    let (before, after) = served.split_at(end + 1);
    let at_ms = served[end].at;
    let current_at = |node: usize| {
        let next_times = after.iter().skip(1).map(|next| next.at).chain([Ms::MAX]);
        let mut blocks = after.iter().zip(next_times);
        blocks.find_map(|(block, next)| block.announced[node].filter(|&time| time < next))
    };
    let survivors = roster.of(Role::Follower).filter(|&node| !roster.is_doomed(node));
    let times: Vec<_> = survivors.map(current_at).collect();
    Some(LossFigures {
        lost: ends.len(),
        at_ms,
        spread_blocks: (ends[ends.len() - 1] - ends[0]) as u64,
        lag_before: lag_over(before, roster),
        current_after: Lag::of(times.iter().flatten().map(|it| it.saturating_sub(at_ms)).collect()),
        never_current: times.iter().filter(|time| time.is_none()).count(),
    })
}

impl fmt::Display for Lag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {} ms, p99 {} ms, longest {} ms", self.p50_ms, self.p99_ms, self.max_ms)
    }
}

impl fmt::Display for FollowerFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "lag      followers behind the producers: {}", self.lag)?;
        let Some(loss) = &self.loss else { return Ok(()) };
        let LossFigures { lost, spread_blocks, lag_before, current_after, never_current, .. } =
            loss;
        let at_s = loss.at_ms / 1_000;
        writeln!(f, "loss     {lost} followers at {at_s} s, over {spread_blocks} blocks")?;
        writeln!(f, "         lag until then: {lag_before}")?;
        writeln!(f, "         the rest current after: {current_after}; {never_current} never")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survivor_is_current_only_once_it_serves_the_latest_block() {
        let roles = [vec![Role::Producer], vec![Role::Follower; 4]].concat();
        let roster = Roster { roles, doomed: vec![1] };
        let rows = [
            [Some(2_000), Some(2_010), Some(2_020), Some(2_030), Some(2_040)],
            [Some(4_000), None, Some(4_020), Some(6_100), None],
            [Some(6_000), None, Some(6_020), Some(6_200), None],
        ];
        let served = rows.iter().zip(1..).map(|(announced, height)| Served {
            height: Height(height),
            at: announced[0].unwrap(),
            announced,
        });
        let figures = FollowerFigures::of(&served.collect::<Vec<_>>(), &roster).unwrap();
        let loss = figures.loss.unwrap();
        assert_eq!((figures.lag.max_ms, loss.lag_before.max_ms), (2_100, 40));
        assert_eq!((loss.lost, loss.at_ms, loss.never_current), (1, 2_000, 1));
        assert_eq!(loss.current_after, Lag { p50_ms: 2_020, p99_ms: 4_200, max_ms: 4_200 });
    }
}
