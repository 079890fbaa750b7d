//! Many busy producers, who share out their signature checks.

use std::time::Duration;

use marrowgate_client::Wait;
use marrowgate_client::api::TxStatus;
use marrowgate_testkit::devnet::Plan;
use marrowgate_types::{Action, Address, Amount, Epochs, Params};

use crate::support::{Network, block_on, until};

const PRODUCERS: usize = 16;
const BATCH: usize = 250;

/// Gives each of the first `nodes` a batch in the middle of a slot, and waits until all are final.
fn pay_through_each(network: &Network, nodes: usize) {
    let transfer = |_| network.sign(Action::Transfer { to: Address([7; 32]), amount: Amount(1) });
    let sent: Vec<_> = (0..nodes * BATCH).map(transfer).collect();
    let now = marrowgate_node::now();
    let slot = Epochs::new(network.devnet.genesis()).current().slots.next_start(now);
    std::thread::sleep(Duration::from_millis((slot.ms_since(now) + 500) % 2_000));
    std::thread::scope(|scope| {
        for (node, some) in sent.chunks(BATCH).enumerate() {
            let client = network.client(node);
            scope.spawn(move || {
                let outcomes = block_on(client.send_all(some, Wait::FINAL, |_| {})).unwrap();
                assert!(outcomes.iter().all(|outcome| outcome.status == TxStatus::Succeeded));
            });
        }
    });
}

fn spared(network: &Network, node: usize) -> u64 {
    let metrics = block_on(network.client(node).metrics()).unwrap();
    let count =
        metrics.lines().find_map(|it| it.strip_prefix("marrowgate_vouched_signatures_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn producers_spare_each_other_checks_and_go_on_when_a_third_fall_silent() {
    let mut plan = Plan::new(PRODUCERS, 0, Params::default());
    assert!(plan.settings.process.check_every_signature, "sharing must be asked for");
    plan.settings.process.check_every_signature = false;
    let network = Network::start(&plan);
    until("a check that was spared", || {
        pay_through_each(&network, PRODUCERS);
        (0..PRODUCERS).any(|node| spared(&network, node) > 0).then_some(())
    });
    (11..PRODUCERS).for_each(|node| network.devnet.node(node).pause().unwrap());
    pay_through_each(&network, 11);
}
