//! `ballot export`, `verify` and `spoiled`: what anyone can check of a secret ballot.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use marrowgate_client::Trusted;
use marrowgate_treasury::secret::{
    Checker, RecordReader, RecordWriter, SealedVote, SecretError, Spoiled, fetch_head, fetch_votes,
};
use marrowgate_types::Hash;

use super::ballot_words::Poll;
use super::books::ReadArgs;
use super::notes::Notes;
use crate::Global;
use crate::progress::Progress;

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    read: ReadArgs,
    /// The ballot
    #[arg(long, value_name = "NAME")]
    id: String,
}

#[derive(clap::Args)]
pub(super) struct Verify {
    /// The file that `export` wrote
    record: PathBuf,
    /// The chain's genesis file, from someone whom you trust
    #[arg(long, env = "MARROWGATE_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// The `committee` that `status` printed, at a node which you trust, when the record was exported. It is
    /// needed if the producers had changed by then, or the chain had been restarted
    #[arg(long, env = "MARROWGATE_COMMITTEE", value_name = "HASH")]
    committee: Option<Hash>,
    /// Fail unless the vote with this tracker was counted
    #[arg(long, value_name = "HASH")]
    tracker: Option<Hash>,
}

#[derive(clap::Args)]
pub(super) struct CheckSpoiled {
    #[command(flatten)]
    ballot: Export,
    /// The code that the console showed when the vote was spoiled
    code: Spoiled,
}

pub(super) async fn export(Export { read, id }: Export, global: &Global) -> anyhow::Result<()> {
    const UNWRITTEN: &str = "cannot write the record to standard output";
    let reader = read.open(global).await?.reader;
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    if reader.client().has_met_gateway() {
        reader.client().ballot_record(&id, |piece| out.write_all(piece).context(UNWRITTEN)).await?;
        return out.flush().context(UNWRITTEN);
    }
    let (head, anchors) = fetch_head(&reader, &id).await?;
    let (mut writer, mut progress) =
        (RecordWriter::new(out, &head, &anchors).context(UNWRITTEN)?, Progress::new());
    let write = |votes: &[_], (done, all)| {
        progress.count("votes written", done, all);
        writer.add(votes).context(UNWRITTEN)
    };
    fetch_votes(&reader, &id, write).await?;
    writer.finish().map(drop).context(UNWRITTEN)
}

/// Checks a record's anchors and each of its votes.
pub(super) fn check_file(file: File, trusted: Trusted<'_>) -> anyhow::Result<Checker> {
    let (mut reader, head, anchors) = RecordReader::new(BufReader::with_capacity(1 << 20, file))?;
    anchors.verify(&head, trusted)?;
    let (mut checker, mut progress) = (Checker::new(head, &anchors)?, Progress::new());
    while let votes @ [_, ..] = &reader.votes()?[..] {
        checker.add(votes)?;
        let (done, all) = checker.progress();
        progress.count("votes checked", done, all);
    }
    Ok(checker)
}

pub(super) fn verify(args: &Verify, global: &Global) -> anyhow::Result<()> {
    let genesis = marrowgate_node::read_genesis(&args.genesis)?;
    let file = File::open(&args.record)
        .with_context(|| format!("cannot read {}", args.record.display()))?;
    let checker = check_file(file, Trusted { genesis: &genesis, committee: args.committee })?;
    let is_counted = args.tracker.is_none_or(|it| checker.has(it));
    let (verified, mut notes) = (checker.finish()?, Notes::default());
    ensure!(
        verified.has_released_code(),
        "the record holds together, but its contract ran code that this program does not know as \
         released, and that decided whose votes it has"
    );
    ensure!(
        is_counted,
        "the record is valid, but has no vote with this tracker: a later vote has replaced it, or it is among the {} that the board's corrections struck out",
        verified.sealed().struck
    );
    let head = verified.head();
    notes.add("treasury", head.treasury.to_string());
    notes.append(
        Poll::of_record(&verified)
            .facts(verified.outcome().map(|it| it.0), verified.sealed().struck),
    );
    if let Some(tracker) = args.tracker {
        notes.text.add("tracker", format_args!("{tracker} was counted"));
        notes.json.insert("tracker".into(), tracker.to_string().into());
    }
    notes.text.add("record", "valid");
    notes.json.insert("verified".into(), true.into());
    notes.print(global)
}

pub(super) async fn check_spoiled(args: CheckSpoiled, global: &Global) -> anyhow::Result<()> {
    let (Export { read, id }, Spoiled { row, seed, marks }) = (args.ballot, args.code);
    let poll = Poll::find(&read.open(global).await?.reader, &id).await?;
    let secret = poll.secret.as_ref().ok_or(SecretError::NoSuchBallot(id))?;
    let vote = SealedVote::new(
        (&secret.ballot, &poll.details.rules, poll.choices.len()),
        row,
        &marks,
        &seed,
    );
    let (vote, mut notes) =
        (vote.context("this code is of no vote in this ballot")?, Notes::default());
    notes.add("tracker", vote.tracker().to_string()).text.add_each("choice", poll.names(&marks));
    notes.json.insert("marks".into(), poll.names(&marks).into());
    notes.add("abstained", marks.is_empty());
    notes.text.add(
        "",
        "if the tracker and the choices are those that you saw, the console sealed what you chose",
    );
    notes.print(global)
}
