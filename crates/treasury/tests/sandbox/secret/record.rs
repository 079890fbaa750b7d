//! No altered record passes, and the checks catch a contract that has done its work wrongly.

use marrowgate_ballot::BASE;
use marrowgate_state::{Proof, Store, Value};
use marrowgate_treasury::secret::*;
use marrowgate_types::{Hash, encode};

use super::election::*;
use crate::chain::*;

fn decrypted_motion() -> Election {
    let mut it = Election::tallied_motion();
    [4, 0, 2].into_iter().for_each(|at| it.decrypt(at));
    it.chain.run::<()>(trustee(1), it.totals_call());
    it
}

fn written(Record { head, anchors, votes }: &Record) -> Vec<u8> {
    let mut writer = RecordWriter::new(Vec::new(), head, anchors).unwrap();
    writer.add(votes).unwrap();
    writer.finish().unwrap()
}

fn read(bytes: &[u8]) -> Result<Verified, BadRecord> {
    let (mut reader, head, anchors) = RecordReader::new(bytes)?;
    Record { head, anchors, votes: reader.votes()? }.check()
}

#[test]
fn a_record_with_any_byte_of_its_head_changed_fails() {
    let record = decrypted_motion().record();
    let bytes = encode(&record.head);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        if let Ok(head) = borsh::from_slice(&changed) {
            assert!(Record { head, ..record.clone() }.check().is_err(), "byte {at}");
        }
    }
}

#[test]
fn a_record_with_a_vote_dropped_added_replaced_moved_or_reweighed_fails() {
    let it = decrypted_motion();
    let (record, replaced) = (it.record(), it.replaced_vote());
    let fails = |change: &dyn Fn(&mut Vec<RecordedVote>)| {
        let mut changed = record.clone();
        change(&mut changed.votes);
        changed.check().err().map(|it| format!("{it:?}")).unwrap_or_default()
    };
    assert_eq!(fails(&|votes| votes.reverse()), "");
    assert_eq!(fails(&|votes| _ = votes.pop()), "Votes");
    assert_eq!(fails(&|votes| votes.push(votes[0].clone())), "Votes");
    assert_eq!(fails(&|votes| votes[1].shares += 1), "Votes");
    assert!(fails(&|votes| votes[1] = votes[0].clone()).starts_with("TwoVotes"));
    assert!(fails(&|votes| votes[1].row = STRANGER).starts_with("Vote("));
    assert!(fails(&|votes| votes[2].bytes[799] ^= 1).starts_with("Vote("));
    let first = members(1, 8)[0].address;
    let put_back = |votes: &mut Vec<RecordedVote>| {
        votes.iter_mut().find(|it| it.row == first).unwrap().bytes.clone_from(&replaced);
    };
    assert_eq!(fails(&put_back), "Votes");
}

#[test]
fn a_file_is_json_with_each_tracker_and_is_refused_if_cut_or_changed() {
    let record = decrypted_motion().record();
    let bytes = written(&record);
    let json: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
    assert!(
        json["votes"][2]
            .as_str()
            .unwrap()
            .starts_with(&Hash::of(&record.votes[2].bytes).to_string())
    );
    assert_eq!(read(&bytes).unwrap().outcome().unwrap().0.voters, [2, 1]);
    assert!(read(&[&bytes[..], b"\n"].concat()).is_err());
    let votes = bytes.iter().position(|&it| it == b'\n').unwrap();
    for at in (votes..bytes.len()).step_by(7).chain(bytes.len() - 4..bytes.len()) {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 7);
        assert!(read(&changed).is_err() && read(&bytes[..at]).is_err(), "byte {at}");
    }
}

/// The record on a chain whose ballots hold `sealed`, as they would if their code were wrong.
fn with_tally(mut record: Record, sealed: &SealedTally) -> Record {
    let store = Store::in_memory();
    let tree = |key: &[u8], value: Value| {
        let mut tree = store.tree();
        tree.update([(key, Some(value))]).unwrap();
        tree
    };
    let storage = tree(format!("\0({ID}").as_bytes(), encode(sealed).into());
    let row = Value::new(encode(&(ANN, Hash::ZERO))).with_tree(&storage).with_tree(&storage);
    let contracts = tree(&record.head.ballots.0, row);
    let root = tree(b"ledger.1", (0..5).fold(Value::default(), |it, _| it.with_tree(&contracts)));
    let mut proof = Proof::default();
    for tree in [&root, &contracts, &storage] {
        tree.prove_prefix(&[], &mut proof).unwrap();
    }
    record.anchors.tally.proof.0 = encode(&proof);
    record.anchors.tally.certificate.block.state_root = root.root();
    record
}

#[test]
fn a_false_tally_fails_though_the_chain_has_it() {
    let it = decrypted_motion();
    let fails = |change: &dyn Fn(&mut SealedTally)| {
        let mut sealed = it.sealed();
        change(&mut sealed);
        match with_tally(it.record(), &sealed).check() {
            Ok(verified) => format!("released: {}", verified.has_released_code()),
            Err(error) => format!("{error:?}"),
        }
    };
    assert_eq!(fails(&|_| ()), "released: false");
    assert_eq!(fails(&|it| it.turnout.shares += 1), "Votes");
    assert_eq!(fails(&|it| it.weight += 1), "Votes");
    assert_eq!(fails(&|it| it.points[1] = BASE), "Sums");
    assert_eq!(fails(&|it| it.decrypted_by[0] = 3), "Shares");
    assert_eq!(fails(&|it| it.decrypted_by[0] = 9), "Shares");
    assert_eq!(fails(&|it| it.totals.reverse()), "Totals");
}
