//! A real folder, while the registry takes nothing.

use std::fs;
use std::path::Path;

use inbox::Inbox;
use inbox::sender::{Backup, next_moment, rename_in};
use synthetic::transmission::{Demand, generate};
use tempfile::TempDir;

use super::*;
use crate::inputs::{CASE, OUTAGES};

pub fn outage(row: u32) -> Vec<u8> {
    format!("element,row,from,until\ngenerator,{row},,\n").into()
}

/// Makes a folder with a whole set of inputs.
pub fn fill(folder: &Path) {
    let demands = ["a", "b", "c"].map(|area| Demand {
        area: area.into(),
        peak_mva: 20.0,
    });
    let made = generate(&demands, &[Timestamp::UNIX_EPOCH], 1);
    fs::create_dir(folder).unwrap();
    fs::write(folder.join(CASE), &made.case).unwrap();
    fs::write(folder.join("interfaces.csv"), &made.interfaces).unwrap();
    fs::write(folder.join(OUTAGES), outage(1)).unwrap();
}

/// The registry has what is in `live`, and `old` is a copy of that.
fn settled() -> (TempDir, Arc<Inbox<Desk>>) {
    let root = TempDir::new().unwrap();
    ["live", "old"]
        .iter()
        .for_each(|it| fill(&root.path().join(it)));
    let desk = Desk::new(Receipts::default(), Time::default());
    let inbox = Inbox::open(&root.path().join("live"), root.path(), desk);
    save(inbox.reader());
    (root, inbox)
}

/// The registry takes all that is due.
fn save(desk: &Desk) {
    desk.settle();
    let state = desk.state().clone();
    let ((set, dates), mut version) = (state.proposal(desk.now()), state.shared.version.clone());
    for (name, dated) in dates {
        let digest = Some(Digest::of(&set.files[&name].bytes));
        let file = version.files.entry(name).or_default();
        (file.digest, file.dated) = (digest, dated);
    }
    desk.learn(Shared { version, set }.into());
    desk.settle();
}

#[test]
fn an_old_folder_undoes_no_delivery_that_is_on_its_way() {
    let (root, inbox) = settled();
    inbox.deliver(OUTAGES, &outage(2)).unwrap();
    for (from, to) in [("live", "gone"), ("old", "live")] {
        fs::rename(root.path().join(from), root.path().join(to)).unwrap();
    }
    inbox.scan();
    save(inbox.reader());
    let saved = inbox.reader().state().shared.clone();
    assert_eq!(*saved.set.files[OUTAGES].bytes, outage(2));
    assert_eq!(inbox.reader().confirm(OUTAGES, &outage(2)), Effect::Full);

    inbox.judge_again();
    let (state, now) = (inbox.reader().state().clone(), inbox.reader().now());
    assert_eq!(state.having(Order::Later, now).count(), 0);
    assert_eq!(state.having(Order::Conflict, now).count(), 1);
}

#[test]
fn a_file_that_was_replaced_before_the_registry_had_it_is_not_confirmed() {
    let (_root, inbox) = settled();
    for row in [2, 3] {
        inbox.deliver(OUTAGES, &outage(row)).unwrap();
    }
    save(inbox.reader());
    let [first, second] = [2, 3].map(|row| inbox.reader().confirm(OUTAGES, &outage(row)));
    assert!(matches!(first, Effect::Replaced(_)), "{first:?}");
    assert_eq!(second, Effect::Full);
}

#[test]
fn a_file_that_the_registry_never_had_is_doubted_in_an_old_folder_with_new_dates() {
    for (row, is_old) in [(1, true), (3, false)] {
        let (root, inbox) = settled();
        inbox.deliver(OUTAGES, &outage(2)).unwrap();
        save(inbox.reader());
        // The dates of files are coarser than the clock.
        std::thread::sleep(Duration::from_millis(50));
        let folder = root.path().join("old");
        let case = fs::read_to_string(folder.join(CASE)).unwrap() + "% another\n";
        fs::write(folder.join(CASE), &case).unwrap();
        fs::write(folder.join(OUTAGES), outage(row)).unwrap();
        for (from, to) in [("live", "gone"), ("old", "live")] {
            fs::rename(root.path().join(from), root.path().join(to)).unwrap();
        }
        inbox.scan();
        save(inbox.reader());
        let (state, now) = (inbox.reader().state().clone(), inbox.reader().now());
        assert_eq!(
            *state.shared.set.files[CASE].bytes != *case.as_bytes(),
            is_old
        );
        let mut doubted = state.having(Order::Conflict, now);
        assert_eq!(doubted.any(|it| it.0 == CASE), is_old);
    }
}

#[test]
fn an_unknown_file_is_a_delivery_only_if_the_stopped_folder_kept_its_other_dates() {
    for redated in [&[][..], &[OUTAGES], &[OUTAGES, "interfaces.csv"]] {
        for is_rest_removed in [false, true] {
            let (root, inbox) = settled();
            let (before, live) = (inbox.reader().state().clone(), root.path().join("live"));
            drop(inbox);
            std::thread::sleep(Duration::from_millis(50));
            let case = fs::read_to_string(live.join(CASE)).unwrap() + "% another\n";
            fs::write(live.join(CASE), &case).unwrap();
            for (name, path) in [OUTAGES, "interfaces.csv"].map(|it| (it, live.join(it))) {
                if redated.contains(&name) {
                    fs::write(&path, fs::read(&path).unwrap()).unwrap();
                } else if is_rest_removed {
                    fs::remove_file(path).unwrap();
                }
            }
            let desk = Desk::new(before.receipts, Time::default());
            desk.learn(before.shared);
            let inbox = Inbox::open(&live, root.path(), desk);
            save(inbox.reader());
            let (state, now) = (inbox.reader().state().clone(), inbox.reader().now());
            let is_delivery = redated.is_empty() && !is_rest_removed;
            let is_in_force = *state.shared.set.files[CASE].bytes == *case.as_bytes();
            let is_doubted = (state.having(Order::Conflict, now)).any(|it| it.0 == CASE);
            let found = (is_in_force, is_doubted);
            assert_eq!(
                found,
                (is_delivery, !is_delivery),
                "{redated:?} {is_rest_removed}"
            );
        }
    }
}

const NO_OUTAGES: &[u8] = b"element,row,from,until\n";

/// The list in force, and whether there is an alarm, if the marked folder changes after it has had the
/// outages 1 and 2 and then the `last` list. The first was there before the mark.
fn outcome(last: &[u8], is_stopped: bool, change: impl Fn(&Path, &Backup)) -> (Vec<u8>, bool) {
    let (root, watched) = settled();
    let (before, live) = (watched.reader().state().clone(), root.path().join("live"));
    let start = |before: State| {
        let desk = Desk::new(before.receipts, Time::default());
        desk.learn(before.shared);
        Inbox::unwatched(&live, &root.path().join("state"), desk)
    };
    drop(watched);
    let mut inbox = start(before);
    inbox::mark::renew(&live).unwrap();
    let backup = Backup::of(std::slice::from_ref(&live));
    inbox.deliver(OUTAGES, &outage(2)).unwrap();
    save(inbox.reader());
    inbox.deliver(OUTAGES, last).unwrap();
    save(inbox.reader());
    inbox::mark::renew(&live).unwrap();
    next_moment(root.path());
    change(&live, &backup);
    if is_stopped {
        let before = inbox.reader().state().clone();
        inbox = start(before);
    }
    // A file that is written in place must stand for a moment.
    for _ in 0..2 {
        inbox.scan();
        std::thread::sleep(Duration::from_millis(150));
    }
    save(inbox.reader());
    let outcome = || {
        let (state, now) = (inbox.reader().state().clone(), inbox.reader().now());
        let has_alarm =
            state.having(Order::Conflict, now).count() > 0 || state.has_doubted_outages(now);
        (state.shared.set.files[OUTAGES].bytes.to_vec(), has_alarm)
    };
    let first = outcome();
    save(inbox.reader());
    assert_eq!(outcome(), first);
    inbox.deliver(OUTAGES, &first.0).unwrap();
    save(inbox.reader());
    assert_eq!(outcome(), (first.0.clone(), false));
    first
}

#[test]
fn a_whole_export_is_a_delivery_and_a_whole_restore_is_not() {
    for (row, is_stopped, is_in_place) in [
        (1, false, true),
        (2, false, true),
        (2, true, false),
        (3, true, true),
        (3, true, false),
    ] {
        let export = |live: &Path, _: &Backup| {
            for path in [CASE, "interfaces.csv", OUTAGES].map(|it| live.join(it)) {
                let bytes = match path.ends_with(OUTAGES) {
                    true => outage(row),
                    false => fs::read(&path).unwrap(),
                };
                match is_in_place {
                    true => fs::write(path, bytes).unwrap(),
                    false => rename_in(&path, &bytes, None),
                }
            }
        };
        // A restore that leaves out the mark makes these very calls.
        let may_be_restore = row == 1 || row == 2 && is_stopped;
        assert_eq!(
            outcome(NO_OUTAGES, is_stopped, export),
            (outage(row), may_be_restore),
            "{row} {is_in_place}"
        );
    }
    let restored = outcome(NO_OUTAGES, true, |_, backup| backup.restore(false));
    assert_eq!(restored, (NO_OUTAGES.into(), true));
}

#[test]
fn a_list_that_may_be_an_old_copy_ends_no_outage_and_loses_none() {
    let found = |last: &[u8], made| {
        outcome(last, true, |live, _| {
            rename_in(&live.join(OUTAGES), &outage(2), made)
        })
    };
    let both = [&outage(2)[..], b"generator,3,,\n"].concat();
    assert_eq!(found(&outage(3), None), (both.clone(), true));
    assert_eq!(found(&both, None), (both, true));
    let late_retry = SystemTime::now() - Duration::from_hours(1);
    assert_eq!(found(&outage(3), Some(late_retry)), (outage(3), true));
}

#[test]
fn a_list_that_went_ahead_of_a_refused_case_raises_an_alarm_until_either_is_mended() {
    use crate::inputs::tests::{TO_THREE, TO_TWO, files};
    const INTERFACES: &str = "interfaces.csv";
    let weak = |branch: &str, mva| branch.replace("0.1 0 90", &format!("0.3 0 {mva}"));
    let first = files(&[&weak(TO_TWO, 60), TO_THREE], "a,2", "");
    for (area, cure) in [("a,3", CASE), ("a,3", INTERFACES), ("a,1", CASE)] {
        let next = |mva| files(&[&weak(TO_THREE, mva), TO_TWO], area, "");
        let [folder, state] = [(); 2].map(|()| TempDir::new().unwrap());
        for (name, file) in &first {
            rename_in(&folder.path().join(name), &file.bytes, None);
        }
        let desk = Desk::new(Receipts::default(), Time::default());
        let inbox = Inbox::unwatched(folder.path(), state.path(), desk);
        let send = |files: &Files, name: &str| {
            let outcome = inbox.deliver(name, &files[name].bytes);
            save(inbox.reader());
            (
                outcome.is_ok(),
                inbox.reader().state().ahead.alarms().count(),
            )
        };
        save(inbox.reader());
        assert_eq!(send(&next(0), INTERFACES), (true, 0));
        assert_eq!(send(&next(0), CASE), (false, usize::from(area == "a,3")));
        let mended = if cure == CASE { &next(60) } else { &first };
        assert_eq!(send(mended, cure), (true, 0));
    }
}
