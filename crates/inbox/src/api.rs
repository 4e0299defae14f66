//! The local HTTP API: `PUT /inputs/NAME`, beside a role's own routes, all behind one token.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{self, DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::put;
use disk::{Disk, RealDisk};
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::deadline::HUNG;
use crate::{Effect, Inbox, Reader};

/// The name of the token's file in a role's state folder.
pub const TOKEN_FILE: &str = "api-token";
const TOKEN_CHECK: Duration = Duration::from_secs(2);
/// How long the server gets to see that a connection was closed behind its request.
const HANGING_UP: Duration = Duration::from_millis(10);
/// How long a delivery still gets while another write hangs.
const LAST_CHANCE: Duration = Duration::from_secs(5);

/// Reads the token in `state`. If it is missing or damaged, makes one that only its owner can read.
pub fn token(state: &Path) -> io::Result<String> {
    let saved = RealDisk::open(state)?.read(TOKEN_FILE)?.unwrap_or_default();
    let saved = saved.trim_ascii();
    if !saved.is_empty() && saved.iter().all(|byte| (b' '..=b'~').contains(byte)) {
        return Ok(String::from_utf8_lossy(saved).into());
    }
    let token = format!("{:032x}", rand::random::<u128>());
    save_token(state, &token)?;
    Ok(token)
}

/// Writes the token again whenever its file has gone, as when `state` is emptied.
pub fn keep_token(state: &Path, token: &str) {
    let (state, token) = (state.to_owned(), token.to_owned());
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(TOKEN_CHECK).await;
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
pub async fn serve<R: Reader>(
    listener: TcpListener,
    token: &str,
    inbox: Arc<Inbox<R>>,
    routes: Router,
) -> io::Result<()> {
    let router = Router::new()
        .route("/inputs/{name}", put(deliver))
        .with_state(inbox)
        .merge(routes)
        .layer(DefaultBodyLimit::max(grid::limits::FILE_BYTES));
    match protocol::web::serve(listener, guard(router, token)).await {}
}

/// Refuses every request to these routes that lacks the token.
pub fn guard(routes: Router, token: &str) -> Router {
    // Comparing hashes takes the same time however much of a guess is right.
    let expected = blake3::hash(format!("Bearer {token}").as_bytes());
    routes.route_layer(middleware::from_fn_with_state(expected, authorise))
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

async fn deliver<R: Reader>(
    State(inbox): State<Arc<Inbox<R>>>,
    extract::Path(name): extract::Path<String>,
    body: Bytes,
) -> (StatusCode, String) {
    let mut is_missed = inbox.deadline.is_missed.subscribe();
    let hung = async {
        tokio::time::sleep(LAST_CHANCE).await;
        _ = is_missed.wait_for(|it| *it).await;
    };
    tokio::select! {
        answer = deliver_and_wait(inbox.clone(), name, body) => answer,
        () = hung => (StatusCode::SERVICE_UNAVAILABLE, format!("it may be in force, but {HUNG}\n")),
    }
}

async fn deliver_and_wait<R: Reader>(
    inbox: Arc<Inbox<R>>,
    name: String,
    body: Bytes,
) -> (StatusCode, String) {
    // A sender that gave up may since have sent newer files. The server drops this call once it sees
    // that, and the file is then not placed.
    let ((ask, asked), (answer, answered)) = (oneshot::channel(), oneshot::channel());
    let delivery = tokio::task::spawn_blocking(move || {
        let mut is_abandoned = false;
        let placed = inbox.deliver_if(&name, &body, || {
            is_abandoned = ask.send(()).is_err() || answered.blocking_recv().is_err();
            !is_abandoned
        });
        if is_abandoned {
            inbox.reader().salvage(&name, &body);
        }
        placed?;
        Ok::<_, String>(inbox.reader().confirm(&name, &body))
    });
    if asked.await.is_ok() {
        tokio::time::sleep(HANGING_UP).await;
        answer.send(()).ok();
    }
    match delivery.await {
        Ok(Ok(Effect::Full)) => (StatusCode::OK, "accepted\n".into()),
        Ok(Ok(Effect::Pending(cause))) => (StatusCode::ACCEPTED, format!("{cause}\n")),
        Ok(Ok(Effect::Replaced(cause))) => (StatusCode::CONFLICT, format!("{cause}\n")),
        Ok(Ok(Effect::Unsaved(cause))) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
        Ok(Err(cause)) if cause.ends_with(HUNG) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n"))
        }
        Ok(Err(cause)) => (StatusCode::UNPROCESSABLE_ENTITY, format!("{cause}\n")),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")),
    }
}
