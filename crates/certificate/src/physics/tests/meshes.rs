//! What only a mesh has: its residuals, and its junctions' matrix.

use grid::lanes::{F32s, dispatch};
use grid::widen;
use num_complex::Complex32;

use super::cases;
use super::pair::{Pair, with_all_pairs, with_pair};
use crate::physics::lanes::LANES;
use crate::physics::model::Model;
use crate::physics::tube::Scene;

/// A mesh that has settled leaves too little for the test of the noise to see.
#[test]
fn the_noise_covers_a_mesh_that_has_not_settled() {
    let (mut tried, mut outer) = (0, 0);
    with_all_pairs(60, 0, |pair| {
        let (model, settled) = (pair.claim.model, pair.space.witnesses.clone());
        // One at a time, so that the flows that reach it from the others stay as they were.
        for (index, mesh) in model.meshes.iter().enumerate() {
            let witnesses = &mut pair.space.witnesses;
            witnesses.clone_from(&settled);
            let trunk = &mut witnesses.batches[1].trunk;
            for rises in &mut trunk.meshes.rises[mesh.places.clone()] {
                rises[0].re.0[0] += 0.05;
            }
            trunk.finish((model, witnesses.injections.of(1)), &mut witnesses.scratch);
            refit(pair).unwrap();

            let trunk = &pair.space.witnesses.batches[1].trunk;
            for (row, place) in mesh.rows.clone().zip(mesh.places.clone()) {
                let [e, i] = [&trunk.meshes.rises, &trunk.meshes.currents]
                    .map(|it| widen(it[place][0].lane(0)));
                let own = i + e.conj() * i / f64::from(trunk.squares[mesh.root][0].0[0]);
                let exact = &pair.tube.blends.witnesses[LANES][0][model.rows[row].bus as usize];
                let (miss, noise) = (own - exact.injected, pair.space.tube.buses[place].noise);
                assert!(f64::from(noise) > 0.9 * miss.norm(), "{noise} for {miss}");
                tried += usize::from(miss.norm() > 1e-3);
                outer += usize::from(miss.norm() > 1e-3 && index + 1 < model.meshes.len());
            }
        }
    });
    assert!(
        tried > 100 && outer > 10,
        "only {tried} buses were tried, {outer} of them in an outer mesh"
    );
}

/// Fits the tube to states that have been changed.
fn refit(pair: &mut Pair) -> Option<()> {
    let (model, period, space) = (pair.claim.model, pair.claim.period, &mut pair.space);
    let witnesses = &space.witnesses;
    space.terms.of_trunk(model, witnesses);
    let scene = Scene {
        model,
        period,
        witnesses,
    };
    space.tube.fit_trunk(scene, &space.terms, &pair.widths)
}

/// A coupler's conductance multiplies the rounding in a ring's bound. With loads alone in the ring, its
/// model can't foresee that.
#[test]
fn a_coupler_in_a_ring_of_loads_leaves_the_exchange_sharp() {
    let case = cases::ring_of_loads();
    let [own, thorough] = [false, true].map(|is_thorough| {
        let error = |pair: &mut Pair| {
            let found = pair.space.exchanges(pair.claim.model, pair.claim.skeleton);
            found.vertices[0].1 + found.noise.1
        };
        with_pair(&case, is_thorough, error).unwrap()
    });
    assert!(own < 2.0 * thorough, "{own} for {thorough}");
}

/// A street grid's junctions must bound each current's response, and by much less than the sweep does.
#[test]
fn the_junctions_bound_holds_every_response() {
    let day = cases::street_grid();
    let model = Model::new(&day).unwrap();
    for model in [model.in_full().unwrap(), model] {
        let mesh = model.meshes.iter().max_by_key(|it| it.rows.len()).unwrap();
        let (outline, sweep, mut totals) = (&mesh.outline, &mesh.outline.sweep, [0.0; 2]);
        for bus in 1..=outline.kept {
            let unit = || (0..=bus).map(|other| f32::from(other == bus));
            let (exact, loose) = (
                sweep.solve_one(unit().map(Complex32::from)),
                sweep.bound_one(unit()),
            );
            let mut sharp = vec![F32s::ZERO; sweep.slots];
            sharp[bus] = F32s::splat(1.0);
            dispatch!(simd => outline.junctions.as_ref().unwrap().bound(simd, &mut sharp));
            let terminals = sweep.first_terminal..sweep.interface;
            for slot in (1..=outline.kept)
                .chain([sweep.interface])
                .chain(terminals.clone())
            {
                let (own, rounded) = (sharp[slot].0[0], outline.rounding() * loose[slot]);
                assert!(
                    exact[slot].norm() <= own + 2.0 * rounded,
                    "bus {bus}, slot {slot}"
                );
                assert!(
                    rounded <= outline.sharp_rounding() * own + 1e-30,
                    "bus {bus}, slot {slot}"
                );
            }
            totals = terminals.fold(totals, |[own, plain], it| {
                [own + sharp[it].0[0], plain + loose[it]]
            });
        }
        assert!(totals[0] < 0.8 * totals[1], "{totals:?}");
    }
}
