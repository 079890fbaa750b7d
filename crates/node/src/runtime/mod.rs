//! Starting a node's threads, and ending its process.
//!
//! | Threads | Work | Priority |
//! | --- | --- | --- |
//! | main | dials, signals | normal |
//! | `replica` | every decision | normal |
//! | one for each job queue | disk writes, running blocks | normal if a block waits for them |
//! | `vote-lane` | the votes lane of every link but a guest's, with its signature checks | normal |
//! | `bulk-lanes` | the other lanes of those links | normal |
//! | `batch-checks` | the signatures in batches | normal, but they leave a core to a block that is being run |
//! | `vitals` | on a producer, measuring its machine | normal |
//! | `marks` | syncing the marks of a producer's votes | normal |
//! | `handshakes` | connections that come in, until they are part of a link | low |
//! | `guests` | every lane of every guest | low on a producer, normal on a follower |
//! | `follower-checks` | the signatures from every follower but the upstream | low |
//! | `api` | clients' requests | low, and they pause for a block that is short of a core |
//! | `api-monitoring` | accepting clients, and their requests for status, health and metrics | low |
//! | `api-upkeep` | the index, streams of events, and gathering submissions | low |
//! | `backup`, `backup-upkeep` | the continuous backup, if there is one | low |
//! | `client-checks` | the signatures of clients' transactions | low |
//!
//! A node keeps nothing in memory that it has promised to anyone, so stopping is just ending the
//! process, after other nodes have been given its transactions in case it never returns. The same recovery follows a signal, a failed write and a power cut.

mod checking;
mod driver;
mod housekeeping;
mod jobs;
mod log;
mod metrics;
mod precedence;
mod producers;
mod room;
mod start;
mod vitals;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use marrowgate_disk::DiskError;
use marrowgate_http::{Handle, Listener, RequestQueues};
use marrowgate_index::AccountIndex;
use marrowgate_net::{AddressBook, ConnectionLimits, LANES, MAX_FRAME_BYTES, Pools, Transport};
use marrowgate_os::{
    Checker, Gather, Naps, Priority, Strain, idling_pool, ignore_hangups, napping_pool, pool,
    spare_time,
};
use marrowgate_replica::{
    Config, Event, Halt, Lane, LogError, MAX_MESSAGE_BYTES, PROTOCOL_VERSIONS, Replica, View,
};
use marrowgate_state::StateError;
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Handle as PoolHandle};
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use self::driver::{Driver, Input, Links, Tickets, hand_over};
use self::housekeeping::Housekeeping;
use self::jobs::Workers;
use self::log::Narrator;
use self::metrics::Gauges;
use self::precedence::{Need, Precedence};
use crate::backup::continuous::{self, Origin};
use crate::crash::Trap;
use crate::home::{HANDOVER_POLL, HANDOVER_TIME};
use crate::{
    CrashPoint, Home, HomeError, Marks, Settings, now, raise_open_file_limit, stop_signal,
};

const _: () = assert!(Lane::ALL.len() == LANES && Lane::Votes as usize == 0);
const _: () = assert!(MAX_MESSAGE_BYTES <= MAX_FRAME_BYTES);

const LISTEN_BACKLOG: u32 = 4096;
/// How long a client's transactions may wait to share a signature check, and then a sync, with others.
const CLIENT_GATHER: Gather = Gather::InCompany(Duration::from_millis(20));
/// In a crowd, the threads for requests and those for links look for work this often. A request is
/// delayed twice, and a block once for each of its trips.
const REQUESTS_ROUND: Duration = Duration::from_millis(4);
const LINKS_ROUND: Duration = Duration::from_millis(2);
/// While no block waits for a batch, the threads for batches look only this often. Linux acknowledges
/// what one read takes together, so that saves packets as well as wake-ups.
const BETWEEN_SLOTS_ROUND: Duration = Duration::from_millis(12);
/// How long requests that are under way get to finish after a signal.
const API_GRACE: Duration = Duration::from_secs(3);
/// How long other nodes then get to take the transactions that this one holds.
const PARTING_TIME: Duration = Duration::from_secs(6);
/// How long a stop may take in all. A node that is starting can hand over only after its replay.
const STOP_TIME: Duration = API_GRACE.saturating_add(PARTING_TIME);
const NOT_HANDED_OVER: &str =
    "no other node took this one's pending transactions: some may wait for its return";

/// What the command line can ask of a node besides its settings.
#[derive(Debug, Clone, Default)]
pub struct Options {
    /// Restart the chain from this disk, if this is its lone producer and cannot vote otherwise.
    pub trust_disk: bool,
    /// With that, whether the last run has ended with [`NodeError::HasListened`].
    pub has_listened: bool,
    /// As a follower that reaches no producer, show what the disk has.
    pub serve_stale: bool,
    /// Where a producer marks its votes.
    pub marks: Marks,
    /// Stop when standard input ends, as it does when the process that holds its other end dies.
    pub stop_with_stdin: bool,
    /// Crash at this moment. Only a node of a devnet agrees to.
    pub crash_at: Option<CrashPoint>,
    /// Waits until the log has been written, which comes before such a crash.
    pub finish_log: Option<fn()>,
}

/// Why a node did not start, or did not go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NodeError {
    #[error(transparent)]
    Home(#[from] HomeError),
    /// Its message already holds its cause.
    #[error("{0}")]
    Halt(Halt),
    #[error("cannot listen on {address}: free that port, or change `{setting}` in the settings")]
    Listen { address: SocketAddr, setting: &'static str, source: io::Error },
    #[error(
        "a follower needs a node to follow: list one in `peers.seeds` in the settings. If this is a \
         chain's only producer, and it has lost its data, `marrowgate restore` its latest backup"
    )]
    NoSeeds,
    #[error("`backup.to` in the settings does not work: {0}")]
    Backup(crate::BackupError),
    #[error(transparent)]
    Restart(#[from] Box<crate::restart::CannotRestart>),
    /// The caller is to begin a new process, with [`Options::has_listened`].
    #[error("no follower has shown a later block, so the chain can be restarted")]
    HasListened,
    #[error("only a node of a devnet can be told to crash")]
    NotADevnet,
    #[error("the HTTP API has failed")]
    Api(#[source] Box<dyn std::error::Error + Send + Sync>),
    #[error("the system has refused a thread or a file: raise the limits of the process")]
    System(#[from] io::Error),
}

impl NodeError {
    /// Whether starting again is unsafe or useless until a person has looked into it.
    pub fn needs_operator(&self) -> bool {
        match self {
            Self::Halt(Halt::Log(LogError::Disk(error)) | Halt::State(StateError::Disk(error))) => {
                matches!(error, DiskError::Version { .. })
            }
            Self::Halt(halt) => !matches!(
                halt,
                Halt::Log(_) | Halt::State(_) | Halt::Ledger(_) | Halt::GivenUpChange { .. }
            ),
            Self::Home(home) => !matches!(home, HomeError::Io { .. } | HomeError::InUse(_)),
            Self::NoSeeds | Self::Backup(_) | Self::Restart(_) | Self::NotADevnet => true,
            Self::HasListened | Self::Listen { .. } | Self::Api(_) | Self::System(_) => false,
        }
    }
}

/// Runs the node in `home` until a signal or a fault. Its threads and its lock on the home last
/// until the process ends, which the caller is to see to.
pub fn run(home: &Home, options: Options) -> Result<(), NodeError> {
    raise_open_file_limit();
    std::mem::forget(home.lock()?);
    let main = Builder::new_current_thread().enable_all().build()?;
    let result = main.block_on(async {
        let stop = stop_token(&options)?;
        let (opening, given) = (home.clone(), options.clone());
        // Nothing on this thread waits for the disk, which would hold up the stop.
        let opened = spawn_blocking(move || start::open(&opening, &given));
        let life = async {
            let (config, settings, replica, is_restart_due) =
                opened.await.map_err(io::Error::from)??;
            serve(Parts { home, options, config, settings, is_restart_due }, replica, stop.clone())
                .await
        };
        let overdue = async {
            stop.cancelled().await;
            tracing::info!("stopping");
            tokio::time::sleep(STOP_TIME).await;
        };
        tokio::select! {
            result = life => result,
            () = overdue => {
                tracing::warn!("{NOT_HANDED_OVER}");
                Ok(())
            }
        }
    });
    main.shutdown_background();
    result
}

fn stop_token(options: &Options) -> io::Result<CancellationToken> {
    ignore_hangups()?;
    let stop = CancellationToken::new();
    let (signal, on_signal) = (stop_signal()?, stop.clone());
    tokio::spawn(async move {
        signal.await;
        on_signal.cancel();
    });
    if options.stop_with_stdin {
        let on_end = stop.clone();
        spawn_blocking(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            on_end.cancel();
        });
    }
    Ok(stop)
}

struct Parts<'a> {
    home: &'a Home,
    options: Options,
    config: Config,
    settings: Settings,
    is_restart_due: bool,
}

async fn serve(
    parts: Parts<'_>,
    replica: Replica,
    stop: CancellationToken,
) -> Result<(), NodeError> {
    let (home, settings) = (parts.home, &parts.settings);
    let handshakes = pool("handshakes", 1, Priority::Background)?;
    // Nobody dials a follower that advertises no address, so it opens no port for peers.
    let is_dialled = replica.view().producer.is_some() || settings.peers.advertise.is_some();
    let peer_listener = match is_dialled {
        true => Some(listen(&handshakes, settings.peers.listen, "peers.listen").await?),
        false => None,
    };
    let monitoring = pool("api-monitoring", 1, Priority::Monitoring)?;
    let socket = listen(&monitoring, settings.api.listen, "api.listen").await?;
    let view = replica.view();
    let (strain, precedence) = (Strain::default(), Precedence::default());
    let store = replica.ledger().store().clone();
    let (driver, handle, inputs) = parts.wire(replica, strain.clone(), &precedence)?;

    let (threads, naps) = (settings.process.threads(), Naps::new(REQUESTS_ROUND));
    let (queues, views) = (RequestQueues::default(), driver.views.subscribe());
    let (its_queues, its_naps) = (queues.clone(), naps.clone());
    let checkpoint_bytes = parts.config.settings.checkpoint_bytes;
    let requests = idling_pool("api", threads, Priority::Requests, move || {
        precedence.give_way(|| Need::of(&views.borrow(), store.excess_bytes(), checkpoint_bytes));
        if !its_queues.begin_round() {
            its_naps.take();
        }
    })?;

    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        genesis = %parts.config.genesis.hash(),
        producer = view.producer.map(|id| id.0),
        height = view.confirmed.block.height.0,
        api = %settings.api.listen,
        "started"
    );
    if let Some(listener) = peer_listener {
        handshakes.spawn(driver.transport.clone().listen(listener));
    }
    let seeds = settings.peers.seeds.clone();
    tokio::spawn(driver.transport.clone().maintain_mesh(seeds, home.addresses_file()));
    drop(view);
    tokio::spawn(room::watch(home.data()));
    let listened =
        crate::restart::listen_to_followers(driver.views.subscribe(), driver.transport.clone());
    let (halt, mut halted) = oneshot::channel();
    std::thread::Builder::new().name("replica".into()).spawn(|| halt.send(driver.run()))?;

    let accounts = AccountIndex::new(home.accounts_data(), settings.chain.archive == Some(true));
    let history = (home.history_data(), accounts);
    let checker = Checker::start("client-checks", threads, Priority::Background, CLIENT_GATHER)?;
    let upkeep = pool("api-upkeep", task_threads(threads), Priority::Dispatch)?;
    upkeep.spawn(handle.reruns(home.rerun_data()));
    let api = upkeep.spawn(marrowgate_http::serve(
        handle,
        checker,
        Listener { socket, monitoring, requests, queues, naps, strain, threads },
        history,
        settings.api.clone(),
        stop.clone(),
    ));
    let overdue = async {
        stop.cancelled().await;
        tokio::time::sleep(API_GRACE).await;
    };
    tokio::select! {
        biased;
        Ok(halt) = &mut halted => return Err(NodeError::Halt(halt)),
        // An operator who stops the node may have thought better of the restart.
        listened = listened, if parts.is_restart_due => if !stop.is_cancelled() {
            listened.map_err(Box::new)?;
            return Err(NodeError::HasListened);
        },
        served = api => served.map_err(io::Error::from)?.map_err(|e| NodeError::Api(e.into()))?,
        () = overdue => {}
    }
    // The API also ends when the replica does, and may be first to say so.
    if !stop.is_cancelled() {
        return Err(NodeError::Halt(halted.await.map_err(io::Error::other)?));
    }
    if tokio::time::timeout(PARTING_TIME, hand_over(&inputs)).await != Ok(true) {
        tracing::warn!("{NOT_HANDED_OVER}");
    }
    if !matches!(home.has_unreadable_inbox(), Ok(false)) {
        tracing::warn!(
            "part of the inbox could not be read, so it was not handed over: keep this disk, whose \
             `unread-inbox-*` files may hold acknowledged transactions"
        );
    }
    tracing::info!("stopped");
    Ok(())
}

/// The size of a pool for many short tasks, on a node that uses so many `threads`. The threads of
/// a pool wake each other to share tasks, which gains nothing where no core is free.
fn task_threads(threads: usize) -> usize {
    threads.saturating_sub(1).max(1)
}

impl Parts<'_> {
    fn origin(
        &self,
        replica: &Replica,
        views: watch::Receiver<Arc<View>>,
        inputs: mpsc::Sender<Input>,
    ) -> Origin {
        let recall = |needs| marrowgate_http::Input::Event(Event::Recall(needs));
        Origin {
            genesis: self.config.genesis.clone(),
            lineage: self.config.lineage.clone(),
            chain_data: self.home.chain_data(),
            blocks: replica.block_store(),
            views,
            recall: Box::new(move |needs| drop(inputs.send(recall(needs).into()))),
            key: self.config.key.address(),
            state_blocks: self.settings.backup.state_blocks,
            daily_check_bytes: self.settings.backup.daily_check_bytes,
        }
    }

    /// Joins the replica to its workers and links, and to those who watch it.
    fn wire(
        &self,
        replica: Replica,
        strain: Strain,
        precedence: &Precedence,
    ) -> io::Result<(Driver, Handle, mpsc::Sender<Input>)> {
        let Config { genesis, key, .. } = &self.config;
        let (epochs, me) = (replica.epochs(), replica.view().producer);
        let (input_sender, inputs) = mpsc::channel();
        let (view_sender, views) = watch::channel(Arc::new(replica.view()));

        // A producer's votes come first. A follower's block is awaited by a whole branch, which must
        // not wait while the follower runs it.
        let is_producer = me.is_some();
        let guests = if is_producer { Priority::Background } else { Priority::Chain };
        let (threads, naps) = (self.settings.process.threads(), Naps::new(LINKS_ROUND));
        let (its_naps, its_epochs) = (naps.clone(), epochs.clone());
        let nap = move || {
            let spare = spare_time(its_epochs.current().slots, now());
            its_naps.take_in_round_of(spare.clamp(LINKS_ROUND, BETWEEN_SLOTS_ROUND));
        };
        let pools = Pools {
            dials: PoolHandle::current(),
            votes: napping_pool("vote-lane", 1, Priority::Chain, &naps)?,
            bulk: idling_pool("bulk-lanes", task_threads(threads), Priority::Chain, nap)?,
            guests: pool("guests", 1, guests)?,
        };
        let advertise = self.settings.peers.advertise.clone();
        let book = AddressBook::new(key, epochs.clone(), advertise, now());
        let gather = Gather::BetweenSlots(epochs.clone());
        let batch_checker = Checker::start("batch-checks", threads, Priority::Chain, gather)?;
        let links = Links {
            epochs: epochs.clone(),
            verifier: replica.verifier(),
            checking: checking::Checking::default(),
            batch_checker: batch_checker.clone(),
            follower_checker: Checker::start(
                "follower-checks",
                1,
                Priority::Background,
                Gather::Never,
            )?,
            inputs: input_sender.clone(),
            naps,
        };
        let limits =
            ConnectionLimits::new(marrowgate_http::files_left(self.settings.api.max_connections));
        let transport =
            Transport::new(key, epochs.clone(), book, PROTOCOL_VERSIONS, pools, limits, links);
        self.settings.peers.admitted().into_iter().for_each(|keys| transport.admit_only(keys));

        let mut registry = Registry::default();
        let ours = registry.sub_registry_with_prefix("marrowgate");
        transport.register_metrics(ours);
        ours.register_collector(Box::new(Gauges {
            key: key.address(),
            data: self.home.data(),
            is_admission_undecided: self.settings.peers.is_undecided(),
            views: views.clone(),
        }));
        if let Some(place) = self.settings.backup.to.clone() {
            continuous::start(
                self.origin(&replica, views.clone(), input_sender.clone()),
                place,
                ours,
            )?;
        }
        let trap = self
            .options
            .crash_at
            .map(|point| Trap::set(point, views.clone(), self.options.finish_log));
        let sync_time = vitals::SyncTime::default();
        let store = replica.ledger().store().clone();
        let housekeeping = Housekeeping::new(strain, store, self.config.settings.checkpoint_bytes);
        let workers = Workers::start(
            &input_sender,
            &batch_checker,
            trap,
            &sync_time,
            &housekeeping,
            precedence,
            ours,
        )?;
        let (links, vitals) = (transport.clone(), input_sender.clone());
        let measure = move || {
            if let Err(error) = vitals::start(sync_time, links, vitals) {
                tracing::warn!(%error, "this producer cannot measure its machine");
            }
        };

        let sender = input_sender.clone();
        // Without a replica the process is ending.
        let send = move |input: marrowgate_http::Input| drop(sender.send(input.into()));
        let handle = Handle::new(genesis.clone(), &replica, views, registry, send);
        let driver = Driver {
            deferred: Default::default(),
            is_producer,
            on_seat: Some(Box::new(measure)),
            replica,
            epochs,
            inputs,
            transport,
            workers,
            views: view_sender,
            narrator: Narrator::new(),
            tickets: Tickets::default(),
            naps: Naps::new(driver::THRONGED_ROUND),
        };
        Ok((driver, handle, input_sender))
    }
}

/// A listener whose connections belong to `pool`.
async fn listen(
    pool: &PoolHandle,
    address: SocketAddr,
    setting: &'static str,
) -> Result<TcpListener, NodeError> {
    let bind = || {
        let _inside = pool.enter();
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let start = Instant::now();
    loop {
        match bind() {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && start.elapsed() < HANDOVER_TIME =>
            {
                tokio::time::sleep(HANDOVER_POLL).await;
            }
            bound => return bound.map_err(|source| NodeError::Listen { address, setting, source }),
        }
    }
}
