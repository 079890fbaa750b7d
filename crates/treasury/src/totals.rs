//! What each member got from the dividends and lists of a period, as a tax slip needs it.
//!
//! Rows are joined by the member's number, so a new id or address does not split anyone. Numbers are given
//! out from 1 without gaps, and index a plain list. A member takes about 70 bytes.

use std::collections::BTreeMap;

use marrowgate_types::{Address, Amount, Timestamp};

use crate::books::{Booked, Cell, Period};
use crate::{Error, Row};

/// The columns, as [`MemberTotals::rows`] fills them.
pub const HEADINGS: [&str; 6] = ["member", "number", "amount", "withheld", "retained", "paid"];

/// The members of 0.1.0 have numbers from here up, which come from their ids.
const FIRST_NUMBERS: u64 = 1 << 63;

/// The payments that count: the dividends and lists that began in `period`, oldest first.
pub fn counted(mut payments: Vec<Booked>, period: Period) -> Vec<Booked> {
    let range = period.range();
    payments.retain(|it| {
        it.payment.order.kind.has_rows() && range.contains(&Timestamp(it.payment.time_ms))
    });
    payments.sort_by_key(|it| it.payment.height);
    payments
}

/// One member's sums.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
struct Sums {
    /// What they were paid, and what was withheld and retained.
    money: [u128; 3],
    /// Where their latest id lies among the ids.
    id_start: u32,
    id_len: u32,
}

/// The sums so far.
#[derive(Default)]
pub struct MemberTotals {
    by_number: Vec<Sums>,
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
        let sums = if row.number >= FIRST_NUMBERS {
            let lines = self.of_first_release.entry(row.number).or_default();
            let is_theirs =
                |(_, at): &(Sums, Option<Address>)| at.is_none_or(|it| it == row.member.address);
            if !lines.last().is_some_and(is_theirs) {
                lines.push(Default::default());
            }
            let (sums, address) = lines.last_mut().expect("it has one now");
            *address = booked.particulars.is_none().then_some(row.member.address);
            sums
        } else {
            let at = u32::try_from(row.number).map_err(|_| Error::RowsDoNotAddUp)? as usize;
            if self.by_number.len() <= at {
                self.by_number.resize(at + 1, Sums::default());
            }
            &mut self.by_number[at]
        };
        let (mut money, start) = (sums.money, sums.id_start as usize);
        for (sum, part) in money.iter_mut().zip([row.amount, row.withheld, row.retained]) {
            *sum = sum.checked_add(part.0).ok_or(Error::RowsDoNotAddUp)?;
        }
        sums.money = money;
        if self.ids[start..start + sums.id_len as usize] != row.member.id {
            sums.id_start = self.ids.len().try_into().map_err(|_| Error::RowsDoNotAddUp)?;
            sums.id_len = row.member.id.len() as u32;
            self.ids += &row.member.id;
        }
        self.paid = self.paid.checked_add(row.amount).ok_or(Error::RowsDoNotAddUp)?;
        Ok(())
    }

    /// Fails unless the rows since the last check add up to what `booked` paid.
    pub fn check(&mut self, booked: &Booked) -> Result<(), Error> {
        (std::mem::take(&mut self.paid) == booked.payment.paid)
            .then_some(())
            .ok_or(Error::RowsDoNotAddUp)
    }

    /// A row for each member who had any amount, in the order of their numbers.
    pub fn rows(&self) -> impl Iterator<Item = [Cell; 6]> {
        let older = self.of_first_release.iter();
        let older =
            older.flat_map(|(&number, lines)| lines.iter().map(move |line| (number, line.0)));
        let all = (0..).zip(self.by_number.iter().copied()).chain(older);
        all.filter(|(_, sums)| { sums.money } != [0; 3]).map(
            |(number, Sums { money, id_start, id_len })| {
                let (id, [paid, withheld, retained]) =
                    (&self.ids[id_start as usize..][..id_len as usize], money.map(Amount));
                let [amount, withheld, retained, paid] =
                    [paid + withheld + retained, withheld, retained, paid].map(Cell::sum);
                [Cell::of(Some(id)), Cell::of(Some(number)), amount, withheld, retained, paid]
            },
        )
    }
}
