//! Calls between machines, by HTTP/2 under the pool's key, and the view that their reports give.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::response::Response;
use hyper::client::conn::http2::SendRequest;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use protocol::pair::{arrive, dial};
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use crate::key::Key;
use crate::routes::{REPORT, SILENCE};
use crate::{Report, Settings, View, http};

/// Stands for the machine itself at its port, where any other name is an area's.
pub const DOOR: &str = ".pool";
const RETRY: Duration = Duration::from_millis(250);
/// Lets a burst of changes go in one report.
const GATHERING: Duration = Duration::from_millis(100);
const READ_SETTINGS_EVERY: Duration = Duration::from_secs(1);
/// A gateway holds a call open for each copy.
const MOST_CALLS: u32 = 8192;
/// A connection that doesn't answer a ping in this time is closed.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Each has a connection of its own, so that large calls hold up no small ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Reports,
    Calls,
    Parcels,
    /// A new connection each time, since its reader may be slow.
    Stream,
}

type Connection = Arc<tokio::sync::Mutex<Option<SendRequest<Body>>>>;

pub struct Peers {
    key: Mutex<Option<Key>>,
    pub(crate) settings: watch::Sender<Settings>,
    pub view: watch::Sender<View>,
    /// A machine answers its own calls.
    pub(crate) own_routes: OnceLock<Router>,
    connections: Mutex<BTreeMap<(String, Lane), Connection>>,
}

impl Peers {
    pub(crate) fn new(key: Option<Key>, settings: Settings, view: View) -> Arc<Self> {
        Arc::new(Self {
            key: key.into(),
            settings: watch::Sender::new(settings),
            view: watch::Sender::new(view),
            own_routes: OnceLock::new(),
            connections: Mutex::default(),
        })
    }

    /// For a program that only uses the pool whose settings and key are in `folder`.
    pub fn open(folder: &Path) -> Result<Arc<Self>> {
        let settings = Settings::read(folder)?;
        let settings = settings.with_context(|| format!("{} has no pool", folder.display()))?;
        Ok(Self::new(
            Some(Key::read(folder)?),
            settings,
            View::default(),
        ))
    }

    /// Keeps such a program's view up to date, as machines come and go and the key is changed.
    pub async fn follow(self: &Arc<Self>, folder: &Path) -> Infallible {
        let keep_reading = async {
            loop {
                sleep(READ_SETTINGS_EVERY).await;
                // A disk that hangs must not stop the program's one thread.
                let folder = folder.to_owned();
                let read = move || (Settings::read(&folder), Key::read(&folder));
                let Ok((settings, key)) = tokio::task::spawn_blocking(read).await else {
                    continue;
                };
                if let Ok(Some(settings)) = settings {
                    self.take_settings(settings);
                }
                if let Ok(key) = key {
                    *self.key.lock().expect("no holder panics") = Some(key);
                }
            }
        };
        tokio::select! {
            never = self.keep_asking() => never,
            never = keep_reading => never,
        }
    }

    /// Whether it has a pool's settings and key.
    pub(crate) fn is_pool(&self) -> bool {
        self.key().is_some()
    }

    fn key(&self) -> Option<Key> {
        self.key.lock().expect("no holder panics").clone()
    }

    pub(crate) fn take_settings(&self, new: Settings) {
        (self.settings).send_if_modified(|own| std::mem::replace(own, new) != *own);
    }

    pub(crate) async fn keep_asking(self: &Arc<Self>) -> Infallible {
        let mut settings = self.settings.subscribe();
        let (mut tasks, mut asked) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
        loop {
            let listed = settings.borrow_and_update().machines.clone();
            let unlisted = asked.extract_if(.., |name, _| !listed.contains_key(name));
            unlisted.for_each(|it| it.1.abort());
            self.view.send_modify(|view| {
                view.machines.retain(|name, _| listed.contains_key(name));
                (listed.keys()).for_each(|it| _ = view.machines.entry(it.clone()).or_default());
            });
            for name in listed.into_keys() {
                let ask = self.clone().keep_asking_one(name.clone());
                asked.entry(name).or_insert_with(|| tasks.spawn(ask));
            }
            _ = settings.changed().await;
        }
    }

    async fn keep_asking_one(self: Arc<Self>, machine: String) -> Infallible {
        let mut seen = 0;
        loop {
            let answer = timeout(SILENCE, self.ask(&machine, seen)).await;
            let answer = answer.unwrap_or_else(|_| Err(anyhow!("it doesn't answer")));
            let contact = (answer.as_ref().map(drop)).map_err(describe);
            let pause = if answer.is_ok() { GATHERING } else { RETRY };
            match &answer {
                Ok(report) => report.iter().for_each(|it| seen = it.version),
                Err(_) => self.hang_up(&machine),
            }
            self.view.send_if_modified(|view| {
                let Some(sight) = view.machines.get_mut(&machine) else {
                    return false;
                };
                match (&sight.contact, &contact) {
                    (None | Some(Ok(())), Err(cause)) => {
                        tracing::warn!("{machine} is down: {cause}")
                    }
                    (Some(Err(_)), Ok(())) => tracing::info!("{machine} is up"),
                    _ => {}
                }
                let is_news = sight.contact.replace(contact) != sight.contact;
                let Ok(Some(report)) = answer else {
                    return is_news;
                };
                view.take_report(&machine, report);
                true
            });
            sleep(pause).await;
        }
    }

    /// `None` if nothing has changed.
    async fn ask(&self, machine: &str, seen: u64) -> Result<Option<Report>> {
        let request = http::get(&format!("{REPORT}/{seen}"));
        let body = http::read(self.send(machine, Lane::Reports, request).await?).await?;
        let report: Option<Report> = http::decode(&body)?;
        if let Some(report) = &report {
            let (name, view) = (&report.machine, self.view.borrow());
            ensure!(name == machine, "{name} answers at its address");
            let own = view.machines.get(&view.own).filter(|_| view.own != machine);
            ensure!(
                !own.is_some_and(|it| it.report.is_of_other_cluster(report)),
                "one of these two machines has a rehearsal's areas, and the other live ones"
            );
        }
        Ok(report)
    }

    /// Calls that are under way keep their connections.
    fn hang_up(&self, machine: &str) {
        let mut all = self.connections.lock().expect("no holder panics");
        all.retain(|it, _| it.0 != machine);
    }

    pub async fn call(&self, machine: &str, request: Request) -> Result<Bytes> {
        http::read(self.send(machine, Lane::Calls, request).await?).await
    }

    pub(crate) async fn send(
        &self,
        machine: &str,
        lane: Lane,
        mut request: Request,
    ) -> Result<Response> {
        if let Some(routes) = self.own_routes.get()
            && machine == self.view.borrow().own.clone()
        {
            return Ok(routes.clone().oneshot(request).await?);
        }
        let connection = match lane {
            Lane::Stream => Connection::default(),
            _ => {
                let mut all = self.connections.lock().expect("no holder panics");
                all.entry((machine.into(), lane)).or_default().clone()
            }
        };
        let mut sender = {
            let mut own = connection.lock().await;
            match own.clone().filter(|it| !it.is_closed()) {
                Some(sender) => sender,
                None => own.insert(self.connect(machine).await?).clone(),
            }
        };
        *request.uri_mut() = format!("https://pool{}", request.uri()).parse()?;
        Ok(sender.send_request(request).await?.map(Body::new))
    }

    async fn connect(&self, machine: &str) -> Result<SendRequest<Body>> {
        let address = self.settings.borrow().machines.get(machine).cloned();
        let (address, key) = (address.zip(self.key())).context("it is not in the pool")?;
        let stream = async { key.connect(dial(&address, DOOR).await?).await };
        let stream = (timeout(SILENCE, stream).await.ok()).context("it doesn't answer")??;
        let handshake = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE)
            .keep_alive_timeout(KEEP_ALIVE)
            .handshake(TokioIo::new(stream));
        let (sender, connection) = handshake.await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    /// Returns once that machine counts as down.
    pub(crate) async fn loss_of(&self, machine: &str) {
        _ = self
            .view
            .subscribe()
            .wait_for(|it| !it.is_up(machine))
            .await;
    }
}

fn describe(error: &anyhow::Error) -> String {
    match error.is::<hyper::Error>() {
        true => "it closed the connection".into(),
        false => format!("{error:#}"),
    }
}

/// Answers those who show the key, on the connections that the machine's port passes on.
pub async fn serve(listener: UnixListener, key: Key, routes: Router) -> Infallible {
    loop {
        let local = http::accept(&listener).await;
        let (key, routes) = (key.clone(), routes.clone());
        tokio::spawn(async move {
            let stream = Box::new(arrive(local).await?.1);
            let stream = timeout(KEEP_ALIVE, key.accept(stream)).await??;
            let service = service_fn(move |request| routes.clone().oneshot(request));
            let serving = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
                .max_concurrent_streams(MOST_CALLS)
                .max_pending_accept_reset_streams(MOST_CALLS as usize)
                .serve_connection(TokioIo::new(stream), service);
            anyhow::Ok(serving.await?)
        });
    }
}
