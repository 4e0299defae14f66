//! A transmission grid for a fleet of any size, or a fleet's place on a given grid.
//!
//! The generated grid is a lattice of zones. Each has a 380 kV hub, a transformer to a 110 kV
//! busbar, and a ring of stations where the areas connect. Cheap plants stand at a third of the
//! hubs, and the lines between hubs are too weak to share them out, so the grid is congested.
//! Each busbar has a dear plant that can carry its whole zone, so it is never infeasible.

use std::f64::consts::TAU;
use std::fmt::Write;

use grid::Complex;
use grid::matpower::{Branch, Bus, BusKind, Case, Cost, Generator};
use jiff::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rounded;

const BASE_MVA: f64 = 100.0;
const AREAS_PER_ZONE: usize = 8;
const STATIONS_PER_RING: usize = 4;
/// A zone's own peak load, as a multiple of its areas' peak. It is enough to absorb their exports.
const OWN_LOAD: f64 = 1.5;

pub struct Demand {
    pub area: String,
    /// About the largest exchange, either way.
    pub peak_mva: f64,
}

/// The text of `transmission.m`, `profiles.csv` and `interfaces.csv`.
pub struct Files {
    pub case: String,
    pub profiles: String,
    pub interfaces: String,
}

/// Areas that are next to each other in the list end up close together.
pub fn generate(areas: &[Demand], times: &[Timestamp], seed: u64) -> Files {
    let mut builder = Builder {
        case: Case {
            base_mva: BASE_MVA,
            ..Case::default()
        },
        random: ChaCha8Rng::seed_from_u64(seed),
    };
    let per_zone = areas.len().div_ceil(2).clamp(1, AREAS_PER_ZONE);
    let (mut zones, mut buses) = (Vec::new(), Vec::new());
    for (index, members) in areas.chunks(per_zone).enumerate() {
        let peak_mva = members.iter().map(|area| area.peak_mva).sum::<f64>();
        let zone = builder.add_zone(peak_mva.max(1.0), index % 3 == 0);
        let station = |place| zone.stations[place * STATIONS_PER_RING / members.len()];
        buses.extend((0..members.len()).map(station));
        zones.push(zone);
    }
    builder.join(&zones);
    if let Some(first) = builder.case.buses.first_mut() {
        first.kind = BusKind::Reference;
    }
    Files {
        case: builder.case.to_text("transmission"),
        profiles: profiles(times, 1.0, &mut builder.random),
        interfaces: interfaces(areas, &builder.case, &buses),
    }
}

/// Connects the areas to a given case's load buses, in proportion to their loads. The profile
/// lowers those loads to make room, so a case that was feasible should stay so.
pub fn attach(
    case_text: String,
    case: &Case,
    areas: &[Demand],
    times: &[Timestamp],
    seed: u64,
) -> Files {
    let size = |bus: &Bus| match bus.kind {
        BusKind::Isolated => 0.0,
        _ => bus.load.re.max(1e-6),
    };
    let mut attached = vec![0.0; case.buses.len()];
    let mut place = |area: &Demand| {
        let room = |&bus: &usize| size(&case.buses[bus]) / (attached[bus] + area.peak_mva);
        let best = (0..attached.len()).max_by(|a, b| room(a).total_cmp(&room(b)));
        best.inspect(|&bus| attached[bus] += area.peak_mva)
    };
    let buses: Vec<usize> = areas.iter().filter_map(&mut place).collect();
    let share = attached.iter().sum::<f64>() / case.buses.iter().map(size).sum::<f64>();
    let peak = (1.0 - share).clamp(0.4, 0.95);
    Files {
        case: case_text,
        profiles: profiles(times, peak, &mut ChaCha8Rng::seed_from_u64(seed)),
        interfaces: interfaces(areas, case, &buses),
    }
}

struct Zone {
    hub: usize,
    stations: [usize; STATIONS_PER_RING],
    peak_mva: f64,
}

struct Builder {
    case: Case,
    random: ChaCha8Rng,
}

impl Builder {
    fn add_zone(&mut self, areas_mva: f64, has_cheap_plant: bool) -> Zone {
        let half_load = 0.5 * OWN_LOAD * areas_mva;
        let peak_mva = areas_mva + 2.0 * half_load;
        let hub = self.add_bus(380.0, 0.0);
        let busbar = self.add_bus(110.0, half_load);
        let stations =
            std::array::from_fn(|_| self.add_bus(110.0, half_load / STATIONS_PER_RING as f64));

        let transformer_mva = peak_mva * self.random.random_range(0.45..0.7);
        self.add_branch(
            [hub, busbar],
            transformer_mva,
            Complex::new(0.003, 0.12),
            0.0,
        );
        let ring = [&[busbar], &stations[..], &[busbar]].concat();
        for ends in ring.windows(2) {
            let length = self.random.random_range(0.7..1.0);
            let impedance = Complex::new(0.025, 0.12) * length;
            self.add_branch(
                [ends[0], ends[1]],
                0.75 * (areas_mva + half_load),
                impedance,
                0.01,
            );
        }

        let (size, prices) = if has_cheap_plant {
            (2.2, 14.0..26.0)
        } else {
            (0.25, 32.0..44.0)
        };
        self.add_plant(hub, size * peak_mva, prices);
        self.add_plant(busbar, 1.2 * peak_mva, 70.0..130.0);
        Zone {
            hub,
            stations,
            peak_mva,
        }
    }

    /// Lays the zones out in rows, each joined to the next in its row and to most of those below.
    fn join(&mut self, zones: &[Zone]) {
        let width = zones.len().isqrt() / 3 * 3 + 2;
        for (index, zone) in zones.iter().enumerate() {
            let column = index % width;
            let beside = zones.get(index + 1).filter(|_| column + 1 < width);
            let is_joined_below = column == 0 || self.random.random_bool(0.6);
            let below = zones.get(index + width).filter(|_| is_joined_below);
            for other in beside.into_iter().chain(below) {
                let share = self.random.random_range(0.15..0.45);
                let rating = share * 0.5 * (zone.peak_mva + other.peak_mva);
                let impedance = Complex::new(0.006, 0.06) * self.random.random_range(0.6..1.4);
                self.add_branch([zone.hub, other.hub], rating, impedance, 0.05);
            }
        }
    }

    fn add_bus(&mut self, base_kv: f64, load_mw: f64) -> usize {
        self.case.buses.push(Bus {
            id: self.case.buses.len() as u64 + 1,
            load: Complex::new(rounded(load_mw), rounded(0.25 * load_mw)),
            vm: 1.0,
            base_kv,
            v_max: 1.06,
            v_min: 0.95,
            ..Bus::default()
        });
        self.case.buses.len() - 1
    }

    /// The impedance and charging are per unit on the branch's own rating.
    fn add_branch(
        &mut self,
        [from, to]: [usize; 2],
        rating: f64,
        impedance: Complex,
        charging: f64,
    ) {
        let impedance = impedance * BASE_MVA / rating;
        self.case.branches.push(Branch {
            from,
            to,
            impedance: Complex::new(rounded(impedance.re), rounded(impedance.im)),
            charging: rounded(charging * rating / BASE_MVA),
            rate_mva: rounded(rating),
            in_service: true,
            ..Branch::default()
        });
    }

    /// Its marginal cost starts within `prices`, and rises by half at full output.
    fn add_plant(&mut self, bus: usize, p_max: f64, prices: std::ops::Range<f64>) {
        let price = self.random.random_range(prices);
        self.case.buses[bus].kind = BusKind::VoltageControlled;
        self.case.generators.push(Generator {
            bus,
            q_max: rounded(0.6 * p_max),
            q_min: rounded(-0.4 * p_max),
            vg: 1.03,
            in_service: true,
            p_max: rounded(p_max),
            cost: Some(Cost::Polynomial(vec![
                0.0,
                rounded(price),
                rounded(0.25 * price / p_max),
            ])),
            ..Generator::default()
        });
    }
}

/// A working day's load, lowest before dawn and highest in the evening, where it reaches `peak`.
fn profiles(times: &[Timestamp], peak: f64, random: &mut ChaCha8Rng) -> String {
    let mut text = String::from("time,load\n");
    for time in times {
        let day = time.as_second().rem_euclid(86_400) as f64 / 86_400.0;
        let shape =
            0.81 - 0.12 * (TAU * (day - 0.14)).cos() + 0.07 * (2.0 * TAU * (day - 0.83)).cos();
        let load = peak * (shape + random.random_range(-0.01..0.01)).min(1.0);
        let _ = writeln!(text, "{time},{load:.4}");
    }
    text
}

fn interfaces(areas: &[Demand], case: &Case, buses: &[usize]) -> String {
    let rows = areas.iter().zip(buses);
    let rows = rows.map(|(demand, &bus)| format!("{},{}\n", demand.area, case.buses[bus].id));
    format!("area,bus\n{}", rows.collect::<String>())
}
