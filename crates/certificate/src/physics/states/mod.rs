//! Step 3: each witness's state, at both ends of the band. Every 16 witnesses are a *batch*.
//!
//! Iteration gives each bus a squared voltage. One more sweep up the rows takes those as given, so
//! its states meet l w = |F|² and the flows' linear equations. What is left unsettled is each
//! squared voltage's *misfit* in its linear equation, so nothing depends on convergence.

mod injections;
mod laterals;
mod mesh;
mod sweeps;
mod trunk;

use grid::Period;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch};

use super::lanes::{Ends, LANES, fit, grow, refill};
use super::model::{Mesh, Model};
use injections::Injections;
pub use injections::Outputs;
use laterals::Excesses;
pub use laterals::Laterals;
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

/// Call `begin`, `solve_bundle` for each bundle, and `finish`.
#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub count: usize,
    pub injections: Injections,
    /// Each has its own allocations, so that one more doesn't leave a hole in the heap.
    pub batches: Vec<Batch>,
    pub bundle: Laterals,
    /// The greatest squared voltage.
    pub highest: f32,
    /// The most by which the linear equations make any squared voltage lower, and higher.
    pub misfits: [f32; 2],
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
        for batch in 0..batches {
            dispatch!(simd => self.injections.take(simd, model, batch, (count, &mut *outputs)));
            for (index, bundle) in model.bundles.iter().enumerate() {
                self.bundle.begin(bundle, batches);
                let given = (bundle, self.injections.of(batch));
                self.bundle
                    .estimate(given, (0, &[band; LANES]), &mut self.scratch);
                self.feed(model, index, batch);
            }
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
            for feed in &model.feeds {
                self.injections.sites(batch)[feed.site] = [C32s::ZERO; 2];
            }
            fit(&mut own.excesses, model.laterals.len());
            own.in_laterals = Extremes::NONE;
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

    /// Leaves a bundle's states in [`Self::bundle`].
    pub fn solve_bundle(&mut self, model: &Model, index: usize) {
        self.bundle.begin(&model.bundles[index], self.batches());
        for batch in 0..self.batches() {
            let extremes = self.solve_batch(model, index, batch);
            dispatch!(simd => self.batches[batch].in_laterals.join(simd, &extremes));
            self.feed(model, index, batch);
        }
    }

    fn solve_batch(&mut self, model: &Model, index: usize, batch: usize) -> Extremes {
        let (own, laterals) = (
            &mut self.batches[batch],
            model.bundles[index].laterals.clone(),
        );
        let top =
            |lane: usize| own.fed[model.laterals[laterals.start + lane % laterals.len()].feed];
        let given = (&model.bundles[index], self.injections.of(batch));
        self.bundle
            .estimate(given, (batch, &std::array::from_fn(top)), &mut self.scratch);
        self.bundle.solve(
            given,
            batch,
            &mut self.scratch,
            (
                &model.laterals[laterals.clone()],
                &mut own.excesses[laterals],
            ),
        )
    }

    /// Finds the trunk's states. Fails with a witness that has no power flow.
    pub fn finish(&mut self, model: &Model, is_thorough: bool) -> Result<(), usize> {
        (self.highest, self.misfits) = (0.0, [0.0; 2]);
        for batch in 0..self.batches() {
            self.add_devices(model, batch);
            let (own, given) = (&mut self.batches[batch], (model, self.injections.of(batch)));
            if is_thorough || !model.meshes.is_empty() {
                let tolerance = if is_thorough { AT_REST } else { MESHES_SETTLED };
                own.trunk.settle(given, &mut self.scratch, tolerance);
            }
            let mut extremes = own.trunk.finish(given, &mut self.scratch);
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
                self.misfits =
                    [0, 1].map(|way| self.misfits[way].max(extremes.misfits[way].0[lane]));
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn batches(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    /// Adds what the last sweep of a bundle passed on to the sites of its feeds.
    fn feed(&mut self, model: &Model, index: usize, batch: usize) {
        let (sites, bundle) = (self.injections.sites(batch), &model.bundles[index]);
        dispatch!(simd => for (lateral, &top) in model.laterals[bundle.laterals.clone()].iter().zip(&bundle.tops) {
            add(simd, &mut sites[model.feeds[lateral.feed].site], &self.scratch.sums[top as usize]);
        });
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
        let index = model
            .bundles
            .partition_point(|it| it.laterals.end <= lateral);
        let bundle = &model.bundles[index];
        self.bundle.begin(bundle, 1);
        self.solve_batch(model, index, 0);
        let places = bundle.places(
            lateral - bundle.laterals.start,
            model.laterals[lateral].rows,
        );
        self.bundle.tightest(bundle, places, side)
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
