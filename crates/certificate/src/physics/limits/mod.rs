//! Step 7: bounds each limit over the cells by a quadratic in the weights.
//!
//! Let g_k be the most that witness k is beyond a limit, with its term's deviation, and c_jk the most
//! that an edge's term adds. At weights m, the limit holds if
//!
//! ```text
//! sum of m_k² g_k  +  sum over j < k of m_j m_k (g_j + g_k + c_jk)  <=  0
//! ```
//!
//! Where that fails, witnesses are pulled towards the centre until it holds (`pull`, step 8).

mod currents;
mod edges;
mod elimination;
mod hull;
mod pull;

use grid::cache::ahead;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::deviations::{Follower, Single};
use super::error::Unproven;
use super::lanes::{Ends, LANES, fit, grow};
use super::skeleton::{CENTRE, MOST_VERTICES, Rank, Skeleton};
use super::states::Witnesses;
use super::tube::{Scene, Tube, Watchlist};
use currents::{Meter, exposed, loading};
use edges::Group;
use pull::Quadratics;

/// A witness is near a rating if its g is above this.
const NEAR: f32 = -0.2;
/// The range of the misses that [`Judge::waive`] goes by.
const LEAST_WAIVED: f32 = 1e-3;
const MOST_WAIVED: f32 = 1.0;

/// The limits that are judged.
#[derive(Clone, Copy, Debug)]
pub enum Judged {
    /// A cluster's lower voltage limits (side 0) or its upper ones (1).
    Voltage { cluster: usize, side: usize },
    /// A place in the watchlist.
    Current(usize),
}

/// Call `begin`, `vertices` for each batch, `survey`, `edges` for each group of those, and `odds`.
#[derive(Clone, Debug, Default)]
pub struct Judge {
    clusters: usize,
    batches: usize,
    round_up: f32,
    meters: Vec<Meter>,
    /// Whether currents are judged by their [`hull`], and then for each rating and batch, each witness's A.
    is_by_hull: bool,
    flows: Vec<Ends<C32s>>,
    /// For each cluster and side, the worst of its nodes in the batch at hand.
    worst: Vec<[Ends<F32s>; 2]>,
    /// For each limit and batch, each vertex's g. A whole window of vertices can be read from any of them.
    excesses: Vec<[f32; LANES]>,
    /// For each limit, the most of g_j + g_k: over all pairs, and over those with the centre or a pole.
    highest: Vec<[f32; 2]>,
    /// For each group of edges and each limit, c.
    added: Vec<F32s>,
    /// For each limit, the entries that fail, doubled, with their edge.
    failing: Vec<Vec<(u32, f32)>>,
    quadratics: Quadratics,
}

impl Judge {
    #[inline(always)]
    pub fn begin<S: Simd>(
        &mut self,
        simd: S,
        (
            scene,
            Tube {
                watchlist,
                clusters,
                ..
            },
        ): (Scene, &Tube),
        follower: &Follower,
    ) {
        (self.clusters, self.batches) = (clusters.list.len(), scene.witnesses.batches());
        self.meters.clear();
        self.round_up = scene.model.round_up();
        self.is_by_hull = scene.period.has_ramps();
        if self.is_by_hull {
            fit(&mut self.flows, watchlist.states.len());
        }
        let states = watchlist.states.chunks_exact(self.batches).map(ahead);
        for (place, (watched, states)) in
            watchlist.ratings.iter().map(ahead).zip(states).enumerate()
        {
            let doubts = [&follower.firm_doubt, &follower.doubt].map(|it| it.flows[place]);
            (self.meters).push(Meter::new(
                simd,
                watched,
                states,
                doubts,
                (self.round_up, self.is_by_hull),
            ));
        }
        // A little room to spare saves growing these over and over.
        let room = self.limits().next_multiple_of(64) * self.batches;
        fit(&mut self.excesses, room + MOST_VERTICES / LANES);
        let limits = self.limits();
        grow(&mut self.failing, limits);
        self.failing.iter_mut().for_each(Vec::clear);
    }

    fn limits(&self) -> usize {
        2 * self.clusters + self.meters.len()
    }

    fn judged(&self, limit: usize) -> Judged {
        match limit.checked_sub(2 * self.clusters) {
            Some(place) => Judged::Current(place),
            None => Judged::Voltage {
                cluster: limit / 2,
                side: limit % 2,
            },
        }
    }

    /// Takes the batch whose terms have just been followed.
    #[inline(always)]
    pub fn vertices<S: Simd>(
        &mut self,
        simd: S,
        (
            scene,
            Tube {
                watchlist,
                clusters,
                ..
            },
        ): (Scene, &Tube),
        follower: &Follower,
        batch: usize,
    ) {
        let Follower {
            noise,
            doubt,
            firm_doubt,
            found,
            ..
        } = follower;
        let exposures = scene.witnesses.batches[batch].exposures.load(simd);
        let steady = |node: usize, way: usize| {
            let with = |it: &Single| noise.voltages[node][way] + it.voltages[node][way];
            [with(firm_doubt), with(doubt)]
        };
        let mut excesses = self.excesses[batch..]
            .iter_mut()
            .step_by(self.batches)
            .map(ahead);
        self.worst.clear();
        self.worst
            .resize(self.clusters, [[F32s::splat(f32::MIN); 2]; 2]);
        for (node, &cluster) in clusters.places.iter().enumerate() {
            let own = scene.witnesses.batches[batch].excesses(simd, scene.model, node);
            for (side, worst) in self.worst[cluster as usize].iter_mut().enumerate() {
                let steady = exposed(exposures, steady(node, side));
                for (worst, &own) in worst.iter_mut().zip(&own[side]) {
                    worst.store(worst.load(simd).max(own + steady));
                }
            }
        }
        for (cluster, worst) in clusters.list.iter().zip(&self.worst) {
            let spans = &found.voltages[cluster.leader as usize];
            for (([low, high], span), excess) in worst.iter().zip(spans).zip(&mut excesses) {
                *excess = peak([low.load(simd), high.load(simd)], span.load(simd)).to_array();
            }
        }
        for ((place, watched), excess) in watchlist.ratings.iter().enumerate().zip(excesses) {
            let (meter, spans) = (
                &self.meters[place],
                &found.voltages[clusters.leader(watched.node)],
            );
            let added = meter.added(
                found.flows[place].most(simd),
                [spans[0].load(simd), spans[1].load(simd)],
            );
            // A current is against the voltage that the states took as given.
            let misfits = match watched.node < scene.model.rows.len() {
                true => scene.witnesses.misfits,
                false => scene.witnesses.lateral_misfits,
            };
            let [firm, whole] = steady(watched.node, 0);
            let rise = exposed(exposures, steady(watched.node, 1)) + misfits[1];
            let flow = F32::splat(simd, noise.flows[place].0.l1_norm() + noise.flows[place].1);
            let (state, mut most) = (
                &watchlist.states[place * self.batches + batch],
                F32::splat(simd, f32::MIN),
            );
            for outcome in meter.outcomes() {
                let falls = [firm - outcome.spared[0], whole - outcome.spared[1]];
                let fall = exposed(exposures, falls) + misfits[0];
                let own = match self.is_by_hull {
                    true => {
                        let flows = &mut self.flows[place * self.batches + batch];
                        outcome.excesses_by_hull((watched, state), exposures, flows)
                    }
                    false => outcome.excesses(watched, state, exposures),
                };
                let own = peak(own, added) + meter.added(flow, [fall, rise]);
                // A maximum would drop what isn't a number.
                most = own.simd_lt(most).select(most, own);
            }
            *excess = most.to_array();
        }
    }

    /// Finds each limit's highest g, once it has all of them.
    #[inline(always)]
    pub fn survey<S: Simd>(&mut self, simd: S, skeleton: &Skeleton) {
        let mut masks = vec![[F32s::splat(f32::MIN); 2]; self.batches];
        let mut admit =
            |kind: usize, vertex: usize| masks[vertex / LANES][kind].0[vertex % LANES] = 0.0;
        (0..skeleton.vertices.len()).for_each(|vertex| admit(0, vertex));
        let poles = skeleton
            .edges
            .iter()
            .filter(|it| it.ranks == [Rank::Centre, Rank::Pole]);
        poles
            .map(|edge| edge.ends[1])
            .chain([CENTRE])
            .for_each(|hub| admit(1, hub));
        let room = self.limits().next_multiple_of(64) * skeleton.edges.len().div_ceil(LANES);
        fit(&mut self.added, room);
        self.highest.clear();
        for excesses in self.excesses.chunks_exact(self.batches).take(self.limits()) {
            let mut most = [F32::splat(simd, f32::MIN); 2];
            for (excess, masks) in excesses.iter().zip(&masks) {
                for kind in 0..2 {
                    most[kind] = most[kind].max(F32s(*excess).load(simd) + masks[kind].load(simd));
                }
            }
            let (highest, of_hubs) = (most[0].reduce_max(), most[1].reduce_max());
            self.highest.push([2.0 * highest, highest + of_hubs]);
        }
    }

    /// Takes the group of edges whose terms have just been followed.
    #[inline(always)]
    pub fn edges<S: Simd>(
        &mut self,
        simd: S,
        (
            skeleton,
            Tube {
                watchlist,
                clusters,
                ..
            },
        ): (&Skeleton, &Tube),
        follower: &Follower,
        index: usize,
    ) {
        let (found, first) = (&follower.found, index * LANES);
        let edges = &skeleton.edges[first..skeleton.edges.len().min(first + LANES)];
        let group = Group::new(edges);
        for (place, cluster) in clusters.list.iter().enumerate() {
            let [fall, rise] = &found.voltages[cluster.leader as usize];
            self.judge(simd, (&group, index), 2 * place, fall.load(simd));
            self.judge(simd, (&group, index), 2 * place + 1, rise.load(simd));
        }
        for (place, watched) in watchlist.ratings.iter().enumerate() {
            let spans = &found.voltages[clusters.leader(watched.node)];
            let (meter, limit) = (&self.meters[place], 2 * self.clusters + place);
            let spans = [spans[0].load(simd), spans[1].load(simd)];
            let mut added = meter.added(found.flows[place].most(simd), spans);
            // Pulls go by the spokes, so those are worth it even where they pass.
            let is_near = || index < self.batches && self.highest[limit][0] > 2.0 * NEAR;
            if self.is_by_hull && (is_near() || !group.is_clear(added, self.highest[limit])) {
                let flows = (&self.flows[place * self.batches..], edges);
                let moved = (&found.flows[place], &found.slimmer[place]);
                let own = hull::added(
                    simd,
                    flows,
                    (watched.rating.scale.value, self.round_up),
                    moved,
                );
                added = own + meter.added(F32::splat(simd, 0.0), spans);
            }
            self.judge(simd, (&group, index), limit, added);
        }
    }

    #[inline(always)]
    fn judge<S: Simd>(
        &mut self,
        simd: S,
        (group, index): (&Group, usize),
        limit: usize,
        added: F32<S>,
    ) {
        let place = index * self.limits() + limit;
        self.added[place].store(added);
        if !group.is_clear(added, self.highest[limit]) {
            let excesses = self.excesses[limit * self.batches..]
                .as_flattened()
                .first_chunk();
            let (lanes, twice) =
                group.failing(simd, added, excesses.expect("there is room for a window"));
            for lane in lanes {
                self.failing[limit].push(((index * LANES + lane) as u32, twice.0[lane]));
            }
        }
    }

    /// The greatest share of a watched rating that was set aside at any witness near it: at those with no exposure, and at the others.
    pub fn room(&self, (witnesses, watchlist): (&Witnesses, &Watchlist), place: usize) -> [f32; 2] {
        let limit = 2 * self.clusters + place;
        if self.highest[limit][0] < 2.0 * NEAR {
            return [0.0; 2];
        }
        dispatch!(simd => {
            let zero = F32::splat(simd, 0.0);
            let mut most = [zero; 2];
            for batch in 0..self.batches {
                let excess = F32s(self.excesses[limit * self.batches + batch]).load(simd);
                let own = loading(simd, &watchlist.ratings[place], &watchlist.states[place * self.batches + batch]);
                let room = excess.simd_gt(NEAR).select((excess + 1.0).sqrt() - own, zero);
                let is_exposed = witnesses.batches[batch].exposures.load(simd).simd_gt(0.01);
                most = [most[0].max(is_exposed.select(zero, room)), most[1].max(is_exposed.select(room, zero))];
            }
            [most[0].reduce_max(), most[1].reduce_max()]
        })
    }

    /// Moves each limit that the centre misses, until it has that share of the miss as `room`. This proves nothing of
    /// those limits. `None` if it misses one by too much for any bound.
    pub fn waive(&mut self, room: f32) -> Option<()> {
        for limit in 0..self.limits() {
            let excesses = self.excesses[limit * self.batches..][..self.batches].as_flattened_mut();
            if excesses[CENTRE] < 0.0 {
                continue;
            }
            let miss = Some(excesses[CENTRE]).filter(|&it| it < MOST_WAIVED)?;
            let by = miss + room * miss.max(LEAST_WAIVED);
            excesses.iter_mut().for_each(|it| *it -= by);
            let pairs = self.failing[limit].iter_mut().map(|it| &mut it.1);
            pairs
                .chain(&mut self.highest[limit])
                .for_each(|it| *it -= 2.0 * by);
        }
        Some(())
    }

    /// Each vertex's odds of the centre, which make every cell safe. Fails with the limit that the centre is
    /// furthest beyond, if it lacks room at any.
    pub fn odds(
        &mut self,
        (skeleton, witnesses): (&Skeleton, &Witnesses),
        watchlist: &Watchlist,
    ) -> Result<Result<Vec<f64>, Unproven>, Judged> {
        let central =
            (0..self.limits()).map(|limit| (self.excesses[limit * self.batches][CENTRE], limit));
        let broken = central.filter(|(excess, _)| !(*excess < 0.0 && excess.is_normal()));
        if let Some((_, limit)) = broken.max_by(|one, other| one.0.total_cmp(&other.0)) {
            return Err(self.judged(limit));
        }
        let limits = self.limits();
        let excesses = |limit: usize| self.excesses[limit * self.batches..].as_flattened();
        let rough = |limit: usize, edge: usize| {
            let [j, k] = skeleton.edges[edge].ends.map(|end| excesses(limit)[end]);
            j + k + self.added[edge / LANES * limits + limit].0[edge % LANES]
        };
        // Few of a rating's entries fail without its variance, so only those and the spokes are given it.
        let variance = |limit: usize, edge: usize| match limit.checked_sub(2 * self.clusters) {
            Some(place) if !self.is_by_hull => {
                let states = &watchlist.states[place * self.batches..];
                let (watched, ends) = (&watchlist.ratings[place], skeleton.edges[edge].ends);
                let outcomes = self.meters[place].outcomes().iter();
                let each = outcomes.map(|it| it.variance(watched, (states, witnesses), ends));
                each.fold(f32::MAX, f32::min)
            }
            _ => 0.0,
        };
        self.quadratics.clear();
        for limit in 0..limits {
            let mut is_kept = self.highest[limit][0] > 0.0;
            for &(edge, twice) in &self.failing[limit] {
                let twice = twice - variance(limit, edge as usize);
                if twice > 0.0 {
                    self.quadratics.enter(edge as usize, twice);
                    is_kept = true;
                }
            }
            if is_kept {
                // The skeleton's first edges are the spokes.
                let spoke = |k: usize| match k.checked_sub(1) {
                    Some(edge) => rough(limit, edge) - variance(limit, edge),
                    None => 2.0 * excesses(limit)[CENTRE],
                };
                let entry = |k: usize| [excesses(limit)[k], spoke(k)];
                (self.quadratics).keep(limit, (0..skeleton.vertices.len()).map(entry));
            }
        }
        let twice = |limit: usize, edge: usize| match rough(limit, edge) {
            twice if twice > 0.0 => twice - variance(limit, edge),
            twice => twice,
        };
        Ok(self.quadratics.odds(skeleton, &twice))
    }
}

/// The most of `(1 - t) low + t high + 4 t (1 - t) middle`, for t from 0 to 1 across the band.
#[inline(always)]
fn peak<S: Simd>([low, high]: Ends<F32<S>>, middle: F32<S>) -> F32<S> {
    let over = (middle * 4.0 - (high - low).abs()).max(0.0);
    low.max(high) + over * (over / (middle * 16.0).max(f32::MIN_POSITIVE))
}

#[cfg(test)]
mod tests {
    use grid::lanes::dispatch;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_peak_is_that_of_a_fine_grid(values in prop::array::uniform3(-1.0..1.0_f32)) {
            let [low, high, middle] = values;
            let at = |t: f32| (1.0 - t) * low + t * high + 4.0 * t * (1.0 - t) * middle;
            let sampled = (0..=1000).map(|step| at(step as f32 / 1000.0)).fold(f32::MIN, f32::max);
            let found = dispatch!(simd => {
                let [low, high, middle] = values.map(|it| F32::splat(simd, it));
                peak([low, high], middle).reduce_max()
            });
            prop_assert!((found - sampled).abs() < 1e-5);
        }
    }
}
