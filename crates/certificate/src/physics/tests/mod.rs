//! Holds the prover's bounds against the reference's, term by term. Sampling blends would miss most
//! faults in them, since one bound's slack hides another's.

mod cases;
mod limits;

use grid::lanes::{F32s, dispatch};
use grid::{Complex, widen};
use num_complex::Complex32;

use super::deviations::{Deviations, Single};
use super::enclosure::{Claim, Enclosure};
use super::lanes::LANES;
use super::model::Model;
use super::reference::{self, Blends, Deviation, Network, Set, Term};
use super::tube::{RISE, Scene, Widths};
use cases::Case;

/// One case, with the prover's tube and the reference's of the same widths.
struct Pair<'a> {
    case: &'a Case,
    claim: Claim<'a>,
    space: Enclosure,
    widths: Widths,
    network: &'a Network,
    tube: reference::Tube<'a>,
    /// For each bus, its node.
    nodes: Vec<usize>,
}

/// Runs a test on a case, with or without laterals. `None` if the prover finds no tube.
fn with_pair<T>(case: &Case, is_thorough: bool, test: impl FnOnce(&mut Pair) -> T) -> Option<T> {
    let (mut model, skeleton) = (Model::new(&case.day).unwrap(), &cases::skeleton());
    if is_thorough {
        model = model.in_full().unwrap();
    }
    let claim = Claim {
        model: &model,
        period: &case.period,
        skeleton,
        is_thorough,
    };
    let mut space = Enclosure::default();
    let widths = space
        .find(claim, &mut |slot, end, outputs| {
            case.write(slot, end, outputs)
        })
        .ok()??;

    let buses = case.day.network.buses.len();
    let (mut nodes, mut axes) = (vec![0; buses], vec![Complex::ONE; buses]);
    for (index, row) in model.rows.iter().enumerate() {
        (nodes[row.bus as usize], axes[row.bus as usize]) = (index, widen(row.axis));
    }
    for bundle in &model.bundles {
        for (place, lateral) in bundle.laterals.clone().enumerate() {
            for row in bundle
                .places(place, model.laterals[lateral].rows)
                .map(|it| &bundle.rows[it])
            {
                (nodes[row.bus as usize], axes[row.bus as usize]) =
                    (model.rows.len() + lateral, widen(row.axis));
            }
        }
    }
    let mut own = reference::Widths {
        falls: vec![widths.fall.into(); buses],
        meshes: vec![0.0; buses],
        fall: widths.fall.into(),
        rise: RISE.into(),
    };
    for (mesh, &[width, fall]) in model.meshes.iter().zip(&widths.meshes) {
        for bus in model.rows[mesh.rows.clone()]
            .iter()
            .map(|row| row.bus as usize)
        {
            (own.meshes[bus], own.falls[bus]) = (width.into(), fall.into());
        }
    }
    let network = &Network::new(&case.day);
    let blends = &Blends::new((&case.day, &case.period), network, &case.outputs)?;
    let tube = reference::Tube::new(blends, &own, axes);
    Some(test(&mut Pair {
        case,
        claim,
        space,
        widths,
        network,
        tube,
        nodes,
    }))
}

/// Every small case and some generated ones, each both ways. Most must have a tube.
fn with_all_pairs(small: u64, generated: u64, mut test: impl FnMut(&mut Pair)) {
    let (cases, mut tried) = (
        (0..small)
            .map(cases::small)
            .chain((0..generated).map(cases::generated)),
        0,
    );
    for case in cases {
        for is_thorough in [true, false] {
            tried += u64::from(with_pair(&case, is_thorough, &mut test).is_some());
        }
    }
    assert!(
        10 * tried > 17 * (small + generated),
        "only {tried} had a tube"
    );
}

impl Pair<'_> {
    /// The reference's deviations: of the vertices, of the edges, and last of all forecast error.
    fn exact(&self) -> Vec<(Term, Deviation)> {
        let skeleton = self.claim.skeleton;
        let vertices = (0..skeleton.vertices.len()).map(Term::Vertex);
        let terms = vertices.chain(
            skeleton
                .edges
                .iter()
                .flat_map(|it| [0, 1].map(|end| Term::Edge(it.ends, end))),
        );
        let found = terms.map(|term| (term, self.tube.deviation(term)));
        found.chain([(Term::Loads, self.tube.doubt())]).collect()
    }

    /// The prover's. Each edge's comes twice, since it holds both ends of the band.
    fn follow(&mut self) -> Vec<Single> {
        let (
            Claim {
                model,
                period,
                skeleton,
                is_thorough,
            },
            space,
        ) = (self.claim, &mut self.space);
        let (scene, mut found) = (
            Scene {
                model,
                period,
                witnesses: &space.witnesses,
            },
            Vec::new(),
        );
        let mut take = |deviations: &Deviations, lane: usize| {
            found.push(Single::default());
            found.last_mut().unwrap().take(deviations, lane);
        };
        for group in 0..space.terms.groups() {
            space
                .follower
                .follow((scene, &space.tube), &space.terms, group, is_thorough)
                .unwrap();
            let left = match group.checked_sub(space.witnesses.batches()) {
                None => skeleton.vertices.len() - group * LANES,
                Some(index) => skeleton.edges.len() - index * LANES,
            };
            let times = 1 + usize::from(group >= space.witnesses.batches());
            (0..times * left.min(LANES)).for_each(|it| take(&space.follower.found, it / times));
        }
        found
    }

    /// The share of its own size by which a bound may fall short of the reference's. The two round
    /// their sets differently, and unless the prover is thorough its states are a little off.
    fn slack(&self) -> f64 {
        if self.claim.is_thorough { 1e-3 } else { 2e-2 }
    }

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
                let ([least, most], square) =
                    (watched.squares.map(f64::from), rows[rating.frame].square);
                assert!(
                    (least - 5e-3..most + 5e-3).contains(&square),
                    "{name}: {watched:?} for {square}"
                );
            }
        }

        // The prover's account of how far blends stray must be within its widths, and no less than this.
        let strays = pair.space.follower.strays().unwrap();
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
            pair.space.exchanges(pair.claim.skeleton),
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

/// A street grid's junctions must bound each current's response, and by much less than the sweep does.
#[test]
fn the_junctions_bound_holds_every_response() {
    let day = cases::street_grid();
    let model = Model::new(&day).unwrap();
    let mesh = model
        .meshes
        .iter()
        .max_by_key(|mesh| mesh.rows.len())
        .unwrap();
    let (sweep, mut totals) = (&mesh.sweep, [0.0; 2]);
    for bus in 1..=mesh.rows.len() {
        let unit = || (0..=bus).map(|other| f32::from(other == bus));
        let (exact, loose) = (
            sweep.solve_one(unit().map(Complex32::from)),
            sweep.bound_one(unit()),
        );
        let mut sharp = vec![F32s::ZERO; sweep.slots];
        sharp[bus] = F32s::splat(1.0);
        dispatch!(simd => mesh.junctions.as_ref().unwrap().bound(simd, &mut sharp));
        let terminals = sweep.first_terminal..sweep.first_terminal + mesh.ratings.len();
        for slot in (1..=mesh.rows.len())
            .chain([sweep.interface])
            .chain(terminals.clone())
        {
            let (own, rounded) = (sharp[slot].0[0], mesh.rounding() * loose[slot]);
            assert!(
                exact[slot].norm() <= own + 2.0 * rounded,
                "bus {bus}, slot {slot}"
            );
            assert!(
                rounded <= mesh.sharp_rounding() * own + 1e-30,
                "bus {bus}, slot {slot}"
            );
        }
        totals = terminals.fold(totals, |[own, plain], it| {
            [own + sharp[it].0[0], plain + loose[it]]
        });
    }
    assert!(totals[0] < 0.8 * totals[1], "{totals:?}");
}
