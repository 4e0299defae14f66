//! An area's branches and devices, as live inputs name them and as its next files must keep them.

use std::sync::Arc;

use super::Area;
use crate::circuit::{Circuit, Link};
use crate::elements::{BusLimits, Buses, Element, Label, lost_limits};
use crate::{Device, DeviceIds, Elements, ExchangeLimits, Identity, Kind, Profile, Renumbering};

impl Area {
    /// Their rows are those of [`crate::Conditions::branches`].
    pub fn branches(&self) -> &Elements {
        branches(&self.circuit)
    }

    /// Refuses if a flexible device has taken the id that another had in the `earlier` files.
    pub fn check_device_ids(&self, earlier: &Self) -> Result<(), String> {
        if Arc::ptr_eq(&self.circuit, &earlier.circuit) {
            return Ok(());
        }
        let mut ids = earlier.device_ids();
        ids.follow(&Renumbering::between(&earlier.buses(), &self.buses()));
        ids.check_kept(&self.device_ids())
    }

    /// If buses have other numbers than in the `earlier` files, what takes a branch or a device of those along.
    pub fn follower<'a>(&self, earlier: &'a Self) -> Option<impl Fn(&mut Identity) + use<'a>> {
        if Arc::ptr_eq(&self.circuit, &earlier.circuit) {
            return None;
        }
        let renumbering = Renumbering::between(&earlier.buses(), &self.buses());
        let devices = (!renumbering.is_empty()).then(|| earlier.numbered_devices())?;
        Some(move |meant: &mut Identity| {
            if earlier.branches().has(meant) || devices.has(meant) {
                renumbering.follow(meant);
            }
        })
    }

    fn buses(&self) -> Buses {
        buses(
            &self.circuit,
            &self.devices[..self.own_devices.min(self.devices.len())],
        )
    }

    /// Those whose id is an index or a row of a network file. Any other id is the operator's own, and can't move.
    pub fn numbered_devices(&self) -> Elements {
        numbered(&self.circuit, &self.devices, |_| true)
    }

    /// The flexible ones among those.
    pub fn device_ids(&self) -> DeviceIds {
        DeviceIds::new(numbered(&self.circuit, &self.devices, |it| {
            it.kind != Kind::Load
        }))
    }

    /// Takes `ids` along to the numbers that their buses have here, if they are those of the `earlier` files.
    pub fn follow_devices(&self, earlier: &Self, ids: &mut DeviceIds) {
        if ids.has_same_devices(&earlier.device_ids()) {
            ids.follow(&Renumbering::between(&earlier.buses(), &self.buses()));
        }
    }

    /// Names the ratings and other limits that an `earlier` network file had and this one lacks.
    pub fn lost_limits(&self, earlier: &Self) -> Option<String> {
        let [then, now] = [earlier, self].map(|it| (it.branches(), bus_limits(&it.circuit)));
        let renumbering = Renumbering::between(&earlier.buses(), &self.buses());
        let mut lost = lost_limits(then, now, &renumbering);
        for (axis, key) in ExchangeLimits::KEYS.into_iter().enumerate() {
            let [then, now] = [earlier, self].map(|it| it.circuit.exchange.ranges[axis]);
            let has_lost = |end: usize| then[end].is_finite() && now[end].is_infinite();
            if self.settings.exchange[axis].is_none() && (0..2).any(has_lost) {
                lost.push(format!("the interface has lost a limit on {key}"));
            }
        }
        let is_fixed = self.regulation().is_none() && self.settings.regulated_substation.is_none();
        if is_fixed && earlier.regulation().is_some() {
            lost.push("the substation has lost its tap changer".into());
        }
        (!lost.is_empty()).then(|| lost.join("; "))
    }
}

pub(super) fn branches(circuit: &Circuit) -> &Elements {
    let element = |link: &Link| {
        let buses = link.ends().map(|it| circuit.nodes[it].number);
        let ohms = link.branch.impedance / circuit.base_mva;
        // A transformer's impedance follows its taps.
        let figures = link.taps.map_or([ohms.re, ohms.im], |_| [0.0; 2]);
        let [from, to] = link.stated_limits();
        Element::new(link.label.clone(), buses.into_iter().flatten(), &figures)
            .rated(from.min(to) * circuit.base_mva)
    };
    (circuit.branches).get_or_init(|| Elements::new("branch", circuit.links.iter().map(element)))
}

/// Takes the network file's own devices.
pub(super) fn buses(circuit: &Circuit, devices: &[Device]) -> Buses {
    let mut loads = vec![0.0; circuit.nodes.len()];
    for device in devices {
        loads[device.node] -= device.power.re;
    }
    let buses = circuit.nodes.iter().enumerate().filter_map(|(at, it)| {
        let figures = vec![
            it.bus.v_min,
            it.bus.v_max,
            f64::from(at == circuit.interface),
        ];
        Some((
            it.number?,
            circuit.bus_names.get(&it.number?),
            figures,
            [loads[at], 0.0],
        ))
    });
    Buses::new(buses, branches(circuit), 100.0)
}

pub(super) fn numbered(
    circuit: &Circuit,
    devices: &[Device],
    counts: impl Fn(&Device) -> bool,
) -> Elements {
    let element = |device: &Device| {
        let name = circuit.device_names.get(&device.id);
        let label = Label {
            id: device.id.clone(),
            name: name.cloned().unwrap_or_default(),
        };
        // A store's saved power is only its plan of the moment.
        let power = if device.kind.is_store() {
            device.p_max
        } else {
            device.power.re
        };
        let figures = [
            power,
            device.s_max,
            device.energy_max,
            mark(&device.profile),
        ];
        Element::new(label, circuit.nodes[device.node].number, &figures)
    };
    let devices = devices
        .iter()
        .filter(|it| counts(it) && is_numbered(&it.id));
    Elements::new("device", devices.map(element))
}

/// A profile as a figure, since `import` leaves nothing else to tell like devices at one bus apart.
fn mark(profile: &Profile) -> f64 {
    /// A prime that an `f32` holds exactly.
    const MODULUS: u32 = 16_777_213;
    let Profile::Named(name) = profile else {
        return 0.0;
    };
    f64::from((name.bytes()).fold(0, |sum, it| (sum << 8 | u32::from(it)) % MODULUS))
}

pub(super) fn is_numbered(id: &str) -> bool {
    const TABLES: [&str; 6] = ["gen", "load", "motor", "sgen", "storage", "ward"];
    id.split_once(':')
        .is_some_and(|(table, index)| TABLES.contains(&table) && index.parse::<u64>().is_ok())
}

fn bus_limits(circuit: &Circuit) -> BusLimits {
    let nodes = circuit.nodes.iter().enumerate();
    nodes
        .filter(|(at, node)| *at != circuit.interface && node.in_service)
        .filter_map(|(_, node)| Some((node.number?, node.has_limits)))
        .collect()
}
