//! One machine of a pool: the process that `flexgate areas` is.

mod balancing;
mod processes;
mod serving;
mod steering;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::extract::Request;
use axum::response::Response;
use disk::{Format, RealDisk};
use idling::rest;
use protocol::pair::{LOCAL, Listener};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sd_notify::NotifyState;
use serde::{Deserialize, Serialize};
use station::Standby;
use tokio::net::UnixListener;
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::key::Key;
use crate::peers::{self, DOOR};
use crate::settings::port_of;
use crate::{
    Control, Copy, Detour, Directory, Orders, Peers, Report, SETTINGS, Settings, View, api, http,
};

const ORDERS: &str = ".pool/orders";
const ORDERS_FORMAT: Format = Format {
    name: "pool's orders",
    version: 1,
};
const TICK: Duration = Duration::from_secs(1);
/// The name of a machine that has no settings.
const ALONE: &str = "local";

pub struct Options {
    pub machine: Option<String>,
    /// Where the other machines reach it.
    pub listen: Option<String>,
    pub api: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    /// The one other machine of a pair that has no settings.
    pub peer: Option<String>,
    pub log_json: bool,
    /// Logs a line of an area's. It must not wait.
    pub log: fn(&[u8]),
    /// Withdraws the outputs of an area that has no process, for that cause.
    pub withdraw: fn(&station::Config, &str),
}

/// What an area's process is told by its machine's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Membership {
    /// Where to answer its machine.
    pub socket: String,
    /// If its machine has a pool's settings: with that machine's folder.
    place: Option<(Seat, PathBuf)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Seat {
    pub machine: String,
    /// Whether the pool has no other, so that one copy must do.
    pub is_alone: bool,
}

impl Membership {
    /// Unlike an argument, it is hidden from other users.
    const VARIABLE: &str = "FLEXGATE_MEMBERSHIP";

    /// That of this process, if `flexgate areas` has started it.
    pub fn own() -> Option<Self> {
        serde_json::from_str(&std::env::var(Self::VARIABLE).ok()?).ok()
    }

    /// For an area whose config names its other copy. The pool then never moves it.
    pub fn stay_put(&mut self) {
        self.place = None;
    }

    pub fn place(&self) -> Option<(Seat, Directory)> {
        let (seat, folder) = self.place.as_ref()?;
        Some((seat.clone(), Directory::of(folder)))
    }

    pub fn detour(&self, area: &str) -> Option<Detour> {
        let (seat, folder) = self.place.as_ref()?;
        Some(Detour {
            control: Control::of(folder).ok()?,
            machine: seat.machine.clone(),
            area: area.into(),
        })
    }
}

pub struct Machine {
    pub name: String,
    pub folder: PathBuf,
    options: Options,
    /// Begins its sockets' names, which nobody can take before it.
    secret: u128,
    pub peers: Arc<Peers>,
    pub report: watch::Sender<Report>,
    /// Changes with the orders. The view changes far more often, and each area's keeper would wake for that.
    orders: watch::Sender<()>,
    /// A folder has come.
    arrived: Notify,
    /// The areas whose folders are being made.
    unpacking: Mutex<BTreeSet<String>>,
    /// Where it has sent each folder that had never run.
    sent_off: std::sync::Mutex<BTreeMap<String, String>>,
    /// The orders that are on the disk.
    saved: Mutex<Arc<Orders>>,
    troubles: std::sync::Mutex<BTreeMap<&'static str, String>>,
    /// The incarnations that its copies have run as since it started.
    claims: std::sync::Mutex<BTreeSet<(String, u64)>>,
}

/// Runs for ever, and starts any area that is added meanwhile. Its processes end with it.
pub async fn run(folder: &Path, options: Options) -> Result<Infallible> {
    idling::keep_in_step();
    let given = Settings::read(folder)?;
    let key = given.is_some().then(|| Key::read(folder)).transpose()?;
    let (name, settings) = match given {
        Some(_) if options.peer.is_some() => bail!("{SETTINGS} replaces --peer, so leave that out"),
        Some(settings) => (settings.own_name(options.machine.clone())?, settings),
        None => {
            ensure!(
                options.machine.is_none(),
                "{} has no {SETTINGS}",
                folder.display()
            );
            crate::areas_in(folder)?;
            let machines = [(ALONE.into(), String::new())].into();
            (
                ALONE.into(),
                Settings {
                    machines,
                    ..Settings::default()
                },
            )
        }
    };
    let control = take_folder(folder).await?;
    let program = std::env::current_exe()?;
    // A socket's path may have only about 100 bytes.
    std::env::set_current_dir(folder)?;
    let folder = std::env::current_dir()?;
    if key.is_some() {
        Directory::write(&folder, &settings)?;
        crate::parcel::recall(&folder)?;
    }
    let port = open_port(
        &options,
        settings.machines.get(&name).filter(|_| key.is_some()),
    )
    .await?;
    let machine = Machine::new(name, folder, options, key.clone(), settings)?;
    let routes = serving::routes(&machine);
    machine.peers.own_routes.get_or_init(|| routes.clone());
    tokio::spawn(http::serve(control, routes.clone()));
    if let Some(key) = key.clone() {
        tokio::spawn(peers::serve(
            http::bind(&machine.socket(DOOR))?,
            key,
            routes,
        ));
    }
    let settings = machine.peers.settings.borrow().clone();
    if let Some(address) = machine.options.api.or(settings.api) {
        let token = match &key {
            Some(key) => key.token(&machine.folder)?,
            None => documents::api::token(&machine.folder)?,
        };
        api::start(&machine, address, &token).await?;
    }
    if let Some(address) = machine.options.metrics.or(settings.metrics) {
        api::start_metrics(&machine, address).await?;
    }
    let relay = async {
        match &port {
            Some(port) => port.relay(|it| machine.address_of(it)).await,
            None => std::future::pending().await,
        }
    };
    tokio::select! {
        never = relay => Ok(never),
        never = machine.peers.keep_asking() => Ok(never),
        never = machine.keep_reporting() => Ok(never),
        never = machine.keep_settings(), if key.is_some() => Ok(never),
        never = machine.keep_running(&program) => Ok(never),
        never = machine.keep_steering() => Ok(never),
        never = machine.keep_balancing(), if key.is_some() => Ok(never),
        never = feed_watchdog() => Ok(never),
    }
}

/// A service manager restarts a machine's process that has hung, since no area can be reached without it.
async fn feed_watchdog() -> Infallible {
    loop {
        // A manager that doesn't read must not hold anything up.
        _ = spawn_blocking(|| sd_notify::notify(false, &[NotifyState::Watchdog])).await;
        rest(TICK).await;
    }
}

/// A process that has just been killed holds its socket a little longer.
async fn take_folder(folder: &Path) -> Result<UnixListener> {
    let socket = Control::of(folder)?.socket;
    for _ in 0..100 {
        match http::bind(&socket) {
            Ok(listener) => return Ok(listener),
            Err(_) => sleep(TICK / 50).await,
        }
    }
    bail!("another `flexgate areas` runs {}", folder.display())
}

async fn open_port(options: &Options, listed: Option<&String>) -> Result<Option<Listener>> {
    let Some(address) = listed.or(options.peer.as_ref()) else {
        ensure!(
            options.listen.is_none(),
            "--listen needs {SETTINGS} or --peer"
        );
        return Ok(None);
    };
    let port = port_of(address).context("--peer must be HOST:PORT, such as b.example:7480")?;
    // Each area has three pipes, and a socket for each call and each reader.
    let files = getrlimit(Resource::Nofile);
    let current = files
        .maximum
        .map(|it| it.min(1 << 16).max(files.current.unwrap_or(0)));
    setrlimit(Resource::Nofile, Rlimit { current, ..files }).ok();
    let usual = match listed.and_then(|it| it.parse::<SocketAddr>().ok()) {
        Some(own) if own.ip().is_loopback() || own.is_ipv6() => own.to_string(),
        _ => format!("0.0.0.0:{port}"),
    };
    Ok(Some(
        Listener::bind(options.listen.as_ref().unwrap_or(&usual)).await?,
    ))
}

impl Machine {
    fn new(
        name: String,
        folder: PathBuf,
        options: Options,
        key: Option<Key>,
        settings: Settings,
    ) -> Result<Arc<Self>> {
        let orders = ORDERS_FORMAT.load(&RealDisk::open(&folder)?, ORDERS);
        let orders =
            orders.inspect_err(|error| tracing::error!("the pool's orders are lost here: {error}"));
        let orders: Orders = orders.ok().flatten().unwrap_or_default();
        let mut view = View {
            own: name.clone(),
            orders: orders.clone().into(),
            ..View::default()
        };
        // Its first report must not say that it lacks them.
        let areas = crate::folders::areas_but(&folder, |_| false, |_| false)?.into_iter();
        let copy = |area: String| {
            let copy = Copy {
                is_rehearsal: crate::folders::is_rehearsal(&folder.join(&area)),
                ..Copy::default()
            };
            (area, copy)
        };
        let report = Report {
            machine: name.clone(),
            version: (rand::random::<u64>() >> 1) + 1,
            copies: areas.map(copy).collect(),
            orders,
            ..Report::default()
        };
        // The others' first reports are compared with it.
        view.machines.entry(name.clone()).or_default().report = report.clone().into();
        Ok(Arc::new(Self {
            saved: view.orders.clone().into(),
            peers: Peers::new(key, settings, view),
            report: watch::Sender::new(report),
            secret: rand::random(),
            orders: watch::Sender::default(),
            arrived: Notify::new(),
            unpacking: Mutex::default(),
            sent_off: Default::default(),
            troubles: Default::default(),
            claims: Default::default(),
            name,
            folder,
            options,
        }))
    }

    pub fn view(&self) -> View {
        self.peers.view.borrow().clone()
    }

    pub fn has_claimed(&self, area: &str, incarnation: u64) -> bool {
        let claims = self.claims.lock().expect("no holder panics");
        claims.contains(&(area.into(), incarnation))
    }

    fn socket(&self, area: &str) -> String {
        let name = summary::Digest::of(format!("{} {area}", self.secret).as_bytes());
        format!("flexgate-{name}")
    }

    /// For the machine's port.
    fn address_of(&self, name: &str) -> Option<String> {
        if name == DOOR {
            return Some(format!("{LOCAL}\0{}", self.socket(DOOR)));
        }
        let has_copy = self.report.borrow().copies.contains_key(name);
        has_copy.then(|| format!("{LOCAL}{name}/{}", Standby::SOCKET))
    }

    /// Sends a request to this machine's copy of an area.
    pub async fn send(&self, area: &str, request: Request) -> Result<Response> {
        let stream = http::connect(&self.socket(area)).await.ok();
        let stream = stream.filter(http::is_trusted);
        let stream = stream.with_context(|| format!("{area} has no process on {}", self.name))?;
        http::send(stream, request).await
    }

    fn change_report(&self, change: impl FnOnce(&mut Report) -> bool) {
        self.report.send_if_modified(|report| {
            let is_news = change(report);
            report.version += u64::from(is_news);
            is_news
        });
    }

    fn change_copy(&self, area: &str, change: impl FnOnce(&mut Copy)) {
        self.change_report(|report| {
            report.copies.get_mut(area).is_some_and(|copy| {
                let before = copy.clone();
                change(copy);
                *copy != before
            })
        });
    }

    fn note_trouble(&self, topic: &'static str, outcome: Result<()>) {
        let mut all = self.troubles.lock().expect("no holder panics");
        let before = all.remove(topic);
        if let Err(cause) = outcome.map_err(|it| format!("{it:#}")) {
            if before.as_ref() != Some(&cause) {
                tracing::error!("{cause}");
            }
            all.insert(topic, cause);
        }
        let first = all.values().next().cloned();
        self.change_report(|it| std::mem::replace(&mut it.trouble, first) != it.trouble);
    }

    fn change_orders(&self, change: impl FnOnce(&mut Orders)) {
        (self.peers.view).send_modify(|view| change(Arc::make_mut(&mut view.orders)));
    }

    async fn save_orders(&self) -> Result<()> {
        let mut saved = self.saved.lock().await;
        let (orders, folder) = (self.peers.view.borrow().orders.clone(), self.folder.clone());
        if orders != *saved {
            let save = move || {
                ORDERS_FORMAT
                    .save(&RealDisk::open(folder)?, ORDERS, &*orders)
                    .map(|()| orders)
            };
            *saved = (spawn_blocking(save).await?).context("the pool's orders can't be saved")?;
        }
        Ok(())
    }

    /// Passes on the orders that it has heard of, and saves them.
    async fn keep_reporting(&self) -> Infallible {
        let pass_on = async {
            let (mut views, mut last) = (self.peers.view.subscribe(), Arc::default());
            loop {
                let view = views.borrow_and_update().clone();
                let is_news = !Arc::ptr_eq(&last, &view.orders);
                last = view.orders.clone();
                self.orders.send_if_modified(|()| is_news);
                let hears =
                    Vec::from_iter(view.machines.keys().filter(|it| view.is_up(it)).cloned());
                self.change_report(|own| {
                    (is_news && own.orders.merge(&view.orders))
                        | (std::mem::replace(&mut own.hears, hears) != own.hears)
                });
                _ = views.changed().await;
            }
        };
        let save = async {
            loop {
                rest(TICK).await;
                self.note_trouble("orders", self.save_orders().await);
            }
        };
        tokio::select! {
            never = pass_on => never,
            never = save => never,
        }
    }

    /// Settings that are invalid, or leave this machine out, change nothing.
    async fn keep_settings(&self) -> Infallible {
        loop {
            rest(TICK).await;
            let (folder, name) = (self.folder.clone(), self.name.clone());
            let read = move || {
                let settings = Settings::read(&folder)?.context("pool.toml has gone")?;
                settings.own_name(Some(name))?;
                Directory::write(&folder, &settings)?;
                anyhow::Ok(settings)
            };
            let settings = spawn_blocking(read).await.expect("it doesn't panic");
            let settings = settings.context("this machine keeps its last settings");
            self.note_trouble("settings", settings.map(|it| self.peers.take_settings(it)));
        }
    }
}
