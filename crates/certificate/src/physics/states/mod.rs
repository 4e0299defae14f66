//! Step 3: each witness's state, at both ends of the band. Every 16 witnesses are a *batch*.
//!
//! Iteration gives each bus a squared voltage. One more sweep up the rows takes those as given, so
//! its states meet l w = |F|² and the flows' linear equations. What is left unsettled is each
//! squared voltage's *misfit* in its linear equation, so nothing depends on convergence.

mod bundle;
mod estimate;
mod injections;
mod laterals;
mod mesh;
mod sweeps;
mod trunk;

use grid::Period;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::lanes::{Ends, LANES, fit, grow, prefetch, prefetch_one, refill, widen};
use super::model::{Bundle, Mesh, Model};
pub use bundle::{Means, Spans, span};
use estimate::Loads;
use injections::Injections;
pub use injections::Outputs;
use laterals::{Excesses, Given, Solver};
pub use mesh::{Extent, rest};
use sweeps::{Extremes, Squares};
use trunk::Scratch;
pub use trunk::{State, Trunk, ratios, state};

/// The squared voltages for which the bounds on rounding hold.
const SANE_SQUARES: [f32; 2] = [0.0625, 4.0];
/// The most that a last round may move a squared voltage. The next would move it a tenth as far.
/// A misfit costs only its share of the losses, but a mesh's residual counts in full.
const SETTLED: f32 = 4e-3;
const MESHES_SETTLED: f32 = 2e-4;
const AT_REST: f32 = 1e-6;

#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub trunk: Trunk,
    /// For each feed, the squared voltage that its laterals took as given.
    fed: Vec<Squares>,
    /// For each lateral, at that voltage.
    excesses: Vec<Excesses>,
    in_laterals: Extremes,
}

/// Bounds over all witnesses, in one lateral.
#[derive(Clone, Debug, Default)]
pub struct LateralRange {
    /// For each row, the most l.
    pub losses: Vec<f32>,
    /// The least and the most w, and the same of a row's w at the high end over that at the low end.
    pub squares: [f32; 2],
    pub swings: [f32; 2],
}

/// Call `begin`, `solve_lateral` for each lateral in turn, and `finish`.
#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub count: usize,
    pub injections: Injections,
    /// Each has its own allocations, so that one more doesn't leave a hole in the heap.
    pub batches: Vec<Batch>,
    /// The lateral at hand, and its bundle. That is whole once its last lateral is solved.
    pub lateral: Solver,
    pub range: LateralRange,
    pub means: Means,
    /// The greatest squared voltage.
    pub highest: f32,
    /// The most by which the linear equations make any squared voltage of the trunk lower, and
    /// higher. Then the same in the laterals.
    pub misfits: [f32; 2],
    pub lateral_misfits: [f32; 2],
    pub loads: Loads,
    pub scratch: Scratch,
}

impl Witnesses {
    /// Takes the outputs of `count` witnesses, and finds about what voltages the trunk has.
    pub fn begin(&mut self, model: &Model, period: &Period, (count, outputs): (usize, Outputs)) {
        self.count = count;
        let (batches, band) = (
            self.batches(),
            model.day.band.map(|it| F32s::splat((it * it) as f32)),
        );
        grow(&mut self.batches, batches);
        refill(&mut self.scratch.sums, model.slots);
        self.injections.begin(model, period, batches);
        self.loads.find(model, &self.injections);
        for batch in 0..batches {
            dispatch!(simd => self.injections.take(simd, model, batch, (count, &mut *outputs)));
            self.clear_feeds(model, batch);
            dispatch!(simd => self.loads.estimate(simd, model, &band, self.injections.sites(batch)));
            self.add_devices(model, batch);
            let own = &mut self.batches[batch];
            own.trunk.begin(model, band);
            own.trunk.settle(
                (model, self.injections.of(batch)),
                &mut self.scratch,
                SETTLED,
            );

            own.fed.clear();
            own.fed
                .extend(model.feeds.iter().map(|feed| own.trunk.squares[feed.row]));
            fit(&mut own.excesses, model.laterals.len());
            own.in_laterals = Extremes::NONE;
            self.clear_feeds(model, batch);
        }
        self.injections.finish(model);
    }

    /// After [`Self::begin`], about the greatest |e|/w in a mesh.
    pub fn mesh_ratio(&self, mesh: &Mesh) -> f32 {
        let ratios = self.batches[..self.batches()]
            .iter()
            .map(|it| dispatch!(simd => it.trunk.mesh_ratio(simd, mesh)));
        ratios.fold(0.0, f32::max)
    }

    /// Finds a lateral's states, and adds what it passes on to the site of its feed.
    pub fn solve_lateral(&mut self, model: &Model, bundle: &Bundle, index: usize) {
        let (lateral, batches) = (&model.laterals[index], self.batches());
        self.lateral.begin(lateral.rows.len(), batches);
        if let Some(next) = model.laterals.get(index + 1) {
            prefetch(&model.lines[next.rows.clone()]);
            prefetch(&self.loads.rows[next.rows.clone()]);
        }
        prefetch(&model.lateral_rows[lateral.rows.clone()]);
        if index == bundle.laterals.start {
            self.means.begin(bundle, batches);
        }
        for batch in 0..batches {
            self.solve_batch(model, bundle, index, batch);
        }
        dispatch!(simd => self.survey(simd, index - bundle.laterals.start));
        if index + 1 == bundle.laterals.end {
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
        for batch in 1..self.batches() {
            let [squares, swings] = bundle::ranges(simd, &self.means.spans[batch * LANES + member]);
            widen(&mut ranges[0], squares);
            widen(&mut ranges[1], swings);
        }
        self.range.squares = [ranges[0][0].reduce_min(), ranges[0][1].reduce_max()];
        self.range.swings = [ranges[1][0].reduce_min(), ranges[1][1].reduce_max()];
        self.lateral.losses(simd, &mut self.range.losses);
    }

    /// Finds the trunk's states. Fails with a witness that has no power flow.
    pub fn finish(&mut self, model: &Model, is_thorough: bool) -> Result<(), usize> {
        (self.highest, self.misfits, self.lateral_misfits) = (0.0, [0.0; 2], [0.0; 2]);
        for batch in 0..self.batches() {
            self.add_devices(model, batch);
            let (own, given) = (&mut self.batches[batch], (model, self.injections.of(batch)));
            let tolerance = match (is_thorough, model.meshes.is_empty()) {
                (true, _) => AT_REST,
                (false, true) => SETTLED,
                (false, false) => MESHES_SETTLED,
            };
            own.trunk.settle(given, &mut self.scratch, tolerance);
            let mut extremes = own.trunk.finish(given, &mut self.scratch);
            let in_trunk = extremes.misfits;
            dispatch!(simd => own.join_laterals(simd, model, &mut extremes));

            for lane in 0..LANES {
                let [least, most] = extremes.squares.map(|it| it.0[lane]);
                // Minima and maxima drop a value that isn't a number, but its loss reaches the interface.
                let arrives = own
                    .trunk
                    .arriving
                    .iter()
                    .all(|it| it.lane(lane).is_finite());
                let is_sane = least >= SANE_SQUARES[0] && most <= SANE_SQUARES[1];
                if !(is_sane && arrives) {
                    return Err(batch * LANES + lane);
                }
                self.highest = self.highest.max(most);
                for (most, own) in self.misfits.iter_mut().zip(&in_trunk) {
                    *most = most.max(own.0[lane]);
                }
                for (most, own) in self
                    .lateral_misfits
                    .iter_mut()
                    .zip(&own.in_laterals.misfits)
                {
                    *most = most.max(own.0[lane]);
                }
            }
        }
        Ok(())
    }

    /// The greater of the trunk's misfits and the laterals', each way.
    #[inline(always)]
    pub fn any_misfits(&self) -> [f32; 2] {
        [0, 1].map(|way| self.misfits[way].max(self.lateral_misfits[way]))
    }

    #[inline(always)]
    pub fn batches(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    fn clear_feeds(&mut self, model: &Model, batch: usize) {
        self.injections.sites(batch)[model.sites - model.feeds.len()..].fill([C32s::ZERO; 2]);
    }

    fn add_devices(&mut self, model: &Model, batch: usize) {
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
    fn join_laterals<S: Simd>(&mut self, simd: S, model: &Model, extremes: &mut Extremes) {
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
            let ([low, high], [lower, upper]) = (&self.trunk.linear[node], model.rows[node].limits);
            let (low, high) = (low.load(simd), high.load(simd));
            return [[-low + lower, -high + lower], [low - upper, high - upper]];
        };
        let (lateral, [below, above]) = (&model.laterals[index], &self.excesses[index]);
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
