//! The columns of `units.csv` that give a generator a plan, and prices for leaving it.

use grid::matpower::Generator;
use grid::table::Row;
use grid::{Forecast, PERIOD};
use jiff::Timestamp;
use optimiser::Bid;

use super::{Inputs, PROFILES, profiles};

pub const COLUMNS: [&str; 3] = ["plan_profile", "price_up", "price_down"];

/// A plan within this share of `Pmin` of standstill, or of `Pmin`, is that but for rounding.
const ROUNDING: f64 = 0.01;

#[derive(Clone, Debug)]
pub struct Market {
    pub plan: String,
    /// Upwards and downwards.
    prices: [Price; 2],
}

#[derive(Clone, Debug)]
enum Price {
    Fixed(f64),
    Profile(String),
}

/// A unit's planned share and its two prices, in each of some periods.
pub type Terms = Vec<[f64; 3]>;

impl Market {
    /// `None` if all three cells are empty.
    pub fn in_row(
        row: Row,
        unit: &Generator,
        forecast: Option<&Forecast>,
    ) -> grid::Result<Option<Self>> {
        let [plan, up, down] = COLUMNS;
        let Some(given) = COLUMNS.into_iter().find(|it| !row.text(*it).is_empty()) else {
            return Ok(None);
        };
        if let Some(missing) = COLUMNS.into_iter().find(|it| row.text(*it).is_empty()) {
            let cause = format!(
                "but {missing} is empty: a unit needs {plan}, {up} and {down}, or none of them"
            );
            return Err(row.bad_cell(given, cause));
        }
        if !(unit.p_max > 0.0 && unit.p_max.is_finite()) {
            return Err(row.bad_cell(
                plan,
                "but is a share of Pmax, which must be positive and finite",
            ));
        }
        let price = |column: &str| match row.number(column) {
            Ok(price) => Ok(Price::Fixed(price)),
            Err(_)
                if forecast.is_some_and(|it| {
                    it.series(row.text(column), it.start, it.periods) != Ok(None)
                }) =>
            {
                Ok(Price::Profile(
                    profiles::in_cell(row, column, forecast)?.unwrap_or_default(),
                ))
            }
            Err(error) if !row.text(column).starts_with(char::is_alphabetic) => Err(error),
            Err(_) => Err(row.bad_cell(
                column,
                format_args!("which is neither a number nor a column of {PROFILES}"),
            )),
        };
        let prices = [price(up)?, price(down)?];
        if let [Price::Fixed(up), Price::Fixed(down)] = prices
            && up + down < 0.0
        {
            return Err(row.error(format_args!("its prices of {up} and {down} {CROSSED}")));
        }
        let plan = profiles::in_cell(row, plan, forecast)?.unwrap_or_default();
        Ok(Some(Self { plan, prices }))
    }

    pub fn terms(&self, inputs: &Inputs, start: Timestamp, periods: usize) -> grid::Result<Terms> {
        let series = |name: &str| {
            let missing =
                || grid::Error::new(PROFILES, "", format_args!("it has no column {name}"));
            Ok(inputs
                .series(name, start, periods)?
                .ok_or_else(missing)?
                .to_vec())
        };
        let [up, down] = self.prices.each_ref().map(|price| match price {
            Price::Fixed(price) => grid::Result::Ok(vec![*price; periods]),
            Price::Profile(name) => series(name),
        });
        let each = series(&self.plan)?.into_iter().zip(up?).zip(down?);
        Ok(each.map(|((plan, up), down)| [plan, up, down]).collect())
    }
}

const CROSSED: &str = "sum to less than 0, so it would gain by going up and down at once. \
    price_down is a cost too, and is negative only for what is saved";

/// A unit's bid in one period, given its `range` by its other columns. `None` for a range means that it is off.
/// The scheduler starts and stops no plant, so one with no `floor_profile` keeps to a plan that is under `Pmin`.
pub fn bid(
    unit: &Generator,
    has_floor: bool,
    range: [f64; 2],
    [share, price_up, price_down]: [f64; 3],
) -> (Bid, Option<[f64; 2]>) {
    let planned_mw = share * unit.p_max;
    let is_under = !has_floor && unit.p_min > 0.0 && planned_mw < (1.0 - ROUNDING) * unit.p_min;
    let range = match is_under {
        true if planned_mw <= ROUNDING * unit.p_min => None,
        true => Some([planned_mw.min(range[1]); 2]),
        false => Some(range),
    };
    let bid = Bid {
        plan_mw: range.map_or(0.0, |[least, most]| planned_mw.min(most).max(least)),
        // Only rows that were past when they came may cross.
        price_up: price_up.max(-price_down),
        price_down,
        is_in_transit: is_under,
    };
    (bid, range)
}

impl Inputs {
    /// Refuses prices that cross in any row from `start` on.
    pub(super) fn check_prices(&self, start: Timestamp) -> Result<(), String> {
        let Some(forecast) = &self.forecast else {
            return Ok(());
        };
        for unit in &self.units {
            let terms = (unit.market.iter())
                .flat_map(|it| it.terms(self, forecast.start, forecast.periods));
            for (row, [_, up, down]) in (0..).zip(terms.flatten()) {
                let time = forecast.start + PERIOD * row;
                if time >= start && up + down < 0.0 {
                    let row = unit.named.row + 1;
                    return Err(format!(
                        "{PROFILES}: at {time}, generator {row}'s prices of {up} and {down} {CROSSED}"
                    ));
                }
            }
        }
        Ok(())
    }
}
