//! Serves plain HTTP ports, so that no client can use up the process's files.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tower::ServiceExt;

use crate::room::Room;

const MOST_CONNECTIONS: u64 = 128;
/// A port takes at most one in this many of the files that the process may open.
const FILE_SHARE: u64 = 8;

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
                    place.set_busy(true);
                    let answer = answer.await;
                    place.set_busy(false);
                    answer
                }
            });
            tokio::select! {
                _ = Builder::new().serve_connection(TokioIo::new(socket), service) => {}
                () = place.evicted() => {}
            }
        });
    }
}
