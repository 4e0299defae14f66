//! One period's rows in the output files. The next summary may count on where they take the stores, so
//! a restart keeps them while they are right.

use std::collections::BTreeMap;
use std::path::Path;

use certificate::Dispatch;
use grid::table::{Row, Table};
use grid::{Complex, Day};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{COLUMNS, END_COLUMNS, NOW, Output, RUNNING, rounded};
use crate::search::First;

const LAST_DIGIT: f64 = 1.5e-9;

/// By device, in MW and Mvar: the plain output, and those for the band's two ends.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct PeriodRows(BTreeMap<String, [[f64; 2]; 3]>);

impl PeriodRows {
    pub fn by(output: &Output) -> Option<Self> {
        let rows = output
            .devices
            .iter()
            .zip(output.outputs.first()?)
            .enumerate();
        let row = |(place, (id, plain)): (usize, (&String, &Complex))| {
            let at_end = |end: usize| {
                output
                    .ends
                    .as_ref()
                    .map_or(rounded(*plain), |it| it[end][place])
            };
            (id.clone(), [rounded(*plain), at_end(0), at_end(1)])
        };
        Some(Self(rows.map(row).collect())).filter(|it| !it.0.is_empty())
    }

    /// By the start of their period. A file that can't be read gives none.
    pub fn read(folder: &Path) -> BTreeMap<Timestamp, Self> {
        let of_file = |name: &str| {
            let bytes = std::fs::read(folder.join(name)).ok()?;
            let table = Table::parse(name, &bytes, &COLUMNS).ok()?;
            let mut periods = BTreeMap::<Timestamp, Self>::new();
            for row in table.rows() {
                let period = periods.entry(row.time("time").ok()?).or_default();
                period.0.insert(row.text("id").into(), outputs_of(row)?);
            }
            Some(periods)
        };
        let files = [NOW, RUNNING].into_iter();
        files.filter_map(of_file).flatten().collect()
    }

    /// `None` unless they have every device of `day`, and keep its limits.
    pub fn on(&self, day: &Day) -> Option<First> {
        let column = |place: usize| -> Option<Vec<Complex>> {
            let given = |id| {
                let [p, q] = self.0.get(id)?[place];
                Some(Complex::new(p, q) / day.network.base_mva)
            };
            day.devices.iter().map(|it| given(&it.id)).collect()
        };
        let (plain, low, high) = (column(0)?, column(1)?, column(2)?);
        // A plain output that was the middle has it better than two rounded ends do.
        let middle = |(place, plain): (usize, &Complex)| match (low[place] + high[place]) / 2.0 {
            mean if (mean - plain).norm() * day.network.base_mva < LAST_DIGIT => *plain,
            mean => mean,
        };
        let dispatch = Dispatch {
            middle: plain.iter().enumerate().map(middle).collect(),
            ends: (low != plain || high != plain).then_some([low, high]),
        };
        First::as_written(day, dispatch, plain)
    }
}

fn outputs_of(row: Row) -> Option<[[f64; 2]; 3]> {
    let pair = |names: &[&str]| {
        let [p, q] = [0, 1].map(|it| row.number(names[it]).ok());
        Some([p?, q?])
    };
    let plain = pair(&COLUMNS[2..])?;
    let [low, high] = [0, 2].map(|it| pair(&END_COLUMNS[it..]).unwrap_or(plain));
    Some([plain, low, high])
}
