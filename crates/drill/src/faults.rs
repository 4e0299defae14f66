//! Carries out the events that strike processes, their disks and their links.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use protocol::{Client, Health};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::events::{Blow, Damage, Direction, Fault, Node, Target};
use crate::host::Host;
use crate::layout::CLOCK;
use crate::links::{Flow, Links, Narrow};
use crate::plant::Plant;
use crate::probes::Probes;
use crate::rogue::Rogue;
use crate::stores::Stores;
use crate::{POLL, files};

/// How long `leader` or `active-scheduler` waits for there to be one, before it takes the first.
const ELECTION_LIMIT: Duration = Duration::from_secs(5);

/// A starved process runs for the first of these, and then stands still for the second.
const STARVED: [Duration; 2] = [Duration::from_millis(3), Duration::from_millis(97)];
/// A hoarder's replies come at this many bytes a second, which only just keeps its connections.
const HOARDERS_LINK: f64 = 50e3;

pub struct Faults {
    pub host: Arc<Host>,
    pub plant: Arc<Plant>,
    /// Where a rogue calls the registry.
    pub replicas: Vec<String>,
    pub links: Links,
    pub probes: Probes,
    pub stores: Arc<Stores>,
}

/// A fault that is in force.
pub struct Strike {
    /// Whom it hit, with `leader` and the like resolved.
    pub hit: String,
    /// How long it lasts, and what ends it.
    pub heal: Option<(Duration, BoxFuture<'static, Result<()>>)>,
}

impl Faults {
    pub async fn strike(&self, target: Target, blow: Blow) -> Result<Strike> {
        let (mut hit, ends) = self.ends(target).await;
        let nodes: Option<Vec<_>> = ends.iter().copied().collect();
        let nodes = nodes.unwrap_or_else(|| self.host.nodes().collect());
        let heal = match blow {
            Blow::Fault(fault, lasts) => {
                self.host.begin(fault, &nodes).await?;
                let host = self.host.clone();
                Some((lasts, async move { host.end(fault, &nodes).await }.boxed()))
            }
            Blow::Cut {
                direction,
                from,
                lasts,
            } => {
                let (name, others) = self.ends(from).await;
                if from != Target::All {
                    hit = format!("{hit}/{name}");
                }
                let out = ends
                    .iter()
                    .flat_map(|&from| others.iter().map(move |&to| Flow { from, to }));
                Some((lasts, self.cut(out, direction)))
            }
            Blow::Thin(bytes_a_second, lasts) => {
                let out = ends.iter().map(|&from| Flow { from, to: None });
                let ways = [out.clone().collect(), out.map(Flow::reversed).collect()];
                let narrows = ways.map(|flows| self.links.thin(flows, bytes_a_second));
                let heal = async move {
                    drop(narrows);
                    Ok(())
                };
                Some((lasts, heal.boxed()))
            }
            Blow::Starve(lasts) => {
                let (end, ended) = oneshot::channel::<()>();
                let starving = tokio::spawn(starve(self.host.clone(), nodes, ended));
                let heal = async move {
                    drop(end);
                    starving.await?
                };
                Some((lasts, heal.boxed()))
            }
            Blow::Handover => {
                let host = self.host.clone();
                Some((
                    Duration::ZERO,
                    async move { host.hand_over(&nodes).await }.boxed(),
                ))
            }
            Blow::Flaw(area, flaw, lasts) => {
                let plant = self.plant.clone();
                plant.set_flaw(area, flaw, true)?;
                Some((
                    lasts,
                    async move { plant.set_flaw(area, flaw, false) }.boxed(),
                ))
            }
            Blow::Rogue(area, rogue, lasts) => {
                let (host, layout, down) = (
                    self.host.clone(),
                    &self.host.layout,
                    Fault::Kill(Damage::None),
                );
                host.begin(down, &nodes).await?;
                let (replicas, narrow) = match rogue {
                    Rogue::Hoard => self.behind_a_slow_downlink().await?,
                    _ => (self.replicas.clone(), None),
                };
                let client =
                    Client::connect(&layout.acting_as(layout.folder(nodes[0]), &replicas))?;
                let mut running = JoinSet::new();
                running.spawn(rogue.run(client, hit.clone(), area));
                let heal = async move {
                    running.shutdown().await;
                    drop(narrow);
                    host.end(down, &nodes).await
                };
                Some((lasts, heal.boxed()))
            }
            Blow::Clock(offset_s) => {
                for node in nodes {
                    let file = self.host.layout.folder(node).join(CLOCK);
                    files::replace(&file, offset_s.to_string())?;
                }
                None
            }
            Blow::Corrupt => {
                nodes.iter().try_for_each(|&node| self.host.corrupt(node))?;
                None
            }
        };
        Ok(Strike { hit, heal })
    }

    /// An address for each replica, and the link that their replies share.
    async fn behind_a_slow_downlink(&self) -> Result<(Vec<String>, Option<Arc<Narrow>>)> {
        let (links, mut addresses) = (Links::default(), Vec::new());
        let out = Flow {
            from: None,
            to: Some(Node::Replica(0)),
        };
        for replica in &self.replicas {
            addresses.push(links.relay(out, replica.parse()?).await?.to_string());
        }
        Ok((
            addresses,
            Some(links.thin(vec![out.reversed()], HOARDERS_LINK)),
        ))
    }

    /// Its name and its processes, as [`Self::resolve`] gives them.
    async fn ends(&self, target: Target) -> (String, Vec<Option<Node>>) {
        let fleet = &self.host.layout.fleet;
        let (name, nodes) = match target {
            Target::Machine(operator, copy) => (
                format!("{}@{}", fleet.operators[operator].0, copy + 1),
                fleet.machine(operator, copy),
            ),
            Target::Areas => (
                "areas".into(),
                (0..fleet.areas.len()).map(Node::Area).collect(),
            ),
            _ => {
                let node = self.resolve(target).await;
                return (self.name(node), vec![node]);
            }
        };
        (name, nodes.into_iter().map(Some).collect())
    }

    fn cut(
        &self,
        out: impl Iterator<Item = Flow>,
        direction: Direction,
    ) -> BoxFuture<'static, Result<()>> {
        let flows = Vec::from_iter(out.flat_map(|out| match direction {
            Direction::Both => vec![out, out.reversed()],
            Direction::Out => vec![out],
            Direction::In => vec![out.reversed()],
        }));
        let links = self.links.clone();
        flows.iter().for_each(|&flow| links.cut(flow));
        Box::pin(async move {
            flows.iter().for_each(|&flow| links.heal(flow));
            Ok(())
        })
    }

    pub fn name(&self, node: Option<Node>) -> String {
        node.map_or("*".into(), |node| self.host.layout.fleet.name(node))
    }

    /// None stands for every process.
    pub async fn resolve(&self, target: Target) -> Option<Node> {
        let first = match target {
            Target::All | Target::Areas | Target::Machine(..) => return None,
            Target::Node(node) => return Some(node),
            Target::Leader => Node::Replica(0),
            Target::ActiveScheduler => Node::Scheduler(0),
        };
        let deadline = Instant::now() + ELECTION_LIMIT;
        while Instant::now() < deadline {
            if let Some(node) = self.holder(target)
                && self.host.process(node)?.lock().await.is_running()
            {
                return Some(node);
            }
            sleep(POLL).await;
        }
        Some(first)
    }

    /// Who leads or is active, in the word of the leader with the newest term.
    fn holder(&self, target: Target) -> Option<Node> {
        let leads = |health: &Health| health.serving && health.leader == Some(health.id);
        let answers = self.probes.latest().into_iter().flatten();
        let leader = answers.filter(leads).max_by_key(|health| health.term)?;
        if target == Target::Leader {
            return Some(Node::Replica(leader.id as usize - 1));
        }
        match self.host.layout.fleet.target(leader.schedulers.first()?) {
            Ok(Target::Node(node)) => Some(node),
            _ => None,
        }
    }
}

async fn starve(host: Arc<Host>, nodes: Vec<Node>, mut ended: oneshot::Receiver<()>) -> Result<()> {
    let [runs, stands] = STARVED;
    while timeout(runs, &mut ended).await.is_err() {
        host.begin(Fault::Pause, &nodes).await?;
        sleep(stands).await;
        host.end(Fault::Pause, &nodes).await?;
    }
    Ok(())
}
