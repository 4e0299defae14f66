//! Serves plain HTTP ports, so that no client can use up the process's files.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue};
use http_body_util::BodyExt;
use hyper::body::Frame;
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tower::ServiceExt;

use crate::room::{Place, Room};

const MOST_CONNECTIONS: u64 = 128;
/// A port takes at most one in this many of the files that the process may open.
const FILE_SHARE: u64 = 8;
/// The kinds of answer whose reader acts on each line as it comes.
const STREAMS: [&str; 2] = ["text/event-stream", "application/x-ndjson"];

struct Busy(Arc<Place<IpAddr>>);

impl Busy {
    fn new(place: Arc<Place<IpAddr>>) -> Self {
        place.set_busy(true);
        Self(place)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.set_busy(false);
    }
}

/// By default a proxy collects or compresses an answer in blocks, and so would hold a withdrawal back.
fn forbid_buffering(headers: &mut HeaderMap) {
    if (headers.get(CONTENT_TYPE)).is_some_and(|kind| STREAMS.iter().any(|it| kind == it)) {
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        let as_it_is = HeaderValue::from_static("no-cache, no-transform");
        headers.insert(CACHE_CONTROL, as_it_is);
    }
}

/// Answers requests for ever. A connection may idle until its place is needed.
pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let room = Room::with_share(FILE_SHARE, MOST_CONNECTIONS);
    loop {
        let (socket, place) = room.accept(&listener).await;
        let (routes, place) = (routes.clone(), Arc::new(place));
        tokio::spawn(async move {
            let service = service_fn(|request| {
                let (answer, place) = (routes.clone().oneshot(request), place.clone());
                async move {
                    let busy = Busy::new(place);
                    let mut answer = answer.await?;
                    forbid_buffering(answer.headers_mut());
                    // A stream is at work until its body ends.
                    let hold = move |_: &Frame<_>| {
                        let _busy = &busy;
                    };
                    Ok::<_, Infallible>(answer.map(|it| it.inspect_frame(hold)))
                }
            });
            tokio::select! {
                _ = Builder::new().serve_connection(TokioIo::new(socket), service) => {}
                () = place.evicted() => {}
            }
        });
    }
}
