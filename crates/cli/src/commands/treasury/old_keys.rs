//! Keeps a change of address from seeming to redirect a payout that has begun.
//!
//! A payout pays the register of its start. If a member's key is lost, so is their part of it.

use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::TransactionInfo;
use marrowgate_treasury::{
    Ahead, Change, Decision, Member, Order, PaymentKind, RunningPayout, Summary, Who, share_of,
};
use marrowgate_types::{Amount, Height, Rules};

use super::books::Books;
use super::restate::LOOKUPS_AT_ONCE;
use super::{overlaps, pay};

#[derive(clap::Args, Clone, Copy)]
pub(super) struct Despite {
    /// Change members' addresses even though a running payout will still pay their old ones
    #[arg(long)]
    despite_payout: bool,
}

/// The members who are about to get another address.
pub(super) struct OldKeys {
    rows: Vec<Member>,
    /// No payout to them that had begun by this block was still running.
    checked: Height,
}

impl OldKeys {
    /// Stops if a payout is running that will pay the addresses which these changes take from members.
    pub(super) async fn of_changes(
        books: &Books,
        changes: &[Change],
        Despite { despite_payout }: Despite,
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
        let rows = Vec::from_iter(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let old_keys = Self { rows, checked: books.client.height() };
        if !despite_payout && let Some((_, warning)) = old_keys.running(books).await? {
            bail!(
                "nothing was sent: {warning}. Then run this again, and pay anew. If the old key is safe, add \
                 --despite-payout or wait for the payout to end"
            );
        }
        overlaps::check(books, changes, &old_keys.rows).await?;
        Ok(if despite_payout { Self { rows: Vec::new(), ..old_keys } } else { old_keys })
    }

    /// Fails if a payout began before the change that was `sent` had landed, and so has the old addresses.
    pub(super) async fn check_again(
        self,
        books: &Books,
        sent: &TransactionInfo,
    ) -> anyhow::Result<()> {
        let decision = sent.output.as_deref().map(borsh::from_slice::<Decision<Summary>>);
        let (false, Some(landed), Some(Ok(Decision::Done(_)))) =
            (self.rows.is_empty(), sent.ended_height, decision)
        else {
            return Ok(());
        };
        // Only giving way to a long call is known to put a payout second in the block of the landing.
        let is_first_in_block =
            sent.started_height < Some(landed) && books.has_rules(Rules::SEVENTH).await?;
        let came_first = |began| began < landed || began == landed && !is_first_in_block;
        if let Some((_, warning)) = self.running(books).await?.filter(|it| came_first(it.0)) {
            bail!("a payout began just before this change: {warning}");
        }
        for booked in books.reader.payments().await? {
            let (order, began) = (&booked.payment.order, Height(booked.payment.height));
            if self.checked < began && came_first(began) && self.is_paid_by(books, order).await? {
                bail!(
                    "a payout began just before this change, and has ended: the {} may have paid {}",
                    pay::summarise(order, books.params.decimals),
                    self.whose()
                );
            }
        }
        Ok(())
    }

    /// When the payout began that runs and may pay these members, and a warning of it.
    async fn running(&self, books: &Books) -> anyhow::Result<Option<(Height, String)>> {
        if self.rows.is_empty() || !books.client.account(books.reader.treasury().fund).await?.locked
        {
            return Ok(None);
        }
        let Some(payout) = Ahead::read(&books.reader).await?.running else { return Ok(None) };
        let is_paid = self.is_paid_by(books, &payout.order).await?;
        Ok(is_paid.then(|| (payout.started, self.warning(books, &payout))))
    }

    /// Whether `order` may have a row for one of them.
    async fn is_paid_by(&self, books: &Books, order: &Order) -> anyhow::Result<bool> {
        let PaymentKind::Returns { hash, .. } = order.kind else {
            return Ok(order.kind.pays_members());
        };
        let returns = books.reader.returns(hash).await?;
        let has_return = |row: &Member| {
            returns.iter().any(|it| it.address == row.address || it.member == row.id)
        };
        Ok(self.rows.iter().any(has_return))
    }

    fn whose(&self) -> String {
        match &self.rows[..] {
            [only] => format!("the old address of member {:?}", only.id),
            several => format!("the old addresses of {} members", several.len()),
        }
    }

    fn warning(&self, books: &Books, payout: &RunningPayout) -> String {
        let RunningPayout { order, call, has_present_shares: is_exact, totals, .. } = payout;
        let part = |held: u64| match (order.kind, order.kind.terms()) {
            (PaymentKind::Grant, _) => Some(order.amount),
            (_, terms) => terms.zip(*totals).map(|(terms, (_, all))| {
                let shares = u128::from(held).min(all) as u64;
                terms.portion(share_of(order.amount, shares, all)).paid
            }),
        };
        let sum = self
            .rows
            .iter()
            .try_fold(0, |sum: u128, row| Some(sum.saturating_add(part(row.shares)?.0)));
        let will_pay = match sum.map(|sum| books.coins(Amount(sum))) {
            Some(coins) if *is_exact => format!("will pay {coins}"),
            Some(coins) => format!("may pay about {coins}"),
            None if order.kind.terms().is_none() => "may have a row to pay".into(),
            None => "may pay an unknown amount".into(),
        };
        format!(
            "the {} is running, and {will_pay} to {}. To keep that from a lost key, the officers \
             must end it with `marrowgate treasury stop {} {call}`",
            pay::summarise(order, books.params.decimals),
            self.whose(),
            books.reader.treasury().fund,
        )
    }
}
