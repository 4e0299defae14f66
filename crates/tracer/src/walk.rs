//! The walk up one section, bus by bus: the only part of an iteration that sees every bus.
//!
//! Bus j has parent p, impedance z, arriving power S, squared voltage w and `ℓ = |S|² / w`. The
//! parent sends `S + zℓ`, and `w_p = w + 2 z·S + |z|² ℓ`.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{by_parts, scale_add, splat};
use crate::devices::{Devices, Unit};
use crate::model::{Line, Model, Section};

/// Lines whose squared loadings are within half of this blend their flows.
const BLEND: f32 = 0.2;

/// The worst of some limits, and which one it is.
#[derive(Clone, Copy)]
pub struct Worst<S: Simd> {
    pub value: F32<S>,
    /// An index, which `f32` holds exactly.
    pub site: F32<S>,
}

impl<S: Simd> Worst<S> {
    #[inline(always)]
    fn new(simd: S, value: f32, site: usize) -> Self {
        Self {
            value: splat(simd, value),
            site: splat(simd, site as f32),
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
    /// Its squared loading, and its place among the model's lines.
    pub loading: Worst<S>,
    /// Its flow, blended with those that are nearly as heavy. A jump from one to another would make
    /// the search cycle.
    pub flow: C32<S>,
}

impl<S: Simd> Heaviest<S> {
    #[inline(always)]
    pub fn none(simd: S) -> Self {
        Self {
            loading: Worst::new(simd, 0.0, 0),
            flow: C32::zero(simd),
        }
    }

    /// Takes in both ends of a line, given its series flow, `w` and `1 / w`.
    #[inline(always)]
    pub fn weigh(
        &mut self,
        index: usize,
        line: &Line,
        series: C32<S>,
        voltage: F32<S>,
        inverse: F32<S>,
    ) {
        let Some(ends) = &line.ends else {
            return self.include(index, series, inverse * line.rating.powi(-2));
        };
        for end in ends {
            let flow = scale_add(C32::splat(voltage.simd, end.charging), voltage, series);
            self.include(index, flow, inverse * end.inverse_limit);
        }
    }

    /// Takes in a flow whose squared loading is `scale` times its square.
    #[inline(always)]
    fn include(&mut self, index: usize, flow: C32<S>, scale: F32<S>) {
        let value = flow.norm_sqr() * scale;
        let weight = (value - self.loading.value)
            .mul_add(1.0 / BLEND, 0.5)
            .min(1.0)
            .max(0.0);
        self.flow = scale_add(flow - self.flow, weight, self.flow);
        self.loading = self.loading.or(Worst {
            value,
            site: splat(scale.simd, index as f32),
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
pub type SetAside = [F32s; 6];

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
    pub devices: &'a Devices,
    pub positions: &'a [C32s],
    /// The devices outside the pools that the walks have yet to pass.
    pub singles: &'a [Unit],
    pub set_aside: &'a mut Vec<SetAside>,
}

impl Walker<'_> {
    /// `onward` is the power sent to the sections below, and `voltage` the bottom's `w`.
    #[inline(always)]
    pub fn walk<S: Simd>(
        &mut self,
        index: usize,
        section: &Section,
        onward: C32<S>,
        voltage: F32<S>,
        inverse: F32<S>,
    ) -> Walked<S> {
        let (simd, model) = (voltage.simd, self.model);
        let pool = self.positions[index].load(simd);
        let slope = -inverse * inverse;
        let nothing = Worst::new(simd, f32::MIN, 0);
        let flow = scale_add(
            C32::splat(simd, section.shunt),
            voltage - model.usual_voltage,
            onward,
        );
        let mut below = Below {
            flow,
            high: nothing,
            low: nothing,
        };
        let (mut arriving, mut fall, mut heaviest) = (flow, splat(simd, 0.0), Heaviest::none(simd));
        for (member, site) in model.members[section.members.clone()]
            .iter()
            .zip(section.members.start..)
        {
            if member.starts_stub {
                let Below { flow, high, low } = below;
                self.set_aside.push([
                    flow.re.into(),
                    flow.im.into(),
                    high.value.into(),
                    high.site.into(),
                    low.value.into(),
                    low.site.into(),
                ]);
                below = Below {
                    flow: C32::zero(simd),
                    high: nothing,
                    low: nothing,
                };
            }
            for _ in 0..member.joins {
                let [p, q, high, high_site, low, low_site] =
                    self.set_aside.pop().expect("each join has a stub");
                below.flow += C32::new(p.load(simd), q.load(simd));
                below.high = below.high.or(Worst {
                    value: high.load(simd),
                    site: high_site.load(simd),
                });
                below.low = below.low.or(Worst {
                    value: low.load(simd),
                    site: low_site.load(simd),
                });
            }
            let mut own = self.devices.draws.at(site, pool);
            while let Some((single, rest)) = self.singles.split_first()
                && single.member == site
            {
                own -= by_parts(
                    self.devices.ranges[single.slot].half.load(simd),
                    self.positions[single.slot].load(simd),
                );
                self.singles = rest;
            }
            arriving = below.flow + own;
            let inverse = fall.mul_add(slope, inverse);
            if let Some(line) = member.loaded {
                heaviest.weigh(
                    line as usize,
                    &model.lines[line as usize],
                    arriving,
                    voltage,
                    inverse,
                );
            }
            let z = C32::splat(simd, member.impedance);
            let current = (arriving.norm_sqr() * inverse).min(member.most_current);
            below.flow = scale_add(z, current, arriving);
            let drop = current.mul_add(member.impedance.norm_sqr(), arriving.dot(z) * 2.0);
            below.high = below.high.or(Worst::new(simd, -member.ceiling, site));
            below.low = below.low.or(Worst::new(simd, member.floor, site));
            below.high.value -= drop;
            below.low.value += drop;
            fall = drop.mul_add(member.on_spine, fall);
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
