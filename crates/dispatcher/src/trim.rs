//! Takes a blend's miss out by moving the devices as little as it can.
//!
//! No limit of the network belongs to two busbars, so the proof holds where each has a blend of its
//! own. Aiming one blend for all of them can move far more power between busbars than it misses by.

use certificate::polygon::{cross, dot};
use certificate::{Flows, LANES, Triangulation};
use grid::{Complex, Day, Period};

use crate::blender::Blender;
use crate::lane::FINE_MISS;
use crate::search::Spot;

const MOST_STEPS: usize = 40;
/// A step moves the devices by at most this many times what it takes out.
const MOST_LEVERAGE: f64 = 20.0;
/// The weight that a corner gets, to find what it does to the exchange.
const PROBE: f64 = 1e-3;

/// How far a trim may go, from the safest on.
#[derive(Clone, Copy, PartialEq)]
pub enum Freedom {
    /// Within the proof's cells and the setpoint's `energy_use`.
    Proved,
    /// Within the cells. The stores' limits still hold, but might then fail a later period.
    Borrowing,
    /// Out of the cells, so with no room for forecast error.
    Mending,
}

/// A blend to keep across the band, and what may move to trim it.
#[derive(Clone)]
pub struct Anchor {
    pub spot: Spot,
    pub freedom: Freedom,
    /// A busbar whose devices stay as they are.
    pub still: Option<usize>,
    /// What each busbar first tries to draw by its own devices, in MVA. It may be empty.
    pub held: Vec<Complex>,
}

/// The devices behind one busbar or on the high side, and their blend.
struct Group {
    devices: Vec<usize>,
    /// `None` on the high side.
    busbar: Option<usize>,
    /// For each corner. Those above zero lie in one cell.
    weights: Vec<f64>,
}

/// A way to move one group's weight from a corner to another. Its figures are for a unit of weight.
struct Shift {
    group: usize,
    from: usize,
    to: usize,
    /// On the exchange, in MVA.
    effect: Complex,
    /// How far the devices move in all.
    cost: f64,
}

/// Shifts, each with the weight that it moves.
type Step<'a> = [(&'a Shift, f64); 2];

pub struct Trim<'a> {
    figures: &'a Period,
    triangulation: &'a Triangulation,
    groups: Vec<Group>,
    /// The outputs at each corner.
    corners: Vec<Vec<Complex>>,
    /// The most that any group's corners may stand for, on average.
    most_share: f64,
    /// The most that a step may move the devices, per unit, for each MVA that it takes out.
    pub most_cost: f64,
}

impl<'a> Trim<'a> {
    /// Every group starts at the spot. Unless it may borrow, none takes more energy than it does there,
    /// or than `most_share`.
    pub fn new(
        day: &Day,
        figures: &'a Period,
        blender: &mut Blender<'a>,
        &Anchor { spot, freedom, .. }: &Anchor,
        most_share: f64,
    ) -> Self {
        let triangulation = blender.triangulation;
        let mut weights = vec![0.0; triangulation.corners.len()];
        for (corner, weight) in triangulation.triangles[spot.triangle]
            .iter()
            .zip(spot.weights)
        {
            weights[usize::from(*corner)] += weight;
        }
        let mut members = vec![Vec::new(); day.split_busbars.len().max(1) + 1];
        for (index, busbar) in day.busbars_of_devices().into_iter().enumerate() {
            // Bus 0 is the high side.
            let is_behind = day.devices[index].bus != 0;
            members[if is_behind { busbar + 1 } else { 0 }].push(index);
        }
        let group = |(index, devices): (usize, _)| Group {
            devices,
            busbar: index.checked_sub(1),
            weights: weights.clone(),
        };
        Self {
            figures,
            triangulation,
            groups: members
                .into_iter()
                .enumerate()
                .filter(|it| !it.1.is_empty())
                .map(group)
                .collect(),
            corners: vec![Vec::new(); weights.len()],
            most_cost: MOST_LEVERAGE / day.network.base_mva,
            most_share: if freedom == Freedom::Borrowing {
                f64::INFINITY
            } else {
                most_share.max(share(triangulation, &weights))
            },
        }
    }

    /// Has each busbar come as near as it can to drawing what is `held`, with the interface at `voltage`.
    pub fn hold(
        &mut self,
        (day, voltage): (&Day, f64),
        blender: &mut Blender,
        flows: &mut Flows,
        held: &[Complex],
    ) {
        for (busbar, held) in held.iter().enumerate() {
            let outputs = self.outputs(blender);
            if let Some(flow) = day.solve(self.figures, &outputs, voltage) {
                let drawn = day.by_busbar(&flow);
                let own = day.behind(self.figures, &outputs, &drawn, busbar);
                let target = drawn.iter().sum::<Complex>() + held - own;
                self.aim(blender, flows, target, |it| it == Some(busbar));
            }
        }
    }

    /// The outputs that come nearest to `target`, and their miss, in MVA. It moves only the busbars that `may_move`.
    pub fn aim(
        &mut self,
        blender: &mut Blender,
        flows: &mut Flows,
        target: Complex,
        may_move: impl Fn(Option<usize>) -> bool,
    ) -> (Vec<Complex>, f64) {
        let mut best = (Vec::new(), f64::INFINITY);
        for _ in 0..MOST_STEPS {
            let outputs = self.outputs(blender);
            let made = flows.solve(&[(self.figures, &outputs)])[0];
            let miss = made.map_or(f64::INFINITY, |made| (target - made).norm());
            if miss <= best.1 {
                best = (outputs.clone(), miss);
            }
            let Some(made) = made.filter(|_| miss > FINE_MISS) else {
                break;
            };
            let shifts = self.shifts((&outputs, made), blender, flows, &may_move);
            let Some(step) = self.step(&shifts, target - made) else {
                break;
            };
            for (shift, weight) in step {
                let weights = &mut self.groups[shift.group].weights;
                // Rounding must not keep a corner in the blend.
                let is_all = weight >= weights[shift.from] * (1.0 - 1e-9);
                let weight = if is_all { weights[shift.from] } else { weight };
                weights[shift.from] -= weight;
                weights[shift.to] += weight;
            }
        }
        best
    }

    /// It also reads the corners that the next step may use.
    fn outputs(&mut self, blender: &mut Blender) -> Vec<Complex> {
        let mut outputs = vec![Complex::ZERO; self.figures.plan.len()];
        for group in &self.groups {
            for corner in self.open_to(group) {
                if self.corners[corner].is_empty() {
                    self.corners[corner] = blender.at_corner(corner as u8);
                }
                for &device in &group.devices {
                    outputs[device] += self.corners[corner][device] * group.weights[corner];
                }
            }
        }
        blender.follow_curves(&mut outputs);
        outputs
    }

    /// The triangles whose cells hold a group's blend. Each cell has the centre too.
    fn cells(&self, group: &Group) -> impl Iterator<Item = &[u8; 3]> {
        let used = Vec::from_iter((1..group.weights.len()).filter(|&it| group.weights[it] > 0.0));
        let triangles = self.triangulation.triangles.iter();
        triangles.filter(move |cell| used.iter().all(|&it| cell.contains(&(it as u8))))
    }

    fn open_to(&self, group: &Group) -> Vec<usize> {
        let corners = self.cells(group).flatten().chain(&[0]);
        let mut corners = Vec::from_iter(corners.map(|&it| usize::from(it)));
        corners.sort_unstable();
        corners.dedup();
        corners
    }

    fn shifts(
        &self,
        (outputs, made): (&[Complex], Complex),
        blender: &Blender,
        flows: &mut Flows,
        may_move: impl Fn(Option<usize>) -> bool,
    ) -> Vec<Shift> {
        let mut shifts = Vec::new();
        for (index, group) in self
            .groups
            .iter()
            .enumerate()
            .filter(|it| may_move(it.1.busbar))
        {
            let open = self.open_to(group);
            let probe = |&corner: &usize| {
                let mut probe = outputs.to_vec();
                for &it in &group.devices {
                    probe[it] += (self.corners[corner][it] - outputs[it]) * PROBE;
                }
                blender.follow_curves(&mut probe);
                probe
            };
            let probes = Vec::from_iter(open.iter().map(probe));
            let cases = Vec::from_iter(probes.iter().map(|it| (self.figures, &it[..])));
            let found = cases.chunks(LANES).flat_map(|it| flows.solve(it));
            let pulls = open.iter().zip(found);
            let pulls = pulls.filter_map(|(&corner, it)| Some((corner, (it? - made) / PROBE)));
            let pulls = Vec::from_iter(pulls);
            for &(from, away) in pulls.iter().filter(|it| group.weights[it.0] > 0.0) {
                for &(to, towards) in pulls.iter().filter(|it| it.0 != from) {
                    let moved =
                        |&it: &usize| (self.corners[to][it] - self.corners[from][it]).norm();
                    let cost = group.devices.iter().map(moved).sum();
                    shifts.extend((cost > 0.0).then_some(Shift {
                        group: index,
                        from,
                        to,
                        effect: towards - away,
                        cost,
                    }));
                }
            }
        }
        shifts
    }

    /// The cheapest two shifts that make up the `miss`, as far as their weights go. If no two do, it
    /// is the one that comes nearest.
    fn step<'s>(&self, shifts: &'s [Shift], miss: Complex) -> Option<Step<'s>> {
        let pairs = (0..shifts.len())
            .flat_map(|it| shifts[..it].iter().zip(std::iter::repeat(&shifts[it])));
        let exact = pairs.filter_map(|(one, other)| {
            let area = cross(one.effect, other.effect);
            self.lawful([
                (one, cross(miss, other.effect) / area),
                (other, cross(one.effect, miss) / area),
            ])
        });
        let cost = |(step, share): &(Step, f64)| {
            step.iter()
                .map(|(it, weight)| it.cost * weight)
                .sum::<f64>()
                / share
        };
        let single = || {
            let singles = shifts
                .iter()
                .filter(|it| it.cost <= self.most_cost * it.effect.norm());
            let singles = singles.filter_map(|it| {
                self.lawful([(it, dot(it.effect, miss) / it.effect.norm_sqr()), (it, 0.0)])
            });
            let left = |([(it, weight), _], _): &(Step, f64)| (miss - it.effect * weight).norm();
            singles.min_by(|a, b| left(a).total_cmp(&left(b)))
        };
        let exact = exact.filter(|it| cost(it) <= self.most_cost * miss.norm());
        let exact = exact.min_by(|a, b| cost(a).total_cmp(&cost(b)));
        Some(exact.or_else(single)?.0)
    }

    /// As much of a step as the weights allow, and that share of it. `None` if it would leave the
    /// cells, or take too much energy.
    fn lawful<'s>(&self, step: Step<'s>) -> Option<(Step<'s>, f64)> {
        if !step.iter().all(|it| it.1.is_finite() && it.1 >= 0.0) {
            return None;
        }
        let of_group =
            |step: Step<'s>, group| step.into_iter().filter(move |it| it.0.group == group);
        let room = step.map(|(shift, _)| {
            let taken = of_group(step, shift.group).filter(|it| it.0.from == shift.from);
            self.groups[shift.group].weights[shift.from] / taken.map(|it| it.1).sum::<f64>()
        });
        let part = room.into_iter().fold(1.0, f64::min);
        let step = step.map(|(shift, weight)| (shift, weight * part));
        let is_lawful = |(shift, _): (&Shift, f64)| {
            let (group, own) = (&self.groups[shift.group], || of_group(step, shift.group));
            let level = |corner: usize| self.triangulation.corners[corner].share;
            let more: f64 = own()
                .map(|(it, by)| (level(it.to) - level(it.from)) * by)
                .sum();
            let holds =
                |cell: &[u8; 3]| own().all(|(it, _)| it.to == 0 || cell.contains(&(it.to as u8)));
            (more <= 0.0 || share(self.triangulation, &group.weights) + more <= self.most_share)
                && self.cells(group).any(holds)
        };
        step.into_iter().all(is_lawful).then_some((step, part))
    }
}

/// The `energy_use` that a blend of corners stands for.
fn share(triangulation: &Triangulation, weights: &[f64]) -> f64 {
    let corners = triangulation.corners.iter().zip(weights);
    corners.map(|(corner, weight)| corner.share * weight).sum()
}
