//! What the node may claim to know, and holding every reply to that.
//!
//! A node that is *current* answers everything. One that has heard nothing for a few slots is *cut
//! off*: it shows what it has, marked as stale, but denies nothing and predicts nothing. In between,
//! having just started, woken or fallen behind, it expects to know more soon, and refuses.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use marrowgate_api::{Demand, ErrorCode, Health, Level, Problem, header};
use marrowgate_index::Snapshot;
use marrowgate_ledger::State;
use marrowgate_os::moment;
use marrowgate_replica::{Activity, AsOf, Hindrance, Moment, PassedOn, View, window_ms};
use marrowgate_types::{Height, Round, Timeline, Timestamp};
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;

use super::connections::OneShot;
use super::held::Hold;
use super::reply::{Refused, Reply};
use super::request::{At, Query};
use super::{Api, App};
use crate::NO_PLACE;

/// How long a request waits for the node to meet its demand.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_MS: u64 = 250;
/// With this many confirmed blocks not final, a doubt about the final state will not pass in a moment.
const UNFINAL_BLOCKS: u64 = 3;
pub(super) const AWAITS_WORD: &str = "the node may be behind: it awaits word of the latest blocks";
const REBUILDING: &str =
    "this producer is getting its share of history back, so replace no other producer's disk yet";
const LAGGING: &str = "this producer is slow to run blocks, so senders wait less at another node";
const DAMAGED: &str = "part of this node's state is damaged, and reads of it fail. It stops by itself \
    once the chain can do without it, and its next start fetches that part from any other node";

/// What the node knew when its view or its index last changed.
#[derive(Debug, Clone, Copy)]
pub(super) struct Freshness {
    window_ms: u64,
    /// How long after the block at `height` the next is overdue.
    overdue_ms: u64,
    activity: Activity,
    hindrance: Option<Hindrance>,
    lacks_place: bool,
    is_lagging: bool,
    is_damaged: bool,
    is_rebuilding: bool,
    /// Whether the index has a snapshot to answer from.
    serves: bool,
    timeline: Timeline,
    height: Height,
    final_height: Height,
    /// The rounds of those two blocks.
    round: Round,
    final_round: Round,
    /// Of the snapshot, which may be older than the view.
    as_of: AsOf,
    final_as_of: AsOf,
    /// Whether a read of the final state finds the node current in all but its finality.
    doubts_finality: bool,
    /// The time in the last confirmed block, and when this node confirmed it.
    block_time: Timestamp,
    confirmed_at: Moment,
    /// When a block last became final here, or none was waiting to.
    saved_at: Moment,
}

/// The usual window, and the rest of an old slot if the block time has just been shortened.
fn overdue_ms(state: &State) -> u64 {
    let slot_ms = state.next_slot_start().ms_since(state.time());
    window_ms(state.params()) + slot_ms.saturating_sub(state.params().block_time_ms)
}

impl Freshness {
    pub(super) fn at_start(view: &View) -> Self {
        Self {
            window_ms: window_ms(&view.epoch().params),
            overdue_ms: overdue_ms(&view.confirmed.state),
            activity: view.activity,
            hindrance: view.hindrance,
            lacks_place: view.lacks_place,
            is_lagging: view.is_lagging,
            is_damaged: view.is_damaged,
            is_rebuilding: view.history.is_rebuilding,
            serves: false,
            timeline: view.timeline,
            height: view.confirmed.block.height,
            final_height: view.finalized.block.height,
            round: view.confirmed.block.round,
            final_round: view.finalized.block.round,
            as_of: AsOf::Never,
            final_as_of: AsOf::Never,
            doubts_finality: false,
            block_time: view.confirmed.state.time(),
            saved_at: moment(),
            confirmed_at: moment(),
        }
    }

    /// The freshness for a read of the state at `level`.
    pub(super) fn at(self, level: Level) -> Self {
        match level {
            Level::Confirmed => self,
            Level::Final => {
                Self { as_of: self.final_as_of, doubts_finality: self.is_current(moment()), ..self }
            }
        }
    }

    pub(super) fn height_at(&self, level: Level) -> Height {
        if level == Level::Final { self.final_height } else { self.height }
    }

    pub(super) fn is_current(&self, now: Moment) -> bool {
        let is_fresh = self.as_of.age_ms(now).is_some_and(|age_ms| age_ms <= self.window_ms);
        self.serves && self.activity == Activity::Current && is_fresh
    }

    /// Whether it is current and sound and, if it is a producer, has its share of history.
    pub(super) fn is_ready(&self) -> bool {
        self.is_current(moment()) && !self.is_rebuilding && !self.is_damaged
    }

    /// Whether the snapshot has all that was confirmed by `then`.
    pub(super) fn knows_all_as_of(&self, then: Moment) -> bool {
        self.as_of.age_ms(then) == Some(0)
    }

    /// Whether a follower that was told of `passed_on` may show more at `level` than this node.
    fn trails(&self, passed_on: PassedOn, level: Level) -> bool {
        self.final_round < passed_on.finalized
            || level == Level::Confirmed && self.round < passed_on.confirmed
    }

    fn is_cut_off(&self) -> bool {
        self.serves && self.activity == Activity::CutOff
    }

    /// Whether it has all that can be known for now, though that is not current: it is cut off, or
    /// blocks go on while nobody in reach knows which is the last final one.
    fn shows_stale(&self) -> bool {
        let has_lost_finality = self.doubts_finality
            && !self.is_current(moment())
            && self.height.0 >= self.final_height.0 + UNFINAL_BLOCKS;
        self.is_cut_off() || has_lost_finality
    }

    pub(super) fn health(&self) -> Health {
        let now = moment();
        let age_ms = self
            .as_of
            .age_ms(now)
            .unwrap_or_else(|| marrowgate_os::now().ms_since(self.block_time));
        let (height, final_height) = (self.height, self.final_height);
        Health { height, final_height, age_ms, stale: !self.is_current(now) }
    }

    /// Why the node is not current, if it is not.
    pub(super) fn doubt(&self) -> Option<String> {
        let Health { height, age_ms, stale, .. } = self.health();
        let seconds = age_ms / 1_000;
        let doubt = stale.then(|| match self.activity {
            Activity::CutOff => format!(
                "the chain has stopped, or this node is cut off from it and behind: it is at block \
                 {height}, and has had no word from a majority of the producers for {seconds} s"
            ),
            Activity::Distrusting => {
                format!("the node is {}: its log says what to check", self.activity)
            }
            Activity::Connecting => {
                "the node has yet to hear how far the chain has come, and may be behind".into()
            }
            Activity::Current if self.doubts_finality => format!(
                "a block after {} may be final at a producer that is out of reach, and too few are \
                 connected to tell: only the confirmed state (`at=confirmed`) is known",
                self.final_height
            ),
            Activity::Current if self.serves => format!("the node is {seconds} s behind"),
            Activity::Current => "the node is indexing its blocks".into(),
            behind => format!("the node is behind, and is {behind}"),
        });
        doubt.map(|doubt| self.with_hindrance(doubt))
    }

    fn with_hindrance(&self, cause: String) -> String {
        if let Some(why) = crate::early_start(self.height, self.block_time, marrowgate_os::now()) {
            return format!("{cause}; {why}");
        }
        match self.hindrance {
            Some(hindrance) => format!("{cause}; {hindrance}"),
            None if self.lacks_place => format!("{cause}; {NO_PLACE}"),
            None => cause,
        }
    }

    /// Why a sender should go elsewhere, if they should.
    pub(super) fn ailment(&self) -> Option<String> {
        let still_ms = moment().ms_since(self.confirmed_at);
        let (height, seconds) = (self.height, still_ms / 1_000);
        let stopped = || format!("the chain has stopped: no block since {height}, {seconds} s ago");
        let is_overdue = still_ms > self.overdue_ms;
        self.doubt()
            .or_else(|| is_overdue.then(|| self.with_hindrance(stopped())))
            .or_else(|| self.is_damaged.then(|| DAMAGED.into()))
            .or_else(|| self.is_rebuilding.then(|| REBUILDING.into()))
            .or_else(|| self.is_lagging.then(|| LAGGING.into()))
    }

    /// Why nothing is being saved, if blocks go on while none has become final for a good while.
    pub(super) fn stall(&self) -> Option<String> {
        let (still_ms, last) = (moment().ms_since(self.saved_at), self.final_height);
        (self.height.0 >= last.0 + UNFINAL_BLOCKS && still_ms > 2 * self.window_ms).then(|| {
            self.with_hindrance(format!(
                "nothing is being saved: blocks are confirmed, but none has become final since \
                 block {last}, {} s ago. Too few producers are voting: see `marrowgate producers`",
                still_ms / 1_000
            ))
        })
    }

    /// Refuses unless the node is current.
    pub(super) fn require_current(&self) -> Reply<()> {
        self.doubt().map_or(Ok(()), |cause| Err(not_ready(&cause).into()))
    }

    /// Refuses unless the node meets the `demand` of a request that `came` at that time.
    pub(super) fn require(&self, demand: Demand, came: Moment) -> Reply<()> {
        if demand.max_age_ms.is_some() || !self.shows_stale() {
            self.require_current()?;
        }
        let cause = if self.height < demand.min_height {
            format!("the node is behind: at block {}, not {}", self.height, demand.min_height)
        } else if self.final_height < demand.min_final_height {
            let (ours, asked) = (self.final_height, demand.min_final_height);
            format!("the node is behind: its last final block is {ours}, not {asked}")
        } else if demand.max_age_ms.is_some_and(|most| self.as_of.age_ms(came) > Some(most)) {
            AWAITS_WORD.into()
        } else {
            return Ok(());
        };
        Err(not_ready(&cause).into())
    }
}

pub(super) fn not_ready(cause: &str) -> Problem {
    Problem::new(ErrorCode::NotReady, format!("{cause}. Try again, or use another node"))
        .retry_after_ms(RETRY_MS)
}

/// Keeps the node's standing level with its view and its index, for ever.
pub(super) async fn track<Never>(api: &Api) -> Never {
    let (mut views, mut latest) = (api.node.watch(), api.history.watch());
    // The oldest view that the index has yet to reach. Its freshness counts only from then.
    let mut awaited: Option<Arc<View>> = None;
    loop {
        let (view, snapshot) =
            (views.borrow_and_update().clone(), latest.borrow_and_update().clone());
        let mut freshness = *api.freshness.borrow();
        for view in awaited.take().into_iter().chain([view.clone()]) {
            if snapshot.as_ref().is_some_and(|snapshot| has_indexed(snapshot, &view)) {
                (freshness.as_of, freshness.final_as_of) = (view.as_of, view.final_as_of);
            } else if snapshot.is_some() {
                awaited.get_or_insert(view);
            }
        }
        let (confirmed, finalized) = match &snapshot {
            Some(snapshot) => (&snapshot.confirmed, &snapshot.finalized),
            None => (&view.confirmed, &view.finalized),
        };
        if confirmed.block.height != freshness.height {
            freshness.confirmed_at = moment();
        }
        if finalized.block.height != freshness.final_height
            || freshness.final_height == freshness.height
        {
            freshness.saved_at = moment();
        }
        api.freshness.send_replace(Freshness {
            window_ms: window_ms(&view.epoch().params),
            overdue_ms: overdue_ms(&confirmed.state),
            activity: view.activity,
            hindrance: view.hindrance,
            lacks_place: view.lacks_place,
            is_lagging: view.is_lagging,
            is_damaged: view.is_damaged,
            is_rebuilding: view.history.is_rebuilding,
            serves: snapshot.is_some(),
            timeline: view.timeline,
            height: confirmed.block.height,
            final_height: finalized.block.height,
            round: confirmed.block.round,
            final_round: finalized.block.round,
            block_time: confirmed.state.time(),
            ..freshness
        });
        drop((view, snapshot));
        tokio::select! {
            Ok(()) = views.changed() => {}
            Ok(()) = latest.changed() => {}
        }
    }
}

fn has_indexed(snapshot: &Snapshot, view: &View) -> bool {
    snapshot.confirmed.block.round >= view.confirmed.block.round
        && snapshot.finalized.block.round >= view.finalized.block.round
}

/// Wraps the routes that read the chain.
pub(super) async fn guard(
    api: App,
    Query(demand): Query<Demand>,
    Query(At { at }): Query<At>,
    Query(hold): Query<Hold>,
    request: Request,
    next: Next,
) -> Reply {
    let may_wait =
        request.method() == Method::GET && request.extensions().get::<OneShot>().is_none();
    hold.admit(&api, demand, may_wait).await?;
    // To call something not final is to describe the final state, so that must meet the demand too.
    let is_about_finality = at == Level::Final && demand.max_age_ms.is_some();
    let (came, mut finality) = (moment(), Ok(()));
    if is_about_finality {
        finality = api.freshness().at(Level::Final).require_current();
        if finality.is_ok() {
            finality = await_demand(&api, (demand, Level::Final), came).await.map(drop);
        }
    }
    let response = hold_to(&api, (demand, Level::Confirmed), came, || next.run(request)).await?;
    if response.extensions().get::<DeniesFinality>().is_some() {
        finality?;
    }
    Ok(response)
}

/// Wraps those that describe the final state, whatever level is asked for.
pub(super) async fn guard_final(
    api: App,
    Query(demand): Query<Demand>,
    request: Request,
    next: Next,
) -> Reply {
    hold_to(&api, (demand, Level::Final), moment(), || next.run(request)).await
}

/// Wraps those that describe the latest state of a level.
pub(super) async fn guard_state(
    api: App,
    Query(demand): Query<Demand>,
    Query(At { at }): Query<At>,
    request: Request,
    next: Next,
) -> Reply {
    hold_to(&api, (demand, at), moment(), || next.run(request)).await
}

/// Gives what `answer` does, once the node meets what was `asked` by a request that `came` at that time.
pub(super) async fn hold_to<F: Future<Output = Response>>(
    api: &Api,
    asked: (Demand, Level),
    came: Moment,
    answer: impl FnOnce() -> F,
) -> Reply {
    let (freshness, trails) = await_demand(api, asked, came).await?;
    // Judged now, since the answer may be held for longer than this freshness lasts.
    let ages =
        [freshness, freshness.at(Level::Final)].map(|it| (it, it.health(), it.shows_stale()));
    let mut response = answer().await;
    let denies_finality = response.extensions().get::<DeniesFinality>().is_some();
    let (freshness, health, shows_stale) = ages[usize::from(denies_finality)];
    label_age(Health { stale: health.stale || trails, ..health }, response.headers_mut());
    let is_stale = shows_stale || trails || (denies_finality && health.stale);
    if !is_stale {
        return Ok(response);
    }
    if response.status() == StatusCode::NOT_FOUND {
        freshness.require_current()?;
        if trails {
            return Err(not_ready("the node is behind: it is saving the latest blocks").into());
        }
    }
    mark_stale(response, health.age_ms).await
}

#[derive(Clone, Copy)]
struct DeniesFinality;

/// A reply that calls a confirmed block not final, if it `does`, is as old as the final state.
pub(super) fn denying_finality(does: bool, mut response: Response) -> Response {
    if does {
        response.extensions_mut().insert(DeniesFinality);
    }
    response
}

/// Waits a moment for a node that may soon meet `demand`. A request that names no age also waits for
/// the blocks that the node has passed on to its followers, and is told whether it still trails them.
async fn await_demand(
    api: &Api,
    (demand, level): (Demand, Level),
    came: Moment,
) -> Reply<(Freshness, bool)> {
    let passed_on = demand.max_age_ms.is_none().then(|| api.node.view().passed_on);
    let (deadline, mut watch) = (Instant::now() + PATIENCE, api.freshness.subscribe());
    loop {
        let freshness = watch.borrow_and_update().at(level);
        let trails = passed_on.is_some_and(|it| freshness.trails(it, level));
        let met = freshness.require(demand, came).map(|()| (freshness, trails));
        let is_settled = met.is_ok() && !trails || !freshness.serves || freshness.is_cut_off();
        if is_settled || !matches!(timeout_at(deadline, watch.changed()).await, Ok(Ok(()))) {
            return met;
        }
    }
}

/// Refuses unless the node meets `demand` within a moment.
pub(super) async fn meet(api: &Api, demand: Demand, came: Moment) -> Reply<()> {
    if demand == Demand::default() || api.freshness().require(demand, came).is_ok() {
        return Ok(());
    }
    Box::pin(await_demand(api, (demand, Level::Confirmed), came)).await.map(drop)
}

/// Adds `stale` and `age_ms` to a JSON object, for those who read no headers.
async fn mark_stale(response: Response, age_ms: u64) -> Reply {
    if response.headers().get(CONTENT_TYPE).is_none_or(|it| it != "application/json") {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let object = axum::body::to_bytes(body, usize::MAX).await.map_err(Refused::internal)?;
    parts.headers.remove(CONTENT_LENGTH);
    Ok(Response::from_parts(parts, Body::from(marked_stale(&object, age_ms))))
}

pub(super) fn marked_stale(object: &[u8], age_ms: u64) -> Vec<u8> {
    [format!(r#"{{"stale":true,"age_ms":{age_ms},"#).as_bytes(), &object[1..]].concat()
}

/// Says in a reply's headers what it rests on. The heights are from after it was made, and a read's
/// age is from before, so that neither flatters it.
pub(super) fn label(api: &Api, headers: &mut HeaderMap) {
    headers.reserve(6);
    let freshness = api.freshness();
    let health = freshness.health();
    let timeline = match freshness.timeline {
        Timeline::FIRST => HeaderValue::from_static("first"),
        later => later.to_string().try_into().expect("hexadecimal fits a header"),
    };
    headers.insert(const { HeaderName::from_static(header::TIMELINE) }, timeline);
    let heights = |it: Arc<Snapshot>| (it.height(Level::Confirmed), it.height(Level::Final));
    let (height, final_height) =
        api.history.latest().map_or((health.height, health.final_height), heights);
    headers.insert(const { HeaderName::from_static(header::CHAIN) }, api.chain_header.clone());
    headers.insert(const { HeaderName::from_static(header::HEIGHT) }, height.0.into());
    headers.insert(const { HeaderName::from_static(header::FINAL_HEIGHT) }, final_height.0.into());
    if !headers.contains_key(const { HeaderName::from_static(header::AGE_MS) }) {
        label_age(health, headers);
    }
}

fn label_age(Health { age_ms, stale, .. }: Health, headers: &mut HeaderMap) {
    headers.insert(const { HeaderName::from_static(header::AGE_MS) }, age_ms.into());
    if stale {
        headers.insert(
            const { HeaderName::from_static(header::STALE) },
            HeaderValue::from_static("true"),
        );
    }
}

/// Says once for all the routes that read the chain what [`guard`] adds to them.
pub(super) fn document(mut reads: OpenApiRouter<Arc<Api>>) -> OpenApiRouter<Arc<Api>> {
    for item in reads.get_openapi_mut().paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post].into_iter().flatten() {
            let demands = Demand::into_params(|| None).into_iter().map(Into::into);
            operation.parameters.get_or_insert_default().extend(demands);
        }
    }
    reads
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_final_state_that_stays_in_doubt_is_stale_for_a_read_that_demands_no_age() {
        let freshness = Freshness {
            window_ms: 600_000,
            overdue_ms: 600_000,
            activity: Activity::Current,
            hindrance: None,
            lacks_place: false,
            is_lagging: false,
            is_damaged: false,
            is_rebuilding: false,
            serves: true,
            timeline: Timeline::FIRST,
            height: Height(20),
            final_height: Height(10),
            round: Round(20),
            final_round: Round(10),
            as_of: AsOf::Time(moment()),
            final_as_of: AsOf::Never,
            doubts_finality: false,
            block_time: marrowgate_os::now(),
            saved_at: moment(),
            confirmed_at: moment(),
        };
        let (plain, doubted) = (Demand::default(), freshness.at(Level::Final));
        assert!(doubted.require(plain, moment()).is_ok() && doubted.health().stale);
        assert!(doubted.require(Demand { max_age_ms: Some(u64::MAX), ..plain }, moment()).is_err());
        assert!(Freshness { height: Height(11), ..doubted }.require(plain, moment()).is_err());
        assert!(!freshness.at(Level::Confirmed).shows_stale());

        let lagging = Freshness { is_lagging: true, ..freshness };
        assert!(lagging.ailment().is_some() && lagging.require(plain, moment()).is_ok());

        let stalled = Freshness { saved_at: Moment(moment().0 - 1_300_000), ..freshness };
        assert!(freshness.stall().is_none() && stalled.ailment().is_none());
        assert!(stalled.stall().is_some_and(|it| it.contains("since block 10, 1300 s ago")));
        assert!(Freshness { height: Height(11), ..stalled }.stall().is_none());
    }
}
