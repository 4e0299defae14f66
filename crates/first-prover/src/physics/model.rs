//! What the prover knows about a network, whatever the period.

use std::ops::Range;

use grid::{Complex, Day};

use super::Unproven;
use super::circuit::Circuit;
use super::disc::Disc;
use super::gauge::{Gauge, Rating, ratings};
use super::layout::Layout;
use super::mesh::Mesh;
use super::row::{Factor, Row, Rows, path_rounding};
use super::stretch::stretches;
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
    /// The rows that have a bus, in runs whose voltage limits are judged as one.
    pub(super) stretches: Vec<Range<usize>>,
    /// The rows before this one hang from the core, and so come before the mesh's.
    pub(super) hanging: usize,
    /// For each bus of the core that has trees, its place among those.
    pub(super) roots: Vec<Option<usize>>,
    pub(super) mesh: Mesh,
    /// In order of their rows. Those of the mesh's terminals come after all of `rows`.
    pub(super) gauges: Vec<Gauge>,
    /// For each block of rows, and then for the mesh's terminals: where its gauges begin.
    first_gauges: Vec<usize>,
    /// The number of running sums that a sweep needs: the layout's, one for padding, and a zero.
    pub(super) slots: usize,
    /// For each bus, and then for no bus.
    pub(super) sources: Vec<Source>,
    /// For each device, its bus's.
    pub(super) device_sources: Vec<Source>,
    /// The number of places where devices' outputs are summed.
    pub(super) sites: usize,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub(super) idle_current: Disc,
    /// Undoes the twist of the interface's flow.
    pub(super) untwist: Complex,
    /// The most that rounding changes a sweep up and down, as a share of that sweep on magnitudes.
    pub(super) rounding: f32,
}

/// How a bus's injection joins its flow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Source {
    /// Where its devices' outputs are summed, or 0 if it has none.
    pub site: u32,
    pub twist: Factor,
    /// The size of its leak, twisted.
    pub leak: f32,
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
            roots,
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
        let (sources, sites) = sources(day, &circuit, &layout)?;
        let count = rows.len();
        Ok(Self {
            day,
            stretches: stretches(&mut rows, hanging),
            rows,
            hanging,
            roots,
            mesh,
            first_gauges: (0..=count)
                .step_by(LANES)
                .map(|row| gauges.partition_point(|gauge| gauge.row < row))
                .collect(),
            gauges,
            slots: layout.slots + 2,
            device_sources: day.devices.iter().map(|it| sources[it.bus]).collect(),
            sources,
            sites,
            untwist: layout.twists[0].centre.inv(),
            idle_current: circuit.leaks[0],
            rounding,
        })
    }

    /// Makes a sweep on magnitudes an upper bound, whatever its rounding.
    #[inline(always)]
    pub(super) fn round_up(&self) -> f32 {
        1.0 + 2.0 * self.rounding
    }

    /// The gauges of the block of rows from `first`. After the last block, those of the mesh's terminals.
    pub(super) fn gauges_from(&self, first: usize) -> &[Gauge] {
        let end = self.first_gauges.get(first / LANES + 1);
        &self.gauges[self.first_gauges[first / LANES]..*end.unwrap_or(&self.gauges.len())]
    }

    /// The number of slots, if the core's share one.
    #[inline(always)]
    pub(super) fn tree_slots(&self) -> usize {
        self.slots + 1 - self.roots.len()
    }

    /// The row of the bus that gives the mesh its w.
    #[inline(always)]
    pub(super) fn mesh_root(&self) -> usize {
        self.rows[self.hanging].divisor as usize
    }
}

/// Returns the number of sites too. They are in the order that a sweep reads them.
fn sources(
    day: &Day,
    circuit: &Circuit,
    layout: &Layout,
) -> Result<(Vec<Source>, usize), Unproven> {
    let mut sources = vec![Source::default(); layout.twists.len() + 1];
    for (bus, &twist) in layout.twists.iter().enumerate() {
        sources[bus].twist = Factor::new(twist)?;
        sources[bus].leak = ((circuit.leaks[bus] * twist).most() * f64::from(bus > 0)) as f32;
    }
    let mut has_devices = vec![false; layout.twists.len()];
    for device in &day.devices {
        has_devices[device.bus] = true;
    }
    let mut sites = 1;
    let buses = layout.hanging.iter().copied().chain(0..day.network.core);
    for bus in buses.filter(|&bus| has_devices[bus]) {
        (sources[bus].site, sites) = (sites as u32, sites + 1);
    }
    Ok((sources, sites))
}
