//! The day's sums, and their pictures. None grows with the fleet.

use std::collections::{BTreeMap, BTreeSet};

use grid::PERIOD_HOURS;
use plot::desk::Periods;
use plot::{Chart, Strips};
use scheduler::desk::{AreaDay, AreaPeriod, Report};
use serde_json::{Value, json};

use super::tables::{excess_mva, moved_mw, whole_kw};

/// A weight that puts a branch above any that only has prices.
const FIRST_ROWS: f64 = 1e15;

/// Each is `None` if it would be blank.
pub struct Pictures {
    binding: Option<Strips>,
    places: Option<Strips>,
    areas: Option<Chart>,
    generators: Option<Chart>,
    room: Option<Chart>,
}

impl Pictures {
    pub fn new(periods: Periods, report: &Report) -> Self {
        let blank = || vec![[0.0; 3]; periods.count];
        let mut branches = BTreeMap::new();
        // A limit is drawn even if its price rounds to nothing. An overload's is a penalty, which would dwarf the rest.
        let limits = report.congestion.iter().map(|it| match excess_mva(it) {
            Some(_) => (it.branch, it.period, 2, FIRST_ROWS),
            None => (it.branch, it.period, 0, it.shadow_price.max(1e-3)),
        });
        // The plans' overloads must not outweigh the prices in the order of the rows.
        let overloads = report.plan_overloads.iter();
        let overloads = overloads.filter_map(|it| Some((it.branch?, it.period, 1, 1e-6)));
        for (branch, period, side, value) in limits.chain(overloads) {
            if let Some(pair) =
                (branches.entry(branch.row).or_insert_with(blank)).get_mut(period as usize)
            {
                pair[side] = value.max(pair[side]);
            }
        }
        let branches = (branches.into_iter()).map(|(row, all)| (format!("Branch {row}"), all));
        let branches = Vec::from_iter(branches);

        let mut places = BTreeMap::new();
        for area in &report.areas {
            let name = area.bus.map_or(area.area.clone(), |it| format!("Bus {it}"));
            let sums = places
                .entry(name)
                .or_insert_with(|| vec![[0.0; 4]; periods.count]);
            let all =
                |it: &AreaPeriod| [it.room_mw[0], it.room_mw[1], it.reach_mw[0], it.reach_mw[1]];
            add(sums, area.periods.iter().map(all));
        }
        places.retain(|_, all| has_any(all));

        let spans = |pick: fn(&AreaPeriod) -> [f64; 2]| {
            let sums = sums(
                periods,
                report.areas.iter().map(|it| it.periods.iter().map(pick)),
            );
            Vec::from_iter(sums.into_iter().map(|[less, more]| [-less, more]))
        };
        let spans = [spans(|it| it.reach_mw), spans(|it| it.room_mw)];
        let (title, axis) = ("Room left in the areas", "More import than scheduled (MW)");
        let [areas, generators] = moves(periods, report);
        let moves = |title, labels, mw: &[_]| has_any(mw).then(|| periods.moves(title, labels, mw));
        Self {
            binding: (!branches.is_empty()).then(|| periods.binding(branches)),
            places: (!places.is_empty()).then(|| periods.places(places.into_iter().collect())),
            areas: moves("Areas moved", ["More import", "Less import"], &areas),
            generators: moves(
                "Generators moved",
                ["More output", "Less output"],
                &generators,
            ),
            room: (spans.iter().any(|it| has_any(it))).then(|| periods.room(title, axis, spans)),
        }
    }

    pub fn marking(&self, period: usize) -> Value {
        let strips = |it: &Option<Strips>| it.as_ref().map(|it| it.marking(period).to_string());
        let chart = |it: &Option<Chart>| it.as_ref().map(|it| it.marking(period).to_string());
        json!({
            "binding": strips(&self.binding),
            "places": strips(&self.places),
            "areas": chart(&self.areas),
            "generators": chart(&self.generators),
            "room": chart(&self.room),
        })
    }
}

pub fn totals(periods: Periods, report: &Report) -> Value {
    let mwh = |mw: Vec<[f64; 2]>| PERIOD_HOURS * mw.iter().flatten().sum::<f64>();
    let [areas, generators] = moves(periods, report).map(mwh);
    let overloads = report.plan_overloads.iter();
    let overloaded = report
        .congestion
        .iter()
        .filter(|it| excess_mva(it).is_some());
    json!({
        "binding_periods": BTreeSet::from_iter(report.congestion.iter().map(|it| it.period)).len(),
        "overloaded_periods": BTreeSet::from_iter(overloaded.map(|it| it.period)).len(),
        "unsolved_periods": overloads.filter(|it| it.branch.is_none()).count(),
        "areas": report.areas.len(),
        "areas_mwh": areas,
        "generators": report.moves.len(),
        "generators_mwh": generators,
        "generators_cost": report.moves.iter().flat_map(|it| &it.cost).sum::<f64>(),
    })
}

/// Its room and orders round its setpoints, and its bus's price.
pub fn of_area(periods: Periods, area: &AreaDay) -> [Chart; 2] {
    let all = || area.periods.iter();
    let spans = |pick: fn(&AreaPeriod) -> [f64; 2]| {
        let span = |it: &AreaPeriod| [it.setpoint_mw - pick(it)[0], it.setpoint_mw + pick(it)[1]];
        Vec::from_iter(all().filter(|it| it.plan_mw.is_some()).map(span))
    };
    let spans = [spans(|it| it.reach_mw), spans(|it| it.room_mw)];
    let title = format!("{}: room left", area.area);
    let mut room = periods.room(&title, "P into the area (MW)", spans);
    room.add_steps("Plan", 1, all().map(|it| it.plan_mw));
    room.add_steps("Schedule", 0, all().map(|it| Some(it.setpoint_mw)));
    room.add_order("Order: at least", 0, all().map(|it| it.order_mw[0]));
    room.add_order("Order: at most", 1, all().map(|it| it.order_mw[1]));
    let title = format!("{}: the price at its bus", area.area);
    let mut price = periods.chart(&title, "Currency units per MWh");
    price.add_steps("Price", 0, all().map(|it| it.price_per_mwh));
    [room, price]
}

/// The areas' and the generators', each with the sums of the moves up and of those down.
fn moves(periods: Periods, report: &Report) -> [Vec<[f64; 2]>; 2] {
    let apart = |mw: f64| [mw.max(0.0), (-mw).max(0.0)];
    let areas = (report.areas.iter()).map(|it| it.periods.iter().map(|it| apart(moved_mw(it))));
    let generators = report.moves.iter().map(|it| {
        let pairs = it.p_mw.iter().zip(&it.plan_mw);
        pairs.map(|(p, plan)| apart(whole_kw(p - plan)))
    });
    [sums(periods, areas), sums(periods, generators)]
}

fn sums(
    periods: Periods,
    all: impl Iterator<Item = impl Iterator<Item = [f64; 2]>>,
) -> Vec<[f64; 2]> {
    let mut sums = vec![[0.0; 2]; periods.count];
    all.for_each(|it| add(&mut sums, it));
    sums
}

fn add<const N: usize>(sums: &mut [[f64; N]], values: impl Iterator<Item = [f64; N]>) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum = std::array::from_fn(|at| sum[at] + value[at]);
    }
}

fn has_any<const N: usize>(all: &[[f64; N]]) -> bool {
    all.iter().flatten().any(|it| *it != 0.0)
}
