//! The smaller parts of the bounds on rings and strands. Under true gains, the slack of the larger
//! parts hides them. So each of these sweeps one term with a gain raised, and looks for what that must add.

use grid::lanes::{F32s, dispatch};

use super::sources::{Group, Sources};
use super::sweep::{Deviations, Sweeper};
use crate::physics::tests::pair::{Pair, with_all_pairs};
use crate::physics::tube::{RingGain, Tube};

/// Follows the first group of edges, with every given voltage at `swing`.
fn follow(pair: &Pair, tube: &Tube, swing: f32) -> Deviations {
    let (model, mut found) = (pair.claim.model, Deviations::default());
    let sources = Sources {
        model,
        tube,
        kind: 0,
        group: Some(Group::new(
            &pair.space.terms,
            pair.space.witnesses.batches(),
        )),
        given: Some(&vec![[F32s::splat(swing); 2]; model.nodes()]),
        reads_currents: true,
        reads_doubts: false,
        top: [F32s::ZERO; 2],
    };
    Sweeper::default().run(&sources, &mut found);
    found
}

fn gain(tube: &mut Tube, mesh: usize) -> &mut RingGain {
    tube.meshes[mesh].ring.as_mut().unwrap()
}

/// The width of a row's step, in the first lane.
fn width(pair: &Pair, found: &Deviations, row: usize) -> f32 {
    let both = |row: usize| found.voltages[row][0].0[0] + found.voltages[row][1].0[0];
    both(row) - both(pair.claim.model.rows[row].parent as usize)
}

#[test]
fn a_rings_gains_each_add_their_part() {
    let mut tried = 0;
    with_all_pairs(60, 2, |pair| {
        let (model, mut tube) = (pair.claim.model, pair.space.tube.clone());
        let Some(index) = tube.meshes.iter().rposition(|it| it.ring.is_some()) else {
            return;
        };
        let (row, moved) = (model.meshes[index].rows.start, |found: &Deviations| {
            found.meshes[index].0[0]
        });
        tube.meshes[index].contraction = 0.0;
        let first = moved(&follow(pair, &tube, 0.0));

        // |y_e| <= first + κ (|y_e| + |e/w| |y_w|), which a true solution may meet.
        tube.meshes[index].contraction = 0.5;
        gain(&mut tube, index).ratio = 0.25;
        assert!(moved(&follow(pair, &tube, 0.0)) >= 2.0 * first);
        assert!(moved(&follow(pair, &tube, 1.0)) >= 2.0 * first + 0.25);

        // γ adds to a step either way.
        let before = width(pair, &follow(pair, &tube, 0.0), row);
        gain(&mut tube, index).row.per_flow += 10.0;
        assert!(width(pair, &follow(pair, &tube, 0.0), row) - before >= 0.99 * 40.0 * first);

        // No weighted sum has more than its peak times S, and turns that change add that again.
        let ring = model.meshes[index].ring.as_ref().unwrap();
        tube.meshes[index].contraction = 0.0;
        gain(&mut tube, index).steepness += 1.0;
        let [active, ..] = pair.space.terms.rings.of(pair.space.witnesses.batches())[ring.place];
        assert!(moved(&follow(pair, &tube, 0.0)) - first >= 0.9 * ring.rise.peak * active.0[0]);

        // Turns that are further from 1 add that share of the whole sum.
        let before = moved(&follow(pair, &tube, 0.0));
        gain(&mut tube, index).turn += 1.0;
        assert!(moved(&follow(pair, &tube, 0.0)) - before >= 0.9 * ring.rise.whole * active.0[0]);
        tried += usize::from(first > 0.0);
    });
    assert!(tried > 10, "only {tried} rings were tried");
}

#[test]
fn a_strands_own_e_move_its_steps() {
    let mut tried = 0;
    with_all_pairs(60, 4, |pair| {
        let (model, mut tube) = (pair.claim.model, pair.space.tube.clone());
        for (index, mesh) in model
            .meshes
            .iter()
            .enumerate()
            .filter(|it| pair.space.tube.meshes[it.0].ring.is_none())
        {
            let Some(strand) = mesh.outline.strands.first() else {
                continue;
            };
            let row = mesh.rows.start + strand.buses.start;
            tube.meshes[index].strands[0].ratio = 0.25;
            let before = width(pair, &follow(pair, &tube, 1.0), row);
            // Each of its buses is moved by a quarter at least, and a step has twice its e.
            tube.meshes[index].strands[0].held += 1.0;
            assert!(width(pair, &follow(pair, &tube, 1.0), row) - before >= 0.99);
            tried += 1;
        }
    });
    assert!(tried > 2, "only {tried} strands were tried");
}

#[test]
fn a_clusters_unit_holds_that_of_each_of_its_nodes() {
    let mut above_their_leaders = 0;
    with_all_pairs(60, 2, |pair| {
        let (model, tube, mut own) = (pair.claim.model, &pair.space.tube, Deviations::default());
        let rising = [F32s::ZERO, F32s::splat(1.0)];
        let sources = Sources {
            model,
            tube,
            kind: 0,
            group: None,
            given: Some(&vec![rising; model.nodes()]),
            reads_currents: false,
            reads_doubts: false,
            top: [F32s::ZERO; 2],
        };
        Sweeper::default().run(&sources, &mut own);
        let mut closed = Deviations {
            voltages: vec![Default::default(); model.nodes()],
            reach: rising,
            ..Deviations::default()
        };
        let unit = &pair.space.follower.unit;
        dispatch!(simd => unit.close(simd, &mut closed, 0..model.nodes(), &Default::default()));
        let rise = |found: &Deviations, node: usize| found.voltages[node][1].0[0];
        for node in 0..model.nodes() {
            let leader = tube.clusters.leader(node);
            assert!(
                rise(&closed, leader) >= rise(&own, node),
                "{}, node {node}",
                pair.case.name
            );
            above_their_leaders += usize::from(rise(&own, node) > 1.2 * rise(&own, leader));
        }
    });
    assert!(above_their_leaders > 0);
}

/// What the closed voltages feed back, swept afresh, must be within what the closing added.
#[test]
fn the_zones_hold_all_that_their_swings_feed_back() {
    let mut tried = 0;
    with_all_pairs(150, 12, |pair| {
        let (model, tube) = (pair.claim.model, &pair.space.tube);
        let is_below = |node: usize| {
            let lateral = node.checked_sub(model.rows.len());
            let first = lateral.map_or(node, |it| model.laterals[it].parent);
            let above = |&row: &usize| (row > 0).then(|| model.rows[row].parent as usize);
            let grids = || model.meshes.iter().filter(|it| it.is_street_grid());
            std::iter::successors(Some(first), above)
                .any(|row| grids().any(|it| it.rows.contains(&row)))
        };
        let spans = |swings: [f32; 2]| {
            let span = |node| [F32s::splat(swings[usize::from(is_below(node))]); 2];
            Vec::from_iter((0..model.nodes()).map(span))
        };
        let own = spans([0.05, 1.0]);
        let mut closed = Deviations {
            voltages: own.clone(),
            reach: [F32s::splat(1.0); 2],
            flows: vec![Default::default(); tube.watchlist.len()],
            meshes: vec![F32s::ZERO; model.meshes.len()],
            ..Deviations::default()
        };
        if !dispatch!(simd => pair.space.follower.zones.close(simd, &mut closed, &tube.clusters)) {
            return;
        }
        tube.clusters.spread(&mut closed.voltages);
        let above = (0..model.nodes()).filter(|&node| !is_below(node));
        let above = above
            .map(|node| closed.voltages[node][1].0[0])
            .fold(0.0, f32::max);
        let sources = Sources {
            model,
            tube,
            kind: 0,
            group: None,
            given: Some(&spans([above, closed.reach[1].0[0]])),
            reads_currents: true,
            reads_doubts: false,
            top: [F32s::ZERO; 2],
        };
        let mut fed = Deviations::default();
        Sweeper::default().run(&sources, &mut fed);
        let holds = |added: f32, fed: f32| {
            assert!(
                added >= 0.9999 * fed,
                "{}: {added} for {fed}",
                pair.case.name
            )
        };
        for ((closed, own), fed) in closed.voltages.iter().zip(&own).zip(&fed.voltages) {
            (0..2).for_each(|way| holds(closed[way].0[0] - own[way].0[0] + 3e-7, fed[way].0[0]));
        }
        holds(closed.reach[0].0[0] - 1.0 + 3e-7, fed.reach[0].0[0]);
        for (closed, fed) in closed
            .flows
            .iter()
            .zip(&fed.flows)
            .chain([(&closed.top, &fed.top)])
        {
            holds(closed.lane(0).1, fed.lane(0).0.norm() + fed.lane(0).1);
        }
        for (closed, fed) in closed.meshes.iter().zip(&fed.meshes) {
            holds(closed.0[0], fed.0[0]);
        }
        tried += 1;
    });
    assert!(tried > 2, "only {tried} street grids were tried");
}

#[test]
fn a_route_leaves_every_watched_flow_as_it_was() {
    let mut shorter = 0;
    with_all_pairs(60, 12, |pair| {
        let (model, mut tube) = (pair.claim.model, pair.space.tube.clone());
        for (mesh, gain) in model.meshes.iter().zip(&mut tube.meshes) {
            let routes = gain.routes.take();
            shorter += usize::from(
                routes.is_some_and(|it| it[1].steps.count() < mesh.outline.sweep.count()),
            );
        }
        let [routed, whole] =
            [&pair.space.tube, &tube].map(|it| format!("{:?}", follow(pair, it, 0.1)));
        assert!(routed == whole, "{}", pair.case.name);
    });
    assert!(shorter > 0);
}
