//! An area's branches and devices, as live inputs name them and as its next files must keep them.

use std::collections::HashMap;

use super::Area;
use crate::circuit::{Circuit, Link};
use crate::elements::{BusLimits, Element, Label, lost_limits};
use crate::{Device, Elements, ExchangeLimits, Reference};

impl Area {
    /// Their rows are those of [`crate::Conditions::branches`].
    pub fn branches(&self) -> &Elements {
        let circuit = &*self.circuit;
        let element = |link: &Link| {
            let buses = link.ends().map(|it| circuit.nodes[it].number);
            let ohms = link.branch.impedance / circuit.base_mva;
            // A transformer's impedance follows its taps.
            let figures = link.taps.map_or([ohms.re, ohms.im], |_| [0.0; 2]);
            let [from, to] = link.stated_limits();
            Element::new(link.label.clone(), buses.into_iter().flatten(), &figures)
                .rated(from.min(to) * circuit.base_mva)
        };
        (circuit.branches)
            .get_or_init(|| Elements::new("branch", circuit.links.iter().map(element)))
    }

    /// Refuses unless each id means the device that it meant in the `earlier` files. Those that a
    /// network file gives, such as `sgen:3` or `gen:2`, are an index or a row, and `import` keeps them.
    /// Any other is the operator's own name for the device, wherever it stands.
    pub fn check_devices_kept(
        &self,
        earlier: &Self,
        ids: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<(), String> {
        let ids = ids.into_iter().filter(|it| is_numbered(it.as_ref()));
        let references = Vec::from_iter(ids.map(|it| Reference::from(it.as_ref())));
        if references.is_empty() {
            return Ok(());
        }
        (self.numbered_devices()).check_kept(&earlier.numbered_devices(), &references)
    }

    /// Refuses if a device has the bus number that it had in the `earlier` files, though that bus's name has
    /// gone to another number.
    pub fn check_buses_kept(&self, earlier: &Self) -> Result<(), String> {
        let (then, now) = (&earlier.circuit.bus_names, &self.circuit.bus_names);
        let renamed = now
            .iter()
            .filter(|(number, name)| then.get(number) != Some(name));
        let moved_to = HashMap::<_, _>::from_iter(renamed.map(|(number, name)| (name, number)));
        let bus = |area: &Self, device: &Device| area.circuit.nodes[device.node].number;
        let before =
            HashMap::<_, _>::from_iter(earlier.devices.iter().map(|it| (&it.id, bus(earlier, it))));
        for device in self.devices.iter() {
            if let Some(number) = bus(self, device)
                && before.get(&device.id) == Some(&Some(number))
                && let Some(name) = then.get(&number).filter(|it| now.get(&number) != Some(it))
                && let Some(other) = moved_to.get(name)
            {
                return Err(format!(
                    "device {:?} is at bus {number}, which was {name:?}, and that is now bus {other}",
                    device.id
                ));
            }
        }
        Ok(())
    }

    /// Refuses unless each of `regulators` that the `earlier` files had too means the branch that it meant there.
    pub fn check_regulators_kept(&self, earlier: &Self) -> Result<(), String> {
        let had = |branch: &&Reference| {
            earlier
                .settings
                .regulators
                .iter()
                .any(|it| it.branch == **branch)
        };
        let listed = self.settings.regulators.iter().map(|it| &it.branch);
        self.branches()
            .check_kept(earlier.branches(), listed.filter(had))
    }

    /// Those whose id is an index or a row of a network file. Any other id is the operator's own, and can't move.
    pub fn numbered_devices(&self) -> Elements {
        let element = |device: &Device| {
            let name = self.circuit.device_names.get(&device.id);
            let label = Label {
                id: device.id.clone(),
                name: name.cloned().unwrap_or_default(),
            };
            let figures = [device.power.re, device.s_max, device.energy_max];
            Element::new(label, self.circuit.nodes[device.node].number, &figures)
        };
        let devices = self.devices.iter().filter(|it| is_numbered(&it.id));
        Elements::new("device", devices.map(element))
    }

    /// Names the ratings and other limits that an `earlier` network file had and this one lacks.
    pub fn lost_limits(&self, earlier: &Self) -> Option<String> {
        let [then, now] = [earlier, self].map(|it| (it.branches(), bus_limits(&it.circuit)));
        let mut lost = lost_limits(then, now);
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

fn is_numbered(id: &str) -> bool {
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
