//! Samples each node's processor time, memory and traffic from its metrics.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::run::{REQUEST_TIMEOUT, Run};
use marrowgate_devnet::Role;

const SAMPLE_PAUSE: Duration = Duration::from_secs(2);
/// With many nodes, samples are this far apart in all, so that they are not a load of their own.
const SAMPLE_GAP: Duration = Duration::from_millis(4);
/// More nodes than this are shown as a summary for each role.
const MAX_LISTED: usize = 8;
const STAGE: &str = "marrowgate_wait_stage_seconds";

/// What one node cost while the load ran.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Usage {
    /// What the node does.
    pub role: Role,
    /// Processor seconds for each second that it was up.
    pub cpu_cores: f64,
    /// The most resident memory in any sample, in millions of bytes.
    pub resident_mb: u64,
    /// What it sent to other nodes, in thousands of bytes a second.
    pub sent_kb_per_s: u64,
    /// The mean of each stage of its `wait_stage_seconds`, in milliseconds and in order.
    pub stages_ms: Vec<(String, f64)>,
}

struct Sample {
    at: Instant,
    busy_s: f64,
    resident_bytes: f64,
    sent_bytes: f64,
    /// Each stage's name, seconds and count.
    stages: Vec<(String, [f64; 2])>,
}

fn metric(metrics: &str, name: &str) -> Option<f64> {
    metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

/// The landed credits that a node with these `metrics` has yet to fold.
pub(super) fn unfolded(metrics: &str) -> Option<u64> {
    metric(metrics, "marrowgate_unfolded_credits").map(|credits| credits as u64)
}

pub(super) fn is_voting(metrics: &str) -> bool {
    metric(metrics, "marrowgate_voting") == Some(1.0)
}

async fn sample(run: &Run, node: usize) -> Option<Sample> {
    let text = timeout(REQUEST_TIMEOUT, run.nodes[node].metrics()).await.ok()?.ok()?;
    let metric = |name: &str| metric(&text, name);
    let stage = |line: &str| {
        let (name, _) = line.strip_prefix(STAGE)?.strip_prefix("_sum{stage=\"")?.split_once('"')?;
        let part = |part| metric(&format!("{STAGE}_{part}{{stage=\"{name}\"}}"));
        Some((name.to_owned(), [part("sum")?, part("count")?]))
    };
    Some(Sample {
        stages: text.lines().filter_map(stage).collect(),
        at: Instant::now(),
        busy_s: metric("process_cpu_seconds_total")?,
        resident_bytes: metric("process_resident_memory_bytes")?,
        sent_bytes: metric("marrowgate_peer_sent_bytes_total")?,
    })
}

/// Samples `node` until the load ends.
pub(super) async fn measure(run: Arc<Run>, node: usize) -> Usage {
    let pause = SAMPLE_PAUSE.max(SAMPLE_GAP * run.nodes.len() as u32);
    let (mut busy_s, mut sent_bytes, mut up_s, mut resident) = (0.0, 0.0, f64::EPSILON, 0.0_f64);
    let (mut previous, mut stages) = (None::<Sample>, Vec::new());
    let mut wait = SAMPLE_GAP * node as u32;
    while run.load_over.run_until_cancelled(sleep(wait)).await.is_some() {
        let latest = sample(&run, node).await;
        resident = resident.max(latest.as_ref().map_or(0.0, |it| it.resident_bytes));
        // A total that fell belongs to a new process.
        if let Some((old, new)) = previous.zip(latest.as_ref())
            && old.busy_s <= new.busy_s
        {
            busy_s += new.busy_s - old.busy_s;
            sent_bytes += (new.sent_bytes - old.sent_bytes).max(0.0);
            up_s += (new.at - old.at).as_secs_f64();
            stages.resize(stages.len().max(new.stages.len()), (String::new(), [0.0; 2]));
            for (total, (old, new)) in stages.iter_mut().zip(old.stages.iter().zip(&new.stages)) {
                *total = (new.0.clone(), [0, 1].map(|at| total.1[at] + new.1[at] - old.1[at]));
            }
        }
        (previous, wait) = (latest, pause);
    }
    let mean = |(name, [seconds, count]): (String, [f64; 2])| {
        (count > 0.0).then(|| (name, (10_000.0 * seconds / count).round() / 10.0))
    };
    Usage {
        stages_ms: stages.into_iter().filter_map(mean).collect(),
        role: run.roster.roles[node],
        cpu_cores: (10_000.0 * busy_s / up_s).round() / 10_000.0,
        resident_mb: (resident / 1e6) as u64,
        sent_kb_per_s: (sent_bytes / up_s / 1e3) as u64,
    }
}

/// Writes a line for each of `nodes`, or for each role if they are many.
pub(super) fn show(f: &mut fmt::Formatter<'_>, nodes: &[Usage]) -> fmt::Result {
    if let Some(first) = nodes.first().filter(|it| !it.stages_ms.is_empty()) {
        let each: Vec<_> = first.stages_ms.iter().map(|(it, ms)| format!("{it} {ms:.0}")).collect();
        writeln!(f, "stages   mean ms at node 0: {}", each.join(", "))?;
    }
    if nodes.len() <= MAX_LISTED {
        return nodes.iter().enumerate().try_for_each(|(number, node)| {
            let Usage { cpu_cores, resident_mb, sent_kb_per_s, .. } = node;
            write!(f, "node {number:<4}{cpu_cores:.2} cores, {resident_mb} MB, ")?;
            writeln!(f, "sends {sent_kb_per_s} kB/s")
        });
    }
    for (role, name) in [(Role::Producer, "producers"), (Role::Follower, "followers")] {
        let group: Vec<_> = nodes.iter().filter(|node| node.role == role).collect();
        let summary = |figure: fn(&Usage) -> f64, digits| {
            let values = || group.iter().map(|node| figure(node));
            let (mean, most) =
                (values().sum::<f64>() / group.len() as f64, values().fold(0.0, f64::max));
            format!("{mean:.digits$} (at most {most:.digits$})")
        };
        if !group.is_empty() {
            let (count, cores) = (group.len(), summary(|it| it.cpu_cores, 3));
            let resident = summary(|it| it.resident_mb as f64, 0);
            let sent = summary(|it| it.sent_kb_per_s as f64, 0);
            writeln!(
                f,
                "each of  {count} {name}: {cores} cores, {resident} MB, sends {sent} kB/s"
            )?;
        }
    }
    Ok(())
}
