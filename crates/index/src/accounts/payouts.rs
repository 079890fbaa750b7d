//! The credits of large payouts, which the tree of payments holds in groups.
//!
//! A row for each account would rewrite the whole tree, and no history could be read meanwhile. Groups
//! are only appended. The price is that a history looks into each large payout, so small ones keep their rows.

use itertools::Itertools;
use marrowgate_ledger::{Fault, Paid};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Amount, encode};

use super::keys::{Holding, Rows, place_of};
use super::lines::Short;
use crate::IndexError;
use crate::index::Location;

/// A payout to this many accounts is large.
pub(super) const LARGE_CREDITS: usize = 100_000;
const GROUP_CREDITS: usize = 128;
/// So many groups go into the tree at once, which is up to 10 MB.
pub(super) const SLICE_GROUPS: usize = 2_048;
/// The row that lists a payout is this byte, and then the memo if its receipt had no room for that.
const LISTED: u8 = 1;

/// The bytes with which all its addresses begin, the rest of each address, and each amount.
type Group = (Vec<u8>, Vec<u8>, Vec<Short>);

/// The credits of a payout that is not large.
pub(super) fn small(paid: &Paid) -> Option<&[(Address, Amount)]> {
    const { assert!(LARGE_CREDITS <= Paid::MOST_LISTED) };
    paid.listed().filter(|it| it.len() < LARGE_CREDITS)
}

/// The rows of a large payout. A group's key ends in its last address.
pub(super) fn rows(
    (token, place): (Option<Address>, Location),
    paid: &Paid,
    late_memo: Option<&str>,
) -> impl Iterator<Item = Result<(Vec<u8>, Option<Value>), Fault>> {
    let groups = paid.iter().batching(|credits| {
        credits
            .take(GROUP_CREDITS)
            .collect::<Result<Vec<_>, _>>()
            .map(|it| (!it.is_empty()).then_some(it))
            .transpose()
    });
    let groups = groups.map_ok(move |credits| {
        let (first, last) = (credits[0].0.0, credits[credits.len() - 1].0.0);
        let shared = first[..31].iter().zip(last).take_while(|(one, other)| *one == other).count();
        let group: Group = (
            first[..shared].into(),
            credits.iter().flat_map(|(to, _)| &to.0[shared..]).copied().collect(),
            credits.iter().map(|&(_, amount)| Short(amount)).collect(),
        );
        ([&Rows::Credits(token).key(place)[..], &last].concat(), Some(Value::new(encode(&group))))
    });
    groups.chain([Ok((Rows::Payouts(token).key(place), Some(listing(late_memo))))])
}

pub(super) fn listing(late_memo: Option<&str>) -> Value {
    Value::new(late_memo.map_or(vec![LISTED], |memo| encode(&(LISTED, memo))))
}

/// What the large payouts from a place on have paid to `address`, in order, and with which late memo.
pub(super) fn paid_to(
    payments: &Tree,
    Holding { address, token }: Holding,
    from: Location,
) -> impl Iterator<Item = Result<(Location, Amount, Option<String>), IndexError>> {
    let credit = move |(listed, listing): (Vec<u8>, Value)| {
        let late_memo = borsh::from_slice::<(u8, String)>(&listing.bytes).ok().map(|it| it.1);
        let place = place_of(&listed).ok_or(IndexError::Unreadable)?;
        let groups = Rows::Credits(token).key(place);
        let found = payments.range(&groups, &[&groups[..], &address.0].concat()).next();
        let Some((_, value)) = found.transpose()? else { return Ok(None) };
        let (start, ends, amounts): Group =
            borsh::from_slice(&value.bytes).map_err(|_| IndexError::Unreadable)?;
        let Some(end @ [_, ..]) = address.0.strip_prefix(&*start) else { return Ok(None) };
        let own = ends.chunks(end.len()).zip(amounts).find(|it| it.0 == end);
        Ok(own.map(|(_, amount)| (place, amount.0, late_memo)).filter(|it| it.1 > Amount::ZERO))
    };
    let listed = payments.range(&Rows::Payouts(token).prefix(), &Rows::Payouts(token).key(from));
    listed.filter_map(move |row| row.map_err(IndexError::from).and_then(credit).transpose())
}
