//! `marrowgate devnet`.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use marrowgate_devnet::{Devnet, DevnetError, Manifest, Plan, START_TIME, write_homes};
use marrowgate_node::{Profile, assign, genesis_params, stop_signal};
use marrowgate_types::Params;

use crate::Global;

const DEFAULT_PRODUCERS: usize = 4;
const WATCH_GAP: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The devnet's folder. One that holds a devnet continues its chain
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many nodes vote [default: 4]
    #[arg(long, value_name = "N")]
    producers: Option<usize>,
    /// How many nodes only follow [default: 0]
    #[arg(long, value_name = "N")]
    followers: Option<usize>,
    /// A set of genesis parameters: default, fast for short slots, or large for millions of members
    #[arg(long, value_name = "NAME")]
    profile: Option<Profile>,
    /// The length of a slot [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    block_time: Option<Duration>,
    /// The first node's API port. Each node takes two ports [default: any that are free]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Set a genesis parameter, such as block_units=20000. May be repeated
    #[arg(long, value_name = "PARAM=VALUE")]
    set: Vec<String>,
    /// Fill in a line of each new node's settings, such as process.threads=4. May be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    setting: Vec<String>,
    /// Only write the homes, for copying to these hosts: one for each node, producers first,
    /// separated by commas. The nodes will listen on every interface
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
}

impl Args {
    fn params(&self) -> anyhow::Result<Params> {
        Ok(genesis_params(self.profile.unwrap_or_default(), self.block_time, &self.set)?)
    }

    fn plan(&self) -> anyhow::Result<Plan> {
        let followers = self.followers.unwrap_or(0);
        let producers = self.producers.unwrap_or(match self.hosts.len() {
            0 => DEFAULT_PRODUCERS,
            hosts => hosts.saturating_sub(followers),
        });
        let mut plan = Plan::new(producers, followers, self.params()?);
        plan.base_port = self.base_port;
        plan.settings = assign(&plan.settings, &self.setting)?;
        Ok(plan)
    }

    /// Refuses options that an existing devnet would silently ignore.
    #[allow(clippy::disallowed_fields, reason = "the options describe how the devnet began")]
    fn check_against(&self, devnet: &Devnet) -> anyhow::Result<()> {
        let (fixed, producers) = (&devnet.genesis().params, devnet.genesis().producers.len());
        let followers = devnet.nodes().len() - producers;
        let block_time = Duration::from_millis(fixed.block_time_ms);
        ensure!(
            self.producers.is_none_or(|asked| asked == producers)
                && self.followers.is_none_or(|asked| asked == followers)
                && self.block_time.is_none_or(|asked| asked == block_time)
                && (self.profile.is_none() || self.params()? == *fixed)
                && assign(fixed, &self.set)? == *fixed,
            "{} holds a devnet that differs from these options ({producers} producers, {followers} \
             followers, {}): leave them out to continue it, or choose another folder",
            self.dir.display(),
            serde_json::to_string(fixed)?,
        );
        Ok(())
    }
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    if !args.hosts.is_empty() {
        let manifest = write_homes(&args.dir, &args.plan()?, &args.hosts)?;
        let next = "Copy each home to its host, and there run `marrowgate node --home DIR`.";
        return global.print(&manifest, describe(&manifest)? + next);
    }
    let mut stop = Box::pin(stop_signal()?);
    let program = std::env::current_exe()?;
    let mut devnet = if Devnet::exists(&args.dir)? {
        let devnet = Devnet::open(&program, &args.dir, args.base_port)?;
        args.check_against(&devnet)?;
        devnet
    } else {
        Devnet::create(&program, &args.dir, &args.plan()?)?
    };
    devnet.use_machines_marks();
    devnet.start_all()?;
    tokio::select! {
        () = &mut stop => {}
        failed = supervise(&devnet, global) => failed?,
    }
    Ok(devnet.stop()?)
}

/// Announces the devnet once it is ready, and then each node that dies.
async fn supervise(devnet: &Devnet, global: &Global) -> anyhow::Result<()> {
    let start = std::time::Instant::now();
    loop {
        // Short waits, so that a signal is noticed between them.
        match devnet.wait_ready(WATCH_GAP) {
            Err(DevnetError::NotReady { .. }) if start.elapsed() < START_TIME => {
                tokio::task::yield_now().await;
            }
            ready => break ready?,
        }
    }
    let manifest = devnet.manifest();
    manifest.save()?;
    global.print(&manifest, describe(&manifest)? + "Ready. Ctrl-C stops it.")?;

    let mut alive: Vec<_> = devnet.nodes().iter().collect();
    loop {
        tokio::time::sleep(WATCH_GAP).await;
        alive.retain(|node| {
            let Some(status) = node.exit_status() else { return true };
            let (home, log) = (node.home().display(), node.log_file());
            eprintln!("A node has stopped ({status}). Its log is {}.", log.display());
            eprintln!("To bring it back: marrowgate node --home {home}");
            false
        });
    }
}

fn describe(manifest: &Manifest) -> anyhow::Result<String> {
    let mut text = String::new();
    for node in &manifest.nodes {
        writeln!(text, "{:?}  {}  {}", node.role, node.api, node.home.display())?;
    }
    writeln!(text, "\nexport MARROWGATE_API={}", manifest.nodes[0].api)?;
    writeln!(text, "export MARROWGATE_KEY={}\n", manifest.key.display())?;
    Ok(text)
}
