//! The power flow at which prices are sought, in sixteen lanes. Safety doesn't depend on anything here.

use grid::lanes::{C32s, Simd};

use super::lines::Lines;
use crate::exact::{add_product, conj_over, times};

/// One round towards the power flow. `currents` come as what each bus injects, and as any for the chords.
///
/// Given the buses' `powers`, they are left ready for another round. Otherwise they become each line's `S / w`.
#[inline(always)]
pub fn flow<S: Simd>(
    simd: S,
    lines: &Lines,
    (voltages, currents): (&mut [C32s], &mut [C32s]),
    powers: Option<&[C32s]>,
    core: &mut [C32s],
) {
    let (chords, tree) = lines.lines.split_at(lines.loops.len());
    for line in chords {
        let current = currents[line.slot].load(simd);
        currents[line.child].accumulate(-current);
        currents[line.parent].accumulate(times(current, line.ratio));
    }
    for line in tree.iter().rev() {
        let current = times(currents[line.slot].load(simd), line.ratio);
        currents[line.parent].accumulate(current);
    }
    let mut drops = vec![C32s::ZERO; chords.len()];
    for (drop, path) in drops.iter_mut().zip(&lines.loops) {
        for &(index, sign) in path {
            let line = &lines.lines[index];
            drop.accumulate(times(currents[line.slot].load(simd), line.impedance * sign));
        }
    }
    for (line, change) in lines.lines.iter().zip(close(simd, lines, &drops, core)) {
        currents[line.slot].accumulate(change.load(simd));
    }
    for line in tree {
        let current = currents[line.slot].load(simd);
        let voltage = add_product(current, line.impedance, voltages[line.parent].load(simd));
        voltages[line.child].store(voltage);
        let next = match powers {
            None => current,
            Some(powers) => powers[line.child].load(simd),
        };
        currents[line.slot].store(conj_over(next, voltage));
    }
    if powers.is_none() {
        for line in chords {
            let flow = conj_over(
                currents[line.slot].load(simd),
                voltages[line.child].load(simd),
            );
            currents[line.slot].store(flow);
        }
    }
}

/// The currents in the core's lines that cancel a given drop round each loop.
#[inline(always)]
pub fn close<'a, S: Simd>(
    simd: S,
    lines: &Lines,
    drops: &[C32s],
    slots: &'a mut [C32s],
) -> &'a [C32s] {
    slots.fill(C32s::ZERO);
    for (line, drop) in lines.lines.iter().zip(drops) {
        let current = times(drop.load(simd), line.impedance.inv());
        slots[line.child].accumulate(current);
        slots[line.parent].accumulate(times(current, -line.ratio));
    }
    lines.core.solve(simd, slots);
    let currents = &mut slots[lines.core.first_terminal..][..lines.core_lines];
    for ((line, drop), current) in lines.lines.iter().zip(drops).zip(&mut *currents) {
        current.accumulate(times(drop.load(simd), -line.impedance.inv()));
    }
    currents
}
