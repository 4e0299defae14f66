//! A mesh, as one step of the sweep from the leaves to the interface.
//!
//! Multiply its voltages and currents by the conjugate of its root's voltage, whose square is w.
//! The root's angle then drops out. A bus with flow F injects a scaled current i, and its scaled
//! voltage is w + e, where e = Z i is linear. What is left to solve is
//!
//! ```text
//! w (F - i) = e* i
//! ```
//!
//! Each bus then gets a row with e as its flow, since its squared voltage is `w + 2 Re e + |e|²/w`.
//! That row passes nothing on. The root gets its share of the currents.

use std::collections::BTreeMap;
use std::ops::Range;

use grid::lanes::{F32s, dispatch, prelude::*};
use grid::{Complex, Day};

use super::circuit::{Circuit, Link, pivots};
use super::cuts::{Burden, Path};
use super::disc::abs;
use super::layout::Layout;
use super::outline::Outline;
use super::rating::Rated;
use super::responses::Responses;
use super::ring::Ring;
use super::row::Outlet;
use crate::physics::error::Unproven;

/// A smaller bound on a current is not worth a sweep of its own.
const LARGE_SHARE: f32 = 0.08;

#[derive(Clone, Debug)]
pub struct Mesh {
    /// The row of its root, and those of its other buses.
    pub root: usize,
    pub rows: Range<usize>,
    pub outlet: Outlet,
    /// Its buses' places among those of all meshes, but for the roots.
    pub places: Range<usize>,
    /// Its terminals' places in the model's list of ratings.
    pub ratings: Range<usize>,
    /// With every bus kept. It serves the states, and all that every blend has alike.
    pub whole: Outline,
    /// It serves the terms, unless a proof takes the mesh as a ring.
    pub outline: Outline,
    pub ring: Option<Ring>,
    /// The most by which the share of any bus's current that reaches the root differs from 1.
    pub skew: f32,
    responses: Responses,
}

impl Mesh {
    /// Whether it has junctions, and is too large or too loaded to be a ring.
    pub fn is_street_grid(&self) -> bool {
        self.ring.is_none() && self.outline.junctions.is_some()
    }

    pub fn rounding(&self) -> f32 {
        self.whole.rounding().max(self.outline.rounding())
    }

    /// Lowers a `bound` on a terminal's current by its own response, if that is a large share of its rating.
    #[inline(always)]
    pub fn sharpened(&self, terminal: usize, bound: f32, currents: &[f32]) -> f32 {
        match bound > LARGE_SHARE {
            true => bound.min(self.responses.bound(&self.whole.sweep, terminal, currents)),
            false => bound,
        }
    }

    /// The same in lanes, and with no regard for rounding.
    pub fn sharpen_roughly(&self, terminal: usize, bounds: &mut F32s, currents: &[F32s]) {
        if bounds.0.iter().any(|it| *it > LARGE_SHARE)
            && let Some(sizes) = (self.responses).sizes(&self.whole.sweep, terminal, currents.len())
        {
            dispatch!(simd => {
                let (plain, mut sum) = (bounds.load(simd), F32s::ZERO.load(simd));
                for (&size, current) in sizes.iter().zip(currents) {
                    sum += current.load(simd) * size;
                }
                bounds.store(plain.simd_gt(LARGE_SHARE).select(plain.min(sum), plain));
            });
        }
    }

    /// Takes bounds on the buses' currents, and gives those on their e.
    pub fn moved_by(&self, currents: impl Iterator<Item = f32>) -> Vec<f32> {
        let mut slots = (self.whole.bare_sweep).bound_one([0.0].into_iter().chain(currents));
        slots.truncate(1 + self.rows.len());
        slots.remove(0);
        slots
    }

    /// Takes bounds on the buses' currents, and gives those on every slot of the whole's longer sweep.
    pub fn bound(&self, currents: impl Iterator<Item = f32>) -> Vec<f32> {
        (self.whole.sweep).bound_one([0.0].into_iter().chain(currents))
    }
}

/// The meshes in order of their rows, with no slots yet. `cuts` has each one's strands. With none, there are no rings either.
pub fn meshes(
    (day, circuit, layout): (&Day, &Circuit, &Layout),
    (cuts, burdens): (Option<&[Vec<Path>]>, &[Burden]),
    rated: &Rated,
    row_of: &[usize],
) -> Result<Vec<Mesh>, Unproven> {
    let mut links = vec![Vec::new(); layout.meshes.len()];
    for link in &circuit.links {
        if let Some(mesh) = layout.mesh_of[layout.lower([link.high, link.low])] {
            // Its currents have its twist.
            let couplings = link
                .couplings
                .map(|it| it * layout.twists[layout.meshes[mesh][0]]);
            links[mesh].push(Link { couplings, ..*link });
        }
    }
    let mut indices = Vec::from_iter(0..layout.meshes.len());
    indices.sort_by_key(|&index| row_of[layout.meshes[index][1]]);
    let (mut meshed, mut rings) = (0, 0);
    let mesh = |index: usize| {
        let (buses, ratings) = (&layout.meshes[index], rated.of_meshes[index].clone());
        let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
        let terminals = rated.terminals[ratings.clone()].iter();
        let terminals = Vec::from_iter(terminals.map(|it| it.renumbered(&places)));
        let burdens = Vec::from_iter(buses.iter().map(|&bus| burdens[bus]));
        let mut own_pivots = pivots(&links[index], buses);
        if let Some(refined) = circuit.refined(day, buses, &own_pivots) {
            // A factor on every coupling leaves the shares as they are.
            let untwist = layout.twists[buses[0]].inv();
            own_pivots = refined;
            (own_pivots.iter_mut()).for_each(|it| it.impedance = it.impedance * untwist);
        }
        let given = (&own_pivots[..], &terminals[..]);
        let strand = |path: &Path| {
            let [a, first, b] = [0, 1, path.len() - 1].map(|it| places[&path[it]]);
            ([a, b], first..first + path.len() - 2)
        };
        let strands = Vec::from_iter(cuts.iter().flat_map(|it| &it[index]).map(strand));
        let mut outline = Outline::new(given, &strands, true)?;
        for strand in &mut outline.strands {
            let hosts = strand
                .members
                .iter()
                .filter(|it| burdens[1 + it.bus].is_host);
            strand.hosts = hosts.copied().collect();
        }
        let whole = Outline::new(given, &[], false)?;
        let own = |link: &Link| Link {
            high: places[&link.high],
            low: places[&link.low],
            ..*link
        };
        let links = Vec::from_iter(links[index].iter().map(own));
        let ring = cuts
            .and_then(|_| Ring::new((&links, given.0), &terminals, (&burdens, whole.rounding())));
        let ring = ring.map(|ring| Ring {
            place: rings,
            ..ring
        });
        rings += usize::from(ring.is_some());
        let (first, count) = (row_of[buses[1]], buses.len() - 1);
        meshed += count;
        let shares = whole.sweep.weights_in(whole.sweep.interface);
        let off =
            |&(share, most): &(Complex, f64)| abs(share - 1.0) + 2.0 * whole.sweep.rounding * most;
        let skew = (shares[1..=count].iter().map(off).fold(0.0, f64::max) as f32).next_up();
        Ok(Mesh {
            root: row_of[buses[0]],
            rows: first..first + count,
            outlet: Outlet::default(),
            places: meshed - count..meshed,
            responses: Responses::new(&whole.sweep, count, ratings.len()),
            ratings,
            whole,
            outline,
            ring,
            skew,
        })
    };
    indices.into_iter().map(mesh).collect()
}
