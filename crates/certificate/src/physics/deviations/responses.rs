//! What the responses add to a sweep: each term's *gap*, and their answer to the voltages that it moves.
//!
//! The gap is what a response gives at a blend's squared voltage, less the blend of what it gives in the witnesses.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Ramp, narrow};
use num_complex::Complex32;

use super::Deviations;
use super::sources::{DOUBT, FIRM, GAP, NOISE, Sources, only};
use super::sum::{Interval, Span, Sum, interval};
use crate::physics::lanes::{FORMULA_ROUNDING, LANES, UNIT, add_multiple, fused, size};
use crate::physics::model::Model;
use crate::physics::skeleton::CENTRE;
use crate::physics::tube::{Above, Coupling, Place, Scene, Slope, Tube};

/// More than rounding moves the distance between two voltages, as a share of the highest.
const BLUR: f32 = 8.0 * UNIT as f32;

/// The verifier finds the gaps afresh between the pulled witnesses. So a term counts as straddling a knee if a pull
/// of this much could make it. A larger one brings enough of the spokes' gaps with it.
const SMALL_PULL: f32 = 0.2;

/// The verifier comes near a peak only by halving the band, so that gets this share of its length more.
const SPARE_PEAK: f32 = 0.03;

/// Lists are in the order of the period's responses.
#[derive(Clone, Debug, Default)]
pub struct Responses {
    /// The corners of a box, for each term of the group at hand.
    gaps: Vec<[C32s; 2]>,
    /// The most by which the w that a state's responses go by misses its linear equation.
    pub misfit: f32,
}

impl Responses {
    /// Each lane's term has two `witnesses`, which are the same unless it is an edge's. With `as_peaks`, a vertex gets
    /// the most of its gap anywhere in the band, which has no weight τ.
    #[inline(always)]
    pub fn find_gaps<S: Simd>(
        &mut self,
        simd: S,
        (scene, tube): (Scene, &Tube),
        witnesses: [[usize; 2]; LANES],
        (of_edges, as_peaks): (bool, bool),
    ) {
        self.gaps.clear();
        let responses = &scene.witnesses.responses;
        for (place, (response, gain)) in responses.list.iter().zip(&tube.responses).enumerate() {
            let (voltages, mut each) = (responses.voltages(place), [[F32s::ZERO; 2]; 2]);
            for (lane, witnesses) in witnesses.iter().enumerate() {
                for (own, witness) in each.iter_mut().zip(witnesses) {
                    for end in 0..2 {
                        own[end].0[lane] = voltages[witness / LANES][end].0[witness % LANES];
                    }
                }
            }
            let (a, b) = (each[0][0].load(simd), each[0][1].load(simd));
            let (c, d) = (each[1][0].load(simd), each[1][1].load(simd));
            let blur = BLUR * gain.voltages[1];
            let (length, weight) = match of_edges {
                true => ((a - c).abs().max((b - d).abs()) + blur, 1.0),
                false => ((a - b).abs() + blur, 0.25),
            };
            let hull = [a.min(b).min(c.min(d)) - blur, a.max(b).max(c.max(d)) + blur];
            let [one, other] = voltages[0].map(|it| it.0[CENTRE]);
            let hull = [
                fused((hull[0] - one.min(other)).max(0.0), -SMALL_PULL, hull[0]),
                fused((hull[1] - one.max(other)).min(0.0), -SMALL_PULL, hull[1]),
            ];
            // Across the band, the higher of two voltages is at least this, and the lower at most that.
            let [higher, lower] = match of_edges {
                true => [a.min(b).max(c.min(d)) - blur, a.max(b).min(c.max(d)) + blur],
                false => [a.max(b) - blur, a.min(b) + blur],
            };
            let (zero, weighted) = (C32::zero(simd), length * weight);
            let mut low = add_multiple(weighted * length, gain.per_variance[0], zero);
            let mut high = add_multiple(weighted * length, gain.per_variance[1], zero);
            for &Ramp { ends, slope } in response.ramps.iter().filter(|it| it.ends[0] < it.ends[1])
            {
                let ([foot, top], width) = (
                    ends.map(|it| it as f32),
                    ((ends[1] - ends[0]) as f32).next_up(),
                );
                for (knee, bend, depth) in [
                    (foot, -narrow(slope), higher - foot),
                    (top, narrow(slope), -lower + top),
                ] {
                    let straddles = hull[0].simd_lt(knee) & hull[1].simd_gt(knee);
                    let mut own = straddles.select(weighted * width / depth.max(width), zero.re);
                    if as_peaks {
                        let [below, above] = [-a.min(b) + knee, a.max(b) - knee];
                        let peak = (below + blur).max(0.0) * (above + blur).max(0.0) / length;
                        own = own.min(fused(length, SPARE_PEAK, peak));
                    }
                    low =
                        add_multiple(own, Complex32::new(bend.re.min(0.0), bend.im.min(0.0)), low);
                    high = add_multiple(
                        own,
                        Complex32::new(bend.re.max(0.0), bend.im.max(0.0)),
                        high,
                    );
                }
            }
            // Each sum's parts have one sign.
            let rounded = F32::splat(
                simd,
                1.0 + (2 * response.ramps.len() + 12) as f32 * UNIT as f32,
            );
            self.gaps
                .push([(low * rounded).into(), (high * rounded).into()]);
        }
    }

    /// Has the terms that follow go without their gaps.
    pub fn leave_out_gaps(&mut self) {
        self.gaps.fill(Default::default());
    }

    /// What joins the F of a response's row.
    #[inline(always)]
    pub fn flow<S: Simd>(&self, simd: S, sources: &Sources, row: usize, place: usize) -> Sum {
        let model = sources.model;
        let (low, high, noise) = match sources.group {
            Some(_) => (
                self.gaps[place][0].load(simd),
                self.gaps[place][1].load(simd),
                F32::splat(simd, 0.0),
            ),
            None => {
                let gain = &sources.tube.responses[place];
                let whole = C32::splat(simd, gain.gap) * only(GAP).load(simd);
                (
                    -whole,
                    whole,
                    only(NOISE).load(simd) * (gain.steepness * self.misfit),
                )
            }
        };
        let half = F32::splat(simd, 0.5);
        let (centre, widths) = (((high + low) * half).conj(), (high - low) * half);
        // The twist turns it a little, and the sweeps round it. It holds 0, so no point of it is further from 0 than twice its radius.
        let twist = model.sources[model.rows[row].bus as usize].twist.value;
        let turned = (twist - Complex32::ONE).l1_norm() + 2.0 * model.rounding + FORMULA_ROUNDING;
        let radius = size(widths);
        let more = fused(radius, 2.0 * turned * model.round_up(), noise);
        Sum::new(centre, radius + more, [widths.re + more, widths.im + more])
    }
}

impl Slope {
    /// Times an interval.
    #[inline(always)]
    pub fn times<S: Simd>(&self, (centre, radius): Interval<S>) -> Sum {
        let ([re, im], most) = (self.half_widths, self.most());
        let widths = C32::new(
            fused(radius, most[0], centre.abs() * re),
            fused(radius, most[1], centre.abs() * im),
        );
        Sum::new(
            add_multiple(centre, self.centre, C32::zero(centre.simd)),
            size(widths),
            [widths.re, widths.im],
        )
    }
}

/// A span as an interval, rounded up enough to enter a sweep.
#[inline(always)]
fn entering<S: Simd>(simd: S, [fall, rise]: &Span, model: &Model) -> Interval<S> {
    let (fall, rise) = (fall.load(simd), rise.load(simd));
    let rounded = fall.abs().max(rise.abs()) * (2.0 * model.rounding);
    ((rise - fall) * 0.5, fused(rise + fall, 0.5, rounded))
}

impl Coupling {
    /// [`Sum::advance`] through a row with responses at it or below. Returns the step that its A alone makes.
    #[inline(always)]
    pub fn advance<S: Simd>(
        &self,
        simd: S,
        sum: &mut Sum,
        sources: &Sources,
        index: usize,
    ) -> Span {
        let (model, before) = (sources.model, *sum);
        let row = &model.rows[index];
        let loss = sum.loss(simd, (row, sources.gain(index)), sources.loss(simd, index));
        let step = sum.pass(simd, row, loss);
        if self.above == Above::Nothing {
            let own = row.play.map_or(sources.top, |play| sources.held(play));
            sum.add(simd, &self.passed.times(entering(simd, &own, model)));
            return step;
        }
        let moved @ (centre, radius) = entering(simd, &step, model);
        let (in_disc, most) = (
            fused(radius, self.size, sum.disc.radius.load(simd)),
            self.passed.most(),
        );
        sum.add(simd, &self.passed.times(moved));

        // Each part of A partly cancels itself, which that sum doesn't show.
        let (disc, mut widths) = (before.disc.radius.load(simd), [centre; 2]);
        let own = [
            before.half_widths[0].load(simd).min(disc),
            before.half_widths[1].load(simd).min(disc),
        ];
        let rounded = fused(loss.0.abs() + loss.1, row.z.size, before.disc.most(simd))
            * (FORMULA_ROUNDING * (1.0 + 2.0 * row.z.size * self.size));
        for part in 0..2 {
            let others = fused(
                own[1 - part],
                2.0 * row.z.parts[1 - part],
                loss.1 * row.bow.abs(),
            );
            let rest = fused(
                loss.1,
                row.z.parts[part],
                centre.abs() * self.passed.half_widths[part],
            );
            let cancelled = fused(own[part], self.kept[part], fused(others, most[part], rest));
            widths[part] = cancelled.min(sum.half_widths[part].load(simd)) + rounded;
        }
        let in_disc = fused(
            centre.abs(),
            self.passed.half_widths[0] + self.passed.half_widths[1],
            in_disc + rounded,
        );
        let radius = size(C32::new(widths[0], widths[1])).min(in_disc);
        *sum = Sum::new(sum.disc.centre.load(simd), radius, widths);
        if let (Above::Mesh, Some(given)) = (self.above, sources.given) {
            let parent = interval(simd, &given[row.parent as usize], model.round_up());
            sum.add(simd, &self.passed.times(parent));
        }
        step
    }

    /// Multiplies a span by κ.
    #[inline(always)]
    pub fn damp<S: Simd>(&self, side: F32<S>) -> F32<S> {
        (side * self.damping[0]).max(side * self.damping[1])
    }
}

impl Deviations {
    /// A mesh has just added to a `sum` what reaches its root, with each C y_p as given. Its root's B has that C, so
    /// this takes C y_p out again, and puts in C times the step from the root to p.
    #[inline(always)]
    pub fn hand_to_root<S: Simd>(&self, simd: S, sources: &Sources, index: usize, sum: &mut Sum) {
        let (model, tube) = (sources.model, sources.tube);
        let (mesh, zero) = (&model.meshes[index], F32::splat(simd, 0.0));
        let (mut stepped, mut given, mut spared, mut sizes) =
            (Sum::default(), Sum::default(), zero, zero);
        for (row, passed) in tube.couplings.behind(index) {
            let step = match sources.is_by_cluster() {
                true => &self.voltages[tube.clusters.leader(*row)],
                false => &self.voltages[*row],
            };
            stepped.add(simd, &passed.times(entering(simd, step, model)));
            if let Some(voltages) = sources.given {
                let own = passed.times(interval(simd, &voltages[*row], model.round_up()));
                let turn = &tube.buses[mesh.places.start + row - mesh.rows.start].turns[1];
                let off = (turn.centre - 1.0).l1_norm() + turn.radius;
                let share = (1.0 - 2.0 * mesh.skew) * turn.stretch - off;
                spared = fused(own.disc.radius.load(simd), share, spared);
                sizes = fused(
                    own.disc.most(simd),
                    turn.stretch * (1.0 + 2.0 * mesh.skew) + off,
                    sizes,
                );
                given.add(simd, &own);
            }
        }
        let rounded = (sum.disc.most(simd) + sizes) * (2.0 * model.rounding + FORMULA_ROUNDING);
        sum.disc.centre.accumulate(-given.disc.centre.load(simd));
        sum.disc.radius.accumulate(rounded - spared);
        for (width, own) in sum.half_widths.iter_mut().zip(given.half_widths) {
            // Forecast error has kept its box, which had only that flow's own.
            let mut spared = F32s::from(spared);
            for lane in [DOUBT, FIRM]
                .into_iter()
                .filter(|_| sources.group.is_none())
            {
                spared.0[lane] = spared.0[lane].min(own.0[lane]);
            }
            width.accumulate(rounded - spared.load(simd));
        }
        sum.add(simd, &stepped);
    }

    /// Going up, a watched rating got only its row's A. This adds B y_w.
    #[inline(always)]
    pub fn complete_flows<S: Simd>(&mut self, simd: S, sources: &Sources) {
        let (tube, model) = (sources.tube, sources.model);
        for (place, watched) in tube.watchlist.ratings.iter().enumerate() {
            if let (Place::Row, Some(coupling)) = (&watched.place, tube.couplings.of(watched.node))
            {
                let more =
                    (coupling.own).times(entering(simd, &self.voltages[watched.node], model));
                let flow = &mut self.flows[place];
                flow.centre.accumulate(more.disc.centre.load(simd));
                flow.radius.accumulate(more.disc.radius.load(simd));
                more.add_slimness(simd, &mut self.slimmer[place]);
            }
        }
    }
}
