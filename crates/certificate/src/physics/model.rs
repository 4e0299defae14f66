//! What the prover knows about a network, whatever the period.
//!
//! The network becomes one list of *rows*, each after all that hang from it. A row has a flow F, a
//! squared voltage w, and the only nonlinear quantity, l = |F|² / w. Everything else is linear:
//!
//! ```text
//! the parent's F gains   forward F + loss l
//! its bus's w is         the parent's w + Re(rise F) + bow l
//! ```
//!
//! For a branch of a tree, F is the conjugate of the power that enters it from below, and l its
//! squared current. Loops add the rows that `mesh` describes.

use std::ops::Range;

use grid::{Complex, Day};
use num_complex::Complex32;

use super::circuit::Circuit;
use super::disc::{Disc, abs};
use super::gauge::{Gauge, Rating, ratings};
use super::layout::Layout;
use super::mesh::Mesh;
use super::sweep::UNIT;
use super::tile::LANES;
use super::{Unproven, narrow};

/// Covers the roundings in evaluating any one formula of the proof, relative to its terms.
pub const FORMULA_ROUNDING: f32 = 64.0 * UNIT as f32;
/// A network whose sweeps may round by more than this share is refused.
const MOST_ROUNDING: f32 = 0.1;
/// The most impedance within a stretch, as a share of that from its top to the interface.
const STRETCH_SHARE: f32 = 0.5;

/// A day's network, ready for proofs. Build it once and share it between threads.
#[derive(Clone, Debug)]
pub struct Model<'a> {
    pub(super) day: &'a Day,
    /// Whole blocks. The last is the interface's.
    pub(super) rows: Vec<Row>,
    /// The rows that have a bus, in runs whose voltage limits are judged as one. Each row of a run
    /// is the only child of the next, so they have much the same voltage.
    pub(super) stretches: Vec<Range<usize>>,
    /// The rows before this one hang from the core, and so come before the mesh.
    pub(super) hanging: usize,
    pub(super) mesh: Mesh,
    /// In order of their rows. Those of the mesh's terminals come after all of `rows`.
    pub(super) gauges: Vec<Gauge>,
    /// The number of running sums that a sweep needs.
    pub(super) slots: usize,
    /// For each bus, and then for no bus: where its devices' outputs are summed, or 0 if it has none.
    pub(super) sites: Vec<u32>,
    /// For each bus, and then for no bus: the size of its leak.
    pub(super) leaks: Vec<f32>,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub(super) idle_current: Disc,
    /// The most that rounding changes a sweep up and down, as a share of that sweep on magnitudes.
    pub(super) rounding: f32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Row {
    /// The slot that sums its F, and the slot of its parent's.
    pub slot: u32,
    pub onto: u32,
    /// The row of its parent, and the row whose bus gives it its w.
    pub parent: u32,
    pub divisor: u32,
    /// The bus whose injection joins its F, or the number of buses.
    pub source: u32,
    pub forward: Factor,
    pub loss: Factor,
    pub rise: Factor,
    pub bow: f32,
    /// How much it and its parent's sum may round its F and its loss, as a share of them.
    pub slack: f32,
    /// Its bus, with the limits on that bus's w. A row that pads a block has none.
    pub bus: Option<(u32, [f32; 2])>,
    /// Its index in [`Model::stretches`].
    pub stretch: u32,
}

/// A coefficient within two units of rounding of its exact value, and a bound on its size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Factor {
    pub value: Complex32,
    pub size: f32,
}

impl Factor {
    pub fn new(exact: Disc) -> Result<Self, Unproven> {
        let size = (exact.most() as f32).next_up();
        let is_sharp = size.is_finite() && exact.radius <= UNIT * abs(exact.centre);
        let value = narrow(exact.centre);
        (is_sharp.then_some(Self { value, size })).ok_or(Unproven::IllConditioned)
    }
}

impl<'a> Model<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        let (network, circuit) = (&day.network, Circuit::new(day));
        let layout = Layout::new(network, &circuit.links);
        let (on_trees, in_mesh): (Vec<Rating>, Vec<Rating>) = ratings(network, &circuit.no_load)
            .into_iter()
            .partition(|rating| layout.child(&rating.terminal).is_some());

        let hanging = layout.hanging.len().next_multiple_of(LANES);
        let first_stem = hanging + layout.mesh.len() - 1;
        let count = (first_stem + layout.stem.len() + 1).next_multiple_of(LANES);
        let mut row_of = vec![count - 1; network.buses.len()];
        let placed = (layout.hanging.iter().zip(0..))
            .chain(layout.mesh[1..].iter().zip(hanging..))
            .chain(layout.stem.iter().zip(first_stem..));
        for (&bus, row) in placed {
            row_of[bus] = row;
        }

        // A row that pads a block changes nothing. It has a slot and a parent only to fit the sweeps.
        let (spare, top) = (layout.slots, count as u32);
        let idle = Row {
            slot: spare as u32,
            onto: spare as u32,
            parent: top,
            divisor: top,
            source: network.buses.len() as u32,
            ..Row::default()
        };
        let under = |parent: usize| Row {
            onto: layout.slot[parent] as u32,
            parent: row_of[parent] as u32,
            divisor: row_of[parent] as u32,
            ..idle
        };
        let limited = |bus: usize| {
            let [lower, upper] = circuit.voltage_limits(day, bus).map(|it| (it * it) as f32);
            let squares = [
                lower * (1.0 + FORMULA_ROUNDING),
                upper * (1.0 - FORMULA_ROUNDING),
            ];
            Some((bus as u32, squares))
        };
        let mut rows = vec![idle; count];
        for &bus in layout.hanging.iter().chain(&layout.stem) {
            let (parent, impedance, forward) = layout.uplinks[bus];
            rows[row_of[bus]] = Row {
                slot: layout.slot[bus] as u32,
                divisor: row_of[bus] as u32,
                source: bus as u32,
                forward: Factor::new(forward)?,
                loss: Factor::new(-forward * impedance.conj())?,
                rise: Factor::new(impedance + impedance)?,
                bow: -impedance.centre.norm_sqr() as f32,
                slack: (6 + 3 * layout.children[parent]) as f32 * UNIT as f32,
                bus: limited(bus),
                ..under(parent)
            };
        }
        for &bus in &layout.mesh[1..] {
            rows[row_of[bus]] = Row {
                slot: layout.slot[bus] as u32,
                rise: Factor::new(Disc::exact(Complex::from(2.0)))?,
                bow: 1.0,
                bus: limited(bus),
                ..under(layout.mesh[0])
            };
        }
        rows[count - 1] = Row {
            slot: 0,
            onto: spare as u32 + 1,
            source: 0,
            forward: Factor::new(Disc::ONE)?,
            bus: limited(0),
            ..idle
        };

        let mut gauges: Vec<Gauge> = (in_mesh.iter().zip(count..))
            .map(|(rating, row)| rating.gauge(row, Disc::ONE))
            .collect();
        for rating in &on_trees {
            let bus = layout.child(&rating.terminal).expect("it is on a tree");
            gauges.push(rating.gauge(row_of[bus], rating.below(bus) * layout.uplinks[bus].1));
        }
        gauges.sort_by_key(|gauge| gauge.row);

        let mesh = Mesh::new(&circuit, &layout.mesh, &in_mesh)?;
        let rounding = path_rounding(&rows) + 2.0 * mesh.rounding() + FORMULA_ROUNDING;
        if rounding > MOST_ROUNDING {
            return Err(Unproven::IllConditioned);
        }
        let leak = |(bus, leak): (usize, &Disc)| (leak.most() * f64::from(bus > 0)) as f32;
        Ok(Self {
            day,
            stretches: stretches(&mut rows),
            rows,
            hanging,
            mesh,
            gauges,
            slots: spare + 2,
            sites: sites(day),
            leaks: circuit
                .leaks
                .iter()
                .enumerate()
                .map(leak)
                .chain([0.0])
                .collect(),
            idle_current: circuit.leaks[0],
            rounding,
        })
    }

    /// Makes a sweep on magnitudes an upper bound, whatever its rounding.
    #[inline(always)]
    pub(super) fn round_up(&self) -> f32 {
        1.0 + 2.0 * self.rounding
    }

    /// The number of blocks of rows, with those of the mesh's terminals.
    pub(super) fn blocks(&self) -> usize {
        (self.rows.len() + self.mesh.terminals).div_ceil(LANES)
    }

    /// The row whose bus gives a row its w. For the mesh's terminals, that is the mesh's root.
    #[inline(always)]
    pub(super) fn divisor(&self, row: usize) -> usize {
        self.rows
            .get(row)
            .unwrap_or(&self.rows[self.hanging])
            .divisor as usize
    }

    /// The slot above the interface's row, which receives the sum of everything.
    pub(super) fn top(&self) -> usize {
        self.slots - 1
    }
}

/// Bounds the roundings on the way from any row up to the interface, and down to any other.
fn path_rounding(rows: &[Row]) -> f32 {
    let mut above = vec![0.0; rows.len() + 1];
    for (index, row) in rows.iter().enumerate().rev() {
        above[index] = above[row.parent as usize] + row.slack + 8.0 * UNIT as f32;
    }
    2.0 * above.into_iter().fold(0.0, f32::max)
}

fn stretches(rows: &mut [Row]) -> Vec<Range<usize>> {
    // For each row, its number of children and twice the impedance from it to the interface.
    let (mut children, mut depths) = (vec![0; rows.len() + 1], vec![0.0; rows.len() + 1]);
    for (index, row) in rows.iter().enumerate().rev() {
        children[row.parent as usize] += 1;
        depths[index] = depths[row.parent as usize] + row.rise.size * row.forward.size;
    }
    let mut stretches: Vec<Range<usize>> = Vec::new();
    // A child that shares its parent's slot hangs from the core, and is in the row before it if alone.
    let mut last_slots = None;
    for (index, row) in rows
        .iter_mut()
        .enumerate()
        .filter(|(_, row)| row.bus.is_some())
    {
        let is_chained = children[index] == 1 && last_slots == Some([row.slot; 2]);
        let is_short = |first: usize| depths[first] <= (1.0 + STRETCH_SHARE) * depths[index];
        match stretches.last_mut() {
            Some(stretch) if is_chained && is_short(stretch.start) => stretch.end += 1,
            _ => stretches.push(index..index + 1),
        }
        (row.stretch, last_slots) = (stretches.len() as u32 - 1, Some([row.slot, row.onto]));
    }
    stretches
}

fn sites(day: &Day) -> Vec<u32> {
    let (mut sites, mut next) = (vec![0; day.network.buses.len() + 1], 1..);
    for device in &day.devices {
        if sites[device.bus] == 0 {
            sites[device.bus] = next.next().expect("the range has no end");
        }
    }
    sites
}
