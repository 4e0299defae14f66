//! Saved controllers that set an element's power by its own active power, or by its own voltage,
//! and those that move a tap controller's setpoint.

use std::collections::HashMap;

use serde_json::Value;

use super::controllers::{TAP_CONTROLLERS, attributes, class, half_band, items};
use super::elements::sign;
use super::json::{Net, Row};
use super::options;
use super::series::DRIVEN;
use crate::circuit::Compensation;
use crate::table::whole;
use crate::{Curve, Law, Result, limits};

/// The id of each device that one controller sets, with its curve.
pub(super) type Curves = Vec<(String, Law, Curve)>;

#[derive(Default)]
pub(super) struct Effect {
    pub curves: Curves,
    pub compensation: Option<Compensation>,
}

/// By the controller's index. One that does anything else is left out, and so has no model.
pub(super) fn read(net: &Net) -> Result<HashMap<u64, Effect>> {
    let controllers = net.table("controller")?;
    let controllers = controllers.rows();
    let controllers = Vec::from_iter(
        controllers.filter(|&it| matches!(class(it), "CharacteristicControl" | "VmSetTapControl")),
    );
    if controllers.is_empty() {
        return Ok(HashMap::new());
    }
    let names = DRIVEN.into_iter().chain(["characteristic", "controller"]);
    let tables = names.map(|it| net.table(it)).collect::<Result<Vec<_>>>()?;
    let rows = tables.iter().flat_map(|it| it.rows());
    let saved = Saved {
        rows: rows.map(|it| (it.id(), it)).collect(),
        clips: ["enforce_p_lims", "enforce_q_lims"]
            .map(|it| options::is_on(&options::saved(net), it)),
    };
    let read = |row: Row| Some((row.index().ok()?, saved.effect(row)?));
    Ok(controllers.into_iter().filter_map(read).collect())
}

struct Saved<'a> {
    /// The elements and the characteristics, by id.
    rows: HashMap<String, Row<'a>>,
    /// Whether pandapower holds each element's P to its bounds, and its Q.
    clips: [bool; 2],
}

impl<'a> Saved<'a> {
    fn named(&self, table: &str, indices: &Value) -> Option<Vec<Row<'a>>> {
        let row = |index: &Value| {
            let id = format!("{table}:{}", whole(index.as_f64()?)?);
            self.rows.get(&id).copied()
        };
        items(indices).iter().map(row).collect()
    }

    fn effect(&self, controller: Row) -> Option<Effect> {
        let compensation = self.compensation(controller);
        let curves = match compensation {
            Some(_) => Vec::new(),
            None => self.curves(controller)?,
        };
        Some(Effect {
            curves,
            compensation,
        })
    }

    fn characteristic(&self, saved: &Value) -> Option<Curve> {
        match self.named("characteristic", &saved["characteristic_index"])?[..] {
            [row] => points(row),
            _ => None,
        }
    }

    fn compensation(&self, controller: Row) -> Option<Compensation> {
        let saved = attributes(controller.cell("object"));
        (saved["output_element"] == "controller"
            && matches!(
                saved["output_variable"].as_str()?,
                "vm_set_pu" | "object.vm_set_pu"
            ))
        .then_some(())?;
        let [target] = self.named("controller", &saved["output_element_index"])?[..] else {
            return None;
        };
        let (curve, [lowest, highest]) = (self.characteristic(&saved)?, limits::VOLTAGE);
        let setpoints = curve.span([f64::MIN, f64::MAX], 0.0);
        let is_known = TAP_CONTROLLERS.contains(&class(target))
            && half_band(target).is_some() == (class(target) == TAP_CONTROLLERS[0]);
        (is_known && lowest < setpoints[0] && setpoints[1] < highest).then(|| Compensation {
            target: target.name(),
            setpoints,
            tuning: format!("{} {curve}", saved["input_variable"]),
        })
    }

    fn curves(&self, controller: Row) -> Option<Curves> {
        let saved = attributes(controller.cell("object"));
        let table = (saved["output_element"].as_str()).filter(|it| DRIVEN.contains(it))?;
        let is_result = saved["input_element"] == format!("res_{table}");
        let reads_bus = saved["input_element"] == "res_bus";
        let law = match [
            saved["output_variable"].as_str()?,
            saved["input_variable"].as_str()?,
        ] {
            ["q_mvar", "p_mw"] if is_result || saved["input_element"] == table => Law::QOfP,
            ["q_mvar", "vm_pu"] if reads_bus => Law::QOfU,
            ["p_mw", "vm_pu"] if reads_bus => Law::POfU,
            _ => return None,
        };
        let set = self.named(table, &saved["output_element_index"])?;
        let own_input = |row: &Row| match law {
            Law::QOfP => row.index().ok(),
            _ => row.reference("bus").ok(),
        };
        let read = items(&saved["input_element_index"]);
        let follows_itself =
            (read.iter().map(|it| whole(it.as_f64()?))).eq(set.iter().map(own_input));
        let curve = self.characteristic(&saved).filter(|_| follows_itself)?;
        let own = |row: Row| {
            let (clips, bounds) = match law {
                Law::POfU => (self.clips[0], ["min_p_mw", "max_p_mw"]),
                _ => (self.clips[1], ["min_q_mvar", "max_q_mvar"]),
            };
            (!(clips && bounds.into_iter().any(|it| !row.cell(it).is_null()))).then_some(())?;
            // The controller writes a power that has yet to be scaled. A result already is.
            let scaling = row.number("scaling").ok()?;
            let of_input = if is_result || reads_bus || scaling == 0.0 {
                1.0
            } else {
                scaling
            };
            let own = curve
                .scaled([of_input, scaling])
                .scaled(law.signed(sign(row)));
            own.check().ok().map(|()| (row.id(), law, own))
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
