//! Relays that give each process the link of a machine of its own, and count what crosses it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

/// A link that has been idle may catch up by this much, since timers are no finer.
const BURST: Duration = Duration::from_millis(3);

/// Machine 0 has the clients, and the others a replica each.
#[derive(Clone)]
pub struct Links(Arc<Mutex<State>>);

struct State {
    /// For each machine.
    bytes_a_second: Vec<f64>,
    /// For each machine, outwards and inwards: when its link is free, and the bytes that have crossed.
    ends: Vec<[(Instant, u64); 2]>,
}

impl Links {
    /// They have no limit at first.
    pub fn new(machines: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            bytes_a_second: vec![f64::INFINITY; machines],
            ends: vec![[(Instant::now(), 0); 2]; machines],
        })))
    }

    pub fn limit(&self, machine: usize, bytes_a_second: f64) {
        self.0.lock().expect("no holder panics").bytes_a_second[machine] = bytes_a_second;
    }

    /// The MB that each machine has sent and received since the last call.
    pub fn take_counts(&self) -> Vec<[f64; 2]> {
        let ends = &mut self.0.lock().expect("no holder panics").ends;
        let take = |it: &mut (Instant, u64)| std::mem::take(&mut it.1) as f64 / 1e6;
        ends.iter_mut().map(|it| it.each_mut().map(take)).collect()
    }

    /// The addresses at which a machine reaches these replicas.
    pub async fn relays(&self, from: usize, replicas: &[String]) -> Result<Vec<String>> {
        let mut addresses = Vec::new();
        for (to, replica) in (1..).zip(replicas.iter().cloned()) {
            let (listener, links) = (TcpListener::bind("127.0.0.1:0").await?, self.clone());
            addresses.push(listener.local_addr()?.to_string());
            tokio::spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(links.clone().relay(near, replica.clone(), [from, to]));
                }
            });
        }
        Ok(addresses)
    }

    async fn relay(
        self,
        mut near: TcpStream,
        address: String,
        [from, to]: [usize; 2],
    ) -> Result<()> {
        let mut far = TcpStream::connect(address).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (near, far) = (near.split(), far.split());
        tokio::select! {
            ended = self.carry(near.0, far.1, [from, to]) => ended,
            ended = self.carry(far.0, near.1, [to, from]) => ended,
        }
    }

    async fn carry(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        route: [usize; 2],
    ) -> Result<()> {
        let mut bytes = Vec::with_capacity(64 << 10);
        while from.read_buf(&mut bytes).await? > 0 {
            let due = self.book(route, bytes.len());
            if due > Instant::now() {
                sleep_until(due).await;
            }
            to.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    }

    /// When these bytes will have crossed both ends' links.
    fn book(&self, route: [usize; 2], bytes: usize) -> Instant {
        let state = &mut *self.0.lock().expect("no holder panics");
        let [out, inward] = [0, 1].map(|way| {
            let takes = Duration::from_secs_f64(bytes as f64 / state.bytes_a_second[route[way]]);
            let (free, count) = &mut state.ends[route[way]][way];
            (*free, *count) = (
                (*free).max(Instant::now() - BURST) + takes,
                *count + bytes as u64,
            );
            *free
        });
        out.max(inward)
    }
}
