//! The clients through which the load enters, which are the ones that users have.
//!
//! Each stands for all the senders who use one node, and knows a few others to fall back on. It has
//! its own stream of events, so a sender's wait includes noticing a failed node and leaving it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use marrowgate_client::Client;
use marrowgate_client::api::Event;
use marrowgate_client::api::Level;
use marrowgate_types::Height;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::Load;
use super::run::{RETRY_PAUSE, Run};

/// Unless the scenario names them, the load enters through at most this many nodes.
const MAX_ENTRANCES: usize = 256;
/// How often senders who have left their node try it again, as those who come later would.
const RETURN_GAP: Duration = Duration::from_secs(5);
/// The requests that all senders have open at once. Each takes a port and an open file, and so does
/// each connection that is left idle when senders move.
const MAX_REQUESTS: usize = 8_192;
/// Those to any one node, unless it is to be overwhelmed by connections and not by their load.
const MAX_REQUESTS_TO_A_NODE: usize = 2_048;

/// The senders who use one node.
pub(super) struct Senders {
    /// It makes one try at a time, so that the bench sees each refusal.
    pub(super) client: Client,
    /// The nodes that the client was given, its own first.
    pub(super) nodes: Vec<usize>,
    /// A permit for each open request. A sender who waits for one is late, and that is in its wait.
    pub(super) requests: Semaphore,
}

impl Senders {
    /// Those of each node through which `load` enters.
    pub(super) fn all(load: &Load, urls: &[String]) -> anyhow::Result<Vec<Self>> {
        let count = urls.len();
        ensure!(
            load.through.iter().chain(&load.observer).all(|&node| node < count),
            "`through` or `observer` names a node that does not exist: they are numbered from 0, below {count}"
        );
        let spaced = |first: usize, most: usize| {
            let taken = most.min(count);
            (0..taken).map(move |place| (first + place * count / taken) % count)
        };
        let entrances: Vec<_> = match &load.through[..] {
            [] => spaced(0, MAX_ENTRANCES).collect(),
            named => named.to_vec(),
        };
        let requests = (MAX_REQUESTS / entrances.len().max(1)).clamp(1, MAX_REQUESTS_TO_A_NODE);
        let of = |node| {
            let nodes: Vec<_> = spaced(node, load.fallbacks.saturating_add(1)).collect();
            let urls: Vec<_> = nodes.iter().map(|&node| urls[node].as_str()).collect();
            let client = Client::new(&urls.join(","))?.with_patience(Duration::ZERO);
            Ok(Self { client, nodes, requests: Semaphore::new(requests) })
        };
        entrances.into_iter().map(of).collect()
    }
}

/// Asks for a status, as `Client::send_all` does when it hears of a block. One stands for all senders'.
async fn look(run: Arc<Run>, senders: usize, height: Height) {
    let id = run.record.lock().last_sent[senders];
    while run.senders[senders].client.at(Level::Confirmed).transaction(id).await.is_err() {
        if run.load_over.run_until_cancelled(sleep(RETRY_PAUSE)).await.is_none() {
            break;
        }
    }
    run.record.lock().told[senders].entry(height).or_insert(run.now());
}

/// Notes when these senders hear that each block above `after` is final. It never returns.
pub(super) async fn listen(run: Arc<Run>, senders: usize, mut after: Height) {
    let client = &run.senders[senders].client;
    let hear = async {
        let mut events = client.allow_stale().block_events((run.timeline, after));
        loop {
            match events.next().await {
                Ok(Event::Final(block)) => after = block.height,
                Ok(_) => continue,
                Err(_) => {
                    sleep(RETRY_PAUSE).await;
                    // A node that has fetched the state has no events from before it.
                    let Ok(status) = client.status().await else { continue };
                    after = after.max(Height(status.first_height.0.saturating_sub(1)));
                    events = client.allow_stale().block_events((run.timeline, after));
                }
            }
            run.record.lock().heard[senders].entry(after).or_insert(run.now());
            tokio::spawn(look(run.clone(), senders, after));
        }
    };
    let come_back = async {
        loop {
            sleep(RETURN_GAP).await;
            client.return_to_first().await;
        }
    };
    tokio::join!(hear, come_back);
}
