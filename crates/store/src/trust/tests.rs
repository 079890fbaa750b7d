use marrowgate_disk::{Format, MemDisk, save_record, save_record_with};
use marrowgate_types::{
    BlockHash, Certificate, Height, Params, Phase, Producer, ProducerId, Round, Signature, Vote,
};
use proptest::prelude::*;

use super::*;

const KEY: Address = Address([1; 32]);
const VOTES: Format = Format { magic: *b"MGVT", version: 1 };

pub(crate) fn vote(voter: u16, round: Round, content: u8) -> Vote {
    let hash = BlockHash([content; 32]);
    let block = BlockRef { round, height: Height(round.0), hash, state_root: Hash::ZERO };
    Vote { phase: Phase::Prepare, block, voter: ProducerId(voter), signature: Signature::ZERO }
}

/// The record of a producer that has last voted in `round`.
fn voted(round: u64) -> Record {
    let (last, first) = (Some(vote(0, Round(round), 1)), encode(&Record::first()));
    // The first record begins with its last vote and its two locks, a byte each.
    borsh::from_slice(&[encode(&(last, None::<Certificate>)), first[2..].to_vec()].concat())
        .unwrap()
}

/// One machine: a volume with the data, and another with the mark.
#[derive(Clone)]
struct Machine {
    genesis: Genesis,
    data: MemDisk,
    other: MemDisk,
    now: Timestamp,
    has_started: bool,
    timeline: Timeline,
    is_behind_backup: bool,
    recognise_copies: bool,
}

impl Machine {
    fn empty() -> Self {
        let genesis = Genesis {
            name: "trust".into(),
            time: Timestamp::ZERO,
            params: Params::default(),
            fee_account: Address([0; 32]),
            producers: vec![Producer { name: "only".into(), key: KEY }],
            allocations: Vec::new(),
            rules: None,
        };
        let (data, other, now) = (MemDisk::new(), MemDisk::new(), Timestamp::ZERO);
        Self {
            genesis,
            data,
            other,
            now,
            has_started: false,
            timeline: Timeline::FIRST,
            is_behind_backup: false,
            recognise_copies: true,
        }
    }

    /// A producer's, before its first start.
    fn joined() -> Self {
        let machine = Self::empty();
        note_new_key(&machine.data, KEY).unwrap();
        join(&machine.data, &machine.genesis, Some(KEY)).unwrap();
        machine
    }

    fn with(&self, data: MemDisk) -> Self {
        Self { data, ..self.clone() }
    }

    fn starting<T>(&self, judge: impl FnOnce(&Start<'_>) -> T) -> T {
        let disk = Arc::new(self.other.clone());
        judge(&Start {
            genesis: &self.genesis,
            key: KEY,
            now: self.now,
            marks: &[MarkPlace {
                disk,
                name: "mark".into(),
                earlier_names: vec![],
                is_outside_home: true,
                is_expected: false,
            }],
            has_started: self.has_started,
            timeline: self.timeline,
            is_behind_backup: self.is_behind_backup,
            recognise_copies: self.recognise_copies,
        })
    }

    fn try_start(&self) -> Result<ProducerDisk, StoreError> {
        self.starting(|start| judge_producer(&(Arc::new(self.data.clone()) as _), start, |_| false))
    }

    fn start(&self) -> ProducerDisk {
        let judged = self.try_start().unwrap();
        let is_behind = judged.record.as_ref().is_none_or(Record::is_behind);
        assert_eq!(is_behind, matches!(judged.trust, Trust::Old(_)));
        judged
    }

    fn trust(&self) -> Trust {
        self.start().trust
    }

    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.data.clone())
    }

    fn draw_card(&self, number: u8) -> Hash {
        self.starting(|start| draw_card(&self.disk(), start, Hash([number; 32]))).unwrap()
    }

    fn card(&self) -> SavedCard {
        self.starting(|start| saved_card(&self.disk(), start)).unwrap()
    }

    /// The same machine once it has joined a timeline.
    fn on(&self, timeline: u8, has_card: bool) -> Self {
        let joined = Self { timeline: Timeline(Hash([timeline; 32])), ..self.clone() };
        joined.starting(|start| begin_timeline(&self.disk(), start, 1, has_card)).unwrap();
        joined
    }

    fn followers_trust(&self) -> Trust {
        self.starting(|start| judge_follower(&self.data, start)).unwrap()
    }
}

#[test]
fn a_copy_is_recognised_from_the_first_start_on_and_at_every_later_start() {
    let machine = Machine::joined();
    let machine = machine.with(machine.data.copy());
    assert_eq!(machine.trust(), Trust::Sound);
    assert_eq!(machine.with(machine.data.snapshot()).trust(), Trust::Sound);
    let copy = machine.data.copy();
    assert_eq!(machine.with(copy.clone()).trust(), Trust::Old(Sign::Moved));
    assert_eq!(machine.with(copy.crash(0)).trust(), Trust::Old(Sign::Remembered));
}

#[test]
fn a_record_from_before_the_first_start_is_a_copy_in_a_home_that_has_started() {
    assert_eq!(Machine { has_started: true, ..Machine::joined() }.trust(), Trust::Old(Sign::Moved));
    let machine = Machine::joined();
    let unstarted = machine.data.copy();
    machine.start().votes.save(&voted(1)).unwrap();
    assert_eq!(machine.with(unstarted).trust(), Trust::Old(Sign::RolledBack));
}

#[test]
fn a_producer_that_has_never_voted_is_doubted_long_after_the_genesis() {
    let at = |ms, machine| Machine { now: Timestamp(ms), ..machine }.trust();
    assert_eq!(at(FIRST_START_MS, Machine::joined()), Trust::Sound);
    assert_eq!(at(FIRST_START_MS + 1, Machine::joined()), Trust::Old(Sign::LateStart));
    let (waited, has_voted) = (Machine::joined(), Machine::joined());
    waited.start();
    assert_eq!(at(FIRST_START_MS + 1, waited), Trust::Old(Sign::LateStart));
    has_voted.start().votes.save(&voted(1)).unwrap();
    assert_eq!(at(u64::MAX, has_voted), Trust::Sound);
}

#[test]
fn only_a_key_that_was_made_in_this_very_home_gets_a_proven_record() {
    let joins = |made: Option<Address>, is_copied: bool| {
        let mut machine = Machine::empty();
        made.into_iter().for_each(|key| note_new_key(&machine.data, key).unwrap());
        machine.data = if is_copied { machine.data.copy() } else { machine.data };
        (0..2).for_each(|_| join(&machine.data, &machine.genesis, Some(KEY)).unwrap());
        machine.trust()
    };
    assert_eq!(joins(Some(KEY), false), Trust::Sound);
    assert_eq!(joins(Some(KEY), true), Trust::Unproven);
    assert_eq!(joins(Some(Address([2; 32])), false), Trust::Old(Sign::Empty));
    assert_eq!(joins(None, false), Trust::Old(Sign::Empty));
}

#[test]
fn a_record_of_format_1_is_unproven_at_every_start_until_it_is_saved_as_proven() {
    let machine = Machine::empty();
    let old = encode(&(machine.genesis.hash(), Record::first()));
    save_record(&machine.data, "votes", VOTES, &old).unwrap();
    assert_eq!(machine.start().record, Some(Record::first().unproven()));
    let machine = Machine { has_started: true, ..machine };
    let mut judged = machine.start();
    assert_eq!((judged.trust, judged.record), (Trust::Unproven, Some(Record::first().unproven())));
    judged.votes.save(&Record::first()).unwrap();
    assert_eq!(machine.start().record, Some(Record::first()));
}

#[test]
fn a_record_of_format_2_that_names_its_own_file_is_proven() {
    let machine = Machine::empty();
    let old = |file| encode(&(machine.genesis.hash(), Record::first(), file));
    save_record_with(&machine.data, "votes", VOTES, old).unwrap();
    assert_eq!(machine.with(machine.data.copy()).trust(), Trust::Old(Sign::Moved));
    assert_eq!(machine.start().record, Some(Record::first()));
}

#[test]
fn new_files_are_no_sign_where_files_change_their_identity() {
    let machine = Machine { recognise_copies: false, ..Machine::joined() };
    assert_eq!(machine.trust(), Trust::Sound);
    assert_eq!(machine.with(machine.data.copy()).trust(), Trust::Sound);
    mark_as_copy(&machine.data).unwrap();
    assert_eq!(machine.trust(), Trust::Old(Sign::Marked));
    assert_eq!(machine.trust(), Trust::Old(Sign::Remembered));
}

#[test]
fn a_compacted_file_is_no_copy_but_a_copy_of_it_is() {
    let machine = Machine::joined();
    let mut votes = machine.start().votes;
    let identity = || machine.data.open("votes").unwrap().identity().unwrap();
    let (first, mut saves_since) = (identity(), 0);
    while saves_since < 2 {
        votes.save(&Record::first()).unwrap();
        if identity() != first {
            assert_eq!(machine.with(machine.data.snapshot()).trust(), Trust::Sound);
            assert_eq!(machine.with(machine.data.copy()).trust(), Trust::Old(Sign::Moved));
            saves_since += 1;
        }
    }
    assert!(machine.other.used_bytes() < 100_000, "the mark is compacted too");
}

#[test]
fn a_copy_that_has_not_voted_casts_no_doubt_on_the_original_and_one_that_has_does() {
    let machine = Machine::joined();
    machine.start().votes.save(&voted(5)).unwrap();
    let mut copy = machine.with(machine.data.copy()).start();
    copy.votes.save(&copy.record.unwrap()).unwrap();
    assert_eq!(machine.trust(), Trust::Sound);
    copy.votes.save(&voted(9)).unwrap();
    assert_eq!(machine.trust(), Trust::Old(Sign::RolledBack));
}

#[test]
fn a_chain_that_goes_on_from_an_earlier_round_is_not_doubted_again() {
    let machine = Machine::joined();
    let snapshot = machine.with(machine.data.snapshot());
    machine.start().votes.save(&voted(500)).unwrap();
    snapshot.start().votes.save(&voted(2)).unwrap();
    for seed in 0..20 {
        let other = machine.other.crash(seed);
        assert_eq!(Machine { other, ..snapshot.clone() }.trust(), Trust::Sound);
    }
}

#[test]
fn a_join_also_voids_a_mark_that_it_did_not_see() {
    let service = Machine::joined();
    service.start().votes.save(&voted(1)).unwrap();
    let snapshot = service.data.snapshot();
    service.start().votes.save(&voted(500)).unwrap();
    for hour in 1..3 {
        let (restored, now) = (service.with(snapshot.snapshot()), Timestamp(hour * 3_600_000));
        let by_hand = Machine { other: MemDisk::new(), now, ..restored.clone() }.on(1, true);
        let mut judged = Machine { timeline: by_hand.timeline, ..restored }.start();
        assert_eq!(judged.trust, Trust::Sound);
        judged.votes.save(&voted(500)).unwrap();
    }
    assert_eq!(service.trust(), Trust::Old(Sign::RolledBack));
}

#[test]
fn a_record_of_format_3_keeps_what_it_says_of_itself() {
    for (is_proven, trust) in [(true, Trust::Sound), (false, Trust::Unproven)] {
        let machine = Machine::empty();
        let old = |file| encode(&(machine.genesis.hash(), voted(3), Some(file), is_proven));
        save_record_with(&machine.data, "votes", VOTES, old).unwrap();
        assert_eq!(machine.with(machine.data.copy()).trust(), Trust::Old(Sign::Moved));
        assert_eq!(machine.trust(), trust);
    }
}

#[test]
fn a_mark_that_cannot_be_written_stops_nothing_and_is_tried_again() {
    let machine = Machine::joined();
    let mut votes = machine.start().votes;
    machine.other.fail_after(Some(0));
    votes.save(&voted(1)).unwrap();
    let snapshot = machine.data.snapshot();
    machine.other.fail_after(None);
    votes.save(&voted(2)).unwrap();
    assert_eq!(machine.with(snapshot).trust(), Trust::Old(Sign::RolledBack));
}

#[test]
fn data_whose_mark_is_gone_or_unreadable_is_blank_until_it_has_recovered() {
    let machine = Machine::joined();
    machine.start().votes.save(&voted(1)).unwrap();
    let anew = Machine { other: MemDisk::new(), ..machine.clone() };
    assert_eq!(anew.trust(), Trust::Old(Sign::MarkGone));
    assert_eq!(machine.trust(), Trust::Sound, "a look with the wrong folder changes nothing");
    machine.other.fail_reads("mark", 0..4_096);
    assert_eq!(machine.trust(), Trust::Old(Sign::MarkGone));

    let mut judged = anew.start();
    judged.votes.save(&judged.record.unwrap()).unwrap();
    assert_eq!(anew.trust(), Trust::Old(Sign::Remembered));
    anew.start().votes.save(&voted(2)).unwrap();
    assert_eq!(anew.trust(), Trust::Sound);
}

#[test]
fn data_that_is_behind_its_backup_stays_blank_when_that_is_out_of_reach() {
    let machine = Machine::joined();
    machine.start().votes.save(&voted(1)).unwrap();
    let behind = Machine { is_behind_backup: true, ..machine.clone() };
    assert_eq!(behind.trust(), Trust::Old(Sign::BehindBackup));
    assert_eq!(machine.trust(), Trust::Old(Sign::Remembered));
}

#[test]
fn a_card_is_live_once_and_on_one_disk_whatever_that_was_before() {
    let sound = Machine::joined();
    sound.start().votes.save(&voted(1)).unwrap();
    let unmarked = Machine { other: MemDisk::new(), ..sound.with(sound.data.snapshot()) };
    for machine in [sound, unmarked, Machine::joined(), Machine::empty()] {
        let was_sound = machine.trust() == Trust::Sound;
        let number = machine.draw_card(1);
        assert_eq!(machine.trust() == Trust::Sound, was_sound);
        assert_eq!((machine.draw_card(2), machine.card()), (number, SavedCard::Live(number)));
        assert_eq!(machine.with(machine.data.copy()).card(), SavedCard::None);
        let snapshot = machine.with(machine.data.snapshot());
        let joined = machine.on(1, true);
        assert_eq!((joined.card(), joined.trust()), (SavedCard::None, Trust::Sound));
        assert_eq!(snapshot.card(), SavedCard::None);
        assert_eq!(
            Machine { other: MemDisk::new(), ..snapshot }.card(),
            SavedCard::Unmarked(number)
        );
    }
}

#[test]
fn a_card_outlasts_a_power_cut_though_the_last_marks_were_not_synced() {
    for seed in 0..20 {
        let machine = Machine::joined();
        let mut votes = machine.start().votes;
        (1..9).for_each(|round| votes.save(&voted(round)).unwrap());
        let number = machine.draw_card(1);
        let (data, other) = (machine.data.crash(seed), machine.other.crash(seed));
        assert_eq!(Machine { data, other, ..machine }.card(), SavedCard::Live(number));
    }
}

#[test]
fn votes_count_only_on_their_timeline_and_a_second_join_keeps_them() {
    let machine = Machine::joined().on(1, true);
    machine.start().votes.save(&voted(7)).unwrap();
    assert_eq!(machine.on(1, true).start().record, Some(voted(7)));
    assert_eq!(machine.on(1, false).start().record, Some(voted(7)));
    let unpinned = Machine { timeline: Timeline::FIRST, ..machine.with(machine.data.snapshot()) };
    assert_eq!(unpinned.start().record, Some(Record::first().copied()));
    assert_eq!(machine.on(2, false).trust(), Trust::Old(Sign::Remembered));
}

#[test]
fn data_that_has_never_had_a_mark_misses_none() {
    let machine = Machine::joined();
    machine.other.fail_after(Some(0));
    machine.start().votes.save(&voted(1)).unwrap();
    assert_eq!(Machine { other: MemDisk::new(), ..machine }.trust(), Trust::Sound);
}

#[test]
fn a_power_cut_at_any_write_of_a_first_start_leaves_the_verdict_as_it_was() {
    let (sound, marked, format_1) = (Machine::joined(), Machine::joined(), Machine::empty());
    mark_as_copy(&marked.data).unwrap();
    let old = encode(&(format_1.genesis.hash(), voted(3)));
    save_record(&format_1.data, "votes", VOTES, &old).unwrap();
    for machine in [sound, marked, format_1] {
        let expected = machine.with(machine.data.snapshot()).start().record;
        for (writes, seed) in (0..8).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
            let cut = machine.with(machine.data.snapshot());
            cut.data.fail_after(Some(writes));
            assert!(cut.try_start().is_ok() || writes < 7);
            assert_eq!(machine.with(cut.data.crash(seed)).start().record, expected);
        }
    }
}

#[test]
fn a_follower_is_sound_only_on_the_very_disk_where_it_caught_up_in_any_format() {
    let machine = Machine::empty();
    note_new_key(&machine.data, KEY).unwrap();
    assert_eq!(machine.followers_trust(), Trust::Old(Sign::Empty));
    note_caught_up(&machine.data).unwrap();
    machine.data.rename("trust", "caught-up").unwrap();
    assert_eq!(machine.with(machine.data.copy()).followers_trust(), Trust::Old(Sign::Moved));
    assert_eq!(machine.followers_trust(), Trust::Sound);
    mark_as_copy(&machine.data).unwrap();
    assert_eq!([0; 2].map(|_| machine.followers_trust()), [Trust::Old(Sign::Marked); 2]);
    note_caught_up(&machine.data).unwrap();
    assert_eq!(machine.followers_trust(), Trust::Sound);
}

proptest! {
    #[test]
    fn a_snapshot_is_old_exactly_if_it_lacks_a_vote(before in 0..2_000_u64, after in 0..3_u64) {
        let machine = Machine::joined();
        let mut votes = machine.start().votes;
        (1..=before).for_each(|round| votes.save(&voted(round)).unwrap());
        let snapshot = machine.data.snapshot();
        (1..=after).for_each(|more| votes.save(&voted(before + more)).unwrap());
        let expected = if after == 0 { Trust::Sound } else { Trust::Old(Sign::RolledBack) };
        prop_assert_eq!(machine.with(snapshot).trust(), expected);
    }

    #[test]
    fn no_power_cut_makes_a_sound_disk_look_old(writes in 0..20_u64, seeds: [u64; 2], is_data: bool) {
        let machine = Machine::joined();
        let mut votes = machine.start().votes;
        (if is_data { &machine.data } else { &machine.other }).fail_after(Some(writes));
        let _ = (1..10).try_for_each(|round| votes.save(&voted(round)));
        let (data, other) = (machine.data.crash(seeds[0]), machine.other.crash(seeds[1]));
        prop_assert_eq!(Machine { data, other, ..machine }.trust(), Trust::Sound);
    }
}
