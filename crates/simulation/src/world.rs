//! The machines of one run: starting, stopping and stepping their processes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use disk::SimulatedDisk;
use jiff::{SignedDuration, Timestamp};
use promises::{Probe, Violation};
use protocol::{Caller, Client, Error, Handler, Health, History, Identity, Role};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use registry::api::Service;
use registry::{Front, Lanes, Replica, Retention, Surroundings, Tuning};
use summary::Digest;
use tokio::task::JoinHandle;

use crate::network::{Arrival, SharedNetwork};
use crate::plant::Host;
use crate::process::{Process, TICK, result_of};
use crate::scheduler;
use crate::site::BoxSite;
use crate::stores::Stores;

pub const AREAS: [&str; 4] = ["a1", "a2", "a3", "a4"];
pub const SCHEDULERS: [&str; 2] = ["scheduler-1", "scheduler-2"];
const PROBE_EVERY_TICKS: u128 = 10;
/// Word of every start has got round after this long without a cut, a pause or a twin.
const CALM: Duration = Duration::from_secs(2);
pub const RESERVE_BYTES: u64 = 200_000;

pub fn replica_name(id: u64) -> String {
    format!("registry-{id}")
}

/// Further copies of an area run on machines called `AREA@2` and `AREA@3`.
pub(crate) fn identity_on(machine: &str) -> &str {
    machine.split('@').next().unwrap_or(machine)
}

/// What becomes of a stopped machine's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Only what was not synced is lost.
    Unsynced,
    /// It goes back to what [`World::back_up`] last saw.
    Rollback,
    Wipe,
    /// Only the process dies, and the page cache outlives it.
    Process,
}

/// How a machine is up, but slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limp {
    /// Its link carries so many bytes a second, each way.
    Thin(f64),
    /// Its process runs for one tick in so many.
    Starved(u128),
}

pub(crate) struct Machine {
    pub role: Role,
    pub disk: Arc<SimulatedDisk>,
    backup: SimulatedDisk,
    /// A disk for its key alone, which no fault touches. Otherwise the key shares the state's fate.
    keys: Option<Arc<SimulatedDisk>>,
    /// It outlasts a process, but no power cut.
    memory: Arc<SimulatedDisk>,
    skew: Arc<Mutex<SignedDuration>>,
    pub running: Option<Running>,
    /// Whether its disk has been made to fail, so that its process may stop by itself.
    pub doomed: bool,
    /// The number that a replica runs under.
    pub number: u64,
    /// The replicas that its config lists.
    listed: BTreeMap<u64, String>,
    /// When its disk last lost something that was synced.
    pub harmed_at: Option<Duration>,
    /// Whether a start under its number may be missing from its disk, and so take it by surprise.
    pub forgets_a_boot: bool,
    /// Whether its disk has damage that shows only when it is read.
    pub has_rot: bool,
    pub retention: Option<Retention>,
}

impl Machine {
    fn new(role: Role, number: u64, replicas: u64, random: &mut ChaCha8Rng) -> Self {
        Self {
            role,
            disk: Arc::new(SimulatedDisk::new(random.random())),
            backup: SimulatedDisk::new(random.random()),
            keys: None,
            memory: SimulatedDisk::new(0).into(),
            skew: Arc::default(),
            running: None,
            doomed: false,
            number,
            // No config lists a spare, so its address must be learnt from the cluster.
            listed: (1..=replicas).map(|id| (id, replica_name(id))).collect(),
            harmed_at: None,
            forgets_a_boot: false,
            has_rot: false,
            retention: None,
        }
    }
}

pub(crate) struct Running {
    pub process: Process,
    /// Ends with the cause if the process stops by itself.
    main: JoinHandle<String>,
    pub started_ns: u64,
    /// The payloads that a replica must hold before it votes. Emptied once that has been checked.
    pub owed: BTreeSet<Digest>,
    pub paused: bool,
    /// It is of another cluster, so the promises don't bind it.
    is_apart: bool,
    /// When its disk was last wiped under it.
    pub wiped_at: Option<Duration>,
    /// When its claim to lack no payload was last checked, if it has stood since.
    pub claim_checked_at: Option<Duration>,
    /// Set once a replica has read its disk.
    pub server: Rc<OnceCell<(Replica, Front<Service>)>>,
}

/// A simulated exchange. Its processes are `registry-N`, `scheduler-N` and `aN`.
pub struct World {
    pub random: ChaCha8Rng,
    /// With these in its config, a new client finds the members as a real one does. Otherwise it calls
    /// every machine, and names no cluster.
    pub clients_list: Option<Vec<String>>,
    pub(crate) network: SharedNetwork,
    pub(crate) machines: BTreeMap<String, Machine>,
    pub(crate) limps: BTreeMap<String, Limp>,
    pub(crate) sites: BTreeMap<String, BoxSite>,
    /// The founding replicas are 1 to this. The next is a spare, which starts only when told to.
    pub(crate) replicas: u64,
    /// Stands for people and outside systems, and suffers no faults.
    pub(crate) conductor: Process,
    pub(crate) history: Arc<Mutex<String>>,
    pub(crate) probes: Vec<Probe>,
    /// The payloads that a replica has been seen to acknowledge, and when.
    pub(crate) saved: BTreeMap<Digest, Duration>,
    /// What the disks show that no client has seen.
    pub(crate) on_disks: Vec<Violation>,
    /// What went wrong that no history shows.
    pub(crate) failures: Vec<String>,
    /// When a replica was last kept from hearing of a start.
    unrest_at: Duration,
    tuning: Tuning,
    pub(crate) stores: Stores,
    pub(crate) offers: Option<scheduler::Offers>,
}

impl World {
    /// Machines with empty disks, and nothing running.
    pub fn new(seed: u64, replicas: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let roles = (1..=replicas + 1)
            .map(|id| (replica_name(id), Role::Replica, id))
            .chain(SCHEDULERS.map(|name| (name.into(), Role::Scheduler, 0)))
            .chain(AREAS.map(|name| (name.into(), Role::Area, 0)));
        let machine = |(name, role, id)| (name, Machine::new(role, id, replicas, &mut random));
        Self {
            machines: roles.map(machine).collect(),
            network: SharedNetwork::new(random.random()),
            limps: BTreeMap::new(),
            sites: AREAS.map(|area| (area.into(), BoxSite::new(area))).into(),
            replicas,
            conductor: Process::new("conductor", random.random(), Duration::ZERO),
            history: Arc::default(),
            probes: Vec::new(),
            saved: BTreeMap::new(),
            on_disks: Vec::new(),
            failures: Vec::new(),
            unrest_at: Duration::ZERO,
            stores: Stores::default(),
            offers: None,
            tuning: Tuning {
                snapshot_every: [10, 40, 5000][random.random_range(0..3)],
                log_room_bytes: random.random_range(0..4000),
                page_bytes: random.random_range(200..3000),
                pack_bytes: 1 << random.random_range(8..18),
                spreading_bytes: random.random_range(1..1000),
                reserve_bytes: RESERVE_BYTES,
            },
            random,
            clients_list: None,
        }
    }

    pub fn now(&self) -> Duration {
        self.network.lock().now
    }

    pub fn disk(&self, name: &str) -> &SimulatedDisk {
        &self.machines[name].disk
    }

    /// A client whose calls go into the history. Use it within [`World::call`].
    pub fn client(&mut self, role: Role, name: &str) -> Client {
        let seed = self.random.random();
        let (network, lines) = (self.network.clone(), self.history.clone());
        let history = History::new(format!("{name}-{seed:x}"), move |mut line| {
            line["at_ns"] = network.lock().stamp_ns().into();
            *lines.lock().expect("a simulated task panicked") += &format!("{line}\n");
            Ok(())
        });
        let socket = self.network.socket_on(
            name,
            Caller::simulated(Identity::new(role, identity_on(name))),
        );
        if let Some(listed) = self.clients_list.clone() {
            let vetted = Arc::new(protocol::Vetted::over(socket, &listed));
            return Client::new(vetted, listed, Some(history), seed);
        }
        let addresses = (1..=self.replicas + 1).map(replica_name).collect();
        Client::new(socket, addresses, Some(history), seed)
    }

    /// Starts a machine's process, unless it is running.
    pub fn start(&mut self, name: &str) {
        let machine = &self.machines[name];
        if machine.running.is_some() {
            return;
        }
        let (role, disk) = (machine.role, machine.disk.clone());
        let process = Process::new(name, self.random.random(), self.now());
        let server = Rc::new(OnceCell::new());
        let main = match role {
            Role::Replica => process.spawn(serve(self.surroundings(name), server.clone())),
            Role::Scheduler => process.spawn(scheduler::run(
                self.client(role, name),
                self.random.random(),
                self.offers.clone(),
            )),
            _ => {
                let (client, site) = (self.client(role, name), self.sites[name].clone());
                let (name, rogue) = (identity_on(name).to_owned(), site.plant().rogue);
                let first = self.now().as_millis() as usize / 100;
                process.spawn(async move {
                    if let Some(rogue) = rogue {
                        match rogue.run(client, name, first).await {}
                    }
                    let Err(error) = site.run(&name, &client, disk).await;
                    error.to_string()
                })
            }
        };
        let started_ns = self.network.lock().stamp_ns();
        let owed = self.saved.keys().copied().collect();
        self.machine(name).running = Some(Running {
            process,
            main,
            started_ns,
            owed,
            paused: false,
            is_apart: false,
            wiped_at: None,
            claim_checked_at: None,
            server,
        });
    }

    /// Starts a replica of another cluster, which clients can reach and no check looks into.
    pub fn start_apart(&mut self, name: &str) {
        self.start(name);
        let running = self.machine(name).running.as_mut().expect("it has started");
        (running.is_apart, running.owed) = (true, BTreeSet::new());
    }

    /// Cuts a machine's power.
    pub fn kill(&mut self, name: &str, loss: Loss) {
        let (seed, now) = (self.random.random(), self.now());
        let machine = self.machine(name);
        (machine.running, machine.doomed) = (None, false);
        machine.disk = match loss {
            Loss::Process => machine.disk.clone(),
            Loss::Unsynced => machine.disk.after_power_cut().into(),
            Loss::Rollback => machine.backup.after_power_cut().into(),
            Loss::Wipe => SimulatedDisk::new(seed).into(),
        };
        if !matches!(loss, Loss::Process) {
            machine.memory = SimulatedDisk::new(0).into();
        }
        if matches!(loss, Loss::Rollback | Loss::Wipe) {
            (machine.harmed_at, machine.forgets_a_boot) = (Some(now), true);
        }
        let host = self.sites.get(name).and_then(|it| it.plant().host.clone());
        (host.iter().filter(|_| loss != Loss::Process)).for_each(Host::cut_power);
        self.network.lock().reset_connections(name);
    }

    /// Adds one more machine that could be a replica, with a number of its own, unless it is there.
    pub fn add_spare(&mut self, id: u64) {
        let machine = Machine::new(Role::Replica, id, self.replicas, &mut self.random);
        self.machines.entry(replica_name(id)).or_insert(machine);
    }

    pub(crate) fn add_copy(&mut self, name: &str) {
        let machine = Machine::new(Role::Area, 0, self.replicas, &mut self.random);
        self.machines.insert(name.into(), machine);
        (self.sites).insert(name.into(), BoxSite::new(identity_on(name)));
    }

    /// Has each scheduler publish in pieces, and offer drafts, from its next start.
    pub fn publish_in_pieces(&mut self) {
        self.offers.get_or_insert_default();
        (self.sites.values()).for_each(|it| _ = it.plant().drafts.get_or_insert(0));
    }

    /// Gives each machine a second disk for its key, from its next start.
    pub fn keep_keys_apart(&mut self) {
        for machine in self.machines.values_mut() {
            (machine.keys).get_or_insert_with(|| SimulatedDisk::new(0).into());
        }
    }

    /// The disk that holds a machine's key.
    pub fn keys(&self, name: &str) -> &SimulatedDisk {
        let machine = &self.machines[name];
        machine.keys.as_ref().unwrap_or(&machine.disk)
    }

    /// Stops a machine's process, and gives it a copy of a disk from elsewhere.
    pub fn swap_disk(&mut self, name: &str, disk: &SimulatedDisk) {
        let memory = self.machine(name).memory.clone();
        self.kill(name, Loss::Wipe);
        self.machine(name).memory = memory;
        self.machine(name).disk = disk.after_power_cut().into();
    }

    /// Edits the replicas that a config lists, for the next start.
    pub fn config(&mut self, name: &str) -> &mut BTreeMap<u64, String> {
        &mut self.machine(name).listed
    }

    /// Starts the spare, with an empty disk, under a number that another machine has.
    pub fn start_twin(&mut self, id: u64) -> String {
        let spare = replica_name(self.replicas + 1);
        self.kill(&spare, Loss::Wipe);
        self.machine(&spare).number = id;
        self.harm(&replica_name(id));
        self.machine(&replica_name(id)).forgets_a_boot = true;
        self.start(&spare);
        spare
    }

    /// A disk to damage. The checks allow it time to find that out, and to mend it.
    pub fn harm(&mut self, name: &str) -> &SimulatedDisk {
        let now = self.now();
        let machine = self.machine(name);
        machine.harmed_at = Some(now);
        &machine.disk
    }

    /// A disk to damage in a way that only a read can find.
    pub fn rot(&mut self, name: &str) -> &SimulatedDisk {
        self.machine(name).has_rot = true;
        self.harm(name)
    }

    pub(crate) fn wipe_while_running(&mut self, name: &str) {
        let now = self.now();
        self.harm(name).wipe();
        self.doom(name);
        let machine = self.machine(name);
        machine.forgets_a_boot = true;
        if let Some(running) = &mut machine.running {
            running.wiped_at = Some(now);
        }
    }

    /// Lets a process stop by itself, as one must that can't write its log.
    pub fn doom(&mut self, name: &str) {
        self.machine(name).doomed = true;
    }

    pub fn set_paused(&mut self, name: &str, paused: bool) {
        if let Some(running) = &mut self.machine(name).running {
            running.paused = paused;
        }
    }

    pub fn set_limp(&mut self, name: &str, limp: Option<Limp>) {
        let bytes_a_second = match limp {
            Some(Limp::Thin(bytes_a_second)) => Some(bytes_a_second),
            _ => None,
        };
        self.network.lock().set_thin(name, bytes_a_second);
        self.limps.remove(name);
        self.limps.extend(limp.map(|it| (name.into(), it)));
    }

    /// Sets a replica's time of day this far ahead of the true one.
    pub fn set_skew(&mut self, name: &str, skew: SignedDuration) {
        let own = self.machines[name].skew.lock();
        *own.expect("a simulated task panicked") = skew;
    }

    /// Drops all traffic between one machine and the rest, or lets it pass again.
    pub fn set_cut(&mut self, name: &str, cut: bool) {
        let cuts = &mut self.network.lock().cuts;
        cuts.retain(|(from, to)| from != name && to != name);
        for other in self
            .machines
            .keys()
            .map(|it| &**it)
            .chain(["admin"])
            .filter(|_| cut)
        {
            cuts.extend([(name.into(), other.into()), (other.into(), name.into())]);
        }
    }

    /// Drops all that one machine sends to another.
    pub fn cut_link(&mut self, from: &str, to: &str) {
        self.network.lock().cuts.insert((from.into(), to.into()));
    }

    /// Drops one machine's calls to another, as a firewall does. Calls the other way still pass.
    pub fn block_calls(&mut self, from: &str, to: &str) {
        self.network.lock().blocked.insert((from.into(), to.into()));
    }

    /// Has every request that meets a cut arrive once that heals.
    pub fn deliver_after_cuts(&mut self) {
        self.network.lock().outlasting = 1.0;
    }

    /// Makes the cuts hit the requests that are already on their way.
    pub fn lose_packets_under_way(&mut self) {
        self.network.lock().send_requests_again();
    }

    pub fn mend_links(&mut self) {
        let mut network = self.network.lock();
        (network.cuts, network.blocked) = Default::default();
    }

    /// Keeps a copy of a machine's disk, for [`Loss::Rollback`].
    pub fn back_up(&mut self, name: &str) {
        let machine = self.machine(name);
        machine.backup = machine.disk.after_power_cut();
    }

    /// A running replica's handle.
    pub fn replica(&self, name: &str) -> Option<&Replica> {
        let running = self.machines[name].running.as_ref();
        Some(&running.filter(|it| !it.is_apart)?.server.get()?.0)
    }

    /// What a running replica says of itself.
    pub fn health(&self, name: &str) -> Option<Health> {
        let (running, replica) = (self.machines[name].running.as_ref()?, self.replica(name)?);
        Some(running.process.inside(|| replica.health()))
    }

    /// The replica that leads in the highest term.
    pub fn leader(&self) -> Option<String> {
        let term = |name: &String| {
            let health = self.health(name)?;
            (health.serving && health.leader == Some(health.id)).then_some(health.term)
        };
        let leading = (self.machines.keys()).filter_map(|name| Some((term(name)?, name)));
        leading.max().map(|(_, name)| name.clone())
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| None::<()>);
    }

    /// Runs until `done` gives something, or else for `limit`.
    pub fn run_until<T>(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&Self) -> Option<T>,
    ) -> Option<T> {
        let deadline = self.now() + limit;
        while self.now() < deadline {
            if let Some(value) = done(self) {
                return Some(value);
            }
            self.step();
        }
        None
    }

    /// Starts a future outside all the machines.
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> JoinHandle<T> {
        self.conductor.spawn(future)
    }

    /// Runs a future outside all the machines. `None` if it takes longer than `limit`.
    pub fn call<T: 'static>(
        &mut self,
        limit: Duration,
        future: impl Future<Output = T> + 'static,
    ) -> Option<T> {
        let mut task = self.spawn(future);
        let result = self.run_until(limit, |_| result_of(&mut task));
        task.abort();
        result
    }

    /// Starts a future within a machine's process, which it dies with.
    pub(crate) fn spawn_in(&self, name: &str, future: impl Future<Output = ()> + 'static) {
        if let Some(running) = &self.machines[name].running {
            running.process.spawn(future);
        }
    }

    pub(crate) fn machine(&mut self, name: &str) -> &mut Machine {
        self.machines
            .get_mut(name)
            .expect("there is such a machine")
    }

    fn step(&mut self) {
        let arrivals = self.network.lock().arrivals();
        arrivals
            .into_iter()
            .for_each(|arrival| self.deliver(arrival));
        let now = self.now();
        let _span = tracing::error_span!("at", ?now).entered();
        let mut stopped = Vec::new();
        for (name, machine) in &mut self.machines {
            let tick = now.as_millis() / TICK.as_millis();
            let is_starved = matches!(self.limps.get(name), Some(&Limp::Starved(of)) if !tick.is_multiple_of(of));
            if let Some(running) = (machine.running.as_mut()).filter(|it| !it.paused && !is_starved)
            {
                running.process.step(now);
                stopped.extend(result_of(&mut running.main).map(|cause| (name.clone(), cause)));
            }
        }
        self.conductor.step(now);
        for (name, cause) in stopped {
            let machine = &self.machines[&name];
            // One that has lost its disk can't tell late word of its last life from a twin.
            let is_ousted = cause.contains("another process") && machine.forgets_a_boot;
            let has_twin = (self.machines.iter()).any(|(other, it)| {
                *other != name && it.number == machine.number && it.running.is_some()
            });
            let is_starting = (self.replica(&name)).is_some_and(|it| !it.has_joined());
            let is_rightful = is_ousted || (is_starting && cause.contains("could not write"));
            if !(machine.doomed || is_rightful) {
                self.failures
                    .push(format!("{name} stopped by itself: {cause}"));
            }
            self.kill(&name, Loss::Unsynced);
            // As its service manager would.
            if is_rightful && !has_twin {
                self.start(&name);
            }
        }
        self.check_joiners();
        if (now.as_millis() / TICK.as_millis()).is_multiple_of(PROBE_EVERY_TICKS) {
            self.probe();
            self.note_saved();
            self.check_horizon();
            self.check_claims();
            self.end_excuses();
            self.network.lock().cancel_abandoned();
        }
        self.network.lock().now += TICK;
    }

    /// A replica that has run through a calm knows every start under its number.
    fn end_excuses(&mut self) {
        let (now, network) = (self.now(), self.network.lock());
        let is_unwell = |(name, it): (&String, &Machine)| {
            let is_paused = it.running.as_ref().is_some_and(|it| it.paused);
            it.role == Role::Replica && (is_paused || *name != replica_name(it.number))
        };
        if !(network.cuts.is_empty() && network.blocked.is_empty() && self.limps.is_empty())
            || self.machines.iter().any(is_unwell)
        {
            self.unrest_at = now;
        }
        for machine in self.machines.values_mut().filter(|it| !it.doomed) {
            let Some(running) = &machine.running else {
                continue;
            };
            let calm_since = Duration::from_nanos(running.started_ns).max(self.unrest_at);
            let has_joined = running.server.get().is_some_and(|(it, _)| it.has_joined());
            machine.forgets_a_boot &= !(has_joined && now > calm_since + CALM);
        }
    }

    fn deliver(
        &self,
        Arrival {
            call,
            to,
            caller,
            expected,
            method,
            body,
            ..
        }: Arrival,
    ) {
        let running = self.machines[&to].running.as_ref();
        let host = self.sites.get(&to).and_then(|it| it.plant().host.clone());
        if let Some((running, station)) = running.zip(host.and_then(|it| it.station())) {
            let network = self.network.clone();
            let handler = running.process.spawn(async move {
                let reply = station.answer(body).await;
                network.lock().reply(call, Ok(reply));
            });
            return self.network.lock().handled_by(call, handler.abort_handle());
        }
        let Some(running) = running.filter(|running| running.server.get().is_some()) else {
            let refused = Error::Unavailable(format!("{to} refused the connection"));
            return self.network.lock().reply(call, Err(refused));
        };
        let (server, network) = (running.server.clone(), self.network.clone());
        let handler = running.process.spawn(async move {
            let (_, front) = server.get().expect("it was checked on arrival");
            let answer = async {
                front.check(&expected)?;
                let admission = front.admit(&caller, method)?;
                let (reply, held) = front.handle_holding(&caller, method, body).await?;
                Ok((reply, (admission, held)))
            };
            let answer: Result<_, Error> = answer.await;
            let reply = answer.as_ref().map(|it| it.0.clone());
            network.lock().reply(call, reply.map_err(Error::clone));
            // A reply keeps its place and its memory until it has been read.
            while network.lock().is_unread(call) {
                tokio::time::sleep(10 * TICK).await;
            }
        });
        self.network.lock().handled_by(call, handler.abort_handle());
    }

    fn surroundings(&mut self, name: &str) -> Surroundings {
        let socket = self
            .network
            .socket(Caller::simulated(Identity::new(Role::Replica, name)));
        let (network, skew) = (self.network.clone(), self.machines[name].skew.clone());
        let Machine { disk, keys, .. } = &self.machines[name];
        Surroundings {
            id: self.machines[name].number,
            addresses: self.machines[name].listed.clone(),
            disk: disk.clone(),
            keys: keys.as_ref().unwrap_or(disk).clone(),
            memory: Some(self.machines[name].memory.clone()),
            lanes: Lanes::shared(socket),
            clock: Box::new(move || {
                let skew = *skew.lock().expect("a simulated task panicked");
                Timestamp::UNIX_EPOCH + network.lock().now + skew
            }),
            revoked: Default::default(),
            boot: self.random.random(),
            tuning: self.tuning.clone(),
            retention: self.machines[name].retention.clone(),
        }
    }
}

async fn serve(world: Surroundings, server: Rc<OnceCell<(Replica, Front<Service>)>>) -> String {
    match Replica::open(world).await {
        Ok((replica, running)) => {
            let service = Service::new(replica.clone());
            server.get_or_init(|| (replica.clone(), Front::new(replica, service)));
            running.await.to_string()
        }
        Err(error) => error.to_string(),
    }
}
