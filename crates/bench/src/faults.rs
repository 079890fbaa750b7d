//! Carries out a scenario's faults on the processes of a devnet, and undoes each.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use super::run::{RETRY_PAUSE, Run};
use super::scenario::{Fault, Harm};
use marrowgate_devnet::{CrashPoint, Devnet, DevnetError, Node};
use marrowgate_types::Epochs;

/// The leader is killed this long before its slot, too late for the others to skip it.
const BEFORE_SLOT: Duration = Duration::from_millis(5);

/// One fault as it happened.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FaultFigures {
    /// What happened.
    pub action: Harm,
    /// To whom.
    pub nodes: Vec<usize>,
    /// When, in seconds since the load began.
    pub at_s: f64,
    /// How many blocks were confirmed while it lasted.
    pub blocks_meanwhile: usize,
    /// How many of the blocks confirmed while it lasted were first seen at the nodes that it hit.
    pub blocks_at_those_nodes: usize,
    /// From the end of the fault until the last of the nodes was ready and current.
    pub back_in_service_s: f64,
}

/// Keeps the disks that `roll_back` faults will put back.
pub(super) fn save_disks(devnet: &Devnet, faults: &[Fault]) -> Result<(), DevnetError> {
    let rolled_back = faults.iter().filter(|fault| fault.action == Harm::RollBack);
    rolled_back.flat_map(|fault| &fault.nodes).try_for_each(|&node| devnet.node(node).save())
}

fn in_words(harm: Harm) -> &'static str {
    match harm {
        Harm::Kill => "killing",
        Harm::KillLeader => "killing the next leader,",
        Harm::Pause => "pausing",
        Harm::Partition => "cutting off",
        Harm::Wipe => "wiping",
        Harm::RollBack => "rolling back",
        Harm::CrashInStep => "a crash inside a step, at",
        Harm::CrashBeforeWrite => "a crash before a block is written, at",
        Harm::CrashBeforeVote => "a crash before a vote, at",
    }
}

/// Gives `None` if the load ends before the fault is due. On given nodes it only says when their
/// operator is to cause it.
pub(super) async fn inflict(
    run: &Arc<Run>,
    devnet: Option<&Devnet>,
    fault: &Fault,
) -> anyhow::Result<Option<FaultFigures>> {
    if !run.wait_until(fault.at).await {
        return Ok(None);
    }
    let action = fault.action;
    let Some(devnet) = devnet else {
        run.say(format!("Fault: it is time for {action:?}, for {:?}.", fault.length));
        run.load_over.run_until_cancelled(sleep(fault.length)).await;
        return Ok(None);
    };
    let nodes =
        if action == Harm::KillLeader { vec![next_leader(run).await] } else { fault.nodes.clone() };
    let each = |act: &dyn Fn(&Node) -> Result<(), DevnetError>| {
        block_in_place(|| nodes.iter().try_for_each(|&node| act(devnet.node(node))))
    };
    let at_s = f64::from(run.now()) / 1_000.0;
    match action {
        Harm::Kill | Harm::KillLeader => each(&Node::kill)?,
        Harm::Pause => each(&Node::pause)?,
        Harm::Wipe => each(&|node| node.kill().and_then(|()| node.wipe()))?,
        Harm::RollBack => each(&|node| node.kill().and_then(|()| node.roll_back()))?,
        Harm::Partition => {
            let others: Vec<_> =
                (0..run.nodes.len()).filter(|node| !nodes.contains(node)).collect();
            devnet.partition(&[&nodes, &others]);
        }
        Harm::CrashInStep => crash(run, devnet, &nodes, CrashPoint::InStep).await?,
        Harm::CrashBeforeWrite => crash(run, devnet, &nodes, CrashPoint::BeforeWrite).await?,
        Harm::CrashBeforeVote => crash(run, devnet, &nodes, CrashPoint::BeforeVote).await?,
    }
    let victims = Vec::from_iter(nodes.iter().map(|node| format!("node {node}"))).join(", ");
    run.say(format!("Fault: {} {victims}, for {:?}.", in_words(action), fault.length));
    let began = run.now();
    run.load_over.run_until_cancelled(sleep(fault.length)).await;
    let first_to_see: Vec<usize> = {
        let record = run.record.lock();
        record.confirmed.values().filter(|(at, _)| *at >= began).map(|&(_, node)| node).collect()
    };
    let blocks_meanwhile = first_to_see.len();
    let blocks_at_those_nodes = first_to_see.iter().filter(|node| nodes.contains(node)).count();
    match action {
        Harm::Pause => each(&Node::resume)?,
        Harm::Partition => devnet.heal(),
        _ => each(&Node::start)?,
    }
    let (over, patience) = (Instant::now(), run.scenario.patience);
    let is_back = timeout(patience, back_in_service(run, &nodes)).await.is_ok();
    let back_in_service_s = over.elapsed().as_millis() as f64 / 1_000.0;
    if is_back {
        run.say(format!("Back in service {back_in_service_s} s after the fault ended: {victims}."));
    } else {
        run.violation(format!(
            "after {action:?}, nodes {nodes:?} were not back in service within {patience:?}"
        ));
    }
    Ok(Some(FaultFigures {
        action,
        nodes,
        at_s,
        blocks_meanwhile,
        blocks_at_those_nodes,
        back_in_service_s,
    }))
}

/// Carries out the scenario's loss. On given nodes it only says when their operator is to.
pub(super) async fn lose_followers(run: &Run, devnet: Option<&Devnet>) -> anyhow::Result<()> {
    let Some(loss) = &run.scenario.loss else { return Ok(()) };
    if run.wait_until(loss.at).await {
        run.say(format!("Loss: it is time for {} followers to go.", run.roster.doomed.len()));
        if let Some(devnet) = devnet {
            let mut doomed = run.roster.doomed.iter();
            block_in_place(|| doomed.try_for_each(|&node| devnet.node(node).pause()))?;
        }
    }
    Ok(())
}

/// Waits until just before the next slot, and returns the producer whose turn that is.
async fn next_leader(run: &Run) -> usize {
    let mut entered = run.entered.subscribe();
    drop(entered.changed().await);
    let height = *entered.borrow();
    let (_, block) =
        run.ask(run.next_node(), async |client| client.block_outcomes(height).await).await;
    let slot = Duration::from_millis(
        Epochs::new(&run.genesis).current().slots.next_start(block.block.time).0,
    );
    let wait = (SystemTime::UNIX_EPOCH + slot - BEFORE_SLOT).duration_since(SystemTime::now());
    sleep(wait.unwrap_or_default()).await;
    (block.producer.index() + 1) % run.genesis.producers.len()
}

async fn crash(
    run: &Run,
    devnet: &Devnet,
    nodes: &[usize],
    point: CrashPoint,
) -> anyhow::Result<()> {
    for node in nodes.iter().map(|&node| devnet.node(node)) {
        block_in_place(|| node.kill().and_then(|()| node.start_to_crash(point)))?;
        let started = Instant::now();
        while node.exit_status().is_none() && started.elapsed() < run.scenario.patience {
            sleep(RETRY_PAUSE).await;
        }
        ensure!(node.crashed_as_told(), "a node did not crash at {point:?}:\n{}", node.log());
    }
    Ok(())
}

/// Returns once each node is ready and has confirmed what any node had when this was called.
async fn back_in_service(run: &Run, nodes: &[usize]) {
    let known = run.record.lock().confirmed.last_key_value().map(|(&height, _)| height);
    for &node in nodes {
        let current = |status: marrowgate_client::api::Status| {
            status.ready && Some(status.confirmed_height) >= known
        };
        while !run.nodes[node].status().await.is_ok_and(current) {
            sleep(RETRY_PAUSE).await;
        }
    }
}
