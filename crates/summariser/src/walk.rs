//! One thread's walk along its periods: trace, draft, prove, and carry the lanes forward.

use certificate::physics::Prover;
use certificate::{
    Checker, FREE_NUDGE_MVA, Frame, ProvenPeriod, ProvenSheet, Rejected, Role, Sheet, least_use,
};
use grid::{Complex, Day, Period};
use tracer::{LANES, Status, Task};

use crate::across::{Across, Traced};
use crate::layout::{Layout, Pace};
use crate::progress::Meter;
use crate::sketch::{Point, Sketch};
use crate::{Effort, Error, facets, outer, poles};

/// While the first period's layout settles.
const SETTLING: Pace = Pace {
    turn: 0.2,
    moves: 6,
};
/// From one period to the next, where every change costs the tracer iterations.
const WALKING: Pace = Pace {
    turn: 0.04,
    moves: 2,
};
/// The share of the day's energy that periods with thin sets may need between them.
const STANDING_USE: f64 = 0.25;
/// Each retry keeps this share of the witnesses' distance from the centre.
const SHRINK: f32 = 0.7;
const MOST_SHRINKS: usize = 12;

/// What all threads share.
pub struct Job<'a> {
    pub day: &'a Day,
    pub effort: Effort,
    pub checker: &'a Checker<'a>,
    pub model: &'a tracer::Model,
    pub meter: &'a Meter<'a>,
    pub frames: &'a [Frame],
    pub levels: Vec<f32>,
    pub has_poles: bool,
    pub steps: Vec<f32>,
}

struct Walker<'a> {
    job: &'a Job<'a>,
    across: Across<'a>,
    prover: Prover<'a>,
    layout: Layout,
}

impl Job<'_> {
    /// Proves some periods, each given with its centre.
    pub fn walk(&self, periods: Vec<(usize, Traced)>) -> Result<Vec<(usize, ProvenPeriod)>, Error> {
        let mut walker = Walker {
            job: self,
            across: Across::new(self.model, self.meter),
            prover: Prover::new(self.checker.model()),
            layout: Layout::new(
                self.levels.len(),
                self.effort.tolerance,
                self.effort.most_batches,
            ),
        };
        let indices: Vec<usize> = periods.iter().map(|(period, _)| *period).collect();
        let poled = if self.has_poles { &indices[..] } else { &[] };
        let mut poles = poles::trace(self.day, self.frames, poled, &mut walker.across)?.into_iter();
        let mut proven = Vec::new();
        for (period, centre) in periods {
            let figures = self.day.period(period);
            if proven.is_empty() {
                walker.settle(period, &figures)?;
            }
            let centre = Point::new(self.day, Role::Share(0.0), centre.witness);
            let idle = || Point {
                role: Role::Pole(0.0),
                ..centre.clone()
            };
            let poles = poles
                .next()
                .into_iter()
                .flatten()
                .map(|pole| pole.unwrap_or_else(idle))
                .collect();
            let mut points = vec![centre];
            points.extend(self.on_plan(period, &figures));
            points.extend(walker.trace(period, &figures)?);
            proven.push((
                period,
                walker.prove(period, &figures, Sketch { points, poles })?,
            ));
            walker.layout.adapt(WALKING);
            self.meter.finish(1)?;
        }
        Ok(proven)
    }

    /// The plan as a point, where it uses no energy and the network carries it.
    fn on_plan(&self, period: usize, figures: &Period) -> Option<Point> {
        let planned = self.checker.planned(period);
        let mut stores = self.day.stores.iter().zip(&self.frames[period].anchor);
        (planned.is_feasible && stores.all(|(store, anchor)| store.plan[period] == *anchor)).then(
            || Point {
                role: Role::Share(0.0),
                ends: vec![
                    figures
                        .plan
                        .iter()
                        .map(|output| [output.re as f32, output.im as f32])
                        .collect(),
                ],
                exchange: planned.exchange,
                nudge: Complex::ZERO,
                hint: None,
            },
        )
    }
}

impl Walker<'_> {
    /// Refines the layout on the first period until it needs no more probes.
    fn settle(&mut self, period: usize, figures: &Period) -> Result<(), Error> {
        for _ in 0..=self.job.effort.most_batches {
            let before = self.layout.probes();
            self.trace(period, figures)?;
            self.layout.adapt(SETTLING);
            if self.layout.probes() <= before {
                break;
            }
        }
        Ok(())
    }

    /// Runs every probe. Returns the points that keep the limits, ring by ring.
    fn trace(&mut self, period: usize, figures: &Period) -> Result<Vec<Point>, Error> {
        let Job {
            day,
            levels,
            frames,
            ..
        } = self.job;
        let powers: Vec<_> = levels
            .iter()
            .map(|&level| frames[period].powers(day, figures, Role::Share(level)))
            .collect();
        let probes = self.layout.rings.iter_mut().enumerate();
        let probes =
            probes.flat_map(|(level, ring)| ring.iter_mut().map(move |probe| (level, probe)));
        let mut probes: Vec<_> = probes.enumerate().collect();
        probes.sort_by_key(|(_, (_, probe))| probe.lane);
        let mut points = Vec::new();
        for (batch, probes) in self.layout.batches.iter_mut().zip(probes.chunks_mut(LANES)) {
            self.job.meter.pulse()?;
            let task = |(_, (level, probe)): &(usize, (usize, &mut crate::layout::Probe))| Task {
                store_power: &powers[*level],
                ..Task::new(period, probe.goal)
            };
            let tasks: Vec<Task> = probes.iter().map(task).collect();
            let witnesses = self.across.tracer.trace(batch, &tasks);
            for (lane, ((order, (level, probe)), witness)) in
                probes.iter_mut().zip(witnesses).enumerate()
            {
                probe.point = Complex::new(witness.exchange[0], witness.exchange[1]);
                if witness.status != Status::Infeasible || witness.slack > -0.01 {
                    let is_hinted = self.job.effort.has_hints && *level == levels.len() - 1;
                    let hint = is_hinted
                        .then(|| outer::hint(&self.across.tracer, lane, &tasks[lane], &witness));
                    let point = Point::new(day, Role::Share(levels[*level]), witness);
                    points.push((
                        *order,
                        Point {
                            hint: hint.flatten(),
                            ..point
                        },
                    ));
                }
            }
        }
        points.sort_by_key(|(order, _)| *order);
        Ok(points.into_iter().map(|(_, point)| point).collect())
    }

    /// Proves a sketch. One that can't be proved is shrunk, and one with no inside is nudged.
    fn prove(
        &mut self,
        period: usize,
        figures: &Period,
        traced: Sketch,
    ) -> Result<ProvenPeriod, Error> {
        let (mut sketch, mut nudge, mut shrinks) = (traced, 0.0, 0);
        let mut unnudged = None;
        loop {
            self.job.meter.pulse()?;
            let setback = match self.attempt(period, figures, &sketch) {
                Ok(proven) => return Ok(proven),
                Err(setback) => setback,
            };
            let most_nudge = 0.999 * self.job.checker.most_nudge_mva();
            match setback {
                Setback::Thin(least_nudge)
                    if nudge == 0.0 || (shrinks == MOST_SHRINKS && nudge < most_nudge) =>
                {
                    nudge = least_nudge
                        .max(2.0 * nudge)
                        .max(0.999 * FREE_NUDGE_MVA)
                        .min(most_nudge);
                    sketch = unnudged.get_or_insert(sketch).nudged(nudge);
                    shrinks = 0;
                }
                Setback::Thin(_) if shrinks == MOST_SHRINKS => {
                    return Err(Error::TooRigid { period });
                }
                Setback::Rejected(cause) if shrinks == MOST_SHRINKS => return Err(cause.into()),
                _ => {
                    sketch.draw_in(SHRINK);
                    shrinks += 1;
                }
            }
        }
    }

    fn attempt(
        &mut self,
        period: usize,
        figures: &Period,
        sketch: &Sketch,
    ) -> Result<ProvenPeriod, Setback> {
        let Job {
            day,
            checker,
            frames,
            steps,
            ..
        } = self.job;
        let loss = self.layout.loss / day.network.base_mva;
        let draft = sketch
            .draft(day, figures, &frames[period], steps, loss)
            .ok_or(Setback::Thin(0.0))?;
        let proven: ProvenSheet = checker
            .prove(&mut self.prover, period, draft)
            .map_err(Setback::Rejected)?;
        let sheet = proven.sheet();
        self.layout.loss = loss_of(sheet) * day.network.base_mva;
        let [low, high] = sheet.corners[0].exchange;
        let thin = || Setback::Thin(1.25 * ((high - low).norm() / 2.0 + sheet.corners[0].error));
        let most_use = STANDING_USE / day.periods as f64;
        let facets = facets::choose(sheet)
            .filter(|facets| least_use(facets).is_some_and(|least| least <= most_use));
        let (facets, thin) = (facets.ok_or_else(thin)?, thin());
        checker.bound(proven, facets).map_err(|_| thin)
    }
}

/// Why an attempt failed.
enum Setback {
    /// The set has no inside. A nudge of this many MVA would cover the centre's swing across the band.
    Thin(f64),
    Rejected(Rejected),
}

/// How much the rim's blends sag for their length, per MVA.
fn loss_of(sheet: &Sheet) -> Complex {
    let (mut bends, mut squares) = (Complex::ZERO, 0.0);
    for [tail, head] in sheet.rim().unwrap_or_default() {
        let [from, to] = [tail, head].map(|corner| sheet.corners[usize::from(corner)].exchange[0]);
        bends -= sheet.edge(tail, head).bend();
        squares += (to - from).norm_sqr();
    }
    if squares > 0.0 {
        bends / squares
    } else {
        Complex::ZERO
    }
}
