//! `invite`: a link for each member who has never had a key.
//!
//! The batch's key exists only in this process. The board approves it first, and the links are then
//! signed and printed a few thousand at a time.
//!
//! A batch covers no member who gets no link, since its expiry lets the board empty their account.
//! So a register whose accounts have very many gaps takes several batches.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_client::Invitation;
use marrowgate_treasury::{Invitees, Who, escape_cell};
use marrowgate_types::{Address, ChainId, MAX_ORDER_MEMBERS, Order, SecretKey};
use rayon::prelude::*;
use serde_json::json;

use super::agenda::Agenda;
use super::motions::{Board, BoardArgs};
use super::notes::Notes;
use crate::out::Out;
use crate::progress::Progress;
use crate::{Global, show};

const LINKS_AT_ONCE: usize = 4_000;

/// The key of each batch, by the first account that it covers.
type Inviters = BTreeMap<u32, SecretKey>;

#[derive(clap::Args)]
pub(super) struct Invite {
    #[command(flatten)]
    board: BoardArgs,
    /// Their ids [default: all who have an account that has never had a key]
    #[arg(value_name = "MEMBER")]
    members: Vec<String>,
    /// The console's lasting address, such as https://pay.coop.example. Passkeys belong to its domain
    #[arg(long, value_name = "CONSOLE", value_parser = console_address)]
    url: String,
    /// How long the links work. Afterwards `take-back` can empty the accounts that were not claimed
    #[arg(long, value_name = "DURATION", default_value = "90days", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// How long these members will have to object when their keys are to be changed
    #[arg(long, value_name = "DURATION", default_value = "7days", value_parser = humantime::parse_duration)]
    delay: Duration,
}

fn console_address(url: &str) -> Result<String, &'static str> {
    let host = url.strip_prefix("https://").or(url.strip_prefix("http://"));
    let is_plain = |it: &str| {
        !it.is_empty() && it.chars().all(|c| c.is_ascii_graphic() && !"#?,;\"".contains(c))
    };
    let why = "write an address such as https://pay.coop.example, with no # or ? in it";
    let host =
        host.filter(|it| is_plain(it)).and_then(|it| it.split(['/', ':']).next()).ok_or(why)?;
    if host.starts_with('[') || host.parse::<Ipv4Addr>().is_ok() {
        return Err("browsers make no passkey at an IP address: give a domain name, or localhost");
    }
    Ok(url.into())
}

pub(super) async fn invite(args: Invite, global: &Global) -> anyhow::Result<()> {
    let board = args.board.open(global).await?;
    let (client, reader) = (&board.books.client, &board.books.reader);
    let (named, mut progress) = (named_members(&board, &args.members).await?, Progress::new());
    let (all, claimed) = match named.is_empty() {
        true => {
            let hear = |done, total| progress.count("accounts read", done, total);
            (Invitees::read(reader, hear).await?, client.claimed(board.register).await?)
        }
        false => Default::default(),
    };
    drop(progress);
    let covered = || all.iter().chain(named.iter().map(|(number, id)| (*number, &**id)));
    let unclaimed = || covered().filter(|(number, _)| claimed.binary_search(number).is_err());
    let (ranges, total) = (ranges_of(covered().map(|it| it.0)), unclaimed().count() as u64);
    ensure!(
        named.is_empty() || ranges.len() <= MAX_ORDER_MEMBERS,
        "nothing was sent, because a batch holds only {MAX_ORDER_MEMBERS} scattered accounts: name fewer at \
         a time, or none to invite all who have no key"
    );
    let in_ms = |it: Duration| u64::try_from(it.as_millis()).ok().filter(|&ms| ms < 1 << 48);
    let (expires, delay_ms) =
        in_ms(args.expires).zip(in_ms(args.delay)).context("that time is too long")?;
    let (mut inviters, expires) = (Inviters::new(), board.now.after_ms(expires));
    let mut notes = Notes::default();
    let has_anyone = total > 0;
    if has_anyone {
        let agenda = Agenda::read(&board.books).await?;
        check_no_void_waits(&agenda, |number| unclaimed().any(|it| it.0 == number))?;
        notes.text.add(
            "old links",
            match agenda.is_under_rules_4() {
                true => {
                    "still work under this chain's rules, unless `treasury void` has ended them"
                }
                false => "of these members stop working once the board has approved this",
            },
        );
        let mut batches = Vec::new();
        for members in ranges.chunks(MAX_ORDER_MEMBERS) {
            let key = marrowgate_keyfile::generate();
            let order = Order::Invite {
                inviter: key.address(),
                members: members.into(),
                expires,
                delay_ms,
            };
            let mut batch = board.propose(order).await?;
            batch.add("batch", key.address().to_string());
            batches.push(batch.json.clone());
            notes.append(batch);
            inviters.insert(members[0].0, key);
        }
        if batches.len() > 1 {
            notes.text.add(
                "batches",
                format_args!("{}, and each needs its own approvals", batches.len()),
            );
            notes.json.insert("batches".into(), json!(batches));
        }
        notes.add("expires", show::time(expires).to_string());
    }
    let chain = client.chain_id().await?;
    let mut links = Links::begin(chain, inviters, &args, &notes, global.json)?;
    let (mut progress, mut rest) = (Progress::new(), unclaimed());
    while links.count < total {
        links.write(board.register, &Vec::from_iter(rest.by_ref().take(LINKS_AT_ONCE)))?;
        progress.count("links", links.count, total);
    }
    drop(progress);
    notes.add("invited", links.end()?);
    eprintln!("{}", notes.text);
    if has_anyone {
        eprintln!(
            "Whoever has a link can claim that account: send each privately, then delete the list."
        );
    }
    Ok(())
}

/// A void covers every link that exists at its last approval.
fn check_no_void_waits(agenda: &Agenda, is_invited: impl Fn(u32) -> bool) -> anyhow::Result<()> {
    for open in agenda.standing() {
        ensure!(
            !matches!(&open.motion.order, Order::VoidInvitations { members } if members.iter().any(|&it| is_invited(it))),
            "nothing was sent, because proposal {} would void some of the new links too: approve or \
             revoke it first",
            open.id
        );
    }
    Ok(())
}

/// The numbers of their accounts, each with its member's id.
async fn named_members(board: &Board<'_>, ids: &[String]) -> anyhow::Result<Vec<(u32, String)>> {
    let mut members = Vec::<(u32, String)>::new();
    for id in ids {
        let number = board.number_for_key(id).await?;
        let address = Address::of_member(board.register, number);
        let is_claimed = !board.books.client.account_keys(address, None).await?.keys.is_empty();
        ensure!(
            !is_claimed,
            "nothing was sent, because {id:?} has claimed their account. If they have lost their key, \
             use `marrowgate treasury replace-key`"
        );
        let id =
            board.books.reader.member(&Who::Address(address)).await?.map_or(id.clone(), |it| it.id);
        if !members.iter().any(|it| it.0 == number) {
            members.push((number, id));
        }
    }
    Ok(members)
}

/// Ranges that hold exactly these numbers.
fn ranges_of(numbers: impl Iterator<Item = u32>) -> Vec<(u32, u32)> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    let ends = |run: &[u32]| (run[0], run[run.len() - 1]);
    numbers.chunk_by(|one, next| next - one == 1).map(ends).collect()
}

/// The links on standard output: CSV, or one JSON object that ends with their list.
struct Links<'a> {
    chain: ChainId,
    inviters: Inviters,
    args: &'a Invite,
    is_json: bool,
    count: u64,
    out: BufWriter<Out>,
}

const UNWRITTEN: &str =
    "cannot write the links to standard output: run the command again for new ones";

impl<'a> Links<'a> {
    fn begin(
        chain: ChainId,
        inviters: Inviters,
        args: &'a Invite,
        notes: &Notes,
        is_json: bool,
    ) -> anyhow::Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 20, Out::lock());
        let fields = notes.json.iter().map(|(name, value)| format!("{}:{value},", json!(name)));
        match is_json {
            true => write!(out, "{{{}\"links\":[", String::from_iter(fields)),
            false => writeln!(out, "member,link"),
        }
        .context(UNWRITTEN)?;
        Ok(Self { chain, inviters, args, is_json, count: 0, out })
    }

    fn write(&mut self, register: Address, members: &[(u32, &str)]) -> anyhow::Result<()> {
        let sponsor = Address::of_member(register, 0);
        let row = |(at, &(number, id)): (usize, &(u32, &str))| {
            let address = sponsor.with_number(number);
            let (_, inviter) =
                self.inviters.range(..=number).next_back().expect("a batch covers it");
            let invitation =
                Invitation::new(self.chain, inviter, self.args.board.treasury, address);
            let (link, comma) = (
                invitation.link(&self.args.url),
                if at == 0 && self.count == 0 { "" } else { "," },
            );
            match self.is_json {
                true => {
                    format!("{comma}{}", json!({ "member": id, "address": address, "link": link }))
                }
                false => format!("{},{link}\n", escape_cell(id)),
            }
        };
        let rows: String = members.par_iter().enumerate().map(row).collect();
        self.count += members.len() as u64;
        self.out.write_all(rows.as_bytes()).context(UNWRITTEN)
    }

    /// Gives the number of links.
    fn end(mut self) -> anyhow::Result<u64> {
        if self.is_json {
            writeln!(self.out, "],\"invited\":{}}}", self.count).context(UNWRITTEN)?;
        }
        self.out.flush().context(UNWRITTEN).map(|()| self.count)
    }
}
