//! A dividend's rows, checked and written as CSV.
//!
//! Nothing is written until all of them add up, and they come in another order than they are written
//! in. So all are held, in 48 bytes and an id each, and their amounts are worked out again when asked for.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};

use marrowgate_types::{Address, Amount};

use crate::table::escape;
use crate::{Error, NOBODY, Order, PaymentKind, Portion, Row, Terms, share_of};

const HEADINGS: [&str; 4] = ["member", "address", "shares", "amount"];

/// What an export's column of addresses has for a row: its address, or `bank`.
pub fn paid_to(address: Address) -> String {
    if address == NOBODY { "bank".into() } else { address.to_string() }
}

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
    /// Whether a row without an address is the bank's. Otherwise an early register had that member.
    is_banked: bool,
    holdings: Vec<Holding>,
    ids: String,
}

/// What a dividend pays one member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct DividendRow<'a> {
    pub id: &'a str,
    pub address: Address,
    pub shares: u64,
    pub portion: Portion,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Holding {
    address: Address,
    shares: u64,
    /// Where its id starts among all of them, times 256, plus its length.
    id: u64,
}

impl Holding {
    fn id<'a>(&self, ids: &'a str) -> &'a str {
        &ids[(self.id >> 8) as usize..][..usize::from(self.id as u8)]
    }
}

/// A dividend's rows as they are read.
#[derive(Default)]
pub(crate) struct Gathered {
    holdings: Vec<Holding>,
    ids: String,
    /// Of the amounts that the node gave, in their order.
    portions: DefaultHasher,
}

impl Gathered {
    /// With room for the rows that are expected, since growing would hold them twice.
    pub(crate) fn for_rows(count: u64) -> Self {
        let mut gathered = Self::default();
        // The count is the node's word, so it must not be able to end the program.
        _ = gathered.holdings.try_reserve_exact(count.try_into().unwrap_or(0));
        gathered
    }

    pub(crate) fn add(&mut self, Row { member, amount, withheld, .. }: Row) -> Result<(), Error> {
        let length = u8::try_from(member.id.len()).map_err(|_| Error::RowsDoNotAddUp)?;
        let id = (self.ids.len() as u64) << 8 | u64::from(length);
        self.ids.push_str(&member.id);
        self.holdings.push(Holding { address: member.address, shares: member.shares, id });
        (amount.0, withheld.0).hash(&mut self.portions);
        Ok(())
    }

    /// Sums the rows, and refuses them if any had the wrong amount for a dividend of `order`.
    pub(crate) fn into_dividend(
        self,
        &Order { kind, amount, .. }: &Order,
    ) -> Result<Dividend, Error> {
        let Self { mut holdings, ids, portions } = self;
        let total_shares: u128 = holdings.iter().map(|it| u128::from(it.shares)).sum();
        let terms = kind.terms().filter(|terms| terms.are_sound() && total_shares > 0);
        let terms = terms.ok_or(Error::RowsDoNotAddUp)?;
        let (mut right, mut paid, mut withheld) =
            (DefaultHasher::new(), Amount::ZERO, Amount::ZERO);
        for holding in &holdings {
            let portion = terms.portion(share_of(amount, holding.shares, total_shares));
            (portion.paid.0, portion.withheld.0).hash(&mut right);
            (paid, withheld) = (paid + portion.paid, withheld + portion.withheld);
        }
        if right.finish() != portions.finish() {
            return Err(Error::RowsDoNotAddUp);
        }
        holdings.sort_unstable_by(|one, other| one.id(&ids).cmp(other.id(&ids)));
        let remainder = amount - paid - withheld;
        let is_banked = kind.bank().is_some();
        Ok(Dividend {
            amount,
            paid,
            withheld,
            terms,
            remainder,
            total_shares,
            is_banked,
            holdings,
            ids,
        })
    }
}

impl Dividend {
    /// Sums the rows of a plain dividend of `amount`, and refuses them if any has the wrong amount.
    pub fn of_rows(amount: Amount, rows: Vec<Row>) -> Result<Self, Error> {
        Self::of_order(&Order { id: String::new(), kind: PaymentKind::Dividend, amount }, rows)
    }

    /// The same for a dividend on any terms.
    pub fn of_order(order: &Order, rows: Vec<Row>) -> Result<Self, Error> {
        let mut gathered = Gathered::default();
        rows.into_iter().try_for_each(|row| gathered.add(row))?;
        gathered.into_dividend(order)
    }

    /// One for each member, in the order of their ids.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = DividendRow<'_>> {
        self.holdings.iter().map(|holding @ &Holding { address, shares, .. }| {
            let portion = self.terms.portion(share_of(self.amount, shares, self.total_shares));
            DividendRow { id: holding.id(&self.ids), address, shares, portion }
        })
    }

    /// Writes the columns `member`, `address`, `shares` and `amount`, the last in coins. A dividend that
    /// withholds has `withheld` and `paid` too, which add up to the amount.
    pub fn write_csv(&self, decimals: u8, out: impl Write) -> io::Result<()> {
        let (mut out, withholds) = (io::BufWriter::new(out), self.terms.withheld_ppm > 0);
        writeln!(out, "{}{}", HEADINGS.join(","), if withholds { ",withheld,paid" } else { "" })?;
        for DividendRow { id, address, shares, portion: Portion { paid, withheld } } in self.rows()
        {
            write!(
                out,
                "{},{},{shares},{}",
                escape(id),
                if self.is_banked { paid_to(address) } else { address.to_string() },
                (paid + withheld).to_coins(decimals)
            )?;
            if withholds {
                write!(out, ",{},{}", withheld.to_coins(decimals), paid.to_coins(decimals))?;
            }
            writeln!(out)?;
        }
        out.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    fn row(id: &str, shares: u64, amount: u128) -> Row {
        let member = Member { id: id.into(), address: Address([shares as u8; 32]), shares };
        Row::plain(0, member, Amount(amount))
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
