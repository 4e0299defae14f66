//! What stands at a bus: a household, a business, or a plant.

use grid::table::Cell;
use grid::{Complex, Kind};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::kinds::{Stores, Traits};
use crate::weather::{
    BATTERY_PLAN, BOLD_PLANS, BUSINESSES, CHARGER_PLAN, CHARGING, CYCLE, HOMES, SHIFTS, SUNS, WINDS,
};
use crate::{csv, rounded};

/// A load's reactive power for each MW.
const REACTIVE_SHARE: f64 = 0.3;

#[derive(Clone, Debug)]
pub struct Device {
    pub id: String,
    pub node: usize,
    pub kind: Kind,
    pub mw: f64,
    profile: &'static str,
    limit_profile: &'static str,
    /// How long its store lasts at full power.
    hours: f64,
    soc: f64,
    efficiency: f64,
    /// An inverter's most reactive power, for each MW.
    reactive: f64,
}

impl Device {
    /// The most that it ever plans to draw.
    pub fn peak_demand(&self) -> Complex {
        self.mw
            * match self.kind {
                Kind::Load => Complex::new(1.0, REACTIVE_SHARE),
                Kind::Battery => BATTERY_PLAN.into(),
                Kind::Charger => CHARGER_PLAN.into(),
                Kind::Solar | Kind::Wind | Kind::Chp => Complex::ZERO,
            }
    }

    /// The cells from `p_mw` to `efficiency`.
    fn figures(&self) -> [Option<f64>; 6] {
        let (mw, energy) = (Some(self.mw), Some(self.mw * self.hours));
        let times = |factor: f64| Some(self.mw * factor);
        match self.kind {
            Kind::Load => [mw, times(REACTIVE_SHARE), None, None, None, None],
            Kind::Solar | Kind::Wind | Kind::Chp => {
                [mw, times(self.reactive), times(1.0), None, None, None]
            }
            Kind::Battery => [
                mw,
                times(self.reactive),
                times(1.05),
                energy,
                Some(self.soc),
                Some(self.efficiency),
            ],
            Kind::Charger => [mw, None, None, energy, None, None],
        }
    }
}

/// Adds devices with ids that start with a prefix.
pub struct Customers<'a, R> {
    pub random: &'a mut R,
    pub devices: &'a mut Vec<Device>,
    pub prefix: &'a str,
    /// Ids are numbered from this many devices on.
    pub first: usize,
    /// How widely solar, batteries and chargers have been taken up. 1 is usual.
    pub uptake: f64,
    pub(super) traits: Traits,
}

impl<R: Rng> Customers<'_, R> {
    fn add(&mut self, node: usize, kind: Kind, mw: f64, profiles: &[&'static str]) -> &mut Device {
        let hours = if kind == Kind::Battery {
            1.5..4.0
        } else {
            0.8..2.0
        };
        self.devices.push(Device {
            id: format!(
                "{}{kind}{}",
                self.prefix,
                self.devices.len() + 1 - self.first
            ),
            node,
            kind,
            mw,
            profile: profiles.choose(self.random).copied().unwrap_or_default(),
            limit_profile: "",
            hours: self.random.random_range(hours),
            soc: self.random.random_range(0.3..0.7),
            efficiency: 0.95,
            reactive: if kind == Kind::Battery { 0.5 } else { 0.33 },
        });
        let device = self.devices.last_mut().expect("one was just added");
        if self.traits.stores != Stores::Alike {
            vary(device, self.traits.stores, self.random);
        }
        device
    }

    /// With the usual `chance`, adds a device of about the size `mw`.
    fn maybe(&mut self, chance: f64, node: usize, kind: Kind, mw: f64) {
        if !self.random.random_bool((chance * self.uptake).min(0.95)) {
            return;
        }
        let mw = mw * self.random.random_range(0.5..1.5);
        let [charging, plugged] = CHARGING[usize::from(self.random.random_bool(0.3))];
        let profiles: &[&str] = match kind {
            Kind::Solar => &SUNS,
            Kind::Wind => &WINDS,
            Kind::Battery if self.random.random_bool(0.7) => &[CYCLE],
            Kind::Charger => &[charging],
            _ => &[],
        };
        let device = self.add(node, kind, mw, profiles);
        if kind == Kind::Charger && device.limit_profile.is_empty() {
            device.limit_profile = plugged;
        }
    }

    /// A building on a low-voltage street.
    pub fn household(&mut self, node: usize) {
        let (mw, profiles): (f64, &[&str]) = if self.random.random_bool(0.08) {
            (self.random.random_range(0.005..0.015), &BUSINESSES)
        } else {
            (self.random.random_range(0.0015..0.004), &HOMES)
        };
        let (size, sunny) = (self.traits.home_size, self.traits.home_solar);
        self.add(node, Kind::Load, size * mw, profiles);
        self.maybe(0.27 * sunny, node, Kind::Solar, size * (0.011 + mw));
        self.maybe(0.15, node, Kind::Battery, size * 0.012);
        self.maybe(0.12, node, Kind::Charger, size * 0.011);
        if self.traits.depots > 0.0 {
            self.maybe(self.traits.depots, node, Kind::Battery, 0.4);
        }
    }

    /// A farm or a hamlet, on a transformer of its own.
    pub fn farm(&mut self, node: usize) {
        let mw = self.random.random_range(0.008..0.045);
        self.add(node, Kind::Load, mw, &[HOMES[0], HOMES[3], BUSINESSES[2]]);
        self.maybe(0.55, node, Kind::Solar, 1.3 * mw);
        self.maybe(0.12, node, Kind::Battery, mw);
        self.maybe(0.06, node, Kind::Charger, 0.011);
    }

    /// Wind and solar far beyond the demand nearby, and perhaps a battery.
    pub fn park(&mut self, node: usize) {
        let size = self.traits.plant_size;
        let mw = size * self.random.random_range(0.5..2.2);
        self.add(node, Kind::Wind, mw, &WINDS);
        self.maybe(0.9, node, Kind::Solar, size * 0.6);
        self.maybe(0.3, node, Kind::Battery, size * 0.7);
    }

    /// A business, or a village taken as a whole, on a medium-voltage feeder.
    pub fn district(&mut self, node: usize) {
        let mw = self.random.random_range(0.1..0.45);
        let profiles: &[&str] = if self.random.random_bool(0.5) {
            &BUSINESSES
        } else {
            &HOMES
        };
        self.add(node, Kind::Load, mw, profiles);
        self.maybe(0.7, node, Kind::Solar, self.traits.plant_size * 1.7 * mw);
        self.maybe(0.6, node, Kind::Battery, 2.0 * mw);
        self.maybe(0.55, node, Kind::Charger, 0.9 * mw);
    }

    /// A wind turbine with a battery beside it.
    pub fn plant(&mut self, node: usize) {
        let mw = self.traits.plant_size * self.random.random_range(1.5..3.5);
        self.add(node, Kind::Wind, mw, &WINDS);
        self.add(node, Kind::Battery, 0.6 * mw, &[]);
    }
}

/// Makes a device less like the others of its kind.
fn vary(device: &mut Device, stores: Stores, random: &mut impl Rng) {
    match (device.kind, stores) {
        (Kind::Solar, _) => device.reactive = [0.33, 0.44][random.random_range(0..2)],
        (Kind::Battery, Stores::Unlike) => {
            device.hours = 0.25 * 32_f64.powf(random.random());
            device.soc = random.random_range(-0.25..1.25_f64).clamp(0.0, 1.0);
            device.efficiency = random.random_range(0.85..0.98);
            device.reactive = random.random_range(-0.2..1.0_f64).max(0.0);
            if random.random_bool(0.6) {
                device.profile = BOLD_PLANS[random.random_range(0..BOLD_PLANS.len())];
            }
        }
        (Kind::Battery, _) => {
            device.hours = random.random_range(1.0..4.0);
            device.soc = random.random_range(0.15..0.85);
            device.efficiency = random.random_range(0.92..0.97);
        }
        (Kind::Charger, Stores::Unlike) => {
            device.hours = random.random_range(0.25..3.0);
            [device.profile, device.limit_profile] = SHIFTS[random.random_range(0..SHIFTS.len())];
        }
        _ => {}
    }
}

/// A plant of this size is at medium voltage.
const LARGE_MW: f64 = 0.2;
const CONTROL_COLUMNS: [&str; 4] = ["q_of_p", "q_of_u", "const_i_p", "const_z_q"];

/// A quarter of the plants absorb from half power on, down to a power factor of 0.95. Another quarter
/// keep a fixed one, and the large ones of a third quarter follow IEEE 1547's Q(U).
/// A quarter of the loads follow the voltage.
fn controls(device: &Device) -> [String; 4] {
    let [half, full, q] = [0.5, 1.0, 0.3287].map(|it| rounded(it * device.mw));
    let mut cells = <[String; 4]>::default();
    match (device.kind.is_weather(), device.node % 4) {
        (true, 1) => cells[0] = format!("{half}:0 {full}:-{q}"),
        (true, 2) if device.mw >= LARGE_MW => {
            cells[1] = format!("0.92:{q} 0.98:0 1.02:0 1.08:-{q}")
        }
        (true, 3) => cells[0] = "0.97 absorbing".to_owned(),
        (false, 2) if device.kind == Kind::Load && device.mw > 0.0 => {
            cells[2..].fill("1".to_owned())
        }
        _ => {}
    }
    cells
}

/// The `devices.csv`, with each device's ratings multiplied by its `scale`.
pub fn table(devices: &[Device], responds: bool, scale: impl Fn(&Device) -> f64) -> Vec<u8> {
    let mut columns = grid::DEVICE_COLUMNS.to_vec();
    columns.extend(CONTROL_COLUMNS.iter().filter(|_| responds));
    csv(&columns, |writer| {
        devices.iter().try_for_each(|device| {
            let scaled = Device {
                mw: device.mw * scale(device),
                ..device.clone()
            };
            let figures = scaled
                .figures()
                .map(|figure| figure.map_or(Cell::Text(""), |it| Cell::Number(rounded(it))));
            let start = [
                Cell::Text(&device.id),
                Cell::Number((device.node + 1) as f64),
                Cell::Text(device.kind.name()),
            ];
            let profiles = [device.profile, device.limit_profile].map(Cell::Text);
            let controls = responds.then(|| controls(&scaled));
            let last = controls.iter().flatten().map(|it| Cell::Text(it));
            writer.row(start.into_iter().chain(figures).chain(profiles).chain(last))
        })
    })
}
