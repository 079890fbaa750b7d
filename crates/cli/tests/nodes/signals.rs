//! What signals do to a node.

use marrowgate_client::Wait;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Network, until};

#[test]
fn a_node_outlives_its_terminal_and_log_rotation_and_stops_cleanly_when_told_to_quit() {
    let mut network = Network::launch(1, 0, |_| ());
    let pid = Pid::from_raw(network.devnet.node(0).pid().unwrap() as i32).unwrap();
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        kill_process(pid, signal).unwrap();
        network.pay_through(0, Wait::FINAL);
    }
    kill_process(pid, Signal::QUIT).unwrap();
    assert!(until("the exit", || network.devnet.node(0).exit_status()).success());
}

#[test]
fn a_node_that_stops_says_so_if_it_could_not_hand_over_an_unreadable_inbox() {
    let network = Network::launch(1, 0, |_| ());
    let node = network.devnet.node(0);
    node.stop().unwrap();
    assert!(!node.log().contains("not handed over"));
    node.start().unwrap();
    until("the start", || node.status().filter(|it| it.ready));
    // A running node gives this name to a file that it fails to read.
    std::fs::write(node.home().join("data/chain/unread-inbox-000000000000"), "").unwrap();
    node.stop().unwrap();
    assert!(node.log().contains("not handed over"));
}
