//! What the devices are told is true to the newest input.

use super::*;

#[track_caller]
fn assert_near(found: &[f64], expected: &[f64]) {
    let is_near = found
        .iter()
        .zip(expected)
        .all(|(a, b)| (a - b).abs() < 0.01);
    assert!(is_near && found.len() == expected.len(), "{found:?}");
}

/// What the farm and the battery give together, in each period.
fn given(rig: &Rig, file: &str) -> Vec<f64> {
    let (farm, shed) = (rig.told(file, "farm"), rig.told(file, "shed"));
    farm.iter()
        .zip(shed.into_iter().chain([0.0]))
        .map(|(a, b)| a + b)
        .collect()
}

#[track_caller]
fn assert_only_the_safest_stand(rig: &Rig, mw: f64) {
    assert!(rig.read("state/outputs/now.csv").contains("unscheduled"));
    assert_near(
        &[given(rig, "now.csv"), given(rig, "devices.csv")].concat(),
        &[mw; 2],
    );
    let json = rig.read("state/outputs/schedule.json");
    assert!(json.contains(r#""schedule_id":null"#));
}

#[tokio::test]
async fn a_pass_is_followed_archived_and_verified_again() {
    let mut rig = Rig::with_readings();
    // Half a megawatt more export than the sun gives, so the battery must give the rest.
    let proof = rig.pass(-2.0).await;
    let setpoints = rig.read("state/outputs/setpoints.csv");
    assert!(setpoints.contains("12:15:00Z,-2"));
    assert_near(&given(&rig, "devices.csv"), &[2.5; 2]);
    rig.station.archive(1, proof.private.clone()).await.unwrap();
    // The archive needs nothing from the area's state, and may be moved.
    let moved = tempfile::tempdir().unwrap();
    fs::rename(rig.folder.path().join("archive"), moved.path().join("old")).unwrap();
    let file = moved.path().join("old/cycle-1.proof");
    let (archived, _, digest) = reprove(&file).unwrap();
    let named = summary::Summary::named_proof(&proof.summary).unwrap();
    assert_eq!(archived.summary().encode_naming(named), proof.summary);
    assert_eq!(digest, summary::Digest::of(&proof.summary));
    // Other inputs won't do, even if they prove the same summary.
    let mut private = archive::PrivateProof::decode("", &fs::read(&file).unwrap()).unwrap();
    private.origin.as_mut().unwrap().files.settings.push(b'\n');
    fs::write(&file, private.encode().unwrap()).unwrap();
    let refusal = reprove(&file).unwrap_err().to_string();
    assert!(refusal.contains("other inputs or evidence"), "{refusal}");

    rig.restart();
    assert!(rig.station.has_followed(start()).await);
    let input = rig.station.input(&setting(1)).await;
    let next = input.study.unwrap().day;
    assert!((0.95..=1.075).contains(&next.conditions.stores["shed"]));

    // Saving the next summary must not take the followed one's pages with it.
    rig.station.summarise(&next, None).await.unwrap();
    let stray = rig.station.solver.pages.join("pages-000000000000");
    fs::write(&stray, "").unwrap();
    rig.station.proofs_removed();
    while stray.exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    rig.restart();
    rig.station.input(&setting(1)).await;

    rig.put("profiles.csv", &forecast([0.25, 1.0, 1.0, 1.0]));
    let cloud = rig.guard().unwrap();
    assert_eq!(cloud.period, start());
    assert!((0.99..=1.51).contains(&cloud.shortfall_mw), "{cloud:?}");
    assert_only_the_safest_stand(&rig, 1.5);
    rig.put("profiles.csv", &forecast([1.0; 4]));
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "devices.csv"), &[2.5; 2]);
}

#[tokio::test]
async fn a_restart_that_cannot_reach_the_registry_withdraws_the_outputs_until_it_does() {
    let mut rig = Rig::with_readings();
    rig.pass(-2.0).await;
    rig.restart();
    rig.wait(PATIENCE);
    assert_eq!(rig.guard().unwrap().period, start());
    assert!(given(&rig, "now.csv").is_empty() && given(&rig, "devices.csv").is_empty());
    rig.station.input(&setting(1)).await;
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "now.csv"), &[2.5]);
    assert_near(&given(&rig, "devices.csv"), &[2.5; 2]);
}

#[tokio::test]
async fn a_pass_from_before_a_restart_is_withdrawn_if_it_no_longer_fits() {
    let rig = Rig::with_readings();
    let basis = Basis::Fallback(FallbackReason::Missing);
    let pass = Pass::Earlier(delivery(0, basis, vec![vec![-2.0, 0.0]; 2]).into());
    rig.put("profiles.csv", &forecast([0.25, 1.0, 1.0, 1.0]));
    rig.drive(rig.station.follow(1, &setting(0), Some(pass)))
        .await;
    assert!((0.99..=1.51).contains(&rig.guard().unwrap().shortfall_mw));
    assert_only_the_safest_stand(&rig, 1.5);
}

#[tokio::test]
async fn outputs_that_cannot_be_replaced_are_removed_until_they_can() {
    let rig = Rig::with_readings();
    rig.pass(-2.0).await;
    let outputs = rig.folder.path().join("state/outputs");
    let blocked = outputs.join("setpoints.csv.draft");
    fs::create_dir(&blocked).unwrap();
    rig.put("profiles.csv", &forecast([0.25, 1.0, 1.0, 1.0]));
    rig.guard();
    assert!(rig.status().fault.is_some());
    fs::remove_dir(blocked).unwrap();
    let left = fs::read_dir(&outputs)
        .unwrap()
        .map(|it| it.unwrap().file_name());
    assert!(left.eq(["incarnation"]));
    rig.put("profiles.csv", &forecast([1.0; 20]));
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "now.csv"), &[2.5]);
    assert_near(&given(&rig, "devices.csv"), &[2.5; 2]);
}

#[tokio::test]
async fn outputs_are_aimed_again_when_a_load_changes() {
    let rig = Rig::with_readings();
    rig.pass(-1.0).await;
    rig.put(
        "devices.csv",
        &format!("{DEVICES}\nmill,2,load,-0.4,0,,,,,,"),
    );
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "now.csv"), &[1.1]);
    assert_near(&given(&rig, "devices.csv"), &[1.1; 2]);
}

#[tokio::test]
async fn a_later_period_that_fails_is_cut_off_with_no_alarm() {
    let rig = Rig::with_readings();
    rig.pass(-2.0).await;
    rig.put("profiles.csv", &forecast([1.0, 0.25, 1.0, 1.0]));
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "devices.csv"), &[2.5]);
    assert!(rig.status().warnings["schedule"].contains("end at 2027-06-01T12:15"));
    assert_eq!(
        rig.status().trouble().filter(|it| it.contains("outputs")),
        None
    );
}

#[tokio::test]
async fn a_fallback_is_aimed_again_and_withdrawn_too() {
    let mut rig = Rig::with_readings();
    rig.fall_back(0, -1.5).await.unwrap();
    rig.put("profiles.csv", &forecast([0.75; 4]));
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "now.csv"), &[2.0]);
    assert!(rig.told("now.csv", "farm")[0] <= 1.5);
    rig.restart();
    rig.station.input(&setting(1)).await;
    rig.put("outages.csv", "id\nshed");
    assert!((0.49..0.51).contains(&rig.guard().unwrap().shortfall_mw));
    assert_only_the_safest_stand(&rig, 1.5);
}

#[tokio::test]
async fn outputs_are_withdrawn_while_the_network_is_in_doubt() {
    let rig = Rig::with_readings();
    rig.pass(-1.0).await;
    rig.put("switching.csv", "branch,closed\n1,maybe");
    assert!(rig.guard().unwrap().limit.contains("switching.csv"));
    assert!(given(&rig, "now.csv").is_empty());
    rig.put("switching.csv", "branch,closed\n1,1");
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "now.csv"), &[1.5]);
}

#[tokio::test]
async fn a_forecast_without_the_running_period_leaves_it_guarded() {
    let rig = Rig::with_readings();
    rig.pass(-2.0).await;
    let later = forecast([1.0; 4]).replace(&format!("{},1\n", start()), "");
    rig.put("profiles.csv", &later);
    assert_eq!(rig.guard(), None);
    assert_near(&given(&rig, "devices.csv"), &[2.5; 2]);
    rig.put("outages.csv", "id\nshed");
    assert!(rig.guard().is_some());
}

#[tokio::test]
async fn a_fallback_that_cannot_be_held_gives_the_nearest_safe_exchange() {
    let rig = Rig::with_readings();
    let result = rig.fall_back(0, -5.0).await.unwrap_err();
    assert_eq!(result.verdict, Verdict::Failed);
    assert!(
        (result.nearest_safe.unwrap()[0] + 2.5).abs() < 0.05,
        "{result:?}"
    );
    let json = rig.read("state/outputs/schedule.json");
    assert!(json.contains(r#""schedule_id":null"#));
}

#[tokio::test]
async fn a_fallback_need_not_reach_the_end_charge_in_its_one_period() {
    let rig = Rig::with_readings();
    let settings = rig.read("area.toml") + "\nbattery_end_charge = 0.7";
    rig.put("area.toml", &settings);
    rig.fall_back(0, -1.5).await.unwrap();
}

#[test]
fn the_checker_refuses_outputs_that_do_not_hold_a_fallback() {
    let rig = Rig::with_readings();
    rig.put("charge.csv", &CHARGE.replace("1.2", "0.1"));
    rig.put("network.m", &NETWORK.replace(" 0 9 0", " 0 1.6 0"));
    let day = rig.study(&setting(0)).study.unwrap().day.day;
    let cause = |farm: f64, shed: f64, p_mw| {
        let outputs = [farm, shed].map(|mw| (mw / day.network.base_mva).into());
        let held = certificate::holds(&day, &outputs, [p_mw, 0.0]);
        held.err().map(|it| it.limit).unwrap_or_default()
    };
    assert_eq!(cause(1.0, 0.0, -0.5), "");
    assert_eq!(cause(1.0, 0.0, -0.6), "the reach of its devices");
    assert_eq!(cause(2.1, -1.0, -0.6), "the rating of farm");
    assert_eq!(cause(f64::NAN, 0.0, -0.5), "the rating of farm");
    assert_eq!(cause(0.5, 0.5, -0.5), "the energy limit of shed");
    assert!(cause(2.0, 0.3, -1.8).contains("branch"));
}

#[tokio::test]
async fn an_area_that_stops_withdraws_its_outputs_unless_a_twin_keeps_them() {
    let rig = Rig::with_readings();
    rig.pass(-2.0).await;
    let share = OutputsLock::take(&rig.station.outputs).unwrap();
    stop_early(&rig.station.config, "its port is taken");
    assert_near(&given(&rig, "now.csv"), &[2.5]);
    rig.station.stop(&share, "it is revoked");
    rig.put("profiles.csv", &forecast([0.9; 4]));
    rig.guard();
    assert!(given(&rig, "now.csv").is_empty() && given(&rig, "devices.csv").is_empty());
    assert!(rig.read("state/status.json").contains("it is revoked"));
}

#[tokio::test]
async fn a_command_that_only_looks_keeps_no_outputs_past_a_stop() {
    let rig = Rig::with_readings();
    rig.pass(-1.5).await;
    let share = OutputsLock::take(&rig.station.outputs).unwrap();
    let _looking = StationRunner::glance("a", &rig.station.config, &setting(1)).unwrap();
    rig.station.stop(&share, "it was revoked");
    assert!(rig.told("now.csv", "farm").is_empty());
}
