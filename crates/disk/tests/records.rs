//! What record files promise, on both kinds of disk and through every fault.

use marrowgate_disk::*;

const FORMAT: Format = Format { magic: *b"TEST", version: 1 };

fn open(disk: &dyn Disk) -> (RecordWriter, Vec<Vec<u8>>) {
    let mut found = Vec::new();
    let writer = RecordWriter::open(disk, "log", FORMAT, |scanned| {
        if let Scanned::Record(_, record) = scanned {
            found.push(record.to_vec());
        }
    });
    (writer.unwrap(), found)
}

fn records(lengths: &[usize]) -> Vec<Vec<u8>> {
    lengths.iter().enumerate().map(|(index, &len)| vec![index as u8; len]).collect()
}

#[test]
fn both_disks_give_back_what_was_written() {
    let folder = tempfile::tempdir().unwrap();
    let real = FsDisk::new(folder.path().join("a/b")).unwrap();
    for disk in [&real as &dyn Disk, &MemDisk::new()] {
        let written = records(&[0, 1, 700_000, 700_000, 3 << 20, 5]);
        let (mut writer, _) = open(disk);
        let positions: Vec<_> = written.iter().map(|record| writer.append(record)).collect();
        writer.sync().unwrap();
        let size = writer.size();
        disk.open("log").unwrap().append(b"a torn record").unwrap();
        let (mut writer, found) = open(disk);
        assert_eq!((found, writer.size()), (written.clone(), size));
        let last = writer.append(b"after the cut");
        writer.flush().unwrap();

        assert_eq!(load_record(disk, "one", FORMAT).unwrap(), None);
        save_record(disk, "one", FORMAT, b"old").unwrap();
        save_record(disk, "two", FORMAT, b"new").unwrap();
        disk.rename("two", "one").unwrap();
        assert!(disk.find("two").unwrap().is_none());
        assert_eq!(load_record(disk, "one", FORMAT).unwrap().unwrap(), b"new");
        assert_eq!(disk.list().unwrap(), ["log", "one"]);

        disk.remove("log").unwrap();
        disk.remove("log").unwrap();
        assert_eq!(disk.list().unwrap(), ["one"]);
        assert_eq!(writer.reader().read(last).unwrap(), b"after the cut");
        for (at, record) in positions.into_iter().zip(written) {
            assert_eq!(writer.reader().read(at).unwrap(), record);
        }
    }
}

#[test]
fn a_crash_keeps_the_synced_records_and_some_that_follow() {
    let written = records(&[9, 0, 40, 0, 7, 100]);
    let mut counts = std::collections::BTreeSet::new();
    for synced in [0, 2] {
        let disk = MemDisk::new();
        let (mut writer, _) = open(&disk);
        for (index, record) in written.iter().enumerate() {
            writer.append(record);
            if index < synced { writer.sync() } else { writer.flush() }.unwrap();
        }
        for seed in 0..500 {
            let (_, found) = open(&disk.crash(seed));
            let mut in_order = written.iter();
            assert!(found.starts_with(&written[..synced]));
            assert!(found.iter().all(|record| in_order.any(|it| it == record)));
            counts.insert(found.len());
        }
    }
    assert_eq!(counts.len(), written.len() + 1, "every outcome is reached");
}

#[test]
fn what_reopening_visits_is_durable() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    writer.append(b"never synced by its writer");
    writer.flush().unwrap();
    assert_eq!(open(&disk).1.len(), 1);
    assert!((0..20).all(|seed| open(&disk.crash(seed)).1.len() == 1));
}

fn scanned(disk: &MemDisk) -> Vec<Vec<u8>> {
    open(&disk.snapshot()).1
}

#[test]
fn any_one_flipped_bit_is_corrected() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    let written = records(&[9, 0, 300, 7]);
    let positions: Vec<_> = written.iter().map(|record| writer.append(record)).collect();
    writer.sync().unwrap();
    save_record(&disk, "one", FORMAT, b"precious").unwrap();
    for name in ["log", "one"] {
        let bytes = disk.read(name).unwrap().unwrap();
        for bit in 0..8 * bytes.len() {
            let (disk, mut bytes) = (disk.snapshot(), bytes.clone());
            bytes[bit / 8] ^= 1 << (bit % 8);
            disk.replace(name, &bytes).unwrap();
            let reader = RecordReader::open(&disk, "log", FORMAT).unwrap();
            assert!(positions.iter().map(|&at| reader.read(at).unwrap()).eq(written.clone()));
            assert_eq!(reader.has_corrected(), name == "log" && bit >= 8 * 12);
            assert_eq!(scanned(&disk), written, "bit {bit}");
            assert_eq!(load_record(&disk, "one", FORMAT).unwrap().unwrap(), b"precious");
        }
    }
}

#[test]
fn any_one_flipped_bit_in_a_record_of_disk_format_1_is_corrected() {
    let written = b"TEST\x01\0\0\0\xbc\x0c\x48\x5d\x02\0\0\0\x51\x37\xe9\x53\x5f\xb0\x8e\xc3hi";
    for bit in 0..8 * written.len() {
        let (disk, mut bytes) = (MemDisk::new(), *written);
        bytes[bit / 8] ^= 1 << (bit % 8);
        disk.replace("log", &bytes).unwrap();
        assert_eq!(load_record(&disk, "log", FORMAT).unwrap().unwrap(), b"hi");
        assert_eq!(scanned(&disk), [b"hi"], "bit {bit}");
    }
}

#[test]
fn wider_damage_to_a_record_is_reported() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    let at = writer.append(b"precious");
    writer.sync().unwrap();
    save_record(&disk, "one", FORMAT, b"precious").unwrap();
    for offset in 0..writer.size() {
        let disk = disk.snapshot();
        disk.spoil("log", offset);
        disk.spoil("one", offset);
        let read = RecordReader::open(&disk, "log", FORMAT).unwrap().read(at);
        for read in [read.map(Some), load_record(&disk, "one", FORMAT)] {
            assert_eq!(matches!(read, Err(DiskError::Damaged { .. })), offset >= at.offset);
        }
    }
}

#[test]
fn wider_damage_that_imitates_one_flipped_bit_is_not_corrected() {
    let disk = MemDisk::new();
    save_record(&disk, "one", FORMAT, &[0; 64]).unwrap();
    let mut bytes = disk.read("one").unwrap().unwrap();
    // A multiple of the polynomial leaves the check as it was.
    let multiple = 0x1_db71_0641_u64.to_le_bytes();
    let before = crc32fast::hash(&bytes);
    bytes[40..].iter_mut().zip(multiple).for_each(|(byte, change)| *byte ^= change);
    assert_eq!(crc32fast::hash(&bytes), before);
    bytes[30] ^= 1;
    disk.replace("one", &bytes).unwrap();
    assert!(matches!(load_record(&disk, "one", FORMAT), Err(DiskError::Damaged { .. })));
}

#[test]
fn a_framed_scan_passes_a_damaged_payload_and_stops_at_a_damaged_frame() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    let at: Vec<_> = records(&[9; 5]).iter().map(|record| writer.append(record)).collect();
    writer.sync().unwrap();
    disk.spoil("log", at[1].offset + 14);
    disk.spoil("log", at[3].offset);
    let mut found = Vec::new();
    let reader = writer.reader();
    let visit = |scanned: Scanned| {
        if let Scanned::Record(at, _) = scanned {
            found.push(at);
        }
    };
    reader.scan_framed(visit).unwrap();
    assert_eq!(found, [at[0], at[2]]);
}

#[test]
fn a_file_keeps_its_identity_under_a_new_name_and_a_copy_does_not() {
    let folder = tempfile::tempdir().unwrap();
    let (real, simulated) = (FsDisk::new(folder.path()).unwrap(), MemDisk::new());
    let of = |disk: &dyn Disk, name| disk.find(name).unwrap().unwrap().identity().unwrap();
    for disk in [&real as &dyn Disk, &simulated] {
        save_record_with(disk, "a", FORMAT, |identity| borsh::to_vec(&identity).unwrap()).unwrap();
        disk.rename("a", "b").unwrap();
        let saved = load_record(disk, "b", FORMAT).unwrap().unwrap();
        assert_eq!(borsh::from_slice::<Identity>(&saved).unwrap(), of(disk, "b"));
    }
    std::fs::copy(folder.path().join("b"), folder.path().join("c")).unwrap();
    assert_ne!(of(&real, "c"), of(&real, "b"));
    assert_ne!(of(&simulated.copy(), "b"), of(&simulated, "b"));
    assert_eq!(of(&simulated.crash(0), "b"), of(&simulated, "b"));
}

#[test]
fn damage_costs_only_the_records_that_it_touches_and_is_reported() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    let written = records(&[9, 0, 40, 0, 7, 30]);
    let positions: Vec<_> = written.iter().map(|record| writer.append(record)).collect();
    writer.sync().unwrap();
    let span = |at: &Position| at.offset..at.offset + at.stored_bytes();
    let offsets = || positions[0].offset..writer.size();
    for (first, last) in offsets().flat_map(|first| offsets().map(move |last| (first, last))) {
        let disk = disk.snapshot();
        (first..=last).for_each(|offset| disk.spoil("log", offset));
        let touched = |at: &Position| (first..=last).any(|offset| span(at).contains(&offset));
        let (hit, spared): (Vec<Position>, Vec<_>) = positions.iter().partition(|at| touched(at));
        let (mut found, mut lost) = (Vec::new(), Vec::new());
        let reopened = RecordWriter::open(&disk, "log", FORMAT, |scanned| match scanned {
            Scanned::Record(at, _) => found.push(at),
            Scanned::Lost(bytes) => lost.push(bytes),
        });
        let gap = hit.first().zip(hit.last()).map(|(from, to)| from.offset..span(to).end);
        assert_eq!((&found, &lost[..]), (&spared, gap.as_slice()), "bytes {first}..={last}");
        let reader = reopened.unwrap().reader();
        assert!(spared.into_iter().all(|at| reader.read(at).is_ok()));
    }
}

#[test]
fn another_version_is_refused_and_left_alone() {
    let disk = MemDisk::new();
    save_record(&disk, "log", Format { version: 2, ..FORMAT }, b"from the future").unwrap();
    let before = disk.read("log").unwrap();
    let opened = RecordWriter::open(&disk, "log", FORMAT, |_| {});
    assert!(matches!(opened, Err(DiskError::Version { found: 2, supported: 1, .. })));
    assert!(matches!(load_record(&disk, "log", FORMAT), Err(DiskError::Version { .. })));
    assert_eq!(disk.read("log").unwrap(), before);
}

#[test]
fn a_writer_that_met_a_full_disk_stays_failed_until_reopened() {
    let disk = MemDisk::new();
    let (mut writer, _) = open(&disk);
    writer.append(b"fits");
    writer.sync().unwrap();
    disk.set_capacity(Some(50));
    writer.append(&[7; 100]);
    assert!(writer.sync().is_err());
    assert_eq!(disk.used_bytes(), 50);
    disk.set_capacity(None);
    assert!(writer.sync().is_err());
    assert_eq!(open(&disk).1, [b"fits"]);
}

#[test]
fn the_format_is_pinned() {
    let disk = MemDisk::new();
    save_record(&disk, "one", FORMAT, b"hi").unwrap();
    let pinned = |record: &[u8]| [b"TEST\x01\0\0\0\xbc\x0c\x48\x5d", record].concat();
    assert_eq!(
        disk.read("one").unwrap().unwrap(),
        pinned(b"\x06\0\0\0\x6e\xc3\x77\xd9\xe8\xe8\x2e\x05hi\x9a\x6e\xea\xd7")
    );
    disk.replace("format 1", &pinned(b"\x02\0\0\0\x51\x37\xe9\x53\x5f\xb0\x8e\xc3hi")).unwrap();
    assert_eq!(load_record(&disk, "format 1", FORMAT).unwrap().unwrap(), b"hi");
}

#[test]
fn a_file_that_cannot_all_be_read_gives_its_other_records_and_is_not_cut() {
    let (disk, written) = (MemDisk::new(), records(&[5_000; 5]));
    let (mut writer, _) = open(&disk);
    let last = written.iter().map(|record| writer.append(record)).fold(None, |_, at| Some(at));
    writer.sync().unwrap();
    disk.fail_reads("log", writer.size() - 1..writer.size());
    let mut found = 0;
    let opened = RecordWriter::open(&disk, "log", FORMAT, |scanned| {
        found += usize::from(matches!(scanned, Scanned::Record(..)));
    });
    assert!(matches!(opened, Err(DiskError::Unreadable { .. })) && found == 4);
    assert!(matches!(writer.reader().read(last.unwrap()), Err(DiskError::Unreadable { .. })));
    disk.mend_reads();
    assert_eq!(open(&disk).1, written);
}

#[test]
fn a_file_that_is_set_aside_never_replaces_an_earlier_one() {
    let disk = MemDisk::new();
    for turn in 1..=3 {
        disk.replace("log", &[turn]).unwrap();
        disk.set_aside("log", "aside").unwrap();
    }
    let read = |name| disk.read(name).unwrap().unwrap();
    assert_eq!(["aside-log", "aside-2-log", "aside-3-log"].map(read), [[1], [2], [3]]);
}
