//! Prices on a network's equations and limits, and what they come to on each line.
//!
//! Each price adds a term that no feasible state makes negative, so any prices give a valid bound.

use std::f32::consts::PI;

use num_complex::Complex32;

use super::flows::Ceiling;
use super::lines::{End, Lines, ROUNDING};
use crate::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

/// One set of prices in each lane.
#[derive(Clone, Debug)]
pub struct Prices {
    /// Of each bus's power. The interface's is minus the direction.
    pub power: Vec<C32s>,
    /// By slot: the price of each line's drop in squared voltage.
    pub drops: Vec<F32s>,
    /// By slot: the `S / w` at which each line's losses are replaced by their tangent.
    pub flows: Vec<C32s>,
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
}

impl Prices {
    pub fn new(lines: &Lines) -> Self {
        Self {
            power: vec![C32s::ZERO; lines.buses.len()],
            drops: vec![F32s::ZERO; lines.slots()],
            flows: vec![C32s::ZERO; lines.slots()],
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
        prices: &[F32s],
    ) {
        self.loops.fill([F32s::ZERO; 2]);
        self.loop_rounding = F32s::ZERO;
        for (path, price) in lines.loops.iter().zip(prices) {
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
        let above = self.power[line.parent].load(simd) * line.ratio;
        let mut drop = C32::new(self.drops[line.slot].load(simd), zero);
        let mut losses = limit.current.load(simd) + drop.re * z.norm_sqr() - along(above, z);
        if let Some([of_angle, of_area]) = self.loops.get(index) {
            drop.im = of_angle.load(simd);
            losses += of_area.load(simd);
        }
        let power = drop.mul_add(z * -2.0, above + limit.power.load(simd));

        let (mut by_tangent, mut by_cut, mut by_rating) = (losses, zero, zero);
        let Ceiling {
            centre,
            bound,
            current,
        } = ceiling.copied().unwrap_or_default();
        if ceiling.is_some() {
            let is_cut = (along(flow, centre * 2.0) + bound).simd_lt(current * current);
            by_tangent = losses.min(0.0);
            by_cut = is_cut.select(losses - by_tangent, zero);
            by_rating = is_cut.select(zero, losses - by_tangent);
        }
        let (square, voltage) = (flow.norm_sqr(), lines.buses[line.child].voltages[1]);
        let of_cut = 2.0 * centre.l1_norm() * current * voltage + bound.abs();
        Terms {
            power: power + flow * (by_tangent * 2.0) + C32::splat(simd, centre * 2.0) * by_cut,
            voltage: limit.voltage.load(simd) - by_tangent * square,
            constant: by_cut * bound + by_rating * (current * current),
            losses,
            size: by_cut * of_cut
                - by_tangent * (square * (3.0 * voltage * voltage) + current * current),
        }
    }
}

#[inline(always)]
fn along<S: Simd>(value: C32<S>, other: Complex32) -> F32<S> {
    value.re.mul_add(other.re, value.im * other.im)
}
