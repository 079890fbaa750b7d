//! What cannot be read may be intact, so it is never cut, deleted or indexed.

use std::collections::BTreeMap;
use std::ops::Range;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_types::Height;

use crate::ALICE;
use crate::net::Net;

const KINDS: [&str; 7] =
    ["blocks-", "index-", "state-0", "state-m", "checkpoints", "votes", "inbox-"];
/// A whole file, all but its header, and one place in it.
const PLACES: [Range<u64>; 3] = [0..u64::MAX, 12..u64::MAX, 5_000..5_001];

/// Stops a node, and starts it with these bytes of the files of one kind unreadable.
fn restart_failing(net: &mut Net, at: usize, kind: &str, bytes: &Range<u64>) {
    net.kill(at);
    net.audit.damaged(at);
    net.files(at, kind).iter().for_each(|name| net.nodes[at].disk.fail_reads(name, bytes.clone()));
    net.start(at);
}

fn restart_mended(net: &mut Net, at: usize) {
    net.kill(at);
    net.nodes[at].disk.mend_reads();
    net.start(at);
}

fn contents(disk: &MemDisk, names: &[String]) -> BTreeMap<String, Option<Vec<u8>>> {
    names.iter().map(|name| (name.clone(), disk.read(name).unwrap())).collect()
}

fn busy(producers: usize) -> Net {
    let mut net = Net::with(producers, 0, |_, settings| settings.checkpoint_blocks = 16);
    net.run_slots(36);
    net.pay(0, ALICE, 100);
    net.until_paid(ALICE, 100);
    net
}

fn assert_has_blocks(net: &Net, at: usize, last: u64, case: &str) {
    let log = net.replica(at).block_log();
    assert!((1..=last).all(|it| matches!(log.block(Height(it)), Ok(Some(_)))), "{case}");
}

#[test]
fn a_lone_producer_loses_nothing_to_read_errors_that_pass() {
    for (kind, bytes) in KINDS.iter().flat_map(|kind| PLACES.iter().map(move |it| (kind, it))) {
        let (mut net, case) = (busy(1), format!("{kind} {bytes:?}"));
        net.mid_slot();
        net.pay(0, ALICE, 100);
        let (finalized, names) = (net.final_height(0), net.files(0, kind));
        let before = contents(&net.nodes[0].disk, &names);
        restart_failing(&mut net, 0, kind, bytes);
        // Nothing in the inbox is final.
        if net.nodes[0].disk.failed_reads() > 0 && *kind != "inbox-" {
            assert!(net.nodes[0].halt.is_some(), "{case}");
            assert!(contents(&net.nodes[0].disk, &names) == before, "{case}");
        }
        net.run_slots(10);
        restart_mended(&mut net, 0);
        net.until_paid(ALICE, 200);
        assert_has_blocks(&net, 0, finalized, &case);
    }
}

#[test]
fn a_producer_goes_on_from_its_peers_while_read_errors_last() {
    for (kind, bytes) in KINDS.iter().flat_map(|kind| PLACES.iter().map(move |it| (kind, it))) {
        let mut net = busy(4);
        restart_failing(&mut net, 0, kind, bytes);
        net.pay(1, ALICE, 5);
        net.run_slots(10);
        // State that is found unreadable only when it is needed stops the node once.
        if net.nodes[0].halt.is_some() {
            net.start(0);
        }
        assert!(net.nodes[0].halt.is_none(), "{kind} {bytes:?}");
        net.until_paid(ALICE, 105);
        net.until("it votes again", 30_000, |net| net.view(0).voting);
    }
}

#[test]
fn read_errors_at_every_producer_at_once_cost_nothing_once_they_pass() {
    for (kind, bytes) in KINDS.iter().flat_map(|kind| PLACES.iter().map(move |it| (kind, it))) {
        let (mut net, case) = (busy(4), format!("{kind} {bytes:?}"));
        let finalized = (0..4).map(|at| net.final_height(at)).min().unwrap();
        (0..4).for_each(|at| net.kill(at));
        (0..4).for_each(|at| restart_failing(&mut net, at, kind, bytes));
        net.run_slots(20);
        (0..4).for_each(|at| restart_mended(&mut net, at));
        net.until_paid(ALICE, 100);
        net.pay(0, ALICE, 5);
        net.until_paid(ALICE, 105);
        (0..4).for_each(|at| assert_has_blocks(&net, at, finalized, &case));
    }
}

#[test]
fn history_is_not_set_aside_because_nothing_readable_shows_it_to_be_final() {
    let mut net = busy(4);
    net.run_slots(70);
    let pieces = net.files(0, "piece-");
    net.kill(0);
    net.nodes[0].disk.remove("checkpoints").unwrap();
    for kind in ["index-", "blocks-"] {
        net.files(0, kind).iter().for_each(|it| net.nodes[0].disk.fail_reads(it, 0..u64::MAX));
    }
    net.audit.damaged(0);
    net.start(0);
    assert!(net.nodes[0].halt.is_some());
    restart_mended(&mut net, 0);
    assert!(!pieces.is_empty() && net.files(0, "piece-") == pieces);
    net.until_paid(ALICE, 100);
}

#[test]
fn transfers_in_an_unreadable_inbox_are_made_once_it_can_be_read() {
    for bytes in &PLACES {
        let mut net = Net::new(4, 0);
        (1..4).for_each(|at| net.kill(at));
        (0..10).for_each(|_| net.pay_cut_off(0, ALICE, 10));
        restart_failing(&mut net, 0, "inbox-", bytes);
        (1..4).for_each(|at| net.start(at));
        net.until("it is ready", 30_000, |net| net.view(0).ready);
        // Later transfers move the inbox's mark past those, and a start does not forget them.
        net.pay(0, ALICE, 1);
        net.run_slots(20);
        net.kill(0);
        net.start(0);
        net.run_slots(20);
        restart_mended(&mut net, 0);
        net.until_paid(ALICE, 101);
        assert_eq!(net.files(0, "unread-"), [] as [String; 0]);
    }
}

#[test]
fn a_lone_producer_seals_a_segment_once_a_read_error_has_passed() {
    let mut net = Net::set_up(1, 0, |setup| setup.segment_blocks = 8);
    net.run_slots(3);
    net.audit.damaged(0);
    net.kill(0);
    net.start(0);
    net.nodes[0].disk.fail_reads(&net.files(0, "blocks-")[0], 12..u64::MAX);
    net.run_slots(30);
    assert!(net.view(0).history.lacking_segments > 0);
    net.nodes[0].disk.mend_reads();
    net.until("it lacks nothing", 30_000, |net| net.view(0).history.lacking_segments == 0);
    assert_eq!(net.files(0, "whole-000000000").len(), 1);
}
