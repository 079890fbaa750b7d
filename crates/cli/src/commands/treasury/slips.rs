//! Payments that the fund allows, and that are more likely a slip than meant.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::bail;
use marrowgate_client::api::Level;
use marrowgate_treasury::{Ahead, List, Order, PaymentKind, Reader, check_new_name, may_respell};
use marrowgate_types::{Address, Amount, Hash, encode};

use super::books::Books;

/// What the name of a withdrawal without `--id` begins with.
const MADE_UP: &str = "withdrawal-";
/// For so long after a withdrawal, a like one needs a name. It is under a week, to spare a weekly job.
const REPEAT_DAYS: u64 = 6;

/// What whoever proposes or approves `order` should know first.
pub(super) async fn warning(
    Books { reader, .. }: &Books,
    order: &Order,
) -> anyhow::Result<Option<String>> {
    // The hash would miss the same file once any of its members has been moved.
    let figures = |order: &Order| match order.kind.list() {
        Some(List { rows, withheld, retained, .. }) if order.kind.origin().is_none() => {
            Some((rows, order.amount, withheld, retained))
        }
        _ => None,
    };
    let Some(own) = figures(order) else { return Ok(None) };
    // Read first, so that a payout which ends meanwhile is not missed.
    let ahead = Ahead::read(reader).await?.payments;
    let latest = Reader::new(&reader.client().at(Level::Confirmed), reader.treasury());
    let paid = latest.dividends().await?.into_iter().map(|payment| (payment.order, "was paid"));
    let mut all = ahead.into_iter().map(|(order, _)| (order, "is being paid")).chain(paid);
    Ok(all.rfind(|(it, _)| it.id != order.id && figures(it) == Some(own)).map(
        |(Order { id, .. }, state)| {
            format!("the list {id:?} has the same count and totals, and {state}. This pays AGAIN")
        },
    ))
}

/// Whether `order` pays this `amount` to the same people as `kind` does, from whichever pot.
fn pays_alike(order: &Order, kind: PaymentKind, amount: Amount) -> bool {
    let has_same_recipient = kind.recipient().is_some_and(|to| order.kind.recipient() == Some(to));
    order.amount == amount && (order.kind == kind || has_same_recipient)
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
    let alike = paid.chain(under_way).filter(|it| pays_alike(it, order.kind, order.amount));
    let names = Vec::from_iter(alike.map(|it| it.id));
    match names.iter().find(|old| may_respell(old, &order.id)) {
        Some(old) if !names.contains(&order.id) => bail!(
            "nothing was sent: the same payment has been made as {old:?}. If you mean that one, give \
             its id exactly. Otherwise use a clearly different one"
        ),
        _ => Ok(()),
    }
}

/// The name of a withdrawal that was given none, unless a like one is open or was lately paid. Nothing can
/// show that its sender does not mean that one, whoever made it, under whatever name, on whichever machine.
///
/// The name follows from the terms and from what has been paid, so officers who run one command at the same
/// moment approve one proposal. It leaves out the pot, so if they differ in that, the fund pays only one.
pub(super) async fn name_withdrawal(
    Books { reader, .. }: &Books,
    to: Address,
    amount: Amount,
) -> anyhow::Result<String> {
    let is_alike = |it: &Order| pays_alike(it, PaymentKind::Withdrawal { to }, amount);
    // Read first, so that a withdrawal which is paid meanwhile is not missed.
    let ahead = Ahead::read(reader).await?;
    let paid = reader.payments().await?.into_iter().map(|it| it.payment);
    let paid = Vec::from_iter(paid.filter(|it| is_alike(&it.order)));
    let since = SystemTime::now() - Duration::from_hours(24 * REPEAT_DAYS);
    let latest = paid.iter().max_by_key(|it| it.time_ms);
    let recent = latest.filter(|it| UNIX_EPOCH + Duration::from_millis(it.time_ms) > since);
    let recent = recent.map(|it| (&it.order, format!("was paid in the last {REPEAT_DAYS} days")));
    let mut open = ahead.pending().chain(ahead.payments.iter().map(|(order, _)| order));
    let open = open.find(|it| is_alike(it)).map(|it| (it, "has been proposed".to_owned()));
    if let Some((Order { id, .. }, state)) = open.or(recent) {
        bail!(
            "nothing was sent: the same withdrawal {state}, as {id:?}. If you mean that one, give that \
             name as --id. If you mean another, give --id and a new name"
        );
    }
    let terms = Hash::of(&encode(&(to, amount, paid.len() as u64)));
    Ok(format!("{MADE_UP}{:.24}", terms.to_string()))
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
