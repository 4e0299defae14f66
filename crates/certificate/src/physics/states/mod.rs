//! Step 3: each witness's state, at both ends of the band. Every 16 witnesses are a *batch*.
//!
//! Iteration gives each bus a squared voltage. One more sweep up the rows takes those as given, so
//! its states meet l w = |F|² and the flows' linear equations. What is left unsettled is each
//! squared voltage's *misfit* in its linear equation, so nothing depends on convergence.

mod bundle;
mod estimate;
mod exposure;
mod feeds;
mod injections;
mod laterals;
mod mesh;
mod responses;
mod sweeps;
mod trunk;

use grid::Period;
use grid::cache::prefetch;
use grid::lanes::{F32s, dispatch};

use super::lanes::{LANES, fit, grow, refill};
use super::model::{Mesh, Model};
pub use bundle::{Means, Spans, span};
use estimate::Loads;
use exposure::Plants;
pub use feeds::LateralRange;
use injections::Injections;
pub use injections::Outputs;
use laterals::{Excesses, Solver};
pub use mesh::{Extent, rest};
use responses::Responses;
use sweeps::{Extremes, Squares};
use trunk::Scratch;
pub use trunk::{State, Trunk, ratios, state};

/// The squared voltages for which the bounds on rounding hold.
const SANE_SQUARES: [f32; 2] = [0.0625, 4.0];
/// The most that a last round may move a squared voltage. The next would move it a tenth as far.
/// A misfit costs only its share of the losses, but a mesh's residual counts in full.
const SETTLED: f32 = 0.03;
const MESHES_SETTLED: f32 = 1e-3;
const AT_REST: f32 = 1e-6;
/// A response's misfit costs its slope.
const RESPONSES_SETTLED: f32 = 4e-6;

#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub trunk: Trunk,
    /// Each witness's greater exposure, of the band's two ends.
    pub exposures: F32s,
    /// For each feed, the squared voltage that its laterals took as given.
    fed: Vec<Squares>,
    /// For each lateral, at that voltage.
    excesses: Vec<Excesses>,
    in_laterals: Extremes,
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
    pub responses: Responses,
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
        // Most of these are read in no order.
        for list in [
            &period.p_max,
            &period.firm_cap,
            &period.shortfall,
            &period.firm_shortfall,
        ] {
            prefetch(list);
        }
        prefetch(&model.device_sources);
        self.injections.begin(model, period, batches);
        self.loads.find(model, &self.injections);
        self.responses.begin(&period.responses, batches);
        let plants = Plants::new(model, period);
        for batch in 0..batches {
            self.batches[batch].exposures = dispatch!(simd => self.injections.take(simd, (model, &plants), batch, (count, &mut *outputs)));
            self.clear_feeds(model, batch);
            dispatch!(simd => self.loads.estimate(simd, model, &band, self.injections.sites(batch)));
            self.add_devices(model, batch);
            self.batches[batch].trunk.begin(model, band);
            self.settle_responses(model, batch, SETTLED);
            let own = &mut self.batches[batch];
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
            self.take_out_responses(model, batch);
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

    /// Finds the trunk's states. Fails with a witness that has no power flow.
    pub fn finish(&mut self, model: &Model, is_thorough: bool) -> Result<(), usize> {
        (self.highest, self.misfits, self.lateral_misfits) = (0.0, [0.0; 2], [0.0; 2]);
        for batch in 0..self.batches() {
            self.add_devices(model, batch);
            self.settle_responses(model, batch, RESPONSES_SETTLED);
            let tolerance = match (is_thorough, model.meshes.is_empty()) {
                (true, _) => AT_REST,
                (false, true) => SETTLED,
                (false, false) => MESHES_SETTLED,
            };
            let given = (model, self.injections.of(batch));
            (self.batches[batch].trunk).settle(given, &mut self.scratch, tolerance);
            self.fix_responses(model, batch);
            let (own, given) = (&mut self.batches[batch], (model, self.injections.of(batch)));
            let mut extremes = own.trunk.finish(given, &mut self.scratch);
            let in_trunk = extremes.misfits;
            dispatch!(simd => own.join_laterals(simd, model, &mut extremes));
            self.take_out_responses(model, batch);
            let own = &self.batches[batch];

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
        for (response, rounding) in self.responses.list.iter().zip(&self.responses.rounding) {
            self.injections.rounding[response.bus] += rounding;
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
}
