//! The coarse summary: seven or eight witnesses a period, for an answer before the full one.
//!
//! Four corners use no stored energy, and two tips add the stores' power each way. They are traced
//! only in a few *key* periods. A witness is a position within each device's range, so it carries
//! over to the periods nearby, where the proof pulls it in as far as it must.

use certificate::{Certified, Frame, Role};
use grid::{Complex, Period};
use summary::Quality;
use tracer::{Goal, Margin, Task};

use crate::across::{Across, HOPELESS_SLACK, Traced};
use crate::attempt::Attempts;
use crate::centres::Centre;
use crate::point::{Point, Scribe};
use crate::sketch::Sketch;
use crate::{Error, Run, WarmStart, allowances};

/// At a tip, a store may spend its headroom in two hours. A higher level reaches further, but loses
/// more of what the stores can give over the whole day.
const TIP_LEVEL: f32 = 0.125;
const GROUND: Role = Role::Share(0.0);
/// Each witness's direction in degrees, anticlockwise from that of most import, and whether it is a tip.
const BOUNDARY: [(f64, bool); 6] = [
    (0.0, true),
    (45.0, false),
    (135.0, false),
    (180.0, true),
    (225.0, false),
    (315.0, false),
];
/// How many periods share a key period.
const STRIDE: usize = 12;
/// A period whose centre has less slack is its own key, since it can't afford to be pulled.
const SHARING_SLACK: f64 = 0.1;
/// The room that witnesses leave for the periods nearby, for each unit of their centre's slack.
const ROOM: Margin = Margin {
    voltage: 0.004,
    current: 0.04,
};
/// The share of the day's energy that thin periods may need between them, even on plan.
const STANDING_USE: f64 = 0.6;

/// A key period's witness, in the form that other periods can use.
struct Stance {
    role: Role,
    positions: Vec<i16>,
    /// In MVA.
    losses: Complex,
}

impl Run<'_> {
    /// A smaller set than the full summary's, proved in the same way.
    pub fn coarse(&self) -> Result<Certified, Error> {
        self.coarse_as(Quality::Coarse)
    }

    /// It counts as full if no better one can be had.
    pub(crate) fn coarse_as(&self, quality: Quality) -> Result<Certified, Error> {
        let prove = |run: &Self| run.try_coarse(quality);
        match &self.first_refusal {
            // The full summary may spend all of this run's budget.
            Some(refusal) => self.appeal(refusal.clone(), prove),
            None => self.settle(prove(self), prove),
        }
    }

    /// By this run's bounds alone.
    fn try_coarse(&self, quality: Quality) -> Result<Certified, Error> {
        let plain = self.prove_coarse(quality).or_else(|refusal| {
            let warm = &mut WarmStart::default();
            Self::all_firm(&self.checker, &self.meter, refusal, warm)?.prove_coarse(quality)
        });
        plain.or_else(|refusal| self.or_with_play(refusal, |it| it.prove_coarse(quality)))
    }

    fn prove_coarse(&self, quality: Quality) -> Result<Certified, Error> {
        // It has no poles, and without them only a baseline on the plan has the plan at no cost.
        if let Some(run) = self.without_classes() {
            let mut run = run?;
            run.suspect = self.suspect;
            return run.prove_coarse(quality);
        }
        let day = self.day;
        let mut keys: Vec<usize> = (0..day.periods).map(|period| self.key(period)).collect();
        keys.sort_unstable();
        keys.dedup();
        let frames = allowances::with_room_for_noise(day, &self.frames, quality);
        let prices = Default::default();
        if let Some(period) = self.suspect {
            let scribe = &mut self.scribe(period, &frames[period]);
            let sketch = self.plain_sketch(scribe, &frames)?;
            Attempts::new(self, &frames, &prices, STANDING_USE).prove(
                scribe,
                &sketch,
                &mut |_, _| (),
            )?;
        }
        let boundaries = self.trace_boundaries(&keys, &frames)?;
        let mut attempts = Attempts::new(self, &frames, &prices, STANDING_USE);
        let mut proven = Vec::new();
        for period in 0..day.periods {
            self.meter.pulse()?;
            let scribe = &mut self.scribe(period, &frames[period]);
            let boundary = &boundaries[keys.partition_point(|&key| key < self.key(period))];
            let sketch = self.sketch(scribe, boundary);
            let attempt = attempts.prove(scribe, &sketch, &mut |_, _| ())?;
            proven.push(attempts.accept(attempt)?);
        }
        Ok(self.checker.certify(quality, &proven)?)
    }

    /// The few witnesses of a period that is its own key.
    pub(crate) fn plain_sketch(
        &self,
        scribe: &mut Scribe,
        frames: &[Frame],
    ) -> Result<Sketch, Error> {
        let boundaries = self.trace_boundaries(&[scribe.stage.period()], frames)?;
        Ok(self.sketch(scribe, &boundaries[0]))
    }

    /// The period whose witnesses this one uses.
    fn key(&self, period: usize) -> usize {
        let first = period - period % STRIDE;
        match self.centres[period].slack() < SHARING_SLACK {
            true => period,
            false => first.midpoint(self.day.periods.min(first + STRIDE)),
        }
    }

    /// Each key period's boundary. A witness is missing where the tracer found nothing of use.
    fn trace_boundaries(
        &self,
        keys: &[usize],
        frames: &[Frame],
    ) -> Result<Vec<Vec<Option<Stance>>>, Error> {
        let day = self.day;
        let has_headroom = |frame: &Frame| frame.up.iter().chain(&*frame.down).any(|it| *it > 0.0);
        let roles = match frames.iter().any(has_headroom) {
            true => [GROUND, Role::Share(TIP_LEVEL)],
            false => [GROUND; 2],
        };
        let figures: Vec<Period> = keys.iter().map(|&key| day.period(key)).collect();
        let powers = |(&key, figures): (&usize, &Period)| {
            roles.map(|role| frames[key].powers(day, figures, role))
        };
        let powers: Vec<_> = keys.iter().zip(&figures).map(powers).collect();
        // One direction after another, so that a lane mostly moves only through time.
        let items: Vec<usize> = (0..BOUNDARY.len() * keys.len()).collect();
        let traced = Across::new(&self.model, &self.meter).trace(&items, |item| {
            let (index, (degrees, is_tip)) = (item % keys.len(), BOUNDARY[item / keys.len()]);
            let slack = self.centres[keys[index]].slack();
            let direction = Complex::cis(degrees.to_radians());
            Task {
                store_power: &powers[index][usize::from(is_tip)],
                margin: Margin {
                    voltage: ROOM.voltage * slack,
                    current: ROOM.current * slack,
                },
                one_dispatch: true,
                rough: true,
                hasty: true,
                ..Task::new(keys[index], Goal::Support([direction.re, direction.im]))
            }
        })?;
        let boundary = |(index, figures): (usize, &Period)| {
            let mut scribe = self.scribe(keys[index], &frames[keys[index]]);
            let stance = |(Traced { witness, .. }, (_, is_tip)): (&Traced, (f64, bool))| {
                let role = roles[usize::from(is_tip)];
                let ([p, q], outputs) = (witness.exchange, &witness.ends[0].outputs);
                (witness.slack > HOPELESS_SLACK).then(|| Stance {
                    role,
                    positions: scribe.positions(role, outputs),
                    losses: Complex::new(p, q) * day.network.base_mva
                        - self.lossless_exchange(figures.fixed.iter().sum(), outputs),
                })
            };
            let own = traced.iter().skip(index).step_by(keys.len());
            own.zip(BOUNDARY).map(stance).collect()
        };
        Ok(figures.iter().enumerate().map(boundary).collect())
    }

    /// A key period's boundary, read against one period's ranges.
    fn sketch(&self, scribe: &mut Scribe, boundary: &[Option<Stance>]) -> Sketch {
        let (centre, fixed) = (
            self.centre(scribe, Centre::Low),
            scribe.stage.figures().fixed.iter().sum(),
        );
        let point = |stance: &Option<Stance>| {
            let Some(stance) = stance else {
                return centre.clone();
            };
            let outputs = scribe.stage.ranges(stance.role).decode(&stance.positions);
            let outputs: Vec<_> = outputs.into_iter().map(|it| [it.re, it.im]).collect();
            let exchange = self.lossless_exchange(fixed, &outputs) + stance.losses;
            Point::new(stance.role, vec![stance.positions.clone()], exchange)
        };
        let points: Vec<Point> = boundary.iter().map(point).collect();
        let grounded = (0..BOUNDARY.len()).filter(|&place| points[place].witness.role == GROUND);
        let mut rings: Vec<Vec<usize>> = vec![grounded.collect(), (0..BOUNDARY.len()).collect()];
        rings.dedup();
        let mut sketch = Sketch {
            points,
            centre,
            rings,
            poles: Vec::new(),
        };
        if let Some(plan) = self.on_plan(scribe) {
            sketch.include(plan);
        }
        sketch
    }

    /// In MVA, given what all loads inject together.
    fn lossless_exchange(&self, fixed: Complex, outputs: &[[f32; 2]]) -> Complex {
        let given = outputs
            .iter()
            .map(|&[p, q]| Complex::new(p.into(), q.into()));
        -(fixed + given.sum::<Complex>()) * self.day.network.base_mva
    }
}
