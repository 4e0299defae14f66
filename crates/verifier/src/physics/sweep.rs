//! Step 6: the deviation that one term causes.
//!
//! Given the gains' true values, the equations for y are linear. A *sweep* takes each y_w and y_e that feeds back
//! as given, and finds all of y: up the tree as flows, and down it as squared voltages. The deviation is its fixed point.

use grid::Complex;

use super::couplings::{Coupling, times};
use super::gains::Gains;
use super::terms::Term;
use crate::budget::Tally;
use crate::network::{Bound, Network, Part, RatedFlow, Rating};
use crate::numbers::{Disc, Gain, Interval, Region, max, most, up};

const MOST_SWEEPS: usize = 100;
/// What solving for the responses at a bus adds to a sweep's one visit.
const COUPLING_VISITS: usize = 1;

/// Either is sound.
#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    Usual,
    /// Takes up to ten times as long, and confirms what was proved with next to no slack.
    Utmost,
}

/// Lists are by bus.
#[derive(Clone)]
pub struct Deviation {
    /// Of its own squared voltage.
    pub w: Vec<Interval>,
    /// Of its row's F, which in a mesh is its e.
    pub f: Vec<Region>,
    /// In a mesh, the most of |y_i|.
    pub i: Vec<f64>,
    /// By mesh and place: how far y_i can be from the current that the centres of y_e need.
    unsure: Vec<Vec<f64>>,
}

/// Finds deviations under any gains whose true values are within those that it was made with.
pub struct Sweeper<'a> {
    network: &'a Network,
    effort: Effort,
    tally: &'a Tally<'a>,
    /// What a sweep with no term makes of a box U round 0, which holds that with ½ to spare at every y_w and y_e.
    /// So sweeps contract. And if one takes a box B to within δ of itself, it takes B + 2δU into itself.
    unit: Deviation,
}

impl<'a> Sweeper<'a> {
    /// `None` if sweeps may not contract.
    pub fn new(
        network: &'a Network,
        gains: &Gains,
        effort: Effort,
        tally: &'a Tally<'a>,
    ) -> Option<Self> {
        let sizes = |y: &Deviation, more: f64| {
            let disc = |it: &Region| Disc::new(Complex::ZERO, up(it.size() + more)).into();
            let interval = |it: &Interval| Interval::within(up(it.size() + more));
            Deviation {
                w: y.w.iter().map(interval).collect(),
                f: y.f.iter().map(disc).collect(),
                ..Deviation::none(network)
            }
        };
        let (term, mut unit) = (Term::none(network.len()), Deviation::none(network));
        for _ in 0..MOST_SWEEPS {
            let given = sizes(&unit, 1.0);
            unit = sweep(network, (gains, Bound::Exact), &term, &given, tally);
            if sizes(&unit, 0.5).beyond(network, &given) <= 0.0 {
                return Some(Self {
                    network,
                    effort,
                    tally,
                    unit,
                });
            }
        }
        None
    }

    /// It holds the fixed point whatever the sweeps `start` from, and however few there are. They stop once one
    /// moves it by a small share of its size, and the unit bounds the rest.
    pub fn deviation(&self, gains: &Gains, term: &Term, start: Option<&Deviation>) -> Deviation {
        let Self { network, unit, .. } = self;
        let (share, bound) = match self.effort {
            Effort::Usual if term.is_wide => (1e-3, Bound::Exact),
            Effort::Usual => (1e-2, Bound::Sparse),
            Effort::Utmost => (1e-5, Bound::Exact),
        };
        let mut y = start.cloned().unwrap_or_else(|| Deviation::none(network));
        let mut delta = 0.0;
        for _ in 0..MOST_SWEEPS {
            let next = sweep(network, (gains, bound), term, &y, self.tally);
            let last = std::mem::replace(&mut y, next);
            delta = y.beyond(network, &last);
            let enough = share * most(y.w.iter().map(|it| it.size()));
            if delta.is_nan() || (delta <= enough && last.beyond(network, &y) <= enough) {
                break;
            }
        }
        let rest = |size: f64| up(2.0 * delta * size);
        for bus in 0..network.len() {
            y.w[bus] = y.w[bus] + Interval::within(rest(unit.w[bus].size()));
            y.f[bus] = y.f[bus].widened(rest(unit.f[bus].size()));
            y.i[bus] = up(y.i[bus] + rest(unit.i[bus]));
        }
        let of_unit = unit.unsure.iter().flatten();
        for (own, &unit) in y.unsure.iter_mut().flatten().zip(of_unit) {
            *own = up(*own + rest(unit));
        }
        y
    }
}

impl Deviation {
    fn none(network: &Network) -> Self {
        let unsure = network.meshes.iter().map(|it| vec![0.0; it.buses.len()]);
        Self {
            w: vec![Interval::ZERO; network.len()],
            f: vec![Region::default(); network.len()],
            i: vec![0.0; network.len()],
            unsure: unsure.collect(),
        }
    }

    /// The deviation of a rating's flow + β w.
    pub fn rated(&self, network: &Network, rating: &Rating) -> Region {
        let flow = match rating.flow {
            RatedFlow::Branch(alpha) => self.f[rating.frame].times(alpha),
            RatedFlow::Meshed { mesh, reading } => {
                let (mesh, unsure) = (&network.meshes[mesh], &self.unsure[mesh]);
                let of_centres = mesh.read(reading, |bus| self.f[bus].centre);
                of_centres.widened(mesh.reach(reading, unsure)).into()
            }
        };
        flow + Region::segment(rating.beta, self.w[rating.frame])
    }

    /// The most by which any of its y_w and y_e reaches beyond another's.
    fn beyond(&self, network: &Network, other: &Self) -> f64 {
        let in_w = (self.w.iter().zip(&other.w))
            .map(|(&own, other)| max((own - other.high).high, -(own - other.low).low));
        let in_e = network
            .meshes
            .iter()
            .flat_map(|it| it.others())
            .map(|(_, bus)| {
                let reach = (self.f[bus].disc() - other.f[bus].centre).size();
                (Interval::of(reach) - other.f[bus].radius).high
            });
        most(in_w.chain(in_e))
    }
}

fn sweep(
    network: &Network,
    (gains, bound): (&Gains, Bound),
    term: &Term,
    given: &Deviation,
    tally: &Tally,
) -> Deviation {
    #[cfg(test)]
    super::tests::budget::SWEEPS.with(|it| it.set(it.get() + 1));
    tally.add(network.len() + COUPLING_VISITS * gains.couplings.iter().flatten().count());
    // Going up, each w is only its bus's own step, and a mesh's f is y_G until the mesh is reached.
    let mut y = Deviation::none(network);
    for bus in 0..network.len() {
        y.f[bus] = term.flows[bus] + Region::segment(network.slopes[bus], given.w[bus]);
        y.w[bus] = term.steps[bus];
    }
    let coupling = |bus: usize| gains.couplings.get(bus).and_then(Option::as_ref);
    let loss =
        |bus: usize, y_f| gains.loss(bus, y_f, given.w[network.frames[bus]]) - term.variances[bus];
    for &part in network.parts.iter().rev() {
        match part {
            Part::Branch {
                bus,
                parent,
                z,
                z_squared,
            } => {
                let (mut y_f, y_l) = (y.f[bus], loss(bus, y.f[bus]));
                y.w[bus] = y.w[bus] + y_f.along(z) * 2.0 - z_squared * y_l;
                match coupling(bus) {
                    None => {}
                    Some(own) if network.held[bus].is_some() => {
                        y_f += times(own.passed, term.steps[bus])
                    }
                    Some(own) => y_f = own.answered(y_f, z, term.steps[bus] - z_squared * y_l),
                }
                y.f[parent] += y_f
                    + Region::segment(
                        Gain {
                            disc: z.disc.conj(),
                            ..z
                        },
                        -y_l,
                    );
            }
            Part::Mesh(index) => {
                let mesh = &network.meshes[index];
                let (root, mut currents) = (mesh.root(), vec![Disc::ZERO; mesh.buses.len()]);
                let taken = |bus: usize| coupling(bus).filter(|_| network.takes_slopes(root));
                for (place, bus) in mesh.others() {
                    let (at, share) = ((index, place), mesh.shares[place]);
                    let current = |y_g| gains.current(at, y_g, given.f[bus].disc(), given.w[root]);
                    let answer = |it: &Coupling| times(it.own, given.w[bus]);
                    let y_i = current(coupling(bus).map_or(y.f[bus], |it| y.f[bus] + answer(it)));
                    // The root has all of such an answer but what the mesh changes in it.
                    let passed = taken(bus).map_or(y_i.times(share), |it| {
                        current(y.f[bus]).times(share)
                            + answer(it).times(share * gains.turn(at) - 1.0)
                    });
                    y.f[root] += passed;
                    (currents[place], y.i[bus]) = (y_i.disc(), y_i.size());
                }
                let y_e;
                (y_e, y.unsure[index]) = mesh.respond(&currents, bound);
                for (place, bus) in mesh.others() {
                    y.f[bus] = y_e[place].into();
                    y.w[bus] = y.w[bus] + y_e[place].re() * 2.0 + loss(bus, y.f[bus]);
                    if let Some(it) = taken(bus) {
                        y.f[root] += times(it.own, y.w[bus]);
                    }
                }
            }
        }
    }
    for &part in &network.parts {
        match part {
            Part::Branch { bus, .. } if network.held[bus].is_some() => y.w[bus] = term.steps[bus],
            Part::Branch { bus, parent, .. } => {
                let whole = y.w[bus] + y.w[parent];
                y.w[bus] = coupling(bus).map_or(whole, |it| whole * it.damping);
            }
            Part::Mesh(index) => {
                let mesh = &network.meshes[index];
                mesh.others()
                    .for_each(|(_, bus)| y.w[bus] = y.w[bus] + y.w[mesh.root()]);
            }
        }
    }
    for (bus, own) in gains.couplings.iter().enumerate() {
        if let Some(own) = own
            && network.frames[bus] == bus
        {
            y.f[bus] += times(own.own, y.w[bus]);
        }
    }
    y
}
