//! Writes a case file.

use std::fmt::Write;

use super::{Case, Cost};

impl Case {
    /// The text of a case file that defines the function `name`. It has `gencost` if every
    /// generator has a cost. DC lines, capability curves, ramps and costs of Q are left out.
    pub fn to_text(&self, name: &str) -> String {
        let mut text = format!(
            "function mpc = {name}\nmpc.version = '2';\nmpc.baseMVA = {};\n",
            self.base_mva
        );
        let id = |bus: usize| self.buses[bus].id as f64;
        let buses = self.buses.iter().map(|bus| {
            let (load, shunt) = (bus.load, bus.shunt);
            let start = [
                bus.id as f64,
                f64::from(bus.kind as u8),
                load.re,
                load.im,
                shunt.re,
                shunt.im,
            ];
            [
                &start[..],
                &[
                    1.0,
                    bus.vm,
                    bus.va_degrees,
                    bus.base_kv,
                    1.0,
                    bus.v_max,
                    bus.v_min,
                ],
            ]
            .concat()
        });
        table(
            &mut text,
            "bus",
            "bus type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin",
            buses,
        );
        let generators = self.generators.iter().map(|it| {
            let start = [id(it.bus), it.power.re, it.power.im, it.q_max, it.q_min];
            [
                start,
                [
                    it.vg,
                    self.base_mva,
                    it.in_service.into(),
                    it.p_max,
                    it.p_min,
                ],
            ]
            .concat()
        });
        table(
            &mut text,
            "gen",
            "bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin",
            generators,
        );
        let branches = self.branches.iter().map(|it| {
            let start = [
                id(it.from),
                id(it.to),
                it.impedance.re,
                it.impedance.im,
                it.charging,
                it.rate_mva,
            ];
            [
                &start[..],
                &[
                    it.rate_b_mva.unwrap_or(0.0),
                    it.rate_c_mva.unwrap_or(0.0),
                    it.ratio,
                    it.shift_degrees,
                    it.in_service.into(),
                    it.angle_limits_degrees[0].unwrap_or(-360.0),
                    it.angle_limits_degrees[1].unwrap_or(360.0),
                ],
            ]
            .concat()
        });
        table(
            &mut text,
            "branch",
            "from to r x b rateA rateB rateC ratio angle status angmin angmax",
            branches,
        );
        let costs: Option<Vec<Vec<f64>>> = self
            .generators
            .iter()
            .map(|it| it.cost.as_ref().map(cost_row))
            .collect();
        if let Some(mut costs) = costs {
            let width = costs.iter().map(Vec::len).max().unwrap_or(0);
            costs.iter_mut().for_each(|row| row.resize(width, 0.0));
            table(
                &mut text,
                "gencost",
                "model startup shutdown n figures",
                costs.into_iter(),
            );
        }
        text
    }
}

fn cost_row(cost: &Cost) -> Vec<f64> {
    let (model, count, figures): (f64, usize, Vec<f64>) = match cost {
        Cost::Piecewise(points) => (
            1.0,
            points.len(),
            points.iter().flat_map(|&(x, y)| [x, y]).collect(),
        ),
        Cost::Polynomial(terms) => (2.0, terms.len(), terms.iter().rev().copied().collect()),
    };
    [vec![model, 0.0, 0.0, count as f64], figures].concat()
}

fn table(text: &mut String, name: &str, heading: &str, rows: impl Iterator<Item = Vec<f64>>) {
    *text += &format!("\n% {heading}\nmpc.{name} = [\n");
    for row in rows {
        for cell in row {
            write!(text, "\t{cell}").expect("a string accepts any text");
        }
        *text += ";\n";
    }
    *text += "];\n";
}
