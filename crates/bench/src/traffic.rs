//! Decides from the seed what is sent and when, and sends it on time whatever the nodes do.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_treasury::load;
use marrowgate_types::{Action, Amount, Call, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tokio::task::spawn_blocking;
use tokio::time::sleep_until;

use super::delivery::{Outgoing, deliver};
use super::population::Account;
use super::record::{Effect, Ms, Work};
use super::run::Run;
use super::scenario::Keys;
use super::setup::Stage;
use super::{claims, tally, token};

/// A tenth of the traffic comes from this many senders.
const BUSY_SENDERS: Account = 4;
const BURST_PERIOD_S: f64 = 20.0;
const BURST_FRACTION: f64 = 0.1;
/// Transactions are signed in groups of about this size, several groups ahead of their time.
const SIGNING_GROUP: usize = 500;
const GROUPS_AHEAD: usize = 8;

/// A transaction that is due.
pub(super) struct Order {
    pub(super) due: Ms,
    pub(super) from: Account,
    pub(super) deed: Deed,
}

pub(super) enum Deed {
    Transfer { to: Account, amount: Amount },
    Call { call: Call, work: Work },
    Claim,
    SponsoredPayment { to: Account },
}

/// One stream of ordinary traffic: the load itself, or a surge.
#[derive(Clone, Copy)]
pub(super) struct Stream {
    /// Streams with different numbers are unrelated.
    pub(super) number: u64,
    pub(super) begins: Ms,
    pub(super) rate: u32,
}

impl Stream {
    pub(super) fn of_the_load(run: &Run) -> Self {
        Self { number: 0, begins: 0, rate: run.scenario.load.rate }
    }
}

/// This part's ordinary traffic, without end: Poisson arrivals, of the kinds and among the keys of the scenario.
pub(super) fn ordinary<'a>(
    run: &'a Run,
    stage: &Stage,
    stream: Stream,
) -> impl Iterator<Item = Order> + use<'a> {
    let (load, holders) = (&run.scenario.load, run.population.origin.shape.holders);
    let Stage { counter, token, treasury, .. } = *stage;
    let mut random = ChaCha8Rng::seed_from_u64(run.scenario.seed);
    random.set_stream(stream.number | u64::from(run.scenario.part.number - 1) << 32);
    let own_rate = run.scenario.sending().map_or(0, |share| share.count(stream.rate));
    let calm = (1.0 - load.burst * BURST_FRACTION) / (1.0 - BURST_FRACTION);
    let mut seconds = f64::from(stream.begins) / 1_000.0;
    std::iter::repeat_with(move || {
        let bursting = seconds % BURST_PERIOD_S < BURST_PERIOD_S * BURST_FRACTION;
        let rate = f64::from(own_rate) * if bursting { load.burst } else { calm };
        seconds -= (1.0 - random.random::<f64>()).ln() / rate;
        let is_busy = random.random_bool(0.1) && load.keys == Keys::Skewed;
        let senders = if is_busy { BUSY_SENDERS } else { load.senders };
        let mut from = random.random_range(0..senders.min(load.senders));
        // Each kind is drawn from what those before it have left. No number is drawn for a kind that
        // is not wanted, so a new kind leaves the traffic of every earlier scenario as it was.
        let mut left = 1.0;
        let mut is = |part: f64| {
            let chance = (part / left).clamp(0.0, 1.0);
            left -= part;
            chance > 0.0 && random.random_bool(chance)
        };
        let deed = if let Some(contract) = token.filter(|_| is(load.tokens)) {
            let to = recipient(&mut random, load.keys, holders);
            let amount = random.random_range(1..=1_000);
            let call = token::send(contract, run.population.address(to), amount);
            Deed::Call { call, work: Work::SendTokens { to, amount } }
        } else if let Some(treasury) = treasury.filter(|_| is(load.votes))
            && let Some(voter) = run.population.next_voter()
        {
            from = voter;
            Deed::Call {
                call: tally::vote(treasury, tally::BESIDE_THE_LOAD, from),
                work: Work::Vote,
            }
        } else if is(load.claims)
            && let Some(member) = run.population.next_claimant()
        {
            from = member;
            Deed::Claim
        } else if is(load.sponsored)
            && let Some(member) = run.record.lock().book.next_payer()
        {
            from = member;
            Deed::SponsoredPayment { to: recipient(&mut random, load.keys, load.accounts) }
        } else if random.random_bool((load.calls / left.max(f64::EPSILON)).min(1.0)) {
            Deed::Call { call: load::count(counter), work: Work::Count }
        } else {
            let to = recipient(&mut random, load.keys, load.accounts);
            Deed::Transfer { to, amount: Amount(random.random_range(1..=1_000)) }
        };
        Order { due: stream.begins.max((seconds * 1_000.0) as Ms), from, deed }
    })
    .take(if own_rate == 0 { 0 } else { usize::MAX })
}

/// One of the first `count` accounts. The busiest are the last, so they are not the busy senders.
fn recipient(random: &mut ChaCha8Rng, keys: Keys, count: Account) -> Account {
    match keys {
        Keys::Uniform => random.random_range(0..count),
        Keys::Skewed => {
            count.saturating_sub((f64::from(count) + 1.0).powf(random.random()) as Account)
        }
    }
}

/// `count` due times, evenly spaced over `length` from now, each with its number.
pub(super) fn spread(
    run: &Run,
    count: u32,
    length: Duration,
) -> impl Iterator<Item = (u32, Ms)> + use<> {
    let now = run.now();
    (0..count).map(move |number| (number, now + (length * number / count).as_millis() as Ms))
}

/// `orders` in groups for signing, each of whole requests.
fn groups(
    mut orders: impl Iterator<Item = Order>,
    request_size: usize,
) -> impl Iterator<Item = Vec<Order>> {
    let group_size = SIGNING_GROUP.next_multiple_of(request_size);
    std::iter::from_fn(move || {
        Some(orders.by_ref().take(group_size).collect::<Vec<_>>()).filter(|group| !group.is_empty())
    })
}

fn sign_group(run: &Run, group: Vec<Order>) -> Vec<Outgoing> {
    group.into_iter().map(|order| sign(run, order)).collect()
}

/// Signs all of the load that is due within the scenario's duration.
pub(super) fn sign_first(run: &Run, stage: &Stage) -> Vec<Vec<Outgoing>> {
    run.say("Signing the load.".into());
    let length = run.scenario.duration.unwrap_or_default().as_millis();
    let orders = ordinary(run, stage, Stream::of_the_load(run));
    let due = orders.take_while(|order| u128::from(order.due) <= length);
    let groups = Vec::from_iter(groups(due, run.scenario.load.request_size));
    groups.into_par_iter().map(|group| sign_group(run, group)).collect()
}

/// Sends each of `orders` that falls due before the load ends: on time, or as soon as the backlog
/// has room. So an overload cannot hide a wait by keeping a transaction from being sent.
pub(super) async fn offer(
    run: &Arc<Run>,
    orders: impl Iterator<Item = Order>,
    request_size: usize,
) {
    let signing = |group: Vec<Order>| {
        let run = run.clone();
        spawn_blocking(move || sign_group(&run, group))
    };
    let signed = stream::iter(groups(orders, request_size)).map(signing).buffered(GROUPS_AHEAD);
    offer_signed(run, signed.map(|it| it.expect("signing does not panic")), request_size).await;
}

/// The same for groups that are signed.
pub(super) async fn offer_signed(
    run: &Arc<Run>,
    mut signed: impl futures_util::Stream<Item = Vec<Outgoing>> + Unpin,
    request_size: usize,
) {
    // Until then the backlog was full, so the nodes and not the bench had made it late.
    let mut held_until = 0;
    while let Some(group) = signed.next().await {
        let mut group = group.into_iter();
        loop {
            let request: Vec<_> = group.by_ref().take(request_size).collect();
            let Some(due) = request.last().map(|last| last.due) else { break };
            if run.now() <= due {
                let its_time = sleep_until(run.start + Duration::from_millis(due.into()));
                run.load_over.run_until_cancelled(its_time).await;
            }
            if run.load_length.get().is_some_and(|&length| due > length) {
                return;
            }
            let late = run.now().saturating_sub(due.max(held_until));
            run.record.lock().machine.sending.add(late, request.len());
            let is_held = run.backlog.available_permits() < request.len();
            let room = run.backlog.clone().acquire_many_owned(request.len() as u32).await;
            held_until = if is_held { run.now() } else { held_until };
            deliver(run, request, Some(room.expect("the backlog is never closed")));
        }
    }
}

fn sign(run: &Run, Order { due, from, deed }: Order) -> Outgoing {
    let population = &run.population;
    let transaction = match deed {
        Deed::Transfer { to, amount } => {
            population.sign(from, Action::Transfer { to: population.address(to), amount })
        }
        Deed::Claim => run.inviter.claim(population, from),
        Deed::SponsoredPayment { to } => claims::payment(population, from, to),
        Deed::Call { ref call, .. } => population.sign(from, Action::Call(call.clone())),
    };
    Outgoing { due, effect: effect(run, from, &deed, &transaction), transaction }
}

/// What the `transaction` that does `deed` should do to the book.
pub(super) fn effect(run: &Run, from: Account, deed: &Deed, transaction: &Transaction) -> Effect {
    let size = transaction.size_units();
    match *deed {
        Deed::Transfer { to, amount } => Effect::Transfer { from, to, amount, size },
        Deed::Claim => Effect::Sponsored { from, to: None, units: size + NONCE_WORD_UNITS },
        Deed::SponsoredPayment { to } => Effect::Sponsored { from, to: Some(to), units: size },
        Deed::Call { ref call, work } => {
            let prepaid = run.genesis.params.unit_price.checked_times(call.max_units);
            Effect::Call {
                from,
                prepaid: prepaid.expect("the genesis bounds the unit price"),
                work,
            }
        }
    }
}
