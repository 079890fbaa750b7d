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
mod cue;
mod delivery;
mod faults;
mod followers;
mod list;
mod machine;
mod member;
mod merge;
mod part;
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
mod witness;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::OptionFuture;
use marrowgate_client::{Client, Signer};
use marrowgate_node::{now, raise_open_file_limit};
use marrowgate_types::{ChainId, Genesis, Height, Timestamp};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub use self::background::WaitingFigures;
use self::book::Book;
use self::claims::Inviter;
use self::connections::Connections;
use self::cue::{Cue, Cues};
use self::delivery::Operation;
pub use self::faults::FaultFigures;
pub use self::followers::{BlockLag, FollowerFigures, Lag, LossFigures};
pub use self::list::ListFigures;
pub use self::machine::MachineFigures;
pub use self::merge::merge;
pub use self::part::Part;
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
use self::setup::{Loaded, Setup, Stage};
pub use self::stages::StageFigures;
pub use self::tally::TallyFigures;
use self::target::Nodes;
pub use self::target::Target;
pub use self::usage::Usage;
pub use self::waits::Waits;
use self::witness::Witness;
use marrowgate_devnet::Devnet;

/// The open files that the bench needs besides its members' connections and its readers'.
const OTHER_FILES: usize = 1_024;
/// One node may have this many times an even share of the members' connections.
const SHARES_OF_A_NODE: usize = 2;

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
    let population =
        block_in_place(|| Population::new(Origin::new(scenario, genesis.chain()), scenario));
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
    let homes = scenario.replacement.as_ref().filter(|_| scenario.part.is_first()).map(|_| {
        homes.context("a replacement needs the producers' keys: name their folder with --homes")
    });
    let homes = homes.transpose()?;
    let clients: Vec<_> = urls.iter().map(|url| Client::new(url)).collect::<Result<_, _>>()?;
    let senders = Senders::all(&scenario.load, &urls[..scenario.at_start(urls.len())])?;
    let pool = |size, each| (most > 0).then(|| Connections::new(&urls, size, each)).transpose();
    let each = (SHARES_OF_A_NODE * most).div_ceil(senders.len().max(1));
    let connections = [pool(most, each)?, pool(reads::MAX_OPEN, reads::MAX_OPEN)?];
    let first = senders.first().context("the bench needs at least one node")?;
    let client = first.client.clone().with_patience(clients[0].patience());
    Roster::call(&clients, Height::ZERO, scenario, news).await?;
    let genesis = client.genesis().await?.clone();
    let operator = Signer::new(genesis.chain(), key);
    let operators =
        homes.map(|dir| Operators::read(&dir, urls.len(), genesis.chain())).transpose()?;
    Ok(Opened { devnet, clients, senders, connections, client, genesis, operator, operators })
}

/// What this part will do once the load begins.
enum Role<'a> {
    First(Props<'a>),
    /// It follows the first's payout, if there is one, and may make the list.
    Other(Option<Operation>, Option<list::Rows>),
}

impl<'a> Role<'a> {
    /// Works out what the payout and the list pay. That takes seconds among millions of members.
    fn new(
        (scenario, population): (&Scenario, &Population),
        witness: Option<&Witness>,
        operators: Option<Operators>,
        devnet: Option<&'a Devnet>,
    ) -> Self {
        let pays = scenario.payout.is_some().then(|| payout::amounts(population));
        let expect = |cue, pays| Some(Operation::expect(witness?, &population.origin, cue, pays));
        let rows = match &scenario.list {
            Some(list) if scenario.part.number == scenario.list_part() => {
                Some(list::Rows::new(list, population))
            }
            Some(list) => {
                expect(Cue::List, list::amounts(list, population));
                None
            }
            None => None,
        };
        if scenario.part.is_first() {
            return Self::First(Props { pays, rows, operators, devnet });
        }
        Self::Other(pays.and_then(|pays| expect(Cue::Payout, pays)), rows)
    }
}

/// Loads the accounts unless they were prepared, and has part 1 deploy what the run needs besides.
async fn set_up(
    scenario: &Scenario,
    setup: Setup<'_>,
    chain: ChainId,
) -> anyhow::Result<(Population, Stage)> {
    let Setup { client, operator, .. } = setup;
    let saved =
        scenario.prepared_dir().map(|dir| Loaded::take(dir, scenario, chain)).transpose()?;
    let origin = saved.as_ref().map_or(Origin::new(scenario, chain), |it| it.origin);
    if !scenario.part.is_whole() {
        Cues { client, operator, origin: &origin }.require_unused(scenario.part).await?;
    }
    let population = block_in_place(|| Population::new(origin, scenario));
    let loaded = match saved {
        Some(loaded) => loaded.seat(&population),
        None => setup.load(&population).await?,
    };
    let stage = match scenario.part.is_first() {
        true => setup.stage(scenario, &loaded, &Inviter::new(&population)).await?,
        false => loaded.stage(operator.address()),
    };
    Ok((population, stage))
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
    let (population, stage) = set_up(&scenario, setup, genesis.chain()).await?;
    let (origin, part) = (population.origin, scenario.part);
    let witness =
        block_in_place(|| (!part.is_whole()).then(|| Witness::new(&population, stage.clone())));
    let role = block_in_place(|| {
        Role::new((&scenario, &population), witness.as_ref(), operators, devnet.as_ref())
    });
    if let Some(devnet) = &devnet {
        block_in_place(|| faults::save_disks(devnet, &scenario.faults))?;
    }

    let start_at = Timestamp(scenario.start_at_s.unwrap_or(0).saturating_mul(1_000));
    sleep(Duration::from_millis(start_at.ms_since(now()))).await;
    let (timeline, prepared) = client.status().await.map(|it| (it.timeline, it.final_height))?;
    let roster = Roster::call(&clients, prepared, &scenario, &*news).await?;
    let cues = Cues { client, operator: &operator, origin: &origin };
    let met = (!part.is_whole()).then(|| cues.meet(part, genesis.params.block_time_ms, &*news));
    let met = OptionFuture::from(met).await.transpose()?;
    let prepared = met.map_or(prepared, |(height, _)| height);
    let nodes: Vec<_> = clients.iter().map(|it| it.clone().with_patience(Duration::ZERO)).collect();
    let streams = watch::connect(&nodes, timeline, prepared).await;
    let (height, began) = match met {
        Some(met) => met,
        None => (client.status().await?.final_height, now()),
    };
    sleep(Duration::from_millis(began.ms_since(now()))).await;
    let mut run = Run {
        record: Record::new(
            &genesis.params,
            Book::new(origin.shape, prepared),
            clients.len(),
            senders.len(),
            scenario.load.crowded,
            began,
        )
        .into(),
        start: Instant::now() - Duration::from_millis(now().ms_since(began)),
        first_height: prepared,
        timeline,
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
        inviter: Inviter::new(&population),
        population,
        operator,
        witness,
        news,
        signed: Default::default(),
    };
    if run.scenario.load.sign_first {
        *run.signed.get_mut() = block_in_place(|| traffic::sign_first(&run, &stage));
        (run.start, run.record.get_mut().began) = (Instant::now(), now());
    }
    let run = Arc::new(run);
    let _listeners = watch::start(&run, streams);
    let play = async {
        match role {
            Role::First(props) => script::play(&run, client, &stage, props).await,
            Role::Other(payout, rows) => {
                script::play_along(&run, client, &stage, payout, rows).await
            }
        }
    };
    let report = tokio::select! {
        report = play => report?,
        what = watch::stalled(&run) => script::cut_short(&run, what),
        Ok(()) = script::interrupted_twice(&run), if devnet.is_none() => {
            script::cut_short(&run, "the run was interrupted".into())
        }
    };
    if let Some(dir) = run.scenario.prepared.as_deref().filter(|_| !part.is_whole()) {
        let file = merge::save(&run, &report, dir)?;
        run.say(format!("This part's record is {}, for `bench --merge`.", file.display()));
    }
    Ok(report)
}
