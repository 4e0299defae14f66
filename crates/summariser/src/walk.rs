//! A walk along some periods: trace, draft, prove, and carry the lanes forward.

mod contest;
mod lens;
mod probing;
mod recentre;
mod retries;
mod route;
mod threads;

use std::sync::Arc;

use certificate::physics::Prover;
use certificate::{Frame, ProvenPeriod, Triangulation};
use grid::PERIOD;
use jiff::Timestamp;
use tracer::Calibration;

use crate::across::Across;
use crate::allowances::Levels;
use crate::attempt::{Attempt, Attempts, Lessons, Prices, SPARE_USE};
use crate::centres::Centre;
use crate::last_resort::or_refusal;
use crate::layout::{Layout, Outline, Pace};
use crate::model::firmly;
use crate::point::Scribe;
use crate::poles::{self, Key};
use crate::sketch::Sketch;
use crate::strain::Strain;
use crate::{Error, Run};
use contest::Contest;
use probing::learn;
use retries::{LEG_RETRIES, Tries, Usual};
use route::{Leg, STRETCH};
pub use threads::COLD_START;

/// A layout is of no use this many periods later.
pub const LONGEST_STEP: usize = 6;
/// The share of the day's energy that thin periods may need between them, even on plan.
const STANDING_USE: f64 = 0.25;
/// How often a new layout is traced and adapted before its first period counts.
const SETTLING_ROUNDS: usize = 3;
/// Until this many tries, cold lanes are pulled for other reasons than strain.
const SETTLING_TRIES: usize = 2;
/// The day's first period is followed, so it has this share of the tolerance.
const FIRST_TOLERANCE: f64 = 0.4;
/// A plan that is pulled in further no longer lies on its ring.
const DENTING_PULL: f64 = 0.005;
/// While the first period's layout settles.
const SETTLING: Pace = Pace {
    turn: 0.2,
    inertia: 0.08,
};
const RETRYING: Pace = Pace {
    turn: 0.1,
    inertia: 0.15,
};
/// Once in this many periods, since every change costs the tracer iterations.
const STRIDE: usize = 4;
/// A street grid's periods differ more by themselves, so one may lose this many times as much before it is tried again.
const MESHED_EASE: f64 = 2.0;
/// The same where a try is [dear](Attempt::is_dear). Those double a day's time for a percent of its area: see `journal/comparison-prover.md`.
const DEAR_EASE: f64 = 12.0;
/// A dear set that is this narrow for its length gets no further try, since what it keeps is a matter of chance.
const SLENDER: f64 = 0.02;
/// A bus of a loop costs as much as this many more of a tree.
const CORE_EFFORT: usize = 2;
/// Reserves that serve well are calibrated again once in this many periods.
const CALIBRATION_STRIDE: usize = 4;
const WALKING: Pace = Pace {
    turn: 0.06,
    inertia: 0.15,
};

/// Where a period's probes stood, what periods kept at about that time, and round which centre.
pub type Trail = (Outline, Option<Usual>, Centre);

/// How a walk stood after a day's first or last period, with its lanes warm. Those are what the next
/// day mostly has left to prove.
#[derive(Clone)]
pub struct Ending {
    time: Timestamp,
    calibration: Calibration,
    contest: Contest,
    layout: Layout,
    usual: Option<Usual>,
    strain: Strain,
    count: usize,
}

/// What all threads share.
#[derive(Clone)]
pub struct Job<'a> {
    pub run: &'a Run<'a>,
    pub tolerance: f64,
    pub frames: &'a [Frame],
    pub prices: &'a Prices,
    pub levels: Levels,
    /// For each period, where the last run's probes stood at about that time.
    pub outlines: &'a [Option<Trail>],
    pub endings: &'a [Option<Ending>; 2],
}

/// A period that is done, and where its probes stood.
pub struct Walked<P = ProvenPeriod> {
    pub period: usize,
    pub proven: P,
    pub outline: Trail,
    pub ending: Option<Ending>,
    /// The standing use that it needs beyond its own share.
    spare_use: f64,
}

impl Walked<Attempt> {
    /// The rest of its work, which no other period waits for.
    fn bound(self, run: &Run) -> Result<Walked, Error> {
        let proven = self.proven.bound(run)?;
        run.meter.finish(1)?;
        Ok(Walked {
            period: self.period,
            proven,
            outline: self.outline,
            ending: self.ending,
            spare_use: self.spare_use,
        })
    }
}

impl Job<'_> {
    /// The levels that a layout is for, unless it suits another day's.
    fn levels(&self, layout: &Layout) -> Option<&Vec<f32>> {
        self.levels.iter().find(|it| it.len() == layout.levels())
    }

    /// In street grids, blends may fall as far as they rise, and the reserves' estimate is too low.
    fn is_meshed(&self) -> bool {
        self.run.checker.model().is_mostly_street_grids()
    }

    /// Proves some periods, which are in order.
    ///
    /// No period knows what the others draw of the spare use, so each takes what it needs. If that is too
    /// much in all, those that need most are proved again with none. The first is spared, since it is followed.
    pub fn walk(&self, periods: &[usize], threads: usize) -> Result<Vec<Walked>, Error> {
        self.run.model.open(periods.iter().copied());
        let mut left = SPARE_USE * periods.len() as f64 / self.run.day.periods as f64;
        if let Some(suspect) = self
            .run
            .suspect
            .filter(|it| periods.len() > 1 && periods.contains(it))
        {
            self.share(&[suspect], left, 1)?;
        }
        let mut walked = self.share(periods, left, threads).map_err(|failure| {
            // A long walk starts in the middle, but a fault in every period is best told of the first.
            let first = (periods.len() > STRETCH).then(|| self.share(&periods[..1], left, 1));
            first.and_then(Result::err).unwrap_or(failure)
        })?;
        let cost = |it: &Walked| if it.period == 0 { 0.0 } else { it.spare_use };
        walked.sort_by(|a, b| cost(a).total_cmp(&cost(b)));
        let (mut denied, mut outlines) = (Vec::new(), self.outlines.to_vec());
        walked.retain(|it| {
            let is_granted = cost(it) <= left.max(0.0);
            if is_granted {
                left -= it.spare_use;
            } else {
                denied.push(it.period);
                outlines[it.period] = Some(it.outline.clone());
            }
            is_granted
        });
        if !denied.is_empty() {
            denied.sort_unstable();
            let again = Job {
                outlines: &outlines,
                ..self.clone()
            };
            walked.extend(again.share(&denied, 0.0, threads)?);
        }
        Ok(walked)
    }
}

/// All that one period of a walk leaves to the next.
#[derive(Clone)]
struct Stance {
    layout: Layout,
    contest: Contest,
    lens: Option<Box<lens::Lens>>,
    lessons: Lessons,
    calibration: Calibration,
    usual: Option<Usual>,
    centre: Centre,
    /// For how many more periods no other centre is tried, and the pull at which none did better.
    rest: (usize, f64),
    /// The further tries that its leg has left.
    retries: usize,
    strain: Strain,
    /// How far the last proof pulled the boundary in.
    pull: f64,
    /// The last period, and how many came before it.
    last: Option<usize>,
    count: usize,
}

impl Stance {
    fn new(job: &Job) -> Self {
        let strains = job.endings.iter().flatten().map(|it| it.strain);
        Self {
            layout: Layout::new(job.levels[0].len(), job.tolerance),
            contest: Contest::default(),
            lens: None,
            lessons: Lessons::default(),
            calibration: (job.endings.iter().flatten().next())
                .map(|it| it.calibration.clone())
                .unwrap_or_default(),
            usual: None,
            centre: match job.is_meshed() {
                true => Centre::Even,
                false => Centre::Low,
            },
            rest: (0, 0.0),
            retries: 2 * LEG_RETRIES,
            strain: strains.fold(Strain::Ordinary, Strain::max),
            pull: 1.0,
            last: None,
            count: 0,
        }
    }
}

/// Takes the legs that part from a walker's.
type Fork<'a> = &'a dyn Fn(Vec<Leg>);

/// Working space, which goes from leg to leg and has no effect on any.
type Tools<'a> = (Across<'a>, Prover<'a>);

struct Walker<'a> {
    job: &'a Job<'a>,
    across: Across<'a>,
    attempts: Attempts<'a>,
    leg: Leg,
    /// Whether its lanes are cold, or were left far away.
    is_first: bool,
    /// How many periods away its lanes were left.
    gap: usize,
}

impl<'a> Walker<'a> {
    fn new(job: &'a Job<'a>, leg: Leg, tools: Option<Tools<'a>>) -> Self {
        let mut attempts = Attempts::new(job.run, job.frames, job.prices, STANDING_USE);
        let (across, prover) = tools.unzip();
        if let Some(prover) = prover {
            attempts.drafts.prover = prover;
        }
        Self {
            job,
            across: across.unwrap_or_else(|| Across::new(&job.run.model, &job.run.meter)),
            attempts,
            leg,
            is_first: true,
            gap: 0,
        }
    }

    fn into_tools(self) -> Tools<'a> {
        (self.across, self.attempts.drafts.prover)
    }

    fn is_weak(&self) -> bool {
        self.leg.stance.strain == Strain::Weak
    }

    fn finds_weakness(&self, attempt: &Attempt) -> bool {
        !self.is_weak() && Strain::shown_by(attempt.triangulation()) == Strain::Weak
    }

    /// Proves the leg's next period. If that shows the network to be weak, it starts the period again.
    fn step(&mut self, spare_use: f64, fork: Fork) -> Result<Walked<Attempt>, Error> {
        let (run, period) = (self.job.run, self.leg.steps[self.leg.next].0);
        (*self.attempts.spare_use(), self.attempts.drafts.strain) =
            (spare_use, self.leg.stance.strain);
        self.attempts.drafts.lessons = self.leg.stance.lessons;
        self.across.tracer.calibrate(&self.leg.stance.calibration);
        let key = self.key()?;
        // Across a gap in the open periods, the last run's layout is the better start.
        let furthest = if self.leg.next > 0 {
            run.day.periods
        } else {
            LONGEST_STEP
        };
        self.gap = (self.leg.stance.last).map_or(usize::MAX, |last| period.abs_diff(last));
        self.is_first = self.gap > furthest;
        if self.is_first {
            self.resume(period);
        }
        let attempt = match self.prove(period, &key, fork) {
            Err(refusal) if refusal != Error::Cancelled => {
                or_refusal(self.prove_plainly(period, &key), refusal)
            }
            outcome => outcome,
        }?;
        self.leg.stance.lessons = self.attempts.drafts.lessons;
        let (finds_weakness, stance) = (self.finds_weakness(&attempt), &mut self.leg.stance);
        if finds_weakness {
            (stance.strain, stance.last) = (Strain::Weak, Some(period));
            return self.step(spare_use, fork);
        }
        if stance.count.is_multiple_of(STRIDE) {
            // A long leg passes no post, where that would be done.
            if stance.count > 0 && stance.count.is_multiple_of(STRETCH) {
                stance.layout.forget_flats();
            }
            stance.layout.adapt(WALKING);
        }
        (stance.last, stance.count) = (Some(period), stance.count + 1);
        stance.rest.0 = stance.rest.0.saturating_sub(1);
        let ending = (period == 0 || period + 1 == run.day.periods).then(|| Ending {
            time: run.day.time(period),
            calibration: stance.calibration.clone(),
            contest: stance.contest.verdict(),
            layout: stance.layout.clone(),
            usual: stance.usual,
            strain: stance.strain,
            count: stance.count,
        });
        Ok(Walked {
            period,
            spare_use: attempt.spare_use,
            proven: attempt,
            outline: (stance.layout.outline(), stance.usual, stance.centre),
            ending,
        })
    }

    /// The key to the next period's poles. Those of a short stretch are traced at once.
    /// More would have to share lanes, and poles from warm lanes are worth less.
    fn key(&mut self) -> Result<Arc<Key>, Error> {
        let (Job { run, frames, .. }, leg) = (self.job, &mut self.leg);
        if leg.steps[leg.next].1.is_none() {
            let mut steps = Vec::from_iter(leg.steps.range_mut(leg.stretch(STRETCH)));
            steps.sort_by_key(|step| step.0);
            let is_weak = leg.stance.strain == Strain::Weak;
            let periods = Vec::from_iter(steps.iter().map(|step| step.0));
            let keys = poles::trace(run, frames, &periods, is_weak, &mut self.across)?;
            for (step, key) in steps.into_iter().zip(keys) {
                step.1 = Some(key);
            }
        }
        Ok(leg.steps[leg.next].1.take().unwrap_or_default())
    }

    /// The legs that leap from here. Only a walk's first has any.
    fn leap(&mut self) -> Vec<Leg> {
        if std::mem::take(&mut self.leg.is_whole) {
            let network = &self.job.run.day.network;
            let buses = network.buses.len() + CORE_EFFORT * network.core;
            self.leg.pace(self.across.tracer.steps() * buses);
        }
        self.leg.leap()
    }

    /// Goes on from where an earlier run ended, if that was at about this time.
    fn resume(&mut self, period: usize) {
        if let Some((.., centre)) = &self.job.outlines[period] {
            self.leg.stance.centre = *centre;
        }
        let time = self.job.run.day.time(period);
        let gap = |it: &Ending| {
            (time.duration_since(it.time).abs().as_secs() / PERIOD.as_secs()) as usize
        };
        let is_near =
            |it: &&Ending| gap(it) <= LONGEST_STEP && self.job.levels(&it.layout).is_some();
        if let Some(ending) = self.job.endings.iter().flatten().rfind(is_near) {
            (self.gap, self.leg.stance.count) = (gap(ending), ending.count);
            self.leg.stance.contest = ending.contest.clone();
            (self.leg.stance.layout, self.leg.stance.usual, self.is_first) =
                (ending.layout.clone(), ending.usual, false);
        }
    }

    /// A period that keeps too little of its outline has a probe astray, so it gets more goes with
    /// the layout adapted to it. Each leaves more margin where the last proof pulled the boundary in.
    /// Where losses can be made large, cold lanes also need several such goes to agree on which
    /// feeders import and which export.
    fn prove(&mut self, period: usize, key: &Key, fork: Fork) -> Result<Attempt, Error> {
        let (run, tolerance, is_first) = (self.job.run, self.job.tolerance, self.is_first);
        let scribe = &mut run.scribe(period, &self.job.frames[period]);
        let centre = run.centre(scribe, self.leg.stance.centre);
        let idle = || centre.as_idle_pole();
        let poles = key.poles(run, period, scribe.stage.leeway());
        let pole = |pole: poles::Pole| pole.map_or_else(idle, |(role, it)| scribe.point(role, &it));
        let sketch = &mut Sketch {
            poles: poles.into_iter().map(pole).collect(),
            centre,
            points: Vec::new(),
            rings: Vec::new(),
        };
        self.leg.stance.layout.poles = sketch.poles.len();
        // Without curves, this moves a set's area by up to 0.7% either way: see `journal/lenses.md`.
        if scribe.stage.figures().has_ramps() {
            self.leg.stance.layout.deepest_dent = 1.0;
        }
        self.leg.stance.layout.tolerance =
            tolerance * if period == 0 { FIRST_TOLERANCE } else { 1.0 };
        if is_first {
            self.settle(period, scribe, sketch)?;
        }
        // Across a gap, the region has another shape. The day's first period is followed, so a walk that ends there takes the same care.
        if !is_first && (self.gap > 1 || period == 0 && self.leg.stance.last.is_some()) {
            self.trace(scribe, sketch)?;
            let stance = &mut self.leg.stance;
            stance.layout.forget_flats();
            stance.layout.adapt(SETTLING);
            stance.count = 0;
            (stance.rest.0, stance.usual) = (0, stance.usual.map(Usual::after_leap));
        }
        let (kept, mut best) = self.go(scribe, sketch)?;
        if self.finds_weakness(&best) {
            return Ok(best);
        }
        // New lanes must first agree on their local optima, or every stretch would inherit the poor ones.
        let is_settled = self.leg.stance.usual.is_some();
        let tolerance = tolerance
            * if self.job.is_meshed() {
                MESHED_EASE
            } else if best.is_dear && !is_first {
                DEAR_EASE
            } else {
                1.0
            };
        let mut tries = Tries::new(kept, self.leg.stance.usual, tolerance, is_first);
        (self.leg.stance.last, self.leg.stance.usual) = (Some(period), Some(tries.usual()));
        if is_settled {
            fork(self.leap());
        }
        while tries.is_another_due()
            && !best.is_nudged
            && !(best.is_dear && best.width < SLENDER * best.length)
            && self.leg.stance.lens.is_none()
            && self.leg.stance.retries > 0
        {
            self.leg.stance.retries -= 1;
            self.is_first &= tries.count() < SETTLING_TRIES;
            self.leg.stance.layout.adapt(RETRYING);
            match self.go(scribe, sketch) {
                Ok((kept, next)) => {
                    tries.note(kept, next.merit() / best.merit() - 1.0);
                    best = std::cmp::max_by(next, best, |a, b| a.merit().total_cmp(&b.merit()));
                }
                Err(Error::Cancelled) => return Err(Error::Cancelled),
                Err(_) => tries.note(0.0, 0.0),
            }
        }
        self.leg.stance.usual = Some(tries.usual());
        if !self.finds_weakness(&best) {
            fork(self.leap());
        }
        Ok(best)
    }

    /// For a period in which the probes' sketch has failed. A small set there leaves the others theirs.
    fn prove_plainly(&mut self, period: usize, key: &Key) -> Result<Attempt, Error> {
        let Job { run, frames, .. } = self.job;
        let scribe = &mut run.scribe(period, &frames[period]);
        let mut sketch = run.plain_sketch(scribe, frames)?;
        let poles = key.poles(run, period, scribe.stage.leeway()).len();
        sketch.poles = vec![sketch.centre.as_idle_pole(); poles];
        self.attempts.prove(scribe, &sketch, &mut |_, _| ())
    }

    /// Fits the layout to a period, starting from the last run's if there is one. A new one
    /// needs a proof to tell it how much blends sag.
    fn settle(
        &mut self,
        period: usize,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
    ) -> Result<(), Error> {
        let outline = self.job.outlines[period].as_ref();
        let is_resumed =
            outline.is_some_and(|(outline, ..)| self.leg.stance.layout.resume(outline));
        self.leg.stance.usual = outline.filter(|_| is_resumed).and_then(|it| it.1);
        for round in 0..if is_resumed { 1 } else { SETTLING_ROUNDS } {
            self.trace(scribe, sketch)?;
            if !is_resumed && round == 0 {
                let (layout, base) = (
                    &mut self.leg.stance.layout,
                    self.job.run.day.network.base_mva,
                );
                let mut learn = |sketch: &Sketch, triangulation: &Triangulation| {
                    learn(layout, base, self.is_first, sketch, triangulation)
                };
                self.attempts
                    .drafts
                    .attempt(scribe, sketch, &mut learn)
                    .ok();
                self.calibrate(period);
                if self.job.is_meshed() {
                    self.leg.stance.layout.forget_pulls();
                }
            }
            self.leg.stance.layout.adapt(SETTLING);
        }
        Ok(())
    }

    /// Has later traces leave the room for forecast error that the last proof needed.
    fn calibrate(&mut self, period: usize) {
        let (run, stance) = (self.job.run, &mut self.leg.stance);
        if let Some(room) = self.attempts.drafts.prover.room() {
            let periods = [firmly(&run.checker, period), period];
            stance.calibration =
                run.model
                    .search
                    .calibrate(&stance.calibration, periods, |limit| room.at(limit));
            self.across.tracer.calibrate(&stance.calibration);
        }
    }

    /// Traces and proves a period once. Also returns its merit, as a share of its outline.
    fn go(&mut self, scribe: &mut Scribe, sketch: &mut Sketch) -> Result<(f64, Attempt), Error> {
        self.trace(scribe, sketch)?;
        if (self.leg.stance.layout).misses_corner(&sketch.rings[sketch.rings.len() - 1]) {
            self.leg.stance.layout.adapt(RETRYING);
            self.trace(scribe, sketch)?;
        }
        let is_lens = self.as_lens(scribe, sketch)?;
        // One that the proof pulls in would dent the ring, which only the whole plan is worth.
        let has_room = !self.is_weak() && self.leg.stance.layout.plan_pull < DENTING_PULL;
        if !is_lens
            && (has_room || self.job.run.keeps_plan(scribe))
            && let Some(plan) = self.job.run.on_plan(scribe)
        {
            sketch.include(plan);
        }
        let (layout, base) = (
            &mut self.leg.stance.layout,
            self.job.run.day.network.base_mva,
        );
        let mut learn = |sketch: &Sketch, triangulation: &Triangulation| {
            if !is_lens {
                learn(layout, base, self.is_first, sketch, triangulation)
            }
        };
        let attempt = self.attempts.prove(scribe, sketch, &mut learn)?;
        if self.leg.stance.count.is_multiple_of(CALIBRATION_STRIDE) || attempt.is_pulled() {
            self.calibrate(scribe.stage.period());
        }
        let attempt = self.recentre(scribe, sketch, attempt);
        // Weakness calls for other poles, so that waits for the period to start again.
        let shown = Strain::shown_by(attempt.triangulation()).min(Strain::Strained);
        self.leg.stance.strain = self.leg.stance.strain.max(shown);
        self.leg.stance.pull = attempt.boundary_pull(sketch);
        Ok((attempt.merit() / sketch.area(), attempt))
    }
}
