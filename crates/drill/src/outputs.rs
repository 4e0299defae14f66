//! An area's `now.csv` and `devices.csv`: what its devices are to give.

use std::collections::HashMap;
use std::path::Path;

use grid::Complex;
use jiff::Timestamp;

use crate::fleet::read_table;

/// One period's.
pub struct Outputs {
    pub time: Timestamp,
    /// In MVA.
    pub by_id: HashMap<String, Complex>,
}

impl Outputs {
    /// There are none if the file is missing, or has no rows and so tells the area to hold.
    pub fn read(file: &Path) -> grid::Result<Vec<Self>> {
        let (mut periods, mut time_cell) = (Vec::<Self>::new(), String::new());
        read_table(file, &["time", "id", "p_mw", "q_mvar"], |row| {
            if periods.is_empty() || row.text("time") != time_cell {
                let (time, by_id) = (row.time("time")?, HashMap::new());
                periods.push(Self { time, by_id });
                time_cell = row.text("time").into();
            }
            let output = Complex::new(row.number("p_mw")?, row.number("q_mvar")?);
            let last = periods.len() - 1;
            Ok(periods[last].by_id.insert(row.text("id").into(), output))
        })?;
        Ok(periods)
    }
}
