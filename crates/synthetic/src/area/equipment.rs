//! Gives a layout its cables and transformers, as a planner would: sized for peak demand alone.
//!
//! Solar, wind, and stores at full power came later, so they overload it in both directions.

use grid::Complex;
use grid::matpower::{Branch, Bus, BusKind, Case, Generator};
use rand::Rng;

use super::AreaSpec;
use super::layout::{Layout, Level};
use crate::{rounded, stream};

const BASE_MVA: f64 = 10.0;
/// A line regulator's ratio, which lifts the voltage behind it.
const BOOST: f64 = 0.9875;

/// Ohms, ohms and microsiemens a kilometre, and kiloamperes.
struct Cable {
    resistance: f64,
    reactance: f64,
    susceptance: f64,
    rating: f64,
}

const fn cable(resistance: f64, reactance: f64, susceptance: f64, rating: f64) -> Cable {
    Cable {
        resistance,
        reactance,
        susceptance,
        rating,
    }
}

/// From the thinnest: two overhead lines, then cables.
const MEDIUM_CABLES: [Cable; 5] = [
    cable(1.2, 0.39, 3.0, 0.14),
    cable(0.6, 0.37, 3.0, 0.2),
    cable(0.26, 0.12, 70.0, 0.28),
    cable(0.17, 0.115, 85.0, 0.36),
    cable(0.125, 0.11, 95.0, 0.42),
];
const LOW_CABLES: [Cable; 4] = [
    cable(0.64, 0.085, 0.0, 0.14),
    cable(0.32, 0.082, 0.0, 0.21),
    cable(0.21, 0.08, 0.0, 0.27),
    cable(0.125, 0.08, 0.0, 0.36),
];
const STREET_TRANSFORMERS_MVA: [f64; 9] = [0.05, 0.1, 0.16, 0.25, 0.315, 0.4, 0.5, 0.63, 0.8];

impl Level {
    fn kilovolts(self) -> f64 {
        match self {
            Self::High => 110.0,
            Self::Medium => 20.0,
            Self::Low => 0.4,
        }
    }
}

/// A kilometre of the thinnest cable that carries `mva`, or of several of the thickest.
fn kilometre(level: Level, mva: f64) -> Branch {
    let kilovolts = level.kilovolts();
    let cables: &[Cable] = if level == Level::Low {
        &LOW_CABLES
    } else {
        &MEDIUM_CABLES
    };
    let capacity = |cable: &Cable| 3_f64.sqrt() * kilovolts * cable.rating;
    let cable = cables
        .iter()
        .find(|cable| capacity(cable) >= mva)
        .unwrap_or(&cables[cables.len() - 1]);
    let parallel = (mva / capacity(cable)).ceil().max(1.0);
    let base_ohms = kilovolts * kilovolts / BASE_MVA;
    Branch {
        impedance: Complex::new(cable.resistance, cable.reactance) / base_ohms / parallel,
        charging: cable.susceptance * 1e-6 * base_ohms * parallel,
        rate_mva: capacity(cable) * parallel,
        in_service: true,
        ..Branch::default()
    }
}

/// The smallest transformer down to `level` that carries `mva`.
fn transformer(level: Level, mva: f64) -> Branch {
    let (rate_mva, impedance, ratio) = if level == Level::Low {
        let standard = STREET_TRANSFORMERS_MVA
            .into_iter()
            .find(|&size| size >= mva);
        (
            standard.unwrap_or((mva * 4.0).ceil() / 4.0),
            Complex::new(0.012, 0.042),
            0.975,
        )
    } else {
        ((mva * 2.0).ceil() / 2.0, Complex::new(0.004, 0.11), 1.0)
    };
    let impedance = impedance * BASE_MVA / rate_mva;
    Branch {
        impedance,
        rate_mva,
        ratio,
        shift_degrees: 150.0,
        in_service: true,
        ..Branch::default()
    }
}

fn stretch(branch: &mut Branch, kilometres: f64) {
    branch.impedance *= kilometres;
    branch.charging *= kilometres;
}

/// The peak demand at and below each node.
fn peak_flows(layout: &Layout) -> Vec<Complex> {
    let mut flows = vec![Complex::ZERO; layout.nodes.len()];
    for device in &layout.devices {
        flows[device.node] += device.peak_demand();
    }
    for (index, node) in layout.nodes.iter().enumerate().skip(1).rev() {
        let flow = flows[index];
        flows[node.parent] += flow;
    }
    flows
}

/// The row of each line regulator's branch.
pub fn regulators(layout: &Layout) -> impl Iterator<Item = usize> {
    let feeders = layout.feeders[..layout.traits.line_regulators].iter();
    feeders.map(|it| it[it.len() / 2])
}

pub fn case(spec: &AreaSpec, layout: &Layout) -> Case {
    let (flows, traits) = (peak_flows(layout), &layout.traits);
    let headroom = 1.35 - 0.25 * spec.congestion;
    let sized = layout
        .nodes
        .iter()
        .enumerate()
        .skip(1)
        .map(|(index, node)| {
            let mva = flows[index].norm() * headroom;
            let mut branch;
            if node.level == layout.nodes[node.parent].level {
                let least = match node.level {
                    Level::Low => traits.least_street_mva,
                    _ => traits.least_medium_mva,
                };
                branch = kilometre(node.level, mva.max(least));
                stretch(&mut branch, node.length);
            } else if node.level == Level::Low {
                branch = transformer(node.level, mva.max(traits.least_transformer_mva));
            } else {
                branch = transformer(
                    node.level,
                    (mva * traits.substation).max(traits.least_medium_mva),
                );
            }
            Branch {
                from: node.parent,
                to: index,
                ..branch
            }
        });
    let mut branches: Vec<Branch> = sized.collect();
    set_lengths(spec, layout, &flows, &mut branches);
    for &[from, to] in &layout.loops {
        branches.push(Branch {
            from,
            to,
            in_service: spec.meshed,
            ..branches[to - 1].clone()
        });
    }
    for (&section, tie) in layout.sections.iter().zip(&spec.ties) {
        branches[section - 1].in_service = tie.closed;
    }
    for row in regulators(layout) {
        branches[row - 1].ratio = BOOST;
    }
    let random = &mut stream(spec.seed, 4);
    for branch in &mut branches {
        if layout.nodes[branch.from].level == Level::Low
            && random.random_bool(traits.unrated_streets)
        {
            branch.rate_mva = 0.0;
        }
        branch.impedance *= traits.base_mva / BASE_MVA;
        branch.charging /= traits.base_mva / BASE_MVA;
        branch.impedance = Complex::new(rounded(branch.impedance.re), rounded(branch.impedance.im));
        (branch.charging, branch.rate_mva) = (rounded(branch.charging), rounded(branch.rate_mva));
    }
    Case {
        base_mva: traits.base_mva,
        buses: buses(layout),
        generators: vec![supply(traits.band)],
        branches,
        ..Case::default()
    }
}

/// Makes each feeder as long as its permitted voltage drop allows, within reason.
fn set_lengths(spec: &AreaSpec, layout: &Layout, flows: &[Complex], branches: &mut [Branch]) {
    let random = &mut stream(spec.seed, 2);
    let mut drops = vec![0.0; layout.nodes.len()];
    for feeder in layout.feeders.iter().filter(|nodes| !nodes.is_empty()) {
        let mut worst = 0.0_f64;
        for &index in feeder {
            let parent = layout.nodes[index].parent;
            let above = if layout.nodes[parent].feeder == layout.nodes[index].feeder {
                drops[parent]
            } else {
                0.0
            };
            drops[index] =
                above + (branches[index - 1].impedance * flows[index].conj()).re / BASE_MVA;
            worst = worst.max(drops[index]);
        }
        let (permitted, longest_km) = if layout.nodes[feeder[0]].level == Level::Low {
            (layout.traits.street_drop, layout.traits.longest_street_km)
        } else {
            (layout.traits.medium_drop, layout.traits.longest_medium_km)
        };
        let permitted = permitted * (0.85 + 0.15 * spec.congestion) * random.random_range(0.7..1.0);
        for &index in feeder {
            stretch(
                &mut branches[index - 1],
                (permitted / worst).min(longest_km),
            );
        }
    }
}

fn buses(layout: &Layout) -> Vec<Bus> {
    let bus = |(node, id): (&super::layout::Node, u64)| {
        let [v_min, v_max] = if node.level == Level::Medium {
            layout.traits.medium_limits
        } else {
            [0.9, 1.1]
        };
        let kind = if node.level == Level::High {
            BusKind::Reference
        } else {
            BusKind::Load
        };
        Bus {
            id,
            kind,
            vm: 1.0,
            base_kv: node.level.kilovolts(),
            v_min,
            v_max,
            ..Bus::default()
        }
    };
    layout.nodes.iter().zip(1..).map(bus).collect()
}

fn supply([low, high]: [f64; 2]) -> Generator {
    let most = 9999.0;
    Generator {
        q_max: most,
        q_min: -most,
        p_max: most,
        p_min: -most,
        vg: rounded(low.midpoint(high)),
        in_service: true,
        ..Generator::default()
    }
}
