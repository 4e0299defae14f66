//! What was accepted, but makes the set more generous than its operator may mean.

use super::Survey;
use crate::area::{DEVICES, PROFILES, SETTINGS};
use crate::{Area, Day, Device, Kind, Problem, Profile, limits};

impl Survey {
    pub(super) fn warn_of_network(&mut self, area: &Area, day: &Day) {
        let (file, network) = (&area.circuit.file, &day.network);
        let branches = network.branches.iter().enumerate();
        let unrated = branches.filter(|(at, it)| !it.is_rated() && !day.split_busbars.contains(at));
        self.warn_of(
            file,
            "unrated branches, which may carry any current",
            unrated.map(|(_, branch)| &branch.name),
        );
        let [lowest, highest] = limits::VOLTAGE;
        let unlimited = area
            .circuit
            .nodes
            .iter()
            .enumerate()
            .filter(|&(index, node)| {
                index != area.circuit.interface
                    && node.number.is_some()
                    && (node.bus.v_min == lowest || node.bus.v_max == highest)
            });
        self.warn_of(
            file,
            "buses with no real voltage limit on one side",
            unlimited.map(|(_, node)| &node.bus.name),
        );
        let mut warn = |cause: &str| self.warnings.push(Problem::new(SETTINGS, "", cause));
        if area.settings.band.is_none() {
            warn(
                "with no interface_voltage_pu, the set holds at the network file's setpoint only, and the area can't enrol",
            );
        }
        if area.settings.forecast_error.is_none() {
            warn(
                "with no forecast_error for loads or for solar, the set holds only if that forecast comes true, and the area can't enrol",
            );
        }
    }

    pub(super) fn warn_of_devices(&mut self, area: &Area, on: &[bool]) {
        let ids = |wanted: &dyn Fn(&Device) -> bool| -> Vec<&String> {
            area.devices
                .iter()
                .filter(|device| wanted(device))
                .map(|device| &device.id)
                .collect()
        };
        let lists = [
            (
                "devices that are off with their bus",
                ids(&|it| !on[it.node]),
            ),
            (
                "chargers with no limit_profile, which count as always plugged in",
                ids(&|it| it.kind == Kind::Charger && it.limit_profile == Profile::Constant),
            ),
            (
                "plants with no profile, which count as always available",
                ids(&|it| {
                    matches!(it.kind, Kind::Solar | Kind::Wind) && it.profile == Profile::Constant
                }),
            ),
            (
                "batteries with no losses",
                ids(&|it| it.kind == Kind::Battery && it.efficiency == 1.0),
            ),
            (
                "devices that can give full active and reactive power at once",
                ids(&|it| it.q_max > it.q_min && it.s_max.is_infinite()),
            ),
        ];
        for (what, list) in lists {
            self.warn_of(DEVICES, what, list.into_iter());
        }
        let profiles = area.uses.profiles().collect();
        self.warn_of(
            PROFILES,
            "profiles that nothing uses",
            area.forecast.unused(profiles),
        );
    }
}
