//! The network as one list of *rows*, each after all that hang from it. A row has a flow F, a
//! squared voltage w, and the only nonlinear quantity, l = |F|² / w. Everything else is linear:
//!
//! ```text
//! the parent's F gains   passes F + loss l
//! its bus's w is         the parent's w + Re(rise F) + bow l
//! ```
//!
//! For a branch of a tree, F is the conjugate of the power that enters it from below, times its
//! twist, and l its squared current. Loops add the rows that `mesh` describes.

use grid::{Complex, Day, narrow};
use num_complex::Complex32;

use super::Unproven;
use super::circuit::Circuit;
use super::disc::{Disc, abs};
use super::layout::Layout;
use super::model::FORMULA_ROUNDING;
use super::sweep::UNIT;
use super::tile::LANES;

/// The interface's slot, which receives the sum of everything.
pub const TOP: usize = 0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Row {
    /// The slot that sums its F, and the slot of its parent's.
    pub slot: u32,
    pub onto: u32,
    /// The slot that it reads its sum from: its own, or for a leaf one that is always zero.
    pub from: u32,
    /// The slot with what its parent has already: `onto`, or for a core bus's first tree the zero.
    pub joins: u32,
    /// The row of its parent, and the row whose bus gives it its w.
    pub parent: u32,
    pub divisor: u32,
    /// The bus whose injection joins its F, or the number of buses.
    pub source: u32,
    /// 0 for a bus of the mesh, and otherwise 1.
    pub passes: f32,
    pub loss: Factor,
    pub rise: Factor,
    pub bow: f32,
    pub bow_size: f32,
    /// How much it and its parent's sum may round what it passes on, as a share of that.
    pub slack: f32,
    /// Its bus, with the limits on that bus's w. A row that pads a block has none.
    pub bus: Option<(u32, [f32; 2])>,
    /// The stretch that it is the top of.
    pub tops: Option<u32>,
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

/// The trees' rows, then the mesh's, then the stem's and the interface's.
pub struct Rows {
    pub rows: Vec<Row>,
    /// The number of the trees' rows, padded to whole blocks.
    pub hanging: usize,
    /// For each bus.
    pub row_of: Vec<usize>,
    /// For each bus of the core that has trees, its place among those.
    pub roots: Vec<Option<usize>>,
}

impl Rows {
    pub fn new(day: &Day, circuit: &Circuit, layout: &Layout) -> Result<Self, Unproven> {
        let network = &day.network;
        let hanging = layout.hanging.len().next_multiple_of(LANES);
        let stem = hanging + layout.mesh.len() - 1;
        let count = (stem + layout.stem.len() + 1).next_multiple_of(LANES);
        let mut row_of = vec![count - 1; network.buses.len()];
        let placed = (layout.hanging.iter().zip(0..))
            .chain(layout.mesh[1..].iter().zip(hanging..))
            .chain(layout.stem.iter().zip(stem..));
        for (&bus, row) in placed {
            row_of[bus] = row;
        }

        // A row that pads a block changes nothing. It has a slot and a parent only to fit the sweeps.
        let (spare, zero, top) = (layout.slots, layout.slots + 1, count as u32);
        let idle = Row {
            slot: spare as u32,
            onto: spare as u32,
            from: zero as u32,
            joins: zero as u32,
            parent: top,
            divisor: top,
            source: network.buses.len() as u32,
            ..Row::default()
        };
        let under = |parent: usize| Row {
            onto: layout.slot[parent] as u32,
            joins: layout.slot[parent] as u32,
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
            let (parent, impedance) = layout.uplinks[bus];
            let is_leaf = bus >= network.core && layout.children[bus] == 0;
            rows[row_of[bus]] = Row {
                slot: layout.slot[bus] as u32,
                from: if is_leaf { zero } else { layout.slot[bus] } as u32,
                divisor: row_of[bus] as u32,
                source: bus as u32,
                passes: 1.0,
                loss: Factor::new(-impedance.conj())?,
                rise: Factor::new(impedance + impedance)?,
                bow: -impedance.centre.norm_sqr() as f32,
                bow_size: impedance.centre.norm_sqr() as f32,
                slack: (2 + layout.children[parent]) as f32 * UNIT as f32,
                bus: limited(bus),
                ..under(parent)
            };
        }
        let (mut roots, mut places) = (vec![None; network.core], 0..);
        for row in &mut rows[..layout.hanging.len()] {
            if let Some(root @ None) = roots.get_mut(row.onto as usize) {
                (*root, row.joins) = (places.next(), zero as u32);
            }
        }
        for &bus in &layout.mesh[1..] {
            rows[row_of[bus]] = Row {
                slot: layout.slot[bus] as u32,
                from: layout.slot[bus] as u32,
                rise: Factor::new(Disc::exact(Complex::from(2.0)))?,
                bow: 1.0,
                bow_size: 1.0,
                bus: limited(bus),
                ..under(layout.mesh[0])
            };
        }
        rows[count - 1] = Row {
            slot: TOP as u32,
            onto: TOP as u32,
            from: TOP as u32,
            source: 0,
            passes: 1.0,
            slack: 4.0 * UNIT as f32,
            bus: limited(0),
            ..idle
        };

        Ok(Self {
            rows,
            hanging,
            row_of,
            roots,
        })
    }
}

/// Bounds the roundings on the way from any row up to the interface, and down to any other.
pub fn path_rounding(rows: &[Row]) -> f32 {
    let mut above = vec![0.0; rows.len() + 1];
    for (index, row) in rows.iter().enumerate().rev() {
        above[index] = above[row.parent as usize] + row.slack + 8.0 * UNIT as f32;
    }
    2.0 * above.into_iter().fold(0.0, f32::max)
}
