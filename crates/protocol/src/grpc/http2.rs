//! A client's calls, as gRPC over HTTP/2.

use std::time::Duration;

use bytes::Bytes;
use http::Uri;
use http::uri::PathAndQuery;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tonic::body::Body;

use super::dial::{Carrier, Stream};
use super::{CONNECTION_WINDOW, FRAME_BYTES, Raw, STREAM_WINDOW, from_status};
use crate::Error;
use crate::calls::MAX_MESSAGE_BYTES;

#[derive(Clone)]
pub struct Http2(SendRequest<Body>);

impl Carrier for Http2 {
    const PROTOCOL: &[u8] = b"h2";

    async fn open(stream: Stream, silence: Duration) -> anyhow::Result<Self> {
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
        Ok(Self(sender))
    }

    fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    async fn call(mut self, method: &'static str, request: Bytes) -> Result<Bytes, Error> {
        let service = tower::service_fn(|request| self.0.send_request(request));
        let origin = Uri::from_static("https://registry.flexgate");
        let path = PathAndQuery::from_static(method);
        let reply = tonic::client::Grpc::with_origin(service, origin)
            .max_decoding_message_size(MAX_MESSAGE_BYTES)
            .unary(tonic::Request::new(request), path, Raw)
            .await;
        reply.map(tonic::Response::into_inner).map_err(from_status)
    }
}
