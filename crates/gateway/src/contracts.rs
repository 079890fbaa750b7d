//! Views, simulations and calls of the contracts that members may use.

use std::sync::Arc;

use axum::body::Body;
use marrowgate_abi::{Interface, Method, Type};
use marrowgate_api::{Bytes, CallRequest, ContractInfo, ErrorCode};
use marrowgate_treasury::{CashOut, Who, strands_money};
use marrowgate_types::{Address, Units, encode};
use serde_json::{Value, json};

use crate::Gateway;
use crate::nodes::{Answer, Lane};
use crate::passes::Caller;
use crate::reply::{Refusal, Reply, keep};
use crate::request::{Asked, bad_body, receive};
use crate::table::{self, Fields, Methods, Standing, Use};

/// No listed method needs more, and a node runs this many without a turn in its lane for long runs.
const MAX_UNITS: Units = Units(100_000);

pub(crate) fn not_for_members() -> Refusal {
    Refusal::denied("the gateway does not pass that on: officers use a node")
}

impl Gateway {
    fn methods_of(&self, contract: Address) -> Option<&'static Methods> {
        let treasury = self.treasury;
        Some(match contract {
            _ if contract == treasury.fund => &table::FUND,
            _ if contract == treasury.register => &table::REGISTER,
            _ if contract == treasury.ballots => &table::BALLOTS,
            _ if self.tokens.contains(&contract) => &table::TOKEN,
            _ => return None,
        })
    }

    /// The contract in a request's path. One that is not served looks like none at all.
    pub(crate) fn contract_of(&self, asked: &Asked<'_>) -> Reply<Address> {
        let served = asked.address.filter(|&it| self.methods_of(it).is_some());
        served.ok_or_else(|| Refusal::of(ErrorCode::NotFound))
    }

    fn use_of(&self, contract: Address, method: &str) -> Reply<Use> {
        self.methods_of(contract).and_then(|it| it.use_of(method)).ok_or_else(not_for_members)
    }

    async fn contract_info(&self, contract: Address) -> Reply<ContractInfo> {
        let route = format!("/v1/contracts/{contract}?at=confirmed");
        Ok(self.nodes.get(Lane::Reads, &route).await?.value)
    }

    /// Whether money would be stranded at an address. Clients ask that before each payment, so members may
    /// see what another treasury's register and ballots are. A halt must not stop them from paying, so
    /// an address is taken as sound if a stale node knows no contract there.
    pub(crate) async fn strands_money(&self, address: Address) -> Reply<bool> {
        let read = async {
            match self.contract_info(address).await {
                Err(refusal) if refusal.problem.code == ErrorCode::NotFound => Ok(false),
                found => found.map(|it| strands_money(&it).is_some()),
            }
        };
        if address.as_member().is_some() {
            return Ok(false);
        }
        match self.strands.get(address, read).await {
            Err(refusal) if refusal.is_from_a_stale_node() => Ok(false),
            known => known,
        }
    }

    pub(crate) async fn interface(&self, contract: Address) -> Reply<Arc<Interface>> {
        let read = async {
            let described = self.contract_info(contract).await?.interface.into();
            serde_json::from_value(described).map(Arc::new).map_err(|_| not_for_members())
        };
        self.interfaces.get(contract, read).await
    }

    async fn method(&self, contract: Address, name: &str) -> Reply<Method> {
        let interface = self.interface(contract).await?;
        // Programs tell a module of an earlier release by these words, as they do at a node.
        let lacks =
            |_| Refusal::new(ErrorCode::CallFailed, format!("the contract has no method {name:?}"));
        interface.method(name).cloned().map_err(lacks)
    }

    pub(crate) async fn view(&self, asked: &Asked<'_>, body: Body, mut caller: Caller) -> Reply {
        let (contract, account) = (self.contract_of(asked)?, caller.pass.account);
        let CallRequest { method, input, args, .. } =
            serde_json::from_slice(&receive(body).await?).map_err(bad_body)?;
        let how = self.use_of(contract, &method)?;
        let (least, own) = match how {
            Use::Shared(least) => (least, None),
            Use::OfAccount(least, argument) => (least, Some(argument)),
            Use::OfPerson => (Standing::Holder, Some("who")),
            Use::Call | Use::CallOnCashOut => return Err(not_for_members()),
        };
        self.check(&mut caller, least, asked.value("min_height")?).await?;
        let described = self.method(contract, &method).await?;
        let given = match input {
            Some(input) => described.decode_input(&input).map_err(bad_body)?,
            None => args.unwrap_or_default(),
        };
        let mut args = serde_json::Map::new();
        for field in &described.inputs {
            let mut value = given.get(&field.name).cloned();
            if own == Some(&field.name) {
                let is_plain = field.ty == Type::Address;
                let own = if is_plain { json!(account) } else { json!({ "Address": account }) };
                // To answer about the member instead would pass their answer off as another's.
                if value.replace(own.clone()).is_some_and(|given| given != own) {
                    return Err(Refusal::not_own());
                }
            }
            args.extend(value.map(|value| (field.name.clone(), value)));
        }
        if how == Use::OfPerson {
            self.require_person(account).await?;
        }
        let id = args.get("id").and_then(Value::as_str).unwrap_or_default().to_owned();
        let call = CallRequest { args: Some(args.into()), ..as_member(account, method) };
        let Answer { mut value, freshness, .. } = self.run(asked, &call, &table::VIEW).await?;
        if contract == self.treasury.ballots {
            self.hide_shares(&described, &id, &mut value).await?;
        }
        Ok(freshness.json(&value))
    }

    pub(crate) async fn simulate(
        &self,
        asked: &Asked<'_>,
        body: Body,
        mut caller: Caller,
    ) -> Reply {
        let (contract, account) = (self.contract_of(asked)?, caller.pass.account);
        let CallRequest { method, input, args, caller: named, value, tip, max_units, .. } =
            serde_json::from_slice(&receive(body).await?).map_err(bad_body)?;
        if named.is_some_and(|it| it != account) {
            return Err(Refusal::not_own());
        }
        self.use_of(contract, &method)?;
        self.check(&mut caller, Standing::Holder, asked.value("min_height")?).await?;
        let described = self.method(contract, &method).await?;
        let (args, bytes) = match input {
            Some(Bytes(input)) => (None, input),
            None => {
                let bytes = described.encode_input(&args.unwrap_or_default()).map_err(bad_body)?;
                (Some(described.decode_input(&bytes).map_err(bad_body)?), bytes)
            }
        };
        self.allow_call(account, contract, &method, &bytes).await?;
        let input = args.is_none().then_some(Bytes(bytes));
        let max_units = Some(max_units.unwrap_or(MAX_UNITS).min(MAX_UNITS));
        let call = CallRequest { input, args, value, tip, max_units, ..as_member(account, method) };
        let Answer { value, freshness, .. } = self.run(asked, &call, &table::SIMULATION).await?;
        Ok(freshness.json(&value))
    }

    async fn run(
        &self,
        asked: &Asked<'_>,
        call: &CallRequest,
        fields: &Fields,
    ) -> Reply<Answer<Value>> {
        let mut answer = self.nodes.run(&asked.route(&[])?, call).await?;
        keep(&mut answer.value, fields);
        Ok(answer)
    }

    /// Refuses a call that `account` may neither send nor simulate.
    pub(crate) async fn allow_call(
        &self,
        account: Address,
        contract: Address,
        method: &str,
        input: &[u8],
    ) -> Reply<()> {
        match self.use_of(contract, method)? {
            Use::Call => Ok(()),
            // How the call fails would show what has become of another's cash-out.
            Use::CallOnCashOut => {
                let number: u64 = borsh::from_slice(input).map_err(bad_body)?;
                self.require_person(account).await?;
                let mut skip = 0u32;
                loop {
                    let call =
                        CallRequest::new("cash_outs_of", encode(&(Who::Address(account), skip)));
                    let page: Vec<CashOut> = self.own_view(contract, &call).await?;
                    if page.is_empty() {
                        return Err(Refusal::not_own());
                    } else if page.iter().any(|it| it.number == number) {
                        return Ok(());
                    }
                    skip += page.len() as u32;
                }
            }
            Use::Shared(_) | Use::OfAccount(..) | Use::OfPerson => Err(not_for_members()),
        }
    }
}

fn as_member(account: Address, method: String) -> CallRequest {
    CallRequest { method, caller: Some(account), max_units: Some(MAX_UNITS), ..Default::default() }
}
