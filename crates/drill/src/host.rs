//! The processes of a cluster that run on this machine, and what a drill does to them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use documents::{Name, Revision};
use grid::AreaFiles;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Mutex;

use crate::events::{Change, Damage, Fault, Node};
use crate::layout::{CLOCK, CONFIG, Layout, OUTPUTS, SLOW, STATE};
use crate::process::{CRASHES_ALLOWED, Launch, Process};
use crate::report::Role;
use crate::{files, sender};

/// In a deployment, replicas and schedulers have machines of their own. Here hundreds of busy
/// areas would starve their heartbeats, so areas yield to them.
const AREA_NICE: i32 = 10;
const RESTART_DELAY: Duration = Duration::from_millis(500);
const LOG: &str = "log";
const FIRST_STATE: &str = "first-state";

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

pub struct Host {
    pub layout: Arc<Layout>,
    program: PathBuf,
    processes: BTreeMap<Node, Mutex<Process>>,
    outlasts_exits: AtomicBool,
}

fn role(node: Node) -> &'static str {
    match node {
        Node::Replica(_) => "registry",
        Node::Scheduler(_) => "scheduler",
        Node::Area(_) | Node::Copy(_) => "area",
    }
}

impl Host {
    /// Nothing runs yet. `program` is the `flexgate` executable.
    pub fn new(layout: Arc<Layout>, program: &Path, nodes: impl Iterator<Item = Node>) -> Self {
        let mut host = Self {
            layout,
            program: program.into(),
            processes: BTreeMap::new(),
            outlasts_exits: false.into(),
        };
        let processes = nodes.map(|node| (node, Process::new(host.launch(node)).into()));
        host.processes = processes.collect();
        host
    }

    fn launch(&self, node: Node) -> Launch {
        let folder = self.layout.folder(node);
        let config = folder.join(CONFIG);
        let is_client = !matches!(node, Node::Replica(_));
        Launch {
            program: self.program.clone(),
            arguments: vec![role(node).into(), "--config".into(), config.into()],
            environment: (protocol::clock::OFFSET_FILE_VARIABLE, folder.join(CLOCK)),
            log: folder.join(LOG),
            history: is_client.then(|| self.layout.history(node)),
            nice: if role(node) == "area" { AREA_NICE } else { 0 },
            folder,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        self.processes.keys().copied()
    }

    /// None for a process on another machine.
    pub fn process(&self, node: Node) -> Option<&Mutex<Process>> {
        self.processes.get(&node)
    }

    pub async fn start(&self, chosen: impl Fn(Node) -> bool) -> Result<()> {
        for node in self.nodes().filter(|&node| chosen(node)) {
            self.processes[&node].lock().await.obey()?;
        }
        Ok(())
    }

    /// Kills the chosen processes for good, and waits until they are gone.
    pub async fn stop(&self, chosen: impl Fn(Node) -> bool) -> Result<()> {
        let nodes: Vec<_> = self.nodes().filter(|&node| chosen(node)).collect();
        self.begin(Fault::Kill(Damage::None), &nodes).await
    }

    pub async fn begin(&self, fault: Fault, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            self.processes[node].lock().await.begin(fault)?;
        }
        if let Fault::Kill(damage) = fault {
            for &node in nodes {
                let mut process = self.processes[&node].lock().await;
                process.reap().await?;
                self.damage(node, damage)?;
            }
        }
        Ok(())
    }

    pub async fn end(&self, fault: Fault, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            self.processes[node].lock().await.end(fault)?;
        }
        Ok(())
    }

    /// Keeps a copy of a process's state for [`Damage::RolledBack`].
    pub fn keep_state(&self, node: Node) -> Result<()> {
        let folder = self.layout.folder(node);
        files::copy_folder(&folder.join(STATE), &folder.join(FIRST_STATE))
    }

    fn damage(&self, node: Node, damage: Damage) -> Result<()> {
        let folder = self.layout.folder(node);
        let state = folder.join(STATE);
        match (damage, node) {
            (Damage::None, _) => Ok(()),
            (Damage::Wiped, Node::Area(area) | Node::Copy(area))
                if self.process(Node::Copy(area)).is_some() =>
            {
                // The folder stays, since the plant watches it.
                let outputs = files::list(&folder.join(OUTPUTS));
                outputs
                    .iter()
                    .chain([&state])
                    .try_for_each(|it| files::remove(it))
            }
            (Damage::Wiped, _) => files::remove(&state),
            (Damage::RolledBack, _) => {
                files::remove(&state)?;
                files::copy_folder(&folder.join(FIRST_STATE), &state)
            }
            (Damage::Torn, Node::Replica(_)) => files::tear_newest(&state.join(registry::LOG_FILE)),
            (Damage::Torn, _) => files::tear_newest(&state),
        }
    }

    /// Gives an area a new file, if the area is on this machine. Returns the document's name, if it is one.
    pub fn change(&self, area: usize, change: &Change, revision: Revision) -> Result<Option<Name>> {
        let Some(copy) = (self.layout.copies(area)).find(|&it| self.process(it).is_some()) else {
            return Ok(None);
        };
        let (file, new) = match change {
            Change::Slowness(factor) => {
                let (file, text) = (self.layout.folder(copy).join(SLOW), factor.to_string());
                match self.layout.is_durable {
                    true => files::replace_durably(&file, text)?,
                    false => files::replace(&file, text)?,
                }
                return Ok(None);
            }
            Change::Forecast(new) => (AreaFiles::PROFILES.into(), new),
            Change::Network(new) => {
                let settings = self.layout.fleet.areas[area]
                    .folder
                    .join(AreaFiles::SETTINGS);
                (AreaFiles::network_file(&grid::read_file(&settings)?)?, new)
            }
        };
        let (name, bytes) = (Name::new(file, revision), grid::read_file(new)?);
        for input in self.layout.inputs(area) {
            sender::send(&input, &name, &bytes, self.layout.is_durable)?;
        }
        Ok(Some(name))
    }

    /// Runs `flexgate handover` for each of these copies, as many at once as it would move itself.
    pub async fn hand_over(&self, nodes: &[Node]) -> Result<()> {
        let move_one = |node| async move {
            let mut command = tokio::process::Command::new(&self.program);
            command.arg("handover").arg(self.layout.folder(node));
            let ended = command.kill_on_drop(true).output().await?;
            if !ended.status.success() {
                bail!("{}", String::from_utf8_lossy(&ended.stderr).trim());
            }
            Ok(())
        };
        let nodes = futures::stream::iter(Vec::from_iter(nodes.iter().copied().map(Ok)));
        futures::TryStreamExt::try_for_each_concurrent(nodes, area::MOVED_AT_ONCE, move_one).await
    }

    pub fn corrupt(&self, replica: Node) -> Result<()> {
        let state = self.layout.folder(replica).join(STATE);
        files::corrupt_newest(&state.join(registry::PAYLOAD_FOLDER))
    }

    /// Keeps the processes running for as long as `work` takes, and then stops them.
    ///
    /// Ctrl-C and SIGTERM end it with [`Interrupted`].
    pub async fn supervise<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let done = tokio::select! {
            biased;
            _ = interrupt.recv() => Err(Interrupted.into()),
            _ = terminate.recv() => Err(Interrupted.into()),
            done = work => done,
            failed = self.revive() => failed,
        };
        self.stop(|_| true).await?;
        done
    }

    /// From now on, the rest carry on though a process keeps exiting, as a retired area does until
    /// it is released.
    pub fn outlast_exits(&self) {
        self.outlasts_exits.store(true, Relaxed);
    }

    /// Restarts processes that exit. It returns only if one keeps doing so.
    async fn revive<T>(&self) -> Result<T> {
        loop {
            for (&node, process) in &self.processes {
                let mut process = process.lock().await;
                process.revive()?;
                if process.crashes > CRASHES_ALLOWED && !self.outlasts_exits.load(Relaxed) {
                    let file = self.layout.folder(node).join(LOG);
                    let log = fs::read_to_string(&file).with_context(files::name(&file))?;
                    let last = log.lines().last().unwrap_or_default();
                    bail!("{} keeps exiting: {last}", self.layout.fleet.name(node));
                }
            }
            tokio::time::sleep(RESTART_DELAY).await;
        }
    }

    /// What each role's processes have used so far.
    pub async fn usage(&self) -> BTreeMap<String, Role> {
        let mut roles = BTreeMap::<String, Role>::new();
        for (&node, process) in &self.processes {
            let process = process.lock().await;
            let usage = process.usage();
            let is_copy = matches!(node, Node::Copy(_));
            let role = roles
                .entry(if is_copy { "area@2" } else { role(node) }.into())
                .or_default();
            role.processes += 1;
            role.peak_memory_mb = role.peak_memory_mb.max(usage.peak_memory_mb);
            role.total_memory_mb += usage.peak_memory_mb;
            role.cpu_s += usage.cpu_s;
            role.crashes += process.crashes;
        }
        roles
    }
}
