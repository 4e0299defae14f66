//! Plays a fleet's events against a running cluster.
//!
//! Rows are played in order, on one clock. What takes time, such as a gate that waits or a fault
//! that must heal, goes on as a task, so that later rows are still played when they are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all, ready};
use protocol::History;
use serde_json::json;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::Options;
use crate::control::Control;
use crate::deliveries::Deliveries;
use crate::events::{Action, Awaited, Blow, Event, Milestone, Switch};
use crate::faults::Faults;
use crate::host::Host;
use crate::links::Links;
use crate::patience::Patience;
use crate::plant::{self, Plant};
use crate::probes::Probes;
use crate::replay::Replay;
use crate::stores::Stores;
use crate::timely::Standard;

/// How long past its time a switch or an immediate gate holds back the rows after it. That keeps
/// rows with equal times in order, without stopping the drill when the registry is down.
const GRACE: Duration = Duration::from_millis(500);

/// Resolves when a task has succeeded.
type Done = Shared<BoxFuture<'static, ()>>;

/// What the player's tasks share.
pub struct Stage {
    pub control: Control,
    pub faults: Faults,
    pub patience: Patience,
    pub replay: Mutex<Replay>,
    deliveries: Mutex<Deliveries>,
    standard: Standard,
}

impl Stage {
    /// `replicas` has the addresses at which the drill itself calls the registry. Only a stage
    /// that `replays` keeps its areas' outputs.
    pub fn new(
        host: Host,
        replicas: Vec<String>,
        links: Links,
        options: &Options,
        replays: bool,
    ) -> Result<Self> {
        let host = Arc::new(host);
        let probes = Probes::new(replicas.len());
        let (fleet, start) = (&host.layout.fleet, host.layout.fleet.start()?);
        let settings = plant::Settings {
            start,
            charge_noise: options.charge_noise,
            keeps_outputs: replays,
        };
        let plant = Plant::open(&host, settings)?;
        Ok(Self {
            replay: Replay::new(fleet, start).into(),
            control: Control::connect(host.clone(), plant.clone(), replicas.clone())?,
            faults: Faults {
                stores: Stores::create(host.layout.clone())?,
                host,
                plant,
                replicas,
                links,
                probes,
            },
            deliveries: Mutex::default(),
            standard: Standard::default(),
            patience: Patience::new(options.patience),
        })
    }

    /// Notes any schedule that was made from the wrong inputs, or that breaks their rules.
    pub async fn check_deliveries(&self) -> Result<()> {
        let deliveries = self.deliveries.lock().await.clone();
        let checked = deliveries.check(&self.control);
        let checked = (self.patience).wait("the last inputs to be in force", checked);
        let wrong = checked.await?;
        self.replay.lock().await.findings.wrong_inputs = wrong;
        Ok(())
    }
}

struct Player {
    stage: Arc<Stage>,
    history: Arc<History>,
    failures: mpsc::UnboundedSender<anyhow::Error>,
    /// The instant that `at_s` counts from.
    origin: Instant,
    /// The last gate's cycle, and its publication.
    gate: (u64, Done),
    /// Each tie's last switch.
    switches: BTreeMap<usize, Done>,
    /// Each fault's end, and when that is due.
    heals: Vec<(Instant, Done)>,
    heal_now: watch::Sender<()>,
}

/// Returns once every row is played, and the cluster has reached the `last` milestone.
pub async fn play(stage: Arc<Stage>, origin: Instant, last: Milestone) -> Result<()> {
    let layout = stage.control.host.layout.clone();
    let open = stage.control.client.overview().await?.cycle.number;
    let (failures, mut failed) = mpsc::unbounded_channel();
    let mut player = Player {
        stage,
        // Syncs would date the last of a storm's thousands of rows seconds late.
        history: History::file(&layout.own_history(), "event", false)?.into(),
        failures,
        origin,
        gate: (open - 1, ready(()).boxed().shared()),
        switches: BTreeMap::new(),
        heals: Vec::new(),
        heal_now: watch::Sender::new(()),
    };
    let play_all = async {
        for event in &layout.fleet.events {
            player.play(event).await?;
        }
        player.wait(last).await
    };
    tokio::select! {
        played = play_all => played,
        Some(error) = failed.recv() => Err(error),
    }
}

impl Player {
    async fn play(&mut self, event: &Event) -> Result<()> {
        let due = self.origin + event.at;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let [name, target, value] = &event.cells;
        let line = json!({"op": "event", "event": name, "target": target, "value": value});
        let call = self.history.begin(line)?;
        let (mut answer, mut strike) = (json!({}), None);
        match event.action {
            Action::Gate(awaited) => self.gate(awaited, due).await,
            Action::Switch(switch) => self.switch(switch, due).await,
            Action::Wait(milestone) => {
                self.wait(milestone).await?;
                self.origin += due.elapsed();
            }
            Action::AwaitShipped => {
                let Stage {
                    control, patience, ..
                } = &*self.stage;
                self.gate.1.clone().await;
                control.ready(patience.limit, &Default::default()).await?;
                patience
                    .wait("the standbys' proofs", crate::takeovers::shipped(control))
                    .await?;
                self.origin += due.elapsed();
            }
            Action::AwaitMoved => {
                self.gate.1.clone().await;
                let moved = self.stage.faults.stores.moved(self.gate.0 + 1);
                let what = "both stores to hold the old history";
                self.stage.patience.wait(what, moved).await?;
                self.origin += due.elapsed();
            }
            Action::Harm(store, harm) => {
                strike = Some(self.stage.faults.stores.strike(store, harm)?)
            }
            Action::Heal => {
                self.heal_now.send_replace(());
                self.stage.patience.revoke_excuses();
                self.healed().await;
            }
            Action::Change { area, ref change } => {
                (self.stage.replay.lock().await).note_change(area, change, crate::unix_ns());
                self.stage.control.give(area, change)?;
            }
            Action::Deliver(target, ref file) => {
                let Stage {
                    faults, deliveries, ..
                } = &*self.stage;
                let scheduler = faults.resolve(target).await;
                answer["hit"] = faults.name(scheduler).into();
                deliveries.lock().await.give(
                    &faults.host,
                    scheduler,
                    file,
                    crate::sender::next_revision(),
                )?;
            }
            Action::Strike { target, blow } => {
                if let Blow::Flaw(area, ..) | Blow::Rogue(area, ..) = blow {
                    self.stage.replay.lock().await.note_bad_input(area);
                }
                strike = Some(self.stage.faults.strike(target, blow).await?);
            }
        }
        if let Some(strike) = strike {
            tracing::info!("{name} {} {value}", strike.hit);
            answer["hit"] = strike.hit.into();
            if let Some((lasts, heal)) = strike.heal {
                self.stage.patience.excuse_until(Instant::now() + lasts);
                let mut heal_now = self.heal_now.subscribe();
                let healed = self.spawn(async move {
                    timeout(lasts, heal_now.changed()).await.ok();
                    heal.await
                });
                self.heals.push((due + lasts, healed));
            }
        }
        self.history.end(call, "ok", answer);
        Ok(())
    }

    /// A task that fails ends the drill, so its [`Done`] never resolves.
    fn spawn(&self, work: impl Future<Output = Result<()>> + Send + 'static) -> Done {
        let failures = self.failures.clone();
        let task = tokio::spawn(async move {
            if let Err(error) = work.await {
                drop(failures.send(error));
                std::future::pending().await
            }
        });
        task.map(drop).boxed().shared()
    }

    async fn switch(&mut self, switch: Switch, due: Instant) {
        let tie = switch.tie;
        self.stage
            .replay
            .lock()
            .await
            .note_switch(&self.stage.control.host.layout.fleet, switch);
        let (stage, before) = (self.stage.clone(), self.switches.remove(&tie));
        let switched = self.spawn(async move {
            join_all(before).await;
            let switch = stage.control.switch(switch);
            stage.patience.wait("a switch", switch).await
        });
        self.switches.insert(tie, switched.clone());
        timeout_at(due + GRACE, switched).await.ok();
    }

    async fn gate(&mut self, awaited: Awaited, due: Instant) {
        let ready = awaited != Awaited::None;
        let (cycle, last) = (self.gate.0 + 1, self.gate.1.clone());
        let immediate = !ready && last.clone().now_or_never().is_some();
        let mut before: Vec<_> = self.switches.values().cloned().chain([last]).collect();
        if ready {
            // An area that is due back is about to withdraw the summary that makes it look ready.
            let healed = self.heals.iter().filter(|(end, _)| *end <= due);
            before.extend(healed.map(|(_, healed)| healed.clone()));
        }
        let margin = match awaited {
            Awaited::Timely(margin) => Some(margin),
            _ => None,
        };
        let (stage, (closing, closed_at)) = (self.stage.clone(), oneshot::channel());
        let closed = self.spawn(async move {
            let Stage {
                control, patience, ..
            } = &*stage;
            join_all(before).await;
            let excused = match awaited {
                Awaited::Unharmed | Awaited::Timely(_) => Some(stage.replay.lock().await.misled()),
                _ => None,
            };
            let (began, left_out) = (Instant::now(), excused.clone().unwrap_or_default());
            if ready {
                let limit = margin.and_then(|it| stage.standard.longest_wait(it));
                (control.ready(limit.unwrap_or(patience.limit), &left_out)).await?;
            }
            if margin.is_some() {
                stage.standard.note_wait(began.elapsed());
            }
            (stage.replay.lock().await).note_gate(cycle, excused, crate::unix_ns());
            _ = closing.send((Instant::now(), left_out));
            let close = async {
                if !stage.deliveries.lock().await.is_empty() {
                    let version = control.client.inputs().await?.version;
                    stage.deliveries.lock().await.note_gate(cycle, version);
                }
                control.close(cycle).await
            };
            patience.wait("closing the gate", close).await
        });
        let (stage, after) = (self.stage.clone(), closed.clone());
        let published = self.spawn(async move {
            after.await;
            let published = stage.control.published(cycle);
            stage.patience.wait("a schedule", published).await?;
            tracing::info!("cycle {cycle} is published");
            if let Some(margin) = margin {
                let (closed_at, excused) = closed_at.await?;
                let results = stage.control.results(&excused);
                stage.patience.wait("the results", results).await?;
                let late = stage.standard.judge(cycle, closed_at.elapsed(), margin);
                stage.replay.lock().await.findings.late_gates.extend(late);
            }
            Ok(())
        });
        self.gate = (cycle, published);
        if immediate {
            timeout_at(due + GRACE, closed).await.ok();
        }
    }

    async fn healed(&self) {
        join_all(self.heals.iter().map(|(_, healed)| healed.clone())).await;
    }

    async fn wait(&self, milestone: Milestone) -> Result<()> {
        let Stage {
            control,
            faults,
            patience,
            replay,
            ..
        } = &*self.stage;
        self.gate.1.clone().await;
        if milestone >= Milestone::Results {
            patience
                .wait("the results", control.results(&Default::default()))
                .await?;
        }
        if milestone == Milestone::Results {
            control.followed().await?;
        }
        if milestone >= Milestone::Healed {
            self.healed().await;
            join_all(self.switches.values().cloned()).await;
            patience
                .wait("the replicas' recovery", faults.probes.whole())
                .await?;
            // The statement needs the last period's readings.
            control.followed().await?;
            self.stage.check_deliveries().await?;
            let mut replay = replay.lock().await;
            patience
                .wait("the replay of outputs", replay.check(control))
                .await?;
        }
        Ok(())
    }
}
