//! Getting from peers what this node lacks, and giving them what they lack.
//!
//! A node that is far behind fetches one final state, which its peers keep for as long as it asks, and then the blocks
//! after that. So the work is the state's size plus the chain's transactions, whatever contracts do
//! to their memory meanwhile. Both come from many peers at once, since one lossy connection carries
//! only a small part of what a link can.
//!
//! | Module | Job |
//! | --- | --- |
//! | `fetch`, `pipes` | asks for the blocks and batches that the tree lacks |
//! | `jump`, `target`, `download` | fetches a final state, and goes on from there |
//! | `mend` | does the same for its own damaged checkpoint |
//! | `conflict` | notices that what peers show conflicts with this node's final blocks |
//! | `serve`, `leases` | answers requests, and keeps states for those who fetch them |

mod conflict;
mod download;
mod fetch;
mod jump;
mod leases;
pub(crate) mod mend;
mod pipes;
mod serve;
mod target;

use std::sync::Arc;

use marrowgate_archive::Archive;
use marrowgate_disk::Disk;
use marrowgate_store::Checkpoint;
use marrowgate_types::Height;
use rand_chacha::ChaCha8Rng;

use self::download::{Download, Imported};
pub(crate) use self::jump::Jumped;
use self::leases::{Lease, Leases};
use self::pipes::Pipes;
use self::target::Target;
use crate::chain::Chain;
use crate::chain::batches::Batches;
use crate::io::Io;
use crate::past::Past;
use crate::peers::Peers;
use crate::{Action, Activity, Config, Counters, Halt, Job, JobKind, Peer};

pub(crate) struct Syncer {
    fetcher: fetch::Fetcher,
    progress: jump::Progress,
    conflict: conflict::Conflict,
    service: serve::Service,
    /// The checkpoint that is being mended.
    mended: Option<Checkpoint>,
}

/// The rest of the node, as far as this part may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) config: &'a Config,
    pub(crate) disk: &'a Arc<dyn Disk>,
    pub(crate) random: &'a mut ChaCha8Rng,
    pub(crate) counters: &'a mut Counters,
    pub(crate) peers: &'a mut Peers,
    pub(crate) chain: &'a mut Chain,
    pub(crate) batches: &'a mut Batches,
    pub(crate) archive: &'a mut Archive,
    pub(crate) succession: &'a crate::succession::Succession,
    /// Whether the node has caught up.
    pub(crate) ready: bool,
    /// Whether it is a producer that looks for later blocks among the followers.
    pub(crate) seeks_chain: bool,
    /// Whether its last final block, or a peer's, may be of a lost branch.
    pub(crate) past: Past,
    /// How many followers it feeds at most.
    pub(crate) fan_out: usize,
    /// The reasons to stop that have been found.
    pub(crate) halts: Vec<Halt>,
    /// Set when a jump has ended.
    pub(crate) jumped: Option<Jumped>,
}

/// What to do with the result of one of this part's jobs, back on the replica's thread.
pub(crate) type Sequel = Box<dyn FnOnce(&mut Syncer, &mut Around<'_>) + Send>;

impl Around<'_> {
    fn run<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<T, Halt> + Send + 'static,
        then: impl FnOnce(&mut Syncer, &mut Around<'_>, T) + Send + 'static,
    ) {
        let job = Job::new(kind, || {
            let result = work()?;
            Ok::<Sequel, _>(Box::new(|syncer, around| then(syncer, around, result)))
        });
        self.io.act(Action::Run(job));
    }
}

impl Syncer {
    pub(crate) fn new(chain: &Chain, lost: Option<Checkpoint>) -> Self {
        let (fetcher, progress, conflict, service) = Default::default();
        let mut syncer = Self { fetcher, progress, conflict, service, mended: None };
        lost.into_iter().for_each(|lost| syncer.begin_mending(chain, lost));
        syncer
    }

    pub(crate) fn is_fetching_state(&self) -> bool {
        self.progress.is_under_way()
    }

    /// How much has come of the state that is being fetched.
    pub(crate) fn fetched_state_bytes(&self) -> u64 {
        self.progress.download().map_or(0, |download| download.fetched_bytes)
    }

    /// What to tell clients while a state is being fetched.
    pub(crate) fn activity(&self, uptime_ms: u64) -> Option<Activity> {
        self.progress.download().map(|download| download.activity(uptime_ms))
    }

    /// The height of the oldest state that peers are still fetching from this node.
    pub(crate) fn lowest_lease(&self) -> Option<Height> {
        self.service.leases.lowest()
    }

    /// Gives up on what was asked of a peer that is gone.
    pub(crate) fn forget(&mut self, peer: Peer, uptime_ms: u64) {
        self.fetcher.forget(peer, uptime_ms);
    }
}
