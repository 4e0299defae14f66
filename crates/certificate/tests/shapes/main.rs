//! Levels two witnesses on one voltage or current, at both ends of the band and under the worst
//! forecast error. A limit just inside the worst of their blends must then cause a pull.

mod network;
#[path = "../sampling/mod.rs"]
mod sampling;

use flexgate_certificate::physics::{CENTRE, Model, Proof, Prover, Unproven};
use grid::{Complex, Day, Period};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sampling::{narrow, random_outputs, solve};

type Outputs = Vec<Complex>;

/// Something with an upper limit.
#[derive(Clone, Copy, Debug)]
enum Reading {
    /// A bus's voltage times a sign.
    Voltage(usize, f64),
    /// A branch's, at one end.
    Current(usize, usize),
    /// The exchange along a unit direction, in MVA.
    Exchange(Complex),
}

impl Reading {
    fn random(day: &Day, random: &mut ChaCha8Rng) -> Self {
        let network = &day.network;
        match random.random_range(0..4) {
            kind @ 0..2 => Self::Voltage(
                random.random_range(1..network.buses.len()),
                [1.0, -1.0][kind],
            ),
            kind => Self::Current(random.random_range(0..network.branches.len()), kind - 2),
        }
    }

    fn at(self, day: &Day, period: &Period, outputs: &[Complex], voltage: f64) -> Option<f64> {
        let (exchange, voltages) = day.solve(period, outputs, voltage)?;
        Some(match self {
            Self::Exchange(way) => (way.conj() * exchange).re * day.network.base_mva,
            Self::Voltage(bus, sign) => sign * voltages[bus].norm(),
            Self::Current(branch, end) => {
                let branch = &day.network.branches[branch];
                branch
                    .two_port()
                    .currents(voltages[branch.from], voltages[branch.to])[end]
                    .norm()
            }
        })
    }

    fn limited(self, day: &Day, limit: f64) -> Day {
        let mut day = day.clone();
        match self {
            Self::Voltage(bus, 1.0) => day.network.buses[bus].v_max = limit,
            Self::Voltage(bus, _) => day.network.buses[bus].v_min = -limit,
            Self::Current(branch, end) => day.network.branches[branch].limits[end] = limit,
            Self::Exchange(_) => unreachable!("the prover knows no limit on it"),
        }
        day
    }

    /// The period as it comes true, with the errors that raise it most at some outputs.
    fn at_worst(self, day: &Day, period: &Period, outputs: &[Complex]) -> Option<Period> {
        let (mut worst, own) = (period.clone(), self.at(day, period, outputs, day.band[0])?);
        for bus in 0..period.uncertainty.len() {
            let slope = |step: Complex| {
                let mut moved = period.clone();
                moved.fixed[bus] += step * 1e-4;
                Some(self.at(day, &moved, outputs, day.band[0])? - own)
            };
            let slope = Complex::new(slope(Complex::ONE)?, slope(Complex::I)?);
            worst.fixed[bus] += Complex::from_polar(period.uncertainty[bus], slope.arg());
            worst.fixed[bus] -= period.shortfall[bus] * f64::from(slope.re < 0.0);
            worst.fixed[bus] += period.surplus[bus] * f64::from(slope.re > 0.0);
        }
        Some(worst)
    }
}

fn blend(one: &[Complex], other: &[Complex], share: f64) -> Outputs {
    one.iter()
        .zip(other)
        .map(|(a, b)| a + (b - a) * share)
        .collect()
}

/// The centre, and two witnesses at each end of the band.
struct Cell([[Outputs; 2]; 3]);

impl Cell {
    /// Some blends of the two witnesses, with the weights along their edge and along the band.
    fn blends(&self) -> impl Iterator<Item = ([f64; 2], Outputs)> {
        let grid = [0.0, 0.5, 1.0].map(|share| [0.0, 0.5, 1.0].map(|along| [share, along]));
        grid.into_iter().flatten().map(|weights @ [share, along]| {
            let [one, other] = [1, 2].map(|slot| blend(&self.0[slot][0], &self.0[slot][1], along));
            (weights, blend(&one, &other, share))
        })
    }

    fn prove(&self, day: &Day, period: &Period, is_thorough: bool) -> Result<Proof, Unproven> {
        let mut outputs = |slot: usize, end: usize, outputs: &mut [Complex32]| {
            outputs.copy_from_slice(&narrow(&self.0[slot][end]));
        };
        let (model, faces) = (Model::new(day)?, [[CENTRE, 1, 2]]);
        match is_thorough {
            true => Prover::new(&model).confirm(period, &mut outputs, (&faces, &[]), &[]),
            false => Prover::new(&model).prove(period, &mut outputs, &faces, &[]),
        }
    }

    /// Whether the proof keeps both witnesses whole.
    fn is_kept(&self, day: &Day, period: &Period, is_thorough: bool) -> bool {
        self.prove(day, period, is_thorough)
            .is_ok_and(|it| it.vertex(1).pull + it.vertex(2).pull == 0.0)
    }

    /// The largest share of its bound by which a blend's exchange is off, if no witness is pulled.
    fn share_of_error(&self, day: &Day, period: &Period, is_thorough: bool) -> Option<f64> {
        let (proof, mut most) = (self.prove(day, period, is_thorough).ok()?, 0.0_f64);
        for ([share, along], outputs) in self.blends() {
            let made =
                solve(day, period, &outputs, in_band(day, along))?.exchange * day.network.base_mva;
            let (edge, both) = (proof.edge(1, 2), share * (1.0 - share));
            let (mut exchange, mut error) = (edge.bend * both, edge.error_mva * both);
            for (vertex, weight) in [(proof.vertex(1), 1.0 - share), (proof.vertex(2), share)] {
                let [low, high] = vertex.exchange;
                exchange += (low + (high - low) * along) * weight;
                error += vertex.error_mva * weight;
            }
            most = most.max((made - exchange).norm() / error);
        }
        Some(most)
    }
}

fn in_band(day: &Day, along: f64) -> f64 {
    day.band[0] + along * (day.band[1] - day.band[0])
}

/// Two random witnesses that have about the same reading at both ends of the band, and the period
/// as it comes true. `None` if none is beyond the centre.
fn levelled(
    reading: Reading,
    (day, period): (&Day, &Period),
    random: &mut ChaCha8Rng,
) -> Option<(Cell, Period)> {
    let centre = vec![Complex::ZERO; day.devices.len()];
    let mut drawn = [(); 4].map(|()| random_outputs(random, day, period));
    if random.random_bool(0.3) {
        drawn = [0, 1, 0, 1].map(|it| drawn[it].clone());
    }
    if day.band[0] == day.band[1] || random.random_bool(0.3) {
        drawn = [0, 0, 2, 2].map(|it| drawn[it].clone());
    }
    let value = |period: &Period, outputs: &[Complex], end: usize| {
        reading.at(day, period, outputs, day.band[end])
    };
    for outputs in &mut drawn {
        if value(period, outputs, 0)? < value(period, &centre, 0)? {
            *outputs = blend(&centre, outputs, -1.0);
        }
    }
    let real = reading.at_worst(day, period, &drawn[0])?;
    let central = [value(&real, &centre, 0)?, value(&real, &centre, 1)?];
    let values: Option<Vec<f64>> = (0..4).map(|it| value(&real, &drawn[it], it % 2)).collect();
    let values = values?;
    let floor = central[0].max(central[1]) + 1e-4;
    let level = values
        .iter()
        .copied()
        .filter(|&it| it > floor)
        .reduce(f64::min)?;
    for (place, outputs) in drawn
        .iter_mut()
        .enumerate()
        .filter(|it| values[it.0] > level)
    {
        let (mut share, mut found) = (1.0, values[place]);
        for _ in 0..6 {
            share *= ((level - central[place % 2]) / (found - central[place % 2])).clamp(0.3, 2.0);
            found = value(&real, &blend(&centre, outputs, share), place % 2)?;
        }
        *outputs = blend(&centre, outputs, share);
    }
    let [a, b, c, d] = drawn;
    Some((Cell([[centre.clone(), centre], [a, b], [c, d]]), real))
}

struct Trial {
    /// Whether a blend was worse than the witnesses.
    is_blend: bool,
    /// Whether the proof kept them at a limit just outside the worst.
    is_sharp: bool,
}

fn try_limit(day: &Day, period: &Period, random: &mut ChaCha8Rng, seed: u64) -> Option<Trial> {
    let reading = Reading::random(day, random);
    let (cell, real) = levelled(reading, (day, period), random)?;
    let mut worst = (f64::MIN, [0.0; 2]);
    for (weights, outputs) in cell.blends() {
        let found = reading.at(day, &real, &outputs, in_band(day, weights[1]))?;
        worst = if found > worst.0 {
            (found, weights)
        } else {
            worst
        };
    }
    let is_thorough = random.random_bool(0.25);
    assert!(
        !cell.is_kept(&reading.limited(day, worst.0 - 1e-8), period, is_thorough),
        "seed {seed}: the proof keeps a blend that breaks {reading:?} at {worst:?}"
    );
    if period.uncertainty.is_empty()
        && random.random_bool(0.1)
        && cell.is_kept(day, period, is_thorough)
    {
        let used = cell.share_of_error(day, period, is_thorough)?;
        assert!(
            used <= 1.0,
            "seed {seed}: the exchange is {used} times its bound away"
        );
    }
    Some(Trial {
        is_blend: worst.1.contains(&0.5),
        is_sharp: cell.is_kept(&reading.limited(day, worst.0 + 1e-3), period, is_thorough),
    })
}

fn state_errors(period: &mut Period, random: &mut ChaCha8Rng) {
    let (most, rare) = (
        [0.002, 0.02][random.random_range(0..2)],
        random.random_range(0.05..0.6),
    );
    for list in [&mut period.uncertainty, &mut period.shortfall] {
        let is_stated = f64::from(random.random_bool(0.7));
        list.extend(
            period
                .fixed
                .iter()
                .map(|_| is_stated * most * f64::from(random.random_bool(rare))),
        );
    }
    // Half of the networks have a surplus too, at other buses.
    let has_surplus = (period.fixed.len() % 2) as f64;
    period.surplus = Vec::from_iter(period.shortfall.iter().rev().map(|it| it * has_surplus));
}

fn try_limits(seed: u64) -> Vec<Trial> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let day = network::open_day(random);
    let mut period = day.period(0);
    if random.random_bool(0.5) {
        state_errors(&mut period, random);
    }
    (0..16)
        .filter_map(|_| try_limit(&day, &period, random, seed))
        .collect()
}

#[test]
fn a_limit_just_inside_the_worst_blend_causes_a_pull() {
    let tried: Vec<Trial> = (0..2000).flat_map(try_limits).collect();
    let sharp = || tried.iter().filter(|it| it.is_sharp);
    let counts = [sharp().count(), sharp().filter(|it| it.is_blend).count()];
    assert!(
        counts[0] > 15_000 && counts[1] > 2500,
        "only {counts:?} limits were sharp"
    );
}

/// For each way, the share of its bound by which the worst error moves a random dispatch's exchange.
fn shares_of_drift(seed: u64) -> Option<Vec<f64>> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let day = network::open_day(random);
    let mut period = day.period(0);
    state_errors(&mut period, random);
    let outputs = random_outputs(random, &day, &period);
    let cell = Cell([(); 3].map(|()| [outputs.clone(), outputs.clone()]));
    // They are never above the drifts.
    let misses = cell
        .prove(&day, &period, seed.is_multiple_of(4))
        .ok()?
        .misses;
    let share = |(way, bound): (Complex, &f64)| {
        let reading = Reading::Exchange(way);
        let real = reading.at_worst(&day, &period, &outputs)?;
        let at = |period| reading.at(&day, period, &outputs, day.band[0]);
        Some((at(&real)? - at(&period)?) / (bound + 1e-7))
    };
    let ways = [-Complex::ONE, Complex::ONE, -Complex::I, Complex::I];
    ways.into_iter()
        .zip(misses.as_flattened())
        .map(share)
        .collect()
}

#[test]
fn the_worst_error_moves_the_exchange_no_further_than_its_drift() {
    let mut sharp = 0;
    for seed in 0..1500 {
        for share in shares_of_drift(seed).unwrap_or_default() {
            assert!(share <= 1.0, "seed {seed}: {share}");
            sharp += usize::from(share > 0.95);
        }
    }
    assert!(sharp > 500, "only {sharp} bounds were sharp");
}

/// Makes each device a plant that may lack the top of what any witness asks of it.
fn expose(day: &Day, period: &mut Period, cell: &Cell, random: &mut ChaCha8Rng) {
    let most = [0.002, 0.02][random.random_range(0..2)];
    period.firm_shortfall = period.shortfall.clone();
    for (index, device) in day.devices.iter().enumerate() {
        let asked = cell.0.iter().flatten().map(|outputs| outputs[index].re);
        let lack = most * random.random::<f64>();
        period.p_max[index] = asked.fold(f64::MIN, f64::max) + lack * random.random_range(0.3..1.5);
        period.firm_cap.push(period.p_max[index] - lack);
        period.shortfall[device.bus] += lack;
    }
}

/// Whether the proof keeps a limit near the worst blend that the whole shortfall would break.
fn try_exposure(seed: u64) -> Option<bool> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let day = network::open_day(random);
    let mut period = day.period(0);
    state_errors(&mut period, random);
    let reading = Reading::random(&day, random);
    let (cell, _) = levelled(reading, (&day, &period), random)?;
    expose(&day, &mut period, &cell, random);
    let mut worst = f64::MIN;
    for (weights, outputs) in cell.blends() {
        let mut own = period.clone();
        own.shortfall.clone_from(&period.firm_shortfall);
        for ((device, output), cap) in day.devices.iter().zip(&outputs).zip(&period.firm_cap) {
            own.shortfall[device.bus] += (output.re - cap).max(0.0);
        }
        let real = reading.at_worst(&day, &own, &outputs)?;
        worst = worst.max(reading.at(&day, &real, &outputs, in_band(&day, weights[1]))?);
    }
    assert!(
        !cell.is_kept(&reading.limited(&day, worst - 1e-8), &period, false),
        "seed {seed}: the proof keeps a blend that breaks {reading:?}"
    );
    let near = reading.limited(&day, worst + 1e-3);
    let is_kept = cell.is_kept(&near, &period, false);
    (period.firm_cap, period.firm_shortfall) = Default::default();
    Some(is_kept && !cell.is_kept(&near, &period, false))
}

#[test]
fn a_blend_leaves_room_for_what_its_own_plants_may_lack_and_not_for_the_rest() {
    let spared = (0..3000)
        .filter(|&seed| try_exposure(seed) == Some(true))
        .count();
    assert!(
        spared > 100,
        "only {spared} were spared the whole shortfall"
    );
}
