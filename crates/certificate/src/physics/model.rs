//! What the prover knows about a network, whatever the period.

use std::ops::Range;

use grid::Day;

use super::Unproven;
use super::circuit::Circuit;
use super::disc::Disc;
use super::gauge::{Gauge, Rating, ratings};
use super::layout::Layout;
use super::mesh::Mesh;
use super::row::{Row, Rows, path_rounding, stretches};
use super::sweep::UNIT;
use super::tile::LANES;

/// Covers the roundings in evaluating any one formula of the proof, relative to its terms.
pub const FORMULA_ROUNDING: f32 = 64.0 * UNIT as f32;
/// A network whose sweeps may round by more than this share is refused.
const MOST_ROUNDING: f32 = 0.1;

/// A day's network, ready for proofs. Build it once and share it between threads.
#[derive(Clone, Debug)]
pub struct Model<'a> {
    pub(super) day: &'a Day,
    /// Whole blocks. The last is the interface's.
    pub(super) rows: Vec<Row>,
    /// The rows that have a bus, in runs whose voltage limits are judged as one. Each row of a run
    /// is the only child of the next, so they have much the same voltage.
    pub(super) stretches: Vec<Range<usize>>,
    /// The rows before this one hang from the core, and so come before the mesh's.
    pub(super) hanging: usize,
    pub(super) mesh: Mesh,
    /// In order of their rows. Those of the mesh's terminals come after all of `rows`.
    pub(super) gauges: Vec<Gauge>,
    /// The number of running sums that a sweep needs: the layout's, one for padding, and the top.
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

impl<'a> Model<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        let (network, circuit) = (&day.network, Circuit::new(day));
        let layout = Layout::new(network, &circuit.links);
        let (on_trees, in_mesh): (Vec<Rating>, Vec<Rating>) = ratings(network, &circuit.no_load)
            .into_iter()
            .partition(|rating| layout.child(&rating.terminal).is_some());

        let Rows {
            mut rows,
            hanging,
            row_of,
        } = Rows::new(day, &circuit, &layout)?;

        let mut gauges: Vec<Gauge> = (in_mesh.iter().zip(rows.len()..))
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
            slots: layout.slots + 2,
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

fn sites(day: &Day) -> Vec<u32> {
    let (mut sites, mut next) = (vec![0; day.network.buses.len() + 1], 1..);
    for device in &day.devices {
        if sites[device.bus] == 0 {
            sites[device.bus] = next.next().expect("the range has no end");
        }
    }
    sites
}
