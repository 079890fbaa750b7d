//! `marrowgate history ADDRESS`: all that changed a balance, as CSV.

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use marrowgate_client::api::{AccountEntry, Change};
use marrowgate_treasury::escape_cell;
use marrowgate_types::{Address, Timestamp};
use serde_json::json;

use crate::send::connect;
use crate::{Global, show};

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub(crate) struct Entries {
    /// The account [default: that of --account or --key]
    address: Option<Address>,
    /// List its entries in the token of this contract, in place of those in coins
    #[arg(long, value_name = "ADDRESS")]
    token: Option<Address>,
    #[command(flatten)]
    dates: Dates,
}

/// A stretch of time, of which both ends count.
#[derive(clap::Args)]
pub(crate) struct Dates {
    /// The first day, such as 2027-01-31, or a time such as 2027-01-31T12:00:00Z. Days are in UTC
    #[arg(long, value_name = "DATE", value_parser = |text: &str| parse_date(text).map(|it| *it.start()))]
    pub(crate) from: Option<Timestamp>,
    /// The last day or time
    #[arg(long, value_name = "DATE", value_parser = |text: &str| parse_date(text).map(|it| *it.end()))]
    pub(crate) to: Option<Timestamp>,
}

/// The milliseconds that `text` names: all those of a day or of a second, or one if it has a fraction.
fn parse_date(text: &str) -> Result<RangeInclusive<Timestamp>, &'static str> {
    let in_ms = |time: SystemTime| Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64);
    let time = |text: &str| humantime::parse_rfc3339(text).ok().and_then(in_ms).map(Timestamp);
    let lasting = |ms: u64| move |start: Timestamp| start..=start.after_ms(ms - 1);
    let day = || time(&format!("{text}T00:00:00Z")).map(lasting(DAY_MS));
    time(text)
        .map(lasting(if text.contains('.') { 1 } else { 1_000 }))
        .or_else(day)
        .ok_or("write a day such as 2027-01-31, or a time such as 2027-01-31T12:00:00Z")
}

pub(crate) async fn run(
    Entries { address, token, dates }: Entries,
    global: &Global,
) -> anyhow::Result<()> {
    let address = address.map_or_else(|| global.sender().context("name an address"), Ok)?;
    let (from, to) =
        (dates.from.unwrap_or(Timestamp::ZERO), dates.to.unwrap_or(Timestamp(u64::MAX)));
    ensure!(from <= to, "--from is after --to");
    let client = connect(global).await?;
    let decimals = client.params().await?.decimals;
    if let Some(token) = token {
        // A mistyped token would have an empty history.
        client.token(token).await?;
    }
    // Nothing is printed until all is read, so that a failure leaves no list that looks whole.
    let (entries, height) = client.entries_in(token, address, from..=to).await?;
    if global.json {
        return global
            .print(&json!({ "address": address, "height": height, "entries": entries }), "");
    }
    match write_csv(&entries, decimals, io::BufWriter::new(io::stdout().lock())) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard output"),
    }
}

fn write_csv(entries: &[AccountEntry], decimals: u8, mut out: impl Write) -> io::Result<()> {
    writeln!(out, "time,amount,memo,counterparty,reason,transaction,height")?;
    for AccountEntry { height, time, transaction, reason, amount, counterparty, memo } in entries {
        let sign = if matches!(amount, Change::Out(_)) { "-" } else { "" };
        let (time, amount) = (show::time(*time), amount.size().to_coins(decimals));
        let memo = memo.as_deref().filter(|it| !it.is_empty()).map(show::printable);
        let other = counterparty.map(|it| it.to_string()).unwrap_or_default();
        let id = transaction.map(|it| it.to_string()).unwrap_or_default();
        let (memo, reason) = (memo.as_deref().map(escape_cell).unwrap_or_default(), json!(reason));
        let reason = reason.as_str().unwrap_or_default();
        writeln!(out, "{time},{sign}{amount},{memo},{other},{reason},{id},{height}")?;
    }
    out.flush()
}
