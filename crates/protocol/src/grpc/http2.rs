//! A client's calls, as gRPC over HTTP/2.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::Uri;
use http::uri::PathAndQuery;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::time::Instant;
use tonic::body::Body;
use tonic::metadata::MetadataValue;

use super::dial::{Carrier, Stream};
use super::socket::Gauge;
use super::status::from_status;
use super::{CALL_LIMIT, FRAME_BYTES, Raw, STREAM_WINDOW};
use crate::calls::MAX_MESSAGE_BYTES;
use crate::{Error, Expected, Flow, Membership, RELEASE, Release};

/// Large replies that used it up would hold a small one back until megabytes had crossed. A client reads
/// every reply that it has asked for, so a narrower one would save no memory.
const REPLIES_WINDOW: u32 = 1 << 30;

#[derive(Clone)]
pub struct Http2 {
    sender: SendRequest<Body>,
    /// Each call under way holds a strong reference.
    calls: Weak<()>,
}

impl Carrier for Http2 {
    const PROTOCOL: &[u8] = b"h2";

    async fn open(stream: Stream, silence: Duration) -> anyhow::Result<Self> {
        let gauge = stream.get_ref().0.gauge();
        let (sender, connection) = Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(silence / 2)
            // Its ping queues behind an upload, so the silence is judged at the socket.
            .keep_alive_timeout(CALL_LIMIT)
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(REPLIES_WINDOW)
            .max_frame_size(FRAME_BYTES)
            .handshake(TokioIo::new(stream))
            .await?;
        tokio::spawn(connection);
        let counter = Arc::new(());
        let calls = Arc::downgrade(&counter);
        let has_calls = move || Arc::strong_count(&counter) > 1;
        tokio::spawn(hang_up_when_silent(gauge, silence, has_calls));
        Ok(Self { sender, calls })
    }

    fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    async fn call(
        mut self,
        seen: Expected,
        method: &'static str,
        request: Bytes,
    ) -> Result<Bytes, Error> {
        let _counted = self.calls.upgrade();
        let service = tower::service_fn(|request| self.sender.send_request(request));
        let origin = Uri::from_static("https://registry.flexgate");
        let path = PathAndQuery::from_static(method);
        let mut request = tonic::Request::new(request);
        (request.metadata_mut()).insert(Release::HEADER, MetadataValue::from_static(RELEASE));
        if let Some(cluster) = seen
            .cluster
            .parse()
            .ok()
            .filter(|_| !seen.cluster.is_empty())
        {
            request.metadata_mut().insert(Expected::HEADER, cluster);
        }
        if seen.members != Membership::default() {
            let seen = seen.members.to_string().parse().expect("digits and a dot");
            request.metadata_mut().insert(Membership::HEADER, seen);
        }
        let reply = tonic::client::Grpc::with_origin(service, origin)
            .max_decoding_message_size(MAX_MESSAGE_BYTES)
            .unary(request, path, Raw)
            .await;
        reply.map(tonic::Response::into_inner).map_err(from_status)
    }
}

/// Hangs up `silence` after a ping was due, if nothing has crossed. Looks are counted and not
/// timed, so that this process's own pause doesn't count as the far end's. With no call there is no ping,
/// since a fleet keeps thousands of idle connections.
async fn hang_up_when_silent(gauge: Gauge, silence: Duration, has_calls: impl Fn() -> bool) {
    let (mut before, mut quiet_for) = (Flow::default(), Duration::ZERO);
    while let Some(now) = gauge.flow() {
        let began = Instant::now();
        if now.progress_since(std::mem::replace(&mut before, now)) > 0 {
            quiet_for = Duration::ZERO;
        } else if quiet_for >= silence + silence / 2 {
            return gauge.hang_up();
        }
        let pause = idling::rest(silence / 4);
        if has_calls() || now.is_sending {
            quiet_for += pause.deadline().saturating_duration_since(began);
        }
        pause.await;
    }
}
