//! Reads balances beside the load, and compares each with the book at the height that it describes.
//!
//! The book applies a dividend in its last block alone, so a reader who saw part of one early, or
//! missed part of one afterwards, counts as a violation (P2).

use std::sync::Arc;
use std::time::Duration;

use marrowgate_client::api::Level;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, interval, timeout};

use super::book;
use super::population::Account;
use super::run::{REQUEST_TIMEOUT, Run};
use super::scenario::Keys;
use marrowgate_devnet::Role;

/// The nodes that are asked have equal shares of this many open reads, so that a slow one holds up no
/// other's. A read that finds its node's share taken counts as unanswered.
const MAX_OPEN: usize = 2_048;

/// Reads at `rate` a second, by turns at confirmed and at final. It runs until it is dropped.
pub(super) async fn read(run: Arc<Run>, rate: u32) {
    let Some(pause) = Duration::from_secs(1).checked_div(rate) else { return };
    let mut ticks = interval(pause);
    let (load, watched) = (&run.scenario.load, book::watched(run.population.len()));
    let mut random = ChaCha8Rng::seed_from_u64(run.scenario.seed ^ u64::from(run.now()));
    let followers =
        Vec::from_iter(run.roster.of(Role::Follower).filter(|_| load.read_at_followers));
    let share =
        MAX_OPEN.div_ceil(if followers.is_empty() { run.nodes.len() } else { followers.len() });
    let open = Vec::from_iter(run.nodes.iter().map(|_| Arc::new(Semaphore::new(share))));
    let mut followers = followers.iter().cycle();
    for level in [Level::Confirmed, Level::Final].into_iter().cycle() {
        for &watched in &watched {
            let due = ticks.tick().await;
            let is_cold = load.keys == Keys::Uniform && random.random_bool(0.9);
            let account = if is_cold { random.random_range(0..load.accounts) } else { watched };
            let node = followers.next().copied().unwrap_or_else(|| run.next_node());
            match open[node].clone().try_acquire_owned() {
                Ok(open) => drop(tokio::spawn(check(run.clone(), node, level, account, due, open))),
                Err(_) => run.record.lock().reads_unanswered += 1,
            }
        }
    }
}

async fn check(
    run: Arc<Run>,
    node: usize,
    level: Level,
    account: Account,
    due: Instant,
    open: OwnedSemaphorePermit,
) {
    let (client, address) = (run.nodes[node].at(level), run.population.address(account));
    let Ok(Ok(read)) = timeout(REQUEST_TIMEOUT, client.account(address)).await else {
        run.record.lock().reads_unanswered += 1;
        return;
    };
    let took = due.elapsed().as_millis() as u32;
    drop(open);
    drop(run.entered.subscribe().wait_for(|&entered| entered >= read.height).await);
    let mut record = run.record.lock();
    let Some(expected) = record.book.balance_at(read.height, account) else { return };
    record.read_times.push(took);
    if expected != read.balance.0.cast_signed() {
        record
            .violations
            .add(format!("node {node} says {read:?} at {level}, but the book says {expected}"));
    }
}
