use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use disk::{RealDisk, SimulatedDisk};
use flexgate_documents::Holdings;

use crate::rig::{Rig, document, drop_in, held, wait};

#[tokio::test(start_paused = true)]
async fn every_marked_document_is_kept_and_answered_whenever_the_power_fails() {
    for calls in 0..70 {
        let disk = Arc::new(SimulatedDisk::new(calls.into()));
        for number in 1..=3 {
            drop_in(&*disk, &format!("meter@{number}.csv"), &number.to_string());
        }
        disk.fail_after(calls);
        let first = Rig::on(disk.clone()).await;
        wait(1.0).await;
        drop(first);
        let rig = Rig::on(Arc::new(disk.after_power_cut())).await;
        wait(12.0).await;
        let all = ["meter@1.csv=1", "meter@2.csv=2", "meter@3.csv=3"];
        assert_eq!(held(&rig.kept), all, "{calls}");
        let acks = ["meter@1.csv.ack", "meter@2.csv.ack", "meter@3.csv.ack"];
        assert_eq!(rig.entries(), acks, "{calls}");
        for number in 1..=3 {
            assert_eq!(rig.ack(&format!("meter@{number}.csv")), "200 accepted\n");
        }
        assert_eq!(rig.strays(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_202_becomes_the_final_answer_after_a_restart_too() {
    for restarts in [false, true] {
        let mut rig = Rig::new().await;
        rig.role.is_cut_off.store(true, Relaxed);
        rig.drop_in("meter@1.csv", "a");
        wait(3.0).await;
        assert_eq!(rig.ack("meter@1.csv"), "202 later\n");
        assert_eq!(rig.entries(), ["meter@1.csv.ack"]);
        match restarts {
            true => rig = Rig::on(rig.disk.clone()).await,
            false => rig.role.is_cut_off.store(false, Relaxed),
        }
        wait(3.0).await;
        assert_eq!(rig.ack("meter@1.csv"), "200 accepted\n");
    }
}

#[tokio::test(start_paused = true)]
async fn other_bytes_under_a_revision_get_409_and_an_alarm_until_the_next() {
    let rig = Rig::new().await;
    for (name, text, code, alarms) in [
        ("outages@1.csv", "a", "200", 0),
        ("outages@1.csv", "a", "200", 0),
        ("outages@01.csv", "b", "409", 1),
        ("outages@1-1.csv", "b", "200", 0),
    ] {
        rig.drop_in(name, text);
        wait(1.0).await;
        assert!(rig.ack(name).starts_with(code), "{name}");
        assert_eq!(rig.inlet.troubles().borrow().alarms.len(), alarms);
    }
    assert_eq!(
        held(&rig.kept)[1..],
        ["outages@1.csv=a", "outages@1-1.csv=b"]
    );
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_refused_once_it_has_stood_for_10_s_with_no_marker() {
    let rig = Rig::new().await;
    for length in 1..5 {
        rig.write("outages@5.csv", &"x".repeat(length));
        wait(8.0).await;
        assert_eq!(rig.strays(), [""; 0]);
    }
    wait(3.0).await;
    assert!(rig.strays()[0].contains("make an empty outages@5.csv.ready"));
    assert_eq!(held(&rig.kept).len(), 1);
    rig.drop_in("outages@6.csv", "whole");
    wait(1.0).await;
    assert_eq!(rig.strays(), [""; 0]);
    assert!(rig.inlet.troubles().borrow().strays[0].is_passed);
}

#[tokio::test(start_paused = true)]
async fn what_was_meant_as_an_input_is_refused_until_it_goes() {
    for (name, text, is_marked, cause) in [
        ("outages.csv", "b1", false, "flexgate deliver"),
        ("outages.csv", "b1", true, "flexgate deliver"),
        ("Outage.csv.txt", "b1", false, "meant as outages.csv"),
        ("outages@new.csv", "b1", true, "not a revision"),
        ("outages@2.csv", "", true, "it is empty"),
        (
            "area@2.toml",
            &"x".repeat((1 << 20) + 1),
            true,
            "past the limit",
        ),
    ] {
        let rig = Rig::new().await;
        rig.write("notes.txt", "mine");
        rig.write("outages@2.csv.part", "a draft");
        match is_marked {
            true => rig.drop_in(name, text),
            false => rig.write(name, text),
        }
        wait(15.0).await;
        let strays = rig.strays();
        assert!(strays.len() == 1 && strays[0].contains(cause), "{strays:?}");
        assert_eq!(rig.ack(name).starts_with("422"), is_marked);
        assert_eq!(held(&rig.kept), ["outages@0.csv=first"]);
        rig.disk.remove(name).unwrap();
        wait(1.0).await;
        assert_eq!(rig.strays(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_plain_file_is_harmless_only_if_it_repeats_the_highest() {
    let rig = Rig::new().await;
    for is_replaced in [false, true] {
        rig.write("outages.csv", "first");
        wait(12.0).await;
        assert_eq!(rig.strays().len(), usize::from(is_replaced));
        assert_eq!(rig.disk.exists("outages.csv").unwrap(), is_replaced);
        rig.send("outages@1.csv", "second").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_in_another_folder_is_refused_if_it_changes() {
    let rig = Rig::on(Arc::new(SimulatedDisk::new(1))).await;
    rig.write("models/net.m", "one");
    let first = vec![document("models/net@0.m", "one")];
    rig.kept.begin(first).await.unwrap();
    rig.write("models/net.m", "other");
    wait(4.0).await;
    assert_eq!(rig.strays().len(), 1);
    rig.send("models/net.m", "other").await;
    wait(15.0).await;
    assert!(rig.strays().is_empty() && rig.disk.exists("models/net.m").unwrap());
}

#[tokio::test(start_paused = true)]
async fn old_answers_go_and_the_newest_stay() {
    let rig = Rig::new().await;
    rig.write("mine.ack", "x");
    (1..=40).for_each(|it| rig.drop_in(&format!("meter@{it}.csv"), "x"));
    rig.drop_in("outages@1.csv", "x");
    wait(590.0).await;
    assert_eq!(rig.entries().len(), 42);
    wait(20.0).await;
    assert_eq!(rig.entries().len(), 18);
    assert!(rig.ack("meter@24.csv").is_empty() && !rig.ack("meter@25.csv").is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_hangs_or_is_full_is_a_fault_and_loses_nothing() {
    for is_full in [false, true] {
        let disk = Arc::new(SimulatedDisk::new(1));
        let rig = Rig::on(disk.clone()).await;
        disk.set_hung(!is_full);
        rig.drop_in("meter@1.csv", "a");
        disk.set_capacity(is_full.then_some(1));
        wait(11.0).await;
        assert!(rig.inlet.troubles().borrow().fault.is_some());
        assert_eq!(rig.send("meter@2.csv", "b").await.code(), 503);
        disk.set_hung(false);
        disk.set_capacity(None);
        wait(3.0).await;
        assert_eq!(rig.inlet.troubles().borrow().fault, None);
        assert_eq!(rig.ack("meter@1.csv"), "200 accepted\n");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_folder_is_read_and_gets_back_what_it_lacks() {
    let root = tempfile::tempdir().unwrap();
    let [live, gone, old] = ["live", "gone", "old"].map(|it| root.path().join(it));
    let rig = Rig::on(Arc::new(RealDisk::open(&live).unwrap())).await;
    rig.send("outages@2.csv", "new").await;
    fs::rename(&live, gone).unwrap();
    wait(5.0).await;
    assert!(rig.inlet.troubles().borrow().fault.is_some() && !live.exists());
    drop_in(&RealDisk::open(&old).unwrap(), "meter@1.csv", "a");
    fs::rename(old, &live).unwrap();
    wait(5.0).await;
    let holdings = Holdings::read(&*rig.disk).unwrap();
    assert_eq!(
        holdings.inventory().held.values().filter(|it| **it).count(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn only_a_document_that_waited_through_a_stop_is_as_old_as_its_marker() {
    let root = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(root.path()).unwrap());
    let earlier = SystemTime::now() - Duration::from_hours(3);
    let leave = |name: &str| {
        fs::write(root.path().join(name), "a").unwrap();
        let draft = root.path().join(".marker");
        fs::File::create(&draft)
            .unwrap()
            .set_modified(earlier)
            .unwrap();
        fs::rename(draft, root.path().join(format!("{name}.ready"))).unwrap();
    };
    leave("meter@1.csv");
    let rig = Rig::on(disk).await;
    rig.inlet.look().await;
    leave("meter@2.csv");
    rig.inlet.look().await;
    let holdings = rig.kept.holdings();
    let is_old = holdings.documents().map(|it| it.arrived <= earlier);
    assert_eq!(Vec::from_iter(is_old), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_document_that_cannot_be_read_is_refused_until_it_can() {
    let disk = Arc::new(SimulatedDisk::new(1));
    drop_in(&*disk, "outages@1.csv", "b1");
    disk.spoil("outages@1.csv", 0..1);
    let rig = Rig::on(disk.clone()).await;
    wait(1.0).await;
    assert!(rig.strays()[0].contains("can't be read"));
    assert!(rig.ack("outages@1.csv").starts_with("503"));
    disk.spoil("outages@1.csv", 0..0);
    wait(1.0).await;
    assert!(rig.strays().is_empty() && rig.ack("outages@1.csv").starts_with("200"));
}

#[tokio::test(start_paused = true)]
async fn a_422_becomes_200_if_the_document_fits_later() {
    for restarts in [false, true] {
        let mut rig = Rig::new().await;
        rig.drop_in("outages@1.csv", "bad");
        wait(3.0).await;
        if restarts {
            rig = Rig::on(rig.disk.clone()).await;
            wait(3.0).await;
        }
        assert_eq!(rig.ack("outages@1.csv"), "422 bad\n");
        let id = document("outages@1.csv", "bad").id;
        rig.kept.accept(vec![id]).await.unwrap();
        wait(3.0).await;
        assert_eq!(rig.ack("outages@1.csv"), "200 accepted\n");
    }
}

#[tokio::test(start_paused = true)]
async fn a_marker_with_no_document_is_refused_and_vouches_for_no_later_upload() {
    let rig = Rig::new().await;
    rig.write("outages@1.csv.ready", "");
    wait(11.0).await;
    assert!(rig.strays()[0].contains("has a marker, but is missing"));
    rig.write("outages@1.csv", "the first half");
    wait(1.0).await;
    assert_eq!(held(&rig.kept).len(), 1);
    assert!(rig.strays()[0].contains("has no marker"));
    rig.drop_in("outages@1.csv", "whole");
    wait(1.0).await;
    assert_eq!(held(&rig.kept)[1], "outages@1.csv=whole");
    assert!(rig.strays().is_empty() && rig.ack("outages@1.csv").starts_with("200"));
}

#[tokio::test(start_paused = true)]
async fn a_list_is_answered_before_a_backlog_and_each_reading_once_in_order() {
    let rig = Rig::new().await;
    (1..=600).for_each(|it| rig.drop_in(&format!("meter@{it}.csv"), "x"));
    rig.drop_in("outages@1.csv", "x");
    wait(60.0).await;
    let asked = rig.role.asked.lock().unwrap().clone();
    assert_eq!(asked[0].name.file, "outages.csv");
    assert!(
        asked[1..]
            .iter()
            .map(|it| it.name.revision.number)
            .eq(1..=600)
    );
}

#[tokio::test]
async fn a_retry_that_is_under_way_is_not_taken_under_the_first_trys_marker() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    drop_in(&*disk, "outages@1.csv", "whole");
    let changed = |name| disk::Disk::changed(&*disk, name).unwrap();
    while changed("outages@1.csv") <= changed("outages@1.csv.ready") {
        fs::write(path("outages@1.csv"), "who").unwrap();
    }
    let rig = Rig::on(disk.clone()).await;
    rig.inlet.look().await;
    assert_eq!(held(&rig.kept), [""; 0]);
    // As `put -p` does, it keeps the date of the sender's own marker.
    fs::write(path("outages@1.csv"), "whole").unwrap();
    let marker = fs::File::create(path("outages@1.csv.ready")).unwrap();
    marker.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    rig.inlet.look().await;
    assert_eq!(held(&rig.kept), ["outages@1.csv=whole"]);
}

#[tokio::test]
async fn a_first_file_that_is_a_link_stays_and_is_refused_once_it_changes() {
    let folder = tempfile::tempdir().unwrap();
    let list = folder.path().join(".elsewhere");
    fs::write(&list, "first").unwrap();
    std::os::unix::fs::symlink(&list, folder.path().join("outages.csv")).unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let first = vec![document("outages@0.csv", "first")];
    Rig::on(disk.clone()).await.kept.begin(first).await.unwrap();
    for (text, strays) in [("first", 0), ("edited", 1)] {
        fs::write(&list, text).unwrap();
        let rig = Rig::on(disk.clone()).await;
        rig.inlet.look().await;
        assert_eq!(rig.strays().len(), strays);
    }
}

#[tokio::test(start_paused = true)]
async fn other_bytes_that_waited_beside_a_200_are_refused_until_a_later_document_comes() {
    let folder = tempfile::tempdir().unwrap();
    let start = || Rig::on(Arc::new(RealDisk::open(folder.path()).unwrap()));
    let mut rig = start().await;
    rig.kept.begin(Vec::new()).await.unwrap();
    for name in ["outages@1.csv", "outages@2.csv", "meter@1.csv"] {
        rig.drop_in(name, "a");
        while rig.ack(name) != "200 accepted\n" {
            wait(1.0).await;
        }
    }
    let disk = rig.disk.clone();
    drop(rig);
    let later = SystemTime::now() + Duration::from_millis(1);
    for (name, text) in [
        ("outages@1.csv", "b"),
        ("outages@2.csv", "a"),
        ("meter@1.csv", "b"),
    ] {
        crate::rig::write(&*disk, name, text);
        // The kernel's dates lag the clock.
        let file = fs::File::open(folder.path().join(name));
        file.unwrap().set_modified(later).unwrap();
        crate::rig::write(&*disk, &format!("{name}.ready"), "");
    }
    for _ in 0..2 {
        rig = start().await;
        rig.inlet.look().await;
        rig.inlet.look().await;
        assert!(matches!(&rig.strays()[..], [it] if it.starts_with("outages@1.csv: that rev")));
        assert!(rig.ack("outages@1.csv").starts_with("409"));
        drop(rig);
    }
    rig = start().await;
    let mut next = document("outages@1-1.csv", "b");
    next.arrived = later + Duration::from_secs(1);
    let id = next.id.clone();
    rig.kept.keep(vec![next]).await.unwrap();
    rig.kept.accept(vec![id]).await.unwrap();
    rig.inlet.look().await;
    assert!(matches!(&rig.inlet.troubles().borrow().strays[..], [it] if it.is_passed));
}
