//! `ballot`: open, vote, close, tally and show.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use marrowgate_treasury::{Ballot, Question, Reader, Tally};
use serde_json::json;

use super::books::ReadArgs;
use super::desk::SendArgs;
use super::notes::Notes;
use crate::Global;

/// The last moment that RFC 3339 can write.
const LAST_MS: u64 = 253_402_300_799_000;

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put a question to the members. Each one's shares now are their weight
    Open {
        #[command(flatten)]
        target: Target,
        /// The question
        question: String,
        /// An answer. Repeat this for each
        #[arg(long = "choice", value_name = "TEXT", default_values = ["yes", "no"])]
        choices: Vec<String>,
        /// The last moment for a vote, in UTC, such as 2027-03-31T12:00:00Z. Nobody can close the
        /// ballot sooner [default: the officers close it]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
        closes: Option<SystemTime>,
    },
    /// Vote as a member, or change your vote
    Vote {
        #[command(flatten)]
        target: Target,
        /// The answer, as the ballot writes it
        choice: String,
    },
    /// Close a ballot that has no deadline
    Close(Target),
    /// Weigh the votes of a closed ballot
    Tally(Target),
    /// Show a ballot, and its result if it is tallied
    Show {
        #[command(flatten)]
        read: ReadArgs,
        /// The ballot
        #[arg(long, value_name = "NAME")]
        id: String,
    },
}

#[derive(clap::Args)]
struct Target {
    #[command(flatten)]
    send: SendArgs,
    /// The ballot's name
    #[arg(long, value_name = "NAME")]
    id: String,
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.command {
        Command::Open { target: Target { send, id }, question, choices, closes } => {
            let closes_ms = match closes {
                Some(time) => Some(time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?),
                None => None,
            };
            let (desk, question) =
                (send.open(global).await?, Question { text: question, choices, closes_ms });
            desk.decide(desk.treasury.open_ballot(&id, &question), describe).await
        }
        Command::Vote { target: Target { send, id }, choice } => {
            let desk = send.open(global).await?;
            let choices = find(&desk.books.reader, &id).await?.question.choices;
            let index = choices.iter().position(|known| *known == choice);
            let index = index.with_context(|| format!("the choices are {choices:?}"))?;
            let voted = |(), notes: &mut Notes| _ = notes.add("choice", choice);
            desk.send(desk.treasury.vote(&id, index.try_into()?), voted).await
        }
        Command::Close(Target { send, id }) => {
            let desk = send.open(global).await?;
            desk.decide(desk.treasury.close_ballot(&id), describe).await
        }
        Command::Tally(Target { send, id }) => {
            let desk = send.open(global).await?;
            let ballot = find(&desk.books.reader, &id).await?;
            let call = desk.treasury.tally(&id, ballot.members);
            let tallied = |tally| Ballot { closed: true, tally: Some(tally), ..ballot };
            desk.send(call, |tally, notes| describe(tallied(tally), notes)).await
        }
        Command::Show { read, id } => {
            let mut notes = Notes::default();
            describe(find(&read.open(global).await?.reader, &id).await?, &mut notes);
            notes.print(global)
        }
    }
}

async fn find(reader: &Reader, id: &str) -> anyhow::Result<Ballot> {
    reader.ballot(id).await?.with_context(|| format!("the treasury has no ballot {id:?}"))
}

/// Until when a ballot with this question takes votes.
pub(super) fn deadline(question: &Question) -> String {
    question.closes_ms.map_or("the officers close it".into(), |ms| {
        let time = UNIX_EPOCH + Duration::from_millis(ms.min(LAST_MS));
        humantime::format_rfc3339_seconds(time).to_string()
    })
}

/// How far a ballot has come, in a few words.
pub(super) fn stage(ballot: &Ballot) -> String {
    match (&ballot.tally, ballot.closed) {
        (Some(_), _) => "tallied".into(),
        (None, true) => "closed, and not tallied yet".into(),
        (None, false) => format!("takes votes until {}", deadline(&ballot.question)),
    }
}

pub(super) fn describe(ballot: Ballot, notes: &mut Notes) {
    notes.add("ballot", &*ballot.id).add("question", &*ballot.question.text);
    notes.add("stage", stage(&ballot)).add("members", ballot.members);
    notes.add("total_shares", ballot.total_shares.to_string());
    let choices = &ballot.question.choices;
    notes.json.insert("choices".into(), json!(choices));
    let Some(Tally { shares, voters }) = &ballot.tally else {
        notes.text.add_each("choice", choices);
        return;
    };
    let mut results = Vec::new();
    for ((choice, shares), voters) in choices.iter().zip(shares).zip(voters) {
        notes.text.add("result", format_args!("{choice}: {shares} shares (voters: {voters})"));
        results.push(json!({ "choice": choice, "shares": shares.to_string(), "voters": voters }));
    }
    notes.json.insert("tally".into(), results.into());
}
