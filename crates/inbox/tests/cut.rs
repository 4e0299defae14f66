//! Files that are written in place, by a writer that may have paused or died.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flexgate_inbox::{Absence, Files, Inbox, Reader};
use futures::future::join_all;

const LIST: &str = "list.csv";
const WHOLE: &str = "id,mw\na,1\nb,1.25\nc,3\n";

/// Takes any text, which is a list if there are columns for its subject.
struct Text(&'static [&'static str]);

impl Reader for Text {
    type Value = String;

    fn names(&self, _: &Files) -> Vec<String> {
        vec![LIST.into()]
    }

    fn absence(&self, _: &str) -> Absence {
        Absence::Meaningful
    }

    fn subject(&self, _: &str) -> &'static [&'static str] {
        self.0
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &String)>) -> Result<String, String> {
        Ok(String::from_utf8_lossy(&files[LIST].bytes).into())
    }
}

struct Rig(tempfile::TempDir, Option<Arc<Inbox<Text>>>);

impl Rig {
    fn new(subject: &'static [&'static str]) -> Self {
        let mut rig = Self(tempfile::tempdir().unwrap(), None);
        rig.rename_in(WHOLE);
        rig.start(subject);
        rig
    }

    fn start(&mut self, subject: &'static [&'static str]) {
        let inbox = Inbox::open(self.0.path(), &self.0.path().join("state"), Text(subject));
        self.1.insert(inbox).sync().unwrap();
    }

    fn path(&self) -> PathBuf {
        self.0.path().join(LIST)
    }

    fn rename_in(&self, text: &str) {
        fs::write(self.0.path().join("draft"), text).unwrap();
        fs::rename(self.0.path().join("draft"), self.path()).unwrap();
    }

    /// What is in force once the `written` text has been taken or refused, and any cause.
    async fn outcome(&self, written: &str) -> (String, String) {
        let mut snapshots = self.1.as_ref().unwrap().subscribe();
        let is_taken = |it: &Result<Arc<String>, _>| it.as_ref().is_ok_and(|it| **it == written);
        let seen = snapshots.wait_for(|it| is_taken(&it.value) || !it.refused.is_empty());
        let seen = seen.await.unwrap();
        let text = seen.value.as_deref().unwrap().clone();
        (text, seen.refused.values().cloned().collect())
    }

    async fn takes(&self, text: &str) {
        let mut snapshots = self.1.as_ref().unwrap().subscribe();
        let wanted = Ok(Arc::new(text.into()));
        let seen = snapshots.wait_for(|it| it.value == wanted && it.refused.is_empty());
        let seen = tokio::time::timeout(Duration::from_mins(5), seen).await;
        assert!(seen.is_ok(), "{text}");
    }
}

#[tokio::test]
async fn a_file_that_is_cut_at_any_byte_loses_nothing() {
    let cut_at = async |subject, length| {
        let rig = Rig::new(subject);
        fs::write(rig.path(), &WHOLE[..length]).unwrap();
        let (text, cause) = rig.outcome(&WHOLE[..length]).await;
        assert_eq!(text, WHOLE);
        assert!(cause.contains("may have been cut short"), "{cause}");
        let mut writer = fs::File::options().append(true).open(rig.path()).unwrap();
        writer.write_all(&WHOLE.as_bytes()[length..]).unwrap();
        rig.takes(WHOLE).await;
    };
    join_all((1..WHOLE.len()).flat_map(|at| [cut_at(&["id"][..], at), cut_at(&[], at)])).await;
}

#[tokio::test]
async fn in_place_a_list_gains_and_changes_rows_but_loses_them_only_by_renaming() {
    let rig = Rig::new(&["id"]);
    let longer = "id,mw\nc,3\nb,2\na,1\nd,4\n";
    fs::write(rig.path(), longer).unwrap();
    assert_eq!(rig.outcome(longer).await, (longer.into(), String::new()));
    let shorter = "id,mw\ne,5\nc,6\n";
    fs::write(rig.path(), shorter).unwrap();
    let (text, cause) = rig.outcome(shorter).await;
    assert_eq!(text, format!("{shorter}b,2\na,1\nd,4\n"));
    assert!(cause.contains("has lost its row for b"), "{cause}");
    rig.rename_in(shorter);
    rig.takes(shorter).await;
}

#[tokio::test]
async fn a_new_row_needs_no_line_end_unless_it_stops_in_a_number() {
    let (rig, longer) = (Rig::new(&["id"]), format!("{WHOLE}d,"));
    fs::write(rig.path(), &longer).unwrap();
    assert_eq!(rig.outcome(&longer).await, (longer, String::new()));
}

#[tokio::test]
async fn a_new_file_is_not_whole_while_its_writer_has_it_open() {
    let (rig, half) = (Rig::new(&["id"]), "id,mw\na,1\n");
    fs::remove_file(rig.path()).unwrap();
    let mut writer = fs::File::create(rig.path()).unwrap();
    writer.write_all(half.as_bytes()).unwrap();
    assert_eq!(rig.outcome(half).await.0, WHOLE);
}

#[tokio::test]
async fn a_restart_makes_no_cut_file_whole() {
    let (mut rig, half) = (Rig::new(&["id"]), "id,mw\na,1\n");
    rig.1 = None;
    // File times are coarse.
    tokio::time::sleep(Duration::from_millis(20)).await;
    fs::write(rig.path(), half).unwrap();
    for _ in 0..2 {
        rig.start(&["id"]);
        assert_eq!(rig.outcome(half).await.0, WHOLE);
    }
    rig.1 = None;
    tokio::time::sleep(Duration::from_millis(20)).await;
    rig.rename_in(half);
    rig.start(&["id"]);
    assert_eq!(rig.outcome(half).await.0, half);
}

#[tokio::test]
async fn nor_does_it_if_the_file_in_force_came_with_an_old_date() {
    let (mut rig, half) = (Rig::new(&["id"]), "id,mw\na,1\n");
    rig.1 = None;
    tokio::time::sleep(Duration::from_millis(20)).await;
    let file = fs::File::open(rig.path()).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    rig.start(&["id"]);
    rig.1.take().unwrap().sync().unwrap();
    tokio::time::sleep(Duration::from_millis(20)).await;
    fs::write(rig.path(), half).unwrap();
    rig.start(&["id"]);
    assert_eq!(rig.outcome(half).await.0, WHOLE);
}

#[test]
fn a_new_file_whose_writer_died_unseen_loses_nothing() {
    let rig = Rig(tempfile::tempdir().unwrap(), None);
    let (folder, cut) = (rig.0.path(), "id,mw\na,1\n");
    rig.rename_in(WHOLE);
    let inbox = Inbox::unwatched(folder, &folder.join("state"), Text(&["id"]));
    let in_force = || {
        inbox.scan();
        inbox.snapshot().value.clone().unwrap()
    };
    fs::remove_file(rig.path()).unwrap();
    fs::write(rig.path(), cut).unwrap();
    // The folder's date then says nothing of it.
    fs::write(folder.join("other"), "").unwrap();
    assert_eq!(*in_force(), WHOLE);
    rig.rename_in(cut);
    assert_eq!(*in_force(), cut);
}
