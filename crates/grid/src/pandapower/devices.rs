//! Whatever stands at one bus: shunts, loads, generators and storage.

use super::Reader;
use super::elements::{Terms, sign};
use super::json::Row;
use crate::circuit::Bank;
use crate::{Complex, Device, Kind, Result, Rule};

fn power(row: Row, active: &str, reactive: &str) -> Result<Complex> {
    Ok(Complex::new(row.number(active)?, row.number(reactive)?))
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
        let (each, step) = (power(row, "p_mw", "q_mvar")?, row.number("step")?);
        self.add_shunt(node, each * step * ratio * ratio);
        let each = each.conj() * ratio * ratio / self.circuit.base_mva;
        let last = row
            .optional("max_step")
            .ok()
            .flatten()
            .filter(|&it| (0.0..=it).contains(&step));
        let bank = |last: f64| Bank {
            node,
            to_middle: each * (0.5 * last - step),
            half: each * (0.5 * last),
        };
        self.banks
            .insert(row.index()?, last.map(|it| (it, bank(it))));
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
        let mut shares = [[0.0; 2]; 2];
        let columns = row.table.columns();
        for column in columns.filter(|it| it.starts_with("const_") && !self.has_steady_loads) {
            let Some(percent) = row.optional(column)?.filter(|&it| it != 0.0) else {
                continue;
            };
            // Before version 3.1, P and Q had one share.
            let (kind, parts) = match column {
                _ if !self.circuit.meaning.controls => return row.bad_cell(column, "0"),
                "const_i_percent" => (0, 0..2),
                "const_i_p_percent" => (0, 0..1),
                "const_i_q_percent" => (0, 1..2),
                "const_z_percent" => (1, 0..2),
                "const_z_p_percent" => (1, 0..1),
                "const_z_q_percent" => (1, 1..2),
                _ => return row.bad_cell(column, "0: that share isn't modelled"),
            };
            let (own, share) = (&mut shares[kind][parts], percent / 100.0);
            if share.abs() > Rule::MOST_SHARE || own.iter().any(|&it| it != 0.0 && it != share) {
                return row.bad_cell(column, "a percentage that no other column contradicts");
            }
            own.fill(share);
        }
        self.element(row, node)?;
        let device = self.circuit.devices.last_mut().expect("it was just added");
        device.rule = Rule::of_shares(shares[0], shares[1]);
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

    /// A load, a generator or a store, on its saved plan.
    pub(super) fn element(&mut self, row: Row, node: usize) -> Result<()> {
        let plan = power(row, "p_mw", "q_mvar")? * row.number("scaling")? * sign(row);
        let terms = Terms {
            meaning: self.circuit.meaning,
            power_factor: None,
        };
        let (mut device, warning) =
            terms.device(row, node, [[plan.re; 2], [plan.im; 2]], plan.re)?;
        device.power = plan;
        if device.kind != Kind::Load {
            device.power.im = plan.im.clamp(device.q_min, device.q_max);
        }
        self.circuit.warnings.extend(warning);
        self.circuit.devices.push(device);
        Ok(())
    }
}
