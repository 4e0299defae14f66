//! Turns the newest meter reading into a fallback.
//!
//! A reading includes the tie sections that the area fed when it was taken. Split by any other
//! state of the ties, it would count a section twice or not at all.

use jiff::Timestamp;
use ledger::Fallback;

use super::inputs::Inputs;
use super::plant::{Metered, Plant};
use super::{Station, lock};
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
            None => self.live_reading(&inputs, setting),
        };
        let Some((time, metered)) = reading.filter(|(time, _)| *time > since) else {
            return Ok(None);
        };
        let setting = Setting {
            start: setting.start,
            periods: 1,
            feeders: metered.feeders,
        };
        let conditions = self.conditions(&inputs, &setting)?;
        let meter = (time, metered.exchange);
        let split = crate::enrolment::split(&inputs.area, &conditions, &self.config.ties, meter);
        split.map(Some).map_err(|error| format!("{error:#}"))
    }

    /// `meter.csv` doesn't say what the ties were, so a reading that may be from before a switch
    /// is passed over. The last declaration stays right, since the registry moves its sections.
    fn live_reading(&self, inputs: &Inputs, setting: &Setting) -> Option<(Timestamp, Metered)> {
        let mut switches = inputs.switches.iter();
        let mut switched = lock(&self.ties_switched);
        if switches.any(|(tie, new)| setting.feeders.get(tie).is_some_and(|old| old != new)) {
            *switched = protocol::clock::now();
            return None;
        }
        let (time, exchange) = inputs.meter.filter(|(time, _)| time >= &switched)?;
        let feeders = setting.feeders.clone();
        Some((time, Metered { exchange, feeders }))
    }
}
