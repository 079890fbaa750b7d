//! Compares the rows of a sheet of changes that would admit someone with the whole register.
//!
//! Such a row has an unknown id. So has a member's row whose id a program has rewritten.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::people::{spelling, unbroken};
use crate::{Error, Reader};

/// A joiner's id, and another spelling of it that someone has or had.
type Respelt<'a> = BTreeSet<(&'a str, String)>;

/// Finds those for the rows that have these `ids`.
pub(super) async fn respelt<'a>(
    reader: &Reader,
    ids: &HashSet<&'a str>,
) -> Result<Respelt<'a>, Error> {
    let mut search = Search::new(ids.iter().copied());
    if !ids.is_empty() {
        reader.each_member(|member| search.add(&member.id), |_, _| ()).await?;
        reader.former().await?.iter().for_each(|it| search.add(&it.id));
    }
    Ok(search.found)
}

/// Sees each id of the register in turn.
#[derive(Default)]
struct Search<'a> {
    by_spelling: HashMap<String, Vec<&'a str>>,
    by_unbroken: HashMap<String, Vec<&'a str>>,
    found: Respelt<'a>,
}

impl<'a> Search<'a> {
    fn new(joiners: impl Iterator<Item = &'a str>) -> Self {
        let mut search = Self::default();
        for id in joiners {
            search.by_spelling.entry(spelling(id)).or_default().push(id);
            search.by_unbroken.entry(unbroken(id)).or_default().push(id);
        }
        search
    }

    fn add(&mut self, known: &str) {
        let respelt = self.by_spelling.get(&spelling(known)).into_iter().flatten();
        // With the same signs in other places, as in `1-23` and `12-3`, they are two ids.
        let regrouped = self.by_unbroken.get(&unbroken(known)).into_iter().flatten();
        let regrouped = regrouped.filter(|id| signs(id) != signs(known));
        let shortened = as_decimal(known).and_then(|it| self.by_spelling.get(&spelling(it)));
        let rounded = as_rounded(known).filter_map(|it| self.by_unbroken.get(&it)).flatten();
        let all = respelt.chain(regrouped).chain(shortened.into_iter().flatten()).chain(rounded);
        self.found.extend(all.map(|&id| (id, known.to_owned())));
    }
}

/// What a spreadsheet saves of an id such as `1.10`, if it drops zeros.
fn as_decimal(id: &str) -> Option<&str> {
    let (whole, fraction) = id.split_once(['.', ','])?;
    let is_number = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    (is_number && fraction.ends_with('0')).then(|| id.trim_end_matches('0'))
}

/// What a spreadsheet saves of a number of over 15 digits. Some cut it off, and others round it.
fn as_rounded(id: &str) -> impl Iterator<Item = String> {
    let number = id.parse::<u128>().ok();
    let step = number.and_then(|it| it.checked_ilog10()?.checked_sub(14)).map(|it| 10u128.pow(it));
    let lossy = number.zip(step).filter(|(number, step)| number % step != 0);
    lossy.into_iter().flat_map(|(number, step)| {
        [0, step / 2].map(|half| (number.saturating_add(half) / step * step).to_string())
    })
}

fn signs(id: &str) -> String {
    id.replace(char::is_alphanumeric, "")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a register with this one `member` shows of `joiner`.
    fn found<'a>(member: &str, joiner: &'a str) -> Respelt<'a> {
        let mut search = Search::new([joiner].into_iter());
        search.add(member);
        search.found
    }

    #[test]
    fn the_next_id_of_a_series_is_a_joiners() {
        for (member, joiner) in [
            ("1001", "2051"),
            ("999", "1000"),
            ("M-100", "M-7"),
            ("3fa9c1", "b7e20d"),
            ("1-23", "12-3"),
            ("ann@example.org", "bob2@example.com"),
        ] {
            assert!(found(member, joiner).is_empty(), "{joiner}");
        }
    }

    #[test]
    fn signs_do_not_make_another_id() {
        for (member, forms) in [
            ("1001", &["'1001", "1001.", "#1001", "01001", "'1,001", "1001.0", "１００１"][..]),
            ("M-17", &["M\u{2011}17", "M–17", "m 17", "M17", "M-017"]),
            ("1234 0678", &["12340678", "1234-0678", "12 340 678"]),
            ("1.10", &["1.1", "1,1"]),
            ("6011000990139457", &["6011000990139450", "6011000990139460"]),
            ("O'Brien", &["OBrien", "O Brien"]),
        ] {
            for id in forms {
                assert_eq!(found(member, id).len(), 1, "{id}");
            }
        }
    }
}
