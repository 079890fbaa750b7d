//! One backup, or a home's own data, open for reading. Nothing here changes its files.

use std::cell::OnceCell;
use std::sync::Arc;

use marrowgate_disk::{Disk, Overlay};
use marrowgate_state::Store;
use marrowgate_store::{BlockLog, Checkpoint, CheckpointList, LogError, intact};
use marrowgate_types::{
    Certificate, Claim, Committee, Committees, Hash, Height, Lineage, Phase, Ranges,
};

use super::succession::Succession;
use super::{Flaw, Setup};
use crate::build::table_from_whole;
use crate::{BlockStore, Options, Seal, forget};

/// The chain's files of a backup or a home.
#[derive(Debug)]
pub struct Source {
    pub(super) name: String,
    pub(super) setup: Setup,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) blocks: BlockStore,
    /// Its final checkpoints whose certificates hold, the oldest first.
    pub(super) checkpoints: Vec<Checkpoint>,
    /// The final certificates that hold among those of its checkpoints, its log's end and its manifest.
    pub(super) certificates: Vec<Arc<Certificate>>,
    /// The changes of the chain by which its certificates are judged.
    pub(super) succession: Succession,
    /// Its checkpoints and its certificates, whether or not they hold.
    claimed: (Vec<Checkpoint>, Vec<Arc<Certificate>>),
    /// The segments that its operator has given up.
    pub(super) forgotten: Ranges,
    /// Whether it is the data of the node that is being restored, which vouches for its own receipts.
    pub(super) is_own: bool,
    /// Whether it has later blocks, which the node's timeline has discarded.
    pub(super) is_cut: bool,
    /// The last final block that its files tell of.
    recorded: Height,
    /// The final block that it must reach, if that is known from outside its files.
    pub(super) due: Option<Height>,
    /// No earlier file of its log has a block that is later than its checkpoints.
    needed_file: u64,
    states: OnceCell<Store>,
}

impl Setup {
    pub(super) fn proves_final(&self, certificate: &Certificate) -> bool {
        let voters = self.archive.committees.voters(certificate);
        voters.is_ok_and(|it| !self.checks_signatures || certificate.verify_final(it).is_ok())
    }

    /// Whether a certificate of any phase is signed as it says.
    pub(super) fn holds(&self, certificate: &Certificate) -> bool {
        let voters = self.archive.committees.voters(certificate);
        let phase = certificate.phase;
        voters.is_ok_and(|it| {
            !self.checks_signatures || certificate.verify(it, phase, it.quorum(phase)).is_ok()
        })
    }

    pub(super) fn is_signed(&self, seal: &Seal) -> bool {
        let claims = seal.claims(self.archive.committees.all());
        claims.is_some_and(|claims| !self.checks_signatures || Claim::all_hold(&claims))
    }

    /// The same for a chain that has come to these `committees`.
    pub(super) fn among(&self, committees: Committees) -> Self {
        let seat = self.key.and_then(|key| committees.peer(key).producer());
        let me = if committees.latest().epoch() == 0 { self.archive.me } else { seat };
        Self { archive: Options { committees, me, ..self.archive.clone() }, ..self.clone() }
    }

    /// The options of a node that keeps nothing, and so lacks nothing.
    pub(super) fn reader(&self) -> Options {
        Options { me: None, is_archive: false, ..self.archive.clone() }
    }
}

/// Reads all of the state `root`, and says whether a restore could start from it.
pub fn is_whole(states: &Store, root: Hash) -> Result<bool, Flaw> {
    Ok(states.roots().contains(&root) && states.whole_among(&[root])? == [root])
}

/// The last stored state that the log calls final. It stands in for a list that is lost, as at a node's start.
fn unlisted_checkpoint(disk: &Arc<dyn Disk>, setup: &Setup, log: &BlockLog) -> Option<Checkpoint> {
    let entry = log.final_with_root(&Store::new(disk.clone(), setup.state).ok()?.roots())?;
    let certificate = Some(log.final_certificate(entry).ok()??);
    Some(Checkpoint { block: entry.block, certificate, segment: entry.body.segment })
}

impl Source {
    /// Opens the files on `disk`. Errors call it `name`.
    pub fn open(name: String, disk: Arc<dyn Disk>, setup: &Setup) -> Result<Self, Flaw> {
        let disk: Arc<dyn Disk> = Arc::new(Overlay::new(disk));
        let list = CheckpointList::load(&*disk, &setup.genesis)?;
        let (log, _) = BlockLog::open(&disk, setup.genesis.chain(), u64::MAX, 0)?;
        let (saved, needed_file) = list
            .as_ref()
            .map_or_else(Default::default, |it| (it.final_height(), it.needed_segment()));
        let unlisted = || Vec::from_iter(unlisted_checkpoint(&disk, setup, &log));
        let checkpoints = list.map_or_else(unlisted, |it| it.finals);
        let succession = Succession::of_files(setup, &disk, &checkpoints, &log)?;
        let last = log.entry(log.finalized())?.map(|it| log.final_certificate(it)).transpose()?;
        let certificates = checkpoints.iter().filter_map(|it| it.certificate.clone());
        let certificates = certificates.chain(last.flatten()).collect();
        let mut source = Self {
            claimed: (checkpoints, certificates),
            checkpoints: Vec::new(),
            certificates: Vec::new(),
            succession: Succession::new(setup),
            forgotten: forget::load(&*disk)?,
            recorded: saved.max(log.finalized()),
            blocks: BlockStore::open(&disk, log, &setup.reader())?,
            setup: setup.clone(),
            is_own: false,
            is_cut: false,
            due: None,
            states: OnceCell::new(),
            name,
            disk,
            needed_file,
        };
        source.judge_by(succession);
        Ok(source)
    }

    /// Believes those of its checkpoints and certificates that hold after these changes.
    pub(super) fn judge_by(&mut self, succession: Succession) {
        self.setup = self.setup.among(succession.committees.clone());
        self.blocks.reseat(&succession.committees, None);
        self.succession = succession;
        (self.checkpoints, self.certificates) = self.claimed.clone();
        self.certificates.retain(|it| self.setup.proves_final(it));
        self.checkpoints.retain(|checkpoint| {
            let certificate = checkpoint.certificate.as_ref();
            certificate
                .is_some_and(|it| it.block == checkpoint.block && self.certificates.contains(it))
        });
    }

    /// Passes over all that it has after the block at `last`.
    pub(super) fn end_at(&mut self, last: Height) {
        self.checkpoints.retain(|it| it.block.height <= last);
        self.certificates.retain(|it| it.block.height <= last);
        (self.recorded, self.due) = (last, self.due.map(|_| last));
    }

    /// Passes over the blocks that the node's timeline has discarded, and says whether it had any.
    pub(super) fn end_at_fork(&mut self) -> Result<bool, Flaw> {
        let handovers = Vec::from_iter(self.succession.handovers.iter().cloned().map(Arc::new));
        let Some(base) = self.setup.lineage.fork_from(&Lineage::of(&handovers)) else {
            return Ok(false);
        };
        // It may have another block at the height of a base that was never confirmed, and then a later one.
        let mut last = base.height.min(self.last_known());
        while self.blocks.log().entry(last)?.is_some_and(|it| it.block.round > base.round) {
            last = Height(last.0 - 1);
        }
        if last == self.last_known() {
            return Ok(false);
        }
        self.claimed.0.retain(|it| it.block.height <= last);
        self.claimed.1.retain(|it| it.block.height <= last);
        self.judge_by(self.succession.up_to(&self.setup, base.round.epoch()));
        let proof = (self.blocks.log().oldest().0..=last.0).rev().find_map(|height| {
            let entry = self.blocks.log().entry(Height(height)).ok()??;
            // An unpacked backup has most final certificates only in their blocks' confirmations.
            let certificate = self.blocks.log().certificate(entry).ok()?;
            certificate.filter(|it| it.phase == Phase::Finalize && self.setup.proves_final(it))
        });
        self.claimed.1.extend(proof);
        self.judge_by(self.succession.clone());
        // Without a certificate near the base, its blocks count once another source proves a later one.
        let proven = self.best_certificate().map(|it| it.block.height);
        (self.recorded, self.due) = (last, self.due.and(proven));
        self.is_cut = true;
        Ok(true)
    }

    /// The last epoch of which it has a certificate, true or not.
    pub(super) fn claimed_epoch(&self) -> u64 {
        self.claimed.1.iter().map(|it| it.block.round.epoch()).max().unwrap_or(0)
    }

    /// The producers of its last final block.
    pub fn committee(&self) -> Committee {
        (**self.setup.archive.committees.latest()).clone()
    }

    /// Notes that it must reach the final block at `height`, as its node or its manifest says.
    pub fn expect(&mut self, height: Height, certificate: Option<&Certificate>) {
        self.due = Some(height);
        self.claimed.1.extend(certificate.cloned().map(Arc::new));
        self.judge_by(self.succession.clone());
    }

    /// Counts as given up only the `holes` that its manifest admits. Other blocks had come back.
    pub fn excuse_only(&mut self, holes: &Ranges) {
        self.forgotten = self.blocks.segment_store.touched_by(holes).within(&self.forgotten);
    }

    /// The last final block that it is known to have held.
    pub(super) fn last_known(&self) -> Height {
        self.recorded.max(self.due.unwrap_or_default())
    }

    /// The certificate of the last block that it can prove final.
    pub(super) fn best_certificate(&self) -> Option<&Arc<Certificate>> {
        self.certificates.iter().max_by_key(|it| it.block.height)
    }

    /// The last block that it shows to be final. What it has of later ones may be of another branch.
    pub(super) fn last(&self) -> Height {
        self.recorded.max(self.best_certificate().map_or(Height::ZERO, |it| it.block.height))
    }

    /// The same certificate, unless damage has hidden later final blocks, or may have.
    pub(super) fn tip(&self) -> Result<Option<Arc<Certificate>>, Flaw> {
        let tip = self.best_certificate().cloned();
        let (last, due) =
            (tip.as_ref().map_or(Height::ZERO, |it| it.block.height), self.last_known());
        if last < due {
            return Err(Flaw::Short { last, due });
        }
        if self.due.is_none() && self.blocks.log().ends_in_damage(self.needed_file)? {
            return Err(Flaw::DamagedEnd { name: self.name.clone(), last });
        }
        Ok(tip)
    }

    /// Its store of states.
    pub(super) fn states(&self) -> Result<Store, Flaw> {
        if let Some(states) = self.states.get() {
            return Ok(states.clone());
        }
        let states = Store::new(self.disk.clone(), self.setup.state)?;
        Ok(self.states.get_or_init(|| states).clone())
    }

    /// Whether all of a checkpoint's state can be read.
    pub(super) fn has_state(&self, checkpoint: &Checkpoint) -> bool {
        let read = || is_whole(&self.states()?, checkpoint.block.state_root);
        read().inspect_err(|error| tracing::warn!(%error, "passing over a state")).unwrap_or(false)
    }

    /// The checkpoint from which a node would start on these files, or `None` for the genesis. That
    /// state must be whole, and the log must have every later final block.
    pub(super) fn start(&self) -> Result<Option<Checkpoint>, Flaw> {
        let checkpoint = self.checkpoints.last();
        let base = checkpoint.map_or(Height::ZERO, |it| it.block.height);
        if checkpoint.is_some_and(|it| !self.has_state(it)) {
            return Err(Flaw::State(base));
        }
        for height in (base.0 + 1..=self.last().0).map(Height) {
            intact(self.blocks.log().any_block(height))?
                .flatten()
                .ok_or(Flaw::Unreplayable(height))?;
        }
        Ok(checkpoint.cloned())
    }

    /// Its seal of a segment, if enough producers have truly signed it.
    pub(super) fn seal(&self, segment: u64) -> Option<Arc<Seal>> {
        self.blocks.segment_store.signed_seal(segment).filter(|seal| self.setup.is_signed(seal))
    }

    /// Makes a whole readable though its table is lost.
    pub(super) fn mend_table(&self, segment: u64) -> Result<(), LogError> {
        let segment_store = &self.blocks.segment_store;
        if segment_store.own_seal(segment).is_none() {
            table_from_whole(segment_store, segment)?;
        }
        Ok(())
    }
}
