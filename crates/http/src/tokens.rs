//! Tokens: a supply, and an account's balance, proof and history in one.
//!
//! They have paths of their own, since a node of 0.5.0 would ignore a parameter and answer in coins.

use marrowgate_api::{AccountHistory, BalanceProof, Token, TokenBalance, schema};
use marrowgate_index::Holding;
use marrowgate_types::Address;

use super::reply::{Reply, json};
use super::request::{At, Path, Query};
use super::statement::Page;
use super::{App, accounts, contracts, statement};

/// A token's supply. Any contract may issue one, which is named by the contract's address.
#[utoipa::path(get, path = "/v1/tokens/{token}", params(("token" = schema::Address, Path), At),
    responses((status = OK, body = Token)))]
pub(super) async fn token(
    api: App,
    Path(token): Path<Address>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read_briefly(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        contracts::existing(state, token)?;
        Ok(json(&Token { height: snapshot.height(at), token, supply: state.token_supply(token)? }))
    })
    .await
}

/// An account's balance in a token.
#[utoipa::path(get, path = "/v1/tokens/{token}/accounts/{address}",
    params(("token" = schema::Address, Path), ("address" = schema::Address, Path), At),
    responses((status = OK, body = TokenBalance)))]
pub(super) async fn token_balance(
    api: App,
    Path((token, address)): Path<(Address, Address)>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read_briefly(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        contracts::existing(state, token)?;
        let (height, balance) = (snapshot.height(at), state.balance_in(Some(token), address)?);
        Ok(json(&TokenBalance { height, token, address, balance }))
    })
    .await
}

/// A final balance in a token, with a Merkle proof and the certificate that makes its root final.
#[utoipa::path(get, path = "/v1/tokens/{token}/accounts/{address}/proof",
    params(("token" = schema::Address, Path), ("address" = schema::Address, Path)),
    responses((status = OK, body = BalanceProof)))]
pub(super) async fn token_proof(
    api: App,
    Path((token, address)): Path<(Address, Address)>,
) -> Reply {
    accounts::proof_in(api, Some(token), address).await
}

/// All that has changed an account's final balance in a token, in pages. Only an archive node has it.
#[utoipa::path(get, path = "/v1/tokens/{token}/accounts/{address}/history",
    params(("token" = schema::Address, Path), ("address" = schema::Address, Path), Page),
    responses((status = OK, body = AccountHistory)))]
pub(super) async fn token_history(
    api: App,
    Path((token, address)): Path<(Address, Address)>,
    Query(page): Query<Page>,
) -> Reply {
    statement::history_of(api, Holding { address, token: Some(token) }, page).await
}
