//! The calling end: one connection to each address, made when first needed.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use jiff::Timestamp;
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::dates::Dates;
use super::names::{Names, Resolver};
use super::socket::{Gauge, Socket, prepare};
use super::tls::{Reloading, holder};
use crate::pki::SERVER_NAME;
use crate::{Caller, Credentials, Error, Expected, Flow, Revoked, Transport};

/// A handshake that a cut swallowed never finishes, and one on a busy machine is merely slow. So
/// another starts at this interval, and the earlier ones carry on.
const REDIAL: Duration = Duration::from_secs(1);
const DIALS: u32 = 5;
/// How long one of a name's addresses has before the next is tried as well.
const NEXT_ADDRESS: Duration = Duration::from_millis(200);

pub type Stream = tokio_rustls::client::TlsStream<Socket>;

/// A way to make calls over one open connection.
pub trait Carrier: Clone + Send + Sync + 'static {
    /// Its name in the TLS handshake.
    const PROTOCOL: &[u8];

    fn open(stream: Stream, silence: Duration) -> impl Future<Output = Result<Self>> + Send;

    fn is_closed(&self) -> bool;

    fn call(
        self,
        seen: Expected,
        method: &'static str,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, Error>> + Send;
}

pub struct Dialler<C> {
    tls: Reloading<ClientConfig>,
    names: Arc<Names>,
    silence: Duration,
    revoked: Revoked,
    dates: Arc<Dates>,
    /// Where its connections live, if not with the caller that first needs them.
    runtime: Option<Handle>,
    links: Mutex<HashMap<String, Link<C>>>,
}

struct Link<C> {
    tls: Arc<ClientConfig>,
    line: Dialling<C>,
}

type Dialling<C> = Shared<BoxFuture<'static, Result<Line<C>, String>>>;

/// An open connection, and who is at its far end.
#[derive(Clone)]
struct Line<C> {
    carrier: C,
    holder: Arc<Caller>,
    gauge: Gauge,
}

impl<C: Carrier> Dialler<C> {
    /// A connection whose far end shows no life for `silence` is dropped, with the calls on it.
    /// The next call dials again.
    pub fn new(credentials: &Credentials, silence: Duration) -> Result<Self> {
        Ok(Self {
            tls: Reloading::new(credentials, |keys| keys.client(C::PROTOCOL))?,
            names: Names::of(credentials),
            silence,
            revoked: Revoked::default(),
            dates: Arc::new(Dates::of(credentials)?),
            runtime: None,
            links: Mutex::default(),
        })
    }

    /// Nothing is sent to the holder of one of these certificates, or taken from it.
    pub fn refusing(self, revoked: Revoked) -> Self {
        Self { revoked, ..self }
    }

    /// Judges the far end's certificate by this time, whenever there is one.
    pub fn dating_by(self, agreed: impl Fn() -> Option<Timestamp> + Send + Sync + 'static) -> Self {
        let dates = self.dates.by(agreed);
        Self { dates, ..self }
    }

    /// Keeps its connections on this runtime, whoever dials them.
    pub fn on(self, runtime: Handle) -> Self {
        let runtime = Some(runtime);
        Self { runtime, ..self }
    }

    /// Looks names up with this in place of the system's resolver.
    pub fn resolving(self, resolver: Resolver) -> Self {
        let names = Arc::new(self.names.resolving(resolver));
        Self { names, ..self }
    }

    /// Whose certificate the far end shows now.
    pub async fn holder(&self, address: &str) -> Result<Caller, Error> {
        let line = self.line(address, self.tls.current()).await;
        Ok(Caller::clone(&line.map_err(Error::Unavailable)?.holder))
    }

    /// One attempt, which a replica turns away unless it is as the client has `seen`. It also
    /// says who answered.
    async fn call_having_seen(
        &self,
        seen: Expected,
        address: &str,
        method: &'static str,
        request: Bytes,
    ) -> Result<(Bytes, Arc<Caller>), Error> {
        let tls = self.tls.current();
        let call = |line| self.call_on(line, seen.clone(), address, method, request.clone());
        let cause = match call(self.line(address, tls.clone())).await {
            Err(Error::Denied(cause)) => cause,
            reply => return reply,
        };
        if cause.ends_with(" is revoked") {
            for (file, spare) in self.tls.spares() {
                match call(self.dial(address, &spare)).await {
                    Ok(reply) => {
                        if Arc::ptr_eq(&tls, &self.tls.current()) {
                            self.tls.take_up(&file);
                        }
                        return Ok(reply);
                    }
                    Err(Error::Denied(_)) => {}
                    // It was not turned away, and the call may have taken effect.
                    Err(other) => return Err(other),
                }
            }
        }
        match Arc::ptr_eq(&tls, &self.tls.current()) {
            true => Err(Error::Denied(cause)),
            // A poll can outlast its certificate, which is revoked after a rotation.
            false => Err(Error::Unavailable(cause)),
        }
    }

    async fn call_on(
        &self,
        line: Dialling<C>,
        seen: Expected,
        address: &str,
        method: &'static str,
        request: Bytes,
    ) -> Result<(Bytes, Arc<Caller>), Error> {
        let Line {
            carrier, holder, ..
        } = line.await.map_err(Error::Unavailable)?;
        let serial = &holder.serial;
        let trusted = || match self.revoked.shuns(&holder) {
            true => Err(format!("{address} has the revoked certificate {serial}")),
            false => Ok(()),
        };
        trusted().map_err(Error::Unavailable)?;
        let reply = carrier.call(seen, method, request).await;
        trusted().map_err(Error::Unknown)?;
        reply.map(|it| (it, holder))
    }

    fn line(&self, address: &str, tls: Arc<ClientConfig>) -> Dialling<C> {
        let mut links = self.links.lock().expect("no holder panics");
        // After a rotation, calls under way finish on the old connection.
        let usable = |link: &&Link<C>| {
            let open = |line: &Result<Line<C>, _>| {
                line.as_ref().is_ok_and(|line| {
                    !line.carrier.is_closed() && !self.revoked.shuns(&line.holder)
                })
            };
            Arc::ptr_eq(&link.tls, &tls) && link.line.peek().is_none_or(open)
        };
        if let Some(link) = links.get(address).filter(usable) {
            return link.line.clone();
        }
        let line = self.dial(address, &tls);
        let link = Link {
            tls,
            line: line.clone(),
        };
        links.insert(address.to_owned(), link);
        line
    }

    fn dial(&self, address: &str, tls: &ClientConfig) -> Dialling<C> {
        let mut dated = tls.clone();
        dated.time_provider = self.dates.clone();
        // It runs as a task, so that a caller who gives up doesn't waste the handshake.
        let names = self.names.clone();
        let line = dial(address.to_owned(), names, Arc::new(dated), self.silence);
        let line = match &self.runtime {
            Some(runtime) => (runtime
                .spawn(line)
                .map(|it| it.map_err(|it| it.to_string())?))
            .boxed(),
            None => line.boxed(),
        };
        let line = line.shared();
        tokio::spawn(line.clone());
        line
    }
}

impl<C: Carrier> Transport for Dialler<C> {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let call = self.call_having_seen(Expected::default(), address, method, request);
        call.map_ok(|it| it.0).boxed()
    }

    fn call_expecting<'a>(
        &'a self,
        expected: Expected,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<crate::Answer, Error>> {
        let call = self.call_having_seen(expected, address, method, request);
        call.map_ok(|(reply, holder)| (reply, Some(holder))).boxed()
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        let links = self.links.lock().expect("no holder panics");
        links.get(address)?.line.peek()?.as_ref().ok()?.gauge.flow()
    }
}

async fn dial<C: Carrier>(
    name: String,
    names: Arc<Names>,
    tls: Arc<ClientConfig>,
    silence: Duration,
) -> Result<Line<C>, String> {
    let attempts = (0..DIALS).map(|turn| {
        let (name, names, tls) = (&name, &names, &tls);
        Box::pin(async move {
            if turn > 0 {
                sleep(REDIAL * turn).await;
            }
            let stream = connect_any(names.addresses(name).await?, tls).await?;
            let (socket, session) = stream.get_ref();
            let (gauge, holder) = (socket.gauge(), holder(session)?.into());
            let carrier = C::open(stream, silence).await?;
            Ok(Line {
                carrier,
                holder,
                gauge,
            })
        })
    });
    let first = select_all(attempts).map(|(outcome, ..)| outcome);
    timeout(REDIAL * DIALS, first)
        .unwrap_or_else(|_| Err(anyhow!("timed out")))
        .await
        .map_err(|error| format!("can't connect to {name}: {error:#}"))
}

/// Fails only once every address has. All are tried within the time between two dials.
async fn connect_any(addresses: Vec<SocketAddr>, tls: &Arc<ClientConfig>) -> Result<Stream> {
    let patience = NEXT_ADDRESS.min(REDIAL / addresses.len() as u32);
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = anyhow!("it has no address");
    loop {
        attempts.extend(untried.next().map(|it| connect(it, tls.clone())));
        match timeout(patience, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

async fn connect(address: SocketAddr, tls: Arc<ClientConfig>) -> Result<Stream> {
    let socket = prepare(TcpStream::connect(address).await?)?;
    let stream = TlsConnector::from(tls).connect(SERVER_NAME.try_into()?, socket);
    Ok(stream.await?)
}
