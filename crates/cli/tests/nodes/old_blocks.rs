//! Blocks that few disks have, on chains that began in disk format 1.

use std::fs;

use marrowgate_types::Height;

use crate::corrections::FOLDER;
use crate::old_data::start_copy;
use crate::support::{Network, block_on, client, refusal, restart_chain, until};

#[test]
fn one_copy_is_enough_for_producers_that_were_started_once_before_their_operator_trusted_it() {
    let (_scratch, devnet) = start_copy(FOLDER);
    let nodes = devnet.nodes();
    until("a second segment", || nodes[0].status().filter(|it| it.final_height > Height(130)));
    nodes.iter().for_each(|node| node.kill().unwrap());
    for node in nodes {
        let chain = node.home().join("data/chain");
        // A backup of a follower has no seal.
        for name in
            ["seal", "shared", "table"].map(|it| [0, 1].map(|at| format!("{it}-{at:09}"))).concat()
        {
            marrowgate_disk::if_found(fs::remove_file(chain.join(name))).unwrap();
        }
    }
    for node in &nodes[1..] {
        node.wipe().unwrap();
    }
    devnet.start_all().unwrap();
    for node in &nodes[1..] {
        until("its state", || node.status().filter(|it| it.height > Height(130)));
    }
    restart_chain(nodes[0].home().parent().unwrap(), nodes);
    until("the first block", || block_on(client(nodes[1].api()).raw_block(Height(1))).ok());
}

#[test]
fn a_backup_fails_at_a_hole_that_follows_blocks_with_a_seal() {
    let network = Network::launch(1, 0, |plan| {
        plan.params.block_time_ms = 100;
        let chain = &mut plan.settings.chain;
        (chain.archive, chain.keep_blocks, chain.checkpoint_blocks) = (Some(false), Some(1), 2);
    });
    let (dir, node) = (network.dir.path(), network.devnet.node(0));
    until("two segments to go", || (node.status()?.first_height > Height(128)).then_some(()));
    node.kill().unwrap();
    for stem in ["whole", "table", "seal", "shared"] {
        let file = node.home().join(format!("data/chain/{stem}-000000001"));
        marrowgate_disk::if_found(fs::remove_file(file)).unwrap();
    }
    fs::write(node.home().join("FROM-FORMAT-1"), "").unwrap();
    node.start().unwrap();
    until("the start", || node.status().filter(|it| it.ready));
    let said = refusal(dir, "backup --home node0 copy");
    assert!(said.contains("--from 65 --to 128"), "{said}");
}
