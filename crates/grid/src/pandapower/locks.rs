//! What `locked` can name: transformers, and controllers, which are known by the equipment that they move.

use std::collections::HashMap;

use super::controllers::{attributes, id, is_constant, items};
use super::json::{Net, Row};
use crate::Result;
use crate::elements::{Element, Label};
use crate::table::whole;

const TABLES: [&str; 7] = [
    "trafo",
    "trafo3w",
    "shunt",
    "load",
    "sgen",
    "storage",
    "controller",
];
/// The attributes in which pandapower's controllers keep a table's name and indices into it.
const TARGETS: [[&str; 2]; 3] = [
    ["output_element", "output_element_index"],
    ["element", "element_index"],
    ["trafotable", "tid"],
];

pub(super) fn read(net: &Net) -> Result<Vec<Element>> {
    let has_controllers = net.table("controller")?.rows().any(|it| !is_constant(it));
    let names = if has_controllers {
        &TABLES[..]
    } else {
        &TABLES[..2]
    };
    let tables = names
        .iter()
        .map(|it| net.table(it))
        .collect::<Result<Vec<_>>>()?;
    let rows = || tables.iter().flat_map(|it| it.rows());
    let by_id = HashMap::from_iter(rows().map(|it| (it.id(), it)));
    let lockable = rows().filter_map(|row| match row.table.name {
        "trafo" | "trafo3w" => Some(element(row.id(), &[row])),
        "controller" if !is_constant(row) => {
            // Line-drop compensation moves a transformer through its controller.
            let moved = targets(row, &by_id)
                .into_iter()
                .flat_map(|it| match it.table.name {
                    "controller" => targets(it, &by_id),
                    _ => vec![it],
                });
            Some(element(id(row).ok()?, &Vec::from_iter(moved)))
        }
        _ => None,
    });
    Ok(lockable.collect())
}

fn targets<'a>(controller: Row, rows: &HashMap<String, Row<'a>>) -> Vec<Row<'a>> {
    let saved = attributes(controller.cell("object"));
    let stated = (TARGETS.iter())
        .find_map(|[table, indices]| Some((saved[table].as_str()?, saved.get(indices)?)));
    let (table, indices) = stated.unwrap_or(("shunt", &saved["shunt_index"]));
    let indices = items(indices)
        .into_iter()
        .filter_map(|it| whole(it.as_f64()?));
    indices
        .filter_map(|it| rows.get(&format!("{table}:{it}")).copied())
        .collect()
}

fn element(id: String, equipment: &[Row]) -> Element {
    let cells = |columns: &'static [&str]| {
        (equipment.iter())
            .flat_map(move |row| columns.iter().filter_map(|it| row.cell(it).as_f64()))
    };
    let is_counted = |it: &Row| {
        it.index()
            .is_ok_and(|index| crate::elements::is_counted(&it.own_name(), index))
    };
    let name = match equipment {
        // Controllers of two classes may move one transformer.
        [one] if !one.own_name().is_empty() && !is_counted(one) => {
            format!(
                "{} {}",
                id.split(':').next().unwrap_or_default(),
                one.own_name()
            )
        }
        _ => String::new(),
    };
    let mut figures = Vec::from_iter(cells(&["sn_mva", "vk_percent", "sn_hv_mva", "max_step"]));
    let shunts = equipment.iter().filter(|it| it.table.name == "shunt");
    figures.extend(shunts.filter_map(|it| it.cell("q_mvar").as_f64()));
    figures.sort_by(f64::total_cmp);
    let buses = cells(&["bus", "hv_bus", "mv_bus", "lv_bus"]).filter_map(whole);
    Element::new(Label { id, name }, buses, &figures)
}
