//! What bank payouts read of a fund.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_types::{Address, Units};

use super::{BankError, Result};
use crate::list::{IDS_PER_VIEW, VIEWS_AT_ONCE};
use crate::{BankPart, Digest, Error, Member, Order, Page, Payment, Reader, Row};

/// A fund's views, on a node or on a ledger in the same process.
pub trait Fund {
    /// The output of one.
    fn view<T: BorshDeserialize>(
        &self,
        method: &str,
        input: &impl BorshSerialize,
    ) -> impl Future<Output = std::result::Result<T, Error>>;

    /// Does what [`Reader::each_member`] does, and adds each member's number if that is stored.
    fn each_holder(
        &self,
        visit: impl FnMut(Member, Option<u64>),
    ) -> impl Future<Output = std::result::Result<Option<u64>, Error>>;

    /// Those of the `addresses` that any member has left.
    fn former_among(
        &self,
        addresses: &[Address],
    ) -> impl Future<Output = std::result::Result<Vec<Address>, Error>>;

    /// The units of a first run on its chain, by which lists are cut.
    fn first_run(&self) -> impl Future<Output = std::result::Result<Units, Error>>;
}

impl Fund for Reader {
    async fn view<T: BorshDeserialize>(
        &self,
        method: &str,
        input: &impl BorshSerialize,
    ) -> std::result::Result<T, Error> {
        crate::reader::view(self.client(), self.treasury().fund, method, input).await
    }

    async fn each_holder(
        &self,
        visit: impl FnMut(Member, Option<u64>),
    ) -> std::result::Result<Option<u64>, Error> {
        self.each_numbered_member(visit, |_, _| ()).await
    }

    async fn former_among(
        &self,
        addresses: &[Address],
    ) -> std::result::Result<Vec<Address>, Error> {
        let known = crate::batch::read_excerpt(self, &[], addresses).await?.0;
        Ok(known.former.into_iter().map(|it| it.address).collect())
    }

    async fn first_run(&self) -> std::result::Result<Units, Error> {
        Ok(self.client().params().await?.first_run_units())
    }
}

pub(super) async fn sealed(fund: &impl Fund, seal: &Digest) -> Result<Option<Payment>> {
    Ok(fund.view("sealed", seal).await?)
}

/// Every dividend and list, oldest first.
pub(super) async fn payouts(fund: &impl Fund) -> Result<Vec<Payment>> {
    let mut paid = Vec::<Payment>::new();
    while let page @ [_, ..] = &*fund.view::<Vec<_>>("dividends", &(paid.len() as u32)).await? {
        paid.extend_from_slice(page);
    }
    Ok(paid)
}

/// The bank payout with this id, and its bank's part.
pub(super) async fn paid(fund: &impl Fund, id: &str) -> Result<(Order, BankPart)> {
    let payment: Option<Payment> = fund.view("payment", &id).await?;
    let found = payment.and_then(|Payment { order, .. }| order.kind.bank().map(|it| (order, it)));
    found.ok_or_else(|| BankError::NoSuchPayout(id.into()))
}

/// Hands over the rows that `order` leaves to the bank, beginning at `from`, for as long as `visit` wants more.
pub(super) async fn each_bank_row(
    fund: &impl Fund,
    order: &Order,
    mut from: Option<Address>,
    mut visit: impl FnMut(Row) -> bool,
) -> Result<()> {
    loop {
        let page: Page<Row> = fund.view("bank_rows", &(order, from)).await?;
        from = page.next;
        if !page.items.into_iter().all(&mut visit) || from.is_none() {
            return Ok(());
        }
    }
}

/// The addresses of a payout's rows that have come back, in order.
pub(super) async fn returned(fund: &impl Fund, seal: &Digest) -> Result<Vec<Address>> {
    let mut all = Vec::new();
    loop {
        let page: Vec<Address> = fund.view("returned", &(seal, all.last())).await?;
        if page.is_empty() {
            return Ok(all);
        }
        all.extend(page);
    }
}

/// The number of the member or leaver at each address. It fails unless the register still has this `revision`.
pub(super) async fn numbers(
    fund: &impl Fund,
    revision: u64,
    mut addresses: impl Iterator<Item = Address>,
) -> Result<Vec<Option<u64>>> {
    let batches = std::iter::from_fn(|| {
        Some(Vec::from_iter(addresses.by_ref().take(IDS_PER_VIEW))).filter(|it| !it.is_empty())
    });
    let ask =
        async |batch: Vec<Address>| match fund.view::<(u64, Vec<_>)>("numbers", &batch).await? {
            (now, _) if now != revision => Err(Error::KeepsChanging),
            (_, found) if found.len() != batch.len() => Err(Error::BadReply("numbers".into())),
            (_, found) => Ok(found),
        };
    Ok(stream::iter(batches).map(ask).buffered(VIEWS_AT_ONCE).try_concat().await?)
}
