//! Networks and witnesses of every kind, for the prover and the reference alike.

use grid::testing::{random_area, random_day};
use grid::{Area, Complex, Conditions, Day, Period, PowerFlow, matpower, narrow, widen};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use synthetic::{AreaKind, AreaSpec};

use crate::physics::skeleton::Skeleton;

/// A ring round the centre, and two poles. They fill more than one batch.
const RING: usize = 16;
pub const POLES: [usize; 2] = [RING + 1, RING + 2];

pub struct Case {
    pub name: String,
    pub day: Day,
    pub period: Period,
    /// Each witness's outputs, at each end of the band. They are exact in `f32`.
    pub outputs: Vec<[Vec<Complex>; 2]>,
}

pub fn faces() -> Vec<[usize; 3]> {
    (1..=RING).map(|slot| [0, slot, slot % RING + 1]).collect()
}

pub fn skeleton() -> Skeleton {
    Skeleton::new(&faces(), &POLES)
}

impl Case {
    /// Its witnesses are up to `spread` of each device's range from one dispatch.
    fn new(name: String, mut day: Day, seed: u64, spread: f64) -> Self {
        let (mut period, mut random) = (day.period(0), ChaCha8Rng::seed_from_u64(seed));
        if seed % 5 < 2 {
            period.uncertainty = period
                .fixed
                .iter()
                .map(|it| 0.1 * it.norm() * (seed % 5) as f64)
                .collect();
            period.shortfall = vec![0.0; period.fixed.len()];
            for (device, most) in day.devices.iter().zip(&period.p_max) {
                period.shortfall[device.bus] +=
                    0.1 * most.abs() * f64::from(device.store.is_none());
            }
            let share = 0.05 * (seed % 2) as f64;
            period.surplus = Vec::from_iter(period.fixed.iter().map(|it| share * it.norm()));
        }
        // Each witness leans one way, so that the devices' flows add up.
        let mut draw = |near: Option<(&[Complex], f64)>| {
            let lean = [(); 2].map(|()| random.random_range(-0.5..1.5_f64));
            let output = |(index, device): (usize, &grid::Flexible)| {
                let [p, q] = lean.map(|it| (it + random.random_range(-0.5..0.5)).clamp(0.0, 1.0));
                let p = period.p_min[index] + p * (period.p_max[index] - period.p_min[index]);
                let own = Complex::new(p, device.q_min + q * (device.q_max - device.q_min));
                widen(narrow(near.map_or(own, |(from, share)| {
                    from[index] + (own - from[index]) * share
                })))
            };
            day.devices
                .iter()
                .enumerate()
                .map(output)
                .collect::<Vec<_>>()
        };
        let middle = draw(Some((&period.plan, 0.5)));
        let ends = |slot: usize| {
            let low = draw(Some((&middle, if slot == 0 { 0.0 } else { spread })));
            let high = draw(Some((
                &low,
                [0.0, 0.05, 0.5][slot % 3] * spread * (seed % 2) as f64,
            )));
            [low, high]
        };
        let mut outputs: Vec<_> = (0..=POLES[1]).map(ends).collect();
        if seed % 13 < 5 {
            dwarf(&mut day, &mut period, &mut outputs);
        }
        Self {
            name,
            day,
            period,
            outputs,
        }
    }

    pub fn write(&self, slot: usize, end: usize, outputs: &mut [Complex32]) {
        for (output, &own) in outputs.iter_mut().zip(&self.outputs[slot][end]) {
            *output = narrow(own);
        }
    }
}

/// Adds a vast device at the interface, which stays idle. The meshes then have so small a share of the
/// area's power that all but the weakest become rings.
fn dwarf(day: &mut Day, period: &mut Period, outputs: &mut [[Vec<Complex>; 2]]) {
    let Some(mut vast) = day.devices.first().cloned() else {
        return;
    };
    (vast.bus, vast.store, vast.q_max, vast.s_max) = (0, None, 1e6, 1e6);
    day.devices.push(vast);
    period.plan.push(Complex::ZERO);
    period.p_min.push(0.0);
    period.p_max.push(0.0);
    outputs
        .iter_mut()
        .flatten()
        .for_each(|own| own.push(Complex::ZERO));
}

/// Small networks with every awkward feature, from stiff to weak, and with bands up to a wide one.
pub fn small(seed: u64) -> Case {
    let mut day = match seed % 11 {
        3 => figure_of_eight(seed),
        _ => random_day(seed, 1),
    };
    for branch in &mut day.network.branches {
        branch.impedance *= [0.3, 1.0, 2.5][seed as usize % 3];
    }
    for bus in day
        .network
        .buses
        .iter_mut()
        .filter(|_| seed.is_multiple_of(7))
    {
        bus.shunt += Complex::new(0.05, 0.02);
    }
    if seed % 4 == 1 {
        day.band = [0.98, 1.04];
    }
    *day.flow = PowerFlow::new(&day.network).unwrap();
    Case::new(
        format!("small {seed}"),
        day,
        seed,
        [1.0, 0.3][(seed / 4 % 2) as usize],
    )
}

/// A random area's buses in a row of triangles, so that each mesh's root is a bus of the one before.
fn figure_of_eight(seed: u64) -> Day {
    let mut files = random_area(seed);
    let mut case = matpower::Case::parse("network.m", &files.network).unwrap();
    let model = matpower::Branch {
        shift_degrees: 0.0,
        ..case.branches[0].clone()
    };
    let chain = (1..case.buses.len()).map(|bus| (bus - 1, bus));
    let links = chain.chain((2..case.buses.len()).step_by(2).map(|bus| (bus - 2, bus)));
    case.branches = links
        .map(|(from, to)| matpower::Branch {
            from,
            to,
            ..model.clone()
        })
        .collect();
    files.network = case.to_text("network").into();
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

/// A ring of 40 loads that a coupler closes. Its devices are at the interface.
pub fn ring_of_loads() -> Case {
    let mut files = random_area(0);
    let mut case = matpower::Case::parse("network.m", &files.network).unwrap();
    let first = case.buses[0].id;
    let bus = |index: u64| matpower::Bus {
        id: first + index,
        kind: matpower::BusKind::Load,
        load: Complex::new(0.2, 0.05),
        v_min: 0.9,
        v_max: 1.1,
        ..matpower::Bus::default()
    };
    let branch = |from: usize| matpower::Branch {
        from,
        to: (from + 1) % 41,
        impedance: match from {
            20 => Complex::new(0.0, 1e-7),
            _ => Complex::new(0.05, 0.05),
        },
        ratio: 1.0,
        in_service: true,
        ..matpower::Branch::default()
    };
    case.buses = (0..41).map(bus).collect();
    case.buses[0].kind = matpower::BusKind::Reference;
    (case.base_mva, case.branches) = (100.0, (0..41).map(branch).collect());
    files.network = case.to_text("network").into();
    let area = Area::parse(&files).unwrap();
    let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    day.devices.iter_mut().for_each(|it| it.bus = 0);
    Case::new("a ring of loads".into(), day, 2, 1.0)
}

/// Generated areas at noon, which have laterals of every size, and meshes within meshes.
pub fn generated(seed: u64) -> Case {
    let kinds = [
        AreaKind::Radial,
        AreaKind::Rings,
        AreaKind::LongLv,
        AreaKind::CityMesh,
        AreaKind::WideBand,
        AreaKind::WeakFeeders,
    ];
    let kind = kinds[seed as usize % kinds.len()];
    let day = noon(kind, seed, 150);
    Case::new(format!("{kind:?} {seed}"), day, seed, 0.5)
}

pub fn street_grid() -> Day {
    noon(AreaKind::CityMesh, 1, 900)
}

fn noon(kind: AreaKind, seed: u64, buses: usize) -> Day {
    let area = Area::parse(&AreaSpec::of_kind(kind, seed, buses).files(96)).unwrap();
    area.day(&Conditions::new(area.forecast.start + grid::PERIOD * 48, 1))
        .unwrap()
}
