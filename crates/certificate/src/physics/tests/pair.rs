//! Runs the prover and the reference on one case, in tubes of the same widths.

use grid::{Complex, widen};

use super::cases::{self, Case};
use crate::physics::deviations::{Deviations, Single};
use crate::physics::enclosure::{Claim, Enclosure};
use crate::physics::lanes::LANES;
use crate::physics::model::Model;
use crate::physics::reference::{self, Blends, Deviation, Network, Term};
use crate::physics::tube::{Scene, Widths, most_rise};

/// One case, with the prover's tube and the reference's of the same widths.
pub struct Pair<'a> {
    pub case: &'a Case,
    pub claim: Claim<'a>,
    pub space: Enclosure,
    pub widths: Widths,
    pub network: &'a Network,
    pub tube: reference::Tube<'a>,
    /// For each bus, its node.
    pub nodes: Vec<usize>,
}

/// Runs a test on a case, with or without laterals. `None` if the prover finds no tube.
pub fn with_pair<T>(
    case: &Case,
    is_thorough: bool,
    test: impl FnOnce(&mut Pair) -> T,
) -> Option<T> {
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
    for (index, lateral) in model.laterals.iter().enumerate() {
        for row in &model.lateral_rows[lateral.rows.clone()] {
            (nodes[row.bus as usize], axes[row.bus as usize]) =
                (model.rows.len() + index, widen(row.axis));
        }
    }
    let mut own = reference::Widths {
        falls: vec![widths.fall.into(); buses],
        meshes: vec![0.0; buses],
        fall: widths.fall.into(),
        rise: most_rise(&model).into(),
    };
    for (mesh, &[width, fall]) in model.meshes.iter().zip(&widths.meshes) {
        for bus in model.rows[mesh.rows.clone()]
            .iter()
            .map(|row| row.bus as usize)
        {
            (own.meshes[bus], own.falls[bus]) = (width.into(), fall.into());
        }
    }
    let mut network = Network::new(&case.day);
    let meshes = model.meshes.iter().zip(&space.tube.meshes);
    for (mesh, _) in meshes.filter(|it| it.1.ring.is_some()) {
        let bus = model.rows[mesh.rows.start].bus as usize;
        network.meshes[network.layout.mesh_of[bus].unwrap()].is_ring = true;
    }
    let network = &network;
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
pub fn with_all_pairs(small: u64, generated: u64, mut test: impl FnMut(&mut Pair)) {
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
    pub fn exact(&self) -> Vec<(Term, Deviation)> {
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
    pub fn follow(&mut self) -> Vec<Single> {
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
            (space.tube.clusters).spread(&mut space.follower.found.voltages);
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
    pub fn slack(&self) -> f64 {
        if self.claim.is_thorough { 1e-3 } else { 2e-2 }
    }
}
