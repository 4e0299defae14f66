//! What people and outside systems do: set the exchange up, close gates, switch ties, replace a replica.

use std::time::Duration;

use jiff::Timestamp;
use ledger::{AddTie, AreaStatus, Begin, Enrol, Overview, Settings};
use protocol::calls::{AddReplica, Form, RemoveReplica};
use protocol::{Client, Error, Member, Role};
use rand::Rng;
use summary::{Basis, Quality};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::World;
use crate::world::{AREAS, replica_name};

const TIES: [(&str, [&str; 2]); 2] = [("t1", ["a1", "a2"]), ("t2", ["a2", "a3"])];
const SET_UP_LIMIT: Duration = Duration::from_secs(20);
/// How long a healed cluster gets for a whole cycle.
const CYCLE_LIMIT: Duration = Duration::from_secs(30);

impl World {
    pub fn admin(&mut self) -> Client {
        self.client(Role::Admin, "admin")
    }

    /// Starts the replicas, forms the cluster, enrols the areas and starts everything else.
    pub fn begin(&mut self) -> Result<(), String> {
        let member = |id| Member {
            id,
            address: replica_name(id),
        };
        let members: Vec<_> = (1..=self.replicas).map(member).collect();
        members
            .iter()
            .for_each(|member| self.start(&member.address));
        let admin = self.admin();
        let done = self.call(SET_UP_LIMIT, set_up(admin, members));
        done.ok_or("the exchange was not set up in time")?
            .map_err(|error| error.to_string())?;
        let others = self
            .machines
            .iter()
            .filter(|(_, it)| it.role != Role::Replica);
        let others: Vec<_> = others.map(|(name, _)| name.clone()).collect();
        others.iter().for_each(|name| self.start(name));
        Ok(())
    }

    /// Closes the gate once every area has a full summary, and waits for every result.
    pub fn run_cycle(&mut self) -> Result<(), String> {
        self.run_cycle_of(&AREAS)
    }

    /// The same, waiting for these areas alone.
    pub(crate) fn run_cycle_of(&mut self, areas: &'static [&str]) -> Result<(), String> {
        let all = move |it: &Overview, holds: &dyn Fn(&AreaStatus) -> bool| {
            it.areas
                .iter()
                .filter(|area| areas.contains(&&*area.area))
                .all(holds)
        };
        let admin = self.admin();
        let cycle = async move {
            let is_full = |basis| {
                matches!(
                    basis,
                    Basis::Summary {
                        quality: Quality::Full,
                        ..
                    }
                )
            };
            let ready = |it: &Overview| {
                it.cycle.closed_at.is_none() && all(it, &|area| is_full(area.basis))
            };
            let cycle = wait_for(&admin, ready).await?.cycle.number;
            admin.close(cycle).await?;
            let reported =
                |it: &Overview| it.cycle.number > cycle && all(it, &|area| area.results_owed == 0);
            wait_for(&admin, reported).await.map(drop)
        };
        let done = self
            .call(CYCLE_LIMIT, cycle)
            .ok_or("a whole cycle was not run in time")?;
        done.map_err(|error: Error| error.to_string())
    }

    /// Closes the gate now, ready or not.
    pub(crate) fn close_gate(&mut self) -> JoinHandle<()> {
        let admin = self.admin();
        self.spawn(async move {
            if let Ok(overview) = admin.overview().await {
                _ = admin.close(overview.cycle.number).await;
            }
        })
    }

    pub(crate) fn switch_a_tie(&mut self) -> JoinHandle<()> {
        let (tie, ends) = TIES[self.random.random_range(0..TIES.len())];
        let [caller, feeder] = [(); 2].map(|()| ends[self.random.random_range(0..2)]);
        let client = self.client(Role::Area, caller);
        self.spawn(async move { _ = client.switch(caller, tie, feeder, None).await })
    }

    /// Starts the spare, adds it and removes `old`, asking again until both are done.
    pub fn replace_replica(&mut self, old: u64) -> JoinHandle<()> {
        let (id, admin) = (self.replicas + 1, self.admin());
        let address = replica_name(id);
        self.start(&address);
        self.spawn(async move {
            while admin
                .change_members(AddReplica {
                    id,
                    address: address.clone(),
                })
                .await
                .is_err()
            {
                sleep(Duration::from_millis(200)).await;
            }
            while admin
                .change_members(RemoveReplica { id: old })
                .await
                .is_err()
            {
                sleep(Duration::from_millis(200)).await;
            }
        })
    }
}

async fn set_up(admin: Client, members: Vec<Member>) -> Result<(), Error> {
    admin.call(Form { members }).await?;
    let settings = Settings {
        periods: 2,
        ..Settings::default()
    };
    let start = Timestamp::UNIX_EPOCH;
    admin.call(Begin { start, settings }).await?;
    for area in AREAS {
        let enrol = Enrol {
            area: area.into(),
            operator: "operator".into(),
            terms: ledger::Terms {
                limits: Some(ledger::Limits::either_way(1e6)),
                ..Default::default()
            },
            fallback: Default::default(),
        };
        admin.call(enrol).await?;
    }
    for (tie, [feeder, neighbour]) in TIES {
        let [tie, feeder, neighbour] = [tie, feeder, neighbour].map(String::from);
        admin
            .call(AddTie {
                tie,
                feeder,
                neighbour,
            })
            .await?;
    }
    Ok(())
}

async fn wait_for(admin: &Client, holds: impl Fn(&Overview) -> bool) -> Result<Overview, Error> {
    let mut overview = admin.overview().await?;
    while !holds(&overview) {
        overview = admin.watch_fleet(overview.revision).await?;
    }
    Ok(overview)
}
