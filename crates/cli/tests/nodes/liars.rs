//! A producer's key in the wrong hands.

use marrowgate_client::Wait;
use marrowgate_node::{BareLink, Home};
use marrowgate_replica::Message;
use marrowgate_types::{BlockHash, BlockRef, Epochs, Hash, Phase, ProducerId, Round, Vote};

use crate::support::{Network, block_on, until};

#[test]
fn a_double_vote_sent_to_one_producer_is_shown_by_all_and_outlasts_their_restart() {
    let mut network = Network::launch(4, 0, |_| ());
    network.devnet.node(3).kill().unwrap();
    let (genesis, liar) = (network.devnet.genesis().clone(), ProducerId(3));
    let key = Home::new(network.devnet.node(3).home()).key().unwrap();
    let [first, second] = [1, 2].map(|content| {
        let (round, hash) = (Round(1_000_000), BlockHash([content; 32]));
        let block = BlockRef { round, hash, ..genesis.reference(Hash::ZERO) };
        Vote::sign(genesis.chain(), Phase::Prepare, block, liar, &key)
    });
    let proofs = |network: &Network, node| block_on(network.client(node).double_votes()).unwrap();
    let peer_port = Home::new(network.devnet.node(0).home()).settings().unwrap().peers.listen;
    block_on(async {
        let mut link = BareLink::open(&peer_port.to_string(), genesis.chain(), &key).await.unwrap();
        for vote in [first, second] {
            let packet = Message::Consensus(marrowgate_consensus::Message::Vote(vote)).packet();
            link.write(packet.lane, &BareLink::frame(&packet.bytes)).await.unwrap();
        }
        while network.client(0).double_votes().await.unwrap().is_empty() {}
    });
    for node in &network.devnet.nodes()[..3] {
        let saved = node.home().join("data/chain/double-votes-3-1000000");
        until("the proof on disk", || saved.try_exists().unwrap().then_some(()));
    }

    network.devnet.nodes().iter().for_each(|node| node.kill().unwrap());
    (0..3).for_each(|node| network.devnet.node(node).start().unwrap());
    network.pay_through(0, Wait::FINAL);
    for node in 0..3 {
        let shown: Vec<_> = proofs(&network, node).iter().map(|it| [it.first, it.second]).collect();
        assert_eq!(shown, [[first, second]], "node {node}");
        let committee = Epochs::new(&genesis).committee().clone();
        assert!(shown[0].iter().all(|vote| vote.claim(&committee).unwrap().holds()));
        let metrics = block_on(network.client(node).metrics()).unwrap();
        assert!(metrics.contains("\nmarrowgate_double_voters 1\n"));
    }
}
