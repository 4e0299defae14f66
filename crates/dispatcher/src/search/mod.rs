//! Finds the spot on a triangulation whose blend makes a given exchange.

mod quarter;

use certificate::polygon::{cross, nearest_along};
use certificate::{Cell, Corner, Edge, PerPole, Triangulation};
use grid::Complex;
pub use quarter::{quarter, slow_searches};

/// Weights on one triangle's corners.
pub type Weights = [f64; 3];

const CORNERS: [Weights; 3] = [[1.0, 0.0, 0.0], [0.0, 1.0, 0.0], [0.0, 0.0, 1.0]];
/// The corners, then the middle of the edge that faces each. They fix a patch.
const NODES: [Weights; 6] = [
    CORNERS[0],
    CORNERS[1],
    CORNERS[2],
    [0.0, 0.5, 0.5],
    [0.5, 0.0, 0.5],
    [0.5, 0.5, 0.0],
];
const MOST_STEPS: usize = 12;
const MOST_REFITS: usize = 32;
/// A triangle that the model puts this many times farther off than the best spot is not refitted.
const FAR: f64 = 100.0;
/// A miss, in MVA, that is not worth another step.
const EXACT: f64 = 1e-7;
/// One that is not worth another triangle.
const FOUND: f64 = 100.0 * EXACT;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Spot {
    pub triangle: usize,
    pub weights: Weights,
}

/// The proof's model of the exchange over one triangle, with the poles' weights fixed.
struct Patch {
    corners: [Complex; 3],
    /// Of the edge that faces each corner.
    bends: [Complex; 3],
}

impl Patch {
    fn at(&self, [a, b, c]: Weights) -> Complex {
        let [bc, ca, ab] = self.bends;
        blend(self.corners, [a, b, c]) + bc * (b * c) + ca * (c * a) + ab * (a * b)
    }

    /// The patch through the exchanges at [`NODES`].
    fn through([a, b, c, bc, ca, ab]: [Complex; 6]) -> Self {
        let bend = |middle: Complex, ends: Complex| middle * 4.0 - ends * 2.0;
        Self {
            corners: [a, b, c],
            bends: [bend(bc, b + c), bend(ca, c + a), bend(ab, a + b)],
        }
    }

    /// At most the distance from `aim` to any of its points. The bends' weights sum to a third at most.
    fn gap(&self, aim: Complex) -> f64 {
        let most = self.bends.iter().map(Complex::norm_sqr).fold(0.0, f64::max);
        (nearest_in_flat(self.corners, aim).1 - most.sqrt() / 3.0).max(0.0)
    }

    /// Returns the weights that come nearest to `aim` from the flat triangle's, and their miss.
    fn nearest(&self, aim: Complex) -> (Weights, f64) {
        self.descend(nearest_in_flat(self.corners, aim).0, aim)
    }

    /// The same from several starts. A triangle that is thinner than its bends folds over, so one
    /// start may end on an edge or a crease.
    fn nearest_of_all(&self, aim: Complex) -> (Weights, f64) {
        let ends = NODES.iter().map(|&start| self.descend(start, aim));
        first_found(self.nearest(aim), ends)
    }

    /// Newton's method, kept within the triangle. A step that overshoots is shortened.
    fn descend(&self, start: Weights, aim: Complex) -> (Weights, f64) {
        let judge = |weights| (weights, (self.at(weights) - aim).norm_sqr().sqrt());
        let mut best = judge(start);
        for _ in 0..MOST_STEPS {
            let ([a, b, c], [bc, ca, ab]) = (best.0, self.bends);
            let bent = bc * (b * c) + ca * (c * a) + ab * (a * b);
            let slopes = [ab * b + ca * c, ab * a + bc * c, ca * a + bc * b];
            let goal =
                nearest_in_flat([0, 1, 2].map(|k| self.corners[k] + slopes[k] - bent), aim).0;
            let step = |share: f64| [0, 1, 2].map(|k| best.0[k] + share * (goal[k] - best.0[k]));
            let mut steps = [1.0, 0.5, 0.2, 0.05].into_iter().map(step).map(judge);
            match steps.find(|next| next.1 < best.1 - EXACT) {
                Some(next) => best = next,
                None => break,
            }
        }
        best
    }
}

/// The first that misses by no more than [`FOUND`], or else the best.
fn first_found<T>(mut best: (T, f64), mut others: impl Iterator<Item = (T, f64)>) -> (T, f64) {
    while best.1 > FOUND
        && let Some(next) = others.next()
    {
        if next.1 < best.1 {
            best = next;
        }
    }
    best
}

/// The model of a whole triangulation, at one voltage and one set of pole weights.
pub struct Surface(Vec<Patch>);

impl Surface {
    /// `along_band` runs from 0 at the band's low end to 1 at its high end.
    pub fn new(triangulation: &Triangulation, along_band: f64, poles: PerPole) -> Self {
        let exchange = |&Corner {
                            exchange: [low, high],
                            ..
                        }: &Corner| low + (high - low) * along_band;
        Self::of(triangulation, poles, exchange, |edge| edge.bend())
    }

    /// The most that the proof lets a spot's exchange differ from the model's, in MVA.
    pub fn error_at(triangulation: &Triangulation, poles: PerPole, spot: Spot) -> f64 {
        let errors = Self::of(
            triangulation,
            poles,
            |it| it.error.into(),
            |it| it.sag(Complex::ZERO, 1.0).into(),
        );
        errors.at(spot).re
    }

    /// The quadratic in the weights that has these values at the corners, and these bends.
    fn of(
        triangulation: &Triangulation,
        poles: PerPole,
        value: impl Fn(&Corner) -> Complex,
        bend: impl Fn(&Edge) -> Complex,
    ) -> Self {
        let exchange = |corner: u8| value(&triangulation.corners[usize::from(corner)]);
        let own = 1.0 - poles.iter().sum::<f64>();
        let bends = |corner: u8| {
            let edges = triangulation.to_poles(corner).iter().zip(poles);
            edges
                .map(|(edge, weight)| bend(edge) * weight)
                .sum::<Complex>()
        };
        // Each edge between two poles is met from both its ends.
        let of_pole = |(&pole, weight): (&u8, f64)| (exchange(pole) + bends(pole) / 2.0) * weight;
        let of_poles: Complex = triangulation.poles.iter().zip(poles).map(of_pole).sum();
        let joined = |corner: u8| (exchange(corner) + bends(corner)) * own + of_poles;
        let mut known = vec![None; triangulation.corners.len()];
        let mut joined =
            |corner: u8| *known[usize::from(corner)].get_or_insert_with(|| joined(corner));
        let patch = |cell: Cell| Patch {
            corners: cell.corners.map(&mut joined),
            bends: cell.sides.map(|side| bend(&side) * (own * own)),
        };
        Self(triangulation.cells().map(patch).collect())
    }

    pub fn triangles(&self) -> usize {
        self.0.len()
    }

    /// At least the largest exchange at any corner, in MVA.
    pub fn size(&self) -> f64 {
        let corners = self.0.iter().flat_map(|patch| patch.corners);
        corners.map(|corner| corner.l1_norm()).fold(0.0, f64::max)
    }

    pub fn at(&self, spot: Spot) -> Complex {
        self.0[spot.triangle].at(spot.weights)
    }

    /// Replaces one triangle's model with one through true exchanges.
    fn refit(&mut self, triangle: usize, exchanges: impl FnOnce(&[Spot]) -> Vec<Complex>) {
        let made = exchanges(&NODES.map(|weights| Spot { triangle, weights }));
        self.0[triangle] = Patch::through(std::array::from_fn(|node| made[node]));
    }

    /// For where the model's error is wider than its triangles, so that correcting the aim only
    /// hops between them. It refits them one by one, nearest first, and aims within each.
    pub fn search_refitting(
        &mut self,
        target: Complex,
        enough: f64,
        mut exchanges: impl FnMut(&[Spot]) -> Vec<Complex>,
    ) -> (Spot, f64) {
        let misses = self.0.iter().map(|patch| patch.nearest_of_all(target).1);
        let mut nearest: Vec<_> = misses.enumerate().collect();
        nearest.sort_by(|a, b| a.1.total_cmp(&b.1));
        let mut best = (Spot::default(), f64::INFINITY);
        for (triangle, gap) in nearest.into_iter().take(MOST_REFITS) {
            if gap > FAR * best.1 {
                break;
            }
            self.refit(triangle, &mut exchanges);
            let (patch, mut aim, mut last) = (&self.0[triangle], target, f64::INFINITY);
            for _ in 0..MOST_STEPS {
                let weights = patch.nearest_of_all(aim).0;
                let spot = Spot { triangle, weights };
                let miss = target - exchanges(&[spot])[0];
                if miss.norm() < best.1 {
                    best = (spot, miss.norm());
                }
                if best.1 <= enough {
                    return best;
                }
                if miss.norm() > 0.9 * std::mem::replace(&mut last, miss.norm()) {
                    break;
                }
                aim = patch.at(weights) + miss;
            }
        }
        best
    }

    /// The spot that the model puts nearest to `aim`. Where the triangulation folds, it stays with `last`.
    pub fn locate(&self, aim: Complex, last: Spot) -> Spot {
        let nearest = |triangle: usize| {
            let (weights, miss) = self.0[triangle].nearest(aim);
            (Spot { triangle, weights }, miss)
        };
        // Bends are small, so the flat triangle that holds the aim nearly always has the answer.
        let holding = (0..self.triangles()).filter(|&it| holds(self.0[it].corners, aim));
        let mut best = first_found(nearest(last.triangle), holding.map(nearest));
        if best.1 <= FOUND {
            return best.0;
        }
        let gaps = self.0.iter().map(|patch| patch.gap(aim)).enumerate();
        let mut gaps: Vec<_> = gaps.filter(|(_, gap)| *gap < best.1).collect();
        gaps.sort_by(|a, b| a.1.total_cmp(&b.1));
        for (triangle, gap) in gaps {
            if best.1 <= gap.max(FOUND) {
                break;
            }
            let (weights, miss) = self.0[triangle].nearest_of_all(aim);
            if miss < best.1 {
                best = (Spot { triangle, weights }, miss);
            }
        }
        best.0
    }
}

fn blend(corners: [Complex; 3], weights: Weights) -> Complex {
    corners
        .iter()
        .zip(weights)
        .map(|(corner, weight)| corner * weight)
        .sum()
}

/// Whether an anticlockwise triangle holds a point.
fn holds(corners: [Complex; 3], point: Complex) -> bool {
    let [a, b, c] = corners.map(|corner| corner - point);
    (cross(a, b) >= 0.0) & (cross(b, c) >= 0.0) & (cross(c, a) >= 0.0)
}

/// The point of a flat triangle nearest to `aim`, and its distance. The triangle may be a line.
fn nearest_in_flat(corners: [Complex; 3], aim: Complex) -> (Weights, f64) {
    let [a, b, c] = corners.map(|corner| corner - aim);
    let areas = [cross(b, c), cross(c, a), cross(a, b)];
    let inside = areas.map(|area| area / areas.iter().sum::<f64>());
    let miss = |weights| (weights, blend([a, b, c], weights).norm_sqr().sqrt());
    if inside.iter().all(|weight| (0.0..=1.0).contains(weight)) && miss(inside).1 <= EXACT {
        return (inside, 0.0);
    }
    let on_edges = [[0, 1], [1, 2], [2, 0]].map(|[j, k]| {
        let mut weights = [0.0; 3];
        weights[k] = nearest_along(corners[j], corners[k], aim);
        weights[j] = 1.0 - weights[k];
        miss(weights)
    });
    on_edges
        .into_iter()
        .reduce(|best, next| if next.1 < best.1 { next } else { best })
        .expect("there are three")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_model_that_is_off_by_more_than_its_width_is_refitted_in_a_few_flows() {
        let patch = |shift: f64, bend: f64| Patch {
            corners: [(0.0, 0.0), (1.0, 0.0), (0.5, 0.002)]
                .map(|(p, q)| Complex::new(p, q + shift)),
            bends: [Complex::new(0.0, bend); 3],
        };
        let triangulation = |off, bend| {
            Surface(
                (0..8)
                    .map(|k| patch(0.003 * f64::from(k) + off, bend))
                    .collect(),
            )
        };
        let (mut model, truth) = (triangulation(0.0, 0.0), triangulation(0.006, 0.001));
        let target = truth.at(Spot {
            triangle: 2,
            weights: [0.3, 0.3, 0.4],
        });
        let mut batches = 0;
        let (spot, _) = model.search_refitting(target, 1e-5, |spots| {
            batches += 1;
            spots.iter().map(|&spot| truth.at(spot)).collect()
        });
        assert!((truth.at(spot) - target).norm() <= 1e-5 && batches < 25);
    }

    proptest! {
        /// A weak feeder's losses bend a triangle by more than its width.
        #[test]
        fn any_point_of_a_thin_bent_triangle_is_found(
            apex in 0.0..1.0,
            bends in prop::array::uniform3(-0.02..0.0),
            shares in prop::array::uniform3(0.01..1.0),
        ) {
            let surface = Surface(vec![Patch {
                corners: [0.0.into(), 1.0.into(), Complex::new(apex, 0.002)],
                bends: bends.map(|bend| Complex::new(bend, bend)),
            }]);
            let weights = shares.map(|share| share / shares.iter().sum::<f64>());
            let aim = surface.at(Spot { triangle: 0, weights });
            let found = surface.at(surface.locate(aim, Spot::default()));
            prop_assert!((found - aim).norm() < 8e-5, "{found}, not {aim}");
        }
    }
}
