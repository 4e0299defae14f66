//! What the drill does at the registry, through the same calls as an administrator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use documents::Name;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use grid::table::{Cell, Writer};
use jiff::{SignedDuration, Timestamp};
use ledger::{AddTie, Begin, Rule, Settings, Tie};
use protocol::calls::Form;
use protocol::{Client, Member};
use tokio::time::{sleep, timeout};

use crate::POLL;
use crate::enrolment::Enrolment;
use crate::events::{Change, Node, Switch};
use crate::fleet::Area;
use crate::host::Host;
use crate::plant::{Plant, Seen};
use crate::progress::Progress;
use crate::readiness::{Readiness, State};
use crate::sender::{self, Draft};

const ENROLMENTS_AT_ONCE: usize = 32;

/// An area that is down says nothing, so the registry is asked this often whatever areas say.
const LOOK_ANYWAY: Duration = Duration::from_millis(500);
/// How long an area that has no summary gets to notice a reading or a file that mends that.
const MENDING_LIMIT: Duration = Duration::from_secs(3);
/// How long areas get to write their outputs and declare the reading that follows.
const FOLLOWING_LIMIT: Duration = Duration::from_secs(5);
/// How long a switch waits for a neighbour to declare the reading that replaces one from after it.
const DECLARING_LIMIT: Duration = Duration::from_millis(150);
/// A report is written in place, a line at a time.
const BETWEEN_LINES: Duration = Duration::from_millis(150);
/// Switches are dated this far apart, just after their cycle's first reading.
const BETWEEN_SWITCHES: SignedDuration = SignedDuration::from_millis(1);

/// Each look costs the leader an overview, and many areas can't all finish in a moment.
fn look_again(areas_left: usize) -> Duration {
    Duration::from_micros(2000 + 100 * areas_left.min(400) as u64)
}

/// When an administrator switched `tie` to `feeder`, if that still stands. A repeat with another date
/// would say that the switch happened then.
fn ordered_at(tie: &Tie, feeder: &str) -> Option<Timestamp> {
    let spells = tie.spells.iter().rev().take_while(|it| it.feeder == feeder);
    spells.last().filter(|it| it.reporter.is_none())?.since
}

pub struct Control {
    pub host: Arc<Host>,
    pub plant: Arc<Plant>,
    pub client: Client,
    readiness: Readiness,
    replicas: Vec<String>,
    /// Counts them, from 1.
    switches: AtomicI32,
}

impl Control {
    pub fn as_admin(&self) -> Result<Client> {
        Client::connect(&self.host.layout.admin(&self.replicas))
    }

    pub fn as_scheduler(&self) -> Result<Client> {
        let layout = &self.host.layout;
        Client::connect(&layout.acting_as(layout.folder(Node::Scheduler(0)), &self.replicas))
    }

    pub fn connect(host: Arc<Host>, plant: Arc<Plant>, replicas: Vec<String>) -> Result<Self> {
        Ok(Self {
            client: Client::connect(&host.layout.admin(&replicas))?,
            readiness: Readiness::new(host.clone(), plant.clone()),
            plant,
            host,
            replicas,
            switches: 1.into(),
        })
    }

    /// Forms the cluster once all its replicas listen, opens the first cycle, and enrols the fleet.
    pub async fn found(&self, members: &[String], enrolment: &Enrolment) -> Result<()> {
        let members = (1..).zip(members.iter().cloned());
        let members = members.map(|(id, address)| Member { id, address });
        let form = Form {
            members: members.collect(),
        };
        while let Err(error) = self.client.call_at(&self.replicas[0], form.clone()).await {
            tracing::debug!("the cluster is not formed yet: {error}");
            sleep(POLL).await;
        }
        let begin = Begin {
            start: enrolment.start,
            settings: Settings::default(),
        };
        self.client.call(begin).await?;
        let enrolled = stream::iter(enrolment.areas.clone()).map(|enrol| async {
            let area = enrol.area.clone();
            let reply = self.client.call(enrol).await;
            reply.with_context(|| format!("can't enrol {area}"))
        });
        let enrolled = enrolled.buffer_unordered(ENROLMENTS_AT_ONCE);
        enrolled.try_collect::<Vec<_>>().await?;
        let fleet = &self.host.layout.fleet;
        let ties = stream::iter(&fleet.ties).map(|tie| {
            let [feeder, neighbour] =
                (tie.ends.each_ref()).map(|end| fleet.name(Node::Area(end.area)));
            let tie = tie.id.clone();
            let add = AddTie {
                tie,
                feeder,
                neighbour,
            };
            self.client.call(add)
        });
        let ties = ties.buffer_unordered(ENROLMENTS_AT_ONCE);
        Ok(ties.try_collect::<Vec<_>>().await.map(drop)?)
    }

    /// Waits until every area but the `excused` is ready or keeps saying that it can't be, or `limit`
    /// has passed.
    pub async fn ready(&self, limit: Duration, excused: &BTreeSet<usize>) -> Result<()> {
        let unable_since = Mutex::new(BTreeMap::new());
        let is_ready = |area, state: &State| {
            let mut since = unable_since.lock().expect("no holder panics");
            let is_done = match state {
                State::Uncertified(_) => {
                    since.entry(area).or_insert_with(Instant::now).elapsed() >= MENDING_LIMIT
                }
                _ => {
                    since.remove(&area);
                    *state != State::Working
                }
            };
            is_done || excused.contains(&area)
        };
        self.await_areas(limit, is_ready).await.map(drop)
    }

    /// Waits until every area is ready or has said why it can't be, or `limit` has passed. Returns
    /// how many are still working.
    pub async fn answered(&self, limit: Duration) -> Result<usize> {
        let has_answered = |_, state: &State| *state != State::Working;
        self.await_areas(limit, has_answered).await
    }

    /// Returns how many are not done.
    async fn await_areas(
        &self,
        limit: Duration,
        is_done: impl Fn(usize, &State) -> bool,
    ) -> Result<usize> {
        let areas = &self.host.layout.fleet.areas;
        let mut progress = Progress::new("full summaries", areas.len());
        let mut states = vec![State::Working; areas.len()];
        let done = |states: &[State]| {
            (0..)
                .zip(states)
                .filter(|(area, state)| is_done(*area, state))
                .count()
        };
        let look = async {
            let mut overview = self.client.overview().await?;
            loop {
                let claims = self.readiness.await_claims(&overview.cycle, &is_done);
                timeout(LOOK_ANYWAY, claims).await.ok();
                self.client.refresh(&mut overview).await?;
                states = self.readiness.states(&overview).await;
                if done(&states) == areas.len() {
                    return anyhow::Ok(());
                }
                progress.set(done(&states));
                sleep(look_again(areas.len() - done(&states))).await;
            }
        };
        timeout(limit, look).await.unwrap_or(Ok(()))?;
        for (Area { id, .. }, state) in areas.iter().zip(&states) {
            match state {
                State::Ready(_) => {}
                State::Working => tracing::warn!("{id} has no full summary yet"),
                State::Uncertified(cause) => tracing::warn!("{id} has no summary: {cause}"),
            }
        }
        Ok(areas.len() - done(&states))
    }

    /// Gives an area a new file. If it runs on another machine, that one does the writing.
    pub fn give(&self, area: usize, change: &Change) -> Result<()> {
        let write = || self.host.change(area, change, sender::next_revision());
        match change {
            Change::Slowness(_) => write().map(drop),
            _ => self.readiness.give(area, write),
        }
    }

    /// Returns once the registry has it.
    pub async fn switch(&self, switch: Switch) -> Result<()> {
        let fleet = &self.host.layout.fleet;
        let (tie, feeder) = (&fleet.ties[switch.tie], &fleet.areas[switch.feeder].id);
        let view = self.client.view(feeder).await?;
        let mut at = view.cycle.start + BETWEEN_SWITCHES * self.switches.fetch_add(1, Relaxed);
        match switch.report {
            None => {
                let known = view.ties.get(&tie.id);
                at = known.and_then(|it| ordered_at(it, feeder)).unwrap_or(at);
                self.client
                    .switch(feeder, &tie.id, feeder, Some(at))
                    .await?
            }
            Some((reporter, ahead_s)) => {
                at += SignedDuration::from_secs_f64(ahead_s);
                self.report(reporter, &tie.id, feeder, at).await?;
            }
        }
        for end in &tie.ends {
            let moved = (!switch.is_late_news()).then_some((end.branch, end.area == switch.feeder));
            self.plant.note_switch(end.area, at, moved);
        }
        // The drill's time stands still, so a reading can be dated after a switch that it doesn't show.
        let mut read_again = Vec::new();
        for end in &tie.ends {
            if self.plant.read_again(end.area, at)? {
                read_again.push(self.declared(end.area));
            }
        }
        let waited = timeout(DECLARING_LIMIT, try_join_all(read_again)).await;
        waited.map_or(Ok(()), |it| it.map(drop))
    }

    /// Waits until the registry has a running area's last reading.
    async fn declared(&self, area: usize) -> Result<()> {
        let (Some(process), Some(seen)) = (
            self.host.process(self.plant.followed(area)),
            self.plant.seen(area),
        ) else {
            return Ok(());
        };
        let id = &self.host.layout.fleet.areas[area].id;
        let mut view = self.client.view(id).await?;
        let is_owed = |declared: Timestamp| seen.borrow().metered_at > declared;
        while is_owed(view.status.metered_at) && process.lock().await.is_running() {
            view = self.client.watch(id, view.revision).await?;
        }
        Ok(())
    }

    /// Slowly writes a switch in a `ties.csv` of an area's, and waits until the area has passed it on.
    async fn report(&self, area: usize, tie: &str, feeder: &str, at: Timestamp) -> Result<()> {
        let layout = &self.host.layout;
        let mut table = Writer::new(Vec::new(), &["time", "tie", "feeder"])?;
        table.row([Cell::Time(at), Cell::Text(tie), Cell::Text(feeder)])?;
        let (name, inputs) = (
            Name::new("ties.csv", sender::next_revision()),
            layout.inputs(area),
        );
        let drafts = inputs.iter().map(|it| Draft::begin(it, &name));
        let mut drafts: Vec<_> = drafts.collect::<Result<_>>()?;
        for line in table.finish()?.split_inclusive(|&byte| byte == b'\n') {
            drafts.iter_mut().try_for_each(|it| it.write(line))?;
            sleep(BETWEEN_LINES).await;
        }
        (drafts.into_iter()).try_for_each(|it| it.finish(layout.is_durable, None))?;
        let area = &layout.fleet.areas[area].id;
        let mut view = self.client.view(area).await?;
        while !view.ties[tie].has_report(area, feeder, Some(at)) {
            view = self.client.watch(area, view.revision).await?;
        }
        Ok(())
    }

    pub async fn close(&self, cycle: u64) -> Result<()> {
        match self.client.close(cycle).await {
            // The first attempt closed it, and it was published before the repeat arrived.
            Err(error) if error.rule() == Some(Rule::Cycle) => Ok(()),
            closed => Ok(closed.map(drop)?),
        }
    }

    /// Waits until the cycle has ended.
    pub async fn published(&self, cycle: u64) -> Result<()> {
        let mut overview = self.client.overview().await?;
        while overview.cycle.number <= cycle {
            overview = self.client.watch_gate(&overview).await?;
        }
        Ok(())
    }

    /// Waits until no area but the `excused` owes a result.
    pub async fn results(&self, excused: &BTreeSet<usize>) -> Result<()> {
        let mut progress = Progress::new("results", self.host.layout.fleet.areas.len());
        let mut overview = self.client.overview().await?;
        loop {
            let areas = &overview.areas;
            let is_done = |area: &usize| areas[*area].results_owed == 0 || excused.contains(area);
            let done = (0..areas.len()).filter(is_done).count();
            if done == areas.len() {
                return Ok(());
            }
            progress.set(done);
            sleep(look_again(areas.len() - done).max(POLL)).await;
            self.client.refresh(&mut overview).await?;
        }
    }

    /// Waits a little, until the period has passed for every running area on this machine, and the
    /// registry has its meter's reading.
    pub async fn followed(&self) -> Result<()> {
        let look = async {
            loop {
                let overview = self.client.overview().await?;
                let mut left = 0;
                for (area, saved) in overview.areas.iter().enumerate() {
                    let (Some(process), Some(seen)) = (
                        self.host.process(self.plant.followed(area)),
                        self.plant.seen(area),
                    ) else {
                        continue;
                    };
                    let Seen {
                        time, metered_at, ..
                    } = *seen.borrow();
                    let is_done = time >= overview.cycle.start && metered_at <= saved.metered_at;
                    left += usize::from(!is_done && process.lock().await.is_running());
                }
                if left == 0 {
                    return Ok(());
                }
                sleep(look_again(left).max(POLL)).await;
            }
        };
        timeout(FOLLOWING_LIMIT, look).await.unwrap_or(Ok(()))
    }
}
