//! Refuses a change of addresses that would spoil a call which waits, or a ballot which is about to end.
//!
//! Before rules 7 the treasury dates a long change by its start, and no call gives way to one.

use anyhow::{bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_treasury::{Ahead, Change, Member, units};
use marrowgate_types::{Rules, Units};

use super::books::Books;
use super::in_line::is_busy;
use super::pay;
use super::restate::LOOKUPS_AT_ONCE;

/// A long call may take this many times as long as it would alone.
const SLOWDOWN: u64 = 10;
/// What a payout's prepaid units have to spare.
const SLACK: Units = Units(1_000);

/// `moved` has the present rows of those whom `changes` give another address.
pub(super) async fn check(
    books: &Books,
    changes: &[Change],
    moved: &[Member],
) -> anyhow::Result<()> {
    if moved.is_empty() {
        return Ok(());
    }
    let is_old = !books.has_rules(Rules::SEVENTH).await?;
    let is_long = units::may_be_long(changes.len(), &books.params);
    if is_busy(books, books.reader.treasury().fund).await? {
        check_payouts(books, moved.len() as u64, is_old && is_long).await?;
        if is_old {
            check_cash_outs(books, moved).await?;
        }
    }
    if is_old && is_long && changes.iter().any(|it| matches!(it, Change::Correct { .. })) {
        check_deadlines(books, changes.len()).await?;
    }
    Ok(())
}

/// A payout that waits must follow the `moves` with the units that it has, and must not pass them.
async fn check_payouts(books: &Books, moves: u64, may_pass: bool) -> anyhow::Result<()> {
    let ahead = Ahead::read(&books.reader).await?;
    for (order, call) in ahead.waiting_payouts() {
        let payout = pay::summarise(order, books.params.decimals);
        ensure!(
            !may_pass,
            "nothing was sent: the {payout} waits. Until the chain has moved to rules 7, it could begin while this \
             change runs, and pay the old addresses. Its sender can end it with `marrowgate cancel {call}`, and \
             approve it again after the change"
        );
        let needed = units::paying_after(order, &books.reader.prospect(order).await?, moves);
        let waiting = books.client.transaction(*call).await?.and_then(|it| it.waiting);
        ensure!(
            waiting.is_none_or(|it| needed <= it.max_units + SLACK),
            "nothing was sent: the {payout} waits, and has too few units to follow these members to their new \
             addresses. Its sender must first run `marrowgate top-up {call} --units {needed}`"
        );
    }
    Ok(())
}

async fn check_cash_outs(books: &Books, moved: &[Member]) -> anyhow::Result<()> {
    let fund = books.reader.treasury().fund;
    let lookups = moved.iter().map(async |Member { id, address, .. }| {
        let calls = books.client.open_calls(*address).await?.calls;
        match calls.iter().find(|it| it.contract == fund && it.method == "cash_out") {
            Some(call) => bail!(
                "nothing was sent: a cash-out of member {id:?} waits, as transaction {}. Until the chain has moved to \
                 rules 7, this change would send its coins back to the old address. Run this again once it has ended",
                call.id
            ),
            None => Ok(()),
        }
    });
    stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await
}

async fn check_deadlines(books: &Books, changes: usize) -> anyhow::Result<()> {
    let Books { reader, client, params } = books;
    let now = client.guardian(reader.treasury().register).await?.time.0;
    let running = now..=now + SLOWDOWN * units::tally_ms(units::amendment(changes), params);
    for ballot in reader.ballots().await?.into_iter().filter(|it| !it.closed) {
        ensure!(
            !reader.deadline(&ballot.id).await?.is_some_and(|it| running.contains(&it)),
            "nothing was sent: the ballot {:?} may end while this correction runs. Until the chain has moved to \
             rules 7, that would strike out votes after its end. Correct fewer members at a time, or wait for its end",
            ballot.id
        );
    }
    Ok(())
}
