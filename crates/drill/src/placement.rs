//! The hosts file, which says where each process of a drill on several machines runs.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use grid::AreaFiles;

use crate::events::{Node, Target};
use crate::files;
use crate::fleet::{Fleet, read_table};
use crate::layout::Addresses;

/// A machine that shares the areas that no row names.
const OTHER_AREAS: &str = "areas";
/// After an area's name, its standby.
const SECOND_COPY: &str = "@2";

#[derive(Default)]
pub struct Placement {
    hosts: BTreeMap<Node, String>,
    /// Of the replicas, and of both copies of each area that has two.
    ports: BTreeMap<Node, u16>,
}

impl Placement {
    /// It gives the fleet a second copy of each area that the file names one for.
    pub fn read(file: &Path, fleet: &mut Fleet) -> Result<Self> {
        let (mut own, mut pool) = (Self::default(), Vec::new());
        let rows = read_table(file, &["process", "host", "port"], |row| {
            let (process, host) = (row.text("process"), row.text("host").to_owned());
            let copy = process.strip_suffix(SECOND_COPY);
            let node = match (fleet.target(process), copy.and_then(|it| fleet.area(it))) {
                _ if process == OTHER_AREAS => {
                    pool.push((0, host));
                    return Ok(());
                }
                (Ok(Target::Node(node)), _) => node,
                (_, Some(area)) => Node::Copy(area),
                _ => return Err(row.bad_cell("process", "but the cluster has no such process")),
            };
            let port = || {
                let port = u16::try_from(row.whole_number("port")?);
                port.map_err(|_| row.bad_cell("port", "which is too high"))
            };
            match node {
                Node::Replica(_) => own.ports.extend([(node, port()?)]),
                Node::Copy(area) => own
                    .ports
                    .extend([(node, port()?), (Node::Area(area), port()?)]),
                _ => {}
            }
            own.hosts.insert(node, host);
            Ok(())
        })?;
        ensure!(rows.is_some(), "there is no file {}", file.display());
        for node in own.hosts.keys() {
            if let &Node::Copy(area) = node {
                fleet.operators.push((fleet.name(*node), vec![area]));
            }
        }

        // The largest area goes to the emptiest machine, and so on.
        let mut unplaced = Vec::new();
        for node in fleet.nodes().filter(|node| !own.hosts.contains_key(node)) {
            let (Node::Area(index), false) = (node, pool.is_empty()) else {
                bail!("{} has no host for {}", file.display(), fleet.name(node));
            };
            unplaced.push((network_bytes(&fleet.areas[index].folder)?, node));
        }
        unplaced.sort();
        for (size, node) in unplaced.into_iter().rev() {
            if let Some((load, host)) = pool.iter_mut().min() {
                *load += size;
                own.hosts.insert(node, host.clone());
            }
        }
        let mut taken = BTreeMap::new();
        for &node in own.ports.keys() {
            if let Some(other) = taken.insert(own.address(node), node) {
                let [one, other] = [other, node].map(|it| fleet.name(it));
                bail!(
                    "{} has {one} and {other} both listen at {}",
                    file.display(),
                    own.address(node)
                );
            }
        }
        Ok(own)
    }

    pub fn host(&self, node: Node) -> &str {
        &self.hosts[&node]
    }

    fn address(&self, node: Node) -> String {
        format!("{}:{}", self.hosts[&node], self.ports[&node])
    }

    fn listens_at(&self, node: Node) -> SocketAddr {
        let every_interface = (Ipv4Addr::UNSPECIFIED, self.ports[&node]).into();
        self.address(node).parse().unwrap_or(every_interface)
    }
}

fn network_bytes(area: &Path) -> Result<u64> {
    let settings = grid::read_file(&area.join(AreaFiles::SETTINGS))?;
    let network = area.join(AreaFiles::network_file(&settings)?);
    Ok(fs::metadata(&network)
        .with_context(files::name(&network))?
        .len())
}

impl Addresses for Placement {
    fn listen(&self, replica: usize) -> SocketAddr {
        self.listens_at(Node::Replica(replica))
    }

    fn replicas(&self, _: Option<Node>) -> Vec<String> {
        let replicas = self
            .ports
            .keys()
            .filter(|it| matches!(it, Node::Replica(_)));
        replicas.map(|&it| self.address(it)).collect()
    }

    fn standby(&self, copy: Node) -> Option<station::Standby> {
        let other = match copy {
            Node::Area(area) => Node::Copy(area),
            Node::Copy(area) => Node::Area(area),
            _ => return None,
        };
        self.ports.contains_key(&copy).then(|| station::Standby {
            listen: self.listens_at(copy).to_string(),
            peer: self.address(other),
        })
    }
}
