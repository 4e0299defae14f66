//! Studies a schedule's contingencies again once it is published, with generators' limits on Q and the buses' ranges of voltage.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use disk::RealDisk;
use grid::table::{Cell, Writer};
use optimiser::{Harm, Hurry, ReactiveBreach, reactive_study};
use summary::Schedule;

use crate::alarms::some_of;
use crate::outputs::{REACTIVE, when};
use crate::{Earlier, Inputs, listings};

const COLUMNS: [&str; 9] = [
    "cycle",
    "time",
    "contingency",
    "kind",
    "element",
    "id",
    "value",
    "limit",
    "elements",
];

pub struct Breaches {
    csv: Vec<u8>,
    warning: Option<String>,
}

impl Breaches {
    /// Returns a warning if any is worse than a voltage out of its range.
    pub fn write(self, folder: &Path) -> std::io::Result<Option<String>> {
        disk::replace(&RealDisk::open(folder)?, REACTIVE, &self.csv)?;
        Ok(self.warning)
    }
}

/// `None` if there are no contingencies or it is cancelled. Takes the inputs that the schedule used.
pub fn study(
    inputs: &Inputs,
    schedule: &Schedule,
    threads: usize,
    haste: Hurry,
) -> anyhow::Result<Option<Breaches>> {
    let header = schedule.header();
    let rules = inputs.rules(header.start, &Earlier::default());
    let Some(grid) = schedule.grid().filter(|_| !rules.contingencies.is_empty()) else {
        return Ok(None);
    };
    let periods = listings::decode(grid)?.states(inputs.grid.case());
    let periods = periods.context("the schedule is for another grid")?;
    let outlooks = inputs.outlooks(header.start, periods.len())?;
    let Some(breaches) = reactive_study(&inputs.grid, &rules, &outlooks, &periods, threads, haste)
    else {
        return Ok(None);
    };
    let name = |it: &ReactiveBreach| &rules.contingencies[it.contingency as usize].name;
    let number = |it: f32| Cell::Number((f64::from(it) * 1e4).round() / 1e4);
    let mut csv = Writer::new(Vec::new(), &COLUMNS)?;
    for it in &breaches {
        let (kind, element) = match it.harm {
            Harm::NoPowerFlow => ("no_power_flow", ""),
            Harm::Overload => ("overload", "branch"),
            Harm::LowVoltage => ("low_voltage", "bus"),
            Harm::HighVoltage => ("high_voltage", "bus"),
        };
        let cells = [
            Cell::Text(name(it)),
            Cell::Text(kind),
            Cell::Text(element),
            Cell::Number(it.element as f64),
            number(it.value),
            number(it.limit),
            Cell::Number(it.elements.into()),
        ];
        csv.row(when(header, it.period as usize).chain(cells))?;
    }
    let grave = breaches.iter().filter(|it| it.harm <= Harm::Overload);
    let warning = some_of(BTreeSet::from_iter(grave.map(name)).into_iter()).map(|names| {
        format!("within generators' Q limits, cycle {} has an overload or no power flow after {names}: see {REACTIVE}", header.cycle)
    });
    let csv = csv.finish()?;
    Ok(Some(Breaches { csv, warning }))
}
