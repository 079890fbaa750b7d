//! Reads balances beside the load, and compares each with the book at the height that it describes.
//!
//! The book applies a dividend in its last block alone, so a reader who saw part of one early, or
//! missed part of one afterwards, counts as a violation (P2).

use std::sync::Arc;
use std::time::Duration;

use marrowgate_client::Error;
use marrowgate_client::api::{self, Level};
use marrowgate_types::Address;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, interval, timeout};

use super::connections::Connection;
use super::population::Account;
use super::record::Ms;
use super::run::{REQUEST_TIMEOUT, Run};
use super::scenario::Keys;
use marrowgate_devnet::Role;

/// The nodes that are asked have equal shares of this many open reads, so that a slow one holds up no
/// other's. A read that finds its node's share taken counts as unanswered.
pub(super) const MAX_OPEN: usize = 2_048;
/// How many accounts are read again and again.
const HOT: Account = 64;

/// Accounts from the whole range: senders, the busiest recipient, the first member and the last.
fn hot(accounts: Account) -> Vec<Account> {
    let spread = |place| u64::from(accounts - 1) * u64::from(place) / u64::from(HOT - 1);
    (0..HOT).map(|place| spread(place) as Account).collect()
}

/// Reads at `rate` a second, by turns at confirmed and at final. It runs until it is dropped.
pub(super) async fn read(run: Arc<Run>, rate: u32) {
    let share =
        run.scenario.part.reading(run.scenario.list_part(), run.scenario.load.reading_parts);
    let rate = share.map_or(0, |share| share.count(rate));
    let Some(pause) = Duration::from_secs(1).checked_div(rate) else { return };
    let mut ticks = interval(pause);
    let (load, hot) = (&run.scenario.load, hot(run.population.len()));
    let mut random = ChaCha8Rng::seed_from_u64(run.scenario.seed ^ u64::from(run.now()));
    random.set_stream((run.scenario.part.number - 1).into());
    let followers =
        Vec::from_iter(run.roster.of(Role::Follower).filter(|_| load.read_at_followers));
    let share =
        MAX_OPEN.div_ceil(if followers.is_empty() { run.nodes.len() } else { followers.len() });
    let open = Vec::from_iter(run.nodes.iter().map(|_| Arc::new(Semaphore::new(share))));
    let mut followers = followers.iter().cycle();
    for level in [Level::Confirmed, Level::Final].into_iter().cycle() {
        for &hot in &hot {
            let due = ticks.tick().await;
            let is_cold = load.keys == Keys::Uniform && random.random_bool(0.9);
            let account = if is_cold { random.random_range(0..load.accounts) } else { hot };
            let node = followers.next().copied().unwrap_or_else(|| run.next_node());
            match open[node].clone().try_acquire_owned() {
                Ok(open) => drop(tokio::spawn(ask(run.clone(), node, level, account, due, open))),
                Err(_) => run.record.lock().reads_unanswered += 1,
            }
        }
    }
}

/// The request of `Client::account`.
pub(super) async fn balance(
    run: &Run,
    connection: &mut Connection,
    level: Level,
    address: Address,
) -> Result<api::Account, Error> {
    connection.get(&format!("/v1/accounts/{address}?at={level}&{}", run.demand())).await
}

async fn ask(
    run: Arc<Run>,
    node: usize,
    level: Level,
    account: Account,
    due: Instant,
    open: OwnedSemaphorePermit,
) {
    let address = run.population.address(account);
    let read = async {
        match &run.readers {
            Some(readers) => balance(&run, &mut readers.take(node).await, level, address).await,
            None => Box::pin(run.nodes[node].at(level).account(address)).await,
        }
    };
    let Ok(Ok(read)) = timeout(REQUEST_TIMEOUT, read).await else {
        run.record.lock().reads_unanswered += 1;
        return;
    };
    drop(open);
    check(&run, (node, level), account, read, Some(due.elapsed().as_millis() as Ms)).await;
}

/// Compares what `node` said with the book. A read beside the load also says how long it `took`.
pub(super) async fn check(
    run: &Run,
    (node, level): (usize, Level),
    account: Account,
    read: api::Account,
    took: Option<Ms>,
) {
    run.until_entered(read.height).await;
    let mut record = run.record.lock();
    let Some(expected) = record.book.balance_at(read.height, account) else {
        record.reads_unchecked += 1;
        return;
    };
    took.into_iter().for_each(|took| record.read_times.add(took, 1));
    if expected != read.balance.0.cast_signed() {
        record
            .violations
            .add(format!("node {node} says {read:?} at {level}, but the book says {expected}"));
    }
}
