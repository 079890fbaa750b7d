//! What stops a payout after the chain has lost blocks.

use anyhow::Context;
use borsh::BorshDeserialize;
use marrowgate_treasury::{Order, Restarts, without_basis};
use marrowgate_types::Call;

use super::bank_payout::records;
use super::books::Books;
use crate::Global;

/// Stops if this officer's notes tell of a payout that the bank may have paid and the chain lacks, unless `order`
/// deals with it.
pub(super) async fn require_none_lost(
    books: &Books,
    order: Option<&Order>,
    global: &Global,
) -> anyhow::Result<()> {
    let (records, restarts) = (records(books, global).await?, Restarts::read(&books.client).await?);
    records.require_none_lost(&books.reader, &restarts, order).await.context("nothing was sent")
}

/// The same for whatever `call` proposes or approves. Every call passes here before it is signed.
pub(super) async fn check_call(books: &Books, call: &Call, global: &Global) -> anyhow::Result<()> {
    let (call, basis) = without_basis(call.clone());
    let order = match (&*call.method, basis, call.input[..].try_into()) {
        _ if call.contract != books.reader.treasury().fund => None,
        ("approve", Some(basis), Ok(proposal)) => {
            books.reader.order_of(basis.term, proposal).await?
        }
        (method, ..) if method.starts_with("propose") => Order::deserialize(&mut &*call.input).ok(),
        _ => None,
    };
    match order.filter(|it| it.kind.has_rows()) {
        Some(order) => require_none_lost(books, Some(&order), global).await,
        None => Ok(()),
    }
}

/// What [`require_none_lost`] would say of `order`, for a dry run.
pub(super) async fn in_the_way(books: &Books, order: &Order, global: &Global) -> Option<String> {
    order.kind.has_rows().then_some(())?;
    let refusal = require_none_lost(books, Some(order), global).await.err()?;
    Some(refusal.root_cause().to_string())
}
