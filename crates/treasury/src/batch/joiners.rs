//! Compares the rows of a sheet of changes that would admit someone with the whole register.
//!
//! Such a row has only an unknown id and a figure. So has a member's row whose id a program has
//! rewritten, and so has a row of totals, in whatever language.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::people::spelling;
use crate::sheet::changes::{RowWish, Wished};
use crate::{Error, Reader};

/// What the register shows of some joiners.
#[derive(Default)]
pub(super) struct Joiners<'a> {
    /// A joiner's id, and another spelling of it that someone has or had.
    pub(super) respelt: BTreeSet<(&'a str, String)>,
    /// The lines that may be rows of totals.
    pub(super) totals: Vec<usize>,
}

impl<'a> Joiners<'a> {
    /// Reads it for the rows that have these `ids`.
    pub(super) async fn read(
        reader: &Reader,
        wished: &[Wished],
        ids: &HashSet<&'a str>,
    ) -> Result<Self, Error> {
        if ids.is_empty() {
            return Ok(Self::default());
        }
        let (mut by_spelling, mut respelt) = (HashMap::<_, Vec<_>>::new(), BTreeSet::new());
        ids.iter().for_each(|&id| by_spelling.entry(spelling(id)).or_default().push(id));
        let mut forms = Forms::of(ids.iter().copied());
        let mut visit = |other: &str| {
            let spelling = spelling(other);
            let alike = by_spelling.get(&spelling).into_iter().flatten();
            respelt.extend(alike.map(|&id| (id, other.to_owned())));
            forms.add(&spelling);
        };
        reader.each_member(|member| visit(&member.id), |_, _| ()).await?;
        reader.former().await?.iter().for_each(|it| visit(&it.id));
        let totals = possible_totals(wished, &forms).filter(|row| ids.contains(&*row.id));
        Ok(Self { respelt, totals: totals.map(|row| row.line).collect() })
    }
}

/// What the ids of one series share, given the [`spelling`] of one. All that have no number are one series.
/// So are all that have several, since no two random codes have the same letters.
fn form(spelling: &str) -> String {
    let parts = spelling.split(' ').map(|it| if it.contains(char::is_numeric) { "#" } else { it });
    match parts.clone().filter(|&it| it == "#").count() {
        0 => String::new(),
        1 => parts.collect(),
        _ => "##".into(),
    }
}

/// How the joiners' ids compare with the register's.
struct Forms {
    /// The joiners' forms that no id in the register has.
    foreign: HashSet<String>,
    has_numbers: bool,
    has_letters: bool,
}

impl Forms {
    fn of<'a>(joiners: impl Iterator<Item = &'a str>) -> Self {
        let foreign = joiners.map(|id| form(&spelling(id))).collect();
        Self { foreign, has_numbers: false, has_letters: false }
    }

    fn add(&mut self, spelling: &str) {
        if !self.foreign.is_empty() {
            self.foreign.remove(&form(spelling));
        }
        self.has_numbers |= spelling.contains(char::is_numeric);
        self.has_letters |= spelling.contains(char::is_alphabetic);
    }
}

/// The rows that may be totals if their ids are unknown. The less an id is like a member's, the less
/// its figure has to fit.
fn possible_totals<'a>(wished: &'a [Wished], forms: &Forms) -> impl Iterator<Item = &'a Wished> {
    let shares = |row: &Wished| match row.wish {
        RowWish::Set { shares: Some(shares), .. } => u128::from(shares),
        _ => 0,
    };
    let (sum, others) = (wished.iter().map(shares).sum::<u128>(), wished.len() as u128 - 1);
    let (mut above, mut earlier_sums, mut last_form) = (0u128, HashSet::new(), None::<String>);
    wished.iter().filter(move |row| {
        let (form, figure) = (form(&spelling(&row.id)), shares(row));
        let is_words = form.is_empty();
        let stands_out = forms.foreign.contains(&form) && last_form.as_ref() != Some(&form);
        let sums_all = others > 1 && figure == sum - figure;
        let follows_a_member = last_form.as_ref().is_some_and(|it| !forms.foreign.contains(it));
        let sums_a_run = follows_a_member
            && above.checked_sub(figure).is_some_and(|it| earlier_sums.contains(&it));
        let counts_all = others > 2 && figure == others;
        earlier_sums.insert(above);
        (above, last_form) = (above + figure, Some(form));
        (is_words && others > 0 && forms.has_numbers && !forms.has_letters)
            || (stands_out && (sums_a_run || sums_all || is_words && counts_all))
            || (sums_all && (is_words || row.id == others.to_string()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sheet::{Options, changes};

    /// The ids that are in doubt, in a register that has this one `member`.
    fn doubted(member: &str, rows: &str) -> Vec<String> {
        let text = format!("member;shares\n{}", rows.replace(',', "\n"));
        let wished = changes::read(text.as_bytes(), &Options::default()).unwrap();
        let mut forms = Forms::of(wished.iter().map(|it| &*it.id));
        forms.add(&spelling(member));
        possible_totals(&wished, &forms).map(|it| it.id.clone()).filter(|it| it != member).collect()
    }

    #[test]
    fn a_total_is_known_without_knowing_its_word() {
        for (member, rows, label) in [
            ("1001", "1001;25,2051;5,Ergebnis;30", "Ergebnis"),
            ("1001", "1001;25,2051;5,合計;29", "合計"),
            ("1001", "1001;25,2051;5,2;30", "2"),
            ("M-1", "M-1;25,Stand 2027;25", "Stand 2027"),
            ("M-1", "Razem;30,M-1;25,M-2;5", "Razem"),
            ("M-1", "M-1;7,M-2;5,M-3;4,Nord;9,M-4;1", "Nord"),
            ("ann", "ann;25,bob;5,Yhteensä;30", "Yhteensä"),
        ] {
            assert_eq!(doubted(member, rows), [label]);
        }
    }

    #[test]
    fn a_joiner_whose_shares_happen_to_be_a_sum_is_no_total() {
        for (member, rows) in [
            ("1001", "2051;10,2052;10,2053;20"),
            ("1001", "N-1;10,N-2;10"),
            ("3fa9c1", "3fa9c1;1,b7e20d;1"),
            ("M-1", "zoë;1,No 7;1"),
            ("ann", "bob;10,cy;10"),
            ("ann", "bob;1,cy;1,di;2,ed;1"),
        ] {
            assert_eq!(doubted(member, rows), [""; 0], "{rows}");
        }
    }

    #[test]
    fn signs_do_not_make_another_id_but_other_numbers_do() {
        for id in ["'1001", "1001.", "#1001", "01001", "'1,001", "1001.0", "１００１"] {
            assert_eq!(spelling(id), spelling("1001"), "{id}");
        }
        for id in ["M\u{2011}17", "M–17", "m 17", "M17", "M-017"] {
            assert_eq!(spelling(id), spelling("M-17"), "{id}");
        }
        assert_ne!(spelling("1-23"), spelling("12-3"));
    }
}
