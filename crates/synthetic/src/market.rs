//! What a market that knows nothing of the grid would plan, and a desk's orders.

use std::collections::BTreeMap;
use std::fmt::Write;

use grid::matpower::{BusKind, Case, Cost, Generator};
use grid::{Area, AreaFiles, Conditions, Forecast};
use jiff::Timestamp;

use crate::{rounded, secure};

/// One generator in so many has no plan, and one area in so many has orders.
const UNITS_AN_UNPLANNED: usize = 8;
const AREAS_AN_ORDER: usize = 20;
/// The market buys this multiple of the load, for the losses.
const WITH_LOSSES: f64 = 1.02;
/// A plant asks this multiple of its dearest MWh for more, and pays back this one of its cheapest for less.
const MARKUPS: [f64; 2] = [1.2, 0.8];
/// An order is for this share of the area's largest plan, and lasts so many periods.
const ORDERS: (f64, usize) = (0.03, 4);
const DAY: usize = 96;

pub const UNIT_COLUMNS: &str = "plan_profile,price_up,price_down";

/// An area's import on plan in each row of its forecast, with no losses.
pub fn planned_mw(files: &AreaFiles) -> grid::Result<Vec<f64>> {
    let area = Area::parse(files)?;
    let day = area.day(&Conditions::new(area.forecast.start, area.forecast.periods))?;
    let period = |index: usize| {
        let period = day.period(index);
        let given: f64 = period
            .fixed
            .iter()
            .chain(&period.plan)
            .map(|it| it.re)
            .sum();
        -given * day.network.base_mva
    };
    Ok((0..day.periods).map(period).collect())
}

pub struct Market {
    /// `profiles.csv`, with its columns added.
    pub profiles: String,
    /// By generator's row from 1, its cells under the [`UNIT_COLUMNS`].
    pub units: BTreeMap<usize, String>,
}

/// Its price at its least output and at its most. It rises a little at least, so that each price calls for one output.
fn prices(unit: &Generator) -> [f64; 2] {
    let [least, most] = match &unit.cost {
        Some(Cost::Polynomial(terms)) => {
            let term = |power: usize| terms.get(power).copied().unwrap_or(0.0);
            [unit.p_min, unit.p_max].map(|mw| term(1) + 2.0 * term(2) * mw)
        }
        Some(Cost::Piecewise(points)) => [points.first_chunk(), points.last_chunk()]
            .map(|ends| ends.map_or(0.0, |[a, b]| (b.1 - a.1) / (b.0 - a.0))),
        None => [0.0; 2],
    };
    [least, most.max(least + 0.01 * least.abs() + 0.01)]
}

impl Market {
    /// Clears each period by merit order. If it `is_secure`, the plans keep to those lists' forecasts and ramps.
    pub fn clear(
        case: &Case,
        profiles: &str,
        areas_mw: &[f64],
        is_secure: bool,
    ) -> grid::Result<Self> {
        let forecast = Forecast::parse("profiles.csv", profiles.as_bytes())?;
        let series = |name| forecast.series(name, forecast.start, forecast.periods);
        let (load, wind) = (series("load")?.unwrap_or_default(), series("wind")?);
        let is_on = |bus: usize| case.buses[bus].kind != BusKind::Isolated;
        let own_mw: f64 = (0..case.buses.len())
            .filter(|it| is_on(*it))
            .map(|it| case.buses[it].load.re)
            .sum();
        let plants = Vec::from_iter(secure::running(case).filter(|it| is_on(it.1.bus)));
        let (mut outputs, mut cleared) = (Vec::<Vec<f64>>::new(), Vec::new());
        for (period, (load, areas_mw)) in load.iter().zip(areas_mw).enumerate() {
            let output = |price: f64, (at, &(row, unit)): (usize, &(usize, &Generator))| {
                let [least, most] = prices(unit);
                let mw = unit.p_min
                    + (unit.p_max - unit.p_min)
                        * ((price - least) / (most - least)).clamp(0.0, 1.0);
                match (
                    is_secure.then(|| secure::ramp_mw(row, unit)),
                    outputs.last(),
                    wind,
                ) {
                    (Some(Some(ramp)), Some(before), _) => {
                        mw.clamp(before[at] - 0.9 * ramp, before[at] + 0.9 * ramp)
                    }
                    (Some(None), _, Some(wind)) => mw.min(wind[period] * unit.p_max),
                    _ => mw,
                }
            };
            let all = |price: f64| plants.iter().enumerate().map(move |it| output(price, it));
            let (mut price, mut step) = (0.0, 1e5);
            while step > 1e-7 {
                let lacking = WITH_LOSSES * (load * own_mw + areas_mw) - all(price).sum::<f64>();
                (price, step) = (price + step * lacking.signum(), step / 2.0);
            }
            let found = all(price).collect();
            outputs.push(found);
            cleared.push(price);
        }

        // Plants that always run flat out ask the period's price for more, which is one profile for them all.
        let cheapest = cleared.iter().copied().fold(f64::INFINITY, f64::min);
        let planned = Vec::from_iter(
            plants
                .iter()
                .enumerate()
                .filter(|it| it.1.0 % UNITS_AN_UNPLANNED != 0),
        );
        let cells = |&(_, &(row, unit)): &(usize, &(usize, &Generator))| {
            let [least, most] = prices(unit);
            let up = match (0.0..cheapest).contains(&most) {
                true => "price".into(),
                false => rounded(most + (MARKUPS[0] - 1.0) * most.abs()).to_string(),
            };
            let down = rounded((1.0 - MARKUPS[1]) * least.abs() - least) + 0.0;
            (row, format!("plan_{row},{up},{down}"))
        };
        let mut lines = profiles.lines();
        let mut text = format!("{},price", lines.next().unwrap_or_default());
        text.extend(planned.iter().map(|it| format!(",plan_{}", it.1.0)));
        for ((line, outputs), price) in lines.zip(&outputs).zip(cleared) {
            let _ = write!(text, "\n{line},{:.2}", MARKUPS[0] * price);
            text.extend(
                planned
                    .iter()
                    .map(|(at, it)| format!(",{:.5}", outputs[*at] / it.1.p_max)),
            );
        }
        Ok(Self {
            profiles: text + "\n",
            units: planned.iter().map(cells).collect(),
        })
    }

    /// `units.csv`, with no other columns.
    pub fn units_table(&self) -> String {
        let rows = self
            .units
            .iter()
            .map(|(row, cells)| format!("{row},{cells}\n"));
        format!("generator,{UNIT_COLUMNS}\n{}", String::from_iter(rows))
    }
}

/// Some areas must import a little less round their peak, and a little more round their trough. Each edition differs.
pub fn orders(plans: &BTreeMap<String, Vec<f64>>, times: &[Timestamp], edition: usize) -> String {
    let mut text = String::from("area,from,until,min_mw,max_mw\n");
    for (area, plan) in plans.iter().step_by(AREAS_AN_ORDER) {
        let size = plan.iter().fold(0.0, |most, it| it.abs().max(most));
        let spans = || plan[..DAY].windows(ORDERS.1).enumerate();
        let by = ORDERS.0 * size + 0.001 * edition as f64;
        let least = spans().map(|(at, it)| (at, it.iter().copied().fold(f64::INFINITY, f64::min)));
        let most =
            spans().map(|(at, it)| (at, it.iter().copied().fold(f64::NEG_INFINITY, f64::max)));
        let trough = least.min_by(|a, b| a.1.total_cmp(&b.1));
        let peak = most.max_by(|a, b| a.1.total_cmp(&b.1));
        let Some(((first, low), (second, high))) = trough.zip(peak) else {
            continue;
        };
        let span = |at: usize| format!("{area},{},{}", times[at], times[at + ORDERS.1]);
        let _ = writeln!(text, "{},,{}", span(second), rounded(high - by));
        if first.abs_diff(second) >= ORDERS.1 {
            let _ = writeln!(text, "{},{},", span(first), rounded(low + by));
        }
    }
    text
}
