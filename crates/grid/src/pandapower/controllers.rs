//! Saved controllers: the Python objects in their cells, and what a tap controller says of its transformer.

use serde_json::Value;

use super::Reader;
use super::curves::Effect;
use super::json::{Row, without_python_words};
use crate::circuit::{Bank, Controller, Equipment, Hold};
use crate::table::whole;
use crate::{Result, limits};

pub(super) const TAP_CONTROLLERS: [&str; 2] = ["DiscreteTapControl", "ContinuousTapControl"];
/// pandapower's default `tol`, which only ends its iteration. A larger one is a dead band.
const SOLVER_TOLERANCE: f64 = 1e-3;

/// What a saved Python object wraps.
pub(super) fn inside(value: &Value) -> &Value {
    value.get("_object").unwrap_or(value)
}

/// The attributes of a saved object, which are a JSON text within a string.
pub(super) fn attributes(object: &Value) -> Value {
    match inside(object) {
        Value::String(text) => {
            serde_json::from_str(&without_python_words(text)).unwrap_or_default()
        }
        other => other.clone(),
    }
}

/// The items of a list, an array, an index or a series, or else the one value.
pub(super) fn items(value: &Value) -> Vec<Value> {
    let list = match value["_class"].as_str() {
        Some("Series") => attributes(value)["data"].take(),
        _ => inside(value).clone(),
    };
    match list {
        Value::Array(items) => items.iter().map(|it| inside(it).clone()).collect(),
        one => one.as_str().and_then(python_range).unwrap_or(vec![one]),
    }
}

/// A `range` is saved as it is printed.
fn python_range(text: &str) -> Option<Vec<Value>> {
    let numbers = text.strip_prefix("range(")?.strip_suffix(')')?.split(", ");
    let numbers: Vec<usize> = numbers.map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let step = *numbers.get(2).unwrap_or(&1);
    let range = (*numbers.first()?..*numbers.get(1)?).step_by(step.max(1));
    (range.len() <= limits::DEVICES).then(|| range.map(Value::from).collect())
}

/// The Python class of the object in a row.
pub(super) fn class<'a>(row: Row<'a>) -> &'a str {
    row.cell("object")["_class"]
        .as_str()
        .unwrap_or("Controller")
}

/// As [`Controller::id`].
pub(super) fn id(row: Row) -> Result<String> {
    Ok(format!("{}:{}", class(row).escape_debug(), row.index()?))
}

/// Whether all that it does is to set figures from a time series, or to leave them as they are.
pub(super) fn is_constant(row: Row) -> bool {
    class(row) == "ConstControl"
}

/// Half of the dead band that a discrete tap controller keeps round a setpoint.
pub(super) fn half_band(row: Row) -> Option<f64> {
    let each = items(&attributes(row.cell("object"))["vm_delta_pu"]);
    each.iter()
        .map(Value::as_f64)
        .reduce(|a, b| a.filter(|_| a == b))?
}

impl Reader {
    pub(super) fn controller(&mut self, row: Row) -> Result<()> {
        let (meaning, in_service) = (self.circuit.meaning, row.is_set("in_service")?);
        if is_constant(row) || !meaning.tap_travel {
            return Ok(());
        }
        let holds = match self.holds(row) {
            Err(_) if !in_service => None,
            holds => holds?,
        };
        for &(link, _) in holds.iter().flatten().filter(|_| in_service) {
            let equipment = &mut self.circuit.links[link].equipment;
            *equipment = match *equipment {
                Equipment::Transformer => Equipment::TapChanger,
                Equipment::Winding { .. } => Equipment::Winding {
                    has_tap_changer: true,
                },
                other => other,
            };
        }
        // Another class may have the same attributes, and do anything with them.
        let is_known = TAP_CONTROLLERS.contains(&class(row))
            && holds
                .iter()
                .flatten()
                .all(|it| !self.voltage_blind.contains(&it.0));
        let (effect, banks) = (self.curves.remove(&row.index()?), self.switched(row));
        let is_modelled = (is_known && holds.is_some()) || effect.is_some() || banks.is_some();
        let Effect {
            curves,
            compensation,
        } = effect.unwrap_or_default();
        self.circuit.controllers.push(Controller {
            id: id(row)?,
            place: row.name(),
            in_service,
            is_modelled,
            curves,
            compensation,
            half_band: half_band(row),
            banks: banks.unwrap_or_default(),
            holds: holds.unwrap_or_default(),
        });
        Ok(())
    }

    /// The shunts that it switches, if that is all that it does.
    fn switched(&self, row: Row) -> Option<Vec<(u64, Bank)>> {
        (class(row) == "DiscreteShuntController").then_some(())?;
        let (saved, mut banks) = (attributes(row.cell("object")), Vec::new());
        (*inside(&saved["check_step_bounds"]) == true).then_some(())?;
        for index in items(&saved["shunt_index"]) {
            let index = whole(index.as_f64()?)?;
            if let Some(&bank) = self.banks.get(&index) {
                // The controller has its own copy of the last step.
                let last = inside(&saved["step_max"]).as_f64()?;
                banks.push((index, bank.filter(|it| last <= it.0)?.1));
            }
        }
        Some(banks)
    }

    /// Each transformer's first link and what it holds, if this is a tap controller.
    fn holds(&self, row: Row) -> Result<Option<Vec<(usize, Hold)>>> {
        let saved = attributes(row.cell("object"));
        let has = |name: &str| saved.get(name).is_some();
        let names = match has("vm_lower_pu") {
            true => ["vm_lower_pu", "vm_upper_pu"],
            false => ["vm_set_pu"; 2],
        };
        // Version 2 has other names for them.
        let first = |names: [&str; 2]| names.into_iter().find_map(|it| saved.get(it));
        let et = match first(["element", "trafotable"]).and_then(Value::as_str) {
            _ if !has(names[0]) => return Ok(None),
            _ if saved["side"] == "hv" && !self.circuit.meaning.controls => return Ok(None),
            Some("trafo") => "t",
            Some("trafo3w") => "t3",
            _ => return Ok(None),
        };
        let voltages = names.map(|it| items(&saved[it]));
        let indices = items(first(["element_index", "tid"]).unwrap_or(&Value::Null));
        // A discrete controller has a `tol` too, which it never uses.
        let tolerance = inside(&saved["tol"]).as_f64();
        let tolerance = tolerance.filter(|&it| it > SOLVER_TOLERANCE && !has("vm_lower_pu"));
        let tolerance = tolerance.unwrap_or(0.0).min(0.5);
        let numbers = |value| Vec::from_iter(items(value).iter().filter_map(Value::as_f64));
        let tuning = [row.cell("level"), &saved["hunting_limit"]].map(numbers);
        let mut holds = Vec::new();
        for (at, index) in indices.iter().enumerate() {
            let voltage =
                |list: &Vec<Value>| list.get(if list.len() == 1 { 0 } else { at })?.as_f64();
            let (Some(index), [Some(low), Some(high)]) = (
                index.as_f64().and_then(whole),
                voltages.each_ref().map(voltage),
            ) else {
                return row
                    .refuse("each of its transformers needs an index, and a voltage to hold");
            };
            let own = self.ends.range((et, index, 0)..=(et, index, usize::MAX));
            if let Some(link) = own.map(|(_, &(link, _))| link).min() {
                let node = self.terminal(link, saved["side"].as_str().unwrap_or_default());
                let hold = Hold {
                    widening: 0.0,
                    shift: [0.0; 2],
                    may_hunt: has("vm_lower_pu") && self.circuit.meaning.controls,
                    voltages: Some([low / (1.0 + tolerance), high / (1.0 - tolerance)]),
                    node,
                    tuning: format!("{tuning:?}"),
                };
                holds.push((link, hold));
            }
        }
        Ok(Some(holds))
    }

    /// The node on one `side` of the transformer whose first link is `first`.
    pub(super) fn terminal(&self, first: usize, side: &str) -> Option<usize> {
        let links = &self.circuit.links[first..];
        match (side, links[0].equipment) {
            ("hv", _) => Some(links[0].branch.from),
            ("mv", Equipment::Winding { .. }) => Some(links[1].branch.to),
            ("lv", Equipment::Winding { .. }) => Some(links[2].branch.to),
            ("lv", _) => Some(links[0].branch.to),
            _ => None,
        }
    }
}
