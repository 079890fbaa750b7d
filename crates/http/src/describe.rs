//! The ledger's records, as the API shows them.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use marrowgate_abi::{Interface, MAX_JSON_BYTES, Method, SECTION, Type};
use marrowgate_api as api;
use marrowgate_ledger::{
    Approval, Board, Computation, Entry, Event, Failure, Module, Receipt, Status, Wait,
};
use marrowgate_types::{Address, Hash, TxId};
use quick_cache::sync::Cache;
use serde_json::Value;

use super::memory::Memory;
use super::reply::Reply;

const CACHED_INTERFACES: usize = 16;

/// The changes of status among a block's receipts, as the API shows them.
pub fn changes(receipts: &[Receipt], block_is_final: bool) -> Vec<api::Outcome> {
    receipts.iter().filter(|it| is_change(it)).map(|it| outcome(it, block_is_final)).collect()
}

/// Whether a receipt changes a status. A released call that finds no place has only come to wait for
/// another reason.
pub(super) fn is_change(receipt: &Receipt) -> bool {
    receipt.entry != Entry::Updated || !matches!(receipt.status, Status::Waiting(_))
}

/// A receipt in short.
pub(super) fn outcome(receipt: &Receipt, block_is_final: bool) -> api::Outcome {
    let status = match receipt.status {
        Status::Waiting(_) => api::TxStatus::Waiting,
        Status::Running => api::TxStatus::Running,
        Status::Succeeded => api::TxStatus::Succeeded,
        Status::Failed(_) => api::TxStatus::Failed,
    };
    let r#final = block_is_final && status.has_ended();
    api::Outcome {
        id: receipt.id,
        status,
        r#final,
        units: receipt.units,
        fee: receipt.fee,
        unverified: false,
    }
}

pub(super) fn failure(failure: &Failure, step: Option<u64>) -> api::Failure {
    api::Failure {
        code: failure.cause.code().into(),
        message: failure.to_string(),
        winner: None,
        step,
        stack: failure.shown_stack().map(ToString::to_string).collect(),
    }
}

pub(super) fn computation(live: Computation, block_time_ms: u64) -> api::Computation {
    api::Computation {
        id: live.id,
        contract: live.contract,
        sender: live.sender,
        method: live.method,
        started_height: live.started,
        stepped_height: live.last_step,
        step: live.steps,
        units: live.used,
        max_units: live.max_units,
        tip: live.tip,
        memory_bytes: live.memory_bytes,
        waiting: live.waiting,
        estimate_ms: live.blocks_left.saturating_mul(block_time_ms),
    }
}

/// The computation that a line waits for.
pub(super) fn behind(wait: &Wait) -> Option<TxId> {
    match *wait {
        Wait::Lock { computation } => Some(computation),
        Wait::Line | Wait::Place => None,
    }
}

/// The interface that a module carries. Anyone can deploy a bad one, which counts as none.
pub(super) fn interface(module: &Module) -> Option<Arc<Interface>> {
    /// By the hash of their text. Parsing a treasury's takes many times as long as running its view.
    static PARSED: LazyLock<Cache<Hash, Option<Arc<Interface>>>> =
        LazyLock::new(|| Cache::new(CACHED_INTERFACES));
    let section = module.custom_section(SECTION)?;
    let parse = || Ok::<_, Infallible>(Interface::parse(section).ok().map(Arc::new));
    let Ok(parsed) = PARSED.get_or_insert_with(&Hash::of(section), parse);
    parsed
}

pub(super) fn upgraders((board, approvals): (Board, Vec<Approval>)) -> api::Upgraders {
    let approval = |Approval { member, digest, until }| api::UpgradeApproval {
        member,
        digest,
        until_ms: until.0,
    };
    let approvals = approvals.into_iter().map(approval).collect();
    api::Upgraders { members: board.members, threshold: board.threshold, approvals }
}

/// Decodes the values of one reply. They share one room, and those past it are shown as bytes alone.
pub(super) struct Values<'a> {
    interface: Option<&'a Interface>,
    memory: Memory,
    room_bytes: usize,
    used_bytes: usize,
}

impl<'a> Values<'a> {
    /// For a call's output and events. The room is 400 times the most that a receipt holds.
    pub(super) fn of_receipt(interface: Option<&'a Interface>, memory: Memory) -> Self {
        Self { interface, memory, room_bytes: 8 << 20, used_bytes: 0 }
    }

    /// For a view's output or a call's input.
    pub(super) fn of_large(interface: Option<&'a Interface>, memory: Memory) -> Self {
        Self { room_bytes: MAX_JSON_BYTES, ..Self::of_receipt(interface, memory) }
    }

    /// What other requests hold makes this one wait. It never changes its answer.
    fn decode(&mut self, ty: Option<&Type>, bytes: &[u8]) -> Reply<Option<Value>> {
        let mut held = Ok(());
        let mut grant = |bytes| {
            self.used_bytes += bytes;
            self.used_bytes <= self.room_bytes && {
                // Lists and the reply's text grow by doubling.
                held = self.memory.hold(2 * self.used_bytes);
                held.is_ok()
            }
        };
        let value = ty.and_then(|ty| ty.decode_within(bytes, &mut grant).ok());
        held.map(|()| value)
    }

    /// Whether a value has found no room.
    pub(super) fn is_full(&self) -> bool {
        self.used_bytes > self.room_bytes
    }

    fn method(&self, name: &str) -> Option<&'a Method> {
        self.interface?.method(name).ok()
    }

    pub(super) fn args(&mut self, method: &str, input: &[u8]) -> Reply<Option<Value>> {
        self.decode(self.method(method).map(Method::input_type).as_ref(), input)
    }

    pub(super) fn result(&mut self, method: &str, output: &[u8]) -> Reply<Option<Value>> {
        self.decode(self.method(method).map(|it| &it.output), output)
    }

    /// The content of an event, by the interface of the contract that made it.
    pub(super) fn event(
        &mut self,
        interface: Option<&Interface>,
        event: &Event,
    ) -> Reply<Option<Value>> {
        self.decode(interface.and_then(|it| it.event(&event.name)), &event.data)
    }

    /// The events of a call, which ran the code that `module_of` gives in each contract that it called.
    pub(super) fn events(
        &mut self,
        events: &[Event],
        module_of: impl Fn(Address) -> Reply<Option<Module>>,
    ) -> Reply<Vec<api::ContractEvent>> {
        let mut interfaces = Interfaces::default();
        let describe = |event @ Event { name, data, .. }: &Event| {
            let interface = match event.callee() {
                Some(callee) => interfaces.of(module_of(callee)?),
                None => self.interface,
            };
            let (value, data) = (self.event(interface, event)?, api::Bytes(data.clone()));
            Ok(api::ContractEvent { name: name.clone(), data, value, contract: event.callee() })
        };
        events.iter().map(describe).collect()
    }
}

/// The interfaces that one reply has parsed, by their text. Any further ones count as none.
#[derive(Default)]
pub(super) struct Interfaces(Vec<(Module, Option<Arc<Interface>>)>);

impl Interfaces {
    const MOST: usize = 16;

    pub(super) fn of(&mut self, module: Option<Module>) -> Option<&Interface> {
        let module = module?;
        let is_same = |(known, _): &(Module, _)| {
            known.custom_section(SECTION) == module.custom_section(SECTION)
        };
        let at = self.0.iter().position(is_same).unwrap_or(self.0.len());
        if at == self.0.len() && at < Self::MOST {
            self.0.push((module.clone(), interface(&module)));
        }
        self.0.get(at)?.1.as_deref()
    }
}
