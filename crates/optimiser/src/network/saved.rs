//! A period's iterate apart from its model, so that another period or another solve can start there.

use grid::Complex;

use super::flow::Flows;
use super::guard::Guards;
use super::output::Levels;
use super::{GridIterate, Model, Penalties};
use crate::conditions::Conditions;
use crate::lanes::F64s;
use crate::limit::{Soft, Stance};

pub struct Saved {
    /// Angles and voltages.
    phasors: Vec<[F64s; 2]>,
    balances: Vec<Stance>,
    limits: Vec<Stance>,
    outputs: Vec<(F64s, Levels)>,
    guards: Option<Guards>,
    exchanges: Vec<Complex>,
    /// The damping, the least of it, and the least barrier.
    restraints: [f64; 3],
    penalties: Penalties,
    money: f64,
}

impl GridIterate<'_> {
    pub fn save(&self) -> Saved {
        Saved {
            phasors: self.nodes.iter().map(|it| [it.angle, it.voltage]).collect(),
            balances: self.balances().map(Soft::stance).collect(),
            limits: self.own_limits().map(Soft::stance).collect(),
            guards: self.guards.as_ref().map(Guards::unmeasured),
            exchanges: self.exchanges.clone(),
            restraints: [self.damping, self.least_damping, self.least_barrier],
            outputs: self
                .outputs
                .iter()
                .map(|it| (it.value, it.levels()))
                .collect(),
            penalties: self.model.penalties,
            money: self.model.money,
        }
    }

    /// Goes back to where it was, but keeps its exchanges and any new guards.
    pub fn load(&mut self, saved: &Saved) {
        self.stand_as(saved, 1.0, 1.0);
        for (outputs, (value, levels)) in self.outputs.iter_mut().zip(&saved.outputs) {
            outputs.go_back(*value, levels);
        }
        [self.damping, self.least_damping, self.least_barrier] = saved.restraints;
        if let Some((own, last)) = self.guards.as_mut().zip(saved.guards.as_ref()) {
            own.reserve = last.reserve;
        }
        self.measure();
        self.start_guards(self.barrier(), saved.guards.as_ref());
    }

    /// The same, with the exchanges that it had then.
    pub fn go_back(&mut self, saved: &Saved) {
        self.exchanges.clone_from(&saved.exchanges);
        self.load(saved);
    }

    fn stand_as(&mut self, saved: &Saved, scale: f64, rise: f64) {
        let balances = saved.balances.as_chunks().0;
        for ((nodes, phasors), balances) in self.nodes.iter_mut().zip(&saved.phasors).zip(balances)
        {
            [nodes.angle, nodes.voltage] = *phasors;
            nodes.balance = balances.map(|it| Soft::at(&it).repriced(scale, rise, 0.5));
        }
        let voltages = self.nodes.iter_mut().flat_map(|nodes| &mut nodes.limits);
        let limits = voltages.chain(self.flows.iter_mut().flat_map(Flows::all_limits_mut));
        for (limit, saved) in limits.zip(&saved.limits) {
            *limit = Soft::at(saved).repriced(scale, rise, 0.0);
        }
    }
}

impl Model<'_> {
    /// Goes on from there under these conditions, which must have the same equipment.
    pub fn resume(&self, saved: &Saved, outlook: &Conditions) -> GridIterate<'_> {
        let (guards, exchanges) = (saved.guards.as_ref(), saved.exchanges.clone());
        let mut it = GridIterate::laid_out_as(guards, self, outlook, exchanges, 1.0);
        it.stand_as(saved, 1.0, 1.0);
        for (outputs, (_, levels)) in it.outputs.iter_mut().zip(&saved.outputs) {
            outputs.set_levels(levels, 1.0);
        }
        [it.damping, it.least_damping, it.least_barrier] = saved.restraints;
        it.measure();
        it.start_guards(it.barrier(), guards);
        it
    }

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
        it.stand_as(saved, scale, rise);
        for (outputs, (_, levels)) in it.outputs.iter_mut().zip(&saved.outputs) {
            outputs.set_levels(levels, scale);
        }
        it.measure();
        it.start_guards(it.barrier(), None);
        it
    }
}
