//! Turns `HOST:PORT` into addresses, without letting a slow name server hold up anything else.
//!
//! The system's look-up blocks, and can't be cancelled. On the runtime's pool, look-ups that hang
//! would soon take every thread from the disks. So each has a thread of its own, one to a name.
//!
//! A name's last answer stands in while the name server is down, for every connection of the
//! process, and after a restart. An old address does no harm, since TLS checks who is there.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Credentials;
use crate::memo::Memo;

/// How long an answer stands, so that dialling a dead replica doesn't flood the name server.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long a look-up may take before the last answer is used in its place.
const PATIENCE: Duration = Duration::from_millis(100);

/// Finds the addresses of `HOST:PORT`. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

type Saved = BTreeMap<String, Vec<SocketAddr>>;

pub struct Names {
    resolver: Resolver,
    memo: Memo,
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

impl Names {
    /// The one that all of this process's connections with these credentials share.
    pub fn of(credentials: &Credentials) -> Arc<Self> {
        static SHARED: Mutex<BTreeMap<PathBuf, Weak<Names>>> = Mutex::new(BTreeMap::new());
        let mut shared = SHARED.lock().expect("no holder panics");
        let shared = shared.entry(credentials.0.clone()).or_default();
        shared.upgrade().unwrap_or_else(|| {
            let system = Arc::new(|name: &str| Ok(name.to_socket_addrs()?.collect()));
            let names = Arc::new(Self::new(system, Memo::new(credentials, "addresses-1")));
            *shared = Arc::downgrade(&names);
            names
        })
    }

    /// As a new process with that resolver would have it.
    pub fn resolving(&self, resolver: Resolver) -> Self {
        Self::new(resolver, self.memo.clone())
    }

    fn new(resolver: Resolver, memo: Memo) -> Self {
        let known = memo.read::<Saved>().into_iter().map(|(name, addresses)| {
            let known = Known {
                addresses,
                ..Known::default()
            };
            (name, watch::Sender::new(known))
        });
        Self {
            resolver,
            known: Mutex::new(known.collect()),
            memo,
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
            let memo = self.memo.clone();
            let look_up = move || {
                let before = own.borrow().addresses.clone();
                let answer = resolver(&name);
                own.send_modify(|it| it.take(answer));
                let addresses = own.borrow().addresses.clone();
                if !addresses.iter().all(|it| before.contains(it)) {
                    memo.update(|saved: &mut Saved| _ = saved.insert(name, addresses));
                }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The folder may be read-only, so the saved answers are not enough.
    #[tokio::test]
    async fn every_dialler_of_a_process_shares_what_is_known() {
        let credentials = Credentials("no-such-folder".into());
        let (votes, payloads) = (Names::of(&credentials), Names::of(&credentials));
        let found = votes.addresses("localhost:1").await.unwrap();
        let known = payloads.known.lock().unwrap();
        assert_eq!(known["localhost:1"].borrow().addresses, found);
    }
}
