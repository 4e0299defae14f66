//! Encloses the currents in the meshed core, by sending discs through the linear network.

use grid::{Complex, narrow, widen};
use num_complex::Complex32;

use super::flows::Ceiling;
use super::lines::{Lines, ROUNDING, up};
use crate::physics::disc::{Disc, abs};
use crate::physics::sweep::{Sweep, UNIT};

/// A table of shares grows with the square of the core, so a larger core makes do with M.
const MOST_TABLED_BUSES: usize = 1000;

/// For each bus of the core, the share of its current that each of the core's lines carries.
/// On loops M is several times as large. The table is empty if the core is too large.
pub fn shares(core: &Sweep, buses: usize, lines: usize) -> Vec<Vec<f32>> {
    let of_bus = |bus: usize| {
        let currents = core.solve_one((0..buses).map(|other| f32::from(other == bus).into()));
        let size = |current: &Complex32| abs(widen(*current)) as f32;
        currents[core.first_terminal..][..lines]
            .iter()
            .map(size)
            .collect()
    };
    match buses <= MOST_TABLED_BUSES {
        true => (0..buses).map(of_bus).collect(),
        false => Vec::new(),
    }
}

impl Lines {
    /// The ceilings of the core's lines, given a disc for the power that each of its buses injects.
    pub fn core_ceilings(&self, powers: &[Disc]) -> Vec<Ceiling> {
        let limits = |bus: usize| self.buses[bus].voltages.map(f64::from);
        let [low, high] = limits(0);
        let interface = Disc {
            centre: low.midpoint(high).into(),
            radius: 0.5 * (high - low),
        };
        let around_zero = |(bus, power): (usize, &Disc)| Disc {
            centre: Complex::ZERO,
            radius: power.most() / limits(bus)[0],
        };
        let mut injected: Vec<Disc> = powers.iter().enumerate().map(around_zero).collect();
        // Discs round zero give the voltages, and those give discs round the currents' own middles.
        let rough = self.response(&injected);
        for (bus, (current, power)) in injected.iter_mut().zip(powers).enumerate() {
            let voltage = rough[bus] + interface;
            let size = abs(voltage.centre);
            let least = limits(bus)[0].max(size - voltage.radius);
            let radius = (power.radius + abs(power.centre) * voltage.radius / size) / least;
            if radius < current.radius {
                let centre = (power.centre / voltage.centre).conj();
                *current = Disc { centre, radius };
            }
        }
        let response = self.response(&injected);
        let mut currents = response[self.core.first_terminal..][..self.core_lines].to_vec();
        if !self.shares.is_empty() {
            self.tighten_by_shares(&injected, &mut currents);
        }
        let lines = self.lines.iter().zip(currents);
        lines
            .map(|(line, current)| ceiling(response[line.child] + interface, current, line.rating))
            .collect()
    }

    /// A disc for each slot of the core's sweep.
    fn response(&self, injected: &[Disc]) -> Vec<Disc> {
        let radii = injected
            .iter()
            .map(|disc| (disc.radius + self.core_rounding() * disc.most()) as f32);
        let centres = injected.iter().map(|disc| narrow(disc.centre));
        let disc = |(centre, radius)| Disc {
            centre: widen(centre),
            radius: f64::from(radius),
        };
        let centres = self.core.solve_one(centres).into_iter();
        centres.zip(self.core.bound_one(radii)).map(disc).collect()
    }

    /// The sweep's rounding is in the shares and in the centres, and M bounds both.
    fn tighten_by_shares(&self, injected: &[Disc], currents: &mut [Disc]) {
        let rounding = self.core_rounding() + 2.0 * UNIT * injected.len() as f64;
        let mut radii =
            (self.core).bound_one(injected.iter().map(|disc| up(rounding * disc.most())));
        let radii = &mut radii[self.core.first_terminal..];
        for (shares, disc) in self.shares.iter().zip(injected) {
            let own = up(disc.radius);
            for (radius, share) in radii.iter_mut().zip(shares) {
                *radius += share * own;
            }
        }
        for (current, &radius) in currents.iter_mut().zip(&*radii) {
            current.radius = current.radius.min(radius.into());
        }
    }

    fn core_rounding(&self) -> f64 {
        3.0 * self.core.rounding + ROUNDING
    }
}

/// The current's disc, with its linear term restated in power. That is exact at the voltage's
/// centre, and `turning` allows for the rest of the voltage's disc.
fn ceiling(voltage: Disc, current: Disc, rating: f32) -> Ceiling {
    let most = current.most().min(rating.into());
    let scale = abs(current.centre) * most / abs(voltage.centre);
    let turning = scale * (voltage.radius + ROUNDING * voltage.most());
    Ceiling {
        centre: narrow((current.centre / voltage.centre).conj()),
        bound: up(current.radius.powi(2) - current.centre.norm_sqr() + 2.0 * turning),
        current: up(most),
    }
}
