//! Accounts: one, many at one height, or one with its proof.

use marrowgate_api::limits::{BALANCE_ADDRESSES, HOLDING_ADDRESSES, PAGE_ENTRIES};
use marrowgate_api::{
    Account, BalanceProof, Balances, BalancesRequest, Bytes, ErrorCode, NextNonce, OpenCall,
    OpenCalls, schema,
};
use marrowgate_types::{Address, Nonce, encode};
use serde::Deserialize;
use utoipa::IntoParams;

use super::reply::{Encoding, Refused, Reply, json};
use super::request::{At, Path, Payload, Query};
use super::{App, describe};

/// An account's balance, and whether it is a locked contract.
#[utoipa::path(get, path = "/v1/accounts/{address}", params(("address" = schema::Address, Path), At),
    responses((status = OK, body = Account)))]
pub(super) async fn account(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read_briefly(move |_, snapshot| {
        let account = snapshot.tip(at).state.account(address)?;
        let (height, balance, computation) =
            (snapshot.height(at), account.balance, account.locked_by);
        let (has_signed, locked) = (account.has_signed, computation.is_some());
        Ok(json(&Account { height, address, balance, has_signed, locked, computation }))
    })
    .await
}

/// The nonce with which a key's only user goes on counting upward.
#[utoipa::path(get, path = "/v1/accounts/{address}/nonce",
    params(("address" = schema::Address, Path)), responses((status = OK, body = NextNonce)))]
pub(super) async fn next_nonce(api: App, Path(address): Path<Address>) -> Reply {
    // The pool is asked first, so that a transaction cannot slip from it to the chain unseen.
    let pending = api.node.pool().next_nonce(address);
    api.read_from(api.current_snapshot().await?, move |_, snapshot| {
        let state = &snapshot.confirmed.state;
        let nonce = state.account(address)?.next_nonce.max(pending);
        Ok(json(&NextNonce { height: state.height(), nonce }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AfterNonce {
    /// The `next` of the page before.
    #[param(value_type = Option<u64>)]
    after: Option<Nonce>,
}

/// The calls of a sender's that a confirmed block holds, and that have not ended.
#[utoipa::path(get, path = "/v1/accounts/{address}/calls",
    params(("address" = schema::Address, Path), AfterNonce),
    responses((status = OK, body = OpenCalls)))]
pub(super) async fn open_calls(
    api: App,
    Path(sender): Path<Address>,
    Query(AfterNonce { after }): Query<AfterNonce>,
) -> Reply {
    api.read(move |_, snapshot| {
        let (state, mut calls) = (&snapshot.confirmed.state, Vec::new());
        let all = state.open_calls_of(sender);
        let later = all.skip_while(|it| it.as_ref().is_ok_and(|it| Some(it.nonce) <= after));
        for receipt in later.take(PAGE_ENTRIES) {
            let receipt = receipt?;
            let call = receipt.call().expect("only a call can be open");
            let (status, method) = (describe::outcome(&receipt, false).status, call.method.clone());
            let (id, nonce, contract) = (receipt.id, receipt.nonce, call.contract);
            calls.push(OpenCall { id, nonce, status, contract, method });
        }
        let next = calls.get(PAGE_ENTRIES - 1).map(|call| call.nonce);
        Ok(json(&OpenCalls { height: state.height(), calls, next }))
    })
    .await
}

/// A final balance, with a Merkle proof and the certificate that makes its root final.
#[utoipa::path(get, path = "/v1/accounts/{address}/proof",
    params(("address" = schema::Address, Path)), responses((status = OK, body = BalanceProof)))]
pub(super) async fn proof(api: App, Path(address): Path<Address>) -> Reply {
    proof_in(api, None, address).await
}

/// The same in a token, or else in coins.
pub(super) async fn proof_in(api: App, token: Option<Address>, address: Address) -> Reply {
    api.read(move |_, snapshot| {
        let tip = &snapshot.finalized;
        let certificate = tip.certificate.as_deref().cloned().ok_or_else(|| {
            Refused::new(ErrorCode::NotFound, "no block is final yet: the genesis has the balances")
        })?;
        let (height, balance) = (tip.block.height, tip.state.balance_in(token, address)?);
        let proof = Bytes(encode(&tip.state.prove_balance_in(token, address)?));
        let handovers = super::changes::handovers(&tip.state)?;
        Ok(json(&BalanceProof { height, address, balance, certificate, proof, handovers }))
    })
    .await
}

/// Many balances at one height. After a request for 10,000 or more, later ones can name its height.
#[utoipa::path(post, path = "/v1/balances", params(At),
    request_body(content((BalancesRequest = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content((Balances = "application/json"), ("application/octet-stream")))))]
pub(super) async fn balances(
    api: App,
    encoding: Encoding,
    Query(At { at }): Query<At>,
    payload: Payload,
) -> Reply {
    api.read(move |api, snapshot| {
        let BalancesRequest { height, addresses } = payload.decode()?;
        Refused::unless_within(addresses.len(), BALANCE_ADDRESSES, "addresses")?;
        let height = height.unwrap_or(snapshot.height(at));
        let state = api.pins.find(snapshot, at, height)?.ok_or_else(|| {
            let message =
                format!("the state at block {height} is not held: begin again without a height");
            Refused::new(ErrorCode::HistoryUnavailable, message)
        })?;
        let pin = || match addresses.len() >= HOLDING_ADDRESSES {
            true if height == snapshot.height(at) => api.pins.hold(at, &state),
            true => api.pins.renew(at, height),
            false => {}
        };
        pin();
        let balances = state.balances(&addresses)?;
        // The time for the next request starts now, however long this one took.
        pin();
        Ok(encoding.reply(&Balances { height, state_root: state.root(), balances }))
    })
    .await
}
