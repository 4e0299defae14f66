//! What the area must do in the period that the last cycle decided.

use std::path::Path;

use certificate::Evidence;
use disk::{Disk, Format};
use jiff::Timestamp;
use serde_bytes::ByteBuf;
use summary::Delivery;

const FILE: &str = "following";
const FORMAT: Format = Format {
    name: "schedule being followed",
    version: 2,
};

pub struct Orders {
    pub cycle: u64,
    pub start: Timestamp,
    /// `None` tells it to hold its exchange.
    pub schedule: Option<Schedule>,
}

/// One that the registry has a pass for.
pub struct Schedule {
    pub delivery: Delivery,
    /// It stays in the files that it was spooled to. `None` on fallback, or once it is lost.
    pub evidence: Option<Evidence>,
}

impl Orders {
    pub fn follow(delivery: Delivery, evidence: Option<Evidence>) -> Self {
        Self {
            cycle: delivery.header.cycle,
            start: delivery.header.start,
            schedule: Some(Schedule { delivery, evidence }),
        }
    }

    pub fn evidence(&self) -> Option<&Evidence> {
        self.schedule.as_ref()?.evidence.as_ref()
    }

    /// The schedule that an earlier process was following.
    pub fn load(state: &dyn Disk, pages: &Path) -> Option<Self> {
        let saved = FORMAT.load(state, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the record of the schedule being followed is unusable");
            None
        });
        let (delivery, index): (Delivery, ByteBuf) = saved.flatten()?;
        let evidence = Evidence::from_bytes(&index, Some(pages)).ok();
        Some(Self::follow(delivery, evidence))
    }

    pub fn save(&self, state: &dyn Disk) -> anyhow::Result<()> {
        let index = self.evidence().map(Evidence::to_index).transpose()?;
        let index = ByteBuf::from(index.unwrap_or_default());
        let saved = self.schedule.as_ref().map(|it| (&it.delivery, index));
        Ok(FORMAT.save(state, FILE, &saved)?)
    }
}
