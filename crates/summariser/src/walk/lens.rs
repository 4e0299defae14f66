//! The rings of a long, thin region whose exchange swings across it by much of its width.
//!
//! One end of the band then sets each long side, and the set is the *lens* between them. The side of most losses is
//! hollow. Free probes slide off it, or each find another way to raise the losses, and a blend of two such ways has
//! neither's. So these lanes stand at fixed stations in P, and reach them along one path.

use std::ops::Range;

use certificate::Role;
use tracer::{Goal, LANES, Outputs, Ring, Task};

use super::Walker;
use super::probing::TOP_MARGIN;
use crate::across::HOPELESS_SLACK;
use crate::model::firmly;
use crate::point::{Point, Scribe};
use crate::sketch::Sketch;
use crate::{Error, centres, outer, retreat};

/// A sketch is a lens if it is at most this wide for its length, and its centre swings by this share of that width.
const THIN: f64 = 0.2;
const WIDE_SWING: f64 = 0.4;
/// The lanes of each side that use no energy, where any do. They come first.
const GROUND_LANES: usize = 4;
/// A lane's tether, times the region's length.
const STIFFNESS: f64 = 20.0;
/// A ring's end stations lie this share of that length beyond its tips, so that their tethers draw them there.
const BEYOND_TIPS: f64 = 0.06;

#[derive(Clone, Default)]
pub struct Lens {
    /// The lanes of the side of least Q, and of most.
    sides: [Ring; 2],
    /// The last period's rings. A warm lane moves its own station on from there.
    levels: Vec<Level>,
}

/// One ring.
#[derive(Clone)]
struct Level {
    role: Role,
    lanes: Range<usize>,
    /// Its least and most P, per unit.
    tips: [f64; 2],
}

impl Level {
    /// A lane's P. The first lane has the most.
    fn station(&self, lane: usize, length: f64) -> f64 {
        let ([least, most], last) = (self.tips, self.lanes.len() - 1);
        match lane - self.lanes.start {
            0 => most + BEYOND_TIPS * length,
            place if place == last => least - BEYOND_TIPS * length,
            place => most + (least - most) * place as f64 / last as f64,
        }
    }
}

impl Walker<'_> {
    /// Gives a sketch that is a lens its rings, and tells whether it is.
    pub(super) fn as_lens(
        &mut self,
        scribe: &mut Scribe,
        sketch: &mut Sketch,
    ) -> Result<bool, Error> {
        let last = self.leg.stance.lens.take();
        if !self.is_lens(scribe, sketch) {
            return Ok(false);
        }
        let levels = levels(sketch, self.job.run.day.network.base_mva);
        let mut lens = last
            .filter(|it| it.levels.len() == levels.len())
            .unwrap_or_default();
        let is_cold = lens.levels.is_empty();
        let stations = if is_cold { &levels } else { &lens.levels };
        let (mut points, mut rings) = (Vec::new(), vec![Vec::new(); levels.len()]);
        for (side, lanes) in [-1.0, 1.0].into_iter().zip(&mut lens.sides) {
            let mut found = self.trace_side(scribe, (side, lanes), stations, is_cold)?;
            for (level, ring) in levels.iter().zip(&mut rings).rev() {
                let mut own = found.split_off(level.lanes.start);
                if side < 0.0 {
                    own.reverse();
                }
                for point in own.into_iter().flatten() {
                    ring.push(points.len());
                    points.push(point);
                }
            }
        }
        if (rings.iter().zip(&levels)).any(|(ring, level)| ring.len() < level.lanes.len() + 2) {
            return Ok(false);
        }
        (sketch.points, sketch.rings, lens.levels) = (points, rings, levels);
        self.leg.stance.lens = Some(lens);
        Ok(true)
    }

    /// Each lane's point, if it found one.
    fn trace_side(
        &mut self,
        scribe: &mut Scribe,
        (side, lanes): (f64, &mut Ring),
        levels: &[Level],
        is_cold: bool,
    ) -> Result<Vec<Option<Point>>, Error> {
        let (run, top) = (self.job.run, &levels[levels.len() - 1]);
        let (period, length) = (
            firmly(&run.checker, scribe.stage.period()),
            top.tips[1] - top.tips[0],
        );
        let powers = Vec::from_iter(
            levels
                .iter()
                .map(|it| scribe.stage.leeway().powers(it.role)),
        );
        let level_of = |lane: usize| levels.partition_point(|it| it.lanes.end <= lane);
        let task = |lane: usize| Task {
            store_power: &powers[level_of(lane)],
            margin: TOP_MARGIN,
            hasty: true,
            ends_may_part: true,
            ..Task::new(
                period,
                Goal::Guided {
                    direction: [0.0, side],
                    point: [levels[level_of(lane)].station(lane, length), 0.0],
                    stiffness: STIFFNESS / length,
                },
            )
        };
        let tasks = |furthest: usize| Vec::from_iter((0..LANES).map(|it| task(it.min(furthest))));
        let tracer = &mut self.across.tracer;
        for furthest in top.lanes.clone().filter(|_| is_cold && side > 0.0) {
            run.meter.pulse()?;
            tracer.trace_as(lanes, &tasks(furthest), |_| vec![(); LANES]);
        }
        let roles = Vec::from_iter((0..LANES).map(|lane| levels[level_of(lane)].role));
        let write = |outputs: Outputs| scribe.positions_in_lanes(&roles, outputs);
        let found = tracer.trace_as(lanes, &tasks(LANES), write);
        let point = |(lane, witness): (usize, tracer::Witness<Vec<i16>>)| {
            // One batch of hints serves both sides, and has a lane at each tip.
            let is_hinted = top.lanes.contains(&lane) && lane % 2 == usize::from(side > 0.0);
            (witness.slack > HOPELESS_SLACK).then(|| Point {
                hint: is_hinted
                    .then(|| outer::hint(tracer.prices(lane)))
                    .flatten(),
                aside: side * (1 + level_of(lane)) as f64 * length * run.day.network.base_mva,
                ..scribe.placed(roles[lane], witness)
            })
        };
        Ok(found.into_iter().enumerate().map(point).collect())
    }

    fn is_lens(&self, scribe: &Scribe, sketch: &Sketch) -> bool {
        let (run, figures) = (self.job.run, scribe.stage.figures());
        if !figures.has_ramps() {
            return false;
        }
        let span = retreat::span(sketch);
        let width = sketch.area() / span.norm();
        let swings = || {
            let centre = &run.centres[scribe.stage.period()];
            let swing = centres::swing(run.day, figures, &centre.witness);
            swing.is_some_and(|it| it.im.abs() > WIDE_SWING * width)
        };
        width < THIN * span.re.abs() && swings()
    }
}

/// The lowest and the outermost of a sketch's rings.
fn levels(sketch: &Sketch, base_mva: f64) -> Vec<Level> {
    let level = |ring: &Vec<usize>, lanes| {
        let points = || ring.iter().map(|&it| &sketch.points[it]);
        let places = || points().map(|it| it.exchange.re / base_mva);
        let uses = points().map(|it| it.witness.role.energy_use());
        Level {
            role: Role::Share(uses.fold(0.0, f64::max) as f32),
            lanes,
            tips: [
                places().fold(f64::MAX, f64::min),
                places().fold(f64::MIN, f64::max),
            ],
        }
    };
    match &sketch.rings[..] {
        [ground, .., top] => vec![
            level(ground, 0..GROUND_LANES),
            level(top, GROUND_LANES..LANES),
        ],
        rings => vec![level(&rings[0], 0..LANES)],
    }
}
