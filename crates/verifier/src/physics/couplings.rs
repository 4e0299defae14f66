//! Solves for the responses along the branches, where they damp a deviation that sweeps alone would magnify.
//!
//! A bus's y_F is A + B y_ω, where B is the slope of all that responds at it or below. With β = Re(γ* B), and s for
//! the step that A alone makes, exactly
//!
//! ```text
//! y_ω = κ (y_p + s)            κ = 1 / (1 - 2Re(zB) + |z|²β)
//! it passes on C (y_p + s) more     C = κ (B - z* β)
//! ```

use grid::Complex;

use super::gains::Gains;
use crate::network::{Network, Part};
use crate::numbers::{Disc, Gain, Interval, Region, abs, min, up};

/// The ranges of a real part and of an imaginary one.
pub type Parts = [Interval; 2];

#[derive(Clone, Copy)]
pub struct Coupling {
    /// B, C and κ. The last is 1 at a busbar, in a mesh, and where a regulator holds the bus.
    pub own: Parts,
    pub passed: Parts,
    pub damping: Interval,
}

/// By bus, given the slope of each one's own flow. A mesh's bus passes its B on to the root as it is, if that
/// [takes it](Network::takes_slopes).
pub fn couplings(
    network: &Network,
    gains: &Gains,
    mut slopes: Vec<Option<Parts>>,
) -> Vec<Option<Coupling>> {
    let mut found = vec![None; slopes.len()];
    for &part in network.parts.iter().rev() {
        let Part::Branch {
            bus,
            parent,
            z,
            z_squared,
        } = part
        else {
            continue;
        };
        let Some(own @ [re, im]) = slopes[bus] else {
            continue;
        };
        // For each γ, κ and C are ratios of linear functions of B, and then of β. So their extremes are at corners.
        let corners = [re.low, re.high].map(|re| [im.low, im.high].map(|im| Complex::new(re, im)));
        let each = corners.as_flattened().iter().flat_map(|&b| {
            let beta = gains.loss(bus, Disc::of(b).into(), Interval::ZERO);
            [beta.low, beta.high].map(|beta| {
                let damping = match network.held[bus] {
                    Some(_) => Interval::of(1.0),
                    None => Interval::of(1.0) / (z_squared * beta - (z.disc * b).re() * 2.0 + 1.0),
                };
                let passed =
                    parts((Disc::of(b) - z.disc.conj() * beta).into()).map(|it| it * damping);
                Coupling {
                    own,
                    passed,
                    damping,
                }
            })
        });
        found[bus] = each.reduce(|a, b| Coupling {
            own,
            passed: [0, 1].map(|part| a.passed[part].hull(b.passed[part])),
            damping: a.damping.hull(b.damping),
        });
        if let Some(own) = found[bus]
            && network.held[bus].is_none()
        {
            let root =
                Some(network.frames[parent]).filter(|&it| it != parent && network.takes_slopes(it));
            for taker in [parent].into_iter().chain(root) {
                let sum = slopes[taker].get_or_insert_default();
                *sum = [0, 1].map(|part| sum[part] + own.passed[part]);
            }
        }
    }
    let meshed = (0..found.len()).filter(|&bus| network.frames[bus] != bus);
    for bus in meshed.chain(network.busbars.iter().copied()) {
        found[bus] = slopes[bus].map(|own| Coupling {
            own,
            passed: own,
            damping: Interval::of(1.0),
        });
    }
    found
}

impl Network {
    /// Whether a mesh's root solves for the responses behind it. It can't if it is in another mesh.
    pub fn takes_slopes(&self, root: usize) -> bool {
        self.frames[root] == root
    }
}

impl Coupling {
    /// A + C s, where s is 2Re(zA) and a `rest`. Each part of A partly cancels itself.
    pub fn answered(&self, a: Region, z: Gain, rest: Interval) -> Region {
        let plain = a + times(self.passed, a.along(z) * 2.0 + rest);
        let ([re, im], [r, x]) = (parts(a), parts(z.disc.into()).map(|it| it * 2.0));
        let [c_re, c_im] = self.passed;
        let cancelled = [
            re * (c_re * r + 1.0) + c_re * (rest - im * x),
            im * (-(c_im * x) + 1.0) + c_im * (rest + re * r),
        ];
        let own = region([0, 1].map(|part| cancelled[part].meet(parts(plain)[part])));
        let radius = min(own.radius, (plain.disc() - own.centre).size());
        Region { radius, ..own }
    }
}

pub fn times(slope: Parts, y_w: Interval) -> Region {
    region(slope.map(|it| it * y_w))
}

pub fn region(parts: Parts) -> Region {
    let [re, im] = parts.map(Disc::from);
    Region {
        centre: Complex::new(re.centre.re, im.centre.re),
        radius: up(abs(Complex::new(re.radius, im.radius))),
        half_widths: [re.radius, im.radius],
    }
}

pub fn parts(region: Region) -> Parts {
    let [re, im] = (region.half_widths).map(|it| Interval::within(min(it, region.radius)));
    [re + region.centre.re, im + region.centre.im]
}
