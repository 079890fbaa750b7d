//! Starting from a disk, which may be empty, old, torn by a power cut or damaged.
//!
//! Recovery takes the latest state that opens and replays the blocks that the log says were
//! confirmed after it, checking each root. It stops at the first that it cannot read. Whatever is
//! lost that way is fetched from peers, as by any node that is behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_ledger::{Ledger, State};
use marrowgate_types::{Block, BlockRef, Certificate, Height};

use crate::checkpoints::{Checkpoint, Manifest};
use crate::log::{Confirmation, Entry, Found, intact};
use crate::segments::Location;
use crate::tree::{Candidate, Chain, ChainBlock, Stage, Stored, Tree, agree};
use crate::{BlockLog, Halt, HeldBatch, Settings, Tip};

/// What a disk held.
pub(crate) struct Recovered {
    pub(crate) log: BlockLog,
    pub(crate) manifest: Manifest,
    pub(crate) tree: Tree,
    /// The height up to which the log's blocks are known to be final, whatever state is held.
    pub(crate) log_final: Height,
    /// The size of the batches that were replayed.
    pub(crate) replayed_bytes: u64,
}

/// What the log holds from the starting state onward.
#[derive(Default)]
struct Tail {
    bodies: Vec<(Location, Arc<Block>)>,
    /// The chain as it last stood, by height.
    confirmed: BTreeMap<Height, (Location, Confirmation)>,
    finals: BTreeMap<Height, Arc<Certificate>>,
}

impl Tail {
    fn read(log: &BlockLog, first_segment: u64) -> Result<Self, Halt> {
        let mut tail = Self::default();
        log.scan(first_segment, |at, found| match found {
            Found::Body(block) => tail.bodies.push((at, block)),
            Found::Confirmation(confirmation) => {
                tail.confirmed.split_off(&confirmation.block.height);
                tail.confirmed.insert(confirmation.block.height, (at, confirmation));
            }
            Found::Final(certificate) => {
                tail.bodies.retain(|(_, block)| block.round > certificate.block.round);
                tail.finals.insert(certificate.block.height, certificate);
            }
        })?;
        Ok(tail)
    }
}

pub(crate) fn recover(
    disk: &Arc<dyn Disk>,
    ledger: &Ledger,
    settings: &Settings,
) -> Result<Recovered, Halt> {
    let mut manifest = open_manifest(&**disk, ledger)?;
    let log = BlockLog::open(disk, manifest.all().map(|it| it.segment).max().unwrap_or(0))?;
    let log_final = manifest.final_height();
    let mut chain = open_chain(&mut manifest, ledger, &log)?;
    // With every checkpoint lost, fetching the state is quicker than replaying a long log.
    let has_peers = ledger.genesis().producers.len() > 1;
    let tail = match manifest.all().next_back() {
        Some(checkpoint) => Tail::read(&log, checkpoint.segment)?,
        None if has_peers && log_final.0 > settings.sync_gap_blocks => Tail::default(),
        None => Tail::read(&log, 0)?,
    };
    let replayed_bytes = replay(&mut chain, &tail, ledger, &log, settings)?;
    let head = chain.confirmed().block;
    if head.height >= log_final {
        log.continue_after(head.height)?;
    }

    let mut tree = Tree::new(chain);
    let finalized = tree.chain.finalized().block;
    for (at, block) in tail.bodies.into_iter().rev() {
        if block.round > finalized.round {
            tree.add(Candidate::new(block, Stage::Dormant, Stored::At(at)));
        }
    }
    let last_confirmed = tail.confirmed.into_values().rev().find_map(|(_, it)| it.certificate);
    for certificate in tail.finals.into_values().next_back().iter().chain(&last_confirmed) {
        tree.certify(certificate)?;
    }
    Ok(Recovered { log, manifest, tree, log_final, replayed_bytes })
}

fn open_manifest(disk: &dyn Disk, ledger: &Ledger) -> Result<Manifest, Halt> {
    let expected = ledger.genesis().hash();
    match Manifest::load(disk)? {
        Some(Manifest { genesis: BlockRef { hash: found, .. }, .. }) if found != expected => {
            Err(Halt::OtherChain { expected, found })
        }
        Some(manifest) => Ok(manifest),
        None => {
            let manifest =
                Manifest::new(ledger.genesis().reference(ledger.genesis_state()?.root()));
            manifest.save(disk, ledger.store())?;
            Ok(manifest)
        }
    }
}

/// The chain up to the latest state that can be used. Unusable states leave the manifest.
fn open_chain(manifest: &mut Manifest, ledger: &Ledger, log: &BlockLog) -> Result<Chain, Halt> {
    let open = |Checkpoint { block, certificate, .. }: &Checkpoint| {
        let state = ledger.open_state(block.state_root);
        let state = state.inspect_err(|error| tracing::warn!(%error, "a checkpoint is unusable"));
        Some(Tip { block: *block, state: state.ok()?, certificate: certificate.clone() })
    };
    manifest.finals.retain(|checkpoint| open(checkpoint).is_some());
    let finalized = match manifest.finals.last().and_then(open) {
        Some(tip) => tip,
        None => Tip { block: manifest.genesis, state: ledger.genesis_state()?, certificate: None },
    };
    let base = finalized.block;
    let mut chain = Chain::new(finalized);
    if let Some(tip) = manifest.confirmed.as_ref().and_then(open)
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
) -> Result<Option<Vec<ChainBlock>>, Halt> {
    let read = |height| {
        let entry = intact(log.entry(Height(height)))?.flatten();
        Ok(entry.map(|Entry { block, time, .. }| ChainBlock { block, time }))
    };
    (above.0 + 1..=last.0).map(read).collect()
}

/// Extends the chain by the confirmed blocks of `tail`, and gives the size of their batches.
fn replay(
    chain: &mut Chain,
    tail: &Tail,
    ledger: &Ledger,
    log: &BlockLog,
    settings: &Settings,
) -> Result<u64, Halt> {
    let mut bytes = 0;
    loop {
        let Tip { block: parent, state, .. } = chain.confirmed().clone();
        if let Some(certificate) = tail.finals.get(&parent.height).filter(|it| it.block == parent) {
            chain.finalize(certificate.clone(), state.clone());
        }
        let Some((at, record)) = tail.confirmed.get(&parent.height.next()) else {
            return Ok(bytes);
        };
        let Some((block, batches)) = load_child(log, record.body, parent)? else {
            return Ok(bytes);
        };
        bytes += HeldBatch::total_bytes(&batches);
        let state = run(ledger, &state, &block, &batches, record.block)?;
        // Only a start without a checkpoint replays enough to matter.
        if ledger.store().dirty_bytes() > 2 * settings.checkpoint_bytes {
            ledger.store().checkpoint(&[state.tree()])?;
        }
        let Confirmation { block: reference, body, ref certificate, .. } = *record;
        log.index(Entry { block: reference, time: block.time, body, confirmation: *at })?;
        chain.extend([], Tip { block: reference, state, certificate: certificate.clone() });
    }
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

/// Recomputes the state after the logged block at `height` from `state`, an earlier one. Gives
/// `None` if the log is damaged, or the chain is switched meanwhile.
pub(crate) fn restore(
    ledger: &Ledger,
    log: &BlockLog,
    mut state: State,
    mut parent: BlockRef,
    height: Height,
) -> Result<Option<State>, Halt> {
    while parent.height < height {
        let Some(entry) = intact(log.entry(parent.height.next()))?.flatten() else {
            return Ok(None);
        };
        let Some((block, batches)) = load_child(log, entry.body, parent)? else { return Ok(None) };
        state = run(ledger, &state, &block, &batches, entry.block)?;
        parent = entry.block;
    }
    Ok(Some(state))
}
