//! `units.csv` and `meter.csv`: what each generator can do, and what it has done.

use std::collections::{HashMap, HashSet};

use grid::matpower::{Case, Generator, Part};
use grid::table::{Row, Table};
use grid::{Forecast, Mention, PERIOD};
use jiff::Timestamp;

use super::market::{self, Market};
use super::rows::{Catalogue, Named};
use super::{METER, UNITS, profiles};

pub const COLUMNS: [&str; 4] = ["floor_profile", "limit_profile", "ramp_mw", "response"];

pub const METER_COLUMNS: [&str; 3] = ["time", "generator", "p_mw"];

/// No plant passes its output limits by more than their own size, and these MW.
const METER_MARGIN_MW: f64 = 50.0;

/// An idle plant draws less than this share of its rating.
const MOST_OWN_USE: f64 = 0.1;

#[derive(Clone)]
pub struct Unit {
    pub named: Named,
    /// Of its least output, and of its most.
    pub profiles: [Option<String>; 2],
    pub ramp_mw: Option<f64>,
    pub response: f64,
    pub market: Option<Market>,
}

#[derive(Clone)]
pub struct Reading {
    pub named: Named,
    pub time: Timestamp,
    pub p_mw: f64,
}

impl Unit {
    pub fn mention(&self) -> Mention {
        let says = (&self.profiles, self.ramp_mw, self.response, &self.market);
        self.named.mention("", format!("{says:?}"))
    }
}

impl Reading {
    /// Whether a cycle that starts then, or later, may use it.
    pub fn counts_at(&self, start: Timestamp) -> bool {
        start.duration_since(self.time) <= PERIOD
    }

    pub fn mention(&self) -> Mention {
        self.named
            .mention(self.time.to_string(), self.p_mw.to_string())
    }
}

/// Its least and most MW, given its profiles' values.
pub fn output_range(generator: &Generator, shares: [Option<f64>; 2]) -> [f64; 2] {
    // Only a plant that can draw power, as pumped storage can, has a use for a negative share.
    let mw = |share: f64| (share.min(1.0) * generator.p_max).max(generator.p_min.min(0.0));
    let [least, most] = shares.map(|it| it.map(mw));
    let most = most.unwrap_or(generator.p_max);
    [least.unwrap_or(generator.p_min).min(most), most]
}

/// The most change in a period that keeps each ramp which the case states, if that can bind.
pub fn stated_ramp_mw(generator: &Generator) -> Option<f64> {
    let [agc, in_ten, in_thirty, _] = generator.ramps;
    // Some cases, such as RTS-GMLC, repeat the MW a minute in every column.
    let minutes = match agc == in_ten && agc == in_thirty {
        true => [1.0; 3],
        false => [1.0, 10.0, 30.0],
    };
    let rates = [agc, in_ten, in_thirty].into_iter().zip(minutes);
    let rate = rates
        .filter_map(|(mw, minutes)| Some(mw? / minutes))
        .reduce(f64::min)?;
    Some(rate * PERIOD.as_mins() as f64)
        .filter(|mw| *mw < generator.p_max - generator.p_min.min(0.0))
}

pub fn parse(
    bytes: &[u8],
    case: &Case,
    catalogue: &Catalogue,
    forecast: Option<&Forecast>,
) -> grid::Result<Vec<Unit>> {
    let table = Table::parse(UNITS, bytes, &["generator"])?;
    table.check_distinct(&COLUMNS)?;
    table.check_titles(&[("generator", &|it| {
        catalogue.of(Part::Generators).row(&it.into()).is_ok()
    })])?;
    let mut listed = HashSet::new();
    let unit = |row: Row| {
        let named = catalogue.in_cell(Part::Generators, row, "generator")?;
        if !listed.insert(named.row) {
            return Err(row.bad_cell("generator", "which is listed twice"));
        }
        let has_rating = (0.0..f64::INFINITY).contains(&case.generators[named.row].p_max);
        let profile = |column| match profiles::in_cell(row, column, forecast)? {
            Some(_) if !has_rating => {
                Err(row.bad_cell(column, "but its Pmax is negative or infinite"))
            }
            profile => Ok(profile),
        };
        let size = |column| match row.optional_number(column)? {
            Some(..0.0) => Err(row.bad_cell(column, "but must not be negative")),
            size => Ok(size),
        };
        let [floor, limit, ramp, response] = COLUMNS;
        Ok(Unit {
            profiles: [profile(floor)?, profile(limit)?],
            ramp_mw: size(ramp)?,
            response: size(response)?.unwrap_or(0.0),
            market: None,
            named,
        })
    };
    table.rows().map(unit).collect()
}

/// Gives the units that were read from these bytes their plans, or none of them.
pub fn add_plans(
    units: &mut [Unit],
    bytes: &[u8],
    case: &Case,
    forecast: Option<&Forecast>,
) -> grid::Result<()> {
    let table = Table::parse(UNITS, bytes, &["generator"])?;
    table.check_distinct(&market::COLUMNS)?;
    let each = table.rows().zip(&*units);
    let each =
        each.map(|(row, unit)| Market::in_row(row, &case.generators[unit.named.row], forecast));
    let all = each.collect::<grid::Result<Vec<_>>>()?;
    units
        .iter_mut()
        .zip(all)
        .for_each(|(unit, market)| unit.market = market);
    Ok(())
}

/// Refuses what 0.4.0 took: a reading above the header, one with its sign turned round, or two that disagree.
pub fn check_meter(bytes: &[u8], case: &Case, catalogue: &Catalogue) -> grid::Result<()> {
    let is_time = |it: &str| it.parse::<Timestamp>().is_ok();
    let is_number = |it: &str| it.replace(',', ".").parse::<f64>().is_ok();
    let table = Table::parse(METER, bytes, &METER_COLUMNS)?;
    table.check_titles(&[("time", &is_time), ("p_mw", &is_number)])?;
    let mut read = HashMap::new();
    for row in table.rows() {
        let (at, p_mw) = (
            catalogue.in_cell(Part::Generators, row, "generator")?.row,
            row.number("p_mw")?,
        );
        let Generator { p_min, p_max, .. } = case.generators[at];
        if p_mw < p_min.min(0.0) - METER_MARGIN_MW - MOST_OWN_USE * p_max.abs() {
            let cause =
                format!("but that generator gives {p_min} to {p_max} MW, and output is positive");
            return Err(row.bad_cell("p_mw", cause));
        }
        if read
            .insert((at, row.time("time")?), p_mw)
            .is_some_and(|it| it != p_mw)
        {
            return Err(
                row.error("an earlier row gives that generator another output at that time")
            );
        }
    }
    Ok(())
}

/// In order of time, and else as they are listed.
pub fn meter(bytes: &[u8], case: &Case, catalogue: &Catalogue) -> grid::Result<Vec<Reading>> {
    let reading = |row: Row| {
        let (time, p_mw) = (row.time("time")?, row.number("p_mw")?);
        let named = catalogue.in_cell(Part::Generators, row, "generator")?;
        let Generator { p_min, p_max, .. } = case.generators[named.row];
        let margin = p_max.abs().max(p_min.abs()) + METER_MARGIN_MW;
        if !(p_min.min(0.0) - margin..=p_max + margin).contains(&p_mw) {
            let cause = format!("but that generator gives {p_min} to {p_max} MW. Is it in MW?");
            return Err(row.bad_cell("p_mw", cause));
        }
        Ok(Reading { named, time, p_mw })
    };
    let table = Table::parse(METER, bytes, &METER_COLUMNS)?;
    let mut readings = table
        .rows()
        .map(reading)
        .collect::<grid::Result<Vec<_>>>()?;
    readings.sort_by_key(|it| it.time);
    Ok(readings)
}
