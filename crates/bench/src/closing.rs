//! The checks after the load: nothing is lost, every balance is right, and every node agrees.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use marrowgate_client::Client;
use marrowgate_client::api::CallRequest;
use marrowgate_types::{Address, Amount, Height};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::book::Book;
use super::population::Account;
use super::run::{RETRY_PAUSE, Run};
use super::token;

/// How long nothing may change before what is still missing counts as lost.
const PATIENCE: Duration = Duration::from_secs(60);
/// So many blocks must also have become final without it: a chain that stands still has lost nothing.
const IDLE_BLOCKS: u32 = 10;
/// A far and lossy connection carries this many addresses well within a request's time-out.
const BALANCES_PER_READ: usize = 5_000;
/// The nodes take turns, and each may be slow, so the reads that are open grow with their number.
const READS_PER_NODE: usize = 2;
const MOST_READS_AT_ONCE: usize = 128;

/// Waits for every transaction in flight. Returns how many vanished with a disk that was destroyed.
pub(super) async fn drain(run: &Run) -> u64 {
    let excused = |node| run.loses_disk(node) && !run.scenario.load.resend;
    let now = || (Instant::now(), *run.entered.borrow());
    let (mut left, mut since) = (usize::MAX, now());
    loop {
        let (count, all_excused) = {
            let record = run.record.lock();
            let own = || record.in_flight.values().filter(|sent| sent.is_own());
            (
                own().count() + record.untold.len(),
                record.untold.is_empty()
                    && own().all(|sent| {
                        !sent.held && sent.acknowledged.is_some() && excused(sent.node)
                    }),
            )
        };
        if count != left {
            (left, since) = (count, now());
        }
        let patience = if all_excused { IDLE_BLOCKS * run.block_time() } else { PATIENCE };
        let blocks = run.entered.borrow().0 - since.1.0;
        if count == 0 || since.0.elapsed() > patience && blocks >= IDLE_BLOCKS.into() {
            break;
        }
        sleep(RETRY_PAUSE).await;
    }
    let mut record = run.record.lock();
    let mut lost_with_disk = 0;
    let mut missing: Vec<_> = record.in_flight.extract_if(|_, sent| sent.is_own()).collect();
    // Only the first violations are shown, and a loss matters more than a delay or a refusal.
    missing.sort_by_key(|(_, sent)| (sent.acknowledged.is_none(), sent.held));
    for (id, sent) in missing {
        let node = sent.node;
        match (sent.held, sent.acknowledged.is_some()) {
            (false, true) if excused(node) => lost_with_disk += 1,
            (false, true) => {
                record.violations.add(format!("node {node} acknowledged {id}, which is lost"))
            }
            (false, false) => record.violations.add(format!("no node would take {id}")),
            (true, _) => {
                record.violations.add(format!("P3: {id} is in a final block and never ended"))
            }
        }
    }
    let untold = record.untold.len();
    if untold > 0 {
        record.violations.add(format!("{untold} members were never told how theirs had ended"));
    }
    lost_with_disk
}

/// Compares every account with the book, at a height that holds all that was sent.
pub(super) async fn check_balances(run: &Run, height: Height) {
    let read = async |addresses: Vec<Address>| {
        let request = async |client: Client| client.balances(&addresses).await;
        let read = run.ask_from(height, request, |read| read.height).await;
        (read.height, read.balances.iter().map(|it| it.0).collect())
    };
    compare(run, "coins", run.population.len(), BALANCES_PER_READ, read, Book::balance).await;
}

/// The same for every holder's tokens.
pub(super) async fn check_tokens(run: &Run, height: Height, token: Address) {
    let read = async |addresses: Vec<Address>| {
        let call = token::balances(&addresses);
        let request = async |client: Client| client.view(token, &call).await;
        let view = run.ask_from(height, request, |view| view.height).await;
        (view.height, borsh::from_slice(&view.output).unwrap_or_default())
    };
    let holders = run.population.origin.shape.holders;
    compare(run, "tokens", holders, token::HOLDERS_PER_VIEW, read, Book::token_balance).await;
}

/// Reads what the first `count` accounts hold, `group` at a time, and compares that with the book.
async fn compare(
    run: &Run,
    what: &'static str,
    count: Account,
    group: usize,
    read: impl AsyncFn(Vec<Address>) -> (Height, Vec<u128>),
    expected: fn(&Book, Account) -> i128,
) {
    let accounts = block_in_place(|| run.population.by_address(count));
    let read = async |group: &[Account]| {
        let (height, found) =
            read(group.iter().map(|&it| run.population.address(it)).collect()).await;
        let mut record = run.record.lock();
        for (place, &account) in group.iter().enumerate() {
            let (found, expected) = (found.get(place), expected(&record.book, account));
            if found.map(|found| found.cast_signed()) != Some(expected) {
                record.violations.add(format!(
                    "P7: account {account} holds {found:?} in {what} at height {height}, and the \
                     book has {expected} at height {}",
                    *run.entered.borrow()
                ));
            }
        }
    };
    let at_once = MOST_READS_AT_ONCE.min(READS_PER_NODE * run.nodes.len());
    stream::iter(accounts.chunks(group)).for_each_concurrent(at_once, |it| read(it)).await;
}

/// Checks a balance that is not in the book, at a height from which it no longer changes.
pub(super) async fn check_balance(
    run: &Run,
    whose: &str,
    address: Address,
    after: Height,
    expected: Amount,
) {
    let read = async |client: Client| client.account(address).await;
    let account = run.ask_from(after, read, |account| account.height).await;
    run.expect(account.balance == expected, || {
        format!("P7: {whose} is {account:?}, not {expected}")
    });
}

/// Checks that `contract` counted each of the `calls` that succeeded exactly once.
pub(super) async fn check_counter(run: &Run, height: Height, contract: Address, calls: u64) {
    let request = &CallRequest::new("counter", Vec::new());
    let view = run
        .ask_from(height, async |client| client.view(contract, request).await, |view| view.height)
        .await;
    run.expect(*view.output == calls.to_le_bytes(), || {
        format!("P7: {calls} calls succeeded, but the counter is {:?}", view.output)
    });
}

/// Waits for every node that is not lost for good to announce `height` or a later block, which
/// compares their roots. It waits for as long as the node is catching up.
pub(super) async fn check_nodes(run: &Run, height: Height) {
    let mut since = Instant::now();
    for node in (0..run.nodes.len()).filter(|&node| !run.roster.is_doomed(node)) {
        let highest = || {
            let record = run.record.lock();
            let found = record.finals.iter().rfind(|(_, seen)| seen.announced[node].is_some());
            found.map(|(&height, _)| height)
        };
        let mut reached = highest();
        while reached < Some(height) && since.elapsed() < run.scenario.patience {
            sleep(RETRY_PAUSE).await;
            if std::mem::replace(&mut reached, highest()) < reached {
                since = Instant::now();
            }
        }
        run.expect(reached >= Some(height), || {
            format!("P1: node {node} does not reach final height {height}")
        });
    }
}
