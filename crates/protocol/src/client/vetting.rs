//! Keeps a client away from replicas whose certificates are revoked.
//!
//! A thief would hide its own revocation, so the client asks the other replicas too: a majority
//! before its first call, and then each in turn. It believes only what the authority has signed.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout};

use super::{Connection, SILENCE};
use crate::calls::{Call, ListRevocations, Message, Revocations};
use crate::{Credentials, Error, Grpc, Revoked, Transport, pki};

/// A client that can reach only one replica must still be able to use it.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(30);

/// A transport that learns of revocations for as long as it is used.
pub struct Vetted {
    grpc: Grpc,
    enquirer: Arc<Enquirer>,
    first_enquiry: OnceLock<Shared<BoxFuture<'static, ()>>>,
    /// When a replica was last asked, and the position of that one.
    asked: Mutex<(Instant, usize)>,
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
        let position = rand::random_range(0..connection.replicas.len());
        Ok(Self {
            grpc: Grpc::new(&connection.identity, SILENCE)?.refusing(enquirer.revoked.clone()),
            enquirer: Arc::new(enquirer),
            first_enquiry: OnceLock::new(),
            asked: Mutex::new((Instant::now(), position)),
        })
    }

    fn ask_next_if_due(&self) {
        let (at, position) = &mut *self.asked.lock().expect("no holder panics");
        if at.elapsed() >= ASK_EVERY {
            *at = Instant::now();
            *position = (*position + 1) % self.enquirer.addresses.len();
            tokio::spawn(self.enquirer.clone().ask(*position));
        }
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
            let enquire = || self.enquirer.clone().ask_majority().boxed().shared();
            self.first_enquiry.get_or_init(enquire).clone().await;
            self.ask_next_if_due();
            self.grpc.call(address, method, request).await
        })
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
            match pki::read_notice(&self.credentials, &notice) {
                Ok(serials) => (serials.into_iter()).for_each(|it| self.revoked.insert(it, None)),
                Err(error) => tracing::warn!(address, "a revocation is ignored: {error:#}"),
            }
        }
        Ok(())
    }
}
