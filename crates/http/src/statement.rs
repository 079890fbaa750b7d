//! An account's history and a contract's events, from an archive's index by account.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_api::limits::PAGE_ENTRIES;
use marrowgate_api::{
    AccountHistory, Bytes, ContractEvents, ErrorCode, LandedEvent, Level, schema,
};
use marrowgate_index::{
    Cursor, CursorError, EntryPosition, EventQuery, Holding, IndexError, ListedEvent, Position,
    Side, Statements,
};
use marrowgate_types::{Address, Height, Timestamp};
use serde::Deserialize;
use utoipa::IntoParams;

use super::describe::{Interfaces, Values};
use super::reply::{Refused, Reply, json};
use super::request::{Path, Query};
use super::{Api, App, contracts, freshness};

const USUAL_LIMIT: usize = 100;
/// How long a request waits for the index to reach the final block.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Page {
    /// The `cursor` of the last page. Without it, the history starts at the genesis.
    cursor: Option<String>,
    /// Without a `cursor`, start at the first block of this time or later, in milliseconds since 1970.
    from_time: Option<u64>,
    /// Give the latest entries before this cursor instead, or the latest of all for `now`. The reply's
    /// `earlier` leads to those before them.
    before: Option<String>,
    /// The most transactions on the page: 100 unless given, and 1,000 at most.
    limit: Option<usize>,
}

/// All that has changed an account's final balance, in pages. Only an archive node has it.
#[utoipa::path(get, path = "/v1/accounts/{address}/history",
    params(("address" = schema::Address, Path), Page), responses((status = OK, body = AccountHistory)))]
pub(super) async fn history(
    api: App,
    Path(address): Path<Address>,
    Query(page): Query<Page>,
) -> Reply {
    history_of(api, address.into(), page).await
}

pub(super) async fn history_of(api: App, holding: Holding, page: Page) -> Reply {
    let (Page { cursor, from_time, before, limit }, address) = (page, holding.address);
    let limit = checked(limit)?;
    if [cursor.is_some(), from_time.is_some(), before.is_some()]
        .into_iter()
        .filter(|&it| it)
        .count()
        > 1
    {
        return Err(Refused::bad_request("give only one of `cursor`, `from_time` and `before`"));
    }
    let (cursor, is_latest) = (parsed(cursor)?, before.is_some());
    let before = before.filter(|it| it != "now").map(|it| it.parse()).transpose();
    let before = before.map_err(|_| Refused::bad_request("`before` must be a cursor, or `now`"))?;
    let statements = final_index(&api).await?;
    api.read_in(&api.lanes.old_blocks, api.snapshot()?, move |api, _| {
        let start = position(api, &statements, cursor)?;
        let end = before.map_or(Ok(EntryPosition::END), |it| position(api, &statements, it))?;
        let read = || {
            let side = match from_time {
                Some(time) => Side::From(statements.position_at(Timestamp(time))?),
                None if is_latest => Side::Before(end),
                None => Side::From(start),
            };
            let page = statements.page(api.node.blocks(), holding, side, limit)?;
            let text = |position| statements.cursor(position).map(|it| it.to_string());
            let (cursor, earlier) = (text(page.next)?, page.earlier.map(text).transpose()?);
            let (height, entries, more) = (statements.height, page.entries, page.more);
            Ok(json(&AccountHistory { height, address, entries, cursor, more, earlier }))
        };
        read().map_err(|error| refusal(api, error))
    })
    .await
}

fn parsed<P: Position + Default>(cursor: Option<String>) -> Reply<Cursor<P>> {
    let cursor = cursor.map_or(Ok(Cursor::default()), |it| it.parse());
    cursor.map_err(|_| Refused::bad_request("`cursor` must be that of a page"))
}

fn position<P: Position>(api: &Api, statements: &Statements, cursor: Cursor<P>) -> Reply<P> {
    const REMEDY: &str = "read again without a cursor, and compare that with what you have kept";
    statements.position(cursor).map_err(|error| match error {
        CursorError::Ahead(height) => freshness::not_ready(&format!(
            "the cursor is of block {height}, and this node's list ends at {}. If the chain has \
             been restored from a backup, {REMEDY}. If not, the node is behind",
            statements.height
        ))
        .into(),
        CursorError::Undone(height) => Refused::bad_request(format!(
            "the cursor is of a block {height} that this chain does not have, as after a restore \
             from a backup. What was read up to it may be undone: {REMEDY}"
        )),
        CursorError::Unnamed => Refused::bad_request(format!(
            "the cursor is of release 0.4.0 or earlier, and names no block. This archive is new or \
             has been restored, so it cannot tell what the cursor has read: use it once at an archive \
             that was only upgraded, or {REMEDY}"
        )),
        CursorError::Unknown(height) => Refused::new(
            ErrorCode::HistoryUnavailable,
            format!(
                "the cursor is of block {height}, which this archive never indexed: ask another"
            ),
        ),
        CursorError::Index(error) => refusal(api, error),
    })
}

/// The index, once it has reached the final block.
async fn final_index(api: &Api) -> Reply<Arc<Statements>> {
    if !api.node.blocks().store.is_archive() {
        let message = "this node has no index by account: ask one that has `chain.archive = true`";
        return Err(Refused::new(ErrorCode::HistoryUnavailable, message));
    }
    let target = api.snapshot()?.height(Level::Final);
    let statements = api.accounts.reaching(target, PATIENCE).await.map_err(|height| {
        freshness::not_ready(&format!("{} {height} of {target}", marrowgate_api::INDEX_LAGS))
    })?;
    Ok(statements)
}

fn refusal(api: &Api, error: IndexError) -> Refused {
    if !error.is_damage() {
        return error.into();
    }
    api.accounts.rebuild();
    let cause = "the index by account is damaged, and is made again if the archive has every block";
    freshness::not_ready(cause).into()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EventPage {
    /// Only the events of this name.
    name: Option<String>,
    /// Only those from this height on.
    from: Option<u64>,
    /// Only those up to this height.
    to: Option<u64>,
    /// The `cursor` of the last page, whose other parameters must be given again.
    cursor: Option<String>,
    /// The most events on the page: 100 unless given, and 1,000 at most.
    limit: Option<usize>,
}

/// A contract's final events, oldest first, in pages. Only an archive node has them.
#[utoipa::path(get, path = "/v1/contracts/{address}/events", operation_id = "contract_events",
    params(("address" = schema::Address, Path), EventPage), responses((status = OK, body = ContractEvents)))]
pub(super) async fn events(
    api: App,
    Path(contract): Path<Address>,
    Query(EventPage { name, from, to, cursor, limit }): Query<EventPage>,
) -> Reply {
    let limit = checked(limit)?;
    let cursor = parsed(cursor)?;
    let heights = (Height(from.unwrap_or(0)), Height(to.unwrap_or(u64::MAX)));
    let statements = final_index(&api).await?;
    api.read_in(&api.lanes.old_blocks, api.snapshot()?, move |api, snapshot| {
        let state = &snapshot.confirmed.state;
        contracts::existing(state, contract)?;
        let position = position(api, &statements, cursor)?;
        let query = EventQuery { contract, name, heights, position, limit };
        let (listed, mut next, mut more) =
            statements.events(&query).map_err(|it| refusal(api, it))?;
        let (mut values, mut interfaces) =
            (Values::of_large(None, api.lanes.json_memory.share()), Interfaces::default());
        let mut events = Vec::new();
        'page: for call in listed.chunk_by(|a, b| a.transaction == b.transaction) {
            let interface =
                interfaces.of(snapshot.module_of(contract, call[0].transaction, call[0].height)?);
            for &ListedEvent { height, transaction, number, ref event, position } in call {
                let (value, name, data) = (
                    values.event(interface, event)?,
                    event.name.clone(),
                    Bytes(event.data.clone()),
                );
                if values.is_full() && !events.is_empty() {
                    (next, more) = (position, true);
                    break 'page;
                }
                events.push(LandedEvent { height, transaction, number, name, data, value });
            }
        }
        let cursor = statements.cursor(next).map_err(|it| refusal(api, it))?;
        Ok(json(&ContractEvents {
            height: statements.height,
            events,
            cursor: cursor.to_string(),
            more,
        }))
    })
    .await
}

fn checked(limit: Option<usize>) -> Reply<usize> {
    let limit = Some(limit.unwrap_or(USUAL_LIMIT)).filter(|it| (1..=PAGE_ENTRIES).contains(it));
    limit.ok_or_else(|| Refused::bad_request(format!("`limit` must be from 1 to {PAGE_ENTRIES}")))
}
