//! Starting from a disk, which may be empty, old, torn by a power cut or damaged.
//!
//! Recovery takes the latest state that opens and replays the blocks that the log says were
//! confirmed after it, checking each root. It stops at the first that it cannot read. Whatever is
//! lost that way is fetched from peers, as by any node that is behind. If that includes its last final
//! checkpoint, it first tries to [mend](crate::sync::mend) that.
//!
//! What cannot be read may be intact, so it stays on the disk for the next start. A node that
//! cannot count on peers to make up for it does not start.

use std::collections::BTreeSet;
use std::sync::Arc;

use marrowgate_disk::{Disk, DiskError};
use marrowgate_ledger::{Fault, Ledger, State};
use marrowgate_state::{Options, StateError, Store};
use marrowgate_store::segments::Location;
use marrowgate_store::{Checkpoint, CheckpointList, has_vote_record};
use marrowgate_store::{Entry, Version, intact};
use marrowgate_types::{Block, BlockRef, Certificate, Height, ProducerId};

use crate::chain::tree::{Candidate, Stage, Stored, Tree, Trunk, TrunkBlock, agree};
use crate::{BlockLog, BlockStore, Config, Halt, HeldBatch, Settings, Tip};

/// In a committee up to this size, one fault elsewhere leaves a producer no peer to fetch a state from.
/// So it replays its own history.
pub(crate) const SELF_MENDING_PRODUCERS: usize = 2;

/// What a disk held.
pub(crate) struct Recovered {
    pub(crate) ledger: Ledger,
    pub(crate) blocks: BlockStore,
    pub(crate) manifest: CheckpointList,
    pub(crate) tree: Tree,
    /// The height up to which the log's blocks are known to be final, whatever state is held.
    pub(crate) log_final: Height,
    /// The last final checkpoint, if it is damaged and the replay has not made up for it.
    pub(crate) lost: Option<Checkpoint>,
    /// What was replayed, as [`replay_bytes`] counts it.
    pub(crate) replayed_bytes: u64,
}

/// Notices the reads that fail from the beginning of a start on.
pub(crate) struct Reads {
    disk: Arc<dyn Disk>,
    failed_before: u64,
    /// No peer can stand in for this disk: there is none, or the chain is to go on from it.
    is_only_copy: bool,
}

impl Reads {
    pub(crate) fn watch(disk: &Arc<dyn Disk>, config: &Config) -> Self {
        Self { is_only_copy: config.is_alone(), ..Self::of_only_copy(disk) }
    }

    /// The same for a disk from which the chain may be restarted.
    pub(crate) fn of_only_copy(disk: &Arc<dyn Disk>) -> Self {
        Self { disk: disk.clone(), failed_before: disk.failed_reads(), is_only_copy: true }
    }

    /// Takes note that the others may have left since the genesis.
    fn follow(&mut self, chain: &Trunk, config: &Config) {
        let committee = &chain.confirmed().state.epoch().committee;
        self.is_only_copy |=
            committee.size() == 1 && committee.id_of(config.key.address()).is_some();
    }

    /// Stops the start if going on would do without the only copy of something.
    pub(crate) fn check(&self) -> Result<(), Halt> {
        let has_failed = self.disk.failed_reads() > self.failed_before;
        if self.is_only_copy && has_failed { Err(unread()) } else { Ok(()) }
    }
}

fn unread() -> Halt {
    let why = "a read has failed, and going on without it could lose final blocks";
    DiskError::io("data/chain")(std::io::Error::other(why)).into()
}

/// Why a disk is recovered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Run,
    Inspect,
}

pub(crate) fn recover(
    disk: &Arc<dyn Disk>,
    config: &Config,
    reads: &mut Reads,
    purpose: Purpose,
) -> Result<Recovered, Halt> {
    let Config { genesis, settings, pack_bytes, .. } = config;
    let saved = CheckpointList::load(&**disk, genesis)?;
    let checkpoints = saved.iter().flat_map(CheckpointList::all);
    let last_segment = checkpoints.map(|it| it.segment).max().unwrap_or(0);
    let needed = saved.as_ref().map_or(0, CheckpointList::needed_segment);
    let (log, bodies) = BlockLog::open(disk, genesis.chain(), needed, last_segment)?;
    reads.check()?;
    // With neither, nothing says how much of the archive is final.
    if saved.is_none() && log.is_partial() {
        return Err(unread());
    }
    let mut archive = config.archive_options();
    // Only the state tells whether it has joined since the genesis. Until that is open, one that has
    // voted deletes no more than a producer may.
    if archive.me.is_none() && has_vote_record(&**disk)? {
        archive.me = Some(ProducerId(u16::MAX));
    }
    let blocks = BlockStore::open(disk, log.clone(), &archive)?;
    // This comes before any write that must succeed, since the disk may be full.
    saved.iter().try_for_each(|manifest| blocks.make_room(manifest, None))?;
    let options = Options {
        cache_bytes: settings.cache_bytes,
        file_cache_bytes: config.file_cache_bytes,
        pack_bytes: *pack_bytes,
    };
    let ledger = &Ledger::under(genesis, Store::new(disk.clone(), options)?, config.rules);
    let named = genesis.rules.map_or(log.version(), Version::of);
    named.max(log.version()).let_squeeze(ledger.store());
    reads.check()?;
    let mut manifest = saved.map_or_else(|| new_manifest(&**disk, ledger), Ok)?;
    let log_final = manifest.final_height().max(log.finalized());
    blocks.doubt_above(log_final)?;
    let last_saved = manifest.finals.last().cloned();
    let mut chain = open_chain(&mut manifest, ledger, &log)?;
    // Damage that has been met so far is in states that are passed over.
    ledger.store().take_damage();
    reads.follow(&chain, config);
    reads.check()?;
    // That thread keeps the store and its cache alive, so a command that only looks at the disk starts none.
    if purpose == Purpose::Run {
        chain.confirmed().state.tree().warm_up_aside();
    }
    // A replay that ends at a gap is of no use, and would prune what is left of the checkpoint.
    let mut between = chain.confirmed().block.height.0 + 1
        ..=last_saved.as_ref().map_or(0, |it| it.block.height.0);
    let small_size = match archive.me {
        _ if !between.all(|height| blocks.holds(Height(height))) => 0,
        Some(_) => SELF_MENDING_PRODUCERS,
        None => 1,
    };
    let replayed_bytes = replay(&mut chain, ledger, &blocks, &manifest, settings, small_size)?;
    reads.follow(&chain, config);
    restore_finality(&mut chain, ledger, &log)?;
    // Dead state may fill the disk, and the log's next write comes before any checkpoint.
    ledger.store().make_room()?;
    let (finalized, head) = (chain.finalized().block, chain.confirmed().block.height);
    let last_logged = log.entry(*log.heights().end())?;
    let last_certificate = intact(last_logged.map(|it| log.certificate(it)).transpose())?;
    log.continue_after(finalized, head);

    let mut tree = Tree::new(chain);
    tree.base = config.lineage.restart().map(|it| it.base.hash);
    let needed = manifest.needed_segment();
    let on_trunk = (finalized.height.0..=head.0).filter_map(|it| log.entry(Height(it)).ok()?);
    let on_trunk: BTreeSet<_> = on_trunk.map(|entry| entry.body).collect();
    // The ancestors of a block that is later than the final one may be of any round.
    let has_later = bodies.iter().any(|&(_, round)| round > finalized.round);
    for (at, _) in bodies.into_iter().rev() {
        if has_later
            && at.segment >= needed
            && !on_trunk.contains(&at)
            && let Some(block) = intact(log.body(at))?
            && (block.round > finalized.round || block.height > finalized.height)
        {
            tree.add(Candidate::new(block, Stage::Dormant, Stored::At(at)));
        }
    }
    let last_final = last_final_certificate(&log)?;
    for certificate in last_final.into_iter().chain(last_certificate.flatten().flatten()) {
        tree.certify(&certificate)?;
    }
    for certificate in log.certificates_ahead()? {
        if tree.get(certificate.block.hash).is_some() {
            tree.certify(&certificate)?;
        }
    }
    let lost = last_saved.filter(|it| it.block.height > head);
    Ok(Recovered {
        ledger: ledger.clone(),
        blocks,
        manifest,
        tree,
        log_final,
        lost,
        replayed_bytes,
    })
}

/// The store's states stay as they are, in case an earlier manifest named them and was lost.
fn new_manifest(disk: &dyn Disk, ledger: &Ledger) -> Result<CheckpointList, Halt> {
    let manifest = CheckpointList::new(ledger.genesis().reference(ledger.genesis_state()?.root()));
    manifest.write(disk)?;
    Ok(manifest)
}

/// A state that the store keeps and the log proves final. It stands in where the manifest is lost,
/// or is older than the store, as in a copy of a running node's files.
fn unlisted_checkpoint(ledger: &Ledger, log: &BlockLog) -> Result<Option<Checkpoint>, Halt> {
    let Some(entry) = log.final_with_root(&ledger.store().roots()) else { return Ok(None) };
    let Some(state) = usable_state(ledger, &entry.block)? else { return Ok(None) };
    let voters = state.epochs().voters(&entry.block);
    let certificate = log.final_certificate(entry)?.filter(|it| it.verify_final(voters).is_ok());
    let (block, segment) = (entry.block, entry.body.segment);
    Ok(certificate.is_some().then_some(Checkpoint { block, certificate, segment }))
}

/// The stored state after `block`, unless it is damaged.
fn usable_state(ledger: &Ledger, block: &BlockRef) -> Result<Option<State>, Fault> {
    match ledger.open_state(block.state_root) {
        Ok(state) => Ok(Some(state)),
        Err(error @ Fault::Store(StateError::Disk(DiskError::Io { .. }))) => Err(error),
        Err(error) => {
            tracing::warn!(%error, "a checkpoint is unusable");
            Ok(None)
        }
    }
}

/// The chain up to the latest state that can be used. Unusable states leave the manifest.
fn open_chain(
    manifest: &mut CheckpointList,
    ledger: &Ledger,
    log: &BlockLog,
) -> Result<Trunk, Halt> {
    let open = |Checkpoint { block, certificate, .. }: &Checkpoint| {
        let tip = |state| Tip { block: *block, state, certificate: certificate.clone() };
        usable_state(ledger, block).map(|state| state.map(tip))
    };
    for checkpoint in std::mem::take(&mut manifest.finals) {
        manifest.finals.extend(open(&checkpoint)?.map(|_| checkpoint));
    }
    if manifest.finals.is_empty() {
        manifest.finals.extend(unlisted_checkpoint(ledger, log)?);
    }
    let finalized = match manifest.finals.last().map(open).transpose()?.flatten() {
        Some(tip) => tip,
        None => Tip { block: manifest.genesis, state: ledger.genesis_state()?, certificate: None },
    };
    let base = finalized.block;
    let mut chain = Trunk::new(finalized);
    if let Some(tip) = manifest.confirmed.as_ref().map(open).transpose()?.flatten()
        && let Some(mut between) = chain_blocks(log, base.height, tip.block.height)?
        && between.pop().is_some_and(|last| last.block == tip.block)
    {
        chain.extend(between, tip);
    } else {
        manifest.confirmed = None;
    }
    Ok(chain)
}

/// The logged blocks above one height and up to another, if none is lost.
fn chain_blocks(
    log: &BlockLog,
    above: Height,
    last: Height,
) -> Result<Option<Vec<TrunkBlock>>, Halt> {
    let read = |height| {
        let entry = intact(log.entry(Height(height)))?.flatten();
        Ok(entry.map(|Entry { block, time, .. }| TrunkBlock { block, time }))
    };
    (above.0 + 1..=last.0).map(read).collect()
}

/// Extends the chain by the blocks that the log has confirmed, and gives the size of their batches.
/// It reads the archive too if the committee has at most `small_size` producers.
fn replay(
    chain: &mut Trunk,
    ledger: &Ledger,
    blocks: &BlockStore,
    manifest: &CheckpointList,
    settings: &Settings,
    small_size: usize,
) -> Result<u64, Halt> {
    let (log, mut bytes) = (blocks.log(), 0);
    // Without a state, only the number of votes tells how small the last committee is.
    let ends_small =
        last_final_certificate(log)?.is_some_and(|it| it.votes().count() <= small_size);
    loop {
        let Tip { block: parent, state, .. } = chain.confirmed().clone();
        if let Some(entry) = log.entry(parent.height)?.filter(|it| it.block == parent)
            && let Some(certificate) = log.final_certificate(entry)?
        {
            chain.finalize(certificate, state.clone());
        }
        let entry = log.entry(parent.height.next())?;
        let logged = entry.map(|entry| load_child(log, entry.body, parent)).transpose()?.flatten();
        // There may be no peer to give it a state, or a block that its log has lost.
        let archived = || {
            let is_small = ends_small || state.epoch().committee.size() <= small_size;
            let found = (is_small && parent.height < log.finalized())
                .then(|| blocks.archived(parent.height.next()))?
                .ok()?;
            Some((found.reference, (found.block, found.batches)))
        };
        let found = entry.map(|entry| entry.block).zip(logged).or_else(archived);
        let Some((reference, (block, batches))) = found else { return Ok(bytes) };
        bytes += replay_bytes(&batches);
        let state = run(ledger, &state, &block, &batches, reference)?;
        save_if_large(ledger.store(), manifest, settings, &state)?;
        let certificate =
            entry.filter(|entry| entry.block == reference).map(|it| log.certificate(it));
        let certificate = intact(certificate.transpose())?.flatten().flatten();
        chain.extend([], Tip { block: reference, state, certificate });
    }
}

fn last_final_certificate(log: &BlockLog) -> Result<Option<Arc<Certificate>>, Halt> {
    Ok(log.entry(log.finalized())?.map(|it| log.final_certificate(it)).transpose()?.flatten())
}

/// Frees the memory of a long replay, and the disk that it took for that before.
/// Only a start without a checkpoint, or a laggard's card, replays enough to matter.
fn save_if_large(
    store: &Store,
    manifest: &CheckpointList,
    settings: &Settings,
    state: &State,
) -> Result<(), Halt> {
    if store.excess_bytes() <= 2 * settings.checkpoint_bytes {
        return Ok(());
    }
    let listed = manifest.all().map(|it| it.block.state_root);
    // This comes first, so that a tight disk can be pruned for the write.
    store.retain(&Vec::from_iter(listed));
    store.checkpoint(&[state.tree()])?;
    if store.prune_is_due() {
        store.prune()?;
    }
    Ok(())
}

/// Makes final again a block between the two checkpoints, which the replay has passed over.
fn restore_finality(chain: &mut Trunk, ledger: &Ledger, log: &BlockLog) -> Result<(), Halt> {
    let Tip { block: base, state, .. } = chain.finalized().clone();
    if let Some(entry) = log.entry(log.finalized())?
        && entry.block.height > base.height
        && chain.find(entry.block.hash).is_some()
        && let Some(certificate) = log.final_certificate(entry)?
    {
        let state = restore(ledger, log, state, base, entry.block.height)?;
        if state.height() == entry.block.height {
            chain.finalize(certificate, state);
        }
    }
    Ok(())
}

/// The log's last final block, recomputed from the final `base`. It is `base` itself where the log does
/// not lead there.
pub(crate) fn last_final_from(ledger: &Ledger, log: &BlockLog, base: Tip) -> Result<Tip, Halt> {
    let last = last_final_certificate(log)?.filter(|it| it.block.height > base.block.height);
    let Some(certificate) = last else { return Ok(base) };
    let block = certificate.block;
    let state = restore(ledger, log, base.state.clone(), base.block, block.height)?;
    let is_reached = state.height() == block.height;
    Ok(if is_reached { Tip { block, state, certificate: Some(certificate) } } else { base })
}

/// So many logged bytes count as one changed byte. By default a restart then reads 4 million
/// transfers at most.
const LOGGED_BYTES_PER_BYTE: u64 = 8;

/// The work of reading `batches` again, as the changed bytes that call for a checkpoint just as much.
pub(crate) fn replay_bytes(batches: &[HeldBatch]) -> u64 {
    HeldBatch::total_bytes(batches) / LOGGED_BYTES_PER_BYTE
}

type Loaded = (Arc<Block>, Vec<HeldBatch>);

/// The block whose body is at `body`, if it can be read and is a child of `parent`.
fn load_child(log: &BlockLog, body: Location, parent: BlockRef) -> Result<Option<Loaded>, Halt> {
    Ok(intact(log.load(body))?.filter(|(block, _)| block.parent == parent.hash))
}

fn run(
    ledger: &Ledger,
    parent: &State,
    block: &Block,
    batches: &[HeldBatch],
    expected: BlockRef,
) -> Result<State, Halt> {
    let transactions = batches.iter().flat_map(|batch| batch.transactions());
    let (state, _) = ledger.run_block(parent, block, transactions)?;
    agree(block.reference(state.root()), expected)?;
    Ok(state)
}

/// The state after a `block` that is logged above the trunk, if all of its branch is, and runs.
pub(crate) fn run_candidate(
    recovered: &Recovered,
    settings: &Settings,
    block: BlockRef,
) -> Result<Option<State>, Halt> {
    let Recovered { ledger, blocks, manifest, tree, .. } = recovered;
    let log = blocks.log();
    let branch: Vec<_> = tree.lineage(block.hash).map(|(_, candidate)| candidate).collect();
    let Some(fork) = branch.last().and_then(|it| tree.trunk.find(it.block.parent)) else {
        return Ok(None);
    };
    let nearest = tree.trunk.state_up_to(fork.block.height).clone();
    let from = tree.trunk.at(nearest.height()).expect("its state is the trunk's").block;
    let mut state = restore(ledger, log, nearest, from, fork.block.height)?;
    for candidate in branch.into_iter().rev() {
        let loaded = intact(candidate.stored.location().map(|at| log.load(at)).transpose())?;
        let is_next = |(child, _): &Loaded| child.height == state.height().next();
        let Some((child, batches)) = loaded.flatten().filter(is_next) else { return Ok(None) };
        let transactions = batches.iter().flat_map(|batch| batch.transactions());
        state = ledger.run_block(&state, &child, transactions)?.0;
        save_if_large(ledger.store(), manifest, settings, &state)?;
    }
    agree(BlockRef { state_root: state.root(), ..block }, block)?;
    Ok(Some(state))
}

/// Recomputes the state after the logged block at `height` from `state`, an earlier one. It stops
/// short if the log is damaged, or the chain is switched meanwhile.
pub(crate) fn restore(
    ledger: &Ledger,
    log: &BlockLog,
    mut state: State,
    mut parent: BlockRef,
    height: Height,
) -> Result<State, Halt> {
    while parent.height < height {
        let Some(entry) = intact(log.entry(parent.height.next()))?.flatten() else { break };
        let Some((block, batches)) = load_child(log, entry.body, parent)? else { break };
        state = run(ledger, &state, &block, &batches, entry.block)?;
        parent = entry.block;
    }
    Ok(state)
}
