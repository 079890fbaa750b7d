//! What each member got from the dividends and lists of a period, as a tax slip needs it.
//!
//! Rows are joined by the member's number, so a new id or address does not split anyone. Numbers are given
//! out from 1 without gaps, and index a plain list. A member takes 48 bytes and their id.

use std::collections::BTreeMap;

use marrowgate_types::{Address, Amount, Timestamp};

use crate::books::{Booked, Cell, Period};
use crate::{Error, PaymentKind, Row};

/// The columns, as [`MemberTotals::rows`] fills them.
pub const HEADINGS: [&str; 10] = [
    "member",
    "number",
    "amount",
    "withheld",
    "retained",
    "paid",
    "dividends",
    "dividends_withheld",
    "lists",
    "lists_withheld",
];

/// The members of 0.1.0 have numbers from here up, which come from their ids.
const FIRST_NUMBERS: u64 = 1 << 63;

const PAGE_MEMBERS: usize = 1 << 12;

/// Whether it is a dividend or a list. What a bank has returned was counted with its payout.
pub fn is_income(kind: PaymentKind) -> bool {
    kind.has_rows() && kind.origin().is_none()
}

/// The payments that count: the dividends and lists that began in `period`, oldest first.
pub fn counted(mut payments: Vec<Booked>, period: Period) -> Vec<Booked> {
    let range = period.range();
    payments.retain(|it| {
        is_income(it.payment.order.kind) && range.contains(&Timestamp(it.payment.began_ms()))
    });
    payments.sort_by_key(|it| it.payment.height);
    payments
}

/// One member's sums.
#[derive(Clone, Copy, Default)]
struct Sums {
    /// The low halves of what they were paid, and of what was withheld and retained. Then of the
    /// dividends' amounts, and of what those withheld.
    money: [u64; 5],
    /// Where their latest id lies among the ids.
    id_start: u32,
    id_len: u8,
}

impl Sums {
    fn whole(&self, high: Option<&[u64; 5]>) -> [Amount; 5] {
        let high = high.unwrap_or(&[0; 5]);
        std::array::from_fn(|at| Amount(u128::from(high[at]) << 64 | u128::from(self.money[at])))
    }
}

/// The sums so far.
#[derive(Default)]
pub struct MemberTotals {
    /// In pages of [`PAGE_MEMBERS`], so that it is never copied to grow.
    by_number: Vec<Vec<Sums>>,
    /// The high halves of the few sums that have one, by the member's number and line.
    carries: BTreeMap<(u64, usize), [u64; 5]>,
    /// The members of 0.1.0. That release could give one's id, and so their number, to another. So in
    /// what an earlier release paid, a row with another address begins a line of its own.
    of_first_release: BTreeMap<u64, Vec<(Sums, Option<Address>)>>,
    ids: String,
    /// What the rows of the payment that is being added have paid.
    paid: Amount,
}

impl MemberTotals {
    /// Adds a row of `booked`. Add the payments oldest first, and [`check`](Self::check) each.
    pub fn add(&mut self, booked: &Booked, row: &Row) -> Result<(), Error> {
        let (sums, line) = if row.number >= FIRST_NUMBERS {
            let lines = self.of_first_release.entry(row.number).or_default();
            let is_theirs =
                |(_, at): &(Sums, Option<Address>)| at.is_none_or(|it| it == row.member.address);
            if !lines.last().is_some_and(is_theirs) {
                lines.push(Default::default());
            }
            let line = lines.len() - 1;
            let (sums, address) = &mut lines[line];
            *address = booked.particulars.is_none().then_some(row.member.address);
            (sums, line)
        } else {
            let at = u32::try_from(row.number).map_err(|_| Error::RowsDoNotAddUp)? as usize;
            let pages = self.by_number.len().max(at / PAGE_MEMBERS + 1);
            self.by_number.resize_with(pages, || vec![Sums::default(); PAGE_MEMBERS]);
            (&mut self.by_number[at / PAGE_MEMBERS][at % PAGE_MEMBERS], 0)
        };
        let (key, start) = ((row.number, line), sums.id_start as usize);
        let mut money = sums.whole(self.carries.get(&key));
        let parts = [row.amount, row.withheld, row.retained, row.gross(), row.withheld];
        let counted = if booked.payment.order.kind.is_dividend() { 5 } else { 3 };
        for (sum, part) in money.iter_mut().zip(parts).take(counted) {
            *sum = sum.checked_add(part).ok_or(Error::RowsDoNotAddUp)?;
        }
        sums.money = money.map(|sum| sum.0 as u64);
        let high = money.map(|sum| (sum.0 >> 64) as u64);
        self.carries.extend((high != [0; 5]).then_some((key, high)));
        if self.ids[start..start + sums.id_len as usize] != row.member.id {
            sums.id_start = self.ids.len().try_into().map_err(|_| Error::RowsDoNotAddUp)?;
            sums.id_len = row.member.id.len().try_into().map_err(|_| Error::RowsDoNotAddUp)?;
            self.ids += &row.member.id;
        }
        self.paid = self.paid.checked_add(row.amount).ok_or(Error::RowsDoNotAddUp)?;
        Ok(())
    }

    /// Fails unless the rows since the last check add up to what `booked` paid.
    pub fn check(&mut self, booked: &Booked) -> Result<(), Error> {
        (std::mem::take(&mut self.paid) == booked.payment.received())
            .then_some(())
            .ok_or(Error::RowsDoNotAddUp)
    }

    /// Each line with its member's number, and the id of their last row.
    fn lines(&self) -> impl Iterator<Item = (u64, &str, [Amount; 5])> {
        let older = self.of_first_release.iter().flat_map(|(&number, lines)| {
            lines.iter().enumerate().map(move |(line, (sums, _))| ((number, line), sums))
        });
        let newer = (0..).map(|number| (number, 0)).zip(self.by_number.iter().flatten());
        newer.chain(older).filter_map(|(key, sums)| {
            let money = sums.whole(self.carries.get(&key));
            let id = &self.ids[sums.id_start as usize..][..sums.id_len.into()];
            (money != [Amount::ZERO; 5]).then_some((key.0, id, money))
        })
    }

    /// The number of the member in each of the [`rows`](Self::rows), and the id under which they were last paid.
    pub fn members(&self) -> impl Iterator<Item = (u64, &str)> {
        self.lines().map(|(number, id, _)| (number, id))
    }

    /// A row for each member who had any amount, in the order of their numbers. `name` says what to call them.
    pub fn rows(&self, name: impl Fn(u64, &str) -> String) -> impl Iterator<Item = [Cell; 10]> {
        self.lines().map(
            move |(number, id, [paid, withheld, retained, dividends, of_dividends])| {
                let amount = paid + withheld + retained;
                let (lists, of_lists) = (amount.saturating_sub(dividends), withheld - of_dividends);
                let money =
                    [amount, withheld, retained, paid, dividends, of_dividends, lists, of_lists];
                std::array::from_fn(|at| match at {
                    0 => Cell::of(Some(name(number, id))),
                    1 => Cell::of(Some(number)),
                    _ => Cell::sum(money[at - 2]),
                })
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, NOBODY, Order, Payment};

    #[test]
    fn sums_are_exact_beyond_64_bits() {
        let (amount, mut totals) = (Amount(u64::MAX.into()), MemberTotals::default());
        let order = Order { id: "d".into(), kind: PaymentKind::Dividend, amount };
        let payment =
            Payment { order, paid: amount, members: 1, total_shares: 1, height: 1, time_ms: 1 };
        let booked = Booked { payment, particulars: None, title: None };
        for number in [5_000, FIRST_NUMBERS, 5_000, 7, FIRST_NUMBERS, 5_000] {
            let member = Member { id: "m".into(), address: NOBODY, shares: 1 };
            totals.add(&booked, &Row::plain(number, member, amount)).unwrap();
        }
        let paid =
            Vec::from_iter(totals.rows(|_, id| id.into()).map(|[_, _, _, _, _, paid, ..]| paid));
        assert_eq!(paid, [1, 3, 2].map(|times| Cell::sum(Amount(times * amount.0))));
    }
}
