//! Copies that began with different plain files, as 0.5.0's do if the standby's folder is left as it was.

use super::*;

const OUTAGES: &str = "outages.csv";

/// A copy that has begun with these too, as revision 0.
fn begun_with(files: &[(&str, &str)]) -> Rig {
    let rig = Rig::with_readings();
    for (file, text) in files {
        rig.put_as(&Name::new(*file, Revision::FIRST).to_string(), text);
    }
    rig
}

/// As 0.5.0 wrote it. `None` is a list that had been removed.
fn old_note(outages: Option<&str>) -> Vec<u8> {
    let digests = [Some(NETWORK), outages].map(|it| it.map(|it| Digest::of(it.as_bytes())));
    let tag = Digest::of(&postcard::to_stdvec(&(OUTAGES, digests)).unwrap());
    postcard::to_stdvec(&BTreeMap::from([(OUTAGES, (Timestamp::now(), tag))])).unwrap()
}

/// Both hear the `note`, which takes the place of any that they had made.
async fn upgraded(active: Rig, standby: Rig, note: &[u8]) -> Copies {
    let copies = Copies::new(active, standby).await;
    for rig in [&copies.active, &copies.standby] {
        (rig.station.post).send(state::Event::Noted(state::Note::decode(note)));
    }
    copies
}

#[tokio::test]
async fn the_noted_list_stands_whichever_copy_claims_first() {
    let list = |text: Option<&'static str>| Vec::from_iter(text.map(|it| (OUTAGES, it)));
    let check = async |noted, stale, is_stale_active: bool| {
        let mut rigs = [begun_with(&list(noted)), begun_with(&list(stale))];
        rigs.rotate_left(is_stale_active.into());
        let [active, standby] = rigs;
        let copies = upgraded(active, standby, &old_note(noted)).await;
        assert_eq!(copies.active.digest().is_err(), is_stale_active);
        copies.ship().await;
        for rig in [&copies.active, &copies.standby] {
            assert_eq!(outages(rig).as_deref(), noted);
        }
        assert_eq!(copies.active.digest().err(), None);
        copies.take_over().await;
        assert_eq!(copies.standby.digest().err(), None);
    };
    let cases = [
        (Some(FARM_IS_OUT), Some("id")),
        (Some(FARM_IS_OUT), None),
        (None, Some(FARM_IS_OUT)),
    ];
    let all = cases
        .iter()
        .flat_map(|it| [false, true].map(|first| check(it.0, it.1, first)));
    futures::future::join_all(all).await;
}

#[tokio::test]
async fn a_note_from_before_the_upgrade_binds_no_copy_that_has_met_a_later_one() {
    let [active, standby] = [(); 2].map(|()| begun_with(&[(OUTAGES, FARM_IS_OUT)]));
    let copies = Copies::new(active, standby).await;
    take_in(&copies.active.station);
    copies.active.station.hear_inputs(&old_note(Some("id")));
    assert_eq!(copies.active.digest().err(), None);
}

#[tokio::test]
async fn a_list_that_gives_way_is_kept_and_has_an_alarm_until_one_is_delivered() {
    let copies = Copies::new(Rig::with_readings(), begun_with(&[(OUTAGES, FARM_IS_OUT)])).await;
    let has_alarm = || {
        let alarms = copies.active.status().alarms();
        alarms
            .values()
            .any(|it| it.contains("began with another outages.csv"))
    };
    // A standby that never reached the registry would have another alarm.
    _ = copies.standby.station.confer(1, Vec::new()).await;
    copies.ship_until(|_| has_alarm()).await;
    assert_eq!(
        (outages(&copies.active), outages(&copies.standby)),
        (None, None)
    );
    let mut replaced = fs::read_dir(copies.standby.folder.path().join("kept/replaced")).unwrap();
    let text = fs::read_to_string(replaced.next().unwrap().unwrap().path());
    assert_eq!(text.unwrap(), FARM_IS_OUT);
    copies.active.put(OUTAGES, "id");
    copies.ship_until(|_| !has_alarm()).await;
}

#[tokio::test]
async fn a_switch_that_only_the_standby_had_under_the_last_release_is_passed_on() {
    let mut copies = Copies::in_step("id").await;
    let switch = inputs::Switch {
        tie: "k".into(),
        at: start(),
        feeder: "b".into(),
        is_receipt: false,
    };
    let (station, entries) = (
        &copies.standby.station,
        vec![record::Entry::OwnSwitches(vec![switch])],
    );
    let mut record = station.step(State::record);
    record.apply(entries[0].clone());
    lock(&station.journal)
        .save(&*station.around.disk, entries, &record)
        .unwrap();
    copies.restart_standby();
    let is_left = |rig: &Rig| !rig.station.step(State::own_switches).is_empty();
    assert!(is_left(&copies.standby));
    copies.ship_until(|it| !is_left(it)).await;
    assert_eq!(
        copies.active.station.step(State::queued_switches)[0].feeder,
        "b"
    );
}

#[tokio::test]
async fn a_note_that_cannot_be_read_is_met_by_no_first_files() {
    let copies = upgraded(Rig::with_readings(), Rig::new(), b"\xff\xff").await;
    assert!(
        copies
            .active
            .digest()
            .unwrap_err()
            .contains("which this copy lacks")
    );
}
