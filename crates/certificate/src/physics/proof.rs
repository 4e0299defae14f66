//! Step 9: what a proof says about the exchange.

use grid::Complex;

use super::lanes::Ends;
use super::model::Model;
use super::model::disc::abs;
use super::skeleton::{CENTRE, Skeleton};
use crate::comparison::Patch;

/// The flow at the interface, per unit. All but `arriving` are discs, as a centre and a radius.
pub struct Exchanges {
    /// For each vertex: its own, and what its term adds in the middle of the band.
    pub arriving: Vec<Ends<Complex>>,
    pub vertices: Vec<(Complex, f64)>,
    /// For each vertex, the part of its own that each of the model's heads passes on.
    pub at_heads: Vec<Vec<Ends<(Complex, f64)>>>,
    /// What each edge's term adds, and what rounding and forecast error do.
    pub edges: Vec<(Complex, f64)>,
    pub noise: (Complex, f64),
    pub doubt: (Complex, f64),
    /// How far forecast error moves a solution's own: each part, down and up.
    pub drift: [[f32; 2]; 2],
    /// Another bound on the same, which no limit rests on.
    pub miss: [[f32; 2]; 2],
    /// How far the regulators' dead bands alone move it.
    pub play: f32,
}

/// The cells of the *pulled* witnesses are safe.
///
/// Take any weights l on the pulled witnesses of one cell, and any voltage in the band, and blend
/// their dispatches and the band's ends accordingly. The power flow has a solution within every
/// limit, which moves continuously with the weights. Its exchange is within
/// `sum of l_k error_k + sum over j < k of l_j l_k error_jk` of
/// `sum of l_k exchange_k + sum over j < k of l_j l_k bend_jk`.
///
/// Each split busbar may stand at its own share of the band, with its own devices blended to match.
/// Take the exchanges at the first one's share. Each other busbar then adds its blended
/// [swing](Proof::swings), times how much further up the band it is.
#[derive(Clone, Debug, PartialEq)]
pub struct Proof {
    /// For each slot, its place in `vertices`.
    places: Vec<Option<usize>>,
    vertices: Vec<VertexProof>,
    swings: Vec<Vec<Complex>>,
    /// For each two vertices, their place in `edges`.
    pairs: Vec<u32>,
    edges: Vec<EdgeProof>,
    /// The limits also hold under the day's forecast error, which moves the exchange by at most this.
    pub drift_mva: f64,
    /// The most that it lowers and raises P, and then Q, against the same blend with no error. In MVA.
    pub drifts: [[f64; 2]; 2],
    /// Another bound on the same, which stays small where the equations hardly contract. The verifier has no such bound, so limits go by the drifts.
    pub misses: [[f64; 2]; 2],
    /// All of this has each regulator in the middle of its band. Anywhere else in it, the limits hold too
    /// and the exchange is within this much. The drifts include that.
    pub play_mva: f64,
    /// If it is by comparison networks. It then says nothing of the exchange between its witnesses, and its edges are blank.
    pub(crate) sectors: Option<Vec<Patch>>,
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

    /// For each split busbar but the first, what its part of a witness's exchange gains from the
    /// band's low end to its high end, in MVA.
    pub fn swings(&self, slot: usize) -> &[Complex] {
        &self.swings[self.place(slot)]
    }

    /// Two different witnesses of one cell, in either order. Panics for another pair.
    pub fn edge(&self, one: usize, other: usize) -> EdgeProof {
        if self.sectors.is_some() {
            return EdgeProof::default();
        }
        let pair = self.place(one) * self.vertices.len() + self.place(other);
        self.edges[self.pairs[pair] as usize]
    }

    /// Each vertex comes with its slot, in order.
    pub(crate) fn by_comparison(
        vertices: Vec<(usize, VertexProof)>,
        sectors: Vec<Patch>,
        drifts: [[f64; 2]; 2],
        play_mva: f64,
    ) -> Self {
        let mut places = vec![None; vertices.last().map_or(0, |it| it.0 + 1)];
        for (place, &(slot, _)) in vertices.iter().enumerate() {
            places[slot] = Some(place);
        }
        let [p, q] = drifts.map(|[down, up]| down.max(up));
        Self {
            places,
            swings: vec![Vec::new(); vertices.len()],
            vertices: vertices.into_iter().map(|it| it.1).collect(),
            pairs: Vec::new(),
            edges: Vec::new(),
            drift_mva: abs(Complex::new(p, q)),
            drifts,
            misses: drifts,
            play_mva,
            sectors: Some(sectors),
        }
    }

    /// Records that its witnesses had each slot's `earlier` pull already.
    pub(super) fn with_pulls(mut self, earlier: impl Fn(usize) -> f64) -> Self {
        for (slot, place) in self
            .places
            .iter()
            .enumerate()
            .filter(|&(slot, _)| slot != CENTRE)
        {
            if let Some(vertex) = place.map(|place| &mut self.vertices[place]) {
                vertex.pull += (1.0 - vertex.pull) * earlier(slot);
            }
        }
        self
    }

    fn place(&self, slot: usize) -> usize {
        self.places[slot].expect("the slot is in a cell")
    }

    /// The exchange and its error are quadratics in the weights, and so they are again in the
    /// weights of the pulled witnesses.
    pub(super) fn new(model: &Model, skeleton: &Skeleton, found: &Exchanges, odds: &[f64]) -> Self {
        let (day, idle, base) = (model.day, model.idle_current, model.day.network.base_mva);
        let term = |(centre, radius): (Complex, f64)| EdgeProof {
            bend: -base * centre.conj(),
            error_mva: base * radius,
        };
        let plain_edge = |index: usize| term(found.edges[index]);
        let half_band = 0.5 * (day.band[1] - day.band[0]);
        let idling = abs(idle.centre) * half_band.powi(2) + idle.radius * day.band[1].powi(2);
        // A busbar's no-load current is taken out at the first one's voltage, and put in at its own.
        let rise = day.band[1].powi(2) - day.band[0].powi(2);
        let plain_swings = |k: usize| {
            let heads = model.heads.iter().zip(&found.at_heads[k]);
            heads.map(move |((_, idle), [low, high])| {
                let swing = idle.centre * rise - (high.0 - low.0);
                let idling =
                    abs(idle.centre) * half_band.powi(2) + 2.0 * idle.radius * day.band[1].powi(2);
                (base * swing.conj(), base * (idling + low.1 + high.1))
            })
        };
        let plain_vertex = |k: usize| {
            let (own, noise) = (term(with_zero(found.vertices[k])), term(found.noise));
            let drawn = |end: usize| idle.centre * day.band[end].powi(2) - found.arriving[k][end];
            let exchange = [0, 1].map(|end| base * drawn(end).conj() + own.bend + noise.bend);
            let error = own.error_mva + noise.error_mva + base * idling;
            (exchange, plain_swings(k).fold(error, |sum, it| sum + it.1))
        };
        let others = (0..odds.len() - 1).map(plain_edge);
        let spokes: Vec<EdgeProof> = [EdgeProof::default()].into_iter().chain(others).collect();
        let pull = |k: usize| odds[k] / (1.0 + odds[k]);

        let (central, central_error) = plain_vertex(CENTRE);
        let vertices = (0..odds.len()).map(|k| {
            let (t, (own, error)) = (pull(k), plain_vertex(k));
            let (rest, both) = (1.0 - t, t * (1.0 - t));
            VertexProof {
                pull: t,
                exchange: [0, 1]
                    .map(|end| t * central[end] + rest * own[end] + both * spokes[k].bend),
                error_mva: t * central_error + rest * error + both * spokes[k].error_mva,
            }
        });
        let swings = (0..odds.len()).map(|k| {
            let pairs = plain_swings(CENTRE).zip(plain_swings(k));
            pairs
                .map(|(central, own)| pull(k) * central.0 + (1.0 - pull(k)) * own.0)
                .collect()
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
        let (vertices, edges) = (Vec::from_iter(vertices), Vec::from_iter(edges));
        // The exchange is the conjugate of the flow's negative.
        let in_mva = |[[down, up], q]: [[f32; 2]; 2]| {
            [[up, down], q].map(|ways| ways.map(|way| base * f64::from(way.max(0.0))))
        };
        let least =
            [0, 1].map(|part| [0, 1].map(|way| found.drift[part][way].min(found.miss[part][way])));
        let drifts = in_mva(found.drift);
        Self {
            places: skeleton.places.clone(),
            pairs: skeleton.pairs.clone(),
            misses: misses(in_mva(least), term(found.doubt), &vertices, &edges),
            vertices,
            swings: swings.collect(),
            edges,
            sectors: None,
            play_mva: base * f64::from(found.play),
            drift_mva: base * (abs(found.doubt.0) + found.doubt.1),
            drifts,
        }
    }
}

/// With and without forecast error, a blend's exchange is within the same bound of one point, but
/// for what the error adds. So the two differ by that, and twice the bound.
fn misses(
    drifts: [[f64; 2]; 2],
    added: EdgeProof,
    vertices: &[VertexProof],
    edges: &[EdgeProof],
) -> [[f64; 2]; 2] {
    let of_vertices = vertices.iter().fold(0.0, |most, it| it.error_mva.max(most));
    let of_edges = edges.iter().fold(0.0, |most, it| it.error_mva.max(most));
    // The vertices' weights sum to 1, and the edges' to less than a half.
    let spread = added.error_mva + 2.0 * of_vertices + of_edges;
    [0, 1].map(|part| {
        let own = [added.bend.re, added.bend.im][part];
        let ways = [spread - own, spread + own];
        [0, 1].map(|way| ways[way].max(0.0).min(drifts[part][way]))
    })
}

/// The least disc that holds another, and 0.
fn with_zero((centre, radius): (Complex, f64)) -> (Complex, f64) {
    let half = 0.5 * (abs(centre) + radius);
    match half > radius {
        true => (centre * (half / abs(centre)), half),
        false => (centre, radius),
    }
}
