//! The walk up one section, bus by bus: the only part of an iteration that sees every bus.
//!
//! Bus j has parent p, impedance z, arriving power S, squared voltage w and `ℓ = |S|² / w`. The
//! parent sends `S + zℓ`, and `w_p = w + 2 z·S + |z|² ℓ`.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{scale_add, splat};
use crate::devices::Reader;
use crate::model::{END_SITES, Line, Model, Section};

/// Lines whose squared loadings are within half of this blend their flows.
const BLEND: f32 = 0.2;

/// The worst of some limits, and which one it is.
#[derive(Clone, Copy)]
pub struct Worst<S: Simd> {
    pub value: F32<S>,
    /// An index, which `f32` holds exactly.
    pub site: F32<S>,
}

/// A [`Worst`] in memory.
#[derive(Clone, Copy, Default)]
pub struct Worsts([F32s; 2]);

impl Worsts {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Worst<S> {
        Worst {
            value: self.0[0].load(simd),
            site: self.0[1].load(simd),
        }
    }

    #[inline(always)]
    pub fn include<S: Simd>(&mut self, value: F32<S>, site: f32) {
        let site = splat(value.simd, site);
        *self = self.load(value.simd).or(Worst { value, site }).into();
    }
}

impl<S: Simd> From<Worst<S>> for Worsts {
    #[inline(always)]
    fn from(worst: Worst<S>) -> Self {
        Self([worst.value.into(), worst.site.into()])
    }
}

impl<S: Simd> Worst<S> {
    #[inline(always)]
    pub fn new(simd: S, value: f32, site: f32) -> Self {
        Self {
            value: splat(simd, value),
            site: splat(simd, site),
        }
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        Self {
            value: self.value.max(other.value),
            site: other
                .value
                .simd_gt(self.value)
                .select(other.site, self.site),
        }
    }
}

/// The most loaded end of some lines.
#[derive(Clone, Copy)]
pub struct Heaviest<S: Simd> {
    /// Its squared loading, and its branch.
    pub loading: Worst<S>,
    /// Its flow, blended with those that are nearly as heavy. A jump from one to another would make
    /// the search cycle.
    pub flow: C32<S>,
    /// How much faster that blend turns than one flow would. Two limits whose flows are at an angle
    /// meet in a corner, which a step that knew nothing of it would jump back and forth across.
    pub kink: F32<S>,
}

impl<S: Simd> Heaviest<S> {
    #[inline(always)]
    pub fn none(simd: S) -> Self {
        Self {
            loading: Worst::new(simd, 0.0, 0.0),
            flow: C32::zero(simd),
            kink: splat(simd, 0.0),
        }
    }

    /// Takes in both ends of a line, given its series flow, `w` and `1 / w`.
    #[inline(always)]
    pub fn weigh(&mut self, line: &Line, series: C32<S>, voltage: F32<S>, inverse: F32<S>) {
        let Some(ends) = &line.ends else {
            return self.include(line.site, series, inverse * line.inverse_rating, 1.0);
        };
        for (end, site) in ends.iter().zip(END_SITES) {
            let (voltage, inverse) = (
                voltage.max(end.least_voltage),
                inverse.min(end.least_voltage.recip()),
            );
            let flow = scale_add(C32::splat(voltage.simd, end.charging), voltage, series);
            self.include(
                line.site + site,
                flow,
                inverse * end.inverse_limit,
                end.stretch,
            );
        }
    }

    /// Takes in a flow whose squared loading is `scale` times its square.
    #[inline(always)]
    fn include(&mut self, site: f32, flow: C32<S>, scale: F32<S>, stretch: f32) {
        let value = flow.norm_sqr().mul_add(scale * stretch, 1.0 - stretch);
        let (flow, scale) = (
            flow * splat(scale.simd, stretch.recip()),
            scale * (stretch * stretch),
        );
        let (lead, sine) = (
            value - self.loading.value,
            flow.mul_conj(self.flow).im * scale,
        );
        self.kink = self.kink.max(sine * sine / lead.abs().max(BLEND / 2.0));
        let weight = lead.mul_add(1.0 / BLEND, 0.5).min(1.0).max(0.0);
        self.flow = scale_add(flow - self.flow, weight, self.flow);
        self.loading = self.loading.or(Worst {
            value,
            site: splat(scale.simd, site),
        });
    }
}

/// The part of a section below some bus.
#[derive(Clone, Copy)]
struct Below<S: Simd> {
    flow: C32<S>,
    /// With `w` at that bus, `w + high` is the worst excess over a ceiling, and `low − w` the
    /// worst shortfall from a floor.
    high: Worst<S>,
    low: Worst<S>,
}

/// A [`Below`] in memory.
#[derive(Clone, Copy, Default)]
pub struct SetAside {
    flow: C32s,
    high: Worsts,
    low: Worsts,
}

impl<S: Simd> Below<S> {
    #[inline(always)]
    fn new(flow: C32<S>) -> Self {
        let nothing = Worst::new(flow.re.simd, f32::MIN, 0.0);
        Self {
            flow,
            high: nothing,
            low: nothing,
        }
    }

    #[inline(always)]
    fn set_aside(self) -> SetAside {
        SetAside {
            flow: self.flow.into(),
            high: self.high.into(),
            low: self.low.into(),
        }
    }

    #[inline(always)]
    fn join(&mut self, other: &SetAside) {
        let simd = self.flow.re.simd;
        self.flow += other.flow.load(simd);
        self.high = self.high.or(other.high.load(simd));
        self.low = self.low.or(other.low.load(simd));
    }
}

/// What a walk finds.
pub struct Walked<S: Simd> {
    /// The power that the parent sends, and that arrives at the section's top.
    pub sent: C32<S>,
    pub arriving: C32<S>,
    /// How far `w` falls from the parent's bottom to the section's.
    pub fall: F32<S>,
    /// As in [`Below`], from the section's bottom. Their sites are members.
    pub high: Worst<S>,
    pub low: Worst<S>,
    pub heaviest: Heaviest<S>,
}

/// Walks every section in turn, from the last to the first.
pub struct Walker<'a> {
    pub model: &'a Model,
    pub reader: Reader<'a>,
    /// A stack, with room for the model's deepest nest of stubs.
    pub set_aside: &'a mut [SetAside],
}

impl Walker<'_> {
    /// `onward` is the power sent to the sections below, and `voltage` the bottom's `w`. Unless it
    /// `WEIGHS` the lines, it only bounds their loading.
    #[inline(always)]
    pub fn walk<S: Simd, const WEIGHS: bool>(
        &mut self,
        index: usize,
        section: &Section,
        onward: C32<S>,
        voltage: F32<S>,
        inverse: F32<S>,
    ) -> Walked<S> {
        let (simd, model) = (voltage.simd, self.model);
        let pool = self.reader.positions[index].load(simd);
        let slope = -inverse * inverse;
        let shunted = voltage - model.usual_voltage;
        let mut below = Below::new(onward);
        let (mut arriving, mut fall) = (below.flow, splat(simd, 0.0));
        let (mut heaviest, mut depth) = (Heaviest::none(simd), 0);
        let (stack, members) = (&mut *self.set_aside, section.members.clone());
        let (supplies, demands) = self.reader.supplies(members.clone());
        let (mut supplies, mut bound) = (supplies.iter().map(ahead), splat(simd, 0.0));
        for (place, member) in model.members[members].iter().map(ahead).enumerate() {
            if member.forks != 0 {
                if member.forks < 0 {
                    stack[depth] = below.set_aside();
                    (below, depth) = (Below::new(C32::zero(simd)), depth + 1);
                }
                for _ in 0..member.forks {
                    depth -= 1;
                    below.join(&stack[depth]);
                }
            }
            if place == section.shunt_place {
                below.flow = scale_add(C32::splat(simd, section.shunt), shunted, below.flow);
            }
            let Some(supply) = supplies.next() else { break };
            arriving = below.flow - self.reader.given_by(supply, demands.get(place), pool);
            let inverse = fall.mul_add(slope, inverse);
            if WEIGHS && let Some(line) = member.loaded {
                heaviest.weigh(
                    ahead(&model.lines[line as usize]),
                    arriving,
                    voltage,
                    inverse,
                );
            }
            let z = C32::splat(simd, member.impedance);
            let current = (arriving.norm_sqr() * inverse).min(member.most_current);
            bound = bound.max(current * member.inverse_rating);
            below.flow = scale_add(z, current, arriving);
            let half_drop = current.mul_add(member.half_square, arriving.dot(z));
            below.high = below
                .high
                .or(Worst::new(simd, member.below_ceiling, member.site));
            below.low = below.low.or(Worst::new(simd, member.floor, member.site));
            below.high.value = half_drop.mul_add(-2.0, below.high.value);
            below.low.value = half_drop.mul_add(2.0, below.low.value);
            fall = half_drop.mul_add(member.spine_weight, fall);
        }
        if !WEIGHS {
            heaviest.loading.value = bound;
        }
        below.high.value += fall;
        below.low.value -= fall;
        Walked {
            sent: below.flow,
            arriving,
            fall,
            high: below.high,
            low: below.low,
            heaviest,
        }
    }
}
