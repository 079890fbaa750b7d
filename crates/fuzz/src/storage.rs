//! Files, log records, chunks and proofs.

use std::sync::Arc;

use marrowgate_disk::{Disk, Format, MemDisk, RecordWriter, Scanned};
use marrowgate_ledger::BalanceProof;
use marrowgate_ledger::sandbox::{FAUCET, Sandbox};
use marrowgate_replica::{Action, Config, Event, Moment, Now, Replica, create_producer};
use marrowgate_state::{Proof, Store};
use marrowgate_types::{Amount, Hash, Height, Timestamp, encode};

use crate::canonical;
use crate::wire::config;

const FORMAT: Format = Format { magic: *b"MGBL", version: 1 };
const LOG: &str = "blocks-000000000000";

fn open(disk: &MemDisk, name: &str) -> Option<(RecordWriter, Vec<Vec<u8>>)> {
    let mut records = Vec::new();
    let writer = RecordWriter::open(disk, name, FORMAT, |scanned| {
        if let Scanned::Record(_, record) = scanned {
            records.push(record.to_vec());
        }
    });
    Some((writer.ok()?, records))
}

/// The clocks of a machine whose wall clock is never set.
pub(crate) fn at(wall: Timestamp) -> Now {
    Now { wall, steady: Moment(wall.0 as i64) }
}

/// The disk of a lone producer that has made three blocks.
fn short_chain() -> MemDisk {
    produce(config(0), Height(3)).0
}

/// A lone producer that has made the blocks up to `last`, and its disk.
pub(crate) fn produce(config: Config, last: Height) -> (MemDisk, Replica) {
    let disk = MemDisk::new();
    create_producer(&(Arc::new(disk.clone()) as Arc<dyn Disk>), &config.genesis).unwrap();
    let mut now = config.genesis.time;
    let mut replica = Replica::open(config, Arc::new(disk.clone()), at(now)).unwrap();
    while replica.view().finalized.block.height < last {
        now = now.after_ms(100);
        replica.handle(at(now), Event::Tick);
        while let Some(action) = replica.poll() {
            if let Action::Run(job) = action {
                replica.handle(at(now), Event::Done(job.run()));
            }
        }
    }
    (disk, replica)
}

pub(crate) fn files() -> Vec<Vec<u8>> {
    vec![short_chain().read(LOG).unwrap().unwrap()]
}

/// Whatever a file held, what was found in it and what is then added are found again.
pub(crate) fn check_file(bytes: &[u8]) -> bool {
    let disk = MemDisk::new();
    disk.replace(LOG, bytes).unwrap();
    let Some((mut writer, mut records)) = open(&disk, LOG) else { return false };
    writer.append(records.push_mut(b"new".into()));
    writer.sync().unwrap();
    assert_eq!(open(&disk.crash(0), LOG).unwrap().1, records);
    records.len() > 1
}

pub(crate) fn logs() -> Vec<Vec<u8>> {
    vec![encode(&open(&short_chain(), LOG).unwrap().1)]
}

/// A node starts from log records that pass their checksums, or says why not.
pub(crate) fn check_log(bytes: &[u8]) -> bool {
    let Some(records) = canonical::<Vec<Vec<u8>>>(bytes) else { return false };
    let (disk, config) = (MemDisk::new(), config(1));
    let (mut writer, _) = open(&disk, LOG).unwrap();
    records.iter().for_each(|record| _ = writer.append(record));
    writer.sync().unwrap();
    let now = config.genesis.time;
    let Ok(replica) = Replica::open(config, Arc::new(disk), at(now)) else { return false };
    let height = replica.view().confirmed.block.height;
    (1..=height.0).filter(|&at| replica.block_log().block(Height(at)).is_ok()).count() > 0
}

/// Replaces every `from` in `bytes`.
fn relink(bytes: &mut [u8], from: Hash, to: Hash) {
    while let Some(at) = bytes.windows(32).position(|window| window == from.0) {
        bytes[at..][..32].copy_from_slice(&to.0);
    }
}

/// Stands for the hash of chunk `index`, so that a change to that chunk keeps it linked.
fn placeholder(index: usize) -> Hash {
    Hash::of(&encode(&(index as u64)))
}

pub(crate) fn chunks() -> Vec<Vec<u8>> {
    let mut chain = Sandbox::new();
    (0..40).for_each(|user| chain.fund(Sandbox::user(user), Amount(1)));
    let mut chunks = chain.state().prove_balance(FAUCET).unwrap().0.chunks;
    let hashes: Vec<_> = chunks.iter().map(|chunk| Hash::of(chunk)).collect();
    for (index, &hash) in hashes.iter().enumerate() {
        chunks.iter_mut().for_each(|chunk| relink(chunk, hash, placeholder(index)));
    }
    vec![encode(&chunks)]
}

/// Any graph of chunks, the root first, can be read as a proof and offered to a state sync.
pub(crate) fn check_chunks(bytes: &[u8]) -> bool {
    let chunks = canonical::<Vec<Vec<u8>>>(bytes).filter(|it| (1..=16).contains(&it.len()));
    let Some(mut chunks) = chunks else { return false };
    for index in (1..chunks.len()).rev() {
        let hash = Hash::of(&chunks[index]);
        chunks[..index].iter_mut().for_each(|chunk| relink(chunk, placeholder(index), hash));
    }
    let named: Vec<_> = chunks.iter().map(|chunk| (Hash::of(chunk), chunk.clone())).collect();
    let mut sync = Store::in_memory().sync(named[0].0);
    while sync.wanted(16).is_ok() && sync.accept(&named).is_ok_and(|it| it.stored > 0) {}

    let proof = BalanceProof(Proof { chunks });
    let verifier = proof.0.verifier();
    named.iter().for_each(|&(root, _)| _ = verifier.prefix(root, &[]));
    proof.verify(named[0].0, FAUCET).is_ok()
}
