//! One thread's walk along its periods: trace, draft, prove, and carry the lanes forward.

mod contest;
mod probing;
mod recentre;
mod retries;
mod threads;

use std::collections::VecDeque;

use certificate::{Frame, ProvenPeriod, Role, Triangulation};
use grid::{Complex, PERIOD};
use jiff::Timestamp;

use crate::across::Across;
use crate::attempt::{Attempt, Attempts};
use crate::centres::Centre;
use crate::layout::{Layout, Outline, Pace};
use crate::point::{Point, Scribe};
use crate::poles::{self, Pole};
use crate::sketch::Sketch;
use crate::{Error, Run};
use contest::Contest;
use probing::learn;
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

/// Where a period's probes stood, what periods kept at about that time, and round which centre.
pub type Trail = (Outline, Option<Usual>, Centre);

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
    contest: Contest,
    usual: Option<Usual>,
    centre: Centre,
    /// The first period in which other centres may be tried.
    recentre_from: usize,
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
            contest: Contest::default(),
            usual: None,
            centre: Centre::Low,
            recentre_from: 0,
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
            self.resume(period);
        }
        let attempt = self.prove(period, poles)?;
        if !self.is_weak() && poles::show_weakness(attempt.triangulation()) {
            self.attempts.drafts.is_weak = true;
            return Ok(());
        }
        let proven = self.attempts.accept(attempt)?;
        if self.walked.len().is_multiple_of(STRIDE) {
            self.layout.adapt(WALKING);
        }
        let outline = (self.layout.outline(), self.usual, self.centre);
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
    fn resume(&mut self, period: usize) {
        if let Some((.., centre)) = &self.job.outlines[period] {
            self.centre = *centre;
        }
        let time = self.job.run.day.time(period);
        let is_near = |it: &&Ending| {
            time.duration_since(it.time).abs() <= PERIOD * LONGEST_STEP as i32
                && it.layout.levels() == self.layout.levels()
        };
        if let Some(ending) = self.job.endings.iter().flatten().rfind(is_near) {
            (self.layout, self.usual, self.is_first) = (ending.layout.clone(), ending.usual, false);
        }
    }

    /// A period that keeps too little of its outline has a probe astray, so it gets more goes with
    /// the layout adapted to it. Each leaves more margin where the last proof pulled the boundary in.
    /// Where losses can be made large, cold lanes also need several such goes to agree on which
    /// feeders import and which export.
    fn prove(&mut self, period: usize, poles: Vec<Pole>) -> Result<Attempt, Error> {
        let (run, tolerance, is_first) = (self.job.run, self.job.tolerance, self.is_first);
        let scribe = &mut run.scribe(period, &self.job.frames[period]);
        let centre = run.centre(scribe, self.centre);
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
        let is_resumed = outline.is_some_and(|(outline, ..)| self.layout.resume(outline));
        self.usual = outline.filter(|_| is_resumed).and_then(|it| it.1);
        self.layout.follow(load);
        for round in 0..if is_resumed { 1 } else { SETTLING_ROUNDS } {
            self.trace(scribe, sketch)?;
            if !is_resumed && round % 2 == 0 {
                let (layout, base) = (&mut self.layout, self.job.run.day.network.base_mva);
                let mut learn = |sketch: &Sketch, triangulation: &Triangulation| {
                    learn(layout, base, self.is_first, sketch, triangulation)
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
        let mut learn = |sketch: &Sketch, triangulation: &Triangulation| {
            learn(layout, base, self.is_first, sketch, triangulation)
        };
        let attempt = self.attempts.prove(scribe, sketch, &mut learn)?;
        let attempt = self.recentre(scribe, sketch, attempt);
        Ok((attempt.merit() / sketch.area(), attempt))
    }
}
