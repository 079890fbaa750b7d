//! `bench`: runs a scenario and prints its figures.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_bench::{self as bench, News, Part, Report, Scenario, Target};

use crate::Global;
use crate::progress::Progress;

#[derive(clap::Args)]
#[command(
    after_help = "With --api URL,URL,... and --key, the load goes to those nodes instead of a new devnet, and the money that it takes is lost. MARROWGATE_API is ignored."
)]
pub(crate) struct Args {
    /// The scenario file
    #[arg(required_unless_present = "merge")]
    scenario: Option<PathBuf>,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Send this many transactions a second instead
    #[arg(long, value_name = "N")]
    rate: Option<u32>,
    /// Send all the load through these nodes, counting from 0. The others are fallbacks
    #[arg(long, value_name = "N,N", value_delimiter = ',')]
    through: Option<Vec<usize>>,
    /// Read the blocks from this node, which should be near
    #[arg(long, value_name = "N")]
    observer: Option<usize>,
    /// End the load after this long, such as 90s, cancelling a payout that has not landed
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Start this many producers instead
    #[arg(long, value_name = "N")]
    producers: Option<usize>,
    /// Set a genesis parameter of the devnet, such as block_units=20000. May be repeated
    #[arg(long, value_name = "PARAM=VALUE")]
    set: Vec<String>,
    /// Do one share of a prepared run, on one of several machines. Part 1 does the long work, and the others the load
    #[arg(long, value_name = "I/N", conflicts_with = "prepare")]
    part: Option<Part>,
    /// Print the report of a whole run, from the record that each part left in its --dir
    #[arg(long, value_name = "RECORD", num_args = 1.., conflicts_with = "scenario")]
    merge: Vec<PathBuf>,
    /// Prepare, and then wait until this many seconds since 1970, so that separate runs begin together
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Keep the devnet in this folder, instead of deleting it afterwards. It is new, or was prepared
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Only load the accounts, for one later run with the same --dir. Copy the folder for more runs
    #[arg(long, requires = "dir")]
    prepare: bool,
    /// With --api, the folder that `devnet --hosts` wrote. Replacing a producer needs its keys
    #[arg(long, value_name = "DIR")]
    homes: Option<PathBuf>,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let Some(file) = &args.scenario else {
        let report = bench::merge(&args.merge)?;
        return conclude(&report, &report, global);
    };
    // The bench gives the key's money to accounts whose keys it forgets. So it never picks up the
    // node that a shell names for everyday commands.
    let given_nodes = global.api.as_ref().filter(|_| global.api_is_typed);
    ensure!(given_nodes.is_some() || args.part.is_none(), "--part needs --api: name the nodes");
    ensure!(given_nodes.is_none() || args.set.is_empty(), "--set needs a new devnet: omit --api");
    let path = file.display();
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {path}"))?;
    let mut scenario: Scenario = text.parse().with_context(|| path.to_string())?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.load.rate = args.rate.unwrap_or(scenario.load.rate);
    scenario.load.through = args.through.unwrap_or(scenario.load.through);
    scenario.load.observer = args.observer.or(scenario.load.observer);
    scenario.start_at_s = args.start_at;
    scenario.duration = args.duration.or(scenario.duration);
    scenario.network.producers = args.producers.unwrap_or(scenario.network.producers);
    scenario.network.set.extend(args.set);
    scenario.part = args.part.unwrap_or_default();
    let nodes = |urls: &String| {
        let urls = urls.split(',').map(str::to_owned).collect();
        anyhow::Ok(Target::Nodes {
            urls,
            key: global.secret_key()?.into(),
            homes: args.homes.as_deref(),
        })
    };
    let nodes = given_nodes.map(nodes).transpose()?;
    if let Some(dir) = args.dir.as_deref().filter(|_| args.prepare) {
        let program = &std::env::current_exe()?;
        let target = nodes.unwrap_or(Target::Devnet { program, dir });
        bench::prepare(&scenario, target, dir, &narrator()).await?;
        let text = format!("{} is prepared for one run.", dir.display());
        return global.print(&serde_json::json!({ "prepared": dir }), &text);
    }
    scenario.prepared.clone_from(&args.dir);
    let report = match nodes {
        None => on_devnet(scenario, args.dir.as_deref()).await?,
        Some(nodes) => bench::run(scenario, nodes, Arc::new(narrator())).await?,
    };
    conclude(&report, &report, global)
}

/// Runs `scenario` on a new devnet in `dir`, or in a temporary folder.
pub(crate) async fn on_devnet(scenario: Scenario, dir: Option<&Path>) -> anyhow::Result<Report> {
    let temporary = tempfile::Builder::new().prefix("marrowgate-").tempdir()?;
    let program = &std::env::current_exe()?;
    let target = Target::Devnet { program, dir: dir.unwrap_or(temporary.path()) };
    // Ctrl-C must unwind, so that the nodes are stopped and their folder is removed.
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        report = bench::run(scenario, target, Arc::new(narrator())) => report,
    }
}

fn narrator() -> impl Fn(News) + Send + Sync {
    let shown: Mutex<Option<(&str, Progress)>> = Mutex::new(None);
    move |news| {
        let mut shown = shown.lock().expect("showing progress does not panic");
        match (news, &*shown) {
            (News::Note(text), Some((_, progress))) => progress.say(&text),
            (News::Note(text), None) => eprintln!("{text}"),
            (News::Progress { what, done, total }, _) => {
                shown.take_if(|(current, _)| *current != what || done == total);
                if done < total {
                    shown.get_or_insert_with(|| (what, Progress::new())).1.count(what, done, total);
                }
            }
        }
    }
}

/// Prints `text`, or the report as JSON, and fails if the report holds a violation.
pub(crate) fn conclude(report: &Report, text: impl Display, global: &Global) -> anyhow::Result<()> {
    global.print(report, text)?;
    ensure!(report.violations == 0, "{} checks failed", report.violations);
    Ok(())
}
