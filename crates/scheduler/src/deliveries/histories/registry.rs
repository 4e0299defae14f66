//! The ledger behind the calls that deliveries make, and links to it that fail.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use jiff::Timestamp;
use ledger::{Command, Deliver, Delivered, Entry, Inputs, Ledger, Reply};
use protocol::calls::{Call, DeliverInputs, Done, Fetch, Message, Payloads, ReadInputs};
use protocol::{Client, Error, Transport};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use summary::Digest;
use tokio::time::{Instant, sleep};

/// What a backup holds.
#[derive(Clone, Default)]
pub struct Stored {
    ledger: Ledger,
    /// From version 1.
    versions: Vec<Inputs>,
    payloads: HashMap<Digest, Bytes>,
}

#[derive(Default)]
pub struct State {
    pub stored: Stored,
    /// Every version that it has made, whether or not a restore has lost that.
    pub made: Vec<Inputs>,
    pub is_cut: [bool; 2],
    /// Whether links are slow, and lose answers.
    pub is_rough: bool,
}

#[derive(Clone, Default)]
pub struct Registry(Arc<Mutex<State>>);

impl Registry {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn inputs(&self) -> Inputs {
        self.state().stored.ledger.inputs().clone()
    }

    pub fn client(&self, scheduler: usize, seed: u64) -> Client {
        let link = Link {
            registry: self.clone(),
            scheduler,
            random: ChaCha8Rng::seed_from_u64(seed).into(),
        };
        Client::new(Arc::new(link), vec!["registry".into()], None, seed)
    }

    fn deliver(&self, by: String, call: DeliverInputs) -> Result<Done, Error> {
        let State { stored, made, .. } = &mut *self.state();
        let changes = call.changes.into_iter().map(|(name, it)| {
            let (digest, bytes) = (it.content.as_deref().map(Digest::of), it.content);
            let change = Delivered {
                digest,
                bytes: bytes.as_ref().map_or(0, |it| it.len() as u64),
                revision: it.revision,
                dated: it.dated,
                is_late: it.is_late,
            };
            stored.payloads.extend(digest.zip(bytes));
            (name, change)
        });
        let command = Command::Deliver(Deliver {
            previous: call.previous,
            by,
            changes: changes.collect(),
        });
        let entry = Entry::new(Timestamp::UNIX_EPOCH, command);
        if stored.ledger.apply(entry, &mut Vec::new())? != Reply::Repeat {
            stored.versions.push(stored.ledger.inputs().clone());
            made.push(stored.ledger.inputs().clone());
        }
        Ok(Done {})
    }

    async fn read(&self, call: ReadInputs) -> Result<Inputs, Error> {
        if let Some(version) = call.version {
            let found = (self.state().stored.versions.get(version as usize - 1)).cloned();
            return found.ok_or(Error::NotFound("no such version".into()));
        }
        let until = Instant::now() + Duration::from_millis(call.wait_ms.into());
        while self.inputs().version == call.after && Instant::now() < until {
            sleep(Duration::from_millis(50)).await;
        }
        Ok(self.inputs())
    }

    fn fetch(&self, call: Fetch) -> Result<Payloads, Error> {
        let state = self.state();
        let found = call.digests.iter().map(|it| state.stored.payloads.get(it));
        let payloads = found.map(Option::<&Bytes>::cloned).collect::<Option<_>>();
        let payloads = payloads.ok_or(Error::NotFound("no such payload".into()))?;
        Ok(Payloads {
            payloads,
            bases: Vec::new(),
        })
    }
}

struct Link {
    registry: Registry,
    scheduler: usize,
    random: Mutex<ChaCha8Rng>,
}

impl Link {
    /// Gives whether a message gets through.
    async fn travel(&self) -> bool {
        let (delay_ms, is_lost) = match self.registry.state().is_rough {
            true => {
                let mut random = self.random.lock().unwrap();
                (random.random_range(1..150), random.random_bool(0.05))
            }
            false => (1, false),
        };
        sleep(Duration::from_millis(delay_ms)).await;
        !is_lost && !self.registry.state().is_cut[self.scheduler]
    }

    async fn serve(&self, method: &str, request: Bytes) -> Result<Bytes, Error> {
        let (registry, by) = (&self.registry, format!("scheduler-{}", self.scheduler));
        Ok(match method {
            DeliverInputs::METHOD => registry.deliver(by, Message::decode(request)?)?.encode(),
            ReadInputs::METHOD => registry.read(Message::decode(request)?).await?.encode(),
            Fetch::METHOD => registry.fetch(Message::decode(request)?)?.encode(),
            _ => protocol::calls::Health {
                serving: true,
                ..Default::default()
            }
            .encode(),
        })
    }
}

impl Transport for Link {
    fn call<'a>(
        &'a self,
        _address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            if !self.travel().await {
                return Err(Error::Unavailable("the request was lost".into()));
            }
            let reply = self.serve(method, request).await;
            match self.travel().await {
                true => reply,
                false => Err(Error::Unknown("the answer was lost".into())),
            }
        })
    }
}
