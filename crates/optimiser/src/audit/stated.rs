//! What the areas at each bus may draw besides their setpoints, in one period.

use grid::Complex;
use summary::Miss;

use crate::outage::Point;

/// By Hoeffding's inequality, independent and unbiased errors pass so many times the root of the sum of
/// their squares with a chance under 1.2%, even if each is always at an end of its range.
const DEVIATIONS: f64 = 3.0;

/// What the loads' errors come to, from their sum and that of their squares.
pub fn of_loads(sum: f64, squares: f64, are_independent: bool) -> f64 {
    match are_independent {
        true => sum.min(DEVIATIONS * squares.sqrt()),
        false => sum,
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Stated {
    /// In order of bus. Those that may miss nothing are left out.
    pub sites: Vec<Site>,
    pub are_loads_independent: bool,
}

/// A box for the weather's part, widened by two discs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Site {
    pub bus: usize,
    /// The box's middle, and its half widths.
    pub middle: Complex,
    pub half: Complex,
    /// Radii: of the tolerances, and of the loads' errors and their squares.
    pub tolerance: f64,
    pub loads: f64,
    pub squares: f64,
}

impl Stated {
    pub fn none(are_loads_independent: bool) -> Self {
        Self {
            sites: Vec::new(),
            are_loads_independent,
        }
    }

    /// Takes an area's tolerance in MVA, and what its stated errors add. Areas come in order of bus.
    pub fn add(&mut self, bus: usize, (tolerance, miss): (f64, Miss)) {
        if (tolerance, miss) == (0.0, Miss::default()) {
            return;
        }
        let mut site = self.sites.pop_if(|it| it.bus == bus).unwrap_or_default();
        let loads = miss.of_loads_mva;
        let [under, over] = [0, 1].map(|way| {
            let [p, q] = [miss.p_mw, miss.q_mvar].map(|it| (it[way] - loads).max(0.0));
            Complex::new(p, q)
        });
        site.bus = bus;
        site.middle += 0.5 * (over - under);
        site.half += 0.5 * (over + under);
        site.tolerance += tolerance;
        site.loads += loads;
        site.squares += loads * loads;
        self.sites.push(site);
    }

    /// `None` if nothing may be missed there.
    pub fn on_island(&self, point: &Point) -> Option<Self> {
        Some(self.on(|bus| point.topology.is_live[bus])).filter(|it| !it.sites.is_empty())
    }

    pub(super) fn on(&self, is_live: impl Fn(usize) -> bool) -> Self {
        Self {
            sites: Vec::from_iter(self.sites.iter().copied().filter(|it| is_live(it.bus))),
            ..*self
        }
    }

    /// The sum of the largest that each bus's may be, in MVA.
    pub fn size(&self) -> f64 {
        self.sites.iter().map(Site::size).sum()
    }

    /// The least and the most MW in all.
    pub(super) fn range(&self) -> [f64; 2] {
        [-1.0, 1.0].map(|sign: f64| {
            self.sites
                .iter()
                .map(|it| it.furthest(sign.into(), 1.0).re)
                .sum()
        })
    }
}

impl Site {
    /// The miss that goes furthest this way, with this share of the loads' errors.
    pub(super) fn furthest(&self, way: Complex, share_of_loads: f64) -> Complex {
        let corner = Complex::new(self.half.re.copysign(way.re), self.half.im.copysign(way.im));
        let radius = self.tolerance + share_of_loads * self.loads;
        self.middle + corner + way * (radius / way.norm_sqr().sqrt().max(1e-100))
    }

    /// The largest that it may be, in MVA.
    pub(super) fn size(&self) -> f64 {
        let corner = Complex::new(self.middle.re.abs(), self.middle.im.abs()) + self.half;
        corner.norm_sqr().sqrt() + self.tolerance + self.loads
    }
}
