//! Makes an area's folder of a pandapower or SimBench network and the time series saved in it.

mod devices;
mod forecast;

use std::collections::{BTreeMap, HashSet};

use jiff::Timestamp;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::json::{Net, Row, without_python_words};
use super::series::{self, DRIVEN, Series};
use crate::error::Problems;
use crate::{AreaFiles, Edition, Problem, Result, limits, text};
use devices::Devices;
use forecast::Profiles;

/// Half of the usual band: a little more than half a tap changer's usual step.
const HALF_BAND: f64 = 0.01;

/// What a network file doesn't say.
#[derive(Clone, Debug)]
pub struct Import {
    pub id: String,
    pub operator: String,
    /// The first period. By default it is the first of the series, if they have times.
    pub start: Option<Timestamp>,
    /// The most periods to take.
    pub periods: usize,
    /// Between the rows of a series that has no times.
    pub step_minutes: u16,
    /// By default, a little either side of the file's setpoint.
    pub band: Option<[f64; 2]>,
    /// Makes every solar plant, wind plant and store flexible, marked `controllable` or not. One
    /// that states no reactive limits can go down to this power factor at full power.
    pub flexible_power_factor: Option<f64>,
}

impl Import {
    /// The area's files, and notes of where they offer less than the network file does.
    pub fn area(&self, file: &str, bytes: &[u8]) -> Result<(AreaFiles, Vec<Problem>)> {
        let text = without_python_words(&text::decode(file, bytes, limits::FILE_BYTES)?);
        let net = Net::parse(file, &text)?;
        let (circuit, series) = (super::circuit(&net, Edition::Current)?, Series::read(&net)?);
        let mut devices = Devices::new(self, &series, Profiles::new(self, file, &series)?);
        let (mut moved, mut problems) = (HashSet::new(), Problems::default());
        let on: HashSet<&String> = circuit.devices.iter().map(|it| &it.id).collect();
        for name in DRIVEN {
            for row in net.table(name)?.rows().filter(|it| on.contains(&it.id())) {
                // The network file can state a flexible device's limits more exactly.
                if series.drives.contains_key(&row.id()) || !row.is_set("controllable")? {
                    problems.keep(devices.add(row));
                    moved.insert(row.id());
                }
            }
        }
        problems.or(())?;
        let setpoint = match circuit.has_tap_changers() {
            true => regulated_setpoint(&net)?.unwrap_or(circuit.setpoint),
            false => circuit.setpoint,
        };
        let (table, profiles, notes) = devices.finish();
        let files = AreaFiles {
            settings: self.settings(setpoint).into_bytes(),
            network: network(&net, &moved)?,
            devices: Some(table),
            profiles,
        };
        Ok((files, notes))
    }

    fn settings(&self, setpoint: f64) -> String {
        let usual = [-HALF_BAND, HALF_BAND].map(|it| ((setpoint + it) * 1e4).round() / 1e4);
        let [id, operator] = [&self.id, &self.operator].map(|it| toml::Value::from(&**it));
        format!(
            "id = {id}\noperator = {operator}\nnetwork = \"network.json\"\ninterface_voltage_pu = {:?}\n",
            self.band.unwrap_or(usual)
        )
    }
}

/// SimBench's setpoint for the tap changers of the highest voltage.
fn regulated_setpoint(net: &Net) -> Result<Option<f64>> {
    let table = net.table("trafo")?;
    let figure = |row: Row, column| row.optional(column).ok().flatten();
    let kilovolts = |row: &Row| figure(*row, "vn_hv_kv").unwrap_or(0.0);
    let highest = table
        .rows()
        .max_by(|a, b| kilovolts(a).total_cmp(&kilovolts(b)));
    Ok(highest.and_then(|row| figure(row, "autoTapSetp")))
}

/// The same network without its results, its time series, or the devices that have `moved`.
fn network(net: &Net, moved: &HashSet<String>) -> Result<Vec<u8>> {
    let mut entries: BTreeMap<&str, Box<RawValue>> = BTreeMap::new();
    for (name, &entry) in &net.entries {
        if DRIVEN.contains(&&**name) || name == "controller" {
            let stays = |row: Row| !moved.contains(&row.id()) && series::feeder(row).is_none();
            let mut saved: Value = serde_json::from_str(entry.get()).unwrap_or_default();
            saved["_object"] = net.table(name)?.text_of(stays).into();
            entries.insert(name, to_raw_value(&saved).expect("a value is JSON"));
        } else if name != "profiles" && !name.starts_with("res_") {
            entries.insert(name, entry.to_owned());
        }
    }
    let head = json!({"_module": "pandapower.auxiliary", "_class": "pandapowerNet"}).to_string();
    let body = serde_json::to_string_pretty(&entries).expect("the keys are strings");
    Ok(format!("{}, \"_object\": {body}}}\n", head.trim_end_matches('}')).into_bytes())
}
