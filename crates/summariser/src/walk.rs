//! One thread's walk along its periods: trace, draft, prove, and carry the lanes forward.

use certificate::polygon::{dot, length};
use certificate::{Frame, ProvenPeriod, Role, Sheet};
use grid::{Complex, Period};
use tracer::{Margin, Task};

use crate::across::Across;
use crate::attempt::{Attempt, Attempts};
use crate::layout::{Kind, Layout, Pace};
use crate::point::{Point, Scribe};
use crate::sketch::Sketch;
use crate::{Effort, Error, Run, outer, poles};

/// After a longer step past kept periods, the layout settles afresh.
const LONGEST_STEP: usize = 6;
/// While the first period's layout settles.
const SETTLING: Pace = Pace {
    turn: 0.2,
    moves: 10,
};
const RETRYING: Pace = Pace {
    turn: 0.1,
    moves: 4,
};
/// From one period to the next, where every change costs the tracer iterations.
const WALKING: Pace = Pace {
    turn: 0.04,
    moves: 2,
};
/// The outermost ring keeps hardly any margin, since the proof pulls each witness only as it must.
const TOP_MARGIN: Margin = Margin {
    voltage: 5e-5,
    current: 5e-4,
};
/// A probe that breaks a limit by more than this is not worth pulling back within it.
const HOPELESS_SLACK: f64 = -0.3;

/// What all threads share.
pub struct Job<'a> {
    pub run: &'a Run<'a>,
    pub effort: Effort,
    pub frames: &'a [Frame],
    pub levels: Vec<f32>,
    pub has_poles: bool,
}

struct Walker<'a> {
    job: &'a Job<'a>,
    across: Across<'a>,
    attempts: Attempts<'a>,
    layout: Layout,
    /// The share of its traced outline that a period has lately kept.
    usually_kept: f64,
}

impl Job<'_> {
    /// Proves some periods.
    pub fn walk(&self, periods: Vec<usize>) -> Result<Vec<(usize, ProvenPeriod)>, Error> {
        let Run {
            day, model, meter, ..
        } = self.run;
        let mut walker = Walker {
            job: self,
            across: Across::new(model, meter),
            attempts: Attempts::new(
                self.run,
                self.frames,
                self.effort.standing_use,
                periods.len(),
            ),
            usually_kept: 1.0,
            layout: Layout::new(self.levels.len(), self.effort.tolerance),
        };
        let poled = if self.has_poles { &periods[..] } else { &[] };
        let mut poles = poles::trace(day, self.frames, poled, &mut walker.across)?.into_iter();
        let mut proven = Vec::new();
        for period in periods {
            let figures = day.period(period);
            let mut scribe = self.run.scribe(&figures, &self.frames[period]);
            let centre = self.run.centre(period, &mut scribe);
            let poles = poles.next().into_iter().flatten().map(|pole| match pole {
                Some((role, witness)) => scribe.point(role, &witness),
                None => Point::new(
                    Role::Pole(0.0),
                    centre.witness.ends.clone(),
                    centre.exchange,
                ),
            });
            let poles = poles.collect();
            let mut sketch = Sketch {
                centre,
                points: Vec::new(),
                rings: Vec::new(),
                poles,
            };
            if proven
                .last()
                .is_none_or(|(last, _)| period > last + LONGEST_STEP)
            {
                walker.settle(period, &mut scribe, &mut sketch)?;
            }
            let best = walker.best_of_two(period, &figures, &mut scribe, sketch)?;
            proven.push((period, walker.attempts.accept(best)?));
            walker.layout.adapt(WALKING);
            meter.finish(1)?;
        }
        Ok(proven)
    }
}

impl Walker<'_> {
    /// Refines the layout on the first period. One proof tells it how much blends sag.
    fn settle(
        &mut self,
        period: usize,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
    ) -> Result<(), Error> {
        for round in 0..self.job.effort.settling_rounds {
            self.trace(period, scribe, sketch)?;
            if round % 2 == 0 {
                let (layout, base) = (&mut self.layout, self.job.run.day.network.base_mva);
                let mut learn = |sketch: &Sketch, sheet: &Sheet| learn(layout, base, sketch, sheet);
                self.attempts.attempt(period, sketch, &mut learn).ok();
            }
            self.layout.adapt(SETTLING);
        }
        Ok(())
    }

    /// Traces and proves a period. One that keeps clearly less of its outline than those before it
    /// has a probe astray, so it gets a second go with the layout adapted to it.
    fn best_of_two(
        &mut self,
        period: usize,
        figures: &Period,
        scribe: &mut Scribe,
        mut sketch: Sketch,
    ) -> Result<Attempt, Error> {
        let mut go = |walker: &mut Self| {
            walker.trace(period, scribe, &mut sketch)?;
            if let Some(plan) = walker.job.run.on_plan(period, figures, scribe) {
                sketch.include(plan);
            }
            let (layout, base) = (&mut walker.layout, walker.job.run.day.network.base_mva);
            let mut learn = |sketch: &Sketch, sheet: &Sheet| learn(layout, base, sketch, sheet);
            let attempt = walker
                .attempts
                .prove(period, figures, &sketch, &mut learn)?;
            Ok::<_, Error>((attempt.area / sketch.area(), attempt))
        };
        let (mut kept, mut best) = go(self)?;
        let tolerance = self.job.effort.tolerance;
        let is_astray = kept < (self.usually_kept - tolerance / 2.0).min(1.0 - 1.5 * tolerance);
        if is_astray && !best.is_nudged {
            self.layout.adapt(RETRYING);
            if let Ok(second) = go(self)
                && second.1.area > best.area
            {
                (kept, best) = second;
            }
        }
        self.usually_kept += 0.3 * (kept.clamp(0.0, 1.0) - self.usually_kept);
        Ok(best)
    }

    /// Runs every probe, and makes the sketch's rings of where they end.
    fn trace(
        &mut self,
        period: usize,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
    ) -> Result<(), Error> {
        let Job {
            run: Run { day, meter, .. },
            levels,
            ..
        } = self.job;
        let powers = levels
            .iter()
            .map(|&level| scribe.decoder.leeway().powers(Role::Share(level)));
        let powers: Vec<_> = powers.collect();
        sketch.points.clear();
        for (kind, batch, probes) in self.layout.batches() {
            meter.pulse()?;
            // Only the rim sets the coverage.
            let is_fine = kind == Kind::Rim;
            let tasks = probes.iter().map(|probe| Task {
                store_power: &powers[probe.level],
                margin: if is_fine {
                    TOP_MARGIN
                } else {
                    Margin::default()
                },
                one_dispatch: !is_fine,
                rough: !is_fine,
                hasty: true,
                ..Task::new(period, probe.goal)
            });
            let tasks: Vec<Task> = tasks.collect();
            let witnesses = self.across.tracer.trace(batch, &tasks);
            for (lane, (probe, witness)) in probes.iter_mut().zip(witnesses).enumerate() {
                let hint = is_fine.then(|| outer::hint(day, self.across.tracer.prices(lane)));
                let point = match witness.slack > HOPELESS_SLACK {
                    true => Point {
                        hint: hint.flatten(),
                        ..scribe.point(Role::Share(levels[probe.level]), &witness)
                    },
                    false => sketch.centre.clone(),
                };
                probe.point = point.exchange / day.network.base_mva;
                sketch.points.push(point);
            }
        }
        sketch.rings = self.layout.rings();
        Ok(())
    }
}

/// Tells the layout how much the proof's blends sag along the outermost ring.
fn learn(layout: &mut Layout, base: f64, sketch: &Sketch, sheet: &Sheet) {
    let ring = &sketch.rings[sketch.rings.len() - 1];
    let first_slot = sheet.corners.len() - sheet.poles.len() - ring.len();
    let (mut bends, mut squares) = (Complex::ZERO, f64::MIN_POSITIVE);
    for edge in sheet.rim() {
        let ([tail, head, _], side) = (edge.corners, edge.sides[2]);
        let pulled = [tail, head].map(|slot| sheet.corner(slot).pull);
        let places = [tail, head].map(|slot| usize::from(slot) - first_slot);
        let [tail, head] = places.map(|place| &sketch.points[ring[place]]);
        let chord = head.exchange - tail.exchange;
        if tail.witness.nudge != [0.0; 2] || chord == Complex::ZERO {
            continue;
        }
        bends -= side.bend();
        squares += chord.norm_sqr();
        let normal = chord * -Complex::I / length(chord);
        let sag = side.sag(normal, 1.0) / 4.0;
        let depth =
            sag + pulled[0].min(pulled[1]) * dot(normal, tail.exchange - sketch.centre.exchange);
        layout.note_dent(places.map(|place| ring[place]), depth / base);
    }
    if bends != Complex::ZERO {
        layout.loss = bends / squares * base;
    }
}
