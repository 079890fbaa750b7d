//! The units that the treasury's calls prepay. What a call does not use is refunded.
//!
//! They are worked out, not simulated: a simulation cannot know whether an approval will turn out
//! to be the last one, and simulating a payout takes as long as the payout. Tests hold each figure
//! against the longest ids.

use marrowgate_types::{Params, Units};

use crate::{
    BallotRules, Banked, Due, List, MAX_RETURNS, Order, PaymentKind, Prospect, RegisterAction,
};

/// Enough to get past every check in a method, and too few to wait for a payout.
pub const TRIAL: Units = Units(5_000);
/// The most that an order of returns takes. Each return has checks of its own, which only a whole run passes.
pub const MOST_RETURNS: Units = Units(PROPOSAL.0 + MAX_RETURNS as u64 * PER_RETURN);

/// The default least step. A call that prepays no more never takes the lock.
pub(crate) const SHORT: Units = Units(250);
/// Any proposal that has no loop, with the most officers and the longest texts.
pub(crate) const PROPOSAL: Units = Units(2_000);
/// Opening a ballot also compares its choices.
pub(crate) const OPENING: Units = Units(4_000);
pub(crate) const VOTE: Units = Units(250);
pub(crate) const PIECE: Units = Units(600);
pub(crate) const CASH_OUT: Units = Units(250);
const PER_RETURN: u64 = 80;
/// The dearest change is a correction. In a batch it is also read from its piece, and checked against later ones.
const PER_CHANGE: u64 = 260;
/// A batch is tried in a view before it is approved, so it has no more units than one.
const MOST_FOR_A_BATCH: u64 = 2_000_000;
/// How many corrections fit those. A full batch of any other changes does.
pub const MAX_CORRECTIONS: usize = 7_500;
const PAYOUT_PER_HUNDRED: u64 = 800;
/// What rounding, a minimum and withholding add to a part that fits 64 bits, and to a larger one.
const TERMS_PER_HUNDRED: [u64; 2] = [110, 320];
/// To read a list's row with the longest note and amounts, and to pay it.
const LIST_PER_HUNDRED: u64 = 880;
/// What a dividend's terms, and asking whether the bank pays, add to each part.
const SPLIT_PER_HUNDRED: u64 = 400;
/// To check and mark a row that the bank has returned, and to read a chunk in which it may have been.
const PER_RETURNED_ROW: u64 = 50;
const PER_SEARCHED_CHUNK: u64 = 400;
/// To check and store such a row, if it is a leaver's.
pub(crate) const PER_UPLOADED_ROW: u64 = 14;
/// What a list's chunk takes beside its rows, in the deepest tree.
pub(crate) const LIST_CHUNK: Units = Units(250);
/// To pass an address that a member has left, and to follow one who did so after the record date.
const PER_MOVE: u64 = 6;
const PER_LATER_MOVE: u64 = 30;
const TALLY_PER_HUNDRED: u64 = 400;
const PER_CORRECTED_VOTE: u64 = 100;
/// What an election adds to read the whole of a vote, and for each mark.
const ELECTION_PER_HUNDRED: u64 = 300;
const MARK_PER_HUNDRED: u64 = 50;

/// The most that a dividend or a grant to this many members takes.
pub fn payout(members: u64) -> Units {
    PROPOSAL + Units(members.div_ceil(100) * PAYOUT_PER_HUNDRED)
}

/// The most that `order` takes with this many `members`, none of whom has ever had another address.
pub fn order(order: &Order, members: u64) -> Units {
    match order.kind {
        PaymentKind::Withdrawal { .. }
        | PaymentKind::Draw { .. }
        | PaymentKind::Earmark { .. }
        | PaymentKind::Release { .. } => PROPOSAL,
        PaymentKind::Returns { count, .. } => PROPOSAL + Units(u64::from(count) * PER_RETURN),
        PaymentKind::Dividend | PaymentKind::Grant => payout(members),
        PaymentKind::DividendWith(terms) => {
            let is_large = order.amount.max(terms.round_to).0 > u128::from(u64::MAX);
            payout(members)
                + Units(members.div_ceil(100) * TERMS_PER_HUNDRED[usize::from(is_large)])
        }
        PaymentKind::List(list) => listed(&list),
        PaymentKind::Banked(Banked { due: Due::Shares(_), list, .. }) => {
            let parts = payout(members).0 + members.div_ceil(100) * SPLIT_PER_HUNDRED;
            Units(listed(&list).0 / 2 + parts)
        }
        PaymentKind::Banked(Banked { due, list, .. }) => {
            let searched = if let Due::Returned(origin) = due { origin.chunks } else { 0 };
            let per_row = if matches!(due, Due::Returned(_)) { PER_RETURNED_ROW } else { 1 };
            let chunks = list.rows.min(searched.into()) * PER_SEARCHED_CHUNK;
            Units(
                listed(&list)
                    .0
                    .saturating_add(list.rows.saturating_mul(per_row))
                    .saturating_add(chunks),
            )
        }
    }
}

fn listed(list: &List) -> Units {
    let rows = list.rows.div_ceil(100).saturating_mul(LIST_PER_HUNDRED);
    Units(rows.saturating_add(PROPOSAL.0 + 10 * u64::from(list.chunks)))
}

/// The most that `order` takes by its `prospect`.
pub fn paying(paid: &Order, prospect: &Prospect) -> Units {
    let members = prospect.record.members;
    let rows = match paid.kind {
        kind if let Some(list) = kind.list() => list.rows,
        kind if kind.pays_members() => members,
        _ => 0,
    };
    let [moves, later_moves] = [prospect.moves, prospect.later_moves].map(|it| it.min(rows));
    // Until the call begins, someone may yet be moved who makes it pass all the earlier moves.
    order(paid, members) + Units(moves * PER_MOVE + later_moves * PER_LATER_MOVE)
}

/// The same if `more` members get another address before the payout begins.
pub fn paying_after(paid: &Order, prospect: &Prospect, more: u64) -> Units {
    let (moves, later_moves) = (prospect.moves + more, prospect.later_moves + more);
    paying(paid, &Prospect { moves, later_moves, ..*prospect })
}

/// The most that a tally among this many members takes, in a ballot with one seat and no slate.
pub fn tally(members: u64) -> Units {
    PROPOSAL + Units(members.div_ceil(100) * TALLY_PER_HUNDRED)
}

/// The most that a tally under these `rules` takes, if every member votes.
pub fn tally_under(rules: &BallotRules, members: u64) -> Units {
    let (seats, candidates) = (u64::from(rules.seats), rules.slate.map_or(0, |it| it.candidates));
    let is_election = seats > 1 || candidates > 0;
    let per_hundred = if is_election { ELECTION_PER_HUNDRED + seats * MARK_PER_HUNDRED } else { 0 };
    // Each seat is filled by two passes over the candidates.
    let ranking = u64::from(candidates) * (2 + seats.div_ceil(2));
    tally(members) + Units(members.div_ceil(100) * per_hundred + ranking)
}

/// What a tally takes besides, after the board has corrected the keys of this many members.
pub fn corrected_votes(corrections: u64) -> Units {
    Units(corrections * PER_CORRECTED_VOTE)
}

/// The most that the approval which takes `action` takes, or a registrar's call.
pub fn register_action(action: &RegisterAction) -> Units {
    match action {
        RegisterAction::Amend(changes) => amendment(changes.len()),
        RegisterAction::Batch(batch) => {
            amendment(batch.changes as usize).min(Units(MOST_FOR_A_BATCH))
        }
        _ => PROPOSAL,
    }
}

/// The most that an amendment of this many changes takes.
pub fn amendment(changes: usize) -> Units {
    PROPOSAL + Units(changes as u64 * PER_CHANGE)
}

/// Whether a call that makes this many changes may outlast its first run.
pub fn may_be_long(changes: usize, params: &Params) -> bool {
    SHORT + Units(changes as u64 * PER_CHANGE) > params.first_run_units()
}

/// Closing a run of `count` cash-outs reads up to 256 of them, and a sum for every 256.
pub(crate) fn bank_run(count: u64) -> Units {
    SHORT + Units((count.min(256) + count / 256) * PER_RETURN)
}

/// What a secret vote on these terms takes.
pub(crate) fn secret_vote(terms: &marrowgate_ballot::vote::Terms) -> Units {
    VOTE + Units(100 + 29 * terms.points() as u64)
}

/// The most that the tally of a secret ballot takes, in which so many `voters` have voted.
pub fn secret_tally(rules: &BallotRules, choices: usize, voters: u64) -> Units {
    let per_choice = if rules.by_shares { 58 } else { 34 };
    // The last sums may have few votes.
    PROPOSAL + Units((voters + 15).saturating_mul(12 + per_choice * choices as u64))
}

/// About how long a secret tally of so many units takes when it has the blocks to itself.
pub fn tally_ms(units: Units, params: &Params) -> u64 {
    /// However many units a block has, its time bounds it.
    const MOST_UNITS_PER_MS: u64 = 400;
    let per_block = params.block_units.0.min(MOST_UNITS_PER_MS * params.block_time_ms);
    units.0.div_ceil(per_block.max(1)).saturating_mul(params.block_time_ms)
}

/// The most that checking a trustee's shares takes, or the totals.
pub(crate) fn decryption(choices: usize) -> Units {
    OPENING + Units(500 * choices as u64)
}
