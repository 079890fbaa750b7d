//! The dividend, and what happens around it: a deposit that must go through, a withdrawal that
//! must wait, a change of shares that must change nothing, and the rush to spend.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use marrowgate_client::api::{CallRequest, Level, Outcome, TxStatus};
use marrowgate_treasury::{Basis, Change, Treasury, on};
use marrowgate_types::{Action, Amount, Call, Height, ProducerId, Units};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::book::Pays;
use super::cue::Cue;
use super::delivery::Operation;
use super::population::{Account, Population};
use super::run::Run;
use super::scenario::{Moment, Payout, When};
use super::setup::Stage;
use super::traffic::{self, Deed, Order};
use super::{News, background, closing, usage};

/// About 25 coins, and odd, so that the shares do not divide it evenly.
const PER_MEMBER: u128 = 25_000_003;
const DEPOSIT: Amount = Amount(7_000_000);
const WITHDRAWAL: Amount = Amount(5_000_000);
/// What the command line offers for an unreserved treasury on an idle chain.
pub(super) const LEAST_TIP: Amount = Amount(1);
const LANDING: When = When { moment: Moment::Landing, delay: Duration::ZERO };
const RUSH_LENGTH: Duration = Duration::from_secs(10);

/// What the payout took.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PayoutFigures {
    /// How many were paid.
    pub members: u32,
    /// The blocks from the call's to the last step's, both counted.
    pub blocks: u64,
    /// From the call being sent until its last step was seen final.
    pub seconds: f64,
    /// From then until its credits were all folded, if the load lasted that long.
    pub folding_s: Option<f64>,
    /// What it was charged.
    pub units: Units,
    /// The memory that the other computations held frozen when it was called.
    pub frozen_bytes_at_start: u64,
    /// The same when it had landed.
    pub frozen_bytes_at_end: u64,
    /// How many of its steps each producer added.
    pub steps_by_producer: BTreeMap<ProducerId, u64>,
}

fn dividend(members: Account) -> Amount {
    Amount(PER_MEMBER * u128::from(members))
}

/// What the treasury holds before the payout.
pub(super) fn funds(members: Account) -> Amount {
    dividend(members) + WITHDRAWAL
}

/// A member's shares after the change that is made while the payout runs.
pub(super) fn amended_shares(population: &Population, account: Account) -> u64 {
    population.shares(account) * if account == population.len() - 1 { 1_000 } else { 1 }
}

/// Each member's amount, worked out here and not by the treasury's code.
pub(super) fn amounts(population: &Population) -> Pays {
    let members = population.len();
    let mut each: Vec<_> = (0..members).into_par_iter().map(|it| population.shares(it)).collect();
    let total = u128::from(each.iter().sum::<u64>());
    each.par_iter_mut().for_each(|it| *it = (dividend(members).0 * u128::from(*it) / total) as u64);
    Arc::new(each)
}

/// The tip that gets a new computation the spare units.
pub(super) async fn winning_tip(run: &Run) -> Amount {
    let (_, queue) = run.ask(run.next_node(), async |client| client.computations().await).await;
    queue.leading_tip.max(LEAST_TIP)
}

/// Runs the payout to its end, or cancels it and gives `None` if the load ends first.
pub(super) async fn pay(
    run: &Arc<Run>,
    plan: &Payout,
    treasury: Treasury,
    Stage { heaps, last_id, .. }: &Stage,
    pays: Pays,
) -> anyhow::Result<Option<PayoutFigures>> {
    let request = CallRequest::new("basis", Vec::new());
    let (_, basis) = run
        .ask(run.next_node(), async |client| {
            client.at(Level::Confirmed).view(treasury.fund, &request).await
        })
        .await;
    let basis: Basis = borsh::from_slice(&basis.output)?;
    run.wait_until(plan.at).await;
    if plan.beside_full_heaps {
        background::until_full(run, heaps).await;
    }
    if run.load_over.is_cancelled() {
        return Ok(None);
    }
    let frozen = async || background::frozen_bytes(run, heaps).await.iter().sum::<u64>();
    let frozen_bytes_at_start = frozen().await;
    let members = run.population.len();
    let tip = winning_tip(run).await;
    let call = treasury.dividend("bench", dividend(members), members.into());
    let call = on(call, basis);
    let (sent, max_units) = (run.now(), call.max_units);
    let call = Action::Call(Call { tip, ..call });
    let mut payout = Operation::paying(run, Cue::Payout, call, pays.clone());
    let (started, _) = payout.until(|progress| progress.first).await?;
    run.say(format!("Block {started}: one transaction begins to pay {members} members."));
    run.reach(Moment::Payout);

    let ((end, frozen_bytes_at_end), (ended, withdrawn)) = tokio::try_join!(
        async { Ok((follow(run, payout.clone(), max_units).await?, frozen().await)) },
        meddle(run, treasury, basis, last_id, payout.clone())
    )?;
    let (landed, outcome, seen) = end;
    let paid = outcome.status == TxStatus::Succeeded;
    let spent = if paid { Amount(pays.iter().sum::<u64>().into()) } else { Amount::ZERO };
    closing::check_balance(
        run,
        "the treasury",
        treasury.fund,
        ended,
        funds(members) + DEPOSIT - withdrawn - spent,
    )
    .await;
    run.expect(paid || run.load_over.is_cancelled(), || format!("the payout failed: {outcome:?}"));
    Ok(paid.then(|| PayoutFigures {
        members,
        blocks: landed.0 - started.0 + 1,
        seconds: f64::from(seen - sent) / 1_000.0,
        folding_s: None,
        units: outcome.units,
        frozen_bytes_at_start,
        frozen_bytes_at_end,
        steps_by_producer: payout.progress.borrow().steps_by_producer.clone(),
    }))
}

/// Reports the payout's progress until it ends. Returns its last block and when that was seen.
async fn follow(
    run: &Arc<Run>,
    mut payout: Operation,
    max_units: Units,
) -> anyhow::Result<(Height, Outcome, u32)> {
    let report = async {
        loop {
            let progress = payout.progress.borrow_and_update().clone();
            let total = max_units.0;
            let done = if progress.end.is_some() { total } else { progress.offered.0.min(total) };
            (run.news)(News::Progress { what: "paying", done, total });
            // The prepaid units include a margin, so half the work is less than half of them.
            if 5 * done >= 2 * total {
                run.reach(Moment::Midway);
            }
            if progress.end.is_some() || payout.progress.changed().await.is_err() {
                break;
            }
        }
    };
    if run.load_over.run_until_cancelled(report).await.is_none() {
        payout.cancel(run);
    }
    let (height, outcome) = payout.end().await?;
    run.reach(Moment::Landing);
    if outcome.status == TxStatus::Succeeded {
        run.say(format!("Block {height}: the payout lands, for every member at once."));
    }
    Ok((height, outcome, run.now()))
}

/// Acts on the treasury while the payout runs. Returns the height at which all of that had ended,
/// and what was withdrawn.
async fn meddle(
    run: &Arc<Run>,
    treasury: Treasury,
    basis: Basis,
    last_id: &str,
    mut payout: Operation,
) -> anyhow::Result<(Height, Amount)> {
    // A payout that still waits for a place holds no lock, and has not read the register.
    payout.until(|progress| progress.has_begun.then_some(())).await?;
    let last = run.population.len() - 1;
    let (id, shares) = (last_id.into(), amended_shares(&run.population, last));
    let change = Change::SetShares { id, shares };
    let withdraw = treasury.withdraw("rent", run.operator.address(), WITHDRAWAL);
    let mut withdrawal = Operation::send(run, Action::Call(on(withdraw, basis)));
    let mut deposit = Operation::send(run, Action::Transfer { to: treasury.fund, amount: DEPOSIT });
    let mut amendment = Operation::send(run, Action::Call(on(treasury.amend(&[change]), basis)));

    let (held, status) = withdrawal.until(|progress| progress.first).await?;
    if status == TxStatus::Waiting {
        run.say(format!(
            "Block {held}: a withdrawal waits, because the payout locks the treasury."
        ));
    }
    let mut latest = Height::ZERO;
    for (operation, what) in [
        (&mut deposit, "a deposit to the treasury goes through"),
        (
            &mut amendment,
            "the last member's shares grow a thousandfold, too late for this dividend",
        ),
    ] {
        let (height, outcome) = operation.end().await?;
        run.expect(outcome.status == TxStatus::Succeeded, || {
            format!("not so: {what}: {outcome:?}")
        });
        run.say(format!("Block {height}: {what}."));
        latest = latest.max(height);
    }
    let ((landed, paid), (withdrawn, outcome)) = (payout.end().await?, withdrawal.end().await?);
    let block = run.ask(run.next_node(), async |client| client.raw_block(withdrawn).await).await.1;
    // Before rules 5, cancelling a payout voids every approval that waits behind it.
    let lapses = paid.status == TxStatus::Failed
        && status == TxStatus::Waiting
        && block.block.rules < marrowgate_types::Rules::FIFTH;
    let (what, due, amount) = match lapses {
        true => ("the withdrawal lapses", TxStatus::Failed, Amount::ZERO),
        false => ("the withdrawal goes through", TxStatus::Succeeded, WITHDRAWAL),
    };
    run.expect(outcome.status == due, || format!("not so: {what}: {outcome:?}"));
    run.say(format!("Block {withdrawn}: {what}."));
    run.expect(withdrawn >= landed, || {
        format!("P3: the withdrawal ran at height {withdrawn}, and the lock held until {landed}")
    });
    Ok((latest.max(landed).max(withdrawn), amount))
}

/// The seconds from the landing until no credit is left to fold. It gives up when the load ends.
pub(super) async fn folding(run: &Run) -> Option<f64> {
    let folded = async {
        run.scenario.payout.as_ref()?;
        run.wait_until(LANDING).await;
        let landed = run.now();
        loop {
            sleep(run.block_time()).await;
            let (_, metrics) =
                run.ask(run.next_node(), async |client| client.metrics().await).await;
            if usage::unfolded(&metrics)? == 0 {
                return Some(f64::from(run.now() - landed) / 1_000.0);
            }
        }
    };
    run.load_over.run_until_cancelled(folded).await.flatten()
}

/// Once the payout has landed, members who had no money before spend some of it.
pub(super) async fn rush(run: &Arc<Run>, plan: &Payout) {
    if let Some(share) = run.scenario.sending()
        && run.wait_until(LANDING).await
    {
        let (first, shop) = (run.scenario.load.senders, run.population.len() - 1);
        let own = traffic::spread(run, plan.rush, RUSH_LENGTH).filter(|it| share.has(it.0));
        let orders = own.map(|(number, due)| Order {
            due,
            from: first + number,
            deed: Deed::Transfer { to: shop, amount: Amount(1_000) },
        });
        traffic::offer(run, orders, run.scenario.load.request_size).await;
    }
}
