//! Turns the newest meter reading into a fallback.
//!
//! A reading includes the tie sections that the area fed when it was taken. Split by any other
//! state of the ties, it would count a section twice or not at all.

use jiff::Timestamp;
use ledger::Fallback;

use super::Station;
use super::inputs::Inputs;
use super::plant::{Metered, Plant};
use crate::agent::Setting;

impl Station {
    /// Gives nothing if there is no usable reading after `since`. It blocks.
    pub(super) fn metered(
        &self,
        setting: &Setting,
        since: Timestamp,
    ) -> Result<Option<Fallback>, String> {
        let inputs = self.inbox.snapshot().value.clone()?;
        let reading = match &self.plant {
            Some((_, readings)) => Plant::meter(&*readings.snapshot().value.clone()?),
            None => live_reading(&inputs, setting),
        };
        let Some((time, metered)) = reading.filter(|(time, _)| *time > since) else {
            return Ok(None);
        };
        let setting = Setting {
            periods: 1,
            feeders: metered.feeders,
            ..*setting
        };
        let conditions = self.conditions(&inputs, &setting)?;
        let meter = (time, metered.exchange);
        let split = crate::enrolment::split(&inputs.area, &conditions, &self.config.ties, meter);
        split.map(Some).map_err(|error| format!("{error:#}"))
    }
}

/// A reading from before the last switch is passed over. The last declaration stays right, since
/// the registry moves its sections. If there has been a later switch, the registry refuses this one.
fn live_reading(inputs: &Inputs, setting: &Setting) -> Option<(Timestamp, Metered)> {
    let (time, exchange) = inputs.meter?;
    let feeders = setting.feeders.clone();
    (Some(time) > setting.switched_at).then_some((time, Metered { exchange, feeders }))
}
