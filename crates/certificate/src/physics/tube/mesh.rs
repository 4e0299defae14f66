//! The tube in a mesh. With ν = 1 + e/w, a bus's current is F/ν*. So from a blend, exactly,
//!
//! ```text
//! y_i = y_F / ν*  -  q / (w ν*)  -  F (ν - ν_blend)* / (ν ν_blend)*
//! ```
//!
//! where the middle term and F are the blend's, and |ν - ν_blend| <= (|y_e| + |e/w| |y_w|) / w.
//! Between two states of the tube the same holds without q, with one of them for the blend.

use std::ops::Range;

use grid::cache::ahead;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};
use num_complex::Complex32;

use super::gain::{Bounds, RISE};
use super::ring::RingGain;
use super::steady::Scene;
use super::strands::StrandGain;
use super::watch::{Place, Watched, Watchlist};
use crate::physics::lanes::{UNDERFLOW, UNIT, dot, fit, prefetch_one};
use crate::physics::model::{Mesh, Route};
use crate::physics::states::{Batch, state};
use crate::physics::terms::{Terms, Turn};

/// The most that rounding moves a blend's q, as a share of the most of its two products.
const FORM_ROUNDING: f32 = 128.0 * UNIT as f32;

/// For one bus of a mesh. Where there are two values, the first is over the blends and the second
/// over the tube.
#[derive(Clone, Copy, Debug, Default)]
pub struct BusGain {
    /// Discs that hold 1/ν*, round one centre.
    pub turns: [Turn; 2],
    /// The most of |e|/w.
    pub ratios: [f32; 2],
    /// From a blend, the most that its current moves for each unit of |y_e| + |e/w| |y_w|.
    pub per_rise: f32,
    /// The most that its e then moves, if that is 1 at every bus.
    pub feedback: f32,
    /// The most that rounding and the witnesses' residuals add to its F.
    pub noise: f32,
    /// The most that its current strays from a blend's.
    stray: f32,
    /// What a blend's |F| over its own squared voltage may have beyond the blend of its witnesses'.
    excess: f32,
    /// The most of its own blended squared voltage over |ν ν_blend| w, and the same between two states.
    growths: [f32; 2],
}

#[derive(Clone, Debug, Default)]
pub struct MeshGain {
    /// The greatest of its buses' `feedback`.
    pub contraction: f32,
    /// The factor on those, and on each `per_rise`: from a blend, and between two states.
    pub scales: [f32; 2],
    /// Its terminals' places in the watchlist.
    pub watched: Range<usize>,
    /// For each of those, about the greatest share of its rating that any witness takes.
    pub loadings: Vec<f32>,
    /// It has these unless this proof takes it as a ring.
    pub strands: Vec<StrandGain>,
    pub ring: Option<RingGain>,
    /// In a street grid, to its watched terminals: through the whole, and through its outline.
    pub routes: Option<[Route; 2]>,
}

impl BusGain {
    /// Its F strays by `flow` before its own noise, its e by `width`, and its own squared
    /// voltage falls by `fall`. `None` if ν may come near zero.
    pub fn new(
        scene: Scene,
        (terms, bounds): (&Terms, Bounds),
        (mesh, [index, place]): (&Mesh, [usize; 2]),
        [flow, width, fall]: [f32; 3],
    ) -> Option<Self> {
        let (model, round_up) = (scene.model, scene.model.round_up());
        let range = &terms.extents[place];
        let [current, rest, residual] =
            [range.current, range.rest, range.residual].map(|most| most * round_up + UNDERFLOW);
        let ([least, most], ratios) =
            (bounds.squares, [0.0, width].map(|it| bounds.most_ratio(it)));

        // A disc that holds ν if y_e is 0. Its image under 1/ν* is a disc too.
        let (block, lane) = terms.range(&model.rows[index]);
        let [middle, half_widths] = bounds.ratio_box(block, lane);
        let boxed = (half_widths[0].powi(2) + half_widths[1].powi(2)).sqrt() * round_up;
        let (centre, radius) = match boxed < ratios[0] {
            true => (Complex32::new(1.0 + middle[0], middle[1]), boxed),
            false => (Complex32::ONE, ratios[0]),
        };
        let (inverse, size) = (
            1.0 / (centre.norm_sqr() - radius * radius),
            centre.norm_sqr().sqrt(),
        );
        let (nearest, added) = (
            (size - radius).max(1.0 + middle[0] - half_widths[0]),
            width * bounds.inverse,
        );
        let stretches =
            [nearest, nearest - added].map(|it| (1.0 / it).max(size * inverse) * round_up);
        let turn_radius = radius * inverse + 2.0 * model.rounding * stretches[1];

        let products = (rest + current * bounds.ratio) * most / least;
        let rounded = (mesh.whole.rounding() + model.rows[index].slack + 2.0 * UNIT as f32)
            * (current + rest)
            + FORM_ROUNDING * products;
        let noise = (scene.noise(model.rows[index].bus as usize) + rounded + residual) * round_up;
        let flow = flow + noise;
        // A blend's q/w is a covariance of e/w and i, and ν moves with y_e and with w.
        let covariance = current * bounds.ratio * (most / least).sqrt();
        let moved = added + bounds.ratio * (RISE / (least + RISE)).max(bounds.growth - 1.0);
        let stray = stretches[1] * (flow + (current + rest) * stretches[0] * moved)
            + stretches[0] * covariance;

        // |ν|² w is the bus's own squared voltage. It may be less by the variance of its row.
        let [lowest, highest] = range.own;
        let (lowest, variance) = (lowest / round_up, most * bounds.ratio * bounds.ratio);
        let [in_tube, blended] =
            [fall + variance, variance].map(|less| round_up * lowest / (lowest - less));
        let of_deviation = (bounds.growth * in_tube * blended).sqrt();
        // The mean of a product differs from the product of the means by their covariance.
        let excess =
            0.25 * (current + rest) * (1.0 / lowest - 1.0 / (highest * round_up)) + flow / lowest;
        let largest = range.flow * round_up + flow;
        let gain = Self {
            turns: [(0, 0.0), (1, added * stretches[0] * stretches[1])].map(|(kind, added)| Turn {
                centre: centre * inverse,
                radius: (turn_radius + added) * round_up,
                stretch: stretches[kind],
            }),
            ratios,
            // With every bus at its own largest flow. `feedback` takes the lesser bound.
            per_rise: largest * stretches[0] * stretches[1] * bounds.inverse,
            feedback: 0.0,
            noise,
            stray: stray * round_up,
            excess: excess * round_up + UNDERFLOW,
            growths: [of_deviation, of_deviation.max(in_tube)],
        };
        let is_clear =
            radius < 0.7 * size && nearest - added > 0.3 && fall + variance < 0.7 * lowest;
        (is_clear && stray.is_finite()).then_some(gain)
    }
}

/// Finds the buses' `per_rise` and `feedback`.
///
/// Each witness is bounded by itself, which is far less than with every bus at its own largest flow.
pub fn feedback(
    scene: Scene,
    mesh: &Mesh,
    gains: &mut [BusGain],
    slots: &mut Vec<F32s>,
) -> MeshGain {
    let (batches, round_up) = (
        &scene.witnesses.batches[..scene.witnesses.batches()],
        scene.model.round_up(),
    );
    let (sweep, mut most) = (&mesh.whole.bare_sweep, vec![[F32s::ZERO; 2]; gains.len()]);
    fit(slots, sweep.slots);
    dispatch!(simd => {
        for batch in batches {
            [slots[0], slots[sweep.zero]] = [F32s::ZERO; 2];
            let flows = batch.trunk.meshes.flows[mesh.places.clone()].iter().map(ahead).zip(&*gains);
            for ((slot, most), (flow, gain)) in slots[1..].iter_mut().zip(&mut most).zip(flows) {
                slot.store((flow.load(simd) + gain.excess) * (gain.growths[0] * round_up));
                most[0].store(most[0].load(simd).max(slot.load(simd)));
            }
            sweep.bound(simd, slots);
            for (most, slot) in most.iter_mut().zip(&slots[1..]) {
                most[1].store(most[1].load(simd).max(slot.load(simd)));
            }
        }
        let plain = sweep.bound_one([0.0].into_iter().chain(gains.iter().map(|it| it.per_rise)));
        for ((gain, [own, summed]), &plain) in gains.iter_mut().zip(&most).zip(&plain[1..]) {
            gain.per_rise = own.load(simd).reduce_max().min(gain.per_rise) * round_up;
            gain.feedback = summed.load(simd).reduce_max().min(plain) * round_up;
        }
    });
    let greatest = |value: fn(&BusGain) -> f32| gains.iter().map(value).fold(0.0, f32::max);
    MeshGain {
        contraction: greatest(|gain| gain.feedback),
        scales: [
            1.0,
            greatest(|gain| {
                (gain.growths[1] / gain.growths[0])
                    .max(gain.turns[1].stretch / gain.turns[0].stretch)
            }) * round_up,
        ],
        ..MeshGain::default()
    }
}

/// Watches the terminals that could bind, given the `bounds` of any of its rows. Returns how far the
/// flow that reaches the root strays.
pub fn terminals(
    scene: Scene,
    (mesh, gains): (&Mesh, &[BusGain]),
    bounds: Bounds,
    (watchlist, loadings): (&mut Watchlist, &mut Vec<f32>),
) -> f32 {
    let (model, batches) = (
        scene.model,
        &scene.witnesses.batches[..scene.witnesses.batches()],
    );
    let (strays, first) = (
        mesh.bound(gains.iter().map(|gain| gain.stray)),
        model.first_terminal(),
    );
    // Only the plain bound covers the rounding of the witnesses' own currents.
    let noises = mesh.bound(gains.iter().map(|gain| gain.noise * gain.turns[1].stretch));
    let sharp = (mesh.outline).bound_terminals_once(gains.iter().map(|gain| gain.stray));
    for (index, slot) in mesh.ratings.clone().zip(mesh.whole.sweep.first_terminal..) {
        let loss = dispatch!(simd => most_loss(simd, batches, mesh, index - first));
        let (rating, stray) = (
            model.ratings[index],
            strays[slot].min(sharp[index - mesh.ratings.start] + noises[slot]) * model.round_up(),
        );
        if bounds
            .with_flow(0.0, loss.sqrt())
            .could_bind(rating.screen(), stray)
        {
            let of = |batch: &Batch| {
                dispatch!(simd => {
                    let (squares, flows) = (&batch.trunk.squares[mesh.root], &batch.trunk.meshes.terminals[index - first]);
                    let one = F32::splat(simd, 1.0);
                    let low = flows[0].load(simd) * (one / squares[0].load(simd));
                    state([low, flows[1].load(simd) * (one / squares[1].load(simd))], squares)
                })
            };
            let (place, node) = (Place::Terminal(index - mesh.ratings.start), mesh.root);
            loadings.push(loss.sqrt() * rating.scale.size);
            watchlist.push(
                Watched {
                    rating,
                    place,
                    node,
                    bounds,
                    stray,
                    relief: Default::default(),
                },
                batches.iter().map(of),
            );
        }
    }
    strays[mesh.whole.sweep.interface] * model.round_up()
}

/// A terminal's greatest l.
#[inline(always)]
fn most_loss<S: Simd>(simd: S, batches: &[Batch], mesh: &Mesh, terminal: usize) -> f32 {
    let mut most = F32::splat(simd, 0.0);
    for Batch { trunk, .. } in batches {
        prefetch_one(&trunk.meshes.terminals, terminal + 4);
        for (flow, square) in trunk.meshes.terminals[terminal]
            .iter()
            .zip(&trunk.squares[mesh.root])
        {
            most = most.max(dot(flow.load(simd), flow.load(simd)) / square.load(simd));
        }
    }
    most.reduce_max()
}
