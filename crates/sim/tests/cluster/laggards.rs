//! A producer that finality needs is slow to run blocks, and vouches for them on a majority's root.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_consensus::{self as consensus, leader};
use marrowgate_disk::{Format, MemDisk, RecordReader, Scanned};
use marrowgate_replica::restart::RestartError;
use marrowgate_replica::{Condition, Event, Halt, HeldBatch, Message, Peer, Response, Update};
use marrowgate_sim::{Checker, Processor, Setup};
use marrowgate_types::{
    Address, Batch, BatchKind, BlockRef, Change, Hash, Phase, ProducerId, Rules, Signature,
    Transaction,
};

use crate::ALICE;
use crate::backups::{last_of, restore};
use crate::forks::forge;
use crate::handovers::hold_back_the_next_epoch;
use crate::net::{Net, SLOT_MS};

/// Of seven, the four before it are a bare majority, and the two after it are down.
const LAGGARD: usize = 4;
const MAX_LAG_BLOCKS: u64 = 256;
const VOUCHED_BLOCKS: u64 = 24;
/// The first byte of such a record in the block log.
const CERTIFICATE_AHEAD: u8 = 9;
const TRANSFER_UNITS: u64 = 43;

fn five_of_seven(tune: impl Fn(&mut Setup)) -> Net {
    let mut net = Net::set_up(7, 0, |setup| {
        setup.seeds = 7;
        tune(setup);
    });
    net.run_slots(4);
    [5, 6].into_iter().for_each(|at| net.kill(at));
    net.run_slots(8);
    net.mid_slot();
    net
}

fn take_slots_for_a_transfer(net: &mut Net, slots: u64) {
    let unit_ns = slots * SLOT_MS * 1_000_000 / TRANSFER_UNITS;
    net.nodes[LAGGARD].processor = Processor { cores: 2, unit_ns, ..Processor::default() };
}

/// Pays `ALICE` in the next block, which takes the laggard so many `slots`. Gives the height before it.
fn hold_up(net: &mut Net, slots: u64) -> u64 {
    let height = net.confirmed_height(LAGGARD);
    take_slots_for_a_transfer(net, slots);
    net.pay(0, ALICE, 1);
    net.run_slots(1);
    take_slots_for_a_transfer(net, 0);
    assert_eq!([0, LAGGARD].map(|at| net.confirmed_height(at)), [height + 1, height]);
    height
}

/// The same for a long while, of which more slots have passed than blocks may wait in memory. The payment is
/// final only by the laggard's votes.
fn with_vouched_payment() -> (Net, u64) {
    let mut net = five_of_seven(|_| {});
    let height = hold_up(&mut net, VOUCHED_BLOCKS + 36);
    net.run_slots(VOUCHED_BLOCKS - 1);
    assert_eq!([0, LAGGARD].map(|at| net.final_height(at)), [height + VOUCHED_BLOCKS, height]);
    (net, height)
}

#[test]
fn finality_goes_on_for_256_blocks_in_which_the_laggard_shows_nothing_and_leads_nothing() {
    let mut net = five_of_seven(|_| {});
    let height = hold_up(&mut net, MAX_LAG_BLOCKS + 6);
    let published = net.updates(LAGGARD).len();
    // Those are more than a turn of all leaders, and every slot has its block.
    for lag in 1..=MAX_LAG_BLOCKS {
        assert_eq!(net.final_height(0), height + lag);
        net.run_slots(1);
    }
    net.run_slots(3);
    assert_eq!(net.final_height(0), height + MAX_LAG_BLOCKS);
    let is_block = |it: &Update| matches!(it, Update::Confirmed(_) | Update::Final(_));
    assert!(!net.updates(LAGGARD)[published..].iter().any(is_block));
    net.until_paid(ALICE, 1);
    let is_back = |net: &Net| net.final_height(LAGGARD) > height + MAX_LAG_BLOCKS + 6;
    net.until("finality is back", 5_000, is_back);
}

#[test]
fn a_laggard_says_so_and_the_others_name_it() {
    let (mut net, _) = with_vouched_payment();
    assert!(net.view(LAGGARD).is_lagging && !net.view(0).is_lagging);
    assert_eq!(net.view(0).producers[LAGGARD].condition, Condition::Behind);
    net.until_paid(ALICE, 1);
    net.run_slots(8);
    assert!(!net.view(LAGGARD).is_lagging);
    assert_eq!(net.view(0).producers[LAGGARD].condition, Condition::Healthy);
}

#[test]
fn under_earlier_rules_finality_waits_until_it_has_run_the_block() {
    let mut net = five_of_seven(|setup| setup.rules = Rules::FIFTH);
    let height = hold_up(&mut net, 6);
    net.run_slots(3);
    assert_eq!(net.final_height(0), height);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_new_epoch_has_no_final_block_until_the_laggard_has_run_it() {
    let mut net = five_of_seven(|setup| setup.seats_change = true);
    hold_back_the_next_epoch(&mut net);
    net.approve(&Change::Steward(Address([7; 32])), 0);
    net.until("all have entered", 30_000, |net| net.views().all(|it| it.round.epoch() == 1));
    let height = net.confirmed_height(0);
    take_slots_for_a_transfer(&mut net, 20);
    net.pay(0, ALICE, 1);
    net.run_slots(1);
    net.tamper = None;
    net.until("it has blocks", 10 * SLOT_MS, |net| net.confirmed_height(0) >= height + 3);
    assert_eq!([net.final_height(0), net.confirmed_height(LAGGARD)], [height; 2]);
    net.until_paid(ALICE, 1);
    net.run_slots(8);
    net.mid_slot();
    let height = hold_up(&mut net, 4);
    assert_eq!(net.final_height(0), height + 1);
}

#[test]
fn a_pause_among_the_others_stops_blocks_only_until_the_laggard_has_caught_up() {
    let mut net = five_of_seven(|_| {});
    let height = hold_up(&mut net, 6);
    net.run_slots(2);
    net.pause(0);
    net.until("it has caught up", 4 * SLOT_MS, |net| net.confirmed_height(LAGGARD) >= height + 3);
    net.until("blocks go on", 6 * SLOT_MS, |net| net.confirmed_height(1) >= height + 6);
    net.resume(0);
    net.until_paid(ALICE, 1);
}

#[test]
fn after_a_blackout_the_laggard_alone_has_what_it_vouched_for_and_its_card_shows_that() {
    let (mut net, height) = with_vouched_payment();
    (0..=LAGGARD).for_each(|at| net.cut_power(at));
    let card = net.card(LAGGARD).unwrap();
    assert_eq!(card.holdings.block.height.0, height + VOUCHED_BLOCKS);
    assert_eq!(card.holdings.finalized.height.0, height);
    (0..LAGGARD).for_each(|at| net.replace_disk(at, MemDisk::new()));
    let assembled = net.restart(&[0, 1, 2, 3, 4, 5, 6], true).unwrap();
    assert_eq!(assembled.base.height.0, height + VOUCHED_BLOCKS);
    (0..7).for_each(|at| net.start(at));
    net.until_paid(ALICE, 1);
}

#[test]
fn a_laggard_that_can_fetch_no_more_blocks_does_not_jump_to_a_state_behind_those_it_vouched_for() {
    let mut net = five_of_seven(|setup| setup.settings.checkpoint_blocks = 24);
    let height = hold_up(&mut net, 600);
    net.run_slots(VOUCHED_BLOCKS - 1);
    let vouched = net.final_height(0);
    let offered = Rc::new(Cell::new(0));
    let seen = offered.clone();
    net.tamper = Some(Box::new(move |_, to, message| match &message {
        _ if to != LAGGARD => Some(message),
        Message::Reply { response: Response::Checkpoint { certificate, .. }, .. } => {
            seen.set(certificate.block.height.0);
            Some(message)
        }
        Message::Reply { id, response: Response::Blocks(_) } => {
            Some(Message::Reply { id: *id, response: Response::Nothing })
        }
        Message::Consensus(consensus::Message::Proposal(_))
        | Message::Abridged(_)
        | Message::Foreword(_)
        | Message::Remainder(_)
        | Message::Certified { block: Some(_), .. } => None,
        _ => Some(message),
    }));
    // It hears of blocks that it cannot get. Then blocks stop, and with them the others' checkpoints.
    net.run_slots(3);
    net.kill(3);
    net.until("it is offered a state", 500 * SLOT_MS, |_| offered.get() > 0);
    assert!((height + 1..vouched).contains(&offered.get()), "{offered:?}, {vouched}");
    net.run_slots(20);
    assert_eq!(net.final_height(0), vouched);
    (0..=LAGGARD).for_each(|at| net.cut_power(at));
    net.tamper = None;
    (0..LAGGARD).for_each(|at| net.replace_disk(at, MemDisk::new()));
    let assembled = net.restart(&[0, 1, 2, 3, 4, 5, 6], true).unwrap();
    assert_eq!(assembled.base.height.0, vouched);
}

#[test]
fn a_laggard_that_loses_power_comes_back_with_its_locks() {
    let (mut net, _) = with_vouched_payment();
    net.crash(LAGGARD);
    net.start(LAGGARD);
    net.pay_when_ready(LAGGARD);
    net.until_paid(ALICE, 2);
}

/// The others are down, so it hears of no certificate. Each block must be final as soon as it has run.
#[test]
fn a_laggard_that_is_started_again_commits_each_block_as_it_runs_it() {
    let mut net = five_of_seven(|_| {});
    let height = hold_up(&mut net, 600);
    net.run_slots(99);
    (0..=LAGGARD).for_each(|at| net.cut_power(at));
    net.nodes[LAGGARD].lag_ms = SLOT_MS;
    net.start(LAGGARD);
    net.run_slots(50);
    let run = net.final_height(LAGGARD) - height;
    assert!((45..=50).contains(&run), "{run}");
}

/// It has logged no certificates, as a laggard of 0.6.0 has not, or has fetched its blocks without any.
fn without_certificates() -> (Net, u64) {
    let mut net = five_of_seven(|_| {});
    let height = hold_up(&mut net, 600);
    net.run_slots(99);
    (0..=LAGGARD).for_each(|at| net.cut_power(at));
    let (disk, mut spoilt) = (&net.nodes[LAGGARD].disk, 0);
    for name in net.files(LAGGARD, "blocks-") {
        let format = Format { magic: *b"MGBL", version: Rules::CURRENT.number().into() };
        let spoil = |record: Scanned<'_>| {
            if let Scanned::Record(at, [CERTIFICATE_AHEAD, ..]) = record {
                disk.spoil(&name, at.offset + at.stored_bytes() / 2);
                spoilt += 1;
            }
        };
        RecordReader::open(disk, &name, format).unwrap().scan(spoil).unwrap();
    }
    assert!(spoilt > 90, "{spoilt}");
    (net, height)
}

#[test]
fn a_laggard_that_has_only_its_locks_commits_a_window_at_a_time() {
    let (mut net, height) = without_certificates();
    net.nodes[LAGGARD].lag_ms = SLOT_MS;
    net.start(LAGGARD);
    net.run_slots(50);
    let run = net.confirmed_height(LAGGARD) - height;
    assert!((32..=50).contains(&run), "{run}");
}

#[test]
fn a_restart_goes_on_from_a_block_far_beyond_any_that_has_run() {
    let (mut net, height) = without_certificates();
    (0..LAGGARD).for_each(|at| net.replace_disk(at, MemDisk::new()));
    let assembled = net.restart(&[0, 1, 2, 3, 4, 5, 6], true).unwrap();
    assert_eq!(assembled.base.height.0, height + 100);
    (0..7).for_each(|at| net.start(at));
    net.until_paid(ALICE, 1);
}

#[test]
fn a_laggard_refuses_a_lossless_restart_from_before_the_blocks_that_it_has_vouched_for() {
    let mut net = five_of_seven(|_| {});
    let cards = Vec::from_iter((0..=LAGGARD).map(|at| net.card(at).unwrap()));
    (0..=LAGGARD).for_each(|at| net.start(at));
    net.nodes[LAGGARD].lag_ms = 600 * SLOT_MS;
    net.run_slots(VOUCHED_BLOCKS);
    let void = net.assemble(&cards, &Default::default()).unwrap();
    assert!(net.confirmed_height(LAGGARD) <= void.base.height.0);
    assert!(matches!(net.join(LAGGARD, &void.lineage), Err(RestartError::UndeclaredLoss { .. })));
}

#[test]
fn a_laggard_is_a_witness_for_a_producer_that_has_lost_its_disk() {
    let (mut net, _) = with_vouched_payment();
    net.replace_disk(0, MemDisk::new());
    net.start(0);
    net.until("it has recovered", 120_000, |net| net.view(0).voting);
    net.until_paid(ALICE, 1);
}

#[test]
fn a_laggards_backup_ends_with_the_last_block_that_it_has_run() {
    let (mut net, height) = with_vouched_payment();
    let backup = net.nodes[LAGGARD].disk.copy();
    assert_eq!(last_of(&net, &backup), height);
    net.replace_disk(5, MemDisk::new());
    assert_eq!(restore(&net, 5, &[&backup], Default::default()).unwrap().final_height.0, height);
}

#[test]
fn a_laggard_stops_once_it_finds_that_it_has_vouched_for_a_false_root() {
    let mut net = five_of_seven(|_| {});
    let next = net.view(0).confirmed.block.height.next();
    net.tamper = Some(Box::new(move |_, to, message| match &message {
        Message::Consensus(consensus::Message::Proposal(it)) if it.block.height == next => {
            Some(message)
        }
        Message::Abridged(_) | Message::Consensus(_) if to == LAGGARD => None,
        _ => Some(message),
    }));
    hold_up(&mut net, 4);
    let block = net.view(0).confirmed.block;
    let prepared = forge(&net, Phase::Prepare, BlockRef { state_root: Hash::ZERO, ..block });
    let proofs = consensus::Message::Proofs { entry: None, certificates: vec![prepared] };
    net.inject(LAGGARD, Message::Consensus(proofs));
    assert_eq!(net.run_until(4 * SLOT_MS, |_| false).unwrap_err().checker, Checker::Halt);
    let halt = net.nodes[LAGGARD].halt.take();
    assert!(matches!(halt, Some(Halt::RootDiffers { ours, .. }) if ours == block.state_root));
}

#[test]
fn a_batch_that_was_kept_unchecked_is_checked_before_a_vote_and_not_fetched_again() {
    for is_forged in [false, true] {
        let mut net = Net::new(4, 0);
        net.mid_slot();
        let next = leader(net.committee(), net.view(0).round).index();
        let (author, height) = (ProducerId((next as u16 + 1) % 4), net.confirmed_height(next));
        let mut payment = net.transfers(ALICE, 1).remove(0);
        if is_forged {
            payment = Transaction::new(payment.body().clone(), Signature::ZERO).unwrap();
        }
        let batches = vec![HeldBatch::new(Batch::new(author, BatchKind::Ordinary, vec![payment]))];
        net.tamper = Some(Box::new(|_, _, message| match message {
            Message::Batches(_) | Message::Reply { response: Response::Batches { .. }, .. } => None,
            _ => Some(message),
        }));
        // The next leader proposes it, whatever its signature. The two who could make a majority have it unchecked.
        let from = Peer::Producer(author);
        for at in [2, 3].map(|it| (next + it) % 4) {
            net.hand(at, Event::Unchecked { from, batches: batches.clone() });
        }
        net.hand(next, Event::Received { from, message: Message::Batches(batches) });
        net.run_slots(4);
        let paid = net.view(next).confirmed.state.balance(ALICE).unwrap().0;
        assert!(net.confirmed_height(next) > height && paid == u128::from(!is_forged), "{paid}");
    }
}
