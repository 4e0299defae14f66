//! The buses inside a mesh's lines. Their power is shared between each line's ends while the mesh
//! is solved, and then a walk back along the line finds their voltages and loadings.

use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};

use super::{Link, Mesh};
use crate::algebra::scale_add;
use crate::devices::Reader;
use crate::limits::{Limits, Screen};
use crate::model::Model;
use crate::tree::COLLAPSE;
use crate::walk::{Heaviest, Worst, Worsts};

pub struct Inside {
    /// For each line: what each stop gives, and then what its `to` end stands in for.
    given: Vec<C32s>,
    /// For each node, the worst of the ceilings and of the floors that share its price.
    voltages: Vec<[Worsts; 2]>,
}

/// Walks a mesh's lines in turn.
pub struct Walker<'a> {
    model: &'a Model,
    /// What is left for the lines to come.
    given: &'a [C32s],
    voltages: &'a mut [[Worsts; 2]],
    /// Each node's `w`.
    levels: &'a [F32s],
}

impl Inside {
    /// With room for this many nodes, and lines and stops together.
    pub fn new(nodes: usize, lines_and_stops: usize) -> Self {
        Self {
            given: vec![C32s::ZERO; lines_and_stops],
            voltages: vec![Default::default(); nodes],
        }
    }

    /// Adds every stop's power to what its line's ends draw.
    #[inline(always)]
    pub fn share_out<S: Simd>(&mut self, simd: S, mesh: &Mesh, reader: Reader, draws: &mut [C32s]) {
        let mut room = &mut self.given[..];
        for link in &mesh.links {
            let own;
            (own, room) = room.split_at_mut(link.stops.len() + 1);
            let (mut all, mut shared) = (C32::zero(simd), C32::zero(simd));
            for (stop, kept) in link.stops.iter().zip(&mut *own) {
                let given = reader.given(stop.member, reader.positions[stop.section].load(simd));
                kept.store(given);
                all += given;
                shared = given.mul_add(stop.share, shared);
            }
            own[link.stops.len()].store(shared);
            draws[link.to].accumulate(-shared);
            draws[link.from].accumulate(shared - all);
        }
    }

    #[inline(always)]
    pub fn walker<'a, S: Simd>(
        &'a mut self,
        simd: S,
        model: &'a Model,
        mesh: &Mesh,
        levels: &'a [F32s],
    ) -> Walker<'a> {
        for (worst, section) in self.voltages[1..]
            .iter_mut()
            .zip(&model.sections[mesh.sections.clone()])
        {
            let own = &model.members[section.members.end - 1];
            worst[0] = Worst::new(simd, own.below_ceiling, own.site).into();
            worst[1] = Worst::new(simd, own.floor, own.site).into();
        }
        Walker {
            model,
            given: &self.given,
            voltages: &mut self.voltages,
            levels,
        }
    }
}

impl Walker<'_> {
    /// Walks the next line, given the power that it delivers to its `to` end. Returns its most loaded branch.
    #[inline(always)]
    pub fn walk<S: Simd>(&mut self, link: &Link, mut flow: C32<S>) -> Heaviest<S> {
        let (simd, given);
        (simd, (given, self.given)) = (flow.re.simd, self.given.split_at(link.stops.len() + 1));
        let mut voltage = self.levels[link.to].load(simd);
        let mut inverse = voltage.recip();
        let (slope, mut heaviest) = (-inverse * inverse, Heaviest::none(simd));
        flow += given[link.stops.len()].load(simd);
        for ((stop, line), given) in link.stops.iter().zip(&link.lines).zip(given) {
            heaviest.weigh(line, flow, voltage, inverse);
            let (z, current) = (C32::splat(simd, line.impedance), flow.norm_sqr() * inverse);
            let rise = current.mul_add(line.impedance.norm_sqr(), flow.dot(z) * 2.0);
            flow = scale_add(z, current, flow - given.load(simd));
            voltage = (voltage + rise).max(COLLAPSE);
            inverse = rise.mul_add(slope, inverse);

            let above = voltage - self.levels[stop.owner].load(simd);
            let ([high, low], site) = (&mut self.voltages[stop.owner], stop.member as i32 as f32);
            high.include(above - stop.limits[1], site);
            low.include(-above + stop.limits[0], site);
        }
        heaviest.weigh(&link.lines[link.stops.len()], flow, voltage, inverse);
        heaviest
    }

    /// Notes the nodes' voltage limits, once every line has been walked.
    #[inline(always)]
    pub fn note_voltages<S: Simd>(&self, screen: Screen<S>, mesh: &Mesh, limits: &mut Limits) {
        let simd = screen.simd();
        let nodes = self.voltages.iter().zip(self.levels).skip(1);
        for (([high, low], level), index) in nodes.zip(mesh.sections.clone()) {
            let mut high = high.load(simd);
            high.value += limits.aim.lift.load(simd) * self.model.sections[index].lift;
            limits.note_voltage(screen, index, high, low.load(simd), level.load(simd));
        }
    }
}
