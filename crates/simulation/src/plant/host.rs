//! The machine that a real station runs on: its clocks, and the disk of its input folder.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use area::runner::{Remote, StationRunner, Surroundings};
use disk::{Disk, SimulatedDisk};
use documents::{Holdings, Kept, MARKER, Name};
use jiff::{SignedDuration, Timestamp};
use protocol::{Caller, Client, Error, Identity, Role};
use station::Config;
use station::clock::Now;

use crate::network::SharedNetwork;

/// It outlives the area's process.
#[derive(Clone)]
pub struct Host {
    name: &'static str,
    config: Arc<Config>,
    network: SharedNetwork,
    machine: Arc<Mutex<Machine>>,
}

pub struct Machine {
    /// Time that has passed for everyone, with no process running.
    pub skipped: Duration,
    pub clock_error: SignedDuration,
    pub boots: u32,
    /// It is apart from the state's disk, so a fault may strike either or both.
    pub folder: Arc<SimulatedDisk>,
    /// Whether its copy has left it, in a pool.
    pub is_vacant: bool,
    station: Weak<StationRunner>,
}

/// Forgets the station when its process dies.
struct Running<'a>(&'a Host);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.machine().station = Weak::new();
    }
}

impl Host {
    pub fn new(name: &'static str, config: Config, network: SharedNetwork, seed: u64) -> Self {
        let machine = Machine {
            skipped: Duration::ZERO,
            clock_error: SignedDuration::ZERO,
            boots: 0,
            folder: SimulatedDisk::new(seed).into(),
            is_vacant: false,
            station: Weak::new(),
        };
        Self {
            name,
            config: config.into(),
            network,
            machine: Arc::new(machine.into()),
        }
    }

    /// The same machine, with another config.
    pub fn with(&self, change: impl FnOnce(&mut Config)) -> Self {
        let mut host = self.clone();
        change(Arc::make_mut(&mut host.config));
        host
    }

    pub fn archive(&self) -> Option<&std::path::Path> {
        self.config.archive.as_deref()
    }

    pub fn machine(&self) -> MutexGuard<'_, Machine> {
        self.machine.lock().expect("a simulated task panicked")
    }

    pub fn station(&self) -> Option<Arc<StationRunner>> {
        self.machine().station.upgrade()
    }

    pub fn outputs(&self) -> PathBuf {
        self.config.state.join("outputs")
    }

    /// The incarnation that its outputs name.
    pub fn named(&self) -> Option<u64> {
        let text = std::fs::read_to_string(self.outputs().join("incarnation"));
        text.ok()?.trim().parse().ok()
    }

    /// The copy on another machine, as this one calls it.
    pub fn remote(&self, machine: &str) -> Remote {
        let caller = Caller::simulated(Identity::new(Role::Area, super::AREA));
        Remote {
            link: self.network.socket_on(self.name, caller),
            address: machine.into(),
        }
    }

    /// The true time.
    pub fn time(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH + self.network.lock().now + self.machine().skipped
    }

    fn now(&self) -> Now {
        let time = self.time();
        let wall = time + self.machine().clock_error;
        Now {
            steady: time.as_duration().unsigned_abs(),
            wall,
            // Only differences count, and a slow clock must not take it before the epoch.
            files: std::time::UNIX_EPOCH
                + (wall + Duration::from_hours(24))
                    .as_duration()
                    .unsigned_abs(),
        }
    }

    pub fn folder(&self) -> Arc<SimulatedDisk> {
        self.machine().folder.clone()
    }

    pub fn cut_power(&self) {
        let folder = self.folder().after_power_cut();
        self.machine().folder = folder.into();
    }

    /// The documents that would outlast a power cut.
    pub fn synced(&self) -> Holdings {
        Holdings::read(&self.folder().synced()).expect("a copy of a disk has no faults")
    }

    /// Puts a file in the folder, as a careful sender does. A full disk may not take it.
    pub fn write(&self, name: &str, text: &str) -> std::io::Result<()> {
        disk::replace(&*self.folder(), name, text.as_bytes())
    }

    pub fn deliver(&self, name: &Name, text: &str) -> std::io::Result<()> {
        self.write(&name.to_string(), text)?;
        self.write(&format!("{name}{MARKER}"), "")
    }

    pub async fn run(
        &self,
        area: &str,
        client: &Client,
        disk: Arc<dyn Disk>,
    ) -> Result<Infallible, Error> {
        let host = self.clone();
        let around = Surroundings {
            clocks: Arc::new(move || host.now()),
            disk: disk.clone(),
            has_threads: false,
            memory: Some(self.config.state.clone()),
            boot: format!("{} {}", self.name, self.machine().boots),
            seat: (self.config.standby.as_ref())
                .filter(|it| it.peer.is_empty())
                .map(|_| pool::Seat {
                    machine: self.name.into(),
                    is_alone: false,
                }),
            other: (self.config.standby.as_ref()).map(|it| self.remote(&it.peer)),
        };
        let opened = Kept::open(self.folder(), station::inputs::RULES).await;
        let kept = opened.map_err(|it| Error::Unknown(it.to_string()))?;
        let (station, jobs) = StationRunner::new(area, &self.config, around, kept);
        self.machine().station = Arc::downgrade(&station);
        let _running = Running(self);
        tokio::select! {
            biased;
            never = station.run(jobs, client) => match never {},
            stop = agent::run(area, client, disk, &station, false) => stop,
        }
    }
}
