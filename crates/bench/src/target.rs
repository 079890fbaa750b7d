//! The nodes of a run: a devnet of its own, or nodes that it is given.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use marrowgate_node::{assign, genesis_params};
use marrowgate_types::SecretKey;

use super::News;
use super::scenario::{Harm, Network, Scenario};
use marrowgate_devnet::{Devnet, Node, Plan, START_TIME};

/// Where a run takes place.
pub enum Target<'a> {
    /// A new or prepared devnet in `dir`, whose nodes are `program`.
    Devnet {
        /// The `marrowgate` binary.
        program: &'a Path,
        /// A folder for the nodes' homes.
        dir: &'a Path,
    },
    /// Nodes that are already running. The scenario's faults are then their operator's to cause.
    Nodes {
        /// Their API addresses.
        urls: Vec<String>,
        /// A key that holds enough money for the run.
        key: Box<SecretKey>,
        /// The folder in which `devnet --hosts` wrote their homes, if the run needs their keys.
        homes: Option<&'a Path>,
    },
}

/// Running nodes, and a key with money on their chain.
pub(super) struct Nodes {
    /// The bench's own, which it may harm.
    pub(super) devnet: Option<Devnet>,
    pub(super) urls: Vec<String>,
    pub(super) key: SecretKey,
    pub(super) homes: Option<PathBuf>,
}

impl Target<'_> {
    /// Blocks until a new devnet is ready.
    pub(super) fn open(self, scenario: &Scenario, news: &dyn Fn(News)) -> anyhow::Result<Nodes> {
        match self {
            Self::Nodes { urls, key, homes } => {
                Ok(Nodes { devnet: None, urls, key: *key, homes: homes.map(Into::into) })
            }
            Self::Devnet { program, dir } => {
                let plan = plan(scenario)?;
                let devnet = match scenario.prepared_dir() {
                    Some(_) => resume(program, dir, &plan)?,
                    None => Devnet::create(program, dir, &plan)?,
                };
                // A prepared folder may be a copy, which a producer would take for a restored disk.
                let is_prepared = scenario.prepared_dir().is_some();
                let start = if is_prepared { Node::start_as_original } else { Node::start };
                let count = scenario.at_start(devnet.nodes().len());
                let (producers, followers) = devnet.nodes()[..count].split_at(plan.producers);
                producers.iter().try_for_each(start)?;
                followers.iter().try_for_each(Node::start)?;
                devnet.wait_ready(START_TIME)?;
                let urls: Vec<_> = devnet.nodes().iter().map(|it| it.api().to_owned()).collect();
                news(News::Note(format!("{count} nodes are running, each in its own process.")));
                Ok(Nodes {
                    key: devnet.key().clone(),
                    devnet: Some(devnet),
                    urls,
                    homes: Some(dir.into()),
                })
            }
        }
    }
}

/// Opens a devnet that was prepared for a scenario with this `plan`.
fn resume(program: &Path, dir: &Path, plan: &Plan) -> anyhow::Result<Devnet> {
    let devnet = Devnet::open(program, dir, None)?;
    let genesis = devnet.genesis();
    let found = (&genesis.params, genesis.producers.len(), devnet.nodes().len());
    ensure!(
        found == (&plan.params, plan.producers, plan.producers + plan.followers)
            && (devnet.has_relays() || !plan.relays),
        "{} was prepared with another `[network]`, or with no partition among its faults",
        dir.display()
    );
    Ok(devnet)
}

fn plan(scenario: &Scenario) -> anyhow::Result<Plan> {
    let Network { producers, followers, profile, block_time, ref set, ref settings } =
        scenario.network;
    let followers = followers + usize::from(scenario.replacement.is_some());
    let mut plan = Plan::new(producers, followers, genesis_params(profile, block_time, set)?);
    plan.relays = scenario.faults.iter().any(|fault| fault.action == Harm::Partition);
    plan.settings = assign(&plan.settings, settings)?;
    Ok(plan)
}
