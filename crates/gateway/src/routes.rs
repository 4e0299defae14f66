//! The ways to one area's copies.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use disk::Lanes;
use pool::{Peers, View};
use protocol::Transport;
use protocol::pair::Link;
use serde::de::DeserializeOwned;
use station::telecontrol::{Request, local_address};
use tokio::time::timeout;

/// An area has two, and while it moves, one that joins and one that leaves.
const POOLED_COPIES: usize = 4;

pub enum Route {
    /// By the area's own key. The first copy is this machine's.
    Fixed {
        link: Link,
        own: Box<OwnCopy>,
        peers: Vec<String>,
    },
    /// By the pool's key. Each place is for one machine that has a copy, for as long as it does.
    Pooled {
        pool: Arc<Peers>,
        area: String,
        places: Mutex<[Option<String>; POOLED_COPIES]>,
        has_begun: AtomicBool,
    },
}

/// How long a call waits to learn whether the copy on this machine has moved.
const LOOKING_UP: Duration = Duration::from_millis(100);

/// The copy on this machine, whose address follows from where its state folder really is.
pub struct OwnCopy {
    state: PathBuf,
    lane: Lanes,
    last: Mutex<Option<String>>,
}

impl OwnCopy {
    /// An area whose disk hangs must still hear of a trip.
    async fn address(&self) -> std::io::Result<String> {
        let (state, last) = (self.state.clone(), lock(&self.last).clone());
        let look_up = self.lane.run(move || local_address(&state));
        let found = match last {
            Some(last) => timeout(LOOKING_UP, look_up).await.unwrap_or(Ok(last))?,
            None => look_up.await?,
        };
        *lock(&self.last) = Some(found.clone());
        Ok(found)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Route {
    pub fn new(site: &station::Config, peers: Vec<String>) -> Result<Self> {
        Ok(Self::Fixed {
            link: Link::new(&site.registry)?,
            own: Box::new(OwnCopy {
                state: site.state.clone(),
                lane: Lanes::new(1),
                last: Mutex::default(),
            }),
            peers,
        })
    }

    pub fn pooled(pool: &Arc<Peers>, area: &str) -> Self {
        Self::Pooled {
            pool: pool.clone(),
            area: area.into(),
            places: Mutex::default(),
            has_begun: AtomicBool::default(),
        }
    }

    pub fn copies(&self) -> usize {
        match self {
            Self::Fixed { peers, .. } => 1 + peers.len(),
            Self::Pooled { .. } => POOLED_COPIES,
        }
    }

    /// The machine of that copy. While there is none, it calls `vacant` and waits.
    pub async fn locate(&self, copy: usize, vacant: impl FnOnce()) -> String {
        let (pool, area, places, has_begun) = match self {
            Self::Fixed { .. } if copy == 0 => return "this machine".into(),
            Self::Fixed { peers, .. } => return peers[copy - 1].clone(),
            Self::Pooled {
                pool,
                area,
                places,
                has_begun,
            } => (pool, area, places, has_begun),
        };
        let (mut views, mut vacant) = (pool.view.subscribe(), Some(vacant));
        // At first any machine may have a later copy. One that is listed afterwards holds up no look.
        if !has_begun.load(Relaxed) {
            _ = views.wait_for(View::is_complete).await;
            has_begun.store(true, Relaxed);
        }
        loop {
            let machines = views.borrow_and_update().inlets(area);
            let machines = &machines[..machines.len().min(POOLED_COPIES)];
            let kept = lock(places)[copy]
                .clone()
                .filter(|it| machines.contains(it));
            if let Some(machine) = kept {
                return machine;
            }
            // What the last machine said must be forgotten before another has its place.
            let was_taken = lock(places)[copy].is_some();
            let free = machines
                .iter()
                .find(|it| !lock(places).iter().flatten().any(|own| own == *it));
            if was_taken || free.is_none() {
                vacant.take().into_iter().for_each(|it| it());
            }
            lock(places)[copy] = free.cloned();
            match free {
                Some(machine) => return machine.clone(),
                None => _ = views.changed().await,
            }
        }
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        copy: usize,
        request: &Request,
        limit: Duration,
    ) -> Result<T> {
        let reply = timeout(limit, self.send(copy, request)).await;
        let reply = reply.ok().context("it doesn't answer")??;
        serde_json::from_slice(reply.as_ref()).context("it runs another version of flexgate")
    }

    async fn send(&self, copy: usize, request: &Request) -> Result<impl AsRef<[u8]>> {
        match self {
            Self::Pooled {
                pool, area, places, ..
            } => {
                let machine = lock(places)[copy].clone().context("it has gone")?;
                let path = pool::routes::of_copy(area, pool::routes::GATEWAY);
                pool.call(&machine, pool::http::post(&path, request.encode()))
                    .await
            }
            Self::Fixed { link, own, peers } => {
                let address = match copy {
                    0 => own.address().await.context("its state folder")?,
                    _ => peers[copy - 1].clone(),
                };
                let method = match request {
                    Request::Look { .. } => "look",
                    Request::Take(_) => "take",
                };
                let reply = link.call(&address, method, request.encode()).await;
                reply.map_err(|error| match error {
                    protocol::Error::Unknown(cause) => anyhow!(cause),
                    error => error.into(),
                })
            }
        }
    }
}
