//! Files survive a power cut at any step, damage is noticed, and both disks behave alike.

use std::io::ErrorKind;

use flexgate_disk::{Disk, Format, Log, RealDisk, SimulatedDisk, replace};

const FORMAT: Format = Format {
    name: "test",
    version: 1,
};

/// Cuts the power at each step of `work` in turn, with several tearings of each, until it finishes.
fn at_every_step(
    prepare: impl Fn(&dyn Disk),
    work: impl Fn(&dyn Disk) -> usize,
    steps: u32,
    check: impl Fn(&dyn Disk, usize),
) {
    for (step, seed) in (0..=steps).flat_map(|step| (0..20).map(move |seed| (step, seed))) {
        let disk = SimulatedDisk::new(seed);
        prepare(&disk);
        disk.fail_after(step);
        let confirmed = work(&disk);
        assert!(step < steps || confirmed > 0, "the work needs more steps");
        check(&disk.after_power_cut(), confirmed);
    }
}

#[test]
fn a_saved_value_is_the_old_or_the_new_and_stays_new_once_confirmed() {
    at_every_step(
        |disk| FORMAT.save(disk, "value", &"old").unwrap(),
        |disk| usize::from(FORMAT.save(disk, "value", &"new").is_ok()),
        4,
        |disk, confirmed| {
            let found: String = FORMAT.load(disk, "value").unwrap().unwrap();
            assert!(found == "new" || (found == "old" && confirmed == 0));
        },
    );
}

#[test]
fn a_log_keeps_every_confirmed_record_and_invents_none() {
    let records = [10_u64, 20, 30, 40, 50, 60];
    at_every_step(
        |_| (),
        |disk| {
            let Ok(mut log) = Log::create::<u64>(disk, "log", FORMAT, &[], 50) else {
                return 0;
            };
            2 * records
                .chunks(2)
                .take_while(|pair| log.append(disk, pair).is_ok())
                .count()
        },
        10,
        |disk, confirmed| {
            let found: Vec<u64> = Log::read(disk, "log", FORMAT).unwrap();
            assert!(records.starts_with(&found) && found.len() >= confirmed);
        },
    );
}

#[test]
fn a_power_cut_drops_or_tears_what_was_not_synced() {
    let found = (0..50).map(|seed| {
        let disk = SimulatedDisk::new(seed);
        disk.write("file", 0, b"12345678").unwrap();
        disk.after_power_cut().read("file").unwrap().unwrap().len()
    });
    let found: Vec<_> = found.collect();
    assert!(found.contains(&0) && found.iter().any(|length| (1..8).contains(length)));
}

#[test]
fn a_flipped_bit_is_noticed_wherever_it_is() {
    let bytes = FORMAT.encode(&"some text").unwrap();
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let error = FORMAT.decode::<String>("file", &damaged).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn another_version_is_refused_and_not_taken_for_damage() {
    let bytes = Format {
        version: 2,
        ..FORMAT
    }
    .encode(&7)
    .unwrap();
    let error = FORMAT.decode::<i32>("file", &bytes).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
    assert!(
        error
            .to_string()
            .contains("file holds \"flexgate test version 2\"")
    );
}

#[test]
fn a_full_disk_keeps_the_old_file_and_the_room_set_aside_in_a_log() {
    let disk = SimulatedDisk::new(0);
    replace(&disk, "file", b"old").unwrap();
    let mut log = Log::create(&disk, "log", FORMAT, &[1], 100).unwrap();
    disk.set_capacity(Some(0));
    assert_eq!(
        replace(&disk, "file", b"new").unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    assert_eq!(disk.read("file").unwrap().unwrap(), b"old");
    log.append(&disk, &[2]).unwrap();
    assert_eq!(Log::read::<i32>(&disk, "log", FORMAT).unwrap(), [1, 2]);
}

#[test]
fn the_real_and_the_simulated_disk_agree() {
    let folder = tempfile::tempdir().unwrap();
    let real = RealDisk::open(folder.path().join("new/state")).unwrap();
    for disk in [&real as &dyn Disk, &SimulatedDisk::new(0)] {
        assert_eq!(disk.read("a/draft").unwrap(), None);
        disk.write("a/draft", 2, b"cd").unwrap();
        disk.write("a/draft", 0, b"a").unwrap();
        disk.sync("a/draft").unwrap();
        disk.rename("a/draft", "b/c/file").unwrap();
        assert_eq!(disk.read("b/c/file").unwrap().unwrap(), b"a\0cd");
        assert_eq!(disk.list("b/c").unwrap(), ["file"]);
        assert!(
            ["a", "b", "none"]
                .iter()
                .all(|folder| disk.list(folder).unwrap().is_empty())
        );
        assert_eq!(disk.sync("none").unwrap_err().kind(), ErrorKind::NotFound);
        disk.append("d/list", b"x").unwrap();
        disk.append("d/list", b"y").unwrap();
        assert_eq!(disk.read("d/list").unwrap().unwrap(), b"xy");
        for _ in 0..2 {
            disk.remove("b/c/file").unwrap();
            assert!(!disk.exists("b/c/file").unwrap());
        }
    }
}
