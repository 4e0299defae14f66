//! The transmission grid, checked and numbered for the optimiser. Powers are in MW and Mvar.

use std::collections::HashMap;

use grid::matpower::{self, BusKind, Case, Cost};
use grid::{Complex, Error, Problem};

use crate::sparse::Pattern;

/// Stands in for a generator limit that is infinite.
const MOST_OUTPUT: f64 = 1e6;

pub struct Transmission {
    case: Case,
    /// In elimination order. Isolated buses are left out, with all that touches them.
    pub(crate) buses: Vec<matpower::Bus>,
    /// Two for each branch in service: its from end, then its to end.
    pub(crate) ends: Vec<End>,
    pub(crate) generators: Vec<Generator>,
    pub(crate) pattern: Pattern,
    numbers: HashMap<u64, usize>,
}

/// Power enters here as `own · V_near² + across · U_near · conj(U_far)`.
pub(crate) struct End {
    pub row: usize,
    pub near: usize,
    pub far: usize,
    pub own: Complex,
    pub across: Complex,
    /// Zero means no limit.
    pub rating: f64,
    /// Where the Newton matrix joins the two buses.
    pub position: usize,
}

pub(crate) struct Generator {
    pub row: usize,
    pub bus: usize,
    /// The least and most P, then Q.
    pub limits: [[f64; 2]; 2],
    /// The cost of an hour, from the constant upwards.
    pub cost: [f64; 3],
}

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
        let branches = || {
            let rows = case.branches.iter().enumerate();
            rows.filter(|(_, b)| b.in_service && b.from != b.to && is_on(b.from) && is_on(b.to))
        };
        let mut order =
            elimination_order(case.buses.len(), branches().map(|(_, b)| (b.from, b.to)));
        order.retain(|&bus| is_on(bus));
        let buses: Vec<_> = order.iter().map(|&bus| case.buses[bus].clone()).collect();
        let numbers: HashMap<_, _> = buses.iter().map(|bus| bus.id).zip(0..).collect();
        let number = |bus: usize| numbers[&case.buses[bus].id];
        let pattern = Pattern::new(
            buses.len(),
            branches().map(|(_, b)| (number(b.from), number(b.to))),
        );

        let mut problems = Vec::new();
        for bus in buses
            .iter()
            .filter(|bus| !(0.0 <= bus.v_min && bus.v_min <= bus.v_max && bus.v_max > 0.0))
        {
            let cause = "Vmax must be positive, and Vmin from 0 to Vmax";
            problems.push(Problem::new(file, format_args!("bus {}", bus.id), cause));
        }
        let mut ends = Vec::new();
        for (row, branch) in branches() {
            let (port, from, to) = (branch.two_port(), number(branch.from), number(branch.to));
            if !port.ft.is_finite() {
                problems.push(Problem::new(
                    file,
                    format_args!("branch {}", row + 1),
                    "it has no impedance",
                ));
            }
            let sides = [(from, to, port.ff, port.ft), (to, from, port.tt, port.tf)];
            ends.extend(sides.map(|(near, far, own, across)| End {
                row,
                near,
                far,
                own: own.conj() * case.base_mva,
                across: across.conj() * case.base_mva,
                rating: if branch.rate_mva.is_finite() {
                    branch.rate_mva
                } else {
                    0.0
                },
                position: pattern.position(near, far),
            }));
        }
        let mut generators = Vec::new();
        for (row, unit) in case.generators.iter().enumerate() {
            if unit.in_service && is_on(unit.bus) {
                match Generator::new(row, number(unit.bus), unit) {
                    Ok(generator) => generators.push(generator),
                    Err(cause) => problems.push(Problem::new(
                        file,
                        format_args!("generator {}", row + 1),
                        cause,
                    )),
                }
            }
        }
        if problems.is_empty() && generators.is_empty() {
            problems.push(Problem::new(file, "", "no generator is in service"));
        }
        if !problems.is_empty() {
            return Err(Error { problems });
        }
        Ok(Self {
            case,
            buses,
            ends,
            generators,
            pattern,
            numbers,
        })
    }

    pub fn case(&self) -> &Case {
        &self.case
    }

    /// The bus with this number in the case, unless it is missing or isolated.
    pub fn bus(&self, id: u64) -> Option<Bus> {
        self.numbers.get(&id).copied().map(Bus)
    }

    /// The dearest marginal cost of any generator at the output that the whole load would need.
    pub(crate) fn dearest_mwh(&self) -> f64 {
        let load: f64 = self.buses.iter().map(|bus| bus.load.re.abs()).sum();
        let marginal = |g: &Generator| g.cost[1].abs() + 2.0 * g.cost[2] * g.limits[0][1].min(load);
        self.generators.iter().map(marginal).fold(1.0, f64::max)
    }

    /// For each bus, the bus that stands for its island, or `None` where no generator reaches it.
    pub(crate) fn islands(&self, outlook: &Outlook) -> Vec<Option<usize>> {
        let mut neighbours = vec![Vec::new(); self.buses.len()];
        for end in self
            .ends
            .iter()
            .filter(|end| !outlook.branches_out.contains(&end.row))
        {
            neighbours[end.near].push(end.far);
        }
        let mut islands = vec![None; self.buses.len()];
        let running = self
            .generators
            .iter()
            .filter(|g| !outlook.generators_out.contains(&g.row));
        for root in running.map(|generator| generator.bus) {
            let mut waiting = vec![root];
            while let Some(bus) = waiting.pop() {
                if islands[bus].is_none() {
                    islands[bus] = Some(root);
                    waiting.extend(&neighbours[bus]);
                }
            }
        }
        islands
    }
}

/// A bus of one [`Transmission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bus(pub(crate) usize);

impl Generator {
    fn new(row: usize, bus: usize, unit: &matpower::Generator) -> Result<Self, &'static str> {
        let Some(Cost::Polynomial(terms)) = &unit.cost else {
            return Err("it needs a linear or quadratic cost in gencost");
        };
        let cost: [f64; 3] = std::array::from_fn(|power| terms.get(power).copied().unwrap_or(0.0));
        if terms.iter().skip(3).any(|&term| term != 0.0)
            || cost[2] < 0.0
            || !cost.iter().all(|c| c.is_finite())
        {
            return Err("its cost must be linear, or quadratic and convex");
        }
        if !(unit.p_min <= unit.p_max && unit.q_min <= unit.q_max) {
            return Err("Pmin must not pass Pmax, nor Qmin Qmax");
        }
        let limits = [[unit.p_min, unit.p_max], [unit.q_min, unit.q_max]];
        Ok(Self {
            row,
            bus,
            limits: limits.map(|range| range.map(|limit| limit.clamp(-MOST_OUTPUT, MOST_OUTPUT))),
            cost,
        })
    }
}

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
