//! Where the archive meets the rest of the node.

use marrowgate_archive::{self as archive, Archive, Context, Links, Output, TaskKind};
use marrowgate_types::Height;

use super::Replica;
use crate::{Action, ArchiveMessage, BlockStore, Config, Halt, Job, JobKind, Message, Peer, Place};

/// What to do with the result of one of the archive's jobs.
pub(super) type Sequel = Box<dyn FnOnce(&mut Archive) + Send>;

pub(super) fn open(config: &Config, store: BlockStore, finalized: Height) -> Result<Archive, Halt> {
    let settings = archive::Config {
        key: config.sign_votes.then(|| config.key.clone()),
        window_bytes: config.settings.window_bytes,
        entropy: config.entropy,
    };
    Ok(Archive::open(store, settings, finalized)?)
}

impl Replica {
    /// Every block of the chain: the log's, and those behind it.
    pub fn block_store(&self) -> BlockStore {
        self.archive.store().clone()
    }

    pub(super) fn tend_archive(&mut self) {
        let mut context = Context {
            uptime_ms: self.port.uptime_ms,
            block_time_ms: self.port.epoch.params.block_time_ms,
            wake_ms: self.port.wake_ms,
            outputs: Vec::new(),
        };
        let (links, finalized) = (self.archive_links(), self.chain.finalized().block.height);
        self.archive.pass(&mut context, &links, finalized, self.readiness.is_ready());
        self.port.wake_ms = context.wake_ms;
        for output in context.outputs {
            match output {
                Output::Send(mut to, message) => {
                    to.retain(|peer| self.peers.links.contains_key(peer));
                    self.port.io().send(to, &Message::Archive(message));
                }
                Output::Run(kind, task) => {
                    let kind = match kind {
                        TaskKind::Upkeep => JobKind::Archive,
                        TaskKind::Read => JobKind::Recall,
                    };
                    let job = Job::new(kind, || Ok::<Sequel, _>(task()?));
                    self.port.io().act(Action::Run(job));
                }
            }
        }
    }

    fn archive_links(&self) -> Links {
        let peers = &self.peers;
        let giving = |place| peers.matching(|_, link| link.gets == place);
        Links {
            sources: match self.role.is_producer() {
                true => peers.producers(),
                false => [Place::Fed, Place::Spare].map(giving).concat(),
            },
            toward_archives: peers.toward_archives(),
            upstream: peers.upstream().map(|(peer, _)| peer),
            served: peers.matching(|peer, link| {
                link.gives != Place::None || link.gets != Place::None && peer.producer().is_some()
            }),
        }
    }

    /// Tells the archive what a peer has just said that it holds, if that counts for anything.
    pub(super) fn note_holdings(&mut self, from: Peer) {
        let counts = |link: &&crate::peers::Link| {
            from.producer().is_some() || link.gets == Place::Fed || link.status.leads_to_archive
        };
        let link = self.peers.links.get(&from).filter(counts);
        self.archive.hear(from, link.map(|link| &*link.status.holdings));
    }

    pub(super) fn hear_of_archive(&mut self, from: Peer, message: ArchiveMessage) {
        if !self.archive.receive(from, message) {
            let reason = "it sent a wrong part of an old block";
            self.peers.shun(&mut self.port.io(), &mut self.counters, from, reason);
            self.forget_closed();
        }
    }
}
