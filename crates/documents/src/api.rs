//! The local HTTP API: `PUT /inputs/NAME`, beside a role's own routes, all behind one token.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{self, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_RANGE};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::put;
use disk::{Disk, RealDisk};
use futures::StreamExt;
use tokio::net::TcpListener;

use crate::{Answer, Inlet, check_size};

/// The name of the token's file in a role's state folder.
pub const TOKEN_FILE: &str = "api-token";
const TOKEN_CHECK: Duration = Duration::from_secs(2);

/// Reads the token in `state`. If it is missing or damaged, makes one that only its owner can read.
pub fn token(state: &Path) -> io::Result<String> {
    let saved = RealDisk::open(state)?.read(TOKEN_FILE)?.unwrap_or_default();
    if let Some(token) = parse_token(&saved) {
        return Ok(token);
    }
    let token = format!("{:032x}", rand::random::<u128>());
    save_token(state, &token)?;
    Ok(token)
}

/// An editor may have added a byte-order mark and a line end.
pub fn parse_token(saved: &[u8]) -> Option<String> {
    let saved = saved
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(saved)
        .trim_ascii();
    let is_plain = !saved.is_empty() && saved.iter().all(|byte| (b' '..=b'~').contains(byte));
    is_plain.then(|| String::from_utf8_lossy(saved).into())
}

/// Writes the token again whenever its file has gone, as when `state` is emptied.
pub fn keep_token(state: &Path, token: &str) {
    let (state, token) = (state.to_owned(), token.to_owned());
    tokio::spawn(async move {
        loop {
            idling::rest(TOKEN_CHECK).await;
            let (state, token) = (state.clone(), token.clone());
            let restore = move || match state.join(TOKEN_FILE).try_exists()? {
                true => Ok(()),
                false => save_token(&state, &token),
            };
            _ = tokio::task::spawn_blocking(restore).await;
        }
    });
}

fn save_token(state: &Path, token: &str) -> io::Result<()> {
    disk::replace_with(&RealDisk::open(state)?, TOKEN_FILE, |draft| {
        let mut options = OpenOptions::new();
        let options = options.write(true).create_new(true).mode(0o600);
        writeln!(options.open(state.join(draft))?, "{token}")
    })
}

/// Serves for ever. Every request needs `Authorization: Bearer TOKEN`.
pub async fn serve(
    listener: TcpListener,
    token: &str,
    inlet: Arc<Inlet>,
    routes: Router,
) -> io::Result<()> {
    let router = Router::new()
        .route("/inputs/{*name}", put(deliver))
        .with_state(inlet)
        .merge(routes);
    match protocol::web::serve(listener, guard(router, token)).await {}
}

/// Refuses every request to these routes that lacks the token, or has only part of a file.
pub fn guard(routes: Router, token: &str) -> Router {
    // Comparing hashes takes the same time however much of a guess is right.
    let expected = blake3::hash(format!("Bearer {token}").as_bytes());
    let routes = routes.route_layer(middleware::from_fn(refuse_parts));
    routes.route_layer(middleware::from_fn_with_state(expected, authorise))
}

/// Part of a list may be a valid list, and would pass for the whole.
async fn refuse_parts(
    request: Request,
    next: Next,
) -> Result<Response, (StatusCode, &'static str)> {
    // Some clients state the range of a whole file too.
    let length = request.body().size_hint().exact().filter(|it| *it > 0);
    let whole = length.map(|it| format!("bytes 0-{}/{it}", it - 1));
    let range = request.headers().get(CONTENT_RANGE);
    if range.is_some_and(|it| whole.is_none_or(|whole| *it != whole)) {
        return Err((
            StatusCode::BAD_REQUEST,
            "send the whole file in one request, with no Content-Range\n",
        ));
    }
    Ok(next.run(request).await)
}

async fn authorise(
    State(expected): State<blake3::Hash>,
    request: Request,
    next: Next,
) -> Result<Response, (StatusCode, &'static str)> {
    let given = request.headers().get(AUTHORIZATION);
    if given.map(|header| blake3::hash(header.as_bytes())) != Some(expected) {
        let advice = "send Authorization: Bearer, and the token in the state folder's api-token\n";
        return Err((StatusCode::UNAUTHORIZED, advice));
    }
    Ok(next.run(request).await)
}

async fn deliver(
    State(inlet): State<Arc<Inlet>>,
    extract::Path(name): extract::Path<String>,
    body: Body,
) -> (StatusCode, String) {
    respond(match read_body(&name, body).await {
        Ok(bytes) => inlet.send(vec![(name, bytes.into())]).await.remove(0),
        Err(cause) => Answer::Invalid(cause),
    })
}

pub fn respond(answer: Answer) -> (StatusCode, String) {
    let status = StatusCode::from_u16(answer.code()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    (status, format!("{}\n", answer.text()))
}

/// A stated length that is too large is refused before any of the body is read.
pub async fn read_body(name: &str, body: Body) -> Result<Vec<u8>, String> {
    check_size(name, body.size_hint().lower().max(1))?;
    let (mut bytes, mut chunks) = (Vec::new(), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        bytes.extend(chunk.map_err(|_| format!("{name}: the upload was cut short"))?);
        check_size(name, bytes.len().max(1) as u64)?;
    }
    Ok(bytes)
}
