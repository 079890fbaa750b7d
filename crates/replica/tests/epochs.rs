//! A replica's checks follow the epochs that it lends, and keep nothing from the genesis.

use std::sync::Arc;

use marrowgate_disk::MemDisk;
use marrowgate_replica::{Config, Message, Moment, Now, Peer, Replica, Response};
use marrowgate_types::{
    Address, BlockRef, Certificate, Genesis, Handover, Hash, Height, Params, Phase, Producer,
    ProducerId, Rules, SecretKey, Timestamp, Vote,
};

const OLD: &[u8] = &[1, 2, 3, 4];
/// Its quorums are smaller, and its first three ids have other keys.
const NEW: &[u8] = &[5, 6, 7];

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn producers(keys: &[u8]) -> Vec<Producer> {
    keys.iter().map(|&it| Producer { name: it.to_string(), key: key(it).address() }).collect()
}

#[test]
fn votes_and_certificates_are_judged_by_the_epoch_of_their_block() {
    let genesis = Arc::new(Genesis {
        name: "epochs".into(),
        time: Timestamp(0),
        params: Params::default(),
        fee_account: Address([9; 32]),
        producers: producers(OLD),
        allocations: Vec::new(),
    });
    let now = Now { wall: Timestamp(0), steady: Moment(0) };
    let config = Config::new(genesis.clone(), key(1), [0; 32]);
    let replica = Replica::open(config, Arc::new(MemDisk::new()), now).unwrap();
    let verifier = replica.verifier();

    // Whether a vote, a certificate in consensus and a certificate in a reply are each accepted.
    let accepts = |height, keys: &[u8]| {
        let block = BlockRef { height: Height(height), ..genesis.reference(Hash::ZERO) };
        let sign = |(id, &it)| {
            Vote::sign(genesis.chain(), Phase::Finalize, block, ProducerId(id), &key(it))
        };
        let votes: Vec<_> = (0..).zip(keys).map(sign).collect();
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
    assert_eq!([accepts(11, OLD), accepts(11, NEW)], [[true; 3], [false; 3]]);

    let (first, params) = (replica.epochs().get(), Params::default());
    let committee = first.committee().succeeded_by(&producers(NEW), &params);
    let handover = Handover { committee, params, rules: Rules::CURRENT };
    replica.epochs().replace(first.followed_by(Height(10), Timestamp(0), handover));

    assert_eq!([accepts(10, OLD), accepts(10, NEW)], [[true; 3], [false; 3]]);
    assert_eq!([accepts(11, OLD), accepts(11, NEW)], [[false; 3], [true; 3]]);
    assert_eq!(accepts(11, &NEW[..2]), [true; 3], "two of three are a final quorum");
    assert_eq!(accepts(10, &OLD[..2]), [true, false, false], "two of four are not");
}
