//! Verifying the schedule being followed again when input changes. The first result stands, so
//! this only sets or clears an alarm.

use certificate::Evidence;
use disk::Format;
use serde_bytes::ByteBuf;
use summary::Delivery;

use super::{Station, lock};
use crate::Alarm;
use crate::agent::Setting;

const FILE: &str = "following";
const FORMAT: Format = Format {
    name: "schedule being followed",
    version: 1,
};

type Following = Option<(Delivery, ByteBuf)>;

impl Station {
    /// On disk, so that alarms outlive a restart. `None` when there is nothing to verify again.
    pub(super) fn keep_following(
        &self,
        schedule: Option<(Delivery, Evidence)>,
    ) -> anyhow::Result<()> {
        let mut rechecked = lock(&self.rechecked);
        let whole = |(it, evidence): (_, Evidence)| anyhow::Ok((it, evidence.to_bytes()?.into()));
        let following: Following = schedule.map(whole).transpose()?;
        FORMAT.save(&self.state, FILE, &following)?;
        *rechecked = None;
        self.status.send_modify(|status| status.alarm = None);
        Ok(())
    }

    /// It blocks.
    pub(super) fn recheck(&self, present: &Setting) -> anyhow::Result<()> {
        let mut rechecked = lock(&self.rechecked);
        let following: Following = FORMAT.load(&self.state, FILE)?.flatten();
        let Some((delivery, evidence)) = following else {
            return Ok(());
        };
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
        let evidence = Evidence::from_bytes(&evidence, None)?;
        let failure = certificate::verify(&day, &evidence, setpoints).err();
        let alarm = failure.map(|failure| Alarm {
            cycle: delivery.header.cycle,
            period: day.time(failure.period),
            limit: failure.limit,
            shortfall_mw: failure.shortfall_mw,
        });
        if let Some(alarm) = &alarm {
            tracing::error!(?alarm, "the schedule can no longer be carried");
        }
        self.status.send_modify(|status| status.alarm = alarm);
        Ok(())
    }
}
