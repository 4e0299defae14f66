//! Step 5: bounds on the equations' slopes, from one state near a blend to another.
//!
//! Let y be the change, and let a prime mark the second state. Exactly,
//!
//! ```text
//! y_l = Re(γ* y_F) - η y_w                 γ = (F + F′)/w′     η = |F|²/(w w′)
//! y_i = (y_G - a (y_e - u′ y_w)*) / ν*     a = i′/w            ν = 1 + u
//! ```
//!
//! A blend's u is a mean of its states' u, and so is its i/w. So their hulls bound these *gains*.

use grid::Complex;

use super::couplings::Coupling;
use super::state::State;
use super::tube::{Tube, Width};
use crate::network::Network;
use crate::numbers::{Disc, Gain, Interval, Region, abs, up};

/// More than the share that a state's figure has lost to rounding, and that its products with a deviation will.
const LOST: f64 = 8.0 * f64::EPSILON;

/// One row, over some states.
#[derive(Clone, Copy)]
pub struct Ranges {
    pub w: Interval,
    /// Of w at the band's high end over w at its low end.
    pub swings: Interval,
    /// The most of |u|, and of each of its parts.
    epsilon: f64,
    parts: [f64; 2],
}

pub struct Gains {
    /// For each bus in turn, its u in each of so many states.
    u: Vec<Complex>,
    states: usize,
    /// By bus.
    pub ranges: Vec<Ranges>,
    rows: Vec<RowGains>,
    /// By mesh and place.
    meshes: Vec<Vec<MeshGains>>,
    /// By bus, or empty if nothing responds.
    pub couplings: Vec<Option<Coupling>>,
}

struct RowGains {
    /// γ is within `blur` of `scale` times the blend's u.
    scale: Interval,
    blur: f64,
    eta: Interval,
}

#[derive(Default)]
struct MeshGains {
    /// Each state's u* and i/w. The true u* and a are within `slips` of one mean of these.
    each: Vec<[Complex; 2]>,
    slips: [f64; 2],
    /// 1/ν*, a and u′.
    turn: Gain,
    a: Gain,
    u: Gain,
}

impl Ranges {
    /// Takes each witness's figures at the low end of the band and then at the high end.
    fn new(u: &[Complex], w: &[f64]) -> Self {
        let parts = [span(u, |u| u.re), span(u, |u| u.im)];
        let swings = w
            .chunks_exact(2)
            .map(|ends| Interval::of(ends[1] / ends[0]));
        Self {
            w: span(w, |w| w),
            // The sum rounds the quotients outwards.
            swings: swings.reduce(Interval::hull).unwrap_or_default() + 0.0,
            epsilon: up(span(u, |u| u.norm_sqr()).high.sqrt()),
            parts: parts.map(|it| up(it.size())),
        }
    }

    pub fn rho(&self) -> f64 {
        up(0.5 * (self.swings.high - self.swings.low) / self.swings.low)
    }

    /// The most of 1/w, where w deviates from a blend's by `y_w`.
    fn over_floor(&self, y_w: Interval) -> f64 {
        (Interval::of(1.0) / (y_w + self.w.low)).high
    }

    /// How far x/w can be from a blend's, which is at most `size`, if x strays by `stray`.
    fn slip(&self, size: f64, stray: f64, y_w: Interval) -> f64 {
        up((stray + size * y_w.size()) * self.over_floor(y_w))
    }
}

impl Gains {
    /// For any blend of some witnesses, from a state within one tube round it to a state within another.
    pub fn new(network: &Network, witnesses: &[&[State; 2]], tubes: [&Tube; 2]) -> Self {
        let states = Vec::from_iter(witnesses.iter().copied().flatten());
        let u = transposed(states.iter().map(|it| &it.u[..]).collect());
        let w = transposed(states.iter().map(|it| &it.w[..]).collect());
        let of = |bus: usize| bus * states.len()..(bus + 1) * states.len();
        let ranges =
            Vec::from_iter((0..network.len()).map(|bus| Ranges::new(&u[of(bus)], &w[of(bus)])));
        let widths = |bus: usize| tubes.map(|tube| tube.of_row(network, bus));
        let meshes = network.meshes.iter().enumerate().map(|(index, mesh)| {
            let a = transposed(states.iter().map(|it| &it.a[index][..]).collect());
            let others = mesh.others().map(|(place, bus)| {
                MeshGains::new(&ranges[bus], (&u[of(bus)], &a[of(place)]), widths(bus))
            });
            [MeshGains::default()].into_iter().chain(others).collect()
        });
        Self {
            rows: (0..network.len())
                .map(|bus| RowGains::new(&ranges[bus], widths(bus)))
                .collect(),
            meshes: meshes.collect(),
            couplings: Vec::new(),
            states: states.len(),
            u,
            ranges,
        }
    }

    /// A row's y_l.
    #[inline]
    pub fn loss(&self, bus: usize, y_f: Region, y_w: Interval) -> Interval {
        let (RowGains { scale, blur, eta }, ranges) = (&self.rows[bus], &self.ranges[bus]);
        let each_u = &self.u[bus * self.states..][..self.states];
        let of_centre = span(each_u, |u| u.re * y_f.centre.re + u.im * y_f.centre.im);
        let along = of_centre + Interval::within(up(y_f.spread(ranges.parts, ranges.epsilon)));
        along * *scale + Interval::within(up(blur * y_f.size())) - y_w * *eta
    }

    /// A typical γ₀, and all of a row's y_l but Re(γ₀* y_F).
    pub fn split_loss(&self, bus: usize, y_f: Region, y_w: Interval) -> (Complex, Interval) {
        let RowGains { scale, blur, eta } = &self.rows[bus];
        let u = hull(&self.u[bus * self.states..][..self.states], |u| u).disc();
        let gamma = (u * *scale).widened(*blur);
        (
            gamma.centre,
            Interval::within(up(gamma.radius * y_f.size())) - y_w * *eta,
        )
    }

    /// Holds the 1/ν* of a mesh's bus.
    pub fn turn(&self, (mesh, place): (usize, usize)) -> Disc {
        self.meshes[mesh][place].turn.disc
    }

    /// The y_i of a mesh's bus. With m for (y_e - u′ y_w)*, and any guess c, it is c + (y_G - c - u* c - a m)/ν*.
    #[inline]
    pub fn current(
        &self,
        (mesh, place): (usize, usize),
        y_g: Region,
        y_e: Disc,
        y_w: Interval,
    ) -> Region {
        let MeshGains {
            each,
            slips,
            turn,
            a,
            u,
        } = &self.meshes[mesh][place];
        let m = (y_e - Region::segment(*u, y_w).disc()).conj();
        let c = (y_g.centre - a.disc.centre * m.centre) * turn.disc.centre;
        // The two products are a change of loss, and partly cancel in each state.
        let unsure = slips[0] * abs(c) + slips[1] * abs(m.centre) + a.size * m.radius;
        let lost = hull(each, |[u, a]| -(u * c + a * m.centre)).widened(unsure);
        (y_g + Disc::of(-c).into() + lost).times(*turn) + Disc::of(c).into()
    }
}

impl RowGains {
    /// Each bound is greatest at the blends' least w.
    fn new(ranges: &Ranges, [from, to]: [Width; 2]) -> Self {
        let (w, over_floor) = (ranges.w.low, ranges.over_floor(to.w));
        let flow = ranges.epsilon * w + from.f;

        Self {
            scale: Interval::of(2.0 * w) / (to.w + w),
            blur: up((from.f + to.f + LOST * flow) * over_floor),
            eta: Interval::new(
                0.0,
                up(flow * flow * ranges.over_floor(from.w) * over_floor),
            ),
        }
    }
}

impl MeshGains {
    /// Takes each state's u and i/w.
    fn new(
        ranges: &Ranges,
        (each_u, each_a): (&[Complex], &[Disc]),
        [from, to]: [Width; 2],
    ) -> Self {
        let u = Gain {
            disc: hull(each_u, |u| u).disc(),
            size: ranges.epsilon,
        };
        let a = Gain {
            disc: hull(each_a, |a| a.centre).disc(),
            size: up(span(each_a, |a| a.centre.norm_sqr()).high.sqrt()),
        };
        let of_u = |to: Width| up(ranges.slip(u.size, to.f, to.w) + LOST * u.size);
        let lost = span(each_a, |a| a.radius).high + LOST * a.size;
        let slips = [
            of_u(from),
            up(ranges.slip(a.size + lost, to.i, from.w) + lost),
        ];
        let nu = u.disc.widened(slips[0]) + 1.0;
        // |ν| is at least its part along any direction.
        let direction = nu.centre.conj() / up(abs(nu.centre));
        let nearest = span(each_u, |u| (u * direction).re) + direction.re - slips[0];
        Self {
            each: each_u
                .iter()
                .zip(each_a)
                .map(|(u, a)| [u.conj(), a.centre])
                .collect(),
            slips,
            turn: Gain {
                disc: nu.conj().inverse(),
                size: (Interval::of(1.0) / nearest).high,
            },
            a: a.widened(slips[1]),
            u: u.widened(of_u(to)),
        }
    }
}

/// Holds every mean of one point of each state.
#[inline]
fn hull<T: Copy>(states: &[T], point: impl Fn(T) -> Complex) -> Region {
    let re = Disc::from(span(states, |it| point(it).re));
    let im = Disc::from(span(states, |it| point(it).im));
    let centre = Complex::new(re.centre.re, im.centre.re);
    Region {
        centre,
        radius: up(span(states, |it| (point(it) - centre).norm_sqr())
            .high
            .sqrt()),
        half_widths: [re.radius, im.radius],
    }
}

/// The first entry of each list, then the second of each, and so on.
fn transposed<T: Copy>(lists: Vec<&[T]>) -> Vec<T> {
    let mut all = Vec::with_capacity(lists.len() * lists[0].len());
    for place in 0..lists[0].len() {
        all.extend(lists.iter().map(|list| list[place]));
    }
    all
}

/// The least and the most of a figure of each state. All states are finite.
#[inline]
fn span<T: Copy>(states: &[T], figure: impl Fn(T) -> f64) -> Interval {
    // The band's two ends go side by side, which halves the wait for each comparison.
    let (mut low, mut high) = ([f64::MAX; 2], [f64::MIN; 2]);
    for ends in states.as_chunks::<2>().0 {
        for end in 0..2 {
            let own = figure(ends[end]);
            low[end] = if low[end] < own { low[end] } else { own };
            high[end] = if high[end] > own { high[end] } else { own };
        }
    }
    Interval::new(low[0], high[0]).hull(Interval::new(low[1], high[1]))
}
