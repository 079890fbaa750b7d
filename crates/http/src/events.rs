//! The stream of blocks and outcomes, as server-sent events.
//!
//! A stream is only a position in the chain. Each event is fetched when the client is ready for it,
//! so a slow client falls behind without holding memory, and any stream resumes from an event's
//! id. That names its block, so a client that has read blocks which a restart has discarded is refused.
//! So is one that gives a bare height, if a restart may have discarded a block of that height.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use marrowgate_api::limits::{BEAT_MS, HEARTBEAT_SECONDS, STREAM_ADDRESSES};
use marrowgate_api::{Beat, BlockSummary, Event, EventId, Level};
use marrowgate_index::{Latest, Snapshot};
use marrowgate_replica::Lap;
use marrowgate_types::{Address, Height, Timeline};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use utoipa::{IntoParams, ToSchema};

use super::connections::{OneShot, crowded};
use super::feed::{Feed, Piece, message};
use super::reply::{Refused, Reply};
use super::request::Query;
use super::retry::{Fetching, Retries};
use super::{Api, App, blocks, changes};

/// A stream that has had nothing to tell for this long ends unless its node is current, since a
/// balancer may then choose a better.
const QUIET: Duration = Duration::from_secs(4);
const LAST_EVENT_ID: &str = "last-event-id";

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Only {
    Blocks,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Selection {
    /// The last final height that the client has. By default, the latest.
    #[param(value_type = Option<u64>)]
    after: Option<Height>,
    /// The timeline on which the client read that height. By default, `first`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    timeline: Timeline,
    /// The id of the last `final` event that the client has. It overrides `after`, and the
    /// `Last-Event-ID` header overrides both.
    resume: Option<String>,
    /// `blocks` leaves the outcomes out.
    #[param(inline)]
    only: Option<Only>,
    /// Addresses, with commas between. Only the outcomes of what one of them sent, was sent or was
    /// called for are listed, and those of calls that may have paid one of them.
    address: Option<String>,
    /// Adds an event of the type `beat`, with the fields of `Health`, four times a second.
    #[serde(default)]
    beat: bool,
}

/// Which outcomes a stream lists.
enum Filter {
    None,
    All { _reader: Arc<()> },
    Of(Arc<[Address]>),
}

impl Selection {
    fn filter(&self, feed: &Feed) -> Reply<Filter> {
        let (None, Some(list)) = (&self.only, &self.address) else {
            return Ok(if self.only.is_some() {
                Filter::None
            } else {
                Filter::All { _reader: feed.reader() }
            });
        };
        Refused::unless_within(list.split(',').count(), STREAM_ADDRESSES, "addresses")?;
        let addresses: Result<_, _> = list.split(',').map(str::parse::<Address>).collect();
        addresses.map(Filter::Of).map_err(Refused::bad_request)
    }
}

/// A stream of confirmed blocks, final blocks and their outcomes.
#[utoipa::path(get, path = "/v1/events", params(Selection),
    responses((status = OK, body = Event, content_type = "text/event-stream")))]
pub(super) async fn events(
    api: App,
    one_shot: Option<Extension<OneShot>>,
    headers: HeaderMap,
    Query(query): Query<Selection>,
) -> Reply {
    if one_shot.is_some() {
        return Err(crowded("fill of streams and other connections").into());
    }
    let header = headers.get(LAST_EVENT_ID).map(|id| id.to_str().unwrap_or_default());
    let resumed = header.or(query.resume.as_deref()).map(str::parse::<EventId>);
    let resumed = resumed.transpose().map_err(Refused::bad_request)?;
    let snapshot = api.snapshot()?;
    let resumed = resumed.or(query.after.map(EventId::from));
    let after = resumed.map_or(snapshot.height(Level::Final), |it| it.height);
    let mut position = Position {
        latest: api.history.watch(),
        api: api.0.clone(),
        filter: query.filter(&api.feed)?,
        unchecked: resumed,
        timeline: query.timeline,
        sent_final: after,
        sent_records: Some(0),
        sent_confirmed: None,
    };
    // Whatever would end the stream before its first event is a refusal that the client can read.
    let first = position.due(snapshot).await?;
    let rest = stream::unfold(position, |mut position| async move {
        Some((position.next().await.ok()?, position))
    });
    // `None` ends the stream, which the signs of life would otherwise keep open.
    let events = stream::iter(first).chain(rest).map(Some).chain(stream::iter([None]));
    let stopping = api.stop.clone().cancelled_owned();
    let all = stream::select(signs_of_life(api.0, query.beat).map(Some), events);
    let all = all.take_until(stopping).scan((), |(), text| std::future::ready(text));
    // Without the last of these, nginx holds events back until its buffer is full.
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache")];
    let body = Body::from_stream(all.map(Ok::<_, Infallible>));
    Ok((headers, [("x-accel-buffering", "no")], body).into_response())
}

/// Wraps the stream's route. A browser gives a stream up for good at any status but 200. So one that
/// opens or resumes while the node is not ready, or is full, gets a stream that ends at once, and comes again.
pub(super) async fn keep_resuming(request: Request, next: Next) -> Response {
    // An `EventSource` sends these two, and no id until it has had a final block.
    let headers = request.headers();
    let has = |name, value: &str| headers.get(name).is_some_and(|it| it == value);
    let is_browser = has(ACCEPT, "text/event-stream") && has(CACHE_CONTROL, "no-cache");
    let resumes = is_browser || headers.contains_key(LAST_EVENT_ID);
    let response = next.run(request).await;
    match response.status() {
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS
            if resumes && response.extensions().get::<Fetching>().is_none() =>
        {
            ([(CONTENT_TYPE, "text/event-stream")], ": try again\nretry: 1000\n\n").into_response()
        }
        _ => response,
    }
}

/// Beats, or else comments, which keep a proxy from closing the connection.
fn signs_of_life(api: Arc<Api>, beat: bool) -> impl stream::Stream<Item = Bytes> {
    let gap = Duration::from_millis(if beat { BEAT_MS } else { HEARTBEAT_SECONDS * 1_000 });
    let mut timer = interval_at(Instant::now() + if beat { Duration::ZERO } else { gap }, gap);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream::poll_fn(move |context| {
        timer.poll_tick(context).map(|_| match beat {
            true => Some(message(&Beat::Beat(api.freshness().health()), None)),
            false => Some(Bytes::from_static(b":\n\n")),
        })
    })
}

struct Position {
    api: Arc<Api>,
    latest: watch::Receiver<Latest>,
    filter: Filter,
    /// The id that the client has resumed from, until this node has seen its block to be final.
    unchecked: Option<EventId>,
    /// That id's timeline, if it is a bare height.
    timeline: Timeline,
    sent_final: Height,
    /// How far the next final block's outcomes have been sent, or `None` if all have.
    sent_records: Option<usize>,
    sent_confirmed: Option<BlockSummary>,
}

impl Position {
    async fn next(&mut self) -> Reply<Bytes> {
        let mut patience = None;
        let mut looks = interval_at(Instant::now() + QUIET, QUIET);
        loop {
            let snapshot =
                self.latest.borrow_and_update().clone().ok_or_else(Refused::not_ready)?;
            match self.due(snapshot).await {
                Ok(Some(text)) => return Ok(text),
                Ok(None) => tokio::select! {
                    changed = self.latest.changed() => changed.map_err(|_| Refused::not_ready())?,
                    _ = looks.tick() => self.api.freshness().require_current()?,
                },
                Err(Refused::Fetching(height)) => {
                    patience.get_or_insert_with(Retries::begin).pause(&self.api, height).await?;
                }
                Err(refused) => return Err(refused),
            }
        }
    }

    async fn due(&mut self, snapshot: Arc<Snapshot>) -> Reply<Option<Bytes>> {
        self.check_resumed(&snapshot).await?;
        if self.sent_final >= snapshot.height(Level::Final) {
            let block = self.next_confirmed(&snapshot);
            return Ok(block.map(|block| message(&Event::Confirmed(block), None)));
        }
        let (api, height) = (&self.api, self.sent_final.next());
        if let Some(start) = self.sent_records {
            let piece = match &self.filter {
                Filter::None => None,
                Filter::All { .. } => Some(api.feed.piece(api, &snapshot, height, start).await?),
                Filter::Of(these) => {
                    api.feed.piece_for(api, &snapshot, height, start, these).await?
                }
            };
            if let Some(Piece { text, next }) = piece {
                self.sent_records = next;
                return Ok(Some(text));
            }
        }
        let block = final_block(api, snapshot, height).await?;
        if api.feed.announced.fetch_max(height.0, Ordering::Relaxed) < height.0 {
            api.node.timed(Lap::Announced(height));
        }
        (self.sent_final, self.sent_records) = (height, Some(0));
        Ok(Some(message(&Event::Final(block), Some(block.into()))))
    }

    /// Refuses a client whose last block is not this chain's.
    async fn check_resumed(&mut self, snapshot: &Arc<Snapshot>) -> Reply<()> {
        let Some(id) = self.unchecked else { return Ok(()) };
        let height = id.height.min(snapshot.height(Level::Final));
        if !id.names_block() {
            self.check_timeline(snapshot, id.height)?;
        } else if height > Height::ZERO
            && id.conflicts_with(final_block(&self.api, snapshot.clone(), height).await?)
        {
            return Err(Refused::bad_request(format!(
                "block {} of that event is not in this chain, which has gone back to an earlier \
                 block. Read the stream anew from an earlier height, and compare it with what you \
                 have booked",
                id.height
            )));
        }
        self.unchecked = Some(id).filter(|_| height < id.height);
        Ok(())
    }

    /// Refuses a height of the client's timeline at which this chain may have another block.
    fn check_timeline(&self, snapshot: &Snapshot, height: Height) -> Reply<()> {
        const REMEDY: &str = "and compare it with what you have booked. From then on, resume with an \
            event's id, or give the header Marrowgate-Timeline of the height's reply as `timeline`";
        if self.timeline == self.api.node.view().timeline {
            return Ok(());
        }
        let restarts = changes::restarts(&snapshot.confirmed.state)?;
        let theirs = restarts.iter().position(|it| it.timeline() == self.timeline);
        if theirs.is_none() && !self.timeline.is_first() {
            self.api.freshness().require_current()?;
            return Err(Refused::bad_request(format!(
                "this chain does not come from that timeline. Read the stream anew from an earlier \
                 height, {REMEDY}"
            )));
        }
        let losses =
            restarts[theirs.map_or(0, |at| at + 1)..].iter().filter(|it| it.declares_loss());
        match losses.map(|it| it.base.height).min() {
            Some(base) if base < height => Err(Refused::bad_request(format!(
                "a restart may have discarded the blocks after {base}, so block {height} may not be \
                 the one that you have. Read the stream anew with `after={base}`, {REMEDY}"
            ))),
            _ => Ok(()),
        }
    }

    /// After a fork switch it starts again above the final block.
    fn next_confirmed(&mut self, snapshot: &Snapshot) -> Option<BlockSummary> {
        let still_confirmed =
            self.sent_confirmed.filter(|&sent| snapshot.recent(sent.height) == Some(sent));
        let after =
            still_confirmed.map_or(self.sent_final, |sent| sent.height.max(self.sent_final));
        let block = snapshot.recent(Height(after.0.checked_add(1)?))?;
        self.sent_confirmed = Some(block);
        Some(block)
    }
}

async fn final_block(
    api: &Arc<Api>,
    snapshot: Arc<Snapshot>,
    height: Height,
) -> Reply<BlockSummary> {
    if let Some(block) = snapshot.recent(height) {
        return Ok(block);
    }
    let read = move |api: &Api, snapshot: &Snapshot| blocks::old(api, snapshot, height);
    api.read_block(snapshot, height, read).await
}
