//! The endless computations, and the calls that wait behind the first of them.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_treasury::load::{self, Churn};
use marrowgate_types::{Action, Address, Amount, Call, Units};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::delivery::Operation;
use super::record::Work;
use super::run::Run;
use super::scenario::Waiting;
use super::traffic::{self, Deed, Order};

/// Waiting calls arrive in bulk, so many share a request.
const REQUEST_SIZE: usize = 50;
const PATIENCE: Duration = Duration::from_secs(600);
const LOOK_PAUSE: Duration = Duration::from_millis(50);
/// A tip is ranked at the part of its offers that a call pays for. Filling a page costs more than
/// writing one word of it, so a full heap with more pages than a block may touch lets the next lead.
const LARGE_TIP: Amount = Amount(100);
/// What a large computation asks for beyond its heap's whole MiB, for the rest and the stack.
const SPARE_MIB: u16 = 2;

/// What happened to the waiting calls.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WaitingFigures {
    /// The most that waited at once.
    pub longest_line: usize,
    /// From the first being due until all were seen parked, if that was before the load ended.
    pub parking_s: Option<f64>,
    /// From the end of the lock being seen final until the last call was.
    pub release_s: f64,
}

/// Starts one computation on each of `heaps`. The large ones fill theirs before the others start.
pub(super) async fn start(run: &Arc<Run>, heaps: &[Address]) -> Vec<Operation> {
    let Some(plan) = &run.scenario.computations else { return Vec::new() };
    let churn = |at: usize, heap_bytes| {
        let seed = run.scenario.seed.wrapping_mul(1_000_003).wrapping_add(at as u64);
        Churn::new(seed, heap_bytes, plan.pages_per_step, None)
    };
    let start_large = |at: usize| {
        let call = Churn { spin: 0, ..churn(at, plan.large_heap_bytes) }.call(heaps[at]);
        let memory_mib = (plan.large_heap_bytes >> 20) as u16 + SPARE_MIB;
        Operation::send(run, Call { tip: LARGE_TIP, ..call }.with_memory(Some(memory_mib)))
    };
    let start_small =
        |at: usize| Operation::send(run, Action::Call(churn(at, plan.heap_bytes).call(heaps[at])));
    let small = heaps.len() - plan.large as usize;
    let large = Vec::from_iter((small..heaps.len()).map(start_large));
    if !large.is_empty() {
        until_each_holds(run, &heaps[small..], plan.large_heap_bytes).await;
    }
    (0..small).map(start_small).chain(large).collect()
}

/// The memory that each live computation of the scenario's has frozen, as a node reports it.
pub(super) async fn frozen_bytes(run: &Run, heaps: &[Address]) -> Vec<u64> {
    let (_, queue) = run.ask(run.next_node(), async |client| client.computations().await).await;
    let own = queue.computations.iter().filter(|live| heaps.contains(&live.contract));
    own.map(|live| live.memory_bytes).collect()
}

/// Waits until every computation holds its whole heap, or the load ends.
pub(super) async fn until_full(run: &Run, heaps: &[Address]) {
    let Some(plan) = &run.scenario.computations else { return };
    until_each_holds(run, heaps, plan.heap_bytes).await;
}

async fn until_each_holds(run: &Run, heaps: &[Address], heap_bytes: u32) {
    let is_full = |frozen: &[u64]| {
        let filling = frozen.iter().any(|&bytes| bytes < heap_bytes.into());
        !filling && frozen.len() == heaps.len()
    };
    let filled = timeout(PATIENCE, async {
        while !is_full(&frozen_bytes(run, heaps).await) {
            sleep(run.block_time()).await;
        }
    });
    if let Some(filled) = run.load_over.run_until_cancelled(filled).await {
        run.expect(filled.is_ok(), || format!("the heaps are not full after {PATIENCE:?}"));
    }
}

/// Cancels the computations, none of which may have ended by itself.
pub(super) fn stop(run: &Arc<Run>, computations: &[Operation]) {
    for computation in computations {
        let end = computation.progress.borrow().end;
        run.expect(end.is_none(), || format!("an endless computation ended: {end:?}"));
        computation.cancel(run);
    }
}

/// Fills the line of `contract`, which `lock` locks, then cancels that and waits for the line.
pub(super) async fn fill_and_release(
    run: &Arc<Run>,
    plan: &Waiting,
    contract: Address,
    mut lock: Operation,
) -> anyhow::Result<WaitingFigures> {
    // A block freezes only so much, so among hundreds of others it may start some blocks late.
    lock.until(|progress| (progress.offered > Units::ZERO).then_some(())).await?;
    let mut parking_s = None;
    let fill = async {
        if run.wait_until(plan.at).await {
            let first_due = run.now();
            let orders = traffic::spread(run, plan.calls, plan.over).map(|(number, due)| Order {
                due,
                from: number % run.scenario.load.senders,
                deed: Deed::Call { call: load::count(contract), work: Work::CountInLine },
            });
            traffic::offer(run, orders, REQUEST_SIZE).await;
            let all_parked = line_reaches(run, plan.calls as usize);
            if run.load_over.run_until_cancelled(all_parked).await == Some(true) {
                parking_s = Some(f64::from(run.now() - first_due) / 1_000.0);
                run.say(format!("{} calls wait on a locked contract.", plan.calls));
            }
        }
    };
    tokio::join!(fill, run.wait_until(plan.release));
    stop(run, std::slice::from_ref(&lock));
    lock.end().await?;
    let unlocked = run.now();
    line_reaches(run, 0).await;
    let release_s = f64::from(run.now() - unlocked) / 1_000.0;
    run.say(format!("The lock is lifted, and {release_s} s later every waiting call has run."));
    Ok(WaitingFigures { longest_line: run.record.lock().longest_line, parking_s, release_s })
}

/// Waits until `length` calls wait. A line that stops short of it is a violation.
async fn line_reaches(run: &Run, length: usize) -> bool {
    let reached = async {
        while run.record.lock().line.len() != length {
            sleep(LOOK_PAUSE).await;
        }
    };
    let reached = timeout(PATIENCE, reached).await.is_ok();
    run.expect(reached, || format!("P3: the line has not reached {length} calls in {PATIENCE:?}"));
    reached
}
