//! Catching up over lines that are thin or lossy, beside a chain that does not wait.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_replica::{Activity, Message, Response, Update};
use marrowgate_sim::Line;
use marrowgate_types::{Action, Address, Amount, Call, Units};

use super::{open_accounts, wipe};
use crate::ALICE;
use crate::net::Net;

const HEAPS: u64 = 12;
const HEAP_BYTES: u64 = 256 << 10;

/// Starts a computation that rewrites every page of its heap in every step, for ever. It changes
/// too much of each for a patch.
fn start_churn(net: &mut Net, seed: u64) {
    let code = format!(
        r#"(module (memory (export "memory") 4) (func (export "churn") (local $n i32)
            (loop
                (memory.fill (i32.and (i32.mul (local.get $n) (i32.const 4096)) (i32.const {mask}))
                    (i32.div_u (local.get $n) (i32.const 64)) (i32.const 512))
                (i64.store (i32.and (i32.mul (local.get $n) (i32.const 4096)) (i32.const {mask}))
                    (i64.add (i64.extend_i32_u (local.get $n)) (i64.const {salt})))
                (local.set $n (i32.add (local.get $n) (i32.const 1)))
                (br 0))))"#,
        mask = HEAP_BYTES - 1,
        salt = seed << 32,
    );
    let deploy = net.sign(Action::Deploy { code: wat::parse_str(code).unwrap(), reads: vec![] });
    let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
    assert_eq!(net.submit(0, vec![deploy]), [Ok(())]);
    net.run_slots(2);
    let (value, tip, max_units) = (Amount::ZERO, Amount::ZERO, Units(100_000_000));
    let call = Call { contract, method: "churn".into(), input: vec![], value, max_units, tip };
    let call = net.sign(Action::Call(call));
    assert_eq!(net.submit(0, vec![call]), [Ok(())]);
}

/// Four producers and a follower, whose heaps are rewritten in every fourth block and soon pruned.
fn churning() -> Net {
    let mut net = Net::with(4, 1, |params, _| {
        (params.max_live, params.step_gap_blocks, params.block_units) = (HEAPS, 4, Units(750));
    });
    for node in 0..5 {
        net.nodes[node].config.pack_bytes = 1 << 20;
        net.crash(node);
        net.start(node);
        net.until("it is ready", 10_000, |net| net.view(node).ready);
    }
    (0..HEAPS).for_each(|seed| start_churn(&mut net, seed));
    net.run_slots(50);
    net
}

/// Counts the bytes of chunks and of fetched batches that reach `node`.
fn meter(net: &mut Net, node: usize) -> Rc<Cell<u64>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    net.tamper = Some(Box::new(move |_, to, message| {
        if let Message::Reply { response: Response::Chunks(_) | Response::Batches { .. }, .. } =
            &message
            && to == node
        {
            counted.set(counted.get() + message.packet().bytes.len() as u64);
        }
        Some(message)
    }));
    total
}

fn thin(kbit_per_s: u64) -> Line {
    Line { kbit_per_s: Some(kbit_per_s), ..Line::ORDINARY }
}

#[test]
fn a_state_is_fetched_once_though_it_changes_faster_than_the_line_carries() {
    for node in [3, 4] {
        let mut net = churning();
        net.nodes[node].line = thin(1_000);
        let fetched = meter(&mut net, node);
        wipe(&mut net, node);
        net.run_ms(10_000);
        let Activity::SyncingState { bytes, total_bytes, left_ms, .. } = net.view(node).activity
        else {
            panic!("{}", net.describe());
        };
        let state_bytes = HEAPS * HEAP_BYTES;
        assert!((state_bytes / 5..state_bytes / 2).contains(&bytes), "{bytes}");
        assert!(total_bytes.abs_diff(state_bytes) < state_bytes / 5, "{total_bytes}");
        assert!(left_ms.is_some_and(|ms| (10_000..30_000).contains(&ms)), "{left_ms:?}");
        net.until("it is ready", 40_000, |net| net.view(node).ready);
        assert_eq!(net.view(node).counters.state_syncs, 1);
        assert!(fetched.get() < state_bytes * 11 / 10, "{} bytes", fetched.get());
    }
}

#[test]
fn a_follower_fetches_a_state_faster_than_one_lossy_connection_to_each_source_carries() {
    const FOLLOWER: usize = 4;
    let mut net = churning();
    // A connection then carries 39 kB a second, so four need 20 s for the heaps.
    net.nodes.iter_mut().for_each(|node| node.line.loss_per_10k = 500);
    net.nodes[FOLLOWER].line.delay_ms = 100;
    wipe(&mut net, FOLLOWER);
    net.until("it has the state", 12_000, |net| net.view(FOLLOWER).counters.state_syncs == 1);
    net.until("it is ready", 20_000, |net| net.view(FOLLOWER).ready);
}

#[test]
fn a_restart_goes_on_with_the_state_that_it_was_fetching() {
    let mut net = churning();
    net.nodes[3].line = thin(1_000);
    let fetched = meter(&mut net, 3);
    wipe(&mut net, 3);
    net.run_ms(18_000);
    net.kill(3);
    net.run_ms(5_000);
    net.start(3);
    net.until("it is ready", 30_000, |net| net.view(3).ready);
    assert!(fetched.get() < HEAPS * HEAP_BYTES * 12 / 10, "{} bytes", fetched.get());
}

#[test]
fn a_restart_does_not_make_its_only_source_drop_that_state() {
    let mut net = Net::with(1, 1, |_, settings| settings.checkpoint_blocks = 8);
    open_accounts(&mut net, 0..10_000);
    net.run_slots(80);
    net.nodes[1].line = thin(150);
    wipe(&mut net, 1);
    let target = |net: &Net| match net.view(1).activity {
        Activity::SyncingState { target, .. } => Some(target),
        _ => None,
    };
    net.run_ms(12_000);
    let first = target(&net).unwrap();
    net.kill(1);
    net.start(1);
    net.until("it is ready", 120_000, |net| net.view(1).ready);
    let synced = net.updates(1).iter().rev().find_map(|update| match update {
        Update::Synced(tip) => Some(tip.block.height),
        _ => None,
    });
    assert_eq!(synced, Some(first));
}

#[test]
fn a_state_that_nobody_asks_for_any_more_is_pruned() {
    let mut net = churning();
    net.nodes[3].line = thin(1_000);
    wipe(&mut net, 3);
    net.run_ms(5_000);
    let Activity::SyncingState { target, .. } = net.view(3).activity else { panic!() };
    let root = net.replica(0).block_log().summary(target).unwrap().unwrap().reference.state_root;
    let is_kept = |net: &Net| net.replica(0).ledger().store().chunk(root).unwrap().is_some();
    net.kill(3);
    net.run_ms(40_000);
    assert!(is_kept(&net));
    net.until("it is pruned", 40_000, |net| !is_kept(net));
}

#[test]
fn missed_blocks_come_from_many_peers_and_only_once() {
    let mut net = Net::new(10, 0);
    (0..10).for_each(|node| net.nodes[node].line = Line::ORDINARY);
    net.crash(9);
    for block in 0..30 {
        open_accounts(&mut net, block * 300..(block + 1) * 300);
        net.run_slots(1);
    }
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);
    let (fetched, sent) = (meter(&mut net, 9), net.nodes.iter().map(|it| it.sent_bytes));
    let before: Vec<_> = sent.collect();
    net.start(9);
    net.until("it is ready", 10_000, |net| net.view(9).ready);
    // A signature, a new address and six bytes.
    let missed = 9_000 * 102;
    assert!((missed * 9 / 10..missed * 11 / 10).contains(&fetched.get()), "{}", fetched.get());
    let sources = (0..9).filter(|&at| net.nodes[at].sent_bytes - before[at] > missed / 20);
    assert!(sources.count() >= 7);
}
