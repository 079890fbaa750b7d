//! `treasury trustees`, by which the board appoints them, and `trustee`, which they run themselves.

use std::io::{Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use marrowgate_client::Trusted;
use marrowgate_client::api::Level;
use marrowgate_treasury::secret::{
    Checker, Meeting, Origin, Panel, Round, SealedTally, SecretError, Trustee, TrusteeFile,
    Verified, check_code, fetch_head, fetch_votes, totals_call,
};
use marrowgate_treasury::{Reader, RegisterAction};
use marrowgate_types::{Address, Call, Hash};

use super::ballot::facts;
use super::ballot_record::check_file;
use super::books::{Books, ReadArgs};
use super::changes;
use super::desk::{Desk, SendArgs, await_what_was_read};
use super::notes::Notes;
use crate::progress::Progress;
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct BoardArgs {
    #[command(subcommand)]
    command: BoardCommand,
}

#[derive(clap::Subcommand)]
enum BoardCommand {
    /// Name the trustees who decrypt the totals of a meeting's secret ballots
    Appoint {
        #[command(flatten)]
        send: SendArgs,
        /// A name for the meeting
        #[arg(long, value_name = "MEETING")]
        id: String,
        /// Each trustee's address, from `marrowgate key new`. There may be 2 to 9
        #[arg(value_name = "ADDRESS", required = true)]
        trustees: Vec<Address>,
        /// How many of them decrypt a tally. Fewer learn nothing [default: a majority]
        #[arg(long, value_name = "N")]
        threshold: Option<u8>,
    },
    /// Show a meeting's trustees, and for whom its key waits
    Show {
        #[command(flatten)]
        read: ReadArgs,
        /// The meeting
        #[arg(long, value_name = "MEETING")]
        id: String,
    },
}

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Take your next step in making a meeting's key. Run it again until it says that the key is made
    Join {
        #[command(flatten)]
        own: Own,
        /// The meeting
        #[arg(long, value_name = "MEETING")]
        id: String,
    },
    /// Check a tallied ballot's record, and help to decrypt its totals
    Decrypt {
        #[command(flatten)]
        own: Own,
        /// The ballot
        #[arg(long, value_name = "BALLOT")]
        id: String,
        #[command(flatten)]
        trust: Trust,
        /// How many votes the board's changes of keys have affected. The command says when it needs this
        #[arg(long, value_name = "N")]
        affected_votes: Option<u64>,
    },
}

#[derive(clap::Args)]
struct Trust {
    /// The `committee` that `status` prints at a node which you trust. It is needed once the producers
    /// have changed or the chain has been restarted
    #[arg(long, env = "MARROWGATE_COMMITTEE", value_name = "HASH")]
    committee: Option<Hash>,
    /// The chain's genesis file. It is needed at a gateway, which does not serve all of it
    #[arg(long, env = "MARROWGATE_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Own {
    #[command(flatten)]
    send: SendArgs,
    /// Your file for this meeting, without which you cannot decrypt [default: beside --key]
    #[arg(long, value_name = "FILE")]
    trustee_file: Option<PathBuf>,
}

pub(super) async fn run_for_board(args: BoardArgs, global: &Global) -> anyhow::Result<()> {
    match args.command {
        BoardCommand::Appoint { send, id, trustees, threshold } => {
            if let Some(address) =
                trustees.iter().find(|it| it.as_member().is_some() || !it.can_sign())
            {
                bail!(
                    "nothing was sent: {address} is not the address of a key. Each trustee makes one with \
                     `marrowgate key new`"
                );
            }
            let desk = send.open(global).await?;
            require_secret_ballots(&desk.books).await?;
            check_code(&desk.books.reader).await?;
            let threshold = threshold.unwrap_or((trustees.len() / 2 + 1).try_into()?);
            let panel = Panel { id, trustees, threshold };
            let next = format!(
                "once this is done, each trustee needs a few coins for fees, and runs `marrowgate trustee join {} \
                 --id {:?}` with their own --key",
                desk.treasury.fund, panel.id
            );
            let action = RegisterAction::AppointTrustees(panel.clone());
            changes::put(&desk, &action, |notes| {
                _ = notes.add("action", in_words(&panel)).add("next", next)
            })
            .await
        }
        BoardCommand::Show { read, id } => {
            describe(&read.open(global).await?.reader.meeting(&id).await?).print(global)
        }
    }
}

pub(super) async fn require_secret_ballots(books: &Books) -> anyhow::Result<()> {
    ensure!(
        books.reader.has_secret_ballots().await?,
        "nothing was sent: this treasury's code has no secret ballots. It gets them when the chain moves \
         to rules 6, unless its board has chosen other code"
    );
    Ok(())
}

/// A proposal in a few words.
pub(super) fn in_words(Panel { id, trustees, threshold }: &Panel) -> String {
    let all = Vec::from_iter(trustees.iter().map(Address::to_string)).join(", ");
    format!("appoint the trustees of {id:?}, of whom {threshold} decrypt: {all}")
}

fn describe(meeting: &Meeting) -> Notes {
    let (Panel { id, trustees, threshold }, mut notes) = (&meeting.panel, Notes::default());
    notes.add("meeting", &**id).add("threshold", *threshold);
    let (round, mut awaited) = (meeting.round(), Vec::new());
    for (at, address) in trustees.iter().enumerate() {
        let is_awaited =
            round.is_some_and(|it| meeting.posts(it).get(at).is_none_or(Vec::is_empty));
        awaited.extend(is_awaited.then(|| address.to_string()));
        let turn = if is_awaited { " must run `trustee join`" } else { "" };
        notes.text.add("trustee", format_args!("{}. {address}{turn}", at + 1));
    }
    let stage = round.map_or("the key is made".into(), |it| {
        format!(
            "the key is NOT made yet: step {} of 3 waits for {} of the trustees",
            it as u8 + 1,
            awaited.len()
        )
    });
    notes.add("stage", stage).json.extend([
        ("trustees".into(), serde_json::json!(trustees)),
        ("awaited".into(), awaited.into()),
        ("ready".into(), round.is_none().into()),
    ]);
    notes
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (Command::Join { own, .. } | Command::Decrypt { own, .. }) = &args.command;
    let mut desk = own.send.open(global).await?;
    // Each step rests on the last, and must never be taken twice on different grounds.
    desk.session.wait_for_final();
    await_what_was_read(&desk.session, desk.books.client.height()).await?;
    let reader = Reader::new(&desk.books.client.at(Level::Final), desk.treasury);
    match &args.command {
        Command::Join { id, .. } => join(&desk, &reader, own, id).await,
        Command::Decrypt { id, trust, affected_votes, .. } => {
            decrypt(&desk, &reader, own, id, trust, *affected_votes).await
        }
    }
}

impl Own {
    fn trustee(
        &self,
        desk: &Desk<'_>,
        meeting: &Meeting,
        origin: Origin,
    ) -> anyhow::Result<Trustee> {
        let key = desk.global.secret_key()?;
        let key_file = desk.global.key.as_deref().context("--key is needed")?;
        let open = |name: &str, may_create| {
            let beside_key = || key_file.with_extension(format!("{name}.trustee"));
            TrusteeFile::open(&self.trustee_file.clone().unwrap_or_else(beside_key), may_create)
        };
        Ok(Trustee::new((origin.signed_as, desk.treasury), meeting, &key, open)?)
    }
}

async fn send(desk: &Desk<'_>, call: Call) -> anyhow::Result<()> {
    let sent = desk.run(call).await?;
    sent.failure.map_or(Ok(()), |failure| {
        bail!("transaction {} failed: {}", sent.id, show::printable(&failure.to_string()))
    })
}

async fn join(desk: &Desk<'_>, reader: &Reader, own: &Own, id: &str) -> anyhow::Result<()> {
    let mut meeting = reader.meeting(id).await?;
    check_code(reader).await?;
    let origin = reader.origin(&meeting).await?;
    origin.require_current()?;
    let (mut trustee, mut done) = (own.trustee(desk, &meeting, origin)?, Vec::new());
    while let Some((round, call)) = trustee.next_post(&meeting)? {
        ensure!(
            !done.contains(&round),
            "the node does not show your last step yet: run this again"
        );
        send(desk, call).await?;
        done.push(round);
        meeting = reader.meeting(id).await?;
    }
    let mut notes = describe(&meeting);
    let steps = Vec::from_iter(done.iter().map(|&round| round as u8 + 1));
    notes.text.add_each("you did", steps.iter().map(|it| format!("step {it} of 3")));
    notes.json.insert("steps_taken".into(), steps.into());
    let file = trustee.file().name();
    notes
        .text
        .add("your file", format_args!("{file}: keep a copy. You need it and your key to decrypt"));
    notes.json.insert("trustee_file".into(), file.into());
    let next = match meeting.round() {
        None => "nothing until a ballot is tallied. Then run `marrowgate trustee decrypt`",
        Some(Round::Confirm) => {
            "nothing: you have done your part, and the others must finish theirs"
        }
        Some(_) => "run this again when the trustees who are awaited have",
    };
    notes.add("next", next).print(desk.global)
}

/// Fetches a ballot's record, and checks it against the genesis to which the trustees' key is bound.
async fn check_record(reader: &Reader, id: &str, trust: &Trust) -> anyhow::Result<Verified> {
    check_code(reader).await?;
    let client = reader.client();
    let genesis = match &trust.genesis {
        Some(file) => marrowgate_node::read_genesis(file)?,
        None if client.has_met_gateway() => bail!("give --genesis and the chain's genesis.json"),
        None => client.genesis().await?.clone(),
    };
    let trusted = Trusted { genesis: &genesis, committee: trust.committee };
    let checker = if client.has_met_gateway() {
        const UNKEPT: &str = "cannot keep the record in a temporary file";
        let mut file = tempfile::tempfile().context(UNKEPT)?;
        client.ballot_record(id, |piece| file.write_all(piece).context(UNKEPT)).await?;
        file.rewind().context(UNKEPT)?;
        check_file(file, trusted)?
    } else {
        let (head, anchors) = fetch_head(reader, id).await?;
        anchors.verify(&head, trusted)?;
        let (mut checker, mut progress) = (Checker::new(head, &anchors)?, Progress::new());
        let check = |votes: &[_], (done, all)| {
            progress.count("votes checked", done, all);
            Ok::<_, SecretError>(checker.add(votes)?)
        };
        fetch_votes(reader, id, check).await?;
        checker
    };
    let verified = checker.finish()?;
    let (head, asked) = (verified.head(), (client.chain_id().await?, reader.treasury().fund, id));
    ensure!(
        (head.chain, head.treasury, &*head.opening.id) == asked,
        "it is another ballot's record"
    );
    ensure!(verified.has_released_code(), SecretError::UnknownCode(verified.head().ballots));
    Ok(verified)
}

async fn decrypt(
    desk: &Desk<'_>,
    reader: &Reader,
    own: &Own,
    id: &str,
    trust: &Trust,
    affected_votes: Option<u64>,
) -> anyhow::Result<()> {
    let meeting = reader.meeting(&reader.opening(id).await?.secrecy.meeting).await?;
    let (Panel { trustees, threshold, .. }, signer) =
        (&meeting.panel, desk.session.signer.address());
    let index =
        trustees.iter().position(|it| *it == signer).ok_or(SecretError::NotATrustee(signer))?;
    let read = async || reader.sealed(id).await?.ok_or(SecretError::NotTallied);
    let missing = |it: &SealedTally| usize::from(*threshold).saturating_sub(it.decrypted_by.len());
    let (mut sealed, mut notes) = (read().await?, Notes::default());
    let origin = reader.origin(&meeting).await?;
    if missing(&sealed) > 0 && !sealed.decrypted_by.contains(&(index as u8)) {
        let mut trustee = own.trustee(desk, &meeting, origin)?;
        let verified = check_record(reader, id, trust).await.context("nothing was decrypted")?;
        // The check takes minutes, in which the chain may have been restarted.
        let origin = reader.origin(&meeting).await?;
        send(desk, trustee.shares_call((&meeting, origin), &verified, affected_votes)?).await?;
        notes.text.add("you did", "check the record, and post your shares");
        sealed = read().await?;
    }
    if missing(&sealed) == 0 && sealed.totals.is_empty() {
        let shares = reader.shares(id, &sealed.decrypted_by).await?;
        let place = (origin.signed_as, desk.treasury);
        eprintln!("finding the totals");
        send(desk, totals_call(place, &meeting, (id, &sealed), &shares)?).await?;
        notes.text.add("you did", "post the totals");
    }
    notes.append(facts(desk, id).await?);
    let next = match missing(&sealed) {
        0 => "nothing. Once no ballot of this meeting can be disputed, delete your trustee's file and its copies".into(),
        more => format!("nothing for you: {more} more of the trustees must run this"),
    };
    notes.add("next", next).print(desk.global)
}
