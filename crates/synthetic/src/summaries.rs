//! Summaries with the size and shape of real ones, but no network behind them.
//!
//! They let tests and benchmarks load the optimiser without proving hundreds of areas first.

use std::f64::consts::TAU;

use jiff::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::{Facets, JsonFormat, Link, PERIOD, Period, Quality, Summary};

const DIRECTIONS: usize = 24;
const USE: usize = 2;
const POLES: usize = 3;

/// What an area's further columns are, and how its stores use them.
struct Design {
    columns: Vec<String>,
    /// The stores' reach is concave in their energy use: the least of these intercepts and slopes.
    reaches: &'static [(f64, f64)],
    /// What each pole draws, as a share of the stores' power.
    poles: &'static [f64],
    /// How far its facets may be turned. Any turn leaves P some room that takes no energy.
    twist: f64,
    /// Facets on the further columns alone: a sum of some columns with a sign, and its most.
    bounds: Vec<(std::ops::Range<usize>, f64, f64)>,
}

/// An area with load, solar and stores, whose exchange stays within about `peak_mva`. Its stores
/// move as one, and their energy has no stated worth, as in the first release.
pub fn stand_in(area: &str, peak_mva: f64, start: Timestamp, periods: usize, seed: u64) -> Summary {
    let sides = |column: usize| {
        [
            (column..column + 1, -1.0, 0.0),
            (column..column + 1, 1.0, 1.0),
        ]
    };
    let design = Design {
        columns: ["charge", "release", "banked", "filled"]
            .map(String::from)
            .to_vec(),
        reaches: &[(0.0, 12.0), (0.15, 6.0), (0.5, 2.0), (1.0, 0.0)],
        poles: &[0.5, -0.5],
        twist: 1.0,
        bounds: (USE..7).flat_map(sides).collect(),
    };
    let (mut summary, _) = design.summary(area, peak_mva, start, periods, seed);
    let banked = [(POLES, -0.07), (POLES + 1, 0.08)];
    let filled = [(USE, 0.3), (POLES, 0.07), (POLES + 1, -0.08)];
    for t in 0..periods {
        summary.links.push(chain(t, (5, 1.0), &banked, 0.0));
        summary.links.push(chain(t, (6, -1.0), &filled, 0.0));
    }
    summary
}

/// The same with three classes of store, which each count their energy and their room in MWh.
pub fn with_classes(
    area: &str,
    peak_mva: f64,
    start: Timestamp,
    periods: usize,
    seed: u64,
) -> Summary {
    /// Each class's share of the power, and its hours. Each pair of poles moves one class more.
    const CLASSES: [(f64, f64); 3] = [(0.4, 4.0), (0.35, 1.5), (0.25, 2.0)];
    const EFFICIENCY: f64 = 0.95;
    let sides = |class| ["stored", "room"].map(|side| format!("class_{class}_{side}_mwh"));
    let poles = (1..=6).map(|pole| format!("pole_{pole}"));
    let positive = (USE..15).map(|column| (column..column + 1, -1.0, 0.0));
    let design = Design {
        columns: poles.chain((1..=3).flat_map(sides)).collect(),
        reaches: &[(0.0, 4.0), (0.6, 0.4)],
        poles: &[0.4, -0.4, 0.75, -0.75, 1.0, -1.0],
        twist: 0.0,
        bounds: positive.chain([(USE..9, 1.0, 1.0)]).collect(),
    };
    let (mut summary, stores_mw) = design.summary(area, peak_mva, start, periods, seed);
    for t in 0..periods {
        for (class, (share, hours)) in CLASSES.into_iter().enumerate() {
            let (quarter, half_full) = (0.25 * share * stores_mw, 0.5 * hours * share * stores_mw);
            for (side, sign) in [1.0, -1.0].into_iter().enumerate() {
                let drain =
                    |pole: usize| [-EFFICIENCY, 1.0 / EFFICIENCY][pole % 2] * quarter * sign;
                let poles =
                    (0..6).map(|pole| (POLES + pole, drain(pole) * f64::from(pole / 2 >= class)));
                let terms: Vec<_> = poles.chain([(USE, 5.0 * quarter)]).collect();
                let opening = if t == 0 { half_full } else { 0.0 };
                summary
                    .links
                    .push(chain(t, (9 + 2 * class + side, 1.0), &terms, opening));
            }
        }
    }
    summary
}

/// `sign · (column − its value a period before) + terms ≤ max`.
fn chain(t: usize, (column, sign): (usize, f64), terms: &[(usize, f64)], max: f64) -> Link {
    let before = t.checked_sub(1).map(|before| (before, column, -sign));
    let others = terms.iter().map(|&(column, a)| (t, column, a));
    let terms = others.chain([(t, column, sign)]).chain(before).collect();
    Link { terms, max }
}

impl Design {
    /// Its only link is one budget for the day. Also returns the stores' power.
    fn summary(
        &self,
        area: &str,
        peak_mva: f64,
        start: Timestamp,
        periods: usize,
        seed: u64,
    ) -> (Summary, f64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let solar_mw = peak_mva * random.random_range(0.4..1.1);
        let stores_mw = peak_mva * random.random_range(0.1..0.3);
        let first = ["p_mw", "q_mvar", "energy_use"].map(String::from);
        let period = |index: usize| {
            let start = start + PERIOD * index as i32;
            let day = start.as_second().rem_euclid(86_400) as f64 / 86_400.0;
            let load = peak_mva
                * (0.55 + 0.2 * (TAU * (day - 0.75)).cos())
                * random.random_range(0.95..1.05);
            let sun = solar_mw * (-(TAU * day).cos()).max(0.0) * random.random_range(0.7..1.0);
            let plan = [load - sun, 0.3 * load];
            Period {
                start,
                plan,
                columns: [&first[..], &self.columns].concat(),
                facets: self.facets(plan, sun, stores_mw, self.twist * random.random::<f64>()),
                outer: Facets::new(2),
                error_mva: 0.0,
                tolerance_mva: None,
                miss: None,
            }
        };
        let terms = (0..periods).map(|period| (period, USE, 1.0)).collect();
        let summary = Summary {
            format: JsonFormat,
            area: area.to_owned(),
            quality: Quality::Full,
            interface_voltage_pu: [1.02, 1.03],
            periods: (0..periods).map(period).collect(),
            links: vec![Link { terms, max: 1.0 }],
        };
        (summary, stores_mw)
    }

    fn facets(&self, plan: [f64; 2], sun_mw: f64, stores_mw: f64, twist: f64) -> Facets {
        let width = POLES + self.columns.len();
        let mut facets = Facets::new(width);
        // Real normals lie on a lattice too.
        let rounded = |a: f64| (a * 128.0).round() / 128.0;
        for direction in 0..DIRECTIONS {
            let (q, p) = (TAU * (direction as f64 + twist) / DIRECTIONS as f64).sin_cos();
            let (p, q) = (rounded(p), rounded(q));
            let at_rest =
                p * plan[0] + q * plan[1] + p.max(0.0) * sun_mw + stores_mw * (0.002 * p).hypot(q);
            let stores = stores_mw * p.abs() * p.abs().sqrt();
            for &(intercept, slope) in self.reaches {
                let poles = self
                    .poles
                    .iter()
                    .map(|share| -share * stores_mw * p * f64::from(slope > 0.0));
                let mut normal: Vec<_> = [p, q, -stores * slope]
                    .into_iter()
                    .chain(poles)
                    .map(rounded)
                    .collect();
                normal.resize(width, 0.0);
                facets.push(&normal, at_rest + stores * intercept);
            }
        }
        for (columns, sign, most) in &self.bounds {
            let mut normal = vec![0.0; width];
            normal[columns.clone()].fill(*sign);
            facets.push(&normal, *most);
        }
        facets
    }
}
