//! Prepares the chain for a run with ordinary transactions: funds the senders, deploys the load
//! contracts, and creates and funds the treasury.

use anyhow::{Context, ensure};
use marrowgate_client::api::TxStatus;
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_treasury::{Sender, Treasury, load};
use marrowgate_types::{Action, Address, Amount, Transaction};
use rayon::prelude::*;

use super::book::Book;
use super::population::Population;
use super::{News, Scenario, payout};

/// Enough for a busy sender's fees and transfers in any run.
const SENDER_FUNDS: Amount = Amount(1_000_000_000_000);
/// Signed transactions are sent in groups of this many, which bounds the bench's memory.
const GROUP: usize = 200_000;

/// The contracts that a run uses.
pub(super) struct Stage {
    /// Takes the short calls of the ordinary traffic. It is never locked.
    pub(super) counter: Address,
    /// One for each endless computation.
    pub(super) heaps: Vec<Address>,
    pub(super) treasury: Option<Treasury>,
}

pub(super) struct Setup<'a> {
    pub(super) client: &'a Client,
    pub(super) operator: &'a Signer,
    pub(super) news: &'a (dyn Fn(News) + Send + Sync),
}

impl Setup<'_> {
    pub(super) async fn prepare(
        &self,
        scenario: &Scenario,
        population: &Population,
    ) -> anyhow::Result<(Stage, Book)> {
        let mut book = Book::new(population.len());
        let load = &scenario.load;
        let funded = if load.open_accounts { load.accounts } else { load.senders };
        let funds = |account| if account < load.senders { SENDER_FUNDS } else { Amount(1) };
        (0..funded).for_each(|account| book.credit(account, funds(account)));
        let transfer = |account| {
            let (to, amount) = (population.address(account), funds(account));
            Ok(self.operator.sign(Action::Transfer { to, amount })?)
        };
        self.send("funding accounts", funded, transfer).await?;

        let heaps = scenario.computations.as_ref().map_or(0, |computations| computations.count);
        let deployments: Vec<_> =
            (0..=heaps).map(|_| self.operator.sign(load::deploy())).collect::<Result<_, _>>()?;
        self.send("deploying contracts", heaps + 1, |at| Ok(deployments[at as usize].clone()))
            .await?;
        let address =
            |sent: &Transaction| Address::of_contract(sent.body().sender, sent.body().nonce);
        let (counter, heaps) =
            (address(&deployments[0]), deployments[1..].iter().map(address).collect());

        let treasury = match scenario.payout {
            Some(_) => Some(self.create_treasury(population).await?),
            None => None,
        };
        Ok((Stage { counter, heaps, treasury }, book))
    }

    async fn create_treasury(&self, population: &Population) -> anyhow::Result<Treasury> {
        let members: Vec<_> = (0..population.len())
            .into_par_iter()
            .map(|account| population.member(account))
            .collect();
        let progress =
            |done, total| (self.news)(News::Progress { what: "loading members", done, total });
        let treasury = marrowgate_treasury::create(
            Sender { client: self.client, signer: self.operator, wait: Wait::FINAL },
            &members,
            progress,
        )
        .await?;
        // The payout wins by its tip, and a chain that is used again keeps all its places.
        let is_reserved = self.client.contract(treasury.fund).await?.reserved;
        let deposit = Action::Transfer { to: treasury.fund, amount: payout::funds(population) };
        let actions = [deposit, Action::Unreserve { contract: treasury.fund }];
        let sign = |at| Ok(self.operator.sign(actions[at as usize].clone())?);
        self.send("funding the treasury", 1 + u32::from(is_reserved), sign).await?;
        Ok(treasury)
    }

    /// Sends `count` transactions, all of which must succeed.
    pub(super) async fn send(
        &self,
        what: &'static str,
        count: u32,
        make: impl Fn(u32) -> anyhow::Result<Transaction> + Sync,
    ) -> anyhow::Result<()> {
        for first in (0..count).step_by(GROUP) {
            let numbers = first..count.min(first + GROUP as u32);
            let group: Vec<_> = numbers.into_par_iter().map(&make).collect::<Result<_, _>>()?;
            let progress = |ended| {
                let done = u64::from(first) + ended as u64;
                (self.news)(News::Progress { what, done, total: count.into() });
            };
            let outcomes =
                self.client.send_all(&group, Wait::FINAL, progress).await.context(what)?;
            let failed = outcomes.iter().find(|outcome| outcome.status != TxStatus::Succeeded);
            ensure!(failed.is_none(), "{what}: a transaction failed: {failed:?}");
        }
        Ok(())
    }
}
