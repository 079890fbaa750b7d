//! `ballot`: open, vote, close, tally and show.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use marrowgate_treasury::{Ballot, Question, Reader, SeenVotes, Tally};
use marrowgate_types::Timestamp;
use serde_json::json;

use super::books::{Books, ReadArgs};
use super::desk::SendArgs;
use super::notes::Notes;
use super::trial::DryRun;
use crate::{Global, show};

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
    Tally {
        #[command(flatten)]
        target: Target,
        /// Send nothing. Print the fee and time, and what would stop it
        #[arg(long)]
        dry_run: bool,
    },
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
            let closes_ms = closes.map(in_ms).transpose()?;
            let (desk, question) =
                (send.open(global).await?, Question { text: question, choices, closes_ms });
            desk.decide(desk.treasury.open_ballot(&id, &question), describe).await
        }
        Command::Vote { target: Target { send, id }, choice } => {
            let (asked, asked_ms) = (Instant::now(), in_ms(SystemTime::now())?);
            let mut desk = send.open(global).await?;
            let (reader, sender) = (&desk.books.reader, desk.session.signer.address());
            let (ballot, seen) =
                tokio::join!(find(reader, &id), SeenVotes::read(reader, &id, sender));
            let choices = ballot?.question.choices;
            let index = choices.iter().position(|known| *known == choice);
            let index = index.with_context(|| format!("the choices are {choices:?}"))?;
            eprintln!("note: anyone can see how you vote, under your member id");
            let voted = |(), notes: &mut Notes| _ = notes.add("choice", choice);
            let (seen, elapsed) = (seen?, Duration::from_millis(elapsed_ms(asked, asked_ms)?));
            ensure!(
                !seen.may_be_later(elapsed, Duration::from_millis(desk.books.params.block_time_ms)),
                "nothing was sent: the node was slow, and you may have voted elsewhere meanwhile. To \
                 replace that vote, run this again"
            );
            // The next vote can name this one only once a block holds it.
            desk.session.wait_for_a_block();
            desk.send(desk.treasury.cast_vote(&id, index.try_into()?, &seen.nonces()), voted).await
        }
        Command::Close(Target { send, id }) => {
            let desk = send.open(global).await?;
            desk.decide(desk.treasury.close_ballot(&id), describe).await
        }
        Command::Tally { target: Target { send, id }, dry_run: true } => {
            let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
            let members = find(&books.reader, &id).await?.members;
            let run =
                DryRun::of(&books, books.reader.treasury().tally(&id, members), &send.call, global);
            run.await?.report(|notes| notes.print(global))
        }
        Command::Tally { target: Target { send, id }, dry_run: false } => {
            let desk = send.open(global).await?;
            let ballot = find(&desk.books.reader, &id).await?;
            let (call, closes_ms) =
                (desk.treasury.tally(&id, ballot.members), desk.books.reader.deadline(&id).await?);
            let tallied = |tally| Ballot { closed: true, tally: Some(tally), ..ballot };
            desk.send(call, |tally, notes| describe_until(tallied(tally), closes_ms, notes)).await
        }
        Command::Show { read, id } => {
            let (reader, mut notes) = (read.open(global).await?.reader, Notes::default());
            describe_until(find(&reader, &id).await?, reader.deadline(&id).await?, &mut notes);
            notes.print(global)
        }
    }
}

fn in_ms(time: SystemTime) -> anyhow::Result<u64> {
    Ok(time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

async fn find(reader: &Reader, id: &str) -> anyhow::Result<Ballot> {
    reader.ballot(id).await?.with_context(|| format!("the treasury has no ballot {id:?}"))
}

/// Until when a ballot takes votes.
pub(super) fn deadline(closes_ms: Option<u64>) -> String {
    closes_ms.map_or("the officers close it".into(), |ms| show::time(Timestamp(ms)).to_string())
}

/// How far a ballot has come, in a few words. Halts may have moved `closes_ms` from the question's.
pub(super) fn stage(ballot: &Ballot, closes_ms: Option<u64>) -> String {
    match (&ballot.tally, ballot.closed) {
        (Some(_), _) => "tallied".into(),
        (None, true) => "closed, and not tallied yet".into(),
        (None, false) => format!("takes votes until {}", deadline(closes_ms)),
    }
}

pub(super) fn describe(ballot: Ballot, notes: &mut Notes) {
    let closes_ms = ballot.question.closes_ms;
    describe_until(ballot, closes_ms, notes);
}

fn describe_until(ballot: Ballot, closes_ms: Option<u64>, notes: &mut Notes) {
    notes.add("ballot", &*ballot.id).add("question", &*ballot.question.text);
    notes.add("stage", stage(&ballot, closes_ms));
    let moved_ms = closes_ms.zip(ballot.question.closes_ms).map_or(0, |(now, set)| now - set);
    if moved_ms > 0 {
        let (set, now) = (deadline(ballot.question.closes_ms), deadline(closes_ms));
        let by = show::duration(moved_ms);
        let moved = format!("{set} fell in a halt of the chain, so it was moved by {by} to {now}");
        notes.text.add("deadline", moved);
    }
    notes.json.insert("closes_ms".into(), json!(closes_ms));
    notes.json.insert("deadline_moved_ms".into(), moved_ms.into());
    notes.add("members", ballot.members);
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

/// The time since the moment that both clocks name. The steady one may stand still while the machine is
/// suspended, and the date may be set back, so the one that has run further counts.
fn elapsed_ms(steady: Instant, wall_ms: u64) -> anyhow::Result<u64> {
    let steady_ms: u64 = steady.elapsed().as_millis().try_into()?;
    Ok(steady_ms.max(in_ms(SystemTime::now())?.saturating_sub(wall_ms)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_is_not_prompt_after_a_suspension_or_a_clock_that_was_set_back() {
        let (now, now_ms) = (Instant::now(), in_ms(SystemTime::now()).unwrap());
        assert!(elapsed_ms(now, now_ms - 60_000).unwrap() >= 60_000);
        let earlier = now.checked_sub(Duration::from_secs(3)).unwrap();
        assert!(elapsed_ms(earlier, now_ms + 60_000).unwrap() >= 3_000);
    }
}
