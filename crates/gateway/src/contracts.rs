//! The contracts that members may use, and their simulations and calls.

use std::sync::Arc;

use axum::body::Body;
use marrowgate_abi::{Interface, Method};
use marrowgate_api::{Bytes, CallRequest, ContractInfo, ErrorCode};
use marrowgate_treasury::{CashOut, Who, strands_money};
use marrowgate_types::{Address, Units, encode};

use crate::Gateway;
use crate::nodes::{Answer, Lane, Urgency};
use crate::passes::Caller;
use crate::reply::{Refusal, Reply, keep};
use crate::request::{Asked, bad_body, receive};
use crate::table::{self, Methods, Standing, Use, fits_a_token};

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

    /// Anyone may have written a token, so its method must also have the table's form.
    pub(crate) async fn use_of(&self, contract: Address, method: &str) -> Reply<Use> {
        let listed = self.methods_of(contract).and_then(|it| it.use_of(method));
        let how = listed.ok_or_else(not_for_members)?;
        if self.tokens.contains(&contract) && !fits_a_token(&self.method(contract, method).await?) {
            return Err(Refusal::denied(
                "the gateway passes on only a token's view `balance` that takes one address and gives a \
                 number, and its `send` that takes one address and gives nothing",
            ));
        }
        Ok(how)
    }

    async fn contract_info(&self, contract: Address) -> Reply<ContractInfo> {
        let route = format!("/v1/contracts/{contract}?at=confirmed");
        Ok(self.nodes.get(Lane::Reads(Urgency::Prompt), &route).await?.value)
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

    pub(crate) async fn method(&self, contract: Address, name: &str) -> Reply<Method> {
        let interface = self.interface(contract).await?;
        // Programs tell a module of an earlier release by these words, as they do at a node.
        let lacks =
            |_| Refusal::new(ErrorCode::CallFailed, format!("the contract has no method {name:?}"));
        interface.method(name).cloned().map_err(lacks)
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
        self.use_of(contract, &method).await?;
        self.check(&mut caller, Standing::Holder).await?;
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
        let Answer { mut value, freshness, .. } =
            self.nodes.run(Urgency::Prompt, &asked.route(&[])?, &call).await?;
        keep(&mut value, &table::SIMULATION);
        Ok(freshness.json(&value))
    }

    /// Refuses a call that `account` may neither send nor simulate.
    pub(crate) async fn allow_call(
        &self,
        account: Address,
        contract: Address,
        method: &str,
        input: &[u8],
    ) -> Reply<()> {
        match self.use_of(contract, method).await? {
            Use::Call => Ok(()),
            // How the call fails would show what has become of another's cash-out.
            Use::CallOnCashOut => {
                let number: u64 = borsh::from_slice(input).map_err(bad_body)?;
                self.require_person(account, Urgency::Prompt).await?;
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
            Use::Shared(..) | Use::OfAccount(..) | Use::OfPerson(_) => Err(not_for_members()),
        }
    }
}

pub(crate) fn as_member(account: Address, method: String) -> CallRequest {
    CallRequest { method, caller: Some(account), max_units: Some(MAX_UNITS), ..Default::default() }
}
