//! The bench: open-loop load, long work and faults from a [`Scenario`], with every answer checked.
//!
//! It uses only what any client can. Everything that it sends is due at a time that does not
//! depend on how the nodes are doing, and waits are measured from that time.

#![allow(clippy::disallowed_fields, reason = "a scenario describes how its chain begins")]

mod background;
mod book;
mod claims;
mod closing;
mod connections;
mod delivery;
mod faults;
mod followers;
mod list;
mod machine;
mod member;
mod payout;
mod population;
mod reads;
mod record;
mod replacement;
mod report;
mod roster;
mod run;
mod scenario;
mod script;
mod senders;
mod setup;
mod stages;
mod tally;
mod target;
mod token;
mod traffic;
mod usage;
mod waits;
mod watch;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use marrowgate_client::{Client, Signer};
use marrowgate_node::{now, raise_open_file_limit};
use marrowgate_types::{Genesis, Height, Timestamp};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub use self::background::WaitingFigures;
use self::book::Book;
use self::claims::Inviter;
use self::connections::Connections;
pub use self::faults::FaultFigures;
pub use self::followers::{BlockLag, FollowerFigures, Lag, LossFigures};
pub use self::list::ListFigures;
pub use self::machine::MachineFigures;
pub use self::payout::PayoutFigures;
use self::population::{Origin, Population};
use self::record::Record;
use self::replacement::Operators;
pub use self::replacement::ReplacementFigures;
pub use self::report::Report;
use self::roster::Roster;
use self::run::Run;
pub use self::scenario::{
    Computations, Fault, Harm, Keys, List, Load, Loss, Moment, Network, Payout, Replacement,
    Scenario, Surge, Waiting, When,
};
use self::script::Props;
use self::senders::Senders;
use self::setup::{Loaded, Setup};
pub use self::stages::StageFigures;
pub use self::tally::TallyFigures;
use self::target::Nodes;
pub use self::target::Target;
pub use self::usage::Usage;
pub use self::waits::Waits;
use marrowgate_devnet::Devnet;

/// The open files that the bench needs besides its members' connections and its readers'.
const OTHER_FILES: usize = 1_024;

/// What a run says while it goes.
#[derive(Debug, Clone)]
pub enum News {
    /// Something happened.
    Note(String),
    /// Long work advanced.
    Progress {
        /// The work.
        what: &'static str,
        /// How much is done.
        done: u64,
        /// How much there is at most.
        total: u64,
    },
}

/// Loads the accounts of `scenario`, and notes in `dir` how a later [`run`] can use them.
pub async fn prepare(
    scenario: &Scenario,
    target: Target<'_>,
    dir: &Path,
    news: &(dyn Fn(News) + Send + Sync),
) -> anyhow::Result<()> {
    ensure!(!Loaded::is_in(dir), "{} is prepared already", dir.display());
    let Opened { devnet, client, operator, genesis, .. } = open(scenario, target, news).await?;
    let population = block_in_place(|| Population::new(Origin::new(scenario, genesis.chain())));
    let loaded = Setup { client: &client, operator: &operator, news }.load(&population).await?;
    block_in_place(|| devnet.iter().try_for_each(Devnet::stop))?;
    loaded.save(dir)
}

/// Nodes that are ready.
struct Opened {
    devnet: Option<Devnet>,
    /// One for each node.
    clients: Vec<Client>,
    senders: Vec<Senders>,
    /// For payments and for reads, if each member has a connection.
    connections: [Option<Arc<Connections>>; 2],
    /// The one that takes the setup.
    client: Client,
    genesis: Genesis,
    operator: Signer,
    /// If the scenario replaces a producer.
    operators: Option<Operators>,
}

async fn open(
    scenario: &Scenario,
    target: Target<'_>,
    news: &(dyn Fn(News) + Send + Sync),
) -> anyhow::Result<Opened> {
    scenario.check()?;
    raise_open_file_limit();
    let (most, files) = (scenario.load.connections, marrowgate_os::open_file_limit());
    ensure!(
        most == 0 || most.saturating_add(reads::MAX_OPEN + OTHER_FILES) <= files,
        "this process may open {files} files, which is too few for {most} `connections`: lower \
         those, raise `ulimit -n`, or split the load into more parts"
    );
    let Nodes { devnet, urls, key, homes } = block_in_place(|| target.open(scenario, news))?;
    let homes = scenario.replacement.as_ref().map(|_| {
        homes.context("a replacement needs the producers' keys: name their folder with --homes")
    });
    let homes = homes.transpose()?;
    let clients: Vec<_> = urls.iter().map(|url| Client::new(url)).collect::<Result<_, _>>()?;
    let senders = Senders::all(&scenario.load, &urls[..scenario.at_start(urls.len())])?;
    let pool = |size| (most > 0).then(|| Connections::new(&urls, size)).transpose();
    let connections = [pool(most)?, pool(reads::MAX_OPEN)?];
    let first = senders.first().context("the bench needs at least one node")?;
    let client = first.client.clone().with_patience(clients[0].patience());
    Roster::call(&clients, Height::ZERO, scenario, news).await?;
    let genesis = client.genesis().await?.clone();
    let operator = Signer::new(genesis.chain(), key);
    let operators =
        homes.map(|dir| Operators::read(&dir, urls.len(), genesis.chain())).transpose()?;
    Ok(Opened { devnet, clients, senders, connections, client, genesis, operator, operators })
}

/// Runs `scenario`. It needs a multi-threaded runtime. Broken promises are counted in the report,
/// and so is a chain that stands still. An error means that the run could not be carried out.
pub async fn run(
    scenario: Scenario,
    target: Target<'_>,
    news: Arc<dyn Fn(News) + Send + Sync>,
) -> anyhow::Result<Report> {
    let Opened { devnet, clients, senders, connections, ref client, genesis, operator, operators } =
        open(&scenario, target, &*news).await?;
    let [members, readers] = connections;
    let setup = Setup { client, operator: &operator, news: &*news };
    let saved = scenario.prepared_dir().map(|dir| Loaded::take(dir, &scenario, genesis.chain()));
    let saved = saved.transpose()?;
    let origin = saved.as_ref().map_or(Origin::new(&scenario, genesis.chain()), |it| it.origin);
    let population = block_in_place(|| Population::new(origin));
    let loaded = match saved {
        Some(loaded) => loaded.seat(&population),
        None => setup.load(&population).await?,
    };
    let inviter = Inviter::new();
    let stage = setup.stage(&scenario, &loaded, &inviter).await?;
    let pays = scenario.payout.is_some().then(|| block_in_place(|| payout::amounts(&population)));
    let rows = scenario.list.as_ref().map(|it| block_in_place(|| list::Rows::new(it, &population)));
    let props = Props { pays, rows, operators, devnet: devnet.as_ref() };
    if let Some(devnet) = &devnet {
        block_in_place(|| faults::save_disks(devnet, &scenario.faults))?;
    }

    let start_at = Timestamp(scenario.start_at_s.unwrap_or(0).saturating_mul(1_000));
    sleep(Duration::from_millis(start_at.ms_since(now()))).await;
    let prepared = client.status().await?.final_height;
    let roster = Roster::call(&clients, prepared, &scenario, &*news).await?;
    let nodes: Vec<_> = clients.iter().map(|it| it.clone().with_patience(Duration::ZERO)).collect();
    let streams = watch::connect(&nodes, prepared).await;
    let height = client.status().await?.final_height;
    let run = Arc::new(Run {
        record: Record::new(
            &genesis.params,
            Book::new(origin.shape, prepared),
            clients.len(),
            senders.len(),
            scenario.load.crowded,
        )
        .into(),
        start: Instant::now(),
        first_height: prepared,
        moments: tokio::sync::watch::Sender::new([Moment::Start].into()),
        announced: tokio::sync::watch::Sender::new((height, 0)),
        entered: tokio::sync::watch::Sender::new(height),
        load_over: Default::default(),
        load_length: Default::default(),
        backlog: Arc::new(Semaphore::new(delivery::MAX_BACKLOG)),
        last_trouble: Default::default(),
        turn: Default::default(),
        senders_turn: Default::default(),
        senders,
        members,
        readers,
        scenario,
        nodes,
        roster,
        genesis,
        population,
        operator,
        inviter,
        news,
    });
    let _listeners = watch::start(&run, streams);
    tokio::select! {
        report = script::play(&run, client, &stage, props) => report,
        what = watch::stalled(&run) => Ok(script::cut_short(&run, what)),
        Ok(()) = tokio::signal::ctrl_c(), if devnet.is_none() => {
            Ok(script::cut_short(&run, "the run was interrupted".into()))
        }
    }
}
