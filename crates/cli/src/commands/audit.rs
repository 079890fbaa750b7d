//! `marrowgate audit`.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use marrowgate_audit::{self as audit, Accounts, Dividend, Report, Span};
use marrowgate_client::api::DecidedChange;
use marrowgate_types::{Change, Hash, Timestamp, Untrusted, check_trust};

use crate::Global;
use crate::progress::Progress;
use crate::send::connect_to_show;
use crate::show::Fields;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Your own copy of the genesis, which is needed
    #[arg(long, env = "MARROWGATE_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The `committee` that `status` prints at a node which you trust. It is needed once the producers have
    /// changed or the chain has been restarted, since retired keys could forge a chain
    #[arg(long, env = "MARROWGATE_COMMITTEE", value_name = "HASH")]
    committee: Option<Hash>,
    /// Where to keep the replayed state meanwhile [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Also check a file that `treasury books` printed
    #[arg(long, value_name = "FILE")]
    books: Option<PathBuf>,
    /// Also check a file that `treasury totals` printed for the same treasury and dates
    #[arg(long, value_name = "FILE", requires = "books")]
    totals: Option<PathBuf>,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let trusted = marrowgate_node::read_genesis(args.genesis.as_deref().context(
        "a node that invents a genesis can invent a whole chain that passes: add --genesis FILE, with your \
         own copy of the chain's genesis.json, from an operator whom you trust",
    )?)?;
    let read = |path: &PathBuf| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let books = args.books.as_ref().map(read).transpose()?;
    let totals = args.totals.as_ref().map(read).transpose()?;
    // A signal must unwind, so that the folder is removed.
    let stopped = marrowgate_node::stop_signal()?;
    let parent = args.scratch.unwrap_or_else(std::env::temp_dir);
    let scratch = tempfile::Builder::new()
        .prefix("marrowgate-audit-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(&parent)
        .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    let mut progress = Progress::new();
    let show = move |done, total| progress.count("blocks replayed", done, total);
    let auditing = async {
        let client = connect_to_show(global).await?;
        // The replay decides this too, but may take hours.
        if args.committee.is_none() {
            let changes = client.chain().await.map(|it| it.changes).unwrap_or_default();
            let is_due = |it: &DecidedChange| it.first_height.is_some() && it.change.moves_seats();
            match changes.iter().rfind(|it| is_due(it)).map(|it| (&it.change, it.epoch)) {
                Some((Change::Restart(_), epoch)) => Err(Untrusted::Restart(epoch)),
                Some(_) => Err(Untrusted::Unpinned),
                None => Ok(()),
            }?;
        }
        let decimals = client.genesis().await?.decimals();
        let parse = |books: String| {
            Accounts::parse(&books, totals, decimals).context(
                "--books takes the CSV file as `treasury books` printed it, and not one that a spreadsheet has saved again",
            )
        };
        let accounts = books.map(parse).transpose()?;
        let report =
            audit::run_with(&client, Some(&trusted), scratch.path(), accounts, show).await?;
        anyhow::Ok((report, decimals))
    };
    let (report, decimals) = tokio::select! {
        audited = auditing => audited?,
        () = stopped => bail!("interrupted"),
    };
    check_trust(report.committees.iter(), args.committee).context("check --committee")?;
    let mut text = describe(&report, decimals);
    let agrees = report.complete && report.violations == 0;
    if let Some(span) = report.books.as_ref().filter(|_| agrees) {
        for file in [&args.books, &args.totals].into_iter().flatten() {
            text.add(
                "checked",
                format_args!("{} agrees with the chain {}", file.display(), in_words(span)),
            );
        }
    }
    global.print(&report, text)?;
    ensure!(report.violations == 0, "{} checks failed", report.violations);
    Ok(())
}

fn in_words(Span { treasury, from, to }: &Span) -> String {
    let time = |it: Timestamp| {
        humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(it.0)).to_string()
    };
    let from = from.map_or("the genesis".into(), time);
    format!("from {from} to {}, and says nothing of later times (treasury {treasury})", time(*to))
}

fn describe(report: &Report, decimals: u8) -> Fields {
    let Report { genesis, height, continuations, longest_step_gap, computations, .. } = report;
    let rest = if report.complete { "all that were final" } else { "the next cannot be replayed" };
    let of_kind = |kind| {
        report.dividends.iter().filter(move |it| it.kind == kind).map(|it| dividend(it, decimals))
    };
    let unchecked = |it| {
        format!(
            "what {it} has paid or tallied since it or its register first ran other code than a treasury's"
        )
    };
    let mut fields = Fields::default();
    fields
        .add("genesis", format_args!("{genesis} (yours)"))
        .add("blocks", format_args!("{height} ({rest})"))
        .add("state root", report.state_root)
        .add("transactions", report.transactions)
        .add("steps", format_args!("{continuations}, with a longest gap of {longest_step_gap}"))
        .add(
            "computations",
            format_args!("{computations}, {} run again", report.computations_rerun),
        )
        .add_each("dividend", of_kind("dividend"))
        .add_each("list", of_kind("list"))
        .add_each(
            "secret ballot",
            report.secret_ballots.iter().map(|it| {
                format!(
                    "{:?} of {}: {} votes, with the fingerprint {}",
                    it.id, it.contract, it.votes, it.fingerprint
                )
            }),
        )
        .add_each("unchecked", report.unchecked_treasuries.iter().map(unchecked))
        .add("violations", report.violations)
        .add_each("found", &report.findings);
    fields
}

fn dividend(dividend: &Dividend, decimals: u8) -> String {
    let Dividend { treasury, id, height, members, .. } = dividend;
    let [amount, paid] =
        [dividend.amount, dividend.paid + dividend.by_bank].map(|it| it.to_coins(decimals));
    let verdict = match dividend.kind {
        _ if !dividend.each_paid_once => "WRONG",
        "list" | "returns" => "every listed member was paid once",
        _ => "every member was paid once",
    };
    let by_bank = match dividend.by_bank.0 {
        0 => String::new(),
        _ => format!(", {} of it left to the bank", dividend.by_bank.to_coins(decimals)),
    };
    format!(
        "{id:?} of {treasury}, block {height}: {paid} of {amount} to {members} members{by_bank}; {verdict}"
    )
}
