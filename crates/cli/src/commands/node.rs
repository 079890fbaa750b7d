//! `marrowgate node`.

mod log;

use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::Context;
use marrowgate_node::{CrashPoint, Home, LAST_RESORT, Marks, NodeError, Options};
use tracing_subscriber::EnvFilter;

use crate::Global;

// Exit statuses, which tell a supervisor whether to start the node again. The last two are
// `EX_SOFTWARE` and `EX_CONFIG` of sysexits.h.
const FAILED: i32 = 1;
const PANICKED: i32 = 70;
const NEEDS_OPERATOR: i32 = 78;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder with the node's key, genesis, settings and data
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// What to log on standard error, such as warn,marrowgate=debug. With --json, lines are JSON
    #[arg(long, env = "MARROWGATE_LOG", value_name = "FILTER")]
    #[arg(default_value = "warn,marrowgate=info")]
    log: String,
    /// Let a chain's lone producer go on from a restored or copied disk, on a new timeline. Later blocks
    /// are lost, even final ones, so restore your backups first. Use it for one start only
    // It gains a chain that goes on, and is off because of that loss. Turn it on when the log asks
    // for it. See `journal/timelines.md`.
    #[arg(long)]
    trust_disk: bool,
    #[arg(long, hide = true, requires = "trust_disk")]
    has_listened: bool,
    /// Let a follower that reaches no producer show what its disk has, as stale
    // It is off because that disk may be an old one. `Config::serves_stale` says when to turn it on.
    #[arg(long)]
    serve_stale: bool,
    #[arg(long, hide = true, alias = "from-genesis")]
    ignore_followers: bool,
    /// Where a producer marks its votes, to notice when its home is rolled back. Choose another
    /// volume than the home's, or `none` [default: ~/.local/state/marrowgate-marks]
    #[arg(long, env = "MARROWGATE_MARKS", value_name = "DIR")]
    marks: Option<Marks>,
    /// Stop when standard input ends
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    /// On a devnet, crash at this moment of the next block that holds a step
    #[arg(long, hide = true, value_name = "POINT")]
    crash_at: Option<CrashPoint>,
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    // Whatever the filter, the reason for stopping is logged.
    let filter = EnvFilter::try_new(format!("{},{}=error", args.log, module_path!()))
        .context("--log is not a list of TARGET=LEVEL")?;
    let writer = log::start()?;
    let logs =
        tracing_subscriber::fmt().with_writer(move || writer.clone()).log_internal_errors(false);
    let logs = logs.with_env_filter(filter).with_target(false);
    if global.json {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init();
    }
    // A node that has lost one thread must not go on with the rest.
    std::panic::set_hook(Box::new(|panic| {
        if marrowgate_node::is_panic_contained() {
            return tracing::error!("a request met a bug, which is worth reporting: {panic}");
        }
        let thread = std::thread::current();
        tracing::error!(
            thread = thread.name(),
            "stopping on a bug, which is worth reporting: {panic}"
        );
        log::finish();
        std::process::exit(PANICKED);
    }));
    let home = Home::new(args.home);
    crate::memory::suit_to_node(home.chain_data())?;
    let Args {
        trust_disk,
        has_listened,
        serve_stale,
        ignore_followers,
        marks,
        stop_with_stdin,
        crash_at,
        ..
    } = args;
    if ignore_followers {
        tracing::error!(
            "--ignore-followers and --from-genesis are gone. If no blocks are made, {LAST_RESORT}"
        );
        log::finish();
        std::process::exit(NEEDS_OPERATOR);
    }
    let (marks, finish_log) = (marks.unwrap_or_default(), Some(log::finish as fn()));
    let options = Options {
        trust_disk,
        has_listened,
        serve_stale,
        marks,
        stop_with_stdin,
        crash_at,
        finish_log,
    };
    let Err(error) = marrowgate_node::run(&home, options) else {
        log::finish();
        return Ok(());
    };
    if matches!(error, NodeError::HasListened) {
        // Only a new process frees the home from this one's threads. It keeps the id, for a supervisor.
        tracing::info!("{error}");
        log::finish();
        let mut again = std::process::Command::new("/proc/self/exe");
        let mut words = std::env::args_os();
        again.arg0(words.next().unwrap_or_default()).args(words);
        let failure = again.args((!has_listened).then_some("--has-listened")).exec();
        return Err(failure).context("cannot start this program again");
    }
    let status = if error.needs_operator() { NEEDS_OPERATOR } else { FAILED };
    tracing::error!("stopping: {:#}", anyhow::Error::new(error));
    log::finish();
    std::process::exit(status)
}
