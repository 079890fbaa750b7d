//! The follower tree of 3,000 real replicas in virtual time: how soon it forms, what shape it takes,
//! and how soon it is whole again when a fifth of the followers vanish.
//!
//! `cargo run --release -p marrowgate-sim --example tree -- [FOLLOWERS] [SLOWEST_DIAL_MS] [SEED]`
//!
//! Blocks are empty and signatures go unchecked, so the times are those of the protocol alone.

use std::collections::BTreeMap;

use marrowgate_replica::{Relation, Settings};
use marrowgate_sim::{Checked, Cluster, Setup};
use marrowgate_types::Params;

const PRODUCERS: usize = 60;
/// A node gives a handshake up after this long.
const HANDSHAKE_LIMIT_MS: u64 = 10_000;
/// The tree settles for this long before the loss, which comes just before a slot.
const SETTLED_MS: u64 = 59_990;

fn followers(cluster: &Cluster) -> impl Iterator<Item = usize> {
    (PRODUCERS..cluster.nodes.len()).filter(|&at| cluster.nodes[at].replica.is_some())
}

fn related(cluster: &Cluster, at: usize, relation: Relation) -> Vec<usize> {
    let peers = cluster.nodes[at].replica.iter().flat_map(|replica| replica.view().peers);
    peers.filter(|it| it.relation == relation).map(|it| cluster.identity(it.peer)).collect()
}

/// Runs until each follower has served a new block while it was the latest.
fn time_until_current(cluster: &mut Cluster, what: &str) -> Checked {
    let (began_ms, next) = (cluster.now_ms(), cluster.audit.finalized().height.next());
    let (mut behind, mut times): (Vec<_>, _) = (followers(cluster).collect(), Vec::new());
    while !behind.is_empty() && cluster.now_ms() - began_ms < 600_000 {
        cluster.run_ms(20)?;
        let latest = cluster.audit.finalized().height.max(next);
        let is_current = |at: &mut usize| cluster.view(*at).finalized.block.height >= latest;
        let current = behind.extract_if(.., is_current).count();
        times.resize(times.len() + current, cluster.now_ms() - began_ms);
    }
    let [p50, p99, all] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
    println!("{what}: p50 {p50} ms, p99 {p99} ms, last {all} ms, {} never", behind.len());
    Ok(())
}

fn show_shape(cluster: &Cluster) {
    let upstream = |&at: &usize| related(cluster, at, Relation::Upstream).pop();
    let mut depths = BTreeMap::<_, u32>::new();
    for at in followers(cluster) {
        let links = std::iter::successors(Some(at), upstream).take(20).count() - 1;
        *depths.entry(links).or_default() += 1;
    }
    let fed = (0..PRODUCERS).map(|at| related(cluster, at, Relation::Downstream).len()).max();
    println!("  followers by depth {depths:?}; a producer feeds {} at most", fed.unwrap_or(0));
}

fn main() -> Checked {
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let (params, settings) = (Params::default(), Settings::default());
    // Everybody starts from the same four producers.
    let setup =
        Setup { seeds: 4, params, settings, ..Setup::new(PRODUCERS, argument(1, 2_940) as usize) };
    let mut cluster = Cluster::new(setup, argument(3, 1))?;
    (cluster.weather.dial_ms, cluster.weather.unanswered_dial_ms) =
        (argument(2, 70), HANDSHAKE_LIMIT_MS);
    time_until_current(&mut cluster, "joining")?;
    cluster.run_ms(SETTLED_MS - cluster.now_ms() % cluster.slot_ms())?;
    show_shape(&cluster);
    (PRODUCERS..cluster.nodes.len()).step_by(5).for_each(|at| cluster.cut_power(at));
    time_until_current(&mut cluster, "a fifth lost")?;
    cluster.run_ms(20_000)?;
    show_shape(&cluster);
    Ok(())
}
