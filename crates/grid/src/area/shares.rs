//! What a profile may hold, which depends on what it scales.

use std::collections::HashSet;

use super::{DEVICES, PROFILES};
use crate::error::{Problems, quoted};
use crate::{Device, Error, Forecast, Kind, Meaning, Profile, Result};

/// A share this far past its range is a forecast's overshoot or an inverter's standby draw. One
/// further out must be in percent or in MW.
const MOST_SHARE: f64 = 1.5;
const LEAST_SHARE: f64 = -0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// A load has no rating.
    Load,
    /// A battery's plan, which its own limits clip.
    EitherWay,
    /// A plan that is never negative.
    OneWay,
    /// The share of a rating that is available.
    Available,
}

impl Role {
    /// Those of a device's `profile` and its `limit_profile`.
    pub fn of(kind: Kind) -> [Self; 2] {
        let plan = match kind {
            Kind::Load => Self::Load,
            Kind::Battery => Self::EitherWay,
            Kind::Charger | Kind::Chp => Self::OneWay,
            Kind::Solar | Kind::Wind => Self::Available,
        };
        [plan, Self::Available]
    }

    pub fn clip(self, value: f64) -> f64 {
        match self {
            Self::Load | Self::EitherWay => value,
            Self::OneWay => value.max(0.0),
            Self::Available => value.clamp(0.0, 1.0),
        }
    }

    fn accepted(self) -> Option<[f64; 2]> {
        match self {
            Self::Load => None,
            Self::EitherWay => Some([-MOST_SHARE, MOST_SHARE]),
            Self::OneWay | Self::Available => Some([LEAST_SHARE, MOST_SHARE]),
        }
    }
}

/// Each profile that is in use in each role, with the first device that uses it so.
#[derive(Debug)]
pub(super) struct Uses(Vec<(Profile, Role, Device)>);

impl Uses {
    pub fn new(devices: &[Device]) -> Self {
        let (mut seen, mut uses) = (HashSet::new(), Vec::new());
        for device in devices {
            let [plan, limit] = Role::of(device.kind);
            let reactive = device.q_profile.iter().map(|it| (it, Role::Load));
            let own = [(&device.profile, plan), (&device.limit_profile, limit)];
            for (profile, role) in own.into_iter().chain(reactive) {
                if *profile != Profile::Constant && seen.insert((profile, role)) {
                    uses.push((profile.clone(), role, device.clone()));
                }
            }
        }
        Self(uses)
    }

    pub fn profiles(&self) -> impl Iterator<Item = &Profile> {
        self.0.iter().map(|(profile, ..)| profile)
    }

    /// Each must exist, and hold numbers that suit its role.
    pub fn check(&self, forecast: &Forecast, meaning: Meaning) -> Result<()> {
        let mut problems = Problems::default();
        let of_loads = self
            .0
            .iter()
            .filter(|it| it.1 == Role::Load && meaning.loads_excuse_shares);
        let factors = of_loads.filter_map(|it| forecast.profile(&it.0).ok()?);
        let factors: HashSet<_> = factors.map(std::ptr::from_ref).collect();
        for (profile, role, device) in &self.0 {
            match (forecast.profile(profile), profile, role.accepted()) {
                (Err(error), ..) => problems.add(error),
                (Ok(None), Profile::Named(name), _) => {
                    let cause = format!("{PROFILES} has no profile {}", quoted(name));
                    let place = format!("device {}", quoted(&device.id));
                    problems.add(Error::new(DEVICES, place, cause));
                }
                (Ok(Some(column)), _, Some(range))
                    if meaning.stated_limits && !factors.contains(&std::ptr::from_ref(column)) =>
                {
                    problems.keep(forecast.check_share(column, range, device));
                }
                _ => {}
            }
        }
        problems.or(())
    }
}
