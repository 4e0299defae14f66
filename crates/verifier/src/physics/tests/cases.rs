//! Networks of every kind with random witnesses, and blends of those solved by Newton's method.

use grid::testing::{Solution, newton_at_rest, random_area, responding_area};
use grid::{Area, AreaFiles, Complex, Conditions, Day, Period, PowerFlow};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use synthetic::{AreaKind, AreaSpec};

use crate::network::Network;
use crate::physics::{Blends, Effort};
use crate::skeleton::Skeleton;
use crate::{Cause, Cells, Setback, Witness};

/// The seeds of the cases in which injections follow their voltages.
pub const RESPONDING: std::ops::Range<u64> = 10_000..10_150;

pub struct Case {
    pub day: Day,
    pub period: Period,
    pub cells: Cells,
    pub effort: Effort,
}

/// Weights, a share of the band, and a forecast error.
#[derive(Clone, Debug)]
pub struct Blend {
    pub weights: Vec<f64>,
    pub t: f64,
    /// Every load's error as a share of its greatest, and the share of its shortfall that every plant has.
    /// Where loads err and plants lack nothing, every bus has its whole surplus.
    pub error: (Complex, f64),
}

impl Case {
    /// Five triangles round a centre, and up to two poles. No limit binds.
    pub fn new(seed: u64) -> (Self, ChaCha8Rng) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self::of(day(seed, &mut random), seed, random)
    }

    pub fn of(day: Day, seed: u64, mut random: ChaCha8Rng) -> (Self, ChaCha8Rng) {
        let (mut period, spread) = (
            day.period(0),
            *[1.0, 1.0, 0.3, 0.01].choose(&mut random).unwrap(),
        );
        if seed % 3 == 1 {
            let surplus = |it: &Complex| day.forecast_error.solar * it.norm();
            period.surplus = period.fixed.iter().map(surplus).collect();
        }
        let swing = *[0.0, 0.1, 1.0].choose(&mut random).unwrap();
        // Each witness leans one way, so that the devices' flows add up.
        let mut near = |from: &[Complex], share: f64| {
            let lean = [(); 2].map(|()| random.random_range(-0.5..1.5_f64));
            Vec::from_iter(day.devices.iter().enumerate().map(|(it, device)| {
                let [p, q] = lean.map(|own| (own + random.random_range(-0.5..0.5)).clamp(0.0, 1.0));
                let p = period.p_min[it] + p * (period.p_max[it] - period.p_min[it]);
                let own = Complex::new(p, device.q_min + q * (device.q_max - device.q_min));
                from[it] + (own - from[it]) * share
            }))
        };
        let witness = |_| {
            let low = near(&period.plan, spread);
            let high = near(&low, swing * spread);
            Witness {
                outputs: [low, high],
                energy_use: 0.0,
                nudge_mva: Complex::ZERO,
            }
        };
        let cells = Cells {
            witnesses: (0..8).map(witness).collect(),
            triangles: (1..=5).map(|k| [0, k, k % 5 + 1]).collect(),
            poles: (6..random.random_range(6..=8)).collect(),
        };
        let effort = [Effort::Usual, Effort::Utmost][usize::from(seed % 7 == 3)];
        (
            Self {
                day,
                period,
                cells,
                effort,
            },
            random,
        )
    }

    pub fn with_blends<T>(
        &self,
        then: impl FnOnce(&Blends) -> Result<T, Setback>,
    ) -> Result<T, Cause> {
        self.with_part((&Skeleton::new(&self.cells)?, [0.0, 1.0]), then)
    }

    pub fn with_part<T>(
        &self,
        (skeleton, shares): (&Skeleton, [f64; 2]),
        then: impl FnOnce(&Blends) -> Result<T, Setback>,
    ) -> Result<T, Cause> {
        let network = Network::new(&self.day).unwrap();
        then(&Blends::new(
            (&self.day, &network),
            (0, &self.period),
            skeleton,
            &self.cells.witnesses,
            shares,
        )?)
        .map_err(|it| it.cause)
    }

    /// Mostly a vertex or a point of an edge, where few bounds add their slack.
    pub fn blend(&self, random: &mut ChaCha8Rng) -> Blend {
        let cell = [
            self.cells.triangles.choose(random).unwrap(),
            &self.cells.poles[..],
        ]
        .concat();
        let mut weights = vec![0.0; self.cells.witnesses.len()];
        for _ in 0..*[1, 2, 2, 6].choose(random).unwrap() {
            weights[*cell.choose(random).unwrap()] += random.random_range(0.1..1.0_f64).powi(2);
        }
        let total: f64 = weights.iter().sum();
        Blend {
            weights: weights.iter().map(|it| it / total).collect(),
            t: *[0.0, 0.5, 1.0, random.random()].choose(random).unwrap(),
            error: (
                Complex::cis(random.random_range(0.0..7.0)),
                random.random_bool(0.6).into(),
            ),
        }
    }

    pub fn solve(&self, blend: &Blend) -> Solution {
        let (injections, voltage) = (self.injections(blend), self.voltage(blend));
        newton_at_rest(&self.day, &self.period, &injections, voltage)
            .expect("a confirmed blend has a solution")
    }

    pub fn voltage(&self, blend: &Blend) -> f64 {
        self.day.band[0] + blend.t * (self.day.band[1] - self.day.band[0])
    }

    pub fn injections(&self, Blend { weights, t, error }: &Blend) -> Vec<Complex> {
        let day = &self.day;
        let output = |(it, device): (usize, &grid::Flexible)| {
            let own =
                |witness: &Witness| witness.outputs[0][it] * (1.0 - t) + witness.outputs[1][it] * t;
            let asked: Complex = self
                .cells
                .witnesses
                .iter()
                .zip(weights)
                .map(|(k, weight)| own(k) * weight)
                .sum();
            let has = self.period.p_max[it] * (1.0 - error.1 * day.forecast_error.solar);
            let p = match device.kind.is_weather() {
                true => asked.re.min(has),
                false => asked.re,
            };
            Complex::new(p, device.curve.as_ref().map_or(asked.im, |it| it.at(p)))
        };
        let mut injections = day.injections(
            &self.period,
            &Vec::from_iter(day.devices.iter().enumerate().map(output)),
        );
        for (injection, radius) in injections.iter_mut().zip(&self.period.uncertainty) {
            *injection += error.0 * radius;
        }
        for (injection, surplus) in injections.iter_mut().zip(&self.period.surplus) {
            *injection += error.0.norm() * (1.0 - error.1) * surplus;
        }
        injections
    }
}

impl Blend {
    pub fn on_forecast(&self) -> Self {
        Self {
            error: Default::default(),
            ..self.clone()
        }
    }
}

fn day(seed: u64, random: &mut ChaCha8Rng) -> Day {
    let (files, start, scales) = match seed % 40 {
        _ if RESPONDING.contains(&seed) => (responding_area(seed), 0, [1.0; 3]),
        0 => (
            AreaSpec::of_kind(AreaKind::CityMesh, seed, 40).files(96),
            16,
            [1.0; 3],
        ),
        1..=6 => (split_busbars(random), 0, [1.0; 3]),
        _ => (random_area(seed), 0, [0.3, 1.0, 2.5]),
    };
    let area = Area::parse(&files).unwrap();
    let mut day = area
        .day(&Conditions::new(
            area.forecast.start + grid::PERIOD * start,
            1,
        ))
        .unwrap();
    let (scale, shunt) = (
        scales.choose(random).unwrap(),
        f64::from(start == 0 && random.random_bool(0.2)),
    );
    for branch in &mut day.network.branches {
        (branch.impedance, branch.limits) = (branch.impedance * scale, [100.0; 2]);
    }
    for bus in &mut day.network.buses {
        (bus.v_min, bus.v_max) = (0.5, 1.5);
        bus.shunt += Complex::new(0.05, 0.02) * shunt;
    }
    if random.random_bool(0.3) {
        day.band = [0.95, 1.07];
    }
    [day.forecast_error.load, day.forecast_error.solar] =
        [(); 2].map(|()| *[0.0, 0.0, 0.1, 0.5].choose(random).unwrap());
    *day.flow = PowerFlow::new(&day.network).unwrap();
    // The no-load voltages aren't trusted.
    if scales[0] != 1.0 && random.random_bool(0.2) {
        day.flow.factor.no_load[1] *= Complex::new(1.01, 0.02);
    }
    day
}

/// Each of three busbars feeds a loop of cables, with a load, a battery and a plant.
fn split_busbars(random: &mut ChaCha8Rng) -> AreaFiles {
    let (mut buses, mut branches) = (
        "1 3 0 0 0 0 1 1 0 110 1 1.1 0.9;\n".to_owned(),
        String::new(),
    );
    let mut devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\n".to_owned();
    for first in [2, 6, 10] {
        let [a, b, c, d] = [0, 1, 2, 3].map(|it| first + it);
        // What blends lose in a capacitive loop cancels what they lose in another.
        let sign = if random.random() { 1.0 } else { -1.0 };
        branches += &format!("1 {a} 0.01 0.3 0 40 0 0 1 0 1 -360 360;\n");
        for (from, to) in [(a, b), (b, c), (c, d), (d, a), (b, d)] {
            let [r, x, charging] =
                [0.01, sign * 0.4, 0.02].map(|it| it * random.random_range(0.5..1.0));
            branches += &format!("{from} {to} {r} {x} {charging} 0 0 0 0 0 1 -360 360;\n");
        }
        for bus in [a, b, c, d] {
            buses += &format!("{bus} 1 0 0 0 0 1 1 0 20 1 1.2 0.8;\n");
        }
        devices += &format!(
            "l{b},{b},load,3,1,,,\nb{c},{c},battery,4,3,40,0.5,\ns{d},{d},solar,3,2,,,sun\n"
        );
    }
    AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\nregulated_substation = true\n\
                   interface_voltage_pu = [0.98, 1.04]\nsupply_voltage_pu = [0.95, 1.05]\n"
            .into(),
        network: format!(
            "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n{buses}];\n\
             mpc.gen = [1 0 0 0 0 1 100 1 0 0];\nmpc.branch = [\n{branches}];\n"
        )
        .into(),
        devices: Some(devices.into()),
        profiles: "time,load,sun\n2027-06-01T00:00:00Z,1,1\n".into(),
    }
}
