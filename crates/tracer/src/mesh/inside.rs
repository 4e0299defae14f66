//! The buses inside a mesh's lines. Their power is shared between each line's ends while the mesh
//! is solved, and then a walk back along the line finds their voltages and loadings.

use grid::cache::{ahead, behind};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::Mesh;
use crate::algebra::scale_add;
use crate::devices::Reader;
use crate::limits::{Limits, Screen};
use crate::model::Model;
use crate::tree::COLLAPSE;
use crate::walk::{Heaviest, Worst, Worsts};

pub struct Inside {
    /// What each stop gives, and what each line's `to` end stands in for.
    given: Vec<C32s>,
    shared: Vec<C32s>,
    /// For each node, the worst of the ceilings and of the floors that share its price.
    voltages: Vec<[Worsts; 2]>,
}

/// Walks a mesh's lines.
pub struct Walker<'a> {
    model: &'a Model,
    mesh: &'a Mesh,
    given: &'a [C32s],
    shared: &'a [C32s],
    voltages: &'a mut [[Worsts; 2]],
    /// Each node's `w`.
    levels: &'a [F32s],
}

impl Inside {
    /// With room for this many of each.
    pub fn new(nodes: usize, lines: usize, stops: usize) -> Self {
        Self {
            given: vec![C32s::ZERO; stops],
            shared: vec![C32s::ZERO; lines],
            voltages: vec![Default::default(); nodes],
        }
    }

    /// Adds every stop's power to what its line's ends draw.
    #[inline(always)]
    pub fn share_out<S: Simd>(&mut self, simd: S, mesh: &Mesh, reader: Reader, draws: &mut [C32s]) {
        for (link, own) in mesh
            .links
            .iter()
            .map(ahead)
            .zip(self.shared.iter_mut().map(ahead))
        {
            let (mut all, mut shared) = (C32::zero(simd), C32::zero(simd));
            let stops = mesh.stops[link.stops.clone()].iter().map(ahead);
            for (stop, kept) in stops.zip(&mut self.given[link.stops.clone()]) {
                let pool = reader.positions[stop.section as usize].load(simd);
                let given = reader.given(stop.member as usize, pool);
                ahead(kept).store(given);
                all += given;
                shared = given.mul_add(stop.share, shared);
            }
            own.store(shared);
            draws[link.to].accumulate(-shared);
            draws[link.from].accumulate(shared - all);
        }
    }

    #[inline(always)]
    pub fn walker<'a, S: Simd>(
        &'a mut self,
        simd: S,
        model: &'a Model,
        mesh: &'a Mesh,
        levels: &'a [F32s],
    ) -> Walker<'a> {
        for (worst, section) in self.voltages[1..]
            .iter_mut()
            .zip(&model.sections[mesh.sections.clone()])
        {
            let own = behind(&model.members[section.members.end - 1]);
            worst[0] = Worst::new(simd, own.below_ceiling, own.site).into();
            worst[1] = Worst::new(simd, own.floor, own.site).into();
        }
        Walker {
            model,
            mesh,
            given: &self.given,
            shared: &self.shared,
            voltages: &mut self.voltages,
            levels,
        }
    }
}

impl Walker<'_> {
    /// Walks a line, given the power that it delivers to its `to` end. If it `WEIGHS` the branches, it returns
    /// the most loaded. Otherwise it only bounds their loading, and takes in the stops' voltages.
    #[inline(always)]
    pub fn walk<S: Simd, const WEIGHS: bool>(
        &mut self,
        index: usize,
        mut flow: C32<S>,
    ) -> Heaviest<S> {
        let (simd, link) = (flow.re.simd, &self.mesh.links[index]);
        let mut voltage = self.levels[link.to].load(simd);
        let mut inverse = voltage.recip();
        let (slope, mut heaviest) = (-inverse * inverse, Heaviest::none(simd));
        flow += self.shared[index].load(simd);
        let stops = self.mesh.stops[link.stops.clone()].iter().map(ahead);
        for ((stop, line), given) in stops.zip(&link.lines).zip(&self.given[link.stops.clone()]) {
            let (z, current) = (C32::splat(simd, stop.impedance), flow.norm_sqr() * inverse);
            match WEIGHS {
                true => heaviest.weigh(line, flow, voltage, inverse),
                false => raise(&mut heaviest, current * stop.inverse_rating),
            }
            let rise = current.mul_add(stop.impedance.norm_sqr(), flow.dot(z) * 2.0);
            flow = scale_add(z, current, flow - ahead(given).load(simd));
            voltage = (voltage + rise).max(COLLAPSE);
            inverse = rise.mul_add(slope, inverse);
            if !WEIGHS {
                let above = voltage - self.levels[stop.owner as usize].load(simd);
                let [high, low] = &mut self.voltages[stop.owner as usize];
                let site = stop.member as i32 as f32;
                high.include(above - stop.limits[1], site);
                low.include(-above + stop.limits[0], site);
            }
        }
        match WEIGHS {
            true => heaviest.weigh(&link.lines[link.stops.len()], flow, voltage, inverse),
            false => raise(
                &mut heaviest,
                flow.norm_sqr() * inverse * link.inverse_rating,
            ),
        }
        heaviest
    }

    /// Notes the nodes' voltage limits, once every line has been walked.
    #[inline(always)]
    pub fn note_voltages<S: Simd>(&self, screen: Screen<S>, limits: &mut Limits) {
        let simd = screen.simd();
        let nodes = self.voltages.iter().zip(self.levels).skip(1);
        for (([high, low], level), index) in nodes.zip(self.mesh.sections.clone()) {
            let mut high = high.load(simd);
            high.value += limits.aim.lift.load(simd) * self.model.sections[index].lift;
            limits.note_voltage(screen, index, high, low.load(simd), level.load(simd));
        }
    }
}

#[inline(always)]
fn raise<S: Simd>(heaviest: &mut Heaviest<S>, squared_loading: F32<S>) {
    heaviest.loading.value = heaviest.loading.value.max(squared_loading);
}
