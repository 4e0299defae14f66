//! Verifying the schedule being followed again when input changes. The first result stands, so
//! this only sets or clears an alarm.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use certificate::Evidence;
use disk::{Disk, Format};
use serde_bytes::ByteBuf;
use summary::Delivery;

use super::solver::page_files;
use super::{Station, lock};
use crate::Alarm;
use crate::agent::Setting;

const FILE: &str = "following";
const FORMAT: Format = Format {
    name: "schedule being followed",
    version: 2,
};

/// Its evidence stays in the files that it was spooled to.
pub struct Following {
    pub delivery: Delivery,
    pub evidence: Evidence,
}

impl Following {
    /// What an earlier process was following.
    pub fn load(state: &dyn Disk, pages: &Path) -> Option<Self> {
        let load = || {
            let saved: Option<(Delivery, ByteBuf)> = FORMAT.load(state, FILE)?.flatten();
            let open = |(delivery, index): (_, ByteBuf)| {
                let evidence = Evidence::from_bytes(&index, Some(pages))?;
                anyhow::Ok(Self { delivery, evidence })
            };
            saved.map(open).transpose()
        };
        load().unwrap_or_else(|error| {
            tracing::warn!(%error, "the schedule being followed can't be verified again");
            None
        })
    }
}

impl Station {
    /// On disk, so that alarms outlive a restart. `None` when there is nothing to verify again.
    pub(super) fn keep_following(&self, schedule: Option<Following>) -> anyhow::Result<()> {
        let mut rechecked = lock(&self.rechecked);
        let index = schedule.as_ref().map(|it| {
            for file in page_files(&it.evidence) {
                File::open(self.solver.pages.join(file))?.sync_data()?;
            }
            anyhow::Ok((&it.delivery, ByteBuf::from(it.evidence.to_index()?)))
        });
        FORMAT.save(&self.state, FILE, &index.transpose()?)?;
        *lock(&self.following) = schedule.map(Arc::new);
        *rechecked = None;
        self.status.send_modify(|status| status.alarm = None);
        Ok(())
    }

    /// It blocks.
    pub(super) fn recheck(&self, present: &Setting) -> anyhow::Result<()> {
        let mut rechecked = lock(&self.rechecked);
        let Some(following) = lock(&self.following).clone() else {
            return Ok(());
        };
        let Following { delivery, evidence } = &*following;
        let setpoints = &delivery.part.setpoints;
        let setting = Setting {
            start: delivery.header.start,
            periods: setpoints.len(),
            ..present.clone()
        };
        let case = self.case(&self.inbox.snapshot(), &setting);
        let day = case.map_err(anyhow::Error::msg)?.day;
        if rechecked.replace(day.digest()) == *rechecked {
            return Ok(());
        }
        let failure = certificate::verify(&day, evidence, setpoints).err();
        ensure!(
            failure.is_none() || evidence.is_intact(),
            "its private files are damaged"
        );
        let alarm = failure.map(|failure| Alarm::of(delivery.header.cycle, &day, &failure));
        if let Some(alarm) = &alarm {
            tracing::error!(?alarm, "the schedule can no longer be carried");
        }
        self.status.send_modify(|status| status.alarm = alarm);
        Ok(())
    }
}
