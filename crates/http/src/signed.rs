//! A transaction as its sender signed it. A receipt keeps no recipient, amount or input, so this
//! reads the block that first held it.

use marrowgate_abi::Interface;
use marrowgate_api::{ErrorCode, JsonTransaction, Level, SignedTransaction, schema};
use marrowgate_index::{Found, Snapshot};
use marrowgate_types::{Call, Height, Transaction, TxId};

use super::describe::Values;
use super::reply::{Refused, Reply, json};
use super::request::Path;
use super::{Api, App, describe};

/// A transaction as its sender signed it, with a call's arguments as JSON.
#[utoipa::path(get, path = "/v1/transactions/{id}/signed", operation_id = "signed_transaction",
    params(("id" = schema::Hex, Path)), responses((status = OK, body = SignedTransaction)))]
pub(super) async fn signed(api: App, Path(id): Path<TxId>) -> Reply {
    // The pool is asked first, so that the transaction cannot slip from it to the history unseen.
    let pooled = api.node.pool().get(id);
    api.look_up(api.current_snapshot().await?, move |api, snapshot| match &pooled {
        Some(transaction) => show(api, snapshot, transaction, None),
        None => {
            let (transaction, ended) = logged(api, snapshot, id)?;
            show(api, snapshot, &transaction, ended)
        }
    })
    .await
}

/// The transaction, and the height at which it ended if it has.
fn logged(api: &Api, snapshot: &Snapshot, id: TxId) -> Reply<(Transaction, Option<Height>)> {
    let found = snapshot.find(id)?;
    let ended = match found {
        Found::Ended { height, .. } | Found::Lost { height, .. } => Some(height),
        _ => None,
    };
    let held: Option<Height> = match found {
        Found::Open(receipt) => receipt.call().map(|call| call.held),
        Found::Ended { receipt, height, .. } => {
            Some(receipt.call().map_or(height, |call| call.held))
        }
        Found::Lost { height, .. } => Some(height),
        Found::Forgotten => None,
        Found::Nothing => {
            let message = format!("transaction {id} is unknown at this node");
            return Err(Refused::new(ErrorCode::NotFound, message));
        }
    };
    let block = held.map(|height| api.node.blocks().block(height)).transpose();
    let block = block?.flatten();
    let found = block.as_ref().and_then(|block| block.transactions().find(|held| held.id() == id));
    found.map(|found| (found.clone(), ended)).ok_or_else(|| {
        let message = "this node does not keep the transaction's block: ask another node";
        Refused::new(ErrorCode::HistoryUnavailable, message)
    })
}

fn show(api: &Api, snapshot: &Snapshot, transaction: &Transaction, ended: Option<Height>) -> Reply {
    let call = transaction.body().action.call();
    // A call that has yet to end will run the present code.
    let ran = |call: &Call| {
        let height = ended.unwrap_or(snapshot.height(Level::Confirmed).next());
        snapshot.module_of(call.contract, transaction.id(), height)
    };
    let interface = match transaction.body().action.code() {
        Some(code) => Interface::of_module(code).ok().flatten().map(Into::into),
        None => call.map(ran).transpose()?.flatten().as_ref().and_then(describe::interface),
    };
    let mut values = Values::of_large(interface.as_deref(), api.lanes.json_memory.share());
    let args = call.map_or(Ok(None), |call| values.args(&call.method, &call.input))?;
    let (height, transaction) =
        (snapshot.height(Level::Confirmed), JsonTransaction::from(transaction));
    Ok(json(&SignedTransaction { height, transaction, args }))
}
