//! Turns the newest meter reading into a fallback.
//!
//! A reading is declared whole, with each tie section's load beside it. Only the registry knows
//! every switch, so it alone says which sections the reading holds.

use std::cell::OnceCell;

use grid::Conditions;
use jiff::Timestamp;
use ledger::Fallback;

use super::inputs::{self, Inputs, METER};
use super::{Station, lock};
use crate::agent::Setting;
use crate::turns::Urgency;

/// When it was taken, and the exchange.
pub type Reading = (Timestamp, [f64; 2]);

#[derive(Default)]
pub struct Meter {
    /// The last reading that was used, and what came of it.
    last: Option<(Reading, Fallback)>,
}

impl Station {
    /// Gives the same answer until the reading changes. It blocks.
    pub(super) fn metered(&self, setting: &Setting) -> Option<Fallback> {
        let (snapshot, start) = (self.inbox.snapshot(), setting.start);
        let (inputs, own_rows) = (snapshot.value.as_deref().ok(), OnceCell::new());
        // An area with no valid model is on fallback, so its meter matters all the more.
        let rows = inputs.map_or_else(
            || own_rows.get_or_init(|| inputs::meter(&snapshot.files).unwrap_or_default()),
            |inputs| &inputs.meter,
        );
        let (arrivals, area) = (&self.inbox.reader().arrivals, inputs.map(|it| &*it.area));
        let reading = arrivals.reading(rows, area, start);
        let cause = reading.clone().err().filter(|_| !rows.is_empty());
        self.refuse(METER, cause.or(arrivals.in_future(rows, start)));
        let (metered_at, base) = reading.ok()?;
        Some(match inputs {
            Some(inputs) => self.with_sections(inputs, setting, (metered_at, base)),
            None => Fallback {
                base,
                sections: Default::default(),
                metered_at,
            },
        })
    }

    fn with_sections(&self, inputs: &Inputs, setting: &Setting, reading: Reading) -> Fallback {
        let mut meter = lock(&self.meter);
        if let Some((_, fallback)) = meter.last.as_ref().filter(|it| it.0 == reading) {
            return fallback.clone();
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
            base: reading.1,
            sections,
            metered_at: reading.0,
        };
        meter.last.insert((reading, fallback)).1.clone()
    }
}
