//! The energised network, per unit, and its limits.

use serde::{Deserialize, Serialize};

use crate::{Complex, Regulator, Switched};

/// The buses with a path to the interface, and the closed branches between them.
///
/// Bus 0 is the interface. Buses `0..core` are the interface, the loops, and the paths that join
/// them. The rest hang from those as trees, in breadth-first order, so each has exactly one
/// neighbour with a lower index: its parent, to which it may have parallel branches. Eliminating
/// buses from the last to the first is a minimum-degree order.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Network {
    pub base_mva: f64,
    pub buses: Vec<Bus>,
    /// In order of their higher end.
    pub branches: Vec<Branch>,
    /// 1 for a radial network.
    pub core: usize,
    /// In order of their branches.
    // Digests of networks without one stay as they were.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub regulators: Vec<Regulator>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub switched: Vec<Switched>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bus {
    /// As a message names it: "bus 17".
    pub name: String,
    /// Both limits lie within 0.5 and 1.5. The interface's never bind.
    pub v_min: f64,
    pub v_max: f64,
    /// Admittance to ground.
    pub shunt: Complex,
}

/// An ideal transformer `tap : 1` at the from end, then a pi section.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Branch {
    /// As a message names it: "branch 12", "trafo 3".
    pub name: String,
    pub from: usize,
    pub to: usize,
    pub impedance: Complex,
    pub tap: Complex,
    /// The pi section's admittances to ground, at its from side and its to side.
    pub shunts: [Complex; 2],
    /// The most current at the from bus and at the to bus. Infinite where there is no limit.
    pub limits: [f64; 2],
}

/// The currents into a branch are `ff * v_from + ft * v_to` and `tf * v_from + tt * v_to`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TwoPort {
    pub ff: Complex,
    pub ft: Complex,
    pub tf: Complex,
    pub tt: Complex,
}

impl TwoPort {
    /// The admittances of an ideal transformer `tap : 1` followed by a pi section.
    pub fn new(impedance: Complex, tap: Complex, shunts: [Complex; 2]) -> Self {
        let series = impedance.inv();
        Self {
            ff: (series + shunts[0]) / tap.norm_sqr(),
            ft: -series / tap.conj(),
            tf: -series / tap,
            tt: series + shunts[1],
        }
    }

    /// The currents that enter the from end and the to end.
    pub fn currents(&self, v_from: Complex, v_to: Complex) -> [Complex; 2] {
        [
            self.ff * v_from + self.ft * v_to,
            self.tf * v_from + self.tt * v_to,
        ]
    }
}

impl Branch {
    pub fn two_port(&self) -> TwoPort {
        TwoPort::new(self.impedance, self.tap, self.shunts)
    }

    pub fn is_rated(&self) -> bool {
        self.limits != [f64::INFINITY; 2]
    }

    /// The larger of its two ends' currents, as a share of the limit.
    pub fn loading(&self, voltages: &[Complex]) -> f64 {
        let [from, to] = self
            .two_port()
            .currents(voltages[self.from], voltages[self.to]);
        (from.norm_sqr().sqrt() / self.limits[0]).max(to.norm_sqr().sqrt() / self.limits[1])
    }
}

/// One limit of a network, by the index of its bus or branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    LowVoltage(usize),
    HighVoltage(usize),
    Current(usize),
}

/// How far a state goes past a limit: per unit for a voltage, and as a share of the limit for a
/// current. It is negative when the limit holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Excess {
    pub limit: Limit,
    pub amount: f64,
}

impl Network {
    /// The number of independent loops. Parallel branches count.
    pub fn loops(&self) -> usize {
        self.branches.len() + 1 - self.buses.len()
    }

    /// A limit in words: "the upper voltage limit of bus 17 (1.05 pu)".
    pub fn describe(&self, limit: Limit) -> String {
        match limit {
            Limit::LowVoltage(bus) | Limit::HighVoltage(bus)
                if self.buses[bus].is_in_regulator() =>
            {
                format!("the range of {}", self.buses[bus].name)
            }
            Limit::LowVoltage(bus) => {
                let bus = &self.buses[bus];
                format!("the lower voltage limit of {} ({} pu)", bus.name, bus.v_min)
            }
            Limit::HighVoltage(bus) => {
                let bus = &self.buses[bus];
                format!("the upper voltage limit of {} ({} pu)", bus.name, bus.v_max)
            }
            Limit::Current(branch) => {
                format!("the current limit of {}", self.branches[branch].name)
            }
        }
    }

    /// Every limit's excess at the given voltages.
    pub fn excesses(&self, voltages: &[Complex]) -> impl Iterator<Item = Excess> {
        let of = move |limit| Excess {
            limit,
            amount: self.excess(limit, voltages),
        };
        let of_buses = (0..self.buses.len().min(voltages.len()))
            .flat_map(move |bus| [of(Limit::LowVoltage(bus)), of(Limit::HighVoltage(bus))]);
        of_buses.chain((0..self.branches.len()).map(move |it| of(Limit::Current(it))))
    }

    /// The amount of one of them.
    #[inline(always)]
    pub fn excess(&self, limit: Limit, voltages: &[Complex]) -> f64 {
        let size = |bus: usize| voltages[bus].norm_sqr().sqrt();
        match limit {
            Limit::LowVoltage(bus) => self.buses[bus].v_min - size(bus),
            Limit::HighVoltage(bus) => size(bus) - self.buses[bus].v_max,
            Limit::Current(branch) => self.branches[branch].loading(voltages) - 1.0,
        }
    }

    /// The limit with the largest excess. A voltage that isn't a number counts as infinite excess.
    pub fn worst_limit(&self, voltages: &[Complex]) -> Excess {
        let mut worst = Excess {
            limit: Limit::LowVoltage(0),
            amount: f64::NEG_INFINITY,
        };
        for Excess { limit, amount } in self.excesses(voltages) {
            let amount = if amount.is_nan() {
                f64::INFINITY
            } else {
                amount
            };
            if amount > worst.amount {
                worst = Excess { limit, amount };
            }
        }
        worst
    }
}
