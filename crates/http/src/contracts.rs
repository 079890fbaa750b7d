//! Contracts, their live computations and their lines.

use marrowgate_api::limits::PAGE_ENTRIES;
use marrowgate_api::{
    Bytes, Code, Computations, ContractInfo, Contracts, EntryProof, ErrorCode, LineSummary, Lines,
    ReplacedCode, StoragePage, schema,
};
use marrowgate_ledger::{Contract, Limit, State};
use marrowgate_types::{Address, encode};
use serde::Deserialize;
use utoipa::IntoParams;

use super::reply::{Refused, Reply, binary, json};
use super::request::{At, Path, Query};
use super::{App, describe};

/// The live computations, and the tip that goes ahead of them all.
#[utoipa::path(get, path = "/v1/computations", params(At),
    responses((status = OK, body = Computations)))]
pub(super) async fn computations(api: App, Query(At { at }): Query<At>) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let params = state.params();
        let live = state.computations()?;
        let describe = |live| describe::computation(live, params.block_time_ms);
        Ok(json(&Computations {
            height: state.height(),
            computations: live.into_iter().map(describe).collect(),
            leading_tip: state.leading_tip()?,
            lead_units: state.lead_units(),
        }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct After {
    /// The `next` of the page before.
    #[param(value_type = Option<schema::Address>)]
    after: Option<Address>,
}

/// The contracts that have a line of waiting calls.
#[utoipa::path(get, path = "/v1/lines", params(After, At), responses((status = OK, body = Lines)))]
pub(super) async fn lines(
    api: App,
    Query(page): Query<After>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read(move |_, snapshot| {
        let lines = snapshot.tip(at).state.lines(page.after, PAGE_ENTRIES)?;
        let next = lines.get(PAGE_ENTRIES - 1).map(|line| line.contract);
        let lines = lines.into_iter().map(|line| LineSummary {
            contract: line.contract,
            length: line.length,
            behind: describe::behind(&line.wait),
        });
        Ok(json(&Lines { height: snapshot.height(at), lines: lines.collect(), next }))
    })
    .await
}

/// Which addresses are contracts.
#[utoipa::path(get, path = "/v1/contracts", params(After, At),
    responses((status = OK, body = Contracts)))]
pub(super) async fn contracts(
    api: App,
    Query(page): Query<After>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read(move |_, snapshot| {
        let addresses = snapshot.tip(at).state.contracts(page.after, PAGE_ENTRIES)?;
        let next = addresses.get(PAGE_ENTRIES - 1).copied();
        Ok(json(&Contracts { height: snapshot.height(at), addresses, next }))
    })
    .await
}

pub(super) fn existing(state: &State, address: Address) -> Reply<Contract> {
    state.contract(address)?.ok_or_else(|| no_contract(state, address))
}

fn no_contract(state: &State, address: Address) -> Refused {
    let message = format!("there is no contract at {address} as of block {}", state.height());
    Refused::new(ErrorCode::NotFound, message)
}

/// A contract, with the interface that its module describes.
#[utoipa::path(get, path = "/v1/contracts/{address}",
    params(("address" = schema::Address, Path), At), responses((status = OK, body = ContractInfo)))]
pub(super) async fn contract(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let (contract, account) = (existing(state, address)?, state.account(address)?);
        let interface = describe::interface(&contract.module).map(|it| serde_json::to_value(&*it));
        Ok(json(&ContractInfo {
            height: state.height(),
            address,
            deployer: contract.deployer,
            code_hash: contract.code_hash,
            reads: contract.reads,
            balance: account.balance,
            locked: account.locked_by.is_some(),
            computation: account.locked_by,
            waiting: account.waiting,
            authority: contract.authority,
            reserved: contract.reserved,
            callable: contract.callable,
            upgraders: contract.upgraders.map(describe::upgraders),
            interface: interface.transpose().map_err(Refused::internal)?,
        }))
    })
    .await
}

/// A contract's module.
#[utoipa::path(get, path = "/v1/contracts/{address}/code",
    params(("address" = schema::Address, Path), At), responses((status = OK, body = Code)))]
pub(super) async fn code(
    api: App,
    Path(address): Path<Address>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        let code = state.code(address)?.ok_or_else(|| no_contract(state, address))?;
        Ok(json(&Code { height: state.height(), code: Bytes(code) }))
    })
    .await
}

/// The module that one of a contract's upgrades replaced. Its first upgrade has the number 0.
#[utoipa::path(get, path = "/v1/contracts/{address}/replaced/{upgrade}",
    params(("address" = schema::Address, Path), ("upgrade" = u16, Path), At),
    responses((status = OK, body = ReplacedCode)))]
pub(super) async fn replaced_code(
    api: App,
    Path((address, upgrade)): Path<(Address, u16)>,
    Query(At { at }): Query<At>,
) -> Reply {
    api.read(move |_, snapshot| {
        let state = &snapshot.tip(at).state;
        existing(state, address)?;
        let code = state.replaced_code(address, upgrade.into())?.map(Bytes);
        Ok(json(&ReplacedCode { height: state.height(), code }))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Keys {
    /// Only the keys that begin with these bytes.
    #[param(value_type = Option<schema::Hex>)]
    prefix: Option<Bytes>,
    /// The `next` of the page before.
    #[param(value_type = Option<schema::Hex>)]
    from: Option<Bytes>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Key {
    /// The entry's key, which is empty by default.
    #[serde(default)]
    #[param(value_type = Option<schema::Hex>)]
    key: Bytes,
}

/// One final entry of a contract's storage, as a Merkle proof and the certificate that makes its root final.
#[utoipa::path(get, path = "/v1/contracts/{address}/proof",
    params(("address" = schema::Address, Path), Key), responses((status = OK, body = EntryProof)))]
pub(super) async fn entry_proof(
    api: App,
    Path(address): Path<Address>,
    Query(Key { key }): Query<Key>,
) -> Reply {
    api.read(move |_, snapshot| {
        Refused::unless_within(key.len(), Limit::KeyBytes.most(), "bytes in a key")?;
        let (tip, state) = (&snapshot.finalized, &snapshot.finalized.state);
        let certificate = state.storage_root(address)?.and(tip.certificate.as_deref().cloned());
        let certificate = certificate.ok_or_else(|| no_contract(state, address))?;
        let proof = Bytes(encode(&state.prove_entry(address, &key)?));
        let handovers = super::changes::handovers(state)?;
        Ok(json(&EntryProof { height: tip.block.height, certificate, proof, handovers }))
    })
    .await
}

/// A page of a contract's keys and values, in borsh. It runs no code, so it is far quicker than a view.
#[utoipa::path(get, path = "/v1/contracts/{address}/storage",
    params(("address" = schema::Address, Path), Keys, At),
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn storage(
    api: App,
    Path(address): Path<Address>,
    Query(Keys { prefix, from }): Query<Keys>,
    Query(At { at }): Query<At>,
) -> Reply {
    let state = api.snapshot()?.tip(at).state.clone();
    // A page is about as much work as a short view, and must not hold up the reads of balances.
    let page = api.lanes.short_runs.run(move || {
        state.storage_root(address)?.ok_or_else(|| no_contract(&state, address))?;
        let (prefix, from) = (prefix.unwrap_or_default(), from.unwrap_or_default());
        let mut page = StoragePage::new(state.height());
        state.visit_storage(address, &prefix, &from, |key, value| {
            page.push(key, value);
            page.next.is_none()
        })?;
        Ok(binary(&page))
    });
    page.await
}
