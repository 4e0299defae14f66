//! Prices on a network's equations and limits, and what they come to on each line.
//!
//! Each price adds a term that no feasible state makes negative, so any prices give a valid bound.

use std::f32::consts::PI;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::Problem;
use super::envelope::Cap;
use super::flows::Ceiling;
use super::lines::{End, Lines, Path, ROUNDING, up};
use super::sum::{Sum, taxicab};
use super::totals::Totals;
use crate::exact::{add_product, along, square, times};

/// One set of prices in each lane.
#[derive(Clone, Debug)]
pub struct Prices {
    /// Of each bus's power. The interface's is minus the direction.
    pub power: Vec<C32s>,
    /// By slot: the price of each line's drop in squared voltage.
    pub drops: Vec<F32s>,
    /// By slot: the `S / w` at which each line's losses are replaced by their tangent.
    pub flows: Vec<C32s>,
    /// For each hanging line, what stands in for its ceiling. There may be none.
    pub caps: Vec<Cap>,
    /// The lines' priced limits. The first is all zeros, and serves the lines that have none.
    limits: Vec<Linear>,
    limit_of_line: Vec<u32>,
    /// For each line of the core, the price of its angle, and what its loops' areas add to that of l.
    loops: Vec<[F32s; 2]>,
    /// What the limits add to the bound, and what the rounding of the loops' prices may.
    limit_constant: [f64; F32s::LANES],
    loop_rounding: F32s,
}

/// `power · S + current l + voltage w_child`.
#[derive(Clone, Copy, Debug, Default)]
struct Linear {
    power: C32s,
    current: F32s,
    voltage: F32s,
}

/// A line's terms, but for its child's power and its drop's voltages.
pub struct Terms<S: Simd> {
    /// They are at most `power · S + voltage w_child + constant`.
    pub power: C32<S>,
    pub voltage: F32<S>,
    pub constant: F32<S>,
    /// The price of l before it was replaced, and the magnitude of what replaced it.
    pub losses: F32<S>,
    pub size: F32<S>,
    /// About what a ceiling adds at the tangent's flow.
    pub slack: F32<S>,
}

impl Prices {
    pub fn new(lines: &Lines) -> Self {
        Self {
            power: vec![C32s::ZERO; lines.buses.len()],
            drops: vec![F32s::ZERO; lines.slots()],
            flows: vec![C32s::ZERO; lines.slots()],
            caps: Vec::new(),
            limits: vec![Linear::default()],
            limit_of_line: vec![0; lines.lines.len()],
            loops: vec![[F32s::ZERO; 2]; lines.core_lines],
            limit_constant: [0.0; F32s::LANES],
            loop_rounding: F32s::ZERO,
        }
    }

    /// Takes the prices off all limits and loops.
    pub fn clear(&mut self) {
        self.limits.truncate(1);
        self.limit_of_line.fill(0);
        self.loops.fill([F32s::ZERO; 2]);
        (self.limit_constant, self.loop_rounding) = Default::default();
    }

    /// Adds `price` times the slack of a branch end's limit, unless its line has a priced limit.
    #[inline(always)]
    pub fn price_limit(&mut self, lane: usize, end: &End, price: f32) {
        let place = &mut self.limit_of_line[end.line];
        if *place == 0 {
            *place = self.limits.len() as u32;
            self.limits.push(Linear::default());
        }
        let terms = &mut self.limits[*place as usize];
        if price > 0.0 && end.current > 0.0 && terms.current.0[lane] == 0.0 {
            terms.power.set_lane(lane, end.power * -price);
            terms.current.0[lane] = end.current * -price;
            terms.voltage.0[lane] = end.voltage * -price;
            self.limit_constant[lane] += f64::from(price) * f64::from(end.bound);
        }
    }

    /// The price that a line's limit puts on its l.
    #[inline(always)]
    pub fn of_current<S: Simd>(&self, simd: S, line: usize) -> F32<S> {
        -self.limits[self.limit_of_line[line] as usize]
            .current
            .load(simd)
    }

    /// Prices each line's greatest l and the core's totals, in place of all other limits.
    #[inline(always)]
    pub fn price_currents<S: Simd>(
        &mut self,
        problem: &Problem,
        prices: &[F32s],
        (totals, of_totals): (&Totals, C32<S>),
    ) {
        let (lines, simd) = (problem.lines, of_totals.re.simd);
        let of_totals = C32::new(of_totals.re.max(0.0), of_totals.im.max(0.0));
        let mut sum = Sum::new(simd);
        self.limits.resize(prices.len() + 1, Linear::default());
        for (index, (line, price)) in lines.lines.iter().zip(prices).enumerate() {
            let (mut price, mut power) = (price.load(simd).max(0.0), C32::zero(simd));
            let most = price * problem.flows.ceilings[index].current.powi(2);
            sum.add(most, most * line.rounding);
            if let Some(&centre) = totals.centres.get(index) {
                let own = along(of_totals, lines.weight(index));
                (price, power) = (price + own, C32::splat(simd, centre * 2.0) * own);
            }
            self.limit_of_line[index] = index as u32 + 1;
            self.limits[index + 1] = Linear {
                power: power.into(),
                current: (-price).into(),
                voltage: F32s::ZERO,
            };
        }
        sum.add(
            of_totals.re * up(totals.bound.re),
            of_totals.im * up(totals.bound.im),
        );
        self.limit_constant = sum.totals();
    }

    /// Prices each loop's sum of `2 Im(z* S)`.
    ///
    /// That is four times the area that the loop's voltages enclose, so it is at most their path's
    /// squared length over π. For any `d > 0`, that square is at most `(Σ d) Σ |z|² l / d`.
    #[inline(always)]
    pub fn price_loops<S: Simd>(
        &mut self,
        simd: S,
        lines: &Lines,
        ceilings: &[Ceiling],
        (paths, prices): (&[Path], &[F32s]),
    ) {
        self.loops.fill([F32s::ZERO; 2]);
        self.loop_rounding = F32s::ZERO;
        for (path, price) in paths.iter().zip(prices) {
            let (mut drop, mut size) = (0.0, 0.0);
            for &(index, _) in path {
                let line = &lines.lines[index];
                let own = line.length * ceilings[index].current;
                let rounding = line.rounding + prices.len() as f32 * f32::EPSILON;
                drop += own;
                size += own * rounding * lines.buses[line.child].voltages[1];
            }
            let rounding = ROUNDING as f32 + (path.len() + prices.len()) as f32 * f32::EPSILON;
            let price = price.load(simd);
            let area = price.abs() * (drop / PI * (1.0 + rounding));
            for &(index, sign) in path {
                let [of_angle, of_area] = &mut self.loops[index];
                of_angle.accumulate(price * sign);
                of_area.accumulate(area * (lines.lines[index].length / ceilings[index].current));
            }
            (self.loop_rounding).accumulate(price.abs() * (size * (4.0 + 4.0 * drop)));
        }
    }

    /// What the limits and the loops add to a lane's bound.
    pub fn constant(&self, lane: usize) -> f64 {
        self.limit_constant[lane] + f64::from(self.loop_rounding.0[lane])
    }

    /// Collects a line's terms, and makes them linear. Where losses lower the bound, l is replaced
    /// by its tangent, which lies below it. Elsewhere it is replaced by a ceiling: the one that is
    /// lower at the tangent's flow. Without a ceiling it is always the tangent, which proves nothing.
    #[inline(always)]
    pub fn terms<S: Simd>(
        &self,
        simd: S,
        lines: &Lines,
        index: usize,
        ceiling: Option<&Ceiling>,
    ) -> Terms<S> {
        let (line, zero) = (&lines.lines[index], F32::splat(simd, 0.0));
        let limit = &self.limits[self.limit_of_line[index] as usize];
        let (z, flow) = (line.impedance, self.flows[line.slot].load(simd));
        let above = times(self.power[line.parent].load(simd), line.ratio);
        let mut drop = C32::new(self.drops[line.slot].load(simd), zero);
        let mut losses = limit.current.load(simd) + drop.re * z.norm_sqr() - along(above, z);
        if let Some([of_angle, of_area]) = self.loops.get(index) {
            drop.im = of_angle.load(simd);
            losses += of_area.load(simd);
        }
        let power = add_product(drop, z * -2.0, above + limit.power.load(simd));

        let (square, voltage) = (square(flow), lines.buses[line.child].voltages[1]);
        let current = ceiling.map_or(0.0, |ceiling| ceiling.current);
        let by_tangent = if ceiling.is_some() {
            losses.min(0.0)
        } else {
            losses
        };
        let mut terms = Terms {
            power: power + flow * (by_tangent * 2.0),
            voltage: limit.voltage.load(simd) - by_tangent * square,
            constant: zero,
            losses,
            size: -by_tangent * (square * (3.0 * voltage * voltage) + current * current),
            slack: zero,
        };
        let Some(&Ceiling { centre, bound, .. }) = ceiling else {
            return terms;
        };
        let by_ceiling = losses - by_tangent;
        let cap = self.caps.get(index.wrapping_sub(lines.core_lines));
        if let Some(cap) = cap.filter(|_| lines.feed != Some(index)) {
            let (slope, bound) = (cap.centre.load(simd) * 2.0, cap.bound.load(simd));
            let of_voltage = cap.voltage.load(simd);
            terms.power += slope * by_ceiling;
            terms.voltage += of_voltage * by_ceiling;
            terms.constant = bound * by_ceiling;
            let size = (taxicab(slope) * current + of_voltage.abs() * voltage) * voltage;
            terms.size += (size + bound.abs()) * by_ceiling;
        } else {
            let cut = along(flow, centre * 2.0) + bound;
            let is_cut = cut.simd_lt(current * current);
            let by_cut = is_cut.select(by_ceiling, zero);
            terms.power += C32::splat(simd, centre * 2.0) * by_cut;
            terms.constant = by_cut * bound + is_cut.select(zero, by_ceiling) * (current * current);
            terms.size += by_cut * (2.0 * centre.l1_norm() * current * voltage + bound.abs());
            terms.slack = by_ceiling * (cut.min(current * current) - square);
        }
        terms
    }
}
