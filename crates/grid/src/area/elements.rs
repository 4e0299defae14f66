//! An area's branches and devices, as live inputs name them and as its next files must keep them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use super::{Area, DEVICES};
use crate::circuit::{Circuit, Link};
use crate::elements::{BusLimits, Buses, Element, Label, lost_limits};
use crate::error::quoted;
use crate::{
    Device, DeviceIds, Elements, ExchangeLimits, Identity, Kind, Profile, Reference, Renumbering,
};

/// What an area's live lists name.
#[derive(Default)]
pub struct Standing {
    pub switched: BTreeSet<Reference>,
    pub outages: BTreeSet<String>,
    /// See [`Area::note_moves`].
    pub former_buses: BTreeMap<String, u64>,
    /// What `switched` was before its last change, if that came after the network.
    pub former_switched: BTreeSet<Reference>,
}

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

    /// Refuses unless each reference that stood beside the `earlier` files, and still does, means what it meant
    /// there: the buses in `devices.csv`, `regulators`, `locked`, the flexible devices' ids, and what the live lists name
    /// `then` and `now`.
    pub fn check_references(
        &self,
        earlier: &Self,
        [then, now]: [&Standing; 2],
    ) -> Result<(), String> {
        if Arc::ptr_eq(&self.circuit, &earlier.circuit) {
            return Ok(());
        }
        let renumbering = Renumbering::between(&earlier.buses(), &self.buses());
        let within = |list: &'static str| move |cause| format!("in {list}, {cause}");

        let stood = HashSet::<_>::from_iter(earlier.listed_devices());
        for (id, bus) in self.listed_devices().filter(|it| stood.contains(it)) {
            renumbering
                .check_after(bus, then.former_buses.get(id).copied())
                .map_err(|cause| {
                    format!(
                        "device {} is at {cause}: deliver {DEVICES} with the new numbers",
                        quoted(id)
                    )
                })?;
        }

        let mut ids = earlier.device_ids();
        ids.follow(&renumbering);
        ids.check_kept(&self.device_ids())?;

        let check_branches = |[then, now]: [&BTreeSet<Reference>; 2]| {
            let (old, new) = (earlier.branches(), self.branches());
            then.intersection(now).try_for_each(|reference| {
                let Ok(meant) = old.row(reference).map(|it| old.identity(it)) else {
                    return Ok(());
                };
                renumbering.check_reference(reference, &meant, new)
            })
        };
        let regulators = [earlier, self].map(|it| {
            it.settings
                .regulators
                .iter()
                .map(|it| it.branch.clone())
                .collect()
        });
        check_branches(regulators.each_ref()).map_err(within("regulators"))?;
        let is_ahead = |reference: &Reference| {
            let left = then.former_switched.difference(&then.switched);
            let mut rows = left.filter_map(|it| earlier.branches().row(it).ok());
            !then.former_switched.contains(reference)
                && rows.any(|it| {
                    renumbering.is_ahead(
                        reference,
                        &earlier.branches().identity(it),
                        self.branches(),
                    )
                })
        };
        let mut stood = then.switched.clone();
        stood.retain(|it| renumbering.is_empty() || !is_ahead(it));
        check_branches([&stood, &now.switched]).map_err(within("switching.csv"))?;

        let references =
            |ids: &BTreeSet<String>| BTreeSet::from_iter(ids.iter().cloned().map(Reference::Name));
        let locks = [earlier, self].map(|it| references(&it.settings.locked));
        (self
            .circuit
            .lockable
            .check_set_kept((&earlier.circuit.lockable, &renumbering), locks))
        .map_err(within("locked"))?;

        // A MATPOWER case's loads are called by their buses.
        for id in then.outages.intersection(&now.outages) {
            if let Some(bus) = id.strip_prefix("bus:").and_then(|it| it.parse().ok()) {
                let moved = |cause| format!("in outages.csv, {id} is the load at {cause}");
                let is_listed = |it| now.outages.contains(&format!("bus:{it}"));
                if !renumbering.number(bus).is_some_and(is_listed) {
                    renumbering.check(bus).map_err(moved)?;
                }
            }
        }
        let outages = [then, now].map(|it| {
            references(
                &it.outages
                    .iter()
                    .filter(|it| is_numbered(it))
                    .cloned()
                    .collect(),
            )
        });
        if outages[1].is_empty() {
            return Ok(());
        }
        (self
            .numbered_devices()
            .check_set_kept((&earlier.numbered_devices(), &renumbering), outages))
        .map_err(within("outages.csv"))
    }

    /// Notes the bus that each device has left since the `earlier` files, which have the same network.
    /// A `devices.csv` with new numbers may come just before the network that has them.
    pub fn note_moves(&self, earlier: &Self, former_buses: &mut BTreeMap<String, u64>) {
        let stood = HashMap::<_, _>::from_iter(earlier.listed_devices());
        for (id, bus) in self.listed_devices() {
            let left = stood.get(id).filter(|it| **it != bus);
            former_buses.extend(left.map(|it| (id.to_owned(), *it)));
        }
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

    /// The id and the bus of each row of `devices.csv`.
    fn listed_devices(&self) -> impl Iterator<Item = (&str, u64)> {
        let listed = self.devices.iter().skip(self.own_devices);
        listed.filter_map(|it| Some((&*it.id, self.circuit.nodes[it.node].number?)))
    }

    fn buses(&self) -> Buses {
        let circuit = &*self.circuit;
        let mut loads = vec![0.0; circuit.nodes.len()];
        for device in self.devices.iter().take(self.own_devices) {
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
        Buses::new(buses, self.branches(), 100.0)
    }

    /// Those whose id is an index or a row of a network file. Any other id is the operator's own, and can't move.
    pub fn numbered_devices(&self) -> Elements {
        self.numbered(|_| true)
    }

    /// The flexible ones among those.
    pub fn device_ids(&self) -> DeviceIds {
        DeviceIds::new(self.numbered(|it| it.kind != Kind::Load))
    }

    /// Takes `ids` along to the numbers that their buses have here, if they are those of the `earlier` files.
    pub fn follow_devices(&self, earlier: &Self, ids: &mut DeviceIds) {
        if ids.has_same_devices(&earlier.device_ids()) {
            ids.follow(&Renumbering::between(&earlier.buses(), &self.buses()));
        }
    }

    fn numbered(&self, counts: impl Fn(&Device) -> bool) -> Elements {
        let element = |device: &Device| {
            let name = self.circuit.device_names.get(&device.id);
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
            Element::new(label, self.circuit.nodes[device.node].number, &figures)
        };
        let devices = self
            .devices
            .iter()
            .filter(|it| counts(it) && is_numbered(&it.id));
        Elements::new("device", devices.map(element))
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

/// A profile as a figure, since `import` leaves nothing else to tell like devices at one bus apart.
fn mark(profile: &Profile) -> f64 {
    /// A prime that an `f32` holds exactly.
    const MODULUS: u32 = 16_777_213;
    let Profile::Named(name) = profile else {
        return 0.0;
    };
    f64::from((name.bytes()).fold(0, |sum, it| (sum << 8 | u32::from(it)) % MODULUS))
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
