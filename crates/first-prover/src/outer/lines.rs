//! The network in branch-flow form: a spanning tree of lines, and the loops that the others close.
//!
//! Voltages are scaled as in [`Circuit`], which leaves no taps and no shunts. A line takes power S
//! and current I from its child bus. With `l = |I|²` and `w = |v|²`, every state has
//!
//! ```text
//! l w_child = |S|²      w_parent = w_child - 2 z·S + |z|² l      the parent gets ratio* (S - z l)
//! ```
//!
//! where `a·b` is the real part of `a* b`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use grid::{Complex, Day, narrow};
use num_complex::Complex32;

use super::mesh;
use crate::physics::Unproven;
use crate::physics::circuit::{Circuit, Link, Terminal, terminals};
use crate::physics::disc::{Disc, abs};
use crate::physics::sweep::{Sweep, UNIT};

/// More than the relative error of any one term in `f32`, before it is added to others.
pub const ROUNDING: f64 = 32.0 * UNIT;

/// The branches between two buses, taken together.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub parent: usize,
    pub child: usize,
    /// Where its values are kept: under its child, or for a chord after all the buses.
    pub slot: usize,
    pub impedance: Complex32,
    /// The current that reaches the parent, over I. It is close to 1.
    pub ratio: Complex32,
    /// At least `|z|`, and at least `|ratio - 1|`.
    pub length: f32,
    pub skew: f32,
    /// The most `|I|` that the limits allow. It is finite.
    pub rating: f32,
    /// The relative error of its terms, once they are added to those of its buses.
    pub rounding: f32,
}

#[derive(Clone, Copy, Debug)]
pub struct Bus {
    /// The least and greatest voltage, and their squares, all rounded outwards.
    pub voltages: [f32; 2],
    pub squares: [f32; 2],
    /// The most power that the error of the scaling may take here.
    pub leak: f32,
    /// The relative error of a term, once it is added to the others of this bus.
    pub rounding: f32,
    /// The squared voltage before scaling, over w.
    pub scale: f32,
}

/// A branch end's limit: `power · S + current l + voltage w_child <= bound`. The left side is the
/// square of its loading, and the bound allows for its rounding.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub line: usize,
    pub power: Complex32,
    pub current: f32,
    pub voltage: f32,
    pub bound: f32,
}

#[derive(Clone, Debug)]
pub struct Lines {
    /// The chords, the rest of the meshed core, and the lines that hang from it. After the chords,
    /// each line's parent is the interface or an earlier line's child.
    pub lines: Vec<Line>,
    pub buses: Vec<Bus>,
    /// For each chord, the lines of its loop: with 1 where it runs from child to parent, else -1.
    pub loops: Vec<Vec<(usize, f32)>>,
    /// How many lines and buses the core has, and its sweep, whose terminals are those lines.
    pub core_lines: usize,
    pub core_buses: usize,
    pub core: Sweep,
    /// See [`mesh::shares`].
    pub shares: Vec<Vec<f32>>,
    /// For each branch, its from end and its to end.
    pub ends: Vec<[End; 2]>,
    /// The line that carries every change of the exchange, if there is one.
    pub feed: Option<usize>,
    /// The exchange with nothing connected, over the interface's squared voltage.
    pub idle: Complex,
}

/// A link with its direction chosen.
#[derive(Clone, Copy)]
struct Directed {
    link: usize,
    parent: usize,
    child: usize,
    /// In the child's equation, and in the parent's.
    couplings: [Disc; 2],
}

impl Lines {
    pub fn new(day: &Day) -> Result<Self, Unproven> {
        let (circuit, core_buses) = (Circuit::new(day), day.network.core);
        let core_lines = (circuit.links).partition_point(|link| link.high < core_buses);
        let directed = arrange(&circuit.links, core_lines, core_buses);
        let terminal = |line: &Directed| Terminal {
            near: line.child,
            far: line.parent,
            through: line.couplings[0],
            idle: Disc::default(),
        };
        let terminals: Vec<Terminal> = directed[..core_lines].iter().map(terminal).collect();

        let buses = buses(day, &circuit);
        let chords = directed.len() + 1 - buses.len();
        let line = |(index, line): (usize, &Directed)| {
            line.narrowed(&buses, (index < chords).then_some(buses.len() + index))
        };
        let mut lines: Vec<Line> = directed.iter().enumerate().map(line).collect();
        let ends = ends(day, &circuit, &directed, &buses, &mut lines);
        let feeds: Vec<usize> = (0..lines.len())
            .filter(|&line| lines[line].parent == 0)
            .collect();
        let is_bare = day.devices.iter().all(|device| device.bus != 0);
        let core = Sweep::new(&circuit.pivots(&Vec::from_iter(0..core_buses)), &terminals)?;
        Ok(Self {
            loops: loops(&lines[..core_lines], chords),
            shares: mesh::shares(&core, core_buses, core_lines),
            core,
            feed: (feeds.len() == 1 && is_bare).then(|| feeds[0]),
            idle: circuit.leaks[0].centre.conj(),
            lines,
            buses,
            core_lines,
            core_buses,
            ends,
        })
    }

    /// How many values an array by [`Line::slot`] holds.
    pub fn slots(&self) -> usize {
        self.buses.len() + self.loops.len()
    }
}

impl Directed {
    fn narrowed(&self, buses: &[Bus], chord_slot: Option<usize>) -> Line {
        let impedance = self.couplings[0].inv();
        let ratio = self.couplings[1] * impedance;
        let [parent, child] = [self.parent, self.child].map(|bus| &buses[bus]);
        let widest_drop = f64::from(parent.voltages[1]) + f64::from(child.voltages[1]);
        let uncertainty = impedance.radius / abs(impedance.centre) + ratio.radius;
        Line {
            parent: self.parent,
            child: self.child,
            slot: chord_slot.unwrap_or(self.child),
            impedance: narrow(impedance.centre),
            ratio: narrow(ratio.centre),
            length: up(impedance.most()),
            skew: up((ratio - Disc::ONE).most()),
            rating: up(widest_drop * self.couplings[0].most()),
            rounding: parent.rounding + child.rounding + up(4.0 * uncertainty),
        }
    }
}

/// Orders the links as [`Lines::lines`]. The tree is the one of least impedance, so that a loop
/// between strong lines takes no detour through weak ones.
fn arrange(links: &[Link], core_links: usize, core_buses: usize) -> Vec<Directed> {
    let direct = |link: usize, parent: usize| {
        let Link { high, low, .. } = links[link];
        let mut couplings = links[link].couplings;
        couplings.rotate_left(usize::from(parent == high));
        Directed {
            link,
            parent,
            child: high + low - parent,
            couplings,
        }
    };
    let mut touching = vec![Vec::new(); core_buses];
    for (index, link) in links[..core_links].iter().enumerate() {
        touching[link.high].push(index);
        touching[link.low].push(index);
    }
    let (mut chords, mut tree) = (Vec::new(), Vec::new());
    let (mut is_reached, mut frontier) = (vec![false; core_buses], BinaryHeap::new());
    let mut newest = Some(0);
    while let Some(bus) = newest.take() {
        is_reached[bus] = true;
        for &link in &touching[bus] {
            if !is_reached[direct(link, bus).child] {
                let strength = links[link].couplings[0].most().to_bits();
                frontier.push((strength, Reverse(link), bus));
            }
        }
        while let Some((_, Reverse(link), parent)) = frontier.pop() {
            let line = direct(link, parent);
            if !is_reached[line.child] {
                newest = Some(line.child);
                tree.push(line);
                break;
            }
            chords.push(line);
        }
    }
    let hanging = (core_links..links.len()).map(|link| direct(link, links[link].low));
    chords.into_iter().chain(tree).chain(hanging).collect()
}

fn buses(day: &Day, circuit: &Circuit) -> Vec<Bus> {
    let mut terms = vec![0.0; circuit.leaks.len()];
    let linked = circuit.links.iter().flat_map(|link| [link.high, link.low]);
    for bus in linked.chain(day.devices.iter().map(|device| device.bus)) {
        terms[bus] += 1.0;
    }
    let bus = |(index, terms): (usize, f64)| {
        let ([least, most], leak) = match index {
            0 => (day.band, circuit.leaks[0].radius),
            _ => (
                circuit.voltage_limits(day, index),
                circuit.leaks[index].most(),
            ),
        };
        Bus {
            voltages: [-up(-least), up(most)],
            squares: [-up(-least * least), up(most * most)],
            leak: up(leak * most * most),
            rounding: up(ROUNDING + 2.0 * terms * UNIT),
            scale: circuit.no_load[index].norm_sqr() as f32,
        }
    };
    terms.into_iter().enumerate().map(bus).collect()
}

/// Restates each branch end's limit in terms of its line, and lowers that line's rating to match.
fn ends(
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
    let restate = |branch: &grid::Branch| {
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
            let (limit, voltage) = (branch.limits[end], f64::from(buses[line.child].voltages[1]));
            let most = (limit + idle.most() * voltage) * through.inv().most();
            line.rating = line.rating.min(up(most));
            let limit = limit + through.radius * most + idle.radius * voltage;
            let [through, idle] = [through, idle].map(|factor| factor.centre / limit);
            let size = abs(through) * f64::from(line.rating) + abs(idle) * voltage;
            End {
                line: index,
                power: narrow(through * idle.conj() * 2.0),
                current: through.norm_sqr() as f32,
                voltage: idle.norm_sqr() as f32,
                bound: up(1.0 + f64::from(line.rounding) * size * size),
            }
        })
    };
    day.network.branches.iter().map(restate).collect()
}

/// Follows each chord, then the tree from its parent back to its child.
fn loops(core: &[Line], chords: usize) -> Vec<Vec<(usize, f32)>> {
    let mut line_above = vec![None; core.len() + 1 - chords];
    for (index, line) in core.iter().enumerate().skip(chords) {
        line_above[line.child] = Some(index);
    }
    let follow = |chord: usize| {
        let mut path = vec![(chord, 1.0)];
        let mut sides = [(core[chord].parent, 1.0), (core[chord].child, -1.0)];
        while sides[0].0 != sides[1].0 {
            // The later line can't lie above the other side's bus.
            let side = usize::from(line_above[sides[1].0] > line_above[sides[0].0]);
            let (bus, sign) = &mut sides[side];
            let line = line_above[*bus].expect("only the interface has no line above it");
            path.push((line, *sign));
            *bus = core[line].parent;
        }
        path
    };
    (0..chords).map(follow).collect()
}

/// An `f32` above the value, even if that has a rounding error of its own. Unlike `next_up`, it
/// doesn't branch.
#[inline(always)]
pub fn up(value: f64) -> f32 {
    (value + value.abs() * f64::from(f32::EPSILON) + f64::from(f32::MIN_POSITIVE)) as f32
}
