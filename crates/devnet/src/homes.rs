//! The files of a devnet.
//!
//! Its folder holds `key.json`, a home and a log for each node, `devnet.json`, and `genesis.json`,
//! which is written last and so marks a devnet that is whole.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use marrowgate_disk::replace_file;
use marrowgate_node::{DEFAULT_API_PORT, DEVNET_NAME, Endpoint, Home, Settings, write_genesis};
use marrowgate_types::{Allocation, Amount, Genesis, Producer};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::error::at;
use super::{DevnetError, Plan, Result};

const KEY_BALANCE: Amount = Amount(10_u128.pow(27));
const FOLLOWER_SEEDS: usize = 4;

/// What a node does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It proposes and votes.
    Producer,
    /// It checks and serves the chain.
    Follower,
}

impl Role {
    pub(super) fn of(index: usize, producers: usize) -> Self {
        if index < producers { Self::Producer } else { Self::Follower }
    }
}

/// The contents of `devnet.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The file of the key that holds the devnet's money.
    pub key: PathBuf,
    /// The producers, then the followers.
    pub nodes: Vec<ManifestNode>,
}

/// One node in `devnet.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ManifestNode {
    /// What it does.
    pub role: Role,
    /// The URL of its HTTP API.
    pub api: String,
    /// Its home.
    pub home: PathBuf,
    /// Its process, if the devnet started one.
    pub pid: Option<u32>,
}

impl Manifest {
    /// Writes `devnet.json` in one piece, since scripts wait for it to appear.
    pub fn save(&self) -> Result<()> {
        let path = self.key.with_file_name(MANIFEST_FILE);
        let text = serde_json::to_string_pretty(self).map_err(|error| at(&path)(error.into()))?;
        replace_file(&path, (text + "\n").as_bytes()).map_err(at(&path))
    }
}

pub(super) const MANIFEST_FILE: &str = "devnet.json";
pub(super) const GENESIS_FILE: &str = "genesis.json";
pub(super) const KEY_FILE: &str = "key.json";

/// The home of the node with this number, in the folder of a devnet.
pub fn home(dir: &Path, index: usize) -> Home {
    Home::new(dir.join(format!("node{index}")))
}

/// Where one node listens, and what the others dial to reach it.
#[derive(Debug, Clone)]
pub(super) struct Place {
    pub(super) api: SocketAddr,
    pub(super) peers: SocketAddr,
    pub(super) endpoint: Endpoint,
}

/// `settings` for node `index`, with the addresses of `places`.
pub(super) fn placed(
    mut settings: Settings,
    index: usize,
    places: &[Place],
    producers: usize,
) -> Settings {
    let seeds: Vec<usize> = match Role::of(index, producers) {
        Role::Producer => (0..producers).filter(|&other| other != index).collect(),
        // Spread out, so that stopping a run of neighbours leaves each follower a seed.
        Role::Follower => {
            let count = FOLLOWER_SEEDS.min(producers);
            (0..count).map(|seed| (index + seed * producers / count) % producers).collect()
        }
    };
    settings.api.listen = places[index].api;
    settings.peers.listen = places[index].peers;
    settings.peers.advertise = Some(places[index].endpoint.clone());
    settings.peers.seeds = seeds.into_iter().map(|seed| places[seed].endpoint.clone()).collect();
    settings
}

/// Fills the empty folder `dir` with a new chain under fresh keys.
pub(super) fn write(dir: &Path, plan: &Plan, places: &[Place]) -> Result<()> {
    let key = marrowgate_keyfile::generate();
    let funded = Allocation { address: key.address(), balance: KEY_BALANCE };
    let stand_in = |index| Producer {
        name: format!("node{index}"),
        key: marrowgate_keyfile::generate().address(),
    };
    let mut genesis = Genesis {
        name: DEVNET_NAME.into(),
        time: marrowgate_node::now(),
        params: plan.params.clone(),
        fee_account: Genesis::keyless_fee_account(),
        producers: (0..plan.producers).map(stand_in).collect(),
        allocations: vec![funded],
        rules: plan.rules,
    };
    // Checked before anything is written, so that a refusal leaves the folder empty.
    genesis.check_new()?;
    if fs::read_dir(dir).map_err(at(dir))?.any(|entry| entry.is_ok_and(is_devnet_file)) {
        return Err(DevnetError::Occupied(dir.into()));
    }

    marrowgate_keyfile::write(&dir.join(KEY_FILE), &key)?;
    // Each file is synced, so thousands of homes are written side by side.
    let all = || (0..plan.nodes()).into_par_iter();
    let keys: Vec<_> = all().map(|index| Ok(home(dir, index).init()?)).collect::<Result<_>>()?;
    let keys = Vec::from_iter(keys.iter().map(|key| key.address()));
    for (producer, &key) in genesis.producers.iter_mut().zip(&keys) {
        producer.key = key;
    }
    let mut settings = plan.settings.clone();
    if !settings.peers.admit_anyone {
        // Producers too, so that one which loses its seat goes on as a follower.
        settings.peers.admit.get_or_insert_default().extend(keys);
    }
    all().try_for_each(|index| {
        let settings = placed(settings.clone(), index, places, plan.producers);
        home(dir, index).join(&genesis, &settings)
    })?;
    Ok(write_genesis(&dir.join(GENESIS_FILE), &genesis)?)
}

fn is_devnet_file(entry: fs::DirEntry) -> bool {
    [GENESIS_FILE, KEY_FILE, "node0"].iter().any(|&name| entry.file_name() == name)
}

/// Makes `dir` if need be, and gives its absolute path.
pub(super) fn make_folder(dir: &Path) -> Result<PathBuf> {
    fs::create_dir_all(dir).and_then(|()| std::path::absolute(dir)).map_err(at(dir))
}

/// Writes the homes of a devnet whose node `i` will run on `hosts[i]`, and starts nothing.
///
/// The nodes listen on every interface. Those that share a host take successive pairs of ports.
pub fn write_homes(dir: &Path, plan: &Plan, hosts: &[String]) -> Result<Manifest> {
    if hosts.len() != plan.nodes() {
        return Err(DevnetError::Hosts { hosts: hosts.len(), nodes: plan.nodes() });
    }
    let mut next_ports = BTreeMap::new();
    let (mut places, mut nodes) = (Vec::new(), Vec::new());
    let dir = make_folder(dir)?;
    for (index, host) in hosts.iter().enumerate() {
        let next = next_ports.entry(host).or_insert(plan.base_port.unwrap_or(DEFAULT_API_PORT));
        let (api, after) = (*next, next.checked_add(2));
        *next = after.ok_or(DevnetError::NoPorts(2 * hosts.len()))?;
        let everywhere = |port| (Ipv4Addr::UNSPECIFIED, port).into();
        let endpoint = format!("{host}:{}", api + 1).parse()?;
        places.push(Place { api: everywhere(api), peers: everywhere(api + 1), endpoint });
        nodes.push(ManifestNode {
            role: Role::of(index, plan.producers),
            api: format!("http://{host}:{api}"),
            home: home(&dir, index).path().into(),
            pid: None,
        });
    }
    write(&dir, plan, &places)?;
    let manifest = Manifest { key: dir.join(KEY_FILE), nodes };
    manifest.save()?;
    Ok(manifest)
}
