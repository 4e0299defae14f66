//! Runs a process for each area's folder, as a service manager would.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Machine, Membership, Seat};
use crate::folders::{CONFIG, areas_but, empty_into_store, is_rehearsal, is_spare, read_config};
use crate::parcel::{self, LEFT, RETIRED};
use crate::peers::Lane;
use crate::placement::Layout;
use crate::routes;
use crate::{Order, Standing, View, http};

const RESTART_AFTER: Duration = Duration::from_secs(2);
/// How long its areas wait to hear of orders that were given while this machine was down.
const FIRST_WORD: Duration = Duration::from_secs(1);
/// How long after its start new areas wait for the other machines to start too.
const GATHERING: Duration = Duration::from_secs(30);
/// A new folder may still be on its way until it has been unchanged for this long.
const AT_REST: Duration = Duration::from_secs(3);
const SENT_AT_ONCE: usize = 8;
const SENDING: Duration = Duration::from_mins(2);
const STOPPED: &str = "`flexgate pool` has stopped it";

/// Finds machines for new areas.
struct Nursery {
    since: Instant,
    turns: Semaphore,
    /// Those that it has placed, which the view may not show yet.
    placed: Mutex<Vec<(Instant, String, String)>>,
}

enum End {
    Exited,
    Ordered,
    Left,
    /// The pool has grown from one machine, or shrunk to one.
    Regrouped,
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("it doesn't panic")
}

impl Machine {
    pub(super) async fn keep_running(self: &Arc<Self>, program: &Path) -> Infallible {
        let mut views = self.peers.view.subscribe();
        _ = timeout(FIRST_WORD, views.wait_for(View::is_complete)).await;
        let nursery = Nursery {
            since: Instant::now(),
            turns: Semaphore::new(SENT_AT_ONCE),
            placed: Mutex::default(),
        };
        let (mut kept, mut running) = (BTreeSet::<String>::new(), FuturesUnordered::new());
        let keep = async |area: String| {
            self.change_report(|it| {
                let is_new = !it.copies.contains_key(&area);
                it.copies.entry(area.clone()).or_default();
                is_new
            });
            self.keep_area(program, &area, &nursery).await;
            self.change_report(|it| it.copies.remove(&area).is_some());
            area
        };
        let mut areas = Vec::from_iter(self.report.borrow().copies.keys().cloned());
        loop {
            running.extend(
                areas
                    .into_iter()
                    .filter(|it| kept.insert(it.clone()))
                    .map(&keep),
            );
            let (folder, known) = (self.folder.clone(), kept.clone());
            let look = async move {
                _ = timeout(RESTART_AFTER, self.arrived.notified()).await;
                let is_elsewhere = self.pool_has();
                blocking(move || {
                    parcel::prune(&folder);
                    areas_but(&folder, |it| known.contains(it), is_elsewhere).unwrap_or_default()
                })
                .await
            };
            let mut look = std::pin::pin!(look);
            areas = loop {
                tokio::select! {
                    Some(area) = running.next() => drop(kept.remove(&area)),
                    found = &mut look => break found,
                }
            };
        }
    }

    fn pool_has(&self) -> impl Fn(&str) -> bool + use<> {
        let view = self.view();
        move |area| view.copies(area).next().is_some()
    }

    /// Whether its folder is still an area's.
    async fn look_at(&self, area: &str) -> bool {
        let (top, name, is_elsewhere) = (self.folder.clone(), area.to_owned(), self.pool_has());
        let look = move || {
            let own = top.join(&name);
            let is_area = own.join(CONFIG).is_file() && !is_spare(&top, &name, is_elsewhere);
            (is_area, is_rehearsal(&own))
        };
        let (is_area, is_rehearsal) = blocking(look).await;
        self.change_copy(area, |it| it.is_rehearsal = is_rehearsal);
        is_area
    }

    /// Returns once its folder has gone.
    async fn keep_area(&self, program: &Path, area: &str, nursery: &Nursery) {
        self.place_if_new(area, nursery).await;
        while self.look_at(area).await {
            let order = self.view().orders.of_area(area).clone();
            let outcome = match order {
                Order::Stop | Order::Retire => self.stop(area, order).await,
                _ => match self.run_once(program, area).await {
                    Ok(End::Left) => self.put_away(area, LEFT).await,
                    Ok(End::Ordered | End::Regrouped) => Ok(()),
                    Ok(End::Exited) => {
                        sleep(RESTART_AFTER).await;
                        // Its config may have been completed only now.
                        self.place_if_new(area, nursery).await;
                        continue;
                    }
                    Err(error) => Err(error.context("its process can't be run")),
                },
            };
            if let Err(cause) = outcome.map_err(|it| format!("{it:#}")) {
                tracing::error!(area, "{cause}");
                self.change_copy(area, |it| it.failure = Some(cause));
                sleep(RESTART_AFTER).await;
            }
        }
    }

    /// Returns once that order has ended, or the area's folder has gone.
    async fn stop(&self, area: &str, order: Order) -> Result<()> {
        let (folder, withdraw) = (self.folder.join(area), self.options.withdraw);
        _ = blocking(move || read_config(&folder).map(|it| withdraw(&it, STOPPED))).await;
        self.change_copy(area, |it| it.failure = None);
        if order == Order::Retire {
            let folder = self.folder.join(area);
            let stored = blocking(move || empty_into_store(&folder)).await;
            stored.context("its archive has yet to reach its archive_store")?;
            return self.put_away(area, RETIRED).await;
        }
        let mut views = self.peers.view.subscribe();
        let is_there = |folder: std::path::PathBuf| blocking(move || folder.exists());
        while is_there(self.folder.join(area)).await {
            let ended = async {
                views
                    .wait_for(|it| *it.orders.of_area(area) != order)
                    .await
                    .is_ok()
            };
            if timeout(RESTART_AFTER, ended).await.is_ok() {
                break;
            }
        }
        Ok(())
    }

    async fn put_away(&self, area: &str, shelf: &'static str) -> Result<()> {
        let (top, name) = (self.folder.clone(), area.to_owned());
        blocking(move || parcel::put_away(&top.join(&name), &top, shelf, &name)).await?;
        tracing::info!(area, "its folder has moved to {shelf}");
        Ok(())
    }

    /// In a pool of several, the machine that a new area pairs with. It is empty if there is a choice.
    fn grouping(&self) -> Option<String> {
        let settings = self.peers.settings.borrow();
        match Vec::from_iter(settings.machines.keys().filter(|it| **it != self.name))[..] {
            [] => None,
            [other] => Some(other.clone()),
            _ => Some(String::new()),
        }
    }

    async fn run_once(&self, program: &Path, area: &str) -> Result<End> {
        let first = self.grouping();
        let seat = self.peers.is_pool().then(|| Seat {
            machine: self.name.clone(),
            is_alone: first.is_none(),
        });
        let peer = seat.as_ref().map(|_| first.clone().unwrap_or_default());
        let member = Membership {
            socket: self.socket(area),
            place: seat.map(|it| (it, self.folder.clone())),
        };
        let mut command = Command::new(program);
        command.args(self.options.log_json.then_some("--log-json"));
        command.args(["area", "--config", &format!("./{area}/{CONFIG}")]);
        let peer = peer.iter().chain(&self.options.peer);
        command.args(peer.map(|it| format!("--peer={it}")));
        command.env(Membership::VARIABLE, serde_json::to_string(&member)?);
        let mut child = spawn(command)?;
        self.change_copy(area, |it| it.has_process = true);
        let mut log = BufReader::new(child.stderr.take().expect("it is piped")).split(b'\n');
        let mut standings = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let (mut orders, mut settings) = (self.orders.subscribe(), self.peers.settings.subscribe());
        // One may have come since this process was decided on.
        orders.mark_changed();
        let mut beating = std::pin::pin!(keep_beating(child.stdin.take().expect("it is piped")));
        let mut last_line = String::new();
        let end = loop {
            tokio::select! {
                never = &mut beating => match never {},
                line = log.next_segment() => match line {
                    Ok(Some(line)) => {
                        last_line = String::from_utf8_lossy(&line).into();
                        self.pass_on_log(area, &last_line);
                    }
                    _ => break End::Exited,
                },
                Ok(Some(line)) = standings.next_line() => match serde_json::from_str::<Standing>(&line) {
                    Ok(standing) if standing.has_left => break End::Left,
                    Ok(standing) => self.take_standing(area, standing),
                    Err(_) => {}
                },
                _ = orders.changed() => if !self.peers.view.borrow().orders.lets_run(area) {
                    break End::Ordered;
                },
                _ = settings.changed() => if self.grouping().is_some() != first.is_some() {
                    break End::Regrouped;
                },
            }
        };
        if !matches!(end, End::Exited) {
            child.start_kill().ok();
        }
        let status = child.wait().await;
        self.change_copy(area, |it| (it.standing, it.has_process) = (None, false));
        if let (End::Exited, Ok(status)) = (&end, status) {
            tracing::warn!(area, "its process has ended, with {status}");
            let cause = last_line.strip_prefix("error: ").map(Into::into);
            let cause = cause.unwrap_or_else(|| format!("its process has ended, with {status}"));
            self.change_copy(area, |it| it.failure = Some(cause));
        }
        Ok(end)
    }

    fn take_standing(&self, area: &str, standing: Standing) {
        let claim = standing.incarnation.map(|it| (area.to_owned(), it));
        self.claims.lock().expect("no holder panics").extend(claim);
        self.change_copy(area, |it| {
            (it.standing, it.failure) = (Some(standing), None)
        });
    }

    fn pass_on_log(&self, area: &str, line: &str) {
        let line = match line.strip_prefix('{').filter(|_| self.options.log_json) {
            Some(fields) => format!("{{\"area\":{},{fields}\n", serde_json::json!(area)),
            None => format!("{area} {line}\n"),
        };
        (self.options.log)(line.as_bytes());
    }

    /// An area that has never run goes to the machine with the fewest, before it starts.
    async fn place_if_new(&self, area: &str, nursery: &Nursery) {
        let folder = self.folder.join(area);
        loop {
            if self.grouping().is_none() || !self.view().orders.lets_run(area) {
                return;
            }
            let own = folder.clone();
            match blocking(move || parcel::unborn_since(&own)).await {
                None => return,
                Some(changed) if changed.elapsed().is_ok_and(|it| it < AT_REST) => {
                    sleep(AT_REST).await
                }
                Some(_) => break,
            }
        }
        let mut views = self.peers.view.subscribe();
        let has_all = |it: &View| {
            it.machines
                .keys()
                .all(|name| it.is_at_work(name) || it.orders.of_machine(name) != crate::Duty::Work)
        };
        _ = timeout_at(nursery.since + GATHERING, views.wait_for(has_all)).await;
        let _turn = nursery.turns.acquire().await;
        if !blocking(move || parcel::is_sound(&folder)).await {
            return;
        }
        if let Some(machine) = nursery
            .choose(&self.view(), area)
            .filter(|it| *it != self.name)
            && let Err(error) = self.send_off(area, &machine).await
        {
            tracing::warn!(
                area,
                "it starts here, since it can't go to {machine}: {error:#}"
            );
        }
    }

    async fn send_off(&self, area: &str, machine: &str) -> Result<()> {
        let names = || (self.folder.clone(), area.to_owned());
        let send = async {
            let (top, name) = names();
            self.post_parcel(
                area,
                machine,
                blocking(move || parcel::send_off(&top, &name)).await?,
            )
            .await
        };
        let (sent, (top, name)) = (send.await, names());
        let has_arrived = sent.is_ok();
        blocking(move || parcel::settle(&top, &name, has_arrived)).await?;
        sent?;
        tracing::info!(area, "it starts on {machine}");
        (self.sent_off.lock().expect("no holder panics")).insert(area.into(), machine.into());
        Ok(())
    }

    /// The machine that has the folder which was put here for that area, if it was sent off.
    pub(super) fn sent_to(&self, area: &str) -> Option<String> {
        let is_here = self.report.borrow().copies.contains_key(area);
        let sent_off = self.sent_off.lock().expect("no holder panics");
        sent_off.get(area).filter(|_| !is_here).cloned()
    }

    pub(super) async fn post_parcel(
        &self,
        area: &str,
        machine: &str,
        parcel: Vec<u8>,
    ) -> Result<()> {
        let request = http::post(&routes::of_area(routes::PARCEL, area), parcel);
        let send =
            async { http::read(self.peers.send(machine, Lane::Parcels, request).await?).await };
        (timeout(SENDING, send).await.ok())
            .context("it doesn't answer")?
            .map(drop)
    }
}

impl Nursery {
    /// `None` if another machine has this area too.
    fn choose(&self, view: &View, area: &str) -> Option<String> {
        if view.copies(area).any(|it| it.0 != view.own) {
            return None;
        }
        let (mut layout, mut placed) = (
            Layout::of(view),
            self.placed.lock().expect("no holder panics"),
        );
        placed.retain(|it| it.0.elapsed() < SENDING && !layout.0.contains_key(&it.1));
        layout.add_others_new_areas(view);
        layout
            .0
            .extend(placed.iter().map(|it| (it.1.clone(), (it.2.clone(), None))));
        let machine = layout.machine_for_new_area(view)?.to_owned();
        placed.push((Instant::now(), area.into(), machine.clone()));
        Some(machine)
    }
}

/// Shows an area that it is in reach. This runs in the task that gives it its connections, and by the timers of the
/// threads that serve the API, so it stops if either hangs.
async fn keep_beating(mut input: ChildStdin) -> Infallible {
    loop {
        _ = input.write_all(b"\n").await;
        idling::rest(routes::BEAT).await;
    }
}

#[allow(unsafe_code)]
fn spawn(mut command: Command) -> io::Result<Child> {
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command.stderr(Stdio::piped()).kill_on_drop(true).spawn()
}
