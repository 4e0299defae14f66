//! Turns one period's traced points into a draft for the checker.

use std::f64::consts::TAU;

use certificate::outer::Hint;
use certificate::polygon::{Polygon, cross, dot, nearest_along};
use certificate::{Decoder, Draft, Frame, Role, Witness};
use grid::{Complex, Day, Period};

use crate::retreat::Retreat;
use crate::{join, outer};

/// The steps between positions: 248 to a range, and for large devices 1,984.
const STEPS: [f32; 2] = [256.0, 32.0];
/// A device is large if it has this share of all devices' range.
const LARGE_SHARE: f64 = 0.004;
/// A plan this far within a side, as a share of its length, is in the set without being a witness.
const WELL_INSIDE: f64 = 0.01;
/// A ring with this much area for its squared radius needs no nudge, unless it is to shrink.
const WIDE_SHARE: f64 = 0.3;
const NUDGE_DIRECTIONS: usize = 12;

/// A dispatch on its way to becoming a witness.
#[derive(Clone, Debug)]
pub struct Point {
    pub role: Role,
    /// For one end of the band or both, each device's (P, Q) per unit.
    pub ends: Vec<Vec<[f32; 2]>>,
    /// In MVA, without the nudge.
    pub exchange: Complex,
    pub nudge: Complex,
    pub hint: Option<Hint>,
}

impl Point {
    pub fn new(day: &Day, role: Role, traced: tracer::Witness) -> Self {
        let [p, q] = traced.exchange;
        Self {
            role,
            ends: traced.ends.into_iter().map(|end| end.outputs).collect(),
            exchange: Complex::new(p, q) * day.network.base_mva,
            nudge: Complex::ZERO,
            hint: None,
        }
    }

    /// Keeps only a share of its distance from the centre.
    fn draw_in(&mut self, centre: &Self, keep: f32) {
        let (Role::Share(share) | Role::Pole(share)) = &mut self.role;
        *share *= keep;
        self.exchange = centre.exchange + (self.exchange - centre.exchange) * f64::from(keep);
        for (own, centre) in self.ends.iter_mut().zip(centre.ends.iter().cycle()) {
            for (own, centre) in own.as_flattened_mut().iter_mut().zip(centre.as_flattened()) {
                *own = centre + (*own - centre) * keep;
            }
        }
    }
}

/// All the points of one period.
#[derive(Clone, Debug)]
pub struct Sketch {
    pub centre: Point,
    pub points: Vec<Point>,
    /// The points of each level of energy use, from the lowest up, anticlockwise. Rings may share some.
    pub rings: Vec<Vec<usize>>,
    pub poles: Vec<Point>,
}

impl Sketch {
    /// Puts the plan in the lowest ring, unless it lies well inside already. It curtails nothing,
    /// so it belongs on the side of most export, however near the other side is.
    pub fn include(&mut self, plan: Point) {
        let ring = &mut self.rings[0];
        let side = |place: usize| {
            let [tail, head] =
                [place, place + 1].map(|place| self.points[ring[place % ring.len()]].exchange);
            let nearest = tail + (head - tail) * nearest_along(tail, head, plan.exchange);
            let is_inside =
                cross(head - tail, plan.exchange - tail) > WELL_INSIDE * (head - tail).norm_sqr();
            (head.im <= tail.im).then_some((place, (nearest - plan.exchange).norm(), is_inside))
        };
        let nearest = (0..ring.len())
            .filter_map(side)
            .min_by(|a, b| a.1.total_cmp(&b.1));
        if let Some((place, _, false)) = nearest {
            ring.insert(place + 1, self.points.len());
            self.points.push(plan);
        }
    }

    /// The area within the outermost ring, in MVA².
    pub fn area(&self) -> f64 {
        let ring = &self.rings[self.rings.len() - 1];
        Polygon(
            ring.iter()
                .map(|&index| self.points[index].exchange)
                .collect(),
        )
        .area()
        .max(f64::MIN_POSITIVE)
    }

    pub fn retreated(&self, Retreat { keep, nudge_mva }: Retreat) -> Self {
        let mut sketch = if nudge_mva > 0.0 {
            self.nudged(nudge_mva, keep)
        } else {
            self.clone()
        };
        for point in sketch.points.iter_mut().chain(&mut sketch.poles) {
            point.draw_in(&self.centre, keep);
        }
        sketch
    }

    /// For a set with no inside: each thin ring's farthest points in even directions, pushed `mva` further.
    fn nudged(&self, mva: f64, keep: f32) -> Self {
        let (mut points, mut rings) = (Vec::new(), Vec::new());
        for ring in &self.rings {
            let own = || ring.iter().map(|&index| &self.points[index]);
            let outline = Polygon(own().map(|point| point.exchange).collect());
            let reach = own()
                .map(|point| (point.exchange - self.centre.exchange).norm())
                .fold(0.0, f64::max);
            let is_wide = keep == 1.0 && outline.area() > WIDE_SHARE * reach * reach;
            rings.push(
                (points.len()..)
                    .take(if is_wide {
                        ring.len()
                    } else {
                        NUDGE_DIRECTIONS
                    })
                    .collect(),
            );
            if is_wide {
                points.extend(own().cloned());
                continue;
            }
            for turn in 0..NUDGE_DIRECTIONS {
                let direction = Complex::cis(TAU * turn as f64 / NUDGE_DIRECTIONS as f64);

                let farthest =
                    own().max_by(|a, b| dot(direction, a.exchange - b.exchange).total_cmp(&0.0));
                points.push(Point {
                    nudge: direction * mva,
                    ..farthest.unwrap_or(&self.centre).clone()
                });
            }
        }
        Self {
            centre: self.centre.clone(),
            points,
            rings,
            poles: self.poles.clone(),
        }
    }

    /// Writes the points as witnesses, and joins the centre to the first ring and each ring to the next.
    /// Neighbours get neighbouring slots, since their differences compress best.
    pub fn draft(&self, day: &Day, figures: &Period, frame: &Frame, steps: &[f32]) -> Draft {
        let (mut points, mut slots) = (vec![&self.centre], vec![0; self.points.len()]);
        let mut corner = |&index: &usize| {
            let point = &self.points[index];
            if slots[index] == 0 {
                slots[index] = points.len() as u8;
                points.push(point);
            }
            (point.exchange + point.nudge, slots[index])
        };
        let rings: Vec<Vec<_>> = self
            .rings
            .iter()
            .map(|ring| ring.iter().map(&mut corner).collect())
            .collect();
        let mut triangles = join::fan(0, &rings[0]);
        triangles.extend(
            rings
                .windows(2)
                .flat_map(|pair| join::band(&pair[0], &pair[1])),
        );
        triangles.retain(|[a, b, c]| a != b && b != c && c != a);
        let poles = (points.len() as u8..).take(self.poles.len()).collect();
        points.extend(&self.poles);

        let mut decoder = Decoder::new(day, figures, frame);
        let witness = |point: &&Point| {
            let ranges = decoder.ranges(point.role);
            Witness {
                role: point.role,
                ends: point
                    .ends
                    .iter()
                    .map(|outputs| ranges.encode(outputs, steps))
                    .collect(),
                nudge: [point.nudge.re as f32, point.nudge.im as f32],
            }
        };
        let hint = |&(_, slot): &(Complex, u8)| {
            Some((
                points[usize::from(slot)].exchange,
                slot,
                points[usize::from(slot)].hint.as_ref()?,
            ))
        };
        Draft {
            frame: frame.clone(),
            witnesses: points.iter().map(witness).collect(),
            triangles,
            poles,
            hints: outer::spread(
                day,
                rings[rings.len() - 1].iter().filter_map(hint).collect(),
            ),
        }
    }
}

/// Each device's step between positions. Small devices' rounding errors average out.
pub fn steps(day: &Day) -> Vec<f32> {
    let mut sizes = vec![0.0; day.devices.len()];
    for period in (0..day.periods).step_by(8).map(|period| day.period(period)) {
        for (index, (size, device)) in sizes.iter_mut().zip(&day.devices).enumerate() {
            *size = (period.p_max[index] - period.p_min[index])
                .max(device.q_max - device.q_min)
                .max(*size);
        }
    }
    let large = LARGE_SHARE * sizes.iter().sum::<f64>();
    sizes
        .iter()
        .map(|&size| if size > large { STEPS[1] } else { STEPS[0] })
        .collect()
}
