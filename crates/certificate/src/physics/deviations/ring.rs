//! How a term's deviation passes through a ring. Only what reaches its root, and the main part of
//! each squared voltage's rise, have a sign.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

use super::below::Below;
use super::sources::Sources;
use super::sum::{Discs, Sum};
use super::sweep::Deviations;
use crate::physics::lanes::{fused, size};
use crate::physics::model::Ring;
use crate::physics::terms::unpack;
use crate::physics::tube::RingGain;

/// Takes the mesh's place, and its term's three sums and X.
#[inline(always)]
pub fn follow<S: Simd>(
    simd: S,
    (sources, below): (&Sources, &mut Below),
    (index, (ring, gain), [active, reactive, rise, peak]): (usize, (&Ring, &RingGain), &[F32s; 4]),
    found: &mut Deviations,
) {
    let (mesh, tube, round_up) = (
        &sources.model.meshes[index],
        sources.tube,
        sources.model.round_up(),
    );
    let (contraction, zero) = (tube.meshes[index].contraction, F32::splat(simd, 0.0));
    let (active, reactive) = (unpack(simd, active), unpack(simd, reactive));
    let most = ((active.0 + active.1) + (reactive.0 + reactive.1)) * (ring.slant * round_up);

    // The currents of what hangs from it: what reaches the root, their sum, and the most that they move any e.
    let (mut passed, mut currents, mut hosted) = (Discs::default(), zero, zero);
    for host in &ring.hosts {
        let flow = below.flow(simd, sources, mesh.rows.start + host.bus).disc;
        let current = flow.turned(
            simd,
            &tube.buses[mesh.places.start + host.bus].turns[1],
            0.0,
        );
        passed.add_times(simd, &current, host.share);
        let own = current.most(simd);
        (currents, hosted) = (currents + own, fused(own, host.most_rise, hosted));
    }
    // Each e moves its own bus's current, and all that adds at most the contraction times the largest.
    let (first, swing) = (
        gain.rest(ring.rise, most) + hosted,
        sources.swing(simd, mesh.root),
    );
    let largest = fused(swing, gain.ratio, first) * (round_up / (1.0 - contraction));
    let (fed_back, moved) = (largest * gain.per_rise, fused(largest, contraction, first));
    found.meshes[index].store(moved);

    let (loss, spread) = sources.loss_with(simd, (zero, zero), &gain.row, mesh.root);
    let unsigned = fused(largest, contraction, gain.rest(ring.step, most) + hosted);
    let radius = fused(unsigned, 2.0, fused(moved, gain.row.per_flow, spread));
    let rows = if sources.is_by_cluster() {
        1
    } else {
        mesh.rows.len()
    };
    found.voltages[mesh.rows.start..][..rows].fill([
        fused(most, ring.backlash, radius - loss).into(),
        fused(rise.load(simd), round_up, radius + loss).into(),
    ]);

    let crossed = gain.crossed(most, peak.load(simd) * round_up);
    let watched = tube.meshes[index].watched.clone();
    for place in watched.take_while(|_| sources.reads_currents) {
        let norm = ring.terminals[tube.watchlist.ratings[place].terminal()];
        let radius = fused(
            currents + fed_back,
            norm.peak,
            fused(crossed, norm.jump, gain.rest(norm, most)),
        );
        found.flows[place] = Discs::new([F32s::ZERO, F32s::ZERO, radius.into()]);
    }

    let (radii, radius) = (
        C32::new(active.1, reactive.1),
        fused(fed_back, ring.passed.peak, gain.rest(ring.passed, most)),
    );
    let mut sum = Sum::new(
        C32::new(active.0, -reactive.0),
        size(radii) + radius,
        [radii.re + radius, radii.im + radius],
    );
    sum.add(simd, &Sum::round(passed));
    below.pass_on(simd, sum, mesh.outlet);
}
