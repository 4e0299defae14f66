//! What only a mesh has: its residuals, and its junctions' matrix.

use grid::lanes::{F32s, dispatch};
use grid::widen;
use num_complex::Complex32;

use super::cases;
use super::pair::{Pair, with_all_pairs};
use crate::physics::lanes::LANES;
use crate::physics::model::Model;
use crate::physics::tube::Scene;

/// A mesh that has settled leaves too little for the test of the noise to see.
#[test]
fn the_noise_covers_a_mesh_that_has_not_settled() {
    let mut tried = 0;
    with_all_pairs(
        60,
        0,
        |Pair {
             claim,
             space,
             widths,
             tube,
             ..
         }| {
            let (model, period, witnesses) = (claim.model, claim.period, &mut space.witnesses);
            let trunk = &mut witnesses.batches[1].trunk;
            for rises in &mut trunk.meshes.rises {
                rises[0].re.0[0] += 0.05;
            }
            trunk.finish((model, witnesses.injections.of(1)), &mut witnesses.scratch);
            let witnesses = &space.witnesses;
            space.terms.of_trunk(model, witnesses);
            let scene = Scene {
                model,
                period,
                witnesses,
            };
            space.tube.fit_trunk(scene, &space.terms, widths).unwrap();

            let trunk = &witnesses.batches[1].trunk;
            // The flows that reach a mesh from another have moved too.
            let is_last = |mesh: &&_| {
                model
                    .meshes
                    .last()
                    .is_some_and(|it| std::ptr::eq(it, *mesh))
            };
            for mesh in model.meshes.iter().filter(is_last) {
                for (row, place) in mesh.rows.clone().zip(mesh.places.clone()) {
                    let [e, i] = [&trunk.meshes.rises, &trunk.meshes.currents]
                        .map(|it| widen(it[place][0].lane(0)));
                    let own = i + e.conj() * i / f64::from(trunk.squares[mesh.root][0].0[0]);
                    let exact =
                        tube.blends.witnesses[LANES][0][model.rows[row].bus as usize].injected;
                    let noise = f64::from(space.tube.buses[place].noise);
                    assert!(
                        noise > 0.9 * (own - exact).norm(),
                        "{noise} for {own} and {exact}"
                    );
                    tried += usize::from((own - exact).norm() > 1e-3);
                }
            }
        },
    );
    assert!(tried > 100, "only {tried} buses were tried");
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
