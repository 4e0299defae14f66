//! Holds the prover's deviations against true power flows. The reference shares the derivation of
//! each bound, so it would share a fault in that.

use grid::{Complex, widen};

use super::pair::with_all_pairs;
use crate::physics::reference::Row;

#[test]
fn the_middle_of_each_edge_solves_within_its_deviation() {
    let (mut rings, mut strands, mut nearest) = (0, 0, 0.0_f64);
    with_all_pairs(300, 12, |pair| {
        let (case, skeleton) = (pair.case, pair.claim.skeleton);
        let found = pair.follow();
        let (noise, blends) = (&pair.space.follower.noise, pair.tube.blends);
        // Each edge's comes twice.
        for (index, found) in found[skeleton.vertices.len()..].iter().enumerate() {
            let (ends, end) = (skeleton.edges[index / 2].ends, index % 2);
            let [one, other] = ends.map(|it| &case.outputs[it][end]);
            let outputs = Vec::from_iter(one.iter().zip(other).map(|(a, b)| 0.5 * (a + b)));
            let (exchange, voltages) = case
                .day
                .solve(&case.period, &outputs, case.day.band[end])
                .unwrap();
            let (exact, own) = (
                pair.network.state(&voltages, exchange),
                ends.map(|it| &blends.witnesses[it][end]),
            );
            // The weight is a quarter. The noise is on the witnesses' side as well as on the solution's.
            let apart = |value: &dyn Fn(&[Row]) -> Complex| {
                4.0 * value(&exact) - 2.0 * (value(own[0]) + value(own[1]))
            };
            let noisy = |size: f32| 8.0 * f64::from(size) + 1e-8;

            let miss = (apart(&|rows| rows[0].f) - widen(found.top.0)).norm();
            assert!(
                miss <= f64::from(found.top.1) + noisy(noise.top.1),
                "{}: {miss} for {:?}",
                case.name,
                found.top
            );
            for (bus, &node) in pair.nodes.iter().enumerate() {
                let (moved, [fall, rise]) = (
                    apart(&|rows| rows[bus].square.into()).re,
                    found.voltages[node].map(f64::from),
                );
                let room = noisy(noise.voltages[node][0].max(noise.voltages[node][1]));
                assert!(
                    (-fall - room..=rise + room).contains(&moved),
                    "{}, bus {bus}: {moved} for {fall} and {rise}",
                    case.name
                );
                let is_in_a_ring = pair.network.layout.mesh_of[bus]
                    .is_some_and(|it| pair.network.meshes[it].is_ring);
                nearest = nearest.max(f64::from(is_in_a_ring) * moved / (rise + room));
            }
            for (place, watched) in pair.space.tube.watchlist.ratings.iter().enumerate() {
                let ratings = pair
                    .network
                    .ratings
                    .iter()
                    .filter(|it| it.branch == watched.rating.branch);
                let moved = ratings.map(|rating| {
                    let flow = |rows: &[Row]| {
                        pair.network.rated_flow(rating, rows)
                            - rating.beta * rows[rating.frame].square
                    };
                    apart(&flow).norm()
                });
                let (moved, (centre, radius)) =
                    (moved.fold(f64::MAX, f64::min), found.flows[place]);
                let most = f64::from(centre.norm() + radius) + noisy(noise.flows[place].1);
                assert!(
                    moved <= most * f64::from(watched.rating.scale.size),
                    "{}: {moved} for {most}, {watched:?}",
                    case.name
                );
            }
        }
        for mesh in &pair.space.tube.meshes {
            rings += usize::from(mesh.ring.is_some());
            strands += usize::from(mesh.ring.is_none() && !mesh.strands.is_empty());
        }
    });
    assert!(
        rings > 20 && strands > 20,
        "only {rings} rings, and {strands} meshes with strands"
    );
    assert!(nearest > 0.9, "only {nearest} of a ring's rise was used");
}
