//! Solves the laterals in turn, and joins each to the trunk's bus that feeds it.

use grid::cache::ahead;
use grid::lanes::{C32s, F32, Simd, dispatch, prelude::*};

use super::laterals::Given;
use super::sweeps::Extremes;
use super::{Batch, Witnesses, bundle};
use crate::physics::lanes::{Ends, LANES, prefetch, prefetch_one, widen};
use crate::physics::model::{Bundle, Model};

/// Bounds over all witnesses, in one lateral.
#[derive(Clone, Debug, Default)]
pub struct LateralRange {
    /// For each row, the most of the root of l.
    pub currents: Vec<f32>,
    /// The least and the most w, and the same of a row's w at the high end over that at the low end.
    pub squares: [f32; 2],
    pub swings: [f32; 2],
    /// The greatest scatter.
    pub scatter: f32,
}

impl Witnesses {
    /// Finds a lateral's states, and adds what it passes on to the site of its feed.
    pub fn solve_lateral(&mut self, model: &Model, bundle: &Bundle, index: usize) {
        let (lateral, batches) = (&model.laterals[index], self.batches());
        self.lateral.begin(lateral.rows.len(), batches);
        if let Some(next) = model.laterals.get(index + 1) {
            prefetch(&model.lines[next.rows.clone()]);
            prefetch(&self.loads.rows[next.rows.clone()]);
        }
        if index == bundle.laterals.start {
            self.means.begin(bundle, batches);
        }
        for batch in 0..batches {
            self.solve_batch(model, bundle, index, batch);
        }
        dispatch!(simd => self.survey(simd, index - bundle.laterals.start));
        if index + 1 == bundle.laterals.end && !bundle.is_idle() {
            dispatch!(simd => self.means.turn(simd, batches));
        }
    }

    fn solve_batch(&mut self, model: &Model, bundle: &Bundle, index: usize, batch: usize) {
        let (lateral, is_last) = (&model.laterals[index], batch + 1 == self.batches());
        let (next, next_batch) = match model.laterals.get(index + 1).filter(|_| is_last) {
            Some(next) => (next, 0),
            None => (lateral, batch + usize::from(!is_last)),
        };
        let (own, feed) = (&mut self.batches[batch], model.feeds[lateral.feed].site);
        let given = Given {
            lines: &model.lines[lateral.rows.clone()],
            loads: &self.loads.rows[lateral.rows.clone()],
            injected: self.injections.of(batch),
            ahead: self.injections.of(next_batch).sites[next.sites.clone()].as_flattened(),
        };
        prefetch_one(given.injected.sites, feed);
        prefetch_one(&own.excesses, index);
        prefetch_one(
            &own.fed,
            model.laterals.get(index + 1).map_or(0, |it| it.feed),
        );
        let member = index - bundle.laterals.start;
        let segments = self.means.segments(bundle, member, batch);
        self.lateral
            .solve(given, (batch, &own.fed[lateral.feed]), segments);
        dispatch!(simd => {
            let found = &self.lateral.found;
            self.means.spans[batch * LANES + member] = found.spans;
            own.excesses[index] = found.excesses;
            let [squares, _] = bundle::ranges(simd, &found.spans);
            let squares = [squares[0].into(), squares[1].into()];
            own.in_laterals.join(simd, &Extremes { squares, misfits: found.misfits });
            add(simd, &mut self.injections.sites(batch)[feed], &found.passed);
        });
    }

    /// Finds the [`Self::range`] of the member of a bundle that has just been solved.
    #[inline(always)]
    fn survey<S: Simd>(&mut self, simd: S, member: usize) {
        let mut ranges = bundle::ranges(simd, &self.means.spans[member]);
        let mut scatter = self.means.spans[member][6].load(simd);
        for batch in 1..self.batches() {
            scatter = scatter.max(self.means.spans[batch * LANES + member][6].load(simd));
            let [squares, swings] = bundle::ranges(simd, &self.means.spans[batch * LANES + member]);
            widen(&mut ranges[0], squares);
            widen(&mut ranges[1], swings);
        }
        self.range.scatter = scatter.reduce_max();
        self.range.squares = [ranges[0][0].reduce_min(), ranges[0][1].reduce_max()];
        self.range.swings = [ranges[1][0].reduce_min(), ranges[1][1].reduce_max()];
        self.lateral.currents(simd, &mut self.range.currents);
    }

    pub(super) fn clear_feeds(&mut self, model: &Model, batch: usize) {
        self.injections.sites(batch)[model.sites - model.feeds.len()..].fill([C32s::ZERO; 2]);
    }

    pub(super) fn add_devices(&mut self, model: &Model, batch: usize) {
        let sites = self.injections.sites(batch);
        dispatch!(simd => for feed in &model.feeds {
            let devices = sites[feed.devices];
            add(simd, &mut sites[feed.site], &devices);
        });
    }

    /// The bus of a node at which the first witness has least room below (side 0) or above (1).
    pub fn tightest(&mut self, model: &Model, node: usize, side: usize) -> usize {
        let Some(lateral) = node.checked_sub(model.rows.len()) else {
            return model.rows[node].bus as usize;
        };
        let before = |bundle: &Bundle| bundle.laterals.end <= lateral;
        let bundle = &model.bundles[model.bundles.partition_point(before)];
        // The first batch alone, which leaves nothing else of use.
        self.count = self.count.min(LANES);
        self.means.begin(bundle, 1);
        self.solve_lateral(model, bundle, lateral);
        (self.lateral).tightest(&model.lines[model.laterals[lateral].rows.clone()], side)
    }
}

impl Batch {
    /// A lateral's misfits are its own, plus how far off the voltage was that it took as given.
    #[inline(always)]
    pub(super) fn join_laterals<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        extremes: &mut Extremes,
    ) {
        let mut at_feeds = Extremes::NONE;
        for (feed, fed) in model.feeds.iter().zip(&self.fed) {
            at_feeds.include(simd, fed, &self.trunk.linear[feed.row]);
        }
        for (own, above) in self.in_laterals.misfits.iter_mut().zip(&at_feeds.misfits) {
            own.accumulate(above.load(simd));
        }
        extremes.join(simd, &self.in_laterals);
    }

    /// By the linear equations, how far a node is beyond its lower voltage limits, and its upper ones.
    #[inline(always)]
    pub fn excesses<S: Simd>(&self, simd: S, model: &Model, node: usize) -> [Ends<F32<S>>; 2] {
        let Some(index) = node.checked_sub(model.rows.len()) else {
            let ([low, high], [lower, upper]) = (
                ahead(&self.trunk.linear[node]),
                ahead(&model.rows[node]).limits,
            );
            let (low, high) = (low.load(simd), high.load(simd));
            return [[-low + lower, -high + lower], [low - upper, high - upper]];
        };
        let (lateral, [below, above]) =
            (ahead(&model.laterals[index]), ahead(&self.excesses[index]));
        let (linear, fed) = (&self.trunk.linear[lateral.parent], &self.fed[lateral.feed]);
        let low = linear[0].load(simd) - fed[0].load(simd);
        let high = linear[1].load(simd) - fed[1].load(simd);
        [
            [below[0].load(simd) - low, below[1].load(simd) - high],
            [above[0].load(simd) + low, above[1].load(simd) + high],
        ]
    }
}

#[inline(always)]
fn add<S: Simd>(simd: S, sums: &mut Ends<C32s>, flows: &Ends<C32s>) {
    sums[0].accumulate(flows[0].load(simd));
    sums[1].accumulate(flows[1].load(simd));
}
