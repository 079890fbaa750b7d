//! Damage to receipts of disk format 1, which only a CRC covers.

use std::fs;
use std::path::Path;

use marrowgate_types::{Amount, TxId};
use serde_json::Value;

use crate::old_data::{read_json, start_changed_copy};
use crate::support::{block_on, client, until};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/format-1-four-producers");
/// CRC-32's polynomial without its last bit, so the check blames that one bit for all of these.
const LIKE_ONE_BIT: u128 = 0xdb71_0641;

/// Flips these `bits` of a fee on the `damaged` nodes, and demands that node 0 serves no other fee
/// than the right one.
fn assert_fee_outlasts(bits: u128, damaged: &[usize]) {
    let statuses: Vec<Value> = read_json(&Path::new(FOLDER).join("statuses.json"));
    let field = |name: &str| statuses[0][name].as_str().unwrap();
    let (id, fee): (TxId, u128) = (field("id").parse().unwrap(), field("fee").parse().unwrap());
    let (_scratch, devnet) = start_changed_copy(FOLDER, |dir| {
        for node in damaged {
            let file = dir.join(format!("node{node}/data/chain/blocks-000000000000"));
            let mut log = fs::read(&file).unwrap();
            let find = |from: usize, wanted: &[u8]| {
                from + log[from..].windows(wanted.len()).position(|it| it == wanted).unwrap()
            };
            let at = find(find(0, &id.0), &fee.to_le_bytes());
            log[at..at + 16].copy_from_slice(&(fee ^ bits).to_le_bytes());
            fs::write(file, log).unwrap();
        }
    });
    let client = client(devnet.node(0).api());
    let served = until("the receipt", || block_on(client.transaction(id)).ok()?);
    assert_eq!(served.fee, Amount(fee));
    assert!(devnet.node(0).log().contains("corrected a flipped bit"));
}

#[test]
fn wide_damage_that_passes_for_one_bit_is_mended_from_the_peers() {
    assert_fee_outlasts(LIKE_ONE_BIT, &[0]);
}

#[test]
fn a_flipped_bit_is_corrected_where_no_peer_has_a_better_copy() {
    assert_fee_outlasts(1, &[0, 1, 2, 3]);
}

#[test]
fn wide_damage_that_passes_for_one_bit_is_mended_by_a_rerun_where_no_peer_has_a_better_copy() {
    assert_fee_outlasts(LIKE_ONE_BIT, &[0, 1, 2, 3]);
}
