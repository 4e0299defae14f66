//! Step 6: the deviation that one source causes.

use std::cell::OnceCell;

use grid::Complex;

use super::network::{Mesh, RatedFlow};
use super::sets::{Interval, Set, combine, most};
use super::tube::{Gains, Widths};
use super::{Blends, Source, Term};

#[derive(Clone)]
pub struct Deviation {
    /// For each bus, y_w.
    pub voltages: Vec<Interval>,
    /// For each bus, its row's y_F. The first is what reaches the interface.
    pub flows: Vec<Set>,
    /// For each rating, y_F.
    pub rated: Vec<Set>,
}

impl Deviation {
    /// The least and the most of any y_w, with 0.
    pub fn reach(&self) -> Interval {
        [
            -most(self.voltages.iter().map(|it| -it[0])),
            most(self.voltages.iter().map(|it| it[1])),
        ]
    }
}

pub struct Tube<'a> {
    pub blends: &'a Blends<'a>,
    pub gains: Vec<Gains>,
    pub rise: f64,
    axes: Vec<Complex>,
    /// What comes of every squared voltage that moves l rising by 0 to 1.
    unit: OnceCell<Deviation>,
}

/// Which slopes a sweep takes: from a blend to a state of the tube, or between two such states.
#[derive(Clone, Copy, PartialEq)]
pub enum Slopes {
    FromBlend,
    Between,
}

impl<'a> Tube<'a> {
    /// Each row's axis may be any unit number.
    pub fn new(blends: &'a Blends, widths: &Widths, axes: Vec<Complex>) -> Self {
        Self {
            gains: blends.gains(widths, &axes),
            blends,
            axes,
            rise: widths.rise,
            unit: OnceCell::new(),
        }
    }

    /// The most that any squared voltage differs between two states, if those that move l differ by 1.
    /// Below 1, the tube holds only one solution.
    pub fn contraction(&self) -> f64 {
        let given = vec![[-1.0, 1.0]; self.gains.len()];
        self.sweep(&Source::none(given.len()), &given, Slopes::Between)
            .reach()[1]
    }

    /// Of both kinds of forecast error.
    pub fn doubt(&self) -> Deviation {
        let [one, other] = [Term::Loads, Term::Shortfall].map(|term| self.deviation(term));
        let sum =
            |one: &[Set], other: &[Set]| one.iter().zip(other).map(|(a, b)| a.plus(*b)).collect();
        Deviation {
            voltages: (one.voltages.iter().zip(&other.voltages))
                .map(|(a, b)| [a[0] + b[0], a[1] + b[1]])
                .collect(),
            flows: sum(&one.flows, &other.flows),
            rated: sum(&one.rated, &other.rated),
        }
    }

    /// A sweep with no feedback from the voltages, and the unit, bound how far any of those moves.
    /// A second sweep then has each bus's own bound.
    pub fn deviation(&self, term: Term) -> Deviation {
        let source = &self.blends.source(term);
        let uniform = |given: Interval| vec![given; self.gains.len()];
        let unit = self.unit.get_or_init(|| {
            self.sweep(
                &Source::none(self.gains.len()),
                &uniform([0.0, 1.0]),
                Slopes::FromBlend,
            )
        });
        let first = self.sweep(source, &uniform([0.0; 2]), Slopes::FromBlend);
        // fall = first's + fall × with + rise × against, and the same the other way.
        let ([against, with], [fall, rise]) =
            (unit.reach().map(f64::abs), first.reach().map(f64::abs));
        let determinant = (1.0 - with).powi(2) - against.powi(2);
        let [fall, rise] = [[fall, rise], [rise, fall]]
            .map(|[own, other]| ((1.0 - with) * own + against * other) / determinant);
        let closed = |(own, unit): (&Interval, &Interval)| {
            [
                own[0] + rise * unit[0] - fall * unit[1],
                own[1] + rise * unit[1] - fall * unit[0],
            ]
        };
        let given: Vec<Interval> = first
            .voltages
            .iter()
            .zip(&unit.voltages)
            .map(closed)
            .collect();
        let mut second = self.sweep(source, &given, Slopes::FromBlend);
        for (own, given) in second.voltages.iter_mut().zip(given) {
            *own = [own[0].max(given[0]), own[1].min(given[1])];
        }
        second
    }

    /// Up the rows as flows, and down them as squared voltages. `given` has the y_w that move each l.
    fn sweep(&self, source: &Source, given: &[Interval], slopes: Slopes) -> Deviation {
        let network = self.blends.network;
        let (mut flows, mut steps) = (source.injected.clone(), vec![[0.0; 2]; given.len()]);
        let mut currents = vec![Vec::new(); network.meshes.len()];
        let mut in_rings = Vec::new();
        for &bus in network.layout.order.iter().rev() {
            for (index, (mesh, currents)) in network.meshes.iter().zip(&mut currents).enumerate() {
                if mesh.root != bus {
                    continue;
                }
                if let Some(term) = source.term.filter(|_| mesh.is_ring) {
                    let found = self.through_ring(index, (term, &flows), given[bus]);
                    flows[bus] = flows[bus].plus(found.passed);
                    for &own in &mesh.buses {
                        (flows[own], steps[own]) =
                            (Set::disc(Complex::ZERO, found.moved), found.step);
                    }
                    in_rings.extend(found.rated);
                    continue;
                }
                let rises;
                (*currents, rises) = self.through_mesh(mesh, (source, &flows), given[bus], slopes);
                let mut passed = combine(&mesh.shares, currents);
                if source.term.is_none() {
                    self.keep_box(mesh, (&flows, currents), &mut passed);
                }
                flows[bus] = flows[bus].plus(passed);
                for (&own, rise) in mesh.buses.iter().zip(rises) {
                    let (loss, real) = (
                        self.loss(own, (source, rise), given[bus], slopes),
                        rise.along(2.0.into()),
                    );
                    (flows[own], steps[own]) = (rise, [real[0] + loss[0], real[1] + loss[1]]);
                }
            }
            if bus > 0 && network.layout.mesh_of[bus].is_none() {
                let (z, parent) = (network.z(bus), network.parent(bus));
                let (loss, real) = (
                    self.loss(bus, (source, flows[bus]), given[bus], slopes),
                    flows[bus].along(2.0 * z),
                );
                steps[bus] = [
                    real[0] - z.norm_sqr() * loss[1],
                    real[1] - z.norm_sqr() * loss[0],
                ];
                flows[parent] = flows[parent]
                    .plus(flows[bus])
                    .plus(Set::segment(-z.conj(), loss));
            }
        }
        let mut voltages = vec![[source.at_interface; 2]; given.len()];
        for &bus in &network.layout.order[1..] {
            voltages[bus] =
                [0, 1].map(|side| voltages[network.parent(bus)][side] + steps[bus][side]);
        }
        let rated = network.ratings.iter().map(|rating| match &rating.flow {
            RatedFlow::Branch(alpha) => flows[rating.frame].times(*alpha),
            RatedFlow::Meshed(mesh, weights) => combine(weights, &currents[*mesh]),
        });
        let mut rated: Vec<Set> = rated.collect();
        for (place, radius) in in_rings {
            rated[place] = Set::disc(Complex::ZERO, radius);
        }
        Deviation {
            rated,
            voltages,
            flows,
        }
    }

    /// Each bus's own deviation reaches the root nearly as it is, so their boxes add up.
    fn keep_box(&self, mesh: &Mesh, (flows, currents): (&[Set], &[Set]), passed: &mut Set) {
        for (part, own) in passed.half_widths.iter_mut().enumerate() {
            let width = |((&bus, share), current): ((&usize, &Complex), &Set)| {
                let (gains, flow) = (&self.gains[bus], flows[bus]);
                let turned = (share * gains.turn - 1.0).norm() + share.norm() * gains.turn_radii[1];
                let rest = current.radius - flow.radius * gains.stretches[1];
                flow.half_widths[part] + turned * flow.radius + share.norm() * rest
            };
            *own = own.min(
                mesh.buses
                    .iter()
                    .zip(&mesh.shares)
                    .zip(currents)
                    .map(width)
                    .sum(),
            );
        }
    }

    /// y_l = Re(γ* y_F) - η y_w - variance.
    fn loss(
        &self,
        bus: usize,
        (source, flow): (&Source, Set),
        [fall, rise]: Interval,
        slopes: Slopes,
    ) -> Interval {
        let gains = &self.gains[bus];
        let (strays, eta) = match slopes {
            Slopes::FromBlend => (gains.stray / gains.floor, gains.ratio(0.0) * gains.epsilon),
            Slopes::Between => (
                2.0 * gains.stray / gains.floor,
                gains.ratio(gains.stray).powi(2),
            ),
        };
        let turned = flow.centre / self.axes[bus];
        let (mut middle, mut half) = (0.0, 0.0);
        for ([least, most], part) in gains.boxed.into_iter().zip([turned.re, turned.im]) {
            (middle, half) = (
                middle + (most + least) * part,
                half + (most - least + strays) * part.abs(),
            );
        }
        let (gamma, [least, most]) = (2.0 * gains.ratio(0.0) + strays, source.variances[bus]);
        let (in_disc, of_radius) = (gamma * flow.centre.norm(), gamma * flow.radius);
        [
            (middle - half).max(-in_disc) - of_radius - eta * rise.max(0.0) - most,
            (middle + half).min(in_disc) + of_radius - eta * fall.min(0.0) - least,
        ]
    }

    /// The y_i and the y_e of a mesh's buses, if its root's y_w is within `given`.
    fn through_mesh(
        &self,
        mesh: &Mesh,
        (source, flows): (&Source, &[Set]),
        given: Interval,
        slopes: Slopes,
    ) -> (Vec<Set>, Vec<Set>) {
        let gains = |place: usize| &self.gains[mesh.buses[place]];
        let places = || 0..mesh.buses.len();
        let current = |place: usize| {
            let (gains, bus) = (gains(place), mesh.buses[place]);
            let turned = |kind: usize, set: Set| {
                Set::disc(
                    set.centre * gains.turn,
                    set.centre.norm() * gains.turn_radii[kind] + set.radius * gains.stretches[kind],
                )
            };
            turned(0, source.residuals[bus]).plus(turned(1, flows[bus]))
        };
        let direct: Vec<Set> = places().map(current).collect();
        let first: Vec<Set> = mesh.z.iter().map(|row| combine(row, &direct)).collect();

        // Between two states, both ν are in the tube.
        let is_between = slopes == Slopes::Between;
        let stretched = most(places().map(|it| {
            (gains(it).growths[1] / gains(it).growths[0])
                .max(gains(it).stretches[1] / gains(it).stretches[0])
        }));
        let scale = if is_between { stretched.max(1.0) } else { 1.0 };
        let feedback: Vec<f64> = places().map(|it| scale * gains(it).feedback).collect();

        let swing = most([-given[0], given[1]].into_iter());
        let moved = |place: usize| {
            first[place].size()
                + swing * gains(place).ratio(gains(place).stray * f64::from(is_between))
        };
        let largest = most(places().map(moved)) / (1.0 - most(feedback.iter().copied()));
        let fed_back =
            |place: usize| scale * gains(place).delta * (moved(place) + feedback[place] * largest);
        let currents: Vec<Set> = places()
            .map(|it| direct[it].plus(Set::disc(Complex::ZERO, fed_back(it))))
            .collect();
        let rise = |place: usize| {
            let second = combine(&mesh.z[place], &currents);
            Set::disc(
                second.centre,
                second
                    .radius
                    .min(first[place].radius + feedback[place] * largest),
            )
        };
        let rises = places().map(rise).collect();
        (currents, rises)
    }
}
