//! Runs a layout's probes, and tells it what their proof found.

use certificate::polygon::{dot, length};
use certificate::{Role, Triangulation};
use grid::Complex;
use tracer::{Margin, Outputs, Task};

use super::Walker;
use crate::across::HOPELESS_SLACK;
use crate::layout::{Layout, Probe};
use crate::model::firmly;
use crate::point::{Point, Scribe};
use crate::sketch::Sketch;
use crate::{Error, Run, outer};

/// The outermost ring keeps hardly any margin, since the proof pulls each witness only as it must.
pub const TOP_MARGIN: Margin = Margin {
    voltage: 5e-5,
    current: 5e-4,
};
/// What an inner ring's voltages keep on a strained network, where they would be pulled too, and
/// what those of its most export keep.
const INNER_MARGIN: f64 = 0.002;
const TIP_MARGIN: f64 = 7e-4;
/// What a probe adds to its margin for each unit of strain: about what the centre has. Room
/// at the limits that bind costs less than a pull, which moves every device.
const STRAIN_MARGIN: Margin = Margin {
    voltage: 0.02,
    current: 0.25,
};
/// Where the boundary is pulled in this far, finer inner rings gain little, and slow areas that are slow already.
const FUTILE_PULL: f64 = 0.04;
/// A witness's two ends have parted once they are this share of the way to the centre apart.
const PARTED: f64 = 0.04;
/// A ring with one dispatch for the whole band loses all that the exchange swings. From this share of the diameter, none has.
const WIDE_SWING: f64 = 0.02;

impl Walker<'_> {
    /// Runs every probe, and makes the sketch's rings of where they end.
    pub(super) fn trace(&mut self, scribe: &mut Scribe, sketch: &mut Sketch) -> Result<(), Error> {
        // Reserves that were scaled to another period's proof can leave no dispatch at all. The centre was found without that.
        if !self.trace_once(scribe, sketch)? && !self.leg.stance.calibration.is_neutral() {
            self.leg.stance.calibration = Default::default();
            self.across.tracer.calibrate(&self.leg.stance.calibration);
            self.trace_once(scribe, sketch)?;
        }
        Ok(())
    }

    /// Also tells whether at least half of each batch found a dispatch.
    fn trace_once(&mut self, scribe: &mut Scribe, sketch: &mut Sketch) -> Result<bool, Error> {
        let period = scribe.stage.period();
        let (Run { day, meter, .. }, stance) = (self.job.run, &mut self.leg.stance);
        let is_strained = stance.strain.is_any();
        let is_refined = is_strained && stance.pull < FUTILE_PULL;
        if is_refined {
            stance.layout.refine(self.job.levels[1].len());
        }
        let levels = self
            .job
            .levels(&stance.layout)
            .expect("it was made for them");
        let powers = levels
            .iter()
            .map(|&level| scribe.stage.leeway().powers(Role::Share(level)));
        let powers: Vec<_> = powers.collect();
        sketch.points.clear();
        let base = day.network.base_mva;
        let centre = sketch.centre.exchange / base;
        // Outputs that follow the voltage would trade power between busbars, which widens their tap steps.
        let is_steady = day.may_trade_across_steps() && sketch.centre.witness.ends.len() == 1;
        let swing = self.job.run.checker.model().idle_swing();
        let is_swinging = swing > WIDE_SWING * stance.layout.diameter;
        let periods = [period, firmly(&self.job.run.checker, period)];
        if periods[1] != period {
            self.leg.stance.contest.hold(
                &mut self.across.tracer,
                day.time(period),
                periods,
                &powers,
            );
        }
        let layout = &self.leg.stance.layout;
        // With more hints, the aims of a street grid's one careful stage crowd together.
        let probes = if self.job.is_meshed() {
            0
        } else {
            layout.boundary().len()
        };
        let hinted = layout.spread(outer::most_hints(day, probes));
        // The first period is followed, and a slender set has no width to give. A comparison costs far more than any step.
        let is_thrifty = period > 0 && layout.is_broad() && !day.is_compared();
        let mut has_room = true;
        for (batch, probes) in self.leg.stance.layout.batches() {
            meter.pulse()?;
            // Only the boundary sets the coverage.
            let is_on_boundary = |probe: &Probe| probe.level + 1 == levels.len();
            let tasks = probes.iter().map(|probe| Task {
                store_power: &powers[probe.level],
                margin: margin(probe, is_on_boundary(probe), is_strained),
                one_dispatch: is_steady || !(is_on_boundary(probe) || is_strained || is_swinging),
                // Whatever a pinned one falls short by is curtailed all day.
                rough: !(is_on_boundary(probe) || is_refined && probe.is_pinned),
                hasty: true,
                thrifty: is_thrifty,
                ..Task::new(
                    periods[usize::from(self.leg.stance.contest.is_firm(probe))],
                    probe.goal,
                )
            });
            let tasks: Vec<Task> = tasks.collect();
            let roles = Vec::from_iter(probes.iter().map(|it| Role::Share(levels[it.level])));
            let write = |outputs: Outputs| scribe.positions_in_lanes(&roles, outputs);
            let witnesses = self.across.tracer.trace_as(batch, &tasks, write);
            let hopeless = witnesses.iter().filter(|it| it.slack <= HOPELESS_SLACK);
            has_room &= 2 * hopeless.count() <= witnesses.len();
            for (lane, (probe, witness)) in probes.iter_mut().zip(witnesses).enumerate() {
                let is_hinted = hinted.contains(&sketch.points.len());
                let hint = is_hinted.then(|| outer::hint(self.across.tracer.prices(lane)));
                // An inner ring is too thin to judge its ends by their distance from the centre.
                let ends = witness.ends.iter().map(|end| end.exchange);
                let ends = ends.filter(|_| is_on_boundary(probe));
                let point = match witness.slack > HOPELESS_SLACK {
                    true => Point {
                        hint: hint.flatten(),
                        exchange: place(witness.exchange, ends, centre) * base,
                        ..scribe.placed(roles[lane], witness)
                    },
                    false => sketch.centre.clone(),
                };
                probe.goal = self.across.tracer.goal(lane);
                probe.point = point.exchange / base;
                sketch.points.push(point);
            }
        }
        sketch.rings = self.leg.stance.layout.rings();
        Ok(has_room)
    }
}

/// Where a witness stands. At a tip its ends may part sideways, and the one that `counts` by the
/// goal may then lie outside what the other can reach.
fn place(counts: [f64; 2], ends: impl Iterator<Item = [f64; 2]>, centre: Complex) -> Complex {
    let complex = |[p, q]: [f64; 2]| Complex::new(p, q);
    let (counts, reach) = (complex(counts), |end: Complex| length(end - centre));
    let is_better = |&end: &Complex| {
        length(end - counts) > PARTED * reach(counts) && reach(end) < reach(counts)
    };
    ends.map(complex).find(is_better).unwrap_or(counts)
}

fn margin(probe: &Probe, is_on_boundary: bool, is_strained: bool) -> Margin {
    let usual = match (is_on_boundary, is_strained) {
        (true, _) => TOP_MARGIN,
        (false, true) => Margin {
            voltage: if probe.is_pinned {
                TIP_MARGIN
            } else {
                INNER_MARGIN
            },
            ..Margin::default()
        },
        (false, false) => Margin::default(),
    };
    Margin {
        voltage: usual.voltage + STRAIN_MARGIN.voltage * probe.strain,
        current: usual.current + STRAIN_MARGIN.current * probe.strain,
    }
}

/// Tells the layout how far the proof pulled the rings, and how much its blends sag along the boundary.
pub fn learn(
    layout: &mut Layout,
    base: f64,
    is_first: bool,
    sketch: &Sketch,
    triangulation: &Triangulation,
) {
    let ring = &sketch.rings[sketch.rings.len() - 1];
    let first_slot = triangulation.corners.len() - triangulation.poles.len() - ring.len();
    // Lanes that are still settling get pulled for other reasons, and the boundary can't spare the margin.
    let strained = if is_first {
        first_slot
    } else {
        triangulation.corners.len()
    };
    for (corner, probe) in triangulation.corners[1..strained]
        .iter()
        .zip(sketch.order())
    {
        layout.note_pull(probe, corner.pull);
    }
    let (mut bends, mut squares) = (Complex::ZERO, f64::MIN_POSITIVE);
    for edge in triangulation.boundary() {
        let ([tail, head, _], side) = (edge.corners, edge.sides[2]);
        let pulled = [tail, head].map(|slot| triangulation.corner(slot).pull);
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
