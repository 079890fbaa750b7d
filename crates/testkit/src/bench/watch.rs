//! Listens to every node, and enters each final block in the record.
//!
//! A block's outcomes are fetched once, from the first node to announce it. A sender counts as
//! having seen its transaction final when that is done and its own client has heard of the block too.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use marrowgate_client::api::Event;
use marrowgate_client::{Client, Events};
use marrowgate_types::Height;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::roster::AT_ONCE;
use super::run::{REQUEST_TIMEOUT, RETRY_PAUSE, Run};
use super::senders;

/// A node that has been down for a while is asked for its status this often.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A run ends with an error when no block becomes final for this long beyond its longest fault.
const STALL: Duration = Duration::from_secs(300);

/// Opens each node's events before the clock starts, or the time that thousands of connections take
/// would count as the nodes' lag. Each stream begins with the block at `height`, which they all have.
pub(super) async fn connect(nodes: &[Client], height: Height) -> Vec<Events> {
    let open = |node: &Client| {
        let mut events = node.block_events(Height(height.0.saturating_sub(1)));
        async move {
            drop(timeout(REQUEST_TIMEOUT, events.next()).await);
            events
        }
    };
    let opening: Vec<_> = nodes.iter().map(open).collect();
    stream::iter(opening).buffered(AT_ONCE).collect().await
}

/// Listens until the result is dropped.
pub(super) fn start(run: &Arc<Run>, streams: Vec<Events>) -> JoinSet<()> {
    let (mut tasks, height) = (JoinSet::new(), *run.entered.borrow());
    tasks.spawn(follow(run.clone()));
    for (node, events) in streams.into_iter().enumerate() {
        tasks.spawn(listen(run.clone(), node, events, height));
    }
    for senders in 0..run.senders.len() {
        tasks.spawn(senders::listen(run.clone(), senders, height));
    }
    tasks
}

/// Returns once the chain has stood still for too long.
pub(super) async fn stalled(run: &Run) {
    let longest_fault =
        run.scenario.faults.iter().map(|fault| fault.length).max().unwrap_or_default();
    let mut entered = run.entered.subscribe();
    while timeout(STALL + longest_fault, entered.changed()).await.is_ok() {}
}

/// Notes when `node` announces each block after `after`, and when it is down. It never returns.
async fn listen(run: Arc<Run>, node: usize, mut events: Events, mut after: Height) {
    loop {
        while let Ok(event) = events.next().await {
            let (Event::Confirmed(block) | Event::Final(block)) = event else { continue };
            if block.height <= after {
                continue;
            }
            let (mut record, now) = (run.record.lock(), run.now());
            record.confirmed.entry(block.height).or_insert((now, node));
            if matches!(event, Event::Final(_)) {
                after = block.height;
                record.announce(node, block, now);
                run.announced.send_if_modified(|highest| {
                    let higher = after > highest.0;
                    if higher {
                        *highest = (after, node);
                    }
                    higher
                });
            }
        }
        run.record.lock().set_down(node, true, run.now());
        let mut pause = RETRY_PAUSE;
        let status = loop {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            match run.nodes[node].status().await {
                Ok(status) if status.ready => break status,
                _ => {}
            }
        };
        let served = status.final_height;
        run.expect(served >= after, || {
            format!("node {node} is ready at height {served}, but had {after} final")
        });
        // A node that fetched the state has no blocks before it.
        after = after.max(Height(status.first_height.0.saturating_sub(1)));
        run.record.lock().set_down(node, false, run.now());
        events = run.nodes[node].block_events(after);
    }
}

/// Enters the final blocks in order. It never returns.
async fn follow(run: Arc<Run>) {
    let mut announced = run.announced.subscribe();
    loop {
        let height = run.entered.borrow().next();
        let first =
            announced.wait_for(|highest| highest.0 >= height).await.map(|highest| highest.1);
        let first = first.expect("the run holds the sender");
        let (node, block) =
            run.ask(first, async |client| client.block_outcomes(height).await).await;
        let mut record = run.record.lock();
        record.enter(node, &block, run.now());
        // Under the lock, so that whoever has seen the block in the record sees its height too.
        run.entered.send_replace(height);
    }
}
