//! What the drill does at the registry, through the same calls as an administrator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{AddTie, Begin, Rule, Settings};
use protocol::calls::Form;
use protocol::{Client, Member};
use tokio::time::{Instant, sleep, timeout_at};

use crate::POLL;
use crate::enrolment::Enrolment;
use crate::events::{Change, Node};
use crate::fleet::Area;
use crate::host::Host;
use crate::progress::Progress;
use crate::readiness::{Readiness, State};

const ENROLMENTS_AT_ONCE: usize = 32;

/// Each look costs the leader an overview, and many areas can't all finish in a moment.
fn look_again(areas_left: usize) -> Duration {
    Duration::from_millis(10 + areas_left.min(400) as u64 / 2)
}

pub struct Control {
    pub host: Arc<Host>,
    pub client: Client,
    pub readiness: Readiness,
    replicas: Vec<String>,
}

impl Control {
    pub fn connect(host: Arc<Host>, replicas: Vec<String>) -> Result<Self> {
        Ok(Self {
            client: Client::connect(&host.layout.admin(&replicas))?,
            readiness: Readiness::new(host.layout.fleet.areas.len()),
            host,
            replicas,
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
        for tie in &fleet.ties {
            let [feeder, neighbour] =
                (tie.ends.each_ref()).map(|end| fleet.name(Node::Area(end.area)));
            let tie = tie.id.clone();
            let add = AddTie {
                tie,
                feeder,
                neighbour,
            };
            self.client.call(add).await?;
        }
        Ok(())
    }

    /// Waits until every area is ready, or `limit` has passed.
    pub async fn ready(&self, limit: Duration) -> Result<()> {
        let is_ready = |state: &State| *state == State::Ready;
        self.await_areas(limit, is_ready).await.map(drop)
    }

    /// Waits until every area is ready or has said why it can't be, or `limit` has passed. Returns
    /// how many are still working.
    pub async fn answered(&self, limit: Duration) -> Result<usize> {
        let has_answered = |state: &State| *state != State::Working;
        self.await_areas(limit, has_answered).await
    }

    /// Returns how many are not done.
    async fn await_areas(&self, limit: Duration, is_done: fn(&State) -> bool) -> Result<usize> {
        let deadline = Instant::now() + limit;
        let areas = &self.host.layout.fleet.areas;
        let mut progress = Progress::new("full summaries", areas.len());
        let mut states = vec![State::Working; areas.len()];
        let done = |states: &[State]| states.iter().filter(|state| is_done(state)).count();
        while let Ok(overview) = timeout_at(deadline, self.client.overview()).await {
            states = self.readiness.states(&self.host, &overview?).await;
            if done(&states) == areas.len() {
                break;
            }
            progress.set(done(&states));
            sleep(look_again(areas.len() - done(&states))).await;
        }
        for (Area { id, .. }, state) in areas.iter().zip(&states) {
            match state {
                State::Ready => {}
                State::Working => tracing::warn!("{id} has no full summary yet"),
                State::Uncertified(cause) => tracing::warn!("{id} has no summary: {cause}"),
            }
        }
        Ok(areas.len() - done(&states))
    }

    /// Gives an area a new file. If it runs on another machine, that one does the writing.
    pub fn give(&self, area: usize, change: &Change) -> Result<()> {
        let write = || self.host.change(area, change);
        match change {
            Change::Slowness(_) => write(),
            _ => self.readiness.give(area, write),
        }
    }

    /// Switches a tie under the identity of the area that feeds it from now on.
    pub async fn switch(&self, tie: usize, feeder: usize) -> Result<()> {
        let layout = &self.host.layout;
        let connection = layout.acting_as(layout.folder(Node::Area(feeder)), &self.replicas);
        let (tie, feeder) = (&layout.fleet.ties[tie].id, &layout.fleet.areas[feeder].id);
        let client = Client::connect(&connection)?;
        Ok(client.switch(feeder, tie, feeder, None).await?)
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

    /// Waits until no area owes a result.
    pub async fn results(&self) -> Result<()> {
        let mut progress = Progress::new("results", self.host.layout.fleet.areas.len());
        loop {
            let areas = self.client.overview().await?.areas;
            let done = areas.iter().filter(|area| area.results_owed == 0).count();
            if done == areas.len() {
                return Ok(());
            }
            progress.set(done);
            sleep(look_again(areas.len() - done)).await;
        }
    }
}
