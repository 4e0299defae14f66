//! Closes the loop that a sweep leaves open: squared voltages move every l in turn.
//!
//! The *unit* is what comes of every squared voltage rising by 0 to 1. A source whose squared voltages
//! fall by at most f and rise by at most r, its *reach*, gains r times the unit less f times the unit.

use grid::lanes::{F32, Simd};
use num_complex::Complex32;

use super::sum::{Discs, Span};
use super::sweep::Deviations;
use crate::physics::lanes::{add_multiple, fused};
use crate::physics::tube::Clusters;

/// The most that the unit may move a squared voltage, both ways together.
const MOST_FEEDBACK: f64 = 0.95;

/// One lane of some [`Deviations`].
#[derive(Clone, Debug, Default)]
pub struct Single {
    pub voltages: Vec<[f32; 2]>,
    pub reach: [f32; 2],
    pub flows: Vec<(Complex32, f32)>,
    pub meshes: Vec<f32>,
    pub top: (Complex32, f32),
}

impl Single {
    pub fn take(&mut self, found: &Deviations, lane: usize) {
        let span = |[fall, rise]: &Span| [fall.0[lane], rise.0[lane]];
        self.voltages.clear();
        self.voltages.extend(found.voltages.iter().map(span));
        self.flows.clear();
        self.flows
            .extend(found.flows.iter().map(|it| it.lane(lane)));
        self.meshes.clear();
        self.meshes.extend(found.meshes.iter().map(|it| it.0[lane]));
        (self.reach, self.top) = (span(&found.reach), found.top.lane(lane));
    }
}

#[derive(Clone, Debug, Default)]
pub struct Unit {
    found: Single,
    /// The reach for each unit of a sweep's own: the same way, and the other way.
    scales: [f32; 2],
}

impl Unit {
    /// Takes the lane of a sweep that had the unit. `None` unless it is a contraction.
    pub fn take(&mut self, found: &Deviations, lane: usize, round_up: f32) -> Option<()> {
        self.found.take(found, lane);
        let [against, with] = self.found.reach.map(|it| f64::from(it * round_up));
        let determinant = (1.0 - with).powi(2) - against.powi(2);
        self.scales =
            [1.0 - with, against].map(|it| (it / determinant) as f32 * round_up * round_up);
        (against + with < MOST_FEEDBACK).then_some(())
    }

    /// The most that it raises a squared voltage.
    pub fn strength(&self) -> f32 {
        self.found.reach[1]
    }

    /// The most that it lowers one.
    pub fn resistance(&self) -> f32 {
        self.found.reach[0]
    }

    /// From here on, it serves only sweeps that go by cluster.
    pub fn gather(&mut self, clusters: &Clusters) {
        let join =
            |most: &mut [f32; 2], own: [f32; 2]| *most = [most[0].max(own[0]), most[1].max(own[1])];
        clusters.gather(&mut self.found.voltages, join);
    }

    /// Adds the feedback to what a sweep found at some `nodes`, with no given voltages. The squared voltages that move
    /// l are up to `misfits` further out than those.
    #[inline(always)]
    pub fn close<S: Simd>(
        &self,
        simd: S,
        found: &mut Deviations,
        nodes: impl Iterator<Item = usize>,
        misfits: &Span,
    ) {
        let fall = found.reach[0].load(simd) + misfits[0].load(simd);
        let rise = found.reach[1].load(simd) + misfits[1].load(simd);
        let [same, other] = self.scales;
        let reach = [
            fused(fall, same, rise * other),
            fused(rise, same, fall * other),
        ];
        found.reach = [reach[0].into(), reach[1].into()];

        for node in nodes {
            let (own, [against, with]) = (&mut found.voltages[node], self.found.voltages[node]);
            for way in 0..2 {
                own[way].store(fused(
                    reach[way],
                    with,
                    fused(reach[1 - way], against, own[way].load(simd)),
                ));
            }
        }
        let (net, both) = (reach[1] - reach[0], reach[1] + reach[0]);
        for (own, &unit) in found.flows.iter_mut().zip(&self.found.flows) {
            add(simd, own, unit, [net, both]);
        }
        add(simd, &mut found.top, self.found.top, [net, both]);
        for (own, &unit) in found.meshes.iter_mut().zip(&self.found.meshes) {
            own.store(fused(both, unit, own.load(simd)));
        }
    }
}

#[inline(always)]
fn add<S: Simd>(
    simd: S,
    own: &mut Discs,
    (centre, radius): (Complex32, f32),
    [net, both]: [F32<S>; 2],
) {
    own.centre
        .store(add_multiple(net, centre, own.centre.load(simd)));
    own.radius.store(fused(both, radius, own.radius.load(simd)));
}
