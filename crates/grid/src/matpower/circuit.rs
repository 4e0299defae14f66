//! Reads a case as an area's network: one reference bus, and fixed power everywhere else.

use super::{BusKind, Case};
use crate::circuit::{Circuit, Equipment, Link, Node};
use crate::error::Problems;
use crate::{
    Branch, Complex, Device, Error, ExchangeLimits, Meaning, Problem, Profile, Result, limits,
};

/// Of the fields that aren't read, those that hold only costs, or loosen a limit.
const HARMLESS: [&str; 3] = ["gencost", "N", "softlims"];

impl Case {
    pub(crate) fn circuit(&self, file: &str, meaning: Meaning) -> Result<Circuit> {
        let references: Vec<usize> = (0..self.buses.len())
            .filter(|&at| self.buses[at].kind == BusKind::Reference)
            .collect();
        let [interface] = references[..] else {
            let cause = format!(
                "an area has one reference bus, its interface, but this has {}",
                references.len()
            );
            return Err(Error::new(file, "", cause));
        };
        let mut problems = Problems::default();
        let mut circuit = Circuit {
            file: file.to_owned(),
            meaning,
            base_mva: self.base_mva,
            interface,
            interface_kilovolts: self.buses[interface].base_kv,
            setpoint: problems
                .keep(self.setpoint(file, interface))
                .unwrap_or_default(),
            ..Circuit::default()
        };
        circuit.bus_names = (self.buses.iter().map(|it| it.id))
            .zip(self.bus_names.clone())
            .collect();
        self.add_buses(&mut circuit);
        self.add_generators(&mut circuit, &mut problems);
        for (branch, row) in self.branches.iter().zip(1..) {
            let mut link = self.link(branch, row);
            if let Some(mva) = branch.least_emergency_mva()
                && meaning.indirect_limits
                && !link.branch.is_rated()
            {
                link.branch.limits = [mva / self.base_mva; 2];
            }
            if meaning.stated_limits {
                keep_angle(branch, &mut link, &mut circuit);
            }
            circuit.links.push(link);
        }
        problems.keep(circuit.check_links());
        for (_, row) in self.dc_lines.iter().zip(1..).filter(|it| it.0.in_service) {
            let cause = "a DC line in service isn't modelled";
            problems.add(Error::new(file, format!("dcline row {row}"), cause));
        }
        let unread = self.unread.iter().filter(|it| !HARMLESS.contains(&it.0));
        let others = self.other_tables.iter();
        let tables = unread
            .copied()
            .chain(others.map(|it| (&**it, "equipment or limits")));
        for (name, holds) in tables.filter(|_| meaning.stated_limits) {
            let cause = format!(
                "it may hold {holds}, and isn't modelled. If it doesn't matter, end the file with mpc.{name} = [];"
            );
            problems.add(Error::new(file, format!("mpc.{name}"), cause));
        }
        problems.or(circuit)
    }

    fn add_buses(&self, circuit: &mut Circuit) {
        for (index, bus) in self.buses.iter().enumerate() {
            let limits = [bus.v_min, bus.v_max];
            let mut node = Node::new(format!("bus {}", bus.id), Some(bus.id), limits);
            node.in_service = bus.kind != BusKind::Isolated;
            node.bus.shunt = bus.shunt / self.base_mva;
            circuit.nodes.push(node);
            if bus.load != Complex::ZERO {
                let load = Device::fixed(format!("bus:{}", bus.id), index, -bus.load);
                circuit.devices.push(Device {
                    profile: Profile::Load,
                    ..load
                });
            }
        }
    }

    /// The first that runs on the reference bus stands for the transmission grid.
    fn add_generators(&self, circuit: &mut Circuit, problems: &mut Problems) {
        let mut has_grid = false;
        let rows = self.generators.iter().zip(1..);
        for (generator, row) in rows.filter(|(it, _)| it.in_service) {
            let place = format!("gen row {row}");
            match self.buses[generator.bus].kind {
                BusKind::Isolated => {}
                BusKind::VoltageControlled => {
                    let cause = "a generator that controls its voltage isn't modelled: make its bus type 1 to fix its output";
                    problems.add(Error::new(&circuit.file, place, cause));
                }
                BusKind::Reference if !circuit.meaning.stated_limits => {}
                BusKind::Reference if !std::mem::replace(&mut has_grid, true) => {
                    let ranges = [
                        [generator.p_min, generator.p_max],
                        [generator.q_min, generator.q_max],
                    ];
                    // A case that was made only for a power flow leaves them all at zero.
                    if ranges != [[0.0; 2]; 2] {
                        circuit.exchange =
                            ExchangeLimits::new(ranges, &format!("{}, {place}", circuit.file));
                    }
                    if generator.capability.is_some() {
                        let cause = "a capability curve on the reference generator isn't modelled";
                        problems.add(Error::new(&circuit.file, place, cause));
                    }
                }
                BusKind::Reference | BusKind::Load => {
                    let device =
                        Device::fixed(format!("gen:{row}"), generator.bus, generator.power);
                    circuit.devices.push(device);
                }
            }
        }
    }

    fn link(&self, branch: &super::Branch, row: usize) -> Link {
        let mut link = Link::new(
            Branch {
                name: format!("branch {row}"),
                from: branch.from,
                to: branch.to,
                impedance: branch.impedance,
                tap: branch.tap(),
                shunts: branch.shunts(),
                limits: [branch.limit_mva() / self.base_mva; 2],
            },
            [branch.in_service; 2],
        );
        if branch.ratio != 0.0 || self.buses[branch.from].base_kv != self.buses[branch.to].base_kv {
            link.equipment = Equipment::Transformer;
        }
        link
    }

    fn setpoint(&self, file: &str, interface: usize) -> Result<f64> {
        let at_interface = self
            .generators
            .iter()
            .filter(|it| it.in_service && it.bus == interface);
        let mut setpoints: Vec<f64> = at_interface.map(|generator| generator.vg).collect();
        setpoints.dedup();
        let cause = match setpoints[..] {
            [setpoint] if (limits::VOLTAGE[0]..=limits::VOLTAGE[1]).contains(&setpoint) => {
                return Ok(setpoint);
            }
            [] => "the reference bus needs a generator in service, to give its voltage",
            _ => "the generators of the reference bus must agree on a Vg within 0.5 and 1.5",
        };
        Err(Error::new(
            file,
            format!("bus {}", self.buses[interface].id),
            cause,
        ))
    }
}

/// Keeps a branch's angle limits by limiting its current, since the sine of the angle across an
/// impedance is at most its voltage drop over the voltage at its end.
fn keep_angle(branch: &super::Branch, link: &mut Link, circuit: &mut Circuit) {
    let [least, most] = branch.angle_limits_degrees;
    let shift = branch.tap().arg().to_degrees();
    let rooms = [least.map(|it| shift - it), most.map(|it| it - shift)];
    let Some(room) = rooms
        .into_iter()
        .flatten()
        .reduce(f64::min)
        .filter(|it| *it < 90.0)
    else {
        return;
    };
    let [lowest, highest] = match &circuit.nodes[branch.to].bus {
        _ if branch.to == circuit.interface => limits::VOLTAGE,
        bus => [bus.v_min, bus.v_max],
    };
    let series = lowest * room.max(0.0).to_radians().sin() / branch.impedance.norm();
    let limit = series - highest * branch.shunts()[1].norm();
    let problem = |cause| Problem::new(&circuit.file, &link.branch.name, cause);
    if limit.is_nan() || limit <= 0.0 {
        let cause =
            "its angle limits leave no room on one side of its phase shift, which isn't modelled";
        link.fault = Some(problem(cause).into());
    } else if limit < link.branch.limits[1] {
        let cause = "no rating keeps its angle limits, so the current that is sure to keep them is its limit";
        circuit.warnings.push(problem(cause));
        link.own_limit = Some(std::mem::replace(&mut link.branch.limits[1], limit));
    }
}
