//! Time series that are saved inside a network: SimBench's `profiles`, and controllers' data frames.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::Value;
use serde_json::value::RawValue;

use super::controllers::{attributes, is_constant, items};
use super::json::{Net, Row, Table};
use crate::error::{Problems, quoted};
use crate::table::whole;
use crate::{Result, limits};

/// The tables whose power a time series may drive.
pub(super) const DRIVEN: [&str; 3] = ["load", "sgen", "storage"];
pub(super) const SIMBENCH: &str = "profiles";
const FIGURES: [&str; 3] = ["p_mw", "q_mvar", "scaling"];

/// A frame, and one of its columns.
pub(super) type Column = [usize; 2];

/// A factor, times up to two columns: one for a power, and one for its scaling.
#[derive(Clone, Copy)]
pub(super) struct Drive {
    pub columns: [Option<Column>; 2],
    pub factor: f64,
    /// Whether the first column holds the power itself.
    is_absolute: bool,
    /// What the first column is multiplied by in its table, before any scaling.
    own_factor: f64,
}

impl Drive {
    pub fn times(self, factor: f64) -> Self {
        self.shape(self.factor * factor)
    }

    /// The same columns with another factor.
    pub fn shape(self, factor: f64) -> Self {
        Self { factor, ..self }
    }

    /// The figure as its table has it.
    pub fn unscaled(self) -> Self {
        Self {
            columns: [self.columns[0], None],
            ..self.shape(self.own_factor)
        }
    }

    pub fn is_steady(self) -> bool {
        self.columns == [None; 2]
    }

    /// Whether its columns are shares of the element's own figure.
    pub fn is_share(self) -> bool {
        !self.is_absolute
    }
}

/// What gives one of an element's [`FIGURES`].
#[derive(Clone, Copy)]
struct Source {
    column: Column,
    factor: f64,
    is_profile: bool,
}

#[derive(Default)]
pub(super) struct Series<'a> {
    pub frames: Vec<Table<'a>>,
    /// By device id.
    sources: HashMap<String, [Option<Source>; 3]>,
}

fn is_on(row: &Row) -> bool {
    row.flag("in_service") != Ok(false)
}

/// A controller's attributes, if it has a time series.
pub(super) fn feeder(row: Row) -> Option<Value> {
    Some(attributes(row.cell("object")))
        .filter(|it| is_constant(row) && !it["data_source"].is_null())
}

fn simbench_frames<'a>(net: &Net<'a>) -> BTreeMap<String, &'a RawValue> {
    let saved = net.entries.get(SIMBENCH);
    saved
        .and_then(|it| serde_json::from_str(it.get()).ok())
        .unwrap_or_default()
}

/// An area's forecast is `profiles.csv`, so a series left in its network would count for nothing.
pub(super) fn refuse_any(net: &Net) -> Result<()> {
    let cause = "it follows a time series in this file: make the area's folder with flexgate import, \
                 or save the network without the series";
    let (mut problems, has_frames) = (Problems::default(), !simbench_frames(net).is_empty());
    for name in DRIVEN.into_iter().filter(|_| has_frames) {
        let table = net.table(name)?;
        for row in table
            .rows()
            .filter(|it| is_on(it) && !it.text("profile").is_empty())
        {
            problems.add(row.problem(cause));
        }
    }
    for row in net
        .table("controller")?
        .rows()
        .filter(|it| is_on(it) && feeder(*it).is_some())
    {
        problems.add(row.problem(cause));
    }
    problems.or(())
}

impl<'a> Series<'a> {
    pub fn read(net: &Net<'a>) -> Result<Self> {
        let (mut series, mut problems) = (Self::default(), Problems::default());
        let mut homes = Vec::new();
        for (name, frame) in simbench_frames(net) {
            series
                .frames
                .push(Table::parse(net.file, SIMBENCH, frame.get())?);
            homes.push(name);
        }
        let tables = DRIVEN
            .map(|name| net.table(name))
            .into_iter()
            .collect::<Result<Vec<_>>>()?;
        let rows = tables.iter().flat_map(Table::rows);
        let rows: BTreeMap<String, Row> = rows.filter(is_on).map(|row| (row.id(), row)).collect();
        for row in rows
            .values()
            .filter(|it| !homes.is_empty() && !it.text("profile").is_empty())
        {
            problems.keep(series.follow_profile(*row, &homes));
        }
        let mut known = HashMap::new();
        for row in net.table("controller")?.rows().filter(is_on) {
            if let Some(controller) = feeder(row) {
                let frame = attributes(&controller["data_source"])["df"].to_string();
                if !known.contains_key(&frame) {
                    series
                        .frames
                        .push(Table::parse(net.file, "controller", &frame)?);
                }
                let frame = *known.entry(frame).or_insert(series.frames.len() - 1);
                problems.keep(series.follow_controller(row, &controller, frame, &rows));
            }
        }
        problems.or(series)
    }

    pub fn is_driven(&self, row: Row) -> bool {
        self.sources.contains_key(&row.id())
    }

    /// The frames that drive something.
    pub fn used(&self) -> BTreeSet<usize> {
        self.sources
            .values()
            .flatten()
            .flatten()
            .map(|it| it.column[0])
            .collect()
    }

    /// What gives an element's P and its Q, in its table's sign and with its scaling.
    pub fn drives(&self, row: Row) -> Result<[Drive; 2]> {
        let sources = self.sources.get(&row.id()).copied().unwrap_or_default();
        let factor =
            |at: usize| sources[at].map_or_else(|| row.number(FIGURES[at]), |it| Ok(it.factor));
        let drive = |at: usize| {
            if sources[2].is_some() && sources[at].is_some_and(|it| it.is_profile) {
                return row.refuse(format!("two time series drive its {}", FIGURES[at]));
            }
            Ok(Drive {
                columns: [at, 2].map(|it| Some(sources[it]?.column)),
                factor: factor(at)? * factor(2)?,
                own_factor: factor(at)?,
                is_absolute: sources[at].is_some_and(|it| !it.is_profile),
            })
        };
        Ok([drive(0)?, drive(1)?])
    }

    /// `homes` names the SimBench frames.
    fn follow_profile(&mut self, row: Row, homes: &[String]) -> Result<()> {
        let (wanted, parts): (&[&str], &[(&str, &str)]) = match row.table.name {
            "load" => (&["load"], &[("p_mw", "_pload"), ("q_mvar", "_qload")]),
            "sgen" => (&["renewables", "powerplants"], &[("p_mw", "")]),
            _ => (&["storage"], &[("p_mw", "")]),
        };
        for (part, (figure, ending)) in parts.iter().enumerate() {
            let name = Value::from(format!("{}{ending}", row.text("profile")));
            let mut frames = (0..homes.len()).filter(|&it| wanted.contains(&&*homes[it]));
            let found = frames.find_map(|it| Some((it, self.frames[it].position(&name)?)));
            let Some((frame, column)) = found else {
                return row.bad_cell("profile", "one of the file's profiles");
            };
            self.sources.entry(row.id()).or_default()[part] = Some(Source {
                column: [frame, column],
                factor: row.number(figure)?,
                is_profile: true,
            });
        }
        Ok(())
    }

    fn follow_controller(
        &mut self,
        own: Row,
        controller: &Value,
        frame: usize,
        rows: &BTreeMap<String, Row>,
    ) -> Result<()> {
        let [table, variable] =
            ["element", "variable"].map(|it| controller[it].as_str().unwrap_or_default());
        let figure = FIGURES.iter().position(|&it| it == variable);
        let Some(figure) = figure.filter(|_| DRIVEN.contains(&table)) else {
            let what = quoted(&format!("{table}.{variable}"));
            return own.refuse(format!("a time series of {what} isn't modelled"));
        };
        let (indices, names) = (
            items(&controller["element_index"]),
            items(&controller["profile_name"]),
        );
        if names.len() != indices.len() && names.len() != 1 {
            return own.refuse("its elements and its profiles differ in number");
        }
        let Some(factors) = scale_factors(controller, &indices) else {
            return own
                .refuse("its scale_factor must be one number, or one for each of its elements");
        };
        for ((index, name), factor) in indices.iter().zip(names.iter().cycle()).zip(factors) {
            let (Some(index), Some(column)) = (
                index.as_f64().and_then(whole),
                self.frames[frame].position(name),
            ) else {
                return own
                    .refuse("each of its elements needs an index, and a column in its data frame");
            };
            let Some(row) = rows.get(&format!("{table}:{index}")) else {
                continue;
            };
            let source = Source {
                column: [frame, column],
                factor,
                is_profile: false,
            };
            // pandapower runs a controller, whatever profile the element names.
            let before = self.sources.entry(row.id()).or_default()[figure].replace(source);
            if before.is_some_and(|it| !it.is_profile) {
                return row.refuse(format!("two time series drive its {variable}"));
            }
        }
        Ok(())
    }
}

/// One for each of a controller's elements.
fn scale_factors(controller: &Value, indices: &[Value]) -> Option<Vec<f64>> {
    let Some(saved) = controller.get("scale_factor") else {
        return Some(vec![1.0; indices.len()]);
    };
    let sane = |it: &Value| it.as_f64().filter(|it| it.abs() <= limits::MAGNITUDE);
    let factors: Vec<f64> = items(saved).iter().map(sane).collect::<Option<_>>()?;
    if saved["_class"] != "Series" {
        let factors = if let [one] = factors[..] {
            vec![one; indices.len()]
        } else {
            factors
        };
        return (factors.len() == indices.len()).then_some(factors);
    }
    // pandas pairs a series with the elements by its labels, and with the profiles by position.
    (items(&attributes(saved)["index"]) == indices && factors.len() == indices.len())
        .then_some(factors)
}
