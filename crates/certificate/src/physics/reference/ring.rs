//! Step 6 in a ring, whose terms are summed by parts.

use grid::Complex;

use super::deviation::Tube;
use super::network::{Mesh, RatedFlow, Row, inverse};
use super::sets::{Interval, Set, most};
use super::{Term, row_term};

/// What one term's deviation comes to in a ring.
pub struct Passage {
    /// What reaches its root, any bus's step, and the most of any |y_e|.
    pub passed: Set,
    pub step: Interval,
    pub moved: f64,
    /// For each rating of the network that is in it, the most of |y_F|.
    pub rated: Vec<(usize, f64)>,
}

struct Branch {
    ends: [usize; 2],
    /// The coupling in each end's equation.
    couplings: [Complex; 2],
    /// The mean R of its ends, the most of |d|, and the term's D.
    resistance: f64,
    steepest: f64,
    variance: Interval,
}

impl Branch {
    fn size(&self) -> f64 {
        self.couplings[0].norm()
    }

    /// φ c at each end.
    fn weighted(&self, weight: &dyn Fn(usize) -> Complex) -> [Complex; 2] {
        [0, 1].map(|end| weight(self.ends[end]) * self.couplings[end])
    }

    fn change(&self, weight: &dyn Fn(usize) -> Complex) -> Complex {
        self.weighted(weight)[0] - self.weighted(weight)[1]
    }

    fn mean(&self, weight: &dyn Fn(usize) -> Complex) -> Complex {
        0.5 * (self.weighted(weight)[0] + self.weighted(weight)[1])
    }
}

impl Tube<'_> {
    /// A mesh's branches, and the same mesh if each had the conductance |c|.
    fn branches(&self, mesh: &Mesh, term: Term) -> (Vec<Branch>, Mesh) {
        let network = self.blends.network;
        let is_own = |ends: &[usize; 2]| mesh.buses.contains(&network.layout.lower(*ends));
        let links = network.circuit.links.iter().map(|it| [it.high, it.low]);
        let links = Vec::from_iter(links.filter(is_own));
        let size = |j: usize, k: usize| network.coupling(j.max(k), j.min(k)).norm();
        let entry = |j: usize, k: usize| match j == k {
            true => mesh
                .buses
                .iter()
                .chain([&mesh.root])
                .map(|&it| size(j, it))
                .sum(),
            false => -size(j, k),
        };
        let row = |&j: &usize| mesh.buses.iter().map(|&k| entry(j, k).into()).collect();
        let real = Mesh {
            z: inverse(mesh.buses.iter().map(row).collect()),
            ..mesh.clone()
        };

        let branch = |[high, low]: [usize; 2]| {
            let e = |rows: &[Row], bus: usize| rows[bus].f * f64::from(bus != mesh.root);
            // Its row has w d for its flow.
            let own = |rows: &Vec<Row>| Row {
                f: e(rows, high) - e(rows, low),
                ..rows[mesh.buses[0]]
            };
            let rows = Vec::from_iter(
                self.blends
                    .witnesses
                    .iter()
                    .map(|it| it.each_ref().map(own)),
            );
            Branch {
                ends: [high, low],
                couplings: [network.coupling(high, low), network.coupling(low, high)],
                resistance: 0.5 * (real.impedance(high, high) + real.impedance(low, low)).re,
                steepest: most(rows.iter().flatten().map(|row| row.u().norm())),
                variance: row_term(term, &rows),
            }
        };
        (links.into_iter().map(branch).collect(), real)
    }

    /// `flows` has what hangs from each bus, and its root's y_w is within `given`.
    pub fn through_ring(
        &self,
        index: usize,
        (term, flows): (Term, &[Set]),
        given: Interval,
    ) -> Passage {
        let (network, mesh) = (self.blends.network, &self.blends.network.meshes[index]);
        let (branches, real) = self.branches(mesh, term);
        let sum = |value: &dyn Fn(&Branch) -> f64| branches.iter().map(value).sum::<f64>();
        let greatest = |value: &dyn Fn(&Branch) -> f64| most(branches.iter().map(value));
        let of_buses = |value: &dyn Fn(usize) -> f64| most(mesh.buses.iter().map(|&it| value(it)));
        let gains = |bus: usize| &self.gains[bus];
        let s = sum(&|it| it.size() * it.variance[1]);
        let x = greatest(&|it| it.size().powi(2) * it.variance[1]);

        // Each of these bounds part of a weighted sum of the terms.
        let crossed = |factor: &dyn Fn(&Branch) -> Complex| {
            s * sum(&|it| factor(it).norm_sqr() * it.resistance / it.size()).sqrt()
        };
        let peak = |weight: &dyn Fn(usize) -> Complex| {
            greatest(&|it| {
                it.weighted(weight)[0]
                    .norm()
                    .max(it.weighted(weight)[1].norm())
                    / it.size()
            })
        };
        let whole =
            |weight: &dyn Fn(usize) -> Complex| s * peak(weight) + crossed(&|it| it.change(weight));
        let turn = of_buses(&|it| (gains(it).turn - 1.0).norm() + gains(it).turn_radii[0]);
        let steepness = of_buses(&|it| gains(it).stretches[0].max(1.0)).powi(2)
            * sum(&|it| it.size() * it.resistance * it.steepest.powi(2)).sqrt();
        let turned =
            |weight: &dyn Fn(usize) -> Complex| turn * whole(weight) + steepness * s * peak(weight);

        let current = |bus: usize| {
            let (flow, own) = (flows[bus], gains(bus));
            Set::disc(
                flow.centre * own.turn,
                flow.centre.norm() * own.turn_radii[1] + flow.radius * own.stretches[1],
            )
        };
        let at_buses =
            |value: &dyn Fn(usize) -> f64| mesh.buses.iter().map(|&it| value(it)).sum::<f64>();
        let hosted = at_buses(&|k| of_buses(&|j| mesh.impedance(j, k).norm()) * current(k).size());
        let z = |j: usize| move |k: usize| mesh.impedance(j, k);
        let first = of_buses(&|j| whole(&z(j)) + turned(&z(j))) + hosted;
        let (swing, contraction) = (
            most([-given[0], given[1]].into_iter()),
            of_buses(&|it| gains(it).feedback),
        );
        let largest = (first + swing * of_buses(&|it| gains(it).ratio(0.0))) / (1.0 - contraction);
        let moved = first + contraction * largest;

        let left = |j: usize| {
            let flow = |it: &Branch| {
                it.size() * (real.impedance(it.ends[0], j) - real.impedance(it.ends[1], j))
            };
            crossed(&|it| it.change(&z(j)) - flow(it)) + turned(&z(j))
        };
        let gamma = of_buses(&|it| 2.0 * gains(it).ratio(0.0) + gains(it).stray / gains(it).floor);
        let eta = of_buses(&|it| gains(it).ratio(0.0) * gains(it).epsilon);
        let radius = 2.0 * (of_buses(&left) + hosted + contraction * largest) + gamma * moved;
        let signed =
            |sign: f64| sum(&|it| of_buses(&|j| sign * 2.0 * it.mean(&z(j)).re) * it.variance[1]);
        let step = [
            -signed(-1.0) - radius - eta * given[1].max(0.0),
            signed(1.0) + radius - eta * given[0].min(0.0),
        ];

        let at = |list: &[Complex], bus: usize| {
            mesh.buses
                .iter()
                .position(|&it| it == bus)
                .map(|it| list[it])
        };
        let share = |bus: usize| at(&mesh.shares, bus).unwrap_or(Complex::ONE);
        let unsigned = crossed(&|it| it.change(&share))
            + turned(&share)
            + largest * at_buses(&|it| share(it).norm() * gains(it).delta);
        let parts = branches
            .iter()
            .map(|it| Set::segment(it.mean(&share), it.variance));
        let parts = parts.chain(mesh.buses.iter().map(|&it| current(it).times(share(it))));
        let mut passed = parts.fold(Set::disc(Complex::ZERO, unsigned), Set::plus);
        passed.radius = passed
            .radius
            .min(passed.half_widths[0].hypot(passed.half_widths[1]));

        let highest = greatest(&|it| it.size() * it.steepest);
        let balance = (sum(&|it| it.size() * it.steepest.powi(2)) / highest.max(1e-9).powi(2))
            .sqrt()
            .max(1e-9);
        let rated = network
            .ratings
            .iter()
            .enumerate()
            .filter_map(|(place, rating)| {
                let weights = match &rating.flow {
                    RatedFlow::Meshed(own, weights) if *own == index => weights,
                    _ => return None,
                };
                let weight = |bus: usize| at(weights, bus).unwrap_or_default();
                let line = &self.blends.day.network.branches[rating.branch];
                let is_own =
                    |it: &Branch| it.ends == [line.from.max(line.to), line.from.min(line.to)];
                let jump = sum(&|it| {
                    f64::from(is_own(it)) * it.change(&weight).norm() * it.resistance.sqrt()
                        / it.size()
                });
                let terms = s * peak(&weight)
                    + crossed(&|it| it.change(&weight) * f64::from(!is_own(it)))
                    + turned(&weight);
                let others = at_buses(&|it| {
                    weight(it).norm() * (current(it).size() + gains(it).delta * largest)
                });
                Some((
                    place,
                    terms + jump * 0.5 * (balance * x + s / balance) + others,
                ))
            });
        Passage {
            passed,
            step,
            moved,
            rated: rated.collect(),
        }
    }
}
