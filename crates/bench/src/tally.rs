//! Ballots: the one that the ordinary traffic votes on, and one after the load on which all members do.

use anyhow::Context;
use marrowgate_client::Wait;
use marrowgate_treasury::{Question, Tally, Treasury};
use marrowgate_types::{Action, Call, Units};
use serde::{Deserialize, Serialize};

use super::News;
use super::payout::LEAST_TIP;
use super::population::Account;
use super::run::Run;
use super::setup::Setup;

/// The ballot that the ordinary traffic votes on.
pub(super) const BESIDE_THE_LOAD: &str = "load";
const AFTER_THE_LOAD: &str = "bench";
const CHOICES: [&str; 3] = ["yes", "no", "abstain"];

/// What the tally took.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TallyFigures {
    /// How many members voted.
    pub votes: u32,
    /// The blocks from the call's to the last step's, both counted.
    pub blocks: u64,
    /// What it was charged.
    pub units: Units,
}

fn choice(account: Account) -> u8 {
    (account % 7 % 3) as u8
}

pub(super) async fn open(
    setup: &Setup<'_>,
    treasury: Treasury,
    ballot: &str,
) -> anyhow::Result<()> {
    let choices = CHOICES.map(String::from).into();
    let question = Question { text: "Adopt the accounts?".into(), choices, closes_ms: None };
    setup.approve("opening the ballot", treasury, treasury.open_ballot(ballot, &question)).await
}

pub(super) fn vote(treasury: Treasury, ballot: &str, account: Account) -> Call {
    treasury.vote(ballot, choice(account))
}

/// Has every member vote, and tallies them. `shares` gives each member's weight.
pub(super) async fn vote_and_tally(
    run: &Run,
    setup: &Setup<'_>,
    treasury: Treasury,
    shares: impl Fn(Account) -> u64,
) -> anyhow::Result<TallyFigures> {
    let votes = run.population.len();
    open(setup, treasury, AFTER_THE_LOAD).await?;
    let vote = |account| Action::Call(vote(treasury, AFTER_THE_LOAD, account));
    setup.send("voting", votes, |account| Ok(run.population.sign(account, vote(account)))).await?;
    tally(run, setup, treasury, AFTER_THE_LOAD, &Vec::from_iter(0..votes), shares).await
}

/// Closes and tallies a ballot on which exactly these accounts have `voted`.
pub(super) async fn tally(
    run: &Run,
    setup: &Setup<'_>,
    treasury: Treasury,
    ballot: &str,
    voted: &[Account],
    shares: impl Fn(Account) -> u64,
) -> anyhow::Result<TallyFigures> {
    setup.approve("closing the ballot", treasury, treasury.close_ballot(ballot)).await?;
    let call = Call { tip: LEAST_TIP, ..treasury.tally(ballot, run.population.len().into()) };
    let total = call.max_units.0;
    let report = |info: &marrowgate_client::api::TransactionInfo| {
        (run.news)(News::Progress { what: "tallying", done: info.units.0, total });
    };
    let call = run.operator.sign(Action::Call(call))?;
    let info = setup.client.send(&call, Wait::FINAL, report).await?;
    let failed = || format!("the tally failed: {:?}", info.failure);
    let found: Tally = borsh::from_slice(info.output.as_ref().with_context(failed)?)?;

    let (mut weights, mut voters) = (vec![0; CHOICES.len()], vec![0; CHOICES.len()]);
    for &account in voted {
        weights[usize::from(choice(account))] += u128::from(shares(account));
        voters[usize::from(choice(account))] += 1;
    }
    run.expect(found.shares == weights && found.voters == voters, || {
        format!("the tally is {found:?}, not {weights:?} shares of {voters:?} voters")
    });
    let (started, ended) = info.started_height.zip(info.ended_height).with_context(failed)?;
    Ok(TallyFigures {
        votes: voted.len() as u32,
        blocks: ended.0 - started.0 + 1,
        units: info.units,
    })
}
