//! Deliveries that a look at the right name would not see: misnamed ones, and those that are replaced at once.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use flexgate_inbox::sender::{Backup, next_moment, rename_in};
use flexgate_inbox::{Absence, FINISHING, Files, Inbox, Reader, Snapshot};

const LIST: &str = "list.csv";

/// Notes each list that comes into force, and whether one may have been missed before it.
/// It also notes each network and list that were in force together.
#[derive(Default)]
struct Lists(Mutex<Vec<(u8, bool)>>, Mutex<Vec<[u8; 2]>>);

impl Reader for Lists {
    type Value = ();

    fn names(&self, _: &Files) -> Vec<String> {
        vec!["network".into(), LIST.into()]
    }

    fn absence(&self, name: &str) -> Absence {
        match name {
            LIST => Absence::Meaningful,
            _ => Absence::Mistaken,
        }
    }

    fn is_cumulative(&self, name: &str) -> bool {
        name == LIST
    }

    fn parse(&self, _: &Files, _: Option<(&Files, &())>) -> Result<(), String> {
        Ok(())
    }

    fn take(&self, snapshot: &Arc<Snapshot<()>>) {
        if let [Some(network), Some(list)] = ["network", LIST].map(|it| snapshot.files.get(it)) {
            (self.1.lock().unwrap()).push([network.bytes[0], list.bytes[0]]);
        }
        let mut all = self.0.lock().unwrap();
        let list = snapshot.files.get(LIST).map(|it| it.bytes[0]);
        let list = list.filter(|it| all.last().is_none_or(|last| last.0 != *it));
        all.extend(list.zip(snapshot.arrivals.get(LIST).map(|it| it.follows_loss)));
    }
}

struct Rig {
    top: tempfile::TempDir,
    folder: PathBuf,
}

impl Rig {
    fn new() -> Self {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("input");
        fs::create_dir(&folder).unwrap();
        let rig = Self { top, folder };
        rig.put("network", 0);
        rig.put(LIST, 0);
        rig
    }

    fn put(&self, name: &str, byte: u8) {
        rename_in(&self.folder.join(name), &[byte], None);
        next_moment(self.top.path());
    }

    /// Returns once the inbox has hold of that list.
    fn queue(&self, byte: u8) {
        let is_open = || {
            let links = fs::read_dir("/proc/self/fd").unwrap().flatten();
            (links.flat_map(|it| it.path().read_link())).any(|it| it == self.folder.join(LIST))
        };
        self.put(LIST, byte);
        // On a busy machine, the listener may be slow too.
        for _ in (0..500).take_while(|_| !is_open()) {
            sleep(Duration::from_millis(10));
        }
    }

    fn start(&self) -> Arc<Inbox<Lists>> {
        let inbox = Inbox::unwatched(&self.folder, self.top.path(), Lists::default());
        inbox.sync().unwrap();
        next_moment(self.top.path());
        inbox
    }
}

fn is_refused(inbox: &Arc<Inbox<Lists>>, after: Duration) -> bool {
    inbox.scan();
    sleep(after);
    inbox.scan();
    inbox.snapshot().refused.contains_key(LIST)
}

/// Those after the first.
fn taken(inbox: &Arc<Inbox<Lists>>) -> Vec<(u8, bool)> {
    inbox.scan();
    inbox.reader().0.lock().unwrap()[1..].into()
}

#[test]
fn a_later_misnamed_file_is_refused_until_the_right_one_comes() {
    for is_stopped in [false, true] {
        let rig = Rig::new();
        let mut inbox = rig.start();
        rig.put("List.csv", 1);
        if is_stopped {
            inbox = rig.start();
        }
        assert!(is_refused(&inbox, FINISHING));
        inbox = rig.start();
        assert!(is_refused(&inbox, Duration::ZERO));
        inbox.deliver(LIST, &[2]).unwrap();
        assert!(!is_refused(&inbox, Duration::ZERO));
    }
}

#[test]
fn a_draft_a_spare_copy_and_an_old_one_are_not_refused() {
    let rig = Rig::new();
    let inbox = rig.start();
    rig.put("lists.csv", 1);
    rig.put("list.txt", 2);
    inbox.scan();
    fs::rename(rig.folder.join("list.txt"), rig.folder.join(LIST)).unwrap();
    rig.put("list.csv.txt", 2);
    assert!(!is_refused(&inbox, FINISHING));
    // A restore may bring the old one last.
    Backup::of(std::slice::from_ref(&rig.folder)).restore(false);
    rig.put("lists.csv", 1);
    assert!(!is_refused(&rig.start(), FINISHING));
    assert!(!is_refused(&rig.start(), Duration::ZERO));
}

#[test]
fn files_that_come_while_the_reader_is_busy_are_all_taken_in_order() {
    let rig = Rig::new();
    let inbox = Inbox::open(&rig.folder, rig.top.path(), Lists::default());
    inbox.sync().unwrap();
    let busy = inbox.reader().0.lock().unwrap();
    rig.put("network", 1);
    for byte in 1..=4 {
        rig.queue(byte);
    }
    drop(busy);
    assert_eq!(taken(&inbox), [1, 2, 3, 4].map(|it| (it, false)));
}

#[test]
fn a_paused_process_knows_whether_it_has_missed_a_file() {
    let rig = Rig::new();
    let inbox = rig.start();
    for queue in [&[1][..], &[2, 3], &[4]] {
        let queued = |byte: &u8| rig.top.path().join(byte.to_string());
        for byte in queue {
            fs::write(queued(byte), [*byte]).unwrap();
        }
        for byte in queue {
            fs::rename(queued(byte), rig.folder.join(LIST)).unwrap();
        }
        inbox.scan();
    }
    assert_eq!(taken(&inbox), [(1, false), (3, true), (4, false)]);
}

#[test]
fn files_that_waited_in_the_folder_are_all_taken_however_fast_they_come() {
    let rig = Rig::new();
    let inbox = rig.start();
    (1..=3).for_each(|byte| rig.put(&format!(".{byte}"), byte));
    inbox.scan();
    for byte in 1..=3 {
        fs::rename(rig.folder.join(format!(".{byte}")), rig.folder.join(LIST)).unwrap();
    }
    assert_eq!(taken(&inbox), [1, 2, 3].map(|it| (it, false)));
}

#[test]
fn a_draft_does_not_pass_for_an_earlier_one_of_its_name() {
    let rig = Rig::new();
    let inbox = rig.start();
    rig.put(LIST, 1);
    rig.put(LIST, 2);
    fs::write(rig.folder.join("draft"), [3]).unwrap();
    assert_eq!(taken(&inbox), [(2, true)]);
}

#[test]
fn two_files_after_one_that_was_made_anew_do_not_pass_for_one() {
    let rig = Rig::new();
    let (inbox, staged) = (rig.start(), rig.top.path().join("staged"));
    // As a tether does, this outlasts the name.
    fs::hard_link(rig.folder.join(LIST), rig.top.path().join("link")).unwrap();
    fs::remove_file(rig.folder.join(LIST)).unwrap();
    fs::write(rig.folder.join(LIST), [1]).unwrap();
    assert!(!is_refused(&inbox, FINISHING));
    for byte in [2, 3] {
        fs::write(&staged, [byte]).unwrap();
        fs::rename(&staged, rig.folder.join(LIST)).unwrap();
    }
    assert_eq!(taken(&inbox).last(), Some(&(3, true)));
}

#[test]
fn an_overtaken_file_is_judged_with_those_that_came_before_it() {
    let rig = Rig::new();
    let inbox = Inbox::open(&rig.folder, rig.top.path(), Lists::default());
    inbox.sync().unwrap();
    let busy = inbox.reader().0.lock().unwrap();
    rig.put("network", 1);
    let sets = || inbox.reader().1.lock().unwrap().clone();
    while !sets().contains(&[1, 0]) {
        sleep(Duration::from_millis(10));
    }
    rig.queue(1);
    rig.put("network", 2);
    rig.queue(2);
    rig.queue(3);
    drop(busy);
    inbox.scan();
    let mut sets = sets();
    sets.dedup();
    assert_eq!(sets, [[0, 0], [1, 0], [1, 1], [2, 2], [2, 3]]);
}
