//! An area's network and lists, as [`crate::Fitting`] takes them.

use std::collections::BTreeSet;

use super::elements::{branches, buses, is_numbered, numbered};
use super::{Area, Settings, devices, read_circuit, settings};
use crate::circuit::Circuit;
use crate::error::{Problems, quoted};
use crate::{Device, Layout, Meaning, Mention, Reference, Target};

/// The places of the kinds of elements.
const BRANCHES: usize = 0;
const LOCKABLE: usize = 1;
const DEVICES: usize = 2;

impl Layout {
    /// That of a network which need not fit the area's other files. `None` if it can't be read.
    pub fn of_area(settings: &[u8], network: &[u8], listed: Option<&[u8]>) -> Option<Self> {
        let (file, meaning) = (settings::network_file(settings).ok()?, Meaning::default());
        let (settings, mut circuit) = (
            Settings::parse(settings).ok()?,
            read_circuit(&file, network, meaning).ok()?,
        );
        _ = circuit.apply_controllers(&settings.locked);
        circuit.narrow_voltages(settings.voltage_margin);
        let mut all = std::mem::take(&mut circuit.devices);
        let own = all.len();
        if let Some(bytes) = listed {
            let (problems, warnings) = (&mut Problems::default(), &mut Vec::new());
            devices::read(
                bytes,
                (meaning, Some(&circuit)),
                &mut all,
                problems,
                warnings,
            );
        }
        Some(Self::of_circuit(&circuit, &all, own))
    }

    fn of_circuit(circuit: &Circuit, devices: &[Device], own: usize) -> Self {
        let parts = vec![
            branches(circuit).clone(),
            circuit.lockable.clone(),
            numbered(circuit, devices, |_| true),
        ];
        let buses = buses(circuit, &devices[..own]);
        Self { buses, parts }
    }
}

impl Area {
    pub fn layout(&self) -> Layout {
        Layout::of_circuit(&self.circuit, &self.devices, self.own_devices)
    }

    /// The buses of `devices.csv`.
    pub fn listed_devices(&self) -> Vec<Mention> {
        let mention = |it: &Device| {
            let bus = Target::Bus(self.circuit.nodes[it.node].number?);
            Some(Mention::new(bus, format!("device {}", quoted(&it.id)), ""))
        };
        let listed = self.devices.iter().skip(self.own_devices);
        listed.filter_map(mention).collect()
    }

    /// The settings' `regulators` and `locked`.
    pub fn listed_controls(&self) -> Vec<Mention> {
        let regulators = self.settings.regulators.iter().map(|it| {
            let mut rest = it.clone();
            let branch = std::mem::replace(&mut rest.branch, Reference::Row(0));
            Mention::new(Target::Element(BRANCHES, branch), "", format!("{rest:?}"))
        });
        let locks = self.settings.locked.iter();
        let locks = locks.map(|it| Target::Element(LOCKABLE, Reference::Name(it.clone())));
        (regulators.chain(locks.map(|it| Mention::new(it, "", "")))).collect()
    }
}

impl Mention {
    /// A row of an area's `switching.csv`.
    pub fn of_switching(branch: Reference, is_closed: bool) -> Self {
        Self::new(Target::Element(BRANCHES, branch), "", is_closed.to_string())
    }

    /// The rows of an area's `outages.csv`, but for the operator's own ids, which can't move.
    pub fn of_outages(ids: &BTreeSet<String>) -> Vec<Self> {
        let mention = |id: &String| {
            // A MATPOWER case's loads are called by their buses.
            let target = match id.strip_prefix("bus:").and_then(|it| it.parse().ok()) {
                Some(bus) => Target::Bus(bus),
                None if is_numbered(id) => Target::Element(DEVICES, Reference::Name(id.clone())),
                None => return None,
            };
            Some(Self::new(target, "a load that is out", ""))
        };
        ids.iter().filter_map(mention).collect()
    }
}
