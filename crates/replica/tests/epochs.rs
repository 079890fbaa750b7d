//! A replica's checks follow the epochs that it lends, and keep nothing from the genesis.

use std::sync::Arc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::{Config, Message, Moment, Now, Peer, Replica, Response};
use marrowgate_types::{
    Address, BlockRef, Certificate, Change, Genesis, Hash, Params, Phase, Producer, ProducerId,
    Round, Rules, SecretKey, Timestamp, Vote,
};

const OLD: &[u8] = &[1, 2, 3, 4];
/// Its quorums are smaller, and its ids have a gap.
const NEW: &[u8] = &[2, 3, 4];

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn producers(keys: &[u8]) -> Vec<Producer> {
    keys.iter().map(|&it| Producer { name: it.to_string(), key: key(it).address() }).collect()
}

#[test]
fn votes_and_certificates_are_judged_by_the_epoch_of_their_round() {
    let genesis = Arc::new(Genesis {
        name: "epochs".into(),
        time: Timestamp(0),
        params: Params::default(),
        fee_account: Address([9; 32]),
        producers: producers(OLD),
        allocations: Vec::new(),
        rules: Some(Rules::CURRENT),
    });
    let now = Now { wall: Timestamp(0), steady: Moment(0) };
    let config = Config::new(genesis.clone(), key(4), [0; 32]);
    let replica = Replica::open(config, Arc::new(MemDisk::new()), now).unwrap();
    let verifier = replica.verifier();

    // Whether a vote, a certificate in consensus and a certificate in a reply are each accepted.
    let accepts = |epoch, keys: &[u8]| {
        let block =
            BlockRef { round: Round::first_of(epoch).next(), ..genesis.reference(Hash::ZERO) };
        let sign = |&it: &u8| {
            Vote::sign(
                genesis.chain(),
                Phase::Finalize,
                block,
                ProducerId(u16::from(it) - 1),
                &key(it),
            )
        };
        let votes: Vec<_> = keys.iter().map(sign).collect();
        let signatures = votes.iter().map(|vote| (vote.voter, vote.signature));
        let certificate = Arc::new(Certificate::new(Phase::Finalize, block, signatures));
        let certificates = vec![certificate.clone()];
        [
            Message::Consensus(marrowgate_consensus::Message::Vote(votes[0])),
            Message::Consensus(marrowgate_consensus::Message::Proofs { entry: None, certificates }),
            Message::Reply {
                id: 0,
                response: Response::Checkpoint { certificate, bytes: 0, base: None, table: None },
            },
        ]
        .map(|message| verifier.verify(Peer::Producer(ProducerId(1)), &message).is_ok())
    };
    assert_eq!([accepts(0, OLD), accepts(1, NEW)], [[true; 3], [false; 3]]);

    let (epochs, leaves) = (replica.epochs(), Change::RemoveProducer(key(1).address()));
    epochs.replace(epochs.get(), epochs.committees().then(&leaves));

    assert_eq!([accepts(0, OLD), accepts(1, NEW)], [[true; 3], [true; 3]]);
    assert_eq!([accepts(1, OLD), accepts(2, NEW)], [[false; 3], [false; 3]]);
    assert_eq!(accepts(1, &NEW[..2]), [true; 3], "two of three are a final quorum");
    assert_eq!(accepts(0, &OLD[..2]), [true, false, false], "two of four are not");
}
