//! One period's figures, in the order and the units of a tree's rows.

use std::ops::Range;

use grid::{Complex, Day, Period, Response};

use super::span::{UNIT, outward};
use super::tree::Tree;

/// The share of a bus's figures that covers their rounding: in decoding outputs, in blending them, and in the
/// verifier's moving them onto their limits.
const NOISE: f64 = 3e-6;

#[derive(Clone, Debug, Default)]
pub struct Given {
    pub rows: Vec<Fixed>,
    /// In the order of their rows.
    pub ramps: Vec<Ramp>,
    /// For each of the period's ramps, its place among those. One of no height has none.
    pub ramp_places: Vec<Option<usize>>,
    /// For each of the tree's plants: its Q at its least P, and its bends.
    pub plants: Vec<(f32, Range<usize>)>,
    pub bends: Vec<Bend>,
}

/// What a bus gives, whatever its flexible devices do.
#[derive(Clone, Debug, Default)]
pub struct Fixed {
    /// The ranges of P and Q with no forecast error, and then under it.
    pub ranges: [[[f32; 2]; 2]; 2],
    /// P and Q for each unit of W, and of its root.
    pub per_square: [f32; 2],
    pub per_voltage: [f32; 2],
    /// Whether there is any of the latter.
    pub follows_voltage: bool,
    /// The disc that errors add to its flow. In a mesh, they also move its u by up to the wobble.
    pub radius: f32,
    pub wobble: f32,
    pub ramps: Range<usize>,
    /// Whether it or any bus below it has a ramp. In a mesh, only its laterals are below it.
    pub is_curved: bool,
    /// Whether any of [its other children](super::tree::Row::has_others) is.
    pub are_others_curved: bool,
}

/// All that a bus's curves take off its Q between two voltages.
#[derive(Clone, Debug)]
pub struct Ramp {
    pub drop: f32,
    /// The W at which the bound from below starts, and that at which the bound from above ends.
    pub foot: f32,
    pub top: f32,
    /// One over its width in W.
    pub steepness: f32,
    /// The root of its foot, and one over its width in that root.
    pub in_voltage: [f32; 2],
    /// Whether its foot is above 1 pu.
    pub is_upper: bool,
}

/// The part of a Q(P) curve between two of its points, as far as its plant can go.
#[derive(Clone, Debug)]
pub struct Bend {
    /// The place of its first point.
    pub place: usize,
    pub ends: [f32; 2],
    pub slope: f32,
    /// Whether the plant can go beyond each end. Otherwise the curve itself is the best line there.
    pub has_knees: [bool; 2],
}

/// What forecast error may do to a bus's injection.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Doubt {
    /// How far P may fall and rise, and then Q.
    pub ways: [[f64; 2]; 2],
    pub radius: f64,
}

impl Doubt {
    /// `shortfall` is one of the period's two lists.
    pub fn of(period: &Period, shortfall: &[f64], bus: usize) -> Self {
        let at = |list: &[f64]| list.get(bus).copied().unwrap_or(0.0);
        let one_way = at(&period.one_way_q);
        Self {
            ways: [
                [at(shortfall), at(&period.surplus)],
                [(-one_way).max(0.0), one_way.max(0.0)],
            ],
            radius: (at(&period.uncertainty) - one_way.abs()).max(0.0),
        }
    }
}

impl Given {
    /// `None` if a ramp does anything but take off Q.
    pub fn fill(&mut self, (day, tree): (&Day, &Tree), period: &Period) -> Option<()> {
        let mut sizes = vec![0.0; tree.rows.len()];
        for (index, device) in day.devices.iter().enumerate() {
            let in_p = period.p_min[index].abs().max(period.p_max[index].abs());
            let in_q = device.q_min.abs().max(device.q_max.abs()).min(device.s_max);
            let size = &mut sizes[tree.row_of[device.bus]];
            // Each further device rounds the sum once more.
            *size = (*size + in_p + in_q) * (1.0 + f64::from(UNIT) / NOISE);
        }
        self.fill_plants((day, tree), period, &mut sizes);
        let mut responses = vec![None; tree.rows.len()];
        self.ramp_places.clear();
        for response in &period.responses {
            responses[tree.row_of[response.bus]] = Some((response, self.ramp_places.len()));
            self.ramp_places.extend(response.ramps.iter().map(|_| None));
        }
        self.rows.clear();
        self.ramps.clear();
        for (row, response) in tree.rows.iter().zip(&responses) {
            let first = self.ramps.len();
            if let Some((response, place)) = response {
                self.add_ramps(response, *place, row.scale)?;
            }
            self.rows.push(Fixed {
                ramps: first..self.ramps.len(),
                ..Fixed::default()
            });
        }
        // By depth: the radii and the drops below.
        let (mut sums, mut others) = (vec![[0.0; 2]; tree.depth + 1], vec![false; tree.depth + 1]);
        for (index, (row, fixed)) in tree.rows.iter().zip(&mut self.rows).enumerate().rev() {
            let mut own = period.fixed.get(row.place).copied().unwrap_or_default();
            let mut per_square = row.shunt;
            let (mut per_voltage, mut size) = (Complex::ZERO, sizes[index] + own.l1_norm());
            if let Some((it, _)) = responses[index] {
                own += it.base - it.per_voltage - it.per_square;
                per_square += it.per_square / row.scale;
                per_voltage = it.per_voltage / row.scale.sqrt();
                size += it.base.l1_norm() + it.per_voltage.l1_norm() + it.per_square.l1_norm();
            }
            let doubt = Doubt::of(period, &period.firm_shortfall, row.place);
            let [mut radius, mut drop] = std::mem::take(&mut sums[row.depth]);
            let ramps = self.ramps[fixed.ramps.clone()].iter();
            let own_drop: f64 = ramps.map(|it| f64::from(it.drop)).sum();
            (radius, drop) = (radius + doubt.radius, drop + own_drop);
            let above = &mut sums[row.above];
            *above = [above[0] + radius, above[1] + drop];
            size += row.shunt.l1_norm() * f64::from(row.limits[1]);
            // Ramps' bounds may cancel in a sum, whose rounding then doesn't show in its size.
            let of_ramps = f64::from(UNIT) * fixed.ramps.len() as f64 * own_drop;
            let noise = NOISE * size + 2.0 * (f64::from(row.slack) * drop + of_ramps);
            let range = |value: f64, [down, up]: [f64; 2]| {
                let noise = noise + NOISE * (down + up);
                [(value - down - noise) as f32, (value + up + noise) as f32]
            };
            fixed.ranges = [[[0.0; 2]; 2], doubt.ways]
                .map(|[in_p, in_q]| [range(own.re, in_p), range(own.im, in_q)]);
            [fixed.per_square, fixed.per_voltage] =
                [per_square, per_voltage].map(|it| [it.re as f32, it.im as f32]);
            fixed.follows_voltage = fixed.per_voltage != [0.0; 2];
            fixed.radius = (radius * (1.0 + f64::from(row.slack))) as f32;
            fixed.is_curved = drop > 0.0;
            fixed.are_others_curved = std::mem::take(&mut others[row.depth]);
            others[row.above] |= fixed.is_curved && !row.is_next;
        }
        for (mesh, first) in tree.meshes() {
            let rows = &mut self.rows[first..];
            let own = Vec::from_iter(mesh.members.iter().map(|it| f64::from(rows[it.row].radius)));
            let [radii, wobbles] = mesh.discs.each_ref().map(|it| it.sizes(&own));
            for ((member, radius), wobble) in mesh.members.iter().zip(radii).zip(wobbles) {
                let fixed = &mut rows[member.row];
                [fixed.radius, fixed.wobble] = [radius, wobble].map(|it| it as f32);
            }
        }
        Some(())
    }

    /// Those between the same voltages become one. `first` is the place of its first among the period's.
    fn add_ramps(&mut self, response: &Response, first: usize, scale: f64) -> Option<()> {
        for (index, ramp) in response.ramps.iter().enumerate() {
            let [foot, top] = ramp.ends;
            let height = ramp.slope * (top - foot);
            if height == Complex::ZERO {
                continue;
            }
            (height.re == 0.0 && height.im < 0.0).then_some(())?;
            let mut earlier = response.ramps[..index].iter().zip(first..);
            let twin =
                earlier.find_map(|(it, at)| self.ramp_places[at].filter(|_| it.ends == ramp.ends));
            let place = twin.unwrap_or(self.ramps.len());
            if twin.is_none() {
                let [low, high] = ramp.ends.map(|it| it * it * scale);
                let shift = (high - low) * (top - foot) / (4.0 * (top + foot));
                let [end, start] = outward([high - shift, low]);
                self.ramps.push(Ramp {
                    drop: 0.0,
                    foot: start,
                    top: end,
                    steepness: (high - low).recip() as f32,
                    in_voltage: [low.sqrt(), (high.sqrt() - low.sqrt()).recip()]
                        .map(|it| it as f32),
                    is_upper: foot > 1.0,
                });
            }
            self.ramps[place].drop -= height.im as f32;
            self.ramp_places[first + index] = Some(place);
        }
        Some(())
    }

    /// Each row's size gains what its plants' curves may make of a rounding in P.
    fn fill_plants(&mut self, (day, tree): (&Day, &Tree), period: &Period, sizes: &mut [f64]) {
        self.plants.clear();
        self.bends.clear();
        for plant in &tree.plants {
            let (device, first) = (&day.devices[plant.device], self.bends.len());
            let (least, most) = (period.p_min[plant.device], period.p_max[plant.device]);
            let Some(curve) = device.curve_during(most) else {
                self.plants.push((0.0, first..first));
                continue;
            };
            for (place, (foot, top)) in curve.knees().zip(curve.knees().skip(1)).enumerate() {
                let slope = (curve.at(top) - curve.at(foot)) / (top - foot);
                sizes[tree.row_of[device.bus]] += slope.abs() * least.abs().max(most.abs());
                if foot.max(least) < top.min(most) && slope != 0.0 {
                    self.bends.push(Bend {
                        place,
                        ends: [foot.max(least) as f32, top.min(most) as f32],
                        slope: slope as f32,
                        has_knees: [foot > least, top < most],
                    });
                }
            }
            self.plants
                .push((curve.at(least) as f32, first..self.bends.len()));
        }
    }
}
