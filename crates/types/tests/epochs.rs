//! Slots, and the committee of each block, across the boundaries of epochs.

use marrowgate_types::{
    Address, BadCertificate, BlockRef, Certificate, Epochs, Genesis, Handover, Hash, Height,
    Params, Phase, Producer, ProducerId, Rules, SecretKey, SharedEpochs, Timestamp, Vote,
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
    }
}

fn handover(epochs: &Epochs, keys: &[u8], block_time_ms: u64) -> Handover {
    let params = Params { block_time_ms, ..Params::default() };
    let committee = epochs.committee().succeeded_by(&producers(keys), &params);
    Handover { committee, params, rules: Rules::CURRENT }
}

#[test]
fn a_certificate_counts_only_with_the_votes_of_its_blocks_epoch() {
    let (genesis, old, new) = (genesis(2_000), [1, 2, 3, 4], [5, 6, 7, 8]);
    let first = Epochs::new(&genesis);
    let both = first.followed_by(Height(10), genesis.time, handover(&first, &new, 2_000));
    let verdict = |height, keys: [u8; 4]| {
        let block = BlockRef { height: Height(height), ..genesis.reference(Hash::ZERO) };
        let signatures = (0..).map(ProducerId).zip(keys).map(|(id, it)| {
            (id, Vote::sign(genesis.chain(), Phase::Finalize, block, id, &key(it)).signature)
        });
        let certificate = Certificate::new(Phase::Finalize, block, signatures);
        certificate.verify_final(both.voters(&block))
    };
    assert_eq!([verdict(10, old), verdict(11, new)], [Ok(()), Ok(())]);
    for wrong in [verdict(10, new), verdict(11, old)] {
        assert_eq!(wrong, Err(BadCertificate::BadSignature));
    }
}

#[test]
fn every_reader_sees_a_new_epoch_and_sees_it_undone() {
    let first = Epochs::new(&genesis(2_000));
    let shared = SharedEpochs::new(first.clone());
    let reader = shared.clone();
    shared.replace(first.followed_by(Height(3), Timestamp(0), handover(&first, &[1], 300)));
    assert_eq!((reader.current().number, reader.current().committee.size()), (1, 1));
    assert_eq!(reader.get().at(Height(3)).committee.size(), 4);
    shared.replace(first);
    assert_eq!(reader.current().params.block_time_ms, 2_000);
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
                epochs = epochs.followed_by(height, time, handover(&epochs, &[1], length));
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
