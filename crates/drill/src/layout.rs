//! Where a cluster keeps its files, and the keys and config file of each process.
//!
//! Each process has a folder of its own under `cluster/`, and its config names only relative
//! paths, so the whole can be copied to other machines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use protocol::pki::Authority;
use protocol::{Connection, Credentials, Identity, Role};
use rayon::prelude::*;

use crate::events::Node;
use crate::files;
use crate::fleet::Fleet;

pub const CONFIG: &str = "config.toml";
pub const KEYS: &str = "keys";
pub const STATE: &str = "state";
pub const INPUT: &str = "input";
pub const SLOW: &str = "slow";
pub const CLOCK: &str = "clock";

const ADMIN: &str = "admin";
/// What a drill writes, and so what the next one in the same folder replaces.
const WRITTEN: [&str; 7] = [
    "cluster",
    "history",
    "summaries",
    "final.json",
    "notes.json",
    "probes.jsonl",
    "report.json",
];

/// How the processes find the replicas.
pub trait Addresses: Sync {
    fn listen(&self, replica: usize) -> SocketAddr;
    /// Every replica's address, as a process dials it, or with `None` the administrator.
    fn replicas(&self, from: Option<Node>) -> Vec<String>;
}

/// The areas' settings that experiments vary.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// None for every core.
    pub area_threads: Option<usize>,
    pub coarse: bool,
}

pub struct Layout {
    pub root: PathBuf,
    pub fleet: Fleet,
}

/// Empties `root` of an earlier drill, and keeps others out until the returned file is closed.
///
/// Only a folder that a drill has marked as its own is ever cleared.
pub fn claim(root: &Path) -> Result<File> {
    let marker = root.join(".drill");
    let taken = WRITTEN.iter().find(|name| root.join(name).exists());
    if let (Some(name), false) = (taken, marker.exists()) {
        bail!("{} is in the way", root.join(name).display());
    }
    files::create_folder(root)?;
    let lock = files::append(&marker)?;
    ensure!(
        lock.try_lock().is_ok(),
        "another cluster is running in {}",
        root.display()
    );
    (WRITTEN.iter()).try_for_each(|name| files::remove(&root.join(name)))?;
    Ok(lock)
}

impl Layout {
    pub fn new(root: &Path, fleet: Fleet) -> Result<Self> {
        let root = root.canonicalize().with_context(files::name(root))?;
        Ok(Self { root, fleet })
    }

    pub fn evidence(&self) -> promises::Folder {
        promises::Folder(self.root.clone())
    }

    /// An area may have any name, so a prefix keeps it apart from the other processes.
    fn stem(&self, node: Node) -> String {
        match node {
            Node::Area(_) => format!("area-{}", self.fleet.name(node)),
            _ => self.fleet.name(node),
        }
    }

    pub fn folder(&self, node: Node) -> PathBuf {
        self.root.join("cluster").join(self.stem(node))
    }

    pub fn history(&self, node: Node) -> PathBuf {
        self.history_of(&self.stem(node))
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
        }
    }

    /// Writes every process's keys, config and inputs.
    pub fn write(&self, addresses: &dyn Addresses, tuning: Tuning) -> Result<()> {
        files::create_folder(&self.evidence().history())?;
        let authority = Authority::create(&self.admin_folder().join("authority"))?;
        let admin = Identity::new(Role::Admin, ADMIN);
        authority.issue(&admin, &self.admin_folder().join(KEYS))?;
        let registry = Connection {
            replicas: addresses.replicas(None),
            identity: Credentials(KEYS.into()),
            history: None,
        };
        let config = toml::to_string(&BTreeMap::from([("registry", registry)]))?;
        files::replace(&self.admin_config(), config)?;
        let nodes: Vec<_> = self.fleet.nodes().collect();
        nodes.into_par_iter().try_for_each(|node| {
            let folder = self.folder(node);
            let replicas = addresses.replicas(Some(node));
            let (role, config) = match node {
                Node::Replica(index) => {
                    let config = replica(index, addresses.listen(index), replicas);
                    (Role::Replica, toml::to_string(&config)?)
                }
                Node::Scheduler(_) => {
                    let config = self.scheduler(&folder, self.connection(node, replicas))?;
                    (Role::Scheduler, toml::to_string(&config)?)
                }
                Node::Area(index) => {
                    let config = self.area(index, self.connection(node, replicas), tuning)?;
                    (Role::Area, toml::to_string(&config)?)
                }
            };
            let identity = Identity::new(role, self.fleet.name(node));
            authority.issue(&identity, &folder.join(KEYS))?;
            files::replace(&folder.join(CONFIG), config)
        })
    }

    fn connection(&self, node: Node, replicas: Vec<String>) -> Connection {
        Connection {
            replicas,
            identity: Credentials(KEYS.into()),
            history: Some(format!("../../history/{}.jsonl", self.stem(node)).into()),
        }
    }

    fn scheduler(&self, folder: &Path, connection: Connection) -> Result<scheduler::Config> {
        let input = folder.join(INPUT);
        files::create_folder(&input)?;
        for name in [
            "transmission.m",
            "interfaces.csv",
            "profiles.csv",
            "outages.csv",
        ] {
            let file = self.fleet.folder.join(name);
            if file.exists() {
                fs::copy(&file, input.join(name)).with_context(files::name(&file))?;
            }
        }
        Ok(scheduler::Config::new(
            INPUT.into(),
            STATE.into(),
            connection,
        ))
    }

    fn area(&self, index: usize, connection: Connection, tuning: Tuning) -> Result<area::Config> {
        let input = self.folder(Node::Area(index)).join(INPUT);
        let area_files = grid::AreaFiles::read(&self.fleet.areas[index].folder)?;
        area_files.write(&input).with_context(files::name(&input))?;
        Ok(area::Config {
            threads: tuning.area_threads,
            coarse: tuning.coarse,
            ties: self.fleet.ties_of(index),
            simulation: Some(area::Simulation {
                plant: "../plant".into(),
                slow_file: SLOW.into(),
            }),
            ..area::Config::new(INPUT.into(), STATE.into(), connection)
        })
    }
}

fn replica(index: usize, listen: SocketAddr, replicas: Vec<String>) -> registry::Config {
    let peers = (1..).zip(replicas);
    registry::Config {
        id: index as u64 + 1,
        listen,
        state_dir: STATE.into(),
        metrics_listen: None,
        reserve_mb: None,
        identity: Credentials(KEYS.into()),
        replicas: peers
            .map(|(id, address)| registry::Peer { id, address })
            .collect(),
    }
}
