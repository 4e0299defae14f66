//! Numbered documents at two copies: what stands, what a sender is told, and when a successor holds.

use super::*;

const OUTAGES: &str = "outages.csv";

/// Copies a folder as `scp -r` does, with new dates.
fn copy_folder(from: &std::path::Path, to: &std::path::Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        match from.is_dir() {
            true => copy_folder(&from, &to),
            false => drop(fs::copy(from, to).unwrap()),
        }
    }
}

fn back_up(rig: &Rig) -> TempDir {
    let backup = TempDir::new().unwrap();
    copy_folder(rig.folder.path(), backup.path());
    backup
}

fn put_back(backup: &TempDir, rig: &Rig) {
    fs::remove_dir_all(rig.folder.path()).unwrap();
    copy_folder(backup.path(), rig.folder.path());
}

#[tokio::test]
async fn a_document_reaches_the_other_copy_from_either_and_over_a_restart() {
    let mut copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    // The second repeats the bytes of an earlier one, and the last empties the list.
    for (to_standby, text) in [
        (true, FARM_IS_OUT),
        (false, "id"),
        (true, FARM_IS_OUT),
        (true, "id"),
    ] {
        let rig = [&copies.active, &copies.standby][usize::from(to_standby)];
        copies.put(rig, OUTAGES, text);
        copies.restart_standby();
        copies.ship().await;
        for rig in [&copies.active, &copies.standby] {
            assert_eq!(outages(rig).unwrap(), text);
        }
    }
    copies.take_over().await;
    assert_eq!(
        copies.standby.digest().unwrap(),
        copies.active.digest().unwrap()
    );
}

#[tokio::test]
async fn a_late_retry_at_either_copy_undoes_nothing() {
    let copies = Copies::in_step("id").await;
    copies.active.put_as("outages@9.csv", FARM_IS_OUT);
    copies.standby.put_as("outages@5.csv", "id");
    copies.active.put_as("outages@1.csv", "id");
    copies.ship().await;
    copies.take_over().await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
    assert_eq!(
        copies.standby.digest().unwrap(),
        copies.active.digest().unwrap()
    );
}

/// `restored-standby-drops-old-dated-list`
#[tokio::test]
async fn a_former_list_with_its_old_date_counts_though_it_reaches_only_a_standby_just_restored() {
    let mut copies = Copies::in_step(FARM_IS_OUT).await;
    let made = SystemTime::now() - Duration::from_hours(1);
    copies.active.put(OUTAGES, "id");
    copies.ship().await;
    put_back(&back_up(&copies.standby), &copies.standby);
    let path = copies.standby.folder.path().join("outages@3.csv");
    fs::write(&path, FARM_IS_OUT).unwrap();
    fs::File::open(&path).unwrap().set_modified(made).unwrap();
    fs::write(path.with_extension("csv.ready"), "").unwrap();
    copies.restart_standby();
    copies.ship().await;
    assert_eq!(outages(&copies.active).unwrap(), FARM_IS_OUT);
    copies.take_over().await;
    assert_eq!(
        copies.standby.digest().unwrap(),
        copies.active.digest().unwrap()
    );
}

/// `slow-restore-holds-successor`
#[tokio::test]
async fn a_restore_that_gives_its_list_the_latest_date_undoes_nothing_and_holds_no_successor() {
    let mut copies = Copies::in_step("id").await;
    let backup = back_up(&copies.standby);
    copies.active.put(OUTAGES, FARM_IS_OUT);
    copies.ship().await;
    put_back(&backup, &copies.standby);
    for entry in fs::read_dir(copies.standby.folder.path().join("kept")).unwrap() {
        let path = entry.unwrap().path();
        let stall = Duration::from_secs(path.to_str().unwrap().ends_with(OUTAGES).into()) * 20;
        let file = fs::File::open(path).unwrap();
        file.set_modified(SystemTime::now() + stall).unwrap();
    }
    copies.restart_standby();
    assert_eq!(outages(&copies.standby).unwrap(), "id");
    copies.ship().await;
    copies.take_over().await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
    assert_eq!(
        copies.standby.digest().unwrap(),
        copies.active.digest().unwrap()
    );
}

#[tokio::test]
async fn what_the_active_copy_refused_stays_refused_until_a_higher_one_comes() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    copies.active.put(OUTAGES, "id\nmisspelt");
    copies.ship().await;
    copies.take_over().await;
    let mut standby = copies.standby;
    for _ in 0..2 {
        assert!(standby.digest().unwrap_err().contains("misspelt"));
        standby.guard();
        standby.restart();
    }
    standby.study(&setting(0));
    standby.put(OUTAGES, "id");
    assert_eq!(standby.digest().err(), None);
}

#[tokio::test]
async fn two_contents_under_one_revision_count_as_invalid_at_both_copies() {
    let copies = Copies::in_step("id").await;
    copies.active.put_as("outages@2.csv", FARM_IS_OUT);
    copies.standby.put_as("outages@2.csv", "id\nshed");
    copies.ship().await;
    copies.take_over().await;
    for rig in [&copies.active, &copies.standby] {
        assert!(rig.digest().unwrap_err().contains("two different contents"));
        rig.put_as("outages@3.csv", "id");
        assert_eq!(rig.digest().err(), None);
    }
}

#[tokio::test]
async fn the_start_of_an_accepted_list_disputes_it_only_if_that_came_much_later() {
    for (later_s, is_disputed) in [(0, false), (600, true)] {
        let copies = Copies::in_step("id").await;
        copies.active.put_as("outages@2.csv", FARM_IS_OUT);
        let whole = copies.active.station.kept.holdings();
        let came = whole.of(OUTAGES).next_back().unwrap().arrived + Duration::from_secs(later_s);
        copies
            .active
            .keep("outages@2.csv".parse().unwrap(), "id", came);
        copies.active.station.judge();
        assert_eq!(
            copies.active.in_force().refused.contains_key(OUTAGES),
            is_disputed
        );
        assert_eq!(copies.active.read(OUTAGES), FARM_IS_OUT);
    }
}

#[tokio::test]
async fn a_claimant_that_lacks_a_noted_list_holds_until_that_or_a_higher_one_comes() {
    for (name, text, is_enough) in [
        ("outages@5.csv", FARM_IS_OUT, true),
        ("outages@6.csv", "id", true),
        ("outages@4.csv", "id", false),
        ("outages@5.csv", "id", false),
    ] {
        let copies = Copies::in_step("id").await;
        copies.active.put_as("outages@5.csv", FARM_IS_OUT);
        copies.take_over().await;
        let standby = &copies.standby;
        assert!(
            standby
                .digest()
                .unwrap_err()
                .contains("outages@5.csv, which this copy lacks")
        );
        let alarms = Vec::from_iter(standby.status().alarms().into_keys());
        assert_eq!(alarms, [OUTAGES, "outputs"]);
        standby.put_as(name, text);
        assert_eq!(standby.digest().is_ok(), is_enough, "{name}");
        let note = standby.station.step(State::to_note).unwrap();
        assert!(note.highest(OUTAGES) >= Some(Revision::numbered(5)));
    }
}

#[tokio::test]
async fn two_copies_that_both_lack_a_noted_list_go_on_knowing_it() {
    let lost = Copies::in_step("id").await.active;
    lost.put_as("outages@5.csv", FARM_IS_OUT);
    let copies = Copies::in_step("id").await;
    let note = lost.station.step(State::to_note).unwrap().encode();
    copies.active.station.hear_inputs(&note);
    copies.active.put(OUTAGES, "id\n");
    copies.ship().await;
    copies.take_over().await;
    assert!(copies.standby.digest().is_err());
    assert!(copies.standby.status().alarms().contains_key(OUTAGES));
}

#[tokio::test]
async fn a_claimant_that_lacks_a_dropped_row_holds_only_in_that_period() {
    let copies = Copies::in_step("id").await;
    let newer = forecast([0.5; 20]);
    copies.active.put("profiles.csv", &newer);
    copies.take_over().await;
    let standby = &copies.standby;
    assert!(standby.study(&setting(1)).study.is_err());
    let rolled = newer.replace(&format!("{},0.5\n", start()), "");
    copies.put(standby, "profiles.csv", &rolled);
    let follow = || (standby.station).step(|it| it.case_to_follow(&setting(0), None).err());
    let studied = standby.station.step(|it| it.study(&setting(1), None).err());
    assert_eq!(studied, None);
    assert!(follow().is_some());
    standby.study(&setting(0));
    standby.put_as("profiles@1.csv", &newer);
    assert_eq!(follow(), None);
}

/// The registry takes every note, or none.
async fn answer(copies: &Copies, rig: &Rig, name: &str, text: &str, is_noted: bool) -> Answer {
    let station = &copies.active.station;
    let registry = async {
        let mut noted = Vec::new();
        loop {
            noted = station.next_inputs(&noted).await;
            station.inputs_noted();
        }
    };
    let send = rig
        .station
        .inlet()
        .send(vec![(name.into(), text.as_bytes().into())]);
    tokio::select! {
        mut answers = copies.run(send) => answers.remove(0),
        never = registry, if is_noted => never,
    }
}

#[tokio::test]
async fn a_document_gets_200_at_either_copy_only_once_both_have_it_and_it_is_noted() {
    let copies = Copies::in_step("id").await;
    let (active, standby) = (&copies.active, &copies.standby);
    let code =
        async |rig, name, text, is_noted| answer(&copies, rig, name, text, is_noted).await.code();
    assert_eq!(code(standby, "outages@2.csv", FARM_IS_OUT, true).await, 200);
    assert_eq!(outages(active).unwrap(), FARM_IS_OUT);
    assert_eq!(
        code(standby, "outages@3.csv", "id\nmisspelt", true).await,
        422
    );
    assert_eq!(code(active, "outages.csv", "id", true).await, 200);
    assert_eq!(outages(standby).unwrap(), "id");
    // A retry needs a fresh note too, and readings need none.
    assert_eq!(code(active, "outages@2.csv", FARM_IS_OUT, false).await, 202);
    assert_eq!(code(active, "outages@2.csv", FARM_IS_OUT, true).await, 200);
    assert_eq!(code(active, "charge@2.csv", CHARGE, false).await, 200);

    copies.wires[0].lead_to(None);
    assert_eq!(code(active, "outages@4.csv", FARM_IS_OUT, true).await, 202);
    assert_eq!(outages(active).unwrap(), FARM_IS_OUT);
    let refusal = answer(&copies, standby, OUTAGES, "id", true).await;
    assert!(
        matches!(&refusal, Answer::Elsewhere(it) if it.contains("reaches at b")),
        "{refusal}"
    );
}

#[tokio::test]
async fn a_handover_neither_notes_a_document_ahead_of_the_standby_nor_passes_over_one_that_was() {
    let copies = Copies::in_step("id").await;
    let station = &copies.active.station;
    let pair = station.pair.as_ref().unwrap();
    let lack = || pair.lack_of_noted(&station.kept.holdings());
    copies.active.put(OUTAGES, FARM_IS_OUT);
    let noted = station.next_inputs(&[]).await;
    assert_eq!(lack().unwrap(), "the copy at b lacks outages@2.csv");
    copies.ship().await;
    assert_eq!(lack(), None);

    copies.active.put(OUTAGES, "id");
    let began = tokio::time::Instant::now();
    pair.expect_handover(false);
    station.next_inputs(&noted).await;
    assert!(began.elapsed() >= state::TICK);
}

/// `old-409-blocks-handover`
#[tokio::test]
async fn a_409_leaves_a_standby_fit_and_its_alarm_ends_with_the_next_document_at_either_copy() {
    let copies = Copies::in_step("id").await;
    let (standby, troubles) = (&copies.standby, copies.standby.station.inlet().troubles());
    let conflict = answer(&copies, standby, "outages@1.csv", FARM_IS_OUT, true).await;
    assert_eq!(conflict.code(), 409);
    let warn = async {
        let mut status = standby.station.status.subscribe();
        let is_raised = |it: &Status| it.warnings.contains_key(station::status::REVISIONS);
        drop(status.wait_for(is_raised).await);
    };
    tokio::select! {
        never = standby.station.keep_taking_in() => match never {},
        () = copies.run(warn) => {}
    }
    assert!(standby.status().trouble().is_some());
    assert_eq!(standby.status().own_trouble(), None);

    copies.active.put("charge.csv", CHARGE);
    copies.ship().await;
    assert!(troubles.borrow().alarms.contains_key(OUTAGES));
    copies.active.put(OUTAGES, FARM_IS_OUT);
    copies
        .ship_until(|_| troubles.borrow().alarms.is_empty())
        .await;
}

#[tokio::test]
async fn a_plain_name_is_numbered_above_a_noted_revision_that_the_copy_lacks() {
    let copies = Copies::in_step("id").await;
    copies.active.put_as("outages@5.csv", FARM_IS_OUT);
    copies.take_over().await;
    assert_eq!(copies.standby.send(OUTAGES, "id"), Ok(()));
    assert_eq!(copies.standby.digest().err(), None);
}

#[test]
fn only_a_copy_that_is_alone_numbers_a_plain_name_before_it_reaches_the_registry() {
    let mut rig = Rig::with_readings();
    assert_eq!(rig.send(OUTAGES, FARM_IS_OUT), Ok(()));
    assert_eq!(outages(&rig).unwrap(), FARM_IS_OUT);
    Wire::from(&mut rig, Duration::ZERO);
    rig.restart();
    assert!(rig.send(OUTAGES, "id").unwrap_err().starts_with("503"));
}

#[tokio::test]
async fn a_document_that_was_retired_without_being_accepted_gets_no_200() {
    let copies = Copies::in_step("id").await;
    let id = copies.put(&copies.active, "charge.csv", "time,id");
    copies.put(&copies.active, "charge.csv", CHARGE);
    copies.ship().await;
    assert!(copies.active.station.kept.holdings().is_retired(&id));
    assert_eq!(
        copies.run(copies.active.station.confirm(&id)).await.code(),
        202
    );
}
