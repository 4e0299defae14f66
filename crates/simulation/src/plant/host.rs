//! The machine that a real station runs on: its clocks, and an input folder that needs no disk or thread.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use area::Config;
use area::station::{Folder, Now, Reader, Remote, Revision, Station, Surroundings};
use disk::Disk;
use inbox::{Arrival, Content, File, Files, GivesWay, Reader as _, Snapshot, Way};
use jiff::{SignedDuration, Timestamp};
use protocol::{Caller, Client, Error, Identity, Role};

use crate::network::SharedNetwork;

/// It outlives the area's process.
#[derive(Clone)]
pub struct Host {
    name: &'static str,
    config: Arc<Config>,
    network: SharedNetwork,
    machine: Arc<Mutex<Machine>>,
}

#[derive(Default)]
pub struct Machine {
    /// Time that has passed for everyone, with no process running.
    pub skipped: Duration,
    pub clock_error: SignedDuration,
    pub boots: u32,
    pub folder: Files,
    /// The station's copy of the files in force, which shares the fate of its disk.
    pub saved: Files,
    inbox: Option<Arc<Inbox>>,
    station: Weak<Station>,
}

struct Inbox {
    host: Host,
    reader: Reader,
    /// With what the folder then held.
    revision: Mutex<(Revision, Files)>,
}

impl Inbox {
    fn last(&self) -> MutexGuard<'_, (Revision, Files)> {
        self.revision.lock().expect("a simulated task panicked")
    }

    /// Judges the folder after the set in force, or after an `imposed` one. Its changes came that `way`.
    fn accept(&self, way: Way, imposed: Option<Revision>) {
        let files = self.host.machine().folder.clone();
        let ((revision, before), time) = (&mut *self.last(), self.host.now().files);
        let mut new = inbox::accept(&self.reader, &files, imposed.as_ref().unwrap_or(revision));
        for name in self.reader.names(&files) {
            let arrival = match (files.get(&name), revision.arrivals.get(&name)) {
                (file, Some(known)) if file == before.get(&name) => *known,
                (None, None) => Arrival::MISSING,
                (None, Some(_)) => Arrival::at(Content::Removed, way, time),
                (Some(file), _) => Arrival {
                    between: (way != Way::Found).then_some([time; 2]),
                    ..Arrival::at(Content::of(&file.bytes), way, file.delivered)
                },
            };
            new.arrivals.insert(name, arrival);
        }
        *before = files;
        if (&new.files, &new.refused, &new.arrivals)
            != (&revision.files, &revision.refused, &revision.arrivals)
        {
            *revision = new.into();
            self.host.machine().saved = revision.files.clone();
            self.reader.take(revision);
        }
    }
}

impl Folder for Inbox {
    fn take_in(self: Arc<Self>) {
        self.accept(Way::Watched, None);
    }

    fn reconsider(self: Arc<Self>) {
        self.take_in();
    }

    /// They are saved as they come into force.
    fn save(&self) {}

    fn can_read(&self, name: &str) -> bool {
        self.host.machine().folder.contains_key(name)
    }

    fn impose(&self, files: &Files, gives_way: &GivesWay) -> Result<(), String> {
        let (revision, mut folder) = self.last().clone();
        let value = self.reader.parse(files, revision.in_force())?;
        for name in self.reader.names(files) {
            if gives_way(&name, folder.get(&name)) {
                folder.remove(&name);
                folder.extend(files.get(&name).map(|it| (name, it.clone())));
            }
        }
        self.host.machine().folder = folder;
        self.accept(
            Way::Imposed,
            Some(Snapshot::of(files.clone(), Ok(value.into())).into()),
        );
        Ok(())
    }
}

/// Ends the watch on the folder when its process dies.
struct Watch<'a>(&'a Host);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.0.machine().inbox = None;
        self.0.machine().station = Weak::new();
    }
}

impl Host {
    pub fn new(name: &'static str, config: Config, network: SharedNetwork) -> Self {
        Self {
            name,
            config: config.into(),
            network,
            machine: Arc::default(),
        }
    }

    /// The same machine, with a tie in its config.
    pub fn with_tie(&self, tie: area::Tie) -> Self {
        let mut host = self.clone();
        Arc::make_mut(&mut host.config).ties.push(tie);
        host
    }

    pub fn machine(&self) -> MutexGuard<'_, Machine> {
        self.machine.lock().expect("a simulated task panicked")
    }

    pub fn station(&self) -> Option<Arc<Station>> {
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

    pub fn deliver(&self, name: &str, text: &str) {
        let file = File::new(text.as_bytes().into(), self.now().files);
        self.machine().folder.insert(name.into(), file);
        self.ring();
    }

    pub fn remove(&self, name: &str) {
        self.machine().folder.remove(name);
        self.ring();
    }

    fn ring(&self) {
        let inbox = self.machine().inbox.clone();
        inbox.into_iter().for_each(Folder::take_in);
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
            other: (self.config.standby.as_ref()).map(|it| self.remote(&it.peer)),
        };
        let (station, jobs, inbox) = Station::new(area, &self.config, around, |it| self.open(it));
        self.machine().inbox = Some(inbox);
        self.machine().station = Arc::downgrade(&station);
        let _watch = Watch(self);
        tokio::select! {
            biased;
            never = station.run(jobs, client) => match never {},
            stop = area::agent::run(area, client, disk, &station, false) => stop,
        }
    }

    fn open(&self, reader: Reader) -> Arc<Inbox> {
        let unread = Snapshot::of(Files::new(), Err("it has not been read".into()));
        let saved = self.machine().saved.clone();
        let saved = Arc::new(inbox::accept(&reader, &saved, &unread));
        reader.take(&saved);
        let inbox = Arc::new(Inbox {
            host: self.clone(),
            reader,
            revision: Mutex::new((saved, Files::new())),
        });
        inbox.accept(Way::Found, None);
        inbox
    }
}
