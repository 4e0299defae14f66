//! Plays random faults and traffic, within the one limit that the promises set: fewer than half of
//! the replicas' disks are lost at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use disk::Disk;
use protocol::Role;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use registry::{LOG_FILE, PAYLOAD_FOLDER};
use tokio::task::JoinHandle;

use crate::probes::unsound;
use crate::world::{AREAS, RESERVE_BYTES, SCHEDULERS, replica_name};
use crate::{Loss, World};

const LONGEST_FAULT: Duration = Duration::from_secs(4);
const DISK_LATENCY: Duration = Duration::from_millis(2);
const SECTOR_BYTES: u64 = 512;
/// How long a healed cluster gets to finish the calls that were made before.
const SETTLE_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill(Loss),
    /// The power fails between two calls to the disk.
    DieWhileWriting,
    PowerCutEverywhere,
    Pause,
    Cut,
    /// Some of the links to or from one machine fail, each in one direction.
    PartialCut,
    SlowDisk,
    FullDisk,
    CorruptPayload,
    BackUp,
    ReplaceReplica,
    /// A stopped replica's pack is cut short.
    TearPack,
    /// A sector of a pack turns to zeros.
    ZeroSector,
    /// A power cut leaves a sector of a pack or of the log unreadable.
    BadSector,
    /// A pack's sync fails, but what it should have saved can still be read.
    FailSync,
    WipeWhileRunning,
    /// An empty replica starts on another machine, under a number that is in use.
    Twin,
}

const FAULTS: [Fault; 20] = [
    Fault::Kill(Loss::Unsynced),
    Fault::Kill(Loss::Rollback),
    Fault::Kill(Loss::Wipe),
    Fault::DieWhileWriting,
    Fault::PowerCutEverywhere,
    Fault::Pause,
    Fault::Cut,
    Fault::PartialCut,
    Fault::SlowDisk,
    Fault::FullDisk,
    Fault::CorruptPayload,
    Fault::BackUp,
    Fault::ReplaceReplica,
    Fault::Kill(Loss::Process),
    Fault::TearPack,
    Fault::ZeroSector,
    Fault::BadSector,
    Fault::FailSync,
    Fault::WipeWhileRunning,
    Fault::Twin,
];

const AMBUSHES: [Fault; 10] = [
    Fault::Kill(Loss::Process),
    Fault::Kill(Loss::Unsynced),
    Fault::Kill(Loss::Rollback),
    Fault::Kill(Loss::Wipe),
    Fault::DieWhileWriting,
    Fault::PowerCutEverywhere,
    Fault::Pause,
    Fault::PartialCut,
    Fault::SlowDisk,
    Fault::BackUp,
];

pub struct Faults {
    /// Each run has its own mix, since a few faults played often reach states that all would not.
    mix: Vec<Fault>,
    rate: f64,
    /// When each machine is next put right.
    repairs: BTreeMap<String, Duration>,
    /// The replicas that have lost their disks and not yet fetched everything again.
    lost: BTreeSet<String>,
    /// The replicas with a damaged payload, which may go unread until the run ends.
    damaged: BTreeSet<String>,
    replaced: Option<u64>,
    /// The twin, the machine whose number it took, and when it is switched off.
    twin: Option<(String, String, Duration)>,
    calls: Vec<JoinHandle<()>>,
}

impl Faults {
    pub fn new(world: &mut World) -> Self {
        let random = &mut world.random;
        let mut network = world.network.lock();
        network.max_latency = Duration::from_millis([2, 2, 15, 60][random.random_range(0..4)]);
        network.mishaps = [0.0, 0.0, 0.002, 0.02][random.random_range(0..4)];
        network.outlasting = 0.5;
        let kinds = random.random_range(2..=FAULTS.len());
        Self {
            mix: FAULTS.choose_multiple(random, kinds).copied().collect(),
            rate: random.random_range(0.02..0.15),
            repairs: BTreeMap::new(),
            lost: BTreeSet::new(),
            damaged: BTreeSet::new(),
            replaced: None,
            twin: None,
            calls: Vec::new(),
        }
    }

    /// Ends the faults that are due to end, and may add traffic and a fault.
    pub fn play(&mut self, world: &mut World) {
        let now = world.now();
        for (name, _) in self.repairs.extract_if(.., |_, due| *due <= now) {
            repair(world, &name);
        }
        self.end_twin(world, now);
        // The disk must bear the replica out, and a process that outlived its log has yet to notice.
        let is_whole = |name: &String| {
            let machine = &world.machines[name];
            (world.health(name)).is_some_and(|it| it.payloads_missing == 0)
                && !machine.doomed
                && unsound(&machine.disk, world.unshipped(world.saved.keys().copied())).is_empty()
        };
        self.lost.retain(|name| !is_whole(name));
        match world.random.random_range(0..40) {
            0 | 1 => self.calls.push(world.close_gate()),
            2 => self.calls.push(world.switch_a_tie()),
            3..10 => {
                let area = AREAS[world.random.random_range(0..AREAS.len())];
                let solve_time = Duration::from_millis(world.random.random_range(0..700));
                world.sites[area].change_weather(world.random.random_bool(0.1), solve_time);
            }
            _ => {}
        }
        if world.random.random_bool(self.rate) {
            let fault = self.mix[world.random.random_range(0..self.mix.len())];
            let target = self.choose_target(world);
            tracing::info!(?now, ?fault, target, "playing");
            self.strike(world, fault, &target);
            self.repair_later(world, target);
        }
    }

    /// Lets the `pause` pass, unless a schedule begins to be published. It then strikes in the middle of that.
    pub fn ambush(&mut self, world: &mut World, pause: Duration) {
        let offers = world
            .offers
            .clone()
            .expect("its schedulers publish in pieces");
        let before = offers.get();
        if world.random.random_bool(0.05) {
            self.calls.push(world.close_gate());
        }
        if (world.run_until(pause, |_| (offers.get() > before).then_some(()))).is_none() {
            return;
        }
        // A publication is about ten messages and three syncs long.
        let lasts = 5 * world.network.lock().max_latency + 3 * DISK_LATENCY;
        for _ in 0..world.random.random_range(0..3) {
            let wait = lasts.mul_f64(world.random.random());
            world.run_for(wait);
            let fault = AMBUSHES[world.random.random_range(0..AMBUSHES.len())];
            let target = match world.random.random_range(0..8) {
                scheduler @ 0..2 => SCHEDULERS[scheduler].into(),
                _ => self.choose_target(world),
            };
            tracing::info!(now = ?world.now(), ?fault, target, "ambushing");
            self.strike(world, fault, &target);
            self.repair_later(world, target);
        }
    }

    /// Puts everything right, and waits for the calls under way.
    pub fn heal(mut self, world: &mut World) {
        tracing::info!(now = ?world.now(), "healing");
        world.network.lock().mishaps = 0.0;
        self.end_twin(world, Duration::MAX);
        self.repairs.keys().for_each(|name| repair(world, name));
        for site in world.sites.values() {
            site.change_weather(false, Duration::from_millis(100));
        }
        let finished = |_: &World| self.calls.iter().all(JoinHandle::is_finished).then_some(());
        if world.run_until(SETTLE_LIMIT, finished).is_none() {
            world
                .failures
                .push("a call made during the faults never finished".into());
        }
        if let Some(old) = self.replaced {
            world.kill(&replica_name(old), Loss::Wipe);
        }
    }

    fn end_twin(&mut self, world: &mut World, now: Duration) {
        if let Some((twin, first, _)) = self.twin.take_if(|it| it.2 <= now) {
            world.kill(&twin, Loss::Wipe);
            world.set_cut(&twin, false);
            self.repairs.remove(&twin);
            world.machine(&twin).number = world.replicas + 1;
            // The disk that counted for the number is gone.
            world.harm(&first);
            world.machine(&first).forgets_a_boot = true;
            repair(world, &first);
        }
    }

    /// Mostly a replica, and often the leader.
    fn choose_target(&self, world: &mut World) -> String {
        let (leader, luck) = (world.leader(), world.random.random_range(0..4));
        let spare = replica_name(world.replicas + 1);
        let eligible = world.machines.iter().filter(|(name, machine)| {
            (machine.role == Role::Replica) == (luck > 0)
                && (**name != spare || self.replaced.is_some())
        });
        let (name, _) = eligible
            .choose(&mut world.random)
            .expect("there are machines of both sorts");
        leader.filter(|_| luck == 1).unwrap_or_else(|| name.clone())
    }

    fn strike(&mut self, world: &mut World, fault: Fault, target: &str) {
        let is_replica = world.machines[target].role == Role::Replica;
        let others_failed = self
            .lost
            .union(&self.damaged)
            .filter(|name| *name != target)
            .count();
        let may_fail = !is_replica || 2 * (others_failed as u64 + 1) < world.replicas;
        let luck = world.random.random_range(0..12);
        match fault {
            Fault::Kill(loss) if matches!(loss, Loss::Rollback | Loss::Wipe) && may_fail => {
                world.kill(target, loss);
                self.lost.extend(is_replica.then(|| target.to_owned()));
            }
            // A disk that has been made to fail is mended only by a power cut.
            Fault::Kill(Loss::Process) if !world.machines[target].doomed => {
                world.kill(target, Loss::Process);
            }
            Fault::Kill(_) => world.kill(target, Loss::Unsynced),
            Fault::DieWhileWriting => {
                world.disk(target).fail_after(luck);
                world.machine(target).doomed = true;
            }
            Fault::PowerCutEverywhere if luck < 4 => {
                let running = world.machines.iter().filter(|(_, it)| it.running.is_some());
                for name in running.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                    world.kill(&name, Loss::Unsynced);
                    self.repair_later(world, name);
                }
            }
            Fault::Pause => world.set_paused(target, true),
            Fault::Cut => world.set_cut(target, true),
            Fault::PartialCut => {
                for other in world.machines.keys() {
                    let routes = [
                        (target.into(), other.clone()),
                        (other.clone(), target.into()),
                    ];
                    let failing = routes.into_iter().filter(|_| world.random.random_bool(0.4));
                    world.network.lock().cuts.extend(failing);
                }
            }
            Fault::SlowDisk => world
                .disk(target)
                .set_max_latency(Duration::from_millis(50) * luck),
            Fault::FullDisk => {
                let disk = world.disk(target);
                disk.set_capacity(None);
                let used = u64::MAX - disk.free_bytes().expect("a simulated disk always says");
                disk.set_capacity(Some(used + RESERVE_BYTES * u64::from(luck) / 12));
                world.machine(target).doomed = true;
            }
            Fault::CorruptPayload if is_replica && may_fail => {
                world.rot(target).corrupt(PAYLOAD_FOLDER);
                self.damaged.insert(target.into());
            }
            Fault::CorruptPayload if !is_replica => _ = world.disk(target).corrupt(""),
            Fault::BackUp => world.back_up(target),
            Fault::ReplaceReplica if self.replaced.is_none() && self.twin.is_none() => {
                let old = world.random.random_range(1..=world.replicas);
                self.calls.push(world.replace_replica(old));
                self.replaced = Some(old);
            }
            Fault::FailSync if is_replica => world.disk(target).fail_next_sync(PAYLOAD_FOLDER),
            _ if is_replica && may_fail => self.harm(world, fault, target),
            _ => {}
        }
    }

    /// The faults that cost a replica's disk.
    fn harm(&mut self, world: &mut World, fault: Fault, target: &str) {
        match fault {
            Fault::TearPack => {
                world.kill(target, Loss::Unsynced);
                if let Some((pack, at)) = spot_in_a_pack(world, target) {
                    world.harm(target).truncate(&pack, at);
                    self.lost.insert(target.into());
                }
            }
            Fault::ZeroSector => {
                if let Some((pack, at)) = spot_in_a_pack(world, target) {
                    world.zero_unseen(target, &pack, at..at + SECTOR_BYTES);
                    self.damaged.insert(target.into());
                }
            }
            Fault::BadSector => {
                world.kill(target, Loss::Unsynced);
                let in_log = (LOG_FILE.to_owned(), world.random.random_range(0..2000));
                let in_pack = spot_in_a_pack(world, target).filter(|_| world.random.random());
                let (path, at) = in_pack.unwrap_or(in_log);
                world.rot(target).spoil(&path, at..at + SECTOR_BYTES);
                self.damaged.insert(target.into());
            }
            Fault::WipeWhileRunning => {
                world.wipe_while_running(target);
                self.lost.insert(target.into());
            }
            Fault::Twin if self.replaced.is_none() && self.twin.is_none() => {
                let twin = world.start_twin(world.machines[target].number);
                let until = world.now() + LONGEST_FAULT.mul_f64(world.random.random());
                self.twin = Some((twin, target.into(), until));
                self.damaged.insert(target.into());
            }
            _ => {}
        }
    }

    fn repair_later(&mut self, world: &mut World, name: String) {
        let lasts = LONGEST_FAULT.mul_f64(world.random.random::<f64>().powi(3));
        self.repairs.insert(name, world.now() + lasts);
    }
}

fn spot_in_a_pack(world: &mut World, name: &str) -> Option<(String, u64)> {
    let disk = world.machines[name].disk.clone();
    let pack = disk
        .list(PAYLOAD_FOLDER)
        .ok()?
        .into_iter()
        .choose(&mut world.random)?;
    let path = format!("{PAYLOAD_FOLDER}/{pack}");
    let at = world
        .random
        .random_range(0..disk.length(&path).ok()??.max(1));
    Some((path, at))
}

fn repair(world: &mut World, name: &str) {
    if world.machines[name].doomed {
        world.kill(name, Loss::Unsynced);
    }
    world.disk(name).set_max_latency(DISK_LATENCY);
    world.set_cut(name, false);
    world.set_paused(name, false);
    world.start(name);
}
