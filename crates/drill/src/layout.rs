//! Where a cluster keeps its files, and the keys and config file of each process.
//!
//! Each process has a folder of its own under `cluster/`, and its config names only relative
//! paths, so the whole can be copied to other machines.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use protocol::pki::Authority;
use protocol::{Connection, Credentials, Identity, Role};
use rayon::prelude::*;

use crate::events::Node;
use crate::fleet::Fleet;
use crate::{Options, files};

pub const CONFIG: &str = "config.toml";
pub const KEYS: &str = "keys";
pub const STATE: &str = "state";
pub const INPUT: &str = "input";
pub const SLOW: &str = "slow";
pub const OUTPUTS: &str = "outputs";
/// Copies of an area's outputs, until they have passed the replay.
pub const TOLD: &str = "told";
pub const CLOCK: &str = "clock";

/// The forecasts set a drill's time, so no input grows old.
const NO_AGE_LIMIT_S: u64 = 10 * 365 * 24 * 3600;
const ADMIN: &str = "admin";

/// How the processes find the replicas.
pub trait Addresses: Sync {
    fn listen(&self, replica: usize) -> SocketAddr;
    /// Every replica's address, as a process dials it, or with `None` the administrator.
    fn replicas(&self, from: Option<Node>) -> Vec<String>;
    /// How one of an area's two copies reaches the other.
    fn standby(&self, _copy: Node) -> Option<station::Standby> {
        None
    }
}

pub struct Layout {
    pub root: PathBuf,
    pub fleet: Fleet,
    /// Whether the machine may lose power, so that inputs and records must be synced. What the
    /// processes store is left to them.
    pub is_durable: bool,
    /// The processes that other machines run.
    pub elsewhere: BTreeSet<Node>,
}

impl Layout {
    pub fn new(root: &Path, fleet: Fleet) -> Result<Self> {
        let root = std::path::absolute(root).with_context(files::name(root))?;
        Ok(Self {
            root,
            fleet,
            is_durable: false,
            elsewhere: BTreeSet::new(),
        })
    }

    pub fn evidence(&self) -> promises::Folder {
        promises::Folder(self.root.clone())
    }

    /// An area may have any name, so a prefix keeps it apart from the other processes.
    fn stem(&self, node: Node) -> String {
        match node {
            Node::Area(_) => format!("area-{}", self.fleet.name(node)),
            Node::Copy(_) => format!("area-{}@2", self.fleet.name(node)),
            _ => self.fleet.name(node),
        }
    }

    pub fn folder(&self, node: Node) -> PathBuf {
        self.root.join("cluster").join(self.stem(node))
    }

    pub fn history(&self, node: Node) -> PathBuf {
        self.history_of(&self.stem(node))
    }

    /// Has a line for each time that the area put `now.csv` in place, in Unix nanoseconds.
    pub fn output_times(&self, area: usize) -> PathBuf {
        output_times(&self.evidence(), &self.fleet.areas[area].id)
    }

    /// Has a line for each setpoint that the meter of an area with a tie has shown: the start of
    /// its period, and when it was first read, in Unix nanoseconds.
    pub fn meter_times(&self, area: usize) -> PathBuf {
        self.output_times(area).with_extension("metered")
    }

    /// Has a line for each reading of the area's meter: its time, MW and Mvar.
    pub fn readings(&self, area: usize) -> PathBuf {
        self.output_times(area).with_extension("readings")
    }

    /// Holds the events, and the calls that play them.
    pub fn own_history(&self) -> PathBuf {
        self.history_of("drill")
    }

    fn history_of(&self, stem: &str) -> PathBuf {
        self.evidence().history().join(format!("{stem}.jsonl"))
    }

    pub fn admin_folder(&self) -> PathBuf {
        self.root.join("cluster").join(ADMIN)
    }

    /// For `flexgate status` and `flexgate admin`.
    pub fn admin_config(&self) -> PathBuf {
        self.admin_folder().join(CONFIG)
    }

    /// The drill's own connection, as the administrator.
    pub fn admin(&self, replicas: &[String]) -> Connection {
        self.acting_as(self.admin_folder(), replicas)
    }

    /// A connection for the drill, with the keys in a process's folder.
    pub fn acting_as(&self, folder: PathBuf, replicas: &[String]) -> Connection {
        Connection {
            replicas: replicas.to_vec(),
            identity: Credentials(folder.join(KEYS)),
            history: Some(self.own_history()),
            sync_history: self.is_durable,
            rehearsal: false,
        }
    }

    /// Writes every process's keys and config.
    pub fn write_configs(&self, addresses: &dyn Addresses, options: &Options) -> Result<()> {
        files::create_folder(&self.evidence().history())?;
        files::append(&self.own_history())?;
        let authority = Authority::create(&self.admin_folder().join("authority"))?;
        let admin = Identity::new(Role::Admin, ADMIN);
        authority.issue(&admin, &self.admin_folder().join(KEYS))?;
        let registry = Connection {
            replicas: addresses.replicas(None),
            identity: Credentials(KEYS.into()),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        let config = toml::to_string(&BTreeMap::from([("registry", registry)]))?;
        files::replace(&self.admin_config(), config)?;
        let nodes: Vec<_> = self.fleet.nodes().collect();
        nodes.into_par_iter().try_for_each(|node| {
            let folder = self.folder(node);
            let replicas = addresses.replicas(Some(node));
            let (role, config) = match node {
                Node::Replica(index) => {
                    let mut config = replica(index, addresses.listen(index), replicas);
                    config.history = crate::stores::history(&self.fleet);
                    (Role::Replica, toml::to_string(&config)?)
                }
                Node::Scheduler(_) => {
                    let connection = self.connection(node, replicas);
                    let config = scheduler::Config {
                        outputs: Some(OUTPUTS.into()),
                        standby_waits: options.both_solve.then_some(false),
                        ..scheduler::Config::new(INPUT.into(), STATE.into(), connection)
                    };
                    (Role::Scheduler, toml::to_string(&config)?)
                }
                Node::Area(index) | Node::Copy(index) => {
                    let mut config = self.area(index, self.connection(node, replicas), options);
                    config.standby = addresses.standby(node);
                    (Role::Area, toml::to_string(&config)?)
                }
            };
            let identity = Identity::new(role, self.fleet.name(node));
            authority.issue(&identity, &folder.join(KEYS))?;
            files::replace(&folder.join(CONFIG), config)
        })?;
        for &area in self.fleet.operators.iter().flat_map(|it| &it.1) {
            let [from, to] =
                [Node::Area(area), Node::Copy(area)].map(|it| self.folder(it).join(KEYS));
            files::copy_folder(&from, &to)?;
        }
        Ok(())
    }

    /// Those of an area's processes that are on this machine.
    pub fn copies(&self, area: usize) -> impl Iterator<Item = Node> {
        (self.fleet.copies(area)).filter(|it| !self.elsewhere.contains(it))
    }

    /// Where an area's inputs are delivered: to each of those.
    pub fn inputs(&self, area: usize) -> Vec<PathBuf> {
        let copies = self.copies(area);
        copies.map(|it| self.folder(it).join(INPUT)).collect()
    }

    fn connection(&self, node: Node, replicas: Vec<String>) -> Connection {
        Connection {
            replicas,
            identity: Credentials(KEYS.into()),
            history: Some(format!("../../history/{}.jsonl", self.stem(node)).into()),
            sync_history: self.is_durable,
            rehearsal: false,
        }
    }

    fn area(&self, index: usize, connection: Connection, options: &Options) -> station::Config {
        station::Config {
            threads: options.area_threads,
            coarse: options.coarse,
            gate_waits: self.fleet.gates_wait(),
            trial: true,
            outputs: Some(OUTPUTS.into()),
            ties: self.fleet.ties_of(index),
            max_age: station::MaxAge {
                forecast_s: NO_AGE_LIMIT_S,
                meter_s: NO_AGE_LIMIT_S,
                charge_s: NO_AGE_LIMIT_S,
            },
            ..station::Config::new(INPUT.into(), STATE.into(), connection)
        }
    }

    /// Gives each process that has none its own copy of its part of the fleet, for events to change.
    pub fn copy_inputs(&self, nodes: impl Iterator<Item = Node> + Send) -> Result<()> {
        nodes.par_bridge().try_for_each(|node| {
            let input = self.folder(node).join(INPUT);
            match node {
                _ if input.exists() => Ok(()),
                Node::Replica(_) => Ok(()),
                Node::Scheduler(_) => {
                    files::create_folder(&input)?;
                    let files = scheduler::FILES.map(|name| (self.fleet.folder.join(name), name));
                    for (file, name) in files.into_iter().filter(|(file, _)| file.exists()) {
                        files::replace(&input.join(name), grid::read_file(&file)?)?;
                    }
                    Ok(())
                }
                Node::Area(index) | Node::Copy(index) => {
                    let area_files = grid::AreaFiles::read(&self.fleet.areas[index].folder)?;
                    area_files.write(&input).with_context(files::name(&input))
                }
            }
        })
    }
}

pub fn output_times(folder: &promises::Folder, area: &str) -> PathBuf {
    folder.history().join(format!("area-{area}.outputs"))
}

fn replica(index: usize, listen: SocketAddr, replicas: Vec<String>) -> registry::Config {
    let peers = (1..).zip(replicas);
    registry::Config {
        id: index as u64 + 1,
        listen,
        state: STATE.into(),
        metrics: None,
        reserve_mb: None,
        payloads_given_up: None,
        history: None,
        identity: Credentials(KEYS.into()),
        replicas: peers
            .map(|(id, address)| registry::Peer { id, address })
            .collect(),
    }
}
