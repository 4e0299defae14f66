//! The answering end.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::OptionFuture;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::body::Body;

use super::dates::Dates;
use super::dial::Carrier;
use super::http2::Http2;
use super::tls::{Reloading, holder};
use super::trunk::{Frames, answer_calls};
use super::{
    CALL_LIMIT, CONNECTION_WINDOW, FRAME_BYTES, Raw, STREAM_WINDOW, admit, prepare, to_status,
};
use crate::{Caller, Credentials, Error, Handler, Identity, Role};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Frees the connections of callers that vanished.
const KEEP_ALIVE: Duration = Duration::from_secs(20);
const MAX_STREAMS: u32 = 1024;
/// A call that isn't admitted waits this long with its body unread. A flood then fills its own
/// connection's window, and HTTP/2 holds it back at the sender.
const TURN_AWAY_AFTER: Duration = Duration::from_millis(250);
/// What an area may send of a call before the replica takes it in. Most summaries fit.
const AREA_WINDOW: u32 = 256 << 10;
/// A body that takes longer is held up by its link, and must hold up no other.
const LONGEST_TURN: Duration = Duration::from_millis(20);
/// Each can hold a window's worth of memory.
const CONNECTIONS_AN_IDENTITY: usize = 64;

/// The connections that each identity has left.
type Quotas = Arc<Mutex<BTreeMap<Identity, Arc<Semaphore>>>>;

/// Answers calls until the future is dropped. It fails only if the credentials can't be read.
pub async fn serve(
    listener: TcpListener,
    credentials: &Credentials,
    handler: Arc<dyn Handler>,
) -> anyhow::Result<Infallible> {
    let tls = Reloading::new(credentials, |keys| {
        keys.server(&[Http2::PROTOCOL, Frames::PROTOCOL])
    })?;
    let own = handler.clone();
    let dates = Dates::by(move || own.agreed_time());
    let quotas = Quotas::default();
    let mut connections = tokio::task::JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, peer)) => {
                let mut tls = Arc::unwrap_or_clone(tls.current());
                tls.time_provider = dates.clone();
                let talk = converse(
                    socket,
                    Arc::new(tls).into(),
                    handler.clone(),
                    quotas.clone(),
                );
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
    quotas: Quotas,
) -> anyhow::Result<()> {
    let stream = timeout(HANDSHAKE_LIMIT, tls.accept(prepare(socket)?)).await??;
    let caller = Arc::new(holder(stream.get_ref().1)?);
    let quota = (quotas.lock().expect("no holder panics"))
        .entry(caller.identity.clone())
        .or_insert_with(|| Arc::new(Semaphore::new(CONNECTIONS_AN_IDENTITY)))
        .clone();
    let _place = quota.try_acquire().context("too many connections")?;
    if stream.get_ref().1.alpn_protocol() == Some(Frames::PROTOCOL) {
        // Nothing on a trunk holds a flood back.
        ensure!(caller.identity.role == Role::Replica, "it is no replica");
        return Ok(answer_calls(stream, caller, handler).await?);
    }
    let window = match caller.identity.role {
        Role::Area => AREA_WINDOW,
        _ => STREAM_WINDOW,
    };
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
        .initial_stream_window_size(window)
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
    let method = request.uri().path().to_owned();
    let admission = admit(handler, caller, &method);
    if admission.is_err() {
        sleep(TURN_AWAY_AFTER).await;
    }
    let admission = admission?;
    let turn = OptionFuture::from(admission.turn).await.flatten();
    let arrived = Notify::new();
    let pass_turn_on = async {
        if let Some(_turn) = turn {
            _ = timeout(LONGEST_TURN, arrived.notified()).await;
        }
    };
    let service = tower::service_fn(|request: tonic::Request<Bytes>| async {
        arrived.notify_one();
        let reply = handler.handle(caller, &method, request.into_inner()).await;
        reply.map(tonic::Response::new).map_err(to_status)
    });
    let mut grpc = tonic::server::Grpc::new(Raw).max_decoding_message_size(admission.max_bytes);
    let answer = timeout(CALL_LIMIT, grpc.unary(service, request));
    let (answer, ()) = futures::join!(answer, pass_turn_on);
    answer.map_err(|_| Error::Unknown("the call took too long".into()))
}
