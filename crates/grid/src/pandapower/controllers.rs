//! Saved controllers: the Python objects in their cells, and what a tap controller says of its transformer.

use serde_json::Value;

use super::Reader;
use super::json::{Row, without_python_words};
use crate::circuit::Equipment;
use crate::table::whole;
use crate::{Result, limits};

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

impl Reader {
    pub(super) fn controller(&mut self, row: Row) -> Result<()> {
        if !row.is_set("in_service")? {
            return Ok(());
        }
        let saved = attributes(row.cell("object"));
        let has = |name: &str| saved.get(name).is_some();
        let names = match has("vm_lower_pu") {
            true => ["vm_lower_pu", "vm_upper_pu"],
            false => ["vm_set_pu"; 2],
        };
        let holds_low_side = has(names[0]) && saved["side"] != "hv";
        // Version 2 has other names for them.
        let first = |names: [&str; 2]| names.into_iter().find_map(|it| saved.get(it));
        let et = match first(["element", "trafotable"]).and_then(Value::as_str) {
            Some("trafo") => "t",
            Some("trafo3w") => "t3",
            _ => "",
        };
        if !self.circuit.meaning.tap_travel || !holds_low_side || et.is_empty() {
            self.warn(
                row.problem("controllers aren't run, so taps and outputs stay as they were saved"),
            );
            return Ok(());
        }
        let voltages = names.map(|it| items(&saved[it]));
        let indices = items(first(["element_index", "tid"]).unwrap_or(&Value::Null));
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
            let Some(link) = own.map(|(_, &(link, _))| link).min() else {
                continue;
            };
            let link = &mut self.circuit.links[link];
            link.held = Some([low, high]);
            link.equipment = match link.equipment {
                Equipment::Transformer => Equipment::TapChanger,
                Equipment::Winding { .. } => Equipment::Winding {
                    has_tap_changer: true,
                },
                other => other,
            };
        }
        Ok(())
    }
}
