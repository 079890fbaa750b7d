//! An account's history, from an archive's index by account.

use std::time::Duration;

use marrowgate_api::limits::PAGE_ENTRIES;
use marrowgate_api::{AccountHistory, ErrorCode, Level, schema};
use marrowgate_types::Address;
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
    /// The most transactions on the page: 100 unless given, and 1,000 at most.
    limit: Option<usize>,
}

/// All that has changed an account's final balance, in pages. Only an archive node has it.
#[utoipa::path(get, path = "/v1/accounts/{address}/history",
    params(("address" = schema::Address, Path), Page), responses((status = OK, body = AccountHistory)))]
pub(super) async fn history(
    api: App,
    Path(address): Path<Address>,
    Query(Page { cursor, limit }): Query<Page>,
) -> Reply {
    let limit = limit.unwrap_or(USUAL_LIMIT);
    if !(1..=PAGE_ENTRIES).contains(&limit) {
        return Err(Refused::bad_request(format!("`limit` must be from 1 to {PAGE_ENTRIES}")));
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
        match statements.page(api.node.blocks(), address, cursor.unwrap_or(0), limit) {
            Ok((entries, cursor, more)) => {
                let (height, cursor) = (statements.height, cursor.to_string());
                Ok(json(&AccountHistory { height, address, entries, cursor, more }))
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
