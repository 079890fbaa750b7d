//! Damage to receipts of disk format 1, which only a CRC covers.

use std::fs;
use std::path::{Path, PathBuf};

use marrowgate_types::{Amount, TxId};
use serde::Deserialize;
use serde_json::Value;

use crate::old_data::{read_json, start_changed_copy};
use crate::support::{block_on, client, json, until};

pub(crate) const FOLDER: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1-four-producers");
/// CRC-32's polynomial without its last bit, so the check blames that one bit for all of these.
const LIKE_ONE_BIT: u128 = 0xdb71_0641;

/// The folder's first transaction, as its maker was told of it.
#[derive(Deserialize)]
struct Paid {
    id: TxId,
    fee: Amount,
}

impl Paid {
    fn first() -> Self {
        let statuses: Vec<Value> = read_json(&Path::new(FOLDER).join("statuses.json"));
        Self::deserialize(&statuses[0]).unwrap()
    }

    /// Flips these `bits` of its fee in a node's folder `chain`.
    fn damage(&self, chain: &Path, bits: u128) {
        let file = chain.join("blocks-000000000000");
        let mut log = fs::read(&file).unwrap();
        let find = |from: usize, wanted: &[u8]| {
            from + log[from..].windows(wanted.len()).position(|it| it == wanted).unwrap()
        };
        let at = find(find(0, &self.id.0), &self.fee.0.to_le_bytes());
        log[at..at + 16].copy_from_slice(&(self.fee.0 ^ bits).to_le_bytes());
        fs::write(file, log).unwrap();
    }
}

fn chain_of(devnet: &Path, node: usize) -> PathBuf {
    devnet.join(format!("node{node}/data/chain"))
}

/// Flips these `bits` of a fee on the `damaged` nodes, and gives the first fee that node 0 then
/// serves.
fn served_after(bits: u128, damaged: &[usize]) -> Amount {
    let paid = Paid::first();
    let (_scratch, devnet) = start_changed_copy(FOLDER, |dir| {
        damaged.iter().for_each(|&node| paid.damage(&chain_of(dir, node), bits));
    });
    let client = client(devnet.node(0).api());
    let served = until("the receipt", || block_on(client.transaction(paid.id)).ok()?);
    assert!(devnet.node(0).log().contains("corrected a flipped bit"));
    let binary = block_on(client.outcomes(&[paid.id])).unwrap();
    assert_eq!(binary, [Some(served.outcome())]);
    assert!(!served.unverified);
    let listed = block_on(client.block_outcomes(served.ended_height.unwrap())).unwrap();
    assert!(listed.outcomes.contains(&served.outcome()));
    served.fee
}

#[test]
fn wide_damage_that_passes_for_one_bit_is_mended_from_the_peers() {
    assert_eq!(served_after(LIKE_ONE_BIT, &[0]), Paid::first().fee);
}

#[test]
fn a_flipped_bit_is_corrected_where_no_peer_has_a_better_copy() {
    assert_eq!(served_after(1, &[0, 1, 2, 3]), Paid::first().fee);
}

#[test]
fn wide_damage_that_passes_for_one_bit_is_computed_again_where_no_peer_has_a_better_copy() {
    assert_eq!(served_after(LIKE_ONE_BIT, &[0, 1, 2, 3]), Paid::first().fee);
}

#[test]
fn a_segment_is_shared_out_though_every_copy_has_a_flipped_bit() {
    let (scratch, _devnet) = start_changed_copy(FOLDER, |dir| {
        (0..4).for_each(|node| Paid::first().damage(&chain_of(dir, node), 1));
    });
    let seal = chain_of(scratch.path(), 0).join("shared-000000000");
    until("its seal", || seal.try_exists().unwrap().then_some(()));
}

#[test]
fn a_restore_computes_such_receipts_again_and_the_mark_goes() {
    let paid = Paid::first();
    let (scratch, devnet) = start_changed_copy(FOLDER, |dir| {
        (0..4).for_each(|node| paid.damage(&chain_of(dir, node), LIKE_ONE_BIT));
    });
    let (dir, node) = (scratch.path(), devnet.node(0));
    let served =
        || until("the receipt", || block_on(client(node.api()).transaction(paid.id)).ok()?);
    until("its seal", || {
        chain_of(dir, 0).join("shared-000000000").try_exists().unwrap().then_some(())
    });
    assert_eq!(served().fee, paid.fee);
    // The node's log still vouches for the rest of that segment.
    let damaged = served().ended_height;
    let marked = &json(dir, "backup --home node0 copy")["unverified"];
    assert_eq!(*marked, serde_json::json!([[damaged, damaged]]));
    node.kill().unwrap();
    assert_eq!(json(dir, "restore --home node0 copy")["unverified"], serde_json::json!([]));
    let rerun = dir.join("node0/data/rerun");
    fs::remove_dir_all(&rerun).unwrap();
    node.start().unwrap();
    assert!(served().fee == paid.fee && !rerun.try_exists().unwrap());
}
