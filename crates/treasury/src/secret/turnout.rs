//! Which tallies trustees may decrypt, and how far a result rests on keys that the board gave.
//!
//! The totals hide a vote only among other members' votes. Those by the board's keys hide nothing from it.

use super::SealedTally;
use crate::{BallotResult, BallotRules, Count, Tally};

/// Why the trustees leave a tally sealed for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Withheld {
    #[error("it has missed its quorum, so its totals would decide nothing")]
    NoQuorum,
    #[error(
        "only {own} voted with their own keys, and it takes {least} or the whole roll to keep each vote secret"
    )]
    TooFew { own: u64, least: u64 },
}

fn has_quorum(rules: &BallotRules, roll: Count, turnout: Count) -> bool {
    let nothing = Tally { shares: Vec::new(), voters: Vec::new() };
    BallotResult::of(rules, &nothing, roll, turnout, Count::default()).has_quorum
}

/// Why this tally of a ballot among `roll` must not be decrypted, if it must not.
pub fn withheld(rules: &BallotRules, roll: Count, sealed: &SealedTally) -> Option<Withheld> {
    let (own, least) =
        (sealed.turnout.members.saturating_sub(sealed.replaced), (roll.members / 4).clamp(3, 10));
    if !has_quorum(rules, roll, sealed.turnout) {
        return Some(Withheld::NoQuorum);
    }
    // If all have voted, holding it again could not help. Trustees still stop if half are by the board's keys.
    (own < least && sealed.turnout.members < roll.members)
        .then_some(Withheld::TooFew { own, least })
}

/// Whether a decrypted ballot could have ended otherwise, had the votes by the board's keys been other ones or
/// none. A tally does not tell their shares, so where shares count any such vote could.
pub fn could_have_turned(rules: &BallotRules, roll: Count, sealed: &SealedTally) -> bool {
    let (mut totals, seats) = (sealed.totals.clone(), usize::from(rules.seats));
    totals.sort_unstable_by_key(|&it| std::cmp::Reverse(it));
    let [last_in, first_out] = [seats - 1, seats].map(|at| totals.get(at).copied().unwrap_or(0));
    let members = sealed.turnout.members.saturating_sub(sealed.replaced);
    sealed.replaced > 0
        && (rules.by_shares
            || last_in - first_out <= 2 * sealed.replaced
            || !has_quorum(rules, roll, Count { members, shares: 0 }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Quorum;

    const BY_MEMBER: BallotRules = BallotRules { by_shares: false, ..BallotRules::PLAIN };

    fn count(members: u64) -> Count {
        Count { members, shares: 0 }
    }

    fn sealed(totals: &[u64], replaced: u64) -> SealedTally {
        let turnout = count(totals.iter().sum());
        SealedTally { turnout, replaced, totals: totals.into(), ..SealedTally::new([0; 32]) }
    }

    #[test]
    fn a_tally_needs_its_quorum_and_enough_votes_by_members_own_keys() {
        for (roll, least) in [(4, 3), (15, 3), (20, 5), (400_000, 10)] {
            let of =
                |votes, replaced| withheld(&BY_MEMBER, count(roll), &sealed(&[votes], replaced));
            let too_few = Some(Withheld::TooFew { own: least - 1, least });
            assert_eq!([of(least, 0), of(least - 1, 0), of(least, 1)], [None, too_few, too_few]);
        }
        let of_three =
            |votes, replaced| withheld(&BY_MEMBER, count(3), &sealed(&[votes], replaced));
        assert_eq!(
            [of_three(3, 1), of_three(3, 2), of_three(2, 0)].map(|it| it.is_some()),
            [false, false, true]
        );
        let rules = BallotRules { quorum: Quorum::Members(5), ..BY_MEMBER };
        let found = [4, 5].map(|votes| withheld(&rules, count(9), &sealed(&[votes], 0)));
        assert_eq!(found, [Some(Withheld::NoQuorum), None]);
    }

    #[test]
    fn the_boards_keys_could_turn_a_close_result_or_make_its_quorum() {
        let turns = |rules, totals: &[u64], replaced| {
            could_have_turned(&rules, count(100), &sealed(totals, replaced))
        };
        assert_eq!([0, 2, 3].map(|it| turns(BY_MEMBER, &[10, 16], it)), [false, false, true]);
        let two_seats = BallotRules { seats: 2, ..BY_MEMBER };
        assert_eq!([1, 2].map(|it| turns(two_seats, &[30, 9, 6], it)), [false, true]);
        let quorum = BallotRules { quorum: Quorum::Members(30), ..BY_MEMBER };
        assert_eq!([1, 2].map(|it| turns(quorum, &[31, 0], it)), [false, true]);
        assert_eq!([0, 1].map(|it| turns(BallotRules::PLAIN, &[90, 1], it)), [false, true]);
    }
}
