//! Runs the steps of the proof in turn, for one set of witnesses and one guess at the tube.

use grid::cache::prefetch;
use grid::lanes::{F32s, dispatch};
use grid::{Limit, Period, widen};

use super::deviations::{Discs, Follower};
use super::error::Unproven;
use super::lanes::LANES;
use super::limits::{Judge, Judged};
use super::model::Model;
use super::proof::Exchanges;
use super::skeleton::{CENTRE, Skeleton};
use super::states::{Outputs, Witnesses};
use super::terms::Terms;
use super::tube::{Scene, Tube, Widths};

/// A start that is too narrow has twice as many.
const MOST_WIDTHS: usize = 3;

/// What is to be proved. The outputs are by each witness's place among the skeleton's vertices.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub model: &'a Model<'a>,
    pub period: &'a Period,
    pub skeleton: &'a Skeleton,
    /// Whether to spare no effort.
    pub is_thorough: bool,
}

/// Each step's results and working space. It serves one model.
#[derive(Clone, Debug, Default)]
pub struct Enclosure {
    pub witnesses: Witnesses,
    pub terms: Terms,
    pub tube: Tube,
    pub follower: Follower,
    pub judge: Judge,
    /// For each group, the flow that its terms add at the interface.
    tops: Vec<Discs>,
    /// How far the regulators' dead bands move that flow.
    play: f32,
    /// How far forecast error does.
    miss: [[f32; 2]; 2],
}

impl Enclosure {
    /// The widths of a tube that holds the solutions of all blends. Only with one do the other methods apply.
    pub fn find(&mut self, claim: Claim, outputs: Outputs) -> Result<Option<Widths>, Unproven> {
        // The guess goes by the stated shares, and can be too wide to have any gains.
        let day = claim.model.day;
        let mut may_be_wide =
            !claim.is_thorough && (day.forecast_error != Default::default() || day.responds());
        match self.widen(claim, outputs, (claim.is_thorough, &mut may_be_wide))? {
            None if may_be_wide => self.widen(claim, outputs, (true, &mut false)),
            found => Ok(found),
        }
    }

    /// Grows the widths from their guess, or from far less, until they hold.
    fn widen(
        &mut self,
        claim: Claim,
        outputs: Outputs,
        (is_narrow, may_be_wide): (bool, &mut bool),
    ) -> Result<Option<Widths>, Unproven> {
        let (Claim { model, period, .. }, mut widths) = (claim, None);
        for _ in 0..MOST_WIDTHS * (1 + usize::from(is_narrow)) {
            self.witnesses
                .begin(model, period, (claim.skeleton.vertices.len(), outputs));
            let witnesses = &self.witnesses;
            let scene = Scene {
                model,
                period,
                witnesses,
            };
            let widths = widths.get_or_insert_with(|| Widths::guess(scene, is_narrow));
            self.solve(claim, widths)?;
            let Some(strays) = self.follow(claim, widths) else {
                break;
            };
            // A narrower tube may leave out a steep ramp.
            *may_be_wide &= period.has_ramps() || !widths.is_filled_by(&strays);
            if widths.hold(&strays) {
                self.miss = match model.day.forecast_error != Default::default() {
                    true => self.follower.miss(model, &self.tube),
                    false => self.follower.drift,
                };
                return Ok(Some(widths.clone()));
            }
        }
        Ok(None)
    }

    /// Finds the states and the terms, and the tube in the laterals.
    fn solve(&mut self, claim: Claim, widths: &Widths) -> Result<(), Unproven> {
        let (model, period, skeleton) = (claim.model, claim.period, claim.skeleton);
        self.terms.begin(model, skeleton);
        self.tube.begin();
        // The laterals read these in no order.
        for list in [
            &period.uncertainty,
            &period.shortfall,
            &period.surplus,
            &period.firm_shortfall,
        ] {
            prefetch(list);
        }
        // A lateral's states go through all that needs them while they are in the cache.
        for bundle in &model.bundles {
            for lateral in bundle.laterals.clone() {
                self.witnesses.solve_lateral(model, bundle, lateral);
                let witnesses = &self.witnesses;
                let scene = Scene {
                    model,
                    period,
                    witnesses,
                };
                self.tube.fit_lateral(scene, lateral, widths);
            }
            self.terms.of_bundle(model, &self.witnesses, bundle);
        }
        let solved = self.witnesses.finish(model, claim.is_thorough);
        solved.map_err(|place| Unproven::NoPowerFlow(skeleton.vertices[place]))?;
        self.terms.of_trunk(model, &self.witnesses);
        Ok(())
    }

    /// Bounds how far any blend's solution strays, supposing that it is within `widths`. `None` if
    /// the equations don't contract there.
    fn follow(
        &mut self,
        Claim {
            model,
            period,
            skeleton,
            is_thorough,
        }: Claim,
        widths: &Widths,
    ) -> Option<Widths> {
        let (witnesses, batches) = (&self.witnesses, self.witnesses.batches());
        let scene = Scene {
            model,
            period,
            witnesses,
        };
        self.tube.fit_trunk(scene, &self.terms, widths)?;
        let turn = |place: usize| self.tube.buses[place].turns[0];
        let is_ring = |mesh: usize| self.tube.meshes[mesh].ring.is_some();
        self.terms.of_meshes(model, witnesses, (turn, is_ring));
        let (follower, judge, tube) = (&mut self.follower, &mut self.judge, &self.tube);
        self.play = Some(follower.play(model, &self.tube)).filter(|it| it.is_finite())?;
        follower.begin(scene, &self.tube)?;
        if scene.has_doubt() || tube.couplings.reaches_a_mesh {
            for _ in 0..follower.sweeps(tube) {
                follower.refine_doubt(model, &self.tube)?;
            }
        }
        dispatch!(simd => judge.begin(simd, (scene, tube), follower));
        self.tops.clear();
        for group in 0..self.terms.groups() {
            follower.follow((scene, &self.tube), &self.terms, group, is_thorough)?;
            self.tops.push(follower.found.top);
            match group.checked_sub(batches) {
                None => {
                    dispatch!(simd => judge.vertices(simd, (scene, tube), follower, group));
                    if model.is_last_resort() && period.has_ramps() {
                        self.tops[group] = follower.peaks((scene, tube), &self.terms, group)?;
                    }
                }
                Some(index) => {
                    dispatch!(simd => judge.edges(simd, (skeleton, tube), follower, index))
                }
            }
            if group + 1 == batches {
                dispatch!(simd => judge.survey(simd, skeleton));
            }
        }
        let strays = follower.strays(model);
        match model.responders.is_empty() || strays.iter().any(|it| widths.clone().hold(it)) {
            true => strays,
            false => follower.narrowed((scene, tube), &self.terms),
        }
    }

    /// Each vertex's odds of the centre that make every cell safe.
    pub fn odds(
        &mut self,
        Claim {
            model, skeleton, ..
        }: Claim,
    ) -> Result<Vec<f64>, Unproven> {
        let limit = match self
            .judge
            .odds((skeleton, &self.witnesses), &self.tube.watchlist)
        {
            Ok(odds) => return odds,
            Err(Judged::Current(place)) => {
                Limit::Current(self.tube.watchlist.ratings[place].rating.branch)
            }
            Err(Judged::Voltage { cluster, side }) => {
                let excess = |node: &usize| {
                    let [low, high] = dispatch!(simd => self.witnesses.batches[0].excesses(simd, model, *node)[side].map(F32s::from));
                    low.0[CENTRE].max(high.0[CENTRE]) + self.follower.doubt.voltages[*node][side]
                };
                let nodes = (0..model.nodes())
                    .filter(|&it| self.tube.clusters.places[it] as usize == cluster);
                let node = nodes
                    .max_by(|one, other| excess(one).total_cmp(&excess(other)))
                    .unwrap_or(0);
                let bus = self.witnesses.tightest(model, node, side);
                [Limit::LowVoltage(bus), Limit::HighVoltage(bus)][side]
            }
        };
        let name = model.day.network.describe(limit);
        Err(Unproven::Centre { limit, name })
    }

    pub fn exchanges(&self, model: &Model, skeleton: &Skeleton) -> Exchanges {
        let disc = |(centre, radius): (_, f32)| (widen(centre), f64::from(radius));
        let term = |lane: usize| disc(self.tops[lane / LANES].lane(lane % LANES));
        let arriving = |place: usize| {
            let flows = &self.witnesses.batches[place / LANES].trunk.arriving;
            flows.each_ref().map(|flow| widen(flow.lane(place % LANES)))
        };
        let at_heads = |place: usize| {
            let trunk = &self.witnesses.batches[place / LANES].trunk;
            let passed = |&(row, _): &(usize, _)| trunk.passed(model, row, place % LANES);
            model.heads.iter().map(passed).collect()
        };
        let (vertices, first_edge) = (0..skeleton.vertices.len(), self.witnesses.batches() * LANES);
        Exchanges {
            arriving: vertices.clone().map(arriving).collect(),
            at_heads: vertices.clone().map(at_heads).collect(),
            vertices: vertices.map(term).collect(),
            edges: (first_edge..)
                .take(skeleton.edges.len())
                .map(term)
                .collect(),
            noise: disc(self.follower.noise.top),
            doubt: disc(self.follower.doubt.top),
            drift: self.follower.drift,
            miss: self.miss,
            play: self.play,
        }
    }
}
