//! HTTP between a machine's own processes, and what all the pool's routes share.
//!
//! The sockets have no files, so a folder can be copied or moved whole. Each end checks the other's user.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::Router;
use axum::body::{Body, BodyDataStream, Bytes};
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use crate::routes::SILENCE;

/// A request that may work later.
pub struct Failure(pub anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, format!("{:#}\n", self.0)).into_response()
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("it is plain data").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).context("it runs another version of flexgate")
}

fn request(method: Method, path: &str, body: Body) -> Request {
    let mut request = Request::new(body);
    *request.method_mut() = method;
    // Nothing answers at the root.
    *request.uri_mut() = path.parse().unwrap_or_default();
    request
}

pub fn get(path: &str) -> Request {
    request(Method::GET, path, Body::empty())
}

pub fn post(path: &str, body: impl Into<Body>) -> Request {
    request(Method::POST, path, body.into())
}

/// The body of a success. Any other's is the error.
pub async fn read(response: Response) -> Result<Bytes> {
    let status = response.status();
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await?;
    match String::from_utf8_lossy(&body[..body.len().min(1000)]).trim() {
        _ if status.is_success() => Ok(body),
        "" => bail!("it answers {status}"),
        text => bail!("{text}"),
    }
}

/// A line of JSON. An empty one only shows that its sender is there.
pub fn line(value: Option<&impl Serialize>) -> Bytes {
    let json = value.map(|it| serde_json::to_vec(it).expect("it is plain data"));
    let mut line = json.unwrap_or_default();
    line.push(b'\n');
    line.into()
}

#[derive(Clone)]
pub struct LineSender(mpsc::Sender<Bytes>);

impl LineSender {
    pub async fn send(&self, value: Option<&impl Serialize>) {
        self.send_bytes(line(value)).await;
    }

    pub async fn send_bytes(&self, bytes: Bytes) {
        _ = self.0.send(bytes).await;
    }
}

/// A body that `write` fills. It is dropped once the reader has gone, and waits while that is slow.
pub fn lines<F>(write: impl FnOnce(LineSender) -> F) -> Body
where
    F: Future<Output = ()> + Send + 'static,
{
    let (sender, mut lines) = mpsc::channel(16);
    let writing = write(LineSender(sender.clone()));
    tokio::spawn(async move {
        tokio::select! {
            () = writing => {}
            () = sender.closed() => {}
        }
    });
    let lines = futures::stream::poll_fn(move |context| lines.poll_recv(context));
    Body::from_stream(lines.map(Ok::<_, Infallible>))
}

pub struct LineReader {
    chunks: BodyDataStream,
    unread: Vec<u8>,
}

impl LineReader {
    pub async fn open(response: impl Future<Output = Result<Response>>) -> Result<Self> {
        let response = timeout(SILENCE, response).await??;
        ensure!(response.status().is_success(), "it has no such stream");
        Ok(Self {
            chunks: response.into_body().into_data_stream(),
            unread: Vec::new(),
        })
    }

    /// Passes over empty lines, and fails after a silence.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            while let Some(end) = self.unread.iter().position(|it| *it == b'\n') {
                let line = Vec::from_iter(self.unread.drain(..=end));
                if end > 0 {
                    return Ok(serde_json::from_slice(&line)?);
                }
            }
            let chunk = timeout(SILENCE, self.chunks.next()).await?;
            self.unread.extend(chunk.context("it has ended")??);
        }
    }
}

fn abstract_path(name: &str) -> String {
    format!("\0{name}")
}

pub fn bind(name: &str) -> std::io::Result<UnixListener> {
    UnixListener::bind(abstract_path(name))
}

/// Whether the far end runs as this process's user, or as root.
pub fn is_trusted(stream: &UnixStream) -> bool {
    let own = rustix::process::geteuid().as_raw();
    (stream.peer_cred()).is_ok_and(|it| [0, own].contains(&it.uid()))
}

pub async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) if is_trusted(&stream) => return stream,
            Ok(_) => {}
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

pub async fn serve(listener: UnixListener, routes: Router) -> Infallible {
    loop {
        let (stream, routes) = (accept(&listener).await, routes.clone());
        let service = service_fn(move |request| routes.clone().oneshot(request));
        let server = hyper::server::conn::http1::Builder::new();
        tokio::spawn(server.serve_connection(TokioIo::new(stream), service));
    }
}

pub async fn connect(name: &str) -> std::io::Result<UnixStream> {
    UnixStream::connect(abstract_path(name)).await
}

/// Each request has a connection of its own, so that its server sees when it is dropped.
pub async fn send(stream: UnixStream, request: Request) -> Result<Response> {
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
    let (mut sender, connection) = handshake.await?;
    tokio::spawn(connection);
    Ok(sender.send_request(request).await?.map(Body::new))
}
