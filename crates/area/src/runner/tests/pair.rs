//! What a standby makes of the active copy's shipments. `crates/simulation` plays seeded histories of both.

mod archives;
mod first_files;
mod numbered;

use super::wire::{Wire, copy_journal};
use super::*;
use crate::runner::pair::{Counting, Role};

/// How long a request is under way.
const DELAY: Duration = Duration::from_millis(20);

struct Copies {
    active: Rig,
    standby: Rig,
    /// To the standby, and back.
    wires: [Arc<Wire>; 2],
}

impl Copies {
    async fn new(mut active: Rig, mut standby: Rig) -> Self {
        let wires = [&mut active, &mut standby].map(|it| Wire::from(it, DELAY));
        let mut copies = Self {
            active,
            standby,
            wires,
        };
        copies.restart_active().await;
        copies.restart_standby();
        copies
    }

    async fn restart_active(&mut self) {
        self.active.restart();
        self.active.station.take_over(1, 0).await;
        self.active.study(&setting(0));
        take_in(&self.active.station);
        self.wires[1].lead_to(Some(&self.active));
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
        self.wires[0].lead_to(Some(&self.standby));
    }

    /// Gives a document to one copy, with a revision above all that either has had.
    fn put(&self, rig: &Rig, file: &str, text: &str) -> documents::Id {
        let name = (self.active.next_name(file)).max(self.standby.next_name(file));
        rig.put_as(&name.to_string(), text);
        let digest = Digest::of(text.as_bytes());
        documents::Id { name, digest }
    }

    /// The standby hears the active copy's note, and claims the area.
    async fn take_over(&self) {
        let note = self.active.station.step(State::to_note).unwrap();
        self.standby.station.hear_inputs(&note.encode());
        self.standby.station.take_over(2, 0).await;
        self.standby.study(&setting(0));
        take_in(&self.standby.station);
    }

    /// Both copies run meanwhile, but for their agents.
    async fn run<T>(&self, task: impl Future<Output = T>) -> T {
        let work = async {
            loop {
                self.active.guard();
                self.standby.guard();
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            biased;
            never = work => never,
            never = self.active.station.keep_taking_in() => match never {},
            never = self.active.station.keep_shipping() => match never {},
            never = self.standby.station.keep_shipping() => match never {},
            done = tokio::time::timeout(Duration::from_secs(60), task) => done.unwrap(),
        }
    }

    /// Until both hold the same documents, with the same verdicts.
    async fn ship(&self) {
        let held = |rig: &Rig| {
            let all = rig.station.kept.holdings().inventory();
            (all.held, all.has_begun)
        };
        let has_judged = || {
            let own = &self.active;
            let is_open = |(id, is_accepted): (documents::Id, bool)| {
                !is_accepted && !own.in_force().refused.contains_key(&id.name.file)
            };
            !held(own).0.into_iter().any(is_open)
        };
        self.ship_until(|it| has_judged() && held(it) == held(&self.active))
            .await;
        self.standby.station.judge();
    }

    async fn ship_until(&self, is_done: impl Fn(&Rig) -> bool) {
        let pair = self.active.station.pair.as_ref().unwrap();
        let watch = async {
            while pair.lack(Counting::After(Duration::ZERO)).is_some() || !is_done(&self.standby) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        self.run(watch).await;
    }
}

fn packs(rig: &Rig) -> BTreeMap<String, Vec<u8>> {
    let disk = RealDisk::open(&rig.station.solver.pages).unwrap();
    let read = |name: String| (name.clone(), disk.read(&name).unwrap().unwrap_or_default());
    disk.list("").unwrap().into_iter().map(read).collect()
}

#[tokio::test]
async fn pages_that_have_rotted_on_the_standby_are_sent_again() {
    let mut copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let proof = copies.active.pass(-2.0).await;
    let store = store::Store::new(copies.active.station.around.disk.clone());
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
async fn a_file_of_pages_that_grows_is_sent_again_only_for_a_new_proof() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (proof, station) = (copies.active.pass(-2.0).await, &copies.active.station);
    let (store, summary) = (
        store::Store::new(station.around.disk.clone()),
        Digest::of(&proof.summary),
    );
    store.save_proof(1, summary, &proof.private).await.unwrap();
    let (first, pair) = (packs(&copies.active), station.pair.as_ref().unwrap());
    let offer = async || {
        pair.proofs.send_replace(());
        tokio::time::sleep(DELAY).await;
        while pair.lack(Counting::After(Duration::ZERO)).is_some() {
            tokio::time::sleep(DELAY).await;
        }
        packs(&copies.standby)
    };
    let story = async {
        while offer().await != first {}
        let (name, bytes) = first.first_key_value().unwrap();
        let disk = RealDisk::open(&station.solver.pages).unwrap();
        disk.write(name, bytes.len() as u64, b"a later page")
            .unwrap();
        assert!(offer().await == first && offer().await == first);

        let mut later = archive::PrivateProof::decode("it", &proof.private).unwrap();
        later.origin = None;
        (store.save_proof(2, summary, &later.encode().unwrap()).await).unwrap();
        while offer().await != packs(&copies.active) {}
    };
    copies.run(story).await;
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
    let files = &rig.in_force().files;
    Some(String::from_utf8_lossy(&files.get("outages.csv")?.bytes).into())
}

impl Copies {
    /// The standby has been shipped a schedule, and these outages.
    async fn in_step(outages: &str) -> Self {
        let copies = Self::new(Rig::with_readings(), Rig::new()).await;
        copies.active.pass(-2.0).await;
        copies.active.put("outages.csv", outages);
        copies.ship().await;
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
async fn a_successor_inherits_the_summary_unless_its_input_differs() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (proof, standby) = (copies.active.pass(-2.0).await, &copies.standby);
    let digest = Digest::of(&proof.summary);
    let store = store::Store::new(copies.active.station.around.disk.clone());
    store.save_proof(1, digest, &proof.private).await.unwrap();
    let path = standby
        .station
        .config
        .state
        .join(store::proof_path(1, digest));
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
async fn documents_that_the_active_machine_has_lost_come_back_from_the_standby() {
    let mut copies = Copies::in_step("id").await;
    let kept = copies.active.folder.path().join("kept");
    for entry in fs::read_dir(kept).unwrap().map(|it| it.unwrap().path()) {
        let lost = ["devices.csv", "outages.csv", "meter.csv", "charge.csv"];
        if lost.iter().any(|it| entry.to_str().unwrap().ends_with(it)) {
            fs::remove_file(entry).unwrap();
        }
    }
    copies.restart_active().await;
    assert!(copies.active.digest().is_err());
    copies.ship().await;
    assert_eq!(copies.active.digest().err(), None);
    copies.take_over().await;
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
    copies.wires[1].lead_to(Some(&copies.standby));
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
        copies.ship().await;
        let (station, left) = (&copies.standby.station, Some(Digest::of(b"")));
        *lock(&station.pair.as_ref().unwrap().keeps) = left;
        assert_eq!(station.keeps(false).await, left);
        copies.standby.put(name, text);
        assert_eq!(station.keeps(false).await.is_some(), is_kept, "{text}");
    }
}

#[tokio::test]
async fn a_summary_is_inherited_though_the_energy_held_back_has_changed_since() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (rig, station) = (&copies.active, &copies.active.station);
    rig.put(
        "devices.csv",
        &DEVICES
            .replace("0.5,,,", "0.5,,sun,")
            .replace("battery,1,", "battery,0.1,"),
    );
    let now = station.input(&setting(0)).await.study.unwrap().day;
    let mut conditions = (*now.conditions).clone();
    conditions.held.insert("shed".into(), 0.013);
    let (area, restated) = (now.area.clone(), None);
    let model = station::record::Model { area, restated };
    let then =
        station::search::Case::new(&now.revision, model, conditions, [].into(), None).unwrap();
    assert_ne!(then.digest, now.digest);
    let proof = station.summarise(&then, None).await.unwrap();
    station.leave_for_successor(station.pair.as_ref().unwrap(), Quality::Full);
    let digest = Digest::of(&proof.summary);
    let store = store::Store::new(station.around.disk.clone());
    store.save_proof(1, digest, &proof.private).await.unwrap();
    // Its maker goes on with it, so a successor may too.
    assert_eq!(rig.digest(), Ok(then.study()));

    let setting = Setting {
        saved: Some((1, digest)),
        ..setting(0)
    };
    let (study, _) = station.inherit(&setting).await.unwrap();
    assert_eq!(rig.digest(), Ok(study));
}

#[tokio::test]
async fn a_summary_that_is_never_saved_leaves_the_saved_one_on_record() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (saved, active) = (copies.active.pass(-2.0).await, &copies.active);
    active.put("outages.csv", FARM_IS_OUT);
    let input = active.station.input(&setting(0)).await;
    let case = input.study.unwrap().day;
    let late = active.station.summarise(&case, None).await.unwrap();
    assert_ne!(saved.summary, late.summary);
    let on_record = || active.station.step(|it| it.record()).proved.unwrap().digest;
    assert_eq!(on_record(), Digest::of(&saved.summary));

    let progress = agent::Progress::Saved(agent::Saved {
        version: 2,
        cycle: 1,
        quality: Quality::Full,
        at: jiff::Timestamp::UNIX_EPOCH,
    });
    active.station.progress(input.files, progress);
    assert_eq!(on_record(), Digest::of(&late.summary));
}

#[tokio::test]
async fn a_standby_keeps_a_lost_copys_summary_only_with_its_proof_and_its_input() {
    let copies = Copies::new(Rig::with_readings(), Rig::new()).await;
    let (proof, standby) = (copies.active.pass(-2.0).await, &copies.standby);
    let left_after = async |incarnation| {
        _ = standby.station.confer(incarnation, Vec::new()).await;
        standby.station.keeps(true).await
    };
    copies.ship().await;
    copies.wires[1].lead_to(None);
    assert_eq!(left_after(1).await, None);

    let digest = Digest::of(&proof.summary);
    let store = store::Store::new(copies.active.station.around.disk.clone());
    store.save_proof(1, digest, &proof.private).await.unwrap();
    let has_proof = |it: &Rig| {
        it.station
            .pair
            .as_ref()
            .unwrap()
            .left_by_lost_copy()
            .is_some()
    };
    copies.ship_until(has_proof).await;
    assert_eq!(left_after(1).await, Some(digest));
    assert_eq!(left_after(2).await, None);
    standby.put("outages.csv", FARM_IS_OUT);
    assert_eq!(left_after(1).await, None);
}

#[tokio::test]
async fn a_standby_that_cannot_pass_on_a_document_raises_an_alarm() {
    let copies = Copies::in_step("id").await;
    let has_alarm = || {
        let alarms = copies.active.status().alarms();
        alarms
            .values()
            .any(|it| it.contains("can't pass on outages@2.csv"))
    };
    copies.wires[1].lead_to(None);
    copies.put(&copies.standby, "outages.csv", FARM_IS_OUT);
    let began = tokio::time::Instant::now();
    copies.ship_until(|_| has_alarm()).await;
    assert!(began.elapsed().as_secs() >= 15);
    copies.wires[1].lead_to(Some(&copies.active));
    copies.ship_until(|_| !has_alarm()).await;
    assert_eq!(outages(&copies.active).unwrap(), FARM_IS_OUT);
}

#[tokio::test]
async fn an_empty_standby_is_never_healthy() {
    let mut standby = Rig::new();
    let mut config = standby.station.config.clone();
    let (listen, peer) = ("b".into(), "a".into());
    config.standby = Some(station::Standby { listen, peer });
    standby.process = standby.machine.start(&config);
    let copies = Copies::new(Rig::with_readings(), standby).await;
    copies.standby.guard();
    assert!(copies.standby.status().trouble().is_some());
    copies
        .ship_until(|it| it.status().trouble().is_none())
        .await;
}
