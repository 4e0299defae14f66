//! What the area must do in the period that a cycle decided.

use std::path::Path;

use certificate::Evidence;
use grid::PERIOD;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::{Delivery, ScheduleId};

use crate::Alarm;

#[derive(Clone, Serialize, Deserialize)]
pub struct Orders {
    pub cycle: u64,
    pub start: Timestamp,
    /// As in [`agent::Setting::is_live`].
    pub is_live: bool,
    /// `None` tells it to hold its exchange.
    pub schedule: Option<Schedule>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Schedule {
    pub id: ScheduleId,
    pub setpoints: Vec<Vec<f64>>,
    pub duty: Duty,
    /// The index of its evidence. It is empty on fallback.
    pub index: ByteBuf,
    /// It stays in the files that it was spooled to. `None` on fallback, or once it is lost.
    #[serde(skip)]
    pub evidence: Option<Evidence>,
}

/// What its verification leaves the area to do about a schedule.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Duty {
    /// It has no pass, so the area only comes as near to its first setpoint as is safe.
    Approach,
    /// It passed.
    Follow,
    /// Its proof couldn't carry it, so the devices keep to their plans for as long as that is safe.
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

    pub fn of(delivery: Delivery, index: ByteBuf, duty: Duty, is_live: bool) -> Self {
        Self {
            cycle: delivery.header.cycle,
            start: delivery.header.start,
            is_live,
            schedule: Some(Schedule {
                id: delivery.id(),
                setpoints: delivery.part.setpoints,
                duty,
                index,
                evidence: None,
            }),
        }
    }

    /// With the evidence that their index has in `pages`, unless that is lost.
    pub fn opened(&self, pages: &Path) -> Self {
        let mut orders = self.clone();
        if let Some(schedule) = &mut orders.schedule {
            schedule.evidence = Evidence::from_bytes(&schedule.index, Some(pages)).ok();
        }
        orders
    }

    pub fn duty(&self) -> Option<Duty> {
        self.schedule.as_ref().map(|it| it.duty)
    }

    pub fn has_passed(&self) -> bool {
        self.duty() == Some(Duty::Follow)
    }

    /// Whether there can be outputs for more than the first period.
    pub fn has_later_periods(&self) -> bool {
        self.has_passed() && self.schedule.iter().any(|it| it.evidence.is_some())
    }

    pub fn has_ended(&self, now: Timestamp) -> bool {
        self.is_live && now >= self.start + PERIOD
    }

    pub fn runs_on_beside(&self, newer: &Self) -> bool {
        self.is_live && self.start < newer.start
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
}
