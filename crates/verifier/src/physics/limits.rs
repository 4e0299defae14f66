//! Step 7: how far a blend's solution is beyond a limit is at most a quadratic in the weights.

use std::cmp::min_by_key;
use std::collections::BTreeMap;

use grid::Limit;

use super::outwards::Outwards;
use super::sweep::Deviation;
use super::tube::Tube;
use super::{Blends, ByTerm};
use crate::network::{Network, RatedFlow, Rating};
use crate::numbers::{Disc, Interval, Region, max, min, most, up};
use crate::quadratic::{cover, judge};
use crate::skeleton::{Edges, Skeleton, Star};
use crate::{Cause, Setback};

/// A witness that is further beyond a limit gains too little from a smaller star.
const NEAR_MISS: f64 = 0.002;

/// The limits that some state of the tube may break.
pub struct Watched<'a> {
    /// Each bus, with 0 for its lower limit or 1 for its upper.
    voltages: Vec<(usize, usize)>,
    ratings: Vec<&'a Rating>,
    /// For each bus, at most its least ω in the tube.
    floors: Vec<f64>,
}

/// What is kept of a deviation.
pub struct Effect {
    /// For each watched voltage, y_w.
    voltages: Vec<Interval>,
    /// For each watched rating, the deviations of flow + β w and of w.
    ratings: Vec<(Region, Interval)>,
    /// For each busbar, y_F.
    pub busbars: Vec<Region>,
}

impl Watched<'_> {
    pub fn effect(&self, network: &Network, y: &Deviation) -> Effect {
        Effect {
            voltages: self.voltages.iter().map(|&(bus, _)| y.w[bus]).collect(),
            ratings: self
                .ratings
                .iter()
                .map(|it| (y.rated(network, it), y.w[it.frame]))
                .collect(),
            busbars: network.busbars.iter().map(|&bus| y.f[bus]).collect(),
        }
    }
}

/// A change of a squared voltage, as one of the excess over its limit on that side.
fn outwards(side: usize, change: Interval) -> Interval {
    [-change, change][side]
}

impl<'a> Blends<'a> {
    /// Each limit is convex. So it holds throughout the tube if it does round every witness.
    pub fn watched(&self, Tube(widths): &Tube) -> Watched<'a> {
        let (network, states) = (self.network, || self.states.values().flatten());
        let keeps_voltage = |bus: usize, side: usize| {
            let offset = widths[bus].w - network.squares[bus][side];
            states().all(|state| outwards(side, offset + state.squares[bus]).high < 0.0)
        };
        let currents = Vec::from_iter(
            network
                .meshes
                .iter()
                .map(|it| it.gather(|bus| widths[bus].i)),
        );
        let keeps_current = |rating: &Rating| {
            let own = widths[rating.frame];
            let stray = match rating.flow {
                RatedFlow::Branch(alpha) => alpha.size() * own.f,
                RatedFlow::Meshed { mesh, reading } => {
                    network.meshes[mesh].reach(reading, &currents[mesh])
                }
            } + rating.beta.size() * own.w.size();
            states().all(|state| {
                let flow = network.rated(rating, &state.f, &state.squares).size() + stray;
                up(flow * flow) < (own.w + state.squares[rating.frame]).low
            })
        };
        let voltages = (1..network.squares.len()).flat_map(|bus| [(bus, 0), (bus, 1)]);
        let floor = |bus: usize| {
            states()
                .map(|it| (widths[bus].w + it.squares[bus]).low)
                .fold(f64::MAX, min)
        };
        Watched {
            floors: (0..network.len()).map(floor).collect(),
            voltages: voltages
                .filter(|&(bus, side)| !keeps_voltage(bus, side))
                .collect(),
            ratings: network
                .ratings
                .iter()
                .filter(|it| !keeps_current(it))
                .collect(),
        }
    }

    /// Names a limit that some blend may break, if there is one.
    pub fn keeps_limits(
        &self,
        watched: &Watched,
        effects: &ByTerm<Effect>,
        sharper: Option<&Outwards>,
    ) -> Result<(), Setback> {
        let sharper = || sharper.filter(|_| !self.skeleton.budget.is_spent());
        let voltages = watched
            .voltages
            .iter()
            .enumerate()
            .map(|(place, &(bus, side))| {
                let mut added = effects.map(|it| outwards(side, it.voltages[place]));
                let limit = [Limit::LowVoltage(bus), Limit::HighVoltage(bus)][side];
                let verdict = self.keeps_voltage(bus, side, &added).or_else(|edges| {
                    let (sharper, sign) = (sharper().ok_or(edges)?, outwards(side, 1.0.into()));
                    for (&k, errors) in &mut added.errors {
                        for (kind, own) in errors.iter_mut().enumerate() {
                            *own = own.meet(sharper.bound((k, kind), bus, (Disc::ZERO, sign)));
                        }
                    }
                    self.keeps_voltage(bus, side, &added)
                });
                (limit, verdict)
            });
        let currents = watched.ratings.iter().enumerate().map(|(place, rating)| {
            let y = effects.map(|it| it.ratings[place]);
            let keeps = |y: &ByTerm<_>| {
                self.keeps_current(rating, y, None)
                    .or_else(|edges| self.keeps_current(rating, y, Some(sharper().ok_or(edges)?)))
            };
            let verdict = keeps(&y).or_else(|edges| {
                let outcomes = self.outcomes(rating, &y).ok_or(edges)?;
                outcomes.iter().try_for_each(keeps)
            });
            let verdict = verdict.or_else(|edges| {
                let by_hull = self.keeps_hull(rating, &y, watched.floors[rating.frame]);
                // The way that has fewer edges to halve, if it has any.
                by_hull.map_err(|others| min_by_key(edges, others, |it| it.len().wrapping_sub(1)))
            });
            (Limit::Current(rating.branch), verdict)
        });
        Setback::of_all(voltages.chain(currents).filter_map(|(limit, verdict)| {
            let edges = verdict.err()?;
            Some(Cause::Limit(self.day.network.describe(limit)).at(edges))
        }))
    }

    /// The limit is linear, so each term adds its own deviation.
    fn keeps_voltage(
        &self,
        bus: usize,
        side: usize,
        added: &ByTerm<Interval>,
    ) -> Result<(), Edges> {
        let g = |k: usize, _: &Star| {
            let own =
                |end: usize| -self.network.squares[bus][side] + self.states[&k][end].squares[bus];
            let [loads, plants] = added.errors[&k];
            let excess = |end: usize| outwards(side, own(end)) + loads + plants + added.misfits;
            cover([0, 1].map(excess), added.vertices[&k])
        };
        self.is_negative(g, |edge, _, end| added.edges[&edge][end].high)
    }

    /// With A for the blend's flow + β w and y for its deviation, the excess is
    /// (|A|² - w) + 2Re(A* y) + |y|² - y_w.
    ///
    /// Forecast error and the misfits have the witnesses' own weights. So their centre joins each A_k, and the rest
    /// is its *doubt*. At each end of the band |A|² is Σλ_k |A_k|² - Σλ_jλ_k |ΔA|², and it is convex in t. The edges'
    /// weights sum to less than ½, so the square of their part of y is at most half the weighted sum of their squares.
    pub fn keeps_current(
        &self,
        rating: &Rating,
        y: &ByTerm<(Region, Interval)>,
        sharper: Option<&Outwards>,
    ) -> Result<(), Edges> {
        let mut flows = vec![[Disc::ZERO; 2]; self.skeleton.weights.len()];
        let mut doubts = vec![Region::default(); self.skeleton.weights.len()];
        for (&k, ends) in &self.states {
            doubts[k] = y.errors[&k][0].0 + y.errors[&k][1].0 + y.misfits.0;
            let centre = std::mem::take(&mut doubts[k].centre);
            let own = |end: usize| self.network.rated(rating, &ends[end].f, &ends[end].squares);
            flows[k] = [0, 1].map(|end| own(end) + centre);
        }
        let along = |flow: Disc, y: Region| 2.0 * y.along(flow.conj()).high;
        // How much less 2Re(A_j* doubt_k) - y_w is, once the loads' error moves flow and voltage together.
        let spared = |j: usize, k: usize, end: usize| {
            let (Some(sharper), RatedFlow::Branch(alpha)) = (sharper, rating.flow) else {
                return 0.0;
            };
            let ([loads, plants], twice) = (y.errors[&k], flows[j][end].conj() * 2.0);
            let weights = (twice * alpha, (twice * rating.beta).re() - 1.0);
            let centre = (loads.0 + plants.0 + y.misfits.0).centre;
            let rest = plants.0 + y.misfits.0 + Disc::of(-centre).into();
            let together =
                sharper.bound((k, 0), rating.frame, weights) + along(flows[j][end], rest);
            max(
                (-together + along(flows[j][end], doubts[k]) - loads.1.low).low,
                0.0,
            )
        };
        // What a term adds, where `beside` is its share of the rest of |y|².
        let added = |star: &Star, (y, y_w): (Region, Interval), beside: f64| {
            let each = star
                .iter()
                .flat_map(|&m| flows[m])
                .map(|flow| along(flow, y));
            -y_w + each.fold(f64::MIN, max) + up(y.size() * beside)
        };
        let of_vertices = most(
            y.vertices
                .iter()
                .map(|(&k, own)| doubts[k].size() + own.0.size()),
        );
        let g = |k: usize, star: &Star| {
            let (size, own) = (doubts[k].size(), y.vertices[&k]);
            let y_w = y.errors[&k][0].1 + y.errors[&k][1].1 + y.misfits.1;
            let excess = |end: usize| {
                let w = y_w + self.states[&k][end].squares[rating.frame];
                flows[k][end].norm_sqr() - w + along(flows[k][end], doubts[k]) + up(size * size)
                    - spared(k, k, end)
            };
            cover(
                [0, 1].map(excess),
                added(star, own, 2.0 * size + own.0.size()),
            )
        };
        let c = |[j, k]: [usize; 2], star: &Star, end: usize| {
            // 2Re(A* doubt) is itself a quadratic, in which each end's flow meets the other's doubt.
            let across = |j: usize, k: usize| {
                Interval::of(along(flows[j][end], doubts[k]))
                    - along(flows[k][end], doubts[k])
                    - spared(j, k, end)
                    + spared(k, k, end)
            };
            let own = y.edges[&[j, k]][end];
            let added = added(star, own, 2.0 * of_vertices + 0.5 * own.0.size());
            (added + across(j, k) + across(k, j) - (flows[j][end] - flows[k][end]).norm_sqr()).high
        };
        self.is_negative(g, c)
    }

    /// Another way, for large deviations. The excess is |A + y| - √(w + y_w). With its error, misfits and vertex in each A_k,
    /// A + y is a mean of the A_k and of the edges' (A_j + A_k + y_jk)/2. So its size is at most that mean of theirs.
    pub fn keeps_hull(
        &self,
        rating: &Rating,
        y: &ByTerm<(Region, Interval)>,
        floor: f64,
    ) -> Result<(), Edges> {
        let fall =
            |y_w: Interval| Interval::of(max(-y_w.low, 0.0)) / (Interval::of(floor).sqrt() * 2.0);
        let flow = |k: usize, end: usize| {
            let ([loads, plants], state) = (y.errors[&k], &self.states[&k][end]);
            loads.0
                + plants.0
                + y.misfits.0
                + self.network.rated(rating, &state.f, &state.squares).into()
        };
        let g = |k: usize, _: &Star| {
            let (y_w, own) = (
                y.errors[&k][0].1 + y.errors[&k][1].1 + y.misfits.1,
                y.vertices[&k],
            );
            let root = |end: usize| Interval::of(self.states[&k][end].squares[rating.frame]).sqrt();
            let excess = |end: usize| fall(y_w) + flow(k, end).tight_size() - root(end);
            cover([0, 1].map(excess), fall(own.1) + own.0.size())
        };
        let c = |edge: [usize; 2], _: &Star, end: usize| {
            let ([one, other], own) = (edge.map(|k| flow(k, end)), y.edges[&edge][end]);
            (fall(own.1) + (one + other + own.0).tight_size()
                - one.tight_size()
                - other.tight_size())
            .high
        };
        self.is_negative(g, c)
    }

    /// Whether Σλ_k g_k + Σλ_jλ_k c_jk is negative in every cell. It is linear in t, so the band's ends decide.
    fn is_negative(
        &self,
        g: impl Fn(usize, &Star) -> [f64; 2],
        c: impl Fn([usize; 2], &Star, usize) -> f64,
    ) -> Result<(), Edges> {
        let Skeleton {
            cells,
            vertices,
            edges,
            ..
        } = self.skeleton;
        (0..2).try_for_each(|end| {
            let g = BTreeMap::from_iter(vertices.iter().map(|(&k, star)| (k, g(k, star)[end])));
            let c = BTreeMap::from_iter(edges.iter().map(|(&it, star)| (it, c(it, star, end))));
            // Most limits have no entry of the wrong sign, in any cell.
            let is_plain =
                |edge @ [j, k]: &[usize; 2]| (Interval::of(g[j]) + g[k] + c[edge]).high < 0.0;
            let doubtful = Vec::from_iter(c.keys().filter(|it| !is_plain(it)));
            let has_any = |cell: &&Vec<usize>| {
                (doubtful.iter()).any(|it| it.iter().all(|k| cell.contains(k)))
            };
            match g.values().all(|&g| g < 0.0) {
                true => judge(cells.iter().filter(has_any), |k| -g[&k], |j, k| -c[&[j, k]]),
                false if g.values().all(|&g| g < NEAR_MISS) => {
                    Err(self.skeleton.blamed_for(|k| g[k] >= 0.0))
                }
                false => Err(Edges::new()),
            }
        })
    }
}
