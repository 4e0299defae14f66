//! What a standby makes of the active copy's shipments.

use bytes::Bytes;
use futures::future::BoxFuture;

use super::*;
use crate::station::pair::Role;

/// How long a request is under way.
const DELAY: Duration = Duration::from_millis(200);

/// To the station in it.
#[derive(Default)]
struct Wire(Mutex<Option<Arc<Station>>>);

impl protocol::Transport for Wire {
    fn call<'a>(
        &'a self,
        _: &'a str,
        _: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, protocol::Error>> {
        let station = lock(&self.0).clone().unwrap();
        Box::pin(async move {
            tokio::time::sleep(DELAY).await;
            Ok(station.answer(request).await)
        })
    }
}

struct Copies {
    active: Rig,
    standby: Rig,
    wire: Arc<Wire>,
}

impl Copies {
    async fn new(mut active: Rig, mut standby: Rig) -> Self {
        let wire = Arc::new(Wire::default());
        for rig in [&mut active, &mut standby] {
            rig.machine.other = Some(Remote {
                link: wire.clone(),
                address: "b".into(),
            });
        }
        active.restart();
        active.station.take_over(1, 0).await;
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
        *lock(&self.wire.0) = Some(station.clone());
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
    let mut active = Rig::with_readings();
    // A reading is shipped with its age by the boot clock.
    active.machine.runs_since = Some(std::time::Instant::now());
    let copies = Copies::new(active, standby).await;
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
    // Files are stamped by a coarser clock.
    std::thread::sleep(Duration::from_millis(20));
    let [journal, copy] = ["journal", "copy"].map(|it| rig.station.config.state.join(it));
    fs::copy(&journal, &copy).unwrap();
    fs::rename(copy, journal).unwrap();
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
async fn files_that_the_active_machine_has_lost_are_not_refused_on_the_standby() {
    let copies = Copies::in_step("id").await;
    for name in ["devices.csv", "outages.csv"] {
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
