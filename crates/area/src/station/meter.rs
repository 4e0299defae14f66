//! Turns the newest meter reading into a fallback.
//!
//! A reading is declared whole, with each tie section's load beside it. Only the registry knows
//! every switch, so it alone says which sections the reading holds.

use grid::{Conditions, PERIOD};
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
    /// The last reading that was used, and what came of it.
    last: Option<(Reading, Fallback)>,
    /// The most that the area could exchange, when that was last worked out.
    most_mw: f64,
}

impl Station {
    /// Gives the same answer until the reading changes. It blocks.
    pub(super) fn metered(&self, setting: &Setting) -> Option<Fallback> {
        let inputs = self.inbox.snapshot().value.clone().ok()?;
        // The clock matters only while cycles are held up.
        let latest = (setting.start + PERIOD).max(protocol::clock::now());
        let future = inputs.meter.keys().next_back().filter(|it| **it > latest);
        let future =
            future.map(|time| format!("{METER}: a reading is dated {time}, in the future"));
        let reading = inputs.meter.range(..=latest).next_back();
        let fallback = reading.map(|(&time, &it)| self.with_sections(&inputs, setting, (time, it)));
        let fallback = fallback.transpose();
        self.refuse(METER, fallback.clone().err().or(future));
        fallback.ok()?
    }

    fn with_sections(
        &self,
        inputs: &Inputs,
        setting: &Setting,
        reading: Reading,
    ) -> Result<Fallback, String> {
        let (time, [p, q]) = reading;
        if setting.start.duration_since(time) > LONGEST_PROJECTION {
            return Err(format!(
                "{METER}: the last reading is from {time}, over 2 hours before the first period"
            ));
        }
        let mut meter = lock(&self.meter);
        if let Some((_, fallback)) = meter.last.as_ref().filter(|it| it.0 == reading) {
            return Ok(fallback.clone());
        }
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
        let mut conditions = Conditions {
            branches: inputs.branches.clone(),
            out_of_service: inputs.outages.clone(),
            ..Conditions::new(setting.start, 1)
        };
        let is_fed = |tie| setting.feeders.get(tie) == Some(&self.area);
        let ties = &self.config.ties;
        (conditions.branches).extend(ties.iter().map(|it| (it.branch, is_fed(&it.tie))));
        // The reading is the exchange all the same. Without a figure, the neighbour's stands in.
        let sections =
            crate::enrolment::sections(&inputs.area, &conditions, ties).unwrap_or_else(|error| {
                tracing::warn!("the tie sections' loads can't be worked out: {error:#}");
                (meter.last.as_ref())
                    .map(|it| it.1.sections.clone())
                    .unwrap_or_default()
            });
        let fallback = Fallback {
            base: [p, q],
            sections,
            metered_at: time,
        };
        Ok(meter.last.insert((reading, fallback)).1.clone())
    }
}
