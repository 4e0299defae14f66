//! Confirms that some blend makes every point within a period's facets, with no more energy than the point declares.
//!
//! A facet is n · S - σz + α · y ≤ b, and its *wall* is the same with z = 1 - Σy. Some witnesses *clear* either if all their
//! blends with the poles are beyond it. `docs/internals/triangulation.md` proves that it is enough if
//!
//! 1. every triangle clears a facet, or uses no energy;
//! 2. every edge of the triangles' boundary clears a wall; and
//! 3. those walls' normals turn through a nonzero angle on the way round the boundary.

use std::collections::BTreeMap;
use std::f64::consts::PI;

use grid::Complex;
use summary::columns::{Layout, USE};

use crate::comparison::Boxes;
use crate::numbers::{Interval, max, min};
use crate::physics::Exchanges;
use crate::quadratic::judge;
use crate::skeleton::{Edges, Skeleton, Weights};
use crate::{Cause, Cells, Setback};

pub struct Facet<'a> {
    normal: Complex,
    sigma: f64,
    alpha: &'a [f64],
    bound: f64,
}

/// The rows that have that form, with σ ≥ 0. Any others only take points away.
pub fn read(period: &summary::Period, layout: Layout) -> Vec<Facet<'_>> {
    let rows = period.facets.iter().filter(|(row, _)| {
        let has_no_balance = row[layout.balance(0, 0)..].iter().all(|&it| it == 0.0);
        row[..USE] != [0.0; 2] && row[USE] <= 0.0 && has_no_balance
    });
    Vec::from_iter(rows.map(|(row, bound)| Facet {
        normal: Complex::new(row[0], row[1]),
        sigma: -row[USE],
        alpha: &row[layout.pole_columns()],
        bound,
    }))
}

/// Checks the three conditions, where the exchange is near a quadratic.
pub fn confirm(
    facets: &[Facet],
    (cells, skeleton): (&Cells, &Skeleton),
    exchange: &Exchanges,
) -> Result<(), Setback> {
    let uses_energy = |k: usize| cells.witnesses[k].energy_use > 0.0;
    surround(&cells.triangles, uses_energy, |corners, is_wall| {
        let (pieces, mut blamed) = (
            skeleton.pieces(&[corners, &cells.poles].concat()),
            Edges::new(),
        );
        let found = facets.iter().find(|facet| {
            let height = |k: usize| {
                let rest = facet.blended(&skeleton.weights[k], cells, is_wall);
                (exchange.vertex(k, facet.normal) + rest).low
            };
            let verdict = judge(pieces.iter(), height, |j, k| {
                exchange.edge([j, k], facet.normal).low
            });
            verdict.map_err(|edges| blamed.extend(edges)).is_ok()
        });
        found.ok_or(blamed)
    })
}

/// Checks them where it is within a blend of boxes.
pub fn confirm_boxes(facets: &[Facet], cells: &Cells, boxes: &Boxes) -> Result<(), Setback> {
    let uses_energy =
        |k: usize| (boxes.weights[k].keys()).any(|&it| cells.witnesses[it].energy_use > 0.0);
    surround(&boxes.triangles, uses_energy, |corners, is_wall| {
        let found = facets.iter().find(|facet| {
            boxes.clears(corners, facet.normal, |k, height| {
                (height + facet.blended(&boxes.weights[k], cells, is_wall)).low > 0.0
            })
        });
        found.ok_or_else(Edges::new)
    })
}

/// `clear` finds a facet, or a wall, that some corners clear, or else the edges to blame.
fn surround<'a>(
    triangles: &[[usize; 3]],
    uses_energy: impl Fn(usize) -> bool,
    clear: impl Fn(&[usize], bool) -> Result<&'a Facet<'a>, Edges>,
) -> Result<(), Setback> {
    let mut setbacks = Vec::new();
    let mut cleared = |corners: &[usize], is_wall: bool, otherwise: &'static str| {
        let found = clear(corners, is_wall);
        (found.map_err(|blamed| setbacks.push(Cause::Facets(otherwise).at(blamed)))).ok()
    };
    for triangle in triangles {
        if triangle.iter().any(|&k| uses_energy(k)) {
            cleared(
                triangle,
                false,
                "its facets allow less energy use than a witness needs",
            );
        }
    }
    // Any way of pairing the edges that meet at a corner gives the same turn.
    let (mut arriving, mut leaving) = (Vec::new(), Vec::new());
    for edge @ [tail, head] in boundary(triangles) {
        if let Some(wall) = cleared(&edge, true, "its facets reach beyond the witnesses") {
            leaving.push((tail, wall.normal));
            arriving.push((head, wall.normal));
        }
    }
    Setback::of_all(setbacks.into_iter())?;
    arriving.sort_by_key(|it| it.0);
    leaving.sort_by_key(|it| it.0);
    let turns = arriving
        .iter()
        .zip(&leaving)
        .map(|(before, after)| turn(before.1, after.1));
    (turns.sum::<f64>().abs() > PI)
        .then_some(())
        .ok_or(Cause::Facets("its witnesses don't surround its set").into())
}

impl Facet<'_> {
    fn blended(&self, weights: &Weights, cells: &Cells, is_wall: bool) -> Interval {
        let each = weights.iter();
        each.map(|(&given, &weight)| self.rest(given, cells, is_wall) * weight)
            .sum()
    }

    /// How far a given witness is beyond it, or beyond its wall, but for the network's own n · S.
    fn rest(&self, k: usize, cells: &Cells, is_wall: bool) -> Interval {
        let witness = &cells.witnesses[k];
        let columns = match cells.poles.iter().position(|&pole| pole == k) {
            Some(pole) => Interval::of(self.alpha[pole]),
            None => Interval::of(-self.sigma) * if is_wall { 1.0 } else { witness.energy_use },
        };
        dot(self.normal, witness.nudge_mva) + columns - self.bound
    }

    /// The most of n · S within it, since z and y aren't negative and sum to at most 1.
    fn loosest(&self) -> Interval {
        Interval::of(self.bound) + self.alpha.iter().map(|it| -it).fold(self.sigma, max)
    }
}

/// At least the most of `axis` · S within the facets, for an axis that is ±1 or ±i. Any two facets whose normals
/// have it between them give a bound.
pub fn reach(facets: &[Facet], axis: Complex) -> f64 {
    // This product is exact.
    let left = |facet: &Facet| (facet.normal * axis.conj()).im;
    let mut least = f64::INFINITY;
    for one in facets.iter().filter(|it| left(it) <= 0.0) {
        for other in facets.iter().filter(|it| left(it) >= 0.0) {
            let between = cross(one.normal, other.normal);
            if between.low > 0.0 {
                let sum = one.loosest() * left(other) - other.loosest() * left(one);
                least = min(least, (sum / between).high);
            }
        }
    }
    least
}

/// The directed edges that are left once opposite ones have cancelled.
fn boundary(triangles: &[[usize; 3]]) -> Vec<[usize; 2]> {
    let mut surplus = BTreeMap::new();
    for [tail, head] in triangles
        .iter()
        .flat_map(|&[a, b, c]| [[a, b], [b, c], [c, a]])
    {
        *surplus.entry([tail, head]).or_insert(0) += 1;
        *surplus.entry([head, tail]).or_insert(0) -= 1;
    }
    surplus
        .into_iter()
        .flat_map(|(edge, count)| (0..count).map(move |_| edge))
        .collect()
}

/// The angle from one normal to the next. It isn't a number if that may be half a turn, either way.
fn turn(before: Complex, after: Complex) -> f64 {
    let (sine, cosine) = (cross(before, after), dot(before, after));
    match cosine.low > 0.0 || sine.low > 0.0 || sine.high < 0.0 {
        true => (after * before.conj()).arg(),
        false => f64::NAN,
    }
}

fn dot(one: Complex, other: Complex) -> Interval {
    Interval::of(one.re) * other.re + Interval::of(one.im) * other.im
}

fn cross(one: Complex, other: Complex) -> Interval {
    Interval::of(one.re) * other.im - Interval::of(one.im) * other.re
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Witness;
    use crate::numbers::{Disc, Region};
    use crate::physics::{ByTerm, Exchange};

    const POLES: usize = 4;

    /// The greatest bound, to within 1e-6, at which some facets are confirmed.
    fn widest(is_confirmed: impl Fn(f64) -> bool) -> f64 {
        let mut range = [-4.0, 4.0];
        while range[1] - range[0] > 1e-6 {
            let middle = 0.5 * (range[0] + range[1]);
            range[usize::from(!is_confirmed(middle))] = middle;
        }
        range[0]
    }

    #[test]
    fn tighter_bounds_never_cause_a_refusal() {
        let witness = Witness {
            outputs: Default::default(),
            energy_use: 0.0,
            nudge_mva: Complex::ZERO,
        };
        let cells = Cells {
            witnesses: vec![witness; 6 + POLES],
            triangles: (1..5).map(|k| [0, k, k + 1]).collect(),
            poles: (6..6 + POLES).collect(),
        };
        let skeleton = Skeleton::new(&cells).unwrap();
        let (edges, sixth) = (&skeleton.edges, |k: f64| Complex::cis(k * PI / 3.0));
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut near =
                |most: f64| sixth(random.random_range(0.0..6.0)) * random.random_range(0.0..most);
            let mut points = Vec::from_iter((0..6).map(|k| sixth(k.into())));
            points.extend((0..POLES).map(|_| near(1.0)));
            let exactly = |flow: Complex| Region::from(Disc::of(flow));
            let sag = |&[j, k]: &[usize; 2]| {
                let size = (points[j] - points[k]).norm_sqr();
                let own = exactly((0.1 + near(0.1)) * size).widened(0.05 * size);
                ([j, k], [vec![own], vec![own]])
            };
            let none = BTreeMap::from_iter((0..points.len()).map(|k| (k, vec![Region::default()])));
            let loose = Exchange {
                play_mva: vec![0.0],
                base_mva: 1.0,
                states: points
                    .iter()
                    .map(|it| vec![[exactly(-it.conj()); 2]])
                    .enumerate()
                    .collect(),
                terms: ByTerm {
                    edges: edges.keys().map(sag).collect(),
                    misfits: vec![Region::default().widened(0.05)],
                    vertices: none,
                    errors: BTreeMap::new(),
                },
                drifts: Vec::new(),
            };
            // Each pole is about level with each facet, so that blends of several bind.
            let normals = Vec::from_iter((0..6).map(|k| sixth(f64::from(k) + 0.5)));
            let mut level = |n: Complex, pole: Complex| 1.0 + near(0.1).re - (n.conj() * pole).re;
            let alphas = normals
                .iter()
                .map(|&n| Vec::from_iter(points[6..].iter().map(|&it| level(n, it))));
            let alphas = Vec::from_iter(alphas);
            let whole = |it: &Exchange| Exchanges(vec![it.clone()]);
            let is_confirmed = |exchange: &Exchange, bound: f64| {
                let facet = |k: usize| Facet {
                    normal: normals[k],
                    sigma: 0.0,
                    alpha: &alphas[k],
                    bound,
                };
                confirm(
                    &Vec::from_iter((0..6).map(facet)),
                    (&cells, &skeleton),
                    &whole(exchange),
                )
                .is_ok()
            };
            let bound = widest(|bound| is_confirmed(&loose, bound));
            // The middle of a side of the hexagon must clear its own facet.
            let middle = |k: usize| {
                (PI / 6.0).cos() - 0.05 + 0.25 * whole(&loose).edge([k, k + 1], normals[k]).high
            };
            assert!(
                bound > 0.35 && (0..5).all(|k| bound < middle(k)),
                "seed {seed}: {bound}"
            );
            for most in [1e-12, 1e-6, 0.5] {
                let terms = loose.terms.map(|own| {
                    let step = near(most) * own[0].radius;
                    vec![Disc::new(own[0].centre + step, own[0].radius - step.norm()).into()]
                });
                assert!(
                    is_confirmed(
                        &Exchange {
                            terms,
                            ..loose.clone()
                        },
                        bound
                    ),
                    "seed {seed}"
                );
            }
        }
    }
}
