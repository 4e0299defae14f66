//! Chooses the *laterals*: whole subtrees that the proof bounds as one. The rest is the *trunk*.
//!
//! A lateral's terms are sums over its rows with fixed weights, so they need no sweep. Its gains
//! have no sign, and its buses share one bound on their voltages' rise. Any subtree whose branches
//! have no negative resistance or reactance is sound. One that would lose much stays in the trunk.

use grid::{Complex, Day};

use super::disc::abs;
use super::layout::Layout;

/// By how much a lateral may overstate a squared voltage's rise, between rest and all of its devices
/// at full power. A centre has about a hundred times as much room.
const MOST_LOOSENESS: f64 = 1e-3;
/// Its losses count against each current limit in it. This is their most, as a share of one that may bind.
const MOST_LOSS_SHARE: f64 = 0.1;
/// A byte names any of its rows.
pub const MOST_ROWS: usize = 192;

/// What a bus's subtree and its branch come to, with every device at full power.
#[derive(Clone, Copy)]
pub struct Estimate {
    flow: f64,
    /// The number of its devices, and the sum of their sizes.
    pub devices: usize,
    pub size: f64,
    /// The direction and size of its losses.
    pub loss: Complex,
    /// The greatest voltage drop within it.
    drop: f64,
    /// How far its losses move a squared voltage: as a lateral would have it, and truly.
    rises: [f64; 2],
    rows: usize,
    /// The least rating that may bind, of a branch with others below it.
    rating: f64,
    has_one_range: bool,
    pub is_lateral: bool,
}

/// For each bus. `ratings` has each one's branch's, as a flow.
pub fn estimates(day: &Day, layout: &Layout, ratings: &[f64], wanted: bool) -> Vec<Estimate> {
    let buses = &day.network.buses;
    let empty = |bus: usize| Estimate {
        flow: 0.0,
        devices: 0,
        size: 0.0,
        loss: Complex::ZERO,
        drop: 0.0,
        rises: [0.0; 2],
        rows: 0,
        rating: f64::INFINITY,
        has_one_range: true,
        is_lateral: wanted && bus >= day.network.core,
    };
    let mut estimates: Vec<Estimate> = (0..buses.len()).map(empty).collect();
    let regulators = day.network.regulators.iter().map(|it| &it.branch);
    for &head in day.split_busbars.iter().chain(regulators) {
        estimates[day.network.branches[head].to].is_lateral = false;
    }
    for bus in day
        .responding_buses()
        .chain(day.network.switched.iter().map(|it| it.bus))
    {
        estimates[bus].is_lateral = false;
    }
    for device in &day.devices {
        let own = &mut estimates[device.bus];
        (own.devices, own.size) = (own.devices + 1, own.size + device.size());
        own.flow = own.size;
    }
    for &bus in layout.order[1..].iter().rev() {
        let (z, parent) = (layout.impedances[bus].centre, layout.parents[bus]);
        let own = &mut estimates[bus];
        own.pass(z, ratings[bus]);
        let own = *own;
        let range = |bus: usize| [buses[bus].v_min, buses[bus].v_max];
        estimates[parent].join(own, range(bus) == range(parent));
    }
    estimates
}

impl Estimate {
    /// Goes up through its own branch.
    fn pass(&mut self, z: Complex, rating: f64) {
        if self.rows > 0 && self.flow > 0.5 * rating {
            self.rating = self.rating.min(rating);
        }
        self.flow = self.flow.min(rating);
        let drop = abs(z) * self.flow;
        self.rises[0] += drop * drop + 2.0 * abs(z) * abs(self.loss);
        self.rises[1] += drop * drop + 2.0 * (z * self.loss).re;
        self.loss += z.conj() * self.flow * self.flow;
        (self.drop, self.rows) = (self.drop + drop, self.rows + 1);

        // Its gains and its range of w each widen a term by twice the drop. Where the limits differ,
        // the bus that binds may be the one that rises least.
        let truly = self.rises[1] * f64::from(self.has_one_range);
        self.is_lateral &= z.re >= 0.0
            && z.im >= 0.0
            && self.rows <= MOST_ROWS
            && self.rises[0] * (1.0 + 4.0 * self.drop) - truly <= MOST_LOOSENESS
            && abs(self.loss) <= MOST_LOSS_SHARE * self.rating;
    }

    fn join(&mut self, child: Self, has_its_range: bool) {
        self.flow += child.flow;
        self.devices += child.devices;
        self.size += child.size;
        self.loss += child.loss;
        self.drop = self.drop.max(child.drop);
        self.rises[0] += child.rises[0];
        self.rises[1] = self.rises[1].max(child.rises[1]);
        self.rows += child.rows;
        self.rating = self.rating.min(child.rating);
        self.has_one_range &= child.has_one_range && has_its_range;
        self.is_lateral &= child.is_lateral;
    }
}

/// Each lateral's buses, depth first from its top. A bus's child with the most devices follows it.
pub fn members(layout: &Layout, estimates: &[Estimate]) -> Vec<Vec<usize>> {
    let (mut tops, mut children) = (Vec::new(), vec![Vec::new(); estimates.len()]);
    for &bus in layout.order.iter().filter(|&&it| estimates[it].is_lateral) {
        match estimates[layout.parents[bus]].is_lateral {
            true => children[layout.parents[bus]].push(bus),
            false => tops.push(bus),
        }
    }
    for buses in &mut children {
        buses.sort_by_key(|&bus| (estimates[bus].devices, estimates[bus].rows));
    }
    let walk = |top: usize| {
        let (mut buses, mut due) = (Vec::new(), vec![top]);
        while let Some(bus) = due.pop() {
            buses.push(bus);
            due.extend(&children[bus]);
        }
        buses
    };
    tops.into_iter().map(walk).collect()
}
