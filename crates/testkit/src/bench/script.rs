//! The order of a run: the load with the scenario's events beside it, and then the checks.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use marrowgate_client::Client;
use tokio::time::{sleep, timeout};

use super::delivery::Operation;
use super::record::Ms;
use super::run::Run;
use super::setup::{Setup, Stage};
use super::{FaultFigures, FollowerFigures, PayoutFigures, Report, TallyFigures, WaitingFigures};
use super::{background, closing, faults, payout, reads, tally, traffic, usage};
use crate::devnet::Devnet;

/// Without a duration, the load goes on for this many blocks after the long work and the faults.
const TAIL_BLOCKS: u32 = 5;

/// What came of the long work and the faults.
struct Events {
    payout: Option<PayoutFigures>,
    waiting: Option<WaitingFigures>,
    faults: Vec<FaultFigures>,
}

pub(super) async fn play(
    run: &Arc<Run>,
    client: &Client,
    stage: &Stage,
    devnet: Option<&Devnet>,
) -> anyhow::Result<Report> {
    let scenario = &run.scenario;
    run.say(format!("The load begins: {} transactions a second.", scenario.load.rate));
    let start = |plan| background::start(run, plan, &stage.heaps);
    let mut computations = scenario.computations.as_ref().map(start).unwrap_or_default();
    let lock = scenario.waiting.is_some().then(|| computations.remove(0));
    let usages = (0..run.nodes.len()).map(|node| usage::measure(run.clone(), node));
    let (Events { payout, waiting, faults }, duration, _, nodes) = tokio::try_join!(
        events(run, stage, devnet, lock),
        async { Ok(load(run, stage).await) },
        async { Ok(run.load_over.run_until_cancelled(reads::read(run.clone())).await) },
        async { Ok(join_all(usages).await) },
    )?;

    run.say("The load is over. Checking every balance and every node's root.".into());
    background::stop(run, &computations);
    let lost_with_disk = closing::drain(run).await;
    let [counted, released] = run.record.lock().calls_run;
    let height = *run.entered.borrow();
    closing::check_balances(run, height).await;
    closing::check_counter(run, height, stage.counter, counted).await;
    if waiting.is_some() {
        closing::check_counter(run, height, stage.heaps[0], released).await;
    }
    let tally = if payout.is_some() { ballot(run, client, stage).await? } else { None };
    closing::check_nodes(run, height).await;

    let record = run.record.lock();
    Ok(Report {
        payout_blocks: payout.as_ref().map(|payout| payout.blocks),
        balances_checked: run.population.len(),
        followers: FollowerFigures::new(&record, &run.roster, height),
        payout,
        waiting,
        faults,
        lost_with_disk,
        tally,
        nodes,
        ..Report::new(&record, duration)
    })
}

/// Sends the ordinary traffic, and returns how long it lasted.
async fn load(run: &Arc<Run>, stage: &Stage) -> Ms {
    let orders = traffic::ordinary(run, stage.counter);
    let offer = traffic::offer(run, orders, run.scenario.load.request_size);
    drop(timeout(run.scenario.duration.unwrap_or(Duration::MAX), offer).await);
    run.load_over.cancel();
    run.now()
}

/// Carries out the long work and the faults, each at its time. Waiting calls wait behind `lock`.
async fn events(
    run: &Arc<Run>,
    stage: &Stage,
    devnet: Option<&Devnet>,
    lock: Option<Operation>,
) -> anyhow::Result<Events> {
    let scenario = &run.scenario;
    let pay = async {
        let Some((plan, treasury)) = scenario.payout.as_ref().zip(stage.treasury) else {
            return Ok(None);
        };
        let rush = payout::rush(run, plan).map(Ok);
        anyhow::Ok(tokio::try_join!(payout::pay(run, plan, treasury, &stage.heaps), rush)?.0)
    };
    let wait = async {
        let Some((plan, lock)) = scenario.waiting.as_ref().zip(lock) else { return Ok(None) };
        background::fill_and_release(run, plan, stage.heaps[0], lock).await.map(Some)
    };
    let inflict = devnet
        .iter()
        .flat_map(|devnet| scenario.faults.iter().map(|fault| faults::inflict(run, devnet, fault)));
    let (payout, waiting, faults, ()) =
        tokio::try_join!(pay, wait, try_join_all(inflict), faults::lose_followers(run, devnet))?;
    if scenario.duration.is_none() {
        sleep(TAIL_BLOCKS * run.block_time()).await;
        run.load_over.cancel();
    }
    Ok(Events { payout, waiting, faults: faults.into_iter().flatten().collect() })
}

/// Holds the ballot that may follow a payout.
async fn ballot(run: &Run, client: &Client, stage: &Stage) -> anyhow::Result<Option<TallyFigures>> {
    let wanted = run.scenario.payout.as_ref().is_some_and(|plan| plan.tally);
    let Some(treasury) = stage.treasury.filter(|_| wanted) else { return Ok(None) };
    let setup = Setup { client, operator: &run.operator, news: &*run.news };
    let shares = |account| payout::amended_shares(&run.population, account);
    tally::vote_and_tally(run, &setup, treasury, shares).await.map(Some)
}
