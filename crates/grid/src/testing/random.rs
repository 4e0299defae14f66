//! Small areas with every awkward feature: loops, parallel and reversed branches, taps, phase
//! shifts, shunts, unrated branches, and devices at the interface.

use std::fmt::Write;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::matpower::{Branch, Bus, BusKind, Case, Generator};
use crate::{Area, AreaFiles, Complex, Conditions, Day, PERIOD};

const PERIODS: usize = 8;

/// An area of 3 to 14 buses, with a forecast of eight periods. Its limits often bind at
/// the ends of its devices' ranges.
pub fn random_area(seed: u64) -> AreaFiles {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let size = random.random_range(3..=14);
    let band = if random.random_bool(0.6) {
        "interface_voltage_pu = [1.015, 1.025]"
    } else {
        ""
    };
    AreaFiles {
        settings: format!("id = 'r{seed}'\noperator = 'op'\nnetwork = 'network.m'\n{band}\n")
            .into(),
        network: case(random, size).to_text("network").into(),
        devices: Some(devices(random, size).into()),
        profiles: profiles(random).into(),
    }
}

/// The first `periods` of [`random_area`], which may be up to eight.
pub fn random_day(seed: u64, periods: usize) -> Day {
    let area = Area::parse(&random_area(seed)).expect("a random area is valid");
    area.day(&Conditions::new(area.forecast.start, periods))
        .expect("a random area is valid")
}

/// That of [`random_area`] with more loops, all rated and with no tap. Half are behind a transformer.
pub(super) fn ringed_network(seed: u64) -> String {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let size = random.random_range(3..=14);
    let (mut case, first) = (case(random, size), usize::from(size > 3 && seed % 2 == 1));
    for _ in 0..random.random_range(1..=3) {
        let from = random.random_range(first..size - 1);
        case.branches.push(Branch {
            from,
            to: random.random_range(from + 1..size),
            ..case.branches[random.random_range(0..size - 1)].clone()
        });
    }
    for branch in &mut case.branches {
        branch.rate_mva = random.random_range(2.5..6.0);
    }
    for branch in &mut case.branches[first..] {
        [branch.from, branch.to] = [branch.from, branch.to].map(|it| it.max(first));
        (branch.ratio, branch.shift_degrees) = (0.0, 0.0);
    }
    case.branches.retain(|it| it.from != it.to);
    case.to_text("network")
}

fn case(random: &mut ChaCha8Rng, size: usize) -> Case {
    let bus = |index: usize| Bus {
        id: index as u64 + 1,
        kind: if index == 0 {
            BusKind::Reference
        } else {
            BusKind::Load
        },
        load: Complex::new(
            random.random_range(0.0..0.4),
            random.random_range(-0.03..0.15),
        ),
        shunt: Complex::new(0.01, random.random_range(-0.2..0.2))
            * f64::from(random.random_bool(0.2)),
        v_min: random.random_range(0.92..0.96),
        v_max: random.random_range(1.05..1.08),
        ..Bus::default()
    };
    let buses = (0..size).map(bus).collect();
    // Each bus has its own phase, so that the shifts round a loop cancel.
    let phases: Vec<f64> = (0..size)
        .map(|_| if random.random_bool(0.2) { 150.0 } else { 0.0 })
        .collect();
    let loops = if random.random_bool(0.5) {
        random.random_range(1..=4)
    } else {
        0
    };
    let branch = |index: usize| {
        let high = if index < size {
            index
        } else {
            random.random_range(1..size)
        };
        let low = random.random_range(high.saturating_sub(4)..high);
        let (from, to) = if random.random_bool(0.25) {
            (high, low)
        } else {
            (low, high)
        };
        Branch {
            from,
            to,
            impedance: Complex::new(
                random.random_range(0.002..0.04),
                random.random_range(0.005..0.05),
            ),
            charging: random.random_range(0.0..0.004),
            rate_mva: if random.random_bool(0.8) {
                random.random_range(2.5..6.0)
            } else {
                0.0
            },
            ratio: if random.random_bool(0.2) {
                random.random_range(0.99..1.01)
            } else {
                0.0
            },
            shift_degrees: phases[from] - phases[to],
            in_service: true,
            ..Branch::default()
        }
    };
    let branches = (1..size + loops).map(branch).collect();
    let generators = vec![Generator {
        vg: 1.02,
        in_service: true,
        ..Generator::default()
    }];
    Case {
        base_mva: 10.0,
        buses,
        generators,
        branches,
        ..Case::default()
    }
}

fn devices(random: &mut ChaCha8Rng, size: usize) -> String {
    let mut text =
        "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile\n".to_owned();
    for index in 0..random.random_range(3..=8) {
        let bus = random.random_range(1..=size);
        let p: f64 = random.random_range(0.5..2.5);
        let (q, s) = (
            p * random.random_range(0.2..0.8),
            p * random.random_range(1.0..1.2),
        );
        let (energy, soc) = (
            p * random.random_range(0.5..3.0),
            random.random_range(0.2..0.8),
        );
        match index % 4 {
            0 => writeln!(
                text,
                "d{index},{bus},battery,{p},{q},{s},{energy},{soc},0.93,cycle,"
            ),
            1 => writeln!(text, "d{index},{bus},solar,{p},{q},{s},,,,sun,"),
            2 => writeln!(text, "d{index},{bus},charger,{p},,,{energy},,,cars,plugged"),
            _ => writeln!(text, "d{index},{bus},wind,{p},{q},,,,,sun,"),
        }
        .expect("a string accepts any text");
    }
    text
}

fn profiles(random: &mut ChaCha8Rng) -> String {
    let start = jiff::Timestamp::constant(1_811_844_000, 0);
    let row = |period: usize| {
        let ranges = [0.5..1.0, 0.0..1.0, -0.2..0.2, 0.1..0.3, 0.5..1.0];
        let values = ranges.map(|range| random.random_range::<f64, _>(range).to_string());
        format!("{},{}\n", start + PERIOD * period as i32, values.join(","))
    };
    "time,load,sun,cycle,cars,plugged\n".to_owned() + &(0..PERIODS).map(row).collect::<String>()
}
