//! Makes an area's folder of a pandapower or SimBench network and the time series saved in it.

mod devices;
mod forecast;
mod labels;

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::Timestamp;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::elements::Terms;
use super::json::{Net, Row, without_python_words};
use super::series::{self, DRIVEN, Series};
use crate::circuit::{Circuit, Drive, Link, Scene};
use crate::error::Problems;
use crate::{Area, AreaFiles, Meaning, Problem, Result, limits, text};
use devices::Devices;
use forecast::Profiles;

/// Half of the usual band: a little more than half a tap changer's usual step.
const HALF_BAND: f64 = 0.01;
/// A band has room for this many steps of the taps, so that usual loads make none jump over it.
const LOADED_STEP: f64 = 1.1;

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
    /// By default, a little either side of the voltage that the file holds the interface at.
    pub band: Option<[f64; 2]>,
    /// Makes every solar plant, wind plant and store flexible, marked `controllable` or not. One
    /// that states no reactive limits can go down to this power factor at full power.
    pub flexible_power_factor: Option<f64>,
}

impl Import {
    /// The area's files, and notes of what was assumed, or offers less than the network file does.
    pub fn area(&self, file: &str, bytes: &[u8]) -> Result<(AreaFiles, Vec<Problem>)> {
        let text = without_python_words(&text::decode(file, bytes, limits::FILE_BYTES)?);
        let net = Net::parse(file, &text)?;
        let (mut circuit, series) = (
            super::circuit(&net, Meaning::default())?,
            Series::read(&net)?,
        );
        // What this refuses is refused again in the folder, where the cure may be a line of `area.toml`.
        circuit.apply_controllers(&Default::default()).ok();
        let terms = Terms {
            meaning: Meaning::default(),
            power_factor: self.flexible_power_factor,
        };
        let mut devices = Devices::new(
            terms,
            super::options::saved(&net),
            &series,
            Profiles::new(self, file, &series)?,
        );
        let (mut moved, mut problems) = (HashSet::new(), Problems::default());
        let on: HashMap<_, _> = (circuit.devices.iter()).map(|it| (&it.id, it)).collect();
        for name in DRIVEN {
            for row in net
                .table(name)?
                .rows()
                .filter(|it| on.contains_key(&it.id()))
            {
                let saved = on[&row.id()];
                let acts = saved.curve.is_some() || saved.rule.is_some();
                if series.is_driven(row) || !row.is_set("controllable")? || acts {
                    problems.keep(devices.add(row, saved));
                    moved.insert(row.id());
                }
            }
        }
        problems.or(())?;
        // A controller goes once `devices.csv` says all that it did.
        let is_stated = |(id, law, curve): &(String, _, _)| {
            on.get(id).is_none_or(|it| it.curve_of(*law) == Some(curve))
        };
        let spent = (circuit.controllers.iter())
            .filter(|it| it.in_service && !it.curves.is_empty() && it.curves.iter().all(is_stated));
        moved.extend(spent.map(|it| it.place.replace(' ', ":")));
        let (table, profiles, notes) = devices.finish();
        let mut files = AreaFiles {
            settings: self.settings(&circuit).into_bytes(),
            network: network(&net, &moved)?,
            devices: Some(table),
            profiles,
        };
        // Written down, it stays what the area enrolled with when its network changes.
        if let Some(supply) = Area::parse(&files)
            .ok()
            .and_then(|it| it.regulated_supply())
        {
            (files.settings).extend(format!("supply_voltage_pu = {supply:?}\n").bytes());
        }
        Ok((files, notes))
    }

    fn settings(&self, circuit: &Circuit) -> String {
        let [id, operator] = [&self.id, &self.operator].map(|it| toml::Value::from(&**it));
        let states = circuit.saved_states();
        let devices = circuit.devices.iter().map(|it| it.node);
        let mut changers = Scene::new(circuit, &states, devices).tap_changers();
        let mut fixed = "";
        if !changers.is_empty()
            && changers
                .iter()
                .all(|it| matches!(it.drive, Drive::Still(_)))
        {
            changers.clear();
            fixed = "# The substation's taps don't move, so the band is its high side's.\nregulated_substation = false\n";
        }
        format!(
            "id = {id}\noperator = {operator}\nnetwork = \"network.json\"\ninterface_voltage_pu = {:?}\n{fixed}",
            (self.band).unwrap_or_else(|| usual_band(&changers, circuit.setpoint))
        )
    }
}

/// About the voltages that the tap changers which feed the area are set to hold, or else about the grid's.
fn usual_band(changers: &[&Link], setpoint: f64) -> [f64; 2] {
    let steps = changers
        .iter()
        .filter_map(|it| it.taps)
        .map(|it| it.widest_step());
    let step = steps.fold(0.0, f64::max);
    let about = |[low, high]: [f64; 2]| {
        let middle = low.midpoint(high);
        // Taps can't keep a band that is narrower than their step, which a load widens.
        let half = HALF_BAND.max((500.0 * LOADED_STEP * step * middle).ceil() / 1000.0);
        [low.min(middle - half), high.max(middle + half)]
    };
    let bands = changers
        .iter()
        .filter_map(|it| it.held_voltages())
        .map(about);
    let band = bands.reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
    band.unwrap_or(about([setpoint; 2]))
        .map(|it| (it * 1e6).round() / 1e6)
}

/// The same network without its results, its time series, or the devices and controllers that have `moved`.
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
