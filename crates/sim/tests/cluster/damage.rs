//! Damage costs only what it touches.

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_types::{Address, Hash, Height, encode};

use crate::ALICE;
use crate::archive::frugal;
use crate::catch_up::open_accounts;
use crate::net::Net;

fn size(disk: &MemDisk, name: &str) -> u64 {
    disk.open(name).unwrap().size().unwrap()
}

/// The final blocks that the node's log gives.
fn readable(net: &Net, at: usize) -> Vec<u64> {
    let log = net.replica(at).block_log();
    (1..=net.final_height(at)).filter(|&it| matches!(log.block(Height(it)), Ok(Some(_)))).collect()
}

/// Restarts a node on a disk that `harm` has changed, and gives the blocks that this has cost.
fn restart(net: &mut Net, at: usize, harm: impl FnOnce(&Net, &MemDisk)) -> Vec<u64> {
    let (before, finalized) = (readable(net, at), net.final_height(at));
    net.kill(at);
    harm(net, &net.nodes[at].disk);
    net.audit.damaged(at);
    net.start(at);
    assert!(net.final_height(at) >= finalized, "it has lost its last final block");
    net.until("it goes on", 30_000, |net| net.view(at).ready && net.final_height(at) > finalized);
    let after = readable(net, at);
    before.into_iter().filter(|height| !after.contains(height)).collect()
}

#[test]
fn one_flipped_bit_in_every_file_at_once_costs_even_a_lone_producer_nothing() {
    let mut paid = 0;
    let mut net = Net::with(1, 0, |_, settings| settings.checkpoint_blocks = 8);
    net.run_slots(70);
    for part in 0..=12 {
        // These are acknowledged, and only the inbox holds them.
        net.mid_slot();
        net.pay(0, ALICE, 5);
        paid += 5;
        let flip = |net: &Net, disk: &MemDisk| {
            for name in net.files(0, "").iter().filter(|name| size(disk, name) > 0) {
                disk.flip_bit(name, (size(disk, name) - 1) * part / 12);
            }
        };
        // Each file takes one bit in all, so they are flipped back once the node has read them.
        let before = net.nodes[0].disk.snapshot();
        assert_eq!(restart(&mut net, 0, flip), [] as [u64; 0]);
        net.until_paid(ALICE, paid);
        for name in before.list().unwrap() {
            let (was, is) = (before.read(&name).unwrap().unwrap(), net.nodes[0].disk.read(&name));
            let at = was.len().saturating_sub(1) * part as usize / 12;
            if is.unwrap().and_then(|is| Some(is.get(at)? ^ was.get(at)?)) == Some(1) {
                net.nodes[0].disk.flip_bit(&name, at as u64);
            }
        }
    }
}

#[test]
fn lost_or_spoilt_indexes_and_checkpoints_are_made_again() {
    for prefix in ["index-", "checkpoints"] {
        for (producers, followers, at) in [(1, 0, 0), (4, 1, 4)] {
            let mut net = Net::new(producers, followers);
            net.pay(0, ALICE, 9);
            net.run_slots(80);
            if followers > 0 {
                net.replace_disk(at, MemDisk::new());
                net.start(at);
            }
            net.run_slots(200);
            let spoil = |net: &Net, disk: &MemDisk| {
                net.files(at, prefix)
                    .iter()
                    .for_each(|name| disk.spoil(name, size(disk, name) / 2));
            };
            assert_eq!(restart(&mut net, at, spoil), [] as [u64; 0]);
            let remove = |net: &Net, disk: &MemDisk| {
                net.files(at, prefix).iter().for_each(|name| disk.remove(name).unwrap());
            };
            assert_eq!(restart(&mut net, at, remove), [] as [u64; 0]);
            assert_eq!(net.view(at).counters.state_syncs, 0);
            net.until_paid(ALICE, 9);
        }
    }
}

#[test]
fn a_spoilt_byte_in_an_old_file_of_the_log_costs_at_most_its_own_block() {
    for part in 0..20 {
        let mut net = Net::new(1, 0);
        net.pay(0, ALICE, 9);
        net.run_slots(80);
        let lost = restart(&mut net, 0, |net, disk| {
            let name = &net.files(0, "blocks-")[0];
            disk.spoil(name, 40 + size(disk, name) * part / 20);
        });
        assert!(lost.len() <= 1, "{lost:?}");
    }
}

#[test]
fn a_copy_that_took_its_files_at_different_times_starts_and_keeps_its_blocks() {
    // The files before `late` in order of name are copied first, and the others long after.
    for late in ["checkpoints", "inbox-", "index-", "state-", "state-manifest", "votes"] {
        let mut net = Net::with(4, 0, |_, settings| settings.checkpoint_blocks = 8);
        net.pay(3, ALICE, 9);
        net.run_slots(30);
        let (copy, before) = (net.nodes[3].disk.copy(), readable(&net, 3));
        net.pay(3, ALICE, 9);
        net.run_slots(30);
        for name in copy.list().unwrap().iter().filter(|name| name.as_str() >= late) {
            match net.nodes[3].disk.read(name).unwrap() {
                Some(bytes) => copy.replace(name, &bytes).unwrap(),
                None => copy.remove(name).unwrap(),
            }
        }
        net.replace_disk(3, copy);
        net.start(3);
        net.until_paid(ALICE, 18);
        assert!(readable(&net, 3).starts_with(&before), "{late}");
    }
}

/// A chain whose logs no longer reach back to the genesis, with 2,000 dormant accounts.
fn aged(producers: usize, followers: usize) -> Net {
    let mut net = frugal(producers, followers);
    open_accounts(&mut net, 0..2_000);
    net.run_slots(60);
    net
}

fn account(number: u64) -> Address {
    Address(Hash::of(&encode(&number)).0)
}

/// Spoils every copy of an account on the node's disk.
fn spoil_account(net: &mut Net, at: usize, number: u64) {
    let disk = net.nodes[at].disk.clone();
    for pack in net.files(at, "state-0").iter().filter(|it| it.ends_with(".pack")) {
        let bytes = disk.read(pack).unwrap().unwrap();
        // In a squeezed bucket, an address may share its ends with the one before.
        let middle = &account(number).0[8..24];
        let copies = bytes.windows(16).enumerate().filter(|(_, it)| *it == middle);
        copies.for_each(|(offset, _)| disk.spoil(pack, offset as u64));
    }
    disk.replace("state-suspect", &[]).unwrap();
    net.audit.damaged(at);
}

#[test]
fn a_chain_comes_back_though_every_producer_has_lost_another_part_of_its_state() {
    for (producers, late_ms) in [(4, 0), (4, 150), (4, 300), (7, 0)] {
        let mut net = aged(producers, 0);
        net.run_ms(late_ms);
        let finalized = net.final_height(0);
        (0..producers).for_each(|at| net.kill(at));
        (0..producers).for_each(|at| spoil_account(&mut net, at, at as u64));
        (0..producers).for_each(|at| net.start(at));
        assert!((0..producers).all(|at| net.final_height(at) == 0));
        net.until("all go on", 30_000, |net| {
            (0..producers).all(|at| net.view(at).ready && net.final_height(at) > finalized + 5)
        });
        (0..producers).for_each(|at| net.until_paid(account(at as u64), 1));
    }
}

#[test]
fn a_lone_producer_that_lacks_old_blocks_mends_its_state_from_a_follower() {
    let mut net = aged(1, 1);
    let finalized = net.final_height(0);
    net.kill(0);
    let lost = net.files(0, "whole-").remove(1);
    net.nodes[0].disk.remove(&lost).unwrap();
    spoil_account(&mut net, 0, 77);
    net.start(0);
    net.until("it goes on", 30_000, |net| net.final_height(0) > finalized + 5);
    net.until_paid(account(77), 1);
}
