//! The answering end.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use jiff::Timestamp;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::body::Body;

use super::tls::{Keys, Reloading};
use super::{CONNECTION_WINDOW, FRAME_BYTES, Raw, STREAM_WINDOW, to_status};
use crate::{Caller, Credentials, Error, Handler};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Frees the connections of callers that vanished.
const KEEP_ALIVE: Duration = Duration::from_secs(20);
/// Frees what a stalled upload holds.
const CALL_LIMIT: Duration = Duration::from_mins(10);
const MAX_STREAMS: u32 = 1024;

/// Answers calls until the future is dropped. It fails only if the credentials can't be read.
pub async fn serve(
    listener: TcpListener,
    credentials: &Credentials,
    handler: Arc<dyn Handler>,
) -> anyhow::Result<Infallible> {
    let tls = Reloading::new(credentials, Keys::server)?;
    let mut connections = tokio::task::JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, peer)) => {
                let talk = converse(socket, tls.current().into(), handler.clone());
                connections.spawn(async move {
                    if let Err(error) = talk.await {
                        tracing::debug!(%peer, "a connection ended: {error:#}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn converse(
    socket: TcpStream,
    tls: TlsAcceptor,
    handler: Arc<dyn Handler>,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let stream = timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await??;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = chain.first().context("no certificate")?;
    let caller = Arc::new(Caller::from_certificate(certificate)?);
    let service = hyper::service::service_fn(move |request| {
        let (handler, caller) = (handler.clone(), caller.clone());
        async move {
            let answer = answer(&*handler, &caller, request).await;
            Ok::<_, Infallible>(answer.unwrap_or_else(|error| to_status(error).into_http()))
        }
    });
    Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS)
        .serve_connection(TokioIo::new(stream), service)
        .await?;
    Ok(())
}

async fn answer(
    handler: &dyn Handler,
    caller: &Caller,
    request: http::Request<Incoming>,
) -> Result<http::Response<Body>, Error> {
    // TLS checked this only when the connection began.
    if caller.expires < Timestamp::now() {
        return Err(Error::Denied("the certificate has expired".into()));
    }
    let method = request.uri().path().to_owned();
    let admission = handler.admit(caller, &method)?;
    let service = tower::service_fn(|request: tonic::Request<Bytes>| async {
        let reply = handler.handle(caller, &method, request.into_inner()).await;
        reply.map(tonic::Response::new).map_err(to_status)
    });
    let mut grpc = tonic::server::Grpc::new(Raw).max_decoding_message_size(admission.max_bytes);
    timeout(CALL_LIMIT, grpc.unary(service, request))
        .await
        .map_err(|_| Error::Unknown("the call took too long".into()))
}
