//! What one sweep follows through the network, in each of its lanes.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

use super::sum::{Discs, Interval, Span, Sum, interval};
use crate::physics::lanes::{fused, prefetch_one, size};
use crate::physics::model::Model;
use crate::physics::terms::{Sums, Terms, unpack};
use crate::physics::tube::{Doubts, Gain, Inside, Tube};

/// The lanes that follow rounding, and forecast error, if the sweep has them.
pub const NOISE: usize = 1;
pub const DOUBT: usize = 2;
/// This one follows what is left of forecast error while the plants keep within their firm power.
pub const FIRM: usize = 3;
/// Both of those include what the regulators' dead bands do. This one follows that alone.
pub const PLAY: usize = 4;
/// This one follows the greatest gaps of the responses, which only the tube needs.
pub const GAP: usize = 5;

/// A sweep asks for the terms this many laterals before it needs them.
const AHEAD: usize = 16;

/// 1 in one lane, and 0 in the others.
pub const fn only(lane: usize) -> F32s {
    let mut lanes = F32s::ZERO;
    lanes.0[lane] = 1.0;
    lanes
}

/// One group's terms, for the trunk's rows, the laterals and the meshes' outlines.
#[derive(Clone, Copy)]
pub struct Group<'a> {
    rows: &'a [[F32s; 1]],
    laterals: &'a [[F32s; 3]],
    /// The same two for the next group, which a sweep asks for as it goes.
    ahead: (&'a [[F32s; 1]], &'a [[F32s; 3]]),
    pub rings: &'a [[F32s; 4]],
    pub places: &'a [(usize, Vec<usize>)],
    pub kept: &'a [[F32s; 4]],
    pub strands: &'a [Sums<F32s>],
}

impl<'a> Group<'a> {
    pub fn new(terms: &'a Terms, group: usize) -> Self {
        let next = (group + 1) % terms.groups();
        Self {
            ahead: (terms.rows.of(next), terms.laterals.of(next)),
            rows: terms.rows.of(group),
            laterals: &terms.laterals.of(group)[..terms.busy],
            rings: terms.rings.of(group),
            places: &terms.meshes.places,
            kept: terms.meshes.kept.of(group),
            strands: terms.meshes.strands.of(group),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub model: &'a Model<'a>,
    pub tube: &'a Tube,
    /// Which gains apply: 0 from a blend to a state of the tube, and 1 between two such states.
    pub kind: usize,
    /// With no group, the sweep has the lanes [`NOISE`], [`DOUBT`] and [`FIRM`].
    pub group: Option<Group<'a>>,
    /// For each node, how far its squared voltages deviate where they move l. With none, they don't.
    pub given: Option<&'a [Span]>,
    /// Whether the watched ratings' flows are wanted, and whether those of forecast error are.
    pub reads_currents: bool,
    pub reads_doubts: bool,
    /// How far the interface's squared voltage deviates.
    pub top: Span,
}

/// What a lateral's sources come to, before its own gains.
struct Lost<S: Simd> {
    active: Interval<S>,
    reactive: Interval<S>,
    /// The most of the sum of |z| times the change in l: by the terms, and by the given voltages.
    sizes: [F32<S>; 2],
    /// The most of the third weighted sum, where l rises and where it falls.
    steps: [F32<S>; 2],
}

impl Sources<'_> {
    /// Whether all nodes of a cluster move alike, so that only the leaders' voltages are found.
    #[inline(always)]
    pub fn is_by_cluster(&self) -> bool {
        self.group.is_some() && self.given.is_none()
    }

    /// The number of laterals that pass anything on.
    #[inline(always)]
    pub fn laterals(&self) -> usize {
        let group = self.group.filter(|_| self.is_by_cluster());
        group.map_or(self.model.laterals.len(), |it| it.laterals.len())
    }

    #[inline(always)]
    pub fn gain(&self, row: usize) -> &Gain {
        &self.tube.gains[self.kind][row]
    }

    /// What joins the l of a branch's row.
    #[inline(always)]
    pub fn loss<S: Simd>(&self, simd: S, index: usize) -> Interval<S> {
        let own = match self.group {
            Some(group) => {
                let place = self.model.rows[index].place as usize;
                prefetch_one(group.ahead.0, place);
                prefetch_one(group.ahead.1, place);
                unpack(simd, &group.rows[place][0])
            }
            None => self.loss_noise(simd, index),
        };
        self.loss_with(simd, own, self.gain(index), index)
    }

    #[inline(always)]
    pub fn loss_noise<S: Simd>(&self, simd: S, index: usize) -> Interval<S> {
        let radius = only(NOISE).load(simd) * self.tube.steady[index].noise[1];
        (F32::splat(simd, 0.0), radius)
    }

    /// What joins a row's l, given by how much its own source lowers that, and the row that has its w.
    #[inline(always)]
    pub fn loss_with<S: Simd>(
        &self,
        simd: S,
        (mut centre, mut radius): Interval<S>,
        gain: &Gain,
        divisor: usize,
    ) -> Interval<S> {
        if let Some(given) = self.given {
            let (moved, gain) = (
                interval(simd, &given[divisor], self.model.round_up()),
                gain.per_square,
            );
            (centre, radius) = (fused(moved.0, gain, centre), fused(moved.1, gain, radius));
        }
        (-centre, radius)
    }

    /// What joins a row's F from its bus's injection, if anything does.
    #[inline(always)]
    pub fn injected<S: Simd>(&self, simd: S, index: usize) -> Option<Sum> {
        match self.group {
            Some(_) => None,
            None => {
                let (steady, swing) = (&self.tube.steady[index], self.model.rows[index].swing);
                let mut sum = steady_flow(simd, steady.noise[0], steady.doubts);
                if swing > 0.0 {
                    let radius = only(PLAY).load(simd) * (swing * self.model.round_up());
                    sum.add(simd, &Sum::new(C32::zero(simd), radius, [radius; 2]));
                }
                Some(sum)
            }
        }
    }

    /// How far the w of a row deviates, if a regulator holds it to within some `play`.
    #[inline(always)]
    pub fn held(&self, play: f32) -> Span {
        let mut lanes = F32s::ZERO;
        if self.group.is_none() {
            lanes.0[DOUBT..=PLAY].fill(play * self.model.round_up());
            lanes.0[NOISE] = self.tube.rounded;
        }
        [lanes; 2]
    }

    /// What a lateral passes on, and how far its squared voltages move against its parent's.
    #[inline(always)]
    pub fn lateral<S: Simd>(&self, simd: S, lateral: usize) -> (Sum, Span) {
        let (gain, lost) = (&self.tube.laterals[lateral], self.lost(simd, lateral));
        let fed_back = (lost.sizes[0] + lost.sizes[1]) * (gain.growth - 1.0);
        let radii = C32::new(lost.active.1, lost.reactive.1);
        let centre = C32::new(lost.active.0, -lost.reactive.0);
        let mut sum = Sum::new(
            centre,
            size(radii) + fed_back,
            [radii.re + fed_back, radii.im + fed_back],
        );
        let mut steps = Span::default();
        for (way, step) in steps.iter_mut().enumerate() {
            step.store(fused(
                lost.steps[way],
                gain.growth,
                lost.steps[1 - way] * gain.backlash,
            ));
        }
        if self.group.is_none() {
            sum.add(simd, &steady_flow(simd, gain.noise[0], gain.doubts));
            // Only a summary's miss counts on this, so that the verifier confirms all that limits rest on.
            if self.kind == 1 && self.reads_doubts {
                for (width, less) in sum.half_widths.iter_mut().zip(gain.slimmer) {
                    width.0[DOUBT] -= less;
                }
            }
            for (way, step) in steps.iter_mut().enumerate() {
                let doubted = doubted(simd, gain.doubt_steps.map(|it| it[way]));
                step.accumulate(only(NOISE).load(simd) * gain.noise[1] + doubted);
            }
        }
        (sum, steps)
    }

    #[inline(always)]
    fn lost<S: Simd>(&self, simd: S, lateral: usize) -> Lost<S> {
        let (zero, slant) = (F32::splat(simd, 0.0), self.model.laterals[lateral].slant);
        let round_up = self.model.round_up();
        let mut lost = Lost {
            active: (zero, zero),
            reactive: (zero, zero),
            sizes: [zero; 2],
            steps: [zero; 2],
        };
        if let Some(group) = self.group
            && let Some([active, reactive, rise]) = group.laterals.get(lateral)
        {
            prefetch_one(group.laterals, lateral + AHEAD);
            (lost.active, lost.reactive) = (unpack(simd, active), unpack(simd, reactive));
            lost.sizes[0] =
                ((lost.active.0 + lost.active.1) + (lost.reactive.0 + lost.reactive.1)) * slant;
            lost.steps[1] = rise.load(simd) * round_up;
        }
        if let Some(given) = self.given {
            let [active, reactive, rise] = self.tube.laterals[lateral].per_square;
            let (centre, radius) =
                interval(simd, &given[self.model.rows.len() + lateral], round_up);
            lost.active = (
                fused(centre, active, lost.active.0),
                fused(radius, active, lost.active.1),
            );
            lost.reactive = (
                fused(centre, reactive, lost.reactive.0),
                fused(radius, reactive, lost.reactive.1),
            );
            lost.sizes[1] = (centre.abs() + radius) * ((active + reactive) * slant);
            lost.steps = [
                (radius - centre) * rise,
                fused(radius + centre, rise, lost.steps[1]),
            ];
        }
        lost
    }

    /// How far a flow inside a lateral deviates.
    #[inline(always)]
    pub fn in_lateral<S: Simd>(&self, simd: S, lateral: usize, inside: &Inside) -> Discs {
        let (gain, own) = (
            &self.tube.laterals[lateral],
            self.lost(simd, lateral).sizes[0],
        );
        let mut found = match self.group {
            Some(_) => Discs::default(),
            None => steady_flow(simd, gain.noise[0], inside.doubts).disc,
        };
        let given = self.swing(simd, self.model.rows.len() + lateral) * inside.per_square;
        found
            .radius
            .accumulate((own.min(inside.most_loss) + given) * gain.growth);
        found
    }

    /// The most that a row's squared voltage deviates either way, where that moves currents.
    #[inline(always)]
    pub fn swing<S: Simd>(&self, simd: S, row: usize) -> F32<S> {
        match self.given {
            Some(given) => given[row][0]
                .load(simd)
                .max(given[row][1].load(simd))
                .max(0.0),
            None => F32::splat(simd, 0.0),
        }
    }
}

/// One value for each of the [`Doubts`], in its lane.
#[inline(always)]
fn doubted<S: Simd>(simd: S, [firm, whole]: [f32; 2]) -> F32<S> {
    only(FIRM).load(simd) * firm + only(DOUBT).load(simd) * whole
}

#[inline(always)]
fn steady_flow<S: Simd>(simd: S, noise: f32, doubts: Doubts) -> Sum {
    let radius = only(NOISE).load(simd) * noise + doubted(simd, doubts.map(|it| it.radius));
    let half = doubted(simd, doubts.map(|it| 0.5 * it.span()));
    let centre = doubted(simd, doubts.map(|it| 0.5 * (it.surplus - it.shortfall)));
    Sum::new(
        C32::new(centre, F32::splat(simd, 0.0)),
        radius + half,
        [radius + half, radius],
    )
}
