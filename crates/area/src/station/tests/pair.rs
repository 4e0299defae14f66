//! What a standby makes of the active copy's shipments.

mod archives;

use super::wire::{Wire, copy_journal};
use super::*;
use crate::station::pair::Role;

/// How long a request is under way.
const DELAY: Duration = Duration::from_millis(200);

struct Copies {
    active: Rig,
    standby: Rig,
    wire: Arc<Wire>,
}

impl Copies {
    async fn new(mut active: Rig, mut standby: Rig) -> Self {
        let wire = Wire::from(&mut active, DELAY);
        standby.machine.other = active.machine.other.clone();
        // Inputs are dated by the clocks, which must then keep up with the one that stamps files.
        let since = SystemTime::now();
        let time = Timestamp::now();
        for rig in [&mut active, &mut standby] {
            lock(&rig.machine.time).0 = time;
            rig.machine.runs_since = Some(since);
        }
        active.restart();
        active.station.take_over(1, 0).await;
        active.study(&setting(0));
        let mut copies = Self {
            active,
            standby,
            wire,
        };
        copies.restart_standby();
        copies
    }

    fn restart_standby(&mut self) {
        self.standby.restart();
        let station = &self.standby.station;
        station
            .pair
            .as_ref()
            .unwrap()
            .role
            .send_replace(Role::Waiting { behind: 1 });
        station.stand_by("another copy is active".into());
        self.wire.lead_to(Some(&self.standby));
    }

    async fn ship_until(&self, is_done: impl Fn(&Rig) -> bool) {
        let watch = async {
            loop {
                tokio::time::sleep(Duration::from_millis(5)).await;
                self.standby.guard();
                let lag = self
                    .active
                    .station
                    .pair
                    .as_ref()
                    .unwrap()
                    .lag(Duration::ZERO);
                if lag.is_none() && is_done(&self.standby) {
                    return;
                }
            }
        };
        self.active.guard();
        tokio::select! {
            never = self.active.station.keep_shipping() => match never {},
            done = tokio::time::timeout(Duration::from_secs(30), watch) => done.unwrap(),
        }
    }
}

fn packs(rig: &Rig) -> BTreeMap<String, Vec<u8>> {
    let disk = RealDisk::open(&rig.station.solver.pages).unwrap();
    let read = |name: String| (name.clone(), disk.read(&name).unwrap().unwrap_or_default());
    disk.list("").unwrap().into_iter().map(read).collect()
}

#[tokio::test]
async fn stale_inputs_give_way_and_are_kept_but_a_newer_delivery_stays() {
    let standby = Rig::new();
    standby.put("outages.csv", "id\nfarm");
    let copies = Copies::new(Rig::with_readings(), standby).await;
    // Files are stamped by a coarser clock.
    std::thread::sleep(Duration::from_millis(20));
    let newer = METER.replace("-1.5", "-1.4");
    copies.standby.put("meter.csv", &newer);
    copies
        .ship_until(|it| it.inbox.snapshot().files.contains_key("charge.csv"))
        .await;

    let Copies {
        active, standby, ..
    } = &copies;
    standby.station.take_over(2, 0).await;
    assert_eq!(standby.digest().unwrap(), active.digest().unwrap());
    assert_eq!(standby.read("state/replaced/outages.csv"), "id\nfarm");
    assert_eq!(
        *standby.inbox.snapshot().files["meter.csv"].bytes,
        *newer.as_bytes()
    );
}

#[tokio::test]
async fn a_list_that_only_the_standby_ever_had_stays_until_the_other_gets_one() {
    let mut copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    copies.active.guard();
    std::thread::sleep(Duration::from_millis(20));
    // It takes no step, so its next process finds the list.
    copies.standby.put("outages.csv", FARM_IS_OUT);
    copies.restart_standby();
    copies
        .ship_until(|it| it.inbox.snapshot().files.contains_key("charge.csv"))
        .await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
    std::thread::sleep(Duration::from_millis(20));
    copies.active.put("outages.csv", "id");
    copies.ship_until(|it| outages(it).unwrap() == "id").await;
    assert_eq!(
        copies.standby.read("state/replaced/outages.csv"),
        FARM_IS_OUT
    );
}

#[tokio::test]
async fn what_the_active_copy_refused_stays_refused_until_it_is_delivered_again() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    copies.active.put("outages.csv", "id\nmisspelt");
    copies
        .ship_until(|it| it.inbox.snapshot().files.contains_key("charge.csv"))
        .await;
    let mut standby = copies.standby;
    standby.station.take_over(2, 0).await;
    for _ in 0..2 {
        assert!(standby.digest().unwrap_err().contains("misspelt"));
        standby.guard();
        standby.restart();
    }
    standby.put("outages.csv", "id");
    assert!(standby.digest().is_ok());
}

#[tokio::test]
async fn pages_that_have_rotted_on_the_standby_are_sent_again() {
    let mut copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let proof = copies.active.pass(-2.0).await;
    let store = crate::agent::Store(copies.active.station.around.disk.clone());
    store
        .save_proof(1, Digest::of(&proof.summary), &proof.private)
        .await
        .unwrap();
    let sound = packs(&copies.active);
    copies.ship_until(|it| packs(it) == sound).await;

    let (name, bytes) = sound.first_key_value().unwrap();
    fs::write(
        copies.standby.station.solver.pages.join(name),
        vec![0; bytes.len()],
    )
    .unwrap();
    copies.restart_standby();
    copies.ship_until(|it| packs(it) == sound).await;
}

#[tokio::test]
async fn a_standby_on_a_clone_of_the_active_disk_stops_naming_that_incarnation() {
    let clone = Rig::with_readings();
    clone.pass(-2.0).await;
    assert_eq!(clone.read("state/outputs/incarnation"), "1\n");
    let Copies { standby, .. } = Copies::new(Rig::new(), clone).await;
    standby.wait(PATIENCE);
    assert_eq!(outputs::read_writer(&standby.station.outputs), None);
}

const FARM_IS_OUT: &str = "id\nfarm";

fn outages(rig: &Rig) -> Option<String> {
    let snapshot = rig.inbox.snapshot();
    Some(String::from_utf8_lossy(&snapshot.files.get("outages.csv")?.bytes).into())
}

impl Copies {
    /// The standby has been shipped a schedule, and these outages.
    async fn in_step(outages: &str) -> Self {
        let copies = Self::new(Rig::with_readings(), Rig::new()).await;
        copies.active.pass(-2.0).await;
        copies.active.put("outages.csv", outages);
        copies.ship_until(|it| self::outages(it).is_some()).await;
        copies.standby.guard();
        copies
    }
}

/// Restarts it as on a copy of its folders.
fn restore(rig: &mut Rig) {
    copy_journal(rig, rig);
    rig.restart();
}

#[tokio::test]
async fn a_newer_delivery_stays_over_the_standbys_restart() {
    let mut copies = Copies::in_step("id").await;
    copies.standby.put("outages.csv", FARM_IS_OUT);
    copies.restart_standby();
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
}

#[tokio::test]
async fn a_newer_delivery_stays_though_it_repeats_an_earlier_one() {
    let copies = Copies::in_step(FARM_IS_OUT).await;
    copies.active.put("outages.csv", "id");
    std::thread::sleep(Duration::from_millis(20));
    copies.standby.put("outages.csv", FARM_IS_OUT);
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
}

#[tokio::test]
async fn a_list_that_only_the_standby_has_stays_over_its_restart() {
    let mut copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    copies.ship_until(|_| true).await;
    copies.standby.put("outages.csv", FARM_IS_OUT);
    copies.restart_standby();
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
}

#[tokio::test]
async fn a_delivery_keeps_its_date_though_a_shipment_has_the_same_bytes() {
    let copies = Copies::in_step(FARM_IS_OUT).await;
    let delayed = SystemTime::now();
    std::thread::sleep(Duration::from_millis(20));
    copies.standby.put("outages.csv", FARM_IS_OUT);
    copies.ship_until(|_| true).await;
    let [draft, file] = ["draft", "outages.csv"].map(|it| copies.active.folder.path().join(it));
    fs::write(&draft, "id").unwrap();
    fs::File::open(&draft)
        .unwrap()
        .set_modified(delayed)
        .unwrap();
    fs::rename(draft, file).unwrap();
    copies.active.inbox.scan();
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
}

/// Renames in a list that has kept the date of its making.
fn move_in(rig: &Rig, outages: &str, made: SystemTime) {
    let [draft, file] = ["draft", "outages.csv"].map(|it| rig.folder.path().join(it));
    fs::write(&draft, outages).unwrap();
    fs::File::open(&draft).unwrap().set_modified(made).unwrap();
    fs::rename(draft, file).unwrap();
}

#[tokio::test]
async fn a_list_that_was_prepared_earlier_outlasts_a_takeover() {
    let check = async |is_shipped, minutes| {
        let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
        let ago = |minutes| SystemTime::now() - Duration::from_mins(minutes);
        let deliver = |outages, made| {
            std::thread::sleep(DELAY);
            move_in(&copies.active, outages, made);
            copies.active.inbox.scan();
            copies.active.guard();
        };
        deliver("id", ago(10));
        copies.standby.put("outages.csv", "id");
        copies.standby.guard();
        copies.ship_until(|_| true).await;
        deliver(FARM_IS_OUT, ago(minutes));
        if is_shipped {
            copies.ship_until(|_| true).await;
        }
        let (standby, witnessed) = (
            &copies.standby,
            copies.active.station.next_inputs(&[]).await,
        );
        standby.station.hear_inputs(&witnessed);
        standby.station.take_over(2, 0).await;
        match is_shipped {
            true => assert_eq!(outages(standby).unwrap(), FARM_IS_OUT),
            false => assert!(standby.digest().unwrap_err().contains("a newer one")),
        }
    };
    // It was made before the one that it replaces, or after.
    tokio::join!(
        check(true, 20),
        check(true, 5),
        check(false, 20),
        check(false, 5)
    );
}

#[tokio::test]
async fn a_restored_list_undoes_no_delivery_that_was_prepared_before_it() {
    let mut copies = Copies::in_step("id").await;
    let made = copies.standby.inbox.snapshot().files["outages.csv"].delivered;
    move_in(&copies.active, FARM_IS_OUT, made - Duration::from_mins(10));
    copies.active.inbox.scan();
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
    let logged = |rig: &Rig| rig.station.step(|it| it.deliveries())["outages.csv"].clone();
    let delivered = logged(&copies.standby);
    move_in(&copies.standby, "id", made);
    copies.restart_standby();
    copies.standby.guard();
    assert_eq!(
        logged(&copies.standby).order(&delivered),
        inbox::Order::Earlier
    );
    copies.ship_until(|_| true).await;
    assert_eq!(outages(&copies.standby).unwrap(), FARM_IS_OUT);
}

#[tokio::test]
async fn a_removal_stands_whichever_copy_saw_it() {
    let check = async |is_on_standby| {
        let mut copies = Copies::in_step(FARM_IS_OUT).await;
        let rig = [&copies.active, &copies.standby][usize::from(is_on_standby)];
        fs::remove_file(rig.folder.path().join("outages.csv")).unwrap();
        let mut revisions = rig.inbox.subscribe();
        drop(
            revisions
                .wait_for(|it| !it.files.contains_key("outages.csv"))
                .await,
        );
        rig.guard();
        copies.restart_standby();
        copies.ship_until(|_| true).await;
        assert_eq!(outages(&copies.standby), None);
    };
    tokio::join!(check(false), check(true));
}

#[tokio::test]
async fn a_copy_that_has_missed_an_input_does_no_work_until_it_comes() {
    let Copies {
        active, standby, ..
    } = Copies::in_step("id").await;
    active.put("outages.csv", FARM_IS_OUT);
    active.guard();
    standby
        .station
        .hear_inputs(&active.station.next_inputs(&[]).await);
    standby.station.take_over(2, 0).await;
    assert!(
        standby
            .digest()
            .unwrap_err()
            .contains("has had a newer one")
    );
    assert_eq!(
        Vec::from_iter(standby.status().alarms().into_keys()),
        ["outages.csv", "outputs"]
    );
    standby.put("outages.csv", "id");
    assert_eq!(standby.digest().err(), None);
}

#[tokio::test]
async fn two_copies_that_have_both_missed_an_input_go_on_knowing_it() {
    let copies = Copies::new(Rig::with_readings(), Rig::with_readings()).await;
    let both = [&copies.standby, &copies.active];
    for (rig, outages) in both.into_iter().zip(["id", "id\n"]) {
        std::thread::sleep(DELAY);
        rig.put("outages.csv", outages);
        rig.guard();
    }
    let newer = (
        jiff::Timestamp::now() + Duration::from_mins(1),
        Digest::of(b"another"),
    );
    let witnessed = postcard::to_stdvec(&BTreeMap::from([("outages.csv", newer)])).unwrap();
    for rig in both {
        rig.station.hear_inputs(&witnessed);
        rig.guard();
    }
    copies
        .ship_until(|it| outages(it).is_some_and(|it| it == outages(&copies.active).unwrap()))
        .await;
    copies.standby.station.take_over(2, 0).await;
    assert!(copies.standby.digest().is_err());
    assert!(copies.standby.status().alarms().contains_key("outages.csv"));
}

#[tokio::test]
async fn a_copy_that_has_missed_a_forecast_keeps_no_row_of_its_older_one() {
    let Copies {
        active, standby, ..
    } = Copies::in_step("id").await;
    let newer = forecast([0.5; 20]);
    active.put("profiles.csv", &newer);
    active.guard();
    let witnessed = active.station.next_inputs(&[]).await;
    standby.station.hear_inputs(&witnessed);
    standby.station.take_over(2, 0).await;
    assert!(standby.study(&setting(1)).study.is_err());
    standby.put(
        "profiles.csv",
        &newer.replace(&format!("{},0.5\n", start()), ""),
    );
    assert!(standby.study(&setting(1)).study.is_ok());
    let cause = (standby.station).step(|it| it.case_to_follow(&setting(0), None).err());
    assert!(cause.is_some_and(|it| it.contains("has no row")));
}

#[tokio::test]
async fn a_successor_inherits_the_summary_unless_its_input_differs() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (proof, standby) = (copies.active.pass(-2.0).await, &copies.standby);
    let digest = Digest::of(&proof.summary);
    let store = crate::agent::Store(copies.active.station.around.disk.clone());
    store.save_proof(1, digest, &proof.private).await.unwrap();
    let path = standby
        .station
        .config
        .state
        .join(crate::agent::proof_path(1, digest));
    copies.ship_until(|_| path.exists()).await;
    standby.station.take_over(2, 0).await;
    let setting = Setting {
        saved: Some((1, digest)),
        ..setting(0)
    };
    let (study, inherited) = standby.station.inherit(&setting).await.unwrap();
    assert!(inherited.summary == proof.summary && standby.digest() == Ok(study));
    standby.put("outages.csv", FARM_IS_OUT);
    assert_ne!(standby.digest(), Ok(study));
    standby.put("profiles.csv", &forecast([0.5; 20]));
    assert!(standby.station.inherit(&setting).await.is_none());
}

#[tokio::test]
async fn a_copy_that_cannot_write_gives_way_to_one_that_can() {
    let copies = Copies::in_step("id").await;
    let (active, standby) = (&copies.active, &copies.standby);
    fs::remove_dir_all(&active.station.outputs).unwrap();
    fs::write(&active.station.outputs, "").unwrap();
    active.put("outages.csv", FARM_IS_OUT);
    active.guard();
    let given_token = async {
        while standby.station.confer(1, Vec::new()).await != Ok(vec![0]) {
            standby.guard();
        }
    };
    tokio::select! {
        never = active.station.keep_shipping() => match never {},
        done = tokio::time::timeout(Duration::from_secs(30), given_token) => done.unwrap(),
    }
}

#[tokio::test]
async fn files_that_the_active_machine_has_lost_are_not_refused_on_the_standby() {
    let copies = Copies::in_step("id").await;
    for name in ["devices.csv", "outages.csv", "meter.csv", "charge.csv"] {
        fs::remove_file(copies.active.folder.path().join(name)).unwrap();
    }
    copies.active.inbox.scan();
    assert!(copies.active.digest().is_err());
    copies.ship_until(|_| true).await;
    copies.standby.station.take_over(2, 0).await;
    assert_eq!(copies.standby.digest().err(), None);
}

#[tokio::test]
async fn a_clone_that_starts_out_of_touch_never_names_the_active_incarnation() {
    let mut clone = Copies::in_step("id").await.active;
    assert_eq!(outputs::read_writer(&clone.station.outputs), Some(1));
    restore(&mut clone);
    for _ in 0..2 {
        clone.wait(Duration::from_mins(1));
        assert_eq!(outputs::read_writer(&clone.station.outputs), None);
        clone.restart();
    }
}

#[tokio::test]
async fn a_restored_copy_keeps_its_token_only_against_an_older_state() {
    let mut copies = Copies::in_step("id").await;
    let confer = async |rig: &Rig| rig.station.confer(1, vec![7]).await;
    assert_eq!(confer(&copies.active).await, Ok(vec![7]));
    restore(&mut copies.active);
    assert_eq!(confer(&copies.active).await, Ok(Vec::new()));
    // The standby now asks for the area too.
    copies.standby.station.confer(1, Vec::new()).await.unwrap();
    assert!(confer(&copies.active).await.is_err());
}

#[tokio::test]
async fn a_successor_keeps_a_summary_only_for_the_same_input() {
    let meter = METER.replace("-1.5", "-1.4");
    for (name, text, is_kept) in [
        ("meter.csv", &*meter, true),
        ("outages.csv", "id\nfarm", false),
        ("outages.csv", "id\nmisspelt", false),
        ("charge.csv", "time,id,mwh", false),
    ] {
        let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
        copies
            .ship_until(|it| it.inbox.snapshot().files.contains_key("charge.csv"))
            .await;
        let (station, left) = (&copies.standby.station, Some(Digest::of(b"")));
        *lock(&station.pair.as_ref().unwrap().keeps) = left;
        assert_eq!(station.keeps().await, left);
        copies.standby.put(name, text);
        assert_eq!(station.keeps().await.is_some(), is_kept, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_stays_ahead_raises_an_alarm() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let has_alarm = || {
        (copies.active.status().alarms().values()).any(|it| it.contains("has another outages.csv"))
    };
    copies
        .ship_until(|it| it.inbox.snapshot().files.contains_key("charge.csv"))
        .await;
    copies.standby.put("outages.csv", "id\nfarm");
    let began = tokio::time::Instant::now();
    copies.ship_until(|_| has_alarm()).await;
    assert!(began.elapsed().as_secs() >= 15);
    copies.active.put("outages.csv", "id\nfarm");
    copies.ship_until(|_| !has_alarm()).await;
}

#[tokio::test]
async fn an_empty_standby_is_never_healthy() {
    let mut standby = Rig::new();
    let mut config = standby.station.config.clone();
    let (listen, peer) = ("b".into(), "a".into());
    config.standby = Some(crate::Standby { listen, peer });
    standby.process = standby.machine.start(&config);
    let copies = Copies::new(Rig::with_readings(), standby).await;
    copies.standby.guard();
    assert!(copies.standby.status().trouble().is_some());
    copies
        .ship_until(|it| it.status().trouble().is_none())
        .await;
}
