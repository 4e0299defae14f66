//! Keeps a client away from replicas whose certificates are revoked.
//!
//! A thief would hide its own revocation, so the client asks the other replicas too: a majority
//! before its first call, and then all of them again and again. It believes only what the authority has signed.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout};

use super::{Connection, SILENCE};
use crate::calls::{Call, ListRevocations, Message, Revocations};
use crate::{Credentials, Error, Flow, Grpc, Revoked, Transport, pki};

/// A client that can reach only one replica must still be able to use it.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(25);
/// After an idle spell this long, a call waits for the answers, as the first does.
const STALE_AFTER: Duration = Duration::from_secs(50);

type Enquiry = Shared<BoxFuture<'static, ()>>;

/// A transport that learns of revocations for as long as it is used.
pub struct Vetted {
    grpc: Grpc,
    enquirer: Arc<Enquirer>,
    /// When the replicas were last asked, and the last enquiry that calls must wait for.
    asked: Mutex<Option<(Instant, Enquiry)>>,
}

struct Enquirer {
    addresses: Vec<String>,
    credentials: Credentials,
    revoked: Revoked,
}

impl Vetted {
    pub fn new(connection: &Connection) -> anyhow::Result<Self> {
        let enquirer = Enquirer {
            addresses: connection.replicas.clone(),
            credentials: connection.identity.clone(),
            revoked: Revoked::default(),
        };
        Ok(Self {
            grpc: Grpc::new(&connection.identity, SILENCE)?.refusing(enquirer.revoked.clone()),
            enquirer: Arc::new(enquirer),
            asked: Mutex::default(),
        })
    }

    fn ask_if_due(&self) -> Enquiry {
        let asked = &mut *self.asked.lock().expect("no holder panics");
        let enquire = || {
            let enquiry = self.enquirer.clone().ask_majority().boxed().shared();
            tokio::spawn(enquiry.clone());
            enquiry
        };
        asked.take_if(|(at, _)| at.elapsed() >= STALE_AFTER);
        let (at, awaited) = asked.get_or_insert_with(|| (Instant::now(), enquire()));
        if at.elapsed() >= ASK_EVERY {
            *at = Instant::now();
            drop(enquire());
        }
        awaited.clone()
    }
}

impl Transport for Vetted {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            self.ask_if_due().await;
            self.grpc.call(address, method, request).await
        })
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        self.grpc.flow(address)
    }
}

impl Enquirer {
    /// The others' answers are still taken in after this returns.
    async fn ask_majority(self: Arc<Self>) {
        let count = self.addresses.len();
        let enquiries = (0..count).map(|position| tokio::spawn(self.clone().ask(position)));
        let answers = FuturesUnordered::from_iter(enquiries)
            .filter(|asked| std::future::ready(matches!(asked, Ok(Ok(())))));
        _ = timeout(MAJORITY_PATIENCE, answers.take(count / 2 + 1).count()).await;
    }

    /// Uses a connection of its own, so that no replica has to keep one open for every client.
    async fn ask(self: Arc<Self>, position: usize) -> anyhow::Result<()> {
        let grpc = Grpc::new(&self.credentials, SILENCE)?;
        let (address, request) = (&self.addresses[position], ListRevocations {}.encode());
        let reply = grpc.call(address, ListRevocations::METHOD, request);
        for notice in Revocations::decode(timeout(ASK_EVERY, reply).await??)?.notices {
            if let Err(error) = pki::read_notice(&self.credentials, &notice, &self.revoked) {
                tracing::warn!(address, "a revocation is ignored: {error:#}");
            }
        }
        Ok(())
    }
}
