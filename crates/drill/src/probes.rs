//! Asks each replica how it is, past any cut. The answers find the leader and test promise 7.

use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use promises::Probe;
use protocol::calls::Ping;
use protocol::{Client, Health};

use crate::events::Node;
use crate::host::Host;

const PING_EVERY: Duration = Duration::from_millis(50);
const PING_LIMIT: Duration = Duration::from_secs(1);

/// Each replica's answer to its last ping.
#[derive(Clone)]
pub struct Probes(Arc<Mutex<Vec<Option<Health>>>>);

impl Probes {
    pub fn new(replicas: usize) -> Self {
        Self(Arc::new(Mutex::new(vec![None; replicas])))
    }

    pub fn latest(&self) -> Vec<Option<Health>> {
        self.0.lock().expect("no holder panics").clone()
    }

    /// Waits until every replica says afresh that it serves and lacks no payload.
    pub async fn whole(&self) -> Result<()> {
        self.0.lock().expect("no holder panics").fill(None);
        let whole = |health: Health| health.serving && health.payloads_missing == 0;
        while !self
            .latest()
            .into_iter()
            .all(|health| health.is_some_and(whole))
        {
            tokio::time::sleep(crate::POLL).await;
        }
        Ok(())
    }

    /// Pings the replicas at `addresses` until it is dropped, and saves each answer that is news.
    pub async fn run(&self, host: &Host, addresses: &[String]) -> Result<()> {
        let layout = &host.layout;
        let file = &crate::files::append(&layout.evidence().probes())?;
        let client = &Client::connect(&layout.admin(addresses))?.giving_up_after(PING_LIMIT);
        let replicas = addresses.iter().enumerate().map(async |(index, address)| {
            let node = Node::Replica(index);
            let mut last = None;
            loop {
                let started_ns = match host.process(node) {
                    Some(process) => Some(process.lock().await.started_ns),
                    None => None,
                };
                let health = client.call_at(address, Ping {}).await.ok();
                if let (Some(health), Some(started_ns)) = (&health, started_ns) {
                    let news = Some((started_ns, health.serving, health.committed_index));
                    let probe = Probe {
                        replica: layout.fleet.name(node),
                        started_ns,
                        answered_ns: crate::unix_ns(),
                        serving: health.serving,
                        last_index: health.last_log_index,
                        committed_index: health.committed_index,
                    };
                    if std::mem::replace(&mut last, news) != news {
                        let line = serde_json::to_string(&probe)? + "\n";
                        { file }.write_all(line.as_bytes())?;
                    }
                }
                self.0.lock().expect("no holder panics")[index] = health;
                tokio::time::sleep(PING_EVERY).await;
            }
        });
        try_join_all(replicas).await.map(|_: Vec<()>| ())
    }
}
