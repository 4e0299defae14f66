//! Accepting and refusing inputs, from the folder and through the API.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use flexgate_inbox::{Files, Inbox, Reader, api};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Sums the numbers in `a`, which is required, and `b` and `c`.
struct Sum;

impl Reader for Sum {
    type Value = i32;

    fn names(&self, _: &Path) -> Vec<String> {
        ["a", "b", "c"].map(String::from).into()
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &i32)>) -> Result<i32, String> {
        files.get("a").ok_or("a is missing")?;
        let numbers = files.iter().map(|(name, file)| {
            let number = String::from_utf8_lossy(&file.bytes).parse::<i32>();
            number.map_err(|_| format!("{name} is not a number"))
        });
        numbers.sum()
    }
}

fn drop_files(inbox: &Inbox<Sum>, folder: &Path, files: &[(&str, &str)]) -> (i32, Vec<String>) {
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
    let inbox = Inbox::open(folder.path().into(), Sum);
    assert_eq!(inbox.snapshot().value, Err("a is missing".into()));
    let put = |files| drop_files(&inbox, folder.path(), files);
    let bad = |name| format!("{name} is not a number");

    assert_eq!(put(&[("a", "1"), ("b", "10")]), (11, vec![]));
    assert_eq!(put(&[("b", "x"), ("a", "2")]), (12, vec![bad("b")]));
    assert_eq!(put(&[("c", "y")]), (12, vec![bad("b"), bad("c")]));
    assert_eq!(put(&[("a", "3")]), (13, vec![bad("b"), bad("c")]));
    assert_eq!(put(&[("b", "20"), ("c", "100")]), (123, vec![]));
}

#[tokio::test]
async fn a_file_is_noticed_whether_it_is_renamed_in_or_written_in_place() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::open(folder.path().into(), Sum);
    let (draft, file) = (folder.path().join("draft"), folder.path().join("a"));
    let noticed = async |sum| {
        let mut snapshots = inbox.subscribe();
        let seen = snapshots.wait_for(|it| it.value == Ok(Arc::new(sum)));
        // The limit is only so that a broken test ends.
        timeout(Duration::from_mins(5), seen).await.is_ok()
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
fn a_restart_leaves_out_a_bad_file() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("a"), "1").unwrap();
    fs::write(folder.path().join("b"), "x").unwrap();
    let snapshot = Inbox::open(folder.path().into(), Sum).snapshot();
    assert_eq!(snapshot.value, Ok(Arc::new(1)));
    assert_eq!(snapshot.refused["b"], "b is not a number");
}

#[tokio::test]
async fn the_api_saves_only_valid_files_from_the_token_holder() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::open(folder.path().into(), Sum);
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
    assert!(put(&token, "..%2Fa", "1").await.contains("are a, b, c"));
    assert!(put(&token, "a", "7").await.starts_with("HTTP/1.1 200"));
    assert!(put(&token, "a", "x").await.contains("a is not a number"));
    assert_eq!(inbox.snapshot().value, Ok(Arc::new(7)));
    assert_eq!(fs::read(folder.path().join("a")).unwrap(), b"7");
}
