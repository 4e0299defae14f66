//! Encloses the flow in every link, over all feasible dispatches of one period.
//!
//! Losses are convex in the flows, so a bound towards import needs a ceiling on them. The
//! enclosures give each link a [`Cut`], which is such a ceiling, and a first loose outer polygon.
//!
//! A tree's flow is what hangs below it, less the losses, which polygons follow closely. In the
//! meshed core, discs of current go through the linear network.

use std::array::from_fn;
use std::sync::LazyLock;

use grid::lanes::{C64s, F64s, Simd};
use grid::{Complex, Period};

use super::Bounder;
use super::reach::reach;
use crate::physics::circuit::Link;
use crate::physics::disc::{Disc, abs};
use crate::physics::{narrow, widen};

pub const SIDES: usize = 16;
/// Far more than the relative rounding error of any step here.
const PADDING: f64 = 1e-6;
/// The cosine and sine of one side's turn.
const TURN: Complex = Complex::new(0.923_879_532_511_286_7, 0.382_683_432_365_089_8);
const CORE_ROUNDS: usize = 3;

/// The outward normals of every polygon, anticlockwise from the positive real axis.
pub static NORMALS: LazyLock<[Complex; SIDES]> =
    LazyLock::new(|| from_fn(|side| TURN.powu(side as u32)));

/// Every feasible state has `|J|² - 2 centre · S <= bound`, for the current J and the power S that
/// enter a link at its lower bus.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cut {
    pub centre: Complex,
    pub bound: f64,
}

pub struct Flows {
    /// One for each link.
    pub cuts: Vec<Cut>,
    /// How far the exchange can reach along each of [`NORMALS`].
    pub exchange: [f64; SIDES],
}

/// A set of powers, by how far it reaches along each normal.
#[derive(Clone, Copy)]
struct Polygon([f64; SIDES]);

impl Polygon {
    #[inline(always)]
    fn add(&mut self, reach: impl Fn(usize) -> f64) {
        for (side, value) in self.0.iter_mut().enumerate() {
            *value += reach(side);
        }
    }

    /// The distance from a point to the farthest corner.
    #[inline(always)]
    fn radius(&self, normals: &[Complex; SIDES], point: Complex) -> f64 {
        let mut reach = [0.0; SIDES + 1];
        for side in 0..SIDES {
            reach[side] = self.0[side] - dot(normals[side], point);
        }
        reach[SIDES] = reach[0];
        let mut squares = [0.0; SIDES];
        for side in 0..SIDES {
            let across = (reach[side + 1] - reach[side] * TURN.re) * TURN.im.recip();
            squares[side] = reach[side] * reach[side] + across * across;
        }
        squares.into_iter().fold(0.0, f64::max).sqrt() * (1.0 + PADDING)
    }

    /// A disc that holds it.
    #[inline(always)]
    fn disc(&self, normals: &[Complex; SIDES]) -> Disc {
        let middle = |side: usize| 0.5 * (self.0[side] - self.0[side + SIDES / 2]);
        let centre = Complex::new(middle(0), middle(SIDES / 4));
        Disc {
            centre,
            radius: self.radius(normals, centre) + PADDING * abs(centre),
        }
    }

    /// Takes away what a link loses when its higher end carries at most `current` and `power`.
    #[inline(always)]
    fn lose(&mut self, normals: &[Complex; SIDES], link: &Link, current: f64, power: f64) {
        let impedance = link.couplings[0].inv();
        let most = impedance.centre * current * current;
        let skew = (link.couplings[1] * impedance - Disc::ONE).most() + PADDING;
        let padding = skew * (power + abs(most));
        self.add(
            #[inline(always)]
            |side| (-dot(normals[side], most)).max(0.0) + padding,
        );
    }
}

#[inline(always)]
fn dot(one: Complex, other: Complex) -> f64 {
    one.re * other.re + one.im * other.im
}

impl Bounder<'_> {
    #[inline(always)]
    pub(super) fn flows<S: Simd>(&self, simd: S, period: &Period) -> Flows {
        let normals = &*NORMALS;
        let links = &self.circuit.links;
        let mut injected = self.injections(simd, period);
        let mut cuts = vec![Cut::default(); links.len()];
        for index in (self.core_links..links.len()).rev() {
            let link = &links[index];
            let [least, most] = self.voltages[link.high];
            let rating = self.ratings[index][0];
            let mut flow = injected[link.high];
            let power = flow.radius(normals, Complex::ZERO).min(rating * most);
            flow.0 = flow.0.map(
                #[inline(always)]
                |reach| reach.min(power),
            );
            flow.lose(normals, link, rating.min(power / least), power);
            injected[link.low].add(
                #[inline(always)]
                |side| flow.0[side],
            );

            let Disc { centre, radius } = flow.disc(normals);
            let square = self.voltages[link.low][0].powi(2);
            cuts[index] = Cut {
                centre: -centre / square,
                bound: (radius * radius - centre.norm_sqr()) / square,
            };
        }

        injected.truncate(self.day.network.core);
        let powers: Vec<Disc> = injected.iter().map(|flow| flow.disc(normals)).collect();
        let (voltages, currents) = self.core_state(&powers);
        let mut total = Polygon(from_fn(|side| {
            injected.iter().map(|flow| flow.0[side]).sum()
        }));
        for (index, current) in currents.into_iter().enumerate() {
            let link = &links[index];
            let most = current.most().min(self.ratings[index][1]);
            cuts[index] = core_cut(voltages[link.low], current, most);
            let at_high = most * (link.couplings[0] * link.couplings[1].inv()).most();
            total.lose(
                normals,
                link,
                at_high,
                at_high * self.voltages[link.high][1],
            );
        }

        let idle = self.circuit.leaks[0].conj();
        let exchange = from_fn(|side| {
            let [low, high] = self
                .day
                .band
                .map(|u| u * u * (dot(normals[side], idle.centre) + idle.radius));
            total.0[(side + SIDES / 2) % SIDES] + low.max(high)
        });
        Flows { cuts, exchange }
    }

    /// What each bus's loads and devices can inject.
    #[inline(always)]
    fn injections<S: Simd>(&self, simd: S, period: &Period) -> Vec<Polygon> {
        let normals = &*NORMALS;
        let mut injected = Vec::with_capacity(period.fixed.len());
        for (&fixed, leaked) in period.fixed.iter().zip(&self.leaked) {
            let mut polygon =
                Polygon([leaked + PADDING * (fixed.re.abs() + fixed.im.abs()); SIDES]);
            polygon.add(
                #[inline(always)]
                |side| dot(normals[side], fixed),
            );
            injected.push(polygon);
        }
        let half = C64s {
            re: F64s(from_fn(|side| normals[side].re)),
            im: F64s(from_fn(|side| normals[side].im)),
        };
        for (index, device) in self.day.devices.iter().enumerate() {
            let ahead = F64s::from(reach(simd, self.day, period, index, half.load(simd)));
            let behind = F64s::from(reach(simd, self.day, period, index, -half.load(simd)));
            let both = [ahead.0, behind.0];
            injected[device.bus].add(
                #[inline(always)]
                |side| both.as_flattened()[side],
            );
        }
        injected
    }

    /// Discs for the core's voltages, and for the currents that enter its links at their lower bus.
    fn core_state(&self, powers: &[Disc]) -> (Vec<Disc>, Vec<Disc>) {
        let [low, high] = self.day.band;
        let interface = Disc {
            centre: low.midpoint(high).into(),
            radius: 0.5 * (high - low),
        };
        let around_zero = |(power, limits): (&Disc, &[f64; 2])| Disc {
            centre: Complex::ZERO,
            radius: power.most() / limits[0],
        };
        let mut injected: Vec<Disc> = powers.iter().zip(&self.voltages).map(around_zero).collect();
        let mut response = self.core_response(&injected);
        for _ in 0..CORE_ROUNDS {
            for (bus, (current, power)) in injected.iter_mut().zip(powers).enumerate() {
                let voltage = response[bus] + interface;
                let size = abs(voltage.centre);
                let least = self.voltages[bus][0].max(size - voltage.radius);
                let radius = (power.radius + abs(power.centre) * voltage.radius / size) / least;
                if radius < current.radius {
                    let centre = (power.centre / voltage.centre).conj();
                    *current = Disc { centre, radius };
                }
            }
            response = self.core_response(&injected);
        }
        let voltages = response[..powers.len()]
            .iter()
            .map(|&drop| drop + interface);
        let currents = &response[self.core.first_terminal..][..self.core_links];
        (voltages.collect(), currents.to_vec())
    }

    fn core_response(&self, injected: &[Disc]) -> Vec<Disc> {
        let rounding = 2.0 * self.core.rounding + PADDING;
        let radii = injected
            .iter()
            .map(|disc| (disc.radius + rounding * disc.most()) as f32);
        let centres = self
            .core
            .solve_one(injected.iter().map(|disc| narrow(disc.centre)));
        let disc = |(centre, radius)| Disc {
            centre: widen(centre),
            radius: f64::from(radius),
        };
        centres
            .into_iter()
            .zip(self.core.bound_one(radii))
            .map(disc)
            .collect()
    }
}

/// The current's disc, with its linear term restated in power. That is exact at the voltage's
/// centre, and the last term of the bound allows for the rest of the voltage's disc.
fn core_cut(voltage: Disc, current: Disc, most: f64) -> Cut {
    let turning = abs(current.centre) * most * voltage.radius / abs(voltage.centre);
    Cut {
        centre: (current.centre / voltage.centre).conj(),
        bound: current.radius.powi(2) - current.centre.norm_sqr() + 2.0 * turning,
    }
}
