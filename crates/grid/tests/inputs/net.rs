//! pandapower networks that the tests change one thing in.

use std::path::Path;

use serde_json::{Value, json};

use crate::sample::{Sample, sample};

pub fn data(name: &str) -> String {
    std::fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("tests/data/pandapower")
            .join(name),
    )
    .unwrap()
}

pub fn area(network: String) -> Sample {
    let devices = "id,bus,kind,p_mw\n".to_owned();
    Sample {
        network,
        devices,
        ..sample().with("network.m", "network.json")
    }
}

#[derive(Clone)]
pub struct Net(pub Value);

/// The first network, to be changed.
pub fn net() -> Net {
    Net(serde_json::from_str(&data("0.json")).unwrap())
}

impl Net {
    pub fn edit(mut self, table: &str, change: impl FnOnce(&mut Value)) -> Self {
        let entry = &mut self.0["_object"][table];
        let mut split = entry["_object"]
            .as_str()
            .map_or(Value::Null, |text| serde_json::from_str(text).unwrap());
        change(&mut split);
        *entry = json!({"_class": "DataFrame", "_object": split.to_string()});
        self
    }

    /// Gives a column one value in every row, or removes it.
    pub fn column(self, table: &str, name: &str, value: Option<Value>) -> Self {
        self.edit(table, |split| {
            let at = split["columns"]
                .as_array()
                .unwrap()
                .iter()
                .position(|column| column == name);
            let replace = |list: &mut Value, item: Option<Value>| {
                let list = list.as_array_mut().unwrap();
                at.map(|at| list.remove(at));
                list.extend(item);
            };
            replace(&mut split["columns"], value.as_ref().map(|_| name.into()));
            split["data"]
                .as_array_mut()
                .unwrap()
                .iter_mut()
                .for_each(|row| replace(row, value.clone()));
        })
    }

    pub fn set(self, table: &str, name: &str, value: impl Into<Value>) -> Self {
        self.column(table, name, Some(value.into()))
    }

    /// Adds a row, with the next index. Its other cells are null.
    pub fn add(self, table: &str, cells: Value) -> Self {
        let cells = cells.as_object().unwrap();
        self.edit(table, |split| {
            let [mut columns, mut index, mut data] = ["columns", "index", "data"]
                .map(|part| split[part].as_array().cloned().unwrap_or_default());
            let names = cells.keys().map(|name| json!(name));
            columns.extend(names.filter(|it| !columns.contains(it)).collect::<Vec<_>>());
            for row in &mut data {
                row.as_array_mut()
                    .unwrap()
                    .resize(columns.len(), Value::Null);
            }
            let cell = |name: &Value| {
                cells
                    .get(name.as_str().unwrap())
                    .cloned()
                    .unwrap_or_default()
            };
            data.push(columns.iter().map(cell).collect());
            index.push(index.len().into());
            *split = json!({"columns": columns, "index": index, "data": data});
        })
    }

    /// Adds an element in service, with `cells` in place of the usual ones.
    pub fn with(self, table: &str, cells: Value) -> Self {
        let mut row = match table {
            "bus" => json!({"vn_kv": 20}),
            "line" => {
                json!({"length_km": 2, "parallel": 1, "r_ohm_per_km": 0.2, "x_ohm_per_km": 0.1,
                "c_nf_per_km": 250, "max_i_ka": 0.6})
            }
            "trafo" => {
                json!({"sn_mva": 10, "parallel": 1, "vn_hv_kv": 110, "vn_lv_kv": 20, "shift_degree": 150,
                "vk_percent": 12, "vkr_percent": 0.4, "i0_percent": 0.3, "pfe_kw": 10, "tap_side": "hv",
                "tap_min": -9, "tap_max": 9, "tap_neutral": 0, "tap_pos": 0, "tap_step_percent": 1.5})
            }
            "load" | "sgen" | "storage" => json!({"bus": 3, "p_mw": 1, "q_mvar": 0, "scaling": 1}),
            _ => json!({}),
        };
        row["in_service"] = true.into();
        row.as_object_mut()
            .unwrap()
            .extend(cells.as_object().unwrap().clone());
        self.add(table, row)
    }

    pub fn entry(mut self, name: &str, value: Value) -> Self {
        self.0["_object"][name] = value;
        self
    }

    pub fn area(&self) -> Sample {
        area(self.0.to_string())
    }
}

/// A grid at bus 0 feeds a load on each of two busbars, 1 and 2, and one at the end of a line from the first.
pub fn town() -> Net {
    let settings = json!({"format_version": "3.0.0", "sn_mva": 1, "f_hz": 50});
    let mut net = Net(json!({"_class": "pandapowerNet", "_object": settings}));
    for kilovolts in [110, 20, 20, 20] {
        net = net.with("bus", json!({"vn_kv": kilovolts}));
    }
    net.with("ext_grid", json!({"bus": 0, "vm_pu": 1.02}))
        .with("trafo", json!({"hv_bus": 0, "lv_bus": 1}))
        .with("trafo", json!({"hv_bus": 0, "lv_bus": 2, "sn_mva": 5}))
        .with("line", json!({"from_bus": 1, "to_bus": 3}))
        .with("load", json!({"bus": 1, "p_mw": 4, "q_mvar": 3}))
        .with("load", json!({"bus": 2, "p_mw": 2, "q_mvar": 1}))
        .with("load", json!({"q_mvar": 0.5}))
}
