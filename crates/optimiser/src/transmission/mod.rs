//! The transmission grid, checked and numbered for the optimiser. Powers are in MW and Mvar.
//!
//! Spare buses, which nothing joins, fill up the last lanes. Spare branches and supplies stand at one.

mod bid;
mod branch;
mod cost;
mod near;
mod outlook;
mod rating;
mod role;
mod supply;
mod unloaded;

use std::collections::{HashMap, VecDeque};
use std::sync::OnceLock;

use grid::matpower::{self, BusKind, Case};
use grid::{Complex, Error, Problem};
use summary::Digest;

pub use bid::Bid;
pub(crate) use branch::{AngleLimits, Branch, Branches};
pub use outlook::Outlook;
pub(crate) use rating::{AS_IT_WAS, SECURE, loading};
pub use role::Role;
pub(crate) use supply::{Owner, Supply, Way};

use crate::lanes::LANES;
use crate::sparse::{Pattern, elimination_order};

/// Stands in for a `Vmax` that is infinite.
const MOST_VOLTAGE_PU: f64 = 1e3;

/// From so many buses, a day with ramps or contingencies takes seconds to solve.
const LARGE: usize = 500;

pub struct Transmission {
    case: Case,
    digest: OnceLock<Digest>,
    /// In elimination order. Isolated buses are left out, with all that touches them. Those of
    /// that kind here stand for capability curves.
    pub(crate) buses: Vec<matpower::Bus>,
    /// The logarithm of each one's voltage with no load, spare ones too.
    pub(crate) unloaded: Vec<Complex>,
    /// The branches in service, and the same in lanes.
    pub(crate) branches: Vec<Branch>,
    pub(crate) groups: Vec<Branches>,
    pub(crate) supplies: Vec<Supply>,
    /// The same, each also feeding its [port](Self::port).
    ported: Vec<Supply>,
    /// Those that only bids use, without ports and with them.
    tiers: [Vec<Supply>; 2],
    pub(crate) idle: Supply,
    pub(crate) pattern: Pattern,
    /// Each of the case's buses' place in `buses`, by row and by ID.
    pub(crate) numbers: Vec<Option<usize>>,
    by_id: HashMap<u64, usize>,
}

/// For each bus, spare ones too, the bus that stands for its island, if any generator reaches it.
pub(crate) type Islands = [Option<usize>];

impl Transmission {
    /// Of all that the case says. Another release may give another.
    pub(crate) fn digest(&self) -> Digest {
        *self
            .digest
            .get_or_init(|| Digest::of(format!("{:?}", self.case).as_bytes()))
    }

    /// `file` names the case in messages.
    /// A branch with no `rateA` takes its lesser emergency rating for one.
    pub fn new(file: &str, mut case: Case) -> grid::Result<Self> {
        for branch in case.branches.iter_mut().filter(|it| it.rate_mva == 0.0) {
            branch.rate_mva = branch
                .least_emergency_mva()
                .filter(|it| it.is_finite())
                .unwrap_or(0.0);
        }
        let is_on = |bus: usize| case.buses[bus].kind != BusKind::Isolated;
        let in_service = || {
            let rows = case.branches.iter().enumerate();
            rows.filter(|(_, b)| b.in_service && is_on(b.from) && is_on(b.to))
        };
        let mut problems = Vec::new();
        let mut refuse = |place: String, cause: &str| {
            problems.push(Problem::new(file, place, cause));
        };
        let others = case
            .other_tables
            .iter()
            .map(|it| (&**it, "equipment or limits"));
        for (field, contents) in case.unread.iter().copied().chain(others) {
            let cause = format!("it holds {contents}, which the scheduler doesn't model");
            refuse(format!("mpc.{field}"), &cause);
        }
        let mut all = case.buses.clone();
        let mut supplies = supplies(&case, &mut all, &mut refuse);
        let joined = supplies.iter().filter_map(Supply::buses_joined);
        let pairs = in_service().map(|(_, b)| (b.from, b.to)).chain(joined);
        let mut order = elimination_order(all.len(), pairs);
        order.retain(|&bus| bus >= case.buses.len() || is_on(bus));
        let mut numbers = vec![None; all.len()];
        for (number, &bus) in order.iter().enumerate() {
            numbers[bus] = Some(number);
        }
        let number = |bus: usize| numbers[bus].expect("only buses that are on are asked for");
        for feed in supplies.iter_mut().flat_map(|supply| &mut supply.feeds) {
            feed.bus = number(feed.bus);
        }
        let mut buses: Vec<_> = order.iter().map(|&bus| all[bus].clone()).collect();
        for bus in &mut buses {
            bus.v_max = bus.v_max.clamp(0.0, MOST_VOLTAGE_PU);
            if !(0.0 <= bus.v_min && bus.v_min <= bus.v_max && bus.v_max > 0.0) {
                let cause = "Vmax must be positive, and Vmin from 0 to Vmax";
                refuse(format!("bus {}", bus.id), cause);
            }
        }
        let mut branches = Vec::new();
        for (row, branch) in in_service() {
            let ends = [branch.from, branch.to].map(number);
            match Branch::new(row, ends, branch, case.base_mva) {
                Ok(mut branch) => {
                    // They are a quarter of a period's bytes, which counts once those outgrow the cache.
                    let ranges = branch.buses.map(|bus| [buses[bus].v_min, buses[bus].v_max]);
                    branch.are_angles_implied =
                        buses.len() >= LARGE && branch.rating_implies_angles(ranges);
                    branches.push(branch);
                }
                Err(cause) => refuse(format!("branch {}", row + 1), cause),
            }
        }
        if problems.is_empty() && !supplies.iter().any(Supply::is_generation) {
            problems.push(Problem::new(file, "", "no generator is in service"));
        }
        if !problems.is_empty() {
            return Err(Error { problems });
        }

        // In the matrix's own order, assembling it sweeps memory once.
        branches.sort_by_key(|branch| (branch.buses[1], branch.buses[0]));
        let spare = buses.len();
        let pairs = branches.iter().map(|branch| branch.buses.into());
        let pairs = pairs.chain(supplies.iter().filter_map(Supply::buses_joined));
        let pattern = Pattern::new((spare + 1).next_multiple_of(LANES), pairs);
        let groups = branches.chunks(LANES);
        numbers.truncate(case.buses.len());
        let ids = case.buses.iter().map(|bus| bus.id).zip(&numbers);
        let mut grid = Self {
            ported: Vec::new(),
            tiers: Default::default(),
            groups: groups
                .map(|group| Branches::new(group, spare, &pattern))
                .collect(),
            by_id: ids.filter_map(|(id, bus)| Some((id, (*bus)?))).collect(),
            unloaded: unloaded::log_voltages(&buses, &branches, &pattern),
            idle: Supply::idle(spare),
            numbers,
            case,
            digest: OnceLock::new(),
            buses,
            branches,
            supplies,
            pattern,
        };
        let tiers = grid
            .supplies
            .iter()
            .filter_map(|it| it.tiers(&grid.case.generators));
        let tiers = Vec::from_iter(tiers.flatten());
        let [ported, ported_tiers] = [&grid.supplies, &tiers]
            .map(|all| Vec::from_iter(all.iter().map(|it| it.with_port(grid.port(it.owner)))));
        (grid.ported, grid.tiers) = (ported, [tiers, ported_tiers]);
        Ok(grid)
    }

    pub fn case(&self) -> &Case {
        &self.case
    }

    /// The bus with this number in the case, unless it is missing or isolated.
    pub fn bus(&self, id: u64) -> Option<Bus> {
        self.by_id.get(&id).copied().map(Bus)
    }

    /// Its number in the case.
    pub fn number(&self, bus: Bus) -> u64 {
        self.buses[bus.0].id
    }

    /// Its row in the case, from 0.
    pub fn row(&self, bus: Bus) -> usize {
        let row = self.numbers.iter().position(|it| *it == Some(bus.0));
        row.expect("it is one of the case's")
    }

    /// By row, whether a generator reaches each bus.
    pub fn are_live(&self, outlook: &Outlook) -> Vec<bool> {
        let islands = self.islands(outlook, &[]);
        Vec::from_iter(
            self.numbers
                .iter()
                .map(|it| it.is_some_and(|bus| islands[bus].is_some())),
        )
    }

    /// Whether the generator in this row is in service, and not out.
    pub fn runs(&self, row: usize, outlook: &Outlook) -> bool {
        let unit = &self.case.generators[row];
        unit.in_service
            && self.numbers[unit.bus].is_some()
            && !outlook.generators_out.contains(&row)
    }

    pub fn is_large(&self) -> bool {
        self.buses.len() >= LARGE
    }

    /// For each bus, the voltages that it and these supplies can take.
    pub(crate) fn voltage_ranges(
        &self,
        outlook: &Outlook,
        supplies: impl Iterator<Item = (Bus, [f64; 2])>,
    ) -> Vec<[f64; 2]> {
        let mut ranges = Vec::from_iter(self.buses.iter().map(|bus| [bus.v_min, bus.v_max]));
        for (bus, [least, most]) in supplies.filter(|it| !outlook.unsupplied.contains(&it.0)) {
            let [low, high] = ranges[bus.0];
            ranges[bus.0] = [low.max(least), high.min(most)];
        }
        ranges
    }

    /// The row of the generator whose capability curve this bus stands for.
    pub(crate) fn curve_at(&self, bus: usize) -> usize {
        let row = self.supplies.iter().find_map(|supply| match supply.owner {
            Owner::Curve(row) if supply.feeds[0].bus == bus => Some(row),
            _ => None,
        });
        row.expect("a curve's bus has its two sides")
    }

    /// Each bus's own load.
    pub(crate) fn loads(&self, outlook: &Outlook) -> Vec<Complex> {
        let mut loads = vec![Complex::ZERO; self.buses.len()];
        for (row, bus) in self.numbers.iter().enumerate() {
            if let Some(bus) = *bus {
                loads[bus] = self.buses[bus].load * outlook.load_scale(row);
            }
        }
        loads
    }

    /// Takes the way that each DC line may not run, if that has been settled, and whether guards need the ports.
    pub(crate) fn running(
        &self,
        outlook: &Outlook,
        ways_closed: &[Way],
        has_ports: bool,
    ) -> impl Iterator<Item = &Supply> {
        let (own, tiers) = match has_ports {
            true => (&self.ported, &self.tiers[1]),
            false => (&self.supplies, &self.tiers[0]),
        };
        let all = own.iter().chain(tiers).filter(|it| it.suits(outlook));
        all.filter(|supply| match &supply.owner {
            Owner::Generator(row) | Owner::Curve(row) => !outlook.generators_out.contains(row),
            Owner::DcLine(row, way) => {
                let is_closed = way.is_some() && ways_closed.get(*row) == way.as_ref();
                !outlook.dc_lines_out.contains(row) && !is_closed
            }
            Owner::Nobody => true,
        })
    }

    pub(crate) fn islands(&self, outlook: &Outlook, ways_closed: &[Way]) -> Box<Islands> {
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
        let sources = self
            .running(outlook, ways_closed, false)
            .filter(|supply| supply.is_source(outlook));
        let mut roots: VecDeque<_> = sources.map(|supply| supply.feeds[0].bus).collect();
        // A DC line makes its far end live, as a generator does its capability curve.
        let mut beyond = vec![Vec::new(); self.buses.len()];
        for supply in self.running(outlook, ways_closed, false) {
            if let Some((a, b)) = supply.buses_joined().filter(|it| it.1 < self.hub()) {
                beyond[a].push(b);
                if matches!(supply.owner, Owner::DcLine(..)) {
                    beyond[b].push(a);
                }
            }
        }
        while let Some(root) = roots.pop_front() {
            let mut waiting = vec![root];
            while let Some(bus) = waiting.pop() {
                if islands[bus].is_none() {
                    islands[bus] = Some(root);
                    waiting.extend(&neighbours[bus]);
                    roots.extend(&beyond[bus]);
                }
            }
        }
        islands.into()
    }
}

/// A bus of one [`Transmission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bus(pub(crate) usize);

/// What is in service, at the case's own buses and at those that this adds to `buses`.
fn supplies(
    case: &Case,
    buses: &mut Vec<matpower::Bus>,
    refuse: &mut impl FnMut(String, &str),
) -> Vec<Supply> {
    let is_on = |bus: usize| case.buses[bus].kind != BusKind::Isolated;
    let mut supplies = Vec::new();
    let mut keep = |kind: &str, row: usize, found: Result<Vec<Supply>, String>| match found {
        Ok(more) => supplies.extend(more),
        Err(cause) => refuse(format!("{kind} {}", row + 1), &cause),
    };
    for (row, unit) in case.generators.iter().enumerate() {
        let new_bus = || {
            buses.push(matpower::Bus {
                kind: BusKind::Isolated,
                v_min: 0.9,
                v_max: 1.1,
                ..Default::default()
            });
            buses.len() - 1
        };
        if unit.in_service && is_on(unit.bus) {
            keep("generator", row, Supply::of_generator(row, unit, new_bus));
        }
    }
    for (row, line) in case.dc_lines.iter().enumerate() {
        if line.in_service && line.buses.into_iter().all(is_on) {
            keep("DC line", row, Supply::of_dc_line(row, line));
        }
    }
    supplies
}
