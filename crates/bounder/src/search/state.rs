//! The power flow at which prices are sought, in sixteen lanes. Safety doesn't depend on anything here.

use std::array::from_fn;
use std::iter::zip;

use certificate::exact::{add_multiple, add_product, conj_over, conj_times, square, times};
use grid::cache::{ahead, behind, prefetch_one};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::narrow;

use super::closing::Core;
use crate::network::{Line, Lines, Part};
use crate::{Hinted, LANES, Problem, of_lane};

/// Rounds towards the state.
const ROUNDS: usize = 3;
/// With loops a round costs several times as much, and the third gains 0.004% of the diameter.
const MESHED_ROUNDS: usize = 2;

#[derive(Clone, Debug)]
pub struct State {
    /// By bus: what it injects, its voltage and its w.
    pub powers: Vec<C32s>,

    pub voltages: Vec<C32s>,

    pub squares: Vec<F32s>,
    pub core: Core,
}

impl State {
    pub fn new(lines: &Lines) -> Self {
        Self {
            powers: vec![C32s::ZERO; lines.buses.len()],
            voltages: vec![C32s::ZERO; lines.buses.len()],
            squares: vec![F32s::ZERO; lines.buses.len()],
            core: Core::new(lines),
        }
    }

    /// Finds a part's state at the devices' `outputs`, and leaves each of its lines' `S / w` in `flows`.
    #[inline(always)]
    pub fn find<S: Simd>(
        &mut self,
        simd: S,
        (problem, part): (&Problem, Part),
        (hints, outputs): (&[Hinted], &[C32s]),
        flows: &mut [C32s],
    ) {
        let (lines, powers) = (problem.lines, &mut self.powers[..]);
        for bus in part.buses() {
            *ahead(&mut powers[bus]) = C32s::splat(narrow(problem.period.fixed[bus]));
        }
        for range in &problem.ranges[..part.ranges] {
            powers[range.bus].accumulate(outputs[range.device].load(simd));
        }
        if part.lines.len() < lines.lines.len() {
            for (lateral, &fixed) in zip(&lines.laterals.list, &problem.flows.lateral_powers) {
                let mut power = C32::splat(simd, fixed);
                for range in &problem.ranges[lateral.ranges.clone()] {
                    power += outputs[range.device].load(simd);
                }
                let arriving = add_multiple(square(power), -lateral.impedance, power);
                powers[lateral.root].accumulate(arriving);
            }
        }
        let interface = |lane| problem.band[of_lane(hints, lane).0.end.min(1)] as f32;
        self.voltages[0].re = F32s(from_fn(interface));
        let scale = self.voltages[0].re.load(simd).recip();
        for line in part.tree {
            ahead(&mut flows[line.slot]).store(self.powers[line.child].load(simd).conj() * scale);
            if line.is_held {
                [self.voltages[line.parent], self.voltages[line.child]] = [self.voltages[0]; 2];
            }
        }
        let rounds = if lines.is_thorough || part.chords.is_empty() {
            ROUNDS
        } else {
            MESHED_ROUNDS
        };
        for left in (0..rounds).rev() {
            self.round(simd, (lines, part), flows, left == 0);
        }
        for bus in part.buses() {
            ahead(&mut self.squares[bus]).store(square(self.voltages[bus].load(simd)));
        }
    }

    /// One round towards a part's power flow. `currents` come as what each bus injects. They are left
    /// ready for another round, or if it `is_last` they become each line's `S / w`.
    #[inline(always)]
    pub fn round<S: Simd>(
        &mut self,
        simd: S,
        (lines, part): (&Lines, Part),
        currents: &mut [C32s],
        is_last: bool,
    ) {
        let Part { chords, tree, .. } = part;
        let (voltages, powers) = (&mut self.voltages[..], &self.powers[..]);
        for line in tree.iter().rev().map(behind) {
            let (mut current, own) = (
                behind(&currents[line.slot]).load(simd),
                currents[line.parent].load(simd),
            );
            if line.is_held {
                let [held, fed] = [line.child, line.parent].map(|bus| voltages[bus]);
                current = conj_over(held.load(simd).mul_conj(current), fed.load(simd));
            }
            currents[line.parent].store(add_product(current, line.ratio, own));
        }
        if !chords.is_empty() {
            // Rises round less than voltages do.
            let interface = std::mem::take(&mut voltages[0]);
            for line in &lines.lines[chords.len()..lines.core_lines] {
                step(voltages, line, currents[line.slot].load(simd));
            }
            for (drop, line) in zip(&mut self.core.drops, chords) {
                let [parent, child] = [line.parent, line.child].map(|bus| voltages[bus]);
                drop.store(parent.load(simd) - child.load(simd));
                currents[line.slot] = C32s::ZERO;
            }
            voltages[0] = interface;
            self.core.close(
                simd,
                lines,
                #[inline(always)]
                |index, change| currents[lines.lines[index].slot].accumulate(change),
            );
        }
        currents[0] = C32s::ZERO;
        for line in tree.iter().map(ahead) {
            let current = ahead(&currents[line.slot]).load(simd);
            let voltage = step(voltages, line, current);
            let next = match is_last {
                true => current,
                false => ahead(&powers[line.child]).load(simd),
            };
            currents[line.slot].store(conj_over(next, voltage));
        }
        if is_last {
            for line in chords {
                let voltage = voltages[line.child].load(simd);
                currents[line.slot].store(conj_over(currents[line.slot].load(simd), voltage));
            }
        }
    }

    /// About the exchange in each lane.
    #[inline(always)]
    pub fn exchanges<S: Simd>(&self, simd: S, lines: &Lines, flows: &[C32s]) -> C32s {
        let interface = self.voltages[0].re.load(simd);
        let idle = C32::splat(simd, narrow(lines.idle)) * (interface * interface);
        let mut exchange = idle - self.powers[0].load(simd);
        for line in lines.trunk().lines.iter().filter(|line| line.parent == 0) {
            let flow = times(flows[line.slot].load(simd), line.ratio.conj());
            exchange -= conj_times(self.voltages[line.child].load(simd), flow) * interface;
        }
        exchange.into()
    }
}

/// Carries the voltage along a line.
#[inline(always)]
fn step<S: Simd>(voltages: &mut [C32s], line: &Line, current: C32<S>) -> C32<S> {
    if line.is_held {
        // At its highest, it loses least.
        voltages[line.child] = C32s::splat(line.voltages[0].into());
        return voltages[line.child].load(current.re.simd);
    }
    let voltage = add_product(
        current,
        line.impedance,
        voltages[line.parent].load(current.re.simd),
    );
    ahead(&mut voltages[line.child]).store(voltage);
    voltage
}

/// Lays the hints' outputs side by side, with one hint in each lane.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, hints: &[Hinted], outputs: &mut [C32s]) {
    let lanes: [_; LANES] = from_fn(|lane| &of_lane(hints, lane).1[..outputs.len()]);
    let (tiles, rest) = outputs.as_chunks_mut::<{ LANES / 2 }>();
    for (tile, outputs) in tiles.iter_mut().map(ahead).enumerate() {
        let mut rows = [F32::splat(simd, 0.0); LANES];
        for (row, lane) in zip(&mut rows, lanes) {
            prefetch_one(lane, (tile + 4) * LANES / 2);
            let own = &lane.as_chunks::<{ LANES / 2 }>().0[tile];
            let mut parts = F32s::ZERO;
            for (parts, output) in zip(parts.0.as_chunks_mut().0, own) {
                *parts = [output.re, output.im];
            }
            *row = parts.load(simd);
        }
        for (output, &[re, im]) in zip(outputs, grid::lanes::transposed(rows).as_chunks().0) {
            output.store(C32::new(re, im));
        }
    }
    for (device, output) in (tiles.len() * LANES / 2..).zip(rest) {
        for (lane, own) in lanes.iter().enumerate() {
            output.set_lane(lane, own[device]);
        }
    }
}
