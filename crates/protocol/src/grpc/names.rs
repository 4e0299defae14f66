//! Turns `HOST:PORT` into addresses, without letting a slow name server hold up anything else.
//!
//! The system's look-up blocks, and can't be cancelled. On the runtime's pool, look-ups that hang
//! would soon take every thread from the disks. So each has a thread of its own, one to a name.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long an answer stands, so that dialling a dead replica doesn't flood the name server.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long a look-up may take before the last answer is used in its place.
const PATIENCE: Duration = Duration::from_millis(100);

/// Finds the addresses of `HOST:PORT`. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub struct Names {
    resolver: Resolver,
    known: Mutex<HashMap<String, watch::Sender<Known>>>,
}

#[derive(Default)]
struct Known {
    /// The last answer that had any.
    addresses: Vec<SocketAddr>,
    failure: String,
    asked_at: Option<Instant>,
    is_pending: bool,
}

impl Default for Names {
    fn default() -> Self {
        Self::new(Arc::new(|name| Ok(name.to_socket_addrs()?.collect())))
    }
}

impl Names {
    pub fn new(resolver: Resolver) -> Self {
        Self {
            resolver,
            known: Mutex::default(),
        }
    }

    /// At least one address. It waits for a slow name server only if it has never had an answer.
    pub async fn addresses(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let mut known = self.refresh(name)?;
        _ = timeout(PATIENCE, known.wait_for(|it| !it.is_pending)).await;
        let known = known.wait_for(|it| !(it.is_pending && it.addresses.is_empty()));
        let known = known.await.map_err(io::Error::other)?;
        match known.addresses.is_empty() {
            true => Err(io::Error::other(known.failure.clone())),
            false => Ok(known.addresses.clone()),
        }
    }

    /// Starts a look-up, unless one is under way or has just been made.
    fn refresh(&self, name: &str) -> io::Result<watch::Receiver<Known>> {
        let mut all = self.known.lock().expect("no holder panics");
        let known = all.entry(name.to_owned()).or_default();
        let is_due =
            |it: &Known| !it.is_pending && it.asked_at.is_none_or(|at| at.elapsed() >= FRESH_FOR);
        if is_due(&known.borrow()) {
            known.send_modify(|it| (it.is_pending, it.asked_at) = (true, Some(Instant::now())));
            let (resolver, name, own) = (self.resolver.clone(), name.to_owned(), known.clone());
            let look_up = move || {
                let answer = resolver(&name);
                own.send_modify(|it| it.take(answer));
            };
            std::thread::Builder::new()
                .spawn(look_up)
                .inspect_err(|_| known.send_modify(|it| it.is_pending = false))?;
        }
        Ok(known.subscribe())
    }
}

impl Known {
    fn take(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        self.is_pending = false;
        match answer {
            Ok(addresses) if addresses.is_empty() => self.failure = "it has no address".into(),
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.failure = error.to_string(),
        }
    }
}
