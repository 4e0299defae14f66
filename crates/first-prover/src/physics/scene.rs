//! What the sweeps over a proof's terms read: the terms in their lanes, and the witnesses.

use grid::Period;

use super::model::Model;
use super::skeleton::Skeleton;
use super::terms::Term;
use super::tile::{LANES, fused};
use super::witness::Witnesses;
use crate::lanes::{F32, F32s, Simd};

/// A proof's terms: its vertices, the unit, the doubt, and its edges. Every 16 are a *group*, which
/// shares the lanes of a sweep.
pub struct Lanes {
    pub terms: Vec<Term>,
    /// The unit's lane is also the number of vertices.
    pub unit: usize,
    pub doubt: usize,
    pub first_edge: usize,
    /// For the groups that have more than edges.
    pub weights: Vec<Weights>,
}

impl Lanes {
    pub fn new(skeleton: &Skeleton) -> Self {
        let unit = skeleton.vertices.len();
        let mut terms: Vec<Term> = (0..unit).map(Term::Vertex).collect();
        terms.extend([Term::Unit, Term::Doubt]);
        let weights = terms.chunks(LANES).map(Weights::new).collect();
        terms.extend(skeleton.edges.iter().map(|edge| Term::Edge(edge.ends)));
        Self {
            terms,
            unit,
            doubt: unit + 1,
            first_edge: unit + 2,
            weights,
        }
    }

    pub fn groups(&self) -> usize {
        self.terms.len().div_ceil(LANES)
    }

    pub fn group(&self, group: usize) -> &[Term] {
        let terms = &self.terms[group * LANES..];
        &terms[..LANES.min(terms.len())]
    }
}

/// For one group: 1 in the lanes of each kind of term, and 0 elsewhere.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weights {
    pub vertex: F32s,
    pub doubt: F32s,
    pub unit: F32s,
}

impl Weights {
    fn new(terms: &[Term]) -> Self {
        let mut weights = Self::default();
        for (lane, term) in terms.iter().enumerate() {
            match term {
                Term::Vertex(_) => weights.vertex.0[lane] = 1.0,
                Term::Doubt => weights.doubt.0[lane] = 1.0,
                Term::Unit => weights.unit.0[lane] = 1.0,
                Term::Edge(_) => {}
            }
        }
        weights
    }

    /// The vertices' weights sum to 1, so they carry whatever is the same for all blends.
    #[inline(always)]
    pub fn of<S: Simd>(&self, simd: S, noise: f32, doubt: f32) -> F32<S> {
        fused(self.vertex.load(simd), noise, self.doubt.load(simd) * doubt)
    }
}

#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub model: &'a Model<'a>,
    pub period: &'a Period,
    pub witnesses: &'a Witnesses,
    pub lanes: &'a Lanes,
}
