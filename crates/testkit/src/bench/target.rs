//! The nodes of a run: a devnet of its own, or nodes that it is given.

use std::path::Path;

use anyhow::ensure;
use marrowgate_node::{assign, genesis_params};
use marrowgate_types::SecretKey;

use super::News;
use super::scenario::{Harm, Network, Scenario};
use crate::devnet::{Devnet, Plan, START_TIME};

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
    },
}

/// Running nodes, and a key with money on their chain.
pub(super) struct Nodes {
    /// The bench's own, which it may harm.
    pub(super) devnet: Option<Devnet>,
    pub(super) urls: Vec<String>,
    pub(super) key: SecretKey,
}

impl Target<'_> {
    /// Blocks until a new devnet is ready.
    pub(super) fn open(self, scenario: &Scenario, news: &dyn Fn(News)) -> anyhow::Result<Nodes> {
        match self {
            Self::Nodes { urls, key } => Ok(Nodes { devnet: None, urls, key: *key }),
            Self::Devnet { program, dir } => {
                let plan = plan(scenario)?;
                let devnet = match scenario.prepared_dir() {
                    Some(_) => resume(program, dir, &plan)?,
                    None => Devnet::launch(program, dir, &plan)?,
                };
                let urls: Vec<_> = devnet.nodes().iter().map(|it| it.api().to_owned()).collect();
                let count = urls.len();
                news(News::Note(format!("{count} nodes are running, each in its own process.")));
                Ok(Nodes { key: devnet.key().clone(), devnet: Some(devnet), urls })
            }
        }
    }
}

/// Starts a devnet that was prepared for a scenario with this `plan`.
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
    devnet.start_all()?;
    devnet.wait_ready(START_TIME)?;
    Ok(devnet)
}

fn plan(scenario: &Scenario) -> anyhow::Result<Plan> {
    let Network { producers, followers, profile, block_time, ref set, ref settings } =
        scenario.network;
    let mut plan = Plan::new(producers, followers, genesis_params(profile, block_time, set)?);
    plan.relays = scenario.faults.iter().any(|fault| fault.action == Harm::Partition);
    plan.settings = assign(&plan.settings, settings)?;
    Ok(plan)
}
