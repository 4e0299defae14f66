//! Reads a case as an area's network: one reference bus, and fixed power everywhere else.

use super::{BusKind, Case};
use crate::circuit::{Circuit, Link, Node};
use crate::error::Problems;
use crate::{Branch, Complex, Device, Error, Profile, Result, limits};

impl Case {
    pub(crate) fn circuit(&self, file: &str) -> Result<Circuit> {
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
            base_mva: self.base_mva,
            interface,
            setpoint: problems
                .keep(self.setpoint(file, interface))
                .unwrap_or_default(),
            ..Circuit::default()
        };
        for (index, bus) in self.buses.iter().enumerate() {
            let mut node = Node::new(
                format!("bus {}", bus.id),
                Some(bus.id),
                [bus.v_min, bus.v_max],
            );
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
        for (generator, row) in self
            .generators
            .iter()
            .zip(1..)
            .filter(|(it, _)| it.in_service)
        {
            match self.buses[generator.bus].kind {
                BusKind::Load => circuit.devices.push(Device::fixed(
                    format!("gen:{row}"),
                    generator.bus,
                    generator.power,
                )),
                BusKind::VoltageControlled => {
                    let cause = "a generator that controls its voltage isn't modelled: make its bus type 1 to fix its output";
                    problems.add(Error::new(file, format!("gen row {row}"), cause));
                }
                BusKind::Reference | BusKind::Isolated => {}
            }
        }
        for (branch, row) in self.branches.iter().zip(1..) {
            if branch.from == branch.to {
                problems.add(Error::new(
                    file,
                    format!("branch row {row}"),
                    "both its ends are the same bus",
                ));
            }
            let limit = if branch.rate_mva == 0.0 {
                f64::INFINITY
            } else {
                branch.rate_mva / self.base_mva
            };
            circuit.links.push(Link {
                closed: [branch.in_service; 2],
                branch: Branch {
                    name: format!("branch {row}"),
                    from: branch.from,
                    to: branch.to,
                    impedance: branch.impedance,
                    tap: branch.tap(),
                    shunts: branch.shunts(),
                    limits: [limit; 2],
                },
            });
        }
        for (_, row) in self.dc_lines.iter().zip(1..).filter(|it| it.0.in_service) {
            let cause = "a DC line in service isn't modelled";
            problems.add(Error::new(file, format!("dcline row {row}"), cause));
        }
        problems.or(circuit)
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
