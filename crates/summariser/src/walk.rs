//! One thread's walk along its periods: trace, draft, prove, and carry the lanes forward.

mod retries;
mod threads;

use std::collections::VecDeque;

use certificate::polygon::{dot, length};
use certificate::{Frame, ProvenPeriod, Role, Sheet};
use grid::{Complex, PERIOD};
use jiff::Timestamp;
use tracer::{Margin, Task};

use crate::across::{Across, HOPELESS_SLACK};
use crate::attempt::{Attempt, Attempts};
use crate::layout::{Layout, Outline, Pace, Probe};
use crate::point::{Point, Scribe};
use crate::poles::{self, Pole};
use crate::sketch::Sketch;
use crate::{Error, Run, outer};
use retries::{Tries, Usual};
pub use threads::COLD_START;

/// A layout is of no use this many periods later.
pub const LONGEST_STEP: usize = 6;
/// The share of the day's energy that thin periods may need between them, even on plan.
const STANDING_USE: f64 = 0.25;
/// How often a new layout is traced and adapted before its first period counts.
const SETTLING_ROUNDS: usize = 4;
/// Until this many tries, cold lanes are pulled for other reasons than strain.
const SETTLING_TRIES: usize = 2;
/// While the first period's layout settles.
const SETTLING: Pace = Pace {
    turn: 0.2,
    moves: 10,
};
const RETRYING: Pace = Pace {
    turn: 0.1,
    moves: 4,
};
/// Once in this many periods, since every change costs the tracer iterations.
const STRIDE: usize = 2;
const WALKING: Pace = Pace {
    turn: 0.06,
    moves: 4,
};
/// The outermost ring keeps hardly any margin, since the proof pulls each witness only as it must.
const TOP_MARGIN: Margin = Margin {
    voltage: 5e-5,
    current: 5e-4,
};
/// What an inner ring's voltages keep on a weak network, where they would be pulled too.
const WEAK_MARGIN: f64 = 0.004;
/// What a probe adds to its margin for each unit of strain: about what the centre has. Room
/// at the limits that bind costs less than a pull, which moves every device.
const STRAIN_MARGIN: Margin = Margin {
    voltage: 0.02,
    current: 0.25,
};

/// Where a period's probes stood, and what periods kept at about that time.
pub type Trail = (Outline, Option<Usual>);

/// How a walk stood after a day's first or last period, with its lanes warm. Those are what the next
/// day mostly has left to prove.
#[derive(Clone)]
pub struct Ending {
    time: Timestamp,
    layout: Layout,
    usual: Option<Usual>,
    is_weak: bool,
}

/// What all threads share.
pub struct Job<'a> {
    pub run: &'a Run<'a>,
    pub tolerance: f64,
    pub frames: &'a [Frame],
    pub levels: Vec<f32>,
    /// For each period, where the last run's probes stood at about that time.
    pub outlines: &'a [Option<Trail>],
    pub endings: &'a [Option<Ending>; 2],
}

/// A period that is done, and where its probes stood.
pub struct Walked {
    pub period: usize,
    pub proven: ProvenPeriod,
    pub outline: Trail,
    pub ending: Option<Ending>,
}

struct Walker<'a> {
    job: &'a Job<'a>,
    across: Across<'a>,
    attempts: Attempts<'a>,
    layout: Layout,
    usual: Option<Usual>,
    /// Whether it is at the first of a run of periods.
    is_first: bool,
    walked: Vec<Walked>,
}

/// The periods that a thread has yet to prove, each with its poles once those are traced.
type Steps = VecDeque<(usize, Option<Vec<Pole>>)>;

impl<'a> Walker<'a> {
    fn new(job: &'a Job<'a>, periods: usize) -> Self {
        let mut attempts = Attempts::new(job.run, job.frames, STANDING_USE, periods);
        attempts.drafts.is_weak = job.endings.iter().flatten().any(|it| it.is_weak);
        Self {
            job,
            across: Across::new(&job.run.model, &job.run.meter),
            attempts,
            layout: Layout::new(job.levels.len(), job.tolerance),
            usual: None,
            is_first: true,
            walked: Vec::new(),
        }
    }

    fn is_weak(&self) -> bool {
        self.attempts.drafts.is_weak
    }

    /// Proves the first of `steps` and takes it off, unless it finds the network weak and must start it again.
    fn step(&mut self, steps: &mut Steps) -> Result<(), Error> {
        let Job { run, frames, .. } = self.job;
        if steps[0].1.is_none() {
            let periods: Vec<usize> = steps.iter().map(|step| step.0).collect();
            let poles = poles::trace(run, frames, &periods, self.is_weak(), &mut self.across)?;
            *steps = periods
                .into_iter()
                .zip(poles.into_iter().map(Some))
                .collect();
        }
        let (period, poles) = (steps[0].0, steps[0].1.take().unwrap_or_default());
        self.is_first = (self.walked.last()).is_none_or(|last| period > last.period + LONGEST_STEP);
        if self.is_first {
            self.resume(run.day.time(period));
        }
        let attempt = self.prove(period, poles)?;
        if !self.is_weak() && poles::show_weakness(attempt.sheet()) {
            self.attempts.drafts.is_weak = true;
            return Ok(());
        }
        let proven = self.attempts.accept(attempt)?;
        if self.walked.len().is_multiple_of(STRIDE) {
            self.layout.adapt(WALKING);
        }
        let outline = (self.layout.outline(), self.usual);
        let ending = (period == 0 || period + 1 == run.day.periods).then(|| Ending {
            time: run.day.time(period),
            layout: self.layout.clone(),
            usual: self.usual,
            is_weak: self.is_weak(),
        });
        self.walked.push(Walked {
            period,
            proven,
            outline,
            ending,
        });
        steps.pop_front();
        run.meter.finish(1)
    }

    /// Goes on from where an earlier run ended, if that was at about this time.
    fn resume(&mut self, time: Timestamp) {
        let is_near = |it: &&Ending| {
            time.duration_since(it.time).abs() <= PERIOD * LONGEST_STEP as i32
                && it.layout.levels() == self.layout.levels()
        };
        if let Some(ending) = self.job.endings.iter().flatten().rfind(is_near) {
            (self.layout, self.usual, self.is_first) = (ending.layout.clone(), ending.usual, false);
        }
    }

    /// A period that keeps too little of its outline has a probe astray, so it gets more goes with
    /// the layout adapted to it. Each leaves more margin where the last proof pulled the rim in.
    /// Where losses can be made large, cold lanes also need several such goes to agree on which
    /// feeders import and which export.
    fn prove(&mut self, period: usize, poles: Vec<Pole>) -> Result<Attempt, Error> {
        let (run, tolerance, is_first) = (self.job.run, self.job.tolerance, self.is_first);
        let scribe = &mut run.scribe(period, &self.job.frames[period]);
        let centre = run.centre(scribe);
        let load = -scribe.stage.figures().fixed.iter().sum::<Complex>();
        let idle = || {
            Point::new(
                Role::Pole(Default::default()),
                centre.witness.ends.clone(),
                centre.exchange,
            )
        };
        let pole = |pole: Pole| pole.map_or_else(idle, |(role, it)| scribe.point(role, &it));
        let sketch = &mut Sketch {
            poles: poles.into_iter().map(pole).collect(),
            centre,
            points: Vec::new(),
            rings: Vec::new(),
        };
        if is_first {
            self.settle(period, load, scribe, sketch)?;
        }
        self.layout.follow(load);
        let (kept, mut best) = self.go(scribe, sketch)?;
        let mut tries = Tries::new(kept, self.usual, tolerance, is_first);
        while tries.is_another_due() && !best.is_nudged {
            self.is_first &= tries.count() < SETTLING_TRIES;
            self.layout.adapt(RETRYING);
            match self.go(scribe, sketch) {
                Ok((kept, next)) => {
                    tries.note(kept, next.merit() / best.merit() - 1.0);
                    best = std::cmp::max_by(next, best, |a, b| a.merit().total_cmp(&b.merit()));
                }
                Err(Error::Cancelled) => return Err(Error::Cancelled),
                Err(_) => tries.note(0.0, 0.0),
            }
        }
        self.usual = Some(tries.usual());
        Ok(best)
    }

    /// Fits the layout to a period, starting from the last run's if there is one. A new one
    /// needs proofs to tell it how much blends sag.
    fn settle(
        &mut self,
        period: usize,
        load: Complex,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
    ) -> Result<(), Error> {
        let outline = self.job.outlines[period].as_ref();
        let is_resumed = outline.is_some_and(|(outline, _)| self.layout.resume(outline));
        self.usual = outline.filter(|_| is_resumed).and_then(|it| it.1);
        self.layout.follow(load);
        for round in 0..if is_resumed { 1 } else { SETTLING_ROUNDS } {
            self.trace(scribe, sketch)?;
            if !is_resumed && round % 2 == 0 {
                let (layout, base) = (&mut self.layout, self.job.run.day.network.base_mva);
                let mut learn = |sketch: &Sketch, sheet: &Sheet| {
                    learn(layout, base, self.is_first, sketch, sheet)
                };
                self.attempts
                    .drafts
                    .attempt(scribe, sketch, &mut learn)
                    .ok();
            }
            self.layout.adapt(SETTLING);
        }
        Ok(())
    }

    /// Traces and proves a period once. Also returns its merit, as a share of its outline.
    fn go(&mut self, scribe: &mut Scribe, sketch: &mut Sketch) -> Result<(f64, Attempt), Error> {
        self.trace(scribe, sketch)?;
        if let Some(plan) = self.job.run.on_plan(scribe) {
            sketch.include(plan);
        }
        let (layout, base) = (&mut self.layout, self.job.run.day.network.base_mva);
        let mut learn =
            |sketch: &Sketch, sheet: &Sheet| learn(layout, base, self.is_first, sketch, sheet);
        let attempt = self.attempts.prove(scribe, sketch, &mut learn)?;
        Ok((attempt.merit() / sketch.area(), attempt))
    }

    /// Runs every probe, and makes the sketch's rings of where they end.
    fn trace(&mut self, scribe: &mut Scribe, sketch: &mut Sketch) -> Result<(), Error> {
        let period = scribe.stage.period();
        let Job {
            run: Run { day, meter, .. },
            levels,
            ..
        } = self.job;
        let powers = levels
            .iter()
            .map(|&level| scribe.stage.leeway().powers(Role::Share(level)));
        let powers: Vec<_> = powers.collect();
        sketch.points.clear();
        let is_weak = self.is_weak();
        let hinted = self.layout.spread(outer::most_hints(day));
        for (batch, probes) in self.layout.batches() {
            meter.pulse()?;
            // Only the rim sets the coverage.
            let is_on_rim = |probe: &Probe| probe.level + 1 == levels.len();
            let tasks = probes.iter().map(|probe| Task {
                store_power: &powers[probe.level],
                margin: margin(probe, is_on_rim(probe), is_weak),
                one_dispatch: !is_on_rim(probe) && !is_weak,
                rough: !is_on_rim(probe),
                hasty: true,
                ..Task::new(period, probe.goal)
            });
            let tasks: Vec<Task> = tasks.collect();
            let witnesses = self.across.tracer.trace(batch, &tasks);
            for (lane, (probe, witness)) in probes.iter_mut().zip(witnesses).enumerate() {
                let is_hinted = hinted.contains(&sketch.points.len());
                let hint = is_hinted.then(|| outer::hint(self.across.tracer.prices(lane)));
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

fn margin(probe: &Probe, is_on_rim: bool, is_weak: bool) -> Margin {
    let usual = match (is_on_rim, is_weak) {
        (true, _) => TOP_MARGIN,
        (false, true) => Margin {
            voltage: WEAK_MARGIN,
            ..Margin::default()
        },
        (false, false) => Margin::default(),
    };
    Margin {
        voltage: usual.voltage + STRAIN_MARGIN.voltage * probe.strain,
        current: usual.current + STRAIN_MARGIN.current * probe.strain,
    }
}

/// Tells the layout how far the proof pulled the rings, and how much its blends sag along the rim.
fn learn(layout: &mut Layout, base: f64, is_first: bool, sketch: &Sketch, sheet: &Sheet) {
    let ring = &sketch.rings[sketch.rings.len() - 1];
    let first_slot = sheet.corners.len() - sheet.poles.len() - ring.len();
    // Lanes that are still settling get pulled for other reasons, and the rim can't spare the margin.
    let strained = if is_first {
        first_slot
    } else {
        sheet.corners.len()
    };
    for (corner, probe) in sheet.corners[1..strained].iter().zip(sketch.order()) {
        layout.note_pull(probe, corner.pull);
    }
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
