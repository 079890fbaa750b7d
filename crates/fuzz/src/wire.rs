//! What peers send, and what contracts say of themselves.

use std::sync::{Arc, LazyLock};

use marrowgate_abi::{Interface, Method};
use marrowgate_consensus as consensus;
use marrowgate_disk::MemDisk;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_replica::{
    Abridged, Config, Foreword, Header, HeldBatch, Message, Part, Peer, Place, Remainder, Replica,
    Request, Response, Status, Verifier,
};
use marrowgate_types::{
    Batch, BatchKind, Block, Certificate, Change, Decision, Genesis, Handover, Hash, Height, Phase,
    Pledges, ProducerId, Round, Rules, SecretKey, Signature, encode,
};

use crate::canonical;
use crate::chain::sample_transactions;

/// A lone producer, or with another `seed` a follower of it.
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
pub(crate) fn config(seed: u8) -> Config {
    let mut genesis: Genesis = Sandbox::new().state().ledger().genesis().clone();
    genesis.producers[0].key = SecretKey::from_seed([0; 32]).address();
    Config::new(Arc::new(genesis), SecretKey::from_seed([seed; 32]), [0; 32])
}

pub(crate) fn messages() -> Vec<Vec<u8>> {
    let (genesis, producer) = (config(0).genesis, ProducerId::ZERO);
    let batch = HeldBatch::new(Batch::new(producer, BatchKind::Ordinary, sample_transactions()));
    let transfer_and_calls = sample_transactions()[..3].to_vec();
    let packed = HeldBatch::new(Batch::new(producer, BatchKind::Ordinary, transfer_and_calls));
    let (round, height, parent, time) = (Round(1), Height(1), genesis.hash(), genesis.time);
    let (continuations, batches) = (Vec::new(), vec![batch.hash()]);
    let block = Arc::new(Block {
        rules: Rules::CURRENT,
        extensions: 0,
        planned: 0,
        handover: None,
        round,
        height,
        parent,
        time,
        producer,
        continuations,
        batches,
    });
    let (subject, signatures) = (block.reference(Hash::ZERO), vec![(producer, Signature::ZERO)]);
    let certificate = Arc::new(Certificate::new(Phase::Finalize, subject, signatures));
    let (proof, vote) = (Some(certificate.clone()), certificate.votes().next().unwrap());
    let entry = Some(consensus::Entry::Certified(certificate.clone()));
    let proposal =
        consensus::Proposal { block: block.clone(), anchor: proof.clone(), parent: None, entry };
    let header = Header { block: block.clone(), certificate: proof };
    let decision = Decision { change: Change::Steward(genesis.fee_account), run: None };
    let proof = encode(&Sandbox::new().state().prove_balance(genesis.fee_account).unwrap());
    let handover = Handover::new(decision, (*certificate).clone(), proof);
    let (signed, locks) = Default::default();
    let restart = Pledges { epoch: 0, signed, locks, previous: None }.into_handover(vec![producer]);
    let reply = |response| Message::Reply { id: 1, response };
    let (anchor, parent) = ((Phase::Finalize, subject), Some((Phase::Prepare, subject)));
    let messages = [
        Message::Abridged(Abridged { block: block.clone(), anchor, parent }),
        Message::Consensus(consensus::Message::Proposal(Arc::new(proposal))),
        Message::Consensus(consensus::Message::Vote(vote)),
        Message::Foreword(Foreword {
            continuations: Some(block.continuations.clone()),
            batches: block.batches.clone(),
        }),
        Message::Remainder(Box::new(Remainder {
            abridged: Abridged { block: block.clone(), anchor, parent },
            hash: block.hash(),
        })),
        Message::Room(3),
        Message::Full(true),
        Message::Part(Part {
            round: block.round,
            parent: block.parent,
            extensions: 1,
            first: 2,
            batches: vec![[3; 8]],
        }),
        Message::Status(Status { endpoint: Some("a:1".into()), ..Status::default() }),
        Message::Handovers { handovers: vec![handover.into()], settled: None },
        Message::Handovers { handovers: vec![restart.into()], settled: None },
        Message::Batches(vec![batch]),
        Message::Batches(vec![packed]),
        Message::Transactions(sample_transactions()),
        Message::Certified { certificate, block: Some(block) },
        Message::Placed { place: Place::Fed, referrals: vec!["b:2".into()] },
        Message::Ask {
            id: 1,
            request: Request::Chunks {
                root: Hash::ZERO,
                hashes: vec![Hash::ZERO],
                bytes: 1,
                below: true,
            },
        },
        reply(Response::Blocks(vec![header])),
        reply(Response::Chunks(vec![(Hash::ZERO, vec![1, 2])])),
    ];
    messages.iter().map(encode).collect()
}

/// A message is refused or canonical, and has fewer signatures to check than it has room for.
pub(crate) fn check_message(bytes: &[u8]) -> bool {
    static VERIFIERS: LazyLock<[Verifier; 2]> = LazyLock::new(|| {
        [0, 1].map(config).map(|config| {
            let now = config.genesis.time;
            Replica::open(config, Arc::new(MemDisk::new()), crate::storage::at(now))
                .unwrap()
                .verifier()
        })
    });
    let message = match borsh::from_slice(bytes) {
        // Their sets may come in any order, since nothing hashes or signs these messages.
        Ok(it @ (Message::Flush { .. } | Message::Archive(_))) => Some(it),
        // A batch may travel in several forms, since its hash covers only the plain one.
        Ok(it) if !batches_in(&it).is_empty() => Some(it),
        _ => canonical(bytes),
    };
    let Some(message) = message else { return false };
    batches_in(&message).iter().for_each(check_batch);
    for verifier in &*VERIFIERS {
        let claims = verifier.claims(Peer::Producer(ProducerId::ZERO), &message);
        assert!(claims.unwrap_or_default().len() <= bytes.len() / size_of::<Signature>());
    }
    true
}

fn batches_in(message: &Message) -> &[HeldBatch] {
    match message {
        Message::Batches(batches)
        | Message::Reply { response: Response::Batches { batches, .. }, .. } => batches,
        _ => &[],
    }
}

/// However a batch came, it has the hash of its plain form, and the next node gets the same one.
fn check_batch(batch: &HeldBatch) {
    assert_eq!(canonical::<Batch>(&encode(&**batch)).unwrap().hash(), batch.hash());
    // This author is the mark of a packed batch, and so nobody's id.
    if batch.author() != ProducerId(u16::MAX) {
        assert_eq!(HeldBatch::receive(batch.sent()).unwrap().hash(), batch.hash());
    }
}

/// An interface, a zero byte, and a value.
pub(crate) fn interfaces() -> Vec<Vec<u8>> {
    let interface = br#"{"version": 1, "methods": [{"name": "m", "kind": "view", "inputs": [],
        "output": {"list": {"tuple": [{"option": "u8"}, "string", {"enum": [
            {"name": "A", "type": "unit"},
            {"name": "B", "type": {"struct": [{"name": "x", "type": {"fixed_bytes": 1}}]}}]}]}}}]}"#;
    vec![[&interface[..], b"\0\x01\0\0\0\x01\x07\x02\0\0\0hi\x01\x05"].concat()]
}

/// Any value can be tried against any interface, to JSON and back.
pub(crate) fn check_interface(bytes: &[u8]) -> bool {
    let mut parts = bytes.splitn(2, |&byte| byte == 0);
    let Some(Ok(interface)) = parts.next().map(Interface::parse) else { return false };
    let value = parts.next().unwrap_or_default();
    let round_trip = |it: &Method| it.output.encode(&it.decode_output(value)?);
    interface.methods.iter().take(4).any(|method| round_trip(method).is_ok())
}
