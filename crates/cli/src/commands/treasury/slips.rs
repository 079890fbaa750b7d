//! Payments that the fund allows, and that are more likely a slip than meant.

use marrowgate_treasury::{List, Order, PaymentKind};
use marrowgate_types::Amount;

use super::books::Books;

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
