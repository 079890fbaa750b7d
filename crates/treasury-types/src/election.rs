//! How a ballot is counted, and what result that gives.

use marrowgate_sdk::prelude::*;

use crate::{Digest, Tally};

/// The most candidates in an election.
pub const MAX_CANDIDATES: u16 = 2_000;
/// The most seats that one election fills.
pub const MAX_SEATS: u8 = 100;
/// How many candidates each chunk of a slate holds. Only the last may hold fewer.
pub const CANDIDATES_PER_CHUNK: u16 = 10;

/// How a ballot is counted.
#[data]
#[derive(Copy)]
pub struct BallotRules {
    /// Whether a vote weighs its member's shares. Otherwise each member has one vote.
    pub by_shares: bool,
    /// Who must take part for the result to stand. An abstention counts as taking part.
    pub quorum: Quorum,
    /// How many choices win. A member marks up to that many, each with their whole weight.
    pub seats: u8,
    /// The choices, if they were uploaded. The question then lists none.
    pub slate: Option<Slate>,
}

impl BallotRules {
    /// The rules of a ballot that states none.
    pub const PLAIN: Self =
        Self { by_shares: true, quorum: Quorum::Members(0), seats: 1, slate: None };

    /// What these members' votes weigh.
    pub fn weight(&self, count: Count) -> u128 {
        if self.by_shares { count.shares } else { count.members.into() }
    }
}

/// The least turnout.
#[data]
#[derive(Copy)]
pub enum Quorum {
    /// This many members.
    Members(u64),
    /// This many millionths of the weight of all who may vote.
    Ppm(u32),
}

/// A list of candidates, by its hash.
#[data]
#[derive(Copy)]
pub struct Slate {
    /// The Merkle root of its chunks. A leaf is the hash of a chunk's encoded names.
    pub root: Digest,
    /// How many candidates it has.
    pub candidates: u16,
}

/// As many candidates as one short call can check.
#[data]
pub struct SlateChunk {
    /// Its position among the leaves.
    pub index: u16,
    /// The candidates.
    pub names: Vec<String>,
    /// The siblings on the way from its leaf to the root.
    pub proof: Vec<Digest>,
}

/// Some members, and the shares that they hold.
#[data]
#[derive(Copy, Default)]
pub struct Count {
    /// How many they are.
    pub members: u64,
    /// The sum of their shares.
    pub shares: u128,
}

/// What a tally decided. Choices are named by their index.
#[data]
pub struct BallotResult {
    /// Who voted or abstained.
    pub turnout: Count,
    /// Who abstained.
    pub abstained: Count,
    /// Whether enough took part. If not, nothing is chosen or tied.
    pub has_quorum: bool,
    /// The winners, with the most votes first. A choice without a vote never wins.
    pub chosen: Vec<u16>,
    /// Those that have equal votes, and are too many for the seats that are left.
    pub tied: Vec<u16>,
}

impl BallotResult {
    /// The result of `tally` among the members of `roll`.
    pub fn of(
        rules: &BallotRules,
        tally: &Tally,
        roll: Count,
        turnout: Count,
        abstained: Count,
    ) -> Self {
        let has_quorum = match rules.quorum {
            Quorum::Members(least) => turnout.members >= least,
            Quorum::Ppm(ppm) => {
                mul_div(rules.weight(turnout), 1_000_000, rules.weight(roll).max(1))
                    >= u128::from(ppm)
            }
        };
        let votes = tally.voters.iter().zip(&tally.shares);
        let weights: Vec<_> =
            votes.map(|(&members, &shares)| rules.weight(Count { members, shares })).collect();
        let (mut chosen, mut tied, mut above) = (Vec::new(), Vec::new(), u128::MAX);
        let seats = if has_quorum { usize::from(rules.seats) } else { 0 };
        // A sort would add several kilobytes to the module, which every vote pays for.
        while chosen.len() < seats
            && tied.is_empty()
            && let Some(&most) = weights.iter().filter(|&&it| 0 < it && it < above).max()
        {
            tied.extend((0u16..).zip(&weights).filter(|(_, it)| **it == most).map(|(at, _)| at));
            if chosen.len() + tied.len() <= seats {
                chosen.append(&mut tied);
            }
            above = most;
        }
        Self { turnout, abstained, has_quorum, chosen, tied }
    }
}

/// What is recorded of a ballot beside the [`Ballot`](crate::Ballot).
#[data]
pub struct BallotDetails {
    /// How it is counted.
    pub rules: BallotRules,
    /// Whether the board has withdrawn it. It is then closed, and never gets a result.
    pub withdrawn: bool,
    /// The result, once it is tallied.
    pub result: Option<BallotResult>,
}
