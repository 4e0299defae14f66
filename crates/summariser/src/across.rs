//! Traces one witness in each of many periods, sixteen periods at a time.

use grid::Limit;
use tracer::{LANES, Ring, Seed, Status, Task, Tracer, Witness};

use crate::Error;
use crate::model::Model;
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
    /// Whoever uses it directly must first open the periods.
    pub tracer: Tracer<'a>,
    pub model: &'a Model<'a>,
    pub meter: &'a Meter<'a>,
}

impl Drop for Across<'_> {
    fn drop(&mut self) {
        self.meter.count(self.tracer.steps(), 0);
    }
}

impl<'a> Across<'a> {
    pub fn new(model: &'a Model<'a>, meter: &'a Meter<'a>) -> Self {
        Self {
            tracer: Tracer::new(&model.search),
            model,
            meter,
        }
    }

    /// Traces tasks, each from one of the `seeds`. One that finds a dispatch leaves that as the seed.
    pub fn trace_from(
        &mut self,
        seeds: &mut [Seed],
        tasks: &[(usize, Task)],
    ) -> Result<Vec<Witness>, Error> {
        self.model.open(tasks.iter().map(|it| it.1.period));
        let (mut ring, mut found) = (Ring::default(), Vec::new());
        for batch in tasks.chunks(LANES) {
            self.meter.pulse()?;
            for (lane, &(seed, _)) in batch.iter().enumerate() {
                ring.set(lane, &seeds[seed]);
            }
            let tasks = Vec::from_iter(batch.iter().map(|it| it.1));
            for (lane, witness) in self.tracer.trace(&mut ring, &tasks).into_iter().enumerate() {
                if witness.status != Status::Infeasible {
                    seeds[batch[lane].0] = ring.seed(lane);
                }
                found.push(witness);
            }
        }
        Ok(found)
    }

    /// Each lane takes a run of consecutive periods, so that all but its first start warm.
    pub fn trace<'t>(
        &mut self,
        periods: &[usize],
        task: impl Fn(usize) -> Task<'t>,
    ) -> Result<Vec<Traced>, Error> {
        let tasks = Vec::from_iter(periods.iter().map(|&period| task(period)));
        self.model.open(tasks.iter().map(|it| it.period));
        let run = periods.len().div_ceil(LANES);
        let mut ring = Ring::default();
        let mut found = Vec::new();
        for step in 0..run {
            self.meter.pulse()?;
            let places = (step..periods.len()).step_by(run);
            let tasks: Vec<Task> = places.clone().map(|place| tasks[place]).collect();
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
