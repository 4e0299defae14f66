//! A write that never ends.

use std::sync::Mutex;
use std::time::Duration;

use flexgate_inbox::{Absence, Files, Inbox, Reader, api};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Nothing is saved while it is locked.
struct Stiff(Mutex<()>);

impl Reader for Stiff {
    type Value = ();

    fn names(&self, _: &Files) -> Vec<String> {
        vec!["a".into()]
    }

    fn absence(&self, _: &str) -> Absence {
        Absence::Harmless
    }

    fn parse(&self, _: &Files, _: Option<(&Files, &())>) -> Result<(), String> {
        Ok(())
    }

    fn save(&self, _: &str) -> Result<(), String> {
        self.0.lock().map(drop).map_err(|it| it.to_string())
    }
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "that is the fault")]
async fn it_raises_a_fault_and_keeps_no_sender_waiting_and_no_file_out_of_force() {
    let folder = tempfile::tempdir().unwrap();
    let state = folder.path().join("state");
    let inbox = Inbox::open(folder.path(), &state, Stiff(Mutex::default()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, served) = (listener.local_addr().unwrap(), inbox.clone());
    tokio::spawn(api::serve(listener, "t", served, Default::default()));
    let put = async |body: &str| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let head = "PUT /inputs/a HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer t";
        let request = format!("{head}\r\nContent-Length: 1\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = [0; 12];
        let read = timeout(Duration::from_secs(90), stream.read_exact(&mut answer));
        read.await.unwrap().unwrap();
        assert_eq!(*inbox.snapshot().files["a"].bytes, *body.as_bytes());
        String::from_utf8_lossy(&answer[9..]).into_owned()
    };

    let (held, mut unsaved) = (inbox.reader().0.lock().unwrap(), inbox.unsaved());
    assert_eq!([put("1").await, put("2").await], ["503"; 2]);
    assert!(unsaved.borrow().is_some());
    drop(held);
    let mended = timeout(Duration::from_secs(30), unsaved.wait_for(Option::is_none));
    drop(mended.await.unwrap());
    assert_eq!(put("3").await, "200");
}
