//! A producer's proofs that others have voted twice.
//!
//! Each proof has a file of its own that no other proof replaces, so one that cannot be read at one
//! start is still there at the next. Up to disk format 3 all were in one file, which is only read.

use marrowgate_consensus::DoubleVote;
use marrowgate_disk::{Disk, Format, load_record, save_record};
use marrowgate_types::encode;

use crate::{LogError, StoreError, intact};

const PREFIX: &str = "double-votes";
const FORMAT: Format = Format { magic: *b"MGDV", version: 1 };

/// Adds a proof to those that are kept.
pub fn save_proof(disk: &dyn Disk, proof: &DoubleVote) -> Result<(), StoreError> {
    let name = format!("{PREFIX}-{}-{}", proof.first.voter.0, proof.first.block.round.0);
    Ok(save_record(disk, &name, FORMAT, &encode(std::slice::from_ref(proof)))?)
}

/// The kept proofs, without those that are damaged or cannot be read.
pub fn load_proofs(disk: &dyn Disk) -> Result<Vec<DoubleVote>, StoreError> {
    Ok(by_file(disk)?.into_iter().flat_map(|(_, proofs)| proofs).collect())
}

/// Removes the proofs of later epochs than this. Another timeline may give their voters' ids to other producers.
pub(crate) fn forget_proofs_after(disk: &dyn Disk, epoch: u64) -> Result<(), StoreError> {
    for (name, proofs) in by_file(disk)? {
        if proofs.iter().any(|it| it.first.block.round.epoch() > epoch) {
            disk.remove(&name).map_err(LogError::io(&name))?;
        }
    }
    Ok(())
}

fn by_file(disk: &dyn Disk) -> Result<Vec<(String, Vec<DoubleVote>)>, StoreError> {
    let load = |name: String| {
        let bytes = intact(load_record(disk, &name, FORMAT).map_err(LogError::from))?.flatten();
        let found = bytes.and_then(|bytes| borsh::from_slice(&bytes).ok());
        Ok((name, found.unwrap_or_default()))
    };
    let names = disk.list().map_err(LogError::io(PREFIX))?.into_iter();
    names.filter(|name| name.starts_with(PREFIX)).map(load).collect()
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use marrowgate_types::Round;

    use super::*;
    use crate::trust::tests::vote;

    fn proof(voter: u16, round: u64) -> DoubleVote {
        DoubleVote { first: vote(voter, Round(round), 1), second: vote(voter, Round(round), 2) }
    }

    #[test]
    fn a_node_that_leaves_a_timeline_keeps_only_the_proofs_of_shared_epochs() {
        let (disk, [kept, lost]) =
            (MemDisk::new(), [1, 2].map(|it| proof(4, Round::first_of(it).0)));
        [&kept, &lost].into_iter().for_each(|it| save_proof(&disk, it).unwrap());
        crate::leave_timeline(&disk, 1).unwrap();
        assert_eq!(load_proofs(&disk).unwrap(), [kept]);
    }

    #[test]
    fn proofs_that_cannot_be_read_at_one_start_outlast_the_saving_of_later_ones() {
        let disk = MemDisk::new();
        save_record(&disk, PREFIX, FORMAT, &encode(&vec![proof(1, 5)])).unwrap();
        save_proof(&disk, &proof(2, 6)).unwrap();
        disk.list().unwrap().iter().for_each(|name| disk.fail_reads(name, 0..4_096));
        assert_eq!(load_proofs(&disk).unwrap(), []);
        save_proof(&disk, &proof(2, 7)).unwrap();
        disk.mend_reads();
        assert_eq!(load_proofs(&disk).unwrap(), [proof(1, 5), proof(2, 6), proof(2, 7)]);
    }
}
