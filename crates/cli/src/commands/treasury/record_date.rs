//! `record-date`, and the option `--record` with which a dividend or a ballot goes by one.

use anyhow::{Context, bail, ensure};
use borsh::BorshSerialize;
use marrowgate_treasury::{Part, RecordDate, check_new_name, without_basis};
use marrowgate_types::{Call, Timestamp};

use super::books::Books;
use super::desk::{Desk, SendArgs, await_what_was_read};
use super::in_line::Whose;
use super::notes::Notes;
use crate::{Global, show};

/// How often the command begins again because the register has changed between its calls.
const ATTEMPTS: usize = 5;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    send: SendArgs,
    /// A name for it, such as 2027. A name always means the moment at which it was first given
    #[arg(long, value_name = "NAME")]
    id: String,
}

pub(super) async fn run(Args { send, id }: Args, global: &Global) -> anyhow::Result<()> {
    if let Err(why) = check_new_name(&id) {
        bail!("nothing was sent: the id {why}");
    }
    let desk = send.open_after(Whose::Officers, global).await?;
    let (reader, mut notes) = (&desk.books.reader, Notes::default());
    // A treasury that is made under rules 5 has a register with record dates, but older ballots.
    ensure!(reader.has_secret_ballots().await?, "{NEEDS_RULES_6}");
    let is_new = reader.named_record_date(&id).await.context(NEEDS_RULES_6)?.is_none();
    let mut attempts = 0..ATTEMPTS;
    let record = loop {
        if let Some(record) = reader.named_record_date(&id).await? {
            break record;
        }
        let revision = reader.summary().await?.revision;
        let kept = async {
            for call in desk.treasury.keep_record_date(&id, revision) {
                confirm(&desk, call).await?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = kept.await
            && (reader.summary().await?.revision == revision || attempts.next().is_none())
        {
            return Err(error.context("no record date was kept"));
        }
    };
    await_what_was_read(&desk.session, desk.books.client.height()).await?;
    notes.add("id", id).add("decision", if is_new { "done" } else { "already_done" });
    describe(record, &mut notes);
    notes.print(global)
}

const NEEDS_RULES_6: &str =
    "nothing was sent: a treasury has named record dates only once the chain has moved to rules 6";

pub(super) fn describe(record: RecordDate, notes: &mut Notes) {
    notes.add_record_date(record).json.extend([
        ("revision".into(), record.revision.into()),
        ("members".into(), record.members.into()),
        ("total_shares".into(), record.total_shares.to_string().into()),
    ]);
}

/// Notes every record date that has a name.
pub(super) async fn list(books: &Books, notes: &mut Notes) -> anyhow::Result<()> {
    let (all, mut listed) = (books.reader.named_record_dates().await?, Vec::new());
    let line = |(id, it): &(String, RecordDate)| {
        format!("{id}: {}, {} members", show::time(Timestamp(it.time_ms)), it.members)
    };
    notes.text.add_each("record date", all.iter().map(line));
    for (id, date) in all {
        let mut own = Notes::default();
        describe(date, own.add("id", id));
        listed.push(own.json);
    }
    notes.json.extend((!listed.is_empty()).then(|| ("record_dates".into(), listed.into())));
    Ok(())
}

/// Stops if a proposal of `action`, which has no record date, had one under an earlier board.
pub(super) async fn require_none_lost(
    books: &Books,
    part: Part,
    action: &impl BorshSerialize,
) -> anyhow::Result<()> {
    ensure!(
        !books.reader.has_lapsed_with_a_board(part, action).await?,
        "nothing was sent: this was proposed to an earlier board, and its record date is lost. A proposal keeps that \
         only if it is made under rules 7. To go by today's members, use a new --id"
    );
    Ok(())
}

async fn confirm(desk: &Desk<'_>, call: Call) -> anyhow::Result<()> {
    let failure = desk.confirm(call).await?.failure;
    failure.map_or(Ok(()), |it| bail!("{}", show::printable(&it.message)))
}

/// A record date that has been kept, with its name.
pub(super) struct Named {
    pub(super) id: String,
    pub(super) date: RecordDate,
}

impl Named {
    /// The one that an option names, if it is given.
    pub(super) async fn find(books: &Books, id: Option<&str>) -> anyhow::Result<Option<Self>> {
        let Some(id) = id else { return Ok(None) };
        let Some(date) = books.reader.named_record_date(id).await.context(NEEDS_RULES_6)? else {
            bail!("nothing was sent: no record date is named {id:?}. `treasury show` lists them");
        };
        Ok(Some(Self { id: id.into(), date }))
    }

    /// Gives the approval that `approve` makes, of a proposal that goes by this date. If the proposal has no
    /// date yet, which `fixed` tells, the call `propose` is sent first.
    pub(super) async fn approval(
        &self,
        desk: &Desk<'_>,
        (propose, fixed): (Call, impl AsyncFn() -> anyhow::Result<Option<RecordDate>>),
        approve: impl AsyncFnOnce() -> anyhow::Result<Call>,
    ) -> anyhow::Result<Call> {
        let propose = desk.on_basis(propose).await?;
        let (_, first) = without_basis(propose.clone());
        match fixed().await? {
            None => confirm(desk, propose).await?,
            Some(date) => ensure!(
                date.revision == self.date.revision,
                "nothing was sent: this has been proposed with another record date, so use a new --id"
            ),
        }
        // Before rules 7, a proposal keeps its record date only within one term.
        let approval = approve().await?;
        let (_, second) = without_basis(approval.clone());
        ensure!(
            first.map(|it| it.term) == second.map(|it| it.term),
            "nothing was approved, because the officers have just changed: run the command again"
        );
        Ok(approval)
    }
}
