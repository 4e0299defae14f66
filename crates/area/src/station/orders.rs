//! What the area must do in the period that a cycle decided.

use std::path::Path;
use std::sync::Arc;

use certificate::Evidence;
use disk::{Disk, Format};
use grid::PERIOD;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Delivery;

use crate::Alarm;
use crate::agent::Setting;

const FILE: &str = "following";
const FORMAT: Format = Format {
    name: "schedule being followed",
    version: 3,
};
/// It has only the newest schedule, if that passed.
const SECOND_FORMAT: Format = Format {
    version: 2,
    ..FORMAT
};

/// The cycle, its start and whether it is live. Then any schedule, with its evidence and its duty.
type Stored = (u64, Timestamp, bool, Option<(Delivery, ByteBuf, Duty)>);

pub struct Orders {
    pub cycle: u64,
    pub start: Timestamp,
    /// As in [`Setting::is_live`].
    pub is_live: bool,
    /// `None` tells it to hold its exchange.
    pub schedule: Option<Schedule>,
}

pub struct Schedule {
    pub delivery: Delivery,
    /// It stays in the files that it was spooled to. `None` on fallback, or once it is lost.
    pub evidence: Option<Evidence>,
    pub duty: Duty,
}

/// What its verification leaves the area to do about a schedule.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Duty {
    /// It failed, so the area only comes as near to its first setpoint as is safe.
    Approach,
    /// It passed.
    Follow,
    /// Its proof couldn't carry it, so there are no outputs. The area only says whether the first
    /// period falls short.
    Watch,
}

impl Orders {
    pub fn hold(cycle: u64, start: Timestamp, is_live: bool) -> Self {
        Self {
            cycle,
            start,
            is_live,
            schedule: None,
        }
    }

    pub fn of(delivery: Delivery, evidence: Option<Evidence>, duty: Duty, is_live: bool) -> Self {
        Self {
            cycle: delivery.header.cycle,
            start: delivery.header.start,
            is_live,
            schedule: Some(Schedule {
                delivery,
                evidence,
                duty,
            }),
        }
    }

    pub fn duty(&self) -> Option<Duty> {
        self.schedule.as_ref().map(|it| it.duty)
    }

    pub fn evidence(&self) -> Option<&Evidence> {
        self.schedule.as_ref()?.evidence.as_ref()
    }

    pub fn has_ended(&self, now: Timestamp) -> bool {
        self.is_live && now >= self.start + PERIOD
    }

    /// That their outputs are withdrawn for a cause that has no shortfall.
    pub fn alarm(&self, cause: impl ToString) -> Alarm {
        Alarm {
            cycle: self.cycle,
            period: self.start,
            limit: cause.to_string(),
            shortfall_mw: 0.0,
        }
    }

    /// Those that an earlier process was following, oldest first.
    pub fn load(state: &dyn Disk, pages: &Path, now: Timestamp) -> Vec<Arc<Self>> {
        let second = |(delivery, index): (Delivery, ByteBuf)| {
            let (cycle, start) = (delivery.header.cycle, delivery.header.start);
            (
                cycle,
                start,
                Setting::is_near(start, now),
                Some((delivery, index, Duty::Follow)),
            )
        };
        let saved = FORMAT
            .load::<Vec<Stored>>(state, FILE)
            .unwrap_or_else(|error| {
                let saved = SECOND_FORMAT.load::<Option<_>>(state, FILE).inspect_err(|_| {
                tracing::warn!(%error, "the record of the schedule being followed is unusable");
            });
                Some(vec![second(saved.ok()???)])
            });
        let schedule = |(delivery, index, duty): (Delivery, ByteBuf, Duty)| Schedule {
            delivery,
            evidence: Evidence::from_bytes(&index, Some(pages)).ok(),
            duty,
        };
        let orders = |(cycle, start, is_live, saved): Stored| {
            Arc::new(Self {
                cycle,
                start,
                is_live,
                schedule: saved.map(schedule),
            })
        };
        saved.into_iter().flatten().map(orders).collect()
    }

    pub fn save(all: &[Arc<Self>], state: &dyn Disk) -> anyhow::Result<()> {
        let stored = |orders: &Arc<Self>| {
            let index = orders.evidence().map(Evidence::to_index).transpose()?;
            let index = ByteBuf::from(index.unwrap_or_default());
            let schedule =
                (orders.schedule.as_ref()).map(|it| (it.delivery.clone(), index, it.duty));
            Ok((orders.cycle, orders.start, orders.is_live, schedule))
        };
        let all: Vec<Stored> = all.iter().map(stored).collect::<anyhow::Result<_>>()?;
        Ok(FORMAT.save(state, FILE, &all)?)
    }
}
