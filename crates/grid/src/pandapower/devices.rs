//! Whatever stands at one bus: shunts, loads, generators and storage.

use super::Reader;
use super::json::Row;
use crate::{Complex, Device, Kind, Result};

/// The sign that turns a table's power into power given.
const DRAWS: f64 = -1.0;
const GIVES: f64 = 1.0;

fn power(row: Row, active: &str, reactive: &str) -> Result<Complex> {
    Ok(Complex::new(row.number(active)?, row.number(reactive)?))
}

/// The element as a fixed device on its plan.
fn planned(row: Row, node: usize, sign: f64) -> Result<Device> {
    let power = power(row, "p_mw", "q_mvar")? * row.number("scaling")? * sign;
    Ok(Device::fixed(row.id(), node, power))
}

/// The least and greatest power given, from the columns `min_NAME` and `max_NAME`.
fn bounds(row: Row, name: &str, sign: f64, nulls: [f64; 2]) -> Result<[f64; 2]> {
    let (min, max) = (
        row.optional(&format!("min_{name}"))?,
        row.optional(&format!("max_{name}"))?,
    );
    let [least, most] = if sign == GIVES {
        [min, max]
    } else {
        [max, min].map(|it| it.map(|bound| -bound))
    };
    match (least, most) {
        (Some(least), Some(most)) if least > most => {
            row.refuse(format!("min_{name} is above max_{name}"))
        }
        (Some(least), _) => Ok([least, most.unwrap_or(nulls[1].max(least))]),
        (None, Some(most)) => Ok([nulls[0].min(most), most]),
        (None, None) => Ok(nulls),
    }
}

impl Reader {
    /// Reads an element at one bus. On a bus that is out of service, it is no cause for refusal.
    pub(super) fn at_bus(
        &mut self,
        row: Row,
        read: fn(&mut Self, Row, usize) -> Result<()>,
    ) -> Result<()> {
        if !row.flag("in_service")? {
            return Ok(());
        }
        let node = self.node(row, "bus")?;
        read(self, row, node).or_else(|error| match self.circuit.nodes[node].in_service {
            true => Err(error),
            false => Ok(()),
        })
    }

    /// Adds the admittance that draws `power` at 1 pu.
    fn add_shunt(&mut self, node: usize, power: Complex) {
        self.circuit.nodes[node].bus.shunt += power.conj() / self.circuit.base_mva;
    }

    pub(super) fn shunt(&mut self, row: Row, node: usize) -> Result<()> {
        row.forbid("step_dependency_table")?;
        let ratio = self.kilovolts[node] / row.positive_or("vn_kv", self.kilovolts[node])?;
        self.add_shunt(
            node,
            power(row, "p_mw", "q_mvar")? * row.number("step")? * ratio * ratio,
        );
        Ok(())
    }

    pub(super) fn ward(&mut self, row: Row, node: usize) -> Result<()> {
        self.add_shunt(node, power(row, "pz_mw", "qz_mvar")?);
        self.circuit.devices.push(Device::fixed(
            row.id(),
            node,
            -power(row, "ps_mw", "qs_mvar")?,
        ));
        Ok(())
    }

    pub(super) fn load(&mut self, row: Row, node: usize) -> Result<()> {
        let device = planned(row, node, DRAWS)?;
        for column in row
            .table
            .columns()
            .filter(|column| column.starts_with("const_"))
        {
            if row.optional(column)?.is_some_and(|percent| percent != 0.0) {
                return row.bad_cell(column, "0: a load that follows the voltage isn't modelled");
            }
        }
        self.circuit.devices.push(device);
        Ok(())
    }

    pub(super) fn motor(&mut self, row: Row, node: usize) -> Result<()> {
        let mechanical =
            row.number("pn_mech_mw")? * row.number("loading_percent")? * row.number("scaling")?;
        let (active, cosine) = (
            mechanical / row.positive("efficiency_percent")?,
            row.positive("cos_phi")?,
        );
        if cosine > 1.0 {
            return row.bad_cell("cos_phi", "at most 1");
        }
        let drawn = Complex::new(active, active.abs() * cosine.acos().tan());
        self.circuit
            .devices
            .push(Device::fixed(row.id(), node, -drawn));
        Ok(())
    }

    pub(super) fn generator(&mut self, row: Row, node: usize) -> Result<()> {
        let mut device = planned(row, node, GIVES)?;
        if row.is_set("controllable")? {
            row.forbid("reactive_capability_curve")?;
            let kind = row.text("type").to_lowercase();
            device.kind = if kind.contains("wind") || kind == "wp" {
                Kind::Wind
            } else {
                Kind::Solar
            };
            let plan = device.power.re;
            self.set_limits(row, GIVES, &mut device, [plan.min(0.0), plan])?;
        }
        self.circuit.devices.push(device);
        Ok(())
    }

    pub(super) fn storage(&mut self, row: Row, node: usize) -> Result<()> {
        let mut device = planned(row, node, DRAWS)?;
        if row.is_set("controllable")? {
            device.kind = Kind::Battery;
            let nulls = row
                .optional("sn_mva")?
                .map_or([device.power.re; 2], |rating| [-rating, rating]);
            self.set_limits(row, DRAWS, &mut device, nulls)?;
            (device.energy_min, device.energy_max) = (
                row.optional("min_e_mwh")?.unwrap_or(0.0),
                row.number("max_e_mwh")?,
            );
            if device.energy_min > device.energy_max || device.energy_max < 0.0 {
                return row.bad_cell("max_e_mwh", "at least 0 and min_e_mwh");
            }
            let percent = row.number("soc_percent")?;
            if !(0.0..=100.0).contains(&percent) {
                return row.bad_cell("soc_percent", "within 0 and 100");
            }
            device.energy = percent / 100.0 * device.energy_max;
        }
        self.circuit.devices.push(device);
        Ok(())
    }

    /// `nulls` stand in for bounds on active power that aren't given.
    fn set_limits(
        &mut self,
        row: Row,
        sign: f64,
        device: &mut Device,
        nulls: [f64; 2],
    ) -> Result<()> {
        let plan = device.power;
        device.s_max = row.optional("sn_mva")?.unwrap_or(f64::INFINITY);
        if device.s_max < 0.0 {
            return row.bad_cell("sn_mva", "0 or more");
        }
        [device.p_min, device.p_max] = bounds(row, "p_mw", sign, nulls)?;
        [device.q_min, device.q_max] = bounds(row, "q_mvar", sign, [plan.im; 2])?;
        let within = Complex::new(
            plan.re.clamp(device.p_min, device.p_max),
            plan.im.clamp(device.q_min, device.q_max),
        );
        if within != plan || plan.norm() > device.s_max {
            self.warn(row.problem("its plan is outside its own limits, and is clipped to them"));
        }
        device.power.im = within.im;
        Ok(())
    }
}
