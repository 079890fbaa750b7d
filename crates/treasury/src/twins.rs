//! Finds the ids of a file that may mean another member, because programs drop and add zeros before a
//! number and at the end of its decimals, and change the case of letters.
//!
//! An id's *twin* is another spelling of it in one of those ways, which another member has or had.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use futures_util::{StreamExt, TryStreamExt, stream};
use hashbrown::HashTable;
use marrowgate_types::Address;

use crate::addressed::Addressed;
use crate::list::{IDS_PER_VIEW, VIEWS_AT_ONCE};
use crate::sheet::changes::MAX_PADDED_DIGITS;
use crate::table::number::{DECIMAL_MARKS, is_digits};
use crate::{Cause, Error, Member, Payee, Reader};

/// About so many members are read in the time that it takes to look one up.
const READS_PER_LOOK_UP: u64 = 100;
/// So many are looked up, however small the register is.
const FEW_LOOK_UPS: u64 = 20;
/// An id with more letters has too many spellings to look up.
const MAX_LETTERS: usize = 12;
/// What a spreadsheet drops from a whole number, as from the id of a flat on the ground floor.
const EMPTY_DECIMALS: [&str; 4] = [".0", ".00", ",0", ",00"];

pub(crate) fn is_number(id: &str) -> bool {
    id.len() <= MAX_PADDED_DIGITS && id.bytes().all(|it| it.is_ascii_digit())
}

/// What a number is without the zeros that leave its value as it is, so `1.1` for `01.10`.
fn without_zeros(id: &str) -> Option<&str> {
    if is_number(id) {
        return Some(id.trim_start_matches('0'));
    }
    let (whole, fraction) = id.split_once(DECIMAL_MARKS)?;
    if !is_number(whole) || !is_digits(whole) || !is_digits(fraction) {
        None
    } else if fraction.bytes().any(|it| it != b'0') {
        Some(id.trim_matches('0'))
    } else {
        let is_usual = !whole.starts_with('0') && EMPTY_DECIMALS.contains(&&id[whole.len()..]);
        is_usual.then_some(whole)
    }
}

/// What all the spellings of an id have in common.
fn plain(id: &str) -> Cow<'_, str> {
    without_zeros(id).map_or_else(|| id.to_lowercase().into(), Cow::from)
}

/// What tells an id in ASCII from its other spellings: where its zeros are, or its capitals.
fn shape(id: &str) -> Option<u128> {
    if let Some(digits) = without_zeros(id) {
        let leading = id.len() - id.trim_start_matches('0').len();
        let trailing = id.len() - digits.len() - leading;
        return Some((leading | trailing << 8 | usize::from(id.contains(',')) << 16) as u128);
    }
    let capitals = id.bytes().fold(0, |bits, it| bits << 1 | u128::from(it.is_ascii_uppercase()));
    (id.is_ascii() && id.len() <= u128::BITS as usize).then_some(capitals)
}

/// Every spelling of an id, its own too, unless there are too many.
fn spellings(id: &str) -> Option<Vec<String>> {
    if let Some(digits) = without_zeros(id) {
        let widths = digits.len().max(1)..=MAX_PADDED_DIGITS;
        let padded = widths.map(|width| format!("{digits:0>width$}"));
        let decimals = EMPTY_DECIMALS.iter().filter(|_| !digits.is_empty());
        let decimals = decimals.map(|it| format!("{digits}{it}"));
        return is_number(digits).then(|| padded.chain(decimals).collect());
    }
    let letters = Vec::from_iter(id.match_indices(char::is_alphabetic).map(|(at, _)| at));
    let spelling = |capitals: u32| {
        let mut id = id.to_ascii_lowercase();
        let chosen = letters.iter().enumerate().filter(|(bit, _)| capitals >> bit & 1 == 1);
        chosen.for_each(|(_, &at)| id[at..=at].make_ascii_uppercase());
        id
    };
    (id.is_ascii() && letters.len() <= MAX_LETTERS)
        .then(|| (0..1 << letters.len()).map(spelling).collect())
}

/// The twins of each id that has any.
pub(crate) type Twins = HashMap<String, Vec<String>>;

/// The rows of a file whose id is a member's at this revision, and was never anyone else's.
pub(crate) struct Holders {
    pub(crate) revision: u64,
    pub(crate) rows: Addressed,
}

/// An id of the file, and another spelling of it.
type Pair<'a> = (&'a str, String);

/// Every pair that these ids make, unless there are more than `most`.
fn all_pairs<'a>(ids: &[&'a str], most: u64) -> Option<Vec<Pair<'a>>> {
    let mut pairs = Vec::new();
    for &id in ids {
        pairs.extend(spellings(id)?.into_iter().filter(|it| it != id).map(|it| (id, it)));
        if pairs.len() as u64 > most {
            return None;
        }
    }
    Some(pairs)
}

/// A file's ids, against which those of the register are held one by one.
struct Search<'a, 'b> {
    ids: &'b [&'a str],
    hasher: RandomState,
    /// Positions in `ids`, by what all spellings have in common.
    rows: HashTable<u32>,
    shapes: BTreeSet<Option<u128>>,
    pairs: BTreeSet<Pair<'a>>,
}

impl<'a, 'b> Search<'a, 'b> {
    fn of(ids: &'b [&'a str]) -> Self {
        let (hasher, mut rows) = (RandomState::new(), HashTable::with_capacity(ids.len()));
        let hash = |&row: &u32| hasher.hash_one(plain(ids[row as usize]));
        let mut shapes = BTreeSet::new();
        for (row, id) in (0..).zip(ids) {
            rows.insert_unique(hash(&row), row, hash);
            shapes.insert(shape(id));
        }
        Self { ids, hasher, rows, shapes, pairs: BTreeSet::new() }
    }

    /// Pairs `other` with the ids of which it is another spelling.
    fn pair(&mut self, other: &str) {
        // Most files write every id in one way, and a member who is written so is no twin of any.
        if self.shapes.len() == 1 && shape(other).is_some_and(|it| self.shapes.contains(&Some(it)))
        {
            return;
        }
        let common = plain(other);
        let alike = self.rows.iter_hash(self.hasher.hash_one(&common));
        let alike = alike.map(|&row| self.ids[row as usize]);
        let alike = alike.filter(|&id| id != other && plain(id) == common);
        self.pairs.extend(alike.map(|id| (id, other.to_owned())));
    }

    /// The rows that have this very id.
    fn rows_of(&self, id: &str) -> impl Iterator<Item = usize> {
        let alike = self.rows.iter_hash(self.hasher.hash_one(plain(id)));
        alike.map(|&row| row as usize).filter(move |&row| self.ids[row] == id)
    }

    fn into_pairs(self) -> Vec<Pair<'a>> {
        self.pairs.into_iter().collect()
    }
}

impl Reader {
    /// The twins of each of these ids that is known and has any. `progress` hears how many members of how many are searched.
    pub async fn twins(
        &self,
        ids: impl Iterator<Item = &str>,
        progress: impl FnMut(u64, u64),
    ) -> Result<HashMap<String, Vec<String>>, Error> {
        self.twins_among(self.known_pairs(Vec::from_iter(ids), progress).await?).await
    }

    /// The same by reading the whole register, with the ids' holders unless it changes meanwhile.
    pub(crate) async fn twins_and_holders(
        &self,
        ids: impl Iterator<Item = &str>,
        progress: impl FnMut(u64, u64),
    ) -> Result<(Twins, Option<Holders>), Error> {
        let ids = Vec::from_iter(ids);
        let mut search = Search::of(&ids);
        let mut rows = Addressed::with_capacity(ids.len());
        let (left_at, left) = self.left_ids().await?;
        let visit = |Member { id, address, .. }| {
            search.pair(&id);
            search.rows_of(&id).filter(|_| !left.has(&id)).for_each(|row| rows.push(address, row));
        };
        let revision = self.each_member(visit, progress).await?.filter(|&it| Some(it) == left_at);
        self.former().await?.iter().for_each(|it| search.pair(&it.id));
        let twins = self.twins_among(search.into_pairs()).await?;
        Ok((twins, revision.map(|revision| Holders { revision, rows })))
    }

    async fn twins_among(&self, pairs: Vec<Pair<'_>>) -> Result<Twins, Error> {
        let mut twins = Twins::new();
        let ids = Vec::from_iter(pairs.iter().flat_map(|(id, other)| [*id, other]));
        let payees = self.each_payee(&ids).await?;
        for ((id, other), &[own, theirs]) in pairs.into_iter().zip(payees.as_chunks().0) {
            if own != Payee::Unknown && ![own, Payee::Unknown].contains(&theirs) {
                twins.entry(id.to_owned()).or_default().push(other);
            }
        }
        Ok(twins)
    }

    /// Those of these ids with which someone has left who is not their latest holder, each with the
    /// latter's address. The register marks such ids too, but not if a release up to 0.3.0 reused them.
    pub async fn reused_ids(
        &self,
        ids: impl Iterator<Item = &str>,
    ) -> Result<HashMap<String, Address>, Error> {
        let mut left_from = HashMap::<_, Vec<_>>::new();
        for former in self.former().await?.into_iter().filter(|it| it.cause == Cause::Left) {
            left_from.entry(former.id).or_default().push(former.address);
        }
        let ids = Vec::from_iter(ids.filter(|&id| left_from.contains_key(id)));
        let reused = |(&id, payee): (&&str, Payee)| match payee {
            Payee::At(latest) if left_from[id].iter().any(|&it| it != latest) => {
                Some((id.into(), latest))
            }
            _ => None,
        };
        Ok(ids.iter().zip(self.each_payee(&ids).await?).filter_map(reused).collect())
    }

    /// The pairs whose other spelling some member has or had.
    pub(crate) async fn known_pairs<'a>(
        &self,
        ids: Vec<&'a str>,
        progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Pair<'a>>, Error> {
        let Some(pairs) =
            all_pairs(&ids, self.summary().await?.members / READS_PER_LOOK_UP + FEW_LOOK_UPS)
        else {
            let mut search = Search::of(&ids);
            self.each_member(|member| search.pair(&member.id), progress).await?;
            self.former().await?.iter().for_each(|it| search.pair(&it.id));
            return Ok(search.into_pairs());
        };
        let payees = self.each_payee(&Vec::from_iter(pairs.iter().map(|it| &*it.1))).await?;
        Ok(pairs
            .into_iter()
            .zip(payees)
            .filter(|it| it.1 != Payee::Unknown)
            .map(|it| it.0)
            .collect())
    }

    /// Where the last member to have each id is paid.
    pub async fn each_payee(&self, ids: &[&str]) -> Result<Vec<Payee>, Error> {
        let views = Vec::from_iter(ids.chunks(IDS_PER_VIEW).map(|ids| self.payees(None, ids)));
        let pages: Vec<_> = stream::iter(views).buffered(VIEWS_AT_ONCE).try_collect().await?;
        let latest = |payee| if let Payee::Latest(it) = payee { Payee::At(it) } else { payee };
        let payees = Vec::from_iter(pages.into_iter().flat_map(|(_, page)| page).map(latest));
        Some(payees)
            .filter(|it| it.len() == ids.len())
            .ok_or_else(|| Error::BadReply("payees".into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const IDS: &str = "[01aAbB-]{1,3}|[01]{1,2}([.,][01]{1,3})?";

    #[test]
    fn only_zeros_that_keep_a_numbers_value_make_a_twin() {
        for (id, twin) in [("1.1", "1.10"), ("1,1", "01,100"), ("2", "2.0"), ("20", "20,00")] {
            assert_eq!(plain(id), plain(twin));
        }
        for (id, other) in [("1.1", "1.01"), ("2", "20.0"), ("1.1", "11"), ("1.1.1", "1.1.10")] {
            assert_ne!(plain(id), plain(other));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(80_000))]
        #[test]
        fn looking_up_and_searching_find_the_same_spellings(id in IDS, other in IDS) {
            let is_alike = plain(&id) == plain(&other);
            match spellings(&id) {
                Some(all) => prop_assert_eq!(all.contains(&other), is_alike),
                None => prop_assert!(plain(&id).contains(DECIMAL_MARKS)),
            }
            prop_assert_eq!(is_alike && shape(&id) == shape(&other), id == other);
        }
    }
}
