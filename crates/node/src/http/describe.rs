//! The ledger's records, as the API shows them.

use marrowgate_abi::{Interface, SECTION};
use marrowgate_api as api;
use marrowgate_ledger::{Computation, Contract, Entry, Event, Failure, Receipt, Status, Wait};
use marrowgate_types::TxId;
use serde_json::Value;

/// The changes of status among a block's receipts, as the API shows them.
pub fn changes(receipts: &[Receipt], block_is_final: bool) -> Vec<api::Outcome> {
    // A released call that finds no place has only come to wait for another reason.
    let still_waits =
        |it: &Receipt| it.entry == Entry::Updated && matches!(it.status, Status::Waiting(_));
    receipts.iter().filter(|it| !still_waits(it)).map(|it| outcome(it, block_is_final)).collect()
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
    api::Outcome { id: receipt.id, status, r#final, units: receipt.units, fee: receipt.fee }
}

pub(super) fn failure(failure: &Failure, step: Option<u64>) -> api::Failure {
    api::Failure {
        code: failure.cause.code().into(),
        message: failure.to_string(),
        winner: None,
        step,
        stack: failure.stack.iter().map(ToString::to_string).collect(),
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
pub(super) fn interface(contract: &Contract) -> Option<Interface> {
    Interface::parse(contract.module.custom_section(SECTION)?).ok()
}

pub(super) fn result(interface: Option<&Interface>, method: &str, output: &[u8]) -> Option<Value> {
    interface?.method(method).ok()?.decode_output(output).ok()
}

pub(super) fn events(interface: Option<&Interface>, events: &[Event]) -> Vec<api::ContractEvent> {
    let describe = |Event { name, data }: &Event| {
        let value = interface.and_then(|interface| interface.event(name)?.decode(data).ok());
        api::ContractEvent { name: name.clone(), data: api::Bytes(data.clone()), value }
    };
    events.iter().map(describe).collect()
}
