//! The calling end: one connection to each address, made when first needed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, select_all};
use futures::{FutureExt, TryFutureExt};
use http::Uri;
use http::uri::PathAndQuery;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tonic::body::Body;

use super::tls::{Keys, Reloading, holder};
use super::{CONNECTION_WINDOW, FRAME_BYTES, Raw, STREAM_WINDOW, from_status};
use crate::calls::MAX_MESSAGE_BYTES;
use crate::pki::SERVER_NAME;
use crate::{Credentials, Error, Revoked, Transport};

/// A handshake that a cut swallowed never finishes, and one on a busy machine is merely slow. So
/// another starts at this interval, and the earlier ones carry on.
const REDIAL: Duration = Duration::from_secs(1);
const DIALS: u32 = 5;

pub struct Grpc {
    tls: Reloading<ClientConfig>,
    silence: Duration,
    revoked: Revoked,
    links: Mutex<HashMap<String, Link>>,
}

struct Link {
    tls: Arc<ClientConfig>,
    sender: Dialling,
}

type Dialling = Shared<BoxFuture<'static, Result<Line, String>>>;

/// An open connection, and the serial number of the certificate at its far end.
#[derive(Clone)]
struct Line {
    sender: SendRequest<Body>,
    serial: Arc<str>,
}

impl Grpc {
    /// A connection that leaves a keep-alive ping unanswered for `silence` is dropped, with the
    /// calls on it. The next call dials again.
    pub fn new(credentials: &Credentials, silence: Duration) -> anyhow::Result<Self> {
        Ok(Self {
            tls: Reloading::new(credentials, Keys::client)?,
            silence,
            revoked: Revoked::default(),
            links: Mutex::default(),
        })
    }

    /// Nothing is sent to the holder of one of these certificates, or taken from it.
    pub fn refusing(self, revoked: Revoked) -> Self {
        Self { revoked, ..self }
    }

    fn sender(&self, address: &str, tls: Arc<ClientConfig>) -> Dialling {
        let mut links = self.links.lock().expect("no holder panics");
        // After a rotation, calls under way finish on the old connection.
        let usable = |link: &&Link| {
            let open = |line: &Result<Line, _>| {
                line.as_ref().is_ok_and(|line| {
                    !line.sender.is_closed() && !self.revoked.contains(&line.serial)
                })
            };
            Arc::ptr_eq(&link.tls, &tls) && link.sender.peek().is_none_or(open)
        };
        if let Some(link) = links.get(address).filter(usable) {
            return link.sender.clone();
        }
        // It runs as a task, so that a caller who gives up doesn't waste the handshake.
        let sender = dial(address.to_owned(), tls.clone(), self.silence);
        let sender = sender.boxed().shared();
        tokio::spawn(sender.clone());
        let link = Link {
            tls,
            sender: sender.clone(),
        };
        links.insert(address.to_owned(), link);
        sender
    }
}

impl Transport for Grpc {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            let tls = self.tls.current();
            let sender = self.sender(address, tls.clone());
            let Line { mut sender, serial } = sender.await.map_err(Error::Unavailable)?;
            let trusted = || match self.revoked.contains(&serial) {
                true => Err(format!("{address} has the revoked certificate {serial}")),
                false => Ok(()),
            };
            trusted().map_err(Error::Unavailable)?;
            let service = tower::service_fn(|request| sender.send_request(request));
            let origin = Uri::from_static("https://registry.flexgate");
            let path = PathAndQuery::from_static(method);
            let reply = tonic::client::Grpc::with_origin(service, origin)
                .max_decoding_message_size(MAX_MESSAGE_BYTES)
                .unary(tonic::Request::new(request), path, Raw)
                .await;
            trusted().map_err(Error::Unknown)?;
            reply
                .map(tonic::Response::into_inner)
                .map_err(|status| match from_status(status) {
                    // A poll can outlast its certificate, which is revoked after a rotation.
                    Error::Denied(cause) if !Arc::ptr_eq(&tls, &self.tls.current()) => {
                        Error::Unavailable(cause)
                    }
                    error => error,
                })
        })
    }
}

async fn dial(address: String, tls: Arc<ClientConfig>, silence: Duration) -> Result<Line, String> {
    let attempts = (0..DIALS).map(|turn| {
        let (address, tls) = (&address, tls.clone());
        Box::pin(async move {
            sleep(REDIAL * turn).await;
            connect(address, tls, silence).await
        })
    });
    let first = select_all(attempts).map(|(outcome, ..)| outcome);
    timeout(REDIAL * DIALS, first)
        .unwrap_or_else(|_| Err(anyhow::anyhow!("timed out")))
        .await
        .map_err(|error| format!("can't connect to {address}: {error:#}"))
}

async fn connect(address: &str, tls: Arc<ClientConfig>, silence: Duration) -> anyhow::Result<Line> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let stream = TlsConnector::from(tls).connect(SERVER_NAME.try_into()?, socket);
    let stream = stream.await?;
    let serial = holder(stream.get_ref().1)?.serial.into();
    let (sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(silence / 2)
        .keep_alive_timeout(silence)
        .keep_alive_while_idle(true)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .handshake(TokioIo::new(stream))
        .await?;
    tokio::spawn(connection);
    Ok(Line { sender, serial })
}
