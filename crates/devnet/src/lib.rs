//! A network on one machine: real processes, with real sockets and disks.
//!
//! Nodes are numbered from 0, producers first. They stop when the [`Devnet`] is dropped, and when
//! its process dies in any way. A node that dies stays dead until it is started again.

#![allow(clippy::disallowed_fields, reason = "a devnet's homes follow its genesis")]

mod error;
mod homes;
mod node;
mod plan;
mod ports;
mod relay;

use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use marrowgate_node::{CrashPoint, Settings};
use marrowgate_node::{Home, raise_open_file_limit, read_genesis};
use marrowgate_types::{Genesis, SecretKey};

use self::error::at;
pub use self::error::{DevnetError, Result};
pub use self::homes::home;
use self::homes::{GENESIS_FILE, KEY_FILE, MANIFEST_FILE, Place};
pub use self::homes::{Manifest, ManifestNode, Role, write_homes};
pub use self::node::Node;
pub use self::plan::Plan;
pub use self::ports::Ports;
use self::ports::loopback;
use self::relay::{Relays, Route};

/// How long a start may take before something is held to be wrong.
pub const START_TIME: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(25);
/// Many nodes share the cores, so each gets few threads unless its settings say otherwise.
const THREADS: Option<NonZeroUsize> = NonZeroUsize::new(2);

/// A network on this machine.
pub struct Devnet {
    dir: PathBuf,
    genesis: Genesis,
    key: SecretKey,
    nodes: Vec<Node>,
    relays: Option<Relays>,
    _ports: Ports,
    _lock: File,
}

impl Devnet {
    /// Whether `dir` holds a devnet that [`Self::open`] can continue.
    pub fn exists(dir: &Path) -> Result<bool> {
        dir.join(GENESIS_FILE).try_exists().map_err(at(dir))
    }

    /// Writes a new chain in `dir`, and starts nothing. `program` is the `marrowgate` binary.
    pub fn create(program: &Path, dir: &Path, plan: &Plan) -> Result<Self> {
        let (dir, lock) = lock(dir)?;
        let mut ports = Ports::default();
        let places = choose_places(&mut ports, plan.base_port, plan.nodes(), plan.relays)?;
        let mut plan = plan.clone();
        plan.settings.process.threads = plan.settings.process.threads.or(THREADS);
        homes::write(&dir, &plan, &places)?;
        Self::assemble(program, dir, &places, ports, lock)
    }

    /// Creates a devnet, starts it and waits until every node is ready.
    pub fn launch(program: &Path, dir: &Path, plan: &Plan) -> Result<Self> {
        let devnet = Self::create(program, dir, plan)?;
        devnet.start_all()?;
        devnet.wait_ready(START_TIME)?;
        Ok(devnet)
    }

    /// Has its producers mark their votes in the machine's folder, as they do when started by hand.
    /// Otherwise they do so in the devnet's, which leaves nothing behind when that is deleted.
    pub fn use_machines_marks(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.marks = None);
    }

    /// Takes up the devnet in `dir` again, and starts nothing. The nodes move to other ports if
    /// `base_port` says so, or if theirs have been taken.
    pub fn open(program: &Path, dir: &Path, base_port: Option<u16>) -> Result<Self> {
        let (dir, lock) = lock(dir)?;
        let producers = read_genesis(&dir.join(GENESIS_FILE))?.producers.len();
        let mut homes: Vec<Home> = Vec::new();
        for home in (0..).map(|index| homes::home(&dir, index)) {
            if !home.path().try_exists().map_err(at(home.path()))? {
                break;
            }
            homes.push(home);
        }
        let mut settings = Vec::new();
        for home in &homes {
            // A node that was brought back by hand may still be running.
            drop(home.lock()?);
            settings.push(home.settings()?);
        }
        let mut places: Vec<Place> = settings.iter().map(place_in).collect();
        let mut ports = Ports::default();
        if base_port.is_some() || reclaim(&mut ports, &places).is_err() {
            ports = Ports::default();
            let relays = places.iter().any(is_relayed);
            places = choose_places(&mut ports, base_port, homes.len(), relays)?;
            for (index, settings) in settings.into_iter().enumerate() {
                homes[index].save_settings(&homes::placed(settings, index, &places, producers))?;
            }
        }
        Self::assemble(program, dir, &places, ports, lock)
    }

    fn assemble(
        program: &Path,
        dir: PathBuf,
        places: &[Place],
        ports: Ports,
        lock: File,
    ) -> Result<Self> {
        let genesis = read_genesis(&dir.join(GENESIS_FILE))?;
        let key = marrowgate_keyfile::read(&dir.join(KEY_FILE))?;
        let (mut nodes, mut routes) = (Vec::new(), Vec::new());
        for (index, place) in places.iter().enumerate() {
            let home = homes::home(&dir, index);
            let relay = loopback(place.endpoint.port());
            routes.push(Route { key: home.key()?.address(), relay, node: place.peers });
            let role = Role::of(index, genesis.producers.len());
            nodes.push(Node::new(program, index, role, home, loopback(place.api.port())));
        }
        let relays = places.iter().any(is_relayed).then(|| Relays::start(routes));
        let relays = relays.transpose().map_err(at(&dir))?;
        Ok(Self { dir, genesis, key, nodes, relays, _ports: ports, _lock: lock })
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) -> Result<()> {
        self.nodes.iter().filter(|node| node.pid().is_none()).try_for_each(Node::start)
    }

    /// Waits until every node is ready, besides those that were killed, stopped or paused.
    pub fn wait_ready(&self, patience: Duration) -> Result<()> {
        let start = Instant::now();
        for (index, node) in self.nodes.iter().enumerate() {
            while node.should_answer() && !node.status().is_some_and(|status| status.ready) {
                // The node that is waited for may be waiting for one that has failed.
                self.check_alive()?;
                if start.elapsed() > patience {
                    let log = node.log_tail();
                    return Err(DevnetError::NotReady { index, waited: patience, log });
                }
                std::thread::sleep(POLL);
            }
        }
        Ok(())
    }

    /// Fails, with its last words, if a node has ended without being killed or stopped.
    fn check_alive(&self) -> Result<()> {
        for (index, node) in self.nodes.iter().enumerate() {
            if let Some(status) = node.exit_status().filter(|_| node.should_answer()) {
                return Err(DevnetError::Stopped { index, status, log: node.log_tail() });
            }
        }
        Ok(())
    }

    /// Asks every node to stop, and waits for them.
    pub fn stop(&self) -> Result<()> {
        let asked: Vec<&Node> = self.nodes.iter().filter(|n| n.ask_to_stop().is_ok()).collect();
        asked.into_iter().try_for_each(|node| node.wait_for_stop().map(drop))
    }

    /// Cuts every link between nodes on different `sides`, in place of any earlier partition. A
    /// node on no side reaches all.
    ///
    /// # Panics
    /// If the plan had no relays.
    pub fn partition(&self, sides: &[&[usize]]) {
        self.relays.as_ref().expect("a partition needs `Plan::relays`").partition(sides);
    }

    /// Whether it can be partitioned.
    pub fn has_relays(&self) -> bool {
        self.relays.is_some()
    }

    /// Ends the partition, if there is one.
    pub fn heal(&self) {
        self.relays.iter().for_each(|relays| relays.partition(&[]));
    }

    /// The chain.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The key that holds the devnet's money.
    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    /// The file of that key.
    pub fn key_file(&self) -> PathBuf {
        self.dir.join(KEY_FILE)
    }

    /// The producers, then the followers.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The node with this number.
    pub fn node(&self, index: usize) -> &Node {
        &self.nodes[index]
    }

    /// What `devnet.json` should say now.
    pub fn manifest(&self) -> Manifest {
        Manifest { key: self.key_file(), nodes: self.nodes.iter().map(Node::in_manifest).collect() }
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.dir.join(MANIFEST_FILE));
    }
}

/// Takes the folder, and removes the manifest of an earlier run, which would say that it is ready.
fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    raise_open_file_limit();
    let dir = homes::make_folder(dir)?;
    let folder = File::open(&dir).map_err(at(&dir))?;
    folder.try_lock().map_err(|_| DevnetError::InUse(dir.clone()))?;
    let _ = fs::remove_file(dir.join(MANIFEST_FILE));
    Ok((dir, folder))
}

fn choose_places(
    ports: &mut Ports,
    base_port: Option<u16>,
    nodes: usize,
    relays: bool,
) -> Result<Vec<Place>> {
    let own = ports.claim_many(base_port, 2 * nodes)?;
    let relays = ports.claim_many(None, if relays { nodes } else { 0 })?;
    let place = |(index, pair): (usize, &[u16])| Place {
        api: loopback(pair[0]),
        peers: loopback(pair[1]),
        endpoint: loopback(relays.get(index).copied().unwrap_or(pair[1])).into(),
    };
    Ok(own.chunks(2).enumerate().map(place).collect())
}

fn place_in(settings: &Settings) -> Place {
    let peers = settings.peers.listen;
    let endpoint = settings.peers.advertise.clone().unwrap_or(peers.into());
    Place { api: settings.api.listen, peers, endpoint }
}

fn is_relayed(place: &Place) -> bool {
    place.endpoint.port() != place.peers.port()
}

fn reclaim(ports: &mut Ports, places: &[Place]) -> Result<()> {
    for place in places {
        ports.claim(place.api.port())?;
        ports.claim(place.peers.port())?;
        if is_relayed(place) {
            ports.claim(place.endpoint.port())?;
        }
    }
    Ok(())
}
