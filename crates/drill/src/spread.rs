//! A drill spread over several machines.
//!
//! Every machine has the fleet and a copy of the prepared folder, and runs the steps that are its
//! own. No step talks to another: they agree on when the events start, and share a clock.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use tokio::time::{Instant, sleep_until};

use crate::deliveries::Deliveries;
use crate::drill::take_notes;
use crate::enrolment::Enrolment;
use crate::events::{Action, Awaited, Milestone, Node, Target};
use crate::fleet::Fleet;
use crate::host::{Host, Interrupted};
use crate::layout::{self, Addresses, Layout};
use crate::links::Links;
use crate::placement::Placement;
use crate::plant::{self, Plant};
use crate::player::{Stage, play};
use crate::{Options, files, os};

pub struct Spread {
    layout: Layout,
    placement: Placement,
    options: Options,
}

impl Spread {
    /// `hosts` has the columns `process,host,port`. `root` is the prepared folder.
    pub fn open(fleet: &Path, hosts: &Path, root: &Path, options: Options) -> Result<Self> {
        let mut fleet = Fleet::read(fleet, options.replicas)?;
        for event in &fleet.events {
            ensure!(
                !matches!(
                    event.action,
                    Action::Strike { .. }
                        | Action::Wait(_)
                        | Action::Gate(Awaited::Timely(_))
                        | Action::AwaitShipped
                        | Action::Harm(..)
                        | Action::AwaitMoved
                        | Action::Deliver(Target::ActiveScheduler, _)
                ) && event.cells[0] != "report",
                "events.csv has a {} event, which only a drill on one machine can play",
                event.cells[0]
            );
        }
        os::raise_open_file_limit()?;
        Ok(Self {
            placement: Placement::read(hosts, &mut fleet)?,
            layout: Layout {
                is_durable: true,
                ..Layout::new(root, fleet)?
            },
            options,
        })
    }

    /// Writes every process's keys and config, and starts nothing.
    pub fn prepare(&self) -> Result<()> {
        let _claim = crate::claim::claim(&self.layout.root)?;
        self.layout.write_configs(&self.placement, &self.options)
    }

    /// Runs one machine's processes until Ctrl-C or SIGTERM. A second run resumes from their state.
    pub async fn run(self, machine: &str) -> Result<()> {
        let settings = plant::Settings {
            start: self.layout.fleet.start()?,
            charge_noise: self.options.charge_noise,
            keeps_outputs: true,
        };
        let host = self.host(machine)?;
        let layout = &host.layout;
        layout.copy_inputs(host.nodes())?;
        for node in host
            .nodes()
            .filter(|node| !matches!(node, Node::Replica(_)))
        {
            let history = layout.history(node);
            files::append(&history)?;
            let inputs = files::list(&layout.folder(node).join(layout::INPUT));
            inputs
                .iter()
                .chain([&history])
                .try_for_each(|file| files::sync(file))?;
        }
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
    pub async fn form(self) -> Result<()> {
        let enrolment = Enrolment::read(&self.layout.fleet)?;
        let (replicas, stage) = (self.placement.replicas(None), self.stage()?);
        let found = stage.control.found(&replicas, &enrolment);
        stage.patience.wait("forming the cluster", found).await
    }

    /// Gives one machine's areas and schedulers their new inputs, counting from `at`.
    pub async fn feed(self, machine: &str, at: Timestamp) -> Result<()> {
        let (host, origin) = (self.host(machine)?, instant(at)?);
        let mut deliveries = Deliveries::default();
        for (row, event) in host.layout.fleet.events.iter().enumerate() {
            let revision = crate::sender::revision_of_row(at, row);
            if origin + event.at > Instant::now() {
                sleep_until(origin + event.at).await;
            }
            match &event.action {
                Action::Change { area, change } => drop(host.change(*area, change, revision)?),
                Action::Deliver(Target::Node(node), file) => {
                    deliveries.give(&host, Some(*node), file, revision)?
                }
                Action::Deliver(_, file) => deliveries.give(&host, None, file, revision)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Plays the switches and gates, counting from `at`, and reads the registry back.
    pub async fn conduct(self, at: Timestamp, export: bool) -> Result<()> {
        let stage = Arc::new(self.stage()?);
        let origin = instant(at)?;
        let stalled = play(stage.clone(), origin, Milestone::Results).await.err();
        // The areas can't be stopped from here, but once they are ready they save nothing more.
        stage.control.answered(stage.patience.limit).await?;
        let stalled = stalled.or(stage.check_deliveries().await.err());
        files::append(&stage.control.host.layout.evidence().probes())?;
        take_notes(&stage, at, stalled, export).await
    }

    /// Puts the outputs that were given on this machine through a power flow, once the events that
    /// began `at` are over. Returns how many sets passed.
    pub async fn replay(self, at: Timestamp) -> Result<usize> {
        let stage = self.stage()?;
        let mut replay = stage.replay.lock().await;
        let checked = replay.check_afterwards(&stage.control, at);
        stage.patience.wait("the replay", checked).await?;
        let wrong = &replay.findings.wrong_outputs;
        ensure!(wrong.is_empty(), "{}", wrong.join("\n"));
        Ok(replay.findings.outputs_replayed)
    }

    fn host(mut self, machine: &str) -> Result<Host> {
        let (here, nodes) = (
            |it: &Node| self.placement.host(*it) == machine,
            self.layout.fleet.nodes(),
        );
        let own: BTreeSet<_>;
        (own, self.layout.elsewhere) = nodes.partition(here);
        ensure!(!own.is_empty(), "nothing runs on {machine}");
        Ok(Host::new(
            self.layout.into(),
            &self.options.program,
            own.into_iter(),
        ))
    }

    /// It has none of the processes to hand.
    fn stage(self) -> Result<Stage> {
        let host = Host::new(
            self.layout.into(),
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
