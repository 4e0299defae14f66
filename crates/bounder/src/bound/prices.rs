//! Prices on a network's equations and limits, and what they come to on each line.
//!
//! Each price adds a term that no feasible state makes negative, so any prices give a valid bound.

use certificate::exact::{add_multiple, fused};
use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use std::iter::zip;

use crate::Problem;
use crate::ceilings::envelope::Cap;

use super::terms::{Above, Priced};
use crate::ceilings::totals::Totals;
use crate::network::cycles::Loops;
use crate::network::{End, Line, Lines, ROUNDING, up};

/// One set of prices in each lane.
#[derive(Clone, Debug)]
pub struct Prices {
    /// Of each bus's power. The interface's is minus the direction.
    pub power: Vec<C32s>,
    /// By slot: the price of each line's drop in squared voltage.
    pub drops: Vec<F32s>,
    /// By slot: the `S / w` at which each line's losses are replaced by their tangent.
    pub flows: Vec<C32s>,
    /// For each hanging line of the trunk, what stands in for its ceiling. There may be none.
    pub caps: Vec<Cap>,
    /// The lines' priced limits. The first is all zeros, and serves the lines that have none.
    limits: Vec<Linear>,
    limit_of_line: Vec<u32>,
    /// For each line of the core, the price of its angle, and what its loops' areas add to that of l.
    loops: Vec<[F32s; 2]>,
    /// What the totals add to the bound, and what the rounding of the loops' prices may.
    totals: F32s,
    loop_rounding: F32s,
}

/// `power · S + current l + voltage w_child + constant`.
#[derive(Clone, Copy, Debug, Default)]
struct Linear {
    power: C32s,
    current: F32s,
    voltage: F32s,
    constant: F32s,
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
            totals: F32s::ZERO,
            loop_rounding: F32s::ZERO,
        }
    }

    /// Takes away the caps, and the prices of all limits, loops and chords.
    pub fn clear(&mut self, lines: &Lines) {
        self.caps.clear();
        self.drops[lines.buses.len()..].fill(F32s::ZERO);
        self.limits.truncate(1);
        self.limit_of_line.fill(0);
        self.loops.fill([F32s::ZERO; 2]);
        (self.totals, self.loop_rounding) = Default::default();
    }

    /// Adds `price` times the slack of a branch end's limit, unless its line has a priced limit.
    #[inline(always)]
    pub fn price_limit(&mut self, lane: usize, end: &End, price: f32) {
        let terms = self.limit(end.line);
        if price > 0.0 && end.current > 0.0 && terms.current.0[lane] == 0.0 {
            terms.power.set_lane(lane, end.power * -price);
            terms.current.0[lane] = end.current * -price;
            terms.voltage.0[lane] = end.voltage * -price;
            terms.constant.0[lane] = end.bound * price;
        }
    }

    #[inline(always)]
    fn limit(&mut self, line: usize) -> &mut Linear {
        let place = &mut self.limit_of_line[line];
        if *place == 0 {
            *place = self.limits.len() as u32;
            self.limits.push(Linear::default());
        }
        &mut self.limits[*place as usize]
    }

    /// The price that a line's limit puts on its l.
    #[inline(always)]
    pub fn of_current<S: Simd>(&self, simd: S, line: usize) -> F32<S> {
        -self.limits[self.limit_of_line[line] as usize]
            .current
            .load(simd)
    }

    /// Prices the core's totals, and the greatest l of each of the first lines in place of its own limit.
    #[inline(always)]
    pub fn price_currents<S: Simd>(
        &mut self,
        problem: &Problem,
        prices: &[F32s],
        (totals, of_totals): (&Totals, C32<S>),
    ) {
        let (simd, of_totals) = (
            of_totals.re.simd,
            [of_totals.re.max(0.0), of_totals.im.max(0.0)],
        );
        for (index, price) in prices.iter().enumerate() {
            let price = price.load(simd).max(0.0);
            let rounding = problem.lines.lines[index].rounding;
            let most = problem.flows.ceilings[index].current.powi(2) * (1.0 + 2.0 * rounding);
            let (mut power, mut current, mut voltage) =
                (C32::zero(simd), -price, F32::splat(simd, 0.0));
            for (row, price) in zip(totals.rows.get(index).into_iter().flatten(), of_totals) {
                power = add_multiple(price, -row.power, power);
                current = fused(price, -row.current, current);
                voltage = fused(price, -row.voltage, voltage);
            }
            *ahead(self.limit(index)) = Linear {
                power: power.into(),
                current: current.into(),
                voltage: voltage.into(),
                constant: (price * most).into(),
            };
        }
        let [active, reactive] = totals
            .bounds
            .map(|bound| up(bound + ROUNDING * bound.abs()));
        self.totals
            .store(fused(of_totals[0], active, of_totals[1] * reactive));
    }

    /// Prices each loop's sum of `2 Im(z* S)`, and the area that bounds it.
    #[inline(always)]
    pub fn price_loops<S: Simd>(&mut self, simd: S, loops: &Loops, prices: &[F32s]) {
        self.loops.fill([F32s::ZERO; 2]);
        self.loop_rounding = F32s::ZERO;
        for ((path, &[size, rounding]), price) in zip(zip(loops.paths, &loops.sizes), prices) {
            let price = price.load(simd);
            let area = price.abs() * size;
            for &(index, sign) in path {
                let [of_angle, of_area] = &mut self.loops[index];
                of_angle.accumulate(price * sign);
                of_area.accumulate(area * loops.weights[index]);
            }
            self.loop_rounding.accumulate(price.abs() * rounding);
        }
    }

    /// What the limits, the totals and the loops add to a lane's bound. Each limit's part has its own
    /// allowance for rounding, and a second would be more than the bounds of evidence 4 leave room for.
    pub fn constant(&self, lane: usize) -> f64 {
        let limits = self.limits.iter().map(|it| f64::from(it.constant.0[lane]));
        limits.sum::<f64>() + f64::from(self.totals.0[lane]) + f64::from(self.loop_rounding.0[lane])
    }

    #[inline(always)]
    pub fn of_line<S: Simd>(&self, simd: S, index: usize, line: &Line) -> Priced<S> {
        let limit = ahead(&self.limits[self.limit_of_line[index] as usize]);
        let mut priced = Priced {
            above: self.power[line.parent].load(simd),
            drop: C32::new(
                ahead(&self.drops[line.slot]).load(simd),
                F32::splat(simd, 0.0),
            ),
            power: limit.power.load(simd),
            current: limit.current.load(simd),
            voltage: limit.voltage.load(simd),
            constant: F32::splat(simd, 0.0),
            flow: ahead(&self.flows[line.slot]).load(simd),
        };
        if line.is_held {
            priced.drop.re = F32::splat(simd, 0.0);
        }
        if let Some([of_angle, of_area]) = self.loops.get(index).map(ahead) {
            priced.drop.im = of_angle.load(simd);
            priced.current += of_area.load(simd);
        }
        priced
    }

    /// A line's cap, or else its ceiling. Where one line feeds the whole area, its current follows from the
    /// exchange. Its losses are then left out of the sum, to become a curvature, so the largest of all the
    /// losses needs no ceiling.
    #[inline(always)]
    pub fn above<'a>(&'a self, problem: &'a Problem, index: usize) -> Above<'a> {
        match self.caps.get(index.wrapping_sub(problem.lines.core_lines)) {
            _ if problem.lines.feed == Some(index) => Above::Ceiling(&problem.feed),
            Some(cap) => Above::Cap(cap),
            None => Above::Ceiling(&problem.flows.ceilings[index]),
        }
    }
}
