//! Steps 1 and 2: what the prover knows about a network, whatever the period.

mod bundle;
mod chains;
pub mod circuit;
mod cuts;
pub mod disc;
mod fine;
mod junctions;
mod laterals;
pub mod layout;
mod mesh;
mod norms;
mod outline;
mod pieces;
mod rating;
mod responses;
mod ring;
mod route;
mod row;
mod sites;
mod steps;
mod strand;
pub mod sweep;
mod trunk;
mod writer;

use std::ops::{Deref, Range};
use std::sync::Arc;

use grid::lanes::C32s;
use grid::{Complex, Day, Period, narrow};
use num_complex::Complex32;
use verifier::Budget;

use super::appeal::Appeals;
use super::error::Unproven;
use super::lanes::{FORMULA_ROUNDING, LANES, UNIT};
use crate::Last;
use crate::comparison::{self, Tree};
pub use bundle::Bundle;
pub use chains::{Lateral, Line, UNLIKENESS};
use circuit::Circuit;
pub use cuts::MOST_MEMBERS;
use disc::{Disc, abs};
pub use junctions::Junctions;
use laterals::Estimate;
use layout::Layout;
pub use mesh::Mesh;
pub use norms::Norm;
pub use outline::{Outline, Reading};
pub use pieces::Piece;
use rating::Rated;
pub use rating::Rating;
pub use ring::{Block, Ring, SPLIT};
pub use route::Route;
pub use row::{Branch, Factor, Outlet, Row};
pub use sites::{DeviceSource, Feed, Responder, Source};
pub use steps::Steps;
pub use strand::{Gauge, Member, Strand, Weight};
pub use trunk::Part;

/// A network whose sweeps may round by more than this share is refused.
const MOST_ROUNDING: f32 = 0.1;

/// A day's network, ready for proofs. Build it once and share it between threads.
#[derive(Clone, Debug)]
pub struct Model<'a> {
    pub(super) day: &'a Day,
    pub(super) tables: Arc<Tables>,
    /// Only a model of last resort has one.
    pub(super) appeal: Option<Arc<Appeals>>,
    /// Only a [compared](Day::is_compared) day has one.
    pub(super) tree: Option<Arc<Tree>>,
}

impl Deref for Model<'_> {
    type Target = Tables;

    #[inline(always)]
    fn deref(&self) -> &Tables {
        &self.tables
    }
}

/// They outlast a new forecast.
#[derive(Clone, Debug)]
pub struct Tables {
    /// The trunk's. The first is the interface's.
    pub(super) rows: Vec<Row>,
    /// For every 16 of those that are branches', their axes.
    pub(super) axes: Vec<C32s>,
    /// In order of their rows.
    pub(super) meshes: Vec<Mesh>,
    /// A sweep up the trunk.
    pub(super) parts: Vec<Part>,
    /// In order of their bundles.
    pub(super) laterals: Vec<Lateral>,
    pub(super) bundles: Vec<Bundle>,
    /// The laterals' rows, and the same as their sweeps read them.
    pub(super) lateral_rows: Vec<Row>,
    pub(super) lines: Vec<Line>,
    pub(super) feeds: Vec<Feed>,
    /// Those of the branches outside the meshes come first.
    pub(super) ratings: Vec<Rating>,
    /// The most running sums that any sweep needs.
    pub(super) slots: usize,
    /// For each bus.
    pub(super) sources: Vec<Source>,
    pub(super) device_sources: Vec<DeviceSource>,
    /// For each site in a lateral: the sum of |z| times the profile, down to it.
    pub(super) moments: Vec<f32>,
    /// The number of places where injections are summed. The first stays zero.
    pub(super) sites: usize,
    /// The current that the network draws with no injections, at an interface voltage of 1.
    pub(super) idle_current: Disc,
    /// For each split busbar but the first: the row of its head, and its part of that current.
    pub(super) heads: Vec<(usize, Disc)>,
    /// The rows that regulators hold, in order, each with its w.
    pub(super) held: Vec<(usize, f32)>,
    /// In the order of a period's responses.
    pub(super) responders: Vec<Responder>,
    /// The most that rounding changes a sweep up and down, as a share of that sweep on magnitudes.
    pub(super) rounding: f32,
}

impl<'a> Model<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        static LAST: Last<[u8; 32], Tables> = Last::empty();
        // Nothing that the digest leaves out may go into them.
        let tables = LAST.or_build(day.lasting_digest(), || Self::build(&day.lasting(), true))?;
        static TREE: Last<[u8; 32], Tree> = Last::empty();
        let tree = || Tree::new(day).map(Arc::new).ok_or(Unproven::IllConditioned);
        let tree = (day.is_compared()).then(|| TREE.or_build(day.lasting_digest(), tree));
        Ok(Self {
            day,
            tables,
            appeal: None,
            tree: tree.transpose()?,
        })
    }

    /// The same with sharper and far slower bounds, for what would otherwise be refused.
    pub fn as_last_resort(&self, budget: Budget) -> Self {
        Self {
            appeal: Some(Appeals::new(self.day, budget).into()),
            ..self.clone()
        }
    }

    /// That of its appeals, if it is of last resort.
    pub fn budget(&self) -> Option<Budget> {
        self.appeal.as_ref().map(|it| it.budget.clone())
    }

    /// Its tree, if a period is to be proved by comparison networks.
    pub(crate) fn compares(&self, period: &Period) -> Option<&Tree> {
        (self.tree.as_deref()).filter(|_| comparison::has_knees(self.day, period))
    }

    pub(super) fn is_last_resort(&self) -> bool {
        self.appeal.is_some()
    }

    /// The same network with every bus in the trunk. Its proofs are slower, and a little tighter.
    pub(super) fn in_full(&self) -> Result<Self, Unproven> {
        let (day, tables) = (self.day, Self::build(self.day, false)?);
        Ok(Self {
            day,
            tables,
            appeal: None,
            tree: None,
        })
    }

    fn build(day: &Day, has_laterals: bool) -> Result<Arc<Tables>, Unproven> {
        let (buses, circuit) = (day.network.buses.len(), Circuit::new(day));
        let mut layout = Layout::new(buses, &circuit.links);
        let burdens = cuts::burdens(day, &layout);
        let cuts = cuts::cut(&circuit.links, &mut layout, &burdens);
        let rated = Rated::new(&day.network, &circuit.no_load, &layout)?;
        let most_flows =
            Vec::from_iter((0..buses).map(|bus| f64::from(rated.screen(bus)[0]).recip()));
        let estimates = laterals::estimates(day, &layout, &most_flows, has_laterals);
        let of_buses = rows_of_buses(day, (&circuit, &layout), &rated, &estimates)?;

        let order = trunk::order(&layout, |bus| estimates[bus].is_lateral);
        let mut row_of = vec![usize::MAX; buses];
        for (row, &bus) in order.iter().enumerate() {
            row_of[bus] = row;
        }
        let under = |&bus: &usize| Row {
            parent: row_of[layout.feeder(bus)] as u32,
            ..of_buses[bus].clone()
        };
        let mut rows: Vec<Row> = order.iter().map(under).collect();
        let mut held = Vec::new();
        for regulator in &day.network.regulators {
            let bus = day.network.held_bus(regulator);
            let scale = circuit.no_load[bus].norm_sqr();
            held.push((row_of[bus], (regulator.square() / scale) as f32));
            rows[row_of[bus]].play = Some(((regulator.play() / scale) as f32).next_up());
        }
        held.sort_by_key(|it| it.0);
        let mut meshes = mesh::meshes(
            (day, &circuit, &layout),
            (has_laterals.then_some(&cuts), &burdens),
            &rated,
            &row_of,
        )?;
        let parts = trunk::parts(rows.len(), &meshes);
        let branches = trunk::place(&mut rows, &meshes);
        let head = |&branch: &usize| {
            let branch = &day.network.branches[branch];
            (
                row_of[branch.to],
                circuit::terminals(branch, &circuit.no_load)[0].idle,
            )
        };
        let mut model = Tables {
            slots: trunk::allocate(&parts, &mut rows, &mut meshes),
            rounding: trunk::rounding(&rows, &meshes) + FORMULA_ROUNDING,
            axes: branches.chunks(LANES).map(axes).collect(),
            responders: Vec::new(),
            held,
            rows,
            meshes,
            parts,
            laterals: Vec::new(),
            bundles: Vec::new(),
            lateral_rows: Vec::new(),
            lines: Vec::new(),
            feeds: Vec::new(),
            ratings: rated.ratings,
            sources: Vec::new(),
            device_sources: Vec::new(),
            moments: vec![0.0],
            sites: 1,
            idle_current: circuit.leaks[0],
            heads: day.split_busbars.iter().skip(1).map(head).collect(),
        };
        model.attach((&layout, &estimates), (&of_buses, &row_of));
        model.find_sources(day, &circuit, &layout)?;
        for (place, bus) in (0..).zip(day.responding_buses()) {
            model.rows[row_of[bus]].response = Some(place);
            model.responders.push(Responder {
                row: row_of[bus],
                site: model.sources[bus].site as usize,
                scale: circuit.no_load[bus].norm_sqr(),
            });
        }
        for (bus, _, swing) in day.network.regulated_powers() {
            model.rows[row_of[bus]].swing += swing as f32 * model.sources[bus].twist.size;
        }
        (model.rounding <= MOST_ROUNDING)
            .then(|| model.into())
            .ok_or(Unproven::IllConditioned)
    }

    /// How far cables and shunts alone move the exchange across the band, per unit.
    pub fn idle_swing(&self) -> f64 {
        let [low, high] = self.day.band;
        disc::abs(self.idle_current.centre) * (high * high - low * low)
    }

    /// Whether parts of the network may stand at different voltages of the band. A vertex's term then
    /// has a weight of its own in each, so its bounds must hold any share of it.
    #[inline(always)]
    pub(super) fn is_split(&self) -> bool {
        !self.heads.is_empty()
    }

    /// Makes a sweep on magnitudes an upper bound, whatever its rounding.
    #[inline(always)]
    pub(super) fn round_up(&self) -> f32 {
        1.0 + 2.0 * self.rounding
    }

    /// An upper bound on a running sum along a path, once `own` parts have joined it.
    ///
    /// [`Self::round_up`] covers the roundings of a whole path, so each part needs it only once.
    #[inline(always)]
    pub(super) fn joined(&self, sum: f32, own: [f32; 2]) -> f32 {
        sum + (own[0] + own[1]) * self.round_up()
    }

    /// The trunk's rows and then the laterals: all that has a bound of its own on voltages.
    #[inline(always)]
    pub(super) fn nodes(&self) -> usize {
        self.rows.len() + self.laterals.len()
    }

    /// The number of the meshes' buses, but for their roots.
    pub(super) fn meshed(&self) -> usize {
        self.meshes.last().map_or(0, |mesh| mesh.places.end)
    }

    /// The place of the meshes' first terminal among the ratings.
    pub(super) fn first_terminal(&self) -> usize {
        let firsts = self.meshes.iter().map(|mesh| mesh.ratings.start);
        firsts.min().unwrap_or(self.ratings.len())
    }
}

#[inline(always)]
pub fn places(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

/// Each bus's row, with no place in a list yet.
fn rows_of_buses(
    day: &Day,
    (circuit, layout): (&Circuit, &Layout),
    rated: &Rated,
    estimates: &[Estimate],
) -> Result<Vec<Row>, Unproven> {
    let mut below = vec![Complex::ZERO; estimates.len()];
    let mut resistances = vec![0.0; estimates.len()];
    let mut is_held = vec![false; estimates.len()];
    for regulator in &day.network.regulators {
        is_held[day.network.held_bus(regulator)] = true;
    }
    for &bus in &layout.order[1..] {
        below[layout.parents[bus]] += estimates[bus].loss;
        if layout.mesh_of[bus].is_none() && !is_held[bus] {
            let z = layout.impedances[bus];
            resistances[bus] = resistances[layout.parents[bus]] + (z.centre.re - z.radius);
        }
    }
    let row = |bus: usize| {
        let (z, parent) = (layout.impedances[bus], layout.feeder(bus));
        let axis = Some(narrow(below[bus] / abs(below[bus])))
            .filter(|axis| (axis.norm_sqr() - 1.0).abs() < 1e-6);
        let (z, bow, axis) = match layout.mesh_of[bus] {
            Some(_) => (Disc::ONE, 1.0, None),
            None => (z, -z.centre.norm_sqr() as f32, axis),
        };
        // The sum of a bus's laterals goes through two more additions.
        let sums = 1 + layout.children[parent] + 2 * usize::from(estimates[bus].is_lateral);
        Ok(Row {
            bus: bus as u32,
            z: Factor::new(z)?,
            bow,
            resistance: resistances[bus].max(0.0) as f32,
            slack: sums as f32 * UNIT as f32,
            limits: circuit.voltage_limits(day, bus).map(|it| (it * it) as f32),
            axis: axis.unwrap_or(Complex32::ONE),
            ratings: rated.of_buses[bus].clone(),
            screen: rated.screen(bus),
            ..Row::default()
        })
    };
    (0..estimates.len()).map(row).collect()
}

fn axes(rows: &[Row]) -> C32s {
    let mut axes = C32s::ZERO;
    for (lane, row) in rows.iter().enumerate() {
        axes.set_lane(lane, row.axis);
    }
    axes
}
