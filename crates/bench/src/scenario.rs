//! The scenario file: the network, the load, the long work and the faults of one run.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_client::api::limits::SUBMIT_TRANSACTIONS;
use serde::{Deserialize, Serialize};

use super::part::{Part, Share};
use super::setup::Loaded;

/// One run of the bench.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Decides the shares, and who sends what to whom and when.
    pub seed: u64,
    /// How long the load lasts. Without it, the load lasts until the long work and faults are over.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    /// How long the bench waits for a final block, or for a node to come back, before it gives up.
    #[serde(default = "Scenario::usual_patience", with = "humantime_serde")]
    pub patience: Duration,
    /// When the load begins, in seconds since 1970, unless preparing takes longer.
    #[serde(skip)]
    pub start_at_s: Option<u64>,
    /// A folder in which [`prepare`](super::prepare) may have left accounts for this run.
    #[serde(skip)]
    pub prepared: Option<PathBuf>,
    /// The share of the run that this machine does.
    #[serde(skip)]
    pub part: Part,
    /// The devnet to start, unless the run is given nodes.
    pub network: Network,
    /// The ordinary traffic.
    pub load: Load,
    /// Spells of more such traffic.
    #[serde(default)]
    pub surges: Vec<Surge>,
    /// One dividend to every account.
    pub payout: Option<Payout>,
    /// A payment by list, which follows it.
    pub list: Option<List>,
    /// Computations that never end.
    pub computations: Option<Computations>,
    /// Calls that wait on a locked contract.
    pub waiting: Option<Waiting>,
    /// What goes wrong, and when.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Followers that are lost for good.
    pub loss: Option<Loss>,
    /// A producer that a new one replaces.
    pub replacement: Option<Replacement>,
}

/// A devnet.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// How many producers.
    pub producers: usize,
    /// How many followers. They are numbered after the producers.
    #[serde(default)]
    pub followers: usize,
    /// The genesis parameters to start from.
    #[serde(default)]
    pub profile: marrowgate_node::Profile,
    /// The length of a slot, if not the profile's.
    #[serde(default, with = "humantime_serde")]
    pub block_time: Option<Duration>,
    /// Genesis parameters, each as `PARAM=VALUE`.
    #[serde(default)]
    pub set: Vec<String>,
    /// Every node's settings, each as `SECTION.NAME=VALUE`.
    #[serde(default)]
    pub settings: Vec<String>,
}

/// Open-loop traffic: each transaction is due at a time that the seed decides.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Transactions a second, on average.
    pub rate: u32,
    /// How many accounts receive. They are also the payout's members.
    pub accounts: u32,
    /// How many of the accounts send.
    pub senders: u32,
    /// Whether every account holds money before the load begins.
    pub open_accounts: bool,
    /// Whether the treasury has paid every account a grant, long enough ago for it to be folded.
    pub paid_before: bool,
    /// Whether the accounts that do not send are members' accounts, with no key to begin with.
    pub keyless: bool,
    /// How senders and recipients are drawn.
    pub keys: Keys,
    /// The fraction of transactions that add one to a counter.
    pub calls: f64,
    /// The fraction that send tokens.
    pub tokens: f64,
    /// The fraction that are votes on one ballot.
    pub votes: f64,
    /// The fraction that are claims of members without keys.
    pub claims: f64,
    /// The fraction that are sponsored payments of members who have claimed. The rest are transfers.
    pub sponsored: f64,
    /// How many of the accounts hold tokens and are sent them, if not just the senders.
    pub holders: Option<u32>,
    /// In the first 2 s of every 20, the rate is this many times the average.
    pub burst: f64,
    /// Balance reads a second, each checked.
    pub reads: u32,
    /// Whether only the followers are asked for them.
    pub read_at_followers: bool,
    /// In a run of several parts, how many of the last make the reads and send nothing. With 0, all that send also read.
    pub reading_parts: u32,
    /// How many transactions share an HTTP request, which is sent when the last is due.
    pub request_size: usize,
    /// If not 0, each member has a connection to themselves and makes all the requests of a real client.
    /// At most this many are open on a load machine, and 2,048 more for reads. One node gets at most twice an even share.
    pub connections: usize,
    /// The nodes through which it enters, counting from 0. By default, all.
    pub through: Vec<usize>,
    /// The node from which the bench reads each block's outcomes. By default that is the first to have it,
    /// and in a run of several parts a follower.
    pub observer: Option<usize>,
    /// How many other nodes each sender knows.
    pub fallbacks: usize,
    /// Whether all members of a node know the same others, evenly spaced, as if their cooperative had
    /// given them one list. Otherwise each member's are drawn at random.
    pub rings: bool,
    /// Whether all of the load is signed before the clock starts, so that signing limits no rate. It needs
    /// a `duration`, and about 500 bytes of memory for each transaction.
    pub sign_first: bool,
    /// Whether a sender who leaves a node sends what that had acknowledged to the next.
    pub resend: bool,
    /// Whether a sender that is told "full", or finds all `connections` in use, tries again or gives up.
    pub retry_when_full: bool,
    /// Whether the blocks may be full of calls, so that ordinary ones may be parked.
    pub crowded: bool,
}

/// How accounts are drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Keys {
    /// Recipients follow Zipf's law, and four senders send a tenth of everything.
    Skewed,
    /// Every sender, every recipient and nine reads in ten are drawn evenly, so no cache helps.
    Uniform,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rate: 2_000,
            accounts: 400_000,
            senders: 20_000,
            open_accounts: false,
            paid_before: false,
            keyless: false,
            keys: Keys::Skewed,
            calls: 0.0,
            tokens: 0.0,
            votes: 0.0,
            claims: 0.0,
            sponsored: 0.0,
            holders: None,
            burst: 1.0,
            reads: 20,
            read_at_followers: false,
            reading_parts: 0,
            request_size: 1,
            connections: 0,
            through: Vec::new(),
            observer: None,
            fallbacks: 5,
            rings: false,
            sign_first: false,
            resend: false,
            retry_when_full: true,
            crowded: false,
        }
    }
}

/// Traffic of the same kinds as the [`Load`], on top of it.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    /// When it begins.
    pub at: When,
    /// How long it lasts.
    #[serde(rename = "for", with = "humantime_serde")]
    pub length: Duration,
    /// The transactions that it adds each second.
    pub rate: u32,
    /// The checked reads that it adds each second.
    #[serde(default)]
    pub reads: u32,
}

/// A dividend. While it runs, a deposit is made, a withdrawal waits and a member's shares change.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payout {
    /// When it is called.
    pub at: When,
    /// Whether it also waits until every one of the [`Computations`] has filled its heap.
    #[serde(default)]
    pub beside_full_heaps: bool,
    /// How many members, who held nothing of their own, spend in the 10 s after it lands.
    #[serde(default)]
    pub rush: u32,
    /// Whether, after the load, every member votes and the ballots are tallied.
    #[serde(default)]
    pub tally: bool,
}

/// A payment of different amounts to some of the members.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct List {
    /// When its ids are first looked up, unless the [`Payout`] has yet to land.
    pub at: When,
    /// How many members it pays.
    pub rows: u32,
    /// In a run of several parts, whether part 2 makes the list and nothing else. Otherwise part 1 does.
    #[serde(default)]
    pub own_part: bool,
}

/// A change of producers. The newcomer is one more node, the last, and does not run until then.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// When the newcomer starts.
    pub at: When,
    /// The producer that then loses its seat.
    pub leaver: usize,
}

/// Computations that start with the load and run until it ends.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Computations {
    /// How many.
    pub count: u32,
    /// The random bytes that each holds.
    pub heap_bytes: u32,
    /// The scattered pages that each rewrites in a least step.
    pub pages_per_step: u32,
    /// How many of them hold `large_heap_bytes` instead, and touch as many pages as a step may.
    #[serde(default)]
    pub large: u32,
    /// The random bytes that each large one holds.
    #[serde(default)]
    pub large_heap_bytes: u32,
}

/// Short calls to the contract that the first of the [`Computations`] locks.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiting {
    /// How many.
    pub calls: u32,
    /// When the first is due.
    pub at: When,
    /// How long they take to arrive.
    #[serde(with = "humantime_serde")]
    pub over: Duration,
    /// When the computation is cancelled, which lifts the lock, unless calls are still to be parked.
    pub release: When,
}

/// Something that happens to some nodes.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it begins.
    pub at: When,
    /// What happens.
    pub action: Harm,
    /// To whom, counting from 0.
    #[serde(default)]
    pub nodes: Vec<usize>,
    /// How long until the nodes are started, resumed or reconnected.
    #[serde(default, rename = "for", with = "humantime_serde")]
    pub length: Duration,
}

/// Followers that go silent at once, with their links left open, and never come back.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// When.
    pub at: When,
    /// With 5, the fifth follower is lost, and the tenth, and so on.
    pub one_in: NonZeroUsize,
}

/// What a [`Fault`] does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// SIGKILL.
    Kill,
    /// SIGKILL for the next leader, just before its slot. It takes no `nodes`.
    KillLeader,
    /// SIGSTOP.
    Pause,
    /// Cuts the nodes off from all others. Clients still reach them.
    Partition,
    /// Kills the nodes and deletes their data.
    Wipe,
    /// Kills the nodes and puts back the data that they had when the load began.
    RollBack,
    /// Makes the nodes die inside a step.
    CrashInStep,
    /// Makes the nodes die between executing a block and writing it.
    CrashBeforeWrite,
    /// Makes the nodes die between writing a block and voting for it.
    CrashBeforeVote,
}

/// A point in a run that others are timed from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    /// The load begins.
    Start,
    /// The payout's call is final.
    Payout,
    /// About half of the payout is done.
    Midway,
    /// The payout's last step is final.
    Landing,
}

/// A time in a run: `30s`, `midway` or `landing+2s`.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct When {
    /// What it is timed from.
    pub moment: Moment,
    /// How much later it is.
    pub delay: Duration,
}

impl TryFrom<String> for When {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (name, delay) = text.split_once('+').unwrap_or((&text, "0s"));
        let (moment, delay) = match name.trim() {
            "payout" => (Moment::Payout, delay),
            "midway" => (Moment::Midway, delay),
            "landing" => (Moment::Landing, delay),
            _ => (Moment::Start, text.as_str()),
        };
        let delay = humantime::parse_duration(delay).map_err(|_| {
            format!("{text:?} is not a time: write 30s, or payout, midway or landing with an optional +30s")
        })?;
        Ok(Self { moment, delay })
    }
}

impl FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        toml::from_str(text).context("the scenario is not valid")
    }
}

impl Scenario {
    /// The default [`patience`](Self::patience).
    pub fn usual_patience() -> Duration {
        Duration::from_secs(300)
    }

    /// This part's share of the ordinary traffic.
    pub(super) fn sending(&self) -> Option<Share> {
        self.part.sending(self.list_part(), self.load.reading_parts)
    }

    /// The number of the part that makes the list. No part up to that one sends or reads, unless it is alone.
    pub(super) fn list_part(&self) -> u32 {
        1 + u32::from(!self.part.is_whole() && self.list.as_ref().is_some_and(|it| it.own_part))
    }

    /// Refuses a run of several parts that they could not share.
    fn check_part(&self) -> anyhow::Result<()> {
        let Self { part, load, .. } = self;
        ensure!(
            load.reading_parts.saturating_add(self.list_part()) < part.of,
            "{} do the long work and {} only read, which leaves none of {} parts to send",
            self.list_part(),
            load.reading_parts,
            part.of
        );
        ensure!(
            self.surges.iter().all(|surge| surge.at.moment != Moment::Midway),
            "in a run of several parts, time a surge from the payout or its landing, not from midway"
        );
        ensure!(
            self.prepared_dir().is_some(),
            "the parts share one population: make it with --prepare, and give each part a copy of \
             that folder as its --dir"
        );
        Ok(())
    }

    /// Refuses a scenario that could not run to its end.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let load = &self.load;
        if !self.part.is_whole() {
            self.check_part()?;
        }
        let rush = self.payout.as_ref().map_or(0, |payout| payout.rush);
        for rate in self.surges.iter().map(|surge| surge.rate).chain([load.rate]) {
            ensure!((1..=1_000_000).contains(&rate), "`rate` must be from 1 to 1,000,000");
        }
        ensure!(
            (1..=SUBMIT_TRANSACTIONS).contains(&load.request_size),
            "`request_size` must be from 1 to {SUBMIT_TRANSACTIONS}"
        );
        ensure!(
            load.connections == 0 || load.request_size == 1,
            "a member with a connection sends alone: leave out `connections` or `request_size`"
        );
        let fractions = [load.calls, load.tokens, load.votes, load.claims, load.sponsored];
        ensure!(
            fractions.iter().all(|&part| part >= 0.0) && fractions.iter().sum::<f64>() <= 1.0,
            "`calls`, `tokens`, `votes`, `claims` and `sponsored` are fractions, which add up to at most 1"
        );
        ensure!(
            !load.sign_first
                || self.duration.is_some() && self.part.is_whole() && load.sponsored == 0.0,
            "`sign_first` needs a `duration`, and goes with neither `--part` nor `sponsored`"
        );
        ensure!(load.keyless || load.claims == 0.0, "`claims` needs `keyless`");
        ensure!(load.claims > 0.0 || load.sponsored == 0.0, "`sponsored` needs `claims`");
        ensure!(
            load.holders.is_none_or(|holders| (load.senders..=load.accounts).contains(&holders)),
            "`holders` must be from `senders` to `accounts`"
        );
        ensure!((1.0..=5.0).contains(&load.burst), "`burst` must be from 1 to 5");
        ensure!(
            load.senders > 0 && load.senders.saturating_add(rush) <= load.accounts,
            "`senders` must be at least 1, and with `rush` at most `accounts`"
        );
        ensure!(self.duration.is_some() || self.payout.is_some(), "give a `duration` or a payout");
        ensure!(
            self.waiting.is_none() || self.computations.as_ref().is_some_and(|c| c.count > 0),
            "waiting calls need a computation to wait for"
        );
        ensure!(
            self.computations
                .iter()
                .all(|c| c.large == 0 || c.large <= c.count && c.large_heap_bytes > c.heap_bytes),
            "`large` must be at most `count`, and needs `large_heap_bytes` above `heap_bytes`"
        );
        let payout_at = self.payout.as_ref().map(|payout| payout.at.moment);
        ensure!(payout_at <= Some(Moment::Start), "the payout cannot be timed from itself");
        let waiting = self.waiting.iter().flat_map(|waiting| [waiting.at, waiting.release]);
        let losses = self.loss.iter().map(|loss| loss.at);
        let losses = losses.chain(self.replacement.iter().map(|it| it.at));
        let faults = self.faults.iter().map(|fault| fault.at);
        let surges = self.surges.iter().map(|surge| surge.at);
        let mut times = waiting.chain(losses).chain(faults).chain(surges);
        ensure!(
            payout_at.is_some() || times.all(|when| when.moment == Moment::Start),
            "something is timed from the payout, but the scenario has none"
        );
        if let Some(list) = &self.list {
            ensure!(payout_at.is_some(), "a list follows a payout, but the scenario has none");
            ensure!(
                (1..=load.accounts).contains(&list.rows),
                "`rows` must be from 1 to `accounts`"
            );
        }
        ensure!(
            self.replacement.as_ref().is_none_or(|it| it.leaver < self.network.producers),
            "`leaver` must be a producer: they are numbered from 0"
        );
        let nodes = self.network.producers + self.network.followers;
        for fault in &self.faults {
            ensure!(
                fault.nodes.is_empty() == (fault.action == Harm::KillLeader),
                "every fault but kill_leader needs `nodes`"
            );
            ensure!(
                fault.nodes.iter().all(|&node| node < nodes),
                "a fault names a node that does not exist: they are numbered from 0, below {nodes}"
            );
        }
        Ok(())
    }

    /// How many of a run's `nodes` are there from the start.
    pub(super) fn at_start(&self, nodes: usize) -> usize {
        nodes.saturating_sub(self.replacement.is_some().into())
    }

    /// The folder that has accounts for this run, if one does.
    pub(super) fn prepared_dir(&self) -> Option<&Path> {
        self.prepared.as_deref().filter(|dir| Loaded::is_in(dir))
    }

    /// Whether a fault takes away what `node` had on disk.
    pub(super) fn loses_disk(&self, node: usize) -> bool {
        let destroys = |fault: &&Fault| matches!(fault.action, Harm::Wipe | Harm::RollBack);
        self.faults.iter().filter(destroys).any(|fault| fault.nodes.contains(&node))
    }
}
