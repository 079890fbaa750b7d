//! Prepares the chain for a run with ordinary transactions.
//!
//! *Loading* is the part that takes time in proportion to the accounts: funding them, minting their
//! tokens and making them a treasury's members. It can be saved for a later run. The rest is done
//! anew for each run: deploying the load contracts, funding the treasury, opening a ballot and inviting
//! the members.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_client::api::{Level, TxStatus};
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_treasury::{Member, Reader, Sender, Treasury, load};
use marrowgate_types::{Action, Address, Amount, Call, ChainId, Transaction};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::book::{self, EARLIER_GRANT};
use super::claims::{Inviter, SPONSOR_FUNDS};
use super::cue::Cue;
use super::population::{Origin, Population, Shape};
use super::{News, Scenario, payout, tally, token, usage};

/// Signed transactions are sent in groups of this many, which bounds the bench's memory.
const GROUP: usize = 200_000;
/// The same for those that mint, which are forty times as large.
const MINTS_PER_GROUP: u32 = 5_000;
/// Holds a [`Loaded`] until a run uses it up.
const LOADED_FILE: &str = "bench.json";
const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// What loading has put on a chain.
#[derive(Serialize, Deserialize)]
pub(super) struct Loaded {
    pub(super) origin: Origin,
    token: Option<Address>,
    /// The fund, the register and the ballots.
    treasury: Option<[Address; 3]>,
    /// The id of the last account's member.
    last_id: String,
}

impl Loaded {
    pub(super) fn is_in(dir: &Path) -> bool {
        // A file that cannot be looked at is reported when it is read.
        dir.join(LOADED_FILE).try_exists().unwrap_or(true)
    }

    /// Tells `population` which register its members' accounts belong to.
    pub(super) fn seat(self, population: &Population) -> Self {
        self.treasury.iter().for_each(|&[_, register, _]| population.seat_in(register));
        self
    }

    pub(super) fn save(&self, dir: &Path) -> anyhow::Result<()> {
        let (path, text) = (dir.join(LOADED_FILE), serde_json::to_vec_pretty(self)?);
        std::fs::create_dir_all(dir)
            .and_then(|()| marrowgate_disk::replace_file(&path, &text))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads what [`Self::save`] wrote. After a run the accounts are no longer as loaded, so a run that is
    /// whole deletes it. Parts ask the chain instead, so that theirs serves again with a copy of the homes.
    pub(super) fn take(dir: &Path, scenario: &Scenario, chain: ChainId) -> anyhow::Result<Self> {
        let (path, wanted) = (dir.join(LOADED_FILE), Shape::of(scenario));
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(&path)?)?);
        let loaded = read().with_context(|| format!("cannot read {}", path.display()))?;
        let (Origin { shape, .. }, dir) = (loaded.origin, dir.display());
        ensure!(loaded.origin.chain == chain, "{dir} was prepared on another chain");
        ensure!(
            shape == wanted,
            "{dir} was prepared for {shape:?}, and this scenario needs {wanted:?}"
        );
        if scenario.part.is_whole() {
            std::fs::remove_file(&path)?;
        }
        Ok(loaded)
    }

    /// The contracts that every part knows of, which are all but the heaps.
    pub(super) fn stage(&self, operator: Address) -> Stage {
        let treasury = |[fund, register, ballots]: [_; 3]| Treasury { fund, register, ballots };
        Stage {
            counter: Address::of_contract(operator, Cue::Counter.nonce(&self.origin)),
            heaps: Vec::new(),
            token: self.token,
            treasury: self.treasury.map(treasury),
            last_id: self.last_id.clone(),
        }
    }
}

/// The contracts that a run uses.
#[derive(Clone)]
pub(super) struct Stage {
    /// Takes the short calls of the ordinary traffic. It is never locked.
    pub(super) counter: Address,
    /// One for each endless computation.
    pub(super) heaps: Vec<Address>,
    pub(super) token: Option<Address>,
    pub(super) treasury: Option<Treasury>,
    /// The id of the member whose shares change during the payout.
    pub(super) last_id: String,
}

pub(super) struct Setup<'a> {
    pub(super) client: &'a Client,
    pub(super) operator: &'a Signer,
    pub(super) news: &'a (dyn Fn(News) + Send + Sync),
}

impl Setup<'_> {
    pub(super) async fn load(&self, population: &Population) -> anyhow::Result<Loaded> {
        let origin = population.origin;
        let shape = &origin.shape;
        let mut loaded = Loaded { origin, token: None, treasury: None, last_id: String::new() };
        if shape.are_members {
            let members = block_in_place(|| population.members());
            loaded.last_id.extend(members.last().map(|last| last.id.as_str()));
            let Treasury { fund, register, ballots } = self.create_treasury(members, shape).await?;
            loaded.treasury = Some([fund, register, ballots]);
            loaded = loaded.seat(population);
        }
        let funded = if shape.open_accounts { shape.accounts } else { shape.senders };
        let transfer = |account| {
            let (to, amount) = (population.address(account), book::funds(shape, account));
            Ok(self.operator.sign(Action::Transfer { to, amount })?)
        };
        self.send("funding accounts", funded, transfer).await?;
        if shape.holders > 0 {
            loaded.token = Some(self.create_token(population).await?);
        }
        Ok(loaded)
    }

    pub(super) async fn stage(
        &self,
        scenario: &Scenario,
        loaded: &Loaded,
        inviter: &Inviter,
    ) -> anyhow::Result<Stage> {
        let heaps = scenario.computations.as_ref().map_or(0, |computations| computations.count);
        let counter =
            self.operator.sign_with(Cue::Counter.nonce(&loaded.origin), load::deploy())?;
        let (_, heaps) = tokio::try_join!(
            self.send("deploying the counter", 1, |_| Ok(counter.clone())),
            self.deploy(load::deploy(), heaps)
        )?;
        let stage = Stage { heaps, ..loaded.stage(self.operator.address()) };
        let treasury = stage.treasury;
        if let Some(Treasury { fund, .. }) = treasury.filter(|_| scenario.payout.is_some()) {
            let deposit =
                Action::Transfer { to: fund, amount: payout::funds(scenario.load.accounts) };
            self.send_one("funding the treasury", deposit).await?;
        }
        if let Some(treasury) = treasury.filter(|_| scenario.load.votes > 0.0) {
            tally::open(self, treasury, tally::BESIDE_THE_LOAD).await?;
        }
        if let Some(Treasury { register, .. }) = treasury.filter(|_| scenario.load.claims > 0.0) {
            let (to, amount) = (Address::of_member(register, 0), SPONSOR_FUNDS);
            self.send_one("funding the sponsor", Action::Transfer { to, amount }).await?;
            self.send_one("inviting the members", inviter.approval(register)).await?;
        }
        Ok(stage)
    }

    async fn deploy(&self, action: Action, count: u32) -> anyhow::Result<Vec<Address>> {
        let signed: Vec<_> =
            (0..count).map(|_| self.operator.sign(action.clone())).collect::<Result<_, _>>()?;
        self.send("deploying contracts", count, |at| Ok(signed[at as usize].clone())).await?;
        let address =
            |sent: &Transaction| Address::of_contract(sent.body().sender, sent.body().nonce);
        Ok(signed.iter().map(address).collect())
    }

    async fn create_token(&self, population: &Population) -> anyhow::Result<Address> {
        let token = self.deploy(token::deploy(), 1).await?[0];
        let holders = block_in_place(|| population.by_address(population.origin.shape.holders));
        let mints: Vec<_> = holders.chunks(token::HOLDERS_PER_MINT as usize).collect();
        for group in mints.chunks(MINTS_PER_GROUP as usize) {
            let mint = |at| {
                let holders = group[at as usize].iter().map(|&it| population.address(it));
                Ok(self
                    .operator
                    .sign(Action::Call(token::mint(token, &Vec::from_iter(holders))))?)
            };
            self.send("minting tokens", group.len() as u32, mint).await?;
        }
        Ok(token)
    }

    async fn create_treasury(
        &self,
        members: Vec<Member>,
        shape: &Shape,
    ) -> anyhow::Result<Treasury> {
        let (count, began) = (shape.accounts, Instant::now());
        let progress =
            |done, total| (self.news)(News::Progress { what: "loading members", done, total });
        let treasury = marrowgate_treasury::create(
            Sender { client: self.client, signer: self.operator, wait: Wait::FINAL },
            &members,
            progress,
        )
        .await?;
        drop(members);
        self.say_done(format!("{count} members are loaded"), began);
        // The payout wins by its tip, and a chain that is used again keeps all its places.
        if self.client.contract(treasury.fund).await?.reserved {
            let unreserve = Action::Unreserve { contract: treasury.fund };
            self.send_one("ending the treasury's reservation", unreserve).await?;
        }
        if shape.paid_before {
            self.grant(treasury, count).await?;
        }
        Ok(treasury)
    }

    /// Pays every member, and waits until each has a row of their own.
    async fn grant(&self, treasury: Treasury, members: u32) -> anyhow::Result<()> {
        let amount = Amount(EARLIER_GRANT.0 * u128::from(members));
        self.send_one("funding the treasury", Action::Transfer { to: treasury.fund, amount })
            .await?;
        let (call, began) =
            (treasury.grant("earlier", EARLIER_GRANT, members.into()), Instant::now());
        let call = Call { tip: payout::LEAST_TIP, ..call };
        self.approve("paying an earlier grant", treasury, call).await?;
        self.say_done("An earlier grant has landed".into(), began);
        let (total, began) = (members.into(), Instant::now());
        while let Some(left) = usage::unfolded(&self.client.metrics().await?).filter(|&it| it > 0) {
            (self.news)(News::Progress { what: "folding", done: total - left.min(total), total });
            sleep(LOOK_PAUSE).await;
        }
        self.say_done("Its credits are folded".into(), began);
        Ok(())
    }

    fn say_done(&self, what: String, began: Instant) {
        (self.news)(News::Note(format!("{what}, after {:.1} s.", began.elapsed().as_secs_f64())));
    }

    /// Sends the operator's approval of something, which as the only officer's also does it.
    pub(super) async fn approve(
        &self,
        what: &'static str,
        treasury: Treasury,
        call: Call,
    ) -> anyhow::Result<()> {
        let reader = Reader::new(&self.client.at(Level::Confirmed), treasury);
        self.send_one(what, Action::Call(reader.bind(call).await?)).await
    }

    /// Sends a transaction of the operator's, which must succeed.
    pub(super) async fn send_one(&self, what: &'static str, action: Action) -> anyhow::Result<()> {
        let signed = self.client.sign(self.operator, action).await?;
        self.send(what, 1, |_| Ok(signed.clone())).await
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
