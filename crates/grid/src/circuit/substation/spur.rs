//! Lines that leave the high side and lead to no device, such as a standby cable with joints, or the
//! high winding of a spare three-winding transformer.

use std::collections::HashSet;

use super::Scene;
use super::idle::Idle;
use crate::circuit::Equipment;
use crate::circuit::energise::open;
use crate::{Complex, Error, Result};

/// A closed link of a spur. It comes after the one that feeds it.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    link: usize,
    /// Its end that is nearer to the high side.
    near: usize,
    parent: Option<usize>,
}

impl Scene<'_> {
    /// All that lies beyond a `link` from its end `near`, if that is a tree in which no taps act.
    pub(super) fn spur(&self, zone: &[bool], link: usize, near: usize) -> Option<Vec<Stretch>> {
        let (links, parent) = (&self.circuit.links, None);
        let (mut spur, mut seen) = (vec![Stretch { link, near, parent }], HashSet::new());
        while let Some(&Stretch { link, near, .. }) = spur.get(seen.len()) {
            let (own, parent) = (&links[link], Some(seen.len()));
            let far = own.ends()[1 - near];
            let is_passive = match own.equipment {
                Equipment::Other => own.branch.tap == Complex::ONE,
                // With both others open, its taps have no busbar to follow.
                Equipment::Winding { .. } => near == 0 && self.closed_at(far).count() == 1,
                _ => false,
            };
            if !is_passive || zone[far] || self.occupied[far] || !seen.insert(far) {
                return None;
            }
            spur.extend(self.closed_at(far).filter(|&it| it != link).map(|link| {
                let near = usize::from(links[link].branch.to == far);
                Stretch { link, near, parent }
            }));
        }
        (self.circuit.meaning.tap_travel).then_some(spur)
    }

    /// What a spur draws. Its branches and buses must keep their limits across the `supply`.
    pub(super) fn idle_spur(&self, spur: &[Stretch], supply: [f64; 2]) -> Result<Idle> {
        let (nodes, links) = (&self.circuit.nodes, &self.circuit.links);
        let far = |it: &Stretch| links[it.link].ends()[1 - it.near];
        if let Some(index) = spur.iter().find_map(|it| self.bank_at(far(it))) {
            return Err(self.circuit.refuse_high_bank(index));
        }
        let hanging = |it: &Stretch| {
            let is_half_open = |at: &&usize| self.states[**at] != [true; 2];
            self.hanging[far(it)]
                .iter()
                .filter(is_half_open)
                .map(|&at| {
                    let branch = &links[at].branch;
                    (branch, open(branch, usize::from(self.states[at][1])))
                })
        };
        // The admittance that each stretch feeds, the one that it draws, and its ratio of voltages.
        let mut fed = Vec::from_iter(spur.iter().map(|it| {
            nodes[far(it)].bus.shunt + hanging(it).map(|it| it.1.total).sum::<Complex>()
        }));
        let (mut drawn, mut rises) = (fed.clone(), vec![1.0; spur.len()]);
        for (at, it) in spur.iter().enumerate().rev() {
            let branch = &links[it.link].branch;
            let beyond = fed[at] + branch.shunts[1 - it.near];
            let rise = (1.0 + branch.impedance * beyond).inv();
            // Any tap is at the near end.
            drawn[at] = (branch.shunts[it.near] + beyond * rise) / branch.tap.norm_sqr();
            rises[at] = (rise / branch.tap).norm();
            if let Some(parent) = it.parent {
                fed[parent] += drawn[at];
            }
        }
        for (at, it) in spur.iter().enumerate() {
            let before = it.parent.map_or(1.0, |parent| rises[parent]);
            rises[at] *= before;
            let (bus, [least, most]) = (&nodes[far(it)].bus, supply.map(|it| it * rises[at]));
            if !(bus.v_min <= least && most <= bus.v_max) {
                let cause = format!(
                    "the supply gives it a voltage of {least:.4} to {most:.4} pu, which passes its limits"
                );
                return Err(Error::new(&self.circuit.file, &bus.name, cause));
            }
            let mut currents = [fed[at].norm() * most; 2];
            currents[it.near] = drawn[at].norm() * before * supply[1];
            self.check_idle(&links[it.link].branch, currents)?;
            for (branch, drawn) in hanging(it) {
                self.check_idle(branch, drawn.ends.map(|it| it.norm() * most))?;
            }
        }
        Ok(Idle {
            nodes: vec![links[spur[0].link].ends()[spur[0].near]],
            admittance: drawn[0],
            current: drawn[0].norm() * supply[1],
        })
    }
}
