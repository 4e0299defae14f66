//! A copy that starts on an old disk, or on a clone of the other's.

use bytes::Bytes;
use futures::future::BoxFuture;

use super::plant::Plant;
use super::*;

const TOKEN: u64 = 7;
const SECOND: Duration = Duration::from_secs(1);

/// To the station in it. With none, the link is down.
#[derive(Default)]
struct Link(Mutex<Option<Arc<Station>>>);

impl protocol::Transport for Link {
    fn call<'a>(
        &'a self,
        _: &'a str,
        _: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, protocol::Error>> {
        match lock(&self.0).clone() {
            Some(station) => Box::pin(async move { Ok(station.answer(request).await) }),
            None => Box::pin(std::future::pending()),
        }
    }
}

/// For its next start.
fn link(rig: &mut Rig) -> Arc<Link> {
    let link = Arc::new(Link::default());
    rig.machine.other = Some(Remote {
        link: link.clone(),
        address: "b".into(),
    });
    link
}

/// It runs a live period as incarnation 1.
async fn active() -> (Plant, Arc<Link>) {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.load.insert(0, 2.5);
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant.go_to(0, 5.0);
    plant.wait(SECOND);
    assert_eq!(named(&plant), Some(1));
    let link = link(&mut plant.rig);
    (plant, link)
}

fn named(plant: &Plant) -> Option<u64> {
    outputs::read_writer(&plant.rig.station.outputs)
}

fn copy_journal(from: &Rig, to: &Rig) {
    // Files are stamped by a coarser clock.
    std::thread::sleep(Duration::from_millis(20));
    let [from, to] = [from, to].map(|it| &it.station.config.state);
    fs::copy(from.join("journal"), to.join("copy")).unwrap();
    fs::rename(to.join("copy"), to.join("journal")).unwrap();
}

/// A second machine that has all of its record so far, and has yet to reach the registry.
fn standby_of(plant: &Plant) -> (Rig, Arc<Link>) {
    let mut standby = Rig::new();
    let link = link(&mut standby);
    copy_journal(&plant.rig, &standby);
    standby.restart();
    (standby, link)
}

async fn confer(rig: &Rig, previous: u64) -> Option<Vec<u64>> {
    rig.station.confer(previous, vec![TOKEN]).await.ok()
}

#[tokio::test]
async fn a_clone_never_writes_under_its_originals_incarnation() {
    let (mut plant, _) = active().await;
    copy_journal(&plant.rig, &plant.rig);
    for _ in 0..3 {
        plant.start();
        plant.wait(SECOND);
        plant.wait(PATIENCE);
        assert_eq!((named(&plant), plant.orders(0).len()), (None, 0));
    }
    // Once the registry has let it in, the record is its own.
    plant.study();
    plant.wait(SECOND);
    plant.start();
    plant.wait(SECOND);
    plant.wait(PATIENCE);
    assert!(named(&plant).is_some() && plant.is_scheduled(0));
}

#[tokio::test]
async fn only_the_original_names_the_hold_that_a_failed_start_leaves() {
    for is_clone in [false, true] {
        let (plant, _) = active().await;
        if is_clone {
            copy_journal(&plant.rig, &plant.rig);
        }
        exit::stop_early(&plant.rig.station.config, "its port is taken");
        assert!(plant.orders(0).is_empty());
        assert_eq!(named(&plant).is_none(), is_clone);
    }
}

#[tokio::test]
async fn restored_files_give_way_to_a_standby_that_seems_no_newer() {
    let (mut plant, link) = active().await;
    let (standby, _) = standby_of(&plant);
    *lock(&link.0) = Some(standby.station.clone());
    confer(&standby, 1).await;
    plant.start();
    assert_eq!(confer(&plant.rig, 1).await, Some(vec![TOKEN]));

    copy_journal(&plant.rig, &plant.rig);
    plant.start();
    assert_eq!(confer(&plant.rig, 1).await, None);
    assert_eq!(standby.station.confer(1, vec![]).await, Ok(vec![TOKEN]));
}

#[tokio::test]
async fn a_disk_image_that_is_seconds_old_gives_way() {
    let (mut plant, link) = active().await;
    let journal = plant.rig.station.config.state.join("journal");
    let image = fs::read(&journal).unwrap();
    plant.wait(2 * SECOND);
    let (standby, _) = standby_of(&plant);
    *lock(&link.0) = Some(standby.station.clone());
    fs::write(journal, image).unwrap();
    plant.start();
    assert_eq!(confer(&plant.rig, 1).await, None);
}

#[tokio::test]
async fn only_the_last_writer_goes_ahead_of_a_silent_copy_at_once() {
    let (mut plant, _) = active().await;
    plant.start();
    assert_eq!(confer(&plant.rig, 1).await, Some(vec![TOKEN]));
    // It has missed an incarnation.
    plant.start();
    assert_eq!(confer(&plant.rig, 2).await, None);

    copy_journal(&plant.rig, &plant.rig);
    for _ in 0..2 {
        plant.start();
        assert_eq!(confer(&plant.rig, 1).await, None);
        plant.wait(SECOND);
    }
    // It doesn't wait for ever, but it displaces no copy that the registry hears.
    for _ in 0..30 {
        if let Some(tokens) = confer(&plant.rig, 1).await {
            return assert!(tokens.is_empty());
        }
    }
    panic!("it leaves the area to nobody");
}

#[tokio::test]
async fn a_standby_that_has_caught_up_does_not_wait_for_a_lost_copy() {
    let (mut plant, _) = active().await;
    let (standby, link) = standby_of(&plant);
    plant.start();
    plant.rig.station.take_over(1, TOKEN).await;
    *lock(&link.0) = Some(plant.rig.station.clone());
    assert_eq!(confer(&standby, 1).await, Some(vec![]));
    *lock(&link.0) = None;
    assert_eq!(confer(&standby, 1).await, Some(vec![]));
}
