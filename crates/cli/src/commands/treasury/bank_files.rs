//! `bank files` and `bank put-back`: what follows from a payout's record.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use marrowgate_client::api::Level;
use marrowgate_treasury::bank::{self, WrittenFile};
use marrowgate_treasury::{Banked, PaymentKind, Reader, Restarts};
use marrowgate_types::Address;
use serde_json::json;

use super::bank_payout::{self, Novelties};
use super::books::Books;
use super::desk::SendArgs;
use super::notes::Notes;
use super::pay::Title;
use crate::Global;
use crate::send::connect;

#[derive(clap::Args)]
pub(super) struct Files {
    /// The treasury's address
    treasury: Address,
    /// The name of the dividend, the list or the returns
    #[arg(long, value_name = "NAME")]
    id: String,
    /// The folder to write into
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub(super) struct PutBack {
    #[command(flatten)]
    send: SendArgs,
    /// The name of the payout that the restore has lost
    #[arg(long, value_name = "NAME")]
    id: String,
    /// Each id means the same person as when it was paid, even if they have another number or address now
    #[arg(long)]
    by_ids: bool,
    #[command(flatten)]
    title: Title,
    #[command(flatten)]
    novelties: Novelties,
}

pub(super) async fn files(
    Files { treasury, id, out }: Files,
    global: &Global,
) -> anyhow::Result<()> {
    let books = Books::open(connect(global).await?.at(Level::Final), treasury).await?;
    let records = bank_payout::records(&books, global).await?;
    let confirmed = books.client.at(Level::Confirmed);
    let latest = Reader::new(&confirmed, books.reader.treasury());
    let files = async {
        let restarts = Restarts::read(&confirmed).await?;
        let credits = match latest.payment(&id).await? {
            Some(_) => bank::rows_being_credited(&latest, &id).await?,
            None => BTreeMap::new(),
        };
        bank::write_files(&books.reader, (&records, &restarts), (&id, &credits), &out).await
    };
    let files = files.await;
    let (files, mut notes) = (files.context("not all files were written")?, Notes::default());
    for WrittenFile { id, path, rows, total, returned, awaits } in &files {
        let sums = format!("{rows} payments, {}", books.coins(*total));
        match path {
            Some(path) => notes.text.add("file", format_args!("{}: {sums}", path.display())),
            None => notes.text.add(
                "left out",
                format_args!("{id}: {sums}. Send no copy of it, since {returned} have come back"),
            ),
        };
        for credit in awaits {
            let words = format!(
                "their credit {credit:?} is not final. If it is a mistake, revoke it or `treasury discard --id {credit}`"
            );
            notes.text.add("", words);
        }
    }
    let in_json = files.iter().map(|it| {
        json!({
            "path": it.path.as_ref().map(|it| it.to_string_lossy()), "message_id": it.id.to_string(),
            "payments": it.rows, "total": it.total, "returned": it.returned,
        })
    });
    notes.json.insert("files".into(), in_json.collect());
    notes.add("payments", files.iter().map(|it| it.rows).sum::<u64>());
    notes.add_money("total", files.iter().map(|it| it.total).sum(), books.params.decimals);
    let written = Vec::from_iter(files.iter().filter(|it| it.path.is_some()));
    if written.len() < files.len() {
        let (rows, total) = (
            written.iter().map(|it| it.rows).sum::<u64>(),
            written.iter().map(|it| it.total).sum(),
        );
        notes.text.add(
            "",
            format_args!(
                "of those, the written files have {rows} payments, {}",
                books.coins(total)
            ),
        );
    }
    if !written.is_empty() {
        notes.text.add(
            "",
            "upload each file only once: only the bank can stop a second copy from being paid",
        );
    }
    notes.print(global)
}

pub(super) async fn put_back(args: PutBack, global: &Global) -> anyhow::Result<()> {
    let desk = args.send.open(global).await?;
    let fund = &desk.books.reader;
    if let Some(paid) = fund.payment(&args.id).await?
        && matches!(paid.order.kind, PaymentKind::Banked(Banked { is_put_back: true, .. }))
    {
        return desk.report_paid(paid).await;
    }
    let records = bank_payout::records(&desk.books, global).await?;
    let restarts = Restarts::read(&desk.books.client).await?;
    let (record, payout) = bank::put_back(fund, (&records, &restarts), &args.id, args.by_ids)
        .await
        .context("nothing was sent")?;
    bank_payout::put(&desk, (&payout, Some((&record, args.novelties))), &args.title).await
}
