//! Listens to every node, and enters each final block in the record.
//!
//! A block's outcomes are fetched once, from the first node to confirm it, and count once that very
//! block is final. A sender's wait does not end before then.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use marrowgate_client::api::{BlockOutcomes, Event, Level, Status};
use marrowgate_client::{Client, Error, Events};
use marrowgate_devnet::Role;
use marrowgate_types::{Height, Timeline};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::roster::AT_ONCE;
use super::run::{REQUEST_TIMEOUT, RETRY_PAUSE, Run};
use super::{machine, senders};

/// A node that has been down for a while is asked for its status this often.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A block that is final is asked for again only after this long, or two downloads would slow each other.
const HEDGE: Duration = Duration::from_millis(250);
/// How often an observer is asked for a block that it does not have yet.
const OBSERVER_PAUSE: Duration = Duration::from_millis(10);

/// Opens each node's events before the clock starts, or the time that thousands of connections take
/// would count as the nodes' lag. Each stream begins with the block at `height`, which they all have.
pub(super) async fn connect(nodes: &[Client], timeline: Timeline, height: Height) -> Vec<Events> {
    let open = |node: &Client| {
        let mut events =
            node.allow_stale().block_events((timeline, Height(height.0.saturating_sub(1))));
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
    let confirmed = watch::Sender::new((height, 0));
    tasks.spawn(follow(run.clone(), confirmed.subscribe()));
    tasks.spawn(
        run.load_over.clone().run_until_cancelled_owned(machine::watch(run.clone())).map(drop),
    );
    for (node, events) in streams.into_iter().enumerate() {
        tasks.spawn(listen(run.clone(), node, events, height, confirmed.clone()));
    }
    for senders in 0..run.senders.len() {
        tasks.spawn(senders::listen(run.clone(), senders, height));
    }
    tasks
}

/// Says what has stood still, once that has been for too long. A load that has a duration outlasts
/// any stall, since on given nodes the bench cannot know how long a fault is meant to be.
pub(super) async fn stalled(run: &Run) -> String {
    let mut patience = run.scenario.patience;
    if run.scenario.duration.is_some() {
        run.load_over.cancelled().await;
    } else {
        patience += run.scenario.faults.iter().map(|fault| fault.length).max().unwrap_or_default();
    }
    let mut entered = run.entered.subscribe();
    while timeout(patience, entered.changed()).await.is_ok() {}
    let (entered, (announced, _)) = (*entered.borrow(), *run.announced.borrow());
    if announced > entered {
        let trouble = run.last_trouble.lock().clone();
        let cause = trouble.unwrap_or_else(|| "its own machine may be overloaded".into());
        return format!(
            "block {announced} is final, but the bench has read only up to block {entered}: {cause}"
        );
    }
    format!("no node has announced a final block since height {entered}")
}

/// The highest block of some level, and the first node to announce it.
type Highest = (Height, usize);

fn raise(highest: &watch::Sender<Highest>, new: Highest) {
    highest.send_if_modified(|highest| new.0 > highest.0 && std::mem::replace(highest, new) != new);
}

/// Waits until a node has announced `height` or more, and returns that node.
async fn first_at(mut highest: watch::Receiver<Highest>, height: Height) -> usize {
    let node = highest.wait_for(|highest| highest.0 >= height).await.map(|it| it.1);
    // The listeners may be stopped first when the run ends.
    let Ok(node) = node else { return pending().await };
    node
}

/// Notes when `node` announces each block after `after`, and when it is down. It never returns.
async fn listen(
    run: Arc<Run>,
    node: usize,
    mut events: Events,
    mut after: Height,
    confirmed: watch::Sender<Highest>,
) {
    let mut becoming_ready = JoinSet::new();
    loop {
        while let Ok(event) = events.next().await {
            let (Event::Confirmed(block) | Event::Final(block)) = event else { continue };
            if block.height <= after {
                continue;
            }
            let (mut record, now) = (run.record.lock(), run.now());
            record.confirmed.entry(block.height).or_insert((now, node));
            // A large block's outcomes come sooner from the senders' own nodes, which are near.
            let through = &run.scenario.load.through;
            if through.is_empty() || through.contains(&node) || matches!(event, Event::Final(_)) {
                raise(&confirmed, (block.height, node));
            }
            if matches!(event, Event::Final(_)) {
                after = block.height;
                record.announce(node, block, now);
                raise(&run.announced, (after, node));
            }
        }
        becoming_ready.shutdown().await;
        run.record.lock().set_down(node, true, run.now());
        // A producer that rebuilds its share of history has the latest blocks long before it is ready.
        let status = status_once(&run, node, |status| !status.stale).await;
        let served = status.final_height;
        run.expect(served >= after, || {
            format!("node {node} is current at height {served}, but had {after} final")
        });
        // A node that fetched the state has no blocks before it.
        after = after.max(Height(status.first_height.0.saturating_sub(1)));
        events = run.nodes[node].allow_stale().block_events((run.timeline, after));
        let run = run.clone();
        becoming_ready.spawn(async move {
            if !status.ready {
                status_once(&run, node, |status| status.ready).await;
            }
            run.record.lock().set_down(node, false, run.now());
        });
    }
}

async fn status_once(run: &Run, node: usize, holds: fn(&Status) -> bool) -> Status {
    let mut pause = RETRY_PAUSE;
    loop {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        if let Some(status) = run.nodes[node].status().await.ok().filter(holds) {
            return status;
        }
    }
}

/// A block's outcomes, from their brief form. Only the bench's own transfers have their whole ids.
async fn fetch_brief(run: &Run, client: &Client, height: Height) -> Option<BlockOutcomes> {
    let brief = client.brief_outcomes(height).await.ok()?;
    // Whatever the block holds was sent before now, and stays in flight until a block is entered.
    let record = run.record.lock();
    brief.expand(|start| record.id_in_flight(start))
}

/// A block's outcomes, even from a node of a release that has no brief form.
async fn fetch(run: &Run, client: Client, height: Height) -> Result<BlockOutcomes, Error> {
    match fetch_brief(run, &client, height).await {
        Some(block) => Ok(block),
        None => client.block_outcomes(height).await,
    }
}

/// Fetches a block's outcomes while it is being made final. Gives them if it was.
async fn fetch_early(run: &Run, node: usize, height: Height) -> Option<(usize, BlockOutcomes)> {
    let block = fetch_brief(run, &run.nodes[node].at(Level::Confirmed), height).await?;
    first_at(run.announced.subscribe(), height).await;
    (run.record.lock().finals.get(&height)?.block == block.block).then_some((node, block))
}

/// Enters the final blocks in order. It never returns.
async fn follow(run: Arc<Run>, confirmed: watch::Receiver<Highest>) {
    let (part, followers) = (run.scenario.part, Vec::from_iter(run.roster.of(Role::Follower)));
    let follower = followers.iter().cycle().nth(part.number as usize).filter(|_| !part.is_whole());
    let observer = run.scenario.load.observer.or(follower.copied());
    loop {
        let height = run.entered.borrow().next();
        let confirmer = first_at(confirmed.clone(), height).await;
        let failed = CancellationToken::new();
        let early = async {
            let _ends = failed.drop_guard_ref();
            let Some(observer) = observer else {
                return fetch_early(&run, confirmer, height).await;
            };
            loop {
                if let Some(early) = fetch_early(&run, observer, height).await {
                    return Some(early);
                }
                sleep(OBSERVER_PAUSE).await;
            }
        };
        let late = async {
            let first = first_at(run.announced.subscribe(), height).await;
            drop(timeout(observer.map_or(HEDGE, |_| REQUEST_TIMEOUT), failed.cancelled()).await);
            run.ask(first, |client| fetch(&run, client, height)).await
        };
        let (node, block) = tokio::select! {
            biased;
            Some(early) = early => early,
            late = late => late,
        };
        let (fetched, mut witnessed) = (run.now(), Vec::new());
        if let Some(witness) = &run.witness {
            let (_, raw) = run.ask(node, async |client| client.raw_block(height).await).await;
            witnessed = block_in_place(|| witness.read(&run, &raw, &block));
        }
        let mut record = run.record.lock();
        witnessed.into_iter().for_each(|(id, effect)| record.witness(id, effect));
        record.enter(node, &block, fetched);
        // Under the lock, so that whoever has seen the block in the record sees its height too.
        run.entered.send_replace(height);
    }
}
