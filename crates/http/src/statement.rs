//! An account's history, from an archive's index by account.

use std::time::Duration;

use marrowgate_api::limits::PAGE_ENTRIES;
use marrowgate_api::{AccountHistory, ErrorCode, Level, schema};
use marrowgate_types::{Address, Timestamp};
use serde::Deserialize;
use utoipa::IntoParams;

use super::reply::{Refused, Reply, json};
use super::request::{Path, Query};
use super::{App, freshness};

const USUAL_LIMIT: usize = 100;
/// How long a request waits for the index to reach the final block.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Page {
    /// The `cursor` of the last page. Without it, the history starts at the genesis.
    #[param(value_type = Option<String>)]
    cursor: Option<u64>,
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
    Query(Page { cursor, from_time, before, limit }): Query<Page>,
) -> Reply {
    let limit = limit.unwrap_or(USUAL_LIMIT);
    if !(1..=PAGE_ENTRIES).contains(&limit) {
        return Err(Refused::bad_request(format!("`limit` must be from 1 to {PAGE_ENTRIES}")));
    }
    let before = before.map(|it| if it == "now" { Ok(u64::MAX) } else { it.parse() }).transpose();
    let before = before.map_err(|_| Refused::bad_request("`before` must be a cursor, or `now`"))?;
    if [cursor, from_time, before].iter().flatten().count() > 1 {
        return Err(Refused::bad_request("give only one of `cursor`, `from_time` and `before`"));
    }
    if !api.node.blocks().store.is_archive() {
        let message = "this node has no index by account: ask one that has `chain.archive = true`";
        return Err(Refused::new(ErrorCode::HistoryUnavailable, message));
    }
    let (branch, target) = api.snapshot().map(|it| (it.branch, it.height(Level::Final)))?;
    let statements = api.accounts.reaching(branch, target, PATIENCE).await.map_err(|height| {
        freshness::not_ready(&format!("the index by account is at block {height} of {target}"))
    })?;
    api.read_in(&api.lanes.old_blocks, api.snapshot()?, move |api, _| {
        let blocks = api.node.blocks();
        let read = || {
            let (from, earlier) = match (before, from_time) {
                (Some(before), _) => statements.start_of_latest(address, before, limit)?,
                (None, Some(time)) => (statements.cursor_at(blocks, Timestamp(time))?, false),
                (None, None) => (cursor.unwrap_or(0), false),
            };
            let page = statements.page(blocks, address, from..before.unwrap_or(u64::MAX), limit)?;
            Ok::<_, marrowgate_index::IndexError>((page, earlier.then(|| from.to_string())))
        };
        match read() {
            Ok(((entries, cursor, more), earlier)) => {
                let (height, cursor) = (statements.height, cursor.to_string());
                Ok(json(&AccountHistory { height, address, entries, cursor, more, earlier }))
            }
            Err(error) if error.invalidates_accounts() => {
                api.accounts.rebuild();
                Err(freshness::not_ready("the index by account is being made again").into())
            }
            Err(error) => Err(error.into()),
        }
    })
    .await
}
