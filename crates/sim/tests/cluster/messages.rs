//! Messages that no honest peer would send, and the encoding of those that it does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use marrowgate_ledger::Refusal::WrongChain;
use marrowgate_replica::{
    BadMessage, HeldBatch, MAX_MESSAGE_BYTES, Message, Place, Refusal, Request, Response, Status,
};
use marrowgate_types::{
    Batch, BatchKind, BlockHash, Body, ChainId, Hash, Height, ProducerId, Signature, Transaction,
    encode,
};

use crate::ALICE;
use crate::net::{Net, key};

fn batch(author: u16, transactions: Vec<Transaction>) -> Vec<HeldBatch> {
    vec![HeldBatch::new(Batch::new(ProducerId(author), BatchKind::Ordinary, transactions))]
}

#[test]
fn a_producer_takes_only_light_signed_batches_from_their_author() {
    let mut net = Net::new(2, 1);
    let good = net.transfers(ALICE, 2_000);
    let forged = Transaction::new(good[0].body().clone(), Signature::ZERO).unwrap();
    let verify =
        |batches| net.replica(0).verifier().verify(net.peer(1), &Message::Batches(batches));
    assert!(verify(batch(1, good[..100].to_vec())).is_ok());
    assert!(matches!(
        verify(batch(1, vec![good[1].clone(), forged])),
        Err(BadMessage::BadSignature)
    ));
    assert!(matches!(verify(batch(0, good[..1].to_vec())), Err(BadMessage::Misplaced(_))));
    for bad in [batch(1, vec![]), batch(1, good)] {
        assert!(matches!(verify(bad), Err(BadMessage::Malformed(_))));
    }
}

#[test]
fn a_clients_bad_transactions_are_named_one_by_one() {
    let mut net = Net::new(1, 0);
    let good = net.transfers(ALICE, 1).remove(0);
    let forged = Transaction::new(good.body().clone(), Signature::ZERO).unwrap();
    let foreign =
        Body { chain: ChainId::ZERO, ..good.body().clone() }.sign(&key("client", 0)).unwrap();
    let wrong_chain = WrongChain { expected: net.genesis.chain(), found: ChainId::ZERO };
    assert_eq!(
        net.replica(0).verifier().check_transactions(&[forged, good, foreign]),
        [Err(Refusal::BadSignature), Ok(()), Err(wrong_chain.into())]
    );
}

#[test]
fn a_message_past_the_limit_is_refused_unread() {
    let too_large = Message::decode(&vec![0; MAX_MESSAGE_BYTES + 1]);
    assert!(too_large.unwrap_err().to_string().contains("the limit is"));
}

/// One message of each kind and size that a cluster sends while a node catches up, with its route.
fn samples(net: &mut Net) -> Vec<(usize, usize, Vec<u8>)> {
    let seen = Rc::new(RefCell::new(BTreeMap::new()));
    let record = seen.clone();
    net.tamper = Some(Box::new(move |from, to, message| {
        let bytes = encode(&message);
        record.borrow_mut().insert((message.name(), bytes.len()), (from, to, bytes));
        Some(message)
    }));
    net.crash(4);
    net.pay(0, ALICE, 2);
    net.run_slots(4);
    net.start(4);
    net.until_paid(ALICE, 2);
    net.pay(4, ALICE, 2);
    net.until_paid(ALICE, 4);
    net.tamper = None;
    seen.take().into_values().collect()
}

#[test]
fn no_change_of_one_byte_in_a_message_stops_a_node_or_the_chain() {
    let mut net = Net::new(4, 1);
    let mut accepted = 0;
    for (from, to, bytes) in samples(&mut net) {
        for (at, value) in (0..bytes.len().min(400)).flat_map(|at| [(at, 0), (at, 1), (at, 0xff)]) {
            let mut changed = bytes.clone();
            changed[at] = value;
            if let Ok(message) = net.replica(to).verifier().open(net.peer(from), &changed) {
                accepted += 1;
                net.deliver(from, to, message);
            }
        }
    }
    assert!(accepted > 1_000);
    net.run_slots(10);
    net.pay(4, ALICE, 1);
    net.until_paid(ALICE, 5);
}

#[test]
fn the_encoding_of_messages_is_pinned() {
    let (hash, height) = (BlockHash([7; 32]), Height(9));
    let requests = [
        Request::Confirmed { from: height },
        Request::Ancestors { hash, height, above: Height(3) },
        Request::Batches { hash, height, positions: vec![1, 4], certified: true },
        Request::Checkpoint { base: height },
        Request::Chunks { root: Hash::ZERO, hashes: vec![Hash::ZERO], bytes: 1, below: true },
    ];
    let responses = [
        Response::Nothing,
        Response::Blocks(vec![]),
        Response::Batches { batches: batch(2, vec![]), certified: false },
        Response::Chunks(vec![(Hash::ZERO, vec![5])]),
    ];
    let mut messages = vec![
        Message::Status(Status {
            confirmed: height,
            endpoint: Some("a:1".into()),
            ..Status::default()
        }),
        Message::Batches(batch(1, vec![])),
        Message::Transactions(vec![]),
        Message::UpToDate,
        Message::Join(Place::Spare),
        Message::Placed { place: Place::Fed, referrals: vec!["b:2".into()] },
    ];
    messages.extend(requests.map(|request| Message::Ask { id: 1, request }));
    messages.extend(responses.map(|response| Message::Reply { id: 2, response }));
    assert_eq!(
        Hash::of(&encode(&messages)).to_string(),
        "0a96f73537ab6b2ac79e2d200d92ba22e4dde783a8ddb5802f788717f2392227"
    );
}
