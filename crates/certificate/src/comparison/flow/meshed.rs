//! A step of the power flow in a mesh.

use grid::lanes::{F32, F32s, dispatch, prelude::*};

use super::super::Scene;
use super::super::mesh::Mesh;
use super::super::span::{Span, Spans};
use super::Flow;
use crate::exact::fused;

#[derive(Clone, Debug, Default)]
pub struct Meshed {
    /// By member, its L.
    losses: Vec<F32s>,
    /// By member, its P and Q with those of its laterals.
    powers: Vec<Spans>,
    /// By loop, its Φ.
    areas: Vec<F32s>,
    vector: Vec<Spans>,
    product: Vec<Spans>,
}

impl Meshed {
    pub fn begin(&mut self, mesh: &Mesh) {
        let (members, loops) = (mesh.members.len(), mesh.loops.len());
        for (list, count) in [(&mut self.losses, members), (&mut self.areas, loops)] {
            list.clear();
            list.resize(count, F32s::ZERO);
        }
        self.vector.resize(3 * members + loops, Spans::default());
    }
}

impl Flow {
    /// Once each member has been `sent` what it and its laterals inject, but for the curves.
    pub(super) fn up_mesh(&mut self, scene: Scene, mesh: &Mesh) {
        self.meshed.powers.clear();
        (self.meshed.powers).extend(mesh.members.iter().map(|it| self.rows[it.row].sent));
        self.inject(scene, mesh, false);
        let own = &mut self.meshed;
        mesh.flows.times::<false>(&own.vector, &mut own.product);
        dispatch!(simd => {
            let (flows, top) = (own.product.as_chunks::<2>().0, scene.top[1].load(simd));
            for (index, (member, [p, q])) in mesh.members.iter().zip(flows).enumerate() {
                let (row, last) = (&scene.rows[member.row], own.losses[index].load(simd));
                let above = member.parent.map_or(scene.top[1], |it| self.rows[mesh.members[it].row].w);
                let state = &mut self.rows[member.row];
                let (p, q, w) = (p[0].load(simd), q[0].load(simd), state.w.load(simd));
                // A loop's angles add up to 0, so its Φ is the sum of what each of these has beyond its own.
                let across = fused(q, row.r, p * -row.x);
                let sine = across / (w * above.load(simd)).sqrt();
                let angle = fused(sine * sine * sine, 1.0 / 6.0, sine);
                own.vector[index][1].store(fused(angle, -top, across));
                let (p, q) = (fused(last, 0.5 * row.r, p), fused(last, 0.5 * row.x, q));
                let loss = fused(p, p, q * q) / w;
                own.losses[index].store(loss);
                state.sent = [p.into(), q.into()];
                let lost = Span::new(loss * -row.r, loss * -row.x);
                (Span::load(simd, &own.powers[index]) + lost).add_to(&mut self.sums[0].sent);
                self.sums[0].curves.accumulate(state.curves.load(simd));
            }
            for (round, area) in mesh.loops.iter().zip(&mut own.areas) {
                let mut sum = F32::splat(simd, 0.0);
                for &(index, sign) in &round.members {
                    sum = fused(own.vector[index][1].load(simd), sign, sum);
                }
                area.store(sum);
            }
        });
        self.inject(scene, mesh, true);
        let own = &mut self.meshed;
        mesh.steps.times::<false>(&own.vector, &mut own.product);
        dispatch!(simd => {
            for ((member, [step, _]), line) in mesh.members.iter().zip(&own.product).zip(&mut own.vector) {
                let [constant, slope] = self.rows[member.row].response;
                let u = scene.top[1].load(simd) + step.load(simd);
                *line = [fused(u, slope.load(simd), constant.load(simd)).into(), slope];
            }
            let rises = mesh.solve(simd, &own.vector);
            for ((member, [step, _]), y) in mesh.members.iter().zip(&own.product).zip(rises) {
                self.rows[member.row].step.store(step.load(simd) + y);
            }
        });
    }

    /// Fills the vector for the `flows`, or for the `steps`.
    fn inject(&mut self, scene: Scene, mesh: &Mesh, for_steps: bool) {
        let own = &mut self.meshed;
        let (powers, rest) = own.vector.split_at_mut(2 * mesh.members.len());
        let (areas, curves) = rest.split_at_mut(mesh.loops.len());
        for (area, &found) in areas.iter_mut().zip(&own.areas) {
            area[0] = found;
        }
        dispatch!(simd => {
            let pairs = powers.as_chunks_mut::<2>().0;
            for (index, member) in mesh.members.iter().enumerate() {
                let (row, given) = (&scene.rows[member.row], self.rows[member.row].curves);
                [pairs[index][0][0], pairs[index][1][0]] = own.powers[index];
                match for_steps {
                    true => curves[index][0] = given,
                    false => pairs[index][1][0].accumulate(given.load(simd)),
                }
                let loss = own.losses[index].load(simd);
                for end in [Some(index), member.parent].into_iter().flatten() {
                    pairs[end][0][0].accumulate(loss * (-0.5 * row.r));
                    pairs[end][1][0].accumulate(loss * (-0.5 * row.x));
                }
            }
        });
    }
}
