use std::sync::Arc;
use std::time::Duration;

use disk::RealDisk;
use flexgate_documents::request::Request;
use flexgate_documents::{Answer, Numbering, Revision, api};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, held, wait};

pub fn files(files: &[(&str, &str)]) -> Vec<(String, Arc<[u8]>)> {
    Vec::from_iter(files.iter().map(|it| (it.0.into(), it.1.as_bytes().into())))
}

#[tokio::test(start_paused = true)]
async fn a_plain_name_is_above_all_that_is_known_and_below_the_feeds_next() {
    let rig = Rig::new().await;
    for (incarnation, above, name, expected) in [
        (0, "0", "outages.csv", "0.1"),
        (0, "0", "outages.csv", "0.2"),
        (0, "0", "outages@1.csv", "1"),
        (0, "7.3", "outages.csv", "7.4"),
        (2, "0", "outages.csv", "7.2000000001"),
        (1, "0", "outages.csv", "7.2000000002"),
        (2, "0", "outages@8.csv", "8"),
    ] {
        let above = above.parse().unwrap();
        *rig.role.numbering.lock().unwrap() = Ok(Numbering { incarnation, above });
        assert_eq!(rig.send(name, "x").await, Answer::Accepted);
        let highest = rig.kept.holdings().highest("outages.csv");
        assert_eq!(highest, expected.parse::<Revision>().ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_relayed_plain_file_replaces_only_what_stood_when_it_was_numbered() {
    for (later, incarnation) in [
        (Some("outages.csv"), 1),
        (Some("outages@4.csv"), 1),
        (None, 2),
    ] {
        let (rig, above) = (Rig::new().await, Revision::FIRST);
        let run_as = |incarnation| {
            *rig.role.numbering.lock().unwrap() = Ok(Numbering { incarnation, above });
        };
        let (names, late) = (["outages.csv".into()], files(&[("outages.csv", "late")]));
        run_as(1);
        let numbers = rig.inlet.number(&names).await.unwrap();
        run_as(incarnation);
        if let Some(name) = later {
            assert_eq!(rig.send(name, "later").await, Answer::Accepted);
        }
        let before = held(&rig.kept);
        let answers = rig.inlet.send_as(late.clone(), &numbers).await;
        assert!(matches!(answers[..], [Answer::Elsewhere(_)]));
        assert_eq!(held(&rig.kept), before);

        let numbers = rig.inlet.number(&names).await.unwrap();
        assert_eq!(rig.inlet.send_as(late, &numbers).await, [Answer::Accepted]);
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_are_refused_together_change_nothing() {
    let rig = Rig::new().await;
    *rig.role.numbering.lock().unwrap() = Err(Answer::Elsewhere("there".into()));
    rig.send("outages@1.csv", "a").await;
    for (other, code) in [
        (("outages@2.csv", "bad"), 422),
        (("outages@2.csv", ""), 422),
        (("meter@01.csv", "b"), 422),
        (("outages@1.csv", "b"), 409),
        (("outages.csv", "b"), 421),
    ] {
        let answers = rig.inlet.send(files(&[("meter@1.csv", "a"), other])).await;
        assert_eq!(Vec::from_iter(answers.iter().map(Answer::code)), [code; 2]);
        assert_eq!(held(&rig.kept).len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_plain_file_whose_sender_has_hung_up_is_not_numbered() {
    let rig = Rig::new().await;
    let sent = tokio::time::timeout(Duration::from_millis(1), rig.send("meter.csv", "a"));
    assert!(sent.await.is_err());
    wait(1.0).await;
    assert_eq!(held(&rig.kept).len(), 1);
    assert_eq!(*rig.role.salvaged.lock().unwrap(), ["meter.csv"]);
}

#[tokio::test(start_paused = true)]
async fn a_request_is_served_or_withdrawn_but_never_both() {
    let rig = Rig::new().await;
    let sent = files(&[("meter.csv", "a"), ("outages@4.csv", "b")]);
    assert!(
        Request::leave(&*rig.disk, &sent)
            .unwrap()
            .withdraw()
            .unwrap()
    );
    wait(1.0).await;
    assert_eq!(held(&rig.kept).len(), 1);
    let request = Request::leave(&*rig.disk, &sent).unwrap();
    wait(1.0).await;
    assert!(!request.withdraw().unwrap());
    let answers = ["meter@0.1.csv", "outages@4.csv"].map(|it| (it.into(), Answer::Accepted));
    assert_eq!(request.answers().unwrap().unwrap(), answers);
    assert_eq!(rig.entries(), [""; 0]);
}

#[tokio::test]
async fn the_api_keeps_only_whole_documents_of_a_lawful_size() {
    let folder = tempfile::tempdir().unwrap();
    let rig = Rig::on(Arc::new(RealDisk::open(folder.path()).unwrap())).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, inlet) = (listener.local_addr().unwrap(), rig.inlet.clone());
    tokio::spawn(async { api::serve(listener, "secret", inlet, axum::Router::new()).await });
    let ranged = |range| format!("secret\r\nContent-Range: bytes {range}");
    for (token, name, length, code, text) in [
        ("guess", "meter@1.csv", 4, 401, "Authorization"),
        ("secret", "meter@1.csv", 1 << 30, 422, "past the limit"),
        ("secret", "meter@1.csv", 9, 422, "cut short"),
        ("secret", "meter@x.csv", 4, 422, "not a revision"),
        (&ranged("0-3/9"), "meter@1.csv", 4, 400, "whole file"),
        (&ranged("5-8/9"), "meter@1.csv", 4, 400, "whole file"),
        (&ranged("0-3/*"), "meter@1.csv", 4, 400, "whole file"),
        ("secret", "meter@2.csv", 4, 200, "accepted"),
        (&ranged("0-3/4"), "meter@2.csv", 4, 200, "accepted"),
        ("secret", "meter%402.csv", 3, 409, "other bytes"),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let head = format!("PUT /inputs/{name} HTTP/1.0\r\nAuthorization: Bearer {token}");
        let body = &"rows"[..length.min(4)];
        let request = format!("{head}\r\nContent-Length: {length}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).await.unwrap();
        if length == 9 {
            stream.shutdown().await.unwrap();
        }
        let mut response = String::new();
        _ = stream.read_to_string(&mut response).await;
        let is_expected = response.contains(&format!(" {code} ")) && response.contains(text);
        assert!(is_expected, "{name}: {response}");
    }
    assert_eq!(held(&rig.kept), ["meter@2.csv=rows"]);
}

#[tokio::test(start_paused = true)]
async fn a_successors_plain_files_are_above_its_predecessors_after_a_restore() {
    let next = |kept: &flexgate_documents::Kept, incarnation| {
        let above = Revision::FIRST;
        Numbering { incarnation, above }.next(&kept.holdings(), "outages.csv")
    };
    for incarnation in 1..10 {
        let [old, new] = crate::exchange::pair().await;
        let before = crate::rig::document("outages@0.7000000001.csv", "x");
        old.keep(vec![before]).await.unwrap();
        old.outrun(incarnation).await.unwrap();
        crate::exchange::tell(&old, &new, false).await;
        new.outrun(incarnation + 1).await.unwrap();
        let [old, new] = [next(&old, incarnation), next(&new, incarnation + 1)];
        assert!(old.amendment + 1000 < new.amendment, "{old} {new}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_document_that_the_disk_refuses_is_shown_to_the_role_and_saved_later() {
    let disk = Arc::new(disk::SimulatedDisk::new(1));
    let rig = Rig::on(disk.clone()).await;
    disk.set_capacity(Some(0));
    for text in ["a", "b"] {
        assert_eq!(rig.send("outages.csv", text).await.code(), 503);
    }
    wait(2.0).await;
    let troubles = rig.inlet.troubles().borrow().clone();
    assert!(troubles.unsaved.len() == 2 && troubles.unsaved_cause.is_some());
    disk.set_capacity(None);
    wait(2.0).await;
    assert_eq!(held(&rig.kept), ["outages@0.1.csv=a", "outages@0.2.csv=b"]);
    assert_eq!(*rig.inlet.troubles().borrow(), Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_cannot_be_read_is_answered() {
    let rig = Rig::new().await;
    let request = Request::leave(&*rig.disk, &files(&[("meter.csv", "a")])).unwrap();
    rig.write(&rig.entries()[0], "damaged");
    wait(1.0).await;
    assert_eq!(request.answers().unwrap().unwrap()[0].1.code(), 503);
}
