//! Keeps a change of address from seeming to redirect a payout that has begun.
//!
//! A payout pays the register of its start. If a member's key is lost, so is their part of it.

use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_treasury::{Ahead, Change, Member, PaymentKind, RunningPayout, Who, share_of};
use marrowgate_types::Amount;

use super::books::Books;
use super::pay;
use super::restate::LOOKUPS_AT_ONCE;

#[derive(clap::Args, Clone, Copy)]
pub(super) struct Despite {
    /// Change members' addresses even though a running payout will still pay their old ones
    #[arg(long)]
    despite_payout: bool,
}

/// The members who are about to get another address.
pub(super) struct OldKeys {
    first_id: String,
    /// Those of each.
    shares: Vec<u64>,
}

impl OldKeys {
    /// Stops if a payout is running that will pay the addresses of `rows`.
    async fn check(
        books: &Books,
        rows: impl IntoIterator<Item = Member>,
        Despite { despite_payout }: Despite,
    ) -> anyhow::Result<Self> {
        let mut rows = rows.into_iter().take_while(|_| !despite_payout).peekable();
        let first_id = rows.peek().map(|it| it.id.clone()).unwrap_or_default();
        let old_keys = Self { first_id, shares: rows.map(|it| it.shares).collect() };
        if let Some(payout) = old_keys.payout(books).await? {
            bail!(
                "nothing was sent: {}. Then run this again, and pay anew. If the old key is safe, add \
                 --despite-payout or wait for the payout to end",
                old_keys.warning(books, &payout)
            );
        }
        Ok(old_keys)
    }

    /// The same for those to whom these changes give another address.
    pub(super) async fn of_changes(
        books: &Books,
        changes: &[Change],
        despite: Despite,
    ) -> anyhow::Result<Self> {
        let row_before = async |change: &Change| {
            let (Change::Move { id, address }
            | Change::MoveBack { id, address, .. }
            | Change::Correct { id, address }) = change
            else {
                return Ok(None);
            };
            let row = books.reader.member(&Who::Id(id.clone())).await?;
            anyhow::Ok(row.filter(|it| it.address != *address))
        };
        let lookups = stream::iter(changes.iter().map(row_before)).buffered(LOOKUPS_AT_ONCE);
        let rows = lookups.try_collect::<Vec<_>>().await?.into_iter().flatten();
        Self::check(books, rows, despite).await
    }

    /// Fails if a payout began while the change was on its way, and so has the old addresses.
    pub(super) async fn check_again(self, books: &Books) -> anyhow::Result<()> {
        match self.payout(books).await? {
            Some(payout) if !payout.has_present_register => {
                bail!("a payout began just before this change: {}", self.warning(books, &payout))
            }
            _ => Ok(()),
        }
    }

    async fn payout(&self, books: &Books) -> anyhow::Result<Option<RunningPayout>> {
        if self.shares.is_empty()
            || !books.client.account(books.reader.treasury().fund).await?.locked
        {
            return Ok(None);
        }
        Ok(Ahead::read(&books.reader).await?.running)
    }

    fn warning(&self, books: &Books, payout: &RunningPayout) -> String {
        let RunningPayout { order, call, has_present_shares: is_exact, totals, .. } = payout;
        let part = |&held: &u64| match (order.kind, order.kind.terms()) {
            (PaymentKind::Grant, _) => Some(order.amount),
            (_, terms) => terms.zip(*totals).map(|(terms, (_, all))| {
                let shares = u128::from(held).min(all) as u64;
                terms.portion(share_of(order.amount, shares, all)).paid
            }),
        };
        let sum = self
            .shares
            .iter()
            .try_fold(0, |sum: u128, held| Some(sum.saturating_add(part(held)?.0)));
        let will_pay = match sum.map(|sum| books.coins(Amount(sum))) {
            Some(coins) if *is_exact => format!("will pay {coins}"),
            Some(coins) => format!("may pay about {coins}"),
            None if order.kind.terms().is_none() => "may have a row to pay".into(),
            None => "may pay an unknown amount".into(),
        };
        let whose = match &self.shares[..] {
            [_] => format!("the old address of member {:?}", self.first_id),
            several => format!("the old addresses of {} members", several.len()),
        };
        format!(
            "the {} is running, and {will_pay} to {whose}. To keep that from a lost key, the officers \
             must end it with `marrowgate treasury stop {} {call}`",
            pay::summarise(order, books.params.decimals),
            books.reader.treasury().fund,
        )
    }
}
