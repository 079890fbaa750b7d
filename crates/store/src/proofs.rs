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
    let (names, mut proofs) = (disk.list().map_err(LogError::io(PREFIX))?, Vec::new());
    for name in names.iter().filter(|name| name.starts_with(PREFIX)) {
        let bytes = intact(load_record(disk, name, FORMAT).map_err(LogError::from))?.flatten();
        let found = bytes.and_then(|bytes| borsh::from_slice::<Vec<DoubleVote>>(&bytes).ok());
        proofs.extend(found.into_iter().flatten());
    }
    Ok(proofs)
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
