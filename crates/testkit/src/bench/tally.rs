//! After the load: every member signs a vote, and one call tallies them.

use anyhow::Context;
use marrowgate_client::Wait;
use marrowgate_client::api::Level;
use marrowgate_treasury::{Question, Reader, Tally, Treasury};
use marrowgate_types::{Action, Call, Units};
use serde::Serialize;

use super::News;
use super::payout::LEAST_TIP;
use super::population::Account;
use super::run::Run;
use super::setup::Setup;

const BALLOT: &str = "bench";
const CHOICES: [&str; 3] = ["yes", "no", "abstain"];

/// What the tally took.
#[derive(Debug, Clone, Serialize)]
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

/// `shares` gives each member's weight.
pub(super) async fn vote_and_tally(
    run: &Run,
    setup: &Setup<'_>,
    treasury: Treasury,
    shares: impl Fn(Account) -> u64,
) -> anyhow::Result<TallyFigures> {
    let votes = run.population.len();
    let signed = |call| Ok(run.operator.sign(Action::Call(call))?);
    let choices = CHOICES.map(String::from).into();
    let question = Question { text: "Adopt the accounts?".into(), choices, closes_ms: None };
    let reader = Reader::new(&setup.client.at(Level::Confirmed), treasury);
    let opening = reader.bind(treasury.open_ballot(BALLOT, &question)).await?;
    setup.send("opening the ballot", 1, |_| signed(opening.clone())).await?;
    let vote = |account| Action::Call(treasury.vote(BALLOT, choice(account)));
    setup.send("voting", votes, |account| Ok(run.population.sign(account, vote(account)))).await?;
    let closing = reader.bind(treasury.close_ballot(BALLOT)).await?;
    setup.send("closing the ballot", 1, |_| signed(closing.clone())).await?;

    let call = Call { tip: LEAST_TIP, ..treasury.tally(BALLOT, votes.into()) };
    let total = call.max_units.0;
    let report = |info: &marrowgate_client::api::TransactionInfo| {
        (run.news)(News::Progress { what: "tallying", done: info.units.0, total });
    };
    let info = setup.client.send(&signed(call)?, Wait::FINAL, report).await?;
    let failed = || format!("the tally failed: {:?}", info.failure);
    let found: Tally = borsh::from_slice(info.output.as_ref().with_context(failed)?)?;

    let (mut weights, mut voters) = (vec![0; CHOICES.len()], vec![0; CHOICES.len()]);
    for account in 0..votes {
        weights[usize::from(choice(account))] += u128::from(shares(account));
        voters[usize::from(choice(account))] += 1;
    }
    run.expect(found.shares == weights && found.voters == voters, || {
        format!("the tally is {found:?}, not {weights:?} shares of {voters:?} voters")
    });
    let (started, ended) = info.started_height.zip(info.ended_height).with_context(failed)?;
    Ok(TallyFigures { votes, blocks: ended.0 - started.0 + 1, units: info.units })
}
