//! The chain's present terms, and the changes to them.

use marrowgate_api::{ChainInfo, DecidedChange, HandoverProof, ProposalInfo, Seat};
use marrowgate_ledger::{Proposal, State};
use marrowgate_types::{Epoch, Handover, Hash, Restart};

use super::App;
use super::reply::{Reply, json};

fn describe(state: &State, (id, proposal): (Hash, Proposal)) -> ProposalInfo {
    let next = state.epoch().committee.after(&proposal.decision.change);
    let ready = next.ids().filter(|&node| proposal.is_ready(node, state.time()));
    ProposalInfo {
        proposal: id,
        until: proposal.until,
        ready: ready.filter_map(|node| next.key(node)).collect(),
        ready_needed: next.final_quorum(),
        approvals: proposal.approvals.into_iter().collect(),
        change: proposal.decision.change,
    }
}

/// The restarts that have begun a timeline, oldest first.
pub(super) fn restarts(state: &State) -> Reply<Vec<Restart>> {
    let mut all = Vec::new();
    for epoch in state.epochs().all().iter().filter(|it| it.committee.is_restart()) {
        all.extend(state.handover(epoch.number)?.as_ref().and_then(Handover::restart).cloned());
    }
    Ok(all)
}

fn chain_info(state: &State) -> Reply<ChainInfo> {
    let Epoch { number, committee, params, rules, .. } = &**state.epoch();
    let mut changes = Vec::new();
    for epoch in 1..=number + 1 {
        let begun = state.epochs().all().get(epoch as usize);
        let restart = begun.filter(|it| it.committee.is_restart()).map(|it| it.committee.hash());
        let handover = restart.map(|_| state.handover(epoch)).transpose()?.flatten();
        let begins = handover.as_ref().and_then(Handover::restart);
        let ended = state.epochs().all()[epoch as usize - 1].stamp();
        changes.extend(state.decision(epoch)?.map(|decision| DecidedChange {
            proposal: restart.unwrap_or_else(|| decision.change.id(committee.chain(), ended)),
            epoch,
            change: decision.change,
            first_height: begun.map(|it| it.first_height),
            timeline: begins.map(Restart::timeline),
            declares_loss: begins.is_some_and(Restart::declares_loss),
        }));
    }
    let seats = committee.ids().zip(committee.names()).zip(committee.keys());
    Ok(ChainInfo {
        height: state.height(),
        epoch: *number,
        rules: *rules,
        params: params.clone(),
        steward: state.steward(),
        producers: seats.map(|((id, name), key)| Seat { id, name: name.clone(), key }).collect(),
        final_quorum: committee.final_quorum(),
        committee: committee.hash(),
        timeline: committee.timeline(),
        changes,
        proposals: state.proposals()?.into_iter().map(|it| describe(state, it)).collect(),
    })
}

/// The handovers that lead from the genesis to the committee that made this state final.
pub(super) fn handovers(state: &State) -> Reply<Vec<HandoverProof>> {
    let mut all = Vec::new();
    for epoch in 1..=state.epoch().number {
        all.extend(state.handover(epoch)?.map(HandoverProof::from));
    }
    Ok(all)
}

/// The producers, parameters and rules as of the last confirmed block, with the changes that have been
/// decided or proposed. It is served also while the node is not ready.
#[utoipa::path(get, path = "/v1/chain", responses((status = OK, body = ChainInfo)))]
pub(super) async fn chain(api: App) -> Reply {
    let state = api.node.view().confirmed.state.clone();
    api.lanes.reads.run(move || Ok(json(&chain_info(&state)?))).await
}
