//! Summaries with the size and shape of real ones, but no network behind them.
//!
//! They let tests and benchmarks load the optimiser without proving hundreds of areas first.

use std::f64::consts::TAU;

use jiff::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::columns::{BANKED, CHARGE, COLUMNS, FILLED, RELEASE, USE};
use summary::{Facets, JsonFormat, Link, PERIOD, Period, Quality, Summary};

const DIRECTIONS: usize = 24;
/// The stores' reach is concave in their energy use: the least of these intercepts and slopes.
const REACHES: [(f64, f64); 4] = [(0.0, 12.0), (0.15, 6.0), (0.5, 2.0), (1.0, 0.0)];

/// An area with load, solar and stores, whose exchange stays within about `peak_mva`.
pub fn stand_in(area: &str, peak_mva: f64, start: Timestamp, periods: usize, seed: u64) -> Summary {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let solar_mw = peak_mva * random.random_range(0.4..1.1);
    let stores_mw = peak_mva * random.random_range(0.1..0.3);
    let period = |index: usize| {
        let start = start + PERIOD * index as i32;
        let day = start.as_second().rem_euclid(86_400) as f64 / 86_400.0;
        let load =
            peak_mva * (0.55 + 0.2 * (TAU * (day - 0.75)).cos()) * random.random_range(0.95..1.05);
        let sun = solar_mw * (-(TAU * day).cos()).max(0.0) * random.random_range(0.7..1.0);
        let plan = [load - sun, 0.3 * load];
        Period {
            start,
            plan,
            columns: COLUMNS.map(String::from).to_vec(),
            facets: facets(plan, sun, stores_mw, random.random()),
            outer: Facets::new(2),
            error_mva: 0.0,
            tolerance_mva: None,
        }
    };
    Summary {
        format: JsonFormat,
        area: area.to_owned(),
        quality: Quality::Full,
        interface_voltage_pu: [1.02, 1.03],
        periods: (0..periods).map(period).collect(),
        links: links(periods),
    }
}

fn facets(plan: [f64; 2], sun_mw: f64, stores_mw: f64, twist: f64) -> Facets {
    let mut facets = Facets::new(COLUMNS.len());
    for direction in 0..DIRECTIONS {
        let (q, p) = (TAU * (direction as f64 + twist) / DIRECTIONS as f64).sin_cos();
        let at_rest =
            p * plan[0] + q * plan[1] + p.max(0.0) * sun_mw + stores_mw * (0.002 * p).hypot(q);
        let stores = stores_mw * p.abs() * p.abs().sqrt();
        for (intercept, slope) in REACHES {
            let banking = if slope > 0.0 {
                0.5 * stores_mw * p
            } else {
                0.0
            };
            facets.push(
                &[p, q, -stores * slope, -banking, banking, 0.0, 0.0],
                at_rest + stores * intercept,
            );
        }
    }
    for column in USE..COLUMNS.len() {
        for (sign, bound) in [(-1.0, 0.0), (1.0, 1.0)] {
            let mut normal = [0.0; COLUMNS.len()];
            normal[column] = sign;
            facets.push(&normal, bound);
        }
    }
    facets
}

/// One budget for the day, and two chains: energy is banked before it is released, in limited room.
fn links(periods: usize) -> Vec<Link> {
    let budget = (0..periods).map(|period| (period, USE, 1.0)).collect();
    let mut links = vec![Link {
        terms: budget,
        max: 1.0,
    }];
    for t in 0..periods {
        let mut banked = vec![(t, BANKED, 1.0), (t, CHARGE, -0.07), (t, RELEASE, 0.08)];
        let mut filled = vec![
            (t, FILLED, -1.0),
            (t, USE, 0.3),
            (t, CHARGE, 0.07),
            (t, RELEASE, -0.08),
        ];
        if t > 0 {
            banked.push((t - 1, BANKED, -1.0));
            filled.push((t - 1, FILLED, 1.0));
        }
        links.extend([banked, filled].map(|terms| Link { terms, max: 0.0 }));
    }
    links
}
