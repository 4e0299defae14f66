//! Saved controllers that set an element's reactive power by its own active power.

use std::collections::HashMap;

use serde_json::Value;

use super::controllers::{attributes, class, items};
use super::elements::sign;
use super::json::{Net, Row};
use super::options;
use super::series::DRIVEN;
use crate::table::whole;
use crate::{Curve, Result};

/// The id of each device that one controller sets, with its curve.
pub(super) type Curves = Vec<(String, Curve)>;

/// By the controller's index. One that does anything else is left out, and so has no model.
pub(super) fn read(net: &Net) -> Result<HashMap<u64, Curves>> {
    let controllers = net.table("controller")?;
    let controllers = controllers.rows();
    let controllers =
        Vec::from_iter(controllers.filter(|&it| class(it) == "CharacteristicControl"));
    if controllers.is_empty() {
        return Ok(HashMap::new());
    }
    let names = DRIVEN.into_iter().chain(["characteristic"]);
    let tables = names.map(|it| net.table(it)).collect::<Result<Vec<_>>>()?;
    let rows = tables.iter().flat_map(|it| it.rows());
    let saved = Saved {
        rows: rows.map(|it| (it.id(), it)).collect(),
        clips: options::is_on(&options::saved(net), "enforce_q_lims"),
    };
    let read = |row: Row| Some((row.index().ok()?, saved.curves(row)?));
    Ok(controllers.into_iter().filter_map(read).collect())
}

struct Saved<'a> {
    /// The elements and the characteristics, by id.
    rows: HashMap<String, Row<'a>>,
    /// Whether pandapower holds each element's Q to its bounds.
    clips: bool,
}

impl<'a> Saved<'a> {
    fn named(&self, table: &str, indices: &Value) -> Option<Vec<Row<'a>>> {
        let row = |index: &Value| {
            let id = format!("{table}:{}", whole(index.as_f64()?)?);
            self.rows.get(&id).copied()
        };
        items(indices).iter().map(row).collect()
    }

    fn curves(&self, controller: Row) -> Option<Curves> {
        let saved = attributes(controller.cell("object"));
        let table = (saved["output_element"].as_str()).filter(|it| DRIVEN.contains(it))?;
        let is_result = saved["input_element"] == format!("res_{table}");
        let [read, set] = ["input_element_index", "output_element_index"]
            .map(|name| self.named(table, &saved[name]));
        let (read, set) = (read?, set?);
        let follows_itself = (is_result || saved["input_element"] == table)
            && saved["input_variable"] == "p_mw"
            && saved["output_variable"] == "q_mvar"
            && (read.iter().map(|it| it.index)).eq(set.iter().map(|it| it.index));
        let [characteristic] = self.named("characteristic", &saved["characteristic_index"])?[..]
        else {
            return None;
        };
        let curve = points(characteristic).filter(|_| follows_itself)?;
        let own = |row: Row| {
            let is_bounded = |column| !row.cell(column).is_null();
            let bounds = ["min_q_mvar", "max_q_mvar"];
            (!(self.clips && bounds.into_iter().any(is_bounded))).then_some(())?;
            // The controller writes a Q that has yet to be scaled. A result's P already is.
            let scaling = row.number("scaling").ok()?;
            let of_p = if is_result || scaling == 0.0 {
                1.0
            } else {
                scaling
            };
            let own = curve.scaled([of_p, scaling].map(|it| it * sign(row)));
            own.check().ok().map(|()| (row.id(), own))
        };
        set.into_iter().map(own).collect()
    }
}

/// A spline has the same attributes, but isn't straight between its points.
fn points(row: Row) -> Option<Curve> {
    let saved = attributes(row.cell("object"));
    let [in_p, in_q] = ["x_vals", "y_vals"].map(|name| items(&saved[name]));
    (class(row) == "Characteristic" && in_p.len() == in_q.len()).then_some(())?;
    let point = |(p, q): (&Value, &Value)| Some([p.as_f64()?, q.as_f64()?]);
    Curve::new(in_p.iter().zip(&in_q).map(point).collect::<Option<_>>()?).ok()
}
