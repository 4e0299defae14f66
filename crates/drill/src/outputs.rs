//! An area's `now.csv` and `devices.csv`: what its devices are to give.

use std::collections::HashMap;
use std::path::Path;

use grid::Complex;
use jiff::Timestamp;

use crate::fleet::read_output;

const END_COLUMNS: [[&str; 2]; 2] = [["p_low_mw", "q_low_mvar"], ["p_high_mw", "q_high_mvar"]];

/// One period's.
#[derive(Clone, Default)]
pub struct Outputs {
    pub time: Timestamp,
    /// In MVA, at the middle of the band.
    pub by_id: HashMap<String, Complex>,
    /// The same at the low and the high end of the band, if the file has them.
    pub ends: [HashMap<String, Complex>; 2],
    /// If it has them, what a plant gives that doesn't follow the voltage.
    pub plain: HashMap<String, Complex>,
    /// Whether they are marked as following no schedule.
    pub is_unscheduled: bool,
}

impl Outputs {
    /// There are none if the file is missing, or has no rows and so tells the area to hold.
    pub fn read(file: &Path) -> grid::Result<Vec<Self>> {
        let (mut periods, mut time_cell) = (Vec::<Self>::new(), String::new());
        read_output(file, &["time", "id", "p_mw", "q_mvar"], |row| {
            if periods.is_empty() || row.text("time") != time_cell {
                periods.push(Self {
                    time: row.time("time")?,
                    ..Self::default()
                });
                time_cell = row.text("time").into();
            }
            let output = Complex::new(row.number("p_mw")?, row.number("q_mvar")?);
            let (last, id) = (periods.last_mut().expect("there is one"), row.text("id"));
            last.is_unscheduled |= row.text("unscheduled") == "1";
            for (end, [p, q]) in last.ends.iter_mut().zip(END_COLUMNS) {
                if !row.text(p).is_empty() {
                    end.insert(id.into(), Complex::new(row.number(p)?, row.number(q)?));
                }
            }
            let middle = match last.ends.each_ref().map(|it| it.get(id)) {
                [Some(low), Some(high)] => {
                    last.plain.insert(id.into(), output);
                    (low + high) / 2.0
                }
                _ => output,
            };
            Ok(last.by_id.insert(id.into(), middle))
        })?;
        Ok(periods)
    }
}
