//! A computation on a store that was synced from a peer, or that is damaged.

use std::sync::Arc;

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_ledger::Fault;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_state::{Options, Store};
use marrowgate_types::Params;

use crate::puppet::*;

pub(crate) fn open_store(disk: &MemDisk) -> Store {
    Store::new(Arc::new(disk.clone()), Options::default()).unwrap()
}

#[test]
fn a_node_that_synced_in_mid_payout_goes_on_as_a_warm_one_does() {
    let (mut warm, contract) = one_puppet(1_000_000);
    send(&mut warm, alice(), script().set(b"key", b"").pay_many(5_000, 7).on(contract));
    let waiting = send(&mut warm, bob(), script().pay(bob(), 1).on(contract));
    (0..3).for_each(|_| _ = warm.block());
    let source = warm.state().ledger().store();
    source.checkpoint(&[warm.state().tree()]).unwrap();

    let store = Store::in_memory();
    let mut sync = store.sync(warm.state().root());
    while !sync.is_done() {
        let fetch = |hash| (hash, source.chunk(hash).unwrap().unwrap());
        let chunks: Vec<_> = sync.wanted(100).unwrap().into_iter().map(fetch).collect();
        sync.accept(&chunks).unwrap();
    }
    sync.finish().unwrap();
    let mut synced = warm.clone();
    synced.reopen(store);
    assert_eq!(synced.state().open_calls().count(), 2);
    assert_eq!(synced.wait(waiting), warm.wait(waiting));
    assert_eq!(synced.state().root(), warm.state().root());
}

#[test]
fn a_damaged_disk_is_a_fault_and_never_a_contracts_result() {
    let disk = MemDisk::new();
    let mut chain = Sandbox::with_store(Params::default(), open_store(&disk));
    let contract = puppets(&mut chain, 1, 0)[0];
    chain.call(alice(), script().set(b"key", &[0xab; 8192]).on(contract));
    send(&mut chain, alice(), script().idle(3_000).get(0, b"key").on(contract));
    chain.block();
    chain.state().ledger().store().checkpoint(&[chain.state().tree()]).unwrap();
    let disk = disk.snapshot();
    chain.reopen(open_store(&disk));
    for name in disk.list().unwrap() {
        let bytes = disk.read(&name).unwrap().unwrap();
        if let Some(offset) = bytes.windows(8192).position(|window| window == [0xab; 8192]) {
            disk.spoil(&name, offset as u64);
        }
    }
    let fault = chain.state().ledger().begin_block(chain.state()).unwrap_err();
    assert!(matches!(fault, Fault::UnderContract(_)), "{fault}");
}
