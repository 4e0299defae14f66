//! Step 6: the deviation that one term causes.
//!
//! Given the gains' true values, the equations for y are linear. A *sweep* takes each y_w and y_e that feeds back
//! as given, and finds all of y: up the tree as flows, and down it as squared voltages. The deviation is its fixed point.

use grid::Complex;

use super::gains::Gains;
use super::terms::Term;
use crate::network::{Bound, Network, Part, RatedFlow, Rating};
use crate::numbers::{Disc, Gain, Interval, Region, max, most, up};

const MOST_SWEEPS: usize = 100;
/// Sweeps stop once one moves the deviation by this share of its size. The unit bounds the rest.
const SETTLED: f64 = 0.01;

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

/// What a sweep with no term makes of a box U round 0, which holds that with ½ to spare at every y_w and y_e.
///
/// So sweeps contract. And if one takes a box B to within δ of itself, it takes B + 2δU into itself.
pub struct Unit(Deviation);

impl Unit {
    /// It serves all gains whose true values are within these. `None` if sweeps may not contract.
    pub fn new(network: &Network, gains: &Gains) -> Option<Self> {
        let (term, mut last) = (
            Term::none(network.len(), Bound::Exact),
            Deviation::none(network),
        );
        for _ in 0..MOST_SWEEPS {
            let sizes = |y: &Deviation, more: f64| {
                let disc = |it: &Region| Disc::new(Complex::ZERO, up(it.size() + more)).into();
                Deviation {
                    w: y.w
                        .iter()
                        .map(|it| Interval::within(up(it.size() + more)))
                        .collect(),
                    f: y.f.iter().map(disc).collect(),
                    ..Deviation::none(network)
                }
            };
            let given = sizes(&last, 1.0);
            last = sweep(network, gains, &term, &given);
            if sizes(&last, 0.5).beyond(network, &given) <= 0.0 {
                return Some(Self(last));
            }
        }
        None
    }
}

impl Deviation {
    pub fn none(network: &Network) -> Self {
        Self {
            w: vec![Interval::ZERO; network.len()],
            f: vec![Region::default(); network.len()],
            i: vec![0.0; network.len()],
            unsure: network
                .meshes
                .iter()
                .map(|it| vec![0.0; it.buses.len()])
                .collect(),
        }
    }

    /// A term's deviation. It holds the fixed point whatever the sweeps start from, and however few there are.
    pub fn of(
        network: &Network,
        (gains, Unit(unit)): (&Gains, &Unit),
        term: &Term,
        start: Self,
    ) -> Self {
        let (mut y, mut delta) = (start, 0.0);
        for _ in 0..MOST_SWEEPS {
            let next = sweep(network, gains, term, &y);
            let last = std::mem::replace(&mut y, next);
            delta = y.beyond(network, &last);
            let enough = SETTLED * most(y.w.iter().map(|it| it.size()));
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
        for (own, &unit) in y
            .unsure
            .iter_mut()
            .flatten()
            .zip(unit.unsure.iter().flatten())
        {
            *own = up(*own + rest(unit));
        }
        y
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

fn sweep(network: &Network, gains: &Gains, term: &Term, given: &Deviation) -> Deviation {
    // Going up, each w is only its bus's own step, and a mesh's f is y_G until the mesh is reached.
    let mut y = Deviation::none(network);
    for bus in 0..network.len() {
        y.f[bus] = term.flows[bus] + Region::segment(network.slopes[bus], given.w[bus]);
        y.w[bus] = term.steps[bus];
    }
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
                let (y_f, y_l) = (y.f[bus], loss(bus, y.f[bus]));
                y.w[bus] = y.w[bus] + y_f.along(z) * 2.0 - z_squared * y_l;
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
                let mut currents = vec![Disc::ZERO; mesh.buses.len()];
                for (place, bus) in mesh.others() {
                    let y_i = gains.current(
                        (index, place),
                        y.f[bus],
                        given.f[bus].disc(),
                        given.w[mesh.root()],
                    );
                    y.f[mesh.root()] += y_i.times(mesh.shares[place]);
                    (currents[place], y.i[bus]) = (y_i.disc(), y_i.size());
                }
                let y_e;
                (y_e, y.unsure[index]) = mesh.respond(&currents, term.bound);
                for (place, bus) in mesh.others() {
                    y.f[bus] = y_e[place].into();
                    y.w[bus] = y.w[bus] + y_e[place].re() * 2.0 + loss(bus, y.f[bus]);
                }
            }
        }
    }
    for &part in &network.parts {
        match part {
            Part::Branch { bus, parent, .. } => y.w[bus] = y.w[bus] + y.w[parent],
            Part::Mesh(index) => {
                let mesh = &network.meshes[index];
                mesh.others()
                    .for_each(|(_, bus)| y.w[bus] = y.w[bus] + y.w[mesh.root()]);
            }
        }
    }
    y
}
