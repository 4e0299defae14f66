//! Turns one period's traced points into a draft for the checker.

use certificate::outer::Hint;
use certificate::polygon::dot;
use certificate::{Decoder, Draft, Frame, Role, Witness};
use grid::{Complex, Day, Period};

use crate::hull::lower_hull;

/// The steps between positions: 254 to a range, and for large devices 4,064.
const STEPS: [f32; 2] = [256.0, 16.0];
/// A device is large if it has this share of all devices' range.
const LARGE_SHARE: f64 = 0.004;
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

    fn share(&self) -> f64 {
        self.role.energy_use()
    }

    /// Keeps only a share of its distance from the centre.
    fn draw_in(&mut self, centre: &Self, keep: f32) {
        let (Role::Share(share) | Role::Pole(share)) = &mut self.role;
        *share *= keep;
        self.exchange = centre.exchange + (self.exchange - centre.exchange) * f64::from(keep);
        self.ends.resize(centre.ends.len(), self.ends[0].clone());
        for (own, centre) in self.ends.iter_mut().zip(&centre.ends) {
            for (own, centre) in own.as_flattened_mut().iter_mut().zip(centre.as_flattened()) {
                *own = centre + (*own - centre) * keep;
            }
        }
    }
}

/// All the points of one period.
#[derive(Clone, Debug)]
pub struct Sketch {
    /// The centre, then the rings.
    pub points: Vec<Point>,
    pub poles: Vec<Point>,
}

impl Sketch {
    /// Shrinks it towards its centre.
    pub fn draw_in(&mut self, keep: f32) {
        let (centre, others) = self.points.split_first_mut().expect("there is a centre");
        others
            .iter_mut()
            .chain(&mut self.poles)
            .for_each(|point| point.draw_in(centre, keep));
    }

    /// For a set with no inside: each ring's farthest points in even directions, pushed `mva` further.
    pub fn nudged(&self, mva: f64) -> Self {
        let mut shares: Vec<f64> = self.points.iter().map(Point::share).collect();
        shares.sort_by(f64::total_cmp);
        shares.dedup();
        let mut points = vec![self.points[0].clone()];
        for share in shares {
            for turn in 0..NUDGE_DIRECTIONS {
                let direction =
                    Complex::cis(std::f64::consts::TAU * turn as f64 / NUDGE_DIRECTIONS as f64);
                let ring = self.points.iter().filter(|point| point.share() == share);
                let farthest =
                    ring.max_by(|a, b| dot(direction, a.exchange - b.exchange).total_cmp(&0.0));
                points.extend(farthest.map(|point| Point {
                    nudge: direction * mva,
                    ..point.clone()
                }));
            }
        }
        Self {
            points,
            poles: self.poles.clone(),
        }
    }

    /// Joins the points by their lower hull in (P, Q, energy use). `None` if they lie on a line.
    ///
    /// Blends sag along `loss`, which is per MVA, so on that side a point is worth keeping even when
    /// it is somewhat inside its neighbours' chord. The hull is taken with that side bent outwards.
    pub fn draft(
        &self,
        day: &Day,
        figures: &Period,
        frame: &Frame,
        steps: &[f32],
        loss: Complex,
    ) -> Option<Draft> {
        let centre = self.points[0].exchange;
        let lifted = |point: &Point| {
            let offset = point.exchange + point.nudge - centre;
            let across = dot(offset, loss * Complex::I) / loss.norm().max(f64::MIN_POSITIVE);
            let bend = if dot(offset, loss) > 0.0 {
                across * across
            } else {
                0.0
            };
            (offset - loss * bend, point.share())
        };
        let hull = lower_hull(&self.points.iter().map(lifted).collect::<Vec<_>>())?;
        let is_needed = |&index: &usize| {
            index == 0
                || self.points[index].hint.is_some()
                || hull.triangles.as_flattened().contains(&index)
        };
        let kept: Vec<usize> = (0..self.points.len()).filter(is_needed).collect();
        let slot = |index: usize| kept.partition_point(|&other| other < index) as u8;

        let mut decoder = Decoder::new(day, figures, frame);
        let points = || {
            kept.iter()
                .map(|&index| &self.points[index])
                .chain(&self.poles)
        };
        let witness = |point: &Point| {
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
        Some(Draft {
            frame: frame.clone(),
            witnesses: points().map(witness).collect(),
            triangles: hull
                .triangles
                .iter()
                .map(|triangle| triangle.map(slot))
                .collect(),
            poles: (kept.len()..)
                .take(self.poles.len())
                .map(|slot| slot as u8)
                .collect(),
            hints: (0..)
                .zip(points())
                .filter_map(|(slot, point)| Some((slot, point.hint.clone()?)))
                .collect(),
        })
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
        .map(|&size| STEPS[usize::from(size > large)])
        .collect()
}
