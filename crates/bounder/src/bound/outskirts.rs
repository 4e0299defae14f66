//! The laterals' part of the first pass's bound. One sweep finds their flows, and one their prices and terms.

use std::iter::zip;

use certificate::exact::{add_multiple, along, fused, square};
use grid::cache::{ahead, prefetch_one};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::narrow;

use super::sum::Sum;
use super::terms::{Above, Priced};
use crate::Problem;
use crate::network::laterals::{Laterals, Twig};

/// The prices of the laterals' limits, and working space.
#[derive(Clone, Debug)]
pub struct Outskirts {
    /// The prices of a bus's w and of its line's greatest l. The first are zeros, for the twigs that have none.
    limits: Vec<[F32s; 2]>,
    limit_of_twig: Vec<u32>,
    cells: Vec<Cell>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    /// Its line's S, and later the price of its power.
    power: C32s,
    /// The price of its line's drop, and later what is left on its w.
    drop: F32s,
    square: F32s,
}

impl Outskirts {
    pub fn new(laterals: &Laterals) -> Self {
        Self {
            limits: vec![Default::default()],
            limit_of_twig: vec![0; laterals.twigs.len()],
            cells: vec![Cell::default(); laterals.cells],
        }
    }

    pub fn clear(&mut self) {
        self.limits.truncate(1);
        self.limit_of_twig.fill(0);
    }

    /// Adds to the prices of a twig's w and of its greatest l.
    #[inline(always)]
    pub fn price(&mut self, twig: usize, lane: usize, prices: [f32; 2]) {
        let place = &mut self.limit_of_twig[twig];
        if *place == 0 {
            *place = self.limits.len() as u32;
            self.limits.push(Default::default());
        }
        for (own, price) in zip(&mut self.limits[*place as usize], prices) {
            own.0[lane] += price;
        }
    }

    /// Adds every lateral's terms to the `sum`, but those in its root's w to `voltages`. Returns about
    /// what their ceilings cost. The devices' `outputs` and the roots' `squares` only place the tangents.
    #[inline(always)]
    pub fn add_to<S: Simd>(
        &mut self,
        (sum, voltages): (&mut Sum<S>, &mut [F32s]),
        (problem, prices): (&Problem, &[C32s]),
        (outputs, squares): (&[C32s], &[F32s]),
    ) -> F32<S> {
        let (simd, laterals) = (sum.simd(), &problem.lines.laterals);
        let (fixed, ceilings) = (&problem.period.fixed[..], &problem.flows.ceilings[..]);
        let (limits, zero) = (&self.limits[..], F32::splat(simd, 0.0));
        let mut slack = zero;
        for lateral in &laterals.list {
            let twigs = &laterals.twigs[lateral.twigs.clone()];
            let priced = &self.limit_of_twig[lateral.twigs.clone()];
            let ranges = &problem.ranges[lateral.ranges.clone()];
            let later = problem.ranges[lateral.ranges.end..]
                .iter()
                .take(ranges.len().max(8));
            later.for_each(|range| prefetch_one(outputs, range.device));
            let cells = &mut self.cells[..twigs.len() + 1];
            for ((twig, &limit), cell) in zip(zip(twigs.iter().map(ahead), priced), &mut cells[1..])
            {
                cell.power = C32s::splat(narrow(fixed[twig.line.child]));
                cell.drop = limits[limit as usize][0];
            }
            for range in ranges {
                cells[range.cell]
                    .power
                    .accumulate(outputs[range.device].load(simd));
            }
            for (place, twig) in twigs.iter().enumerate().rev() {
                let (power, drop) = (
                    cells[place + 1].power.load(simd),
                    cells[place + 1].drop.load(simd),
                );
                let parent = &mut cells[twig.parent];
                (parent.power).accumulate(add_multiple(square(power), -twig.line.impedance, power));
                parent.drop.accumulate(drop);
            }

            cells[0] = Cell {
                power: prices[lateral.root],
                drop: F32s::ZERO,
                square: squares[lateral.root],
            };
            for (
                place,
                (
                    Twig {
                        line,
                        index,
                        parent,
                        ..
                    },
                    &limit,
                ),
            ) in zip(twigs, priced).enumerate()
            {
                let (ceiling, z) = (&ceilings[*index], line.impedance);
                let (power, drop) = (
                    cells[place + 1].power.load(simd),
                    cells[place + 1].drop.load(simd),
                );
                let parent = &mut cells[*parent];
                let risen = along(power, z * 2.0) + parent.square.load(simd);
                let own = fused(square(power), -z.norm_sqr(), risen);
                let of_current = limits[limit as usize][1].load(simd).max(0.0);
                let priced = Priced {
                    above: parent.power.load(simd),
                    drop: C32::new(drop, zero),
                    // Adding minus zero costs nothing.
                    power: C32::new(-zero, -zero),
                    current: -of_current,
                    voltage: zero,
                    constant: of_current * (ceiling.current * ceiling.current),
                    flow: power * own.recip(),
                };
                let terms = priced.terms(line, Above::Ceiling(ceiling));
                sum.add_line((line, ceiling.current), (&priced, &terms), terms.power);
                slack += terms.slack;
                parent.drop.accumulate(-drop);
                cells[place + 1] = Cell {
                    power: terms.power.into(),
                    drop: (drop + terms.voltage).into(),
                    square: own.into(),
                };
            }

            voltages[lateral.root].accumulate(cells[0].drop.load(simd));
            for (twig, cell) in zip(twigs, &cells[1..]) {
                let (bus, price) = (twig.line.child, cell.power.load(simd));
                let of_voltage = problem.with_slope(sum, (bus, price), cell.drop.load(simd));
                sum.add_bus(&twig.bus, narrow(fixed[bus]), price, of_voltage);
            }
            for range in ranges {
                sum.add_device(range, cells[range.cell].power.load(simd));
            }
        }
        slack
    }
}
