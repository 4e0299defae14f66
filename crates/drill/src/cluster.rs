//! A whole cluster on this machine, on loopback.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::enrolment::Enrolment;
use crate::events::{Blow, Node, Target};
use crate::fleet::Fleet;
use crate::host::Host;
use crate::layout::{Addresses, Layout};
use crate::links::{Flow, Links, Port};
use crate::player::Stage;
use crate::{Options, os};

pub struct Cluster {
    pub stage: Arc<Stage>,
    pub enrolment: Enrolment,
    routes: Routes,
    _claim: File,
}

/// Where each process dials each replica.
struct Routes {
    ports: Vec<Port>,
    /// Empty unless the drill has cuts or thin links. Areas that none of those name share the relays under `None`.
    relays: BTreeMap<Option<Node>, Vec<String>>,
    /// For each of an area's two copies: where it listens, and where it dials the other.
    copies: BTreeMap<Node, (Port, SocketAddr)>,
}

impl Routes {
    async fn new(fleet: &Fleet, links: &Links) -> Result<Self> {
        let ports = (0..fleet.replicas).map(|_| Port::reserve());
        let ports: Vec<_> = ports.collect::<Result<_, _>>()?;
        let cuts = fleet.strikes().filter_map(|(target, blow)| match blow {
            Blow::Cut { from, .. } => Some([target, from]),
            Blow::Thin(..) => Some([target; 2]),
            _ => None,
        });
        let ends: Vec<_> = cuts.flatten().collect();
        let own = |node: &Node| {
            !matches!(node, Node::Area(area) if fleet.copies(*area).count() == 1)
                || ends.contains(&Target::Node(*node))
                || ends.contains(&Target::Areas)
        };
        let sources = fleet.nodes().filter(own).map(Some).chain([None]);
        let mut relays = BTreeMap::<_, Vec<_>>::new();
        for from in sources.filter(|_| !ends.is_empty()) {
            for (replica, port) in ports.iter().enumerate() {
                let to = Some(Node::Replica(replica));
                let address = match from == to {
                    true => port.address,
                    false => links.relay(Flow { from, to }, port.address).await?,
                };
                relays.entry(from).or_default().push(address.to_string());
            }
        }
        let mut copies = BTreeMap::new();
        for &area in fleet.operators.iter().flat_map(|it| &it.1) {
            let pair = [
                (Node::Area(area), Port::reserve()?),
                (Node::Copy(area), Port::reserve()?),
            ];
            let others = [1, 0].map(|it| (Some(pair[it].0), pair[it].1.address));
            for ((node, port), (to, mut peer)) in pair.into_iter().zip(others) {
                if !ends.is_empty() {
                    peer = links
                        .relay(
                            Flow {
                                from: Some(node),
                                to,
                            },
                            peer,
                        )
                        .await?;
                }
                copies.insert(node, (port, peer));
            }
        }
        Ok(Self {
            ports,
            relays,
            copies,
        })
    }

    fn direct(&self) -> Vec<String> {
        let addresses = self.ports.iter().map(|port| port.address.to_string());
        addresses.collect()
    }
}

impl Addresses for Routes {
    fn listen(&self, replica: usize) -> SocketAddr {
        self.ports[replica].address
    }

    fn standby(&self, copy: Node) -> Option<station::Standby> {
        self.copies.get(&copy).map(|(port, peer)| station::Standby {
            listen: port.address.to_string(),
            peer: peer.to_string(),
        })
    }

    fn replicas(&self, from: Option<Node>) -> Vec<String> {
        let relays = self.relays.get(&from).or(self.relays.get(&None));
        relays.cloned().unwrap_or_else(|| self.direct())
    }
}

impl Cluster {
    /// Checks the fleet, and writes every process's folder under `root`. Nothing runs yet.
    pub async fn prepare(
        fleet: Fleet,
        root: &Path,
        options: &Options,
        replays: bool,
    ) -> Result<Self> {
        os::raise_open_file_limit()?;
        let enrolment = Enrolment::read(&fleet)?;
        let claim = crate::claim::claim(root)?;
        let links = Links::default();
        let routes = Routes::new(&fleet, &links).await?;
        let layout = Arc::new(Layout::new(root, fleet)?);
        layout.write_configs(&routes, options)?;
        layout.copy_inputs(layout.fleet.nodes())?;
        let host = Host::new(layout.clone(), &options.program, layout.fleet.nodes());
        let stage = Stage::new(host, routes.replicas(None), links, options, replays)?;
        Ok(Self {
            stage: stage.into(),
            enrolment,
            routes,
            _claim: claim,
        })
    }

    pub fn host(&self) -> &Host {
        &self.stage.control.host
    }

    /// Starts the cluster, runs `work` once every area has answered, and leaves no process behind.
    pub async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let replicas = self.routes.direct();
        let probes = self.stage.faults.probes.run(self.host(), &replicas);
        let start_and_work = async {
            self.start(&replicas).await?;
            work.await
        };
        let control = &self.stage.control;
        let with_probes = async {
            tokio::select! {
                done = start_and_work => done,
                Err(error) = probes => Err(error),
                failed = control.plant.run(&control.host) => failed,
            }
        };
        self.host().supervise(with_probes).await
    }

    async fn start(&self, replicas: &[String]) -> Result<()> {
        let Stage {
            control, patience, ..
        } = &*self.stage;
        let fleet = &control.host.layout.fleet;
        tracing::info!(
            "starting {} replicas, 2 schedulers and {} areas",
            fleet.replicas,
            fleet.areas.len()
        );
        let is_replica = |node| matches!(node, Node::Replica(_));
        control.host.start(is_replica).await?;
        let found = control.found(replicas, &self.enrolment);
        patience.wait("forming the cluster", found).await?;
        control
            .host
            .start(|node| matches!(node, Node::Scheduler(_) | Node::Area(_)))
            .await?;
        // A small machine may take long over a large fleet. It has stalled only if none finishes.
        let mut working = fleet.areas.len();
        while working > 0 {
            let before = std::mem::replace(&mut working, control.answered(patience.limit).await?);
            ensure!(
                working < before,
                "gave up on the first summaries, after {:?} with none saved",
                patience.limit
            );
        }
        control
            .host
            .start(|node| matches!(node, Node::Copy(_)))
            .await?;
        let standbys = async {
            for &area in fleet.operators.iter().flat_map(|it| &it.1) {
                while !control
                    .client
                    .view(&fleet.areas[area].id)
                    .await?
                    .status
                    .has_ready_standby()
                {
                    tokio::time::sleep(crate::POLL).await;
                }
            }
            Ok(())
        };
        patience.wait("the standbys", standbys).await
    }
}
