//! Says what limits each side of an area's set.
//!
//! The extremes are the certified set's own. For their causes, it pushes the area itself as far as
//! it goes in the same four directions, and reads off what stops it: the limits that have a price,
//! the stores that run out, and the devices at their ratings.

use std::fmt;

use grid::{Complex, Day, Kind, Period};
use summary::Summary;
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

/// A set that comes within this share of the area's width of its extreme isn't said to fall short.
const CLOSE: f64 = 0.02;

/// The slack within which a limit binds: 1% of a rating, or 0.001 pu.
const AT_LIMIT: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// The area's extreme is past a limit on the exchange.
    Interface,
    /// Mostly, the period's own facets would go further, but the links between periods don't.
    Links,
    Facets,
}

pub struct Side {
    pub name: &'static str,
    /// The set's extreme, in MW and Mvar. `None` if there is no set.
    pub exchange: Option<[f64; 2]>,
    /// The area's own. `None` if no dispatch keeps every limit.
    pub possible: Option<[f64; 2]>,
    /// Why the set stops clearly short of that, if it does.
    pub shortfall: Option<Shortfall>,
    /// The limits on the exchange that the area's own extreme is past.
    pub interface: Vec<String>,
    /// The network's limits that bind, the costliest first.
    pub limits: Vec<String>,
    /// Stores that have too little energy or room for their full power, the largest first.
    pub stores: Vec<String>,
    /// Devices that give all that they can towards this side, the largest first.
    pub devices: Vec<String>,
}

/// Explains one period, whatever the stores do in the others. `summary` must be of this day.
pub fn sides(day: &Day, summary: Option<&Summary>, index: usize) -> Vec<Side> {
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
        let reached = priced.filter(|it| it.slack < AT_LIMIT);
        let limits = reached.map(|multiplier| day.network.describe(multiplier.limit));
        let (stores, devices) = saturated(day, &period, &store_power, witness, direction);
        let in_mw = |witness: &Witness| witness.exchange.map(|x| x * day.network.base_mva);
        let possible = (witness.status != Status::Infeasible).then(|| in_mw(witness));
        let exchange =
            summary.and_then(|it| linear::furthest(&it.periods, &it.links, index, direction));
        let along = |[p, q]: [f64; 2]| p * direction[0] + q * direction[1];
        // The tracer knows nothing of the limits on the exchange itself.
        let is_past = |(normal, bound): &(Complex, f64)| {
            possible.is_some_and(|[p, q]| p * normal.re + q * normal.im > *bound)
        };
        let passed: Vec<_> = day
            .exchange
            .sides()
            .filter(is_past)
            .map(|(normal, _)| day.exchange.describe(normal))
            .collect();
        let shortfall = || {
            let (reached, most) = (along(exchange?), along(possible?));
            // Sides come in opposite pairs.
            let width = most - along(in_mw(&witnesses[lane ^ 1]));
            let alone = linear::furthest(&summary?.periods[index..=index], &[], 0, direction);
            let is_linked = alone.is_none_or(|alone| along(alone) > reached.midpoint(most));
            let cause = match (passed.is_empty(), is_linked) {
                (false, _) => Shortfall::Interface,
                (_, true) => Shortfall::Links,
                _ => Shortfall::Facets,
            };
            (most - reached > CLOSE * width).then_some(cause)
        };
        Side {
            name,
            exchange,
            possible,
            shortfall: shortfall(),
            interface: passed,
            limits: limits.collect(),
            stores,
            devices,
        }
    };
    witnesses.iter().enumerate().map(side).collect()
}

/// The power that each store's rating and energy allow in this period, if it has emptied or filled
/// itself beforehand as far as it can.
fn store_power(day: &Day, index: usize, period: &Period) -> Vec<[f64; 2]> {
    let earlier: Vec<_> = (0..index).map(|before| day.period(before)).collect();
    let range = |store: &grid::Store| {
        let (mut emptiest, mut fullest) = (store.energy, store.energy);
        for (before, period) in earlier.iter().enumerate() {
            emptiest =
                (emptiest - store.drain(period.p_max[store.device])).max(store.energy_min[before]);
            fullest =
                (fullest - store.drain(period.p_min[store.device])).min(store.energy_max[before]);
        }
        let (low, high) = (period.p_min[store.device], period.p_max[store.device]);
        [
            emptiest - store.energy_max[index],
            fullest - store.energy_min[index],
        ]
        .map(|energy| store.output_for(energy).clamp(low, high))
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
        let most = period.p_max[index];
        let in_p = [device.least_offered(period.p_min[index], most), most];
        let curve = device.curve_during(most);
        let ratings = [
            in_p,
            curve.map_or(device.q_range(most), |it| it.span(in_p, 0.0)),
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
            _ if in_p[0] > period.p_min[index] + NEAR * most && p < in_p[0].midpoint(most) => {
                " (at the knee of its curve)"
            }
            _ if curve.is_some() && axis == 1 => " (by its curve)",
            (false, ..) => "",
            (true, Kind::Charger, 0) => " can get no further ahead of its plan",
            (true, Kind::Charger, _) => " can fall no further behind its plan",
            (true, _, 0) => " has too little room",
            (true, ..) => " holds too little",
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
        let name = self.name;
        match (self.exchange, self.possible) {
            (Some([p, q]), _) => writeln!(f, "{name}: {p:.3} MW, {q:.3} Mvar")?,
            (_, Some([p, q])) => writeln!(
                f,
                "{name}: none is certified. The area could reach {p:.3} MW, {q:.3} Mvar"
            )?,
            _ => writeln!(f, "{name}: found no dispatch that keeps every limit")?,
        }
        if let Some((shortfall, [p, q])) = self.shortfall.zip(self.possible) {
            let cause = match shortfall {
                Shortfall::Interface => "its exchange is limited",
                Shortfall::Links => {
                    "the set's links between periods offer less of the stores' energy"
                }
                Shortfall::Facets => "less than that was proved for this period",
            };
            writeln!(
                f,
                "  The area could reach {p:.3} MW, {q:.3} Mvar, but {cause}. There:"
            )?;
        }
        let causes = [
            ("Past", &self.interface),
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
