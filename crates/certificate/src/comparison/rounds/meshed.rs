//! The same steps for the rows of a mesh, which matrices carry in place of sweeps.

use grid::lanes::{F32, F32s, dispatch, prelude::*};

use super::super::Scene;
use super::super::lines::Lines;
use super::super::matrix::ranged;
use super::super::mesh::Mesh;
use super::super::span::{Span, Spans, UNIT};
use super::{Rounds, loss, swapped};
use crate::exact::fused;

#[derive(Clone, Debug, Default)]
pub struct Meshed {
    /// By member, the box of its L.
    losses: Vec<Spans>,
    vector: Vec<Spans>,
    product: Vec<Spans>,
}

impl Meshed {
    /// Each L starts as all that its rating allows.
    pub fn begin(&mut self, scene: Scene, mesh: &Mesh) {
        self.losses.clear();
        self.losses.extend(mesh.members.iter().map(|it| {
            let row = &scene.rows[it.row];
            [0.0, row.most_current.powi(2) * (1.0 + row.slack)].map(F32s::splat)
        }));
        let inputs = 3 * mesh.members.len() + mesh.loops.len();
        self.vector.resize(inputs, Spans::default());
    }
}

impl Rounds {
    /// Steps 1 and 2, once each member has been `sent` what it and its laterals inject.
    pub(super) fn up_mesh(
        &mut self,
        (scene, mesh): (Scene, &Mesh),
        lines: &Lines,
        has_errors: bool,
        is_last: bool,
    ) {
        self.inject(scene, mesh, false);
        let Meshed {
            losses,
            vector,
            product,
        } = &mut self.meshed;
        mesh.flows.times::<true>(vector, product);
        dispatch!(simd => {
            let flows = product.as_chunks::<2>().0;
            for ((member, own), [p, q]) in mesh.members.iter().zip(&mut *losses).zip(flows) {
                let (row, state) = (&scene.rows[member.row], &mut self.flows[member.row]);
                let last = Span::load(simd, own);
                let p = ranged(simd, p).plus(last, 0.5 * row.r);
                let q = ranged(simd, q).plus(last, 0.5 * row.x);
                let slack = (p.size() + q.size()) * row.slack;
                let (p, q) = (p.widened(slack), q.widened(slack));
                let (fixed, line) = (&scene.fixed[member.row], &lines.rows[member.row]);
                let w = Span::load(simd, &self.rows[member.row].w);
                let found = loss((row, fixed, line), [p, q, q], w, has_errors);
                // The map clips each L, so a bound from below may not pass the rating.
                let least = found.low.min(row.most_current.powi(2) * (1.0 - row.slack));
                Span::new(least, found.high).store(own);
                let [own_p, own_q] = &state.sent;
                (Span::load(simd, own_p).plus(found, -row.r)).add_to(&mut self.sums[0].p);
                (Span::load(simd, own_q).plus(found, -row.x)).add_to(&mut self.sums[0].q);
                if is_last {
                    p.store(&mut state.sent[0]);
                    q.store(&mut state.sent[1]);
                }
            }
        });
        if is_last {
            return;
        }
        self.inject(scene, mesh, true);
        let Meshed {
            vector, product, ..
        } = &mut self.meshed;
        mesh.steps.times::<true>(vector, product);
        dispatch!(simd => {
            for (member, step) in mesh.members.iter().zip(&*product) {
                let wobble = scene.fixed[member.row].wobble * f32::from(has_errors);
                let step = ranged(simd, step).widened(F32::splat(simd, wobble));
                step.loosened(2.0 * UNIT).store(&mut self.rows[member.row].step);
            }
        });
    }

    /// Fills the vector for the `flows`, or for the `steps`. Each branch draws half of its loss at each end.
    fn inject(&mut self, scene: Scene, mesh: &Mesh, for_steps: bool) {
        let Meshed { losses, vector, .. } = &mut self.meshed;
        let matrix = if for_steps { &mesh.steps } else { &mesh.flows };
        let (powers, rest) = vector.split_at_mut(2 * mesh.members.len());
        let (areas, curves) = rest.split_at_mut(mesh.loops.len());
        dispatch!(simd => {
            let pairs = powers.as_chunks_mut::<2>().0;
            for (index, member) in mesh.members.iter().enumerate() {
                let (row, state) = (&scene.rows[member.row], &self.flows[member.row]);
                let own = Span::load(simd, &state.curves);
                pairs[index] = state.sent;
                match for_steps {
                    true => curves[index] = matrix.centred(own),
                    false => own.add_to(&mut pairs[index][1]),
                }
                let loss = Span::load(simd, &losses[index]).loosened(row.slack);
                for end in [Some(index), member.parent].into_iter().flatten() {
                    for (sum, part) in pairs[end].iter_mut().zip([row.r, row.x]) {
                        Span::load(simd, sum).plus(loss, -0.5 * part).store(sum);
                    }
                }
            }
            for power in powers.iter_mut() {
                *power = matrix.centred(Span::load(simd, power));
            }
            for (own, area) in mesh.loops.iter().zip(areas.iter_mut()) {
                let mut sum = F32::splat(simd, 0.0);
                for &(index, _) in &own.members {
                    let size = scene.rows[mesh.members[index].row].size;
                    sum = fused(losses[index][1].load(simd), size, sum);
                }
                let most = sum * own.reach * (1.0 + matrix.rounding());
                *area = matrix.centred(Span::new(-most, most));
            }
        });
    }

    /// Guesses each member's η, and finds where that meets the curves.
    pub(super) fn meet_mesh(&mut self, scene: Scene, mesh: &Mesh) {
        let vector = &mut self.meshed.vector;
        dispatch!(simd => {
            for side in 0..2 {
                let top = scene.top[1 - side].load(simd);
                for (member, own) in mesh.members.iter().zip(vector.iter_mut()) {
                    let state = &self.rows[member.row];
                    let (u, slope) = (top + state.step[1 - side].load(simd), state.slopes[side]);
                    own[0].store(fused(u, slope.load(simd), state.constants[side].load(simd)));
                    own[1] = slope;
                }
                let rises = mesh.solve(simd, vector);
                for ((member, [constant, slope]), y) in mesh.members.iter().zip(&*vector).zip(rises) {
                    let flow = fused(y, slope.load(simd), constant.load(simd));
                    self.rows[member.row].constants[side].store(flow);
                }
            }
        });
        self.rise(mesh, -1.0);
        dispatch!(simd => {
            let top = Span::load(simd, scene.top);
            for (member, y) in mesh.members.iter().zip(&self.meshed.product) {
                let state = &self.rows[member.row];
                let u = swapped(top + Span::load(simd, &state.step)).loosened(-3.0 * UNIT);
                (u + Span::load(simd, y)).loosened(-3.0 * UNIT).store(&mut self.met[member.row]);
            }
        });
    }

    /// Adds 2X̂η to each member's step, once η is repaired.
    pub(super) fn narrow_mesh(&mut self, mesh: &Mesh) {
        self.rise(mesh, 1.0);
        dispatch!(simd => {
            for (member, y) in mesh.members.iter().zip(&self.meshed.product) {
                let step = &mut self.rows[member.row].step;
                (Span::load(simd, step) + Span::load(simd, y)).loosened(2.0 * UNIT).store(step);
            }
        });
    }

    /// Makes 2X̂η the product. It is rounded outwards, or inwards if the `way` is -1.
    fn rise(&mut self, mesh: &Mesh, way: f32) {
        let Meshed {
            vector, product, ..
        } = &mut self.meshed;
        let rises = &mesh.rises;
        dispatch!(simd => {
            for (member, own) in mesh.members.iter().zip(vector.iter_mut()) {
                let flows = Span::load(simd, &self.rows[member.row].constants);
                flows.loosened(way * rises.rounding()).store(own);
            }
        });
        rises.times::<true>(vector, product);
    }
}
