//! What was accepted, but may make a set more generous than its operator means.

use super::{Area, Conditions, DEVICES, SETTINGS};
use crate::error::some_of;
use crate::{Branch, Device, Kind, Problem, Profile, Result, limits};

/// A reason why a set may be generous. The files leave something open, and are taken at their word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    Misread,
    UnratedBranches,
    UnlimitedBuses,
    DefaultVoltageLimits,
    FixedTaps,
    PresumedRegulation,
    NoBand,
    NoForecastError,
    AlwaysPluggedIn,
    AlwaysAvailable,
    LosslessBatteries,
    NoApparentLimit,
}

impl Doubt {
    /// A key for statuses and metrics.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Misread => (
                "misread",
                "the files stay in force as an earlier release read them, but must be mended, since the set may not hold",
            ),
            Self::UnratedBranches => (
                "unrated_branches",
                "unrated branches, which may carry any current",
            ),
            Self::UnlimitedBuses => (
                "unlimited_buses",
                "buses with no real voltage limit on one side",
            ),
            Self::DefaultVoltageLimits => (
                "default_voltage_limits",
                "buses that lack a voltage limit, and get the default of 0.9 or 1.1 pu",
            ),
            Self::FixedTaps => (
                "fixed_taps",
                "tap changers that must stay as they were saved, or the set doesn't hold",
            ),
            Self::PresumedRegulation => (
                "presumed_regulation",
                "tap changers with no controller, which are taken to keep the band until regulated_substation says",
            ),
            Self::NoBand => (
                "no_band",
                "with no interface_voltage_pu, the set holds at the network file's setpoint only, and the area can't enrol",
            ),
            Self::NoForecastError => (
                "no_forecast_error",
                "with no forecast_error for loads or for solar, the set holds only if that forecast comes true, and the area can't enrol",
            ),
            Self::AlwaysPluggedIn => (
                "always_plugged_in",
                "chargers with no limit_profile, which count as always plugged in",
            ),
            Self::AlwaysAvailable => (
                "always_available",
                "plants with no profile, which count as always available",
            ),
            Self::LosslessBatteries => ("lossless_batteries", "batteries with no losses"),
            Self::NoApparentLimit => (
                "no_apparent_limit",
                "devices that can give full active and reactive power at once",
            ),
        }
    }

    /// Nothing, if there are no `items`.
    fn of<'a>(self, file: &str, items: impl Iterator<Item = &'a String>) -> Option<Found> {
        let items = Vec::from_iter(items);
        let cause = format!("{}: {}", self.words().1, some_of(&items));
        (!items.is_empty()).then(|| (self, Problem::new(file, "", cause)))
    }

    fn of_settings(self, holds: bool) -> Option<Found> {
        holds.then(|| (self, Problem::new(SETTINGS, "", self.words().1)))
    }
}

/// One that can neither give nor draw active power makes no set generous by any of these.
fn has_power(device: &Device) -> bool {
    let most = match device.kind.is_weather() {
        true => device.p_max.min(device.power.re),
        false => device.p_max.max(-device.p_min),
    };
    most.min(device.s_max) > 0.0
}

type Found = (Doubt, Problem);

impl Area {
    /// Every reason why its sets may be generous, each once. It solves no power flow.
    pub fn doubts(&self, conditions: &Conditions) -> Result<Vec<(Doubt, Problem)>> {
        let (circuit, wiring) = (&*self.circuit, self.wiring(conditions)?);
        let branches = wiring.network.branches.iter().enumerate();
        let is_unrated = |it: &Branch| {
            it.limits
                .iter()
                .all(|it| it * circuit.base_mva >= limits::PLACEHOLDER_MVA)
        };
        let unrated = branches.filter(|(at, it)| {
            is_unrated(it)
                && !wiring.split_busbars.contains(at)
                && !wiring.network.is_in_regulator(it)
                && !it.name.starts_with(crate::response::STUB_NAME)
                && !wiring.tap_ranges.contains(&it.name)
        });
        let nodes = circuit.nodes.iter().enumerate();
        let open = nodes.filter(|(at, it)| {
            *at != circuit.interface && it.number.is_some() && it.has_limits != [true; 2]
        });
        let (defaults, unlimited): (Vec<_>, Vec<_>) = open
            .map(|it| &it.1.bus)
            .partition(|it| limits::are_real([it.v_min, it.v_max]) == [true; 2]);
        let devices = |doubt: Doubt, is_meant: fn(&Device) -> bool| {
            let meant = self
                .devices
                .iter()
                .filter(|it| has_power(it) && is_meant(it));
            doubt.of(DEVICES, meant.map(|it| &it.id))
        };
        let file = &circuit.file;
        let misread = self.misread.as_ref().map(ToString::to_string);
        let doubts = [
            Doubt::Misread.of(file, misread.iter()),
            Doubt::FixedTaps.of(file, wiring.presumed_taps[0].iter()),
            Doubt::PresumedRegulation.of(file, wiring.presumed_taps[1].iter()),
            Doubt::UnratedBranches.of(file, unrated.map(|it| &it.1.name)),
            Doubt::UnlimitedBuses.of(file, unlimited.iter().map(|it| &it.name)),
            Doubt::DefaultVoltageLimits.of(file, defaults.iter().map(|it| &it.name)),
            Doubt::NoBand.of_settings(self.settings.band.is_none()),
            Doubt::NoForecastError.of_settings(self.settings.forecast_error.is_none()),
            devices(Doubt::AlwaysPluggedIn, |it| {
                it.kind == Kind::Charger && it.limit_profile == Profile::Constant
            }),
            devices(Doubt::AlwaysAvailable, |it| {
                it.kind.is_weather() && it.profile == Profile::Constant
            }),
            devices(Doubt::LosslessBatteries, |it| {
                it.kind == Kind::Battery && it.efficiency == 1.0
            }),
            devices(Doubt::NoApparentLimit, |it| {
                it.q_max > it.q_min && it.s_max.is_infinite()
            }),
        ];
        Ok(doubts.into_iter().flatten().collect())
    }
}
