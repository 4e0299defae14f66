//! What a proof says about the exchange.

use grid::{Complex, widen};

use super::CENTRE;
use super::disc::abs;
use super::reach::Reach;
use super::scene::Scene;
use super::skeleton::{Edge, Skeleton};
use super::tile::{Ends, LANES, at};

/// The cells of the *pulled* witnesses are safe.
///
/// Take any weights l on the pulled witnesses of one cell, and any voltage in the band, and blend
/// their dispatches and the band's ends accordingly. The power flow has a solution within every
/// limit, which moves continuously with the weights. Its exchange is within
/// `sum of l_k error_k + sum over j < k of l_j l_k error_jk` of
/// `sum of l_k exchange_k + sum over j < k of l_j l_k bend_jk`.
#[derive(Clone, Debug, PartialEq)]
pub struct Proof {
    /// For each slot, its place in `vertices`.
    places: Vec<Option<usize>>,
    vertices: Vec<VertexProof>,
    /// For each two vertices, their place in `edges`.
    pairs: Vec<u32>,
    edges: Vec<EdgeProof>,
    /// The limits also hold under the day's forecast error, which moves the exchange by at most this.
    pub drift_mva: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct VertexProof {
    /// The pulled dispatch is `pull` times the centre's plus `1 - pull` times the witness's own.
    pub pull: f64,
    /// In MVA, at each end of the band.
    pub exchange: [Complex; 2],
    pub error_mva: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct EdgeProof {
    /// In MVA.
    pub bend: Complex,
    pub error_mva: f64,
}

impl Proof {
    /// A witness of any cell, by its slot. Panics for another slot.
    pub fn vertex(&self, slot: usize) -> VertexProof {
        self.vertices[self.place(slot)]
    }

    /// Two different witnesses of one cell, in either order. Panics for another pair.
    pub fn edge(&self, one: usize, other: usize) -> EdgeProof {
        let pair = self.place(one) * self.vertices.len() + self.place(other);
        self.edges[self.pairs[pair] as usize]
    }

    fn place(&self, slot: usize) -> usize {
        self.places[slot].expect("the slot is in a cell")
    }

    /// The exchange and its error are quadratics in the weights, and so they are again in the
    /// weights of the pulled witnesses.
    pub(super) fn new(
        scene: Scene,
        (skeleton, arriving): (&Skeleton, &[Ends<Complex>]),
        Reach { tops, terms, .. }: &Reach,
        odds: &[f64],
        least_pull: f64,
    ) -> Self {
        let (day, idle) = (scene.model.day, scene.model.idle_current);
        let (base, lanes) = (day.network.base_mva, scene.lanes);
        let untwist = scene.model.untwist;
        let radius =
            |lane: usize| abs(untwist) * f64::from(tops[lane / LANES].radius.0[lane % LANES]);
        let term = |lane: usize| EdgeProof {
            bend: -base * (untwist * widen(tops[lane / LANES].centre.lane(lane % LANES))).conj(),
            error_mva: base * (radius(lane) + f64::from(at(terms, lane)) * radius(lanes.unit)),
        };
        let plain_edge = |index: usize| term(lanes.first_edge + index);
        let half_band = 0.5 * (day.band[1] - day.band[0]);
        let idling = abs(idle.centre) * half_band.powi(2) + idle.radius * day.band[1].powi(2);
        let plain_vertex = |k: usize| {
            let (arriving, EdgeProof { bend, error_mva }) = (arriving[k], term(k));
            let drawn = |end: usize| idle.centre * day.band[end].powi(2) - untwist * arriving[end];
            let exchange = [0, 1].map(|end| base * drawn(end).conj() + bend);
            (exchange, error_mva + base * idling)
        };
        let others = (0..odds.len() - 1).map(plain_edge);
        let spokes: Vec<EdgeProof> = [EdgeProof::default()].into_iter().chain(others).collect();
        let pull = |k: usize| odds[k] / (1.0 + odds[k]);

        let (central, central_error) = plain_vertex(CENTRE);
        let vertices = (0..odds.len()).map(|k| {
            let (t, (own, error)) = (pull(k), plain_vertex(k));
            let (rest, both) = (1.0 - t, t * (1.0 - t));
            VertexProof {
                pull: t + rest * least_pull * f64::from(k != CENTRE),
                exchange: [0, 1]
                    .map(|end| t * central[end] + rest * own[end] + both * spokes[k].bend),
                error_mva: t * central_error + rest * error + both * spokes[k].error_mva,
            }
        });
        let edges = skeleton.edges.iter().enumerate().map(|(index, edge)| {
            let [j, k] = edge.ends;
            let (rest_j, rest_k) = (1.0 - pull(j), 1.0 - pull(k));
            let parts = [
                (rest_j * rest_k, plain_edge(index)),
                (rest_j * (rest_j - rest_k), spokes[j]),
                (rest_k * (rest_k - rest_j), spokes[k]),
            ];
            let error: f64 = parts
                .iter()
                .map(|(weight, part)| weight * part.error_mva)
                .sum();
            EdgeProof {
                bend: parts.iter().map(|(weight, part)| weight * part.bend).sum(),
                error_mva: error.max(0.0),
            }
        });
        let mut pairs = vec![u32::MAX; odds.len() * odds.len()];
        for (&Edge { ends: [j, k], .. }, index) in skeleton.edges.iter().zip(0..) {
            [pairs[j * odds.len() + k], pairs[k * odds.len() + j]] = [index; 2];
        }
        Self {
            places: skeleton.places.clone(),
            pairs,
            vertices: vertices.collect(),
            edges: edges.collect(),
            drift_mva: term(lanes.doubt).error_mva,
        }
    }
}
