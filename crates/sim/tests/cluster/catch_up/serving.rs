//! Serving a state that is deep or damaged, or to a peer that never finishes.

use std::cell::RefCell;
use std::rc::Rc;

use marrowgate_disk::Disk;
use marrowgate_replica::{Activity, Halt, Message, Response, Update};
use marrowgate_sim::Line;
use marrowgate_state::StateError;
use marrowgate_types::{Action, Address, Amount, Call, Hash, Rules, Units, encode};

use super::{open_accounts, wipe};
use crate::net::Net;

#[test]
fn snapshots_that_hold_snapshots_do_not_take_a_round_trip_each() {
    // Snapshots nest only under these rules, but a state keeps those that they have left in it.
    let mut net = Net::set_up(4, 0, |setup| setup.rules = Rules::FOURTH);
    let code = r#"(module (import "marrowgate" "snapshot_keep" (func $keep (param i32 i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "ab") (func (export "keep") (local $i i32)
        (loop $again (call $keep (i32.const 0) (i32.and (local.get $i) (i32.const 1)) (i32.const 1))
          (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 5000))))
        (call $keep (i32.const 0) (i32.const 0) (i32.const 0))))"#;
    let deploy = net.sign(Action::Deploy { code: wat::parse_str(code).unwrap(), reads: vec![] });
    let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
    assert_eq!(net.submit(0, vec![deploy]), [Ok(())]);
    net.run_slots(2);
    let (value, tip, max_units) = (Amount::ZERO, Amount::ZERO, Units(1_000_000));
    let call = Call { contract, method: "keep".into(), input: vec![], value, max_units, tip };
    let call = net.sign(Action::Call(call));
    assert_eq!(net.submit(0, vec![call]), [Ok(())]);
    net.run_slots(140);

    net.nodes[3].line = Line::ORDINARY;
    wipe(&mut net, 3);
    net.until("it is ready", 30_000, |net| net.view(3).ready);
    assert_eq!(net.view(3).counters.state_syncs, 1);
    assert!(net.replica(3).ledger().store().stats().chunks > 5_000);
}

#[test]
fn a_follower_that_never_finishes_its_sync_keeps_only_so_many_blocks_from_deletion() {
    let mut net = Net::with(1, 1, |_, settings| settings.keep_blocks = Some(64));
    net.run_slots(140);
    net.tamper = Some(Box::new(|_, _, message| match message {
        Message::Reply { response: Response::Chunks(_), .. } => None,
        _ => Some(message),
    }));
    wipe(&mut net, 1);
    let kept = |net: &Net| net.final_height(0) - net.replica(0).block_log().oldest().0;
    net.run_slots(450);
    assert!(kept(&net) > 450, "a slow joiner still finds its blocks");
    net.run_slots(900);
    assert!(matches!(net.view(1).activity, Activity::SyncingState { .. }));
    assert!(kept(&net) < 64 + 512 + 128, "{} blocks", kept(&net));

    net.tamper = None;
    net.until("it is ready", 90_000, |net| net.view(1).ready);
}

#[test]
fn a_node_that_meets_damage_while_it_serves_a_state_stops_and_mends_it() {
    let mut net = Net::new(1, 1);
    open_accounts(&mut net, 0..5_000);
    net.run_slots(80);
    let (disk, pack) = (net.nodes[0].disk.clone(), net.files(0, "state-0").pop().unwrap());
    let (bytes, account) = (disk.read(&pack).unwrap().unwrap(), Hash::of(&encode(&77u64)).0);
    disk.spoil(&pack, bytes.windows(16).rposition(|it| *it == account[8..24]).unwrap() as u64);
    net.audit.damaged(0);
    wipe(&mut net, 1);
    net.until("the producer has stopped", 20_000, |net| net.nodes[0].halt.is_some());
    assert!(matches!(net.nodes[0].halt, Some(Halt::State(StateError::Damaged(_)))));
    net.start(0);
    net.until_paid(Address(account), 1);
}

#[test]
fn peers_that_lack_the_very_state_serve_what_theirs_shares_with_it() {
    let mut net = Net::new(4, 0);
    net.nodes[0].config.settings.checkpoint_blocks = 67;
    net.crash(0);
    net.start(0);
    net.until("it is ready", 10_000, |net| net.view(0).ready);
    open_accounts(&mut net, 0..20_000);
    net.until("its checkpoint is its own", 100_000, |net| net.final_height(1) >= 81);
    let sent = Rc::new(RefCell::new([0; 3]));
    let counted = sent.clone();
    net.tamper = Some(Box::new(move |from, _, mut message| {
        match &mut message {
            Message::Reply { response: it @ Response::Checkpoint { .. }, .. } if from != 0 => {
                *it = Response::Nothing;
            }
            // Blocks would overtake the one offer.
            Message::Reply { response: Response::Blocks(_), .. } if counted.borrow()[0] == 0 => {
                return None;
            }
            Message::Reply { response: Response::Chunks(chunks), .. } => {
                counted.borrow_mut()[from] += chunks.len();
            }
            _ => {}
        }
        Some(message)
    }));
    (0..3).for_each(|node| net.nodes[node].line.kbit_per_s = Some(2_000));
    wipe(&mut net, 3);
    net.until("it is ready", 30_000, |net| net.view(3).ready);
    let is_its_own = |it: &Update| matches!(it, Update::Synced(tip) if tip.block.height.0 % 8 != 0);
    assert!(net.updates(3).iter().any(is_its_own), "the others checkpoint at every eighth block");
    let [own, first, second] = sent.take();
    assert!(first + second > own, "{own} chunks from the holder, {first} and {second} from others");
}
