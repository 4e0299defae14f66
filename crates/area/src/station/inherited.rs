//! The outputs that the last process left in the files. The next summary may count on where they take
//! the stores, so a restart keeps them while they are right.

use std::collections::BTreeMap;
use std::path::Path;

use certificate::Dispatch;
use grid::table::{Row, Table};
use grid::{Complex, Day};
use jiff::Timestamp;

use super::first::First;
use super::outputs::{COLUMNS, END_COLUMNS, NOW, RUNNING};

/// One period's rows by device, in MVA: the plain output, and those for the band's two ends.
#[derive(Default)]
pub struct Inherited(BTreeMap<String, [Complex; 3]>);

impl Inherited {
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
            let given = |id| Some(self.0.get(id)?[place] / day.network.base_mva);
            day.devices.iter().map(|it| given(&it.id)).collect()
        };
        let (plain, low, high) = (column(0)?, column(1)?, column(2)?);
        let dispatch = Dispatch {
            middle: low.iter().zip(&high).map(|(a, b)| (a + b) / 2.0).collect(),
            ends: (low != plain || high != plain).then_some([low, high]),
        };
        First::as_written(day, dispatch, plain)
    }
}

fn outputs_of(row: Row) -> Option<[Complex; 3]> {
    let pair = |names: &[&str]| {
        let [p, q] = [0, 1].map(|it| row.number(names[it]).ok());
        Some(Complex::new(p?, q?))
    };
    let plain = pair(&COLUMNS[2..])?;
    let [low, high] = [0, 2].map(|it| pair(&END_COLUMNS[it..]).unwrap_or(plain));
    Some([plain, low, high])
}
