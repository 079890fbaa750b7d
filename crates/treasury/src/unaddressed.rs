//! Finds a payout's row for a leaver whose address has since proved to be another's.
//!
//! The fund refuses such a row only when the payout reaches it, and not at all if the address was taken before rules 7.

use marrowgate_treasury_types::MAX_PAGE;
use marrowgate_types::Address;

use crate::list::IDS_PER_VIEW;
use crate::reader::view;
use crate::{Cause, Error, NOBODY, Order, Page, Prospect, Reader, Row, Who};

impl Reader {
    /// The id of a member whom `order` would pay at an address that is not theirs.
    pub async fn unaddressed(
        &self,
        order: &Order,
        prospect: &Prospect,
    ) -> Result<Option<String>, Error> {
        if !order.kind.pays_members() || !self.may_have_unaddressed(prospect).await? {
            return Ok(None);
        }
        let mut from = Some(None);
        while let Some(first) = from {
            let Page { mut items, next, .. } = self.rows_to_pay(order, first, MAX_PAGE).await?;
            items.retain(|row| row.member.address != NOBODY);
            for rows in items.chunks(IDS_PER_VIEW) {
                if let Some(id) = self.first_unaddressed(rows).await? {
                    return Ok(Some(id));
                }
            }
            from = next.map(Some);
        }
        Ok(None)
    }

    /// This spares most payouts the reading of their rows.
    async fn may_have_unaddressed(&self, prospect: &Prospect) -> Result<bool, Error> {
        let mut from = None::<(u64, u64)>;
        loop {
            let input = (prospect.record.revision, from);
            match view(self.client(), self.treasury().register, "has_unaddressed", &input).await {
                Ok((false, next @ Some(_))) => from = next,
                Ok((is_found, _)) => return Ok(is_found),
                // The register of rules 6 lacks the view. An earlier one, which has no pots, took no leaver's address.
                Err(error) if error.is_failed_view() => {
                    return Ok(prospect.later_moves > 0 && self.pots().await?.is_some());
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn first_unaddressed(&self, rows: &[Row]) -> Result<Option<String>, Error> {
        let addresses: Vec<Address> = rows.iter().map(|row| row.member.address).collect();
        let (_, owners): (u64, Vec<Option<u64>>) =
            view(self.client(), self.treasury().fund, "numbers", &addresses).await?;
        for (Row { member, number, .. }, owner) in rows.iter().zip(owners) {
            let is_anothers = match owner {
                Some(owner) => owner != *number,
                None => {
                    let last = self.identity(&Who::Address(member.address)).await?;
                    last.is_some_and(|it| {
                        it.number != *number || it.left.is_some_and(Cause::retires)
                    })
                }
            };
            if is_anothers {
                return Ok(Some(member.id.clone()));
            }
        }
        Ok(None)
    }
}
