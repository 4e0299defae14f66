//! The transmission grid, checked and numbered for the optimiser. Powers are in MW and Mvar.
//!
//! Spare buses, which nothing joins, fill up the last lanes. Spare branches and supplies stand at one.

mod branch;
mod supply;

use std::collections::HashMap;

use grid::matpower::{self, BusKind, Case};
use grid::{Error, Problem};

pub(crate) use branch::{Branch, Branches};
pub(crate) use supply::Supply;

use crate::lanes::LANES;
use crate::sparse::Pattern;

pub struct Transmission {
    case: Case,
    /// In elimination order. Isolated buses are left out, with all that touches them.
    pub(crate) buses: Vec<matpower::Bus>,
    /// The branches in service, and the same in lanes.
    pub(crate) branches: Vec<Branch>,
    pub(crate) groups: Vec<Branches>,
    supplies: Vec<Supply>,
    pub(crate) idle: Supply,
    pub(crate) pattern: Pattern,
    /// Each of the case's buses' place in `buses`, by row and by ID.
    pub(crate) numbers: Vec<Option<usize>>,
    by_id: HashMap<u64, usize>,
}

/// For each bus, spare ones too, the bus that stands for its island, if any generator reaches it.
pub(crate) type Islands = [Option<usize>];

/// What is expected of the grid in one period. Rows count from 0.
#[derive(Clone, Debug, PartialEq)]
pub struct Outlook {
    /// Scales every bus's own load.
    pub load: f64,
    pub branches_out: Vec<usize>,
    pub generators_out: Vec<usize>,
}

impl Outlook {
    pub fn intact(load: f64) -> Self {
        Self {
            load,
            branches_out: Vec::new(),
            generators_out: Vec::new(),
        }
    }
}

impl Transmission {
    /// `file` names the case in messages.
    pub fn new(file: &str, case: Case) -> grid::Result<Self> {
        let is_on = |bus: usize| case.buses[bus].kind != BusKind::Isolated;
        let in_service = || {
            let rows = case.branches.iter().enumerate();
            rows.filter(|(_, b)| b.in_service && b.from != b.to && is_on(b.from) && is_on(b.to))
        };
        let mut order =
            elimination_order(case.buses.len(), in_service().map(|(_, b)| (b.from, b.to)));
        order.retain(|&bus| is_on(bus));
        let buses: Vec<_> = order.iter().map(|&bus| case.buses[bus].clone()).collect();
        let by_id: HashMap<_, _> = buses.iter().map(|bus| bus.id).zip(0..).collect();
        let number = |bus: usize| by_id[&case.buses[bus].id];

        let mut problems = Vec::new();
        let mut refuse = |kind: &str, name: u64, cause: &str| {
            problems.push(Problem::new(file, format_args!("{kind} {name}"), cause));
        };
        for bus in &buses {
            if !(0.0 <= bus.v_min && bus.v_min <= bus.v_max && bus.v_max > 0.0) {
                refuse(
                    "bus",
                    bus.id,
                    "Vmax must be positive, and Vmin from 0 to Vmax",
                );
            }
        }
        for (line, row) in case.dc_lines.iter().zip(1..) {
            if line.in_service {
                refuse("dcline", row, "a DC line in service isn't modelled");
            }
        }
        let mut branches = Vec::new();
        for (row, branch) in in_service() {
            match Branch::new(
                row,
                [branch.from, branch.to].map(number),
                branch,
                case.base_mva,
            ) {
                Ok(branch) => branches.push(branch),
                Err(cause) => refuse("branch", row as u64 + 1, cause),
            }
        }
        let mut supplies = Vec::new();
        for (row, unit) in case.generators.iter().enumerate() {
            if unit.in_service && is_on(unit.bus) {
                match Supply::of_generator(row, number(unit.bus), unit) {
                    Ok(more) => supplies.extend(more),
                    Err(cause) => refuse("generator", row as u64 + 1, cause),
                }
            }
        }
        if problems.is_empty() && supplies.is_empty() {
            problems.push(Problem::new(file, "", "no generator is in service"));
        }
        if !problems.is_empty() {
            return Err(Error { problems });
        }

        // In the matrix's own order, assembling it sweeps memory once.
        branches.sort_by_key(|branch| (branch.buses[1], branch.buses[0]));
        let spare = buses.len();
        let pairs = branches.iter().map(|branch| branch.buses.into());
        let pattern = Pattern::new((spare + 1).next_multiple_of(LANES), pairs);
        let groups = branches.chunks(LANES);
        Ok(Self {
            groups: groups
                .map(|group| Branches::new(group, spare, &pattern))
                .collect(),
            numbers: case
                .buses
                .iter()
                .map(|bus| by_id.get(&bus.id).copied())
                .collect(),
            idle: Supply::idle(spare),
            case,
            buses,
            branches,
            supplies,
            pattern,
            by_id,
        })
    }

    pub fn case(&self) -> &Case {
        &self.case
    }

    /// The bus with this number in the case, unless it is missing or isolated.
    pub fn bus(&self, id: u64) -> Option<Bus> {
        self.by_id.get(&id).copied().map(Bus)
    }

    /// The dearest marginal cost of any generator at the output that the whole load would need.
    pub(crate) fn dearest_mwh(&self) -> f64 {
        let load: f64 = self.buses.iter().map(|bus| bus.load.re.abs()).sum();
        let marginal = |s: &Supply| s.cost[1].abs() + 2.0 * s.cost[2] * s.limits[1].min(load);
        self.supplies.iter().map(marginal).fold(1.0, f64::max)
    }

    pub(crate) fn running(&self, outlook: &Outlook) -> impl Iterator<Item = &Supply> {
        let is_out = |row| outlook.generators_out.contains(&row);
        self.supplies
            .iter()
            .filter(move |supply| !supply.row.is_some_and(is_out))
    }

    pub(crate) fn islands(&self, outlook: &Outlook) -> Box<Islands> {
        let mut neighbours = vec![Vec::new(); self.buses.len()];
        for &Branch {
            row, buses: [a, b], ..
        } in &self.branches
        {
            if !outlook.branches_out.contains(&row) {
                neighbours[a].push(b);
                neighbours[b].push(a);
            }
        }
        let mut islands = vec![None; self.pattern.size()];
        for root in self.running(outlook).map(|supply| supply.bus) {
            let mut waiting = vec![root];
            while let Some(bus) = waiting.pop() {
                if islands[bus].is_none() {
                    islands[bus] = Some(root);
                    waiting.extend(&neighbours[bus]);
                }
            }
        }
        islands.into()
    }
}

/// A bus of one [`Transmission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bus(pub(crate) usize);

/// An order with little fill, by approximate minimum degree.
fn elimination_order(size: usize, pairs: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
    let mut entries: Vec<_> = pairs.chain((0..size).map(|bus| (bus, bus))).collect();
    entries.sort_unstable();
    entries.dedup();
    let starts: Vec<usize> = (0..=size)
        .map(|column| entries.partition_point(|e| e.0 < column))
        .collect();
    let rows: Vec<usize> = entries.iter().map(|entry| entry.1).collect();
    let ordered = amd::order(size, &starts, &rows, &amd::Control::default());
    ordered.expect("the pattern is square and sorted").0
}
