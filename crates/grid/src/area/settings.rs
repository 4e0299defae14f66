//! Reads `area.toml`.

use std::collections::BTreeSet;
use std::path::{Component, Path};

use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::SETTINGS;
use crate::error::{Problems, quoted};
use crate::{Error, ExchangeLimits, Result, StatedRegulator, limits, text};

const DEFAULT_PRICE: f64 = 50.0;

/// What `area.toml` states.
#[derive(Clone, Debug)]
pub struct Settings {
    pub id: String,
    pub operator: String,
    /// The interface's voltage band, if the area states one.
    pub band: Option<[f64; 2]>,
    /// The transmission voltages at which the tap changer keeps the band.
    pub supply_voltage: Option<[f64; 2]>,
    /// Whether tap changers hold the band on the far side of the transformers that feed the area.
    pub regulated_substation: Option<bool>,
    /// The controllers and transformers that stay as they were saved, whatever the network file says.
    pub locked: BTreeSet<String>,
    /// Tap changers inside the network, where its file says too little of them.
    pub regulators: Vec<StatedRegulator>,
    /// What each bus keeps clear of its voltage limits, for the phases' unbalance.
    pub voltage_margin: f64,
    /// The least and most P, and the least and most Q, in place of the network file's.
    pub exchange: [Option<[f64; 2]>; 2],
    pub price_per_mwh: f64,
    /// Paid for each Mvarh away from the plan, if the area states it.
    pub price_per_mvarh: Option<f64>,
    /// If it states both, as an exchange demands.
    pub forecast_error: Option<ForecastError>,
    /// What holds otherwise: the one that it states, if any.
    pub(crate) lone_error: ForecastError,
    /// The share of its capacity that a battery always keeps.
    pub battery_reserve: f64,
    /// The share of its capacity that a battery holds after the last period.
    pub battery_end_charge: f64,
}

/// How far each forecast may be off, as a share of its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ForecastError {
    pub load: f64,
    /// Of solar and wind plants.
    pub solar: f64,
}

/// A value's meaning, or what it should have been.
type Reading<T> = std::result::Result<T, &'static str>;

/// A table whose keys are taken out as they are read, so that those left are unknown.
struct Keys {
    table: Table,
    problems: Problems,
}

impl Keys {
    fn parse(bytes: &[u8]) -> Result<Self> {
        let text = text::decode(SETTINGS, bytes, limits::TOML_BYTES)?;
        let table = text.parse().map_err(|error: toml::de::Error| {
            let line = text::line_at(&text, error.span().map_or(0, |span| span.start));
            Error::new(SETTINGS, line, error.message())
        })?;
        let mut keys = Self {
            table: Table::new(),
            problems: Problems::default(),
        };
        keys.flatten("", table);
        Ok(keys)
    }

    fn flatten(&mut self, prefix: &str, table: Table) {
        for (name, value) in table {
            let key = format!("{prefix}{}", text::key(&name));
            if let Value::Table(inner) = value {
                self.flatten(&format!("{key}."), inner);
            } else if self.table.insert(key.clone(), value).is_some() {
                self.problems
                    .add(Error::new(SETTINGS, quoted(&key), "it is given twice"));
            }
        }
    }

    fn optional<T>(&mut self, key: &str, read: fn(&Value) -> Reading<T>) -> Option<T> {
        let reading = read(&self.table.remove(key)?);
        self.problems.keep(
            reading.map_err(|wanted| Error::new(SETTINGS, key, format!("it must be {wanted}"))),
        )
    }

    fn required<T: Default>(&mut self, key: &str, read: fn(&Value) -> Reading<T>) -> T {
        if !self.table.contains_key(key) {
            self.problems
                .add(Error::new(SETTINGS, key, "it is missing"));
        }
        self.optional(key, read).unwrap_or_default()
    }
}

/// The network file's path within the folder. It is needed first, to read the rest.
pub(super) fn network_file(bytes: &[u8]) -> Result<String> {
    let mut keys = Keys::parse(bytes)?;
    let file = keys.required("network", path);
    // Reading everything gives the same problem, and the others with it.
    if file.is_empty() {
        Settings::parse(bytes).and(Ok(file))
    } else {
        Ok(file)
    }
}

impl Settings {
    /// Reads an `area.toml`.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let mut keys = Keys::parse(bytes)?;
        keys.required("network", path);
        let [load, solar] =
            ["forecast_error.load", "forecast_error.solar"].map(|key| keys.optional(key, share));
        let error = ForecastError {
            load: load.unwrap_or(0.0),
            solar: solar.unwrap_or(0.0),
        };
        let settings = Self {
            id: keys.required("id", id),
            operator: keys.required("operator", name),
            band: keys.optional("interface_voltage_pu", voltages),
            supply_voltage: keys.optional("supply_voltage_pu", voltages),
            regulated_substation: keys.optional("regulated_substation", flag),
            voltage_margin: keys.optional("voltage_margin_pu", margin).unwrap_or(0.0),
            locked: keys.optional("locked", names).unwrap_or_default(),
            regulators: keys.optional("regulators", regulators).unwrap_or_default(),
            exchange: ExchangeLimits::KEYS.map(|key| keys.optional(key, powers)),
            price_per_mwh: keys
                .optional("price_per_mwh", price)
                .unwrap_or(DEFAULT_PRICE),
            price_per_mvarh: keys.optional("price_per_mvarh", price),
            forecast_error: load.and(solar).and(Some(error)),
            lone_error: error,
            battery_reserve: keys.optional("battery_reserve", share).unwrap_or(0.0),
            battery_end_charge: keys.optional("battery_end_charge", share).unwrap_or(0.0),
        };
        for key in keys.table.keys() {
            keys.problems
                .add(Error::new(SETTINGS, quoted(key), "unknown key"));
        }
        keys.problems.or(settings)
    }
}

fn name(value: &Value) -> Reading<String> {
    let fits = |text: &&str| (1..=128).contains(&text.len()) && !text.contains(char::is_control);
    let text = value.as_str().map(str::trim).filter(fits);
    text.map(str::to_owned)
        .ok_or("a name in quotes, of 1 to 128 bytes")
}

fn names(value: &Value) -> Reading<BTreeSet<String>> {
    let names = value
        .as_array()
        .and_then(|list| list.iter().map(|it| name(it).ok()).collect());
    names.ok_or("a list such as [\"DiscreteShuntController:0\", \"trafo:3\"]")
}

fn regulators(value: &Value) -> Reading<Vec<StatedRegulator>> {
    let stated: Option<Vec<StatedRegulator>> = value.clone().try_into().ok();
    stated
        .filter(|all| all.iter().all(StatedRegulator::is_sane))
        .ok_or(
            "a list such as [{ branch = \"trafo:3\", voltage_pu = [1.01, 1.03] }], \
         each perhaps with both ratio = [0.9, 1.1] and step = 0.00625",
        )
}

/// An id also names folders and files.
fn id(value: &Value) -> Reading<String> {
    let id = name(value)?;
    let is_path = id.starts_with('.') || id.contains(['/', '\\']);
    if is_path {
        Err("a name with no slash, and no dot at its start")
    } else {
        Ok(id)
    }
}

/// The folder holds the whole area, so that it can be copied and archived.
fn path(value: &Value) -> Reading<String> {
    let path = name(value)?;
    let inside = Path::new(&path)
        .components()
        .all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
    if inside {
        Ok(path)
    } else {
        Err("a file within the area's folder")
    }
}

fn number_within(value: &Value, [least, most]: [f64; 2]) -> Option<f64> {
    let number = value
        .as_float()
        .or(value.as_integer().map(|whole| whole as f64));
    number.filter(|number| (least..=most).contains(number))
}

fn price(value: &Value) -> Reading<f64> {
    number_within(value, [0.0, limits::MAGNITUDE]).ok_or("a number from 0 to 1e9")
}

fn share(value: &Value) -> Reading<f64> {
    number_within(value, [0.0, 1.0]).ok_or("a share from 0 to 1, such as 0.05 for 5%")
}

fn margin(value: &Value) -> Reading<f64> {
    number_within(value, [0.0, 0.1]).ok_or("from 0 to 0.1 pu, such as 0.02 for 2%")
}

fn flag(value: &Value) -> Reading<bool> {
    value.as_bool().ok_or("true or false")
}

fn range_within(value: &Value, within: [f64; 2]) -> Option<[f64; 2]> {
    match &value.as_array()?[..] {
        [low, high] => Some([number_within(low, within)?, number_within(high, within)?]),
        _ => None,
    }
    .filter(|[low, high]| low <= high)
}

fn voltages(value: &Value) -> Reading<[f64; 2]> {
    range_within(value, limits::VOLTAGE)
        .ok_or("two voltages within 0.5 and 1.5 pu, the lower first, such as [1.02, 1.03]")
}

fn powers(value: &Value) -> Reading<[f64; 2]> {
    range_within(value, [f64::NEG_INFINITY, f64::INFINITY])
        .ok_or("the least and the most, such as [-20, 35], or [-inf, inf] for no limits")
}
