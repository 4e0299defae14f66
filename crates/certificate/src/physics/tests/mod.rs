//! Holds the prover's bounds against the reference's, term by term. Sampling blends would miss most
//! faults in them, since one bound's slack hides another's.

mod cases;
mod laterals;
mod limits;
mod meshes;
pub mod pair;
mod responses;
mod solutions;
mod split;
mod strands;
mod terms;

use grid::widen;
use num_complex::Complex32;

use super::deviations::Single;
use super::lanes::LANES;
use super::reference::{Deviation, Set, Term};
use pair::{Pair, with_all_pairs};

impl Pair<'_> {
    fn assert_holds(&self, term: Term, found: &Single, exact: &Deviation) {
        let (name, slack, noise) = (&self.case.name, self.slack(), &self.space.follower.noise);
        let holds = |(centre, radius): (Complex32, f32), noise: f32, exact: Set| {
            (widen(centre) - exact.centre).norm()
                + exact
                    .radius
                    .min(exact.half_widths[0].hypot(exact.half_widths[1]))
                <= f64::from(radius + noise) + slack * exact.size()
        };
        assert!(
            holds(found.top, noise.top.1, exact.flows[0]),
            "{name}, {term:?}: {:?} for {:?}",
            found.top,
            exact.flows[0]
        );
        for (bus, (&node, &[least, most])) in self.nodes.iter().zip(&exact.voltages).enumerate() {
            let room = slack * (least.abs() + most.abs()) + 1e-9;
            let [fall, rise] = [0, 1].map(|way| {
                f64::from(found.voltages[node][way] + noise.voltages[node][way].max(0.0)) + room
            });
            assert!(
                -fall <= least && most <= rise,
                "{name}, {term:?}, bus {bus}: {:?} for {least} to {most}",
                found.voltages[node]
            );
        }
        for (place, watched) in self.space.tube.watchlist.ratings.iter().enumerate() {
            let ((centre, radius), scale) = (found.flows[place], watched.rating.scale);
            let own = self
                .network
                .ratings
                .iter()
                .zip(&exact.rated)
                .filter(|it| it.0.branch == watched.rating.branch);
            let least = own.map(|it| it.1.size()).fold(f64::MAX, f64::min);
            let size = f64::from((centre.norm() + radius + noise.flows[place].1) * scale.size);
            assert!(
                size >= (1.0 - slack) * least,
                "{name}, {term:?}, {watched:?}: {size} for {least}"
            );
        }
    }
}

#[test]
fn each_deviation_holds_the_references() {
    let (mut own_sizes, mut exact_sizes) = (0.0, 0.0);
    with_all_pairs(150, 12, |pair| {
        let mut found = pair.follow();
        found.push(pair.space.follower.doubt.clone());
        for ((term, exact), found) in pair.exact().into_iter().zip(found) {
            pair.assert_holds(term, &found, &exact);
            (own_sizes, exact_sizes) = (
                own_sizes + f64::from(found.reach[1]),
                exact_sizes + exact.reach()[1],
            );
        }
    });
    assert!(
        own_sizes < 1.25 * exact_sizes,
        "its voltages rise by {own_sizes}, and the reference's by {exact_sizes}"
    );
}

#[test]
fn the_tube_holds_the_references_blends_and_contracts_no_faster() {
    with_all_pairs(150, 12, |pair| {
        let (name, least) = (&pair.case.name, 1.0 - pair.slack());
        let (own, exact) = (
            f64::from(pair.space.follower.contraction),
            pair.tube.contraction(),
        );
        assert!(
            least * exact <= own && own < 1.0,
            "{name}: {own} for {exact}"
        );
        for (bus, gains) in pair.tube.gains.iter().enumerate().skip(1) {
            if let Some(own) = pair.space.tube.gains[0].get(pair.nodes[bus]) {
                let exact = 2.0 * gains.ratio(0.0) + gains.stray / gains.floor;
                assert!(
                    f64::from(own.per_flow) >= least * exact - 1e-9,
                    "{name}, bus {bus}: {own:?} for {gains:?}"
                );
            }
        }

        // A rating is watched unless no state of the tube comes near it.
        let watched = &pair.space.tube.watchlist.ratings;
        for rating in &pair.network.ratings {
            let states = || pair.tube.blends.witnesses.iter().flatten();
            let own = watched
                .iter()
                .filter(|it| it.rating.branch == rating.branch);
            let is_near = |rows: &Vec<_>| {
                pair.network.rated_flow(rating, rows).norm_sqr() > rows[rating.frame].square
            };
            assert!(
                own.clone().count() > 0 || !states().any(is_near),
                "{name}: branch {}",
                rating.branch
            );
            for (watched, rows) in own.flat_map(|it| states().map(move |rows| (it, rows))) {
                let ([least, most], square) = (
                    watched.bounds.squares.map(f64::from),
                    rows[rating.frame].square,
                );
                assert!(
                    (least - 5e-3..most + 5e-3).contains(&square),
                    "{name}: {watched:?} for {square}"
                );
            }
        }

        // The prover's account of how far blends stray must be within its widths, and no less than this.
        let strays = pair.space.follower.strays(pair.claim.model).unwrap();
        assert!(pair.widths.clone().hold(&strays), "{name}");
        let found = pair.exact();
        let total = |value: &dyn Fn(&Deviation) -> f64| {
            let mut most = [0.0_f64; 3];
            for (term, deviation) in &found {
                let (kind, weight) = match term {
                    Term::Vertex(_) => (0, 1.0),
                    Term::Edge(..) => (1, 0.5),
                    Term::Loads | Term::Shortfall => (2, 1.0),
                };
                most[kind] = most[kind].max(weight * value(deviation));
            }
            (least * most.iter().sum::<f64>()) as f32
        };
        assert!(strays.fall >= total(&|it| -it.reach()[0]), "{name}");
        for (mesh, [moved, fall]) in pair.claim.model.meshes.iter().zip(strays.meshes) {
            let bus = |row: usize| pair.claim.model.rows[row].bus as usize;
            assert!(
                fall >= total(&|it| -it.voltages[bus(mesh.root)][0]),
                "{name}"
            );
            assert!(
                mesh.rows
                    .clone()
                    .all(|row| moved >= total(&|it| it.flows[bus(row)].size())),
                "{name}"
            );
        }
    });
}

/// The power flows stop early, so the states are off. Their own noise must make up for that.
#[test]
fn the_noise_reaches_the_exact_states() {
    with_all_pairs(300, 12, |pair| {
        let (model, name) = (pair.claim.model, &pair.case.name);
        let (exchanges, noise) = (
            pair.space.exchanges(model, pair.claim.skeleton),
            &pair.space.follower.noise,
        );
        for (witness, ends) in pair.tube.blends.witnesses.iter().enumerate() {
            for (end, rows) in ends.iter().enumerate() {
                let miss =
                    (exchanges.arriving[witness][end] + exchanges.noise.0 - rows[0].f).norm();
                assert!(
                    miss <= exchanges.noise.1,
                    "{name}: {miss} for {:?}",
                    exchanges.noise
                );
                for (index, row) in model.rows.iter().enumerate() {
                    let own = pair.space.witnesses.batches[witness / LANES].trunk.linear[index]
                        [end]
                        .0[witness % LANES];
                    let (miss, [fall, rise]) = (
                        rows[row.bus as usize].square - f64::from(own),
                        noise.voltages[index].map(f64::from),
                    );
                    assert!(
                        -fall <= miss && miss <= rise,
                        "{name}: {miss} for {fall} and {rise}"
                    );
                }
            }
        }
    });
}
