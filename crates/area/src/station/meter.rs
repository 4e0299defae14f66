//! Turns the newest meter reading into a fallback.
//!
//! The file that was delivered last counts, whatever earlier ones said, so no wrong time can stick.
//! A reading includes the tie sections that the area fed when it was taken. Split by any other
//! state of the ties, it would count a section twice or not at all.

use grid::PERIOD;
use jiff::Timestamp;
use ledger::Fallback;

use super::charge::LONGEST_PROJECTION;
use super::inputs::{Inputs, METER};
use super::{Station, lock};
use crate::agent::Setting;
use crate::turns::Urgency;

/// When it was taken, and the exchange.
pub type Reading = (Timestamp, [f64; 2]);

#[derive(Default)]
pub struct Meter {
    /// The last reading that was used, with the ties' revision and what came of them.
    last: Option<((Reading, u64), Fallback)>,
    /// The most that the area could exchange, when that was last worked out.
    most_mw: f64,
}

impl Station {
    /// Gives the same answer until the reading or a tie changes. It blocks.
    pub(super) fn metered(&self, setting: &Setting) -> Option<Fallback> {
        let inputs = self.inbox.snapshot().value.clone().ok()?;
        // The clock matters only while cycles are held up.
        let latest = (setting.start + PERIOD).max(protocol::clock::now());
        let future = inputs.meter.keys().next_back().filter(|it| **it > latest);
        let future =
            future.map(|time| format!("{METER}: a reading is dated {time}, in the future"));
        let reading = inputs.meter.range(..=latest).next_back();
        // One from before the last switch is passed over. The last declaration stays right, since
        // the registry moves its sections. After a later switch, the registry refuses this one.
        let reading = reading
            .filter(|(time, _)| Some(**time) > setting.switched_at && setting.dispute.is_none());
        let fallback = reading.map(|(&time, &it)| self.split(&inputs, setting, (time, it)));
        let fallback = fallback.transpose();
        self.refuse(METER, fallback.clone().err().or(future));
        fallback.ok()?
    }

    fn split(
        &self,
        inputs: &Inputs,
        setting: &Setting,
        reading: Reading,
    ) -> Result<Fallback, String> {
        let (mut meter, key) = (lock(&self.meter), (reading, setting.ties_revision));
        if let Some((_, fallback)) = meter.last.as_ref().filter(|it| it.0 == key) {
            return Ok(fallback.clone());
        }
        let (time, [p, q]) = reading;
        if setting.start.duration_since(time) > LONGEST_PROJECTION {
            return Err(format!(
                "{METER}: the last reading is from {time}, over 2 hours before the first period"
            ));
        }
        let mut conditions = self.network(inputs, setting)?;
        conditions.periods = 1;
        if p.abs().max(q.abs()) > meter.most_mw {
            let limits = crate::limits(&inputs.area).map_err(|error| format!("{error:#}"))?;
            meter.most_mw = limits.p_mw[1];
        }
        if p.abs().max(q.abs()) > meter.most_mw {
            return Err(format!(
                "{METER}: {p} MW and {q} Mvar is far beyond this area's devices: is it in kW?"
            ));
        }
        // Each tie takes a power flow on another network, and readings come as others verify.
        let _turn = (!self.config.ties.is_empty()).then(|| self.await_turn(Urgency::Errand));
        let split = crate::enrolment::split(&inputs.area, &conditions, &self.config.ties, reading);
        let fallback = split.map_err(|error| format!("{error:#}"))?;
        Ok(meter.last.insert((key, fallback)).1.clone())
    }
}
