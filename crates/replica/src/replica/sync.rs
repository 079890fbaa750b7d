//! State sync: when to jump to a final state instead of running the blocks up to it, and the jump.

use std::collections::BTreeMap;

use marrowgate_state::StateSync;
use marrowgate_store::Checkpoint;
use marrowgate_types::{BlockRef, Height};
use rand::seq::{IndexedRandom, SliceRandom};

use super::Replica;
use crate::chain::Chain;
use crate::sync::{Download, Imported, Target};
use crate::{Branch, JobKind, Peer, Request, Response, Settings, Tip, Update};

/// How often a node asks for a target while it needs one.
const ASK_GAP_MS: u64 = 500;
/// How long an empty node waits for the offer of one before it turns to blocks.
const OFFER_PATIENCE_MS: u64 = 3_000;
/// An empty node has no history to keep whole, so it syncs once the chain is this long, unless its
/// operator has raised the usual gap.
const EMPTY_GAP_BLOCKS: u64 = 64;
/// After this many failures to fetch one block, the node takes it that nobody has it. It takes fewer
/// if no peer even claims to.
const HOPELESS_FAILURES: u64 = 32;
const UNOFFERED_FAILURES: u64 = 12;

/// Where a node is with fetching a state.
#[derive(Default)]
pub(super) enum Sync {
    #[default]
    Idle,
    /// It is empty and has asked for a state. Blocks would overtake the offer, so until then it
    /// takes none.
    Awaiting {
        until_ms: u64,
    },
    Fetching(Box<Download>),
    /// It has fetched one, and has not been ready since. The chain was then `behind_blocks` further.
    Jumped {
        behind_blocks: u64,
    },
}

impl Sync {
    pub(super) fn is_under_way(&self) -> bool {
        self.download().is_some()
    }

    pub(super) fn shuts_out_blocks(&self, now_ms: u64) -> bool {
        self.is_under_way() || matches!(*self, Self::Awaiting { until_ms } if now_ms < until_ms)
    }

    pub(super) fn download(&self) -> Option<&Download> {
        if let Self::Fetching(download) = self { Some(download) } else { None }
    }

    fn download_mut(&mut self) -> Option<&mut Download> {
        if let Self::Fetching(download) = self { Some(download) } else { None }
    }
}

impl Replica {
    pub(super) fn sync_state(&mut self) {
        if self.readiness.ready && matches!(self.sync, Sync::Awaiting { .. } | Sync::Jumped { .. })
        {
            self.sync = Sync::Idle;
        }
        self.ask_for_target();
        self.ask_for_chunks();
        self.import_chunks();
    }

    /// Whether to jump to a final state at `height`.
    fn is_worth_syncing(&self, height: Height) -> bool {
        self.is_far(height) || self.is_hopeless() && height > self.chain.finalized().block.height
    }

    fn is_far(&self, height: Height) -> bool {
        if self.can_run_followers_blocks() {
            return false;
        }
        let confirmed = self.chain.confirmed().block.height;
        let mut gap = self.config.settings.sync_gap_blocks;
        if confirmed == Height::ZERO && gap <= Settings::default().sync_gap_blocks {
            gap = gap.min(EMPTY_GAP_BLOCKS);
        }
        // The chain moves on while a state is fetched, so only what has been lost since then counts.
        // Otherwise a second jump could be followed by a third.
        let excused = match self.sync {
            Sync::Idle | Sync::Awaiting { .. } => 0,
            Sync::Jumped { behind_blocks } => behind_blocks,
            Sync::Fetching(_) => return false,
        };
        height.0 >= (confirmed.0 + excused).saturating_add(gap.max(1))
    }

    /// Whether blocks will not get this node any further.
    fn is_hopeless(&self) -> bool {
        let offered = self.is_next_block_offered();
        self.fetch_failures() >= if offered { HOPELESS_FAILURES } else { UNOFFERED_FAILURES }
    }

    fn is_next_block_offered(&self) -> bool {
        let next = self.chain.confirmed().block.height.next();
        self.peers.sources(self.role.is_producer()).any(|(_, it)| it.status.has_logged(next))
    }

    /// Whether the peers have blocks to go on with, and no state. The one that had it may be a liar.
    fn are_only_blocks_left(&self) -> bool {
        self.sync.download().is_some_and(|sync| {
            self.is_stalled(sync)
                && self.state_sources(self.chain.finalized().block.height.next()).is_empty()
                && self.is_next_block_offered()
        })
    }

    /// The peers that may have the state at `height`.
    fn state_sources(&self, height: Height) -> Vec<Peer> {
        let sources = self.peers.sources(self.role.is_producer());
        sources
            .filter(|&(peer, link)| self.state_offered_by(peer, link) >= height)
            .map(|(peer, _)| peer)
            .collect()
    }

    /// Whether to start towards a final state, or turn to it because the present one has stalled.
    fn is_wanted(&self, block: BlockRef) -> bool {
        match self.sync.download() {
            Some(sync) => {
                let is_later = block.height > self.chain.finalized().block.height;
                self.is_stalled(sync) && sync.block() != block && is_later
            }
            None => {
                self.chain.tree.trunk.find(block.hash).is_none()
                    && self.is_worth_syncing(block.height)
            }
        }
    }

    fn is_stalled(&self, sync: &Download) -> bool {
        sync.is_stalled(&self.state_sources(sync.block().height), self.uptime_ms)
    }

    /// Asks for the certificate of a checkpoint. The more peers have one, the likelier it is chosen.
    fn ask_for_target(&mut self) {
        let lacks_blocks = !self.fetcher.missing.is_empty() || self.fetch_failures() > 0;
        // One that runs blocks more slowly than they come lacks none.
        let is_behind = lacks_blocks || self.is_far(self.target_height());
        let in_need = self.sync.download().map_or(is_behind, |sync| self.is_stalled(sync));
        if !in_need || !self.reached(self.fetcher.target_due_ms) {
            return;
        }
        let mut offers = BTreeMap::<Height, Vec<Peer>>::new();
        for (peer, link) in self.peers.sources(self.role.is_producer()) {
            offers.entry(self.state_offered_by(peer, link)).or_default().push(peer);
        }
        offers.retain(|&height, _| self.sync.is_under_way() || self.is_worth_syncing(height));
        let offers: Vec<_> = offers.into_values().collect();
        // By chance, so that liars who claim one height cannot keep the node from any other.
        let chosen = offers.choose_weighted(&mut self.random, |peers| peers.len().pow(3)).ok();
        if let Some(&peer) = chosen.and_then(|peers| peers.choose(&mut self.random)) {
            self.fetcher.target_due_ms = self.uptime_ms + ASK_GAP_MS;
            if self.chain.confirmed().block.height == Height::ZERO
                && matches!(self.sync, Sync::Idle)
            {
                self.sync = Sync::Awaiting { until_ms: self.uptime_ms + OFFER_PATIENCE_MS };
            }
            self.ask(peer, Request::Checkpoint { base: self.last_final().height });
        }
    }

    /// Starts towards `target` or turns to it, if it is still wanted. It must have been vetted.
    pub(super) fn aim_at(&mut self, target: Target) {
        let block = target.certificate.block;
        if !self.is_wanted(block) {
            return;
        }
        if let Some(sync) = self.sync.download_mut() {
            tracing::info!(height = %block.height, "turning to a state that peers still have");
            return sync.turn_to(target, self.uptime_ms);
        }
        self.sync = Sync::Fetching(Box::new(Download::new(target.clone(), self.uptime_ms)));
        let (disk, store) = (self.disk.clone(), self.chain.ledger.store().clone());
        let above = self.chain.confirmed().block.height;
        let begin = move || {
            let target = target.or_unfinished(&*disk, above)?;
            Ok((store.sync(target.certificate.block.state_root), target))
        };
        self.run(JobKind::Import, begin, |replica, (state, target)| {
            let height = target.certificate.block.height;
            tracing::info!(%height, about_bytes = target.bytes, "fetching a final state");
            replica.certify(&target.certificate);
            if let Some(sync) = replica.sync.download_mut() {
                sync.start(target, state);
            }
        });
    }

    pub(super) fn sync_reply(&mut self, from: Peer, id: u64, response: Response) {
        let chunks = match response {
            Response::Checkpoint { certificate, bytes, base, table } => {
                self.certify(&certificate);
                if self.is_wanted(certificate.block) {
                    self.vet_offer(from, Target { certificate, bytes }, base, table);
                }
                return;
            }
            Response::Chunks(chunks) => chunks,
            _ => Vec::new(),
        };
        if let Some(sync) = self.sync.download_mut() {
            sync.reply(from, id, chunks, self.uptime_ms);
        }
    }

    fn ask_for_chunks(&mut self) {
        let mut state = std::mem::take(&mut self.sync);
        if let Some(sync) = state.download_mut() {
            sync.expire(self.uptime_ms, |peer| self.peers.links.contains_key(&peer));
            let mut sources = self.state_sources(sync.block().height);
            sources.shuffle(&mut self.random);
            for peer in sources {
                sync.ask(peer, self.uptime_ms, |request| self.ask(peer, request));
            }
        }
        self.sync = state;
    }

    fn import_chunks(&mut self) {
        let is_given_up = self.are_only_blocks_left();
        let Some(sync) = self.sync.download_mut() else { return };
        let BlockRef { hash, height, .. } = sync.block();
        let chain = &self.chain.tree.trunk;
        // A commit that was under way when the sync began may have reached the target by itself.
        let reached = chain.find(hash).is_some() || height <= chain.finalized().block.height;
        let unfinal = chain.finalized().block.height.0 + 1..chain.confirmed().block.height.0 + 1;
        if (reached || is_given_up) && sync.is_idle() {
            (self.sync, self.chain.tree.changed, self.pass_due) = (Sync::Idle, true, true);
        } else if let Some(import) = sync.import() {
            let disk = self.disk.clone();
            self.run(JobKind::Import, move || import.run(&*disk), Self::imported);
        } else if !self.chain.is_writing()
            && self.may_undo(unfinal)
            && let Some(state) = self.sync.download_mut().and_then(|sync| sync.take_whole())
        {
            self.finish_sync(state);
        }
    }

    fn imported(&mut self, imported: Imported) {
        imported.liars.iter().for_each(|&it| self.shun(it, "it sent a chunk with the wrong hash"));
        if let Some(sync) = self.sync.download_mut() {
            sync.imported(imported, self.uptime_ms);
        }
    }

    fn finish_sync(&mut self, state: StateSync) {
        let Some(sync) = self.sync.download() else { return };
        let certificate = sync.target.certificate.clone();
        let stands = self.chain.finalized().block.height;
        let log_final = stands.max(self.chain.log_final()).min(certificate.block.height);
        let (disk, ledger, log) =
            (self.disk.clone(), self.chain.ledger.clone(), self.chain.log.clone());
        let mut manifest = self.chain.manifest().clone();
        let (blocks, unproven) = (self.block_store(), self.conflict.take_unproven());
        let mut branch = self.branch;
        let work = move || {
            let (block, certificate) = (certificate.block, Some(certificate));
            state.finish()?;
            if let Some(shared) = unproven {
                branch = Branch::begin(&*disk, block.hash)?;
                log.set_aside()?;
                blocks.doubt_above(shared)?;
            }
            let tip = Tip { block, state: ledger.open_state(block.state_root)?, certificate };
            log.skip(log_final, block.height)?;
            let (certificate, segment) = (tip.certificate.clone(), log.last_segment());
            (manifest.finals, manifest.confirmed) =
                (vec![Checkpoint { block, certificate, segment }], None);
            manifest.save(&*disk, ledger.store())?;
            Ok((tip, manifest, *log.heights().start(), branch))
        };
        self.run(JobKind::Import, work, move |replica, (tip, manifest, log_start, branch)| {
            tracing::info!(height = %tip.block.height, "fetched a final state");
            let behind_blocks = replica.target_height().0.saturating_sub(tip.block.height.0);
            replica.sync = Sync::Jumped { behind_blocks };
            replica.branch = branch;
            replica.counters.state_syncs += 1;
            replica
                .with_chain(|chain, around| chain.jump(around, tip.clone(), manifest, log_start));
            replica.publish(Update::Synced(tip));
            replica.settle(Some(stands), Vec::new());
            replica.with_chain(Chain::prune);
        });
    }
}
