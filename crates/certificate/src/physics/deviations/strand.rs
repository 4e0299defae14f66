//! How deviations pass through a strand.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::sum::{Discs, Interval, Span, Sum};
use crate::physics::lanes::{fused, size};
use crate::physics::model::{Gauge, Member, Row, Strand};
use crate::physics::terms::Sums;
use crate::physics::tube::StrandGain;

/// The deviations of a strand's currents.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    /// What each end gets.
    pub ends: [Discs; 2],
    /// The most of the sum of its buses' |y_i|.
    total: F32s,
    /// The most of any |y_e| while its ends are held: by its own term, and by all else.
    rises: [F32s; 2],
}

impl Carried {
    #[inline(always)]
    pub fn new(sums: &Sums<F32s>) -> Self {
        let &[a_re, a_im, a_radius, b_re, b_im, b_radius, total, rise, ..] = sums;
        Self {
            ends: [
                Discs::new([a_re, a_im, a_radius]),
                Discs::new([b_re, b_im, b_radius]),
            ],
            total,
            rises: [rise, F32s::ZERO],
        }
    }

    /// Adds a current at one of its buses.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, current: &Discs, member: &Member) {
        for (end, share) in self.ends.iter_mut().zip(member.shares) {
            end.add_times(simd, current, share);
        }
        let most = current.most(simd);
        self.total.accumulate(most);
        self.rises[1].accumulate(most * member.most_rise);
    }

    #[inline(always)]
    fn rise<S: Simd>(&self, simd: S) -> F32<S> {
        self.rises[0].load(simd) + self.rises[1].load(simd)
    }

    /// The most of its buses' |y_e|, given its ends'.
    #[inline(always)]
    pub fn most<S: Simd>(&self, simd: S, strand: &Strand, [a, b]: [F32<S>; 2]) -> F32<S> {
        fused(a.max(b), strand.stretch, self.rise(simd))
    }

    /// Adds what its e do to its own currents, given the most of its ends' |y_e| so far, of its root's
    /// |y_w|, and of what moves any bus of the mesh. Returns what each end's radius gains.
    #[inline(always)]
    pub fn feed_back<S: Simd>(
        &mut self,
        simd: S,
        (strand, gain): (&Strand, &StrandGain),
        [a, b, swing, largest]: [F32<S>; 4],
    ) -> [F32<S>; 2] {
        let (causes, mut added) = (
            [a, b, self.rise(simd), swing, largest],
            [F32::splat(simd, 0.0); 2],
        );
        for ((added, gains), end) in added.iter_mut().zip(gain.at_ends).zip(&mut self.ends) {
            for (&cause, gain) in causes.iter().zip(gains) {
                *added = fused(cause, gain, *added);
            }
            end.radius.accumulate(*added);
        }
        let moved = fused(
            swing,
            gain.ratio,
            fused(largest, gain.feedback, self.most(simd, strand, [a, b])),
        );
        self.total.accumulate(moved * gain.per_rise);
        self.rises[1].accumulate(moved * gain.held);
        added
    }

    /// Bounds the steps of all its buses' squared voltages, given its ends' y_e and what else joins each l.
    /// A step's bound is convex in y_e, so a blend of the ends' holds it.
    #[inline(always)]
    pub fn steps<S: Simd>(
        &self,
        simd: S,
        (strand, gain, sums): (&Strand, &StrandGain, &Sums<F32s>),
        (row, ends, loss): (&Row, [Discs; 2], Interval<S>),
    ) -> Span {
        let [.., first, last, radius] = sums;
        let apart = size(ends[0].centre.load(simd) - ends[1].centre.load(simd))
            + (ends[0].radius.load(simd) + ends[1].radius.load(simd));
        let near = fused(apart, strand.skew, self.rises[1].load(simd));
        let spread = fused(
            self.rises[0].load(simd),
            gain.row.per_flow,
            loss.1 + radius.load(simd),
        );
        let mut at_ends = [Span::default(); 2];
        for (found, mut end) in at_ends.iter_mut().zip(ends) {
            end.radius.accumulate(near);
            *found = Sum::round(end).advance(simd, (row, &gain.row), (loss.0, spread));
        }
        let ([a, b], mut outer) = (&at_ends, [Span::default(); 2]);
        for ((outer, own), blend) in outer.iter_mut().zip([first, last]).zip(strand.blends) {
            *outer = blended(simd, [b, a], blend);
            outer[0].accumulate(-own.load(simd));
            outer[1].accumulate(own.load(simd));
        }
        let [first, last] = &outer;
        [
            first[0].load(simd).max(last[0].load(simd)).into(),
            first[1].load(simd).max(last[1].load(simd)).into(),
        ]
    }

    /// One of its currents, given the deviation of e_a - e_b, and the most of e_b's.
    #[inline(always)]
    pub fn read<S: Simd>(&self, simd: S, gauge: &Gauge, across: &Discs, rise: F32<S>) -> Discs {
        let rest = fused(
            self.total.load(simd),
            gauge.per_current,
            rise * gauge.per_rise,
        );
        let mut found = Discs::new([F32s::ZERO, F32s::ZERO, rest.into()]);
        found.add_times(simd, across, gauge.weights[0]);
        found.add_times(simd, &self.ends[0], gauge.weights[1]);
        found.add_times(simd, &self.ends[1], gauge.weights[2]);
        found
    }
}

/// The span that is a `share` of the way from one to another.
#[inline(always)]
fn blended<S: Simd>(simd: S, [from, to]: [&Span; 2], share: f32) -> Span {
    [
        fused(to[0].load(simd), share, from[0].load(simd) * (1.0 - share)).into(),
        fused(to[1].load(simd), share, from[1].load(simd) * (1.0 - share)).into(),
    ]
}
