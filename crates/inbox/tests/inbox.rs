//! Accepting and refusing inputs, from the folder and through the API.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use flexgate_inbox::{Absence, Files, Inbox, Reader, api};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Sums the numbers in `a`, which is required, and `b` and `c`, which are not.
#[derive(Default)]
struct Sum {
    /// A file can't arrive that brings the sum to this.
    unlucky: AtomicI32,
    /// Nothing is parsed while it is held.
    gate: Arc<Mutex<()>>,
}

impl Reader for Sum {
    type Value = i32;

    fn names(&self, _: &Files) -> Vec<String> {
        ["a", "b.csv", "c"].map(String::from).into()
    }

    fn absence(&self, name: &str) -> Absence {
        match name {
            "a" => Absence::Mistaken,
            "c" => Absence::Harmless,
            _ => Absence::Meaningful,
        }
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &i32)>) -> Result<i32, String> {
        drop(self.gate.lock());
        files.get("a").ok_or("a is missing")?;
        let numbers = files.iter().map(|(name, file)| {
            assert_ne!(*file.bytes, *b"crash");
            let number = String::from_utf8_lossy(&file.bytes).trim().parse::<i32>();
            number.map_err(|_| format!("{name} is not a number"))
        });
        numbers.sum()
    }

    fn admit(&self, _: &str, sum: &i32, _: Option<&i32>) -> Result<(), String> {
        match *sum == self.unlucky.load(SeqCst) {
            true => Err("it is unlucky".into()),
            false => Ok(()),
        }
    }
}

fn open(folder: &Path) -> Arc<Inbox<Sum>> {
    Inbox::open(folder, &folder.join("state"), Sum::default())
}

/// A folder and a state apart from it, with 1 in `a` and 10 in `b.csv`.
struct Rig {
    top: tempfile::TempDir,
    folder: std::path::PathBuf,
    inbox: Arc<Inbox<Sum>>,
}

impl Rig {
    fn new() -> Self {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("input");
        fs::create_dir(&folder).unwrap();
        let inbox = Inbox::open(&folder, top.path(), Sum::default());
        drop_files(&inbox, &folder, &[("a", "1\n"), ("b.csv", "10\n")]);
        Self { top, folder, inbox }
    }

    fn restart(&mut self) {
        self.inbox.sync().unwrap();
        self.inbox = Inbox::open(&self.folder, self.top.path(), Sum::default());
    }

    fn put(&self, files: &[(&str, &str)]) -> (i32, Vec<String>) {
        drop_files(&self.inbox, &self.folder, files)
    }

    async fn await_sum(&self, sum: i32) {
        let mut snapshots = self.inbox.subscribe();
        let seen = snapshots.wait_for(|it| it.value == Ok(sum.into()) && it.refused.is_empty());
        timeout(STUCK, seen).await.unwrap().unwrap();
    }
}

/// Only so that a broken test ends.
const STUCK: Duration = Duration::from_mins(5);

fn drop_files(
    inbox: &Arc<Inbox<Sum>>,
    folder: &Path,
    files: &[(&str, &str)],
) -> (i32, Vec<String>) {
    for (name, text) in files {
        fs::write(folder.join("draft"), text).unwrap();
        fs::rename(folder.join("draft"), folder.join(name)).unwrap();
    }
    inbox.scan();
    let snapshot = inbox.snapshot();
    let refused = snapshot.refused.values().cloned().collect();
    (**snapshot.value.as_ref().unwrap(), refused)
}

#[test]
fn a_bad_file_is_refused_and_blocks_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = open(folder.path());
    assert_eq!(inbox.snapshot().value, Err("a is missing".into()));
    let put = |files| drop_files(&inbox, folder.path(), files);
    let bad = |name| format!("{name} is not a number");

    assert_eq!(put(&[("a", "1"), ("b.csv", "10")]), (11, vec![]));
    assert_eq!(put(&[("b.csv", "x"), ("a", "2")]), (12, vec![bad("b.csv")]));
    assert_eq!(put(&[("c", "y")]), (12, vec![bad("b.csv"), bad("c")]));
    assert_eq!(put(&[("a", "3")]), (13, vec![bad("b.csv"), bad("c")]));
    assert_eq!(put(&[("b.csv", "20"), ("c", "100")]), (123, vec![]));
}

#[tokio::test]
async fn a_file_is_noticed_whether_it_is_renamed_in_or_written_in_place() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = open(folder.path());
    let (draft, file) = (folder.path().join("draft"), folder.path().join("a"));
    let noticed = async |sum| {
        let mut snapshots = inbox.subscribe();
        let seen = snapshots.wait_for(|it| it.value == Ok(Arc::new(sum)));
        timeout(STUCK, seen).await.is_ok()
    };
    fs::write(&draft, "1").unwrap();
    fs::rename(&draft, &file).unwrap();
    assert!(noticed(1).await);
    for sum in [20, 300] {
        fs::write(&file, sum.to_string()).unwrap();
        assert!(noticed(sum).await);
    }
}

#[test]
fn with_no_saved_set_only_a_harmless_file_is_left_out() {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [("a", "1"), ("b.csv", "x"), ("c", "y")] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let inbox = open(folder.path());
    assert_eq!(inbox.snapshot().value, Err("b.csv is not a number".into()));
    let mended = drop_files(&inbox, folder.path(), &[("b.csv", "10")]);
    assert_eq!(mended, (11, vec!["c is not a number".into()]));
}

#[test]
fn no_accident_and_no_restart_after_it_changes_what_is_in_force() {
    type Accident = fn(&Path) -> std::io::Result<()>;
    let accidents: [(Accident, &str); 8] = [
        (|b| fs::rename(b.with_file_name("bad"), b), "not a number"),
        (|b| fs::rename(b.with_file_name("crash"), b), "crashed"),
        (
            |b| fs::rename(b, b.with_file_name("B.CSV")),
            "there is \"B.CSV",
        ),
        (
            |b| fs::rename(b.with_file_name("link"), b),
            "can't be followed",
        ),
        (
            |b| fs::remove_file(b).and(fs::create_dir(b)),
            "not a plain file",
        ),
        (
            |b| fs::remove_file(b.with_file_name("a")),
            "a: it is missing",
        ),
        (|b| fs::remove_dir_all(b.with_file_name("")), "No such file"),
        (
            |b| fs::remove_dir_all(b.with_file_name("")).and(fs::create_dir(b.with_file_name(""))),
            "missing with other files",
        ),
    ];
    for (accident, cause) in accidents {
        let mut rig = Rig::new();
        rig.put(&[("bad", "x"), ("crash", "crash")]);
        std::os::unix::fs::symlink("nowhere", rig.folder.join("link")).unwrap();
        let before = rig.inbox.snapshot().files.clone();
        accident(&rig.folder.join("b.csv")).unwrap();
        for _ in 0..2 {
            let (sum, refused) = rig.put(&[]);
            assert!(sum == 11 && refused.concat().contains(cause), "{refused:?}");
            assert_eq!(rig.inbox.snapshot().files, before);
            rig.restart();
        }
    }
}

#[test]
fn a_folder_that_is_filled_again_keeps_its_lists_until_they_come() {
    let rig = Rig::new();
    for name in ["a", "b.csv"] {
        fs::remove_file(rig.folder.join(name)).unwrap();
    }
    rig.put(&[]);
    let (sum, refused) = rig.put(&[("a", "2")]);
    assert_eq!((sum, refused.len()), (12, 1));
    assert_eq!(rig.put(&[("b.csv", "20")]), (22, vec![]));
}

#[test]
fn a_list_that_goes_with_a_reading_stays_in_force() {
    for (first, second) in [("b.csv", "c"), ("c", "b.csv")] {
        let rig = Rig::new();
        rig.put(&[("c", "100")]);
        let began = std::time::Instant::now();
        for name in [first, second] {
            fs::remove_file(rig.folder.join(name)).unwrap();
            rig.put(&[]);
        }
        let (sum, refused) = rig.put(&[("c", "200")]);
        let is_kept = sum == 211 && refused.concat().contains("missing with other files");
        assert!(is_kept || began.elapsed() >= Duration::from_secs(2));
    }
}

#[test]
fn a_file_that_may_be_missing_may_not_be_misnamed() {
    let (sum, refused) = Rig::new().put(&[("C.csv", "100")]);
    assert!(sum == 11 && refused.concat().contains("there is \"C.csv"));
}

#[tokio::test]
async fn a_list_that_is_removed_alone_is_lifted() {
    let mut rig = Rig::new();
    fs::remove_file(rig.folder.join("b.csv")).unwrap();
    rig.await_sum(1).await;
    rig.restart();
    assert_eq!(rig.put(&[]), (1, vec![]));
}

#[test]
fn a_row_that_is_half_written_in_place_waits_for_its_end() {
    let rig = Rig::new();
    let began = std::time::Instant::now();
    fs::write(rig.folder.join("b.csv"), "2").unwrap();
    let found = rig.put(&[]);
    assert!(found == (11, vec![]) || began.elapsed() >= Duration::from_secs(2));
}

#[test]
fn a_sent_file_is_judged_as_a_dropped_one_and_again_when_asked() {
    let rig = Rig::new();
    rig.inbox.reader().unlucky.store(13, SeqCst);
    assert_eq!(rig.inbox.deliver("a", b"3"), Err("it is unlucky".into()));
    assert_eq!(fs::read(rig.folder.join("a")).unwrap(), b"1\n");
    assert_eq!(rig.put(&[("a", "3")]), (11, vec!["it is unlucky".into()]));
    rig.inbox.reader().unlucky.store(0, SeqCst);
    rig.inbox.judge_again();
    assert_eq!(rig.put(&[]), (13, vec![]));
}

#[test]
fn of_two_files_that_are_valid_only_apart_one_is_refused() {
    let rig = Rig::new();
    rig.inbox.reader().unlucky.store(22, SeqCst);
    for _ in 0..20 {
        let sent = std::thread::scope(|scope| {
            let a = scope.spawn(|| rig.inbox.deliver("a", b"2").is_ok());
            (rig.inbox.deliver("b.csv", b"20").is_ok(), a.join().unwrap())
        });
        assert!(sent.0 != sent.1 && rig.inbox.snapshot().refused.is_empty());
        rig.put(&[("a", "1"), ("b.csv", "10")]);
    }
}

#[tokio::test]
async fn a_reader_that_is_stuck_is_reported_until_it_goes_on() {
    let rig = Rig::new();
    let gate = rig.inbox.reader().gate.clone();
    let held = gate.lock();
    let (sum, refused) = rig.put(&[("a", "2")]);
    assert!(sum == 11 && refused[0].contains("has taken over"));
    drop(held);
    rig.await_sum(12).await;
}

#[test]
fn a_damaged_token_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    for damaged in [[0; 33], [0xb0; 33]] {
        fs::write(folder.path().join(api::TOKEN_FILE), damaged).unwrap();
        let token = api::token(folder.path()).unwrap();
        assert!(u128::from_str_radix(&token, 16).is_ok());
        assert_eq!(api::token(folder.path()).unwrap(), token);
    }
}

#[tokio::test]
async fn a_token_that_is_removed_comes_back() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join(api::TOKEN_FILE);
    api::keep_token(folder.path(), "secret");
    let restored = async {
        while !file.exists() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(STUCK, restored).await.unwrap();
    assert_eq!(api::token(folder.path()).unwrap(), "secret");
}

#[tokio::test]
async fn the_api_saves_only_valid_files_from_the_token_holder() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = open(folder.path());
    let token = api::token(folder.path()).unwrap();
    let file = folder.path().join(api::TOKEN_FILE).metadata().unwrap();
    assert_eq!(file.permissions().mode() & 0o777, 0o600);
    assert_eq!(api::token(folder.path()).unwrap(), token);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (served, secret) = (inbox.clone(), token.clone());
    tokio::spawn(async move { api::serve(listener, &secret, served, Default::default()).await });
    let put = async |token: &str, name: &str, body: &str| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!(
            "PUT /inputs/{name} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\
             Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        answer
    };

    assert!(put("guess", "a", "1").await.starts_with("HTTP/1.1 401"));
    assert!(put(&token, "..%2Fa", "1").await.contains("are a, b.csv, c"));
    assert!(put(&token, "a", "7").await.starts_with("HTTP/1.1 200"));
    assert!(put(&token, "a", "x").await.contains("a is not a number"));
    assert_eq!(inbox.snapshot().value, Ok(Arc::new(7)));
    assert_eq!(fs::read(folder.path().join("a")).unwrap(), b"7");
}

#[test]
fn a_folder_that_is_refilled_between_two_looks_loses_no_list() {
    let rig = Rig::new();
    // Files are dated by the kernel's coarse clock.
    std::thread::sleep(Duration::from_millis(20));
    fs::remove_file(rig.folder.join("b.csv")).unwrap();
    let (sum, refused) = rig.put(&[("a", "1\n")]);
    assert_eq!(sum, 11);
    assert!(
        refused.concat().contains("went missing with"),
        "{refused:?}"
    );
}
