//! The credits of large payouts, which the tree of payments holds in groups.
//!
//! A row for each account would rewrite the whole tree, and no history could be read meanwhile. Groups
//! are only appended. The price is that a history looks into each large payout, so small ones keep their rows.

use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Amount, encode};

use super::lines::Short;
use crate::IndexError;
use crate::index::Location;

/// A payout to this many accounts is large.
pub(super) const LARGE_CREDITS: usize = 100_000;
const GROUP_CREDITS: usize = 128;

/// Begins a key for each large payout. No account's key is so short.
const PAYOUTS: &[u8] = b"payouts";
/// Begins a key for each group. It stands where an account's key has its address, and the byte after
/// that is above any place's first, so these keys follow all of that account's own.
const GROUPS: &[u8] = &[0xff; 33];

/// The bytes with which all its addresses begin, the rest of each address, and each amount.
type Group = (Vec<u8>, Vec<u8>, Vec<Short>);

fn key(kind: &[u8], place: Location) -> Vec<u8> {
    [kind, &place.pack().to_be_bytes()].concat()
}

/// The rows for `credits`, which are in the order of their addresses. A group's key ends in its last address.
pub(super) fn rows(
    place: Location,
    credits: &[(Address, Amount)],
) -> impl Iterator<Item = (Vec<u8>, Option<Value>)> {
    let groups = credits.chunks(GROUP_CREDITS).map(move |credits| {
        let (first, last) = (credits[0].0.0, credits[credits.len() - 1].0.0);
        let shared = first[..31].iter().zip(last).take_while(|(one, other)| *one == other).count();
        let group: Group = (
            first[..shared].into(),
            credits.iter().flat_map(|(to, _)| &to.0[shared..]).copied().collect(),
            credits.iter().map(|&(_, amount)| Short(amount)).collect(),
        );
        ([&key(GROUPS, place)[..], &last].concat(), Some(Value::new(encode(&group))))
    });
    groups.chain(credits.first().map(|_| (key(PAYOUTS, place), Some(Value::new([1])))))
}

/// What the large payouts from a place on have paid to `address`, in order.
pub(super) fn paid_to(
    payments: &Tree,
    address: Address,
    from: Location,
) -> impl Iterator<Item = Result<(Location, Amount), IndexError>> {
    let credit = move |listed: Vec<u8>| {
        let broken = || IndexError::Diverged(from.height);
        let place = Location::unpack(u64::from_be_bytes(*listed.last_chunk().ok_or_else(broken)?));
        let groups = key(GROUPS, place);
        let found = payments.range(&groups, &[&groups[..], &address.0].concat()).next();
        let Some((_, value)) = found.transpose()? else { return Ok(None) };
        let (start, ends, amounts): Group =
            borsh::from_slice(&value.bytes).map_err(|_| broken())?;
        let Some(end @ [_, ..]) = address.0.strip_prefix(&*start) else { return Ok(None) };
        let own = ends.chunks(end.len()).zip(amounts).find(|it| it.0 == end);
        Ok(own.map(|(_, amount)| (place, amount.0)).filter(|it| it.1 > Amount::ZERO))
    };
    let listed = payments.range(PAYOUTS, &key(PAYOUTS, from));
    listed.filter_map(move |row| {
        row.map_err(IndexError::from).and_then(|it| credit(it.0)).transpose()
    })
}
