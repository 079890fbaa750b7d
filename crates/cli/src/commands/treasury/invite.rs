//! `invite`: a link for each member who has never had a key.
//!
//! The batch's key exists only in this process. The board approves it first, and the links are then
//! signed and printed a page of the register at a time, so any number fit in memory.
//!
//! A batch covers no member who gets no link, since its expiry lets the board empty their account.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_client::Invitation;
use marrowgate_treasury::{Member, NewAccounts, Who, account_number, escape_cell};
use marrowgate_types::{Address, ChainId, MAX_ORDER_MEMBERS, Order, SecretKey};
use rayon::prelude::*;
use serde_json::json;

use super::motions::{Board, BoardArgs};
use super::notes::Notes;
use crate::progress::Progress;
use crate::{Global, show};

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
    host.filter(|it| is_plain(it)).map(|_| url.into()).ok_or(why)
}

pub(super) async fn invite(args: Invite, global: &Global) -> anyhow::Result<()> {
    let board = args.board.open(global).await?;
    let (client, reader) = (&board.books.client, &board.books.reader);
    let (named, claimed, ranges) = match args.members.is_empty() {
        true => {
            let last = reader.next_account().await? - 1;
            let ranges = all_but(NewAccounts::read(reader).await?.proposed_numbers(), last);
            (None, client.claimed(board.register).await?, ranges)
        }
        false => {
            let named = named_members(&board, &args.members).await?;
            let ranges =
                ranges_of(named.iter().filter_map(|it| account_number(board.register, it.address)));
            (Some(named), Vec::new(), ranges)
        }
    };
    ensure!(
        ranges.len() <= MAX_ORDER_MEMBERS,
        "nothing was sent, because a batch holds only {MAX_ORDER_MEMBERS} scattered accounts: name fewer at \
         a time, or none to invite all who have no key"
    );
    let is_covered =
        |number: &u32| ranges.iter().any(|&(first, last)| (first..=last).contains(number));
    let last = ranges.last().map_or(0, |&(_, last)| last);
    let in_ms = |it: Duration| u64::try_from(it.as_millis()).ok().filter(|&ms| ms < 1 << 48);
    let (expires, delay_ms) =
        in_ms(args.expires).zip(in_ms(args.delay)).context("that time is too long")?;
    let (inviter, expires) = (marrowgate_keyfile::generate(), board.now.after_ms(expires));
    let mut notes = Notes::default();
    let has_anyone = claimed.len() < last as usize;
    if has_anyone {
        let order = Order::Invite {
            inviter: inviter.address(),
            members: ranges.clone(),
            expires,
            delay_ms,
        };
        notes = board.propose(order).await?;
        notes
            .add("batch", inviter.address().to_string())
            .add("expires", show::time(expires).to_string());
    }
    let chain = client.genesis().await?.chain();
    let mut links = Links::begin(chain, inviter, &args, &notes, global.json)?;
    match named {
        Some(named) => links.write(&named)?,
        None => {
            let read = |from| {
                let reader = reader.clone();
                tokio::spawn(async move { reader.account_holders(from).await })
            };
            let (mut progress, mut reading) = (Progress::new(), has_anyone.then(|| read(1)));
            while let Some(page) = reading {
                let (mut page, next) = page.await??;
                // The node reads the next page while this one is signed.
                reading = next.map(read);
                page.retain(|(number, _)| {
                    is_covered(number) && claimed.binary_search(number).is_err()
                });
                links.write(&Vec::from_iter(page.into_iter().map(|(_, member)| member)))?;
                progress.count("accounts", next.unwrap_or(last).into(), last.into());
            }
        }
    }
    notes.add("invited", links.end()?);
    eprintln!("{}", notes.text);
    if has_anyone {
        eprintln!(
            "Whoever has a link can claim that account: send each privately, then delete the list."
        );
    }
    Ok(())
}

async fn named_members(board: &Board<'_>, ids: &[String]) -> anyhow::Result<Vec<Member>> {
    let mut members = Vec::<Member>::new();
    for id in ids {
        let address = Address::of_member(board.register, board.number_of(id).await?);
        let is_claimed = !board.books.client.account_keys(address, None).await?.keys.is_empty();
        ensure!(
            !is_claimed,
            "nothing was sent, because {id:?} has claimed their account. If they have lost their key, \
             use `marrowgate treasury replace-key`"
        );
        let id =
            board.books.reader.member(&Who::Address(address)).await?.map_or(id.clone(), |it| it.id);
        if !members.iter().any(|it| it.address == address) {
            members.push(Member { id, address, shares: 0 });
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

/// Ranges that hold the numbers from 1 to `last`, but for those that are `left_out`.
fn all_but(left_out: impl Iterator<Item = u32>, last: u32) -> Vec<(u32, u32)> {
    let gaps = ranges_of(left_out.filter(|&it| 0 < it && it <= last).chain([0, last + 1]));
    gaps.windows(2).map(|pair| (pair[0].1 + 1, pair[1].0 - 1)).collect()
}

/// The links on standard output: CSV, or one JSON object that ends with their list.
struct Links<'a> {
    chain: ChainId,
    inviter: SecretKey,
    args: &'a Invite,
    is_json: bool,
    count: u64,
    out: BufWriter<io::Stdout>,
}

const UNWRITTEN: &str =
    "cannot write the links to standard output: run the command again for new ones";

impl<'a> Links<'a> {
    fn begin(
        chain: ChainId,
        inviter: SecretKey,
        args: &'a Invite,
        notes: &Notes,
        is_json: bool,
    ) -> anyhow::Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
        let fields = notes.json.iter().map(|(name, value)| format!("{}:{value},", json!(name)));
        match is_json {
            true => write!(out, "{{{}\"links\":[", String::from_iter(fields)),
            false => writeln!(out, "member,link"),
        }
        .context(UNWRITTEN)?;
        Ok(Self { chain, inviter, args, is_json, count: 0, out })
    }

    fn write(&mut self, members: &[Member]) -> anyhow::Result<()> {
        let row = |(at, Member { id, address, .. }): (usize, &Member)| {
            let invitation =
                Invitation::new(self.chain, &self.inviter, self.args.board.treasury, *address);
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
