//! Holds a strand's coefficients and sums against the reference's.

use grid::{Complex, widen};
use num_complex::Complex32;

use super::cases;
use super::pair::{with_all_pairs, with_pair};
use crate::physics::lanes::LANES;
use crate::physics::model::{Model, Reading};

/// Each coefficient of a strand, against the response of the whole mesh's dense matrix.
#[test]
fn the_strands_hold_the_references() {
    let mut tried = [0; 2];
    with_all_pairs(150, 12, |pair| {
        let (model, name) = (pair.claim.model, &pair.case.name);
        let holds = |own: f32, exact: f64| exact <= f64::from(own) + 1e-7;
        for (place, mesh) in model.meshes.iter().enumerate() {
            let bus = |place: usize| model.rows[mesh.rows.start + place].bus as usize;
            let plain = &pair.network.meshes[pair.network.layout.mesh_of[bus(0)].unwrap()];
            for (index, strand) in mesh.outline.strands.iter().enumerate() {
                let ends = strand
                    .ends
                    .map(|slot| slot.checked_sub(1).map_or(plain.root, bus));
                let buses = Vec::from_iter(strand.members.iter().map(|it| bus(it.bus)));
                let exact = pair.network.strand(ends, &buses);
                if let Some(gain) = pair.space.tube.meshes[place].strands.get(index) {
                    let own = &pair.space.tube.buses[mesh.places.clone()][strand.buses.clone()];
                    let held = |z: &Vec<Complex>| {
                        z.iter()
                            .zip(own)
                            .map(|(z, it)| z.norm() * f64::from(it.per_rise))
                            .sum()
                    };
                    assert!(exact.z.iter().all(|z| holds(gain.held, held(z))), "{name}");
                }
                let [first, last] = strand.blends.map(f64::from);
                for (k, member) in strand.members.iter().enumerate() {
                    let alpha = exact.alphas[k];
                    let blend = first + f64::from(strand.along[k]) * (last - first);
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

#[test]
fn an_outline_bounds_each_terminals_response() {
    let day = cases::street_grid();
    let (model, mut tried) = (Model::new(&day).unwrap(), 0);
    for mesh in &model.meshes {
        let sweep = &mesh.whole.sweep;
        for bus in 0..mesh.rows.len() {
            let unit = || (0..=bus + 1).map(|slot| f32::from(slot == bus + 1));
            let (exact, loose) = (
                sweep.solve_one(unit().map(Complex32::from)),
                sweep.bound_one(unit()),
            );
            let bounds = mesh
                .outline
                .bound_terminals_once((0..mesh.rows.len()).map(|other| f32::from(other == bus)));
            for (slot, own) in (sweep.first_terminal..).zip(bounds) {
                let rounded = 2.0 * mesh.rounding() * loose[slot];
                assert!(
                    exact[slot].norm() <= own + rounded,
                    "bus {bus}, slot {slot}"
                );
            }
            tried += usize::from(bus >= mesh.outline.kept);
        }
    }
    assert!(tried > 100, "only {tried} buses were in strands");
}

/// In the middle of each edge. The slack of the rest of a deviation would hide a fault in these.
#[test]
fn a_strands_sums_hold_its_own_steps() {
    let (mut tried, street_grid) = (0, cases::generated(3));
    with_pair(&street_grid, false, |pair| {
        let (model, first_edge) = (pair.claim.model, pair.space.witnesses.batches() * LANES);
        let (tube, outlines) = (&pair.space.tube, &pair.space.terms.meshes);
        for (index, mesh) in model
            .meshes
            .iter()
            .enumerate()
            .filter(|it| tube.meshes[it.0].ring.is_none())
        {
            let bus = |slot: usize| {
                model.rows[slot
                    .checked_sub(1)
                    .map_or(mesh.root, |it| mesh.rows.start + it)]
                .bus as usize
            };
            for (strand, &place) in mesh.outline.strands.iter().zip(&outlines.places[index].1) {
                let buses = Vec::from_iter(strand.buses.clone().map(|it| bus(1 + it)));
                let exact = pair.network.strand(strand.ends.map(bus), &buses);
                for (term, edge) in (first_edge..).zip(&pair.claim.skeleton.edges) {
                    // Four times the current that the blend leaves, and its variance.
                    let leaves = |&bus: &usize| {
                        let [j, k] = edge.ends.map(|it| pair.tube.blends.witnesses[it][0][bus]);
                        let (weight, apart) = (2.0 * j.w * k.w / (j.w + k.w), j.u() - k.u());
                        let turn = (1.0 + (j.f + k.f) / (j.w + k.w)).conj().inv();
                        (
                            turn * weight * apart.conj() * (j.i / j.w - k.i / k.w),
                            weight * apart.norm_sqr(),
                        )
                    };
                    let leaves = Vec::from_iter(buses.iter().map(leaves));
                    let sums = outlines.strands.of(term / LANES)[place];
                    let [.., most, first, last, radius] =
                        sums.map(|it| f64::from(it.0[term % LANES]));
                    for ((z, (_, variance)), along) in exact.z.iter().zip(&leaves).zip(strand.along)
                    {
                        let rise: Complex = z.iter().zip(&leaves).map(|(z, own)| z * own.0).sum();
                        let (step, slack) = (
                            2.0 * rise.re - variance,
                            pair.slack() * (variance + most) + 1e-9,
                        );
                        let off = step - first - f64::from(along) * (last - first);
                        assert!(
                            off.abs() <= radius + slack && rise.norm() <= most + slack,
                            "{edge:?}: {off} for {radius}",
                            edge = edge.ends
                        );
                        tried += 1;
                    }
                }
            }
        }
    });
    assert!(tried > 1000, "only {tried} were tried");
}
