//! Restates the limits of buses and branches in the scaled network.

use certificate::physics::circuit::{Circuit, Terminal, terminals};
use certificate::physics::disc::abs;
use certificate::physics::sweep::UNIT;
use grid::{Day, narrow};

use super::tree::Directed;
use super::{Bus, End, Line, ROUNDING, up};

pub fn buses(day: &Day, circuit: &Circuit) -> Vec<Bus> {
    let mut terms = vec![0.0; circuit.leaks.len()];
    let linked = circuit.links.iter().flat_map(|link| [link.high, link.low]);
    for bus in linked
        .chain(day.responding_buses())
        .chain(day.devices.iter().map(|device| device.bus))
    {
        terms[bus] += 1.0;
    }
    // Taps that have run out may leave their band, so only the real limits count.
    let lawful = day.network.lawful_in_regulators(day.band);
    let (mut is_held, mut swings) = (vec![false; terms.len()], vec![0.0; terms.len()]);
    for regulator in &day.network.regulators {
        let (branch, square) = (&day.network.branches[regulator.branch], regulator.square());
        let [low, high] = lawful[branch.to].unwrap_or(grid::limits::VOLTAGE);
        let play = (high * high - square).max(square - low * low);
        is_held[branch.to] = true;
        swings[branch.to] += abs(regulator.idle) * play;
        swings[branch.from] += regulator.doubt + 2.0 * abs(regulator.core) * play / square;
    }
    for it in &day.network.switched {
        swings[it.bus] += it.swing;
    }
    let bus = |(index, terms): (usize, f64)| {
        let ([least, most], leak) = match index {
            0 => (day.band, circuit.leaks[0].radius),
            _ => (
                match lawful[index] {
                    Some(range) => range.map(|it| it / abs(circuit.no_load[index])),
                    None => circuit.voltage_limits(day, index),
                },
                circuit.leaks[index].most(),
            ),
        };
        Bus {
            voltages: [-up(-least), up(most)],
            squares: [-up(-least * least), up(most * most)],
            per_least: [up(least.recip()), (-up(-least * least)).recip()],
            leak: up(leak * most * most + swings[index]),
            rounding: up(ROUNDING + 2.0 * terms * UNIT),
            scale: circuit.no_load[index].norm_sqr() as f32,
            is_held: is_held[index],
        }
    };
    terms.into_iter().enumerate().map(bus).collect()
}

/// Restates each branch end's limit in terms of its line, and lowers that line's rating to match.
pub fn ends(
    day: &Day,
    circuit: &Circuit,
    directed: &[Directed],
    buses: &[Bus],
    lines: &mut [Line],
) -> Vec<[End; 2]> {
    let mut line_of_link = vec![0; lines.len()];
    for (index, line) in directed.iter().enumerate() {
        line_of_link[line.link] = index;
    }
    let restate = |(at, branch): (usize, &grid::Branch)| {
        let outer = day.outer_limits.currents.get(&at);
        let limits = outer.unwrap_or(&branch.limits);
        let pair = (branch.from.max(branch.to), branch.from.min(branch.to));
        let link = (circuit.links).partition_point(|link| (link.high, link.low) < pair);
        let index = line_of_link[link];
        let (line, impedance) = (&mut lines[index], directed[index].couplings[0].inv());
        let terminals = terminals(branch, &circuit.no_load);
        [0, 1].map(|end| {
            let Terminal { through, idle, .. } = terminals[end];
            let through = match terminals[end].near == line.child {
                true => through * impedance,
                false => -(through + idle) * impedance,
            };
            let (limit, voltage) = (limits[end], f64::from(buses[line.child].voltages[1]));
            let most = (limit + idle.most() * voltage) * through.inv().most();
            line.rating = line.rating.min(up(most));
            let limit = limit + through.radius * most + idle.radius * voltage;
            // A hint's price is for a share of the branch's own limit.
            let over = match limit.is_finite() {
                true => limits[end] / branch.limits[end],
                false => 1.0,
            };
            let [through, idle] = [through, idle].map(|factor| factor.centre / (limit / over));
            let size = abs(through) * f64::from(line.rating) + abs(idle) * voltage;
            End {
                line: index,
                power: narrow(through * idle.conj() * 2.0),
                current: through.norm_sqr() as f32,
                voltage: idle.norm_sqr() as f32,
                bound: up(over * over + f64::from(line.rounding) * size * size),
            }
        })
    };
    day.network
        .branches
        .iter()
        .enumerate()
        .map(restate)
        .collect()
}
