//! State sync: when to jump to a final state instead of running the blocks up to it, and the jump.

use std::collections::BTreeMap;
use std::ops::Range;

use marrowgate_store::{Checkpoint, CheckpointList, Version};
use marrowgate_types::{BlockRef, Certificate, Height};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Around, Syncer};
use crate::chain::recovery::last_final_from;
use crate::peers::Link;
use crate::sync::{Download, Imported, Target};
use crate::{JobKind, Peer, Request, Response, Settings, Status, Tip};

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
pub(super) enum Progress {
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

/// A state that has been fetched and saved, for the chain to go on from.
pub(crate) struct Jumped {
    pub(crate) tip: Tip,
    pub(crate) manifest: CheckpointList,
    /// The first block of the log's unbroken range.
    pub(crate) log_start: Height,
    /// The last block of the old chain that stays.
    pub(crate) stands: Height,
    /// Whether the log leads there, so that a start will still find the blocks that it has beyond.
    pub(crate) is_logged: bool,
}

impl Progress {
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

/// The height of the state that this node could fetch from `peer`. A producer takes a follower's only if it
/// can then get every block that it has skipped, since no other producer may have those.
fn state_offered_by(around: &Around<'_>, peer: Peer, link: &Link) -> Height {
    let Status { checkpoint, holdings, .. } = &link.status;
    let skipped = around.chain.finalized().block.height.next()..=*checkpoint;
    let is_lossless = !around.io.is_producer()
        || peer.producer().is_some()
        || around.archive.store().are_sealed_in(holdings, skipped);
    if is_lossless { *checkpoint } else { Height::ZERO }
}

impl Syncer {
    /// Does what is due. If a whole state has come, this returns the heights of the confirmed blocks
    /// that a [jump](Self::jump) to it would undo.
    pub(crate) fn pass(&mut self, around: &mut Around<'_>) -> Option<Range<u64>> {
        if around.ready
            && matches!(self.progress, Progress::Awaiting { .. } | Progress::Jumped { .. })
        {
            self.progress = Progress::Idle;
        }
        self.tend_mending(around);
        self.ask_for_target(around);
        self.ask_for_chunks(around);
        self.import_chunks(around)
    }

    /// Whether to jump to a final state at `height`.
    fn is_worth_syncing(&self, around: &Around<'_>, height: Height) -> bool {
        self.is_far(around, height)
            || self.is_hopeless(around) && height > around.chain.finalized().block.height
    }

    fn is_far(&self, around: &Around<'_>, height: Height) -> bool {
        if self.can_run_followers_blocks(around) {
            return false;
        }
        let confirmed = around.chain.confirmed().block.height;
        let mut gap = around.config.settings.sync_gap_blocks;
        if confirmed == Height::ZERO && gap <= Settings::default().sync_gap_blocks {
            gap = gap.min(EMPTY_GAP_BLOCKS);
        }
        // The chain moves on while a state is fetched, so only what has been lost since then counts.
        // Otherwise a second jump could be followed by a third.
        let excused = match self.progress {
            Progress::Idle | Progress::Awaiting { .. } => 0,
            Progress::Jumped { behind_blocks } => behind_blocks,
            Progress::Fetching(_) => return false,
        };
        height.0 >= (confirmed.0 + excused).saturating_add(gap.max(1))
    }

    /// Whether blocks will not get this node any further.
    fn is_hopeless(&self, around: &Around<'_>) -> bool {
        let offered = self.is_next_block_offered(around);
        self.fetch_failures(&around.chain.tree)
            >= if offered { HOPELESS_FAILURES } else { UNOFFERED_FAILURES }
    }

    fn is_next_block_offered(&self, around: &Around<'_>) -> bool {
        let next = around.chain.confirmed().block.height.next();
        around.peers.sources(around.io.is_producer()).any(|(_, it)| it.status.has_logged(next))
    }

    /// Whether the peers have blocks to go on with, and no state. The one that had it may be a liar.
    fn are_only_blocks_left(&self, around: &Around<'_>) -> bool {
        self.progress.download().is_some_and(|sync| {
            self.is_stalled(around, sync)
                && self
                    .state_sources(around, around.chain.finalized().block.height.next())
                    .is_empty()
                && self.is_next_block_offered(around)
        })
    }

    /// The peers that may have the state at `height`.
    fn state_sources(&self, around: &Around<'_>, height: Height) -> Vec<Peer> {
        let sources = around.peers.sources(around.io.is_producer());
        sources
            .filter(|&(peer, link)| state_offered_by(around, peer, link) >= height)
            .map(|(peer, _)| peer)
            .collect()
    }

    /// Whether a jump to `block` would drop later blocks that this producer may have vouched for. It can run
    /// its way there instead.
    fn is_logged_past(&self, around: &Around<'_>, block: BlockRef) -> bool {
        let tree = &around.chain.tree;
        let (finalized, confirmed) = (tree.trunk.finalized().block, tree.trunk.confirmed().block);
        let leads_from_trunk = |hash| {
            let logged = tree.lineage(hash).take_while(|(_, it)| it.stored.location().is_some());
            logged.last().is_some_and(|(_, it)| tree.trunk.find(it.block.parent).is_some())
        };
        around.io.is_producer()
            && tree.allows_vouching()
            && self.own_segment(around, block).is_none()
            && !tree.is_damaged_between(finalized.height, confirmed.height)
            && tree
                .candidates()
                .any(|(hash, it)| it.block.parent == block.hash && leads_from_trunk(hash))
    }

    /// Whether to start towards a final state, or turn to it because the present one has stalled.
    fn is_wanted(&self, around: &Around<'_>, block: BlockRef) -> bool {
        match self.progress.download() {
            Some(sync) => {
                let is_later = block.height > around.chain.finalized().block.height;
                self.is_stalled(around, sync)
                    && sync.block() != block
                    && is_later
                    && !self.is_step_back(around, block.height)
            }
            None => {
                around.chain.tree.trunk.find(block.hash).is_none()
                    && self.is_worth_syncing(around, block.height)
                    && !self.is_logged_past(around, block)
            }
        }
    }

    fn is_stalled(&self, around: &Around<'_>, sync: &Download) -> bool {
        sync.is_stalled(&self.chunk_sources(around, sync), around.io.uptime_ms)
    }

    /// Any peer may have the few chunks that a checkpoint has lost.
    fn chunk_sources(&self, around: &Around<'_>, sync: &Download) -> Vec<Peer> {
        let height = sync.block().height;
        self.state_sources(
            around,
            if self.mended_height() == Some(height) { Height::ZERO } else { height },
        )
    }

    /// Asks for the certificate of a checkpoint. The more peers have one, the likelier it is chosen.
    fn ask_for_target(&mut self, around: &mut Around<'_>) {
        let lacks_blocks =
            !around.chain.missing().is_empty() || self.fetch_failures(&around.chain.tree) > 0;
        // One that runs blocks more slowly than they come lacks none.
        let is_behind = lacks_blocks || self.is_far(around, around.chain.target_height());
        let in_need =
            self.progress.download().map_or(is_behind, |sync| self.is_stalled(around, sync));
        if !in_need || !around.io.reached(self.fetcher.target_due_ms) {
            return;
        }
        let mut offers = BTreeMap::<Height, Vec<Peer>>::new();
        for (peer, link) in around.peers.sources(around.io.is_producer()) {
            offers.entry(state_offered_by(around, peer, link)).or_default().push(peer);
        }
        offers.retain(|&height, _| {
            self.progress.is_under_way() || self.is_worth_syncing(around, height)
        });
        let offers: Vec<_> = offers.into_values().collect();
        // By chance, so that liars who claim one height cannot keep the node from any other.
        let chosen = offers.choose_weighted(around.random, |peers| peers.len().pow(3)).ok();
        if let Some(&peer) = chosen.and_then(|peers| peers.choose(around.random)) {
            self.fetcher.target_due_ms = around.io.uptime_ms + ASK_GAP_MS;
            if around.chain.confirmed().block.height == Height::ZERO
                && matches!(self.progress, Progress::Idle)
            {
                self.progress =
                    Progress::Awaiting { until_ms: around.io.uptime_ms + OFFER_PATIENCE_MS };
            }
            self.ask(around, peer, Request::Checkpoint { base: around.chain.last_final().height });
        }
    }

    /// Starts towards `target` or turns to it, if it is still wanted. It must have been vetted.
    pub(super) fn aim_at(&mut self, around: &mut Around<'_>, target: Target) {
        let block = target.certificate.block;
        if !self.is_wanted(around, block) {
            return;
        }
        if let Some(sync) = self.progress.download_mut() {
            tracing::info!(height = %block.height, "turning to a state that peers still have");
            return sync.turn_to(target, around.io.uptime_ms);
        }
        self.progress =
            Progress::Fetching(Box::new(Download::new(target.clone(), around.io.uptime_ms)));
        let (disk, store) = (around.disk.clone(), around.chain.ledger.store().clone());
        let above = around.chain.confirmed().block.height;
        let (committees, has_signatures) = (around.io.committees.clone(), around.config.sign_votes);
        // Release 0.6.0 kept the target when its node joined another timeline.
        let is_of_use = move |it: &Certificate| {
            let holds = |voters| !has_signatures || it.verify_final(voters).is_ok();
            it.block.height > above && committees.voters(it).is_ok_and(holds)
        };
        let (log, squeezes) = (around.chain.log.clone(), around.succession.allows_squeezing());
        let begin = move || {
            // Its peers compress this state, and their estimate of its size counts on that.
            if squeezes && log.version() < Version::SQUEEZED {
                log.require(Version::SQUEEZED)?;
            }
            log.version().let_squeeze(&store);
            let target = target.or_unfinished(&*disk, is_of_use)?;
            store.make_room_for_sync(target.bytes)?;
            Ok((store.sync(target.certificate.block.state_root), target))
        };
        around.run(JobKind::Import, begin, |syncer, around, (state, target)| {
            let height = target.certificate.block.height;
            tracing::info!(%height, about_bytes = target.bytes, "fetching a final state");
            syncer.certify(around, &target.certificate);
            if let Some(sync) = syncer.progress.download_mut() {
                sync.start(target, state);
            }
        });
    }

    pub(super) fn sync_reply(
        &mut self,
        around: &mut Around<'_>,
        from: Peer,
        id: u64,
        response: Response,
    ) {
        let chunks = match response {
            Response::Checkpoint { certificate, bytes, base, .. } => {
                self.certify(around, &certificate);
                if self.is_wanted(around, certificate.block) {
                    self.vet_offer(around, from, Target { certificate, bytes }, base);
                }
                return;
            }
            Response::Chunks(chunks) => chunks,
            _ => Vec::new(),
        };
        if let Some(sync) = self.progress.download_mut() {
            sync.reply(from, id, chunks, around.io.uptime_ms);
        }
    }

    fn ask_for_chunks(&mut self, around: &mut Around<'_>) {
        let mut state = std::mem::take(&mut self.progress);
        if let Some(sync) = state.download_mut() {
            sync.expire(around.io.uptime_ms, |peer| around.peers.links.contains_key(&peer));
            let mut sources = self.chunk_sources(around, sync);
            sources.shuffle(around.random);
            for peer in sources {
                sync.ask(peer, around.io.uptime_ms, |request| self.ask(around, peer, request));
            }
        }
        self.progress = state;
    }

    fn import_chunks(&mut self, around: &mut Around<'_>) -> Option<Range<u64>> {
        // A sync that is resumed, or that turns, may have an earlier target than the one that began it.
        let is_given_up = self.are_only_blocks_left(around)
            || self.is_logged_past(around, self.progress.download()?.block());
        let sync = self.progress.download_mut()?;
        let BlockRef { hash, height, .. } = sync.block();
        let chain = &around.chain.tree.trunk;
        // A commit that was under way when the sync began may have reached the target by itself.
        let reached = chain.find(hash).is_some() || height <= chain.finalized().block.height;
        let unfinal = chain.finalized().block.height.0 + 1..chain.confirmed().block.height.0 + 1;
        if (reached || is_given_up) && sync.is_idle() {
            (self.progress, around.chain.tree.changed) = (Progress::Idle, true);
            around.io.pass_again();
        } else if let Some(import) = sync.import() {
            let disk = around.disk.clone();
            around.run(JobKind::Import, move || import.run(&*disk), Self::imported);
        } else if !around.chain.is_writing() {
            return Some(unfinal);
        }
        None
    }

    fn imported(&mut self, around: &mut Around<'_>, imported: Imported) {
        imported.liars.iter().for_each(|&it| {
            around.peers.shun(
                &mut around.io,
                around.counters,
                it,
                "it sent a chunk with the wrong hash",
            )
        });
        if let Some(sync) = self.progress.download_mut() {
            sync.imported(imported, around.io.uptime_ms);
        }
    }

    /// Makes the state that has been fetched the final one on disk, if it is whole.
    pub(crate) fn jump(&mut self, around: &mut Around<'_>) {
        let Some(sync) = self.progress.download_mut() else { return };
        let Some(state) = sync.take_whole() else { return };
        let certificate = sync.target.certificate.clone();
        let stands = around.chain.finalized().block.height;
        let log_final = stands.max(around.chain.log_final()).min(certificate.block.height);
        let (disk, ledger, log) =
            (around.disk.clone(), around.chain.ledger.clone(), around.chain.log.clone());
        let mut manifest = around.chain.manifest().clone();
        let own_segment = self.own_segment(around, certificate.block);
        let work = move || {
            let (block, certificate) = (certificate.block, Some(certificate));
            state.finish()?;
            let tip = Tip { block, state: ledger.open_state(block.state_root)?, certificate };
            log.require(Version::of(tip.state.epoch().rules))?;
            let certificate = tip.certificate.clone();
            let (tip, segment) = match own_segment {
                Some(segment) => {
                    let tip = last_final_from(&ledger, &log, tip)?;
                    log.continue_after(tip.block, tip.block.height);
                    (tip, segment)
                }
                None => {
                    log.skip(log_final, block.height)?;
                    (tip, log.last_segment())
                }
            };
            (manifest.finals, manifest.confirmed) =
                (vec![Checkpoint { block, certificate, segment }], None);
            manifest.save(&*disk, ledger.store())?;
            Ok((tip, manifest, *log.heights().start()))
        };
        around.run(JobKind::Import, work, move |syncer, around, (tip, manifest, log_start)| {
            tracing::info!(height = %tip.block.height, "fetched a final state");
            let behind_blocks = around.chain.target_height().0.saturating_sub(tip.block.height.0);
            let is_logged = own_segment.is_some();
            syncer.progress =
                if is_logged { Progress::Idle } else { Progress::Jumped { behind_blocks } };
            around.counters.state_syncs += 1;
            around.jumped = Some(Jumped { tip, manifest, log_start, stands, is_logged });
        });
    }

    /// Whether this producer can run a follower's blocks. It then skips none.
    fn can_run_followers_blocks(&self, around: &Around<'_>) -> bool {
        let next = around.chain.confirmed().block.height.next();
        around.seeks_chain
            && around
                .peers
                .sources(true)
                .any(|(peer, link)| peer.producer().is_none() && link.status.has_logged(next))
    }
}
