//! `ballot`: open, vote, close, withdraw, tally and show, in the open or in secret.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::secret::{self, SealedVote, Secrecy};
use marrowgate_treasury::sheet::{Source, candidates};
use marrowgate_treasury::{
    Ballot, BallotAction, BallotRules, Decision, MAX_SEATS, NOBODY, Part, Question, Quorum,
    SeenVotes, SlatePlan, Tally, Terms, Who, skeleton, units,
};
use marrowgate_types::{Call, Hash, Rules};

use super::ballot_words::Poll;
use super::books::{Books, ReadArgs};
use super::desk::{Desk, SendArgs};
use super::in_line::{Whose, await_register};
use super::notes::Notes;
use super::pay::parse_percent;
use super::record_date::Named;
use super::sheet::{sender, with_progress};
use super::table_file::{self, SkipRows};
use super::trial::DryRun;
use super::{ballot_record, trustee};
use crate::{Global, ask, show};

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put a question to the members, or hold an election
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
        #[command(flatten)]
        counting: Box<Counting>,
    },
    /// Vote as a member, or change your vote
    Vote {
        #[command(flatten)]
        target: Target,
        /// The answer, as the ballot writes it. In an election, name up to one candidate for each seat
        #[arg(value_name = "CHOICE", required_unless_present = "abstain")]
        choices: Vec<String>,
        /// Choose nothing. You still count towards the quorum
        #[arg(long, conflicts_with = "choices")]
        abstain: bool,
    },
    /// Close a ballot that has no deadline
    Close(Target),
    /// End a mistaken ballot with no result, before anyone has voted
    Withdraw(Target),
    /// Count the votes of a closed ballot, and state the result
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
    /// Print the record of a tallied secret ballot, from which anyone can check it
    Export(ballot_record::Export),
    /// Check such a record, with no node
    Verify(ballot_record::Verify),
    /// Show what a vote that you spoiled in the console would have said
    Spoiled(ballot_record::CheckSpoiled),
}

#[derive(clap::Args)]
struct Counting {
    /// Give each member one vote [default: only in a secret ballot]
    #[arg(long)]
    one_member_one_vote: bool,
    /// Weigh each vote by its member's shares. In a secret ballot, the totals can then tell how a large
    /// holder voted [default: only in an open ballot]
    #[arg(long, conflicts_with = "one_member_one_vote")]
    by_shares: bool,
    /// Let the members of this record date vote, with their shares then [default: those of the first proposal]
    #[arg(long, value_name = "NAME")]
    record: Option<String>,
    /// Keep the votes secret. The trustees of this meeting decrypt only the totals
    #[arg(long, value_name = "MEETING")]
    secret: Option<String>,
    /// In a secret ballot by shares, count shares in whole lots of this many. Only over 2^48 shares need it,
    /// and the refusal gives the number
    #[arg(long, value_name = "N", requires_all = ["secret", "by_shares"])]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    vote_unit: Option<u64>,
    /// Who must vote or abstain for the result to stand: a number of members, or a percentage of all
    /// votes, such as 10%
    #[arg(long, value_name = "LEAST", value_parser = parse_quorum)]
    quorum: Option<Quorum>,
    /// How many are elected. Each member may choose up to that many
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_SEATS)))]
    seats: u8,
    /// Up to 2,000 choices, as CSV or .xlsx with the column candidate
    #[arg(long, value_name = "FILE", conflicts_with = "choices")]
    candidates: Option<PathBuf>,
    /// How many candidates there are, by your own records. That file needs it, and a terminal asks
    #[arg(long, value_name = "N", requires = "candidates")]
    candidate_count: Option<usize>,
    /// The heading of that column, if it is not "candidate"
    #[arg(long, value_name = "HEADING", requires = "candidates")]
    candidate_column: Option<String>,
    /// The worksheet to read, if several have that column
    #[arg(long, value_name = "NAME", requires = "candidates")]
    worksheet: Option<String>,
    #[command(flatten)]
    skip: SkipRows,
}

#[derive(clap::Args)]
struct Target {
    #[command(flatten)]
    send: SendArgs,
    /// The ballot's name
    #[arg(long, value_name = "NAME")]
    id: String,
}

pub(super) const HAS_VOTES: &str = "members have voted, so the ballot can no longer be withdrawn";

/// The ballots of 0.4.0 do not check this themselves.
pub(super) async fn check_withdrawal(books: &Books, id: &str) -> anyhow::Result<()> {
    let is_too_late =
        books.reader.has_votes(id).await? && !books.reader.details(id).await?.withdrawn;
    ensure!(!is_too_late, "nothing was sent: {HAS_VOTES}");
    Ok(())
}

/// Before rules 7 a ballot that opens or closes while a correction runs counts the wrong votes.
pub(super) async fn await_corrections(desk: &Desk<'_>, send: &SendArgs) -> anyhow::Result<()> {
    if !desk.books.has_rules(Rules::SEVENTH).await? {
        await_register(&desk.books, &send.wait, Whose::Officers).await?;
    }
    Ok(())
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.command {
        Command::Open { target: Target { send, id }, question, choices, closes, counting } => {
            let closes_ms = closes.map(in_ms).transpose()?;
            let (desk, question) = (
                send.open_after(Whose::Officers, global).await?,
                Question { text: question, choices, closes_ms },
            );
            open(&desk, id, question, &counting).await
        }
        Command::Vote { target: Target { send, id }, choices, .. } => {
            let (asked, asked_ms) = (Instant::now(), in_ms(SystemTime::now())?);
            let mut desk = send.open(global).await?;
            let (reader, sender) = (&desk.books.reader, desk.session.signer.address());
            let (poll, seen) =
                tokio::join!(Poll::find(reader, &id), SeenVotes::read(reader, &id, sender));
            let poll = poll?;
            let marks = marks_of(&poll, &choices)?;
            let (seen, elapsed) = (seen?, Duration::from_millis(elapsed_ms(asked, asked_ms)?));
            let (call, tracker) = vote_call(&desk, &poll, &marks, &seen.nonces()).await?;
            let voted = |(), notes: &mut Notes| {
                match &poll.names(&marks)[..] {
                    [] => _ = notes.add("abstained", true),
                    [only] => _ = notes.add("choice", *only),
                    several => _ = notes.text.add_each("choice", several),
                }
                notes.json.insert("marks".into(), poll.names(&marks).into());
                tracker.into_iter().for_each(|it| _ = notes.add("tracker", it.to_string()));
            };
            ensure!(
                !seen.may_be_later(elapsed, Duration::from_millis(desk.books.params.block_time_ms)),
                "nothing was sent: the node was slow, and you may have voted elsewhere meanwhile. To \
                 replace that vote, run this again"
            );
            // The next vote can name this one only once a block holds it.
            desk.session.wait_for_a_block();
            let sent = desk.run(call).await?;
            // Those are the words of a module that is pinned.
            if sent.failure.as_ref().is_some_and(|it| it.message.contains("the ballot was opened"))
            {
                eprintln!(
                    "note: what counts is who was a member when the ballot was first proposed"
                );
            }
            desk.report(&sent, voted)
        }
        Command::Close(Target { send, id }) => {
            let desk = send.open(global).await?;
            await_corrections(&desk, &send).await?;
            decide(&desk, desk.treasury.close_ballot(&id)).await
        }
        Command::Withdraw(Target { send, id }) => {
            let desk = send.open(global).await?;
            check_withdrawal(&desk.books, &id).await?;
            decide(&desk, desk.treasury.propose_to_ballots(&BallotAction::Withdraw { id })).await
        }
        Command::Tally { target: Target { send, id }, dry_run: true } => {
            let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
            let run = DryRun::of(&books, tally(&books, &id).await?, &send.call, global);
            run.await?.report(|notes| notes.print(global))
        }
        Command::Tally { target: Target { send, id }, dry_run: false } => {
            let desk = send.open(global).await?;
            let sent = desk.run(tally(&desk.books, &id).await?).await?;
            let is_tallied = sent.output.is_some() && sent.failure.is_none();
            let facts = if is_tallied { facts(&desk, &id).await? } else { Notes::default() };
            desk.report(&sent, |_: Tally, notes| notes.append(facts))
        }
        Command::Show { read, id } => {
            let reader = read.open(global).await?.reader;
            Poll::find(&reader, &id).await?.describe(&reader).await?.print(global)
        }
        Command::Export(args) => ballot_record::export(args, global).await,
        Command::Verify(args) => ballot_record::verify(&args, global),
        Command::Spoiled(args) => ballot_record::check_spoiled(args, global).await,
    }
}

/// The call that casts `marks`, and its tracker if the ballot is secret.
async fn vote_call(
    desk: &Desk<'_>,
    poll: &Poll,
    marks: &[u16],
    replaces: &[u64],
) -> anyhow::Result<(Call, Option<Hash>)> {
    let (id, voter) = (&poll.ballot.id, Who::Address(desk.session.signer.address()));
    let Some(secret) = &poll.secret else {
        eprintln!("note: anyone can see how you vote, under your member id");
        return Ok((desk.treasury.cast_marks(id, marks, replaces), None));
    };
    // The contract says better than this could why a key has no row.
    let row = desk.books.reader.standing(id, &voter).await?.map_or(NOBODY, |it| it.member.address);
    let ballot = (&secret.ballot, &poll.details.rules, poll.choices.len());
    let vote = SealedVote::new(ballot, row, marks, &secret::random());
    let vote =
        vote.context("nothing was sent: the node shows a ballot for which no vote can be sealed")?;
    Ok((desk.treasury.cast_secret(id, &vote, replaces), Some(vote.tracker())))
}

async fn tally(Books { reader, .. }: &Books, id: &str) -> anyhow::Result<Call> {
    let Poll { ballot, details, choices, secret, .. } = Poll::find(reader, id).await?;
    let max_units = match secret {
        Some(_) => units::secret_tally(&details.rules, choices.len(), ballot.members),
        None => units::tally_under(&details.rules, ballot.members),
    } + units::corrected_votes(reader.corrections(id).await?);
    Ok(Call { max_units, ..reader.treasury().tally(id, ballot.members) })
}

fn in_ms(time: SystemTime) -> anyhow::Result<u64> {
    Ok(time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

impl Counting {
    /// What makes the ballot secret, if it is to be. It stops unless the ballot can be.
    async fn secrecy(
        &self,
        books: &Books,
        rules: &BallotRules,
        choices: usize,
    ) -> anyhow::Result<Option<Secrecy>> {
        let Some(meeting) = self.secret.clone() else { return Ok(None) };
        ensure!(
            choices <= secret::MAX_CHOICES.into(),
            "nothing was sent: a secret ballot has at most {} choices",
            secret::MAX_CHOICES
        );
        trustee::require_secret_ballots(books).await?;
        secret::check_code(&books.reader).await?;
        let (members, params) = (books.reader.summary().await?.members, &books.params);
        let ms = units::tally_ms(units::secret_tally(rules, choices, members), params);
        eprintln!(
            "note: if all {members} members vote, the tally takes up to {}, and votes in other ballots wait for it",
            show::duration(ms)
        );
        if !self.by_shares && !self.one_member_one_vote {
            eprintln!(
                "note: each member has one vote, as is the default in a secret ballot. With --by-shares a vote \
                 weighs its member's shares, but the totals can then tell how a large holder voted"
            );
        }
        Ok(Some(Secrecy { meeting, vote_unit: self.vote_unit.unwrap_or(1) }))
    }

    /// A secret ballot is by shares only on request, since such totals leak. journal/secret-ballots.md has the choice.
    fn is_by_shares(&self) -> bool {
        self.by_shares || !self.one_member_one_vote && self.secret.is_none()
    }

    /// The candidates, if a file of them was given.
    fn candidates(&self) -> anyhow::Result<Option<Vec<String>>> {
        let Some(path) = &self.candidates else { return Ok(None) };
        let stated = match self.candidate_count {
            Some(count) => count,
            None if ask::is_possible() => ask::number("Number of candidates, by your own records")?,
            None => bail!(
                "nothing was sent: a file of candidates needs their count, since only that tells a \
                 note from a name. Add --candidate-count N, from your own records"
            ),
        };
        let read = Source::with_file(path, self.worksheet.as_deref(), |source| {
            let source = source.skipping(&self.skip.lines);
            candidates::read(source, self.candidate_column.as_deref(), stated)
        });
        let names = read.with_context(|| format!("cannot read {}", path.display()))?;
        names.map(Some).map_err(|error| table_file::refusal(path, &error))
    }
}

fn parse_quorum(text: &str) -> Result<Quorum, &'static str> {
    let quorum = match text {
        "100%" => Some(Quorum::Ppm(Terms::WHOLE_PPM)),
        _ if text.ends_with('%') => parse_percent(text).ok().map(Quorum::Ppm),
        _ => text.parse().ok().map(Quorum::Members),
    };
    quorum.ok_or("give a number of members, such as 50, or a percentage, such as 12.5%")
}

async fn open(
    desk: &Desk<'_>,
    id: String,
    mut question: Question,
    counting: &Counting,
) -> anyhow::Result<()> {
    let (reader, names) = (&desk.books.reader, counting.candidates()?);
    let plan = names.as_deref().map(SlatePlan::new);
    let Counting { quorum, seats, .. } = *counting;
    let (quorum, slate) =
        (quorum.unwrap_or(BallotRules::PLAIN.quorum), plan.as_ref().map(SlatePlan::slate));
    let rules = BallotRules { by_shares: counting.is_by_shares(), quorum, seats, slate };
    if plan.is_some() {
        question.choices.clear();
    }
    let choices = names.as_ref().map_or(question.choices.len().max(2), Vec::len);
    ensure!(usize::from(seats) <= choices, "nothing was sent: there are more seats than choices");
    let secrecy = counting.secrecy(&desk.books, &rules, choices).await?;
    let named = Named::find(&desk.books, counting.record.as_deref()).await?;
    let is_new = reader.ballot(&id).await?.is_none();
    if let (true, Some(Secrecy { meeting, .. })) = (is_new, &secrecy) {
        reader.origin(&reader.meeting(meeting).await?).await?.require_current()?;
    }
    if let (true, Quorum::Members(least @ 1..)) = (is_new, quorum) {
        let present = reader.summary().await?.members;
        let members = named.as_ref().map_or(present, |it| it.date.members);
        ensure!(
            least <= members,
            "nothing was sent: the quorum is more than all {members} members"
        );
    }
    if let Some(plan) = plan.filter(|_| is_new) {
        if let Some(first) = plan.calls(desk.treasury).next()
            && let Some(why) = desk.refusal_of(first).await?
        {
            bail!("nothing was sent: {}", show::printable(&why));
        }
        let uploading = async |progress: &mut dyn FnMut(u64, u64)| {
            plan.upload(sender(&desk.session), reader, progress).await
        };
        let uploaded = with_progress(
            &desk.session,
            desk.treasury.ballots,
            "parts of the list uploaded",
            uploading,
        )
        .await;
        uploaded.context("no ballot was opened, and the upload stopped: run the command again")?;
    }
    let action = match secrecy {
        Some(secrecy) => BallotAction::OpenSecret { id, question, rules, secrecy },
        None => BallotAction::open(id, question, rules),
    };
    let approve = async || desk.on_basis(desk.treasury.propose_to_ballots(&action)).await;
    if is_new && named.is_none() && reader.record_date(&action).await?.is_none() {
        super::record_date::require_none_lost(&desk.books, Part::Ballots, &action).await?;
    }
    let Some(named) = named else { return send_approval(desk, approve().await?).await };
    let propose = desk.treasury.propose_dated_ballot(&action, &named.id);
    let fixed = async || Ok(reader.record_date(&action).await?);
    send_approval(desk, named.approval(desk, (propose, fixed), approve).await?).await
}

/// The indexes of the choices that a member has named, in order.
fn marks_of(poll: &Poll, named: &[String]) -> anyhow::Result<Vec<u16>> {
    let (Poll { choices, ballot, .. }, seats) = (poll, poll.details.rules.seats);
    ensure!(named.len() <= seats.into(), "nothing was sent: you may choose at most {seats}");
    let mut marks = BTreeSet::new();
    for name in named {
        // Ballots of earlier releases may have choices that look alike.
        let exact = choices.iter().position(|known| known == name);
        let look = skeleton(name);
        let alike = Vec::from_iter((0..choices.len()).filter(|&at| skeleton(&choices[at]) == look));
        let index = match (exact, &alike[..]) {
            (Some(index), _) | (_, &[index]) => index,
            _ if poll.details.rules.slate.is_none() => bail!("the choices are {choices:?}"),
            _ => bail!(
                "{name:?} is no candidate: `treasury ballot show --id {}` lists them",
                ballot.id
            ),
        };
        ensure!(marks.insert(index.try_into()?), "nothing was sent: {name:?} is given twice");
    }
    Ok(marks.into_iter().collect())
}

/// Sends an approval, and describes the ballot if that was the last.
pub(super) async fn decide(desk: &Desk<'_>, approval: Call) -> anyhow::Result<()> {
    send_approval(desk, desk.on_basis(approval).await?).await
}

async fn send_approval(desk: &Desk<'_>, approval: Call) -> anyhow::Result<()> {
    let sent = desk.run(approval).await?;
    let facts = match sent.output.as_deref().map(borsh::from_slice::<Decision<Ballot>>) {
        Some(Ok(Decision::Done(it) | Decision::AlreadyDone(it))) => facts(desk, &it.id).await?,
        _ => Notes::default(),
    };
    desk.report(&sent, desk.if_taken(|_: Ballot, notes| notes.append(facts)))
}

pub(super) async fn facts(desk: &Desk<'_>, id: &str) -> anyhow::Result<Notes> {
    let reader = &desk.books.reader;
    let read = async { Poll::find(reader, id).await?.describe(reader).await };
    read.await
        .context("this is done, but the ballot cannot be read now: see `treasury ballot show`")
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
