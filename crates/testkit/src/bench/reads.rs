//! Reads balances beside the load, and compares each with the book at the height that it describes.
//!
//! The book applies a dividend in its last block alone, so a reader who saw part of one early, or
//! missed part of one afterwards, counts as a violation (P2).

use std::sync::Arc;
use std::time::Duration;

use marrowgate_client::api::Level;
use tokio::time::{interval, timeout};

use super::book;
use super::population::Account;
use super::run::{REQUEST_TIMEOUT, Run};

/// Reads at `rate` a second, by turns at confirmed and at final. It runs until it is dropped.
pub(super) async fn read(run: Arc<Run>, rate: u32) {
    let Some(pause) = Duration::from_secs(1).checked_div(rate) else { return };
    let mut ticks = interval(pause);
    let watched = book::watched(run.population.len());
    for level in [Level::Confirmed, Level::Final].into_iter().cycle() {
        for (place, &account) in watched.iter().enumerate() {
            ticks.tick().await;
            tokio::spawn(check(run.clone(), level, place, account));
        }
    }
}

async fn check(run: Arc<Run>, level: Level, place: usize, account: Account) {
    let node = run.next_node();
    let (client, address) = (run.nodes[node].at(level), run.population.address(account));
    let Ok(Ok(read)) = timeout(REQUEST_TIMEOUT, client.account(address)).await else { return };
    drop(run.entered.subscribe().wait_for(|&entered| entered >= read.height).await);
    let mut record = run.record.lock();
    let Some(expected) = record.book.watched_balance(read.height, place) else { return };
    record.reads_checked += 1;
    if expected != read.balance.0.cast_signed() {
        record
            .violations
            .add(format!("node {node} says {read:?} at {level}, but the book says {expected}"));
    }
}
