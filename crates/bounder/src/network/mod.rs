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

pub mod cycles;
pub mod laterals;
mod limits;
mod line;
pub mod reach;
mod tree;
mod trunk;

use std::sync::OnceLock;

use certificate::physics::Unproven;
use certificate::physics::circuit::{Circuit, Terminal};
use certificate::physics::disc::Disc;
use certificate::physics::sweep::{Steps, Sweep};
use grid::cache::ahead;
use grid::lanes::dispatch;
use grid::{Complex, Day, Response};

use super::ceilings::mesh::{Shares, shares};
use super::search::care::Care;
use laterals::Laterals;
use limits::{buses, ends};
pub use line::{Bus, End, Line, Path, ROUNDING, least, up};
use reach::Range;
use tree::{Directed, arrange, loops};

#[derive(Clone, Debug)]
pub struct Lines {
    /// The chords, the rest of the meshed core, and the lines that hang from it. After the chords,
    /// each line's parent is the interface or an earlier line's child.
    pub lines: Vec<Line>,
    pub buses: Vec<Bus>,
    /// For each chord, its loop through the tree.
    pub loops: Vec<Path>,
    /// How many lines and buses the core has, and its sweep, whose terminals are those lines.
    pub core_lines: usize,
    pub core_buses: usize,
    pub core: Sweep,
    /// Those of its steps that the chords' currents need.
    pub to_chords: Steps,
    /// How many lines the trunk has, with the core. The rest are in laterals.
    pub trunk_lines: usize,
    /// How many the careful pass's rounds visit. The rest have no device below them.
    busy_lines: usize,
    pub laterals: Laterals,
    /// It has no laterals, and its first pass spares no round.
    pub is_thorough: bool,
    /// The devices, in the laterals' order, and each device's place among them.
    pub ranges: Vec<Range>,
    pub range_of_device: Vec<usize>,
    pub shares: Shares,

    /// See [`Lines::short_loops`], which only the careful pass needs.
    pub short_loops: OnceLock<Vec<Path>>,
    /// For each branch, its from end and its to end.
    pub ends: Vec<[End; 2]>,
    /// The line that carries every change of the exchange, if there is one.
    pub feed: Option<usize>,
    /// The exchange with nothing connected, over the interface's squared voltage.
    pub idle: Complex,
}

/// The trunk, or more of the network: its lines, and how many devices are at their buses.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub lines: &'a [Line],
    pub chords: &'a [Line],
    pub tree: &'a [Line],
    pub ranges: usize,
}

impl Part<'_> {
    #[inline(always)]
    pub fn buses(&self) -> impl Iterator<Item = usize> {
        std::iter::once(0).chain(self.tree.iter().map(|line| ahead(line).child))
    }
}

impl Lines {
    /// The laterals may have this `share` of the losses, with the `responses` of any one period.
    pub fn new(
        day: &Day,
        responses: &[Response],
        share: f64,
        care: Care,
    ) -> Result<Self, Unproven> {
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
        let mut ends = ends(day, &circuit, &directed, &buses, &mut lines);
        let mut ranges = Range::of_all(day, responses);
        let [trunk_lines, busy_lines] = trunk::arrange(
            (day, &ranges),
            (&mut lines, &mut ends),
            core_lines,
            (share, care == Care::Usual),
        );
        let feeds: Vec<usize> = (0..lines.len())
            .filter(|&line| lines[line].parent == 0)
            .collect();
        let is_bare = day.devices.iter().all(|device| device.bus != 0);
        let core = Sweep::new(
            &circuit.pivots(day, &Vec::from_iter(0..core_buses)),
            &terminals,
        )?;
        let mut wanted = vec![false; core.slots];
        wanted[core.first_terminal..][..chords].fill(true);
        let laterals = Laterals::new(&lines, trunk_lines, &buses, &mut ranges);
        let mut range_of_device = vec![0; ranges.len()];
        for (place, range) in ranges.iter().enumerate() {
            range_of_device[range.device] = place;
        }
        Ok(Self {
            loops: loops(&lines[..core_lines], chords),
            shares: dispatch!(simd => shares(simd, &core, core_buses, core_lines)),
            short_loops: OnceLock::new(),
            to_chords: core.pruned(&mut wanted),
            laterals,
            range_of_device,
            trunk_lines,
            busy_lines,
            ranges,
            is_thorough: share == 0.0,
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

    #[inline(always)]
    pub fn trunk(&self) -> Part<'_> {
        let first = self.laterals.list.first();
        self.part(
            self.trunk_lines,
            first.map_or(self.ranges.len(), |it| it.ranges.start),
        )
    }

    #[inline(always)]
    pub fn whole(&self) -> Part<'_> {
        self.part(self.lines.len(), self.ranges.len())
    }

    /// All but the [idle](Self::idle) lines.
    #[inline(always)]
    pub fn busy(&self) -> Part<'_> {
        self.part(self.busy_lines, self.ranges.len())
    }

    #[inline(always)]
    pub fn idle(&self) -> &[Line] {
        &self.lines[self.busy_lines..]
    }

    #[inline(always)]
    fn part(&self, lines: usize, ranges: usize) -> Part<'_> {
        let lines = &self.lines[..lines];
        let (chords, tree) = lines.split_at(self.loops.len());
        Part {
            lines,
            chords,
            tree,
            ranges,
        }
    }

    /// How many values an array by [`Line::slot`] holds.
    pub fn slots(&self) -> usize {
        self.buses.len() + self.loops.len()
    }
}
