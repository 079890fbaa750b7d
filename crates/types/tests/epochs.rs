//! Slots, and the committee of each block, across the boundaries of epochs.

use marrowgate_types::{
    Address, BadCertificate, BadChange, BlockRef, Certificate, Change, Committees, Epochs, Genesis,
    Hash, Height, Params, Peer, Phase, Producer, ProducerId, Round, Rules, SecretKey, SharedEpochs,
    Timestamp, Units, Vote,
};
use proptest::prelude::*;

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn producers(keys: &[u8]) -> Vec<Producer> {
    keys.iter().map(|&it| Producer { name: it.to_string(), key: key(it).address() }).collect()
}

fn genesis(block_time_ms: u64) -> Genesis {
    Genesis {
        name: "epochs".into(),
        time: Timestamp(1_000_000),
        params: Params { block_time_ms, ..Params::default() },
        fee_account: Address([1; 32]),
        producers: producers(&[1, 2, 3, 4]),
        allocations: Vec::new(),
        rules: None,
    }
}

fn slower(block_time_ms: u64) -> Change {
    Change::Params(Box::new(Params { block_time_ms, ..Params::default() }))
}

fn joining(number: u8) -> Change {
    Change::AddProducer(producers(&[number]).remove(0))
}

#[test]
fn a_certificate_counts_only_with_the_votes_of_its_rounds_epoch() {
    let genesis = genesis(2_000);
    let mut committees = Committees::new(&genesis);
    for (new, old) in [(5, 1), (6, 2), (7, 3), (8, 4)] {
        committees =
            committees.then(&joining(new)).then(&Change::RemoveProducer(key(old).address()));
    }
    let verdict = |epoch, keys: [u8; 4]| {
        let block =
            BlockRef { round: Round::first_of(epoch).next(), ..genesis.reference(Hash::ZERO) };
        let signatures = keys.map(|it| {
            let id = ProducerId(u16::from(it) - 1);
            (id, Vote::sign(genesis.chain(), Phase::Finalize, block, id, &key(it)).signature)
        });
        let certificate = Certificate::new(Phase::Finalize, block, signatures);
        certificate.verify_final(committees.voters(&certificate)?)
    };
    let (old, new) = ([1, 2, 3, 4], [5, 6, 7, 8]);
    assert_eq!([verdict(0, old), verdict(8, new)], [Ok(()), Ok(())]);
    for wrong in [verdict(0, new), verdict(8, old)] {
        assert_eq!(wrong, Err(BadCertificate::BadVoters));
    }
    assert_eq!(verdict(9, new), Err(BadCertificate::UnknownEpoch(9)));
}

#[test]
fn every_reader_sees_a_new_epoch_and_sees_it_undone() {
    let (first, committees) = (Epochs::new(&genesis(2_000)), Committees::new(&genesis(2_000)));
    let shared = SharedEpochs::first(&genesis(2_000));
    let (reader, known) = (shared.clone(), committees.then(&slower(300)));
    shared.replace(first.followed_by(Height(3), Timestamp(0), &slower(300)), known.clone());
    assert_eq!((reader.current().number, reader.current().params.block_time_ms), (1, 300));
    assert_eq!(reader.get().at(Height(3)).params.block_time_ms, 2_000);
    shared.replace(first, known);
    assert_eq!(reader.current().params.block_time_ms, 2_000);
}

#[test]
fn a_leaver_is_a_producer_until_a_block_without_it_is_final() {
    let (leaver, first) = (key(2).address(), Committees::new(&genesis(2_000)));
    let next = first.then(&Change::RemoveProducer(leaver));
    assert_eq!(next.with_final(Round(9)).peer(leaver), Peer::Producer(ProducerId(1)));
    assert_eq!(next.with_final(Round::first_of(1)).peer(leaver), Peer::Follower(leaver));
    let ids: Vec<_> = next.then(&joining(5)).latest().ids().map(|id| id.0).collect();
    assert_eq!(ids, [0, 2, 3, 4], "no id is given twice");
}

#[test]
fn a_change_that_would_break_a_promise_or_do_nothing_is_refused() {
    let start = genesis(2_000);
    let gone = Change::RemoveProducer(key(4).address());
    let epochs = Epochs::new(&start).followed_by(Height(1), start.time, &gone);
    let refusal = |change: Change| change.check(epochs.current()).unwrap_err().to_string();
    let with = |params| Change::Params(Box::new(params));
    let named =
        |name: &str| Change::AddProducer(Producer { name: name.into(), key: key(9).address() });
    let usual = Params::default();
    for (change, words) in [
        (joining(4), "has had one"),
        (gone.clone(), "has no seat"),
        (named("1"), "already called"),
        (named("two\nlines"), "a name must"),
        (Change::AddProducer(Producer { name: "x".into(), key: Address([0; 32]) }), "can sign"),
        (with(usual.clone()), "change nothing"),
        (with(Params { decimals: 2, ..usual.clone() }), "`decimals` is fixed"),
        (with(Params { block_units: Units(250), ..usual.clone() }), "steps can be due"),
        (with(Params { final_quorum: Some(1), ..usual.clone() }), "`final_quorum` is 1"),
        (Change::Rules { rules: Rules::FOURTH, release: "1".into() }, "only to the next"),
    ] {
        assert!(refusal(change.clone()).contains(words), "{}", refusal(change));
    }
    let alone = Epochs::new(&Genesis { producers: producers(&[4]), ..start });
    assert!(matches!(gone.check(alone.current()), Err(BadChange::Unsound(_))));
}

proptest! {
    /// Stored blocks were judged by this formula.
    #[test]
    fn the_first_epoch_divides_the_time_since_1970(length in 20..60_000u64, ms in 0..1u64 << 50) {
        let (slots, time) = (Epochs::new(&genesis(length)).current().slots, Timestamp(ms));
        prop_assert_eq!(slots.number(time), ms / length);
        prop_assert_eq!(slots.start(time).0, ms / length * length);
        prop_assert_eq!(slots.next_start(time).0, (ms / length + 1) * length);
    }

    #[test]
    fn the_earliest_child_is_in_the_next_slot_whatever_the_block_times(
        blocks in prop::collection::vec((prop::option::of(20..60_000u64), 0..100_000u64), 1..30),
    ) {
        let (mut epochs, mut time) = (Epochs::new(&genesis(2_000)), genesis(2_000).time);
        for (height, (new_length, late_ms)) in (0..).map(Height).zip(blocks) {
            let before = epochs.current().slots;
            if let Some(length) = new_length {
                epochs = epochs.followed_by(height, time, &slower(length));
            }
            let slots = epochs.at(height.next()).slots;
            let earliest = slots.next_start(time);
            prop_assert_eq!(epochs.at(height).slots, before);
            prop_assert_eq!(earliest, before.next_start(time));
            prop_assert_eq!(slots.number(time), before.number(time));
            prop_assert_eq!(slots.number(earliest), before.number(time) + 1);
            prop_assert_eq!(slots.start(earliest.after_ms(slots.length_ms() - 1)), earliest);
            time = earliest.after_ms(late_ms);
        }
    }
}
