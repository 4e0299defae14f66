//! Closes the feedback in two parts, which spares a street grid its second sweep.
//!
//! A mesh's rows have their root's w. That moves them a lot, but strays far less than their own squared
//! voltages. So the nodes are split in two *zones*: those in or below a street grid, and those above.
//! Each zone has its own *swing*, the most that its squared voltages stray either way. It also has its own
//! unit, which is what comes of a swing of 1 there.

use grid::lanes::{F32, Simd, prelude::*};

use super::feedback::Single;
use super::sum::Span;
use super::sweep::Deviations;
use crate::physics::lanes::fused;
use crate::physics::model::Model;
use crate::physics::tube::Clusters;

/// The lanes of the units: of the zone above, and of that below.
const UNITS: [usize; 2] = [14, 15];
/// Feedback that adds more than this share to a group's reach is worth a second sweep.
const MOST_ADDED: f32 = 0.15;

#[derive(Clone, Debug, Default)]
pub struct Zones {
    /// For each node. It is empty if there is no street grid.
    are_below: Vec<bool>,
    /// The leaders of the zone above.
    above: Vec<u32>,
    /// What each unit moves by at most: each cluster's squared voltages, each watched flow, each mesh's e, and the interface's flow.
    voltages: Vec<[f32; 2]>,
    flows: Vec<[f32; 2]>,
    meshes: Vec<[f32; 2]>,
    top: [f32; 2],
    /// The most of `voltages`.
    reach: [f32; 2],
    /// For each swing, its factors on a sweep's own. `None` unless the units contract.
    scales: Option<[[f32; 2]; 2]>,
}

impl Zones {
    /// Finds the zones, and enters their units among the `given` voltages of a sweep.
    pub fn give(&mut self, model: &Model, given: &mut [Span]) {
        self.are_below.clear();
        for mesh in model.meshes.iter().filter(|it| it.is_street_grid()) {
            self.are_below.resize(model.nodes(), false);
            self.are_below[mesh.rows.clone()].fill(true);
        }
        let parents = model.rows.iter().map(|it| it.parent as usize);
        let parents = parents.chain(model.laterals.iter().map(|it| it.parent));
        for (node, parent) in (0..self.are_below.len()).zip(parents) {
            self.are_below[node] |= self.are_below[parent];
            for way in &mut given[node] {
                way.0[UNITS[usize::from(self.are_below[node])]] = 1.0;
            }
        }
    }

    /// Takes what that sweep found.
    pub fn take(&mut self, found: &Deviations, clusters: &Clusters, round_up: f32) {
        self.scales = None;
        if self.are_below.is_empty() {
            return;
        }
        let units = UNITS.map(|lane| {
            let mut unit = Single::default();
            unit.take(found, lane);
            unit
        });
        let both = |value: &dyn Fn(&Single) -> f32| units.each_ref().map(|it| value(it) * round_up);
        let most = |one: [f32; 2], other: [f32; 2]| [one[0].max(other[0]), one[1].max(other[1])];
        self.voltages = vec![[0.0; 2]; clusters.list.len()];
        let mut gains = [[0.0; 2]; 2];
        for (node, &cluster) in clusters.places.iter().enumerate() {
            let own = both(&|it| it.voltages[node][0].max(it.voltages[node][1]));
            self.voltages[cluster as usize] = most(self.voltages[cluster as usize], own);
            gains[1] = most(gains[1], own);
            if !self.are_below[node] {
                gains[0] = most(gains[0], own);
            }
        }
        let flow = |place: usize| both(&|it| it.flows[place].0.l1_norm() + it.flows[place].1);
        self.flows = (0..found.flows.len()).map(flow).collect();
        self.meshes = (0..found.meshes.len())
            .map(|mesh| both(&|it| it.meshes[mesh]))
            .collect();
        (self.top, self.reach) = (both(&|it| it.top.0.l1_norm() + it.top.1), gains[1]);
        let leaders = clusters.list.iter().map(|it| it.leader);
        self.above = leaders.filter(|&it| !self.are_below[it as usize]).collect();

        let [[a, b], [c, d]] = gains.map(|row| row.map(f64::from));
        let determinant = (1.0 - a) * (1.0 - d) - b * c;
        let scale = |entry: f64| (entry / determinant) as f32 * round_up;
        self.scales = (a < 1.0 && determinant > 0.5)
            .then(|| [[1.0 - d, b], [c, 1.0 - a]].map(|row| row.map(scale)));
    }

    pub fn may_close(&self) -> bool {
        self.scales.is_some() && self.reach[1] < MOST_ADDED
    }

    /// Adds the feedback to what a sweep found by cluster, unless that is a lot. Returns whether it has.
    #[inline(always)]
    pub fn close<S: Simd>(&self, simd: S, found: &mut Deviations, clusters: &Clusters) -> bool {
        let Some(scales) = self.scales else {
            return false;
        };
        let mut own = [F32::splat(simd, 0.0), swing(simd, &found.reach)];
        for &leader in &self.above {
            own[0] = own[0].max(swing(simd, &found.voltages[leader as usize]));
        }
        let zero = F32::splat(simd, 0.0);
        let swings = [add(own, scales[0], zero), add(own, scales[1], zero)];
        if add(swings, self.reach, zero).reduce_max() > MOST_ADDED * own[1].reduce_max() {
            return false;
        }
        for (cluster, &units) in clusters.list.iter().zip(&self.voltages) {
            for way in &mut found.voltages[cluster.leader as usize] {
                way.store(add(swings, units, way.load(simd)));
            }
        }
        for way in &mut found.reach {
            way.store(add(swings, self.reach, way.load(simd)));
        }
        for (flow, &units) in found.flows.iter_mut().zip(&self.flows) {
            flow.radius
                .store(add(swings, units, flow.radius.load(simd)));
        }
        for (moved, &units) in found.meshes.iter_mut().zip(&self.meshes) {
            moved.store(add(swings, units, moved.load(simd)));
        }
        found.top.radius.accumulate(add(swings, self.top, zero));
        true
    }
}

#[inline(always)]
fn swing<S: Simd>(simd: S, [fall, rise]: &Span) -> F32<S> {
    fall.load(simd).max(rise.load(simd))
}

#[inline(always)]
fn add<S: Simd>([above, below]: [F32<S>; 2], factors: [f32; 2], sum: F32<S>) -> F32<S> {
    fused(above, factors[0], fused(below, factors[1], sum))
}
