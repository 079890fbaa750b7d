//! What an export says of the runs that a restore has lost.

use anyhow::ensure;
use marrowgate_treasury::run_of;
use marrowgate_treasury::runs::{Found, Past};
use marrowgate_types::Timestamp;

use super::bank_export::NAMED_IN_ERRORS;
use super::books::Books;
use super::cash_out;
use super::notes::Notes;
use crate::show;

/// Fails if only the treasurer can tell whether a request that waits has been paid.
pub(super) fn require_sure(past: &Past, books: &Books) -> anyhow::Result<()> {
    let unsure = past.unsure();
    let of_strays = "\n--paid counts only if your details give the cash-out the name and the IBAN that the run \
            paid. If its member's have changed, add a row with its reference in place of the id, and the earlier ones";
    let shown = unsure.iter().take(NAMED_IN_ERRORS).map(|(file, it)| {
        format!(
            "\n  {}: {} for {:?}, of {}, by {}",
            books.reader.treasury().bank_reference(it.number),
            books.coins(it.amount),
            it.member,
            show::time(Timestamp(it.time_ms)),
            file.path.display()
        )
    });
    let of_old_records = "\nRelease 0.4.0 did not note what became of a record. If that export failed, or was \
            another treasury's, move the record to another folder. If the bank has had its file, copy that \
            beside the record, with a name that ends in .xml";
    ensure!(
        unsure.is_empty(),
        "nothing was sent: {} of the cash-outs that wait may have been paid, by a run that this chain lacks, \
             as after a restore:{}\nCheck each against the bank's statement, or ask its member whether it is a \
             new request. Then name it after --paid or --unpaid{}{}",
        unsure.len(),
        String::from_iter(shown),
        if past.strays.is_empty() { "" } else { of_strays },
        if unsure.iter().all(|it| it.0.is_proven) { "" } else { of_old_records }
    );
    Ok(())
}

/// Notes what has become of each payment of the lost runs with this name.
pub(super) async fn describe_lost(
    past: &Past,
    books: &Books,
    id: &str,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    if !past.has_lost(id) {
        return Ok(());
    }
    let (treasury, mut found, mut lost) = (books.reader.treasury(), Vec::new(), Vec::new());
    for file in past.lost(id) {
        for payment in &file.payments {
            let reference = treasury.reference_in(&file.run, payment.number);
            let (Found::Closed(number) | Found::Waiting(number) | Found::Unsure(number)) =
                payment.found
            else {
                let payee = file.record.payee(payment.number)?;
                let name = payee.parts()[0];
                let words =
                    format!("{reference} paid {name:?}, who kept the coins or was paid twice");
                notes.text.add("lost request", words);
                lost.push(reference);
                continue;
            };
            found.extend(past.request(number).map(|it| it.cash_out.clone()));
            if let Some(run) = run_of(&past.runs, number).filter(|_| number != payment.number) {
                let now = treasury.reference_in(run, number);
                notes.text.add("renumbered", format_args!("{reference} is now {now}"));
            }
        }
    }
    if !lost.is_empty() && books.client.account(treasury.fund).await?.computation.is_some() {
        let words = "a lost request may only wait behind the payout that runs. Run this again when that has \
                ended, before you settle with anyone";
        notes.add("unfinished", words);
    }
    cash_out::describe(books, &found, &past.runs, notes);
    notes.json.insert("lost_requests".into(), lost.into());
    Ok(())
}

/// Notes each run that has paid requests which the chain does not show as paid by it.
pub(super) fn mention_losses(past: &Past, notes: &mut Notes) {
    let lacking = past.files.iter().filter(|it| it.lacks_requests());
    let ids = Vec::from_iter(lacking.map(|it| &*it.run.id));
    let words =
        |id| format!("{id} paid requests that a restore has lost: --id {id} --dry-run lists them");
    notes.text.add_each("earlier run", ids.iter().map(words));
    notes.json.insert("runs_with_lost_requests".into(), ids.into());
}
