//! A dividend's rows, checked and written as CSV.

use std::io::{self, Write};

use marrowgate_types::Amount;

use crate::table::escape;
use crate::{Error, Order, PaymentKind, Portion, Row, Terms, share_of};

const HEADINGS: [&str; 4] = ["member", "address", "shares", "amount"];

/// A dividend, past or planned, in which every row has been worked out again from the shares.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dividend {
    /// What the members share. It is `paid` plus `withheld` plus `remainder`.
    pub amount: Amount,
    /// The sum of the rows' amounts.
    pub paid: Amount,
    /// The sum of what they withhold.
    pub withheld: Amount,
    /// Its terms.
    pub terms: Terms,
    /// What rounding down and the minimum leave in the treasury.
    pub remainder: Amount,
    /// The sum of the rows' shares.
    pub total_shares: u128,
    /// One for each member, in the order of their ids.
    pub rows: Vec<Row>,
}

impl Dividend {
    /// Sums the rows of a plain dividend of `amount`, and refuses them if any has the wrong amount.
    pub fn of_rows(amount: Amount, rows: Vec<Row>) -> Result<Self, Error> {
        Self::of_order(&Order { id: String::new(), kind: PaymentKind::Dividend, amount }, rows)
    }

    /// The same for a dividend on any terms.
    pub fn of_order(
        &Order { kind, amount, .. }: &Order,
        mut rows: Vec<Row>,
    ) -> Result<Self, Error> {
        let terms = kind.terms().filter(|terms| terms.are_sound()).ok_or(Error::RowsDoNotAddUp)?;
        let total_shares = rows.iter().map(|row| u128::from(row.member.shares)).sum();
        let is_right = |row: &Row| {
            let right = terms.portion(share_of(amount, row.member.shares, total_shares));
            right == Portion { paid: row.amount, withheld: row.withheld }
        };
        if total_shares == 0 || !rows.iter().all(is_right) {
            return Err(Error::RowsDoNotAddUp);
        }
        rows.sort_unstable_by(|a, b| a.member.id.cmp(&b.member.id));
        let paid = rows.iter().map(|row| row.amount).sum();
        let withheld = rows.iter().map(|row| row.withheld).sum();
        let remainder = amount - paid - withheld;
        Ok(Self { amount, paid, withheld, terms, remainder, total_shares, rows })
    }

    /// Writes the columns `member`, `address`, `shares` and `amount`, the last in coins. A dividend that
    /// withholds has `withheld` and `paid` too, which add up to the amount.
    pub fn write_csv(&self, decimals: u8, out: impl Write) -> io::Result<()> {
        let (mut out, withholds) = (io::BufWriter::new(out), self.terms.withheld_ppm > 0);
        writeln!(out, "{}{}", HEADINGS.join(","), if withholds { ",withheld,paid" } else { "" })?;
        for row @ Row { member, .. } in &self.rows {
            let (id, amount) = (escape(&member.id), row.gross().to_coins(decimals));
            write!(out, "{id},{},{},{amount}", member.address, member.shares)?;
            if withholds {
                write!(
                    out,
                    ",{},{}",
                    row.withheld.to_coins(decimals),
                    row.amount.to_coins(decimals)
                )?;
            }
            writeln!(out)?;
        }
        out.flush()
    }
}

/// Tells whether a table is one that [`Dividend::write_csv`] wrote: it has those headings, and each
/// amount is its row's shares at one price. There `5,125.00` is surely two cells.
pub(crate) struct Recogniser {
    /// The least and the most that a share can have been paid, in base units, by the rows so far.
    price: Option<(f64, f64)>,
}

impl Recogniser {
    pub(crate) fn new<'a>(headings: impl Iterator<Item = &'a str>) -> Self {
        Self { price: headings.eq(HEADINGS).then_some((0.0, f64::INFINITY)) }
    }

    pub(crate) fn add(&mut self, shares: u64, amount: &str) {
        self.price = self.price.and_then(|(least, most)| {
            let (units, shares) = (amount.replace('.', "").parse::<u128>().ok()?, shares as f64);
            // Amounts are rounded down to a base unit.
            let least = least.max(units as f64 / shares);
            let most = most.min((units as f64 + 1.0) / shares);
            (least <= most * (1.0 + 1e-12)).then_some((least, most))
        });
    }

    pub(crate) fn is_export(&self) -> bool {
        self.price.is_some()
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::Address;

    use super::*;
    use crate::Member;

    fn row(id: &str, shares: u64, amount: u128) -> Row {
        let member = Member { id: id.into(), address: Address([shares as u8; 32]), shares };
        Row::plain(member, Amount(amount))
    }

    #[test]
    fn the_amount_is_what_was_paid_plus_the_remainder() {
        let dividend =
            Dividend::of_rows(Amount(100), vec![row("b", 2, 66), row("a", 1, 33)]).unwrap();
        assert_eq!((dividend.paid, dividend.remainder), (Amount(99), Amount(1)));
        let mut csv = Vec::new();
        dividend.write_csv(3, &mut csv).unwrap();
        let (a, b) = (Address([1; 32]), Address([2; 32]));
        let expected = format!("member,address,shares,amount\na,{a},1,0.033\nb,{b},2,0.066\n");
        assert_eq!(String::from_utf8(csv).unwrap(), expected);
    }

    #[test]
    fn a_wrong_or_missing_row_is_noticed() {
        for rows in [vec![row("a", 1, 34), row("b", 2, 65)], vec![row("a", 1, 33)], vec![]] {
            assert!(matches!(Dividend::of_rows(Amount(100), rows), Err(Error::RowsDoNotAddUp)));
        }
    }

    #[test]
    fn an_id_stays_text_in_a_spreadsheet() {
        for (id, cell) in [
            ("Zoë A-7", "Zoë A-7"),
            ("=1+1", "\"'=1+1\""),
            ("-2", "\"'-2\""),
            (" @SUM(A1)", "\"' @SUM(A1)\""),
            ("\t+1", "\"'\t+1\""),
            ("'a", "\"''a\""),
            ("a;=1", "\"a;=1\""),
            ("a\",=1\n", "\"a\"\",=1\n\""),
        ] {
            assert_eq!(escape(id), cell);
        }
    }
}
