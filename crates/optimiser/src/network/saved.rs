//! A period's iterate apart from its model, so that another period or another solve can start there.

use grid::Complex;

use super::flow::Flows;
use super::output::{Levels, Outputs};
use super::{GridIterate, Model, Penalties};
use crate::lanes::F64s;
use crate::limit::Soft;
use crate::transmission::Conditions;

pub struct Saved {
    /// Angles and voltages.
    phasors: Vec<[F64s; 2]>,
    balances: Vec<Soft>,
    limits: Vec<Soft>,
    outputs: Vec<Levels>,
    penalties: Penalties,
    money: f64,
}

impl GridIterate<'_> {
    pub fn save(&self) -> Saved {
        Saved {
            phasors: self.nodes.iter().map(|it| [it.angle, it.voltage]).collect(),
            balances: self.balances().copied().collect(),
            limits: self.limits().copied().collect(),
            outputs: self.outputs.iter().map(Outputs::levels).collect(),
            penalties: self.model.penalties,
            money: self.model.money,
        }
    }
}

impl Model<'_> {
    /// The grid and its equipment must be the same, and the penalties no lower. Prices that
    /// `follow_penalties` rise with them, as a violation's do. Others keep their worth.
    pub fn restore(
        &self,
        saved: &Saved,
        outlook: &Conditions,
        exchanges: Vec<Complex>,
        follow_penalties: bool,
    ) -> GridIterate<'_> {
        let rise = self.penalties.over(saved.penalties);
        let scale = if follow_penalties {
            rise
        } else {
            saved.money / self.money
        };
        let mut it = GridIterate::new(self, outlook, exchanges, 1.0);
        let balances = saved.balances.as_chunks().0;
        for ((nodes, phasors), balances) in it.nodes.iter_mut().zip(&saved.phasors).zip(balances) {
            [nodes.angle, nodes.voltage] = *phasors;
            nodes.balance = balances.map(|it| it.repriced(scale, rise, 0.5));
        }
        let voltages = it.nodes.iter_mut().flat_map(|nodes| &mut nodes.limits);
        let limits = voltages.chain(it.flows.iter_mut().flat_map(Flows::all_limits_mut));
        for (limit, saved) in limits.zip(&saved.limits) {
            *limit = saved.repriced(scale, rise, 0.0);
        }
        for (outputs, levels) in it.outputs.iter_mut().zip(&saved.outputs) {
            outputs.set_levels(levels, scale);
        }
        it.measure();
        it.start_guards(it.barrier(), None);
        it
    }
}
