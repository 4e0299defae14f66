//! Time series that are saved inside a network: SimBench's `profiles`, and controllers' data frames.

use std::collections::{BTreeMap, HashMap};

use serde_json::Value;
use serde_json::value::RawValue;

use super::json::{Net, Row, Table, without_python_words};
use crate::Result;
use crate::error::{Problems, quoted};
use crate::table::whole;

/// The tables whose power a time series may drive.
pub(super) const DRIVEN: [&str; 3] = ["load", "sgen", "storage"];
const SIMBENCH: &str = "profiles";

/// A column of a frame, and what it is multiplied by.
#[derive(Clone, Copy)]
pub(super) struct Drive {
    pub frame: usize,
    pub column: usize,
    pub factor: f64,
    /// Whether the column is a share of the element's own figure.
    pub is_share: bool,
}

#[derive(Default)]
pub(super) struct Series<'a> {
    pub frames: Vec<Table<'a>>,
    /// By device id: what gives its P and its Q in its table's sign, with its scaling.
    pub drives: HashMap<String, [Option<Drive>; 2]>,
}

fn is_on(row: &Row) -> bool {
    row.flag("in_service") != Ok(false)
}

/// What a saved Python object wraps.
fn inside(value: &Value) -> &Value {
    value.get("_object").unwrap_or(value)
}

/// The attributes of a saved object, which are a JSON text within a string.
fn attributes(object: &Value) -> Value {
    match inside(object) {
        Value::String(text) => {
            serde_json::from_str(&without_python_words(text)).unwrap_or_default()
        }
        other => other.clone(),
    }
}

/// A controller's attributes, if it has a time series.
pub(super) fn feeder(row: Row) -> Option<Value> {
    Some(attributes(row.cell("object"))).filter(|it| !it["data_source"].is_null())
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
            self.drives.entry(row.id()).or_default()[part] = Some(Drive {
                frame,
                column,
                factor: row.number(figure)? * row.number("scaling")?,
                is_share: true,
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
        if !DRIVEN.contains(&table) || !["p_mw", "q_mvar", "scaling"].contains(&variable) {
            let what = quoted(&format!("{table}.{variable}"));
            return own.refuse(format!("a time series of {what} isn't modelled"));
        }
        let list = |name: &str| match inside(&controller[name]) {
            Value::Array(items) => items.iter().map(inside).collect(),
            one => vec![one],
        };
        let (indices, names) = (list("element_index"), list("profile_name"));
        if names.len() != indices.len() && names.len() != 1 {
            return own.refuse("its elements and its profiles differ in number");
        }
        let scale = inside(&controller["scale_factor"]).as_f64().unwrap_or(1.0);
        for (index, name) in indices.into_iter().zip(names.into_iter().cycle()) {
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
            for (part, figure) in ["p_mw", "q_mvar"].into_iter().enumerate() {
                let (is_share, other) = match variable {
                    "scaling" => (true, figure),
                    _ if variable == figure => (false, "scaling"),
                    _ => continue,
                };
                let factor = scale * row.number(other)?;
                let drive = Drive {
                    frame,
                    column,
                    factor,
                    is_share,
                };
                if self.drives.entry(row.id()).or_default()[part]
                    .replace(drive)
                    .is_some()
                {
                    return row.refuse(format!("two time series drive its {figure}"));
                }
            }
        }
        Ok(())
    }
}
