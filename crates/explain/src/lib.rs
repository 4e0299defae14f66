//! Says what limits each side of an area's set.
//!
//! It pushes the exchange as far as it goes in four directions, and reads off what stops it: the
//! network limits that have a price, the stores that run out, and the devices at their ratings.

use std::fmt;

use grid::{Day, Kind, Period};
use tracer::{Goal, Model, Ring, Status, Task, Tracer, Witness};

const SIDES: [(&str, [f64; 2]); 4] = [
    ("Most import", [1.0, 0.0]),
    ("Most export", [-1.0, 0.0]),
    ("Most reactive import", [0.0, 1.0]),
    ("Most reactive export", [0.0, -1.0]),
];
/// How many limits, stores or devices one side names.
const NAMED: usize = 3;
/// A device within this share of its range from a bound is at that bound.
const NEAR: f64 = 0.02;

pub struct Side {
    pub name: &'static str,
    /// In MW and Mvar. `None` if no dispatch keeps every limit.
    pub exchange: Option<[f64; 2]>,
    /// The network's limits that bind, the costliest first.
    pub limits: Vec<String>,
    /// Stores that have too little energy or room for their full power, the largest first.
    pub stores: Vec<String>,
    /// Devices that give all that they can towards this side, the largest first.
    pub devices: Vec<String>,
}

/// Explains one period, with the stores on their plan until then.
pub fn sides(day: &Day, index: usize) -> Vec<Side> {
    let period = day.period(index);
    let store_power = store_power(day, index, &period);
    let tasks = SIDES.map(|(_, direction)| Task {
        store_power: &store_power,
        ..Task::new(index, Goal::Support(direction))
    });
    let model = Model::new(day);
    let mut tracer = Tracer::new(&model);
    let witnesses = tracer.trace(&mut Ring::default(), &tasks);
    let side = |(lane, witness): (usize, &Witness)| {
        let (name, direction) = SIDES[lane];
        let priced = tracer.prices(lane).limits.into_iter();
        let limits = priced.map(|multiplier| day.network.describe(multiplier.limit));
        let (stores, devices) = saturated(day, &period, &store_power, witness, direction);
        let exchange = witness.exchange.map(|x| x * day.network.base_mva);
        Side {
            name,
            exchange: (witness.status != Status::Infeasible).then_some(exchange),
            limits: limits.collect(),
            stores,
            devices,
        }
    };
    witnesses.iter().enumerate().map(side).collect()
}

/// The power that each store's rating and energy allow in this period.
fn store_power(day: &Day, index: usize, period: &Period) -> Vec<[f64; 2]> {
    let range = |store: &grid::Store| {
        let spent: f64 = store.plan[..index].iter().map(|&p| store.drain(p)).sum();
        let (low, high) = (period.p_min[store.device], period.p_max[store.device]);
        [store.energy_max[index], store.energy_min[index]].map(|bound| {
            store
                .output_for(store.energy - spent - bound)
                .clamp(low, high)
        })
    };
    day.stores.iter().map(range).collect()
}

/// The stores held by their energy, and the devices held by their rating.
fn saturated(
    day: &Day,
    period: &Period,
    store_power: &[[f64; 2]],
    witness: &Witness,
    direction: [f64; 2],
) -> (Vec<String>, Vec<String>) {
    let axis = usize::from(direction[0] == 0.0);
    // The area imports most when its devices give least.
    let end = usize::from(direction[axis] < 0.0);
    let (mut stores, mut devices) = (Vec::new(), Vec::new());
    for (index, device) in day.devices.iter().enumerate() {
        let ratings = [
            [period.p_min[index], period.p_max[index]],
            [device.q_min, device.q_max],
        ];
        let (rating, span) = (ratings[axis][end], ratings[axis][1] - ratings[axis][0]);
        let store = device.store.filter(|_| axis == 0);
        let bound = store.map_or(rating, |store| store_power[store][end]);
        let [p, q] = witness.ends[0].outputs[index].map(f64::from);
        let on_circle = p.hypot(q) > (1.0 - NEAR) * device.s_max;
        if span == 0.0 || ([p, q][axis] - bound).abs() > NEAR * span && !on_circle {
            continue;
        }
        let short = (bound - rating).abs() > NEAR * span;
        let state = match (short, device.kind, end) {
            (false, ..) => "",
            (true, Kind::Charger, 0) => " is too far ahead of its plan",
            (true, Kind::Charger, _) => " is too far behind its plan",
            (true, _, 0) => " is nearly full",
            (true, ..) => " is nearly empty",
        };
        let list = if short { &mut stores } else { &mut devices };
        list.push((span, format!("{} {}{state}", device.kind, device.id)));
    }
    [stores, devices]
        .map(|mut list| {
            list.sort_by(|a, b| b.0.total_cmp(&a.0));
            list.into_iter().map(|(_, name)| name).collect()
        })
        .into()
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.exchange {
            Some([p, q]) => writeln!(f, "{}: {p:.3} MW, {q:.3} Mvar", self.name)?,
            None => writeln!(f, "{}: no dispatch keeps every limit", self.name)?,
        }
        let causes = [
            ("Network", &self.limits),
            ("Out of energy", &self.stores),
            ("At their limit", &self.devices),
        ];
        for (heading, names) in causes.into_iter().filter(|(_, names)| !names.is_empty()) {
            write!(
                f,
                "  {heading}: {}",
                names[..names.len().min(NAMED)].join("; ")
            )?;
            match names.len().saturating_sub(NAMED) {
                0 => writeln!(f)?,
                more => writeln!(f, "; and {more} more")?,
            }
        }
        Ok(())
    }
}
