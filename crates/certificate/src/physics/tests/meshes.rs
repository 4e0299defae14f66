//! What only a mesh has: its residuals, its junctions' matrix and its strands.

use grid::lanes::{F32s, dispatch};
use grid::{Complex, widen};
use num_complex::Complex32;

use super::cases;
use super::pair::{Pair, with_all_pairs};
use crate::physics::lanes::LANES;
use crate::physics::model::{Model, Reading};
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

/// Each coefficient of a strand, against the response of the whole mesh's dense matrix.
#[test]
fn the_strands_hold_the_references() {
    let mut tried = [0; 2];
    with_all_pairs(150, 12, |pair| {
        let (model, name) = (pair.claim.model, &pair.case.name);
        let holds = |own: f32, exact: f64| exact <= f64::from(own) + 1e-7;
        for mesh in &model.meshes {
            let bus = |place: usize| model.rows[mesh.rows.start + place].bus as usize;
            let plain = &pair.network.meshes[pair.network.layout.mesh_of[bus(0)].unwrap()];
            for (index, strand) in mesh.outline.strands.iter().enumerate() {
                let ends = strand
                    .ends
                    .map(|slot| slot.checked_sub(1).map_or(plain.root, bus));
                let buses = Vec::from_iter(strand.members.iter().map(|it| bus(it.bus)));
                let exact = pair.network.strand(ends, &buses);
                let [first, last] = strand.blends.map(f64::from);
                for (k, member) in strand.members.iter().enumerate() {
                    let alpha = exact.alphas[k];
                    let blend = first + f64::from(member.along) * (last - first);
                    assert!(holds(strand.skew, (alpha - blend).norm()), "{name}");
                    assert!(
                        holds(strand.stretch, alpha.norm() + (1.0 - alpha).norm()),
                        "{name}"
                    );
                    assert!(
                        exact
                            .z
                            .iter()
                            .all(|row| holds(member.most_rise, row[k].norm())),
                        "{name}"
                    );
                    for end in 0..2 {
                        assert!(
                            (widen(member.shares[end].value) - exact.shares[k][end]).norm() < 1e-6,
                            "{name}"
                        );
                        assert!(
                            holds(member.weights[end], [alpha, 1.0 - alpha][end].norm()),
                            "{name}"
                        );
                    }
                    tried[0] += 1;
                }

                for (reading, rating) in mesh
                    .outline
                    .readings
                    .iter()
                    .zip(&model.ratings[mesh.ratings.clone()])
                {
                    let gauge = match reading {
                        Reading::Strand(own, gauge) if *own == index => gauge,
                        _ => continue,
                    };
                    // One end may stand for a tighter limit at the other, and then has another scale.
                    let branch = &pair.case.day.network.branches[rating.branch];
                    if branch.limits[0] * branch.tap.norm() > 1.0001 * branch.limits[1] {
                        continue;
                    }
                    // It must hold the response to each bus's current, at one of the branch's ends.
                    let holds_all = |weights: &[Complex]| {
                        plain.buses.iter().zip(weights).all(|(&source, weight)| {
                            let [a, b] = ends.map(|end| plain.impedance(end, source));
                            let member = buses.iter().position(|&it| it == source);
                            let [to_a, to_b] =
                                member.map_or([Complex::ZERO; 2], |k| exact.shares[k]);
                            let signed = gauge.weights.iter().zip([a - b, to_a, to_b]);
                            let signed: Complex =
                                signed.map(|(own, part)| widen(own.value) * part).sum();
                            let rest = gauge.per_current * f32::from(member.is_some())
                                + gauge.per_rise * b.norm() as f32;
                            holds(
                                rest,
                                (weight - signed).norm()
                                    - 3e-4 * (signed.norm() + a.norm() + b.norm())
                                    - 1e-6,
                            )
                        })
                    };
                    assert!(
                        pair.network.weights(rating.branch).any(holds_all),
                        "{name}: {gauge:?}"
                    );
                    tried[1] += 1;
                }
            }
        }
    });
    assert!(tried.iter().all(|&count| count > 100), "only {tried:?}");
}
