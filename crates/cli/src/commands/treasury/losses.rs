//! What stops a payout after the chain has lost blocks, and `reconcile`, which ends the treasury's hold.

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use marrowgate_treasury::{Order, RegisterAction, Restarts, bank, without_basis};
use marrowgate_types::{Call, Hash};

use super::bank_payout::records;
use super::books::Books;
use super::changes;
use super::desk::{SendArgs, await_what_was_read};
use super::notes::Notes;
use crate::Global;

const ON_HOLD: &str = "the treasury is on hold, since the chain has lost blocks. Put back what the bank has paid, and \
    then have the board run `treasury reconcile`";

pub(super) async fn reconcile(send: SendArgs, global: &Global) -> anyhow::Result<()> {
    let desk = send.open(global).await?;
    let Some(timeline) = desk.books.reader.hold().await? else {
        await_what_was_read(&desk.session, desk.books.client.height()).await?;
        let mut notes = Notes::default();
        notes.add("decision", "already_done").text.add("", "the treasury is not on hold");
        return notes.print(global);
    };
    require_none_lost(&desk.books, None, global).await?;
    let Hash(timeline) = timeline.0;
    changes::put(&desk, &RegisterAction::Reconcile { timeline }, |notes| {
        _ = notes.add("action", in_words(timeline))
    })
    .await
}

/// Stops the approval of a reconciling while this officer's notes tell of a lost payout.
pub(super) async fn check_action(
    books: &Books,
    action: &RegisterAction,
    global: &Global,
) -> anyhow::Result<()> {
    match action {
        RegisterAction::Reconcile { .. } => require_none_lost(books, None, global).await,
        _ => Ok(()),
    }
}

pub(super) fn in_words(timeline: [u8; 32]) -> String {
    format!(
        "end the hold of timeline {}: every payout and run that the bank has had is on the chain, and the lost changes \
         of the board and the register have been repeated",
        Hash(timeline)
    )
}

/// Notes the hold, if there is one.
pub(super) async fn describe(books: &Books, notes: &mut Notes) -> anyhow::Result<()> {
    if let Some(timeline) = books.reader.hold().await? {
        notes.add("hold", timeline.to_string()).text.add("", ON_HOLD);
    }
    Ok(())
}

/// Stops if this officer's notes tell of a payout that the bank may have paid and the chain lacks, unless `order`
/// deals with it. It also stops an `order` that the treasury's hold would.
pub(super) async fn require_none_lost(
    books: &Books,
    order: Option<&Order>,
    global: &Global,
) -> anyhow::Result<()> {
    let (records, restarts) = (records(books, global).await?, Restarts::read(&books.client).await?);
    records.require_none_lost(&books.reader, &restarts, order).await.context("nothing was sent")?;
    let is_held =
        order.is_some_and(|it| !bank::is_put_back(it)) && books.reader.hold().await?.is_some();
    ensure!(!is_held, "nothing was sent: {ON_HOLD}");
    Ok(())
}

/// The same for whatever `call` proposes or approves, which must not credit what a kept report shows as paid either.
/// Every call passes here before it is signed.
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
        Some(order) => {
            require_none_lost(books, Some(&order), global).await?;
            let records = records(books, global).await?;
            bank::Evidence::check_credit(&books.reader, &records, &order)
                .await
                .context("nothing was sent")
        }
        None => Ok(()),
    }
}

/// What [`require_none_lost`] would say of `order`, for a dry run.
pub(super) async fn in_the_way(books: &Books, order: &Order, global: &Global) -> Option<String> {
    order.kind.has_rows().then_some(())?;
    let refusal = require_none_lost(books, Some(order), global).await.err()?;
    Some(refusal.root_cause().to_string().trim_start_matches("nothing was sent: ").into())
}
