//! One thread's walk along its periods: trace, draft, prove, and carry the lanes forward.

use certificate::physics::Prover;
use certificate::polygon::{Polygon, dot};
use certificate::{Checker, Facet, Frame, ProvenPeriod, ProvenSheet, Rejected, Role, Sheet};
use grid::{Complex, Day, Period};
use tracer::{LANES, Margin, Task};

use crate::across::{Across, Traced};
use crate::layout::{Layout, Pace, Probe};
use crate::progress::Meter;
use crate::sketch::{Point, Sketch};
use crate::{Effort, Error, facets, outer, poles, retreat};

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
/// The most of the day's energy that one period may need however it is scheduled.
const MOST_STANDING_USE: f64 = 0.04;
/// What all periods together may need beyond their own shares.
const SPARE_USE: f64 = 0.2;
const STRAINED_PULL: f64 = 0.05;
/// A probe that breaks a limit by more than this is not worth pulling back within it.
const HOPELESS_SLACK: f64 = -0.3;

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
    /// What the last thin period needed.
    last_nudge_mva: f64,
    /// The share of its traced outline that a period has lately kept.
    usually_kept: f64,
    /// The share of the day's energy that its periods may still need beyond their own shares.
    spare_use: f64,
}

/// A period that is ready for the checker to bound.
struct Attempt {
    proven: ProvenSheet,
    facets: Vec<Facet>,
    /// Within its walls, in MVA².
    area: f64,
    /// The standing use that it needs beyond its own share.
    spare_use: f64,
}

/// Why an attempt at a proof failed.
enum Setback {
    /// The set has no inside. Across the band, its centre's exchange swings by this many MVA.
    Thin(f64),
    /// The same, but after the proof had to pull the rings far in. A smaller copy strains it less.
    Strained(f64),
    Rejected(Rejected),
}

impl Job<'_> {
    /// Proves some periods, each given with its centre.
    pub fn walk(&self, periods: Vec<(usize, Traced)>) -> Result<Vec<(usize, ProvenPeriod)>, Error> {
        let mut walker = Walker {
            job: self,
            across: Across::new(self.model, self.meter),
            prover: Prover::new(self.checker.model()),
            last_nudge_mva: 0.0,
            usually_kept: 1.0,
            spare_use: SPARE_USE * periods.len() as f64 / self.day.periods as f64,
            layout: Layout::new(
                self.levels.len(),
                self.effort.tolerance,
                self.effort.most_probes,
            ),
        };
        let indices: Vec<usize> = periods.iter().map(|(period, _)| *period).collect();
        let poled = if self.has_poles { &indices[..] } else { &[] };
        let mut poles = poles::trace(self.day, self.frames, poled, &mut walker.across)?.into_iter();
        let mut proven = Vec::new();
        for (period, centre) in periods {
            let figures = self.day.period(period);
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
            let mut sketch = Sketch {
                centre,
                points: Vec::new(),
                rings: Vec::new(),
                poles,
            };
            if proven.is_empty() {
                walker.settle(period, &figures, &mut sketch)?;
            }
            let Attempt {
                proven: sheet,
                facets,
                ..
            } = walker.best_of_two(period, &figures, sketch)?;
            proven.push((period, self.checker.bound(sheet, facets)?));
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
    /// Refines the layout on the first period. One proof tells it how much blends sag.
    fn settle(
        &mut self,
        period: usize,
        figures: &Period,
        sketch: &mut Sketch,
    ) -> Result<(), Error> {
        for round in 0..self.job.effort.settling_rounds {
            self.trace(period, figures, sketch)?;
            if round % 2 == 0 && self.job.effort.is_full {
                self.attempt(period, figures, sketch).ok();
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
        mut sketch: Sketch,
    ) -> Result<Attempt, Error> {
        let mut go = |walker: &mut Self| {
            walker.trace(period, figures, &mut sketch)?;
            if let Some(plan) = walker.job.on_plan(period, figures) {
                sketch.include(plan);
            }
            let attempt = walker.prove(period, figures, &sketch)?;
            Ok::<_, Error>((attempt.area / sketch.area(), attempt))
        };
        let (mut kept, mut best) = go(self)?;
        let Effort {
            is_full, tolerance, ..
        } = self.job.effort;
        if is_full && kept < (self.usually_kept - tolerance / 2.0).min(1.0 - 1.5 * tolerance) {
            self.layout.adapt(RETRYING);
            if let Ok(second) = go(self)
                && second.1.area > best.area
            {
                (kept, best) = second;
            }
        }
        self.usually_kept += 0.3 * (kept.clamp(0.0, 1.0) - self.usually_kept);
        self.spare_use -= best.spare_use;
        Ok(best)
    }

    /// Runs every probe, and makes the sketch's rings of where they end.
    fn trace(&mut self, period: usize, figures: &Period, sketch: &mut Sketch) -> Result<(), Error> {
        let Job {
            day,
            levels,
            frames,
            effort,
            meter,
            ..
        } = self.job;
        let powers = levels
            .iter()
            .map(|&level| frames[period].powers(day, figures, Role::Share(level)));
        let powers: Vec<_> = powers.collect();
        let Layout {
            probes, batches, ..
        } = &mut self.layout;
        // Only the outermost ring of a full summary sets the coverage.
        let is_fine = |probe: &Probe| effort.is_full && probe.level + 1 == levels.len();
        sketch.points.clear();
        for (batch, probes) in batches.iter_mut().zip(probes.chunks_mut(LANES)) {
            meter.pulse()?;
            let tasks = probes.iter().map(|probe| Task {
                store_power: &powers[probe.level],
                margin: if is_fine(probe) {
                    TOP_MARGIN
                } else {
                    Margin::default()
                },
                one_dispatch: !is_fine(probe),
                rough: !is_fine(probe),
                hasty: !is_fine(probe),
                ..Task::new(period, probe.goal)
            });
            let tasks: Vec<Task> = tasks.collect();
            let witnesses = self.across.tracer.trace(batch, &tasks);
            for (lane, (probe, witness)) in probes.iter_mut().zip(witnesses).enumerate() {
                let hint =
                    is_fine(probe).then(|| outer::hint(day, self.across.tracer.prices(lane)));
                let point = match witness.slack > HOPELESS_SLACK {
                    true => Point {
                        hint: hint.flatten(),
                        ..Point::new(day, Role::Share(levels[probe.level]), witness)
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

    /// Proves a sketch. One that can't be proved is shrunk, and one with no inside is nudged.
    fn prove(
        &mut self,
        period: usize,
        figures: &Period,
        traced: &Sketch,
    ) -> Result<Attempt, Error> {
        let mut setback = match self.attempt(period, figures, traced) {
            Ok(proven) => return Ok(proven),
            Err(setback) => setback,
        };
        if !matches!(setback, Setback::Thin(_)) {
            for retreat in retreat::shrinking() {
                self.job.meter.pulse()?;
                match self.attempt(period, figures, &traced.retreated(retreat)) {
                    Ok(proven) => return Ok(proven),
                    Err(next) => setback = next,
                }
                if let Setback::Thin(_) = setback {
                    break;
                }
            }
        }
        let swing = match setback {
            Setback::Thin(swing) | Setback::Strained(swing) => swing,
            Setback::Rejected(cause) => return Err(cause.into()),
        };
        // Thin periods come in runs, so start just short of what the last one needed.
        let retreats = retreat::nudging(swing, self.job.checker.most_nudge_mva());
        let least_mva = 0.4 * self.last_nudge_mva.min(self.job.checker.most_nudge_mva());
        for retreat in retreats
            .into_iter()
            .filter(|retreat| retreat.nudge_mva >= least_mva)
        {
            self.job.meter.pulse()?;
            if let Ok(proven) = self.attempt(period, figures, &traced.retreated(retreat)) {
                self.last_nudge_mva = retreat.nudge_mva;
                return Ok(proven);
            }
        }
        Err(Error::TooRigid { period })
    }

    fn attempt(
        &mut self,
        period: usize,
        figures: &Period,
        sketch: &Sketch,
    ) -> Result<Attempt, Setback> {
        let Job {
            day,
            checker,
            frames,
            steps,
            ..
        } = self.job;
        let draft = sketch.draft(day, figures, &frames[period], steps);
        let proven = checker
            .prove(&mut self.prover, period, draft)
            .map_err(Setback::Rejected)?;
        let sheet = proven.sheet();
        self.learn(sketch, sheet);
        let [low, high] = sheet.corners[0].exchange;
        let swing = (high - low).norm() / 2.0 + sheet.corners[0].error;
        let of_rings = &sheet.corners[..sheet.corners.len() - sheet.poles.len()];
        let mean_pull =
            of_rings.iter().map(|corner| corner.pull).sum::<f64>() / of_rings.len() as f64;
        let setback = || {
            if mean_pull > STRAINED_PULL {
                Setback::Strained(swing)
            } else {
                Setback::Thin(swing)
            }
        };
        // Each period has its share of the standing use, and a few may draw on the spare.
        let own_use = self.job.effort.standing_use / day.periods as f64;
        let most_use = (own_use + self.spare_use).min(own_use.max(MOST_STANDING_USE));
        let chosen = facets::choose(sheet, own_use).filter(|(_, least)| *least <= most_use);
        let (facets, least) = chosen.ok_or_else(setback)?;
        let walls = facets.iter().filter(|facet| facet.slope == 0.0);
        let area = Polygon::within(walls.map(|wall| wall.side(0.0))).area();
        Ok(Attempt {
            proven,
            facets,
            area,
            spare_use: (least - own_use).max(0.0),
        })
    }

    /// Tells the layout how much the proof's blends sag along the outermost ring.
    fn learn(&mut self, sketch: &Sketch, sheet: &Sheet) {
        let (base, ring) = (
            self.job.day.network.base_mva,
            &sketch.rings[sketch.rings.len() - 1],
        );
        let first_slot = sheet.corners.len() - sheet.poles.len() - ring.len();
        let (mut bends, mut squares) = (Complex::ZERO, f64::MIN_POSITIVE);
        for place in 0..ring.len() {
            let places = [place, (place + 1) % ring.len()];
            let slots = places.map(|place| (first_slot + place) as u8);
            let [tail, head] = places.map(|place| &sketch.points[ring[place]]);
            let chord = head.exchange - tail.exchange;
            if tail.nudge != Complex::ZERO || chord == Complex::ZERO {
                continue;
            }
            bends -= sheet.edge(slots[0], slots[1]).bend();
            squares += chord.norm_sqr();
            let normal = chord * -Complex::I / chord.norm();
            let sag = sheet.edge(slots[0], slots[1]).sag(normal, 1.0) / 4.0;
            let pulled = slots.map(|slot| sheet.corners[usize::from(slot)].pull);
            let depth = sag
                + pulled[0].min(pulled[1]) * dot(normal, tail.exchange - sketch.centre.exchange);
            self.layout
                .note_dent(places.map(|place| ring[place]), depth / base);
        }
        if bends != Complex::ZERO {
            self.layout.loss = bends / squares * base;
        }
    }
}
