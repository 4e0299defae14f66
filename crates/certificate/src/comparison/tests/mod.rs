//! Holds the boxes and the proof against power flows, on seeded random networks.

mod boxes;
mod proofs;

use grid::testing::{curved_area, curved_rings};
use grid::{Area, Complex, Conditions, Day, Period, PowerFlow, narrow, widen};
use num_complex::Complex32;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::given::Doubt;
use super::plan::Blend;
use super::tree::Tree;
use crate::{follow_curves, power_range};

const SEEDS: u64 = 400;
/// As many again have closed rings.
const WITH_RINGS: std::ops::Range<u64> = SEEDS..2 * SEEDS;
/// The centre, a ring, and two poles.
const WITNESSES: usize = 9;
const POLES: [usize; 2] = [7, 8];
/// How far a power flow may be from its exact solution.
const SLACK: f64 = 1e-8;

struct Case {
    seed: u64,
    day: Day,
    tree: Tree,
    period: Period,
    /// By slot, end of the band and device.
    outputs: Vec<[Vec<Complex32>; 2]>,
    random: ChaCha8Rng,
}

/// A power flow, per unit.
struct Solved {
    exchange: Complex,
    voltages: Vec<Complex>,
}

/// With `is_wide`, their limits hardly bind.
fn cases(is_wide: bool) -> impl Iterator<Item = Case> {
    (0..SEEDS)
        .chain(WITH_RINGS)
        .filter_map(move |seed| Case::new(seed, is_wide))
}

impl Case {
    fn new(seed: u64, is_wide: bool) -> Option<Self> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let files = match WITH_RINGS.contains(&seed) {
            true => curved_rings(seed),
            false => curved_area(seed),
        };
        let area = Area::parse(&files).ok()?;
        let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        day.is_compared().then_some(())?;
        for branch in day.network.branches.iter_mut().filter(|_| seed % 5 > 1) {
            if branch.impedance.norm() > 1e-3 && random.random_bool(0.1) {
                branch.impedance.im *= -0.5;
            }
        }
        for bus in day.network.buses.iter_mut().filter(|_| is_wide) {
            (bus.v_min, bus.v_max) = (0.8, 1.2);
        }
        for branch in day
            .network
            .branches
            .iter_mut()
            .filter(|_| seed % 5 == 1 && seed < SEEDS)
        {
            branch.limits = [if branch.from == 0 {
                f64::INFINITY
            } else {
                0.07
            }; 2];
        }
        if seed % 5 > 1 && random.random_bool(0.4) {
            day.band = if is_wide { [0.97, 1.06] } else { [1.0, 1.03] };
        }
        [day.forecast_error.load, day.forecast_error.solar] =
            [(); 2].map(|()| *[0.0, 0.0, 0.1, 0.3].choose(&mut random).unwrap());
        *day.flow = PowerFlow::new(&day.network).unwrap();
        let (period, mut outputs) = (day.period(0), Vec::new());
        for slot in 0..WITNESSES {
            let mut end = || {
                let output = |(index, device): (usize, &grid::Flexible)| {
                    let ranges = [
                        power_range(&day, &period, index),
                        device.q_range(period.p_max[index]),
                    ];
                    let [p, q] = ranges.map(|[low, high]| match slot {
                        0 => (0.7 * low + 0.3 * high).max(0.0).min(high),
                        _ => *[low, high, low + (high - low) * random.random::<f64>()]
                            .choose(&mut random)
                            .unwrap(),
                    });
                    Complex::new(p, q)
                };
                let mut own = Vec::from_iter(day.devices.iter().enumerate().map(output));
                follow_curves(&day, &period, &mut own);
                Vec::from_iter(own.into_iter().map(narrow))
            };
            let low = end();
            outputs.push([
                if seed.is_multiple_of(2) {
                    low.clone()
                } else {
                    end()
                },
                low,
            ]);
        }
        Some(Self {
            tree: Tree::new(&day)?,
            seed,
            day,
            period,
            outputs,
            random,
        })
    }

    fn reader(&self) -> impl FnMut(usize, usize, &mut [Complex32]) {
        |slot, end, outputs| outputs.copy_from_slice(&self.outputs[slot][end])
    }

    /// Weights that are often all on one place, or on two.
    fn weights(&mut self, count: usize) -> Vec<f64> {
        let power = *[1, 6, 200].choose(&mut self.random).unwrap();
        let mut weights = Vec::from_iter((0..count).map(|_| self.random.random::<f64>()));
        let most = weights.iter().copied().fold(0.0, f64::max);
        weights
            .iter_mut()
            .for_each(|it| *it = (*it / most).powi(power));
        let sum: f64 = weights.iter().sum();
        weights.iter().map(|it| it / sum).collect()
    }

    /// A share of the way up the band.
    fn share(&mut self) -> f64 {
        *[0.0, 1.0, 0.5, self.random.random()]
            .choose(&mut self.random)
            .unwrap()
    }

    /// The power flow of a blend of blends, with each busbar at its own share of the band. With errors, each is at its
    /// full size, mostly all one way, and the regulators are at an edge of their dead bands.
    fn solve(&mut self, parts: &[(&Blend, f64)], shares: &[f64], has_errors: bool) -> Solved {
        let Self {
            day,
            period,
            random,
            ..
        } = self;
        let busbars = day.busbars_of_devices();
        let output = |(device, &busbar): (usize, &usize)| {
            let terms = parts.iter().flat_map(|&(blend, share)| {
                blend.iter().map(move |it| (it.0, share * f64::from(it.1)))
            });
            let own = |(slot, weight): (u8, f64)| {
                let [low, high] = self.outputs[usize::from(slot)]
                    .each_ref()
                    .map(|it| widen(it[device]));
                (low + (high - low) * shares[busbar]) * weight
            };
            terms.map(own).sum()
        };
        let mut outputs = Vec::from_iter(busbars.iter().enumerate().map(output));
        follow_curves(day, period, &mut outputs);
        let mut injections = day.injections(period, &outputs);
        let lacks = day.shortfall_within(0, |it| outputs[it].re);
        let (mut turn, mut way) = (Complex::ONE, 0);
        for (bus, own) in injections.iter_mut().enumerate().filter(|_| has_errors) {
            if bus == 0 || random.random_bool(0.1) {
                (turn, way) = (
                    Complex::cis(random.random_range(0.0..6.3)),
                    random.random_range(0..2),
                );
            }
            let Doubt { ways, radius } = Doubt::of(period, &lacks, bus);
            let [p, q] = ways.map(|[down, up]| [-down, up][way]);
            *own += turn * radius + Complex::new(p, q);
        }
        let voltages = Vec::from_iter(
            shares
                .iter()
                .map(|it| day.band[0] + (day.band[1] - day.band[0]) * it),
        );
        let day = day.with_busbars_at(&voltages).unwrap();
        let flow = day
            .flow
            .edges()
            .choose(random)
            .filter(|_| has_errors)
            .unwrap_or(&day.flow);
        let mut found = flow.cold_start();
        let exchange = flow.solve_with((&injections, &period.responses), voltages[0], &mut found);
        Solved {
            exchange: exchange.unwrap_or_else(|| panic!("seed {} has no power flow", self.seed)),
            voltages: found,
        }
    }
}
