//! Makes the record of a dividend, a list or returns, or finds the one that the same request made before.

use marrowgate_treasury_types::MAX_PAGE;
use marrowgate_types::{Address, Amount, Hash, encode};

use super::fund::numbers;
use super::record::Draft;
use super::{
    BankError, Details, Entry, Format, Fund, Header, Instruction, Record, Records, Result, Returns,
};
use crate::{
    Digest, Due, Error, ListPlan, Listed, Member, Order, Origin, Page, Payment, PaymentKind,
    Portion, Pot, Prospect, RecordDate, Row, Terms, Upload, share_of,
};

/// What a payout's members are due.
#[derive(Clone, Copy)]
pub enum Rows<'a> {
    /// Their shares of an amount.
    Dividend(Amount, Terms),
    /// The same by the named record date that has this revision.
    DatedDividend(Amount, Terms, u64),
    /// What a list gives them.
    List(&'a Listed),
    /// What the bank has returned.
    Returns(&'a Returns),
}

/// All that a proposer asks for.
#[allow(missing_docs, reason = "the types say it")]
pub struct Request<'a> {
    pub id: &'a str,
    pub rows: Rows<'a>,
    pub details: &'a Details,
    pub instruction: &'a Instruction,
}

impl Request<'_> {
    fn digest(&self) -> Digest {
        let rows = match self.rows {
            Rows::Dividend(amount, terms) => encode(&(0u8, amount, terms)),
            Rows::DatedDividend(amount, terms, revision) => encode(&(3u8, amount, terms, revision)),
            Rows::List(listed) => encode(&(1u8, listed.digest())),
            Rows::Returns(returns) => encode(&(2u8, Vec::from_iter(returns.references()))),
        };
        Hash::of(&encode(&(self.id, rows, self.details.digest, self.instruction))).0
    }

    /// The order and the record with which the same request was paid or else uploaded, the latest first. It
    /// fails if its id has been paid on any other request.
    pub async fn made_before(
        &self,
        fund: &impl Fund,
        records: &Records,
    ) -> Result<Vec<(Order, Record)>> {
        let paid: Option<Payment> = fund.view("payment", &self.id).await?;
        let mut uploads: Vec<Upload> = fund.view("uploads", &self.id).await?;
        uploads.retain(|it| paid.as_ref().is_none_or(|paid| paid.order == it.order));
        uploads.sort_by_key(|it| std::cmp::Reverse(it.time_ms));
        let (digest, mut found) = (self.digest(), Vec::new());
        for Upload { order, .. } in uploads {
            match order.kind.bank().map(|it| records.open(self.id, it.seal)) {
                Some(Ok(record)) if record.header().request == digest => {
                    found.push((order, record))
                }
                Some(Err(error)) if paid.is_some() => return Err(error),
                _ => {}
            }
        }
        if paid.is_some() && found.is_empty() {
            return Err(Error::PaidOtherwise(self.id.into()).into());
        }
        Ok(found)
    }

    /// Its record, which [`Records::keep`] has yet to save. That is the `earlier` one only if drafting it again gives
    /// the same bytes, since whoever made it may have forged what it was made of.
    ///
    /// The `plans` are those of the details' ids and of a list's rows. It fails with [`Error::KeepsChanging`] if
    /// the register has changed since either.
    pub async fn draft(
        &self,
        fund: &impl Fund,
        records: &Records,
        plans: (&ListPlan<'_>, Option<&ListPlan<'_>>),
        (earlier, now_ms): (Option<&Record>, u64),
    ) -> Result<Record> {
        if let Some(earlier) = earlier {
            let Header { salt, made_ms, .. } = *earlier.header();
            let again = self.draft_with(fund, records, plans, (salt, made_ms)).await?;
            if again.seal() == earlier.seal() {
                return Ok(again);
            }
        }
        let mut salt = [0; 32];
        getrandom::fill(&mut salt).expect("the system has random numbers");
        let made_ms = match self.instruction.format {
            Format::Nacha { .. } => records.free_minute(now_ms)?,
            Format::Pain001 { .. } => now_ms,
        };
        self.draft_with(fund, records, plans, (salt, made_ms)).await
    }

    /// The revision of the record date that an earlier draft has given a dividend with this id.
    pub async fn drafted_revision(&self, fund: &impl Fund) -> Result<Option<u64>> {
        let uploads: Vec<Upload> = fund.view("uploads", &self.id).await?;
        let dividends = uploads.into_iter().filter(|it| it.order.kind.terms().is_some());
        let latest = dividends.max_by_key(|it| it.time_ms);
        Ok(latest.and_then(|it| it.order.kind.upload()).map(|list| list.revision))
    }

    async fn draft_with(
        &self,
        fund: &impl Fund,
        records: &Records,
        (holders, list): (&ListPlan<'_>, Option<&ListPlan<'_>>),
        (salt, made_ms): (Digest, u64),
    ) -> Result<Record> {
        if Pot::FIXED.iter().any(|it| it.name().eq_ignore_ascii_case(self.id)) {
            return Err(BankError::PotsName(self.id.into()));
        }
        let (check, present) = (self.instruction.checker()?, holders.list().revision);
        let (amount, due, revision) = match self.rows {
            Rows::Dividend(amount, terms) => {
                (amount, Due::Shares(terms), self.drafted_revision(fund).await?.unwrap_or(present))
            }
            Rows::DatedDividend(amount, terms, revision) => (amount, Due::Shares(terms), revision),
            Rows::List(listed) => (listed.total(), Due::Listed, present),
            // What the pot holds is asked anew for each order.
            Rows::Returns(it) => (
                it.total(),
                Due::Returned(Origin { from_pot: Amount::ZERO, ..it.origin }),
                it.revision,
            ),
        };
        let (id, request, instruction) =
            (self.id.into(), self.digest(), self.instruction.dated(made_ms)?);
        let header = Header { salt, id, amount, due, revision, request, made_ms, instruction };
        let mut draft = Draft::begin(records.drafts()?, header)?;
        let mut add = |mut entry: Entry, position: Option<usize>| {
            // A bank takes no payment of nothing.
            if let Some(position) = position.filter(|_| entry.paid > Amount::ZERO) {
                let account = self.details.account(position)?;
                check(&entry.id, entry.paid, &account)?;
                entry.account = Some(account);
            }
            draft.add(&entry)
        };
        let mut rest = holders.rows().map(|(position, _, row)| (row.address, position)).peekable();
        let mut position_of = |address: Address| {
            while rest.next_if(|it| it.0 < address).is_some() {}
            rest.next_if(|it| it.0 == address).map(|it| it.1)
        };
        let mut add_by_address = |entry: Entry| {
            let position = position_of(entry.address);
            add(entry, position)
        };
        match (self.rows, list) {
            (Rows::Dividend(amount, terms), _) if revision == present => {
                each_share(fund, (amount, terms), (present, None), add_by_address).await?;
            }
            (Rows::List(_), list) => {
                let list =
                    list.filter(|it| it.list().revision == present).ok_or(Error::KeepsChanging)?;
                let numbers = numbers(fund, present, list.rows().map(|it| it.2.address)).await?;
                for ((_, id, row), number) in list.rows().zip(numbers) {
                    add_by_address(Entry {
                        address: row.address,
                        number: number.ok_or(Error::KeepsChanging)?,
                        id: id.into(),
                        paid: row.paid().unwrap_or_default(),
                        withheld: row.withheld,
                        retained: row.retained,
                        note: String::from_utf8_lossy(row.note).into(),
                        account: None,
                    })?;
                }
            }
            // These rows have the addresses of an earlier day, so they meet the details by number.
            (Rows::Dividend(amount, terms) | Rows::DatedDividend(amount, terms, _), _) => {
                let position_of = by_number(fund, holders).await?;
                let add = |it: Entry| add(it.clone(), position_of(it.number));
                each_share(fund, (amount, terms), (revision, Some(self.id)), add).await?;
            }
            (Rows::Returns(returns), _) => {
                let position_of = by_number(fund, holders).await?;
                returns.entries().try_for_each(|it| add(it.clone(), position_of(it.number)))?;
            }
        }
        draft.finish()
    }
}

/// What finds the position in the details, whose ids have the plan `holders`, of the member with a number.
async fn by_number(
    fund: &impl Fund,
    holders: &ListPlan<'_>,
) -> Result<impl Fn(u64) -> Option<usize>> {
    let found =
        numbers(fund, holders.list().revision, holders.rows().map(|it| it.2.address)).await?;
    let mut all = Vec::from_iter(found.into_iter().zip(holders.rows().map(|it| it.0)));
    all.sort_unstable();
    Ok(move |number| Some(all[all.binary_search_by_key(&Some(number), |it| it.0).ok()?].1))
}

/// Nothing can be proposed without an id, so this dividend has the present as its record date.
fn of_today(amount: Amount, terms: Terms) -> Order {
    Order { id: String::new(), kind: PaymentKind::dividend(terms), amount }
}

/// Hands over each member's part of a dividend, by the record date with this `revision` if that was kept for the
/// dividend `id`. Otherwise the register must keep that revision.
async fn each_share(
    fund: &impl Fund,
    (amount, terms): (Amount, Terms),
    (revision, id): (u64, Option<&str>),
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let is_kept = id.is_some();
    let order = Order { id: id.unwrap_or_default().into(), ..of_today(amount, terms) };
    let mut from = if is_kept {
        Some(None)
    } else {
        each_stored(fund, (amount, terms), revision, &mut visit).await?.map(Some)
    };
    while let Some(first) = from {
        let input = (&order, first, Some(MAX_PAGE));
        let page: Page<Row> = match is_kept {
            true => fund.view("rows_by_record", &(input, revision, false)).await?,
            false => fund.view("rows_to_pay", &input).await?,
        };
        if page.revision != revision {
            return Err(Error::KeepsChanging.into());
        }
        from = page.next.map(Some);
        page.items.into_iter().try_for_each(|row| visit(row.into()))?;
    }
    Ok(())
}

/// The same from the register's storage, which is much quicker than its views. It stops at the first member whose
/// number is not stored, and gives their address.
pub(super) async fn each_stored(
    fund: &impl Fund,
    (amount, terms): (Amount, Terms),
    revision: u64,
    mut visit: impl FnMut(Entry) -> Result<()>,
) -> Result<Option<Address>> {
    let RecordDate { total_shares, revision: now, .. } =
        fund.view::<Prospect>("prospect", &of_today(amount, terms)).await?.record;
    if now != revision {
        return Err(Error::KeepsChanging.into());
    }
    let mut end = Ok(None);
    let add = |member: Member, number: Option<u64>| {
        if !matches!(end, Ok(None)) {
            return;
        }
        // Shares that do not fit are those of another revision, or of none that a dividend can go by.
        let Some(number) = number.filter(|_| u128::from(member.shares.max(1)) <= total_shares)
        else {
            return end = Ok(Some(member.address));
        };
        let Portion { paid, withheld } =
            terms.portion(share_of(amount, member.shares, total_shares));
        end = visit(Row { withheld, ..Row::plain(number, member, paid) }.into()).map(|()| None);
    };
    let read = fund.each_holder(add).await?;
    if read == Some(revision) { end } else { Err(Error::KeepsChanging.into()) }
}

impl From<Row> for Entry {
    fn from(Row { member, amount: paid, withheld, retained, note, number }: Row) -> Self {
        Self {
            address: member.address,
            number,
            id: member.id,
            paid,
            withheld,
            retained,
            note,
            account: None,
        }
    }
}
