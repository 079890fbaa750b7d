//! The order of a run: the load with the scenario's events beside it, and then the checks.

use std::future::pending;
use std::sync::Arc;

use futures_util::future::{OptionFuture, join_all, try_join_all};
use futures_util::{FutureExt, stream};
use marrowgate_client::Client;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, sleep_until, timeout};

use super::book::Pays;
use super::claims::SPONSOR_FUNDS;
use super::cue::{Cue, Cues};
use super::delivery::Operation;
use super::replacement::{self, Operators};
use super::run::Run;
use super::setup::{Setup, Stage};
use super::traffic::Stream;
use super::{
    FaultFigures, FollowerFigures, ListFigures, Moment, PayoutFigures, ReplacementFigures, Report,
    Surge, TallyFigures, WaitingFigures,
};
use super::{background, closing, faults, list, payout, reads, tally, traffic, usage};
use marrowgate_devnet::Devnet;

/// Without a duration, the load goes on for this many blocks after the long work and the faults.
const TAIL_BLOCKS: u32 = 5;

/// What the long work and the faults need, each if the scenario has it.
pub(super) struct Props<'a> {
    pub(super) pays: Option<Pays>,
    pub(super) rows: Option<list::Rows>,
    pub(super) operators: Option<Operators>,
    pub(super) devnet: Option<&'a Devnet>,
}

/// What came of the long work and the faults.
struct Events {
    payout: Option<PayoutFigures>,
    list: Option<ListFigures>,
    replacement: Option<ReplacementFigures>,
    waiting: Option<WaitingFigures>,
    faults: Vec<FaultFigures>,
}

pub(super) async fn play(
    run: &Arc<Run>,
    client: &Client,
    stage: &Stage,
    props: Props<'_>,
) -> anyhow::Result<Report> {
    let scenario = &run.scenario;
    run.say(format!("The load begins: {} transactions a second.", scenario.load.rate));
    let long_work = async {
        let mut computations = background::start(run, &stage.heaps).await;
        let lock = scenario.waiting.is_some().then(|| computations.remove(0));
        anyhow::Ok((events(run, client, stage, props, lock).await?, computations))
    };
    let usages = (0..run.nodes.len()).map(|node| usage::measure(run.clone(), node));
    let reads = reads::read(run.clone(), scenario.load.reads);
    let ((events, computations), (), (), _, nodes, folding_s) = tokio::try_join!(
        long_work,
        load(run, stage).map(Ok),
        end_the_others(run),
        run.load_over.run_until_cancelled(reads).map(Ok),
        join_all(usages).map(Ok),
        payout::folding(run).map(Ok),
    )?;
    let Events { payout, list, replacement, waiting, faults } = events;

    run.say("The load is over. Checking every balance and every node's root.".into());
    background::stop(run, &computations);
    wait_for_the_others(run, client).await;
    let lost_with_disk = closing::drain(run).await;
    let [counted, released] = run.record.lock().calls_run;
    let height = *run.entered.borrow();
    closing::check_balances(run, height).await;
    closing::check_counter(run, height, stage.counter, counted).await;
    if waiting.is_some() {
        closing::check_counter(run, height, stage.heaps[0], released).await;
    }
    if scenario.load.claims > 0.0 {
        let left = SPONSOR_FUNDS.saturating_sub(run.record.lock().book.sponsored);
        closing::check_balance(run, "the sponsor", run.population.sponsor(), height, left).await;
    }
    if let Some(token) = stage.token {
        closing::check_tokens(run, height, token).await;
    }
    let tally = ballots(run, client, stage, payout.is_some()).await?;
    closing::check_nodes(run, height).await;

    let record = run.record.lock();
    Ok(Report {
        payout_blocks: payout.as_ref().map(|payout| payout.blocks),
        balances_checked: run.population.len(),
        followers: FollowerFigures::new(&record, &run.roster, height),
        payout: payout.map(|payout| PayoutFigures { folding_s, ..payout }),
        list,
        replacement,
        waiting,
        faults,
        lost_with_disk,
        tally,
        nodes,
        ..Report::new(run, &record)
    })
}

fn cues<'a>(run: &'a Run, client: &'a Client) -> Cues<'a> {
    Cues { client, operator: &run.operator, origin: &run.population.origin }
}

/// Ends the other parts' load with this one's, even if long work is left.
async fn end_the_others(run: &Arc<Run>) -> anyhow::Result<()> {
    if !run.scenario.part.is_whole() {
        run.load_over.cancelled().await;
        Operation::cue(run, Cue::End).end().await?;
    }
    Ok(())
}

/// Waits until the book has all that the other parts sent.
async fn wait_for_the_others(run: &Run, client: &Client) {
    let (cues, patience) = (cues(run, client), run.scenario.patience);
    let ends = async |part| match timeout(patience, cues.hear(Cue::Done(part))).await {
        Ok(height) => run.until_entered(height).await,
        Err(_) => run.violation(format!("part {part} has not ended within {patience:?}")),
    };
    join_all(run.scenario.part.others().map(ends)).await;
}

/// What a part other than the first does: its share of the load, timed by the first's `payout`.
pub(super) async fn play_along(
    run: &Arc<Run>,
    client: &Client,
    stage: &Stage,
    payout: Option<Operation>,
    rows: Option<list::Rows>,
) -> anyhow::Result<Report> {
    let (scenario, cues) = (&run.scenario, cues(run, client));
    run.say("The load begins.".into());
    let follow_payout = async {
        let (plan, mut payout) = scenario.payout.as_ref().zip(payout)?;
        let moments = async {
            payout.until(|progress| progress.first).await.ok()?;
            run.reach(Moment::Payout);
            payout.end().await.ok().map(|_| run.reach(Moment::Landing))
        };
        tokio::join!(run.load_over.run_until_cancelled(moments), payout::rush(run, plan)).0?
    };
    let end = cues.hear(Cue::End).map(|_| run.end_load());
    let list = async {
        let (treasury, rows) = stage.treasury.zip(rows)?;
        run.load_over.run_until_cancelled(cues.hear(Cue::ListDue)).await?;
        let list = list::pay(run, client, treasury, rows).await;
        Operation::cue(run, Cue::ListOver);
        or_violation(run, "the list", list)
    };
    let (list, ..) = tokio::join!(
        list,
        load(run, stage),
        surges(run, stage),
        follow_payout,
        run.load_over.run_until_cancelled(reads::read(run.clone(), scenario.load.reads)),
        run.load_over.run_until_cancelled(end),
    );
    run.say("The load is over. Part 1 checks every balance.".into());
    let lost_with_disk = closing::drain(run).await;
    let height = *run.entered.borrow();
    Operation::cue(run, Cue::Done(scenario.part.number)).end().await?;
    closing::check_nodes(run, height).await;
    let record = run.record.lock();
    let followers = FollowerFigures::new(&record, &run.roster, height);
    Ok(Report { followers, list, lost_with_disk, ..Report::new(run, &record) })
}

/// Ends the load at the first Ctrl-C, so that what is due still ends and is checked. Returns at the second.
pub(super) async fn interrupted_twice(run: &Run) -> std::io::Result<()> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    interrupts.recv().await;
    if !run.load_over.is_cancelled() {
        run.violation(format!("the load was interrupted after {} s", run.end_load() / 1_000));
    }
    run.say("Finishing what is due, and then the checks. Press Ctrl-C again to skip both.".into());
    interrupts.recv().await;
    Ok(())
}

/// The report of a run that was interrupted twice, or whose chain has stood still for too long. No balance has been checked.
pub(super) fn cut_short(run: &Run, what: String) -> Report {
    let mut record = run.record.lock();
    let unfinished = record.in_flight.len();
    record.violations.count += 1;
    record.violations.examples.insert(0, format!("{what}; {unfinished} transactions never ended"));
    Report::new(run, &record)
}

/// Sends the ordinary traffic, and ends the load if it has a duration.
async fn load(run: &Arc<Run>, stage: &Stage) {
    let load = &run.scenario.load;
    let end = async {
        if let Some(duration) = run.scenario.duration {
            run.load_over.run_until_cancelled(sleep_until(run.start + duration)).await;
            run.end_load();
        }
    };
    if load.sign_first {
        let signed = stream::iter(std::mem::take(&mut *run.signed.lock()));
        tokio::join!(traffic::offer_signed(run, signed, load.request_size), end);
    } else {
        let orders = traffic::ordinary(run, stage, Stream::of_the_load(run));
        tokio::join!(traffic::offer(run, orders, load.request_size), end);
    }
}

async fn surges(run: &Arc<Run>, stage: &Stage) {
    let numbered = run.scenario.surges.iter().zip(1..);
    join_all(numbered.map(|(plan, number)| surge(run, stage, plan, number))).await;
}

async fn surge(run: &Arc<Run>, stage: &Stage, plan: &Surge, number: u64) {
    if run.wait_until(plan.at).await {
        run.say(format!("A surge begins: {} more transactions a second.", plan.rate));
        let stream = Stream { number, begins: run.now(), rate: plan.rate };
        let orders = traffic::ordinary(run, stage, stream)
            .take_while(|order| u128::from(order.due - stream.begins) < plan.length.as_millis());
        // A part that neither sends nor reads must still last as long.
        let reads = reads::read(run.clone(), plan.reads).then(|()| pending::<()>());
        let reads = timeout(plan.length, reads);
        tokio::join!(
            traffic::offer(run, orders, run.scenario.load.request_size),
            run.load_over.run_until_cancelled(reads)
        );
    }
}

/// Carries out the long work and the faults, each at its time. Waiting calls wait behind `lock`.
async fn events(
    run: &Arc<Run>,
    client: &Client,
    stage: &Stage,
    Props { pays, rows, operators, devnet }: Props<'_>,
    lock: Option<Operation>,
) -> anyhow::Result<Events> {
    let scenario = &run.scenario;
    let pay = async {
        let Some(((plan, treasury), pays)) = scenario.payout.as_ref().zip(stage.treasury).zip(pays)
        else {
            return Ok((None, None));
        };
        let rush = payout::rush(run, plan).map(Ok);
        let due = OptionFuture::from(scenario.list.as_ref().map(|list| run.wait_until(list.at)));
        let (payout, (), is_due) =
            tokio::try_join!(payout::pay(run, plan, treasury, stage, pays), rush, due.map(Ok))?;
        if is_due != Some(true) {
            return Ok((payout, None));
        }
        let Some(rows) = rows else {
            // The list's deposit must not come before the treasury's balance has been checked.
            Operation::cue(run, Cue::ListDue);
            run.load_over.run_until_cancelled(cues(run, client).hear(Cue::ListOver)).await;
            return Ok((payout, None));
        };
        let list = list::pay(run, client, treasury, rows).await;
        anyhow::Ok((payout, or_violation(run, "the list", list)))
    };
    let wait = async {
        let Some((plan, lock)) = scenario.waiting.as_ref().zip(lock) else { return Ok(None) };
        background::fill_and_release(run, plan, stage.heaps[0], lock).await.map(Some)
    };
    let replace = async {
        let plan = scenario.replacement.as_ref().zip(operators.as_ref())?;
        or_violation(run, "the replacement", replacement::replace(run, client, devnet, plan).await)
    };
    let inflict = scenario.faults.iter().map(|fault| faults::inflict(run, devnet, fault));
    let ((payout, list), replacement, waiting, faults, (), ()) = tokio::try_join!(
        pay,
        replace.map(Ok),
        wait,
        try_join_all(inflict),
        faults::lose_followers(run, devnet),
        surges(run, stage).map(Ok)
    )?;
    if scenario.duration.is_none() {
        sleep(TAIL_BLOCKS * run.block_time()).await;
        run.end_load();
    }
    Ok(Events {
        payout,
        list,
        replacement,
        waiting,
        faults: faults.into_iter().flatten().collect(),
    })
}

/// Counts work that has failed as a violation, so that a long run still gives its other figures.
fn or_violation<T>(run: &Run, what: &str, done: anyhow::Result<Option<T>>) -> Option<T> {
    done.inspect_err(|error| run.violation(format!("{what} failed: {error:#}"))).ok()?
}

/// Tallies the load's votes, and holds the ballot that may follow a payout. Gives the last tally.
async fn ballots(
    run: &Run,
    client: &Client,
    stage: &Stage,
    has_paid: bool,
) -> anyhow::Result<Option<TallyFigures>> {
    let Some(treasury) = stage.treasury else { return Ok(None) };
    let (setup, mut last) = (Setup { client, operator: &run.operator, news: &*run.news }, None);
    if run.scenario.load.votes > 0.0 {
        let (voted, shares) = (run.record.lock().book.voters(), |it| run.population.shares(it));
        let ballot = tally::BESIDE_THE_LOAD;
        last = Some(tally::tally(run, &setup, treasury, ballot, &voted, shares).await?);
    }
    if has_paid && run.scenario.payout.as_ref().is_some_and(|plan| plan.tally) {
        let shares = |account| payout::amended_shares(&run.population, account);
        last = Some(tally::vote_and_tally(run, &setup, treasury, shares).await?);
    }
    Ok(last)
}
