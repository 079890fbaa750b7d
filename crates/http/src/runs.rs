//! Views and simulations: contract code that anyone can make the node run for free.
//!
//! It runs at the lowest priority, on a few threads, for bounded units, depth and memory. Every run
//! starts in the short lane and starts again in the long one if it needs more, so that a payout's
//! simulation or an endless loop keeps no ordinary view waiting. A run ends when its client leaves.

use std::sync::Arc;

use axum::response::Response;
use marrowgate_abi::{BadValue, Interface};
use marrowgate_api::{
    Bytes, CallRequest, ErrorCode, FunctionCost, Level, Simulation, View, schema,
};
use marrowgate_ledger::{Burden, Cause, Failure, Fault, State};
use marrowgate_types::{
    Action, Address, Call, Fuel, Hash, MAX_INPUT_BYTES, MAX_MEMORY_MIB, MAX_METHOD_BYTES, Tokens,
    TxId, Units,
};
use tokio_util::sync::CancellationToken;

use super::describe::Values;
use super::memory::Workspace;
use super::reply::{Refused, Reply, json};
use super::request::{At, Path, Payload, Query};
use super::{Api, App, contracts, describe};

/// About a twentieth of a second.
const SHORT_UNITS: Units = Units(100_000);
const PROFILED_FUNCTIONS: usize = 50;
/// A profile takes about this many times as long as a plain run.
const PROFILE_SLOWDOWN: u64 = 4;
/// The largest JSON whose arguments can fit a call's input, with room for generous spacing.
const REQUEST_BYTES: usize = 16 * MAX_INPUT_BYTES;

/// A call that is ready to run.
struct Run {
    state: State,
    caller: Address,
    call: Call,
    max_memory_mib: Option<u16>,
    tokens: Option<Tokens>,
    /// The new module, if it is an upgrade's migration.
    code: Option<Vec<u8>>,
    is_profiled: bool,
    /// Whether `call.max_units` is the node's limit rather than the client's.
    capped: bool,
    interface: Option<Arc<Interface>>,
    /// A client that sends bytes reads bytes, and decoding a large output would be wasted.
    wants_json: bool,
    workspace: Workspace,
    /// Cancelled once nobody waits for the answer.
    abandoned: CancellationToken,
}

/// Runs a call in a lane that grants this many units, and far chunks that are worth as many.
type Attempt = fn(&Run, Units) -> Result<Response, Stop>;

/// Why an attempt gave no reply.
enum Stop {
    /// It needs more than its lane grants.
    Outgrown,
    Refused(Refused),
}

impl From<Refused> for Stop {
    fn from(refused: Refused) -> Self {
        Self::Refused(refused)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self::Refused(fault.into())
    }
}

/// Runs a method with no fee and no effect, also while its contract is locked.
#[utoipa::path(post, path = "/v1/contracts/{address}/view",
    params(("address" = schema::Address, Path), At), request_body = CallRequest,
    responses((status = OK, body = View)))]
pub(super) async fn view(
    api: App,
    Path(contract): Path<Address>,
    Query(At { at }): Query<At>,
    payload: Payload,
) -> Reply {
    let limit = api.settings.max_view_units;
    run(&api, contract, at, payload, limit, |run, granted| {
        let Call { contract, ref method, ref input, max_units, .. } = run.call;
        let units = max_units.min(granted);
        let viewed =
            run.state.view_within(run.caller, contract, method, input, units, run.hold(granted))?;
        match viewed {
            Err(failure) if run.needs_more(&failure, units)? => Err(Stop::Outgrown),
            Err(failure) => Err(Refused::new(ErrorCode::CallFailed, failure).into()),
            Ok(output) => {
                let mut values = Values::of_large(run.interface.as_deref(), run.workspace.share());
                let (height, result) = (run.state.height(), run.result(&mut values, &output)?);
                Ok(json(&View { height, result, output: Bytes(output) }))
            }
        }
    })
    .await
}

/// What a call would return, cost and take, if it began now.
#[utoipa::path(post, path = "/v1/contracts/{address}/simulate",
    params(("address" = schema::Address, Path), At), request_body = CallRequest,
    responses((status = OK, body = Simulation)))]
pub(super) async fn simulate(
    api: App,
    Path(contract): Path<Address>,
    Query(At { at }): Query<At>,
    payload: Payload,
) -> Reply {
    api.freshness().require_current()?;
    let limit = api.settings.max_simulation_units;
    run(&api, contract, at, payload, limit, |run, granted| {
        let max_units = run.call.max_units.min(granted);
        let (call, max_memory_mib) = (Call { max_units, ..run.call.clone() }, run.max_memory_mib);
        let action = match run.code.clone() {
            Some(code) => Action::Upgrade { call, replaces: Hash::ZERO, code, max_memory_mib },
            None => call.with_memory(max_memory_mib).with_tokens(run.tokens),
        };
        let simulated = match run.is_profiled {
            true => run.state.profile_within(run.caller, &action, run.hold(granted))?,
            false => run.state.simulate_within(run.caller, &action, run.hold(granted))?,
        };
        let cost = |(function, fuel): (_, Fuel)| FunctionCost { function, units: fuel.to_units() };
        let step = Some(simulated.blocks.saturating_sub(1));
        let (output, failure) = match simulated.result {
            Err(failure) if run.needs_more(&failure, max_units)? => return Err(Stop::Outgrown),
            Err(failure) => (None, Some(describe::failure(&failure, step))),
            Ok(output) => (Some(output), None),
        };
        let mut values = Values::of_receipt(run.interface.as_deref(), run.workspace.share());
        Ok(json(&Simulation {
            height: run.state.height(),
            result: output.as_deref().map_or(Ok(None), |it| run.result(&mut values, it))?,
            output: Bytes(output.unwrap_or_default()),
            failure,
            events: values.events(&simulated.events, |callee| {
                Ok(run.state.module_of(callee, TxId::ZERO, run.state.height().next())?)
            })?,
            more_events: simulated.more_events,
            prints: simulated.prints,
            profile: simulated.profile.into_iter().take(PROFILED_FUNCTIONS).map(cost).collect(),
            units: simulated.units,
            memory_bytes: simulated.memory_bytes,
            max_memory_mib: simulated.max_memory_mib,
            fee: simulated.fee,
            blocks: simulated.blocks,
            blocks_now: simulated.blocks_now,
            blocks_unextended: simulated.blocks_unextended,
            credits: simulated.credits,
            paid: simulated.paid,
        }))
    })
    .await
}

async fn run(
    api: &Api,
    contract: Address,
    level: Level,
    payload: Payload,
    limit: Units,
    attempt: Attempt,
) -> Reply {
    Refused::unless_within(payload.bytes.len(), REQUEST_BYTES, "bytes")?;
    let state = api.snapshot()?.tip(level).state.clone();
    let workspace = api.lanes.run_memory.clone();
    let abandoned = CancellationToken::new();
    let _waiting = abandoned.clone().drop_guard();
    let short = api.lanes.short_runs.run(move || {
        let run = Arc::new(Run::prepare(state, contract, &payload, limit, workspace, abandoned)?);
        Ok((attempt(&run, limit.min(SHORT_UNITS)), run))
    });
    let ended = match short.await? {
        (Err(Stop::Outgrown), run) => {
            api.lanes.long_runs.run(move || Ok(attempt(&run, limit))).await?
        }
        (ended, _) => ended,
    };
    ended.map_err(|stop| match stop {
        Stop::Refused(refused) => refused,
        // It had all its units there.
        Stop::Outgrown => Refused::new(
            ErrorCode::TooLarge,
            format!(
                "the call looks up keys that lie so deep that they are more work than the {limit} \
                 units that this node runs for free: send it with a maximum of your own, or raise \
                 the limit in the node's settings"
            ),
        ),
    })
}

fn bad_args(bad: BadValue) -> Refused {
    if !bad.is_too_large() {
        return Refused::bad_request(bad);
    }
    let message = format!("the arguments make over {MAX_INPUT_BYTES} bytes of input: send fewer");
    Refused::new(ErrorCode::TooLarge, message)
}

impl Run {
    fn prepare(
        state: State,
        contract: Address,
        payload: &Payload,
        limit: Units,
        workspace: Workspace,
        abandoned: CancellationToken,
    ) -> Reply<Self> {
        let mut memory = workspace.share();
        memory.hold(payload.parsed_bytes())?;
        marrowgate_abi::check_unique_keys(&payload.bytes).map_err(|error| {
            Refused::bad_request(format!("the JSON body is not valid: {error}"))
        })?;
        let CallRequest {
            method,
            input,
            args,
            caller,
            value,
            tokens,
            tip,
            max_units,
            max_memory_mib,
            code,
            profile: is_profiled,
        } = payload.json()?;
        let memory_mib = max_memory_mib.unwrap_or(0).into();
        Refused::unless_within(memory_mib, MAX_MEMORY_MIB.into(), "MiB of memory")?;
        Refused::unless_within(method.len(), MAX_METHOD_BYTES, "bytes of method name")?;
        let (code, present) = (code.map(|it| it.0), contracts::existing(&state, contract)?.module);
        let interface = match &code {
            Some(code) => {
                let refused = |bad| Refused::new(ErrorCode::BadModule, bad);
                state.ledger().check_module(code).map_err(refused)?;
                Interface::of_module(code).ok().flatten().map(Arc::new)
            }
            None => describe::interface(&present),
        };
        let wants_json = input.is_none();
        let input = match (input, args, &interface) {
            (Some(input), None, _) => input.0,
            (None, args, Some(interface)) => {
                let described = interface.method(&method).map_err(Refused::bad_request)?;
                described.encode_input(&args.unwrap_or_default()).map_err(bad_args)?
            }
            (None, None, None) => Vec::new(),
            (Some(_), Some(_), _) => {
                return Err(Refused::bad_request("give `input` or `args`, not both"));
            }
            (None, Some(_), None) => {
                let message =
                    "this contract does not describe its interface: give its input as bytes";
                return Err(Refused::bad_request(message));
            }
        };
        Refused::unless_within(input.len(), MAX_INPUT_BYTES, "bytes of input")?;
        let limit = if is_profiled { Units(limit.0 / PROFILE_SLOWDOWN) } else { limit };
        let asked = max_units.filter(|&units| units <= limit);
        let call = Call { contract, method, input, value, tip, max_units: asked.unwrap_or(limit) };
        let caller = caller.unwrap_or(Address([0; 32]));
        let capped = asked.is_none();
        Ok(Self {
            state,
            caller,
            call,
            max_memory_mib,
            tokens: tokens.map(Into::into),
            code,
            is_profiled,
            capped,
            interface,
            wants_json,
            workspace,
            abandoned,
        })
    }

    /// Whether an attempt with `units` failed only for want of the rest. Running into the node's
    /// own limit says nothing about the call, so that is a refusal.
    fn needs_more(&self, failure: &Failure, units: Units) -> Reply<bool> {
        let ran_out = matches!(failure.cause, Cause::OutOfUnits { .. });
        if ran_out && self.capped && units == self.call.max_units {
            let message = format!(
                "the call had not ended after {units} units, which is all that this node runs for \
                 free: send it with a maximum of your own, or raise the limit in the node's settings"
            );
            return Err(Refused::new(ErrorCode::TooLarge, message));
        }
        Ok(ran_out && units < self.call.max_units)
    }

    /// Grants one attempt the memory for what it writes, and depth that is worth `granted`.
    fn hold(&self, granted: Units) -> impl FnMut(Burden) -> Result<(), Stop> {
        let mut memory = self.workspace.share();
        move |Burden { bytes, depth }| {
            if self.abandoned.is_cancelled() {
                return Err(Refused::busy("for a client that has left").into());
            }
            memory.hold(bytes as usize)?;
            if depth > granted { Err(Stop::Outgrown) } else { Ok(()) }
        }
    }

    fn result(&self, values: &mut Values<'_>, output: &[u8]) -> Reply<Option<serde_json::Value>> {
        if self.wants_json { values.result(&self.call.method, output) } else { Ok(None) }
    }
}
