//! A drill spread over several machines.
//!
//! Every machine has the fleet and a copy of the prepared folder, and runs the steps that are its
//! own. No step talks to another: they agree on when the events start, and share a clock.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use tokio::time::{Instant, sleep_until};

use crate::drill::take_notes;
use crate::enrolment::Enrolment;
use crate::events::{Action, Milestone, Node, Target};
use crate::fleet::{Fleet, read_table};
use crate::host::{Host, Interrupted};
use crate::layout::{self, Addresses, Layout};
use crate::links::Links;
use crate::plant::{self, Plant};
use crate::player::{Stage, play};
use crate::{Options, files, os};

/// In the hosts file, a machine that shares the areas that no row names.
const OTHER_AREAS: &str = "areas";

pub struct Spread {
    layout: Arc<Layout>,
    placement: Placement,
    options: Options,
}

struct Placement {
    machines: BTreeMap<Node, String>,
    /// Each replica's `HOST:PORT`, and its port.
    replicas: Vec<(String, u16)>,
}

impl Placement {
    fn read(file: &Path, fleet: &Fleet) -> Result<Self> {
        let (mut machines, mut ports, mut pool) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let rows = read_table(file, &["process", "host", "port"], |row| {
            let machine = row.text("host").to_owned();
            match (row.text("process"), fleet.target(row.text("process"))) {
                (OTHER_AREAS, _) => pool.push((0, machine)),
                (_, Ok(Target::Node(node))) => {
                    if let Node::Replica(_) = node {
                        let port = u16::try_from(row.whole_number("port")?);
                        ports.insert(
                            node,
                            port.map_err(|_| row.bad_cell("port", "which is too high"))?,
                        );
                    }
                    machines.insert(node, machine);
                }
                _ => return Err(row.bad_cell("process", "but the cluster has no such process")),
            }
            Ok(())
        })?;
        ensure!(rows.is_some(), "there is no file {}", file.display());

        // The largest area goes to the emptiest machine, and so on.
        let mut unplaced = Vec::new();
        for node in fleet.nodes().filter(|node| !machines.contains_key(node)) {
            let (Node::Area(index), false) = (node, pool.is_empty()) else {
                bail!("{} has no host for {}", file.display(), fleet.name(node));
            };
            let area_files = grid::AreaFiles::read(&fleet.areas[index].folder)?;
            unplaced.push((area_files.network.len(), node));
        }
        unplaced.sort();
        for (size, node) in unplaced.into_iter().rev() {
            if let Some((load, machine)) = pool.iter_mut().min() {
                *load += size;
                machines.insert(node, machine.clone());
            }
        }
        let address = |(node, port)| (format!("{}:{port}", machines[&node]), port);
        Ok(Self {
            replicas: ports.into_iter().map(address).collect(),
            machines,
        })
    }
}

impl Addresses for Placement {
    fn listen(&self, replica: usize) -> SocketAddr {
        let (address, port) = &self.replicas[replica];
        let every_interface = (Ipv4Addr::UNSPECIFIED, *port).into();
        address.parse().unwrap_or(every_interface)
    }

    fn replicas(&self, _: Option<Node>) -> Vec<String> {
        let addresses = self.replicas.iter().map(|(address, _)| address.clone());
        addresses.collect()
    }
}

impl Spread {
    /// `hosts` has the columns `process,host,port`. `root` is the prepared folder.
    pub fn open(fleet: &Path, hosts: &Path, root: &Path, options: Options) -> Result<Self> {
        let fleet = Fleet::read(fleet, options.replicas)?;
        for event in &fleet.events {
            ensure!(
                !matches!(
                    event.action,
                    Action::Strike { .. }
                        | Action::Wait(_)
                        | Action::AwaitShipped
                        | Action::Harm(..)
                        | Action::AwaitMoved
                ) && event.cells[0] != "report",
                "events.csv has a {} event, which only a drill on one machine can play",
                event.cells[0]
            );
        }
        os::raise_open_file_limit()?;
        Ok(Self {
            placement: Placement::read(hosts, &fleet)?,
            layout: Arc::new(Layout {
                is_durable: true,
                ..Layout::new(root, fleet)?
            }),
            options,
        })
    }

    /// Writes every process's keys and config, and starts nothing.
    pub fn prepare(&self) -> Result<()> {
        let _claim = crate::claim::claim(&self.layout.root)?;
        self.layout.write_configs(&self.placement, &self.options)
    }

    /// Runs one machine's processes until Ctrl-C or SIGTERM. A second run resumes from their state.
    pub async fn run(&self, machine: &str) -> Result<()> {
        let host = self.host(machine)?;
        self.layout.copy_inputs(host.nodes())?;
        for node in host
            .nodes()
            .filter(|node| !matches!(node, Node::Replica(_)))
        {
            let history = self.layout.history(node);
            files::append(&history)?;
            let inputs = files::list(&self.layout.folder(node).join(layout::INPUT));
            inputs
                .iter()
                .chain([&history])
                .try_for_each(|file| files::sync(file))?;
        }
        let settings = plant::Settings {
            start: self.layout.fleet.start()?,
            charge_noise: self.options.charge_noise,
            keeps_outputs: false,
        };
        let (plant, host) = (Plant::open(&host, settings)?, Arc::new(host));
        host.start(|_| true).await?;
        match host.supervise(plant.run(&host)).await {
            Err(error) if error.is::<Interrupted>() => {
                tracing::info!("used {}", serde_json::json!(host.usage().await));
                Ok(())
            }
            stopped => stopped,
        }
    }

    /// Forms the cluster and enrols the fleet. The replicas must run, and the areas not yet.
    pub async fn form(&self) -> Result<()> {
        let enrolment = Enrolment::read(&self.layout.fleet)?;
        let (stage, replicas) = (self.stage()?, self.placement.replicas(None));
        let found = stage.control.found(&replicas, &enrolment);
        stage.patience.wait("forming the cluster", found).await
    }

    /// Gives one machine's areas their weather, counting from `at`.
    pub async fn feed(&self, machine: &str, at: Timestamp) -> Result<()> {
        let (host, origin) = (self.host(machine)?, instant(at)?);
        for event in &self.layout.fleet.events {
            if let Action::Change { area, change } = &event.action {
                sleep_until(origin + event.at).await;
                host.change(*area, change)?;
            }
        }
        Ok(())
    }

    /// Plays the switches and gates, counting from `at`, and reads the registry back.
    pub async fn conduct(&self, at: Timestamp, export: bool) -> Result<()> {
        let stage = Arc::new(self.stage()?);
        let origin = instant(at)?;
        sleep_until(origin).await;
        let stalled = play(stage.clone(), origin, Milestone::Results).await.err();
        // The areas can't be stopped from here, but once they are ready they save nothing more.
        stage.control.answered(stage.patience.limit).await?;
        files::append(&self.layout.evidence().probes())?;
        take_notes(&stage, at, stalled, export).await
    }

    fn host(&self, machine: &str) -> Result<Host> {
        let machines = &self.placement.machines;
        let nodes = machines.keys().filter(|node| machines[node] == machine);
        let host = Host::new(self.layout.clone(), &self.options.program, nodes.copied());
        ensure!(host.nodes().next().is_some(), "nothing runs on {machine}");
        Ok(host)
    }

    /// It has none of the processes to hand.
    fn stage(&self) -> Result<Stage> {
        let host = Host::new(
            self.layout.clone(),
            &self.options.program,
            std::iter::empty(),
        );
        let replicas = self.placement.replicas(None);
        Stage::new(host, replicas, Links::default(), &self.options, false)
    }
}

fn instant(at: Timestamp) -> Result<Instant> {
    let wait = Duration::try_from(at.duration_since(Timestamp::now()));
    Ok(Instant::now() + wait.ok().with_context(|| format!("{at} has passed"))?)
}
