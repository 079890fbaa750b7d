//! Following the chain through a node's event stream.
//!
//! Every final height comes once and in order, however often the connection breaks or the client
//! moves: the stream resumes after the last one, and holds a block's outcomes back until they are
//! complete. If the chain has since discarded that last block, the stream gives an error instead.

use std::collections::VecDeque;
use std::time::Duration;

use eventsource_stream::Eventsource;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use marrowgate_api::{Beat, BlockSummary, ErrorCode, Event, EventId, Level, Problem, header};
use marrowgate_types::{Address, Height, Timeline};
use reqwest::Response;
use reqwest::header::HeaderValue;
use tokio::time::{sleep, timeout};

use crate::client::Backoff;
use crate::nodes::{Fitness, Vigil};
use crate::{Client, Error, Result};

/// A connection that misses this many seconds of beats counts as broken.
const SILENCE: Duration = Duration::from_secs(4);
const OPENING: Duration = Duration::from_secs(15);

/// A node's events, across reconnections.
pub struct Events(BoxStream<'static, Result<Event>>);

impl Events {
    /// The next event. Dropping the future loses none. After an error, the next call tries again.
    /// It is an error too if no node has been current for the client's patience.
    pub async fn next(&mut self) -> Result<Event> {
        self.0.next().await.expect("the stream never ends")
    }
}

/// Where a stream begins: after a block, after a height of a timeline, or after a bare height. That counts
/// as one of the first timeline, and so is refused if a restart may have discarded its block.
#[derive(Debug, Clone, Copy)]
pub struct After(Timeline, EventId);

impl From<BlockSummary> for After {
    fn from(block: BlockSummary) -> Self {
        Self(Timeline::FIRST, block.into())
    }
}

impl From<(Timeline, Height)> for After {
    fn from((timeline, height): (Timeline, Height)) -> Self {
        Self(timeline, height.into())
    }
}

impl From<Height> for After {
    fn from(height: Height) -> Self {
        (Timeline::FIRST, height).into()
    }
}

impl Client {
    /// The confirmed and final blocks above `after`. Keep the [status](Self::status)'s `timeline` with a height.
    pub fn block_events(&self, after: impl Into<After>) -> Events {
        self.follow(after.into(), "&only=blocks".into())
    }

    /// The same, with the outcomes of each final block ahead of it.
    pub fn events(&self, after: impl Into<After>) -> Events {
        self.follow(after.into(), String::new())
    }

    /// The same, with only the outcomes of what `addresses` sent, were sent or were called for, and
    /// of the calls that may have paid them.
    pub fn events_of(&self, addresses: &[Address], after: impl Into<After>) -> Events {
        let addresses: Vec<_> = addresses.iter().map(Address::to_string).collect();
        self.follow(after.into(), format!("&address={}", addresses.join(",")))
    }

    fn follow(&self, After(timeline, after): After, filter: String) -> Events {
        let filter =
            if timeline.is_first() { filter } else { format!("{filter}&timeline={timeline}") };
        let (client, held, due) = (self.clone(), Vec::new(), VecDeque::new());
        let backoff = self.backoff();
        let follower = Follower { client, filter, after, connection: None, held, due, backoff };
        let events = stream::unfold(follower, |mut follower| async move {
            Some((follower.next().await, follower))
        });
        Events(events.boxed())
    }
}

struct Follower {
    client: Client,
    filter: String,
    /// The last final block that was received.
    after: EventId,
    connection: Option<Connection>,
    /// Outcomes whose block's final event has not come yet.
    held: Vec<Event>,
    due: VecDeque<Event>,
    /// It outlasts an event, since a cut-off node repeats its last confirmed block on each connection.
    backoff: Backoff,
}

struct Connection {
    node: usize,
    timeline: Option<HeaderValue>,
    /// Whether its last beat, if any, said that the node is not current. Such a node soon ends its stream.
    is_stale: Option<bool>,
    /// The text of each event.
    messages: BoxStream<'static, String>,
    _vigil: Vigil,
}

impl Follower {
    async fn next(&mut self) -> Result<Event> {
        loop {
            if let Some(event) = self.due.pop_front() {
                return Ok(event);
            }
            match self.receive().await {
                Ok(()) if self.may_be_stale() && !self.client.allow_stale => {}
                Ok(()) => self.backoff = self.client.backoff(),
                Err(error) => {
                    let pause = self.backoff.after(error);
                    sleep(pause.inspect_err(|_| self.backoff = self.client.backoff())?).await;
                }
            }
        }
    }

    fn may_be_stale(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_stale != Some(false))
    }

    async fn connect(&mut self) -> Result<Connection> {
        let (client, id, filter) = (&self.client, self.after, &self.filter);
        // A node of 0.5.0 reads only `after`.
        let route = &format!("/v1/events?after={}&resume={id}&beat=true{filter}", id.height);
        let open = |node: usize| async move {
            let request = client.nodes.http.get(client.nodes.endpoints[node].join(route));
            let response = timeout(OPENING, client.open(node, request)).await;
            let response = response.map_err(|_| stalled(client, node))??;
            let fitness = Fitness::of(response.headers());
            let timeline = response.headers().get(header::TIMELINE).cloned();
            let (messages, _vigil) = (messages(response), client.nodes.vigil());
            Ok((Connection { node, timeline, is_stale: None, messages, _vigil }, fitness))
        };
        client.at_fit_node(open).await.result
    }

    /// Takes in one message. The connection is kept only if nothing is wrong with it.
    async fn receive(&mut self) -> Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                self.held.clear();
                self.connect().await?
            }
        };
        let text = tokio::select! {
            text = connection.messages.next() => text,
            () = self.client.nodes.left(connection.node) => return Ok(()),
        };
        let Some(text) = text else {
            let is_stale = connection.is_stale == Some(true);
            if is_stale && self.client.allow_stale {
                return Ok(());
            } else if is_stale {
                let cause = "the chain has stopped, or the node is cut off from it and behind";
                return Err(Problem::new(ErrorCode::NotReady, cause).into());
            }
            let has_left = self.client.nodes.reconsider(connection.node, Fitness::Silent).await;
            return if has_left { Ok(()) } else { Err(stalled(&self.client, connection.node)) };
        };
        if text.starts_with(r#"{"type":"beat""#) {
            let Beat::Beat(health) = self.client.decode_json(text.as_bytes())?;
            self.connection = Some(Connection { is_stale: Some(health.stale), ..connection });
            return Ok(());
        }
        let (seen, timeline) = (&self.client.nodes.seen, connection.timeline.as_ref());
        match self.client.decode_json(text.as_bytes())? {
            event @ Event::Outcomes(_) => self.held.push(event),
            event @ Event::Confirmed(block) => {
                seen.note_block(timeline, Level::Confirmed, block.height);
                self.due.push_back(event);
            }
            event @ Event::Final(block) => {
                seen.note_block(timeline, Level::Final, block.height);
                (self.after, self.backoff) = (block.into(), self.client.backoff());
                self.due.extend(self.held.drain(..).chain([event]));
            }
        }
        self.connection = Some(connection);
        Ok(())
    }
}

/// It simply ends whatever goes wrong, since the remedy is always to reconnect.
fn messages(response: Response) -> BoxStream<'static, String> {
    let chunks = stream::unfold(response, |mut response| async move {
        let chunk = timeout(SILENCE, response.chunk()).await.ok()?.ok()??;
        Some((Ok::<_, Error>(chunk), response))
    });
    let data = |(): &mut (), message: Result<eventsource_stream::Event, _>| {
        std::future::ready(message.ok().map(|message| message.data))
    };
    chunks.eventsource().scan((), data).boxed()
}

fn stalled(client: &Client, node: usize) -> Error {
    client.silent(node, "its events stopped")
}
