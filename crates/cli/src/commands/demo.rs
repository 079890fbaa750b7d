//! `demo`: dividend day on a local cluster, checked against the exact answer.

use std::time::Duration;

use marrowgate_bench::{Fault, Harm, Load, Moment, Network, Payout, Report, Scenario, When};
use marrowgate_node::Profile;

use super::bench;
use crate::Global;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many members to pay
    #[arg(long, value_name = "N", default_value_t = 400_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    members: u32,
    /// How many producers to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    producers: usize,
    /// A set of genesis parameters: default, fast for short slots, or large for millions of members
    #[arg(long, value_name = "NAME")]
    profile: Option<Profile>,
    /// The length of a slot. 2s is the real pace
    #[arg(long, value_name = "D", default_value = "200ms", value_parser = humantime::parse_duration)]
    block_time: Duration,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let Args { members, producers, profile, block_time } = args;
    let at = |moment| When { moment, delay: Duration::ZERO };
    let nodes = vec![producers.saturating_sub(1)];
    let kill = Fault { at: at(Moment::Midway), action: Harm::Kill, nodes, length: 15 * block_time };
    let network = Network {
        producers,
        followers: 0,
        profile: profile.unwrap_or_default(),
        block_time: Some(block_time),
        set: Vec::new(),
        settings: Vec::new(),
    };
    let load = Load {
        rate: 500,
        accounts: members,
        senders: members.div_ceil(200),
        request_size: 5,
        resend: true,
        keyless: true,
        ..Load::default()
    };
    let scenario = Scenario {
        seed: 1,
        duration: None,
        patience: Scenario::usual_patience(),
        start_at_s: None,
        prepared: None,
        part: Default::default(),
        network,
        load,
        surges: Vec::new(),
        payout: Some(Payout {
            beside_full_heaps: false,
            at: at(Moment::Start),
            rush: 0,
            tally: false,
        }),
        computations: None,
        waiting: None,
        faults: vec![kill],
        loss: None,
        list: None,
        replacement: None,
    };
    let report = bench::on_devnet(scenario, None).await?;
    bench::conclude(&report, summary(&report), global)
}

/// The few figures that mean something to a newcomer. `--json` has all of the bench's.
fn summary(report: &Report) -> String {
    let payout = report.payout.as_ref().map_or("did not land".into(), |it| {
        format!("{} members were paid in {} blocks, or {:.1} s", it.members, it.blocks, it.seconds)
    });
    let Report { transactions, p99_ms, .. } = report;
    format!(
        "payout   {payout}\n\
         load     99% of {transactions} other transactions were final within {p99_ms} ms\n{}",
        report.verdict()
    )
}
