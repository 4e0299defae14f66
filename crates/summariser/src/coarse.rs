//! The coarse summary: a few witnesses in fixed directions, for an answer before the full one.

use std::f64::consts::TAU;

use certificate::{Certified, Role};
use grid::Complex;
use summary::Quality;
use tracer::{Goal, Ring, Task, Tracer};

use crate::attempt::Attempts;
use crate::sketch::{Point, Sketch};
use crate::{Error, Run, allowances};

/// The `energy_use` of each ring, and its number of witnesses.
const RINGS: [(f32, usize); 2] = [(0.0, 4), (0.125, 6)];
/// The share of the day's energy that thin periods may need between them, even on plan.
const STANDING_USE: f64 = 0.6;
/// A witness that breaks a limit by more than this is not worth pulling back within it.
const HOPELESS_SLACK: f64 = -0.3;

impl Run<'_> {
    /// A smaller set than the full summary's, proved in the same way.
    pub fn coarse(&self) -> Result<Certified, Error> {
        let day = self.day;
        let frames = allowances::frames(day, self.anchor.outputs.clone());
        let mut attempts = Attempts::new(self, &frames, STANDING_USE, day.periods);
        let (mut tracer, mut lanes) = (Tracer::new(&self.model), Ring::default());
        let mut proven = Vec::new();
        for (period, frame) in frames.iter().enumerate() {
            self.meter.pulse()?;
            let figures = day.period(period);
            let powers = RINGS.map(|(level, _)| frame.powers(day, &figures, Role::Share(level)));
            let (mut tasks, mut roles, mut rings) = (Vec::new(), Vec::new(), Vec::new());
            for ((level, count), store_power) in RINGS.into_iter().zip(&powers) {
                rings.push((tasks.len()..).take(count).collect());
                for place in 0..count {
                    let direction = Complex::cis(TAU * (place as f64 + 0.5) / count as f64);
                    roles.push(Role::Share(level));
                    tasks.push(Task {
                        store_power,
                        one_dispatch: true,
                        rough: true,
                        hasty: true,
                        ..Task::new(period, Goal::Support([direction.re, direction.im]))
                    });
                }
            }
            let centre = self.centre(period);
            let point =
                |(witness, role): (tracer::Witness, Role)| match witness.slack > HOPELESS_SLACK {
                    true => Point::new(day, role, witness),
                    false => centre.clone(),
                };
            let traced = tracer.trace(&mut lanes, &tasks).into_iter().zip(roles);
            let mut sketch = Sketch {
                points: traced.map(point).collect(),
                centre,
                rings,
                poles: Vec::new(),
            };
            if let Some(plan) = self.on_plan(period, &figures) {
                sketch.include(plan);
            }
            let attempt = attempts.prove(period, &figures, &sketch, &mut |_, _| ())?;
            proven.push(attempts.accept(attempt)?);
        }
        Ok(self.checker.certify(Quality::Coarse, &proven)?)
    }
}
