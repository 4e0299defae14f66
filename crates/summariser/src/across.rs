//! Traces one witness in each of many periods, sixteen periods at a time.

use grid::Limit;
use tracer::{LANES, Model, Ring, Task, Tracer, Witness};

use crate::Error;
use crate::progress::Meter;

/// A witness that breaks a limit by more than this is not worth pulling back within it.
pub const HOPELESS_SLACK: f64 = -0.3;

/// A witness, and the limit that it keeps worst.
#[derive(Debug)]
pub struct Traced {
    pub witness: Witness,
    pub tightest: Option<Limit>,
}

impl Traced {
    pub fn slack(&self) -> f64 {
        self.witness.slack
    }
}

pub struct Across<'a> {
    pub tracer: Tracer<'a>,
    pub meter: &'a Meter<'a>,
}

impl Drop for Across<'_> {
    fn drop(&mut self) {
        self.meter.count(self.tracer.steps(), 0);
    }
}

impl<'a> Across<'a> {
    pub fn new(model: &'a Model, meter: &'a Meter<'a>) -> Self {
        Self {
            tracer: Tracer::new(model),
            meter,
        }
    }

    /// Each lane takes a run of consecutive periods, so that all but its first start warm.
    pub fn trace<'t>(
        &mut self,
        periods: &[usize],
        task: impl Fn(usize) -> Task<'t>,
    ) -> Result<Vec<Traced>, Error> {
        let run = periods.len().div_ceil(LANES);
        let mut ring = Ring::default();
        let mut found = Vec::new();
        for step in 0..run {
            self.meter.pulse()?;
            let places = (step..periods.len()).step_by(run);
            let tasks: Vec<Task> = places.clone().map(|place| task(periods[place])).collect();
            let witnesses = self.tracer.trace(&mut ring, &tasks);
            for (lane, (place, witness)) in places.zip(witnesses).enumerate() {
                found.push((
                    place,
                    Traced {
                        witness,
                        tightest: self.tracer.tightest(lane),
                    },
                ));
            }
        }
        found.sort_by_key(|(place, _)| *place);
        Ok(found.into_iter().map(|(_, traced)| traced).collect())
    }
}
