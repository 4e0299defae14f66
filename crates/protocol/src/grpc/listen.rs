//! The answering end.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::OptionFuture;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::AsyncBufReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::body::Body;

use super::dates::Dates;
use super::dial::Carrier;
use super::http2::Http2;
use super::quota::{Quota, stated_length, until_sent};
use super::socket::{Socket, prepare};
use super::status::Reader;
use super::tls::{Reloading, holder};
use super::trunk::{Frames, answer_calls};
use super::{CALL_LIMIT, FRAME_BYTES, Raw, STREAM_WINDOW, admit};
use crate::room::{Place, Room};
use crate::{Caller, Credentials, Error, Expected, Handler, Identity, Membership, Role};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Frees the connections of callers that vanished. A client's enquiries come sooner, and spare the ping.
const KEEP_ALIVE: Duration = Duration::from_secs(30);
const MAX_STREAMS: u32 = 1024;
const REVOKED_STREAMS: u32 = 16;
const CONNECTION_WINDOW: u32 = 16 << 20;
const LEAST_WINDOW: u32 = 65_535;
/// A call that isn't admitted waits this long with its body unread. A flood then fills its own
/// connection's window, and HTTP/2 holds it back at the sender.
const TURN_AWAY_AFTER: Duration = Duration::from_millis(250);
/// What an area may send of a call before the replica takes it in. Most summaries fit.
const AREA_WINDOW: u32 = 256 << 10;
/// What the replica holds of such a call while it waits for its turn.
pub const MOST_UNREAD_BYTES: usize = (AREA_WINDOW + FRAME_BYTES) as usize;
/// A body that takes longer is held up by its link, and must hold up no other.
const LONGEST_TURN: Duration = Duration::from_millis(20);
/// Connections that have shown no valid certificate yet take one in this many of the files that the
/// process may open. Clients take one in two, which leaves the rest for the disk and other replicas.
const STRANGERS_SHARE: u64 = 4;
const MOST_STRANGERS: u64 = 2048;
const CLIENTS_SHARE: u64 = 2;
const MOST_CLIENTS: u64 = 32_768;
/// How often a connection's certificate is looked up among the revoked.
const RECHECK: Duration = Duration::from_secs(1);
/// How long a revoked certificate's connection lasts, so that its holder can be told why.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// What the connections to one port share.
struct Port {
    handler: Arc<dyn Handler>,
    /// For the connections that must not queue behind the fleet's.
    urgent: Option<Handle>,
    clients: Room<Identity>,
    quotas: Mutex<BTreeMap<Identity, Quota>>,
    /// Each connection's caller. The sender is dropped once that is revoked.
    unrevoked: Mutex<Vec<(Arc<Caller>, oneshot::Sender<Infallible>)>>,
}

/// Answers calls until the future is dropped. It fails only if the credentials can't be read.
pub async fn serve(
    listener: TcpListener,
    credentials: &Credentials,
    handler: Arc<dyn Handler>,
) -> anyhow::Result<Infallible> {
    serve_beside(listener, credentials, handler, None).await
}

/// The same, but the connections of replicas, schedulers and administrators move to the `urgent` runtime.
pub async fn serve_beside(
    listener: TcpListener,
    credentials: &Credentials,
    handler: Arc<dyn Handler>,
    urgent: Option<Handle>,
) -> anyhow::Result<Infallible> {
    let tls = Reloading::new(credentials, |keys| {
        keys.server(&[Http2::PROTOCOL, Frames::PROTOCOL])
    })?;
    let own = handler.clone();
    let dates = Dates::of(credentials)?.by(move || own.agreed_time());
    let strangers = Room::with_share(STRANGERS_SHARE, MOST_STRANGERS);
    let port = Arc::new(Port {
        handler,
        urgent,
        clients: Room::with_share(CLIENTS_SHARE, MOST_CLIENTS),
        quotas: Mutex::default(),
        unrevoked: Mutex::default(),
    });
    let mut connections = tokio::task::JoinSet::new();
    connections.spawn(port.clone().find_revoked());
    loop {
        while connections.try_join_next().is_some() {}
        let (socket, place) = strangers.accept(&listener).await;
        let mut tls = Arc::unwrap_or_clone(tls.current());
        tls.time_provider = dates.clone();
        let (port, tls) = (port.clone(), Arc::new(tls).into());
        connections.spawn(async move {
            let peer = socket.peer_addr().ok();
            if let Err(error) = port.converse(socket, tls, place).await {
                tracing::debug!(?peer, "a connection ended: {error:#}");
            }
        });
    }
}

impl Port {
    async fn converse(
        &self,
        socket: TcpStream,
        tls: TlsAcceptor,
        as_stranger: Place<IpAddr>,
    ) -> anyhow::Result<()> {
        let handshake = timeout(HANDSHAKE_LIMIT, tls.accept(prepare(socket)?));
        let stream = while_in(&as_stranger, handshake).await???;
        let caller = Arc::new(holder(stream.get_ref().1)?);
        if self.handler.has_revoked(&caller) {
            // It stays a stranger, so it takes no place from its replacement.
            let denials = talk(stream, caller, self.handler.clone(), Quota::default());
            return while_in(&as_stranger, timeout(LAST_WORDS, denials)).await??;
        }
        let quota = (self.quotas.lock().expect("no holder panics"))
            .entry(caller.identity.clone())
            .or_default()
            .clone();
        let _connection = quota.connection().context("too many connections")?;
        // A scheduler has several connections, so it would be the first to lose its place.
        let as_client = match is_urgent(&caller) {
            true => None,
            false => Some(self.clients.enter(caller.identity.clone()).await),
        };
        drop(as_stranger);
        let evicted = OptionFuture::from(as_client.as_ref().map(Place::evicted));
        tokio::select! {
            ended = self.talk_in_place(stream, caller.clone(), quota) => ended,
            Some(()) = evicted => bail!("its place was needed"),
            () = caller.line.until_hung_up() => bail!("the memory that it held was needed"),
            () = self.until_revoked(caller.clone()) => bail!("its certificate was revoked"),
        }
    }

    async fn talk_in_place(
        &self,
        stream: TlsStream<Socket>,
        caller: Arc<Caller>,
        quota: Quota,
    ) -> anyhow::Result<()> {
        let runtime = self.urgent.as_ref().filter(|_| is_urgent(&caller));
        runtime.map_or(Ok(()), |it| stream.get_ref().0.move_to(it))?;
        let talk = talk(stream, caller, self.handler.clone(), quota);
        let Some(runtime) = runtime else {
            return talk.await;
        };
        // Dropping the set ends the task.
        let mut task = tokio::task::JoinSet::new();
        task.spawn_on(talk, runtime);
        task.join_next().await.expect("it has one")?
    }

    /// One task looks at all, since to wake each connection would cost more than its calls do.
    async fn find_revoked(self: Arc<Self>) {
        loop {
            sleep(RECHECK).await;
            (self.unrevoked.lock().expect("no holder panics"))
                .retain(|(caller, open)| !open.is_closed() && !self.handler.has_revoked(caller));
        }
    }

    async fn until_revoked(&self, caller: Arc<Caller>) {
        let (open, revoked) = oneshot::channel();
        (self.unrevoked.lock().expect("no holder panics")).push((caller, open));
        _ = revoked.await;
        sleep(LAST_WORDS).await;
    }
}

/// These few keep the gate, and must not queue behind the fleet or give way to it.
fn is_urgent(caller: &Caller) -> bool {
    matches!(
        caller.identity.role,
        Role::Replica | Role::Scheduler | Role::Admin
    )
}

async fn while_in<T>(place: &Place<IpAddr>, work: impl Future<Output = T>) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = place.evicted() => bail!("its place was needed"),
    }
}

async fn talk(
    mut stream: TlsStream<Socket>,
    caller: Arc<Caller>,
    handler: Arc<dyn Handler>,
    quota: Quota,
) -> anyhow::Result<()> {
    if stream.get_ref().1.alpn_protocol() == Some(Frames::PROTOCOL) {
        // Nothing on a trunk holds a flood back.
        ensure!(caller.identity.role == Role::Replica, "it is no replica");
        return Ok(answer_calls(stream, caller, handler).await?);
    }
    stream.get_ref().0.keep_backlog_short();
    // HTTP/2 sends no pings until the caller has spoken.
    timeout(HANDSHAKE_LIMIT, stream.fill_buf()).await??;
    let (window, all_windows, streams) = match caller.identity.role {
        _ if handler.has_revoked(&caller) => (LEAST_WINDOW, LEAST_WINDOW, REVOKED_STREAMS),
        Role::Area => (AREA_WINDOW, CONNECTION_WINDOW, MAX_STREAMS),
        _ => (STREAM_WINDOW, CONNECTION_WINDOW, MAX_STREAMS),
    };
    let service = hyper::service::service_fn(move |request: http::Request<Incoming>| {
        let (handler, caller, quota) = (handler.clone(), caller.clone(), quota.clone());
        async move {
            let reader = Reader::of(request.headers());
            let answer = answer(&*handler, &caller, &quota, request).await;
            Ok::<_, Infallible>(answer.unwrap_or_else(|error| reader.status(error).into_http()))
        }
    });
    Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(window)
        .initial_connection_window_size(all_windows)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(streams)
        .serve_connection(TokioIo::new(stream), service)
        .await?;
    Ok(())
}

fn expected_by(headers: &http::HeaderMap) -> Result<Expected, Error> {
    let text = |name| Some(String::from_utf8_lossy(headers.get(name)?.as_bytes()));
    let malformed = || Error::invalid(format!("`{}` is not ERA.SINCE", Membership::HEADER));
    let members = text(Membership::HEADER).map(|it| Membership::parse(&it).ok_or_else(malformed));
    Ok(Expected {
        cluster: text(Expected::HEADER).unwrap_or_default().into(),
        members: members.transpose()?.unwrap_or_default(),
    })
}

async fn answer(
    handler: &dyn Handler,
    caller: &Caller,
    quota: &Quota,
    request: http::Request<Incoming>,
) -> Result<http::Response<Body>, Error> {
    let method = request.uri().path().to_owned();
    let reader = Reader::of(request.headers());
    let to_status = move |error| reader.status(error);
    let admission = admit(handler, caller, &method);
    if admission.is_err() {
        sleep(TURN_AWAY_AFTER).await;
    }
    let admission = admission?;
    handler.check(&expected_by(request.headers())?)?;
    handler.check_release(caller, &method, crate::Release::of(request.headers()))?;
    OptionFuture::from(admission.wait).await;
    let arrived = Notify::new();
    let room = OnceLock::new();
    let service = tower::service_fn(|request: tonic::Request<Bytes>| async {
        arrived.notify_one();
        let reply = handler.handle_holding(caller, &method, request.into_inner());
        let (reply, held) = reply.await.map_err(to_status)?;
        _ = room.set((quota.room_for(&reply).map_err(to_status)?, held));
        Ok(tonic::Response::new(reply))
    });
    let mut grpc = tonic::server::Grpc::new(Raw).max_decoding_message_size(admission.max_bytes);
    let answer = async {
        if admission.turn.is_none() && admission.room.is_none() {
            return Ok(grpc.unary(service, request.map(Body::new)).await);
        }
        let (head, body) = request.into_parts();
        let (length, body) = stated_length(body).await;
        // One that is too long is refused for that, and for good.
        let length = length.filter(|&it| it <= admission.max_bytes);
        let turn = admission
            .turn
            .zip(length)
            .map(|(turn_for, it)| turn_for(it));
        let turn = OptionFuture::from(turn).await.transpose()?;
        let room = admission
            .room
            .zip(length)
            .map(|(room_for, it)| room_for(it));
        let _room = room.transpose()?;
        let pass_turn_on = async {
            if let Some(_turn) = turn {
                _ = timeout(LONGEST_TURN, arrived.notified()).await;
            }
        };
        let answer = grpc.unary(service, http::Request::from_parts(head, body));
        Ok::<_, Error>(futures::join!(answer, pass_turn_on).0)
    };
    let answer = timeout(CALL_LIMIT, answer).await;
    let answer = answer.map_err(|_| Error::Unknown("the call took too long".into()))??;
    Ok(answer.map(|body| until_sent(body, (admission.permit, room))))
}
