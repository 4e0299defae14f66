//! Moves this machine's active areas, one step at a time, until they are where they should be.
//!
//! A step may fail or be cut short at any point. The next is chosen afresh from what the area then says.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::pki::KeyFiles;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, interval, timeout};

use super::Machine;
use crate::folders::read_config;
use crate::placement::Layout;
use crate::{Duty, Order, Remedy, Standing, View, http, parcel, relief, routes};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Of each kind of step, so that handovers that wait for a gate hold up no new standby. After a
/// handover, any successor may need a core for a new summary.
const AT_ONCE: usize = 8;
/// Each of those has a core waiting for it.
const RELIEVED_AT_ONCE: usize = 32;
/// So many tries outlast a restart of the machine that it is to go to.
const MOST_FAILURES: usize = 5;
const RETRY: Duration = Duration::from_secs(2);
/// After a step has worked, the reports need this long to show it.
const SETTLING: Duration = Duration::from_millis(500);
/// Longer than an area takes to give a step up.
const PATIENCE: Duration = Duration::from_mins(3);
/// An area that has come this lately is not passed on in a storm.
const NEWCOMER: Duration = Duration::from_secs(30);
/// How long a machine is known for having needed relief. It spans a cycle's storm and the next.
const BEHIND_FOR: Duration = Duration::from_mins(30);

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// The machine gets the area's folder if it lacks it, and becomes its standby.
    Standby(String),
    HandOver,
    /// A handover in a storm, to a standby whose machine is idle.
    Relieve,
    EndMove,
}

/// To choose a machine takes a look at every area of the pool, so that waits until the step can begin.
#[derive(Debug, PartialEq)]
enum Need {
    AnyStandby,
    Step(Step),
}

/// What it remembers of one active area.
struct Memory {
    since: Instant,
    standby: Option<String>,
    /// When that was last up to date, or was chosen.
    in_step_at: Instant,
    /// The machines that have failed to become its standby.
    shunned: BTreeSet<String>,
    /// How often in a row that has happened.
    failures: usize,
    step: Option<Step>,
    due: Instant,
}

struct Case<'a> {
    view: &'a View,
    area: &'a str,
    standby: Option<&'a str>,
    /// Whether that has been out of step for too long.
    is_overdue: bool,
    shunned: &'a BTreeSet<String>,
    failures: usize,
}

impl Case<'_> {
    fn need(&self) -> Option<Need> {
        let Self { view, standby, .. } = *self;
        let (own, orders) = (&*view.own, &view.orders);
        if let Order::Move {
            active,
            standby: wished,
        } = orders.of_area(self.area)
        {
            let next = if active == own {
                wished.as_ref()
            } else {
                Some(active)
            };
            let is_drained = |it: &str| orders.of_machine(it) != Duty::Work;
            return Some(Need::Step(match next {
                // An order that can't be carried out must not keep the area from a new standby.
                _ if self.failures >= MOST_FAILURES || self.is_overdue => Step::EndMove,
                Some(next) if next == own || is_drained(next) || is_drained(active) => {
                    Step::EndMove
                }
                Some(next) if standby != Some(next) || self.lacks_files(next) => {
                    Step::Standby(next.clone())
                }
                Some(_) if active != own => Step::HandOver,
                _ => Step::EndMove,
            }));
        }
        let is_leaving = orders.of_machine(own) != Duty::Work;
        let is_fit = |machine: &&str| match is_leaving {
            true => view.is_at_work(machine),
            false => orders.of_machine(machine) != Duty::Empty,
        };
        let kept = standby.filter(|it| is_fit(it) && !self.is_overdue);
        if kept.is_none() && view.at_work().any(|it| it != own && Some(it) != standby) {
            return Some(Need::AnyStandby);
        }
        match standby.filter(is_fit)? {
            machine if self.lacks_files(machine) => Some(Need::Step(Step::Standby(machine.into()))),
            _ => is_leaving.then_some(Need::Step(Step::HandOver)),
        }
    }

    /// Whether it needs the area's folder, or its keys.
    fn lacks_files(&self, machine: &str) -> bool {
        self.view.is_up(machine) && self.view.copy(machine, self.area).is_none()
            || self.view.is_refused(machine, self.area)
    }

    fn choose(&self, layout: &Layout) -> Option<&str> {
        let choose = |is_choosy: bool| {
            let is_allowed =
                |it: &str| Some(it) != self.standby && !(is_choosy && self.shunned.contains(it));
            layout.standby_for(self.view, (self.area, &self.view.own), is_allowed)
        };
        choose(true).or_else(|| choose(false))
    }
}

impl Memory {
    fn new() -> Self {
        Self {
            since: Instant::now(),
            standby: None,
            in_step_at: Instant::now(),
            shunned: BTreeSet::new(),
            failures: 0,
            step: None,
            due: Instant::now(),
        }
    }

    fn note(&mut self, standing: &Standing) {
        let standby = standing.homes.as_ref().and_then(|it| it.standby.clone());
        let is_blameless = (standing.lack.iter()).any(|it| it.remedy != Remedy::AnotherStandby);
        if standby != self.standby || standing.is_in_step || is_blameless {
            (self.standby, self.in_step_at) = (standby, Instant::now());
        }
    }
}

impl Machine {
    pub(super) async fn keep_steering(&self) -> Infallible {
        let (mut memories, mut steps) = (BTreeMap::new(), FuturesUnordered::new());
        let (mut ticks, mut relieved_at) = (interval(LOOK_EVERY), None::<Instant>);
        let take = async |(area, step): (String, Step)| {
            let outcome = timeout(PATIENCE, self.take_step(&area, &step)).await;
            (outcome.context("it doesn't answer").flatten(), area, step)
        };
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    steps.extend(self.plan(&mut memories).into_iter().map(&take));
                    steps.extend(self.plan_relief(&mut memories).into_iter().map(&take));
                    let is_behind = relieved_at.is_some_and(|it| it.elapsed() < BEHIND_FOR);
                    self.change_report(|it| std::mem::replace(&mut it.was_relieved, is_behind) != is_behind);
                }
                Some((outcome, area, step)) = steps.next() => {
                    let memory = memories.get_mut(&area).expect("it stays while its step lasts");
                    if step == Step::Relieve && outcome.is_ok() {
                        relieved_at = Some(Instant::now());
                    }
                    self.end_step(&area, step, outcome, memory);
                }
            }
        }
    }

    /// The steps to begin now.
    fn plan(&self, memories: &mut BTreeMap<String, Memory>) -> Vec<(String, Step)> {
        let view = self.view();
        let mut in_charge = BTreeSet::new();
        for (area, copy) in &self.report.borrow().copies {
            if let Some(standing) = copy.standing.as_ref().filter(|it| it.is_in_charge) {
                in_charge.insert(area.clone());
                if view.is_complete() {
                    let memory = memories.entry(area.clone()).or_insert_with(Memory::new);
                    memory.note(standing);
                }
            }
        }
        memories.retain(|area, it| {
            let stays = it.step.is_some() || in_charge.contains(area);
            if !stays {
                self.change_copy(area, |it| it.obstacle = None);
            }
            stays
        });
        if !view.is_complete() {
            return Vec::new();
        }
        let (mut layout, mut begun) = (None, Vec::new());
        let patience = Duration::from_secs(self.peers.settings.borrow().replace_after_s.into());
        // Those that have waited longest go first, so that a few that are stuck hold up no others.
        let idle = memories
            .iter()
            .filter(|it| it.1.step.is_none() && it.1.due <= Instant::now());
        let mut idle = Vec::from_iter(idle.map(|it| (it.1.due, it.0.clone())));
        idle.sort();
        for (_, area) in idle {
            let memory = &memories[&area];
            let case = Case {
                view: &view,
                area: &area,
                standby: memory.standby.as_deref(),
                is_overdue: memory.in_step_at.elapsed() > patience,
                shunned: &memory.shunned,
                failures: memory.failures,
            };
            let Some(need) = case.need().filter(|_| view.orders.lets_run(&area)) else {
                self.change_copy(&area, |it| it.obstacle = None);
                continue;
            };
            let is_handover = need == Need::Step(Step::HandOver);
            let is_alike = |it: &&Step| matches!(it, Step::Standby(_)) != is_handover;
            let under_way = memories.values().flat_map(|it| &it.step).filter(is_alike);
            let step = match need {
                Need::Step(Step::EndMove) => {
                    tracing::info!(area, "its move has ended");
                    self.change_orders(|it| it.end_move(&area));
                    memories.get_mut(&area).expect("it is idle").failures = 0;
                    continue;
                }
                _ if under_way.count() >= AT_ONCE => continue,
                Need::Step(step) => step,
                Need::AnyStandby => {
                    let layout = layout.get_or_insert_with(|| self.layout(&view, memories));
                    let Some(machine) = case.choose(layout) else {
                        continue;
                    };
                    Step::Standby(machine.into())
                }
            };
            if let (Some(Layout(layout)), Step::Standby(machine)) = (&mut layout, &step) {
                layout.insert(area.clone(), (self.name.clone(), Some(machine.clone())));
            }
            self.change_copy(&area, |it| it.is_moving = true);
            memories.get_mut(&area).expect("it is idle").step = Some(step.clone());
            begun.push((area, step));
        }
        begun
    }

    fn plan_relief(&self, memories: &mut BTreeMap<String, Memory>) -> Vec<(String, Step)> {
        let view = self.view();
        if !self.peers.settings.borrow().help_in_storms {
            return Vec::new();
        }
        let is_leaving = |it: &Memory| it.step == Some(Step::Relieve);
        let may_leave = |area: &str| {
            let is_free = |it: &Memory| {
                it.step.is_none() && it.due <= Instant::now() && it.since.elapsed() > NEWCOMER
            };
            memories.get(area).is_some_and(is_free) && *view.orders.of_area(area) == Order::Run
        };
        let room =
            RELIEVED_AT_ONCE.saturating_sub(memories.values().filter(|it| is_leaving(it)).count());
        let own = self.report.borrow();
        let chosen = relief::choose(
            &view,
            &own,
            |it| memories.get(it).is_some_and(is_leaving),
            may_leave,
        );
        let begin = |area: &str| {
            memories.get_mut(area).expect("it is free").step = Some(Step::Relieve);
            (area.to_owned(), Step::Relieve)
        };
        chosen.into_iter().take(room).map(begin).collect()
    }

    /// As it will be once this machine's steps have ended.
    fn layout(&self, view: &View, memories: &BTreeMap<String, Memory>) -> Layout {
        let mut layout = Layout::of(view);
        for (area, memory) in memories {
            let standby = match &memory.step {
                Some(Step::Standby(machine)) => Some(machine.clone()),
                _ => memory.standby.clone(),
            };
            layout.0.insert(area.clone(), (self.name.clone(), standby));
        }
        layout
    }

    async fn take_step(&self, area: &str, step: &Step) -> Result<()> {
        let request = match step {
            Step::Standby(machine) => {
                if self.view().copy(machine, area).is_none() {
                    let folder = self.folder.join(area);
                    let parcel = spawn_blocking(move || parcel::of_standby(&folder)).await??;
                    let sent = self.post_parcel(area, machine, parcel).await;
                    sent.with_context(|| format!("its folder can't go to {machine}"))?;
                } else if self.view().is_refused(machine, area) {
                    self.post_keys(area, machine).await?;
                }
                http::post(routes::STANDBY, machine.clone())
            }
            Step::Relieve => http::post(routes::RELIEVE, ()),
            _ => http::post(routes::HAND_OVER, ()),
        };
        let ask = async { http::read(self.send(area, request).await?).await.map(drop) };
        // The area gives a step up when this call ends.
        match step {
            // It ships to no other copy while it fills one.
            Step::Standby(machine) => tokio::select! {
                outcome = ask => outcome,
                () = self.loses_copy(machine, area) => bail!("its copy there has gone"),
            },
            // A handover may wait long for a gate.
            _ => tokio::select! {
                biased;
                () = self.heir_is_drained(area) => bail!("its standby's machine is drained"),
                outcome = ask => outcome,
            },
        }
    }

    async fn heir_is_drained(&self, area: &str) {
        let homes = self.view().homes(area).cloned();
        let heir = homes.as_ref().and_then(|it| it.partner_of(&self.name));
        let is_drained =
            |view: &View| heir.is_some_and(|it| view.orders.of_machine(it) != Duty::Work);
        _ = self.peers.view.subscribe().wait_for(is_drained).await;
    }

    async fn loses_copy(&self, machine: &str, area: &str) {
        let mut views = self.peers.view.subscribe();
        let has_copy = |view: &View| view.is_up(machine) && view.copy(machine, area).is_some();
        _ = views.wait_for(has_copy).await;
        _ = views.wait_for(|it| !has_copy(it)).await;
    }

    /// A copy that the area has left behind may be the stolen one, so only the named standby gets them.
    async fn post_keys(&self, area: &str, machine: &str) -> Result<()> {
        ensure!(
            self.view().homes(area).is_some_and(|it| it.has(machine)),
            "the registry refuses the key of its old copy on {machine}: \
             let that copy leave, or give it the area's `keys` if you trust it"
        );
        let folder = self.folder.join(area);
        let read = move || KeyFiles::read(&read_config(&folder)?.registry.identity);
        let keys = http::encode(&spawn_blocking(read).await??);
        let request = http::post(&routes::of_area(routes::KEYS, area), keys);
        let sent = self.peers.call(machine, request).await;
        sent.map(drop)
            .with_context(|| format!("its keys can't go to {machine}"))
    }

    fn end_step(&self, area: &str, step: Step, outcome: Result<()>, memory: &mut Memory) {
        let obstacle = outcome.err().map(|it| format!("{it:#}"));
        let pause = if obstacle.is_none() { SETTLING } else { RETRY };
        (memory.step, memory.due) = (None, Instant::now() + pause);
        match (step, &obstacle) {
            (Step::Relieve, None) => {
                tracing::info!(area, "its standby's machine is idle, so that takes it")
            }
            // Nobody has asked for it, so nothing is wrong.
            (Step::Relieve, Some(cause)) => return tracing::debug!(area, "it stays: {cause}"),
            (Step::Standby(machine), None) => {
                tracing::info!(area, "its standby is on {machine}");
                (memory.shunned, memory.failures) = Default::default();
            }
            (Step::Standby(machine), Some(cause)) => {
                tracing::warn!(area, "{machine} has yet to become its standby: {cause}");
                memory.shunned.insert(machine);
                memory.failures += 1;
            }
            (_, None) => tracing::info!(area, "it is handed over"),
            (_, Some(cause)) => tracing::info!(area, "it has yet to be handed over: {cause}"),
        }
        self.change_copy(area, |it| (it.is_moving, it.obstacle) = (false, obstacle));
    }
}
