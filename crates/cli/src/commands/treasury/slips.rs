//! Payments that the fund allows, and that are more likely a slip than meant.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::bail;
use marrowgate_treasury::{Ahead, List, Order, PaymentKind, check_new_name, may_respell};
use marrowgate_types::{Address, Amount, Hash, encode};

use super::books::Books;
use crate::send::RERUN_TIME;

/// What the name of a withdrawal without `--id` begins with.
const MADE_UP: &str = "withdrawal-";

/// What whoever proposes or approves `order` should know first.
pub(super) async fn warning(
    Books { reader, .. }: &Books,
    order: &Order,
) -> anyhow::Result<Option<String>> {
    // The hash would miss the same file once any of its members has been moved.
    let figures = |order: &Order| match order.kind {
        PaymentKind::List(List { rows, withheld, retained, .. }) => {
            Some((rows, order.amount, withheld, retained))
        }
        _ => None,
    };
    let Some(own) = figures(order) else { return Ok(None) };
    let mut paid = reader.dividends().await?.into_iter().map(|payment| payment.order);
    Ok(paid.rfind(|it| it.id != order.id && figures(it) == Some(own)).map(
        |Order { id, .. }| {
            format!("the list {id:?} has the same count and totals, and was paid. This pays AGAIN")
        },
    ))
}

/// Stops if `order` repeats a payment of an earlier release, whose name its sender has had to spell anew.
pub(super) async fn refuse_respelt(
    Books { reader, .. }: &Books,
    order: &Order,
) -> anyhow::Result<()> {
    if check_new_name(&order.id).is_err() {
        return Ok(());
    }
    // Read first, so that a payout which ends meanwhile is not missed.
    let under_way = Ahead::read(reader).await?.payments.into_iter().map(|(order, _)| order);
    let paid = reader.payments().await?.into_iter().map(|it| it.payment.order);
    let alike =
        paid.chain(under_way).filter(|it| (it.kind, it.amount) == (order.kind, order.amount));
    let names = Vec::from_iter(alike.map(|it| it.id));
    match names.iter().find(|old| may_respell(old, &order.id)) {
        Some(old) if !names.contains(&order.id) => bail!(
            "nothing was sent: the same payment has been made as {old:?}. If you mean that one, give \
             its id exactly. Otherwise use a clearly different one"
        ),
        _ => Ok(()),
    }
}

/// The name of a withdrawal that was given none, unless its sender may mean a like one.
///
/// It follows from the terms and from what has been paid, so officers who run one command at the same
/// moment approve one proposal.
pub(super) async fn name_withdrawal(
    Books { reader, .. }: &Books,
    sender: Address,
    (to, amount): (Address, Amount),
    last_shown: Option<String>,
) -> anyhow::Result<String> {
    let is_alike = |it: &Order| (it.kind, it.amount) == (PaymentKind::Withdrawal { to }, amount);
    // Read first, so that a withdrawal which is paid meanwhile is not missed.
    let ahead = Ahead::read(reader).await?;
    let mut paid = reader.payments().await?;
    paid.retain(|it| is_alike(&it.payment.order));
    let is_officer = reader.officers().await?.addresses.contains(&sender);
    let name_after = |count: usize| {
        let terms = Hash::of(&encode(&(to, amount, count as u64)));
        format!("{MADE_UP}{:.24}", terms.to_string())
    };
    let name = name_after(paid.len());
    // The last one shown may have been revoked since. This machine had still got past those before it.
    let names = (0..=paid.len()).rev().map(name_after);
    let passed = Vec::from_iter(names.skip_while(|it| Some(it) != last_shown.as_ref()));
    paid.retain(|it| {
        UNIX_EPOCH + Duration::from_millis(it.payment.time_ms) + RERUN_TIME > SystemTime::now()
    });
    paid.sort_by_key(|it| it.payment.time_ms);
    let of_others = paid.iter().rfind(|it| {
        is_officer && !it.particulars.as_ref().is_some_and(|it| it.approvers.contains(&sender))
    });
    let unshown = paid
        .iter()
        .rfind(|it| it.payment.order.id.starts_with(MADE_UP))
        .filter(|it| !passed.iter().chain(&last_shown).any(|shown| *shown == it.payment.order.id));
    let recent = unshown.or(of_others);
    let open = ahead.pending().chain(ahead.payments.iter().map(|(order, _)| order));
    let open = open.filter(|it| is_alike(it)).map(|it| (it, "has been proposed"));
    if let Some((Order { id, .. }, state)) = open
        .chain(recent.map(|it| {
            (
                &it.payment.order,
                "was paid by other officers, or from another machine, in the last 7 days",
            )
        }))
        .next()
    {
        bail!(
            "nothing was sent: the same withdrawal {state}, as {id:?}. If you mean that one, give that \
             name as --id. If you mean another, give --id and a new name"
        );
    }
    Ok(name)
}

/// Whether `order` is a dividend whose rounding or minimum leaves nothing for anyone.
pub(super) async fn pays_nobody(
    Books { reader, .. }: &Books,
    order: &Order,
) -> anyhow::Result<bool> {
    let mut from = matches!(order.kind, PaymentKind::DividendWith(_)).then_some(None);
    while let Some(first) = from {
        let page = match reader.rows_to_pay(order, first, 500).await {
            // The trial of the payment gives the cause.
            Err(error) if error.is_failed_view() => break,
            page => page?,
        };
        if page.items.iter().any(|row| row.gross() > Amount::ZERO) {
            break;
        } else if page.next.is_none() {
            return Ok(reader.payment(&order.id).await?.is_none());
        }
        from = Some(page.next);
    }
    Ok(false)
}
