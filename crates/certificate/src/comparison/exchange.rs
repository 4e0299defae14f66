//! Bounds the exchange over each patch of a triangulation.

use grid::lanes::F32s;
use grid::{Complex, Day};

use super::gaps::{Point, Scale, passed_knees};
use super::inputs::{SLICES, Slice};
use super::patches::{Cutter, Group};
use super::plan::{Patch, pulled};
use super::rim::boundary;
use super::rounds::{ABREAST, Rounds, compare, narrow};
use super::span::LANES;
use super::tree::Tree;
use super::{Prover, Scene};
use crate::triangulation::{Boxes, Enclosed, Reach};
use crate::{Corner, Triangulation};

/// Two rounds leave about the first of these shares of a set's length. Each that is too much calls for one more.
const LEFT_BY_ROUNDS: [f64; 2] = [1e-3, 1e-4];
/// A period that would need more slices in all is allowed a wider gap, by at least this factor each time.
const MOST_SLICES: usize = 48;
const LEAST_LOOSENING: f64 = 1.3;
/// Beyond this in all, a thin set may have no inside left.
const MOST_LOOSENING: f64 = 4.0;

impl Prover {
    /// Bounds the exchange along the boundary, and over each triangle that uses energy. It takes the witnesses
    /// of the last proof, and their `nudges` by slot.
    pub fn patch(
        &mut self,
        (day, tree): (&Day, &Tree),
        triangulation: &mut Triangulation,
        nudges: &[Complex],
    ) {
        let Some(compared) = &mut triangulation.compared else {
            return;
        };
        self.solved
            .resize(triangulation.corners.len(), Default::default());
        let point = |(slot, (corner, beyond)): (usize, (&Corner, _))| Point {
            blend: pulled(slot, corner.pull),
            exchange: corner.exchange,
            share: corner.share,
            nudge: nudges[slot],
            crossed: self.solved[slot].crossed,
            beyond,
        };
        let corners = triangulation.corners.iter().zip(passed_knees(&self.solved));
        let points = Vec::from_iter(corners.enumerate().map(point));
        let rim = boundary(&Vec::from_iter(
            triangulation.triangles.iter().map(|it| it.map(usize::from)),
        ));
        let mut scale = Scale::new(&points, &rim, tree.losses, day.network.base_mva);
        let mut loosening_left = MOST_LOOSENING;
        let (cutter, groups) = loop {
            let mut cutter = Cutter::new(scale, points.clone(), &triangulation.triangles, &rim);
            cutter.cut();
            let groups = cutter.groups();
            let excess = (groups.len() * usize::from(cutter.slicing.0)) as f64 / MOST_SLICES as f64;
            let factor = excess.sqrt().max(LEAST_LOOSENING).min(loosening_left);
            if excess <= 1.0 || factor <= 1.0 {
                break (cutter, groups);
            }
            (scale.allowed, loosening_left) = (scale.allowed * factor, loosening_left / factor);
        };
        let size = (points.iter().map(|it| it.exchange[0].l1_norm())).fold(0.0, f64::max);
        let allowed = scale.allowed.re.min(scale.allowed.im);
        let too_much = LEFT_BY_ROUNDS.iter().filter(|&it| it * size > allowed);
        let (rounds, points) = (2 + too_much.count() as u8, &cutter.points);
        let poles = Vec::from_iter(
            triangulation
                .poles
                .iter()
                .map(|&it| &points[usize::from(it)]),
        );
        let patch = |group: &Group| Patch {
            points: group.points.iter().map(|&it| it as u16).collect(),
            guides: group
                .points
                .iter()
                .map(|&it| points[it].blend.clone())
                .collect(),
            slices: cutter.slicing.0,
            fit: cutter.slicing.1,
            rounds,
        };
        let patches = Vec::from_iter(groups.iter().map(patch));
        let members = |it: &Group| {
            Vec::from_iter(
                poles
                    .iter()
                    .copied()
                    .chain(it.points.iter().map(|&it| &points[it])),
            )
        };
        let reaches = self.reaches(
            (day, tree),
            &patches,
            &Vec::from_iter(groups.iter().map(members)),
        );
        let mut boxes = Boxes::default();
        for (group, mut reaches) in groups.iter().zip(reaches) {
            let shares = group.points.iter().map(|&it| points[it].share);
            let enclosed = Enclosed {
                points: reaches
                    .split_off(poles.len())
                    .into_iter()
                    .zip(shares)
                    .collect(),
                poles: reaches,
            };
            let place = |point: usize| {
                group
                    .points
                    .binary_search(&point)
                    .expect("a group has its pieces' points")
            };
            boxes.add(
                enclosed,
                group
                    .pieces
                    .iter()
                    .map(|it| (it.cell, it.points.map(place))),
            );
        }
        (compared.plan.cuts, compared.plan.patches) = (cutter.cuts, patches);
        compared.boxes = boxes.into();
    }

    /// For each patch, the boxes of each of its `members`.
    fn reaches(
        &mut self,
        (day, tree): (&Day, &Tree),
        patches: &[Patch],
        members: &[Vec<&Point>],
    ) -> Vec<Vec<Reach>> {
        let blends = |own: &Vec<&Point>| Vec::from_iter(own.iter().map(|it| it.blend.clone()));
        let (blends, mut slices) = (Vec::from_iter(members.iter().map(blends)), Vec::new());
        for (index, (patch, points)) in patches.iter().zip(&blends).enumerate() {
            let own = patch.slices(points);
            slices.extend(own.map(|slice| ((index, 0), patch.rounds, slice)));
        }
        // A tile takes as long as its largest slice, so those share their points with any spare lanes.
        for _ in slices.len()..slices.len().next_multiple_of(SLICES) {
            let largest = slices.iter_mut().max_by_key(|it| it.2.points.len());
            let Some(((index, first), rounds, slice)) = largest.filter(|it| it.2.points.len() > 1)
            else {
                break;
            };
            let points;
            (slice.points, points) = slice.points.split_at(slice.points.len() / 2);
            let place = (*index, *first + slice.points.len());
            let other = (place, *rounds, Slice { points, ..*slice });
            slices.push(other);
        }
        slices.sort_by_key(|it| (it.1, it.2.points.len()));
        let mut reaches = Vec::from_iter(
            members
                .iter()
                .map(|it| vec![Reach::new(tree.busbars); it.len()]),
        );
        let alike = slices.chunk_by(|one, other| one.1 == other.1);
        for chunk in alike.flat_map(|it| it.chunks(SLICES)) {
            let own = Vec::from_iter(chunk.iter().map(|it| it.2));
            let sent = self.send(tree, day.band, &own, chunk[0].1);
            for (place, &((index, first), _, slice)) in chunk.iter().enumerate() {
                let own = reaches[index].iter_mut().zip(&members[index]).skip(first);
                for ((reach, point), sent) in own.zip(&sent[..slice.points.len()]) {
                    for (busbar, lanes) in sent.iter().enumerate() {
                        for lane in [place, place + SLICES] {
                            let nudge = point.nudge * f64::from(busbar == 0);
                            let corners = lanes[lane].map(|it| nudge - it * day.network.base_mva);
                            reach.add(busbar, [corners[1], corners[0]]);
                        }
                    }
                }
            }
        }
        reaches
    }

    /// For each point, busbar and lane: the least and the greatest corner of what reaches the interface.
    fn send(
        &mut self,
        tree: &Tree,
        band: [f64; 2],
        slices: &[Slice],
        rounds: u8,
    ) -> Vec<Vec<[[Complex; 2]; LANES]>> {
        let tile = self.inputs.tile(band, slices);
        let mut sent = vec![vec![[[Complex::ZERO; 2]; LANES]; tree.busbars]; tile.points.len()];
        for block in &tree.blocks {
            let scene = Scene::new(tree, &self.given, block, &tile.top);
            (self.fitter).fit(
                scene,
                (&self.inputs, &tile),
                &mut self.columns,
                &mut self.lines,
            );
            for (points, sent) in tile.points.chunks(ABREAST).zip(sent.chunks_mut(ABREAST)) {
                let batches = &mut self.rounds[..points.len()];
                for (point, own) in points.iter().zip(&mut *batches) {
                    self.inputs
                        .gather(block, block.certain(), point, &mut self.columns);
                    own.begin(scene, &self.lines, &self.columns, false);
                }
                for _ in 1..rounds {
                    compare(batches, scene, &self.lines, false);
                    narrow(batches, scene, false);
                }
                compare(batches, scene, &self.lines, false);
                for (own, sent) in batches.iter().zip(sent) {
                    add_sent(own, &mut sent[block.busbar]);
                }
            }
        }
        sent
    }
}

/// Adds what a block sends to each lane's least and greatest corner.
fn add_sent(batch: &Rounds, sums: &mut [[Complex; 2]; LANES]) {
    let ([p, q], is_sound) = (batch.sent, batch.is_sound());
    for (lane, sum) in sums.iter_mut().enumerate() {
        let at = |it: F32s| f64::from(it.0[lane]);
        for (side, far) in [-Reach::FAR, Reach::FAR].into_iter().enumerate() {
            let own = Complex::new(at(p[side]), at(q[side]));
            sum[side] += if is_sound[lane] && own.is_finite() {
                own
            } else {
                Complex::new(far, far)
            };
        }
    }
}
