//! A copy that starts on an old disk, or on a clone of the other's.

use super::plant::Plant;
use super::wire::{Wire, copy_journal};
use super::*;

const TOKEN: u64 = 7;
const SECOND: Duration = Duration::from_secs(1);

/// It runs a live period as incarnation 1.
async fn active() -> (Plant, Arc<Wire>) {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.load.insert(0, 2.5);
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant.go_to(0, 5.0);
    plant.wait(SECOND);
    assert_eq!(named(&plant), Some(1));
    let link = Wire::from(&mut plant.rig, Duration::ZERO);
    (plant, link)
}

fn named(plant: &Plant) -> Option<u64> {
    outputs::read_writer(&plant.rig.station.outputs)
}

/// A second machine that has all of its record so far, and has yet to reach the registry.
fn standby_of(plant: &Plant) -> (Rig, Arc<Wire>) {
    let mut standby = Rig::new();
    let link = Wire::from(&mut standby, Duration::ZERO);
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
async fn an_image_of_a_whole_disk_neither_resumes_nor_uses_its_token() {
    let (mut plant, _) = active().await;
    for (boots, incarnation) in [(0, Some(1)), (0, Some(1)), (1, None)] {
        plant.rig.machine.boots = boots;
        plant.start();
        plant.wait(SECOND);
        plant.wait(PATIENCE);
        assert_eq!(named(&plant), incarnation);
    }
    assert_eq!(confer(&plant.rig, 1).await, None);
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
    link.lead_to(Some(&standby));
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
    link.lead_to(Some(&standby));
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
    link.lead_to(Some(&plant.rig));
    assert_eq!(confer(&standby, 1).await, Some(vec![]));
    link.lead_to(None);
    assert_eq!(confer(&standby, 1).await, Some(vec![]));
}

#[tokio::test]
async fn a_reading_ends_the_doubt_that_a_process_with_a_fast_clock_has_left() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    plant.mwh = [0.15; 2];
    plant.wait(SECOND);
    plant.read();
    plant.load.insert(0, 2.5);
    plant.forecast(-1);
    plant.pass_fallback(1.5).await;
    plant.wait(SECOND);
    assert!(plant.is_scheduled(0));
    *lock(&plant.rig.machine.paused) = plant.now().as_duration().unsigned_abs() - 10 * SECOND;
    plant.set_clock_ahead(200.0);
    plant.start();
    plant.wait(SECOND);
    plant.wait(PATIENCE);
    plant.wait(SECOND);
    plant.set_clock_ahead(0.0);
    plant.restart();
    plant.rig.compare_clocks();
    plant.wait(10 * SECOND);
    plant.read();
    plant.wait(SECOND);
    assert!(plant.is_scheduled(0));
}

#[tokio::test]
async fn a_journal_that_is_put_back_in_place_does_not_resume() {
    let (mut plant, _) = active().await;
    plant.start();
    plant.wait(SECOND);
    let journal = plant.rig.station.config.state.join("journal");
    let journal = fs::File::open(journal).unwrap();
    journal.set_modified(SystemTime::now() - SECOND).unwrap();
    plant.start();
    plant.wait(SECOND);
    plant.wait(PATIENCE);
    assert_eq!((named(&plant), plant.orders(0).len()), (None, 0));
}
